//! The log's record of the archive: who holds which pieces of what.
//!
//! Bundles are filed in a fixed number of vaults, and it is vaults that have archivists, so the record grows by one
//! hash an epoch. A vault has 200 places, and the holder of place `p` keeps piece `p` of everything in it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};

use super::bundle::Bundle;
use super::{EpochSet, Lacks, Missing, Registry};
use crate::codec::List;
use crate::seats::{QUORUM, SEATS, Seats};
use crate::version::extended;
use crate::{BrokerId, Contact, Epoch, Hash, Height, PeerId, PeerKey, Shard, Shards};

pub(super) const ASSIGNMENTS_MAX: usize = 4 * SEATS;
/// Audits are made by a panel of this many places, of which most must agree.
pub(super) const PANEL: usize = 20;

pub(super) const WEAK_PLACES_MAX: usize = 30;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vault {
    /// Those that are not draining share out the places between them.
    pub assignments: List<Assignment, ASSIGNMENTS_MAX>,
    /// The broker that each place belongs to.
    pub(super) owners: List<BrokerId, SEATS>,
    /// Where to find those holders that have been revoked, and so have no entry. Their successors may need them.
    pub revoked: List<(PeerId, Contact), ASSIGNMENTS_MAX>,
    /// The digests of its epochs, oldest first.
    pub(super) epochs: List<Hash, { (1 << 24) - 1 }>,
    /// Those of them that are from before a recovery. They come first, and count as safe, so that one which was lost
    /// holds up no other.
    pub former: PreRecovery,
    /// Those who had a part in those, or in the shard's old snapshot, here or before the recovery. They are listed until
    /// the vault needs neither.
    pub elders: Elders,
    /// A quorum of places has held the epoch before this, and the earlier ones that are `saved`.
    pub safe: u32,
    /// Those are all of them, unless one was passed over because it seems to be lost.
    pub(super) saved: EpochSet,
    /// The newest snapshot that a quorum has held, and found to be right.
    pub snapshot: Option<(Height, Hash)>,
    pub renewal: Option<Renewal>,
    /// How many renewals running have not been finished in time.
    pub(super) lapses: u8,
    /// The broker whose keeper was last asked for the next snapshot.
    pub(super) asked: Option<BrokerId>,
    /// Whether its renewal is one of the few that other shards' wait for.
    pub(super) has_turn: bool,
    /// When the last audit began, and which of its panel have reported.
    pub audit: Option<(Height, Seats)>,
    /// How many places hold all that is safe, with a holder who is present and has not failed its audits.
    pub(super) sound: u8,
    /// Whether too few of those would be left without one peer's disk.
    pub(super) is_fragile: bool,
    /// Whether a quorum still holds the snapshot, so that the shard's keepers may be let go.
    pub can_rebuild: bool,
}

/// A vault's epochs from before a recovery. If there are none, it is encoded as their count alone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PreRecovery {
    pub count: u32,
    /// The least that each assignment has said that it lacks of them.
    pub(super) partly_repaired: ByAssignment<Lacks>,
    /// For each draining assignment, the places whose present holders have heard from it that it has none of what they
    /// lack.
    pub(super) disclaimed: ByAssignment<Seats>,
    /// Where to find the holders and elders whose keys have been revoked or replaced, until these epochs are taken over.
    pub departed: List<(BrokerId, Contact), ASSIGNMENTS_MAX>,
}

/// An assignment's peer, and the height at which it was given.
pub type AssignmentId = (PeerId, Height);

pub(super) type Elders = List<PeerId, { 2 * ASSIGNMENTS_MAX }>;

/// In the order of the assignments' ids.
type ByAssignment<T> = List<(AssignmentId, T), ASSIGNMENTS_MAX>;

fn line_of<'a, T>(lines: &'a ByAssignment<T>, assignment: &Assignment) -> Option<&'a T> {
    Some(&lines[lines.binary_search_by_key(&assignment.id(), |(id, _)| *id).ok()?].1)
}

fn set_line<T>(lines: &mut ByAssignment<T>, assignment: &Assignment, line: T) {
    let all = std::mem::take(lines).into_iter().chain([(assignment.id(), line)]);
    *lines = List::first_of(BTreeMap::from_iter(all));
}

