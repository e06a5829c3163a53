//! Rounds that are notarized and not certified, one after another.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::{Cell, RefCell};
use std::rc::Rc;

use mimalloc::MiMalloc;
use proofs::certificate::{Statement, VoteKind};
use proofs::codec::List;
use proofs::transaction::{Admissible, Basis, Offer, Part, Write};
use proofs::{Height, PeerKey, Round, Shards};
use protocol::dissemination::ShreddedPayload;
use protocol::ledger::Payload;
use protocol::wire::{Message, Proposal, SeatMessage};

use super::{calm, kill, play, propose, reach, seconds, start, with_liar, within};
use crate::Plan;
use crate::event::Event;
use crate::network::MachineId;
use crate::plan::text;
use crate::story;
use crate::world::{Sim, World};

/// Votes that a tap has taken off the network, with their senders and receivers.
type HeldVotes = Rc<RefCell<Vec<(MachineId, Vec<PeerKey>, Message)>>>;

fn deliver(held: &HeldVotes, after_ms: u64, World { hosts, outside, .. }: &mut World) {
    for (from, to, message) in held.take() {
        for host in hosts.iter().filter(|host| to.contains(&host.key)) {
            let (from, message) = ((from, hosts[from].key), Rc::new(message.clone()));
            outside.after(
                after_ms,
                host.place,
                Event::Arrives { from, key: host.key, message, since_ms: None },
            );
        }
    }
}

/// No one lies, and every vote takes `vote_ms`, as behind the syncs of a starved machine.
fn expect_blocks_to_be_saved(vote_ms: u64, minutes: u64) {
    play(calm(4), async |sim| {
        reach(sim, 5).await;
        let held = HeldVotes::default();
        let notarized = Rc::new(Cell::new(Height(0)));
        let (holding, highest) = (held.clone(), notarized.clone());
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            if let Message::Seat(SeatMessage::Certificates(all)) = message {
                let blocks = all.iter().filter_map(|each| each.statement.vote_kind.block());
                highest.set(blocks.map(|block| block.height).fold(highest.get(), Height::max));
            }
            matches!(message, Message::Seat(SeatMessage::Vote { .. })).then(|| {
                holding.borrow_mut().push((from, to.to_vec(), message.clone()));
                Vec::new()
            })
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let has_moved = |world: &mut World| {
            deliver(&held, vote_ms, world);
            world.outside.oracle.saved > Height(10)
        };
        let has_moved = within(sim, 60 * minutes, has_moved).await;
        let (saved, notarized) = (sim.oracle().saved, notarized.get());
        assert!(
            has_moved,
            "after {minutes} minutes, block {notarized} is notarized and only block {saved} is saved"
        );
    });
}

#[test]
fn seats_learn_to_wait_when_every_round_is_notarized_only_after_they_have_given_up() {
    expect_blocks_to_be_saved(7000, 10);
}

#[test]
fn blocks_are_saved_though_every_vote_takes_twenty_seconds() {
    expect_blocks_to_be_saved(20_000, 10);
}

#[test]
fn blocks_are_saved_though_every_vote_takes_a_hundred_seconds() {
    expect_blocks_to_be_saved(100_000, 60);
}

#[test]
fn blocks_are_saved_though_every_vote_takes_over_two_minutes() {
    expect_blocks_to_be_saved(130_000, 60);
}

#[test]
fn blocks_are_saved_though_every_vote_takes_five_minutes() {
    expect_blocks_to_be_saved(300_000, 120);
}

