//! From surveyed pages and their holders' own rows to the stories of some appointments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::claims::{Area, Claim, Entry, Lane, Old, Page, PageRows, Position, Tag, Target, View};
use proofs::{BrokerId, Time};

use crate::State;
use crate::model::booked::Booked;
use crate::model::name::{Id, Name};
use crate::model::remark::Remark;
use crate::replay::by_tag::ByTag;
use crate::replay::frozen::Recorded;
use crate::replay::generation::Generation;
use crate::replay::moves;
use crate::replay::story::{Claimed, Story};
use crate::replay::stretch::page_of;
use crate::replay::survey::Survey;
use crate::replay::swept::settle;

/// What a broker's own rows say of one of its appointments.
#[derive(Clone)]
pub struct Filed {
    pub facility: Name,
    pub pages: BTreeSet<Page>,
    /// It has one of these two records.
    pub booked: Option<Booked>,
    pub old: Option<Recorded>,
}

/// An appointment's holder and id.
pub type Whose = (BrokerId, Id);

/// One holder's part of one page, with the claims that a survey leaves out: those that a bulk eviction has swept, and those that
/// version 1's records stand for.
pub struct Retold {
    /// By position, whether or not they count. A holder's copy follows the page's row.
    entries: Vec<Entry>,
    pub view: View,
    by_tag: ByTag,
}

impl Retold {
    /// `swept` are the holder's copies in the page of `sheet`, if that has a bulk eviction of the holder.
    pub fn new(sheet: &PageRows, holder: BrokerId, swept: Vec<Entry>, old: &[Old], time: Time) -> Self {
        let mut entries =
            Vec::from_iter(sheet.counted().iter().filter(|it| it.holder == holder).cloned().chain(swept));
        entries.sort_by_key(|entry| entry.position);
        let view = sheet.retold(entries.iter().cloned(), old.iter().cloned()).at(time);
        Self { by_tag: ByTag::of(&view), view, entries }
    }

    pub fn tagged(&self, tags: &BTreeSet<Tag>) -> Vec<&Claim> {
        self.by_tag.find(&self.view, tags)
    }
}

impl Filed {
    /// The claim that version 1's record stands for, whether or not its cells bear that out. The survey's
    /// sheets know whether it is inherited.
    pub fn old_claim(&self, holder: BrokerId, survey: &Survey) -> Option<Old> {
        let old = self.old.as_ref().filter(|old| old.record.state == State::Booked)?;
        let lane =
            survey.lane(&old.door).or_else(|| Lane::all().rfind(|lane| survey.door(*lane).is_none()))?;
        Some(Old {
            holder,
            tag: old.id.tag(),
            area: Area { span: old.span.in_claim()?, lanes: lane.into() },
            is_inherited: false,
        })
    }
}

/// Those of `entries`, which are in order, that the transaction at `position` wrote.
fn written_by(entries: &[Entry], position: Position) -> &[Entry] {
    let end = |row| entries.partition_point(|it| it.position < Position { row, ..position });
    &entries[end(0)..end(u16::MAX)]
}

/// The claims in `survey` of the appointments that are `filed` so. `retold` has each page where one of their holders needs that.
pub fn claims_of(
    survey: &Survey,
    filed: &BTreeMap<Whose, Filed>,
    retold: &BTreeMap<(Page, BrokerId), Arc<Retold>>,
) -> BTreeMap<Whose, Claimed> {
    let (mut all, tags) = (BTreeMap::<_, Claimed>::new(), &filed.keys().map(|(_, id)| id.tag()).collect());
    for (nth, sheet) in survey.sheets.iter().enumerate() {
        let page = sheet.page();
        let is_in_page = |claim: &Claim| {
            claim.time.is_some() && Some(claim.target) > sheet.evicted(claim.holder).map(Target::Claim)
        };
        let apart = retold.range((page, BrokerId(0))..=(page, BrokerId(u32::MAX)));
        let apart = apart.flat_map(|(_, it)| it.tagged(tags)).map(|claim| (claim, false));
        for (claim, is_surveyed) in
            apart.chain(survey.tagged(nth, tags).into_iter().map(|claim| (claim, true)))
        {
            let whose = (claim.holder, Id::of_tag(claim.tag));
            if !filed.contains_key(&whose) || is_in_page(claim) != is_surveyed {
                continue;
            }
            let entries = retold.get(&(page, claim.holder)).map_or(sheet.counted(), |it| &it.entries);
            let (mut claim, claimed) = (claim.clone(), all.entry(whose).or_default());
            // An eviction of many claims has one ruling for each page.
            let evicts = |it: &&Entry| {
                it.holder == whose.0
                    && matches!(Remark::in_entry(it), Some(Remark::Ruling(State::Evicted, _)))
            };
            if let Some(ruling) =
                claim.ending().and_then(|end| written_by(entries, end.position).iter().rfind(evicts))
                && let Err(index) = claim.amendments.binary_search_by_key(&ruling.position, |it| it.position)
            {
                claim.amendments.insert(index, ruling.clone());
            }
            if let Ok(made) = entries.binary_search_by_key(&claim.target, |it| Target::Claim(it.position))
                && let Some((_, hold, _)) = entries[made].fact.claim()
            {
                claimed.holds.extend(hold.map(|hold| (claim.target, hold)));
                claimed.protocols.insert(claim.target, entries[made].protocol);
            }
            claimed.claims.push(claim);
        }
    }
    let owner = survey.site.resource().owner;
    for (whose, claimed) in &mut all {
        claimed.links = moves::follow(&mut claimed.claims, &claimed.holds, &filed[whose].pages, owner);
        settle(&mut claimed.claims, owner, survey.expelled.contains(&whose.0));
    }
    all
}

/// The story of each appointment that is `filed` so and has `claims`. Every view of an appointment is one of its revisions.
pub fn stories(
    survey: &Arc<Survey>,
    filed: BTreeMap<Whose, Filed>,
    mut claims: BTreeMap<Whose, Claimed>,
    generation: &Generation,
) -> impl Iterator<Item = Story> {
    let waits = Arc::default();
    filed.into_iter().filter_map(move |(whose, Filed { mut pages, booked, old, .. })| {
        let mut claimed = claims.remove(&whose).unwrap_or_default();
        pages.extend(&claimed.links.pages);
        claimed.claims.retain(|claim| pages.contains(&page_of(claim)));
        Story::new(whose, (survey.clone(), Arc::clone(&waits)), (booked, old), claimed, generation.clone())
    })
}
