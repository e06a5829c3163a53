//! The store against a disk that fails at every point, with a seat's own pattern of writes.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::{fs, io};

use harborline_store::{Birth, CannotOpen, Directory, Files, Simulated, Store};
use proofs::bls::BlsSignature;
use proofs::certificate::{Aggregate, Statement, VoteKind};
use proofs::log::Frontier;
use proofs::pieces::{Coded, Share};
use proofs::pool::Roster;
use proofs::{ClaimedHeader, Epoch, FederationId, Hash, Header, Height, Leaf, Round, Time};
use protocol::Stored;
use protocol::keeper::MemoryDisk;
use protocol::recovery::Salvage;
use protocol::runtime::{Disk, SyncId};
use protocol::storage::{AbstainReason, BlockStoreItem, Record};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FEDERATION: FederationId = FederationId(Hash::ZERO);

fn leaf(height: u64) -> Leaf {
    let header = Header {
        height: Height(height),
        epoch: Epoch(1),
        round: Round(height as u32),
        time: Time(height),
        lot: BlsSignature::NONE,
        table: Hash::ZERO,
        outcomes: Hash::ZERO,
        window: Hash::ZERO,
        delta: Hash::ZERO,
        registry: Hash::ZERO,
        brokers: Hash::ZERO,
        draw: Hash::ZERO,
        next_pool: None,
        body: Default::default(),
        transactions: 0,
        load: 0,
        weight: 0,
        quiet: 0,
        protocol: Default::default(),
        v2_since: Height(0),
        nonces: None,
        keys_changed: Height(0),
        delay_ms: 0,
        expelled: None,
    };
    Leaf { header, before: Frontier::default() }
}

fn vote(height: u64) -> Statement {
    Statement {
        epoch: Epoch(1),
        round: Round(height as u32),
        vote_kind: VoteKind::Notarize(leaf(height).id()),
    }
}

fn header(height: u64) -> ClaimedHeader {
    let votes =
        Aggregate { statement: vote(height), seats: Default::default(), signature: BlsSignature::NONE };
    ClaimedHeader { leaf: leaf(height), votes, descendant: None }
}

fn persist_header(height: u64) -> Disk {
    Disk::Persist(BlockStoreItem::Header(Box::new(header(height))))
}

/// Every seventh is too large to be copied into the WAL.
fn share(height: u64) -> Share {
    let share = |len| Coded::new(vec![7; len]).share((0..50).collect());
    thread_local!(static SHARES: std::cell::OnceCell<[Share; 2]> = const { std::cell::OnceCell::new() });
    SHARES.with(|shares| {
        shares.get_or_init(|| [100, 300_000].map(share))[usize::from(height.is_multiple_of(7))].clone()
    })
}

/// Votes for block `height` once the one before is certified, and now and then starts a new WAL.
fn take_part(store: &mut Store, height: u64) -> io::Result<()> {
    if height > 1 {
        store.apply(persist_header(height - 1))?;
    }
    store.apply(Disk::Persist(BlockStoreItem::Share(Box::new(leaf(height)), share(height))))?;
    store.apply(Disk::Append(Record::Vote(vote(height))))?;
    if height.is_multiple_of(5) {
        store.apply(Disk::Replace(vec![Record::Complete, Record::Vote(vote(height))]))?;
    }
    store.apply(Disk::Sync(SyncId(height)))?;
    assert_eq!(store.commit()?, Some(SyncId(height)));
    Ok(())
}

/// Opens the store, and checks that it holds all that the votes up to `promised` relied on.
fn reopen(files: Arc<dyn Files>, promised: u64) -> (Store, u64) {
    let (store, records) = Store::open(files, FEDERATION).unwrap();
    assert!(matches!(records[0], Record::Complete));
    let last = records.len() as u64 - 1 + records.get(1).map_or(0, |first| u64::from(round_of(first).0) - 1);
    let rounds = Vec::from_iter(records[1..].iter().map(round_of));
    assert_eq!(
        rounds,
        Vec::from_iter(Round(last as u32 + 1 - rounds.len() as u32).through(Round(last as u32)))
    );
    assert!(last >= promised, "a vote was forgotten");
    let block_store = store.block_store();
    assert!(block_store.tip().0 + 1 >= last);
    assert!(
        (1..=block_store.tip().0).all(|height| block_store.header(Height(height)) == Some(header(height)))
    );
    assert!(
        (1..=last).all(|height| block_store.share(leaf(height).id()) == Some((leaf(height), share(height))))
    );
    (store, last)
}

