//! Work that a member does ahead of a proposal or a certificate saves time, and never changes which blocks it holds.

use std::sync::Arc;
use std::time::Duration;

use fixtures::{Log, found, secret, settings, votes, voting};
use harborline_protocol::dissemination::{INSTALMENT_WEIGHT, ShreddedPayload, last_portion};
use harborline_protocol::ledger::{Block, Late, Opening, Payload, Ran};
use harborline_protocol::node::{Config, Effect, Input};
use harborline_protocol::runtime::{Disk, Now, Origin, Tick, ms};
use harborline_protocol::seat::Work;
use harborline_protocol::storage::Record;
use harborline_protocol::wire::{Content, Forecast, Message, Portion, Proposal, SeatMessage};
use harborline_protocol::{Effects, Node};
use proofs::certificate::{Statement, VoteKind};
use proofs::codec::List;
use proofs::pool::{MemberId, Pool};
use proofs::settings::Settings;
use proofs::transaction::{Admissible, DecodedBatch, Transaction};
use proofs::{BlockId, Epoch, Hash, Nonces, Round};
use store::{Simulated, Store};

/// A member that is off duty in round 1, and on duty in round 2. The log has round 1's block.
struct Member {
    log: Log,
    pool: Arc<Pool>,
    node: Node,
    crewmate: MemberId,
    /// The blocks that it has put in its WAL.
    held: Vec<BlockId>,
    /// How many portions of payloads it has checked.
    checked: usize,
    /// How long it has been running, and what it has proposed.
    age: Duration,
    proposed: Vec<Arc<Proposal>>,
}

impl Member {
    fn start() -> Self {
        Self::start_as(None)
    }

