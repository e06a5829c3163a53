//! Gets one good answer out of peers of which any but one may be down, slow, stale or lying.

mod one;
mod peers;
pub mod stall;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use proofs::PeerKey;
use protocol::wire::Cannot;
use tokio::time::Instant;

use crate::client::Core;
use crate::flow::budget::Retry;
use crate::rpc::ranking::PeerRanking;
use crate::rpc::remote::Remote;
use crate::rpc::score::Blame;
use crate::wait::next_by;
use crate::{Error, Trouble};

/// The longest wait between one peer and the next, or between two turns round them all.
const GAP_MAX: Duration = Duration::from_secs(1);
/// After this, a query is taken to be lost, unless its peer is in the middle of sending something.
const SILENCE: Duration = Duration::from_secs(2);
/// A refusal that takes longer has cost time as a silence does.
const QUICK_REFUSAL: Duration = Duration::from_millis(50);
/// A liar can say "busy" for ever. After this long, the caller is told that others do not hold what it wants.
pub const EXCUSES_MAX: Duration = Duration::from_secs(5);
/// How long a peer gets to answer once another has said that it does not hold what is wanted, if it may well not.
pub const GRACE: Duration = Duration::from_secs(1);

/// A key that has just been enrolled is refused until a peer has that block.
const ENROLMENT_LAG: Duration = Duration::from_secs(2);

/// How soon an honest peer answers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    Prompt,
    /// The answer is large, or takes several steps.
    Slow,
    /// The peer may keep the query this long, waiting for something to say.
    Parked(Duration),
}

impl Pace {
    /// How long `remote` gets before another peer is asked too.
    fn hedge_gap(self, remote: &Remote, peers: &PeerRanking) -> Duration {
        let timeout = |remote: &Remote| remote.answer_time.lock().timeout();
        // A peer that is always slow must not set its own standard.
        let others = peers.all().iter().take(4).map(|other| timeout(other) * 3 / 2);
        match self {
            // The upper bound is all the delay that a peer can cause by answering ever more slowly.
            Self::Prompt => others.fold(timeout(remote), Duration::min).clamp(GAP_MAX / 20, GAP_MAX / 3),
            Self::Slow => GAP_MAX / 2,
            Self::Parked(_) => GAP_MAX,
        }
    }
}

impl Core {
    /// Asks the best of `peers`, and the next as well whenever one fails or is late.
    pub async fn ask_any<T, F: Future<Output = Result<T, Trouble>>>(
        &self,
        peers: &PeerRanking,
        pace: Pace,
        deadline: Instant,
        ask: impl Fn(Arc<Remote>) -> F,
    ) -> Result<T, Error> {
        self.ask_with_grace(peers, (pace, GRACE), deadline, ask).await
    }

