//! One pass over an id's rows, a transaction at a time. Either party chooses how many rows there are, so none is looked at twice.
//!
//! An owner's gifts count if their transaction
//!
//! - puts a [link](Remark::Link) to their pages beside a live claim, and amends every other live claim;
//! - leaves the id one stretch of up to a day at one door, which stands and is not in the past;
//! - neither revives a visit that is long over or replaced, nor adds a hold.
//!
//! Those rules protect a holder. One that has put its id in pieces with no help from the owner, or has taken time beside a live
//! claim that it did not amend, has waived them. Otherwise it could void a move by claims that the owner never saw.

use std::collections::{BTreeMap, BTreeSet};

use proofs::BrokerId;
use proofs::claims::{
    self, Area, Claim, Edit, Entry, Fact, Hold, Lane, Moment, Page, Party, Position, Target, View,
};

use super::{CLAIMS_MAX, Findings, LATE_MINUTES_MAX, LINKS_MAX, Leads, Rows, Scope};
use crate::State;
use crate::model::remark::Remark;
use crate::model::time::{DAY_MINUTES, Span};
use crate::replay::claim::{outside, page_of};
use crate::replay::timeline::{cuts, ended, first_of, made};

/// Some spans, in order, none of which overlap.
#[derive(Default)]
struct Pieces(Vec<claims::Span>);

/// What a live claim has at its first lane.
struct Part {
    lane: Lane,
    /// With the time that is vacated.
    left: Pieces,
    /// Without that.
    held: Pieces,
    /// Until that is confirmed.
    hold: Option<Hold>,
}

/// An id's first stretch of time.
#[derive(Clone, Copy, PartialEq)]
struct Place {
    lane: Lane,
    span: Span,
    /// Whether the id has nothing else.
    is_whole: bool,
}

#[derive(Clone, Copy)]
enum Event<'a> {
    Made,
    Confirmed,
    Cut(&'a Entry, &'a Area),
    Said(Remark<'a>),
    /// It has the party that ended it, unless it has lapsed.
    Ended(Option<Party>),
}

/// When an event came, and to which of the claims.
type Dated<'a> = (Moment, usize, Event<'a>);

pub struct Course<'a> {
    rows: &'a Rows<'a>,
    scope: Scope<'a>,
    /// The claims that count and are live, by their places among the rows.
    live: BTreeMap<usize, Part>,
    /// Those of them that have vacated time.
    vacated: BTreeSet<usize>,
    place: Option<Place>,
    /// Whether it is too late for the owner to move it.
    is_closed: bool,
    /// Whether the owner has taken back a part of it since either party placed it.
    is_cut: bool,
    /// By the last ruling that was no eviction.
    mark: State,
    pub findings: Findings,
    pub leads: Leads,
    /// The releases that stand for vacated time which no mark accounts for, each with whether it ends its claim.
    pub forfeits: BTreeMap<Target, Vec<(Entry, bool)>>,
}

impl Pieces {
    /// Returns whether any of `cut` was left.
    fn cut(&mut self, cut: claims::Span) -> bool {
        let hit = self.0.partition_point(|it| it.end() <= cut.start())
            ..self.0.partition_point(|it| it.start() < cut.end());
        let rests = Vec::from_iter(self.0[hit.clone()].iter().flat_map(|it| outside(*it, cut)));
        self.0.splice(hit, rests).count() > 0
    }
}

/// Whether no earlier claim in `view` had any of the time of `gift` once the gift's transaction was done.
fn stood_at_once(gift: &Claim, view: &View) -> bool {
    let (at, Area { span, lanes }) = (made(gift), &gift.area);
    let is_in_the_way = |(claim, lane): (&Claim, Lane)| {
        let shared = claim.area.span.intersection(*span).filter(|_| claim.area.lanes.contains(lane));
        shared.filter(|_| ended(claim).is_none_or(|end| at < end)).is_some_and(|shared| {
            let mut left = Pieces(vec![shared]);
            cuts(claim, lane, true).take_while(|cut| cut.0 <= at).for_each(|cut| _ = left.cut(cut.1));
            !left.0.is_empty()
        })
    };
    let earlier = view.claims().iter().take_while(|it| it.target < gift.target);
    !earlier.flat_map(|claim| lanes.iter().map(move |lane| (claim, lane))).any(is_in_the_way)
}

