//! An appointment's revisions, by a replay of its claims and their amendments.
//!
//! Nothing stores an appointment's door, time, state or sequence, so no row can disagree with the claims. Each transaction
//! that touches a live claim makes one revision, whether the holder or the owner signed it. So does a hold's lapse, once
//! the header that was read is dated at that or later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use proofs::claims::{self, Area, Claim, Edit, Entry, Fact, Hold, Moment, Party, Position, Target};
use proofs::{BrokerId, Height, Rule, Time, Value};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::State;
use crate::model::booked::Booked;
use crate::model::lineage::{Lineage, generation_in_version};
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::notice::Notice;
use crate::model::remark::Remark;
use crate::model::site::Site;
use crate::model::time::{Minute, Span};
use crate::model::version;
use crate::replay::claim::{is_confirmation, is_holders, page_of};
use crate::replay::frozen::Recorded;
use crate::replay::generation::Generation;
use crate::replay::judge::{EARLY_MINUTES_MAX, Judged, vacated};
use crate::replay::survey::Survey;
use crate::replay::timeline::{self, Waits, ended, lapse, made};

/// A sequence leaps by this much for each recovery or restore, since a calendar ignores a change whose sequence is no
/// higher than a lost one's. It also leaps past whatever release 0.3.0 made of rows that are [overruled](Judged::overruled).
pub const LEAP: u32 = 100_000;

type Standing = (State, Option<Hold>);

/// All that has happened to one appointment.
#[derive(Clone)]
pub struct Story {
    holder: BrokerId,
    id: Id,
    pub survey: Arc<Survey>,
    sealed: Option<Value>,
    /// Its record, if version 1 booked it. That is then its first revision.
    old: Option<Recorded>,
    judged: Judged,
    /// Of the whole survey.
    waits: Arc<OnceLock<Waits>>,
    /// For each revision, once any earlier one is asked for.
    stretches: OnceLock<Vec<Option<(claims::Lane, Span)>>>,
    states: OnceLock<Vec<Option<Standing>>>,
    /// Oldest first, and never empty.
    steps: Vec<Step>,
    generation: Generation,
}

/// What one transaction did, or a lapse.
#[derive(Clone, Default)]
struct Step {
    moment: Moment,
    sequence: u32,
    /// See [`Story::number_as_in`].
    sequence_in_whole: Option<u32>,
    by_holder: bool,
    /// The hold that lapsed.
    lapsed: Option<Hold>,
    /// Whether it took or released any time.
    has_moved: bool,
    /// Whether the owner placed it: by a move, or by taking anew the time that a mark had freed.
    is_placed: bool,
    /// Whether that was a move.
    is_owners_move: bool,
    /// Whether the owner vacated any time.
    vacates: bool,
    /// The start of the time that has been vacated, and not taken anew.
    freed: Option<Minute>,
    /// The time that its mark states.
    stated: Option<Time>,
    /// See [`Remark::Arrival`].
    arrival: Option<Time>,
    /// The owner's last notice since the holder's last change.
    notice: Option<Notice>,
    /// Whether the owner has released any time, or let any lapse, since the holder's last change.
    is_cut: bool,
    /// The time of the holder's last change, or of the owner's last move.
    changed: Time,
    /// Which party confirmed a hold.
    confirmed: Option<Party>,
    /// The state that the owner gave the appointment.
    ruled: Option<State>,
    /// Whether that was ruled under [`Rule::NoShowsKeepTimes`].
    keeps_times: bool,
    /// The new sealed load, if the holder edited that.
    edit: Vec<u8>,
    remarks: Remarks,
}

/// When a truck arrived, or was completed.
#[derive(Clone, Copy)]
pub struct Marked {
    /// By the owner's word, or else by the log's clock.
    pub at: Time,
    /// When the log saved the mark, if that states a time.
    pub saved: Option<Time>,
    /// The time that it states. A gate's clock may be a little fast, so that can be after `saved`, which `at` never is.
    stated: Option<Time>,
}

impl Marked {
    pub fn as_stated(self) -> Time {
        self.stated.unwrap_or(self.at)
    }

    pub fn is_as_stated(self, time: Time) -> bool {
        self.at == time || self.stated == Some(time)
    }
}

