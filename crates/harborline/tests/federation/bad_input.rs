//! Bad input gets a clear error, changes nothing and crashes nothing.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use links::{Channel, Event, Links};
use proofs::codec::{self, List};
use proofs::transaction::{self, BadTransaction, Offer, Part, Transaction};
use proofs::{FederationId, Genesis, Hash, Height, PeerId, SecretKey};
use protocol::wire::{Message, Rejection, Submission};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{DAY, Federation, Peer, SLOT, harborline, has, run};

/// Every peer is still up, the log still moves, and nothing was written to the day that the bad input aimed at.
#[track_caller]
fn is_unharmed(federation: &Federation) {
    for peer in &federation.peers {
        peer.put(json!({format!("@{}/still/here", peer.broker): "yes"}));
        has(&peer.get(&format!("/v1/folders/{DAY}")), json!({"rows": []}));
    }
}

#[test]
fn the_gateway_says_what_to_change() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    let refuses = |request: &str, headers: &[(&str, &str)], body: &str, status, advice: &str| {
        let (found, answer) = ann.ask(request, headers, body);
        assert!(
            found == status && answer["error"].as_str().unwrap().contains(advice),
            "{request}: {found} {answer}"
        );
    };
    let write =
        |writes: Value| json!({"read_height": ann.height(), "reads": [], "writes": writes}).to_string();
    let many = |count, value: &str| {
        json!((0..count).map(|n| (format!("{DAY}{n}"), value)).collect::<BTreeMap<_, _>>())
    };
    let long = format!("{DAY}{}", "x".repeat(178));
    for (body, status, advice) in [
        (write(json!({SLOT: "fine", &long: "x"})), 400, "at most 200 bytes"),
        (write(json!({SLOT: "x".repeat(16_385)})), 400, "at most 16384 bytes"),
        (write(json!({"no-folder": "x"})), 400, "needs a folder and a name"),
        (write(json!({"dock/a\0": "x"})), 400, "control characters"),
        (write(json!({SLOT: 7})), 400, "a value is a string"),
        (write(json!({SLOT: {"base64": "!"}})), 400, "not base64"),
        (write(many(1025, "x")), 400, "split it"),
        (write(many(60, &"x".repeat(16_000))), 400, "split it"),
        (write(many(600, &"x".repeat(16_000))), 413, "split it"),
        (json!({"read_height": u64::MAX, "writes": {SLOT: "x"}}).to_string(), 409, "has not reached"),
        (json!({"reads": [SLOT], "writes": {SLOT: "x"}}).to_string(), 400, "read_height"),
        (json!({"write": {SLOT: "x"}}).to_string(), 400, "unknown field `write`"),
        ("{\"writes\": ".into(), 400, "line 1"),
    ] {
        refuses("POST /v1/transactions", &[], &body, status, advice);
    }
    for any_of in [json!([]), json!([[]]), json!(vec![[SLOT]; 33])] {
        refuses(
            "POST /v1/bookings",
            &[],
            &json!({"any_of": any_of, "value": "x"}).to_string(),
            400,
            "choice",
        );
    }
    refuses(&format!("GET /v1/keys/{long}"), &[], "", 400, "at most 200 bytes");
    refuses("GET /v1/keys/dock/%ff", &[], "", 400, "UTF-8");
    refuses("GET /v1/keys/dock/a?min_height=soon", &[], "", 400, "min_height");
    refuses("GET /v1/keys/dock/a?min_height=1000000", &[], "", 409, "far from height");
    refuses("GET /v1/folders/dock/ORD-17", &[], "", 400, "ends in a slash");
    refuses("GET /v1/blocks/first", &[], "", 400, "first");
    refuses("GET /v1/outcomes/7", &[], "", 400, "ticket");
    refuses("GET /v2/status", &[], "", 404, "/openapi.json");
    refuses("DELETE /v1/status", &[], "", 405, "/openapi.json");

    let (good, rivals) = (write(json!({SLOT: "x"})), format!("Bearer {}", federation.peers[1].token));
    for (header, status, advice) in [
        (("authorization", ""), 401, "Bearer TOKEN"),
        (("authorization", &rivals), 401, "Bearer TOKEN"),
        (("origin", "https://example.com"), 403, "another site"),
        (("origin", "http://127.0.0.1:1"), 403, "another site"),
        (("host", "localhost.example.com"), 403, "only to 127.0.0.1"),
    ] {
        refuses("POST /v1/transactions", &[header], &good, status, advice);
    }
    assert_eq!(ann.ask("GET /v1/status", &[("origin", &ann.http)], "").0, 200);
    is_unharmed(&federation);
}

#[test]
fn the_command_line_says_what_to_change() {
    let says = |words: &str, code, advice| run(&mut harborline(words)).says(code, advice);
    says(&format!("get dock/{}", "x".repeat(196)), 2, "at most 200 bytes");
    says("get dock", 2, "needs a folder and a name");
    says("list dock", 2, "ends in a slash");
    says(&format!("put dock/a {}", "x".repeat(16_385)), 2, "at most 16384 bytes");
    says("get dock/a --dir /nowhere", 1, "give --dir");
    says("peer --dir /nowhere", 1, "/nowhere/settings.toml");

    let scratch = tempfile::tempdir().unwrap();
    for (flags, advice) in
        [("--shards 3", "power of two"), ("--crew 9", "1 to 5"), ("--epoch-blocks 1", "2 to")]
    {
        run(harborline(&format!("dev {flags}")).current_dir(&scratch)).says(1, advice);
        assert!(!scratch.path().join(".harborline/p0").exists());
    }
}

