//! A name has one owner for good, and an expelled broker neither takes bookings nor keeps doors.

use client::{Client, Tx};
use proofs::claims::{Claims, Kind, Name, Page, Publication};
use proofs::codec::List;
use serde_json::{Value, json};

use super::restoring::{add_webhook, take};
use super::{DAY, columns, plan, wish, with};
use crate::harness::{Federation, Peer, eventually, has};

/// The page of [`DAY`].
pub fn page() -> Page {
    Page::new((format!("{DAY}T00:00:00Z").parse::<jiff::Timestamp>().unwrap().as_second() / 86_400) as u32)
        .unwrap()
}

/// Saves `plan` as that of the facility F or of the run of T, and lists it.
pub fn publishing(kind: Kind, plan: &Value) -> Claims {
    let (label, page) = if kind == Kind::Facility { ("f", None) } else { ("t", Some(page())) };
    let (name, plan) = (Name::new(kind, label).unwrap(), proofs::Value::new(plan.to_string()).unwrap());
    let plans = List::first_of([Publication {
        name,
        page,
        listing: Some(plan.clone()),
        plan,
        lanes: List::default(),
    }]);
    Claims { plans, ..Claims::default() }
}

impl Federation {
    /// Has broker number `broker` sign `claims` whatever is stored, as a modified client would.
    pub fn sign(&self, broker: usize, claims: &Claims) -> Result<(), client::Error> {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (writer, _) = self.program(&Client::connect(self.client_config()).unwrap(), broker).await;
            let body = async |tx: Tx| {
                tx.claim(claims.clone());
                Ok(())
            };
            writer.request().fresh().transact(body).await.map(drop)
        })
    }
}

fn add_facility_and_run(owner: &Peer) {
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    owner.expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 4}));
}

fn book_space(peer: &Peer, trailer: &str, pallets: u16) -> Value {
    peer.post(&format!("/v1/trailers/{trailer}/{DAY}/space"), json!({"pallets": pallets, "load": "L1"}))
}

