//! Sending nonces to members of the pool, for as long as anyone waits for a proof.
//!
//! A new caller does not wait for a nonce that is on its way: another follows it to the same member. If that member is
//! late or fails, the next gets a new nonce, which serves everyone. So a slow log brings fewer nonces, and in a stall
//! they go only over warm links.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use proofs::fresh::FreshHeader;
use proofs::{Hash, Header, Height, PeerKey};
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::{Instant, timeout};

use crate::client::Core;
use crate::light::tip::FRESH;
use crate::rpc::remote::Remote;
use crate::rpc::score::Blame;
use crate::state::demand::Urgency;
use crate::state::proxies::PROXIES;
use crate::wait::{RESPITE, next_by};
use crate::{Error, Trouble};

/// A busy client spaces its nonces so that about this many are on their way. More would cost members more than they save.
const NONCES_A_TRIP: u32 = 3;
/// The shortest time from one nonce to the next.
const NONCE_GAP: Duration = Duration::from_millis(50);
/// The most that the first member gets to answer: the wait for a proposal, one round, and one more if that was skipped.
pub(super) const PATIENCE_FIRST: Duration = Duration::from_millis(700);
/// It gets twice the last proof's time if that is less, but long enough for a block to stand in for an index.
const PATIENCE_MIN: Duration = Duration::from_millis(400);
const PATIENCE_MAX: Duration = Duration::from_secs(3);
/// An answer is waited for this long, which bounds the nonces that are on their way.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);

struct Sent {
    number: u64,
    to: Arc<Remote>,
    at: Instant,
    urgency: Urgency,
}

pub struct Sender<'a> {
    core: &'a Core,
    /// The member that got the last nonce, unless it has failed since.
    member: Option<PeerKey>,
    /// The nonces that `member` owes an answer for: each one's number, and when it is overdue.
    owed: VecDeque<(u64, Instant)>,
    send_at: Instant,
    answers: FuturesUnordered<BoxFuture<'a, (Sent, Result<FreshHeader, Trouble>)>>,
    /// Since the last proof: who has failed in this turn round the members, and how many have been late.
    failed: Vec<PeerKey>,
    timeouts: i32,
    /// The last that was late, unless it has failed in another way too.
    late: Option<PeerKey>,
    /// The client's height when this turn began.
    height: Height,
}

impl<'a> Sender<'a> {
    /// Returns once no one is waiting.
    #[boxed]
    pub async fn run(core: &'a Core) -> Result<(), Error> {
        let (member, owed, answers, failed, timeouts, late) = Default::default();
        let (send_at, height) = (Instant::now(), core.height());
        let mut sender = Self { core, member, owed, send_at, answers, failed, timeouts, late, height };
        while let Some(demand) = core.freshness.demand() {
            core.unhalted()?;
            if sender.overdue_at().is_some_and(|at| at <= Instant::now()) {
                sender.handle_timeout();
            }
            let send_at = (demand.needs_nonce || sender.owed.is_empty()).then_some(sender.send_at);
            if send_at.is_some_and(|at| at <= Instant::now()) {
                sender.send(demand.urgency);
                continue;
            }
            let wake = send_at.into_iter().chain(sender.overdue_at()).min().expect("a nonce is due or owed");
            tokio::select! {
                biased;
                answer = next_by(&mut sender.answers, wake) => {
                    answer.into_iter().for_each(|(sent, proof)| sender.handle(sent, proof))
                }
                () = core.freshness.change_from(Some(demand)) => {}
            }
        }
        Ok(())
    }

    fn gap(&self) -> Duration {
        let round_trip = PATIENCE_MAX.min(*self.core.freshness.round_trip.lock());
        (round_trip / NONCES_A_TRIP).max(NONCE_GAP * (1 << self.timeouts.min(6)))
    }

    fn first_patience(&self) -> Duration {
        match *self.core.freshness.round_trip.lock() {
            Duration::ZERO => PATIENCE_FIRST,
            last => (2 * last).clamp(PATIENCE_MIN, PATIENCE_FIRST),
        }
    }

    fn overdue_at(&self) -> Option<Instant> {
        self.owed.iter().map(|(_, at)| *at).min()
    }

    /// The present member, or else the best that has not failed. Cold links are tried only if the log is seen to move.
    fn choose_member(&self) -> Option<Arc<Remote>> {
        let (members, present) = (self.core.members(), *self.core.freshness.member.lock());
        let present = members.all().iter().find(|each| Some(each.key) == present).cloned();
        present.or_else(|| {
            let may_be_stalled = self.core.height() == self.height && self.core.age(&self.core.tip()) > FRESH;
            let cold = members.all().iter().skip(PROXIES).filter(|_| may_be_stalled);
            members.pick(&Vec::from_iter(cold.map(|each| each.key).chain(self.failed.iter().copied())))
        })
    }

