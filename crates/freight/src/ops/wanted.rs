//! What a search asks for, and the one test of whether an appointment is in its answer.
//!
//! A list, a scan and the index only propose appointments. Each proposal is read with proofs, and then judged here.

use std::collections::BTreeSet;
use std::fmt;

use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::claims::{Label, Page, Tag};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use unicode_normalization::UnicodeNormalization;
use utoipa::IntoParams;

use crate::error::{quoted, require};
use crate::model::day::parse_day;
use crate::model::keyring::parse_recipient;
use crate::model::keys;
use crate::model::load::{LOAD_BYTES_MAX, Load};
use crate::model::name::{Id, Name};
use crate::model::same::readings_of;
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::replay::story::Placed;
use crate::state::keyring::LACKS_KEY;
use crate::{Error, Freight, State};

/// Loads may be large, so a search holds only this many at a time.
pub const OPENED_AT_ONCE: usize = 2048;
const LIMIT_DEFAULT: u32 = 200;
const LIMIT_MAX: u32 = 5000;
/// No clocks are further from UTC than this many minutes: behind it, and ahead of it.
const OFFSETS_MAX: [u32; 2] = [12 * 60, 14 * 60];
/// Ends each of the words of a load. No search has this character.
const END: char = '\0';

/// Which appointments to list. It names at least one of `day`, `from`, `to`, `facility`, `load`, `q`, `state`, `limit` and `after`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// Those that start on this day, by each facility's own clocks.
    #[param(example = "2027-01-04")]
    pub day: Option<String>,
    /// Those that start on this day or later. It cannot go with `day`.
    #[param(example = "2027-01-04")]
    pub from: Option<String>,
    /// Those that start on this day or earlier. It cannot go with `day`.
    #[param(example = "2027-01-08")]
    pub to: Option<String>,
    /// Those at this facility.
    pub facility: Option<String>,
    /// Those that carry this load, or one that a booking would take for it: `l 48` finds `L-0048`.
    #[param(pattern = r"[^\s\x85]")]
    pub load: Option<String>,
    /// Those with this text in their load, or in any value of their `details` or `private`. Case and the spaces around it
    /// do not count. Also those that it would find as a `load`.
    #[param(pattern = r"^[^\x00]*[^\s\x00\x85][^\x00]*$", max_length = 200)]
    pub q: Option<String>,
    /// Those in this state.
    #[param(inline)]
    pub state: Option<State>,
    /// Also those that were cancelled, and holds that have lapsed.
    #[serde(default)]
    #[param(required = false)]
    pub cancelled: bool,
    /// Also those that began before `day` or `from`, and run into that day.
    #[serde(default)]
    #[param(required = false)]
    pub overnight: bool,
    /// In place of pages, all that are found in one answer, of one height. It cannot go with `limit`.
    #[serde(default)]
    #[param(required = false)]
    pub all: bool,
    /// The most in one page. Without it a page has 200, but a search by only `day`, `load` and `state` is not paged.
    #[param(minimum = 1, maximum = 5000)]
    pub limit: Option<u32>,
    /// The `next` of the page before.
    #[param(pattern = "^[0-9]{1,10}-[0-9a-f]{20}$")]
    pub after: Option<String>,
    /// In a list across facilities, name those that cannot be read in `unread`, and list the rest. Without it, such a list fails.
    #[serde(default)]
    #[param(required = false)]
    pub partial: bool,
}

/// An appointment's place in the order of pages: its start in minutes, and then its id.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct Rank(pub u64, pub Tag);

/// A [`Search`] that makes sense.
#[derive(Clone, Default)]
pub struct Wanted {
    /// The first day and the last.
    pub days: [Option<Date>; 2],
    pub facility: Option<Name>,
    pub overnight: bool,
    pub load: Option<Sought>,
    pub text: Option<Sought>,
    pub state: Option<State>,
    pub cancelled: bool,
    pub after: Option<Rank>,
    pub limit: Option<usize>,
    pub partial: bool,
}

impl Rank {
    /// No appointment that starts at `start` ranks before this.
    pub fn first_at(start: Minute) -> Self {
        Self(start.since_epoch().max(0) as u64, Tag::default())
    }

    pub fn of(placed: &Placed) -> Self {
        Self(Self::first_at(placed.span.start).0, placed.id.tag())
    }

    pub fn start(self) -> Minute {
        Minute::of_block(proofs::Time(self.0.saturating_mul(60_000)))
    }

