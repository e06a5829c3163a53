//! A rival fills a folder that others must list. These tests run apart from the rest, as `attacks::exhaustion` says.
#![cfg(target_os = "linux")]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use client::{Client, Height};
use freight::{Replaces, Stranding};
use serde_json::{Map, json};
use tokio::runtime::Runtime;

use super::frozen::old_facility;
use super::{DAY, at, plan, wish};
use crate::harness::{Federation, Peer};

/// A federation whose facility F is from protocol version 1, under which a rival put rubbish at names that `start` so.
fn littered(doors: &[&str], start: &str, megabytes: usize) -> Federation {
    let rubbish = Map::from_iter(
        (0..64 * megabytes).map(|nth| (format!("{start}~{nth:06}"), json!("x".repeat(16384)))),
    );
    Federation::with_rows("", &[("b0", old_facility(plan(doors))), ("b2", rubbish.into())])
}

#[test]
fn a_rivals_rubbish_in_the_list_of_facilities_is_not_held_in_memory() {
    const RUBBISH_MEGABYTES: usize = 40;
    const CONSOLES: usize = 16;
    let federation = littered(&["A"], "facility/", RUBBISH_MEGABYTES);
    let acme = &federation.peers[1];
    let before = acme.peak_megabytes();
    std::thread::scope(|scope| {
        (0..CONSOLES).for_each(|_| _ = scope.spawn(|| acme.ask("GET /v1/facilities", &[], "")));
    });
    let grown = acme.peak_megabytes() - before;
    assert!(grown < CONSOLES * RUBBISH_MEGABYTES / 3, "to list one facility, the peer grew by {grown} MB");
}

#[test]
fn a_rivals_rubbish_makes_a_listing_slow_and_not_impossible() {
    Runtime::new().unwrap().block_on(async {
        let federation = littered(&["A"], &format!("facility/f/{DAY}T15:00Z"), 60);
        let busy = &federation.peers[3];
        // A page has a megabyte, which takes this long at 16 Mbit/s.
        let (client, _) = federation.tapped_client(Duration::from_millis(500));
        let (_, freight) = federation.program(&client, 1).await;
        let (busy, is_done) = (busy.clone(), Arc::new(AtomicBool::new(false)));
        let traffic = std::thread::spawn({
            let is_done = is_done.clone();
            move || {
                while !is_done.load(Relaxed) {
                    busy.put(json!({"@b3/clock/tick": "tock"}));
                }
            }
        });
        let free = freight.free("F", DAY, None).await;
        is_done.store(true, Relaxed);
        traffic.join().unwrap();
        assert_eq!(
            free.map(|found| found.free.len()).map_err(|why| why.to_string()),
            Ok(24),
            "the day cannot be listed"
        );
    })
}

/// A page carries 1,000 tombstones, so on a slow link this listing takes over 64 blocks.
#[tokio::test(flavor = "multi_thread")]
async fn a_rivals_tombstones_do_not_end_a_listing_in_a_transaction() {
    let federation = Federation::start("");
    federation.peers[0].put(json!({"dock/day/slot": "load L1"}));
    for page in 0..40 {
        for value in [json!("x"), json!(null)] {
            let rows = (0..1000).map(|nth| (format!("dock/day/~{page:02}{nth:03}"), value.clone()));
            federation.peers[2].put(Map::from_iter(rows).into());
        }
    }
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = federation.peers[1].appoint(wish("F", "08:00", 30, "L1"));
    let count_keys = async |delay| {
        let (broker, _) = federation.program(&federation.tapped_client(delay).0, 0).await;
        let listing = broker.transact(async |tx| Ok(tx.list(&"dock/day/".parse().unwrap()).await?.len()));
        amid_moves(&federation.peers[1], &id, listing).await.map(|done| done.value)
    };
    assert_eq!(count_keys(Duration::ZERO).await, Ok(1));
    assert_eq!(count_keys(Duration::from_millis(500)).await, Ok(1), "the folder cannot be listed");
}

/// A federation with a facility whose noon is full of rubbish, a client on a slow link, and the id of
/// an appointment of b1's.
async fn with_a_littered_noon() -> (Federation, Client, String) {
    let federation = littered(&["A", "B"], &format!("facility/f/{DAY}T18:00Z"), 16);
    let id = federation.peers[1].appoint(wish("F", "08:00", 30, "L1"));
    let (client, _) = federation.tapped_client(Duration::from_secs(1));
    (federation, client, id)
}

/// Does `work` while the appointment `id` is moved from the morning to the afternoon and back, without a pause.
async fn amid_moves<T>(acme: &Peer, id: &str, work: impl Future<Output = T>) -> T {
    let path = format!("/v1/appointments/{id}/move");
    let move_it = move |acme: &Peer, is_back| {
        _ = acme.post(&path, json!({"start": at(if is_back { "08:00" } else { "16:00" })}))
    };
    amid(acme, move_it, work).await
}