/// What the [remarks](Remark) up to some revision add up to.
#[derive(Clone, Default)]
pub struct Remarks {
    /// Arrived, completed or a no-show.
    pub mark: Option<State>,
    pub arrived: Option<Marked>,
    pub completed: Option<Marked>,
    /// The two times that a no-show has hidden. The next mark brings them back.
    pub hidden: (Option<Marked>, Option<Marked>),
    /// The start when the truck arrived, if that has been moved since.
    pub due: Option<Minute>,
    /// Whether the owner made the last move.
    pub is_moved_by_owner: bool,
    /// The sealed reason of the owner's last ruling.
    pub reason: Option<Value>,
    /// The sealed load, if that has been edited.
    pub load: Option<Value>,
    /// See [`Remark::IN_VERSION`].
    pub is_load_in_version: bool,
    /// See [`generation_in_version`].
    pub generation: Option<u32>,
}

/// What was done to an appointment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    #[default]
    Booked,
    /// Its holder or the facility's owner gave it another door, start or length.
    Moved,
    Cancelled,
    /// The facility's owner saved a plan that does not allow it, or took back some of its time.
    Stranded,
    /// The facility's owner saved a plan that allows it again.
    Restored,
    /// The facility's owner took its door back.
    Evicted,
    /// Its holder confirmed a hold.
    Confirmed,
    /// Its holder changed its load or its details.
    Edited,
    Approved,
    Arrived,
    Completed,
    NoShow,
    /// The facility's owner took a mark back.
    Unmarked,
    /// It was not confirmed or approved in time, and has lost its door.
    Lapsed,
}

impl Remarks {
    /// The version of a revision that has these remarks, and would otherwise have `version`.
    pub fn in_version(&self, version: u64) -> u64 {
        let version = self.generation.map_or(version, |generation| version::digest(&(version, generation)));
        let load = self.load.as_ref().filter(|_| self.is_load_in_version);
        load.map_or(version, |sealed| version::digest(&(version, sealed.as_bytes())))
    }
}

impl Step {
    /// Whether it confirms, marks or edits. Only a release evicts, whatever a ruling says.
    fn has_act(&self) -> bool {
        self.confirmed.is_some() || self.ruled.is_some_and(|it| it != State::Evicted) || !self.edit.is_empty()
    }

    /// The remarks after this step, whose own have only its reason so far.
    fn remarks_after(&self, mut remarks: Remarks) -> Remarks {
        let saved = self.moment.time;
        let now = Some(Marked { at: saved, saved: None, stated: None });
        let [stated, arrival] = [self.stated, self.arrival]
            .map(|it| it.map(|at| Marked { at: at.min(saved), saved: Some(saved), stated: it }));
        // A correction of the arrival only restates the completion.
        let restated = remarks.completed.filter(|it| arrival.is_some() && self.stated == Some(it.at));
        let hidden = if self.ruled.is_some() { std::mem::take(&mut remarks.hidden) } else { (None, None) };
        let arrived = remarks.arrived.or(hidden.0);
        if self.ruled == Some(State::NoShow) && self.keeps_times {
            remarks.hidden = (arrived, remarks.completed.or(hidden.1));
        }
        (remarks.mark, remarks.arrived, remarks.completed) = match self.ruled {
            Some(State::Booked) => (None, None, None),
            Some(State::Arrived) => (self.ruled, stated.or(arrived).or(now), None),
            Some(State::Completed) => {
                (self.ruled, arrival.or(arrived), restated.or(stated).or(hidden.1).or(now))
            }
            Some(State::NoShow) => (self.ruled, None, None),
            _ => (remarks.mark, remarks.arrived, remarks.completed),
        };
        if self.ruled.is_some() || self.by_holder {
            remarks.reason = self.remarks.reason.clone().or(remarks.reason.filter(|_| restated.is_some()));
        }
        remarks.is_moved_by_owner = self.is_owners_move || remarks.is_moved_by_owner && !self.by_holder;
        remarks.is_load_in_version |= self.remarks.is_load_in_version;
        Remarks { load: sealed(&self.edit).or(remarks.load), ..remarks }
    }
}

fn sealed(bytes: &[u8]) -> Option<Value> {
    Value::new(Some(bytes).filter(|bytes| !bytes.is_empty())?.to_vec()).ok()
}

