//! Who comes to have a broker's sealing key, a peer's keys and a gateway's tokens, and who stops having them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use client::Client;
use freight::{SealingKey, Secret};
use proofs::registry::{BrokerOp, Card};
use proofs::{BrokerId, Hash, SecretKey};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, Running, SLOT, eventually, has, signal};

const FACILITY: &str = "facility put F --time-zone UTC --doors 1 --hours mon=06:00-18:00";

impl Federation {
    /// The peer whose folder has this name, as far as its secrets go.
    fn folder(&self, name: &str) -> Peer {
        Peer { data: self.path(name).join("data"), ..self.peers[0].clone() }
    }

    /// Whether the keys in that folder, with every row of the log, yield the key that b0's loads are sealed to now.
    fn opens_new_loads(&self, folder: &str) -> bool {
        let secrets = fs::read_to_string(self.path(folder).join("secrets.toml")).unwrap();
        let sealing =
            secrets.contains("sealing").then(|| SealingKey::from_seed(self.folder(folder).secret("sealing")));
        let secret = Secret::new(&SecretKey::from_seed(self.folder(folder).secret("identity")), sealing);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = Client::connect(self.client_config()).unwrap();
            client.broker(SecretKey::from_seed(self.peers[0].secret("identity")));
            let announced = SealingKey::announced(&client, BrokerId(0)).await.unwrap();
            secret.keyring(&client, "b0").await.is_ok_and(|keyring| keyring.find(announced).is_some())
        })
    }

    /// Books at F, and returns the appointment's id.
    fn book_load(&self, hour: u8, load: &str, folder: &str) -> String {
        let book = format!(
            "appointment book F 2100-01-04T{hour:02}:00:00Z --minutes 30 --load {load} --json --dir {folder}"
        );
        self.run(&book).json(0)["appointment"]["id"].as_str().unwrap().into()
    }

    fn load_seen_by(&self, folder: &str, id: &str) -> Value {
        self.run(&format!("appointment show {id} --json --dir {folder}")).json(0)["load"].clone()
    }

    /// Enrols a peer of b0's that never runs.
    fn enrol_idle(&self, name: &str, flags: &str) {
        self.out(&format!("enrol {} {flags}", self.card_of(name)));
    }

    /// Enrols b0's root key, as a command does while it writes grants.
    async fn root_as_writer(&self) -> (client::Broker, SecretKey) {
        let seed: [u8; 32] = hex::FromHex::from_hex(&fs::read(self.path("roots")).unwrap()[..64]).unwrap();
        let (root, client) =
            (SecretKey::from_seed(Hash::of("root", &seed).0), Client::connect(self.client_config()).unwrap());
        let card =
            Card::sign((client.genesis().id(), BrokerId(0)), &root, "grant".parse().unwrap(), None, None);
        let writer = client.twin_reading_as(root.clone()).unwrap().broker(root.clone());
        writer.order(BrokerId(0), BrokerOp::Enrol { card, may_write: true }).await.unwrap();
        (writer, root)
    }

    fn card_of(&self, name: &str) -> String {
        let contacts = fs::read_to_string(self.path("contacts")).unwrap();
        let contact = contacts.lines().next().unwrap();
        self.out(&format!("apply b0 --genesis genesis --contact {contact} --dir {name} --name {name}"))
    }

    /// Does `work`, stops the federation, and puts p0's tokens and webhooks back as they were, with no revocations.
    fn roll_tokens_back_after(&mut self, work: impl FnOnce(&Self)) {
        let paths = ["p0/tokens.toml", "p0/webhooks.toml"].map(|file| self.path(file));
        let copies = paths.map(|path| (fs::read(&path).unwrap_or_default(), path));
        work(self);
        self.stop(Signal::TERM);
        copies.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        fs::remove_file(self.path("p0/revoked.toml")).unwrap();
    }
}

fn small() -> Federation {
    Federation::start("--peers 2 --shards 2 --epoch-blocks 10000")
}

fn status(peer: &Peer, request: &str) -> u16 {
    peer.send(request, &[], "").status().as_u16()
}

