//! Building a payload, as its leader: checking the batchers' parts as they come, and sealing a fair share for each broker.
//!
//! The leader checks all that could spoil its payload, and waits for no one. What has not been checked soon after the
//! time comes is left to the next leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::codec::List;
use proofs::committee::Committee;
use proofs::identity::all_signed;
use proofs::pool::{MemberId, Pool};
use proofs::transaction::{SignedTransaction, Transaction};
use proofs::{BrokerId, Epoch, FederationId, Round, Rule, Shard, Time};

use super::cap::Limits;
use super::open_payload::{Candidate, OpenPayload, Source};
use super::{Host, LIGHT_WEIGHT_MAX, PART_WEIGHT};
use super::{LATE_ROUNDS, is_large};
use crate::consensus::{Filling, Pacemaker, ROUNDS_AHEAD, SEALING_ROUNDS_MAX, Schedule, Timing};
use crate::dissemination::{Payloads, ShreddedPayload, Supply, last_portion};
use crate::ledger::{FoldCertificate, PAYLOAD_FOLDS_MAX, Payload, State, weight};
use crate::runtime::{Context, Tick, Urgency};
use crate::wire::{Forecast, PARTS_MAX, Part, PayloadId, Portion, SeatMessage};

/// What one job checks: about 2,000 signatures, which is enough for each to cost its least.
const JOB_WEIGHT: usize = 512 << 10;
/// One job has one thread's share of a busy machine. That alone made payloads small and seals late in an overload, so a second
/// job runs beside it while this much is waiting. See journal/decisions/kept-dates.md.
const SECOND_JOB_WEIGHT: usize = JOB_WEIGHT / 4;
/// How many fold certificates one job checks, so that no part waits for many.
const JOB_FOLDS: usize = 16;
/// A payload that is sealed ahead of its round waits for this many jobs: the one under way, and one for what has come
/// since. Otherwise a leader with busy cores would take only its first part, and every batcher would send the rest again.
const LAST_JOBS: u64 = 2;
/// Nor is a payload sealed ahead of its round while more than the cap divided by this is unchecked. All of that would go to
/// the next leader, who would be further behind still. See journal/decisions/admission.md.
const UNCHECKED_CAP_DIVISOR: usize = 8;
/// A payload of about 700 appointments takes a seat 15 ms, which begins to show in its round.
const HEAVY_WEIGHT: usize = 512 << 10;

type Unchecked = (Round, Source, Transaction);
type Checked = (Round, Source, Candidate);

/// The result of checking what had come. What is missing was bad.
pub struct CheckedParts {
    pub epoch: Epoch,
    /// Of all the transactions that the job was given.
    weight: usize,
    parts: Vec<(MemberId, Option<Vec<Checked>>)>,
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
    draft: OpenPayload,
    filling: Filling,
    /// How many jobs had ended when the time came to seal it.
    due_at_job: Option<u64>,
    /// Whether the block is wanted even if no part comes.
    is_wanted: bool,
}

/// One epoch's.
pub struct Builder {
    open: BTreeMap<Round, Open>,
    sealed: BTreeSet<Round>,
    /// Batchers take turns, so that what liars send first keeps no honest part waiting. The turns are of single
    /// transactions: by whole parts, a leader that is short of time would take nothing from those that have the most.
    /// Each batcher is named with its stake. Its brokers take turns too, so what is left unchecked is the busiest's.
    /// Heavy transactions queue apart from light ones.
    unchecked: fair::Queue<(), (MemberId, u32), (Option<BrokerId>, bool), Unchecked>,
    /// The large transactions of each batcher's last part that came after its payload was sealed. On a slow link every copy would.
    late: BTreeMap<MemberId, (Round, Vec<Transaction>)>,
    unchecked_folds: BTreeMap<(MemberId, Shard), FoldCertificate>,
    /// Usually there is one job at a time, so the busier the leader is, the less each signature costs.
    jobs_running: usize,
    /// The weight of the transactions in the jobs under way.
    job_weight: usize,
    jobs_ended: u64,
    folds: BTreeMap<Shard, FoldCertificate>,
    /// Members that have sent a forgery. An honest one checks first.
    shunned: BTreeSet<MemberId>,
}

