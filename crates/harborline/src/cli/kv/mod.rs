//! The commands for people. Each is one request to a peer's gateway, which verifies the answer.
//!
//! With `--json` they print what the gateway said, so a script can move between the two unchanged.

mod command;
pub mod freight;
pub mod sheet;
mod status;

use std::io::{BufRead, BufReader, Write, stdout};
use std::ops::Deref;
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, bail};
use gateway::dates::with_block_time;
use gateway::history::{History, Written};
use gateway::range::Bounds;
use gateway::shapes::{self, Answer, Changes, Displaced, Ending, Listing, Problem, Reading, Readings};
use operator::remote::{Remote, Unsettled, Whose, kind_of, under_key};
use operator::terminal::printable;
use proofs::{Folder, Key, Time, Value};
use serde::Serialize;

use self::command::OnlyIf;
pub use self::command::{Command, EXIT_CODES};

#[derive(Debug, clap::Args)]
pub struct How {
    /// Print JSON
    #[arg(long, env = "HARBORLINE_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    json: bool,
    #[command(flatten)]
    whose: Whose,
    /// The date of the block that the command has read.
    #[arg(skip)]
    block_time: Arc<OnceLock<u64>>,
}

#[derive(Debug, clap::Args)]
pub struct HowFresh {
    /// Read no lower than this height, which works while the log is stalled [default: prove the read fresh]
    #[arg(long)]
    min_height: Option<u64>,
    /// Prove the read fresh, or fail, even with --min-height
    #[arg(long)]
    fresh: bool,
    #[command(flatten)]
    how: How,
}

#[derive(Debug, clap::Args)]
pub struct HowOnce {
    /// Any text but an empty one. However often a command is run with the same one, it takes effect once, and gives
    /// its first result or refusal
    #[arg(long, value_parser = |text: &str| client::RequestKey::parse(text).map(|_| text.to_owned()))]
    request_key: Option<String>,
    #[command(flatten)]
    how: How,
}

pub fn run(command: Command) -> ExitCode {
    let split = |keys: &String| keys.split(',').map(|key| key.trim().to_owned()).collect();
    let slot = |key: &Key, and: &[Key]| [key].into_iter().chain(and).map(Key::to_string).collect();
    let held = |key, and, value: &Value| shapes::Held { keys: slot(key, and), value: value.into() };
    let put = |key: &Key, value: Option<&Value>, only_if: &OnlyIf| {
        let writes = [(key.to_string(), shapes::Write(value.map(Into::into)))].into();
        let version = only_if.if_version.map(|version| version.to_string());
        let condition =
            (version.is_some() || only_if.if_absent).then(|| (key.to_string(), shapes::Condition(version)));
        let conditions = condition.map(|condition| [condition].into());
        shapes::Transaction { read_height: None, federation: None, reads: Vec::new(), conditions, writes }
    };
    match &command {
        Command::Get { key, more, how } if !more.is_empty() => how.run(|gateway| {
            let read: Readings = gateway.ask("/v1/reads", &shapes::Keys { keys: slot(key, more) })?;
            let rows = Vec::from_iter(read.rows.iter().map(ToString::to_string)).join("\n");
            how.show(&read, format!("{rows}\n(proved at height {})", read.height))
        }),
        Command::Get { key, how, .. } => how.run(|gateway| {
            let reading: Reading = gateway.get(&format!("/v1/keys/{key}"), &[])?;
            let code = how.show(&reading, format!("{} (proved at height {})", reading.row, reading.height))?;
            if !how.json && !reading.row.version.is_empty() {
                warn!("Its version is {}.", reading.row.version);
            }
            Ok(code)
        }),
        Command::List { folder, bounds, how } => how.run(|gateway| list(gateway, folder, bounds, how)),
        Command::Put { key, value, only_if, how } => how.write("/v1/transactions", &put(key, Some(value), only_if)),
        Command::Delete { key, only_if, how } => how.write("/v1/transactions", &put(key, None, only_if)),
        Command::Add { key, delta, how } => {
            how.write("/v1/additions", &shapes::Addition { add: [(key.to_string(), shapes::Delta(*delta))].into() })
        }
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
        Command::Watch { path, from, bounds, how } => how.run(|gateway| watch(gateway, path, from.clone(), bounds, how)),
        Command::Outcome { ticket, how } => how.run(|gateway| {
            let answer: Answer = gateway.get(&format!("/v1/outcomes/{ticket}"), &[])?;
            // A script must not take a peer that is down for proof that nothing was saved.
            how.answer(&answer)
                .map(|code| if answer.result == Ending::Failed { ExitCode::from(3) } else { code })
        }),
        Command::BookCsv { file, how } => {
            how.run(|gateway| sheet::run(gateway, file, how))
        }
        Command::Status { wait, how } => {
            let is_well = wait.map_or(Ok(true), |seconds| {
                status::wait_until_well(&how.whose, Duration::from_secs(seconds.into()))
            });
            how.run(|gateway| {
                let (is_well, code) = (is_well?, status::show(gateway, how)?);
                Ok(if is_well { code } else { ExitCode::FAILURE })
            })
        }
        Command::History { key, how } => how.run(|gateway| history(gateway, key, how)),
        Command::Receipt { key, file, height, how } => how.run(|gateway| {
            let query = [("height", height.map(|height| height.to_string()))];
            let (receipt, shown) =
                (gateway.download(&format!("/v1/receipts/{key}"), &query)?, file.display());
            home::write_new(file, &receipt)?;
            how.saved(
                &serde_json::json!({ "file": file }),
                format!(
                    "Saved. Check it with `harborline verify {shown} --genesis {}`. Anyone else can, with their own \
                     copy of the genesis file.",
                    how.whose.home()?.dir().join("genesis").display()
                ),
            )
        }),
    }
}

