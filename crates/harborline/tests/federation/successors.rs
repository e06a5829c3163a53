//! One past has one future, and nothing that was read or asked in the past takes effect wrongly in that future.

use std::fs;
use std::process::Command;

use operator::members::root::Keys;
use proofs::BrokerId;
use proofs::registry::{BrokerOp, Card, NewRoot};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Ran, SLOT, eventually, run, signal};

const IMPORT: &str = "--import snapshot --exported-from genesis";

/// Makes a facility, and returns a command that books one of its two doors under a request key.
fn keyed_booking(old: &Federation) -> String {
    old.out("facility put ORD --time-zone UTC --doors 1,2 --hours mon-sun=06:00-18:00");
    let day = home::date(home::now() + std::time::Duration::from_secs(3 * 86_400));
    format!("appointment book ORD {}T08:00:00Z --minutes 60 --load L1 --request-key k --json", &day[..10])
}

impl Federation {
    /// Has this closed log name the federation in the file `genesis`. Returns the flag that proves that.
    pub fn name_successor(&self, genesis: &str) -> &'static str {
        self.resolve(&format!("--successor {genesis}"));
        self.out("resolution prove naming");
        "--named-by naming"
    }

    /// Founds two federations on the export `snapshot`, each with one peer of b0's.
    fn found_west_and_east(&self, flags: &str) {
        for name in ["west", "east"] {
            fs::write(self.path("card"), self.out(&format!("card b0 --root roots --dir {name}-peer")))
                .unwrap();
            self.out(&format!("found {name} card --shards 1 {IMPORT} {flags} --out {name}"));
        }
    }
}

/// The flag that a refusal says would go ahead.
fn flag_in(refusal: &Ran) -> &str {
    refusal.errors.split('`').nth(1).unwrap()
}

#[test]
fn a_root_key_signs_one_future_for_a_log_unless_the_other_is_given_up_by_name() {
    let mut old = Federation::start("--peers 1 --shards 1");
    old.stop(Signal::TERM);
    run(Command::new("cp").args(["-a", "p0", "early"]).current_dir(old.path(""))).says(0, "");
    old.resume();
    old.close().out("export snapshot");
    old.stop(Signal::TERM);
    old.out("recover salvage --dir early");
    old.out("recover draft --accept-loss unseen,notarized,blocks --dir early --out reopened");
    old.run("sign reopened").says(1, "which this genesis leaves open");
    old.run("backup save backup --dir early --root roots").says(1, "has given its salvage");

    old.found_west_and_east("");
    (0..2).for_each(|_| old.run("sign west --without-naming").says(0, "has signed"));
    let refused = old.run("sign east --without-naming");
    refused.says(1, "goes on from the same past");
    old.run("sign reopened").says(1, "goes on from the same past");
    old.out(&format!("sign east --without-naming {}", flag_in(&refused)));
    old.run("sign west --without-naming").says(1, "goes on from the same past");
}

#[test]
fn a_root_key_that_was_copied_without_its_notes_signs_one_future_for_a_log() {
    let mut old = Federation::start("--peers 1 --shards 1");
    fs::copy(old.path("roots"), old.path("copy.root")).unwrap();
    old.close().out("export snapshot");
    old.found_west_and_east("");
    old.run("resolution prove naming").says(1, "has named no successor");
    let named = old.name_successor("west");
    old.run("resolution propose --successor east").says(1, "has named its successor already");
    old.stop(Signal::TERM);
    old.run("sign west").says(1, "must first name it");
    old.run(&format!("sign west {named}")).says(0, "has signed");
    assert_ne!(old.run("sign east --root copy.root").code, Some(0), "it has signed two futures");
    old.run(&format!("sign east --root copy.root {named}"))
        .says(1, "as its only successor, and that genesis");

    // One signer's word that the log is gone binds no peer.
    old.out("sign east --root copy.root --without-naming");
    old.run(&format!("accept east {IMPORT} --dir east-peer")).says(1, "must first name it");
    old.run(&format!("accept east {IMPORT} --dir east-peer {named}")).says(1, "as its only successor, and");
    old.run(&format!("accept west {IMPORT} --dir west-peer {named}")).says(0, "Accepted");
}

