//! A stretch of a shard's tree, for copying it from keepers who may lie.
//!
//! A chunk that passes holds every row of that tree from the place that was asked for up to its last row.
//!
//! A keeper that has an older copy is sent only the rows that are newer. It puts its own in between, and checks the whole.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::row::{Kept, Leaf, Past, Path, Row};
use crate::tree::{BadRows, Rows, Tree};
use crate::trie::{Builder, Hasher, PartialTree, Prefix, Span};
use crate::{BadProof, Hash, Height, Key};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    rows: Vec<(Row, Past)>,
    more: bool,
    /// The tree, open only at the stretch's two ends. The rows supply all that lies between.
    ends: PartialTree<Leaf>,
}

/// The rows of a checked chunk.
#[derive(Clone, Debug)]
pub struct ProvenChunk {
    pub rows: Vec<Kept>,
    /// What to ask for next, unless the tree ends here.
    pub next: Option<Key>,
}

fn stretch<'a>(start: &'a Option<Path>, rows: &'a [Kept], more: bool) -> Span<'a> {
    let last = rows.last().filter(|_| more).map_or(Span::ALL.last, |kept| &kept.path);
    Span { first: start.as_deref().unwrap_or_default(), last }
}

impl Chunk {
    /// The rows that follow `after`, stopping once they pass `bytes`.
    pub fn prove(tree: &Tree, rows: &dyn Rows, after: Option<&Key>, bytes: usize) -> Result<Self, BadRows> {
        let (start, mut taken, mut filled) = (after.map(Path::after), Vec::new(), 0);
        rows.scan(stretch(&start, &[], false), &mut |kept| {
            filled += kept.bytes();
            taken.push(kept);
            filled <= bytes
        })?;
        let more = filled > bytes;
        let Span { first, last } = stretch(&start, &taken, more);
        let ends = tree.prove(&[Span::only(first), Span::only(last)], rows, |_| ())?;
        let rows = taken.into_iter().map(|kept| kept.checked_past().map(|past| (kept.row, past)));
        Ok(Self { rows: rows.collect::<Option<_>>().ok_or(BadRows::Damaged)?, more, ends })
    }

    /// Leaves out the rows that were written up to `height`, but for the one that marks the stretch's end.
    pub fn since(mut self, height: Height) -> Self {
        let last = self.rows.pop_if(|_| self.more);
        self.rows.retain(|(row, _)| row.position.height > height);
        self.rows.extend(last);
        self
    }

    /// The keys that it claims to have rows for.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.rows.iter().map(|(row, _)| &row.key)
    }

    /// Undoes [`Self::since`] with the `own` rows of an older copy, which are believed no more than the chunk is. There is
    /// nothing if they cannot be read, or if the result is longer than a chunk of `bytes` can be.
    pub fn filled(self, own: &dyn Rows, after: Option<&Key>, bytes: usize) -> Option<Self> {
        let given =
            Vec::from_iter(self.rows.into_iter().map(|(row, past)| (Path::of(&row.key), (row, past))));
        let (start, end) =
            (after.map(Path::after), given.last().filter(|_| self.more).map(|(path, _)| path.clone()));
        let span = Span {
            first: start.as_deref().unwrap_or_default(),
            last: end.as_deref().unwrap_or(Span::ALL.last),
        };
        let (mut given, mut rows, mut room) = (given.into_iter().peekable(), Vec::new(), Some(bytes));
        let mut merge = |kept: Kept| {
            rows.extend(
                std::iter::from_fn(|| given.next_if(|(path, _)| *path < kept.path)).map(|(_, row)| row),
            );
            if given.peek().is_none_or(|(path, _)| *path != kept.path) {
                room = room.and_then(|room| room.checked_sub(kept.bytes()));
                let past = kept.past();
                rows.push((kept.row, past));
            }
            room.is_some()
        };
        own.scan(span, &mut merge).ok().and(room)?;
        rows.extend(given.map(|(_, row)| row));
        Some(Self { rows, more: self.more, ends: self.ends })
    }

    pub fn check(self, tree: Hash, after: Option<&Key>) -> Result<ProvenChunk, BadProof> {
        BadProof::unless(
            self.rows.iter().all(|(row, past)| past.is_well_formed(&row.key)),
            "a row's past is cut short",
        )?;
        BadProof::unless(!(self.more && self.rows.is_empty()), "the chunk gets nowhere")?;
        let rows: Vec<_> = self.rows.into_iter().map(|(row, past)| Kept::new(row, past)).collect();
        let start = after.map(Path::after);
        let span = stretch(&start, &rows, self.more);
        let in_order = rows.is_sorted_by(|a, b| a.path < b.path);
        let in_span = rows.first().is_none_or(|first| &first.path[..] >= span.first);
        BadProof::unless(in_order && in_span, "the rows are out of order")?;

        // Build the tree again, from what lies wholly outside the stretch and from the rows alone within it.
        let (mut whole, hasher) = (Builder::default(), &mut Hasher::default());
        let inside: Vec<_> = rows.iter().map(|kept| (&kept.path, kept.lend().leaf_hash(hasher))).collect();
        let mut inside = inside.into_iter().map(|(path, hash)| (Prefix::whole(path), hash));
        let root = self.ends.walk(hasher, |hasher, prefix, hash, _| {
            if prefix.compare(span.first).is_lt() {
                whole.add(hasher, prefix, hash);
            } else if prefix.compare(span.last).is_gt() {
                inside.by_ref().for_each(|(path, hash)| whole.add(hasher, path, hash));
                whole.add(hasher, prefix, hash);
            }
            Ok(())
        })?;
        inside.for_each(|(path, hash)| whole.add(hasher, path, hash));
        BadProof::unless(
            whole.root(hasher) == tree && hasher.get(root) == tree,
            "the rows are not that tree's",
        )?;
        Ok(ProvenChunk { next: rows.last().filter(|_| self.more).map(|kept| kept.row.key.clone()), rows })
    }
}
