//! An answer leaves out nothing that is so.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use client::{Client, Config, Transport};
use freight::{Error, Freight, Stranding};
use proofs::{Contact, Time};
use protocol::wire::{Message, Query, keeper};
use serde_json::json;
use tokio::runtime::Runtime;

use super::{DAY, always_open, plan, wish, with};
use crate::harness::{Federation, Peer, eventually};

#[test]
fn a_confirmed_appointment_is_not_said_not_to_exist_by_one_who_is_cut_off() {
    Runtime::new().unwrap().block_on(async {
        let federation = Federation::start("");
        let [owner, acme, bolt, behind] = &federation.peers[..] else { panic!() };
        owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
        federation.settle();
        behind.kill();
        let id = acme.appoint(wish("F", "08:00", 60, "L1"));
        [owner, acme, bolt].iter().for_each(|peer| peer.kill());
        let _behind = behind.restart();
        eventually("it is up", || behind.is_up().then_some(()));

        let config = Config { patience: Duration::from_secs(10), ..federation.client_config() };
        let (_, freight) = federation.program(&Client::connect(config).unwrap(), 1).await;
        let answers = [
            freight.appointment(&id).await.map(drop),
            freight.cancel(&id, None, Some("L1 off")).await.map(drop),
        ];
        assert!(!answers.iter().any(|answer| matches!(answer, Err(Error::NotFound(_)))), "{answers:?}");
    })
}

/// A network on which no folder can be listed once a transaction has been sent.
struct Failing(Arc<dyn Transport>, AtomicBool);

impl Transport for Failing {
    fn send(&self, to: &Contact, message: Message) {
        let has_submitted = self.1.fetch_or(matches!(message, Message::Submit { .. }), Relaxed);
        let is_listing = matches!(
            message,
            Message::Ask {
                query: Query::Keeper(keeper::Query::List { .. } | keeper::Query::Scan { .. }),
                ..
            }
        );
        if !(has_submitted && is_listing) {
            self.0.send(to, message);
        }
    }

    fn time(&self) -> Time {
        self.0.time()
    }
}

#[test]
fn an_edit_that_strands_an_appointment_does_not_answer_that_it_stranded_none() {
    Runtime::new().unwrap().block_on(async {
        let federation = Federation::start("");
        federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
        federation.peers[1].appoint(wish("F", "08:00", 60, "L1"));
        federation.settle();
        let config = Config { patience: Duration::from_secs(10), ..federation.client_config() };
        let client = Client::connect_through(config, |network| Failing(network, false.into())).unwrap();
        let (_, owner) = federation.program(&client, 0).await;
        let without_a = serde_json::from_value(plan(&["B"])).unwrap();
        if let Ok(saved) =
            owner.put_facility("F", &without_a, freight::Replaces::Any, Stranding::Allow, None).await
        {
            assert_eq!(saved.value.stranded.len(), 1, "it names no one: {}", json!(saved.value));
        }
    })
}

/// A network that, once it is set, holds up one read of the keys that it picks between two meetings at its barrier.
struct Slow(Arc<dyn Transport>, Arc<(AtomicBool, Barrier)>, fn(&str) -> bool);

impl Transport for Slow {
    fn send(&self, to: &Contact, message: Message) {
        let (is_set, barrier) = &*self.1;
        let keys = match &message {
            Message::Ask { query: Query::Keeper(keeper::Query::Read { keys, .. }), .. } => keys.to_vec(),
            Message::Ask { query: Query::Keeper(keeper::Query::Scan { scan, .. }), .. } => {
                scan.ranges().iter().filter_map(|(range, _)| range.only_key()).collect()
            }
            _ => Vec::new(),
        };
        if keys.iter().any(|key| self.2(key.as_str())) && is_set.swap(false, Relaxed) {
            barrier.wait();
            barrier.wait();
        }
        self.0.send(to, message);
    }

    fn time(&self) -> Time {
        self.0.time()
    }
}

