//! A vault as the registry had it at one height, and whom that says to ask.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use proofs::bundle::{Catalog, Manifest};
use proofs::pieces::PIECES_NEEDED;
use proofs::pool::Pool;
use proofs::registry::{Assignment, AssignmentId, Bundle, Registry, Topic, Vault};
use proofs::seats::{SEATS, Seats};
use proofs::{Contact, Epoch, Hash, Height, PeerId, PeerKey, Shard, Shards};

use super::pre_recovery::{given_up, has_pre_recovery_volumes};
use crate::Stored;
use crate::storage::archive::Volume;
use crate::wire::Answer;

#[derive(Debug)]
pub struct View {
    pub height: Height,
    pub vault: Vault,
    pub(super) number: Shard,
    pub(super) shards: Shards,
    /// With whether each is present.
    pub(super) contacts: BTreeMap<PeerId, (Contact, bool)>,
    /// Those who may have pieces from before a recovery on their old disks.
    pub(super) survivors: Vec<Contact>,
}

/// A peer that may have pieces of a stripe, and how many.
pub type Source = (Contact, usize);

/// A draining assignment whose word the log awaits from this peer.
pub struct Forerunner {
    pub id: AssignmentId,
    pub places: Seats,
    /// Its pieces may be with any of these.
    pub keys: Vec<PeerKey>,
}

impl View {
    /// How many members and headers may be on their way to a verifier that walks, unless one epoch has more.
    pub const ROWS_AHEAD_MAX: usize = 512;
    /// Each manifest takes one query, and those are spread over the archivists.
    const MANIFESTS_AHEAD_MAX: usize = 32;

    /// `registry` must show the vault's archivists.
    pub fn of(registry: &Registry, height: Height, number: Shard, shards: Shards) -> Option<Self> {
        let vault = registry.vault(number)?.clone();
        let contact = |id| {
            let entry = registry.entry(id)?;
            Some((id, (entry.peer.contact()?, entry.presence.is_present())))
        };
        let revoked = vault.revoked.iter().map(|(id, contact)| (*id, (contact.clone(), false)));
        let contacts = vault.peers().filter_map(contact).chain(revoked).collect();
        let survivors = vault.elders.iter().filter_map(|id| registry.peer(*id)?.contact()).collect();
        Some(Self { height, vault, number, shards, contacts, survivors })
    }

    /// This vault as if all that it had were `snapshot`, which is from before a recovery.
    pub(super) fn with_pre_recovery(&self, snapshot: (Height, Hash), members: Vec<Contact>) -> Self {
        let mut vault = Vault::default();
        vault.snapshot = Some(snapshot);
        let others =
            members.into_iter().filter(|member| self.survivors.iter().all(|it| it.key != member.key));
        let survivors = self.survivors.iter().cloned().chain(others).collect();
        Self { vault, contacts: BTreeMap::new(), survivors, ..*self }
    }

    /// How many epochs' manifests a verifier asks for at once, if they are like that of `pool`'s epoch. Where epochs are
    /// small and quick, one that waited for each in turn would hardly gain on the log.
    pub fn manifests_at_once(pool: &Pool) -> usize {
        let rows = pool.members().len() + pool.federation().settings.epoch_blocks as usize;
        (Self::ROWS_AHEAD_MAX / rows).clamp(1, Self::MANIFESTS_AHEAD_MAX)
    }

    /// The vault that has `epoch`, by a member's answer about [`Self::topic`]. A verifier that is far behind cannot
    /// check that, so it must check what the archivists send against a header of its own.
    pub fn unproved(epoch: Epoch, shards: Shards, answer: Answer) -> Option<Self> {
        let Answer::Registry(height, registry_proof) = answer else { return None };
        Self::of(&registry_proof.into_registry(), height, Bundle::Epoch(epoch).vault(shards), shards)
    }

    /// The digest of `epoch` and its archivists.
    pub fn whereabouts(&self, epoch: Epoch, start: usize) -> Option<(Hash, Vec<Contact>)> {
        let bundle = Bundle::Epoch(epoch);
        Some((
            self.digest(bundle)?,
            self.archivists(bundle, start).into_iter().map(|(peer, _)| peer).collect(),
        ))
    }

