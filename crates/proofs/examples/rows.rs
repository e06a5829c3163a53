//! Times the proofs about rows, in a shard of 2 million keys: `cargo run --release --example rows`.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use harborline_proofs::codec::encoded_len;
use harborline_proofs::fold::Fold;
use harborline_proofs::read::{KnownRuns, ReadProof, View};
use harborline_proofs::row::{Kept, Past, Row};
use harborline_proofs::run::{Link, Run};
use harborline_proofs::settings::Settings;
use harborline_proofs::table::{Cadence, Table};
use harborline_proofs::tree::{Rows, Tree};
use harborline_proofs::{Height, Key, Position, Shard, Value, Writer};

const SHARD: Shard = Shard(0);
const KEYS: u64 = 2_000_000;

/// Each key has a folder of its own, which is the worst case for a witness.
fn key(number: u64) -> Key {
    format!("@b17/loads/L{number}/booking").parse().expect("a key")
}

fn row(number: u64, height: Height) -> Row {
    let value = Value::new(vec![7; 70]).ok();
    Row { key: key(number), value, writer: Writer::default(), position: Position { height, index: 0 } }
}

/// The best of five tries, in microseconds for each of `items`.
fn timed<T>(items: u64, work: impl Fn() -> T) -> (T, f64) {
    let once = |_| {
        let start = Instant::now();
        (work(), start.elapsed().as_secs_f64() * 1e6 / items as f64)
    };
    (0..5).map(once).min_by(|a, b| a.1.total_cmp(&b.1)).expect("five tries")
}

fn main() -> Result<(), Box<dyn Error>> {
    let kept = (0..KEYS).map(|number| Kept::new(row(number, Height(0)), Past::default()));
    let rows: BTreeMap<_, _> = kept.map(|kept| (kept.path.clone(), kept)).collect();
    let tree = Tree::over(&rows)?;
    println!(
        "writes in 16 runs | µs a write: run, prove, check, apply | B a write | read: B, prove µs, check µs"
    );
    for each in [3, 20, 160, 1250] {
        let writes = 16 * each;
        let run = |height| {
            Run::new(
                SHARD,
                Height(height),
                (0..each).map(|i| row(KEYS + height * each + i, Height(height))).collect(),
            )
        };
        let (runs, run_us) = timed(writes, || (1..=16).map(run).collect::<Vec<_>>());
        let (fold, prove_us) = timed(writes, || Fold::prove(SHARD, Link::default(), &runs, &tree, &rows));
        let fold = fold?;
        let (result, check_us) = timed(writes, || fold.check());
        let (folded, apply_us) = timed(writes, || tree.fold(&runs, &rows));
        assert_eq!(result?.tree, folded?.0.root());

        let (mut table, mut chain) = (Table::new([tree.root()]), Vec::new());
        for run in runs {
            chain.push((table.entry(SHARD).ok_or("no entry")?.head, run.clone()));
            table = table.advance(run.height(), Cadence::every(16), &[run.summary()], &[]);
        }
        let (entry, root) = (table.prove(SHARD).ok_or("no entry")?, table.root());
        let view = View { entry: &entry, runs: &chain, tree: &tree, rows: &rows };
        let keys: Vec<_> = (0..1000).map(|number| [key(number * 1999)]).collect();
        let prove = || keys.iter().map(|key| ReadProof::prove(view, key)).collect::<Result<Vec<_>, _>>();
        let (proofs, read_us) = timed(1000, prove);
        let proofs = proofs?;
        let (passed, verify_us) =
            timed(1000, || proofs.iter().zip(&keys).all(|(p, key)| p.check(root, key).is_ok()));
        assert!(passed);
        let (fold_bytes, read_bytes) = (encoded_len(&fold) as u64 / writes, encoded_len(&proofs) / 1000);
        println!(
            "{writes:6} | {run_us:.1} {prove_us:.1} {check_us:.1} {apply_us:.1} | {fold_bytes} | \
             {read_bytes} {read_us:.1} {verify_us:.1}"
        );
    }
    println!(
        "unfolded runs of 2 writes | a read of 3 keys: B, prove µs, check µs | the same, knowing all but 16 runs"
    );
    for count in [16, 24, 72, 144] {
        let [cold, warm] = [0, count - 16].map(|known| time_reads(&tree, &rows, count, known));
        println!("{count:6} | {} | {}", cold?, warm?);
    }
    Ok(())
}

/// Reads through `count` runs, of which the reader knows the first `known`.
fn time_reads(tree: &Tree, rows: &dyn Rows, count: u64, known: u64) -> Result<String, Box<dyn Error>> {
    let (mut table, mut chain, mut runs) = (Table::new([tree.root()]), Vec::new(), KnownRuns::default());
    let keys: Vec<_> = (0..1000).map(|number| [0, 1, 2].map(|nth| key(number * 1999 + nth))).collect();
    for height in Height(1).through(Height(count)) {
        let run = Run::new(SHARD, height, [0, 1].map(|nth| row(KEYS + 2 * height.0 + nth, height)).into());
        chain.push((table.entry(SHARD).ok_or("no entry")?.head, run.clone()));
        table = table.advance(height, Settings::default().cadence(), &[run.summary()], &[]);
        if height.0 == known {
            let view = View { entry: &table.prove(SHARD).ok_or("no entry")?, runs: &chain, tree, rows };
            ReadProof::prove(view, &keys[0])?.check_knowing(table.root(), &keys[0], &mut runs)?;
        }
    }
    let (entry, root) = (table.prove(SHARD).ok_or("no entry")?, table.root());
    let view = View { entry: &entry, runs: &chain, tree, rows };
    let prove = |keys: &[Key; 3]| ReadProof::prove_knowing(view, keys, runs.stretch());
    let (proofs, prove_us) = timed(1000, || keys.iter().map(prove).collect::<Result<Vec<_>, _>>());
    let proofs = proofs?;
    let passes =
        |(proof, keys): (&ReadProof, &[Key; 3])| proof.check_knowing(root, keys, &mut runs.clone()).is_ok();
    let (passed, check_us) = timed(1000, || proofs.iter().zip(&keys).all(passes));
    assert!(passed);
    Ok(format!("{} {prove_us:.1} {check_us:.1}", encoded_len(&proofs) / 1000))
}
