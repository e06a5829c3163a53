//! The federations that earlier releases made. `scripts/make-v1-fixture` and `make-v2-fixture` say what is in each.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{Federation, PATIENCE, eventually, run};

/// Made by release 882db9df.
pub type Version1 = Released<1>;
/// Made by release 9647447a.
pub type Version2 = Released<2>;

pub struct Released<const PROTOCOL: u16> {
    pub federation: Federation,
    /// The tokens, the webhook's secret and, by request key, each request with the answer that it got.
    pub made: Value,
    /// Where broker `b1`'s webhook posts. It is dropped last, once the peers have let go of their ports.
    pub receiver: TcpListener,
}

impl<const PROTOCOL: u16> Released<PROTOCOL> {
    /// The certified rosters have the peers' ports, which are the four after this one. `dev` never chooses any so low.
    /// Whoever listens on this port has them, and the next four for gateways, so tests that use a fixture take turns.
    const CLAIMED_PORT: u16 = 9900 - 20 * PROTOCOL;

    /// Unpacks the fixture and resumes it with this program. Its log is still on the protocol version that made it.
    pub fn open() -> Self {
        let deadline = Instant::now() + 10 * PATIENCE;
        let receiver = loop {
            match TcpListener::bind(("127.0.0.1", Self::CLAIMED_PORT)) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(100)),
                bound => break bound.expect("another program has the fixture's ports"),
            }
        };
        let dir = tempfile::tempdir().unwrap();
        let archive = &format!("{}/tests/v{PROTOCOL}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        run(Command::new("tar").args(["-xf", archive]).current_dir(&dir)).says(0, "");
        for peer in 0..4 {
            let path = dir.path().join(format!("p{peer}/settings.toml"));
            let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
            settings["http_port"] = i64::from(Self::CLAIMED_PORT + 5 + peer).into();
            fs::write(path, settings.to_string()).unwrap();
        }
        let made = serde_json::from_slice(&fs::read(dir.path().join("made.json")).unwrap()).unwrap();
        let mut old = Self { federation: Federation::begin_in(dir, "--trust-disk"), made, receiver };
        old.federation.wait_until_ready();
        old
    }

    /// What the old release answered to the request with this key. An appointment's or a pallet booking's key is its load.
    pub fn answer(&self, key: &str) -> &Value {
        self.made["requests"][key].get("answer").expect("the fixture has no such request")
    }

    /// Sends that request again, under its key.
    pub fn repeat(&self, key: &str) -> (u16, Value) {
        let made = &self.made["requests"][key];
        let body = if made["body"].is_null() { String::new() } else { made["body"].to_string() };
        let peer = &self.federation.peers[made["peer"].as_u64().unwrap() as usize];
        peer.ask(made["request"].as_str().unwrap(), &[("idempotency-key", key)], &body)
    }
}

impl Federation {
    /// Tells every peer to be ready, and waits until each has a block of the newest protocol version.
    pub fn switch(&self) {
        self.run("upgrade ready").says(0, "ready for protocol version");
        for peer in &self.peers {
            let has_switched = || peer.get("/v1/status")["protocol"] == proofs::Protocol::NEWEST.0;
            eventually("the log switches", || has_switched().then_some(()));
        }
    }
}
