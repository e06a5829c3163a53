//! Rows that an earlier release or an earlier call read otherwise. What was booked for such a row is named by that reading, so the
//! present reading would not find it, and would book the row again or say that it was not booked.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use async_recursion::async_recursion as boxed;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use jiff::tz::TimeZone;
use proofs::Hash;

use crate::json::json;
use crate::model::name::Name;
use crate::model::zone;
use crate::ops::batch::Spelling;
use crate::ops::batch::binding::{Binding, Earlier};
use crate::ops::batch::key::{BatchKey, digest_of};
use crate::ops::limited::AT_ONCE;
use crate::rules::booking::Booking;
use crate::rules::order::{Order, Source};
use crate::sheet::reader::Sheet;
use crate::sheet::row::{Row, Typed, marker_of};
use crate::typed::{Reading, TypedTime};
use crate::{BatchRequest, Error, Freight};

const STANDS: &str = "an earlier release misread a column's name, and its appointment for this row stands. Cancel that one, and \
    run this again";
const MISREAD: &str = "an earlier release read this row otherwise, and it is now refused. Send it with no request key to see why";
/// How many rows are looked up to learn which columns a key's first call shared.
const PROBES_MAX: usize = 64;

impl BatchRequest {
    /// The rows of this batch's `sheet` if its columns had those `fates`.
    fn rows_with(&self, sheet: &Sheet, fates: &str, weeks: u32) -> Result<Vec<Row>, Error> {
        let [share, private] = sheet.columns.chosen_by(fates);
        Ok(Self { share, private, ..self.clone() }.rows(weeks, Reading::Present)?.rows)
    }

    /// Its workbook as release 0.3.0 read that. A row that the `typed` cells do not bear out can only get its first answer.
    fn by_bare_values(&self, typed: Option<Sheet>, weeks: u32) -> Result<Sheet, Error> {
        let gist = |row: &Row| {
            let Order { facility, wanted, load, .. } =
                row.typed.as_ref().ok()?.order(0, &TimeZone::UTC).ok().filter(|it| it.doubt.is_none())?;
            Some((row.number, json(&(facility.folded(), wanted.canonical(), &load.load))))
        };
        let meant = BTreeSet::from_iter(typed.iter().flat_map(|it| &it.rows).filter_map(gist));
        let mut sheet = self.rows(weeks, Reading::Present)?;
        for row in sheet.rows.iter_mut().filter(|row| gist(row).is_some_and(|it| !meant.contains(&it))) {
            row.typed = row.typed.clone().map(|it| it.only_as_repeat(MISREAD));
        }
        Ok(sheet)
    }
}

impl Freight {
    /// The rows of `batch`, each of which names the marker that the first call under `key` gave it. Their digest follows.
    pub(super) async fn rows_of(
        &self,
        batch: &BatchRequest,
        weeks: u32,
        (key, spelling): (Option<&str>, Spelling),
    ) -> Result<(Sheet, Hash, Binding), Error> {
        let (mut batch, mut binding) = (Cow::Borrowed(batch), Binding::default());
        let mut sheet = batch.rows(weeks, Reading::Present);
        if let Some(key) = key {
            let key = BatchKey { freight: self, key, weeks, gives_up_at: &OnceLock::new() };
            let chosen = sheet.as_ref().ok().filter(|it| it.columns.fates().contains(['1', '2']));
            let bare = chosen.map(|sheet| batch.rows_with(sheet, "", weeks)).transpose()?;
            let rows = bare.as_ref().or(sheet.as_ref().ok().map(|it| &it.rows));
            binding = key.binding(sheet.as_ref().ok(), rows.map_or(&[], Vec::as_slice)).boxed().await?;
            drop(bare);
            if binding.earlier == Earlier::Unbound && batch.grid.is_some() {
                batch.to_mut().grid = None;
                sheet = batch.by_bare_values(sheet.ok(), weeks);
            }
            if let Ok(sheet) = &mut sheet {
                let sent = self.as_first_sent(&batch, sheet, &binding.earlier, key).boxed().await?;
                for (row, sent) in sheet.rows.iter_mut().zip(sent) {
                    // A row keeps its first result, whichever of the two choices refuses it.
                    row.typed = sent.typed.map(|sent| match row.typed.clone() {
                        Ok(mut now) => {
                            now.as_first_sent = Some(sent.into());
                            now
                        }
                        Err(why) => sent.only_as_repeat(&why.to_string()),
                    });
                }
            }
        }
        let (sheet, digest) = self.with_former(&batch, sheet, weeks, (key, spelling)).boxed().await?;
        Ok((sheet, digest, binding))
    }

