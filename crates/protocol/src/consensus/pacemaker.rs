//! The pacemaker holds every timeout of a round: when to seal, propose, ask again and give up.
//!
//! It learns them from how long each step has lately taken, by this member's own clock. None of this bears on safety.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use proofs::pool::LEADERS;
use proofs::{Header, Height, PeerKey, Protocol, Rule, Time};

use super::late_votes::LateVotes;
use super::uploads::{Upload, Uploads};
use crate::runtime::{Now, Tick, ms};
use crate::wire::StepTimes;

/// Blocks are at least this far apart, so that a window of 64 is a usable time.
pub const BLOCK_GAP: Duration = ms(200);
/// A block's time is this close to every voter's clock.
pub const CLOCK_SKEW_MAX: Duration = ms(10_000);

/// After this many blocks with no transactions, the log is idle.
const QUIET_BLOCKS: u8 = 3;
/// The leader of an idle log waits this long for work, and then proposes anyway so that staleness shows.
const IDLE_WAIT: Duration = ms(800);
/// A block may be dated this long before it is proposed, so that a late round can be made up for.
const BACKDATING_MAX: Duration = ms(150);
/// A payload is sealed at most this many rounds before its own.
pub const SEALING_ROUNDS_MAX: u32 = 3;
/// The next epoch's first payload is begun at most this many blocks before the closing one.
const OPENING_BLOCKS_MAX: u32 = 2;
const TIMEOUT_MIN: Duration = ms(330);
const TIMEOUT_MAX: Duration = ms(8_000);
/// The most that slow quorums make a seat wait once a quorum has voted and is split. It is about the longest other wait.
const SPLIT_MAX: Duration = ms(12_000);
/// All the time that a leader gets, if it has been silent since it last failed.
const SILENT_TIMEOUT: Duration = ms(60);
/// With a third of the leaders silent, this many skips in a row says nothing about the network.
const SKIPS_BY_CHANCE: u32 = 3;
/// This many more in a row may be for payloads that are too heavy.
const SKIPS_TO_HALVE: u32 = 3;
/// So many timeouts make the shortest patience the longest.
const TIMEOUTS_MAX: u32 = SKIPS_BY_CHANCE + 10;
/// Soon enough after a partition heals, and seldom enough not to keep a starved network starved.
const RESEND_MAX: Duration = ms(2000);

/// What the timeouts of one round count from.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub entered_at: Tick,
    /// When the proposal is due. It is a guess until the parent is known.
    pub due: Tick,
    /// Whether the leader must propose when due, with work or without. Every member tells this from the parent.
    pub is_busy: bool,
}

/// When parts came for a payload that is not sealed yet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filling {
    /// When it got its first transaction.
    pub first_part_at: Option<Tick>,
    /// When batchers with over a third of their stake had sent a part. One of those is honest, and so the last payload
    /// had been sealed.
    pub opened_at: Option<Tick>,
    /// From 1, if seats will decide it in no time, down to 0, if that will take them long.
    pub lightness: f64,
}

/// How far a seat has got with its round.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// No proposal has come from this leader.
    Unproposed(PeerKey),
    /// The proposal came then, and the payload or the parent is still missing. Or the payload has come, and the proposal
    /// was due then.
    Waiting(Tick),
    /// The proposal came then, and our own cores are at work on it.
    Working(Tick),
    /// We could vote for the block from `at` on. Since `split_at` we have the votes of a quorum, which do not notarize it,
    /// or we have lacked the certificates that would let us vote.
    Decided { at: Tick, split_at: Option<Tick> },
}

