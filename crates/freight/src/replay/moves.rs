//! Which of the claims that an owner has given a holder are an appointment's.
//!
//! Seats cannot tell whether a gift replaces anything, so readers follow links forward from the holder's own claims. A gift counts
//! if its transaction puts a [link](Remark::Link) beside a live claim of that id, and leaves the id one stretch of time at one door.
//! So no owner can make an appointment, revive one, give one a second door, or make one lapse. Any other gift only blocks its door.

use std::collections::{BTreeMap, BTreeSet};

use proofs::BrokerId;
use proofs::claims::{self, Area, Claim, Edit, Entry, Fact, Hold, Moment, Page, Target};

use crate::model::remark::Remark;
use crate::model::time::Span;
use crate::replay::stretch::{is_confirmation, left_after, page_of};
use crate::replay::timeline::{ended, made};

/// Only so many of one appointment's links are followed, since each may cost its readers another round of reads.
pub const LINKS_MAX: usize = 32;
/// Either party may move an appointment until so long after its end, for a truck that is late or overruns.
pub const LATE_MINUTES_MAX: u32 = 12 * 60;
/// A mark frees no time of a visit whose start is further off than this, since it is then more likely a slip than an early truck.
pub const EARLY_MINUTES_MAX: u32 = 4 * 60;
/// An honest appointment has at most one claim for each five minutes of a day.
pub const CLAIMS_MAX: usize = 288;

/// Where an appointment's links lead.
#[derive(Clone, Default)]
pub struct Links {
    /// How many there are, whether or not they count.
    pub count: usize,
    /// The transactions whose links count, and whether each has changed the door or the time.
    pub moves: BTreeMap<Moment, bool>,
    /// The pages that the links name.
    pub pages: BTreeSet<Page>,
    /// The pages in which the gifts under its id say that the holder has booked.
    pub origins: BTreeSet<Page>,
}

/// The time that `entry` frees while it leaves its claim live.
pub fn vacated(entry: &Entry) -> Option<&Area> {
    match &entry.fact {
        Fact::Amendment { edit: Edit::Vacate(area), .. } => Some(area),
        _ => None,
    }
}

/// The one stretch that `claims` have after the transactions that `are_done`, and whether any of that has been vacated.
fn stretch(claims: &[&Claim], are_done: impl Fn(Moment) -> bool) -> Option<(claims::Lane, Span, bool)> {
    let live = claims.iter().filter(|it| are_done(made(it)) && !ended(it).is_some_and(&are_done));
    let (mut areas, mut is_vacated) = (Vec::new(), false);
    for (nth, claim) in live.enumerate() {
        if nth == CLAIMS_MAX {
            return None;
        }
        let rows = || claim.amendments.iter().filter(|it| are_done(it.moment()));
        let left = left_after(claim, rows());
        is_vacated |= rows()
            .filter_map(vacated)
            .any(|cut| left.iter().any(|it| it.span.intersection(cut.span).is_some()));
        areas.extend(left);
    }
    areas.sort_by_key(|area| area.span.start());
    let (first, last) = (areas.first()?, areas.last()?);
    let is_whole = first.lanes.len() == 1
        && areas.is_sorted_by(|one, next| one.lanes == next.lanes && one.span.end() == next.span.start());
    let span = Span { end: Span::of_claim(last.span).end, ..Span::of_claim(first.span) };
    Some((first.lanes.iter().next().filter(|_| is_whole)?, span, is_vacated))
}

/// Whether `claim` was live just before the transaction of `moment`.
fn was_live(claim: &Claim, moment: Moment) -> bool {
    made(claim) < moment && ended(claim).is_none_or(|end| moment <= end)
}

