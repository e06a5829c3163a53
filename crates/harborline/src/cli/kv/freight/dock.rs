//! The commands of `harborline facility` that only a facility's owner can run.

use std::process::ExitCode;

use anyhow::Result;
use freight::{Appointment, Barred, EvictionRequest, Report, Ruling, State, VisitMove, Waiting};
use jiff::Timestamp;

use super::appointment::{Days, Search, Start, watch};
use super::{target, when};
use crate::cli::kv::{How, HowFresh, HowOnce, Remote};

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
        /// When the truck arrived or was completed: a day and a time by the facility's clocks, or an RFC 3339 time [default: now]
        #[arg(long, value_name = "TIME")]
        at: Option<String>,
    },
    /// Give a visitor another start, door or length. Its holder is told
    #[command(
        after_help = "Example:\n  harborline facility move ORD-17 \"$ID\" --start 'today 14:00' --door 3"
    )]
    Move {
        #[command(flatten)]
        visit: Visit,
        /// A day and a time by the facility's clocks, or an RFC 3339 time [default: the same]
        #[arg(long, value_name = "TIME", required_unless_present_any = ["door", "minutes"])]
        start: Option<String>,
        /// [default: the same if it is free, and else the first that is]
        #[arg(long)]
        door: Option<String>,
        /// [default: as long as before]
        #[arg(long)]
        minutes: Option<u32>,
    },
    /// Count the requests that wait for your approval
    Waiting {
        facility: String,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Print each visit to your facility with its lateness and detention, as CSV
    Detention {
        facility: String,
        #[command(flatten)]
        days: Days,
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
    /// Has `send` make a request for the time that is `typed`, if there is one.
    fn at_time(
        &self,
        gateway: &Remote,
        typed: Option<&str>,
        send: impl Fn(Option<String>) -> Result<ExitCode>,
    ) -> Result<ExitCode> {
        match typed {
            Some(typed) => {
                self.how.at_time(gateway, typed, || Ok(self.facility.clone()), |time| send(Some(time)))
            }
            None => send(None),
        }
    }

    fn rule(&self, state: State, at: Option<String>) -> ExitCode {
        let Self { facility, id, reason, holder, replaces, how } = self;
        let target = target(&["facilities", facility, "appointments", id, "state"]);
        how.run(|gateway| {
            let send = |at| {
                let ruling = Ruling {
                    state,
                    at,
                    reason: reason.clone(),
                    holder: holder.clone(),
                    day: None,
                    replaces: *replaces,
                };
                how.book(gateway, ("POST", &target), &ruling)
            };
            // A mark's time may have seconds, which no start has.
            let code = match at.as_deref() {
                Some(exact) if exact.parse::<Timestamp>().is_ok() => send(at.clone())?,
                typed => self.at_time(gateway, typed, send)?,
            };
            if code == ExitCode::SUCCESS && matches!(state, State::Arrived | State::Completed | State::NoShow)
            {
                let path = format!("/v1/facilities/{facility}/appointments/{id}");
                // The mark is saved, whatever becomes of this read.
                _ = gateway.get(&path, &[("holder", holder.clone())]).and_then(|visit| warn_if_far(&visit));
            }
            Ok(code)
        })
    }

    fn move_to(&self, start: Option<String>, door: Option<String>, minutes: Option<u32>) -> ExitCode {
        let Self { facility, id, reason, holder, replaces, how } = self;
        let target = target(&["facilities", facility, "appointments", id, "move"]);
        let (reason, holder) = (reason.clone(), holder.clone());
        let to = VisitMove { start: None, door, minutes, reason, holder, day: None, replaces: *replaces };
        how.run(|gateway| {
            let send = |start| how.book(gateway, ("POST", &target), &VisitMove { start, ..to.clone() });
            self.at_time(gateway, start.as_deref(), send)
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
        Command::Approve(visit) => visit.rule(State::Booked, None),
        Command::Mark { visit, mark: Mark::Arrived, at } => visit.rule(State::Arrived, at),
        Command::Mark { visit, mark: Mark::Completed, at } => visit.rule(State::Completed, at),
        Command::Mark { visit, mark: Mark::NoShow, at } => visit.rule(State::NoShow, at),
        Command::Move { visit, start, door, minutes } => visit.move_to(start, door, minutes),
        Command::Waiting { facility, how } => how.run(|gateway| {
            let count: Waiting = gateway.get(&format!("/v1/facilities/{facility}/waiting"), &[])?;
            how.show(&count, format!("{} waiting for approval, at height {}.", count.waiting, count.height))
        }),
        Command::Detention { facility, days } => days.print(&format!("/v1/facilities/{facility}/visits.csv")),
        Command::Evict(visit) => visit.rule(State::Evicted, None),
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