pub struct Pacemaker {
    timeout: Duration,
    /// Rounds that were skipped in a row.
    skips: u32,
    /// Rounds that have lately taken longer than we waited, whether they were then skipped or notarized.
    timeouts: u32,
    /// The last parent's height, when its child was due, and whether the log was busy.
    last: (Height, Tick, bool),
    /// A moving average of the time from one proposal to the next, while the log is busy.
    period: Duration,
    /// From when a proposal was due until its block was notarized.
    notarizing: Lately,
    /// From when a proposal was due until it came.
    pub proposing: Lately,
    /// From a payload's first shred until it was checked.
    pub spreading: Lately,
    /// From our vote until the block was notarized.
    pub voting: Lately,
    /// Peers whose link broke, or who did not propose, and that have not been heard from since.
    pub silent: BTreeSet<PeerKey>,
    pub uploads: Uploads,
    pub late_votes: LateVotes,
}

/// How long one step has taken in the last few rounds.
#[derive(Default)]
pub struct Lately {
    times: VecDeque<Duration>,
    /// What two in three took no longer than, so that liars who are late on purpose do not move it.
    usual: Duration,
    /// The quickest of them, which most likely lost no message.
    least: Duration,
}

impl Lately {
    const ROUNDS: usize = 9;

    pub fn note(&mut self, took: Duration) {
        self.times.push_front(took);
        self.times.truncate(Self::ROUNDS);
        let mut sorted = Vec::from(self.times.clone());
        sorted.sort_unstable();
        (self.least, self.usual) = (sorted[0], sorted[(sorted.len() - 1) * 2 / 3]);
    }

    /// What the step has taken in every one of those rounds, so that one honest leader's quick round undoes it.
    fn always(&self) -> Duration {
        if self.times.len() == Self::ROUNDS { self.least } else { Duration::ZERO }
    }
}

fn backdated(time: Time) -> Time {
    Time(time.0.saturating_sub(BACKDATING_MAX.as_millis() as u64))
}

impl Default for Pacemaker {
    fn default() -> Self {
        // Until it has measured anything, a member seals a round ahead.
        let guess = || Lately { times: VecDeque::new(), usual: BLOCK_GAP / 2, least: BLOCK_GAP / 2 };
        Self {
            timeout: TIMEOUT_MIN,
            skips: 0,
            timeouts: 0,
            last: Default::default(),
            period: BLOCK_GAP,
            notarizing: Lately::default(),
            proposing: Lately::default(),
            spreading: guess(),
            voting: guess(),
            silent: BTreeSet::new(),
            uploads: Uploads::default(),
            late_votes: LateVotes::default(),
        }
    }
}

impl Pacemaker {
    /// How long one step of a round may take.
    pub fn timeout(&self) -> Duration {
        let needed = (2 * self.proposing.usual.max(self.voting.usual)).min(3 * TIMEOUT_MIN);
        (self.timeout.max(needed) * self.backoff()).min(TIMEOUT_MAX)
    }

    /// Doubles with every second timeout, once there are more than chance explains.
    fn backoff(&self) -> u32 {
        1 << self.timeouts.saturating_sub(SKIPS_BY_CHANCE).div_ceil(2)
    }

    /// About how long a message takes. Voting takes two.
    pub fn hop(&self) -> Duration {
        self.voting.usual / 2
    }

    /// How long a member that is on time takes to answer a question.
    pub fn round_trip(&self) -> Duration {
        (2 * self.hop()).clamp(BLOCK_GAP / 8, TIMEOUT_MIN)
    }

    /// About how long it takes from sealing a payload until the seats have checked it.
    fn lead(&self) -> Duration {
        self.hop() + self.spreading.usual * 3 / 2
    }

    pub fn step_times(&self) -> StepTimes {
        let [proposing_ms, spreading_ms, voting_ms] = [&self.proposing, &self.spreading, &self.voting]
            .map(|step| step.usual.as_millis().try_into().unwrap_or(u16::MAX));
        StepTimes { proposing_ms, spreading_ms, voting_ms }
    }

    /// Takes another member's word as one round's measurements, up to the longest timeout that measurements bring.
    pub fn note_step_times(&mut self, StepTimes { proposing_ms, spreading_ms, voting_ms }: StepTimes) {
        let steps = [&mut self.proposing, &mut self.spreading, &mut self.voting];
        for (step, took_ms) in steps.into_iter().zip([proposing_ms, spreading_ms, voting_ms]) {
            step.note(ms(took_ms.into()).min(3 * TIMEOUT_MIN));
        }
    }

