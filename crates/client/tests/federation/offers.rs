//! What is called free can be booked, what has room is not called taken, and what the plan allows is not held against it.

use freight::{AppointmentRequest, BatchRequest, MoveRequest, RowResult, Stranding, TripRequest};
use serde_json::{Value, json};

use crate::doors::{DAY, Dock, time};

impl Dock {
    async fn with_plan(changes: Value) -> Self {
        let dock = Self::open().await;
        dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
        dock.patch(changes).await;
        dock
    }

    async fn patch(&self, changes: Value) {
        let changes = serde_json::from_value(changes).unwrap();
        let edit = self.desks[0].change_facility("F", &changes, Default::default(), Stranding::Refuse, None);
        edit.await.unwrap();
    }
}

fn stop(load: &str, start: u32, latest: Option<u32>, load_type: Option<&str>) -> AppointmentRequest {
    AppointmentRequest {
        latest_start: latest.map(time),
        load_type: load_type.map(String::from),
        ..AppointmentRequest::new("F", &time(start), 60, load)
    }
}

fn types() -> Value {
    let loads = json!({"dry": {"minutes": 60}, "frozen": {"minutes": 60, "door_types": ["reefer"]}});
    json!({"door_types": {"reefer": ["A"]}, "load_types": loads})
}

#[tokio::test(start_paused = true)]
async fn a_new_slot_length_strands_nothing_within_opening_hours() {
    let dock = Dock::with_plan(json!({"slot_minutes": 20, "hours": {"mon": ["06:00", "18:00"]}})).await;
    let id = dock.book(1, ("A".into(), 1040, 40)).await.unwrap().id;
    dock.patch(json!({"slot_minutes": 30})).await;
    let shown = dock.desks[1].appointment(&id).await.unwrap();
    assert_eq!((shown.stranded, shown.sequence), (None, 0));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_free_to_a_broker_at_its_limit_but_for_a_move_within_the_day() {
    let dock = Dock::with_plan(json!({"limit_per_day": 1})).await;
    let id = dock.book(1, ("A".into(), 1410, 60)).await.unwrap().id;
    let has_free = async |broker: usize, day, moving| {
        !dock.desks[broker].free_for("F", day, None, moving).await.unwrap().free.is_empty()
    };
    assert!(!has_free(1, DAY, None).await);
    assert!(has_free(1, DAY, Some(&id)).await && has_free(1, "1970-01-06", None).await);
    assert!(has_free(2, DAY, None).await);
}

#[tokio::test(start_paused = true)]
async fn neither_a_dry_run_nor_a_search_offers_a_door_to_a_barred_broker() {
    let dock = Dock::with_plan(types()).await;
    for (is_barred, result) in [(true, RowResult::Denied), (false, RowResult::Free)].repeat(2) {
        dock.desks[0].set_barred("b1", is_barred, None).await.unwrap();
        let appointments = vec![stop("L", 480, None, None)];
        let batch = BatchRequest { appointments, dry_run: true, ..Default::default() };
        assert_eq!(dock.desks[1].book_batch(&batch, None).await.unwrap().rows[0].result, result);
        assert_eq!(dock.desks[1].free("F", DAY, None).await.unwrap().free.is_empty(), is_barred);
    }
}

#[tokio::test(start_paused = true)]
async fn no_stop_of_a_trip_takes_the_only_door_or_start_of_another() {
    let (dry, frozen, one_door) = (Some("dry"), Some("frozen"), json!({"doors": ["A"]}));
    for (plan, appointments) in [
        (types(), vec![stop("L", 480, None, dry), stop("M", 480, None, frozen)]),
        (one_door.clone(), vec![stop("L", 480, Some(960), None), stop("M", 480, Some(510), None)]),
        (one_door.clone(), vec![stop("L", 480, Some(555), None), stop("M", 510, Some(540), None)]),
        // These have as much freedom as each other.
        (one_door, vec![stop("L", 510, Some(540), None), stop("M", 480, Some(510), None)]),
    ] {
        let dock = Dock::with_plan(plan).await;
        dock.desks[1].book_trip(&TripRequest { appointments, space: None }, None).await.unwrap();
        assert_eq!(dock.shown().await.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn no_row_of_a_batch_takes_the_only_door_of_another_type_of_load() {
    let dock = Dock::with_plan(types()).await;
    let pair =
        |hour: u32| ["dry", "frozen"].map(|it| stop(&format!("{it} {hour}"), 60 * hour, None, Some(it)));
    for (dry_run, result) in [(true, RowResult::Free), (false, RowResult::Booked)] {
        let batch =
            BatchRequest { appointments: (1..21).flat_map(pair).collect(), dry_run, ..Default::default() };
        let rows = dock.desks[1].book_batch(&batch, None).await.unwrap().rows;
        assert_eq!(Vec::from_iter(rows.iter().map(|it| it.result)), [result; 40]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_needs_one_door_goes_before_a_shorter_one_that_any_door_will_do_for() {
    let named = AppointmentRequest { door: Some("A".into()), ..stop("L", 480, Some(510), None) };
    for needy in [named, stop("L", 480, Some(510), Some("frozen"))] {
        let dock = Dock::with_plan(types()).await;
        let batch =
            BatchRequest { appointments: vec![needy, stop("M", 480, Some(490), None)], ..Default::default() };
        let rows = dock.desks[1].book_batch(&batch, None).await.unwrap().rows;
        assert_eq!(Vec::from_iter(rows.iter().map(|it| it.result)), [RowResult::Booked; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_only_shortens_an_appointment_at_the_horizon_breaks_no_rule() {
    let mut dock = Dock::with_plan(json!({"max_days_ahead": 1})).await;
    for (now, start, later, minutes) in [(60, "06T01:00", "06T01:30", 60), (1410, "06T23:30", "07T00:30", 30)]
    {
        dock.wait_until(now).await;
        let request = AppointmentRequest::new("F", &format!("1970-01-{start}:00Z"), 90, start);
        let id = dock.desks[1].book(&request, None).await.unwrap().value.id;
        dock.wait_until(now + 60).await;
        let (start, minutes) = (format!("1970-01-{later}:00Z"), Some(minutes));
        let to = MoveRequest { start, door: None, minutes, replaces: None, give_up_approval: false };
        dock.desks[1].move_to(&id, &to, None).await.unwrap();
        let holdings = dock.desks[0].day("F", &to.start[..10]).await.unwrap().holdings;
        assert_eq!(Vec::from_iter(holdings.into_iter().map(|it| it.breaks)), [None]);
    }
}

/// Each row's result, door and start, from a run in steps of `limit`.
async fn run_in_steps(dock: &Dock, rows: &[AppointmentRequest], dry_run: bool, limit: usize) -> Vec<String> {
    let mut ended = Vec::new();
    for offset in (0..rows.len()).step_by(limit) {
        let (appointments, limit) = (rows.to_vec(), Some(limit));
        let step = BatchRequest { appointments, dry_run, offset, limit, ..Default::default() };
        ended.extend(Box::pin(dock.desks[1].book_batch(&step, None)).await.unwrap().rows);
    }
    ended.sort_by_key(|it| it.row);
    let gist = |row: freight::BatchRow| match row.appointment {
        Some(it) => format!("{} {}", it.door, it.start),
        // Both may be true of a row.
        None if row.result == RowResult::Taken || row.message.contains("the limit") => "no room".into(),
        None => row.message,
    };
    ended.into_iter().map(gist).collect()
}

#[tokio::test(start_paused = true)]
async fn a_long_window_leaves_its_door_to_a_short_one_of_a_later_step() {
    let dock = Dock::with_plan(json!({"doors": ["A"]})).await;
    let rows = [stop("long", 480, Some(960), None), stop("short", 480, Some(510), None)];
    let foreseen = run_in_steps(&dock, &rows, true, 2).await;
    assert_eq!(foreseen, [540, 480].map(|start| format!("A {}", time(start))));
    assert_eq!(run_in_steps(&dock, &rows, false, 1).await, foreseen);
}

#[tokio::test(start_paused = true)]
async fn a_dry_run_holds_a_row_to_its_loads_other_doors_only_at_the_start_that_it_would_get() {
    let dock = Dock::with_plan(json!({})).await;
    dock.desks[1].book(&stop("L", 480, None, None), None).await.unwrap();
    let details = serde_json::from_value(json!({"driver": "Sam"})).unwrap();
    let rows =
        [stop("M", 480, None, None), AppointmentRequest { details, ..stop("L", 480, Some(720), None) }];
    let alone = run_in_steps(&dock, &rows[1..], true, 1).await;
    assert!(alone[0].contains("already has appointment"), "{alone:?}");
    let foreseen = run_in_steps(&dock, &rows, true, 2).await;
    assert_eq!(run_in_steps(&dock, &rows, false, 2).await, foreseen);
}

#[tokio::test(start_paused = true)]
async fn a_batch_gets_the_doors_and_starts_of_its_dry_run_whatever_its_steps() {
    use rand::{RngExt, SeedableRng};
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for (limit_per_day, step) in [(None, 30), (None, 7), (None, 1), (Some(12), 30), (Some(12), 4)] {
        let dock = Dock::with_plan(types()).await;
        dock.patch(json!({"limit_per_day": limit_per_day})).await;
        let rows = Vec::from_iter((0..30).map(|nth| {
            let start = 480 + 30 * random.random_range(0..16);
            let latest = start + 30 * random.random_range(0..9);
            stop(&format!("L{nth}"), start, Some(latest), random.random_bool(0.2).then_some("frozen"))
        }));
        let foreseen = run_in_steps(&dock, &rows, true, rows.len()).await;
        assert!((10..25).contains(&foreseen.iter().filter(|it| it.contains(DAY)).count()), "{foreseen:?}");
        assert_eq!(run_in_steps(&dock, &rows, false, step).await, foreseen, "in steps of {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_trip_is_booked_though_few_arrangements_keep_to_the_daily_limit() {
    let hours = json!({"mon": ["06:00", "09:00"], "tue": ["06:00", "09:00"], "wed": ["06:00", "09:00"]});
    let at = |hour: u32| format!("1970-01-{:02}T{:02}:00:00Z", 5 + hour / 24, hour % 24);
    // Each stop's first start, its last and its length, in hours.
    for stops in [
        [(30, 54, 1), (30, 55, 2), (32, 54, 1), (6, 55, 3), (7, 32, 1)],
        [(31, 54, 2), (8, 55, 1), (30, 30, 1), (7, 54, 1), (7, 30, 2)],
        [(6, 56, 3), (7, 54, 1), (32, 56, 2), (8, 30, 1), (8, 32, 1)],
    ] {
        let dock = Dock::with_plan(json!({"doors": ["A"], "hours": hours, "slot_minutes": 60})).await;
        dock.patch(json!({"limit_per_day": 2})).await;
        let appointments = Vec::from(stops.map(|(first, last, hours)| AppointmentRequest {
            latest_start: Some(at(last)),
            ..AppointmentRequest::new("F", &at(first), 60 * hours, "L")
        }));
        dock.desks[1].book_trip(&TripRequest { appointments, space: None }, None).await.unwrap();
    }
}
