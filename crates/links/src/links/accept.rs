//! Answers calls, at the port and at relays.
//!
//! A call is taken from the kernel at once, since the kernel's queue is first come, first served. It then costs one look
//! at its first bytes. All else waits for a turn of whoever the call is charged to.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use proofs::PeerKey;
use proofs::caller::Class;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::Shared;
use crate::handshakes::Slot;
use crate::nat::Nat;
use crate::party::{ANY_KEY, Group, Tier, party_of};
use crate::relay::Relay;
use crate::stream::{Stream, in_time};
use crate::table::Line;
use crate::{Fault, knock, tcp, tls};

/// How many calls are taken before the runtime's other tasks run.
const ACCEPTS_MAX: usize = 32;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const RELAY_RETRY: Duration = Duration::from_millis(500);
/// Our own ClientHello takes under a third of this.
const HELLO_BYTES_MAX: usize = 1024;

impl Shared {
    pub(super) async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            for _ in 0..ACCEPTS_MAX {
                match listener.accept().await {
                    Ok((socket, from)) => {
                        let Ok(socket) = tcp::accepted(socket) else { continue };
                        let shared = self.clone();
                        self.admit(Group::of_address(from.ip()), |slot| shared.answer(socket, slot));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_RETRY).await;
                    }
                }
            }
            tokio::task::yield_now().await;
        }
    }

    pub(super) async fn wait_at(self: Arc<Self>, relay: String) {
        let mut has_warned = false;
        loop {
            match self.nat.endpoint_at(&relay, &Arc::default()).await {
                Ok((endpoint, _)) => {
                    tracing::info!(relay, "waiting for calls at a relay");
                    has_warned = false;
                    while let Some(caller) = endpoint.accept().await {
                        let (shared, answer) = (self.clone(), Nat::answer(endpoint.clone(), caller));
                        self.admit(Group::Network(None), |slot| shared.answer_through_relay(answer, slot));
                    }
                }
                Err(fault) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(relay, %fault, "no one can call this peer through this relay for now")
                }
                Err(_) => {}
            }
            sleep(RELAY_RETRY).await;
        }
    }

    /// Works out the knocks of the keys that are expected, whenever calls queue.
    pub(super) async fn prepare_knocks(self: Arc<Self>) {
        let next = || self.table.lock().knocks.next_unprepared();
        loop {
            self.crowded.notified().await;
            while let Some(key) = next() {
                let exchange = futures::future::lazy(|_| knock::between(&self.secret, &key));
                let party = party_of((Class::Member, None, self.own));
                if let Some(knock) = self.turns.take(|| Some(party), exchange).await {
                    self.table.lock().knocks.prepared(key, knock);
                }
            }
        }
    }

    fn admit<F>(self: &Arc<Self>, from: Group, handshake: impl FnOnce(Arc<Slot>) -> F)
    where
        F: Future<Output = Result<(), Fault>> + Send + 'static,
    {
        let (shared, slot) = (self.clone(), Arc::new(self.handshakes.admit((Tier::Calling, from, ANY_KEY))));
        let handshake = Box::pin(handshake(slot.clone()));
        self.spawn(async move {
            tokio::select! {
                biased;
                () = slot.displaced() => shared.table.lock().counters.displaced_calls += 1,
                ended = in_time(handshake) => {
                    _ = ended.inspect_err(|fault| tracing::debug!(?from, %fault, "turned a caller away"));
                }
            }
        });
    }

    async fn answer(self: Arc<Self>, socket: TcpStream, slot: Arc<Slot>) -> Result<(), Fault> {
        let (from, mut hello) = (slot.party().1, Vec::new());
        socket.readable().await?;
        let is_crowded = self.handshakes.is_crowded();
        if is_crowded || self.relay.is_some() {
            hello.resize(HELLO_BYTES_MAX, 0);
            let len = socket.peek(&mut hello).await?;
            hello.truncate(len);
        }
        if is_crowded {
            self.crowded.notify_one();
            if let Some(payer) = tls::knock_in(&hello).and_then(|knock| self.table.lock().knocker(&knock)) {
                slot.move_to(party_of(payer));
            }
        }
        let handshake = async {
            if let Some(relay) = self.relay.as_ref().filter(|_| Relay::is_wanted_by(&hello)) {
                return relay.serve(socket).boxed().await;
            }
            let (key, stream) = self.tls.accept(socket, || slot.begin()).await?;
            self.welcome(key, stream, Line::answered(from)).await
        };
        self.turns.take(|| Some(slot.party()), Box::pin(handshake)).await
    }

    async fn answer_through_relay(
        self: Arc<Self>,
        answer: impl Future<Output = Result<(PeerKey, Stream), Fault>>,
        slot: Arc<Slot>,
    ) -> Result<(), Fault> {
        let handshake = async {
            slot.begin();
            let (key, stream) = answer.await?;
            self.welcome(key, stream, Line::answered(Group::Network(None))).await?;
            // A caller that can be dialled is called back, since TCP is cheaper and outlives any relay.
            let address = self.table.lock().address_of(&key);
            if let Some(address) = address.filter(|address| crate::relays_of(address).is_empty()) {
                _ = self.call(key, &address, false).await;
            }
            Ok(())
        };
        self.turns.take(|| Some(slot.party()), Box::pin(handshake)).await
    }

    async fn welcome(
        self: &Arc<Self>,
        key: PeerKey,
        mut stream: Stream,
        line: Arc<Line>,
    ) -> Result<(), Fault> {
        if key == self.own {
            return Err(Fault::Misbehaved("it has this peer's own key"));
        }
        if let Err(fault) = self.greeting.expect(&mut stream).await.map(|agreed| line.version.set(agreed)) {
            // From this the caller learns why. Closing with its first messages unread would reset the connection.
            self.greeting.say(&mut stream).await?;
            stream.shutdown().await?;
            _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
            return Err(fault);
        }
        self.carry(key, stream, line);
        Ok(())
    }
}
