//! A live node in the pool, which hears the true history mixed with whatever members and strangers make up.
//!
//! It must never contradict a vote of its own, even across a restart, nor certify anything but the history.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fixtures::{secret, voting};
use proofs::bundle::Manifest;
use proofs::certificate::{Statement, VoteKind};
use proofs::codec::List;
use proofs::registry::{Action, BrokerOp, Bundle, GovernanceOp, InvitationRights, Topic, cosigned_digest};
use proofs::transaction::Offer;
use proofs::{BrokerId, Epoch, Height, PeerId, PeerKey, Round, Shard, Time};
use protocol::ledger::{Gap, Patch};
use protocol::node::{Config, Input};
use protocol::runtime::{Now, Origin, Tick, ms};
use protocol::storage::archive::Volume;
use protocol::wire::archive::Parcel;
use protocol::wire::keeper::FeedRequest;
use protocol::wire::{
    Allowance, Answer, AskId, Message, Part, Proposal, Query, Rejection, SeatMessage, Service, Submission,
    Taken, Window, archive,
};
use protocol::{Effect, Effects, Node};
use store::{Simulated, Store};

use crate::history::{HISTORY, KEY, TIP};
use crate::{keeper, script};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Move {
    /// So many more of the history's messages arrive, or are lost.
    Truth(u8),
    Lose(u8),
    Wait(u16),
    Say(u8, Message),
    /// Whoever was asked anything gives this answer.
    Reply(Answer),
    /// These three are given a good signature. Only one member votes so, since it holds a quarter of the seats.
    Vote(Statement),
    Propose(Proposal),
    Submit(Offer),
    LinkDown(u8),
    Rebuild(u8),
    Restart,
}

pub struct Victim {
    node: Node,
    store: Store,
    disk: Simulated,
    memory: Memory,
}

/// What the others remember, which a restart does not clear.
#[derive(Default)]
struct Memory {
    tick: Tick,
    votes: Vec<Statement>,
    asked: Vec<(PeerKey, AskId)>,
}

impl Memory {
    fn now(&self) -> Now {
        Now { tick: self.tick, wall: HISTORY.headers[0].time + self.tick.0 }
    }

    /// Notes what the node sent, and says what comes back at once.
    fn receive(&mut self, to: PeerKey, message: &Message) -> Option<Input> {
        match *message {
            Message::Ask { id, .. } => self.asked.push((to, id)),
            Message::Seat(SeatMessage::Vote { vote, .. }) => {
                let Statement { epoch, round, vote_kind } = vote.statement;
                let mut earlier = self.votes.iter().filter(|each| (each.epoch, each.round) == (epoch, round));
                assert!(!earlier.any(|each| each.vote_kind.contradicts(&vote_kind)));
                self.votes.push(vote.statement);
            }
            Message::Seat(SeatMessage::Recall { epoch, nonce }) => {
                let (certificates, yours) = Default::default();
                return Some(Input::Received(
                    Origin::of(to),
                    SeatMessage::Recalled { epoch, nonce, certificates, yours }.into(),
                ));
            }
            _ => {}
        }
        (to == HISTORY.peers[0]).then(|| Input::Received(Origin::of(to), message.clone()))
    }
}

impl Victim {
    pub fn start(disk: Simulated) -> Option<Self> {
        Self::restart(disk, Memory::default())
    }

    fn restart(disk: Simulated, memory: Memory) -> Option<Self> {
        let genesis = HISTORY.log.genesis.clone();
        let (store, wal) = Store::open(Arc::new(disk.clone()), genesis.id()).ok()?;
        let (secret, voting) = (secret("b0.0"), Some(voting("b0.0")));
        let (config, mut out) = (
            Config {
                genesis,
                secret,
                voting,
                entropy: [0; 32],
                trust_disk: false,
                options: Default::default(),
            },
            Effects::default(),
        );
        let node = Node::start(memory.now(), config, wal, store.block_store(), &mut out);
        let mut victim = Self { node, store, disk, memory };
        victim.settle(out);
        Some(victim)
    }

