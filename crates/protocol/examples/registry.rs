//! What joining costs in proofs, and what a large registry costs a seat. The log is real, but has no network.
//!
//! `cargo run --release -p harborline-protocol --example registry`

use std::sync::Arc;
use std::time::Instant;

use fixtures::{Log, broker, found, peer, secret, voting};
use proofs::codec::{decode, encode, encoded_len};
use proofs::genesis::{Founding, Settings};
use proofs::registry::{Action, Peer, Registry, Topic};
use proofs::{BrokerId, Genesis, Height, Shard, Time, landmark};

const BROKERS: u32 = 1000;
/// The most that a newcomer fetches, if landmarks are two epochs apart.
const ROSTERS: usize = 3;

fn main() {
    [20_000, 200_000].into_iter().for_each(holding);
    println!("epochs\tpeers\troute\troster\theader\town rows\tworst total (bytes)");
    std::thread::scope(|scope| {
        for (epochs, peers) in
            [(12, 1000), (108, 1000), (1008, 1000), (10_008, 1000), (12, 5000), (12, 20_000)]
        {
            scope.spawn(move || joining(epochs, peers));
        }
    });
}

fn joining(epochs: u64, peers: u32) {
    let settings = Settings { epoch_blocks: 2, presence_epochs: u8::MAX, ..Settings::default() };
    let genesis = found(&[(1, peers / BROKERS); BROKERS as usize], settings);
    let mut log = Log::new(genesis.clone());
    for epoch in 1..=epochs {
        let beating =
            genesis.registry().peers().filter(|(id, _)| (u64::from(id.0) + epoch).is_multiple_of(200));
        let beats: Vec<_> =
            beating.map(|(_, peer)| log.act(&peer.name, Action::Present(log.opening().0.epoch()))).collect();
        log.add(&beats);
        log.idle(1);
        // Ten thousand pools would not fit in memory.
        let tip = log.tip.clone();
        log = Log::new(genesis.clone());
        log.tip = tip;
    }
    let closing = log.tip.clone();
    let digest = landmark::digest(genesis.id(), closing.id, closing.header().brokers);
    let cosign = |broker| Action::Cosign(closing.id.height, voting(&format!("b{broker}")).sign(&digest));
    log.add(&Vec::from_iter((0..BROKERS).map(|broker| log.act(&format!("b{broker}.0"), cosign(broker)))));

    let route = log.tip.registry.route(Height(0)).expect("every broker signed");
    route.verify(&genesis, &genesis.header(), closing.leaf.clone()).expect("it is honest");
    let own = log.tip.registry.excerpt(Topic::Keepers(Shard(0)));
    let (route, own) = (encoded_len(&(route, &closing.leaf)), encoded_len(&own));
    let (roster, header) = (encoded_len(log.pool(1).roster()), encoded_len(&log.sealed(1)));
    println!(
        "{epochs}\t{peers}\t{route}\t{roster}\t{header}\t{own}\t{}",
        route + ROSTERS * (roster + header) + own
    );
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
    time("a clone", 1000, &mut || drop(std::hint::black_box(Registry::clone(&registry))));
    time("decoding and hashing", 3, &mut || _ = decode::<Registry>(&bytes).unwrap().root());
    time("laying out the stake", 3, &mut || drop(registry.line()));
    log.idle(1);
    for count in [0, 100] {
        let beat = |number| {
            log.act(&format!("p{}", brokers + number), Action::Present(proofs::Epoch(1))).deed().unwrap()
        };
        let (deeds, tip): (Vec<_>, _) = ((0..count).map(beat).collect(), &log.tip);
        let what = format!("a block with {count} heartbeats");
        time(&what, 50, &mut || _ = tip.registry.next(settings, &tip.leaf, Time(0), &deeds).root());
    }
}
