//! This peer's own place in the registry: its entry, its broker, and who else keeps its shards.
//!
//! A member of the pool reads that from its own state. Anyone else holds only those rows, proved, and asks for
//! them again when the seat that feeds it says that they have changed, and once an epoch to see how the archive stands.
//! An older place never replaces a newer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use proofs::registry::{EpochSet, Health, Presence, Rebuildable, Registry, RegistryProof, Topic};
use proofs::settings::Settings;
use proofs::{BrokerId, Contact, Hash, Height, PeerId, PeerKey, Rule, Shard, Shards};

use super::Context;
use crate::archive;
use crate::keeper;
use crate::ledger::State;
use crate::runtime::{Effect, Enrolled, Tick, ms};
use crate::wire::keeper::FRONT_KEEPERS;
use crate::wire::{AskId, Message, Query};

pub const PLACE_ASK: AskId = AskId(3);
const ASK_AGAIN: Duration = ms(400);
/// A registry this far behind the tip is not believed.
pub const STALE_BLOCKS: u64 = 8;
/// No one feeds a peer that counts as absent, so one that goes unfed for this long asks how it stands.
const UNFED_BLOCKS: u64 = 4;
/// A feed that is further than this from the tip is dropped.
const FEED_BLOCKS: u64 = 32;

#[derive(Default)]
pub struct OwnEntry {
    pub enrolled: Option<Arc<Enrolled>>,
    /// Whether clients ask this peer first for one of its shards.
    pub is_front: bool,
    /// The height at which this peer saw that a roll call waits for its heartbeat, while one does.
    pub called_at: Option<Height>,
    /// As of the last registry that was read.
    pub archive: Health,
    pub safe_epochs: EpochSet,
    pub closed_at: Option<Height>,
    /// The last proof of this place, with its height. It is all that a peer outside the pool can show of where members are.
    pub proof: Option<(Height, RegistryProof)>,
    /// The height of the last registry that was read, and of the last change to the place by then.
    as_of: Height,
    changed: Height,
    /// A block that was made after this peer started, once one is known.
    fresh: Option<Height>,
    /// Whether the place was read at that block or later.
    is_fresh: bool,
    /// Whether it was read from the whole registry.
    is_whole: bool,
    /// The shards that this peer should not give up though they are not its own, as the last whole registry had them.
    precarious: Vec<(Shard, Vec<Contact>)>,
    /// The last assignment, with leave to free other shards. It waits for this broker's account to show a standby voter.
    if_standby: Option<(BrokerId, keeper::Input)>,
    /// Who fed us last, with which block, and when it said that the place had last changed.
    feeder: Option<(PeerKey, Height, Height)>,
    feeds: BTreeSet<(Height, PeerKey)>,
    wanted: Option<Topic>,
    asked: Option<PeerKey>,
    /// An answer that waits for its header.
    offered: Option<(Height, RegistryProof)>,
    ask_at: Tick,
    tries: u32,
    /// How many registries running have lacked this peer.
    omissions: u32,
    /// The state whose keepers' addresses a member has learned, and the next pool by then.
    learned: Option<(Height, Option<Hash>)>,
}

/// The log lets laptops displace a regular voter from a shard, so that voter stays on as a keeper of its own accord.
fn precarious(registry: &Registry, me: PeerId, shards: Shards) -> Vec<(Shard, Vec<Contact>)> {
    if !registry.is_regular_voter(me) {
        return Vec::new();
    }
    let precarious = shards.all().filter(|shard| registry.is_precarious(*shard));
    precarious.map(|shard| (shard, registry.holders(shard).collect())).collect()
}

impl OwnEntry {
    /// That cannot be proved, so nothing is done about it but to tell the operator.
    pub fn seems_revoked(&self) -> bool {
        self.omissions >= 4
    }

    pub fn overdue_epochs(&self, settings: Settings) -> u32 {
        archive::overdue_epochs(settings, &self.safe_epochs, self.as_of)
    }

    /// Whether the archive may have fallen behind, or caught up, since the registry was read. Each peer has its own moment
    /// in the period, so that thousands do not ask at once.
    fn is_due(&self, cx: &Context) -> bool {
        let period = archive::grace_blocks(cx.federation().settings);
        let moment = u64::from(cx.me.key.0[0]) * period / 256;
        let lap = |height: Height| (height.0 + moment) / period;
        lap(self.as_of) < lap(cx.chain.tip().height)
    }