#[test]
fn a_list_of_appointments_outlasts_its_height_and_takes_no_move_for_a_lost_door() {
    let federation = Federation::start("");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    let read = async |freight: Freight| freight.appointments(DAY).await;
    let listed = read_across(&federation, is_record, read, || {
        let moved =
            acme.post(&format!("/v1/appointments/{id}/move"), json!({"start": "2100-01-11T10:00:00-06:00"}));
        assert_eq!(moved["result"], "booked", "{moved}");
        (0..80).for_each(|count| _ = acme.put(json!({"@b0/busy": count.to_string()})));
        federation.settle();
    });
    let shown = listed.unwrap().appointments.into_iter().map(|each| (each.id, each.start, each.stranded));
    assert_eq!(Vec::from_iter(shown), [(id, super::at("08:00"), None)]);
}

#[test]
fn a_day_shows_a_stranded_appointment_that_is_moved_to_slots_of_another_length_while_the_day_is_read() {
    move_while_a_day_is_read(is_record, |old| ("a", old));
}

/// One proof has the deed, the plan and the page, so the read that is held up is the day's first.
#[test]
fn a_day_shows_a_stranded_appointment_that_is_moved_just_before_its_plan_is_read() {
    move_while_a_day_is_read(is_plan, |_| ("b", 30));
}

/// The day must show the door and the length that are `wanted`, given the length before the move.
fn move_while_a_day_is_read(is_late: fn(&str) -> bool, wanted: fn(u32) -> (&'static str, u32)) {
    let federation = Federation::start("--peers 1");
    let acme = &federation.peers[0];
    for (facility, clock, old, new, blocks) in
        [("f", "08:05", 5, 30, 0), ("g", "08:00", 30, 5, 0), ("h", "08:05", 5, 30, 80)]
    {
        let edit = |door: &str, slot_minutes| {
            let plan = with(always_open("UTC", slot_minutes), json!({"doors": [door]}));
            acme.expect(200, &format!("PUT /v1/facilities/{facility}?strand=true"), plan);
        };
        edit("A", old);
        let id = acme.appoint(wish(facility, clock, old, "L1"));
        edit("B", old);
        edit("B", new);
        let read = async move |freight: Freight| freight.day(facility, DAY).await.unwrap();
        let day = read_across(&federation, is_late, read, || {
            let to = json!({"start": super::at("10:00"), "minutes": 30});
            let moved = acme.post(&format!("/v1/appointments/{id}/move"), to);
            assert_eq!(moved["result"], "booked");
            // Seats confirm a block before its keeper has applied it, and the held read takes any height since it began.
            acme.get(&format!("/v1/facilities/{facility}/day?day={DAY}&min_height={}", moved["height"]));
            (0..blocks).for_each(|count| _ = acme.put(json!({"@b0/busy": count.to_string()})));
        });
        let [shown] = &day.holdings[..] else { panic!("the appointment at {facility} has vanished") };
        let (door, minutes) = wanted(old);
        assert_eq!(
            (shown.id.as_ref(), &*shown.door.to_lowercase(), shown.minutes, shown.disputed),
            (Some(&id), door, minutes, false)
        );
    }
}

#[test]
fn a_day_shows_a_stranded_appointment_whose_record_is_deleted_while_the_day_is_read() {
    let federation = Federation::start("--peers 1");
    let acme = &federation.peers[0];
    for (facility, blocks) in [("f", 0), ("g", 80)] {
        let edit = |door: &str, slot_minutes| {
            let plan = with(always_open("UTC", slot_minutes), json!({"doors": [door]}));
            acme.expect(200, &format!("PUT /v1/facilities/{facility}?strand=true"), plan);
        };
        edit("A", 5);
        let id = acme.appoint(wish(facility, "08:05", 5, "L1"));
        edit("B", 5);
        edit("B", 30);
        let read = async move |freight: Freight| freight.day(facility, DAY).await.unwrap();
        let day = read_across(&federation, is_record, read, || {
            Runtime::new().unwrap().block_on(async {
                let (thief, _) =
                    federation.program(&Client::connect(federation.client_config()).unwrap(), 0).await;
                thief.request().put(&[(super::record_key("b0", &id), None)]).await.unwrap();
            });
            (0..blocks).for_each(|count| _ = acme.put(json!({"@b0/busy": count.to_string()})));
        });
        let [shown] = &day.holdings[..] else { panic!("the appointment at {facility} has vanished") };
        assert_eq!((shown.minutes, shown.disputed), (5, false));
    }
}

/// What `read` gives to the first broker's program, if `meanwhile` happens just before its first read of keys that
/// `is_late` picks.
fn read_across<T: Send + 'static>(
    federation: &Federation,
    is_late: fn(&str) -> bool,
    read: impl AsyncFnOnce(Freight) -> T + Send + 'static,
    meanwhile: impl FnOnce(),
) -> T {
    let (runtime, hold) = (Runtime::new().unwrap(), Arc::new((AtomicBool::new(false), Barrier::new(2))));
    let (_, freight) = runtime.block_on(async {
        let config = Config { patience: Duration::from_secs(300), ..federation.client_config() };
        let slow = |network| Slow(network, hold.clone(), is_late);
        federation.program(&Client::connect_through(config, slow).unwrap(), 0).await
    });
    hold.0.store(true, Relaxed);
    let handle = runtime.handle().clone();
    let reading = std::thread::spawn(move || handle.block_on(read(freight)));
    hold.1.wait();
    let done = catch_unwind(AssertUnwindSafe(meanwhile));
    hold.1.wait();
    done.unwrap();
    reading.join().unwrap()
}

