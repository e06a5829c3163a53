//! What an appointment costs in one of 1,024 shards: `cargo run --release --example peak_shard [KEYS]`.
//!
//! The shard begins with made-up keys, takes five minutes of appointments at 40,000 a second, and is then folded and read.
//! Each figure is given for protocol versions 3 and 4.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use harborline_proofs::claims::{
    self, Area, Entry, Fact, Kind, Lane, Minute, Name, Page, Resource, Span, Tag,
};
use harborline_proofs::codec::{decode, encode};
use harborline_proofs::compressed_fold::CompressedFold;
use harborline_proofs::fold::{Fold, FoldResult};
use harborline_proofs::read::{KeyRange, ReadProof, Scan, ScanProof, View};
use harborline_proofs::row::{Kept, Past, Path, Row};
use harborline_proofs::run::{Link, Run};
use harborline_proofs::table::{Cadence, Table};
use harborline_proofs::tree::Tree;
use harborline_proofs::{
    BrokerId, Hash, Height, Key, PeerId, Position, Protocol, Rule, Shard, Time, Value, Writer,
};

type Fallible<T = ()> = Result<T, Box<dyn Error>>;

const SHARD: Shard = Shard(0);
/// A shard's share of a block's appointments, of 100,000 facilities, and of 3,000 brokers and their 256 folders of records.
const APPOINTMENTS: u64 = 8;
const FACILITIES: u64 = 100;
const BROKERS: u64 = 3;
const RECORD_FOLDERS: u64 = 750;
const DAYS: u64 = 5;
const FIRST_DAY: u32 = 0x5150;
const PAST_BLOCKS: u64 = 1500;
/// The table here has one shard. Among 1,024, an entry's path has ten hashes.
const TABLE_PATH_BYTES: usize = 10 * 32;
/// The day whose page is read.
const DAY: u64 = 2;
/// A day that no past block has booked.
const NEW_DAY: u64 = DAYS;

fn facility(number: u64) -> Resource {
    let name = Name::new(Kind::Facility, &format!("s16599-6-f{number}")).expect("a name");
    Resource { name, owner: BrokerId(170) }
}

fn page(day: u64) -> Page {
    Page::new(FIRST_DAY + day as u32).expect("a page")
}

fn record(lot: Hash) -> String {
    format!("@b{:04}/.requests/00/{}", lot.number() % RECORD_FOLDERS, &lot.to_string()[40..58])
}

fn row(key: &str, value: Vec<u8>, height: u64) -> Row {
    let (key, position) = (key.parse().expect("a key"), Position { height: Height(height), index: 0 });
    Row { key, value: Value::new(value).ok(), writer: Writer::default(), position }
}

/// The claim, a holder's copy and a record of the `nth` appointment of a block, as seats write them. It is drawn by lot, unless
/// it is `at` some facility and day.
fn appointment(height: u64, nth: u64, at: Option<(u64, u64)>) -> [Row; 3] {
    let draw = |purpose, below: u64| Hash::of(purpose, &(height, nth)).number() % below;
    let (place, day) = at.unwrap_or((draw("facility", FACILITIES), draw("day", DAYS)));
    let start = Minute(page(day).span().start().0 + 360 + 15 * draw("start", 40) as u32);
    let span = Span::new(start, 60 + 15 * draw("length", 5) as u32).expect("a span");
    let area = Area { span, lanes: Lane::new(draw("door", 32) as u16).into_iter().collect() };
    let fact = Fact::Claim {
        tag: Tag(*Hash::of("tag", &(height, nth)).0.first_chunk().expect("a tag")),
        hold: None,
        area,
    };
    let (holder, time) = (BrokerId(draw("broker", 3000) as u32), Time(1_800_000_000_000 + 200 * height));
    let (value, index) = (encode(&(time, &fact, Protocol::NEWEST)), draw("index", 8000) as u32);
    let position = claims::Position { height: Height(height), index, ..claims::Position::default() };
    let claim = Entry { page: page(day), holder, position, time, fact, protocol: Protocol::NEWEST };
    let copy = Entry { holder: BrokerId(1000 + draw("holder", BROKERS) as u32), ..claim.clone() };
    let elsewhere = facility(draw("elsewhere", 1024 * FACILITIES));
    let rows = [
        row(claim.key(&facility(place)).as_str(), value.clone(), height),
        row(copy.copy_key(&Resource { owner: holder, ..elsewhere }).as_str(), value, height),
        row(&record(Hash::of("record", &(height, nth))), vec![7; 229], height),
    ];
    let writer = Writer { broker: holder, peer: PeerId(draw("peer", 20_000) as u32) };
    rows.map(|row| Row { writer, position: Position { index, ..row.position }, ..row })
}