fn events<'a>(rows: &'a Rows, owner: BrokerId) -> Vec<Dated<'a>> {
    let (mut claims, mut events) = (Vec::from_iter(rows.claims.iter().enumerate()), Vec::new());
    // Of a transaction's rulings the last counts, and that is any which is beside a gift.
    claims.sort_by_key(|(_, claim)| claim.origin.map(|_| claim.target));
    for (nth, claim) in claims {
        let (end, lane) = (ended(claim), claim.area.lanes.iter().next());
        events.push((made(claim), nth, Event::Made));
        for entry in claim.amendments.iter().take_while(|it| end.is_none_or(|end| it.moment() <= end)) {
            let event = match &entry.fact {
                Fact::Amendment { edit: Edit::Release(Some(area)) | Edit::Vacate(area), .. } => {
                    lane.filter(|lane| area.lanes.contains(*lane)).map(|_| Event::Cut(entry, area))
                }
                Fact::Amendment { edit: Edit::Confirm, .. } => Some(Event::Confirmed),
                _ => Remark::valid_in(entry, owner).map(Event::Said),
            };
            events.extend(event.map(|event| (entry.moment(), nth, event)));
        }
        events.extend(end.map(|end| (end, nth, Event::Ended(claim.ending().map(Entry::party)))));
    }
    events.sort_by_key(|event| event.0);
    events
}

impl<'a> Course<'a> {
    pub fn of(rows: &'a Rows<'a>, scope: Scope<'a>, owner: BrokerId) -> Self {
        let (live, vacated, findings, leads, forfeits) = Default::default();
        let (place, is_closed, is_cut, mark) = Default::default();
        let mut course =
            Self { rows, scope, live, vacated, place, is_closed, is_cut, mark, findings, leads, forfeits };
        events(rows, owner).chunk_by(|one, next| one.0 == next.0).for_each(|it| course.follow(it));
        course.findings.span = course.place.map(|it| it.span);
        course
    }

    /// Takes in the `events` of one transaction, or of one lapse.
    fn follow(&mut self, events: &[Dated]) {
        let (moment, before, had_vacated) = (events[0].0, self.place, !self.vacated.is_empty());
        self.is_closed |= before.is_some_and(|it| it.span.end.plus(LATE_MINUTES_MAX).time() < moment.time);
        let link = self.link_in(events);
        let gifts = self.gifts_in(events, link.map(|it| it.0));
        let is_placing = link.is_some() || !gifts.is_empty();
        // An honest holder's take amends every live claim, and so conflicts with an owner's move that has not seen it.
        let is_own = |it: &Dated| matches!(it.2, Event::Made) && self.rows.claims[it.1].origin.is_none();
        self.findings.is_waived =
            self.findings.is_waived || events.iter().any(is_own) && !self.amends_all(moment);
        let is_permitted = is_placing && self.may_place(moment, &gifts);

        let (mut has_changed, mut is_by_holder, mut ruled) = (false, false, Vec::new());
        for &(_, nth, event) in events {
            let claim = &*self.rows.claims[nth];
            let is_own = matches!(event, Event::Made) && claim.origin.is_none();
            if (is_own || matches!(event, Event::Made) && gifts.contains(&nth))
                && let Some(lane) = claim.area.lanes.iter().next()
            {
                let [left, held] = [(); 2].map(|()| Pieces(vec![claim.area.span]));
                let hold = claim.hold.or(self.rows.holds.get(&claim.target).copied());
                self.live.insert(nth, Part { lane, left, held, hold });
            }
            let Some(part) = self.live.get_mut(&nth) else { continue };
            let party = match event {
                Event::Made => Some(if is_own { Party::Holder } else { Party::Owner }),
                Event::Cut(entry, area) if super::vacated(entry).is_some() => {
                    self.vacated.extend(part.held.cut(area.span).then_some(nth));
                    None
                }
                Event::Cut(entry, area) => {
                    part.held.cut(area.span);
                    let is_cut = part.left.cut(area.span);
                    if is_cut && part.left.0 == part.held.0 {
                        self.vacated.remove(&nth);
                    }
                    is_cut.then(|| entry.party())
                }
                Event::Confirmed => {
                    part.hold = None;
                    None
                }
                Event::Said(remark) => {
                    self.is_closed |= remark == Remark::Replaced;
                    ruled.extend(if let Remark::Ruling(state, _) = remark {
                        Some((nth, state))
                    } else {
                        None
                    });
                    None
                }
                Event::Ended(party) => {
                    self.remove(nth);
                    party.or(Some(Party::Owner))
                }
            };
            has_changed |= party.is_some();
            // An owner signs as the holder of its own appointments.
            is_by_holder |= party == Some(Party::Holder) && link.is_none();
        }
        if has_changed {
            self.place = self.first_stretch();
        }
        if is_placing {
            let is_move = !had_vacated || before != self.place || before.is_none_or(|it| !it.is_whole);
            if is_permitted && self.is_well_placed(moment, is_move) {
                self.accept(moment, is_move, &gifts, link.map(|it| it.1));
            } else {
                self.reject(moment, &gifts, link.map(|it| it.1));
                ruled.retain(|(nth, _)| !gifts.contains(nth));
            }
        }
        if is_by_holder {
            (self.is_closed, self.findings.is_moved_by_owner) = (false, false);
            self.findings.is_waived |=
                !std::mem::take(&mut self.is_cut) && self.place.is_some_and(|it| !it.is_whole);
        } else if self.place != before {
            self.is_cut = self.place.is_some() && !self.findings.placings.contains_key(&moment);
        }
        if let Some((_, state)) = ruled.pop() {
            self.findings.rulings.insert(moment, state);
            self.mark = if state == State::Evicted { self.mark } else { state };
        }
        self.forfeit(moment);
        let vacates = |it: &Dated| matches!(it.2, Event::Cut(entry, _) if super::vacated(entry).is_some());
        if (had_vacated || events.iter().any(vacates)) && self.vacated.is_empty() && self.place.is_some() {
            self.findings.unfreed.insert(moment);
        }
    }

