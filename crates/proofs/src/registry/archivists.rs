//! Who holds each vault's places, and when they are replaced. No peer has a say in it.
//!
//! A bundle is safe once 134 places hold it, which leaves 68 honest ones of the 50 that are needed. A holder is
//! never let go before its heirs have all that it had, even if it has been revoked. Repair waits until 30 places
//! are weak: most absences end before that, and each stripe is then rebuilt once for all 30. But a revoked peer
//! is not coming back, so where each archivist has many places it is replaced at once.

use std::collections::{BTreeMap, BTreeSet};

use super::vault::{PANEL, POSTS_MAX};
use super::{Draft, Duty, Health, Orders, Post, Refusal, Renewal, Report, Vault, panel};
use crate::bundle::Bundle;
use crate::codec::List;
use crate::committee::{QUORUM, SEATS, Seats};
use crate::pieces::PIECES_NEEDED;
use crate::table::Table;
use crate::{BrokerId, Epoch, Hash, Header, Height, Leaf, PeerId, Shard};

const WEAK_PLACES_MAX: usize = 30;
/// This many have ten places each on average, which is enough to share the cost of rebuilding a stripe.
const FEW_ARCHIVISTS_MAX: usize = 20;
/// What this many places say that they hold can be had, even if 66 of them lie.
const PLACES_ENOUGH: usize = PIECES_NEEDED + SEATS - QUORUM;
const LAPSES_MAX: u8 = 3;
const VAULTS_A_BLOCK_MAX: u64 = 16;
/// A snapshot is renewed after as many epochs as there are vaults, and no fewer than this.
const RENEWAL_EPOCHS_MIN: u64 = 32;
/// While blocks are larger than this, only one snapshot is under way at a time.
const LIGHT_LOAD_BYTES: u32 = 16 << 10;

/// The brokers on a line, each with where its stake ends.
pub(super) type Line = Vec<(u64, BrokerId)>;

/// The broker whose stake covers `point`, which must be on the line.
pub(super) fn owner_of(line: &Line, point: u64) -> BrokerId {
    line[line.partition_point(|(end, _)| *end <= point)].1
}

fn places<'a>(posts: impl IntoIterator<Item = &'a Post>) -> Seats {
    let mut places = Seats::default();
    posts.into_iter().for_each(|post| places |= post.places);
    places
}

impl Post {
    fn has_failed(&self) -> bool {
        usize::from(self.faults.0) > PANEL / 2
    }

    fn is_whole(&self, vault: &Vault) -> bool {
        self.epochs.lacking(0..vault.safe).next().is_none() && (self.has_snapshot || vault.snapshot.is_none())
    }
}

impl Renewal {
    fn new(keeper: PeerId, since: Height) -> Self {
        Self { keeper, since, digest: None, missed: Seats::default() }
    }
}

impl Vault {
    fn is_filled(&self) -> bool {
        self.safe > 0 || self.snapshot.is_some()
    }

    fn edit_posts(&mut self, edit: impl FnMut(&mut Post)) {
        let mut posts = std::mem::take(&mut self.posts).into_vec();
        posts.iter_mut().for_each(edit);
        self.posts = List::first_of(posts);
    }
}

