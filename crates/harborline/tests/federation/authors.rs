//! A history names the peer and the token that made each change, and never another.

use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, eventually};

impl Federation {
    fn asked_by(&self, token: &str) -> Peer {
        let made = self.out(&format!("token create {token} --scope book"));
        Peer { token: made.split_whitespace().last().unwrap().into(), ..self.peers[0].clone() }
    }

    fn authors_of(&self, key: &str) -> Vec<Value> {
        let history = self.peers[0].get(&format!("/v1/history/{key}"));
        history["writes"].as_array().unwrap().iter().map(|write| write["by"].clone()).collect()
    }

    /// Has `token` write `key`, and stops the federation once its name is on the disk.
    fn write_and_stop(&mut self, token: &str, key: &str) {
        let is_on_disk = |token: &str| {
            let file = fs::read(self.path("p0/authors.db")).unwrap_or_default();
            file.windows(token.len()).any(|some| some == token.as_bytes()).then_some(())
        };
        // A second write of the file begins only once the first has been synced.
        for (token, key) in [(token, key), (&format!("after-{token}"), "@b0/other")] {
            self.asked_by(token).put(json!({key: "1"}));
            eventually("the name is in the file", || is_on_disk(token));
        }
        self.stop(Signal::TERM);
    }
}

#[test]
fn what_a_replaced_key_did_is_not_blamed_on_the_peer_that_replaced_it() {
    for protocol in ["", "--protocol 3"] {
        let federation = Federation::start(&format!("--peers 1 --shards 1 {protocol}"));
        let [stolen, _ann] = ["stolen", "ann"].map(|name| federation.laptop(&federation.out("invite"), name));
        ["stolen", "ann"]
            .iter()
            .for_each(|dir| _ = federation.out(&format!("put @b0/note {dir} --dir {dir}")));
        drop(stolen);
        let card = federation.out(&federation.apply_in("new"));
        federation.out(&format!("enrol {card} --replacing stolen --retire --force"));
        let _new = federation.serving("peer --progress --dir new");
        federation.out("put @b0/note new --dir new");
        let listed = federation.out("peers");
        let (number, _) = listed.lines().find_map(|line| line.split_once("\tnew\t")).unwrap();
        let peers =
            [&format!("a former key of peer {number}"), "ann", "new"].map(|peer| json!({"peer": peer}));
        assert_eq!(federation.authors_of("@b0/note"), peers);
    }
}

#[test]
fn a_change_from_before_a_recovery_still_shows_its_token() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.write_and_stop("dispatcher-1", "@b0/note");
    federation.out("dev recover");
    federation.resume();
    federation.asked_by("dispatcher-2").put(json!({"@b0/note": "2"}));
    let tokens = ["dispatcher-1", "dispatcher-2"].map(|token| json!({"peer": "p0", "token": token}));
    assert_eq!(federation.authors_of("@b0/note"), tokens);
}

#[test]
fn a_damaged_file_of_names_is_replaced_and_doctor_says_so() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.write_and_stop("dispatcher-1", "@b0/early");
    let mut file = fs::read(federation.path("p0/authors.db")).unwrap();
    file[0] ^= 1;
    fs::write(federation.path("p0/authors.db"), file).unwrap();
    federation.resume();
    federation.write_and_stop("dispatcher-2", "@b0/late");
    federation.resume();
    assert_eq!(federation.authors_of("@b0/late"), [json!({"peer": "p0", "token": "dispatcher-2"})]);
    federation.run("doctor --dir p0").says(1, "authors.db.damaged");
}

#[test]
fn an_addition_shows_its_token_though_it_shares_a_transaction_with_another_tokens() {
    let federation = Federation::start("--peers 1 --shards 1");
    let callers = ["ann", "bob", "cat", "dan"].map(|token| (token, federation.asked_by(token)));
    let add =
        |caller: &Peer| caller.post("/v1/additions", json!({"add": {"@b0/pallets": 1}}))["height"].clone();
    let mut sent = Vec::new();
    eventually("two additions share a transaction", || {
        let round = thread::scope(|scope| {
            callers
                .each_ref()
                .map(|(token, caller)| scope.spawn(|| (*token, add(caller))))
                .map(|it| it.join().unwrap())
        });
        sent.extend(round.clone());
        round
            .iter()
            .any(|(token, height)| round.iter().any(|it| it.0 != *token && it.1 == *height))
            .then_some(())
    });
    for write in federation.peers[0].get("/v1/history/@b0/pallets")["writes"].as_array().unwrap() {
        let tokens = sent.iter().filter(|(_, height)| *height == write["height"]).map(|(token, _)| *token);
        assert_eq!(write["by"]["token"], Vec::from_iter(tokens).join(", "));
    }
}
