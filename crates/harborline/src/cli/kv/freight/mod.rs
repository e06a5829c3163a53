//! The commands for facilities, appointments and trailer space.

mod appointment;
mod batch;
mod dock;
mod facility;
mod mapping;
mod outdated;
mod rules;
mod stop;
mod trailer;
mod when;

use std::process::ExitCode;

use anyhow::Result;
use client::Kind;
use freight::typed::is_relative;
use freight::{Details, Replaces};
use gateway::freight::FreightAnswer;
use gateway::shapes::Ending;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use operator::remote::{Refused, Unsettled};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::when::day_here;
use super::{HowOnce, Remote};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make and edit facilities, see who holds their doors, and mark, evict or bar visitors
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
    #[arg(long, value_name = "JSON", value_parser = outdated::json_flag::<Details>)]
    details: Option<String>,
}

/// What an edit expects to find.
#[derive(Debug, clap::Args)]
pub struct Over {
    /// Refuse unless it is still at the version that `show` printed or, with `none`, does not exist yet
    #[arg(long, value_name = "VERSION", default_value = "any")]
    replaces: Replaces,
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

fn load_in_words(load: Option<&str>, details: Option<&freight::DetailsText>) -> String {
    let details = details.map(freight::DetailsText::parse);
    let details = details.as_ref();
    let details = details
        .filter(|details| !details.is_empty())
        .map(|details| format!(" {}", serde_json::json!(details)));
    load.map_or(String::new(), |load| format!("  {load:?}{}", details.unwrap_or_default()))
}

/// Each of `lines`, and then how many there are.
fn listing(lines: impl Iterator<Item = String>, height: u64) -> String {
    let lines: Vec<_> = lines.map(|line| line + "\n").collect();
    format!("{}{} in all (proved complete at height {height})", lines.concat(), lines.len())
}

/// A listing of one `day`, which it names, since the command may have said `tomorrow`.
fn listing_on(day: &str, lines: impl Iterator<Item = String>, height: u64) -> String {
    format!("{}, on {day}", listing(lines, height))
}

impl HowOnce {
    /// Has `send` make a request for the date that `typed` means here.
    fn on_day(&self, typed: &str, send: impl FnOnce(&str) -> Result<ExitCode>) -> Result<ExitCode> {
        self.unless_reworded(is_relative(typed), send(&when::day_here(typed)?))
    }

    /// Has `send` make a request for the time that `typed` means by the clocks of `facility`.
    fn at_time(
        &self,
        gateway: &Remote,
        typed: &str,
        facility: impl Fn() -> Result<String>,
        send: impl Fn(String) -> Result<ExitCode>,
    ) -> Result<ExitCode> {
        let (today, mut needs_zone, mut has_no_zone) = (when::today(), false, false);
        let start = self.start(today, typed, || {
            let zone = facility().and_then(|facility| when::zone_of(gateway, &facility));
            zone.iter().for_each(|zone| when::warn_of_another_date(typed, zone));
            let refused = zone.as_ref().err().and_then(anyhow::Error::downcast_ref::<Refused>);
            needs_zone = true;
            has_no_zone = self.request_key.is_some()
                && refused.is_some_and(|refused| matches!(refused.status.as_u16(), 404 | 422));
            if has_no_zone { Ok(TimeZone::UTC) } else { self.prepare(zone) }
        })?;
        // Only the log can tell a request that has a key that there is no such facility or appointment. Should
        // there be one after all, a time in a zone that was guessed must not be booked.
        let start = if has_no_zone { when::LONG_AGO.into() } else { start };
        let (mut ran, may_differ) = (send(start.clone()), has_no_zone || is_relative(typed));
        if needs_zone && !may_differ && self.is_reuse(&ran) {
            // A key that is in use books nothing more, so the command can be tried as earlier clocks would have read it.
            let zones = self.prepare(facility().and_then(|facility| when::zones_of(gateway, &facility)))?;
            let earlier = zones.into_iter().filter_map(|zone| when::start(today, typed, || Ok(zone)).ok());
            let mut answers = earlier.filter(|earlier| *earlier != start).map(send);
            ran = answers.find(|answer| !self.is_reuse(answer)).unwrap_or(ran);
        }
        self.unless_reworded(may_differ, ran)
    }

    /// That a time is unclear today is no refusal of a request that has a key.
    fn start(&self, today: Date, typed: &str, zone: impl FnOnce() -> Result<TimeZone>) -> Result<String> {
        match when::start(today, typed, zone) {
            // Release 882db9df took this, so only the gateway can tell a repeat from a mistake.
            Err(_) if self.request_key.is_some() && typed.parse::<jiff::Timestamp>().is_ok() => Ok(typed.into()),
            Err(unclear) if unclear.is::<when::Unclear>() && self.request_key.is_some() => Err(Unsettled(format!(
                "Not confirmed: {unclear}. This run sent nothing, but an earlier run under this request key may have \
                 been saved."
            ))
            .into()),
            start => start,
        }
    }

    /// Whether the answer is that the request key has been used for another request. A 409 that names no kind may be.
    fn is_reuse(&self, ran: &Result<ExitCode>) -> bool {
        let refused = ran.as_ref().err().and_then(anyhow::Error::downcast_ref::<Refused>);
        self.request_key.is_some()
            && refused.is_some_and(|refused| {
                refused.kind.map_or(refused.status == 409, |kind| kind == Kind::KeyReused)
            })
    }

    /// If this very command may have been sent before with another time, a key that is in use is no refusal of it.
    fn unless_reworded(&self, may_differ: bool, ran: Result<ExitCode>) -> Result<ExitCode> {
        let Some(key) = self.request_key.as_ref().filter(|_| may_differ && self.is_reuse(&ran)) else {
            return ran;
        };
        Err(Unsettled(format!(
            "Not confirmed: request key {key:?} has been used, perhaps by this very command when its day or time \
             meant another. If so, it may have been saved: run it with the date that it meant then, and any \
             time with its offset. A new request needs a new key."
        ))
        .into())
    }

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

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        how: HowOnce,
    }

    #[test]
    fn a_command_whose_tomorrow_has_moved_onto_a_change_of_the_clocks_is_not_refused_under_its_key() {
        let start = |flags: &[&str], today: &str, typed| {
            let zone = || Ok(TimeZone::get("America/Chicago")?);
            Flags::parse_from(flags).how.start(today.parse().unwrap(), typed, zone)
        };
        let keyed = ["book", "--request-key", "in"];
        for (before, after, typed) in [
            ("2024-03-08", "2024-03-09", "tomorrow 02:30"),
            ("2024-11-01", "2024-11-02", "tomorrow 01:30"),
            ("2024-11-01", "2024-11-02", "tomorrow 04:00-05:00"),
        ] {
            start(&keyed, before, typed).unwrap();
            assert!(start(&keyed, after, typed).unwrap_err().is::<Unsettled>(), "{typed} is refused");
            assert!(!start(&["book"], after, typed).unwrap_err().is::<Unsettled>());
        }
    }
}
