//! Gets the proofs of enrolment that a client shows to keepers outside the pool.

use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::registry::Topic;
use protocol::wire::{Cannot, Message};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::client::Core;

const RENEWAL_TIME_MAX: Duration = Duration::from_secs(10);
/// However many keepers refuse a proof, members are not asked for another sooner than this.
const RENEWAL_GAP: Duration = Duration::from_millis(500);
const RESUBSCRIBE_GAP: Duration = Duration::from_secs(10);

impl Core {
    #[boxed]
    pub async fn keep_enrolment(self: Arc<Self>) {
        tokio::join!(self.follow_own_peers_enrolment(), self.renew_enrolment_when_wanted());
    }

    async fn follow_own_peers_enrolment(&self) {
        let Some(own) = self.reader.provider(&self.config.own_peer) else { return };
        let mut held = None;
        loop {
            // A peer that has sent nothing new may have restarted, and forgotten the subscription.
            if std::mem::replace(&mut held, self.reader.proved_at()) == held {
                self.transport.send(own, Message::FollowEnrolment);
            }
            sleep(RESUBSCRIBE_GAP).await;
        }
    }

    async fn renew_enrolment_when_wanted(&self) {
        loop {
            let key = self.reader.renewal_wanted().await;
            let fetch = self.registry_and_header(Topic::Peer(key), Instant::now() + RENEWAL_TIME_MAX);
            self.reader.renewed(match Box::pin(fetch).await {
                Ok((registry, header)) => {
                    registry.prove_enrolment(&key, header.height).ok_or(Cannot::NotEnrolled)
                }
                Err(Error::NotHeld) => Err(Cannot::NotEnrolled),
                Err(_) => Err(Cannot::Busy),
            });
            sleep(RENEWAL_GAP).await;
        }
    }
}
