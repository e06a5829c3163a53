//! A peer that no one tends: it starts and stays up whatever happens around it, and warns before its room runs out.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, chown, symlink};
use std::process::Command;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, eventually, has, run};
use crate::laptops::change_settings;
use crate::office::trusting;

/// Every check has `words`, and the peer still takes writes.
fn assert_all_warn(federation: &Federation, field: &str, words: &str) {
    let peer = &federation.peers[0];
    let health = peer.get("/v1/health");
    assert!(health[field].as_str().is_some_and(|warning| warning.contains(words)), "{health}");
    federation.run("status --dir p0").says(0, words);
    federation.run("doctor --dir p0").says(1, words);
    peer.put(json!({"dock/yard/key": "written"}));
}

fn until_no_warning(peer: &Peer, field: &str) {
    eventually("the warning goes", || peer.get("/v1/health")[field].is_null().then_some(()));
}

#[test]
fn a_peer_starts_without_the_listeners_that_it_cannot_open_and_opens_each_once_it_can() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let port = operator::ports::Claims::for_later(1).unwrap();
    let (listen, socket) = (format!("127.0.0.1:{}", port[0]), federation.path("p0/api.sock"));
    federation.out(&format!("https 127.0.0.1 --listen {listen}"));
    federation.out(&format!("socket {}", socket.display()));
    federation.stop(Signal::TERM);
    let (key, aside) = (federation.path("p0/https.key"), federation.path("p0/aside"));
    system::fs::rename(&key, &aside).unwrap();
    fs::write(&socket, "another program's file").unwrap();
    let squatter = TcpListener::bind(&listen).unwrap();
    federation.resume();
    let peer = &federation.peers[0];
    assert_all_warn(&federation, "listener_warning", "https.key");
    assert_all_warn(&federation, "listener_warning", "is no socket");
    assert_eq!(peer.metric("failing_listeners"), 2.0);

    system::fs::rename(&aside, &key).unwrap();
    fs::remove_file(&socket).unwrap();
    eventually("only the port is missing", || {
        let warning = peer.get("/v1/health")["listener_warning"].to_string();
        (warning.contains(&format!("cannot listen on {listen}")) && !warning.contains("socket")).then_some(())
    });
    drop(squatter);
    until_no_warning(peer, "listener_warning");
    std::os::unix::net::UnixStream::connect(&socket).unwrap();
    assert!(trusting(&federation.path("p0")).get(format!("https://{listen}/v1/health")).call().is_ok());
}

/// Puts a certificate that ends in `days` in place of the first peer's.
fn certify_for(federation: &Federation, days: i64) {
    let (mut terms, key) = (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
    let day = Duration::from_secs(86_400);
    terms.not_after = (SystemTime::now() - 10 * day + day * (10 + days) as u32).into();
    home::write_private(&federation.path("p0/https.key"), key.serialize_pem().as_bytes()).unwrap();
    fs::write(federation.path("p0/https.crt"), terms.self_signed(&key).unwrap().pem()).unwrap();
}

#[test]
fn a_certificates_end_is_told_a_month_ahead_until_it_is_renewed() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let port = operator::ports::Claims::for_later(1).unwrap();
    let https = format!("https 127.0.0.1 --listen 127.0.0.1:{}", port[0]);
    federation.out(&https);
    federation.stop(Signal::TERM);
    federation.resume();
    let peer = &federation.peers[0];
    has(&peer.get("/v1/health"), json!({"listener_warning": null}));
    certify_for(&federation, 29);
    assert_all_warn(&federation, "listener_warning", "expires on");
    assert_eq!((peer.metric("certificate_seconds_left") / 86_400.0).round(), 29.0);
    certify_for(&federation, -1);
    assert_all_warn(&federation, "listener_warning", "expired on");
    federation.run(&format!("{https} --certificate p0/https.crt --key p0/https.key")).says(1, "expired on");
    federation.out(&https);
    has(&peer.get("/v1/health"), json!({"listener_warning": null}));
}

#[test]
fn devices_are_given_an_authority_for_one_name_whose_key_is_not_kept() {
    let federation = Federation::start("--peers 1 --shards 1");
    federation.run("https dispatch.acme.example").says(0, "https-authority.crt");
    let pem = fs::read(federation.path("p0/https-authority.crt")).unwrap();
    let (_, pem) = x509_parser::pem::parse_x509_pem(&pem).unwrap();
    let authority = pem.parse_x509().unwrap();
    let permitted = authority.name_constraints().unwrap().unwrap().value.permitted_subtrees.as_ref().unwrap();
    assert!(authority.is_ca());
    assert_eq!(
        Vec::from_iter(permitted.iter().map(|it| it.base.to_string())),
        ["DNSName(dispatch.acme.example)"]
    );
    let kept =
        rcgen::KeyPair::from_pem(&fs::read_to_string(federation.path("p0/https.key")).unwrap()).unwrap();
    assert_ne!(kept.public_key_raw(), &*authority.public_key().subject_public_key.data);
}

/// What p0 has of its TLS port: its certificate, its key and its settings.
fn tls_files(federation: &Federation) -> [String; 3] {
    ["crt", "key", "toml"]
        .map(|kind| fs::read_to_string(federation.path(&format!("p0/https.{kind}"))).unwrap())
}

