//! A search by the index.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use client::Snapshot;
use memchr::memmem::Finder;
use parking_lot::Mutex;
use proofs::claims::Label;

use super::keeping::{PROMPT_BLOCKS, Seen, blocking};
use super::store::{Damaged, Entry, Reading, Store, Summary, Unparsed};
use super::{BEHIND_BLOCKS_MAX, Known};
use crate::fetch::survey::header_of;
use crate::model::keys;
use crate::model::name::{Id, Name};
use crate::ops::wanted::{Rank, Wanted, searched};
use crate::replay::story::Story;
use crate::{Appointments, Error, Freight};

/// An index with more appointments than this to read again is incomplete.
const STALE_MAX: usize = 4096;

/// The entries that a search has yet to look through.
struct Scan {
    store: Arc<Store>,
    reading: Reading,
    wanted: Wanted,
    from: Option<Rank>,
}

impl Scan {
    /// The next entries that may be wanted. At least `count` of them lie within the wanted days by any clocks, unless the scan ends.
    fn next(&mut self, count: usize) -> Result<Vec<Entry>, Damaged> {
        let Some(from) = self.from else { return Ok(Vec::new()) };
        let (wanted, [possible, certain]) = (&self.wanted, self.wanted.starts());
        let (load, facility) =
            (wanted.load.as_deref().map(searched), wanted.facility.as_ref().map(Name::folded));
        let texts = Vec::from_iter([&load, &wanted.text].into_iter().flatten().map(Finder::new));
        let facility = facility.map(Finder::new);
        let has_words = |words: &String| {
            load.as_ref().is_none_or(|load| words.starts_with(load))
                && texts.iter().all(|text| text.find(words.as_bytes()).is_some())
        };
        let may_be_wanted = |it: &Entry| {
            from <= it.rank
                && wanted.after.is_none_or(|after| after < it.rank)
                && possible.contains(&it.rank.start())
                && wanted.admits_state(it.state, it.is_listed)
                && wanted.admits_facility(&it.facility)
                && it.words.as_ref().is_none_or(has_words)
        };
        let (mut found, mut sure) = (Vec::new(), 0);
        let look = |summary: &Summary, block: Unparsed| {
            if summary.states.iter().any(|(state, is_listed)| wanted.admits_state(*state, *is_listed))
                && facility.as_ref().is_none_or(|label| block.contains(label))
                && (summary.lacks_words || texts.iter().all(|text| block.contains(text)))
            {
                for entry in block.parse()?.into_iter().filter(may_be_wanted) {
                    sure += usize::from(certain.contains(&entry.rank.start()));
                    found.push(Entry { words: None, ..entry });
                }
            }
            Ok(if sure < count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        };
        self.from = self.store.scan(&self.reading, from, look, Rank::first_at(possible.end))?;
        Ok(found)
    }
}

/// Leaves those of `entries` that start within the wanted days by their facilities' present clocks.
async fn keep_on_days(
    freight: &Freight,
    snapshot: &Snapshot,
    wanted: &Wanted,
    entries: &mut Vec<Entry>,
) -> Result<(), Error> {
    let [_, certain] = wanted.starts();
    let doubtful = entries.iter().filter(|it| !certain.contains(&it.rank.start())).map(|it| &it.facility);
    let ids = Vec::from_iter(BTreeSet::from_iter(doubtful).into_iter().filter_map(Name::of_label));
    let titles = Vec::from_iter(freight.titles(snapshot, &ids, None).await?.into_iter().flatten());
    let mut zones = BTreeMap::new();
    for site in freight.sites(snapshot, &titles).await? {
        zones.extend(site.published.as_ref().map(|it| (site.id().label(), it.schedule.zone.clone())));
    }
    entries.retain(|it| {
        zones.get(&it.facility).is_none_or(|zone| wanted.admits_day(it.rank.start().wall_clock(zone).date()))
    });
    Ok(())
}

/// There is no answer if the index is incomplete.
pub async fn search(
    freight: &Freight,
    state: &Mutex<Option<Known>>,
    wanted: &Wanted,
) -> Result<Option<Appointments>, Error> {
    let damaged = |Damaged(why)| state.lock().iter_mut().for_each(|known| known.damage = Some(why.clone()));
    let (store, reading, progress, stale) = {
        let state = state.lock();
        let is_usable = |it: &&Known| it.damage.is_none() && !it.is_blocked && it.stale.count() <= STALE_MAX;
        let Some(Known { store, progress, stale, .. }) = state.as_ref().filter(is_usable) else {
            return Ok(None);
        };
        (store.clone(), store.read(), progress.clone(), stale.clone())
    };
    let (Some(indexed), Ok(reading)) = (progress.height, reading.map_err(damaged)) else { return Ok(None) };

    // Freshness is proved first, and only then is the height raised to that of the newest entry.
    let any_key = &[keys::seal_to(freight.broker_name())];
    let mut snapshot = freight.snapshot().await?;
    snapshot.rows(any_key).await?;
    if header_of(&snapshot).height < progress.newest {
        snapshot = freight.at_least(progress.newest).snapshot().await?;
        snapshot.rows(any_key).await?;
    }
    let (snapshot, header) = (&snapshot, header_of(&snapshot));
    let is_young =
        header.height.since(freight.client().genesis().federation().settings.origin) < PROMPT_BLOCKS;
    if is_young || header.height.since(indexed) > BEHIND_BLOCKS_MAX {
        return Ok(None);
    }
    let read = async {
        let mut seen = Seen::new(progress.owners);
        seen.follow(freight, [indexed, header.height], true).await?;
        // A later row is of a claim that the snapshot has, or else of none that matters.
        let mut outdated = freight.ids_touched(snapshot, seen.touched).await?;
        outdated.merge(stale);
        // An owner can write rows about the id of an appointment at another facility.
        let mut unsure =
            BTreeSet::from_iter(outdated.iter().map(|((_, facility), id)| (id, facility.clone())));
        let lapsed = progress.unsettled.into_iter().filter(|(_, (from, _))| *from <= header.time);
        unsure.extend(lapsed.map(|(tag, (_, facility))| (Id::of_tag(tag), facility)));
        unsure.retain(|(_, facility)| wanted.admits_facility(facility));

        let from = Rank::first_at(wanted.starts()[0].start).max(wanted.after.unwrap_or_default());
        let scan = Scan { store, reading, wanted: wanted.clone(), from: Some(from) };
        match propose(freight, snapshot, scan, unsure).await? {
            Ok(found) => Ok(Some(Appointments { indexed: true, ..found })),
            Err(damage) => {
                damaged(damage);
                Ok(None)
            }
        }
    };
    freight.client().bulk_read(Box::pin(read)).await
}

/// Reads the appointments whose entries are `unsure`, and then those that `scan` proposes, until a page is full.
async fn propose(
    freight: &Freight,
    snapshot: &Snapshot,
    mut scan: Scan,
    mut unsure: BTreeSet<(Id, Label)>,
) -> Result<Result<Appointments, Damaged>, Error> {
    let wanted = &scan.wanted.clone();
    // One more than a page shows whether there is a next.
    let mut count = wanted.limit.map_or(usize::MAX, |limit| limit + 1);
    let (mut waiting, mut found, mut unread) = (VecDeque::new(), BTreeMap::new(), BTreeSet::new());
    loop {
        if waiting.is_empty() {
            let mut entries;
            (entries, scan) = match blocking(move || Ok((scan.next(count)?, scan))).await {
                Ok(scanned) => scanned,
                Err(damage) => return Ok(Err(damage)),
            };
            match keep_on_days(freight, snapshot, wanted, &mut entries).await {
                // The facility is named once its appointments cannot be read.
                Ok(()) | Err(Error::Client(_)) => waiting = entries.into(),
                Err(trouble) => return Err(trouble),
            }
        }
        let mut ids = std::mem::take(&mut unsure);
        let proposed = waiting.drain(..count.min(waiting.len()));
        ids.extend(proposed.map(|it| (Id::of_tag(it.rank.1), it.facility)));
        let (stories, missing) = freight.stories_across(snapshot, &ids, wanted.partial).await?;
        found.extend(stories.iter().map(Story::newest).map(|it| (it.id, it)));
        unread.extend(missing);

        // Every wanted appointment before this rank has been read.
        let frontier = waiting.front().map(|it| it.rank).or(scan.from);
        let complete = found.values().filter(|it| frontier.is_none_or(|end| Rank::of(it) < end));
        let page = freight.choose(snapshot, wanted, complete.cloned().collect(), false).await?;
        if page.next.is_some() || frontier.is_none() {
            return Ok(Ok(Appointments { unread: unread.into_iter().collect(), ..page }));
        }
        count = count.saturating_mul(2);
    }
}
