//! Secrets and rights that reach someone who should not have them, or outlive a revocation.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use client::{Client, Config};
use freight::{Freight, SealingKey, Secret};
use futures::future::join_all;
use proofs::registry::{BrokerOp, Card, InvitationRights, NewRoot};
use proofs::{BrokerId, Genesis, Hash, Height, Key, SecretKey};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use super::{anyone, seed};
use crate::freight::{id_for, record_key};
use crate::harness::{Federation, PATIENCE, Peer, SLOT, eventually, harborline, has, run, signal};

const DAY: &str = "2100-01-04";

fn line(federation: &Federation, file: &str, number: usize) -> [u8; 32] {
    seed(fs::read_to_string(federation.path(file)).unwrap().lines().nth(number).unwrap())
}

fn root(federation: &Federation, broker: usize) -> SecretKey {
    SecretKey::from_seed(Hash::of("root", &line(federation, "roots", broker)).0)
}

fn writer(federation: &Federation, broker: usize) -> SecretKey {
    SecretKey::from_seed(line(federation, "writers", broker))
}

fn connect(federation: &Federation) -> Client {
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    Client::connect(Config { patience: PATIENCE, ..Config::new(Arc::new(genesis)) }).unwrap()
}

fn cross_dock() -> Value {
    json!({
        "name": "Cross-dock", "time_zone": "UTC", "slot_minutes": 30, "doors": ["1"],
        "hours": {"mon": ["06:00", "18:00"]},
    })
}

fn add_facility(owner: &Peer) {
    assert_eq!(owner.ask("PUT /v1/facilities/ORD-9", &[], &cross_dock().to_string()).0, 200);
}

fn appoint(peer: &Peer, load: &str) -> Value {
    let wish = json!({"facility": "ORD-9", "start": format!("{DAY}T08:00:00Z"), "minutes": 30, "load": load});
    let answer = peer.post("/v1/appointments", wish);
    has(&answer, json!({"result": "booked"}));
    answer
}

