//! Honest peers on the links of small offices, and liars that pose as such.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::future::join;
use proofs::codec::{List, encoded_len};
use proofs::pool::LEADERS;
use proofs::transaction::{Admissible, Basis, Offer, Part, Write};
use proofs::{PeerKey, Round};
use protocol::ledger::Payload;
use protocol::wire::{Answer, keeper};
use tokio::time::Instant;

use super::*;
use crate::plan::text;
use crate::{Limits, Load};

/// Whether operators have set `upload_kb_per_s`.
#[derive(Clone, Copy, PartialEq)]
pub enum Uploads {
    Limited,
    Unlimited,
}

/// Each peer has a machine of its own, with links of `mbit_s`.
pub fn offices(peers: usize, mbit_s: u64, uploads: Uploads) -> Plan {
    let limit_uploads = uploads == Uploads::Limited;
    let limits =
        Limits { machines: peers, sites: 1, scale: 1, mbit_s, limit_uploads, ..Load::default().limits };
    let mut plan = Plan { limits: Some(limits), latency_ms: 5, ..calm(peers) };
    (plan.settings.shards, plan.settings.fold_period) = (Shards::new(64).unwrap(), 32);
    plan.settings.whole_payloads_kib = 4096;
    plan
}

/// Books one slot after another until `work` is done, and returns the milliseconds that each took, longest first.
async fn book_during(sim: &Sim, work: impl Future<Output = ()>) -> Vec<u64> {
    let (office, is_done) = (Office::open(sim, 0, Rc::default(), PATIENCE), Cell::new(false));
    let mut waits = Vec::new();
    let booking = async {
        while !is_done.get() {
            let began = sim.now_ms();
            book(&office, &text(format!("dock/slots/{began}"))).await.unwrap();
            waits.push(sim.now_ms() - began);
        }
    };
    let working = async {
        work.await;
        is_done.set(true);
    };
    join(booking, working).await;
    waits.sort_unstable_by(|one, other| other.cmp(one));
    waits
}

