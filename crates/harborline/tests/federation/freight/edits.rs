//! An edit of a plan undoes no colleague's, and strands no appointment in silence.

use client::Client;
use freight::{AppointmentRequest, ChangeKind};
use futures::future::join_all;
use serde_json::{Value, json};

use super::{DAY, always_open, at, columns, plan, wish, with};
use crate::harness::{Federation, has};

fn closed(closures: Value) -> Value {
    with(plan(&["A", "B"]), json!({"closures": closures}))
}

#[test]
fn a_whole_plan_drops_a_closure_to_come_only_if_it_names_the_version_that_has_that() {
    let federation = Federation::start("--peers 1");
    let (owner, put) = (&federation.peers[0], "PUT /v1/facilities/F");
    let past = json!({"start": "2020-01-01", "end": "2020-01-01"});
    owner.expect(200, put, closed(json!([past, {"start": DAY, "end": DAY}])));
    let (morning, evening) =
        (json!({"start": DAY, "end": at("12:00")}), json!({"start": at("12:00"), "end": "2100-01-05"}));
    for closures in [json!([]), json!([morning]), json!([{"start": DAY, "end": DAY, "door": "A"}])] {
        owner.refuses(409, put, closed(closures), "which this plan would drop");
    }
    owner.expect(200, put, closed(json!([evening, morning])));
    owner.refuses(422, "POST /v1/appointments", wish("F", "08:00", 60, "L1"), "is closed");
    owner.replace_plan("F", closed(json!([{"start": DAY, "end": DAY, "door": "B"}])));
    owner.refuses(409, put, plan(&["A"]), "which this plan would drop");
    owner.replace_plan("F", closed(json!([])));
    owner.appoint(wish("F", "08:00", 60, "L1"));
}

#[test]
fn the_command_changes_only_what_it_is_given() {
    let federation = Federation::start("--peers 1");
    let put = |words: &str| federation.run(&format!("facility put F {words} --json")).json(0);
    federation.run("facility put F --doors A").says(1, "needs a time zone, doors and hours");
    let whole = "--time-zone America/Chicago --doors A,B --hours mon=06:00-18:00";
    put(&format!("{whole} --name Yard --slot-minutes 60 --closed {DAY}"));
    let block = format!("{whole} --closed 2100-01-11@B --request-key block");
    let blocked = put(&block);
    has(&blocked, json!({"name": "Yard", "slot_minutes": 60}));
    assert_eq!(columns(&blocked["closures"], &["start"]), json!([[DAY], ["2100-01-11"]]));

    std::thread::scope(|scope| {
        for words in ["--closed 2100-02-01", "--name Depot", "--doors A,C"] {
            scope.spawn(move || put(words));
        }
    });
    let stored = federation.peers[0].get("/v1/facilities/F");
    has(&stored, json!({"name": "Depot", "doors": ["A", "C"], "hours": blocked["hours"]}));
    assert_eq!(columns(&stored["closures"], &["start"]), json!([[DAY], ["2100-02-01"]]));
    assert_eq!(put(&block), blocked);
    federation
        .run(&format!("facility put F --reopen --replaces {}", blocked["version"]))
        .says(1, "has been changed");
    has(&put("--reopen"), json!({"closures": [], "name": "Depot"}));
}

#[test]
fn a_time_zone_that_moves_others_appointments_to_other_local_times_strands_them() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    let put = "PUT /v1/facilities/F";
    owner.expect(200, put, always_open("America/Chicago", 30));
    let own = owner.appoint(wish("F", "06:00", 60, "L0"));
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    let stranded = |id: &str| acme.get(&format!("/v1/appointments/{id}"))["stranded"].to_string();
    owner.expect(200, put, always_open("America/Menominee", 30));
    owner.refuses(409, put, always_open("America/New_York", 30), "would strand b1's appointment");
    let saved = owner.expect(200, &format!("{put}?strand=true"), always_open("America/New_York", 30));
    assert_eq!(columns(&saved["stranded"], &["id"]), json!([[id]]));
    has(&owner.get(&format!("/v1/appointments/{own}")), json!({"stranded": null}));

    let later = acme.appoint(wish("F", "12:00", 60, "L2"));
    owner.expect(200, put, with(always_open("America/New_York", 30), json!({"name": "Renamed"})));
    assert!(stranded(&id).contains("60 minutes later") && stranded(&later) == "null", "{}", stranded(&id));
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"change": "stranded", "sequence": 1}));
    // A move to the same instant accepts the new local time.
    acme.post(&format!("/v1/appointments/{id}/move"), json!({"start": at("08:00")}));
    assert_eq!(stranded(&id), "null");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_holder_hears_of_an_edit_that_strands_more_than_one_transaction_can_note() {
    const DOORS: usize = 60;
    const HOURS: usize = 10;
    let federation = Federation::start("--peers 2");
    let (owner, doors) = (&federation.peers[0], format!("1-{DOORS}"));
    owner.expect(200, "PUT /v1/facilities/F", plan(&[&doors]));
    let client = Client::connect(federation.client_config()).unwrap();
    let (_, acme) = federation.program(&client, 1).await;
    for hour in 0..HOURS {
        let book = async |nth| {
            let request =
                AppointmentRequest::new("F", &at(&format!("{:02}:00", 6 + hour)), 60, &format!("L{nth}"));
            acme.book(&request, None).await.unwrap()
        };
        join_all((0..DOORS).map(book)).await;
    }
    let mut feed = acme.changes(client.vouched_place(client.fresh_height().await.unwrap()));
    let mut hears = async |kind, sequence| {
        let mut ids = std::collections::BTreeSet::new();
        while ids.len() < DOORS * HOURS {
            let changes =
                tokio::time::timeout(crate::harness::PATIENCE, feed.next()).await.unwrap().unwrap().changes;
            for change in changes {
                assert_eq!((change.kind, change.appointment.sequence), (kind, sequence));
                assert!(ids.insert(change.appointment.id));
            }
        }
    };
    let shut = with(plan(&[&doors]), json!({"closures": [{"start": DAY, "end": DAY}]}));
    let saved = owner.expect(200, "PUT /v1/facilities/F?strand=true", shut);
    assert_eq!(saved["stranded"].as_array().unwrap().len(), DOORS * HOURS);
    hears(ChangeKind::Stranded, 1).await;
    owner.replace_plan("F", plan(&[&doors]));
    hears(ChangeKind::Restored, 2).await;
}
