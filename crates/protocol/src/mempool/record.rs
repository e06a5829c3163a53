//! How a proxy's batcher has served its brokers. One broker can have an honest batcher refuse it, so it takes most of them,
//! and at least two, to fail the batcher.

use std::collections::BTreeSet;

use proofs::BrokerId;

/// The count begins afresh after this many transactions, so a batcher cannot live on its past.
const TRANSACTIONS_MAX: usize = 64;

#[derive(Default)]
pub struct Record {
    /// Strangers have no broker, and count as one broker.
    served: BTreeSet<Option<BrokerId>>,
    failed: BTreeSet<Option<BrokerId>>,
    transactions: usize,
}

impl Record {
    pub fn note(&mut self, broker: Option<BrokerId>, is_served: bool) {
        if self.transactions == TRANSACTIONS_MAX {
            *self = Self::default();
        }
        self.transactions += 1;
        if is_served { &mut self.served } else { &mut self.failed }.insert(broker);
    }

    pub fn fails_most(&self) -> bool {
        self.failed.len() > self.served.len().max(1)
    }
}
