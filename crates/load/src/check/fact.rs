//! Breaks a record into facts, each about one key, one folder or one block.
//!
//! Facts about different folders never bear on each other, unknown attempts apart, so they can be checked
//! on different cores or machines. Strings become 64-bit fingerprints, which makes a fact 48 bytes.

use siphasher::sip::SipHasher13;

use super::doubt::{ALL_WAYS, Doubt};
use super::rules::Rules;
use crate::history::{Attempt, Ending, LookedUp, Outcome, Record, folder_of};
use crate::trace::{Ask, Book, Op};

/// The fingerprint of no value, and of a folder's own name. No string has it.
pub const NOTHING: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    pub folder: u64,
    pub name: u64,
}

/// A place in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub height: u32,
    pub index: u32,
}

#[derive(Clone, Copy)]
pub struct Fact {
    pub path: Path,
    pub op: u64,
    pub what: What,
}

#[derive(Clone, Copy)]
pub enum What {
    Read {
        height: u32,
        value: u64,
        in_listing: bool,
    },
    /// The folder held no more than the keys that were read in this listing.
    Listed {
        height: u32,
    },
    /// `takes` says that the key had to be free; `holder`, that it had to be free or this broker's.
    Wrote {
        at: Position,
        value: u64,
        takes: bool,
        is_shared: bool,
        holder: Option<u16>,
    },
    /// The key or folder was not written between the read and the commit.
    Checked {
        read_height: u32,
        at: Position,
    },
    /// One of this choice's `keys` was occupied between the read and the outcome.
    Passed {
        read_height: u32,
        at: Position,
        choice: u8,
        keys: u32,
    },
    Aborted {
        value: u64,
    },
    /// An unknown attempt wrote this, if it committed in one of these ways.
    Might {
        attempt: u32,
        ways: u32,
        value: u64,
        checked: bool,
    },
    /// The block has this root, and this attempt in it.
    Certified {
        at: Position,
        root: u64,
        committed: bool,
    },
}

fn fingerprint(bytes: impl AsRef<[u8]>) -> u64 {
    SipHasher13::new().hash(bytes.as_ref()).max(1)
}

fn value(value: Option<impl AsRef<[u8]>>) -> u64 {
    value.map_or(NOTHING, fingerprint)
}

impl Path {
    pub fn of(key_or_folder: &str) -> Self {
        let (folder, name) = key_or_folder.split_at(folder_of(key_or_folder).len());
        Self { folder: fingerprint(folder), name: value(Some(name).filter(|name| !name.is_empty())) }
    }

    /// A block is filed like a folder, so that all that is said of it meets in one place.
    fn of_block(height: u32) -> Self {
        Self { folder: fingerprint(height.to_le_bytes()), name: NOTHING }
    }
}

/// Gathers the facts of one record.
struct Gatherer<'a> {
    op: &'a Op,
    rules: &'a Rules,
    facts: Vec<Fact>,
    doubts: Vec<Doubt>,
}

pub fn gather(op: &Op, record: &Record, rules: &Rules) -> (Vec<Fact>, Vec<Doubt>) {
    let mut gatherer = Gatherer { op, rules, facts: Vec::with_capacity(16), doubts: Vec::new() };
    for (attempt, number) in record.attempts.iter().zip(0..) {
        let at = attempt.height.map(|height| Position { height, index: attempt.index.unwrap_or(u32::MAX) });
        let committed = attempt.outcome == Outcome::Committed;
        if let Some(at) = at {
            let root = value(attempt.root.as_ref().map(|root| root.to_ascii_lowercase()));
            let what = What::Certified { at, root, committed };
            gatherer.facts.push(Fact { path: Path::of_block(at.height), op: op.id, what });
        }
        let Some(read_height) = attempt.read_height else { continue };
        gatherer.reads(attempt, read_height);
        match at {
            Some(at) if committed => gatherer.commit(attempt, read_height, at),
            // Any other ending vouches that the attempt did not commit after all.
            _ if attempt.outcome == Outcome::Unknown && record.result == Ending::Unknown => {
                gatherer.doubt(attempt, read_height, number);
            }
            _ => {
                for (key, written) in &attempt.writes {
                    gatherer.add(key, What::Aborted { value: value(written.as_ref()) });
                }
            }
        }
    }
    if let Ask::Book(book) = &op.ask {
        match (record.result, record.commit(), record.attempts.last()) {
            (Ending::Booked, Some(commit), _) => gatherer.passed(book, commit, record.choice.unwrap_or(0)),
            (Ending::Taken, _, Some(last)) => gatherer.passed(book, last, book.any_of.len()),
            _ => {}
        }
    }
    (gatherer.facts, gatherer.doubts)
}