#[test]
fn an_invitation_has_no_sealing_key_and_a_sibling_hands_that_to_a_laptop_but_not_to_a_kiosk() {
    let federation = small();
    federation.out(FACILITY);
    let id = federation.book_load(8, "L1", "p0");
    for flags in ["", "--kiosk"] {
        let code = BASE64_URL_SAFE_NO_PAD.decode(&federation.out(&format!("invite {flags}"))[3..]).unwrap();
        assert!(
            !code.windows(32).any(|seed| seed == federation.peers[0].secret("sealing")),
            "the code has the key"
        );
    }
    let _running = [federation.join("ann", ""), federation.join("kiosk", "--kiosk")];
    federation.enrol_idle("wall", "--read-only");
    assert_eq!(
        ["ann", "kiosk", "wall"].map(|folder| federation.opens_new_loads(folder)),
        [true, false, false]
    );
    assert_eq!(
        ["ann", "kiosk"].map(|folder| federation.load_seen_by(folder, &id)),
        [json!("L1"), Value::Null]
    );

    federation.out("grant kiosk");
    assert_eq!(federation.load_seen_by("kiosk", &id), "L1");
    federation.out("rekey --sealing-only");
    federation.out("grant");
    assert_eq!(["kiosk", "wall"].map(|folder| federation.opens_new_loads(folder)), [true, false]);
}

#[test]
fn a_sibling_answers_all_who_wait_in_one_block() {
    let federation = small();
    let names = ["ann", "bob", "cid", "dee"];
    names.iter().for_each(|name| federation.enrol_idle(name, ""));
    let identity = |folder| SecretKey::from_seed(federation.folder(folder).secret("identity"));
    let rows = names.map(|folder| format!("@b0/.peers/sealing/{}", identity(folder).peer_key()));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let asker = Client::connect(federation.client_config()).unwrap().broker(identity("p0"));
        let requests = rows.each_ref().map(|row| (row.parse().unwrap(), Some("wanted".parse().unwrap())));
        asker.request().put(&requests).await.unwrap();
    });
    federation.out("invite");
    let heights = rows.map(|row| {
        eventually("the row is answered", || {
            let read = federation.peers[0].get(&format!("/v1/keys/{row}?fresh=true"));
            (read["value"] != "wanted").then(|| read["written_at"].as_u64().unwrap())
        })
    });
    assert_eq!(heights, [heights[0]; 4]);
}

#[test]
fn a_running_laptop_takes_the_sealing_key_from_a_sibling_that_answers_late() {
    let federation = small();
    federation.out(FACILITY);
    let id = federation.book_load(8, "L1", "p0");
    let code = federation.out("invite");
    // Without this file the sibling answers no one.
    let [inviting, aside] = ["p0/inviting", "inviting"].map(|file| federation.path(file));
    fs::rename(&inviting, &aside).unwrap();
    let _ann = federation.serving(&format!("join {code} --dir ann --name ann"));
    let show = || federation.run(&format!("appointment show {id} --json --dir ann"));
    show().says(1, "sealing key");
    fs::rename(&aside, &inviting).unwrap();
    eventually("the laptop has the key", || (show().code == Some(0)).then_some(()));
    assert!(federation.load_seen_by("ann", &id) == "L1" && federation.opens_new_loads("ann"));
}

#[test]
fn doctor_tells_a_peer_that_no_sibling_gave_the_sealing_key_to_ask_for_a_grant() {
    let federation = small();
    federation.run("invite --dir p1 --root roots").says(0, "harborline grant");
    let _ann = federation.join("ann", "--dir p1 --root roots");
    federation.run("doctor --dir ann").says(1, "harborline grant");
    federation.out("grant");
    assert!(federation.opens_new_loads("ann") && !federation.run("doctor --dir ann").out.contains("grant"));
}

#[test]
fn a_sibling_hands_the_sealing_key_to_no_kiosk_rival_or_retired_peer_that_a_thief_asks_for() {
    let federation = small();
    federation.enrol_idle("kiosk", "--read-only");
    federation.enrol_idle("gone", "");
    federation.out("retire gone");
    let identity = |folder| SecretKey::from_seed(federation.folder(folder).secret("identity"));
    let rows =
        ["kiosk", "gone", "p1"].map(|folder| format!("@b0/.peers/sealing/{}", identity(folder).peer_key()));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let thief = Client::connect(federation.client_config()).unwrap().broker(identity("p0"));
        let requests = rows.each_ref().map(|row| (row.parse().unwrap(), Some("wanted".parse().unwrap())));
        thief.request().put(&requests).await.unwrap();
    });
    // By the time that it answers the second, the sibling has been through all of those.
    let _joined = ["ann", "bob"].map(|name| federation.join(name, ""));
    assert!(federation.opens_new_loads("bob"));
    rows.iter().for_each(|row| {
        has(&federation.peers[0].get(&format!("/v1/keys/{row}")), json!({"value": "wanted"}))
    });
}

