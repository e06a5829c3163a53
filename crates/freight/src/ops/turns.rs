//! The order in which the bookings of one trip or batch choose their doors and starts. One that many will do for must not take the
//! only one that will do for another.

use std::collections::{BTreeMap, BTreeSet};

use client::Tx;
use jiff::civil::Date;
use proofs::claims::{Kind, Lane, Span};

use crate::model::arrangement::arrange;
use crate::model::name::Id;
use crate::model::site::Site;
use crate::model::time::Minute;
use crate::ops::booking::Order;
use crate::ops::survey::Survey;
use crate::{Error, Freight};

const ORDERS_TRIED_MAX: usize = 32;

/// One of a trip's stops, with all that it could have if it were alone.
struct Stop {
    survey: Survey,
    free: Vec<(Span, Date, Vec<Lane>)>,
}

/// The times and doors of some stops, by their places in the trip.
type Arrangement = BTreeMap<usize, (Span, Lane)>;

impl Stop {
    fn is_beside(&self, other: &Self) -> bool {
        self.survey.site.resource() == other.survey.site.resource()
    }
}

/// By how many minutes its start may vary, and how many doors would do. A door that is named counts as none.
fn choices(order: &Order, site: Option<&Site>) -> (i64, usize) {
    let (wanted, plan) = (&order.wanted, site.and_then(|site| site.published.as_ref()));
    let doors = plan.and_then(|plan| wanted.fitted(&plan.schedule).ok()).map(|(_, doors)| doors.len());
    let (_, takes_any_door, _) = wanted.freedom();
    let minutes = wanted.latest.since_epoch() - wanted.span().start.since_epoch();
    (minutes, if takes_any_door { doors.unwrap_or(usize::MAX) } else { 0 })
}

