//! What the archive holds, and when that is safe. [`super::places`] says who holds it.
//!
//! A bundle is safe once 134 places hold it, which leaves 68 honest ones of the 50 that are needed.

use std::collections::{BTreeMap, BTreeSet};

use super::bundle::Bundle;
use super::places::Places;
use super::vault::{PANEL, WEAK_PLACES_MAX, places};
use super::{Assignment, Entry, Health, NextRegistry, Refusal, Renewal, Report, Vault, VaultDuty, panel};
use crate::codec::List;
use crate::pieces::PIECES_NEEDED;
use crate::seats::{QUORUM, SEATS, Seats};
use crate::settings::Settings;
use crate::table::Table;
use crate::{BrokerId, Contact, Epoch, Hash, Header, Height, Leaf, PeerId, Protocol, Rule, Shard, Shards};

/// What this many places say that they hold can be had, even if 66 of them lie.
const PLACES_ENOUGH: usize = PIECES_NEEDED + SEATS - QUORUM;
const LAPSES_MAX: u8 = 3;
/// How many epochs in a row a vault looks at, beyond one that is overdue, and among those that it has passed over.
const UNSAFE_EPOCHS_MAX: usize = 64;
const VAULTS_A_BLOCK_MAX: u64 = 16;
/// A snapshot is renewed after as many epochs as there are vaults, and no fewer than this.
const RENEWAL_EPOCHS_MIN: u64 = 32;
/// While blocks are larger than this, only one snapshot is under way at a time.
const LIGHT_LOAD_BYTES: u32 = 16 << 10;
/// A snapshot keeps other shards' waiting for no longer than this, since its keeper may be withholding it. Among many
/// archivists, one that has been offered has [longer](Vault::snapshot_blocks).
const TURN_BLOCKS: u64 = 256;
/// Each archivist fetches the whole of a snapshot, so beyond this many the federation's pace is far under a peer's own.
const FEW_ARCHIVISTS_MAX: usize = 64;
/// How many elders a broker may have in a vault for each place that it owns, so that none can fill the list.
const ELDERS_A_PLACE: usize = 8;
/// Likewise, of keys that have departed.
const DEPARTED_A_PLACE: usize = 3;

impl Renewal {
    fn new(keeper: PeerId, since: Height) -> Self {
        Self { keeper, since, digest: None, missed: Seats::default() }
    }
}

impl Vault {
    fn has_many_archivists(&self, protocol: Protocol) -> bool {
        protocol.has(Rule::PacedSnapshots) && self.assignments.len() > FEW_ARCHIVISTS_MAX
    }

    /// Within how many blocks the archivists must finish a new snapshot, or it would lapse or overlap with the next.
    pub fn snapshot_blocks(&self, settings: Settings, protocol: Protocol) -> u64 {
        let turns = if self.has_many_archivists(protocol) { 16 } else { 2 };
        (turns * TURN_BLOCKS).min(settings.archive_patience() / 2)
    }

    fn is_filled(&self) -> bool {
        self.safe > 0 || self.snapshot.is_some()
    }

    pub(super) fn is_snapshot_held(&self) -> bool {
        self.vouching(|assignment| assignment.has_snapshot).is_quorum()
    }

    /// Whether a quorum holds all of its pre-recovery epochs, if it has any.
    pub fn has_taken_over(&self) -> bool {
        self.former.count == 0 || self.vouching(|assignment| self.former.are_held_by(assignment)).is_quorum()
    }

    /// Whether `bundle` is a pre-recovery epoch that no quorum holds.
    pub fn is_scarce(&self, bundle: Bundle, shards: Shards) -> bool {
        matches!(bundle, Bundle::PreRecovery(_))
            && !self.vouching(|assignment| self.holds(assignment, bundle, shards)).is_quorum()
    }

