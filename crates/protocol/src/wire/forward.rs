//! A read that a client sends through a member of the pool, and the limits that client, member and keeper share.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::encoded_len;

use super::keeper::Query;

/// Reads are forwarded to only the first so many of a shard's keepers, which bounds a member's links.
pub const RANKS: usize = 3;
const QUERY_BYTES_MAX: usize = 4 << 10;
/// A longer answer is refused as too large, and the client then asks a keeper itself.
pub const ANSWER_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Forward {
    /// Which of those keepers to ask. The member ranks those that have failed it last.
    pub rank: u8,
    pub query: Query,
}

/// Whether `query` is short, and is answered at once.
pub fn is_forwardable(query: &Query) -> bool {
    match query {
        Query::Read { .. } | Query::Scan { .. } | Query::List { .. } | Query::History { .. } => {
            encoded_len(query) <= QUERY_BYTES_MAX
        }
        Query::Changes { .. }
        | Query::Chunk { .. }
        | Query::ChunkSince { .. }
        | Query::Runs { .. }
        | Query::Draft { .. } => false,
    }
}
