//! A gateway as an office runs it: over TLS, with tokens of its own, and watched by an operator.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::harness::{DAY, Federation, PATIENCE, Peer, SLOT, eventually, has, signal};

impl Federation {
    /// The first peer, as the holder of a new token sees it.
    pub fn token(&self, name: &str, scope: &str) -> Peer {
        Peer { token: self.out(&format!("token create {name} --scope {scope}")), ..self.peers[0].clone() }
    }
}

/// A client that trusts the certificate that `https` has made in `folder`, and makes a new connection for each request.
pub fn trusting(folder: &std::path::Path) -> Agent {
    let pem = fs::read(folder.join("https-authority.crt")).unwrap();
    let roots = RootCerts::new_with_certs(&[Certificate::from_pem(&pem).unwrap()]);
    let config =
        Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(PATIENCE));
    config.max_idle_connections(0).tls_config(TlsConfig::builder().root_certs(roots).build()).build().into()
}

fn status(peer: &Peer, request: &str, body: &Value) -> u16 {
    peer.send(request, &[], &body.to_string()).status().as_u16()
}

#[test]
fn a_token_does_only_what_its_scope_allows_and_nothing_once_it_is_revoked() {
    let mut federation = Federation::start("--peers 1");
    let holders =
        ["metrics", "read", "book", "admin"].map(|scope| federation.token(&format!("{scope}-1"), scope));
    let (read, booking) = (format!("GET /v1/keys/{SLOT}"), json!({"any_of": [[SLOT]], "value": "load L1"}));
    let requests = ["GET /metrics", &read, "POST /v1/bookings", "GET /v1/tokens"];
    for (scope, holder) in holders.iter().enumerate() {
        for (needed, request) in requests.iter().enumerate() {
            assert_eq!(
                status(holder, request, &booking),
                if scope >= needed { 200 } else { 403 },
                "{request}"
            );
        }
        assert_eq!(holder.get("/v1/me")["may_write"], scope >= 2);
    }
    let [_, reader, booker, admin] = &holders;
    assert_eq!(status(booker, "POST /v1/tokens", &json!({"name": "more", "scope": "admin"})), 403);
    assert_eq!(status(booker, "DELETE /v1/tokens/admin-1", &Value::Null), 403);
    federation.run("token create read-1 --scope admin").says(1, "already");

    let watch = reader.send(&format!("GET /v1/watch/{DAY}"), &[], "").into_body().into_reader();
    federation.run("token revoke read-1").says(0, "revoked");
    assert_eq!(status(reader, &read, &Value::Null), 401);
    admin.put(json!({format!("{DAY}0900"): "after the revocation"}));
    assert!(BufReader::new(watch).lines().all(|line| !line.unwrap().contains("after the revocation")));

    federation.stop(Signal::TERM);
    federation.resume();
    assert_eq!([reader, booker].map(|holder| status(holder, &read, &Value::Null)), [401, 200]);
    federation.run("token list").says(0, "book-1\tbook");
    let files =
        ["p0/tokens.toml", "p0/peer.log"].map(|file| fs::read_to_string(federation.path(file)).unwrap());
    assert!(holders.iter().all(|holder| !files.concat().contains(&holder.token)));
}

#[test]
fn a_renewed_certificate_is_taken_up_though_a_connection_comes_between_its_two_files() {
    let mut federation = Federation::start("--peers 2 --shards 1");
    let port = operator::ports::Claims::for_later(1).unwrap();
    let listen = format!("127.0.0.1:{}", port[0]);
    federation.out(&format!("https 127.0.0.1 --listen {listen} --dir p0"));
    federation.stop(Signal::TERM);
    federation.resume();
    // This pair stands for the renewed one, whose key is made first.
    federation.out(&format!("https 127.0.0.1 --listen {listen} --dir p1"));
    let pem = fs::read(federation.path("p1/https.crt")).unwrap();
    fs::write(federation.path("p1/https.crt"), &pem).unwrap();
    let agent = trusting(&federation.path("p1"));
    let is_renewed = ["https.crt", "https.key"].map(|file| {
        system::fs::rename(federation.path("p1").join(file), federation.path("p0").join(file)).unwrap();
        agent.get(format!("https://{listen}/v1/health")).call().is_ok()
    });
    assert_eq!(is_renewed, [false, true]);
}

#[test]
fn a_running_peer_takes_up_a_certificate_in_other_files_and_keeps_it_until_it_stops() {
    let mut federation = Federation::start("--peers 2 --shards 1");
    let port = operator::ports::Claims::for_later(1).unwrap();
    let https = format!("https 127.0.0.1 --listen 127.0.0.1:{}", port[0]);
    federation.out(&format!("{https} --dir p0"));
    federation.stop(Signal::TERM);
    federation.resume();
    federation.out(&format!("{https} --dir p1"));
    let shows = |folder: &str| {
        trusting(&federation.path(folder))
            .get(format!("https://127.0.0.1:{}/v1/health", port[0]))
            .call()
            .is_ok()
    };
    assert_eq!(["p0", "p1"].map(shows), [true, false]);
    federation.out(&format!("{https} --certificate p1/https.crt --key p1/https.key --dir p0"));
    assert_eq!(["p0", "p1"].map(shows), [false, true]);
    federation.out("https --off --dir p0");
    assert_eq!(["p0", "p1"].map(shows), [false, true]);
}

