//! Piecing a shard's tree together from copies of which none is whole.
//!
//! No part of such a copy can be proved, since a proof needs the hashes of all the rest. But a row that passes its checksum
//! is true or merely old, so [`join`] takes the newest of each key and checks the root. Rows that have no checksums may be
//! garbled, and take a [search](find_patch).

mod search;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

pub use self::search::find_patch;
use crate::Hash;
use crate::row::{Borrowed, Kept, Path};
use crate::tree::{BadRows, Rows, Tree};
use crate::trie::Span;

/// What one copy has at each key at which it differs from another. `None` is no row at all.
pub type Differences = BTreeMap<Path, Option<Kept>>;

pub type SharedRows = Arc<dyn Rows + Send + Sync>;

pub struct Patched {
    pub rows: SharedRows,
    pub patch: Differences,
}

impl Rows for Patched {
    fn lend(&self, span: Span, visit: &mut dyn FnMut(Borrowed) -> bool) -> Result<(), BadRows> {
        let patch = self.patch.range::<[u8], _>((Bound::Included(span.first), Bound::Unbounded));
        let (mut patch, mut wants_more) =
            (patch.take_while(|(path, _)| &path[..] <= span.last).peekable(), true);
        self.rows.lend(span, &mut |stored| {
            let mut is_patched = false;
            while wants_more && let Some((path, kept)) = patch.next_if(|(path, _)| &path[..] <= stored.path) {
                is_patched = &path[..] == stored.path;
                wants_more = kept.as_ref().is_none_or(|kept| visit(kept.lend()));
            }
            wants_more = wants_more && (is_patched || visit(stored));
            wants_more
        })?;
        while wants_more && let Some((_, kept)) = patch.next() {
            wants_more = kept.as_ref().is_none_or(|kept| visit(kept.lend()));
        }
        Ok(())
    }
}

pub fn row_at(rows: &dyn Rows, path: &[u8]) -> Result<Option<Kept>, BadRows> {
    let mut found = None;
    rows.scan(Span::only(path), &mut |kept| found.replace(kept).is_some()).map(|()| found)
}

/// Whether `row` knows of a write to its key that `other` lacks. A copy that has lost a key's newest row shows an older one or
/// none, and later writes are replayed over that. So its row may be as new as the true one, and lack some of the past.
pub fn is_newer(row: &Kept, other: Option<&Kept>) -> bool {
    let writes =
        |kept: &Kept| (kept.row.position.height, Vec::from_iter(kept.past().heights.iter().rev().copied()));
    other.is_none_or(|other| writes(row) > writes(other))
}

/// The tree that has the certified `root`, with its rows, if the newest row of each key in `own` and some of the `others`
/// gives that root.
///
/// Any of the others may be lies, so every subset of them is tried, and they must be few.
pub fn join(
    own: &SharedRows,
    others: &[Differences],
    root: Hash,
) -> Result<Option<(Tree, Patched)>, BadRows> {
    for subset in (1..1_usize << others.len()).rev() {
        let mut joined = Patched { rows: own.clone(), patch: Differences::new() };
        let heard = (0..others.len()).filter(|nth| subset >> nth & 1 == 1);
        for kept in heard.flat_map(|nth| others[nth].values().flatten()) {
            if is_newer(kept, row_at(&joined, &kept.path)?.as_ref()) {
                joined.patch.insert(kept.path.clone(), Some(kept.clone()));
            }
        }
        if !joined.patch.is_empty() {
            let tree = Tree::over(&joined)?;
            if tree.root() == root {
                return Ok(Some((tree, joined)));
            }
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::List;
    use crate::row::{Past, Row};
    use crate::{Height, Position};

    /// The row of a key that was written at `heights`, as far as some copy knows.
    fn written(key: &str, heights: &[u64]) -> (Path, Kept) {
        let (last, earlier) = heights.split_last().unwrap();
        let position = Position { height: Height(*last), index: 0 };
        let row = Row { key: key.parse().unwrap(), value: None, writer: Default::default(), position };
        let heights = List::first_of(earlier.iter().copied().map(Height));
        let kept = Kept::new(row, Past { heights, ..Past::default() });
        (kept.path.clone(), kept)
    }

    #[test]
    fn one_copy_that_has_a_keys_whole_past_outweighs_all_that_lost_some_and_no_liar_stops_it() {
        let whole =
            BTreeMap::from([written("a/1", &[1, 5, 9]), written("a/2", &[2, 3]), written("b/1", &[4])]);
        let own: SharedRows = Arc::new(BTreeMap::from([written("a/1", &[1, 9]), written("a/2", &[2])]));
        let has =
            |rows: &[(Path, Kept)]| rows.iter().cloned().map(|(path, kept)| (path, Some(kept))).collect();
        let others: [Differences; 4] = [
            has(&[written("a/1", &[9]), written("b/1", &[4])]),
            has(&[written("a/1", &[1, 5, 9])]),
            has(&[written("a/1", &[1, 5, 7, 9]), written("c/1", &[1])]),
            has(&[written("a/2", &[2, 3])]),
        ];
        let root = Tree::over(&whole).unwrap().root();
        let (_, joined) = join(&own, &others, root).unwrap().unwrap();
        assert_eq!(Tree::over(&joined).unwrap().root(), root);
        assert!(join(&own, &others[..3], root).unwrap().is_none());
    }
}
