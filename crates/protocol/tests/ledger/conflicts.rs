//! A transaction commits only if nothing that it read has changed.

use std::collections::BTreeMap;

use fixtures::Log;
use proofs::Hash;
use proofs::outcome::Verdict;

use crate::{COMMITTED, conflict, winners};

#[test]
fn a_race_has_one_winner() {
    let mut log = Log::default();
    let rivals = [0, 1, 2, 3].map(|broker| log.sign(broker, &format!("dock/0800:={broker}")));
    let verdicts = log.add(&rivals[..3]);
    let [winner] = winners(&verdicts)[..] else { panic!("{verdicts:?}") };
    assert_eq!(verdicts.iter().filter(|verdict| **verdict == conflict(0, 1)).count(), 2);
    assert_eq!(log.add(&rivals[3..]), [conflict(0, 1)]);
    assert_eq!(log.get("dock/0800"), Some(winner.to_string()));
}

/// Some of these meet no other, some meet only in a later choice or by way of a folder, and some read a block behind.
#[test]
fn verdicts_are_those_of_judging_one_at_a_time_in_the_blocks_order() {
    let (mut log, mut rolls) = (Log::default(), 0u32..);
    let mut below = |bound| Hash::of("roll", &rolls.next()).number() % bound;
    let (mut changed, mut seen) = (BTreeMap::<String, u64>::new(), [0; 3]);
    for height in 1..=4u64 {
        let mut draw = |broker: u32| {
            let mut key = || format!("dock/{}/{}", below(300), below(4));
            let (read, keys) = (key(), [key(), key(), key()]);
            let reads = [&read[..read.len() - 1], &read[..], "", ""][below(4) as usize].to_owned();
            let (keys, read_height) =
                (keys[..=below(3) as usize].to_vec(), height.saturating_sub(1 + below(2)));
            let choices = keys.iter().map(|key| format!("{key}:=1"));
            (log.draft(broker % 4, &reads).choosing(choices).read_at(read_height).sign(), reads, keys)
        };
        let mut drawn = Vec::from_iter((0..300).map(&mut draw));
        log.add(&Vec::from_iter(drawn.iter().map(|(signed, ..)| signed.clone())));
        let outcomes = &log.block(height).step.changes.outcomes;
        drawn.sort_by_key(|(signed, ..)| outcomes.get(&signed.id()).unwrap().index);
        for (signed, read, keys) in drawn {
            let since = |name: &String| changed.get(name).copied().filter(|at| *at > signed.read_height().0);
            let (expected, kind) = match (since(&read), keys.iter().position(|key| since(key).is_none())) {
                (Some(at), _) => (conflict(0, at), 2),
                (None, None) => (conflict(u16::from(!read.is_empty()), since(&keys[0]).unwrap()), 2),
                (None, Some(choice)) => {
                    let key = &keys[choice];
                    changed.extend([(key.clone(), height), (key[..key.len() - 1].to_owned(), height)]);
                    (Some(Verdict::Committed { choice: choice as u8 }), choice.min(1))
                }
            };
            assert_eq!(outcomes.get(&signed.id()).map(|outcome| outcome.verdict), expected);
            seen[kind] += 1;
        }
    }
    assert!(seen.iter().all(|count| *count > 50), "{seen:?}");
}

#[test]
fn write_skew_is_refused_in_one_block_and_across_two() {
    let skewed = |log: &Log| [log.sign(0, "@b1/busy @b0/busy=yes"), log.sign(1, "@b0/busy @b1/busy=yes")];
    let mut log = Log::default();
    assert_eq!(winners(&log.add(&skewed(&log))).len(), 1);
    assert_eq!(skewed(&log).map(|each| log.submit(each)), [COMMITTED, conflict(0, 2)]);
}

#[test]
fn a_listing_has_no_phantoms() {
    let mut log = Log::default();
    for write in ["dock/monday/0800=1", "dock/monday/0800=2", "dock/monday/0800="] {
        let counter = log.sign(0, "dock/monday/ @b0/count=0");
        assert_eq!(log.submit(log.sign(1, write)), COMMITTED);
        let written_at = log.tip.id.height.0;
        assert_eq!(log.submit(counter), conflict(0, written_at));
    }
    let first_come = [0, 1].map(|broker| log.sign(broker, &format!("dock/friday/ dock/friday/{broker}=1")));
    assert_eq!(winners(&log.add(&first_come)).len(), 1);
}

