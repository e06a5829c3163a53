//! A page of a folder: every key from a given place up to the page's last, in order, with none left out.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Chain, View};
use crate::codec::List;
use crate::row::{BorrowedRow, Leaf, Path, Row};
use crate::tree::BadRows;
use crate::trie::{PartialTree, Span};
use crate::{BadProof, Folder, Hash, Height, Key, Value};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListProof {
    chain: Chain,
    tree: PartialTree<Leaf>,
    /// Tombstones too, since only its row shows that a key was deleted.
    rows: List<Row, { ListProof::ROWS_MAX }>,
    more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenPage {
    rows: Vec<Row>,
    deleted: Vec<Row>,
    next: Option<Key>,
    height: Height,
    /// How many rows it had, tombstones included, and the most bytes that its keeper can have read for them.
    size: (usize, usize),
}

impl ProvenPage {
    /// The keys that hold a value, in order. There may be none, and still be a next page.
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    /// The tombstones in this page's range.
    pub fn deleted(&self) -> &[Row] {
        &self.deleted
    }

    /// The key that the next page comes after, or `None` if the folder certainly ends here.
    pub fn next(&self) -> Option<&Key> {
        self.next.as_ref()
    }

    pub fn height(&self) -> Height {
        self.height
    }

    /// Whether it has no more rows than an honest keeper gives when it is asked for `limit`.
    pub fn is_within(&self, limit: usize) -> bool {
        self.size.0 <= limit.max(1)
    }

    /// Whether it is as large as an honest keeper makes a page of up to `limit` rows. Small ones could draw a listing out.
    pub fn is_ample(&self, limit: usize) -> bool {
        let (rows, bytes) = self.size;
        self.next.is_none() || rows >= limit.min(ListProof::ROWS_MAX) || bytes > ListProof::ROW_BYTES
    }
}

fn bounds(folder: &Folder, after: Option<&Key>, last: Option<&Row>) -> (Path, Path) {
    let (start, end) = Path::around(folder);
    (
        after.filter(|key| folder.holds(key)).map_or(start, Path::after),
        last.map_or(end, |row| Path::of(&row.key)),
    )
}

impl ListProof {
    /// The oldest protocol version whose programs can decode it.
    pub fn protocol(&self) -> crate::Protocol {
        self.chain.protocol()
    }

    pub const ROWS_MAX: usize = 1000;
    /// A page ends with the row that takes it past this.
    const ROW_BYTES: usize = 1 << 20;

    /// Up to `limit` rows that follow `after`, tombstones included.
    pub fn prove(view: View, folder: &Folder, after: Option<&Key>, limit: usize) -> Result<Self, BadRows> {
        let limit = limit.clamp(1, Self::ROWS_MAX);
        let (first, last) = bounds(folder, after, None);
        let rest = Span { first: &first, last: &last };
        // Take from each layer one row more than could be on the page, oldest layer first.
        let (mut in_tree, mut bytes) = (Vec::new(), 0);
        view.rows.scan(rest, &mut |kept| {
            bytes += kept.row.bytes();
            in_tree.push((kept.path, kept.row));
            in_tree.len() <= limit && bytes <= Self::ROW_BYTES
        })?;
        let mut newest: BTreeMap<_, _> = in_tree.iter().map(|(path, row)| (&path[..], row.lend())).collect();
        let scanned_to = in_tree.last().filter(|_| bytes > Self::ROW_BYTES).map(|(path, _)| &path[..]);
        let rest = Span { last: scanned_to.unwrap_or(rest.last), ..rest };
        newest.extend(view.unfolded().iter().flat_map(|(_, run)| run.within(rest).take(limit + 1)));

        let mut bytes = 0;
        let fits = |row: &BorrowedRow| {
            let before = bytes;
            bytes += row.bytes();
            before <= Self::ROW_BYTES
        };
        let rows = List::first_of(
            newest.values().copied().take(limit).take_while(fits).filter_map(BorrowedRow::to_row),
        );
        let more = rows.len() < newest.len() || scanned_to.is_some();
        let (first, last) = bounds(folder, after, rows.last().filter(|_| more));
        let page = [Span { first: &first, last: &last }];
        let chain = Chain::prove(view.entry, view.unfolded(), |run| Some(run.prove(&page)));
        Ok(Self { chain, tree: view.tree.prove(&page, view.rows, |_| ())?, rows, more })
    }

    /// The height that it claims to be of.
    pub fn height(&self) -> Height {
        self.chain.entry.height
    }

    pub fn check(&self, table: Hash, folder: &Folder, after: Option<&Key>) -> Result<ProvenPage, BadProof> {
        self.chain.entry.check(table)?;
        BadProof::unless(self.rows.iter().all(|row| folder.holds(&row.key)), "a row is in another folder")?;
        BadProof::unless(!(self.more && self.rows.is_empty()), "the page gets nowhere")?;
        let last_row = self.rows.last().filter(|_| self.more);
        let (first, last) = bounds(folder, after, last_row);
        let (page, folder) = (Span { first: &first, last: &last }, folder.hash());

        let (runs, tree) = (self.chain.runs(&folder)?, self.chain.tree(&self.tree)?);
        let mut newest: BTreeMap<_, _> =
            tree.range(page)?.into_iter().map(|(path, leaf)| (path, leaf.row)).collect();
        let folded = newest.clone();
        for run in runs.iter().rev() {
            newest.extend(run.trie.range(page)?);
        }
        let same = |(row, (path, digest)): (&Row, (&&[u8], &Hash))| {
            *Path::in_folder(&folder, row.key.name()) == **path && row.digest() == *digest
        };
        let complete = self.rows.len() == newest.len() && self.rows.iter().zip(&newest).all(same);
        BadProof::unless(complete, "the rows are not the folder's")?;
        // A keeper stops when the tree's rows fill a page, and one that a run has since written over may have been of any size.
        let replaced = folded.iter().filter(|(path, digest)| newest.get(*path) != Some(digest)).count();
        let size = (
            self.rows.len(),
            self.rows.iter().map(Row::bytes).sum::<usize>() + replaced * (Value::BYTES_MAX + 2),
        );
        let rows = self.rows.iter().filter(|row| row.value.is_some()).cloned().collect();
        let deleted = self.rows.iter().filter(|row| row.value.is_none()).cloned().collect();
        Ok(ProvenPage {
            rows,
            deleted,
            next: last_row.map(|row| row.key.clone()),
            height: self.height(),
            size,
        })
    }
}
