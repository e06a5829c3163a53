//! One liar, at one moment: what it knows, and what it can sign and send.

use std::sync::Arc;

use proofs::codec::List;
use proofs::pool::Pool;
use proofs::transaction::{Basis, Offer, Part, Transaction, Write};
use proofs::{CertifiedHeader, FederationId, Key, PeerKey, SecretKey};
use protocol::wire::{AskId, Message, Query, Submission};

use crate::network::MachineId;
use crate::plan::text;
use crate::world::Sim;

/// A ground id starts with this many zero bits.
const GROUND_BITS: u32 = 8;

pub struct Rogue<'a> {
    pub sim: &'a Sim,
    pub broker: usize,
    pub tip: CertifiedHeader,
    pool: Arc<Pool>,
    place: MachineId,
    secret: SecretKey,
}

impl<'a> Rogue<'a> {
    /// The liar at `place`, unless it is down.
    pub fn at(sim: &'a Sim, place: MachineId) -> Option<Self> {
        let (status, _) = sim.with(|world| world.hosts[place].status())?;
        let (broker, secret) = (sim.plan.peers[place].broker, sim.plan.secrets(place).0);
        Some(Self { sim, broker, tip: status.tip, pool: status.pool, place, secret })
    }

    pub fn federation(&self) -> FederationId {
        self.pool.federation().id
    }

    pub fn nonce(&self) -> [u8; 16] {
        self.sim.within(0..u128::MAX).to_le_bytes()
    }

    /// An offer to write or delete one key, as of the tip.
    pub fn write(&self, key: Key, value: Option<&str>) -> Offer {
        let writes = List::first_of([Write { key, value: value.map(text), basis: Basis::Unread }]);
        let (common, (choices, holders)) = (Part { writes, ..Part::default() }, Default::default());
        Offer {
            nonce: self.nonce(),
            read_height: self.tip.height,
            common,
            choices,
            holders,
            action: None,
            claims: None,
        }
    }

    pub fn sign(&self, offer: &Offer) -> Transaction {
        offer.sign(self.federation(), &self.secret).expect("it is within the limits").transaction().clone()
    }

    /// Signs `offer` with a nonce that gives it a low id.
    pub fn grind(&self, mut offer: Offer) -> Transaction {
        let mut tried = self.sign(&offer);
        while tried.id(self.federation()).0.number().leading_zeros() < GROUND_BITS {
            offer.nonce = self.nonce();
            tried = Transaction::new(self.federation(), tried.signer(), &offer, tried.signature())
                .expect("only its nonce has changed");
        }
        self.sign(&offer)
    }

    pub fn any_peer(&self) -> PeerKey {
        self.pool.roster().members[self.sim.within(0..self.pool.members().len())].contact.key
    }

    pub fn send(&self, to: PeerKey, message: Message) {
        self.sim.with(|world| world.outside.send((self.place, self.secret.peer_key()), &[to], &message));
    }

    /// Asks any member. Its own node has asked nothing under this id, and so ignores the answer.
    pub fn ask(&self, query: Query) {
        let id = AskId(self.sim.within(1 << 61..1 << 62));
        self.send(self.any_peer(), Message::Ask { id, known: self.tip.height, query });
    }

    /// Gives the same transactions to each of this many batchers, or to all if there are fewer.
    pub fn submit(&self, copies: usize, transactions: impl IntoIterator<Item = Transaction>) {
        let all = Vec::from_iter(
            transactions.into_iter().map(|transaction| Submission { transaction, insist: true }),
        );
        let batchers = self.pool.batchers();
        let chosen = batchers.iter().cycle().skip(self.sim.within(0..batchers.len()));
        for batcher in chosen.take(copies.min(batchers.len())) {
            for some in all.chunks(16) {
                let transactions = List::first_of(some.iter().cloned());
                self.send(self.pool.key(*batcher), Message::Submit { known: self.tip.height, transactions });
            }
        }
    }
}
