//! Who can read a load, and who cannot.

use std::fs;
use std::path::Path;
use std::time::Duration;

use client::Client;
use freight::{AppointmentRequest, Freight, MoveRequest, SealingKey, Secret, SpaceRequest};
use proofs::codec::encode;
use proofs::row::Row;
use proofs::transaction::{Offer, Write};
use proofs::{Hash, SecretKey};
use protocol::Message;
use serde_json::{Value, json};

use super::{DAY, at, columns, id_for, plan, record_key, wish, with};
use crate::harness::{Federation, eventually, has};

const LOAD: &str = "quinces-4471";
const DRIVER: &str = "Zebulon Thackeray";
/// Written in the clear, to show that each search would find a load that was.
const CONTROL: &str = "plums-9034";

fn files(path: &Path) -> Vec<u8> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files(&entry.path())).collect(),
        Err(_) => fs::read(path).unwrap_or_default(),
    }
}

#[track_caller]
fn assert_keeps_the_secret(place: &str, bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    assert!(text.contains(CONTROL) && text.contains("facility/ord-9/"), "the search of {place} is blind");
    // Loads make natural request keys, and a rival could test guesses against a plain digest of one.
    let guessable = Hash::of("request key", LOAD).to_string();
    for secret in [LOAD, DRIVER, &hex::encode(LOAD), &guessable[2..32]] {
        assert!(!text.contains(secret), "{secret} is in {place}");
    }
}

#[test]
fn no_rivals_disk_or_traffic_has_a_loads_text() {
    let mut federation = Federation::start("");
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/ORD-9", plan(&["1", "2"]));
    owner.expect(200, &format!("PUT /v1/trailers/T7/{DAY}"), json!({"pallets": 26}));
    let details = json!({"driver": DRIVER});
    let request = with(wish("ORD-9", "08:00", 60, LOAD), json!({"details": details}));
    has(
        &acme.ask("POST /v1/appointments", &[("idempotency-key", LOAD)], &request.to_string()).1,
        json!({"result": "booked"}),
    );

    // Links are encrypted, so the traffic is taken from inside a client: all that it sends, and every block.
    let (sent, blocks) = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, sent) = federation.tapped_client(Duration::ZERO);
        let ((broker, freight), details) =
            (federation.program(&client, 1).await, details.as_object().cloned());
        let request = AppointmentRequest {
            details: details.clone(),
            ..AppointmentRequest::new("ORD-9", &at("10:00"), 60, LOAD)
        };
        let id = freight.book(&request, Some(&format!("{LOAD} again"))).await.unwrap().value.id;
        let to = MoveRequest {
            start: at("11:00"),
            door: None,
            minutes: None,
            replaces: None,
            give_up_approval: false,
        };
        assert_eq!(freight.move_to(&id, &to, Some(DRIVER)).await.unwrap().value.load.unwrap(), LOAD);
        freight
            .book_space("T7", DAY, &SpaceRequest { pallets: 4, load: LOAD.into(), details }, None)
            .await
            .unwrap();
        let control = [("dock/control/1".parse().unwrap(), Some(CONTROL.parse().unwrap()))];
        let last = broker.request().put(&control).await.unwrap().position.unwrap().height;
        let mut blocks = Vec::new();
        for height in proofs::Height(1).through(last) {
            blocks.extend(encode(&client.block(height).await.unwrap().1));
        }
        (sent.lock().iter().flat_map(|(_, message)| encode(message)).collect::<Vec<_>>(), blocks)
    });
    assert_keeps_the_secret("what the broker sent", &sent);
    assert_keeps_the_secret("the blocks", &blocks);

    federation.settle();
    for (peer, load, details) in
        [(0, json!(LOAD), &details), (1, json!(LOAD), &details), (2, Value::Null, &Value::Null)]
    {
        let (peer, seen) = (&federation.peers[peer], json!(["b1", load, details]));
        let holdings = &peer.get(&format!("/v1/facilities/ORD-9/day?day={DAY}"))["holdings"];
        assert_eq!(columns(holdings, &["holder", "load", "details"]), json!([seen, seen]));
        let bookings = &peer.get(&format!("/v1/trailers/T7/{DAY}"))["bookings"];
        assert_eq!(columns(bookings, &["holder", "load", "details"]), json!([seen]));
    }
    // Keepers store rows once they are folded.
    for rival in &federation.peers[2..] {
        let is_stored = || String::from_utf8_lossy(&files(&rival.data)).contains(CONTROL).then_some(());
        eventually("the rival has stored the last write", is_stored);
    }
    assert!(federation.stop(rustix::process::Signal::TERM).success());
    for rival in &federation.peers[2..] {
        assert_keeps_the_secret(&rival.name, &files(rival.data.parent().unwrap()));
    }
}