/// A liar votes at once, and only to skip, so each round needs the votes of the `slow` peers, which take `vote_ms`.
fn expect_blocks_to_be_saved_beside_a_liar_that_skips(
    slow: &'static [MachineId],
    vote_ms: u64,
    minutes: u64,
) {
    play(with_liar(4, 3), async |sim| {
        reach(sim, 5).await;
        let held = HeldVotes::default();
        let holding = held.clone();
        let voting = sim.plan.secrets(3).1;
        let federation = sim.with(|world| world.outside.genesis.pool().federation().id);
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let Message::Seat(SeatMessage::Vote { vote, is_resent }) = *message else { return None };
            if from == 3 {
                let vote =
                    Statement { vote_kind: VoteKind::Skip, ..vote.statement }.sign(federation, &voting);
                return Some(vec![(to.to_vec(), SeatMessage::Vote { vote, is_resent }.into())]);
            }
            slow.contains(&from).then(|| {
                holding.borrow_mut().push((from, to.to_vec(), message.clone()));
                Vec::new()
            })
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let has_moved = |world: &mut World| {
            deliver(&held, vote_ms, world);
            world.outside.oracle.saved > Height(10)
        };
        assert!(within(sim, 60 * minutes, has_moved).await, "the log stood still for {minutes} minutes");
    });
}

#[test]
fn a_liars_quick_votes_to_skip_do_not_cut_short_the_wait_for_slow_votes() {
    expect_blocks_to_be_saved_beside_a_liar_that_skips(&[0, 1, 2], 130_000, 60);
}

#[test]
fn blocks_are_saved_though_a_liar_skips_every_round_and_one_peers_votes_take_twenty_seconds() {
    expect_blocks_to_be_saved_beside_a_liar_that_skips(&[0], 20_000, 20);
}

/// While an honest peer is down, a liar has each block notarized `late_ms` late, and certifies none. It falls silent in
/// mid-round just as that peer comes back.
fn expect_the_log_to_resume_after_late_votes(plan: Plan, late_ms: u64) {
    expect_the_log_to_resume_after_a_last_proposal(plan, late_ms, Proposal::clone);
}

/// The same, where the liar's last proposal is what `last` makes of an honest one.
fn expect_the_log_to_resume_after_a_last_proposal(plan: Plan, late_ms: u64, last: fn(&Proposal) -> Proposal) {
    play(plan, async |sim| {
        reach(sim, 5).await;
        kill(sim, 0);
        let (held, voted) = (HeldVotes::default(), Rc::new(Cell::new(Round(0))));
        let (holding, voting, led) = (held.clone(), voted.clone(), Rc::new(Cell::new((Round(0), Height(0)))));
        let (leading, liar) = (led.clone(), sim.with(|world| world.hosts[3].key));
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let Statement { round, vote_kind, .. } = match (from, message) {
                (3, Message::Seat(SeatMessage::Vote { vote, .. })) => vote.statement,
                (3, Message::Seat(SeatMessage::Proposal(proposal))) => {
                    leading.set((proposal.round, proposal.parent.1.height));
                    if proposal.round <= Round(30) {
                        return None;
                    }
                    let sent = SeatMessage::Proposal(last(proposal).into());
                    let sent_to = |key: &PeerKey| match *key == liar {
                        true => (vec![*key], message.clone()),
                        false => (vec![*key], sent.clone().into()),
                    };
                    return Some(to.iter().map(sent_to).collect());
                }
                _ => return None,
            };
            if matches!(vote_kind, VoteKind::Notarize(_)) {
                voting.set(round);
                holding.borrow_mut().push((from, to.to_vec(), message.clone()));
            }
            (vote_kind != VoteKind::Skip || round == voting.get()).then(Vec::new)
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let has_just_led = |world: &mut World| {
            if voted.get() > Round(30) && voted.get() == led.get().0 {
                return true;
            }
            deliver(&held, late_ms, world);
            false
        };
        assert!(within(sim, 7200, has_just_led).await);
        seconds(1).await;
        kill(sim, 3);
        // Its proposal is no longer on its way.
        seconds(5).await;
        start(sim, 0);
        let (began, (_, parent)) = (sim.now_ms(), led.get());
        reach(sim, parent.0 + 1).await;
        let took = (sim.now_ms() - began) / 1000;
        assert!(took < 60, "the log resumed only after {took} s");
    });
}

