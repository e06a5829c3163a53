//! What a peer tells the log of itself: that it is present or leaving, where it listens, which shards it has
//! filled, which protocol version it is ready for, and its broker's signature of each checkpoint.
//!
//! It says whatever its entry does not show yet, and says it again every few blocks until the entry does. So it
//! needs no receipts, and says nothing more while the log stands still.

use std::collections::BTreeSet;

use proofs::codec::List;
use proofs::registry::{Action, Presence, cosigned_digest, with_ready_mark};
use proofs::transaction::{Offer, SignedTransaction, Transaction};
use proofs::{Hash, Height, PeerKey, Protocol, Rule, Shard};

use super::Context;
use super::own_entry::OwnEntry;
use crate::keeper;
use crate::runtime::{Effect, Enrolled};
use crate::wire::{Message, Submission};

const REPEAT_BLOCKS: u64 = 4;
/// Nothing shows a peer that its cosignature counted, so it is sent this often. Batchers drop the spare one.
const COSIGNINGS: u32 = 2;
/// The first answer ends a roll call, so keepers spread theirs over this many blocks.
const ANSWERING_BLOCKS: u64 = 16;

#[derive(Default)]
pub struct Herald {
    pub is_leaving: bool,
    /// The protocol version that its operator has said it may run.
    allowed: Protocol,
    filled: BTreeSet<Shard>,
    /// The height at which it last looked for something to say.
    looked_at: Option<(Height, Height)>,
    presence: Said,
    address: Said,
    readiness: Said,
    shards: Said,
    checkpoint: (Height, Said),
}

/// When something was last said, and how often running.
#[derive(Default)]
struct Said(Height, u32);

/// A number below `bound`, which spreads what many peers would otherwise do at once.
fn stagger(what: &impl borsh::BorshSerialize, bound: u64) -> u64 {
    Hash::of("stagger", what).number() % bound.max(1)
}

impl Herald {
    pub fn leave(&mut self) {
        (self.is_leaving, self.looked_at, self.presence) = (true, None, Said::default());
    }

    pub fn allow(&mut self, protocol: Protocol) {
        (self.allowed, self.looked_at) = (protocol, None);
    }

    /// The keeper's word that it serves these shards.
    pub fn filled(&mut self, shards: &[Shard]) {
        self.filled.extend(shards);
    }

    pub fn advance(&mut self, cx: &mut Context, place: &OwnEntry) {
        let Some(enrolled) = place.enrolled.as_deref().filter(|_| !cx.chain.is_joining) else { return };
        let (tip, entry) = (cx.chain.tip().height, &enrolled.entry);
        if self.looked_at.replace((tip, entry.changed)) == Some((tip, entry.changed))
            || entry.peer.address.is_none()
        {
            return;
        }
        let is_called =
            place.called_at.is_some_and(|at| tip.since(at) >= stagger(&(cx.me.key, at), ANSWERING_BLOCKS));
        let presence = self.presence_due(cx, enrolled, is_called);
        self.presence.say(cx, place, presence);

        // Once the log has switched there is no way back, and so nothing left for the operator to decide.
        let ready = self.allowed.max(cx.chain.tip().protocol).min(Protocol::known());
        // A log takes one step at a time.
        let ready = ready.min(cx.chain.tip().protocol.next());
        let is_due = |action: &Action| entry.ready < ready && action.protocol() <= cx.chain.tip().protocol;
        let readiness = Some(Action::Ready(ready)).filter(is_due);
        self.readiness.say(cx, place, readiness);

        // The mark stays until that action has taken its place.
        let is_marked =
            !entry.ready.has(Rule::ReadyActions) && ready.max(entry.readiness()).has(Rule::ReadyActions);
        let address = cx.me.options.address.as_ref().or(entry.peer.address.as_ref());
        let moved = address.map(|address| with_ready_mark(address, is_marked));
        let moved = moved.filter(|address| entry.peer.address.as_ref() != Some(address));
        self.address.say(cx, place, moved.map(Action::Move));

        let filling = entry.filling.iter().map(|(shard, _)| *shard);
        let filled = std::mem::take(&mut self.filled);
        let filled = List::first_of(filling.clone().filter(|shard| filled.contains(shard)));
        self.shards.say(cx, place, (!filled.is_empty()).then_some(Action::Filled(filled)));
        if !entry.filling.is_empty() {
            cx.out.push(Effect::Keeper(keeper::Input::Filling(filling.collect())));
        }
        self.cosign(cx, place, enrolled);
    }

