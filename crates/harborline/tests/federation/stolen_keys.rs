//! After `revoke`, no ordinary command gives the stolen key a write, or gives it or its thief's peers a new sealing key.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Federation, Running, eventually, run};
use crate::invitations::with_a_facility;

impl Federation {
    pub fn apply_in(&self, dir: &str) -> String {
        let contacts = fs::read_to_string(self.path("contacts")).unwrap();
        format!(
            "apply b0 --genesis genesis --contact {} --dir {dir} --name {dir}",
            contacts.lines().next().unwrap()
        )
    }

    fn enrols(&self, dir: &str) -> bool {
        self.out("peers").contains(&home::Home::at(self.path(dir)).secrets().unwrap().key().to_string())
    }

    /// Whether the log has sealed b0's announced key to the peer in `dir`. That peer need not run, or be honest.
    fn has_granted_the_newest_key(&self, dir: &str) -> bool {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = operator::caught_up(self.dir.path()).await.unwrap().0;
            client.fresh_height().await.unwrap();
            let announced = freight::SealingKey::announced(&client, proofs::BrokerId(0)).await.unwrap();
            let secret = home::Home::at(self.path(dir)).secrets().unwrap().for_freight();
            secret.keyring(&client, "b0").await.is_ok_and(|keyring| keyring.find(announced).is_some())
        })
    }
}

#[test]
fn a_revoked_peers_folder_or_its_backup_cannot_join_or_apply_again() {
    let federation = with_a_facility("");
    let laptop = federation.laptop(&federation.out("invite"), "bob");
    eventually("it has seen itself enrolled", || federation.path("bob/enrolled").exists().then_some(()));
    let saved = federation.out("backup save copy --dir bob");
    drop(laptop);
    federation.until_it_waits("revoke bob");
    let key = saved.split_whitespace().last().unwrap();
    federation.out(&format!("backup restore copy --root roots --key {key} --dir restored"));
    eventually("doctor sends it to a new folder", || {
        federation.run("doctor --dir restored").out.contains("with a new folder").then_some(())
    });

    federation.run(&federation.apply_in("restored")).says(1, "Give a new folder");
    // A backup may be from before its peer had seen itself enrolled.
    fs::remove_file(federation.path("restored/enrolled")).unwrap();
    let code = federation.out("invite");
    for dir in ["bob", "restored"] {
        federation.run(&format!("join {code} --dir {dir} --name new")).says(1, "Give a new folder");
    }
    let card = federation.out(&federation.apply_in("restored"));
    federation.run(&format!("enrol {card}")).says(1, "revoked as stolen");
    assert!(!federation.enrols("bob"));
    // The code is unspent, and a `join` that is run again finds its peer enrolled.
    drop(federation.laptop(&code, "new"));
    drop(federation.laptop(&code, "new"));
}

#[test]
fn a_retired_laptop_does_not_come_back_as_a_kiosk_that_has_the_sealing_key() {
    let federation = with_a_facility("");
    drop(federation.laptop(&federation.out("invite"), "bob"));
    let card = federation.out(&federation.apply_in("ann"));
    for words in [&format!("enrol {card}"), "retire ann", "retire bob"] {
        federation.out(words);
    }
    let code = federation.out("invite --kiosk");
    federation.run(&format!("join {code} --dir bob")).says(1, "Give a new folder");
    federation
        .run(&format!("{} --kiosk --reinstate", federation.apply_in("bob")))
        .says(1, "which a kiosk must not");
    federation.run(&format!("join {code} --dir bob --reinstate")).says(1, "which a kiosk must not");
    federation.run(&format!("enrol {card} --read-only")).says(1, "still has the sealing keys");
    assert!(!federation.enrols("ann") && !federation.enrols("bob"));
    drop(federation.serving(&format!("join {} --dir bob --reinstate", federation.out("invite"))));
    assert!(federation.enrols("bob"));
}

