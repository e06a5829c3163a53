//! A facility's state: its plan, its lanes and some of its pages, whichever protocol versions wrote their rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use client::KeyRange;
use proofs::claims::{Claim, Entry, Label, Lane, Limits, Moment, Old, Page, PageRows, Resource, Tag, View};
use proofs::read::Sieve;
use proofs::row::Row;
use proofs::{BrokerId, CertifiedHeader, Time};

use crate::model::cells::Cells;
use crate::model::name::Name;
use crate::model::site::Site;
use crate::model::time::Span;
use crate::replay::by_tag::ByTag;
use crate::replay::frozen;

/// The brokers that have left the federation or been expelled. Their claims count as free, and any booking may evict them.
pub type Expelled = Arc<BTreeSet<BrokerId>>;

/// Some pages of a facility.
#[derive(Clone)]
pub struct Survey {
    pub site: Arc<Site>,
    /// In order. A survey of a long span leaves out the pages that are empty.
    pub sheets: Vec<PageRows>,
    /// One for each sheet, at `time`.
    pub views: Vec<View>,
    /// For the first views, or for none.
    pub by_tag: Vec<ByTag>,
    /// That of the header that was read, unless the log was closed before a hold here could lapse.
    pub time: Time,
    pub header: CertifiedHeader,
    pub expelled: Expelled,
    /// The lanes that stand in for doors which only version 1's cells name.
    borrowed: BTreeMap<Lane, Label>,
}

/// The rows that count in the pages from one to another, where version 1 has left `old` claims. One more row of each
/// section shows who has flooded it.
pub fn counted(
    resource: &Resource,
    [first, last]: [Page; 2],
    old: usize,
    sieve: fn(usize) -> Sieve,
) -> KeyRange {
    KeyRange::from(resource.pages(first..=last)).sieved(sieve(Limits::PROTOCOL.counted_rows + old + 1))
}

/// A sheet for each page that has any of `rows` or `old`, and for each of `pages`.
pub fn sheets(
    owner: BrokerId,
    pages: impl IntoIterator<Item = Page>,
    rows: &[Arc<[Row]>],
    old: Vec<Old>,
) -> Vec<PageRows> {
    let mut all = BTreeMap::from_iter(pages.into_iter().map(|page| (page, (Vec::new(), Vec::new()))));
    for entry in Entry::parse_all(rows.iter().flat_map(|rows| rows.iter())) {
        all.entry(entry.page).or_default().0.push(entry);
    }
    old.into_iter().for_each(|old| all.entry(Page::of(old.area.span.start())).or_default().1.push(old));
    all.into_iter().map(|(page, (entries, old))| PageRows::new(owner, page, entries, old)).collect()
}

impl Survey {
    pub fn new<'a>(
        site: Arc<Site>,
        header: CertifiedHeader,
        pages: impl IntoIterator<Item = Page>,
        rows: &[Arc<[Row]>],
        cells: impl IntoIterator<Item = &'a Cells>,
    ) -> Self {
        let (old, borrowed) = frozen::claims_of(cells, &site.lanes);
        let sheets = sheets(site.resource().owner, pages, rows, old);
        let views = sheets.iter().map(|sheet| sheet.at(header.time)).collect();
        Self { borrowed, ..Self::of_replays(site, header, sheets, views) }
    }

    /// The same for pages that have been replayed at the time of `header`.
    pub fn of_replays(
        site: Arc<Site>,
        header: CertifiedHeader,
        sheets: Vec<PageRows>,
        views: Vec<View>,
    ) -> Self {
        Self {
            site,
            sheets,
            views,
            by_tag: Vec::new(),
            time: header.time,
            header,
            expelled: no_one(),
            borrowed: BTreeMap::new(),
        }
    }

    /// The claims of view number `nth` that have any of `tags`.
    pub fn tagged(&self, nth: usize, tags: &BTreeSet<Tag>) -> Vec<&Claim> {
        self.by_tag.get(nth).unwrap_or(&ByTag::default()).find(&self.views[nth], tags)
    }

    /// Whether it has every page that `span` touches.
    pub fn covers(&self, span: Span) -> bool {
        let [first, last] = span.pages();
        first.through(last).all(|page| self.page(page).is_some())
    }

    pub fn page(&self, page: Page) -> Option<(&PageRows, &View)> {
        let place = self.sheets.binary_search_by_key(&page, PageRows::page).ok()?;
        Some((&self.sheets[place], &self.views[place]))
    }

    /// The same pages as they were at `moment`, but for the claims of holders that have been evicted in bulk since.
    pub fn replay(self, moment: Moment) -> Self {
        Self {
            views: self.sheets.iter().map(|sheet| sheet.replay(moment)).collect(),
            by_tag: Vec::new(),
            ..self
        }
    }

    /// The door that `lane` stands for. A modified client can claim a lane that stands for none.
    pub fn door(&self, lane: Lane) -> Option<Name> {
        let label = self.site.lanes.label(lane).or_else(|| self.borrowed.get(&lane))?;
        Some(self.site.spelled(Name::of_label(label)?))
    }

    /// The lane of `door`, which may be borrowed.
    pub fn lane(&self, door: &Name) -> Option<Lane> {
        let label = door.label();
        let borrowed = || self.borrowed.iter().find(|(_, old)| **old == label).map(|(lane, _)| *lane);
        self.site.lanes.lane(&label).or_else(borrowed)
    }
}

pub fn no_one() -> Expelled {
    static NO_ONE: LazyLock<Expelled> = LazyLock::new(Arc::default);
    NO_ONE.clone()
}
