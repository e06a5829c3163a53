//! The commands for facilities, appointments and trailer space.

mod appointment;
mod facility;
mod trailer;
mod when;

use std::process::ExitCode;

use anyhow::Result;
use freight::Details;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{HowOnce, Remote};
use crate::gateway::freight::FreightAnswer;
use crate::gateway::shapes::Ending;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make and edit facilities, and see who holds their doors
    #[command(subcommand, after_help = "Example:\n  harborline facility day ORD-17 tomorrow")]
    Facility(facility::Command),
    /// Book, move and cancel appointments at a facility's doors
    #[command(
        subcommand,
        after_help = "Example:\n  harborline appointment book ORD-17 'tomorrow 08:00' --minutes 90 --load L123"
    )]
    Appointment(appointment::Command),
    /// Offer and book space on trailers
    #[command(
        subcommand,
        after_help = "Example:\n  harborline trailer book T7 tomorrow --pallets 4 --load L123"
    )]
    Trailer(trailer::Command),
}

/// What is sealed to this broker and to the owner.
#[derive(Debug, clap::Args)]
pub struct Sealed {
    /// The load's name or number. Only your firm and the owner can read it
    #[arg(long)]
    load: String,
    /// Anything else that the owner should know, as a JSON object. It is sealed too
    #[arg(long, value_name = "JSON", value_parser = |text: &str| serde_json::from_str::<Details>(text))]
    details: Option<Details>,
}

pub fn run(command: Command) -> ExitCode {
    match command {
        Command::Facility(command) => facility::run(command),
        Command::Appointment(command) => appointment::run(command),
        Command::Trailer(command) => trailer::run(command),
    }
}

/// A path under `/v1`, with each part escaped.
fn target(parts: &[&str]) -> String {
    parts
        .iter()
        .fold("/v1".into(), |path, part| format!("{path}/{}", utf8_percent_encode(part, NON_ALPHANUMERIC)))
}

/// A rival may have written the load, so what could command a terminal is escaped.
fn load_in_words(load: Option<&str>, details: Option<&Details>) -> String {
    let details =
        details.filter(|details| !details.is_empty()).map(|details| serde_json::json!(details).to_string());
    let details = details.map(|text| format!(" {}", text.replace(char::is_control, "\u{fffd}")));
    load.map_or(String::new(), |load| format!("  {load:?}{}", details.unwrap_or_default()))
}

/// Each of `lines`, and then how many there are.
fn listing(lines: impl Iterator<Item = String>, height: u64) -> String {
    let lines: Vec<_> = lines.map(|line| line + "\n").collect();
    format!("{}{} in all (proved complete at height {height})", lines.concat(), lines.len())
}

impl HowOnce {
    /// Sends a write, and has `show` print the answer if one comes.
    fn send<T: DeserializeOwned>(
        &self,
        gateway: &Remote,
        (method, target): (&str, &str),
        body: &impl Serialize,
        show: impl FnOnce(T) -> Result<ExitCode>,
    ) -> Result<ExitCode> {
        gateway.send(method, target, self.request_key.as_deref(), body)?.map_or_else(
            |why| {
                let advice = "It may still be saved: look before you book elsewhere. With --request-key, a command can \
                    safely be run again.";
                self.tell(FreightAnswer::new(Ending::Unknown, format!("Not confirmed: {why}. {advice}")))
            },
            show,
        )
    }

    /// Sends a write that books or gives up a door or pallets.
    fn book(&self, gateway: &Remote, request: (&str, &str), body: &impl Serialize) -> Result<ExitCode> {
        self.send(gateway, request, body, |answer| self.tell(answer))
    }

    fn tell(&self, answer: FreightAnswer) -> Result<ExitCode> {
        self.how.ending(&answer, answer.result, &answer.message)
    }
}
