//! The votes and pieces that each store has called durable. Each time that a store is opened again, after
//! whatever a crash or a power loss did to its files, it is held to its word.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proofs::certificate::Statement;
use proofs::pieces::{Gathered, Share};
use proofs::{BlockId, Height, Leaf};
use protocol::runtime::Disk;
use protocol::storage::{AbstainReason, BlockStore, BlockStoreItem, Record};

use super::Oracle;
use crate::network::MachineId;

#[derive(Default)]
struct Stored {
    shares: BTreeMap<BlockId, Share>,
    votes: BTreeSet<Statement>,
    /// The synced votes that were gone after its files had been tampered with.
    lost_votes: BTreeSet<Statement>,
    /// Handed to the store, and not yet synced.
    unsynced: Vec<Written>,
    /// Its files have been tampered with since it was last opened.
    is_in_doubt: bool,
    /// They have been at some time.
    was_tampered_with: bool,
    /// It was told that it may drop the blocks below this, which the archive must then have.
    pruned: Height,
    /// And those of these stretches, each by its first height.
    pruned_among: BTreeMap<Height, Height>,
    /// Its WAL is known to lack no vote.
    has_wal: bool,
}

impl Stored {
    fn may_drop_among(&self, height: Height) -> bool {
        self.pruned_among.range(..=height).any(|(_, end)| height < *end)
    }
}

enum Written {
    Share(BlockId, Share),
    Vote(Statement),
    Complete,
}

#[derive(Default)]
pub struct Disks(BTreeMap<MachineId, Stored>);

impl Disks {
    pub fn has_vote(&self, place: MachineId, statement: Statement) -> bool {
        self.0[&place].votes.contains(&statement)
    }

    pub fn has_lost_vote(&self, place: MachineId, statement: Statement) -> bool {
        self.0[&place].lost_votes.contains(&statement)
    }

    pub fn has_share(&self, place: MachineId, block: BlockId) -> bool {
        self.0[&place].shares.contains_key(&block)
    }

    /// Whether the store has not even been handed the pieces of a block that it was not told to drop.
    pub fn lacks_share(&self, place: MachineId, block: BlockId) -> bool {
        let stored @ Stored { unsynced, pruned, .. } = &self.0[&place];
        let is_it = |written: &Written| matches!(written, Written::Share(other, _) if *other == block);
        block.height > *pruned
            && !stored.may_drop_among(block.height)
            && !self.has_share(place, block)
            && !unsynced.iter().any(is_it)
    }

    pub fn has_wal(&self, place: MachineId) -> bool {
        self.0[&place].has_wal
    }

    pub fn complete(&mut self, place: MachineId) {
        self.0.entry(place).or_default().has_wal = true;
    }

    pub fn is_settled(&self, place: MachineId) -> bool {
        self.0[&place].unsynced.is_empty()
    }

    pub fn pruned(&self) -> Height {
        self.0.values().map(|stored| stored.pruned).max().unwrap_or_default()
    }

    /// The later blocks that some peer was told that it may drop.
    pub fn pruned_among(&self) -> impl Iterator<Item = Range<Height>> {
        self.0.values().flat_map(|stored| &stored.pruned_among).map(|(start, end)| *start..*end)
    }

    pub fn doubt(&mut self, place: MachineId) {
        let stored = self.0.entry(place).or_default();
        (stored.is_in_doubt, stored.was_tampered_with) = (true, true);
    }

    /// A false alarm would keep a peer from voting in a stuck log.
    pub fn check_doubt(&self, place: MachineId) {
        assert!(self.0[&place].was_tampered_with, "peer {place} doubts a journal that is sound");
    }

    /// As many of a block's pieces as it takes, if honest disks have that many.
    pub fn pieces(&self, leaf: &Leaf, is_honest: impl Fn(MachineId) -> bool) -> Gathered {
        let (block, mut pieces) = (leaf.id(), Gathered::new(leaf.header.body));
        let sound = self.0.iter().filter(|(place, stored)| is_honest(**place) && !stored.is_in_doubt);
        for share in sound.filter_map(|(_, stored)| stored.shares.get(&block)) {
            if pieces.missing() > 0 {
                pieces.add(share.clone()).expect("an honest peer stores the right pieces");
            }
        }
        pieces
    }
}

