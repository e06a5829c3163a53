//! `harborline facility`.

use std::process::ExitCode;

use anyhow::Result;
use freight::typed::{WEEK, join_names, split_names, with_date};
use freight::{
    Closure, Directions, Facilities, Facility, FacilityDay, FreeDoors, Holding, Hours, PlanChanges, State,
};

use super::{Over, dock, listing, listing_on, load_in_words, rules, target, when};
use crate::cli::kv::{HowFresh, HowOnce};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a facility that your broker will own, or change one that it owns. What you leave out stays as it is
    #[command(
        after_help = "Example:\n  harborline facility put ORD-17 --time-zone America/Chicago --doors 1,2,3 \
        --hours mon-fri=06:00-18:00 --hours sat=08:00-12:00 --closed 2027-12-24..2027-12-26"
    )]
    Put {
        id: String,
        /// What people call it [default for a new facility: its id]
        #[arg(long)]
        name: Option<String>,
        /// As in America/Chicago
        #[arg(long)]
        time_zone: Option<String>,
        /// Appointments start this far apart, and last a multiple of it [default for a new facility: 30]
        #[arg(long)]
        slot_minutes: Option<u32>,
        /// All of its doors, in the order that the first free door is looked for. 1-40 and D1-D12 are ranges, and a name in double quotes is one door
        #[arg(long)]
        doors: Option<Vec<String>>,
        /// Its whole week's hours, as in mon-fri=22:00-06:00. Give it again for other days, or for later the same day
        #[arg(long, value_name = "DAYS=OPEN-CLOSE", value_parser = stretch)]
        hours: Option<Vec<Stretch>>,
        /// Add a closure: a day, or FIRST..LAST as days or times. End it with @DOOR to close one door
        #[arg(long, value_name = "WHEN", value_parser = closure)]
        closed: Vec<Closure>,
        /// Drop all of its closures, but for those that --closed gives
        #[arg(long)]
        reopen: bool,
        #[command(flatten)]
        rules: Box<rules::Flags>,
        /// Save the plan even if it does not allow some appointments that are booked, and list those
        #[arg(long)]
        strand: bool,
        #[command(flatten)]
        over: Over,
        #[command(flatten)]
        how: HowOnce,
    },
    /// List every facility
    List {
        #[command(flatten)]
        how: HowFresh,
    },
    /// Show a facility's plan
    Show {
        id: String,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Show who holds a facility's doors on one day
    #[command(after_help = "Example:\n  harborline facility day ORD-17 2027-01-04")]
    Day {
        id: String,
        #[arg(default_value = "today")]
        day: String,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Show where an appointment could start on one day
    #[command(after_help = "Example:\n  harborline facility free ORD-17 tomorrow --minutes 90")]
    Free {
        id: String,
        #[arg(default_value = "today")]
        day: String,
        /// [default: one slot]
        #[arg(long)]
        minutes: Option<u32>,
        #[command(flatten)]
        how: HowFresh,
    },
    #[command(flatten)]
    Dock(dock::Command),
}

/// One `--hours`.
#[derive(Clone, Debug)]
pub struct Stretch(String);

fn stretch(text: &str) -> Result<Stretch> {
    Hours::default().add(text)?;
    Ok(Stretch(text.into()))
}

fn closure(text: &str) -> Result<Closure> {
    let (span, door) = text.split_once('@').map_or((text, None), |(span, door)| (span, Some(door.into())));
    let (start, end) = span.split_once("..").unwrap_or((span, span));
    Ok(Closure { start: with_date(start, when::today()), end: with_date(end, when::today()), door })
}

fn week(stretches: &[Stretch]) -> Hours {
    let mut hours = Hours::default();
    stretches.iter().for_each(|Stretch(text)| hours.add(text).expect("`stretch` has read it"));
    hours
}

pub fn run(command: Command) -> ExitCode {
    match command {
        Command::Put {
            id,
            name,
            time_zone,
            slot_minutes,
            doors,
            hours,
            closed,
            reopen,
            rules,
            strand,
            over,
            how,
        } => {
            let hours = hours.as_deref().map(week);
            let doors = doors.map(|lists| Vec::from_iter(lists.iter().flat_map(|list| split_names(list))));
            let may_differ = rules.were_read_otherwise(doors.as_deref().unwrap_or_default());
            let changes = (*rules).try_into().map(|rules| PlanChanges {
                name,
                time_zone,
                slot_minutes,
                doors,
                hours,
                close: closed,
                reopen,
                ..rules
            });
            let target =
                format!("{}?strand={strand}&replaces={}", target(&["facilities", &id]), over.replaces);
            let show =
                |facility: Facility| how.how.saved(&facility, format!("Saved. {}", in_words(&facility)));
            how.run(|gateway| {
                let ran = how.send(
                    gateway,
                    ("PATCH", &target),
                    &how.unless_once_taken(Some(gateway), changes)?,
                    show,
                );
                how.unless_read_otherwise(may_differ, ran)
            })
        }
        Command::Dock(command) => dock::run(command),
        Command::List { how } => how.run(|gateway| {
            let all: Facilities = gateway.get("/v1/facilities", &[])?;
            let lines = (all.facilities.iter()).map(|each| {
                format!("{}  {:?} in {}, owned by {}", each.id, each.name, each.time_zone, each.owner)
            });
            how.show(&all, listing(lines, all.height))
        }),
        Command::Show { id, how } => how.run(|gateway| {
            let facility: Facility = gateway.get(&format!("/v1/facilities/{id}"), &[])?;
            how.show(&facility, in_words(&facility))
        }),
        Command::Day { id, day, how } => how.run(|gateway| {
            let query = [("day", Some(when::day_here(&day)?))];
            let day: FacilityDay = gateway.get(&format!("/v1/facilities/{id}/day"), &query)?;
            let all = day.holdings.iter().chain(&day.queued).chain(&day.late_cancellations);
            let floods =
                day.flooders.iter().map(|broker| format!("{broker} has flooded this day with claims."));
            how.show(&day, listing_on(&day.day, all.map(holding_in_words).chain(floods), day.height))
        }),
        Command::Free { id, day, minutes, how } => how.run(|gateway| {
            let day = when::day_here(&day)?;
            let query = [("day", Some(day.clone())), ("minutes", minutes.map(|minutes| minutes.to_string()))];
            let found: FreeDoors = gateway.get(&format!("/v1/facilities/{id}/free"), &query)?;
            let lines = found.free.chunk_by(|a, b| a.start == b.start).map(|slots| {
                format!("{}  door {}", slots[0].start, join_names(slots.iter().map(|slot| &slot.door)))
            });
            if let Some(why) = &found.refusal {
                warn!("Nothing can be booked, since {why}.");
            }
            how.show(&found, listing_on(&day, lines, found.height))
        }),
    }
}

fn holding_in_words(holding: &Holding) -> String {
    let Holding { door, start, minutes, holder, load, details, stranded, disputed, .. } = holding;
    let stranded = stranded.as_ref().map(|why| format!("  STRANDED: {why}")).unwrap_or_default();
    let disputed = match holding.state {
        State::Queued => "  QUEUED: it has no door",
        State::Cancelled => "  CANCELLED LATE",
        _ if *disputed => "  DISPUTED: another was booked for some of this time",
        State::Held => "  HELD",
        State::Requested => "  REQUESTED",
        State::Arrived => "  ARRIVED",
        State::Completed => "  COMPLETED",
        State::NoShow => "  NO-SHOW",
        _ => "",
    };
    let load = load_in_words(load.as_deref(), details.as_ref());
    let breaks = holding.breaks.as_ref().map(|why| format!("  AGAINST THE PLAN: {why}")).unwrap_or_default();
    format!("{start}  {minutes} minutes  door {door}  {holder}{load}{stranded}{disputed}{breaks}")
}

fn in_words(facility: &Facility) -> String {
    let Facility {
        id, owner, name, time_zone, slot_minutes, doors, hours, closures, version, stranded, ..
    } = facility;
    let mut lines = vec![
        format!("{id} is {name:?}, owned by {owner}. This is version {version}."),
        format!(
            "Doors {}, in slots of {slot_minutes} minutes by the clocks of {time_zone}.",
            join_names(doors)
        ),
    ];
    for (day, times) in WEEK.iter().zip(hours.days()) {
        let stretches: Vec<_> = times.chunks(2).map(|stretch| stretch.join("-")).collect();
        lines.push(format!(
            "  {day} {}",
            if times.is_empty() { "closed".into() } else { stretches.join(" ") }
        ));
    }
    for Closure { start, end, door } in closures {
        let what = door.as_ref().map_or("Closed".into(), |door| format!("Door {door:?} is closed"));
        lines.push(format!("{what} from {start} to {end}."));
    }
    lines.extend(rules::in_words(&facility.rules));
    let Directions { address, contact, instructions } = &facility.directions;
    for (name, text) in [("Address", address), ("Contact", contact), ("Instructions", instructions)] {
        lines.extend(text.as_ref().map(|text| format!("{name}: {text:?}")));
    }
    lines.extend(stranded.iter().map(holding_in_words));
    lines.join("\n")
}
