//! Finding a load's appointments at a facility, on any day that is still to come.
//!
//! A request brings the handle's [index of that facility](crate::state::loads) up to date, which reads only the broker's new rows
//! there. All of a batch's rows for a load share what is found, until another request takes that load's [lock](crate::rules::lock).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use client::At;
use futures::future::try_join3;
use proofs::claims::{Copies, Entry, KeyRange, Page, Resource};
use proofs::{Height, PeerKey};

use crate::fetch::copies::unsieved;
use crate::fetch::stories::Records;
use crate::fetch::survey::header_of;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::time::DAY_MINUTES;
use crate::replay::story::Opened;
use crate::rules::attempt::{LoadAt, OtherDoors, Taker};
use crate::state::known::Upcoming;
use crate::state::loads::LoadIndex;
use crate::{Error, Freight};

/// Loads may be large, and each part must be read before its snapshot is too old.
const OPENED_AT_ONCE: usize = 512;
/// So many days are asked for in a listing's first proof, and then twice as many each time, up to the most that fit.
const DAYS_AT_ONCE: std::ops::RangeInclusive<u32> = 32..=256;

impl Freight {
    /// What `search` finds for a load whose lock has this `taker`. That lock was named by the sealing key `key`, and read at `height`.
    /// The first transaction to ask must have read all that was confirmed before the request began.
    pub(crate) async fn other_doors(
        &self,
        search: &Upcoming,
        load: &LoadAt,
        taker: &Taker,
        (key, height): (PeerKey, Height),
    ) -> Result<Arc<OtherDoors>, Error> {
        let kept = search.found.lock().entry(load.clone()).or_default().clone();
        let kept = &mut *kept.lock().await;
        let is_current = |(its_key, height, _): &&(_, _, _)| {
            *its_key == key && (taker.is(&search.name) || taker.last <= *height)
        };
        if let Some((.., found)) = kept.as_ref().filter(is_current) {
            return Ok(found.clone());
        }
        search.began.lock().take_if(|(its_key, _)| *its_key != key);
        let height = taker.last.max(search.began.lock().get_or_insert((key, height)).1);
        let (ids, mut ends) = (Vec::from_iter(self.carriers(load, height).await?.1), Vec::new());
        if !ids.is_empty() {
            ends = self.at_least(height).ends_of(&ids, Records::Read).await?;
            // An owner can give a claim that has the id of an appointment elsewhere.
            ends.retain(|[_, (newest, _)]| newest.state.holds_door() && *newest.site.resource() == load.0);
        }
        let found = Arc::new(OtherDoors { search: search.name, ends, in_the_way: OnceLock::new() });
        Ok(kept.insert((key, height, found)).2.clone())
    }

    /// The appointments that may carry a load, or were booked with it, as of `height` or later. Also the first page that is covered.
    pub(crate) async fn carriers(
        &self,
        (resource, load): &LoadAt,
        height: Height,
    ) -> Result<(Page, BTreeSet<Id>), Error> {
        let indexes = &self.known().load_indexes;
        let shared = indexes.get(resource).unwrap_or_else(|| indexes.weigh(resource.clone(), |_| 1));
        // Requests that come together wait here, and then find the work done.
        let index = &mut *shared.lock().await;
        let first = match index.covers.filter(|(covered, _)| height <= *covered) {
            Some((_, first)) => first,
            None => {
                let (freight, yesterday) = (self.at_least(height), self.now().minus(DAY_MINUTES).page());
                Box::pin(freight.extend_index(index, resource, yesterday)).await?;
                indexes.weigh(resource.clone(), |_| 1 + index.claims());
                Box::pin(freight.open_unread(index)).await?;
                index.covers.insert((height, yesterday)).1
            }
        };
        Ok((first, index.carrying(load)))
    }