    /// The timing of a round that begins now, until its parent is known.
    pub fn enter(&self, now: Tick) -> Timing {
        let (_, last_due, is_busy) = self.last;
        Timing { entered_at: now, due: now.max(last_due + BLOCK_GAP), is_busy }
    }

    /// The timing of a round whose parent is known. After a skip there is work waiting, whatever the parent shows.
    ///
    /// A proposal is due one gap after the parent's time and delay. But a liar can date a block seconds ahead, and later ones
    /// must follow it. Members then keep to the beat that its time sets, which they still all share. That is done
    /// only then, since a member that has missed a block can land on the beat before everyone else's.
    pub fn time(&mut self, now: Now, entered_at: Tick, parent: &Header, follows_skip: bool) -> Timing {
        let mut due = now.tick_of(parent.proposed_at() + BLOCK_GAP, 2 * CLOCK_SKEW_MAX);
        let after_last = if self.last.0 == parent.height { Duration::ZERO } else { BLOCK_GAP / 2 };
        let earliest = entered_at.minus(BACKDATING_MAX).max(self.last.1 + after_last);
        if due > entered_at + 2 * BLOCK_GAP {
            due.0 -= BLOCK_GAP * (due.since(earliest).as_micros() / BLOCK_GAP.as_micros()) as u32;
        }
        self.last = (parent.height, due, parent.quiet < QUIET_BLOCKS);
        Timing { entered_at, due: due.max(entered_at), is_busy: self.last.2 || follows_skip }
    }

    /// The likely timing of the next epoch's first round, if `tip` was certified at `moved_at` and is `left` blocks
    /// before the closing one. There is none while it is too early to seal, or the log is idle.
    pub fn opening(&self, moved_at: Tick, tip: &Header, left: u64) -> Option<Timing> {
        let left = u32::try_from(left).ok().filter(|left| *left <= OPENING_BLOCKS_MAX)?;
        let due = moved_at + self.period * left;
        (tip.quiet < QUIET_BLOCKS).then_some(Timing { entered_at: due, due, is_busy: true })
    }

    /// When batchers begin to fill that round's payload. Any sooner, and more of it would repeat the last blocks.
    pub fn first_parts_at(&self, opening: Timing) -> Tick {
        opening.due.minus(self.lead() + 2 * self.hop())
    }

    /// The earliest date that a leader expects to give its block, `ahead` rounds after the present one.
    pub fn forecast(&self, now: Now, round: Timing, ahead: u32) -> Time {
        backdated(now.wall + (round.due + self.period * ahead).since(now.tick))
    }

    /// The first date from `earliest` on that a block may have, given its `parent`'s.
    pub fn date_from(earliest: Time, parent: Time) -> Time {
        earliest.max(parent + BLOCK_GAP)
    }

    /// The date that a leader gives its block, and how many milliseconds later that would be with no `forecast`. Seats may have
    /// decided the block by the forecast, so the leader keeps to that unless the date would be in the future, or too old.
    ///
    /// Terms are judged by dates. Where a header cannot state the delay, one of over a third of a round would put the blame for
    /// the last leader's dawdling on the next.
    pub fn date(&self, now: Now, protocol: Protocol, parent: Time, forecast: Option<Time>) -> (Time, u16) {
        let fresh = Self::date_from(backdated(now.wall), parent);
        let states_delay = protocol.has(Rule::KeptDates);
        let delay_max = if states_delay { ms(Header::DELAY_MS_MAX.into()) } else { self.period / 3 };
        let is_near = |date: &Time| *date <= now.wall && fresh.since(*date) <= delay_max;
        let date =
            forecast.map(|earliest| Self::date_from(earliest, parent)).filter(is_near).unwrap_or(fresh);
        (date, if states_delay { fresh.since(date).as_millis() as u16 } else { 0 })
    }

