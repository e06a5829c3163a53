//! What a few claims and their amendments say by themselves.

use std::borrow::Borrow;
use std::collections::BTreeSet;

use proofs::claims::{self, Area, Claim, Edit, Entry, Fact, Old, Page, PageRows, Party, Target};
use proofs::{BrokerId, Time};

use crate::State;
use crate::model::notice::Notice;
use crate::model::remark::Remark;

/// A claim lies within one page.
pub fn page_of(claim: &Claim) -> Page {
    Page::of(claim.area.span.start())
}

pub fn is_confirmation(entry: &Entry) -> bool {
    matches!(entry.fact, Fact::Amendment { edit: Edit::Confirm, .. })
}

/// Whether `entry` is part of its holder's own booking, move or cancellation.
pub fn is_holders(entry: &Entry) -> bool {
    entry.party() == Party::Holder
        && Notice::in_entry(entry).is_none()
        && Remark::in_entry(entry).is_none()
        && !is_confirmation(entry)
}

/// What is left of `claim` after some of its `amendments`, whether or not it is a hold that has lapsed.
pub fn left_after<'a>(claim: &Claim, amendments: impl IntoIterator<Item = &'a Entry>) -> Vec<Area> {
    let retargeted = |entry: &Entry| match &entry.fact {
        Fact::Amendment { by, edit: edit @ Edit::Release(_), .. } => {
            let fact = Fact::Amendment { by: *by, target: Target::Old(claim.tag), edit: edit.clone() };
            Some(Entry { fact, ..*entry })
        }
        fact => (*fact == Fact::Eviction).then(|| entry.clone()),
    };
    let releases = Vec::from_iter(amendments.into_iter().filter_map(retargeted));
    if releases.is_empty() {
        return vec![claim.area.clone()];
    }
    let alone = Old { holder: claim.holder, tag: claim.tag, area: claim.area.clone(), is_inherited: false };
    PageRows::new(claim.holder, page_of(claim), releases, [alone]).at(Time(0)).claims()[0].live.clone()
}

/// Whether one id's live `claims` hold anything but one stretch of time at one door, in one state. Version 1's are held to their record.
pub fn are_scattered<'a>(claims: impl IntoIterator<Item = &'a Claim> + Clone) -> bool {
    let mut areas = Vec::from_iter(claims.clone().into_iter().flat_map(|claim| &claim.live));
    areas.sort_by_key(|area| area.span.start());
    let states = BTreeSet::from_iter(claims.clone().into_iter().map(State::of));
    let is_whole = states.len() == 1
        && areas.iter().all(|area| area.lanes.len() == 1)
        && areas.is_sorted_by(|one, next| one.lanes == next.lanes && one.span.end() == next.span.start());
    !is_whole && claims.into_iter().any(|claim| claim.time.is_some())
}

/// The parts of `span` before and after `other`.
pub fn outside(span: claims::Span, other: claims::Span) -> impl Iterator<Item = claims::Span> {
    let before = claims::Span::between(span.start(), other.start().min(span.end()));
    before.into_iter().chain(claims::Span::between(other.end().max(span.start()), span.end()))
}

/// The last notice that bears on the clocks by which `claims` were booked. One that the appointment is restored says that those
/// were back, unless it came with a mark. Only the holder can deny that.
pub fn word_on_clocks(claims: &[impl Borrow<Claim>], owner: BrokerId) -> Option<(&Entry, Notice)> {
    let entries = || claims.iter().flat_map(|claim| &claim.borrow().amendments);
    let is_mark = |it: &&Entry| matches!(Remark::valid_in(it, owner), Some(Remark::Ruling(state, _)) if state.is_mark());
    let marks = BTreeSet::from_iter(entries().filter(is_mark).map(Entry::moment));
    Notice::last_in(entries().filter(|it| {
        it.party() == Party::Holder
            || Notice::in_entry(it) == Some(Notice::Restored) && !marks.contains(&it.moment())
    }))
}
