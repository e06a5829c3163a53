//! What a modified client or a stolen key can write under protocol version 2.

use std::time::Duration;

use client::Client;
use fixtures::claims::{amending, amendment};
use freight::{Replaces, Stranding};
use proofs::claims::{
    Amendment, Claims, Edit, Kind, Lane, Name, Note, Page, Position, Resource, Tag, Take, Target, Wish,
};
use proofs::codec::List;
use proofs::{BrokerId, Height, Key};
use protocol::wire::{Message, Query, keeper};
use serde_json::{Value, json};

use super::closed::old_plan;
use super::frozen::{as_text, old_appointment, old_facility};
use super::owners::{page, publishing};
use super::{DAY, at, columns, plan, record_key, wish, with};
use crate::harness::{Federation, Peer, eventually, has};
use crate::upgrade::fixture::Version1;

impl Federation {
    /// Has `broker` claim `lane` of b0's facility F or trailer T, for all of [`DAY`].
    pub(super) fn seize(&self, broker: usize, kind: Kind, lane: Lane, id: &str) {
        self.seize_on(page(), broker, kind, lane, id);
    }

    fn seize_on(&self, page: Page, broker: usize, kind: Kind, lane: Lane, id: &str) {
        let name = Name::new(kind, if kind == Kind::Facility { "f" } else { "t" }).unwrap();
        let take = Take {
            resource: Resource { name, owner: BrokerId(0) },
            tag: Tag(hex::FromHex::from_hex(id).unwrap()),
            hold: None,
            wishes: List::first_of(Wish::new(page.span(), lane.into(), 1)),
        };
        self.sign(broker, &fixtures::claims::taking([take])).unwrap();
    }

    /// Has `broker` give `to` the value that `from` has, or delete `to` if there is none.
    fn copy_row(&self, broker: usize, from: Key, to: Key) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (writer, _) = self.program(&Client::connect(self.client_config()).unwrap(), broker).await;
            let copy = writer.client().get(&[from], Height(0)).await.unwrap().rows[0].value().cloned();
            writer.request().put(&[(to, copy)]).await.unwrap();
        });
    }

    /// A new federation of the same brokers, with the same keys, that begins with an export of this one.
    pub fn restored(&self) -> Self {
        self.settle();
        self.close().out("export snapshot");
        let (peers, export) = (self.peers.len(), self.path("snapshot"));
        Self::start(&format!(
            "--peers {peers} --shards 2 --lost-root b0,b1,b2,b3,b4 --import {}",
            export.display()
        ))
    }
}

#[test]
fn a_claim_beyond_a_runs_size_is_no_booking_and_displaces_none() {
    let federation = Federation::start("--peers 3 --shards 2");
    let ([owner, acme, _], run) = (&federation.peers.as_chunks().0[0], format!("/v1/trailers/T/{DAY}"));
    let book = |pallets: u16| acme.post(&format!("{run}/space"), json!({"pallets": pallets, "load": "L"}));
    owner.expect(200, &format!("PUT {run}"), json!({"pallets": 6}));
    let [low, _] = [4, 2].map(book);
    acme.expect(200, &format!("DELETE {run}/space/{}", low["space"]["id"].as_str().unwrap()), Value::Null);
    // The run is left with lanes 0, 1, 4 and 5.
    owner.expect(200, &format!("PUT {run}"), json!({"pallets": 4}));
    has(&book(2), json!({"result": "booked"}));
    for lane in [2, 9] {
        federation.seize(2, Kind::Trailer, Lane::new(lane).unwrap(), &lane.to_string().repeat(20));
    }
    assert_eq!(columns(&owner.get(&run)["bookings"], &["holder", "pallets"]), json!([["b1", 2], ["b1", 2]]));
}

#[test]
fn a_copy_of_a_sealed_load_does_not_open_as_a_rivals() {
    let federation = Federation::start("--peers 3 --shards 2");
    let [owner, acme, rogue] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    federation.copy_row(2, record_key("b1", &id), record_key("b2", &id));
    federation.seize(2, Kind::Facility, Lane::new(1).unwrap(), &id);
    for (peer, load) in [(owner, json!("L1")), (rogue, Value::Null)] {
        let day = peer.get(&format!("/v1/facilities/F/day?day={DAY}"));
        assert_eq!(
            columns(&day["holdings"], &["holder", "id", "load"]),
            json!([["b2", id, null], ["b1", id, load]])
        );
    }
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"door": "A", "load": "L1"}));
}

