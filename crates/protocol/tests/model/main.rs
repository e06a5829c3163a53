//! A model check of agreement: every order of events in a few rounds, on the state machine that ships.

mod restore;
mod voter;
mod world;

use proofs::Epoch;
use proofs::certificate::VoteKind;
use stateright::{Checker, Model, Property};

use self::restore::Backup;
use self::world::{Flaw, SAFE, State, World};

fn check(world: World) -> impl Checker<World> {
    let threads = std::thread::available_parallelism().unwrap().get().min(8);
    let checker = world.checker().threads(threads).spawn_bfs().join();
    println!("{} states, {} steps deep", checker.unique_state_count(), checker.max_depth());
    checker
}

#[test]
fn any_two_rounds_are_safe() {
    let abandoned = Property::sometimes("a notarized block is abandoned", |_, state: &State| {
        let is_left = |vote_kind, saved| matches!(vote_kind, VoteKind::Notarize(block) if !voter::extends(saved, block));
        state.certified().any(|((_, round), saved)| {
            state.certificates.iter().any(|each| each.round < round && is_left(each.vote_kind, saved))
        })
    });
    check(World { epoch_blocks: 9, rounds: &[2], reaches: vec![abandoned], ..World::default() })
        .assert_properties();
}

#[test]
fn an_epoch_ends_safely_and_the_next_begins() {
    let goes_on =
        Property::sometimes("a closing block is proposed again, and extended", |_, state: &State| {
            let notarizations = |block| {
                state.certificates.iter().filter(move |each| each.vote_kind == VoteKind::Notarize(block))
            };
            state.certified().any(|(_, block)| notarizations(block).count() > 1)
                && state.certified().any(|((epoch, _), _)| epoch == Epoch(2))
        });
    let world =
        World { epoch_blocks: 2, rounds: &[3, 1], is_split: true, waiting_max: Some(1), ..World::default() };
    check(World { reaches: vec![goes_on], ..world }).assert_properties();
}

/// Peer 2 sits out the first round, so that its heartbeat can be certified without it.
fn wiping(flaw: Option<Flaw>) -> World {
    World { epoch_blocks: 1, rounds: &[2], waiting_max: Some(2), wiped: Some(2), flaw, ..World::default() }
}

#[test]
fn an_empty_disk_that_waits_for_its_heartbeat_is_safe() {
    let returns = || vec![Property::sometimes("it votes again", |_, state: &State| state.has_returned(2))];
    check(World { reaches: returns(), ..wiping(None) }).assert_properties();
    check(World { reaches: returns(), rounds: &[2, 1], is_split: true, ..wiping(None) }).assert_properties();
}

#[test]
fn each_flaw_reverses_a_certified_block() {
    for flaw in [Flaw::SmallQuorum, Flaw::ForgottenVote, Flaw::NoHeartbeat, Flaw::NotarizedHeartbeat] {
        let steps = check(wiping(Some(flaw))).assert_any_discovery(SAFE).into_actions().len();
        println!("{flaw:?} takes {steps} steps");
    }
}

/// Two peers go back, each to any earlier moment, and any peer may fail to answer them.
fn restoring(backup: Backup) -> World {
    World {
        epoch_blocks: 9,
        rounds: &[2],
        waiting_max: Some(1),
        restored: &[1, 2],
        backup,
        may_be_dead: true,
        ..World::default()
    }
}

fn restoring_with_no_liar(backup: Backup) -> World {
    World { has_no_liar: true, is_split: true, ..restoring(backup) }
}

fn expect_safety_beside_a_liar(backup: Backup) {
    let both = Property::sometimes("both go back", |_, state: &State| {
        state.certified().count() > 0 && state.wals[1..3].iter().all(|wal| wal.is_restored)
    });
    check(World { reaches: vec![both], ..restoring(backup) }).assert_properties();
}

#[test]
fn old_data_is_safe_beside_a_liar() {
    expect_safety_beside_a_liar(Backup::Data);
}

#[test]
fn old_folders_are_safe_beside_a_liar() {
    expect_safety_beside_a_liar(Backup::Folder);
}

#[test]
fn old_images_are_safe_if_every_seat_answers_and_none_lies() {
    let resumes = Property::sometimes("both resume, and a block is certified", |_, state: &State| {
        state.certified().count() > state.receipts.len()
            && state.wals[1..3].iter().all(|wal| wal.is_restored && wal.standing.is_some())
    });
    let world = || World {
        reaches: vec![resumes.clone()],
        may_be_dead: false,
        ..restoring_with_no_liar(Backup::Image)
    };
    check(world()).assert_properties();
    check(World { rounds: &[1], is_split: false, waiting_max: None, ..world() }).assert_properties();
}

#[test]
fn without_the_note_or_its_birth_old_disks_reverse_a_certified_block() {
    for (flaw, backup) in [(Flaw::NoNote, Backup::Data), (Flaw::UnnoticedCopy, Backup::Folder)] {
        check(World { flaw: Some(flaw), ..restoring_with_no_liar(backup) }).assert_any_discovery(SAFE);
    }
}

/// No rule can tell this from a power cut, as `journal/bugs/consensus/old-disks.md` shows.
#[test]
#[should_panic(expected = "a certified block is never reversed")]
fn old_images_are_safe_beside_a_dead_peer() {
    check(restoring_with_no_liar(Backup::Image)).assert_properties();
}
