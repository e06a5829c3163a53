//! Building a payload, as its leader: checking the batchers' parts as they come, and sealing a fair share of each.
//!
//! The leader checks all that could spoil its payload, and waits for no one. What has not been checked soon after the
//! time comes is left to the next leader.

use std::collections::{BTreeMap, BTreeSet};

use proofs::codec::List;
use proofs::identity::all_signed;
use proofs::pool::MemberId;
use proofs::transaction::{SignedTransaction, Transaction};
use proofs::{Epoch, FederationId, Round, Shard};

use super::fair_queue::FairQueue;
use super::{Host, LIGHT_WEIGHT_MAX, PART_WEIGHT};
use crate::consensus::{Pacemaker, ROUNDS_AHEAD, Schedule, Timing};
use crate::dissemination::Sealed;
use crate::ledger::{BLOCK_WEIGHT_MAX, FoldCertificate, PAYLOAD_FOLDS_MAX, Payload, State, weight};
use crate::runtime::{Context, Tick, Urgency};
use crate::wire::{PARTS_MAX, Part, SeatMessage, Taken};

/// What one job checks: about 2,000 signatures, which is enough for each to cost its least.
const JOB_WEIGHT: usize = 512 << 10;
/// How many fold certificates one job checks, so that no part waits for many.
const JOB_FOLDS: usize = 16;
/// A payload that is sealed ahead of its round waits for this many jobs: the one under way, and one for what has come
/// since. Otherwise a leader with busy cores would take only its first part, and every batcher would send the rest again.
const LAST_JOBS: u64 = 2;

/// A round, a batcher, and the number of its part.
type PartId = (Round, MemberId, u8);

/// The result of checking what had come. What is missing was bad.
pub struct CheckedParts {
    pub epoch: Epoch,
    parts: Vec<(PartId, Option<Vec<SignedTransaction>>)>,
    folds: Vec<(MemberId, Option<FoldCertificate>)>,
}

impl CheckedParts {
    pub fn transaction_count(&self) -> usize {
        self.parts.iter().flat_map(|(_, part)| part).map(Vec::len).sum()
    }
}

/// A payload that has not been sealed yet.
#[derive(Default)]
struct Open {
    /// The weight that has been let in from each batcher, checked or not: of light transactions, and of heavy ones.
    weights: [BTreeMap<MemberId, usize>; 2],
    /// Of each part, those of its first transactions that have been checked.
    parts: BTreeMap<MemberId, BTreeMap<u8, Vec<SignedTransaction>>>,
    first_part_at: Option<Tick>,
    /// How many jobs had ended when the time came to seal it.
    due_at_job: Option<u64>,
}

/// One epoch's.
#[derive(Default)]
pub struct Builder {
    open: BTreeMap<Round, Open>,
    sealed: BTreeSet<Round>,
    /// Batchers take turns, so that what liars send first keeps no honest part waiting. The turns are of single
    /// transactions: by whole parts, a leader that is short of time would take nothing from those that have the most.
    unchecked: FairQueue<MemberId, (PartId, Transaction)>,
    unchecked_folds: BTreeMap<(MemberId, Shard), FoldCertificate>,
    /// There is one job at a time, so the busier the leader is, the less each signature costs.
    is_checking: bool,
    jobs_ended: u64,
    folds: BTreeMap<Shard, FoldCertificate>,
    /// Members that have sent a forgery. An honest one checks first.
    shunned: BTreeSet<MemberId>,
}

/// The most that one sender can have of `cap`, if each of the others has what it wants or else as much. That is
/// max-min fairness.
fn share(wanted: impl Iterator<Item = usize>, cap: usize) -> usize {
    let (mut wanted, mut left) = (Vec::from_iter(wanted), cap);
    wanted.sort_unstable();
    for (place, want) in wanted.iter().enumerate() {
        let others = wanted.len() - place;
        if others == 1 || want * others > left {
            return left / others;
        }
        left -= want;
    }
    cap
}

