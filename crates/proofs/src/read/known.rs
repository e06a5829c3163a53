//! What a reader keeps of a shard's unfolded runs, so that its next proof need not bring them again.
//!
//! A link names every run before it. So once a proof has led back to a link that is kept here, the runs that are
//! kept before that link are the shard's, whoever sent them and whatever height they were read at.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::filter::Filter;
use crate::run::Link;
use crate::{Hash, Height};

/// A reader's word that it knows a shard's runs above one height and up to another. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stretch {
    pub after: Height,
    pub through: Height,
}

#[derive(Clone, Debug)]
pub(super) struct KnownRun {
    pub filter: Filter,
    pub trie: Hash,
    pub link: Link,
}

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct KnownRuns {
    start: Link,
    /// Oldest first, leading on from `start` with none left out.
    runs: Arc<[KnownRun]>,
}

impl KnownRuns {
    pub(super) fn new(start: Link, runs: impl Iterator<Item = KnownRun>) -> Self {
        Self { start, runs: runs.collect() }
    }

    pub fn stretch(&self) -> Stretch {
        Stretch {
            after: self.start.height,
            through: self.runs.last().map_or(self.start, |run| run.link).height,
        }
    }

    /// The runs that lead from `first` to `last`, if they are all here.
    pub(super) fn between(&self, first: Link, last: Link) -> Option<&[KnownRun]> {
        let count_to = |link: Link| {
            let found = || self.runs.iter().rposition(|run| run.link == link);
            if link == self.start { Some(0) } else { found().map(|index| index + 1) }
        };
        if first == last { Some(&[]) } else { self.runs.get(count_to(first)?..count_to(last)?) }
    }
}