    /// The rows of `sheet` with the columns that the first call under `key` chose. There are none if those are the present ones.
    async fn as_first_sent(
        &self,
        batch: &BatchRequest,
        sheet: &Sheet,
        earlier: &Earlier,
        BatchKey { key, weeks, .. }: BatchKey<'_>,
    ) -> Result<Vec<Row>, Error> {
        let fates = sheet.columns.fates();
        match earlier {
            Earlier::SameRows(first) if *first != fates => batch.rows_with(sheet, first, weeks),
            // The first call's warning tells its sender to choose columns, so that call is likely to have chosen none.
            Earlier::Unbound if fates.contains(['1', '2']) => {
                let bare = batch.rows_with(sheet, "", weeks)?;
                let marker =
                    |row: &Row| Some(marker_of(&row.typed.as_ref().ok()?.order(0, &TimeZone::UTC).ok()?));
                let differing =
                    typed(&bare).into_iter().filter(|(at, _)| marker(&bare[*at]) != marker(&sheet.rows[*at]));
                let probes = Vec::from_iter(differing.take(PROBES_MAX));
                let saved = self
                    .saved_among(&probes, &[], 1, Some(key))
                    .await
                    .map_err(|it| it.under_key(Some(key)))?;
                Ok(if saved.is_empty() { Vec::new() } else { bare })
            }
            _ => Ok(Vec::new()),
        }
    }

    /// The `present` rows of `batch`, and their digest. A row that is now refused, and has ended under `key` by release 9647447a's
    /// reading, keeps that reading, and so its first result.
    async fn with_former(
        &self,
        batch: &BatchRequest,
        present: Result<Sheet, Error>,
        weeks: u32,
        (key, spelling): (Option<&str>, Spelling),
    ) -> Result<(Sheet, Hash), Error> {
        let (mut present, columns) = match present {
            Err(why) if key.is_none() => return Err(why),
            Err(why) => (Err(why), Default::default()),
            Ok(Sheet { rows, columns }) => (Ok(rows), columns),
        };
        for row in present.iter_mut().flatten().filter(|_| spelling == Spelling::First) {
            if row.typed.as_ref().is_ok_and(|it| it.is_newly_read) {
                row.typed = Err(Error::Invalid(
                    "this row could not be read when its request key was first used".into(),
                ));
            }
        }
        // That release read no workbook.
        let former = batch.grid.is_none().then(|| batch.rows(weeks, Reading::Former).ok()).flatten();
        let former = former.unwrap_or_default().rows;
        let digest = digest_of_both(present.as_deref().unwrap_or(&former), &former);
        let differs = |(at, old): &(usize, &Typed)| {
            let new = present.as_ref().ok().and_then(|rows| rows.get(*at)?.typed.as_ref().ok());
            new.map_or(key.is_some(), |new| new.digest() != old.digest())
        };
        let differing = Vec::from_iter(typed(&former).into_iter().filter(differs));
        let rows = present.as_deref_mut().unwrap_or_default();
        if rows.len() == former.len() {
            for &(at, old) in &differing {
                rows[at].typed.iter_mut().for_each(|new| new.misread = Some(old.clone().into()));
            }
        }
        let saved = self.saved_among(&differing, rows, weeks, key).await.map_err(|it| it.under_key(key))?;
        if saved.is_empty() {
            return Ok((Sheet { rows: present?, columns }, digest));
        }
        let mut rows = present.unwrap_or_else(|why| {
            former.iter().map(|row| Row::new(row.number, &row.load, Err(why.clone()))).collect()
        });
        for (_, (row, old)) in rows.iter_mut().zip(former).enumerate().filter(|(at, _)| saved.contains(at)) {
            row.typed = match key {
                Some(_) => old.typed.map(|it| it.only_as_repeat(MISREAD)),
                None => Err(Error::Conflict(STANDS.into())),
            };
        }
        Ok((Sheet { rows, columns }, digest))
    }

    /// Whether any row of `batch` has ended under `request_key`.
    #[boxed]
    pub async fn has_begun(&self, batch: &BatchRequest, request_key: &str) -> Result<bool, Error> {
        let (weeks, key) = (batch.weeks.unwrap_or(1), Some(request_key));
        let rows = batch.rows(weeks, Reading::Former)?.rows;
        let saved = self.saved_among(&typed(&rows), &[], weeks, key).boxed().await;
        Ok(!saved.map_err(|it| it.under_key(key))?.is_empty())
    }