    /// The first and the newest revision of each of `ids` that has not ended, opened.
    async fn ends_of(&self, ids: &[Id], records: Records) -> Result<Vec<[Opened; 2]>, Error> {
        let snapshot = &self.snapshot().await?;
        let stories = self.stories_by(snapshot, ids, records).await?;
        let live =
            stories.iter().map(|story| (story, story.newest())).filter(|(_, it)| !it.claims.is_empty());
        let revisions = Vec::from_iter(live.flat_map(|(story, newest)| [story.revision(0), newest]));
        let mut opened = self.open_all(revisions, header_of(snapshot).height).await?.into_iter();
        Ok(std::iter::from_fn(|| Some([opened.next()?, opened.next()?])).collect())
    }

    /// Gives `index` the broker's new rows at `resource` from `yesterday` on.
    async fn extend_index(
        &self,
        index: &mut LoadIndex,
        resource: &Resource,
        yesterday: Page,
    ) -> Result<(), Error> {
        if !index.is_seeded {
            self.old_bookings(resource).await?.iter().for_each(|(page, id)| index.add(*page, *id));
            index.is_seeded = true;
        }
        let own = Copies(self.broker_id());
        index.forget_before(yesterday);
        // Copies lie by day and then by facility, so each day is a range. The days on which either the broker or the facility has
        // nothing are passed over, so neither the broker's other facilities nor a rival at this one can make the listing long.
        let (mut next, mut days) = (Some(yesterday), *DAYS_AT_ONCE.start());
        while let Some(first) = next {
            let (pages, later) = (
                Vec::from_iter(first.through(Page::LAST).take(days as usize)),
                Page::new(first.day() + days),
            );
            let unseen = |page: &Page| {
                let [all, _] = own.at(resource, *page);
                unsieved(KeyRange { after: index.last(*page).unwrap_or(&all.after).clone(), ..all })
            };
            let ranges = Vec::from_iter(pages.iter().map(unseen));
            let (copies, by_broker, by_facility) = try_join3(
                async { Ok(self.snapshot().await?.scan(&ranges).await?) },
                self.first_page_in(later.map(|later| own.own(later..=Page::LAST))),
                self.first_page_in(later.map(|later| resource.pages(later..=Page::LAST))),
            )
            .await?;
            pages.iter().zip(copies).for_each(|(page, copies)| index.extend(*page, &copies));
            next = by_broker.zip(by_facility).map(|(one, other)| one.max(other));
            days = (2 * days).min(*DAYS_AT_ONCE.end());
        }
        Ok(())
    }

    /// The page of the first row in `range`.
    async fn first_page_in(&self, range: Option<KeyRange>) -> Result<Option<Page>, Error> {
        let Some(range) = range else { return Ok(None) };
        let first =
            self.client().page(&range.folder, Some(&range.after), At::AtLeast(self.floor()), 1).await?;
        let row = first.rows.first().filter(|row| range.contains(&row.key));
        Ok(row
            .and_then(|row| Entry::parse(row).or_else(|| Entry::parse_copy(row)))
            .map(|(_, entry)| entry.page))
    }

    /// Files each unread appointment under its first load and its present one. One that has ended carries none.
    async fn open_unread(&self, index: &mut LoadIndex) -> Result<(), Error> {
        for some in Vec::from_iter(index.unread()).chunks(OPENED_AT_ONCE) {
            let since = some.iter().map(|it| it.since).max().unwrap_or_default();
            let (ids, mut loads) =
                (Vec::from_iter(BTreeSet::from_iter(some.iter().map(|it| it.id))), BTreeMap::new());
            for [(first, its_first), (_, present)] in
                self.at_least(since).ends_of(&ids, Records::KeptIfAny).await?
            {
                let both = its_first.iter().chain(&present).flat_map(Load::fingerprints);
                loads.insert(first.id, present.is_some().then(|| both.collect()));
            }
            // A load that this program cannot open yet stays unread.
            for unread in some {
                loads
                    .get(&unread.id)
                    .unwrap_or(&Some(BTreeSet::new()))
                    .iter()
                    .for_each(|it| index.file(*unread, it));
            }
        }
        Ok(())
    }
}
