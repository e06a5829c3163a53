//! The gateway's requests.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};

use serde_json::{Value, json};

use crate::harness::{DAY, Federation, Peer, SLOT, has};

#[test]
fn a_booking_from_its_read_to_its_block() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    let free = ann.get(&format!("/v1/keys/{SLOT}"));
    has(&free, json!({"key": SLOT, "value": null, "writer": null, "written_at": null}));

    let odd = "@b0/a b?/ü%";
    let saved = ann.transact(&free["height"], &[SLOT], json!({SLOT: "load L1", odd: {"base64": "/wA="}}));
    let height = &saved["height"];
    has(&saved, json!({"outcome": "committed", "result": "done"}));
    assert_eq!(saved["id"].as_str().unwrap().len(), 64);
    has(&bob.read(SLOT, &saved), json!({"value": "load L1", "writer": "b0", "written_at": height}));
    has(&bob.read("@b0/a%20b%3F/%C3%BC%25", &saved), json!({"key": odd, "value": {"base64": "/wA="}}));
    has(&bob.get(&format!("/v1/folders/{DAY}"))["rows"][0], json!({"key": SLOT, "value": "load L1"}));

    let block = bob.get(&format!("/v1/blocks/{height}"));
    has(&block, json!({"height": height, "root": saved["root"], "epoch": 1}));
    assert!((134..=200).contains(&block["signed_seats"].as_u64().unwrap()), "{block}");
    for peer in &federation.peers {
        assert_eq!(block["seats"].as_array().unwrap().iter().filter(|name| **name == *peer.name).count(), 50);
    }
    assert_eq!(bob.ask("GET /v1/blocks/1000000", &[], "").0, 404);

    let metrics = ann.send("GET /metrics", &[], "").into_body().read_to_string().unwrap();
    for name in ["vote_messages_sent_total", "window_bytes", "join_proof_bytes", "sent_bytes_total"] {
        assert!(metrics.lines().any(|line| line.starts_with(&format!("harborline_{name}"))), "{metrics}");
    }
    let (_, document) = ann.ask("GET /openapi.json", &[("authorization", "")], "");
    assert_eq!(document["paths"]["/v1/keys/{key}"]["get"]["parameters"][0]["name"], "key");
}

#[test]
fn a_transaction_may_be_as_large_as_promised_and_a_long_folder_is_paged() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    let name = |number| format!("{DAY}{number:0177}");
    let writes: BTreeMap<_, _> = (0..1000).map(|number| (name(number), "\u{1}".repeat(100))).collect();
    let reads: Vec<_> = writes.keys().map(String::as_str).collect();
    has(&ann.transact(&ann.height().into(), &reads, json!(writes)), json!({"outcome": "committed"}));
    let largest = "x".repeat(16 << 10);
    ann.put(json!((1000..1020).map(|number| (name(number), &largest)).collect::<BTreeMap<_, _>>()));

    let mut page = ann.get(&format!("/v1/folders/{DAY}?limit=400"));
    ann.put(json!({name(500): null}));
    let mut names = Vec::new();
    loop {
        let rows = page["rows"].as_array().unwrap();
        assert!(rows.len() <= 400);
        names.extend(rows.iter().map(|row| row["key"].as_str().unwrap().to_owned()));
        let Some(after) = page["next"].as_str() else { break };
        page = ann.get(&format!("/v1/folders/{DAY}?limit=400&after={after}&height={}", page["height"]));
    }
    assert_eq!(names, (0..1020).map(name).collect::<Vec<_>>());
}

#[test]
fn a_listing_goes_on_though_its_pages_outlast_64_blocks() {
    let federation = Federation::start("--peers 2 --shards 2");
    let ann = &federation.peers[0];
    ann.put(json!({"dock/d/a": "1", "dock/d/b": "2"}));
    let height = ann.get("/v1/folders/dock/d/?limit=1")["height"].as_u64().unwrap();
    while ann.put(json!({"dock/d/b": null}))["height"].as_u64().unwrap() <= height + 70 {}
    let (status, page) = ann.ask(&format!("GET /v1/folders/dock/d/?after=dock/d/a&height={height}"), &[], "");
    assert_eq!(status, 200, "the listing cannot go on: {page}");
    assert_eq!(page["rows"][0]["value"], "2");
}