    /// With a round, it is that round's leader instead.
    fn start_as(leading: Option<Round>) -> Self {
        let mut log = Log::new(found(&[(1, 1); 300], Settings { epoch_blocks: 100, crew: 2, ..settings() }));
        let pool = log.opening().0;
        let [first, second] = [1, 2].map(|round| pool.committee(Round(round)));
        let leaders = [1, 2, 3].map(|round| log.tip.leader(&pool.committee(Round(round))));
        let is_fit = |id: &MemberId| !first.has(*id) && pool.stake(*id) == 1 && !leaders.contains(id);
        let seat = second.holders().iter().position(is_fit).unwrap();
        let others = (0..leading.map_or(0, |_| 15)).map(|nth| log.sign(0, &format!("dock/other-{nth}=a")));
        log.add(&Vec::from_iter([log.sign(0, "dock/1=a")].into_iter().chain(others)));

        let (store, wal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
        let name =
            &pool.member(leading.map_or(second.holders()[seat], |round| leaders[round.0 as usize - 1])).name;
        let (genesis, secret, voting, options) =
            (log.genesis.clone(), secret(name), Some(voting(name)), Default::default());
        let config = Config { genesis, secret, voting, entropy: [0; 32], trust_disk: false, options };
        let now = Now { tick: Tick::default(), wall: log.tip.header().time };
        let node = Node::start(now, config, wal, store.block_store(), &mut Effects::default());
        Self {
            log,
            pool,
            node,
            crewmate: first.holders()[seat],
            held: Vec::new(),
            checked: 0,
            age: Duration::ZERO,
            proposed: Vec::new(),
        }
    }

    /// Returns how many deltas it applied and how many blocks it decided.
    fn hear(&mut self, from: MemberId, message: SeatMessage) -> [usize; 2] {
        let now = Now { tick: Tick(self.age), wall: self.log.tip.header().time + self.age };
        let (mut inputs, mut jobs) =
            (vec![Input::Received(Origin::of(self.pool.key(from)), message.into())], [0; 2]);
        inputs.splice(..0, [Input::Woke, Input::Woke]);
        while let Some(input) = inputs.pop() {
            let mut effects = Effects::default();
            self.node.handle(now, input, &mut effects);
            for effect in effects.drain() {
                match effect {
                    Effect::Work(job) => {
                        let done = job.run();
                        jobs[0] += usize::from(matches!(done.seat_work(), Some(Work::Applied(_))));
                        jobs[1] += usize::from(matches!(done.seat_work(), Some(Work::Decided(_))));
                        self.checked += usize::from(matches!(done.seat_work(), Some(Work::Rebuilt(_))));
                        inputs.push(Input::Done(done));
                    }
                    Effect::Disk(Disk::Append(Record::StateDelta(delta))) => self.held.push(delta.leaf.id()),
                    Effect::Send(_, Message::Seat(SeatMessage::Proposal(proposal))) => {
                        self.proposed.push(proposal)
                    }
                    _ => {}
                }
            }
        }
        jobs
    }

    fn leader(&self) -> MemberId {
        self.log.tip.leader(&self.pool.committee(Round(2)))
    }

    fn hear_delta(&mut self, from: MemberId, block: &Block) -> [usize; 2] {
        self.hear(from, SeatMessage::StateDelta(block.step.clone()))
    }

    fn seal(&self, steps: &str, opening: &Opening) -> ShreddedPayload {
        let (log, leader) = (&self.log, secret(&self.pool.member(self.leader()).name));
        let (bytes, forecast) = (
            log.payload(&[log.batch(&[log.sign(0, steps)])]),
            Forecast { lot: opening.lot, earliest: opening.time },
        );
        ShreddedPayload::with_forecast(&self.pool.committee(Round(2)), &leader, bytes, Some(forecast))
    }

    fn hear_payload(&mut self, sealed: &ShreddedPayload) -> [usize; 2] {
        self.hear(self.leader(), SeatMessage::Shred { shred: sealed.shred(0), relay: false })
    }

    fn hear_proposal(
        &mut self,
        sealed: &ShreddedPayload,
        &Opening { round, time, lot, late: Late { nonces, delay_ms } }: &Opening,
    ) -> [usize; 2] {
        let (epoch, parent) = (Epoch(1), (Round(1), self.log.tip.id));
        let statement = Statement { epoch, round: parent.0, vote_kind: VoteKind::Notarize(parent.1) };
        let certificates = List::first_of([votes(&self.pool, statement, 0..200)]);
        let content = Some(Content { time, lot, payload: sealed.id(), nonces, delay_ms });
        self.hear(
            self.leader(),
            SeatMessage::Proposal(Arc::new(Proposal { epoch, round, parent, certificates, content })),
        )
    }

    /// The two blocks that a seat would hold if it did nothing ahead of time.
    fn expected(&self, sealed: &ShreddedPayload, opening: &Opening) -> [BlockId; 2] {
        let payload = Payload::check(sealed.bytes(), &self.pool.committee(Round(2)), Default::default());
        [self.log.tip.id, self.log.tip.decide(&self.pool, opening, &payload.unwrap()).block.state.id]
    }
}

#[test]
fn a_proposal_that_was_forecast_leaves_nothing_to_apply_or_decide_whatever_its_nonces() {
    let (nonces, delay_ms) = (Some(Nonces { root: Hash([7; 32]), is_urgent: true }), 700);
    for late in [Late::default(), Late { nonces, delay_ms }] {
        let mut member = Member::start();
        let (opening, parent) = (Opening { late, ..member.log.opening().1 }, member.log.block(1).clone());
        let sealed = member.seal("dock/2=b", &opening);
        assert_eq!(member.hear_delta(member.crewmate, &parent), [1, 0]);
        assert_eq!(member.hear_payload(&sealed), [0, 1]);
        assert_eq!(member.held, []);
        assert_eq!(member.hear_proposal(&sealed, &opening), [0, 0]);
        assert_eq!(member.held, member.expected(&sealed, &opening));
    }
}

#[test]
fn an_empty_block_that_gets_its_nonces_late_is_the_one_that_had_them_from_the_start() {
    let mut log = Log::new(found(&[(1, 1); 4], Settings { epoch_blocks: 8, ..settings() }));
    for _ in 0..18 {
        let (pool, opening) = log.opening();
        let decide = |late| log.tip.decide(&pool, &Opening { late, ..opening }, &Default::default()).block;
        for is_urgent in [false, true] {
            let nonces = Some(Nonces { root: Hash([7; 32]), is_urgent });
            let given = Late { nonces, delay_ms: 700 };
            let (late, expected) = (decide(Late::default()).with_late(given), decide(given).state.id);
            assert_eq!(late.state.header().quiet == 0, is_urgent);
            assert_eq!([late.state.id, log.tip.apply(&pool, &late.step).unwrap().state.id], [expected; 2]);
        }
        log.idle(1);
    }
}

#[test]
fn a_proposal_that_departs_from_its_forecast_in_any_way_is_decided_afresh() {
    for departure in ["time", "lot", "payload"] {
        let mut member = Member::start();
        let (opening, parent) = (member.log.opening().1, member.log.block(1).clone());
        let mut sealed = member.seal(
            "dock/2=b",
            &match departure {
                "time" => Opening { time: opening.time + ms(1), ..opening },
                "lot" => Opening { lot: parent.state.header().lot, ..opening },
                _ => opening,
            },
        );
        member.hear_delta(member.crewmate, &parent);
        assert_eq!(member.hear_payload(&sealed), [0, 1]);
        if departure == "payload" {
            sealed = member.seal("dock/3=c", &opening);
        }
        assert_eq!(member.hear_proposal(&sealed, &opening)[1] + member.hear_payload(&sealed)[1], 1);
        assert_eq!(member.held, member.expected(&sealed, &opening), "{departure}");
    }
}

#[test]
fn a_false_vrf_output_makes_no_block_though_it_was_forecast() {
    let mut member = Member::start();
    let parent = member.log.block(1).clone();
    let opening = Opening { lot: parent.state.header().lot, ..member.log.opening().1 };
    let sealed = member.seal("dock/2=b", &opening);
    member.hear_delta(member.crewmate, &parent);
    member.hear_payload(&sealed);
    member.hear_proposal(&sealed, &opening);
    assert_eq!(member.held, [parent.state.id]);
}

#[test]
fn only_a_crewmate_can_have_a_delta_applied_early_only_once_and_a_false_one_is_never_held() {
    let mut member = Member::start();
    let (opening, parent) = (member.log.opening().1, member.log.block(1).clone());
    let (sealed, rival) = (member.seal("dock/2=b", &opening), Log::new(member.log.genesis.clone()));
    let [one, other] =
        ["dock/2=x", "dock/2=y"].map(|it| rival.decide(&[rival.batch(&[rival.sign(1, it)])]).block);
    assert_eq!(member.hear_delta(member.leader(), &one), [0, 0]);
    assert_eq!(member.hear_delta(member.crewmate, &one), [1, 0]);
    assert_eq!(member.hear_delta(member.crewmate, &other), [0, 0]);
    assert_eq!(member.hear_payload(&sealed), [0, 1]);
    assert_eq!(member.hear_proposal(&sealed, &opening), [0, 0]);
    assert_eq!(member.hear_delta(member.leader(), &parent), [1, 1]);
    assert_eq!(member.held, member.expected(&sealed, &opening));
}

#[test]
fn a_leader_proposes_on_its_parents_true_header_from_a_collector_without_that_blocks_state() {
    let mut member = Member::start_as(Some(Round(2)));
    let (parent, first) = (member.log.tip.clone(), member.pool.committee(Round(1)));
    let collectors = first.collectors(3);
    let other =
        *first.holders().iter().find(|id| !collectors.contains(id) && **id != member.leader()).unwrap();
    let mut misdated = parent.leaf.clone();
    misdated.header.time = proofs::Time(1);
    member.hear(collectors[0], SeatMessage::Decided(Box::new(misdated)));
    member.hear(other, SeatMessage::Decided(Box::new(parent.leaf.clone())));

    let statement = Statement { epoch: Epoch(1), round: Round(1), vote_kind: VoteKind::Notarize(parent.id) };
    let notarized = SeatMessage::Certificates(List::first_of([votes(&member.pool, statement, 0..200)]));
    for age in [0, 1300] {
        member.age = ms(age);
        member.hear(other, notarized.clone());
    }
    assert!(member.proposed.is_empty());
    member.hear(collectors[1], SeatMessage::Decided(Box::new(parent.leaf.clone())));
    let proposal = &member.proposed[0];
    assert_eq!((proposal.round, proposal.parent.1, member.held.len()), (Round(2), parent.id, 0));
    assert!(proposal.content.as_ref().unwrap().time >= parent.header().time + ms(200));
}

impl Member {
    fn portion(&self, portion: Portion, bytes: Vec<u8>) -> ShreddedPayload {
        let leader = secret(&self.pool.member(self.leader()).name);
        ShreddedPayload::of_portion((&self.pool.committee(Round(2)), portion), &leader, bytes, None)
    }

