//! From surveyed pages and their holders' own rows to the stories of some appointments.

use std::borrow::Cow;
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
use crate::replay::judge::{Judged, Rows, Scope, judge};
use crate::replay::story::Story;
use crate::replay::survey::Survey;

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
pub fn rows_of<'a>(
    survey: &'a Survey,
    filed: &BTreeMap<Whose, Filed>,
    retold: &'a BTreeMap<(Page, BrokerId), Arc<Retold>>,
) -> BTreeMap<Whose, Rows<'a>> {
    let (mut all, tags) = (BTreeMap::<_, Rows>::new(), &filed.keys().map(|(_, id)| id.tag()).collect());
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
            if !filed.get(&whose).is_some_and(|it| it.pages.contains(&page))
                || is_in_page(claim) != is_surveyed
            {
                continue;
            }
            let entries = retold.get(&(page, claim.holder)).map_or(sheet.counted(), |it| &it.entries);
            let (mut claim, claimed) = (Cow::Borrowed(claim), all.entry(whose).or_default());
            // An eviction of many claims has one ruling for each page.
            let evicts = |it: &&Entry| {
                it.holder == whose.0
                    && matches!(Remark::in_entry(it), Some(Remark::Ruling(State::Evicted, _)))
            };
            if let Some(ruling) =
                claim.ending().and_then(|end| written_by(entries, end.position).iter().rfind(evicts))
                && let Err(index) = claim.amendments.binary_search_by_key(&ruling.position, |it| it.position)
            {
                claim.to_mut().amendments.insert(index, ruling.clone());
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
    all
}

impl Survey {
    /// What counts of the `rows` of one of the ids of `holder`.
    pub fn judge(&self, holder: BrokerId, rows: Rows, scope: Scope) -> Judged {
        judge(rows, scope, (self.site.resource().owner, self.expelled.contains(&holder)))
    }

    /// The same for all of some `claims`, which come by page, as far as those show.
    pub fn judge_each<'a>(
        &self,
        claims: impl Iterator<Item = &'a Claim>,
    ) -> BTreeMap<(BrokerId, Tag), Judged> {
        let mut all = BTreeMap::<_, Rows>::new();
        claims.for_each(|it| all.entry((it.holder, it.tag)).or_default().claims.push(Cow::Borrowed(it)));
        let none = &BTreeSet::new();
        all.into_iter().map(|(whose, rows)| (whose, self.judge(whose.0, rows, Scope::Days(none)))).collect()
    }
}

/// The story of each appointment that is `filed` so and has been `judged`. Every view of an appointment is one of its revisions.
pub fn stories(
    survey: &Arc<Survey>,
    filed: BTreeMap<Whose, Filed>,
    mut judged: BTreeMap<Whose, Judged>,
    generation: &Generation,
) -> impl Iterator<Item = Story> {
    let waits = Arc::default();
    filed.into_iter().filter_map(move |(whose, Filed { booked, old, .. })| {
        let judged = judged.remove(&whose).unwrap_or_default();
        Story::new(whose, (survey.clone(), Arc::clone(&waits)), (booked, old), judged, generation.clone())
    })
}