    /// A heartbeat is renewed in the middle third of its life, which leaves a third for it to get through.
    fn presence_due(&self, cx: &Context, enrolled: &Enrolled, is_called: bool) -> Option<Action> {
        let (settings, tip) = (cx.federation().settings, cx.chain.tip().height);
        let third = settings.presence_blocks() / 3;
        match enrolled.entry.presence {
            Presence::Present(_) if self.is_leaving => Some(Action::Leave),
            _ if self.is_leaving => None,
            Presence::Present(epoch)
                if !is_called && tip < settings.closing(epoch).plus(third + stagger(&cx.me.key, third)) =>
            {
                None
            }
            _ => Some(Action::Present(cx.chain.epoch())),
        }
    }

    /// Brokers take turns, and then so do a broker's peers, of whom only the first need be heard. A broker with no
    /// stake signs too, since a verifier counts the stake that it had in an older table.
    fn cosign(&mut self, cx: &mut Context, place: &OwnEntry, enrolled: &Enrolled) -> Option<()> {
        let (settings, tip) = (cx.federation().settings, cx.chain.tip().height);
        let (period, height) = (settings.checkpoint_blocks(), settings.checkpoint_by(tip));
        if self.checkpoint.0 != height {
            self.checkpoint = (height, Said::default());
        }
        let turn =
            stagger(&(enrolled.entry.peer.broker, height), period / 4) + 2 * stagger(&(cx.me.key, height), 4);
        let said = &mut self.checkpoint.1;
        let is_due = height > settings.origin
            && tip.since(height) >= turn
            && said.1 < COSIGNINGS
            && said.may_repeat(tip);
        let secret = cx.me.options.witness.as_ref().filter(|_| is_due)?;
        enrolled.broker.witness.as_ref().filter(|witness| witness.key == secret.key())?;
        let header = cx.chain.header(height)?;
        let signature = secret.sign(&cosigned_digest(cx.federation().id, header.id(), header.brokers));
        said.say(cx, place, Some(Action::Cosign(height, signature)));
        Some(())
    }
}

impl Said {
    fn may_repeat(&self, tip: Height) -> bool {
        self.1 == 0 || tip.since(self.0) >= REPEAT_BLOCKS
    }

    fn say(&mut self, cx: &mut Context, place: &OwnEntry, action: Option<Action>) {
        let tip = cx.chain.tip().height;
        let Some(action) = action else { return self.1 = 0 };
        if !self.may_repeat(tip) {
            return;
        }
        tell(cx, place, action, self.1);
        *self = Self(tip, self.1 + 1);
    }
}

/// Signs `action` and sends it on its way, as it has been `tries` times before.
pub fn tell(cx: &mut Context, place: &OwnEntry, action: Action, tries: u32) {
    let tip = cx.chain.tip().height;
    let nonce = (u128::from(cx.random()) << 64 | u128::from(cx.random())).to_le_bytes();
    let Ok(signed) = Offer::to_act(nonce, tip, action).sign(cx.federation().id, &cx.me.secret) else {
        return;
    };
    // The seat that feeds us has a link to us and to the batchers. It may be lying, so every other try avoids it.
    match place.feeder(cx).filter(|_| tries.is_multiple_of(2) && !cx.chain.is_member(&cx.me.key)) {
        Some(feeder) => cx.out.send(feeder, Message::Relay(signed.transaction().clone())),
        None => submit(cx, signed.transaction().clone()),
    }
}

/// Hands it to any batcher.
fn submit(cx: &mut Context, transaction: Transaction) {
    let (pool, known) = (cx.chain.latest_pool().clone(), cx.chain.tip().height);
    let batcher = cx.pick(pool.batchers_by_stake()).map(|batcher| pool.key(*batcher));
    let transactions = List::first_of([Submission { transaction, insist: false }]);
    cx.out.send_all(batcher, Message::Submit { known, transactions });
}

/// Passes on an enrolled peer's word about itself. The peer then needs no link to a batcher.
///
/// A forgery would slow a batcher's checks of what members send, so the signature is checked first.
pub fn relay(
    cx: &mut Context,
    registry: &proofs::registry::Registry,
    from: PeerKey,
    transaction: Transaction,
) {
    if transaction.signer() == from
        && transaction.action().is_some()
        && registry.find(&from).is_some()
        && SignedTransaction::verify_all(cx.federation().id, vec![transaction.clone()]).is_some()
    {
        submit(cx, transaction);
    }
}
