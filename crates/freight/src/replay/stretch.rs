//! Who holds which door and when: the claims of some pages, joined where one appointment has several.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::claims::{self, Area, Claim, Edit, Entry, Fact, Lane, PageRows, Party, Tag};
use proofs::{BrokerId, Time};

use crate::State;
use crate::holding::Holding;
use crate::model::name::{Id, Name};
use crate::model::notice::Notice;
use crate::model::remark::Remark;
use crate::model::site::SiteRules;
use crate::model::time::{Minute, Span};
pub use crate::replay::claim::{are_scattered, outside, page_of};
use crate::replay::claim::{is_confirmation, is_holders, word_on_clocks};
use crate::replay::judge::Judged;
use crate::replay::survey::Survey;

/// One holder's claims in a page are shown at this many doors besides the first of each piece. An honest claim has one door,
/// but a modified client's can have every door in each of 1,440 pieces.
const FURTHER_DOORS_MAX: usize = 2048;

/// Consecutive time at one door, with one holder, one id and one state.
pub struct Stretch {
    pub door: Name,
    pub lane: Lane,
    pub span: Span,
    pub holder: BrokerId,
    pub id: Option<Id>,
    pub state: State,
    /// Arrived, completed or a no-show, if it is otherwise booked.
    pub mark: Option<State>,
    /// The claims that it is made of, [abridged].
    pub claims: Vec<Arc<Claim>>,
}

fn is_ruling(entry: &Entry, owner: BrokerId) -> bool {
    matches!(Remark::valid_in(entry, owner), Some(Remark::Ruling(..)))
}

/// Whether `entry` is part of either party's move, or of the holder's booking or cancellation.
fn accepts_plan(entry: &Entry) -> bool {
    is_holders(entry)
        || entry.party() == Party::Owner && matches!(Remark::in_entry(entry), Some(Remark::Link(_)))
}

/// When either party last placed any of `claims`. That is time 0 if it has not since version 1.
pub fn last_changed(claims: &[Arc<Claim>]) -> Time {
    let amended = claims.iter().flat_map(|claim| &claim.amendments).filter(|entry| accepts_plan(entry));
    amended
        .map(|entry| entry.time)
        .chain(claims.iter().filter_map(|claim| claim.time))
        .max()
        .unwrap_or_default()
}

/// The releases by which the holder has freed any time at the first lane of `claim`, each with that time.
fn released(claim: &Claim) -> Vec<(&Entry, Area)> {
    let (mut left, mut freed) = (vec![claim.area.span], Vec::new());
    let Some(lane) = claim.area.lanes.iter().next() else { return freed };
    for entry in &claim.amendments {
        let cut = match &entry.fact {
            Fact::Amendment { edit: Edit::Release(None), .. } => claim.area.span,
            Fact::Amendment { edit: Edit::Release(Some(area)), .. } if area.lanes.contains(lane) => area.span,
            _ => continue,
        };
        let spans =
            left.iter().filter_map(|span| span.intersection(cut)).filter(|_| entry.party() == Party::Holder);
        freed.extend(spans.map(|span| (entry, Area { span, lanes: lane.into() })));
        left = left.into_iter().flat_map(|span| outside(span, cut)).collect();
    }
    freed
}

/// `claim` without its live areas, and with only its confirmation, its holder's last change, its last notice, the last word on
/// its clocks and its last ruling. A claim may have thousands of stretches, and as many amendments.
fn abridged(claim: &Claim, owner: BrokerId) -> Claim {
    let word = word_on_clocks(std::slice::from_ref(claim), owner).map(|(entry, _)| entry.position);
    let kinds: [&dyn Fn(&Entry) -> bool; 5] = [
        &is_confirmation,
        &accepts_plan,
        &|entry| Notice::in_entry(entry).is_some(),
        &|entry| Some(entry.position) == word,
        &|entry| matches!(Remark::valid_in(entry, owner), Some(Remark::Ruling(it, _)) if it != State::Evicted),
    ];
    let last = kinds.iter().filter_map(|is_of_kind| claim.amendments.iter().rfind(|entry| is_of_kind(entry)));
    let mut amendments = Vec::from_iter(last.cloned());
    amendments.sort_by_key(|entry| entry.position);
    Claim { area: claim.area.clone(), live: Vec::new(), amendments, ..*claim }
}

