//! A batcher: it keeps each transaction from its submission until a certified block gives it an outcome.
//!
//! It sends one copy, to the leader whose payload is open. That leader says what it took, and the rest goes to the next
//! leader. Whatever a leader said, what a notarized block lacks or a skipped round held is sent again. Everything here
//! follows from those events, and there is no timer.

use std::collections::BTreeMap;

use proofs::codec::List;
use proofs::committee::TERM_SPAN;
use proofs::pool::MemberId;
use proofs::transaction::{SignedTransaction, Transaction, TransactionId};
use proofs::{CertifiedHeader, Round};

use super::account::{Account, Roots};
use super::backlog::{Backlog, Pending, QUEUED_PAYLOADS, Room};
use super::cap::Cap;
use super::clients::{Client, Waiting, busy};
use super::{BEHIND_BLOCKS_MAX, Host, LATE_ROUNDS, LIGHT_WEIGHT_MAX, PART_WEIGHT, is_large};
use crate::consensus::{SEALING_ROUNDS_MAX, Schedule};
use crate::ledger::{Block, State, weight};
use crate::runtime::{Context, Histogram, Tick};
use crate::wire::{PARTS_MAX, Part, Rejection, SeatMessage, Taken};

/// A leader that is too busy to check its parts has room to spare, and takes none. So a batcher that has a queue,
/// or whose rounds are long, sends half as much again as was taken, or this much, and not its whole queue to one
/// such leader after another.
const RESTART_WEIGHT: usize = 32 << 10;
/// How many rounds ahead a part is sent at most.
const ROUNDS_OPEN: u32 = SEALING_ROUNDS_MAX + 1;

/// What was sent for one round's payload.
struct Sent {
    leader: MemberId,
    /// Once the leader has answered, only what it says that it took.
    parts: Vec<Vec<Pending>>,
    /// When each part was sent.
    times: Vec<Tick>,
    /// What was not sent because a notarized block has it already, by way of another batcher.
    withheld: Vec<Pending>,
    sealed_at: Option<Tick>,
    /// Since when the round is over, and what is left in `parts` is in a notarized block.
    notarized_at: Option<Tick>,
}

/// The stages of the transactions that a batcher has seen through: until it sent them to the leader that took them, until
/// that leader said that it had sealed them, until their block was notarized, and until that block was certified.
#[derive(Clone, Copy, Debug, Default)]
pub struct BatcherStages([Histogram; 4]);

impl BatcherStages {
    pub fn named(self) -> impl Iterator<Item = (&'static str, Histogram)> {
        ["queued", "sealed", "notarized", "certified"].into_iter().zip(self.0)
    }

    fn note(&mut self, now: Tick, tip: &State, sent: &Sent) {
        let notarized = sent.notarized_at.unwrap_or(now);
        let sealed = sent.sealed_at.map_or(notarized, |sealed| sealed.min(notarized));
        for (part, sent_at) in sent.parts.iter().zip(&sent.times) {
            let is_decided = part.first().is_some_and(|first| tip.has_decided(&first.transaction));
            for each in part.iter().take_while(|_| is_decided) {
                let ends = [each.arrived, *sent_at, sealed, notarized, now];
                self.0.iter_mut().zip(ends.windows(2)).for_each(|(stage, at)| stage.note(at[1].since(at[0])));
            }
        }
    }
}

/// A part for our own builder: its round and number, and its transactions.
pub type OwnPart = ((Round, u8), Vec<SignedTransaction>);

#[derive(Default)]
pub struct Batcher {
    backlog: Backlog,
    /// For each transaction that is queued or sent. One that no one waits for has been decided, and is dropped when met.
    waiting: Waiting,
    roots: Roots,
    /// By the rounds of the present epoch.
    sent: BTreeMap<Round, Sent>,
    /// The same for the next epoch's first rounds.
    sent_early: BTreeMap<Round, Sent>,
    /// Large transactions that were still on their way when a second leader sealed, each with the round by which that leader
    /// will have led again. More copies would only slow those.
    travelling: Vec<(Round, Pending)>,
    /// Leaders whose blocks lacked what they were sent, each with the round by which its term is surely over, and
    /// whether it is passed over until then.
    suspects: BTreeMap<MemberId, (Round, bool)>,
    pub stages: BatcherStages,
}

