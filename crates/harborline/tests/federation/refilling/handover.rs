//! Holders give what is left of a damaged old epoch to its vault, whatever the log knows of them.

use std::path::Path;

use proofs::codec::decode;
use proofs::pieces::Share;
use proofs::{Leaf, PeerKey};
use protocol::wire::archive::{Handover, Remnant};
use protocol::wire::{Cannot, Query, archive};

use super::*;
use crate::readers::{Asker, anyone, contact};

fn wait_for_partial_repairs(federation: &Federation) -> Vault {
    wait_for_vault(federation, "p0", "all have gleaned", |it| {
        !it.assignments.is_empty()
            && it.assignments.iter().all(|assignment| it.former.lacked_by(assignment).is_some())
    })
}

fn open_volumes(genesis: &Genesis, data: &Path) -> Volumes {
    Volumes::open(Arc::new(Directory(data.into())), genesis.id()).unwrap()
}

/// How many pieces `peer` has of the block at `height`, which is in the first pre-recovery epoch.
fn count_pieces(genesis: &Genesis, peer: &Peer, height: u64) -> usize {
    let disk = open_volumes(genesis, &peer.data);
    let all = disk.volumes(Shard(0), Some(Bundle::PreRecovery(0))).into_iter();
    let pages = all.filter_map(|volume| disk.read(volume, Segment::Block(height as u32)));
    pages.map(|page| decode::<(Leaf, Share)>(&page).unwrap().1.seats().count()).sum()
}

/// A holder that its broker's later ones have crowded out has no assignment, and is neither an elder nor in a pool, so
/// no one asks it. A kiosk is just that. It plays three such holders in turn, none of which has enough to rebuild the
/// block.
#[test]
fn holders_that_no_list_names_hand_over_a_block_though_they_are_never_up_together() {
    let (federation, old, booked) = recovered_without_old_disks();
    let (genesis, vault) = (genesis_of(&federation), wait_for_partial_repairs(&federation));
    drop(federation.join("kiosk", "--kiosk"));
    let holder = Peer { data: federation.path("kiosk/data"), ..federation.peers[0].clone() };
    for places in [0..20, 20..40, 40..50] {
        federation.run(&format!("history {SLOT}")).says(1, "no peer holds");
        volumes(&holder).for_each(|volume| fs::remove_file(volume).unwrap());
        write_pages(&genesis, &holder, &with_places(&vault.assignments[0], places.clone()), &old, booked);
        let _running = federation.serving("peer --dir kiosk --progress");
        eventually("a quorum has its pieces", || {
            let successors =
                federation.peers.iter().filter(|it| count_pieces(&genesis, it, booked) >= places.end);
            (successors.count() >= 3).then_some(())
        });
    }
    wait_until_all_have_the_booking(&federation, booked);
}

