//! A peer that is a few blocks behind takes an honest member's headers, whatever liars send it meanwhile.

use std::sync::Arc;

use fixtures::{Log, found, secret, settings, voting};
use harborline_protocol::effect::Effect;
use harborline_protocol::keeper::Feed;
use harborline_protocol::message::{Answer, AskId, Message, Question};
use harborline_protocol::node::{Config, Input};
use harborline_protocol::time::{Now, Tick, ms};
use harborline_protocol::{Effects, Node};
use proofs::body::Runs;
use proofs::codec::List;
use proofs::genesis::Settings;
use proofs::{Height, SealedHeader};
use store::{Simulated, Store};

const BLOCKS: u64 = 6;

/// How far a member gets in five seconds, if each job takes 10 ms. That often, one of three liars in ten members says
/// that it is ahead, and at once answers with `junk`.
fn height_beside_liars(junk: fn(&Log) -> Vec<SealedHeader>) -> Height {
    let mut log = Log::new(found(&[(1, 1); 10], Settings { epoch_blocks: 100, ..settings() }));
    log.idle(BLOCKS);
    let liars = ["b1.0", "b2.0", "b3.0"].map(|name| secret(name).peer_key());
    let (store, journal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
    let (genesis, secret, voting) = (log.genesis.clone(), secret("b0.0"), Some(voting("b0.0")));
    let config =
        Config { genesis, secret, voting, entropy: [0; 32], trust_disk: false, options: Default::default() };
    let at = |step: u64| Now { tick: Tick(ms(10 * step)), wall: log.tip.header().time };
    let mut node = Node::start(at(0), config, journal, store.shelf(), &mut Effects::default());
    let (junk, all) = (junk(&log), Vec::from_iter((1..=BLOCKS).map(|height| log.sealed(height))));
    let answer = |id, headers: &[SealedHeader]| Message::Answer {
        id,
        advance: None,
        answer: Answer::Headers(List::first_of(headers.to_vec())),
    };
    let ahead = || {
        let (header, feed) = (Box::new(all[4].clone()), Feed::new(&log.tip.table, &Runs::new(), &[]));
        Message::Feed { header, feed, changed: Height(u64::MAX) }
    };
    let (mut done, mut answers) = (Vec::new(), Vec::new());
    for (step, liar) in (1..=500).zip(liars.into_iter().cycle()) {
        let mut inputs = std::mem::take(&mut done);
        inputs.extend([ahead(), answer(AskId(2), &junk)].map(|lie| Input::Heard(liar, lie)));
        inputs.append(&mut answers);
        let mut effects = Effects::default();
        inputs.into_iter().for_each(|input| node.handle(at(step), input, &mut effects));
        for effect in effects.drain() {
            match effect {
                Effect::Work(job) => done.push(Input::Done(job.run())),
                Effect::Send(to, Message::Ask { id, question: Question::Next, .. }) => {
                    let honest = to.into_iter().filter(|member| !liars.contains(member));
                    answers.extend(honest.map(|from| Input::Heard(from, answer(id, &all))));
                }
                _ => {}
            }
        }
    }
    node.status().tip.height
}

#[test]
fn liars_that_keep_answering_with_false_headers_do_not_keep_a_peer_behind() {
    let forged = |log: &Log| vec![SealedHeader { votes: log.sealed(2).votes, ..log.sealed(1) }];
    assert_eq!(height_beside_liars(forged), Height(BLOCKS));
}

#[test]
fn liars_that_keep_answering_with_true_headers_beyond_a_gap_do_not_keep_a_peer_behind() {
    assert_eq!(height_beside_liars(|log| vec![log.sealed(3)]), Height(BLOCKS));
}