fn round_of(record: &Record) -> Round {
    let Record::Vote(vote) = record else { panic!("only votes follow the first record") };
    vote.round
}

fn founded() -> Simulated {
    let disk = Simulated::default();
    Store::found(Arc::new(disk.clone()), FEDERATION).unwrap();
    disk
}

#[test]
fn no_crash_loses_a_vote_that_was_synced_or_the_pieces_behind_any_vote() {
    for seed in 0..300 {
        let (rng, disk, mut promised) = (&mut ChaCha8Rng::seed_from_u64(seed), founded(), 0);
        for _ in 0..6 {
            let (mut store, last) = reopen(Arc::new(disk.clone()), promised);
            // A vote that is read back may be sent again.
            promised = last;
            disk.fail_after(Some(rng.random_range(0..50)));
            while take_part(&mut store, promised + 1).is_ok() {
                promised += 1;
            }
            for _ in 0..2 {
                if rng.random() {
                    disk.lose_power(rng);
                }
                disk.fail_after(Some(rng.random_range(0..10)));
                let _maybe_died_again = Store::open(Arc::new(disk.clone()), FEDERATION);
            }
            disk.fail_after(None);
        }
    }
}

#[test]
fn a_group_of_votes_with_their_pieces_takes_one_sync_of_the_journal_and_one_of_the_note() {
    let disk = founded();
    let (mut store, _) = reopen(Arc::new(disk.clone()), 0);
    let before = disk.syncs();
    for height in 1..4 {
        store.apply(Disk::Persist(BlockStoreItem::Share(Box::new(leaf(height)), share(height)))).unwrap();
        store.apply(Disk::Append(Record::Vote(vote(height)))).unwrap();
        store.apply(Disk::Sync(SyncId(height))).unwrap();
    }
    assert_eq!(store.commit().unwrap(), Some(SyncId(3)));
    assert_eq!((store.commit().unwrap(), disk.syncs() - before), (None, 2));
}

#[test]
fn a_full_disk_confirms_nothing_more_until_it_is_opened_again() {
    for room in (0..5000).step_by(37) {
        let disk = founded();
        let (mut store, _) = reopen(Arc::new(disk.clone()), 0);
        disk.set_room(Some(room));
        let promised = (1..).take_while(|height| take_part(&mut store, *height).is_ok()).count() as u64;
        disk.set_room(None);
        assert!(store.apply(Disk::Sync(SyncId(99))).and_then(|()| store.commit()).is_err());
        let (mut store, last) = reopen(Arc::new(disk.clone()), promised);
        take_part(&mut store, last + 1).unwrap();
        reopen(Arc::new(disk), last + 1);
    }
}

#[test]
fn a_flipped_bit_costs_one_item_and_shelving_it_again_repairs_it() {
    let disk = Simulated::default();
    let (mut store, _) = Store::open(Arc::new(disk.clone()), FEDERATION).unwrap();
    (1..=3).for_each(|height| store.apply(persist_header(height)).unwrap());
    let mut losses = 0;
    for seed in 0..2000 {
        let disk = disk.copy();
        disk.flip_bit(&mut ChaCha8Rng::seed_from_u64(seed));
        let (mut store, _) = Store::open(Arc::new(disk), FEDERATION).unwrap();
        let block_store = store.block_store();
        let lost = Vec::from_iter((1..=3).filter(|height| block_store.header(Height(*height)).is_none()));
        assert!(lost.len() <= 1);
        assert_eq!(block_store.tip().0, lost.first().map_or(3, |height| height - 1));
        lost.iter().for_each(|height| store.apply(persist_header(*height)).unwrap());
        assert!((1..=3).all(|height| block_store.header(Height(height)) == Some(header(height))));
        losses += lost.len();
    }
    assert!(losses > 0);
}

