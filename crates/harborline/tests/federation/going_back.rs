//! A folder may have gone back to an earlier release and come forward again. What that left behind is still understood.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, SLOT, has};
use crate::upgrade::fixture::Version1;

#[test]
fn a_quoted_request_key_that_is_stored_under_version_1_has_one_marker_which_both_spellings_find() {
    let old = Version1::open();
    let peer = &old.federation.peers[0];
    let requests = [
        ("book", "POST /v1/bookings", json!({"any_of": [[SLOT], ["dock/other"]], "value": "L1"})),
        ("add", "POST /v1/additions", json!({"add": {"@b0/count": 1}})),
        ("put", "POST /v1/transactions", json!({"writes": {"@b0/put": "1"}})),
    ];
    for (key, request, body) in &requests {
        let quoted = format!("\"{key}\"");
        let (status, first) = peer.ask(request, &[("idempotency-key", &quoted)], &body.to_string());
        assert_eq!(status, 200, "{first}");
        let marker = client::marker_key("b0", &quoted).unwrap();
        has(&peer.read(marker.as_str(), &first), json!({"value": null}));
    }
    let check_repeats = || {
        for (key, request, body) in &requests {
            for key in [key.to_string(), format!("\"{key}\"")] {
                has(
                    &peer.ask(request, &[("idempotency-key", &key)], &body.to_string()).1,
                    json!({"repeat": true}),
                );
            }
        }
    };
    check_repeats();
    old.federation.switch();
    check_repeats();
}

const WEBHOOKS: &str = "p0/webhooks.toml";

/// A peer with a rotated webhook, and its file of webhooks from before the rotation and after it.
fn rotated() -> (Federation, [String; 2]) {
    let federation = Federation::start("--peers 1 --shards 1");
    // Nothing is booked, so nothing is posted.
    let add = format!("webhook add tms {}/", federation.peers[0].http);
    let files = [&add, "webhook rotate tms"].map(|words| {
        federation.out(words);
        fs::read_to_string(federation.path(WEBHOOKS)).unwrap()
    });
    // Release 0.2.0 kept this file.
    let tms = &files[1].parse::<toml::Table>().unwrap()["tms"];
    let present = proofs::Hash::of("token", tms["secret"].as_str().unwrap());
    fs::write(federation.path("p0/rotated.toml"), format!("{present} = {}", tms["first_digest"])).unwrap();
    (federation, files)
}

fn restart_with(federation: &mut Federation, files: &[(&str, &str)]) {
    federation.stop(Signal::TERM);
    files.iter().for_each(|(name, text)| fs::write(federation.path(name), text).unwrap());
    federation.resume();
}

fn assert_revives_nothing(federation: &mut Federation, backups: &[String]) {
    for backup in backups {
        restart_with(federation, &[(WEBHOOKS, backup)]);
        has(&federation.peers[0].get("/v1/webhooks"), json!({"webhooks": []}));
    }
}

#[test]
fn a_webhook_stays_removed_though_the_first_release_has_dropped_its_first_digest() {
    let (mut federation, backups) = rotated();
    let rewritten = Vec::from_iter(backups[1].lines().filter(|line| !line.starts_with("first_digest")));
    restart_with(&mut federation, &[(WEBHOOKS, &rewritten.join("\n"))]);
    federation.out("webhook remove tms");
    assert_revives_nothing(&mut federation, &backups);
}

#[test]
fn a_rotated_webhook_that_the_first_release_has_removed_stays_removed() {
    let (mut federation, backups) = rotated();
    let file: toml::Table = backups[1].parse().unwrap();
    let noted = format!("{} = 0", proofs::Hash::of("token", file["tms"]["secret"].as_str().unwrap()));
    restart_with(&mut federation, &[(WEBHOOKS, ""), ("p0/revoked.toml", &noted)]);
    assert_revives_nothing(&mut federation, &backups);
}

#[test]
fn a_rotated_webhook_stays_removed_with_no_file_of_first_digests() {
    let (mut federation, backups) = rotated();
    fs::remove_file(federation.path("p0/rotated.toml")).unwrap();
    federation.out("webhook remove tms");
    assert_revives_nothing(&mut federation, &backups);
}

#[test]
fn a_token_and_its_webhook_outlast_a_release_that_drops_the_tokens_date() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let made = federation.out("token create tms --scope admin --expires-in 90days");
    let token = made.split_whitespace().last().unwrap();
    let tms = |federation: &Federation| Peer { token: token.into(), ..federation.peers[0].clone() };
    // Nothing is booked, so nothing is posted.
    tms(&federation).post("/v1/webhooks", json!({"name": "hook", "url": federation.peers[0].http}));
    let listed = federation.out("token list");
    let saved = fs::read_to_string(federation.path("p0/tokens.toml")).unwrap();
    // As release 0.2.0 saves the file.
    let undated = Vec::from_iter(saved.lines().filter(|line| !line.starts_with("expires_at"))).join("\n");
    restart_with(&mut federation, &[("p0/tokens.toml", &undated)]);
    has(&tms(&federation).get("/v1/webhooks")["webhooks"][0], json!({"name": "hook"}));
    assert_eq!(federation.out("token list"), listed);
    assert_eq!(fs::read_to_string(federation.path("p0/tokens.toml")).unwrap(), saved);

    // Release 0.3.0 kept no copy of the dates.
    restart_with(&mut federation, &[("p0/tokens.toml", &undated), ("p0/expiries.toml", "")]);
    assert_eq!(tms(&federation).ask("GET /v1/me", &[], "").0, 401);
    federation.run("token list").says(0, "is refused");
    federation.run("doctor --dir p0").says(1, "hook is not posting: token tms added it and may have expired");
}