impl BorshSerialize for PreRecovery {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        let lines = (&self.partly_repaired, &self.disclaimed, &self.departed);
        if self.count == 0 { Ok(()) } else { lines.serialize(writer) }
    }
}

impl BorshDeserialize for PreRecovery {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        let (partly_repaired, disclaimed, departed) =
            if count == 0 { Default::default() } else { BorshDeserialize::deserialize_reader(reader)? };
        Ok(Self { count, partly_repaired, disclaimed, departed })
    }
}

impl PreRecovery {
    /// What `assignment` lacks of them, once it has sought every block.
    pub fn lacked_by(&self, assignment: &Assignment) -> Option<&Lacks> {
        static NOTHING: LazyLock<Lacks> = LazyLock::new(|| Missing::default().summary());
        if self.are_held_by(assignment) { Some(&NOTHING) } else { line_of(&self.partly_repaired, assignment) }
    }

    pub(super) fn are_held_by(&self, assignment: &Assignment) -> bool {
        assignment.epochs.lacking(0..self.count).next().is_none()
    }

    /// Whether `successor` has sought every block of them, and has each that `old` has said that it does.
    pub(super) fn lacks_no_more(&self, successor: &Assignment, old: &Assignment) -> bool {
        self.lacked_by(successor)
            .is_some_and(|own| self.lacked_by(old).is_none_or(|said| own.is_within(said)))
    }

    /// The places of `assignment`, if it serves and the draining `old` may have a block that it has not reported and
    /// `assignment` lacks.
    pub fn unheard(&self, assignment: &Assignment, old: &Assignment) -> Seats {
        if assignment.is_draining
            || !old.is_draining
            || self.lacked_by(assignment).is_some_and(|lacks| lacks.count == 0)
        {
            return Seats::default();
        }
        without(assignment.places, line_of(&self.disclaimed, old).copied().unwrap_or_default())
    }

    /// Those of them that `successor` has from `old`.
    pub(super) fn unsettled(&self, successor: &Assignment, old: &Assignment) -> Seats {
        let shared = successor.places & old.places;
        if shared.count() > 0 { shared & self.unheard(successor, old) } else { shared }
    }

    /// Whether it is news that `assignment` has no more than these `lacks`.
    pub fn is_news(&self, assignment: &Assignment, lacks: &Lacks) -> bool {
        self.lacked_by(assignment).is_none_or(|said| lacks.count < said.count)
    }

    pub(super) fn receive(&mut self, assignment: &Assignment, lacks: &Lacks) {
        if self.is_news(assignment, lacks) {
            set_line(&mut self.partly_repaired, assignment, lacks.clone());
        }
    }

    /// `old` has told `assignment` that it has none of what `assignment` lacks.
    pub(super) fn settle(&mut self, assignment: &Assignment, old: &Assignment) {
        let settled = self.unheard(assignment, old);
        if settled.count() > 0 {
            let all = places(line_of(&self.disclaimed, old).copied().into_iter().chain([settled]));
            set_line(&mut self.disclaimed, old, all);
        }
    }

    /// The `moved` places have other successors, who must ask for themselves.
    pub(super) fn unsettle(&mut self, moved: Seats) {
        self.disclaimed = List::first_of(self.disclaimed.iter().map(|(id, all)| (*id, without(*all, moved))));
    }

    pub(super) fn forget_all_but(&mut self, assignments: &[Assignment]) {
        let is_kept = |id: &AssignmentId| assignments.iter().any(|assignment| assignment.id() == *id);
        self.partly_repaired =
            List::first_of(self.partly_repaired.iter().filter(|(id, _)| is_kept(id)).cloned());
        let is_draining = |id: &AssignmentId| {
            assignments.iter().any(|assignment| assignment.id() == *id && assignment.is_draining)
        };
        self.disclaimed = List::first_of(self.disclaimed.iter().filter(|(id, _)| is_draining(id)).copied());
    }
}