    /// When the payload for `ahead` rounds after the present one is best sealed: so that the seats have it just as its
    /// proposal comes. There is no such time while it is too early to tell.
    pub fn best_seal(&self, round: Timing, ahead: u32) -> Option<Tick> {
        let rounds_max = if round.is_busy { SEALING_ROUNDS_MAX } else { 0 };
        (ahead <= rounds_max).then(|| (round.due + self.period * ahead).minus(self.lead()))
    }

    /// When a payload has been open for an eighth longer than the quickest of the last rounds took. Any longer, and all that
    /// arrives during a long round would go into one payload, whose round would be long too. The eighth drains a backlog.
    /// The first part may be a liar's, sent early. See journal/decisions/even-payloads.md.
    fn full_at(&self, first_part: Tick, opened: Tick) -> Tick {
        let pace = self.notarizing.least.max(BLOCK_GAP);
        (first_part + pace * 9 / 8).max((opened + pace).minus(self.hop()))
    }

    fn seal_delay(&self, lightness: f64) -> Duration {
        let spare = BLOCK_GAP.saturating_sub(self.notarizing.usual);
        match crate::sw(0) {
            0 => Duration::ZERO,
            1 => self.hop().mul_f64(lightness).min(spare),
            2 => (self.hop() + self.spreading.usual / 2).mul_f64(lightness).min(spare),
            4 => (self.hop() / 2).mul_f64(lightness).min(spare),
            _ => self.lead().mul_f64(lightness).min(spare),
        }
    }

    /// When a leader seals that payload. The other batchers get a moment to follow the first. A leader with no part
    /// waits until its own round, and a little into that.
    pub fn seal_at(&self, round: Timing, ahead: u32, filling: Filling) -> Option<Tick> {
        let filled = filling.first_part_at.zip(self.best_seal(round, ahead)).map(|(first, best)| {
            let best = best + self.seal_delay(filling.lightness);
            let full = filling.opened_at.map_or(best, |opened| self.full_at(first, opened));
            best.min(full).max(first + self.hop())
        });
        let last = (ahead == 0).then(|| round.due + if round.is_busy { BLOCK_GAP / 2 } else { IDLE_WAIT });
        filled.into_iter().chain(last).min()
    }

    /// Whether a message that is sent now should reach a leader `ahead` rounds on before it seals. Leaders may be
    /// sealing as early as they can if rounds have been late, or if the message `has_missed` one already.
    pub fn is_open(&self, now: Tick, round: Timing, ahead: u32, has_missed: bool) -> bool {
        let are_on_time = !has_missed && self.period == BLOCK_GAP;
        self.best_seal(round, ahead).is_none_or(|best| are_on_time && now + self.hop() < best)
    }

    /// When a closing block is proposed again. Once notarized, it is usually certified before that.
    pub fn propose_again_at(round: Timing) -> Tick {
        round.entered_at + BLOCK_GAP * 3 / 2
    }

    /// When a block that is dated ahead gets our vote. It adds one gap to the log's time, and takes longer than that.
    pub fn late_vote_at(round: Timing) -> Tick {
        round.entered_at + BLOCK_GAP * 3 / 2
    }

    /// When a seat that heard the proposal at `heard_at` asks for the shreds that it lacks.
    pub fn fetch_at(&self, heard_at: Tick) -> Tick {
        heard_at + (2 * self.lead()).clamp(BLOCK_GAP / 4, self.resend_gap(1))
    }