/// An appointment as one transaction, or its lapse, left it.
#[derive(Clone)]
pub struct Placed {
    pub holder: BrokerId,
    pub id: Id,
    pub site: Arc<Site>,
    /// Whether the facility's owner has left the federation, or been expelled.
    pub is_owner_gone: bool,
    /// Where it is, or where it last was if it has ended.
    pub door: Name,
    pub span: Span,
    pub state: State,
    pub change: ChangeKind,
    /// Whether it was evicted while it waited for approval.
    pub is_declined: bool,
    /// See [`Remark::Replaced`]. Only the newest revision says so.
    pub is_replaced: bool,
    /// The state that the owner's ruling gave in this revision.
    pub ruled: Option<State>,
    pub sequence: u32,
    /// The sequence that one more change would give it.
    pub next_sequence: u32,
    pub version: u64,
    /// It has no position if version 1 made this revision, or if that [is a lapse](Self::is_lapse).
    pub moment: Moment,
    /// The time of the holder's last change, or of the owner's last move.
    pub changed: Time,
    /// Why it lacks some of the time that its holder booked.
    pub loss: Option<String>,
    /// The start of the time that its mark has freed. That time is still part of `span`.
    pub freed: Option<Minute>,
    /// Why the owner last said that the plan does not allow it.
    pub notice: Option<String>,
    /// Its live claims, in the newest revision only. Version 1's may be live and have no time left.
    pub claims: Vec<Claim>,
    /// Its sealed load, or else its record of version 1.
    pub sealed: Option<Value>,
    pub old: Option<Recorded>,
    /// Present while it is held or requested, and once it has lapsed.
    pub hold: Option<Hold>,
    pub remarks: Remarks,
    /// The owner's reason, once that has been opened.
    pub reason: Option<String>,
}

/// A revision with its load, if that can be opened.
pub type Opened = (Placed, Option<Load>);

impl Placed {
    /// The block of this log that made this revision, unless it is a lapse.
    pub fn height(&self, lineage: Lineage) -> Option<Height> {
        lineage.height_of(self.moment).or(self.old.as_ref().map(|old| old.written))
    }

    pub fn is_lapse(&self) -> bool {
        self.moment.position.is_none() && self.moment != Moment::default()
    }
}

fn is_release(entry: &Entry) -> bool {
    matches!(entry.fact, Fact::Eviction | Fact::Amendment { edit: Edit::Release(_), .. })
}

/// The first stretch of time that `areas` cover without a gap, at the door of the earliest.
pub fn first_stretch(mut areas: Vec<Area>) -> Option<(claims::Lane, Span)> {
    areas.sort_by_key(|area| area.span.start());
    let lane = areas.first()?.lanes.iter().next()?;
    timeline::first_of(areas.iter().filter(|area| area.lanes.contains(lane)).map(|area| (lane, area.span)))
}

