//! One liar that does only what is valid, and takes more than its share of disks or links.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use futures::future::join_all;
use proofs::{PeerKey, codec};
use protocol::liar::{Habits, Lie};
use tokio::task::spawn_local;

use super::*;
use crate::plan::text;

/// Books five slots a second for so many seconds, and returns the errors of those that failed.
async fn book_steadily(office: &Office, folder: &str, seconds: u64) -> Vec<Error> {
    let one = async |nth: u64| {
        sleep(Duration::from_millis(200 * nth)).await;
        book(office, &text(format!("dock/{folder}/{nth}"))).await.err()
    };
    join_all((0..5 * seconds).map(one)).await.into_iter().flatten().collect()
}

/// One peer of four tells `lie` whenever it leads, and every disk has `room` for so many more bytes.
fn book_beside_a_leader(lie: Lie, room: Option<usize>) {
    let mut plan = with_liar(4, 3);
    plan.peers[3].habits = Some(Habits { lies: vec![lie], percent: 100 });
    play(plan, async |sim| {
        let set_room =
            |room| sim.with(|world| world.hosts.iter().for_each(|it| it.disks.files.set_room(room)));
        set_room(room);
        let errors = book_steadily(&Office::open(sim, 0, Rc::default(), PATIENCE), "1", 15).await;
        set_room(None);
        assert!(errors.is_empty(), "bookings failed on disks with room for {room:?}: {:?}", errors[0]);
    });
}

/// The next test's two hardships, each alone.
#[test]
fn bookings_fit_on_small_disks_and_outlast_full_payloads_on_large_ones() {
    book_beside_a_leader(Lie::LateSeal, Some(2 << 20));
    book_beside_a_leader(Lie::UnpaidPayload, None);
    book_beside_a_leader(Lie::FullPayload, None);
}

/// The disks have ten times what the bookings need. All that the liar adds is denied, so seats trim it from the block.
#[test]
fn a_leader_that_fills_every_payload_does_not_fill_the_disks() {
    book_beside_a_leader(Lie::UnpaidPayload, Some(20 << 20));
}

/// A default budget must allow a busy broker's peak, which is far more than these disks hold.
#[test]
#[should_panic(expected = "bookings failed on disks with room")]
fn a_leader_that_spends_its_brokers_budget_does_not_fill_small_disks() {
    book_beside_a_leader(Lie::FullPayload, Some(20 << 20));
}

/// A hundredth of 20 Mbit/s.
const FOLD_BYTES_A_SECOND: u64 = 25_000;

/// From now on each peer sends its folds in turn, at [`FOLD_BYTES_A_SECOND`]. As on real links, nothing else waits for
/// them.
fn slow_down_folds(sim: &Sim) {
    type Lanes = Vec<VecDeque<(PeerKey, Message)>>;
    let lanes = Rc::new(RefCell::new(Lanes::from_iter(sim.plan.peers.iter().map(|_| VecDeque::new()))));
    for place in 0..sim.plan.peers.len() {
        let (sim, lanes) = (sim.clone(), lanes.clone());
        spawn_local(async move {
            loop {
                let Some((to, message)) = lanes.borrow_mut()[place].pop_front() else {
                    sleep(Duration::from_millis(50)).await;
                    continue;
                };
                let bytes = codec::encoded_len(&message) as u64;
                if to != sim.with(|world| world.hosts[place].key) {
                    sleep(Duration::from_millis(1000 * bytes / FOLD_BYTES_A_SECOND)).await;
                }
                sim.with(|World { hosts, outside, .. }| {
                    let tap = outside.tap.take();
                    outside.send((place, hosts[place].key), &[to], &message);
                    outside.tap = tap;
                });
            }
        });
    }
    let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
        message
            .is_fold()
            .then(|| lanes.borrow_mut()[from].extend(to.iter().map(|to| (*to, message.clone()))))?;
        Some(Vec::new())
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
}

/// A rival fills a folder of its own, and then deletes 150 short keys in it, while another broker books in the same
/// shard. If the names are `crafted`, they branch at every bit on the way to those keys.
fn book_beside_deletions(crafted: bool) {
    let mut plan = calm(12);
    (plan.settings.keepers_per_shard, plan.settings.fold_period) = (2, 32);
    play(plan, async |sim| {
        let [office, rival] = [0, 1].map(|number| Office::open(sim, number, Rc::default(), PATIENCE));
        let delete = async |names: Vec<String>| {
            for names in names.chunks(1000) {
                let key = |name| (text(format!("@b1/combs/{name}")), None);
                rival.broker.request().put(&Vec::from_iter(names.iter().map(key))).await.unwrap();
            }
        };
        let (combs, depth) = (0..150, 12);
        let stem = |comb: u32, depth| format!("{comb:04x}{}", "`".repeat(depth));
        let tooth = |comb, nth: usize| match crafted {
            true => format!("{}{}", stem(comb, nth / 7), char::from(b'`' ^ 1 << (nth % 7))),
            false => format!("{comb:04x}{nth:08}"),
        };
        delete(combs.clone().flat_map(|comb| (0..7 * depth).map(move |nth| tooth(comb, nth))).collect())
            .await;
        assert_eq!(book_steadily(&office, "before", 15).await, []);

        slow_down_folds(sim);
        delete(combs.map(|comb| stem(comb, depth)).collect()).await;
        let errors = book_steadily(&office, "after", 75).await;
        assert!(errors.is_empty(), "the shard refused a booking: {:?}", errors[0]);
    });
}

#[test]
fn a_shard_takes_bookings_on_slow_links_while_a_rival_deletes_ordinary_keys() {
    book_beside_deletions(false);
}

/// The fold has 440 KB, and so takes as long as one of 44 MB would at 20 Mbit/s.
#[test]
fn a_shard_takes_bookings_on_slow_links_while_a_rival_makes_a_huge_fold() {
    book_beside_deletions(true);
}
