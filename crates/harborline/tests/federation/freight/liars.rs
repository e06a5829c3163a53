//! What a modified client or a stolen key can write under protocol version 2.

use client::Client;
use proofs::claims::{Kind, Lane, Name, Resource, Tag, Take, Wish};
use proofs::codec::List;
use proofs::{BrokerId, Height, Key};
use serde_json::{Value, json};

use super::frozen::{old_appointment, old_facility};
use super::owners::page;
use super::{DAY, at, columns, plan, record_key, wish};
use crate::harness::{Federation, has};

impl Federation {
    /// Has `broker` claim `lane` of b0's facility F or trailer T, for all of [`DAY`].
    fn seize(&self, broker: usize, kind: Kind, lane: Lane, id: &str) {
        let name = Name::new(kind, if kind == Kind::Facility { "f" } else { "t" }).unwrap();
        let take = Take {
            resource: Resource { name, owner: BrokerId(0) },
            tag: Tag(hex::FromHex::from_hex(id).unwrap()),
            hold: None,
            wishes: List::first_of(Wish::new(page().span(), lane.into(), 1)),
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