    /// When a seat votes to skip, as things stand.
    pub fn skip_at(&self, round: Timing, progress: Progress) -> Tick {
        let timeout = self.timeout();
        match progress {
            Progress::Unproposed(leader) if self.silent.contains(&leader) => round.due + SILENT_TIMEOUT,
            Progress::Unproposed(_) if round.is_busy => round.due + timeout,
            Progress::Unproposed(_) => round.due + IDLE_WAIT + timeout,
            // This allows for one fetch, and for the leader's sending the shreds through other relays.
            // A leader that proposes late gains no time by that.
            Progress::Waiting(heard_at) => {
                let due = if round.is_busy { heard_at.min(round.due + timeout / 2) } else { heard_at };
                self.fetch_at(due) + timeout * 3 / 2
            }
            Progress::Working(heard_at) => heard_at + 6 * timeout,
            // The others may still be fetching. With 66 faulty seats, one early vote to skip leaves the block uncertified.
            Progress::Decided { at, split_at } => {
                // Liars can make quorums as slow as they like during an outage. But once the honest seats are back,
                // those alone are a quorum, and their votes end this wait.
                let slow = at + 2 * self.voting.always();
                let slow = split_at.map_or(slow, |split_at| slow.min(split_at + SPLIT_MAX));
                slow.max(at + timeout).max(self.skip_at(round, Progress::Waiting(at)))
            }
        }
    }

    /// Like [`Self::skip_at`], for a leader on trial. Its steps share one deadline, which allows for one fetch, so no
    /// lie costs much more than another. `has_shreds` says that some of the payload has come.
    pub fn end_trial_at(&self, round: Timing, progress: Progress, has_shreds: bool) -> Tick {
        let usual = self.skip_at(round, progress);
        if !round.is_busy || self.are_all_failing() {
            return usual;
        }
        let deadline = (self.fetch_at(round.due) + self.timeout()).max(round.due + 2 * self.period);
        usual.min(match progress {
            // The shreds left no later than the proposal, and have one hop more.
            Progress::Waiting(heard_at) if !has_shreds => deadline.min(heard_at + self.timeout() / 2),
            Progress::Waiting(_) => deadline,
            Progress::Decided { at, .. } => deadline.max(at + 2 * self.voting.usual),
            Progress::Unproposed(_) | Progress::Working(_) => usual,
        })
    }

    /// After so many timeouts every leader is on trial, and the network is the likelier cause.
    pub fn are_all_failing(&self) -> bool {
        self.timeouts > LEADERS as u32
    }

    /// Puts off the `usual` vote to skip, for a slow `upload` or for late votes.
    pub fn put_off(&self, usual: Tick, progress: Progress, upload: Upload, has_voted: bool) -> Tick {
        // The other seats may be the last to be sent the payload, so one that has it waits too.
        let usual = usual + self.uploads.time_for(upload);
        match progress {
            Progress::Decided { at, .. } if has_voted => usual.max(at + self.late_votes.patience()),
            _ => usual,
        }
    }

    /// When a member that has said nothing in a round first asks whether the round is over.
    pub fn first_resend_at(&self, entered_at: Tick) -> Tick {
        entered_at + BLOCK_GAP + IDLE_WAIT + 2 * self.resend_gap(1)
    }

    /// How long before what was said in a round is said for the `nth` time again. No wait will bring a lost message,
    /// and rounds that wait for resends lengthen the timeout. So this follows the quickest rounds, and not the timeout.
    pub fn resend_gap(&self, nth: u32) -> Duration {
        ((self.voting.least.max(TIMEOUT_MIN * self.backoff() / 3)).clamp(TIMEOUT_MIN, 3 * TIMEOUT_MIN) * nth)
            .min(RESEND_MAX)
    }

    /// We gave up on a leader that turned out to be there. Liars can be late on purpose, so this never makes us
    /// wait much longer than rounds really take.
    pub fn was_hasty(&mut self) {
        self.timeout = (self.timeout * 3 / 2).min(self.period * 3).clamp(TIMEOUT_MIN, TIMEOUT_MAX / 2);
    }

    /// A round was skipped for no reason that we know of. Returns whether payloads may be too heavy.
    pub fn skipped(&mut self) -> bool {
        self.skips = self.skips.saturating_add(1);
        self.timeouts = (self.timeouts + 1).min(TIMEOUTS_MAX);
        self.skips > SKIPS_BY_CHANCE && (self.skips - SKIPS_BY_CHANCE).is_multiple_of(SKIPS_TO_HALVE)
    }

