//! Which of one id's claims, gifts and marks count. Seats check none of that, so every view goes by a [`Judged`], which only
//! [`judge`] makes.
//!
//! Whatever an owner signs, an honest holder's appointment is at one door, within one day's length, and has all the time that
//! it is shown with unless a mark says that the visit is over. No gift makes an appointment, revives one, or makes one lapse.

mod course;
mod sweep;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use proofs::claims::{self, Area, Claim, Edit, Entry, Fact, Hold, Moment, Page, Target, View};
use proofs::{BrokerId, Protocol};

use self::course::Course;
use crate::State;
use crate::model::remark::Remark;
use crate::model::time::Span;
use crate::replay::claim::are_scattered;

/// Only so many of one appointment's links are followed, since each may cost its readers another round of reads.
pub const LINKS_MAX: usize = 32;
/// Either party may move an appointment until so long after its end, for a truck that is late or overruns.
pub const LATE_MINUTES_MAX: u32 = 12 * 60;
/// A mark frees no time of a visit whose start is further off than this, since it is then more likely a slip than an early truck.
pub const EARLY_MINUTES_MAX: u32 = 4 * 60;
/// An honest appointment has at most one claim for each five minutes of a day.
pub const CLAIMS_MAX: usize = 288;

/// One id's claims as its pages have them, by page and then oldest first.
#[derive(Default)]
pub struct Rows<'a> {
    pub claims: Vec<Cow<'a, Claim>>,
    /// The holds that its claims were made with. A confirmed claim has forgotten its hold.
    pub holds: BTreeMap<Target, Hold>,
    /// The protocol version that wrote each.
    pub protocols: BTreeMap<Target, Protocol>,
}

/// How much of an appointment's history some [`Rows`] have.
#[derive(Clone, Copy)]
pub enum Scope<'a> {
    /// All that its links lead to. With it come its pages, in which a gift finds the claims that were in its way.
    Whole(&'a BTreeMap<Page, &'a View>),
    /// Only some days, so a gift's link may be out of sight. A gift counts if these rows say nothing against it, and it is none
    /// of these, which the whole history has ruled out.
    Days(&'a BTreeSet<Target>),
}

/// Where else an id's rows may lie.
#[derive(Default)]
pub struct Leads {
    /// The pages that its links name.
    pub pages: BTreeSet<Page>,
    /// The pages in which its gifts say that the holder has booked.
    pub origins: BTreeSet<Page>,
    /// The transactions of the gifts whose links have not been seen.
    pub unlinked: BTreeSet<Moment>,
}

/// What counts of one id's rows.
#[derive(Clone, Default)]
pub struct Judged {
    claims: Vec<Claim>,
    holds: BTreeMap<Target, Hold>,
    first_protocol: Option<(Target, Protocol)>,
    findings: Findings,
    /// The sweep that has left it as only a record.
    spared: Option<Moment>,
    /// Whether it is in pieces, by its holder's doing.
    is_scattered: bool,
}

/// What one pass over an id's rows finds.
#[derive(Clone, Default)]
struct Findings {
    /// The one ruling of each transaction that has any.
    rulings: BTreeMap<Moment, State>,
    /// How many links there are, whether or not they count.
    links: usize,
    /// The transactions whose links count, and whether each is a move. Any other takes anew the time that a mark had freed.
    placings: BTreeMap<Moment, bool>,
    /// For each gift that counts, the holder's own claim from which links lead to it, if that is in sight, and else the gift.
    roots: BTreeMap<Target, Target>,
    strays: BTreeSet<Target>,
    /// See [`Judged::is_unfreed_at`].
    unfreed: BTreeSet<Moment>,
    /// See [`Judged::overruled`].
    overruled: Option<Moment>,
    /// The first stretch of its time, with any that a mark has freed.
    span: Option<Span>,
    is_moved_by_owner: bool,
    /// Whether its holder has ever put it in pieces.
    is_waived: bool,
}

/// The time that `entry` frees while it leaves its claim live.
pub fn vacated(entry: &Entry) -> Option<&Area> {
    match &entry.fact {
        Fact::Amendment { edit: Edit::Vacate(area), .. } => Some(area),
        _ => None,
    }
}

/// Judges the `rows` of one id at a facility of `owner`. Its holder may have `departed` from the federation.
pub fn judge(rows: Rows, scope: Scope, (owner, has_departed): (BrokerId, bool)) -> Judged {
    let Course { mut findings, forfeits, .. } = Course::of(&rows, scope, owner);
    let counted = rows.claims.into_iter().filter(|it| !findings.strays.contains(&it.target));
    let mut claims = Vec::from_iter(counted.map(Cow::into_owned));
    for claim in &mut claims {
        for (release, is_last) in forfeits.get(&claim.target).into_iter().flatten() {
            let nth = claim.amendments.partition_point(|it| it.position <= release.position);
            claim.amendments.insert(nth, release.clone());
            if *is_last {
                claim.amendments.truncate(nth + 1);
                claim.state = claims::State::Evicted;
            }
        }
    }
    let spared = sweep::settle(&mut claims, &findings.rulings, owner, has_departed);
    if let Some(sweep) = spared {
        findings.rulings.split_off(&sweep);
        findings.unfreed.split_off(&sweep);
        findings.overruled.take_if(|moment| sweep <= *moment);
    }
    let is_scattered = findings.is_waived && are_scattered(claims.iter().filter(|it| it.is_live()));
    let first_protocol = rows.protocols.into_iter().find(|(it, _)| !findings.strays.contains(it));
    Judged { claims, holds: rows.holds, first_protocol, findings, spared, is_scattered }
}

