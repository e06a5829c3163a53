//! Invitations are listed and cancelled, and none lets the thief of a laptop back to its firm's loads.

use serde_json::{Value, json};

use crate::harness::{Federation, Running, eventually, has};

const DAY: &str = "2100-01-04";

pub fn with_a_facility(flags: &str) -> Federation {
    let federation = Federation::start(&format!("--peers 1 --shards 1 --epoch-blocks 8 {flags}"));
    federation.out("facility put F --time-zone UTC --doors 1,2 --hours mon=06:00-18:00");
    federation
}

impl Federation {
    pub fn book_sealed(&self, load: &str) {
        self.out(&format!("appointment book F {DAY}T08:00:00Z --minutes 30 --load {load}"));
    }

    pub fn laptop(&self, code: &str, name: &str) -> Running {
        self.serving(&format!("join {code} --dir {name} --name {name}"))
    }

    fn refuses(&self, code: &str) {
        let dir = format!("refused-{}", rand::random::<u32>());
        self.run(&format!("join {code} --dir {dir} --name thief")).says(1, "has been cancelled");
    }

    fn invitations(&self) -> Vec<Value> {
        self.out("invitations list --json").lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn reads(&self, laptop: &str, load: &str) -> bool {
        self.run(&format!("appointment list {DAY} --dir {laptop}")).out.contains(load)
    }
}

#[test]
fn after_a_revocation_no_earlier_code_works_and_a_later_one_does() {
    let federation = with_a_facility("");
    let [rollout, unused] = ["invite --laptops 40", "invite --kiosk"].map(|words| federation.out(words));
    drop(federation.laptop(&rollout, "bob"));
    let open = federation.invitations();
    let said = federation.until_it_waits("revoke bob");
    assert!(open.len() == 2 && open.iter().all(|it| said.contains(it["id"].as_str().unwrap())), "{said}");
    [rollout, unused].iter().for_each(|code| federation.refuses(code));
    assert!(federation.invitations().is_empty());

    federation.book_sealed("LATER");
    let _ann = federation.laptop(&federation.out("invite"), "ann");
    assert!(federation.reads("ann", "LATER"));
}

#[test]
fn an_invitation_is_cancelled_by_its_id_or_its_code_and_a_retirement_cancels_none() {
    let federation = with_a_facility("");
    let [by_id, by_code, kept] = [(); 3].map(|()| federation.out("invite --laptops 3"));
    drop(federation.laptop(&kept, "bob"));
    let open = federation.invitations();
    has(&open[2], json!({"used": 1, "peers": 3, "role": "standby"}));
    federation.run("invitations cancel 0000").says(1, "no invitation 0000 is open");
    federation.out(&format!("invitations cancel {}", open[0]["id"].as_str().unwrap().to_uppercase()));
    federation.out(&format!("invitations cancel {by_code}"));
    federation.out("retire bob");
    [by_id, by_code].iter().for_each(|code| federation.refuses(code));
    assert_eq!(federation.invitations(), open[2..]);

    let _ann = federation.laptop(&kept, "ann");
    federation.out("invitations cancel --all");
    federation.refuses(&kept);
}

#[test]
fn every_command_that_answers_a_theft_cancels_the_invitations() {
    let federation = with_a_facility("");
    drop(federation.laptop(&federation.out("invite"), "bob"));
    let contact = std::fs::read_to_string(federation.path("contacts")).unwrap();
    let card =
        federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir new --name new"));
    for command in
        [&format!("enrol {card} --replacing bob --force"), "revoke new --force", "rekey --sealing-only"]
    {
        let code = federation.out("invite");
        federation.until_it_waits(command);
        federation.refuses(&code);
    }
}

#[test]
fn a_code_from_before_the_switch_works_until_a_revocation() {
    let federation = with_a_facility("--protocol 3");
    let code = federation.out("invite --laptops 40");
    federation.run("invitations cancel --all").says(1, "cannot cancel");
    federation.switch();
    drop(federation.laptop(&code, "bob"));
    has(&federation.invitations()[0], json!({"used": 1, "peers": null}));
    federation.until_it_waits("revoke bob");
    federation.refuses(&code);
}

#[test]
fn the_first_invitation_after_the_switch_says_that_it_ends_the_earlier_ones() {
    let federation = with_a_facility("--protocol 3");
    let code = federation.out("invite");
    federation.switch();
    federation.run("invite").says(0, "also cancels every code");
    federation.refuses(&code);
    assert!(!federation.run("invite").errors.contains("also cancels"));
}

#[test]
fn under_version_3_a_new_root_key_ends_the_doubt_for_later_peers_only() {
    let federation = with_a_facility("--protocol 3");
    let code = federation.out("invite --laptops 40");
    drop(federation.laptop(&code, "bob"));
    federation.until_it_waits("revoke bob");
    let _thief = federation.laptop(&code, "thief");
    federation.out("keygen new.root --name b0");
    federation.until_it_waits("rekey new.root");
    federation.book_sealed("LATER");
    let _ann = federation.laptop(&federation.out("invite --root new.root"), "ann");
    assert!(federation.reads("ann", "LATER") && !federation.reads("thief", "LATER"));

    federation.until_it_waits("revoke ann --root new.root");
    federation.run("invite --root new.root").says(0, "grant NAME");
    federation.run("grant --root new.root").says(0, "but for thief");
}

#[test]
fn under_version_3_a_thief_who_joins_again_gets_no_sealing_key_and_revoke_says_what_is_left() {
    let federation = with_a_facility("--protocol 3");
    let code = federation.out("invite --laptops 40");
    let (_ann, bob) = (federation.laptop(&code, "ann"), federation.laptop(&code, "bob"));
    drop(bob);
    let inviting = std::fs::read(federation.path("p0/inviting")).unwrap();
    let revoked = federation.run("revoke bob");
    revoked.says(0, "can still join");
    assert!(!revoked.out.contains("no revoked peer can open") && !federation.path("p0/inviting").exists());
    // The code may have been made through a folder that `revoke` does not know.
    std::fs::write(federation.path("p0/inviting"), inviting).unwrap();

    let _thief = federation.laptop(&code, "thief");
    let _cat = federation.laptop(&federation.out("invite"), "cat");
    federation.run("grant").says(0, "but for thief");
    federation.out("grant cat");
    federation.until_it_waits("rekey --sealing-only");
    federation.book_sealed("LATER");
    for laptop in ["ann", "cat"] {
        eventually("it reads the load", || federation.reads(laptop, "LATER").then_some(()));
    }
    assert!(!federation.reads("thief", "LATER"), "the thief reads a load");

    federation.switch();
    let _dan = federation.laptop(&federation.out("invite"), "dan");
    federation.run("grant").says(0, "but for thief");
    assert!(federation.reads("dan", "LATER") && !federation.reads("thief", "LATER"));
    federation.refuses(&code);
}