    /// The rows of the registry that say who has `epoch`.
    pub fn topic(epoch: Epoch, shards: Shards) -> Topic {
        Topic::Archivists(Bundle::Epoch(epoch).vault(shards))
    }

    pub fn digest(&self, bundle: Bundle) -> Option<Hash> {
        self.vault.digest(bundle, self.shards)
    }

    pub fn is_safe(&self, bundle: Bundle) -> bool {
        self.vault.is_safe(bundle, self.shards)
    }

    pub(super) fn holds(&self, assignment: &Assignment, bundle: Bundle) -> bool {
        self.vault.holds(assignment, bundle, self.shards)
    }

    /// Whether `key` is an archivist or an elder of this vault, and has not been revoked.
    pub fn is_enrolled(&self, key: PeerKey) -> bool {
        let is_revoked = |id: &PeerId| self.vault.revoked.iter().any(|(other, _)| other == id);
        self.contacts.iter().any(|(id, (contact, _))| contact.key == key && !is_revoked(id))
            || self.survivors.iter().any(|elder| elder.key == key)
    }

    pub(super) fn present(&self, id: PeerId) -> Option<&Contact> {
        self.contacts.get(&id).filter(|(_, is_present)| *is_present).map(|(contact, _)| contact)
    }

    /// The assignments that `id` is to fill.
    pub(super) fn assignments_of(&self, id: PeerId) -> impl Iterator<Item = &Assignment> {
        self.vault
            .assignments
            .iter()
            .filter(move |assignment| assignment.peer == id && assignment.is_filling())
    }

    /// The draining assignments whose word the log awaits from `id`.
    pub(super) fn forerunners(&self, id: PeerId) -> Vec<Forerunner> {
        let is_awaited = |old: &&Assignment| {
            self.assignments_of(id).any(|own| self.vault.former.unheard(own, old).count() > 0)
        };
        let forerunner = |old: &Assignment| {
            let contacts =
                self.contacts.get(&old.peer).map(|(contact, _)| contact).into_iter().chain(&old.former);
            let keys = Vec::from_iter(contacts.map(|contact| contact.key));
            (!keys.is_empty()).then_some(Forerunner { id: old.id(), places: old.places, keys })
        };
        self.vault.assignments.iter().filter(is_awaited).filter_map(forerunner).collect()
    }

    /// The assignments whose word `id` must make good. The log still counts on one that has begun draining, and it may
    /// return. One that was left with former keys is another disk's.
    pub(super) fn answered_by(&self, id: PeerId) -> impl Iterator<Item = &Assignment> {
        self.vault
            .assignments
            .iter()
            .filter(move |assignment| assignment.peer == id && assignment.former.is_none())
    }

    /// Those of them that should have `bundle`. One that is not filling needs only what it has reported.
    pub(super) fn owing(&self, id: PeerId, bundle: Bundle) -> impl Iterator<Item = &Assignment> {
        self.answered_by(id).filter(move |assignment| self.owes(assignment, bundle))
    }

    pub(super) fn owes(&self, assignment: &Assignment, bundle: Bundle) -> bool {
        assignment.is_filling() || self.holds(assignment, bundle)
    }

    /// Whether `id` has the assignment that was given at `since`, or this record is too old to say.
    pub(super) fn may_have_assignment(&self, id: PeerId, since: Height) -> bool {
        since > self.height
            || self
                .vault
                .assignments
                .iter()
                .any(|assignment| (assignment.peer, assignment.since) == (id, since))
    }

    /// The numbers under which `key` has assignments here. A key that was revoked or replaced gets a new one if it is enrolled
    /// again.
    pub(super) fn ids_of(&self, key: PeerKey) -> impl Iterator<Item = PeerId> {
        let known = self.contacts.iter().map(|(id, (contact, _))| (id, contact));
        let revoked = self.vault.revoked.iter().map(|(id, contact)| (id, contact));
        let replaced = self
            .vault
            .assignments
            .iter()
            .filter_map(|assignment| Some((&assignment.peer, assignment.former.as_ref()?)));
        known.chain(revoked).chain(replaced).filter(move |(_, contact)| contact.key == key).map(|(id, _)| *id)
    }

