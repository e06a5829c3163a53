use std::sync::Arc;

use fixtures::Log;
use proofs::caller::Caller;
use proofs::codec::List;
use proofs::read::ReadProof;
use proofs::settings::Settings;
use proofs::{Genesis, Key, Shard};

use super::ranking::{HEDGES_AHEAD, SUSPICION};
use super::*;
use crate::wire::keeper::At;

const KEY: &str = "dock/d/0800";

/// It is too busy to race keepers, until some time passes.
struct Member {
    genesis: Arc<Genesis>,
    log: Log,
    forwarder: Forwarder,
    now: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sent {
    /// To the keeper at this place in the registry's list.
    Asked(usize),
    Answered,
    Refused(Cannot),
}
use Sent::{Answered, Asked, Refused};

fn read_of(keys: impl IntoIterator<Item = Key>) -> keeper::Query {
    keeper::Query::Read { keys: List::first_of(keys), at: At::AtLeast(Height(1)), known: Default::default() }
}

/// Each copy adds a kilobyte to the answer.
fn keys(copies: usize) -> Vec<Key> {
    vec![KEY.parse().unwrap(); copies]
}

fn answer_of(log: &Log, keys: &[Key]) -> Answer {
    Answer::Keeper(keeper::Answer::Read(log.view(KEY, |view| ReadProof::prove(view, keys).unwrap()).into()))
}

impl Member {
    fn new() -> Self {
        let genesis =
            fixtures::found(&[(1, 1); 6], Settings { keepers_per_shard: 5, ..fixtures::settings() });
        let mut log = Log::new(genesis.clone());
        log.submit(log.sign(0, &format!("{KEY}={:01000}", 0)));
        let forwarder = Forwarder { idle_at: Tick(ms(60_000)), ..Forwarder::default() };
        Self { genesis, log, forwarder, now: Tick::default() }
    }

    fn keepers(&self) -> Vec<PeerKey> {
        self.genesis.registry().keepers(self.log.shard(KEY)).map(|it| it.key).collect()
    }

    fn sent(&mut self) -> Vec<Sent> {
        let keepers = self.keepers();
        let describe = |outgoing| match outgoing {
            (to, Message::Ask { .. }) => Asked(keepers.iter().position(|it| *it == to).unwrap()),
            (_, Message::Answer { id: AskId(7), answer: Answer::Cannot(why), .. }) => Refused(why),
            (_, Message::Answer { id: AskId(7), answer: Answer::Keeper(_), .. }) => Answered,
            other => panic!("{other:?}"),
        };
        self.forwarder.poll(self.now).into_iter().map(describe).collect()
    }

    fn receive(&mut self, broker: u32, rank: u8, query: keeper::Query) -> Vec<Sent> {
        let (registry, shards) = (self.genesis.registry(), self.genesis.federation().settings.shards);
        let caller = Caller::stranger(fixtures::peer(broker, 0).key).as_enrolled(registry).unwrap();
        let client = Origin { caller, arrived: None, admitted_at: Some(Height(0)) };
        let (asker, read) = ((client, AskId(7), Height(0)), Forward { rank, query });
        self.forwarder.handle_read(self.now, (Some(registry), shards), asker, read);
        self.sent()
    }

    fn read(&mut self, broker: u32, rank: u8) -> Vec<Sent> {
        self.receive(broker, rank, read_of(keys(1)))
    }

    /// Has a keeper answer the latest read.
    fn hear(&mut self, keeper: usize, answer: Answer) {
        let asked = (self.keepers()[keeper], AskId::forwarded(self.forwarder.serial));
        let table_at = |height: Height| Some(self.log.certified(height.0).table);
        self.forwarder.handle_answer((self.now, Protocol::NEWEST), asked, (None, answer), table_at);
    }

    fn reply(&mut self, keeper: usize, answer: Answer) -> Vec<Sent> {
        self.hear(keeper, answer);
        self.sent()
    }

    fn answer(&mut self, keeper: usize) -> Vec<Sent> {
        self.reply(keeper, answer_of(&self.log, &keys(1)))
    }