impl Story {
    /// There is none if the appointment has never had a claim, or a record of version 1.
    pub fn new(
        (holder, id): (BrokerId, Id),
        (survey, waits): (Arc<Survey>, Arc<OnceLock<Waits>>),
        (booked, old): (Option<Booked>, Option<Recorded>),
        judged: Judged,
        generation: Generation,
    ) -> Option<Self> {
        let (mut steps, claims) = (BTreeMap::<Moment, Step>::new(), judged.claims());
        let takes = claims.iter().map(|claim| (made(claim), claim.origin.is_none()));
        for (moment, by_holder) in takes.chain(old.as_ref().map(|_| (Moment::default(), true))) {
            steps.insert(moment, Step { by_holder, has_moved: true, ..Step::default() });
        }
        // The ruling beside a gift has no room for a reason.
        let mut in_order = Vec::from_iter(claims);
        in_order.sort_by_key(|claim| claim.origin.map(|_| claim.target));
        for claim in in_order {
            if let Some((moment, hold)) = lapse(claim) {
                steps.entry(moment).or_default().lapsed = Some(hold);
            }
            let end = ended(claim);
            for entry in
                claim.amendments.iter().take_while(|entry| end.is_none_or(|end| entry.moment() <= end))
            {
                let notice = Notice::in_entry(entry);
                let remark = Remark::valid_in(entry, survey.site.resource().owner);
                let is_note = matches!(entry.fact, Fact::Amendment { edit: Edit::Note(_), .. });
                if notice.is_some() || remark.is_some() || is_holders(entry) || !is_note {
                    let step = steps.entry(entry.moment()).or_default();
                    match remark {
                        Some(Remark::Ruling(_, why)) => {
                            let is_beside_gift = claim.target == Target::Claim(entry.position);
                            let given = step.remarks.reason.take().filter(|_| is_beside_gift);
                            step.remarks.reason = sealed(why).or(given);
                            step.ruled = judged.rulings().get(&entry.moment()).copied();
                            step.keeps_times = entry.protocol.has(Rule::NoShowsKeepTimes);
                        }
                        Some(Remark::IN_VERSION) => step.remarks.is_load_in_version = true,
                        Some(Remark::Load(piece)) => step.edit.extend(piece),
                        Some(Remark::Stated(time)) => step.stated = Some(time),
                        Some(Remark::Arrival(time)) => step.arrival = Some(time),
                        Some(Remark::Link(_) | Remark::Replaced) | None => {}
                    }
                    if let Some(span) = vacated(entry)
                        .filter(|area| {
                            claim.area.lanes.iter().next().is_some_and(|it| area.lanes.contains(it))
                        })
                        .and_then(|area| area.span.intersection(claim.area.span))
                    {
                        step.vacates = true;
                        step.freed = step.freed.into_iter().chain([Minute::of_claim(span.start())]).min();
                    }
                    step.confirmed = step.confirmed.or(is_confirmation(entry).then(|| entry.party()));
                    step.by_holder |= is_holders(entry);
                    step.has_moved |= is_release(entry);
                    step.notice = notice.or(step.notice.take());
                }
            }
        }
        let booked_in = match judged.first_protocol().filter(|_| old.is_none()) {
            Some((Target::Claim(at), protocol)) => generation_in_version(at.generation, protocol),
            _ => None,
        };
        let mut story = Self {
            holder,
            id,
            survey,
            sealed: booked.map(|booked| booked.sealed),
            old,
            judged,
            waits,
            stretches: OnceLock::new(),
            states: OnceLock::new(),
            steps: Vec::new(),
            generation,
        };
        let says_stranded = |step: &Step| matches!(step.notice, Some(Notice::Stranded(_)));
        for (moment, mut step) in steps {
            // The owner and the holder may both note one edit.
            let is_known = story.steps.last().is_some_and(|last| says_stranded(last) == says_stranded(&step));
            let freed = story.steps.last().and_then(|last| last.freed);
            let is_overruled = story.judged.overruled() == Some(moment);
            if let Some(is_move) = story.judged.placing(moment) {
                (step.is_placed, step.is_owners_move) = (true, is_move);
            }
            let has_time = step.has_moved || step.is_placed || step.vacates || is_overruled;
            let is_note = !step.by_holder && !has_time && !step.has_act() && step.lapsed.is_none();
            if is_note && (is_known || step.notice.is_none()) {
                continue;
            }
            // An owner evicts or moves its own appointment by rows that it signs as the holder.
            step.by_holder &= step.ruled.is_none() && !step.is_placed;
            // An hour allows for the owner's clock.
            let latest = Minute::of_block(moment.time).plus(EARLY_MINUTES_MAX + 60);
            let frees_early = step.freed.is_some_and(|from| freed.is_none() && from > latest);
            if !(step.is_placed || step.by_holder && step.has_moved) {
                step.freed = step.freed.into_iter().chain(freed).min();
            }
            step.freed.take_if(|_| story.judged.is_unfreed_at(moment));
            let leap = if is_overruled { LEAP } else { 0 };
            step.sequence = story.sequence_in(story.generation.at(moment)).saturating_add(leap);
            step.moment = moment;
            match story.steps.last().filter(|_| !step.by_holder && !step.is_owners_move) {
                Some(last) => {
                    step.notice = step.notice.or_else(|| last.notice.clone());
                    (step.is_cut, step.changed) = (
                        last.is_cut
                            || frees_early
                            || step.has_moved && !step.is_placed
                            || step.lapsed.is_some(),
                        last.changed,
                    );
                }
                None => (step.notice, step.changed) = (None, moment.time),
            }
            let first = || Remarks { generation: booked_in, ..Remarks::default() };
            step.remarks =
                step.remarks_after(story.steps.last().map_or_else(first, |last| last.remarks.clone()));
            story.steps.push(step);
        }
        (!story.steps.is_empty()).then_some(story)
    }

