//! What a shard's first snapshot costs a federation that has many archivists.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use proofs::PeerKey;
use proofs::codec::encoded_len;
use proofs::registry::Bundle;
use protocol::wire::archive::Query::Pieces;
use protocol::wire::{Answer, Query};

use super::*;

#[test]
fn a_hundred_archivists_inspect_a_snapshot_at_one_shared_pace_and_over_few_links() {
    let mut plan = calm(100);
    (plan.settings.shards, plan.settings.keepers_per_shard) = (Shards::new(1).unwrap(), 3);
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (10, u8::MAX);
    play(plan.with_rows(4000), async |sim| {
        let all = Rc::new(RefCell::new((0, BTreeSet::new())));
        let seen = all.clone();
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let (bytes, links) = &mut *seen.borrow_mut();
            match message {
                Message::Answer { answer: Answer::Pieces(pieces), .. } => *bytes += encoded_len(pieces),
                Message::Ask {
                    query: Query::Archive(Pieces { bundle: Bundle::Snapshot(..), .. }), ..
                } => links.extend(to.iter().map(|to| (from, *to))),
                _ => {}
            }
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let mut megabytes = Vec::new();
        while sim.oracle().registry().archive().snapshots == 0 {
            assert!(megabytes.len() < 120, "the snapshot is not safe after a minute");
            sleep(Duration::from_millis(500)).await;
            megabytes.push(std::mem::take(&mut all.borrow_mut().0) >> 20);
        }
        let links = all.borrow().1.len();
        let is_spread = megabytes.iter().sum::<usize>() > 180 && megabytes.iter().all(|each| *each < 90);
        assert!(is_spread && links < 100 * 40, "{megabytes:?} MB in each half second, over {links} links");
    });
}

/// In chunks of 256 KB, no answer would have over 6 KB of each place's pieces.
#[test]
fn many_archivists_fetch_most_of_a_large_snapshot_in_large_pieces() {
    let mut plan = calm(70);
    (plan.settings.shards, plan.settings.keepers_per_shard) = (Shards::new(1).unwrap(), 3);
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (10, u8::MAX);
    play(plan.with_rows(20_000), async |sim| {
        // The bytes of pieces in answers, and how many of those bytes were in large pieces.
        let all = Rc::new(RefCell::new((0, 0)));
        let seen = all.clone();
        let tap = move |_: MachineId, _: &[PeerKey], message: &Message| {
            if let Message::Answer { answer: Answer::Pieces(pieces), .. } = message
                && let [(_, share)] = &pieces[..]
            {
                let (bytes, (total, large)) = (encoded_len(pieces), &mut *seen.borrow_mut());
                *total += bytes;
                *large += if bytes > 12_000 * share.seats().count() { bytes } else { 0 };
            }
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        assert!(within(sim, 90, |world| world.outside.oracle.registry().archive().snapshots == 1).await);
        let (total, large) = *all.borrow();
        assert!(large > total / 3, "{large} of {total} bytes were in large pieces");
    });
}
