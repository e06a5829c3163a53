//! Making each row of a sheet match its stop. Every row is looked at first, and most need no write. The rest are
//! [rehearsed](super::rounds), and each that fits is then decided again in its own transaction, just as a single stop is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use client::{Ending, Tx};
use futures::{FutureExt, StreamExt, stream};
use proofs::claims::TAKES_MAX;

use crate::error::require;
use crate::json::json;
use crate::model::ask::{Ask, Decision};
use crate::model::name::Name;
use crate::model::same::strictest_reading;
use crate::model::stop::StopName;
use crate::model::time::Minute;
use crate::ops::batch::foresight::unstored;
use crate::ops::batch::rounds::{Change, Execution, in_parallel};
use crate::ops::batch::{Facilities, Sites, conflicting, present_zone, site_of};
use crate::ops::limited::{AT_ONCE, outwait_overload};
use crate::ops::synced::Synced;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::rules::attempt::Decide;
use crate::rules::order::{DryRunSays, Order, introduce};
use crate::rules::stop::{After, Intent, StopChange};
use crate::rules::stop_order::{Consent, InSheet, StopOrder};
use crate::rules::taking::joined;
use crate::rules::turns::rank;
use crate::sheet::reader::Sheet;
use crate::sheet::row::Row;
use crate::state::stop_turns::Arrival;
use crate::typed::Reading;
use crate::{Appointment, Batch, BatchRequest, BatchRow, Error, Freight, RowResult};

/// A write waits for a block, so more are under way than reads.
const WRITES_AT_ONCE: usize = 1024;

type Outcome = Result<Synced, Error>;

/// A row's place in its sheet, its stop, and whether that can share a transaction.
type QueuedRow = (usize, StopOrder, bool);

fn order_of(row: &Row, facilities: &Facilities, sites: &Sites) -> Result<Order, Error> {
    let typed = row.typed.as_ref().map_err(Error::clone)?;
    let mut order = typed.order(0, &present_zone(&facilities[&typed.facility.label()].1)?)?;
    let plan = site_of(sites, &order).and_then(|site| site.published.as_ref());
    order.wanted = plan.and_then(|plan| order.wanted.with_door_of(plan)).unwrap_or(order.wanted);
    order.load = order.load.at_stop(Some(&row.stop))?;
    Ok(order)
}

/// What each row of `sheet` asks for. Of several rows for one stop, the first counts only if all say the same.
fn stops_of(
    (sheet, names): (&Sheet, &Arc<BTreeSet<StopName>>),
    consent: Consent,
    facilities: &Facilities,
    sites: &Sites,
) -> Vec<Result<StopOrder, Error>> {
    let (mut stops, mut by_name) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (nth, row @ Row { is_cancelled, .. }) in sheet.rows.iter().enumerate() {
        let (name, order) = (StopName::new(&row.load, &row.stop), order_of(row, facilities, sites));
        if let Ok(name) = &name {
            let gist = order
                .as_ref()
                .ok()
                .map(|it| (json(&it.canonical()), it.is_wrong()))
                .filter(|_| !is_cancelled);
            by_name.entry(name.clone()).or_default().push((nth, (*is_cancelled, gist)));
        }
        let sheet = Some(InSheet {
            columns: sheet.columns.all.clone(),
            stops: names.clone(),
            spoken_for: Vec::new(),
            slip: order.as_ref().err().filter(|_| row.has_place).cloned(),
            is_beside_unread: false,
        });
        let order = if *is_cancelled { Ok(order.ok()) } else { order.map(Some) };
        stops.push(order.and_then(|order| {
            Ok(StopOrder {
                name: name?,
                load: row.load.clone(),
                order,
                is_cancelled: *is_cancelled,
                consent,
                adopt: None,
                sheet,
            })
        }));
    }
    // What a refused row describes is no other stop's to adopt.
    introduce(stops.iter_mut().flatten().filter_map(|stop| stop.order.as_mut()));
    for rows in by_name.values().filter(|rows| rows.len() > 1) {
        let (first, unlike) = (&rows[0], rows.iter().find(|(_, gist)| *gist != rows[0].1));
        for (nth, gist) in &rows[usize::from(unlike.is_none())..] {
            let other = sheet.rows[unlike.filter(|_| *gist == first.1).unwrap_or(first).0].number;
            let why = match unlike {
                Some(_) => format!(
                    "row {other} names the same load and stop, and differs. Give each of a load's stops its own name"
                ),
                None => format!("row {other} asks for the very same stop"),
            };
            if stops[*nth].is_ok() {
                stops[*nth] = Err(Error::Invalid(why));
            }
        }
    }
    // A row that is refused or in doubt adopts nothing, though its stop may have any of its load's doors. A facility that does not
    // exist may be a slip for any other.
    let mut unread = BTreeMap::<_, BTreeSet<_>>::new();
    for (row, stop) in sheet.rows.iter().zip(&stops) {
        let order = stop.as_ref().ok().and_then(|it| it.order.as_ref());
        if order.is_none_or(|it| it.doubt.is_some() && !row.is_cancelled) {
            let at =
                row.typed.as_ref().ok().map(|it| it.facility.label()).filter(|it| sites.contains_key(it));
            unread
                .entry((strictest_reading(&row.load), at))
                .or_default()
                .insert(StopName::new(&row.load, &row.stop).ok());
        }
    }
    for StopOrder { name, load, order, sheet, .. } in stops.iter_mut().flatten() {
        let places = [None, order.as_ref().map(|it| it.facility.label())];
        let mut rows =
            places.into_iter().filter_map(|at| unread.get(&(strictest_reading(load), at))).flatten();
        let is_beside_unread = rows.any(|it| it.as_ref() != Some(name));
        sheet.iter_mut().for_each(|it| it.is_beside_unread = is_beside_unread);
    }
    stops
}

