//! `harborline appointment stop`.

use std::process::ExitCode;

use anyhow::{Result, anyhow};
use freight::typed::{check_ends, on_day_of, with_date};
use freight::{Appointment, Details, StopRequest};
use gateway::freight::Stop;

use super::{outdated, target, when};
use crate::cli::kv::{How, HowOnce, Remote};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a stop match: book, move or edit its appointment, or leave it alone
    #[command(
        after_help = "Example:\n  harborline appointment stop put L123 pickup ORD-17 'tomorrow 08:00' --minutes 90"
    )]
    Put(Box<Put>),
    /// Show a stop's appointment
    Show {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        how: How,
    },
    /// Cancel a stop's appointment, and forget the stop
    Cancel {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        how: HowOnce,
    },
}

#[derive(Debug, clap::Args)]
pub struct Named {
    /// Your firm's own name or number for the load
    load: String,
    /// Whatever tells the load's stops apart, as in 1 or pickup
    stop: String,
}

#[derive(Debug, clap::Args)]
pub struct Put {
    #[command(flatten)]
    named: Named,
    facility: String,
    /// A day, and a time by the facility's clocks as in 8:00 or 2:00 PM, or an RFC 3339 time
    start: String,
    #[arg(long, required_unless_present = "load_type")]
    minutes: Option<u32>,
    /// [default: any]
    #[arg(long)]
    door: Option<String>,
    /// All that the facility's owner should know, as a JSON object [default: nothing]
    #[arg(long, value_name = "JSON", value_parser = outdated::json_flag::<Details>)]
    details: Option<String>,
    /// A JSON object that only your own firm can read [default: none]
    #[arg(long, value_name = "JSON", value_parser = outdated::json_flag::<Details>)]
    private: Option<String>,
    /// One of the facility's types of load, which gives the length and the doors that will do
    #[arg(long)]
    load_type: Option<String>,
    /// Any start will do, up to this day and time, or this time on the same day
    #[arg(long, value_name = "TIME")]
    latest_start: Option<String>,
    /// Only hold a new door for so long. Without this flag, a hold is confirmed
    #[arg(long, value_name = "SECONDS")]
    hold_seconds: Option<u32>,
    /// Move it even if that gives up an approval
    #[arg(long)]
    give_up_approval: bool,
    /// Ask for this time again, though the facility's owner has evicted, moved or stranded its appointment
    #[arg(long)]
    rebook: bool,
    /// Book it beside any other appointments of the load there
    #[arg(long)]
    second_door: bool,
    /// The appointment to adopt, if the load has several there
    #[arg(long, value_name = "ID")]
    adopt: Option<String>,
    #[command(flatten)]
    how: HowOnce,
}

impl Named {
    fn target(&self) -> String {
        target(&["loads", &self.load, "stops", &self.stop])
    }
}

pub fn run(command: Command, in_words: fn(&Appointment) -> String) -> ExitCode {
    match command {
        Command::Put(put) => put.how.run(|gateway| put.send(gateway)),
        Command::Show { named, how } => how.run(|gateway| {
            // A load's name may have a slash, which `get` would not escape.
            let stop: Stop =
                gateway.send("GET", &named.target(), None, &())?.map_err(|why| anyhow!("{why}"))?;
            how.show(&stop, in_words(&stop.appointment))
        }),
        Command::Cancel { named, how } => {
            how.run(|gateway| how.book(gateway, ("DELETE", &named.target()), &()))
        }
    }
}

impl Put {
    fn send(&self, gateway: &Remote) -> Result<ExitCode> {
        let Self { how, hold_seconds, give_up_approval, rebook, second_door, .. } = self;
        let object = |text: &Option<String>| text.as_ref().map(|text| how.json(None, text)).transpose();
        let request = StopRequest {
            facility: self.facility.clone(),
            minutes: self.minutes.unwrap_or_default(),
            door: self.door.clone(),
            details: object(&self.details)?,
            private: object(&self.private)?,
            hold_seconds: *hold_seconds,
            load_type: self.load_type.clone(),
            give_up_approval: *give_up_approval,
            rebook: *rebook,
            second_door: *second_door,
            adopt: self.adopt.clone(),
            ..StopRequest::default()
        };
        let facility = || Ok(self.facility.clone());
        let until = |latest_start: Option<String>| {
            how.at_time(gateway, &self.start, facility, |start| {
                let request = StopRequest { start, latest_start: latest_start.clone(), ..request.clone() };
                how.book(gateway, ("PUT", &self.named.target()), &request)
            })
        };
        let Some(latest) = &self.latest_start else { return until(None) };
        let start = with_date(&self.start, when::today());
        check_ends(&start, &with_date(latest, when::today()))?;
        how.at_time(gateway, &on_day_of(&start, latest), facility, |latest| until(Some(latest)))
    }
}