fn block(height: u64) -> Vec<Row> {
    (0..APPOINTMENTS).flat_map(|nth| appointment(height, nth, None)).collect()
}

/// A block of the `appointments` workload at 12,000 a second, as its mean request finds the shard. That request's facility is
/// number 0, and is in 62% of the runs. Its page has 24 claims in 76 runs.
fn benchmark_block(height: u64) -> Vec<Row> {
    let others = (0..2 + u64::from(height.is_multiple_of(3))).flat_map(|nth| appointment(height, nth, None));
    let claim = |nth, day, percent| {
        let is_drawn = Hash::of("busy", &(height, nth)).number() % 100 < percent;
        appointment(height, nth, Some((0, day))).into_iter().take(is_drawn.into())
    };
    others.chain(claim(10, NEW_DAY, 32)).chain(claim(11, NEW_DAY + 1 + height % 9, 44)).collect()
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

fn runs(protocol: Protocol, count: u64, block: fn(u64) -> Vec<Row>) -> Vec<Run> {
    (PAST_BLOCKS + 1..=PAST_BLOCKS + count)
        .map(|height| Run::under(protocol, SHARD, Height(height), block(height)))
        .collect()
}

/// Prints the mean cost of a booking's two proofs, for each of the first `facilities` and its page of `day`.
fn read(
    protocol: Protocol,
    (tree, rows): (&Tree, &BTreeMap<Path, Kept>),
    runs: &[Run],
    (facilities, day): (u64, u64),
) -> Fallible {
    // The tree has every past block, as if one run of that height had been folded.
    let mut chain = Vec::new();
    let past = Run::new(SHARD, Height(PAST_BLOCKS), vec![row("past/a", Vec::new(), PAST_BLOCKS)]);
    let (from, to, tree_root) = (Link::default(), past.link(Link::default()), tree.root());
    let mut folds = vec![FoldResult { shard: SHARD, from, to, old_tree: tree_root, tree: tree_root }];
    let mut table = Table::new([tree_root]).advance(past.height(), Cadence::every(1), &[past.summary()], &[]);
    for run in runs {
        chain.push((table.entry(SHARD).ok_or("no entry")?.head, run.clone()));
        table =
            table.advance(run.height(), Cadence::every(64), &[run.summary()], &std::mem::take(&mut folds));
    }
    let view = View { entry: &table.prove(SHARD).ok_or("no entry")?, runs: &chain, tree, rows };
    let (is_dense, mut sums) = (protocol.has(Rule::DenseProofs), [[0.0; 3]; 2]);
    let mut add = |nth: usize, sent: &[u8], prove: f64, check: f64| {
        let (bytes, sums) = ((sent.len() + TABLE_PATH_BYTES) as f64 / facilities as f64, &mut sums[nth]);
        *sums = [sums[0] + bytes, sums[1] + prove, sums[2] + check];
    };
    for number in 0..facilities {
        let key = &[Key::new(&record(Hash::of("absent", &number)))?];
        let prove = || -> Fallible<Vec<u8>> {
            let (proof, mut sent) = (ReadProof::prove(view, key)?, Vec::new());
            Ok(if is_dense { proof.densely() } else { proof }.send(&mut sent).map(|()| sent)?)
        };
        let sent = prove()?;
        let check =
            || ReadProof::receive(&mut &sent[..]).map(|it| it.check(table.root(), key).expect("it is true"));
        add(0, &sent, timed(facilities, prove), timed(facilities, check));

        let (resource, page) = (facility(number), page(day));
        let ranges = [
            resource.pages(page..=page).into(),
            resource.lane_names().into(),
            KeyRange::only(&resource.plan_key(None)),
        ];
        let scan = &Scan::new(ranges.map(|range| (range, None)).into()).ok_or("no scan")?;
        let scan = &scan.following_deed_in(view)?.ok_or("no deed")?;
        let prove = || -> Fallible<Vec<u8>> {
            let proof = if is_dense {
                ScanProof::prove_densely(view, scan, false)
            } else {
                ScanProof::prove(view, scan)
            }?;
            let mut sent = Vec::new();
            Ok(proof.send(&mut sent).map(|()| sent)?)
        };
        let sent = prove()?;
        let check =
            || ScanProof::receive(&mut &sent[..]).map(|it| it.check(table.root(), scan).expect("it is true"));
        add(1, &sent, timed(facilities, prove), timed(facilities, check));
    }
    println!(
        "{:4} | {protocol} | {:.0?} | {:.0?} | {:.0}",
        runs.len(),
        sums[0],
        sums[1],
        sums[0][0] + sums[1][0]
    );
    Ok(())
}

fn main() -> Fallible {
    let keys = std::env::args().nth(1).map_or(Ok(500_000u64), |keys| keys.parse())?;
    let made_up =
        (0..keys).map(|nth| row(&format!("dock/past/{:09}/{:02}00", nth / 16, nth % 16), vec![7; 76], 0));
    let founded = (0..FACILITIES).map(facility).flat_map(|it| {
        let lanes = (0..4).map(|nth| (format!("{}lanes_.o.AB1AB{nth}", it.folder()), vec![nth; 100]));
        let own = [(it.name.deed_key(), encode(&it.owner)), (it.plan_key(None), vec![7; 400])];
        let all = lanes.chain(own.map(|(key, value)| (key.to_string(), value)));
        Vec::from_iter(all.map(|(key, value)| row(&key, value, 1)))
    });
    let kept = made_up
        .chain(founded)
        .chain((1..=PAST_BLOCKS).flat_map(block))
        .map(|row| Kept::new(row, Past::default()));
    let rows = &BTreeMap::from_iter(kept.map(|kept| (kept.path.clone(), kept)));
    let (tree, protocols) = (&Tree::over(rows)?, [Protocol::V3, Protocol::V4]);

    println!(
        "blocks in a fold | version | for an appointment: its bytes | µs to prove it, check it, decode the runs, apply them"
    );
    for (blocks, protocol) in [32, 64, 128].into_iter().flat_map(|blocks| protocols.map(|it| (blocks, it))) {
        let runs = &runs(protocol, blocks, block);
        let (count, sent) = (blocks * APPOINTMENTS, encode(runs));
        let from = Link { height: Height(PAST_BLOCKS), ..Link::default() };
        let prove =
            || Fold::prove(SHARD, from, runs, tree, rows).map(|it| CompressedFold::under(protocol, it));
        let fold = encode(&prove()?);
        let times = [
            timed(count, || prove().map(|fold| encode(&fold))),
            timed(count, || decode::<CompressedFold>(&fold).map(|fold| fold.check().expect("it is true"))),
            timed(count, || decode::<Vec<Run>>(&sent)),
            timed(count, || tree.fold(runs, rows)),
        ];
        println!("{blocks:4} | {protocol} | {} | {times:.1?}", fold.len() as u64 / count);
    }

    println!(
        "unfolded runs | version | bytes, and µs to prove and to check: that a record is absent | a deed, plan and page | both"
    );
    for (count, protocol) in [12, 44, 76].into_iter().flat_map(|count| protocols.map(|it| (count, it))) {
        read(protocol, (tree, rows), &runs(protocol, count, block), (FACILITIES, DAY))?;
    }
    println!("the same for the mean request of the benchmark, at 12,000 a second");
    protocols
        .into_iter()
        .try_for_each(|it| read(it, (tree, rows), &runs(it, 76, benchmark_block), (1, NEW_DAY)))
}