    /// Whether `id` must keep `volume`. Nothing is freed on the word of a record that is older than it.
    pub(super) fn needs(&self, id: PeerId, volume: &Volume) -> bool {
        // After a restart the record may be from before a renewal had its digest, and the pieces from after.
        let renewal = self.vault.renewal.map(|renewal| renewal.since);
        match volume.bundle {
            Bundle::Snapshot(_, since) if since > self.height || Some(since) == renewal => true,
            bundle @ Bundle::Snapshot(..) if self.digest(bundle).is_none() => false,
            _ => !volume.has_remnants() && self.may_have_assignment(id, volume.assignment),
        }
    }

    /// Whether `volume` may have what no assignment does, and so is kept though its own assignment is gone.
    pub(super) fn is_scarce(&self, volume: &Volume) -> bool {
        self.vault.is_scarce(volume.bundle, self.shards)
    }

    /// The assignments whose word counts, with their holders.
    pub fn serving(&self) -> impl Iterator<Item = (&Contact, &Assignment)> {
        let counted = self
            .vault
            .assignments
            .iter()
            .filter(|assignment| !assignment.is_draining && assignment.counted.count() > 0);
        counted.filter_map(|assignment| Some((self.present(assignment.peer)?, assignment)))
    }

    /// The assignments that were given to `key`, though it may have been revoked or replaced since.
    fn given_to(&self, key: PeerKey) -> impl Iterator<Item = &Assignment> {
        self.vault.assignments.iter().filter(move |assignment| {
            let holder = assignment.former.as_ref().or_else(|| Some(&self.contacts.get(&assignment.peer)?.0));
            holder.is_some_and(|holder| holder.key == key)
        })
    }

    /// The pre-recovery epochs that are scarce or have a block that was given up, and of which the peer with `key` may
    /// have something. The newest comes first.
    pub fn to_hand_over(&self, stored: &Stored, key: PeerKey) -> Vec<(Bundle, RangeInclusive<Height>)> {
        let has_old_disk = stored.block_store.has_unopened() || !stored.block_store.retired().is_empty();
        let may_have_some = has_old_disk
            || has_pre_recovery_volumes(stored, self.number)
            || self.given_to(key).next().is_some();
        let is_wanted =
            |bundle| self.vault.is_scarce(bundle, self.shards) || !given_up(stored, bundle).is_empty();
        let scarce = |order| match self.vault.epoch(self.number, order, self.shards) {
            bundle @ Bundle::PreRecovery(number) if may_have_some && is_wanted(bundle) => {
                Some((bundle, stored.former.heights(number)?))
            }
            _ => None,
        };
        (0..self.vault.former.count).rev().filter_map(scarce).collect()
    }

    /// Whether the log shows that an assignment of `key`'s has repaired the block at `height`.
    pub fn has_reported(&self, stored: &Stored, key: PeerKey, height: Height) -> bool {
        let Some(bundle) = stored.former.with(height).map(Bundle::PreRecovery) else { return false };
        let mut partial_repairers = self.given_to(key).filter(|assignment| !self.holds(assignment, bundle));
        partial_repairers.any(|assignment| {
            self.vault.former.lacked_by(assignment).is_some_and(|lacks| lacks.excludes(height))
        })
    }

    /// The vault's archivists, starting anywhere, with the likeliest first. Each has this many pieces of an item.
    pub fn archivists(&self, bundle: Bundle, start: usize) -> Vec<Source> {
        let mut peers = BTreeMap::<PeerId, (bool, usize)>::new();
        for assignment in &self.vault.assignments {
            let (holds, places) = peers.entry(assignment.peer).or_default();
            *holds |= self.holds(assignment, bundle);
            *places += assignment.places.count();
        }
        let mut peers = Vec::from_iter(peers);
        let first = start % peers.len().max(1);
        peers.rotate_left(first);
        peers.sort_by_key(|(id, (holds, _))| (self.present(*id).is_none(), !holds));
        let source = |(id, (_, places)): (_, (_, usize))| {
            Some((self.contacts.get(&id)?.0.clone(), places.min(PIECES_NEEDED)))
        };
        let former = |assignment: &Assignment| {
            Some((assignment.former.clone()?, assignment.places.count().min(PIECES_NEEDED)))
        };
        let is_from_before = matches!(bundle, Bundle::PreRecovery(_)) || self.vault.assignments.is_empty();
        let count = if is_from_before { self.survivors.len() } else { 0 };
        let survivor = |nth: usize| {
            (self.survivors[(start % count + nth) % count].clone(), SEATS.div_ceil(count).min(PIECES_NEEDED))
        };
        let posted =
            peers.into_iter().filter_map(source).chain(self.vault.assignments.iter().filter_map(former));
        // Most of these have stopped, so they come last.
        let departed = self.vault.former.departed.iter().filter(|_| is_from_before);
        posted.chain((0..count).map(survivor)).chain(departed.map(|(_, peer)| (peer.clone(), 1))).collect()
    }

