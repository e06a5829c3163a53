//! The flags of `facility put` that set a plan's limits, types and directions, and its limits and types in words.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use freight::typed::{join_names, split_names};
use freight::{LoadType, PlanChanges, Rules};

#[derive(Debug, clap::Args)]
pub struct Flags {
    /// How many appointments one broker may have on one day, or `none`
    #[arg(long, value_name = "COUNT", value_parser = limit)]
    limit_per_day: Option<OrNone<u32>>,
    /// How long before its start an appointment must be booked, or `none`
    #[arg(long, value_name = "MINUTES", value_parser = limit)]
    min_notice_minutes: Option<OrNone<u32>>,
    /// How far ahead an appointment may be booked, or `none`
    #[arg(long, value_name = "DAYS", value_parser = limit)]
    max_days_ahead: Option<OrNone<u32>>,
    /// Whether other brokers' bookings are only requests until you approve them
    #[arg(long, value_name = "BOOL")]
    requires_approval: Option<bool>,
    /// The doors of one type, as in reefer=R1-R4,D9. Give it for each of its types, or give `none`
    #[arg(long, value_name = "TYPE=DOORS", value_parser = door_type)]
    door_type: Option<Vec<Named<Vec<String>>>>,
    /// The length of one type of load and any door types that it needs, as in frozen=90@reefer. Give it for each, or give `none`
    #[arg(long, value_name = "TYPE=MINUTES", value_parser = load_type)]
    load_type: Option<Vec<Named<LoadType>>>,
    /// Where trucks are to go. Every broker can read this, and an empty text removes it
    #[arg(long)]
    address: Option<String>,
    /// Whom to call, likewise
    #[arg(long)]
    contact: Option<String>,
    /// What a driver should know, likewise
    #[arg(long)]
    instructions: Option<String>,
}

/// A value, unless the word `none` was typed.
#[derive(Clone, Debug)]
struct OrNone<T>(Option<T>);

type Named<T> = OrNone<(String, T)>;

fn or_none<T>(text: &str, parse: impl FnOnce() -> Result<T>) -> Result<OrNone<T>> {
    (text != "none").then(parse).transpose().map(OrNone)
}

fn names(list: &str) -> Vec<String> {
    let mut names = split_names(list);
    names.pop_if(|last| last.is_empty());
    names
}

fn limit(text: &str) -> Result<OrNone<u32>> {
    or_none(text, || Ok(text.parse()?))
}

fn door_type(text: &str) -> Result<Named<Vec<String>>> {
    or_none(text, || {
        text.split_once('=')
            .map(|(name, doors)| (name.into(), names(doors)))
            .context("write it as in reefer=R1-R4")
    })
}

fn load_type(text: &str) -> Result<Named<LoadType>> {
    or_none(text, || {
        let (name, needs) = text.split_once('=').context("write it as in frozen=90@reefer")?;
        let (minutes, door_types) = needs.split_once('@').unwrap_or((needs, ""));
        Ok((name.into(), LoadType { minutes: minutes.parse()?, door_types: names(door_types) }))
    })
}

/// The types that the uses of one `flag` give. `merge` adds a later use to an earlier one of the same name, if the two can agree.
fn all<T>(flag: &str, typed: Vec<Named<T>>, merge: fn(&mut T, T) -> bool) -> Result<BTreeMap<String, T>> {
    let (has_none, mut all) = (typed.iter().any(|each| each.0.is_none()), BTreeMap::new());
    for (name, later) in typed.into_iter().filter_map(|each| each.0) {
        ensure!(!has_none, "{flag} gives both `none` and {name}: keep one");
        match all.get_mut(&name) {
            Some(earlier) => {
                ensure!(merge(earlier, later), "{flag} gives {name} twice, and the two differ: keep one")
            }
            None => _ = all.insert(name, later),
        }
    }
    Ok(all)
}

fn add_doors(doors: &mut Vec<String>, mut more: Vec<String>) -> bool {
    more.retain(|door| !doors.contains(door));
    doors.extend(more);
    true
}

impl Flags {
    /// Whether release 9647447a may have sent another request for these flags and `doors`. It split a list at every comma, and
    /// kept only the last use of a type.
    pub fn were_read_otherwise(&self, doors: &[String]) -> bool {
        let types = Vec::from_iter(self.door_type.iter().flatten().flat_map(|each| &each.0));
        types.iter().flat_map(|(_, doors)| doors).chain(doors).any(|door| door.contains(','))
            || BTreeSet::from_iter(types.iter().map(|(name, _)| name)).len() < types.len()
    }
}

impl TryFrom<Flags> for PlanChanges {
    type Error = anyhow::Error;

    fn try_from(flags: Flags) -> Result<Self> {
        Ok(Self {
            limit_per_day: flags.limit_per_day.map(|it| it.0),
            min_notice_minutes: flags.min_notice_minutes.map(|it| it.0),
            max_days_ahead: flags.max_days_ahead.map(|it| it.0),
            requires_approval: flags.requires_approval,
            door_types: flags.door_type.map(|typed| all("--door-type", typed, add_doors)).transpose()?,
            load_types: flags
                .load_type
                .map(|typed| all("--load-type", typed, |one, other| *one == other))
                .transpose()?,
            address: flags.address,
            contact: flags.contact,
            instructions: flags.instructions,
            ..Self::default()
        })
    }
}

pub fn in_words(rules: &Rules) -> impl Iterator<Item = String> {
    let limits = [
        rules.limit_per_day.map(|count| format!("Each broker may book {count} a day.")),
        rules.min_notice_minutes.map(|minutes| format!("It needs {minutes} minutes' notice.")),
        rules.max_days_ahead.map(|days| format!("It takes bookings up to {days} days ahead.")),
        rules.requires_approval.then(|| "Its owner approves each booking.".into()),
    ];
    let doors =
        rules.door_types.iter().map(|(name, doors)| format!("Doors of type {name}: {}.", join_names(doors)));
    let loads = rules.load_types.iter().map(|(name, LoadType { minutes, door_types })| {
        let which =
            if door_types.is_empty() { "any".into() } else { format!("a {}", door_types.join(" or ")) };
        format!("A load of type {name} takes {minutes} minutes at {which} door.")
    });
    limits.into_iter().flatten().chain(doors).chain(loads)
}
