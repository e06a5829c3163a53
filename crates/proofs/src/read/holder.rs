//! Who holds some keys of one shard. A transaction that writes held keys carries this to every seat.
//!
//! Most of a read's proof shows that no unfolded run has the keys. A seat's window can tell it the same, so a proof
//! may leave the runs out and speak only for the shard's last fold.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ReadProof;
use crate::codec::List;
use crate::row::{Leaf, Path, Row};
use crate::table::EntryProof;
use crate::trie::PartialTree;
use crate::{BadProof, BrokerId, Folder, Hash, Height, Key, Protocol};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HolderProof {
    /// A read that stands alone.
    Whole(ReadProof),
    /// The keys' rows in the shard's tree, with nothing of the runs since.
    Folded { entry: EntryProof, tree: PartialTree<Leaf>, rows: List<Option<Row>, { ReadProof::KEYS_MAX }> },
}

impl HolderProof {
    /// The height that it speaks for. Whoever relies on it must know that the keys have not been written since.
    pub fn as_of(&self) -> Height {
        match self {
            Self::Whole(proof) => proof.height(),
            Self::Folded { entry, .. } if entry.entry.head == entry.entry.folded => entry.height,
            Self::Folded { entry, .. } => entry.entry.folded.height,
        }
    }

    /// The oldest protocol version whose blocks may carry it.
    pub fn protocol(&self) -> Protocol {
        match self {
            Self::Whole(proof) => proof.chain.protocol(),
            Self::Folded { .. } => Protocol::default(),
        }
    }

    /// The broker that held each of `keys` at [`Self::as_of`], or nothing for a key that was free.
    pub fn check(&self, table: Hash, keys: &[Key]) -> Result<Vec<Option<BrokerId>>, BadProof> {
        self.check_under(Protocol::NEWEST, table, keys)
    }

    /// The same, by the rules of `protocol`.
    pub fn check_under(
        &self,
        protocol: Protocol,
        table: Hash,
        keys: &[Key],
    ) -> Result<Vec<Option<BrokerId>>, BadProof> {
        let holder = |row: Option<&Row>| row.filter(|row| row.value.is_some()).map(|row| row.writer.broker);
        let (entry, tree, rows) = match self {
            Self::Whole(proof) => {
                let rows = proof.check_under(protocol, table, keys, &mut Default::default())?;
                return Ok(rows.iter().map(|it| holder(it.row())).collect());
            }
            Self::Folded { entry, tree, rows } => (entry, tree, rows),
        };
        BadProof::unless(keys.len() == rows.len(), "it answers for other keys")?;
        let (root, tree) = (entry.check(table)?.tree, tree.check()?);
        BadProof::unless(tree.root() == root, "the tree is not the shard's")?;
        let check = |(key, row): (&Key, &Option<Row>)| {
            let (folder, row) = (Folder::hash_under(protocol, key.split().0.as_bytes()), row.as_ref());
            BadProof::unless(entry.shards.of(&folder) == entry.shard, "it is about another shard")?;
            BadProof::unless(row.is_none_or(|row| row.key == *key), "a row is another key's")?;
            let stored = tree.get(&Path::in_folder(&folder, key.name()))?.map(|leaf| leaf.row);
            BadProof::unless(stored == row.map(Row::digest), "a row is not the tree's").map(|()| holder(row))
        };
        keys.iter().zip(rows).map(check).collect()
    }
}

impl ReadProof {
    /// A proof with no runs, for the keys that were asked at `places`. There is none if a run has one of those keys.
    pub fn without_runs(&self, places: impl IntoIterator<Item = usize>) -> Option<HolderProof> {
        let (entry, rows) =
            (self.entry().clone(), places.into_iter().map(|place| self.rows.get(place).cloned()));
        let rows = List::new(rows.collect::<Option<_>>()?).ok()?;
        let is_folded = rows.iter().flatten().all(|row| row.position.height <= entry.entry.folded.height);
        Some(HolderProof::Folded { entry, tree: self.tree.clone().filter(|_| is_folded)?, rows })
    }
}