    fn take(&mut self, input: Input) {
        let mut out = Effects::default();
        self.node.handle(self.memory.now(), input, &mut out);
        self.settle(out);
    }

    fn settle(&mut self, mut out: Effects) {
        let mut inputs = VecDeque::new();
        for _ in 0..10_000 {
            for effect in out.drain() {
                match effect {
                    Effect::Send(to, message) => {
                        script::assert_sendable(&message);
                        inputs.extend(to.into_iter().filter_map(|to| self.memory.receive(to, &message)));
                    }
                    Effect::Disk(write) => self.store.apply(write).unwrap(),
                    Effect::Work(job) => inputs.push_back(Input::Done(job.run())),
                    _ => {}
                }
            }
            inputs.extend(self.store.commit().unwrap().map(Input::Synced));
            let Some(input) = inputs.pop_front() else {
                let tip = self.node.status().tip;
                return assert_eq!(tip.id(), HISTORY.headers[tip.height.0 as usize].id());
            };
            self.node.handle(self.memory.now(), input, &mut out);
        }
        panic!("the node never comes to rest");
    }

    fn receive(&mut self, from: PeerKey, message: impl Into<Message>) {
        self.take(Input::Received(Origin::of(from), message.into()));
    }
}

fn play(bytes: &[u8]) -> Victim {
    let (log, liar, disk) = (&HISTORY.log, HISTORY.other(0), Simulated::default());
    Store::found(Arc::new(disk.clone()), log.genesis.id()).unwrap();
    let (mut victim, mut truth) = (Victim::start(disk).unwrap(), HISTORY.said.iter().cloned());
    for next in script::read(bytes) {
        match next {
            Move::Truth(count) => {
                truth.by_ref().take(count.into()).for_each(|(from, said)| victim.receive(from, said))
            }
            Move::Lose(count) => truth.by_ref().take(count.into()).for_each(drop),
            Move::Wait(time) => {
                victim.memory.tick = victim.memory.tick + ms(time.into());
                victim.take(Input::Woke);
            }
            Move::Say(from, message) => victim.receive(HISTORY.other(from), message),
            Move::Reply(answer) => {
                for (from, id) in std::mem::take(&mut victim.memory.asked) {
                    victim.receive(from, Message::Answer { id, advance: None, answer: answer.clone() });
                }
            }
            Move::Vote(statement) => {
                let vote = statement.sign(log.genesis.id(), &voting("b1.0"));
                victim.receive(liar, SeatMessage::Vote { vote, is_resent: true });
            }
            Move::Propose(mut proposal) => {
                let pool = victim.node.status().pool;
                let committee = pool.committee(proposal.round);
                let lot = voting(&pool.member(committee.drawn_leader()).name).sign(&committee.vrf_digest());
                proposal.content.iter_mut().for_each(|content| content.lot = lot);
                victim.receive(pool.key(committee.drawn_leader()), SeatMessage::Proposal(Arc::new(proposal)));
            }
            Move::Submit(offer) => {
                let Ok(signed) = offer.sign(log.genesis.id(), &secret("b1.0")) else { continue };
                let submission = Submission { transaction: signed.transaction().clone(), insist: false };
                victim.receive(
                    liar,
                    Message::Submit { known: Height(0), transactions: List::first_of([submission]) },
                );
            }
            Move::LinkDown(peer) => victim.take(Input::LinkDown(HISTORY.other(peer))),
            Move::Rebuild(height) => victim.take(Input::Rebuild(Height(height.into()))),
            Move::Restart => victim = Victim::restart(victim.disk, victim.memory).unwrap(),
        }
    }
    victim
}

pub fn run(bytes: &[u8]) {
    play(bytes);
}

