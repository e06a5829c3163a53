//! Booking every row of a CSV file. Each row is its own booking and gets its own result, and running the same
//! file again books only what is still missing.

use std::collections::HashMap;
use std::io::stdout;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use proofs::registry::{Registry, Right, Topic};
use proofs::{BrokerId, Key, Value};
use rayon::prelude::*;
use serde::Serialize;

use super::{How, Remote};
use crate::gateway::shapes::{Booking, Content, Ending, Reading, Row, Status};
use crate::terminal::printable;

const ROWS_AT_ONCE: usize = 64;
const BOM: &[u8] = "\u{feff}".as_bytes();

/// From best to worst, since the worst gives the exit code.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Booked,
    /// This broker had it already, with the same value.
    Already,
    /// In a dry run, it would have been booked.
    Free,
    Taken,
    Denied,
    Invalid,
    Failed,
    Unknown,
}

#[derive(Serialize)]
struct Line<'a> {
    /// As a spreadsheet counts them.
    row: u64,
    key: &'a str,
    result: Verdict,
    message: String,
}

struct Clerk<'a> {
    gateway: &'a Remote,
    broker: String,
    /// Only a dry run has to work out for itself what would be denied.
    dry_run: Option<(Registry, BrokerId)>,
}

pub fn run(gateway: &Remote, file: &Path, is_dry_run: bool, how: &How) -> Result<ExitCode> {
    let unread = || format!("nothing changed: cannot read {}", file.display());
    let text = std::fs::read(file).with_context(unread)?;
    let (headers, rows) = records(&text).with_context(unread)?;
    let column = |name: &str| headers.iter().position(|header| header.trim().eq_ignore_ascii_case(name));
    let columns = column("key").zip(column("value"));
    let (key_at, value_at) =
        columns.context("nothing changed: the first row must name the columns `key` and `value`")?;
    let mut last = 1 + blank_rows_before(&headers, &text);
    let number = |row| {
        last += 1 + blank_rows_before(row, &text);
        (last, row)
    };
    let rows = Vec::from_iter(rows.iter().map(number));
    let first_lines: HashMap<_, _> = rows.iter().rev().map(|(line, row)| (row.get(key_at), *line)).collect();

    let Status { broker, .. } = gateway.get("/v1/status", &[])?;
    let dry_run = is_dry_run.then(|| rights(&how.whose.dir, &broker)).transpose()?;
    let clerk = Clerk { gateway, broker, dry_run };
    let judge = |numbered| {
        let &(line, row): &(u64, &csv::StringRecord) = numbered;
        let key = row.get(key_at).unwrap_or_default();
        let parse = || {
            ensure!(
                row.len() == headers.len(),
                "it has {} fields, and the first row has {}",
                row.len(),
                headers.len()
            );
            let first = first_lines[&Some(key)];
            ensure!(first == line, "row {first} has the same key");
            Ok((Key::new(key)?, row[value_at].parse()?))
        };
        let (result, message) = match parse() {
            Ok((key, value)) => {
                clerk.book(&key, &value).unwrap_or_else(|why| (Verdict::Failed, format!("{why:#}")))
            }
            Err(why) => (Verdict::Invalid, why.to_string()),
        };
        Line { row: line, key, result, message }
    };

    let threads = rayon::ThreadPoolBuilder::new().num_threads(ROWS_AT_ONCE).build()?;
    let (mut out, mut worst, mut has_booked) = (csv::Writer::from_writer(stdout()), Verdict::Booked, false);
    for rows in rows.chunks(16 * ROWS_AT_ONCE) {
        for line in threads.install(|| rows.par_iter().with_max_len(1).map(judge).collect::<Vec<_>>()) {
            worst = worst.max(line.result);
            has_booked |= line.result == Verdict::Booked;
            // The exit code must tell the truth even if no one reads the words.
            if how.json {
                say!("{}", serde_json::json!(line))
            } else {
                _ = out.serialize(Line {
                    key: &printable(line.key),
                    message: printable(&line.message),
                    ..line
                })
            }
        }
        _ = out.flush();
    }
    Ok(ExitCode::from(match worst {
        Verdict::Booked | Verdict::Already | Verdict::Free => 0,
        Verdict::Invalid | Verdict::Failed | Verdict::Denied if has_booked => 6,
        Verdict::Invalid | Verdict::Failed => 1,
        Verdict::Taken => 3,
        Verdict::Unknown => 4,
        Verdict::Denied => 5,
    }))
}

/// The first row, and the rest.
pub fn records(text: &[u8]) -> Result<(csv::StringRecord, Vec<csv::StringRecord>)> {
    check_quotes(text)?;
    let mut reader = csv::ReaderBuilder::new().flexible(true).from_reader(text);
    let headers = reader.headers()?.clone();
    let rows: Vec<_> = reader.records().collect::<Result<_, _>>()?;
    [&headers].into_iter().chain(&rows).try_for_each(check_one_row)?;
    Ok((headers, rows))
}

/// The reader passes over empty lines, which a spreadsheet counts.
fn blank_rows_before(row: &csv::StringRecord, text: &[u8]) -> u64 {
    let bom = if text.starts_with(BOM) { BOM.len() } else { 0 };
    let start = row.position().map_or(0, |at| at.byte() as usize).max(bom);
    let ends = (start..text.len()).take_while(|at| b"\r\n".contains(&text[*at]));
    ends.filter(|at| !text[..=*at].ends_with(b"\r\n")).count() as u64
}

