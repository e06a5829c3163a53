//! Which holders fail the archive's audits.

use std::collections::BTreeSet;

use proofs::{PeerKey, Shard};
use protocol::wire::{Answer, Cannot};

use super::*;

/// The `wanted` peers fail an audit, and no others. `change` says what goes in place of peer 3's pieces and refusals.
fn assert_fails(wanted: &'static [u32], change: fn(&Answer) -> Option<Answer>) {
    let mut plan = calm(4);
    plan.settings.shards = Shards::new(1).unwrap();
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (100, u8::MAX);
    play(plan, async |sim| {
        reach(sim, 350).await;
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let Message::Answer { id, answer: answer @ (Answer::Pieces(_) | Answer::Cannot(_)), .. } =
                message
            else {
                return None;
            };
            let changed = change(answer).map(|answer| Message::Answer { id: *id, advance: None, answer });
            (from == 3).then(|| Vec::from_iter(changed.map(|message| (to.to_vec(), message))))
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let (mut failed, mut audits) = (BTreeSet::new(), BTreeSet::new());
        for height in (360..800).step_by(10) {
            reach(sim, height).await;
            let vault = sim.with(|world| world.outside.oracle.registry().vault(Shard(0)).unwrap().clone());
            failed.extend(vault.assignments.iter().filter(|it| it.has_failed_lately()).map(|it| it.peer.0));
            audits.extend(vault.audit.filter(|(_, heard)| heard.count() == 20).map(|(since, _)| since));
        }
        assert!(audits.len() >= 3, "only {audits:?} were finished");
        assert_eq!(Vec::from_iter(failed), wanted, "these peers failed an audit");
    });
}

/// Pieces go in a background channel, where they may wait for any time.
#[test]
fn a_holder_whose_pieces_are_still_on_their_way_fails_no_audit() {
    assert_fails(&[], |answer| matches!(answer, Answer::Cannot(_)).then(|| answer.clone()));
}

#[test]
fn a_holder_that_is_busy_fails_no_audit() {
    assert_fails(&[], |_| Some(Answer::Cannot(Cannot::Busy)));
}

#[test]
fn a_holder_that_lacks_its_pieces_or_answers_nothing_at_all_fails_audits() {
    assert_fails(&[3], |_| Some(Answer::Cannot(Cannot::NotHeld)));
    assert_fails(&[3], |_| None);
}
