//! The order in which the bookings of one trip or batch choose their doors and starts. One that many will do for must not take the
//! only one that will do for another.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use proofs::claims::{Lane, Span};

use crate::Error;
use crate::model::arrangement::{TooManyWays, arrange_by_days};
use crate::model::name::Id;
use crate::model::site::Site;
use crate::model::time::{self, DAY_MINUTES, Minute};
use crate::replay::survey::Survey;
use crate::rules::attempt::{Attempt, Stop};
use crate::rules::order::Order;

const ORDERS_TRIED_MAX: usize = 32;

/// One of a trip's stops, with all that it could have if it were alone.
struct Leg<'a> {
    survey: &'a Survey,
    free: Vec<(Span, Date, Vec<Lane>)>,
}

/// The times and doors of some stops, by their places in the trip.
type Arrangement = BTreeMap<usize, (Span, Lane)>;

impl Leg<'_> {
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

/// Splits numbered `rows` so that no two groups `reach` the same time at one facility. Each group is in order of number.
pub fn neighbours(
    mut rows: Vec<(usize, &Order)>,
    reach: impl Fn(&Order) -> time::Span,
) -> Vec<Vec<(usize, &Order)>> {
    rows.sort_by_cached_key(|(_, order)| (order.facility.label(), reach(order).start));
    let (mut groups, mut reached) = (Vec::<Vec<_>>::new(), None);
    for row @ (_, order) in rows {
        let time::Span { start, end } = reach(order);
        let [start, end] = [start, end].map(|time| Some((order.facility.label(), time)));
        match groups.last_mut().filter(|_| start < reached) {
            Some(group) => group.push(row),
            None => groups.push(vec![row]),
        }
        reached = reached.max(end);
    }
    groups.iter_mut().for_each(|group| group.sort_by_key(|(number, _)| *number));
    groups
}

/// The whole of each page that `order` may guard or write under a daily limit.
pub fn limited_reach(order: &Order) -> time::Span {
    // A day is longer when the clocks go back.
    const REACH: u32 = DAY_MINUTES + 3 * 60;
    let time::Span { start, end } = order.wanted.window();
    whole_pages(time::Span { start: start.minus(REACH), end: end.plus(REACH) })
}

pub fn whole_pages(span: time::Span) -> time::Span {
    let [first, last] = span.pages().map(|page| time::Span::of_claim(page.span()));
    time::Span { start: first.start, end: last.end }
}

/// Of a batch's rows, those that rank lower choose first.
pub fn rank(order: &Order, site: Option<&Site>) -> (bool, usize, i64) {
    let (minutes, doors) = choices(order, site);
    (minutes > 0, doors, minutes)
}