impl Default for Builder {
    fn default() -> Self {
        // Each open payload lets in only so much.
        let unchecked = fair::Queue::new(usize::MAX).with_shares(|()| 1, |(_, stake)| *stake);
        let (open, sealed, late, unchecked_folds, folds, shunned) = Default::default();
        let (jobs_running, job_weight, jobs_ended) = (0, 0, 0);
        Self {
            open,
            sealed,
            unchecked,
            late,
            unchecked_folds,
            jobs_running,
            job_weight,
            jobs_ended,
            folds,
            shunned,
        }
    }
}

/// Checks all the parts together and, only if one is bad, each alone.
fn check(federation: FederationId, parts: Vec<Vec<Transaction>>) -> Vec<Option<Vec<SignedTransaction>>> {
    match SignedTransaction::verify_all(federation, parts.concat()).map(Vec::into_iter) {
        Some(mut all) => parts.iter().map(|part| Some(all.by_ref().take(part.len()).collect())).collect(),
        None => parts.into_iter().map(|part| SignedTransaction::verify_all(federation, part)).collect(),
    }
}

fn weight_of(job: &BTreeMap<MemberId, Vec<Unchecked>>) -> usize {
    job.values().flatten().map(|(.., transaction)| weight(transaction)).sum()
}

fn check_job(
    federation: FederationId,
    tip: &State,
    job: BTreeMap<MemberId, Vec<Unchecked>>,
) -> Vec<(MemberId, Option<Vec<Checked>>)> {
    let parts = job.values().map(|all| all.iter().map(|(.., each)| each.clone()).collect()).collect();
    let candidate = |((round, source, _), signed)| (round, source, Candidate::new(tip, signed));
    let checked = job.into_iter().zip(check(federation, parts));
    let candidates = |all: Vec<Unchecked>, signed| all.into_iter().zip(signed).map(candidate).collect();
    checked.map(|((batcher, all), signed)| (batcher, signed.map(|signed| candidates(all, signed)))).collect()
}

/// Whether the VRF output of `round` may be shown before its proposal. The last outputs that seed the next pool may not,
/// or the leaders before them could tell which pool would come of withholding their own blocks.
fn may_reveal_lot(pool: &Pool, latest: &State, round: Round) -> bool {
    let (settings, header) = (pool.federation().settings, latest.header());
    let highest = match header.epoch == pool.epoch() {
        true => header.height.plus(round.since(header.round).into()),
        false => settings.closing(pool.epoch().previous()).plus(round.0.into()),
    };
    !(header.height.next()..=highest.plus(ROUNDS_AHEAD.into())).contains(&settings.drawing(pool.epoch()))
}

fn send_instalment(cx: &mut Context<impl Host>, committee: Committee, draft: &mut OpenPayload) {
    let (portion, secret) = (Portion::Instalment(draft.instalments as u8), cx.me.secret.clone());
    let transactions = draft.take_instalment();
    cx.out.work(Urgency::Now, move || {
        let (protocol, federation) = (committee.pool().protocol(), committee.pool().federation().id);
        let bytes =
            Payload::encode_under(protocol, federation, transactions.iter().map(|each| &**each), Vec::new());
        ShreddedPayload::of_portion((&committee, portion), &secret, bytes, None)
    });
}

impl Open {
    fn filling(&mut self, now: Tick, pool: &Pool) -> Filling {
        if self.filling.opened_at.is_none() && self.draft.has_honest_part(pool) {
            self.filling.opened_at = Some(now);
        }
        self.filling
    }

    /// Only a heavy payload is sealed early for having been open long. A light one would not make its own round much longer by
    /// growing, and while rounds are uneven for another reason, early seals would run three rounds ahead.
    fn for_sealing(&mut self, now: Tick, pool: &Pool, cap: usize) -> Filling {
        let (filling, weight, heavy) =
            (self.filling(now, pool), self.draft.weight(), HEAVY_WEIGHT.min(cap / 4));
        let lightness = heavy.saturating_sub(weight) as f64 / heavy.max(1) as f64;
        Filling { opened_at: filling.opened_at.filter(|_| weight >= heavy), lightness, ..filling }
    }