#[test]
fn revoke_shuts_a_peer_out_of_later_loads_however_often_it_is_run_and_retire_replaces_nothing() {
    let federation = small();
    federation.out(FACILITY);
    let before = federation.book_load(8, "L1", "p0");
    // That is more often than a root key may be replaced.
    for name in (0..9).map(|nth| format!("stolen{nth}")) {
        federation.enrol_idle(&name, "");
        assert!(federation.opens_new_loads(&name));
        federation.until_it_waits(&format!("revoke {name}"));
        assert!(!federation.opens_new_loads(&name), "a revoked peer opens later loads");
    }
    let after = federation.book_load(9, "L2", "p0");
    let _ann = federation.join("ann", "");
    federation.out("dev add");
    for folder in ["p0", "ann", "p2"] {
        assert_eq!([&before, &after].map(|id| federation.load_seen_by(folder, id)), ["L1", "L2"]);
    }
    federation.out("retire ann");
    assert!(federation.opens_new_loads("ann"));
}

#[test]
fn two_peers_that_are_revoked_at_once_both_lose_the_sealing_key() {
    let federation = &small();
    ["ann", "bob"].iter().for_each(|name| federation.enrol_idle(name, ""));
    thread::scope(|scope| {
        for name in ["ann", "bob"] {
            scope.spawn(move || federation.out(&format!("revoke {name}")));
        }
    });
    assert_eq!(["ann", "bob", "p0"].map(|folder| federation.opens_new_loads(folder)), [false, false, true]);
}

#[test]
fn a_revocation_or_a_replacement_that_was_cut_short_waits_again_when_it_is_run_again() {
    let federation = small();
    federation.enrol_idle("ann", "");
    let replace = format!("enrol {} --replacing ann", federation.card_of("bob"));
    for words in [&replace, &replace, "revoke bob"] {
        federation.until_it_waits(words);
    }
    federation.run("revoke bob").says(0, "until no gateway can still seal");
    assert_eq!(["ann", "bob"].map(|folder| federation.opens_new_loads(folder)), [false; 2]);
    federation.run("revoke bob").says(1, "no peer named bob");
}

#[test]
fn a_replaced_key_opens_no_later_load_unless_it_is_only_retired() {
    let federation = small();
    federation.enrol_idle("ann", "");
    federation.enrol_idle("bob", "--replacing ann");
    assert!(!federation.opens_new_loads("ann"));
    federation.enrol_idle("cat", "--replacing bob --retire");
    assert_eq!(["ann", "bob", "cat"].map(|folder| federation.opens_new_loads(folder)), [false, true, true]);
}

#[test]
fn an_enrol_that_a_new_sealing_key_overtakes_does_not_take_that_key_from_its_peer() {
    let federation = small();
    let enrol = Running::start(&mut federation.command(&format!("enrol {}", federation.card_of("ann"))));
    // It runs for less than a block at a time, and so is caught between its order and its grant.
    eventually("its order is saved", || {
        enrol.signal(Signal::CONT);
        thread::sleep(Duration::from_millis(60));
        enrol.signal(Signal::STOP);
        federation.peers[0].put(json!({"@b0/clock/tick": "tock"}));
        federation.out("peers").contains("\tann\t").then_some(())
    });
    federation.until_it_waits("rekey --sealing-only");
    tokio::runtime::Runtime::new().unwrap().block_on(federation.root_as_writer());
    enrol.signal(Signal::CONT);
    enrol.line_with("is enrolled");
    assert!(federation.opens_new_loads("ann"));
}