impl How {
    fn run(&self, command: impl FnOnce(&Remote) -> Result<ExitCode>) -> ExitCode {
        self.end(self.whose.gateway().and_then(|gateway| command(&gateway)))
    }

    fn end(&self, ran: Result<ExitCode>) -> ExitCode {
        let unsettled =
            |error: anyhow::Error| self.answer(&Answer::unknown(error.downcast::<Unsettled>()?.0));
        ran.or_else(unsettled).unwrap_or_else(|error| {
            if self.json {
                let repeat = error.downcast_ref::<operator::remote::Refused>().is_some_and(|it| it.repeat);
                say!(
                    "{}",
                    serde_json::json!(Problem {
                        repeat,
                        ..Problem::new(kind_of(&error), format!("{error:#}"))
                    })
                );
            }
            crate::fail(&error)
        })
    }

    fn show(&self, json: &impl Serialize, words: String) -> Result<ExitCode> {
        let time = self.block_time.get().copied();
        let text = if self.json { serde_json::to_string(json)? } else { words };
        let dated = time.filter(|_| self.json).and_then(|time| with_block_time(&text, time));
        writeln!(stdout(), "{}", printable(dated.as_ref().unwrap_or(&text)))?;
        if let Some(time) = time.filter(|_| dated.is_none()) {
            warn!("That is as of the block of {}.", home::date(Time(time)));
        }
        Ok(ExitCode::SUCCESS)
    }

    fn saved(&self, json: &impl Serialize, words: String) -> Result<ExitCode> {
        self.ending(json, Ending::Done, &words)
    }

    fn answer(&self, answer: &Answer) -> Result<ExitCode> {
        self.ending(answer, answer.result, &answer.message)
    }

    fn ending(&self, json: &impl Serialize, result: Ending, message: &str) -> Result<ExitCode> {
        // The exit code must tell the truth even if no one reads the words.
        _ = self.show(json, message.to_owned());
        Ok(ExitCode::from(match result {
            Ending::Booked | Ending::Done => 0,
            Ending::Failed => 1,
            Ending::Taken | Ending::Skipped => 3,
            Ending::Unknown => 4,
            Ending::Denied => 5,
            Ending::Partial => 6,
        }))
    }
}

impl HowFresh {
    fn run(&self, command: impl FnOnce(&Remote) -> Result<ExitCode>) -> ExitCode {
        let gateway = self.whose.gateway().map(|gateway| gateway.dating(self.fresh, self.block_time.clone()));
        self.end(gateway.and_then(|gateway| command(&gateway.at_least(self.min_height))))
    }
}

