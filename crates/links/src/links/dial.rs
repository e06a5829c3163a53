//! Makes calls, and makes them again while there is mail.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use proofs::{Address, PeerKey};
use tokio::time::sleep;

use super::Shared;
use crate::owner::Owner;
use crate::stream::{Stream, in_time};
use crate::table::Line;
use crate::{Fault, knock, relays_of, tcp};

const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(1);

impl Shared {
    /// Dials until there is a connection, or nothing left that is worth sending.
    pub(super) fn start_dialling(self: &Arc<Self>, key: PeerKey, again: bool) {
        let shared = self.clone();
        self.spawn(async move {
            let mut pause = if again { PAUSE_MIN } else { Duration::ZERO };
            loop {
                if !pause.is_zero() {
                    // Peers that lost each other at the same moment should not all call at the same moment.
                    sleep(pause.mul_f32(rand::random_range(0.5..1.0))).await;
                }
                let Some(address) = shared.table.lock().next_dial(&key, !pause.is_zero()) else { return };
                match in_time(shared.call(key, &address, !pause.is_zero())).await {
                    Ok(()) => return,
                    Err(fault) => shared.table.lock().dial_failed(&key, fault),
                }
                pause = (2 * pause).clamp(PAUSE_MIN, PAUSE_MAX);
            }
        });
    }

    pub(super) async fn call(
        self: &Arc<Self>,
        key: PeerKey,
        address: &Address,
        is_retry: bool,
    ) -> Result<(), Fault> {
        let (relays, owner) = (relays_of(address), self.table.lock().owner_of(&key));
        let local = self.neighbour.as_ref().filter(|it| it.contact.key == key).map(|it| it.local.to_string());
        let mut direct = None;
        // A folder may have been copied from the machine that runs its peer, so this can fail and another peer can answer.
        if let Some(local) = local.filter(|local| **local != **address) {
            direct = self.call_at(key, &local, &owner, is_retry).boxed().await.ok();
        }
        let is_relayed = direct.is_none() && !relays.is_empty();
        let mut stream = match direct {
            Some(stream) => stream,
            None if self.table.lock().is_misaddressed(&key) => return Err(Fault::WrongKey),
            // Boxed, so that other calls do not carry its size.
            None if is_relayed => self.nat.call(key, &relays, &owner).boxed().await?,
            None => self.call_at(key, address, &owner, is_retry).await.inspect_err(|fault| {
                if *fault == Fault::WrongKey {
                    self.table.lock().note_wrong_answer(key, address);
                }
            })?,
        };
        // Two peers may call each other at once, and can agree on one connection only if the callee attaches first.
        // No one calls a client, so its first messages go with its greeting, a round trip sooner.
        let is_greeted = !self.is_client || self.table.lock().has_refused(&key);
        let line = Line::dialled(is_relayed, is_greeted);
        if is_greeted {
            self.greeting.say(&mut stream).await?;
            _ = line.version.set(self.greeting.expect(&mut stream).await?);
        }
        self.carry(key, stream, line);
        Ok(())
    }

    async fn call_at(
        &self,
        key: PeerKey,
        address: &str,
        owner: &Owner,
        is_retry: bool,
    ) -> Result<Stream, Fault> {
        let socket = crate::sites::reach(address, tcp::connect(address, self.own_ip, owner)).await?;
        // A knock costs a key exchange, which a client's first try is spared.
        let knocker =
            if self.is_client { self.patron.get().filter(|_| is_retry) } else { Some(&self.secret) };
        let knock = knocker.and_then(|secret| knock::between(secret, &key));
        let (answered, stream) = self.tls.connect(socket, knock).await?;
        if answered == key { Ok(stream) } else { Err(Fault::WrongKey) }
    }
}