#[test]
#[should_panic(expected = "it is from another federation's log")]
fn a_closed_log_that_is_recovered_still_proves_the_successor_that_it_has_named() {
    let mut old = Federation::start("--peers 1 --shards 1");
    old.close().out("export snapshot");
    old.found_west_and_east("");
    old.resolve("--successor west");
    old.stop(Signal::TERM);
    old.out("dev recover");
    old.resume();
    old.out("resolution prove naming");
    old.run("sign west --named-by naming").says(0, "has signed");
}

#[test]
fn no_other_logs_word_and_no_damaged_proof_names_a_successor() {
    let [old, other] = [(); 2].map(|()| Federation::start("--peers 1 --shards 1"));
    for log in [&old, &other] {
        log.close().out("export snapshot");
        log.found_west_and_east("");
        log.name_successor("west");
    }
    old.run(&format!("sign west --named-by {}", other.path("naming").display()))
        .says(1, "another federation's log");
    let [west, east] = ["west", "east"].map(|file| home::read_draft(&old.path(file)).unwrap());
    let mut forged = fs::read(old.path("naming")).unwrap();
    let at = forged.windows(32).position(|bytes| bytes == west.id().0.0).unwrap();
    forged[at..at + 32].copy_from_slice(&east.id().0.0);
    fs::write(old.path("forged"), forged).unwrap();
    old.run("sign east --named-by forged").says(1, "proves nothing");

    // A drafter leaves out which log must name the genesis.
    let unbound = proofs::genesis::Founding { v4: Default::default(), ..east.founding().clone() };
    fs::write(old.path("unbound"), proofs::Genesis::new(unbound).unwrap().to_file()).unwrap();
    old.run("sign unbound --named-by naming").says(1, "does not restore a closed log");
    old.out("sign unbound");
    old.run(&format!("accept unbound {IMPORT} --dir east-peer")).says(1, "not accepted");
}

/// A stuck log decides nothing, so no rule can stop this: see `journal/bugs/recovery/two-futures-of-one-past.md`.
#[test]
#[should_panic(expected = "it has signed two futures")]
fn a_root_key_that_was_copied_without_its_notes_signs_one_future_for_a_stuck_log() {
    let mut old = Federation::start("--peers 1 --shards 1");
    fs::copy(old.path("roots"), old.path("copy.root")).unwrap();
    old.out("export snapshot");
    old.stop(Signal::TERM);
    old.found_west_and_east("--accept-loss unclosed");
    old.run("sign west").says(0, "has signed");
    assert_ne!(old.run("sign east --root copy.root").code, Some(0), "it has signed two futures");
}

/// A salvage that hides blocks looks just like one that hides none.
#[test]
fn a_recovery_that_seems_to_have_lost_nothing_takes_no_bare_read_height() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.stop(Signal::TERM);
    federation.out("dev recover");
    federation.resume();
    let (peer, read) = (&federation.peers[0], federation.peers[0].get(&format!("/v1/keys/{SLOT}")));
    let mut body = json!({"read_height": read["height"], "reads": [SLOT], "writes": {SLOT: "L1"}});
    assert_eq!(peer.ask("POST /v1/transactions", &[], &body.to_string()).0, 409);
    body["federation"] = read["federation"].clone();
    assert_eq!(peer.post("/v1/transactions", body)["outcome"], "committed");
}

#[test]
fn a_test_federation_imports_freight_only_with_its_root_keys_or_their_loss_accepted() {
    let old = Federation::start("--peers 1 --shards 1 --seed s");
    let book = keyed_booking(&old);
    let first = old.run(&book).json(0);
    old.close().out("export snapshot");

    let import = format!("--peers 1 --shards 1 --import {}", old.path("snapshot").display());
    let mut refused = Federation::begin(&import);
    let new = Federation::start(&format!("{import} --seed s"));
    assert_eq!(refused.stop(Signal::TERM).code(), Some(1), "the request key can book again");
    old.run(&format!("dev --dir trial {import}")).says(1, "`--lost-root b0`");
    assert_eq!(new.run(&book).json(0)["appointment"]["id"].as_str().unwrap(), first["appointment"]["id"]);
}