    fn add(&mut self, now: Tick, source: Source, candidate: Candidate) {
        self.draft.add(source, candidate);
        if !self.draft.is_empty() {
            self.filling.first_part_at.get_or_insert(now);
        }
    }
}

impl Builder {
    /// The payload of `round`, if we lead that round and have not sealed it.
    fn open(&mut self, schedule: &Schedule, round: Round) -> Option<&mut Open> {
        let is_open = schedule.leader_of(round) == Some(schedule.me) && !self.sealed.contains(&round);
        is_open.then(|| self.open.entry(round).or_default())
    }

    pub fn handle_part(
        &mut self,
        (schedule, tip): (&Schedule, &State),
        cap: usize,
        from: MemberId,
        part: Part,
    ) {
        let Part { round, number, transactions, .. } = part;
        if !schedule.pool().is_batcher(from)
            || self.shunned.contains(&from)
            || transactions.iter().any(|each| each.protocol() > schedule.pool().protocol())
        {
            return;
        }
        let Some(open) = self.open(schedule, round) else {
            let (mut large, mut bytes) = (Vec::new(), 0);
            for transaction in transactions.into_iter().filter(is_large) {
                if bytes < PART_WEIGHT {
                    bytes += transaction.encoded_len();
                    large.push(transaction);
                }
            }
            return self.late.extend((bytes > 0).then(|| (from, (schedule.round(), large))));
        };
        if open.draft.open_part(from, number) {
            let mut admits = open.draft.admitter(schedule.pool(), from, cap);
            let weighed = transactions.into_iter().map(|each| (weight(&each), each)).enumerate();
            let batcher = (from, schedule.pool().batcher_stake(from) as u32);
            for (index, (weight, transaction)) in
                Vec::from_iter(weighed.filter(move |(_, each)| admits(each.0)))
            {
                let broker = tip.registry.sponsor(&transaction.signer(), None, tip.header().time);
                let sender = ((), batcher, (broker, weight > LIGHT_WEIGHT_MAX));
                _ = self.unchecked.push(sender, (round, (from, number, index), transaction), weight);
            }
        }
    }

    /// Offers what came late to our next payload, under the last number that a part may have.
    fn offer_late(&mut self, schedule: &Schedule, tip: &State, cap: usize) {
        let present = schedule.round();
        self.late.retain(|_, (came, _)| present.since(*came) <= LATE_ROUNDS);
        let mut rounds = present.through(present.plus(ROUNDS_AHEAD));
        if !self.late.is_empty()
            && let Some(round) = rounds.find(|round| self.open(schedule, *round).is_some())
        {
            let (epoch, number) = (schedule.pool().epoch(), (PARTS_MAX - 1) as u8);
            for (from, (_, large)) in std::mem::take(&mut self.late) {
                let part = Part { epoch, round, number, transactions: List::first_of(large) };
                self.handle_part((schedule, tip), cap, from, part);
            }
        }
    }

    /// Takes a part from our own batcher, which has checked it.
    pub fn take_own(
        &mut self,
        now: Tick,
        (schedule, tip): (&Schedule, &State),
        cap: usize,
        (round, number): (Round, u8),
        part: Vec<SignedTransaction>,
    ) {
        if let Some(open) = self.open(schedule, round)
            && open.draft.open_part(schedule.me, number)
        {
            let mut admits = open.draft.admitter(schedule.pool(), schedule.me, cap);
            for (index, each) in
                Vec::from_iter(part.into_iter().enumerate().filter(move |(_, it)| admits(weight(it))))
            {
                open.add(now, (schedule.me, number, index), Candidate::new(tip, each));
            }
        }
    }