    /// A round was notarized, and `took` that long from when its proposal was due. If we `had_given_up`, we may not
    /// certify it, so it is no more a success than a skip is. Patience that was needed is not all lost at one success.
    pub fn notarized(&mut self, took: Option<Duration>, had_given_up: bool) {
        self.skips = 0;
        self.timeouts = match self.timeouts {
            timeouts if had_given_up => (timeouts + 1).min(TIMEOUTS_MAX),
            ..=SKIPS_BY_CHANCE => 0,
            timeouts => timeouts / 2,
        };
        self.timeout = (self.timeout * 15 / 16).max(TIMEOUT_MIN);
        if let Some(took) = took {
            self.notarizing.note(took);
            self.period = ((self.period * 3 + took.min(self.period * 3)) / 4).max(BLOCK_GAP);
        }
    }
}

#[cfg(test)]
mod tests {
    use fixtures::Log;

    use super::*;

    /// How long after its round began the child of the block at `height` is due, if that block is dated `ahead`.
    fn wait(pacemaker: &mut Pacemaker, height: u64, ahead: Duration) -> Duration {
        let made = BLOCK_GAP * height as u32;
        let parent =
            Header { height: Height(height), time: Time(0) + made + ahead, ..*Log::busy(1).certified(1) };
        let now = Now { tick: Tick(made + ms(15)), wall: Time(0) + made + ms(15) };
        pacemaker.time(now, now.tick, &parent, false).due.since(now.tick)
    }

    #[test]
    fn slow_steps_lengthen_the_timeout_within_a_bound_and_only_while_they_last() {
        for is_voting in [false, true] {
            let mut pacemaker = Pacemaker::default();
            let mut after_steps_of = |took| {
                let step = if is_voting { &mut pacemaker.voting } else { &mut pacemaker.proposing };
                (0..9).for_each(|_| step.note(ms(took)));
                pacemaker.timeout().as_millis()
            };
            assert_eq!([100, 5000, 300, 150].map(&mut after_steps_of), [330, 990, 600, 330]);
        }
    }

    #[test]
    fn neither_distance_nor_a_third_of_the_leaders_dawdling_makes_a_silent_one_cost_more() {
        let mut pacemaker = Pacemaker::default();
        for round in 0..30 {
            pacemaker.proposing.note(ms(if round % 3 == 2 { 320 } else { 120 }));
            pacemaker.voting.note(ms(150));
            pacemaker.notarized(Some(ms(500)), false);
            assert_eq!(pacemaker.timeout(), TIMEOUT_MIN);
        }
    }

    #[test]
    fn rounds_that_are_notarized_too_late_lengthen_the_timeout_until_a_few_are_in_time() {
        let mut pacemaker = Pacemaker::default();
        (0..1000).for_each(|_| pacemaker.notarized(None, true));
        assert_eq!(pacemaker.timeout(), TIMEOUT_MAX);
        pacemaker.notarized(None, false);
        assert!(pacemaker.timeout() > TIMEOUT_MIN);
        pacemaker.notarized(None, false);
        assert_eq!(pacemaker.timeout(), TIMEOUT_MIN);
    }

    #[test]
    fn skips_that_chance_explains_are_not_blamed_on_the_weight_of_payloads() {
        let mut pacemaker = Pacemaker::default();
        for _ in 0..2 {
            assert_eq!(Vec::from_iter((1..=12).filter(|_| pacemaker.skipped())), [6, 9, 12]);
            pacemaker.notarized(None, false);
        }
    }

    #[test]
    fn a_seat_waits_for_slow_votes_only_while_all_are_slow_and_no_quorum_is_split() {
        let (mut pacemaker, at) = (Pacemaker::default(), Tick::default());
        let round = Timing { entered_at: at, due: at, is_busy: true };
        let mut wait_after = |(rounds, seconds)| {
            (0..rounds).for_each(|_| pacemaker.voting.note(Duration::from_secs(seconds)));
            [None, Some(at + ms(5000))].map(|split_at| {
                pacemaker.skip_at(round, Progress::Decided { at, split_at }).since(at).as_secs()
            })
        };
        let waits = [(8, 20), (1, 20), (9, 3600), (1, 0)].map(&mut wait_after);
        assert_eq!(waits, [[2, 2], [40, 17], [7200, 17], [1, 1]]);
    }

