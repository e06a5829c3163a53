//! Archiving an ordinary, busy epoch, among offices whose operators have set no upload limit.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::future::{join_all, join3};
use proofs::codec::encoded_len;
use proofs::{Epoch, PeerKey};
use protocol::wire::Answer;

use super::slow_links::{Uploads, offices};
use super::*;
use crate::plan::text;

const EPOCH_BLOCKS: u64 = 400;
const WRITERS: usize = 6;

/// What happened from the first epoch's end until that epoch was safe.
#[derive(Debug, Default)]
struct Edge {
    blocks: u64,
    /// The slowest booking before the end, and since.
    slowest_ms: [u64; 2],
    /// The archive's pieces that went from one peer to another: in all, and in the fullest tenth of an epoch.
    sent_kb: [usize; 2],
    /// How many times a peer was sent a parcel that it had been sent before.
    repeats: usize,
}

/// Writers fill the blocks with rows of `row_bytes` all along. The `faults` begin as the epoch ends.
fn cross_an_edge(peers: usize, mbit_s: u64, row_bytes: usize, faults: impl AsyncFnOnce(&Sim)) -> Edge {
    let (mut plan, mut edge) = (offices(peers, mbit_s, Uploads::Unlimited), Edge::default());
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (EPOCH_BLOCKS, u8::MAX);
    play(plan, async |sim| {
        reach(sim, 10).await;
        let keys = Vec::from_iter((0..peers).map(|place| sim.plan.secrets(place).0.peer_key()));
        let (sent, tenth) =
            (Rc::new(RefCell::new((BTreeMap::new(), BTreeMap::new()))), Rc::new(Cell::new(0)));
        let (seen, seen_tenth) = (sent.clone(), tenth.clone());
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let (bytes, parcels) = &mut *seen.borrow_mut();
            for to in to.iter().filter(|to| keys.get(from) != Some(*to)) {
                match message {
                    Message::Parcel(parcel) => {
                        *parcels.entry((*to, parcel.volume, parcel.first)).or_insert(0) += 1
                    }
                    Message::Answer { answer: Answer::Pieces(_), .. } => {}
                    _ => break,
                }
                *bytes.entry(seen_tenth.get()).or_insert(0) += encoded_len(message);
            }
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));

        let is_done = Cell::new(false);
        let writer = Office::open(sim, 1, Rc::default(), PATIENCE);
        let write = async |nth: usize| {
            while !is_done.get() {
                let value = String::from_iter((0..row_bytes).map(|_| sim.within('!'..='~')));
                let rows = [(text(format!("@b1/documents/{nth}-{}/row", sim.now_ms())), Some(text(value)))];
                writer.broker.request().put(&rows).await.expect("a write is saved");
            }
        };
        let booking = async {
            let office = Office::open(sim, 0, Rc::default(), PATIENCE);
            while !is_done.get() {
                let began = sim.now_ms();
                book(&office, &text(format!("dock/slots/{began}"))).await.expect("a booking is saved");
                let slowest = &mut edge.slowest_ms[usize::from(sim.oracle().saved.0 > EPOCH_BLOCKS)];
                *slowest = (sim.now_ms() - began).max(*slowest);
            }
        };
        let watch = async {
            reach(sim, EPOCH_BLOCKS).await;
            faults(sim).await;
            while sim.oracle().registry().archive().archived < Epoch(1) {
                edge.blocks = sim.oracle().saved.0 - EPOCH_BLOCKS;
                assert!(edge.blocks < EPOCH_BLOCKS, "the epoch is overdue");
                tenth.set(10 * edge.blocks / EPOCH_BLOCKS);
                sleep(Duration::from_millis(50)).await;
            }
            // Whatever is still queued by then may hold up bookings too.
            seconds(20).await;
            is_done.set(true);
        };
        join3(join_all((0..WRITERS).map(write)), booking, watch).await;
        let (bytes, parcels): (BTreeMap<u64, usize>, BTreeMap<_, usize>) = sent.take();
        edge.sent_kb =
            [bytes.values().sum(), bytes.into_values().max().unwrap_or(0)].map(|it: usize| it / 1000);
        edge.repeats = parcels.values().map(|count| count - 1).sum();
    });
    println!("{edge:?}");
    edge
}

/// The epoch has about 13 MB, of which each office lacks only the few blocks that were decided without it.
#[test]
fn four_offices_archive_an_epoch_from_their_own_disks_and_hold_up_no_booking() {
    let edge = cross_an_edge(4, 5, 12_000, async |_| ());
    assert!(edge.sent_kb[0] < 4000 && edge.slowest_ms[1] < edge.slowest_ms[0] + 1000, "{edge:?}");
}

#[test]
fn eight_offices_archive_an_epoch_evenly_and_send_no_parcel_twice() {
    let edge = cross_an_edge(8, 20, 12_000, async |_| ());
    assert!(edge.repeats == 0 && edge.sent_kb[1] < edge.sent_kb[0] / 3, "{edge:?}");
    assert!(edge.slowest_ms[1] < edge.slowest_ms[0] * 3 / 2, "{edge:?}");
}

/// Every living peer's word is needed, and the two that died would have repaired over a quarter of the stripes.
#[test]
fn an_epoch_is_safe_before_it_is_overdue_though_two_of_seven_repairers_are_dead() {
    cross_an_edge(7, 20, 12_000, async |sim| (5..7).for_each(|place| kill(sim, place)));
}

/// The returning peer's word is needed, since another dies once it is back.
#[test]
fn a_peer_that_slept_through_half_of_the_schedule_has_the_epoch_before_it_is_overdue() {
    for (peers, dead) in [(4, 3..4), (7, 5..7)] {
        cross_an_edge(peers, 20, 4000, async |sim| {
            kill(sim, 2);
            reach(sim, EPOCH_BLOCKS + 100).await;
            start(sim, 2);
            reach(sim, EPOCH_BLOCKS + 150).await;
            dead.for_each(|place| kill(sim, place));
        });
    }
}
