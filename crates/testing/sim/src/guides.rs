//! Those who show a client or a peer the way when it is behind, and lie: with forged checkpoints, or by leading it on.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::{Booked, Booking, Client, Error};
use proofs::bls::{BlsSignature, VotingSecret};
use proofs::certificate::{Aggregate, Statement, VoteKind};
use proofs::checkpoint::Route;
use proofs::codec::{List, decode, encode};
use proofs::log::{ConsistencyProof, Subtree};
use proofs::outcome::{Outcome, Outcomes, Verdict};
use proofs::pool::{MemberId, Pool, Roster};
use proofs::read::{ReadProof, View};
use proofs::registry::cosigned_digest;
use proofs::row::{Kept, Path};
use proofs::seats::SEATS;
use proofs::table::Table;
use proofs::tree::Tree;
use proofs::{
    CertifiedHeader, ClaimedHeader, Contact, Epoch, Genesis, Hash, Header, Height, Key, Leaf, PeerKey, Round,
    Shard, Shards, Time,
};
use protocol::wire::{Advance, Answer, AskId, Cannot, Message, Query, SeatMessage, keeper};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::brokers::Office;
use crate::event::Event;
use crate::host::Disks;
use crate::network::MachineId;
use crate::plan::{FOUNDED, text};
use crate::world::{Sim, World};
use crate::{Character, Plan, story};

const PATIENCE: Duration = Duration::from_secs(30);

/// Equal brokers with as many peers each, one shard, and no faults. Peer `p` is broker `p % brokers`'s.
fn calm(brokers: usize, peers: usize, liars: &[MachineId]) -> Plan {
    let mut plan = Plan::new(1);
    (plan.settings.epoch_blocks, plan.settings.keepers_per_shard, plan.settings.crew) = (1000, 20, 5);
    (plan.settings.shards, plan.settings.checkpoint_epochs) = (Shards::new(1).unwrap(), 2);
    let peer =
        |peer| Character { broker: peer % brokers, is_faulty: liars.contains(&peer), ..Character::default() };
    Plan {
        stakes: vec![1000; brokers],
        peers: (0..peers).map(peer).collect(),
        faults: Vec::new(),
        latency_ms: 20,
        slowness_ms: 5,
        ..plan
    }
}

fn play(plan: Plan, script: impl AsyncFnOnce(&Sim)) {
    let played = proofs::memo::during(|| crate::catch(|| story::stage(plan, script)));
    played.unwrap_or_else(|why| panic!("{why}"));
}

/// Waits up to `limit` seconds for `find` to find something.
async fn within<T>(sim: &Sim, limit: u64, find: impl Fn(&mut World) -> Option<T>) -> Option<T> {
    let deadline = sim.now_ms() + 1000 * limit;
    while sim.with(&find).is_none() && sim.now_ms() < deadline {
        sleep(Duration::from_millis(20)).await;
    }
    sim.with(&find)
}

async fn book(office: &Office, key: &str) -> Result<Booked, Error> {
    let booking = Booking::new(vec![vec![text(key)]], office.fresh_value());
    office.broker.request().book(&booking).await.map(|done| done.value)
}

async fn is_there(client: &Client, key: Key) -> Result<bool, Error> {
    client.get(&[key], Height(0)).await.map(|read| read.rows[0].value().is_some())
}

