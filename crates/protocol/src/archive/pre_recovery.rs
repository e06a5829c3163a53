//! The archive of the federations that this one was recovered from. Each survivor serves what its old disk has, and
//! the new vaults fill their pre-recovery epochs from that.
//!
//! Their registries and committees are gone, so nothing here rests on either. A recovery's genesis is a leaf of the same
//! log, which proves every earlier header, and it names the last snapshots.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bundle::{Catalog, Manifest, STRIPE_ITEMS_MAX};
use proofs::codec::List;
use proofs::pieces::{Gathered, PIECES_NEEDED, Share};
use proofs::pool::Pool;
use proofs::registry::{Bundle, LAST_BLOCKS_MAX};
use proofs::seats::{SEATS, Seats};
use proofs::{BadProof, BlockId, CertifiedHeader, Contact, Genesis, Height, Leaf, Shard};

use super::disk::{kept_manifest, partly_repaired, volumes};
use super::packing::read_stripe;
use crate::Stored;
use crate::storage::archive::{Pieces, Segment, Volume};
use crate::wire::archive::{PreRecoveryBlock, Query};
use crate::wire::{Answer, Cannot};

/// How many peers are asked about one block at once.
pub const ASKED_AT_ONCE: usize = 8;
const LEAVES_MAX: usize = 256;
/// A salvage looks through this many blocks in the block store, or four epochs. Older ones have long been archived.
const PERSISTED_MIN: u64 = 4096;

impl PreRecoveryBlock {
    /// The pieces that its sender has, if it knows.
    pub(super) fn seats(&self) -> Option<Seats> {
        (!self.is_unsure).then(|| self.shares.iter().flat_map(|share| share.seats().iter()).collect())
    }
}

/// Headers from before a recovery that have been proved. Each shortens the way to those before it.
#[derive(Default)]
pub struct Leaves(BTreeMap<Height, Leaf>);

/// The way to one block from before a recovery. Each header on it gives the root of one that is at most half as far off.
#[derive(Clone)]
pub struct Trail {
    wanted: Height,
    next: BlockId,
    found: Option<(CertifiedHeader, Gathered)>,
    part: Part,
}

/// How much of a block is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Header,
    Transactions,
    Body,
}

/// The pieces that a stopped peer has, by its own word.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// Of each of so many blocks from this one on.
    pub blocks: Vec<(Height, u32, Seats)>,
    /// Each with the height up to which it has every write.
    pub snapshots: Vec<(Bundle, Height, Seats)>,
}

/// Who is asked first: the first pool, all of whom are survivors, and then the others in `pool`.
pub fn survivors(genesis: &Genesis, pool: &Pool) -> Vec<Contact> {
    let (first, members) = (genesis.pool(), pool.members().map(|(_, member)| &member.contact));
    let later = members.filter(|contact| first.find(&contact.key).is_none());
    // The newer pool has the newer address.
    let newest = |old: &Contact| pool.find(&old.key).map_or(old, |id| &pool.member(id).contact).clone();
    first.members().map(|(_, member)| newest(&member.contact)).chain(later.cloned()).collect()
}

impl Trail {
    /// Returns nothing unless `wanted` is from before `genesis`.
    pub fn new(genesis: &Genesis, known: &Leaves, wanted: Height, part: Part) -> Option<Self> {
        let old = genesis.predecessor().filter(|old| wanted <= old.last.header.height)?;
        let mut trail = Self { wanted, next: old.last.id(), found: None, part };
        trail.pass(known.0.range(wanted..).next().map_or(&old.last, |(_, leaf)| leaf))?;
        let named = old.last_blocks.iter().map(|(block, _)| *block).find(|block| block.height >= wanted);
        trail.next = named.filter(|named| named.height < trail.next.height).unwrap_or(trail.next);
        Some(trail)
    }

    /// `leaf` must have been proved.
    fn pass(&mut self, leaf: &Leaf) -> Option<()> {
        if leaf.header.height > self.wanted {
            self.next = leaf.towards(self.wanted)?;
        } else if self.found.is_none() {
            let header = CertifiedHeader::vouched(leaf.clone(), leaf.id()).ok()?;
            (self.next, self.found) = (header.id(), Some((header, Gathered::new(leaf.header.body))));
        }
        Some(())
    }

    /// The block to ask about.
    pub fn sought(&self) -> BlockId {
        self.next
    }

    pub fn query(&self) -> Query {
        Query::PreRecovery {
            block: self.next,
            with_pieces: self.part != Part::Header && self.next.height == self.wanted,
        }
    }

