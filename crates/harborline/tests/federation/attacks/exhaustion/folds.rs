//! One broker's small writes make large folds.

use std::fs;
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Client, Config};
use futures::stream::{self, FuturesUnordered, StreamExt};
use proofs::{Folder, Genesis, SecretKey};
use rustix::process::Signal;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use super::super::seed;
use crate::harness::{DAY, Federation};

/// Of 750 writes.
const FAILURES_MAX: usize = 50;
const FOLD_TIME_MAX: Duration = Duration::from_secs(300);

/// Each peer can send 20 Mbit/s. Broker b3 fills a folder of its own with names that branch at every bit. Every 20 s it
/// then deletes the deepest of each, which is 7,600 short keys, and makes a fold of over 20 MB. Meanwhile b0 writes in
/// another folder five times a second.
#[test]
fn a_broker_that_makes_large_folds_does_not_stop_the_log() {
    let mut federation = Federation::start("--peers 4 --epoch-blocks 1000");
    federation.stop(Signal::TERM);
    for peer in &federation.peers {
        let path = peer.data.with_file_name("settings.toml");
        let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        settings.insert("upload_kb_per_s".into(), 2500.into());
        fs::write(path, settings.to_string()).unwrap();
    }
    federation.resume();
    let genesis = Arc::new(Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap());
    let (runtime, writers) =
        (Runtime::new().unwrap(), fs::read_to_string(federation.path("writers")).unwrap());
    let _inside = runtime.enter();
    let connect = |broker, patience| {
        let config = Config { patience: Duration::from_secs(patience), ..Config::new(genesis.clone()) };
        Client::connect(config)
            .unwrap()
            .broker(SecretKey::from_seed(seed(writers.lines().nth(broker).unwrap())))
    };
    let (booker, rogue) = (connect(0, 10), connect(3, 120));

    let (combs, depth) = (0..7600, 12);
    let stem = |comb: u32, depth| format!("@b3/combs/{comb:04x}{}", "`".repeat(depth));
    let tooth = |comb, nth: usize| format!("{}{}", stem(comb, nth / 7), char::from(b'`' ^ 1 << (nth % 7)));
    let teeth =
        Vec::from_iter(combs.clone().flat_map(|comb| (0..7 * depth).map(move |nth| tooth(comb, nth))));
    let tips = Vec::from_iter(combs.map(|comb| stem(comb, depth)));
    let folder_hash = "@b3/combs/".parse::<Folder>().unwrap().hash();
    let delete = async |keys: &[String]| {
        _ = rogue.request().put(&Vec::from_iter(keys.iter().map(|key| (key.parse().unwrap(), None)))).await;
    };
    // Says how many writes were not saved within 10 s.
    let book = async |seconds: u32| {
        let one = async |nth: u32| {
            sleep(Duration::from_millis(200) * nth).await;
            booker
                .request()
                .put(&[(format!("{DAY}{nth}").parse().unwrap(), "load".parse().ok())])
                .await
                .is_ok()
        };
        let writes = FuturesUnordered::from_iter((0..5 * seconds).map(one));
        writes.filter(|is_saved| ready(!is_saved)).take(FAILURES_MAX).count().await
    };
    runtime.block_on(async {
        let began = Instant::now();
        stream::iter(teeth.chunks(1000)).for_each_concurrent(2, delete).await;
        println!("{} rows written in {:?}", teeth.len(), began.elapsed());
        assert_eq!(book(20).await, 0);
        let before = booker.client().latest().await.unwrap().height;
        let attack = stream::iter(0..).for_each(async |_| {
            stream::iter(tips.chunks(1000)).for_each_concurrent(8, delete).await;
            sleep(Duration::from_secs(20)).await;
        });
        tokio::select! {
            failed = book(150) => assert!(failed < FAILURES_MAX, "the log stood still"),
            () = attack => {}
        }
        // Nor may the shard be stuck, since other brokers' folders are in it too.
        let (shard, deadline) =
            (genesis.federation().settings.shards.of(&folder_hash), Instant::now() + FOLD_TIME_MAX);
        let entry = async || Some(booker.client().entries().await.ok()?.2.swap_remove(shard.0.into()).entry);
        while entry().await.is_none_or(|entry| entry.folded.height <= before) {
            assert!(Instant::now() < deadline, "no large fold has landed");
            sleep(Duration::from_secs(1)).await;
        }
    });
}