/// The holders whose claims in `view` are too wide to be shown at every door.
pub fn sprawlers(view: &claims::View) -> BTreeSet<BrokerId> {
    let mut further = BTreeMap::<_, usize>::new();
    for claim in view.standing().filter(|claim| claim.area.lanes.len() > 1) {
        *further.entry(claim.holder).or_default() +=
            claim.live.iter().map(|it| it.lanes.len().saturating_sub(1)).sum::<usize>();
    }
    further.into_iter().filter(|(_, doors)| *doors > FURTHER_DOORS_MAX).map(|(holder, _)| holder).collect()
}

impl Stretch {
    /// As the broker `reader` is shown it, held to `terms` as of `now`, and without its load. `holder` is its holder's name.
    pub fn show(&self, holder: String, reader: BrokerId, terms: &SiteRules, now: Minute) -> Holding {
        let is_party = [terms.owner, self.holder].contains(&reader);
        Holding {
            door: self.door.to_string(),
            start: self.span.start.in_zone(&terms.schedule.zone),
            minutes: self.span.minutes(),
            holder,
            id: self.id.map(|id| id.to_string()),
            load: None,
            details: None,
            state: self.mark.filter(|_| is_party).unwrap_or(self.state),
            breaks: None,
            stranded: terms.verdict_on(self, now).shown,
            disputed: self.claims.iter().any(|claim| claim.state == claims::State::Disputed),
        }
    }

    /// Whether the last note says that it is stranded, and neither party has placed it since.
    pub fn is_noted(&self) -> bool {
        let entries = self.claims.iter().flat_map(|claim| &claim.amendments);
        let telling = entries.filter(|entry| accepts_plan(entry) || Notice::in_entry(entry).is_some());
        matches!(
            telling.max_by_key(|entry| entry.position).and_then(Notice::in_entry),
            Some(Notice::Stranded(_))
        )
    }
}

impl Survey {
    /// Every live claim at a door, queued ones included, in order of start.
    pub fn stretches(&self) -> Vec<Stretch> {
        self.stretches_in(&self.views, |_| true, [])
    }

    /// The same, less those that have no id or are of brokers that have been expelled.
    pub fn members_stretches(&self) -> Vec<Stretch> {
        let mut stretches =
            self.stretches_in(&self.views, |claim| !self.expelled.contains(&claim.holder), []);
        stretches.retain(|each| each.id.is_some());
        stretches
    }

    /// The same in other `views` of these pages, for the claims that are wanted. An id's gifts and marks are judged by its whole
    /// history if that is among those `told`, and else by these views. A gift that does not count is shown as the owner's own.
    pub fn stretches_in<'a>(
        &self,
        views: &[claims::View],
        is_wanted: impl Fn(&Claim) -> bool,
        told: impl IntoIterator<Item = ((BrokerId, Tag), &'a Judged)>,
    ) -> Vec<Stretch> {
        let owner = self.site.resource().owner;
        let mut judged: BTreeMap<_, &Judged> = told.into_iter().collect();
        let wanted = views.iter().flat_map(claims::View::claims).filter(|claim| is_wanted(claim));
        let is_ruled =
            |it: &&Claim| it.origin.is_some() || it.amendments.iter().any(|it| is_ruling(it, owner));
        let mut ruled = BTreeSet::from_iter(wanted.clone().filter(is_ruled).map(|it| (it.holder, it.tag)));
        ruled.retain(|whose| !judged.contains_key(whose));
        let others = self.judge_each(wanted.filter(|it| ruled.contains(&(it.holder, it.tag))));
        judged.extend(others.iter().map(|(whose, it)| (*whose, it)));
        let mut areas = Vec::new();
        for view in views {
            let sprawlers = sprawlers(view);
            for claim in view.live().filter(|claim| is_wanted(claim)) {
                // Claims that hold nothing may overlap without bound.
                let is_whole = State::of(claim).holds_door() && !sprawlers.contains(&claim.holder);
                let is_stray =
                    claim.origin.is_some() && !judged[&(claim.holder, claim.tag)].counts(claim.target);
                areas.extend(claim.live.iter().map(|Area { span, lanes }| {
                    let lanes = if is_whole { lanes.clone() } else { lanes.iter().take(1).collect() };
                    (is_stray, State::of(claim), claim, Area { span: *span, lanes })
                }));
            }
        }
        let judge = |(is_stray, it): (bool, Stretch)| {
            if is_stray {
                return Stretch { holder: owner, id: None, ..it };
            }
            let its = judged.get(&(it.holder, it.claims[0].tag)).filter(|_| it.state == State::Booked);
            let mark = its.and_then(|its| its.mark_of(it.claims.iter().map(Arc::as_ref), owner));
            Stretch { mark: mark.map(|(mark, _)| mark), ..it }
        };
        self.join(areas.into_iter()).into_iter().map(judge).collect()
    }

