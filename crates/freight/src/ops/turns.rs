//! The order in which the bookings of one trip or batch choose their doors and starts. One that many will do for must not take the
//! only one that will do for another.

use std::collections::{BTreeMap, BTreeSet};

use client::Tx;
use proofs::claims::Kind;

use crate::model::name::Id;
use crate::model::site::Site;
use crate::ops::booking::Order;
use crate::ops::survey::Survey;
use crate::{Error, Freight};

const ORDERS_TRIED_MAX: usize = 32;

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

    /// The places among a trip's `stops`, in the order in which they choose. A stop that finds nothing left is tried first.
    pub(crate) async fn turns(&self, tx: &Tx, stops: &[(&Order, &Survey)]) -> Result<Vec<usize>, Error> {
        let mut first = Vec::from_iter(0..stops.len());
        first.sort_by_cached_key(|index| choices(stops[*index].0, Some(&stops[*index].1.site)));
        if BTreeSet::from_iter(stops.iter().map(|(order, _)| order.facility.label())).len() == stops.len() {
            return Ok(first);
        }
        let (mut turns, mut tried) = (first.clone(), BTreeSet::new());
        while tried.len() < ORDERS_TRIED_MAX && tried.insert(turns.clone()) {
            let mut planned = Vec::new();
            for index in &turns {
                let (order, survey) = stops[*index];
                match self.place(tx, survey.clone(), (Id::random(), order), &planned, false).await {
                    Ok(placing) => planned.push(placing),
                    Err(trouble @ Error::Client(_)) => return Err(trouble),
                    Err(_) => break,
                }
            }
            if planned.len() == stops.len() {
                return Ok(turns);
            }
            turns[..=planned.len()].rotate_right(1);
        }
        Ok(first)
    }
}
