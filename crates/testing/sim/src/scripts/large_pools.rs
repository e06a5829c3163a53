//! A pool of over 64 members, in which most keepers rest and most members defer certificates.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::{Either, select};
use proofs::certificate::VoteKind;
use proofs::codec::List;
use proofs::{PeerKey, Shard};
use protocol::liar::Habits;
use protocol::wire::keeper::{self, At, FRONT_KEEPERS};
use protocol::wire::{Answer, AskId, Query};
use tokio::task::JoinSet;

use super::*;
use crate::plan::text;
use crate::{Scheme, Work};

const LARGE_BROKERS: usize = 6;
/// By this height, the subscriptions that peers take out when they start have lapsed.
const RESTED: u64 = 150;

/// Six brokers hold 120 seats, and 160 share the rest. About 120 of those are in each pool, and 80 of them on duty.
fn large(epoch_blocks: u64) -> Plan {
    let mut plan = calm(LARGE_BROKERS + 160);
    plan.stakes[..LARGE_BROKERS].fill(40_000);
    (plan.settings.crew, plan.settings.shards) = (2, Shards::new(8).unwrap());
    (plan.settings.epoch_blocks, plan.settings.fold_period) = (epoch_blocks, 32);
    plan
}

fn slot(number: u64) -> Key {
    text(format!("dock/{}/1", number % 40))
}

/// Follows `script` while a broker writes ten keys a second.
async fn under_load(sim: &Sim, script: impl Future<Output = ()>) {
    let (office, mut writes) = (Rc::new(Office::open(sim, 0, Rc::default(), PATIENCE)), JoinSet::new());
    let load = async {
        for number in 0.. {
            let office = office.clone();
            writes.spawn_local(async move {
                office.broker.request().put(&[(slot(number), Some(office.fresh_value()))]).await.unwrap();
            });
            sleep(Duration::from_millis(100)).await;
        }
    };
    assert!(matches!(select(Box::pin(script), Box::pin(load)).await, Either::Left(_)));
}

/// What a tap has seen.
#[derive(Default)]
struct Seen {
    /// Who was fed a block, and how many queries turned to fellows or to a block's pieces.
    fed: BTreeSet<PeerKey>,
    fallbacks: usize,
    answers: BTreeMap<AskId, Message>,
}

fn watch(sim: &Sim, drops: impl Fn(MachineId, &Message) -> bool + 'static) -> Rc<RefCell<Seen>> {
    let all = Rc::new(RefCell::new(Seen::default()));
    let seen = all.clone();
    let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
        let seen = &mut *seen.borrow_mut();
        match message {
            _ if drops(from, message) => return Some(Vec::new()),
            Message::Feed { .. } => seen.fed.extend(to),
            Message::Ask { query: Query::Share(_) | Query::Keeper(keeper::Query::Runs { .. }), .. } => {
                seen.fallbacks += 1
            }
            Message::Answer { id, .. } if (1 << 50..1 << 51).contains(&id.0) => {
                seen.answers.insert(*id, message.clone());
                return Some(Vec::new());
            }
            _ => {}
        }
        None
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
    all
}

/// Each shard's keepers, in the order in which clients ask them.
fn keepers(sim: &Sim) -> Vec<(Shard, Vec<PeerKey>)> {
    let registry = sim.with(|world| world.hosts[0].status().unwrap().0.registry.unwrap());
    let of = |shard| (shard, registry.keepers(shard).map(|keeper| keeper.key).collect());
    sim.plan.settings.shards.all().map(of).collect()
}

/// Asks each of these keepers for a key of its shard, and expects every one to prove an answer within `limit_ms`.
async fn expect_proofs(sim: &Sim, seen: &RefCell<Seen>, asked: &[(Shard, PeerKey)], at: At, limit_ms: u64) {
    let keys_of = |shard| {
        List::first_of((0..40).map(slot).find(|key| sim.plan.settings.shards.of(&key.folder_hash()) == shard))
    };
    let numbered = || (1 << 50..).map(AskId).zip(asked);
    sim.with(|World { hosts, outside, .. }| {
        for (id, (shard, to)) in numbered() {
            let read = keeper::Query::Read { keys: keys_of(*shard), at, known: Default::default() };
            let ask = Message::Ask { id, known: Height(0), query: Query::Keeper(read) };
            outside.send((0, hosts[0].key), &[*to], &ask);
        }
    });
    sleep(Duration::from_millis(limit_ms)).await;
    let (At::AtLeast(height) | At::Exactly(height) | At::Preferably(height)) = at;
    let mut answers = std::mem::take(&mut seen.borrow_mut().answers);
    let client = Office::open(sim, 1, Rc::default(), PATIENCE).client;
    for (id, (shard, keeper)) in numbered() {
        match answers.remove(&id) {
            Some(Message::Answer { answer: Answer::Keeper(keeper::Answer::Read(proof)), .. }) => {
                assert!(proof.height() == height || proof.height() > height && matches!(at, At::AtLeast(_)));
                let header = client.header(proof.height()).await.unwrap();
                assert!(proof.check(header.table, &keys_of(*shard)).unwrap()[0].row().is_some());
            }
            other => panic!("{keeper:?} answered {other:?} for shard {shard} at {at:?}"),
        }
    }
}

