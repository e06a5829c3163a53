//! Batches: how transactions and folds reach the seats without passing through a leader.
//!
//! Signatures and folds' witnesses are most of a seat's work, and a block needs only to know that they are good. So
//! 133 of the seats check each batch's, and the rest take that as hearsay. Any quorum has 67 of those 133, and so
//! an honest one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::{List, within};
use proofs::committee::{QUORUM, SEATS, Seats};
use proofs::fold::{Fold, FoldResult};
use proofs::outcome::BLOCK_TRANSACTIONS_MAX;
use proofs::transaction::{Admissible, SignedTransaction, Transaction};
use proofs::{FederationId, Hash, Height};

use crate::ledger::{self, BLOCK_WEIGHT_MAX, State};

/// A batch that no block has taken after this many is forgotten, and its gatherer starts over.
pub const BATCH_LIFE_BLOCKS: u64 = 12;

/// Enough that more of them are in any quorum than may be faulty.
const CHECKERS: usize = 2 * (SEATS - QUORUM) + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchId(pub Hash);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub expires: Height,
    #[borsh(deserialize_with = "within::<_, _, { 2 + BLOCK_WEIGHT_MAX }>")]
    pub transactions: List<Transaction, BLOCK_TRANSACTIONS_MAX>,
    pub folds: List<Arc<Fold>, 255>,
    /// The results of more folds, without their witnesses.
    pub hearsay: List<FoldResult, 255>,
}

/// A batch that is within the limits, and whose witnesses are good. So are its signatures, if it `is_signed`.
#[derive(Debug)]
pub struct CheckedBatch {
    id: BatchId,
    batch: Arc<Batch>,
    transactions: Vec<Admissible>,
    is_signed: bool,
    folds: Vec<FoldResult>,
    weight: usize,
}

impl BatchId {
    /// Whether the holder of `seats` must check this batch's signatures and witnesses before it votes for it.
    pub fn is_checked_by(&self, seats: Seats) -> bool {
        let first = (self.0.number() % SEATS as u64) as usize;
        (first..first + CHECKERS).any(|seat| seats.contains(seat % SEATS))
    }
}

impl Batch {
    pub fn check(self: Arc<Self>, federation: FederationId) -> Option<CheckedBatch> {
        Self::check_all([self], federation, (0..SEATS).collect(), None).pop()?
    }

    /// Checks as much of each as the holder of `seats` must. Signatures cost less the more are checked at once.
    /// No one needs those of a batch that is spent at `tip`, so it is left unsigned.
    pub fn check_all(
        batches: impl IntoIterator<Item = Arc<Self>>,
        federation: FederationId,
        seats: Seats,
        tip: Option<&State>,
    ) -> Vec<Option<CheckedBatch>> {
        let all: Vec<_> = batches.into_iter().map(|batch| batch.admit(federation)).collect();
        let is_ours = |batch: &CheckedBatch| {
            batch.id.is_checked_by(seats) && !tip.is_some_and(|tip| batch.is_spent(tip))
        };
        let ours = all.iter().flatten().filter(|batch| is_ours(batch));
        let are_signed = Admissible::are_signed(ours.flat_map(|batch| &batch.transactions));
        let sign = |batch: CheckedBatch| match is_ours(&batch) {
            true => (are_signed || Admissible::are_signed(batch.transactions.iter()))
                .then_some(CheckedBatch { is_signed: true, ..batch }),
            false => Some(batch),
        };
        all.into_iter().map(|batch| batch.and_then(sign)).collect()
    }

    /// Checks all but its transactions' signatures.
    fn admit(self: Arc<Self>, federation: FederationId) -> Option<CheckedBatch> {
        // An action can be far dearer to check than to send.
        Some(self.transactions.iter().map(ledger::weight).sum::<usize>())
            .filter(|sum| *sum <= BLOCK_WEIGHT_MAX)?;
        let admit = |each: &Transaction| Admissible::check(federation, each.clone()).ok();
        let transactions = self.transactions.iter().map(admit).collect::<Option<_>>()?;
        let folds = self.folds.iter().map(|fold| fold.check().ok());
        let folds = folds.chain(self.hearsay.iter().copied().map(Some)).collect::<Option<_>>()?;
        Some(CheckedBatch::new(self, transactions, folds))
    }
}