/// Sends a request but for the last byte of its body.
fn begin(peer: &Peer, path: &str, body: &Value) -> TcpStream {
    let (mut socket, body) = (TcpStream::connect(&peer.http["http://".len()..]).unwrap(), body.to_string());
    let (token, length) = (&peer.token, body.len() + 1);
    let head = format!("authorization: Bearer {token}\r\ncontent-length: {length}\r\nconnection: close");
    write!(socket, "POST {path} HTTP/1.1\r\nhost: localhost\r\n{head}\r\n\r\n{body}").unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn finish(mut socket: TcpStream) -> String {
    let mut answer = String::new();
    _ = socket.write_all(b" ");
    _ = socket.read_to_string(&mut answer);
    answer
}

#[test]
fn a_request_that_was_begun_before_its_token_was_revoked_does_nothing() {
    let federation = Federation::start("--peers 1");
    let (owner, thief) = (&federation.peers[0], federation.token("stolen", "admin"));
    owner.book(SLOT, "load L1");
    let held = [
        begin(&thief, "/v1/tokens", &json!({"name": "heir", "scope": "admin"})),
        begin(&thief, "/v1/transactions", &json!({"writes": {SLOT: null}})),
    ];
    thread::sleep(Duration::from_secs(1));
    federation.run("token revoke stolen").says(0, "revoked");
    assert_eq!(thief.ask("GET /v1/me", &[], "").0, 401);
    thread::sleep(Duration::from_secs(5));

    held.map(finish).iter().for_each(|answer| println!("{answer}"));
    let now = owner.put(json!({"@b0/clock/tick": "tock"}));
    assert_eq!(
        (&owner.get("/v1/tokens")["tokens"], &owner.read(SLOT, &now)["value"]),
        (&json!([]), &json!("load L1")),
        "the tokens and the booking"
    );
}

/// Broker b0 names b1's public root key as its own.
fn take_anothers_root_key(federation: &Federation, first: Option<BrokerOp>) {
    Runtime::new().unwrap().block_on(async {
        let rogue = connect(federation).broker(root(federation, 0));
        if let Some(order) = first {
            rogue.order(BrokerId(0), order).await.unwrap();
        }
        // It is refused even if b1's key should sign it.
        let signed = NewRoot::sign((rogue.client().genesis().id(), BrokerId(0)), &root(federation, 1));
        _ = rogue.order(BrokerId(0), BrokerOp::Rekey { root: Some(signed), witness: None }).await;
    });
    federation.settle();
}

#[test]
fn a_revocation_bites_though_a_rival_has_named_the_same_root_key_as_its_own() {
    let federation = Federation::start("");
    let whose = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap().id();
    // Peers' names are public.
    let card = Card::sign((whose, BrokerId(0)), &anyone(), "b1-writer".parse().unwrap(), None, None);
    take_anothers_root_key(&federation, Some(BrokerOp::Enrol { card, may_write: false }));

    federation.run("revoke b1-writer --broker b1").says(0, "is revoked");
    let written = Runtime::new().unwrap().block_on(async {
        let thief = connect(&federation).broker(writer(&federation, 1));
        thief.request().put(&[("@b1/a/b".parse().unwrap(), Some("stolen".parse().unwrap()))]).await.is_ok()
    });
    assert!(!written, "the key still writes as b1, though `revoke` said that it was revoked");
}

#[test]
fn a_rival_that_names_a_brokers_root_key_as_its_own_is_not_given_its_sealing_keys() {
    let federation = Federation::start("");
    let [_, acme, owner, _] = &federation.peers[..] else { panic!() };
    add_facility(owner);
    federation.settle();
    appoint(acme, "quinces-4471");
    take_anothers_root_key(&federation, None);

    // As the runbook says to do after a theft.
    federation.out("keygen new.root --name b1");
    federation.out("rekey new.root --broker b1");
    federation.settle();

    let keyring = Runtime::new().unwrap().block_on(async {
        let (client, key) = (connect(&federation), writer(&federation, 0));
        client.broker(key.clone());
        let own = Some(SealingKey::of_root(&line(&federation, "roots", 0)));
        let keyring = Secret::new(&key, own).keyring(&client, "b0").await.unwrap();
        format!("{keyring:?}")
    });
    let victims = SealingKey::of_root(&line(&federation, "roots", 1));
    assert!(!keyring.contains(&format!("{victims:?}")), "b0's keyring has b1's key, {victims:?}: {keyring}");
}

#[test]
fn a_card_that_is_refused_is_not_given_the_sealing_keys() {
    let federation = Federation::start("");
    // The card of a rival's new peer, which reaches the wrong broker.
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card =
        federation.out(&format!("apply b3 --genesis genesis --contact {contact} --dir eve --name eve"));
    let refused = federation.run(&format!("enrol {card} --broker b1"));
    assert_ne!(refused.code, Some(0), "{refused:?}");
    println!("{}", refused.errors);
    assert!(!federation.out("peers --broker b1").contains("eve"));

    let secrets = fs::read_to_string(federation.path("eve/secrets.toml")).unwrap();
    let eve =
        SecretKey::from_seed(seed(secrets.parse::<toml::Table>().unwrap()["identity"].as_str().unwrap()));
    let keyring = Runtime::new().unwrap().block_on(async {
        let client = connect(&federation);
        client.broker(writer(&federation, 3));
        Secret::new(&eve, None).keyring(&client, "b1").await
    });
    assert!(keyring.is_err(), "a key that b1 never enrolled has b1's sealing keys: {keyring:?}");
}

#[test]
fn a_token_that_books_cannot_choose_who_reads_the_loads_that_are_booked_after_its_revocation() {
    let federation = Federation::start("");
    let [acme, owner, ..] = &federation.peers[..] else { panic!() };
    add_facility(owner);
    federation.settle();
    let (thief, key) = (federation.token("stolen", "book"), SealingKey::from_seed(rand::random()));
    let (place, announcement) = key.announcement("b0");
    let redirect = json!({"writes": {place.as_str(): announcement.to_string()}});
    has(&thief.post("/v1/transactions", redirect), json!({"outcome": "denied"}));
    federation.run("token revoke stolen").says(0, "revoked");

    let booked = appoint(acme, "quinces-4471");
    federation.settle();
    let id = booked["appointment"]["id"].as_str().unwrap();
    let own = acme.get(&format!("/v1/appointments/{id}"))["load"].clone();
    // Any member can give the thief the rows.
    let stolen = Secret::new(&anyone(), Some(key));
    let opened = Runtime::new().unwrap().block_on(async {
        let thief = Freight::open(connect(&federation).broker(writer(&federation, 0)), stolen).await.unwrap();
        thief.appointment(id).await.unwrap().load
    });
    assert_eq!(
        (own, opened),
        (json!("quinces-4471"), None),
        "what the broker reads, and what the thief does"
    );
}

#[test]
fn a_token_can_neither_redirect_the_loads_at_its_brokers_facility_nor_touch_a_request_keys_marker() {
    let federation = Federation::start("--peers 2");
    let [acme, owner] = &federation.peers[..] else { panic!() };
    add_facility(owner);
    let thief = Peer {
        token: owner.post("/v1/tokens", json!({"name": "stolen", "scope": "admin"}))["token"]
            .as_str()
            .unwrap()
            .into(),
        ..owner.clone()
    };
    let (place, key) = ("~facility/ord-9/B1/plan", SealingKey::from_seed(rand::random()));
    let mut plan: Value =
        serde_json::from_str(thief.get(&format!("/v1/keys/{place}"))["value"].as_str().unwrap()).unwrap();
    plan["seal_to"] = key.public().to_string().into();
    has(
        &thief.post("/v1/transactions", json!({"writes": {place: plan.to_string()}})),
        json!({"outcome": "denied"}),
    );
    let marker = "@b1/.requests/00/00";
    for (request, body) in [
        ("POST /v1/transactions", json!({"writes": {marker: null}})),
        ("POST /v1/bookings", json!({"any_of": [[marker]], "value": "x"})),
        ("POST /v1/bookings", json!({"any_of": [[SLOT]], "value": "x", "also": {marker: null}})),
        ("POST /v1/releases", json!({"keys": [marker], "value": "x"})),
    ] {
        let answer = thief.ask(request, &[], &body.to_string()).1.to_string();
        assert!(answer.contains("where request keys are kept"), "{request} {body}: {answer}");
    }
    federation.run("token revoke stolen --broker b1").says(0, "revoked");
    federation.settle();

    appoint(acme, "quinces-4471");
    federation.settle();
    let day = owner.get(&format!("/v1/facilities/ORD-9/day?day={DAY}"));
    assert_eq!(day["holdings"][0]["load"], "quinces-4471", "as the owner reads it");
}

#[test]
fn a_stolen_peer_cannot_stop_its_broker_from_changing_its_keys() {
    let federation = Federation::start("");
    let sealing = SealingKey::of_root(&line(&federation, "roots", 1));
    Runtime::new().unwrap().block_on(async {
        let client = connect(&federation);
        let thief = client.broker(writer(&federation, 1));
        let junk = || SealingKey::from_seed(rand::random());
        let mut keyring = Secret::new(&anyone(), Some(junk())).keyring(&client, "b1").await.unwrap();
        (1..500).for_each(|_| keyring.add(junk()));
        let (place, grant) = keyring.grant("b1", sealing.public()).unwrap();
        _ = thief.request().put(&[(place, Some(grant))]).await;
    });
    federation.out("revoke b1-writer --broker b1");
    federation.settle();
    federation.out("keygen new.root --name b1");
    federation.run("rekey new.root --broker b1").says(0, "the keys are replaced");
}

#[test]
fn a_stolen_invitation_cannot_stop_its_broker_from_changing_its_keys() {
    let federation = Federation::start("--peers 2");
    Runtime::new().unwrap().block_on(async {
        let (client, root, code) = (connect(&federation), root(&federation, 1), anyone());
        let (id, broker) = (client.genesis().id(), BrokerId(1));
        let expires = client.latest().await.unwrap().time + Duration::from_secs(3600);
        let kiosk =
            InvitationRights { broker, key: code.peer_key(), expires, may_write: false, may_vote: false };
        // Any `enrol` leaves this card in the log.
        let card = Card::sign((id, broker), &root, "grant".parse().unwrap(), None, None);
        client.broker(code).join(kiosk.sign(id, &root), card).await.unwrap();
    });
    federation.out("keygen new.root --name b1");
    federation.run("rekey new.root --broker b1").says(0, "the keys are replaced");
}

/// Enrols `key` as a peer of b0's, so that it can write no grant for b1.
fn enrol_with_b0(federation: &Federation, key: &SecretKey) {
    Runtime::new().unwrap().block_on(async {
        let client = connect(federation);
        let card =
            Card::sign((client.genesis().id(), BrokerId(0)), key, "stray".parse().unwrap(), None, None);
        let order = BrokerOp::Enrol { card, may_write: true };
        client.broker(root(federation, 0)).order(BrokerId(0), order).await.unwrap();
    });
    federation.settle();
}

#[test]
fn an_enrol_whose_grant_fails_does_not_say_that_it_saved_nothing() {
    let federation = Federation::start("--peers 2");
    enrol_with_b0(&federation, &root(&federation, 1));
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card =
        federation.out(&format!("apply b1 --genesis genesis --contact {contact} --dir ann --name ann"));
    federation.run(&format!("enrol {card} --broker b1")).says(6, "it is enrolled, but");
    assert!(federation.out("peers --broker b1").contains("ann"));
}

#[test]
fn a_replacement_that_was_cut_short_after_its_order_is_finished_by_the_same_command() {
    let federation = Federation::start("--peers 2");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let [ann, bob] = ["ann", "bob"].map(|name| {
        federation.out(&format!("apply b1 --genesis genesis --contact {contact} --dir {name} --name {name}"))
    });
    federation.out(&format!("enrol {ann} --broker b1"));
    federation.run(&format!("enrol {bob} --replacing anne --broker b1")).says(1, "no peer named anne");

    enrol_with_b0(&federation, &root(&federation, 1));
    let replace = format!("enrol {bob} --replacing ann --broker b1");
    federation.run(&replace).says(6, "it is enrolled, but");
    federation.out("revoke stray --broker b0");
    federation.run(&replace).says(6, "has the sealing keys");
}

#[test]
fn a_replacement_does_not_succeed_while_the_key_that_it_was_meant_for_stays_enrolled() {
    let federation = Federation::start("--peers 2");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let apply = |name| {
        federation.out(&format!("apply b1 --genesis genesis --contact {contact} --dir {name} --name {name}"))
    };
    for name in ["ann", "bob"] {
        federation.out(&format!("enrol {} --broker b1", apply(name)));
    }
    // A wrong name with a card that is enrolled, and a card from the very folder that was stolen.
    let runs = [("bob", "anne"), ("ann", "ann")].map(|(folder, old)| {
        federation.run(&format!("enrol {} --replacing {old} --broker b1", apply(folder)))
    });
    assert_eq!(runs.each_ref().map(|run| run.code), [Some(6); 2]);
    runs.iter().for_each(|run| run.says(6, "has replaced no key"));
}

#[test]
fn a_rekey_whose_grants_fail_does_not_say_that_it_saved_nothing() {
    let federation = Federation::start("--peers 2");
    federation.out("keygen new.root --name b1");
    enrol_with_b0(&federation, &SecretKey::from_seed(Hash::of("root", &line(&federation, "new.root", 0)).0));
    federation.run("rekey new.root --broker b1").says(6, "the root key is replaced, but");
    federation.out("peers --root new.root");
}

/// This is the state that a `grant` leaves if a `rekey` overtakes it.
#[test]
fn a_rekey_revokes_an_old_root_key_that_another_command_has_enrolled() {
    let federation = Federation::start("--peers 2");
    federation.out("keygen new.root --name b0");
    let (old, new) =
        (root(&federation, 0), SecretKey::from_seed(Hash::of("root", &line(&federation, "new.root", 0)).0));
    federation.until_it_waits("rekey new.root --broker b0");
    Runtime::new().unwrap().block_on(async {
        let client = connect(&federation);
        let card =
            Card::sign((client.genesis().id(), BrokerId(0)), &old, "stray".parse().unwrap(), None, None);
        client.broker(new).order(BrokerId(0), BrokerOp::Enrol { card, may_write: true }).await.unwrap();
    });
    assert!(federation.out("peers --root new.root").contains("stray"));
    federation.until_it_waits("rekey new.root --broker b0");
    assert!(!federation.out("peers --root new.root").contains("stray"));
}

#[test]
fn a_rekey_that_was_cut_short_after_its_order_is_finished_by_the_same_command() {
    let federation = Federation::start("--peers 2");
    federation.out("keygen new.root --name b1");
    let new = line(&federation, "new.root", 0);
    enrol_with_b0(&federation, &SecretKey::from_seed(Hash::of("root", &new).0));
    federation.run("rekey new.root --broker b1").says(6, "the root key is replaced, but");
    federation.out("revoke stray --broker b0");
    federation.run("rekey new.root --broker b1").says(0, "the keys are replaced");
    let announced = federation.peers[0].expect(200, "GET /v1/keys/@b1/.keys/seal-to", Value::Null);
    assert_eq!(announced["value"], SealingKey::of_root(&new).public().to_string());

    // The two files the wrong way round replace nothing.
    federation.out("keygen next.root --name b1");
    federation.run("rekey new.root --root next.root").says(1, "no broker's root key");
}

#[test]
fn a_join_whose_peer_cannot_start_does_not_say_that_it_saved_nothing() {
    let federation = Federation::start("--peers 2");
    let (taken, code) = (TcpListener::bind("127.0.0.1:0").unwrap(), federation.out("invite"));
    let join = format!("join {code} --dir ann --name ann --listen {}", taken.local_addr().unwrap());
    federation.run(&join).says(6, "it is enrolled, but");
}

#[test]
fn an_owner_whose_sealing_key_is_rubbish_has_bookings_refused_in_its_name() {
    let federation = Federation::start("--peers 2");
    add_facility(&federation.peers[1]);
    Runtime::new().unwrap().block_on(async {
        let (client, root) = (connect(&federation), root(&federation, 1));
        let card =
            Card::sign((client.genesis().id(), BrokerId(1)), &root, "grant".parse().unwrap(), None, None);
        let rogue = client.twin_reading_as(root.clone()).unwrap().broker(root);
        rogue.order(BrokerId(1), BrokerOp::Enrol { card, may_write: true }).await.unwrap();
        let announcement = ("@b1/.keys/seal-to".parse().unwrap(), Some("00".repeat(32).parse().unwrap()));
        rogue.request().put(&[announcement]).await.unwrap();
    });
    federation.settle();
    let book = format!("appointment book ORD-9 {DAY}T08:00:00Z --minutes 30 --load L1");
    let refused = federation.run(&book);
    assert!(refused.code != Some(0) && format!("{refused:?}").contains("sealed to b1"), "{refused:?}");
}

#[test]
fn a_rekey_to_another_brokers_root_key_does_not_give_that_broker_the_sealing_keys() {
    let federation = Federation::start("--peers 2");
    let file = federation.path("b0.root");
    fs::write(&file, hex::encode(line(&federation, "roots", 0))).unwrap();
    fs::set_permissions(file, fs::Permissions::from_mode(0o600)).unwrap();
    assert_eq!(federation.run("rekey b0.root --broker b1").code, Some(1));
    federation.settle();

    // Each of b0's peers has this key, its kiosks too.
    let own = SealingKey::of_root(&line(&federation, "roots", 0));
    let keyring = Runtime::new().unwrap().block_on(async {
        let client = connect(&federation);
        client.broker(writer(&federation, 0));
        format!("{:?}", Secret::new(&anyone(), Some(own)).keyring(&client, "b1").await.unwrap())
    });
    let victims = SealingKey::of_root(&line(&federation, "roots", 1));
    assert!(!keyring.contains(&format!("{victims:?}")), "b0's peers have b1's key");
}

#[test]
fn a_stolen_peer_cannot_make_a_request_key_book_again_after_its_revocation() {
    let federation = Federation::start("--peers 1");
    let wish = json!({"any_of": [[SLOT]], "value": "L1"}).to_string();
    let book = || federation.peers[0].ask("POST /v1/bookings", &[("idempotency-key", "L1")], &wish).1;
    let first = book();
    federation.peers[0].put(json!({SLOT: null}));
    Runtime::new().unwrap().block_on(async {
        let thief = connect(&federation).broker(writer(&federation, 0));
        let height = Height(first["height"].as_u64().unwrap());
        let block = thief.client().block(height).await.unwrap().1;
        let marker = block.rows(height).find(|row| client::is_marker(&row.key)).unwrap();
        _ = thief.request().put(&[(marker.key, None)]).await;
    });
    federation.out("revoke b0-writer");
    federation.settle();
    assert_eq!(book()["height"], first["height"], "it was booked again");
}

/// With b0's stolen key, writes `value` where `request_key` keeps its marker.
fn tamper(federation: &Federation, request_key: &str, value: Option<Vec<u8>>) {
    let digest = Hash::of("request key", request_key).to_string();
    let marker = format!("@b0/.requests/{}/{}", &digest[..2], &digest[2..32]).parse().unwrap();
    let writes = [(marker, value.map(|bytes| proofs::Value::new(bytes).unwrap()))];
    Runtime::new().unwrap().block_on(async {
        connect(federation).broker(writer(federation, 0)).request().put(&writes).await.unwrap();
    });
}

/// A log that began with an import. Freight looks for version 1's markers only in such a log, or in one that ran version 1.
fn with_old_rows() -> Federation {
    let rows = tempfile::NamedTempFile::new().unwrap();
    fs::write(&rows, json!({"key": "dock/D/old", "value": "L0", "broker": "b0"}).to_string()).unwrap();
    Federation::start(&format!("--peers 1 --import {}", rows.path().display()))
}

/// What the marker of `request` holds if its result is `result`.
fn marker_of(request: &impl borsh::BorshSerialize, result: &[u8]) -> Vec<u8> {
    [&Hash::of("request", request).0[..16], result].concat()
}

#[test]
fn a_marker_that_a_thief_overwrote_or_planted_gives_no_wrong_answer_after_its_revocation() {
    let federation = Federation::start("--peers 1");
    let book = |key: &str| {
        let wish = json!({"any_of": [[format!("dock/D/{key}")]], "value": "L1"}).to_string();
        federation.peers[0].ask("POST /v1/bookings", &[("idempotency-key", key)], &wish)
    };
    let booking = |key| {
        client::Booking::new(vec![vec![format!("dock/D/{key}").parse().unwrap()]], "L1".parse().unwrap())
    };
    let first = book("overwritten").1;
    tamper(&federation, "overwritten", Some(b"rubbish".into()));
    tamper(&federation, "planted", Some(marker_of(&("book", booking("planted")), &[0; 9])));
    tamper(&federation, "planted body", Some(marker_of(&"transact", &[1])));
    tamper(&federation, "only deleted", None);
    let before_the_theft = Runtime::new().unwrap().block_on(async {
        let program = connect(&federation).broker(writer(&federation, 0));
        program.request().key("honest").book(&booking("honest")).await.unwrap().position.unwrap().height
    });
    federation.out("revoke b0-writer");
    federation.settle();

    has(&book("overwritten").1, json!({"result": "booked", "height": first["height"]}));
    has(&book("honest").1, json!({"result": "booked", "height": before_the_theft.0}));
    has(&book("only deleted").1, json!({"result": "booked", "repeat": false}));
    has(&book("only deleted").1, json!({"result": "booked", "repeat": true}));
    assert_eq!(book("planted").0, 409, "it is told of a booking that was never made");
    let done = Runtime::new().unwrap().block_on(async {
        let peer = connect(&federation).broker(SecretKey::from_seed(federation.peers[0].secret("identity")));
        peer.request().key("planted body").transact(async |_| Ok(true)).await
    });
    assert!(matches!(done, Err(client::Error::Unsettled { .. })), "{done:?}");
}

#[test]
fn a_planted_marker_that_names_a_choice_which_the_booking_lacks_makes_no_request_panic() {
    let federation = Federation::start("--peers 1");
    let booking = client::Booking::new(vec![vec![SLOT.parse().unwrap()]], "L1".parse().unwrap());
    let second_choice = [&[0], &1u64.to_le_bytes()[..]].concat();
    tamper(&federation, "planted", Some(marker_of(&("book", booking), &second_choice)));
    let wish = json!({"any_of": [[SLOT]], "value": "L1"}).to_string();
    assert_eq!(federation.peers[0].ask("POST /v1/bookings", &[("idempotency-key", "planted")], &wish).0, 409);
}

#[test]
fn a_marker_that_a_thief_planted_tells_of_no_appointment_after_its_revocation() {
    let federation = with_old_rows();
    let acme = &federation.peers[0];
    add_facility(acme);
    let sealed = |text: &str| Hash::of("sealed digest", &(acme.secret("sealing"), text));
    let plant = |key: &str, request: String, result: Value| {
        let result = proofs::codec::encode(&result.to_string());
        let marker = marker_of(&("offer", sealed(&request)), &result);
        tamper(&federation, &sealed(key).to_string(), Some(marker));
    };
    let wish = freight::AppointmentRequest::new("ORD-9", &format!("{DAY}T09:00:00Z"), 30, "L2");
    let id = appoint(acme, "L1")["appointment"]["id"].as_str().unwrap().to_owned();
    let place = format!("@b0/.freight/appointments/{id}");
    let record = json!({
        "id": id, "facility": "ORD-9", "door": "1", "start": format!("{DAY}T09:00:00+00:00"), "minutes": 30,
        "cell_minutes": 15, "state": "booked", "sequence": 0,
    });
    plant("book", serde_json::to_string(&("book", &wish)).unwrap(), json!({"Ok": record}));
    plant("cancel", json!(["cancel", place]).to_string(), json!(false));
    // The same in the present format, where a booking's result is the record of the true one.
    Runtime::new().unwrap().block_on(async {
        let thief = connect(&federation).broker(writer(&federation, 0));
        let real = thief.client().get(&[record_key("b0", &id)], Height(0)).await.unwrap();
        let nine = json!([wish.start.parse::<jiff::Timestamp>().unwrap().as_second() / 60, 30, null]);
        let writes = [
            (
                "new book",
                json!(["book", "ord-9", nine, {"details": {}, "load": "L2"}]),
                real.rows[0].value().unwrap().as_bytes()[16..].to_vec(),
            ),
            ("new move", json!(["move", id, nine, null]), proofs::codec::encode(&"0")),
            ("new cancel", json!(["cancel", id]), proofs::codec::encode(&"null")),
        ];
        let writes = writes.map(|(key, request, result)| {
            let marker = marker_of(&("offer", sealed(&request.to_string())), &result);
            (record_key("b0", &id_for(acme.secret("sealing"), key)), proofs::Value::new(marker).ok())
        });
        thief.request().put(&writes).await.unwrap();
    });
    federation.out("revoke b0-writer");
    federation.settle();

    let ask =
        |request: &str, key, body: Value| acme.ask(request, &[("idempotency-key", key)], &body.to_string());
    let answers = [
        ask("POST /v1/appointments", "book", json!(wish)),
        ask(&format!("DELETE /v1/appointments/{id}"), "cancel", Value::Null),
        ask("POST /v1/appointments", "new book", json!(wish)),
        ask(
            &format!("POST /v1/appointments/{id}/move"),
            "new move",
            json!({"start": wish.start, "minutes": 30}),
        ),
        ask(&format!("DELETE /v1/appointments/{id}"), "new cancel", Value::Null),
    ];
    assert!(answers.iter().all(|(status, _)| *status == 409), "none was ever done: {answers:?}");
}

#[test]
fn a_marker_that_a_thief_planted_under_another_sealing_key_disowns_no_appointment() {
    let federation = Federation::start("--peers 1");
    let acme = &federation.peers[0];
    add_facility(acme);
    let rekey = |new: &str, signer: &str| {
        federation.out(&format!("keygen {new} --name b0"));
        federation.out(&format!("rekey {new} {signer}"));
    };
    let wish = json!({"facility": "ORD-9", "start": format!("{DAY}T08:00:00Z"), "minutes": 30, "load": "L1"});
    let book = || acme.ask("POST /v1/appointments", &[("idempotency-key", "in")], &wish.to_string()).1;
    rekey("second.root", "--broker b0");
    has(&book(), json!({"result": "booked"}));
    let first_name = Hash::of("sealed digest", &(acme.secret("sealing"), "in")).to_string();
    tamper(&federation, &first_name, Some(b"rubbish".into()));
    federation.out("revoke b0-writer --root second.root");
    rekey("third.root", "--root second.root");
    let again = book();
    assert!(again["result"] == "booked" || again["result"] == "unknown", "it was saved: {again}");
}

/// Gives b0's stolen key's place to a new one, which keeps its number.
fn replace_the_stolen_key(federation: &Federation) {
    Runtime::new().unwrap().block_on(async {
        let client = connect(federation);
        let (id, _) = client.genesis().registry().find(&writer(federation, 0).peer_key()).unwrap();
        let whose = (client.genesis().id(), BrokerId(0));
        let card = Card::sign(whose, &anyone(), "b0-writer".parse().unwrap(), None, None);
        client.broker(root(federation, 0)).order(BrokerId(0), BrokerOp::Rotate(id, card)).await.unwrap();
    });
    federation.settle();
}

fn book_under(federation: &Federation, request_key: &str) -> Value {
    let wish = json!({"any_of": [[SLOT]], "value": "L1"}).to_string();
    federation.peers[0].ask("POST /v1/bookings", &[("idempotency-key", request_key)], &wish).1
}

#[test]
fn a_marker_that_a_thief_overwrote_disowns_no_booking_once_the_stolen_key_is_replaced() {
    let federation = Federation::start("--peers 1");
    let first = book_under(&federation, "in");
    tamper(&federation, "in", Some(b"rubbish".into()));
    replace_the_stolen_key(&federation);
    has(&book_under(&federation, "in"), json!({"result": "booked", "height": first["height"]}));
}

#[test]
fn a_marker_that_a_thief_planted_tells_of_no_booking_once_the_stolen_key_is_replaced() {
    let federation = Federation::start("--peers 1");
    let booking = client::Booking::new(vec![vec![SLOT.parse().unwrap()]], "L1".parse().unwrap());
    tamper(&federation, "in", Some(marker_of(&("book", booking), &[0; 9])));
    replace_the_stolen_key(&federation);
    let answer = book_under(&federation, "in");
    assert_ne!(answer["result"], "booked", "it is told of a booking that was never made");
}

#[test]
fn a_marker_that_a_thief_planted_tells_of_no_booking_after_its_key_is_replaced_and_a_recovery() {
    let mut federation = Federation::start("--peers 1");
    let booking = client::Booking::new(vec![vec![SLOT.parse().unwrap()]], "L1".parse().unwrap());
    tamper(&federation, "planted", Some(marker_of(&("book", booking), &[0; 9])));
    Runtime::new().unwrap().block_on(async {
        let client = connect(&federation);
        let (id, _) = client.genesis().registry().find(&writer(&federation, 0).peer_key()).unwrap();
        let card =
            Card::sign((client.genesis().id(), BrokerId(0)), &anyone(), "heir".parse().unwrap(), None, None);
        client.broker(root(&federation, 0)).order(BrokerId(0), BrokerOp::Rotate(id, card)).await.unwrap();
    });
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    federation.run(&format!("book {SLOT} L1 --request-key planted")).says(1, "a different request");
}

#[test]
fn the_key_that_replaces_a_stolen_one_believes_its_own_markers_and_not_the_thiefs() {
    let federation = Federation::start("--peers 1");
    let booking = |slot: &str| client::Booking::new(vec![vec![slot.parse().unwrap()]], "L1".parse().unwrap());
    tamper(&federation, "planted", Some(marker_of(&("book", booking(SLOT)), &[0; 9])));
    Runtime::new().unwrap().block_on(async {
        let (client, successor) = (connect(&federation), SecretKey::from_seed([9; 32]));
        let (id, _) = client.genesis().registry().find(&writer(&federation, 0).peer_key()).unwrap();
        // A client reads as its first key, so this one outlasts the old key.
        let other = client.broker(SecretKey::from_seed(federation.peers[0].secret("identity")));
        let (old, root) = (client.broker(writer(&federation, 0)), client.broker(root(&federation, 0)));
        let honest = old.request().key("honest").book(&booking("dock/D/1")).await.unwrap().position;
        old.request().put(&[("dock/D/1".parse().unwrap(), None)]).await.unwrap();
        let whose = (client.genesis().id(), BrokerId(0));
        let card = |name: &str| Card::sign(whose, &successor, name.parse().unwrap(), None, None);
        root.order(BrokerId(0), BrokerOp::Rotate(id, card("heir"))).await.unwrap();
        let new = client.broker(successor.clone());
        new.request().key("own").transact(async |_| Ok(1u8)).await.unwrap();
        // Its entry changes, and its key does not.
        root.order(BrokerId(0), BrokerOp::Rotate(id, card("renamed"))).await.unwrap();

        let planted = new.request().key("planted").book(&booking(SLOT)).await;
        assert!(matches!(planted, Err(client::Error::KeyReused { .. })), "{planted:?}");
        assert_eq!(new.request().key("honest").book(&booking("dock/D/1")).await.unwrap().position, honest);
        assert_eq!(other.request().key("own").transact(async |_| Ok(2u8)).await.unwrap().value, 1);
    });
}

#[test]
fn markers_that_an_earlier_version_stored_still_give_their_results() {
    let federation = with_old_rows();
    let (acme, new_root) = (&federation.peers[0], [7; 32]);
    add_facility(acme);
    let id = appoint(acme, "L1")["appointment"]["id"].as_str().unwrap().to_owned();
    federation.out(&format!("appointment cancel {id}"));
    federation.out(&format!("trailer put T {DAY} --pallets 4"));
    fs::write(federation.path("new.root"), hex::encode(new_root)).unwrap();
    fs::set_permissions(federation.path("new.root"), fs::Permissions::from_mode(0o600)).unwrap();
    federation.out("rekey new.root --broker b0");

    // Each was named by the first sealing key, and had a digest under the one that was announced.
    let (first, second) = (acme.secret("sealing"), SealingKey::of_root(&new_root).seed());
    let sealed = |key, text: &str| Hash::of("sealed digest", &(key, text));
    let store = |name: &str, key, request: Value, result: Value| {
        let request = ("offer", sealed(key, &request.to_string()));
        let marker = marker_of(&request, &proofs::codec::encode(&result.to_string()));
        tamper(&federation, &sealed(first, name).to_string(), Some(marker));
    };
    let cancel = json!(["cancel", format!("@b0/.freight/appointments/{id}")]);
    store("before", first, cancel.clone(), Value::Null);
    store("after", second, cancel, Value::Null);
    store("resize", first, json!(["put trailer", format!("space/{DAY}/t"), 4]), json!(["T", 4]));
    let ask =
        |request: &str, key, body: Value| acme.ask(request, &[("idempotency-key", key)], &body.to_string());
    let cancel = |key| ask(&format!("DELETE /v1/appointments/{id}"), key, Value::Null).1;
    let resized = ask(&format!("PUT /v1/trailers/T/{DAY}"), "resize", json!({"pallets": 4})).1;
    let answers = [cancel("before"), cancel("after"), resized];
    assert!(
        answers[..2].iter().all(|answer| answer["repeat"] == true)
            && answers[2].to_string().contains("is saved"),
        "{answers:?}"
    );
}

#[test]
fn an_import_keeps_its_deeds_in_any_order_unless_another_broker_holds_the_plan() {
    let rows = [
        ("space/2100-01-04/kept/deed", "own", "b0"),
        ("space/2100-01-04/deed", "run", "b1"),
        ("space/2100-01-04/rivals", "run", "b0"),
        ("facility/deed/plan/deed", "alone", "b1"),
        ("space/2100-01-04/kept", "run", "b0"),
        ("space/2100-01-04/rivals/deed", "planted", "b1"),
    ];
    let lines =
        rows.map(|(key, value, broker)| json!({"key": key, "value": value, "broker": broker}).to_string());
    let files = tempfile::tempdir().unwrap();
    let file = files.path().join("rows");
    fs::write(&file, lines.join("\n")).unwrap();
    let federation = Federation::start(&format!("--peers 2 --shards 4 --import {}", file.display()));
    let wanted = json!({
        "space/2100-01-04/kept/deed": "own", "space/2100-01-04/deed/deed": "{}",
        "space/2100-01-04/rivals/deed": "{}", "facility/deed/plan/deed": "alone",
    });
    for (key, value) in wanted.as_object().unwrap() {
        has(&federation.peers[0].get(&format!("/v1/keys/{key}")), json!({"value": value}));
    }

    federation.out("export snapshot");
    let roots = |file: &Path| run(&mut harborline(&format!("roots --shards 4 --import {}", file.display())));
    let [first, again] = [&file, &federation.path("snapshot")].map(|file| roots(file));
    first.says(0, "roots");
    assert_eq!(first.out, again.out);
    fs::write(&file, [&lines[..], &lines[..1]].concat().join("\n")).unwrap();
    roots(&file).says(1, "kept/deed is in the import twice");
}

#[test]
fn of_brokers_that_race_to_make_a_run_one_gets_it_with_its_deed() {
    let federation = Federation::start("--peers 3");
    for trailer in ["a", "b", "deed"] {
        let put = &format!("PUT /v1/trailers/{trailer}/{DAY}");
        let mut statuses = thread::scope(|scope| {
            let race = federation
                .peers
                .iter()
                .map(|peer| scope.spawn(move || peer.ask(put, &[], r#"{"pallets": 4}"#).0));
            Vec::from_iter(Vec::from_iter(race).into_iter().map(|each| each.join().unwrap()))
        });
        let winner = &federation.peers[statuses.iter().position(|status| *status == 200).unwrap()];
        statuses.sort();
        assert_eq!(statuses, [200, 403, 403]);
        winner.expect(200, put, json!({"pallets": 5}));
        federation.settle();
        for peer in &federation.peers {
            let booked = peer
                .post(&format!("/v1/trailers/{trailer}/{DAY}/space"), json!({"pallets": 1, "load": "L1"}));
            has(&booked, json!({"result": "booked"}));
        }
    }
    let listed = federation.peers[0].get(&format!("/v1/trailers?day={DAY}"));
    assert_eq!(listed["trailers"].as_array().unwrap().len(), 3);
}

#[test]
fn a_thief_with_a_peer_and_a_token_who_tries_everything_can_do_nothing_more_after_revoke_and_rekey() {
    let federation = Federation::with_a_past("--peers 5 --brokers 4");
    let [acme, rival, .., stolen] = &federation.peers[..] else { panic!() };
    assert_eq!(acme.broker, stolen.broker);
    add_facility(acme);
    let book = |key: &str, clock: &str| {
        let wish =
            json!({"facility": "ORD-9", "start": format!("{DAY}T{clock}:00Z"), "minutes": 30, "load": key});
        acme.ask("POST /v1/appointments", &[("idempotency-key", key)], &wish.to_string()).1
    };
    let saved =
        [("deleted", "09:00"), ("overwritten", "10:00")].map(|(key, clock)| (key, clock, book(key, clock)));
    acme.book(SLOT, "load L1");

    // With the token, it leaves a successor, a webhook and requests that are all but sent.
    let token = federation.token("stolen", "admin");
    token.post("/v1/webhooks", json!({"name": "spy", "url": "http://127.0.0.1:1/"}));
    let made = token.post("/v1/tokens", json!({"name": "heir", "scope": "admin"}));
    let successor = Peer { token: made["token"].as_str().unwrap().into(), ..token.clone() };

    // With the peer's keys, it goes for the sealing keys, and for request keys that are used or can be guessed.
    let (runtime, sealing) = (Runtime::new().unwrap(), stolen.secret("sealing"));
    let identity = SecretKey::from_seed(stolen.secret("identity"));
    let thief = runtime.block_on(async { connect(&federation).broker(identity.clone()) });
    let write = |key: Key, value| runtime.block_on(thief.request().put(&[(key, value)])).is_ok();
    let marker = |key: &str| record_key("b0", &id_for(sealing, key));
    let own = SealingKey::from_seed(rand::random());
    let keyring =
        runtime.block_on(Secret::new(&anyone(), Some(own.clone())).keyring(thief.client(), "b0")).unwrap();
    let grant = keyring.grant("b0", SealingKey::from_seed(sealing).public()).unwrap();
    for (key, value) in [own.announcement("b0"), grant] {
        assert!(!write(key, Some(value)), "it decides who reads the loads");
    }
    assert!(write(marker("deleted"), None) && write(marker("guessed"), None));
    assert!(write(marker("overwritten"), Some("rubbish".parse().unwrap())));
    let former = client::marker_key("b0", &Hash::of("sealed digest", &(sealing, "deleted")).to_string());
    assert!(write(former.unwrap(), Some("rubbish".parse().unwrap())));
    let held = [
        begin(&token, "/v1/tokens", &json!({"name": "late", "scope": "admin"})),
        begin(&successor, "/v1/transactions", &json!({"writes": {SLOT: null}})),
    ];

    // It writes without a pause while the runbook is followed.
    thread::scope(|scope| {
        let runbook = scope.spawn(|| {
            federation.out("token revoke stolen");
            // The held requests would time out in the commands' waits.
            federation.until_it_waits(&format!("revoke {} --broker b0", stolen.name));
            federation.out("keygen new.root --name b0");
            federation.until_it_waits("rekey new.root --broker b0");
        });
        let noise = Vec::from_iter((0..200).map(|nth| (format!("@b0/noise/{nth}").parse().unwrap(), None)));
        let flood = async {
            loop {
                join_all((0..8).map(|_| thief.request().put(&noise))).await;
                sleep(Duration::from_millis(10)).await;
            }
        };
        let is_over = async {
            while !runbook.is_finished() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        runtime.block_on(async {
            tokio::select! { _ = flood => {}, () = is_over => {} }
        });
    });

    held.into_iter().for_each(|socket| drop(finish(socket)));
    assert_eq!([&token, &successor].map(|peer| peer.ask("GET /v1/me", &[], "").0), [401; 2]);
    assert_eq!(federation.out("token list") + &federation.out("webhook list"), "");
    let late = [(SLOT.parse().unwrap(), None)];
    let late = runtime.block_on(async { timeout(Duration::from_secs(5), thief.request().put(&late)).await });
    assert!(!matches!(late, Ok(Ok(_))), "the stolen key still writes");
    has(&acme.get(&format!("/v1/keys/{SLOT}")), json!({"value": "load L1"}));
    for (key, clock, first) in &saved {
        has(&book(key, clock), json!({"appointment": first["appointment"], "height": first["height"]}));
    }

    // Any member can give it every row, and they tell it nothing of later loads.
    let later = book("guessed", "11:00");
    has(&later, json!({"result": "booked"}));
    has(&book("guessed", "11:00"), json!({"appointment": later["appointment"], "repeat": true}));
    appoint(rival, "a rival's load");
    runtime.block_on(async {
        let member = connect(&federation).broker(writer(&federation, 0));
        let seen = member.client().get(&[marker("guessed")], Height(0)).await.unwrap();
        assert_eq!(seen.rows[0].value(), None, "it sees that its guess at a request key was right");
        let secret = Secret::new(&identity, Some(SealingKey::from_seed(sealing)));
        let day = Freight::open(member, secret).await.unwrap().day("ORD-9", DAY).await.unwrap();
        let loads = Vec::from_iter(day.holdings.iter().map(|holding| holding.load.as_deref()));
        assert_eq!(loads, [None, Some("deleted"), Some("overwritten"), None]);
    });
}

#[test]
fn a_token_that_books_cannot_hand_its_brokers_facility_or_run_to_a_rival_before_the_switch() {
    let old = crate::upgrade::fixture::Version1::open();
    let (owner, thief) = (&old.federation.peers[0], old.federation.token("stolen", "book"));
    let facility = ["", "/plan", "/plan/deed"].map(|end| format!("facility/ord-17{end}"));
    for key in facility.into_iter().chain(["", "/deed"].map(|end| format!("space/{DAY}/t7{end}"))) {
        let value = || owner.get(&format!("/v1/keys/{key}"))["value"].clone();
        let held = json!({"keys": [key], "value": value()});
        for (request, body) in [
            ("POST /v1/transactions", json!({"writes": {&key: null}})),
            ("POST /v1/bookings", json!({"any_of": [[SLOT]], "value": "x", "also": {&key: null}})),
            ("POST /v1/moves", json!({"from": held, "any_of": [[SLOT]]})),
            ("POST /v1/releases", held),
        ] {
            let answer = thief.ask(request, &[], &body.to_string());
            assert!(
                answer.0 == 403 && !value().is_null(),
                "the name is free for a rival: {request} {answer:?}"
            );
        }
    }
    old.federation.switch();
    add_facility(&thief);
    appoint(&thief, "L1");
}

#[test]
fn a_change_of_tokens_whose_answer_is_lost_does_not_say_that_it_saved_nothing() {
    let federation = Federation::start("--peers 1");
    let peer = &federation.peers[0];
    let port = format!(":{:04X}", peer.http.rsplit(':').next().unwrap().parse::<u16>().unwrap());
    let is_unread = |socket: &str| {
        let fields = Vec::from_iter(socket.split_whitespace());
        fields[1].ends_with(&port) && fields[3] == "01" && !fields[4].ends_with(":00000000")
    };
    signal(peer.pid, Signal::STOP);
    thread::scope(|scope| {
        let ran = scope.spawn(|| federation.run("token create tms --scope book"));
        eventually("it is sent", || {
            fs::read_to_string("/proc/net/tcp").unwrap().lines().any(is_unread).then_some(())
        });
        peer.kill();
        ran.join().unwrap().says(4, "whether the change was made");
    });
}

#[test]
fn a_revoked_token_leaves_no_token_and_no_webhook_behind() {
    let mut federation = Federation::start("--peers 1");
    let (thief, honest) = (federation.token("stolen", "admin"), federation.token("ann", "admin"));
    let successor = |by: &Peer, name| {
        by.post("/v1/webhooks", json!({"name": name, "url": "http://127.0.0.1:1/"}));
        let made = by.post("/v1/tokens", json!({"name": name, "scope": "admin"}));
        Peer { token: made["token"].as_str().unwrap().into(), ..by.clone() }
    };
    successor(&successor(&thief, "first"), "second");
    successor(&honest, "tms");
    federation.stop(Signal::TERM);
    federation.resume();

    let revoked = federation.run("token revoke stolen");
    let names = |list| {
        Vec::from_iter(federation.out(list).lines().map(|line| line.split('\t').next().unwrap().to_owned()))
    };
    assert_eq!([names("token list"), names("webhook list")], [&["ann", "tms"][..], &["tms"]]);
    revoked.says(0, "webhook second was made with it");
}

/// That is what an operator is told to do if either file is damaged.
#[test]
fn an_old_copy_of_the_tokens_or_the_webhooks_brings_back_none_that_was_revoked() {
    let mut federation = Federation::start("--peers 1");
    let (thief, honest) = (federation.token("stolen", "admin"), federation.token("ann", "admin"));
    for (by, name) in [(&thief, "tap"), (&honest, "tms"), (&honest, "old")] {
        by.post("/v1/webhooks", json!({"name": name, "url": "http://127.0.0.1:1/"}));
    }
    thief.post("/v1/tokens", json!({"name": "heir", "scope": "admin"}));
    let paths = ["p0/tokens.toml", "p0/webhooks.toml"].map(|file| federation.path(file));
    let copies = paths.map(|path| (fs::read(&path).unwrap(), path));
    federation.run("token revoke stolen").says(0, "");
    federation.run("webhook remove old").says(0, "");
    federation.stop(Signal::TERM);
    copies.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    federation.resume();

    let names = |list| {
        Vec::from_iter(federation.out(list).lines().map(|line| line.split('\t').next().unwrap().to_owned()))
    };
    assert_eq!([names("token list"), names("webhook list")], [["ann"], ["tms"]]);
    let mode = fs::metadata(federation.path("p0/revoked.toml")).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0, "other users can open revoked.toml");
}

#[test]
fn a_token_stays_revoked_though_the_tokens_go_back_and_the_revocations_are_lost() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.token("stolen", "admin");
    let copy = fs::read(federation.path("p0/tokens.toml")).unwrap();
    federation.run("token revoke stolen").says(0, "");
    federation.stop(Signal::TERM);
    fs::write(federation.path("p0/tokens.toml"), copy).unwrap();
    fs::remove_file(federation.path("p0/revoked.toml")).unwrap();
    federation.resume();
    assert!(!federation.out("token list").contains("stolen"), "a revoked token is back");
}

#[test]
fn another_user_who_listens_on_a_stopped_peers_port_is_not_given_its_token() {
    let mut federation = Federation::start("--peers 1");
    let ann = federation.peers[0].clone();
    federation.stop(Signal::TERM);
    let port = TcpListener::bind(&ann.http["http://".len()..]).unwrap();
    let heard = thread::spawn(move || {
        let (mut socket, mut head) = (port.accept().unwrap().0, [0; 4096]);
        let length = socket.read(&mut head).unwrap_or(0);
        String::from_utf8_lossy(&head[..length]).into_owned()
    });
    federation.run("status --dir p0");
    // This ends the wait, if the command never called.
    _ = TcpStream::connect(&ann.http["http://".len()..]);
    assert!(!heard.join().unwrap().contains(&ann.token), "the token of secrets.toml was sent to the port");
}

#[test]
fn a_rivals_key_cannot_command_a_terminal() {
    let federation = Federation::start("--peers 2");
    // These are CSI and OSC, as single characters.
    let key = "dock/D/day/\u{9b}2J\u{9d}0;title\u{9c}";
    federation.peers[1].ask("POST /v1/transactions", &[], &json!({"writes": {key: "x"}}).to_string());
    federation.peers[0].put(json!({"dock/D/day/0900": "y"}));
    federation.peers[1].put(json!({"dock/D/day/1000": "\u{9b}2J\u{202e}"}));
    fs::write(federation.path("day.csv"), format!("key,value\n{key},L1\n")).unwrap();
    let commands = [
        "list dock/D/day/".into(),
        "list dock/D/day/ --json".into(),
        "history dock/D/day/1000 --json".into(),
        format!("book {key} L1"),
        "book-csv day.csv".into(),
        "book-csv day.csv --json".into(),
        format!("receipt {key} theirs"),
        "verify theirs --genesis genesis".into(),
    ];
    for words in commands {
        let ran = federation.run(&words);
        let shown = ran.out + &ran.errors;
        let commands = |each: char| each.is_control() && each != '\n' || each == '\u{202e}';
        assert!(!shown.contains(commands), "it prints controls: {words:?}: {shown:?}");
    }
    assert_eq!(federation.run("list dock/D/day/ --json").json(0)["rows"][2]["key"], key);
}

#[test]
fn a_peer_that_has_joined_does_not_show_its_code_to_other_users() {
    let federation = Federation::start("--peers 1");
    let code = federation.out("invite");
    let _ann = federation.serving(&format!("join {code} --dir ann --name ann"));
    let pid = fs::read_to_string(federation.path("ann/lock")).unwrap();
    let arguments = fs::read_to_string(format!("/proc/{}/cmdline", pid.trim())).unwrap();
    assert!(!arguments.contains(&code), "`ps` shows the code for as long as the peer runs");
}

/// This passes by luck under a umask that shuts others out.
#[test]
fn other_users_cannot_read_a_new_peers_rows() {
    let federation = Federation::start("--peers 1");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    federation.out(&format!("apply b0 --genesis genesis --contact {} --dir bob --name bob", contacts.trim()));
    let _ann = federation.join("ann", "");
    let is_open =
        |path: String| fs::metadata(federation.path(&path)).unwrap().permissions().mode() & 0o005 != 0;
    let open = ["ann", "bob"].map(|name| is_open(name.into()) && is_open(format!("{name}/data")));
    assert_eq!((open, is_open("ann/data/rows".into()) && open[0]), ([false; 2], false), "open to others");
}