#[test]
fn a_broker_with_more_sealing_keys_than_a_grant_holds_revokes_and_keeps_its_first_loads_and_request_keys() {
    let federation = small();
    federation.out(FACILITY);
    let book = |folder| federation.book_load(8, "L1 --request-key first", folder);
    let first = book("p0");
    federation.out("rekey --sealing-only");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (writer, root) = federation.root_as_writer().await;
        let mut keyring = Secret::new(&root, None).keyring(writer.client(), "b0").await.unwrap();
        let mut grants = Vec::new();
        while keyring.keys().len() < 500 {
            let key = SealingKey::from_seed(rand::random());
            keyring.add(key.clone());
            grants.extend((grants.len() < 8).then(|| keyring.grant("b0", key.public()).unwrap()));
        }
        grants.push(keyring.grant("b0", root.peer_key()).unwrap());
        let rows = Vec::from_iter(grants.into_iter().map(|(place, grant)| (place, Some(grant))));
        writer.request().put(&rows).await.unwrap();
    });
    for name in ["ann", "bob"] {
        federation.enrol_idle(name, "");
        federation.out(&format!("revoke {name}"));
        assert!(!federation.opens_new_loads(name));
    }
    let _cat = federation.join("cat", "");
    assert_eq!((federation.load_seen_by("cat", &first), book("cat")), (json!("L1"), first));
}

#[test]
fn an_invitation_of_the_last_release_is_refused_as_such() {
    let federation = Federation::start("--peers 1 --shards 1");
    let mut code = BASE64_URL_SAFE_NO_PAD.decode(&federation.out("invite")[3..]).unwrap();
    // It had a sealing key where the last byte now is.
    code.splice(code.len() - 5.., [1; 32]);
    code.extend((Hash::of("code", &code[..]).number() as u32).to_le_bytes());
    federation
        .run(&format!("join hl1{} --dir ann", BASE64_URL_SAFE_NO_PAD.encode(code)))
        .says(1, "another release");
}

#[test]
fn a_kiosk_keeps_its_tokens_over_a_restart_and_its_backup_revives_none() {
    let federation = small();
    let mut running = federation.join("kiosk", "--kiosk");
    let kiosk = federation.folder("kiosk");
    let settings: toml::Table =
        fs::read_to_string(federation.path("kiosk/settings.toml")).unwrap().parse().unwrap();
    let [kept, stolen] = ["kept", "stolen"].map(|name| Peer {
        token: federation.out(&format!("token create {name} --scope read --dir kiosk")),
        http: format!("http://127.0.0.1:{}", settings["http_port"]),
        ..kiosk.clone()
    });
    federation.out("backup save copy --dir kiosk");
    federation.out("token revoke stolen --dir kiosk");
    running.stop(Signal::TERM);
    running = federation.serving("peer --dir kiosk --progress");
    assert_eq!([&kept, &stolen].map(|peer| status(peer, "GET /v1/me")), [200, 401]);

    running.stop(Signal::TERM);
    let key = federation.key_of("kiosk");
    fs::remove_dir_all(federation.path("kiosk")).unwrap();
    federation.out(&format!("backup restore copy --root roots --key {key} --dir kiosk"));
    for _ in 0..2 {
        running = federation.serving("peer --dir kiosk --progress");
        assert_eq!(status(&stolen, "GET /v1/me"), 401);
        running.stop(Signal::TERM);
    }
}

#[test]
fn a_kiosks_backup_that_is_restored_into_its_emptied_folder_revives_no_token() {
    let federation = small();
    let mut running = federation.join("kiosk", "--kiosk");
    let stolen = Peer {
        token: federation.out("token create stolen --scope read --dir kiosk"),
        http: home::Home::at(federation.path("kiosk")).settings().unwrap().gateway_url(),
        ..federation.folder("kiosk")
    };
    federation.out("backup save copy --dir kiosk");
    federation.out("token revoke stolen --dir kiosk");
    running.stop(Signal::TERM);
    let key = federation.key_of("kiosk");
    for path in fs::read_dir(federation.path("kiosk")).unwrap().map(|it| it.unwrap().path()) {
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
    }
    federation.out(&format!("backup restore copy --root roots --key {key} --dir kiosk"));
    let _running = federation.serving("peer --dir kiosk --progress");
    assert_eq!(status(&stolen, "GET /v1/me"), 401);
}