impl Freight {
    /// Splits a batch's `rows`, whose plans have just been read, into waves. Each wave takes a block or more, so windows of about
    /// one length share a wave, and so do different facilities.
    pub(crate) fn waves<T>(&self, rows: Vec<(T, Order)>) -> Vec<Vec<(T, Order)>> {
        let (mut facilities, mut waves) =
            (BTreeMap::<_, BTreeMap<_, Vec<_>>>::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (nth, row) in rows.into_iter().enumerate() {
            let facility = &row.1.facility;
            let (minutes, doors) =
                choices(&row.1, self.known().sites.get(&facility.of_kind(Kind::Facility)).as_deref());
            let groups = facilities.entry(facility.label()).or_default();
            groups.entry((minutes > 0, doors, minutes.checked_ilog2())).or_default().push((nth, row));
        }
        for (turn, rows) in facilities.into_values().flat_map(|groups| groups.into_values().enumerate()) {
            waves.entry(turn).or_default().extend(rows);
        }
        waves.into_values().map(|wave| wave.into_values().collect()).collect()
    }

    /// The places among a trip's stops, in the order in which they choose, each with what it is to ask for. A stop that finds
    /// nothing left is tried first. If that does not help and the stops do fit, each asks for one start and one door.
    pub(crate) async fn turns(
        &self,
        tx: &Tx,
        asked: &[(&Order, &Survey)],
    ) -> Result<Vec<(usize, Order)>, Error> {
        let as_asked =
            |turns: &[usize]| Vec::from_iter(turns.iter().map(|nth| (*nth, asked[*nth].0.clone())));
        let mut first = Vec::from_iter(0..asked.len());
        first.sort_by_cached_key(|nth| choices(asked[*nth].0, Some(&asked[*nth].1.site)));
        if BTreeSet::from_iter(asked.iter().map(|(order, _)| order.facility.label())).len() == asked.len() {
            return Ok(as_asked(&first));
        }
        let mut stops = Vec::new();
        for (order, survey) in asked {
            match self.stop(tx, order, survey).await {
                Ok(stop) => stops.push(stop),
                Err(trouble @ Error::Client(_)) => return Err(trouble),
                Err(_) => return Ok(as_asked(&first)),
            }
        }
        if let Some(turns) = self.turns_that_fit(&stops, first.clone()) {
            return Ok(as_asked(&turns));
        }
        let (arranged, mut turns) = (self.arranged(&stops).unwrap_or_default(), as_asked(&first));
        for (nth, order) in &mut turns {
            let is_alone = stops.iter().filter(|other| other.is_beside(&stops[*nth])).count() == 1;
            if let Some((span, lane)) = arranged.get(nth).filter(|_| !is_alone) {
                order.wanted =
                    order.wanted.exactly(Minute::of_claim(span.start()), stops[*nth].survey.door(*lane));
            }
        }
        Ok(turns)
    }

    async fn stop(&self, tx: &Tx, order: &Order, survey: &Survey) -> Result<Stop, Error> {
        let (survey, candidates) =
            self.candidates_for(tx, survey.clone(), (Id::random(), &order.wanted), &[]).await?;
        Ok(Stop { free: candidates.free_in(&self.space_at(&survey, &candidates, &[]).await?), survey })
    }

    fn turns_that_fit(&self, stops: &[Stop], mut turns: Vec<usize>) -> Option<Vec<usize>> {
        let mut tried = BTreeSet::new();
        while tried.len() < ORDERS_TRIED_MAX && tried.insert(turns.clone()) {
            let mut placed = Arrangement::new();
            for nth in &turns {
                let Some(best) = self.best_beside(stops, *nth, &placed) else { break };
                placed.insert(*nth, best);
            }
            if placed.len() == stops.len() {
                return Some(turns);
            }
            turns[..=placed.len()].rotate_right(1);
        }
        None
    }

    /// An arrangement of all `stops` in which none could have a better start or door unless another moved.
    fn arranged(&self, stops: &[Stop]) -> Option<Arrangement> {
        let mut doors = BTreeMap::new();
        for (nth, stop) in stops.iter().enumerate() {
            let facility = stops.iter().position(|other| other.is_beside(stop));
            for (span, _, lanes) in &stop.free {
                for lane in lanes {
                    doors.entry((facility, *lane)).or_insert_with(|| vec![Vec::new(); stops.len()])[nth]
                        .push(*span);
                }
            }
        }
        let found =
            arrange(stops.len(), &doors)?.into_iter().map(|(nth, ((_, lane), span))| (nth, (span, lane)));
        let mut placed = Arrangement::from_iter(found);
        // Each pass but the last improves some stop. A stop that leaves a day which is over its limit may get worse.
        for _ in 0..ORDERS_TRIED_MAX {
            let before = placed.clone();
            for nth in 0..stops.len() {
                let own = placed.remove(&nth)?;
                placed.insert(nth, self.best_beside(stops, nth, &placed).unwrap_or(own));
            }
            if placed == before {
                break;
            }
        }
        Some(placed)
    }

    /// The earliest start, and the best door then, that those `placed` leave to stop number `nth`.
    fn best_beside(&self, stops: &[Stop], nth: usize, placed: &Arrangement) -> Option<(Span, Lane)> {
        let stop @ Stop { survey, free } = &stops[nth];
        let here =
            Vec::from_iter(placed.iter().filter(|(other, _)| stops[**other].is_beside(stop)).map(|it| *it.1));
        let planned = here.iter().map(|(span, _)| (Id::random(), crate::model::time::Span::of_claim(*span)));
        let full = self.full_days(survey, &survey.site.published.as_ref()?.schedule, None, planned);
        free.iter().filter(|(_, day, _)| !full.contains(day)).find_map(|(span, _, lanes)| {
            let is_left =
                |lane: &&Lane| !here.iter().any(|it| it.1 == **lane && it.0.intersection(*span).is_some());
            Some((*span, *lanes.iter().find(is_left)?))
        })
    }
}