/// A library that has made up a `request_key` repeats its sheet under that, so an earlier try may have saved any row. But it must not
/// repeat a row that a later request has overtaken.
fn doubted(why: Error, request_key: Option<&str>) -> Error {
    match why {
        Error::Client(_) if why.kind().ending() == Ending::Failed => why.under_key(request_key),
        _ => why,
    }
}

/// Loads that are spelled almost alike share one of these.
fn readings(stop: &StopOrder) -> BTreeSet<String> {
    stop.order.iter().flat_map(|it| it.load.readings()).collect()
}

impl BatchRow {
    fn of_stop(row: &Row, outcome: Outcome, is_dry_run: bool) -> Self {
        let stop = Some(row.stop.chars().take(Name::BYTES_MAX).collect());
        let synced = match outcome {
            Ok(synced) => synced,
            Err(why) => return Self { stop, ..Self::new((row, 1), Err(why)) },
        };
        let result = match synced.change {
            _ if synced.has_lost_door() => RowResult::Taken,
            StopChange::None => RowResult::Already,
            _ if is_dry_run => RowResult::Free,
            StopChange::Cancelled => RowResult::Done,
            StopChange::Booked | StopChange::Moved | StopChange::Edited => RowResult::Booked,
        };
        let Synced { change, mut appointment, differences, adopted, notice, is_out_of_step } = synced;
        appointment
            .iter_mut()
            .filter(|_| is_dry_run && change == StopChange::Booked)
            .for_each(|it| it.id.clear());
        let adoption = adopted.then(|| "It adopts an appointment that its load had already.".to_owned());
        let is_blind = row.is_cancelled && !row.has_place && change == StopChange::None && notice.is_none();
        let blindness = is_blind.then(|| {
            "The stop has no appointment. To cancel one that was not synced, give its facility and time."
                .into()
        });
        let message = Vec::from_iter([adoption, notice, blindness].into_iter().flatten()).join(" ");
        Self {
            stop,
            change: Some(change),
            differences,
            adopted,
            out_of_step: is_out_of_step,
            appointment,
            ..Self::saying((row, 1), result, message)
        }
    }
}

impl Freight {
    pub(super) async fn sync_sheet(
        &self,
        arrival: Arrival,
        batch: &BatchRequest,
        request_key: Option<&str>,
    ) -> Result<Batch, Error> {
        let BatchRequest { give_up_approval, rebook, second_door, dry_run, .. } = *batch;
        require!(
            dry_run || Ask::of(request_key, &())?.looks_for_twins(),
            "a sheet that is synced takes no request key. It is safe to send again without one"
        );
        require!(
            batch.weeks.is_none_or(|weeks| weeks == 1)
                && batch.limit.is_none()
                && batch.offset == 0
                && !batch.alone,
            "a sheet is synced whole, with no weeks, limit, offset or alone"
        );
        let sheet = batch.rows(1, Reading::Present)?;
        let names = sheet.rows.iter().flat_map(|row| StopName::new(&row.load, &row.stop));
        let (names, gives_up_at) = (Arc::new(BTreeSet::from_iter(names)), Arc::default());
        if !dry_run {
            outwait_overload(&gives_up_at, || self.turns_at(&arrival, names.iter().collect(), None)).await?;
        }
        let freight = self.searching().proved().await?.at_tip();
        let (facilities, sites) = freight.facilities_of([&sheet.rows, &[]]).boxed().await?;
        let stops = stops_of(
            (&sheet, &names),
            Consent { give_up_approval, rebook, second_door },
            &facilities,
            &sites,
        );
        let run = Execution { freight, arrival: arrival.into(), sites: sites.into(), gives_up_at };

        let (mut changes, mut outcomes) = run.look_at_all(stops).boxed().await;
        // Cancellations go first, and a load that has a door already goes before one that has none.
        changes.sort_by_cached_key(|it| {
            let rank = it.order().map(|order| rank(order, site_of(&run.sites, order)));
            (it.intent.change() != StopChange::Cancelled, it.intent.only_books(), rank)
        });
        let mut rounds = BTreeMap::<_, Vec<_>>::new();
        for (change, foreseen) in run.rehearse(changes).boxed().await {
            match foreseen {
                Ok((round, synced)) if !dry_run => rounds.entry(round).or_default().push((change, synced)),
                foreseen => _ = outcomes.insert(change.nth, foreseen.map(|(_, synced)| synced)),
            }
        }
        for round in rounds.into_values() {
            outcomes.extend(run.save(round).boxed().await);
        }
        let doubted = |why| doubted(why, request_key.filter(|_| !dry_run));
        let rows = sheet.rows.iter().zip(outcomes.into_values());
        let rows = rows.map(|(row, it)| BatchRow::of_stop(row, it.map_err(doubted), dry_run));
        let (total, rows, columns) = (sheet.rows.len(), rows.collect(), sheet.columns);
        Ok(Batch {
            total,
            rows,
            shared: columns.shared,
            private: columns.private,
            left_out: columns.left_out,
        })
    }