#[test]
fn no_route_lets_a_token_write_the_peers_rows() {
    let federation = Federation::start("--peers 1 --shards 1");
    let (owner, row) = (&federation.peers[0], "@b0/.peers/sealing/a");
    let [held, own] = [row, SLOT].map(|key| json!({"keys": [key], "value": "x"}));
    for (route, body) in [
        ("bookings", json!({"any_of": [[SLOT], [row]], "value": "x"})),
        ("bookings", json!({"any_of": [[SLOT]], "value": "x", "also": {row: "x"}})),
        ("bookings", json!({"any_of": [[SLOT]], "value": "x", "replaces": held})),
        ("moves", json!({"from": own, "any_of": [[row]]})),
        ("releases", held),
    ] {
        owner.refuses(400, &format!("POST /v1/{route}"), body, "only peers write");
    }
    fs::write(federation.path("sheet.csv"), format!("key,value\n{row},x\n")).unwrap();
    assert!(format!("{:?}", federation.run("book-csv sheet.csv")).contains("only peers write"));
    assert_eq!(owner.get(&format!("/v1/keys/{row}"))["value"], Value::Null);
}

#[test]
fn a_rekey_that_is_run_again_does_not_bring_back_a_key_that_a_revoked_peer_has() {
    let federation = small();
    federation.out("keygen new.root --name b0");
    federation.out("rekey new.root --broker b0");
    let _ann = federation.join("ann", "--root new.root");
    assert!(federation.opens_new_loads("ann"));
    federation.out("revoke ann --root new.root");
    federation.out("rekey new.root --broker b0");
    assert_eq!(["ann", "p0"].map(|folder| federation.opens_new_loads(folder)), [false, true]);
}

#[test]
fn an_old_folder_revives_no_token_or_webhook_and_in_a_stall_serves_only_its_owner_and_its_monitor() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let (thief, honest) = (federation.token("stolen", "admin"), federation.token("ann", "book"));
    let receiver = TcpListener::bind("127.0.0.1:0").unwrap();
    federation.out(&format!("webhook add old http://{}/", receiver.local_addr().unwrap()));
    federation.out(FACILITY);
    federation.roll_tokens_back_after(|federation| {
        federation.out("token revoke stolen");
        federation.out("webhook remove old");
        federation.book_load(8, "L1", "p0");
    });

    let [owner, other] = &federation.peers[..] else { panic!() };
    let _alone = owner.restart_hasty();
    assert_eq!([&thief, &honest, owner].map(|peer| status(peer, "GET /v1/me")), [503, 503, 200]);
    assert_eq!([status(&honest, "GET /v1/status"), status(&honest, "GET /metrics")], [200; 2]);
    assert!(honest.ask("GET /v1/health", &[], "").1["shards"].is_array());
    assert_eq!(status(&federation.token("new", "read"), "GET /v1/me"), 200);

    let _other = other.restart();
    eventually("the log has been read", || (status(&honest, "GET /v1/me") == 200).then_some(()));
    assert_eq!((status(&thief, "GET /v1/me"), federation.out("webhook list")), (401, String::new()));
    let rows = owner.get("/v1/folders/@b0/.peers/revoked/")["rows"].clone();
    let deletion = json!({"writes": {rows[0]["key"].as_str().unwrap(): null}});
    owner.refuses(400, "POST /v1/transactions", deletion, "only peers write");
    receiver.set_nonblocking(true).unwrap();
    assert!(receiver.accept().is_err(), "a removed webhook was posted to");
}

#[test]
fn a_revocation_in_a_stall_holds_at_once_and_is_logged_when_the_log_moves() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let thief = federation.token("stolen", "book");
    federation.roll_tokens_back_after(|federation| {
        signal(federation.peers[1].pid, Signal::STOP);
        let (revoked, refusal) = (federation.run("token revoke stolen"), status(&thief, "GET /v1/status"));
        signal(federation.peers[1].pid, Signal::CONT);
        revoked.says(0, "the log does not have it yet");
        assert_eq!(refusal, 401);
        eventually("it is logged", || {
            federation.peers[0].get("/v1/folders/@b0/.peers/revoked/")["rows"].get(0).cloned()
        });
    });
    federation.resume();
    assert_eq!(status(&thief, "GET /v1/me"), 401);
}

