//! No sheet or form gives a load a second door at a facility unasked, in turn or in a race.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use RowResult::{Already, Booked, Invalid};
use freight::{
    AppointmentRequest, BatchRequest, Error, Freight, LoadChanges, MoveRequest, RowResult, Search, Stranding,
    TripRequest, other_appointment,
};
use futures::future::join_all;
use parking_lot::Mutex;
use proofs::claims::{Copies, Entry, Fact};
use proofs::{BrokerId, Height};
use protocol::wire::{Query, keeper};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::doors::{Dock, desk_of};

async fn dock() -> Dock {
    let dock = Dock::open().await;
    dock.edit(&["A", "B", "C"], 30, Stranding::Refuse).await.unwrap();
    dock
}

/// Days count from one that is still to come.
fn at(day: u32, hour: u32) -> String {
    format!("{}-{:02}-{:02}T{hour:02}:00:00Z", 1971 + day / 336, 1 + day / 28 % 12, 1 + day % 28)
}

fn stop(day: u32, hour: u32, load: &str) -> AppointmentRequest {
    AppointmentRequest::new("F", &at(day, hour), 60, load)
}

fn sheet(rows: &[AppointmentRequest]) -> BatchRequest {
    BatchRequest { appointments: rows.into(), ..Default::default() }
}

fn to(start: String) -> MoveRequest {
    MoveRequest { start, door: None, minutes: None, replaces: None, give_up_approval: false }
}

fn renaming(load: &str) -> LoadChanges {
    LoadChanges { load: Some(load.into()), ..Default::default() }
}

async fn run(desk: &Freight, batch: BatchRequest) -> Vec<RowResult> {
    desk.book_batch(&batch, None).await.unwrap().rows.iter().map(|row| row.result).collect()
}

fn other<T>(ended: Result<T, Error>) -> Option<String> {
    ended.err().map(|why| other_appointment(&why.to_string()).unwrap_or_else(|| panic!("{why}")))
}

#[tokio::test(start_paused = true)]
async fn a_corrected_row_is_refused_until_a_second_door_is_asked_for() {
    let dock = dock().await;
    let desk = &dock.desks[1];
    let first = desk.book(&stop(0, 8, "0048213"), Some("a key")).await.unwrap().value.id;
    for corrected in [stop(0, 10, "0048213"), stop(40, 8, "0048213"), stop(0, 8, "48213")] {
        for dry_run in [true, false] {
            let batch = BatchRequest { dry_run, ..sheet(std::slice::from_ref(&corrected)) };
            let row = desk.book_batch(&batch, None).await.unwrap().rows.remove(0);
            assert_eq!((row.result, row.other), (Invalid, Some(first.clone())), "{}", row.message);
        }
    }
    assert_eq!(run(desk, sheet(&[stop(0, 8, "0048213"), stop(9, 8, "0048213")])).await, [Already, Booked]);
    assert_eq!(run(desk, sheet(&[stop(0, 8, "0048213"), stop(10, 8, "0048213")])).await, [Already, Invalid]);
    let asking = BatchRequest { second_door: true, ..sheet(&[stop(10, 8, "0048213")]) };
    assert_eq!([run(desk, asking.clone()).await, run(desk, asking).await], [[Booked], [Already]]);
}

#[tokio::test(start_paused = true)]
async fn a_sheet_that_a_spreadsheet_has_saved_again_gives_no_second_door_in_turn_or_in_a_race() {
    let dock = dock().await;
    let desks = [dock.desks[1].clone(), desk_of(&dock.federation.client().0, 1).await];
    let pairs = [("#-01", "#-1"), ("#", "#.000"), ("#.10", "#.1"), ("#-01", "#01")];
    for (nth, (one, other)) in (0..16).zip(pairs.into_iter().cycle()) {
        let row =
            |hour, name: &str| sheet(&[stop(nth, hour, &name.replace('#', &format!("{}", 48211 + nth)))]);
        let (first, second) = (run(&desks[0], row(8, one)), run(&desks[1], row(12, other)));
        let mut both = if nth < 4 { [first.await, second.await] } else { tokio::join!(first, second).into() };
        both.sort();
        assert_eq!(both, [[Booked], [Invalid]], "{nth}: {one} and {other}");
    }
    assert_eq!(run(&desks[0], sheet(&[stop(20, 8, "7-01"), stop(20, 8, "7-1")])).await, [Booked, Invalid]);
}

