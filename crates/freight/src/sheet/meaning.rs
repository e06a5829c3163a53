//! Columns that are not fields of a request, and yet change what a row means: a time zone, a door under another heading, an end,
//! a status. Each is obeyed if it has one meaning. Otherwise its row is refused, by the column's name.

use std::collections::BTreeSet;

use csv::StringRecord;
use jiff::tz::{Offset, TimeZone};

use crate::model::name::Name;
use crate::model::time::{DAY_MINUTES, Minute};
use crate::model::words::plain;
use crate::model::zone;
use crate::rules::order::Doubt;
use crate::sheet::dates::time_in;
use crate::typed::{TypedTime, check_ends, on_day_of, parse_day};
use crate::{AppointmentRequest, Error};

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Zone,
    /// It may give the clocks of this stop, or of another.
    OtherZone,
    Door,
    End,
    Status,
    /// Yes or no.
    Cancelled,
    Day,
    Time,
    Length,
    /// It may name a door, or a part of the site.
    Dock,
    /// It asks for something that only another column or a flag gives.
    Other,
    /// Its heading tells nothing, as one in another language does not. Only a cell that speaks for itself counts.
    Unknown,
}

/// The headings of each kind, in lower case and without [`FILLERS`] or spaces.
const HEADINGS: [(Kind, &str); 10] = [
    (
        Kind::Zone,
        "timezone tz tzid zone offset utcoffset gmtoffset tzoffset timezoneoffset starttimezone starttz",
    ),
    (Kind::Door, "door doors dockdoor dockdoors baydoor loadingdoor"),
    (
        Kind::End,
        "end ends endtime enddatetime enddate endday finish finishtime until to timeto totime stoptime",
    ),
    (Kind::Status, "status loadstatus orderstatus shipmentstatus stopstatus action state"),
    (Kind::Cancelled, "cancelled canceled cancel void voided deleted delete removed"),
    (Kind::Day, "date day startdate startday"),
    (Kind::Time, "time starttime"),
    (
        Kind::Length,
        "duration durationmin durationmins durationminutes durationhours durationhrs min mins minutes lengthmin",
    ),
    (Kind::Dock, "dock bay dockbay loadingdock loadingbay"),
    (
        Kind::Other,
        "ampm latest lateststart lateststarttime latesttime earliest earlieststart notbefore notafter window windowstart \
         windowend timewindow hold holduntil holdminutes tentative weeks repeat repeats recurring recurrence",
    ),
];
/// Any other heading that has one of these words may bear on the booking too, though it may be of another stop. Its cell must not
/// contradict the row.
const TELLING_WORDS: [(Kind, &str); 6] = [
    (Kind::OtherZone, "tz timezone utcoffset gmtoffset"),
    (Kind::Status, "status state"),
    (Kind::Cancelled, "cancelled canceled voided deleted"),
    (Kind::Dock, "door doors"),
    (Kind::End, "end endtime"),
    (Kind::Length, "duration minutes mins"),
];
const UNITS: [char; 4] = ['$', '€', '£', '%'];
const FILLERS: &str = "appt appointment booking slot requested scheduled assigned preferred planned local facility \
    no nr num number id name code is at";
/// Only these leave a heading sure enough to cancel by. `Cancel Requested` and `Facility Status` are not.
const SURE_FILLERS: &str = "appt appointment booking is";
/// These head other things too, such as a destination or a part of the country. They count only over a cell that fits.
const COMMON_HEADINGS: [&str; 4] = ["zone", "to", "state", "action"];

/// The starts of the words by which a status says that no door is wanted, and then that one is.
const DEAD: &str = "cancel cancl cxl cncl void delet remov reject declin withdr abort tonu inactive expired \
    refus denied fail error";
const LIVE: &str = "new open active book confirm schedul plan tender accept cover dispatch assign ready request pending \
    approv creat add ok intransit enroute loaded reschedul rebook available needs unassign uncover";
/// These may stand beside a word for a live status.
const NEUTRAL: &str = "to be for at appt appointment load carrier pickup delivery";

/// A row cancels its stop only by a cell that has just one of these words. `Rejected` and `Cancel requested` are less sure.
const CANCELLING: &str =
    "cancel cancelled canceled cxl cxld cncl void voided delete deleted remove removed tonu";
