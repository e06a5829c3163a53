//! Which blocks of a vault's pre-recovery epochs an assignment lacks. A list of those has no bound, so the log has only
//! as much of it as can show that one assignment has all that another does. When that cannot be shown, it is taken to
//! be untrue.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
use crate::{Hash, Height};

const STRETCHES_MAX: usize = 8;

/// The pieces of some blocks in a row, or their headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Stretch {
    is_of_headers: bool,
    first: Height,
    last: Height,
}

/// All that is lacking, in order, and in as few stretches as can be.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Missing(Vec<Stretch>);

/// What the log is told of that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lacks {
    /// A block's header and its pieces each count as one.
    pub count: u32,
    /// Of all the stretches.
    digest: Hash,
    first_few: List<Stretch, STRETCHES_MAX>,
}

fn count(stretches: &[Stretch]) -> u64 {
    let lengths = stretches.iter().map(|it| it.last.0.saturating_sub(it.first.0).saturating_add(1));
    lengths.fold(0, u64::saturating_add)
}

/// `stretches` are of one kind, and in order.
fn covers(stretches: &[Stretch], height: Height) -> bool {
    stretches.get(stretches.partition_point(|it| it.last < height)).is_some_and(|it| it.first <= height)
}

impl Missing {
    /// The pieces of each of `blocks`, and its header unless that is said to be had.
    pub fn of(blocks: impl IntoIterator<Item = (Height, bool)>) -> Self {
        let parts = |(height, has_header): (Height, bool)| {
            let part = |is_of_headers| Stretch { is_of_headers, first: height, last: height };
            [part(false)].into_iter().chain((!has_header).then(|| part(true)))
        };
        Self::joined(blocks.into_iter().flat_map(parts).collect())
    }

    pub fn among<'a>(each: impl IntoIterator<Item = &'a Self>) -> Self {
        Self::joined(each.into_iter().flat_map(|missing| missing.0.iter().copied()).collect())
    }

    fn joined(mut stretches: Vec<Stretch>) -> Self {
        stretches.sort_unstable();
        stretches.dedup_by(|next, kept| {
            let joins = next.is_of_headers == kept.is_of_headers && next.first <= kept.last.next();
            if joins {
                kept.last = kept.last.max(next.last);
            }
            joins
        });
        Self(stretches)
    }

    fn pieces(&self) -> &[Stretch] {
        &self.0[..self.0.partition_point(|it| !it.is_of_headers)]
    }

    /// Whether the pieces of the block at `height` are missing.
    pub fn includes(&self, height: Height) -> bool {
        covers(self.pieces(), height)
    }

    /// The inverse of [`Self::of`].
    pub fn blocks(&self) -> impl Iterator<Item = (Height, bool)> {
        let (pieces, headers) = self.0.split_at(self.pieces().len());
        pieces
            .iter()
            .flat_map(|it| it.first.through(it.last))
            .map(|height| (height, !covers(headers, height)))
    }

    pub fn count(&self) -> u32 {
        count(&self.0).try_into().unwrap_or(u32::MAX)
    }

    pub fn summary(&self) -> Lacks {
        let first_few = List::first_of(self.0.iter().copied());
        Lacks { count: self.count(), digest: Hash::of("lacks", &self.0), first_few }
    }
}

impl Lacks {
    /// Whether `other` is sure to lack all of this too.
    pub fn is_within(&self, other: &Self) -> bool {
        let is_shared = |own: &Stretch| {
            let mut same_kind = other.first_few.iter().filter(|it| it.is_of_headers == own.is_of_headers);
            same_kind.any(|it| it.first <= own.first && own.last <= it.last)
        };
        self == other || self.is_all_listed() && self.first_few.iter().all(is_shared)
    }

    /// Whether this shows that the pieces of the block at `height` are not lacking.
    pub fn excludes(&self, height: Height) -> bool {
        match self.first_few.iter().find(|it| it.is_of_headers || height <= it.last) {
            Some(next) => next.is_of_headers || height < next.first,
            None => self.is_all_listed(),
        }
    }

    fn is_all_listed(&self) -> bool {
        count(&self.first_few) == u64::from(self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of each block, 1 is to lack its pieces, and 2 its header too.
    fn missing(blocks: &[u8]) -> Missing {
        let lacked = (0..).map(Height).zip(blocks).filter(|(_, lack)| **lack > 0);
        Missing::of(lacked.map(|(height, lack)| (height, *lack == 1)))
    }

    proptest::proptest! {
        #[test]
        fn a_block_is_listed_if_it_is_lacking_and_excluded_only_if_it_is_not(
            blocks in proptest::collection::vec(0..3u8, 1..40),
        ) {
            let missing = missing(&blocks);
            assert_eq!(Missing::of(missing.blocks()), missing);
            for (height, lack) in (0..).map(Height).zip(blocks) {
                assert_eq!(missing.includes(height), lack > 0);
                if lack > 0 || missing.0.len() <= STRETCHES_MAX {
                    assert_eq!(missing.summary().excludes(height), lack == 0);
                }
            }
        }

        #[test]
        fn lacks_are_within_others_only_if_every_one_is_shared(
            theirs in proptest::collection::vec(0..3u8, 1..40),
            changes in proptest::collection::vec((0..40usize, 0..3u8), 0..4),
        ) {
            let mut own = theirs.clone();
            changes.into_iter().for_each(|(at, lack)| own[at % theirs.len()] = lack);
            let is_subset = own.iter().zip(&theirs).all(|(own, theirs)| own <= theirs);
            let (own, theirs) = (missing(&own), missing(&theirs));
            let is_within = own.summary().is_within(&theirs.summary());
            assert!(is_subset || !is_within);
            if own == theirs || own.0.len().max(theirs.0.len()) <= STRETCHES_MAX {
                assert_eq!(is_within, is_subset);
            }
        }
    }

    #[test]
    fn a_block_that_differs_beyond_the_listed_stretches_is_noticed() {
        let ending = |end: [u8; 2]| missing(&[&[1, 0].repeat(STRETCHES_MAX)[..], &end].concat()).summary();
        assert!(ending([1, 0]).is_within(&ending([1, 0])) && ending([0, 0]).is_within(&ending([1, 0])));
        assert!(!ending([0, 1]).is_within(&ending([1, 0])) && !ending([0, 1]).is_within(&ending([0, 0])));
    }

    #[test]
    fn a_stretch_across_two_epochs_is_one() {
        assert_eq!(Missing::among([&missing(&[0, 0, 2, 1]), &missing(&[1, 2])]), missing(&[1, 2, 2, 1]));
    }
}
