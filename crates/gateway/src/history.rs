//! Requests about the past.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use client::Kind;
use proofs::Height;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::reads::Since;
use super::refusal::Refusal;
use super::shapes::{self, Content};
use super::{Reply, Shared};

/// Each block is rebuilt whole, so a page has only a few.
const PAGE_BLOCKS: usize = 32;
/// A page ends sooner, with the block that takes its rows past this.
const PAGE_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct History {
    pub key: String,
    /// The certified height up to which this is proved.
    pub height: u64,
    /// False only for a key that has been written in over 10,000 blocks. Its oldest writes are then left out.
    pub complete: bool,
    /// Whether writes that followed `after` may be left out before the first of these, which is so only if it is not
    /// `complete`. Such a key's oldest writes can be forgotten between two pages, and the pages then do not join.
    pub gap: bool,
    /// Whether the federation was founded with a value for this key.
    pub imported: bool,
    /// That value. It is null in a log that was founded on protocol version 1, which did not keep it.
    pub imported_value: Option<Content>,
    /// The broker whose row that was.
    pub imported_writer: Option<String>,
    /// Oldest first.
    pub writes: Vec<Written>,
    /// Null on the last page. Otherwise ask again with this as `after`.
    pub next: Option<u64>,
}

impl History {
    /// Both as one page with nothing left out in between. If they do not join, that is `page` alone.
    pub fn followed_by(self, page: Self) -> Self {
        if page.gap {
            return page;
        }
        Self { gap: self.gap, writes: self.writes.into_iter().chain(page.writes).collect(), ..page }
    }
}

/// Those of a history's `heights` that follow `after`, and whether it may have forgotten some that did.
fn following(heights: &[Height], is_whole: bool, after: Height) -> (&[Height], bool) {
    let passed = heights.partition_point(|height| *height <= after);
    (&heights[passed..], passed == 0 && !is_whole)
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Written {
    pub height: u64,
    /// The transaction's place in its block.
    pub index: u32,
    /// The block's time, in Unix milliseconds.
    pub time: u64,
    pub writer: String,
    /// Present if this firm is the writer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<freight::Author>,
    /// Null if the key was deleted.
    pub value: Option<Content>,
    pub id: String,
}

#[derive(Deserialize, IntoParams)]
pub struct Page {
    /// Start after this height.
    after: Option<u64>,
    /// Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused.
    min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
pub struct Which {
    /// The height of the write. Without it, the newest.
    height: Option<u64>,
}

/// Who wrote what to a key, and when, with nothing left out.
#[utoipa::path(
    get,
    path = "/v1/history/{*key}",
    params(("key" = String, Path, example = "dock/ORD-17/2027-01-04/0800"), Page),
    responses((status = 200, description = "One page", body = History))
)]
pub async fn history(
    State(gateway): Shared,
    Path(key): Path<String>,
    Query(page): Query<Page>,
) -> Reply<History> {
    let (key, client) = (shapes::key(&key)?, gateway.client().await?);
    let proven = client.history(&key, gateway.least(page.min_height).await?).await?;
    let (later, gap) = following(proven.heights(), proven.is_whole(), Height(page.after.unwrap_or(0)));
    let writes =
        client.first_writes(&key, later.iter().copied().take(PAGE_BLOCKS).collect(), PAGE_BYTES).await?;
    gateway
        .meet_writers(Vec::from_iter(writes.iter().map(|write| &write.row).chain(proven.imported())))
        .await?;
    let (mut names, mut authors) = (freight::Authors::of(client, gateway.broker), Vec::new());
    for write in &writes {
        authors.push(names.name(&write.row).await?);
    }
    gateway.authors.complete(authors.iter_mut().flatten().collect()).await;
    let shown = writes.iter().zip(authors).map(|(client::Written { row, time, id }, by)| Written {
        by,
        height: row.position.height.0,
        index: row.position.index,
        time: time.0,
        writer: gateway.broker_name(row.writer.broker),
        value: row.value.as_ref().map(Into::into),
        id: id.to_string(),
    });
    let reached = writes.last().map(|write| write.row.position.height);
    Ok(Json(History {
        key: key.to_string(),
        height: proven.height().0,
        complete: proven.is_whole(),
        gap,
        imported: proven.heights().first() == Some(&Height(0)),
        imported_value: proven.imported().and_then(|row| row.value.as_ref()).map(Into::into),
        imported_writer: proven.imported().map(|row| gateway.broker_name(row.writer.broker)),
        writes: shown.collect(),
        next: reached.filter(|reached| later.last() != Some(reached)).map(|reached| reached.0),
    }))
}

