//! Who holds what in one page at one time. A claim stands if no earlier claim's live part overlaps its own.

use std::sync::Arc;

use foldhash::HashMap;

use super::grid::Grid;
use super::keys::Party;
use super::lanes::LaneSet;
use super::parts::deal;
use super::{Area, Edit, Entry, Fact, Hold, Lane, Note, Old, Page, PageRows, Span, Tag, Target};
use crate::{BrokerId, Protocol, Rule, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Standing,
    /// Live, but behind an earlier claim. It gives no right to any lane, and it keeps later claims from standing.
    Queued,
    /// Version 1's, and overlapped by another of version 1's.
    Disputed,
    /// The holder released the last of it.
    Released,
    /// The owner released the last of it, or evicted its holder in bulk.
    Evicted,
    /// A hold that was not confirmed in time.
    Lapsed,
}

/// A claim, with all that has become of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    pub holder: BrokerId,
    /// How an amendment names the claim.
    pub target: Target,
    pub tag: Tag,
    /// The time of the claim's block. Version 1's have none.
    pub time: Option<Time>,
    /// What was granted.
    pub area: Area,
    /// What is left, in order of time. It is empty once the claim has ended, or has all been vacated.
    pub live: Vec<Area>,
    /// Present until the hold is confirmed.
    pub hold: Option<Hold>,
    pub state: State,
    /// See [`Old::is_inherited`].
    pub is_inherited: bool,
    /// Present if the owner has made it for the holder. See [`Fact::Given`].
    pub origin: Option<Page>,
    /// Its notes, and the amendments that took effect, by position. That includes a bulk eviction that ended it.
    /// Of a booking of version 1 that has several parts, only the first part has more than each party's last note.
    pub amendments: Vec<Entry>,
}

/// Cheap to clone.
#[derive(Clone, Debug, PartialEq)]
pub struct View {
    page: Page,
    claims: Arc<Vec<Claim>>,
    busy: Arc<Grid>,
}

/// What releases have left of an area: spans in order, each with its lanes.
struct Remainder(Vec<(Span, LaneSet)>);

impl Remainder {
    fn of(area: &Area) -> Self {
        Self(vec![(area.span, LaneSet::of(&area.lanes))])
    }

    /// A release that frees nothing splits no span, and looks at none that it does not overlap.
    fn release(&mut self, Area { span, lanes }: &Area) {
        let hit = self.0.partition_point(|(each, _)| each.end() <= span.start())
            ..self.0.partition_point(|(each, _)| each.start() < span.end());
        let released = LaneSet::of(lanes);
        if !self.0[hit.clone()].iter().any(|(_, lanes)| lanes.overlaps(&released)) {
            return;
        }
        let mut left = Vec::new();
        for (each, lanes) in &self.0[hit.clone()] {
            let mut rest = lanes.clone();
            rest.remove_all(&released);
            left.extend(Span::between(each.start(), span.start()).map(|before| (before, lanes.clone())));
            left.extend(each.intersection(*span).zip(Some(rest).filter(|it| *it != LaneSet::default())));
            left.extend(Span::between(span.end(), each.end()).map(|after| (after, lanes.clone())));
        }
        self.0.splice(hit, left);
    }
}

impl Claim {
    fn new(holder: BrokerId, target: Target, tag: Tag, area: Area) -> Self {
        let (live, amendments, is_inherited) = Default::default();
        Self {
            holder,
            target,
            tag,
            time: None,
            area,
            live,
            hold: None,
            state: State::Standing,
            is_inherited,
            origin: None,
            amendments,
        }
    }

    /// The claim that `entry` makes in `page`, before any amendment.
    fn made_by(entry: &Entry, page: Page) -> Option<Self> {
        let ((tag, hold, area), target) = (entry.fact.claim()?, Target::Claim(entry.position));
        let mut claim = Self::new(entry.holder, target, tag, page.clip(area)?);
        if let Fact::Given { origin, note, .. } = &entry.fact {
            let edit = Edit::Note(Note::first_of(note.iter().copied()));
            claim
                .amendments
                .push(Entry { fact: Fact::Amendment { by: Party::Owner, target, edit }, ..*entry });
            claim.origin = Some(*origin);
        }
        Some(Self { time: Some(entry.time), hold, ..claim })
    }