#[test]
fn a_thief_hides_no_appointment_by_writing_over_the_rows_that_lead_to_it() {
    const LATER: &str = "2100-01-11";
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    let [swapped, moved] = ["F", "G"].map(|facility| {
        owner.expect(200, &format!("PUT /v1/facilities/{facility}"), plan(&["A"]));
        acme.appoint(wish(facility, "08:00", 60, facility))
    });
    acme.post(&format!("/v1/appointments/{moved}/move"), json!({"start": at("08:00").replace(DAY, LATER)}));
    let shown = || {
        let lists = [DAY, LATER]
            .map(|day| acme.get(&format!("/v1/appointments?day={day}"))["appointments"][0].clone());
        assert_eq!(lists.each_ref().map(|listed| &listed["load"]), ["F", "G"]);
        assert_eq!(lists, [&swapped, &moved].map(|id| acme.get(&format!("/v1/appointments/{id}"))));
        lists
    };
    let before = shown();
    federation.copy_row(1, record_key("b1", &moved), record_key("b1", &swapped));
    federation.copy_row(
        1,
        "@b1/absent".parse().unwrap(),
        format!("@b1/.freight/pages/{moved}").parse().unwrap(),
    );
    assert_eq!(shown(), before);
    for (id, was) in [swapped, moved].iter().zip(before) {
        acme.expect(200, &format!("DELETE /v1/appointments/{id}"), Value::Null);
        owner
            .appoint(json!({"facility": was["facility"], "start": was["start"], "minutes": 60, "load": "L"}));
    }
}

#[test]
fn a_gateway_refuses_a_plain_write_to_a_list_of_pages() {
    let federation = Federation::start("--peers 1 --shards 2");
    let key = format!("@b0/.freight/pages/{}", "1".repeat(20));
    for value in [Value::Null, json!("rubbish")] {
        let writes = json!({"writes": {&key: value}});
        federation.peers[0].refuses(400, "POST /v1/transactions", writes, "an appointment's moves");
    }
}

#[test]
fn a_claim_on_the_lane_that_an_old_door_borrows_is_not_at_that_door() {
    let rows =
        [("b0", old_facility(plan(&["A"]))), ("b1", old_appointment("b1", '1', "B", &at("08:00"), 2, 15))];
    let federation = Federation::with_rows("--peers 3 --shards 2", &rows);
    let [owner, acme, _] = &federation.peers[..] else { panic!() };
    acme.expect(200, &format!("DELETE /v1/appointments/{}", "1".repeat(20)), Value::Null);
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    federation.copy_row(2, record_key("b1", &id), record_key("b2", &id));
    federation.seize(2, Kind::Facility, Lane::all().next_back().unwrap(), &id);
    federation.run(&format!("appointment receipt {id} forged --broker b2")).says(1, "names no door");
    let day = owner.get(&format!("/v1/facilities/F/day?day={DAY}"));
    assert_eq!(columns(&day["holdings"], &["holder", "door"]), json!([["b1", "A"]]));
}

#[test]
fn a_claim_beyond_a_runs_size_is_no_booking_after_a_restore() {
    let (old, run) = (Federation::start("--peers 3 --shards 2"), format!("/v1/trailers/T/{DAY}"));
    old.peers[0].expect(200, &format!("PUT {run}"), json!({"pallets": 4}));
    old.peers[1].post(&format!("{run}/space"), json!({"pallets": 4, "load": "L"}));
    old.seize(2, Kind::Trailer, Lane::new(9).unwrap(), &"9".repeat(20));
    let shown = |log: &Federation| columns(&log.peers[0].get(&run)["bookings"], &["holder", "pallets"]);
    assert_eq!(shown(&old), json!([["b1", 4]]));
    assert_eq!(shown(&old.restored()), json!([["b1", 4]]), "the run shows more pallets than it has");
}