/// These say so under any heading. `Cancel` and `Delete` may be the buttons of a page that was copied.
const ENDED: &str = "cancelled canceled cxl cxld cncl void voided deleted tonu";

const CANCELLED: &str = "says that it is cancelled, or may be. Only a sheet that is synced cancels, and only by a column `status` that \
    has just Cancelled, Void or Deleted. Otherwise remove the row, and cancel any appointment that it has";

/// A column of some [`Kind`].
pub struct Bearing {
    pub at: usize,
    pub kind: Kind,
    name: String,
    is_common: bool,
    /// Whether its heading is just that of its kind, and so is not of another stop, or of an invoice.
    is_plain: bool,
}

/// What such columns say of one row's times, which can be worked out only by its facility's clocks.
#[derive(Clone, Default)]
pub struct Meaning {
    /// Each with the name of its column.
    zones: Vec<(String, String)>,
    other_zones: Vec<(String, String)>,
    ends: Vec<(String, String)>,
    pub doubt: Option<Doubt>,
}

fn is_listed(list: &str, test: impl Fn(&str) -> bool) -> bool {
    list.split_whitespace().any(test)
}

/// `Appt. Door No` and `appointmentDoorNumber` both have just `door`.
fn words_of(heading: &str) -> Vec<String> {
    words_without(FILLERS, heading)
}

fn words_without(fillers: &str, heading: &str) -> Vec<String> {
    let (mut spaced, mut last) = (String::new(), ' ');
    for each in heading.chars() {
        spaced.extend((last.is_lowercase() && each.is_uppercase()).then_some(' '));
        spaced.push(if each.is_alphanumeric() || UNITS.contains(&each) { each } else { ' ' });
        last = each;
    }
    let spaced = spaced.to_lowercase();
    spaced
        .split_whitespace()
        .filter(|word| !is_listed(fillers, |filler| filler == *word))
        .map(Into::into)
        .collect()
}

/// Whether `heading` is as `Load ID` or `Load No`.
pub fn may_head_loads(heading: &str) -> bool {
    words_of(heading) == ["load"]
}

impl Bearing {
    pub fn of(at: usize, name: &str) -> Self {
        let words = words_of(name);
        let gist = words.concat();
        let listed = HEADINGS.iter().find(|(_, all)| is_listed(all, |heading| heading == gist));
        let has = |word: &str| {
            words.iter().any(|it| it == word) || words.windows(2).any(|two| two.concat() == word)
        };
        let telling = || TELLING_WORDS.iter().find(|(_, all)| !gist.contains(UNITS) && is_listed(all, has));
        let kind = listed.or_else(telling).map_or(Kind::Unknown, |(kind, _)| *kind);
        let is_common = listed.is_none() || COMMON_HEADINGS.contains(&&*gist);
        let is_plain = listed.is_some() && words_without(SURE_FILLERS, name) == words;
        Self { at, kind, name: name.chars().take(60).collect(), is_common, is_plain }
    }

    /// A column that its sender has said to be of `kind`.
    pub fn stated(at: usize, name: &str, kind: Kind) -> Self {
        Self { at, kind, name: name.chars().take(60).collect(), is_common: false, is_plain: true }
    }

    /// Whether this column surely tells if the row is cancelled, and has something else in `record`. A load can be cancelled and
    /// not `Deleted`.
    pub fn has_other_status(&self, record: &StringRecord) -> bool {
        let tells =
            self.kind == Kind::Status || self.kind == Kind::Cancelled && plain(&self.name).contains("cancel");
        tells && self.is_plain && !self.is_common && !record[self.at].is_empty() && !self.cancels(record)
    }

    /// Whether this column of `record` says, beyond doubt, that the row is cancelled.
    pub fn cancels(&self, record: &StringRecord) -> bool {
        let cell = plain(&record[self.at]);
        let says = |words| self.is_plain && is_listed(words, |word| word == cell);
        match self.kind {
            Kind::Status => says(CANCELLING),
            Kind::Cancelled => says(CANCELLING) || says("y yes true t 1 x"),
            _ => false,
        }
    }
}

fn words(column: &str, why: &str) -> String {
    format!(
        "its column `{column}` {why}. If that column does not bear on the booking, name it in `ignore` (`--ignore`)"
    )
}

