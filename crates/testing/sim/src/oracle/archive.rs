//! The log's record of the archive, held against the disks and the model.
//!
//! At the moment that a bundle is called safe, 134 places must have it, and a snapshot must be the model's rows.
//! Only liars and damaged disks are taken at their word.

use std::collections::BTreeSet;
use std::ops::Range;

use proofs::body::Body;
use proofs::bundle::Manifest;
use proofs::chunk::Chunk;
use proofs::codec::decode;
use proofs::pieces::{Coding, Gathered, Share};
use proofs::registry::{Assignment, Bundle, Registry, Renewal, Vault};
use proofs::table::Table;
use proofs::{Epoch, Genesis, Header, Height, Leaf, PeerId};
use protocol::archive::packing::{read_manifest, read_stripe};
use protocol::storage::archive::{Disk, Segment, Volume};

use super::checkpoints::Checkpoints;
use super::{Oracle, QUORUM};
use crate::network::MachineId;

const PIECES_NEEDED: usize = 50;

pub struct Archive {
    registry: Registry,
    checkpoints: Checkpoints,
    table: Table,
    last: Leaf,
    /// What has just been called safe, and has not been looked for yet.
    newly_safe: Vec<Bundle>,
    /// What an ordeal has destroyed on purpose.
    lost: BTreeSet<Bundle>,
    /// What a test has had a quorum of places lie about.
    forged: BTreeSet<Bundle>,
    /// The most closed epochs that it has ever lacked.
    lag_max: u32,
}

/// A machine's archive, if it is to be looked at.
pub type Disks<'a> = &'a dyn Fn(MachineId) -> Option<Box<dyn Disk>>;

impl Archive {
    pub fn new(genesis: &Genesis) -> Self {
        let last = proofs::CertifiedHeader::genesis(genesis).leaf().clone();
        Self {
            registry: (**genesis.registry()).clone(),
            checkpoints: Checkpoints::new(genesis.registry()),
            table: genesis.table(),
            last,
            newly_safe: Vec::new(),
            lost: BTreeSet::new(),
            forged: BTreeSet::new(),
            lag_max: 0,
        }
    }
}

/// Each item's share in `volume`, of which there are `count`.
fn shares(disk: &dyn Disk, volume: Volume, count: usize) -> impl Iterator<Item = (usize, Share)> {
    let pages =
        (0..count).filter_map(move |first| Some((first, disk.read(volume, Segment::Stripe(first as u32))?)));
    pages.flat_map(|(first, page)| {
        let pieces = read_stripe(&page).expect("a page decodes").into_iter();
        pieces.map(move |(nth, share)| (first + usize::from(nth), share))
    })
}

impl Oracle {
    pub fn registry(&self) -> &Registry {
        &self.archive.registry
    }

    /// The first block from which the registry owes a route to a checkpoint at `goal` or later.
    pub fn first_leading_to(&self, goal: Height) -> Height {
        self.archive.checkpoints.first_leading_to(goal, self.registry())
    }

    pub fn archive_lag_max(&self) -> u32 {
        self.archive.lag_max
    }

    pub fn write_off(&mut self, bundle: Bundle) {
        self.archive.lost.insert(bundle);
    }

    /// A test is about to have a quorum of places lie that they hold `bundle`.
    #[cfg(test)]
    pub fn expect_forgery(&mut self, bundle: Bundle) {
        self.archive.forged.insert(bundle);
        self.write_off(bundle);
    }