    /// Whether a quorum has had `old`'s word that it has none of what they lack of the pre-recovery epochs. Then each
    /// block that it had is with 68 honest places, whatever its own successors have made up.
    pub(super) fn has_heard(&self, old: &Assignment) -> bool {
        self.vouching(|assignment| {
            !assignment.is_draining && self.former.unheard(assignment, old).count() == 0
        })
        .is_quorum()
    }

    fn places_owned_by(&self, broker: BrokerId) -> usize {
        self.owners.iter().filter(|owner| **owner == broker).count()
    }

    /// The places whose word counts, and is that they hold something.
    fn vouching(&self, holds: impl Fn(&Assignment) -> bool) -> Seats {
        places(
            self.assignments
                .iter()
                .filter(|assignment| holds(assignment))
                .map(|assignment| assignment.counted),
        )
    }
}

impl NextRegistry<'_> {
    pub(super) fn handle_report(
        &mut self,
        id: PeerId,
        number: Shard,
        report: &Report,
    ) -> Result<(), Refusal> {
        let was = self.registry.vault(number).ok_or(Refusal::NoSuch)?;
        // Copying a vault costs far more than sending a report does.
        if was.peers().all(|peer| peer != id) {
            return Err(Refusal::Needless);
        }
        let (mut vault, mut called) = (was.clone(), BTreeSet::new());
        let own = was.assignments.iter().filter(|assignment| assignment.peer == id);
        match *report {
            Report::Held { assignment: since, ref epochs, ref snapshots } => {
                vault.edit_assignments(|assignment| {
                    if (assignment.peer, assignment.since) == (id, since) && assignment.is_filling() {
                        let before = assignment.clone();
                        assignment.epochs = assignment.epochs.with(epochs, was.epochs());
                        assignment.has_snapshot |=
                            was.snapshot.is_some_and(|(at, _)| snapshots.contains(&at));
                        assignment.has_renewal |= was
                            .renewal
                            .is_some_and(|next| next.digest.is_some() && snapshots.contains(&next.since));
                        assignment.stalled.take_if(|_| {
                            (&assignment.epochs, assignment.has_snapshot)
                                != (&before.epochs, before.has_snapshot)
                        });
                        if assignment.has_all_of(assignment) {
                            assignment.doubted = Default::default();
                        }
                    }
                })
            }
            Report::PartlyRepaired { assignment: since, ref lacks, ref disclaimed } => {
                // A draining assignment may amend its word, since it cannot always show that it has more than it said.
                let may_amend = |assignment: &Assignment| {
                    assignment.former.is_none() && was.former.lacked_by(assignment).is_some()
                };
                for assignment in own.filter(|assignment| {
                    assignment.since == since && (assignment.is_filling() || may_amend(assignment))
                }) {
                    vault.former.receive(assignment, lacks);
                    let asked = was.assignments.iter().filter(|old| disclaimed.contains(&old.id()));
                    asked.for_each(|old| vault.former.settle(assignment, old));
                }
            }
            Report::Snapshot(since, digest) => {
                let asked = Renewal::new(id, since);
                vault.renewal.as_mut().filter(|next| **next == asked).ok_or(Refusal::Needless)?.digest =
                    Some(digest);
            }
            Report::Missed(since) => {
                let made = vault.renewal.as_mut().filter(|next| next.since == since && next.digest.is_some());
                made.ok_or(Refusal::Needless)?.missed |= places(own.map(|assignment| assignment.counted));
            }
            Report::Faults(since, faulty) => {
                let (_, heard) =
                    vault.audit.as_mut().filter(|(at, _)| *at == since).ok_or(Refusal::Needless)?;
                let own = places(
                    own.filter(|assignment| !assignment.is_draining).map(|assignment| assignment.places),
                );
                let own: Seats =
                    (own & panel(since)).iter().filter(|place| !heard.contains(*place)).collect();
                *heard |= own;
                vault.edit_assignments(|assignment| {
                    if !assignment.is_draining && (assignment.places & faulty).count() > 0 {
                        let had_failed = assignment.has_failed_twice();
                        assignment.faults.0 += own.count() as u8;
                        if assignment.has_failed_twice()
                            && !had_failed
                            && self.protocol().has(Rule::DoubtedArchivists)
                        {
                            assignment.doubt();
                            called.insert(assignment.peer);
                        }
                    }
                });
            }
        }
        if vault == *was {
            return Err(Refusal::Needless);
        }
        let is_news = matches!(report, Report::Snapshot(..));
        called.extend(vault.peers().filter(|_| is_news));
        self.file(number, vault, called);
        self.reported.insert(number);
        Ok(())
    }

    /// `id` had `entry`, and has been revoked. Its pieces prove themselves, so there is no harm in asking it for them.
    pub(super) fn keep_address(&mut self, id: PeerId, entry: &Entry) -> Option<()> {
        let contact = entry.peer.contact()?;
        for VaultDuty { vault: number, .. } in entry.duties.clone() {
            let mut vault = self.registry.vault(number)?.clone();
            vault.revoked = List::first_of(vault.revoked.into_iter().chain([(id, contact.clone())]));
            self.file_without(id, number, vault);
        }
        self.list_departed(id, entry.peer.broker, &contact);
        Some(())
    }

    /// The key in `contact` is no longer that of `id`. Each vault that may yet need its old blocks goes on asking for them.
    fn list_departed(&mut self, id: PeerId, broker: BrokerId, contact: &Contact) {
        let is_due = |vault: &Vault| {
            let listed =
                vault.former.departed.iter().filter(|(of, it)| *of == broker && it.key != contact.key);
            (vault.elders.contains(&id) || vault.assignments.iter().any(|assignment| assignment.peer == id))
                && !vault.has_taken_over()
                && listed.count() < DEPARTED_A_PLACE * vault.places_owned_by(broker).max(1)
        };
        let due =
            self.registry.rows.vaults.iter().filter(|(_, vault)| vault.former.count > 0 && is_due(vault));
        for (number, mut vault) in Vec::from_iter(due.map(|(number, vault)| (number, vault.clone()))) {
            let others = vault.former.departed.into_iter().filter(|(_, it)| it.key != contact.key);
            vault.former.departed = List::first_of(others.chain([(broker, contact.clone())]));
            self.file(Shard(number as u16), vault, BTreeSet::new());
        }
    }

    /// `id` is getting new keys, and perhaps an empty disk with them, so its assignments stay with the old ones until
    /// successors have what they do.
    pub(super) fn leave_assignments_behind(&mut self, id: PeerId) -> Option<()> {
        let entry = self.registry.entry(id)?;
        let (broker, contact) = (entry.peer.broker, entry.peer.contact()?);
        for VaultDuty { vault: number, .. } in entry.duties.clone() {
            let mut vault = self.registry.vault(number)?.clone();
            vault.edit_assignments(|assignment| {
                if assignment.peer == id {
                    (assignment.is_draining, assignment.may_return) = (true, false);
                    assignment.former.get_or_insert_with(|| contact.clone());
                }
            });
            self.file_without(id, number, vault);
        }
        self.list_departed(id, broker, &contact);
        Some(())
    }

    /// Stores a vault in which the assignments of `id` no longer count. Its repair can wait for its turn, but the truth
    /// cannot.
    fn file_without(&mut self, id: PeerId, number: Shard, mut vault: Vault) {
        vault.edit_assignments(|assignment| {
            if assignment.peer == id {
                assignment.counted = Seats::default();
            }
        });
        self.assess(&mut vault);
        self.file(number, vault, [id].into());
    }

    /// Files the epoch that `last` closed, if it did, and looks at a few vaults in turn.
    pub(super) fn tend_archive(&mut self, last: &Leaf) {
        let (settings, epoch) = (self.settings, last.header.epoch);
        let (count, mut grown) = (settings.shards.count() as u64, None);
        if epoch > Epoch(0) && last.header.height == settings.closing(epoch) {
            self.begin_audit(epoch);
            grown = Some(Bundle::Epoch(epoch).vault(settings.shards));
        }
        let each = count.div_ceil(settings.epoch_blocks).min(VAULTS_A_BLOCK_MAX);
        let turn = (0..each).map(|nth| Shard(((self.height.0 % count * each + nth) % count) as u16));
        for number in BTreeSet::from_iter(turn.chain(grown).chain(std::mem::take(&mut self.reported))) {
            let closing = (grown == Some(number)).then(|| last.id().root);
            self.tend(number, closing, &last.header);
        }
        if self.has_filed {
            self.sum_up();
        }
    }

    /// A recovered federation numbers its epochs afresh, so no peer may take the old vaults for its own.
    pub(super) fn close_archive(&mut self) {
        let busy = self.registry.rows.vaults.iter().flat_map(|(_, vault)| vault.peers());
        BTreeSet::from_iter(busy)
            .into_iter()
            .for_each(|id| _ = self.edit(id, |entry| entry.duties = List::default()));
        let rows = &mut self.registry.rows;
        (rows.vaults, rows.head.archive, rows.head.rebuildable, rows.head.safe_epochs) = Default::default();
    }

    pub(super) fn open_archive(&mut self, genesis: &Header) {
        let (rows, shards) = (&mut self.registry.rows, self.settings.shards);
        let inherited = |number: Shard| rows.vaults.get(number.0.into()).cloned().unwrap_or_default();
        rows.vaults = shards.all().map(inherited).collect();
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
        vault.edit_assignments(|assignment| assignment.faults = (0, assignment.has_failed()));
        let called = vault
            .assignments
            .iter()
            .filter(|assignment| (assignment.places & panel).count() > 0)
            .map(|assignment| assignment.peer)
            .collect();
        self.file(Shard(number as u16), vault, called);
        Some(())
    }

    fn tend(&mut self, number: Shard, closing: Option<Hash>, last: &Header) -> Option<()> {
        let was = self.registry.vault(number)?;
        let mut vault = was.clone();
        vault.epochs = List::first_of(was.epochs.iter().copied().chain(closing));
        let places = Places { draft: self, number };
        places.count(&mut vault);
        self.promote_epochs(number, &mut vault);
        self.promote_snapshot(&mut vault);
        self.renew(number, &mut vault, last);
        places.dismiss_draining(&mut vault);
        self.note_stalls(&mut vault);
        if vault.epochs() > 0 || vault.snapshots().next().is_some() {
            places.repair(&mut vault, last);
        }
        let has_assignment =
            |(id, _): &&(PeerId, _)| vault.assignments.iter().any(|assignment| assignment.peer == *id);
        vault.revoked = List::first_of(vault.revoked.iter().filter(has_assignment).cloned());
        vault.former.forget_all_but(&vault.assignments);
        self.list_elders(was, &mut vault);
        if !vault.elders.is_empty() && vault.snapshot.is_some() && vault.has_taken_over() {
            vault.elders = List::default();
        }
        self.assess(&mut vault);
        if vault == *was {
            return None;
        }

        // Only those who have something to fetch or to free are called, since each call costs a registry proof.
        let has_news = closing.is_some() || vault.snapshots().ne(was.snapshots());
        let standing = |vault: &Vault| {
            let assignments = vault
                .assignments
                .iter()
                .map(|assignment| (assignment.peer, assignment.since, assignment.is_draining));
            BTreeSet::from_iter(assignments.chain(vault.renewal.map(|next| (next.keeper, next.since, true))))
        };
        let moved = &standing(was) ^ &standing(&vault);
        let called = moved.into_iter().map(|(id, ..)| id).chain(vault.peers().filter(|_| has_news)).collect();
        for order in Vec::from_iter(was.saved.lacking(0..vault.safe).filter(|order| vault.saved.has(*order)))
        {
            if let Bundle::Epoch(Epoch(epoch)) = vault.epoch(number, order, self.settings.shards) {
                self.registry.rows.head.safe_epochs.add(epoch..epoch + 1);
            }
        }
        self.file(number, vault, called);
        Some(())
    }

    /// A holder keeps its pieces of the pre-recovery epochs until those are taken over, so it is still asked when its
    /// assignment is gone.
    fn list_elders(&self, was: &Vault, vault: &mut Vault) {
        if vault.has_taken_over() {
            vault.former.departed = List::default();
            return;
        }
        // A key that is enrolled again may have moved.
        let newest = |(broker, old): &(BrokerId, Contact)| {
            let new = self.registry.find(&old.key).and_then(|(_, peer)| peer.contact());
            (*broker, new.unwrap_or_else(|| old.clone()))
        };
        vault.former.departed = List::first_of(vault.former.departed.iter().map(newest));
        let posted = BTreeSet::from_iter(vault.assignments.iter().map(|assignment| assignment.peer));
        let broker_of = |id: &PeerId| self.registry.peer(*id).map(|peer| peer.broker);
        for gone in was.assignments.iter().filter(|assignment| !posted.contains(&assignment.peer)) {
            let places = vault.places_owned_by(gone.broker);
            let listed = vault.elders.iter().filter(|id| broker_of(id) == Some(gone.broker)).count();
            if listed < ELDERS_A_PLACE * places.max(1) && !vault.elders.contains(&gone.peer) {
                let all = vault.elders.iter().copied().chain([gone.peer]);
                vault.elders = List::first_of(all.filter(|id| broker_of(id).is_some()));
            }
        }
    }

    pub(super) fn is_present(&self, id: PeerId) -> bool {
        self.registry.entry(id).is_some_and(|entry| entry.presence.is_present())
    }

    fn assess(&self, vault: &mut Vault) {
        let is_sound = |assignment: &&Assignment| {
            vault.is_filled() && self.is_up(assignment) && assignment.is_whole(vault)
        };
        let (mut peers, mut once, mut twice) =
            (BTreeMap::<_, Seats>::new(), Seats::default(), Seats::default());
        vault
            .assignments
            .iter()
            .filter(is_sound)
            .for_each(|assignment| *peers.entry(assignment.peer).or_default() |= assignment.places);
        for held in peers.values() {
            twice |= once & *held;
            once |= *held;
        }
        let alone = peers.values().map(|held| held.count() - (*held & twice).count()).max().unwrap_or(0);
        vault.sound = once.count() as u8;
        vault.is_fragile = vault.is_filled() && once.count() - alone < PIECES_NEEDED;
        vault.can_rebuild = vault.is_snapshot_held()
            && vault.snapshot.is_none_or(|(since, _)| since > self.last_gap().unwrap_or_default());
    }

    /// Whether `epoch` has been safe, and so many places still say that they hold it that it cannot be withheld.
    fn can_be_had(&self, epoch: Epoch) -> bool {
        let (bundle, shards) = (Bundle::Epoch(epoch), self.settings.shards);
        let count = || {
            let vault = self.registry.vault(bundle.vault(shards)).filter(|it| it.is_safe(bundle, shards));
            vault
                .is_some_and(|it| it.vouching(|each| it.holds(each, bundle, shards)).count() >= PLACES_ENOUGH)
        };
        *self.counted_epochs.borrow_mut().entry(epoch).or_insert_with(count)
    }

    /// Whether every epoch can be had that `shard`'s snapshot is not [taken to have](Self::last_gap), up to that of `height`.
    pub(super) fn is_archived_through(&self, shard: Shard, height: Height) -> bool {
        let settings = self.settings;
        self.registry.vault(shard).and_then(|vault| vault.snapshot).is_some_and(|(since, _)| {
            let first = settings.epoch_of(since.minus(settings.archive_patience())).max(Epoch(1));
            first.through(settings.epoch_of(height)).rev().all(|epoch| self.can_be_had(epoch))
        })
    }

    /// When the last epoch that may be lost became overdue. A shard's tree lags the log, so only a snapshot that was
    /// asked for after that is taken to have the epoch's writes.
    fn last_gap(&self) -> Option<Height> {
        let (settings, safe) = (self.settings, self.registry.safe_epochs());
        let newest = safe.stretches(1..u32::MAX, true).pop()?.start;
        let overdue = settings.epoch_of(self.height.minus(settings.archive_patience())).0;
        let lost = Epoch(safe.lacking(1..newest.min(overdue)).next_back()?);
        Some(settings.closing(lost).plus(settings.archive_patience()))
    }

    /// Whether the vault's next epoch has long been waiting for a quorum.
    pub(super) fn is_overdue(&self, number: Shard, vault: &Vault) -> bool {
        let NextRegistry { settings, height, .. } = self;
        matches!(vault.epoch(number, vault.safe, settings.shards),
            Bundle::Epoch(next) if height.since(settings.closing(next)) > settings.archive_patience())
    }

    /// One that is overdue may be lost, so it is passed over for any later one. It is still sought, and its seats keep it.
    fn promote_epochs(&self, number: Shard, vault: &mut Vault) {
        let is_held =
            |vault: &Vault, order| vault.vouching(|assignment| assignment.epochs.has(order)).is_quorum();
        let next = |vault: &Vault| {
            let reach = if self.is_overdue(number, vault) { usize::MAX } else { 1 };
            self.looked_at(|| (vault.safe..vault.epochs()).take(reach)).find(|order| is_held(vault, *order))
        };
        while let Some(order) = next(vault) {
            vault.saved.add(order..order + 1);
            vault.safe = order + 1;
        }
        for order in Vec::from_iter(self.looked_at(|| vault.saved.lacking(0..vault.safe))) {
            if is_held(vault, order) {
                vault.saved.add(order..order + 1);
            }
        }
    }

    /// The first few of `orders`, and as many more from a place that changes with the height. So a look costs little, and
    /// no run of lost epochs hides those after it for good.
    fn looked_at<I: Iterator<Item = u32>>(&self, orders: impl Fn() -> I) -> impl Iterator<Item = u32> {
        let further = orders().count().saturating_sub(1) / UNSAFE_EPOCHS_MAX;
        let drawn = Hash::of("unsafe epochs", &self.height).number().checked_rem(further as u64);
        let later = orders().skip((1 + drawn.unwrap_or(0) as usize) * UNSAFE_EPOCHS_MAX);
        orders().take(UNSAFE_EPOCHS_MAX).chain(later.take(UNSAFE_EPOCHS_MAX))
    }

    fn promote_snapshot(&self, vault: &mut Vault) {
        let Some(Renewal { keeper, since, digest, missed }) = vault.renewal else { return };
        // An archivist says that it holds a new snapshot only once it has rebuilt and checked all of it.
        let held = vault.vouching(|assignment| assignment.has_renewal);
        let is_safe = held.is_quorum() && (held & panel(since)).count() > PANEL / 2;
        if is_safe {
            (vault.snapshot, vault.asked) = (digest.map(|digest| (since, digest)), None);
            vault.edit_assignments(|it| (it.has_snapshot, it.doubted.1) = (it.has_renewal, false));
        }
        // The log cannot tell a large shard from a lying keeper, so each try gets longer than the last. But the
        // archivists can tell when nothing comes, and liars alone are too few to say so.
        let has_lapsed = missed.iter().filter(|place| !held.contains(*place)).count() > SEATS - QUORUM
            || self.height.since(since)
                > self.settings.archive_patience() << (2 * vault.lapses.min(LAPSES_MAX));
        vault.lapses = if is_safe { 0 } else { vault.lapses.wrapping_add(has_lapsed.into()) };
        if is_safe || has_lapsed || digest.is_none() && !self.is_present(keeper) {
            vault.renewal = None;
            vault.edit_assignments(|assignment| assignment.has_renewal = false);
        }
        let inspected_by = self.crowded_vault().filter(|_| digest.is_some());
        let inspection = inspected_by.map_or(0, |it| it.snapshot_blocks(self.settings, self.protocol()));
        vault.has_turn &= vault.renewal.is_some() && self.height.since(since) <= TURN_BLOCKS.max(inspection);
    }

    /// The first vault, if it has many archivists. It stands for the others, which have none until they are needed.
    fn crowded_vault(&self) -> Option<&Vault> {
        self.registry.vault(Shard(0)).filter(|vault| vault.has_many_archivists(self.protocol()))
    }

    /// The first is asked for as soon as the federation has found its feet, if there are rows that no block wrote, or
    /// a keeper is waiting to be let go.
    fn renew(&self, shard: Shard, vault: &mut Vault, last: &Header) {
        let (settings, health) = (self.settings, self.registry.archive());
        let count = settings.shards.count() as u64;
        let (from, epochs) = match vault.snapshot {
            None if health.began_with_rows || self.has_spare_keepers(shard) => {
                (settings.closing(Epoch(0)), 2)
            }
            newest => {
                (newest.map_or(settings.closing(Epoch(0)), |(at, _)| at), count.max(RENEWAL_EPOCHS_MIN))
            }
        };
        let at_once = match self.crowded_vault() {
            _ if last.load > LIGHT_LOAD_BYTES => 1,
            Some(_) => 2,
            None => (count / 64).max(2),
        };
        let is_due = self.height.since(from) > epochs * settings.epoch_blocks;
        if is_due
            && vault.renewal.is_none()
            && u64::from(health.renewals) < at_once
            && let Some((broker, keeper)) = self.next_to_ask(shard, vault)
        {
            // Only a first try keeps other shards waiting, or bad keepers could do so over and over.
            vault.has_turn = vault.asked.replace(broker).is_none();
            vault.renewal = Some(Renewal::new(keeper, self.height));
        }
    }

    /// Brokers take turns, so that one which withholds a snapshot is not asked again before all the others, however
    /// many keepers it has, and however they come and go. Those with no stake come last.
    fn next_to_ask(&self, shard: Shard, vault: &Vault) -> Option<(BrokerId, PeerId)> {
        let rank = |broker: BrokerId| {
            let has_stake = self.registry.broker(broker).is_some_and(|broker| broker.stake > 0);
            (!has_stake, Hash::of("snapshot's keeper", &(shard, vault.snapshot, broker)))
        };
        let last = vault.asked.map(rank);
        let ready = self.registry.keeper_ids(shard).iter().filter_map(|id| {
            let entry = self.registry.entry(*id).filter(|entry| entry.presence.is_present())?;
            entry.filling.iter().all(|(other, _)| *other != shard).then_some((entry.peer.broker, *id))
        });
        ready.min_by_key(|(broker, id)| {
            (Some(rank(*broker)) <= last, rank(*broker), Hash::of("snapshot's peer", &(self.height, id)))
        })
    }

    /// No one is blamed for lacking what too few others have to give, or liars would inherit a vault that has had a loss.
    fn note_stalls(&self, vault: &mut Vault) {
        let up =
            Vec::from_iter(vault.assignments.iter().filter(|assignment| self.is_up(assignment)).cloned());
        let count = |holds: &dyn Fn(&&Assignment) -> bool| {
            places(up.iter().filter(holds).map(|assignment| assignment.places)).count()
        };
        let holding = |order| count(&|assignment| assignment.epochs.has(order));
        let has_snapshot = count(&|assignment| assignment.has_snapshot) >= PLACES_ENOUGH;
        // The next epoch can also be had from its seats.
        let (safe, mut can_be_had) =
            (vault.safe, BTreeMap::from([(vault.safe, holding(vault.safe) >= PIECES_NEEDED)]));
        vault.edit_assignments(|assignment| {
            let oldest = assignment.epochs.lacking(0..safe).take(1);
            let is_behind = (oldest.chain(assignment.epochs.lacking(safe.saturating_sub(1)..safe + 1)))
                .any(|order| *can_be_had.entry(order).or_insert_with(|| holding(order) >= PLACES_ENOUGH))
                || has_snapshot && !assignment.has_snapshot;
            assignment.stalled = is_behind.then(|| assignment.stalled.unwrap_or(self.height));
        });
    }

    /// Stores a vault, and notes in the entries of the `called` that they should look at it.
    fn file(&mut self, number: Shard, vault: Vault, called: BTreeSet<PeerId>) {
        for id in called {
            let own = vault
                .assignments
                .iter()
                .filter(|assignment| assignment.peer == id && !assignment.is_draining);
            let own = places(own.map(|assignment| assignment.places));
            let duty = VaultDuty { vault: number, places: own.count() as u8, called: self.height.0 as u32 };
            let duty = vault.peers().any(|other| other == id).then_some(duty);
            _ = self.edit(id, |entry| {
                entry.duties = List::first_of(
                    entry.duties.iter().copied().filter(|old| old.vault != number).chain(duty),
                );
            });
        }
        let had_turn = self.registry.vault(number).is_some_and(|old| old.has_turn);
        let renewals = &mut self.registry.rows.head.archive.renewals;
        *renewals = (*renewals + u16::from(vault.has_turn)).saturating_sub(had_turn.into());
        self.registry.rows.vaults.set(number.0.into(), Some(vault));
        self.has_filed = true;
    }

    fn sum_up(&mut self) {
        let registry = &self.registry;
        let mut health =
            Health { weakest: None, repairing: 0, fragile: 0, snapshots: 0, ..registry.archive() };
        while registry.is_safe(health.archived.next(), self.settings.shards) {
            health.archived = health.archived.next();
        }
        for (_, vault) in registry.rows.vaults.iter().filter(|(_, vault)| vault.is_filled()) {
            health.weakest = Some(health.weakest.map_or(vault.sound, |weakest| weakest.min(vault.sound)));
            health.repairing += u16::from(usize::from(vault.sound) + WEAK_PLACES_MAX <= SEATS);
            health.fragile += u16::from(vault.is_fragile);
            health.snapshots += u16::from(vault.snapshot.is_some());
        }
        let rebuildable = registry.rows.vaults.iter().filter(|(_, vault)| vault.can_rebuild);
        self.registry.rows.head.rebuildable = rebuildable.map(|(number, _)| Shard(number as u16)).collect();
        self.registry.rows.head.safe_epochs.add(1..health.archived.next().0);
        self.registry.rows.head.archive = health;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::registry::EpochSet;

    /// Or one lost block would have holders that are let go keep all of the vault's pre-recovery epochs, for good.
    #[test]
    fn a_former_epoch_that_a_quorum_holds_is_not_scarce_for_being_beside_a_damaged_one() {
        let scarce = |holding: usize| {
            let mut assignment = Assignment::new(PeerId(0), BrokerId(0), Height(9), (0..holding).collect());
            (assignment.counted, assignment.epochs) = (assignment.places, EpochSet::of(1..2));
            let mut vault = Vault { assignments: List::first_of([assignment]), ..Vault::default() };
            vault.former.count = 2;
            [0, 1].map(|number| vault.is_scarce(Bundle::PreRecovery(number), Shards::new(1).unwrap()))
        };
        assert_eq!([QUORUM - 1, QUORUM].map(scarce), [[true, true], [true, false]]);
    }
}
