//! Who keeps each shard. No peer has a say in it.
//!
//! Each block looks at the shards whose keepers it has touched, and at a few others in turn. One that is short of present keepers gets more at once. Otherwise
//! a keeper is added if it would spread the shard over more brokers, or take work from a busier peer, and the
//! keeper that it replaces is let go only once it has said that it holds the shard. A keeper that was
//! drawn by stake is not let go during its tenure, except for another of its own broker's.
//!
//! That word may be a lie, and a keeper that is let go deletes its rows. So no keeper at all is let go unless the
//! archive can rebuild the shard. Until then those that could be spared stay on, and take up no place. From version 3, one
//! that has the rows is then **leaving**: it has no place and no readers, but holds the shard until the archive has every epoch
//! from the snapshot to the one in which it was let go.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::index::ANYONE;
use super::stake_line::owner_of;
use super::{Account, Entry, Keepers, NextRegistry, Peer, Refusal};
use crate::codec::List;
use crate::{BrokerId, Hash, Height, PeerId, Rule, Shard, Shards};

/// Every seat does this while a round waits, so a block looks at only this many shards in turn. After a peer has
/// arrived or many shards have been touched, it looks at more until it has been round them all.
const SHARDS_A_BLOCK: usize = 4;
const SHARDS_IN_A_HURRY: usize = 64;
/// How many brokers' peers are considered for them.
const BROKERS_A_BLOCK: usize = 64;
/// Bounds on the moves that only even the load out: in a block, and to one peer at a time.
const MOVES_A_BLOCK: usize = 16;
const FILLING_MAX: usize = 8;
/// How many points on the line of stake a shard has for each of its places. Their owners are eligible for it.
const POINTS_A_PLACE: u64 = 2;
/// The rest of a shard's list is for keepers that are drawn by stake.
const LISTED_MAX: usize = 192;
/// A broker may have one keeper in a list for every this many places that are free.
const FREE_FOR_EACH: usize = 4;

/// A keeper, or a peer that could be one.
#[derive(Clone, Copy)]
struct Hand {
    id: PeerId,
    broker: BrokerId,
    load: u32,
    filling: usize,
    /// When its tenure in the shard at hand ends, or zero.
    tenure: Height,
    is_anchor: bool,
}

impl Hand {
    /// Whether its broker has no other anchor among `keepers`, and so none of that broker's other peers may replace it.
    fn is_sole_anchor(&self, keepers: &[Self]) -> bool {
        self.is_anchor
            && !keepers.iter().any(|it| it.is_anchor && it.broker == self.broker && it.id != self.id)
    }
}

impl Entry {
    /// A peer that takes shards and never fills them goes to the back of the queue.
    pub(super) fn load(&self) -> u32 {
        self.shards.len() as u32 + u32::from(self.lapses)
    }
}

/// How ill a keeper suits a shard: by how many places its broker has there, then by how little tenure it has,
/// and then by how much it keeps. One that has tenure, and its broker's only place, cannot be spared at all.
fn strain(hand: &Hand, keepers: &[Hand]) -> Option<(usize, Reverse<Height>, u32)> {
    let places = keepers.iter().filter(|other| other.broker == hand.broker).count();
    let can_be_spared = if places > 1 { !hand.is_sole_anchor(keepers) } else { hand.tenure == Height(0) };
    can_be_spared.then_some((places, Reverse(hand.tenure), hand.load))
}