    /// An instalment with a write of each of `keys`, whose values are so many bytes.
    fn instalment(&self, number: u8, keys: std::ops::Range<usize>, bytes: usize) -> ShreddedPayload {
        let write = |key| self.log.sign(0, &format!("dock/{key}={}", "x".repeat(bytes)));
        let bytes = self.log.payload(&[self.log.batch(&Vec::from_iter(keys.map(write)))]);
        self.portion(Portion::Instalment(number), bytes)
    }

    fn last_after(&self, earlier: &[&ShreddedPayload]) -> ShreddedPayload {
        let rest = self.log.payload(&[self.log.batch(&[self.log.sign(0, "dock/last=1")])]);
        self.portion(Portion::Last, last_portion(earlier.iter().map(|each| each.id()).collect(), rest))
    }

    /// Returns how many portions that made it check.
    fn hear_portion(&mut self, sealed: &ShreddedPayload) -> usize {
        let before = self.checked;
        (0..sealed.count()).for_each(|index| _ = self.hear(self.leader(), sealed.message(index, false)));
        self.checked - before
    }

    /// It has round 1's block, and a proposal that names `last`.
    fn hear_proposal_of(&mut self, last: &ShreddedPayload) {
        let (opening, parent) = (self.log.opening().1, self.log.block(1).clone());
        self.hear_delta(self.crewmate, &parent);
        self.hear_proposal(last, &opening);
    }

