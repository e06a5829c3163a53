//! Each row has a checksum, so damaged copies of a shard give only true rows, and can be joined without a search.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use harborline_store::rows::RowFile;
use proofs::mend::{Differences, join};
use proofs::row::{Kept, Row};
use proofs::tree::{BadRows, Rows, Tree};
use proofs::trie::Span;
use proofs::{Hash, Shard};
use protocol::keeper::{Disk, Remains, import, in_order};

const SHARD: Shard = Shard(0);

fn key(nth: usize) -> String {
    format!("dock/{}/{nth}", nth % 7)
}

fn rows(count: usize, value: &str) -> Vec<Kept> {
    let row = |nth| Row {
        key: key(nth).parse().unwrap(),
        value: Some(value.parse().unwrap()),
        writer: Default::default(),
        position: Default::default(),
    };
    in_order((0..count).map(row).collect())
}

fn fill(path: PathBuf, rows: Vec<Kept>, has_checksums: bool) -> (PathBuf, Hash) {
    let file = RowFile::open(&path).unwrap();
    if has_checksums {
        file.begin_checksums();
    }
    (path, import(&[&file], SHARD, rows).unwrap())
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = std::fs::read(path).unwrap();
    change(&mut bytes);
    std::fs::write(path, bytes).unwrap();
}

/// Turns the values of these rows from "true" into "trve", which leaves them well formed.
fn garble(path: &Path, numbers: Range<usize>) {
    edit(path, |bytes| {
        for nth in numbers {
            let row = [key(nth).as_bytes(), b"\0\0\0\0\x01\x04true"].concat();
            let places = Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(&row)));
            assert!(!places.is_empty());
            places.into_iter().for_each(|at| bytes[at + row.len() - 2] = b'v');
        }
    });
}

fn remains(path: &Path) -> Remains {
    let file = RowFile::open(path).unwrap();
    assert_eq!(file.rows(SHARD).err(), Some(BadRows::Damaged));
    file.remains(SHARD).unwrap()
}

fn all(rows: &dyn Rows) -> Differences {
    let mut all = BTreeMap::new();
    rows.scan(Span::ALL, &mut |kept| all.insert(kept.path.clone(), Some(kept)).is_none()).unwrap();
    all
}

fn assert_mend_each_other(paths: [&Path; 2], root: Hash) {
    let [one, other] = paths.map(remains);
    for (own, fellow) in [(&one, &other), (&other, &one)] {
        let (_, mended) =
            join(&own.rows, &[all(&*fellow.rows)], root).unwrap().expect("the shard is not mended");
        assert_eq!(Tree::over(&mended).unwrap().root(), root);
    }
}

#[test]
fn two_copies_mend_each_other_though_each_has_many_garbled_rows() {
    let folder = tempfile::tempdir().unwrap();
    let [(one, root), (other, _)] =
        ["a", "b"].map(|name| fill(folder.path().join(name), rows(1000, "true"), true));
    garble(&one, 0..20);
    garble(&other, 20..40);
    assert_mend_each_other([&one, &other], root);
}

#[test]
fn two_copies_mend_each_other_though_every_sstable_of_forty_megabytes_is_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let fill = |name| fill(folder.path().join(name), rows(40_000, &"v".repeat(1000)), true);
    let [(one, root), (other, _)] = ["a", "b"].map(fill);
    for (path, first) in [(&one, 0), (&other, 8)] {
        edit(path, |bytes| {
            let pages = bytes.chunks_mut(4096).skip(2 + first).step_by(16);
            pages.filter(|page| page.windows(100).any(|it| it == [b'v'; 100])).for_each(|page| page.fill(0))
        });
    }
    assert!(remains(&one).lost_bytes > 2_000_000);
    assert_mend_each_other([&one, &other], root);
}

#[test]
fn a_flipped_bit_anywhere_costs_one_row_and_gives_no_false_one() {
    let folder = tempfile::tempdir().unwrap();
    let (path, _) = fill(folder.path().join("rows"), rows(3, "true"), true);
    let truth = all(&*RowFile::open(&path).unwrap().rows(SHARD).unwrap());
    let row_bytes = 10 + key(0).len() + 6 + "true".len() + 1 + 4;
    for bit in 0..3 * row_bytes * 8 {
        let flip = || edit(&path, |bytes| bytes[2 * 4096 + bit / 8] ^= 1 << (bit % 8));
        flip();
        let left = remains(&path);
        let found = all(&*left.rows);
        assert_eq!((found.len(), left.doubtful.len(), left.lost_bytes), (2, 0, row_bytes), "bit {bit}");
        assert!(found.iter().all(|(path, kept)| truth[path] == *kept), "bit {bit}");
        flip();
    }
}

#[test]
fn a_page_of_another_sstable_gives_no_row() {
    let folder = tempfile::tempdir().unwrap();
    let [(own, _), (other, _)] =
        ["true", "trve"].map(|value| fill(folder.path().join(value), rows(1000, value), true));
    let page = 3 * 4096..4 * 4096;
    edit(&own, |bytes| bytes[page.clone()].copy_from_slice(&std::fs::read(&other).unwrap()[page.clone()]));
    let found = all(&*remains(&own).rows);
    assert!((800..900).contains(&found.len()), "{}", found.len());
    assert!(found.values().flatten().all(|kept| kept.row.value == "true".parse().ok()));
}

#[test]
fn rows_that_were_written_without_checksums_get_them_only_once_they_have_begun() {
    let folder = tempfile::tempdir().unwrap();
    let [(one, root), (other, _)] =
        ["a", "b"].map(|name| fill(folder.path().join(name), rows(1000, "true"), false));
    for (path, garbled) in [(&one, 0..20), (&other, 20..40)] {
        let (before, file) = (std::fs::read(path).unwrap(), RowFile::open(path).unwrap());
        file.add_checksums().unwrap();
        assert!(std::fs::read(path).unwrap() == before);
        file.begin_checksums();
        while file.add_checksums().unwrap() {}
        drop(file);
        assert_eq!(Tree::over(&*RowFile::open(path).unwrap().rows(SHARD).unwrap()).unwrap().root(), root);
        garble(path, garbled);
    }
    assert_mend_each_other([&one, &other], root);
}

#[test]
fn a_large_shard_gets_its_checksums_in_steps_and_a_damaged_one_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let (path, _) = fill(folder.path().join("rows"), rows(1000, "true"), false);
    let large = rows(40_000, &"v".repeat(1000));
    let root = import(&[&RowFile::open(&path).unwrap()], Shard(1), large).unwrap();
    garble(&path, 0..1);
    let file = RowFile::open(&path).unwrap();
    file.begin_checksums();
    assert_eq!([(); 3].map(|()| file.add_checksums().unwrap()), [true, false, false]);
    drop(file);
    assert_eq!(remains(&path).doubtful.len(), 1000);
    assert_eq!(Tree::over(&*RowFile::open(&path).unwrap().rows(Shard(1)).unwrap()).unwrap().root(), root);
}