#[test]
fn a_renewal_makes_a_new_certificate_and_leaves_the_port_where_it_is() {
    let federation = Federation::start("--peers 1 --shards 1");
    federation.out("https dispatch.acme.example --listen 127.0.0.1:7443");
    let [certificate, _, settings] = tls_files(&federation);
    federation.out("https dispatch.acme.example");
    let [renewed, _, kept] = tls_files(&federation);
    assert!(renewed != certificate && kept == settings, "{kept}");
    fs::write(federation.path("p0/https.toml"), &settings[..20]).unwrap();
    federation.run("https dispatch.acme.example").says(1, "give --listen");
}

#[test]
fn a_sound_certificate_is_not_replaced_by_one_that_no_device_would_take() {
    let federation = Federation::start("--peers 1 --shards 1");
    for host in ["::1", "*.acme.example", "office.example"] {
        federation.out(&format!("https {host} --listen 127.0.0.1:7443"));
        federation.out(&format!("https {host} --certificate p0/https.crt --key p0/https.key"));
    }
    let before = tls_files(&federation);
    for host in ["office.example:7443", "https://office.example", "office.example/", "10.0.0.1:7443", "[::1]"]
    {
        federation.run(&format!("https {host}")).says(1, "is no host's name");
    }
    for host in ["office.example.", "*.lan"] {
        federation.run(&format!("https {host}")).says(1, "nothing changed");
    }
    let another = "https other.example --certificate p0/https.crt --key p0/https.key";
    federation.run(another).says(1, "is not a certificate for other.example");
    assert_eq!(tls_files(&federation), before);
}

#[test]
fn a_peer_outlives_its_terminal() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.stop(Signal::TERM);
    let (peer, mut running) = (&federation.peers[0], federation.peers[0].restart());
    peer.wait_until_serving();
    running.signal(Signal::HUP);
    peer.put(json!({"dock/yard/key": "written"}));
    assert!(running.stop(Signal::TERM).success());
}

#[test]
fn a_service_file_names_the_link_that_was_called_and_not_its_target() {
    let federation = Federation::start("--peers 1 --shards 1");
    let link = federation.path("harborline");
    symlink(env!("CARGO_BIN_EXE_harborline"), &link).unwrap();
    for called in [link.to_str().unwrap(), "harborline"] {
        let mut command = Command::new(called);
        command.env("PATH", link.parent().unwrap()).args(["service", "--for", "systemd", "--dir"]);
        run(command.arg(federation.path("p0"))).says(0, link.to_str().unwrap());
    }
}

/// Only root can give a file away, so for anyone else there is nothing to go wrong.
#[test]
fn root_gives_what_it_writes_to_the_peers_own_user_and_to_no_one_else() {
    const NOBODY: u32 = 65_534;
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.stop(Signal::TERM);
    for (given, owner) in [("p0", 0), ("p0/secrets.toml", NOBODY)] {
        if chown(federation.path(given), Some(NOBODY), None).is_err() {
            return;
        }
        federation.out("https 127.0.0.1");
        for name in ["p0/https.toml", "p0/https.key", "p0/https.crt"] {
            assert_eq!(federation.path(name).metadata().unwrap().uid(), owner, "{name}");
        }
    }
    fs::remove_file(federation.path("p0/lock")).unwrap();
    federation.run("peer --dir p0").says(1, "Run it as that user");
}

#[test]
fn webhooks_go_through_the_proxy_in_the_settings() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let (peer, proxy) = (federation.peers[0].clone(), TcpListener::bind("127.0.0.1:0").unwrap());
    federation.stop(Signal::TERM);
    change_settings(&peer, json!({"webhook_proxy": format!("http://{}", proxy.local_addr().unwrap())}));
    federation.resume();
    federation.out("webhook add tms http://tms.invalid:8080/in");
    federation.out("facility put DC --time-zone UTC --doors 1 --hours mon-sun=06:00-18:00");
    federation.out("appointment book DC 2100-01-04T08:00:00Z --minutes 60 --load L1");
    let mut first = String::new();
    std::io::BufRead::read_line(&mut std::io::BufReader::new(proxy.accept().unwrap().0), &mut first).unwrap();
    assert!(first.starts_with("POST http://tms.invalid:8080/in "), "{first}");
}

#[test]
fn every_check_tells_of_a_disk_that_will_be_full_within_a_month() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    has(
        &federation.peers[0].get("/v1/status"),
        json!({"days_left": {"disk": null, "archive": null, "budget": null}}),
    );
    federation.stop(Signal::TERM);
    let (free, two_days_ago) =
        (system::fs::free_bytes(&federation.path("p0")).unwrap(), home::now().0 - 172_800_000);
    let note = format!("[[notes]]\nunix_ms = {two_days_ago}\ndisk_free = {}\narchive_used = 0\n", 100 * free);
    fs::write(federation.path("p0/data/room.toml"), note).unwrap();
    federation.resume();
    assert_all_warn(&federation, "room_warning", "this peer's disk is full in 0 days");
    assert_eq!(federation.peers[0].metric(r#"days_left{room="disk"}"#), 0.0);
}
