//! No traffic takes the window past its cap.

use std::sync::Arc;

use fixtures::{Draft, Log, found, part};
use harborline_protocol::ledger::{BLOCK_WEIGHT_MAX, Block, WINDOW_BYTES_MAX, weight};
use proofs::codec::{decode, encode};
use proofs::outcome::Verdict;
use proofs::settings::Settings;
use proofs::transaction::{SignedTransaction, WRITES_MAX};

fn full_size() -> Log {
    Log::new(found(&[(1, 1); 4], Settings::default()))
}

/// Decides a block in which everything commits, and keeps nothing of it but the state.
fn commit(log: &mut Log, batches: &[&[SignedTransaction]]) {
    let block = log.decide(&Vec::from_iter(batches.iter().map(|each| log.batch(each)))).block;
    let outcomes = block.step.changes.outcomes.all();
    assert_eq!(outcomes.len(), batches.iter().map(|batch| batch.len()).sum::<usize>());
    assert!(outcomes.iter().all(|outcome| outcome.verdict == Verdict::Committed { choice: 0 }));
    log.push(Block { runs: None, ..block });
}

/// Signs on every core.
fn signed(count: usize, draft: impl Fn(usize) -> Draft + Sync) -> Vec<SignedTransaction> {
    let (draft, cores) = (&draft, std::thread::available_parallelism().unwrap().get());
    std::thread::scope(|scope| {
        let sign =
            |core| scope.spawn(move || Vec::from_iter((core..count).step_by(cores).map(|n| draft(n).sign())));
        Vec::from_iter((0..cores).map(sign)).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn a_peaks_worth_of_bookings_takes_under_80_mb() {
    let mut log = full_size();
    for height in 0..64 {
        let blank = log.draft(0, "");
        let bookings = signed(20_000, |booking| {
            let mut draft = blank.clone();
            draft.offer.common = part(&format!("dock/{booking}/{height}/0800:=load"));
            draft
        });
        assert!(bookings.iter().map(|each| weight(each)).sum::<usize>() <= BLOCK_WEIGHT_MAX);
        commit(&mut log, &[&bookings]);
    }
    // An id, a key and a folder for each of the 1,280,000.
    assert!((3 * 12 * 1_280_000..80_000_000).contains(&log.tip.window.bytes()));
}

#[test]
fn the_worst_transactions_stay_under_the_cap() {
    let mut log = full_size();
    // A write marks most for its weight when it is short, has a folder to itself, and shares one id with many.
    let worst = |log: &Log, number: usize| {
        log.draft(0, &String::from_iter((0..WRITES_MAX).map(|write| format!("@b0/{number}.{write}/a= "))))
    };
    let fit = BLOCK_WEIGHT_MAX / weight(&worst(&log, 0).sign());
    let drafts = Vec::from_iter((0..fit).map(|number| worst(&log, number)));
    for height in 0..66 {
        let transactions = signed(fit, |number| drafts[number].clone().read_at(height));
        let parent = Arc::clone(&log.tip);
        commit(&mut log, &[&transactions]);
        assert!(log.tip.window.bytes() <= WINDOW_BYTES_MAX);
        if height == 0 {
            // A block's marks must fit in its step, or those who apply it would miss conflicts.
            assert!(parent.apply(log.pool(1), &decode(&encode(&log.block(1).step)).unwrap()).is_ok());
        }
    }
    assert!(log.tip.window.bytes() < 256_000_000);
    assert!(log.tip.window.bytes() > WINDOW_BYTES_MAX / 100 * 97, "something else must be worse");
}