#[test]
fn a_deleted_list_of_pages_hides_no_appointment_after_a_restore() {
    const LATER: &str = "2100-01-11";
    let old = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &old.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = acme.appoint(wish("F", "08:00", 60, "L"));
    acme.post(&format!("/v1/appointments/{id}/move"), json!({"start": at("08:00").replace(DAY, LATER)}));
    old.copy_row(1, "@b1/absent".parse().unwrap(), format!("@b1/.freight/pages/{id}").parse().unwrap());
    let listed = |log: &Federation| {
        columns(&log.peers[1].get(&format!("/v1/appointments?day={LATER}"))["appointments"], &["id"])
    };
    assert_eq!(listed(&old), json!([[id]]));
    let new = old.restored();
    let day = new.peers[0].get(&format!("/v1/facilities/F/day?day={LATER}"));
    assert_eq!(columns(&day["holdings"], &["id", "state"]), json!([[id, "booked"]]));
    assert_eq!(listed(&new), json!([[id]]), "its holder's list lacks the appointment");
}

#[test]
fn an_old_cell_that_no_plan_allowed_disputes_no_appointment() {
    let rows = [
        ("b0", old_facility(plan(&["A"]))),
        ("b1", old_appointment("b1", '1', "A", &at("08:00"), 4, 15)),
        ("b2", old_appointment("b2", '2', "A", &at("08:05"), 1, 5)),
    ];
    let federation = Federation::with_rows("--peers 3 --shards 2", &rows);
    let owner = &federation.peers[0];
    has(&owner.post("/v1/appointments", wish("F", "08:30", 30, "L")), json!({"result": "taken"}));
    let honest = &owner.get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"][0];
    has(honest, json!({"holder": "b1", "minutes": 60}));
    assert!(honest["disputed"].is_null(), "the honest appointment is disputed");
}

#[test]
fn a_feed_tells_of_a_stranding_whose_owner_wrote_no_note() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = acme.appoint(wish("F", "08:00", 60, "L"));
    let shorter = with(plan(&["A"]), json!({"hours": {"mon": ["12:00", "18:00"]}}));
    federation.sign(0, &publishing(Kind::Facility, &json!({"id": "F", "plan": shorter}))).unwrap();
    assert!(acme.get(&format!("/v1/appointments/{id}"))["stranded"].is_string());
    acme.expect(200, &format!("DELETE /v1/appointments/{id}"), Value::Null);

    let kinds = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (_, freight) = federation.program(&Client::connect(federation.client_config()).unwrap(), 1).await;
        let (mut feed, mut kinds) = (freight.changes(Height(0)), Vec::new());
        while kinds.last().is_none_or(|kind| kind != "cancelled") {
            kinds.extend(feed.next().await.unwrap().changes.iter().map(|change| change.kind.to_string()));
        }
        kinds
    });
    assert_eq!(kinds, ["booked", "stranded", "cancelled"], "the feed has passed over the stranding");
}

/// An honest edit writes such a late note for a booking that raced it.
#[tokio::test(flavor = "multi_thread")]
async fn an_edit_retracts_a_note_of_stranding_that_landed_while_it_was_on_its_way() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let path =
        format!("/v1/appointments/{}", acme.appoint(with(wish("F", "08:00", 60, "L"), json!({"door": "B"}))));
    let booking = acme.get(&format!("{path}/history"))["revisions"][0].clone();
    let index = booking["transaction"].as_str().unwrap().rsplit('-').next().unwrap().parse().unwrap();
    let claim =
        Position { height: Height(booking["height"].as_u64().unwrap()), index, ..Position::default() };
    let sign = |claims| tokio::task::block_in_place(|| federation.sign(0, &claims).unwrap());
    sign(publishing(Kind::Facility, &json!({"id": "F", "plan": plan(&["A"])})));

    let (client, withheld) = federation.client_that_withholds_transactions();
    client.fresh_height().await.unwrap();
    let ((_, freight), wider) =
        (federation.program(&client, 0).await, serde_json::from_value(plan(&["A", "B"])).unwrap());
    let edit = tokio::spawn(async move {
        freight.put_facility("F", &wider, Replaces::default(), Stranding::Refuse, Some("wider")).await
    });
    eventually("the edit is sent", || withheld.lock().iter().flatten().next().map(drop));
    let stranded = Amendment {
        resource: Resource { name: Name::new(Kind::Facility, "f").unwrap(), owner: BrokerId(0) },
        page: page(),
        ..amendment(1, Target::Claim(claim), Edit::Note(Note::first_of(*b"\x01no door B")))
    };
    sign(amending([stranded]));
    has(&acme.get(&path), json!({"change": "stranded"}));
    *withheld.lock() = None;
    edit.await.unwrap().unwrap();
    has(&acme.get(&path), json!({"change": "restored"}));
}