#[test]
fn a_peer_that_never_syncs_comes_back_with_no_gap_below_its_tip() {
    let disk = Simulated::default();
    let (mut store, _) = Store::open(Arc::new(disk.clone()), FEDERATION).unwrap();
    (1..=4200).for_each(|height| store.apply(persist_header(height)).unwrap());
    disk.lose_power(&mut ChaCha8Rng::seed_from_u64(0));
    let block_store = Store::open(Arc::new(disk), FEDERATION).unwrap().0.block_store();
    assert!((3500..4200).contains(&block_store.tip().0));
    assert!(Height(1).through(block_store.tip()).all(|height| block_store.header(height).is_some()));
}

fn data_in(folder: &Path) -> Arc<Directory> {
    fs::create_dir_all(folder.join("data")).unwrap();
    Arc::new(Directory(folder.join("data")))
}

#[test]
fn a_real_directory_keeps_it_all() {
    let folder = tempfile::tempdir().unwrap();
    let files = data_in(folder.path());
    Store::found(files.clone(), FEDERATION).unwrap();
    assert!(matches!(Store::found(files.clone(), FEDERATION), Err(CannotOpen::NotEmpty)));
    let (mut store, _) = reopen(files.clone(), 0);
    let roster = Roster {
        incumbents: Default::default(),
        epoch: Epoch(2),
        seed: Hash::ZERO,
        members: Default::default(),
        crews: Default::default(),
        attendance: Default::default(),
        protocol: Default::default(),
        protocol_since: Height(0),
    };
    store.apply(Disk::Persist(BlockStoreItem::Roster(Box::new(roster.clone())))).unwrap();
    (1..=8).for_each(|height| take_part(&mut store, height).unwrap());
    let block_store = reopen(files, 8).0.block_store();
    assert_eq!((block_store.roster(Epoch(2)), block_store.roster(Epoch(3))), (Some(roster), None));
}

/// Found by the simulation. The next write filled the line out with zeros, and a lost item came back.
#[test]
fn a_torn_line_of_an_index_reads_the_same_before_and_after_the_next_write() {
    let disk = Simulated::default();
    let open = || Store::open(Arc::new(disk.clone()), FEDERATION).unwrap().0;
    open().apply(persist_header(1)).unwrap();
    disk.truncate("blocks-0.index", 12).unwrap();
    let mut store = open();
    let before = store.block_store().header(Height(1));
    store.apply(persist_header(2)).unwrap();
    assert_eq!(store.block_store().header(Height(1)), before);
}

#[test]
fn pruning_frees_old_blocks_and_keeps_the_tip() {
    let files = Simulated::default();
    let open = || Store::open(Arc::new(files.clone()), FEDERATION).unwrap().0;
    let mut store = open();
    (1..=4200).for_each(|height| store.apply(persist_header(height)).unwrap());
    for (below, first_kept) in [(1023, 1), (1500, 1024), (4200, 2048)] {
        store.apply(Disk::Prune(Height(below), Epoch(1))).unwrap();
        let block_store = open().block_store();
        assert_eq!(
            Height(1).through(block_store.tip()).find(|height| block_store.header(*height).is_some()),
            Some(Height(first_kept))
        );
        assert_eq!(block_store.tip(), Height(4200));
    }
}

#[test]
fn pruning_after_an_epoch_that_the_archive_lacks_keeps_that_epoch() {
    let files = Simulated::default();
    let open = || Store::open(Arc::new(files.clone()), FEDERATION).unwrap().0;
    let mut store = open();
    (1..=5200).for_each(|height| store.apply(persist_header(height)).unwrap());
    store.apply(Disk::PruneAmong(Height(1025)..Height(3100), Epoch(2)..Epoch(4))).unwrap();
    let block_store = open().block_store();
    let dropped = Height(1).through(block_store.tip()).filter(|height| block_store.header(*height).is_none());
    assert!(dropped.eq(Height(2048).through(Height(3071))) && block_store.tip() == Height(5200));
}