impl Draft<'_> {
    pub(super) fn hear_report(&mut self, id: PeerId, number: Shard, report: &Report) -> Result<(), Refusal> {
        let was = self.registry.vault(number).ok_or(Refusal::NoSuch)?;
        // Copying a vault costs far more than sending a report does.
        if was.peers().all(|peer| peer != id) {
            return Err(Refusal::Needless);
        }
        let mut vault = was.clone();
        let own = places(was.posts.iter().filter(|post| post.peer == id && !post.is_relieved));
        match *report {
            Report::Held { post: since, ref epochs, ref snapshots } => vault.edit_posts(|post| {
                if (post.peer, post.since) == (id, since) {
                    let before = post.clone();
                    post.epochs = post.epochs.with(epochs, was.epochs());
                    post.has_snapshot |= was.snapshot.is_some_and(|(at, _)| snapshots.contains(&at));
                    post.has_renewal |= was
                        .renewal
                        .is_some_and(|next| next.digest.is_some() && snapshots.contains(&next.since));
                    post.stalled.take_if(|_| {
                        (&post.epochs, post.has_snapshot) != (&before.epochs, before.has_snapshot)
                    });
                }
            }),
            Report::Snapshot(since, digest) => {
                let asked = Renewal::new(id, since);
                vault.renewal.as_mut().filter(|next| **next == asked).ok_or(Refusal::Needless)?.digest =
                    Some(digest);
            }
            Report::Missed(since) => {
                let made = vault.renewal.as_mut().filter(|next| next.since == since && next.digest.is_some());
                made.ok_or(Refusal::Needless)?.missed |= own;
            }
            Report::Faults(since, faulty) => {
                let (_, heard) =
                    vault.audit.as_mut().filter(|(at, _)| *at == since).ok_or(Refusal::Needless)?;
                let own: Seats =
                    (own & panel(since)).iter().filter(|place| !heard.contains(*place)).collect();
                *heard |= own;
                vault.edit_posts(|post| {
                    if !post.is_relieved && (post.places & faulty).count() > 0 {
                        post.faults.0 += own.count() as u8;
                    }
                });
            }
        }
        if vault == *was {
            return Err(Refusal::Needless);
        }
        let is_news = matches!(report, Report::Snapshot(..));
        let called = vault.peers().filter(|_| is_news).collect();
        self.file(number, vault, called);
        self.reported.insert(number);
        Ok(())
    }

    /// `id` is being revoked. Its pieces prove themselves, so there is no harm in asking it for them.
    pub(super) fn keep_address(&mut self, id: PeerId) -> Option<()> {
        let entry = self.registry.entry(id)?;
        let contact = entry.peer.contact()?;
        for Duty { vault: number, .. } in entry.duties.clone() {
            let mut vault = self.registry.vault(number)?.clone();
            vault.revoked = List::first_of(vault.revoked.into_iter().chain([(id, contact.clone())]));
            self.file(number, vault, BTreeSet::new());
        }
        Some(())
    }

    /// Files the epoch that `last` closed, if it did, and looks at a few vaults in turn.
    pub(super) fn tend_archive(&mut self, last: &Leaf) {
        let (settings, epoch) = (self.settings, last.header.epoch);
        let (count, mut grown) = (settings.shards.count() as u64, None);
        if epoch == Epoch(0) {
            self.open_archive(&last.header);
        } else if last.header.height == settings.closing(epoch) {
            self.begin_audit(epoch);
            grown = Some(Bundle::Epoch(epoch).vault(settings.shards));
        }
        let each = count.div_ceil(settings.epoch_blocks).min(VAULTS_A_BLOCK_MAX);
        let turn = (0..each).map(|nth| Shard(((self.height.0 % count * each + nth) % count) as u16));
        let mut has_changed = false;
        for number in BTreeSet::from_iter(turn.chain(grown).chain(std::mem::take(&mut self.reported))) {
            let closing = (grown == Some(number)).then(|| last.id().root);
            has_changed |= self.tend(number, closing, &last.header).is_some();
        }
        if has_changed {
            self.sum_up();
        }
    }

    fn open_archive(&mut self, genesis: &Header) {
        let busy = self.registry.rows.vaults.iter().flat_map(|(_, vault)| vault.peers());
        BTreeSet::from_iter(busy)
            .into_iter()
            .for_each(|id| _ = self.edit(id, |entry| entry.duties = List::default()));
        let (rows, shards) = (&mut self.registry.rows, self.settings.shards);
        rows.vaults = shards.all().map(|_| Vault::default()).collect();
        rows.head.archive =
            Health { began_with_rows: genesis.table != Table::empty(shards).root(), ..Health::default() };
    }

    /// One vault is audited in each epoch.
    fn begin_audit(&mut self, epoch: Epoch) -> Option<()> {
        let filled: Vec<_> =
            self.registry.rows.vaults.iter().filter(|(_, vault)| vault.is_filled()).collect();
        let (number, vault) = filled[(epoch.0 as usize + filled.len() / 2).checked_rem(filled.len())?];
        let (mut vault, panel) =
            (Vault { audit: Some((self.height, Seats::default())), ..vault.clone() }, panel(self.height));
        vault.edit_posts(|post| post.faults = (0, post.has_failed()));
        let called = vault
            .posts
            .iter()
            .filter(|post| (post.places & panel).count() > 0)
            .map(|post| post.peer)
            .collect();
        self.file(Shard(number as u16), vault, called);
        Some(())
    }

    /// Returns something if the vault has changed.
    fn tend(&mut self, number: Shard, closing: Option<Hash>, last: &Header) -> Option<()> {
        let was = self.registry.vault(number)?;
        let mut vault = was.clone();
        vault.epochs = List::first_of(was.epochs.iter().copied().chain(closing));
        // One audit may have come while it was restarting.
        let is_up = |post: &Post| self.is_present(post.peer) && !(post.has_failed() && post.faults.1);
        let up: BTreeSet<_> =
            was.posts.iter().filter(|post| is_up(post)).map(|post| (post.peer, post.since)).collect();
        let is_up = |post: &Post| up.contains(&(post.peer, post.since));

        self.promote(&mut vault, &is_up);
        self.renew(number, &mut vault, last);
        self.dismiss_relieved(&mut vault, &is_up);
        self.note_stalls(&mut vault, &is_up);
        if vault.epochs() > 0 || vault.snapshots().next().is_some() {
            self.repair(number, &mut vault, &is_up, last);
        }
        let sound =
            vault.posts.iter().filter(|post| vault.is_filled() && is_up(post) && post.is_whole(&vault));
        vault.sound = places(sound).count() as u8;
        if vault == *was {
            return None;
        }

        // Only those who have something to fetch or to free are called, since each call costs an excerpt.
        let has_news = closing.is_some() || vault.snapshots().ne(was.snapshots());
        let standing = |vault: &Vault| {
            let posts = vault.posts.iter().map(|post| (post.peer, post.since, post.is_relieved));
            BTreeSet::from_iter(posts.chain(vault.renewal.map(|next| (next.keeper, next.since, true))))
        };
        let moved = &standing(was) ^ &standing(&vault);
        let called = moved.into_iter().map(|(id, ..)| id).chain(vault.peers().filter(|_| has_news)).collect();
        self.file(number, vault, called);
        Some(())
    }

    fn is_present(&self, id: PeerId) -> bool {
        self.registry.entry(id).is_some_and(|entry| entry.presence.is_present())
    }

    fn promote(&self, vault: &mut Vault, is_up: &impl Fn(&Post) -> bool) {
        let holding = |vault: &Vault, holds: &dyn Fn(&Post) -> bool| {
            places(vault.posts.iter().filter(|post| is_up(post) && holds(post)))
        };
        while holding(vault, &|post| post.epochs.has(vault.safe)).is_quorum() {
            vault.safe += 1;
        }
        let Some(Renewal { keeper, since, digest, missed }) = vault.renewal else { return };
        // A place on the panel says that it holds a snapshot only once it has rebuilt and checked all of it.
        let held = holding(vault, &|post| post.has_renewal);
        let is_safe = held.is_quorum() && (held & panel(since)).count() > PANEL / 2;
        if is_safe {
            vault.snapshot = digest.map(|digest| (since, digest));
            vault.edit_posts(|post| post.has_snapshot = post.has_renewal);
        }
        // The log cannot tell a large shard from a lying keeper, so each try gets longer than the last. But the
        // archivists can tell when nothing comes, and liars alone are too few to say so.
        let has_lapsed = missed.iter().filter(|place| !held.contains(*place)).count() > SEATS - QUORUM
            || self.height.since(since)
                > self.settings.archive_patience() << (2 * vault.lapses.min(LAPSES_MAX));
        vault.lapses = if is_safe { 0 } else { vault.lapses.wrapping_add(has_lapsed.into()) };
        if is_safe || has_lapsed || digest.is_none() && !self.is_present(keeper) {
            vault.renewal = None;
            vault.edit_posts(|post| post.has_renewal = false);
        }
    }

    /// Rows that no block wrote are asked for first, as soon as the federation has found its feet.
    fn renew(&self, shard: Shard, vault: &mut Vault, last: &Header) {
        let (settings, health) = (self.settings, self.registry.archive());
        let count = settings.shards.count() as u64;
        let (from, epochs) = match vault.snapshot {
            None if health.began_with_rows => (settings.closing(Epoch(0)), 2),
            newest => {
                (newest.map_or(settings.closing(Epoch(0)), |(at, _)| at), count.max(RENEWAL_EPOCHS_MIN))
            }
        };
        let at_once = if last.load <= LIGHT_LOAD_BYTES { (count / 64).max(2) } else { 1 };
        let is_due = self.height.since(from) > epochs * settings.epoch_blocks;
        if is_due && vault.renewal.is_none() && u64::from(health.renewals) < at_once {
            let is_ready = |id: &&PeerId| {
                let entry = self.registry.entry(**id).filter(|entry| entry.presence.is_present());
                entry.is_some_and(|entry| entry.filling.iter().all(|(other, _)| *other != shard))
            };
            // They take turns, so that one who withholds it is not asked again before all the others.
            let mut ready = Vec::from_iter(self.registry.keeper_ids(shard).iter().filter(is_ready));
            ready.sort_by_cached_key(|id| Hash::of("snapshot's keeper", &(shard, vault.snapshot, id)));
            let keeper = ready.iter().cycle().nth(vault.lapses.into());
            vault.renewal = keeper.map(|&&keeper| Renewal::new(keeper, self.height));
        }
    }

    fn dismiss_relieved(&self, vault: &mut Vault, is_up: &impl Fn(&Post) -> bool) {
        let is_needed = |old: &&Post| {
            let is_heir = |post: &&Post| {
                let has_all = post.epochs.has_all(&old.epochs) && (post.has_snapshot || !old.has_snapshot);
                !post.is_relieved && is_up(post) && has_all
            };
            !old.is_relieved
                || (old.epochs != Orders::default() || old.has_snapshot)
                    && places(vault.posts.iter().filter(is_heir)) & old.places != old.places
        };
        vault.posts = List::first_of(vault.posts.iter().filter(is_needed).cloned());
        let has_post = |(id, _): &&(PeerId, _)| vault.posts.iter().any(|post| post.peer == *id);
        vault.revoked = List::first_of(vault.revoked.iter().filter(has_post).cloned());
    }

    /// No one is blamed for lacking what too few others have to give, or liars would inherit a vault that has had a loss.
    fn note_stalls(&self, vault: &mut Vault, is_up: &impl Fn(&Post) -> bool) {
        let up = Vec::from_iter(vault.posts.iter().filter(|post| is_up(post)).cloned());
        let holding = |order| places(up.iter().filter(|post| post.epochs.has(order))).count();
        let has_snapshot = places(up.iter().filter(|post| post.has_snapshot)).count() >= PLACES_ENOUGH;
        // The next epoch can also be had from its seats.
        let (safe, mut can_be_had) =
            (vault.safe, BTreeMap::from([(vault.safe, holding(vault.safe) >= PIECES_NEEDED)]));
        vault.edit_posts(|post| {
            let oldest = post.epochs.lacking(0..safe).take(1);
            let is_behind = (oldest.chain(post.epochs.lacking(safe.saturating_sub(1)..safe + 1)))
                .any(|order| *can_be_had.entry(order).or_insert_with(|| holding(order) >= PLACES_ENOUGH))
                || has_snapshot && !post.has_snapshot;
            post.stalled = is_behind.then(|| post.stalled.unwrap_or(self.height));
        });
    }

    fn repair(&self, number: Shard, vault: &mut Vault, is_up: &impl Fn(&Post) -> bool, last: &Header) {
        let is_weak = |post: &Post| {
            !is_up(post)
                || post
                    .stalled
                    .is_some_and(|since| self.height.since(since) > self.settings.archive_patience())
        };
        let serving = || vault.posts.iter().filter(|post| !post.is_relieved);
        let must_repair = SEATS - places(serving().filter(|post| !is_weak(post))).count() >= WEAK_PLACES_MAX;
        let are_few = BTreeSet::from_iter(serving().map(|post| post.peer)).len() <= FEW_ARCHIVISTS_MAX;
        let mut stake = None;
        let is_spent = |post: &&Post| {
            must_repair && is_weak(post)
                || are_few && self.registry.entry(post.peer).is_none()
                || self.is_overloaded(post.peer, &mut stake)
        };
        let spent = BTreeSet::from_iter(serving().filter(is_spent).map(|post| (post.peer, post.since)));
        let is_spent = |post: &Post| spent.contains(&(post.peer, post.since));
        let taken = places(serving().filter(|post| !is_spent(post)));
        let vacant: Vec<_> = (0..SEATS).filter(|place| !taken.contains(*place)).collect();
        if vacant.is_empty() || vault.posts.len() + vacant.len() > POSTS_MAX {
            return;
        }
        let shunned = BTreeSet::from_iter(spent.iter().map(|(id, _)| *id));
        let Some(heirs) = self.draw_heirs(number, &vacant, &shunned, last) else { return };
        vault.edit_posts(|post| post.is_relieved |= is_spent(post));
        let (has_snapshot, has_renewal, is_relieved, faults, stalled) = Default::default();
        let since = self.height;
        let post = |(peer, places)| Post {
            peer,
            since,
            places,
            epochs: Orders::default(),
            has_snapshot,
            has_renewal,
            is_relieved,
            faults,
            stalled,
        };
        vault.posts = List::first_of(vault.posts.iter().cloned().chain(heirs.into_iter().map(post)));
    }

    /// Whether a peer has over twice its share of all the places, as the first peers do once others have joined.
    fn is_overloaded(&self, id: PeerId, total_stake: &mut Option<u64>) -> bool {
        const SPARE_PLACES: u64 = 8;
        let Some(entry) = self.registry.entry(id) else { return false };
        let load: u64 = entry.duties.iter().map(|duty| u64::from(duty.places)).sum();
        load > SPARE_PLACES && {
            let total =
                *total_stake.get_or_insert_with(|| self.stakes(true).last().map_or(0, |(end, _)| *end));
            let stake = self.registry.broker(entry.peer.broker).map_or(0, |broker| broker.stake);
            let peers = self.registry.present_of(entry.peer.broker).count() as u128;
            let all = (self.settings.shards.count() * SEATS) as u128;
            u128::from(load - SPARE_PLACES) * u128::from(total) * peers > 2 * all * u128::from(stake)
        }
    }

    pub(super) fn stakes(&self, only_present: bool) -> Line {
        let counts = |id| !only_present || self.registry.present_of(id).next().is_some();
        let brokers = self.registry.brokers().filter(|(id, broker)| broker.stake > 0 && counts(*id));
        let lay = |end: &mut u64, (id, broker): (_, &super::Broker)| {
            *end += u64::from(broker.stake);
            Some((*end, id))
        };
        brokers.scan(0, lay).collect()
    }

    /// A place goes back to the same point on the line of stake each time. Were it drawn afresh, liars who never
    /// leave would in the end have them all. Only if that broker has no one else is another drawn.
    fn draw_heirs(
        &self,
        vault: Shard,
        vacant: &[usize],
        shunned: &BTreeSet<PeerId>,
        last: &Header,
    ) -> Option<BTreeMap<PeerId, Seats>> {
        const TRIES_MAX: u8 = 32;
        let (whole, present, mut heirs) =
            (self.stakes(false), self.stakes(true), BTreeMap::<_, Seats>::new());
        let (total, total_present) = (whole.last()?.0, present.last()?.0);
        for &place in vacant {
            let lot = |what, turn: u8| Hash::of(what, &(last.lot, vault, place as u8, turn)).number();
            let part = ((place + usize::from(vault.0)) % SEATS) as u64;
            let own =
                (part * total + Hash::of("place", &(vault, place as u8)).number() % total) / SEATS as u64;
            let others =
                (0..TRIES_MAX).map(|turn| owner_of(&present, lot("archive stake", turn) % total_present));
            let heir = [owner_of(&whole, own)].into_iter().chain(others).find_map(|broker| {
                let peers: Vec<_> =
                    self.registry.present_of(broker).filter(|id| !shunned.contains(id)).collect();
                Some(peers[(lot("archive peer", 0) as usize).checked_rem(peers.len())?])
            })?;
            *heirs.entry(heir).or_default() |= Seats::from_iter([place]);
        }
        Some(heirs)
    }

    /// Stores a vault, and notes in the entries of the `called` that they should look at it.
    fn file(&mut self, number: Shard, vault: Vault, called: BTreeSet<PeerId>) {
        for id in called {
            let own = places(vault.posts.iter().filter(|post| post.peer == id && !post.is_relieved));
            let duty = Duty { vault: number, places: own.count() as u8, called: self.height.0 as u32 };
            let duty = vault.peers().any(|other| other == id).then_some(duty);
            _ = self.edit(id, |entry| {
                entry.duties = List::first_of(
                    entry.duties.iter().copied().filter(|old| old.vault != number).chain(duty),
                );
            });
        }
        let had_renewal = self.registry.vault(number).is_some_and(|old| old.renewal.is_some());
        let renewals = &mut self.registry.rows.head.archive.renewals;
        *renewals = (*renewals + u16::from(vault.renewal.is_some())).saturating_sub(had_renewal.into());
        self.registry.rows.vaults.set(number.0.into(), Some(vault));
    }

    fn sum_up(&mut self) {
        let registry = &self.registry;
        let mut health = Health { weakest: None, repairing: 0, snapshots: 0, ..registry.archive() };
        while registry.is_safe(health.archived.next(), self.settings.shards) {
            health.archived = health.archived.next();
        }
        for (_, vault) in registry.rows.vaults.iter().filter(|(_, vault)| vault.is_filled()) {
            health.weakest = Some(health.weakest.map_or(vault.sound, |weakest| weakest.min(vault.sound)));
            health.repairing += u16::from(usize::from(vault.sound) + WEAK_PLACES_MAX <= SEATS);
            health.snapshots += u16::from(vault.snapshot.is_some());
        }
        self.registry.rows.head.archive = health;
    }
}