/// Checks all the parts together and, only if one is bad, each alone.
fn check(federation: FederationId, parts: Vec<Vec<Transaction>>) -> Vec<Option<Vec<SignedTransaction>>> {
    match SignedTransaction::verify_all(federation, parts.concat()).map(Vec::into_iter) {
        Some(mut all) => parts.iter().map(|part| Some(all.by_ref().take(part.len()).collect())).collect(),
        None => parts.into_iter().map(|part| SignedTransaction::verify_all(federation, part)).collect(),
    }
}

fn is_heavy(transaction: &Transaction) -> bool {
    weight(transaction) > LIGHT_WEIGHT_MAX
}

impl Open {
    /// Charges `batcher` for the first of `transactions`, up to the one that fills its share or the part. Returns how
    /// many that is.
    fn admit<'a>(
        &mut self,
        (batcher, number): (MemberId, u8),
        transactions: impl Iterator<Item = &'a Transaction>,
        cap: usize,
    ) -> usize {
        let (parts, mut transactions) = (self.parts.entry(batcher).or_default(), transactions.peekable());
        if usize::from(number) >= PARTS_MAX || parts.contains_key(&number) {
            return 0;
        }
        parts.insert(number, Vec::new());
        let is_alone = transactions.peek().is_some_and(|first| is_heavy(first));
        let weights = &mut self.weights[usize::from(is_alone)];
        let others = weights.iter().filter(|(other, _)| **other != batcher).map(|(_, weight)| *weight);
        let share = share(others.chain([cap]), cap);
        let used = weights.entry(batcher).or_default();
        // An honest part may run over by one broker's turn.
        let limit = share.min(*used + 2 * PART_WEIGHT);
        let fitting = transactions
            .take(if is_alone { 1 } else { usize::MAX })
            .take_while(|each| is_heavy(each) == is_alone);
        fitting.map_while(|each| (*used < limit).then(|| *used += weight(each))).count()
    }

    fn fill(&mut self, now: Tick, (batcher, number): (MemberId, u8), transactions: Vec<SignedTransaction>) {
        if !transactions.is_empty() {
            self.first_part_at.get_or_insert(now);
            self.parts.entry(batcher).or_default().entry(number).or_default().extend(transactions);
        }
    }

    /// Cuts each batcher's light parts down to its share of `cap`, and returns that share.
    ///
    /// Heavy transactions have the room that is left, one from each batcher in turn, from the `turn`th. The first of
    /// them is taken even if there is none, so that the largest transaction gets into a busy log.
    fn trim(&mut self, cap: usize, turn: usize) -> usize {
        let (mut light, mut heavy) = (Vec::new(), Vec::new());
        let batchers = self.parts.len();
        for (place, parts) in self.parts.values_mut().enumerate() {
            let (own, rest): (Vec<_>, Vec<_>) =
                parts.values_mut().partition(|part| part.first().is_some_and(|first| is_heavy(first)));
            heavy.extend(
                own.into_iter()
                    .enumerate()
                    .map(|(nth, part)| ((nth, (place + turn % batchers) % batchers), part)),
            );
            light.push(rest);
        }
        heavy.sort_by_key(|(order, _)| *order);
        let weigh = |part: &Vec<SignedTransaction>| part.iter().map(|each| weight(each)).sum::<usize>();
        let first_heavy = heavy.first().map_or(0, |(_, part)| weigh(part));
        let wanted = light.iter().map(|parts| parts.iter().map(|part| weigh(part)).sum());
        let share = share(wanted, cap.min(BLOCK_WEIGHT_MAX.saturating_sub(first_heavy)));

        // Batchers whose share is too small for their first transaction pool their shares, and take turns. Otherwise a
        // low cap could leave every payload empty, and only a payload that is not empty can raise it.
        let too_much = |parts: &[&mut Vec<SignedTransaction>]| {
            parts
                .iter()
                .find_map(|part| part.first())
                .map(|first| weight(first))
                .filter(|first| *first > share)
        };
        let (mut taken, mut pooled) = (0, share * light.iter().filter_map(|parts| too_much(parts)).count());
        light.rotate_left(turn.checked_rem(batchers).unwrap_or(0));
        for parts in light {
            let drawn = too_much(&parts).filter(|first| *first <= pooled);
            pooled -= drawn.unwrap_or(0);
            let mut room = drawn.or(Some(share));
            for part in parts {
                part.retain(|each| {
                    room = room.and_then(|room| room.checked_sub(weight(each)));
                    room.is_some()
                });
                taken += weigh(part);
            }
        }
        let limit = cap.max(taken + first_heavy).min(BLOCK_WEIGHT_MAX);
        for (_, part) in heavy {
            if taken + weigh(part) <= limit { taken += weigh(part) } else { part.clear() }
        }
        share
    }
}