/// The places that one peer was given at once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub peer: PeerId,
    pub broker: BrokerId,
    pub since: Height,
    pub places: Seats,
    /// Those of its places for which its word counts: its broker owns them, or stands in for an owner that is absent.
    pub counted: Seats,
    pub epochs: EpochSet,
    pub has_snapshot: bool,
    pub has_renewal: bool,
    /// Its places have gone to others. It keeps what it has until they have it too.
    pub is_draining: bool,
    /// It was set to drain for being weak, so it goes on filling, and may get its places back.
    pub(super) may_return: bool,
    /// Who was given it, if its peer has had new keys since. The pieces may be with that one alone.
    pub former: Option<Contact>,
    /// How many of the last audit's panel it failed, and whether it failed most of the one before.
    pub(super) faults: (u8, bool),
    /// Since when it has lacked something, and made no progress.
    pub(super) stalled: Option<Height>,
    /// The epochs that it had reported before it failed two audits running, and whether it had the snapshot. That word counts
    /// for nothing, but it may be true, so the holder is not let go until others have as much. Version 2 doubts none.
    pub(super) doubted: (EpochSet, bool),
}

extended! {
    Assignment {
        peer, broker, since, places, counted, epochs, has_snapshot, has_renewal, is_draining, may_return, former, faults,
        stalled,
    } + { doubted }
}

/// A snapshot that one of the shard's keepers has been asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    pub keeper: PeerId,
    pub since: Height,
    pub digest: Option<Hash>,
    /// The places that have sought it in vain.
    pub missed: Seats,
}

/// What a peer tells the log about a vault.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Report {
    /// All of the pieces for the assignment that it got at that height have been checked, and are on its disk.
    Held { assignment: Height, epochs: EpochSet, snapshots: List<Height, 2> },
    /// From the keeper that was asked for the snapshot at that height: the digest of its contents.
    Snapshot(Height, Hash),
    /// From the panel of the audit that began at that height: the places that could not show a piece.
    Faults(Height, Seats),
    /// From an archivist that has long been given nothing of the snapshot that was asked for at that height.
    Missed(Height),
    /// Every block of the pre-recovery epochs has been sought for the assignment that it got at that height, and what
    /// could be had is on its disk. The holders of the draining assignments in `disclaimed` have answered that they
    /// have none of the rest.
    PartlyRepaired { assignment: Height, lacks: Lacks, disclaimed: List<AssignmentId, 16> },
}

/// How the whole archive stands. Every registry proof shows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Health {
    /// Every epoch up to this one is safe, so its seats may drop their pieces.
    pub archived: Epoch,
    /// The fewest sound places in a vault that has anything safe. It takes 50 to read one.
    pub weakest: Option<u8>,
    pub repairing: u16,
    /// How many vaults the loss of one peer's disk would end.
    pub fragile: u16,
    pub snapshots: u16,
    pub(super) renewals: u16,
    /// Whether there are rows that no block wrote.
    pub began_with_rows: bool,
}

impl Health {
    /// Whether a quorum of sound places holds a snapshot of each shard.
    pub fn has_every_snapshot(&self, shards: Shards) -> bool {
        usize::from(self.snapshots) == shards.count()
            && self.weakest.is_some_and(|it| usize::from(it) >= QUORUM)
    }
}

/// The shards whose vaults can rebuild them, a bit for each. Every registry proof shows it, since a keeper frees no
/// others.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rebuildable(List<u8, { Shards::COUNT_MAX / 8 }>);

impl Rebuildable {
    pub fn has(&self, shard: Shard) -> bool {
        self.0.get(usize::from(shard.0 / 8)).is_some_and(|byte| byte >> (shard.0 % 8) & 1 == 1)
    }
}

impl FromIterator<Shard> for Rebuildable {
    fn from_iter<T: IntoIterator<Item = Shard>>(shards: T) -> Self {
        let mut bytes = Vec::new();
        for Shard(shard) in shards {
            bytes.resize(bytes.len().max(usize::from(shard / 8) + 1), 0);
            bytes[usize::from(shard / 8)] |= 1 << (shard % 8);
        }
        Self(List::first_of(bytes))
    }
}

/// The places that make the audit that began at `since`. Most of them must hold a snapshot that was asked for then.
pub fn panel(since: Height) -> Seats {
    let step = SEATS / PANEL;
    (Hash::of("panel", &since).number() as usize % step..SEATS).step_by(step).collect()
}

pub(super) fn places(each: impl IntoIterator<Item = Seats>) -> Seats {
    let mut places = Seats::default();
    each.into_iter().for_each(|some| places |= some);
    places
}