#[test]
fn mending_an_old_header_does_not_hide_a_later_leap() {
    let files = Arc::new(Simulated::default());
    let open = || Store::open(files.clone(), FEDERATION).unwrap().0;
    let mut store = open();
    for write in [persist_header(1), persist_header(500), Disk::Replace(Vec::new()), persist_header(100)] {
        store.apply(write).unwrap();
    }
    store.apply(Disk::Sync(SyncId(1))).and_then(|()| store.commit()).unwrap();
    for seed in 0..20 {
        let disk = files.copy();
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        assert_eq!(Store::open(Arc::new(disk), FEDERATION).unwrap().0.block_store().tip(), Height(500));
    }
}

/// The block store's tip after each of 20 ways in which the power may go now, if its header can be read.
fn tips_after_power_cuts(files: &Simulated) -> Vec<Option<Height>> {
    let tip = |seed| {
        let disk = files.copy();
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        let block_store = Store::open(Arc::new(disk), FEDERATION).unwrap().0.block_store();
        block_store.header(block_store.tip()).map(|_| block_store.tip())
    };
    (0..20).map(tip).collect()
}

#[test]
fn each_epoch_that_a_peer_has_walked_outlives_a_power_cut_though_it_has_cast_no_vote() {
    let files = Simulated::default();
    let (mut store, _) = Store::open(Arc::new(files.clone()), FEDERATION).unwrap();
    for closing in [30, 60, 1050] {
        store.apply(persist_header(closing)).and_then(|()| store.commit()).unwrap();
        assert_eq!(tips_after_power_cuts(&files), [Some(Height(closing)); 20]);
    }
    let before = files.syncs();
    store.apply(persist_header(1051)).and_then(|()| store.commit()).unwrap();
    assert_eq!(files.syncs(), before, "following the log takes no sync");
}

#[test]
fn a_power_cut_never_takes_a_leap_once_the_blocks_before_it_are_pruned() {
    let files = Simulated::default();
    let (mut store, _) = Store::open(Arc::new(files.clone()), FEDERATION).unwrap();
    let prune = Disk::Prune(Height(4000), Epoch(1));
    for write in [persist_header(1), Disk::Replace(Vec::new()), persist_header(5000), prune] {
        store.apply(write).unwrap();
    }
    assert_eq!(tips_after_power_cuts(&files), [Some(Height(5000)); 20]);
}

#[test]
fn a_power_cut_in_the_middle_of_a_long_leap_leaves_a_peer_at_one_end_of_it() {
    let files = Simulated::default();
    let (mut store, _) = Store::open(Arc::new(files.clone()), FEDERATION).unwrap();
    store.apply(persist_header(3000)).and_then(|()| store.commit()).unwrap();
    store.apply(persist_header(50_000)).unwrap();
    let tips = tips_after_power_cuts(&files);
    assert!(tips.iter().all(|tip| matches!(tip, Some(Height(3000 | 50_000)))), "{tips:?}");
}

#[test]
fn what_a_restart_finds_is_durable_though_a_broken_leap_has_left_a_later_file() {
    let files = Simulated::default();
    let open = || Store::open(Arc::new(files.clone()), FEDERATION).unwrap().0;
    let mut store = open();
    store.apply(persist_header(3000)).and_then(|()| store.commit()).unwrap();
    files.write("blocks-48", 0, &[0]).unwrap();
    (3001..=3010).for_each(|height| store.apply(persist_header(height)).unwrap());
    assert_eq!(open().block_store().tip(), Height(3010));
    assert_eq!(tips_after_power_cuts(&files), [Some(Height(3010)); 20]);
}

/// Opens the store, and says what its WAL is worth.
fn doubt(files: Arc<dyn Files>) -> Option<AbstainReason> {
    AbstainReason::of(&Store::open(files, FEDERATION).unwrap().1)
}