impl Builder {
    /// The payload of `round`, if we lead that round and have not sealed it.
    fn open(&mut self, schedule: &Schedule, round: Round) -> Option<&mut Open> {
        let is_open = schedule.leader_of(round) == Some(schedule.me) && !self.sealed.contains(&round);
        is_open.then(|| self.open.entry(round).or_default())
    }

    pub fn hear_part(&mut self, schedule: &Schedule, cap: usize, from: MemberId, part: Part) {
        let Part { round, number, transactions, .. } = part;
        if schedule.pool().is_batcher(from)
            && !self.shunned.contains(&from)
            && transactions.iter().all(|each| each.protocol() <= schedule.pool().protocol())
            && let Some(open) = self.open(schedule, round)
        {
            let count = open.admit((from, number), transactions.iter(), cap);
            for transaction in transactions.into_iter().take(count) {
                let weight = weight(&transaction);
                self.unchecked.push(from, ((round, from, number), transaction), weight);
            }
        }
    }

    /// Takes a part from our own batcher, which has checked it.
    pub fn take_own(
        &mut self,
        now: Tick,
        schedule: &Schedule,
        cap: usize,
        (round, number): (Round, u8),
        mut part: Vec<SignedTransaction>,
    ) {
        if let Some(open) = self.open(schedule, round) {
            part.truncate(open.admit((schedule.me, number), part.iter().map(|each| each.transaction()), cap));
            open.fill(now, (schedule.me, number), part);
        }
    }

    /// Takes a certificate for our next payload. One for a shard is enough.
    pub fn hear_certificate(
        &mut self,
        schedule: &Schedule,
        tip: &State,
        from: MemberId,
        certificate: FoldCertificate,
    ) {
        let (result, mut rounds) =
            (certificate.result, schedule.round().through(schedule.round().plus(ROUNDS_AHEAD)));
        let Some(next) = rounds.find(|round| self.open(schedule, *round).is_some()) else { return };
        let is_useful = |each: &FoldCertificate| each.is_current(next) && tip.table.accepts(&each.result);
        if !self.shunned.contains(&from)
            && is_useful(&certificate)
            && !self.folds.get(&result.shard).is_some_and(is_useful)
        {
            self.unchecked_folds.insert((from, result.shard), certificate);
        }
    }

    pub fn checked(&mut self, now: Tick, checked: CheckedParts) {
        (self.is_checking, self.jobs_ended) = (false, self.jobs_ended + 1);
        for ((round, batcher, number), part) in checked.parts {
            match (part, self.open.get_mut(&round)) {
                (Some(part), Some(open)) => open.fill(now, (batcher, number), part),
                (Some(_), None) => {}
                (None, _) => _ = self.shunned.insert(batcher),
            }
        }
        for (from, certificate) in checked.folds {
            match certificate {
                Some(certificate) => _ = self.folds.insert(certificate.result.shard, certificate),
                None => _ = self.shunned.insert(from),
            }
        }
    }

