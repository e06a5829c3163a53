//! A member gets a state of many parts from whoever has it, however many others do not answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use fixtures::{Log, found, secret, settings, voting};
use harborline_protocol::ledger::{Gap, Patch, Sources};
use harborline_protocol::node::{Config, Effect, Input};
use harborline_protocol::runtime::{Disk, Now, Origin, Tick, ms};
use harborline_protocol::storage::Record;
use harborline_protocol::wire::keeper::ShardUpdate;
use harborline_protocol::wire::{Message, SeatMessage};
use harborline_protocol::{Effects, Node};
use proofs::body::Runs;
use proofs::codec::List;
use proofs::settings::Settings;
use proofs::{Height, PeerKey};
use store::{Simulated, Store};

const BLOCKS: u64 = 20;

/// Its snapshot has a part for each block. Returns it with the last block's voters, and the other members.
fn log() -> (Log, Vec<PeerKey>, Vec<PeerKey>) {
    let mut log = Log::new(found(&[(1, 1); 40], Settings { epoch_blocks: 100, ..settings() }));
    (0..BLOCKS).for_each(|block| _ = log.submit(log.sign(0, &format!("dock/{block}=a"))));
    let (pool, votes) = (log.genesis.pool().clone(), log.sealed(BLOCKS).votes);
    let voters = pool.committee(votes.statement.round).holders_of(votes.seats.iter());
    let others = pool.members().map(|(id, _)| id).filter(|id| !voters.contains(id));
    let keys = |ids: Vec<_>| ids.into_iter().map(|id| pool.key(id)).filter(|key| *key != me()).collect();
    let (others, voters) = (keys(others.collect()), keys(voters));
    (log, voters, others)
}

fn me() -> PeerKey {
    secret("b1.0").peer_key()
}

/// After how many seconds, up to an hour's, a member with an empty disk has the state that only `holders` give.
/// The `liars` offer an older one, and send a part only 25 s after a holder has, so as to be the last that did.
fn seconds_to_fetch(log: &Log, holders: &[PeerKey], liars: &[PeerKey]) -> Option<u64> {
    let mut sources = Sources::default();
    sources.push(&log.tip);
    let answer = |query: &SeatMessage| match *query {
        SeatMessage::WantDeltas { .. } => {
            Some(SeatMessage::Snapshot(Box::new(sources.first_part(&log.tip, log.tip.id.height.previous()))))
        }
        SeatMessage::WantRows(height, gap) => Some(SeatMessage::Rows(match sources.part(height, gap)?() {
            Patch::Fingerprints(fingerprints) => {
                Patch::Fingerprints(List::first_of(fingerprints.into_iter().take(1)))
            }
            rows => rows,
        })),
        _ => None,
    };
    let old = &log.block(BLOCKS - 1).state;
    let lie = || SeatMessage::Snapshot(Box::new(sources.first_part(old, old.id.height.previous())));
    let (store, wal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
    let (genesis, secret, voting) = (log.genesis.clone(), secret("b1.0"), Some(voting("b1.0")));
    let config =
        Config { genesis, secret, voting, entropy: [0; 32], trust_disk: false, options: Default::default() };
    let at = |seconds| Now { tick: Tick(ms(1000 * seconds)), wall: log.tip.header().time };
    let mut node = Node::start(at(0), config, wal, store.block_store(), &mut Effects::default());
    let mut inputs = VecDeque::from_iter((1..=BLOCKS).map(|height| {
        let (header, feed) =
            (Box::new(log.sealed(height)), ShardUpdate::new(&log.tip.table, &Runs::new(), &[]));
        Input::Received(Origin::of(holders[0]), Message::Feed { header, feed, changed: Height(0) })
    }));
    let mut late = BTreeMap::<u64, Vec<Input>>::new();
    (0..3600).find(|second| {
        inputs.extend(late.remove(second).into_iter().flatten());
        inputs.push_back(Input::Woke);
        while let Some(input) = inputs.pop_front() {
            let mut effects = Effects::default();
            node.handle(at(*second), input, &mut effects);
            for effect in effects.drain() {
                match effect {
                    Effect::Work(job) => inputs.push_back(Input::Done(job.run())),
                    Effect::Send(to, Message::Seat(query)) => {
                        let lying = to.iter().filter(|member| liars.contains(member));
                        inputs.extend(lying.map(|from| Input::Received(Origin::of(*from), lie().into())));
                        let asked = to.iter().filter(|member| holders.contains(member));
                        inputs.extend(asked.filter_map(|from| {
                            Some(Input::Received(Origin::of(*from), answer(&query)?.into()))
                        }));
                        if let SeatMessage::WantRows(height, Gap::Window(first)) = query
                            && to.iter().any(|member| holders.contains(member))
                        {
                            let next = || answer(&SeatMessage::WantRows(height, Gap::Window(first.next())));
                            late.entry(second + 25).or_default().extend(
                                liars.iter().filter_map(|from| {
                                    Some(Input::Received(Origin::of(*from), next()?.into()))
                                }),
                            );
                        }
                    }
                    Effect::Disk(Disk::Replace(records))
                        if records.iter().any(|record| matches!(record, Record::Snapshot(_))) =>
                    {
                        return true;
                    }
                    _ => {}
                }
            }
        }
        false
    })
}

#[test]
fn voters_that_answer_are_not_passed_over_for_members_that_do_not() {
    let (log, voters, _) = log();
    assert_eq!(seconds_to_fetch(&log, &voters, &[]), Some(1));
}

#[test]
fn the_one_member_that_has_the_state_is_asked_for_all_of_its_parts() {
    let (log, _, others) = log();
    for holder in &others[..4] {
        let took = seconds_to_fetch(&log, &[*holder], &[]);
        println!("{took:?}");
        assert!(took.is_some(), "the state has not come in an hour");
    }
}

#[test]
fn a_liar_that_sends_the_last_part_does_not_hide_the_one_member_that_has_them_all() {
    let (log, _, others) = log();
    let took = Vec::from_iter(others[1..5].iter().map(|it| seconds_to_fetch(&log, &[*it], &others[..1])));
    assert!(took.iter().all(Option::is_some), "the state has not come in an hour: {took:?}");
}
