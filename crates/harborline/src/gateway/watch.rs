//! Watches, as server-sent events. Each step is proved complete, and a watch resumes from any event's id.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use client::{At, Client};
use futures::{Stream, StreamExt, stream};
use proofs::read::Watched;
use proofs::row::Row;
use proofs::{Folder, Height, Key};
use serde::Serialize;

use super::cursor::{Ids, Start};
use super::guard::Refusal;
use super::shapes::{self, Changes, Displaced, Problem};
use super::{Gateway, Shared};

struct Follower {
    gateway: Arc<Gateway>,
    watch: client::Watch,
    /// The watched rows that this broker holds.
    held: BTreeMap<Key, Row>,
}

/// Follow a key, or the keys directly in a folder.
///
/// A `changes` event holds `Changes`, and its id is where to resume. Before it comes a `displaced` event, which holds
/// `Displaced`, for each of this broker's rows that another broker has written over. An `error` event holds a
/// `Problem` and ends the stream. A `notice` holds one too, and does not.
#[utoipa::path(
    get,
    path = "/v1/watch/{*path}",
    params(
        ("path" = String, Path, description = "A key, or a folder with its final slash", example = "dock/ORD-17/2027-01-04/"),
        Start,
        ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `from`", pattern = "^[0-9]{1,18}(@[0-9a-f]{16})?$")
    ),
    responses((status = 200, description = "Events", content_type = "text/event-stream", body = String))
)]
pub async fn watch(
    State(gateway): Shared,
    Path(path): Path<String>,
    Query(start): Query<Start>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Refusal> {
    let watched = if path.ends_with('/') {
        Watched::Folder(Folder::new(&path)?)
    } else {
        Watched::Key(shapes::key(&path)?)
    };
    let (client, (from, doubt)) = (gateway.client().await?, start.height(&gateway, &headers).await?);

    let covers = if let Watched::Folder(folder) = &watched { Some(shapes::covers(folder)) } else { None };
    let mut first = vec![
        event("changes", Changes { height: from.0, covers, rows: Vec::new() }).id(Ids::of(&gateway).at(from)),
    ];
    let held = held_at(&gateway, client, &watched, from).await.unwrap_or_else(|_| {
        let error = format!(
            "every change will be shown, but no peer can still say who held what at height {from}: to hear that an \
             older booking was displaced, watch from before it was made"
        );
        first.push(event("notice", Problem { error }));
        BTreeMap::new()
    });
    let follower = Follower { watch: client.watch(watched, from), held, gateway: gateway.clone() };
    let later = stream::unfold(Some(follower), async |follower| {
        let mut follower = follower?;
        Some(match follower.watch.next().await {
            Ok(changes) => {
                _ = follower.gateway.meet_writers(&changes.rows).await;
                (follower.events(changes), Some(follower))
            }
            Err(error) => (vec![event("error", Problem { error: error.to_string() })], None),
        })
    });
    let events = stream::iter(doubt).chain(stream::iter(first)).chain(later.flat_map(stream::iter));
    Ok(Sse::new(events.map(Ok)).keep_alive(KeepAlive::default()))
}

async fn held_at(
    gateway: &Gateway,
    client: &Client,
    watched: &Watched,
    height: Height,
) -> Result<BTreeMap<Key, Row>, client::Error> {
    let mut held = BTreeMap::new();
    let mut keep = |row: Row| held.extend(gateway.holds(&row).then(|| (row.key.clone(), row)));
    match watched {
        Watched::Key(key) => {
            client.get_at(std::slice::from_ref(key), height).await?.rows[0]
                .row()
                .cloned()
                .into_iter()
                .for_each(keep);
        }
        Watched::Folder(folder) => {
            let mut next = Some(None);
            while let Some(after) = next {
                let page = client.page(folder, after.as_ref(), At::Exactly(height), usize::MAX).await?;
                page.rows.into_iter().for_each(&mut keep);
                next = page.next.map(Some);
            }
        }
    }
    Ok(held)
}

impl Gateway {
    fn holds(&self, row: &Row) -> bool {
        row.value.is_some() && row.writer.broker == self.broker
    }
}

impl Follower {
    fn events(&mut self, changes: client::Changes) -> Vec<Event> {
        let show = |row: &Row| self.gateway.row(&row.key, Some(row));
        let mut events = Vec::new();
        for row in &changes.rows {
            if let Some(was) = self.held.remove(&row.key).filter(|was| was.writer.broker != row.writer.broker)
            {
                events.push(event("displaced", Displaced { was: show(&was), now: show(row) }));
            }
            self.held.extend(self.gateway.holds(row).then(|| (row.key.clone(), row.clone())));
        }
        let rows = changes.rows.iter().map(show).collect();
        events.push(
            event("changes", Changes { height: changes.to.0, covers: None, rows })
                .id(Ids::of(&self.gateway).at(changes.to)),
        );
        events
    }
}

pub fn event(name: &str, data: impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("these shapes are JSON")
}