/// Does `work` while `change` is made and then taken back, without a pause.
async fn amid<T>(
    acme: &Peer,
    change: impl Fn(&Peer, bool) + Send + 'static,
    work: impl Future<Output = T>,
) -> T {
    let (acme, is_done) = (acme.clone(), Arc::new(AtomicBool::new(false)));
    let moves = std::thread::spawn({
        let is_done = is_done.clone();
        move || {
            [false, true]
                .into_iter()
                .cycle()
                .take_while(|_| !is_done.load(Relaxed))
                .for_each(|it| change(&acme, it))
        }
    });
    let done = work.await;
    is_done.store(true, Relaxed);
    moves.join().unwrap();
    done
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_listing_shows_an_appointment_that_keeps_moving_once_and_where_it_was_at_that_height() {
    let (federation, client, id) = with_a_littered_noon().await;
    let (acme, (_, freight)) = (&federation.peers[1], federation.program(&client, 0).await);
    let day = amid_moves(acme, &id, freight.day("F", DAY)).await.unwrap();

    let history = acme.get(&format!("/v1/appointments/{id}/history"));
    let heights = Vec::from_iter(
        history["revisions"].as_array().unwrap().iter().map(|it| it["height"].as_u64().unwrap()),
    );
    let is_morning_at = |Height(height)| heights.iter().filter(|moved| **moved <= height).count() % 2 == 1;
    let start = at(if is_morning_at(Height(day.height)) { "08:00" } else { "16:00" });
    assert_eq!(Vec::from_iter(day.holdings.iter().map(|each| (&each.start, each.minutes))), [(&start, 30)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_listing_shows_a_key_that_keeps_moving_once_and_where_it_was_at_that_height() {
    let federation = littered(&["A"], "dock/f/m", 16);
    let (acme, (client, _)) = (&federation.peers[1], federation.tapped_client(Duration::from_secs(1)));
    federation.program(&client, 0).await;
    acme.put(json!({"dock/f/a": "here"}));
    let swap = |acme: &Peer, is_back| {
        let (to, from) = if is_back { ("dock/f/a", "dock/f/z") } else { ("dock/f/z", "dock/f/a") };
        acme.put(json!({to: "here", from: null}));
    };
    let listing = amid(acme, swap, client.list(&"dock/f/".parse().unwrap(), Height(0))).await;
    let listing = listing.expect("the folder cannot be listed");
    let history = client.history(&"dock/f/a".parse().unwrap(), Height(0)).await.unwrap();
    let is_back = history.heights().iter().filter(|moved| **moved <= listing.header.height).count() % 2 == 1;
    let found = listing.rows.iter().map(|row| row.key.name()).filter(|name| name.len() == 1);
    assert_eq!(Vec::from_iter(found), [if is_back { "a" } else { "z" }]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rivals_rubbish_does_not_keep_a_facilitys_owner_from_closing_a_door() {
    let (federation, client, _) = with_a_littered_noon().await;
    let (_, freight) = federation.program(&client, 0).await;
    let plan = serde_json::from_value(plan(&["A"])).unwrap();
    let edit = freight.put_facility("F", &plan, Replaces::default(), Stranding::Refuse, None);
    // The traffic is at another facility, so the edit conflicts with none of it.
    federation.peers[0].expect(200, "PUT /v1/facilities/G", super::plan(&["A"]));
    let id = federation.peers[1].appoint(wish("G", "08:00", 30, "L2"));
    let saved =
        amid_moves(&federation.peers[1], &id, tokio::time::timeout(Duration::from_secs(45), edit)).await;
    assert!(matches!(saved, Ok(Ok(_))), "the edit is not saved: {saved:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edit_is_saved_though_its_listing_takes_more_blocks_than_a_transaction_may() {
    let (federation, client, _) = with_a_littered_noon().await;
    let (_, freight) = federation.program(&client, 0).await;
    let (busy, is_done) = (federation.peers[3].clone(), Arc::new(AtomicBool::new(false)));
    let traffic = std::thread::spawn({
        let is_done = is_done.clone();
        move || {
            while !is_done.load(Relaxed) {
                busy.put(json!({"@b3/clock/tick": "tock"}));
                std::thread::sleep(Duration::from_millis(250));
            }
        }
    });
    let (plan, began) = (serde_json::from_value(plan(&["A"])).unwrap(), federation.peers[0].height());
    let saved = freight.put_facility("F", &plan, Replaces::default(), Stranding::Refuse, None).await;
    is_done.store(true, Relaxed);
    traffic.join().unwrap();
    println!("it took {} blocks", saved.expect("the edit is not saved").height.unwrap().0 - began);
}
