//! Replays the committed writes to each key in the log's order, and holds every other fact about that key
//! against them.

use std::ops::RangeInclusive;

use super::doubt::Doubt;
use super::fact::{Fact, NOTHING, Path, Position, What};
use super::rules::WINDOW_BLOCKS;
use super::violation::{Kind, Violations};

struct Write {
    op: u64,
    at: Position,
    value: u64,
    takes: bool,
    is_shared: bool,
    holder: Option<u16>,
}

/// A write of an unknown attempt.
struct Might {
    /// Its place among the doubts.
    doubt: usize,
    read_height: u32,
    ways: u32,
    value: u64,
    checked: bool,
}

/// All that is known of one key.
pub struct Life {
    path: Path,
    /// In the log's order.
    writes: Vec<Write>,
    /// In the order of their read heights.
    mights: Vec<Might>,
    others: Vec<Fact>,
}

/// A key that was free all the while that a booking passed it over: the op, the choice, and how many keys
/// that choice has.
pub type Free = (u64, u8, u32);

/// The lives of the keys in one folder, whose facts are sorted by name. What was said of the whole folder
/// is said again of each key, which is how a phantom shows.
pub fn lives<'a>(folder: &'a [Fact], doubts: &'a [Doubt]) -> impl Iterator<Item = Life> {
    let (whole, keys) = folder.split_at(folder.partition_point(|fact| fact.path.name == NOTHING));
    keys.chunk_by(|a, b| a.path == b.path).map(move |facts| {
        let mut life =
            Life { path: facts[0].path, writes: Vec::new(), mights: Vec::new(), others: Vec::new() };
        let mut listed = Vec::new();
        for &fact in facts {
            let op = fact.op;
            match fact.what {
                What::Wrote { at, value, takes, is_shared, holder } => {
                    life.writes.push(Write { op, at, value, takes, is_shared, holder })
                }
                What::Might { attempt, ways, value, checked } => {
                    let doubt = doubts.partition_point(|doubt| doubt.id() < (op, attempt));
                    life.mights.push(Might {
                        doubt,
                        read_height: doubts[doubt].read_height,
                        ways,
                        value,
                        checked,
                    });
                }
                What::Read { height, in_listing: true, .. } => {
                    listed.push((op, height));
                    life.others.push(fact);
                }
                _ => life.others.push(fact),
            }
        }
        listed.sort_unstable();
        life.others.extend(whole.iter().filter_map(|&fact| match fact.what {
            What::Listed { height } if listed.binary_search(&(fact.op, height)).is_err() => {
                Some(Fact { what: What::Read { height, value: NOTHING, in_listing: true }, ..fact })
            }
            What::Checked { .. } => Some(fact),
            _ => None,
        }));
        life.writes.sort_unstable_by_key(|write| (write.at, write.op));
        life.mights.sort_unstable_by_key(|might| (might.read_height, might.doubt));
        life
    })
}

impl Life {
    pub fn is_in_doubt(&self) -> bool {
        !self.mights.is_empty()
    }

    /// The last write at or below `height`, and those that follow it.
    fn around(&self, height: u32) -> (Option<&Write>, &[Write]) {
        let (before, after) =
            self.writes.split_at(self.writes.partition_point(|write| write.at.height <= height));
        (before.last(), after)
    }

    /// The height and value of the last write at or below `height`.
    fn state(&self, height: u32) -> (u32, u64) {
        self.around(height).0.map_or((0, NOTHING), |write| (write.at.height, write.value))
    }

    /// The unknown writes whose windows reach into `heights`.
    fn mights_near(&self, heights: &RangeInclusive<u32>) -> impl Iterator<Item = &Might> {
        let (lowest, end) = (heights.start().saturating_sub(WINDOW_BLOCKS + 1), *heights.end());
        let first = self.mights.partition_point(|might| might.read_height < lowest);
        self.mights[first..].iter().take_while(move |might| might.read_height < end)
    }

    /// The unknown writes that may lie in `heights`, each with the last height at which it may.
    fn possible(
        &self,
        doubts: &[Doubt],
        heights: RangeInclusive<u32>,
    ) -> impl Iterator<Item = (&Might, u32)> {
        let near = self.mights_near(&heights).collect::<Vec<_>>().into_iter();
        near.filter_map(move |might| {
            Some((might, doubts[might.doubt].between(might.ways, heights.clone())?.1))
        })
    }

    /// Strikes out the fates that this key rules out, and says whether there were any.
    pub fn narrow(&self, doubts: &mut [Doubt]) -> bool {
        let fates =
            |doubts: &[Doubt]| self.mights.iter().map(|might| doubts[might.doubt].fates()).sum::<u32>();
        let before = fates(doubts);
        for fact in &self.others {
            match fact.what {
                What::Read { height, value, .. } => self.narrow_by_read(doubts, height, value),
                What::Checked { read_height, at } => {
                    let between = read_height.saturating_add(1)..=at.height.saturating_sub(1);
                    for might in self.mights_near(&between) {
                        doubts[might.doubt].forbid(might.ways, between.clone());
                    }
                    if self.writes.binary_search_by_key(&at, |write| write.at).is_ok() {
                        self.narrow_by_rival(doubts, None, at.height, read_height);
                    }
                }
                _ => {}
            }
        }
        for write in &self.writes {
            self.narrow_by_rival(doubts, None, write.at.height, write.at.height);
        }
        for rival in &self.mights {
            if let Some((first, last)) = doubts[rival.doubt].surely(rival.ways) {
                let limit = if rival.checked { rival.read_height } else { last };
                self.narrow_by_rival(doubts, Some(rival.doubt), first, limit);
            }
        }
        fates(doubts) < before
    }

