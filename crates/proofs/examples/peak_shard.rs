//! What an appointment costs in one of 1,024 shards, at 40,000 a second: `cargo run --release --example peak_shard [KEYS]`.
//!
//! The shard begins with made-up keys, takes five minutes of appointments, and is then folded and read.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use harborline_proofs::claims::{Kind, Name, Resource};
use harborline_proofs::codec::{decode, encode, encoded_len};
use harborline_proofs::compressed_fold::CompressedFold;
use harborline_proofs::fold::Fold;
use harborline_proofs::read::{KeyRange, ReadProof, Scan, ScanProof, View};
use harborline_proofs::row::{Kept, Past, Row};
use harborline_proofs::run::{Link, Run};
use harborline_proofs::table::{Cadence, Table};
use harborline_proofs::tree::Tree;
use harborline_proofs::{BrokerId, Hash, Height, Key, Position, Shard, Value, Writer};

const SHARD: Shard = Shard(0);
/// A shard's share of a block's appointments, of 100,000 facilities, and of 3,000 brokers and their 256 folders of records.
const APPOINTMENTS: u64 = 8;
const FACILITIES: u64 = 100;
const BROKERS: u64 = 3;
const RECORD_FOLDERS: u64 = 750;
const DAYS: u64 = 5;
const PAST_BLOCKS: u64 = 1500;

fn facility(number: u64) -> Resource {
    Resource {
        name: Name::new(Kind::Facility, &format!("dc-{number:05}")).expect("a name"),
        owner: BrokerId(17),
    }
}

fn record(lot: Hash) -> String {
    let folder = lot.number() % RECORD_FOLDERS;
    format!("@b{folder:04}/.requests/00/{}", &lot.to_string()[..22])
}

fn row(key: &str, value: Vec<u8>, height: u64) -> Row {
    let (key, position) = (key.parse().expect("a key"), Position { height: Height(height), index: 0 });
    Row { key, value: Value::new(value).ok(), writer: Writer::default(), position }
}

/// For each appointment a claim, a holder's copy and a record, with names and values of about their real sizes.
fn block(height: u64) -> Vec<Row> {
    let rows = |nth: u64| {
        let draw = |purpose, below: u64| Hash::of(purpose, &(height, nth)).number() % below;
        let (place, day) = (draw("facility", FACILITIES), 0x5150 + draw("day", DAYS));
        let (other, end) = (draw("broker", 3000), format!(".h.AE{height:04x}E{:04x}A", draw("index", 8000)));
        let copy =
            format!("~held/D{:03x}/hE{day:x}D{other:03x}fdc-{place:05}  {end}", draw("holder", BROKERS));
        [
            row(&format!("{}E{day:x}D{other:03x}{end}", facility(place).folder()), vec![7; 40], height),
            row(&copy, vec![7; 40], height),
            row(&record(Hash::of("record", &(height, nth))), vec![7; 230], height),
        ]
    };
    (0..APPOINTMENTS).flat_map(rows).collect()
}

/// The best of nine tries, in microseconds for each of `items`.
fn timed<T>(items: u64, work: impl Fn() -> T) -> f64 {
    let once = |_| {
        let start = Instant::now();
        std::hint::black_box(work());
        start.elapsed()
    };
    (0..9).map(once).min().unwrap_or_default().as_secs_f64() * 1e6 / items as f64
}

fn main() -> Result<(), Box<dyn Error>> {
    let keys = std::env::args().nth(1).map_or(Ok(2_000_000u64), |keys| keys.parse())?;
    let made_up =
        (0..keys).map(|nth| row(&format!("dock/past/{:09}/{:02}00", nth / 16, nth % 16), vec![7; 76], 0));
    let founded = (0..FACILITIES).map(facility).flat_map(|it| {
        [
            row(it.name.deed_key().as_str(), encode(&it.owner), 1),
            row(it.plan_key(None).as_str(), vec![7; 300], 1),
        ]
    });
    let kept = made_up
        .chain(founded)
        .chain((1..=PAST_BLOCKS).flat_map(block))
        .map(|row| Kept::new(row, Past::default()));
    let rows = &BTreeMap::from_iter(kept.map(|kept| (kept.path.clone(), kept)));
    let tree = &Tree::over(rows)?;
    let run = |nth| Run::new(SHARD, Height(PAST_BLOCKS + nth), block(PAST_BLOCKS + nth));
    let runs = Vec::from_iter((1..=128).map(run));

    println!(
        "blocks in a fold | for an appointment: its bytes | µs to prove it, check it, decode the runs, apply them"
    );
    for runs in [32, 64, 128].map(|blocks| &runs[..blocks]) {
        let (count, sent) = (runs.len() as u64 * APPOINTMENTS, encode(&runs));
        let prove = || Fold::prove(SHARD, Link::default(), runs, tree, rows).map(CompressedFold::from);
        let fold = encode(&prove()?);
        let times = [
            timed(count, || prove().map(|fold| encode(&fold))),
            timed(count, || decode::<CompressedFold>(&fold).map(|fold| fold.check().expect("it is true"))),
            timed(count, || decode::<Vec<Run>>(&sent)),
            timed(count, || tree.fold(runs, rows)),
        ];
        println!("{:4} | {} | {times:.1?}", runs.len(), fold.len() as u64 / count);
    }

    println!(
        "unfolded runs | bytes, and µs to prove and to check: that a record is absent | a deed, plan and page"
    );
    for count in [12, 44, 76] {
        let (mut table, mut chain) = (Table::new([tree.root()]), Vec::new());
        for run in &runs[..count] {
            chain.push((table.entry(SHARD).ok_or("no entry")?.head, run.clone()));
            table = table.advance(run.height(), Cadence::every(64), &[run.summary()], &[]);
        }
        let view = View { entry: &table.prove(SHARD).ok_or("no entry")?, runs: &chain, tree, rows };
        let (mut read, mut scanned) = ([0.0; 3], [0.0; 3]);
        let add = |sums: &mut [f64; 3], bytes: usize, prove: f64, check: f64| {
            *sums = [sums[0] + bytes as f64 / FACILITIES as f64, sums[1] + prove, sums[2] + check];
        };
        for number in 0..FACILITIES {
            let key = &[Key::new(&record(Hash::of("absent", &number)))?];
            let proof = ReadProof::prove(view, key)?;
            let check = timed(FACILITIES, || proof.check(table.root(), key).expect("it is true"));
            add(&mut read, encoded_len(&proof), timed(FACILITIES, || ReadProof::prove(view, key)), check);

            let ranges = ["E5152", "lanes", "plan"]
                .map(|name| (KeyRange::prefix(facility(number).folder(), name), None));
            let scan =
                &Scan::new(ranges.into()).ok_or("no scan")?.following_deed_in(view)?.ok_or("no deed")?;
            let proof = ScanProof::prove(view, scan)?;
            let check = timed(FACILITIES, || proof.check(table.root(), scan).expect("it is true"));
            add(&mut scanned, encoded_len(&proof), timed(FACILITIES, || ScanProof::prove(view, scan)), check);
        }
        println!("{count:4} | {read:.0?} | {scanned:.0?}");
    }
    Ok(())
}