    /// Takes anyone's answer. One about another block is late, or false.
    pub fn receive(&mut self, known: &mut Leaves, answer: PreRecoveryBlock) -> Result<(), BadProof> {
        self.step(known, answer.leaf)?;
        let Some((_, pieces)) = &mut self.found else { return Ok(()) };
        answer.shares.into_iter().try_for_each(|share| pieces.add(share))
    }

    /// Takes the header that is sought.
    pub fn step(&mut self, known: &mut Leaves, leaf: Leaf) -> Result<(), BadProof> {
        let header = CertifiedHeader::vouched(leaf, self.next)?;
        self.pass(header.leaf());
        if known.0.len() == LEAVES_MAX {
            // Readers go up the log or down it, so the end that they have left behind is dropped.
            let distance = |end: Option<&Height>| end.map(|end| end.0.abs_diff(header.height.0));
            match distance(known.0.keys().next()) < distance(known.0.keys().next_back()) {
                true => known.0.pop_last(),
                false => known.0.pop_first(),
            };
        }
        known.0.insert(header.height, header.leaf().clone());
        Ok(())
    }

    pub(super) fn header(&self) -> Option<&CertifiedHeader> {
        self.found.as_ref().map(|(header, _)| header)
    }

    /// The block's header, once that is here with as many pieces as are wanted.
    pub fn end(&self) -> Option<&(CertifiedHeader, Gathered)> {
        self.found
            .as_ref()
            .filter(|(header, pieces)| !self.part.needs_pieces(header) || pieces.missing() == 0)
    }
}

impl Part {
    fn needs_pieces(self, header: &CertifiedHeader) -> bool {
        self == Self::Body || self == Self::Transactions && header.transactions > 0
    }
}

fn disks(stored: &Stored) -> impl Iterator<Item = &Stored> {
    std::iter::once(stored).chain(stored.block_store.retired())
}

/// Returns a test of whether the reads from now on may have missed something.
fn watch_reads(stored: &Stored) -> impl Fn() -> bool {
    let failed_reads = || disks(stored).map(|disk| disk.block_store.archive().failed_reads()).sum::<u64>();
    let failed_before = failed_reads();
    move || stored.block_store.has_unopened() || failed_reads() != failed_before
}

/// The blocks of `bundle` that the recovery gave up as lost. An epoch counts as whole without them, but a peer that the
/// recovery left out may come back with their pieces, so its archivists go on wanting them.
pub(super) fn given_up(stored: &Stored, bundle: Bundle) -> Vec<Height> {
    let Bundle::PreRecovery(number) = bundle else { return Vec::new() };
    stored.former.heights(number).map_or(Vec::new(), |heights| stored.former.lost(&heights).into_vec())
}

pub fn has_pre_recovery_volumes(stored: &Stored, vault: Shard) -> bool {
    stored
        .block_store
        .archive()
        .volumes(vault, None)
        .iter()
        .any(|it| matches!(it.bundle, Bundle::PreRecovery(_)))
}

/// Answers from this peer's volumes, from its old disks, or from the blocks that the recovery handed on. A holder is let
/// go on its word that it lacks a block, so it does not give that word if a read has failed meanwhile, or an old disk
/// could not be opened.
pub(super) fn answer(stored: &Stored, block: BlockId, with_pieces: bool) -> Option<Answer> {
    let (is_unsure, mut pieces) = (watch_reads(stored), Vec::new());
    let found = Found::among(stored, block.height..=block.height);
    let Some(leaf) = found.leaves.first().filter(|leaf| leaf.id() == block).cloned() else {
        return is_unsure().then_some(Answer::Cannot(Cannot::Busy));
    };
    if with_pieces {
        found.add_pieces(block.height, &mut pieces);
    }
    let shares = List::first_of(pieces.into_iter().map(|(_, share)| share));
    Some(Answer::PreRecovery(PreRecoveryBlock { leaf, shares, is_unsure: is_unsure() }.into()))
}

/// What this peer's volumes and old disks have of the block at `height`, which may be of any of its federations.
pub(crate) fn pieces_at(stored: &Stored, height: Height) -> Option<(Leaf, Vec<Share>)> {
    let (mut found, mut pieces) = (Found::among(stored, height..=height), Vec::new());
    found.add_pieces(height, &mut pieces);
    Some((found.leaves.pop()?, pieces.into_iter().map(|(_, share)| share).collect()))
}

/// Likewise, but fails unless that is sure to be all.
pub fn all_pieces_at(stored: &Stored, height: Height) -> io::Result<Option<(Leaf, Vec<Share>)>> {
    let (is_unsure, found) = (watch_reads(stored), pieces_at(stored, height));
    if is_unsure() { Err(io::Error::other("a disk could not be read")) } else { Ok(found) }
}

