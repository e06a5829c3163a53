//! Where an appointment was, and in which state, after each of its revisions.
//!
//! A modified client chooses how many claims and revisions one id has. So all revisions are worked out in one pass, and none
//! replays a page.

use std::collections::{BTreeMap, BTreeSet};

use proofs::Time;
use proofs::claims::{
    self, Area, Claim, Edit, Entry, Fact, Hold, Lane, Moment, PAGE_MINUTES, PageRows, Position, Target, View,
};

use crate::State;
use crate::model::time::Span;
use crate::replay::claim::{is_confirmation, outside};

/// An earlier revision joins at most this many pieces of time. An honest one has at most one for each five minutes of a day.
const PIECES_JOINED_MAX: usize = 512;
/// A page's queues are traced for about this many pairs of a row and a lane, and always at each claim's first lane. An honest
/// claim has one lane, and never queues.
const TRACED_MAX: usize = 1 << 15;
const NEVER: Moment = Moment { time: Time(u64::MAX), position: None };

/// When each claim that has been queued began to stand.
pub type Waits = BTreeMap<Target, Moment>;

/// When `claim` lapsed, and as which hold.
pub fn lapse(claim: &Claim) -> Option<(Moment, Hold)> {
    let hold = claim.hold.filter(|_| claim.state == claims::State::Lapsed)?;
    Some((Moment { time: hold.lapse, position: None }, hold))
}

pub fn ended(claim: &Claim) -> Option<Moment> {
    claim.ending().map(Entry::moment).or(lapse(claim).map(|(moment, _)| moment))
}

pub fn made(claim: &Claim) -> Moment {
    let Target::Claim(position) = claim.target else { return Moment::default() };
    Moment { time: claim.time.unwrap_or_default(), position: Some(Position { row: 0, ..position }) }
}

/// The partial releases of `claim` at `lane`, oldest first. Vacated time is free for others, and is still part of the appointment.
pub fn cuts(
    claim: &Claim,
    lane: Lane,
    with_vacated: bool,
) -> impl DoubleEndedIterator<Item = (Moment, claims::Span)> {
    claim.amendments.iter().filter_map(move |entry| {
        let Area { span, lanes } = match &entry.fact {
            Fact::Amendment { edit: Edit::Release(Some(area)), .. } => area,
            Fact::Amendment { edit: Edit::Vacate(area), .. } if with_vacated => area,
            _ => return None,
        };
        Some((entry.moment(), span.intersection(claim.area.span).filter(|_| lanes.contains(lane))?))
    })
}

/// The first stretch of time that `pieces`, which come by start, cover without a gap, at the lane of the earliest.
pub fn first_of(mut pieces: impl Iterator<Item = (Lane, claims::Span)>) -> Option<(Lane, Span)> {
    let (lane, mut span) = pieces.next().map(|(lane, span)| (lane, Span::of_claim(span)))?;
    for next in pieces.filter(|piece| piece.0 == lane).map(|piece| Span::of_claim(piece.1)) {
        span.end = if next.start <= span.end { next.end.max(span.end) } else { span.end };
    }
    Some((lane, span))
}

/// A claim waits until the last minute that it shares with an earlier claim has been given up by one of the two.
pub fn waits((sheet, view): (&PageRows, &View)) -> Waits {
    // A page is read with one row from before a bulk eviction. If that is a gift, it comes without its release.
    let is_swept =
        |it: &Claim| it.origin.is_some() && Some(it.target) < sheet.evicted(it.holder).map(Target::Claim);
    let rows: usize = view.claims().iter().map(|claim| 1 + claim.amendments.len()).sum();
    let (mut by_lane, mut waits) = (BTreeMap::<_, Vec<_>>::new(), Waits::new());
    for claim in view.claims().iter().filter(|it| !is_swept(it)) {
        let lanes = claim.area.lanes.iter().take(TRACED_MAX.div_ceil(rows));
        lanes.for_each(|lane| by_lane.entry(lane).or_default().push(claim));
        waits.extend((claim.state == claims::State::Queued).then_some((claim.target, NEVER)));
    }
    let minutes = |span: claims::Span| usize::from(span.offsets().0)..usize::from(span.offsets().1);
    let [mut taken_until, mut own_until] = [(); 2].map(|()| vec![Moment::default(); PAGE_MINUTES as usize]);
    for (lane, claims) in by_lane.into_iter().filter(|(_, claims)| claims.len() > 1) {
        taken_until.fill(Moment::default());
        for claim in claims {
            own_until[minutes(claim.area.span)].fill(ended(claim).unwrap_or(NEVER));
            cuts(claim, lane, true).rev().for_each(|(moment, span)| own_until[minutes(span)].fill(moment));
            let mut until = waits.get(&claim.target).copied().unwrap_or_default();
            for minute in minutes(claim.area.span) {
                until = until.max(taken_until[minute].min(own_until[minute]));
                taken_until[minute] = taken_until[minute].max(own_until[minute]);
            }
            waits.extend((claim.time.is_some() && until > made(claim)).then_some((claim.target, until)));
        }
    }
    waits
}