pub(super) fn without(all: Seats, some: Seats) -> Seats {
    all.iter().filter(|place| !some.contains(*place)).collect()
}

impl Assignment {
    pub(super) fn new(peer: PeerId, broker: BrokerId, since: Height, places: Seats) -> Self {
        let (counted, epochs, has_snapshot, has_renewal, is_draining, may_return, former, faults, stalled) =
            Default::default();
        Self {
            peer,
            broker,
            since,
            places,
            counted,
            epochs,
            has_snapshot,
            has_renewal,
            is_draining,
            may_return,
            former,
            faults,
            stalled,
            doubted: Default::default(),
        }
    }

    pub fn id(&self) -> AssignmentId {
        (self.peer, self.since)
    }

    /// Whether its peer is to fetch what it lacks.
    pub fn is_filling(&self) -> bool {
        !self.is_draining || self.may_return
    }

    /// Whether it has failed the present audit, or the one before.
    pub fn has_failed_lately(&self) -> bool {
        self.has_failed() || self.faults.1
    }

    pub(super) fn has_failed(&self) -> bool {
        usize::from(self.faults.0) > PANEL / 2
    }

    /// One audit may have come while it was restarting.
    pub(super) fn has_failed_twice(&self) -> bool {
        self.has_failed() && self.faults.1
    }

    /// Sets its reports aside, so that it holds only what it reports again.
    pub(super) fn doubt(&mut self) {
        self.doubted = self.at_most();
        (self.epochs, self.has_snapshot, self.has_renewal) = Default::default();
    }

    /// The epochs that it has ever reported, and whether it may have the snapshot.
    pub(super) fn at_most(&self) -> (EpochSet, bool) {
        let (epochs, has_snapshot) = &self.doubted;
        (self.epochs.with(epochs, u32::MAX), self.has_snapshot || *has_snapshot)
    }

    /// Whether it holds all that `old` may.
    pub(super) fn has_all_of(&self, old: &Self) -> bool {
        let (epochs, has_snapshot) = &old.doubted;
        self.epochs.has_all(&old.epochs)
            && self.epochs.has_all(epochs)
            && (self.has_snapshot || !(old.has_snapshot || *has_snapshot))
    }

    pub(super) fn is_whole(&self, vault: &Vault) -> bool {
        self.is_whole_from(0, vault)
    }

    /// Whether it holds all that is safe, but for the epochs before the one of order `first`.
    fn is_whole_from(&self, first: u32, vault: &Vault) -> bool {
        self.epochs.lacking(first..vault.safe).next().is_none()
            && (self.has_snapshot || vault.snapshot.is_none())
    }

    /// How many bundles it has said that it holds.
    pub(super) fn holdings(&self) -> usize {
        let (epochs, has_snapshot) = self.at_most();
        let epochs = epochs.stretches(0..u32::MAX, true).into_iter().map(|stretch| stretch.len());
        epochs.sum::<usize>() + usize::from(has_snapshot)
    }
}

impl Vault {
    pub fn epochs(&self) -> u32 {
        self.epochs.len() as u32
    }

    pub(super) fn edit_assignments(&mut self, edit: impl FnMut(&mut Assignment)) {
        let mut assignments = std::mem::take(&mut self.assignments).into_vec();
        assignments.iter_mut().for_each(edit);
        self.assignments = List::first_of(assignments);
    }

    /// Its epoch that has `order` others before it. `own` is this vault's number.
    pub fn epoch(&self, own: Shard, order: u32, shards: Shards) -> Bundle {
        let number = |order| order * shards.count() as u32 + u32::from(own.0);
        match order.checked_sub(self.former.count) {
            Some(order) => Bundle::Epoch(Epoch(number(order) + 1)),
            None => Bundle::PreRecovery(number(order)),
        }
    }

    /// How many other epochs come before `bundle`, if that is one. It must belong in this vault.
    pub fn order(&self, bundle: Bundle, shards: Shards) -> Option<u32> {
        match bundle {
            Bundle::Epoch(epoch) => {
                self.former.count.checked_add(epoch.0.checked_sub(1)? / shards.count() as u32)
            }
            Bundle::PreRecovery(number) => {
                Some(number / shards.count() as u32).filter(|order| *order < self.former.count)
            }
            Bundle::Snapshot(..) => None,
        }
    }