    fn handle_timeout(&mut self) {
        let late = self.member.and_then(|key| self.core.remotes.get(&key));
        late.map(|late| late.standing.blame(Blame::SLOW, Instant::now()));
        (self.timeouts, self.late) = (self.timeouts + 1, self.member);
        self.leave_member();
    }

    fn leave_member(&mut self) {
        self.core.freshness.member.lock().take_if(|present| Some(*present) == self.member);
        self.failed.extend(self.member.take());
        self.owed.clear();
        // The pool may have changed without us.
        self.core.doubt_tip();
    }

    fn send(&mut self, urgency: Urgency) {
        let (core, now) = (self.core, Instant::now());
        let Some(to) = self.choose_member() else {
            self.failed.clear();
            (self.send_at, self.height) = (now + RESPITE + core.up_to(RESPITE), core.height());
            return;
        };
        let patience = match urgency {
            _ if core.proxies.are_overloaded() => PATIENCE_MAX,
            Urgency::Urgent => {
                self.first_patience().mul_f64(1.25f64.powi(self.timeouts.min(8))).min(PATIENCE_MAX)
            }
            Urgency::Background => PATIENCE_MAX,
        };
        let sent = Sent { number: core.freshness.number_next(), to, at: now, urgency };
        *core.freshness.member.lock() = Some(sent.to.key);
        // One member's lateness is not held against a nearer one that has taken its place.
        if self.member.replace(sent.to.key) != Some(sent.to.key) {
            self.owed.clear();
        }
        self.send_at = now + self.gap();
        self.owed.push_back((sent.number, now + patience));
        let answer = async move {
            let proof = timeout(ANSWER_TIME_MAX, core.prove_by_nonce(&sent.to, urgency)).await;
            (sent, proof.unwrap_or(Err(Trouble::Silent)))
        };
        self.answers.push(answer.boxed());
    }

    fn handle(&mut self, Sent { number, to, at, urgency }: Sent, proof: Result<FreshHeader, Trouble>) {
        match proof {
            Ok(fresh) => {
                if urgency == Urgency::Urgent {
                    self.core.freshness.note_round_trip(at.elapsed(), self.core.prompt_time());
                }
                // A member that was left for being late, and still answers first, was waiting for the log as all were.
                if self.late.take() == Some(to.key) {
                    *self.core.freshness.member.lock() = Some(to.key);
                }
                self.core.freshness.publish(number, Ok(fresh.header().height));
                self.owed.retain(|(owed, _)| *owed > number);
                self.failed.clear();
                (self.timeouts, self.height) = (0, self.core.height());
                self.send_at = self.send_at.min(Instant::now() + self.gap());
            }
            Err(trouble) => {
                tracing::debug!(peer = self.core.name(&to), %trouble, "no proof of freshness");
                to.standing.blame(Blame::of(&trouble), at);
                self.late.take_if(|late| *late == to.key);
                if self.owed.iter().any(|(owed, _)| *owed == number) {
                    self.leave_member();
                }
            }
        }
    }
}

impl Core {
    pub(super) async fn prove_by_nonce(
        &self,
        member: &Remote,
        urgency: Urgency,
    ) -> Result<FreshHeader, Trouble> {
        let (drawn, known, nonce) = (self.clocks(), self.height(), Hash::of("nonce", &self.nonce()));
        let reply = self.ask(member, Query::Fresh { nonce, is_urgent: urgency == Urgency::Urgent }).await?;
        let (advance, path, index) = match (reply.advance, reply.answer) {
            (Some(advance), Answer::Fresh(path)) => (advance, path, None),
            (Some(advance), Answer::Indexed(path, index)) => (advance, path, Some(index)),
            _ => return Err(Trouble::OFF_THE_POINT),
        };
        let Header { height, epoch, .. } = advance.header.leaf.header;
        let pool = || self.trust.read().pool(epoch).cloned();
        if let Some((index, pool)) = index.as_ref().filter(|_| height > self.height()).zip(pool()) {
            index.check_ahead(&advance.header, &pool);
        }
        let header = self.certify(member, height, Some(advance)).await?;
        let fresh = match index {
            None => path.verify(nonce, header)?,
            Some(index) => {
                let pool = pool().ok_or(Trouble::Cannot(Cannot::NotHeld))?;
                path.verify_indexed((nonce, known), header, (&index, &pool))?
            }
        };
        self.add_lease(drawn, height, fresh.date());
        self.freshness.date_ms.fetch_max(fresh.date().0, Relaxed);
        Ok(fresh)
    }
}
