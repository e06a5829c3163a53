//! Which of one broker's claims `evict-all` ends, and how those are split into transactions.
//!
//! One row sweeps a whole page. A page that also has a visit which is over or marked gets a release for each other claim
//! instead, unless readers would not count that many. Only a modified client leaves so little room. A page where the
//! broker holds nothing is swept too if it is littered, since readers then skip those rows.

use std::collections::{BTreeMap, BTreeSet};

use proofs::BrokerId;
use proofs::claims::{
    AMENDMENTS_MAX, Against, Amendment, Change, Claim, Claims, Edit, Entry, GUARDS_MAX, Guard, Page, Party,
    Resource, Tag, Target,
};
use proofs::codec::encoded_len;

use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::replay::stretch::are_scattered;
use crate::replay::survey::Survey;
use crate::replay::timeline::made;
use crate::rules::room::{list, party_of};
use crate::{Error, State};

/// The rest of a transaction's room is for its rulings, and for appointments that reach into the next page.
const AT_ONCE: usize = AMENDMENTS_MAX / 2;
/// A transaction has time to read about this many rows.
const ROWS_REREAD_MAX: usize = 20_000;
/// A broker has littered a page if it has signed more bytes there than this.
const LITTER_BYTES_MIN: usize = 32 << 10;

/// One broker's appointments at a facility that are neither over nor marked.
pub struct Hoard {
    pub resource: Resource,
    pub holder: BrokerId,
    /// How many there are, with any that cannot be evicted.
    pub appointments: usize,
    pages: BTreeMap<Page, Doomed>,
    /// When each of them is over.
    ends: BTreeMap<Tag, Minute>,
}

/// What is to be evicted in one page.
struct Doomed {
    /// Those of one appointment are next to each other.
    claims: Vec<(Target, Tag)>,
    is_swept: bool,
    is_littered: bool,
    /// How many releases readers will still count.
    room: usize,
    /// How many rows the page has, of any broker.
    rows: usize,
}

/// One transaction's changes.
#[derive(Default)]
pub struct EvictionStep {
    /// For each page, the claim that gets the ruling too.
    changes: BTreeMap<Page, (Option<Target>, Vec<Change>)>,
    /// The first page that may have more to evict.
    pub next: Option<Page>,
    /// When the first appointment that it releases is over. A sweep spares those by itself.
    deadline: Option<Minute>,
}

/// `page` and its neighbours, where the mark of an appointment across midnight may be.
pub fn around(page: Page) -> impl Iterator<Item = Page> {
    (page.day().saturating_sub(1)..=page.day() + 1).filter_map(Page::new)
}

impl Hoard {
    pub fn new(survey: &Survey, holder: BrokerId, now: Minute) -> Self {
        let (resource, mut appointments) = (survey.site.resource().clone(), BTreeMap::<_, Vec<Claim>>::new());
        for claim in survey.views.iter().flat_map(|view| view.live()).filter(|claim| claim.holder == holder) {
            appointments.entry(claim.tag).or_default().push(claim.clone());
        }
        let is_to_come = |claim: &Claim| claim.live.iter().any(|area| Span::of_claim(area.span).end > now);
        appointments.retain(|_, claims| claims.iter().any(is_to_come));
        // A modified client can put any claims under a marked id. A mark spares only what the owner was shown,
        // or what an honest change has made of that.
        let mut spared = BTreeSet::new();
        let all = survey.views.iter().flat_map(|view| view.claims());
        let amended = appointments.values().flatten().filter(|it| !it.amendments.is_empty());
        let amended = BTreeSet::from_iter(amended.map(|it| it.tag));
        for ((_, tag), judged) in
            survey.judge_each(all.filter(|it| it.holder == holder && amended.contains(&it.tag)))
        {
            let claims =
                appointments[&tag].iter().filter(|it| it.origin.is_none() || judged.counts(it.target));
            let Some((mark, at)) = judged.mark_of(claims.clone(), resource.owner) else { continue };
            // The holder may extend a visit that has arrived.
            let minutes = claims.clone().flat_map(|it| &it.live).map(|it| Span::of_claim(it.span).minutes());
            let is_extended = mark == State::Arrived
                && claims.clone().any(|it| made(it) <= at)
                && !are_scattered(claims.clone())
                && minutes.sum::<u32>() <= DAY_MINUTES;
            let earlier = claims.filter(|claim| is_extended || made(claim) <= at);
            let is_whole = !are_scattered(earlier.clone());
            let is_marked = |claim: &Claim| {
                judged.mark_of([claim].into_iter(), resource.owner).is_some() && claim.area.lanes.len() == 1
            };
            spared.extend(earlier.filter(|claim| is_whole || is_marked(claim)).map(|claim| claim.target));
        }
        let is_doomed =
            |claim: &&Claim| appointments.contains_key(&claim.tag) && !spared.contains(&claim.target);
        let party = party_of(resource.owner, holder);
        let (mut pages, mut tags) = (BTreeMap::new(), BTreeSet::new());
        for (sheet, view) in survey.sheets.iter().zip(&survey.views) {
            let own = view.live().filter(|claim| claim.holder == holder);
            tags.extend(own.clone().filter(is_doomed).map(|claim| claim.tag));
            let claims =
                own.clone().filter(is_doomed).filter(|claim| !claim.is_inherited || party == Party::Holder);
            let mut claims = Vec::from_iter(claims.map(|claim| (claim.target, claim.tag)));
            claims.sort_by_key(|(_, tag)| appointments[tag][0].target);
            // A sweep also hides the late cancellations of a day that has begun, so only a flood is swept there.
            let is_flooded = claims.len() > AMENDMENTS_MAX || !sheet.has_room(holder, party);
            let (room, rows) = (sheet.rows_left(holder, party), sheet.counted().len());
            let is_all_doomed = own.clone().all(|claim| is_doomed(&claim) && !claim.is_inherited)
                && (is_flooded || view.page() > now.page());
            let is_swept =
                view.can_be_swept(survey.header.protocol) && (is_all_doomed || claims.len() > room);
            let swept = sheet.evicted(holder);
            let is_its =
                |it: &&Entry| it.holder == holder && it.party() == Party::Holder && Some(it.position) > swept;
            let bytes: usize = sheet.counted().iter().filter(is_its).map(|it| encoded_len(&it.fact)).sum();
            let is_littered = bytes > LITTER_BYTES_MIN;
            pages.insert(view.page(), Doomed { claims, is_swept, is_littered, room, rows });
        }
        let end = |tag: &Tag| {
            appointments[tag].iter().flat_map(|it| &it.live).map(|it| Span::of_claim(it.span).end).max()
        };
        let ends = tags.iter().filter_map(|tag| Some((*tag, end(tag)?))).collect();
        Self { resource, holder, appointments: tags.len(), pages, ends }
    }