impl Gatherer<'_> {
    fn add(&mut self, key_or_folder: &str, what: What) {
        self.facts.push(Fact { path: Path::of(key_or_folder), op: self.op.id, what });
    }

    fn choices(&self) -> &[Vec<String>] {
        if let Ask::Book(book) = &self.op.ask { &book.any_of } else { &[] }
    }

    fn is_also(&self, key: &str) -> bool {
        matches!(&self.op.ask, Ask::Book(book) if book.also.contains_key(key))
    }

    /// A write to a shared key counts as a read of it too, except for a `put` to an open key.
    fn counts_as_read(&self, key: &str) -> bool {
        if matches!(self.op.ask, Ask::Put { .. }) {
            self.rules.is_held(key)
        } else {
            self.rules.is_shared(key)
        }
    }

    fn reads(&mut self, attempt: &Attempt, height: u32) {
        for (key, read) in &attempt.reads {
            self.add(key, What::Read { height, value: value(read.as_ref()), in_listing: false });
        }
        for (folder, rows) in &attempt.lists {
            self.add(folder, What::Listed { height });
            for (key, read) in rows {
                self.add(key, What::Read { height, value: fingerprint(read), in_listing: true });
            }
        }
    }

    fn commit(&mut self, attempt: &Attempt, read_height: u32, at: Position) {
        let mut checked: Vec<_> = attempt.checked.iter().collect();
        for (key, written) in &attempt.writes {
            let takes = matches!(self.op.ask, Ask::Book(_)) && written.is_some() && !self.is_also(key);
            let (is_shared, holder) = (self.rules.is_shared(key), self.rules.holder(self.op.broker, key));
            self.add(key, What::Wrote { at, value: value(written.as_ref()), takes, is_shared, holder });
            checked.extend(self.counts_as_read(key).then_some(key));
        }
        checked.sort_unstable();
        checked.dedup();
        for key in checked {
            self.add(key, What::Checked { read_height, at });
        }
    }

    /// Each choice that was offered is one way to have committed. Any other operation has only one.
    fn doubt(&mut self, attempt: &Attempt, read_height: u32, number: u32) {
        let ways_where = |holds: &dyn Fn(&Vec<String>) -> bool| {
            self.choices()
                .iter()
                .zip(0..32)
                .filter(|way| holds(way.0))
                .fold(0u32, |ways, way| ways | 1 << way.1)
        };
        let takes = |key: &String| attempt.writes.get(key).is_some_and(Option::is_some);
        let offered = ways_where(&|choice| choice.iter().all(takes)).max(1);
        let mights = attempt.writes.iter().map(|(key, written)| {
            let chosen = ways_where(&|choice| choice.contains(key));
            let blind = self.is_also(key) || matches!(self.op.ask, Ask::Put { .. });
            let ways = if chosen == 0 || blind || written.is_none() { ALL_WAYS } else { chosen };
            let checked = !blind || self.counts_as_read(key);
            (key, What::Might { attempt: number, ways, value: value(written.as_ref()), checked })
        });
        for (key, what) in mights.collect::<Vec<_>>() {
            self.add(key, what);
        }
        let allowed = attempt.writes.keys().all(|key| self.rules.may_write(self.op.broker, key));
        let ways = if allowed || offered.count_ones() > 1 { offered } else { 0 };
        let mut doubt = Doubt::new(self.op.id, number, read_height, ways);
        match attempt.looked_up {
            Some(LookedUp::In(height)) => doubt.require(ALL_WAYS, height..=height),
            Some(LookedUp::Out) => doubt.forbid(ALL_WAYS, 0..=u32::MAX),
            None => {}
        }
        self.doubts.push(doubt);
    }

    /// The first `count` choices were passed over. Those that its reads show occupied need no more proof.
    fn passed(&mut self, book: &Book, attempt: &Attempt, count: usize) {
        let Some(read_height) = attempt.read_height else { return };
        let at = Position {
            height: attempt.height.unwrap_or(read_height),
            index: attempt.index.unwrap_or(u32::MAX),
        };
        for (keys, choice) in book.any_of.iter().take(count).zip(0..u8::MAX) {
            if !keys.iter().any(|key| attempt.saw(key).flatten().is_some()) {
                for key in keys {
                    self.add(key, What::Passed { read_height, at, choice, keys: keys.len() as u32 });
                }
            }
        }
    }
}
