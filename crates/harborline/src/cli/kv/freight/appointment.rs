//! `harborline appointment`.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use freight::typed::{TypedTime, check_ends, on_day_of, with_date};
use freight::{
    Appointment, AppointmentChanges, AppointmentHistory, AppointmentRequest, Appointments, ChangeKind,
    Details, LoadChanges, MoveRequest, State, TripRequest,
};
use gateway::shapes::Problem;
use proofs::Time;

use super::{Sealed, batch, listing, listing_on, load_in_words, outdated, stop, target, when};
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
        #[arg(long, required_unless_present = "load_type")]
        minutes: Option<u32>,
        /// [default: the first that is free]
        #[arg(long)]
        door: Option<String>,
        #[command(flatten)]
        sealed: Sealed,
        /// A JSON object that only your own firm can read
        #[arg(long, value_name = "JSON", value_parser = outdated::json_flag::<Details>)]
        private: Option<String>,
        /// One of the facility's types of load, which gives the length and the doors that will do
        #[arg(long)]
        load_type: Option<String>,
        /// Take the earliest start that is free, up to this day and time, or this time on the same day
        #[arg(long, value_name = "TIME")]
        latest_start: Option<String>,
        /// Only hold the door. The hold lapses after so long, unless `confirm` makes it permanent
        #[arg(long, value_name = "SECONDS")]
        hold_seconds: Option<u32>,
        /// Book the same time in this many weeks running. Run again, it books only the weeks that are missing
        #[arg(long)]
        weeks: Option<u32>,
        /// Book those weeks even if the load has another appointment at the facility
        #[arg(long, requires = "weeks")]
        second_door: bool,
        /// Say what would happen now, and change nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Book each row of a CSV or .xlsx file, and print a result for each. Run again, it books only what is missing
    #[command(
        after_help = "The columns are facility, start and load, and perhaps day, minutes, door, load_type, latest_start and \
        hold_seconds.\nWith --sync there is also stop, and perhaps status. --column can name those, end, cancelled and time_zone too.\nAny other column reaches the facility's owner only if --share names it.\n\nExample:\n  harborline appointment import week.csv --share driver,trailer --dry-run"
    )]
    Import(batch::Import),
    /// Keep a load's stop in step with your own records, by your own names for both
    #[command(subcommand)]
    Stop(stop::Command),
    /// Book several appointments, and perhaps trailer space, all or nothing
    Trip {
        /// A JSON file, as `POST /v1/trips` takes it
        file: PathBuf,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Make a held appointment permanent
    Confirm {
        id: String,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Change an appointment's load or its details
    Edit {
        id: String,
        #[arg(long, required_unless_present_any = ["details", "private"])]
        load: Option<String>,
        /// All of the details, as a JSON object
        #[arg(long, value_name = "JSON", value_parser = outdated::json_flag::<Details>)]
        details: Option<String>,
        /// All of the fields that only your own firm can read, as a JSON object
        #[arg(long, value_name = "JSON", value_parser = outdated::json_flag::<Details>)]
        private: Option<String>,
        /// Refuse unless its `version`, which `show --json` prints, is still this
        #[arg(long, value_name = "VERSION")]
        replaces: Option<u64>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Move an appointment, or extend one that is running. If the new time is taken, the old one stands
    #[command(after_help = "Example:\n  harborline appointment move \"$ID\" 'tomorrow 10:00'")]
    Move {
        id: String,
        /// A day and a time by the facility's clocks, or an RFC 3339 time
        start: String,
        /// [default: as long as its type of load now takes or, with no type, as before]
        #[arg(long)]
        minutes: Option<u32>,
        /// [default: the same if it is free, and else the first that is]
        #[arg(long)]
        door: Option<String>,
        /// Refuse unless its `version`, which `show --json` prints, is still this
        #[arg(long, value_name = "VERSION")]
        replaces: Option<u64>,
        /// At a facility that requires approval, give up the confirmed time for a request, which may lapse
        #[arg(long)]
        give_up_approval: bool,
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
    /// List or search your firm's appointments, at every facility
    List {
        /// Only those at this facility
        #[arg(long)]
        facility: Option<String>,
        #[command(flatten)]
        search: Search,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Print each of your firm's appointments with its lateness and detention, as CSV
    Detention(Days),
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
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        how: How,
    },
}

/// Where a watch starts.
#[derive(Debug, clap::Args)]
pub struct Start {
    /// Start with the changes after this height, or from where a watch said that it had ended [default: now]
    #[arg(long)]
    from: Option<String>,
    /// Also say when it has caught up, and every 15 s from then on
    #[arg(long)]
    progress: bool,
}

/// Which visits to print with their lateness and detention.
#[derive(Debug, clap::Args)]
pub struct Days {
    #[arg(default_value = "today")]
    from: String,
    /// [default: the same day]
    to: Option<String>,
    /// How long a visit may take before it is detained [default: 120]
    #[arg(long, value_name = "MINUTES")]
    free_minutes: Option<u32>,
    #[command(flatten)]
    how: HowFresh,
}

impl Days {
    pub fn print(&self, path: &str) -> ExitCode {
        self.how.run(|gateway| {
            let query = [
                ("from", Some(when::day_here(&self.from)?)),
                ("to", self.to.as_deref().map(when::day_here).transpose()?),
                ("free_minutes", self.free_minutes.map(|minutes| minutes.to_string())),
            ];
            let csv = String::from_utf8(gateway.download_long(path, &query)?)?;
            self.how.show(&serde_json::json!({ "csv": csv }), csv.trim_end().into())
        })
    }
}

/// Which appointments to list.
#[derive(Debug, clap::Args)]
pub struct Search {
    /// [default: today, or any day with --from, --to, --load, --find, --state or --after]
    #[arg(conflicts_with_all = ["from", "to"])]
    day: Option<String>,
    /// Only those that start on this day or later
    #[arg(long, value_name = "DAY")]
    from: Option<String>,
    /// Only those that start on this day or earlier
    #[arg(long, value_name = "DAY")]
    to: Option<String>,
    /// Only those with this text in their load, or in any value of their details or private fields
    #[arg(long, short = 'q', value_name = "TEXT")]
    find: Option<String>,
    /// Print one page of at most this many [default: all of them]
    #[arg(long)]
    limit: Option<u32>,
    /// Go on after the page that ended with this
    #[arg(long, value_name = "NEXT")]
    after: Option<String>,
    /// Only those that carry this load
    #[arg(long)]
    load: Option<String>,
    /// Only those in this state, such as requested
    #[arg(long)]
    state: Option<String>,
    /// Also those that were cancelled, and holds that have lapsed
    #[arg(long)]
    cancelled: bool,
}

impl Search {
    pub fn list(self, gateway: &Remote, path: &str, facility: Option<String>, how: &How) -> Result<ExitCode> {
        /// Most lists have fewer.
        const PAGE: u32 = 2000;
        let is_open = [&self.from, &self.to, &self.load, &self.find, &self.state, &self.after];
        let today = is_open.iter().all(|it| it.is_none()).then_some("today");
        let [day, from, to] = [self.day.as_deref().or(today), self.from.as_deref(), self.to.as_deref()]
            .map(|day| day.map(when::day_here).transpose());
        let (day, is_paged) =
            (day?, [&self.from, &self.to, &self.find, &self.after, &facility].iter().any(|it| it.is_some()));
        let query = [
            ("day", day.clone()),
            ("from", from?),
            ("to", to?),
            ("facility", facility),
            ("q", self.find),
            ("after", self.after),
            ("partial", Some("true".into())),
            ("load", self.load),
            // `facility mark` spells it `no-show`.
            ("state", self.state.map(|state| state.to_lowercase().replace('-', "_"))),
            ("cancelled", self.cancelled.then(|| "true".into())),
        ];
        let ask = |more| {
            let query = &[&query[..], &[more]].concat();
            let answer = if day.is_some() {
                gateway.download(path, query)
            } else {
                gateway.download_long(path, query)
            };
            anyhow::Ok(serde_json::from_slice::<Appointments>(&answer?)?)
        };
        let mut all = ask(("limit", self.limit.or(is_paged.then_some(PAGE)).map(|limit| limit.to_string())))?;
        // Later pages would be of other heights, and could miss one that is moved meanwhile.
        if self.limit.is_none() && all.next.is_some() {
            all = ask(("all", Some("true".into())))?;
        }
        if let Some(next) = all.next.as_ref().filter(|_| !how.json) {
            warn!("There are more: add --after {next}");
        }
        let lines = all.appointments.iter().map(in_words);
        if !all.unread.is_empty() {
            how.show(&all, Vec::from_iter(lines).join("\n"))?;
            bail!("the list is not complete, since {} cannot be read", all.unread.join(", "));
        }
        how.show(
            &all,
            match day {
                Some(day) => listing_on(&day, lines, all.height),
                None => listing(lines, all.height),
            },
        )
    }
}

pub fn run(command: Command) -> ExitCode {
    match command {
        Command::Book {
            facility,
            start,
            minutes,
            door,
            sealed,
            private,
            load_type,
            latest_start,
            hold_seconds,
            weeks,
            second_door,
            dry_run,
            how,
        } => {
            let (Sealed { load, details }, minutes) = (sealed, minutes.unwrap_or_default());
            let mut request = AppointmentRequest {
                facility,
                start,
                minutes,
                load,
                door,
                details: None,
                private: None,
                latest_start,
                hold_seconds,
                load_type,
            };
            how.run(|gateway| {
                request.details =
                    details.map(|text| how.json(weeks.is_none().then_some(gateway), &text)).transpose()?;
                request.private = private.map(|text| how.json(None, &text)).transpose()?;
                match weeks.is_some() || dry_run {
                    true => batch::series(gateway, request, (weeks, second_door), dry_run, &how),
                    false => book(gateway, &request, &how),
                }
            })
        }
        Command::Import(import) => import.run(),
        Command::Stop(command) => stop::run(command, in_words),
        Command::Trip { file, how } => how.run(|gateway| {
            let read = || how.json(Some(gateway), &home::read_text(&file)?);
            trip(gateway, read().with_context(|| format!("cannot read {}", file.display()))?, &how)
        }),
        Command::Confirm { id, how } => {
            how.run(|gateway| how.book(gateway, ("POST", &target(&["appointments", &id, "confirm"])), &()))
        }
        Command::Edit { id, load, details, private, replaces, how } => how.run(|gateway| {
            let private = private.map(|text| how.json(None, &text)).transpose()?;
            let details = details.map(|text| how.json(Some(gateway), &text)).transpose()?;
            how.book(
                gateway,
                ("PATCH", &target(&["appointments", &id])),
                &LoadChanges { load, details, private, replaces },
            )
        }),
        Command::Move { id, start, minutes, door, replaces, give_up_approval, how } => how.run(|gateway| {
            let target = target(&["appointments", &id, "move"]);
            how.at_time(
                gateway,
                &start,
                || Ok(get(gateway, &id)?.facility),
                |start| {
                    how.book(
                        gateway,
                        ("POST", &target),
                        &MoveRequest { start, door: door.clone(), minutes, replaces, give_up_approval },
                    )
                },
            )
        }),
        Command::Cancel { id, replaces, how } => {
            let query = replaces.map(|version| format!("?replaces={version}")).unwrap_or_default();
            how.run(|gateway| how.book(gateway, ("DELETE", &(target(&["appointments", &id]) + &query)), &()))
        }
        Command::List { search, facility, how } => {
            how.run(|gateway| search.list(gateway, "/v1/appointments", facility, &how))
        }
        Command::Detention(days) => days.print("/v1/visits.csv"),
        Command::Show { id, how } => how.run(|gateway| {
            let appointment = get(gateway, &id)?;
            how.show(&appointment, in_words(&appointment))
        }),
        Command::History { id, how } => how.run(|gateway| {
            let history: AppointmentHistory = gateway.get(&format!("/v1/appointments/{id}/history"), &[])?;
            let lines = history.revisions.iter().map(|each| {
                format!(
                    "{}  height {}  {}{}",
                    home::date(Time(each.time)),
                    each.height,
                    in_words(&each.appointment),
                    crate::cli::kv::author(&each.by)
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
        Command::Watch { start, how } => {
            how.run(|gateway| watch(gateway, "/v1/appointment-changes", start, &how))
        }
    }
}

fn book(gateway: &Remote, request: &AppointmentRequest, how: &HowOnce) -> Result<ExitCode> {
    let facility = || Ok(request.facility.clone());
    let until = |latest_start: Option<String>| {
        how.at_time(gateway, &request.start, facility, |start| {
            let request = AppointmentRequest { start, latest_start: latest_start.clone(), ..request.clone() };
            how.book(gateway, ("POST", "/v1/appointments?warn=true"), &request)
        })
    };
    match &request.latest_start {
        Some(typed) => {
            let start = with_date(&request.start, when::today());
            how.unless_once_taken(
                Some(gateway),
                check_ends(&start, &with_date(typed, when::today())).map_err(Into::into),
            )?;
            let typed = on_day_of(&start, typed);
            how.at_time(gateway, &typed, facility, |latest| until(Some(latest)))
        }
        None => until(None),
    }
}

/// A time with no offset is read by its facility's clocks, as it is in a flag.
fn trip(gateway: &Remote, mut request: TripRequest, how: &HowOnce) -> Result<ExitCode> {
    let mut has_local_times = false;
    for AppointmentRequest { facility, start, latest_start, .. } in &mut request.appointments {
        if let Some(end) = latest_start {
            check_ends(start, end)?;
            *end = on_day_of(start, end);
        }
        for time in [start].into_iter().chain(latest_start) {
            if TypedTime::parse(time).is_ok_and(|time| time.needs_zone()) {
                *time = how.start(when::today(), time, || how.prepare(when::zone_of(gateway, facility)))?;
                has_local_times = true;
            }
        }
    }
    how.unless_reworded(has_local_times, how.book(gateway, ("POST", "/v1/trips"), &request))
}

fn get(gateway: &Remote, id: &str) -> Result<Appointment> {
    gateway.get(&format!("/v1/appointments/{id}"), &[])
}

pub fn watch(gateway: &Remote, path: &str, start: Start, how: &How) -> Result<ExitCode> {
    let query = [("from", start.from), ("progress", start.progress.then(|| "true".into()))];
    let (events, mut resume) = (BufReader::new(gateway.follow(path, &query)?), String::new());
    let mut was_unread = Vec::new();
    for line in events.lines().map_while(Result::ok) {
        if let Some(id) = line.strip_prefix("id: ") {
            resume = format!(" with --from {id}");
        }
        let Some(data) = line.strip_prefix("data: ") else { continue };
        match serde_json::from_str::<AppointmentChanges>(data) {
            Ok(step) => {
                for (json, words) in lines_of(&step, &was_unread) {
                    how.show(&json, words)?;
                }
                was_unread = step.unread;
            }
            Err(_) => warn!("{}", serde_json::from_str::<Problem>(data)?.error),
        }
    }
    bail!("the watch has ended: start it again{resume}")
}

/// One line of a watch.
#[derive(serde::Serialize)]
#[serde(untagged)]
enum Line<'a> {
    Space(&'a freight::StrandedSpace),
    Change(&'a freight::AppointmentChange),
    Unread { height: u64, unread: &'a [String] },
    CaughtUp { height: u64, caught_up: bool },
}

/// What a watch prints of a feed's `step`, each line as JSON and in words.
fn lines_of<'a>(step: &'a AppointmentChanges, was_unread: &[String]) -> Vec<(Line<'a>, String)> {
    let (AppointmentChanges { height, changes, stranded_spaces, unread, caught_up }, mut lines) =
        (step, Vec::new());
    if *caught_up {
        lines.push((
            Line::CaughtUp { height: *height, caught_up: true },
            format!("height {height}  caught up"),
        ));
    }
    for each in stranded_spaces {
        let space = super::trailer::space_in_words(&each.space);
        lines.push((
            Line::Space(each),
            format!("height {}  {} on {}  {space}", each.height, each.trailer, each.day),
        ));
    }
    for each in changes {
        lines.push((Line::Change(each), format!("height {}  {}", each.height, in_words(&each.appointment))));
    }
    if unread != was_unread {
        let words = match &unread[..] {
            [] => "everything can be read again".into(),
            names => format!("CANNOT READ {}, whose changes wait", names.join(", ")),
        };
        lines.push((Line::Unread { height: *height, unread }, format!("height {height}  {words}")));
    }
    lines
}

pub fn in_words(appointment: &Appointment) -> String {
    let Appointment { id, facility, door, start, minutes, load, details, stranded, .. } = appointment;
    let state = match (appointment.state, appointment.change) {
        (State::Booked, change @ (ChangeKind::Moved | ChangeKind::Stranded | ChangeKind::Restored)) => {
            change.to_string()
        }
        (state, _) => state.to_string(),
    };
    let stranded = stranded.as_ref().map(|why| format!("  STRANDED: {why}")).unwrap_or_default();
    let load = load_in_words(load.as_deref(), details.as_ref());
    let Appointment { holder, lapses_at, reason, .. } = appointment;
    let more = [
        ("stop", appointment.stop.as_ref().map(|it| format!("{it:?}"))),
        ("private:", appointment.private.as_ref().map(|it| it.as_str().to_owned())),
        ("for", holder.clone()),
        ("until", lapses_at.clone()),
        ("moved by", appointment.moved_by_owner.then(|| "the facility".into())),
        ("arrived at", appointment.arrived_at.clone()),
        ("completed at", appointment.completed_at.clone()),
        ("IN DOUBT:", appointment.doubt.clone()),
        ("reason:", reason.as_ref().map(|it| format!("{it:?}"))),
    ];
    let more =
        String::from_iter(more.into_iter().filter_map(|(word, text)| Some(format!("  {word} {}", text?))));
    format!("{id}  {state}  {start}  {minutes} minutes  door {door} at {facility}{load}{stranded}{more}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watch_names_what_cannot_be_read_once_and_says_when_that_is_over() {
        let printed = |unread: &[String], before: &[String]| {
            let step = AppointmentChanges { height: 7, unread: unread.into(), ..Default::default() };
            let lines = lines_of(&step, before).into_iter();
            Vec::from_iter(
                lines.map(|(line, words)| format!("{} {words}", serde_json::json!(line)["unread"])),
            )
        };
        let one = &["facility g".to_owned()];
        assert_eq!(
            printed(one, &[]),
            [r#"["facility g"] height 7  CANNOT READ facility g, whose changes wait"#]
        );
        assert_eq!(printed(one, one), [""; 0]);
        assert_eq!(printed(&[], one), ["[] height 7  everything can be read again"]);
    }
}
