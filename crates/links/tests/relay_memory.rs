//! A relay's memory. The test measures its own process, so it has a program to itself.
#![cfg(target_os = "linux")]

use std::time::Duration;

use futures::{SinkExt, StreamExt};
use harborline_links::*;
use iroh_relay::client::{Client, ClientBuilder};
use iroh_relay::protos::relay::{ClientToRelayMsg, RelayToClientMsg};
use proofs::{FederationId, Hash, SecretKey};
use tokio::runtime::Runtime;
use tokio::time::sleep;

fn resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

async fn call_at(relay: &str, secret: iroh::SecretKey) -> Client {
    let url = format!("http://{relay}/?federation={}", Hash::ZERO).parse::<iroh::RelayUrl>().unwrap();
    let tls = iroh::tls::CaTlsConfig::default().client_config(iroh_relay::tls::default_provider()).unwrap();
    ClientBuilder::new(url, secret, Default::default()).tls_client_config(tls).connect().await.unwrap()
}

/// All strangers together have a budget of 128 MB, which may be overdrawn by as much again.
#[test]
fn strangers_who_read_slowly_at_a_relay_stay_within_their_budget() {
    Runtime::new().unwrap().block_on(async {
        let listener = Listener::bind("127.0.0.1:0").unwrap();
        let relay = listener.address().to_string();
        let config = Config::new(SecretKey::from_seed([1; 32]), FederationId(Hash::ZERO));
        let config = Config { listener: Some(listener), address: relay.parse().ok(), relay: true, ..config };
        let (_links, before) = (Links::start(config, |_| async {}), resident_mb());

        let mut sender = call_at(&relay, iroh::SecretKey::from_bytes(&[2; 32])).await;
        for seed in 3..43 {
            let secret = iroh::SecretKey::from_bytes(&[seed; 32]);
            let (dst_endpoint_id, mut slow) = (secret.public(), call_at(&relay, secret).await);
            tokio::spawn(async move {
                while let Some(Ok(message)) = slow.next().await {
                    if let RelayToClientMsg::Ping(data) = message {
                        _ = slow.send(ClientToRelayMsg::Pong(data)).await;
                    }
                    sleep(Duration::from_millis(200)).await;
                }
            });
            for _ in 0..512 {
                let datagrams = vec![0u8; 60_000].into();
                _ = sender.send(ClientToRelayMsg::Datagrams { dst_endpoint_id, datagrams }).await;
            }
        }
        sleep(Duration::from_secs(5)).await;
        let after = resident_mb();
        assert!(after < before + 400, "40 strangers took the relay from {before} MB to {after} MB");
    })
}
