//! A booking, a batch or a trip that is sent again takes no second door.

use RowResult::{Already, Booked, Free, Invalid, Taken};
use freight::{
    AppointmentRequest, BatchRequest, Error, MoveRequest, PlanChanges, RowResult, Stranding, TripRequest,
};
use protocol::Message;
use protocol::wire::Query;

use crate::doors::{DAY, Dock, desk_of, time};
use crate::harness::{key, value};

async fn dock() -> Dock {
    let dock = Dock::open().await;
    dock.edit(&["A", "B", "C"], 30, Stranding::Refuse).await.unwrap();
    dock
}

/// Each of `rows` has a start, a door, a load and a driver.
fn sheet(rows: &[&str]) -> BatchRequest {
    let rows = Vec::from_iter(rows.iter().map(|row| format!("F,{DAY},60,{row}\n"))).concat();
    BatchRequest {
        csv: Some(format!("facility,day,minutes,start,door,load,driver\n{rows}")),
        share: vec!["driver".into()],
        ..Default::default()
    }
}

async fn run(dock: &Dock, batch: BatchRequest, key: Option<&str>) -> Vec<RowResult> {
    Box::pin(dock.desks[1].book_batch(&batch, key)).await.unwrap().rows.iter().map(|row| row.result).collect()
}