    fn remove(&mut self, nth: usize) {
        self.live.remove(&nth);
        self.vacated.remove(&nth);
    }

    /// The pages that the transaction's link names, and the claim that it is beside.
    fn link_in(&mut self, events: &[Dated]) -> Option<([Page; 2], usize)> {
        let link = |&(_, nth, event): &Dated| match event {
            Event::Said(Remark::Link(pages)) if self.live.contains_key(&nth) => Some((pages, nth)),
            _ => None,
        };
        let link = events.iter().filter_map(link).min().filter(|_| self.findings.links < LINKS_MAX)?;
        self.findings.links += 1;
        self.leads.pages.extend(link.0);
        Some(link)
    }

    /// The transaction's gifts that may count, if its link names these `pages`. All are strays until they are accepted.
    fn gifts_in(&mut self, events: &[Dated], pages: Option<[Page; 2]>) -> Vec<usize> {
        let mut gifts = Vec::new();
        for &(moment, nth, _) in events.iter().filter(|it| matches!(it.2, Event::Made)) {
            let gift = &*self.rows.claims[nth];
            let Some(origin) = gift.origin else { continue };
            self.findings.strays.insert(gift.target);
            self.leads.origins.insert(origin);
            self.leads.unlinked.extend(pages.is_none().then_some(moment));
            let is_linked = pages.map(|pages| pages.contains(&page_of(gift)));
            let may_count = match self.scope {
                Scope::Whole(_) => is_linked == Some(true),
                Scope::Days(strays) => !strays.contains(&gift.target),
            };
            gifts.extend(may_count.then_some(nth));
        }
        gifts
    }

    /// Whether the transaction of `moment` amends each claim that is live before it.
    fn amends_all(&self, moment: Moment) -> bool {
        let mut live = self.live.keys().take(CLAIMS_MAX).map(|nth| &self.rows.claims[*nth]);
        live.all(|it| it.amendments.binary_search_by_key(&moment, Entry::moment).is_ok())
    }

    /// Whether the claims that are live before the transaction of `moment` allow it these `gifts`.
    fn may_place(&self, moment: Moment, gifts: &[usize]) -> bool {
        let leaves_none_out = self.findings.is_waived || gifts.is_empty() || self.amends_all(moment);
        let mut gifts = gifts.iter().map(|nth| &*self.rows.claims[*nth]);
        let Scope::Whole(pages) = self.scope else { return leaves_none_out };
        // A holder's hold that lapses is in no list, so an owner that could add one could evict unseen.
        let hold = |it: &Claim| self.rows.holds.get(&it.target);
        let had = Vec::from_iter(self.live.values().take(CLAIMS_MAX).filter_map(|it| it.hold));
        leaves_none_out
            && gifts.all(|gift| {
                gift.area.lanes.len() == 1
                    && hold(gift).is_none_or(|hold| had.contains(hold))
                    && pages.get(&page_of(gift)).is_some_and(|view| stood_at_once(gift, view))
            })
    }

