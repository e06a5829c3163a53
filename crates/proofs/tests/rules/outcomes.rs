//! "Committed", "aborted" and "not in these blocks" can be proved only when they are true.

use fixtures::{Log, damaged};
use harborline_proofs::Height;
use harborline_proofs::codec::List;
use harborline_proofs::outcome::{OutcomeProof, Receipt, Search, Searched, Verdict};
use harborline_proofs::transaction::TransactionId;

/// Four blocks, each a race of three, and the winner of the third.
fn races() -> (Log, TransactionId) {
    let mut log = Log::default();
    for slot in 0..4 {
        log.add(&[0, 1, 2].map(|broker| log.sign(broker, &format!("dock/{slot}:=mine"))));
    }
    let outcomes = log.block(3).step.changes.outcomes.all();
    let winner = outcomes.iter().find(|outcome| outcome.index == 0).unwrap().id;
    (log, winner)
}

fn is_true(log: &Log, receipt: &Receipt) -> bool {
    let outcome = log.block(receipt.position().height.0).step.changes.outcomes.get(&receipt.id());
    outcome.is_some_and(|each| (each.index, each.verdict) == (receipt.position().index, receipt.verdict()))
}

#[test]
fn a_changed_byte_in_a_receipt_is_rejected_or_proves_the_same() {
    let (log, winner) = races();
    let (proof, header) = (log.block(3).outcomes.prove(&[winner]), log.certified(3));
    assert_eq!(proof.receipts(&header).unwrap()[0].verdict(), Verdict::Committed { choice: 0 });
    assert!(proof.receipts(&log.certified(4)).is_err());
    for receipts in damaged(&proof).filter_map(|each| each.receipts(&header).ok()) {
        assert!(receipts.iter().all(|receipt| is_true(&log, receipt)));
    }
}

#[test]
fn a_changed_byte_in_a_search_is_rejected_or_proves_the_same() {
    let (log, winner) = races();
    for last in [2, 3] {
        let (search, header) = (log.search(winner, 0, last), log.certified(last));
        let check = |search: Search| search.check(&winner, Height(0), &header).ok();
        for searched in damaged(&search).filter_map(check).chain([check(search).unwrap()]) {
            match searched {
                Searched::Found(receipt) => assert!(receipt.id() == winner && is_true(&log, &receipt)),
                Searched::AbsentThrough(height) => assert_eq!((height, last), (Height(2), 2)),
            }
        }
    }
}

#[test]
fn a_search_cannot_pass_over_the_block_that_has_the_transaction() {
    let (log, winner) = races();
    let check = |search: Search, last| search.check(&winner, Height(1), &log.certified(last));
    assert!(check(log.search(winner, 1, 4), 4).is_err());
    assert!(check(log.search(winner, 3, 4), 4).is_err());

    let edited = |last, edit: &dyn Fn(&mut Vec<_>)| {
        let Search { before, blocks } = log.search(winner, 1, last);
        let mut blocks = blocks.into_vec();
        edit(&mut blocks);
        check(Search { before, blocks: List::first_of(blocks) }, last)
    };
    let hidden = OutcomeProof { found: List::default(), ..log.block(3).outcomes.prove(&[winner]) };
    assert!(edited(3, &|_| {}).is_ok());
    assert!(edited(4, &|blocks| _ = blocks.remove(1)).is_err());
    assert!(edited(3, &|blocks| blocks[1].1 = hidden.clone()).is_err());
    assert!(edited(3, &|blocks| blocks[1].1 = log.block(3).outcomes.prove(&[])).is_err());
}
