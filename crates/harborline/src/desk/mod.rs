//! The commands for people. Each is one request to a peer's gateway, which verifies the answer.
//!
//! With `--json` they print what the gateway said, so a script can move between the two unchanged.

mod remote;
mod sheet;

use std::io::{BufRead, BufReader, Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use proofs::{Folder, Key, Time, Value};
use serde::Serialize;

pub use self::remote::{IN_URL, Remote, Whose};
use crate::gateway::history::{History, Written};
use crate::gateway::shapes::{
    self, Answer, Changes, Displaced, Ending, Listing, Outcome, Problem, Reading, Status,
};

pub const EXIT_CODES: &str = "\
Exit codes:
  0  done
  1  an error; this command saved nothing
  2  a mistake in the command, which saved nothing
  3  taken, no longer yours to release, or proved by `outcome` not to be saved
  4  undecided: it may still be saved, so look it up before booking elsewhere
  5  denied; nothing was saved";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Read a key, with proof that this is its newest value or that it has none
    #[command(after_help = "Example:\n  harborline get dock/ORD-17/2027-01-04/0800")]
    Get {
        key: Key,
        /// Read no lower than this height
        #[arg(long)]
        min_height: Option<u64>,
        #[command(flatten)]
        how: How,
    },
    /// List a folder, with proof that nothing is left out
    #[command(after_help = "Example:\n  harborline list dock/ORD-17/2027-01-04/")]
    List {
        folder: Folder,
        #[command(flatten)]
        how: How,
    },
    /// Write a key, whatever it holds now
    #[command(after_help = "Example:\n  harborline put @b0/loads/L123/carrier 'Acme Freight'")]
    Put {
        key: Key,
        value: Value,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Delete a key, whatever it holds now
    #[command(after_help = "Example:\n  harborline delete @b0/loads/L123/carrier")]
    Delete {
        key: Key,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Book a slot if it is free
    #[command(after_help = "Examples:\n  harborline book dock/ORD-17/2027-01-04/0800 'load L123'\n  \
        harborline book dock/D/day/0900 'load L124' --and dock/D/day/0930 --or dock/D/day/1400,dock/D/day/1430")]
    Book {
        key: Key,
        value: Value,
        /// More keys of the same slot: all are booked, or none
        #[arg(long, value_name = "KEY")]
        and: Vec<Key>,
        /// The keys of a slot to fall back on, with commas between. Give it again for each, best first
        #[arg(long, value_name = "KEYS")]
        or: Vec<String>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Book every row of a CSV file with the columns `key` and `value`, and print a result for each
    #[command(after_help = "Example:\n  harborline book-csv monday.csv --dry-run")]
    BookCsv {
        file: PathBuf,
        /// Say what would happen now, and change nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        how: How,
    },
    /// Give up a slot, if it still holds the value that it was booked with
    #[command(after_help = "Example:\n  harborline release dock/ORD-17/2027-01-04/0800 'load L123'")]
    Release {
        key: Key,
        value: Value,
        /// The booking's other keys
        #[arg(long, value_name = "KEY")]
        and: Vec<Key>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Move a booking. If the new slot is taken, the old one stands
    #[command(after_help = "Example:\n  harborline move dock/D/day/0800 'load L123' --to dock/D/day/1000")]
    Move {
        key: Key,
        value: Value,
        /// The booking's other keys
        #[arg(long, value_name = "KEY")]
        and: Vec<Key>,
        /// The new slot's keys, with commas between. Give it again for each fallback, best first
        #[arg(long, value_name = "KEYS", required = true)]
        to: Vec<String>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Print every change to a key or a folder, and say when one of your bookings is displaced
    #[command(after_help = "Example:\n  harborline watch dock/ORD-17/2027-01-04/ --from 410")]
    Watch {
        /// A key, or a folder with its final slash
        path: String,
        /// Start with the changes after this height [default: now]
        #[arg(long)]
        from: Option<u64>,
        #[command(flatten)]
        how: How,
    },
    /// Find out what became of a write that was undecided
    #[command(after_help = "Example:\n  harborline outcome \"$TICKET\"")]
    Outcome {
        /// As the undecided command printed it
        ticket: String,
        #[command(flatten)]
        how: How,
    },
    /// Show who wrote what to a key and when, with proof that nothing is left out
    #[command(after_help = "Example:\n  harborline history dock/ORD-17/2027-01-04/0800")]
    History {
        key: Key,
        #[command(flatten)]
        how: How,
    },
    /// Save a file that proves a write to anyone who has the genesis file
    #[command(after_help = "Example:\n  harborline receipt dock/ORD-17/2027-01-04/0800 0800.receipt")]
    Receipt {
        key: Key,
        file: PathBuf,
        /// The height of the write, as `history` shows it [default: the newest]
        #[arg(long)]
        height: Option<u64>,
        #[command(flatten)]
        how: How,
    },
    /// Show how far the log has got and, if it is stuck, why and for whom it waits
    #[command(after_help = "Example:\n  harborline status --broker b2 --json")]
    Status {
        /// First wait up to this long, until the peer serves and the log moves. It is an error if they do not
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u16>,
        #[command(flatten)]
        how: How,
    },
}

#[derive(Debug, clap::Args)]
pub struct How {
    /// Print JSON
    #[arg(long, env = "HARBORLINE_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    json: bool,
    #[command(flatten)]
    whose: Whose,
}

#[derive(Debug, clap::Args)]
pub struct HowOnce {
    /// Any text. However often a command is run with the same one, it takes effect once
    #[arg(long)]
    request_key: Option<String>,
    #[command(flatten)]
    how: How,
}

pub fn run(command: Command) -> ExitCode {
    let split = |keys: &String| keys.split(',').map(str::to_owned).collect();
    let slot = |key: &Key, and: &[Key]| [key].into_iter().chain(and).map(Key::to_string).collect();
    let held = |key, and, value: &Value| shapes::Held { keys: slot(key, and), value: value.into() };
    let put = |key: &Key, value: Option<&Value>| {
        let writes = [(key.to_string(), shapes::Write(value.map(Into::into)))].into();
        shapes::Transaction { read_height: None, reads: Vec::new(), writes }
    };
    match &command {
        Command::Get { key, min_height, how } => how.run(|gateway| {
            let query = [("min_height", min_height.map(|height| height.to_string()))];
            let reading: Reading = gateway.get(&format!("/v1/keys/{key}"), &query)?;
            how.show(&reading, format!("{} (proved at height {})", reading.row, reading.height))
        }),
        Command::List { folder, how } => how.run(|gateway| list(gateway, folder, how)),
        Command::Put { key, value, how } => how.write("/v1/transactions", &put(key, Some(value))),
        Command::Delete { key, how } => how.write("/v1/transactions", &put(key, None)),
        Command::Book { key, value, and, or, how } => {
            let any_of = [slot(key, and)].into_iter().chain(or.iter().map(split));
            let (any_of, value) = (any_of.collect(), value.into());
            how.write(
                "/v1/bookings",
                &shapes::Booking { any_of, value, also: Default::default(), replaces: None },
            )
        }
        Command::Release { key, value, and, how } => how.write("/v1/releases", &held(key, and, value)),
        Command::Move { key, value, and, to, how } => {
            let any_of = to.iter().map(split).collect();
            how.write("/v1/moves", &shapes::Move { from: held(key, and, value), any_of })
        }
        Command::Watch { path, from, how } => how.run(|gateway| watch(gateway, path, *from, how)),
        Command::Outcome { ticket, how } => how.run(|gateway| {
            let answer: Answer = gateway.get(&format!("/v1/outcomes/{ticket}"), &[])?;
            // A script must not take a peer that is down for proof that nothing was saved.
            how.answer(&answer)
                .map(|code| if answer.result == Ending::Failed { ExitCode::from(3) } else { code })
        }),
        Command::BookCsv { file, dry_run, how } => {
            how.run(|gateway| sheet::run(gateway, file, *dry_run, how))
        }
        Command::Status { wait, how } => {
            let is_well =
                wait.is_none_or(|seconds| wait_until_well(&how.whose, Duration::from_secs(seconds.into())));
            let code = how.run(|gateway| status(&gateway.get("/v1/status", &[])?, how));
            if is_well { code } else { ExitCode::FAILURE }
        }
        Command::History { key, how } => how.run(|gateway| history(gateway, key, how)),
        Command::Receipt { key, file, height, how } => how.run(|gateway| {
            let query = [("height", height.map(|height| height.to_string()))];
            let (receipt, shown) =
                (gateway.download(&format!("/v1/receipts/{key}"), &query)?, file.display());
            std::fs::write(file, receipt).with_context(|| format!("cannot write {shown}"))?;
            how.show(
                &serde_json::json!({ "file": file }),
                format!("Saved. Anyone can check it with `harborline verify {shown}`."),
            )
        }),
    }
}

impl How {
    fn run(&self, command: impl FnOnce(&Remote) -> Result<ExitCode>) -> ExitCode {
        self.whose.gateway().and_then(|gateway| command(&gateway)).unwrap_or_else(|error| {
            if self.json {
                say!("{}", serde_json::json!(Problem { error: format!("{error:#}") }));
            }
            crate::fail(&error)
        })
    }

    fn show(&self, json: &impl Serialize, words: String) -> Result<ExitCode> {
        writeln!(stdout(), "{}", if self.json { serde_json::to_string(json)? } else { words })?;
        Ok(ExitCode::SUCCESS)
    }

    fn answer(&self, answer: &Answer) -> Result<ExitCode> {
        // The exit code must tell the truth even if no one reads the words.
        _ = self.show(answer, answer.message.clone());
        Ok(ExitCode::from(match answer.result {
            Ending::Booked | Ending::Done => 0,
            Ending::Failed => 1,
            Ending::Taken | Ending::Skipped => 3,
            Ending::Unknown => 4,
            Ending::Denied => 5,
        }))
    }
}

impl HowOnce {
    fn write(&self, path: &str, body: &impl Serialize) -> ExitCode {
        self.how.run(|gateway| {
            let answer = gateway.write(path, self.request_key.as_deref(), body)?.unwrap_or_else(|why| {
                let advice = "It may still be saved: read the key before doing anything else.";
                Answer::new(Ending::Unknown, Outcome::Unknown, format!("Not confirmed: {why}. {advice}"))
            });
            self.how.answer(&answer)
        })
    }
}

fn list(gateway: &Remote, folder: &Folder, how: &How) -> Result<ExitCode> {
    let path = format!("/v1/folders/{folder}");
    let mut all: Listing = gateway.get(&path, &[])?;
    while let Some(after) = all.next.take() {
        let page: Listing =
            gateway.get(&path, &[("after", Some(after)), ("height", Some(all.height.to_string()))])?;
        all.rows.extend(page.rows);
        all.next = page.next;
    }
    let rows: String = all.rows.iter().map(|row| format!("{row}\n")).collect();
    how.show(&all, format!("{rows}{} in all (proved complete at height {})", all.rows.len(), all.height))
}

fn history(gateway: &Remote, key: &Key, how: &How) -> Result<ExitCode> {
    let path = format!("/v1/history/{key}");
    let mut all: History = gateway.get(&path, &[])?;
    while let Some(after) = all.next {
        let page: History = gateway.get(&path, &[("after", Some(after.to_string()))])?;
        all = History { writes: all.writes.into_iter().chain(page.writes).collect(), ..page };
    }
    let mut words = String::from(if all.imported {
        "It had a value when the federation was founded or recovered.\n"
    } else {
        ""
    });
    for Written { height, time, writer, value, .. } in &all.writes {
        let what = value.as_ref().map_or("deleted it".into(), |value| format!("wrote {value}"));
        words += &format!("{}  height {height}  {writer} {what}\n", crate::past::date(Time(*time)));
    }
    let (count, height) = (all.writes.len(), all.height);
    words += &match all.complete {
        true => format!("{count} in all (proved complete at height {height})"),
        false => format!("These are the newest {count} at height {height}. There were earlier ones."),
    };
    how.show(&all, words)
}

fn watch(gateway: &Remote, path: &str, from: Option<u64>, how: &How) -> Result<ExitCode> {
    let query = [("from", from.map(|height| height.to_string()))];
    let events = BufReader::new(gateway.follow(&format!("/v1/watch/{path}"), &query)?);
    let (mut event, mut resume) = (String::new(), String::new());
    for line in events.lines().map_while(Result::ok) {
        match (line.split_once(": "), event.as_str()) {
            (Some(("event", name)), _) => event = name.into(),
            (Some(("data", data)), "changes") => {
                let changes: Changes = serde_json::from_str(data)?;
                resume = format!(" with --from {}", changes.height);
                if !changes.rows.is_empty() {
                    how.show(
                        &changes,
                        changes.rows.iter().map(ToString::to_string).collect::<Vec<_>>().join("\n"),
                    )?;
                }
            }
            (Some(("data", data)), "displaced") => {
                let displaced: Displaced = serde_json::from_str(data)?;
                how.show(&displaced, format!("One of your bookings was displaced: {}", displaced.now))?;
            }
            (Some(("data", data)), "notice" | "error") => {
                warn!("{}", serde_json::from_str::<Problem>(data)?.error)
            }
            _ => {}
        }
    }
    bail!("the watch has ended: start it again{resume}")
}

/// The peer may not have started yet, or even have a folder.
fn wait_until_well(whose: &Whose, patience: Duration) -> bool {
    let (deadline, mut first) = (Instant::now() + patience, None);
    while Instant::now() < deadline {
        if let Ok(Status { serving: true, stuck: None, height, .. }) =
            whose.gateway().and_then(|gateway| gateway.get("/v1/status", &[]))
            && *first.get_or_insert(height) < height
        {
            return true;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    false
}

fn status(status: &Status, how: &How) -> Result<ExitCode> {
    let Status { name, broker, federation, height, root, age_ms, epoch, round, trouble, stuck, .. } = status;
    let serving = match (status.serving, status.mending) {
        (true, false) => "serving",
        (true, true) => "serving while it checks its disk",
        (false, _) => "catching up",
    };
    let mut words = format!(
        "Peer {name} of broker {broker} is {serving}, in federation {federation}.\n\
         The log is at height {height} (epoch {epoch}, round {round}), with root {root}.\n\
         Its newest block is {:.1} s old.",
        *age_ms as f64 / 1000.0
    );
    if let shapes::Archive { archived_epoch, weakest_places: Some(weakest), bytes, .. } = status.archive {
        words += &format!(
            "\nThe archive has every epoch up to {archived_epoch}. Its weakest vault has {weakest} sound places of 200, \
             and needs 50. This peer holds {:.1} MB of it.",
            bytes as f64 / 1e6
        );
    }
    if let Some(trouble) = trouble {
        words += &format!("\nThis peer needs attention: {trouble}.");
    }
    if let Some(stuck) = stuck {
        words += &format!("\nThe log is stuck: {}.", stuck.why);
        if !stuck.waiting_for.is_empty() {
            words += &format!(
                "\nIt is waiting for {}. If they are gone for good, see `harborline recover`.",
                stuck.waiting_for.join(", ")
            );
        }
    }
    how.show(status, words)
}
