//! A model check of agreement: every order of events in a few rounds, on the state machine that ships.

mod voter;
mod world;

use proofs::Epoch;
use proofs::certificate::Motion;
use stateright::{Checker, Model, Property};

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
        let is_left =
            |motion, saved| matches!(motion, Motion::Notarize(block) if !voter::extends(saved, block));
        state.certified().any(|((_, round), saved)| {
            state.certificates.iter().any(|each| each.round < round && is_left(each.motion, saved))
        })
    });
    check(World { epoch_blocks: 9, rounds: &[2], reaches: vec![abandoned], ..World::default() })
        .assert_properties();
}

#[test]
fn an_epoch_ends_safely_and_the_next_begins() {
    let goes_on =
        Property::sometimes("a closing block is proposed again, and extended", |_, state: &State| {
            let notarizations =
                |block| state.certificates.iter().filter(move |each| each.motion == Motion::Notarize(block));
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