    /// Checks what has come, and seals what is due. `is_awaited` says that the parent needs a child to be saved.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        (schedule, pacemaker): (&Schedule, &Pacemaker),
        (tip, is_awaited): (&State, bool),
        cap: usize,
        may_fill: impl Fn(Round) -> bool,
    ) {
        let present = schedule.round();
        self.open.retain(|round, _| *round >= present);
        self.sealed.retain(|round| *round >= present);
        let (has_unchecked, jobs) = (self.is_checking || self.unchecked.weight() > 0, self.jobs_ended);
        let timing = Timing { is_busy: schedule.timing.is_busy || is_awaited, ..schedule.timing };
        for (ahead, round) in (0..=ROUNDS_AHEAD).map(|ahead| (ahead, present.plus(ahead))) {
            if let Some(open) = self.open(schedule, round).filter(|_| !schedule.is_past_closing(round))
                && pacemaker.seal_at(timing, ahead, open.first_part_at).is_some_and(|at| cx.is_time(at))
                && (ahead == 0 || !has_unchecked || *open.due_at_job.get_or_insert(jobs) + LAST_JOBS <= jobs)
            {
                if !may_fill(round) {
                    open.parts.clear();
                }
                self.seal(cx, schedule, round, schedule.parent.as_deref().unwrap_or(tip), cap);
            }
        }
        if !self.is_checking {
            self.start_checking(cx, schedule);
        }
    }

    /// What the next job checks: an equal weight from each batcher, as the next transactions of its parts.
    fn take_unchecked(&mut self) -> BTreeMap<PartId, Vec<Transaction>> {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        while parts.is_empty() && self.unchecked.weight() > 0 {
            for (part @ (round, from, _), transaction) in self.unchecked.take(JOB_WEIGHT) {
                if self.open.contains_key(&round) && !self.shunned.contains(&from) {
                    parts.entry(part).or_default().push(transaction);
                }
            }
        }
        parts
    }

    fn start_checking(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule) {
        let parts = self.take_unchecked();
        let folds = std::iter::from_fn(|| self.unchecked_folds.pop_first());
        let folds =
            Vec::from_iter(folds.filter(|((from, _), _)| !self.shunned.contains(from)).take(JOB_FOLDS));
        if parts.is_empty() && folds.is_empty() {
            return;
        }
        self.is_checking = true;
        let (ids, parts): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        let pool = schedule.pool().clone();
        cx.out.work(Urgency::Now, move || {
            let is_good =
                |each: &FoldCertificate| each.claims(&pool).is_some_and(|claims| all_signed(&claims));
            CheckedParts {
                epoch: pool.epoch(),
                parts: ids.into_iter().zip(check(pool.federation().id, parts)).collect(),
                folds: folds
                    .into_iter()
                    .map(|((from, _), each)| (from, Some(each).filter(is_good)))
                    .collect(),
            }
        });
    }

    fn seal(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        round: Round,
        latest: &State,
        cap: usize,
    ) {
        let (pool, mut open) = (schedule.pool(), self.open.remove(&round).unwrap_or_default());
        self.sealed.insert(round);
        let (epoch, share) = (pool.epoch(), open.trim(cap, cx.random() as usize) as u32);
        let taken = |counts| SeatMessage::Taken(Taken { epoch, round, counts, share });
        for (batcher, parts) in &open.parts {
            let numbers = 0..parts.keys().next_back().map_or(0, |last| last + 1);
            let counts = numbers.map(|number| parts.get(&number).map_or(0, Vec::len) as u16).collect();
            cx.out.send(pool.key(*batcher), taken(List::new(counts).expect("only so many parts are let in")));
        }
        let others = pool.batchers().iter().filter(|batcher| !open.parts.contains_key(batcher));
        cx.out.send_all(others.map(|batcher| pool.key(*batcher)), taken(List::default()));

        self.folds.retain(|_, each| latest.table.accepts(&each.result));
        let folds = self.folds.extract_if(.., |_, each| each.is_current(round)).take(PAYLOAD_FOLDS_MAX);
        let folds = Vec::from_iter(folds.map(|(_, certificate)| certificate));
        let (committee, secret) = (pool.committee(round), cx.me.secret.clone());
        cx.out.work(Urgency::Now, move || {
            let transactions = open.parts.values().flat_map(BTreeMap::values).flatten().map(|each| &**each);
            let bytes = Payload::encode(committee.pool().federation().id, transactions, folds);
            Sealed::new(&committee, &secret, bytes)
        });
    }
}