/// Has the `liars` answer for themselves whenever `answer` gives them something to say. It is shown who asks.
fn answer_as(
    sim: &Sim,
    liars: &[MachineId],
    mut answer: impl FnMut(MachineId, &Message) -> Option<Message> + 'static,
) {
    let liars = Vec::from_iter(liars.iter().map(|liar| (*liar, sim.plan.secrets(*liar).0.peer_key())));
    let (replies, sim) = (Rc::<RefCell<Vec<_>>>::default(), sim.clone());
    let waiting = replies.clone();
    let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
        let (asked, rest): (Vec<_>, Vec<_>) =
            to.iter().partition(|key| liars.iter().any(|liar| liar.1 == **key));
        let reply = asked.first().and_then(|_| answer(from, message))?;
        let asked = liars.iter().filter(|liar| asked.contains(&liar.1));
        waiting.borrow_mut().extend(asked.map(|liar| (*liar, from, reply.clone())));
        Some(vec![(rest, message.clone())])
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
    spawn_local(async move {
        loop {
            sleep(Duration::from_millis(10)).await;
            for (liar, asker, reply) in replies.take() {
                sim.with(|World { hosts, clients, outside, .. }| {
                    let key = hosts.get(asker).map_or_else(|| clients[&asker].0, |host| host.key);
                    outside.send(liar, &[key], &reply);
                });
            }
        }
    });
}

/// A log that goes on from a true header to the next checkpoint, where a pool of one liar takes over an empty store.
/// It is signed with nothing but the keys that the liars' own peers are started with.
struct Forgery {
    genesis: Arc<Genesis>,
    leaves: Vec<Leaf>,
    checkpoint: (Route, Leaf),
    pool: Arc<Pool>,
    voting: VotingSecret,
}

fn child(parent: &Leaf, genesis: &Genesis) -> Leaf {
    let height = parent.header.height.next();
    let header =
        Header { height, epoch: genesis.federation().settings.epoch_of(height), ..parent.header.clone() };
    Leaf { header, before: parent.after() }
}

impl Forgery {
    fn new(sim: &Sim, liars: &[MachineId], base: &Leaf) -> Self {
        let (genesis, (secret, voting)) =
            (sim.with(|world| world.outside.genesis.clone()), sim.plan.secrets(liars[0]));
        let (federation, real) = (genesis.federation(), genesis.pool());
        let height = federation
            .settings
            .checkpoint_by(base.header.height.plus(federation.settings.checkpoint_blocks()));
        let leaves = std::iter::successors(Some(base.clone()), |parent| Some(child(parent, &genesis)));
        let mut leaves = Vec::from_iter(leaves.take_while(|leaf| leaf.header.height <= height));
        let roster = Roster {
            epoch: federation.settings.epoch_of(height.next()),
            members: List::first_of([real.member(real.find(&secret.peer_key()).unwrap()).clone()]),
            crews: List::first_of([MemberId(0); SEATS]),
            ..real.roster().clone()
        };
        let last = leaves.last_mut().unwrap();
        last.header.next_pool = Some(roster.digest());
        let (last, id) = (last.clone(), last.id());

        let digest = cosigned_digest(federation.id, id, last.header.brokers);
        let cosign = |liar: &MachineId| {
            let witness = sim.with(|world| world.hosts[*liar].options.witness.clone())?;
            Some((1u8 << sim.plan.peers[*liar].broker, witness.sign(&digest)))
        };
        let (bits, signatures): (Vec<_>, Vec<_>) = liars.iter().filter_map(cosign).unzip();
        let signers = List::<u8, 8192>::first_of([bits.iter().sum()]);
        let signature = BlsSignature::aggregate(&signatures).unwrap_or(BlsSignature::NONE);
        // No broker's card has changed, before the one hop or in it.
        let hop = (0u16, id, last.header.brokers, signers, signature);
        let route = decode(&encode(&(0u16, 1u8, hop))).unwrap();

        let pool = Pool::verify(federation, roster, &CertifiedHeader::vouched(last.clone(), id).unwrap());
        let mut forgery = Self { genesis, leaves, checkpoint: (route, last), pool: pool.unwrap(), voting };
        forgery.grow(FOUNDED + Duration::from_millis(sim.now_ms()), Hash::ZERO, None);
        forgery
    }

    fn tip(&self) -> &Leaf {
        self.leaves.last().unwrap()
    }

    fn table(&self, height: Height) -> Table {
        let settings = self.genesis.federation().settings;
        Table::empty(settings.shards).advance(height, settings.cadence(), &[], &[])
    }