/// From now on, counts the bytes of the messages that are `wanted`.
fn count_bytes(sim: &Sim, wanted: fn(&Message) -> bool) -> Rc<RefCell<usize>> {
    let bytes = Rc::new(RefCell::new(0));
    let counted = bytes.clone();
    let tap = move |_: MachineId, to: &[PeerKey], message: &Message| {
        *counted.borrow_mut() += if wanted(message) { to.len() * encoded_len(message) } else { 0 };
        None
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
    bytes
}

/// One broker makes five writes of 720 KB, one after another. Another's bookings must each take under `limit_ms`.
fn book_beside_large_writes(plan: Plan, limit_ms: u64) {
    play(plan, async |sim| {
        reach(sim, 10).await;
        let writer = Office::open(sim, 1, Rc::default(), PATIENCE);
        let write = async {
            for _ in 0..5 {
                let value = || String::from_iter((0..16_000).map(|_| sim.within('!'..='~')));
                let row = |nth| (text(format!("@b1/documents/{nth}")), Some(text(value())));
                let (rows, began) = (Vec::from_iter((0..45).map(row)), sim.now_ms());
                writer.broker.request().put(&rows).await.expect("a large write is saved");
                println!("a large write took {} ms", sim.now_ms() - began);
            }
        };
        let waits = book_during(sim, write).await;
        println!("{} rounds were skipped, and bookings took {waits:?} ms", sim.oracle().skipped_rounds());
        assert!(waits[0] < limit_ms, "a booking took {} ms", waits[0]);
    });
}

/// A leader needs 3.5 s to send the payload whole to three seats, and a booking may wait for two such rounds.
#[test]
fn large_writes_are_saved_beside_bookings_among_four_offices() {
    book_beside_large_writes(offices(4, 5, Uploads::Limited), 12_000);
}

#[test]
fn large_writes_are_saved_beside_bookings_among_four_offices_with_no_upload_limit() {
    book_beside_large_writes(offices(4, 5, Uploads::Unlimited), 12_000);
}

/// The payload goes in shreds.
#[test]
fn large_writes_are_saved_beside_bookings_among_twelve_offices() {
    book_beside_large_writes(offices(12, 5, Uploads::Limited), 12_000);
}

#[test]
fn large_writes_are_saved_beside_bookings_among_twelve_offices_with_no_upload_limit() {
    book_beside_large_writes(offices(12, 5, Uploads::Unlimited), 12_000);
}

/// One broker makes eight writes of so many `rows` of 16 KB, beside another's bookings. Each must be saved.
/// Returns the milliseconds of the slowest.
fn slowest_write(plan: Plan, rows: usize) -> u64 {
    let mut slowest = 0;
    play(plan, async |sim| {
        reach(sim, 10).await;
        let writer = Office::open(sim, 1, Rc::default(), PATIENCE);
        let write = async {
            for _ in 0..8 {
                let value = || String::from_iter((0..16_000).map(|_| sim.within('!'..='~')));
                let row = |nth| (text(format!("@b1/documents/{nth}")), Some(text(value())));
                let (rows, began) = (Vec::from_iter((0..rows).map(row)), sim.now_ms());
                let saved = writer.broker.request().put(&rows).await;
                slowest = slowest.max(sim.now_ms() - began);
                println!("WRITE {} at {} skips {}", sim.now_ms() - began, sim.now_ms(), sim.oracle().skipped_rounds());
                assert!(saved.is_ok(), "a write took {slowest} ms, and ended in {saved:?}");
            }
        };
        book_during(sim, write).await;
    });
    slowest
}

#[test]
fn writes_of_just_under_64_kib_are_saved_among_slow_offices() {
    for peers in [3, 4, 12] {
        println!("the slowest took {} ms", slowest_write(offices(peers, 2, Uploads::Limited), 4));
    }
}

#[test]
#[should_panic(expected = "a write took")]
fn writes_of_just_under_64_kib_are_prompt_among_slow_offices_with_no_upload_limit() {
    for peers in [4, 8, 12] {
        let slowest = slowest_write(offices(peers, 2, Uploads::Unlimited), 4);
        assert!(slowest < 10_000, "a write took {slowest} ms");
    }
}

/// The last `liars` peers win terms honestly, and then propose 720 KB of their own in each of their rounds. They withhold the
/// first `withheld` of those payloads, and send each later one 4 s late.
fn pose_as_slow(sim: &Sim, liars: usize, mut withheld: usize) {
    let (pool, peers) = (sim.with(|world| world.outside.genesis.pool().clone()), sim.plan.peers.len());
    let secrets = BTreeMap::from_iter((peers - liars..peers).map(|liar| (liar, sim.plan.secrets(liar).0)));
    let value = |_| String::from_iter((0..16_000).map(|_| sim.within('!'..='~')));
    let values = Vec::from_iter((0..45).map(value));
    // Which liar has led each round, and the rounds whose blocks have been extended.
    let (mut led, mut parents) = (BTreeMap::<Round, MachineId>::new(), Vec::new());
    let mut late: Vec<(Instant, MachineId, Vec<PeerKey>, Message)> = Vec::new();
    let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
        if let Message::Seat(SeatMessage::Proposal(proposal)) = message {
            parents.push(proposal.parent.0);
        }
        let secret = secrets.get(&from)?;
        let due = late.extract_if(.., |(at, liar, ..)| *liar == from && *at <= Instant::now());
        let mut sent = Vec::from_iter(due.map(|(.., to, message)| (to, message)));
        let Message::Seat(SeatMessage::Proposal(proposal)) = message else {
            return (!sent.is_empty()).then(|| [sent, vec![(to.to_vec(), message.clone())]].concat());
        };
        let (round, last) = (proposal.round, proposal.round.minus(LEADERS as u32));
        let has_term = led.get(&last) == Some(&from) && parents.contains(&last);
        if !has_term {
            sent.push((to.to_vec(), message.clone()));
        }
        if led.insert(round, from).is_none() && has_term {
            let write = |(nth, value): (usize, &String)| Write {
                key: text(format!("@b{from}/documents/{nth}")),
                value: Some(text(value.clone())),
                basis: Basis::Unread,
            };
            let common =
                Part { writes: List::first_of(values.iter().enumerate().map(write)), ..Part::default() };
            let (nonce, read_height) = (u128::from(round.0).to_le_bytes(), proposal.parent.1.height);
            let ((choices, holders), federation) = (Default::default(), pool.federation().id);
            let offer = Offer { nonce, read_height, common, choices, holders, action: None, claims: None };
            let transaction = Admissible::clone(&offer.sign(federation, secret).unwrap());
            let bytes = Payload::encode(federation, &[transaction], Vec::new());
            let sealed = ShreddedPayload::new(&pool.committee(round), secret, bytes);
            let mut messages = propose(proposal, &sealed)?;
            sent.extend(messages.next().map(|proposal| (to.to_vec(), proposal)));
            let at = Instant::now() + Duration::from_secs(4);
            late.extend(messages.filter(|_| withheld == 0).map(|shred| (at, from, to.to_vec(), shred)));
            withheld = withheld.saturating_sub(1);
        }
        Some(sent)
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
}

/// The milliseconds of each booking that took over 3 s, in three minutes beside such liars on fast links.
fn long_waits_beside_posers(peers: usize, liars: usize, withheld: usize) -> Vec<u64> {
    let (mut plan, mut waits) = (calm(peers), Vec::new());
    (plan.settings.shards, plan.settings.whole_payloads_kib) = (Shards::new(64).unwrap(), 4096);
    plan.peers[peers - liars..].iter_mut().for_each(|liar| liar.is_faulty = true);
    play(plan, async |sim| {
        reach(sim, 10).await;
        pose_as_slow(sim, liars, withheld);
        waits = book_during(sim, seconds(180)).await;
        let skipped = sim.oracle().skipped_rounds();
        println!("{skipped} skips and {} bookings, the longest {:?} ms", waits.len(), &waits[..9]);
        assert!(skipped > 0, "no liar held a term");
    });
    waits.retain(|ms| *ms > 3000);
    waits
}

#[test]
fn a_liar_that_names_large_payloads_and_withholds_them_gains_no_time() {
    assert_eq!(long_waits_beside_posers(4, 1, usize::MAX), [0; 0]);
}

#[test]
fn a_liar_that_sends_large_payloads_late_gains_no_time() {
    assert_eq!(long_waits_beside_posers(4, 1, 1), [0; 0]);
}

/// The first to be skipped makes the seats wait once for the other.
#[test]
fn two_liars_that_vouch_for_each_others_slow_links_are_waited_for_once() {
    let waits = long_waits_beside_posers(7, 2, 1);
    assert!(waits.len() <= 1, "{waits:?}");
}

#[test]
fn snapshots_are_made_and_hold_up_no_booking_among_offices() {
    book_beside_snapshots(Uploads::Limited);
}

#[test]
fn snapshots_are_made_and_hold_up_no_booking_among_offices_with_no_upload_limit() {
    book_beside_snapshots(Uploads::Unlimited);
}

fn book_beside_snapshots(uploads: Uploads) {
    let mut plan = offices(4, 2, uploads);
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (100, u8::MAX);
    play(plan.with_rows(40_000), async |sim| {
        reach(sim, 10).await;
        let bytes = count_bytes(sim, |message| {
            matches!(message, Message::Parcel(_) | Message::Answer { answer: Answer::Pieces(_), .. })
        });
        let made = |world: &mut World| world.outside.oracle.registry().archive().snapshots;
        let waits = book_during(sim, async { _ = within(sim, 900, |world| made(world) == 64).await }).await;
        println!(
            "{} MB by {} s, and bookings took {:?} ms",
            bytes.take() >> 20,
            sim.now_ms() / 1000,
            &waits[..9]
        );
        assert!(waits[0] < 2000, "a booking took {} ms", waits[0]);
        assert_eq!(sim.with(made), 64);
    });
}

#[test]
fn a_wiped_keeper_is_sent_its_rows_about_once_among_offices() {
    refill_a_wiped_keeper(Uploads::Limited);
}

#[test]
fn a_wiped_keeper_is_sent_its_rows_about_once_among_offices_with_no_upload_limit() {
    refill_a_wiped_keeper(Uploads::Unlimited);
}

/// The rows have 18 MB, which its link brings in 72 s.
fn refill_a_wiped_keeper(uploads: Uploads) {
    play(offices(4, 2, uploads).with_rows(40_000), async |sim| {
        reach(sim, 10).await;
        kill(sim, 3);
        sim.with(|world| world.hosts[3].disks.rows = Default::default());
        let bytes = count_bytes(sim, |message| {
            matches!(message, Message::Answer { answer: Answer::Keeper(keeper::Answer::Chunk(_)), .. })
        });
        start(sim, 3);
        seconds(5).await;
        let serves =
            within(sim, 150, |world| world.hosts[3].status().is_some_and(|(_, serves)| serves)).await;
        let megabytes = bytes.take() >> 20;
        println!("{megabytes} MB by {} s", sim.now_ms() / 1000);
        assert!(serves && (15..27).contains(&megabytes), "it was sent {megabytes} MB, and serves: {serves}");
    });
}

#[test]
fn probe_slow_offices() {
    let peers = protocol::knob!("U_PEERS", 4.0) as usize;
    let uploads = if protocol::knob!("U_LIMIT", 0.0) > 0.0 { Uploads::Limited } else { Uploads::Unlimited };
    println!("SLOWEST {}", slowest_write(offices(peers, 2, uploads), protocol::knob!("U_ROWS", 4.0) as usize));
}