/// Whether a move of `claims` at `moment` to `span` neither revives what is over nor puts it in the past.
fn is_in_time(claims: &[&Claim], moment: Moment, span: Span, owner: BrokerId) -> bool {
    let mut earlier = claims.iter().filter(|it| was_live(it, moment));
    moment.time <= span.end.time()
        && earlier.any(|it| moment.time <= Span::of_claim(it.area.span).end.plus(LATE_MINUTES_MAX).time())
        && replaced_at(claims.iter().copied(), owner).is_none_or(|at| moment <= at)
}

/// When the holder noted that the appointment of `claims` [is replaced](Remark::Replaced). The note outlasts the claim that it is
/// beside, which an owner releases when it takes a mark back.
pub fn replaced_at<'a>(claims: impl IntoIterator<Item = &'a Claim>, owner: BrokerId) -> Option<Moment> {
    let notes = claims.into_iter().flat_map(|claim| &claim.amendments);
    notes.filter(|it| Remark::valid_in(it, owner) == Some(Remark::Replaced)).map(Entry::moment).min()
}

/// Whether each hold that `claims` were given at `moment` is one that they had just before. A holder's hold that lapses is in no
/// list, so an owner that could add one could evict unseen.
fn keeps_holds(claims: &[&Claim], holds: &BTreeMap<Target, Hold>, moment: Moment) -> bool {
    let is_unconfirmed =
        |it: &&&Claim| !it.amendments.iter().any(|entry| entry.moment() < moment && is_confirmation(entry));
    let earlier = claims.iter().filter(|it| was_live(it, moment)).filter(is_unconfirmed);
    let had = Vec::from_iter(earlier.filter_map(|it| holds.get(&it.target)));
    let given = claims.iter().filter(|it| made(it) == moment);
    given.filter_map(|it| holds.get(&it.target)).all(|hold| had.contains(&hold))
}

/// Follows the links of one id's `claims` from the pages that its holder has `filed`, and drops the gifts that do not count.
/// `holds` has the holds that the claims were made with.
pub fn follow(
    claims: &mut Vec<Claim>,
    holds: &BTreeMap<Target, Hold>,
    filed: &BTreeSet<Page>,
    owner: BrokerId,
) -> Links {
    let mut links = Links { origins: claims.iter().filter_map(|it| it.origin).collect(), ..Links::default() };
    let (mut gifts, mut last) = (BTreeSet::<Target>::new(), None);
    while links.count < LINKS_MAX {
        let counts = |claim: &&Claim| match claim.origin {
            Some(_) => gifts.contains(&claim.target),
            None => filed.contains(&page_of(claim)) || links.pages.contains(&page_of(claim)),
        };
        let next_link = |claim: &Claim| {
            let link = |entry: &Entry| match Remark::valid_in(entry, owner)? {
                Remark::Link(pages) if last.max(Some(made(claim))) < Some(entry.moment()) => {
                    Some((entry.moment(), pages))
                }
                _ => None,
            };
            claim.amendments.iter().find_map(link).filter(|(at, _)| ended(claim).is_none_or(|end| *at <= end))
        };
        let Some((moment, pages)) = claims.iter().filter(counts).filter_map(next_link).min() else { break };
        let is_new = |it: &&Claim| it.origin.is_some() && made(it) == moment && pages.contains(&page_of(it));
        let all = Vec::from_iter(claims.iter().filter(|it| counts(it) || is_new(it)));
        if let Some((lane, span, false)) = stretch(&all, |at| at <= moment) {
            let before = stretch(&all, |at| at < moment).map(|(lane, span, _)| (lane, span));
            let is_move = before != Some((lane, span));
            if (!is_move || is_in_time(&all, moment, span, owner)) && keeps_holds(&all, holds, moment) {
                links.moves.insert(moment, is_move);
                gifts.extend(claims.iter().filter(is_new).map(|it| it.target));
            }
        }
        links.pages.extend(pages);
        (links.count, last) = (links.count + 1, Some(moment));
    }
    claims.retain(|claim| claim.origin.is_none() || gifts.contains(&claim.target));
    links
}