#[test]
fn a_broker_with_only_its_root_key_reads_its_loads_again_and_shuts_a_thief_out() {
    let federation = Federation::start("--peers 5 --epoch-blocks 10000");
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/ORD-9", plan(&["1"]));
    let id = acme.appoint(wish("ORD-9", "08:00", 60, LOAD));
    let opens = |dir: &str| {
        has(
            &federation.run(&format!("appointment show {id} --json --dir {dir}")).json(0),
            json!({"load": LOAD}),
        )
    };
    let apply = |name: &str, root: &str| {
        let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
        let contact = contacts.lines().next().unwrap();
        let card = federation
            .out(&format!("apply b1 --genesis genesis --contact {contact} --dir {name} --name {name}"));
        federation.out(&format!("enrol {card} {root}"));
        federation.run(&format!("enrol {card} {root}")).says(0, "is enrolled already");
        federation.serving(&format!("peer --dir {name} --progress"))
    };

    // The broker's only peer is stolen, disk and all.
    let [identity, sealing] = ["identity", "sealing"].map(|name| acme.secret(name));
    acme.kill();
    fs::remove_dir_all(federation.path("p1")).unwrap();
    federation.out("revoke p1 --broker b1");
    let _invited = federation.join("kiosk", "--broker b1 --kiosk");
    federation.out("grant kiosk --broker b1");
    opens("kiosk");
    let _enrolled = apply("ann", "--broker b1");
    opens("ann");

    // A new root key still opens what was sealed before it, and old peers what is sealed after.
    federation.out("keygen new.root --name b1");
    federation.out("rekey new.root --broker b1");
    let _invited = federation.join("bob", "--root new.root");
    federation.out("grant bob --root new.root");
    opens("bob");
    let _enrolled = apply("cat", "--root new.root");
    opens("cat");
    let booked = federation
        .run(&format!("appointment book ORD-9 {} --minutes 30 --load L2 --dir bob --json", at("12:00")));
    let later = booked.json(0)["appointment"]["id"].as_str().unwrap().to_owned();
    federation.run(&format!("appointment show {later} --dir kiosk")).says(0, "L2");
    federation.run(&format!("appointment cancel {later} --dir kiosk")).says(5, "may not write");
    assert!(!federation.out("peers --root new.root").contains("grant"));

    // The thief is given every row by a rival, and opens only what was sealed before the keys were replaced.
    let bolt = &federation.peers[2];
    federation
        .out("facility put OWN --time-zone America/Chicago --doors 1 --hours mon=06:00-18:00 --dir ann");
    bolt.appoint(wish("OWN", "08:00", 30, "L3"));
    let loads = |board: &Value| columns(&board["holdings"], &["load"]);
    let own_day =
        || Some(loads(&federation.run(&format!("facility day OWN {DAY} --json --dir ann")).json(0)));
    eventually("the owner reads it", || own_day().filter(|loads| *loads == json!([["L3"]])));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(federation.client_config()).unwrap();
        let stolen = Secret::new(&SecretKey::from_seed(identity), Some(SealingKey::from_seed(sealing)));
        let thief = Freight::open(federation.program(&client, 1).await.0, stolen).await.unwrap();
        assert_eq!(thief.appointment(&id).await.unwrap().load.unwrap(), LOAD);
        assert_eq!(thief.appointment(&later).await.unwrap().load, None);
        assert_eq!(loads(&json!(thief.day("OWN", DAY).await.unwrap())), json!([[null]]));
    });
}

/// Whether `marker` has the digest, under `sealing`, of a request for an hour at F with this load.
fn is_marker_of(marker: &Row, sealing: [u8; 32], clock: &str, load: &str) -> bool {
    let minute = at(clock).parse::<jiff::Timestamp>().unwrap().as_second() / 60;
    let request = json!(["book", "f", [minute, 60, null], {"details": {}, "load": load}]).to_string();
    let digest = Hash::of("request", &("offer", Hash::of("sealed digest", &(sealing, request))));
    marker.value.as_ref().unwrap().as_bytes().starts_with(&digest.0[..16])
}