    /// The indexes of those `rows` that were saved in some week, by any clocks that their facility has had. A week
    /// whose marker the `present` reading will find by itself does not count.
    async fn saved_among(
        &self,
        rows: &[(usize, &Typed)],
        present: &[Row],
        weeks: u32,
        key: Option<&str>,
    ) -> Result<BTreeSet<usize>, Error> {
        let (gives_up_at, mut reads) = (&OnceLock::new(), Vec::new());
        let names = BTreeMap::from_iter(rows.iter().map(|(_, row)| (row.facility.label(), &row.facility)));
        for (label, name) in names {
            reads.push(async move { self.zones_ever(name).await.map(|zones| (label, zones)) }.boxed());
        }
        let zones: BTreeMap<_, _> = stream::iter(reads).buffer_unordered(AT_ONCE).try_collect().await?;
        let (proved, mut looks) = (&tokio::sync::OnceCell::new(), Vec::new());
        for (at, row) in rows {
            let new = present
                .get(*at)
                .and_then(|it| it.typed.as_ref().ok())
                .filter(|it| key.is_some() && it.misread.is_some());
            for zone in &zones[&row.facility.label()] {
                for week in (0..weeks).filter(|week| new.is_none_or(|new| new.order(*week, zone).is_err())) {
                    let look = async move {
                        let Ok(order) = row.order(week, zone) else { return Ok(None) };
                        let freight = proved.get_or_try_init(|| self.proved().boxed()).await?;
                        let key = key.map(|key| BatchKey { freight, key, weeks, gives_up_at });
                        freight.was_saved(order, key).boxed().await.map(|was_saved| was_saved.then_some(*at))
                    };
                    looks.push(look.boxed());
                }
            }
        }
        let saved: Vec<_> = stream::iter(looks).buffer_unordered(AT_ONCE).try_collect().await?;
        Ok(saved.into_iter().flatten().collect())
    }

    async fn was_saved(&self, mut order: Order, key: Option<BatchKey<'_>>) -> Result<bool, Error> {
        if let Some(key) = key {
            return key.has_ended(order).await;
        }
        order.source = Source::DryRun;
        match self.at_tip().foresee(&order, None).await {
            Err(trouble @ Error::Client(_)) => Err(trouble),
            foreseen => Ok(matches!(foreseen, Ok(Booking::Found(_)))),
        }
    }

    async fn zones_ever(&self, facility: &Name) -> Result<Vec<TimeZone>, Error> {
        match self.facility(facility.folded()).await {
            Ok(it) => {
                it.earlier_time_zones.iter().chain([&it.time_zone]).map(|name| zone::named(name)).collect()
            }
            Err(Error::NotFound(_)) => Ok(Vec::new()),
            Err(trouble) => Err(trouble),
        }
    }
}

/// A row counts by its `former` reading if that could book it, since its markers are named so.
fn digest_of_both(present: &[Row], former: &[Row]) -> Hash {
    let has_times = |(_, row): &(usize, &Typed)| row.times().all(|time| TypedTime::parse(time).is_ok());
    let mut rows = BTreeMap::from_iter(typed(present));
    rows.extend(typed(former).into_iter().filter(has_times).filter(|_| present.len() == former.len()));
    digest_of(rows.into_values().map(Typed::digest))
}

/// Each of `rows` that makes a request, with its index.
fn typed(rows: &[Row]) -> Vec<(usize, &Typed)> {
    rows.iter().enumerate().filter_map(|(at, row)| Some((at, row.typed.as_ref().ok()?))).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// A gateway of release 9647447a knows of no binding, and takes its step of a batch if this digest is its own.
    #[test]
    fn a_keys_own_marker_has_the_digest_of_a_rows_misreading() {
        let digest = |batch| {
            let batch: BatchRequest = serde_json::from_value(batch).unwrap();
            let [present, former] =
                [Reading::Present, Reading::Former].map(|it| batch.rows(3, it).unwrap().rows);
            digest_of_both(&present, &former)
        };
        let row = |more: &str, value| {
            let row = json!({"facility": "F", "start": "2100-01-04 8:00", "minutes": 60, "load": "L1", more: value});
            json!({"appointments": [row]})
        };
        let sheet = digest(json!({"csv": "facility,start,minutes,load,Door #\nF,2100-01-04 8:00,60,L1,2\n"}));
        assert_eq!(sheet, digest(row("details", json!({"Door #": "2"}))));
        assert_ne!(sheet, digest(row("door", json!("2"))));
    }
}
