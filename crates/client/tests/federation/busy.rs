//! An owner's requests, each attempt of which is overtaken by other brokers' transactions.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use freight::{Closure, Error, Freight, PlanChanges, Replaces, Ruling, SpaceRequest, State, Stranding};
use proofs::claims::{Amendment, Change, Claims, Edit, Kind, Name, Note, Page, Resource, Tag, Take, Wish};
use proofs::codec::List;

use crate::doors::{DAY, Dock, area, resource, time};
use crate::visits::parse;

impl Dock {
    /// Broker 1 sends `claims` once. Returns whether they committed.
    async fn try_once(&self, claims: Claims) -> bool {
        self.brokers[1].client().fresh_height().await.unwrap();
        let is_sent = &std::sync::atomic::AtomicBool::new(false);
        let body = async |tx: harborline_client::Tx| {
            if is_sent.swap(true, std::sync::atomic::Ordering::Relaxed) {
                return Err(harborline_client::Error::Declined("it conflicted".into()));
            }
            tx.claim(claims.clone());
            Ok(())
        };
        self.brokers[1].request().transact(body).await.is_ok()
    }
}

/// Five minutes of a lane of `resource`, as appointment number `nth`.
fn taking(resource: Resource, lane: u16, start: u32, nth: usize) -> Claims {
    let area = area(lane, start + 5 * nth as u32, 5);
    let wishes = List::first_of(Wish::new(area.span, area.lanes, 1));
    fixtures::claims::taking([Take { resource, tag: Tag([1 + nth as u8; 10]), hold: None, wishes }])
}

async fn change(desk: &Freight, id: &str, changes: &PlanChanges) -> Result<(), Error> {
    desk.change_facility(id, changes, Replaces::Any, Stranding::Refuse, None).await.map(drop)
}

fn closing_door_a() -> PlanChanges {
    let closure = Closure { start: time(0), end: time(600), door: Some("A".into()) };
    PlanChanges { close: vec![closure], ..PlanChanges::default() }
}

fn dropping_door_a() -> PlanChanges {
    PlanChanges { doors: Some(vec!["B".into()]), ..PlanChanges::default() }
}

#[tokio::test(start_paused = true)]
async fn a_closure_and_bookings_of_another_day_do_not_conflict() {
    let ((dock, ..), sent) = (Dock::with_an_appointment().await, Cell::new(0));
    let book = async |nth| {
        sent.set(nth + 1);
        assert!(dock.try_once(taking(resource(), 0, 24 * 60, nth)).await);
    };
    dock.overtaking_broker(0, async |desk| change(&desk, "F", &closing_door_a()).await, book).await.unwrap();
    assert_eq!(sent.get(), 1);
}