    pub fn is_live(&self) -> bool {
        matches!(self.state, State::Standing | State::Queued | State::Disputed)
    }

    /// The release or the eviction that ended the claim.
    pub fn ending(&self) -> Option<&Entry> {
        let was_ended = matches!(self.state, State::Released | State::Evicted);
        self.amendments.iter().rfind(|entry| was_ended && !entry.is_note())
    }

    fn lapse_by(&mut self, time: Time) {
        if self.is_live() && self.hold.is_some_and(|hold| hold.lapse <= time) {
            self.state = State::Lapsed;
        }
    }

    /// Applies the later rows that bear on the claim, which come by position.
    fn follow(&mut self, rows: &[&Entry], owner: BrokerId, now: Time) {
        let mut remainder = None;
        for entry in rows {
            self.lapse_by(entry.time);
            match &entry.fact {
                Fact::Amendment { edit: Edit::Note(_), .. } => {}
                _ if !self.is_live() => continue,
                Fact::Amendment { by, edit: Edit::Confirm, .. } => {
                    if self.hold.take_if(|hold| hold.confirmer == *by || self.holder == owner).is_none() {
                        continue;
                    }
                }
                Fact::Amendment { edit: Edit::Vacate(_), .. } if self.time.is_none() => continue,
                Fact::Amendment { edit: Edit::Vacate(area), .. } => {
                    remainder.get_or_insert_with(|| Remainder::of(&self.area)).release(area)
                }
                Fact::Amendment { by, edit: Edit::Release(area), .. } => {
                    let left = remainder.get_or_insert_with(|| Remainder::of(&self.area));
                    area.iter().for_each(|area| left.release(area));
                    if area.is_none() || left.0.is_empty() {
                        self.state = if *by == Party::Holder { State::Released } else { State::Evicted };
                    }
                }
                Fact::Eviction if self.is_inherited => continue,
                Fact::Eviction => self.state = State::Evicted,
                Fact::Claim { .. } | Fact::Given { .. } => continue,
            }
            self.amendments.push((*entry).clone());
        }
        self.lapse_by(now);
        self.live = match remainder {
            _ if !self.is_live() => Vec::new(),
            None => vec![self.area.clone()],
            Some(left) => {
                left.0.iter().map(|(span, lanes)| Area { span: *span, lanes: lanes.lanes() }).collect()
            }
        };
    }
}

impl PageRows {
    /// `time` is that of the header at which the rows were read. A reader's own clock must never decide a lapse.
    pub fn at(&self, time: Time) -> View {
        self.view(&self.counted, time)
    }

