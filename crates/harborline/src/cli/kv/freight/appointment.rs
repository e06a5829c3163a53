//! `harborline appointment`.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail};
use freight::{
    Appointment, AppointmentChanges, AppointmentHistory, AppointmentRequest, Appointments, MoveRequest, State,
};
use gateway::shapes::Problem;
use proofs::Time;

use super::{Sealed, listing, listing_on, load_in_words, target, when};
use crate::cli::kv::{How, HowFresh, HowOnce, Remote};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Book a door, or the first that is free
    #[command(
        after_help = "Examples:\n  harborline appointment book ORD-17 'tomorrow 08:00' --minutes 90 --load L123\n  \
        harborline appointment book ORD-17 2027-01-04T14:00:00Z --minutes 60 --door 3 --load L124 --details '{\"driver\": \"Sam\"}'"
    )]
    Book {
        facility: String,
        /// A day, and a time by the facility's clocks as in 8:00 or 2:00 PM, or an RFC 3339 time
        start: String,
        #[arg(long)]
        minutes: u32,
        /// [default: the first that is free]
        #[arg(long)]
        door: Option<String>,
        #[command(flatten)]
        sealed: Sealed,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Move an appointment. If the new time is taken, the old one stands
    #[command(after_help = "Example:\n  harborline appointment move \"$ID\" 'tomorrow 10:00'")]
    Move {
        id: String,
        /// A day and a time by the facility's clocks, or an RFC 3339 time
        start: String,
        /// [default: as long as before]
        #[arg(long)]
        minutes: Option<u32>,
        /// [default: the same if it is free, and else the first that is]
        #[arg(long)]
        door: Option<String>,
        /// Refuse unless its `version`, which `show --json` prints, is still this
        #[arg(long, value_name = "VERSION")]
        replaces: Option<u64>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Cancel an appointment
    Cancel {
        id: String,
        /// Refuse unless its `version`, which `show --json` prints, is still this
        #[arg(long, value_name = "VERSION")]
        replaces: Option<u64>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// List your firm's appointments on one day, at every facility
    List {
        #[arg(default_value = "today")]
        day: String,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Show one appointment
    Show {
        id: String,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Show every change to an appointment, with proof that nothing is left out
    History {
        id: String,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Save a new file that proves an appointment's door and time, and keeps its load sealed
    Receipt {
        id: String,
        file: PathBuf,
        /// A height that `history` shows [default: the newest]
        #[arg(long)]
        height: Option<u64>,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Print every change to your firm's appointments
    Watch {
        /// Start with the changes after this height, or from where a watch said that it had ended [default: now]
        #[arg(long)]
        from: Option<String>,
        #[command(flatten)]
        how: How,
    },
}

pub fn run(command: Command) -> ExitCode {
    match command {
        Command::Book { facility, start, minutes, door, sealed: Sealed { load, details }, how } => {
            how.run(|gateway| {
                let request = AppointmentRequest { facility, start, minutes, load, door, details };
                how.at_time(
                    gateway,
                    &request.start,
                    || Ok(request.facility.clone()),
                    |start| {
                        how.book(
                            gateway,
                            ("POST", "/v1/appointments"),
                            &AppointmentRequest { start, ..request.clone() },
                        )
                    },
                )
            })
        }
        Command::Move { id, start, minutes, door, replaces, how } => how.run(|gateway| {
            let target = target(&["appointments", &id, "move"]);
            how.at_time(
                gateway,
                &start,
                || Ok(get(gateway, &id)?.facility),
                |start| {
                    how.book(
                        gateway,
                        ("POST", &target),
                        &MoveRequest { start, door: door.clone(), minutes, replaces },
                    )
                },
            )
        }),
        Command::Cancel { id, replaces, how } => {
            let query = replaces.map(|version| format!("?replaces={version}")).unwrap_or_default();
            how.run(|gateway| how.book(gateway, ("DELETE", &(target(&["appointments", &id]) + &query)), &()))
        }
        Command::List { day, how } => how.run(|gateway| {
            let day = when::day_here(&day)?;
            let all: Appointments = gateway.get("/v1/appointments", &[("day", Some(day.clone()))])?;
            how.show(&all, listing_on(&day, all.appointments.iter().map(in_words), all.height))
        }),
        Command::Show { id, how } => how.run(|gateway| {
            let appointment = get(gateway, &id)?;
            how.show(&appointment, in_words(&appointment))
        }),
        Command::History { id, how } => how.run(|gateway| {
            let history: AppointmentHistory = gateway.get(&format!("/v1/appointments/{id}/history"), &[])?;
            let lines = history.revisions.iter().map(|each| {
                format!(
                    "{}  height {}  {}",
                    home::date(Time(each.time)),
                    each.height,
                    in_words(&each.appointment)
                )
            });
            how.show(&history, listing(lines, history.height))
        }),
        Command::Receipt { id, file, height, how } => how.run(|gateway| {
            let query = [("height", height.map(|height| height.to_string()))];
            let (receipt, shown) =
                (gateway.download(&format!("/v1/appointments/{id}/receipt"), &query)?, file.display());
            home::write_new(&file, &receipt)?;
            let words =
                format!("Saved. Anyone can check it with `harborline verify {shown} --genesis GENESIS`.");
            how.saved(&serde_json::json!({ "file": file }), words)
        }),
        Command::Watch { from, how } => how.run(|gateway| watch(gateway, from.clone(), &how)),
    }
}

fn get(gateway: &Remote, id: &str) -> Result<Appointment> {
    gateway.get(&format!("/v1/appointments/{id}"), &[])
}

fn watch(gateway: &Remote, from: Option<String>, how: &How) -> Result<ExitCode> {
    let query = [("from", from)];
    let (events, mut resume) =
        (BufReader::new(gateway.follow("/v1/appointment-changes", &query)?), String::new());
    for line in events.lines().map_while(Result::ok) {
        if let Some(id) = line.strip_prefix("id: ") {
            resume = format!(" with --from {id}");
        }
        let Some(data) = line.strip_prefix("data: ") else { continue };
        match serde_json::from_str::<AppointmentChanges>(data) {
            Ok(AppointmentChanges { changes, .. }) => {
                for change in &changes {
                    how.show(change, format!("height {}  {}", change.height, in_words(&change.appointment)))?;
                }
            }
            Err(_) => warn!("{}", serde_json::from_str::<Problem>(data)?.error),
        }
    }
    bail!("the watch has ended: start it again{resume}")
}

fn in_words(appointment: &Appointment) -> String {
    let Appointment { id, facility, door, start, minutes, load, details, stranded, .. } = appointment;
    let state = match (appointment.state, appointment.change) {
        (State::Booked | State::Cancelled | State::Evicted, change) => change.to_string(),
        (state, _) => state.to_string(),
    };
    let stranded = stranded.as_ref().map(|why| format!("  STRANDED: {why}")).unwrap_or_default();
    let load = load_in_words(load.as_deref(), details.as_ref());
    format!("{id}  {state}  {start}  {minutes} minutes  door {door} at {facility}{load}{stranded}")
}
