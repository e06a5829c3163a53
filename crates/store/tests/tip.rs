//! Neither a read that fails nor an old header that is damaged passes for the end of the log.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use fixtures::Log;
use harborline_store::{CannotOpen, Directory, Store};
use proofs::Height;
use protocol::runtime::Disk;
use protocol::storage::{BlockStoreItem, Record};

const TIP: Height = Height(6);

fn open(log: &Log, data: &Path) -> Result<Store, CannotOpen> {
    Ok(Store::open(Arc::new(Directory(data.into())), log.genesis.id())?.0)
}

/// Stores headers up to [`TIP`], of which the WAL has no copies.
fn stored(data: &Path) -> Log {
    let mut log = Log::default();
    log.idle(6);
    std::fs::create_dir(data).unwrap();
    let mut store = open(&log, data).unwrap();
    let headers = (1..=TIP.0).map(|height| Disk::Persist(BlockStoreItem::from(&log.certified(height))));
    headers
        .chain([Disk::Replace(vec![Record::Floor(TIP.previous())])])
        .for_each(|it| store.apply(it).unwrap());
    log
}

#[test]
fn a_damaged_header_up_to_the_floor_hides_no_later_one() {
    for damaged in 0..5 {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        let (log, index) = (stored(&data), data.join("blocks-0.index"));
        let mut lines = std::fs::read(&index).unwrap();
        lines[16 * damaged] ^= 1;
        std::fs::write(index, lines).unwrap();
        assert_eq!(open(&log, &data).unwrap().block_store().tip(), TIP);
    }
}

#[test]
fn a_sound_store_opens_at_its_tip_by_the_second_try() {
    let folder = tempfile::tempdir().unwrap();
    let data = std::env::var_os("DATA_FOLDER").map_or(folder.path().join("data"), Into::into);
    let log = stored(&data);
    assert_eq!(open(&log, &data).or_else(|_| open(&log, &data)).unwrap().block_store().tip(), TIP);
}

#[test]
fn a_read_that_fails_once_lowers_no_tip() {
    if !Command::new("strace").arg("true").output().is_ok_and(|ended| ended.status.success()) {
        return fixtures::skip("read errors, for lack of strace");
    }
    // The test above reads the two newest headers, and then the tip again.
    for failing in 1..=3 {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().canonicalize().unwrap().join("data");
        let mut command = Command::new("strace");
        command.args(["-f", "-e", &format!("inject=read:error=EIO:when={failing}"), "-P"]);
        command.arg(data.join("blocks-0")).arg(std::env::current_exe().unwrap());
        let ended = command.arg("a_sound_store_opens").env("DATA_FOLDER", &data).output().unwrap();
        assert!(String::from_utf8_lossy(&ended.stderr).contains("INJECTED"));
        assert!(ended.status.success(), "read {failing}: {}", String::from_utf8_lossy(&ended.stdout));
    }
}
