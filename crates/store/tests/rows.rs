//! The row file against the disk that simulations use, and under damage.

use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::Arc;

use harborline_store::rows::RowFile;
use proofs::row::{Kept, Packed, Path, Row};
use proofs::run::Run;
use proofs::tree::{self, BadRows, Rows, Tree};
use proofs::trie::Span;
use proofs::{BrokerId, Height, Key, PeerId, Position, Shard, Value, Writer};
use protocol::keeper::{Change, Disk, MemoryDisk, RowsLabel, Save, import, in_order};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

const SHARD: Shard = Shard(3);
/// The hashes of these two start with the same six bytes, which is all that is stored of them.
const TWINS: [&str; 2] = ["dock/19479828/", "dock/36768006/"];

fn row(key: &str, height: u64) -> Row {
    Row {
        key: key.parse().unwrap(),
        value: (!key.ends_with('7')).then(|| format!("{key} at {height}").parse().unwrap()),
        writer: Writer { broker: BrokerId(300), peer: PeerId(70_000) },
        position: Position { height: Height(height), index: 9 },
    }
}

fn rows(height: u64) -> Vec<Row> {
    let folders = (0..40).map(|folder| format!("dock/{folder}/")).chain(TWINS.map(String::from));
    folders.flat_map(|folder| (0..25).map(move |name| row(&format!("{folder}{name}"), height))).collect()
}

fn scan(disk: &dyn Disk, span: Span) -> Vec<Kept> {
    scan_of(&*disk.rows(SHARD).unwrap(), span)
}

fn scan_of(rows: &dyn Rows, span: Span) -> Vec<Kept> {
    let mut found = Vec::new();
    let mut gather = |kept| {
        found.push(kept);
        true
    };
    rows.scan(span, &mut gather).unwrap();
    found
}

/// Overwrites every third row twice.
fn overwrites() -> Change {
    let layer = |heights: &[u64]| {
        let runs =
            Vec::from_iter(heights.iter().map(|height| Run::new(SHARD, Height(*height), rows(*height))));
        let (writes, mut layer) = (tree::writes(&runs), Packed::default());
        for (first, later) in in_order(rows(0)).iter().zip(writes.chunks(heights.len())).step_by(3) {
            tree::written(Some(first.lend()), later, |lent| layer.push(lent));
        }
        Arc::new(layer)
    };
    let runs = vec![Run::new(SHARD, Height(400), rows(400))];
    Change::Save(Box::new(Save {
        shard: SHARD,
        rows: vec![layer(&[5]), layer(&[5, 300])],
        runs,
        forgotten: Height(0),
        mark: RowsLabel::default(),
    }))
}

#[test]
fn it_holds_what_the_simulated_disk_holds() {
    let [a, b] = TWINS.map(|folder| Key::new(&format!("{folder}x")).unwrap().folder_hash());
    assert!(a.0[..6] == b.0[..6] && a != b);
    let (folder, memory) = (tempfile::tempdir().unwrap(), MemoryDisk::default());
    let path = folder.path().join("rows");
    for disk in [&RowFile::open(&path).unwrap() as &dyn Disk, &memory] {
        assert_eq!((disk.marked(SHARD), scan(disk, Span::ALL)), (Ok(None), Vec::new()));
        let root = import(&[disk], SHARD, in_order(rows(0))).unwrap();
        assert_eq!(Tree::over(&*disk.rows(SHARD).unwrap()).unwrap().root(), root);
        import(&[disk], Shard(4), in_order(rows(0))).unwrap();
        disk.write(&[overwrites(), Change::Clear(Shard(4))]).unwrap();
    }

    let file = RowFile::open(&path).unwrap();
    assert_eq!((file.shards(), file.marked(SHARD)), (Ok(vec![SHARD]), memory.marked(SHARD)));
    assert_eq!(scan(&file, Span::ALL), scan(&memory, Span::ALL));
    for path in rows(0).iter().step_by(7).map(|row| Path::of(&row.key)) {
        for length in [1, 6, 7, 32, 33] {
            let last = [&path[..length], &[0xff; 40]].concat();
            let span = Span { first: &path[..length], last: &last };
            assert_eq!(scan(&file, span), scan(&memory, span));
        }
        assert_eq!(scan(&file, path.span()).len(), 1);
    }
}

/// Writes to folders of one row, of a few and of thousands, some with values of the largest size.
fn scattered(random: &mut ChaCha12Rng, height: u64, count: usize) -> Change {
    let any_row = |_| {
        let number = random.random_range(0..20_000);
        let folder =
            [format!("own/{number}/"), format!("door/{}/", number / 40), TWINS[number % 2].to_owned()];
        let value = vec![height as u8; if random.random_ratio(1, 300) { Value::BYTES_MAX } else { 200 }];
        Row { value: Value::new(value).ok(), ..row(&format!("{}{number}", folder[number % 3]), height) }
    };
    let written: Vec<_> = (0..count).map(any_row).collect();
    let runs = vec![Run::new(SHARD, Height(height), written[..3].to_vec())];
    let rows = vec![Arc::new(in_order(written).into_iter().collect())];
    Change::Save(Box::new(Save {
        shard: SHARD,
        rows,
        runs,
        forgotten: Height(0),
        mark: RowsLabel::default(),
    }))
}

