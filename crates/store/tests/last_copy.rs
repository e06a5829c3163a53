//! A file of rows gives up nothing for being damaged or unreadable.

use std::path::Path;
use std::process::Command;

use harborline_store::rows::RowFile;
use proofs::row::Row;
use proofs::tree::{BadRows, Tree};
use proofs::{Hash, Shard};
use protocol::keeper::{Change, Disk, import, in_order};

const SHARD: Shard = Shard(0);

fn fill(path: &Path, shard: Shard) -> Hash {
    let row = |nth| Row {
        key: format!("dock/{shard}/{nth}").parse().unwrap(),
        value: Some("imported".parse().unwrap()),
        writer: Default::default(),
        position: Default::default(),
    };
    import(&[&RowFile::open(path).unwrap()], shard, in_order((0..1000).map(row).collect())).unwrap()
}

fn root_of(file: &RowFile) -> Result<Hash, BadRows> {
    Ok(Tree::over(&*file.rows(SHARD)?)?.root())
}

fn flip(path: &Path, offset: usize) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes[offset] ^= 4;
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn a_damaged_shard_keeps_its_space_while_others_are_written() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rows");
    let root = fill(&path, SHARD);
    flip(&path, 10_000);
    (1..4).for_each(|other| _ = fill(&path, Shard(other)));
    assert_eq!(root_of(&RowFile::open(&path).unwrap()), Err(BadRows::Damaged));
    flip(&path, 10_000);
    assert_eq!(root_of(&RowFile::open(&path).unwrap()), Ok(root));
}

#[test]
fn a_file_that_is_deleted_while_open_is_put_back_with_what_was_written_before_and_after() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rows");
    let [root, ..] = [SHARD, Shard(1), Shard(2)].map(|shard| fill(&path, shard));
    let file = RowFile::open(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    file.write(&[Change::Clear(Shard(1))]).unwrap();
    let reading = file.rows(SHARD).unwrap();
    file.take_stock().unwrap();
    file.write(&[Change::Clear(Shard(2))]).unwrap();
    assert_eq!(Tree::over(&*reading).unwrap().root(), root);
    assert!(RowFile::open(&path).is_err(), "the copy is not locked");
    drop(reading);
    drop(file);
    let file = RowFile::open(&path).unwrap();
    assert_eq!((file.shards(), root_of(&file)), (Ok(vec![SHARD]), Ok(root)));
}

#[test]
fn the_root_before_stands_in_for_a_damaged_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rows");
    let [root, _] = [SHARD, Shard(1)].map(|shard| fill(&path, shard));
    flip(&path, std::fs::read(&path).unwrap().len() - 4096);
    assert_eq!(root_of(&RowFile::open(&path).unwrap()), Ok(root));
}

#[test]
fn each_file_with_no_sound_root_is_kept_whole() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rows");
    let damaged = [SHARD, Shard(1)].map(|shard| {
        fill(&path, shard);
        flip(&path, 0);
        std::fs::read(&path).unwrap()
    });
    fill(&path, Shard(2));
    assert!(
        ["rows.damaged", "rows.damaged-2"].map(|it| std::fs::read(folder.path().join(it)).unwrap())
            == damaged
    );
}

#[test]
fn a_sound_file_is_read_whole_or_said_to_be_unreadable() {
    let folder = tempfile::tempdir().unwrap();
    let path = std::env::var_os("ROWS_FILE").map_or(folder.path().join("rows"), Into::into);
    let root = fill(&path, SHARD);
    let file = RowFile::open(&path).or_else(|_| RowFile::open(&path)).unwrap();
    assert!([Ok(root), Err(BadRows::Unreadable)].contains(&root_of(&file)));
    assert!(root_of(&file) == Ok(root) || root_of(&file) == Ok(root));
}

/// The test above reads its empty file twice, and then the two pages that name roots, the root and the rows.
#[test]
fn a_read_that_fails_once_costs_nothing() {
    if !Command::new("strace").arg("true").output().is_ok_and(|ended| ended.status.success()) {
        return fixtures::skip("read errors, for lack of strace");
    }
    for failing in 3..=7 {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().canonicalize().unwrap().join("rows");
        let mut command = Command::new("strace");
        command.args(["-f", "-e", &format!("inject=pread64:error=EIO:when={failing}"), "-P"]).arg(&path);
        command.arg(std::env::current_exe().unwrap()).arg("a_sound_file_is_read").env("ROWS_FILE", &path);
        let ended = command.output().unwrap();
        assert!(String::from_utf8_lossy(&ended.stderr).contains("INJECTED"));
        assert!(ended.status.success(), "read {failing}: {}", String::from_utf8_lossy(&ended.stdout));
    }
}
