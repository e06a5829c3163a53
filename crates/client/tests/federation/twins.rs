//! A booking, a batch or a trip that is sent again takes no second door.

use RowResult::{Already, Booked, Free, Invalid, Taken};
use freight::{
    AppointmentRequest, BatchRequest, Error, MoveRequest, PlanChanges, RowResult, Stranding, TripRequest,
};

use crate::doors::{DAY, Dock, time};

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
    assert!(matches!(book().await, Err(Error::Conflict(why)) if why.contains("was moved")));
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
