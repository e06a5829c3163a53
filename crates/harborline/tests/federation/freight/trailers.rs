//! A run's size stays true to what is sold.

use proofs::claims::Kind;
use serde_json::{Map, json};

use super::owners::publishing;
use super::{DAY, columns};
use crate::harness::{Federation, has};

#[test]
fn a_run_that_its_owner_spoils_or_shrinks_by_hand_keeps_all_that_is_sold() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    let run = format!("/v1/trailers/T/{DAY}");
    let (put, space) = (format!("PUT {run}"), format!("{run}/space"));
    owner.expect(200, &put, json!({"pallets": 26}));
    let book = |pallets: u16| {
        acme.ask(&format!("POST {space}"), &[], &json!({"pallets": pallets, "load": "L"}).to_string()).1
    };
    let (first, second) = (book(14), book(12));
    acme.expect(200, &format!("DELETE {space}/{}", first["space"]["id"].as_str().unwrap()), json!(null));

    for forged in [
        json!("off"),
        json!({"trailer": "T", "pallets": 12}),
        json!({"trailer": "T", "positions": [1, 2, 3]}),
    ] {
        federation.sign(0, &publishing(Kind::Trailer, &forged)).unwrap();
        assert_ne!(book(1)["result"], "booked", "under {forged}");
        owner.refuses(409, &put, json!({"pallets": 10}), "12 pallets are sold");
        for shown in [owner.expect(200, &put, json!({"pallets": 14})), acme.get(&run)] {
            assert_eq!(columns(&shown["bookings"], &["id", "pallets"]), json!([[second["space"]["id"], 12]]));
            assert_eq!(shown["free"], 2);
        }
    }
    let results =
        std::thread::scope(|scope| [(); 6].map(|()| scope.spawn(|| book(1))).map(|it| it.join().unwrap()));
    assert_eq!(results.iter().filter(|answer| answer["result"] == "booked").count(), 2, "{results:?}");
}

#[test]
fn a_run_that_was_deleted_under_version_1_keeps_all_that_is_sold() {
    let sold =
        Map::from_iter((15..=26).map(|nth| (format!("space/{DAY}/t7/{nth:04}"), json!("1".repeat(20)))));
    for left in [json!({format!("space/{DAY}/t7/deed"): {}}), json!({})] {
        let federation =
            Federation::with_rows("--peers 2 --shards 2", &[("b0", left), ("b1", sold.clone().into())]);
        let (owner, put) = (&federation.peers[0], format!("PUT /v1/trailers/t7/{DAY}"));
        owner.refuses(409, &put, json!({"pallets": 10}), "12 pallets are sold");
        has(&owner.expect(200, &put, json!({"pallets": 14})), json!({"free": 2}));
    }
}