    fn parse(text: &str) -> Option<Self> {
        let (minute, id) = text.split_once('-')?;
        Some(Self(minute.parse().ok()?, Id::parse(id)?.tag()))
    }
}

impl fmt::Display for Rank {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0, Id::of_tag(self.1))
    }
}

/// `text` as a search compares its parts. By way of capitals, `ß` is `ss`, a final sigma is a sigma, and Turkish has one `i`.
fn searched(text: &str) -> String {
    let lowered =
        String::from_iter(text.trim().to_lowercase().to_uppercase().chars().flat_map(char::to_lowercase));
    lowered.replace("i\u{307}", "i").nfc().collect()
}

/// The [readings](Load::readings) of a load's `name`, each so enclosed that it is part of no other text.
fn names_of(name: &str) -> impl Iterator<Item = String> {
    // Those keep apart some spellings that differ only in case.
    let mut readings = BTreeSet::from_iter([name, &searched(name)].into_iter().flat_map(readings_of));
    if readings.remove("") {
        readings.insert(searched(name));
    }
    readings.into_iter().map(|reading| format!("{END}{END}{reading}{END}"))
}

/// A load or a text to look for.
#[derive(Clone)]
pub struct Sought(pub Vec<String>);

impl Sought {
    pub fn load(name: &str) -> Self {
        Self(names_of(name).collect())
    }

    fn text(text: &str) -> Self {
        Self(names_of(text).chain([searched(text)]).collect())
    }

    /// Whether any of its forms is part of `words`.
    pub fn is_in(&self, words: &str) -> bool {
        self.0.iter().any(|form| words.contains(form))
    }
}

/// What the index keeps of `load`. Any search that finds the load has a form among these.
pub fn words_of(load: &Load) -> String {
    names_of(&load.load).chain([texts_of(load)]).collect()
}

/// The name of `load`, and then each value of its fields, at any depth.
fn texts_of(load: &Load) -> String {
    let mut words = searched(&load.load);
    let mut values =
        Vec::from_iter(load.private.iter().chain([&load.details]).flat_map(|it| it.parse().into_values()));
    while let Some(value) = values.pop() {
        match value {
            Value::Null => {}
            Value::Array(items) => values.extend(items),
            Value::Object(fields) => values.extend(fields.into_values()),
            Value::String(text) => words += &format!("{END}{}", searched(&text)),
            Value::Bool(_) | Value::Number(_) => words += &format!("{END}{value}"),
        }
    }
    words
}

impl Search {
    pub(crate) fn parse(&self) -> Result<Wanted, Error> {
        let Self {
            day,
            from,
            to,
            facility,
            load,
            q,
            state,
            cancelled,
            overnight,
            all,
            limit,
            after,
            partial,
        } = self;
        let is_paged = [from, to, facility, q, after].iter().any(|it| it.is_some()) || limit.is_some();
        require!(!all || limit.is_none(), "give either `all` or `limit`");
        require!(
            is_paged || *all || day.is_some() || load.is_some() || state.is_some(),
            "name a day, a load or a state, or else a range of days, a facility, some text or a limit"
        );
        require!(load.as_ref().is_none_or(|load| !load.trim().is_empty()), "the load to look for is blank");
        if let Some(q) = q {
            require!(!q.trim().is_empty(), "the text to look for is blank");
            require!(
                q.chars().count() <= LOAD_BYTES_MAX && !q.contains(END),
                "the text to look for has at most {LOAD_BYTES_MAX} characters, and no NUL"
            );
        }
        require!(day.is_none() || from.is_none() && to.is_none(), "give either `day`, or `from` and `to`");
        let date = |end: &Option<String>| end.as_deref().or(day.as_deref()).map(parse_day).transpose();
        let days = [date(from)?, date(to)?];
        if let [Some(first), Some(last)] = days {
            require!(first <= last, "the first day, {first}, is after the last, {last}");
        }
        let limit = limit.unwrap_or(LIMIT_DEFAULT);
        require!((1..=LIMIT_MAX).contains(&limit), "a page has 1 to {LIMIT_MAX} appointments");
        let rank = |text: &String| {
            let why = || format!("{} is not the `next` of a page: copy all of that", quoted(text));
            Rank::parse(text).ok_or_else(|| Error::Invalid(why()))
        };
        Ok(Wanted {
            days,
            facility: facility.as_ref().map(|id| Name::new("facility", id)).transpose()?,
            overnight: *overnight,
            load: load.as_deref().map(Sought::load),
            text: q.as_deref().map(Sought::text),
            state: *state,
            cancelled: *cancelled,
            after: after.as_ref().map(rank).transpose()?,
            limit: (is_paged && !all).then_some(limit as usize),
            partial: *partial,
        })
    }
}

