//! Watches, as server-sent events. Each step is proved complete, and a watch resumes from any event's id.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Extension, Path, Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use client::{At, Client, Kind, NameRange};
use futures::{Stream, StreamExt, stream};
use proofs::row::Row;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Folder, Height, Key};
use tokio::time::{Instant, timeout, timeout_at};

use super::body::Room;
use super::cursor::{Ids, Start, event};
use super::memory::hold;
use super::range::Bounds;
use super::refusal::Refusal;
use super::shapes::{self, Changes, Displaced, Problem};
use super::{Gateway, Shared};

/// A quiet stream is given a new id after this many blocks, so that it can resume from where keepers still reach.
const QUIET_BLOCKS_MAX: u64 = WINDOW_BLOCKS / 2;
const QUIET_CHECK: Duration = Duration::from_secs(2);
/// How long a stream's start waits to read what this broker holds. Keys' histories can say the same, more slowly.
const HOLDINGS_TIME_MAX: Duration = Duration::from_secs(5);
const LOOK_UPS_AT_ONCE: usize = 16;
const SEEN_MAX: usize = 10_000;

enum Watched {
    Key(Key),
    Range(NameRange),
}

struct Follower {
    gateway: Arc<Gateway>,
    watch: client::Watch,
    /// The watched rows that this broker holds.
    held: BTreeMap<Key, Row>,
    /// Up to this height, `held` may lack a row whose key is not among those `seen` to change.
    unsure_to: Height,
    seen: BTreeSet<Key>,
    /// The last event's id.
    told: Height,
    room: Room,
}