fn at_places(sim: &Sim, places: std::ops::Range<usize>) -> Vec<(Shard, PeerKey)> {
    let some = |(shard, all): (_, Vec<_>)| {
        all.into_iter().take(places.end).skip(places.start).map(move |keeper| (shard, keeper))
    };
    keepers(sim).into_iter().flat_map(some).collect()
}

#[test]
fn only_front_keepers_are_fed_and_every_keeper_has_every_run_across_an_epochs_edge() {
    play(large(250), async |sim| {
        let script = async {
            reach(sim, RESTED).await;
            let seen = watch(sim, |_, _| false);
            // Later on, the next pool's members are fed too.
            reach(sim, RESTED + 20).await;
            let front = at_places(sim, 0..FRONT_KEEPERS);
            assert!(seen.borrow().fed.iter().all(|fed| front.iter().any(|(_, keeper)| keeper == fed)));
            while sim.oracle().saved < Height(280) {
                sleep(Duration::from_millis(30)).await;
                let idle = sim.with(|world| world.hosts.iter().position(|host| !host.status().unwrap().1));
                assert_eq!(idle, None, "a resting keeper says that it does not serve");
            }
            assert_eq!(seen.borrow().fallbacks, 0);
            // That is the time for the certificate and then the feed to arrive.
            let newest = sim.oracle().saved;
            expect_proofs(sim, &seen, &front, At::Exactly(newest), 80).await;
            let newest = sim.oracle().saved;
            expect_proofs(sim, &seen, &at_places(sim, FRONT_KEEPERS..10), At::Exactly(newest), 400).await;
            let old = sim.oracle().saved.minus(25);
            expect_proofs(sim, &seen, &at_places(sim, 10..255), At::Exactly(old), 400).await;
        };
        under_load(sim, script).await
    });
}

#[test]
fn keepers_get_every_run_though_a_third_of_the_seats_feed_no_one() {
    play(large(1000), async |sim| {
        let seen = watch(sim, |from, message| {
            let is_feed = matches!(
                message,
                Message::Feed { .. }
                    | Message::Backlog { .. }
                    | Message::Answer { answer: Answer::Feed { .. }, .. }
            );
            is_feed && from % 3 == 1
        });
        let script = async {
            reach(sim, RESTED).await;
            let newest = sim.oracle().saved;
            let behind =
                |world: &mut World| world.hosts.iter().map(|it| it.status().unwrap().0.tip.height).min();
            assert!(newest.since(sim.with(behind).unwrap()) < 32);
            seconds(7).await;
            expect_proofs(sim, &seen, &at_places(sim, 0..255), At::AtLeast(newest), 1600).await;
        };
        under_load(sim, script).await
    });
}