/// What b1's stolen key `sealing` opens of the load in `offer`. That opens only under its own key and beside a claim, so b1
/// commits the offer's record and its take.
async fn opened_by_a_thief(broker: &client::Broker, sealing: [u8; 32], offer: &Offer) -> Option<String> {
    let Write { key, value, .. } = offer.writes(0).find(|write| client::is_marker(&write.key)).unwrap();
    let take = &offer.claims.as_ref().unwrap().takes[0];
    let body = async |tx: client::Tx| {
        tx.put(key.clone(), value.clone().unwrap());
        tx.claim(fixtures::claims::taking([take.clone()]));
        Ok(())
    };
    broker.transact(body).await.unwrap();
    let stolen = Secret::new(&SecretKey::from_seed(rand::random()), Some(SealingKey::from_seed(sealing)));
    let thief = Freight::open(broker.clone(), stolen).await.unwrap();
    thief.appointment(&hex::encode(take.tag.0)).await.unwrap().load
}

/// Books under the request key L4471 after `rekey`, and returns what a thief then has: the old sealing key, and the marker.
fn after_a_theft() -> ([u8; 32], Row) {
    let federation = Federation::start("--peers 5 --brokers 4 --epoch-blocks 10000");
    let (acme, owner, stolen) = (&federation.peers[0], &federation.peers[1], &federation.peers[4]);
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let sealing = stolen.secret("sealing");
    let book = |key, clock, load| {
        acme.ask(
            "POST /v1/appointments",
            &[("idempotency-key", key)],
            &wish("F", clock, 60, load).to_string(),
        )
    };
    federation.settle();
    let before = book("before", "12:00", "L1").1;
    assert_eq!(before["appointment"]["id"], id_for(sealing, "before"), "a thief's guesses are blind");
    for words in ["revoke p4 --broker b0", "keygen new.root --name b0", "rekey new.root --broker b0"] {
        federation.out(words);
    }
    let booked = book("L4471", "08:00", "L4471").1;
    has(&booked, json!({"result": "booked"}));

    // Any member can give the thief the block, and so the keys that it wrote.
    let written = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(federation.client_config()).unwrap();
        federation.program(&client, 2).await;
        let earlier =
            client.get(&[record_key("b0", &id_for(sealing, "before"))], proofs::Height(0)).await.unwrap();
        assert!(
            is_marker_of(earlier.rows[0].row().unwrap(), sealing, "12:00", "L1"),
            "a thief's guesses are blind"
        );
        let height = proofs::Height(booked["height"].as_u64().unwrap());
        Vec::from_iter(client.block(height).await.unwrap().1.rows(height))
    });
    let marker = written.iter().find(|row| row.key.as_str().contains("/.requests/")).unwrap();

    // Request keys hold on both sides of the change.
    has(&book("before", "12:00", "L1").1, json!({"appointment": before["appointment"]}));
    has(&book("L4471", "08:00", "L4471").1, json!({"appointment": booked["appointment"]}));
    for key in ["before", "L4471"] {
        assert!(book(key, "14:00", "L2").1.to_string().contains("was used for a different request"));
    }
    (sealing, marker.clone())
}

#[test]
fn a_thief_cannot_test_guesses_at_a_request_key_that_is_used_after_rekey() {
    let (sealing, marker) = after_a_theft();
    let is_the_key = |key: &String| marker.key == record_key("b0", &id_for(sealing, key));
    assert_eq!(
        (0..10_000).map(|number| format!("L{number}")).find(is_the_key),
        None,
        "the thief found the request key"
    );
}

#[test]
fn a_thief_cannot_test_guesses_at_a_load_that_is_booked_after_rekey() {
    let (sealing, marker) = after_a_theft();
    // The request's other fields are public, so this works even if the request key is random, as the console's is.
    let is_the_load = |load: &String| is_marker_of(&marker, sealing, "08:00", load);
    assert_eq!(
        (0..10_000).map(|number| format!("L{number}")).find(is_the_load),
        None,
        "the thief found the load"
    );
}

/// A federation with a facility, whose broker b1 is about to change its keys, and the sealing key that a thief has.
fn before_a_rekey() -> (Federation, [u8; 32]) {
    before_a_rekey_in(Federation::start(""))
}