    fn grow(&mut self, time: Time, outcomes: Hash, nonces: Option<proofs::Nonces>) {
        let Leaf { header, before } = child(self.tip(), &self.genesis);
        let table = self.table(header.height).root();
        self.leaves.push(Leaf {
            header: Header { time, table, outcomes, nonces, next_pool: None, ..header },
            before,
        });
    }

    fn prove(&self, old: Height, new: Height) -> Option<ConsistencyProof> {
        let find = |subtree: Subtree| self.leaves.iter().find_map(|leaf| leaf.subtree(subtree));
        ConsistencyProof::prove(old.next().0, new.next().0, find)
    }

    fn advance(&self, known: Height) -> Box<Advance> {
        let (leaf, round) = (self.tip().clone(), Round(1));
        let statement =
            Statement { epoch: self.pool.epoch(), round, vote_kind: VoteKind::Certify(leaf.id()) };
        let vote = (MemberId(0), statement.sign(self.genesis.id(), &self.voting).signature);
        let votes = Aggregate::of(statement, &self.pool.committee(round), &[vote]).unwrap();
        let proof = self.prove(known, leaf.header.height);
        let header = ClaimedHeader { leaf, votes, descendant: None };
        Box::new(Advance { header, consistency: proof.map(|proof| (known, proof)) })
    }

    fn answer(&mut self, message: &Message) -> Option<Message> {
        let tip = self.tip().header.height;
        let (id, known, query) = match message {
            Message::Ask { id, known, query } => (*id, *known, query),
            Message::Submit { known, transactions } => {
                let id = transactions[0].transaction.id(self.genesis.id());
                let outcome = Outcome { id, index: 0, verdict: Verdict::Committed { choice: 0 } };
                let outcomes = Outcomes::new(vec![outcome]).tree();
                self.grow(self.tip().header.time, outcomes.root(), None);
                return Some(Message::Receipts {
                    advance: self.advance(*known),
                    outcomes: outcomes.prove(&[id]),
                });
            }
            _ => return None,
        };
        let answer = match query {
            Query::Next => Answer::Far,
            Query::Fresh { nonce, is_urgent } => {
                let nonces = proofs::Nonces { root: *nonce, is_urgent: *is_urgent };
                self.grow(self.tip().header.time, Hash::ZERO, Some(nonces));
                Answer::Fresh(Default::default())
            }
            Query::Checkpoint { .. } => Answer::Checkpoint {
                route: Some(Box::new(self.checkpoint.clone())),
                members: List::default(),
            },
            Query::Roster(epoch) if *epoch != self.pool.epoch() => Answer::Cannot(Cannot::NotHeld),
            Query::Roster(_) => Answer::Roster(Box::new(self.pool.roster().clone())),
            Query::Header(height) if *height > tip => Answer::Cannot(Cannot::Behind(tip)),
            // So its asker cannot walk, and must skip ahead.
            Query::Header(height) if *height <= self.checkpoint.1.header.height => {
                Answer::Cannot(Cannot::NotHeld)
            }
            Query::Header(_) | Query::Tip => Answer::Header,
            Query::Consistency { old, new } => Answer::Consistency(self.prove(*old, *new)?),
            Query::Keeper(keeper::Query::Read { keys, .. }) => {
                let (entry, rows) = (self.table(tip).prove(Shard(0))?, BTreeMap::<Path, Kept>::new());
                let view = View { entry: &entry, runs: &[], tree: &Tree::default(), rows: &rows };
                Answer::Keeper(keeper::Answer::Read(Box::new(ReadProof::prove(view, keys).ok()?)))
            }
            _ => return None,
        };
        let is_proved = matches!(answer, Answer::Header | Answer::Keeper(_) | Answer::Fresh(_));
        Some(Message::Answer { id, advance: is_proved.then(|| self.advance(known)), answer })
    }
}

