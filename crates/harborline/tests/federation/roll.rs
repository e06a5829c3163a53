//! Peers and brokers that come and go, by the commands that people use.

use std::fs;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use proofs::bls::VotingSecret;
use proofs::codec::{self, List};
use proofs::registry::{Approval, BROKERS_MAX, GovernanceOp, Resolution, Topic, Voter};
use proofs::{BrokerId, Genesis};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, Running, SLOT, eventually, has, run, signal};

impl Federation {
    /// What a command printed, which must have succeeded.
    #[track_caller]
    pub fn out(&self, words: &str) -> String {
        let ran = self.run(words);
        assert_eq!(ran.code, Some(0), "{ran:?}");
        ran.out.trim().to_owned()
    }

    /// Runs `revoke` or `rekey` until all its writes are saved and it only waits for leases to end. This is for a test of
    /// the very next blocks. Returns all that the command said.
    pub fn until_it_waits(&self, words: &str) -> String {
        use std::io::{BufRead, BufReader};
        let piped = std::process::Stdio::piped;
        let mut child = self.command(words).stdout(piped()).stderr(piped()).spawn().unwrap();
        let (mut errors, mut said) = (BufReader::new(child.stderr.take().unwrap()), String::new());
        let waits = |said: &str| said.contains("until no gateway can still seal");
        while !waits(&said) && errors.read_line(&mut said).unwrap() > 0 {}
        child.kill().unwrap();
        said += &String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
        assert!(waits(&said), "{said}");
        said
    }

    pub fn allow_leases(&self, broker: usize) {
        self.until_it_waits(&format!("rekey --sealing-only --fresh-proofs false --broker b{broker}"));
    }

    /// Runs the peer that `words` start, until it serves.
    pub fn serving(&self, words: &str) -> Running {
        let peer = Running::start(&mut self.command(words));
        peer.line_with("serving");
        peer
    }

    /// Runs a new peer, which shares its broker's seats unless it is a kiosk.
    pub fn join(&self, name: &str, invite: &str) -> Running {
        let role = if invite.contains("--kiosk") { "" } else { "--voter" };
        self.serving(&format!(
            "join {} --dir {name} --name {name}",
            self.out(&format!("invite {invite} {role}"))
        ))
    }
}

/// Whether the peer of this name holds a seat in the newest block.
pub fn is_seated(asked: &Peer, name: &str) -> bool {
    let block = asked.get(&format!("/v1/blocks/{}", asked.height()));
    block["seats"].as_array().unwrap().contains(&json!(name))
}

#[test]
fn an_invitation_works_though_its_peers_lack_the_header_that_it_pins_and_a_false_pin_does_not() {
    use operator::members::code::{self, Code};
    let federation = Federation::start("--epoch-blocks 6 --shards 2");
    let archived = |epoch: u64| {
        eventually("the epoch is archived", || {
            (federation.peers[0].get("/v1/status")["archive"]["archived_epoch"].as_u64()? >= epoch)
                .then_some(())
        })
    };
    archived(1);
    let mut old: Code = code::read(&federation.out("invite")).unwrap();
    archived(old.pin.height.0 / 6 + 4);
    // A peer that joined since lacks that header, as does one that has pruned it.
    let _late = federation.join("late", "--kiosk");
    old.contacts = List::first_of(home::Home::at(federation.path("late")).contact().unwrap());

    let _ann = federation.serving(&format!("join {} --dir ann --name ann", code::write(&old)));
    assert_eq!(home::Home::at(federation.path("ann")).pin().unwrap().unwrap().id(), old.pin);
    old.pin.height.0 += 6;
    federation.run(&format!("join {} --dir bob", code::write(&old))).says(1, "nor the archive");
}