#[test]
fn a_repeated_request_takes_effect_once_even_through_another_peer() {
    let federation = Federation::start("--brokers 2");
    let [ann, _, anns_other, _] = &federation.peers[..] else { panic!() };
    let book = |peer: &Peer, value| {
        let body = json!({"any_of": [[SLOT], [format!("{DAY}0900")]], "value": value});
        peer.ask("POST /v1/bookings", &[("idempotency-key", "order 7")], &body.to_string())
    };
    let (_, first) = book(ann, "load L1");
    has(&first, json!({"result": "booked", "choice": 0, "repeat": false}));
    for peer in [ann, anns_other] {
        let same = json!({"result": "booked", "choice": 0, "repeat": true, "height": first["height"], "root": first["root"]});
        has(&book(peer, "load L1").1, same);
    }
    assert_eq!(book(ann, "load L2").0, 409);
    assert_eq!(ann.get(&format!("/v1/folders/{DAY}"))["rows"].as_array().unwrap().len(), 1);
}

/// Each event's id, name and data, leaving out those that only mark progress.
fn events(
    peer: &Peer,
    path: &str,
    headers: &[(&str, &str)],
) -> impl Iterator<Item = (String, String, Value)> + use<> {
    let response = peer.send(&format!("GET /v1/watch/{path}"), headers, "");
    assert_eq!(response.headers()["content-type"], "text/event-stream");
    let mut lines = BufReader::new(response.into_body().into_reader()).lines().map(Result::unwrap);
    let event = move || {
        let lines: Vec<_> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
        let field = |name| lines.iter().find_map(|line| line.strip_prefix(name)).unwrap_or("").to_owned();
        (field("id: "), field("event: "), serde_json::from_str(&field("data: ")).unwrap_or_default())
    };
    std::iter::repeat_with(event)
        .filter(|(.., data): &(_, _, Value)| !data.is_null() && data["rows"] != json!([]))
}

#[test]
fn a_watch_resumes_without_a_gap_and_says_when_a_booking_is_displaced() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    let mut watch = events(ann, DAY, &[]);
    ann.book(SLOT, "load L1");
    let (id, name, changes) = watch.next().unwrap();
    assert_eq!(name, "changes");
    has(&changes["rows"][0], json!({"key": SLOT, "value": "load L1", "writer": "b0"}));
    drop(watch);

    let overwritten = bob.put(json!({SLOT: "load L2"}));
    for path in [DAY, SLOT] {
        let mut watch = events(ann, path, &[("last-event-id", &id)]);
        let (_, name, displaced) = watch.next().unwrap();
        assert_eq!(name, "displaced");
        has(&displaced["was"], json!({"key": SLOT, "value": "load L1", "writer": "b0"}));
        has(
            &displaced["now"],
            json!({"value": "load L2", "writer": "b1", "written_at": overwritten["height"]}),
        );
        assert_eq!(watch.next().unwrap().2["rows"], json!([displaced["now"]]));
    }
}

#[test]
fn a_history_that_a_rival_has_filled_comes_a_megabyte_at_a_time() {
    let federation = Federation::start("");
    let (rival, reader, rubbish) =
        (&federation.peers[0], &federation.peers[1], "x".repeat(proofs::Value::BYTES_MAX));
    // Twelve at once share a block, so that all of them fit in the blocks of one page.
    for _ in 0..8 {
        std::thread::scope(|scope| {
            for _ in 0..12 {
                scope.spawn(|| rival.put(json!({ "dock/a/0800": rubbish })));
            }
        });
    }
    let (mut after, mut counts) = (json!(0), Vec::new());
    while !after.is_null() {
        let page = reader.get(&format!("/v1/history/dock/a/0800?after={after}"));
        counts.push(page["writes"].as_array().unwrap().len());
        after = page["next"].clone();
    }
    assert_eq!(counts.iter().sum::<usize>(), 8 * 12);
    assert!(counts.iter().all(|count| *count < 64 + 12), "{counts:?}");
}
