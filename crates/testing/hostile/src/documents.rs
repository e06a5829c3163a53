//! Files that brokers send each other: exports, receipts and salvages.

use std::error::Error;
use std::sync::{Arc, LazyLock};

use client::export;
use fixtures::secret;
use proofs::chunk::Chunk;
use proofs::codec::{List, decode, encode};
use proofs::legacy;
use proofs::provenance::{Earlier, Held, Premise, Provenance, ReceiptFile, Witnesses};
use proofs::read::{HistoryProof, KeyRange, Scan, ScanProof};
use proofs::registry::Topic;
use proofs::row::Row;
use proofs::{Height, Key};
use protocol::Stored;
use protocol::keeper::MemoryDisk;
use protocol::recovery::{Remains, Salvage};
use store::{Simulated, Store};

use crate::bytes::{persisted, wal};
use crate::history::{HISTORY, TIP};

const LEGACY_FILES: [&[u8]; 2] = [
    include_bytes!("../../../harborline/tests/exports/7089d78/genesis"),
    include_bytes!("../../../harborline/tests/exports/7089d78/snapshot"),
];

fn provenance() -> Provenance {
    let log = &HISTORY.log;
    let epochs = List::first_of([4, TIP].map(|last| (log.pool(last).roster().clone(), log.sealed(last))));
    Provenance { checkpoint: None, epochs, leaf: log.tip.leaf.clone(), tie: log.extends(TIP, TIP) }
}

fn true_export() -> Vec<u8> {
    let log = &HISTORY.log;
    let mut file = encode(&(
        export::MAGIC,
        provenance(),
        log.tip.registry.registry_proof(Topic::Accounts),
        proofs::Generation(0),
    ));
    if log.tip.leaf.header.protocol.has(proofs::Rule::DatedGenerations) {
        let of_genesis = log.genesis.generation_dates();
        file.extend(encode(&proofs::generations::DatesClaim { of_genesis, origins: List::default() }));
    }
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
    export::read(file, found)?.verify(&HISTORY.log.genesis, Witnesses::Believed)?;
    Ok(rows)
}

/// An export that is accepted has the true rows, and so has a receipt, for its writes and for its premise.
pub fn exports(bytes: &[u8]) {
    static ROWS: LazyLock<Vec<Row>> = LazyLock::new(|| exported(&true_export()).unwrap());
    assert!(exported(bytes).ok().is_none_or(|rows| rows == *ROWS));
    // No door was ever held in this log.
    assert!(freight::ClaimReceipt::verify(bytes, &HISTORY.log.genesis, Witnesses::Believed).is_err());
    static LEGACY: LazyLock<(legacy::Genesis, proofs::Leaf)> = LazyLock::new(|| {
        let [genesis, mut export] = LEGACY_FILES;
        (legacy::Genesis::read(genesis).unwrap(), legacy::Export::read(&mut export).unwrap().leaf().clone())
    });
    assert!(legacy::Genesis::read(bytes).is_none_or(|genesis| genesis.federation() == LEGACY.0.federation()));
    let vouched = legacy::Export::read(&mut &bytes[..]).and_then(|export| export.verify(&LEGACY.0).ok());
    assert!(vouched.is_none_or(|block| *block.header.leaf() == LEGACY.1));
    if let Ok(committed) = ReceiptFile::verify(bytes, &HISTORY.log.genesis, Witnesses::Believed) {
        assert!(committed.writes.iter().all(|row| written().any(|each| each == *row)));
        if let Some((key, held)) = committed.premise {
            let last = written().filter(|row| row.key == key && row.position <= committed.writes[0].position);
            assert!(matches!(held, Held::Row(row) if row == last.last()));
        }
    }
}

fn written() -> impl Iterator<Item = Row> {
    HISTORY.bodies.iter().zip(1..).flat_map(|(body, height)| body.rows(Height(height)))
}