/// The oracle fails the run if a peer's chain takes a block that is not saved.
#[test]
fn most_members_check_few_certificates_and_none_shows_or_acts_on_a_forged_one() {
    let mut plan = large(1000);
    plan.peers[1].is_faulty = true;
    play(plan, async |sim| {
        let forgery = fixtures::voting("a forger").sign(&proofs::Hash::ZERO);
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let shown = match message {
                Message::Seat(SeatMessage::Certificates(all)) => all.to_vec(),
                Message::Seat(SeatMessage::Proposal(proposal)) => proposal.certificates.to_vec(),
                Message::Feed { header, .. } => vec![header.votes],
                Message::Backlog { headers, .. } => Vec::from_iter(headers.last().map(|last| last.1)),
                Message::Answer { answer: Answer::Headers(all), .. } => {
                    all.iter().map(|it| it.votes).collect()
                }
                Message::Answer { advance: Some(advance), .. } | Message::Receipts { advance, .. } => {
                    vec![advance.header.votes]
                }
                _ => return None,
            };
            assert!(shown.iter().all(|votes| votes.signature != forgery), "peer {from} showed forged votes");
            let is_certificate = from == 1 && matches!(message, Message::Seat(SeatMessage::Certificates(_)));
            let is_certify =
                |it: &&proofs::certificate::Aggregate| matches!(it.statement.vote_kind, VoteKind::Certify(_));
            let mut forged = *shown
                .first()
                .filter(is_certify)
                .filter(|it| is_certificate && it.statement.round.0 > 155)?;
            forged.signature = forgery;
            Some(vec![(to.to_vec(), SeatMessage::Certificates(List::first_of([forged])).into())])
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let script = async {
            reach(sim, RESTED).await;
            let mut tips = BTreeMap::<MachineId, BTreeSet<Height>>::new();
            while sim.oracle().saved < Height(RESTED + 40) {
                sleep(Duration::from_millis(20)).await;
                sim.with(|world| {
                    for host in &world.hosts {
                        let (status, _) = host.status().unwrap();
                        assert!(status.tip.is_sealed() && status.tip.sealed().votes.signature != forgery);
                        if status.pool.find(&host.key).is_some_and(|member| !status.pool.is_batcher(member)) {
                            tips.entry(host.place).or_default().insert(status.tip.height);
                        }
                    }
                });
            }
            // Leaders, front keepers and members with a fold in hand check more often than the rest.
            let checks = tips.values().map(BTreeSet::len).sum::<usize>() / tips.len();
            println!("{checks} checks in 40 blocks");
            assert!(tips.len() > 40 && checks <= 24, "{checks} checks in 40 blocks");
            let query = Query::Headers { from: Height(RESTED) };
            let ask = Message::Ask { id: AskId(1 << 50), known: Height(0), query };
            sim.with(|World { hosts, outside, .. }| {
                outside.send((0, hosts[0].key), &Vec::from_iter(hosts.iter().map(|host| host.key)), &ask)
            });
            seconds(1).await;
            // An auditor finds true votes for every block, whichever members it asks first.
            let auditor = Office::open(sim, 2, Rc::default(), PATIENCE).client;
            let pool = sim.with(|world| world.outside.genesis.pool().clone());
            for height in Height(RESTED).through(Height(RESTED + 40)) {
                auditor.block(height).await.unwrap().0.sealed().clone().verify(&pool).unwrap();
            }
        };
        under_load(sim, script).await
    });
}

/// Seeds draw large pools too, but with epochs so short that no one rests for long.
#[test]
fn a_large_pool_with_long_epochs_keeps_its_promises_amid_liars_and_faults() {
    let mut plan = Plan { faults: crate::Fault::ALL.into(), blocks: 150, rest_ms: 100, ..large(100) };
    plan.work.retain(|work| *work != Work::Overload);
    for peer in plan.peers.iter_mut().skip(LARGE_BROKERS - 1).step_by(8) {
        (peer.is_faulty, peer.habits, peer.schemes) =
            (true, Some(Habits::default()), vec![Scheme::StarveKeepers]);
    }
    proofs::memo::during(|| crate::run(plan)).unwrap();
}

#[test]
fn an_epoch_opens_with_the_same_leaders_seated_or_not_and_with_its_first_payload_already_begun() {
    let mut plan = Plan { latency_ms: 40, ..large(60) };
    // Half of the small brokers are then left out of each pool.
    plan.settings.crew = 1;
    play(plan, async |sim| {
        let script = async {
            reach(sim, 50).await;
            let events = Rc::new(RefCell::new(Vec::new()));
            let noted = events.clone();
            let closes = |kind| matches!(kind, VoteKind::Certify(block) if block.height == Height(60));
            watch(sim, move |_, message| {
                noted.borrow_mut().extend(match message {
                    Message::Seat(SeatMessage::Certificates(all)) => {
                        all.iter().any(|each| closes(each.statement.vote_kind)).then_some("closed")
                    }
                    Message::Seat(sent @ SeatMessage::Part(_)) => {
                        (sent.epoch() == Some(proofs::Epoch(2))).then_some("begun")
                    }
                    Message::Seat(SeatMessage::StepTimes(round, _)) if round.0 < 50 => Some("leader told"),
                    _ => None,
                });
                false
            });
            let skipped = sim.oracle().skipped_rounds();
            reach(sim, 75).await;
            assert_eq!((events.borrow()[0], sim.oracle().skipped_rounds()), ("begun", skipped));
            // The draw decides which epoch is the first to have a leader in no crew.
            loop {
                let pool = sim.with(|world| world.hosts[0].status().unwrap().0.pool);
                let stakes =
                    Vec::from_iter(pool.roster().incumbents.leaders.iter().map(|id| pool.stake(*id)));
                assert!(stakes.len() >= 8 && pool.epoch().0 <= 5, "{stakes:?} in epoch {}", pool.epoch());
                if stakes.contains(&0) {
                    break;
                }
                reach(sim, 60 * u64::from(pool.epoch().0) + 15).await;
            }
            assert_eq!(sim.oracle().skipped_rounds(), skipped);
            assert!(events.borrow().contains(&"leader told"));
        };
        under_load(sim, script).await;
    });
}