impl Sent {
    fn new(leader: MemberId) -> Self {
        let (parts, times, withheld) = Default::default();
        Self { leader, parts, times, withheld, sealed_at: None, notarized_at: None }
    }
}

impl Batcher {
    pub fn has(&self, id: &TransactionId) -> bool {
        self.waiting.has(id)
    }

    pub fn oldest(&self) -> Option<Tick> {
        self.backlog.oldest()
    }

    pub fn wait_of(&self, account: Account, weight: usize) -> Option<(Tick, f64)> {
        self.backlog.wait_of(account, weight)
    }

    /// See [`Backlog::has_room`].
    pub fn has_room(&mut self, tip: &State, transaction: &Transaction, unchecked: usize) -> bool {
        self.backlog.is_empty() && unchecked < LIGHT_WEIGHT_MAX
            || self.backlog.has_room(self.roots.account(tip, transaction), weight(transaction), unchecked)
    }

    fn busy(&self, now: Tick) -> Rejection {
        busy(now.since(self.oldest().unwrap_or(now)))
    }

    pub fn take(
        &mut self,
        cx: &mut Context<impl Host>,
        tip: &State,
        client: Client,
        transaction: SignedTransaction,
        insist: bool,
    ) -> Result<(), Rejection> {
        let (id, now) = (transaction.id(), cx.now.tick);
        if !self.waiting.has(&id) {
            if transaction.read_height() > tip.id.height.plus(BEHIND_BLOCKS_MAX) {
                return Err(Rejection::NotGathering);
            }
            if !insist && tip.dooms(&transaction) {
                return Err(Rejection::Doomed { by: tip.id.height });
            }
            let account = self.roots.account(tip, &transaction);
            let evicted = self.backlog.push(now, account, transaction).ok_or_else(|| self.busy(now))?;
            self.give_back(cx, &evicted, self.busy(now));
        }
        self.waiting.add(cx, id, client);
        Ok(())
    }

    /// Lets go of transactions, and tells their clients why.
    fn give_back(&mut self, cx: &mut Context<impl Host>, all: &[Pending], why: Rejection) {
        self.waiting.turn_back(cx, all.iter().map(|each| (each.transaction.id(), why)));
    }

    /// Puts transactions back at the front of their keys' queues, in the order given.
    fn requeue(&mut self, all: Vec<Pending>) {
        let awaited = all.into_iter().rev().filter(|each| self.waiting.has(&each.transaction.id()));
        awaited.for_each(|each| self.backlog.push_front(each));
    }

    fn count_payload(&mut self, cx: &mut Context<impl Host>, room: Room) {
        let why = self.busy(cx.now.tick);
        let expired = self.backlog.count_payload(room);
        self.give_back(cx, &expired, why);
    }

    pub fn handle_taken(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        cap: &Cap,
        from: MemberId,
        taken: &Taken,
    ) {
        if schedule.leader_of(taken.round) != Some(from) {
            return;
        }
        let sent = self.sent.entry(taken.round).or_insert(Sent::new(from));
        if sent.sealed_at.is_some() {
            return;
        }
        sent.sealed_at = Some(cx.now.tick);
        let mut left = Vec::new();
        for (number, part) in sent.parts.iter_mut().enumerate() {
            if number >= taken.parts.len() {
                let is_slow =
                    |each: &mut Pending| is_large(&each.transaction) && self.backlog.misses(each) > 0;
                self.travelling
                    .extend(part.extract_if(.., is_slow).map(|each| (taken.round.plus(LATE_ROUNDS), each)));
            }
            let mut is_taken = taken.parts.get(number).into_iter().flat_map(|part| part.iter());
            left.extend(part.extract_if(.., |_| is_taken.next() != Some(&true)));
        }
        let weight: usize = sent.parts.iter().flatten().map(|each| each.weight).sum();
        let earned = RESTART_WEIGHT.max(weight * 3 / 2);
        // To offer a heavy transaction to one leader after another would cost them far more than it cost its client.
        // But it takes longer to check, and so misses a payload or two whenever leaders are busy.
        let has_had_its_tries =
            |each: &Pending| each.weight > LIGHT_WEIGHT_MAX && self.backlog.misses(each) >= QUEUED_PAYLOADS;
        let (refused, left): (Vec<_>, Vec<_>) = left.into_iter().partition(has_had_its_tries);
        self.requeue(left);
        self.give_back(cx, &refused, self.busy(cx.now.tick));
        let is_held_back = cap.is_strained() || self.backlog.oldest().is_some();
        let share = (taken.share as usize).min(if is_held_back {
            earned.max(self.backlog.beside_a_flood())
        } else {
            usize::MAX
        });
        let throttled = taken.throttled.map(|(broker, quota)| (broker, quota as usize));
        self.count_payload(cx, Room { share, throttled });
    }

