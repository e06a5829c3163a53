//! A peer that comes back, or starts for the first time, when every peer that it knows has gone.

use std::collections::BTreeSet;

use proofs::PeerKey;
use proofs::registry::Presence;

use super::*;
use crate::churn;

const FOUNDERS: usize = 4;
const SLEEPER: MachineId = 2 * FOUNDERS;

/// The last peer is enrolled, and is told of the founders. It is off while they are all replaced. If it `has_run`, it
/// was present before that. If it `has_moved`, only a peer that it has called can reach it.
fn wake_among_strangers(has_run: bool, has_moved: bool) {
    let mut plan = calm(FOUNDERS).with_churn();
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (10, 6);
    plan.peers.push(Character { replaces: Some(0), ..Character::default() });
    play(plan, async |sim| {
        let client = sim.connect(0, PATIENCE);
        let (code, invitation, card) = churn::invite(sim, &client, SLEEPER);
        client.broker(code).join(invitation, card).await.unwrap();
        let key = sim.with(|world| {
            world.hosts[SLEEPER].options.contacts = world.contacts();
            world.hosts[SLEEPER].key
        });
        let is_present = |world: &mut World| {
            let registry = world.outside.oracle.registry();
            let entry = registry.find(&key).and_then(|(id, _)| registry.entry(id));
            entry.is_some_and(|entry| matches!(entry.presence, Presence::Present(_)))
        };
        if has_run {
            start(sim, SLEEPER);
            assert!(within(sim, 60, is_present).await);
            sim.with(|World { hosts, outside, .. }| hosts[SLEEPER].leave(outside));
            assert!(within(sim, 60, |world| !is_present(world)).await);
            kill(sim, SLEEPER);
        }
        for founder in 0..FOUNDERS {
            churn::replace(sim, FOUNDERS + founder, founder).await;
        }
        let saved = sim.oracle().saved.0;
        reach(sim, saved + 256).await;

        let (mut called, keys) =
            (BTreeSet::new(), sim.with(|world| Vec::from_iter(world.hosts.iter().map(|it| it.key))));
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            called.extend(to.iter().copied().filter(|_| from == SLEEPER));
            let is_lost = to.contains(&key) && keys.get(from).is_some_and(|from| !called.contains(from));
            is_lost.then(|| vec![(to.iter().copied().filter(|to| *to != key).collect(), message.clone())])
        };
        sim.with(|world| world.outside.tap = has_moved.then(|| Box::new(tap) as _));
        start(sim, SLEEPER);
        assert!(within(sim, 300, is_present).await, "the sleeper is never heard of");
    });
}

#[test]
fn a_sleeper_that_kept_its_address_is_found_among_strangers() {
    wake_among_strangers(true, false);
}

#[test]
fn a_peer_that_was_never_present_is_found_among_strangers() {
    wake_among_strangers(false, false);
}

#[test]
#[should_panic(expected = "the sleeper is never heard of")]
fn a_sleeper_that_has_moved_catches_up_though_every_peer_that_it_knows_has_gone() {
    wake_among_strangers(true, true);
}

#[test]
fn a_sleeper_catches_up_though_its_round_trips_take_seconds() {
    for round_trip_ms in [1200, 3000] {
        let mut plan = calm(FOUNDERS);
        plan.settings.epoch_blocks = 1000;
        play(plan, async move |sim| {
            reach(sim, 10).await;
            kill(sim, 3);
            reach(sim, 300).await;
            sim.with(|world| world.outside.network.distances.insert(3, round_trip_ms));
            start(sim, 3);
            let has_caught_up =
                |world: &mut World| world.hosts[3].status().is_some_and(|it| it.0.tip.height.0 >= 300);
            assert!(within(sim, 120, has_caught_up).await, "it never catches up at {round_trip_ms} ms");
        });
    }
}