/// A pre-recovery epoch's manifest, if this peer's disks have all of its headers.
pub(super) fn contents(stored: &Stored, number: u32) -> Option<Manifest> {
    disks(stored).find_map(|disk| kept_manifest(disk, Bundle::PreRecovery(number))).or_else(|| {
        let heights = stored.former.heights(number)?;
        let successors = disks(stored).filter(|disk| disk.federation.settings.origin > *heights.end());
        let lost = successors.min_by_key(|disk| disk.federation.settings.origin)?.former.lost(&heights);
        let (count, mut leaves) =
            (heights.end().since(*heights.start()), Found::among(stored, heights).leaves.into_iter());
        let first = leaves.next().filter(|_| leaves.len() as u64 == count)?.into();
        Some(Manifest::PreRecovery { first, later: List::first_of(leaves.map(|leaf| leaf.header)), lost })
    })
}

/// Adds what else this peer has of `count` items of a pre-recovery epoch, from the `first`.
pub(super) fn add_to_stripe(
    stored: &Stored,
    number: u32,
    (first, count): (u32, u8),
    pieces: &mut Vec<(u8, Share)>,
) -> Option<()> {
    let heights = stored.former.heights(number)?;
    let (first, more) =
        (heights.start().plus(first.into()), count.min(STRIPE_ITEMS_MAX as u8).checked_sub(1)?);
    Found::among(stored, first..=first.plus(more.into()).min(*heights.end())).add_pieces(first, pieces);
    Some(())
}

/// What this peer's disks have of some blocks of one pre-recovery epoch.
struct Found<'a> {
    /// In order.
    leaves: Vec<Leaf>,
    /// Each disk, with the bundle in which it has those blocks, if it has one, and that bundle's first height.
    disks: Vec<(&'a Stored, Option<(Catalog, Height)>)>,
}

impl<'a> Found<'a> {
    fn among(stored: &'a Stored, heights: RangeInclusive<Height>) -> Self {
        let (first, last, mut leaves) = (*heights.start(), *heights.end(), BTreeMap::new());
        let look = |disk: &'a Stored| {
            let epoch = Bundle::Epoch(disk.federation.settings.epoch_of(last));
            let filed = catalog(disk, disk.former.with(last).map_or(epoch, Bundle::PreRecovery));
            let archived = filed.as_ref().map(Catalog::leaves).unwrap_or_default();
            let filed = filed.zip(archived.first().map(|leaf| leaf.header.height));
            let archived = archived.into_iter().map(|leaf| (leaf.header.height, leaf));
            leaves.extend(archived.filter(|(height, _)| heights.contains(height)));
            for height in first.through(last) {
                let handed = || Some(disk.block_store.share(disk.former.handed(height)?)?.0);
                let alone = || Some(partial_repairs(disk, height).next()?.0);
                if let Entry::Vacant(entry) = leaves.entry(height)
                    && let Some(leaf) =
                        disk.header(height).map(|header| header.leaf().clone()).or_else(handed).or_else(alone)
                {
                    entry.insert(leaf);
                }
            }
            (disk, filed)
        };
        let disks = disks(stored).map(look).collect();
        Self { leaves: leaves.into_values().collect(), disks }
    }

    /// Adds each share that helps to rebuild one of the blocks, which are counted from `first`.
    fn add_pieces(&self, first: Height, pieces: &mut Vec<(u8, Share)>) {
        let mut held = BTreeMap::<u8, Seats>::new();
        pieces.iter().for_each(|(nth, share)| *held.entry(*nth).or_default() |= share.seats());
        for (disk, filed) in &self.disks {
            let mut read = BTreeMap::<u32, Vec<_>>::new();
            for leaf in &self.leaves {
                let nth = leaf.header.height.since(first) as u8;
                let held = held.entry(nth).or_default();
                let archived = filed.as_ref().and_then(|(catalog, start)| {
                    let item = leaf.header.height.0.checked_sub(start.0)? as u32;
                    let items = catalog.stripe_of(item)?;
                    let place = (item - items.start) as usize;
                    (catalog.codings(&items)[place] == leaf.header.body).then_some(())?;
                    let all =
                        volumes(disk, catalog.bundle()).flat_map(|each| stripe(disk, each, items.start));
                    let all = read.entry(items.start).or_insert_with(|| all.collect()).iter();
                    Some(all.filter(move |(at, _)| usize::from(*at) == place).map(|(_, share)| share.clone()))
                });
                let persisted = disk.block_store.share(leaf.id()).map(|(_, share)| share);
                let alone = partial_repairs(disk, leaf.header.height).map(|(_, share)| share);
                for share in archived.into_iter().flatten().chain(persisted).chain(alone) {
                    if held.count() < PIECES_NEEDED && *held & share.seats() != share.seats() {
                        *held |= share.seats();
                        pieces.push((nth, share));
                    }
                }
            }
        }
    }
}

