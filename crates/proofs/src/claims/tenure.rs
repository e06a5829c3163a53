//! When a claim stood, by a replay of its page's rows. A receipt needs this, and no block.

use std::sync::Arc;

use super::keys::Position;
use super::{Area, Entry, Fact, PageRows, State, Target, View};
use crate::{BrokerId, Time};

/// A point in a page's history: just after a transaction, or at a lapse, which has no position. The default is the
/// switch to version 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub time: Time,
    /// That of the transaction's first row.
    pub position: Option<Position>,
}

/// Which of a page's rows a sheet was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    All,
    /// Some that precede a bulk eviction may be missing, so nothing is known of the time before the last one.
    SinceEvictions,
}

/// A claim stood on `areas` from one moment up to, and not including, another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tenure {
    pub areas: Vec<Area>,
    pub from: Moment,
    /// There is none if the claim still stands so.
    pub until: Option<Moment>,
}

impl Entry {
    pub fn moment(&self) -> Moment {
        Moment { time: self.time, position: Some(Position { row: 0, ..self.position }) }
    }
}

impl PageRows {
    /// The page as it was. See [`Shown`] for how far back that is true.
    pub fn replay(&self, moment: Moment) -> View {
        self.view(
            &self.counted[..self.counted.partition_point(|entry| entry.moment() <= moment)],
            moment.time,
        )
    }

    /// The same sheet without the rows of `moment` and later.
    pub fn before(&self, moment: Moment) -> Self {
        let mut earlier = self.clone();
        Arc::make_mut(&mut earlier.counted).retain(|entry| entry.moment() < moment);
        earlier
    }

    /// The last stretch of time up to `now` through which the claim stood on the same areas. There is none if the rows
    /// do not show that it ever stood.
    pub fn tenure(&self, holder: BrokerId, target: Target, now: Time, shown: Shown) -> Option<Tenure> {
        let moments = self.moments(now, shown);
        let parts = |moment: &Moment| {
            let view = self.replay(*moment);
            Vec::from_iter(
                view.claims().iter().filter(|it| (it.holder, it.target) == (holder, target)).cloned(),
            )
        };
        // Live parts only shrink, so a claim is made, stands, shrinks and ends, in that order.
        let has_ended = |moment: &_| parts(moment).iter().map(|it| !it.is_live()).min() == Some(true);
        let (before, after) = moments.split_at(moments.partition_point(|moment| !has_ended(moment)));
        let stood_on = |moment: &_| {
            let standing = parts(moment).into_iter().filter(|it| it.is_live());
            let areas = standing.map(|it| (it.state == State::Standing).then_some(it.live));
            areas.collect::<Option<Vec<_>>>().unwrap_or_default().concat()
        };
        let areas = Some(stood_on(before.last()?)).filter(|areas| !areas.is_empty())?;
        let from = *before.get(before.partition_point(|moment| stood_on(moment) != areas))?;
        Some(Tenure { areas, from, until: after.first().copied() })
    }

    /// Every known moment at which a claim may have changed, in order.
    fn moments(&self, now: Time, shown: Shown) -> Vec<Moment> {
        let lapse = |entry: &Entry| Some(Moment { time: entry.fact.claim()?.1?.lapse, position: None });
        let is_floor = |entry: &&Entry| entry.fact == Fact::Eviction && shown == Shown::SinceEvictions;
        let floor = self.counted.iter().rfind(is_floor).map(Entry::moment).unwrap_or_default();
        let all = self.counted.iter().map(Entry::moment).chain(self.counted.iter().filter_map(lapse));
        let mut moments = Vec::from_iter(all.chain([floor]).filter(|it| floor <= *it && it.time <= now));
        moments.sort();
        moments.dedup();
        moments
    }
}