/// Ignoring the column of statuses would mend this row, and book the cancelled ones.
fn words_of_status(column: &str) -> String {
    format!(
        "its column `{column}` has a status that may mean that no door is wanted. Write it as Confirmed or as Cancelled. Do not \
         ignore a column that says which loads are cancelled, since those would then be booked"
    )
}

/// The clocks that `cell` names, if that can be told without knowing where the facility is. `CST` is in Chicago and in Shanghai.
fn zone_in(cell: &str) -> Option<TimeZone> {
    let text = plain(cell).replace(' ', "");
    let offset = text.strip_prefix("utc").or(text.strip_prefix("gmt")).unwrap_or(&text);
    if ["", "z"].contains(&offset) {
        return Some(TimeZone::UTC);
    }
    let Some(size) = offset.strip_prefix(['+', '-']) else {
        return zone::named(&cell.replace(' ', "_")).ok().filter(|_| cell.contains('/'));
    };
    let packed = || size.split_at_checked(2).filter(|_| size.len() == 4);
    let (hours, minutes) = size.split_once(':').or_else(packed).unwrap_or((size, "0"));
    let (hours @ ..=14, minutes @ ..60) = (hours.parse::<u8>().ok()?, minutes.parse::<u8>().ok()?) else {
        return None;
    };
    let seconds =
        (i32::from(hours) * 60 + i32::from(minutes)) * if offset.starts_with('-') { -60 } else { 60 };
    Offset::from_seconds(seconds).ok().map(TimeZone::fixed)
}

/// Whether `cell` is a short name of `zone` in any season of the year from `at`, as `CST`, `CT` and `Central` are of Chicago.
fn is_short_for(cell: &str, zone: &TimeZone, at: Minute) -> bool {
    const AMERICAN: [(&str, &str); 6] = [
        ("est", "et eastern"),
        ("cst", "ct central"),
        ("mst", "mt mountain"),
        ("pst", "pt pacific"),
        ("ast", "at atlantic"),
        ("akst", "akt alaska"),
    ];
    let cell = plain(cell);
    let cell =
        [" time", " standard", " daylight"].iter().fold(&*cell, |cell, end| cell.trim_end_matches(end));
    cell == "local"
        || [0, 91, 182, 273].iter().any(|days| {
            let info = zone.to_offset_info(at.plus(days * DAY_MINUTES).instant());
            let short = info.abbreviation().to_lowercase();
            let is_american =
                |(its, names): &(&str, &str)| *its == short && is_listed(names, |it| it == cell);
            short == cell || info.offset().seconds() < 0 && AMERICAN.iter().any(is_american)
        })
}

fn looks_like_a_zone(cell: &str) -> bool {
    let is_short = (2..=4).contains(&cell.len()) && cell.bytes().all(|byte| byte.is_ascii_uppercase());
    cell.len() > 1 && zone_in(cell).is_some() || is_short && cell.ends_with('T')
}

/// Whether `load`, or a stop's name, is what a spreadsheet leaves of one that it has taken for a number, a date or a formula.
pub fn is_destroyed(load: &str) -> bool {
    let are_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_rounded = load.to_lowercase().split_once("e+").is_some_and(|(digits, power)| {
        let (whole, fraction) = digits.split_once(['.', ',']).unwrap_or((digits, "0"));
        whole.len() == 1 && [whole, fraction, power].into_iter().all(are_digits)
    });
    let is_month = |text| is_listed("Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec", |month| month == text);
    let is_date = load.split_once('-').is_some_and(|(one, other)| {
        [(one, other), (other, one)]
            .iter()
            .any(|(day, month)| are_digits(day) && day.len() <= 2 && is_month(*month))
    });
    // Each language has its own names for errors.
    let is_error = load.starts_with('#') && load.ends_with(['!', '?'])
        || is_listed("#N/A #N/D #N/B #N/V #NV #NB #SAKNAS", |it| it == load)
        || load.strip_prefix("Err:").is_some_and(are_digits);
    is_rounded || is_date || is_error || load.starts_with("###")
}

