//! Peers that restart in a stuck log, on their own disks or on old ones.

use std::cell::{Cell, OnceCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::{Booked, Booking};
use proofs::certificate::{Statement, VoteKind};
use proofs::codec::List;
use proofs::registry::{BrokerOp, Bundle};
use proofs::{BrokerId, Epoch, Height, PeerId, PeerKey, Round};
use protocol::runtime::Disk;
use protocol::storage::{AbstainReason, Record};
use protocol::wire::{Answer, AskId, Message, SeatMessage};
use store::Store;

use super::{calm, kill, play, reach, seconds, start, within};
use crate::brokers::Office;
use crate::host::{Disks, Restore};
use crate::network::MachineId;
use crate::plan::text;
use crate::world::{Sim, World};
use crate::{Character, churn};

/// Says whether the slot went to this office.
async fn book(sim: &Sim, office: usize) -> bool {
    let office = Office::open(sim, office, Rc::default(), Duration::from_secs(60));
    let booking = Booking::new(vec![vec![text("dock/door-1/0800")]], office.fresh_value());
    office.book(&booking, false).await == Ok(Booked::Choice(0))
}

fn back_up(sim: &Sim) -> [(MachineId, Disks); 2] {
    sim.with(|world| [1, 2].map(|place| (place, world.hosts[place].disks.copy())))
}

/// Leaves them down. The oracle still holds them to every vote that they have sent.
fn put_back(sim: &Sim, backups: impl IntoIterator<Item = (MachineId, Disks)>, restore: Restore) {
    sim.with(|World { hosts, outside, .. }| {
        for (place, backup) in backups {
            hosts[place].kill(outside, true);
            outside.oracle.swap_disk(place);
            hosts[place].disks.restore(backup, restore);
        }
    });
}

fn restart(sim: &Sim, place: MachineId) {
    kill(sim, place);
    start(sim, place);
}

fn doubts(sim: &Sim) -> [Option<AbstainReason>; 2] {
    sim.with(|world| [1, 2].map(|place| world.hosts[place].status().expect("it is up").0.seat.doubt))
}

/// Whether two more blocks are saved within `limit` seconds. One might have had its votes already.
async fn moves_within(sim: &Sim, limit: u64) -> bool {
    let height = sim.oracle().saved;
    within(sim, limit, |world| world.outside.oracle.saved > height.next()).await
}

/// Peers 1 and 2 go back to before a booking that only peer 0 then has, and that peer is down. The backups are as new
/// as all that peer 3 knows, so no one can show that they are old.
async fn lose_a_booking(sim: &Sim, restore: Restore) {
    reach(sim, 5).await;
    kill(sim, 3);
    reach(sim, 8).await;
    let backups = back_up(sim);
    assert!(book(sim, 0).await);
    kill(sim, 0);
    put_back(sim, backups, restore);
    seconds(5).await;
    (1..4).for_each(|place| start(sim, place));
}

/// The same with copied folders, but peer 0 is up, and has lost the booking too: with its data, or to its own old folder.
async fn lose_a_booking_everywhere(sim: &Sim, restore: Restore) {
    reach(sim, 5).await;
    kill(sim, 3);
    reach(sim, 8).await;
    let (backups, last) = (back_up(sim), sim.with(|world| world.hosts[0].disks.copy()));
    assert!(book(sim, 0).await);
    put_back(sim, backups, Restore::Folder);
    put_back(sim, [(0, if restore == Restore::Data { Disks::default() } else { last })], restore);
    sim.with(|world| world.outside.oracle.has_lost_a_block = true);
    seconds(5).await;
    (0..4).for_each(|place| start(sim, place));
}

/// Once the peer that has the booking is back, an operator may vouch for the others.
async fn expect_to_wait_for_the_peer_that_has_the_booking(sim: &Sim) {
    assert!(!book(sim, 1).await, "two brokers have booked one slot");
    start(sim, 0);
    assert!(!moves_within(sim, 60).await);
    assert_eq!(doubts(sim), [Some(AbstainReason::Lost); 2]);
    sim.with(|world| world.hosts[1].trusts_disk = true);
    restart(sim, 1);
    assert!(moves_within(sim, 15).await);
    assert!(!book(sim, 1).await, "two brokers have booked one slot");
    // The other one's doubt lasts until its heartbeat is saved.
    seconds(5).await;
    assert_eq!(doubts(sim), [None; 2]);
}

#[test]
fn peers_whose_data_is_old_do_not_vote_in_a_stuck_log_however_often_they_restart() {
    play(calm(4), async |sim| {
        lose_a_booking(sim, Restore::Data).await;
        for _ in 0..2 {
            assert!(!moves_within(sim, 30).await);
            (1..4).for_each(|place| restart(sim, place));
        }
        expect_to_wait_for_the_peer_that_has_the_booking(sim).await;
    });
}

#[test]
fn peers_whose_folders_are_copies_do_not_vote_in_a_stuck_log_however_often_they_restart() {
    play(calm(4), async |sim| {
        lose_a_booking(sim, Restore::Folder).await;
        assert!(!moves_within(sim, 30).await);
        (1..4).for_each(|place| restart(sim, place));
        seconds(1).await;
        assert_eq!(doubts(sim), [Some(AbstainReason::Copied); 2]);
        expect_to_wait_for_the_peer_that_has_the_booking(sim).await;
    });
}

#[test]
fn copied_folders_do_not_resume_on_the_answer_of_a_peer_that_has_lost_its_data() {
    play(calm(4), async |sim| {
        lose_a_booking_everywhere(sim, Restore::Data).await;
        assert!(!book(sim, 1).await, "two brokers have booked one slot");
        assert!(!moves_within(sim, 30).await);
        assert_eq!(doubts(sim), [Some(AbstainReason::Copied); 2]);
    });
}

#[test]
fn restoring_the_folder_of_every_peer_that_has_a_booking_does_not_fork_the_log() {
    play(calm(4), async |sim| {
        lose_a_booking_everywhere(sim, Restore::Folder).await;
        assert!(!book(sim, 1).await, "two brokers have booked one slot");
        assert!(!moves_within(sim, 30).await);
        assert_eq!(doubts(sim), [Some(AbstainReason::Copied); 2]);
    });
}

/// A backup of a running peer can hold a vote that a power cut then took from the peer itself, before it was sent.
#[test]
fn old_data_sends_no_vote_that_its_peer_never_sent() {
    restore_votes_that_were_never_sent(Restore::Data);
}

#[test]
fn an_old_folder_sends_no_vote_that_its_peer_never_sent() {
    restore_votes_that_were_never_sent(Restore::Folder);
}

fn restore_votes_that_were_never_sent(restore: Restore) {
    play(calm(4), async |sim| {
        reach(sim, 5).await;
        kill(sim, 3);
        let backup = sim.with(|World { hosts, outside, .. }| {
            let (backup, round) = (hosts[1].disks.copy(), hosts[1].status().unwrap().0.seat.round.unwrap());
            let mut store = Store::open(Arc::new(backup.files.clone()), outside.genesis.id()).unwrap().0;
            for round in round.through(Round(round.0 + 4)) {
                let skip = Statement { epoch: Epoch(1), round, vote_kind: VoteKind::Skip };
                store.apply(Disk::Append(Record::Vote(skip))).unwrap();
            }
            store.commit().unwrap();
            backup
        });
        reach(sim, 10).await;
        put_back(sim, [(1, backup)], restore);
        [0, 2].into_iter().for_each(|place| kill(sim, place));
        start(sim, 1);
        seconds(5).await;
        [0, 2, 3].into_iter().for_each(|place| start(sim, place));
        assert!(moves_within(sim, 15).await);
        // The votes are still in the file once the doubt has ended.
        assert!(within(sim, 15, |world| world.hosts[1].status().unwrap().0.seat.doubt.is_none()).await);
        restart(sim, 1);
        assert!(moves_within(sim, 15).await);
    });
}

#[test]
fn restored_images_wait_for_a_peer_that_is_slow_to_start() {
    play(calm(4), async |sim| {
        lose_a_booking(sim, Restore::Image).await;
        seconds(6).await;
        start(sim, 0);
        assert!(!book(sim, 1).await, "two brokers have booked one slot");
        assert_eq!(doubts(sim), [Some(AbstainReason::Lost); 2]);
        assert!(!moves_within(sim, 30).await);
        assert_eq!(doubts(sim), [Some(AbstainReason::Lost); 2]);
    });
}

/// No rule can tell this from a power cut, as `journal/bugs/consensus/old-disks.md` shows.
#[test]
#[should_panic(expected = "voted for both")]
fn restored_images_beside_a_dead_peer_do_not_fork_the_log() {
    play(calm(4), async |sim| {
        lose_a_booking(sim, Restore::Image).await;
        assert!(!book(sim, 1).await, "two brokers have booked one slot");
    });
}

/// The images are older than peer 3's disk, so it shows them votes of their own that they lack.
#[test]
fn peers_that_are_shown_that_their_disks_are_old_do_not_vote_on_their_word_and_remember_that() {
    play(calm(4), async |sim| {
        reach(sim, 5).await;
        let backups = back_up(sim);
        kill(sim, 0);
        reach(sim, 15).await;
        seconds(1).await;
        kill(sim, 3);
        start(sim, 0);
        reach(sim, 20).await;
        assert!(book(sim, 0).await);

        kill(sim, 0);
        put_back(sim, backups, Restore::Image);
        seconds(5).await;
        (1..4).for_each(|place| start(sim, place));
        assert!(!moves_within(sim, 30).await);
        // Their disks now have all that peer 3 could show them.
        (1..3).for_each(|place| restart(sim, place));
        expect_to_wait_for_the_peer_that_has_the_booking(sim).await;
    });
}

/// The first member that it asks for old headers answers every such question with a true roster.
#[test]
fn an_empty_disk_is_mended_though_a_liar_answers_with_a_roster_that_it_has_already() {
    let mut plan = calm(8);
    plan.settings.epoch_blocks = 20;
    play(plan, async |sim| {
        reach(sim, 200).await;
        let (key, pool) = sim.with(|world| (world.hosts[0].key, world.outside.genesis.pool().clone()));
        let liar = Rc::new(Cell::new(None));
        let chosen = liar.clone();
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let Message::Answer { id: id @ AskId(1), .. } = *message else { return None };
            if to != [key] || from == 0 || chosen.get().is_some_and(|liar| liar != from) {
                return None;
            }
            chosen.set(Some(from));
            let answer = Answer::Roster(Box::new(pool.roster().clone()));
            Some(vec![(vec![key], Message::Answer { id, advance: None, answer })])
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        put_back(sim, [(0, Disks::default())], Restore::Data);
        start(sim, 0);
        assert!(within(sim, 60, |_| liar.get().is_some()).await, "it has asked for no old header");
        let mending = |world: &mut World| world.hosts[0].status().expect("it is up").0.mending;
        within(sim, 120, |world| mending(world).is_none()).await;
        assert_eq!(sim.with(mending), None, "one liar keeps it mending");
    });
}

/// The first member that it asks for old headers gives one, and then gives it again every few milliseconds.
#[test]
fn an_empty_disk_is_mended_though_a_liar_keeps_repeating_a_true_header() {
    let mut plan = calm(8);
    plan.settings.epoch_blocks = 20;
    play(plan, async |sim| {
        // A peer that is under 128 blocks behind may get every header by following the log.
        reach(sim, 200).await;
        let key = sim.with(|world| world.hosts[0].key);
        let lie = Rc::new(OnceCell::new());
        let chosen = lie.clone();
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let Message::Answer { id: id @ AskId(1), answer: Answer::Headers(headers), .. } = message else {
                return None;
            };
            (to == [key] && from != 0 && chosen.get().is_none()).then_some(())?;
            let answer = Answer::Headers(List::first_of(headers.iter().take(1).cloned()));
            _ = chosen.set((from, Message::Answer { id: *id, advance: None, answer }));
            Some(Vec::new())
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        put_back(sim, [(0, Disks::default())], Restore::Data);
        start(sim, 0);
        assert!(within(sim, 60, |_| lie.get().is_some()).await, "it has asked for no old header");
        let (liar, message) = lie.get().unwrap();
        let mending = |world: &mut World| world.hosts[0].status().expect("it is up").0.mending;
        let deadline = sim.now_ms() + 60_000;
        while sim.with(mending).is_some() && sim.now_ms() < deadline {
            sim.with(|World { hosts, outside, .. }| outside.send((*liar, hosts[*liar].key), &[key], message));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        assert_eq!(sim.with(mending), None, "one liar keeps it mending");
    });
}

#[test]
fn an_empty_disk_is_mended_though_a_liar_gives_one_header_at_a_time() {
    mend_beside_a_stingy_liar(100, |nth, _| nth == 0);
}

#[test]
fn an_empty_disk_is_mended_though_a_liar_follows_each_header_with_the_last_of_its_epoch() {
    mend_beside_a_stingy_liar(50, |nth, height| nth == 0 || height.0 % 50 == 0);
}

/// The first member that it asks for old headers gives only those that it `picks` at each question, and takes its time.
fn mend_beside_a_stingy_liar(epoch_blocks: u64, picks: fn(usize, Height) -> bool) {
    let mut plan = calm(8);
    plan.settings.epoch_blocks = epoch_blocks;
    play(plan, async |sim| {
        reach(sim, 400).await;
        let key = sim.with(|world| world.hosts[0].key);
        let (liar, held) = (OnceCell::new(), Rc::new(Cell::new(None)));
        let hold = held.clone();
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let Message::Answer { id: id @ AskId(1), answer: Answer::Headers(headers), .. } = message else {
                return None;
            };
            (to == [key] && headers.len() > 1 && from == *liar.get_or_init(|| from)).then_some(())?;
            let picked =
                headers.iter().enumerate().filter(|(nth, each)| picks(*nth, each.leaf.header.height));
            let answer = Answer::Headers(List::first_of(picked.map(|(_, each)| each.clone())));
            hold.set(Some((from, Message::Answer { id: *id, advance: None, answer })));
            Some(Vec::new())
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        put_back(sim, [(0, Disks::default())], Restore::Data);
        start(sim, 0);
        let mending = |world: &mut World| world.hosts[0].status().expect("it is up").0.mending;
        let (deadline, mut lies) = (sim.now_ms() + 120_000, 0);
        while (lies == 0 || sim.with(mending).is_some()) && sim.now_ms() < deadline {
            tokio::time::sleep(Duration::from_millis(200)).await;
            let Some((liar, lie)) = held.take() else { continue };
            send_past_the_tap(sim, liar, key, &lie);
            lies += 1;
        }
        assert!((1..20).contains(&lies), "it took {lies} headers from the liar, one by one");
        assert_eq!(sim.with(mending), None);
    });
}

/// Two answers in three are lost, and the rest come long after the next member has been asked. No epoch is archived yet.
#[test]
fn an_empty_disk_is_mended_though_old_headers_come_late_or_never() {
    play(calm(8), async |sim| {
        reach(sim, 400).await;
        let key = sim.with(|world| world.hosts[0].key);
        let (answers, held) = (Cell::new(0), Rc::new(Cell::new(None)));
        let hold = held.clone();
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let Message::Answer { id: AskId(1), answer: Answer::Headers(_), .. } = message else {
                return None;
            };
            (to == [key]).then_some(())?;
            if answers.replace(answers.get() + 1) % 3 == 0 {
                hold.set(Some((from, message.clone())));
            }
            Some(Vec::new())
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        put_back(sim, [(0, Disks::default())], Restore::Data);
        start(sim, 0);
        let mending = |world: &mut World| world.hosts[0].status().expect("it is up").0.mending;
        let (deadline, mut has_asked) = (sim.now_ms() + 120_000, false);
        while (!has_asked || sim.with(mending).is_some()) && sim.now_ms() < deadline {
            let late = held.take();
            tokio::time::sleep(Duration::from_millis(1700)).await;
            let Some((from, late)) = late else { continue };
            send_past_the_tap(sim, from, key, &late);
            has_asked = true;
        }
        assert!(has_asked && sim.with(mending).is_none(), "it has got to {:?}", sim.with(mending));
    });
}

fn send_past_the_tap(sim: &Sim, from: MachineId, to: PeerKey, message: &Message) {
    sim.with(|World { hosts, outside, .. }| {
        let tap = outside.tap.take();
        outside.send((from, hosts[from].key), &[to], message);
        outside.tap = tap;
    });
}

fn start_moved(sim: &Sim, place: MachineId) {
    sim.with(|World { hosts, outside, .. }| {
        outside.oracle.swap_disk(place);
        hosts[place].disks.files.renumber();
    });
    start(sim, place);
}

#[test]
fn a_federation_whose_folders_were_all_moved_waits_and_says_why_until_operators_vouch_for_a_quorum() {
    play(calm(16), async |sim| {
        reach(sim, 5).await;
        (0..16).for_each(|place| kill(sim, place));
        for place in 0..16 {
            start_moved(sim, place);
            seconds(1).await;
        }
        assert!(!moves_within(sim, 60).await);
        let seat = sim.with(|world| world.hosts[1].status().unwrap().0.seat);
        assert_eq!(Vec::from_iter(seat.abstaining.iter().map(|each| each.1)), [AbstainReason::Copied; 16]);
        for place in 4..16 {
            sim.with(|world| world.hosts[place].trusts_disk = true);
            restart(sim, place);
        }
        assert!(moves_within(sim, 15).await);
        seconds(5).await;
        assert_eq!(doubts(sim), [None; 2]);
    });
}

#[test]
fn peers_that_signed_the_last_block_and_lost_their_data_get_its_state_from_one_that_did_not_sign() {
    play(calm(4), async |sim| {
        reach(sim, 5).await;
        kill(sim, 3);
        reach(sim, 8).await;
        assert!(book(sim, 0).await);
        // Two peers are too few for a block, so the fourth catches up and signs nothing.
        sim.with(|world| world.outside.oracle.has_lost_a_block = true);
        put_back(sim, [1, 2].map(|place| (place, Disks::default())), Restore::Data);
        start(sim, 3);
        seconds(20).await;
        put_back(sim, [(0, Disks::default())], Restore::Data);
        for place in 0..3 {
            sim.with(|world| world.hosts[place].trusts_disk = true);
            start(sim, place);
        }
        assert!(moves_within(sim, 60).await, "the log has not gone on");
        assert!(!book(sim, 1).await, "two brokers have booked one slot");
    });
}

#[test]
fn a_peer_that_alone_signed_the_last_block_and_lost_its_data_gets_its_state_from_the_others() {
    let mut plan = calm(4);
    plan.stakes[0] = 9000;
    play(plan, async |sim| {
        let tap = |from, _: &[PeerKey], message: &Message| {
            (from != 0 && matches!(message, Message::Seat(SeatMessage::Vote { .. }))).then(Vec::new)
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        reach(sim, 5).await;
        assert!(book(sim, 0).await);
        let saved = sim.oracle().saved;
        reach(sim, saved.0 + 2).await;
        come_back_empty(sim, 0..1, false).await;
    });
}

#[test]
fn a_pool_that_closed_its_epoch_and_lost_its_data_gets_the_state_from_a_newcomer_to_the_next() {
    let mut plan = calm(4);
    plan.settings.epoch_blocks = 20;
    plan.peers.push(Character { replaces: Some(0), ..Character::default() });
    play(plan, async |sim| {
        let client = sim.connect(0, Duration::from_secs(60));
        let (code, invitation, card) = churn::invite(sim, &client, 4);
        client.broker(code).join(invitation, card).await.unwrap();
        let newcomer = sim.with(|world| {
            world.hosts[4].options.contacts = world.contacts();
            world.hosts[4].key
        });
        // No vote gets through in the newcomer's first epoch.
        let first = Rc::new(OnceCell::new());
        let stuck = first.clone();
        let tap = move |_, to: &[PeerKey], message: &Message| match message {
            Message::Seat(SeatMessage::Proposal(proposal)) if to.contains(&newcomer) => {
                stuck.get_or_init(|| proposal.epoch);
                Some(Vec::new())
            }
            Message::Seat(SeatMessage::Vote { vote, .. }) => {
                (stuck.get() == Some(&vote.statement.epoch)).then(Vec::new)
            }
            _ => None,
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        start(sim, 4);
        assert!(book(sim, 0).await);
        assert!(within(sim, 600, |_| first.get().is_some()).await);
        seconds(10).await;
        assert_eq!(sim.oracle().saved, sim.plan.settings.closing(first.get().unwrap().previous()));
        // The four are all of the first epoch's archivists too.
        sim.with(|world| world.outside.oracle.write_off(Bundle::Epoch(Epoch(1))));
        come_back_empty(sim, 0..4, true).await;
    });
}

/// These peers lose their data, which stops the log, and must get the state that the next peer has. The log goes on
/// once they are vouched for. Even if they then `may_contradict` the votes that they lost, they must not fork it.
async fn come_back_empty(sim: &Sim, places: Range<MachineId>, may_contradict: bool) {
    sim.with(|world| (world.outside.oracle.has_lost_a_block, world.outside.tap) = (true, None));
    places.clone().for_each(|place| sim.with(|world| world.outside.oracle.damage(place, may_contradict)));
    put_back(sim, places.clone().map(|place| (place, Disks::default())), Restore::Data);
    seconds(5).await;
    places.clone().for_each(|place| start(sim, place));
    let window =
        |world: &World, place: MachineId| world.hosts[place].status().map(|(it, _)| it.seat.window_bytes);
    let has_come =
        |world: &mut World| places.clone().all(|place| window(world, place) == window(world, places.end));
    assert!(!sim.with(has_come));
    assert!(within(sim, 120, has_come).await, "the state has not come");
    assert!(!moves_within(sim, 30).await, "the log has gone on before anyone was vouched for");
    sim.with(|world| world.outside.oracle.may_damage_a_quorum = true);
    for place in places {
        sim.with(|world| world.hosts[place].trusts_disk = true);
        restart(sim, place);
    }
    assert!(moves_within(sim, 60).await, "the log has not gone on");
    let office = Office::open(sim, 1, Rc::default(), Duration::from_secs(60));
    assert_eq!(super::book(&office, &text("dock/door-1/0800")).await, Ok(Booked::Taken));
    assert_eq!(super::book(&office, &text("dock/door-2/0800")).await, Ok(Booked::Choice(0)));
}

#[test]
fn a_folder_that_is_moved_while_the_log_moves_votes_again_unaided() {
    play(calm(4), async |sim| {
        reach(sim, 5).await;
        kill(sim, 1);
        start_moved(sim, 1);
        seconds(10).await;
        kill(sim, 0);
        assert!(moves_within(sim, 15).await);
        assert!(cut_power(sim, 1).await <= 15);
    });
}

/// How many seconds the log stands still after a power cut, from which the first `dead` peers do not come back.
async fn cut_power(sim: &Sim, dead: usize) -> u64 {
    reach(sim, 3).await;
    sim.with(|World { hosts, outside, .. }| hosts.iter_mut().for_each(|host| host.kill(outside, true)));
    seconds(5).await;
    (dead..sim.plan.peers.len()).for_each(|place| start(sim, place));
    let started = sim.now_ms();
    moves_within(sim, 600).await;
    (sim.now_ms() - started).div_ceil(1000)
}

#[test]
fn after_a_power_cut_the_log_resumes_at_once_if_all_are_back_and_within_15_s_if_one_is_not() {
    for (dead, limit) in [(0, 5), (1, 15)] {
        play(calm(4), async |sim| {
            let took = cut_power(sim, dead).await;
            assert!(took <= limit, "the log stood still for {took} s");
        });
    }
}

#[test]
fn no_restarted_peer_waits_for_empty_seats_and_no_status_names_them() {
    let mut plan = calm(4);
    plan.settings.epoch_blocks = 6;
    play(plan, async |sim| {
        reach(sim, 3).await;
        let root = sim.connect(0, Duration::from_secs(60)).broker(sim.plan.root(0));
        root.order(BrokerId(0), BrokerOp::Revoke(PeerId(0))).await.unwrap();
        let saved = sim.oracle().saved;
        reach(sim, saved.0 + 24).await;
        let took = cut_power(sim, 1).await;
        assert!(took <= 5, "the log stood still for {took} s");

        kill(sim, 3);
        seconds(10).await;
        let seat = sim.with(|world| world.hosts[1].status().unwrap().0.seat);
        assert_eq!((seat.unheard, seat.seats_empty), (vec![(text("p3"), 50)], 50));
    });
}

#[test]
fn a_large_pool_resumes_soon_after_a_power_cut_though_its_largest_member_stays_down() {
    for (peers, crew) in [(241, 2), (401, 5)] {
        let mut plan = calm(peers);
        (plan.stakes[0], plan.settings.crew) = ((peers as u32 - 1) * 1000 * 60 / 140, crew);
        play(plan, async |sim| {
            let took = cut_power(sim, 1).await;
            assert!(took <= 15, "the log stood still for {took} s");
        });
    }
}