fn is_record(key: &str) -> bool {
    key.contains("/.requests/")
}

fn is_plan(key: &str) -> bool {
    key.starts_with('~') && key.ends_with("/plan")
}

/// Saves the plan of F over and over, each time without the door A.
fn keep_editing(owner: &Peer) {
    (0..80).for_each(|count| {
        _ = owner.expect(200, "PUT /v1/facilities/f?strand=true", plan(&[&count.to_string()]))
    });
}

#[test]
fn a_list_of_appointments_is_held_to_the_plans_of_its_own_height() {
    let federation = Federation::start("--peers 1");
    let acme = &federation.peers[0];
    // The appointment is never stranded. By the clocks of Auckland it is on the next day.
    for (facility, zone, blocks) in [("f", "UTC", 0), ("g", "Pacific/Auckland", 0), ("h", "UTC", 80)] {
        let put = format!("PUT /v1/facilities/{facility}");
        acme.expect(200, &put, with(always_open("UTC", 30), json!({"doors": ["A", "B"]})));
        let id = acme.appoint(with(wish(facility, "08:00", 30, "L1"), json!({"door": "A"})));
        let read = async |freight: Freight| freight.appointments(DAY).await;
        let listed = read_across(&federation, is_plan, read, || {
            acme.post(
                &format!("/v1/appointments/{id}/move"),
                json!({"start": super::at("08:00"), "door": "B"}),
            );
            acme.expect(200, &put, with(always_open(zone, 30), json!({"doors": ["B"]})));
            (0..blocks).for_each(|count| _ = acme.put(json!({"@b0/busy": count.to_string()})));
        });
        let shown = listed.unwrap().appointments.into_iter().find(|each| each.id == id);
        assert_eq!(shown.map(|it| (it.door, it.stranded)), Some(("A".into(), None)), "at {facility}");
    }
}

#[test]
fn a_rival_that_keeps_rewriting_its_plan_cannot_have_a_slow_look_up_refused() {
    let federation = Federation::start("--peers 2");
    let [acme, rival] = &federation.peers[..] else { panic!() };
    rival.expect(200, "PUT /v1/facilities/f", plan(&["A"]));
    let id = acme.appoint(wish("f", "08:00", 30, "L1"));
    let read = async move |freight: Freight| freight.appointment(&id).await;
    let shown = read_across(&federation, is_plan, read, || keep_editing(rival));
    assert_eq!(shown.unwrap().stranded, None, "it had a plan then");
}

#[test]
fn a_slow_list_of_appointments_outlasts_the_first_edit_of_an_imported_plan() {
    let old = Federation::start("--peers 1");
    old.peers[0].expect(200, "PUT /v1/facilities/f", plan(&["A"]));
    old.peers[0].appoint(wish("f", "08:00", 30, "L1"));
    old.close().out("export snapshot");
    let new = Federation::start(&format!(
        "--peers 1 --lost-root b0,b1,b2,b3,b4 --import {}",
        old.path("snapshot").display()
    ));
    drop(old);
    let read = async |freight: Freight| freight.appointments(DAY).await;
    let listed = read_across(&new, is_plan, read, || keep_editing(&new.peers[0]));
    assert!(!matches!(listed, Err(Error::Client(client::Error::NotHeld))), "the list is refused");
    assert_eq!(listed.unwrap().appointments[0].stranded, None);
}

