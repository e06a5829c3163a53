//! Signing. A key that is busy lets its transactions wait a moment, so that several share one signature.

use std::time::Duration;

use async_recursion::async_recursion as boxed;
use parking_lot::Mutex;
use proofs::transaction::{BadTransaction, Offer, SIGNATURE_BATCH_MAX, SignedTransaction, Unsigned};
use proofs::{FederationId, SecretKey};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

const WAIT_MAX: Duration = Duration::from_millis(25);
/// Beside a longer transaction a signature costs little, and a path might make it too long.
const SHARED_BYTES_MAX: usize = 16 << 10;

type Signed = Result<SignedTransaction, BadTransaction>;

pub struct Pen {
    pub secret: SecretKey,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When the last two came, the earlier first.
    came: [Option<Instant>; 2],
    waiting: Vec<(Unsigned, oneshot::Sender<Signed>)>,
}

impl Pen {
    pub fn new(secret: SecretKey) -> Self {
        Self { secret, state: Mutex::default() }
    }

    #[boxed]
    pub async fn sign(&self, federation: FederationId, offer: &Offer) -> Signed {
        let unsigned = offer.unsigned(federation, self.secret.peer_key());
        if unsigned.encoded_len() > SHARED_BYTES_MAX {
            return Unsigned::sign_all(vec![unsigned], &self.secret).remove(0);
        }
        let (sender, mut signed) = oneshot::channel();
        self.sign_signature_batch(self.add(unsigned, sender));
        // Each keeps its own time, so that a caller who gives up strands no other.
        let signed = match timeout(WAIT_MAX, &mut signed).await {
            Ok(signed) => signed,
            Err(_) => {
                let signature_batch = std::mem::take(&mut self.state.lock().waiting);
                self.sign_signature_batch(signature_batch);
                signed.await
            }
        };
        signed.expect("whoever takes a sheaf signs it at once")
    }

    /// Returns all that wait, if they are to be signed now.
    fn add(
        &self,
        unsigned: Unsigned,
        sender: oneshot::Sender<Signed>,
    ) -> Vec<(Unsigned, oneshot::Sender<Signed>)> {
        let (State { came, waiting }, now) = (&mut *self.state.lock(), Instant::now());
        let is_busy = came[0].is_some_and(|at| now - at < WAIT_MAX);
        *came = [came[1], Some(now)];
        waiting.push((unsigned, sender));
        if is_busy && waiting.len() < SIGNATURE_BATCH_MAX { Vec::new() } else { std::mem::take(waiting) }
    }

    fn sign_signature_batch(&self, signature_batch: Vec<(Unsigned, oneshot::Sender<Signed>)>) {
        if !signature_batch.is_empty() {
            let (unsigned, senders): (_, Vec<_>) = signature_batch.into_iter().unzip();
            let signed = Unsigned::sign_all(unsigned, &self.secret);
            senders.into_iter().zip(signed).for_each(|(sender, signed)| _ = sender.send(signed));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fixtures::{Log, secret};
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// How many signatures `count` transactions get that come `gap_ms` apart, and the longest that one waited.
    async fn signatures(count: u64, gap_ms: u64) -> (usize, Duration) {
        let (log, pen) = (Log::default(), Pen::new(secret("b0.0")));
        let sign = async |number| {
            sleep(Duration::from_millis(number * gap_ms)).await;
            let (offer, began) = (log.draft(0, &format!("dock/a={number}")).offer, Instant::now());
            (pen.sign(log.genesis.id(), &offer).await.unwrap().transaction().clone(), began.elapsed())
        };
        let (all, waits): (Vec<_>, Vec<_>) = join_all((0..count).map(sign)).await.into_iter().unzip();
        assert!(SignedTransaction::verify_all(log.genesis.id(), all.clone()).is_some());
        (
            BTreeSet::from_iter(all.iter().map(|each| each.signature().0)).len(),
            waits.into_iter().max().unwrap(),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_busy_key_waits_and_not_for_long() {
        assert_eq!(signatures(20, 13).await, (20, Duration::ZERO));
        assert_eq!(signatures(2 + 8 * 10, 1).await, (2 + 10, Duration::from_millis(7)));
        assert_eq!(signatures(2 + 3, 1).await, (2 + 1, WAIT_MAX));
    }
}