/// A file that proves a write to anyone who has the genesis file. `harborline verify` checks it.
#[utoipa::path(
    get,
    path = "/v1/receipts/{*key}",
    params(("key" = String, Path, example = "dock/ORD-17/2027-01-04/0800"), Which, Since),
    responses((status = 200, description = "The file", content_type = "application/octet-stream"))
)]
pub async fn receipt(
    State(gateway): Shared,
    Path(key): Path<String>,
    Query(which): Query<Which>,
    Query(since): Query<Since>,
) -> Result<impl IntoResponse, Refusal> {
    let (key, client) = (shapes::key(&key)?, gateway.client().await?);
    let none = || {
        Refusal(Kind::NotFound, format!("no such write to {key} was made: its history shows those that were"))
    };
    if !gateway.has_reached(Height(which.height.unwrap_or(0))).await? {
        return Err(none());
    }
    let proven = client.history(&key, gateway.least(which.height.max(since.min_height)).await?).await?;
    let height = which.height.map(Height).or(proven.heights().last().copied()).ok_or_else(none)?;
    if height == Height(0) {
        let why = "that is from before this federation was founded, so no receipt can be had for it: \
            read the key instead";
        return Err(Refusal(Kind::NotFound, why.into()));
    }
    Ok((
        [(CONTENT_TYPE, "application/octet-stream")],
        freight::receipt(client, &key, height).await?.ok_or_else(none)?.to_file(),
    ))
}

/// All in hex, and as RFC 9162 defines them. Block H is leaf H of a log of H + 1 leaves.
#[derive(Serialize, ToSchema)]
pub struct Proofs {
    /// The block's header, which is its leaf.
    leaf: String,
    inclusion: Vec<String>,
    consistency: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
pub struct Under {
    /// The later block's height.
    under: u64,
}

/// That a block is in the log under a later block's root, and that this root extends its own.
#[utoipa::path(
    get,
    path = "/v1/proofs/{height}",
    params(("height" = u64, Path), Under),
    responses((status = 200, description = "Both proofs", body = Proofs))
)]
pub async fn proofs(
    State(gateway): Shared,
    Path(height): Path<u64>,
    Query(Under { under }): Query<Under>,
) -> Reply<Proofs> {
    let origin = gateway.config.genesis.federation().settings.origin;
    if !(origin.0..=under).contains(&height) {
        return Err(Refusal(Kind::NotFound, format!("name a height from {origin} up to `under`")));
    }
    gateway.reached(Height(under)).await?;
    let client = gateway.client().await?;
    let (block, last) = (client.header(Height(height)).await?, client.header(Height(under)).await?);
    let (inclusion, consistency) = client.prove(&block, &last).await?;
    Ok(Json(Proofs {
        leaf: hex::encode(proofs::codec::encode(&block.leaf().header)),
        inclusion: inclusion.0.iter().map(ToString::to_string).collect(),
        consistency: consistency.0.iter().map(ToString::to_string).collect(),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two of the writes to a key that has been written in every block, whose keepers remember those from `first` to 9.
    fn page(first: u64, after: u64) -> History {
        let heights = Vec::from_iter((first..=9).map(Height));
        let (later, gap) = following(&heights, first == 1, Height(after));
        let write = |height: &Height| Written {
            by: None,
            height: height.0,
            index: 0,
            time: 0,
            writer: String::new(),
            value: None,
            id: String::new(),
        };
        let writes = later.iter().take(2).map(write).collect();
        History {
            key: String::new(),
            height: 9,
            complete: first == 1,
            gap,
            imported: false,
            imported_value: None,
            imported_writer: None,
            writes,
            next: None,
        }
    }

    #[test]
    fn pages_of_a_history_are_not_joined_across_writes_that_were_forgotten_between_them() {
        let joined = |first| {
            let all = page(1, 0).followed_by(page(first, 2));
            (Vec::from_iter(all.writes.iter().map(|write| write.height)), all.gap)
        };
        assert_eq!(joined(1), (vec![1, 2, 3, 4], false));
        assert_eq!(joined(2), (vec![1, 2, 3, 4], false));
        assert_eq!(joined(5), (vec![5, 6], true));
    }
}