#[test]
fn a_stolen_peers_old_card_is_enrolled_only_if_it_is_reinstated() {
    let federation = with_a_facility("");
    let [revoked, replaced, new] = ["ann", "bob", "cat"].map(|dir| federation.out(&federation.apply_in(dir)));
    for card in [&revoked, &replaced] {
        federation.out(&format!("enrol {card}"));
    }
    federation.until_it_waits("revoke ann");
    federation.until_it_waits(&format!("enrol {new} --replacing bob --force"));
    // This copy of the root key has no notes beside it.
    fs::copy(federation.path("roots"), federation.path("bare.root")).unwrap();
    for card in [&revoked, &replaced] {
        for flags in ["", "--root bare.root", "--read-only", "--replacing cat --retire --force"] {
            federation.run(&format!("enrol {card} {flags}")).says(1, "revoked as stolen");
        }
    }
    assert!(!federation.enrols("ann") && !federation.enrols("bob"));
    assert!(federation.has_granted_the_newest_key("cat") && !federation.has_granted_the_newest_key("ann"));

    federation.out(&format!("enrol {revoked} --reinstate"));
    federation.until_it_waits("rekey --sealing-only");
    assert!(federation.has_granted_the_newest_key("ann"));
}

#[test]
fn a_peer_that_joined_after_the_stolen_one_gets_no_new_sealing_key_until_it_is_named() {
    let federation = with_a_facility("");
    // Each code is used up, so none is open when the theft is noticed.
    let [_ann, bob, thief, _cat, _dan] =
        ["ann", "bob", "thief", "cat", "dan"].map(|name| federation.laptop(&federation.out("invite"), name));
    drop((bob, thief));
    federation.out("grant dan");
    let said = federation.until_it_waits("revoke bob");
    let (_, suspects) = said.split_once("joined after the stolen one").unwrap();
    let is_listed = |name| suspects.lines().next().unwrap().contains(&format!("{name} (id:"));
    assert_eq!(["ann", "thief", "cat", "dan"].map(is_listed), [false, true, true, false], "{said}");

    // The thief asks the sibling, which is handing the key to a newcomer.
    fs::write(federation.path("thief/asking"), "").unwrap();
    let _thief = federation.serving("peer --progress --dir thief");
    let key = home::Home::at(federation.path("thief")).secrets().unwrap().key();
    let request = || federation.peers[0].get(&format!("/v1/keys/@b0/.peers/sealing/{key}"))["value"].clone();
    eventually("the thief asks", || (request() == "wanted").then_some(()));
    let _eve = federation.laptop(&federation.out("invite"), "eve");
    assert_eq!(request(), "wanted");

    federation.run("grant").says(0, "but for thief");
    federation.out("grant cat eve");
    federation.out("keygen new.root --name b0");
    federation.until_it_waits("rekey new.root");
    federation.book_sealed("LATER");
    for laptop in ["ann", "cat", "dan", "eve"] {
        eventually("it reads the load", || federation.reads(laptop, "LATER").then_some(()));
    }
    assert!(!federation.has_granted_the_newest_key("thief"));
}

#[test]
fn whichever_command_finishes_a_revocation_that_was_cut_short_holds_the_key_back_from_later_peers() {
    // The copy of the root key has no notes beside it.
    for finish in ["rekey --sealing-only", "grant", "revoke bob --root bare.root"] {
        let federation = with_a_facility("");
        fs::copy(federation.path("roots"), federation.path("bare.root")).unwrap();
        for name in ["bob", "thief"] {
            drop(federation.laptop(&federation.out("invite"), name));
        }
        let mut revoke = Running::start(&mut federation.command("revoke bob"));
        revoke.line_with("is revoked");
        revoke.stop(Signal::KILL);
        if finish == "grant" {
            federation.run(finish).says(0, "but for thief");
        } else {
            federation.until_it_waits(finish);
        }
        assert!(!federation.has_granted_the_newest_key("thief"), "{finish}");
        assert!(federation.has_granted_the_newest_key("p0"), "{finish}");
    }
}

