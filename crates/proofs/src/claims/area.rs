//! A resource's line of minutes, and the pages that it is cut into.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::Lanes;
use crate::codec::invalid;

pub const PAGE_MINUTES: u32 = 24 * 60;

/// Minutes since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Minute(pub u32);

/// One UTC day of a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Page(u32);

/// From one minute to a day long, and so on one page or two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Span {
    start: Minute,
    minutes: u16,
}

/// Some lanes for a span.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Area {
    pub span: Span,
    pub lanes: Lanes,
}

impl Page {
    pub const FIRST: Self = Self(0);
    /// In the year 10136.
    pub const LAST: Self = Self(u32::MAX / PAGE_MINUTES - 1);

    /// The page that begins `day` days after the Unix epoch.
    pub fn new(day: u32) -> Option<Self> {
        (day <= Self::LAST.0).then_some(Self(day))
    }

    /// The page that has `minute`, or else the last.
    pub fn of(minute: Minute) -> Self {
        Self(minute.0 / PAGE_MINUTES).min(Self::LAST)
    }

    /// Days since the Unix epoch.
    pub fn day(self) -> u32 {
        self.0
    }

    pub fn span(self) -> Span {
        Span { start: Minute(self.0 * PAGE_MINUTES), minutes: PAGE_MINUTES as u16 }
    }

    /// The part of `area` that lies in this page.
    pub fn clip(self, area: &Area) -> Option<Area> {
        Some(Area { span: area.span.intersection(self.span())?, lanes: area.lanes.clone() })
    }

    /// Every page from this one to `last`, both included.
    pub fn through(self, last: Self) -> impl Iterator<Item = Self> + Clone {
        (self.0..=last.0).map(Self)
    }
}

impl Span {
    pub fn new(start: Minute, minutes: u32) -> Option<Self> {
        let fits = start.0.checked_add(minutes)? <= Page::LAST.span().end().0;
        (fits && (1..=PAGE_MINUTES).contains(&minutes)).then_some(Self { start, minutes: minutes as u16 })
    }

    /// From `start` up to, and not including, `end`.
    pub fn between(start: Minute, end: Minute) -> Option<Self> {
        Self::new(start, end.0.checked_sub(start.0)?)
    }

    pub fn start(self) -> Minute {
        self.start
    }

    /// The first minute after the span.
    pub fn end(self) -> Minute {
        Minute(self.start.0 + self.minutes())
    }

    pub fn minutes(self) -> u32 {
        self.minutes.into()
    }

    pub fn intersection(self, other: Self) -> Option<Self> {
        Self::between(self.start.max(other.start), self.end().min(other.end()))
    }

    /// Each page that the span touches, with the part that lies there.
    pub fn pages(self) -> impl Iterator<Item = (Page, Self)> + Clone {
        let pages = Page::of(self.start).through(Page::of(Minute(self.end().0 - 1)));
        pages.filter_map(move |page| Some((page, self.intersection(page.span())?)))
    }

    /// The start and the end, in minutes after the start of the span's first page.
    pub fn offsets(self) -> (u16, u16) {
        let start = (self.start.0 % PAGE_MINUTES) as u16;
        (start, start + self.minutes)
    }
}

impl BorshDeserialize for Page {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(u32::deserialize_reader(reader)?).ok_or_else(|| invalid("no such page"))
    }
}

impl BorshDeserialize for Span {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (start, minutes) = <(Minute, u16)>::deserialize_reader(reader)?;
        Self::new(start, minutes.into()).ok_or_else(|| invalid("no such span"))
    }
}