fn answers() -> Vec<Answer> {
    let log = &HISTORY.log;
    let id = log.block(1).step.changes.outcomes.all()[0].id;
    vec![
        Answer::Headers(List::first_of(HISTORY.headers[1..].iter().map(|header| header.sealed().clone()))),
        Answer::Roster(Box::new(log.pool(TIP).roster().clone())),
        Answer::Share(HISTORY.coded.share((0..50).collect())),
        Answer::Consistency(log.extends(1, 3)),
        Answer::Registry(
            Height(TIP),
            Box::new(log.tip.registry.registry_proof(Topic::Place(secret("b0.0").peer_key()))),
        ),
        Answer::Far,
        Answer::Outcome(log.search(id, 0, 1)),
        Answer::Feed { height: Height(1), feed: HISTORY.feed(1) },
    ]
}

/// Each kind of action as a peer would relay it, and a route to a checkpoint by way of a change of brokers.
fn about_the_registry() -> Vec<Message> {
    let mut log = fixtures::Log::default();
    let (id, ann) = (log.genesis.id(), fixtures::card(&log.genesis, 1, "ann"));
    let terms = InvitationRights {
        broker: BrokerId(1),
        key: secret("code").peer_key(),
        expires: Time(u64::MAX),
        may_write: true,
        may_vote: true,
    };
    let mut acts = vec![
        log.order(1, BrokerOp::Rotate(PeerId(1), ann.clone())),
        log.act("code", Action::Join(terms.sign(id, &secret("b1")), ann)),
        log.act("b1.0", Action::Present(Epoch(1))),
        log.act("b1.0", Action::Filled(List::first_of([Shard(0)]))),
        log.resolve(&[0, 1, 2], &[GovernanceOp::Stake(BrokerId(3), 2)]),
    ];
    log.add(&acts[4..]);
    log.idle(23);
    let closing = log.tip.clone();
    let digest = cosigned_digest(id, closing.id, closing.header().brokers);
    let cosign = |broker| Action::Cosign(closing.id.height, voting(&format!("b{broker}")).sign(&digest));
    acts.extend((0..3).map(|broker| log.act(&format!("b{broker}.0"), cosign(broker))));
    log.add(&acts[5..]);
    acts.insert(6, log.act("b1.0", Action::Ready(proofs::Protocol::NEWEST.next())));
    let rollout = Some(proofs::registry::Rollout { peers: 2.try_into().unwrap(), is_standby: true });
    let governance_ops = List::first_of([GovernanceOp::ForceSwitch(proofs::Protocol::NEWEST.next())]);
    let bob = fixtures::card(&log.genesis, 1, "bob");
    acts.push(log.act("code", Action::Join(terms.sign_for(rollout, id, &secret("b1")), bob)));
    acts.push(log.order(0, BrokerOp::Propose { governance_ops, days: 1 }));
    log.add(&acts[acts.len() - 1..]);
    let governance = Box::new(log.tip.registry.registry_proof(proofs::registry::Topic::GOVERNANCE));
    let route = log.tip.registry.route(Height(0)).map(|route| Box::new((route, closing.leaf.clone())));
    let answer =
        Answer::Checkpoint { route, members: List::first_of(log.genesis.registry().keepers(Shard(0))) };
    let others = [
        Message::Answer {
            id: AskId(0),
            advance: None,
            answer: Answer::Registry(log.tip.id.height, governance),
        },
        Message::Answer { id: AskId(4), advance: None, answer },
        Message::Filled(List::first_of([Shard(0)])),
    ];
    acts[..7].iter().map(|act| Message::Relay(act.transaction().clone())).chain(others).collect()
}