impl Oracle {
    /// Some peer was told that it may drop the blocks below this.
    pub fn pruned(&self) -> Height {
        self.disks.pruned()
    }

    /// Its operator has vouched for its WAL.
    pub fn trust(&mut self, place: MachineId) {
        self.disks.complete(place);
    }

    /// Its disk is swapped for another, and it is excused nothing else.
    pub fn swap_disk(&mut self, place: MachineId) {
        self.disks.doubt(place);
    }

    /// Notes a group of writes. Returns how many of all those unsynced come before its last request to sync.
    pub fn writing(&mut self, place: MachineId, writes: &[Disk]) -> usize {
        let (Stored { unsynced, pruned, pruned_among, .. }, mut promised) =
            (self.disks.0.entry(place).or_default(), 0);
        for write in writes {
            match write {
                Disk::Persist(BlockStoreItem::Share(leaf, share)) => {
                    unsynced.push(Written::Share(leaf.id(), share.clone()))
                }
                Disk::Append(Record::Vote(statement)) => unsynced.push(Written::Vote(*statement)),
                Disk::Append(Record::Complete) => unsynced.push(Written::Complete),
                Disk::Prune(height, _) => *pruned = (*pruned).max(*height),
                Disk::PruneAmong(Range { start, end }, _) => {
                    let known = pruned_among.entry(*start).or_default();
                    *known = (*known).max(*end);
                }
                Disk::Sync(_) => promised = unsynced.len(),
                _ => {}
            }
        }
        promised
    }

    pub fn synced(&mut self, place: MachineId, promised: usize) {
        let stored = self.disks.0.entry(place).or_default();
        for written in stored.unsynced.drain(..promised) {
            match written {
                Written::Share(block, share) => _ = stored.shares.insert(block, share),
                Written::Vote(statement) => _ = stored.votes.insert(statement),
                Written::Complete => {}
            }
        }
    }

    pub fn reopened(&mut self, place: MachineId, wal: &[Record], block_store: &dyn BlockStore) {
        let stored = self.disks.0.entry(place).or_default();
        let found = self.leaves.keys().filter_map(|block| Some((*block, block_store.share(*block)?.1)));
        let shares: BTreeMap<_, _> = found.collect();
        let vote = |record: &Record| if let Record::Vote(vote) = record { Some(*vote) } else { None };
        let votes: BTreeSet<_> = wal.iter().filter_map(vote).collect();
        if !stored.is_in_doubt {
            let lost = stored
                .shares
                .keys()
                .filter(|block| !stored.may_drop_among(block.height))
                .find(|block| block.height >= stored.pruned && !shares.contains_key(block));
            assert_eq!(lost, None, "peer {place} lost pieces that it had synced");
            // A vote may be dropped once the disk also holds a header that shows its round to be over.
            let tip = block_store
                .header(block_store.tip())
                .map(|tip| (tip.leaf.header.epoch, tip.leaf.header.round));
            let lost = stored.votes.difference(&votes).find(|vote| Some((vote.epoch, vote.round)) >= tip);
            assert_eq!(lost, None, "peer {place} lost a vote that it had synced, and its tip is at {tip:?}");
        }
        let has_wal = wal.iter().fold(false, |has_wal, record| match record {
            Record::Complete => true,
            Record::Doubted(AbstainReason::Lost) => false,
            _ => has_wal,
        });
        let Stored { pruned, was_tampered_with, .. } = *stored;
        let pruned_among = std::mem::take(&mut stored.pruned_among);
        let mut lost_votes = std::mem::take(&mut stored.lost_votes);
        if stored.is_in_doubt {
            lost_votes.extend(stored.votes.difference(&votes));
        }
        if std::mem::replace(
            stored,
            Stored {
                shares,
                votes,
                lost_votes,
                has_wal,
                pruned,
                pruned_among,
                was_tampered_with,
                ..Stored::default()
            },
        )
        .is_in_doubt
        {
            self.audit();
        }
        if !self.machines[place].lies && wal.iter().any(|record| matches!(record, Record::Doubted(_))) {
            self.disks.check_doubt(place);
        }
    }
}
