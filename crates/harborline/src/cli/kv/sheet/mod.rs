//! Booking every row of a CSV file. Each row is its own booking and gets its own result, and running the same
//! file again books only what is still missing.

pub mod table;

use std::io::stdout;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use encoding_rs::Encoding;
use freight::RowResult as Verdict;
use gateway::shapes::{Booking, Content, Ending, Reading, Row, Status};
use operator::terminal::printable;
use proofs::registry::{Registry, Right, Topic};
use proofs::{BrokerId, Key, Value};
use rayon::prelude::*;
use serde::Serialize;

use self::table::SheetRow;
use super::{How, Remote};

const ROWS_AT_ONCE: usize = 64;

/// A CSV file, and what to do with it.
#[derive(Debug, clap::Args)]
pub struct File {
    file: PathBuf,
    /// The file's encoding, if it has no byte order mark. Excel's plain "CSV" is often windows-1252
    #[arg(long, default_value = "utf-8")]
    #[arg(value_parser = |label: &str| Encoding::for_label(label.as_bytes()).ok_or("there is no such encoding"))]
    encoding: &'static Encoding,
    /// Say what would happen now, and change nothing
    #[arg(long)]
    pub dry_run: bool,
}

impl File {
    pub fn read<T>(&self, parse: fn(&[u8], &'static Encoding) -> Result<T>) -> Result<T> {
        let unread = || format!("nothing changed: cannot read {}", self.file.display());
        parse(&std::fs::read(&self.file).with_context(unread)?, self.encoding).with_context(unread)
    }
}

#[derive(Serialize)]
struct Line {
    /// As a spreadsheet counts them.
    row: usize,
    key: String,
    result: Verdict,
    message: String,
}

struct Clerk<'a> {
    gateway: &'a Remote,
    broker: String,
    /// Only a dry run has to work out for itself what would be denied.
    dry_run: Option<Rights>,
}

struct Rights {
    registry: Registry,
    broker: BrokerId,
    /// Why nothing at all can be booked.
    denial: Option<client::Error>,
}

pub fn run(gateway: &Remote, file: &File, how: &How) -> Result<ExitCode> {
    let rows = file.read(table::read)?;
    let Status { broker, .. } = gateway.get("/v1/status", &[])?;
    let dry_run = file.dry_run.then(|| rights(&how.whose.dir, &broker, gateway)).transpose()?;
    let clerk = Clerk { gateway, broker, dry_run };
    let judge = |row: &SheetRow| {
        let (result, message) = match &row.booking {
            Ok((key, value)) => {
                clerk.book(key, value).unwrap_or_else(|why| (Verdict::Failed, format!("{why:#}")))
            }
            Err(why) => (Verdict::Invalid, why.to_string()),
        };
        Line { row: row.number, key: row.key.clone(), result, message }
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
                    key: text_cell(&line.key),
                    message: text_cell(&line.message),
                    ..line
                })
            }
        }
        _ = out.flush();
    }
    Ok(exit_code(worst, has_booked))
}

pub fn exit_code(worst: Verdict, has_booked: bool) -> ExitCode {
    ExitCode::from(match worst {
        Verdict::Booked | Verdict::Done | Verdict::Already | Verdict::Free => 0,
        Verdict::Taken | Verdict::Invalid | Verdict::Failed | Verdict::Denied if has_booked => 6,
        Verdict::Invalid | Verdict::Failed => 1,
        Verdict::Taken => 3,
        Verdict::Unknown => 4,
        Verdict::Denied => 5,
    })
}

/// `text` as a cell that no spreadsheet runs as a formula. A key such as `@acme/loads/1` calls nothing, and is left alone.
pub fn text_cell(text: &str) -> String {
    let text = printable(text);
    let is_key = text.starts_with('@') && !text.contains(['(', '|', ';']);
    if is_key { text } else { freight::text_cell(&text) }
}

fn rights(dir: &Path, broker: &str, gateway: &Remote) -> Result<Rights> {
    let read = async { anyhow::Ok(operator::connect(dir)?.0.registry(Topic::Brokers).await?) };
    let registry = tokio::runtime::Runtime::new()?.block_on(read)?;
    let (id, _) =
        registry.brokers().find(|(_, each)| *each.name == *broker).context("this peer is not enrolled")?;
    let me: serde_json::Value = gateway.get("/v1/me", &[])?;
    let denial = (me["may_write"] == false).then_some(client::Error::SignerDenied);
    let denial = denial.or(registry.closed_at().map(|_| client::Error::Closed));
    Ok(Rights { registry, broker: id, denial })
}

impl Clerk<'_> {
    fn book(&self, key: &Key, value: &Value) -> Result<(Verdict, String)> {
        let value = Content::from(value);
        let held = |row: &Row| {
            let is_own = row.writer.as_ref() == Some(&self.broker) && row.value.as_ref() == Some(&value);
            (if is_own { Verdict::Already } else { Verdict::Taken }, row.to_string())
        };
        if let Some(Rights { registry, broker, denial }) = &self.dry_run {
            if registry.right(*broker, key.as_str().as_bytes()) == Right::None
                || registry.has_frozen(key.as_str().as_bytes())
            {
                return Ok((Verdict::Denied, format!("{} may not write it", self.broker)));
            }
            let Reading { row, height, .. } = self.gateway.get(&format!("/v1/keys/{key}"), &[])?;
            return Ok(if row.value.is_some() {
                held(&row)
            } else if let Some(denial) = denial {
                (Verdict::Denied, denial.to_string())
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
            (Ending::Unknown | Ending::Partial, _) => Verdict::Unknown,
        };
        Ok((verdict, answer.message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_holds_no_formula() {
        let cells = ["=1+1", "-A1", "@SUM(A1)", "@b0/a/b", "dock/1"].map(text_cell);
        assert_eq!(cells, ["'=1+1", "'-A1", "'@SUM(A1)", "@b0/a/b", "dock/1"]);
    }
}