#[test]
fn a_request_key_books_once_though_its_firm_is_restored_after_a_rekey_that_was_cut_short() {
    let old = Federation::start("--peers 1 --shards 1");
    let book = keyed_booking(&old);
    let first = old.run(&book).json(0);
    old.out("keygen new.root --name b0");
    // These are `rekey`'s steps, up to the announcement of the new sealing key.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let [was, new] = ["roots", "new.root"].map(|file| Keys::read(&old.path(file)).unwrap());
        let (client, _) = operator::caught_up(old.dir.path()).await.unwrap();
        let (root, whose) = (client.broker(was.root()), (client.genesis().id(), BrokerId(0)));
        let card = Card::sign(whose, &was.root(), "grant".parse().unwrap(), None, None);
        root.order(whose.1, BrokerOp::Enrol { card, may_write: true }).await.unwrap();
        let keyring =
            freight::Secret::new(&was.root(), Some(was.sealing())).keyring(&client, "b0").await.unwrap();
        let (key, grant) = keyring.grant("b0", new.root().peer_key()).unwrap();
        client.broker(was.root()).request().put(&[(key, Some(grant))]).await.unwrap();
        root.order(whose.1, BrokerOp::Rekey { root: Some(NewRoot::sign(whose, &new.root())), witness: None })
            .await
            .unwrap();
    });
    old.out("resolution propose --close --root new.root");
    old.out("export snapshot");

    fs::write(old.path("card"), old.out("card b0 --root new.root --dir next")).unwrap();
    old.out("found west card --shards 1 --import snapshot --exported-from genesis --out west");
    old.out("resolution propose --successor west --root new.root");
    old.out("resolution prove naming");
    old.out("sign west --root new.root --named-by naming");
    old.out("accept west --import snapshot --exported-from genesis --dir next --named-by naming");
    let _next = old.serving("peer --progress --dir next");
    assert_ne!(old.run(&format!("{book} --dir next")).code, Some(0), "it books without the old key");
    old.out("grant --root new.root --dir next");
    assert_eq!(
        old.run(&format!("{book} --dir next")).json(0)["appointment"]["id"],
        first["appointment"]["id"]
    );
}

#[test]
fn a_gateway_that_is_left_on_a_closed_log_is_not_healthy() {
    let old = Federation::start("--peers 1 --shards 1");
    let peer = &old.close().peers[0];
    eventually("it has seen the close", || peer.get("/v1/status")["closed_at"].as_u64());
    assert_eq!(peer.ask("GET /v1/health", &[], "").0, 503);
    old.run("doctor --dir p0").says(1, "closed");
}

#[test]
fn a_laptop_and_a_kiosk_that_run_through_the_closing_say_that_the_log_is_closed() {
    let old = Federation::start("--peers 1 --shards 1");
    let names = ["laptop", "kiosk"];
    let join = |name, flag| old.serving(&format!("join {} --dir {name} --name {name}", old.out(flag)));
    let _running = [join(names[0], "invite"), join(names[1], "invite --kiosk")];
    let status = |name| old.run(&format!("status --json --dir {name}")).json(0);
    // A newcomer's place changes as it fills its shards.
    let settled = old.peers[0].height() + 40;
    while old.peers[0].put(json!({"@b0/clock": "tick"}))["height"].as_u64() < Some(settled) {}
    old.close();
    for name in names {
        eventually("it says that the log is closed", || status(name)["closed_at"].as_u64());
        old.run(&format!("doctor --dir {name}")).says(1, "closed");
    }
}

#[test]
fn a_namespace_keeps_its_steward_through_a_restore() {
    let old = Federation::start("--peers 2 --shards 1 --steward 0");
    old.peers[1].book("held/yard", "L1");
    old.close().out("export snapshot");
    let new = Federation::start(&format!("--peers 2 --shards 1 --import {}", old.path("snapshot").display()));
    new.peers[0].put(json!({"held/yard": null}));
}

#[test]
fn a_stalled_log_resumes_once_peers_that_have_all_moved_name_each_other() {
    let mut federation = Federation::start("--peers 2 --shards 1");
    federation.stop(Signal::TERM);
    let ports = operator::ports::Claims::for_later(2).unwrap();
    let homes = ["p0", "p1"].map(|name| home::Home::at(federation.path(name)));
    let address = |nth: usize| format!("127.0.0.1:{}", ports[nth]);
    for (nth, home) in homes.iter().enumerate() {
        let contacts = vec![format!("{}@{}", homes[1 - nth].secrets().unwrap().key(), address(1 - nth))];
        let moved = home::Settings {
            listen: address(nth),
            address: Some(address(nth)),
            contacts,
            ..home.settings().unwrap()
        };
        home.set_up(&moved, &home.secrets().unwrap()).unwrap();
    }
    let _running = Vec::from_iter(federation.peers.iter().map(|peer| peer.restart()));
    eventually("both are up", || federation.peers.iter().all(|peer| peer.is_up()).then_some(()));
    let status = federation.run("status --wait 30 --dir p0");
    assert_eq!(status.code, Some(0), "the peers still dial their old addresses");
}