#[test]
fn an_invited_peer_books_until_it_is_revoked_and_its_code_works_once() {
    let federation = Federation::start("--epoch-blocks 10");
    let code = federation.out("invite --broker b1");
    federation.run(&format!("join {} --dir cut", &code[..code.len() - 3])).says(1, "cut short");
    let wrapped = format!("> {}\r\n> {}=\n{}\n", &code[..70], &code[70..140], &code[140..]);
    let ann = Running::start(federation.command("join --dir ann --name ann").arg(wrapped));
    ann.line_with("serving");
    federation.run(&format!("join {code} --dir ann")).says(1, "is running a peer");
    federation.run(&format!("join {code} --dir bob")).says(1, "has been used");
    let expired = federation.out("invite --hours 0");
    federation.run(&format!("join {expired} --dir cat")).says(1, "has expired");

    federation.out(&format!("book {SLOT} mine --dir ann --request-key first"));
    has(&federation.run(&format!("get {SLOT} --json --dir ann")).json(0), json!({"writer": "b1"}));
    has(
        &federation.run("peers --broker b1 --json").json(0),
        json!({"name": "ann", "present": true, "shards": 64}),
    );
    federation.run("revoke ann --broker b2").says(1, "no peer named ann");
    federation.until_it_waits("revoke ann --broker b1");
    federation.run("put dock/D/day/0900 mine --dir ann").says(5, "may not write");

    let _kiosk = federation.join("kiosk", "--kiosk");
    federation.run(&format!("get {SLOT} --dir kiosk")).says(0, "mine");
    federation.run("put dock/D/day/0900 mine --dir kiosk").says(5, "may not write");
}

#[test]
fn a_revoked_peer_refuses_to_read_freight_without_speaking_of_saving() {
    let federation = Federation::start("--peers 4 --shards 2");
    let _ann = federation.join("ann", "--kiosk");
    federation.until_it_waits("revoke ann");
    // This receipt takes its client past the revocation.
    federation.run("put dock/D/day/0900 mine --dir ann").says(5, "may not write");
    federation
        .run("facility list --dir ann")
        .says(5, "Nothing changed: this signing key may not write or read");
}

#[test]
fn a_join_that_was_cut_short_goes_on_with_the_same_command() {
    let federation = Federation::start("--peers 4 --shards 2");
    let join = format!("join {} --dir laptop", federation.run("invite").out.trim());
    // It stops at its last file, as it would on a full disk or at a kill.
    let obstacle = federation.path("laptop/settings.toml.draft");
    fs::create_dir_all(&obstacle).unwrap();
    federation.run(&join).says(1, "cannot write");
    fs::remove_dir(obstacle).unwrap();
    Running::start(&mut federation.command(&join)).line_with("enrolled");
}

#[test]
fn an_application_that_was_cut_short_at_any_file_goes_on_with_the_same_command() {
    let federation = Federation::start("--peers 4 --shards 2");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let apply =
        |dir: &str| format!("apply b0 --genesis genesis --contact {contact} --dir {dir} --name {dir}");
    for (dir, file) in [
        ("ann", "secrets.toml.draft"),
        ("bob", "data.note/next"),
        ("cat", "genesis.draft"),
        ("dan", "settings.toml.draft"),
    ] {
        let obstacle = federation.path(dir).join(file);
        fs::create_dir_all(&obstacle).unwrap();
        federation.run(&apply(dir)).says(1, "cannot");
        fs::remove_dir(obstacle).unwrap();
        federation.out(&format!("enrol {}", federation.out(&apply(dir))));
        federation.serving(&format!("peer --dir {dir} --progress"));
    }

    // A peer that has lost its settings keeps its keys, and one that has lost its keys keeps its data.
    let secrets = || fs::read(federation.path("dan/secrets.toml")).unwrap();
    let before = secrets();
    fs::remove_file(federation.path("dan/settings.toml")).unwrap();
    fs::remove_file(federation.path("dan/genesis")).unwrap();
    federation.run("card acme --root acme.root --dir dan").says(1, "has the secrets of another");
    federation.out(&apply("dan"));
    assert!(secrets() == before);
    ["settings", "secrets"]
        .iter()
        .for_each(|it| fs::remove_file(federation.path(&format!("dan/{it}.toml"))).unwrap());
    federation.run(&apply("dan")).says(1, "whose secrets are gone");
}

