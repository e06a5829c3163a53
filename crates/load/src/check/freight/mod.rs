//! Judges histories of [freight](crate::freight). No promise spans two facilities or runs, so each place is judged by
//! itself, from its operations' answers and its holders' read-backs.

mod doors;
mod pallets;
mod place;

use std::slice;

use anyhow::Result;
use rayon::prelude::*;
use serde::Deserialize;

use self::place::{Call, Placement};
use super::fact::Path;
use super::roll::Roll;
use super::slices::{Splitter, load_doubts, save_doubts};
use super::violation::{Kind, Violations};
use super::{Args, Verdict};
use crate::Part;
use crate::freight::{Ask, ReadBackLine, Record};
use crate::lines::{self, Lines, Span};

/// Where a line is: its place's hash, its history and its span. Only one place's lines for each core are in memory.
type Entry = (u64, usize, Span);

pub fn judge(
    args: &Args,
    roll: &Roll,
    histories: &[Lines],
    splitter: Option<&Splitter>,
    violations: &Violations,
    verdict: &mut Verdict,
) -> Result<()> {
    #[derive(Deserialize)]
    struct Head {
        id: u64,
    }
    let mut entries = Vec::new();
    for (file, history) in histories.iter().enumerate() {
        let shares = lines::scan(slice::from_ref(history), |entries: &mut Vec<Entry>, span, line| {
            let (place, op) = if ReadBackLine::is(line) {
                (lines::parse::<ReadBackLine>(line)?.read_back.place, None)
            } else {
                let Some(op) = roll.op_for::<Ask>(lines::parse::<Head>(line)?.id, violations)? else {
                    return Ok(());
                };
                (op.ask.place.clone(), Some(op))
            };
            let hash = Path::of(&format!("{place}/")).folder;
            match splitter {
                Some(splitter) => splitter.copy(op.as_ref(), line, [hash])?,
                None => entries
                    .extend(args.slice.unwrap_or(Part::WHOLE).holds(hash).then_some((hash, file, span))),
            }
            Ok(())
        })?;
        entries.extend(shares.into_iter().flatten());
    }
    entries.par_sort_unstable_by_key(|entry| entry.0);

    let judge_place = |entries: &[Entry]| {
        let mut place = Placement { calls: Vec::new(), read_backs: Vec::new(), violations };
        for &(_, file, span) in entries {
            let line = histories[file].line(span)?;
            if ReadBackLine::is(line.trim_ascii()) {
                place.read_backs.push(lines::parse::<ReadBackLine>(&line)?.read_back);
            } else {
                let record: Record = lines::parse(&line)?;
                place.calls.extend(roll.op(record.call.id)?.map(|op| Call { op, record }));
            }
        }
        place.calls.sort_by_key(|call| (call.began_us(), call.op.id));
        for call in place.calls.iter().filter(|call| !call.result_fits()) {
            let words = format!("cannot end as {} with that answer", call.result());
            violations.add(Kind::WrongResult, call.op.id, words);
        }
        let found = place.match_read_backs();
        doors::judge(&place, &found);
        pallets::judge(&place, &found);
        anyhow::Ok(place.counts())
    };
    let counts = entries.par_chunk_by(|a, b| a.0 == b.0).map(judge_place);
    (verdict.committed, verdict.reads) = counts.try_reduce(|| (0, 0), |a, b| Ok((a.0 + b.0, a.1 + b.1)))?;
    // No doubt about freight spans two slices, so the file gains nothing.
    args.doubts.as_deref().map_or(Ok(()), |path| save_doubts(path, &load_doubts(path)?))
}