impl NextRegistry<'_> {
    fn hand(&self, id: PeerId, entry: &Entry) -> Hand {
        let (broker, load, filling) = (entry.peer.broker, entry.load(), entry.filling.len());
        Hand { id, broker, load, filling, tenure: Height(0), is_anchor: self.is_shard_anchor(broker, id) }
    }

    fn set_keepers(&mut self, shard: Shard, peers: impl IntoIterator<Item = PeerId>) {
        let peers = List::first_of(peers);
        let tenures = self.registry.rows.keepers.get(shard.0.into()).into_iter().flat_map(|row| &row.tenures);
        let tenures = List::first_of(tenures.copied().filter(|(id, _)| peers.contains(id)));
        let leaving = List::first_of(self.registry.leavers(shard).iter().copied());
        let roll_call = self.registry.rows.keepers.get(shard.0.into()).map(|row| row.roll_call.among(&peers));
        let keepers = Keepers {
            peers,
            tenures,
            changed: self.height,
            leaving,
            roll_call: roll_call.unwrap_or_default(),
        };
        self.registry.rows.keepers.set(shard.0.into(), Some(keepers));
        self.touched.push(shard);
    }

    /// Lets the other keepers of `id`'s shards know that something about it has changed.
    pub(super) fn stir(&mut self, id: PeerId) {
        for shard in self.registry.entry(id).map(|entry| entry.held().to_vec()).unwrap_or_default() {
            self.set_keepers(shard, self.registry.keeper_ids(shard).to_vec());
        }
    }

    pub(super) fn appoint(&mut self, id: PeerId, shard: Shard) {
        let height = self.height;
        self.set_leaving(id, shard, false);
        self.set_keepers(shard, [self.registry.keeper_ids(shard), &[id]].concat());
        _ = self.edit(id, |entry| {
            entry.shards = List::first_of(BTreeSet::from_iter(entry.shards.iter().copied().chain([shard])));
            entry.filling = List::first_of(entry.filling.iter().copied().chain([(shard, height)]));
        });
    }

    pub(super) fn dismiss(&mut self, id: PeerId, shard: Shard) {
        let others: Vec<_> =
            self.registry.keeper_ids(shard).iter().copied().filter(|other| *other != id).collect();
        self.set_keepers(shard, others);
        _ = self.edit(id, |entry| {
            entry.shards = List::first_of(entry.shards.iter().copied().filter(|other| *other != shard));
            entry.filling =
                List::first_of(entry.filling.iter().copied().filter(|(other, _)| *other != shard));
        });
    }

    /// The key of `id` is being revoked or replaced, and its disk may have the only copy of rows that no block wrote.
    /// That goes for a shard that it is filling too, since it may have had that from before.
    pub(super) fn strand_shards(&mut self, id: PeerId) -> Option<()> {
        let Entry { peer, shards, .. } =
            self.registry.entry(id).filter(|_| self.registry.archive().began_with_rows)?;
        let (account, held) =
            (self.account(peer.broker).ok()?, shards.iter().map(|shard| (*shard, peer.key)));
        let stranded = account.stranded.iter().copied().chain(held);
        let stranded = List::first_of(stranded.filter(|(shard, _)| !self.registry.rebuildable().has(*shard)));
        self.put_account(peer.broker, Account { stranded, ..account });
        Some(())
    }

    /// `id` has just been enrolled. No one copies from a peer that is not a keeper, so it gets back what its key stranded.
    pub(super) fn return_stranded_shards(&mut self, id: PeerId) -> Option<()> {
        let &Peer { key, broker, .. } = self.registry.peer(id).filter(|peer| peer.address.is_some())?;
        let account = self.account(broker).ok()?;
        let (own, others): (Vec<_>, Vec<_>) = account.stranded.iter().partition(|(_, holder)| *holder == key);
        self.put_account(broker, Account { stranded: List::first_of(others), ..account });
        for shard in BTreeSet::from_iter(own.into_iter().map(|(shard, _): (Shard, _)| shard)) {
            if !self.registry.rebuildable().has(shard) && self.room(shard)(broker) {
                self.appoint(id, shard);
            }
        }
        Some(())
    }

    pub(super) fn filled(&mut self, id: PeerId, shards: &[Shard]) -> Result<(), Refusal> {
        let (named, entry) = (BTreeSet::from_iter(shards), self.registry.entry(id).ok_or(Refusal::NoSuch)?);
        let (filled, left): (Vec<(Shard, _)>, Vec<_>) =
            entry.filling.iter().partition(|(shard, _)| named.contains(shard));
        if filled.is_empty() {
            return Err(Refusal::Needless);
        }
        // Touched shards are looked at first, so a peer must not be able to name any that it likes.
        for (shard, _) in filled {
            self.touched.push(shard);
            self.begin_tenure(id, shard);
        }
        // It gets its next shards in this same block, so it never seems to have them all before it has.
        self.arrivals.extend(left.is_empty().then_some(id));
        self.edit(id, |entry| (entry.filling, entry.lapses) = (List::first_of(left), 0))
    }

    pub(super) fn reassign(&mut self) {
        let (mut hands, mut moves) = (self.candidates(), MOVES_A_BLOCK);
        for shard in self.shards_to_look_at() {
            let mut keepers = self.thin_out(shard);
            let places = usize::from(self.settings.keepers_per_shard);
            // A move would put out a stand-in, and not the keeper that it was made for, over and over.
            let is_settled = !self.registry.has_silent_keepers(shard);
            while let Some(hand) =
                self.best_for(shard, &keepers, &hands, is_settled && moves > 0 && keepers.len() == places)
            {
                moves -= usize::from(keepers.len() == places);
                self.appoint(hand.id, shard);
                self.note_stand_in(hand.id, shard);
                let hand = Hand { load: hand.load + 1, filling: hand.filling + 1, ..hand };
                if let Some(listed) = hands.iter_mut().find(|other| other.id == hand.id) {
                    *listed = hand;
                }
                keepers.push(hand);
            }
            self.confirm_stand_ins(shard);
        }
    }

    fn shards_to_look_at(&mut self) -> Vec<Shard> {
        let (count, head) = (self.settings.shards.count(), &mut self.registry.rows.head);
        let touched = BTreeSet::from_iter(self.touched.drain(..));
        if !self.arrivals.is_empty() || touched.len() > SHARDS_IN_A_HURRY {
            head.hurried = count as u16;
        }
        let (first, taken) = (
            usize::from(head.next_shard),
            count.min(if head.hurried > 0 { SHARDS_IN_A_HURRY } else { SHARDS_A_BLOCK }),
        );
        (head.next_shard, head.hurried) =
            (((first + taken) % count) as u16, head.hurried.saturating_sub(taken as u16));
        let in_turn = (first..first + taken).map(|turn| Shard((turn % count) as u16));
        let touched: Vec<_> = touched.into_iter().take(SHARDS_IN_A_HURRY).collect();
        touched.iter().copied().chain(in_turn.filter(|shard| !touched.contains(shard))).collect()
    }

    /// Those who have just arrived, and the least busy peers of the next few brokers. A broker that enrols more
    /// peers has no more of them considered.
    fn candidates(&mut self) -> Vec<Hand> {
        let (by_load, head) = (&self.registry.index.by_load, &mut self.registry.rows.head);
        let mut brokers = BTreeSet::new();
        while brokers.len() < BROKERS_A_BLOCK
            && let Some((next, ..)) =
                by_load.get_next(&(head.considered, u32::MAX, ANYONE[1])).or(by_load.get_min())
            && brokers.insert(*next)
        {
            head.considered = *next;
        }
        let each = usize::from(self.settings.keepers_per_shard) / brokers.len().max(1) + 1;
        let idlest =
            |broker| by_load.range((broker, 0, ANYONE[0])..=(broker, u32::MAX, ANYONE[1])).take(each);
        let arrivals = self.arrivals.iter().take(BROKERS_A_BLOCK).copied();
        let ids =
            BTreeSet::from_iter(brokers.into_iter().flat_map(idlest).map(|(.., id)| *id).chain(arrivals));
        let present =
            |id| Some(self.hand(id, self.registry.entry(id).filter(|entry| entry.presence.is_present())?));
        let mut hands: Vec<_> = ids.into_iter().filter_map(present).collect();
        hands.sort_by_cached_key(|hand| Hash::of("keeper", &(self.height, hand.id)));
        hands
    }

    pub(super) fn has_spare_keepers(&self, shard: Shard) -> bool {
        self.registry.full_keepers(shard).count() > self.settings.keepers_per_shard.into()
    }

    /// Lets go of the keepers that `shard` can spare, if it may, and returns the present ones that it cannot.
    fn thin_out(&mut self, shard: Shard) -> Vec<Hand> {
        let (mut full, mut filling, mut absent, mut overdue) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (id, entry) in
            self.registry.keeper_ids(shard).iter().filter_map(|id| Some((*id, self.registry.entry(*id)?)))
        {
            let hand = Hand { tenure: self.registry.tenure(id, shard, self.height), ..self.hand(id, entry) };
            match entry.filling.iter().find(|(other, _)| *other == shard) {
                own if !entry.presence.is_present() => absent.push((own.is_none(), entry.presence, id)),
                _ if self.registry.is_silent(id, shard) => {}
                Some((_, since)) if self.height.since(*since) > self.settings.presence_blocks() => {
                    overdue.push(hand)
                }
                Some(_) => filling.push(hand),
                None => full.push(hand),
            }
        }
        let places = usize::from(self.settings.keepers_per_shard);
        // The absent may come back with their rows, so they stay for as long as no one has replaced them.
        // Those that never filled go first.
        absent.sort_unstable();
        absent.truncate(absent.len().saturating_sub(places.saturating_sub(full.len())));
        let mut spare = Vec::from_iter(absent.into_iter().map(|(.., id)| id));
        // With no one to copy from, a shard comes from the archive, which takes as long as it takes.
        if full.is_empty() {
            filling.append(&mut overdue);
        }
        // So it does if those who claim to hold it all refuse. A drawn keeper may go on trying, but takes up no place.
        overdue.retain(|hand| hand.tenure == Height(0));
        let rank = |full: &[Hand], place: usize| {
            Some((
                self.registry.is_stand_in(full[place].id, shard),
                strain(&full[place], full)?,
                Reverse(place),
            ))
        };
        while full.len() > places
            && let Some((.., Reverse(worst))) = (0..full.len()).filter_map(|place| rank(&full, place)).max()
        {
            spare.push(full.remove(worst).id);
        }
        if self.registry.vault(shard).is_some_and(|vault| vault.can_rebuild) {
            for Hand { id, .. } in overdue {
                spare.push(id);
                _ = self.edit(id, |entry| entry.lapses = entry.lapses.saturating_add(1));
            }
            spare.into_iter().for_each(|id| self.let_go(id, shard));
            for (id, since) in self.registry.leavers(shard).to_vec() {
                if self.registry.entry(id).is_none() || self.is_archived_through(shard, since) {
                    self.set_leaving(id, shard, false);
                }
            }
        }
        [full, filling].concat()
    }

    /// One that has the rows stays a keeper while there is no room for it among those that are leaving.
    fn let_go(&mut self, id: PeerId, shard: Shard) {
        if self.protocol().has(Rule::LastCopiesStay)
            && self.registry.full_keepers(shard).any(|(full, _)| full == id)
        {
            if self.registry.leavers(shard).len() == usize::from(u8::MAX) {
                return;
            }
            self.set_leaving(id, shard, true);
        }
        self.dismiss(id, shard);
    }

    fn set_leaving(&mut self, id: PeerId, shard: Shard, is_leaving: bool) {
        let is_news = |row: &&Keepers| row.leaving.iter().any(|(other, _)| *other == id) != is_leaving;
        let Some(row) = self.registry.rows.keepers.get(shard.0.into()).filter(is_news) else { return };
        let others = row.leaving.iter().copied().filter(|(other, _)| *other != id);
        let leaving = List::first_of(others.chain(is_leaving.then_some((id, self.height))));
        let row = Keepers { leaving, changed: self.height, ..row.clone() };
        self.registry.rows.keepers.set(shard.0.into(), Some(row));
        _ = self.edit(id, |entry| {
            let others = entry.leaving.iter().copied().filter(|other| *other != shard);
            entry.leaving = List::first_of(BTreeSet::from_iter(others.chain(is_leaving.then_some(shard))));
        });
    }

    /// The candidate that `shard` should gain, if it is short, or if it `may_move` and would be better off.
    fn best_for(&self, shard: Shard, keepers: &[Hand], hands: &[Hand], may_move: bool) -> Option<Hand> {
        let (listed, is_short) =
            (self.registry.keeper_ids(shard), keepers.len() < self.settings.keepers_per_shard.into());
        if !(is_short || may_move) || listed.len() == usize::from(u8::MAX) {
            return None;
        }
        // Each broker's places here, and the load of its busiest keeper that its other peers may replace.
        let mut brokers = BTreeMap::<BrokerId, (usize, u32)>::new();
        for keeper in keepers {
            let (places, load) = brokers.entry(keeper.broker).or_default();
            let stays = keeper.tenure > Height(0) || keeper.is_sole_anchor(keepers);
            (*places, *load) = (*places + 1, if stays { *load } else { keeper.load.max(*load) });
        }
        // An anchor with its broker's only place makes way for another broker, as any keeper does.
        let is_alone = |it: &&Hand| it.is_anchor && it.tenure == Height(0) && brokers[&it.broker].0 == 1;
        let alone = keepers.iter().filter(is_alone).map(|it| (1, it.load));
        let worst = brokers.values().copied().chain(alone).max().unwrap_or_default();
        // A place that is empty, or is some broker's second, can be had without taking any broker's last.
        let is_open = is_short || worst.0 > 1;
        let eligible = LazyCell::new(|| self.eligible(shard));
        let idlest = |broker: &BrokerId| {
            let id = self.registry.present_of(*broker).find(|id| !listed.contains(id))?;
            Some(self.hand(id, self.registry.entry(id)?))
        };
        let invited = is_open.then(|| eligible.iter().filter_map(idlest)).into_iter().flatten();
        let has_room = LazyCell::new(|| self.room(shard));
        let is_anchored = |broker| keepers.iter().any(|it| it.is_anchor && it.broker == broker);
        // Until a broker has an anchor here, each of its peers only stands for its idlest anchor.
        let or_anchor = |hand: Hand| {
            let anchors = self.shard_anchors(hand.broker);
            if anchors.is_empty() || is_anchored(hand.broker) {
                return Some(hand);
            }
            let free = anchors.into_iter().filter(|id| !listed.contains(id));
            let free = free.filter_map(|id| Some(self.hand(id, self.registry.entry(id)?)));
            free.min_by_key(|it| (it.load, it.id)).or(is_short.then_some(hand))
        };
        let candidates = hands.iter().copied().chain(invited).chain(keepers.iter().copied());
        let suited = candidates.filter_map(or_anchor).filter_map(|hand| {
            let (places, load) = brokers.get(&hand.broker).copied().unwrap_or_default();
            let strain = (places + 1, hand.load + 1);
            let is_owed = places > 0 && hand.is_anchor && !is_anchored(hand.broker);
            let is_better = hand.filling < FILLING_MAX && (is_owed || strain < worst.max((places + 1, load)));
            if !(is_short || is_better) || listed.contains(&hand.id) || !has_room(hand.broker) {
                return None;
            }
            let is_eligible = places > 0 || eligible.contains(&hand.broker);
            (is_open || is_eligible).then_some(((!is_owed, places, !is_eligible, hand.load), hand))
        });
        suited.min_by_key(|(rank, _)| *rank).map(|(_, hand)| hand)
    }

    /// Whether a broker may have one more keeper listed. While none is let go, a broker that keeps changing its peers
    /// must use up only its own room.
    fn room(&self, shard: Shard) -> impl Fn(BrokerId) -> bool + use<> {
        let (listed, mut counts) = (self.registry.keeper_ids(shard), BTreeMap::<_, usize>::new());
        listed
            .iter()
            .filter_map(|id| self.registry.peer(*id))
            .for_each(|peer| *counts.entry(peer.broker).or_default() += 1);
        let is_roomy = listed.len() <= self.settings.keepers_per_shard.into()
            || self.registry.vault(shard).is_some_and(|vault| vault.can_rebuild)
                && self.registry.leavers(shard).len() < u8::MAX.into();
        let free = LISTED_MAX.saturating_sub(listed.len());
        move |broker| is_roomy || FREE_FOR_EACH * counts.get(&broker).unwrap_or(&0) < free
    }

    /// The brokers that come first for `shard`'s places, and alone may take another broker's last place by having an
    /// idler peer. Idle peers cost nothing to enrol, so these are the owners of fixed points on the line of stake.
    fn eligible(&self, shard: Shard) -> BTreeSet<BrokerId> {
        let line = self.stakes(false);
        let points = POINTS_A_PLACE * u64::from(self.settings.keepers_per_shard);
        let owner = |part: u64| {
            let total = line.last()?.0;
            let within = Hash::of("eligible", &(shard, part)).number() % total;
            Some(owner_of(line, (part * total + within) / points))
        };
        (0..points).filter_map(owner).collect()
    }
}