fn cast(files: Arc<dyn Files>, height: u64) {
    let (mut store, _) = Store::open(files, FEDERATION).unwrap();
    store.apply(Disk::Append(Record::Vote(vote(height)))).unwrap();
    store.apply(Disk::Sync(SyncId(1))).and_then(|()| store.commit()).unwrap();
}

/// The mark that would show the last group to have been synced can be lost with the power.
#[test]
fn a_power_cut_and_a_flipped_bit_never_make_a_vote_pass_for_a_torn_tail() {
    let disk = founded();
    let synced = disk.len("journal").unwrap();
    cast(Arc::new(disk.clone()), 1);
    for (seed, offset) in (synced..disk.len("journal").unwrap()).enumerate() {
        let disk = disk.copy();
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed as u64));
        disk.write("journal", offset, &[disk.read("journal", offset, 1).unwrap()[0] ^ 1]).unwrap();
        assert_eq!(doubt(Arc::new(disk)), Some(AbstainReason::Lost), "byte {offset}");
    }
}

#[test]
fn data_that_lacks_a_vote_stays_in_doubt_through_crashes_and_later_votes() {
    for seed in 0..200 {
        let (rng, disk) = (&mut ChaCha8Rng::seed_from_u64(seed), founded());
        let (old, mut store) = (disk.copy(), reopen(Arc::new(disk.clone()), 0).0);
        (1..=rng.random_range(1..7)).for_each(|height| take_part(&mut store, height).unwrap());
        old.take_note_of(&disk);
        if rng.random() {
            old.renumber();
        }
        old.fail_after(Some(rng.random_range(0..20)));
        let _maybe_died = Store::open(Arc::new(old.clone()), FEDERATION);
        old.lose_power(rng);
        assert_eq!(doubt(Arc::new(old.clone())), Some(AbstainReason::Lost));
        cast(Arc::new(old.clone()), 9);
        assert_eq!(doubt(Arc::new(old)), Some(AbstainReason::Lost));
    }
}

/// A file's time of birth goes by a coarse clock.
fn run_later(folder: &Path, script: &str) {
    std::thread::sleep(std::time::Duration::from_millis(20));
    assert!(Command::new("sh").args(["-c", script]).current_dir(folder).status().unwrap().success());
}

#[test]
fn each_way_of_restoring_real_files_is_noticed() {
    let restores = [
        ("rm -r peer/data && cp -a old/data peer", Some(AbstainReason::Lost)),
        ("cp -aT old peer", Some(AbstainReason::Lost)),
        ("rm -r peer && cp -a old peer", Some(AbstainReason::Copied)),
        ("rm -r peer/* && cp -a old/data peer", Some(AbstainReason::Copied)),
        ("mv peer moved && mv moved peer && chmod -R go-r peer && touch peer/*/*", None),
        ("mv peer/data moved && cp -a moved peer/data", None),
    ];
    for (restore, expected) in restores {
        let folder = tempfile::tempdir().unwrap();
        let run = |script| run_later(folder.path(), script);
        let files = data_in(&folder.path().join("peer"));
        Store::found(files.clone(), FEDERATION).unwrap();
        cast(files.clone(), 1);
        run("cp -a peer old");
        cast(files.clone(), 2);
        run(restore);
        assert_eq!([doubt(files.clone()), doubt(files.clone())], [expected; 2], "{restore}");
        run("rm -r peer/data && cp -a old/data peer");
        assert_eq!(doubt(files), Some(AbstainReason::Lost), "{restore}");
    }
}

#[test]
fn a_peer_that_has_voted_is_not_made_a_founder_again_by_losing_its_data() {
    let disk = founded();
    let found_again = |federation| {
        let emptied = Arc::new(Simulated::default());
        emptied.take_note_of(&disk);
        Store::found(emptied.clone(), federation).unwrap();
        matches!(Store::open(emptied, federation).unwrap().1[..], [Record::Complete])
    };
    assert!(found_again(FEDERATION));
    cast(Arc::new(disk.clone()), 1);
    assert!(!found_again(FEDERATION));
    assert!(found_again(FederationId(Hash([1; 32]))));
}

