//! Keeps thousands of busy links from filling the runtime's queue, in which a member's link would wait behind them all.
//!
//! A link to a peer in the address book needs no turn, unless its last step was long. Any other link waits first among
//! its own party, and then among the few that each party puts forward. A turn is one poll, so a link that waits for
//! anything holds none.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use proofs::BrokerId;
use tokio::sync::Semaphore;

/// How many links may have a turn at once: of all parties, and of one.
const TURNS_MAX: usize = 16;
const PARTY_TURNS_MAX: usize = 4;
/// Only a few turns fit between two steps of a link that takes none, so such a link's steps must be short.
const FREE_STEP_MAX: Duration = Duration::from_millis(1);

/// Links that together get as many turns as any other party does, however many they are.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Party {
    /// Callers that have had no time to show who they are.
    Newcomers,
    Strangers,
    Broker(BrokerId),
}

pub struct Turns {
    all: Semaphore,
    parties: Mutex<HashMap<Party, Arc<Semaphore>>>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { all: Semaphore::new(TURNS_MAX), parties: Mutex::default() }
    }
}

impl Turns {
    /// Does `work`, each step in a turn of the party that `party` then names. If it names none, only a step that
    /// follows a long one waits, as a party of its own.
    pub async fn take<F>(&self, mut party: impl FnMut() -> Option<Party>, mut work: F) -> F::Output
    where
        F: Future + Unpin,
    {
        let mut was_long = false;
        loop {
            let own = party().map(|party| self.of(party));
            let mut turn = None;
            if own.is_some() || was_long {
                let place = OptionFuture::from(own.as_deref().map(Semaphore::acquire)).await;
                turn = Some((place, self.all.acquire().await));
                // The runtime looks at its sockets meanwhile, and runs what needs no turn.
                tokio::task::yield_now().await;
            }
            let began = Instant::now();
            let step = futures::poll!(&mut work);
            was_long = began.elapsed() > FREE_STEP_MAX;
            drop(turn);
            match step {
                Poll::Ready(output) => return output,
                // `work` has this task's waker.
                Poll::Pending => futures::pending!(),
            }
        }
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
        let parties = (0..TURNS_MAX as u32).map(|broker| Some(Party::Broker(BrokerId(broker))));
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
        let (turns, long_steps) = (Arc::<Turns>::default(), Arc::new(Mutex::new(0)));
        let (flooders_turns, count) = (turns.clone(), long_steps.clone());
        let flood = poll_fn(move |cx| {
            *count.lock() += 1;
            std::thread::sleep(2 * FREE_STEP_MAX);
            cx.waker().wake_by_ref();
            Poll::<()>::Pending
        });
        tokio::spawn(async move { flooders_turns.take(|| None, flood).await });
        let brokers = (0..20 * TURNS_MAX as u32).map(|broker| {
            let turns = turns.clone();
            tokio::spawn(async move { turns.take(|| Some(Party::Broker(BrokerId(broker))), ready(())).await })
        });
        futures::future::try_join_all(brokers).await.unwrap();
        let long_steps = *long_steps.lock();
        assert!(long_steps < 10, "the last broker waited for {long_steps} long steps");
    }
}