    /// The first page that a transaction which begins at `from` has no time to read.
    pub fn horizon(&self, from: Page) -> Option<Page> {
        let mut rows = 0;
        self.pages.range(from..).find_map(|(page, doomed)| {
            rows += doomed.rows;
            (*page > from && rows > ROWS_REREAD_MAX).then_some(*page)
        })
    }

    /// As much as fits in one transaction, from the page `from` on and before any `horizon`.
    pub fn batch(&self, from: Page, horizon: Option<Page>) -> EvictionStep {
        let mut batch = EvictionStep { next: horizon, ..EvictionStep::default() };
        let (mut rows, mut guarded, mut begun) = (0, BTreeSet::new(), BTreeSet::new());
        let has_work = |it: &Doomed| !it.claims.is_empty() || it.is_swept && it.is_littered;
        for (page, doomed) in self.pages.range(from..).filter(|(_, doomed)| has_work(doomed)) {
            let mut claims = doomed.claims.clone();
            guarded.extend(around(*page));
            let is_full = rows >= AT_ONCE
                || guarded.len() + around(*page).count() > GUARDS_MAX
                || horizon.is_some_and(|horizon| *page >= horizon);
            let mut has_more = is_full;
            let changes = if doomed.is_swept && !is_full {
                vec![Change::Evict]
            } else {
                // An appointment across midnight goes whole, or it could be marked between its halves.
                claims.sort_by_key(|(_, tag)| !begun.contains(tag));
                claims.truncate(doomed.room);
                let halves = claims.partition_point(|(_, tag)| begun.contains(tag));
                let fit = halves.max(if is_full { 0 } else { AT_ONCE - rows });
                // So does one that a move has extended, or its record would keep only the extension.
                let last = fit.checked_sub(1).and_then(|last| claims.get(last)).map(|(_, tag)| *tag);
                let fit = fit + claims.iter().skip(fit).take_while(|(_, tag)| Some(*tag) == last).count();
                let fit = fit.min(AMENDMENTS_MAX.saturating_sub(rows + 1));
                has_more |= claims.len() > fit;
                claims.truncate(fit);
                batch.deadline = claims.iter().map(|(_, tag)| self.ends[tag]).chain(batch.deadline).min();
                claims.iter().map(|(target, _)| Change::Of(*target, Edit::Release(None))).collect()
            };
            if !changes.is_empty() {
                rows += changes.len() + 1;
                batch.changes.insert(*page, (claims.first().map(|(ruled, _)| *ruled), changes));
            }
            begun.extend(claims.iter().map(|(_, tag)| *tag));
            batch.next = batch.next.into_iter().chain(has_more.then_some(*page)).min();
            if is_full {
                break;
            }
        }
        batch
    }

    /// The transaction of `batch`, unless that is empty. It conflicts with what it is `against`, in every page that bears on it.
    pub fn claims(
        &self,
        batch: EvictionStep,
        ruling: &Edit,
        against: Against,
    ) -> Result<Option<Claims>, Error> {
        let (resource, holder, deadline) = (&self.resource, self.holder, batch.deadline.map(Minute::time));
        let guarded = BTreeSet::from_iter(batch.changes.keys().copied().flat_map(around));
        let guards =
            list(guarded.into_iter().map(|page| Guard { resource: resource.clone(), page, against }))?;
        let amendments = list(batch.changes.into_iter().flat_map(|(page, (ruled, changes))| {
            let amend = move |change| Amendment {
                resource: resource.clone(),
                page,
                holder,
                change,
                is_guarded: false,
            };
            changes.into_iter().chain(ruled.map(|ruled| Change::Of(ruled, ruling.clone()))).map(amend)
        }))?;
        Ok((!amendments.is_empty()).then(|| Claims { amendments, guards, deadline, ..Claims::default() }))
    }
}