/// The reader takes all that follows a stray quote for one value, up to the next quote or the end, rows and all.
fn check_quotes(text: &[u8]) -> Result<()> {
    let is_edge = |byte: &u8| b",\r\n".contains(byte);
    let mut rest = text.strip_prefix(BOM).unwrap_or(text);
    while !rest.is_empty() {
        let (mut is_quoted, opens) = (false, rest[0] == b'"');
        let mut end = rest.len();
        for (at, byte) in rest.iter().enumerate() {
            if opens && *byte == b'"' {
                is_quoted = !is_quoted;
            } else if !is_quoted && is_edge(byte) {
                end = at;
                break;
            } else if opens && !is_quoted {
                is_quoted = true;
                break;
            }
        }
        if is_quoted {
            let line = 1 + text[..text.len() - rest.len()].iter().filter(|byte| **byte == b'\n').count();
            bail!("a quote opens a field on line {line}, and none closes it at that field's end");
        }
        rest = rest.get(end + 1..).unwrap_or_default();
    }
    Ok(())
}

/// A stray quote that a later row happens to close, as `53"` does, makes sound CSV with one record for several rows.
fn check_one_row(record: &csv::StringRecord) -> Result<()> {
    let text = Vec::from_iter(record).join(",");
    ensure!(
        text.split(['\r', '\n']).filter(|line| line.contains(',')).count() < 2,
        "a quoted field that starts on line {} goes on into what may be another row. Remove the stray quote or, if it \
         is one field, its line break",
        record.position().map_or(1, csv::Position::line)
    );
    Ok(())
}

fn rights(dir: &Path, broker: &str) -> Result<(Registry, BrokerId)> {
    let read = async { anyhow::Ok(crate::roll::connect(dir)?.0.registry(Topic::Brokers).await?) };
    let registry = tokio::runtime::Runtime::new()?.block_on(read)?;
    let (id, _) =
        registry.brokers().find(|(_, each)| *each.name == *broker).context("this peer is not enrolled")?;
    Ok((Registry::clone(&registry), id))
}

impl Clerk<'_> {
    fn book(&self, key: &Key, value: &Value) -> Result<(Verdict, String)> {
        let value = Content::from(value);
        let held = |row: &Row| {
            let is_own = row.writer.as_ref() == Some(&self.broker) && row.value.as_ref() == Some(&value);
            (if is_own { Verdict::Already } else { Verdict::Taken }, row.to_string())
        };
        if let Some((registry, broker)) = &self.dry_run {
            if registry.right(*broker, key.as_str().as_bytes()) == Right::None
                || registry.has_frozen(key.as_str().as_bytes())
            {
                return Ok((Verdict::Denied, format!("{} may not write it", self.broker)));
            }
            let Reading { row, height, .. } = self.gateway.get(&format!("/v1/keys/{key}"), &[])?;
            return Ok(if row.value.is_some() {
                held(&row)
            } else {
                (Verdict::Free, format!("It is free at height {height}."))
            });
        }
        let booking = Booking {
            any_of: vec![vec![key.to_string()]],
            value: value.clone(),
            also: Default::default(),
            replaces: None,
        };
        let answer = match self.gateway.write("/v1/bookings", None, &booking)? {
            Ok(answer) => answer,
            Err(why) => return Ok((Verdict::Unknown, format!("Not confirmed: {why}. Run this file again."))),
        };
        let verdict = match (answer.result, answer.holders.first()) {
            (Ending::Taken, Some(row)) => return Ok(held(row)),
            (Ending::Booked, _) if answer.repeat => Verdict::Already,
            (Ending::Booked | Ending::Done, _) => Verdict::Booked,
            (Ending::Taken | Ending::Skipped, _) => Verdict::Taken,
            (Ending::Denied, _) => Verdict::Denied,
            (Ending::Failed, _) => Verdict::Failed,
            (Ending::Unknown, _) => Verdict::Unknown,
        };
        Ok((verdict, answer.message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_may_have_several_lines_unless_two_of_them_could_be_rows() {
        let is_one_row = |fields: &[&str]| check_one_row(&fields.into()).is_ok();
        assert!(is_one_row(&["d/1", "a, b\nc"]) && is_one_row(&["a\nb", "d/1"]));
        assert!(!is_one_row(&["d/1", "L1\rd/2,L2 53"]) && !is_one_row(&["L1,d/1\nL2 53", "d/2"]));
    }

    #[test]
    fn a_quote_that_opens_a_field_must_close_it() {
        for sound in ["", "a,\"\"", "\u{feff}\"a\",\"b,\n\"\"c\"\"\"\r\n", "a,53\" trailer\n"] {
            assert!(check_quotes(sound.as_bytes()).is_ok(), "{sound:?}");
        }
        for broken in ["a,\"b\nc,d\n", "a,\"b\nc,\"d\"\n", "\"a\"b", "\"a\"\""] {
            assert!(check_quotes(broken.as_bytes()).is_err(), "{broken:?}");
        }
    }
}
