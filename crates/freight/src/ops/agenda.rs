//! This broker's appointments on some days. One range of its copies of its claims names them all, and loads are opened
//! only for those that are listed.
//!
//! Each facility then costs one proof. Only its page shows that a claim is queued, and only its plan shows a stranding that
//! the owner has not told of, or which day a claim is on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::{KeyRange, Snapshot};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::Time;
use proofs::claims::{Copies, Entry, Kind, Label, Limits, Moment, Page, PageRows, Party, State};
use proofs::read::Sieve;
use proofs::row::Row;

use crate::error::require;
use crate::fetch::copies::{copies_in, in_brief, rests};
use crate::fetch::stories::Records;
use crate::fetch::survey::header_of;
use crate::model::convert::page_of;
use crate::model::day::parse_day;
use crate::model::name::{Id, Name};
use crate::model::old_keys;
use crate::model::remark::Remark;
use crate::model::site::{Site, no_facility};
use crate::model::time::{Minute, Span};
use crate::model::title::Title;
use crate::ops::unread::read_each;
use crate::ops::wanted::Wanted;
use crate::replay::frozen::{Era, Recorded};
use crate::replay::story::{Placed, Story};
use crate::replay::survey::counted;
use crate::{Appointment, Appointments, Error, Freight};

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
        self.search_days(facility, days, false).await
    }

    /// The same, as a list that may be [`partial`](crate::Search::partial).
    #[boxed]
    pub async fn search_days(
        &self,
        facility: Option<&str>,
        days: &[Date],
        partial: bool,
    ) -> Result<Appointments, Error> {
        let days = days.iter().map(|day| parse_day(&day.to_string())).collect::<Result<BTreeSet<_>, _>>()?;
        require!(!days.is_empty(), "name at least one day");
        let facility = facility.map(|id| Name::new("facility", id)).transpose()?;
        let snapshot = &self.snapshot().await?;
        let title = match &facility {
            Some(id) => Some(self.title(snapshot, id, None).await?.ok_or_else(|| no_facility(id))?),
            None => None,
        };
        self.list(snapshot, title.as_ref(), &days, &Wanted { partial, ..Wanted::default() }, |_| true).await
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
        let (snapshot, now) = (&self.snapshot().await?, self.now());
        let date = |minute: Minute| minute.wall_clock(&TimeZone::UTC).date();
        let copies =
            copies_in(snapshot, vec![in_brief(Copies(self.broker_id()).own(now.page()..=Page::LAST))])
                .await?;
        let pages = copies.into_iter().map(|(_, entry)| entry.page);
        let mut days = BTreeSet::from_iter(pages.map(|page| date(Minute::of_claim(page.span().start()))));
        days.extend(
            self.old_records(header_of(snapshot).height, |old| (old.span.end > now).then_some(old.day))
                .await?,
        );
        days.extend((0..=UNASKED_DAYS_BACK).filter(|_| unasked).map(|back| date(now.minus(back * 24 * 60))));
        let is_upset = |story: &Story| {
            let it = story.newest();
            let is_unasked = match it.state {
                crate::State::Lapsed | crate::State::NoShow => true,
                crate::State::Booked | crate::State::Held => it.remarks.is_moved_by_owner,
                _ => false,
            };
            it.span.end > now && it.check(None, now).stranded.is_some()
                || unasked && is_unasked && story.places_since_holder().iter().any(|at| at.span.end > now)
        };
        let wanted = &Wanted { partial, cancelled: unasked, ..Wanted::default() };
        // An appointment may start a day before its page, and its facility's date may be another day behind.
        self.list(snapshot, None, &around(&days, 2), wanted, is_upset).await
    }

    pub(crate) async fn list(
        &self,
        snapshot: &Snapshot,
        at: Option<&Title>,
        days: &BTreeSet<Date>,
        wanted: &Wanted,
        is_wanted: impl Fn(&Story) -> bool,
    ) -> Result<Appointments, Error> {
        let has_cancelled = wanted.has_cancelled();
        let list = async {
            let Near { claims: near, old, gifts } =
                &self.claims_near(snapshot, at, days, has_cancelled).await?;
            let read = |some: BTreeSet<Label>| {
                let mut near =
                    ByFacility::from_iter(some.into_iter().map(|it| (it.clone(), near[&it].clone())));
                let gifts =
                    gifts.iter().filter(|(at, _)| near.contains_key(at)).map(|(_, rest)| rest.clone());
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
            let (stories, unread) = read_each(facilities, wanted.partial, read).await?;
            let stories = stories.into_iter().filter(|story| is_wanted(story));
            let mut found = Vec::from_iter(stories.map(|story| story.newest()));
            // A gift may have the id of an appointment at another facility.
            let is_here = |it: &Placed| at.is_none_or(|title| title.id == *it.site.id());
            found.retain(|it| is_here(it) && days.contains(&it.day()));
            let day = days.first().map(Date::to_string).unwrap_or_default();
            Ok(Appointments { unread, day, ..self.choose(snapshot, wanted, found, false).await? })
        };
        self.client().bulk_read(Box::pin(list)).await
    }

    /// The newest revisions `found`, opened and in order.
    pub(crate) async fn listing(
        &self,
        snapshot: &Snapshot,
        mut found: Vec<Placed>,
        day: Option<&Date>,
        names_holders: bool,
    ) -> Result<Appointments, Error> {
        found.sort_by_cached_key(|it| (it.span.start, it.site.id().label(), it.door.label()));
        let (height, day) = (header_of(snapshot).height, day.map(Date::to_string).unwrap_or_default());
        let (now, mut appointments, mut changed) = (self.now(), Vec::new(), BTreeMap::new());
        for (placed, load) in self.open_all(found, height).await? {
            let holder = if names_holders { Some(self.name_of(placed.holder).await?) } else { None };
            if placed.moment != Moment::default() {
                changed.insert((holder.clone(), placed.id.to_string()), placed.moment.time);
            }
            appointments.push(holder.into_iter().fold(placed.check(load, now), Appointment::into_visit_of));
        }
        Ok(Appointments {
            height: height.0,
            day,
            changed,
            appointments,
            unread: Vec::new(),
            next: None,
            indexed: false,
        })
    }

    /// The facilities of the records and of the gifts have an entry among the claims too. No facility is read.
    async fn claims_near(
        &self,
        snapshot: &Snapshot,
        at: Option<&Title>,
        days: &BTreeSet<Date>,
        has_cancelled: bool,
    ) -> Result<Near, Error> {
        let (copies, pages) = (Copies(self.broker_id()), around(days, 1).into_iter().map(page_of));
        let pages = Vec::from_iter(BTreeSet::from_iter(pages));
        let mut ranges: Vec<_> = match at {
            Some(title) => {
                pages.iter().map(|page| in_brief(copies.at(&title.resource, *page)[0].clone())).collect()
            }
            None => {
                let runs = pages.chunk_by(|page: &Page, next| page.day() + 1 == next.day());
                runs.map(|run| in_brief(copies.own(run[0]..=run[run.len() - 1]))).collect()
            }
        };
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