    /// The digest of `bundle`, which belongs in this vault, if it is there.
    pub fn digest(&self, bundle: Bundle, shards: Shards) -> Option<Hash> {
        match bundle {
            Bundle::Snapshot(_, since) => {
                self.snapshots().find(|(at, _)| *at == since).map(|(_, digest)| digest)
            }
            epoch => self.epochs.get(self.order(epoch, shards)? as usize).copied(),
        }
    }

    /// The safe one, and then its renewal.
    pub fn snapshots(&self) -> impl Iterator<Item = (Height, Hash)> + use<> {
        self.snapshot
            .into_iter()
            .chain(self.renewal.and_then(|renewal| Some((renewal.since, renewal.digest?))))
    }

    pub fn is_safe(&self, bundle: Bundle, shards: Shards) -> bool {
        match bundle {
            Bundle::Snapshot(_, since) => self.snapshot.is_some_and(|(at, _)| at == since),
            epoch => self.order(epoch, shards).is_some_and(|order| self.saved.has(order)),
        }
    }

    /// Whether `assignment` has said that it holds `bundle`.
    pub fn holds(&self, assignment: &Assignment, bundle: Bundle, shards: Shards) -> bool {
        match bundle {
            Bundle::Snapshot(..) if self.is_safe(bundle, shards) => assignment.has_snapshot,
            Bundle::Snapshot(..) => assignment.has_renewal,
            epoch => self.order(epoch, shards).is_some_and(|order| assignment.epochs.has(order)),
        }
    }

    /// Whether the revoked or replaced peer that had `key` still has an assignment here, and so many places are weak without the
    /// revoked that the vault is being repaired. Of the pre-recovery epochs, only those that the peer holds whole count. The log
    /// cannot tell what it has of the others, so it hands that over by itself.
    pub fn needs(&self, key: &PeerKey) -> bool {
        let is_revoked = |assignment: &Assignment| self.revoked.iter().any(|(id, _)| *id == assignment.peer);
        let is_own = |assignment: &&Assignment| {
            let revoked =
                self.revoked.iter().filter(|(id, _)| *id == assignment.peer).map(|(_, contact)| contact);
            revoked.chain(&assignment.former).any(|contact| contact.key == *key)
        };
        let own = Vec::from_iter(self.assignments.iter().filter(is_own));
        let has_enough = |assignment: &Assignment| {
            let mut lacking = assignment.epochs.lacking(0..self.former.count);
            assignment.is_whole_from(self.former.count, self)
                && !lacking.any(|order| own.iter().any(|old| old.epochs.has(order)))
        };
        let whole =
            self.assignments.iter().filter(|assignment| !is_revoked(assignment) && has_enough(assignment));
        let former = self.assignments.iter().filter_map(|assignment| assignment.former.as_ref());
        self.revoked.iter().map(|(_, contact)| contact).chain(former).any(|contact| contact.key == *key)
            && places(whole.map(|assignment| assignment.counted)).count() + WEAK_PLACES_MAX <= SEATS
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.assignments
            .iter()
            .map(|assignment| assignment.peer)
            .chain(self.renewal.map(|renewal| renewal.keeper))
    }
}

impl Registry {
    pub fn vault(&self, vault: Shard) -> Option<&Vault> {
        self.rows.vaults.get(vault.0.into())
    }

    pub fn archive(&self) -> Health {
        self.rows.head.archive
    }

    /// The numbers of epochs that are safe: all up to [`Health::archived`], and any after one that is held up.
    pub fn safe_epochs(&self) -> &EpochSet {
        &self.rows.head.safe_epochs
    }

    /// How many shards' last snapshots were not made in time, and have not been made since.
    pub fn late_snapshots(&self) -> usize {
        self.rows.vaults.iter().filter(|(_, vault)| vault.lapses > 0).count()
    }

    pub fn rebuildable(&self) -> &Rebuildable {
        &self.rows.head.rebuildable
    }

    pub(super) fn is_safe(&self, epoch: Epoch, shards: Shards) -> bool {
        let bundle = Bundle::Epoch(epoch);
        self.vault(bundle.vault(shards)).is_some_and(|vault| vault.is_safe(bundle, shards))
    }
}