    pub(super) fn follow_archive(&mut self, leaf: &Leaf, body: &Body) {
        let (Archive { registry, checkpoints, table, last, newly_safe, lag_max, .. }, shards) =
            (&mut self.archive, self.settings.shards);
        let Header { height, time, .. } = leaf.header;
        let deeds = Vec::from_iter(body.actions());
        let next = registry.next(self.settings, last, time, &deeds, &table.stalled());
        checkpoints.receive(registry, &deeds);
        if self.settings.is_checkpoint(height) {
            checkpoints.open(height, &next);
        }
        let runs = Vec::from_iter(body.runs(height, shards).values().map(|run| run.summary()));
        *table = table.advance(height, self.settings.cadence(), &runs, &body.folds);
        assert_eq!(next.root(), leaf.header.registry, "{:?} has the wrong registry", leaf.id());
        for shard in shards.all() {
            // Each with whether it says that it has filled.
            let keepers = |registry: &Registry| {
                let is_full = |id| Some(registry.entry(id)?.filling.iter().all(|(other, _)| *other != shard));
                let ids = registry.keepers(shard).filter_map(|keeper| Some(registry.find(&keeper.key)?.0));
                Vec::from_iter(ids.filter_map(|id| Some((id.0, is_full(id)?))))
            };
            if tracing::enabled!(tracing::Level::DEBUG) && keepers(registry) != keepers(&next) {
                tracing::debug!(height = %leaf.header.height, keepers = ?keepers(&next), "shard {shard}");
            }
        }
        for (number, old, new) in
            shards.all().filter_map(|at| Some((at, registry.vault(at)?, next.vault(at)?)))
        {
            let epochs = (0..new.safe).map(|order| new.epoch(number, order, shards));
            let is_news = |epoch: &Bundle| new.is_safe(*epoch, shards) && !old.is_safe(*epoch, shards);
            if new != old {
                let assignments = new.assignments.iter().map(|assignment| {
                    (assignment.peer.0, assignment.places.count(), assignment.is_draining, &assignment.epochs)
                });
                tracing::debug!(assignments = ?Vec::from_iter(assignments), new.safe, ?new.snapshot, ?new.renewal, "vault {number}");
            }
            let is_given_up = |renewal: &Renewal| {
                renewal.digest.is_some() && new.snapshots().all(|(since, _)| since != renewal.since)
            };
            if old.renewal.as_ref().is_some_and(is_given_up) {
                self.model.count("snapshots that were made and given up");
            }
            let snapshot = new.snapshot.filter(|_| new.snapshot != old.snapshot);
            for bundle in
                epochs.filter(is_news).chain(snapshot.map(|(since, _)| Bundle::Snapshot(number, since)))
            {
                // By this very block, since the next may set a holder's word aside.
                let holders =
                    new.assignments.iter().filter(|assignment| new.holds(assignment, bundle, shards));
                let places = BTreeSet::from_iter(holders.flat_map(|assignment| assignment.places.iter()));
                assert!(places.len() >= QUORUM, "{bundle} is called safe at {} places", places.len());
                newly_safe.push(bundle);
            }
        }
        *lag_max = (*lag_max).max(leaf.header.epoch.previous().0 - next.archive().archived.0);
        (*registry, *last) = (next, leaf.clone());
    }

    /// The machine of a peer that has an entry, or an assignment in `vault`.
    fn place_of(&self, vault: &Vault, id: PeerId) -> Option<MachineId> {
        let revoked = vault.revoked.iter().find(|(other, _)| *other == id).map(|(_, contact)| contact.key);
        let key = self.registry().peer(id).map(|peer| peer.key).or(revoked)?;
        self.machines.iter().position(|machine| machine.key == key)
    }

    /// The assignments that say that they hold `bundle`, each with its machine.
    fn holders(&self, bundle: Bundle) -> impl Iterator<Item = (&Assignment, Option<MachineId>)> {
        let (shards, vault) =
            (self.settings.shards, self.registry().vault(bundle.vault(self.settings.shards)));
        vault.into_iter().flat_map(move |vault| {
            let assignments =
                vault.assignments.iter().filter(move |assignment| vault.holds(assignment, bundle, shards));
            assignments.map(|assignment| (assignment, self.place_of(vault, assignment.peer)))
        })
    }

    /// Whether the archive's promise would still apply if only the peers that `stay` did: 50 of each safe bundle's
    /// places are honest and there, and so are 50 pieces of each block that is in none.
    pub fn is_covered_by(&self, stay: impl Fn(MachineId) -> bool) -> bool {
        let is_left = |place: MachineId| stay(place) && !self.is_faulty(place);
        let is_held = |bundle| {
            let left = self.holders(bundle).filter(|(_, place)| place.is_some_and(is_left));
            BTreeSet::from_iter(left.flat_map(|(assignment, _)| assignment.places.iter())).len()
                >= PIECES_NEEDED
        };
        let newest = &self.log[self.settings.closing(self.registry().archive().archived).0 as usize + 1..];
        let is_kept = |block| {
            is_held(Bundle::Epoch(self.leaves[block].0.header.epoch))
                || self.disks.pieces(&self.leaves[block].0, is_left).missing() == 0
        };
        self.safe_bundles().all(is_held) && newest.iter().all(is_kept)
    }

    /// All that the log calls safe, but for what was destroyed on purpose.
    fn safe_bundles(&self) -> impl Iterator<Item = Bundle> {
        let shards = self.settings.shards;
        let vaults = shards.all().filter_map(|number| Some((number, self.registry().vault(number)?)));
        let all = vaults.flat_map(move |(number, vault)| {
            let snapshot = vault.snapshot.map(|(since, _)| Bundle::Snapshot(number, since));
            let epochs = (0..vault.safe).map(move |order| vault.epoch(number, order, shards));
            epochs.filter(move |epoch| vault.is_safe(*epoch, shards)).chain(snapshot)
        });
        all.filter(|bundle| !self.archive.lost.contains(bundle))
    }

    pub fn check_newly_safe(&mut self, disks: Disks) {
        let mut newly_safe = std::mem::take(&mut self.archive.newly_safe);
        newly_safe.retain(|bundle| !self.archive.forged.contains(bundle));
        for bundle in newly_safe {
            // A disk that has been mended may have been wiped while its word was on the way.
            let was_damaged = Vec::from_iter(self.machines.iter().map(|machine| machine.was_damaged));
            self.check_bundle(bundle, &|place| disks(place).filter(|_| !was_damaged[place]));
            self.model.count("bundles found at 134 places");
        }
    }