/// Its note is the very file that was written, under the name that it had then.
#[test]
fn a_backup_that_is_made_of_hard_links_is_noticed() {
    let restores = [
        ("true", None),
        ("rm -r peer && mv old peer", Some(AbstainReason::Copied)),
        ("rm -r peer && cp -al old peer", Some(AbstainReason::Copied)),
        ("rm -r peer/data && mv old/data peer", Some(AbstainReason::Lost)),
        ("cp -alfT old peer", Some(AbstainReason::Lost)),
        ("rm peer/*/* && cp -alT old peer", Some(AbstainReason::Lost)),
        (
            "rm -r peer/data peer/data.note/* && mv old/data peer && mv old/*/* peer/data.note",
            Some(AbstainReason::Lost),
        ),
    ];
    for ((restore, expected), is_set_back) in restores.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let folder = tempfile::tempdir().unwrap();
        let files = data_in(&folder.path().join("peer"));
        let files: Arc<dyn Files> = if is_set_back { Arc::new(SetBack(files)) } else { files };
        Store::found(files.clone(), FEDERATION).unwrap();
        cast(files.clone(), 1);
        run_later(folder.path(), "cp -al peer old");
        let (mut store, _) = Store::open(files.clone(), FEDERATION).unwrap();
        store.apply(Disk::Replace(vec![Record::Complete])).unwrap();
        cast(files.clone(), 2);
        run_later(folder.path(), restore);
        assert_eq!([doubt(files.clone()), doubt(files.clone())], [expected; 2], "{restore}");

        let (mut store, _) = Store::open(files.clone(), FEDERATION).unwrap();
        store.apply(Disk::Append(Record::Complete)).and_then(|()| store.commit()).unwrap();
        assert_eq!(doubt(files), None, "a doubt outlasts the peer's standing: {restore}");
    }
}

fn replace_wal(files: Arc<dyn Files>) {
    Store::open(files, FEDERATION).unwrap().0.apply(Disk::Replace(vec![Record::Complete])).unwrap();
}

#[test]
fn a_backup_of_hard_links_is_noticed_after_an_older_one_was_restored() {
    let folder = tempfile::tempdir().unwrap();
    let files = data_in(&folder.path().join("peer"));
    Store::found(files.clone(), FEDERATION).unwrap();
    for backup in [1, 2] {
        cast(files.clone(), backup);
        run_later(folder.path(), &format!("cp -al peer {backup}"));
        replace_wal(files.clone());
    }
    for backup in [1, 2] {
        run_later(folder.path(), &format!("rm peer/*/* && cp -alT {backup} peer"));
        assert_eq!(doubt(files.clone()), Some(AbstainReason::Lost), "backup {backup}");
    }
}

#[test]
fn a_backup_of_hard_links_from_before_a_recovery_is_noticed() {
    // The note of a peer that has had no seat has the same name in both federations.
    for votes in [1, 0] {
        let folder = tempfile::tempdir().unwrap();
        let files = data_in(&folder.path().join("peer"));
        Store::found(files.clone(), FEDERATION).unwrap();
        (1..=votes).for_each(|round| cast(files.clone(), round));
        run_later(folder.path(), "cp -al peer old && rm peer/data/*");
        Store::found(files.clone(), FederationId(Hash([1; 32]))).unwrap();
        run_later(folder.path(), "rm peer/*/* && cp -alT old peer");
        assert_eq!(doubt(files), Some(AbstainReason::Copied), "after {votes} votes");
    }
}