/// Follow a key, the keys directly in a folder, or a range of them.
///
/// A `changes` event holds `Changes`, which may be none, and its id is where to resume. Before it comes a `displaced` event, which holds
/// `Displaced`, for each of this broker's rows that another broker has written over. An `error` event holds a
/// `Problem` and ends the stream. A `notice` holds one too, and does not.
#[utoipa::path(
    get,
    path = "/v1/watch/{*path}",
    params(
        ("path" = String, Path, description = "A key, or a folder with its final slash", example = "dock/ORD-17/2027-01-04/"),
        Start,
        Bounds,
        ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `from`", pattern = "^[0-9]{1,18}(@[0-9a-f]{16})?$")
    ),
    responses((status = 200, description = "Events", content_type = "text/event-stream", body = String))
)]
pub async fn watch(
    State(gateway): Shared,
    Path(path): Path<String>,
    Query(start): Query<Start>,
    Query(bounds): Query<Bounds>,
    Extension(room): Extension<Room>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Refusal> {
    let watched = if path.ends_with('/') {
        Watched::Range(bounds.within(Folder::new(&path)?)?)
    } else if bounds.is_empty() {
        Watched::Key(shapes::key(&path)?)
    } else {
        let why = "a prefix, a start or an end needs a folder: end the path with a slash";
        return Err(Refusal(Kind::Refused, why.into()));
    };
    let (client, (from, doubt)) = (gateway.client().await?, start.height(&gateway, &headers).await?);

    let covers = if let Watched::Range(range) = &watched { Some(shapes::covers(range)) } else { None };
    let first =
        event("changes", Changes { height: from.0, covers, rows: Vec::new() }).id(Ids::of(&gateway).at(from));
    let holdings = async {
        if gateway.floor().since(from) < WINDOW_BLOCKS
            && let Ok(then) = held_at(&gateway, client, &watched, At::Exactly(from)).await
        {
            return Some(then);
        }
        held_at(&gateway, client, &watched, At::AtLeast(gateway.floor().max(from))).await.ok()
    };
    let holdings = timeout(HOLDINGS_TIME_MAX, holdings).await.ok().flatten();
    let (unsure_to, mut held) = holdings.unwrap_or((Height(u64::MAX), BTreeMap::new()));
    held.retain(|_, row| row.position.height <= from);
    let (place, seen) = (client.vouched_place(from), BTreeSet::new());
    let watch = match watched {
        Watched::Key(key) => client.watch(client::Watched::Key(key), place),
        Watched::Range(range) => client.watch_in(&range, place),
    };
    let follower = Follower { watch, held, unsure_to, seen, told: from, room, gateway: gateway.clone() };
    follower.pay()?;
    let later = stream::unfold(Some(follower), async |follower| {
        let mut follower = follower?;
        Some(match follower.next().await {
            Ok(events) => (events, Some(follower)),
            Err(refusal) => (vec![event("error", refusal.in_stream())], None),
        })
    });
    let events = stream::iter(doubt).chain(stream::iter([first])).chain(later.flat_map(stream::iter));
    Ok(Sse::new(events.map(Ok)).keep_alive(KeepAlive::default()))
}

/// The height that was read, and the watched rows that this broker held then.
async fn held_at(
    gateway: &Gateway,
    client: &Client,
    watched: &Watched,
    mut at: At,
) -> Result<(Height, BTreeMap<Key, Row>), client::Error> {
    let mut held = BTreeMap::new();
    let mut keep = |row: Row| held.extend(gateway.holds(&row).then(|| (row.key.clone(), row)));
    let height = match watched {
        Watched::Key(key) => {
            let read = match at {
                At::Exactly(height) | At::Preferably(height) => {
                    client.get_at(std::slice::from_ref(key), height).await?
                }
                At::AtLeast(height) => client.get(std::slice::from_ref(key), height).await?,
            };
            read.rows[0].row().cloned().into_iter().for_each(keep);
            read.header.height
        }
        Watched::Range(range) => {
            let mut after = None;
            loop {
                let page = client.page_in(range, after.as_ref(), at, usize::MAX).await?;
                page.rows.into_iter().for_each(&mut keep);
                (at, after) = (At::Exactly(page.header.height), page.next);
                if after.is_none() {
                    break page.header.height;
                }
            }
        }
    };
    Ok((height, held))
}

/// The row that `row` was written over, by its key's history. That is not held if its block is gone.
async fn row_before(client: Client, row: Row) -> Result<Option<Row>, client::Error> {
    let history = client.history(&row.key, row.position.height).await?;
    match history.heights().iter().rfind(|height| **height < row.position.height) {
        Some(Height(0)) => history.imported().cloned().map(Some).ok_or(client::Error::NotHeld),
        Some(height) => {
            let last = client.writes(&row.key, vec![*height]).await?.pop();
            last.map(|write| Some(write.row)).ok_or(client::Error::NotHeld)
        }
        None if history.is_whole() => Ok(None),
        None => Err(client::Error::NotHeld),
    }
}

impl Gateway {
    fn holds(&self, row: &Row) -> bool {
        row.value.is_some() && row.writer.broker == self.broker
    }
}

impl Follower {
    async fn next(&mut self) -> Result<Vec<Event>, Refusal> {
        let changes = loop {
            match timeout(QUIET_CHECK, self.watch.next()).await {
                Ok(changes) => break changes?,
                Err(_) if self.watch.height().since(self.told) < QUIET_BLOCKS_MAX => {}
                Err(_) => break client::Changes { rows: Vec::new(), to: self.watch.place() },
            }
        };
        let mut events = self.recall(&changes.rows).await?;
        _ = self.gateway.meet_writers(&changes.rows).await;
        self.told = changes.to.height();
        events.extend(self.events(changes));
        self.pay().map(|()| events)
    }

    /// Charges the token for what is kept between events.
    fn pay(&self) -> Result<(), Refusal> {
        let held = self.held.values().map(|row| size_of::<(Key, Row)>() + row.bytes());
        let seen = self.seen.iter().map(|key| size_of::<Key>() + key.as_str().len());
        hold(&mut self.room.lock(), held.chain(seen).sum())
    }

    /// Adds to `held` what rivals' `rows` were written over, where that is not known. Gives notice of any that cannot be found.
    async fn recall(&mut self, rows: &[Row]) -> Result<Vec<Event>, Refusal> {
        let Self { gateway, held, unsure_to, seen, .. } = self;
        if seen.len() > SEEN_MAX {
            seen.clear();
        }
        let is_first = |row: &&Row| row.position.height <= *unsure_to && seen.insert(row.key.clone());
        let is_unsure = |row: &&Row| row.writer.broker != gateway.broker && !held.contains_key(&row.key);
        let unsure = Vec::from_iter(rows.iter().filter(is_first).filter(is_unsure).cloned());
        let client = gateway.client().await?.clone();
        // A block that is gone takes a whole patience to give up on, and many must not hold the stream up for long.
        let deadline = Instant::now() + 2 * gateway.config.patience;
        let look_up = move |row: Row| {
            let (key, before) = (row.key.clone(), timeout_at(deadline, row_before(client.clone(), row)));
            async move { (key, before.await.unwrap_or(Err(client::Error::NotHeld))) }
        };
        let (mut found, mut notices) =
            (stream::iter(unsure).map(look_up).buffered(LOOK_UPS_AT_ONCE), Vec::new());
        while let Some((key, before)) = found.next().await {
            match before {
                Ok(before) => held.extend(before.filter(|was| gateway.holds(was)).map(|was| (key, was))),
                Err(client::Error::NotHeld | client::Error::Unfetched { .. }) => {
                    let error =
                        format!("no peer can say who held {key} before this change: check whether you did");
                    notices.push(event("notice", Problem::new(None, error)));
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(notices)
    }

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
        let (rows, to) = (changes.rows.iter().map(show).collect(), changes.to.height());
        events.push(
            event("changes", Changes { height: to.0, covers: None, rows }).id(Ids::of(&self.gateway).at(to)),
        );
        events
    }
}
