//! One broker's odd but well signed actions, as whole peers and clients take them. `HARBORLINE_ODD_SEEDS=10..500` tries
//! other seeds.

use proofs::codec::List;
use proofs::registry::{Action, BrokerOp, Card, EpochSet, Report, Voter};
use proofs::seats::SEATS;
use proofs::{BrokerId, Hash, SecretKey, Shard};

use super::*;
use crate::plan::text;

const ROGUE: usize = 4;

/// An action of the rogue's, and who signs it. Two of its keys are those of running peers. It copies honest peers' names,
/// addresses and voting keys.
fn oddity(sim: &Sim) -> Option<(SecretKey, Action)> {
    let (registry, tip) =
        sim.with(|world| (world.outside.oracle.registry().clone(), world.outside.oracle.saved));
    let (broker, federation) = (BrokerId(ROGUE as u32), sim.with(|world| world.outside.genesis.id()));
    let (place, any) = (sim.one_of(&[4, 4, 5, 5, 6, 7]), || sim.one_of(&[0, 1, 4, 5, 6]));
    let (key, like) = (sim.plan.secrets(place).0, || sim.one_of(&[place, any()]));
    let address = || text(sim.one_of(&[format!("p{}:1", like()), format!("p{place}:1"), String::new()]));
    let voter = || sim.one_of(&[true, true, false]).then(|| Voter::of(&sim.plan.secrets(like()).1));
    let card = |key| {
        let address = sim.one_of(&[true, true, false]).then(address);
        Card::sign((federation, broker), key, text(format!("p{}", like())), address, voter())
    };
    let sequence = registry.account(broker)?.sequence;
    let order = |order| Some((sim.plan.root(ROGUE), Action::BrokerOp { broker, sequence, order }));
    let Some((id, _)) = registry.find(&key.peer_key()) else {
        return order(BrokerOp::Enrol { card: card(&key), may_write: true });
    };
    let shard = Shard(sim.one_of(&[0, 1]));
    let vault = registry.vault(shard)?;
    let action = match sim.one_of(&Vec::from_iter(0..12)) {
        0 | 1 => return order(BrokerOp::Revoke(id)),
        2 | 3 => return order(BrokerOp::Rotate(id, card(&key))),
        4 => return order(BrokerOp::Rotate(id, card(&sim.plan.secrets(sim.one_of(&[4, 5, 6, 7])).0))),
        5 => return order(BrokerOp::Rekey { root: None, witness: voter() }),
        6 => Action::Present(sim.plan.settings.epoch_of(tip)),
        7 => Action::Leave,
        8 => Action::Move(address()),
        9 => Action::Filled(List::first_of([shard])),
        10 => Action::Archive(shard, Report::Faults(vault.audit?.0, (0..SEATS).collect())),
        _ => match vault.renewal.filter(|asked| asked.keeper == id) {
            Some(asked) => Action::Archive(shard, Report::Snapshot(asked.since, Hash::ZERO)),
            None => {
                let assignment = vault.assignments.iter().rfind(|assignment| assignment.peer == id)?.since;
                let snapshots = List::first_of(vault.snapshots().map(|(since, _)| since));
                Action::Archive(
                    shard,
                    Report::Held { assignment, epochs: EpochSet::of(1..u32::MAX), snapshots },
                )
            }
        },
    };
    Some((key, action))
}

fn tell(seed: u64) {
    let mut plan = Plan { seed, ..with_liar(5, ROGUE) }.with_rows(30 * (seed % 2) as u32);
    plan.peers.push(plan.peers[ROGUE].clone());
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (4 + seed % 5, 2);
    (plan.settings.shards, plan.settings.keepers_per_shard) = (Shards::new(2).unwrap(), 4);
    play(plan, async |sim| {
        sim.with(|world| world.outside.oracle.model.roll.odd_broker = Some(BrokerId(ROGUE as u32)));
        let (office, rogue) =
            (Office::open(sim, 1, Default::default(), 4 * PATIENCE), sim.connect(0, PATIENCE));
        for nth in 0..40 {
            for (signer, action) in [oddity(sim), oddity(sim)].into_iter().flatten() {
                _ = rogue.broker(signer).act(action).await;
            }
            if nth % 10 == 9 {
                let place = sim.one_of(&[0, 1, 4, 5]);
                kill(sim, place);
                start(sim, place);
            }
            assert_eq!(book(&office, &text(format!("dock/odd/{nth}"))).await, Ok(Booked::Choice(0)));
        }
    });
}

#[test]
fn bookings_go_on_and_no_peer_panics_whatever_one_broker_says_of_itself() {
    let seeds = std::env::var("HARBORLINE_ODD_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    let fails = |seed: &u64| std::panic::catch_unwind(|| tell(*seed)).is_err();
    let failed = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}
