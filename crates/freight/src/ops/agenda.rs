//! This broker's appointments on some days. One range of its copies of its claims names them all, and loads are opened
//! only for those that are listed.
//!
//! Each facility then costs one proof. Only its page shows that a claim is queued, and only its plan shows a stranding that
//! the owner has not told of, or which day a claim is on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::{KeyRange, Snapshot};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::Time;
use proofs::claims::{Copies, Entry, Kind, Label, Limits, Page, PageRows, Party, State};
use proofs::read::{Scan, Sieve};
use proofs::row::Row;

use crate::error::require;
use crate::fetch::copies::{in_brief, rests};
use crate::fetch::stories::Records;
use crate::fetch::stride::Stride;
use crate::fetch::survey::header_of;
use crate::model::convert::page_of;
use crate::model::day::parse_day;
use crate::model::name::{Id, Name};
use crate::model::old_keys;
use crate::model::remark::Remark;
use crate::model::site::{Site, no_facility};
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::model::title::Title;
use crate::ops::listing::{Listing, Part, Query, Source};
use crate::ops::unread::read_each;
use crate::ops::wanted::Wanted;
use crate::replay::frozen::{Era, Recorded};
use crate::replay::story::Story;
use crate::replay::survey::counted;
use crate::{Appointments, Error, Freight};

/// So many of one facility's pages are read with its plan, which is enough for a calendar.
const PAGES_AHEAD_MAX: usize = 128;
const DEEDS_AT_ONCE: usize = 16;
/// An owner may move a visit to a time that is over long before its holder's truck is due. It is looked for so far back.
const UNASKED_DAYS_BACK: u32 = 7;

/// Some of this broker's claims at each facility.
type ByFacility = BTreeMap<Label, Vec<(Id, Span)>>;

/// What a broker's own rows say that it has near some days.
struct Near {
    claims: ByFacility,
    /// Its records of version 1.
    old: Vec<Recorded>,
    /// Gifts that have not been read. An owner can make any number, so they are read with its facility, and fail only that.
    gifts: Vec<(Label, KeyRange)>,
}

/// Each of `days`, and so many before and after it.
fn around(days: &BTreeSet<Date>, reach: i32) -> BTreeSet<Date> {
    let near =
        |day: &Date| Vec::from_iter((-reach..=reach).filter_map(|more| day.checked_add(more.days()).ok()));
    days.iter().flat_map(near).collect()
}

/// Whether `span` touches any of `days` in `zone` or, with none, in some time zone.
fn touches(days: &BTreeSet<Date>, span: Span, zone: Option<&TimeZone>) -> bool {
    let [first, last] = match zone {
        Some(zone) => [span.start, span.end].map(|at| at.wall_clock(zone).date()),
        None => {
            [span.start.minus(12 * 60), span.end.plus(14 * 60)].map(|at| at.wall_clock(&TimeZone::UTC).date())
        }
    };
    days.range(first.min(last)..=last.max(first)).next().is_some()
}

/// The claims near `days` among a broker's `copies` that it has not released, or all if the list `has_cancelled` ones.
fn live_claims(copies: &[Arc<[Row]>], days: &BTreeSet<Date>, time: Time, has_cancelled: bool) -> ByFacility {
    let (mut pages, mut found) = (BTreeMap::<_, Vec<_>>::new(), ByFacility::new());
    for (resource, entry) in copies.iter().flat_map(|rows| rows.iter()).filter_map(Entry::parse_copy) {
        if resource.name.kind == Kind::Facility {
            pages.entry((resource, entry.page)).or_default().push(entry);
        }
    }
    for ((resource, page), entries) in pages {
        // An owner evicts its own appointment by a release and a ruling that it signs as the holder.
        let evicts = |it| matches!(Remark::in_entry(it), Some(Remark::Ruling(crate::State::Evicted, _)));
        // Beyond the count, only the owner's bulk evictions say which claims and releases count.
        let has_released =
            has_cancelled || entries.len() > Limits::PROTOCOL.counted_rows || entries.iter().any(evicts);
        let limits = Limits { counted_rows: entries.len(), ..Limits::PROTOCOL };
        // These rows lack the owner's, so a request that was approved looks as if it had lapsed.
        let view = PageRows::within(limits, resource.owner, page, entries, []).at(time);
        let claims = view.claims().iter().filter(|it| has_released || it.state != State::Released);
        let claims = claims.filter_map(|it| Some((Id::in_tag(it.tag)?, Span::of_claim(it.area.span))));
        let claims = claims.filter(|(_, span)| touches(days, *span, None));
        found.entry(resource.name.label).or_default().extend(claims);
    }
    found.retain(|_, claims| !claims.is_empty());
    found
}