/// Real messages of nearly every kind.
pub fn samples() -> Vec<Message> {
    let (log, epoch, round) = (&HISTORY.log, Epoch(1), Round(2));
    let (id, first) = (log.block(1).step.changes.outcomes.all()[0].id, log.block(1).state.id);
    let transaction = log.traffic()[0].transactions[0].transaction().clone();
    let advance = protocol::recent::Recent::new(log.certified(1));
    let advance = advance.advance(Height(0), advance.tip());
    let (bundle, share) =
        (Bundle::Epoch(epoch), proofs::body::Body::default().code().share([3].into_iter().collect()));
    let remnant = archive::Remnant::cut(vec![log.sealed(1).leaf], std::slice::from_ref(&share)).remove(0);
    let (volume, pieces) =
        (Volume { vault: Shard(0), bundle, assignment: Height(1) }, List::first_of([(0, share)]));
    let contents =
        Manifest::of_epoch(HISTORY.headers[0].leaf().clone(), log.pool(1).roster().clone(), [log.sealed(1)]);
    let queries = [
        Query::Tip,
        Query::Header(Height(1)),
        Query::Headers { from: Height(1) },
        Query::Roster(epoch),
        Query::Consistency { old: Height(0), new: Height(1) },
        Query::Registry(Topic::Keepers(Shard(0))),
        Query::Next,
        Query::Forward(protocol::wire::forward::Forward {
            rank: 1,
            query: protocol::wire::keeper::Query::History {
                key: KEY.parse().unwrap(),
                at: protocol::wire::keeper::At::Preferably(Height(1)),
            },
        }),
        Query::Checkpoint { from: Height(0) },
        Query::Share(first),
        Query::Registry(Topic::Archivists(Shard(0))),
        Query::Archive(archive::Query::Manifest(bundle)),
        Query::Archive(archive::Query::Pieces { bundle, first: 0, count: 2 }),
        Query::Archive(archive::Query::PreRecovery { block: first, with_pieces: true }),
        Query::Handover(archive::Handover::Wants(volume)),
        Query::Handover(archive::Handover::Keep(volume, remnant.into())),
        Query::Outcome { id, after: Height(0) },
        Query::Segments { after: Height(0), height: Height(2), shards: List::first_of([log.shard(KEY)]) },
        Query::Feed { height: Height(1), shards: List::first_of([log.shard(KEY)]) },
    ];
    let certificate = Box::new(log.certify_fold(log.fold(KEY, TIP).check().unwrap()));
    let seat = [
        SeatMessage::Fold(Arc::new(log.fold(KEY, TIP).into())),
        SeatMessage::Fold(Arc::new(proofs::compressed_fold::CompressedFold::under(
            proofs::Protocol::NEWEST,
            log.fold(KEY, TIP),
        ))),
        SeatMessage::Witness { epoch, round, fold: Arc::new(log.fold(KEY, TIP).into()) },
        SeatMessage::Attestation {
            epoch,
            round,
            shard: log.shard(KEY),
            signature: certificate.signatures[0].1,
        },
        SeatMessage::WantAttestation {
            epoch,
            round,
            shard: log.shard(KEY),
            to: certificate.result.to.height,
        },
        SeatMessage::FoldCertificate { epoch, certificate },
        SeatMessage::Part(Part {
            epoch,
            round,
            number: 0,
            transactions: List::first_of([transaction.clone()]),
        }),
        SeatMessage::Taken(Taken {
            epoch,
            round,
            parts: List::first_of([List::first_of([true])]),
            share: 1 << 20,
            throttled: Some((proofs::BrokerId(0), 1)),
        }),
        SeatMessage::WantShreds { epoch, round, held: Default::default() },
        SeatMessage::Snapshot(Box::new(log.block(3).state.snapshot())),
        SeatMessage::WantDeltas { after: Height(0), to: first },
        SeatMessage::WantRows(Height(1), Gap::Registry(Default::default())),
        SeatMessage::WantRows(Height(2), Gap::Window(Height(1))),
        SeatMessage::Rows(Patch::Rows(Box::new(log.tip.registry.all_rows()))),
        SeatMessage::WantCertificates { epoch, from: round },
        SeatMessage::Recall { epoch, nonce: 1 },
        SeatMessage::StepTimes(
            Round(1),
            protocol::wire::StepTimes { proposing_ms: 30, spreading_ms: 60, voting_ms: 90 },
        ),
        SeatMessage::Abstaining { epoch, doubt: protocol::storage::AbstainReason::Copied },
        SeatMessage::Decided(Box::new(proofs::Leaf {
            header: proofs::Header { delay_ms: 700, ..log.block(1).state.header().clone() },
            before: log.block(1).state.leaf.before.clone(),
        })),
    ];
    let submission = Submission { transaction, insist: true };
    let others = [
        Message::Submit { known: Height(0), transactions: List::first_of([submission]) },
        Message::Receipts { advance: advance.clone(), outcomes: log.block(1).outcomes.prove(&[id]) },
        Message::Parcel(Parcel { volume, first: 0, pieces: pieces.clone() }),
        Message::Restore(Shard(0), Default::default()),
        Message::Allowance(Service::Writes, Allowance::Shedding(Window::of(1.5))),
        Message::WantAllowance(None),
        Message::LoadReport(protocol::wire::LoadReport { read_lag_ms: 300, is_refusing: true }),
        Message::Rejection(List::first_of([(id, Rejection::NotGathering)])),
        Message::Feed { header: Box::new(log.sealed(2)), feed: HISTORY.feed(2), changed: Height(1) },
        Message::WantFeed(FeedRequest::Backlog { after: Height(1) }),
        Message::WantFeed(FeedRequest::Subscribe { nth: 0 }),
        Message::Backlog {
            headers: List::first_of([1, 2].map(|height| log.sealed(height).bare())),
            feed: HISTORY.feed(2),
            changed: Height(1),
        },
    ];
    let queries = queries.into_iter().chain(keeper::queries().into_iter().map(Query::Keeper));
    let answers = answers()
        .into_iter()
        .chain(keeper::answers().into_iter().map(Answer::Keeper))
        .chain([Answer::Manifest(contents.into()), Answer::Pieces(pieces)])
        .chain([Answer::Wants(List::first_of([(Height(1), Some(Default::default()))])), Answer::Kept]);
    (queries.map(|query| Message::Ask { id: AskId(7), known: Height(0), query }))
        .chain(answers.map(|answer| Message::Answer { id: AskId(1), advance: Some(advance.clone()), answer }))
        .chain(about_the_registry())
        .chain(seat.map(Message::Seat))
        .chain(others)
        .chain(crate::fresh::messages())
        .chain(crate::instalments::messages())
        .chain(HISTORY.said.iter().skip(10).take(11).map(|(_, message)| message.clone()))
        .collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    use Move::*;
    // A peer that has just started votes once the log has been stuck for a while.
    let (stuck, first_block) = (Wait(3000), Truth(10));
    let whole =
        script::write(&[stuck.clone(), Truth(255), Wait(3000), Wait(3000), Restart, Wait(3000), Wait(3000)]);
    let played = play(&whole);
    assert!(played.node.status().tip.height == Height(TIP) && played.memory.votes.len() > TIP as usize);

    let proposals = HISTORY.said.iter().filter_map(|(_, said)| match said {
        Message::Seat(SeatMessage::Proposal(proposal)) => Some(Propose(Proposal::clone(proposal))),
        _ => None,
    });
    let vote = |vote_kind| Vote(Statement { epoch: Epoch(1), round: Round(2), vote_kind });
    let signed =
        [vote(VoteKind::Skip), vote(VoteKind::Certify(HISTORY.headers[2].id())), LinkDown(1), Restart];
    let offer = Submit(HISTORY.log.draft(1, "dock/a:=1").read_at(1).offer);
    let lies = samples()
        .into_iter()
        .map(|message| Say(0, message))
        .chain(proposals.take(2))
        .chain(signed)
        .chain([offer]);
    let midway = lies
        .map(|lie| script::write(&[stuck.clone(), first_block.clone(), lie, Wait(300), Truth(6), Wait(900)]));

    let [headers, roster, share, ..] = &answers().into_iter().map(Reply).collect::<Vec<_>>()[..] else {
        unreachable!()
    };
    let snapshot = SeatMessage::Snapshot(Box::new(HISTORY.log.tip.snapshot()));
    let mut late = vec![Lose(255), headers.clone(), Wait(100), roster.clone(), headers.clone(), Wait(100)];
    late.extend((0..3).map(|from| Say(from, snapshot.clone().into())));
    late.extend([Rebuild(TIP as u8), share.clone()]);
    assert_eq!(play(&script::write(&late)).node.status().tip.height, Height(TIP));
    midway.chain([whole, script::write(&late)]).collect()
}