#[test]
fn rows_sink_through_the_levels_unchanged_and_their_old_space_is_used_again() {
    let (folder, memory) = (tempfile::tempdir().unwrap(), MemoryDisk::default());
    let (path, random) = (folder.path().join("rows"), &mut ChaCha12Rng::from_seed([1; 32]));
    let mut file = RowFile::open(&path).unwrap();
    for height in 1..=60 {
        let count = if height == 1 { 30_000 } else { [5, 40, 400][height as usize % 3] };
        let change = [scattered(random, height, count)];
        [&file as &dyn Disk, &memory].iter().for_each(|disk| disk.write(&change).unwrap());
        if height % 20 == 0 {
            drop(file);
            file = RowFile::open(&path).unwrap();
            assert!(scan(&file, Span::ALL) == scan(&memory, Span::ALL));
        }
        for _ in 0..20 {
            let Change::Save(probes) = scattered(random, 0, 3) else { unreachable!() };
            let path = probes.rows[0].get(0).path;
            let length = [2, 6, 32, 33, 34, path.len()][random.random_range(0..6)].min(path.len());
            let span = Span { first: &path[..length], last: &[&path[..length], &[0xff; 9]].concat() };
            assert!(scan(&file, span) == scan(&memory, span));
        }
    }
    assert_eq!(file.marked(SHARD), memory.marked(SHARD));
    let live: usize = scan(&file, Span::ALL).iter().map(Kept::bytes).sum();
    assert!(std::fs::metadata(&path).unwrap().len() < 2 * live as u64);
}

#[test]
fn a_reader_keeps_its_rows_while_they_are_written_over() {
    let (folder, random) = (tempfile::tempdir().unwrap(), &mut ChaCha12Rng::from_seed([2; 32]));
    let file = RowFile::open(folder.path().join("rows")).unwrap();
    file.write(&[scattered(random, 1, 1000)]).unwrap();
    let (reader, before) = (file.rows(SHARD).unwrap(), scan(&file, Span::ALL));
    (2..6).for_each(|height| file.write(&[Change::Clear(SHARD), scattered(random, height, 1000)]).unwrap());
    assert!(scan_of(&*reader, Span::ALL) == before);
}

/// The first two pages are written only once all the rest are durable.
#[test]
fn a_power_cut_during_a_write_leaves_all_that_came_before_it() {
    const PAGE: usize = 4096;
    let (folder, random) = (tempfile::tempdir().unwrap(), &mut ChaCha12Rng::from_seed([3; 32]));
    let [path, cut] = ["rows", "cut"].map(|name| folder.path().join(name));
    let held = |disk: &RowFile| (disk.marked(SHARD), scan(disk, Span::ALL));
    let file = RowFile::open(&path).unwrap();
    file.write(&[scattered(random, 1, 3000)]).unwrap();
    for height in 2..14 {
        let (old, before) = (std::fs::read(&path).unwrap(), held(&file));
        file.write(&[scattered(random, height, [20, 500][height as usize % 2])]).unwrap();
        let new = std::fs::read(&path).unwrap();

        let mut torn = new.clone();
        torn[(height as usize - 1) % 2 * PAGE + 30..][..30].fill(0);
        let mut partly = [&old[..2 * PAGE], &new[2 * PAGE..]].concat();
        let unwritten = partly.chunks_mut(PAGE).zip(old.chunks(PAGE)).filter(|_| random.random());
        unwritten.for_each(|(page, old)| page.copy_from_slice(old));
        for (bytes, expected) in [(partly, &before), (torn, &before), (new, &held(&file))] {
            std::fs::write(&cut, bytes).unwrap();
            assert!(held(&RowFile::open(&cut).unwrap()) == *expected);
        }
    }
}

/// What `strace` says of `test`, which must pass, when it is given `option`. That is nothing if it cannot be run.
fn trace_of(test: &str, option: &str) -> Option<String> {
    let trace = tempfile::NamedTempFile::new().unwrap();
    let strace = || {
        let mut command = Command::new("strace");
        command.args(["-f", "-s0", "-e", option, "-o"]).arg(trace.path());
        command
    };
    if !strace().arg("true").status().is_ok_and(|ended| ended.success()) {
        fixtures::skip("the order of syncs, for lack of strace");
        return None;
    }
    let watched = strace().arg(std::env::current_exe().unwrap()).arg(test).output().unwrap();
    assert!(watched.status.success(), "with {option}: {}", String::from_utf8_lossy(&watched.stdout));
    Some(std::fs::read_to_string(trace.path()).unwrap())
}

/// The writes and syncs that `test` makes, with no repeats, if they can be watched.
fn calls_of(test: &str) -> Option<Vec<&'static str>> {
    let trace = trace_of(test, "trace=pwrite64,fdatasync,fsync")?;
    let call = |line: &str| match line {
        _ if line.contains("fsync(") => Some("name"),
        _ if line.contains("sync(") => Some("sync"),
        _ if line.contains(", 0)") || line.contains(", 4096)") => Some("root"),
        _ => line.contains("pwrite64(").then_some("rows"),
    };
    let mut calls: Vec<_> = trace.lines().filter_map(call).collect();
    calls.dedup();
    Some(calls)
}

