//! The batches that a seat holds, from their arrival until a block has taken them. No sender can crowd out another.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use proofs::PeerKey;
use proofs::codec::{List, encoded_len};
use proofs::committee::{SEATS, Seats};

use super::Done;
use super::batch::{BATCH_LIFE_BLOCKS, Batch, BatchId, CheckedBatch};
use crate::effect::Urgency;
use crate::ledger::{BLOCK_WEIGHT_MAX, State, checking_weight};
use crate::message::{BatchIds, SeatMessage};
use crate::node::Context;
use crate::time::Tick;

const SENDER_BYTES_MAX: usize = 2 * BLOCK_WEIGHT_MAX;
const STOCK_BYTES_MAX: usize = 128 << 20;
/// A sender that holds less than this gets in even when others have filled the stock.
const SENDER_BYTES_ASSURED: usize = 128 << 10;
const SENDER_BATCHES_MAX: usize = 2048;
/// Batches wait to be checked together until they have this many signatures, or this long for each member.
const CHECK_COUNT: usize = 512;
const CHECK_WAIT_A_MEMBER: Duration = Duration::from_micros(50);

/// How much checking a sender may ask for in a second, and how far ahead of that it may get. An honest one stays
/// under two-thirds of this. A batch that is sent again takes no room, so room is no bound on it.
const SENDER_WEIGHT_A_SECOND: usize = 2 * BLOCK_WEIGHT_MAX;
const SENDER_DEBT_MAX: Duration = Duration::from_millis(500);
/// Even an empty batch takes a worker's turn.
const BATCH_WEIGHT_MIN: usize = 2 << 10;

/// Who sent a batch and when, and how many bytes it is charged for that.
#[derive(Clone, Copy)]
pub struct Sender {
    heard_at: Tick,
    from: PeerKey,
    bytes: usize,
}

pub struct Stocked {
    pub batch: Arc<CheckedBatch>,
    pub from: PeerKey,
    bytes: usize,
    /// Whether we know that its signatures are good. To pass on a bad one would get us shunned.
    is_vouched_for: bool,
}

/// The last certified state, which a job looks at when it starts. A seat that falls behind the quorum would otherwise
/// go on checking batches that blocks have taken without it, and so fall further behind.
#[derive(Clone, Default)]
struct Tip(Arc<Mutex<Option<Arc<State>>>>);

impl Tip {
    fn get(&self) -> Option<Arc<State>> {
        self.0.lock().ok()?.clone()
    }

    fn set(&self, tip: &Arc<State>) {
        self.0.lock().into_iter().for_each(|mut held| *held = Some(tip.clone()));
    }
}

#[derive(Default)]
pub struct Stock {
    tip: Tip,
    batches: BTreeMap<BatchId, Stocked>,
    /// Those that the last blocks took, for seats that were outrun by the quorum and still have to ask for one.
    taken: [BTreeMap<BatchId, Arc<Batch>>; 2],
    /// Those that wait to be checked, since when, and how many signatures they have.
    waiting: (Vec<(Sender, Arc<Batch>)>, Tick, usize),
    /// How many jobs are checking some that waited. Each takes all that wait, so no sender can keep another's waiting.
    checking: usize,
    /// How many are waiting or being checked, by when they came and from whom. Until then their ids are not known.
    unchecked: BTreeMap<(Tick, PeerKey), usize>,
    /// The seats that we may hold in this epoch.
    seats: Seats,
    /// The bytes and batches that each sender has here, those still being checked included.
    owed: BTreeMap<PeerKey, (usize, usize)>,
    bytes: usize,
    /// Senders of bad batches. The link proved who they were.
    shunned: BTreeSet<PeerKey>,
    /// When the checking that each sender has asked for is paid for. Folds have an account of their own, so that a
    /// large one holds up no booking.
    paid_at: BTreeMap<(PeerKey, bool), Tick>,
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

    /// Whether a batch that seems to be lacking may only be waiting its turn. To ask for it would double the work
    /// of a seat just when it is behind.
    pub fn has_unchecked_before(&self, tick: Tick) -> bool {
        self.unchecked.keys().next().is_some_and(|(heard_at, _)| *heard_at < tick)
    }