/// As when `data` is on another disk than the backup, and so cannot be linked.
#[test]
fn a_backup_that_links_the_note_and_copies_the_data_is_noticed() {
    for is_running in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let files = data_in(&folder.path().join("peer"));
        Store::found(files.clone(), FEDERATION).unwrap();
        cast(files.clone(), 1);
        let open = || Store::open(files.clone(), FEDERATION).unwrap().0;
        let running = is_running.then(open);
        run_later(folder.path(), "mkdir old && cp -a peer/data old && cp -al peer/data.note old");
        let mut store = running.unwrap_or_else(open);
        store.apply(Disk::Append(Record::Vote(vote(2)))).unwrap();
        store.apply(Disk::Sync(SyncId(1))).and_then(|()| store.commit()).unwrap();
        run_later(folder.path(), "rm peer/*/* && cp -alT old peer");
        assert_eq!(doubt(files), Some(AbstainReason::Lost), "is_running: {is_running}");
    }
}

#[test]
fn a_clock_that_is_set_back_and_a_kill_as_the_journal_is_replaced_put_no_journal_in_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let files = Arc::new(SetBack(data_in(folder.path())));
    Store::found(files.clone(), FEDERATION).unwrap();
    cast(files.clone(), 1);
    run_later(folder.path(), "cp data.note/* before");
    replace_wal(files.clone());
    // The peer was killed before it could write to the note.
    run_later(folder.path(), "cp before data.note/*");
    assert_eq!(doubt(files), None);
}

/// On a machine whose clock keeps being set back, each file is born before the last.
struct SetBack(Arc<dyn Files>);

impl Files for SetBack {
    fn birth(&self, name: &str) -> io::Result<Birth> {
        self.0.birth(name).map(|birth| Birth { time: !birth.time, ..birth })
    }

    fn is_linked(&self, name: &str) -> io::Result<bool> {
        self.0.is_linked(name)
    }

    fn beside(&self) -> io::Result<Arc<dyn Files>> {
        Ok(Arc::new(Self(self.0.beside()?)))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.0.names()
    }

    fn len(&self, name: &str) -> io::Result<u64> {
        self.0.len(name)
    }

    fn read(&self, name: &str, offset: u64, len: u64) -> io::Result<Vec<u8>> {
        self.0.read(name, offset, len)
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(name, offset, bytes)
    }

