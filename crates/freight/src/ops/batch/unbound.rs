//! Request keys under which release 9647447a booked a batch. It stored a marker for each row and none for the batch, and a row's
//! marker can be found only by its request. So those requests are worked out from the broker's appointments near the new rows.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use proofs::claims::{Copies, Fact, Kind};

use crate::Error;
use crate::fetch::copies::{copies_in, unsieved};
use crate::fetch::survey::header_of;
use crate::model::name::Id;
use crate::model::time::{DAY_MINUTES, Span};
use crate::model::zone;
use crate::ops::batch::Facilities;
use crate::ops::batch::key::BatchKey;
use crate::ops::limited::AT_ONCE;
use crate::rules::order::{Order, unnamed_ids};
use crate::sheet::row::{Row, key_of_row};

/// How far from a row's start an appointment is looked at, and how many of the nearest are.
const REACH_MINUTES: u32 = 8 * DAY_MINUTES;
const APPOINTMENTS_MAX: usize = 256;

impl BatchKey<'_> {
    /// Whether the key has booked an appointment near `rows` that none of them asks for.
    pub async fn has_booked_others(self, rows: &[Row], facilities: &Facilities) -> Result<bool, Error> {
        let (freight, keyring) = (self.freight, self.freight.keyring());
        let (mut starts, mut own_ids, mut own_keys) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        for order in self.readings(rows, facilities).into_iter().flatten() {
            let ask = &order.ask(None)?;
            own_ids.extend(keyring.keys().iter().flat_map(|key| unnamed_ids(ask, key).next()));
            own_keys.insert(key_of_row(&order, Some(self.key))?);
            starts.insert((order.facility.label(), order.wanted.span().start), order);
        }
        let times = || starts.keys().map(|(_, start)| *start);
        let Some((first, last)) = times().min().zip(times().max()) else { return Ok(false) };
        let pages = first.minus(REACH_MINUTES).page()..=last.plus(REACH_MINUTES).page();
        let snapshot = &freight.at_tip().snapshot().await?;
        let copies = copies_in(snapshot, vec![unsieved(Copies(freight.broker_id()).own(pages))]).await?;

        let mut nearest = BTreeMap::new();
        for (resource, entry) in copies {
            if let Fact::Claim { tag, area, .. } = entry.fact
                && resource.name.kind == Kind::Facility
                && let Some(id) = Id::in_tag(tag).filter(|id| !own_ids.contains(id))
            {
                let (start, at) =
                    (Span::of_claim(area.span).start, |time| (resource.name.label.clone(), time));
                let earlier = starts.range(at(start.minus(REACH_MINUTES))..=at(start)).next_back();
                let later = starts.range(at(start)..=at(start.plus(REACH_MINUTES))).next();
                let rows = Vec::from_iter(earlier.into_iter().chain(later).map(|(_, order)| order));
                let gap =
                    |order: &&Order| order.wanted.span().start.since_epoch().abs_diff(start.since_epoch());
                nearest.extend(rows.iter().map(gap).min().map(|gap| (id, (gap, rows))));
            }
        }
        let mut ids = Vec::from_iter(nearest.keys().copied());
        ids.sort_by_key(|id| nearest[id].0);
        ids.truncate(APPOINTMENTS_MAX);
        if ids.is_empty() {
            return Ok(false);
        }

        let firsts = freight.stories(snapshot, &ids).await?.iter().map(|story| story.revision(0)).collect();
        let mut looks = Vec::new();
        for (placed, load) in freight.open_all(firsts, header_of(snapshot).height).await? {
            let maker = nearest[&placed.id]
                .1
                .iter()
                .find_map(|like| like.like_one_that_made(&placed, load.as_ref()?, &keyring));
            if let Some(order) = maker
                && !own_keys.contains(&key_of_row(&order, Some(self.key))?)
            {
                looks.push(self.has_ended(order).boxed());
            }
        }
        stream::iter(looks).buffer_unordered(AT_ONCE).try_any(std::future::ready).await
    }

    /// Whether each of `rows` has its result under the key already, in every week.
    pub async fn have_all_ended(self, rows: &[Row], facilities: &Facilities) -> Result<bool, Error> {
        let mut looks = Vec::new();
        for readings in self.readings(rows, facilities) {
            let each = Vec::from_iter(readings.into_iter().map(|order| self.has_ended(order).boxed()));
            looks.push(
                async { Ok::<_, Error>(futures::future::try_join_all(each).await?.contains(&true)) }.boxed(),
            );
        }
        Ok(!looks.is_empty()
            && stream::iter(looks).buffer_unordered(AT_ONCE).try_all(std::future::ready).await?)
    }

    /// Each booking that `rows` ask for, by every time zone that its facility has had.
    fn readings(self, rows: &[Row], facilities: &Facilities) -> Vec<Vec<Order>> {
        let mut all = Vec::new();
        for row in rows.iter().flat_map(|row| &row.typed) {
            let names = facilities[&row.facility.label()].1.iter().flatten();
            let zones = Vec::from_iter(names.flat_map(|name| zone::named(name)));
            all.extend(
                (0..self.weeks)
                    .map(|week| Vec::from_iter(zones.iter().flat_map(|zone| row.order(week, zone)))),
            );
        }
        all.retain(|orders| !orders.is_empty());
        all
    }
}
