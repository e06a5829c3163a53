//! A spare header file may be far behind the others. It neither refuses a recovery nor vouches for one.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use harborline_client::{Client, Config, Error};
use proofs::genesis::Founding;
use proofs::registry::Predecessor;
use proofs::settings::Settings;
use proofs::{CertifiedHeader, Genesis, Hash, Height, Leaf};

use crate::harness::{Federation, PEERS, root_of};

/// The leaves at heights 1 to 3, of which only the last has the founders as its brokers.
async fn leaves(federation: &Federation) -> Vec<Leaf> {
    federation.reach(Height(3)).await;
    let (client, mut leaves) = (federation.client().0, Vec::new());
    for height in 1..=3 {
        let mut leaf = client.header(Height(height)).await.unwrap().leaf().clone();
        leaf.header.table = federation.genesis.table().root();
        if height < 3 {
            leaf.header.brokers = Hash::ZERO;
        }
        leaves.push(leaf);
    }
    leaves
}

async fn store(genesis: &Arc<Genesis>, path: &Path, leaf: &Leaf) {
    let pin = Some(CertifiedHeader::vouched(leaf.clone(), leaf.id()).unwrap());
    let config = Config { pin, header_file: Some(path.into()), ..Config::new(genesis.clone()) };
    let _pinned = Client::connect(config).unwrap();
    // Time is paused, and stands still while the pin is being written.
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(start(genesis, path), Ok(leaf.header.height));
}

fn recover(old: &Genesis, last: &Leaf) -> Arc<Genesis> {
    let predecessor = Predecessor {
        id: old.id(),
        last: last.clone(),
        last_blocks: Default::default(),
        table: old.table(),
        beginnings: Default::default(),
        earlier: proofs::codec::List::first_of(old.lineage()),
        signers: Arc::new(old.registry().only_brokers()),
    };
    let settings = Settings { origin: last.header.height.next(), ..old.federation().settings };
    let founding = Founding { settings, predecessor: Some(predecessor.into()), ..old.founding().clone() };
    let mut new = Genesis::new(founding).unwrap();
    (0..PEERS).for_each(|broker| _ = new.sign(&root_of(broker)));
    new.into()
}

fn start(genesis: &Arc<Genesis>, path: &Path) -> Result<Height, Error> {
    let config = Config { header_file: Some(path.into()), ..Config::new(genesis.clone()) };
    Ok(Client::connect(config)?.tip().height)
}

#[tokio::test(start_paused = true)]
async fn a_spare_from_before_the_brokers_changed_refuses_no_recovery_and_takes_no_client_back() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let (old, leaves, path) = (&federation.genesis, leaves(&federation).await, dir.path().join("header"));
    store(old, &path, &leaves[2]).await;
    store(old, &dir.path().join("header.1"), &leaves[0]).await;

    let new = recover(old, &leaves[2]);
    let (first, back) = (start(&new, &path), start(old, &path));
    assert!(back.is_err() || back == Ok(Height(3)), "it went back to {back:?}, after {first:?}");
    assert_eq!([first, start(&new, &path)], [Ok(Height(4)), Ok(Height(4))]);
    assert_eq!(start(&recover(&new, &new.leaf()), &path), Ok(Height(5)));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_is_held_to_the_highest_header_in_any_file_and_a_refusal_loses_none() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let (old, leaves) = (&federation.genesis, leaves(&federation).await);
    let (mut low, mut high) = (leaves[1].clone(), leaves[2].clone());
    std::mem::swap(&mut low.header.brokers, &mut high.header.brokers);
    for (name, in_main, in_spare) in [("one", &low, &high), ("other", &high, &low)] {
        let path = dir.path().join(name);
        store(old, &path, in_main).await;
        store(old, &path.with_added_extension("1"), in_spare).await;
        // The one leaves a block out, and the other is signed by those who were the brokers before.
        for last in [&low, &high] {
            let refusal = start(&recover(old, last), &path).unwrap_err().to_string();
            assert!(refusal.contains("the new genesis is refused"), "{refusal}");
        }
        assert_eq!(start(old, &path), Ok(Height(3)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_emptied_header_file_is_damaged_and_one_that_was_never_written_is_not() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let path = dir.path().join("header");
    let connect = || {
        Client::connect(Config { header_file: Some(path.clone()), ..Config::new(federation.genesis.clone()) })
    };
    for _ in 0..2 {
        connect().unwrap();
    }
    std::fs::write(&path, "").unwrap();
    assert!(matches!(connect(), Err(Error::HeaderFile { .. })));
}