    fn narrow_by_read(&self, doubts: &mut [Doubt], height: u32, value: u64) {
        let (since, known) = self.state(height);
        let sources: Vec<_> =
            self.possible(doubts, since..=height).filter(|might| might.0.value == value).collect();
        match sources[..] {
            _ if known == value => {}
            [] => return,
            [(only, _)] => doubts[only.doubt].require(only.ways, since..=height),
            _ => {}
        }
        // No other value came after the last write that could have left this one.
        let after = sources.iter().map(|source| source.1).fold(since, u32::max).saturating_add(1)..=height;
        for might in self.mights_near(&after).filter(|might| might.value != value) {
            doubts[might.doubt].forbid(might.ways, after.clone());
        }
    }

    /// A rival wrote the key no lower than `height`. So an attempt that checked the key, having read it
    /// below that, can only have come first: no higher than `limit`.
    fn narrow_by_rival(&self, doubts: &mut [Doubt], rival: Option<usize>, height: u32, limit: u32) {
        for might in
            self.mights_near(&(limit..=height)).filter(|might| might.checked && Some(might.doubt) != rival)
        {
            doubts[might.doubt].forbid(might.ways, limit.saturating_add(1)..=u32::MAX);
        }
    }

    pub fn check(&self, doubts: &[Doubt], violations: &Violations, free: &mut Vec<Free>) {
        for (last, write) in self.writes.iter().zip(self.writes.iter().skip(1)) {
            self.check_write(last, write, doubts, violations);
        }
        for fact in &self.others {
            match fact.what {
                What::Read { height, value, in_listing } => {
                    if let Some((kind, words)) = self.misread(doubts, height, value) {
                        let verb = if in_listing { "listed the folder of" } else { "read" };
                        violations.add_at(
                            kind,
                            fact.op,
                            self.path,
                            format!("{verb} {{key}} at height {height}, {words}"),
                        );
                    }
                }
                What::Checked { read_height, at } => {
                    if let Some(write) = self.around(read_height).1.first().filter(|write| write.at < at) {
                        let words = format!(
                            "read at height {read_height} and committed at {}, though op {} wrote {{key}} at {}",
                            at.height, write.op, write.at.height
                        );
                        violations.add_at(Kind::MissedConflict, fact.op, self.path, words);
                    }
                }
                What::Passed { read_height, at, choice, keys } => {
                    let (since, value) = self.state(read_height);
                    let later = self.around(read_height).1.iter().take_while(|write| write.at < at);
                    let unknown = self.possible(doubts, since..=at.height).map(|might| might.0.value);
                    if later
                        .map(|write| write.value)
                        .chain(unknown)
                        .chain([value])
                        .all(|value| value == NOTHING)
                    {
                        free.push((fact.op, choice, keys));
                    }
                }
                _ => {}
            }
        }
    }

    fn check_write(&self, last: &Write, write: &Write, doubts: &[Doubt], violations: &Violations) {
        if last.takes && last.is_shared && last.at.height == write.at.height && !write.takes {
            let words = format!("wrote over {{key}} in the block where op {} booked it", last.op);
            violations.add_at(Kind::MissedConflict, write.op, self.path, words);
        }
        let mut unknown = self.possible(doubts, last.at.height..=write.at.height);
        if last.value == NOTHING || unknown.any(|might| might.0.value == NOTHING) {
            return;
        }
        let (kind, verb) = match (last.holder, write.holder) {
            _ if write.takes => (Kind::TwoWinners, "booked"),
            (Some(holder), Some(writer)) if holder != writer => (Kind::Trespass, "wrote over"),
            _ => return,
        };
        let words = format!(
            "{verb} {{key}} at height {}, which op {} had held since {}",
            write.at.height, last.op, last.at.height
        );
        violations.add_at(kind, write.op, self.path, words);
    }

    /// What is wrong with having read `value` at `height`, if anything.
    fn misread(&self, doubts: &[Doubt], height: u32, value: u64) -> Option<(Kind, String)> {
        let (since, known) = self.state(height);
        if known == value || self.possible(doubts, since..=height).any(|might| might.0.value == value) {
            return None;
        }
        let aborted =
            self.others.iter().find(|fact| matches!(fact.what, What::Aborted { value: v } if v == value));
        let unknown = self.mights.iter().find(|might| might.value == value);
        let (kind, saw) = match (self.writes.iter().rfind(|write| write.value == value), unknown, aborted) {
            _ if value == NOTHING => (Kind::WrongRead, "nothing there".to_owned()),
            (Some(write), ..) => {
                (Kind::WrongRead, format!("what op {} wrote at {}", write.op, write.at.height))
            }
            (_, Some(might), _) => (
                Kind::HalfApplied,
                format!("a write of op {}, which other keys rule out", doubts[might.doubt].op),
            ),
            (.., Some(fact)) => {
                (Kind::AbortedWriteSeen, format!("a write of op {} that was not saved", fact.op))
            }
            _ => (Kind::WrongRead, "a value that no one wrote".to_owned()),
        };
        let truth = match self.around(height).0 {
            None => "nothing had been saved there".to_owned(),
            Some(write) if write.value == NOTHING => format!("op {} had deleted it at {since}", write.op),
            Some(write) => format!("op {} had written it at {since}", write.op),
        };
        Some((kind, format!("and saw {saw}, though {truth}")))
    }
}
