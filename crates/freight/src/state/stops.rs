//! Which stops a broker had rows for under its earlier sealing keys.

use std::collections::HashSet;

use client::Fetched;
use proofs::Position;

use crate::model::name::Id;

/// The hidden names that had rows when one sealing key was announced. Every write of a stop's row reads the announcement, so none has
/// been made under another key since.
pub struct EarlierStops {
    pub announced: Option<Position>,
    /// By the first byte of a name. Each is kept once it is listed, so a request that gives up leaves the next one less to do.
    pub folders: Vec<Fetched<HashSet<Id>, crate::Error>>,
}

impl EarlierStops {
    pub fn new(announced: Option<Position>) -> Self {
        Self { announced, folders: (0..=u8::MAX).map(|_| Fetched::default()).collect() }
    }

    pub fn contains(&self, name: Id) -> bool {
        self.folders[usize::from(name.tag().0[0])].get().is_some_and(|names| names.contains(&name))
    }
}
