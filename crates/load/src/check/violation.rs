//! What the checker found. Every violation is counted, and the earliest of each kind are kept to be shown.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::Serialize;

use super::fact::Path;

const SHOWN_A_KIND: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A slot was booked while another booking held it.
    TwoWinners,
    /// A read or a listing differs from the replayed state at its height.
    WrongRead,
    /// A write that was reported as not saved was read.
    AbortedWriteSeen,
    /// An unknown attempt is neither wholly in nor wholly out.
    HalfApplied,
    /// A transaction committed although something that it read had changed.
    MissedConflict,
    /// A transaction committed at or before its read height, or over 64 blocks after it.
    OutsideWindow,
    SharedPosition,
    TwoRoots,
    HeightWentBack,
    MinHeightIgnored,
    /// A broker wrote where it has no right to.
    Trespass,
    CommittedTwice,
    /// A booking passed over a choice that was free.
    FreeChoicePassed,
    /// An operation's result or writes are not what the trace and its reads call for.
    WrongResult,
    /// A run sold more pallets than it has.
    Oversold,
    /// A confirmed booking is gone.
    Lost,
    /// The read-back has a booking otherwise than its last confirmed change left it.
    Altered,
    /// The history lacks the read-back that would show what became of a request.
    NotReadBack,
    Missing,
    Repeated,
    NotInTrace,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Violation {
    /// The id of the operation that shows it.
    pub op: u64,
    /// What that operation did, in words. Until it has been looked up, `{key}` stands for `path`.
    pub words: String,
    pub(super) path: Option<Path>,
}

#[derive(Clone, Debug, Default)]
pub struct Found {
    pub count: u64,
    pub first: Vec<Violation>,
}

#[derive(Default)]
pub struct Violations(Mutex<BTreeMap<Kind, Found>>);

impl Violations {
    pub fn add(&self, kind: Kind, op: u64, words: impl Into<String>) {
        self.keep(kind, Violation { op, words: words.into(), path: None });
    }

    pub fn add_at(&self, kind: Kind, op: u64, path: Path, words: String) {
        self.keep(kind, Violation { op, words, path: Some(path) });
    }

    fn keep(&self, kind: Kind, violation: Violation) {
        let mut kinds = self.0.lock();
        let found = kinds.entry(kind).or_default();
        found.count += 1;
        found.first.push(violation);
        found.first.sort();
        found.first.truncate(SHOWN_A_KIND);
    }

    pub fn into_kinds(self) -> BTreeMap<Kind, Found> {
        self.0.into_inner()
    }
}