    /// Whether the owner may leave the id as it is at `moment`.
    fn is_well_placed(&self, moment: Moment, is_move: bool) -> bool {
        let is_in_time = |it: Place| {
            !is_move
                || matches!(self.scope, Scope::Days(_))
                || !self.is_closed && moment.time <= it.span.end.time()
        };
        let is_sound = |it: Place| {
            it.is_whole && self.live.len() <= CLAIMS_MAX && it.span.minutes() <= DAY_MINUTES && is_in_time(it)
        };
        !self.live.is_empty()
            && (self.findings.is_waived || self.vacated.is_empty() && self.place.is_some_and(is_sound))
    }

    fn accept(&mut self, moment: Moment, is_move: bool, gifts: &[usize], beside: Option<usize>) {
        let Self { rows, findings, .. } = self;
        let root =
            beside.map(|nth| rows.claims[nth].target).map(|it| *findings.roots.get(&it).unwrap_or(&it));
        for gift in gifts.iter().map(|nth| rows.claims[*nth].target) {
            findings.strays.remove(&gift);
            findings.roots.insert(gift, root.unwrap_or(gift));
        }
        findings.placings.insert(moment, is_move);
        findings.is_moved_by_owner |= is_move;
    }

    fn reject(&mut self, moment: Moment, gifts: &[usize], beside: Option<usize>) {
        gifts.iter().for_each(|nth| self.remove(*nth));
        if !gifts.is_empty() {
            self.place = self.first_stretch();
            self.findings.overruled.get_or_insert(moment);
            // A holder may have hidden the later half of a visit across midnight.
            self.leads
                .pages
                .extend(beside.and_then(|nth| Page::new(page_of(&self.rows.claims[nth]).day() + 1)));
        }
    }

    /// Only a firm visit that is completed or a no-show keeps the time that its owner has vacated. Any other has lost that time.
    fn forfeit(&mut self, moment: Moment) {
        let Some(at) = moment.position.filter(|_| !self.vacated.is_empty()) else { return };
        if self.mark.frees_time() && self.live.values().take(CLAIMS_MAX).all(|it| it.hold.is_none()) {
            return;
        }
        for nth in std::mem::take(&mut self.vacated) {
            let (claim, part) = (&*self.rows.claims[nth], self.live.get_mut(&nth).expect("it is live"));
            let mut lost = std::mem::replace(&mut part.left, Pieces(part.held.0.clone()));
            part.held.0.iter().for_each(|span| _ = lost.cut(*span));
            let is_gone = part.held.0.is_empty() && claim.area.lanes.len() == 1;
            for (span, count) in lost.0.iter().zip(1..) {
                let edit = Edit::Release(Some(Area { span: *span, lanes: part.lane.into() }));
                let fact = Fact::Amendment { by: Party::Owner, target: claim.target, edit };
                let (position, time) = (Position { row: u16::MAX, ..at }, moment.time);
                let release = Entry { position, time, fact, ..claim.amendments[0] };
                self.forfeits
                    .entry(claim.target)
                    .or_default()
                    .push((release, is_gone && count == lost.0.len()));
            }
            if is_gone {
                self.live.remove(&nth);
            }
        }
        self.place = self.first_stretch();
        self.is_cut = self.place.is_some();
        self.findings.overruled.get_or_insert(moment);
    }

    fn first_stretch(&self) -> Option<Place> {
        // However an owner has made up a stretch, it has no more pieces than minutes.
        let most = if self.findings.is_waived { CLAIMS_MAX } else { DAY_MINUTES as usize };
        let parts = self.live.values().take(most);
        let pieces = parts.flat_map(|part| part.left.0.iter().map(|span| (part.lane, *span)));
        let mut pieces = Vec::from_iter(pieces.take(most + 1));
        pieces.sort_by_key(|piece| piece.1.start());
        let (lane, span) = first_of(pieces.iter().copied())?;
        let is_whole = pieces.len().max(self.live.len()) <= most
            && self.live.keys().all(|nth| self.rows.claims[*nth].area.lanes.len() == 1)
            && pieces.is_sorted_by(|one, next| one.0 == next.0 && one.1.end() == next.1.start());
        Some(Place { lane, span, is_whole })
    }
}