const OPEN: [&str; 2] = ["name", "sync"];
const WRITE: [&str; 4] = ["rows", "sync", "root", "sync"];

/// The test above takes the order of writes and syncs on trust, so this one watches it make them.
#[test]
fn a_root_is_named_only_between_two_syncs() {
    let Some(calls) = calls_of("a_power_cut_during_a_write") else { return };
    let round = [&WRITE[..], &OPEN.repeat(3)].concat();
    assert_eq!(calls, [&OPEN[..], &WRITE, &round.repeat(12)].concat());
}

#[test]
fn a_file_that_is_opened_again_takes_more_rows() {
    let (folder, random) = (tempfile::tempdir().unwrap(), &mut ChaCha12Rng::from_seed([4; 32]));
    for height in 1..=2 {
        RowFile::open(folder.path().join("rows")).unwrap().write(&[scattered(random, height, 20)]).unwrap();
    }
}

/// A kill may have left the newest root only in memory, and the next write uses the space of the one before.
#[test]
fn the_root_that_is_found_is_made_durable_before_anything_is_written() {
    let Some(calls) = calls_of("a_file_that_is_opened_again") else { return };
    assert_eq!(calls, [&OPEN[..], &WRITE].concat().repeat(2));
}

#[test]
fn two_writes_that_may_fail_leave_another_shard_as_it_was() {
    let (folder, random) = (tempfile::tempdir().unwrap(), &mut ChaCha12Rng::from_seed([5; 32]));
    let path = folder.path().join("rows");
    let file = RowFile::open(&path).unwrap();
    let root = import(&[&file], Shard(4), in_order(rows(0))).unwrap();
    for (height, count) in [(1, 20), (2, 500)] {
        _ = file.write(&[scattered(random, height, count)]);
    }
    drop(file);
    let file = RowFile::open(&path).unwrap();
    assert!(file.shards().unwrap().contains(&Shard(4)), "the shard is gone");
    assert_eq!(Tree::over(&*file.rows(Shard(4)).unwrap()).unwrap().root(), root);
}

/// Those two writes begin at the fourth sync. The fifth follows the naming of a root.
#[test]
fn syncs_that_fail_on_a_full_disk_cost_no_rows_that_were_stored_before() {
    for failing in ["4", "4..5", "5", "5..6", "6", "7"] {
        let option = format!("inject=fdatasync:error=ENOSPC:when={failing}");
        let Some(trace) = trace_of("two_writes_that_may_fail", &option) else { return };
        assert!(trace.contains("INJECTED"));
    }
}

#[test]
fn damage_that_a_write_comes_upon_costs_only_its_shard() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rows");
    let file = RowFile::open(&path).unwrap();
    [SHARD, Shard(4)].into_iter().for_each(|shard| _ = import(&[&file], shard, in_order(rows(0))).unwrap());
    std::fs::File::options().write(true).open(&path).unwrap().write_all_at(b"rot", 10_000).unwrap();
    assert!(file.write(&[overwrites()]).is_err());
    assert_eq!([SHARD, Shard(4)].map(|shard| file.marked(shard).err()), [Some(BadRows::Damaged), None]);
    import(&[&file], SHARD, in_order(rows(0))).unwrap();
    file.write(&[overwrites()]).unwrap();
}

#[test]
fn a_file_in_use_is_neither_opened_nor_thrown_away() {
    let folder = tempfile::tempdir().unwrap();
    let file = RowFile::open(folder.path().join("rows")).unwrap();
    import(&[&file], SHARD, in_order(rows(0))).unwrap();
    assert!(RowFile::open(folder.path().join("rows")).is_err());
    drop(file);
    assert_eq!(RowFile::open(folder.path().join("rows")).unwrap().shards(), Ok(vec![SHARD]));
}

#[test]
fn a_damaged_file_opens_with_all_of_its_rows_or_with_none() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rows");
    let root = import(&[&RowFile::open(&path).unwrap()], SHARD, in_order(rows(0))).unwrap();
    let sound = std::fs::read(&path).unwrap();
    let flipped = (0..sound.len()).step_by(4096 + 97).map(|index| {
        let mut bytes = sound.clone();
        bytes[index] ^= 4;
        bytes
    });
    let mut thrown_away = 0;
    for bytes in flipped.chain([sound[..sound.len() / 2].to_vec(), sound[..10].to_vec()]) {
        std::fs::write(&path, bytes).unwrap();
        let file = RowFile::open(&path).unwrap();
        if matches!(file.marked(SHARD), Ok(Some(_))) {
            assert_eq!(Tree::over(&*file.rows(SHARD).unwrap()).unwrap().root(), root);
        } else {
            assert!(matches!(file.marked(SHARD), Ok(None) | Err(BadRows::Damaged)));
            thrown_away += 1;
            assert_eq!(import(&[&file], SHARD, in_order(rows(0))).unwrap(), root);
        }
    }
    assert!(thrown_away > 10);
}
