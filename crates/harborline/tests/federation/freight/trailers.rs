//! A run's size stays true to what is sold.

use serde_json::json;

use super::{DAY, columns};
use crate::harness::Federation;

#[test]
fn a_run_that_is_deleted_or_spoilt_and_made_again_keeps_all_that_is_sold() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    for (trailer, left) in [("deleted", json!(null)), ("spoilt", json!("off"))] {
        let run = format!("/v1/trailers/{trailer}/{DAY}");
        let (put, space) = (format!("PUT {run}"), format!("{run}/space"));
        owner.expect(200, &put, json!({"pallets": 26}));
        let book =
            |pallets: u16| acme.post(&space, json!({"pallets": pallets, "load": "L"}))["space"].clone();
        let (first, second) = (book(14), book(12));
        acme.expect(200, &format!("DELETE {space}/{}", first["id"].as_str().unwrap()), json!(null));
        owner.put(json!({format!("space/{DAY}/{trailer}"): left}));

        owner.refuses(409, &put, json!({"pallets": 10}), "12 pallets are sold");
        for shown in [owner.expect(200, &put, json!({"pallets": 14})), acme.get(&run)] {
            assert_eq!(columns(&shown["bookings"], &["id", "pallets"]), json!([[second["id"], 12]]));
            assert_eq!(shown["free"], 2);
        }
    }
}

#[test]
fn a_run_whose_name_the_steward_has_freed_keeps_all_that_is_sold() {
    let federation = Federation::start("--peers 2 --steward 1");
    let [owner, steward] = &federation.peers[..] else { panic!() };
    let (put, key) = (format!("PUT /v1/trailers/t7/{DAY}"), format!("space/{DAY}/t7"));
    let space = format!("/v1/trailers/t7/{DAY}/space");
    owner.expect(200, &put, json!({"pallets": 26}));
    let book = |pallets: u16| owner.post(&space, json!({"pallets": pallets, "load": "L"}))["space"].clone();
    let (first, second) = (book(14), book(12));
    owner.expect(200, &format!("DELETE {space}/{}", first["id"].as_str().unwrap()), json!(null));
    federation.settle();
    steward.put(json!({&key: null, format!("{key}/deed"): null}));
    federation.settle();

    owner.refuses(409, &put, json!({"pallets": 10}), "12 pallets are sold");
    let made = owner.expect(200, &put, json!({"pallets": 14}));
    assert_eq!(columns(&made["bookings"], &["id", "pallets"]), json!([[second["id"], 12]]));
}

#[test]
fn a_run_that_was_deleted_with_its_deed_before_a_restore_keeps_all_that_is_sold() {
    let old = Federation::start("--peers 1 --shards 2");
    let (put, key) = (format!("PUT /v1/trailers/t7/{DAY}"), format!("space/{DAY}/t7"));
    old.peers[0].expect(200, &put, json!({"pallets": 26}));
    old.peers[0].post(&format!("/v1/trailers/t7/{DAY}/space"), json!({"pallets": 12, "load": "L"}));
    old.peers[0].put(json!({&key: null, format!("{key}/deed"): null}));
    old.close().out("export snapshot");

    let new = Federation::start(&format!("--peers 1 --shards 2 --import {}", old.path("snapshot").display()));
    new.peers[0].refuses(409, &put, json!({"pallets": 10}), "12 pallets are sold");
}