#[test]
fn a_listing_ignores_other_folders() {
    let mut log = Log::default();
    let counter = log.sign(0, "dock/monday/ @b0/count=0");
    log.submit(log.sign(1, "dock/monday=1 dock/monday/late/2300=1 dock/tuesday/0800=1"));
    assert_eq!(log.submit(counter), COMMITTED);
}

#[test]
fn two_blind_writers_of_a_shared_key_cannot_both_win() {
    let mut log = Log::default();
    let blind = [0, 1, 2].map(|broker| log.sign(broker, "dock/0800=mine"));
    assert_eq!(winners(&log.add(&blind[..2])).len(), 1);
    assert_eq!(log.add(&blind[2..]), [conflict(0, 1)]);
}

#[test]
fn overwrites_of_an_open_key_all_commit_and_the_last_in_the_blocks_order_stands() {
    let mut log = Log::default();
    let puts = Vec::from_iter((0..40).map(|nth| log.sign(nth % 4, &format!("dock/gate!={nth}"))));
    log.submit(log.sign(0, "dock/gate:=booked"));
    for (height, first) in [(2, 0), (3, 20)] {
        assert_eq!(log.add(&puts[first..first + 20]), [COMMITTED; 20]);
        let index =
            |nth: &usize| log.block(height).step.changes.outcomes.get(&puts[*nth].id()).unwrap().index;
        assert_eq!(log.get("dock/gate"), (first..first + 20).max_by_key(index).map(|nth| nth.to_string()));
    }
}

#[test]
fn an_overwrite_spoils_every_read_of_its_key_or_folder_and_excuses_none_of_its_own() {
    let mut log = Log::default();
    let stale =
        ["dock/a @b0/n=1", "dock/ @b0/n=1", "dock/a:=1", "dock/a=1", "dock/a dock/a!=1", "dock/ dock/b!=1"];
    let stale = stale.map(|steps| log.sign(0, steps));
    assert_eq!(log.submit(log.sign(1, "dock/a!=theirs")), COMMITTED);
    assert_eq!(log.add(&stale), [conflict(0, 1); 6]);
}

#[test]
fn a_booking_is_never_overwritten_in_its_own_block() {
    let (mut log, mut won) = (Log::default(), [0; 2]);
    for slot in 0..20 {
        let rivals = [log.sign(0, &format!("dock/{slot}:=0")), log.sign(1, &format!("dock/{slot}!=1"))];
        let [winner] = winners(&log.add(&rivals))[..] else { panic!("one of the two commits") };
        assert_eq!(log.get(&format!("dock/{slot}")), Some(winner.to_string()));
        won[winner] += 1;
    }
    assert!(won.iter().all(|count| *count > 0), "{won:?}");
}

/// An export has only a block's last write to a key, so it would show a thief's ending as the request's first.
#[test]
fn a_request_keys_marker_is_never_written_over_in_its_own_block() {
    let (mut log, mut won) = (Log::default(), [0; 2]);
    for (nth, theft) in ["=thief", "!=thief", "="].iter().cycle().take(21).enumerate() {
        let marker = format!("@b0/.requests/00/{nth}");
        let rivals = [format!("dock/{nth}:=L1 {marker}:=booked"), format!("{marker}{theft}")];
        let verdicts = log.add(&rivals.map(|steps| log.sign(0, &steps)));
        let [winner] = winners(&verdicts)[..] else { panic!("a saved request's marker is written over") };
        assert_eq!(log.get(&marker).as_deref() == Some("booked"), log.get(&format!("dock/{nth}")).is_some());
        won[winner] += 1;
    }
    assert!(won.iter().all(|count| *count > 0), "{won:?}");
    let others =
        ["@b0/.requested/a", "@b0/a/.requests/a"].map(|key| [1, 2].map(|nth| format!("{key}={nth}")));
    let others = Vec::from_iter(others.as_flattened().iter().map(|steps| log.sign(0, steps)));
    assert_eq!(log.add(&others), [COMMITTED; 4]);
}