    /// Sends what is queued. Returns the parts that are for our own payloads.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule) -> Vec<OwnPart> {
        self.backlog.batchers = schedule.pool().batchers().len();
        self.follow(cx, schedule);
        self.stop_waiting(schedule.round());
        let mut own = Vec::new();
        while !self.backlog.is_empty() && self.send(cx, schedule, &mut own).is_some() {}
        own
    }

    /// Takes back what was travelling, and should have been in a payload before `round`.
    fn stop_waiting(&mut self, round: Round) {
        let overdue = self.travelling.extract_if(.., |(due, _)| *due < round).map(|(_, each)| each).collect();
        self.requeue(overdue);
    }

    /// Takes back what the rounds that are over did not notarize.
    fn follow(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule) {
        let Some(parent) = &schedule.parent else { return };
        let block = (parent.header().epoch, parent.header().round);
        let (mut lacking, mut unanswered) = (Vec::new(), 0);
        for (round, sent) in
            self.sent.range_mut(..schedule.round()).filter(|(_, sent)| sent.notarized_at.is_none())
        {
            sent.notarized_at = Some(cx.now.tick);
            unanswered += usize::from(sent.sealed_at.is_none());
            let before = lacking.len();
            for part in &mut sent.parts {
                lacking.extend(part.extract_if(.., |each| !parent.has_decided(&each.transaction)));
            }
            // A leader that was skipped has lost its term anyway. No block takes what read at a later height.
            let was_due = |each: &Pending| each.transaction.read_height() < parent.id.height;
            if block == (schedule.pool().epoch(), *round) && lacking[before..].iter().any(was_due) {
                // An answer that never came may have been lost, so that is forgiven once.
                let is_proved = sent.sealed_at.is_some() || self.suspects.contains_key(&sent.leader);
                self.suspects.insert(sent.leader, (round.plus(TERM_SPAN as u32), is_proved));
            }
        }
        (0..unanswered).for_each(|_| self.count_payload(cx, Room { share: RESTART_WEIGHT, throttled: None }));
        self.requeue(lacking);
    }

    /// The first round whose payload is open. A leader that lied is passed over if the next leader has not, and if
    /// the log is busy, since an idle round would wait for the work.
    fn open_round(&self, schedule: &Schedule) -> Option<(Round, MemberId)> {
        let rounds = schedule.round().through(schedule.round().plus(ROUNDS_OPEN));
        let rounds = rounds.filter(|round| !schedule.is_past_closing(*round));
        let mut open = rounds
            .filter(|round| self.sent.get(round).is_none_or(|sent| sent.sealed_at.is_none()))
            .filter_map(|round| Some((round, schedule.leader_of(round)?)));
        let has_lied = |(_, leader): &(Round, MemberId)| {
            self.suspects.get(leader).is_some_and(|(_, is_proved)| *is_proved)
        };
        let first = open.next()?;
        let next = open.next().filter(|next| schedule.timing.is_busy && has_lied(&first) && !has_lied(next));
        Some(next.unwrap_or(first))
    }

    pub fn has_open_round(&self, schedule: &Schedule) -> bool {
        self.open_round(schedule).is_some()
    }

    /// Runs `act` with the next epoch's rounds in place of this epoch's.
    pub fn in_next_epoch<T>(&mut self, act: impl FnOnce(&mut Self) -> T) -> T {
        let suspects = std::mem::take(&mut self.suspects);
        std::mem::swap(&mut self.sent, &mut self.sent_early);
        let result = act(self);
        std::mem::swap(&mut self.sent, &mut self.sent_early);
        self.suspects = suspects;
        result
    }

    /// Sends a part's worth of the backlog, unless no leader would have room for any.
    fn send(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        own: &mut Vec<OwnPart>,
    ) -> Option<()> {
        let (round, leader) = self.open_round(schedule)?;
        let sent = self.sent.entry(round).or_insert_with(|| {
            self.backlog.renew();
            Sent::new(leader)
        });
        let (number, mut part, mut weight) = (sent.parts.len(), Vec::new(), 0);
        while number < PARTS_MAX
            && weight < PART_WEIGHT
            && let Some(next) = self.backlog.pop()
        {
            if schedule.parent.as_ref().is_some_and(|parent| parent.has_decided(&next.transaction)) {
                sent.withheld.push(next);
            } else if self.waiting.has(&next.transaction.id()) {
                weight += next.weight;
                part.push(next);
            }
        }
        part.first()?;
        let (number, signed) = (number as u8, part.iter().map(|each| &each.transaction));
        if leader == schedule.me {
            own.push(((round, number), signed.cloned().collect()));
        } else {
            let transactions = List::new(signed.map(|each| each.transaction().clone()).collect());
            let transactions = transactions.expect("a part weighs less than a block");
            let part = Part { epoch: schedule.pool().epoch(), round, number, transactions };
            cx.out.send(schedule.pool().key(leader), SeatMessage::Part(part));
        }
        sent.parts.push(part);
        sent.times.push(cx.now.tick);
        Some(())
    }

    /// Sends the receipts that a certified block holds.
    pub fn certified(&mut self, cx: &mut Context<impl Host>, header: &CertifiedHeader, block: &Block) {
        if !self.waiting.is_empty() {
            let decided = block.step.changes.outcomes.all().iter().map(|outcome| outcome.id);
            self.waiting.send_receipts(cx, header, decided, |ids| block.outcomes.prove(ids));
        }
    }

    /// Lets go of what was sent for the rounds up to `last`, now that `tip` is certified and they are settled.
    pub fn settle(&mut self, cx: &mut Context<impl Host>, tip: &State, last: Round) {
        let later = self.sent.split_off(&last.next());
        let settled = std::mem::replace(&mut self.sent, later);
        settled.values().for_each(|sent| self.stages.note(cx.now.tick, tip, sent));
        let settled =
            settled.into_values().flat_map(|sent| sent.parts.into_iter().flatten().chain(sent.withheld));
        let awaited = settled.filter(|each| self.waiting.has(&each.transaction.id()));
        let (decided, lacking): (Vec<_>, Vec<_>) =
            awaited.partition(|each| tip.has_decided(&each.transaction));
        // Such a one is in a block whose outcomes we lack, so its client must ask another batcher.
        self.give_back(cx, &decided, Rejection::NotGathering);
        self.requeue(lacking);
        self.suspects.retain(|_, (until, _)| last < *until);
    }

    /// No payload crosses an epoch's edge, so all that is undecided is for the new pool's leaders. They have what was
    /// sent early, if this `is_next` of the epochs.
    pub fn enter_epoch(&mut self, cx: &mut Context<impl Host>, tip: &State, is_next: bool) {
        for _ in 0..if is_next { 1 } else { 2 } {
            self.settle(cx, tip, Round(u32::MAX - 1));
            self.sent = std::mem::take(&mut self.sent_early);
        }
        self.suspects.clear();
        self.stop_waiting(Round(u32::MAX));
    }

    /// Sends every waiting client on to the new batchers.
    pub fn close(&mut self, cx: &mut Context<impl Host>) {
        if !self.waiting.is_empty() || !self.sent.is_empty() || !self.sent_early.is_empty() {
            let ids = self.waiting.ids();
            self.waiting.turn_back(cx, ids.into_iter().map(|id| (id, Rejection::NotGathering)));
            (self.backlog, self.sent, self.sent_early, self.travelling) = Default::default();
        }
    }
}