#[tokio::test(start_paused = true)]
async fn a_series_grows_in_steps_and_a_shifted_one_is_refused() {
    let dock = dock().await;
    let desk = &dock.desks[1];
    let series = |hour, weeks| BatchRequest { weeks: Some(weeks), ..sheet(&[stop(0, hour, "milk run")]) };
    assert_eq!(run(desk, series(8, 15)).await, [Booked; 15]);
    assert_eq!(run(desk, BatchRequest { offset: 15, ..series(8, 40) }).await, [Booked; 25]);
    assert_eq!(run(desk, series(9, 40)).await, [Invalid; 40]);
}

#[tokio::test(start_paused = true)]
async fn a_series_takes_few_blocks_and_one_that_races_itself_books_nothing_twice() {
    let dock = dock().await;
    let desks = [dock.desks[1].clone(), desk_of(&dock.federation.client().0, 1).await];
    let series = |load: &str, weeks| BatchRequest { weeks: Some(weeks), ..sheet(&[stop(0, 8, load)]) };
    let height = || dock.brokers[1].client().tip().height.0;
    let before = height();
    assert_eq!(run(&desks[0], series("L1", 200)).await, [Booked; 200]);
    assert!(height() < before + 30, "from {before} to {}", height());

    let (one, other) = tokio::join!(run(&desks[0], series("L2", 40)), run(&desks[1], series("L2", 40)));
    assert!(
        one.iter().zip(&other).all(|pair| matches!(pair, (Booked, Already) | (Already, Booked))),
        "{one:?} {other:?}"
    );
}