    /// The block of round 2 that has `earlier` and then what [`Self::last_after`] adds, which is the rest of `last`.
    fn joined(&self, earlier: &[&ShreddedPayload], last: &ShreddedPayload) -> Ran {
        let list = last_portion(earlier.iter().map(|each| each.id()).collect(), Vec::new());
        let all = earlier.iter().map(|each| each.bytes()).chain([last.bytes().slice(list.len()..)]);
        let check =
            |bytes| Payload::check(bytes, &self.pool.committee(Round(2)), Default::default()).unwrap();
        let payload = Payload::join(&Vec::from_iter(all.map(check).map(Arc::new))).unwrap();
        self.log.tip.decide(&self.pool, &self.log.opening().1, &payload)
    }
}

#[test]
fn instalments_make_one_block_in_whatever_order_they_come_and_its_body_replays() {
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let mut member = Member::start();
        let (first, second) = (member.instalment(0, 2..5, 1), member.instalment(1, 4..9, 2));
        let last = member.last_after(&[&first, &second]);
        order.into_iter().for_each(|nth| assert_eq!(member.hear_portion([&first, &second, &last][nth]), 1));
        member.hear_proposal_of(&last);
        let ran = member.joined(&[&first, &second], &last);
        assert_eq!(
            (member.held.last(), ran.block.state.header().transactions),
            (Some(&ran.block.state.id), 9)
        );

        let mut gathered = proofs::pieces::Gathered::new(ran.coded.coding());
        gathered.add(ran.coded.share((0..50).collect())).unwrap();
        let (body, parent) =
            (proofs::codec::decode(&gathered.rebuild().unwrap()).unwrap(), member.log.tip.clone());
        member.log.push(ran.block);
        assert_eq!(
            parent.replay(&member.pool, &member.log.certified(2), &body).unwrap().id,
            member.log.tip.id
        );
    }
}