    /// Liars lead three rounds running by chance. Each has its block notarized just after the seats have given up.
    #[test]
    fn leaders_that_are_late_on_purpose_get_at_most_half_of_the_longest_timeout() {
        let mut pacemaker = Pacemaker::default();
        for is_late in [true, true, true, false].repeat(10) {
            let took = if is_late { pacemaker.timeout() * 3 / 2 } else { BLOCK_GAP };
            if is_late {
                pacemaker.was_hasty();
            }
            pacemaker.notarized(Some(took), is_late);
            assert!(pacemaker.timeout() <= TIMEOUT_MAX / 2, "seats wait for {:?}", pacemaker.timeout());
        }
    }

    #[test]
    fn neither_a_missed_block_nor_one_dated_ahead_puts_a_member_off_the_beat() {
        let mut pacemaker = Pacemaker::default();
        for (height, ahead) in [(1, 0), (2, 0), (5, 0), (6, 0), (7, 4000), (8, 4000)] {
            assert_eq!(wait(&mut pacemaker, height, ms(ahead)), ms(185), "after block {height}");
        }
    }

    #[test]
    fn a_seat_that_had_the_payload_at_once_gives_up_no_sooner_than_one_that_must_fetch_it() {
        let (pacemaker, at) = (Pacemaker::default(), Tick(ms(1000)));
        let round = Timing { entered_at: at, due: at, is_busy: true };
        assert!(
            pacemaker.skip_at(round, Progress::Decided { at, split_at: Some(at) })
                >= pacemaker.skip_at(round, Progress::Waiting(at))
        );
    }

    #[test]
    fn a_leader_on_trial_has_one_deadline_for_all_its_steps_unless_every_leader_is_failing() {
        let (mut pacemaker, due) = (Pacemaker::default(), Tick::default());
        let round = Timing { entered_at: due, due, is_busy: true };
        let decided = Progress::Decided { at: due + ms(400), split_at: None };
        let cases =
            [(Progress::Waiting(due), false), (Progress::Waiting(due + ms(160)), true), (decided, true)];
        let waits = |pacemaker: &Pacemaker| {
            cases.map(|(progress, has_shreds)| {
                let ends =
                    [pacemaker.end_trial_at(round, progress, has_shreds), pacemaker.skip_at(round, progress)];
                ends.map(|end| end.since(due).as_millis())
            })
        };
        assert_eq!(waits(&pacemaker), [[165, 825], [660, 985], [660, 990]]);
        (0..=LEADERS).for_each(|_| _ = pacemaker.skipped());
        assert!(waits(&pacemaker).iter().all(|[on_trial, usual]| on_trial == usual));
    }

    #[test]
    fn a_member_that_is_told_of_slow_steps_waits_and_seals_as_their_measurer_does() {
        let (mut seat, mut newcomer) = (Pacemaker::default(), Pacemaker::default());
        seat.proposing.note(ms(400));
        seat.spreading.note(ms(250));
        newcomer.note_step_times(seat.step_times());
        assert_eq!((newcomer.timeout(), newcomer.lead()), (ms(800), seat.lead()));
    }

    #[test]
    fn a_payload_is_sealed_as_early_as_its_spreading_needs_and_no_earlier() {
        let round = Timing { entered_at: Tick(ms(1000)), due: Tick(ms(1100)), is_busy: true };
        let next_is_sealed_at = |voting, spreading| {
            let mut pacemaker = Pacemaker::default();
            pacemaker.voting.note(ms(voting));
            pacemaker.spreading.note(ms(spreading));
            pacemaker
                .seal_at(round, 1, Filling { first_part_at: Some(Tick(ms(900))), opened_at: None })
                .unwrap()
                .0
                .as_millis()
        };
        assert_eq!([next_is_sealed_at(4, 2), next_is_sealed_at(120, 100)], [1295, 1090]);
        assert_eq!(Pacemaker::default().seal_at(round, 1, Filling::default()), None);
    }