    /// The view of the first `rows` that count.
    pub(super) fn view(&self, rows: &[Entry], time: Time) -> View {
        let old = |&Old { holder, tag, ref area, is_inherited }| Claim {
            is_inherited,
            ..Claim::new(holder, Target::Old(tag), tag, area.clone())
        };
        let made = rows.iter().filter(|entry| entry.fact.claim().is_some()).count();
        let mut claims = Vec::with_capacity(self.old.len() + made);
        claims.extend(self.old.iter().map(old));
        let mut beside = HashMap::<_, Vec<&Entry>>::default();
        for entry in rows {
            match &entry.fact {
                Fact::Claim { .. } | Fact::Given { .. } => claims.extend(Claim::made_by(entry, self.page)),
                Fact::Amendment { target, .. } => {
                    beside.entry((entry.holder, Some(*target))).or_default().push(entry)
                }
                Fact::Eviction => beside.entry((entry.holder, None)).or_default().push(entry),
            }
        }

        let (mut bookings, mut dealt) = (HashMap::<_, Vec<usize>>::default(), HashMap::default());
        for (place, old) in self.old.iter().enumerate() {
            bookings.entry((old.holder, Some(Target::Old(old.tag)))).or_default().push(place);
        }
        for (booking, places) in bookings.into_iter().filter(|(_, places)| places.len() > 1) {
            let Some(rows) = beside.remove(&booking) else { continue };
            let parts = Vec::from_iter(places.iter().map(|place| &self.old[*place].area));
            dealt.extend(places.into_iter().zip(deal(&parts, &rows)));
        }

        let mut busy = Grid::default();
        for (place, claim) in claims.iter_mut().enumerate() {
            let later = |target| {
                let rows = beside.get(&(claim.holder, target)).map_or(&[][..], Vec::as_slice);
                &rows[rows.partition_point(|entry| Target::Claim(entry.position) < claim.target)..]
            };
            let mut rows =
                Vec::from_iter(later(Some(claim.target)).iter().chain(later(None).first()).copied());
            rows.extend(dealt.get(&place).into_iter().flatten());
            rows.sort_by_key(|entry| entry.position);
            claim.follow(&rows, self.owner, time);
            if busy.cover(&claim.live) {
                claim.state = if claim.time.is_some() { State::Queued } else { State::Disputed };
            }
        }
        // Version 1's claims have no order among themselves.
        let mut later = Grid::default();
        for claim in claims[..self.old.len()].iter_mut().rev() {
            if later.cover(&claim.live) {
                claim.state = State::Disputed;
            }
        }
        View { page: self.page, claims: claims.into(), busy: busy.into() }
    }
}

impl View {
    /// Adds the claim of the page's last row.
    pub(super) fn push(&mut self, entry: &Entry, owner: BrokerId, time: Time) {
        let Some(mut claim) = Claim::made_by(entry, self.page) else { return };
        claim.follow(&[], owner, time);
        if Arc::make_mut(&mut self.busy).cover(&claim.live) {
            claim.state = State::Queued;
        }
        Arc::make_mut(&mut self.claims).push(claim);
    }

    pub fn page(&self) -> Page {
        self.page
    }

    /// Every claim whose row was shown and counts, earliest first. One holder's copies show no rival's claims, so they
    /// cannot tell that a claim is queued behind one.
    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    pub fn live(&self) -> impl Iterator<Item = &Claim> + Clone {
        self.claims.iter().filter(|claim| claim.is_live())
    }

    pub fn standing(&self) -> impl Iterator<Item = &Claim> + Clone {
        self.claims.iter().filter(|claim| claim.state == State::Standing)
    }

    /// Whether no live claim has `lane` for any of the part of `span` that lies in this page.
    pub fn is_free(&self, span: Span, lane: Lane) -> bool {
        span.intersection(self.page.span()).is_none_or(|span| !self.busy.has(span, lane))
    }

    /// Whether a bulk eviction would count in this page, in a block of `protocol`.
    pub fn can_be_swept(&self, protocol: Protocol) -> bool {
        let mut old = self.claims.iter().take_while(|claim| claim.time.is_none());
        protocol.has(Rule::SweepsBesideInherited) || !old.any(|claim| claim.is_inherited)
    }

    /// Tells which of this page's claims such an eviction of their holder would end.
    pub fn sweepable(&self, protocol: Protocol) -> impl Fn(&Claim) -> bool + Copy + use<> {
        let counts = self.can_be_swept(protocol);
        move |claim| counts && !claim.is_inherited
    }

    /// When the first of the live holds lapses.
    pub fn next_lapse(&self) -> Option<Time> {
        self.live().filter_map(|claim| Some(claim.hold?.lapse)).min()
    }

    /// What is free to a transaction that also ends the claims that `is_ended` picks, such as those of an expelled holder
    /// that it evicts. The other claims keep their states.
    pub fn without(self, is_ended: impl Fn(&Claim) -> bool) -> Self {
        if !self.claims.iter().any(&is_ended) {
            return self;
        }
        let claims = Vec::from_iter(self.claims.iter().filter(|claim| !is_ended(claim)).cloned());
        let mut busy = Grid::default();
        claims.iter().for_each(|claim| _ = busy.cover(&claim.live));
        Self { page: self.page, claims: claims.into(), busy: busy.into() }
    }
}