#[test]
fn one_machine_signs_a_brokers_landmarks_and_neither_an_invitation_nor_a_retired_disk_can() {
    let federation = Federation::start("--peers 8 --brokers 4 --shards 2");
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let client = client::Client::connect(client::Config::new(genesis.into())).unwrap();
    let code = federation.out("invite --broker b0");
    let _ann = federation.serving(&format!("join {code} --dir ann --name ann"));

    let seeds_of = |place: &str| match place {
        "the code" => BASE64_URL_SAFE_NO_PAD.decode(&code[3..]).unwrap(),
        peer => {
            let secrets = fs::read_to_string(federation.path(&format!("{peer}/secrets.toml"))).unwrap();
            secrets.split('"').flat_map(hex::decode).flatten().collect()
        }
    };
    let holders = || {
        let registry = runtime.block_on(client.registry(Topic::Brokers)).unwrap();
        let witness = registry.broker(BrokerId(0)).unwrap().witness.clone().unwrap();
        let is_it = |seed: &[u8]| VotingSecret::from_seed(seed.try_into().unwrap()).key() == witness.key;
        Vec::from_iter(
            ["p0", "p4", "ann", "the code"].into_iter().filter(|each| seeds_of(each).windows(32).any(is_it)),
        )
    };
    assert_eq!(holders(), ["p0"]);
    federation.until_it_waits("revoke p0 --broker b0");
    eventually("the newest voter takes over", || (holders() == ["ann"]).then_some(()));
}

#[test]
fn two_thirds_of_the_stake_admit_a_broker_whose_peer_needs_only_genesis_and_one_address() {
    let federation = Federation::start("--epoch-blocks 4");
    let card = federation.out("keygen acme.root --name acme");
    federation.out(&format!("resolution propose change --admit {card}=1 --declare-held gate"));
    for broker in ["b0", "b1", "b1"] {
        federation.out(&format!("resolution sign change --broker {broker}"));
    }
    federation.run("resolution submit change").says(1, "two-thirds");
    federation.run("put gate/1 open").says(5, "may not write");
    federation.out("resolution sign change --broker b3");
    federation.out("resolution submit change");
    federation.run("resolution submit change").says(1, "another change came first");

    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card =
        federation.out(&format!("apply acme --genesis genesis --contact {contact} --dir ann --name ann"));
    // The broker has no enrolled key yet, so nothing in this folder may read.
    federation.out(&format!("enrol {card} --root acme.root --dir ann"));
    let _ann = federation.serving("peer --dir ann --progress");
    let written = federation.run("put gate/1 open --dir ann --json").json(0);
    has(&federation.peers[0].read("gate/1", &written), json!({"value": "open", "writer": "acme"}));
    federation.run("put gate/1 shut").says(5, "another broker holds");
    eventually("the new broker has seats", || is_seated(&federation.peers[0], "ann").then_some(()));

    federation.out("keygen new.root --name acme");
    federation.out("rekey new.root --root acme.root");
    federation.run("revoke ann --root acme.root").says(1, "no broker's root key");
    federation.run("peers --root new.root").says(0, "ann\tpresent");
}