impl Deref for HowFresh {
    type Target = How;

    fn deref(&self) -> &How {
        &self.how
    }
}

impl HowOnce {
    fn run(&self, command: impl FnOnce(&Remote) -> Result<ExitCode>) -> ExitCode {
        self.how.end(self.prepare(self.how.whose.gateway()).and_then(|gateway| command(&gateway)))
    }

    /// Takes something that the request cannot be sent without.
    fn prepare<T>(&self, needed: Result<T>) -> Result<T> {
        needed.map_err(|trouble| under_key(trouble, self.request_key.as_deref()))
    }

    fn write(&self, path: &str, body: &impl Serialize) -> ExitCode {
        self.run(|gateway| {
            let answer = gateway.write(path, self.request_key.as_deref(), body)?.unwrap_or_else(|why| {
                let advice = "It may still be saved, even if the key reads as absent at first. With --request-key, a \
                    command can safely be run again.";
                Answer::unknown(format!("Not confirmed: {why}. {advice}"))
            });
            self.how.answer(&answer)
        })
    }
}

fn list(gateway: &Remote, folder: &Folder, bounds: &Bounds, how: &How) -> Result<ExitCode> {
    let path = format!("/v1/folders/{folder}");
    let mut all: Listing = gateway.get(&path, &bounds.query())?;
    while let Some(after) = all.next.take() {
        let next = vec![("after", Some(after)), ("height", Some(all.height.to_string()))];
        let page: Listing = gateway.get(&path, &[bounds.query(), next].concat())?;
        all.rows.extend(page.rows);
        all.next = page.next;
    }
    let rows: String = all.rows.iter().map(|row| format!("{row}\n")).collect();
    let Listing { height, covers, .. } = &all;
    how.show(&all, format!("{rows}{} in all (proved complete at height {height}). {covers}", all.rows.len()))
}

fn whole_history(gateway: &Remote, key: &Key) -> Result<History> {
    let path = format!("/v1/history/{key}");
    let mut all: History = gateway.get(&path, &[])?;
    while let Some(after) = all.next {
        all = all.followed_by(gateway.get(&path, &[("after", Some(after.to_string()))])?);
    }
    Ok(all)
}

/// The end of a line of a history.
fn author(by: &Option<::freight::Author>) -> String {
    by.as_ref().map(|by| format!("  (by {by})")).unwrap_or_default()
}

fn history(gateway: &Remote, key: &Key, how: &How) -> Result<ExitCode> {
    let all = whole_history(gateway, key)?;
    let mut words = match all.imported_value.as_ref().zip(all.imported_writer.as_ref()) {
        Some((value, writer)) => {
            format!("It was {writer}'s, with {value}, when the federation was founded.\n")
        }
        None if all.imported => "It had a value when the federation was founded.\n".into(),
        None => String::new(),
    };
    for Written { height, time, writer, value, by, .. } in &all.writes {
        let what = value.as_ref().map_or("deleted it".into(), |value| format!("wrote {value}"));
        words += &format!("{}  height {height}  {writer} {what}{}\n", home::date(Time(*time)), author(by));
    }
    let (count, height) = (all.writes.len(), all.height);
    words += &match all.complete {
        true => format!("{count} in all (proved complete at height {height})"),
        false => format!("These are the newest {count} at height {height}. There were earlier ones."),
    };
    how.show(&all, words)
}

fn watch(gateway: &Remote, path: &str, from: Option<String>, bounds: &Bounds, how: &How) -> Result<ExitCode> {
    let query = [bounds.query(), vec![("from", from)]].concat();
    let events = BufReader::new(gateway.follow(&format!("/v1/watch/{path}"), &query)?);
    let (mut event, mut resume) = (String::new(), String::new());
    for line in events.lines().map_while(Result::ok) {
        match (line.split_once(": "), event.as_str()) {
            (Some(("event", name)), _) => event = name.into(),
            (Some(("id", id)), _) => resume = format!(" with --from {id}"),
            (Some(("data", data)), "changes") => {
                let changes: Changes = serde_json::from_str(data)?;
                changes.covers.iter().for_each(|covers| warn!("{covers}"));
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