#[test]
fn a_stopped_webhook_shows_in_the_metrics_until_it_is_resumed() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.out(&format!("webhook add tms {}/", federation.peers[0].http));
    federation.stop(Signal::TERM);
    let file = federation.path("p0/webhooks.toml");
    let stopped = fs::read_to_string(&file).unwrap().replace("is_stopped = false", "is_stopped = true");
    fs::write(file, stopped).unwrap();
    federation.resume();
    assert_eq!(federation.peers[0].metric("stalled_webhooks"), 1.0);
    federation.out("webhook resume tms");
    eventually("it goes on", || (federation.peers[0].metric("stalled_webhooks") == 0.0).then_some(()));
}

#[test]
fn another_machine_books_over_tls_with_a_named_token_and_a_renewed_certificate_needs_no_restart() {
    let mut federation = Federation::start("--peers 1");
    // On Linux this is not the address that the plain listener has.
    let host = if cfg!(target_os = "linux") { "127.0.0.77" } else { "127.0.0.1" };
    let listen = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
    let certify = |federation: &Federation| {
        federation.out(&format!("https {host} --listen {listen}"));
        trusting(&federation.path("p0"))
    };
    let first = certify(&federation);
    federation.stop(Signal::TERM);
    federation.resume();
    let link = federation.out("token create ann --scope book --link");
    let (url, token) = link.split_once("/#token=").unwrap();
    assert_eq!(url, format!("https://{listen}"));

    let book = |agent: &Agent, url: &str, token: &str, origin: &str| {
        let request = agent.post(format!("{url}/v1/bookings")).header("origin", origin);
        let body = json!({"any_of": [[SLOT]], "value": "load L1"}).to_string();
        request
            .header("authorization", format!("Bearer {token}"))
            .send(body)
            .map(|answer| answer.status())
            .ok()
    };
    let code = |code| ureq::http::StatusCode::from_u16(code).ok();
    assert_eq!(book(&first, url, &federation.peers[0].token, url), code(401));
    assert_eq!(book(&first, url, token, "https://elsewhere.example"), code(403));
    assert_eq!(book(&first, &url.replace("https", "http"), token, url), None);
    has(&federation.peers[0].get(&format!("/v1/keys/{SLOT}")), json!({"value": null}));
    assert_eq!(book(&first, url, token, url), code(200));
    has(&federation.peers[0].get(&format!("/v1/keys/{SLOT}")), json!({"value": "load L1"}));

    let second = certify(&federation);
    assert_eq!([first, second].map(|agent| book(&agent, url, token, url)), [None, code(200)]);
}

#[test]
fn without_a_quorum_the_log_says_so_health_fails_and_the_metrics_show_it() {
    let federation = Federation::start("");
    let [ann, bob, others @ ..] = &federation.peers[..] else { panic!() };
    let health = || ann.ask("GET /v1/health", &[], "");
    let logs =
        |words: &str| fs::read_to_string(federation.path("p0/peer.log")).unwrap().matches(words).count();
    bob.book(SLOT, "load L1");
    ann.book(SLOT, "load L2");
    ann.book(&format!("{DAY}0900"), "load L2");
    let ended = ["booked", "taken", "unknown"]
        .map(|result| ann.metric(&format!("writes_total{{result=\"{result}\"}}")));
    assert_eq!(ended, [1.0, 1.0, 0.0]);
    let waited = ann.metric(r#"request_seconds_sum{route="POST /v1/bookings",result="booked"}"#);
    assert!(0.0 < waited && waited < PATIENCE.as_secs_f64());
    let stage = |name| ann.metric(&format!("write_stage_seconds_sum{{stage=\"{name}\"}}"));
    assert!(0.0 < stage("commit") && stage("commit") < stage("whole"));
    let has_batched = |peer: &Peer| {
        peer.download("/metrics").contains(r#"harborline_batcher_stage_seconds_count{stage="certified"}"#)
    };
    eventually("a batcher has timed a booking", || federation.peers.iter().any(has_batched).then_some(()));
    assert_eq!(ann.metric(r#"gate_closings_total{gate="writes",signal="log"}"#), 0.0);
    eventually("it is healthy", || (health().0 == 200 && ann.metric("healthy") == 1.0).then_some(()));

    others.iter().for_each(|peer| signal(peer.pid, Signal::STOP));
    let names_them = |words: &str| words.contains("waiting for p2, p3");
    let seen = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        eventually("health fails, and says for whom", || {
            let (code, body) = health();
            (code == 503 && names_them(body["error"].as_str().unwrap())).then_some(())
        });
        eventually("the log says so", || (logs("the log is stuck") > logs("moving again")).then_some(()));
        assert!(ann.metric("healthy") == 0.0 && ann.metric("block_age_seconds") > 5.0);
        logs("moving again")
    }));
    others.iter().for_each(|peer| signal(peer.pid, Signal::CONT));
    let recoveries = seen.unwrap();
    eventually("it is healthy again", || {
        (health().0 == 200 && logs("moving again") > recoveries).then_some(())
    });
}

#[test]
fn a_new_port_keeps_the_certificate_and_a_misspelt_field_makes_no_webhook_or_token() {
    let federation = Federation::start("--peers 1");
    let after = |port: u16| {
        federation.out(&format!("https 127.0.0.1 --listen 127.0.0.1:{port}"));
        std::fs::read(federation.path("p0/https.crt")).unwrap()
    };
    assert!(after(7443) == after(7444));
    let peer = &federation.peers[0];
    peer.expect(
        400,
        "POST /v1/webhooks",
        json!({"name": "w", "url": "http://127.0.0.1:1/", "facility_id": "F"}),
    );
    peer.expect(400, "POST /v1/tokens", json!({"name": "t", "scope": "read", "facility": "F"}));
}