    /// At the end, the living must still have all that they said, and enough to rebuild every snapshot.
    pub fn audit_vaults(&mut self, living: Disks) {
        for bundle in Vec::from_iter(self.safe_bundles()) {
            let is_whole = self.check_bundle(bundle, living);
            assert!(
                is_whole || matches!(bundle, Bundle::Epoch(_)),
                "honest archivists lack pieces of {bundle}"
            );
        }
    }

    /// Holds each honest holder to its word. Returns whether they have enough pieces between them.
    fn check_bundle(&mut self, bundle: Bundle, disks: Disks) -> bool {
        let (vault, mut found) = (bundle.vault(self.settings.shards), None);
        for (assignment, place) in self.holders(bundle) {
            let Some(disk) = place.filter(|place| !self.is_faulty(*place)).and_then(disks) else { continue };
            let (volume, lacks) = (Volume { vault, bundle, assignment: assignment.since }, || {
                format!("{assignment:?} lacks {bundle}")
            });
            let contents = disk.read(volume, Segment::Manifest).unwrap_or_else(|| panic!("{}", lacks()));
            let (_, items) = found.get_or_insert_with(|| {
                let contents = read_manifest(self.federation, &contents).expect("a page decodes");
                let items = Vec::from_iter(self.codings(bundle, &contents).into_iter().map(Gathered::new));
                (contents, items)
            });
            let (places, mut count) = (assignment.places.iter().take(PIECES_NEEDED).collect(), 0);
            for (item, share) in shares(&*disk, volume, items.len()) {
                assert!(share.seats() == places && item == count, "{}", lacks());
                items[item].add(share).expect("an honest peer stores the right pieces");
                count += 1;
            }
            assert_eq!(count, items.len(), "{}", lacks());
        }
        let whole = found.filter(|(_, items)| items.iter().all(|item| item.missing() == 0));
        if let Some((Manifest::Snapshot { entry, .. }, chunks)) = &whole {
            let (mut rows, mut after) = (Vec::new(), None);
            for chunk in chunks {
                let chunk = chunk.rebuild().and_then(|bytes| decode::<Chunk>(&bytes).ok());
                let chunk = chunk.and_then(|chunk| chunk.check(entry.entry.tree, after.as_ref()).ok());
                let chunk = chunk.unwrap_or_else(|| panic!("{bundle} is called safe, and cannot be read"));
                rows.extend(chunk.rows.into_iter().map(|kept| kept.row));
                after = chunk.next;
            }
            rows.sort_by(|a, b| a.key.cmp(&b.key));
            let is_own = |row: &&proofs::row::Row| self.settings.shards.of(&row.key.folder_hash()) == vault;
            let truth = self.model.rows(entry.entry.folded.height).filter(is_own);
            assert!(rows.iter().eq(truth), "{bundle} has the wrong rows");
            self.model.count("snapshots rebuilt");
        }
        whole.is_some()
    }

    fn codings(&self, bundle: Bundle, contents: &Manifest) -> Vec<Coding> {
        match (bundle, contents) {
            (Bundle::Epoch(epoch), Manifest::Epoch { .. }) => self.bodies(epoch),
            (Bundle::Snapshot(..), Manifest::Snapshot { chunks, .. }) => chunks.to_vec(),
            _ => panic!("{bundle} has another kind of contents"),
        }
    }

    fn bodies(&self, epoch: Epoch) -> Vec<Coding> {
        let blocks = &self.log[self.settings.closing(epoch.previous()).0 as usize + 1..];
        blocks[..self.settings.epoch_blocks as usize]
            .iter()
            .map(|block| self.leaves[block].0.header.body)
            .collect()
    }

    /// Whatever the log calls archived, or a block store may drop, must be in the archive on these honest disks, with no help from any
    /// seat.
    pub fn audit_archive(&self, archived: Epoch, honest: &[&dyn Disk]) {
        let settings = self.settings;
        assert!(
            self.disks.pruned() <= settings.closing(archived),
            "blocks were dropped before they were archived"
        );
        let epochs =
            |among: Range<Height>| settings.epoch_of(among.start).through(settings.epoch_of(among.end));
        let pruned = self.disks.pruned_among().flat_map(epochs);
        let epochs = BTreeSet::from_iter(Epoch(1).through(archived).chain(pruned));
        for epoch in epochs.into_iter().filter(|epoch| !self.archive.lost.contains(&Bundle::Epoch(*epoch))) {
            let bundle = Bundle::Epoch(epoch);
            let mut gathered = Vec::from_iter(self.bodies(epoch).into_iter().map(Gathered::new));
            for disk in honest {
                for volume in disk.volumes(bundle.vault(settings.shards), Some(bundle)) {
                    for (item, share) in shares(*disk, volume, gathered.len()) {
                        gathered[item].add(share).expect("an honest peer stores the right pieces");
                    }
                }
            }
            assert!(
                gathered.iter().all(|block| block.missing() == 0),
                "honest archivists lack pieces of {bundle}"
            );
        }
    }
}