    /// Likewise, but one peer's "not held" ends the search only once the others have had `grace` to answer.
    pub async fn ask_with_grace<T, F>(
        &self,
        peers: &PeerRanking,
        (pace, grace): (Pace, Duration),
        deadline: Instant,
        ask: impl Fn(Arc<Remote>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Trouble>>,
    {
        let mut running = FuturesUnordered::new();
        let parked = if let Pace::Parked(longest) = pace { longest } else { Duration::ZERO };
        let (began, mut survey) = (Instant::now(), Survey { parked, grace, ..Survey::default() });
        let (mut pause, mut backoff) = (Duration::from_millis(5), 1.0);
        loop {
            self.unhalted()?;
            let now = Instant::now();
            survey.note_senders(|key| self.transport.is_receiving(key));
            let wait = if let Some(remote) = survey.next(peers, now) {
                survey.begin(remote.clone(), now);
                let (answer, gap) =
                    (ask(remote.clone()), pace.hedge_gap(&remote, peers).mul_f64(backoff).min(GAP_MAX));
                backoff *= if gap < GAP_MAX { 1.5 } else { 1.0 };
                running.push(async move { (remote, now, answer.await) });
                // Once one peer has kept the query too long, the others do not each get as long to themselves.
                gap + parked.saturating_sub(now - began)
            } else if survey.is_shut_out(peers) && now - began >= ENROLMENT_LAG {
                return Err(Error::NotEnrolled);
            } else if survey.is_hopeless(peers, now - began) {
                return Err(self.give_up(survey));
            } else {
                survey.passed = survey.excluded(now);
                pause = (2 * pause).min(GAP_MAX / 2);
                let is_unearned = survey.are_all_busy() && !self.retries.lock().spend(now, Retry::Query);
                if is_unearned { GAP_MAX } else { pause }
            };
            let mut done = next_by(&mut running, deadline.min(now + wait)).await;
            while done.is_none()
                && Instant::now() < deadline
                && !survey.is_short_of_time(peers, began, deadline)
                && !self.may_hedge(peers, &survey, began)
            {
                done = next_by(&mut running, deadline.min(Instant::now() + GAP_MAX / 10)).await;
            }
            match done {
                Some((from, asked, Ok(answer))) => {
                    if pace == Pace::Prompt {
                        self.note_answer(&from, asked);
                    }
                    survey.blame_silent_keepers(peers);
                    for (outrun, earlier) in survey.waiting.iter().filter(|(_, earlier)| *earlier < asked) {
                        outrun.standing.blame(Blame::SLOW, *earlier);
                    }
                    return self.unhalted().map(|()| answer);
                }
                Some((remote, asked, Err(trouble))) => {
                    tracing::debug!(peer = self.name(&remote), %trouble, "turning to another peer");
                    remote.standing.blame(Blame::of(&trouble), asked);
                    if survey.has_said_not_held(&remote) {
                        survey.blame_the_silent();
                    }
                    survey.fail(remote, trouble);
                }
                None => {}
            }
            if Instant::now() >= deadline {
                survey.blame_silent_keepers(peers);
                return Err(self.give_up(survey));
            }
        }
    }

    /// Whether a query may go to one more peer while others still have it. In an overload all are late, so mere lateness
    /// must be paid for from the retry budget. Silence, a peer that has been found out, and asking again of a peer that has
    /// answered "not held" need not.
    fn may_hedge(&self, peers: &PeerRanking, survey: &Survey, began: Instant) -> bool {
        let (Some((last, asked)), Some(next)) = (survey.waiting.last(), peers.pick(&survey.passed)) else {
            return true;
        };
        let is_overdue = survey.waiting.iter().all(|(remote, asked)| {
            asked.elapsed() >= remote.answer_time.lock().timeout().min(GAP_MAX * 7 / 10)
        });
        let retry = if is_overdue { Retry::Query } else { Retry::Exploration };
        asked.elapsed() >= SILENCE.max((*asked - began).min(2 * SILENCE))
            || !survey.parked.is_zero()
            || survey.has_said_not_held(&next)
            || last.standing.is_blamed() && !next.standing.is_blamed()
            || self.retries.lock().spend(Instant::now(), retry)
    }

    /// Names the most telling trouble.
    fn give_up(&self, survey: Survey) -> Error {
        // Silent peers can use up a watch's patience before all have been asked, so its next try must begin with others.
        for (remote, asked) in survey.waiting.iter().filter(|_| !survey.parked.is_zero()) {
            if asked.elapsed() > survey.parked {
                remote.standing.blame(Blame::STALE, *asked);
            }
        }
        let silent = survey.waiting.into_iter().map(|(remote, _)| (remote, Trouble::Silent));
        let worst = silent.chain(survey.troubles).max_by_key(|(_, trouble)| match trouble {
            Trouble::Cannot(Cannot::NotHeld) => 3,
            _ if trouble.is_final() => 2,
            Trouble::Cannot(_) => 1,
            _ => 0,
        });
        let error = worst.map_or(Error::NotHeld, |(remote, trouble)| Error::of(self.name(&remote), trouble));
        self.unhalted().err().unwrap_or(error)
    }
}

/// Who has been asked one query, and with what result.
#[derive(Default)]
struct Survey {
    /// How long an honest peer may keep the query.
    parked: Duration,
    grace: Duration,
    /// Those who have had their turn, once for each query.
    passed: Vec<PeerKey>,
    /// When the last query was sent, if that was its peer's first in this turn.
    newly_asked: Option<Instant>,
    /// Whether no peer has been heard from since the last query.
    is_silent: bool,
    waiting: Vec<(Arc<Remote>, Instant)>,
    /// Those of them whose answers may be arriving, or be queued behind one that is. Another copy would only lengthen that queue.
    sending: Vec<PeerKey>,
    /// The latest from each peer.
    troubles: Vec<(Arc<Remote>, Trouble)>,
}

impl Survey {
    /// Whom to ask next in this turn. Only lost time has a peer asked twice, so quick refusals bring no more queries.
    fn next(&self, peers: &PeerRanking, now: Instant) -> Option<Arc<Remote>> {
        let next = peers.pick(&[&self.passed[..], &self.sending].concat())?;
        if !self.is_silent && self.newly_asked.is_none_or(|asked| now - asked <= QUICK_REFUSAL) {
            return Some(next);
        }
        let excluded = self.excluded(now);
        peers.owed_before(&next, &self.passed, |key| !excluded.contains(key)).or(Some(next))
    }

    fn note_senders(&mut self, is_sending: impl Fn(&PeerKey) -> bool) {
        self.sending = self.waiting.iter().map(|(remote, _)| remote.key).filter(is_sending).collect();
    }

    fn begin(&mut self, remote: Arc<Remote>, now: Instant) {
        self.is_silent = true;
        self.newly_asked = (!self.passed.contains(&remote.key)).then_some(now);
        self.passed.push(remote.key);
        self.waiting.retain(|(other, _)| !Arc::ptr_eq(other, &remote));
        self.waiting.push((remote, now));
    }

    fn fail(&mut self, remote: Arc<Remote>, trouble: Trouble) {
        self.is_silent = false;
        self.waiting.retain(|(other, _)| !Arc::ptr_eq(other, &remote));
        self.troubles.retain(|(other, _)| !Arc::ptr_eq(other, &remote));
        self.troubles.push((remote, trouble));
    }

    fn has_said_not_held(&self, remote: &Arc<Remote>) -> bool {
        self.troubles.iter().any(|(other, trouble)| {
            Arc::ptr_eq(other, remote) && *trouble == Trouble::Cannot(Cannot::NotHeld)
        })
    }

    /// Another peer has answered twice. Its "not held" earns slight blame, and must not rank as low as silence does.
    fn blame_the_silent(&self) {
        for (remote, asked) in &self.waiting {
            if asked.elapsed() > self.parked + 2 * remote.answer_time.lock().timeout() {
                remote.standing.blame(Blame::STALE, *asked);
            }
        }
    }

    /// Whether there is only just time to give each keeper a turn. One honest keeper must be enough, wherever it is ranked.
    /// Members need no such haste, since they are asked by stake, most of which is honest.
    fn is_short_of_time(&self, peers: &PeerRanking, began: Instant, deadline: Instant) -> bool {
        let asked = || self.waiting.iter().map(|(it, _)| it).chain(self.troubles.iter().map(|(it, _)| it));
        let unasked =
            || peers.all().iter().filter(|peer| asked().all(|it| it.key != peer.key)).count() as u32;
        peers.pool.is_none()
            && began.elapsed() >= 2 * SILENCE
            && unasked() > 0
            && deadline <= Instant::now() + GAP_MAX * unasked() + 2 * SILENCE
    }

    /// Has the next query begin with other keepers than those that have kept this one waiting for long.
    fn blame_silent_keepers(&self, peers: &PeerRanking) {
        for (remote, asked) in self.waiting.iter().filter(|_| peers.pool.is_none()) {
            if asked.elapsed() > self.parked + 2 * SILENCE {
                remote.standing.blame(Blame::STALE, *asked);
            }
        }
    }

    fn are_all_busy(&self) -> bool {
        self.waiting.is_empty()
            && self.troubles.iter().all(|(_, trouble)| *trouble == Trouble::Cannot(Cannot::Busy))
    }

    /// Whether most say that the client's key is not enrolled. A few could be lying.
    fn is_shut_out(&self, peers: &PeerRanking) -> bool {
        let refusals =
            self.troubles.iter().filter(|(_, trouble)| *trouble == Trouble::Cannot(Cannot::NotEnrolled));
        peers.are_most(refusals.map(|(remote, _)| remote.key))
    }

    /// Whether all have lied, or the only ones who answer do not hold what is wanted.
    fn is_hopeless(&self, peers: &PeerRanking, waited: Duration) -> bool {
        let troubles = || self.troubles.iter().map(|(_, trouble)| trouble);
        // Those who have refused are asked again, and on slow links one of them is always still to answer.
        let mut unheard = self.waiting.iter().filter(|(remote, _)| !self.has_said_not_held(remote));
        let is_excuse =
            |trouble: &Trouble| matches!(trouble, Trouble::Cannot(Cannot::Behind(_) | Cannot::Busy));
        let may_answer = waited < self.parked + EXCUSES_MAX.max(self.grace)
            && (unheard.any(|(_, asked)| asked.elapsed() < self.parked + self.grace)
                || troubles().any(is_excuse));
        troubles().filter(|trouble| trouble.is_final()).count() == peers.all().len()
            || !may_answer && troubles().any(|trouble| *trouble == Trouble::Cannot(Cannot::NotHeld))
    }

    /// The peers that may yet answer, and those that never will.
    fn excluded(&self, now: Instant) -> Vec<PeerKey> {
        let waiting = self
            .waiting
            .iter()
            .filter(|(remote, asked)| {
                now - *asked < self.parked + SILENCE || self.sending.contains(&remote.key)
            })
            .map(|(remote, _)| remote);
        let useless =
            self.troubles.iter().filter(|(_, trouble)| trouble.is_final()).map(|(remote, _)| remote);
        waiting.chain(useless).map(|remote| remote.key).collect()
    }
}
