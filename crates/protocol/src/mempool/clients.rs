//! The links that wait to hear what became of their transactions.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use proofs::codec::List;
use proofs::outcome::OutcomeProof;
use proofs::transaction::TransactionId;
use proofs::{CertifiedHeader, Height, PeerKey};

use super::Host;
use crate::consensus::BLOCK_GAP;
use crate::recent;
use crate::runtime::Context;
use crate::wire::{MESSAGE_TRANSACTIONS_MAX, Message, Rejection};

/// How many links are sent one transaction's receipt.
const CLIENTS_MAX: usize = 4;

/// The link that submitted something, and the height that its owner had reached. To a batcher, a proxy is a client too.
#[derive(Clone, Copy, Debug)]
pub struct Client {
    pub key: PeerKey,
    pub known: Height,
}

pub type Refusal = (PeerKey, TransactionId, Rejection);

/// Tells a client to come back once a queue with this `wait` may have drained.
pub fn busy(wait: Duration) -> Rejection {
    Rejection::Busy { retry_after_ms: wait.clamp(BLOCK_GAP, 10 * BLOCK_GAP).as_millis() as u32 }
}

/// Sends each client the refusals that are its own.
pub fn turn_back(cx: &mut Context<impl Host>, refusals: impl IntoIterator<Item = Refusal>) {
    let mut by_client = BTreeMap::<PeerKey, Vec<_>>::new();
    refusals.into_iter().for_each(|(client, id, why)| by_client.entry(client).or_default().push((id, why)));
    for (client, refusals) in by_client {
        for some in refusals.chunks(MESSAGE_TRANSACTIONS_MAX) {
            cx.out.send(client, Message::Rejection(List::first_of(some.iter().copied())));
        }
    }
}

#[derive(Default)]
pub struct Waiting(HashMap<TransactionId, Vec<Client>>);

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, id: &TransactionId) -> bool {
        self.0.contains_key(id)
    }

    /// In order, so that a simulation replays.
    pub fn ids(&self) -> Vec<TransactionId> {
        let mut ids = Vec::from_iter(self.0.keys().copied());
        ids.sort_unstable();
        ids
    }

    /// The earliest clients stay, so that those who copy a transaction cannot take its receipt from its owner. One
    /// that loses its place is told, since a proxy would hold silence against us.
    pub fn add(&mut self, cx: &mut Context<impl Host>, id: TransactionId, client: Client) {
        let clients = self.0.entry(id).or_default();
        clients.retain(|other| other.key != client.key);
        let displaced = clients.drain(clients.len().min(CLIENTS_MAX - 1)..);
        turn_back(cx, displaced.map(|other| (other.key, id, Rejection::Crowded)));
        clients.push(client);
    }

    pub fn turn_back(
        &mut self,
        cx: &mut Context<impl Host>,
        refused: impl IntoIterator<Item = (TransactionId, Rejection)>,
    ) {
        let clients = |(id, why)| self.0.remove(&id).into_iter().flatten().map(move |it| (it.key, id, why));
        turn_back(cx, refused.into_iter().flat_map(clients));
    }

    /// Sends each client one proof for those of a block's `decided` transactions that it waits for.
    pub fn send_receipts(
        &mut self,
        cx: &mut Context<impl Host>,
        header: &CertifiedHeader,
        decided: impl Iterator<Item = TransactionId>,
        prove: impl Fn(&[TransactionId]) -> OutcomeProof,
    ) {
        let mut by_client = BTreeMap::<PeerKey, (Height, Vec<TransactionId>)>::new();
        for id in decided {
            for client in self.0.remove(&id).unwrap_or_default() {
                let (known, ids) = by_client.entry(client.key).or_insert((client.known, Vec::new()));
                *known = client.known.max(*known);
                ids.push(id);
            }
        }
        for (client, (known, ids)) in by_client {
            // A proxy's own chain may not have reached the header.
            let find = |subtree| cx.chain.recent.subtree(subtree).or_else(|| header.leaf().subtree(subtree));
            let advance = recent::advance(known, header, find);
            for some in ids.chunks(MESSAGE_TRANSACTIONS_MAX) {
                cx.out.send(client, Message::Receipts { advance: advance.clone(), outcomes: prove(some) });
            }
        }
    }
}