    fn truncate(&self, name: &str, len: u64) -> io::Result<()> {
        self.0.truncate(name, len)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.0.sync(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

/// The disk of a peer that had the headers `persisted` and a WAL with that `floor`. In each of its `leaps` it died once
/// it had persisted the header that opens a far epoch, and before that epoch's roster.
fn after_broken_checkpoint_syncs(
    persisted: &[u64],
    floor: u64,
    leaps: &[u64],
) -> (fixtures::Log, Stored, Vec<Record>) {
    let (disk, log) = (Simulated::default(), fixtures::Log::busy(3));
    let open = || Store::open(Arc::new(disk.clone()), log.genesis.id()).unwrap();
    let persist = |height: &u64| Disk::Persist(BlockStoreItem::Header(Box::new(log.sealed(*height))));
    let anchor = |height: &u64| Disk::Persist(BlockStoreItem::UncheckedHeader(Box::new(header(*height))));
    let replace = Disk::Replace(vec![Record::Complete, Record::Floor(Height(floor))]);
    let (mut store, _) = open();
    let writes = persisted.iter().map(persist).chain([replace]).chain(leaps.iter().map(anchor));
    writes.for_each(|write| store.apply(write).unwrap());
    drop(store);
    let (store, wal) = open();
    let stored = Stored::new(&log.genesis, store.block_store());
    (log, stored, wal)
}

/// Where it starts after one such checkpoint sync.
fn start_after_a_broken_checkpoint_sync(persisted: &[u64], floor: u64) -> Height {
    let (_, stored, wal) = after_broken_checkpoint_syncs(persisted, floor, &[9000]);
    stored.tip(Record::floor_of(&wal)).height
}

#[test]
fn a_leap_that_is_cut_short_does_not_take_a_peer_below_the_floor_of_its_journal() {
    assert_eq!(start_after_a_broken_checkpoint_sync(&[1, 2, 3], 3), Height(3));
}

/// The block store lacks its first two headers, as it would once they were pruned.
#[test]
fn a_leap_that_is_cut_short_does_not_take_a_peer_below_a_floor_that_has_been_pruned() {
    assert!(start_after_a_broken_checkpoint_sync(&[3], 1) >= Height(1), "it starts below its floor");
}

/// Whether a salvage vouches for its peer's votes, and the height at which it ends.
fn salvage_after_broken_checkpoint_syncs(persisted: &[u64], floor: u64) -> (bool, Height) {
    let (log, stored, wal) = after_broken_checkpoint_syncs(persisted, floor, &[9000, 50_000, 7_000_000]);
    let (secret, rows) = (fixtures::secret("b0.0"), MemoryDisk::default());
    let salvage = Salvage::gather(&log.genesis, &secret, &stored, wal, &rows);
    (salvage.has_every_vote, salvage.tip.header.height)
}

#[test]
fn a_salvage_after_leaps_that_were_cut_short_has_the_last_header_and_vouches_for_a_sound_journal() {
    assert_eq!(salvage_after_broken_checkpoint_syncs(&[3], 1), (true, Height(3)));
    assert_eq!(salvage_after_broken_checkpoint_syncs(&[1, 2, 3], 1), (true, Height(3)));
}

#[test]
fn a_leap_that_is_cut_short_does_not_hide_the_loss_of_the_header_at_the_floor() {
    assert!(!salvage_after_broken_checkpoint_syncs(&[1, 2], 3).0);
}

/// Each stretch of headers follows a checkpoint sync, and may lack its epoch's roster. Then some files are lost.
#[test]
fn a_peer_starts_from_the_highest_header_that_it_can_use_whatever_leaps_and_losses_lie_above() {
    let genesis = fixtures::Log::default().genesis;
    for seed in 0..40 {
        let (disk, rng) = (Simulated::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let open = || Store::open(Arc::new(disk.clone()), genesis.id()).unwrap().0;
        let (mut store, mut last, mut usable) = (open(), 0, vec![0]);
        for _ in 0..rng.random_range(1..10) {
            let first = (last / 1024 + rng.random_range(1..3000)) * 1024 - rng.random_range(0..3);
            let (first, has_roster) = (first.max(last + 1), rng.random_bool(0.3));
            last = first + rng.random_range(0..4);
            for height in first..=last {
                let mut sealed = Box::new(header(height));
                sealed.leaf.header.epoch = Epoch(if has_roster { 1 } else { 9 });
                store.apply(Disk::Persist(BlockStoreItem::Header(sealed))).unwrap();
                usable.extend(Some(height).filter(|_| has_roster));
            }
        }
        drop(store);
        for name in disk.names().unwrap() {
            if name.starts_with("blocks-") && rng.random_bool(0.1) {
                disk.remove(&name).unwrap();
            }
        }
        let stored = Stored::new(&genesis, open().block_store());
        let is_there =
            |height: &Height| *height <= stored.block_store.tip() && stored.header(*height).is_some();
        let highest = usable.iter().map(|height| Height(*height)).rfind(is_there);
        assert_eq!(Some(stored.tip(Height(usable[usable.len() / 2])).height), highest, "seed {seed}");
    }
}

#[test]
fn a_journal_keeps_its_owner_when_it_is_replaced_and_is_lost_to_any_other_key() {
    let disk = Simulated::default();
    Store::found(Arc::new(disk.clone()), FEDERATION).unwrap();
    let doubt_of = |key| {
        let (mut store, mut records) = Store::open(Arc::new(disk.clone()), FEDERATION).unwrap();
        records.extend(store.claim(proofs::PeerKey([key; 32])).unwrap());
        let doubt = AbstainReason::of(&records);
        if doubt.is_none() {
            store.apply(Disk::Replace(records)).unwrap();
        }
        doubt
    };
    assert_eq!(
        [1, 1, 2, 2].map(doubt_of),
        [None, None, Some(AbstainReason::Lost), Some(AbstainReason::Lost)]
    );
}
