//! From a plan as its owner typed it to the plan that is stored.

use jiff::tz::TimeZone;

use super::clock::Clock;
use super::{Reading, TypedTime, check_ends, doors, parse_day};
use crate::error::require;
use crate::model::name::Name;
use crate::model::plan::DOORS_MAX;
use crate::model::words::{plain, refusal};
use crate::model::zone;
use crate::{Closure, Error, Plan};

impl Plan {
    /// A name among `stored_doors` stays one door, however much it looks like a range.
    pub(crate) fn tidied(&self, stored_doors: &[String]) -> Result<Self, Error> {
        self.hours.check_halves()?;
        let plan = self.read(stored_doors, Reading::Present)?;
        self.closures.iter().try_for_each(|closure| check_ends(&closure.start, &closure.end))?;
        check_spacing(&plan.doors, stored_doors).map(|()| plan)
    }

    /// The canonical form, even of text that [`Self::tidied`] refuses for its second meaning.
    pub(crate) fn read(&self, stored_doors: &[String], reading: Reading) -> Result<Self, Error> {
        let doors = expand_all(&self.doors, stored_doors, reading)?;
        let typed =
            |(name, some): (&String, &Vec<String>)| Ok((name.clone(), expand_all(some, &doors, reading)?));
        let door_types = self.door_types.iter().map(typed).collect::<Result<_, Error>>()?;
        let zone = parse_zone(&self.time_zone)?;
        Ok(Self {
            time_zone: zone.iana_name().unwrap_or_default().to_owned(),
            doors,
            door_types,
            hours: self.hours.tidied()?,
            closures: self.closures.iter().map(|closure| closure.tidied(&zone)).collect::<Result<_, _>>()?,
            address: tidy_text(&self.address),
            contact: tidy_text(&self.contact),
            instructions: tidy_text(&self.instructions),
            ..self.clone()
        })
    }
}

/// Pasted text may have tabs, and Windows's ends of lines. One that is blank is none.
fn tidy_text(typed: &Option<String>) -> Option<String> {
    Some(typed.as_ref()?.trim().replace("\r\n", "\n").replace('\t', " ")).filter(|text| !text.is_empty())
}

/// Each door that is `typed`, with ranges spelled out. A name among `known` is no range.
fn expand_all(typed: &[String], known: &[String], reading: Reading) -> Result<Vec<String>, Error> {
    let name = |door: &String| Name::new("door", door).ok();
    let (known, mut doors) = (Vec::from_iter(known.iter().filter_map(name)), Vec::new());
    for door in typed {
        match name(door).is_some_and(|door| known.contains(&door)) {
            true => doors.push(door.clone()),
            false => doors.extend(doors::expand(door, reading)?),
        }
        require!(doors.len() <= DOORS_MAX, "a facility has 1 to {DOORS_MAX} doors");
    }
    doors.iter().map(|door| door_spelling(door)).collect()
}

/// Refuses `Door1` beside `Door 1`, unless the stored plan has both.
fn check_spacing(doors: &[String], stored: &[String]) -> Result<(), Error> {
    let [doors, stored] =
        [doors, stored].map(|doors| Vec::from_iter(doors.iter().flat_map(|door| Name::new("door", door))));
    for new in doors.iter().filter(|door| !stored.contains(door)) {
        if let Some(other) = doors.iter().find(|other| new.differs_only_in_spaces(other)) {
            return Err(Error::Invalid(format!(
                "doors {new} and {other} differ only in spacing, so they may be one door. Drop one, or rename it"
            )));
        }
    }
    Ok(())
}

fn door_spelling(door: &str) -> Result<String, Error> {
    Ok(Name::new("door", door)?.to_string())
}

/// `EST`, `MST` and `GMT` are IANA names too, but of zones with no summer time, which few who type them mean.
fn parse_zone(text: &str) -> Result<TimeZone, Error> {
    let places = match &*plain(text) {
        "est" | "edt" | "et" => "America/New_York",
        "cst" | "cdt" | "ct" => "America/Chicago",
        "mst" | "mdt" | "mt" => "America/Denver or America/Phoenix",
        "pst" | "pdt" | "pt" => "America/Los_Angeles",
        "gmt" | "bst" => "Europe/London or UTC",
        _ => return zone::named(&text.trim().replace(' ', "_")),
    };
    Err(refusal(
        text,
        format_args!(
            "is not a time zone that tells whether there is summer time. Name a place, as in {places}"
        ),
    ))
}

impl Closure {
    /// Each end becomes a date, or an RFC 3339 time. An end that is only a time of day is on the day of the start.
    fn tidied(&self, zone: &TimeZone) -> Result<Self, Error> {
        let canonical = |text: &str| match (parse_day(text), TypedTime::parse(text)) {
            (Ok(day), _) => Ok(day.to_string()),
            (_, Ok(time)) => time.in_zone(zone),
            (Err(no_day), Err(no_time)) => Err(if text.contains(':') { no_time } else { no_day }),
        };
        let start = canonical(&self.start)?;
        let end = match (start.split_once('T'), Clock::parse(&plain(&self.end))) {
            (Some((day, _)), Some(_)) => canonical(&format!("{day} {}", self.end))?,
            _ => canonical(&self.end)?,
        };
        Ok(Self { start, end, door: self.door.as_deref().map(door_spelling).transpose()? })
    }
}