    pub fn has_unchecked_from(&self, sender: &PeerKey) -> bool {
        self.unchecked.keys().any(|(_, from)| from == sender)
    }

    fn note_unchecked(&mut self, heard_at: Tick, from: PeerKey, bytes: usize) -> Sender {
        *self.unchecked.entry((heard_at, from)).or_default() += 1;
        Sender { heard_at, from, bytes }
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
        if has_room
            && owed < SENDER_BYTES_MAX
            && count < SENDER_BATCHES_MAX
            && self.pays(cx.now.tick, from, &batch)
        {
            self.charge(from, bytes);
            let sender = self.note_unchecked(cx.now.tick, from, bytes);
            if batch.transactions.is_empty() {
                let federation = cx.federation().id;
                cx.out.work(Urgency::Soon, move || Done::Batch(sender, batch.check(federation)));
            } else {
                self.wait(cx.now.tick, sender, batch);
            }
        }
    }

    fn pays(&mut self, now: Tick, from: PeerKey, batch: &Batch) -> bool {
        let paid_at = self.paid_at.entry((from, batch.transactions.is_empty())).or_default();
        let may = paid_at.since(now) < SENDER_DEBT_MAX;
        if may {
            let signatures: usize = batch.transactions.iter().map(checking_weight).sum();
            let weight = (signatures + encoded_len(&batch.folds)).max(BATCH_WEIGHT_MIN);
            *paid_at = now.max(*paid_at) + Duration::from_secs(weight as u64) / SENDER_WEIGHT_A_SECOND as u32;
        }
        may
    }

    fn wait(&mut self, now: Tick, sender: Sender, batch: Arc<Batch>) {
        let (waiting, since, count) = &mut self.waiting;
        *since = if waiting.is_empty() { now } else { *since };
        *count += batch.transactions.len();
        waiting.push((sender, batch));
    }

    /// Starts checking the batches that wait, once it is time. A few wait for the last check to end, so the busier
    /// the cores are, the more are checked at once, and the less each costs.
    pub fn advance(&mut self, cx: &mut Context) {
        let (_, since, count) = self.waiting;
        let wait = CHECK_WAIT_A_MEMBER * cx.chain.latest_pool().members().len().min(SEATS) as u32;
        if count >= CHECK_COUNT || count > 0 && self.checking == 0 && cx.is_time(since + wait) {
            self.checking += 1;
            let (senders, batches): (Vec<_>, Vec<_>) =
                std::mem::take(&mut self.waiting).0.into_iter().unzip();
            let (federation, seats, tip) = (cx.federation().id, self.seats, self.tip.clone());
            cx.out.work(Urgency::Soon, move || {
                let checked = Batch::check_all(batches, federation, seats, tip.get().as_deref());
                Done::Batches(senders.into_iter().zip(checked).collect())
            });
        }
    }

    pub fn checked_together(&mut self, now: Tick, all: Vec<(Sender, Option<CheckedBatch>)>) {
        self.checking -= 1;
        all.into_iter().for_each(|(sender, batch)| self.checked(now, sender, batch));
    }