#[test]
fn a_feed_fetches_no_notes_from_an_owner_with_whom_its_broker_has_no_claim() {
    let federation = Federation::start("--peers 3 --shards 2");
    let resource = Resource { name: Name::new(Kind::Facility, "made-up").unwrap(), owner: BrokerId(2) };
    let note = |nth| Amendment {
        resource: resource.clone(),
        ..amendment(1, Target::Old(Tag([nth; 10])), Edit::Note(Note::first_of([0; 2048])))
    };
    federation.sign(2, &amending((0..8).map(note))).unwrap();
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    federation.peers[1].appoint(wish("F", "08:00", 60, "L"));

    let rows = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, sent) = federation.tapped_client(Duration::ZERO);
        let (_, freight) = federation.program(&client, 1).await;
        assert_eq!(freight.changes(Height(0)).next().await.unwrap().changes.len(), 1);
        // The tap sees only queries, so the feed's first query is asked again.
        let asked = sent.lock().iter().find_map(|(_, message)| match message {
            Message::Ask { query: Query::Keeper(keeper::Query::Changes { watched, from }), .. } => {
                Some((watched.clone(), *from))
            }
            _ => None,
        });
        let (watched, from) = asked.unwrap();
        client.watch(watched, from).next().await.unwrap().rows
    });
    let notes = rows.iter().filter(|row| row.key.as_str().contains("made-up"));
    let bytes: usize = notes.map(|row| row.bytes()).sum();
    assert_eq!(bytes, 0, "the feed fetches {bytes} bytes of a stranger's notes");
}

/// The date so many days after today.
fn day_in(days: i64) -> String {
    (jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24 * days)).strftime("%F").to_string()
}

/// Version 1's rows of a run so many days after today.
fn old_run(trailer: &str, days: i64) -> Value {
    let run = format!("space/{}/{trailer}", day_in(days));
    json!({format!("{run}/deed"): {}, run: {"trailer": trailer, "pallets": 4}})
}

#[test]
fn old_runs_from_a_year_ago_to_two_years_ahead_keep_a_trailers_name_and_near_ones_count_first() {
    let runs = [("b0", "past", -364), ("b0", "ahead", 729), ("b0", "both", 5), ("b1", "both", -200)];
    let rows = runs.map(|(broker, trailer, days)| (broker, old_run(trailer, days)));
    let federation = Federation::with_rows("--peers 2", &rows);
    let [owner, rival] = &federation.peers[..] else { panic!() };
    let offer = |trailer| format!("PUT /v1/trailers/{trailer}/{}", day_in(150));
    for trailer in ["past", "ahead", "both"] {
        rival.refuses(403, &offer(trailer), json!({"pallets": 4}), "belongs to b0");
        owner.expect(200, &offer(trailer), json!({"pallets": 4}));
    }
    rival.expect(200, &offer("new"), json!({"pallets": 4}));
}