/// One peer each of three brokers. The oracle holds them to 66 seats.
const THREE_PEERS: [MachineId; 3] = [0, 1, 2];

/// Plays `script` when the next checkpoint is under 10 s of blocks away, so that no clock can show it to be too early.
fn near_a_checkpoint(script: impl AsyncFnOnce(&Sim)) {
    let mut plan = calm(4, 16, &THREE_PEERS);
    plan.settings.epoch_blocks = 40;
    let near = Height(plan.settings.checkpoint_blocks() - 35);
    play(plan, async |sim| {
        within(sim, 600, |world| (world.outside.oracle.saved >= near).then_some(())).await.unwrap();
        script(sim).await
    });
}

/// The rival's client has its own header, from `idle` ago. It can reach all 13 honest peers.
fn a_landmark_books_no_slot_twice(idle: Duration) {
    near_a_checkpoint(async |sim| {
        let [first, rival] = [0, 1].map(|number| Office::open(sim, number, Rc::default(), PATIENCE));
        assert_eq!(book(&first, "dock/door-1/0800").await, Ok(Booked::Choice(0)));
        assert_eq!(book(&rival, "dock/door-1/0900").await, Ok(Booked::Choice(0)));
        assert_eq!(is_there(&rival.client, text("dock/door-1/0800")).await, Ok(true));
        sleep(idle).await;

        // Each query tells the liars how far its asker has got, and they have that header as well as it has.
        let (asker, mut forgery) = (sim.plan.peers.len() + rival.number, None::<Forgery>);
        let spare = Rc::new(RefCell::new(None));
        let forged = spare.clone();
        answer_as(sim, &THREE_PEERS, move |from, message| {
            forgery = forged.take().or(forgery.take());
            forgery.as_mut().filter(|_| from == asker)?.answer(message)
        });
        // The honest are slow for a moment, so the client comes to a liar whichever keeper it asks first.
        sim.with(|World { hosts, outside, .. }| {
            hosts
                .iter_mut()
                .filter(|host| !host.is_faulty)
                .for_each(|host| host.paused_until = outside.now + 5000)
        });
        let mut read = Ok(true);
        for _ in 0..20 {
            if read == Ok(true) {
                spare.replace(Some(Forgery::new(sim, &THREE_PEERS, rival.client.tip().leaf())));
                read = is_there(&rival.client, text("dock/door-1/0800")).await;
            }
        }
        let again = book(&rival, "dock/door-1/0800").await;
        let (seats, saved) =
            sim.with(|world| (world.outside.oracle.faulty_seats, world.outside.oracle.saved));
        assert_eq!(
            (read, again),
            (Ok(true), Ok(Booked::Taken)),
            "whether the booking is there, and a rival's try. The liars have at most {seats} seats, the log is at \
             {saved}, and the rival's client is at {}",
            rival.client.tip().height
        );
    });
}

#[test]
fn three_peers_of_sixteen_cannot_have_a_slot_booked_twice_by_signing_a_landmark() {
    a_landmark_books_no_slot_twice(Duration::ZERO);
}

#[test]
fn three_peers_of_sixteen_cannot_do_so_to_a_client_that_has_been_idle_either() {
    a_landmark_books_no_slot_twice(Duration::from_secs(200));
}

#[test]
fn three_peers_of_sixteen_cannot_lead_a_client_that_has_only_genesis_to_a_forged_log() {
    near_a_checkpoint(async |sim| {
        let office = Office::open(sim, 0, Rc::default(), PATIENCE);
        assert_eq!(book(&office, "dock/door-1/0800").await, Ok(Booked::Choice(0)));
        let (mut forgery, asker) =
            (Forgery::new(sim, &THREE_PEERS, office.client.tip().leaf()), sim.plan.peers.len() + 1);
        answer_as(sim, &THREE_PEERS, move |from, message| {
            (from == asker).then(|| forgery.answer(message))?
        });
        // Each has its own order of peers, so some begin with a liar.
        for _ in 0..20 {
            assert_eq!(is_there(&sim.connect(1, PATIENCE), text("dock/door-1/0800")).await, Ok(true));
        }
    });
}

