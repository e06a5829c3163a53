//! A worker is one of a peer's keepers. They share out its shards and nothing else, so that each can have a thread.

use proofs::{Shard, Shards};

use crate::wire;
use crate::wire::{AskId, Message};

/// Every worker needs every input but `Received` and `Done`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Worker {
    pub index: usize,
    pub count: usize,
}

impl Worker {
    pub const ONLY: Self = Self { index: 0, count: 1 };
    /// Tells a keeper's queries from those of the peer's other roles.
    const ASKER: u64 = 1 << 63;

    /// Which of `count` workers `message` is for, if it is for a keeper.
    pub fn of(message: &Message, shards: Shards, count: usize) -> Option<usize> {
        match message {
            Message::Ask { query: wire::Query::Keeper(query), .. } => {
                Some(query.shard(shards).map_or(0, |shard| usize::from(shard.0) % count))
            }
            Message::WantAllowance(Some(shard)) => Some(usize::from(shard.0) % count),
            Message::Answer { id, .. } => {
                Some((id.0.checked_sub(Self::ASKER)? % AskId::UNHURRIED % count as u64) as usize)
            }
            _ => None,
        }
    }

    pub(super) fn holds(self, shard: Shard) -> bool {
        usize::from(shard.0) % self.count == self.index
    }

    pub(super) fn ask_id(self, serial: u64) -> AskId {
        AskId(Self::ASKER + serial * self.count as u64 + self.index as u64)
    }
}