    /// The sequence of one more revision, if that is made in `generation`.
    fn sequence_in(&self, generation: u32) -> u32 {
        let Some(last) = self.steps.last() else {
            return self.old.as_ref().map_or(0, |old| old.record.sequence);
        };
        let was_imported =
            last.moment == Moment::default() && self.old.as_ref().is_some_and(|old| old.is_imported);
        let leaps = generation.saturating_sub(self.generation.at(last.moment));
        last.sequence.saturating_add(leaps.max(was_imported.into()).saturating_mul(LEAP).max(1))
    }

    /// The pages in which it has had a claim.
    pub fn pages(&self) -> BTreeSet<claims::Page> {
        self.judged.claims().iter().map(page_of).collect()
    }

    pub fn is_at(&self, facility: &claims::Resource) -> bool {
        self.survey.site.resource() == facility
    }

    pub fn whose(&self) -> (BrokerId, Id) {
        (self.holder, self.id)
    }

    /// Gives its revisions the sequences that they have in the `whole` story, which has further pages.
    pub fn number_as_in(&mut self, whole: &Self) {
        for step in &mut self.steps {
            if let Ok(index) = whole.steps.binary_search_by_key(&step.moment, |it| it.moment) {
                step.sequence_in_whole = Some(whole.steps[index].sequence);
            }
        }
    }

    /// When each revision was made, oldest first.
    pub fn moments(&self) -> impl Iterator<Item = Moment> {
        self.steps.iter().map(|step| step.moment)
    }

    /// Whether one of the holder's transactions before `generation` wrote a row that this story lacks. A move's claims are
    /// its first rows, so that is how a move to a page that was not read shows.
    pub fn lacks_rows_before(&self, generation: u32) -> bool {
        if self.steps[0].moment.position.unwrap_or_default().generation >= generation {
            return false;
        }
        // A move that edits the load too has those notes between its claims and its releases.
        let counts = |entry: &&Entry| {
            is_holders(entry)
                || entry.party() == Party::Holder && matches!(Remark::in_entry(entry), Some(Remark::Load(_)))
        };
        let amendments = self.judged.claims().iter().flat_map(|claim| &claim.amendments).filter(counts);
        let made =
            |claim: &Claim| if let Target::Claim(position) = claim.target { Some(position) } else { None };
        let rows = BTreeSet::from_iter(
            self.judged.claims().iter().filter_map(made).chain(amendments.map(|entry| entry.position)),
        );
        let follows_gap = |at: &Position| at.row > 0 && !rows.contains(&Position { row: at.row - 1, ..*at });
        rows.iter().filter(|at| at.generation < generation).any(follows_gap)
    }

    /// The first moment after revision `index` at which the appointment's time changed.
    pub fn moved_after(&self, index: usize) -> Option<Moment> {
        self.steps[index + 1..].iter().find(|step| step.has_moved || step.vacates).map(|step| step.moment)
    }

    /// When a mark freed the time that revision `index` lacks, if it lacks any.
    pub fn freed_at(&self, index: usize) -> Option<Moment> {
        self.steps[..=index]
            .iter()
            .rev()
            .take_while(|step| step.freed.is_some())
            .last()
            .map(|step| step.moment)
    }

    /// As [`Survey::stretches_in`] takes it.
    pub fn as_told(&self) -> ((BrokerId, claims::Tag), &Judged) {
        ((self.holder, self.id.tag()), &self.judged)
    }

    pub fn judged(&self) -> &Judged {
        &self.judged
    }

    /// The claim of the holder's own from which links lead to the claim `target`, or else its first. Version 1 has left no such row.
    pub fn origin(&self, target: Target) -> Option<(claims::Page, Position)> {
        let own = |claim: &Claim| match claim.target {
            Target::Claim(position) if claim.origin.is_none() => Some((page_of(claim), position)),
            _ => None,
        };
        let (root, all) = (self.judged.root(target), self.judged.claims().iter());
        all.filter_map(own).min_by_key(|(_, position)| (Target::Claim(*position) != root, *position))
    }

    pub fn revisions(&self) -> Vec<Placed> {
        (0..self.steps.len()).map(|index| self.revision(index)).collect()
    }

    /// The index of its newest revision.
    pub fn last(&self) -> usize {
        self.steps.len() - 1
    }

    /// The appointment as it is.
    pub fn newest(&self) -> Placed {
        self.revision(self.last())
    }

