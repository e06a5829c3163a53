//! Three designs for a reservation, by what they cost a seat and a reader: `cargo run --release --example reservations`.
//!
//! - **Claims:** a take carries no proof. Each appointment is a row, and a reader lists the day's page.
//! - **Occupancy:** a take carries a row of bits for four hours of the facility, with its Merkle path. A reader gets that row.
//! - **Merged:** the payload of claims, but each fold merges a page's claims into one row.
//!
//! The proofs are the real ones, in one shard of 1,024 with 500 million keys in all, at 8,000 appointments a block.
//! All three designs share the index of the window's ranges, the signature and the sealed load, which are left out.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use harborline_proofs::codec::encoded_len;
use harborline_proofs::fold::Fold;
use harborline_proofs::read::{HolderProof, ListProof, ReadProof, View};
use harborline_proofs::row::{Kept, Past, Path, Row};
use harborline_proofs::run::{Link, Run};
use harborline_proofs::table::{Cadence, EntryProof, Table};
use harborline_proofs::tree::Tree;
use harborline_proofs::{Folder, Hash, Height, Position, Shard, Shards, Value, Writer};

const SHARDS: u64 = 1024;
const KEYS: u64 = 500_000_000;
const UNFOLDED_BLOCKS: u64 = 20;
const ROWS_A_RUN: u64 = 3 * 8000 / SHARDS;
/// Range, lane, tag and time.
const CLAIM_BYTES: usize = 4 + 2 + 10 + 8;
/// Those, and the holder and the position, which a claim has in its key.
const MERGED_CLAIM_BYTES: usize = CLAIM_BYTES + 4 + 10;
/// Four hours of one door, in steps of five minutes.
const OCCUPANCY_BYTES_A_DOOR: usize = 6;
const FOLD_COPIES: usize = 80;
const RESOURCE: &str = "resource/0123456789abcdef0123456789abcdef/";

fn row(key: String, bytes: usize, height: u64) -> Row {
    let position = Position { height: Height(height), index: 0 };
    let value = Value::new("x".repeat(bytes)).ok();
    Row { key: key.parse().expect("a key"), value, writer: Writer::default(), position }
}

fn claim(nth: usize, height: u64) -> Row {
    row(format!("{RESOURCE}05153.{:05x}.{nth:016x}", nth * 7919 % 3000), CLAIM_BYTES, height)
}

struct Keeper {
    table: Hash,
    entry: EntryProof,
    runs: Vec<(Link, Run)>,
    tree: Tree,
    rows: BTreeMap<Path, Kept>,
}

impl Keeper {
    /// A busy shard that also has `own`. Those of height 0 are folded.
    fn with(own: &[Row]) -> Self {
        let at = |height| own.iter().filter(move |row| row.position.height.0 == height).cloned();
        let others = (0..KEYS / SHARDS).map(|nth| row(format!("other/{}/{}", nth / 16, nth % 16), 4, 0));
        let kept = others.chain(at(0)).map(|row| Kept::new(row, Past::default()));
        let rows = BTreeMap::from_iter(kept.map(|kept| (kept.path.clone(), kept)));
        let tree = Tree::over(&rows).expect("sound rows");
        let mut table = Table::new(Shards::new(SHARDS as usize).expect("shards").all().map(|_| tree.root()));
        let mut runs = Vec::new();
        for height in 1..=UNFOLDED_BLOCKS {
            let others = (0..ROWS_A_RUN).map(|nth| row(format!("new/{height}-{nth}/row"), 4, height));
            let run = Run::new(Shard(0), Height(height), others.chain(at(height)).collect());
            let before = table.entry(Shard(0)).expect("an entry").head;
            table = table.advance(Height(height), Cadence::every(32), &[run.summary()], &[]);
            runs.push((before, run));
        }
        Self { table: table.root(), entry: table.prove(Shard(0)).expect("an entry"), runs, tree, rows }
    }