    /// One transaction, with those of `rows` that still only book. It is refused if there are none.
    async fn book_stops(
        &self,
        arrival: &Arrival,
        rows: &[QueuedRow],
    ) -> Result<Vec<(usize, Outcome)>, Error> {
        let turns =
            &self.turns_at(arrival, rows.iter().map(|(_, stop, _)| &stop.name).collect(), None).await?;
        let unfit = || Error::Conflict("this row cannot share a transaction".into());
        let body = |tx: Tx| {
            async move {
                let (mut loader, mut decided, mut planned, mut claims) =
                    (self.loader(&tx), Vec::new(), Vec::new(), Vec::new());
                for row @ (_, stop, _) in rows.iter().filter(|(_, stop, _)| turns.may_write(&stop.name)) {
                    let ask = &stop.ask(None)?;
                    let rule: Decide<_> = &|it| match it.intend(stop)?.only_books() {
                        true => it.sync(stop, &planned),
                        false => Err(unfit().into()),
                    };
                    let Ok(one) = unstored(loader.decide_stop((ask, stop), true, rule).boxed().await)? else {
                        continue;
                    };
                    loader.record_stop(ask, &one).boxed().await?;
                    if let After::Placing(placing) = &one.1 {
                        planned.push(placing.spot());
                        claims.push(placing.claims.clone());
                    }
                    decided.push((row, one));
                }
                if decided.is_empty() {
                    return Err(unfit());
                }
                tx.claim(joined(&claims)?);
                turns.undecided.set(true);
                Ok(Decision::of(decided))
            }
            .boxed()
        };
        let Written::Now(decided, receipt) =
            turns.undecided.until(self.write(&rows[0].1.ask(None)?, &BY_CLAIMS, body).await)?
        else {
            unreachable!("a request with no key has no marker")
        };
        let saved = decided.iter().enumerate().map(|(take, ((nth, stop, _), one))| {
            (*nth, Ok(self.synced(stop, one, (receipt.as_deref(), take)).value))
        });
        Ok(saved.collect())
    }
}

impl Execution {
    async fn look(self, (nth, stop): (usize, StopOrder)) -> (usize, StopOrder, Result<Intent, Error>) {
        let rule: Decide<_> = &|it| it.intend(&stop);
        let intent = outwait_overload(&self.gives_up_at, || self.freight.look_at(&stop, rule).boxed()).await;
        (nth, stop, intent)
    }