    #[test]
    fn a_leader_keeps_to_its_forecast_through_long_rounds_only_where_the_header_says_by_how_much() {
        let (pacemaker, parent) = (Pacemaker::default(), Time(9000));
        let date = |protocol, (forecast, wall)| {
            let now = Now { tick: Tick::default(), wall: Time(wall) };
            let (date, delay_ms) = pacemaker.date(now, protocol, parent, Some(Time(forecast)));
            (date.0, delay_ms)
        };
        let cases = [(9000, 9300), (10_000, 10_200), (10_000, 10_900), (10_000, 11_000), (10_000, 9900)];
        let dates = |protocol| cases.map(|case| date(protocol, case));
        assert_eq!(dates(Protocol::NEWEST), [(9200, 0), (10_000, 50), (10_000, 750), (10_850, 0), (9750, 0)]);
        assert_eq!(dates(Protocol::V3)[1..3], [(10_000, 0), (10_750, 0)]);
    }

    #[test]
    fn a_forecast_is_kept_however_long_steady_rounds_are() {
        for took in [200, 400, 900, 2000].map(ms) {
            let (mut pacemaker, at) = (Pacemaker::default(), Tick::default());
            (0..40).for_each(|_| pacemaker.notarized(Some(took), false));
            let (round, now) =
                (Timing { entered_at: at, due: at, is_busy: true }, Now { tick: at, wall: Time(9000) });
            let forecast = pacemaker.forecast(now, round, SEALING_ROUNDS_MAX);
            let due = Now { wall: now.wall + took * SEALING_ROUNDS_MAX, ..now };
            assert_eq!(pacemaker.date(due, Protocol::NEWEST, Time(0), Some(forecast)).0, forecast);
        }
    }

    #[test]
    fn a_payload_stays_open_no_longer_for_a_few_long_rounds_but_does_once_all_are_long() {
        let (mut pacemaker, at) = (Pacemaker::default(), Tick(ms(1000)));
        let round = Timing { entered_at: at, due: at, is_busy: true };
        let filling = Filling { first_part_at: Some(at), opened_at: Some(at) };
        let mut open_after = |(rounds, took)| {
            (0..rounds).for_each(|_| pacemaker.notarized(Some(ms(took)), false));
            assert_eq!(pacemaker.seal_at(round, SEALING_ROUNDS_MAX + 1, filling), None);
            pacemaker.seal_at(round, SEALING_ROUNDS_MAX, filling).unwrap().since(at).as_millis()
        };
        assert_eq!([(9, 150), (8, 600), (1, 600), (1, 250)].map(&mut open_after), [225, 225, 675, 281]);
        let after_a_lie = Filling { opened_at: Some(at + ms(400)), ..filling };
        assert_eq!(pacemaker.seal_at(round, SEALING_ROUNDS_MAX, after_a_lie), Some(at + ms(600)));
    }

    #[test]
    fn a_message_that_may_miss_an_early_seal_goes_to_a_leader_that_cannot_have_sealed() {
        let (mut pacemaker, at) = (Pacemaker::default(), Tick(ms(1000)));
        let round = Timing { entered_at: at, due: at, is_busy: true };
        let first_open = |pacemaker: &Pacemaker| {
            [false, true]
                .map(|has_missed| (0..9).find(|ahead| pacemaker.is_open(at, round, *ahead, has_missed)))
        };
        assert_eq!(first_open(&pacemaker), [Some(2), Some(SEALING_ROUNDS_MAX + 1)]);
        pacemaker.notarized(Some(ms(600)), false);
        assert_eq!(first_open(&pacemaker), [Some(SEALING_ROUNDS_MAX + 1); 2]);
    }
}
