//! Who pays for each transaction of a block, from protocol version 2 on.
//!
//! A broker pays for a first verdict within the window, under a key of its own that may write in those namespaces.
//! All other weight is *unpaid*: repeats, and whatever is too old, forbidden, overdrawn or a stranger's. A block holds little of
//! that. A leader seals before it knows its block's parent, so a payload with more is still valid, and seats trim it.

use std::time::Duration;

use proofs::outcome::{Denial, Verdict};
use proofs::registry::{Action, Registry};
use proofs::transaction::{BorrowedPart, Transaction};
use proofs::{Key, PeerId, Time, Writer};

use super::budgets::{Budgets, Charges, Fund, Tab};

/// A block may hold this much unpaid weight, an eighth of its paid weight, and one more transaction of any size.
pub const UNPAID_WEIGHT_MAX: usize = 256 << 10;
/// A broker's invitations, and its root key unless that is enrolled, share the allowance of one key.
const UNENROLLED: PeerId = PeerId(u32::MAX);

/// A transaction that has had no verdict, and whose read height is within the window.
pub(super) struct Item<'a> {
    pub transaction: &'a Transaction,
    pub weight: u32,
    pub writer: Option<Writer>,
    /// Its verdict if it were alone in its block. This means nothing for an action.
    pub alone: Verdict,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Billed {
    Paid,
    Unpaid,
    Overdrawn { wait_seconds: u32 },
}

/// Bills one block's transactions, in the block's order.
pub(super) struct Bill<'a> {
    registry: &'a Registry,
    time: Time,
    tab: Tab<'a>,
    has_resolution: bool,
}

/// Whether a transaction is an action, only amends claims, or only deletes keys. A request key's record may go with it.
fn may_use_reserve(transaction: &Transaction) -> bool {
    if let Some(claims) = transaction.claims() {
        let adds = !claims.takes.is_empty() || !claims.plans.is_empty() || !claims.deeds.is_empty();
        return !adds && !claims.amendments.is_empty();
    }
    let mut writes = transaction.parts().flat_map(BorrowedPart::writes);
    transaction.action().is_some() || writes.all(|write| write.value.is_none() || Key::is_marker(write.key))
}

/// Whether a peer sends `action` unasked, to keep its seats, shards and vaults.
fn is_duty(action: &Action) -> bool {
    !matches!(action, Action::BrokerOp { .. } | Action::Join(..) | Action::Resolve(..) | Action::Bar { .. })
}

/// Whether a block may hold transactions of these `unpaid` weights. Bytes of its batch that no weight explains count too.
pub(super) fn is_within_cap(paid: usize, unpaid: impl Iterator<Item = u32>, batch_bytes: usize) -> bool {
    let (sum, heaviest) =
        unpaid.fold((0, 0), |(sum, most), each| (sum + each as usize, most.max(each as usize)));
    let padding = batch_bytes.saturating_sub((paid + sum) / 16 * 17 + 1024);
    sum - heaviest + padding <= unpaid_cap(paid)
}

/// Honest leaders repeat a few of each other's transactions, so the cap grows with the load.
pub(super) fn unpaid_cap(paid: usize) -> usize {
    UNPAID_WEIGHT_MAX + paid / 8
}

impl<'a> Bill<'a> {
    /// For a block of about `count` transactions that is dated `time`, `elapsed` after its parent.
    pub fn new(
        registry: &'a Registry,
        budgets: &'a Budgets,
        time: Time,
        elapsed: Duration,
        count: usize,
    ) -> Self {
        Self { registry, time, tab: budgets.tab(elapsed, count), has_resolution: false }
    }

    pub fn add(&mut self, item: &Item) -> Billed {
        // Anyone may submit a resolution, and it may be what raises a spent budget. So one in each block is free.
        if !self.has_resolution && self.is_next_resolution(item.transaction) {
            self.has_resolution = true;
            return Billed::Paid;
        }
        let Some(payer) = self.payer(item) else { return Billed::Unpaid };
        if funds(self.registry, payer, item.transaction).any(|fund| self.tab.charge(payer, fund, item.weight))
        {
            return Billed::Paid;
        }
        Billed::Overdrawn { wait_seconds: self.wait_seconds(item).max(1) }
    }

    /// The seconds until `item` would not be overdrawn. Zero if it would not be now.
    pub fn wait_seconds(&self, item: &Item) -> u32 {
        let Some(payer) = self.payer(item).filter(|_| !self.is_next_resolution(item.transaction)) else {
            return 0;
        };
        let funds = funds(self.registry, payer, item.transaction);
        funds.map(|fund| self.tab.wait_seconds(payer, fund, item.weight)).min().unwrap_or(0)
    }

    pub fn into_charges(self) -> Charges {
        self.tab.into_charges()
    }

    fn is_next_resolution(&self, transaction: &Transaction) -> bool {
        matches!(transaction.action().map(|action| &**action), Some(Action::Resolve(resolution, approvals))
            if resolution.sequence == self.registry.resolutions() && self.registry.is_approved_by(approvals))
    }

    fn payer(&self, item: &Item) -> Option<Writer> {
        let Some(action) = item.transaction.action() else {
            return item.writer.filter(|_| !matches!(item.alone, Verdict::Denied(Denial::Key { .. })));
        };
        let signer = item.transaction.signer();
        let broker = self.registry.sponsor(&signer, Some(action), self.time)?;
        Some(Writer { broker, peer: self.registry.find(&signer).map_or(UNENROLLED, |(peer, _)| peer) })
    }
}

/// The funds that may pay for `transaction`, in the order in which they are tried.
fn funds(registry: &Registry, payer: Writer, transaction: &Transaction) -> impl Iterator<Item = Fund> {
    [Fund::General, Fund::Reserve, Fund::Duties, Fund::Root].into_iter().filter(move |fund| match fund {
        Fund::General => true,
        Fund::Reserve => may_use_reserve(transaction),
        Fund::Duties => transaction.action().is_some_and(|action| is_duty(action)),
        Fund::Root => registry.is_root(payer.broker, &transaction.signer()),
    })
}