    pub fn fed(&mut self, cx: &mut Context, from: PeerKey, height: Height, changed: Height) {
        // After a feed that was missed, the next is ahead of the tip. It still shows that we are being fed.
        if height <= cx.chain.tip().height.plus(FEED_BLOCKS) && cx.chain.is_member(&from) {
            let is_overtaken = |(_, newest, _)| height < newest && newest <= cx.chain.tip().height;
            if !self.feeder.is_some_and(is_overtaken) {
                cx.chain.feeder = Some(from);
                self.feeder = Some((from, height, changed.min(height)));
            }
        }
    }

    /// Whether a feed is worth passing to the keepers. The node waits for room there, so no one may fill that at will.
    pub fn is_news(&mut self, cx: &Context, from: PeerKey, height: Height) -> bool {
        let tip = cx.chain.tip().height;
        self.feeds = self.feeds.split_off(&(tip.minus(FEED_BLOCKS), PeerKey([0; 32])));
        tip.0.abs_diff(height.0) <= FEED_BLOCKS
            && cx.chain.is_member(&from)
            && self.feeds.insert((height, from))
    }

    /// Whether the place that we hold is no older than a change at that height.
    pub fn knows_of(&self, changed: Height) -> bool {
        self.enrolled.is_some() && changed <= self.as_of
    }

    /// A member that this peer has a link to already.
    pub fn feeder(&self, cx: &Context) -> Option<PeerKey> {
        self.feeder
            .filter(|(_, height, _)| cx.chain.tip().height.since(*height) <= UNFED_BLOCKS)
            .map(|(key, ..)| key)
    }

    pub fn receive(&mut self, from: PeerKey, height: Height, registry_proof: RegistryProof) {
        if self.asked.take_if(|asked| *asked == from).is_some() {
            self.offered = Some((height, registry_proof));
        }
    }

    /// `state` is the seat's, if it has one that is fresh.
    pub fn advance(&mut self, cx: &mut Context, state: Option<&State>, fresh: Option<Height>) {
        let is_news = std::mem::replace(&mut self.fresh, fresh) != fresh;
        if let Some(state) = state {
            if is_news || self.learned.is_none_or(|(height, _)| height != state.id.height) {
                self.learn_keepers(cx, state);
                self.read(cx, &state.registry, state.id.height, true);
            }
            return;
        }
        let tip = cx.chain.tip().height;
        if let Some((height, registry_proof)) = self.offered.take_if(|(height, _)| *height <= tip)
            && let Some(header) = cx.chain.header(height).filter(|_| tip.since(height) <= STALE_BLOCKS)
            && let Some(topic) = self.wanted
            && let Ok(registry) = registry_proof.clone().check(&header, topic)
        {
            match topic {
                Topic::Account(_) => self.read_account(cx, &registry),
                _ => {
                    if height >= self.as_of && registry.find(&cx.me.key).is_some() {
                        self.proof = Some((height, registry_proof));
                    }
                    self.read(cx, &registry, height, false)
                }
            };
        }
        let feeder = self.feeder(cx);
        let is_current = match self.feeder.filter(|_| feeder.is_some()) {
            Some((.., changed)) => changed <= self.as_of,
            None => tip.since(self.as_of) <= UNFED_BLOCKS,
        };
        let has_place = self.enrolled.is_some()
            && is_current
            && !self.is_due(cx)
            && (self.is_fresh || fresh.is_none_or(|fresh| tip < fresh));
        let account = self.if_standby.as_ref().map(|(broker, _)| Topic::Account(*broker));
        let wanted = if has_place { account } else { Some(Topic::Place(cx.me.key)) };
        if std::mem::replace(&mut self.wanted, wanted) != wanted {
            self.tries = 0;
        }
        if let Some(topic) = wanted
            && !cx.chain.is_joining
            && (self.tries == 0 || cx.is_time(self.ask_at))
        {
            self.asked = feeder.filter(|_| self.tries == 0).or(Some(cx.some_member().key));
            self.ask_at = cx.wake_by(cx.now.tick + ASK_AGAIN * (1 + self.tries / 8).min(25));
            self.tries += 1;
            cx.out.send_all(
                self.asked,
                Message::Ask { id: PLACE_ASK, known: tip, query: Query::Registry(topic) },
            );
        }
    }