#[test]
fn only_the_instalments_that_the_proposed_payload_names_count() {
    let mut member = Member::start();
    let [named, other, extra] =
        [(0, 2..4), (0, 4..6), (1, 6..8)].map(|(nth, keys)| member.instalment(nth, keys, 1));
    let last = member.last_after(&[&named]);
    assert_eq!([&other, &extra, &last].map(|each| member.hear_portion(each)), [1; 3]);
    member.hear_proposal_of(&last);
    assert_eq!(member.held, [member.log.tip.id]);
    assert_eq!([&extra, &other, &named].map(|each| member.hear_portion(each)), [0, 0, 1]);
    assert_eq!(member.held, [member.log.tip.id, member.joined(&[&named], &last).block.state.id]);
}

#[test]
fn a_leader_can_park_eight_small_instalments_at_a_seat_and_no_one_else_any() {
    let mut member = Member::start();
    let (stranger, committee) =
        (secret(&member.pool.member(member.crewmate).name), member.pool.committee(Round(2)));
    let (true_one, crewmate) = (member.instalment(0, 2..3, 1), member.crewmate);
    let forged = ShreddedPayload::of_portion(
        (&committee, Portion::Instalment(0)),
        &stranger,
        true_one.bytes().to_vec(),
        None,
    );
    member.hear(crewmate, forged.message(0, false));
    member.hear(crewmate, SeatMessage::Instalment { number: 1, shred: true_one.shred(0), relay: false });
    assert_eq!(member.checked, 0);
    let all = Vec::from_iter((0..20).chain(0..20).map(|number| member.instalment(number, 2..3, 1)));
    assert_eq!(all.iter().map(|each| member.hear_portion(each)).sum::<usize>(), 8);

    let mut member = Member::start();
    let long = member.portion(Portion::Instalment(0), vec![1; 2 * INSTALMENT_WEIGHT + 1]);
    let next = member.instalment(1, 2..3, 1);
    assert_eq!([&long, &next].map(|each| member.hear_portion(each)), [0, 0]);
}

#[test]
fn an_instalment_that_is_too_heavy_or_forged_or_joined_spoils_its_payload() {
    let heavy = |member: &Member| member.instalment(0, 2..80, 16_000);
    let forged = |member: &Member| {
        let (federation, good) = (member.log.genesis.id(), member.log.sign(0, "dock/a=1"));
        let forge = |nth| {
            let offer = member.log.draft(0, &format!("dock/{nth}=2")).offer;
            let forged = Transaction::new(federation, good.signer(), &offer, good.signature()).unwrap();
            Admissible::check(federation, forged).unwrap()
        };
        member.portion(Portion::Instalment(0), Payload::encode(federation, &[2, 3, 4].map(forge), Vec::new()))
    };
    let nested = |member: &Member| {
        let batch = |key| member.instalment(0, key..key + 1, 1).bytes().slice(1..);
        let joined = DecodedBatch::join([batch(2), batch(3)]).unwrap();
        assert_eq!(DecodedBatch::decode_of_block(joined.clone()).unwrap().transactions().len(), 2);
        member.portion(Portion::Instalment(0), [&[0], &joined[..]].concat())
    };
    let spoils: [fn(&Member) -> ShreddedPayload; 3] = [heavy, forged, nested];
    for spoil in spoils {
        let mut member = Member::start();
        let spoiled = spoil(&member);
        let last = member.last_after(&[&spoiled]);
        assert_eq!([&spoiled, &last].map(|each| member.hear_portion(each)), [1, 1]);
        member.hear_proposal_of(&last);
        assert_eq!(member.held, [member.log.tip.id]);
    }
}

#[test]
fn portions_that_are_each_within_the_limits_make_no_payload_that_is_over_a_blocks() {
    let member = Member::start();
    let bytes = member.instalment(0, 0..62, 16_000).bytes();
    let part = Arc::new(Payload::check(bytes, &member.pool.committee(Round(2)), Default::default()).unwrap());
    assert_eq!([8, 9].map(|count| Payload::join(&vec![part.clone(); count]).is_some()), [true, false]);
}
