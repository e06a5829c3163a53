//! Which appointments a plan strands, and the notes that tell their holders.
//!
//! An edit puts a note beside each claim whose appointment it strands, or allows again. Seats copy the note to the
//! holder's folder, so it reaches the holder's feed and raises the appointment's sequence.

use std::collections::{BTreeMap, BTreeSet};

use proofs::Time;
use proofs::claims::{Against, Amendment, Change, Claims, Edit, Fact, GUARDS_MAX, Guard, Party};
use proofs::codec::List;

use crate::model::ask::Decision;
use crate::model::name::Id;
use crate::model::notice::Notice;
use crate::model::site::SiteRules;
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::replay::story::{Placed, Story};
use crate::replay::stretch::{Stretch, page_of};
use crate::replay::survey::Survey;
use crate::rules::attempt::{Attempt, Stop};
use crate::rules::room::{list, party_of};
use crate::rules::taking::amend;

/// How many notes go in one transaction at most. The first of them commit with the plan itself.
const NOTES_AT_ONCE: usize = 512;

/// How many notes one edit writes for one holder in one page, and how many in all. Only a flood needs more, and its
/// holder's lists are still held to the plan.
const NOTES_PER_PAGE_MAX: usize = 1024;

const NOTES_MAX: usize = 128 * NOTES_AT_ONCE;

/// Every appointment that has not ended by `now` lies within this.
pub fn ahead(now: Minute) -> Span {
    Span { start: now.minus(DAY_MINUTES), end: Minute::NEVER }
}

/// What conflicts with every row that bears on an appointment during what is left of the `closed` times, unless that takes too
/// many guards.
pub fn guards_on(survey: &Survey, closed: &[Span], now: Minute) -> Option<List<Guard, GUARDS_MAX>> {
    let booked = survey.stretches().into_iter().map(|stretch| stretch.span);
    let booked = booked.filter(|span| closed.iter().any(|closed| closed.overlaps(*span)));
    let pages = BTreeSet::from_iter(closed.iter().copied().chain(booked).flat_map(|span| {
        let [first, last] = span.pages();
        first.max(ahead(now).start.page()).through(last).take(GUARDS_MAX + 1)
    }));
    let guard = |page| Guard { resource: survey.site.resource().clone(), page, against: Against::AnyRow };
    list(pages.into_iter().map(guard)).ok()
}

pub fn says_stranded(note: &Amendment) -> bool {
    matches!(&note.change, Change::Of(_, Edit::Note(it)) if matches!(Notice::parse(it), Some(Notice::Stranded(_))))
}

/// As many of the first `notes` as fit in a transaction that has `guards`. A mark or a move may make a stranding untrue, so the
/// transaction conflicts with any that overtakes it. See [`Survey::without_overtakers`].
pub fn first_notes(notes: &[Amendment], mut guards: List<Guard, GUARDS_MAX>) -> Claims {
    let mut amendments = Vec::new();
    for note in notes.iter().take(NOTES_AT_ONCE) {
        let (Amendment { resource, page, holder, .. }, is_stranding) = (note, says_stranded(note));
        // An owner signs as the holder of its own appointments.
        let is_own = *holder == resource.owner;
        let guard =
            Guard { resource: resource.clone(), page: *page, against: Against::OwnersRowsOn(*holder) };
        if is_stranding && !is_own && !guards.contains(&guard) {
            let Ok(more) = list(guards.iter().cloned().chain([guard])) else { break };
            guards = more;
        }
        amendments.push(Amendment { is_guarded: is_stranding, ..note.clone() });
    }
    Claims { amendments: List::first_of(amendments), guards, ..Claims::default() }
}

/// A holder pays for its own notes, so an owner that keeps changing its plan gets only this many from it for each claim.
const OWN_NOTES_MAX: usize = 8;

impl Story {
    /// The note that its holder is to write, if one is due and may be written.
    fn own_note(&self, now: Minute) -> Option<Amendment> {
        let placed = self.newest();
        let note = placed.notice_due(now)?;
        let claim = placed.claims.iter().rfind(|claim| !claim.live.is_empty())?;
        let own = claim.amendments.iter().filter(|entry| entry.party() == Party::Holder);
        let has_room = own.filter_map(Notice::in_entry).count() < OWN_NOTES_MAX
            && self.survey.page(page_of(claim))?.0.has_room(claim.holder, Party::Holder);
        has_room.then(|| amend(placed.site.resource(), claim, note))
    }
}