/// At a light load a payload is due at about the time of its parent's certificate, so either can come first. Here the closing
/// block can have none, and the payload must not wait for that.
#[test]
fn an_epochs_first_payload_is_spread_on_the_beat_and_before_the_last_epoch_has_closed() {
    play(Plan { latency_ms: 40, ..large(60) }, async |sim| {
        let script = async {
            reach(sim, 50).await;
            let events = Rc::new(RefCell::new(BTreeMap::new()));
            let noted = events.clone();
            let closes = |kind| matches!(kind, VoteKind::Certify(block) if block.height == Height(60));
            watch(sim, move |_, message| {
                let Message::Seat(sent) = message else { return false };
                let event = match sent {
                    SeatMessage::Vote { vote, .. } if closes(vote.statement.vote_kind) => "notarized",
                    SeatMessage::Certificates(all) if all.iter().any(|it| closes(it.statement.vote_kind)) => {
                        "closed"
                    }
                    SeatMessage::Shred { .. } if sent.epoch() == Some(proofs::Epoch(2)) => "spread",
                    _ => return false,
                };
                noted.borrow_mut().entry(event).or_insert_with(tokio::time::Instant::now);
                event == "notarized"
            });
            assert!(
                within(sim, 10, |_| events.borrow().contains_key("spread")).await,
                "it waits for the certificate"
            );
            let events = events.borrow();
            let is_on_the_beat = events["spread"] < events["notarized"] + protocol::consensus::BLOCK_GAP;
            assert!(is_on_the_beat && !events.contains_key("closed"), "{events:?}");
        };
        under_load(sim, script).await;
    });
}

#[test]
fn no_member_defers_a_block_that_revokes_a_key() {
    play(large(1000), async |sim| {
        let script = async {
            reach(sim, 100).await;
            let pool = sim.with(|world| world.outside.genesis.pool().clone());
            let is_outside =
                |peer: &MachineId| sim.with(|world| pool.find(&world.hosts[*peer].key).is_none());
            let (outsiders, members): (Vec<_>, Vec<_>) = (0..164).rev().partition(is_outside);
            for (client, peer) in (1..4).cycle().zip([&outsiders[..3], &members[..4]].concat()) {
                let root = sim.connect(client, PATIENCE).broker(sim.plan.root(peer));
                let revoke = proofs::registry::BrokerOp::Revoke(proofs::PeerId(peer as u32));
                root.order(proofs::BrokerId(peer as u32), revoke).await.unwrap();
                sleep(Duration::from_millis(100)).await;
                sim.with(|world| {
                    let mut registries = world.hosts.iter().filter_map(|host| host.status()?.0.registry);
                    assert!(registries.all(|registry| registry.find(&world.hosts[peer].key).is_none()));
                });
            }
        };
        under_load(sim, script).await
    });
}

/// Members keep runs for 32 blocks, and a peer that is further behind may serve a revoked key for too long.
fn assert_none_far_behind(sim: &Sim) {
    let oldest = sim.with(|world| world.hosts.iter().map(|it| it.status().unwrap().0.tip.height).min());
    let behind = sim.oracle().saved.since(oldest.unwrap());
    assert!(behind < 32, "a peer is {behind} blocks behind");
}