/// Both versions have the first row. Whichever books a later one, the other must then book no more.
#[tokio::test(start_paused = true)]
async fn of_two_versions_of_a_loads_stops_that_race_only_one_is_booked() {
    let dock = dock().await;
    let desks = [dock.desks[1].clone(), desk_of(&dock.federation.client().0, 1).await];
    for nth in 0..24 {
        let load = format!("L{nth}");
        let version =
            |hour| sheet(&[(0, 8), (1, hour), (2, hour)].map(|(day, hour)| stop(3 * nth + day, hour, &load)));
        let late = async {
            tokio::time::sleep(Duration::from_millis(40 * u64::from(nth))).await;
            run(&desks[1], version(12)).await
        };
        let (one, other) = tokio::join!(run(&desks[0], version(10)), late);
        assert!(
            !(one[1..].contains(&Booked) && other[1..].contains(&Booked)),
            "{nth}: {one:?} and {other:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_form_is_held_to_the_doors_that_its_load_has_now() {
    let mut dock = dock().await;
    let desk = &dock.desks[1].clone();
    let form = async |nth: u32, load| {
        other(desk.book(&stop(nth, 8, load), Some(&format!("harborline-first:{nth}"))).await)
    };
    let today = AppointmentRequest::new("F", &crate::doors::time(60), 60, "L1");
    let id = desk.book(&today, None).await.unwrap().value.id;
    assert_eq!(form(1, "l-01").await, Some(id.clone()));
    desk.edit_load(&id, &renaming("L2"), None).await.unwrap();
    assert_eq!([form(2, "L2").await, form(3, "L1").await], [Some(id), None]);
    dock.wait_until(120).await;
    assert_eq!(form(4, "L2").await, None);

    dock.edit(&["B"], 30, Stranding::Allow).await.unwrap();
    let stranded = form(5, "L2").await.expect("a later plan may restore it");
    desk.cancel(&stranded, None, None).await.unwrap();
    assert_eq!(form(6, "L2").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_form_cannot_respell_a_load_as_one_that_has_a_door() {
    let dock = dock().await;
    let desk = &dock.desks[1];
    let id = desk.book(&stop(0, 8, "48213-1"), Some("one")).await.unwrap().value.id;
    let rival = desk.book(&stop(1, 8, "4821301"), Some("another")).await.unwrap().value.id;
    let respelled = async |key| other(desk.edit_load(&id, &renaming("48213-01"), Some(key)).await);
    assert_eq!(respelled("harborline-first:1").await, Some(rival.clone()));
    desk.cancel(&rival, None, None).await.unwrap();
    assert_eq!(respelled("harborline-first:2").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_form_reads_only_what_is_new_at_its_own_facility() {
    let dock = dock().await;
    let plan = dock.desks[0].facility("F").await.unwrap();
    let plan = serde_json::json!({"time_zone": plan.time_zone, "doors": plan.doors, "hours": plan.hours});
    let (plan, refuse) = (serde_json::from_value(plan).unwrap(), Stranding::Refuse);
    dock.desks[0].change_facility("G", &plan, Default::default(), refuse, None).await.unwrap();
    let (client, wire) = dock.federation.client();
    let (desk, heard) = (&desk_of(&client, 1).await, Arc::new(Mutex::new(Vec::<u8>::new())));
    let noted = heard.clone();
    wire.tamper(move |_, message| {
        noted.lock().extend(proofs::codec::encode(&message));
        vec![message]
    });
    // A tag is random, so it is on the wire as it is, however densely a proof is written.
    let tags_read_by_form = async |facility: &str, load: &str, tags: &BTreeSet<[u8; 10]>| {
        let request = AppointmentRequest { facility: facility.into(), ..stop(300, 8, load) };
        heard.lock().clear();
        let ended = desk.book(&request, Some(&format!("harborline-first:{facility} {load}"))).await;
        let bytes = heard.lock().clone();
        let read = BTreeSet::from_iter(bytes.windows(10).filter(|it| tags.contains(*it)));
        (read.len(), other(ended).is_some())
    };
    tags_read_by_form("G", "first", &BTreeSet::new()).await;

    let rows = Vec::from_iter((0..1440).map(|nth| stop(nth / 72, nth % 24, &format!("L{nth}"))));
    assert_eq!(run(&dock.desks[1], sheet(&rows)).await, [Booked; 1440]);
    let copies = dock.brokers[1].client().list(&Copies(BrokerId(1)).folder(), Height(0)).await.unwrap().rows;
    let tag =
        |(_, entry): (_, Entry)| if let Fact::Claim { tag, .. } = entry.fact { Some(tag.0) } else { None };
    let at_f = copies
        .iter()
        .filter_map(Entry::parse_copy)
        .filter(|(at, _)| at.name.label.as_str().eq_ignore_ascii_case("F"));
    let tags = &BTreeSet::from_iter(at_f.filter_map(tag));
    // A proof may show the rows on either side of each day's range.
    let (elsewhere, is_refused) = tags_read_by_form("G", "L7", tags).await;
    assert!(!is_refused && elsewhere <= 64, "it read {elsewhere} of another facility's appointments");
    assert_eq!(tags_read_by_form("F", "L1439", tags).await, (1440, true));
    dock.desks[1].book(&stop(900, 8, "far"), Some("far")).await.unwrap();
    let (again, is_refused) = tags_read_by_form("F", "far", tags).await;
    assert!(is_refused && again <= 64, "it read {again} appointments again");
}

#[tokio::test(start_paused = true)]
async fn rows_in_a_crowded_day_find_their_twins_and_are_booked_again_after_an_eviction() {
    let dock = dock().await;
    let doors = Vec::from_iter((0..40).map(|nth| format!("D{nth}")));
    dock.edit(&Vec::from_iter(doors.iter().map(|it| &**it)), 30, Stranding::Refuse).await.unwrap();
    let row = |nth: usize| AppointmentRequest {
        door: Some(doors[nth % 40].clone()),
        ..stop(0, nth as u32 / 40, &format!("L{nth}"))
    };
    let (client, wire) = dock.federation.client();
    let (desk, rows) = (&desk_of(&client, 1).await, Vec::from_iter((0..400).map(row)));
    let first = desk.book_batch(&sheet(&rows), None).await.unwrap().rows;
    let id = |nth: usize| first[nth].appointment.clone().unwrap().id;
    dock.desks[1].move_to(&id(1), &to(at(9, 8)), None).await.unwrap();
    dock.desks[1].edit_load(&id(2), &renaming("renamed"), None).await.unwrap();
    dock.desks[1].cancel(&id(3), None, None).await.unwrap();
    let renamed = AppointmentRequest { load: "renamed".into(), ..row(2) };
    assert_eq!(
        run(desk, sheet(&[row(0), row(1), row(2), row(3)])).await,
        [Already, Already, Invalid, Booked]
    );
    assert_eq!(run(desk, BatchRequest { second_door: true, ..sheet(&[renamed]) }).await, [Already]);

    let all = freight::EvictionRequest { broker: "b1".into(), reason: None };
    dock.desks[0].dock("F").unwrap().evict_all(&all, None).await.unwrap();
    let queries = wire.queries();
    assert_eq!(run(desk, sheet(&rows)).await, [Booked; 400]);
    let keys = |query: &Query| {
        if let Query::Keeper(keeper::Query::Read { keys, .. }) = query { keys.len() } else { 0 }
    };
    let keys: usize = queries.lock().iter().map(keys).sum();
    assert!(
        keys < 400 * 40,
        "{keys} keys were read, as if each row had opened every appointment at its time"
    );
}

#[tokio::test(start_paused = true)]
async fn a_form_moves_one_of_a_loads_stops_anywhere_but_onto_another() {
    let dock = dock().await;
    let (desk, trip) =
        (&dock.desks[1], TripRequest { appointments: vec![stop(0, 8, "L"), stop(0, 14, "L")], space: None });
    let stops = desk.book_trip(&trip, Some("harborline-first:trip")).await.unwrap().value.appointments;
    let moved = async |hour| {
        other(desk.move_to(&stops[0].id, &to(at(0, hour)), Some(&format!("harborline-first:{hour}"))).await)
    };
    assert_eq!([moved(14).await, moved(13).await], [Some(stops[1].id.clone()), None]);
}

#[tokio::test(start_paused = true)]
async fn rows_that_differ_only_in_columns_that_are_left_out_get_one_door_in_any_order() {
    let dock = dock().await;
    let lines = |orders: [u32; 2]| {
        let rows = orders.map(|order| format!("F,{},60,L1,{order}\n", at(0, 8))).concat();
        BatchRequest { csv: Some(format!("facility,start,minutes,load,PO\n{rows}")), ..Default::default() }
    };
    assert_eq!(run(&dock.desks[1], lines([1, 2])).await, [Booked, Invalid]);
    assert_eq!(run(&dock.desks[1], lines([2, 1])).await, [Already, Invalid]);
}

#[tokio::test(start_paused = true)]
async fn many_bookings_under_one_loads_name_do_not_wait_for_each_other() {
    let dock = dock().await;
    let (desk, requests) = (&dock.desks[1], Vec::from_iter((0..24).map(|hour| stop(0, hour, "TBD"))));
    let saved = join_all(requests.iter().map(|request| desk.book(request, None))).await;
    let heights = BTreeSet::from_iter(saved.into_iter().map(|it| it.unwrap().height));
    assert!(heights.len() < 6, "{heights:?}");
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Unkeyed,
    Generated,
    Keyed,
    Hold,
    Trip,
    Row,
    KeyedRow,
    AskingRow,
    Form,
    FormTrip,
    FormMove,
    FormEdit,
}

const KINDS: [Kind; 12] = {
    use Kind::*;
    [Unkeyed, Generated, Keyed, Hold, Trip, Row, KeyedRow, AskingRow, Form, FormTrip, FormMove, FormEdit]
};

#[derive(Clone, Copy, Debug)]
struct Request {
    kind: Kind,
    is_next_day: bool,
    /// The facility opens at 08:00, so a window gets the same start as a plain request.
    has_window: bool,
    is_respelled: bool,
}

impl Request {
    fn drawn(rng: &mut ChaCha8Rng) -> Self {
        let kind = *KINDS.choose(rng).unwrap();
        Self {
            kind,
            is_next_day: rng.random_bool(0.2),
            has_window: rng.random_bool(0.4),
            is_respelled: rng.random(),
        }
    }

    /// Sends it for the load of `day`, whose spare appointment is `spare`.
    async fn send(self, desk: &Freight, (day, nth): (u32, usize), spare: &str) {
        let load = format!("{}{day}", if self.is_respelled { "l" } else { "L" });
        let mut request = stop(day + u32::from(self.is_next_day), 8, &load);
        request.details =
            serde_json::from_str(if self.is_respelled { r#"{"lbs": 9.0}"# } else { r#"{"lbs": 9}"# })
                .unwrap();
        let start = request.start.clone();
        if self.has_window {
            (request.start, request.latest_start) = (start.replace("T08", "T07"), Some(start.clone()));
        }
        let keys =
            ["", "harborline-generated:", "harborline-first:"].map(|start| format!("{start}{day} {nth}"));
        let [own, generated, first] = keys.each_ref().map(|key| Some(&**key));
        let trip = &TripRequest { appointments: vec![request.clone()], space: None };
        let batch = sheet(&trip.appointments);
        let ended = match self.kind {
            Kind::Unkeyed => desk.book(&request, None).await.map(drop),
            Kind::Generated => desk.book(&request, generated).await.map(drop),
            Kind::Keyed => desk.book(&request, own).await.map(drop),
            Kind::Hold => {
                desk.book(&AppointmentRequest { hold_seconds: Some(99_999), ..request }, None).await.map(drop)
            }
            Kind::Trip => desk.book_trip(trip, None).await.map(drop),
            Kind::Row => desk.book_batch(&batch, None).await.map(drop),
            Kind::KeyedRow => desk.book_batch(&batch, own).await.map(drop),
            Kind::AskingRow => {
                desk.book_batch(&BatchRequest { second_door: true, ..batch }, None).await.map(drop)
            }
            Kind::Form => desk.book(&request, first).await.map(drop),
            Kind::FormTrip => desk.book_trip(trip, first).await.map(drop),
            Kind::FormMove => desk.move_to(spare, &to(start), first).await.map(drop),
            Kind::FormEdit => desk.edit_load(spare, &renaming(&load), first).await.map(drop),
        };
        other(ended);
    }
}

/// The doors that the load of `day` is left with by `pair`, as their days and times. With no `delays`, the two go in turn.
async fn doors_after(
    desks: &[Freight; 2],
    day: u32,
    pair: [Request; 2],
    delays: Option<[u64; 2]>,
) -> Vec<(bool, String)> {
    let (load, mut spares) = (format!("L{day}"), [String::new(), String::new()]);
    for (nth, (request, spare)) in pair.iter().zip(&mut spares).enumerate() {
        let mut booking = match request.kind {
            Kind::FormMove => stop(day, 20, &load),
            Kind::FormEdit => stop(day, 20, "spare"),
            _ => continue,
        };
        booking.details = serde_json::from_str(r#"{"lbs": 9}"#).unwrap();
        *spare = desks[0].book(&booking, Some(&format!("spare {day} {nth}"))).await.unwrap().value.id;
    }
    let send = |nth: usize| pair[nth].send(&desks[nth], (day, nth), &spares[nth]);
    if let Some(delays) = delays {
        let late = async |nth: usize| {
            tokio::time::sleep(Duration::from_millis(delays[nth])).await;
            send(nth).await;
        };
        tokio::join!(late(0), late(1));
    } else {
        send(0).await;
        send(1).await;
    }
    let mut doors = Vec::new();
    for later in [0, 1] {
        let search = Search {
            load: Some(load.clone()),
            day: Some(at(day + later, 0)[..10].into()),
            ..Default::default()
        };
        let found = desks[0].search(&search).await.unwrap().appointments;
        doors.extend(found.iter().map(|it| (later == 1, format!("{} {}", &it.start[11..16], it.state))));
    }
    doors.sort();
    doors
}

#[tokio::test(start_paused = true)]
async fn requests_of_any_two_kinds_that_race_for_a_load_end_as_they_would_in_turn() {
    let dock = dock().await;
    let hours = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"].map(|day| (day, ["08:00", "24:00"]));
    let hours = serde_json::from_value(serde_json::json!({"hours": BTreeMap::from(hours)})).unwrap();
    dock.desks[0].change_facility("F", &hours, Default::default(), Stranding::Refuse, None).await.unwrap();
    let desks = &[dock.desks[1].clone(), desk_of(&dock.federation.client().0, 1).await];
    let trial = async |seed: u32| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.into());
        let ([one, other], day) = ([(); 2].map(|()| Request::drawn(rng)), 9 * seed);
        let delays = [(); 2].map(|()| if rng.random() { 0 } else { rng.random_range(0..600) });
        let (raced, in_turn, reversed) = tokio::join!(
            doors_after(desks, day, [one, other], Some(delays)),
            doors_after(desks, day + 3, [one, other], None),
            doors_after(desks, day + 6, [other, one], None),
        );
        assert!(
            raced == in_turn || raced == reversed,
            "seed {seed}: {one:?} and {other:?} left {raced:?}, and in turn {in_turn:?} or {reversed:?}"
        );
        in_turn.len() == 1 && reversed.len() == 1
    };
    let mut one_door = 0;
    for seeds in Vec::from_iter(0..300).chunks(20) {
        one_door +=
            join_all(seeds.iter().map(|seed| trial(*seed))).await.into_iter().filter(|it| *it).count();
    }
    assert!(one_door > 100, "only {one_door} pairs could have shown a second door");
}