    /// The keeper that made `bundle`, if that is a snapshot and is still new.
    pub(super) fn maker(&self, bundle: Bundle) -> Option<Contact> {
        let renewal =
            self.vault.renewal.filter(|renewal| bundle == Bundle::Snapshot(self.number, renewal.since))?;
        Some(self.contacts.get(&renewal.keeper)?.0.clone())
    }

    /// Everyone who may have pieces of `items`: the archivists, and those whom they had the pieces from.
    pub fn sources(
        &self,
        catalog: &Catalog,
        items: &Range<u32>,
        is_filed: bool,
        start: usize,
    ) -> Vec<Source> {
        let bundle = catalog.bundle();
        let archivists =
            self.archivists(bundle, start).into_iter().map(|(peer, each)| (peer, each * items.len()));
        let maker = self.maker(bundle).map(|keeper| (keeper, PIECES_NEEDED * items.len()));
        let origins = seats(catalog, items, start).into_iter().chain(maker);
        let mut all: Vec<_> =
            if is_filed { archivists.chain(origins).collect() } else { origins.chain(archivists).collect() };
        let mut met = BTreeSet::new();
        all.retain(|(peer, _)| met.insert(peer.key));
        all
    }
}

/// Those who held the seats for some blocks, crew by crew, so that any first few have as much of one block as of another.
fn seats(catalog: &Catalog, items: &Range<u32>, start: usize) -> Vec<Source> {
    let (Some(pool), Manifest::Epoch { blocks, .. }) = (catalog.pool(), catalog.contents()) else {
        return Vec::new();
    };
    let blocks = &blocks[items.start as usize..items.end as usize];
    let committees: Vec<_> = blocks.iter().map(|(header, ..)| pool.committee(header.round)).collect();
    let (mut order, mut pieces) = (Vec::new(), vec![0; pool.members().len()]);
    for seat in (0..SEATS).map(|turn| (start % SEATS + turn) % SEATS) {
        for holder in committees.iter().map(|committee| committee.holders()[seat]) {
            let count = &mut pieces[usize::from(holder.0)];
            order.extend((*count == 0).then_some(holder));
            *count += 1;
        }
    }
    order.into_iter().map(|id| (pool.member(id).contact.clone(), pieces[usize::from(id.0)])).collect()
}

#[cfg(test)]
mod tests {
    use proofs::registry::Renewal;

    use super::*;

    /// A peer that replays the log after a restart sees every one of these records with the pieces already on its disk.
    #[test]
    fn a_snapshot_is_kept_by_every_record_up_to_the_one_that_replaces_it() {
        let (me, number, since) = (PeerId(0), Shard(0), Height(100));
        let volume = Volume { vault: number, bundle: Bundle::Snapshot(number, since), assignment: Height(5) };
        let is_kept = |height, renewal, snapshot| {
            let mut vault = Vault::default();
            (vault.renewal, vault.snapshot) = (renewal, snapshot);
            let (shards, contacts) = (Shards::new(1).unwrap(), BTreeMap::new());
            View { height: Height(height), vault, number, shards, contacts, survivors: Vec::new() }
                .needs(me, &volume)
        };
        let renewal = |digest| Some(Renewal { keeper: PeerId(1), since, digest, missed: Default::default() });
        assert!(is_kept(99, None, None));
        assert!(is_kept(100, renewal(None), None));
        assert!(is_kept(110, renewal(Some(Hash::ZERO)), None));
        assert!(!is_kept(400, None, Some((Height(300), Hash::ZERO))));
    }
}
