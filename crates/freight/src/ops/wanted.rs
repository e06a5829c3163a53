//! What a search asks for, and the one test of whether an appointment is in its answer.
//!
//! A list, a scan and the index only propose appointments. Each proposal is read with proofs, and then chosen here.

use std::fmt;

use client::Snapshot;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::claims::{Label, Page, Tag};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::IntoParams;

use crate::error::{quoted, require};
use crate::fetch::survey::header_of;
use crate::model::day::parse_day;
use crate::model::keyring::parse_recipient;
use crate::model::keys;
use crate::model::load::{LOAD_BYTES_MAX, Load};
use crate::model::name::{Id, Name};
use crate::model::time::{Minute, Span};
use crate::replay::story::Placed;
use crate::state::keyring::LACKS_KEY;
use crate::{Appointments, Error, Freight, State};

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
    /// Those that carry this load. Case and the spaces around it do not count.
    #[param(pattern = r"[^\s\x85]")]
    pub load: Option<String>,
    /// Those with this text in their load, or in any value of their `details` or `private`. Case and the spaces around it
    /// do not count.
    #[param(pattern = r"^[^\x00]*[^\s\x00\x85][^\x00]*$", max_length = 200)]
    pub q: Option<String>,
    /// Those in this state.
    #[param(inline)]
    pub state: Option<State>,
    /// Also those that were cancelled, and holds that have lapsed.
    #[serde(default)]
    #[param(required = false)]
    pub cancelled: bool,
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
    /// As [`Load::folded`] gives it.
    pub load: Option<String>,
    /// As [`searched`] gives it.
    pub text: Option<String>,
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

/// `text` as a search compares its parts. Greek spells a final sigma apart, and a part may end within a word.
pub fn searched(text: &str) -> String {
    Load::folded(text).replace('ς', "σ")
}

/// All that a search looks through: the name of `load`, and then each value of its fields, at any depth.
pub fn words_of(load: &Load) -> String {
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
        let Self { day, from, to, facility, load, q, state, cancelled, limit, after, partial } = self;
        let is_paged = [from, to, facility, q, after].iter().any(|it| it.is_some()) || limit.is_some();
        require!(
            is_paged || day.is_some() || load.is_some() || state.is_some(),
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
            load: load.as_deref().map(Load::folded),
            text: q.as_deref().map(searched),
            state: *state,
            cancelled: *cancelled,
            after: after.as_ref().map(rank).transpose()?,
            limit: is_paged.then_some(limit as usize),
            partial: *partial,
        })
    }
}

impl Wanted {
    /// The only day that it asks for.
    pub fn day(&self) -> Option<Date> {
        self.days[0].filter(|_| self.days[0] == self.days[1])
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
            first.map_or(always, |it| it.minus(ahead))..end.map_or(never, |it| it.plus(behind)),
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

    pub fn admits_day(&self, day: Date) -> bool {
        self.days[0].is_none_or(|first| first <= day) && self.days[1].is_none_or(|last| day <= last)
    }

    pub fn admits_facility(&self, label: &Label) -> bool {
        self.facility.as_ref().is_none_or(|id| id.folded() == label.as_str())
    }

    /// `is_listed` is [`Placed::is_listed`].
    pub fn admits_state(&self, state: State, is_listed: bool) -> bool {
        self.state.map_or(self.cancelled || is_listed, |wanted| state == wanted)
    }

    pub fn admits_load(&self, load: &Load) -> bool {
        self.load.as_ref().is_none_or(|wanted| Load::folded(&load.load) == *wanted)
            && self.text.as_ref().is_none_or(|text| words_of(load).contains(text))
    }

    /// Whether it asks for the newest revision `placed`, if that has the load.
    pub fn admits(&self, placed: &Placed) -> bool {
        self.admits_state(placed.state, placed.is_listed())
            && self.admits_facility(&placed.site.id().label())
            && self.after.is_none_or(|after| after < Rank::of(placed))
            && self.admits_day(placed.day())
    }
}

impl Freight {
    /// The first page of those among the newest revisions `found` that are `wanted`.
    pub(crate) async fn choose(
        &self,
        snapshot: &Snapshot,
        wanted: &Wanted,
        mut found: Vec<Placed>,
        names_holders: bool,
    ) -> Result<Appointments, Error> {
        found.retain(|it| wanted.admits(it));
        if wanted.needs_loads() {
            let (mut rest, mut has_unopened) = (std::mem::take(&mut found).into_iter(), false);
            while rest.len() > 0 {
                let some = rest.by_ref().take(OPENED_AT_ONCE).collect();
                for (placed, load) in self.open_all(some, header_of(snapshot).height).await? {
                    has_unopened |= load.is_none();
                    // Whoever works an owner's gate must not spell out that firm's private fields.
                    let load = load.map(|it| Load { private: it.private.filter(|_| !names_holders), ..it });
                    found.extend(load.is_some_and(|load| wanted.admits_load(&load)).then_some(placed));
                }
            }
            if has_unopened {
                Box::pin(self.check_opens_loads()).await?;
            }
        }
        let mut next = None;
        if let Some(limit) = wanted.limit.filter(|limit| found.len() > *limit) {
            // Two visitors may share a rank, if one has copied the other's id. They then share a page.
            let last = *Vec::from_iter(found.iter().map(Rank::of)).select_nth_unstable(limit - 1).1;
            next = found.iter().any(|it| Rank::of(it) > last).then(|| last.to_string());
            found.retain(|it| Rank::of(it) <= last);
        }
        Ok(Appointments {
            next,
            ..self.listing(snapshot, found, wanted.days[0].as_ref(), names_holders).await?
        })
    }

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