fn assert_b0_may_offer_t(federation: &Federation) {
    let offer = format!("PUT /v1/trailers/t/{}", day_in(2));
    let (status, answer) = federation.peers[0].ask(&offer, &[], r#"{"pallets": 4}"#);
    assert_ne!(status, 403, "the trailer's name is lost: {answer}");
    assert_eq!(status, 200);
}

#[test]
fn an_old_run_three_years_ahead_keeps_a_trailers_name() {
    let federation = Federation::with_rows("--peers 2 --shards 2", &[("b0", old_run("t", 1100))]);
    federation.peers[1].ask(&format!("PUT /v1/trailers/t/{}", day_in(1)), &[], r#"{"pallets": 4}"#);
    assert_b0_may_offer_t(&federation);
}

#[test]
fn a_modified_client_cannot_take_the_name_of_a_trailer_with_old_runs() {
    let federation = Federation::with_rows("--peers 2 --shards 2", &[("b0", old_run("t", 5))]);
    let deeds = List::first_of([Name::new(Kind::Trailer, "t").unwrap()]);
    _ = federation.sign(1, &proofs::claims::Claims { deeds, ..Default::default() });
    assert_b0_may_offer_t(&federation);
}

/// A federation that has switched in place, where b0 had a run of each trailer so many days after today.
fn switched_with_old_runs(runs: &[(&str, i64)]) -> Version1 {
    let old = Version1::open();
    for rows in runs.iter().map(|(trailer, days)| old_run(trailer, *days)) {
        put_rows(&old.federation.peers[0], &rows);
    }
    old.federation.switch();
    old
}

/// Has b2 take the deed of `trailer` by a modified client and offer a run, and returns the answer to b1's booking there.
fn book_with_a_usurper(federation: &Federation, trailer: &str) -> Value {
    let deeds = List::first_of([Name::new(Kind::Trailer, trailer).unwrap()]);
    federation.sign(2, &proofs::claims::Claims { deeds, ..Default::default() }).unwrap();
    let run = format!("/v1/trailers/{trailer}/{}", day_in(2));
    federation.peers[2].expect(200, &format!("PUT {run}"), json!({"pallets": 4}));
    federation.peers[1].ask(&format!("POST {run}/space"), &[], r#"{"pallets": 1, "load": "L"}"#).1
}

#[test]
fn no_load_is_sealed_to_a_rival_that_took_a_trailers_name_after_an_upgrade_in_place() {
    let runs = [("near", 5), ("past", -364), ("ahead", 729)];
    let old = switched_with_old_runs(&runs);
    for (trailer, _) in runs {
        let offer = format!("PUT /v1/trailers/{trailer}/{}", day_in(150));
        old.federation.peers[2].refuses(403, &offer, json!({"pallets": 4}), "belongs to b0");
        let answer = book_with_a_usurper(&old.federation, trailer);
        assert!(answer["error"].to_string().contains("b2 has taken its name"), "{answer}");
    }
    has(&book_with_a_usurper(&old.federation, "new"), json!({"result": "booked"}));
}

#[test]
fn an_old_run_three_years_ahead_keeps_a_trailers_loads_from_a_rival_after_an_upgrade_in_place() {
    let answer = book_with_a_usurper(&switched_with_old_runs(&[("t", 1100)]).federation, "t");
    assert_ne!(answer["result"], "booked", "a load is sealed to the rival");
}

#[test]
#[should_panic(expected = "the trailer's name is lost")]
fn a_modified_client_cannot_take_a_trailers_deed_after_an_upgrade_in_place() {
    let old = switched_with_old_runs(&[("t", 5)]);
    book_with_a_usurper(&old.federation, "t");
    assert_b0_may_offer_t(&old.federation);
}

#[test]
fn a_search_for_old_runs_is_finished_though_the_request_that_began_it_gives_up() {
    let federation = &switched_with_old_runs(&[("t", 5)]).federation;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _program = runtime.block_on(async {
        let (client, sent) = federation.tapped_client(Duration::from_millis(200));
        let ((_, freight), day) = (federation.program(&client, 0).await, day_in(2));
        let copies = |(_, message): &(_, Message)| {
            matches!(message, Message::Ask { query: Query::Keeper(keeper::Query::Chunk { .. }), .. })
        };
        let is_searching = async {
            while !sent.lock().iter().any(copies) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            () = is_searching => {}
            _ = Box::pin(freight.put_trailer("t", &day, 4, Replaces::Any, None)) => panic!("it did not search"),
        }
        freight
    });
    eventually("the days are saved", || {
        (!federation.peers[0].get("/v1/keys/@b0/.freight/old-days")["value"].is_null()).then_some(())
    });
}

pub fn put_rows(peer: &Peer, rows: &Value) {
    peer.put(rows.as_object().unwrap().iter().map(|(key, value)| (key, as_text(value))).collect());
}

#[test]
fn a_trailers_loads_go_only_to_its_first_maker_whatever_became_of_its_old_runs() {
    let old = Version1::open();
    let [maker, _, rival, _] = &old.federation.peers[..] else { panic!() };
    let trailers =
        [("last", 2_500_000), ("first", -15_000), ("shared", 900), ("deleted", 5), ("replaced", 5)];
    for (trailer, days) in trailers.into_iter().chain([("kept", 5000)]) {
        put_rows(maker, &old_run(trailer, days));
    }
    for run in ["deleted", "replaced"].map(|trailer| old_run(trailer, 5)) {
        maker.put(run.as_object().unwrap().keys().map(|key| (key, Value::Null)).collect());
    }
    for trailer in ["shared", "replaced", "kept"] {
        put_rows(rival, &old_run(trailer, 5));
    }
    old.federation.switch();
    // A token cannot hide a day from its broker.
    let planted = "\0".repeat(36);
    old.federation.peers[1].put(json!({"@b1/.freight/old-days": planted}));
    for (trailer, _) in trailers {
        let answer = book_with_a_usurper(&old.federation, trailer);
        assert!(answer["error"].to_string().contains("b2 has taken its name"), "{trailer}: {answer}");
    }
    let searched_at = || old.federation.peers[1].get("/v1/keys/@b1/.freight/old-days")["written_at"].clone();
    let before = searched_at();
    assert!(!before.is_null());
    let book = format!("trailer book last {} --pallets 1 --load L --broker b1", day_in(2));
    old.federation.run(&book).says(1, "b2 has taken its name");
    assert_eq!(searched_at(), before, "another of the broker's programs has searched again");

    let check = |log: &Federation, days| {
        for (trailer, _) in trailers {
            let space = format!("POST /v1/trailers/{trailer}/{}/space", day_in(2));
            log.peers[1].expect(409, &space, json!({"pallets": 1, "load": "L"}));
        }
        let run = format!("/v1/trailers/kept/{}", day_in(days));
        log.peers[2].refuses(403, &format!("PUT {run}"), json!({"pallets": 4}), "belongs to b0");
        log.peers[0].expect(200, &format!("PUT {run}"), json!({"pallets": 4}));
        let booked = log.peers[1].post(&format!("{run}/space"), json!({"pallets": 1, "load": "L"}));
        has(&booked, json!({"result": "booked"}));
    };
    check(&old.federation, 2);
    check(&old.federation.restored(), 3);
}

/// The release by `owner` of b1's old appointment at F in `page`, whose id is ten times `byte`.
fn evicting(owner: u32, page: Page, byte: u8) -> Claims {
    let resource = Resource { name: Name::new(Kind::Facility, "f").unwrap(), owner: BrokerId(owner) };
    amending([Amendment {
        resource,
        page,
        ..amendment(1, Target::Old(Tag([byte; 10])), Edit::Release(None))
    }])
}

/// b2 has taken the name of b0's facility F, and has evicted b1's old appointment there.
fn evicted_by_a_usurper() -> Version1 {
    let old = Version1::open();
    let [maker, acme, rival, _] = &old.federation.peers[..] else { panic!() };
    put_rows(maker, &old_facility(plan(&["A"])));
    put_rows(acme, &old_appointment("b1", '1', "A", &at("08:00"), 2, 15));
    maker.put(json!({"facility/f/plan/deed": null}));
    rival.put(json!({"facility/f/plan/deed": "{}"}));
    maker.put(json!({"facility/f/plan": old_plan("F")}));
    old.federation.switch();
    old.federation.sign(2, &evicting(2, page(), 0x11)).unwrap();
    old
}

#[test]
fn a_holder_its_receipt_and_a_restore_agree_on_an_eviction_by_a_rival_that_took_the_name() {
    let (old, id) = (evicted_by_a_usurper(), "1".repeat(20));
    let state = |log: &Federation| log.peers[1].get(&format!("/v1/appointments/{id}"))["state"].clone();
    let shown = state(&old.federation);
    old.federation.out(&format!("appointment receipt {id} receipt --broker b1"));
    old.federation.run("verify receipt --genesis genesis").says(0, "b1 held door");
    assert_eq!(state(&old.federation.restored()), shown);
}

#[test]
fn a_rival_that_has_taken_a_facilitys_name_evicts_none_of_its_old_bookings() {
    let old = evicted_by_a_usurper();
    let shown = old.federation.peers[1].get(&format!("/v1/appointments/{}", "1".repeat(20)));
    assert_ne!(shown["state"], "evicted", "the rival has evicted it");
    has(&shown, json!({"state": "booked", "sequence": 0}));
}

#[test]
fn a_restore_undoes_no_cancellation_at_a_facility_whose_name_a_rival_took() {
    let (old, path) = (evicted_by_a_usurper(), format!("/v1/appointments/{}", "1".repeat(20)));
    has(
        &old.federation.peers[1].expect(200, &format!("DELETE {path}"), Value::Null),
        json!({"result": "done"}),
    );
    has(&old.federation.restored().peers[1].get(&path), json!({"state": "cancelled"}));
}

#[test]
fn a_bulk_eviction_by_a_rival_that_took_the_name_neither_ends_an_old_booking_nor_revives_one() {
    usurper_sweeps_in_vain(json!("{}"));
}

#[test]
fn a_restore_gives_no_effect_to_the_evictions_of_a_rival_that_took_only_the_plan() {
    usurper_sweeps_in_vain(Value::Null);
}

/// A thief deletes the plan and the deed of F. A rival writes a plan and this `deed`, and later evicts b1.
fn usurper_sweeps_in_vain(deed: Value) {
    let (old, [kept, cancelled]) = (Version1::open(), ["1", "2"].map(|digit| digit.repeat(20)));
    let [maker, acme, rival, _] = &old.federation.peers[..] else { panic!() };
    put_rows(maker, &old_facility(plan(&["A"])));
    put_rows(acme, &old_appointment("b1", '1', "A", &at("08:00"), 2, 15));
    put_rows(acme, &old_appointment("b1", '2', "A", &at("09:00"), 2, 15));
    maker.put(json!({"facility/f/plan": null, "facility/f/plan/deed": null}));
    rival.put(json!({"facility/f/plan": old_plan("F"), "facility/f/plan/deed": deed}));
    let imported = super::old_names::importing(&old);
    old.federation.switch();
    let check = |log: &Federation| {
        log.settle();
        for (id, state) in [(&kept, "booked"), (&cancelled, "cancelled")] {
            has(
                &log.peers[1].get(&format!("/v1/appointments/{id}")),
                json!({"state": state, "stranded": null}),
            );
        }
        let day = log.peers[3].get(&format!("/v1/facilities/F/day?day={DAY}"));
        assert_eq!(columns(&day["holdings"], &["id"]), json!([[kept]]));
        log.out(&format!("appointment receipt {kept} receipt --broker b1"));
        log.run("verify receipt --genesis genesis").says(0, "b1 held door");
    };
    for log in [&imported, &old.federation] {
        log.peers[1].expect(200, &format!("DELETE /v1/appointments/{cancelled}"), Value::Null);
        let release = evicting(2, page(), 0x11).amendments[0].clone();
        let sweep = Amendment { change: proofs::claims::Change::Evict, ..release.clone() };
        log.sign(2, &amending([release, sweep])).unwrap();
        check(log);
    }
    check(&old.federation.restored());
}

#[test]
fn a_feed_tells_of_an_eviction_by_an_owner_with_whom_its_broker_last_booked_years_ago() {
    let rows = [
        ("b0", old_facility(plan(&["A"]))),
        ("b1", old_appointment("b1", '1', "A", "2020-01-06T08:00:00+00:00", 2, 15)),
        ("b1", old_appointment("b1", '2', "A", "2020-01-06T09:00:00+00:00", 2, 15)),
    ];
    let federation = Federation::with_rows("--peers 2 --shards 2", &rows);
    federation.peers[0].put(json!({"dock/start": "now"}));
    let from = federation.peers[0].get("/v1/keys/dock/start")["height"].as_u64().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut feed = runtime.block_on(async {
        let client = Client::connect(federation.client_config()).unwrap();
        federation.program(&client, 1).await.1.changes(client.vouched_place(Height(from)))
    });
    let mut next = |seconds| {
        runtime.block_on(async { tokio::time::timeout(Duration::from_secs(seconds), feed.next()).await })
    };
    for byte in [0x11, 0x22] {
        federation.sign(0, &evicting(0, Page::new(18_267).unwrap(), byte)).unwrap();
        assert_eq!(next(15).expect("the eviction is untold").unwrap().changes[0].kind.to_string(), "evicted");
        // A poll now reads the broker's past, and the feed then follows only the owners there.
        assert!(next(10).is_err());
    }
}

#[test]
fn a_long_cell_that_was_written_under_a_plan_of_short_ones_disputes_no_appointment() {
    let old = Version1::open();
    let rows = [
        old_facility(with(plan(&["A"]), json!({"slot_minutes": 5}))),
        old_appointment("b1", '1', "A", &at("08:05"), 1, 5),
        old_appointment("b2", '2', "A", &at("08:00"), 1, 15),
    ];
    for (peer, rows) in old.federation.peers.iter().zip(rows) {
        put_rows(peer, &rows);
    }
    old.federation.switch();
    let check = |log: &Federation| {
        let day = log.peers[0].get(&format!("/v1/facilities/F/day?day={DAY}"));
        assert_eq!(columns(&day["holdings"], &["holder", "disputed"]), json!([["b1", null]]));
        assert!(log.peers[2].get(&format!("/v1/appointments/{}", "2".repeat(20)))["stranded"].is_string());
        log.out(&format!("appointment receipt {} honest --broker b1", "1".repeat(20)));
        log.run(&format!("appointment receipt {} forged --broker b2", "2".repeat(20))).says(1, "no receipt");
    };
    check(&old.federation);
    check(&old.federation.restored());
}

#[test]
fn after_a_restore_a_generated_key_still_gives_its_first_answer() {
    let flags = format!("--peers 2 --seed {}", rand::random::<u64>());
    let old = Federation::start(&flags);
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let book = |at: &Federation| {
        at.peers[1].once("harborline-generated:k", "POST /v1/appointments", &wish("F", "08:00", 60, "L1"))
    };
    let id = book(&old)["appointment"]["id"].as_str().unwrap().to_owned();
    old.peers[0].expect(
        200,
        &format!("POST /v1/facilities/F/appointments/{id}/state"),
        json!({"state": "completed"}),
    );
    old.settle();
    old.close().out("export snapshot");
    let again = book(&Federation::start(&format!("{flags} --import {}", old.path("snapshot").display())));
    assert_eq!(
        [&again["appointment"]["state"], &again["current"]["state"]],
        ["booked", "completed"],
        "{again}"
    );
}

#[test]
fn a_visitor_that_uses_an_id_again_on_another_day_hides_nothing_from_the_owners_webhook() {
    let (federation, receiver) =
        (Federation::start("--peers 2"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let url = format!("http://{}/", receiver.local_addr().unwrap());
    federation.peers[0].post("/v1/webhooks", json!({"name": "w", "facility": "F", "url": url}));
    receiver.set_nonblocking(true).unwrap();
    let ids = [page(), Page::new(page().day() + 9).unwrap()].map(|page| {
        federation.seize_on(page, 1, Kind::Facility, Lane::new(0).unwrap(), &"7".repeat(20));
        super::owners::posts(&receiver, 1).remove(0).0
    });
    assert_ne!(ids[0], ids[1]);
}

#[test]
fn a_lapse_from_before_a_restore_keeps_its_sequence_through_the_next() {
    let federation = Federation::start("--peers 2 --shards 2");
    let peer = &federation.peers[0];
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = peer.appoint(super::with(super::wish("F", "10:00", 30, "L"), json!({"hold_seconds": 5})));
    let path = format!("/v1/appointments/{id}");
    crate::harness::eventually("the hold lapses", || (peer.get(&path)["state"] == "lapsed").then_some(()));
    let restored = federation.restored();
    assert_eq!(restored.peers[0].get(&path)["sequence"], 1);
    assert_eq!(restored.restored().peers[0].get(&path)["sequence"], 1, "the lapse has another sequence");
}