    /// The rows that need a write, and what the others come to. What one row adopts may have been in another's way, so a load's
    /// other rows are then looked at again, and not left for the next sync to change.
    async fn look_at_all(
        &self,
        stops: Vec<Result<StopOrder, Error>>,
    ) -> (Vec<Change>, BTreeMap<usize, Outcome>) {
        let (mut changes, mut outcomes, mut unseen, mut idle) =
            (Vec::new(), BTreeMap::new(), Vec::new(), Vec::new());
        for (nth, stop) in stops.into_iter().enumerate() {
            match stop {
                Ok(stop) => unseen.push((nth, stop)),
                Err(why) => _ = outcomes.insert(nth, Err(why)),
            }
        }
        while !unseen.is_empty() {
            let looks = unseen.into_iter().map(|row| self.clone().look(row).boxed());
            let looked = in_parallel(looks.collect(), AT_ONCE).await;
            let (mut takers, mut spoken_for) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, Vec<_>>::new());
            let adopted = looked.iter().filter_map(|(.., intent)| intent.as_ref().ok()?.adopted());
            adopted.for_each(|it| *takers.entry(it.id).or_default() += 1);
            for (nth, stop, intent) in looked {
                let why = "which several rows may be for. Give one of them its present time, or sync that one by itself";
                let contested = intent.iter().filter_map(Intent::adopted).find(|it| takers[&it.id] > 1);
                let outcome = match contested.map(|it| it.is_in_the_way(why)).map_or(intent, Err) {
                    Ok(intent) if intent.writes() => {
                        if let Some(adopted) = intent.adopted() {
                            readings(&stop)
                                .into_iter()
                                .for_each(|it| spoken_for.entry(it).or_default().push(adopted.id));
                        }
                        changes.push(Change { nth, stop, intent });
                        continue;
                    }
                    Ok(intent) => {
                        let after = intent.unchanged();
                        Ok(self.freight.synced(&stop, &(intent, after), (None, 0)).value)
                    }
                    Err(why) => Err(why),
                };
                outcomes.insert(nth, outcome);
                idle.push((nth, stop));
            }
            let is_affected = |(_, stop): &mut (usize, StopOrder)| {
                let ids = Vec::from_iter(readings(stop).iter().filter_map(|it| spoken_for.get(it)).flatten());
                stop.sheet.iter_mut().for_each(|sheet| sheet.spoken_for.extend(ids.iter().copied()));
                !ids.is_empty()
            };
            unseen = idle.extract_if(.., is_affected).collect();
        }
        (changes, outcomes)
    }

    /// Saves the changes of a `round`, each at the place that has been foreseen. Those that would conflict with each other go in turn.
    async fn save(&self, round: Vec<(Change, Synced)>) -> Vec<(usize, Outcome)> {
        let (takers, others): (Vec<_>, Vec<_>) =
            round.iter().partition(|(change, _)| change.order().is_some());
        let turn = |(change, foreseen): &(Change, Synced)| {
            let mut stop = change.stop.clone();
            if let Some((order, Appointment { start, door, .. })) =
                stop.order.as_mut().zip(foreseen.appointment.as_ref())
                && let (Ok(start), Ok(door)) = (Minute::parse(start), Name::new("door", door))
            {
                order.forecast = Some(DryRunSays::Gets(order.wanted.exactly(start, Some(door)).into()));
            }
            (change.nth, stop, change.intent.only_books())
        };
        let orders = Vec::from_iter(takers.iter().filter_map(|(change, _)| change.order()));
        let groups = conflicting(&orders, &self.sites)
            .into_iter()
            .map(|group| Vec::from_iter(group.iter().map(|(at, _)| turn(takers[*at]))));
        let groups = groups.chain(others.into_iter().map(|it| vec![turn(it)]));
        let jobs = Vec::from_iter(groups.map(|group| self.clone().save_in_turn(group).boxed()));
        // These stay in the caller's task, which counts what its request sends.
        stream::iter(jobs).buffer_unordered(WRITES_AT_ONCE).concat().await
    }

    async fn save_in_turn(self, group: Vec<QueuedRow>) -> Vec<(usize, Outcome)> {
        let (Self { freight, arrival, gives_up_at, .. }, mut outcomes) = (&self, BTreeMap::new());
        let sharing =
            Vec::from_iter(group.iter().filter(|(.., can_share)| *can_share && group.len() > 1).cloned());
        for rows in sharing.chunks(TAKES_MAX) {
            let freight = &freight.at_tip();
            match outwait_overload(gives_up_at, || freight.book_stops(arrival, rows).boxed()).await {
                Ok(booked) => outcomes.extend(booked),
                // Each of the other rows would wait as long for the same trouble.
                Err(Error::Client(trouble))
                    if [Ending::Unknown, Ending::Failed].contains(&trouble.ending()) =>
                {
                    let trouble = Error::from(trouble).of_one_part();
                    group.iter().for_each(|(nth, ..)| {
                        _ = outcomes.entry(*nth).or_insert_with(|| Err(trouble.clone()))
                    });
                    break;
                }
                Err(_) => {}
            }
        }
        for (nth, stop, _) in &group {
            if !outcomes.contains_key(nth) {
                let freight = &freight.at_tip();
                let saved = outwait_overload(gives_up_at, || freight.sync_stop(arrival, stop, None)).await;
                outcomes.insert(*nth, saved.map(|it| it.value));
            }
        }
        outcomes.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_meets_trouble_is_unknown_if_a_library_may_have_sent_it_before() {
        let ending = |key| doubted(client::Error::NotHeld.into(), key).kind().ending();
        assert_eq!([None, Some("harborline-generated:1")].map(ending), [Ending::Failed, Ending::Unknown]);
    }
}
