//! The bytes that prove a held booking's slot free, alone and in one proof for a whole block:
//! `cargo run --release --example holders`.
//!
//! One shard of 1,024 stands for them all. Each booking is in a folder of its own, and all read at one height.

use std::collections::BTreeMap;

use harborline_proofs::codec::encoded_len;
use harborline_proofs::read::{HolderProof, ReadProof, View};
use harborline_proofs::row::{Kept, Past, Row};
use harborline_proofs::run::Run;
use harborline_proofs::table::{Cadence, Table};
use harborline_proofs::tree::Tree;
use harborline_proofs::{Hash, Height, Key, Position, Shard, Shards, Writer};

const SHARDS: u64 = 1024;
const FOLDER_KEYS: u64 = 16;
/// Half of a fold's period, and the time that a fold takes to land.
const UNFOLDED_BLOCKS: u64 = 20;

fn row(folder: u64, slot: u64, height: Height) -> Row {
    let key = format!("held/door-{folder}/{slot:02}00").parse().expect("a key");
    Row {
        key,
        value: "load".parse().ok(),
        writer: Writer::default(),
        position: Position { height, index: 0 },
    }
}

/// How many of `count` things fall to each shard.
fn spread(count: u64, seed: u64) -> Vec<u64> {
    let mut counts = vec![0; SHARDS as usize];
    for nth in 0..count {
        counts[(Hash::of("shard", &(seed, nth)).number() % SHARDS) as usize] += 1;
    }
    counts
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!(
        "keys | bookings a block | B a booking, alone: whole, without runs, tree | shared: with runs, tree"
    );
    for keys in [20_000_000, 500_000_000] {
        let kept = (0..keys / SHARDS).map(|nth| row(nth / FOLDER_KEYS, nth % FOLDER_KEYS, Height(0)));
        let kept = kept.map(|row| Kept::new(row, Past::default()));
        let rows: BTreeMap<_, _> = kept.map(|kept| (kept.path.clone(), kept)).collect();
        let tree = Tree::over(&rows)?;
        for bookings in [1400, 8000] {
            let mut folders = keys..;
            let mut fresh = |count, height| -> Vec<Row> {
                folders.by_ref().take(count as usize).map(|folder| row(folder, 8, height)).collect()
            };
            let mut table =
                Table::new(Shards::new(SHARDS as usize).ok_or("no shards")?.all().map(|_| tree.root()));
            let mut runs = Vec::new();
            for height in (1..=UNFOLDED_BLOCKS).map(Height) {
                // A booking also writes its broker's record.
                let run = Run::new(Shard(0), height, fresh(spread(2 * bookings, height.0)[0], height));
                if run.count() > 0 {
                    let before = table.entry(Shard(0)).ok_or("no entry")?.head;
                    table = table.advance(height, Cadence::every(32), &[run.summary()], &[]);
                    runs.push((before, run));
                }
            }
            let entry = table.prove(Shard(0)).ok_or("no entry")?;
            let view = View { entry: &entry, runs: &runs, tree: &tree, rows: &rows };
            let sizes = |keys: &[Key]| {
                let whole = ReadProof::prove(view, keys).expect("the rows are sound");
                let folded = whole.without_runs(0..keys.len()).expect("no run has these keys");
                let HolderProof::Folded { tree, .. } = &folded else { unreachable!("it has no runs") };
                [encoded_len(&whole), encoded_len(&folded), encoded_len(tree)]
            };
            let mut sums = [0; 5];
            for count in spread(bookings, 0).into_iter().filter(|count| *count > 0) {
                let keys = Vec::from_iter(fresh(count, Height(0)).into_iter().map(|row| row.key));
                for alone in keys.chunks(1).map(sizes) {
                    sums.iter_mut().zip(alone).for_each(|(sum, bytes)| *sum += bytes);
                }
                // With nearly every shard shown, a shared proof needs no paths in the shard table.
                let [whole, _, tree] = sizes(&keys);
                sums[3] += whole - SHARDS.ilog2() as usize * size_of::<Hash>();
                sums[4] += tree;
            }
            println!("{keys} | {bookings} | {:?}", sums.map(|sum| sum as u64 / bookings));
        }
    }
    Ok(())
}
