//! A search by the index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use client::Snapshot;
use futures::future::BoxFuture;
use memchr::memmem::Finder;
use parking_lot::Mutex;
use proofs::claims::Label;

use super::keeping::{PROMPT_BLOCKS, Seen, blocking};
use super::store::{Damaged, Entry, Reading, Store, Summary, Unparsed};
use super::{BEHIND_BLOCKS_MAX, Known};
use crate::fetch::survey::header_of;
use crate::model::keys;
use crate::model::name::{Id, Name};
use crate::ops::listing::{Listing, Part, Query, Source};
use crate::ops::search::Walk;
use crate::ops::wanted::{OPENED_AT_ONCE, Rank, Wanted};
use crate::replay::story::Placed;
use crate::{Error, Freight};

/// An index with more appointments than this to read again is incomplete.
const STALE_MAX: usize = 4096;

/// The entries that a search has yet to look through.
#[derive(Clone)]
struct Scan {
    store: Arc<Store>,
    reading: Arc<Reading>,
    wanted: Wanted,
    from: Option<Rank>,
}

impl Scan {
    /// The next entries that may be wanted. At least `count` of them lie within the wanted days by any clocks, unless the scan ends.
    fn next(&mut self, count: usize) -> Result<Vec<Entry>, Damaged> {
        let Some(from) = self.from else { return Ok(Vec::new()) };
        let (wanted, [possible, certain]) = (&self.wanted, self.wanted.starts());
        let facility = wanted.facility.as_ref().map(Name::folded);
        let (facility, sought) =
            (facility.map(Finder::new), [&wanted.load, &wanted.text].into_iter().flatten());
        let forms = Vec::from_iter(sought.clone().map(|it| Vec::from_iter(it.0.iter().map(Finder::new))));
        let has_words = |words: &String| sought.clone().all(|it| it.is_in(words));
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
                && (summary.lacks_words || forms.iter().all(|any| any.iter().any(|it| block.contains(it))))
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

type State = Arc<Mutex<Option<Known>>>;

fn note_damage(state: &State, Damaged(why): Damaged) {
    state.lock().iter_mut().for_each(|known| known.damage = Some(why.clone()));
}

/// There is none if the index is incomplete.
pub async fn listing(freight: &Freight, state: &State, wanted: Wanted) -> Result<Option<Listing>, Error> {
    let (store, reading, progress, stale) = {
        let state = state.lock();
        let is_usable = |it: &&Known| it.damage.is_none() && !it.is_blocked && it.stale.count() <= STALE_MAX;
        let Some(Known { store, progress, stale, .. }) = state.as_ref().filter(is_usable) else {
            return Ok(None);
        };
        (store.clone(), store.read(), progress.clone(), stale.clone())
    };
    let reading = reading.map_err(|damage| note_damage(state, damage));
    let (Some(indexed), Ok(reading)) = (progress.height, reading) else { return Ok(None) };

    // Freshness is proved first, and only then is the height raised to that of the newest entry.
    let any_key = &[keys::seal_to(freight.broker_name())];
    let mut snapshot = freight.snapshot().await?;
    snapshot.rows(any_key).await?;
    if header_of(&snapshot).height < progress.newest {
        snapshot = freight.at_least(progress.newest).snapshot().await?;
        snapshot.rows(any_key).await?;
    }
    let header = header_of(&snapshot);
    let is_young =
        header.height.since(freight.client().genesis().federation().settings.origin) < PROMPT_BLOCKS;
    if is_young || header.height.since(indexed) > BEHIND_BLOCKS_MAX {
        return Ok(None);
    }
    let mut seen = Seen::new(progress.owners);
    if client::in_passing(seen.follow(freight, [indexed, header.height], true)).await? < header.height {
        return Ok(None);
    }
    // A later row is of a claim that the snapshot has, or else of none that matters.
    let touched = freight.client().bulk_read(Box::pin(freight.ids_touched(&snapshot, seen.touched)));
    let mut outdated = client::in_passing(touched).await?;
    outdated.merge(stale);
    // An owner can write rows about the id of an appointment at another facility.
    let mut unsure = BTreeSet::from_iter(outdated.iter().map(|((_, facility), id)| (id, facility.clone())));
    let lapsed = progress.unsettled.into_iter().filter(|(_, (from, _))| *from <= header.time);
    unsure.extend(lapsed.map(|(tag, (_, facility))| (Id::of_tag(tag), facility)));
    unsure.retain(|(_, facility)| wanted.admits_facility(facility));

    let from = Rank::first_at(wanted.starts()[0].start).max(wanted.after.unwrap_or_default());
    let proposals = Proposals {
        state: state.clone(),
        scan: Scan { store, reading: reading.into(), wanted: wanted.clone(), from: Some(from) },
        waiting: Vec::new(),
        unsure: unsure.iter().map(|(id, _)| (*id, false)).collect(),
        unread: unsure.into_iter().collect(),
        ahead: Vec::new(),
        given: from,
        // One more than a page shows whether there is a next.
        count: wanted.limit.map_or(OPENED_AT_ONCE, |limit| limit + 1),
        walk: None,
    };
    Ok(Some(Query { freight: freight.clone(), snapshot, wanted, names_holders: false }.listing(proposals)))
}

/// Reads the appointments whose entries are unsure, and then those that a scan proposes.
struct Proposals {
    state: State,
    scan: Scan,
    /// What the scan has proposed, and is yet to be read.
    waiting: Vec<Entry>,
    /// Whether each has been found. The scan may propose it too.
    unsure: BTreeMap<Id, bool>,
    /// Those of them that are yet to be read.
    unread: Vec<(Id, Label)>,
    /// What has been found out of its turn.
    ahead: Vec<Placed>,
    /// Every wanted appointment before this rank has been given.
    given: Rank,
    /// How many to read next.
    count: usize,
    /// Goes on from there, once the index has turned out to be damaged.
    walk: Option<Walk>,
}

impl Source for Proposals {
    fn read<'a>(&'a mut self, query: &'a Query) -> BoxFuture<'a, Result<Part, Error>> {
        Box::pin(async move {
            if self.walk.is_none() && self.waiting.is_empty() {
                self.propose(query).await?;
            }
            if let Some(walk) = &mut self.walk {
                let mut part = walk.read(query).await?;
                part.found.retain(|it| self.given <= Rank::of(it));
                return Ok(part);
            }
            // The last of the unsure are read with the first proposals, which saves their round trips.
            let kept = self.unread.len().saturating_sub(OPENED_AT_ONCE);
            let count = if kept > 0 { 0 } else { self.count.min(self.waiting.len()) };
            let proposed =
                self.waiting[..count].iter().map(|it| (Id::of_tag(it.rank.1), it.facility.clone()));
            let ids = proposed.chain(self.unread[kept..].iter().cloned()).collect();
            let mut read = Part::default();
            query.read_own(&ids, &mut read).await?;
            read.found
                .retain(|it| self.unsure.get_mut(&it.id).is_none_or(|was| !std::mem::replace(was, true)));
            self.ahead.extend(read.found);
            self.unread.truncate(kept);
            let unread = read.unread;
            if kept > 0 {
                return Ok(Part { unread, is_indexed: true, ..Part::default() });
            }
            self.waiting.drain(..count);
            self.count = self.count.max(OPENED_AT_ONCE.min(2 * self.count));

            let frontier = self.waiting.first().map(|it| it.rank).or(self.scan.from);
            // Those that start together are listed by facility and door, and so must be in one piece.
            let whole =
                |rank: Rank| if query.wanted.limit.is_some() { rank } else { Rank::first_at(rank.start()) };
            let frontier = frontier.map(whole);
            let found = self.ahead.extract_if(.., |it| frontier.is_none_or(|end| Rank::of(it) < end));
            let found = found.collect();
            self.given = frontier.unwrap_or_default().max(self.given);
            Ok(Part { found, unread, is_last: frontier.is_none(), is_indexed: true })
        })
    }
}

impl Proposals {
    async fn propose(&mut self, Query { freight, snapshot, wanted, .. }: &Query) -> Result<(), Error> {
        let (mut scan, count) = (self.scan.clone(), self.count);
        match blocking(move || Ok((scan.next(count)?, scan))).await {
            Ok((mut entries, scan)) => match keep_on_days(freight, snapshot, wanted, &mut entries).await {
                // The facility is named once its appointments cannot be read.
                Ok(()) | Err(Error::Client(_)) => (self.waiting, self.scan) = (entries, scan),
                Err(trouble) => return Err(trouble),
            },
            Err(damage) => {
                note_damage(&self.state, damage);
                let [_, last] = wanted.pages();
                self.walk = Some(Walk::new([self.given.start().page().min(last), last]));
            }
        }
        Ok(())
    }
}