    /// A fold is too large for a link to take from a stranger. A roster may bring an old address back, so each
    /// new one is followed by all of them.
    fn learn_keepers(&mut self, cx: &mut Context, state: &State) {
        let next_pool = state.header().next_pool;
        let since = self.learned.replace((state.id.height, next_pool)).filter(|(_, old)| *old == next_pool);
        let contacts =
            state.registry.keepers_changed_from(since.map_or(Height(0), |(height, _)| height.next()));
        contacts.for_each(|contact| cx.out.push(Effect::Learn(contact)));
    }

    fn read_account(&mut self, cx: &mut Context, registry: &Registry) -> Option<()> {
        let (broker, assigned) = self.if_standby.take()?;
        registry.is_standby(broker, self.enrolled.as_ref()?.id).then(|| cx.out.push(Effect::Keeper(assigned)))
    }

    fn read(&mut self, cx: &mut Context, registry: &Registry, height: Height, is_whole: bool) -> Option<()> {
        let found = (height >= self.as_of).then(|| registry.find(&cx.me.key))?;
        self.omissions = if found.is_some() { 0 } else { self.omissions.saturating_add(1) };
        let (id, peer) = found?;
        let (entry, broker) = (registry.entry(id)?, registry.broker(peer.broker)?);
        let changed = registry.place_changed(entry);
        (self.as_of, self.archive, self.safe_epochs) =
            (height, registry.archive(), registry.safe_epochs().clone());
        self.closed_at = registry.closed_at();
        let is_fresh = self.fresh.is_some_and(|fresh| height >= fresh);
        let was_whole = std::mem::replace(&mut self.is_whole, is_whole);
        let is_same = std::mem::replace(&mut self.is_fresh, is_fresh) == is_fresh
            && (was_whole || !is_whole)
            && self.enrolled.as_ref().is_some_and(|old| old.broker == *broker)
            && changed == self.changed;
        if is_same {
            return None;
        }
        self.called_at = registry.is_called(id).then(|| self.called_at.unwrap_or(height));
        (self.changed, self.enrolled) =
            (changed, Some(Arc::new(Enrolled { id, entry: entry.clone(), broker: broker.clone() })));
        // A newcomer gets its first shards with its first heartbeat, and must not claim to serve before then.
        if entry.presence != Presence::Never {
            let with_holders = |shard: &Shard| (*shard, Vec::from_iter(registry.holders(*shard)));
            let [shards, leaving] =
                [&entry.shards, &entry.leaving].map(|it| Vec::from_iter(it.iter().map(with_holders)));
            let mut fronts = shards.iter().flat_map(|(_, keepers)| keepers.iter().take(FRONT_KEEPERS));
            self.is_front = fronts.any(|keeper| keeper.key == cx.me.key);
            let mut met = BTreeSet::new();
            let fellows =
                shards.iter().flat_map(|(_, keepers)| keepers).filter(|fellow| met.insert(fellow.key));
            fellows.for_each(|fellow| cx.out.push(Effect::Learn(fellow.clone())));
            let is_current = is_fresh && entry.presence.is_present();
            if is_whole {
                self.precarious = precarious(registry, id, cx.federation().settings.shards);
            }
            self.precarious
                .retain(|(shard, _)| !entry.shards.contains(shard) && !entry.leaving.contains(shard));
            let assigned = |rebuildable| keeper::Input::Assigned {
                me: id,
                shards: shards.clone(),
                precarious: [&self.precarious[..], &leaving].concat(),
                is_current,
                rebuildable,
            };
            // Only the whole registry tells a regular voter which shards are precarious, so without that it frees none.
            // A proof of place does not say which kind of voter this is.
            let may_free = is_whole || peer.voter.is_none();
            let freeing = || assigned(registry.rebuildable().clone());
            cx.out.push(Effect::Keeper(if may_free { freeing() } else { assigned(Rebuildable::default()) }));
            // Version 1 has no standby voters, and its release cannot be asked for an account.
            let may_be_standby = cx.chain.tip().protocol.has(Rule::StandbyVoters);
            self.if_standby = (is_current && !may_free && may_be_standby).then(|| (peer.broker, freeing()));
        }
        Some(())
    }
}
