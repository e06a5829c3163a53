//! A member's check of a keeper's answer. It only chooses among keepers: no client relies on it.

use proofs::{Hash, Height, Shard, Shards};

use crate::wire::keeper::{Answer, At, Query};

/// Has the proof leave out no runs, since a member knows none. Returns the shard that `query` is about. There is none if it
/// names several, for which no answer would pass, and honest keepers would be blamed.
pub fn make_checkable(query: &mut Query, shards: Shards) -> Option<Shard> {
    let shard = query.shard(shards)?;
    let is_of_one = match query {
        Query::Read { keys, known, .. } => {
            *known = Default::default();
            keys.iter().all(|key| shards.of(&key.folder_hash()) == shard)
        }
        Query::Scan { scan, .. } => {
            scan.ranges().iter().all(|(it, _)| shards.of(&it.folder().hash()) == shard)
        }
        _ => true,
    };
    is_of_one.then_some(shard)
}

/// Whether `answer` proves what `query` asks, or is of a suitable height for which `table_at` has no root.
pub fn may_be_true(query: &Query, answer: &Answer, table_at: impl FnOnce(Height) -> Option<Hash>) -> bool {
    let is_suitable = |height: &Height| match query.at() {
        Some(At::Exactly(wanted)) => *height == wanted,
        Some(At::AtLeast(least) | At::Preferably(least)) => *height >= least,
        None => false,
    };
    let proves = |table| match (query, answer) {
        (Query::Read { keys, .. }, Answer::Read(proof)) => proof.check(table, keys).is_ok(),
        (Query::Scan { scan, follows_deed: false, .. }, Answer::Scan(proof)) => {
            proof.check(table, scan).is_ok()
        }
        (Query::Scan { scan, follows_deed: true, .. }, Answer::Scan(proof)) => {
            scan.following_deed_of(proof).is_some_and(|owned| proof.check(table, &owned).is_ok())
        }
        (Query::List { folder, after, .. }, Answer::List(proof)) => {
            proof.check(table, folder, after.as_ref()).is_ok()
        }
        (Query::History { key, .. }, Answer::History(proof)) => proof.check(table, key).is_ok(),
        _ => false,
    };
    answer.height().filter(is_suitable).is_some_and(|height| table_at(height).is_none_or(proves))
}