const VICTIM: MachineId = 7;

/// Restarts the victim a few times, after `prepare`, while `liars` show it `forgery`. The oracle fails the run as
/// soon as it takes a header that was never certified.
async fn tempt(sim: &Sim, liars: &[MachineId], mut forgery: Forgery, prepare: impl Fn(&mut World)) {
    answer_as(sim, liars, move |from, message| {
        (from == VICTIM && matches!(message, Message::Ask { .. })).then(|| forgery.answer(message))?
    });
    for _ in 0..3 {
        sim.with(|world| {
            world.hosts[VICTIM].kill(&mut world.outside, false);
            prepare(world);
            let World { hosts, outside, .. } = world;
            hosts[VICTIM].release(outside, 0);
            outside.send((0, hosts[0].key), &[hosts[VICTIM].key], &boast());
        });
        sleep(Duration::from_secs(10)).await;
    }
}

/// Any message of a later epoch makes a peer ask its sender for headers.
fn boast() -> Message {
    SeatMessage::WantCertificates { epoch: Epoch(u32::MAX), from: Round(1) }.into()
}

fn a_peer_keeps_to_the_true_log(prepare: impl Fn(&mut World)) {
    near_a_checkpoint(async |sim| {
        let office = Office::open(sim, 0, Rc::default(), PATIENCE);
        assert_eq!(book(&office, "dock/door-1/0800").await, Ok(Booked::Choice(0)));
        tempt(sim, &THREE_PEERS, Forgery::new(sim, &THREE_PEERS, office.client.tip().leaf()), prepare).await;
        assert_eq!(is_there(&office.client, text("dock/door-1/0800")).await, Ok(true));
        expect_to_catch_up(sim, VICTIM, 30).await;
    });
}

async fn expect_to_catch_up(sim: &Sim, peer: MachineId, seconds: u64) {
    let (saved, tip) =
        (sim.oracle().saved, |world: &mut World| Some(world.hosts[peer].status()?.0.tip.height));
    let reached = within(sim, seconds, |world| tip(world).filter(|tip| *tip >= saved)).await;
    assert!(reached.is_some(), "the log was at {saved}, and peer {peer} is still at {:?}", sim.with(tip));
}

#[test]
fn three_peers_of_sixteen_cannot_lead_a_peer_that_restarts_to_a_forged_log() {
    a_peer_keeps_to_the_true_log(|_| {});
}

#[test]
fn three_peers_of_sixteen_cannot_lead_an_empty_disk_to_a_forged_log_though_one_is_its_only_contact() {
    a_peer_keeps_to_the_true_log(|World { hosts, outside, .. }| {
        hosts[VICTIM].disks = Disks::default();
        outside.oracle.damage(VICTIM, false);
        hosts[VICTIM].options.contacts = vec![Contact { key: hosts[0].key, address: text("p0:1") }];
    });
}

fn an_empty_disk_keeps_to_the_true_log_while_the_honest_are_slow(contacts: [MachineId; 3]) {
    a_peer_keeps_to_the_true_log(|World { hosts, outside, .. }| {
        hosts[VICTIM].disks = Disks::default();
        outside.oracle.damage(VICTIM, false);
        let contact = |peer: MachineId| Contact { key: hosts[peer].key, address: text(format!("p{peer}:1")) };
        hosts[VICTIM].options.contacts = contacts.map(contact).into();
        let honest = hosts.iter_mut().filter(|host| !host.is_faulty && host.peer != VICTIM);
        honest.for_each(|host| host.paused_until = outside.now + 5000);
    });
}

#[test]
fn one_contact_of_three_cannot_lead_an_empty_disk_to_a_forged_log_while_the_honest_are_slow() {
    an_empty_disk_keeps_to_the_true_log_while_the_honest_are_slow([0, 4, 5]);
}

