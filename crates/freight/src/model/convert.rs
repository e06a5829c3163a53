//! Freight's names, ids and times, as claims spell them.

use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::Time;
use proofs::claims::{self, Kind, Label, Page, Tag, Target};

use crate::model::name::{Id, Name};
use crate::model::time::{Minute, Span};

impl Name {
    pub fn of_kind(&self, kind: Kind) -> claims::Name {
        claims::Name { kind, label: self.label() }
    }

    /// A modified client can make a label that is no name.
    pub fn of_label(label: &Label) -> Option<Self> {
        Self::new("name", label.as_str()).ok().filter(|name| name.folded() == label.as_str())
    }
}

impl Id {
    /// Version 1's cells and pallets that held no id have the default tag.
    pub fn in_tag(tag: Tag) -> Option<Self> {
        (tag != Tag::default()).then(|| Self::of_tag(tag))
    }

    /// The id of any broker's claim. Only version 1's can lack one, whatever tag a modified client has chosen.
    pub fn of_claim(tag: Tag, claim: Target) -> Option<Self> {
        (claim != Target::Old(Tag::default())).then(|| Self::of_tag(tag))
    }
}

impl Minute {
    pub fn of_claim(minute: claims::Minute) -> Self {
        Self::of_block(Time(u64::from(minute.0) * 60_000))
    }

    pub fn in_claim(self) -> claims::Minute {
        let epoch = Self::of_block(Time(0));
        claims::Minute(Span { start: epoch, end: self.max(epoch) }.minutes())
    }

    pub fn page(self) -> Page {
        Page::of(self.in_claim())
    }
}

impl Span {
    pub fn of_claim(span: claims::Span) -> Self {
        Self { start: Minute::of_claim(span.start()), end: Minute::of_claim(span.end()) }
    }

    /// There is none unless the span is from a minute to a day long.
    pub fn in_claim(self) -> Option<claims::Span> {
        claims::Span::between(self.start.in_claim(), self.end.in_claim())
    }

    /// The first and the last page that the span touches.
    pub fn pages(self) -> [Page; 2] {
        [self.start.page(), self.end.minus(1).max(self.start).page()]
    }
}

/// The page of a trailer's run on `day`.
pub fn page_of(day: Date) -> Page {
    Span::of_day(day, &TimeZone::UTC).start.page()
}