#[test]
fn a_calendars_token_gets_nothing_else_and_is_stored_with_a_scope_that_the_last_release_knows() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let link = federation.out("token create outlook --scope calendar --link");
    let monitor = federation.token("prometheus", "metrics");
    federation.stop(Signal::TERM);
    federation.resume();
    let with = |token: &str| Peer { token: token.into(), ..monitor.clone() };
    assert_eq!(status(&with("none"), &format!("GET {}", link.strip_prefix(&monitor.http).unwrap())), 200);
    let subscriber = with(link.rsplit('=').next().unwrap());
    for request in
        ["GET /v1/appointments?day=2100-01-04", "GET /v1/keys/a/b", "GET /metrics", "POST /console/session"]
    {
        assert_eq!(status(&subscriber, request), 403, "{request}");
    }
    assert_eq!(status(&monitor, "GET /v1/calendar.ics"), 403);
    assert!(!fs::read_to_string(federation.path("p0/tokens.toml")).unwrap().contains("calendar"));
}

#[test]
fn a_program_calls_at_a_socket_that_no_other_user_can_take() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let token = federation.token("tms", "read").token;
    fs::create_dir(federation.path("shared")).unwrap();
    fs::set_permissions(federation.path("shared"), fs::Permissions::from_mode(0o1777)).unwrap();
    fs::set_permissions(federation.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    federation.run("socket shared/gateway").says(1, "another user can write");
    federation.run("socket genesis").says(1, "is no socket");
    federation.out("socket gateway");
    for _ in 0..2 {
        federation.stop(Signal::TERM);
        federation.resume();
        for (token, code) in [(&*token, "200"), ("none", "401")] {
            let (mut call, mut answer) = (UnixStream::connect(federation.path("gateway")).unwrap(), [0; 12]);
            write!(call, "GET /v1/me HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\r\n")
                .unwrap();
            call.read_exact(&mut answer).unwrap();
            assert_eq!(answer, *format!("HTTP/1.1 {code}").as_bytes());
        }
    }
}

#[test]
fn a_backup_shows_no_key_and_brings_back_a_peer_with_its_tokens_and_webhooks() {
    let federation = Federation::start("--shards 2");
    let peer = &federation.peers[0];
    ["new", "other"].iter().for_each(|name| _ = federation.out(&format!("keygen {name}.root --name b0")));
    federation.out("rekey new.root --broker b0");
    let (kept, stolen) = (federation.token("tms", "book"), federation.token("stolen", "book"));
    let receiver = TcpListener::bind("127.0.0.1:0").unwrap();
    federation.out(&format!("webhook add tms http://{}/", receiver.local_addr().unwrap()));
    federation.out("backup save copy --dir p0");
    federation.run("backup save copy --dir p0").says(1, "exists");
    let (backup, voting) = (fs::read(federation.path("copy")).unwrap(), peer.secret("voting"));
    assert!(!backup.windows(32).any(|some| some == voting || some == &hex::encode(voting).as_bytes()[..32]));
    federation.out("token revoke stolen");

    let key = federation.key_of("p0");
    let restore =
        |root| federation.run(&format!("backup restore copy --root {root}.root --key {key} --dir p0"));
    restore("new").says(1, "already");
    peer.kill();
    fs::remove_dir_all(federation.path("p0")).unwrap();
    restore("other").says(1, "another root key");
    restore("new").says(0, "");
    let _restored = peer.restart();
    peer.wait_until_serving();
    has(&kept.book(SLOT, "L1"), json!({"result": "booked"}));
    assert_eq!(status(&stolen, "GET /v1/me"), 401);
    federation.run("webhook list").says(0, "tms\thttp");
}

#[test]
fn a_backup_keeps_the_consent_to_upgrade_and_the_mark_of_a_machine_with_images() {
    let federation = small();
    federation.out("upgrade ready --dir p0");
    fs::write(federation.path("p0/may-roll-back"), "").unwrap();
    federation.out("https dispatch.acme.example");
    federation.out("backup save copy --dir p0");
    let key = federation.key_of("p0");
    federation.out(&format!("backup restore copy --root roots --key {key} --dir again"));
    assert!(federation.path("again/https-authority.crt").try_exists().unwrap());
    for name in [format!("ready-for-protocol-{}", proofs::Protocol::NEWEST), "may-roll-back".into()] {
        assert!(federation.path("again").join(&name).try_exists().unwrap(), "{name} is lost");
    }
}

