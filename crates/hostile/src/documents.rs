//! Files that brokers send each other: exports, receipts and salvages.

use std::error::Error;
use std::sync::{Arc, LazyLock};

use client::export;
use fixtures::secret;
use proofs::chunk::Chunk;
use proofs::codec::{List, decode, encode};
use proofs::provenance::{Provenance, ReceiptFile, Witnesses};
use proofs::registry::Topic;
use proofs::row::Row;
use protocol::Stored;
use protocol::keeper::MemoryDisk;
use protocol::recovery::{Remains, Salvage};
use store::{Simulated, Store};

use crate::bytes::{journal, shelved};
use crate::history::{HISTORY, TIP};

fn provenance() -> Provenance {
    let log = &HISTORY.log;
    let epochs = List::first_of([4, TIP].map(|last| (log.pool(last).roster().clone(), log.sealed(last))));
    Provenance { landmark: None, epochs, leaf: log.tip.leaf.clone(), tie: log.extends(TIP, TIP) }
}

fn true_export() -> Vec<u8> {
    let log = &HISTORY.log;
    let mut file = encode(&(export::MAGIC, provenance(), log.tip.registry.excerpt(Topic::Brokers)));
    for shard in log.tip.table.shards().all() {
        let proof = log.tip.table.prove(shard).unwrap();
        let unfolded = proof.entry.folded.height.0 + 1..=TIP;
        let runs =
            Vec::from_iter(unfolded.filter_map(|at| log.block(at).runs.as_ref()?.get(&shard).cloned()));
        let chunk = log.view_of(shard, |view| Chunk::prove(view.tree, view.rows, None, 1 << 20)).unwrap();
        file.extend(encode(&(&proof, runs)));
        for kept in chunk.check(proof.entry.tree, None).unwrap().rows {
            file.extend(encode(&Some((&kept.row, kept.past()))));
        }
        file.push(0);
    }
    file
}

fn exported(file: &[u8]) -> Result<Vec<Row>, Box<dyn Error>> {
    let mut rows = Vec::new();
    let found = |row| {
        rows.push(row);
        Ok::<_, Box<dyn Error>>(())
    };
    export::read_to_restore(file, found)?.verify(&HISTORY.log.genesis, Witnesses::Believed)?;
    Ok(rows)
}

/// An export that is accepted has the true rows, and so has a receipt.
pub fn exports(bytes: &[u8]) {
    static ROWS: LazyLock<Vec<Row>> = LazyLock::new(|| exported(&true_export()).unwrap());
    assert!(exported(bytes).ok().is_none_or(|rows| rows == *ROWS));
    if let Ok(committed) = ReceiptFile::verify(bytes, &HISTORY.log.genesis, Witnesses::Believed) {
        let written = Vec::from_iter(HISTORY.body().rows(HISTORY.tip().height));
        assert!(committed.writes.iter().all(|row| written.contains(row)));
    }
}

pub fn export_seeds() -> Vec<Vec<u8>> {
    let receipt =
        ReceiptFile { provenance: provenance(), body: HISTORY.body(), index: 0, premise: None }.to_file();
    assert!(!exported(&true_export()).unwrap().is_empty());
    vec![true_export(), receipt]
}

fn salvage(peer: &str, disk: Simulated) -> Salvage {
    let genesis = &HISTORY.log.genesis;
    let (store, journal) = Store::open(Arc::new(disk), genesis.id()).unwrap();
    let stored = Stored::new(genesis, store.shelf());
    Salvage::gather(genesis, &secret(peer), &stored, journal, &MemoryDisk::default())
}

/// A drafter who has all of the history or none drafts from a rival's salvage, and keeps only true blocks. The rival
/// can sign anything, so its signature is not looked at.
pub fn salvages(bytes: &[u8]) {
    static OWN: LazyLock<[Salvage; 2]> =
        LazyLock::new(|| [shelved(journal()), Simulated::default()].map(|disk| salvage("b0.0", disk)));
    let (Ok(rival), genesis) = (decode::<Salvage>(bytes), &HISTORY.log.genesis) else { return };
    for own in &*OWN {
        let Ok(remains) = Remains::of(genesis, own, &[rival.clone(), own.clone()]) else { continue };
        assert_eq!(remains.kept.id, HISTORY.headers[remains.kept.id.height.0 as usize].id());
        assert!(remains.kept.id.height >= own.tip.header.height);
        _ = remains.successor(genesis, &Default::default()).map(|successor| remains.losses(&successor));
    }
}

pub fn salvage_seeds() -> Vec<Vec<u8>> {
    let seeds = [shelved(journal()), Simulated::default()].map(|disk| salvage("b1.0", disk));
    assert_eq!(Remains::of(&HISTORY.log.genesis, &seeds[1], &seeds).unwrap().kept.id, HISTORY.log.tip.id);
    seeds.iter().map(encode).collect()
}