/// What each of this disk's assignments has kept of a block whose pre-recovery epoch could not be had whole.
fn partial_repairs(disk: &Stored, height: Height) -> impl Iterator<Item = (Leaf, Share)> {
    let epoch = disk.former.with(height).and_then(|number| Some((number, disk.former.heights(number)?)));
    epoch.into_iter().flat_map(move |(number, heights)| {
        let item = height.since(*heights.start()) as u32;
        volumes(disk, Bundle::PreRecovery(number))
            .filter_map(move |it| partly_repaired(disk.block_store.archive(), it, item))
    })
}

fn catalog(disk: &Stored, bundle: Bundle) -> Option<Catalog> {
    let contents = kept_manifest(disk, bundle)?;
    let digest = contents.digest();
    contents.check(disk.federation, bundle, digest).ok()
}

fn stripe(disk: &Stored, volume: Volume, first: u32) -> Pieces {
    let page = disk.block_store.archive().read(volume, Segment::Stripe(first));
    page.and_then(|page| read_stripe(&page)).unwrap_or_default()
}

/// The places of which `volume` has a piece of every one of `items`.
fn places(disk: &Stored, volume: Volume, items: &Range<u32>) -> Seats {
    let mut held = [Seats::default(); STRIPE_ITEMS_MAX];
    for (nth, share) in stripe(disk, volume, items.start) {
        held.get_mut(usize::from(nth)).into_iter().for_each(|held| *held |= share.seats());
    }
    held.into_iter().take(items.len()).reduce(|all, held| all & held).unwrap_or_default()
}

impl Inventory {
    /// Reads every piece on this peer's disk, and on those that earlier recoveries set aside.
    pub fn of(stored: &Stored) -> Self {
        let mut inventory = Self::default();
        for disk in disks(stored) {
            let archive = disk.block_store.archive();
            for volume in archive.vaults().into_iter().flat_map(|vault| archive.volumes(vault, None)) {
                inventory.add_volume(disk, volume);
                inventory.add_partial_repairs(disk, volume);
            }
            let (settings, tip) = (disk.federation.settings, disk.tip(Height(0)).height);
            let oldest = tip.minus(PERSISTED_MIN.max(4 * settings.epoch_blocks)).max(settings.origin);
            let first =
                disk.header(settings.origin).map(|genesis| (genesis.leaf().clone(), Share::default()));
            let handed = std::iter::successors(first, |(leaf, _)| disk.block_store.share(leaf.parent()))
                .take(LAST_BLOCKS_MAX + 1);
            let persisted =
                oldest.next().through(tip).filter_map(|height| disk.header(height)).map(|header| {
                    disk.block_store
                        .share(header.id())
                        .unwrap_or_else(|| (header.leaf().clone(), Share::default()))
                });
            handed.chain(persisted).for_each(|block| inventory.add_block(block));
        }
        inventory
    }

    fn add_volume(&mut self, disk: &Stored, volume: Volume) -> Option<()> {
        let catalog = catalog(disk, volume.bundle)?;
        let held = catalog.stripes().iter().map(|items| (items, places(disk, volume, items)));
        if let Some(entry) = catalog.entry() {
            let seats = held.map(|(_, seats)| seats).reduce(|all, seats| all & seats)?;
            self.snapshots.push((volume.bundle, entry.folded_through(), seats));
        } else {
            let each =
                held.flat_map(|(items, seats)| catalog.codings(items).iter().map(move |it| (it, seats)));
            for (Leaf { header, .. }, (coding, seats)) in catalog.leaves().into_iter().zip(each) {
                if header.transactions == 0 || *coding == header.body {
                    self.add_blocks(header.height, 1, seats);
                }
            }
        }
        Some(())
    }

    fn add_partial_repairs(&mut self, disk: &Stored, volume: Volume) -> Option<()> {
        let Bundle::PreRecovery(number) = volume.bundle else { return None };
        let (first, last) = disk.former.heights(number)?.into_inner();
        let kept = (0..=last.since(first) as u32)
            .filter_map(|item| partly_repaired(disk.block_store.archive(), volume, item));
        kept.for_each(|block| self.add_block(block));
        Some(())
    }

    fn add_block(&mut self, (Leaf { header, .. }, share): (Leaf, Share)) {
        let seats = if header.transactions == 0 { (0..SEATS).collect() } else { share.seats() };
        self.add_blocks(header.height, 1, seats);
    }

    fn add_blocks(&mut self, first: Height, count: u32, seats: Seats) {
        match self.blocks.last_mut() {
            Some((start, more, same)) if start.plus((*more).into()) == first && *same == seats => {
                *more += count
            }
            _ => self.blocks.push((first, count, seats)),
        }
    }
}