#[test]
fn peers_lists_the_broker_that_is_named_with_no_root_key_and_a_root_key_acts_for_no_other() {
    let federation = small();
    for (flags, listed) in [("", "p0"), ("--broker b1", "p1"), ("--broker b1 --root roots", "p1")] {
        federation.run(&format!("peers --dir p0 {flags}")).says(0, &format!("\t{listed}\t"));
    }
    for command in ["invite", "revoke p0"] {
        federation.run(&format!("{command} --broker b1 --root roots")).says(1, "b0's root key, and not b1's");
    }
}

#[test]
fn doctor_and_status_fail_for_a_revoked_peer() {
    let federation = small();
    let ann = federation.join("ann", "");
    eventually("it has noted its enrolment", || federation.path("ann/enrolled").exists().then_some(()));
    federation.run("status --dir ann").says(0, "is serving");
    federation.out("revoke ann");
    for command in ["doctor", "status", "status --wait 1"] {
        federation.run(&format!("{command} --dir ann")).says(1, "revoked");
    }
    drop(ann);
    federation.run("doctor --dir ann").says(1, "revoked");
}

#[test]
fn a_resolution_that_cannot_pass_is_not_proposed() {
    let federation = small();
    let twin = federation.out("keygen twin.root --name b1");
    for (flags, why) in [
        ("--declare-held facility --steward b0", "facility/ is declared already"),
        ("--declare gate --declare-held gate", "gate/ is declared already"),
        ("--declare a/b", "only letters"),
        (&format!("--admit {twin}=1"), "taken by the broker b1"),
        ("--remove b1 --remove b1", "b1 is removed already"),
        ("--stake b0=0 --remove b1", "no broker with both stake and a peer that votes"),
    ] {
        federation.run(&format!("resolution propose change {flags}")).says(1, why);
    }
    federation.out("resolution propose change --remove b1 --declare gate");
}

#[test]
fn every_read_gives_its_blocks_date_and_one_that_asks_to_be_fresh_is_refused_in_a_stall() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    federation.out(FACILITY);
    let id = federation.book_load(8, "L1", "p0");
    federation.stop(Signal::TERM);
    let [_asked, other] = [0, 1].map(|nth| federation.peers[nth].restart_hasty());
    let peer = &federation.peers[0];
    let reads = [
        format!("keys/{SLOT}?"),
        "folders/dock/?".into(),
        format!("history/{SLOT}?"),
        "facilities/F?".into(),
        "appointments?day=2100-01-04&".into(),
        format!("appointments/{id}?"),
    ];
    for read in &reads {
        let fresh = format!("GET /v1/{read}min_height=1&fresh=true");
        eventually("it is proved fresh", || (status(peer, &fresh) == 200).then_some(()));
    }
    other.signal(Signal::STOP);
    eventually("the log is stuck", || peer.get("/v1/status")["stuck"].as_object().map(drop));
    let time = peer.get(&format!("/v1/blocks/{}", peer.height()))["time"].clone();
    for read in &reads {
        let answer = peer.send(&format!("GET /v1/{read}min_height=1"), &[], "");
        assert_eq!(answer.headers()["harborline-block-time"], time.to_string());
        let body: Value = serde_json::from_reader(answer.into_body().into_reader()).unwrap();
        assert_eq!(body.get("block_time"), body.get("height").and(Some(&time)), "{read}");
        assert_eq!(status(peer, &format!("GET /v1/{read}min_height=1&fresh=true")), 503, "{read}");
    }
    let missing = peer.send("GET /v1/facilities/G?min_height=1", &[], "");
    assert_eq!(missing.headers()["harborline-block-time"], time.to_string());
    has(&federation.run(&format!("get {SLOT} --min-height 1 --json")).json(0), json!({"block_time": time}));
    federation.run(&format!("appointment show {id} --min-height 1")).says(0, "as of the block of 2");
    assert_eq!(federation.run("list dock/ --min-height 1 --fresh").code, Some(1));
}
