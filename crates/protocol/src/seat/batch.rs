//! Batches: how transactions and folds reach the seats without passing through a leader.
//!
//! A fold's witness is most of what a seat is sent, and a block needs only its result. So only 133 of the seats
//! get the witness, and the rest take the result as hearsay. Any quorum has 67 of those 133, and so an honest one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::{List, encode, encoded_len, within};
use proofs::committee::{QUORUM, SEATS, Seats};
use proofs::fold::{Fold, FoldResult};
use proofs::outcome::BLOCK_TRANSACTIONS_MAX;
use proofs::transaction::{SignedTransaction, Transaction};
use proofs::{FederationId, Hash, Height, PeerKey};

use super::Done;
use crate::ledger::{self, BLOCK_WEIGHT_MAX, State};
use crate::message::{BatchIds, SeatMessage};
use crate::node::Context;

/// A batch that no block has taken after this many is forgotten, and its gatherer starts over.
pub const BATCH_LIFE_BLOCKS: u64 = 12;

const SENDER_BYTES_MAX: usize = 2 * BLOCK_WEIGHT_MAX;
const STOCK_BYTES_MAX: usize = 128 << 20;
/// A sender that holds less than this gets in even when others have filled the stock.
const SENDER_BYTES_ASSURED: usize = 128 << 10;
const SENDER_BATCHES_MAX: usize = 2048;

/// Enough that more of them are in any quorum than may be faulty.
const CHECKERS: usize = 2 * (SEATS - QUORUM) + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchId(pub Hash);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub expires: Height,
    #[borsh(deserialize_with = "within::<_, _, { 2 + BLOCK_WEIGHT_MAX }>")]
    pub transactions: List<Arc<Transaction>, BLOCK_TRANSACTIONS_MAX>,
    pub folds: List<Arc<Fold>, 255>,
    /// The results of more folds, without their witnesses.
    pub hearsay: List<FoldResult, 255>,
}

/// A batch in which every signature and every witness is good.
#[derive(Debug)]
pub struct CheckedBatch {
    id: BatchId,
    batch: Arc<Batch>,
    transactions: Vec<SignedTransaction>,
    folds: Vec<FoldResult>,
    weight: usize,
}

impl BatchId {
    /// Whether the holder of `seats` must see this batch's witnesses before it votes for it.
    pub fn is_checked_by(&self, seats: Seats) -> bool {
        let first = (self.0.number() % SEATS as u64) as usize;
        (first..first + CHECKERS).any(|seat| seats.contains(seat % SEATS))
    }
}

impl Batch {
    pub fn check(self: Arc<Self>, federation: FederationId) -> Option<CheckedBatch> {
        // An action can be far dearer to check than to send.
        let checking = self.transactions.iter().map(|each| ledger::checking_weight(&each.offer));
        Some(checking.sum::<usize>()).filter(|weight| *weight <= BLOCK_WEIGHT_MAX)?;
        let transactions = SignedTransaction::verify_all(federation, self.transactions.to_vec())?;
        let folds = self.folds.iter().map(|fold| fold.check().ok());
        let folds = folds.chain(self.hearsay.iter().copied().map(Some)).collect::<Option<_>>()?;
        Some(CheckedBatch::new(self, transactions, folds)).filter(|batch| batch.weight <= BLOCK_WEIGHT_MAX)
    }
}

impl CheckedBatch {
    pub fn of(expires: Height, transactions: Vec<SignedTransaction>) -> Self {
        let sent = List::first_of(transactions.iter().map(|each| each.transaction().clone()));
        let batch = Batch { expires, transactions: sent, folds: List::default(), hearsay: List::default() };
        Self::new(Arc::new(batch), transactions, Vec::new())
    }

    /// Stands in for a batch of an old block. It cannot be sent.
    pub(crate) fn recalled(
        id: BatchId,
        (transactions, folds): (Vec<SignedTransaction>, Vec<FoldResult>),
    ) -> Self {
        Self { id, transactions, folds, ..Self::of(Height(0), Vec::new()) }
    }

    fn new(batch: Arc<Batch>, transactions: Vec<SignedTransaction>, folds: Vec<FoldResult>) -> Self {
        // Signatures go into the block, so two batches that differ only in those must not share an id.
        let signed: Vec<_> = transactions.iter().map(|each| (each.id(), each.signature)).collect();
        let id = BatchId(Hash::of("batch", &encode(&(batch.expires, signed, &folds))));
        let weight = transactions.iter().map(ledger::weight).sum();
        Self { id, batch, transactions, folds, weight }
    }

    pub fn id(&self) -> BatchId {
        self.id
    }

    pub fn batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    pub fn transactions(&self) -> &[SignedTransaction] {
        &self.transactions
    }

