//! Sharing a shard's room among brokers, so that none is refused for another's writes.
//!
//! A shard takes only as many writes in a block as one fold can prove. Nearly always all of a block's fit. When they
//! do not, a broker that asks no more than an equal share has all that it asks set aside, and the brokers that ask more
//! share the rest in the block's order.

use foldhash::HashMap;
use proofs::body::Runs;
use proofs::table::Table;
use proofs::{BrokerId, Folder, Key, Protocol, Shard};

/// What a write to one key takes of its shard's room.
#[derive(Clone, Copy)]
pub struct Cost {
    shard: Shard,
    weight: u32,
}

impl Cost {
    pub fn of(table: &Table, key: &[u8]) -> Self {
        Self::under(Protocol::NEWEST, table, key)
    }

    /// The versions differ only for keys that no transaction may write.
    pub fn under(protocol: Protocol, table: &Table, key: &[u8]) -> Self {
        let shard = table.shards().of(&Folder::hash_under(protocol, Key::split_bytes(key).0));
        Self { shard, weight: proofs::run::weight(key) }
    }
}

/// The room that is left in the block being decided.
pub struct Room {
    /// For each shard, what is set aside for no one.
    common: Vec<u32>,
    shares: HashMap<(Shard, BrokerId), Share>,
}

struct Share {
    left: u32,
    /// If not, whatever the broker takes also comes out of the common room.
    is_set_aside: bool,
}

impl Room {
    /// Whether every run is within what a single broker could have. If so, no broker needs a share.
    pub fn is_ample(table: &Table, runs: &Runs) -> bool {
        runs.values().all(|run| run.summary().weight <= table.room_for_one(run.shard()))
    }

    /// `asked` must hold every write that might be made.
    pub fn shared(table: &Table, asked: impl Iterator<Item = (BrokerId, Cost)>) -> Self {
        let mut sums = HashMap::<_, u32>::default();
        for (broker, Cost { shard, weight }) in asked {
            let sum = sums.entry((shard, broker)).or_default();
            *sum = sum.saturating_add(weight);
        }
        let mut sums = Vec::from_iter(sums.into_iter().map(|((shard, broker), sum)| (shard, sum, broker)));
        sums.sort_unstable();

        let mut common = Vec::from_iter(table.shards().all().map(|shard| table.room(shard)));
        let mut shares = HashMap::default();
        for brokers in sums.chunk_by(|a, b| a.0 == b.0) {
            let mut unserved = brokers.len() as u32;
            for &(shard, sum, broker) in brokers {
                let (room, most) = (&mut common[usize::from(shard.0)], table.room_for_one(shard));
                let is_set_aside = sum <= most.min(*room / unserved);
                if is_set_aside {
                    (*room, unserved) = (*room - sum, unserved - 1);
                }
                shares.insert((shard, broker), Share { left: sum.min(most), is_set_aside });
            }
        }
        Self { common, shares }
    }

    /// Takes all of `costs` for `broker`, or none if some do not fit.
    pub fn take(&mut self, broker: BrokerId, costs: &[Cost]) -> bool {
        let unfit = costs.iter().position(|cost| self.adjust(broker, *cost, u32::checked_sub).is_none());
        for cost in &costs[..unfit.unwrap_or(0)] {
            self.adjust(broker, *cost, u32::checked_add).expect("it was just taken");
        }
        unfit.is_none()
    }

    fn adjust(&mut self, broker: BrokerId, cost: Cost, by: fn(u32, u32) -> Option<u32>) -> Option<()> {
        let common = &mut self.common[usize::from(cost.shard.0)];
        match self.shares.get_mut(&(cost.shard, broker)).expect("every write was asked for") {
            Share { left, is_set_aside: true } => *left = by(*left, cost.weight)?,
            Share { left, .. } => (*left, *common) = (by(*left, cost.weight)?, by(*common, cost.weight)?),
        }
        Some(())
    }
}
