//! What links cost on loopback, both ends together: `cargo bench -p harborline-links`. Linux only.

use std::future::ready;
use std::time::{Duration, Instant};

use bytes::Bytes;
use harborline_links::{Channel, Config, Event, Links, Listener};
use proofs::{Contact, FederationId, Hash, SecretKey};
use tokio::sync::mpsc;
use tokio::time::sleep;

fn config() -> Config {
    Config::new(SecretKey::from_seed(rand::random()), FederationId(Hash::ZERO))
}

fn process(file: &str, field: usize) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split(' ').nth(field).unwrap().parse().unwrap()
}

fn cpu_s() -> f64 {
    (process("stat", 13) + process("stat", 14)) / 100.0
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let listener = Listener::bind("127.0.0.1:0").unwrap();
    let address = listener.address().to_string().parse().unwrap();
    let (votes, mut heard_votes) = mpsc::unbounded_channel();
    let peer = Links::start(Config { listener: Some(listener), ..config() }, move |event| {
        if matches!(event, Event::Received { messages, .. } if messages.iter().any(|message| message == "vote"))
        {
            votes.send(()).unwrap();
        }
        ready(())
    });
    let contact = Contact { key: peer.key(), address };
    let clients = Vec::from_iter((0..2000).map(|_| Links::start(config(), |_| ready(()))));
    sleep(Duration::from_millis(100)).await;

    let (cpu, pages) = (cpu_s(), process("statm", 1));
    for client in &clients {
        client.learn(contact.clone());
        client.send(&contact.key, Channel::Urgent, "vote".into());
        heard_votes.recv().await;
    }
    let (us, kib) = ((cpu_s() - cpu) * 1e6 / 2000.0, (process("statm", 1) - pages) * 4.0 / 2000.0);
    println!("a connection: {us:.0} µs to make, {kib:.1} KiB to keep");

    let client = &clients[0];
    let (cpu, mut tick) = (cpu_s(), tokio::time::interval(Duration::from_millis(1)));
    for _ in 0..3000 {
        tick.tick().await;
        (0..30).for_each(|_| client.send(&contact.key, Channel::Urgent, vec![0; 300].into()));
    }
    println!("30,000 messages of 300 bytes a second: {:.1} µs each", (cpu_s() - cpu) * 1e6 / 90_000.0);

    peer.learn(Contact { key: client.key(), ..contact.clone() });
    let (cpu, start, fold) = (cpu_s(), Instant::now(), Bytes::from(vec![0; 8 << 20]));
    let (before, mut waits) = (peer.counters().received_bytes, Vec::new());
    for sent in 0..256 {
        client.send(&contact.key, Channel::Bulk, fold.clone());
        let asked = Instant::now();
        client.send(&contact.key, Channel::Urgent, "vote".into());
        heard_votes.recv().await;
        waits.push(asked.elapsed());
        until(|| peer.counters().received_bytes - before >= sent * fold.len() as u64).await;
    }
    let bytes = (peer.counters().received_bytes - before) as f64;
    let (ns, mb_s) = ((cpu_s() - cpu) * 1e9 / bytes, bytes / 1e6 / start.elapsed().as_secs_f64());
    waits.sort();
    println!(
        "bulk: {ns:.2} ns a byte, {mb_s:.0} MB/s; a vote behind it: p50 {:?}, p99 {:?}",
        waits[128], waits[253]
    );
}