#[test]
fn all_of_its_contacts_cannot_lead_an_empty_disk_to_a_forged_log_while_the_honest_are_slow() {
    an_empty_disk_keeps_to_the_true_log_while_the_honest_are_slow(THREE_PEERS);
}

/// That is more lying than any promise allows for, and the peer must still not go back on what it has seen saved.
#[test]
fn a_peer_does_not_leap_to_a_log_that_leaves_out_its_own_blocks_though_every_other_vouches_for_it() {
    near_a_checkpoint(async |sim| {
        let early = sim.connect(0, PATIENCE).header(Height(5)).await.unwrap();
        let others = Vec::from_iter((0..sim.plan.peers.len()).filter(|peer| *peer != VICTIM));
        // Nothing else reaches it, so it does not keep up by its seat.
        for peer in &others {
            sim.with(|World { hosts, outside, .. }| hosts[*peer].kill(outside, false));
        }
        tempt(sim, &others, Forgery::new(sim, &THREE_PEERS, early.leaf()), |_| {}).await;
    });
}

/// `guide` keeps telling peer 0 that it is far behind, and has only ever reached the block before the one asked for.
fn lead_on(sim: &Sim, guide: (MachineId, PeerKey)) {
    let asked = Rc::<RefCell<Vec<(AskId, Query)>>>::default();
    let heard = asked.clone();
    let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
        let Message::Ask { id, query, .. } = message else { return None };
        (from == 0 && to == [guide.1]).then(|| heard.borrow_mut().push((*id, query.clone())))?;
        Some(Vec::new())
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
    let sim = sim.clone();
    spawn_local(async move {
        let answer = |id, answer| Message::Answer { id, advance: None, answer };
        loop {
            let replies = asked.take().into_iter().filter_map(|(id, query)| match query {
                Query::Next => None,
                Query::Header(height) => Some(answer(id, Answer::Cannot(Cannot::Behind(height.previous())))),
                _ => Some(answer(id, Answer::Cannot(Cannot::NotHeld))),
            });
            for message in replies.chain([boast(), answer(AskId(2), Answer::Far)]).map(Rc::new) {
                sim.with(|World { hosts, outside, .. }| {
                    outside.after(
                        1,
                        0,
                        Event::Arrives { from: guide, key: hosts[0].key, message, since_ms: None },
                    )
                });
            }
            sleep(Duration::from_millis(800)).await;
        }
    });
}

/// The guide is the first to speak to a peer that has just started.
fn a_sleeper_catches_up(guide: impl FnOnce(&mut World) -> (MachineId, PeerKey)) {
    play(calm(4, 4, &[]), async |sim| {
        let reach = async |height| {
            within(sim, 600, |world| (world.outside.oracle.saved >= Height(height)).then_some(()))
                .await
                .unwrap()
        };
        reach(5).await;
        sim.with(|World { hosts, outside, .. }| hosts[0].kill(outside, false));
        reach(150).await;
        sim.with(|World { hosts, outside, .. }| hosts[0].release(outside, 0));
        lead_on(sim, sim.with(guide));
        expect_to_catch_up(sim, 0, 60).await;

        sleep(Duration::from_secs(10)).await;
        sim.with(|World { hosts, outside, .. }| hosts[3].kill(outside, false));
        let needing_it = sim.oracle().saved.plus(5);
        let has_moved =
            within(sim, 60, |world| (world.outside.oracle.saved > needing_it).then_some(())).await;
        assert!(has_moved.is_some(), "the log has stopped");
    });
}

#[test]
fn a_stranger_cannot_keep_a_peer_that_has_slept_from_catching_up() {
    a_sleeper_catches_up(|world| (world.hosts.len(), PeerKey([7; 32])));
}

#[test]
fn a_member_cannot_keep_a_peer_that_has_slept_from_catching_up() {
    a_sleeper_catches_up(|world| (3, world.hosts[3].key));
}