/// Changes the bytes of a card or a resolution, as whoever passes it on can.
pub fn forge(code: &str, change: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut bytes = BASE64_URL_SAFE_NO_PAD.decode(&code.trim()["hl1".len()..]).unwrap();
    bytes.truncate(bytes.len() - 4);
    change(&mut bytes);
    bytes.extend((proofs::Hash::of("code", &bytes[..]).number() as u32).to_le_bytes());
    format!("hl1{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

type Paper = (Resolution, Vec<Approval>);

fn forge_resolution(federation: &Federation, change: impl FnOnce(&mut Paper)) {
    let file = federation.path("change");
    let forged = forge(&fs::read_to_string(&file).unwrap(), |bytes| {
        let (resolution, approvals): (_, List<Approval, BROKERS_MAX>) = codec::decode(bytes).unwrap();
        let mut paper = (resolution, approvals.to_vec());
        change(&mut paper);
        *bytes = codec::encode(&(paper.0, List::<_, BROKERS_MAX>::new(paper.1).unwrap()));
    });
    fs::write(file, forged).unwrap();
}

#[test]
fn no_broker_signs_a_resolution_that_gives_a_newcomers_stake_to_anothers_witness() {
    let federation = Federation::start("--shards 2");
    let card = federation.out("keygen acme.root --name acme");
    federation.out(&format!("resolution propose change --admit {card}=9"));
    forge_resolution(&federation, |(resolution, _)| {
        let GovernanceOp::Admit(mut applicant) = resolution.governance_ops[0].clone() else { panic!() };
        applicant.broker.witness = Some(Voter::of(&VotingSecret::from_seed([7; 32])));
        resolution.governance_ops = List::first_of([GovernanceOp::Admit(applicant)]);
    });
    for words in ["sign change --broker b1", "show change", "submit change"] {
        federation.run(&format!("resolution {words}")).says(1, "acme's card is forged");
    }
}

#[test]
fn a_resolution_is_not_shown_as_signed_by_brokers_that_signed_another() {
    let federation = Federation::start("--shards 2");
    federation.out("resolution propose change --stake b0=2");
    for broker in ["b0", "b1"] {
        federation.out(&format!("resolution sign change --broker {broker}"));
    }
    forge_resolution(&federation, |(_, approvals)| {
        approvals.extend([approvals[0], approvals[1]]);
        approvals[3].broker = BrokerId(3);
    });
    federation.run("resolution show change").says(0, "signed by 2 brokers, with stake 2.");
    forge_resolution(&federation, |(resolution, _)| {
        resolution.governance_ops = List::first_of([GovernanceOp::Stake(BrokerId(0), 20)]);
    });
    federation.run("resolution show change").says(0, "signed by 0 brokers, with stake 0.");
}

#[test]
fn peers_that_are_named_by_each_others_numbers_can_be_told_apart_and_revoked() {
    let federation = Federation::start("--shards 2");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let apply = format!("apply b0 --genesis genesis --contact {}", contacts.lines().next().unwrap());
    let enrol = |dir: &str, name: &str| {
        let card = run(federation.command(&apply).args(["--dir", dir, "--name", name])).out;
        federation.out(&format!("enrol {card}"));
        federation.run("peers --json").json(0)["id"].as_u64().unwrap()
    };
    // Each `enrol` uses up two numbers for the root key too.
    let bob = enrol("ann", "ann") + 3;
    let cat = bob + 3;
    assert_eq!([enrol("bob", &cat.to_string()), enrol("cat", &bob.to_string())], [bob, cat]);
    federation.run(&format!("revoke {bob}")).says(1, "nothing changed");
    federation.run(&format!("revoke id:{bob}")).says(0, "is revoked");
    assert_eq!(federation.run("peers --json").json(0)["id"], cat);
    federation.run(&format!("revoke id:{cat}")).says(0, "is revoked");
}

#[test]
fn an_added_peer_serves_old_rows_and_is_stopped_and_resumed_with_the_rest() {
    let mut federation = Federation::start("--epoch-blocks 10");
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.out("dev add");
    let added = federation.list()[4].clone();
    has(&added.get("/v1/status"), json!({"name": "p4", "broker": "b0", "serving": true}));
    has(&added.read(SLOT, &booked), json!({"value": "load L1"}));
    assert!((1..512 << 10).contains(&(added.metric("join_proof_bytes") as u64)));

    assert!(federation.stop(Signal::TERM).success());
    assert!(!added.is_up());
    federation.resume();
    has(&federation.peers[4].book(SLOT, "load L2"), json!({"result": "taken"}));
}

#[test]
fn peers_that_leave_or_vanish_drop_out_of_the_draw_and_one_that_moves_is_found() {
    let federation = Federation::start("--peers 8 --brokers 4 --epoch-blocks 4");
    let [ann, .., leaving, vanishing] = &federation.peers[..] else { panic!() };
    let is_absent = |peer: &Peer| {
        ann.put(json!({"dock/busy": "yes"}));
        federation.out(&format!("peers --broker {}", peer.broker)).contains(&format!("{}\tabsent", peer.name))
    };
    signal(leaving.pid, Signal::TERM);
    vanishing.kill();
    eventually("the one that said so is absent", || is_absent(leaving).then_some(()));
    eventually("the other is absent", || is_absent(vanishing).then_some(()));
    let is_any_seated = || is_seated(ann, &leaving.name) || is_seated(ann, &vanishing.name);
    eventually("neither has seats", || (is_absent(leaving) && !is_any_seated()).then_some(()));

    // On Linux this is another address, and elsewhere the same one by another name.
    let host = if cfg!(target_os = "linux") { "127.0.0.9:" } else { "localhost:" };
    let settings = leaving.data.with_file_name("settings.toml");
    fs::write(&settings, fs::read_to_string(&settings).unwrap().replace("127.0.0.1:", host)).unwrap();
    let _moved = leaving.restart();
    eventually("it has seats again", || (!is_absent(leaving) && is_seated(ann, &leaving.name)).then_some(()));
    leaving.wait_until_serving();
}

#[test]
fn every_founder_is_replaced_under_load_and_every_booking_reads_back() {
    let mut federation = Federation::start("--peers 4 --epoch-blocks 8 --shards 8 --churn 40000");
    let (mut runs, mut booked) = (Vec::new(), Value::Null);
    while booked.is_null() || federation.list().iter().any(|peer| peer.name[1..].parse::<u32>().unwrap() < 4)
    {
        assert!(runs.len() < 40, "the founders are still there");
        runs.push(format!("run{}", runs.len()));
        federation.bench(
            &runs[runs.len() - 1],
            &format!("bookings --rate 20 --seconds 4 --brokers 4 --seed {}", runs.len()),
        );
        if booked.is_null() {
            booked = federation.peers[3].book(SLOT, "load L1");
        }
    }
    federation.check(&runs.iter().map(String::as_str).collect::<Vec<_>>());
    federation.stop(Signal::TERM);
    federation.resume();
    has(&federation.peers.last().unwrap().read(SLOT, &booked), json!({"value": "load L1"}));
    federation.run("audit").says(0, "The audit passed: blocks 1 to");
    let saved = federation.out(&format!("receipt {SLOT} receipt"));
    federation.run(saved.split('`').nth(1).unwrap().strip_prefix("harborline").unwrap()).says(0, "load L1");
    federation.run("verify receipt --genesis genesis").says(0, "load L1");
}

#[test]
fn the_log_goes_on_beside_empty_seats_and_revoke_refuses_to_leave_too_many() {
    let federation = Federation::start("--epoch-blocks 6 --shards 2");
    let asked = &federation.peers[3];
    federation.until_it_waits("revoke p0 --broker b0");
    federation.run("revoke p1 --broker b1").says(1, "would stop the log");
    eventually("the revoked peer has no seat", || (!is_seated(asked, "p0")).then_some(()));
    federation.peers[0].kill();
    let block = asked.get(&format!("/v1/blocks/{}", asked.book(SLOT, "load L1")["height"]));
    let held = |name| block["seats"].as_array().unwrap().iter().filter(|seat| *seat == name).count();
    assert_eq!(["p1", "p2", "p3"].map(held), [50; 3], "{block}");

    let _successor = federation.join("heir", "--broker b0");
    let is_present = || federation.run("peers --broker b0 --json").json(0)["present"] == true;
    eventually("the successor has the seats", || (is_seated(asked, "heir") && is_present()).then_some(()));
    federation.until_it_waits("revoke p1 --broker b1");
    federation.run("revoke p2 --broker b2").says(1, "--force");
    // That stops the log, perhaps before `revoke` could replace the sealing key.
    federation.out("retire p2 --broker b2 --force");
}

#[test]
fn two_brokers_that_revoke_their_last_voters_at_once_do_not_stop_the_log() {
    let federation = &Federation::start("--shards 2 --epoch-blocks 10000");
    let mut runs = std::thread::scope(|scope| {
        let revoke = |nth| scope.spawn(move || federation.run(&format!("revoke p{nth} --broker b{nth}")));
        [0, 1].map(revoke).map(|revoke| revoke.join().unwrap())
    });
    runs.sort_by_key(|run| run.code);
    let [first, second] = runs;
    first.says(0, "is revoked");
    second.says(1, "would stop the log");
}

/// Whether any file under `dir` has `seed` in it, as it is or in hex.
fn holds(dir: &std::path::Path, seed: &[u8; 32]) -> bool {
    let has_seed = |bytes: Vec<u8>| {
        bytes.windows(32).any(|some| some == seed)
            || String::from_utf8_lossy(&bytes).contains(&hex::encode(seed))
    };
    let mut paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.any(|path| if path.is_dir() { holds(&path, seed) } else { fs::read(path).is_ok_and(has_seed) })
}

#[test]
fn a_retired_peer_erases_its_keys_and_one_that_is_yet_to_be_enrolled_does_not() {
    let federation = Federation::start("--peers 5 --brokers 4 --epoch-blocks 6 --shards 2");
    let (asked, retired) = (&federation.peers[1], &federation.peers[4]);
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir bob --name bob"));
    let waiting = fs::read(federation.path("bob/secrets.toml")).unwrap();
    let _bob = Running::start(&mut federation.command("peer --dir bob"));

    // It is revoked while it is switched off.
    let seeds = ["identity", "voting"].map(|name| retired.secret(name));
    eventually("it has noted its enrolment", || federation.path("p4/enrolled").exists().then_some(()));
    federation.out("stop --dir p4");
    federation.until_it_waits("revoke p4 --broker b0");
    let (revoked, _retired) = (asked.height(), retired.restart());
    let is_held = |seed| holds(&federation.path("p4"), seed);
    assert!(seeds.iter().all(is_held));
    let (mut height, began) = (revoked, retired.secret("voting"));
    while retired.secret("voting") == began {
        assert!(height < revoked + 600, "the retired peer still has its keys");
        height = asked.put(json!({"@b1/busy/key": "work"}))["height"].as_u64().unwrap();
    }
    assert!(asked.height() > revoked + 128 && !seeds.iter().any(is_held));
    assert_eq!(fs::read(federation.path("bob/secrets.toml")).unwrap(), waiting);

    // If that was a mistake, it can apply again with its new keys.
    let card = federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir p4"));
    federation.out(&format!("enrol {card} --broker b0"));
    federation.serving("peer --progress --dir p4");
}

/// With no voter to draw, the old pool serves again. Without its keys the log would stop, and no voter could be enrolled.
#[test]
fn a_revoked_peer_keeps_its_keys_while_its_pool_has_no_successor() {
    let federation = Federation::start("--peers 1 --epoch-blocks 4 --shards 1");
    let (last, invite) = (&federation.peers[0], |words| federation.out(words));
    let _kiosk = federation.serving(&format!("join {} --dir kiosk --name kiosk", invite("invite --kiosk")));
    let key = last.secret("voting");
    federation.until_it_waits("revoke p0 --force");
    let revoked = last.height();
    while last.height() < revoked + 200 {
        federation.out("peers");
    }
    // The peer looks every two seconds.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(last.secret("voting"), key, "the only peer with seats has erased its keys");
    federation.serving(&format!("join {} --dir heir --name heir", invite("invite")));
}

#[test]
fn a_peer_that_applies_starts_from_the_newest_epoch_only_if_told_to_trust_its_contact() {
    let federation = Federation::start("--peers 5 --epoch-blocks 4 --shards 2");
    while federation.peers[0].put(json!({"@b0/busy/key": "work"}))["height"].as_u64() < Some(20) {}
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let apply =
        format!("apply b0 --genesis genesis --contact {} --dir bob", contacts.lines().next().unwrap());
    let card = federation.out(&apply);
    assert!(!federation.path("bob/pin").exists());
    assert_eq!(federation.out(&format!("{apply} --trust-contact")), card);
    assert!(federation.path("bob/pin").exists());
    federation.out(&format!("enrol {card} --broker b0"));
    let serve = || Running::start(&mut federation.command("peer --progress --dir bob")).line_with("serving");
    serve();

    // A peer that has slept is given a later pin in the same way.
    let (pin, asleep) = (fs::read(federation.path("bob/pin")).unwrap(), federation.peers[0].height());
    while federation.peers[0].put(json!({"@b0/busy/key": "work"}))["height"].as_u64() < Some(asleep + 20) {}
    federation.out(&format!("{apply} --trust-contact"));
    assert_ne!(fs::read(federation.path("bob/pin")).unwrap(), pin);
    serve();
}