#[cfg(test)]
mod tests {
    use fixtures::Log;
    use proofs::transaction::TransactionId;

    use super::*;

    #[test]
    fn a_share_is_what_the_modest_leave_divided_among_the_rest() {
        let share_of = |wanted: &[usize]| share(wanted.iter().copied(), 100);
        assert_eq!(
            [&[][..], &[5], &[10, 20], &[10, 500, 500], &[60; 4]].map(share_of),
            [100, 100, 90, 45, 25]
        );
    }

    #[test]
    fn a_flood_from_one_batcher_costs_the_leader_one_cap_and_crowds_out_no_other() {
        let (log, mut open) = (Log::default(), Open::default());
        let light = log.sign(0, "dock/a=1");
        let cap = 100 * weight(&light);
        let mut offer = |batcher, number, count| {
            let count =
                open.admit((MemberId(batcher), number), vec![light.transaction(); count].into_iter(), cap);
            open.fill(Tick::default(), (MemberId(batcher), number), vec![light.clone(); count]);
            count
        };
        assert_eq!([offer(0, 0, 1000), offer(0, 1, 1000), offer(1, 0, 30), offer(1, 0, 30)], [100, 0, 30, 0]);
        open.trim(cap, 0);
        assert_eq!(Vec::from_iter(open.parts.values().map(|parts| parts[&0].len())), [70, 30]);
    }

    #[test]
    fn heavy_transactions_take_turns_in_a_full_payload_and_take_nothing_from_light_ones() {
        let log = Log::default();
        let (light, heavy) =
            (log.sign(0, "dock/a=1"), log.sign(0, &format!("@b0/a={} ", "x".repeat(16_000)).repeat(12)));
        let mut winners = BTreeSet::new();
        for turn in 0..3 {
            let mut open = Open::default();
            for batcher in (0..3).map(MemberId) {
                open.fill(Tick::default(), (batcher, 0), vec![heavy.clone()]);
                open.fill(Tick::default(), (batcher, 1), vec![light.clone(); 50]);
            }
            open.trim(90 * weight(&light), turn);
            assert!(open.parts.values().all(|parts| parts[&1].len() == 30));
            let taken =
                Vec::from_iter(open.parts.keys().filter(|batcher| !open.parts[batcher][&0].is_empty()));
            assert!(taken.len() == 1 && winners.insert(*taken[0]));
        }
    }

    #[test]
    fn batchers_take_turns_when_no_share_has_room_for_a_transaction() {
        let transaction = Log::default().sign(0, "dock/a=1");
        let taken = [0, 3].map(|turn| {
            let mut open = Open::default();
            for batcher in (0..5).map(MemberId) {
                open.fill(Tick::default(), (batcher, 0), vec![transaction.clone(); 2]);
            }
            open.trim(5 * weight(&transaction) / 2, turn);
            Vec::from_iter(open.parts.values().map(|parts| parts[&0].len()))
        });
        assert_eq!(taken, [[1, 1, 0, 0, 0], [0, 0, 0, 1, 1]]);
    }

    /// The schedule of the first round's leader.
    fn leading(log: &Log) -> Schedule {
        let (committee, tip) = (log.opening().0.committee(Round(1)), State::genesis(&log.genesis));
        let (me, timing) = (tip.leader(&committee), Pacemaker::default().enter(Tick::default()));
        Schedule::new(committee, me, &tip, timing)
    }

    fn part(number: u8, transactions: impl IntoIterator<Item = Transaction>) -> Part {
        Part { epoch: Epoch(1), round: Round(1), number, transactions: List::first_of(transactions) }
    }

    /// Checks one job, and returns what the payload then has of the first part of each of `batchers`.
    fn run_job<const N: usize>(
        log: &Log,
        builder: &mut Builder,
        batchers: [MemberId; N],
    ) -> [Vec<TransactionId>; N] {
        let (ids, parts): (Vec<_>, Vec<_>) = builder.take_unchecked().into_iter().unzip();
        let parts = ids.into_iter().zip(check(log.genesis.id(), parts)).collect();
        builder.checked(Tick::default(), CheckedParts { epoch: Epoch(1), parts, folds: Vec::new() });
        let parts = &builder.open[&Round(1)].parts;
        batchers.map(|batcher| parts[&batcher][&0].iter().map(|each| each.id()).collect())
    }

