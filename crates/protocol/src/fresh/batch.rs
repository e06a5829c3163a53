//! One tree of nonces, from its sealing until each asker has been answered.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofs::fresh::{NoncePath, NonceTree};
use proofs::read_index::ReadIndex;
use proofs::{CertifiedHeader, ClaimedHeader, Epoch, Hash, Header, Height, PeerKey, Round};

use crate::mempool::Client;
use crate::runtime::{Chain, Context, RoleHost};
use crate::wire::{Answer, AskId, Cannot, Message};

/// A question for a proof of freshness.
pub struct Request {
    pub client: Client,
    pub id: AskId,
    pub nonce: Hash,
    pub is_urgent: bool,
}

impl Request {
    pub(super) fn refuse(&self, cx: &mut Context<impl RoleHost>, why: Cannot) {
        let refusal = Message::Answer { id: self.id, advance: None, answer: Answer::Cannot(why) };
        cx.out.send(self.client.key, refusal);
    }
}

pub struct GatheredNonces {
    requests: Vec<Request>,
    tree: NonceTree,
    pub root: Hash,
    pub is_urgent: bool,
    /// The last round in which we sent the root to leaders.
    pub sent_in: Option<(Epoch, Round)>,
    /// For each round whose leader says that it took the root: that block's root, and the way there.
    pub taken: BTreeMap<(Epoch, Round), (Hash, NoncePath)>,
    /// For each round whose leader has sent an index of the root, the way there, until it has been tried.
    pub indexed: BTreeMap<(Epoch, Round), Option<Proof>>,
    pub forwarded: Option<Forwarded>,
}

/// The way from a root to a header's, or else to an index's.
pub type Proof = (NoncePath, Option<Arc<ReadIndex>>);

/// Whether the proof shows that `header`, which `chain` has reached, is fresh for `nonce`.
pub fn proves(chain: &Chain, nonce: Hash, header: &CertifiedHeader, (path, index): &Proof) -> bool {
    let is_fresh = match index {
        None => path.verify(nonce, header.clone()).is_ok(),
        Some(index) => chain.pool(header.epoch).is_some_and(|pool| {
            path.verify_indexed((nonce, Height(0)), header.clone(), (index, pool)).is_ok()
        }),
    };
    is_fresh && header.is_sealed()
}

/// A root that was handed to a batcher.
pub struct Forwarded {
    pub to: PeerKey,
    pub id: AskId,
    /// Our tip at the time.
    pub since: Height,
    /// The answer waits for our own chain to reach its block, since a client needs that block tied to its own.
    pub answer: Option<(ClaimedHeader, Proof)>,
}

impl GatheredNonces {
    pub fn new(requests: Vec<Request>) -> Self {
        let tree = NonceTree::new(requests.iter().map(|each| each.nonce).collect());
        let (root, is_urgent) = (tree.root(), requests.iter().any(|each| each.is_urgent));
        let (sent_in, taken, indexed, forwarded) = Default::default();
        Self { requests, tree, root, is_urgent, sent_in, taken, indexed, forwarded }
    }

    /// Forgets what leaders said of the rounds that `parent`, which the `present` round extends, shows to lack the root.
    pub fn follow(&mut self, parent: &Header, present: (Epoch, Round)) {
        let ended = (parent.epoch, parent.round)..present;
        self.taken.retain(|round, (root, _)| !ended.contains(round) || parent.has_nonces(*root));
    }

    /// Answers every asker if `header` is of a block whose leader took the root, or that an index of the root follows.
    /// Returns whether it did.
    pub fn settle(&mut self, cx: &mut Context<impl RoleHost>, header: &CertifiedHeader) -> bool {
        let taken = self.taken.remove(&(header.epoch, header.round));
        self.taken.retain(|round, _| *round > (header.epoch, header.round));
        self.indexed.retain(|round, _| *round > (header.epoch, header.round));
        let indexed = self.indexed.get_mut(&(header.epoch, header.round.next())).and_then(Option::take);
        let mut proofs = taken.map(|(_, path)| (path, None)).into_iter().chain(indexed);
        proofs.any(|proof| self.answer(cx, header, &proof).is_some())
    }

    /// Answers every asker, if the proof shows that `header`, which our chain has reached, is fresh for the root.
    pub fn answer(
        &self,
        cx: &mut Context<impl RoleHost>,
        header: &CertifiedHeader,
        proof @ (path, index): &Proof,
    ) -> Option<()> {
        proves(cx.chain, self.root, header, proof).then_some(())?;
        let mut advances = BTreeMap::new();
        for (Request { client, id, .. }, branch) in self.requests.iter().zip(self.tree.branches()) {
            let advance = || cx.chain.recent.advance(client.known, header);
            let advance = Some(advances.entry(client.known).or_insert_with(advance).clone());
            let answer = match (path.above(branch)?, index.clone()) {
                (path, None) => Answer::Fresh(path),
                (path, Some(index)) => Answer::Indexed(path, index),
            };
            cx.out.send(client.key, Message::Answer { id: *id, advance, answer });
        }
        Some(())
    }

    /// Sends every asker elsewhere.
    pub fn refuse(&self, cx: &mut Context<impl RoleHost>) {
        self.requests.iter().for_each(|each| each.refuse(cx, Cannot::Busy));
    }
}
