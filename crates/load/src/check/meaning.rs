//! Checks that one operation did what the trace asked, given what it read. Whether those reads were true
//! is for the replay to say.

use super::rules::{self, BYTES_PROMISED, CHOICES_MAX, KEYS_PROMISED, Rules, WINDOW_BLOCKS};
use super::violation::{Kind, Violations};
use crate::history::{Attempt, Ending, Outcome, Record, folder_of};
use crate::trace::{Ask, Book, Follows, Op, Rows};

/// The booking that an operation releases or replaces, with how it ended.
pub struct Earlier {
    pub book: Book,
    pub result: Ending,
    pub choice: Option<usize>,
}

pub struct Judge<'a> {
    pub op: &'a Op,
    pub record: &'a Record,
    pub earlier: Option<Earlier>,
    pub rules: &'a Rules,
    pub violations: &'a Violations,
}

type Judgement<T = ()> = Result<T, String>;

fn need(holds: bool, otherwise: &str) -> Judgement {
    if holds { Ok(()) } else { Err(otherwise.to_owned()) }
}

fn saw<'a>(attempt: &'a Attempt, key: &str) -> Judgement<Option<&'a str>> {
    attempt.saw(key).ok_or_else(|| format!("it never read {key}"))
}

impl Judge<'_> {
    pub fn judge(&self) {
        for attempt in &self.record.attempts {
            self.check_attempt(attempt);
        }
        if self.attempts(Outcome::Committed) > 1 {
            self.flag(Kind::CommittedTwice, "committed more than once");
        }
        if let Err(words) = self.check_result() {
            self.flag(
                Kind::WrongResult,
                format!("({}) ended as {}, but {words}", self.record.op, self.record.result),
            );
        }
    }

    fn flag(&self, kind: Kind, words: impl Into<String>) {
        self.violations.add(kind, self.op.id, words);
    }

    fn attempts(&self, outcome: Outcome) -> usize {
        self.record.attempts.iter().filter(|attempt| attempt.outcome == outcome).count()
    }

    fn check_attempt(&self, attempt: &Attempt) {
        for (folder, rows) in &attempt.lists {
            if !rows.is_sorted_by(|a, b| a.0 < b.0) || rows.iter().any(|row| folder_of(&row.0) != folder) {
                self.flag(
                    Kind::WrongRead,
                    format!("listed {folder} out of order, or with another folder's key"),
                );
            }
        }
        let Some(read_height) = attempt.read_height else {
            let submitted = matches!(attempt.outcome, Outcome::Committed | Outcome::Unknown);
            if submitted || !attempt.reads.is_empty() || !attempt.lists.is_empty() {
                self.flag(Kind::WrongResult, "has an attempt with no read height");
            }
            return;
        };
        if let Ask::Get { min_height: Some(min_height), .. } = self.op.ask
            && u64::from(read_height) < min_height
        {
            self.flag(
                Kind::MinHeightIgnored,
                format!("asked for height {min_height}, and read at {read_height}"),
            );
        }
        if attempt.outcome != Outcome::Committed {
            return;
        }
        match attempt.height.zip(attempt.index) {
            None => self.flag(Kind::WrongResult, "committed with no place in the log"),
            Some((height, _)) if height <= read_height || height - 1 - read_height > WINDOW_BLOCKS => {
                self.flag(
                    Kind::OutsideWindow,
                    format!("read at height {read_height}, and committed at {height}"),
                );
            }
            Some(_) => {}
        }
        if let Some(key) = attempt.writes.keys().find(|key| !self.rules.may_write(self.op.broker, key)) {
            self.flag(Kind::Trespass, format!("wrote {key}, which broker b{} may not write", self.op.broker));
        }
    }

    fn check_result(&self) -> Judgement {
        let Self { op, record, .. } = self;
        need(
            record.broker == op.broker && record.op == op.ask.name(),
            "the trace has another op by that id",
        )?;
        let writes = !matches!(op.ask, Ask::Get { .. } | Ask::List { .. });
        let saved = writes && matches!(record.result, Ending::Booked | Ending::Done);
        need(saved == record.commit().is_some(), if saved { "nothing committed" } else { "it committed" })?;
        let in_doubt = self.attempts(Outcome::Unknown) > 0;
        let last = record.commit().or(record.attempts.last()).ok_or("it made no attempt");
        match (&op.ask, record.result) {
            (_, Ending::Failed) => need(!in_doubt, "one of its attempts might have committed"),
            (_, Ending::Unknown) => need(in_doubt || !writes, "none of its attempts is in doubt"),
            (_, Ending::Denied) => need(self.may_be_denied(), "it had the right to write every key"),
            (_, Ending::Invalid) => need(self.may_be_invalid(), "it is well formed and within the limits"),
            (Ask::Book(book), Ending::Booked) => self.check_booked(book, last?),
            (Ask::Book(_), Ending::Taken) => need(last?.read_height.is_some(), "it read nothing"),
            (Ask::Release { .. }, Ending::Done) => {
                let deletes = self.deletes(last?)?;
                need(!deletes.is_empty(), "there was nothing to release")?;
                check_writes(last?, deletes, &Rows::new())
            }
            (Ask::Release { .. }, Ending::Skipped) => {
                self.deletes(last.unwrap_or(&Attempt::default())).map(drop)
            }
            (Ask::Add { deltas }, Ending::Done | Ending::Refused) => {
                let mut sums = Rows::new();
                let mut overdrawn = false;
                for (key, &delta) in deltas {
                    let sum = sum(saw(last?, key)?, delta).ok_or_else(|| format!("{key} is no counter"))?;
                    overdrawn |= sum < 0;
                    sums.insert(key.clone(), Some(sum.to_string()));
                }
                need(
                    overdrawn != saved,
                    if saved { "a counter went below 0" } else { "no counter was short" },
                )?;
                if saved { check_writes(last?, sums, &Rows::new()) } else { Ok(()) }
            }
            (Ask::Put { writes }, Ending::Done) => check_writes(last?, Rows::new(), writes),
            (Ask::Get { keys, .. }, Ending::Done) => {
                keys.iter().try_for_each(|key| saw(last?, key).map(drop))
            }
            (Ask::List { folder }, Ending::Done) => {
                need(last?.lists.contains_key(folder), "it listed nothing")
            }
            _ => need(false, "no such op can end that way"),
        }
    }

    fn check_booked(&self, book: &Book, commit: &Attempt) -> Judgement {
        let keys =
            self.record.choice.and_then(|choice| book.any_of.get(choice)).ok_or("it names no choice")?;
        let mut read = self.deletes(commit)?;
        for key in keys {
            need(commit.saw(key).flatten().is_none(), "it had read that its choice was occupied")?;
            read.insert(key.clone(), Some(book.value.clone()));
        }
        check_writes(commit, read, &book.also)
    }

    /// What this attempt should have deleted of the earlier booking. Where only some of its keys still
    /// hold its value, or its own result is unknown, deleting none is right too.
    fn deletes(&self, attempt: &Attempt) -> Judgement<Rows> {
        let Some(Earlier { book, result, choice }) = &self.earlier else { return Ok(Rows::new()) };
        let won: Vec<_> = match (result, choice.and_then(|choice| book.any_of.get(choice))) {
            (Ending::Booked, Some(keys)) => {
                keys.iter().try_for_each(|key| saw(attempt, key).map(drop))?;
                keys.iter().collect()
            }
            (Ending::Unknown, _) => book.any_of.iter().flatten().collect(),
            _ => Vec::new(),
        };
        let held: Vec<_> = won.iter().filter(|key| attempt.saw(key) == Some(Some(&book.value))).collect();
        let committed = attempt.outcome == Outcome::Committed;
        if committed && held.iter().any(|key| attempt.writes.get(**key) == Some(&None)) {
            return Ok(held.into_iter().map(|&key| (key.clone(), None)).collect());
        }
        let intact = *result == Ending::Booked && !won.is_empty() && held.len() == won.len();
        need(!intact, "it left the earlier booking standing").map(|()| Rows::new())
    }

    /// Every key that the op names, with what it would write there.
    fn rows(&self) -> Vec<(&str, Option<&str>)> {
        fn plain(rows: &Rows) -> impl Iterator<Item = (&str, Option<&str>)> {
            rows.iter().map(|(key, value)| (key.as_str(), value.as_deref()))
        }
        match &self.op.ask {
            Ask::Book(book) => {
                let slots = book.any_of.iter().flatten().map(|key| (key.as_str(), Some(book.value.as_str())));
                slots.chain(plain(&book.also)).collect()
            }
            Ask::Put { writes } => plain(writes).collect(),
            Ask::Add { deltas } => deltas.keys().map(|key| (key.as_str(), None)).collect(),
            Ask::Get { keys, .. } => keys.iter().map(|key| (key.as_str(), None)).collect(),
            Ask::Release { .. } | Ask::List { .. } => Vec::new(),
        }
    }

    fn may_be_denied(&self) -> bool {
        let released = self.earlier.iter().flat_map(|earlier| earlier.book.any_of.iter().flatten());
        let mut keys = self.rows().into_iter().map(|row| row.0).chain(released.map(String::as_str));
        keys.any(|key| !self.rules.may_write(self.op.broker, key) || self.rules.is_held(key))
    }

    fn may_be_invalid(&self) -> bool {
        let rows = self.rows();
        let bytes: usize = rows.iter().map(|(key, value)| key.len() + value.map_or(0, str::len)).sum();
        let malformed = match &self.op.ask {
            Ask::Book(book) => {
                !(1..=CHOICES_MAX).contains(&book.any_of.len()) || book.any_of.iter().any(Vec::is_empty)
            }
            Ask::Add { deltas } => {
                let read = |key| self.record.attempts.last().and_then(|last| last.saw(key)).flatten();
                deltas.is_empty() || deltas.iter().any(|(key, &delta)| sum(read(key), delta).is_none())
            }
            Ask::List { folder } => !rules::is_folder(folder),
            Ask::Put { .. } | Ask::Get { .. } => rows.is_empty(),
            Ask::Release { .. } => false,
        };
        malformed
            || self.op.ask.follows().is_some() && self.earlier.is_none()
            || rows.len() > KEYS_PROMISED
            || bytes > BYTES_PROMISED
            || rows.iter().any(|&(key, value)| !rules::is_row(key, value))
    }
}

fn sum(counter: Option<&str>, delta: i64) -> Option<i64> {
    counter.unwrap_or("0").parse::<i64>().ok()?.checked_add(delta)
}

/// The commit wrote just `read` and `blind`, and named as read every key of `read`.
fn check_writes(commit: &Attempt, mut read: Rows, blind: &Rows) -> Judgement {
    let named = |key: &str| commit.checked.iter().any(|checked| checked == key || checked == folder_of(key));
    if let Some(key) = read.keys().find(|key| !named(key)) {
        return Err(format!("it did not name {key} as read"));
    }
    read.extend(blind.clone());
    if let Some(key) =
        read.keys().chain(commit.writes.keys()).find(|key| read.get(*key) != commit.writes.get(*key))
    {
        let show = |rows: &Rows| match rows.get(key) {
            None => "untouched".to_owned(),
            Some(None) => "deleted".to_owned(),
            Some(Some(value)) => format!("set to \"{value:.40}\""),
        };
        return Err(format!("{key} was {} where it should have been {}", show(&commit.writes), show(&read)));
    }
    need(
        read.iter().all(|(key, value)| rules::is_row(key, value.as_deref())),
        "it wrote a row beyond the limits",
    )
}