/// The first stretch of `claims` after each of `moments`, which come in order, or else the last stretch that they had. Each
/// claim is followed at its first lane.
pub fn stretches(claims: &[Claim], moments: impl Iterator<Item = Moment>) -> Vec<Option<(Lane, Span)>> {
    let mut events = Vec::new();
    for (nth, claim) in claims.iter().enumerate() {
        let Some(lane) = claim.area.lanes.iter().next() else { continue };
        let cuts = cuts(claim, lane, false).chain(ended(claim).map(|moment| (moment, claim.area.span)));
        events.push((made(claim), nth, lane, None));
        events.extend(cuts.map(|(moment, cut)| (moment, nth, lane, Some(cut))));
    }
    events.sort_by_key(|event| event.0);
    let (mut events, mut left) =
        (events.into_iter().peekable(), vec![Vec::<claims::Span>::new(); claims.len()]);
    let (mut pieces, mut stretch) = (BTreeMap::new(), None);
    let after = |moment| {
        while let Some((_, nth, lane, cut)) = events.next_if(|event| event.0 <= moment) {
            let mut new = Vec::from_iter(cut.is_none().then_some(claims[nth].area.span));
            if let Some(cut) = cut {
                for hit in left[nth].extract_if(.., |span| span.intersection(cut).is_some()) {
                    pieces.remove(&(hit.start(), nth));
                    new.extend(outside(hit, cut));
                }
            }
            pieces.extend(new.iter().map(|span| ((span.start(), nth), (lane, *span))));
            left[nth].extend(new);
        }
        stretch = first_of(pieces.values().copied().take(PIECES_JOINED_MAX)).or(stretch);
        stretch
    };
    moments.map(after).collect()
}

/// The least firm state among the live `claims` after each of `moments`, with its hold. `holds` are those that the claims
/// were made with.
pub fn states(
    claims: &[Claim],
    (holds, waits): (&BTreeMap<Target, Hold>, &Waits),
    moments: impl Iterator<Item = Moment>,
) -> Vec<Option<(State, Option<Hold>)>> {
    let mut events = Vec::new();
    for (nth, claim) in claims.iter().enumerate() {
        let confirmed = claim.amendments.iter().find(|it| is_confirmation(it)).map_or(NEVER, Entry::moment);
        let (stood, end) =
            (waits.get(&claim.target).copied().unwrap_or(made(claim)), ended(claim).unwrap_or(NEVER));
        for moment in BTreeSet::from([made(claim), confirmed, stood, end]) {
            let hold = claim.hold.or(holds.get(&claim.target).copied()).filter(|_| moment < confirmed);
            let state =
                if moment < stood { State::Queued } else { State::awaiting(hold.map(|it| it.confirmer)) };
            events.push((moment, nth, (moment < end).then_some((state, hold))));
        }
    }
    events.sort_by_key(|event| event.0);
    let (mut events, mut of_claim, mut live) =
        (events.into_iter().peekable(), vec![State::Booked; claims.len()], BTreeMap::new());
    let after = |moment| {
        while let Some((_, nth, new)) = events.next_if(|event| event.0 <= moment) {
            live.remove(&(of_claim[nth], nth));
            if let Some((state, hold)) = new {
                live.insert((state, nth), hold);
                of_claim[nth] = state;
            }
        }
        live.last_key_value().map(|((state, _), hold)| (*state, *hold))
    };
    moments.map(after).collect()
}