impl Wanted {
    /// The only day on which those that it asks for start.
    pub fn day(&self) -> Option<Date> {
        self.days[0].filter(|_| self.days[0] == self.days[1] && !self.overnight)
    }

    pub fn has_cancelled(&self) -> bool {
        self.cancelled || matches!(self.state, Some(State::Cancelled | State::Lapsed))
    }

    pub fn needs_loads(&self) -> bool {
        self.load.is_some() || self.text.is_some()
    }

    /// The starts that lie within its days by some clocks, and those that do by all.
    pub fn starts(&self) -> [std::ops::Range<Minute>; 2] {
        let ([behind, ahead], day) = (OFFSETS_MAX, |day| Span::of_day(day, &TimeZone::UTC));
        let (first, end) = (self.days[0].map(|it| day(it).start), self.days[1].map(|it| day(it).end));
        let (always, never) = (Minute::of_block(proofs::Time(0)), Minute::NEVER.plus(1));
        [
            first.map_or(always, |it| it.minus(ahead + DAY_MINUTES * u32::from(self.overnight)))
                ..end.map_or(never, |it| it.plus(behind)),
            first.map_or(always, |it| it.plus(behind))..end.map_or(never, |it| it.minus(ahead)),
        ]
    }

    /// The first and the last page in which an appointment that it asks for may start.
    pub fn pages(&self) -> [Page; 2] {
        let [starts, _] = self.starts();
        let first = starts.start.max(self.after.unwrap_or_default().start()).min(starts.end.minus(1));
        let pages = Span { start: first, end: starts.end }.pages();
        let is_bounded = [self.days[0].is_some() || self.after.is_some(), self.days[1].is_some()];
        [
            if is_bounded[0] { pages[0] } else { Page::FIRST },
            if is_bounded[1] { pages[1] } else { Page::LAST },
        ]
    }

    /// Whether one that starts on `day` may be wanted. It lasts 24 hours at most, and a day may have only 23.
    pub fn admits_day(&self, day: Date) -> bool {
        let reach = if self.overnight { day.saturating_add(2.days()) } else { day };
        self.days[0].is_none_or(|first| first <= reach) && self.days[1].is_none_or(|last| day <= last)
    }

    pub fn admits_facility(&self, label: &Label) -> bool {
        self.facility.as_ref().is_none_or(|id| id.folded() == label.as_str())
    }

    /// `is_listed` is [`Placed::is_listed`].
    pub fn admits_state(&self, state: State, is_listed: bool) -> bool {
        self.state.map_or(self.cancelled || is_listed, |wanted| state == wanted)
    }

    pub fn admits_load(&self, load: &Load) -> bool {
        let is_named = |Sought(forms): &Sought| names_of(&load.load).any(|name| forms.contains(&name));
        self.load.as_ref().is_none_or(is_named)
            && self.text.as_ref().is_none_or(|text| text.is_in(&texts_of(load)) || is_named(text))
    }

    /// Whether it asks for the newest revision `placed`, if that has the load.
    pub fn admits(&self, placed: &Placed) -> bool {
        let last_day = || placed.span.end.minus(1).wall_clock(&placed.zone()).date();
        self.admits_state(placed.state, placed.is_listed())
            && self.admits_facility(&placed.site.id().label())
            && self.after.is_none_or(|after| after < Rank::of(placed))
            && self.admits_day(placed.day())
            && self.days[0].is_none_or(|first| first <= placed.day().max(last_day()))
    }
}

impl Freight {
    /// A load that this program cannot open is no match only if the broker's other programs cannot open it either.
    pub(crate) async fn check_opens_loads(&self) -> Result<(), Error> {
        let (client, keyring) = (self.client(), self.keyring());
        let read = client.get(&[keys::seal_to(self.broker_name())], keyring.height).await?;
        let present = match read.rows[0].value().and_then(|value| parse_recipient(&value.to_string())) {
            Some(announced) => announced,
            None => client.first_sealing_key(self.broker_id()).await?,
        };
        let lacks_key = || Error::Conflict(format!("loads cannot be searched, since {LACKS_KEY}"));
        keyring.find(present).map(drop).ok_or_else(lacks_key)
    }
}