    /// The appointment as its holder last booked, moved or cancelled it, and after each owner's move or extension since. The
    /// holder's own record may have any of those places, since a record that follows an owner's move writes nothing here.
    pub fn places_since_holder(&self) -> Vec<Placed> {
        let is_extension = |it: &Placed| {
            it.state.is_mark() || it.state.holds_door() && it.span.start.time() <= it.moment.time
        };
        let mut places = Vec::new();
        for (index, step) in self.steps.iter().enumerate().rev() {
            if index == 0 || step.by_holder || step.is_owners_move {
                places.push(self.revision(index));
                if step.by_holder && !places.last().is_some_and(is_extension) {
                    break;
                }
            }
        }
        places
    }

    /// The remarks of revision `index`, which starts at `start`.
    fn remarks_at(&self, index: usize, start: Minute) -> Remarks {
        let remarks = self.steps[index].remarks.clone();
        // A holder cannot move a visit that is marked, so only an owner's move can follow an arrival that states no time.
        let due =
            remarks.arrived.filter(|it| it.saved.is_some() || self.judged.links() > 0).and_then(|arrived| {
                let then = self.steps[..=index].iter().rposition(|step| step.moment.time <= arrived.at);
                Some(self.stretch_after(then.unwrap_or(0))?.1.start).filter(|due| *due != start)
            });
        Remarks { due, ..remarks }
    }

    /// Where the appointment was after revision `index`, or where it last was if it had ended.
    fn stretch_after(&self, index: usize) -> Option<(claims::Lane, Span)> {
        let is_all_live = index + 1 == self.steps.len() && self.steps[index].freed.is_none();
        let live = self.judged.claims().iter().take_while(|_| is_all_live).flat_map(|claim| &claim.live);
        first_stretch(live.cloned().collect()).or_else(|| {
            self.stretches.get_or_init(|| timeline::stretches(self.judged.claims(), self.moments()))[index]
        })
    }

    /// The state and the hold of its least firm claim after revision `index`, if any was live.
    fn state_after(&self, index: usize) -> Option<Standing> {
        if index + 1 == self.steps.len() {
            let live = self.judged.claims().iter().filter(|claim| claim.is_live());
            return live.map(|claim| (State::of(claim), claim.hold)).max_by_key(|it| it.0);
        }
        let waits = self.waits.get_or_init(|| {
            self.survey.sheets.iter().zip(&self.survey.views).flat_map(timeline::waits).collect()
        });
        self.states.get_or_init(|| {
            timeline::states(self.judged.claims(), (self.judged.holds(), waits), self.moments())
        })[index]
    }

    /// Cuts the `live` claims that version 1's record stands for down to the cells that are really held. Returns why the
    /// appointment then does not have all of `stretch` to itself.
    fn old_loss(
        &self,
        door: &Name,
        stretch: Option<(claims::Lane, Span)>,
        live: &mut [Claim],
    ) -> Option<String> {
        let mut is_disputed = false;
        live.iter().find(|claim| claim.time.is_none())?;
        for claim in live.iter_mut().filter(|claim| claim.time.is_none()) {
            let is_it = |other: &&Claim| (other.holder, other.target) == (claim.holder, claim.target);
            let view = self.survey.page(page_of(claim)).map(|(_, view)| view);
            let cells = Vec::from_iter(view.into_iter().flat_map(|view| view.live()).filter(is_it));
            is_disputed |= cells.iter().any(|cells| cells.state == claims::State::Disputed);
            claim.is_inherited = cells.iter().any(|cells| cells.is_inherited);
            claim.live = cells.iter().flat_map(|cells| cells.live.iter().cloned()).collect();
        }
        if first_stretch(live.iter().flat_map(|claim| claim.live.iter().cloned()).collect()) != stretch {
            return Some(format!("door {door} is no longer held for it"));
        }
        is_disputed.then(|| format!("another appointment was booked at door {door} for some of its time"))
    }

    fn was_requested_before(&self, index: usize) -> bool {
        let has_request = self
            .judged
            .claims()
            .iter()
            .any(|claim| claim.hold.is_some_and(|hold| hold.confirmer == Party::Owner));
        has_request && index > 0 && matches!(self.state_after(index - 1), Some((State::Requested, _)))
    }

    /// An owner must not hide a stranding behind a mark in the same transaction. That a mark ends one is no news.
    fn tells_nothing_new(&self, index: usize) -> bool {
        let Step { notice, ruled, .. } = &self.steps[index];
        *notice == Some(Notice::Restored) && ruled.is_some_and(State::is_mark)
            || self.steps[..index].last().is_none_or(|last| last.notice == *notice)
    }