    /// Takes a certificate for our next payload. One for a shard is enough.
    pub fn handle_certificate(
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

    /// Has the present round's payload sealed when its proposal is due, even if it is empty.
    pub fn wake(&mut self, schedule: &Schedule) {
        self.open(schedule, schedule.round()).into_iter().for_each(|open| open.is_wanted = true);
    }

    pub fn checked(&mut self, now: Tick, checked: CheckedParts) {
        self.jobs_running = self.jobs_running.saturating_sub(1);
        self.job_weight = self.job_weight.saturating_sub(checked.weight);
        self.jobs_ended += 1;
        for (batcher, part) in checked.parts {
            self.shunned.extend(part.is_none().then_some(batcher));
            for (round, source, candidate) in part.into_iter().flatten() {
                if let Some(open) = self.open.get_mut(&round) {
                    open.add(now, source, candidate);
                }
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
        (schedule, pacemaker, payloads): (&Schedule, &Pacemaker, &Payloads),
        (tip, is_awaited): (&Arc<State>, bool),
        limits: Limits,
        may_fill: impl Fn(Round) -> bool,
    ) {
        let present = schedule.round();
        self.open.retain(|round, _| *round >= present);
        self.sealed.retain(|round| *round >= present);
        self.offer_late(schedule, tip, limits.payload);
        let (has_unchecked, jobs) = (self.jobs_running > 0 || !self.unchecked.is_empty(), self.jobs_ended);
        let is_behind = self.is_behind(limits.payload);
        let timing = Timing { is_busy: schedule.timing.is_busy || is_awaited, ..schedule.timing };
        // Until a slow payload has come, we cannot tell whether ours would be another slow copy of its transactions.
        let is_slow = matches!(payloads.supply(present), Supply::Short)
            && !pacemaker.uploads.time_for(payloads.upload(schedule, pacemaker)).is_zero();
        for (ahead, round) in
            (0..=if is_slow { 0 } else { ROUNDS_AHEAD }).map(|ahead| (ahead, present.plus(ahead)))
        {
            let Some(open) = self.open(schedule, round).filter(|_| !schedule.is_past_closing(round)) else {
                continue;
            };
            // The last portion names each instalment, and so waits for one that is being coded.
            if payloads.own_instalments(round).count() < open.draft.instalments {
                continue;
            }
            let seal_at = pacemaker.seal_at(
                timing,
                ahead,
                open.for_sealing(cx.now.tick, schedule.pool(), limits.payload),
            );
            let is_empty = open.filling.first_part_at.is_none() && !has_unchecked;
            let is_due = (seal_at.is_some_and(|at| cx.is_time(at))
                || open.is_wanted && is_empty && cx.is_time(timing.due))
                && (ahead == 0
                    || !has_unchecked
                    || *open.due_at_job.get_or_insert(jobs) + LAST_JOBS <= jobs && !is_behind);
            // Seats that are a round or two behind would drop the shreds of a round that is further ahead.
            let may_stream = ahead <= SEALING_ROUNDS_MAX
                && schedule.pool().protocol().has(Rule::Instalments)
                && may_fill(round);
            if !(is_due || may_stream && open.draft.has_instalment(schedule.pool(), limits)) {
                continue;
            }
            if !may_fill(round) {
                open.draft = OpenPayload::default();
            }
            // A parent whose state we lack is most likely the last round's block.
            let (latest, undecided) = match &schedule.parent {
                Some(parent) => (parent, present..round),
                None => (tip, present.minus(1)..round),
            };
            open.draft.leave_out_copies(latest, payloads.ready(undecided).flat_map(Payload::ids));
            if is_due {
                let earliest = may_reveal_lot(schedule.pool(), latest, round)
                    .then(|| pacemaker.forecast(cx.now, timing, ahead));
                let earlier = payloads.own_instalments(round).take(open.draft.instalments).collect();
                self.seal(cx, schedule, (round, earliest, earlier), latest, limits);
            } else if open.draft.has_instalment(schedule.pool(), limits) {
                send_instalment(cx, schedule.pool().committee(round), &mut open.draft);
            }
        }
        if self.may_start_job() {
            self.start_checking(cx, schedule, tip);
        }
    }

    fn may_start_job(&self) -> bool {
        self.jobs_running == 0 || self.jobs_running == 1 && self.unchecked.weight() >= SECOND_JOB_WEIGHT
    }

    /// What the next job checks: a weight from each batcher in proportion to its stake.
    fn take_unchecked(&mut self) -> BTreeMap<MemberId, Vec<Unchecked>> {
        let mut job = BTreeMap::<_, Vec<_>>::new();
        while job.is_empty() && !self.unchecked.is_empty() {
            for unchecked @ (round, (from, ..), _) in self.unchecked.take(JOB_WEIGHT) {
                if self.open.contains_key(&round) && !self.shunned.contains(&from) {
                    job.entry(from).or_default().push(unchecked);
                }
            }
        }
        self.job_weight += weight_of(&job);
        job
    }

    /// Whether more is unchecked than a steady stream of parts leaves with a leader that keeps up.
    fn is_behind(&self, cap: usize) -> bool {
        self.unchecked.weight() + self.job_weight > (cap / UNCHECKED_CAP_DIVISOR).max(JOB_WEIGHT / 2)
    }

    fn start_checking(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule, tip: &Arc<State>) {
        let parts = self.take_unchecked();
        let folds = std::iter::from_fn(|| self.unchecked_folds.pop_first());
        let folds =
            Vec::from_iter(folds.filter(|((from, _), _)| !self.shunned.contains(from)).take(JOB_FOLDS));
        if parts.is_empty() && folds.is_empty() {
            return;
        }
        self.jobs_running += 1;
        let (pool, tip, weight) = (schedule.pool().clone(), tip.clone(), weight_of(&parts));
        cx.out.work(Urgency::Now, move || {
            let is_good =
                |each: &FoldCertificate| each.claims(&pool).is_some_and(|claims| all_signed(&claims));
            CheckedParts {
                epoch: pool.epoch(),
                weight,
                parts: check_job(pool.federation().id, &tip, parts),
                folds: folds
                    .into_iter()
                    .map(|((from, _), each)| (from, Some(each).filter(is_good)))
                    .collect(),
            }
        });
    }

    /// `earliest` is the date to forecast, if there is to be a forecast. `earlier` are the instalments.
    fn seal(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        (round, earliest, earlier): (Round, Option<Time>, Vec<PayloadId>),
        latest: &State,
        limits: Limits,
    ) {
        let (pool, mut open) = (schedule.pool(), self.open.remove(&round).unwrap_or_default());
        self.sealed.insert(round);
        for (batcher, taken) in open.draft.seal(pool, round, limits, self.unchecked.weight(), cx.random()) {
            cx.out.send(pool.key(batcher), SeatMessage::Taken(taken));
        }

        self.folds.retain(|_, each| latest.table.accepts(&each.result));
        let folds = self.folds.extract_if(.., |_, each| each.is_current(round)).take(PAYLOAD_FOLDS_MAX);
        let folds = Vec::from_iter(folds.map(|(_, certificate)| certificate));
        let (committee, secret, voting) = (pool.committee(round), cx.me.secret.clone(), cx.me.voting.clone());
        cx.out.work(Urgency::Now, move || {
            let transactions = open.draft.into_transactions();
            let bytes = Payload::encode_under(
                committee.pool().protocol(),
                committee.pool().federation().id,
                transactions.iter().map(|each| &**each),
                folds,
            );
            let forecast = earliest
                .zip(voting)
                .map(|(earliest, voting)| Forecast { lot: voting.sign(&committee.vrf_digest()), earliest });
            ShreddedPayload::with_forecast(&committee, &secret, last_portion(earlier, bytes), forecast)
        });
    }
}

#[cfg(test)]
mod tests {
    use fixtures::Log;

    use super::*;
    use crate::ledger::BLOCK_WEIGHT_MAX;
    use crate::runtime::ms;

    /// The schedule of the first round's leader.
    fn leading(log: &Log) -> Schedule {
        let (committee, tip) = (log.opening().0.committee(Round(1)), State::genesis(&log.genesis));
        let (me, timing) = (tip.leader(&committee), Pacemaker::default().enter(Tick::default()));
        Schedule::new(committee, me, &tip, timing)
    }

    fn part(number: u8, transactions: impl IntoIterator<Item = Transaction>) -> Part {
        Part { epoch: Epoch(1), round: Round(1), number, transactions: List::first_of(transactions) }
    }

    /// Checks one job, and adds to `counts` how many of each batcher's transactions it found good.
    fn run_job(log: &Log, builder: &mut Builder, counts: &mut [usize; 4]) {
        let parts = check_job(log.genesis.id(), &State::genesis(&log.genesis), builder.take_unchecked());
        parts
            .iter()
            .for_each(|(from, good)| counts[usize::from(from.0)] += good.as_ref().map_or(0, Vec::len));
        builder.checked(
            Tick::default(),
            CheckedParts { epoch: Epoch(1), weight: builder.job_weight, parts, folds: Vec::new() },
        );
    }

    /// How many of its transactions each batcher is told are in the payload.
    fn taken(mut builder: Builder, schedule: &Schedule) -> Vec<usize> {
        let limits = Limits { payload: BLOCK_WEIGHT_MAX, one_broker: BLOCK_WEIGHT_MAX };
        let mut draft = builder.open.remove(&Round(1)).unwrap().draft;
        let told = draft.seal(schedule.pool(), Round(1), limits, 0, 0);
        told.iter().map(|(_, taken)| taken.parts[0].iter().filter(|is_taken| **is_taken).count()).collect()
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
            builder.handle_part(
                (&schedule, &State::genesis(&log.genesis)),
                BLOCK_WEIGHT_MAX,
                batcher,
                part(0, all[..count].to_vec()),
            );
        }
        let mut counts = [0; 4];
        run_job(&log, &mut builder, &mut counts);
        assert!(counts.iter().all(|count| (8..=9).contains(count)), "{counts:?}");
        run_job(&log, &mut builder, &mut counts);
        assert_eq!(taken(builder, &schedule), [12, 12, 15, 12]);
    }

    #[test]
    fn nothing_that_follows_a_forgery_is_taken_though_another_job_would_check_it() {
        let (log, mut builder) = (Log::default(), Builder::default());
        let (schedule, good, batchers) = (leading(&log), padded(&log, 15), [0, 1, 2, 3].map(MemberId));
        let mut bad = good.clone();
        bad[0] =
            Transaction::new(log.genesis.id(), bad[0].signer(), &bad[0].offer(), bad[1].signature()).unwrap();
        for (batcher, transactions) in batchers.into_iter().zip([&bad, &good, &good, &good]) {
            builder.handle_part(
                (&schedule, &State::genesis(&log.genesis)),
                BLOCK_WEIGHT_MAX,
                batcher,
                part(0, transactions.clone()),
            );
        }
        (0..2).for_each(|_| run_job(&log, &mut builder, &mut [0; 4]));
        assert_eq!(taken(builder, &schedule), [0, 15, 15, 15]);
    }

    #[test]
    fn a_light_part_does_not_wait_for_all_that_another_batcher_sent_before_it() {
        let (log, mut builder) = (Log::default(), Builder::default());
        let (schedule, booking) = (leading(&log), log.sign(0, "dock/a=1"));
        let mut receive = |batcher, number, count| {
            let part = part(number, vec![booking.transaction().clone(); count]);
            builder.handle_part(
                (&schedule, &State::genesis(&log.genesis)),
                BLOCK_WEIGHT_MAX,
                MemberId(batcher),
                part,
            );
        };
        // Empty parts cost their sender nothing, and full ones cost the leader most.
        (0..=u8::MAX).for_each(|number| receive(0, number, usize::from(number % 2) * 200));
        receive(1, 0, 1);
        let first_job = builder.take_unchecked();
        assert!(first_job.contains_key(&MemberId(1)));
        assert!(
            first_job.iter().all(|(_, part)| !part.is_empty()) && builder.unchecked.weight() > JOB_WEIGHT
        );
    }

    #[test]
    fn a_quiet_broker_does_not_wait_for_all_that_its_batcher_sent_of_a_busy_one() {
        let (log, mut builder) = (Log::default(), Builder::default());
        let (schedule, tip) = (leading(&log), State::genesis(&log.genesis));
        let quiet = log.sign(1, "dock/a=1").transaction().clone();
        for (number, all) in (0..).zip([padded(&log, 60), vec![quiet.clone()]]) {
            builder.handle_part((&schedule, &tip), BLOCK_WEIGHT_MAX, MemberId(0), part(number, all));
        }
        assert!(builder.take_unchecked()[&MemberId(0)].iter().any(|(.., it)| it.signer() == quiet.signer()));
    }

    #[test]
    fn a_leader_is_behind_until_a_backlog_is_checked_but_not_for_a_small_part_of_its_cap() {
        let (log, mut builder, cap) = (Log::default(), Builder::default(), BLOCK_WEIGHT_MAX / 4);
        let (schedule, tip) = (leading(&log), State::genesis(&log.genesis));
        builder.handle_part((&schedule, &tip), cap, MemberId(0), part(0, padded(&log, 4)));
        assert!(!builder.is_behind(cap) && !builder.is_behind(cap / 16));
        builder.handle_part((&schedule, &tip), cap, MemberId(0), part(1, padded(&log, 24)));
        assert!(builder.is_behind(cap) && !builder.is_behind(BLOCK_WEIGHT_MAX));

        let parts = check_job(log.genesis.id(), &tip, builder.take_unchecked());
        assert!(builder.unchecked.is_empty() && builder.is_behind(cap));
        builder.checked(
            Tick::default(),
            CheckedParts { epoch: Epoch(1), weight: builder.job_weight, parts, folds: Vec::new() },
        );
        assert!(!builder.is_behind(cap));
    }

    #[test]
    fn a_second_job_runs_only_for_a_backlog_and_a_third_never() {
        let (log, mut builder) = (Log::default(), Builder::default());
        let (schedule, tip) = (leading(&log), State::genesis(&log.genesis));
        let starts = [(0, 4), (1, 8)].map(|(number, count)| {
            builder.handle_part(
                (&schedule, &tip),
                BLOCK_WEIGHT_MAX,
                MemberId(0),
                part(number, padded(&log, count)),
            );
            [0, 1, 2].map(|running| {
                builder.jobs_running = running;
                builder.may_start_job()
            })
        });
        assert_eq!(starts, [[true, false, false], [true, true, false]]);
    }

    #[test]
    fn one_batcher_that_sends_too_early_does_not_start_the_time_that_a_payload_stays_open() {
        let (log, mut open) = (Log::default(), Open::default());
        let schedule = leading(&log);
        let opened = [0, 0, 1, 2].into_iter().zip(0..).map(|(batcher, nth)| {
            open.draft.open_part(MemberId(batcher), nth);
            open.filling(Tick(ms(nth.into())), schedule.pool()).opened_at
        });
        assert_eq!(Vec::from_iter(opened), [None, None, Some(Tick(ms(2))), Some(Tick(ms(2)))]);
    }

    #[test]
    fn a_payload_is_sealed_early_in_a_long_round_only_once_it_is_heavy_for_its_cap() {
        let (log, mut open, now) = (Log::default(), Open::default(), Tick::default());
        let (schedule, tip) = (leading(&log), State::genesis(&log.genesis));
        let mut may_seal_early = |count: usize| {
            for nth in 0..count {
                let (batcher, value) = (MemberId(nth as u16 % 4), "x".repeat(16_000));
                let signed = log.sign(batcher.0.into(), &format!("dock/{count}-{nth}={value}"));
                open.add(now, (batcher, 0, nth), Candidate::new(&tip, signed));
            }
            [HEAVY_WEIGHT, BLOCK_WEIGHT_MAX]
                .map(|cap| open.for_sealing(now, schedule.pool(), cap).opened_at.is_some())
        };
        assert_eq!([4, 8, 24].map(&mut may_seal_early), [[false, false], [true, false], [true, true]]);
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