impl CheckedBatch {
    pub fn of(expires: Height, transactions: &[SignedTransaction]) -> Self {
        let sent = List::first_of(transactions.iter().map(|each| each.transaction().clone()));
        let batch = Batch { expires, transactions: sent, folds: List::default(), hearsay: List::default() };
        let transactions = transactions.iter().map(|each| Admissible::clone(each)).collect();
        Self { is_signed: true, ..Self::new(Arc::new(batch), transactions, Vec::new()) }
    }

    /// Stands in for a batch of an old block. It cannot be sent.
    pub(crate) fn recalled(
        id: BatchId,
        (transactions, folds): (&[SignedTransaction], &[FoldResult]),
    ) -> Self {
        Self { id, folds: folds.to_vec(), ..Self::of(Height(0), transactions) }
    }

    fn new(batch: Arc<Batch>, transactions: Vec<Admissible>, folds: Vec<FoldResult>) -> Self {
        // Signatures and paths go into the block, so two batches that differ only in those must not share an id.
        let signed: Vec<_> = transactions.iter().map(|each| (each.id(), each.seal())).collect();
        let id = BatchId(Hash::of("batch", &(batch.expires, signed, &folds)));
        let weight = batch.transactions.iter().map(ledger::weight).sum();
        Self { id, batch, is_signed: transactions.is_empty(), transactions, folds, weight }
    }

    pub fn id(&self) -> BatchId {
        self.id
    }

    pub fn batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    pub fn transactions(&self) -> &[Admissible] {
        &self.transactions
    }

    pub fn folds(&self) -> &[FoldResult] {
        &self.folds
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn is_signed(&self) -> bool {
        self.is_signed
    }

    /// How much of it is taken on others' word.
    pub fn unchecked(&self) -> usize {
        self.batch.hearsay.len() + usize::from(!self.is_signed)
    }

    /// Whether the holder of `seats` may vote for it, having checked this much.
    pub fn suffices_for(&self, seats: Seats) -> bool {
        self.unchecked() == 0 || !self.id.is_checked_by(seats)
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

    #[test]
    fn a_batch_that_no_block_can_take_costs_no_signatures_and_gets_no_vote() {
        let (log, seats) = (fixtures::Log::default(), Seats::from_iter(0..SEATS));
        let batch = CheckedBatch::of(Height(9), &[log.sign(0, "dock/a=1")]).batch;
        let mut tip = State::genesis(&log.genesis);
        for (height, is_checked) in [(9, true), (10, false)] {
            tip.id.height = Height(height);
            let checked =
                Batch::check_all([batch.clone()], log.genesis.id(), seats, Some(&tip)).pop().flatten();
            assert_eq!(checked.unwrap().suffices_for(seats), is_checked);
        }
    }

    #[test]
    fn a_forged_transaction_gets_past_too_few_seats_and_spoils_no_other_batch() {
        let log = fixtures::Log::default();
        let (federation, good) = (log.genesis.id(), log.sign(0, "dock/a=1"));
        let forged =
            Transaction::new(federation, good.signer(), &log.draft(0, "dock/a=2").offer, good.signature());
        let good = CheckedBatch::of(Height(9), &[good]).batch;
        let forged = Arc::new(Batch { transactions: List::first_of(forged), ..Batch::clone(&good) });
        let mut fooled = Vec::new();
        for seats in (0..SEATS).map(|seat| Seats::from_iter([seat])) {
            let mut checked =
                Batch::check_all([good.clone(), forged.clone()], federation, seats, None).into_iter();
            assert!(checked.next().flatten().unwrap().suffices_for(seats));
            fooled.extend(checked.flatten());
        }
        assert_eq!(fooled.len() + 66, QUORUM - 1);
        // Nor does having let it by in one seat count for another.
        let willing = (0..SEATS).filter(|seat| fooled[0].suffices_for(Seats::from_iter([*seat])));
        assert_eq!(willing.count(), fooled.len());
    }
}