#[tokio::test(start_paused = true)]
async fn bookings_that_overtake_every_attempt_keep_no_owner_from_editing_and_go_on_at_once_afterwards() {
    for changes in [closing_door_a(), dropping_door_a()] {
        let (dock, ..) = Dock::with_an_appointment().await;
        let book = async |nth| _ = dock.try_once(taking(resource(), 1, 700, nth)).await;
        dock.overtaking_broker(0, async |desk| change(&desk, "F", &changes).await, book).await.unwrap();
        assert!(dock.try_once(taking(resource(), 1, 60, 99)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_strands_no_booking_whichever_of_its_transactions_that_overtakes() {
    let mut endings = [0; 2];
    for (changes, turn) in (0..6).flat_map(|turn| [(closing_door_a(), turn), (dropping_door_a(), turn)]) {
        let ((dock, ..), is_in_the_way) = (Dock::with_an_appointment().await, Cell::new(false));
        let book = async |nth| {
            let is_open =
                dock.desks[1].facility("F").await.is_ok_and(|it| it.doors.len() - it.closures.len() == 2);
            let lane = u16::from(nth != turn || !is_open);
            if dock.try_once(taking(resource(), lane, 60, nth)).await && lane == 0 {
                is_in_the_way.set(true);
            }
        };
        match dock.overtaking_broker(0, async |desk| change(&desk, "F", &changes).await, book).await {
            Ok(()) => assert!(!is_in_the_way.get(), "it strands the booking of turn {turn}"),
            Err(why) => assert!(is_in_the_way.get() && matches!(why, Error::Strands(_)), "{why}"),
        }
        endings[usize::from(is_in_the_way.get())] += 1;
        assert!(dock.try_once(taking(resource(), 1, 200, 99)).await);
    }
    assert!(endings[0] > 0 && endings[1] > 0, "{endings:?}");
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_keeps_amending_its_appointment_does_not_put_off_its_eviction() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let note = Amendment {
        resource: resource(),
        page: Page::of(area(0, 0, 1).span.start()),
        holder: proofs::BrokerId(1),
        change: Change::Of(dock.targets(1).await[0], Edit::Note(Note::first_of([9]))),
        is_guarded: false,
    };
    let ruling = Ruling { state: State::Evicted, ..Ruling::default() };
    let evict = async |desk: Freight| desk.dock("F").unwrap().rule(&id, &ruling, None).await;
    let amend = async |_| _ = dock.try_once(fixtures::claims::amending([note.clone()])).await;
    dock.overtaking_broker(0, evict, amend).await.unwrap();
    assert_eq!(dock.state(&id).await, State::Evicted);
}

#[tokio::test(start_paused = true)]
async fn claims_that_overtake_every_attempt_keep_no_owner_from_resizing_a_run() {
    let dock = Dock::open().await;
    dock.desks[0].put_trailer("T", DAY, 9, Replaces::Any, None).await.unwrap();
    let request = SpaceRequest { pallets: 2, load: "L".into(), details: None };
    dock.desks[2].book_space("T", DAY, &request, None).await.unwrap();
    let trailer = Resource { name: Name::new(Kind::Trailer, "t").unwrap(), ..resource() };
    let resize = async |desk: Freight| desk.put_trailer("T", DAY, 5, Replaces::Any, None).await;
    let claim = async |nth| _ = dock.try_once(taking(trailer.clone(), 99, 0, nth)).await;
    assert_eq!(dock.overtaking_broker(0, resize, claim).await.unwrap().value.free, 3);
}

#[tokio::test(start_paused = true)]
async fn a_booking_outlasts_the_pause_of_an_owner_that_has_died() {
    let (dock, ..) = Dock::with_an_appointment().await;
    let paused = tokio::sync::Notify::new();
    let book = async |nth| {
        if !dock.try_once(taking(resource(), 1, 700, nth)).await {
            paused.notify_one();
            tokio::time::sleep(Duration::from_secs(99)).await;
        }
    };
    let edit = dock.overtaking_broker(0, async |desk| change(&desk, "F", &dropping_door_a()).await, book);
    tokio::select! {
        ended = Box::pin(edit) => panic!("nothing was paused: {ended:?}"),
        () = paused.notified() => {}
    }
    dock.book(2, ("A".into(), 60, 60)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn of_two_racing_names_that_differ_only_in_spacing_one_is_refused() {
    let hours = freight::Hours { mon: vec!["00:00".into(), "24:00".into()], ..Default::default() };
    let plan = PlanChanges { time_zone: Some("UTC".into()), hours: Some(hours), ..dropping_door_a() };
    for kind in [Kind::Facility, Kind::Trailer] {
        let make = async |desk: &Freight, id: &str| match kind {
            Kind::Facility => change(desk, id, &plan).await,
            Kind::Trailer => desk.put_trailer(id, DAY, 9, Replaces::Any, None).await.map(drop),
        };
        let dock = Dock::open().await;
        for (slow, quick) in [("DC1", "DC 1"), ("DC 2", "DC2"), ("D C3", "DC 3"), ("DC 4", "DC 5")] {
            let rival = RefCell::new(Some(quick));
            let overtake = async |_| {
                if let Some(quick) = rival.take() {
                    make(&dock.desks[1], quick).await.unwrap();
                }
            };
            match dock.overtaking_broker(0, async |desk| make(&desk, slow).await, overtake).await {
                Ok(()) => assert_eq!(quick, "DC 5", "{slow} is made too"),
                Err(why) => assert!(why.to_string().contains(&format!("spacing from {quick}")), "{why}"),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn taking_a_mark_back_tells_of_no_closure_that_has_ended_meanwhile() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(600).await;
    let ruling = |state| Ruling { state, ..Ruling::default() };
    dock.desks[0].dock("F").unwrap().rule(&id, &ruling(State::NoShow), None).await.unwrap();
    let close = vec![Closure { start: time(600), end: time(660), door: None }];
    change(&dock.desks[0], "F", &PlanChanges { close, ..PlanChanges::default() }).await.unwrap();
    let unmark = async |desk: Freight| desk.dock("F").unwrap().rule(&id, &ruling(State::Booked), None).await;
    let reopen = async |nth| {
        if nth == 0 {
            let reopening = serde_json::from_value(serde_json::json!({"reopen": true})).unwrap();
            change(&dock.desks[0], "F", &reopening).await.unwrap();
        }
    };
    dock.overtaking_broker(0, unmark, reopen).await.unwrap();
    let history = serde_json::to_value(dock.desks[1].history(&id).await.unwrap()).unwrap().to_string();
    assert!(history.contains("no_show") && !history.contains("is closed"), "{history}");
}

#[tokio::test(start_paused = true)]
async fn a_mark_ends_a_stranding_though_the_visits_time_is_over() {
    let mut dock = Dock::open().await;
    dock.edit(&["A", "B"], 5, Stranding::Refuse).await.unwrap();
    let id = dock.book(1, ("B".into(), 5, 5)).await.unwrap().id;
    dock.edit(&["A"], 5, Stranding::Allow).await.unwrap();
    dock.wait_until(11).await;
    let ruling = Ruling { state: State::Completed, ..Ruling::default() };
    dock.desks[0].dock("F").unwrap().rule(&id, &ruling, None).await.unwrap();
    let history = dock.desks[1].history(&id).await.unwrap().revisions;
    let told =
        Vec::from_iter(history.iter().map(|it| (it.appointment.state, it.appointment.stranded.is_some())));
    assert_eq!(told, [(State::Booked, false), (State::Booked, true), (State::Completed, false)]);
}

/// The visit at door B is marked while the edit that drops the door is on its way, or else while its late note is.
#[tokio::test(start_paused = true)]
async fn an_edit_that_a_mark_overtakes_does_not_call_the_marked_visit_stranded() {
    for (holder, is_late) in [(1, false), (0, false), (1, true), (0, true)] {
        let (dock, id) = (Dock::open().await, RefCell::new(String::new()));
        dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
        let book = async || {
            let request = freight::AppointmentRequest::new("F", &time(600), 30, "L");
            let request = freight::AppointmentRequest { door: Some("B".into()), ..request };
            let booked = dock.desks[holder].book(&request, None).await.unwrap();
            id.replace(booked.value.id);
        };
        if !is_late {
            book().await;
        }
        let changes = PlanChanges { doors: Some(vec!["A".into()]), ..PlanChanges::default() };
        let edit = async |desk: Freight| {
            desk.change_facility("F", &changes, Replaces::Any, Stranding::Allow, None).await
        };
        let overtake = async |nth| {
            if nth == usize::from(is_late) {
                let id = id.borrow().clone();
                dock.mark(&id, State::Arrived).await;
            } else if nth == 0 {
                book().await;
            }
        };
        dock.overtaking_broker(0, edit, overtake).await.unwrap();
        let history = dock.new_desk(holder as _).await.history(&id.take()).await.unwrap();
        let told = Vec::from_iter(history.revisions.iter().map(|it| it.appointment.change.to_string()));
        assert_eq!(told, ["booked", "arrived"], "holder {holder}, late: {is_late}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_calls_no_visit_stranded_that_its_holder_shortens_meanwhile_and_no_holder_keeps_another_untold()
 {
    let dock = Dock::open().await;
    dock.edit(&["A", "B", "C"], 30, Stranding::Refuse).await.unwrap();
    let mut ids = Vec::new();
    for (holder, door) in [(1, "A"), (1, "B"), (2, "C")] {
        ids.push(dock.book(holder, (door.into(), 600, 120)).await.unwrap().id);
    }
    let close = vec![freight::Closure { start: time(660), end: time(720), door: None }];
    let changes = PlanChanges { close, ..PlanChanges::default() };
    let edit = async |desk: Freight| {
        desk.change_facility("F", &changes, Replaces::Any, Stranding::Allow, None).await
    };
    // Broker 1 then overtakes every further transaction, by edits of a visit that the plan does strand.
    let overtake = async |nth| {
        if nth == 0 {
            let shorter = parse(serde_json::json!({"start": time(600), "minutes": 60}));
            dock.desks[1].move_to(&ids[0], &shorter, None).await.unwrap();
        } else {
            let load = parse(serde_json::json!({"load": format!("E{nth}")}));
            dock.desks[1].edit_load(&ids[1], &load, None).await.unwrap();
        }
    };
    dock.overtaking_broker(0, edit, overtake).await.unwrap();
    for (holder, id, expected) in [(1, &ids[0], ["booked", "moved"]), (2, &ids[2], ["booked", "stranded"])] {
        let history = dock.new_desk(holder).await.history(id).await.unwrap().revisions;
        assert_eq!(Vec::from_iter(history.iter().map(|it| it.appointment.change.to_string())), expected);
    }
    assert!(dock.holders(&ids[1]).await.stranded.is_some());
}