#[test]
fn an_appointment_is_held_to_the_claims_of_its_own_height() {
    let federation = Federation::start("--peers 1");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/f", always_open("UTC", 15));
    for blocks in [0, 80] {
        let id = acme.appoint(wish("f", "08:00", 15, "L1"));
        let read = async |freight: Freight| freight.appointments(DAY).await.unwrap();
        let listed = read_across(&federation, is_plan, read, || {
            acme.expect(200, &format!("DELETE /v1/appointments/{id}"), json!(null));
            (0..blocks).for_each(|count| _ = acme.put(json!({"@b0/busy": count.to_string()})));
        });
        let shown = listed.appointments.into_iter().map(|each| (each.id, each.state, each.stranded));
        assert_eq!(Vec::from_iter(shown), [(id, freight::State::Booked, None)], "it had its door then");
    }
}

#[test]
fn an_edit_that_is_sent_again_does_not_call_stranded_what_a_later_plan_allows() {
    let federation = Federation::start("--peers 1");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/F", plan(&["A", "B", "C"]));
    let stranded = acme.appoint(with(wish("F", "08:00", 30, "L1"), json!({"door": "C"})));
    let edit = || {
        let (request, key) = ("PUT /v1/facilities/F?strand=true", [("Idempotency-Key", "only B")]);
        super::columns(&acme.ask(request, &key, &plan(&["B"]).to_string()).1["stranded"], &["id"])
    };
    assert_eq!(edit(), json!([[stranded]]));
    acme.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    acme.appoint(with(wish("F", "08:00", 30, "L2"), json!({"door": "A"})));
    assert_eq!(edit(), json!([[stranded]]));
}

#[test]
fn an_edit_that_is_sent_again_names_what_it_stranded_though_a_later_plan_allows_that() {
    let federation = Federation::start("--peers 1");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let stranded = acme.appoint(with(wish("F", "08:00", 30, "L1"), json!({"door": "A"})));
    for _ in 0..2 {
        let (request, key) = ("PUT /v1/facilities/F?strand=true", [("Idempotency-Key", "only B")]);
        let answer = acme.ask(request, &key, &plan(&["B"]).to_string()).1;
        assert_eq!(answer["stranded"][0]["id"], json!(stranded), "{answer}");
        acme.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    }
}

#[test]
fn an_edit_that_is_sent_again_names_the_same_appointments_though_one_has_been_cancelled() {
    let federation = Federation::start("--peers 1");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let id = acme.appoint(with(wish("F", "08:00", 30, "L1"), json!({"door": "A"})));
    let (request, key) = ("PUT /v1/facilities/F?strand=true", [("Idempotency-Key", "only B")]);
    let edit = || acme.ask(request, &key, &plan(&["B"]).to_string()).1["stranded"].clone();
    let first = edit();
    acme.expect(200, &format!("DELETE /v1/appointments/{id}"), json!(null));
    assert_eq!(edit(), first, "the repeat names other appointments");
}

#[test]
fn a_calendar_finds_its_facility_however_that_is_spaced() {
    let federation = Federation::start("");
    let acme = &federation.peers[1];
    acme.expect(200, "PUT /v1/facilities/ORD%2017", always_open("UTC", 30));
    let tomorrow = jiff::tz::TimeZone::UTC.to_datetime(jiff::Timestamp::now()).date().tomorrow().unwrap();
    let id = acme
        .appoint(with(wish("ord  17", "08:00", 30, "L1"), json!({"start": format!("{tomorrow}T08:00:00Z")})));
    let feed =
        acme.send("GET /v1/calendar.ics?facility=ord%20%2017", &[], "").into_body().read_to_string().unwrap();
    assert!(feed.contains(&id), "the appointment is not in {feed}");
}

#[test]
fn a_large_number_in_a_loads_details_is_kept_whole_or_refused() {
    const NUMBER: &str = "100614141123456789012";
    let federation = Federation::start("");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let request = with(wish("F", "08:00", 30, "L1"), json!({"details": {"sscc": "NUMBER"}}));
    let answer = acme.send("POST /v1/appointments", &[], &request.to_string().replace("\"NUMBER\"", NUMBER));
    if answer.status() == 200 {
        let booked = answer.into_body().read_to_string().unwrap();
        assert!(booked.contains(NUMBER), "it was rounded: {booked}");
    }
}
