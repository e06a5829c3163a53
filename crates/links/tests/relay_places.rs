//! Who gets the few endpoints that a low limit on files allows. The test lowers its own process's limit.
#![cfg(target_os = "linux")]

use std::time::Duration;

use harborline_links::*;
use proofs::{BrokerId, Contact, FederationId, Hash, SecretKey};
use rustix::process::{Resource, Rlimit, setrlimit};

const PLACES: u8 = 8;

fn start(seed: u8, change: impl FnOnce(Config) -> Config) -> Links {
    Links::start(change(Config::new(SecretKey::from_seed([seed; 32]), FederationId(Hash::ZERO))), |_| async {
    })
}

#[tokio::test]
async fn a_broker_that_runs_many_relays_does_not_keep_a_member_from_anothers() {
    let files = Some(32 * u64::from(PLACES));
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let (member, mut running) = (start(0, |config| config), Vec::new());
    for (seed, broker) in (1..=PLACES).map(|seed| (seed, 0)).chain([(PLACES + 1, 1)]) {
        let listener = Listener::bind("127.0.0.1:0").unwrap();
        let (port, listener) = (listener.address().to_string(), Some(listener));
        let relay = start(100 + seed, |config| Config {
            listener,
            address: port.parse().ok(),
            relay: true,
            ..config
        });
        let kiosk = start(seed, |config| Config { address: via(&[&port]), ..config });
        let key = kiosk.key();
        running.push((relay, kiosk));
        member.learn(Contact { key, address: via(&[port]).unwrap() });
        member.attribute(key, BrokerId(broker));
        let reached = async {
            while !member.is_up(&key) {
                running
                    .iter()
                    .for_each(|(_, kiosk)| member.send(&kiosk.key(), Channel::Urgent, "feed".into()));
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        assert!(
            tokio::time::timeout(Duration::from_secs(60), reached).await.is_ok(),
            "kiosk {seed} was not reached"
        );
    }
}
