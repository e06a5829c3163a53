//! A peer that is a few blocks behind takes an honest member's headers, whatever liars send it meanwhile.

use std::sync::Arc;

use fixtures::{Log, found, secret, settings, voting};
use harborline_protocol::node::{Config, Effect, Input};
use harborline_protocol::runtime::{Now, Origin, Tick, ms};
use harborline_protocol::wire::keeper::ShardUpdate;
use harborline_protocol::wire::{Answer, AskId, Message, Query};
use harborline_protocol::{Effects, Node};
use proofs::body::Runs;
use proofs::codec::List;
use proofs::settings::Settings;
use proofs::{ClaimedHeader, Height, PeerKey, Time};
use store::{Simulated, Store};

const BLOCKS: u64 = 6;

fn start(log: &Log, name: &str, now: Now) -> Node {
    let (store, wal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
    let (genesis, secret, voting) = (log.genesis.clone(), secret(name), Some(voting(name)));
    let config =
        Config { genesis, secret, voting, entropy: [0; 32], trust_disk: false, options: Default::default() };
    Node::start(now, config, wal, store.block_store(), &mut Effects::default())
}

fn answer(id: AskId, headers: &[ClaimedHeader]) -> Message {
    Message::Answer { id, advance: None, answer: Answer::Headers(List::first_of(headers.to_vec())) }
}

fn ahead(log: &Log, header: &ClaimedHeader) -> Message {
    let (header, feed) = (Box::new(header.clone()), ShardUpdate::new(&log.tip.table, &Runs::new(), &[]));
    Message::Feed { header, feed, changed: Height(u64::MAX) }
}

/// Hands `inputs` to `node`. Returns what comes of them: finished jobs, and the answers of those whom `answers` lets.
fn step(
    node: &mut Node,
    now: Now,
    inputs: Vec<Input>,
    all: &[ClaimedHeader],
    answers: impl Fn(&PeerKey) -> bool,
) -> Vec<Input> {
    let (mut effects, mut next) = (Effects::default(), Vec::new());
    inputs.into_iter().for_each(|input| node.handle(now, input, &mut effects));
    for effect in effects.drain() {
        match effect {
            Effect::Work(job) => next.push(Input::Done(job.run())),
            Effect::Send(to, Message::Ask { id, query: Query::Next, .. }) => next.extend(
                to.into_iter()
                    .filter(&answers)
                    .map(|from| Input::Received(Origin::of(from), answer(id, all))),
            ),
            _ => {}
        }
    }
    next
}

/// How far a member gets in five seconds, if each job takes 10 ms. That often, one of three liars in ten members says
/// that it is ahead, and at once answers with `junk`.
fn height_beside_liars(junk: fn(&Log) -> Vec<ClaimedHeader>) -> Height {
    let mut log = Log::new(found(&[(1, 1); 10], Settings { epoch_blocks: 100, ..settings() }));
    log.idle(BLOCKS);
    let liars = ["b1.0", "b2.0", "b3.0"].map(|name| secret(name).peer_key());
    let at = |step: u64| Now { tick: Tick(ms(10 * step)), wall: log.tip.header().time };
    let mut node = start(&log, "b0.0", at(0));
    let (junk, all) = (junk(&log), Vec::from_iter((1..=BLOCKS).map(|height| log.sealed(height))));
    let (mut done, mut answers) = (Vec::new(), Vec::new());
    for (turn, liar) in (1..=500).zip(liars.into_iter().cycle()) {
        let mut inputs = std::mem::take(&mut done);
        inputs.extend(
            [ahead(&log, &all[4]), answer(AskId(2), &junk)].map(|lie| Input::Received(Origin::of(liar), lie)),
        );
        inputs.append(&mut answers);
        let mut effects = Effects::default();
        inputs.into_iter().for_each(|input| node.handle(at(turn), input, &mut effects));
        for effect in effects.drain() {
            match effect {
                Effect::Work(job) => done.push(Input::Done(job.run())),
                Effect::Send(to, Message::Ask { id, query: Query::Next, .. }) => {
                    let honest = to.into_iter().filter(|member| !liars.contains(member));
                    answers.extend(honest.map(|from| Input::Received(Origin::of(from), answer(id, &all))));
                }
                _ => {}
            }
        }
    }
    node.status().tip.height
}

#[test]
fn liars_that_keep_answering_with_false_headers_do_not_keep_a_peer_behind() {
    let forged = |log: &Log| vec![ClaimedHeader { votes: log.sealed(2).votes, ..log.sealed(1) }];
    assert_eq!(height_beside_liars(forged), Height(BLOCKS));
}

#[test]
fn liars_that_keep_answering_with_true_headers_beyond_a_gap_do_not_keep_a_peer_behind() {
    assert_eq!(height_beside_liars(|log| vec![log.sealed(3)]), Height(BLOCKS));
}

#[test]
fn liars_that_crowd_out_other_members_and_hand_over_old_headers_slowly_do_not_keep_a_peer_behind() {
    let mut log = Log::new(found(&[(1, 1); 30], Settings { epoch_blocks: 100, ..settings() }));
    log.idle(20);
    let all = Vec::from_iter((1..=20).map(|height| log.sealed(height)));
    let liars = Vec::from_iter((1..=9).map(|broker| secret(&format!("b{broker}.0")).peer_key()));
    let at =
        |turn: u64| Now { tick: Tick(ms(150 * turn)), wall: Time(log.tip.header().time.0 + 3_600_000_000) };
    let (mut node, mut inputs) = (start(&log, "b0.0", at(0)), Vec::new());
    for turn in 4..100 {
        inputs
            .splice(..0, liars.iter().map(|liar| Input::Received(Origin::of(*liar), ahead(&log, &all[19]))));
        // The next header comes just before the log would seem quiet.
        if turn % 9 == 2 {
            let next = &all[turn as usize / 9 - 1..][..1];
            inputs.push(Input::Received(Origin::of(liars[0]), answer(AskId(2), next)));
        }
        inputs = step(&mut node, at(turn), inputs, &all, |member| !liars.contains(member));
    }
    assert_eq!(node.status().tip.height, Height(20));
}

#[test]
fn hundreds_of_silent_voters_with_a_fifth_of_the_stake_do_not_keep_a_peer_behind() {
    let brokers = [(1, 1), (1, 1), (1, 1), (1, 1), (1, 300)];
    let mut log = Log::new(found(&brokers, Settings { epoch_blocks: 100, crew: 5, ..settings() }));
    log.idle(2);
    let (all, honest) = ([1, 2].map(|height| log.sealed(height)), ["b0.0", "b1.0", "b2.0", "b3.0"]);
    assert!(log.pool(1).members().len() > 100);
    let at = |turn: u64| Now { tick: Tick(ms(100 * turn)), wall: log.tip.header().time };
    for name in honest.into_iter().chain(["outsider", "another outsider"]) {
        let others = Vec::from_iter(
            honest.iter().filter(|other| **other != name).map(|other| secret(other).peer_key()),
        );
        let (mut node, mut inputs) = (start(&log, name, at(0)), Vec::new());
        for turn in 1..200 {
            inputs.push(Input::Woke);
            inputs = step(&mut node, at(turn), inputs, &all, |member| others.contains(member));
        }
        assert_eq!(node.status().tip.height, Height(2), "{name} is still behind after 20 s");
    }
}