    /// The time that holders gave up only once it had begun, in order of start.
    pub fn late_cancellations(&self) -> Vec<Stretch> {
        let all = self.views.iter().flat_map(|view| view.claims());
        // An owner evicts or moves its own appointment by releases that it signs as the holder.
        let rulings = self
            .sheets
            .iter()
            .flat_map(PageRows::counted)
            .filter(|it| is_ruling(it, self.site.resource().owner));
        let evictions = BTreeSet::from_iter(rulings.map(Entry::moment));
        let areas = all
            .flat_map(|claim| released(claim).into_iter().map(move |(entry, area)| (entry, claim, area)))
            .filter(|(entry, ..)| !evictions.contains(&entry.moment()))
            .map(|(entry, claim, area)| (entry.time, State::Cancelled, claim, area));
        let is_late = |(time, stretch): &(Time, Stretch)| stretch.span.start <= Minute::of_block(*time);
        self.join(areas).into_iter().filter(is_late).map(|(_, stretch)| stretch).collect()
    }

    /// Joins the areas that follow each other at one door, and have one holder, one id, one state and one `K`.
    fn join<'a, K: Copy + Ord>(
        &self,
        areas: impl Iterator<Item = (K, State, &'a Claim, Area)>,
    ) -> Vec<(K, Stretch)> {
        let (mut pieces, mut shared) = (Vec::new(), None::<(&Claim, Arc<Claim>)>);
        for (key, state, claim, area) in areas {
            // One claim's areas come together.
            shared.take_if(|(last, _)| !std::ptr::eq(*last, claim));
            let (_, short) =
                shared.get_or_insert_with(|| (claim, abridged(claim, self.site.resource().owner).into()));
            // Only version 1's cells can be at a door that has a borrowed lane.
            let lanes = area
                .lanes
                .iter()
                .filter(|lane| claim.time.is_none() || self.site.lanes.label(*lane).is_some());
            pieces.extend(lanes.map(|lane| {
                ((claim.holder, claim.tag, lane, state, key), Span::of_claim(area.span), short.clone())
            }));
        }
        pieces.sort_by_key(|(whose, span, _)| (*whose, span.start));
        let (mut doors, mut stretches) = (BTreeMap::new(), Vec::new());
        for some in pieces.chunk_by(|a, b| a.0 == b.0 && a.1.end == b.1.start) {
            let ((holder, tag, lane, state, key), first, _) = some[0];
            let Some(door) = doors.entry(lane).or_insert_with(|| self.door(lane)).clone() else { continue };
            let (span, claims) =
                (Span { end: some[some.len() - 1].1.end, ..first }, some.iter().map(|it| it.2.clone()));
            let id = some.iter().find_map(|it| Id::of_claim(tag, it.2.target));
            stretches.push((
                key,
                Stretch { door, lane, span, holder, id, state, mark: None, claims: claims.collect() },
            ));
        }
        stretches
            .sort_by(|(_, a), (_, b)| (a.span.start, a.door.folded()).cmp(&(b.span.start, b.door.folded())));
        stretches
    }
}