    pub fn checked(&mut self, now: Tick, sender: Sender, batch: Option<CheckedBatch>) {
        let Sender { heard_at, from, bytes } = sender;
        match batch {
            Some(batch) if self.must_sign(&batch) => {
                if !self.tip.get().is_some_and(|tip| batch.is_spent(&tip)) {
                    return self.wait(now, sender, batch.batch().clone());
                }
            }
            Some(batch) => self.add(from, bytes, Arc::new(batch)),
            None => _ = self.shunned.insert(from),
        }
        self.refund(from, bytes);
        if let Entry::Occupied(mut count) = self.unchecked.entry((heard_at, from)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Whether its signatures were left to others in an epoch in which we had other seats.
    fn must_sign(&self, batch: &CheckedBatch) -> bool {
        !batch.is_signed() && batch.id().is_checked_by(self.seats)
    }

    pub fn enter_epoch(&mut self, now: Tick, seats: Seats) {
        (self.seats, self.shunned) = (seats, BTreeSet::new());
        self.paid_at.retain(|_, paid_at| now < *paid_at);
        let ids: Vec<_> =
            self.all().filter(|each| self.must_sign(&each.batch)).map(|each| each.batch.id()).collect();
        for id in ids {
            if let Some(Stocked { batch, from, bytes, .. }) = self.batches.remove(&id) {
                let sender = self.note_unchecked(now, from, bytes);
                self.wait(now, sender, batch.batch().clone());
            }
        }
    }

    pub fn add(&mut self, from: PeerKey, bytes: usize, batch: Arc<CheckedBatch>) {
        if self.get(&batch.id()).is_none_or(|held| batch.unchecked() < held.batch.unchecked()) {
            self.charge(from, bytes);
            self.arrivals += 1;
            let (id, is_vouched_for) = (batch.id(), batch.is_signed());
            if let Some(replaced) = self.batches.insert(id, Stocked { batch, from, bytes, is_vouched_for }) {
                self.refund(replaced.from, replaced.bytes);
            }
        }
    }

    /// Notes that a quorum holds these, and so that an honest seat has checked them.
    pub fn vouch_for(&mut self, ids: &[BatchId]) {
        for id in ids {
            self.batches.entry(*id).and_modify(|stocked| stocked.is_vouched_for = true);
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
        let held =
            |id| self.get(id).filter(|stocked| stocked.is_vouched_for).map(|stocked| stocked.batch.batch());
        let find = |id| held(id).or_else(|| self.taken.iter().find_map(|taken| taken.get(id)));
        for batch in ids.iter().collect::<BTreeSet<_>>().into_iter().filter_map(find) {
            cx.out.send(to, SeatMessage::Batch(batch.clone()));
        }
    }

    /// Drops the batches that no block after `tip` can use.
    pub fn settle(&mut self, tip: &Arc<State>) {
        self.tip.set(tip);
        let taken = self.all().map(|stocked| &stocked.batch).filter(|batch| batch.is_in(tip));
        let taken = taken.map(|batch| (batch.id(), batch.batch().clone())).collect();
        self.taken = [taken, std::mem::take(&mut self.taken[0])];
        self.clear(|batch| batch.is_spent(tip));
    }

    /// Drops the batches that `is_spent` names.
    pub fn clear(&mut self, is_spent: impl Fn(&CheckedBatch) -> bool) {
        let spent: Vec<_> = self.batches.extract_if(.., |_, stocked| is_spent(&stocked.batch)).collect();
        spent.into_iter().for_each(|(_, stocked)| self.refund(stocked.from, stocked.bytes));
    }
}

#[cfg(test)]
mod tests {
    use fixtures::Log;
    use proofs::Height;

    use super::*;

    #[test]
    fn a_sender_gets_a_block_checked_at_once_and_then_two_a_second() {
        let one = Log::default().sign(0, "dock/a=1").transaction().clone();
        let transactions = List::first_of(vec![one.clone(); BLOCK_WEIGHT_MAX / 8 / checking_weight(&one)]);
        let (folds, hearsay) = Default::default();
        let (batch, mut stock) =
            (Batch { expires: Height(0), transactions, folds, hearsay }, Stock::default());
        let mut taken = |ms, from| {
            (0..100)
                .filter(|_| stock.pays(Tick(Duration::from_millis(ms)), PeerKey([from; 32]), &batch))
                .count()
        };
        assert_eq!([taken(0, 1), taken(0, 2), taken(250, 1)], [8, 8, 4]);
    }

    #[test]
    fn folds_are_paid_for_too_but_hold_up_no_booking() {
        let (log, mut stock) = (Log::busy(7), Stock::default());
        let booking = CheckedBatch::of(Height(0), &[log.sign(0, "dock/a=1")]).batch().clone();
        let folds = List::first_of(std::iter::repeat_n(Arc::new(log.fold("dock/1", 7)), 255));
        let folds = Batch { transactions: List::default(), folds, ..Batch::clone(&booking) };
        let mut pays = |batch: &Batch| stock.pays(Tick::default(), PeerKey([1; 32]), batch);
        let taken = (0..10_000).take_while(|_| pays(&folds)).count();
        assert_eq!(taken, BLOCK_WEIGHT_MAX.div_ceil(encoded_len(&folds.folds)));
        assert!(pays(&booking));
    }
}
