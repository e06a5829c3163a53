//! The row file against the disk that simulations use, and under damage.

use std::sync::Arc;

use harborline_store::rows::RowFile;
use proofs::lent::Packed;
use proofs::row::{Kept, Path, Row};
use proofs::run::Run;
use proofs::tree::{self, Tree};
use proofs::trie::Span;
use proofs::{BrokerId, Height, Key, PeerId, Position, Shard, Writer};
use protocol::keeper::{Change, Disk, Mark, MemoryDisk, Save, import, in_order};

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
    let mut found = Vec::new();
    let mut gather = |kept| {
        found.push(kept);
        true
    };
    disk.rows(SHARD).unwrap().scan(span, &mut gather).unwrap();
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
        mark: Mark::default(),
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
        if file.marked(SHARD).unwrap().is_some() {
            assert_eq!(Tree::over(&*file.rows(SHARD).unwrap()).unwrap().root(), root);
        } else {
            thrown_away += 1;
            assert_eq!(import(&[&file], SHARD, in_order(rows(0))).unwrap(), root);
        }
    }
    assert!(thrown_away > 10);
}