/// b1 tries every way to the names that b0 owns. The loads that b2 then books are still sealed to b0.
fn no_rival_gets_the_names(federation: &Federation) {
    let [owner, rogue, acme] = &federation.peers[..] else { panic!() };
    rogue.refuses(403, "PUT /v1/facilities/F", plan(&["A"]), "belongs to b0");
    for day in [DAY, "2100-01-05", "2200-06-01"] {
        rogue.refuses(403, &format!("PUT /v1/trailers/t/{day}"), json!({"pallets": 4}), "belongs to b0");
    }
    let facility = json!({"id": "F", "plan": plan(&["A"]), "name": "Rogue's", "time_zone": "UTC"});
    for claims in [
        publishing(Kind::Facility, &facility),
        publishing(Kind::Trailer, &json!({"trailer": "T", "pallets": 9})),
    ] {
        federation.sign(1, &claims).unwrap();
        let deeds = List::first_of([claims.plans[0].name.clone()]);
        let denied = client::Error::ClaimDenied(proofs::claims::Refusal::NameTaken);
        assert_eq!(federation.sign(1, &Claims { deeds, ..claims }), Err(denied));
    }

    acme.appoint(wish("F", "08:00", 30, "L1"));
    has(&book_space(acme, "T", 1), json!({"result": "booked"}));
    for (peer, load) in [(owner, json!("L1")), (rogue, Value::Null)] {
        assert_eq!(
            columns(&peer.get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"], &["load"]),
            json!([[load]])
        );
        assert_eq!(
            columns(&peer.get(&format!("/v1/trailers/T/{DAY}"))["bookings"], &["load"]),
            json!([[load]])
        );
    }
    assert_eq!(
        columns(&acme.get("/v1/facilities")["facilities"], &["owner", "name"]),
        json!([["b0", "Cross-dock"]])
    );
    let runs = acme.get(&format!("/v1/trailers?day={DAY}"));
    assert_eq!(columns(&runs["trailers"], &["owner", "pallets"]), json!([["b0", 4]]));
}

#[test]
fn no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads() {
    let federation = Federation::start("--peers 3 --steward 2");
    let keys = [
        "~facility/f/deed",
        "~facility/f/A/plan",
        "~trailer/t/deed",
        "facility/f",
        "facility/f/plan",
        "facility/f/plan/deed",
    ];
    let keys = Vec::from_iter(
        keys.map(String::from).into_iter().chain(["t", "t/deed"].map(|it| format!("space/{DAY}/{it}"))),
    );
    let no_one_writes = |value: Value| {
        for (peer, key) in federation.peers.iter().flat_map(|peer| keys.iter().map(move |key| (peer, key))) {
            has(
                &peer.post("/v1/transactions", json!({"writes": {key: value}})),
                json!({"outcome": "denied"}),
            );
        }
    };
    no_one_writes(json!("{}"));
    add_facility_and_run(&federation.peers[0]);
    no_one_writes(Value::Null);
    no_rival_gets_the_names(&federation);
}

#[test]
fn a_name_is_still_its_makers_after_a_restore() {
    let old = Federation::start("--peers 3");
    add_facility_and_run(&old.peers[0]);
    old.settle();
    old.close().out("export snapshot");
    no_rival_gets_the_names(&Federation::start(&format!(
        "--peers 3 --lost-root b0,b1,b2,b3,b4 --import {}",
        old.path("snapshot").display()
    )));
}

#[test]
fn an_expelled_brokers_doors_and_pallets_are_free_and_nothing_is_booked_with_it() {
    let federation = Federation::start("--peers 5");
    let [owner, acme, .., outcast] = &federation.peers[..] else { panic!() };
    add_facility_and_run(owner);
    outcast.expect(200, "PUT /v1/facilities/Gone", plan(&["A"]));
    outcast.expect(200, &format!("PUT /v1/trailers/Gone/{DAY}"), json!({"pallets": 4}));
    outcast.appoint(wish("F", "08:00", 240, "L9"));
    book_space(outcast, "T", 4);
    let early = acme.appoint(wish("Gone", "06:00", 60, "L0"));
    has(
        &acme.post("/v1/appointments", wish("F", "08:00", 60, "L1")),
        json!({"result": "taken", "holders": ["b4"]}),
    );

    federation.out("resolution propose change --remove b4");
    (0..4).for_each(|broker| _ = federation.out(&format!("resolution sign change --broker b{broker}")));
    federation.out("resolution submit change");

    let request = with(wish("Gone", "08:00", 60, "L1"), json!({"door": "A"})).to_string();
    for headers in [&[][..], &[("idempotency-key", "in")], &[("idempotency-key", "in")]] {
        let answer = acme.ask("POST /v1/appointments", headers, &request).1;
        assert!(answer["result"] == "denied" && answer.to_string().contains("expelled"), "{answer}");
    }
    has(&book_space(acme, "Gone", 1), json!({"result": "denied"}));
    has(
        &acme.expect(200, &format!("DELETE /v1/appointments/{early}"), Value::Null),
        json!({"result": "done"}),
    );

    acme.appoint(wish("F", "08:00", 60, "L1"));
    has(&book_space(acme, "T", 3), json!({"result": "booked"}));
    has(&book_space(owner, "T", 2), json!({"result": "taken", "holders": ["b1"]}));
    let day = owner.get(&format!("/v1/facilities/F/day?day={DAY}"));
    assert_eq!(columns(&day["holdings"], &["holder", "state"]), json!([["b1", "booked"]]));
}

#[test]
fn an_appointment_is_stranded_in_its_holders_lists_feed_and_calendar_when_the_owner_goes() {
    let federation = Federation::start("--peers 6 --shards 2");
    let [acme, barred, .., outcast, leaver] = &federation.peers[..] else { panic!() };
    let day = &super::in_days(2, "")[..10];
    let soon = |facility, clock| {
        with(wish(facility, clock, 60, "L"), json!({"start": format!("{day}T{clock}:00Z")}))
    };
    for (owner, facility) in [(leaver, "Left"), (outcast, "Out")] {
        owner.expect(200, &format!("PUT /v1/facilities/{facility}"), super::always_open("UTC", 30));
        acme.appoint(soon(facility, "08:00"));
    }
    barred.appoint(soon("Left", "10:00"));
    let before = &leaver.expect(200, "PUT /v1/barred/b1", Value::Null)["height"];
    federation.out("leave b5 --broker b5");
    federation.resolve("--remove b4");

    let why = |facility| format!("the owner of {facility} is no longer in the federation");
    let feed = format!("/v1/appointment-changes?from={before}");
    let mut told = acme.feeds(&feed, 2, &["change", "sequence", "stranded"]);
    told.as_array_mut().unwrap().sort_by_key(Value::to_string);
    assert_eq!(told, json!([["stranded", 1, why("Left")], ["stranded", 1, why("Out")]]));
    assert_eq!(barred.feeds(&feed, 1, &["stranded"]), json!([[why("Left")]]));
    for list in [format!("/v1/appointments?day={day}").as_str(), "/v1/stranded-appointments"] {
        assert_eq!(acme.lists(list, &["stranded"]), json!([[why("Left")], [why("Out")]]));
        assert_eq!(barred.lists(list, &["stranded"]), json!([[why("Left")]]));
    }
    assert!(barred.download("/v1/calendar.ics").replace("\r\n ", "").contains(&why("Left")));
    let day = acme.get(&format!("/v1/facilities/Left/day?day={day}"));
    assert_eq!(columns(&day["holdings"], &["stranded"]), json!([[why("Left")], [why("Left")]]));
}

/// The ids and the bodies of the next posts that a webhook's `receiver` gets, in order of id.
pub(super) fn posts(receiver: &std::net::TcpListener, count: usize) -> Vec<(String, Value)> {
    let post = |_| {
        let request = take(eventually("the webhook calls", || receiver.accept().ok()).0);
        let id = request.lines().find_map(|line| line.strip_prefix("webhook-id: ")).unwrap().to_owned();
        (id, request.split_once("\r\n\r\n").unwrap().1.parse::<Value>().unwrap())
    };
    std::collections::BTreeMap::from_iter((0..count).map(post)).into_iter().collect()
}

#[test]
fn a_webhook_hears_of_the_doors_and_the_pallets_whose_owner_leaves_or_is_expelled() {
    let federation = Federation::start("--peers 6 --shards 2");
    let [acme, stayer, .., outcast, leaver] = &federation.peers[..] else { panic!() };
    let book = |name: &str| {
        acme.once(
            name,
            &format!("POST /v1/trailers/{name}/{DAY}/space"),
            &json!({"pallets": 2, "load": name}),
        )
    };
    let why = |name| format!("the owner of {name} is no longer in the federation");
    let mut due = Vec::new();
    for (owner, name) in [(leaver, "Left"), (outcast, "Out"), (stayer, "Stays")] {
        owner.expect(200, &format!("PUT /v1/facilities/{name}"), plan(&["A"]));
        owner.expect(200, &format!("PUT /v1/trailers/{name}/{DAY}"), json!({"pallets": 9}));
        let (door, space) = (acme.appoint(wish(name, "08:00", 60, name)), book(name));
        due.push(json!([format!("{door}-1"), "appointment.stranded", name, why(name)]));
        due.push(json!([
            format!("{}-stranded", space["space"]["id"].as_str().unwrap()),
            "space.stranded",
            name,
            why(name)
        ]));
    }
    due.truncate(4);
    due.sort_by_key(Value::to_string);
    book_space(stayer, "Left", 1);
    let given_back = book_space(acme, "Out", 1)["space"]["id"].as_str().unwrap().to_owned();
    acme.expect(200, &format!("DELETE /v1/trailers/Out/{DAY}/space/{given_back}"), Value::Null);
    let (early, _) = add_webhook(acme, "early");
    federation.out("leave b5 --broker b5");
    federation.resolve("--remove b4");

    let gist = |(id, post): (String, Value)| {
        let booking = &post["data"][post["type"].as_str().unwrap().split_once('.').unwrap().0];
        json!([id, post["type"], booking["load"], booking["stranded"]])
    };
    assert_eq!(Vec::from_iter(posts(&early, 4).into_iter().map(gist)), due);
    due.retain(|post| post[1] == "space.stranded");
    assert_eq!(Vec::from_iter(posts(&add_webhook(acme, "late").0, 2).into_iter().map(gist)), due);

    let stranded =
        |name| columns(&acme.get(&format!("/v1/trailers/{name}/{DAY}"))["bookings"], &["stranded"]);
    assert_eq!([stranded("Out"), stranded("Stays")], [json!([[why("Out")]]), json!([[null]])]);
    has(&book("Left")["current_space"], json!({"pallets": 2, "stranded": why("Left")}));
    federation.run(&format!("trailer show Left {DAY}")).says(0, "STRANDED");
}

/// Has `strand` strand b0's pallets on b5's run of T. Its webhook must post that again after each recovery, under the same id,
/// and so must a webhook that first hears of it then.
fn post_stranded_pallets_through_recoveries(strand: impl FnOnce(&Federation)) {
    let mut federation = Federation::start("--peers 6 --shards 2");
    let [acme, .., owner] = &federation.peers[..] else { panic!() };
    owner.expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 2}));
    book_space(acme, "T", 2);
    let (receiver, _) = add_webhook(acme, "tms");
    strand(&federation);
    let (id, post) = posts(&receiver, 1).remove(0);
    assert!(post["type"] == "space.stranded" && post["data"]["space"]["stranded"].is_string(), "{post}");
    for _ in 0..2 {
        federation.stop(rustix::process::Signal::TERM);
        federation.run("dev recover").says(0, "resumes it");
        federation.resume();
        assert_eq!(posts(&receiver, 1)[0].0, id);
        let (late, _) = add_webhook(&federation.peers[0], &format!("late-{}", federation.peers[0].height()));
        let (late_id, late_post) = posts(&late, 1).remove(0);
        assert_eq!(
            (&late_id, &late_post["data"]),
            (&id, &post["data"]),
            "a later webhook tells it otherwise"
        );
    }
}

#[test]
fn pallets_whose_owner_has_left_are_posted_under_one_id_through_recoveries() {
    post_stranded_pallets_through_recoveries(|federation| _ = federation.out("leave b5 --broker b5"));
}

#[test]
fn pallets_that_a_run_leaves_off_are_posted_under_one_id_through_recoveries() {
    let run = json!({"trailer": "T", "pallets": 1, "sold": []});
    post_stranded_pallets_through_recoveries(|it| it.sign(5, &publishing(Kind::Trailer, &run)).unwrap());
}