impl Meaning {
    /// Reads the `bearing` columns of `record`, and gives `request` any door that they name.
    pub fn read(bearing: &[Bearing], record: &StringRecord, request: &mut AppointmentRequest) -> Self {
        let mut meaning = Self::default();
        for column in bearing.iter().filter(|column| !record[column.at].is_empty()) {
            if let Some(doubt) = meaning.obey(column, &record[column.at], request) {
                meaning.note(doubt);
            }
        }
        meaning
    }

    /// All of this that changes which booking a row asks for.
    pub fn gist(&self) -> [Vec<&String>; 2] {
        [&self.zones, &self.ends]
            .map(|cells| BTreeSet::from_iter(cells.iter().map(|(_, cell)| cell)).into_iter().collect())
    }

    pub fn note(&mut self, doubt: Doubt) {
        if !matches!((&self.doubt, &doubt), (Some(Doubt::Wrong(_)), _) | (Some(_), Doubt::Unsure(_))) {
            self.doubt = Some(doubt);
        }
    }

    fn obey(&mut self, column: &Bearing, cell: &str, request: &mut AppointmentRequest) -> Option<Doubt> {
        let Bearing { kind, name, is_common, .. } = column;
        let (wrong, unsure) =
            (|why| Some(Doubt::Wrong(words(name, why))), |why| Some(Doubt::Unsure(words(name, why))));
        if *kind == Kind::Unknown {
            let is_zone =
                cell.contains('/') && cell.starts_with(char::is_alphabetic) && zone_in(cell).is_some();
            self.other_zones.extend(is_zone.then(|| (name.clone(), cell.into())));
            return is_listed(ENDED, |word| word.eq_ignore_ascii_case(cell)).then(|| wrong(CANCELLED))?;
        }
        let (start, text) = (TypedTime::parse(&request.start).ok(), plain(cell));
        let cell = time_in(cell);
        // A start with an offset lends its day too, since a row has one set of clocks.
        let dated = match &start {
            Some(start) if TypedTime::parse(cell).is_err() => {
                on_day_of(&format!("{} 00:00", start.day()), cell)
            }
            _ => cell.into(),
        };
        let (time, day) = (TypedTime::parse(&dated).ok(), parse_day(day_in(cell)).ok());
        let is_door = |door: &String| Name::new("door", door).ok() == Name::new("door", cell).ok();
        let is_no = is_listed("n no false f 0 - none n/a", |it| it == text);
        match kind {
            Kind::Unknown => {}
            Kind::Zone if *is_common && !looks_like_a_zone(cell) => {}
            Kind::Zone => self.zones.push((name.clone(), cell.into())),
            Kind::OtherZone => self.other_zones.push((name.clone(), cell.into())),
            Kind::Door | Kind::Dock if request.door.as_ref().is_some_and(is_door) => {}
            Kind::Door | Kind::Dock if is_listed("any tbd tba - n/a", |it| it == text) => {}
            Kind::Door if request.door.is_some() => {
                return wrong("names another door than the row has already");
            }
            Kind::Door if Name::new("door", cell).is_err() => return wrong("names no one door"),
            Kind::Door => request.door = Some(cell.into()),
            Kind::Dock if request.door.is_some() && !is_common => {}
            Kind::Dock => return unsure("may name a door. If so, call it `door`"),
            Kind::End if day.is_some() && day == start.as_ref().map(TypedTime::day) => {}
            Kind::End if time.is_some() && !(*is_common && cell.len() < 3) => {
                self.ends.push((name.clone(), dated))
            }
            Kind::End if *is_common => {}
            Kind::End => return unsure("is not a time at which the appointment could end"),
            Kind::Status => {
                let text = text.replace("in transit", "intransit").replace("en route", "enroute");
                let its = Vec::from_iter(
                    text.split(|each: char| !each.is_alphanumeric()).filter(|it| !it.is_empty()),
                );
                let is_among = |starts, word: &str| is_listed(starts, |start| word.starts_with(start));
                if its.iter().any(|word| is_among(DEAD, word)) {
                    return wrong(CANCELLED);
                }
                let is_live = |word: &&str| is_among(LIVE, word) || is_listed(NEUTRAL, |it| it == *word);
                if !is_common && !its.iter().all(is_live) {
                    return Some(Doubt::Unsure(words_of_status(name)));
                }
            }
            Kind::Cancelled | Kind::Other if is_no => {}
            Kind::Cancelled => {
                return wrong(CANCELLED);
            }
            Kind::Day if start.is_none() || day.or(time.map(|it| it.day())) == start.map(|it| it.day()) => {}
            Kind::Day => return unsure("does not name the day of its start"),
            Kind::Time if start.is_none() || time.map(|it| it.wall()) == start.map(|it| it.wall()) => {}
            Kind::Time => return unsure("does not name the time of its start"),
            Kind::Length if cell.parse() == Ok(f64::from(request.minutes)) => {}
            Kind::Length => return unsure("may give its length. If so, put that in `minutes`"),
            Kind::Other => {
                return unsure(
                    "may bear on its time, which goes in `start`, `latest_start`, `hold_seconds` and `weeks`",
                );
            }
        }
        None
    }