#[test]
fn a_theft_is_remembered_though_nothing_can_be_written_beside_the_root_key() {
    for is_replaced in [false, true] {
        let federation = with_a_facility("");
        fs::create_dir(federation.path("roots.signed.draft")).unwrap();
        for name in ["bob", "thief"] {
            drop(federation.laptop(&federation.out("invite"), name));
        }
        let replace =
            format!("enrol {} --replacing bob --force", federation.out(&federation.apply_in("new")));
        let [begin, finish] =
            if is_replaced { [&*replace; 2] } else { ["revoke bob", "rekey --sealing-only"] };
        let mut cut = Running::start(&mut federation.command(begin));
        cut.line_with(if is_replaced { "is enrolled" } else { "is revoked" });
        cut.stop(Signal::KILL);
        federation.until_it_waits(finish);
        assert!(!federation.has_granted_the_newest_key("thief"), "{finish}");
    }
}

#[test]
fn grant_replaces_the_sealing_key_if_a_revocation_has_flagged_the_keys_and_got_no_further() {
    let federation = with_a_facility("");
    let card = federation.out(&federation.apply_in("bob"));
    federation.out(&format!("enrol {card}"));
    let mut revoke = Running::start(&mut federation.command("revoke bob"));
    revoke.line_with("is revoked");
    let key = home::Home::at(federation.path("bob")).secrets().unwrap().key();
    let flag = || federation.peers[0].get(&format!("/v1/keys/@b0/.keys/doubted/{key}"))["value"].clone();
    eventually("the key is flagged", || flag().is_string().then_some(()));
    revoke.stop(Signal::KILL);
    federation.out("grant");
    assert!(!federation.has_granted_the_newest_key("bob") && federation.has_granted_the_newest_key("p0"));
}

#[test]
fn a_revocation_that_is_refused_leaves_no_note_of_a_theft() {
    let federation = with_a_facility("");
    assert_eq!(federation.run("revoke p0").code, Some(1));
    federation.run("grant p0").says(0, "p0 has the sealing keys");
}

#[test]
fn a_recovery_that_has_lost_a_revocation_is_not_signed_until_it_drops_that_peer_and_grant_then_replaces_the_key()
 {
    let mut federation = with_a_facility("");
    for name in ["bob", "thief"] {
        drop(federation.laptop(&federation.out("invite"), name));
    }
    federation.stop(Signal::TERM);
    run(Command::new("cp").args(["-a", "p0", "before"]).current_dir(&federation.dir)).says(0, "");
    federation.resume();
    federation.until_it_waits("revoke bob");
    federation.stop(Signal::TERM);

    // All that is left is from before the revocation.
    federation.out("recover salvage --dir before");
    let draft = "recover draft --accept-loss unseen,unproved,notarized --dir before";
    federation.run(&format!("{draft} --out first.genesis")).says(0, "must be run again");
    let key = home::Home::at(federation.path("bob")).secrets().unwrap().key();
    federation.run("sign first.genesis").says(1, &format!("`--drop-peer {key}`"));
    federation.out(&format!("{draft} --drop-peer {key} --out second.genesis"));
    federation.run("sign second.genesis").says(0, "Run `harborline grant`");
    federation.out("accept second.genesis --blocks second.blocks --dir before");
    let _office = federation.serving("peer --progress --trust-disk --dir before");
    let said = federation.until_it_waits("grant --root roots --dir before");
    assert!(said.contains("lacks the end of a `revoke`") && said.contains("thief (id:"), "{said}");

    fs::copy(federation.path("second.genesis"), federation.path("genesis")).unwrap();
    let has_key = ["before", "bob", "thief"].map(|dir| federation.has_granted_the_newest_key(dir));
    assert_eq!(has_key, [true, false, false]);
}
