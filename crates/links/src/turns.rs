//! Keeps thousands of busy links from filling the runtime's queue, in which a member's link would wait behind them all.
//!
//! A link to a peer in the address book needs no turn, but after a long step it leaves as much time to the brokers' links
//! that are waiting. Any other link waits first among its own party, and then among the few that each party puts
//! forward. A turn is one poll, so a link that waits for anything holds none.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofs::BrokerId;
use tokio::sync::{Semaphore, watch};

/// How many links may have a turn at once: of all parties, and of one.
const TURNS_MAX: usize = 16;
const PARTY_TURNS_MAX: usize = 4;
/// Only a few turns fit between two steps of a link that takes none, so such a link's steps must be short.
const FREE_STEP_MAX: Duration = Duration::from_millis(1);
/// A step also seems long if the host has paused it, so no more than this is made up for.
const GIVEN_WAY_MAX: Duration = Duration::from_millis(10);
/// What the shortest turn is taken to cost, with its way through the runtime's queue.
const TURN_TIME_MIN: Duration = Duration::from_micros(10);

/// Links that together get as many turns as any other party does, however many they are.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Party {
    /// Callers that have had no time to show who they are.
    Newcomers,
    Strangers,
    Proved(Caller),
}

/// Whose key a link has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Caller {
    /// One that this broker has enrolled.
    Broker(BrokerId),
    /// This broker's root key, which must not wait among the stolen keys that it is to revoke.
    Root(BrokerId),
}

pub struct Turns {
    all: Semaphore,
    parties: Mutex<HashMap<Party, Arc<Semaphore>>>,
    line: watch::Sender<Line>,
}

#[derive(Default)]
struct Line {
    /// How many links that have shown a broker's key are waiting for a turn, or having one.
    proved: usize,
    /// The time that all turns have taken.
    served: Duration,
}

/// One link's wait for a turn, and that turn. Either may be cut short.
struct InLine<'a> {
    line: &'a watch::Sender<Line>,
    is_proved: bool,
    took: Duration,
}

impl<'a> InLine<'a> {
    fn join(line: &'a watch::Sender<Line>, party: Party) -> Self {
        let is_proved = matches!(party, Party::Proved(_));
        line.send_if_modified(|line| {
            line.proved += usize::from(is_proved);
            false
        });
        Self { line, is_proved, took: Duration::ZERO }
    }
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        self.line.send_modify(|line| {
            line.proved -= usize::from(self.is_proved);
            line.served += self.took.max(TURN_TIME_MIN);
        });
    }
}

impl Default for Turns {
    fn default() -> Self {
        Self { all: Semaphore::new(TURNS_MAX), parties: Mutex::default(), line: Default::default() }
    }
}

impl Turns {
    /// Does `work`, each step in a turn of the party that `party` then names. If it names none, only a step that
    /// follows a long one waits.
    pub async fn take<F>(&self, mut party: impl FnMut() -> Option<Party>, mut work: F) -> F::Output
    where
        F: Future + Unpin,
    {
        let mut took = Duration::ZERO;
        loop {
            let own = party().map(|party| (party, self.of(party)));
            let mut turn = None;
            if let Some((party, places)) = &own {
                turn = Some((
                    InLine::join(&self.line, *party),
                    places.acquire().await,
                    self.all.acquire().await,
                ));
                // The runtime looks at its sockets meanwhile, and runs what needs no turn.
                tokio::task::yield_now().await;
            } else if took > FREE_STEP_MAX {
                self.give_way(took.min(GIVEN_WAY_MAX)).await;
            }
            let began = Instant::now();
            let step = futures::poll!(&mut work);
            took = began.elapsed();
            if let Some((in_line, ..)) = &mut turn {
                in_line.took = took;
            }
            drop(turn);
            match step {
                Poll::Ready(output) => return output,
                // `work` has this task's waker.
                Poll::Pending => futures::pending!(),
            }
        }
    }

    /// Waits until turns have taken `time`, or no broker's link wants one.
    async fn give_way(&self, time: Duration) {
        let due = self.line.borrow().served + time;
        // Links whose bytes have come meanwhile join the line first.
        tokio::task::yield_now().await;
        _ = self.line.subscribe().wait_for(|line| line.proved == 0 || line.served >= due).await;
    }

    fn of(&self, party: Party) -> Arc<Semaphore> {
        self.parties.lock().entry(party).or_insert_with(|| Semaphore::new(PARTY_TURNS_MAX).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, poll_fn, ready};

    use super::*;

    #[tokio::test]
    async fn a_stranger_is_served_beside_links_that_always_wait_and_links_that_never_do() {
        let turns = Arc::<Turns>::default();
        let parties =
            (0..TURNS_MAX as u32).map(|broker| Some(Party::Proved(Caller::Broker(BrokerId(broker)))));
        for party in parties.chain([None, Some(Party::Strangers)]).flat_map(|party| [party; TURNS_MAX]) {
            let busy = poll_fn(|cx| {
                cx.waker().wake_by_ref();
                Poll::<()>::Pending
            });
            let (one, other) = (turns.clone(), turns.clone());
            tokio::spawn(async move { one.take(|| party, pending::<()>()).await });
            tokio::spawn(async move { other.take(|| party, busy).await });
        }
        let stranger = tokio::spawn(async move { turns.take(|| Some(Party::Strangers), ready(())).await });
        tokio::time::timeout(Duration::from_secs(60), stranger).await.unwrap().unwrap();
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
        let (turns, served) = (Arc::<Turns>::default(), Arc::new(Mutex::new(0)));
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
        let parties: [fn(u32) -> Party; 3] = [
            |nth| Party::Proved(Caller::Broker(BrokerId(nth))),
            |_| Party::Proved(Caller::Broker(BrokerId(0))),
            |_| Party::Strangers,
        ];
        for party_of in parties {
            let served = served_before(None, party_of).await;
            assert!(served < 200, "it waited for {served} links");
        }
    }

    /// Nothing tells a member's call from the others before its handshake has ended.
    #[tokio::test]
    #[should_panic(expected = "the handshake waited for")]
    async fn a_members_handshake_does_not_wait_for_a_flood_of_calls() {
        let served = served_before(Some(Party::Newcomers), |_| Party::Newcomers).await;
        assert!(served < 200, "the handshake waited for {served} calls");
    }

    /// Serves hundreds of links once each, beside a known peer that floods.
    async fn few_long_steps_pass_links_of(broker_of: fn(u32) -> BrokerId) {
        let (turns, long_steps) = (Arc::<Turns>::default(), Arc::new(Mutex::new(0)));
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
            tokio::spawn(async move {
                turns.take(|| Some(Party::Proved(Caller::Broker(broker))), ready(())).await
            })
        });
        futures::future::try_join_all(brokers).await.unwrap();
        let long_steps = *long_steps.lock();
        assert!(long_steps < 10, "the last broker waited for {long_steps} long steps");
    }
}