/// Each meets the other only in its second choice, and a rival that writes or lists there is no obstacle to either.
#[test]
fn no_ranked_choice_writes_over_a_marker_in_its_block_and_no_rival_can_spoil_one() {
    let (mut log, mut won) = (Log::default(), [0; 2]);
    log.add(&[log.sign(1, "dock/taken=L0")]);
    for (nth, theft) in ["=thief", "!=thief", "="].iter().cycle().take(21).enumerate() {
        let marker = format!("@b0/.requests/00/{nth}");
        let second = |steps| log.draft(0, "").read_at(0).choosing(["dock/taken:=L1".into(), steps]).sign();
        let all = [
            second(format!("dock/{nth}:=L1 {marker}:=booked")),
            second(format!("{marker}{theft}")),
            log.sign(1, &format!("{marker}{theft}")),
            log.sign(2, &format!("@b0/.requests/00/ @b2/.requests/00/{nth}=own")),
        ];
        let verdicts = log.add(&all);
        let saved = verdicts.iter().map(|verdict| *verdict == Some(Verdict::Committed { choice: 1 }));
        let saved = Vec::from_iter(saved);
        assert!(saved[0] != saved[1] && matches!(verdicts[2], Some(Verdict::Denied(_))), "{verdicts:?}");
        assert_eq!(log.get(&marker).as_deref() == Some("booked"), saved[0]);
        won[usize::from(saved[1])] += 1;
    }
    assert!(won.iter().all(|count| *count > 0), "{won:?}");
}

#[test]
fn a_brokers_own_key_conflicts_only_if_it_was_read() {
    let mut log = Log::default();
    let writes = ["@b0/note=1", "@b0/note=2", "@b0/note:=3"].map(|steps| log.sign(0, steps));
    assert_eq!(writes.map(|each| log.submit(each)), [COMMITTED, COMMITTED, conflict(0, 2)]);
    assert_eq!(log.get("@b0/note").unwrap(), "2");
}

#[test]
fn a_conflict_names_the_key_and_its_height_and_changes_nothing() {
    let mut log = Log::default();
    let late = log.sign(0, "dock/a @b0/note=1 dock/b:=1 dock/c:=1");
    let bystander = log.sign(2, "@b0/note dock/c:=2");
    log.idle(2);
    log.submit(log.sign(1, "dock/b=theirs"));
    log.idle(2);
    assert_eq!(log.submit(late.clone()), conflict(2, 3));
    assert_eq!(late.offer().names().nth(2), Some("dock/b"));
    assert_eq!((log.get("@b0/note"), log.get("dock/c")), (None, None));
    assert_eq!(log.submit(bystander), COMMITTED);
}

#[test]
fn sixty_four_blocks_behind_commits_and_sixty_five_aborts() {
    let mut log = Log::default();
    let [in_time, spoiled, too_old] = ["dock/a:=1", "dock/b:=1", "dock/c:=1"].map(|steps| log.sign(0, steps));
    log.submit(log.sign(1, "dock/b=theirs"));
    log.idle(63);
    // The oldest block in the window still counts.
    assert_eq!(log.add(&[in_time, spoiled]), [COMMITTED, conflict(0, 1)]);
    assert_eq!(log.submit(too_old), Some(Verdict::TooOld));
    assert_eq!(log.get("dock/c"), None);
}

#[test]
fn a_future_read_height_gets_no_outcome_until_the_log_is_there() {
    let mut log = Log::default();
    let early = [1, u64::MAX].map(|height| log.draft(0, "dock/a=1").read_at(height).sign());
    assert_eq!(log.add(&early), [None, None]);
    assert_eq!(log.add(&early), [COMMITTED, None]);
}

#[test]
fn an_id_gets_one_outcome_in_its_window_and_can_never_commit_again() {
    let mut log = Log::default();
    let (blind, denied) = (log.sign(0, "@b0/note=1"), log.sign(0, "@b1/note=1"));
    let copies = [blind.clone(), denied, blind.clone()];
    let block = log.decide(&[log.batch(&copies), log.batch(&copies[..1])]).block;
    assert_eq!(block.state.header().transactions, 2);
    log.push(block);
    for _ in 0..64 {
        assert_eq!(log.add(&copies), [None; 3]);
    }
    assert_eq!(log.submit(blind), Some(Verdict::TooOld));
}
