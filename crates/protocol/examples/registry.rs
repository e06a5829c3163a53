//! What a large registry costs a seat. The log is real, but has no network.
//!
//! `cargo run --release -p harborline-protocol --example registry`

use std::sync::Arc;
use std::time::Instant;

use fixtures::{Log, broker, peer, secret};
use proofs::codec::{decode, encode, encoded_len};
use proofs::genesis::Founding;
use proofs::registry::{Action, Peer, Registry};
use proofs::settings::Settings;
use proofs::{BrokerId, Genesis, Time};

fn main() {
    [20_000, 200_000].into_iter().for_each(holding);
}

/// Only one peer of each broker votes here, since to check 200,000 voting keys takes minutes.
fn holding(peers: u32) {
    let (settings, brokers) = (Settings::default(), 3000);
    let voters: Vec<_> = (0..brokers).map(|broker| peer(broker, 0)).collect();
    let other = |number| {
        let name = format!("p{number}");
        let (key, broker) = (secret(&name).peer_key(), BrokerId(number % brokers));
        Peer { name: name.parse().unwrap(), key, broker, voter: None, ..voters[0].clone() }
    };
    let all = voters.iter().cloned().chain((brokers..peers).map(other)).collect();
    let registry = Registry::found(
        (0..brokers).map(|number| broker(number, 1)).collect(),
        all,
        Vec::new(),
        settings.shards,
        20,
    );
    let (name, registry) = ("large".parse().unwrap(), Arc::new(registry.unwrap()));
    let genesis = Genesis::new(Founding {
        name,
        time: Time(0),
        settings,
        registry,
        imported: Default::default(),
        predecessor: None,
        v2: Default::default(),
        v4: Default::default(),
    });
    let mut log = Log::new(genesis.unwrap().into());

    let time = |what: &str, times: u32, work: &mut dyn FnMut()| {
        let once = |_| Some(Instant::now()).inspect(|_| work()).map(|began| began.elapsed());
        println!(
            "{peers} peers: {what} takes {:.1?} at best",
            (0..times).filter_map(once).min().unwrap_or_default()
        );
    };
    let (registry, bytes) = (log.tip.registry.clone(), encode(&log.tip.registry));
    println!(
        "{peers} peers: {} bytes whole, and {} in the front of genesis",
        bytes.len(),
        log.genesis.to_front().len()
    );
    let (whole, mut sizes) = (registry.all_rows(), Vec::new());
    let mut fetched = whole.first_part();
    sizes.push(encoded_len(&fetched));
    while let Some(part) = fetched.gap().map(|gap| whole.part(gap)) {
        sizes.push(encoded_len(&part));
        fetched.fill(&part);
    }
    assert!(fetched.into_registry().is_whole());
    println!("{peers} peers: it is sent in parts of {sizes:?} bytes");
    time("a clone", 1000, &mut || drop(std::hint::black_box(Registry::clone(&registry))));
    time("decoding and hashing", 3, &mut || _ = decode::<Registry>(&bytes).unwrap().root());
    time("laying out the stake", 3, &mut || drop(registry.line()));
    log.idle(1);
    let draw = log.tip.id.height.0.next_multiple_of(settings.keeper_draw_blocks());
    log.idle(draw - 1 - log.tip.id.height.0);
    let tip = log.tip.clone();
    time("a block that draws a keeper", 50, &mut || {
        _ = tip.registry.next(settings, &tip.leaf, Time(0), &[], &[]).root()
    });
    log.idle(1);
    for count in [0, 100] {
        let beat = |number| {
            log.act(&format!("p{}", brokers + number), Action::Present(proofs::Epoch(1)))
                .committed_action()
                .unwrap()
        };
        let (deeds, tip): (Vec<_>, _) = ((0..count).map(beat).collect(), &log.tip);
        let what = format!("a block with {count} heartbeats");
        time(&what, 50, &mut || _ = tip.registry.next(settings, &tip.leaf, Time(0), &deeds, &[]).root());
    }
}
