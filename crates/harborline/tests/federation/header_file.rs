//! The file in which a gateway keeps its newest header, and which its broker's programs share.

use std::fs::{self, File};
use std::time::Duration;

use client::{Client, Config};
use proofs::{CertifiedHeader, Genesis, SecretKey};
use serde_json::json;

use crate::harness::{Federation, SLOT, has};

#[test]
fn a_gateway_does_without_a_header_file_that_is_damaged() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    ann.kill();
    // A power cut during the first write leaves the file's length and none of its bytes.
    fs::write(ann.data.join("gateway.header"), [0; 700]).unwrap();
    let _back = ann.restart();
    ann.wait_until_serving();
    let (status, answer) = ann.ask(&format!("GET /v1/keys/{SLOT}"), &[], "");
    assert_eq!(status, 200, "{answer}");
}

#[test]
fn a_paused_program_that_shares_the_header_file_does_not_hang_the_gateway() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    ann.get(&format!("/v1/keys/{SLOT}"));
    let programs = File::open(ann.data.join("gateway.header")).unwrap();
    programs.lock().unwrap();
    let booked = federation.run(&format!("book {SLOT} L1"));
    federation.settle();
    has(&bob.get(&format!("/v1/keys/{SLOT}")), json!({"value": "L1"}));
    assert_eq!(booked.code, Some(0), "it was saved, and the gateway did not answer: {booked:?}");
    booked.says(0, "Booked");
    has(&ann.get(&format!("/v1/keys/{SLOT}")), json!({"value": "L1"}));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_spare_is_not_made_again_from_a_log_that_the_header_file_contradicts() {
    let federation = Federation::start("");
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let reader = Some(SecretKey::from_seed(federation.peers[0].secret("identity")));
    let fileless = Config { reader, ..Config::new(genesis.into()) };
    let config = |name| Config { header_file: Some(federation.path(name)), ..fileless.clone() };
    let client = Client::connect(config("same")).unwrap();
    client.fresh_height().await.unwrap();

    // The file holds a block that the peers in reach do not have.
    let mut leaf = client.tip().leaf().clone();
    leaf.header.load += 1;
    let pin = CertifiedHeader::vouched(leaf.clone(), leaf.id()).ok();
    let pinned = Client::connect(Config { pin, ..config("other") }).unwrap();
    let is_stored = async {
        while Client::connect(config("other")).unwrap().tip().id() != leaf.id() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), is_stored).await.expect("the pin is never stored");
    drop(pinned);
    for spare in ["same.1", "other.1"] {
        fs::write(federation.path(spare), [0; 700]).unwrap();
    }

    Client::connect_mending(config("same")).await.unwrap();
    let misled =
        Client::connect_mending(Config { patience: Duration::from_secs(15), ..config("other") }).await;
    assert_eq!(misled.ok().map(|client| client.tip().height), None, "it has gone over to the other log");
}

/// Root can write any file, and no other user can make a file that is another's. So each sees one half of this.
#[test]
fn a_program_of_another_user_leaves_no_header_file_that_stops_the_gateway() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
    const NOBODY: u32 = 65534;
    let federation = Federation::start("--peers 1 --shards 1");
    let ann = &federation.peers[0];
    ann.get(&format!("/v1/keys/{SLOT}"));
    let header = File::open(ann.data.join("gateway.header")).unwrap();
    match chown(&ann.data, Some(NOBODY), None) {
        Ok(()) => header.lock().unwrap(),
        Err(_) => header.set_permissions(fs::Permissions::from_mode(0o444)).unwrap(),
    }
    has(&ann.book(SLOT, "L1"), json!({"result": "booked"}));
    let owner = |name| ann.data.join(name).metadata().unwrap().uid();
    assert_eq!(owner("gateway.header.1"), owner("."));
}
