//! Keeps thousands of busy links from filling the runtime's queue, in which a member's link would wait behind them all.
//!
//! A link to a peer in the address book needs no turn, but after a long step it leaves as much time to the brokers' links
//! that are waiting. Every other link, and every handshake, waits in one fair queue, and is charged for the time that
//! its last step took. A turn is one poll, so a link that waits for anything holds none.

use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofs::PeerKey;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::party::{Group, Party, Tier};

/// The turns that are out at once are expected to take no longer than this together, so a vote waits no longer.
const TURNS_TIME_MAX: Duration = Duration::from_millis(1);
/// Whatever they are expected to take, between these many are out at once.
const TURNS_MIN: u32 = 4;
const TURNS_MAX: usize = 16;
/// Only a few turns fit between two steps of a link that takes none, so such a link's steps must be short.
const FREE_STEP_MAX: Duration = Duration::from_millis(1);
/// A step also seems long if the host has paused it, so no more than this is charged, or made up for.
const GIVEN_WAY_MAX: Duration = Duration::from_millis(10);
/// What the shortest turn is taken to cost, with its way through the runtime's queue.
const TURN_TIME_MIN: Duration = Duration::from_micros(10);
/// What a first step is taken to cost. One step of a handshake takes about this.
const FIRST_STEP_TIME: Duration = Duration::from_micros(150);
/// Under a ration, anonymous callers get one in this many parts of the time, and a quiet spell saves up this much.
const RATION_PARTS: u32 = 2;
const RATION_BURST: Duration = Duration::from_secs(1);

pub struct Scheduler {
    state: Mutex<State>,
    /// Told when turns wait only for the ration.
    starved: Notify,
    line: watch::Sender<Line>,
}

struct State {
    /// Weighed in microseconds.
    waiting: fair::Queue<Tier, Group, PeerKey, Waiter>,
    /// What the turns that are out count for.
    out: Duration,
    tickets: u64,
    /// Under a ration, when the anonymous callers will have paid for the time that they have had.
    paid_at: Option<Instant>,
}

struct Waiter {
    ticket: u64,
    counts_for: Duration,
    grant: oneshot::Sender<()>,
}

#[derive(Default)]
struct Line {
    /// How many links that have shown a broker's key are waiting for a turn, or having one.
    proved: usize,
    /// The time that all turns have taken.
    served: Duration,
}

/// One link's wait for a turn, and that turn. Either may be cut short.
struct Ticket<'a> {
    turns: &'a Scheduler,
    party: Party,
    ticket: u64,
    counts_for: Duration,
    /// `None` until the turn has been had.
    took: Option<Duration>,
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let (mut state, is_anonymous) = (self.turns.state.lock(), self.party.0.is_anonymous());
        let is_own = |waiter: &Waiter| waiter.ticket == self.ticket;
        if self.took.is_some() || state.waiting.remove_first(&self.party, is_own).is_none() {
            state.out -= self.counts_for;
        }
        if let (Some(paid_at), Some(took), true) = (&mut state.paid_at, self.took, is_anonymous) {
            *paid_at = Instant::now().max(*paid_at) + RATION_PARTS * took.clamp(TURN_TIME_MIN, GIVEN_WAY_MAX);
        }
        self.turns.grant(&mut state);
        drop(state);
        self.turns.line.send_modify(|line| {
            line.proved -= usize::from(!is_anonymous);
            line.served += self.took.unwrap_or_default().max(TURN_TIME_MIN);
        });
    }
}

impl State {
    /// How long the anonymous callers must wait for more of their ration.
    fn overdraft(&self) -> Duration {
        self.paid_at.map_or(Duration::ZERO, |paid_at| {
            paid_at.saturating_duration_since(Instant::now() + RATION_BURST)
        })
    }
}

impl Default for Scheduler {
    fn default() -> Self {
        let waiting = fair::Queue::new(usize::MAX).with_shares(Tier::share, |_| 1);
        let state = Mutex::new(State { waiting, out: Duration::ZERO, tickets: 0, paid_at: None });
        Self { state, starved: Notify::new(), line: Default::default() }
    }
}