#[test]
fn a_port_in_use_or_a_damaged_file_stops_a_start_and_spoils_nothing() {
    let mut federation = Federation::start("");
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.run("peer --dir p1").says(1, "is in use by process");
    federation.stop(Signal::TERM);
    let refuses = |advice: &str| {
        let starts = ["peer --dir p1", "dev"].map(|start| federation.run(start));
        starts.iter().for_each(|start| start.says(1, advice));
        assert!(!federation.peers.iter().any(|peer| peer.name != "p1" && Peer::is_up(peer)));
        starts
    };

    let bob = &federation.peers[1];
    for address in [&bob.setting("listen"), &bob.http["http://".len()..]] {
        let _squatter = TcpListener::bind(address).unwrap();
        refuses(&format!("{address}: the port is in use"));
    }
    for file in ["p1/settings.toml", "p1/secrets.toml", "p1/genesis"] {
        let sound = fs::read(federation.path(file)).unwrap();
        fs::write(federation.path(file), &sound[..sound.len() - 4]).unwrap();
        for start in refuses("is damaged") {
            assert!(start.errors.contains(file) && !start.errors.contains(&bob.token[..8]), "{start:?}");
        }
        fs::write(federation.path(file), sound).unwrap();
    }
    let (file, version) = (federation.path("p1/genesis"), b"harborline\0".len());
    let sound = fs::read(&file).unwrap();
    let [(_, oldest), .., (_, newest)] = proofs::version::GENESIS;
    for (other, advice) in [(oldest - 1, "use the release that"), (newest + 1, "upgrade it")] {
        fs::write(&file, [&sound[..version], &[other], &sound[version + 1..]].concat()).unwrap();
        refuses(advice);
    }
    fs::write(file, sound).unwrap();
    federation.resume();
    has(&federation.peers[1].read(SLOT, &booked), json!({"value": "load L1"}));
}

#[test]
fn junk_on_a_socket_ends_only_that_connection() {
    let federation = Federation::start("");
    let noise: Vec<u8> = (0..4096).flat_map(|number| Hash::of("junk", &number).0).collect();
    for peer in &federation.peers {
        for address in [&peer.setting("listen"), &peer.http["http://".len()..]] {
            for junk in [&noise[..], b"\x16\x03\x01\xff\xff", b"GET / HTTP/9\r\n\r\n"] {
                let mut socket = TcpStream::connect(address).unwrap();
                // The peer may hang up before it has heard it all.
                _ = socket.write_all(junk).and_then(|()| socket.shutdown(std::net::Shutdown::Write));
                _ = socket.read_to_end(&mut Vec::new());
            }
        }
    }
    is_unharmed(&federation);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_forged_or_foreign_transaction_is_turned_back() {
    let federation = Federation::start("");
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let writers = fs::read_to_string(federation.path("writers")).unwrap();
    let writer = SecretKey::from_seed(hex::FromHex::from_hex(writers.lines().next().unwrap()).unwrap());
    let known = Height(federation.peers[0].height());
    let sign = |federation: FederationId| {
        let write = transaction::Write {
            key: SLOT.parse().unwrap(),
            value: "x".parse().ok(),
            basis: transaction::Basis::Read,
        };
        let common = Part { reads: List::default(), writes: List::first_of([write]) };
        let (choices, holders) = Default::default();
        let offer = Offer {
            nonce: [7; 16],
            read_height: known,
            common,
            choices,
            holders,
            action: None,
            claims: None,
        };
        offer.sign(federation, &writer).unwrap().transaction().clone()
    };
    let good = sign(genesis.id());
    let mut signature = good.signature();
    signature.0[0] ^= 1;
    let forged = Transaction::new(genesis.id(), good.signer(), &good.offer(), signature).unwrap();
    let foreign = sign(FederationId(Hash::ZERO));

    let (heard, mut answers) = tokio::sync::mpsc::unbounded_channel();
    let links = Links::start(links::Config::new(SecretKey::from_seed([1; 32]), genesis.id()), move |event| {
        if let Event::Received { messages, .. } = event {
            messages.iter().for_each(|message| _ = heard.send(codec::decode::<Message>(message).unwrap()));
        }
        async {}
    });
    let gatherer = genesis.registry().peer(PeerId(0)).unwrap().contact().unwrap();
    links.learn(gatherer.clone());
    for (transaction, why) in
        [(forged, BadTransaction::BadSignature), (foreign, BadTransaction::OtherFederation)]
    {
        let id = transaction.id(genesis.id());
        let transactions = List::first_of([Submission { transaction, insist: true }]);
        links.send(
            &gatherer.key,
            Channel::Urgent,
            codec::encode(&Message::Submit { known, transactions }).into(),
        );
        let answer = tokio::time::timeout(Duration::from_secs(120), answers.recv()).await.unwrap().unwrap();
        let Message::Rejection(rejected) = answer else { panic!("{answer:?}") };
        assert_eq!(*rejected, [(id, Rejection::Invalid(why))]);
    }
    // Junk inside a sound link gets further than junk on a socket does.
    (0..=255).for_each(|byte| links.send(&gatherer.key, Channel::Urgent, vec![byte; 100].into()));
    is_unharmed(&federation);
}