fn before_a_rekey_in(federation: Federation) -> (Federation, [u8; 32]) {
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    federation.out("keygen new.root --name b1");
    let sealing = federation.peers[1].secret("sealing");
    (federation, sealing)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keeper_that_helps_a_thief_cannot_test_guesses_at_a_request_key_that_is_used_after_rekey() {
    let (federation, sealing) = before_a_rekey_in(Federation::with_a_past(""));
    let (client, sent) = federation.tapped_client(Duration::ZERO);
    let (_, running) = federation.program(&client, 1).await;
    let is_guessed = async |freight: &Freight, clock, load: &str| {
        freight.book(&AppointmentRequest::new("F", &at(clock), 60, load), Some(load)).await.unwrap();
        let name = Hash::of("sealed digest", &(sealing, load)).to_string();
        let guesses = [client::marker_key("b1", &name).unwrap(), record_key("b1", &id_for(sealing, load))];
        let sent = Vec::from_iter(sent.lock().iter().flat_map(|(_, message)| encode(message)));
        guesses.map(|guess| String::from_utf8_lossy(&sent).contains(guess.name()))
    };
    assert_eq!(is_guessed(&running, "06:00", "L1").await, [true; 2], "the search is blind");
    federation.out("rekey new.root --broker b1");
    let (_, started) = federation.program(&client, 1).await;
    for (freight, clock, load) in [(&running, "08:00", "L4471"), (&started, "10:00", "L4472")] {
        assert_eq!(
            is_guessed(freight, clock, load).await,
            [false; 2],
            "a keeper is asked for the old key's marker"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the thief opened the load")]
async fn a_booking_that_rekey_overtakes_is_not_sealed_to_the_old_key() {
    let (federation, sealing) = before_a_rekey();
    let (client, withheld) = federation.client_that_withholds_transactions();
    let (broker, freight) = federation.program(&client, 1).await;
    let request =
        AppointmentRequest { door: Some("A".into()), ..AppointmentRequest::new("F", &at("08:00"), 60, LOAD) };
    let booking = tokio::spawn(async move { freight.book(&request, Some("in")).await });
    let offer =
        eventually("it is sent", || withheld.lock().iter().flatten().find(|it| it.claims.is_some()).cloned());
    federation.until_it_waits("rekey new.root --broker b1");
    *withheld.lock() = None;
    booking.await.unwrap().unwrap();
    let opened = opened_by_a_thief(&broker, sealing, &offer).await;
    assert_eq!(opened, None, "the thief opened the load");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_booking_that_begins_after_rekey_sends_nothing_under_the_old_key_though_its_client_lags() {
    let (federation, sealing) = before_a_rekey();
    (0..2).for_each(|broker| federation.allow_leases(broker));
    nothing_is_sealed_to_the_old_key(&federation, sealing, Federation::out).await;
}

/// To a machine that is frozen with its clocks, the command's wait takes no time.
#[tokio::test(flavor = "multi_thread")]
async fn by_default_a_machine_that_was_frozen_through_a_rekey_sends_nothing_under_the_old_key() {
    let (federation, sealing) = before_a_rekey();
    nothing_is_sealed_to_the_old_key(&federation, sealing, Federation::until_it_waits).await;
}

async fn nothing_is_sealed_to_the_old_key(
    federation: &Federation,
    sealing: [u8; 32],
    run: fn(&Federation, &str) -> String,
) {
    federation.peers[0].expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 1}));
    federation.peers[0].appoint(wish("F", "12:00", 60, "L0"));
    let programs =
        futures::future::join_all((0..4).map(|_| federation.program_lagging_through_rekey(1))).await;
    run(federation, "rekey new.root --broker b1");

    let door = |clock| AppointmentRequest::new("F", &at(clock), 60, LOAD);
    let (doors, pallet) = (
        ["08:00", "10:00", "12:00"].map(door),
        SpaceRequest { pallets: 1, load: LOAD.into(), details: None },
    );
    let (keyed, unkeyed, taken, space) = tokio::join!(
        Box::pin(programs[0].0.book(&doors[0], Some("in"))),
        Box::pin(programs[1].0.book(&doors[1], None)),
        Box::pin(programs[2].0.book(&doors[2], Some("noon"))),
        Box::pin(programs[3].0.book_space("T", DAY, &pallet, Some("space"))),
    );
    assert!(matches!(taken, Err(freight::Error::Taken(_))) && space.is_ok(), "{taken:?}, {space:?}");

    let client = Client::connect(federation.client_config()).unwrap();
    let (broker, _) = federation.program(&client, 1).await;
    let read = client.get(&["@b1/.keys/seal-to".parse().unwrap()], proofs::Height(0)).await.unwrap();
    let announced = read.rows[0].row().unwrap().position.height;
    let first_sent = programs.iter().map(|(_, sent)| {
        let sent = sent.lock();
        let transactions = sent.iter().flat_map(|(_, message)| match message {
            Message::Submit { transactions, .. } => &transactions[..],
            _ => &[],
        });
        transactions.map(|each| each.transaction.offer()).find(|offer| offer.names().count() > 0).unwrap()
    });
    let first_sent = Vec::from_iter(first_sent);
    let are_old = Vec::from_iter(first_sent.iter().map(|offer| offer.read_height < announced));
    assert_eq!(are_old, [false; 4], "a load or its digest was sent under the old key");

    for (offer, saved) in first_sent.iter().zip([keyed, unkeyed]) {
        saved.unwrap();
        assert_eq!(opened_by_a_thief(&broker, sealing, offer).await, None);
    }
}

#[test]
fn cards_that_are_enrolled_at_once_are_all_granted_and_the_root_key_is_left_no_peer() {
    let federation = &Federation::start("--peers 2");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let apply = format!("apply b1 --genesis genesis --contact {}", contacts.lines().next().unwrap());
    let cards =
        ["ann", "bob", "cat"].map(|name| federation.out(&format!("{apply} --dir {name} --name {name}")));
    std::thread::scope(|scope| {
        for card in &cards {
            scope.spawn(move || federation.out(&format!("enrol {card} --broker b1")));
        }
    });
    federation.settle();
    assert_eq!(federation.out("list @b1/.keys/grants/ --json").matches(r#""key":"#).count(), 3);
    assert!(!federation.out("peers --broker b1").contains("grant"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_key_books_once_through_a_program_that_missed_a_rekey_and_its_undoing() {
    let (federation, _) = before_a_rekey();
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let client = Client::connect(federation.client_config()).unwrap();
    let (_, idle) = federation.program(&client, 1).await;
    federation.out("rekey new.root --broker b1");
    let request = AppointmentRequest::new("F", &at("08:00"), 60, LOAD);
    let first = federation.program(&client, 1).await.1.book(&request, Some("in")).await.unwrap();

    let old = federation.path("old.root");
    fs::write(&old, fs::read_to_string(federation.path("roots")).unwrap().lines().nth(1).unwrap()).unwrap();
    fs::set_permissions(old, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    federation.out("rekey old.root --root new.root --force");
    client.fresh_height().await.unwrap();
    assert_eq!(idle.book(&request, Some("in")).await.unwrap().value, first.value, "it was booked again");
}

#[test]
fn a_peer_that_joins_at_its_second_invitation_has_the_sealing_key_of_that_one() {
    let (federation, _) = before_a_rekey();
    let early = federation.out("invite --broker b1");
    federation.out("rekey new.root --broker b1");
    let id = federation.peers[1].appoint(wish("F", "08:00", 30, "L1"));
    federation.run(&format!("join {early} --dir ann --name ann")).says(1, "present root key");

    let opens = |code: &str| {
        let _ann = federation.serving(&format!("join {code} --dir ann"));
        federation.run(&format!("appointment show {id} --dir ann")).says(0, "L1");
    };
    opens(&federation.out("invite --root new.root"));
    // The peer is enrolled by now, so the first command goes through too, and must not take the key back.
    opens(&early);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keeper_that_helps_a_thief_cannot_test_guesses_at_a_stop_that_is_named_after_rekey() {
    let (federation, sealing) = before_a_rekey();
    let (client, sent) = federation.tapped_client(Duration::ZERO);
    let (_, freight) = federation.program(&client, 1).await;
    let is_guessed = async |clock, load: &str| {
        let private = json!({"driver": DRIVER}).as_object().cloned();
        let stop = freight::StopRequest {
            facility: "F".into(),
            start: at(clock),
            minutes: 60,
            private,
            ..Default::default()
        };
        freight.put_stop((load, "pickup"), &stop, None).await.unwrap();
        let guess = Hash::of("name of a stop", &(sealing, load, "pickup")).to_string();
        let sent = Vec::from_iter(sent.lock().iter().flat_map(|(_, message)| encode(message)));
        let sent = String::from_utf8_lossy(&sent);
        assert!([load, "pickup", DRIVER].iter().all(|secret| !sent.contains(secret)));
        sent.contains(&guess[2..20])
    };
    assert!(is_guessed("06:00", "quinces4471").await, "the search is blind");
    federation.out("rekey new.root --broker b1");
    assert!(!is_guessed("08:00", "quinces4472").await, "a keeper is asked for the old key's row");
    assert_eq!(freight.stop(("quinces4471", "pickup")).await.unwrap().start, at("06:00"));
}