    pub fn revision(&self, index: usize) -> Placed {
        let (step, stretch) = (&self.steps[index], self.stretch_after(index));
        let (state, hold) = match self.state_after(index) {
            Some((State::Booked, _)) => (step.remarks.mark.unwrap_or_default(), None),
            Some(found) => found,
            None if step.lapsed.is_some() => (State::Lapsed, step.lapsed),
            None if step.by_holder => (State::Cancelled, None),
            None => (State::Evicted, None),
        };
        let old_door = self.old.as_ref().map(|old| old.door.clone());
        let door = stretch.and_then(|(lane, _)| self.survey.door(lane)).or(old_door.clone());
        let door = door.unwrap_or_else(|| Name::new("door", "unnamed").expect("it is a name"));
        let door = old_door.filter(|old| *old == door).map_or(door, |old| self.survey.site.spelled(old));
        let span = stretch.map(|(_, span)| span).or(self.old.as_ref().map(|old| old.span));
        let span = span.unwrap_or_else(|| Span::of_claim(self.judged.claims()[0].area.span));

        let is_newest = index + 1 == self.steps.len();
        let mut claims = Vec::from_iter(
            self.judged.claims().iter().take_while(|_| is_newest).filter(|claim| claim.is_live()).cloned(),
        );
        let cut = step.is_cut.then(|| "the facility's owner has taken back some of its time".to_owned());
        let notice = if let Some(Notice::Stranded(why)) = &step.notice { Some(why.clone()) } else { None };
        let change = match state {
            State::Cancelled => ChangeKind::Cancelled,
            State::Evicted => ChangeKind::Evicted,
            State::Lapsed => ChangeKind::Lapsed,
            _ if step.sequence == 0 => ChangeKind::Booked,
            _ if step.by_holder || step.is_owners_move => ChangeKind::Moved,
            _ if step.has_act() && (!step.has_moved || step.is_placed) && self.tells_nothing_new(index) => {
                match (step.confirmed, step.ruled) {
                    (Some(Party::Holder), None) => ChangeKind::Confirmed,
                    (Some(_), _) => ChangeKind::Approved,
                    (_, Some(State::Arrived)) => ChangeKind::Arrived,
                    (_, Some(State::Completed)) => ChangeKind::Completed,
                    (_, Some(State::NoShow)) => ChangeKind::NoShow,
                    (_, Some(_)) => ChangeKind::Unmarked,
                    (None, None) => ChangeKind::Edited,
                }
            }
            _ if cut.is_some() || notice.is_some() => ChangeKind::Stranded,
            // A move that does not count, and frees nothing, leaves it where it was.
            _ if self.judged.overruled() == Some(step.moment) => ChangeKind::Moved,
            _ => ChangeKind::Restored,
        };
        let version = match self.old.as_ref().filter(|_| index == 0) {
            Some(old) => version::digest(&old.record),
            None => version(self.id, &door, span, state, step.sequence),
        };
        let version = step.remarks.in_version(version);
        Placed {
            holder: self.holder,
            hold,
            remarks: self.remarks_at(index, span.start),
            reason: None,
            id: self.id,
            site: self.survey.site.clone(),
            is_owner_gone: self.survey.expelled.contains(&self.survey.site.resource().owner),
            loss: self.old_loss(&door, stretch, &mut claims).or(cut),
            door,
            span,
            state,
            change,
            is_declined: state == State::Evicted && self.was_requested_before(index),
            is_replaced: is_newest && self.judged.is_replaced(self.survey.site.resource().owner),
            ruled: step.ruled,
            sequence: step.sequence_in_whole.unwrap_or(step.sequence),
            next_sequence: self
                .steps
                .get(index + 1)
                .map_or_else(|| self.sequence_in(self.generation.number), |it| it.sequence),
            version,
            moment: step.moment,
            changed: step.changed,
            freed: step.freed,
            notice,
            claims,
            sealed: self.sealed.clone(),
            old: self.old.clone(),
        }
    }
}

impl std::fmt::Display for ChangeKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// What a move or a cancellation of such a revision `replaces`.
pub fn version(id: Id, door: &Name, span: Span, state: State, sequence: u32) -> u64 {
    version::digest(&(
        id.to_string(),
        door.folded(),
        span.start.in_claim().0,
        span.minutes(),
        state,
        sequence,
    ))
}
