//! Repeats of requests that release 882db9df saved, in spellings that this release reads otherwise or refuses.

use client::{Client, Evidence, Tx};
use freight::{AppointmentRequest, SealingKey};
use proofs::{Hash, Key};
use serde_json::{Value, json};

use super::frozen::{as_text, old_appointment, old_facility};
use super::{DAY, at, plan, wish, with};
use crate::harness::{Federation, has};
use crate::upgrade::fixture::Version1;

/// Has b2 book door A from `clock` with the rows and the marker that 882db9df wrote for `request`.
fn book_as_version_1(federation: &Federation, request_key: &str, request: &Value, digit: char, clock: &str) {
    let roots = std::fs::read_to_string(federation.path("roots")).unwrap();
    let root = <[u8; 32] as hex::FromHex>::from_hex(roots.lines().nth(2).unwrap()).unwrap();
    let digest = |text: &str| Hash::of("sealed digest", &(SealingKey::of_root(&root).seed(), text));
    let request: AppointmentRequest = serde_json::from_value(request.clone()).unwrap();
    let (name, form) =
        (digest(request_key).to_string(), digest(&serde_json::to_string(&("book", request)).unwrap()));
    let rows = old_appointment("b2", digit, "A", &at(clock), 2, 15);
    let rows = rows.as_object().unwrap();
    let (_, record) = rows.iter().find(|(key, _)| key.contains("/appointments/")).unwrap();
    let body = |tx: Tx| async move {
        let keys = Vec::from_iter(rows.keys().map(|key| Key::new(key).unwrap()));
        tx.rows(&keys).await?;
        for (key, value) in keys.into_iter().zip(rows.values()) {
            tx.put(key, proofs::Value::new(as_text(value)).unwrap());
        }
        Ok(vec![json!({"Ok": record}).to_string()])
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (writer, _) = federation.program(&Client::connect(federation.client_config()).unwrap(), 2).await;
        let evidence = Evidence { places: &|_| Vec::new(), is_borne_out: &|_, _| None };
        writer.request().key(&name).offer(&form, &[], &evidence, body).await.unwrap();
    });
}

#[test]
fn a_repeat_finds_what_version_1_saved_under_a_quoted_key_or_in_text_that_is_now_refused() {
    let old = Version1::open();
    let (federation, [owner, _, acme, _]) = (&old.federation, &old.federation.peers.as_chunks().0[0]);
    let rows = old_facility(plan(&["A", "B"]));
    owner.put(rows.as_object().unwrap().iter().map(|(key, value)| (key, as_text(value))).collect());
    let cases = [
        (r#""quoted""#, '1', "07:00", json!({})),
        ("range", '2', "08:00", json!({"start": format!("{DAY} 08:00-06:00")})),
        ("zone", '3', "09:00", json!({"start": format!("{}[America/Denver]", at("09:00"))})),
        ("number", '4', "10:00", json!({"details": {"seal": 1e30}})),
    ];
    let cases =
        cases.map(|(key, digit, clock, more)| (key, digit, clock, with(wish("F", clock, 30, "L"), more)));
    for (key, digit, clock, request) in &cases {
        book_as_version_1(federation, key, request, *digit, clock);
    }
    federation.switch();
    let send = |key: &str, request: &Value| {
        acme.ask("POST /v1/appointments", &[("idempotency-key", key)], &request.to_string())
    };
    let answers = cases.each_ref().map(|(key, .., request)| send(key.trim_matches('"'), request).1);
    let found = answers.each_ref().map(|answer| json!([answer["repeat"], answer["appointment"]["id"]]));
    assert_eq!(
        found,
        cases.each_ref().map(|(_, digit, ..)| json!([true, digit.to_string().repeat(20)])),
        "{answers:?}"
    );
    let start = cases[2].3["start"].as_str().unwrap();
    let command = format!("appointment book F {start} --minutes 30 --load L --request-key zone --broker b2");
    federation.run(&command).says(0, &"3".repeat(20));

    // A new request is refused, and its key is not used up.
    for (.., request) in &cases[1..] {
        assert_eq!(send("new", request).0, 422, "{request}");
    }
    has(&send("new", &wish("F", "12:00", 30, "L")).1, json!({"result": "booked", "repeat": false}));
}

#[test]
fn a_key_that_version_1_saved_with_spaces_around_it_is_found_without_them() {
    let old = Version1::open();
    let (federation, [owner, _, acme, _]) = (&old.federation, &old.federation.peers.as_chunks().0[0]);
    let (rows, request) = (old_facility(plan(&["A", "B"])), wish("F", "08:00", 30, "L"));
    owner.put(rows.as_object().unwrap().iter().map(|(key, value)| (key, as_text(value))).collect());
    book_as_version_1(federation, "L1   ", &request, '1', "08:00");
    federation.switch();
    // HTTP drops the spaces around a header, so only a library can send them.
    let as_typed = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (_, freight) = federation.program(&Client::connect(federation.client_config()).unwrap(), 2).await;
        freight.book(&serde_json::from_value(request.clone()).unwrap(), Some("L1   ")).await.unwrap()
    });
    assert_eq!((as_typed.is_repeat, as_typed.value.id), (true, "1".repeat(20)));
    let (_, bare) = acme.ask("POST /v1/appointments", &[("idempotency-key", "L1")], &request.to_string());
    has(&bare, json!({"result": "booked"}));
    assert_eq!(bare["appointment"]["id"], "1".repeat(20), "the bare key has booked a second door");
}

/// Nothing in the log tells these keys from the first ones with rare white space around them.
#[test]
fn what_version_1_booked_is_not_booked_again_under_a_key_whose_marker_is_not_found() {
    let old = Version1::open();
    old.federation.switch();
    for (key, booked) in [("rival", "appointment"), ("pallets-kept", "space")] {
        let first = &old.made["requests"][key];
        let send = |body: &Value| {
            let peer = &old.federation.peers[if key == "rival" { 2 } else { 1 }];
            let path =
                if key == "rival" { "appointments".into() } else { format!("trailers/T7/{DAY}/space") };
            peer.ask(
                &format!("POST /v1/{path}"),
                &[("idempotency-key", &format!("{key}?"))],
                &body.to_string(),
            )
            .1
        };
        let (answer, id) = (send(&first["body"]), old.answer(key)[booked]["id"].as_str().unwrap());
        assert!(answer["result"] == "unknown" && answer.to_string().contains(id), "{answer}");
        let other = send(&with(first["body"].clone(), json!({"details": {"truck": 2}})));
        assert!(other["result"] == "booked" || other["result"] == "taken", "{other}");
    }
}
