//! Making each row of a sheet match its stop. Every row is looked at first, and most need no write. The rest go in [rounds](super::rounds),
//! and each is decided again in its own transaction, just as a single stop is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use client::{Ending, Tx};
use futures::{FutureExt, StreamExt, stream};
use proofs::claims::{Refusal, TAKES_MAX};

use crate::error::require;
use crate::json::json;
use crate::model::ask::{Ask, Decision};
use crate::model::name::Name;
use crate::model::same::strictest_reading;
use crate::model::stop::StopName;
use crate::model::time::Minute;
use crate::ops::batch::foresight::unstored;
use crate::ops::batch::rounds::{Change, Execution, Foreseen, in_parallel};
use crate::ops::batch::{Facilities, Sites, conflicting, present_zone, site_of};
use crate::ops::limited::{AT_ONCE, outwait_overload};
use crate::ops::synced::Synced;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::rules::attempt::Decide;
use crate::rules::doors::Placing;
use crate::rules::order::{DryRunSays, Order, introduce};
use crate::rules::stop::{Act, After, Intent, StopChange};
use crate::rules::stop_order::{Consent, InSheet, StopOrder};
use crate::rules::taking::joined;
use crate::rules::turns::rank;
use crate::sheet::reader::Sheet;
use crate::sheet::row::Row;
use crate::state::stop_turns::Arrival;
use crate::typed::Reading;
use crate::{Appointment, Batch, BatchRequest, BatchRow, Error, Freight, RowResult, State};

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
    let orders = Vec::from_iter(sheet.rows.iter().map(|row| order_of(row, facilities, sites)));
    let unread = sheet.rows.iter().zip(&orders).filter(|(_, order)| order.is_err()).map(|(row, _)| {
        (strictest_reading(&row.load), row.typed.as_ref().ok().map(|it| it.facility.label()))
    });
    let unread = BTreeSet::from_iter(unread);
    for (nth, (row @ Row { is_cancelled, .. }, order)) in sheet.rows.iter().zip(orders).enumerate() {
        let name = StopName::new(&row.load, &row.stop);
        if let Ok(name) = &name {
            let gist = order
                .as_ref()
                .ok()
                .map(|it| (json(&it.canonical()), it.is_wrong()))
                .filter(|_| !is_cancelled);
            by_name.entry(name.clone()).or_default().push((nth, (*is_cancelled, gist)));
        }
        let places = [None, order.as_ref().ok().map(|it| it.facility.label())];
        let sheet = Some(InSheet {
            columns: sheet.columns.all.clone(),
            stops: names.clone(),
            slip: order.as_ref().err().filter(|_| row.has_place).cloned(),
            is_beside_unread: places
                .into_iter()
                .any(|at| unread.contains(&(strictest_reading(&row.load), at))),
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
    stops
}

/// What `stop` would come to by its `intent`, if it got the place of any `placing`.
fn foresee(stop: &StopOrder, intent: &Intent, placing: Option<&Placing>, now: Minute) -> Synced {
    let after = match (&intent.act, placing) {
        (Act::Book(load), Some(placing)) => {
            Some(Appointment { id: String::new(), ..placing.foreseen(load.clone()) })
        }
        (Act::Keep(kept), _) => {
            let mut after = kept.found.placed.check(Some(kept.load().clone()), now);
            let stays_held = after.state == State::Held && !kept.confirms;
            if let Some(Appointment { door, start, minutes, state, lapses_at, .. }) =
                placing.map(|it| it.foreseen(kept.load().clone()))
            {
                let (state, lapses_at) =
                    if stays_held { (after.state, after.lapses_at) } else { (state, lapses_at) };
                after = Appointment { door, start, minutes, state, lapses_at, stranded: None, ..after };
            } else if kept.confirms {
                (after.state, after.lapses_at) = (State::Booked, None);
            }
            Some(after)
        }
        _ => intent.cancelled(now.time()),
    };
    Synced::new(stop, intent, after, now)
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
        let Synced { change, appointment, differences, adopted, notice, is_out_of_step } = synced;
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
            outwait_overload(&gives_up_at, || self.turns_at(&arrival, names.iter().collect())).await?;
        }
        let freight = self.searching().proved().await?.at_tip();
        let (facilities, sites) = freight.facilities_of([&sheet.rows, &[]]).boxed().await?;
        let stops = stops_of(
            (&sheet, &names),
            Consent { give_up_approval, rebook, second_door },
            &facilities,
            &sites,
        );
        let run = Execution { freight, arrival: arrival.into(), gives_up_at };

        let looks = Vec::from_iter(stops.into_iter().map(|stop| run.clone().look(stop).boxed()));
        let (mut outcomes, mut changes) = (BTreeMap::new(), Vec::new());
        for (nth, looked) in in_parallel(looks, AT_ONCE).await.into_iter().enumerate() {
            match looked {
                Ok((stop, intent)) if intent.writes() => changes.push(Arc::new(Change { nth, stop, intent })),
                looked => {
                    _ = outcomes
                        .insert(nth, looked.map(|(stop, intent)| foresee(&stop, &intent, None, self.now())))
                }
            }
        }
        let mut takers = BTreeMap::<_, usize>::new();
        changes
            .iter()
            .filter_map(|it| it.intent.subject())
            .for_each(|it| *takers.entry(it.id).or_default() += 1);
        changes.retain(|change| {
            let contested = change.intent.subject().filter(|it| takers[&it.id] > 1);
            let why = "which several rows may be for. Give one of them its present time, or sync that one by itself";
            outcomes.extend(contested.map(|it| (change.nth, Err(it.is_in_the_way(why)))));
            contested.is_none()
        });
        // A load that has a door already goes before one that has none.
        changes.sort_by_cached_key(|it| {
            (it.intent.only_books(), it.order().map(|order| rank(order, site_of(&sites, order))))
        });
        for round in run.rounds(changes).boxed().await {
            outcomes.extend(match dry_run {
                true => run.freight.report(round, &sites).boxed().await?,
                false => run.save(round, &sites).boxed().await,
            });
        }
        // A library that has made up a key repeats the sheet under that, so an earlier try may have saved any row.
        let doubted = |why: Error| match why.kind().ending() {
            Ending::Failed if !dry_run => why.under_key(request_key),
            _ => why,
        };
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

    /// What would become of each change of a `round`.
    async fn report(&self, round: Vec<Foreseen>, sites: &Sites) -> Result<Vec<(usize, Outcome)>, Error> {
        let (denial, mut outcomes) = (self.denial_of_any_write().await?, Vec::new());
        for (change, place) in round {
            let mut denial = denial.clone();
            if let Some(site) = change.order().and_then(|order| site_of(sites, order))
                && self.is_barred_by(site.resource().owner).boxed().await?
            {
                denial.get_or_insert(client::Error::ClaimDenied(Refusal::Barred));
            }
            let outcome = place.transpose().and_then(|placing| match denial {
                Some(denial) => Err(denial.into()),
                None => Ok(foresee(&change.stop, &change.intent, placing.as_ref(), self.now())),
            });
            outcomes.push((change.nth, outcome));
        }
        Ok(outcomes)
    }

    /// One transaction, with those of `rows` that still only book. It is refused if there are none.
    async fn book_stops(
        &self,
        arrival: &Arrival,
        rows: &[QueuedRow],
    ) -> Result<Vec<(usize, Outcome)>, Error> {
        let turns = &self.turns_at(arrival, rows.iter().map(|(_, stop, _)| &stop.name).collect()).await?;
        let unfit = || Error::Conflict("this row cannot share a transaction".into());
        let body = |tx: Tx| {
            async move {
                let (mut loader, mut decided, mut planned, mut claims) =
                    (self.loader(&tx), Vec::new(), Vec::new(), Vec::new());
                for row @ (_, stop, _) in rows.iter().filter(|(_, stop, _)| turns.has(&stop.name)) {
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
                turns.set_undecided(true);
                Ok(Decision::of(decided))
            }
            .boxed()
        };
        let Written::Now(decided, receipt) =
            turns.ended(self.write(&rows[0].1.ask(None)?, &BY_CLAIMS, body).await)?
        else {
            unreachable!("a request with no key has no marker")
        };
        let saved = decided.iter().enumerate().map(|(take, ((nth, stop, _), one))| {
            (*nth, self.synced(stop, one, (receipt.as_deref(), take)).map(|it| it.value))
        });
        Ok(saved.collect())
    }
}

impl Execution {
    async fn look(self, stop: Result<StopOrder, Error>) -> Result<(StopOrder, Intent), Error> {
        let stop = stop?;
        let rule: Decide<_> = &|it| it.intend(&stop);
        let intent =
            outwait_overload(&self.gives_up_at, || self.freight.look_at(&stop, rule).boxed()).await?;
        Ok((stop, intent))
    }

    /// Saves the changes of a `round`. Those that would conflict with each other go in turn.
    async fn save(&self, round: Vec<Foreseen>, sites: &Sites) -> Vec<(usize, Outcome)> {
        let (takers, others): (Vec<_>, Vec<_>) =
            round.iter().partition(|(change, _)| change.order().is_some());
        let turn = |(change, place): &Foreseen| {
            let mut stop = change.stop.clone();
            if let (Some(order), Some(Ok(placing))) = (&mut stop.order, place) {
                let (start, door) = placing.start_and_door();
                order.forecast = Some(DryRunSays::Gets(order.wanted.exactly(start, Some(door)).into()));
            }
            (change.nth, stop, change.intent.only_books() && matches!(place, Some(Ok(_))))
        };
        let orders = Vec::from_iter(takers.iter().filter_map(|(change, _)| change.order()));
        let groups = conflicting(&orders, sites)
            .into_iter()
            .map(|group| Vec::from_iter(group.iter().map(|(at, _)| turn(takers[*at]))));
        let groups = groups.chain(others.into_iter().map(|it| vec![turn(it)]));
        let jobs = Vec::from_iter(groups.map(|group| self.clone().save_in_turn(group).boxed()));
        // These stay in the caller's task, which counts what its request sends.
        stream::iter(jobs).buffer_unordered(WRITES_AT_ONCE).concat().await
    }

    async fn save_in_turn(self, group: Vec<QueuedRow>) -> Vec<(usize, Outcome)> {
        let (Self { freight, arrival, gives_up_at }, mut outcomes) = (&self, BTreeMap::new());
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