/// Fills each shard's first places with the peers that keep least. A broker gets a second place in a shard only
/// once every broker has had a first, so enrolling many peers buys it nothing.
pub fn first(peers: &[Peer], shards: Shards, places: usize) -> Vec<List<PeerId, 255>> {
    let reachable = (0..).map(PeerId).zip(peers).filter(|(_, peer)| peer.address.is_some());
    let mut queue: BTreeSet<_> =
        reachable.map(|(id, peer)| (0, Hash::of("keeper", &id), id, peer.broker)).collect();
    let fill = |shard: Shard| {
        let mut chosen = Vec::new();
        let mut placed = HashMap::<BrokerId, usize>::new();
        for turn in 0..places {
            let free = queue.iter().filter(|(.., broker)| {
                let count = placed.entry(*broker).or_default();
                let has_a_turn = *count == turn;
                *count += usize::from(has_a_turn);
                has_a_turn
            });
            let picked: Vec<_> = free.take(places - chosen.len()).copied().collect();
            picked.iter().for_each(|candidate| _ = queue.remove(candidate));
            chosen.extend(picked);
        }
        let requeued = |&(load, _, id, broker)| (load + 1, Hash::of("keeper", &(id, shard)), id, broker);
        queue.extend(chosen.iter().map(requeued));
        List::first_of(chosen.iter().map(|(_, _, id, _)| *id))
    };
    shards.all().map(fill).collect()
}
