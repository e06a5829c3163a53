use std::sync::Arc;

use proofs::caller::Caller;
use proofs::codec::List;
use proofs::settings::Settings;
use proofs::{Genesis, Key, Shard};

use super::*;
use crate::wire::keeper::{self, At};

struct Member {
    genesis: Arc<Genesis>,
    forwarder: Forwarder,
    now: Tick,
}

fn key() -> Key {
    "dock/d/0800".parse().unwrap()
}

fn why(outgoing: Outgoing) -> Option<Cannot> {
    if let (_, Message::Answer { answer: Answer::Cannot(why), .. }) = outgoing { Some(why) } else { None }
}

impl Member {
    fn new() -> Self {
        let genesis =
            fixtures::found(&[(1, 1); 6], Settings { keepers_per_shard: 5, ..fixtures::settings() });
        Self { genesis, forwarder: Forwarder::default(), now: Tick::default() }
    }

    fn shards(&self) -> Shards {
        self.genesis.federation().settings.shards
    }

    fn keepers(&self) -> Vec<PeerKey> {
        self.genesis.registry().keepers(self.shards().of(&key().folder_hash())).map(|it| it.key).collect()
    }

    fn receive(&mut self, broker: u32, rank: u8, query: keeper::Query) -> Result<(PeerKey, AskId), Cannot> {
        let (registry, shards) = (self.genesis.registry(), self.shards());
        let caller = Caller::stranger(fixtures::peer(broker, 0).key).as_enrolled(registry).unwrap();
        let client = Origin { caller, arrived: None, admitted_at: Some(Height(0)) };
        let (asker, read) = ((client, AskId(7), Height(0)), Forward { rank, query });
        match self.forwarder.handle_read(self.now, (Some(registry), shards), asker, read) {
            (keeper, Message::Ask { id, .. }) => Ok((keeper, id)),
            refusal => Err(why(refusal).unwrap()),
        }
    }

    fn read(&mut self, broker: u32, rank: u8) -> Result<(PeerKey, AskId), Cannot> {
        self.receive(broker, rank, keeper::Query::History { key: key(), at: At::AtLeast(Height(0)) })
    }

    fn answer(&mut self, asked: (PeerKey, AskId), bytes: usize) -> Option<Outgoing> {
        self.forwarder.handle_answer(self.now, asked, None, Answer::Genesis(vec![0; bytes]))
    }
}

#[test]
fn only_the_keeper_that_was_asked_is_heard_and_only_once() {
    let mut member = Member::new();
    let (keepers, (keeper, id)) = (member.keepers(), member.read(2, 1).unwrap());
    assert_eq!(keeper, keepers[1]);
    assert!(member.answer((keepers[0], id), 10).is_none());
    let (client, answer) = member.answer((keeper, id), 10).unwrap();
    assert_eq!(client, fixtures::peer(2, 0).key);
    assert!(matches!(answer, Message::Answer { id: AskId(7), answer: Answer::Genesis(_), .. }));
    assert!(member.answer((keeper, id), 10).is_none() && member.forwarder.wake_at().is_none());
    assert_eq!(member.read(2, RANKS as u8), Err(Cannot::NotHeld));
}

#[test]
fn a_keeper_that_is_silent_or_down_is_ranked_last_for_a_while() {
    let mut member = Member::new();
    let keepers = member.keepers();
    assert_eq!(member.read(0, 0).unwrap().0, keepers[0]);
    assert!(member.forwarder.expire(member.now).is_none());
    member.now = member.forwarder.wake_at().unwrap();
    assert_eq!(member.forwarder.expire(member.now).and_then(why), Some(Cannot::Busy));
    assert_eq!(member.read(0, 0).unwrap().0, keepers[1]);
    assert_eq!(member.forwarder.link_down(member.now, keepers[1]).len(), 1);
    assert_eq!(member.read(0, 0).unwrap().0, keepers[2]);
    member.now = member.now + SUSPICION;
    assert_eq!(member.read(0, 0).unwrap().0, keepers[0]);
}

#[test]
fn nothing_large_passes_through_a_member() {
    let mut member = Member::new();
    let chunk = keeper::Query::Chunk { shard: Shard(0), tree: proofs::Hash::ZERO, after: None };
    let keys = List::first_of((0..).map(|nth| format!("dock/d/{nth:0100}").parse().unwrap()));
    let long = keeper::Query::Read { keys, at: At::AtLeast(Height(0)), known: Default::default() };
    assert_eq!([chunk, long].map(|query| member.receive(0, 0, query)), [Err(Cannot::TooLarge); 2]);
    let asked = member.read(0, 0).unwrap();
    assert_eq!(member.answer(asked, ANSWER_BYTES_MAX).and_then(why), Some(Cannot::TooLarge));
}

#[test]
fn a_broker_that_floods_a_member_leaves_the_others_their_share() {
    let mut member = Member::new();
    assert_eq!((0..PENDING_MAX).filter(|_| member.read(0, 0).is_ok()).count(), BROKER_PENDING_MAX);
    let bytes = ANSWER_BYTES_MAX / 2;
    let is_served = |member: &mut Member, broker| {
        member.read(broker, 0).is_ok_and(|asked| why(member.answer(asked, bytes).unwrap()).is_none())
    };
    let served = (0..1000).filter(|_| is_served(&mut member, 1)).count();
    assert!((BYTES_A_SECOND / 3..=BYTES_A_SECOND / 2).contains(&(served * bytes)), "{served}");
    assert!(is_served(&mut member, 2) && !is_served(&mut member, 1));
    member.now = member.now + ms(1000);
    assert!(is_served(&mut member, 1));
}

/// The member is still at genesis, so any of its clients may have been revoked since.
#[test]
fn a_member_that_is_far_behind_passes_on_no_new_rows() {
    let (mut member, mut log) = (Member::new(), fixtures::Log::default());
    let refusals = [32, 1].map(|blocks| {
        log.idle(blocks);
        let (asked, rows) =
            (member.read(0, 0).unwrap(), keeper::Answer::Read(log.prove(key().as_str()).into()));
        why(member.forwarder.handle_answer(member.now, asked, None, Answer::Keeper(rows)).unwrap())
    });
    assert_eq!(refusals, [None, Some(Cannot::Behind(Height(0)))]);
}