#[test]
fn the_log_soon_resumes_after_an_outage_in_which_a_liars_votes_were_a_little_late() {
    expect_the_log_to_resume_after_late_votes(with_liar(4, 3), 1000);
}

#[test]
fn the_log_soon_resumes_after_an_outage_in_which_a_liars_votes_were_a_minute_late() {
    expect_the_log_to_resume_after_late_votes(with_liar(4, 3), 60_000);
}

#[test]
fn the_log_soon_resumes_after_an_outage_in_which_a_liars_votes_were_four_minutes_late() {
    expect_the_log_to_resume_after_late_votes(with_liar(4, 3), 240_000);
}

/// The block is valid, but names a round that did not notarize its parent. So the seats decide it, and cast no vote.
#[test]
fn the_log_soon_resumes_after_a_liars_late_votes_and_a_block_that_no_seat_may_vote_for() {
    let unjustified =
        |honest: &Proposal| Proposal { parent: (honest.round, honest.parent.1), ..honest.clone() };
    expect_the_log_to_resume_after_a_last_proposal(with_liar(4, 3), 240_000, unjustified);
}

/// Votes that go to a few members at a time would take a minute to show each seat that the round is split.
#[test]
fn a_large_committee_soon_resumes_after_an_outage_in_which_a_liars_votes_were_late() {
    let mut plan = with_liar(102, 3);
    (plan.stakes[0], plan.stakes[3]) = (50_000, 50_000);
    expect_the_log_to_resume_after_late_votes(plan, 40_000);
}