async fn move_to(dock: &Dock, id: &str, start: u32) {
    Box::pin(dock.desks[1].move_to(
        id,
        &MoveRequest {
            start: time(start),
            door: None,
            minutes: None,
            replaces: None,
            give_up_approval: false,
        },
        None,
    ))
    .await
    .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_change_of_time_zone_books_no_sheet_twice() {
    let dock = dock().await;
    assert_eq!(run(&dock, sheet(&["8:00,,L1,Sam"]), Some("k")).await, [Booked]);
    assert_eq!(run(&dock, sheet(&["8:00,,L2,Sam"]), None).await, [Booked]);
    let zone = PlanChanges { time_zone: Some("America/Chicago".into()), ..Default::default() };
    dock.desks[0].change_facility("F", &zone, Default::default(), Stranding::Allow, None).await.unwrap();
    assert_eq!(run(&dock, sheet(&["08:00,,L1,Sam"]), Some("k")).await, [Already]);
    assert_eq!(run(&dock, sheet(&["8:00,,L2,Sam"]), None).await, [Invalid]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_key_keeps_its_refusals_and_takes_no_other_rows() {
    let dock = Dock::open().await;
    assert_eq!(run(&dock, sheet(&["8:00,,L1,Sam"]), Some("k")).await, [Invalid]);
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    assert_eq!(run(&dock, sheet(&["8:00,,L1,Sam"]), Some("k")).await, [Invalid]);
    let other = dock.desks[1].book_batch(&sheet(&["9:00,,L1,Sam"]), Some("k")).await;
    assert!(matches!(other, Err(Error::Client(harborline_client::Error::KeyReused { .. }))), "{other:?}");
}

#[tokio::test(start_paused = true)]
async fn rows_and_appointments_are_matched_one_to_one() {
    let dock = dock().await;
    assert_eq!(run(&dock, sheet(&["8:00,,L1,Sam", "8:00,A,L1,Sam"]), None).await, [Booked, Booked]);
    assert_eq!(run(&dock, sheet(&["8:00,,l1,Sam", "8:00,A,l1,Sam"]), None).await, [Already, Already]);
    assert_eq!(run(&dock, sheet(&["8:00,,L1,Samuel", "8:00,A,L1,Sam"]), None).await, [Invalid, Already]);
    let three = sheet(&["8:00,,L1,Sam", "8:00,A,L1,Sam", "8:00,,L1,Ann"]);
    assert_eq!(run(&dock, three, None).await, [Already, Already, Booked]);
}

#[tokio::test(start_paused = true)]
async fn a_moved_appointment_is_known_however_often_its_request_was_cancelled() {
    let (dock, request) = (dock().await, AppointmentRequest::new("F", &time(480), 60, "L1"));
    let book = || Box::pin(dock.desks[1].book(&request, None));
    for _ in 0..9 {
        dock.desks[1].cancel(&book().await.unwrap().value.id, None, None).await.unwrap();
    }
    move_to(&dock, &book().await.unwrap().value.id, 720).await;
    assert_eq!(
        run(&dock, BatchRequest { appointments: vec![request.clone()], ..Default::default() }, None).await,
        [Already]
    );
    assert!(!book().await.unwrap().is_repeat);
}

#[tokio::test(start_paused = true)]
async fn an_appointment_that_went_to_another_load_answers_only_that_loads_row() {
    let dock = dock().await;
    let first = dock.desks[1].book_batch(&sheet(&["8:00,,L1,Sam"]), None).await.unwrap().rows.remove(0);
    let renaming = freight::LoadChanges { load: Some("L2".into()), ..Default::default() };
    dock.desks[1].edit_load(&first.appointment.unwrap().id, &renaming, None).await.unwrap();
    assert_eq!(run(&dock, sheet(&["8:00,,L1,Sam", "8:00,,L2,Sam"]), None).await, [Invalid, Already]);
}

#[tokio::test(start_paused = true)]
async fn a_stranded_twin_is_not_called_booked() {
    let (dock, request) = (dock().await, AppointmentRequest::new("F", &time(480), 60, "L1"));
    dock.desks[1].book(&request, None).await.unwrap();
    dock.edit(&["B"], 30, Stranding::Allow).await.unwrap();
    let again = dock.desks[1].book(&request, None).await;
    assert!(matches!(&again, Err(Error::Conflict(why)) if why.contains("is stranded")), "{again:?}");
}

#[tokio::test(start_paused = true)]
async fn a_trip_that_stands_is_found_and_one_that_stands_in_part_is_refused() {
    let dock = dock().await;
    let stops = [480, 480, 720].map(|start| AppointmentRequest::new("F", &time(start), 60, "L1"));
    let trip = TripRequest { appointments: stops.into(), space: None };
    let book = || Box::pin(dock.desks[1].book_trip(&trip, None));
    let first = book().await.unwrap();
    assert!(!first.is_repeat && book().await.unwrap().is_repeat);
    dock.desks[1].cancel(&first.value.appointments[2].id, None, None).await.unwrap();
    assert!(matches!(book().await, Err(Error::Conflict(_))));
    assert_eq!(dock.desks[1].appointments(DAY).await.unwrap().appointments.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_dry_run_counts_the_rows_before_its_offset_and_takes_no_block_for_each_clash() {
    let (dock, rows) = (dock().await, Vec::from_iter((0..100).map(|nth| format!("8:00,,L{nth},Sam"))));
    let batch =
        BatchRequest { dry_run: true, offset: 2, ..sheet(&Vec::from_iter(rows.iter().map(String::as_str))) };
    let height = || dock.brokers[1].client().tip().height.0;
    let before = height();
    assert_eq!(run(&dock, batch, None).await, [vec![Free], vec![Taken; 97]].concat());
    assert!(height() < before + 30, "from {before} to {}", height());
}

#[tokio::test(start_paused = true)]
async fn a_large_group_of_limited_rows_takes_no_block_for_each_beside_many_small_groups() {
    let dock = dock().await;
    let limit = PlanChanges { limit_per_day: Some(Some(100)), ..Default::default() };
    dock.desks[0].change_facility("F", &limit, Default::default(), Stranding::Refuse, None).await.unwrap();
    let row = |day: String, hour: u32| {
        AppointmentRequest::new("F", &format!("{day}T{hour:02}:00:00Z"), 60, &format!("{day} {hour}"))
    };
    let many = (1..=200).map(|nth| row(format!("1970-01-{:02}", 5 + nth / 24), nth % 24));
    let pairs = (0..260).map(|nth| row(format!("{}-{:02}-05", 1971 + nth / 24, 1 + nth / 2 % 12), nth % 2));
    // The pairs are too long for any plan, so they take no blocks themselves.
    let pairs = pairs.map(|row| AppointmentRequest { minutes: 2000, ..row });
    let batch = BatchRequest { appointments: many.chain(pairs).collect(), ..Default::default() };
    let before = dock.brokers[1].client().tip().height.0;
    assert_eq!(run(&dock, batch, None).await, [vec![Booked; 200], vec![Invalid; 260]].concat());
    let blocks = dock.brokers[1].client().tip().height.0 - before;
    assert!(blocks < 200, "it took {blocks} blocks");
}

#[tokio::test(start_paused = true)]
async fn a_load_whose_block_cannot_be_fetched_is_not_taken_for_none() {
    let dock = dock().await;
    let id =
        dock.desks[1].book(&AppointmentRequest::new("F", &time(480), 60, "L1"), None).await.unwrap().value.id;
    let record = &key(&format!("@b1/.requests/{}/{}", &id[..2], &id[2..]));
    let spoil = async |tx: harborline_client::Tx| {
        tx.put(record.clone(), value("rubbish"));
        Ok(())
    };
    dock.brokers[1].request().transact(spoil).await.unwrap();
    let (client, wire) = dock.federation.client();
    let desk = desk_of(&client, 1).await;
    wire.tamper(|_, message| match message {
        Message::Ask { query: Query::Share(_) | Query::Archive(_), .. } => Vec::new(),
        message => vec![message],
    });
    let renaming = freight::LoadChanges { load: Some("L2".into()), ..Default::default() };
    let search = freight::Search { load: Some("L1".into()), ..Default::default() };
    assert!(matches!(Box::pin(desk.search(&search)).await, Err(Error::Client(_))));
    assert!(matches!(Box::pin(desk.edit_load(&id, &renaming, None)).await, Err(Error::Client(_))));
    wire.tamper(|_, message| vec![message]);
    assert_eq!(Box::pin(desk.search(&search)).await.unwrap().appointments.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_trip_names_its_own_stops_and_pallets_though_others_of_its_load_fit_too() {
    let dock = dock().await;
    dock.desks[0].put_trailer("T", DAY, 99, Default::default(), None).await.unwrap();
    let desk = &dock.desks[1];
    for hour in 8..20 {
        let load = format!("L{hour}");
        let stop = AppointmentRequest::new("F", &time(60 * hour), 60, &load);
        Box::pin(desk.book(&stop, None)).await.unwrap();
        let pallets = freight::SpaceRequest { pallets: 2, load, details: None };
        Box::pin(desk.book_space("T", DAY, &pallets, None)).await.unwrap();
        let trip = serde_json::json!({"appointments": [stop, stop], "space": {"trailer": "T", "day": DAY, "pallets": 2}});
        let trip = &serde_json::from_value(trip).unwrap();
        let first = Box::pin(desk.book_trip(trip, Some(&stop.load))).await.unwrap().value;
        let again = Box::pin(desk.book_trip(trip, None)).await.unwrap().value;
        assert_eq!(serde_json::json!(again), serde_json::json!(first));
    }
}

#[tokio::test(start_paused = true)]
async fn of_first_bookings_of_one_load_that_race_through_two_gateways_one_is_saved() {
    let dock = dock().await;
    dock.desks[0].put_trailer("T", DAY, 99, Default::default(), None).await.unwrap();
    let desks = [dock.desks[1].clone(), desk_of(&dock.federation.client().0, 1).await];
    let book = async |nth: usize, kind: &str, hour: u32| {
        let (desk, load, key) = (&desks[nth], format!("L{hour}"), format!("harborline-first:{nth} {hour}"));
        let mut stop = AppointmentRequest::new("F", &time(60 * hour + 30 * nth as u32), 60, &load);
        stop.door = Some(["A", "B"][nth].into());
        let pallets = freight::SpaceRequest { pallets: 1 + nth as u16, load, details: None };
        let trip = TripRequest { appointments: vec![stop.clone()], space: None };
        let batch = BatchRequest { appointments: vec![stop.clone()], ..Default::default() };
        let refusal = match kind {
            "door" => Box::pin(desk.book(&stop, Some(&key))).await.err(),
            "trip" => Box::pin(desk.book_trip(&trip, Some(&key))).await.err(),
            "pallets" => Box::pin(desk.book_space("T", DAY, &pallets, Some(&key))).await.err(),
            _ => return Box::pin(desk.book_batch(&batch, None)).await.unwrap().rows.remove(0).message,
        };
        refusal.map(|it| it.to_string()).unwrap_or_default()
    };
    let pairs = [("door", "door", 0), ("door", "trip", 0), ("trip", "trip", 0), ("pallets", "pallets", 0)];
    // A batch reads more before it books.
    let beside_a_row = (0..14).map(|nth| ("door", "row", 50 * nth));
    for (hour, (one, other, delay_ms)) in (2..).zip(pairs.into_iter().chain(beside_a_row)) {
        let later = async {
            tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
            book(0, one, hour).await
        };
        let mut refusals = <[_; 2]>::from(tokio::join!(later, book(1, other, hour)));
        refusals.sort();
        assert!(
            refusals[0].is_empty() && refusals[1].contains("this load already has"),
            "{one} and {other}: {refusals:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn two_versions_of_a_sheet_that_race_give_no_load_two_doors() {
    let dock = dock().await;
    let (one, other) = tokio::join!(
        run(&dock, sheet(&["8:00,A,L1,Sam"]), None),
        run(&dock, sheet(&["8:00,B,L1,Sam"]), None)
    );
    let mut results = [one, other].concat();
    results.sort();
    assert_eq!(results, [Booked, Invalid]);
}

#[tokio::test(start_paused = true)]
async fn a_first_booking_is_not_starved_by_its_brokers_other_loads() {
    let dock = dock().await;
    dock.desks[0].put_trailer("T", DAY, 1000, Default::default(), None).await.unwrap();
    let book = async |load: &str, key: Option<&str>| {
        let pallets = freight::SpaceRequest { pallets: 1, load: load.into(), details: None };
        Box::pin(dock.desks[1].book_space("T", DAY, &pallets, key)).await.unwrap()
    };
    let pause = |ms| tokio::time::sleep(std::time::Duration::from_millis(ms));
    let others = (0..16).map(async |nth| {
        pause(50 * nth).await;
        loop {
            let id = book("other", None).await.value.id.unwrap();
            Box::pin(dock.desks[1].release_space("T", DAY, &id, None)).await.unwrap();
        }
    });
    let firsts = async {
        pause(1000).await;
        for load in ["L1", "L2", "L3", "L4"] {
            let before = dock.brokers[1].client().tip().height.0;
            let saved = book(load, Some(&format!("harborline-first:{load}"))).await.height.unwrap().0;
            assert!(saved < before + 10, "from {before} to {saved}");
        }
    };
    tokio::select! {
        () = firsts => {}
        _ = futures::future::join_all(others) => unreachable!(),
    }
}

/// With no key, that release knows a row's appointment by an id that follows from its own reading, in which `Door #` is a detail.
#[tokio::test(start_paused = true)]
async fn a_row_has_the_id_by_which_release_9647447a_finds_it() {
    let dock = dock().await;
    let csv = Some(format!("facility,start,minutes,load,Door #\nF,{DAY} 8:00,60,L1,B\n"));
    let batch = BatchRequest { csv, ..Default::default() };
    let booked = dock.desks[1].book_batch(&batch, None).await.unwrap().rows.remove(0).appointment.unwrap();
    let misread = r##"["book","f",[6240,60,null],{"details":{"Door #":"B"},"load":"L1"}]"##;
    let secret = freight::SealingKey::of_root(&crate::harness::root_of(1).seed());
    let id = proofs::Hash::of("unnamed booking id", &(secret.seed(), misread, 0u32)).to_string();
    assert_eq!((&*booked.id, &*booked.door), (&id[..20], "B"));
    assert_eq!(run(&dock, batch, None).await, [Already]);
}