impl Scheduler {
    /// Does `work`, each step in a turn of the party that `party` then names. If it names none, only a step that
    /// follows a long one waits.
    pub async fn take<F>(&self, mut party: impl FnMut() -> Option<Party>, mut work: F) -> F::Output
    where
        F: Future + Unpin,
    {
        let mut took = FIRST_STEP_TIME;
        loop {
            let mut turn = None;
            if let Some(party) = party() {
                turn = Some(self.wait(party, took.clamp(TURN_TIME_MIN, GIVEN_WAY_MAX)).await);
                // The runtime looks at its sockets meanwhile, and runs what needs no turn.
                tokio::task::yield_now().await;
            } else if took > FREE_STEP_MAX {
                self.give_way(took.min(GIVEN_WAY_MAX)).await;
            }
            let began = Instant::now();
            let step = futures::poll!(&mut work);
            took = began.elapsed();
            if let Some(mut turn) = turn {
                turn.took = Some(took);
            }
            match step {
                Poll::Ready(output) => return output,
                // `work` has this task's waker.
                Poll::Pending => futures::pending!(),
            }
        }
    }

    async fn wait(&self, party: Party, cost: Duration) -> Ticket<'_> {
        self.line.send_if_modified(|line| {
            line.proved += usize::from(!party.0.is_anonymous());
            false
        });
        let counts_for = cost.clamp(TURNS_TIME_MAX / TURNS_MAX as u32, TURNS_TIME_MAX / TURNS_MIN);
        let (ticket, granted) = self.join(party, cost, counts_for);
        let turn = Ticket { turns: self, party, ticket, counts_for, took: None };
        futures::future::OptionFuture::from(granted).await;
        turn
    }

    /// Returns a ticket, and what to wait for unless the turn is granted at once.
    fn join(
        &self,
        party: Party,
        cost: Duration,
        counts_for: Duration,
    ) -> (u64, Option<oneshot::Receiver<()>>) {
        let mut state = self.state.lock();
        state.tickets += 1;
        let ticket = state.tickets;
        if state.waiting.is_empty() && state.out < TURNS_TIME_MAX && state.overdraft().is_zero() {
            state.out += counts_for;
            return (ticket, None);
        }
        let (grant, granted) = oneshot::channel();
        // Each link or handshake waits once at most, and their numbers are bounded.
        _ = state.waiting.push(party, Waiter { ticket, counts_for, grant }, cost.as_micros() as usize);
        self.grant(&mut state);
        (ticket, Some(granted))
    }

    fn grant(&self, state: &mut State) {
        while state.out < TURNS_TIME_MAX && !state.waiting.is_empty() {
            let has_ration = state.overdraft().is_zero();
            let Some(next) = state.waiting.pop_among(|tier| has_ration || !tier.is_anonymous()) else {
                return self.starved.notify_one();
            };
            state.out += next.item.counts_for;
            _ = next.item.grant.send(());
        }
    }

    pub fn ration(&self, is_rationed: bool) {
        let mut state = self.state.lock();
        state.paid_at = is_rationed.then(|| state.paid_at.unwrap_or_else(Instant::now));
    }

    /// Grants the turns that waited for the ration. This must run for as long as there may be one.
    pub async fn keep_to_ration(&self) {
        loop {
            self.starved.notified().await;
            let overdraft = self.state.lock().overdraft();
            sleep(overdraft).await;
            self.grant(&mut self.state.lock());
        }
    }

    /// Waits until turns have taken `time`, or no broker's link wants one. Work that takes no turns could draw that out
    /// many times over, so the wait is never over twice as long.
    async fn give_way(&self, time: Duration) {
        let due = self.line.borrow().served + time;
        // Links whose bytes have come meanwhile join the line first.
        tokio::task::yield_now().await;
        let mut line = self.line.subscribe();
        _ = timeout(2 * time, line.wait_for(|line| line.proved == 0 || line.served >= due)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, poll_fn, ready};
    use std::sync::Arc;

    use proofs::BrokerId;
    use proofs::caller::Class;

    use super::*;
    use crate::party::ANY_KEY;

    const CALLERS: Party = (Tier::Calling, Group::Network(None), ANY_KEY);
    const KNOCKING_MEMBER: Party = (Tier::Known(Class::Member), Group::Broker(None), ANY_KEY);
    const STRANGERS: Party = (Tier::Known(Class::Stranger), Group::Broker(None), ANY_KEY);

    fn enrolled(broker: BrokerId) -> Party {
        (Tier::Known(Class::Enrolled), Group::Broker(Some(broker)), ANY_KEY)
    }

    #[tokio::test]
    async fn strangers_that_have_used_their_ration_wait_for_more_and_a_brokers_link_does_not() {
        let turns = Scheduler::default();
        turns.ration(true);
        while turns.state.lock().overdraft() < RATION_BURST {
            turns.state.lock().out += TURN_TIME_MIN;
            let took = Some(GIVEN_WAY_MAX);
            drop(Ticket { turns: &turns, party: CALLERS, ticket: 0, counts_for: TURN_TIME_MIN, took });
        }
        let order = Mutex::new(Vec::new());
        let serve = async |party| {
            let step = futures::future::lazy(|_| order.lock().push((party, turns.state.lock().overdraft())));
            turns.take(|| Some(party), step).await
        };
        tokio::select! {
            _ = futures::future::join(serve(STRANGERS), serve(enrolled(BrokerId(0)))) => {}
            () = turns.keep_to_ration() => {}
        }
        assert_eq!(order.lock()[1], (STRANGERS, Duration::ZERO));
    }

    #[tokio::test]
    async fn waits_that_are_given_up_leave_nothing_behind() {
        let turns = Scheduler::default();
        let mut waits = Vec::from_iter((0..100).map(|_| Box::pin(turns.take(|| Some(CALLERS), ready(())))));
        for wait in &mut waits {
            assert!(futures::poll!(wait).is_pending());
        }
        waits.drain(50..);
        drop(waits);
        let state = turns.state.lock();
        assert_eq!((state.waiting.len(), state.out), (0, Duration::ZERO));
    }

    #[tokio::test]
    async fn a_stranger_is_served_beside_links_that_always_wait_and_links_that_never_do() {
        let turns = Arc::<Scheduler>::default();
        let parties = (0..TURNS_MAX as u32).map(|broker| Some(enrolled(BrokerId(broker))));
        for party in parties.chain([None, Some(STRANGERS)]).flat_map(|party| [party; TURNS_MAX]) {
            let busy = poll_fn(|cx| {
                cx.waker().wake_by_ref();
                Poll::<()>::Pending
            });
            let (one, other) = (turns.clone(), turns.clone());
            tokio::spawn(async move { one.take(|| party, pending::<()>()).await });
            tokio::spawn(async move { other.take(|| party, busy).await });
        }
        let stranger = tokio::spawn(async move { turns.take(|| Some(STRANGERS), ready(())).await });
        timeout(Duration::from_secs(60), stranger).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn a_known_peer_that_floods_does_not_take_a_long_step_for_every_few_brokers() {
        few_long_steps_pass_links_of(BrokerId).await;
    }

    #[tokio::test]
    async fn a_known_peer_that_floods_does_not_take_a_long_step_for_every_few_links_of_one_broker() {
        few_long_steps_pass_links_of(|_| BrokerId(0)).await;
    }

    /// How many of a thousand links that are in `party_of` their number, and take a millisecond each, are served before
    /// the second step of a link of `party`. Its first step is long.
    async fn served_before(party: Option<Party>, party_of: fn(u32) -> Party) -> u32 {
        let (turns, served) = (Arc::<Scheduler>::default(), Arc::new(Mutex::new(0)));
        for nth in 0..1000 {
            let (turns, served) = (turns.clone(), served.clone());
            let step = poll_fn(move |_| {
                std::thread::sleep(FREE_STEP_MAX);
                *served.lock() += 1;
                Poll::Ready(())
            });
            tokio::spawn(async move { turns.take(|| Some(party_of(nth)), step).await });
        }
        let mut is_first = true;
        let steps = poll_fn(move |cx| {
            if !std::mem::take(&mut is_first) {
                return Poll::Ready(*served.lock());
            }
            std::thread::sleep(2 * FREE_STEP_MAX);
            cx.waker().wake_by_ref();
            Poll::Pending
        });
        tokio::spawn(async move { turns.take(|| party, steps).await }).await.unwrap()
    }

    #[tokio::test]
    async fn a_known_peers_long_step_does_not_make_it_wait_for_every_broker_or_link_or_stranger() {
        let parties: [fn(u32) -> Party; 3] =
            [|nth| enrolled(BrokerId(nth)), |_| enrolled(BrokerId(0)), |_| STRANGERS];
        for party_of in parties {
            let served = served_before(None, party_of).await;
            assert!(served < 200, "it waited for {served} links");
        }
    }

    /// A broker's links are always in line and take no time, while a lying member's steps are just short of long.
    #[tokio::test]
    async fn a_known_peers_long_step_does_not_make_it_wait_for_hundreds_of_anothers_short_steps() {
        let (turns, short_steps) = (Arc::<Scheduler>::default(), Arc::new(Mutex::new(0)));
        for _ in 0..TURNS_MAX {
            let (turns, party) = (turns.clone(), enrolled(BrokerId(0)));
            let busy = poll_fn(|cx| {
                cx.waker().wake_by_ref();
                Poll::<()>::Pending
            });
            tokio::spawn(async move { turns.take(|| Some(party), busy).await });
        }
        let count = short_steps.clone();
        tokio::spawn(async move {
            loop {
                *count.lock() += 1;
                std::thread::sleep(FREE_STEP_MAX * 3 / 4);
                tokio::task::yield_now().await;
            }
        });
        let mut is_first = true;
        let steps = poll_fn(move |cx| {
            if !std::mem::take(&mut is_first) {
                return Poll::Ready(*short_steps.lock());
            }
            std::thread::sleep(GIVEN_WAY_MAX);
            cx.waker().wake_by_ref();
            Poll::Pending
        });
        let short_steps = tokio::spawn(async move { turns.take(|| None, steps).await }).await.unwrap();
        assert!(short_steps < 100, "it waited for {short_steps} short steps");
    }

    /// `tests/sockets.rs` shows that a member's call is given this party.
    #[tokio::test]
    async fn a_members_handshake_does_not_wait_for_a_flood_of_calls() {
        let served = served_before(Some(KNOCKING_MEMBER), |_| CALLERS).await;
        assert!(served < 200, "the handshake waited for {served} calls");
    }

    /// A client has no knock, so nothing tells its call from a flood of its own network's.
    #[tokio::test]
    #[should_panic(expected = "the handshake waited for")]
    async fn a_clients_handshake_does_not_wait_for_a_flood_of_calls_from_its_own_address() {
        let served = served_before(Some(CALLERS), |_| CALLERS).await;
        assert!(served < 200, "the handshake waited for {served} calls");
    }

    /// Serves hundreds of links once each, beside a known peer that floods.
    async fn few_long_steps_pass_links_of(broker_of: fn(u32) -> BrokerId) {
        let (turns, long_steps) = (Arc::<Scheduler>::default(), Arc::new(Mutex::new(0)));
        let (flooders_turns, count) = (turns.clone(), long_steps.clone());
        let flood = poll_fn(move |cx| {
            *count.lock() += 1;
            std::thread::sleep(2 * FREE_STEP_MAX);
            cx.waker().wake_by_ref();
            Poll::<()>::Pending
        });
        tokio::spawn(async move { flooders_turns.take(|| None, flood).await });
        let brokers = (0..20 * TURNS_MAX as u32).map(broker_of).map(|broker| {
            let turns = turns.clone();
            tokio::spawn(async move { turns.take(|| Some(enrolled(broker)), ready(())).await })
        });
        futures::future::try_join_all(brokers).await.unwrap();
        let long_steps = *long_steps.lock();
        assert!(long_steps < 10, "the last broker waited for {long_steps} long steps");
    }
}