/// Its 30 pieces rebuild nothing, and the other 20 come to light only when it has erased its keys and gone.
#[test]
fn a_holder_that_has_pieces_only_after_it_has_answered_hands_them_over_and_retires() {
    let (federation, old, booked, handed) = after_a_late_holder_has_retired(30);
    federation.run(&format!("history {SLOT}")).says(1, "no peer holds");
    let (vault, finder) = (wait_for_partial_repairs(&federation), &federation.peers[1]);
    let assignment = vault.assignments.iter().find(|assignment| assignment.peer == PeerId(1)).unwrap();
    let rest = with_places(assignment, (0..).filter(|place| !handed.contains(*place)).take(20));
    finder.kill();
    write_pages(&genesis_of(&federation), finder, &rest, &old, booked);
    let _running = finder.restart();
    finder.wait_until_serving();
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

/// Every archivist has lost what it repaired, and the only copy is on the disk that p0 had.
#[test]
fn a_handover_ends_only_when_a_quorum_has_all_that_the_holder_has_or_has_reported() {
    let mut federation = recovered_with_a_gap(1000);
    wait_for_partial_repairs(&federation);
    federation.stop(Signal::TERM);
    let (genesis, peers) = (genesis_of(&federation), federation.peers.clone());
    let [whole, cut_off] = ["whole", "cut-off"].map(|name| federation.path(name));
    [&whole, &cut_off].into_iter().for_each(|dir| fs::create_dir(dir).unwrap());
    let partial_repairs = |peer| volumes(peer).filter(|it| it.to_string_lossy().contains("-former-0-"));
    partial_repairs(&peers[0]).for_each(|it| fs::rename(&it, whole.join(it.file_name().unwrap())).unwrap());
    peers.iter().flat_map(partial_repairs).for_each(|it| fs::remove_file(it).unwrap());
    peers.iter().for_each(lose_retired_folder);
    // Only the header of block 11 leads to block 10.
    let (from, page) = (open_volumes(&genesis, &whole), Segment::Block(10));
    let volume = from.volumes(Shard(0), None)[0];
    open_volumes(&genesis, &cut_off).write(volume, page, from.read(volume, page).unwrap()).unwrap();
    federation.resume();

    let open = |dir| Store::open_retired(Arc::new(Directory(dir)), &genesis).unwrap();
    let ([whole, cut_off], runtime) = ([whole, cut_off].map(open), tokio::runtime::Runtime::new().unwrap());
    let client = runtime.block_on(async { Client::connect(Config::new(genesis.into())).unwrap() });
    let is_handed_over = |disk: &Stored, key| {
        runtime
            .block_on(async { client.latest().await.is_ok() && client.hand_over(disk, key, Shard(0)).await })
    };
    let (own, stranger) = (SecretKey::from_seed(peers[0].secret("identity")).peer_key(), PeerKey([7; 32]));
    eventually("a block that no one can prove keeps no holder", || {
        is_handed_over(&cut_off, stranger).then_some(())
    });
    assert!(!is_handed_over(&cut_off, own), "its files may be missing only for a while");

    federation.peers[2..].iter().for_each(|peer| peer.kill());
    assert!(!runtime.block_on(client.hand_over(&whole, own, Shard(0))), "100 places are no quorum");
    let _running = federation.peers[2].restart();
    eventually("one dead archivist keeps no holder", || is_handed_over(&whole, own).then_some(()));
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

#[test]
fn a_stranger_gets_no_pieces_of_an_old_block_and_has_no_false_ones_stored() {
    let federation = recovered_with_a_gap(1000);
    let (genesis, vault) = (genesis_of(&federation), wait_for_partial_repairs(&federation));
    let assignment = vault.assignments.iter().find(|assignment| assignment.peer == PeerId(0)).unwrap().since;
    let volume = Volume { vault: Shard(0), bundle: Bundle::PreRecovery(0), assignment };
    let disk = || open_volumes(&genesis, &federation.peers[0].data);
    let read = |item| decode::<(Leaf, Share)>(&disk().read(volume, Segment::Block(item))?).ok();
    let (leaf, share) = (0..1000).filter_map(read).find(|(_, share)| share.seats().count() > 0).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let stranger = runtime.block_on(async { Asker::new(&genesis, &contact(&federation, "p0"), anyone()) });

    let former = |block, with_pieces| {
        stranger
            .answer(&Query::Archive(archive::Query::PreRecovery { block, with_pieces }))
            .map(|it| it.len())
    };
    assert_eq!(former(leaf.id(), true), Err(Cannot::NotEnrolled));
    assert!(former(leaf.id(), false).unwrap() < encode(&leaf).len() + 32, "it got more than the header");
    for height in [0, 1 << 32, u64::MAX - 1, u64::MAX].map(Height) {
        assert_eq!(former(BlockId { height, ..leaf.id() }, false), Err(Cannot::NotHeld));
    }

    let keep = |leaf, share| {
        let remnant = Remnant::cut(vec![leaf], &[share]).remove(0);
        stranger.answer(&Query::Handover(Handover::Keep(volume, remnant.into())))
    };
    let (forged, mut false_leaf) = (Coded::new(vec![7; 10 << 20]), leaf.clone());
    false_leaf.header.body = forged.coding();
    let last = genesis.predecessor().unwrap().last.header.height;
    for height in [Height(0), leaf.header.height, last, Height(u64::MAX)] {
        false_leaf.header.height = height;
        assert_eq!(keep(false_leaf.clone(), forged.share(share.seats())), Err(Cannot::NotHeld));
    }
    assert!(disk().bytes() < 400 << 10, "a forged remnant has been stored");
}