impl Attempt<'_> {
    /// Has the holder note those of the appointments `ids` that are untold. If it `is_guarded`, any edit meanwhile is a conflict.
    pub fn note_untold(&self, ids: &BTreeSet<Id>, is_guarded: bool) -> Result<Decision<()>, Stop> {
        let stories = self.stories(ids)?;
        let open = stories.iter().filter(|story| !self.would_be_contradicted(&story.newest(), self.now));
        let notes = open.filter_map(|story| story.own_note(self.now));
        let amendments = list(notes.map(|note| Amendment { is_guarded, ..note }))?;
        if let Some(Amendment { resource, .. }) = amendments.first() {
            if is_guarded {
                self.depend_on_key(resource.plan_key(None));
            }
            self.claim(Claims { amendments, ..Claims::default() });
        }
        Ok(Decision::of(()))
    }
    /// Whether the plan in force allows `placed`, though one of its holder's programs has noted by other rules that it does not.
    /// That program would answer each `restored` with another `stranded`.
    fn would_be_contradicted(&self, placed: &Placed, now: Minute) -> bool {
        Notice::last_in(placed.claims.iter().flat_map(|claim| &claim.amendments)).is_some_and(|(last, _)| {
            last.party() == Party::Holder
                && Notice::is_by_other_rules(last)
                && self.lineage.height_of(last.moment()) > placed.site.saved_at()
                && placed.verdict(now).noted.is_none()
        })
    }
}

impl Survey {
    /// The appointments that `new` strands as of `now`, but for any that `old` had stranded already.
    pub fn stranded(&self, new: &SiteRules, old: Option<&SiteRules>, now: Minute) -> Vec<Stretch> {
        let mut all = self.members_stretches();
        all.retain(|it| {
            new.verdict_on(it, now).shown.is_some()
                && old.is_none_or(|old| old.verdict_on(it, now).noted.is_none())
        });
        all
    }

    /// `notes`, but for the strandings of each visitor that has amended a claim here `since` that date, or may have done so unseen.
    /// A transaction that has been overtaken leaves those out, so no visitor can starve it. A holder writes a missing note itself.
    pub fn without_overtakers(&self, notes: &[Amendment], since: Option<Time>) -> Vec<Amendment> {
        let Some(since) = since else { return notes.to_vec() };
        let amended = self.sheets.iter().flat_map(|sheet| sheet.counted()).filter(|it| {
            it.time >= since && it.party() == Party::Holder && matches!(it.fact, Fact::Amendment { .. })
        });
        let overtakers = BTreeSet::from_iter(amended.map(|it| it.holder));
        let is_quiet = |Amendment { resource, page, holder, .. }: &Amendment| {
            let is_counted =
                self.page(*page).is_some_and(|(sheet, _)| sheet.has_room(*holder, Party::Holder));
            *holder == resource.owner || is_counted && !overtakers.contains(holder)
        };
        notes.iter().filter(|note| !says_stranded(note) || is_quiet(note)).cloned().collect()
    }

    /// The owner's notes that bring what each holder has been told into line with `terms`, earliest first. [`first_notes`]
    /// guards them.
    pub fn notes_due(&self, terms: &SiteRules, now: Minute) -> Vec<Amendment> {
        let (resource, mut notes, mut noted) =
            (self.site.resource(), Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for stretch in self.members_stretches() {
            let Some(notice) = terms.notice_due(&stretch, now) else { continue };
            let party = party_of(resource.owner, stretch.holder);
            for claim in &stretch.claims {
                let has_room =
                    self.page(page_of(claim)).is_some_and(|(sheet, _)| sheet.has_room(claim.holder, party));
                let noted = noted.entry((page_of(claim), claim.holder)).or_default();
                if has_room
                    && notes.len() < NOTES_MAX
                    && noted.len() < NOTES_PER_PAGE_MAX
                    && noted.insert(claim.target)
                {
                    notes.push(amend(resource, claim, Edit::Note(notice.encode())));
                }
            }
        }
        notes
    }
}