    /// The clocks by which `request` is read, if those of its facility are `own`. An end gives it a length, if it has none.
    pub fn apply(&self, request: &mut AppointmentRequest, own: &TimeZone) -> Result<TimeZone, Doubt> {
        let Ok(start) = TypedTime::parse(&request.start) else { return Ok(own.clone()) };
        let Ok(near) = start.resolve(&start.clocks(&TimeZone::UTC)) else { return Ok(own.clone()) };
        let mut named = self.zones.is_empty().then(|| own.clone());
        for (column, cell) in self.zones.iter().chain(&self.other_zones).filter(|_| start.needs_zone()) {
            let wrong = |why| Doubt::Wrong(words(column, why));
            let zone = zone_in(cell).or_else(|| is_short_for(cell, own, near).then(|| own.clone()));
            let zone = zone.ok_or_else(|| {
                wrong("names clocks that are not the facility's, or not clearly. Write them as in America/Chicago or -06:00")
            })?;
            if named.as_ref().is_some_and(|other| start.resolve(other).ok() != start.resolve(&zone).ok()) {
                return Err(wrong(
                    "names other clocks than the row is read by. If those are meant, call just that column `time_zone`",
                ));
            }
            named.get_or_insert(zone);
        }
        let clocks = named.unwrap_or_else(|| own.clone());
        for (column, end) in &self.ends {
            let wrong = |why| Doubt::Wrong(words(column, why));
            let until_end = |from: &str| {
                let (from, end) = (TypedTime::parse(from)?, TypedTime::parse(end)?);
                let minutes =
                    end.resolve(&from.clocks(&clocks))?.since_epoch() - from.resolve(&clocks)?.since_epoch();
                // An end that is earlier on the same day is after midnight.
                let is_overnight = minutes <= 0 && end.day() == from.day();
                Ok::<_, Error>((minutes + i64::from(is_overnight) * i64::from(DAY_MINUTES), is_overnight))
            };
            let mut lengths =
                [&request.start].into_iter().chain(&request.latest_start).flat_map(|from| until_end(from));
            if request.minutes > 0 {
                if !lengths.any(|(length, _)| length == i64::from(request.minutes)) {
                    return Err(wrong("does not agree with its start and its `minutes`"));
                }
                continue;
            }
            // From 8:00 to 1:00 may lack its PM.
            let most = |is_overnight| i64::from(if is_overnight { DAY_MINUTES / 2 } else { DAY_MINUTES });
            let length =
                lengths.next().filter(|(length, is_overnight)| (1..=most(*is_overnight)).contains(length));
            let (length, _) = length
                .filter(|_| request.latest_start.is_none())
                .ok_or_else(|| wrong("does not clearly give its length. Put that in `minutes`"))?;
            check_ends(&request.start, end)
                .map_err(|_| wrong("or its start may lack an AM or a PM. Add that to both"))?;
            request.minutes = length as u32;
        }
        Ok(clocks)
    }
}

/// `cell` without the time of zeros that a database gives a date.
pub fn day_in(cell: &str) -> &str {
    let is_zeros = |time: &str| {
        let time = plain(time);
        let is_midnight = ["12:00 am", "12:00:00 am"].contains(&&*time);
        is_midnight
            || time.contains(':') && time.trim_end_matches('z').bytes().all(|byte| b"0:.+".contains(&byte))
    };
    let mut splits = cell.match_indices([' ', 'T']).map(|(at, _)| (&cell[..at], &cell[at + 1..]));
    splits.find(|(_, time)| is_zeros(time)).map_or(cell, |(day, _)| day)
}