impl Attempt<'_> {
    /// The places among a trip's stops, in the order in which they choose, each with what it is to ask for. A stop that finds
    /// nothing left is tried first. If that does not help and the stops do fit, each asks for one start and one door.
    pub fn turns(&self, asked: &[(&Order, &Survey)]) -> Result<Vec<(usize, Order)>, Stop> {
        let as_asked =
            |turns: &[usize]| Vec::from_iter(turns.iter().map(|nth| (*nth, asked[*nth].0.clone())));
        let mut first = Vec::from_iter(0..asked.len());
        first.sort_by_cached_key(|nth| choices(asked[*nth].0, Some(&asked[*nth].1.site)));
        if BTreeSet::from_iter(asked.iter().map(|(order, _)| order.facility.label())).len() == asked.len() {
            return Ok(as_asked(&first));
        }
        let mut stops = Vec::new();
        for (order, survey) in asked {
            match self.stop(order, survey) {
                Ok(stop) => stops.push(stop),
                Err(stop) if stop.is_refusal() => return Ok(as_asked(&first)),
                Err(stop) => return Err(stop),
            }
        }
        if let Some(turns) = self.turns_that_fit(&stops, first.clone()) {
            return Ok(as_asked(&turns));
        }
        let too_many = |TooManyWays| {
            let why = "these stops may run past midnight in too many ways to tell whether they fit. Narrow their windows";
            Error::Conflict(why.into())
        };
        let (arranged, mut turns) = (self.arranged(&stops).map_err(too_many)?, as_asked(&first));
        for (nth, order) in &mut turns {
            let is_alone = stops.iter().filter(|other| other.is_beside(&stops[*nth])).count() == 1;
            if let Some((span, lane)) = arranged.get(nth).filter(|_| !is_alone) {
                order.wanted =
                    order.wanted.exactly(Minute::of_claim(span.start()), stops[*nth].survey.door(*lane));
            }
        }
        Ok(turns)
    }

    fn stop<'s>(&'s self, order: &Order, survey: &'s Survey) -> Result<Leg<'s>, Stop> {
        let (survey, candidates) = self.candidates_for(survey, (Id::stand_in(0), &order.wanted), &[])?;
        Ok(Leg {
            free: candidates.free_in(&self.free_space(survey.pages_read(), candidates.reach(), &[])?),
            survey,
        })
    }

    fn turns_that_fit(&self, stops: &[Leg], mut turns: Vec<usize>) -> Option<Vec<usize>> {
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

    /// An arrangement in which no stop could have a better start or door unless another moved. It lacks the stops of any facility at
    /// which they do not all fit.
    fn arranged(&self, stops: &[Leg]) -> Result<Arrangement, TooManyWays> {
        let beside = |stop: &Leg| Vec::from_iter((0..stops.len()).filter(|nth| stops[*nth].is_beside(stop)));
        let mut placed = Arrangement::new();
        for here in BTreeSet::from_iter(stops.iter().map(beside)) {
            let mut days = BTreeMap::new();
            for (place, Leg { survey, free }) in here.iter().map(|nth| &stops[*nth]).enumerate() {
                let is_limited =
                    survey.site.published.iter().any(|it| it.schedule.plan.limit_per_day.is_some());
                for (span, day, lanes) in free {
                    let (_, doors) = days
                        .entry(is_limited.then_some(*day))
                        .or_insert_with(|| (self.room(survey, (*span, *day), here.len()), BTreeMap::new()));
                    for lane in lanes {
                        doors.entry(*lane).or_insert_with(|| vec![Vec::new(); here.len()])[place].push(*span);
                    }
                }
            }
            let found = arrange_by_days(here.len(), days.into_values().collect())?.into_iter().flatten();
            placed.extend(found.map(|(place, (lane, span))| (here[place], (span, lane))));
        }
        // Each pass but the last improves some stop.
        for _ in 0..ORDERS_TRIED_MAX {
            let before = placed.clone();
            for (nth, own) in &before {
                placed.remove(nth);
                placed.insert(*nth, self.best_beside(stops, *nth, &placed).unwrap_or(*own));
            }
            if placed == before {
                break;
            }
        }
        Ok(placed)
    }

    /// How many more appointments, up to `most`, the limit leaves this broker on the `day` of `span`.
    fn room(&self, survey: &Survey, (span, day): (Span, Date), most: usize) -> usize {
        let fill_it = |count: &usize| {
            let more = (0..*count).map(|nth| (Id::stand_in(nth), time::Span::of_claim(span)));
            survey.full_days(self.broker, None, more).contains(&day)
        };
        (0..most).find(fill_it).unwrap_or(most)
    }

    /// The earliest start, and the best door then, that those `placed` leave to stop number `nth`.
    fn best_beside(&self, stops: &[Leg], nth: usize, placed: &Arrangement) -> Option<(Span, Lane)> {
        let stop @ Leg { survey, free } = &stops[nth];
        let here =
            Vec::from_iter(placed.iter().filter(|(other, _)| stops[**other].is_beside(stop)).map(|it| *it.1));
        let planned =
            here.iter().enumerate().map(|(nth, (span, _))| (Id::stand_in(nth), time::Span::of_claim(*span)));
        let full = survey.full_days(self.broker, None, planned);
        free.iter().filter(|(_, day, _)| !full.contains(day)).find_map(|(span, _, lanes)| {
            let is_left =
                |lane: &&Lane| !here.iter().any(|it| it.1 == **lane && it.0.intersection(*span).is_some());
            Some((*span, *lanes.iter().find(is_left)?))
        })
    }
}
