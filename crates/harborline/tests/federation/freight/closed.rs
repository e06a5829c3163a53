//! Claims in a log that is closed, and in the federations that are restored from it.

use client::Client;
use proofs::BrokerId;
use proofs::registry::Action;
use serde_json::{Value, json};

use super::{DAY, at, columns, plan, wish};
use crate::harness::{Federation, Peer, has};
use crate::upgrade::fixture::Version1;

/// `old` must be closed.
pub fn successor_of(old: &Federation) -> Federation {
    old.out("export last.snapshot");
    Federation::start(&format!(
        "--peers 4 --shards 2 --lost-root b0,b1,b2,b3,b4 --import {}",
        old.path("last.snapshot").display()
    ))
}

/// Books at F under a request key that is also the load.
fn book_once(peer: &Peer, clock: &str, load: &str) -> Value {
    peer.ask("POST /v1/appointments", &[("idempotency-key", load)], &wish("F", clock, 30, load).to_string()).1
}

fn holdings(federation: &Federation) -> Value {
    let day = federation.peers[0].get(&format!("/v1/facilities/F/day?day={DAY}"));
    has(&day, json!({"queued": []}));
    columns(&day["holdings"], &["id", "holder", "door", "start"])
}

#[test]
fn appointments_that_race_the_closing_are_restored_exactly_if_they_were_confirmed() {
    let old = Federation::start("--peers 4 --shards 2");
    let doors = Vec::from_iter((0..60).map(|door| door.to_string()));
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&Vec::from_iter(doors.iter().map(|door| &**door))));
    let book = |federation: &Federation, nth: usize, count: usize| {
        book_once(&federation.peers[nth % 4], &format!("{:02}:00", 6 + count % 12), &format!("L{count}"))
    };
    // Two callers send each request.
    let until_closed = |nth| {
        let mut answers = (0..150).map(|count| book(&old, nth, count)).enumerate();
        let (count, last) = answers.find(|(_, it)| it["result"] != "booked").unwrap();
        assert!(last["result"] == "denied" && last.to_string().contains("log is closed"), "{last}");
        count
    };
    let counts = std::thread::scope(|scope| {
        let bookers = Vec::from_iter((0..8).map(|nth| scope.spawn(move || until_closed(nth))));
        book(&old, 0, 0);
        old.close();
        Vec::from_iter(bookers.into_iter().map(|booker| booker.join().unwrap()))
    });
    assert_eq!(counts[..4], counts[4..], "one caller was denied what the other had confirmed");
    let successor = successor_of(&old);
    assert_eq!(holdings(&successor), holdings(&old));
    assert_eq!(holdings(&successor).as_array().unwrap().len(), counts[..4].iter().sum::<usize>());
}

#[test]
fn claims_their_amendments_bars_and_expulsions_outlast_two_restores() {
    let mut federation = Federation::start("--peers 5 --shards 2");
    let [owner, acme, barred, _, expelled] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let [moved, cancelled] = ["08:00", "09:00"].map(|clock| acme.appoint(wish("F", clock, 30, clock)));
    acme.expect(200, &format!("DELETE /v1/appointments/{cancelled}"), Value::Null);
    barred.appoint(wish("F", "10:00", 30, "kept"));
    expelled.appoint(wish("F", "11:00", 60, "gone"));
    let bar = |federation: &Federation, is_barred| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = Client::connect(federation.client_config()).unwrap();
            federation.program(&client, 0).await.0.act(Action::Bar { broker: BrokerId(2), is_barred }).await
        })
    };
    bar(&federation, true).unwrap();
    federation.resolve("--remove b4");
    for (minute, to) in [("00", "12:00"), ("30", "09:00")] {
        let before = holdings(federation.close());
        assert!(bar(&federation, false).unwrap_err().to_string().contains("closed"));
        let refused =
            federation.peers[1].expect(200, &format!("DELETE /v1/appointments/{moved}"), Value::Null);
        has(&refused, json!({"result": "denied"}));
        federation.peers[0].refuses(403, "PUT /v1/facilities/G", plan(&["A"]), "closed");

        federation = successor_of(&federation);
        let [_, acme, barred, rival] = &federation.peers[..] else { panic!() };
        assert_eq!(holdings(&federation), before);
        rival.refuses(403, "PUT /v1/facilities/F", plan(&["B"]), "belongs to b0");
        let refused = barred.post("/v1/appointments", wish("F", "15:00", 30, "L"));
        assert!(refused["result"] == "denied" && refused.to_string().contains("barred"), "{refused}");
        has(&rival.post("/v1/appointments", wish("F", "10:00", 30, "L")), json!({"holders": ["b2"]}));
        rival.appoint(wish("F", &format!("11:{minute}"), 30, minute));
        let answer = acme.post(&format!("/v1/appointments/{moved}/move"), json!({"start": at(to)}));
        has(&answer, json!({"result": "booked"}));
        has(&rival.post("/v1/appointments", wish("F", to, 30, "L")), json!({"holders": ["b1"]}));
    }
    for clock in ["08:00", "12:00"] {
        federation.peers[3].appoint(wish("F", clock, 30, clock));
    }
    assert_eq!(holdings(&federation).as_array().unwrap().len(), 6);
}

pub fn old_plan(id: &str) -> String {
    json!({"id": id, "plan": plan(&["A"])}).to_string()
}