/// Finds the appointments that start on some days. Their order is by each facility's clocks, so it suits no list that has
/// pages and several days.
pub struct Days {
    at: Option<Title>,
    /// Those that are known to be wanted, and have not been read.
    days: BTreeSet<Date>,
    /// The pages that have not been looked at. With none, all of the days are read at once.
    rest: Option<[Page; 2]>,
    /// To find only those that pass this, also on whichever other days the pages show.
    on_any_day: Option<Box<Test>>,
}

type Test = dyn Fn(&Story) -> bool + Send + Sync;

impl Days {
    pub fn only(at: Option<Title>, days: BTreeSet<Date>) -> Self {
        Self { at, days, rest: None, on_any_day: None }
    }
}

impl Source for Days {
    fn read<'a>(&'a mut self, query: &'a Query) -> BoxFuture<'a, Result<Part, Error>> {
        Box::pin(async move {
            let (Query { freight, snapshot, wanted, .. }, at) = (query, self.at.as_ref());
            let date = |page: Page| Minute::of_claim(page.span().start()).wall_clock(&TimeZone::UTC).date();
            let (mut days, mut rest) = (self.days.clone(), None);
            if let Some(pages) = self.rest {
                let stride =
                    Stride::first_of(snapshot, pages, &freight.copies_at(at, [pages].into_iter())).await?;
                if self.on_any_day.is_some() {
                    // An appointment may start a day before its page, and its facility's date may be another day behind.
                    days.extend(around(&stride.used.into_iter().map(date).collect(), 2));
                }
                rest = stride.rest;
            }
            let later = rest.map(|[next, _]| days.split_off(&date(next).saturating_sub(2.days())));
            let (mut stories, unread) = match days.is_empty() {
                true => Default::default(),
                false => Box::pin(freight.stories_near(snapshot, at, &days, wanted)).await?,
            };
            stories.retain(|story| self.on_any_day.as_ref().is_none_or(|test| test(story)));
            let mut found = Vec::from_iter(stories.into_iter().map(|story| story.newest()));
            // A gift may have the id of an appointment at another facility.
            found.retain(|it| at.is_none_or(|title| title.id == *it.site.id()) && days.contains(&it.day()));
            let found = query.admitted(found).await?;
            (self.days, self.rest) = (later.unwrap_or_default(), rest);
            Ok(Part { found, unread, is_last: rest.is_none(), is_indexed: false })
        })
    }
}

impl Freight {
    /// This broker's appointments that start on `day`, at every facility. Those that it has cancelled are left out, and
    /// those that an owner has evicted are not.
    #[boxed]
    pub async fn appointments(&self, day: &str) -> Result<Appointments, Error> {
        self.appointments_on(&[parse_day(day)?]).await
    }

    /// The same for several days. All are read at one height, so an appointment that is being moved appears once.
    #[boxed]
    pub async fn appointments_on(&self, days: &[Date]) -> Result<Appointments, Error> {
        self.appointments_at(None, days).await
    }

    /// The same, at one `facility` if that is named.
    #[boxed]
    pub async fn appointments_at(
        &self,
        facility: Option<&str>,
        days: &[Date],
    ) -> Result<Appointments, Error> {
        self.listing_on(facility, days, false).await?.whole().await
    }

    /// The same, to be read in pieces, as a list that may be [`partial`](crate::Search::partial).
    #[boxed]
    pub async fn listing_on(
        &self,
        facility: Option<&str>,
        days: &[Date],
        partial: bool,
    ) -> Result<Listing, Error> {
        let days = days.iter().map(|day| parse_day(&day.to_string())).collect::<Result<BTreeSet<_>, _>>()?;
        require!(!days.is_empty(), "name at least one day");
        let facility = facility.map(|id| Name::new("facility", id)).transpose()?;
        let wanted = Wanted { days: [days.first().copied(), None], partial, ..Wanted::default() };
        let query = self.query(wanted).await?;
        let title = match &facility {
            Some(id) => Some(self.title(&query.snapshot, id, None).await?.ok_or_else(|| no_facility(id))?),
            None => None,
        };
        let pages = Vec::from_iter(around(&days, 1).into_iter().map(page_of));
        let (first, last) = (pages[0], pages[pages.len() - 1]);
        // Days that lie apart have been named one by one, and so are few.
        let is_range = first.through(last).count() == pages.len() && pages.len() <= Scan::RANGES_MAX;
        Ok(query.listing(Days { rest: is_range.then_some([first, last]), ..Days::only(title, days) }))
    }

    /// This broker's appointments that have not ended and cannot be kept: stranded, queued or evicted.
    #[boxed]
    pub async fn stranded_appointments(&self) -> Result<Appointments, Error> {
        self.search_stranded(false).await
    }