#[test]
fn a_new_root_key_remembers_every_later_log_that_the_old_one_signed() {
    let mut old = Federation::start("--peers 1 --shards 1");
    old.out("export snapshot");
    old.stop(Signal::TERM);
    for name in ["second", "third"] {
        old.out("recover salvage --dir p0");
        old.out(&format!("recover draft --dir p0 --out {name}"));
        old.out(&format!("sign {name}"));
        old.out(&format!("accept {name} --blocks {name}.blocks --dir p0"));
    }
    let _running = old.serving("peer --progress --dir p0");
    old.out("keygen new.root --name b0");
    old.until_it_waits("rekey new.root --root roots --dir p0");
    fs::write(old.path("card"), old.out("card b0 --root new.root --dir next")).unwrap();
    old.out("found west card --shards 1 --import snapshot --exported-from genesis --accept-loss unclosed --out west");
    old.run("sign west --root new.root")
        .says(1, old.peers[0].get("/v1/status")["federation"].as_str().unwrap());
    fs::copy(old.path("new.root"), old.path("roots")).unwrap();
    old.run("sign west --root roots").says(1, "goes on from the same past");
}

/// A lost block may have any transaction, so the ticket of one that was never sent looks like that of one which was saved.
#[test]
fn after_a_recovery_a_ticket_has_failed_if_and_only_if_every_block_of_its_window_shows_that() {
    for (survivors, fates) in [(4, ["committed", "failed"]), (2, ["unknown", "unknown"])] {
        let mut federation = Federation::start("--peers 5 --shards 2 --epoch-blocks 1000");
        let peers = federation.peers.clone();
        // It gets no piece of the next block, and one peer of five has too few.
        signal(peers[1].pid, Signal::STOP);
        let booked = peers[4].book(SLOT, "load L1");
        let saved: client::Ticket = booked["ticket"].as_str().unwrap().parse().unwrap();
        peers.iter().for_each(|peer| signal(peer.pid, Signal::KILL));
        federation.stop(Signal::TERM);

        let left = &peers[..survivors];
        let said = left.iter().map(|peer| federation.out(&format!("recover salvage --dir {}", peer.name)));
        let said = Vec::from_iter(said).join(" ");
        let salvages =
            Vec::from_iter(said.split_whitespace().filter(|word| word.ends_with(".salvage"))).join(" ");
        let gone = Vec::from_iter(peers[survivors..].iter().map(|peer| peer.name.as_str())).join(",");
        let lacking = format!("--drop-peer {gone} --accept-loss unproved,unseen,notarized,blocks,shards");
        let draft = federation.out(&format!("recover draft {salvages} {lacking} --dir p0 --out new"));
        // Now and then the kill comes before the survivor has stored the block's certificate.
        let unsure = format!("Accepted as lost: Block {} may have been confirmed", booked["height"]);
        let is_unsure = survivors == 2 && draft.contains(&unsure);
        assert_eq!(draft.contains("These confirmed blocks"), survivors == 2 && !is_unsure, "{draft}");
        (0..5).for_each(|broker| _ = federation.out(&format!("sign new --broker b{broker}")));
        left.iter().for_each(|peer| {
            _ = federation.out(&format!("accept new --blocks new.blocks --dir {}", peer.name))
        });
        let _running = Vec::from_iter(left.iter().map(|peer| peer.restart()));
        eventually("the new log moves", || {
            (left[0].is_up() && left[0].get("/v1/status")["epoch"] != 0).then_some(())
        });

        let id = proofs::transaction::TransactionId(proofs::Hash::ZERO);
        let tickets = [saved.to_string(), client::Ticket { id, ..saved }.to_string()];
        for (ticket, fate) in tickets.iter().zip(fates) {
            let told = left[0].get(&format!("/v1/outcomes/{ticket}"));
            assert_eq!(told[if fate == "committed" { "outcome" } else { "result" }], fate, "{told}");
        }
    }
}