    pub fn folds(&self) -> &[FoldResult] {
        &self.folds
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Whether the holder of `seats` may vote for it, having checked this much.
    pub fn suffices_for(&self, seats: Seats) -> bool {
        self.batch.hearsay.is_empty() || !self.id.is_checked_by(seats)
    }

    /// The same batch, for seats that need not check its folds.
    pub fn as_hearsay(&self) -> Arc<Batch> {
        let hearsay = List::first_of(self.folds.iter().copied());
        Arc::new(Batch { folds: List::default(), hearsay, ..Batch::clone(&self.batch) })
    }

    /// Whether `state`'s block, or one before it, took this batch.
    pub(super) fn is_in(&self, state: &State) -> bool {
        state.window.marked(&self.id.0.0, self.batch.expires.minus(2 * BATCH_LIFE_BLOCKS)).is_some()
    }

    /// Whether seats drop this batch once `state`'s block is certified.
    pub(super) fn is_spent(&self, state: &State) -> bool {
        self.is_in(state)
            || self.batch.expires < state.id.height
            || self.folds.iter().any(|fold| state.has_passed(fold))
    }
}

pub struct Stocked {
    pub batch: Arc<CheckedBatch>,
    pub from: PeerKey,
    bytes: usize,
}

/// The batches that this seat has checked and no certified block has taken yet.
#[derive(Default)]
pub struct Stock {
    batches: BTreeMap<BatchId, Stocked>,
    /// Those that the last blocks took, for seats that were outrun by the quorum and still have to ask for one.
    taken: [BTreeMap<BatchId, Arc<Batch>>; 2],
    /// The bytes and batches that each sender has here, those still being checked included.
    owed: BTreeMap<PeerKey, (usize, usize)>,
    bytes: usize,
    /// Senders of bad batches. The link proved who they were.
    shunned: BTreeSet<PeerKey>,
    /// Counts arrivals, so that no one need look through the stock unless it has changed.
    pub arrivals: u64,
}

impl Stock {
    pub fn get(&self, id: &BatchId) -> Option<&Stocked> {
        self.batches.get(id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Stocked> {
        self.batches.values()
    }

    /// The batch, if we have checked as much of it as the holder of `seats` must.
    pub fn checked_for(&self, id: &BatchId, seats: Seats) -> Option<&Arc<CheckedBatch>> {
        self.get(id).map(|stocked| &stocked.batch).filter(|batch| batch.suffices_for(seats))
    }

    pub fn lacking(&self, ids: &[BatchId], seats: Seats) -> BatchIds {
        List::first_of(ids.iter().copied().filter(|id| self.checked_for(id, seats).is_none()))
    }

    pub fn hear(&mut self, cx: &mut Context, from: PeerKey, batch: Arc<Batch>) {
        let tip = cx.chain.tip().height;
        if batch.expires < tip
            || batch.expires > tip.plus(2 * BATCH_LIFE_BLOCKS)
            || self.shunned.contains(&from)
        {
            return;
        }
        let bytes = encoded_len(&batch);
        let (owed, count) = self.owed.get(&from).copied().unwrap_or_default();
        let has_room = self.bytes < STOCK_BYTES_MAX || owed + bytes <= SENDER_BYTES_ASSURED;
        if has_room && owed < SENDER_BYTES_MAX && count < SENDER_BATCHES_MAX {
            self.charge(from, bytes);
            let federation = cx.federation().id;
            let has_bookings = !batch.transactions.is_empty();
            let check = move || Done::Batch { from, bytes, batch: batch.check(federation) };
            if has_bookings { cx.out.urgent_work(check) } else { cx.out.work(check) }
        }
    }

    pub fn checked(&mut self, from: PeerKey, bytes: usize, batch: Option<CheckedBatch>) {
        self.refund(from, bytes);
        match batch {
            Some(batch) => self.add(from, bytes, Arc::new(batch)),
            None => _ = self.shunned.insert(from),
        }
    }

    pub fn add(&mut self, from: PeerKey, bytes: usize, batch: Arc<CheckedBatch>) {
        if self.get(&batch.id).is_none_or(|held| batch.batch.hearsay.len() < held.batch.batch.hearsay.len()) {
            self.charge(from, bytes);
            self.arrivals += 1;
            if let Some(replaced) = self.batches.insert(batch.id, Stocked { batch, from, bytes }) {
                self.refund(replaced.from, replaced.bytes);
            }
        }
    }

    fn charge(&mut self, from: PeerKey, bytes: usize) {
        let owed = self.owed.entry(from).or_default();
        *owed = (owed.0 + bytes, owed.1 + 1);
        self.bytes += bytes;
    }

    fn refund(&mut self, from: PeerKey, bytes: usize) {
        let owed = self.owed.entry(from).or_default();
        *owed = (owed.0 - bytes, owed.1 - 1);
        self.bytes -= bytes;
        if owed.1 == 0 {
            self.owed.remove(&from);
        }
    }

    pub fn serve(&self, cx: &mut Context, to: PeerKey, ids: &[BatchId]) {
        let taken = |id| self.taken.iter().find_map(|taken| taken.get(id));
        let find = |id| self.get(id).map(|stocked| &stocked.batch.batch).or_else(|| taken(id));
        for batch in ids.iter().collect::<BTreeSet<_>>().into_iter().filter_map(find) {
            cx.out.send(to, SeatMessage::Batch(batch.clone()));
        }
    }

    /// Drops the batches that no block after `tip` can use.
    pub fn settle(&mut self, tip: &State) {
        let taken = self.all().map(|stocked| &stocked.batch).filter(|batch| batch.is_in(tip));
        let taken = taken.map(|batch| (batch.id, batch.batch.clone())).collect();
        self.taken = [taken, std::mem::take(&mut self.taken[0])];
        self.clear(|batch| batch.is_spent(tip));
    }

    /// Drops the batches that `is_spent` names.
    pub fn clear(&mut self, is_spent: impl Fn(&CheckedBatch) -> bool) {
        let spent: Vec<_> = self.batches.extract_if(.., |_, stocked| is_spent(&stocked.batch)).collect();
        spent.into_iter().for_each(|(_, stocked)| self.refund(stocked.from, stocked.bytes));
    }

    pub fn forgive(&mut self) {
        self.shunned.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_quorum_can_be_made_of_liars_and_seats_that_did_not_check() {
        for number in 0..1000u32 {
            let id = BatchId(Hash::of("test", &number));
            let unchecking = (0..SEATS).filter(|seat| !id.is_checked_by(Seats::from_iter([*seat]))).count();
            assert_eq!(unchecking + 66, QUORUM - 1);
        }
    }
}