#[test]
fn a_member_that_trickles_true_headers_unasked_holds_no_peer_back() {
    play(large(1000), async |sim| {
        let script = async {
            reach(sim, RESTED).await;
            let client = Office::open(sim, 1, Rc::default(), PATIENCE).client;
            for _ in 0..15 {
                let tip_of = |host: &crate::host::Host| (host.key, host.status().unwrap().0.tip.height);
                let tips = sim.with(|world| Vec::from_iter(world.hosts.iter().map(tip_of)));
                let (liar, newest) = tips[1];
                for (victim, tip) in tips.into_iter().filter(|(_, tip)| *tip < newest) {
                    let header = Box::new(client.header(tip.next()).await.unwrap().sealed().clone());
                    let feed = Message::Feed { header, feed: Default::default(), changed: Height(0) };
                    sim.with(|world| world.outside.send((1, liar), &[victim], &feed));
                }
                seconds(1).await;
                assert_none_far_behind(sim);
            }
        };
        under_load(sim, script).await
    });
}

#[test]
fn members_that_send_backlogs_of_one_header_are_replaced() {
    play(large(1000), async |sim| {
        let tap = |from: MachineId, to: &[PeerKey], message: &Message| {
            let Message::Backlog { headers, changed, .. } = message else { return None };
            let headers = List::first_of(headers.first().cloned());
            let short = Message::Backlog { headers, feed: Default::default(), changed: *changed };
            (from % 3 == 1).then(|| vec![(to.to_vec(), short)])
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let script = async {
            reach(sim, RESTED + 50).await;
            for _ in 0..15 {
                seconds(1).await;
                assert_none_far_behind(sim);
            }
        };
        under_load(sim, script).await
    });
}

#[test]
fn a_member_does_not_take_its_own_deferring_for_a_stall_and_pace_its_clients() {
    play(large(1000), async |sim| {
        let script = async {
            reach(sim, RESTED).await;
            let pool = sim.with(|world| world.outside.genesis.pool().clone());
            let hosts =
                sim.with(|world| Vec::from_iter(world.hosts.iter().map(|host| (host.place, host.key))));
            let client = *hosts.iter().find(|(_, key)| pool.find(key).is_none()).unwrap();
            let proxies = pool.members().filter(|(id, _)| !pool.is_batcher(*id));
            let proxies = Vec::from_iter(proxies.map(|(id, _)| pool.key(id)));
            let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
                let is_limited = to == [client.1] && matches!(message, Message::Allowance(..));
                assert!(!is_limited, "peer {from} sent {message:?}");
                None
            };
            sim.with(|world| world.outside.tap = Some(Box::new(tap)));
            // The first query has a member check each certificate, and the second lets it defer them again.
            let of_the_past = Query::Consistency { old: Height(RESTED - 6), new: Height(RESTED - 5) };
            for query in [Query::Tip, of_the_past] {
                let ask = Message::Ask { id: AskId(1 << 50), known: Height(RESTED), query };
                for _ in 0..60 {
                    sim.with(|world| world.outside.send(client, &proxies, &ask));
                    sleep(Duration::from_millis(100)).await;
                }
            }
        };
        under_load(sim, script).await
    });
}

#[test]
fn an_epoch_whose_collector_forged_votes_is_archived_and_a_member_that_was_down_catches_up() {
    let mut plan = large(100);
    plan.peers[1].is_faulty = true;
    play(plan, async |sim| {
        let signature = fixtures::voting("a forger").sign(&proofs::Hash::ZERO);
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let Message::Seat(SeatMessage::Certificates(all)) = message else { return None };
            let votes = *all.first().filter(|it| matches!(it.statement.vote_kind, VoteKind::Certify(_)))?;
            let forged = List::first_of([proofs::certificate::Aggregate { signature, ..votes }]);
            (from == 1 && votes.statement.round.0 > 40)
                .then(|| vec![(to.to_vec(), SeatMessage::Certificates(forged).into())])
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let script = async {
            let pool = sim.with(|world| world.outside.genesis.pool().clone());
            let defers =
                |host: &crate::host::Host| pool.find(&host.key).is_some_and(|id| !pool.is_batcher(id));
            let member = sim.with(|world| world.hosts.iter().position(defers)).unwrap();
            reach(sim, 35).await;
            kill(sim, member);
            reach(sim, 90).await;
            start(sim, member);
            seconds(5).await;
            assert_none_far_behind(sim);
            let archived = |world: &mut World| world.hosts[0].status().unwrap().0.archive.health.archived;
            assert!(within(sim, 30, |world| archived(world) >= proofs::Epoch(1)).await);
        };
        under_load(sim, script).await
    });
}