    /// The same, as a list that may be [`partial`](crate::Search::partial).
    #[boxed]
    pub async fn search_stranded(&self, partial: bool) -> Result<Appointments, Error> {
        self.search_upsets(partial, false).await
    }

    /// The same. With `unasked`, also those that an owner has moved or marked as no-shows, and holds that have lapsed, until
    /// every time at which their holder may still expect them is over.
    #[boxed]
    pub async fn search_upsets(&self, partial: bool, unasked: bool) -> Result<Appointments, Error> {
        let query = self.query(Wanted { partial, cancelled: unasked, ..Wanted::default() }).await?;
        let (now, days_back) = (self.now(), if unasked { UNASKED_DAYS_BACK + 1 } else { 0 });
        let rest = Some([now.minus(days_back * DAY_MINUTES).page(), Page::LAST]);
        let old = |old: Recorded| (old.span.end > now).then_some(old.day);
        let old = BTreeSet::from_iter(self.old_records(self.at_tip().floor(), old).await?);
        let is_upset = move |story: &Story| {
            let it = story.newest();
            let is_unasked = match it.state {
                crate::State::Lapsed | crate::State::NoShow => true,
                crate::State::Booked | crate::State::Held => it.remarks.is_moved_by_owner,
                _ => false,
            };
            it.span.end > now && it.check(None, now).stranded.is_some()
                || unasked && is_unasked && story.places_since_holder().iter().any(|at| at.span.end > now)
        };
        let days = Days { at: None, days: around(&old, 2), rest, on_any_day: Some(Box::new(is_upset)) };
        query.listing(days).whole().await
    }

    /// The stories of all that start on `days` and of few others, and the facilities that cannot be read.
    async fn stories_near(
        &self,
        snapshot: &Snapshot,
        at: Option<&Title>,
        days: &BTreeSet<Date>,
        wanted: &Wanted,
    ) -> Result<(Vec<Story>, Vec<String>), Error> {
        let Near { claims: near, old, gifts } =
            &self.claims_near(snapshot, at, days, wanted.has_cancelled()).await?;
        let read = |some: BTreeSet<Label>| {
            let mut near = ByFacility::from_iter(some.into_iter().map(|it| (it.clone(), near[&it].clone())));
            let gifts = gifts.iter().filter(|(at, _)| near.contains_key(at)).map(|(_, rest)| rest.clone());
            let gifts = Vec::from_iter(gifts);
            let old = Vec::from_iter(old.iter().filter(|it| near.contains_key(&it.facility.label())));
            async move {
                let gifts = snapshot.scan(&gifts).await?;
                for (at, claims) in live_claims(&gifts, days, header_of(snapshot).time, true) {
                    near.entry(at).or_default().extend(claims);
                }
                let ids = Vec::from_iter(self.candidates(snapshot, (near, old), days).await?);
                self.stories_by(snapshot, &ids, Records::KeptIfAny).await
            }
            .boxed()
        };
        let facilities = near.keys().filter(|it| wanted.admits_facility(it)).cloned().collect();
        read_each(facilities, wanted.partial, read).await
    }

    /// The ranges of this broker's copies in `pages`, which are in order. Only those at one facility need a range for each page.
    fn copies_at(&self, at: Option<&Title>, pages: impl Iterator<Item = [Page; 2]>) -> Vec<KeyRange> {
        let copies = Copies(self.broker_id());
        let ranges = |[first, last]: [Page; 2]| match at {
            Some(title) => {
                first.through(last).map(|page| copies.at(&title.resource, page)[0].clone()).collect()
            }
            None => vec![copies.own(first..=last)],
        };
        pages.flat_map(ranges).map(in_brief).collect()
    }

