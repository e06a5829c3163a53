//! The commands of `harborline facility` that only a facility's owner can run.

use std::process::ExitCode;

use anyhow::Result;
use freight::{Appointment, Barred, EvictionRequest, Report, Ruling, State};
use jiff::Timestamp;

use super::appointment::{Search, Start, watch};
use super::{target, when};
use crate::cli::kv::{How, HowFresh, HowOnce};

/// As at the console's gate.
const NEAR_HOURS: i64 = 12;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// List every broker's appointments at your facility, on one day or for one load
    #[command(after_help = "Example:\n  harborline facility visits ORD-17 --load L123")]
    #[command(mut_arg("day", |day| day.help("[default: today, or from 24 hours ago on with --load or --state]")))]
    Visits {
        facility: String,
        #[command(flatten)]
        search: Search,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Approve a requested appointment, or take a mark back
    Approve(Visit),
    /// Mark an appointment as arrived, completed or a no-show
    #[command(after_help = "Example:\n  harborline facility mark ORD-17 \"$ID\" arrived")]
    Mark {
        #[command(flatten)]
        visit: Visit,
        mark: Mark,
    },
    /// Take one appointment's door back, or decline a request. Its holder is told
    Evict(Visit),
    /// Evict each of one broker's appointments that has not ended or been marked. Bar the broker first
    #[command(
        after_help = "Example:\n  harborline facility evict-all ORD-17 bolt --reason 'Doors booked with no loads'"
    )]
    EvictAll {
        facility: String,
        holder: String,
        /// Only your firm and the holder can read it
        #[arg(long)]
        reason: Option<String>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Deny a broker all bookings and changes at your facilities and trailers
    Bar(Whom),
    /// Lift a bar
    Unbar(Whom),
    /// List the brokers that you have barred
    Barred(How),
    /// Print each broker's dwell, late cancellations and no-shows, as CSV
    #[command(after_help = "Example:\n  harborline facility report ORD-17 2027-01-01 2027-01-31")]
    Report {
        facility: String,
        #[arg(default_value = "today")]
        from: String,
        /// [default: the same day]
        to: Option<String>,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Print every change to the appointments at your facility
    Watch {
        facility: String,
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        how: How,
    },
}

#[derive(Debug, clap::Args)]
pub struct Visit {
    facility: String,
    id: String,
    /// Only your firm and the holder can read it
    #[arg(long)]
    reason: Option<String>,
    /// The broker that booked it, if two have that id
    #[arg(long)]
    holder: Option<String>,
    /// Refuse unless its `version`, which `visits --json` prints, is still this
    #[arg(long, value_name = "VERSION")]
    replaces: Option<u64>,
    #[command(flatten)]
    how: HowOnce,
}

#[derive(Debug, clap::Args)]
pub struct Whom {
    /// The other broker's name
    name: String,
    #[command(flatten)]
    how: HowOnce,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Mark {
    Arrived,
    Completed,
    #[value(alias = "no_show")]
    NoShow,
}

impl Visit {
    fn rule(self, state: State) -> ExitCode {
        let Self { facility, id, reason, holder, replaces, how } = self;
        let target = target(&["facilities", &facility, "appointments", &id, "state"]);
        how.run(|gateway| {
            let ruling = Ruling { state, reason, holder, day: None, replaces };
            let code = how.book(gateway, ("POST", &target), &ruling)?;
            if code == ExitCode::SUCCESS && matches!(state, State::Arrived | State::Completed | State::NoShow)
            {
                let path = format!("/v1/facilities/{facility}/appointments/{id}");
                // The mark is saved, whatever becomes of this read.
                _ = gateway.get(&path, &[("holder", ruling.holder)]).and_then(|visit| warn_if_far(&visit));
            }
            Ok(code)
        })
    }
}

/// A load may have an appointment every week, and a mark on the wrong one keeps its holder from moving it.
fn warn_if_far(visit: &Appointment) -> Result<()> {
    let ahead = Timestamp::now().duration_until(visit.start.parse()?).as_mins();
    if ahead.max(-ahead - i64::from(visit.minutes)) > NEAR_HOURS * 60 {
        warn!(
            "Check the date: this appointment is at {}, over {NEAR_HOURS} hours from now. `harborline facility approve` \
             takes the mark back.",
            visit.start
        );
    }
    Ok(())
}

impl Whom {
    fn send(&self, method: &str) -> ExitCode {
        self.how.run(|gateway| self.how.book(gateway, (method, &target(&["barred", &self.name])), &()))
    }
}

pub fn run(command: Command) -> ExitCode {
    match command {
        Command::Visits { facility, search, how } => how.run(|gateway| {
            search.list(gateway, &format!("/v1/facilities/{facility}/appointments"), None, &how)
        }),
        Command::Approve(visit) => visit.rule(State::Booked),
        Command::Mark { visit, mark: Mark::Arrived } => visit.rule(State::Arrived),
        Command::Mark { visit, mark: Mark::Completed } => visit.rule(State::Completed),
        Command::Mark { visit, mark: Mark::NoShow } => visit.rule(State::NoShow),
        Command::Evict(visit) => visit.rule(State::Evicted),
        Command::EvictAll { facility, holder, reason, how } => how.run(|gateway| {
            let target = target(&["facilities", &facility, "evictions"]);
            how.book(gateway, ("POST", &target), &EvictionRequest { broker: holder, reason })
        }),
        Command::Bar(whom) => whom.send("PUT"),
        Command::Unbar(whom) => whom.send("DELETE"),
        Command::Barred(how) => how.run(|gateway| {
            let all: Barred = gateway.get("/v1/barred", &[])?;
            how.show(
                &all,
                if all.barred.is_empty() { "No broker is barred.".into() } else { all.barred.join("\n") },
            )
        }),
        Command::Report { facility, from, to, how } => how.run(|gateway| {
            let query = [
                ("from", Some(when::day_here(&from)?)),
                ("to", to.as_deref().map(when::day_here).transpose()?),
            ];
            let report: Report = gateway.get(&format!("/v1/facilities/{facility}/report"), &query)?;
            how.show(&report, report.to_csv().trim_end().into())
        }),
        Command::Watch { facility, start, how } => how.run(|gateway| {
            watch(gateway, &format!("/v1/facilities/{facility}/appointment-changes"), start, &how)
        }),
    }
}
