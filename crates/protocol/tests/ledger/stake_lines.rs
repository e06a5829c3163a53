//! A registry keeps its lines of stake from block to block, and no result may depend on that.

use fixtures::{Dice, Log, applicant, settings};
use proofs::codec::{List, decode, encode};
use proofs::outcome::Verdict;
use proofs::registry::{Action, BrokerOp, GovernanceOp, Registry};
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{BrokerId, PeerId, Shards};

use crate::COMMITTED;
use crate::snapshots::{archiving, with_snapshots};

const BROKERS: u32 = 12;

fn any_change(log: &Log, dice: &mut Dice) -> SignedTransaction {
    let (broker, all) = (dice.below(BROKERS.into()) as u32, Vec::from_iter(0..BROKERS));
    let (peer, stake) =
        (format!("b{broker}.0"), GovernanceOp::Stake(BrokerId(broker), 5 + dice.below(10) as u32));
    match dice.below(100) {
        0 => log.order(broker, BrokerOp::Resign),
        1 => log.order(broker, BrokerOp::Revoke(PeerId(broker))),
        2 => log.resolve(&all, &[GovernanceOp::Remove(BrokerId(broker))]),
        3 => log.resolve(&all, &[GovernanceOp::Admit(applicant(100 + dice.below(99) as u32, 1))]),
        // The second step is refused, which undoes the first.
        4..20 => log.resolve(&all, &[stake, GovernanceOp::Remove(BrokerId(999))]),
        20..40 => log.resolve(&all, &[stake]),
        40..65 => log.act(&peer, Action::Leave),
        _ => log.act(&peer, Action::Present(log.opening().0.epoch())),
    }
}

#[test]
fn a_registry_that_is_rebuilt_from_its_rows_has_the_same_successor() {
    let (shards, mut verdicts) = (Shards::new(8).unwrap(), Vec::new());
    for seed in 0..3 {
        let settings = Settings { shards, keepers_per_shard: 3, keeper_term_blocks: 16, ..settings() };
        let (mut log, mut dice) = (with_snapshots(&[(10, 1); BROKERS as usize], settings), Dice::new(seed));
        for _ in 0..250 {
            let parent = log.tip.clone();
            let filled = parent.registry.peers().filter_map(|(id, peer)| {
                let shards = List::first_of(parent.registry.entry(id)?.filling.iter().map(|each| each.0));
                (!shards.is_empty()).then(|| log.act(&peer.name, Action::Filled(shards)))
            });
            let said =
                [any_change(&log, &mut dice)].into_iter().chain(filled).chain(archiving(&log, |_| true));
            let said = Vec::from_iter(said);
            let block = log.decide(&[log.batch(&said)]).block;
            let mut outcomes = block.step.changes.outcomes.all().to_vec();
            outcomes.sort_by_key(|outcome| outcome.index);
            let committed = outcomes.iter().filter(|outcome| Some(outcome.verdict) == COMMITTED);
            let actions = Vec::from_iter(
                committed.filter_map(|it| said.iter().find(|each| each.id() == it.id)?.committed_action()),
            );
            let (cold, time) =
                (decode::<Registry>(&encode(&*parent.registry)).unwrap(), block.state.header().time);
            let next = cold.next(settings, &parent.leaf, time, &actions, &[]);
            assert_eq!(next.root(), block.state.registry.root(), "after {:?}", parent.id.height);
            verdicts.extend(outcomes.iter().map(|outcome| outcome.verdict));
            // A block that loses its round shares the lines of the one that wins.
            log.decide(&[log.batch(&[any_change(&log, &mut dice)])]);
            log.push(block);
        }
        assert!(
            (0..BROKERS).any(|id| log.tip.registry.broker(BrokerId(id)).is_some_and(|it| it.stake != 10))
        );
    }
    assert!(verdicts.iter().any(|verdict| matches!(verdict, Verdict::Denied(_))));
}