    /// Has a keeper answer from a log of its own, of so many `blocks`.
    fn lie_ahead(&mut self, keeper: usize, blocks: u64) -> Vec<Sent> {
        let mut other = Log::new(self.genesis.clone());
        other.idle(blocks);
        let asked = (self.keepers()[keeper], AskId::forwarded(self.forwarder.serial));
        self.forwarder.handle_answer(
            (self.now, Protocol::NEWEST),
            asked,
            (None, answer_of(&other, &keys(1))),
            |_| None,
        );
        self.sent()
    }

    /// Lets time pass until something is sent, or nothing is awaited.
    fn wait(&mut self) -> Vec<Sent> {
        let Some(wake_at) = self.forwarder.wake_at() else { return Vec::new() };
        self.now = wake_at;
        Some(self.sent()).filter(|sent| !sent.is_empty()).unwrap_or_else(|| self.wait())
    }
}

#[test]
fn only_the_keeper_that_was_asked_is_heard_and_only_once() {
    let mut member = Member::new();
    assert_eq!(member.read(2, 1), [Asked(1)]);
    assert_eq!(member.answer(0), []);
    member.hear(1, answer_of(&member.log, &keys(1)));
    assert_eq!(member.forwarder.outbox[0].0, fixtures::peer(2, 0).key);
    assert_eq!(member.sent(), [Answered]);
    assert!(member.answer(1).is_empty() && member.forwarder.wake_at().is_none());
    assert_eq!(member.read(2, RANKS as u8), [Refused(Cannot::NotHeld)]);
}

#[test]
fn a_keeper_that_is_silent_or_down_is_ranked_last_for_a_while() {
    let mut member = Member::new();
    assert_eq!([member.read(0, 0), member.wait(), member.answer(1)], [[Asked(0)], [Asked(1)], [Answered]]);
    assert!(member.now <= Tick(ms(100)));
    assert_eq!([member.read(0, 0), member.answer(1)], [[Asked(1)], [Answered]]);
    assert_eq!(member.wait(), []);

    // The member is idle by now, and asks two at once.
    assert_eq!(member.read(0, 0), [Asked(1), Asked(2)]);
    member.forwarder.link_down(member.now, member.keepers()[1]);
    assert_eq!(member.answer(2), [Answered]);
    assert_eq!(member.read(0, 0)[0], Asked(2));
    assert_eq!([0, 1, 2].map(|keeper| member.answer(keeper)).concat(), [Answered]);
    member.now = member.now + SUSPICION;
    assert_eq!(member.read(0, 0), [Asked(0), Asked(1)]);
}

#[test]
fn a_false_answer_is_not_passed_on_and_the_next_keeper_is_asked_at_once() {
    let lies: [fn(&Member) -> Answer; 3] = [
        |member| answer_of(&member.log, &["dock/d/0900".parse().unwrap()]),
        |member| answer_of(&Log::new(member.genesis.clone()), &keys(1)),
        |_| Answer::Header,
    ];
    for lie in lies {
        let mut member = Member::new();
        assert_eq!([member.read(0, 0), member.reply(0, lie(&member))], [[Asked(0)], [Asked(1)]]);
        assert_eq!([member.answer(1), member.read(0, 0)], [[Answered], [Asked(1)]]);
    }
}

#[test]
fn a_dense_answer_is_not_passed_on_before_protocol_version_4() {
    for (protocol, wanted) in [(Protocol::V3, Asked(1)), (Protocol::V4, Answered)] {
        let mut member = Member::new();
        assert_eq!(member.read(0, 0), [Asked(0)]);
        let dense = member.log.view(KEY, |view| ReadProof::prove(view, &keys(1)).unwrap().densely());
        let asked = (member.keepers()[0], AskId::forwarded(member.forwarder.serial));
        let answer = Answer::Keeper(keeper::Answer::Read(dense.into()));
        member.forwarder.handle_answer((member.now, protocol), asked, (None, answer), |_| None);
        assert_eq!(member.sent(), [wanted]);
    }
}

#[test]
fn a_liar_gains_no_rank_by_naming_a_height_that_the_member_cannot_check() {
    for blocks in [5, 50] {
        let mut member = Member { forwarder: Forwarder::default(), ..Member::new() };
        assert_eq!(member.read(0, 0), [Asked(0), Asked(1)]);
        assert_eq!(
            [member.lie_ahead(1, blocks), member.answer(0)].concat(),
            [Answered],
            "{blocks} blocks ahead"
        );
        assert_eq!(member.read(0, 0), [Asked(0), Asked(1)]);
    }
}

#[test]
#[should_panic(expected = "the liar is still asked first")]
fn a_first_keeper_that_lies_about_heights_ahead_of_the_member_is_passed_over() {
    let mut member = Member::new();
    let is_passed_over = (0..10).any(|_| {
        let asked = member.read(0, 0);
        member.lie_ahead(0, member.log.tip.id.height.0 + 1);
        member.log.idle(1);
        asked != [Asked(0)]
    });
    assert!(is_passed_over, "the liar is still asked first");
}

#[test]
fn a_client_is_refused_only_once_every_keeper_has_failed() {
    let mut member = Member::new();
    member.read(0, 0);
    let refusals = [0, 1, 2].map(|keeper| member.reply(keeper, Answer::Cannot(Cannot::NotHeld)));
    assert_eq!(refusals, [[Asked(1)], [Asked(2)], [Refused(Cannot::NotHeld)]]);
    member.read(0, 0);
    assert_eq!([(); 3].map(|()| member.wait()), [[Asked(1)], [Asked(2)], [Refused(Cannot::Busy)]]);
    assert!(member.forwarder.pending.is_empty() && member.now < Tick(ms(3000)));
}

#[test]
fn keepers_that_are_all_slow_are_sent_few_more_reads() {
    let mut member = Member::new();
    (0..600).for_each(|nth| assert_eq!(member.read(nth % 6, 0), [Asked(0)]));
    assert_eq!(member.wait(), [Asked(1); HEDGES_AHEAD as usize]);
    member.wait();
    assert_eq!(member.now, Tick(KEEPER_TIMEOUT));
}

#[test]
fn a_client_cannot_have_keepers_blamed_for_a_read_that_none_could_prove() {
    let mut member = Member::new();
    let across_shards = read_of(member.genesis.federation().settings.shards.probes());
    assert_eq!(member.receive(0, 0, across_shards), [Refused(Cannot::NotHeld)]);
}

#[test]
fn nothing_large_passes_through_a_member() {
    let mut member = Member::new();
    let chunk = keeper::Query::Chunk { shard: Shard(0), tree: proofs::Hash::ZERO, after: None };
    let long = read_of((0..).map(|nth| format!("dock/d/{nth:0100}").parse().unwrap()));
    assert_eq!([chunk, long].map(|query| member.receive(0, 0, query)), [[Refused(Cannot::TooLarge)]; 2]);
    let many = keys(ANSWER_BYTES_MAX >> 10);
    assert_eq!(member.receive(0, 0, read_of(many.clone())), [Asked(0)]);
    assert_eq!(member.reply(0, answer_of(&member.log, &many)), [Refused(Cannot::TooLarge)]);
}

#[test]
fn a_broker_that_floods_a_member_leaves_the_others_their_share() {
    let mut member = Member::new();
    assert_eq!((0..PENDING_MAX).filter(|_| member.read(0, 0) == [Asked(0)]).count(), BROKER_PENDING_MAX);
    let many = keys(ANSWER_BYTES_MAX >> 11);
    let answer = answer_of(&member.log, &many);
    let is_served = |member: &mut Member, broker| {
        member.receive(broker, 0, read_of(many.clone())) == [Asked(0)]
            && member.reply(0, answer.clone()) == [Answered]
    };
    let served = (0..1000).filter(|_| is_served(&mut member, 1)).count();
    assert!((BYTES_A_SECOND / 3..=BYTES_A_SECOND / 2).contains(&(served * encoded_len(&answer))), "{served}");
    assert!(is_served(&mut member, 2) && !is_served(&mut member, 1));
    member.now = member.now + ms(1000);
    member.sent();
    assert!(is_served(&mut member, 1));
}

/// The member is still at genesis, so any of its clients may have been revoked since.
#[test]
fn a_member_that_is_far_behind_passes_on_no_new_rows() {
    let mut member = Member::new();
    let replies = [31, 1].map(|blocks| {
        member.log.idle(blocks);
        member.read(0, 0);
        [0, 1, 2].map(|keeper| member.answer(keeper)).concat()
    });
    assert_eq!(replies, [vec![Answered], vec![Asked(1), Asked(2), Refused(Cannot::Behind(Height(0)))]]);
}