impl Rows<'_> {
    /// Which further pages the [whole](Scope::Whole) history needs. This copies no row, so it can be asked after each round of reads.
    pub fn leads(&self, pages: &BTreeMap<Page, &View>, owner: BrokerId) -> Leads {
        match self.claims.iter().all(|it| it.amendments.is_empty()) {
            true => Leads::default(),
            false => Course::of(self, Scope::Whole(pages), owner).leads,
        }
    }
}

/// The mark that these `rulings`, oldest first, leave, and when that was made.
fn last_mark<'a>(
    mut rulings: impl DoubleEndedIterator<Item = (&'a Moment, &'a State)>,
) -> Option<(State, Moment)> {
    let (moment, state) = rulings.rfind(|(_, state)| **state != State::Evicted)?;
    state.is_mark().then_some((*state, *moment))
}

/// The same by the rulings of `owner` that are beside `claims`. A transaction that rules in two ways there leaves no mark.
fn mark_beside<'a>(claims: impl Iterator<Item = &'a Claim>, owner: BrokerId) -> Option<(State, Moment)> {
    let mut rulings = BTreeMap::new();
    for entry in claims.flat_map(|claim| &claim.amendments) {
        if let Some(Remark::Ruling(state, _)) = Remark::valid_in(entry, owner) {
            let its = rulings.entry(entry.moment()).or_insert(state);
            *its = if *its == state { state } else { State::Booked };
        }
    }
    last_mark(rulings.iter())
}

impl Judged {
    /// Every claim that counts, live or not.
    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    /// Their amendments, for a caller that makes cut notes whole.
    pub fn notes_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.claims.iter_mut().flat_map(|claim| &mut claim.amendments).filter(|it| it.may_be_cut())
    }

    /// The gifts under its id that are no part of it. They only block their doors.
    pub fn strays(&self) -> &BTreeSet<Target> {
        &self.findings.strays
    }

    /// Whether the gift `target` is part of it.
    pub fn counts(&self, target: Target) -> bool {
        self.findings.roots.contains_key(&target)
    }

    /// See [`Rows::holds`].
    pub fn holds(&self) -> &BTreeMap<Target, Hold> {
        &self.holds
    }

    /// Its first claim that a row has made, and the protocol version of that row.
    pub fn first_protocol(&self) -> Option<(Target, Protocol)> {
        self.first_protocol
    }

    /// The state that the owner gave it in each transaction that gave one.
    pub fn rulings(&self) -> &BTreeMap<Moment, State> {
        &self.findings.rulings
    }

    /// The mark of the visit that `some` of its claims make up, and when that was made. A modified client can add any claims to a marked id, so if the id
    /// is in pieces, only those have the mark that have it beside them.
    pub fn mark_of<'a>(
        &self,
        some: impl Iterator<Item = &'a Claim>,
        owner: BrokerId,
    ) -> Option<(State, Moment)> {
        if self.is_scattered { mark_beside(some, owner) } else { last_mark(self.findings.rulings.iter()) }
    }

    /// Whether these [few days](Scope::Days) show another mark than the `whole` history has. An honest owner puts each ruling
    /// beside every claim.
    pub fn is_misleading(&self, whole: &Self) -> bool {
        let mark = |it: &Self| last_mark(it.rulings().iter()).map(|(mark, _)| mark);
        self.rulings().iter().any(|(moment, state)| whole.rulings().get(moment) != Some(state))
            || self.span().is_some() && mark(self) != mark(whole)
    }

    /// Whether the transaction at `moment` moved it, if the owner placed it then.
    pub fn placing(&self, moment: Moment) -> Option<bool> {
        self.findings.placings.get(&moment).copied()
    }

    /// How many links it has, whether or not they count.
    pub fn links(&self) -> usize {
        self.findings.links
    }

    /// The holder's own claim from which links lead to the claim `target`. That may be `target` itself.
    pub fn root(&self, target: Target) -> Target {
        self.findings.roots.get(&target).copied().unwrap_or(target)
    }

    /// Whether the transaction at `moment` has left it live with no vacated time, though it had some or was to have some.
    pub fn is_unfreed_at(&self, moment: Moment) -> bool {
        self.findings.unfreed.contains(&moment)
    }

    /// The first transaction whose gift was linked and does not count, or whose vacating counts as a release. Only a modified
    /// owner signs one, and release 0.3.0 took some of those at their word.
    pub fn overruled(&self) -> Option<Moment> {
        self.findings.overruled
    }

    pub fn spared(&self) -> Option<Moment> {
        self.spared
    }

    /// Whether its holder has noted that it [is replaced](Remark::Replaced).
    pub fn is_replaced(&self, owner: BrokerId) -> bool {
        let mut notes = self.claims.iter().flat_map(|claim| &claim.amendments);
        notes.any(|it| Remark::valid_in(it, owner) == Some(Remark::Replaced))
    }

    /// Where it is, with any time that a mark has freed, unless it has ended.
    pub fn span(&self) -> Option<Span> {
        self.findings.span
    }

    pub fn was_ever_moved_by_owner(&self) -> bool {
        self.findings.placings.values().any(|is_move| *is_move)
    }

    /// Whether the owner has moved it since its holder last did.
    pub fn is_moved_by_owner(&self) -> bool {
        self.findings.is_moved_by_owner
    }
}