    fn view(&self) -> View<'_> {
        View { entry: &self.entry, runs: &self.runs, tree: &self.tree, rows: &self.rows }
    }

    /// The bytes of a listing of `folder`, and the microseconds to check it.
    fn listing(&self, folder: &Folder) -> (usize, f64) {
        let proof = ListProof::prove(self.view(), folder, None, 1000).expect("sound rows");
        (encoded_len(&proof), micros(|| proof.check(self.table, folder, None).expect("a true proof")))
    }

    fn fold_bytes(&self) -> usize {
        let runs = Vec::from_iter(self.runs.iter().map(|(_, run)| run.clone()));
        let fold = Fold::prove(Shard(0), self.entry.entry.folded, &runs, &self.tree, &self.rows);
        encoded_len(&fold.expect("sound rows"))
    }
}

/// The quickest of many runs, so that a busy machine matters little.
fn micros<T>(work: impl Fn() -> T) -> f64 {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    (0..300).map(once).min().unwrap_or_default().as_secs_f64() * 1e6
}

fn main() {
    let shards = Shards::new(SHARDS as usize).expect("shards");
    let folders = (0..).map(|nth| Folder::new(&format!("resource/{nth:032x}/")).expect("a folder"));
    let folder = folders.into_iter().find(|folder| shards.of(&folder.hash()) == Shard(0)).expect("one is");
    let keeper = |rows: Vec<Row>| {
        let moved = |row: Row| {
            let key = row.key.as_str().replace(RESOURCE, folder.as_str()).parse().expect("a key");
            Row { key, ..row }
        };
        let rows = Vec::from_iter(rows.into_iter().map(moved));
        (Keeper::with(&rows), rows[0].key.clone())
    };
    println!(
        "design | doors | in the page, unfolded | payload B | seat µs | read B | read µs | fold B a booking"
    );
    for (doors, booked, recent) in [(4, 12, 1), (20, 80, 2), (60, 400, 10)] {
        let take = 16 + 4 + 6 + usize::div_ceil(doors, 8) + 10;
        let fold_share = |keeper: &Keeper| keeper.fold_bytes() / (UNFOLDED_BLOCKS * ROWS_A_RUN) as usize;
        let print = |design, payload: usize, seat: f64, (bytes, time): (usize, f64), fold: usize| {
            let fold = fold * FOLD_COPIES;
            println!(
                "{design} | {doors} | {booked}, {recent} | {payload} | {seat:.1} | {bytes} | {time:.0} | {fold}"
            );
        };
        let unfolded = || (0..recent).map(|nth| claim(booked + nth, 1 + nth as u64));

        let (claims, _) = keeper((recent..booked).map(|nth| claim(nth, 0)).chain(unfolded()).collect());
        print("claims", take, 0.0, claims.listing(&folder), fold_share(&claims));

        let page = row(format!("{RESOURCE}05153"), (booked - recent) * MERGED_CLAIM_BYTES, 0);
        let hashing = 2.0 * micros(|| Hash::of("row", &page)) / recent as f64;
        let carried = encoded_len(&page) / recent + encoded_len(&claim(0, 0));
        let (merged, _) = keeper([page].into_iter().chain(unfolded()).collect());
        print("merged", take, hashing, merged.listing(&folder), fold_share(&merged) + carried);

        for (design, height) in [("occupancy, folded", 0), ("occupancy, written lately", UNFOLDED_BLOCKS / 2)]
        {
            let bits = |height| row(format!("{RESOURCE}05153.2"), doors * OCCUPANCY_BYTES_A_DOOR, height);
            let (occupancy, key) = keeper(Vec::from_iter([0, height].map(bits)));
            let keys = [key];
            let read = ReadProof::prove(occupancy.view(), &keys).expect("sound rows");
            let carried = read.without_runs(0..1).unwrap_or_else(|| HolderProof::Whole(read.clone()));
            let seat = micros(|| carried.check(occupancy.table, &keys).expect("a true proof"));
            let reading = (encoded_len(&read), micros(|| read.check(occupancy.table, &keys).expect("true")));
            // Bits name no holder, so a release needs a second row, which says who may make it.
            print(design, take + encoded_len(&carried), seat, reading, 2 * fold_share(&occupancy));
        }
    }
}