    /// Different transactions, of about 16 KB each.
    fn padded(log: &Log, count: usize) -> Vec<Transaction> {
        let sign = |nth| log.sign(0, &format!("dock/{nth:02}={}", "x".repeat(16_000))).transaction().clone();
        (0..count).map(sign).collect()
    }

    #[test]
    fn a_leader_that_is_short_of_time_takes_no_less_from_a_batcher_that_has_more() {
        let (log, mut builder) = (Log::default(), Builder::default());
        let (schedule, all, batchers) = (leading(&log), padded(&log, 15), [0, 1, 2, 3].map(MemberId));
        for (batcher, count) in batchers.into_iter().zip([12, 12, 15, 12]) {
            builder.hear_part(&schedule, BLOCK_WEIGHT_MAX, batcher, part(0, all[..count].to_vec()));
        }
        let counts = run_job(&log, &mut builder, batchers).map(|taken| taken.len());
        assert!(counts.iter().all(|count| (8..=9).contains(count)), "{counts:?}");
        let ids = Vec::from_iter(all.iter().map(|each| each.id(log.genesis.id())));
        assert_eq!(run_job(&log, &mut builder, batchers), [12, 12, 15, 12].map(|count| &ids[..count]));
    }

    /// The leader tells a batcher only how many it took, so they must be the first.
    #[test]
    fn nothing_that_follows_a_forgery_is_taken_though_another_job_would_check_it() {
        let (log, mut builder) = (Log::default(), Builder::default());
        let (schedule, good, batchers) = (leading(&log), padded(&log, 15), [0, 1, 2, 3].map(MemberId));
        let mut bad = good.clone();
        bad[0] =
            Transaction::new(log.genesis.id(), bad[0].signer(), &bad[0].offer(), bad[1].signature()).unwrap();
        for (batcher, transactions) in batchers.into_iter().zip([&bad, &good, &good, &good]) {
            builder.hear_part(&schedule, BLOCK_WEIGHT_MAX, batcher, part(0, transactions.clone()));
        }
        run_job(&log, &mut builder, batchers);
        assert_eq!(run_job(&log, &mut builder, batchers).map(|taken| taken.len()), [0, 15, 15, 15]);
    }

    #[test]
    fn a_light_part_does_not_wait_for_all_that_another_batcher_sent_before_it() {
        let (log, mut builder) = (Log::default(), Builder::default());
        let (schedule, booking) = (leading(&log), log.sign(0, "dock/a=1"));
        let mut hear = |batcher, number, count| {
            let part = part(number, vec![booking.transaction().clone(); count]);
            builder.hear_part(&schedule, BLOCK_WEIGHT_MAX, MemberId(batcher), part);
        };
        // Empty parts cost their sender nothing, and full ones cost the leader most.
        (0..=u8::MAX).for_each(|number| hear(0, number, usize::from(number % 2) * 200));
        hear(1, 0, 1);
        let first_job = builder.take_unchecked();
        assert!(first_job.iter().any(|((_, from, _), _)| *from == MemberId(1)));
        assert!(
            first_job.iter().all(|(_, part)| !part.is_empty()) && builder.unchecked.weight() > JOB_WEIGHT
        );
    }

    #[test]
    fn a_forgery_spoils_its_own_part_and_no_other() {
        let log = Log::default();
        let (federation, good) = (log.genesis.id(), log.sign(0, "dock/a=1").transaction().clone());
        let offer = log.draft(0, "dock/a=2").offer;
        let forged = Transaction::new(federation, good.signer(), &offer, good.signature()).unwrap();
        let checked = check(federation, vec![vec![good.clone(); 2], vec![good.clone(), forged], vec![good]]);
        assert_eq!(
            Vec::from_iter(checked.iter().map(|part| part.as_ref().map(Vec::len))),
            [Some(2), None, Some(1)]
        );
    }
}