    /// The facilities of the records and of the gifts have an entry among the claims too. No facility is read.
    async fn claims_near(
        &self,
        snapshot: &Snapshot,
        at: Option<&Title>,
        days: &BTreeSet<Date>,
        has_cancelled: bool,
    ) -> Result<Near, Error> {
        let pages = Vec::from_iter(around(days, 1).into_iter().map(page_of));
        let runs = pages.chunk_by(|page, next| page.day() + 1 == next.day());
        let mut ranges = self.copies_at(at, runs.map(|run| [run[0], run[run.len() - 1]]));
        let of_claims = ranges.len();
        if self.era(snapshot) != Era::OnlyClaims {
            // A record is filed by the clocks that its facility had then, and two zones may be 26 hours apart.
            ranges
                .extend(around(days, 2).into_iter().map(|day| old_keys::records_on(self.broker_name(), day)));
        }
        let rows = snapshot.scan(&ranges).await?;
        let (mut own, mut gifts) = (Vec::new(), Vec::new());
        for (resource, party, rest) in rows[..of_claims].iter().flat_map(|rows| rests(rows)) {
            match party {
                _ if resource.name.kind != Kind::Facility => {}
                Party::Holder => own.push(rest),
                Party::Owner => gifts.push((resource.name.label, rest)),
            }
        }
        let mut copies = snapshot.scan(&own).await?;
        copies.extend_from_slice(&rows[..of_claims]);
        let mut near = live_claims(&copies, days, header_of(snapshot).time, has_cancelled);
        // Version 1 filed no cancelled appointment under its day.
        let cancelled = match has_cancelled {
            true => Box::pin(self.old_cancellations(snapshot, self.broker_id())).await?,
            false => Arc::default(),
        };
        let old = rows[of_claims..].iter().flat_map(|rows| rows.iter()).filter_map(Recorded::parse);
        let old = old
            .chain(cancelled.iter().filter_map(Recorded::parse).filter(|old| touches(days, old.span, None)));
        let old = Vec::from_iter(old.filter(|old| at.is_none_or(|title| title.id == old.facility)));

        old.iter().for_each(|old| _ = near.entry(old.facility.label()).or_default());
        gifts.iter().for_each(|(at, _)| _ = near.entry(at.clone()).or_default());
        Ok(Near { claims: near, old, gifts })
    }

    /// The ids of all the appointments among those that may start on `days`, and of few others.
    async fn candidates(
        &self,
        snapshot: &Snapshot,
        (near, old): (ByFacility, Vec<&Recorded>),
        days: &BTreeSet<Date>,
    ) -> Result<BTreeSet<Id>, Error> {
        let mut zones = BTreeMap::new();
        for site in self.sites_with_pages(snapshot, &near, days).await? {
            zones.extend(site.published.as_ref().map(|it| (site.id().label(), it.schedule.zone.clone())));
        }

        let mut ids = BTreeSet::new();
        for old in old {
            let day = zones
                .get(&old.facility.label())
                .map_or(old.day, |zone| old.span.start.wall_clock(zone).date());
            // A move that only shortens an appointment makes no claim, and may put its start on the next day.
            let end =
                zones.get(&old.facility.label()).map_or(day, |zone| old.span.end.wall_clock(zone).date());
            ids.extend((days.contains(&day) || days.contains(&end)).then_some(old.id));
        }
        for (label, claims) in near {
            let zone = zones.get(&label).cloned().unwrap_or(TimeZone::UTC);
            ids.extend(
                claims.iter().filter(|(_, span)| touches(days, *span, Some(&zone))).map(|(id, _)| *id),
            );
        }
        Ok(ids)
    }

    /// The facilities of the claims that are `near` to `days`. Each one's proof also brings the pages that the list is likely
    /// to need, by the time zone that was last seen there. A wrong guess costs a second proof.
    async fn sites_with_pages(
        &self,
        snapshot: &Snapshot,
        near: &ByFacility,
        days: &BTreeSet<Date>,
    ) -> Result<Vec<Arc<Site>>, Error> {
        let likely_pages = |id: &Name| {
            let site = self.known().sites.get(&id.of_kind(Kind::Facility));
            let zone = site.as_ref().and_then(|site| Some(&site.published.as_ref()?.schedule.zone));
            let likely = near[&id.label()].iter().filter(|(_, span)| touches(days, *span, zone));
            let pages = BTreeSet::from_iter(likely.map(|(_, span)| [span.start.page(); 2]));
            Vec::from_iter(pages.into_iter().take(PAGES_AHEAD_MAX))
        };
        let names = Vec::from_iter(near.keys().filter_map(Name::of_label));
        let unknown = Vec::from_iter(names.iter().filter(|id| self.known_title(id, None).is_none()));
        // A proof follows only one deed, so beyond this it is cheaper to ask each shard twice.
        if unknown.len() <= self.client().genesis().federation().settings.shards.count() {
            let reads =
                unknown.into_iter().map(|id| self.read_title_with(snapshot, id, likely_pages(id)).boxed());
            stream::iter(Vec::from_iter(reads))
                .buffer_unordered(DEEDS_AT_ONCE)
                .try_collect::<Vec<_>>()
                .await?;
        }
        let titles = Vec::from_iter(self.titles(snapshot, &names, None).await?.into_iter().flatten());
        let mut ranges = Vec::new();
        for Title { id, resource, .. } in &titles {
            ranges
                .extend(likely_pages(id).into_iter().map(|page| counted(resource, page, 0, Sieve::counted)));
        }
        Ok(self.sites_and(snapshot, &titles, ranges).await?.0)
    }
}