/// The liar names a parent that no certificate justifies, and then no round can end.
#[test]
fn seats_ask_ever_more_seldom_for_a_certificate_that_no_one_has() {
    play(with_liar(4, 3), async |sim| {
        reach(sim, 5).await;
        let (asked, mut has_lied) = (Rc::new(Cell::new(0)), false);
        let counted = asked.clone();
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| match (from, message) {
            (3, Message::Seat(SeatMessage::Proposal(honest))) => {
                has_lied = true;
                let lie = Proposal { parent: (honest.round, honest.parent.1), ..Proposal::clone(honest) };
                Some(vec![(to.to_vec(), SeatMessage::Proposal(lie.into()).into())])
            }
            (0, Message::Seat(SeatMessage::WantCertificates { .. })) if has_lied => {
                counted.set(counted.get() + 1);
                None
            }
            (_, Message::Seat(SeatMessage::Vote { .. })) if has_lied => Some(Vec::new()),
            _ => None,
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        assert!(within(sim, 120, |_| asked.get() > 0).await);
        seconds(60).await;
        assert!((10..60).contains(&asked.get()), "a seat asked {} times in a minute", asked.get());
    });
}

thread_local! {
    static FREED: Cell<usize> = const { Cell::new(0) };
}

/// Counts what each thread frees, which shows how much a peer held when it was killed.
struct Counting;

#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        FREED.set(FREED.get() + layout.size());
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Has `liar` send only the votes that `is_sent`, and fill each of its payloads with `count` transactions that make
/// these `writes` of its own broker's rows.
fn fill_blocks(
    sim: &Sim,
    liar: MachineId,
    is_sent: fn(VoteKind) -> bool,
    count: u32,
    writes: fn(u32) -> Vec<Write>,
) {
    let (secret, pool) = (sim.plan.secrets(liar).0, sim.with(|world| world.outside.genesis.pool().clone()));
    let (federation, mut led) = (pool.federation().id, Round(0));
    let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
        let (true, Message::Seat(message)) = (from == liar, message) else { return None };
        let proposal = match message {
            SeatMessage::Proposal(proposal) if proposal.round > led => proposal,
            SeatMessage::Vote { vote, .. } if is_sent(vote.statement.vote_kind) => {
                return None;
            }
            SeatMessage::Vote { .. } | SeatMessage::Proposal(_) => return Some(Vec::new()),
            _ => return None,
        };
        led = proposal.round;
        let transaction = |number| {
            let common = Part { writes: List::first_of(writes(number)), ..Part::default() };
            let (nonce, read_height) = (u128::from(led.0).to_le_bytes(), proposal.parent.1.height);
            let (choices, holders) = Default::default();
            let offer = Offer { nonce, read_height, common, choices, holders, action: None, claims: None };
            Admissible::clone(&offer.sign(federation, &secret).unwrap())
        };
        let bytes = Payload::encode(federation, &Vec::from_iter((0..count).map(transaction)), Vec::new());
        let sealed = ShreddedPayload::new(&pool.committee(led), &secret, bytes);
        Some(Vec::from_iter(propose(proposal, &sealed)?.map(|message| (to.to_vec(), message))))
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
}

/// How many MiB an honest peer holds, after another has been down for `outage` seconds of what `lie` starts.
fn held_after(outage: u64, lie: impl FnOnce(&Sim)) -> usize {
    let mut plan = with_liar(4, 3);
    plan.settings.shards = Shards::new(64).unwrap();
    let played = crate::catch(|| {
        story::stage(plan, async |sim| {
            reach(sim, 5).await;
            kill(sim, 0);
            lie(sim);
            seconds(outage).await;
            let before = FREED.get();
            kill(sim, 1);
            (FREED.get() - before) >> 20
        })
    });
    played.unwrap().0
}

/// While an honest peer is down, the log need not move. But the others should still be there when it comes back.
/// Each of the liar's payloads has 8 MB of rows, which compress to almost nothing.
#[test]
fn a_liar_cannot_fill_the_seats_memory_with_blocks_that_are_never_certified() {
    let row = |number| {
        let (key, value) = (text(format!("@b3/{number}/0")), Some(text("x".repeat(16_000))));
        vec![Write { key, value, basis: Basis::Unread }]
    };
    let held = held_after(120, |sim| {
        fill_blocks(sim, 3, |vote_kind| !matches!(vote_kind, VoteKind::Certify(_)), 500, row)
    });
    assert!(held < 400, "after two minutes an honest peer held {held} MiB");
}

/// A seat keeps the delta and the state of each block that it has voted for, until one is certified at that height.
#[test]
fn a_liar_cannot_fill_the_seats_memory_with_the_deltas_of_skipped_rounds() {
    expect_memory_to_level_off([600, 1800], |vote_kind| vote_kind == VoteKind::Skip);
}

fn expect_memory_to_level_off(outages: [u64; 2], is_sent: fn(VoteKind) -> bool) {
    let keys = |number| {
        let key = |nth| text(format!("@b3/{number}-{nth}/0"));
        Vec::from_iter((0..100).map(|nth| Write { key: key(nth), value: None, basis: Basis::Unread }))
    };
    let [early, late] =
        outages.map(|outage| held_after(outage, |sim| fill_blocks(sim, 3, is_sent, 200, keys)));
    assert!(late < early + 10, "an honest peer's memory grew by {} MiB", late - early);
}

/// Nor can it by having every block notarized, and none certified.
#[test]
fn a_liar_cannot_fill_the_seats_memory_with_the_deltas_of_notarized_rounds() {
    expect_memory_to_level_off([60, 180], |vote_kind| !matches!(vote_kind, VoteKind::Certify(_)));
}

/// A seat keeps each round's votes, certificates and empty block until one is certified.
#[test]
#[should_panic(expected = "an honest peer's memory grew by")]
fn a_liar_cannot_fill_the_seats_memory_with_the_empty_blocks_of_a_long_outage() {
    let skip_all =
        |sim: &Sim| fill_blocks(sim, 3, |vote_kind| vote_kind == VoteKind::Skip, 0, |_| Vec::new());
    let [early, late] = [600, 7200].map(|outage| held_after(outage, skip_all));
    assert!(late < early + 2, "an honest peer's memory grew by {} MiB", late - early);
}