#[test]
fn a_second_request_for_a_backlog_is_answered_however_soon_it_comes() {
    play(large(1000), async |sim| {
        reach(sim, 5).await;
        let (answers, [member, peer]) =
            (Rc::new(RefCell::new(0)), sim.with(|world| [0, 1].map(|at| world.hosts[at].key)));
        let counted = answers.clone();
        let tap = move |_: MachineId, to: &[PeerKey], message: &Message| {
            *counted.borrow_mut() += u32::from(to == [peer] && matches!(message, Message::Backlog { .. }));
            None
        };
        let request = Message::WantFeed(keeper::FeedRequest::Backlog { after: Height(1) });
        sim.with(|world| {
            world.outside.tap = Some(Box::new(tap));
            world.outside.send((1, peer), &[member, member], &request);
        });
        seconds(1).await;
        assert_eq!(*answers.borrow(), 2);
    });
}

#[test]
fn folds_keep_up_with_few_spare_witnesses_though_some_seats_never_sign() {
    play(large(1000), async |sim| {
        let all = Rc::new(RefCell::new(BTreeMap::<_, BTreeSet<PeerKey>>::new()));
        let shown = all.clone();
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| match message {
            Message::Seat(SeatMessage::Witness { round, fold, .. }) => {
                shown.borrow_mut().entry((fold.shard, fold.span().1, *round)).or_default().extend(to);
                None
            }
            Message::Seat(SeatMessage::Attestation { .. }) if from.is_multiple_of(6) && from > 0 => {
                Some(Vec::new())
            }
            _ => None,
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        under_load(sim, reach(sim, 200)).await;
        let pool = sim.with(|world| world.outside.genesis.pool().clone());
        let seats = Vec::from_iter(all.borrow().iter().map(|((.., round), keys)| {
            pool.committee(*round).holders().iter().filter(|each| keys.contains(&pool.key(**each))).count()
        }));
        let folds = BTreeSet::from_iter(all.borrow().keys().map(|(shard, cut, _)| (*shard, *cut))).len();
        assert!(
            folds >= 8 && seats.iter().sum::<usize>() < 80 * folds,
            "{folds} folds went to {seats:?} seats"
        );
    });
}

/// The draw is at block 125, and a new member has the registry from block 206 at the earliest. Archiving begins at 265.
#[test]
fn keepers_link_to_the_next_pool_evenly_from_the_draw_on_and_not_at_the_edge() {
    let mut plan = large(250);
    (plan.settings.shards, plan.settings.keepers_per_shard) = (Shards::new(32).unwrap(), 8);
    play(plan, async |sim| {
        sim.with(|world| world.outside.links = Some(BTreeMap::new()));
        let office = &Office::open(sim, 0, Rc::default(), PATIENCE);
        let write = async |writer: u64| {
            while sim.oracle().saved < Height(262) {
                let value = String::from_iter((0..16_000).map(|_| sim.within('!'..='~')));
                let rows = [(slot(sim.now_ms() + writer), Some(text(value)))];
                office.broker.request().put(&rows).await.unwrap();
            }
        };
        futures::future::join_all((0..3).map(write)).await;
        let front = BTreeSet::from_iter(at_places(sim, 0..FRONT_KEEPERS).into_iter().map(|(_, key)| key));
        let pool = sim.with(|world| world.hosts[0].status().unwrap().0.pool);
        let is_for_reads = |keeper, member| {
            front.contains(keeper) && pool.find(keeper).is_none() && pool.find(member).is_some()
        };
        // New links in each ten blocks from the draw on: those of keepers outside the new pool to its members, and all.
        let (mut keepers, mut all) = ([0; 14], [0; 14]);
        let links = sim.with(|world| world.outside.links.take().unwrap());
        for ([one, other], height) in links.iter().filter(|(_, height)| (120..260).contains(&height.0)) {
            let step = (height.0 as usize - 120) / 10;
            keepers[step] += usize::from(is_for_reads(one, other) || is_for_reads(other, one));
            all[step] += 1;
        }
        let outside = front.iter().filter(|keeper| pool.find(keeper).is_none()).count();
        let load = sim.with(|world| world.hosts[0].status().unwrap().0.tip.load);
        println!(
            "{outside} keepers, {} members, load {load}: {keepers:?}, all {all:?}",
            pool.members().len()
        );
        let total: usize = keepers.iter().sum();
        assert!(total > 500 && keepers.iter().all(|each| *each < total / 4), "{keepers:?}");
        assert!(keepers[12..].iter().sum::<usize>() < total / 100, "{keepers:?}");
    });
}