/// A receipt for a write at `height`, which also proves what `name` held then.
fn receipt_with(name: &str, height: u64) -> Vec<u8> {
    let (log, key) = (&HISTORY.log, Key::new(name).unwrap());
    let earlier = |at: u64| Earlier { leaf: log.block(at).state.leaf.clone(), tie: log.extends(at, TIP) };
    let body = |at: u64| HISTORY.bodies[at as usize - 1].clone();
    let heights = written().filter(|row| row.key == key).map(|row| row.position.height.0);
    let (before, since): (Vec<_>, Vec<_>) = heights.partition(|at| *at < height);
    let history = since.first().map(|_| log.view(name, |view| HistoryProof::prove(view, &key).unwrap()));
    let written = before.last().filter(|_| history.is_some()).map(|at| (earlier(*at), body(*at)));
    let premise = Premise { block: earlier(height), key, read: log.prove(name), history, written };
    let index = body(height).rows(Height(height)).next().unwrap().position.index;
    let premise = Some(Box::new(premise));
    let file = ReceiptFile { provenance: provenance(), body: body(height), index, premise }.to_file();
    ReceiptFile::verify(&file, &log.genesis, Witnesses::Believed).unwrap();
    file
}

/// A receipt with true proofs that its facility has no owner.
fn appointment_receipt() -> Vec<u8> {
    let name = fixtures::claims::dock().name;
    let prove = |key: Key| {
        let scan = Scan::new(vec![(KeyRange::only(&key), None)]).unwrap();
        (
            KeyRange::only(&key),
            List::first_of(HISTORY.log.view(key.as_str(), |view| ScanProof::prove(view, &scan))),
        )
    };
    let (holder, tag, before, skips_evicted, strays) = Default::default();
    let (scans, pages) = (
        List::first_of(name.deed_keys().into_iter().map(prove)),
        List::first_of([fixtures::claims::page(0)]),
    );
    let subject =
        freight::Subject { facility: name.label, holder, tag, pages, before, skips_evicted, strays };
    freight::ClaimReceipt { provenance: provenance(), subject, scans }.to_file()
}

pub fn export_seeds() -> Vec<Vec<u8>> {
    let receipt =
        ReceiptFile { provenance: provenance(), body: HISTORY.body(), index: 0, premise: None }.to_file();
    assert!(!exported(&true_export()).unwrap().is_empty());
    // Its key is unchanged since, written before and since, written only since, and written in its own block.
    let premises = [("dock/1", 5), ("dock/0", 4), ("dock/0", 2), ("dock/0", TIP)];
    [true_export(), receipt, appointment_receipt()]
        .into_iter()
        .chain(premises.map(|(key, at)| receipt_with(key, at)))
        .chain(LEGACY_FILES.map(Vec::from))
        .collect()
}

fn salvage(peer: &str, disk: Simulated) -> Salvage {
    let genesis = &HISTORY.log.genesis;
    let (store, wal) = Store::open(Arc::new(disk), genesis.id()).unwrap();
    let stored = Stored::new(genesis, store.block_store());
    Salvage::gather(genesis, &secret(peer), &stored, wal, &MemoryDisk::default())
}

/// A drafter who has all of the history or none drafts from a rival's salvage, and keeps only true blocks. The rival
/// can sign anything, so its signature is not looked at.
pub fn salvages(bytes: &[u8]) {
    static OWN: LazyLock<[Salvage; 2]> =
        LazyLock::new(|| [persisted(wal()), Simulated::default()].map(|disk| salvage("b0.0", disk)));
    let (Ok(rival), genesis) = (decode::<Salvage>(bytes), &HISTORY.log.genesis) else { return };
    for own in &*OWN {
        let Ok(remains) = Remains::of(genesis, own, &[rival.clone(), own.clone()]) else { continue };
        assert_eq!(remains.kept.id, HISTORY.headers[remains.kept.id.height.0 as usize].id());
        assert!(remains.kept.id.height >= own.tip.header.height);
        _ = remains.successor(genesis, &Default::default()).map(|successor| remains.losses(&successor));
    }
}

pub fn salvage_seeds() -> Vec<Vec<u8>> {
    let seeds = [persisted(wal()), Simulated::default()].map(|disk| salvage("b1.0", disk));
    assert_eq!(Remains::of(&HISTORY.log.genesis, &seeds[1], &seeds).unwrap().kept.id, HISTORY.log.tip.id);
    seeds.iter().map(encode).collect()
}