#[test]
fn no_load_is_sealed_to_a_rival_by_a_deed_that_it_wrote_before_a_restore() {
    let old = Version1::open();
    let [owner, _, rogue, _] = &old.federation.peers[..] else { panic!() };
    let deeds = ["facility/ord-17/plan/deed", &format!("space/{DAY}/t7/deed")];
    owner.put(json!({"facility/g/plan": old_plan("G"), "facility/h/plan": old_plan("H"), deeds[0]: null, deeds[1]: null}));
    rogue.put(json!({"facility/g/plan/deed": "{}", deeds[0]: "{}", deeds[1]: "{}"}));
    old.federation.switch();
    let first = successor_of(old.federation.close());
    drop(old);
    let check = |successor: &Federation, clock| {
        let [_, acme, rogue, _] = &successor.peers[..] else { panic!() };
        for facility in ["G", "ORD-17"] {
            rogue.ask(
                &format!("PUT /v1/facilities/{facility}?strand=true"),
                &[],
                &plan(&["1", "2"]).to_string(),
            );
            acme.refuses(
                409,
                "POST /v1/appointments",
                wish(facility, "17:00", 30, "L"),
                "b2 has taken its name",
            );
        }
        let run = format!("/v1/trailers/T7/{DAY}");
        rogue.ask(&format!("PUT {run}"), &[], r#"{"pallets": 26}"#);
        acme.refuses(
            409,
            &format!("POST {run}/space"),
            json!({"pallets": 1, "load": "L"}),
            "b2 has taken its name",
        );
        // A facility that was exported with no deed is still its maker's.
        rogue.refuses(403, "PUT /v1/facilities/H", plan(&["A"]), "belongs to b0");
        acme.appoint(wish("H", clock, 30, "L"));
    };
    check(&first, "08:00");
    check(&successor_of(first.close()), "09:00");
}

#[test]
fn no_load_is_sealed_to_a_rival_that_took_a_deleted_plan_and_deed_before_a_restore() {
    let old = Version1::open();
    let [owner, _, rogue, _] = &old.federation.peers[..] else { panic!() };
    let rows = json!({"facility/f/plan": old_plan("F"), "facility/f/plan/deed": "{}"});
    owner.put(rows.clone());
    owner.put(json!({"facility/f/plan": null, "facility/f/plan/deed": null}));
    rogue.put(rows);
    // G gets only a plan from the rival. H had no deed until the rival's, and I is left deleted.
    let place = |id: &str| format!("facility/{id}/plan");
    let deed = |id: &str| format!("facility/{id}/plan/deed");
    owner.put(json!({place("g"): old_plan("G"), deed("g"): "{}", place("h"): old_plan("H"), place("i"): old_plan("I"), deed("i"): "{}"}));
    rogue.put(json!({deed("h"): "{}"}));
    owner
        .put(json!({place("g"): null, deed("g"): null, place("h"): null, place("i"): null, deed("i"): null}));
    rogue.put(json!({place("g"): old_plan("G"), place("h"): old_plan("H")}));
    old.federation.switch();
    let refuses_each = |federation: &Federation, words| {
        for facility in ["F", "G", "H"] {
            federation.peers[1].refuses(
                409,
                "POST /v1/appointments",
                wish(facility, "09:00", 30, "L"),
                words,
            );
        }
    };
    refuses_each(&old.federation, "b2 has taken its name");
    rogue.refuses(403, "PUT /v1/facilities/I", plan(&["A"]), "belongs to b0");
    owner.expect(200, "PUT /v1/facilities/I", plan(&["A"]));
    assert_ne!(book_once(&old.federation.peers[1], "08:00", "L1")["result"], "booked");
    let successor = successor_of(old.federation.close());
    assert_ne!(
        book_once(&successor.peers[1], "08:00", "L2")["result"],
        "booked",
        "the load is sealed to the rival"
    );
    refuses_each(&successor, "its maker is not known");
    for facility in ["I", "ORD-17"] {
        successor.peers[1].appoint(wish(facility, "17:00", 30, "L"));
    }
}

#[test]
fn neither_a_rivals_earlier_deletions_nor_a_token_that_books_takes_a_facility_before_the_switch() {
    let old = Version1::open();
    let [owner, acme, rogue, _] = &old.federation.peers[..] else { panic!() };
    let deletion = json!({"facility/f/plan": null, "facility/f/plan/deed": null});
    for _ in 0..31 {
        rogue.put(deletion.clone());
    }
    old.federation.settle();
    owner.put(json!({"facility/f/plan": old_plan("F"), "facility/f/plan/deed": "{}"}));
    let (thief, run) = (old.federation.token("stolen", "book"), format!("space/{DAY}/t7"));
    for key in ["facility/ord-17", "facility/f/plan", "facility/f/plan/deed", &run, &format!("{run}/deed")] {
        thief.expect(403, "POST /v1/transactions", json!({"writes": {key: null}}));
    }
    old.federation.switch();
    acme.appoint(wish("F", "08:00", 30, "L1"));
}

#[test]
fn a_deed_that_is_later_than_the_plan_takes_nothing_from_its_maker() {
    let old = Version1::open();
    let [owner, _, rogue, _] = &old.federation.peers[..] else { panic!() };
    owner.put(json!({"facility/f/plan": old_plan("F")}));
    rogue.put(json!({"facility/f/plan/deed": "{}"}));
    old.federation.switch();
    assert_eq!(owner.ask("PUT /v1/facilities/F", &[], &plan(&["A"]).to_string()).0, 200, "its name is lost");
    let check = |log: &Federation, clock| {
        log.peers[2].refuses(403, "PUT /v1/facilities/F", plan(&["A"]), "belongs to b0");
        log.peers[1].appoint(wish("F", clock, 30, "L"));
        let load = |nth: usize| {
            log.peers[nth].get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"][0]["load"].clone()
        };
        assert_eq!([0, 2].map(load), [json!("L"), Value::Null]);
    };
    check(&old.federation, "09:00");
    check(&successor_of(old.federation.close()), "08:00");
}
