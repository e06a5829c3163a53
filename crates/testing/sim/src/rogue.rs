//! One rogue broker, whose peers run the honest code and also send well-formed parts, shreds and witnesses that do nothing.
//! It uses only its own keys, its own node's status and the certified log.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::{Booked, Booking};
use futures::future::{Either, select};
use proofs::codec::{List, decode, encode};
use proofs::compressed_fold::CompressedFold;
use proofs::fold::Fold;
use proofs::registry::Action;
use proofs::run::Link;
use proofs::seats::{QUORUM, SEATS, Seats};
use proofs::transaction::{self, BLOCK_TRANSACTIONS_MAX, Basis, NAMES_MAX, Offer, Read, Transaction, Write};
use proofs::{Epoch, FederationId, Hash, Height, PeerKey, Round, SecretKey, Shard};
use protocol::consensus::ROUNDS_AHEAD;
use protocol::dissemination::ShreddedPayload;
use protocol::ledger::{Payload, weight};
use protocol::wire::{Message, Part, SeatMessage};
use rand::seq::SliceRandom;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::sleep;

use crate::Plan;
use crate::brokers::Office;
use crate::plan::{WRITERS, text};
use crate::world::{Sim, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attack {
    None,
    /// Three members send each leader, as early as it listens, valid parts that weigh more than its whole cap: the
    /// light kind that competes with bookings, and the heavy kind. Their own heartbeats fill the rest of the parts that
    /// they may send. They also leave witnesses that can never be used at half of the seats.
    Jam,
    /// So many useless witnesses a round, each shown to another quorum and never to the leader. Before each leader
    /// seals, its seats get a whole payload that the rogue sealed. The leader is then asked again and again for every shred.
    Scatter(usize),
}

#[derive(Debug, Default)]
pub struct Seen {
    /// From the attack's start to its end.
    pub blocks: u64,
    pub seconds: u64,
    pub tried: usize,
    /// How long each booking took that began and was saved during the attack.
    pub saved_ms: Vec<u64>,
    /// For each pool: its epoch, the seats whose crews the rogue is in, and the honest members that may lead.
    pub pools: Vec<(u32, usize, usize)>,
}

const WARM_UP_MS: u64 = 5000;
const LEAD_MS: u64 = 1500;

pub fn run(plan: Plan, attack: Attack, seconds: u64) -> Seen {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    LocalSet::new().block_on(&runtime.unwrap(), async {
        let sim = Sim::new(plan);
        match select(Box::pin(story(&sim, attack, seconds)), Box::pin(sim.turn())).await {
            Either::Left((seen, _)) => seen,
            Either::Right(_) => unreachable!(),
        }
    })
}

/// About 60 bytes: a fold of no runs, from a link that no table has.
fn junk(number: &mut u64) -> Arc<CompressedFold> {
    *number += 1;
    let from = Link { height: Height(u64::MAX - *number), hash: Hash::ZERO };
    Arc::new(decode::<Fold>(&encode(&(Shard(0), from, 0u8, 0u32))).unwrap().into())
}

/// Parts that a leader must check and may seal, though no block takes what was read at a height to come. Their weight
/// is in keys that they name, and the first 24 parts are of light transactions.
fn ballast(federation: FederationId, secret: &SecretKey) -> Vec<List<Transaction, BLOCK_TRANSACTIONS_MAX>> {
    let naming = |count: usize| {
        let reads = List::first_of((0..count).map(|key| Read::Key(text(format!("dock/{key:x}")))));
        let writes = List::first_of([Write { key: text("dock/jam/0"), value: None, basis: Basis::Unread }]);
        let (common, (nonce, choices, holders)) = (transaction::Part { reads, writes }, Default::default());
        let offer = Offer {
            nonce,
            read_height: Height(1 << 40),
            common,
            choices,
            holders,
            action: None,
            claims: None,
        };
        offer.sign(federation, secret).unwrap().transaction().clone()
    };
    let (light, heavy) = (naming(200), naming(NAMES_MAX - 1));
    let (light, heavy) =
        (List::first_of(vec![light.clone(); (256 << 10) / weight(&light)]), List::first_of([heavy]));
    [vec![light; 24], vec![heavy; 2]].concat()
}

async fn story(sim: &Sim, attack: Attack, seconds: u64) -> Seen {
    sim.with(|World { hosts, outside, .. }| hosts.iter_mut().for_each(|host| host.release(outside, 0)));
    sleep(Duration::from_millis(WARM_UP_MS)).await;
    let (end, first) = (WARM_UP_MS + 1000 * seconds, sim.oracle().saved);
    let seen = Rc::new(RefCell::new(Seen::default()));
    let booking = async {
        let open = |number| Rc::new(Office::open(sim, number, Rc::default(), Duration::from_secs(60)));
        let (offices, mut bookings) = (Vec::from_iter((0..WRITERS).map(open)), JoinSet::new());
        sleep(Duration::from_millis(LEAD_MS)).await;
        while sim.now_ms() < end {
            sim.rest_ms(0..=400).await;
            let (office, seen, began) = (sim.one_of(&offices), seen.clone(), sim.now_ms());
            seen.borrow_mut().tried += 1;
            bookings.spawn_local(async move {
                let value = office.fresh_value();
                let booking = Booking::new(vec![vec![text(format!("dock/{value}/0800"))]], value);
                let booked = office.request("booking", None, async |it| it.book(&booking).await).await;
                if booked.map(|done| done.value) == Ok(Booked::Choice(0)) {
                    seen.borrow_mut().saved_ms.push(office.sim.now_ms() - began);
                }
            });
        }
    };
    select(Box::pin(booking), Box::pin(rogue(sim, attack, &seen))).await;
    let mut seen = seen.take();
    seen.blocks = sim.oracle().saved.since(first);
    seen.seconds = (sim.now_ms() - WARM_UP_MS) / 1000;
    seen.saved_ms.sort_unstable();
    seen
}

async fn rogue(sim: &Sim, attack: Attack, seen: &RefCell<Seen>) {
    let own: Vec<_> = (0..sim.plan.peers.len()).filter(|peer| sim.plan.peers[*peer].is_faulty).collect();
    let secrets: Vec<_> = own.iter().map(|peer| sim.plan.secrets(*peer).0).collect();
    let keys: Vec<_> = (0..sim.plan.peers.len()).map(|peer| sim.plan.secrets(peer).0.peer_key()).collect();
    let is_own = |key: &PeerKey| secrets.iter().any(|secret| secret.peer_key() == *key);
    let federation = sim.with(|world| world.outside.genesis.id());
    let send = |nth: usize, to: &[PeerKey], message: Message| {
        sim.with(|world| world.outside.send((own[nth], secrets[nth].peer_key()), to, &message))
    };
    let ballast = Vec::from_iter(secrets.iter().map(|secret| ballast(federation, secret)));
    let (mut number, mut served) = (0, BTreeSet::<(Epoch, Round)>::new());
    loop {
        sleep(Duration::from_millis(5)).await;
        let status = sim.with(|world| world.hosts[own[0]].status()).unwrap().0;
        let (pool, tip) = (status.pool.clone(), status.tip.height);
        if seen.borrow().pools.last().is_none_or(|(epoch, ..)| *epoch != pool.epoch().0) {
            let seats = (0..SEATS).filter(|seat| pool.crew(*seat).any(|id| is_own(&pool.key(id)))).count();
            let leaders = pool.members().filter(|(_, it)| it.may_lead && !is_own(&it.contact.key)).count();
            seen.borrow_mut().pools.push((pool.epoch().0, seats, leaders));
            if leaders == 0 {
                return;
            }
        }
        let (epoch, Some(now)) = (pool.epoch(), status.seat.round) else { continue };
        let leader_of = |round| sim.oracle().leaders.leader(&pool.committee(round));
        if matches!(attack, Attack::Scatter(_)) {
            let want = SeatMessage::WantShreds { epoch, round: now, held: Seats::default() };
            send(0, &[pool.key(leader_of(now))], want.into());
        }
        if !served.insert((epoch, now)) {
            continue;
        }
        let mut witness = |round| SeatMessage::Witness { epoch, round, fold: junk(&mut number) }.into();
        match attack {
            Attack::None => {}
            Attack::Jam => {
                let (victims, round) = (&keys[..keys.len() / 2], now.plus(ROUNDS_AHEAD - 1));
                for (nth, secret) in secrets.iter().enumerate() {
                    (0..30).for_each(|_| send(nth, victims, witness(now.next())));
                    let heartbeat = |_| {
                        let nonce = sim.within(0..u128::MAX).to_le_bytes();
                        let offer = Offer::to_act(nonce, tip, Action::Present(epoch));
                        offer.sign(federation, secret).unwrap().transaction().clone()
                    };
                    let heartbeats = List::first_of((0..4).map(heartbeat));
                    for number in 0..=u8::MAX {
                        let transactions =
                            ballast[nth].get(usize::from(number)).unwrap_or(&heartbeats).clone();
                        let part = Part { epoch, round, number, transactions };
                        send(nth, &[pool.key(leader_of(round))], SeatMessage::Part(part).into());
                    }
                }
            }
            Attack::Scatter(count) => {
                let far = pool.committee(now.plus(ROUNDS_AHEAD - 1));
                let heartbeat = Offer::to_act([0; 16], tip, Action::Present(epoch));
                let heartbeat = heartbeat.sign(federation, &secrets[0]).unwrap();
                let decoy = ShreddedPayload::new(
                    &far,
                    &secrets[0],
                    Payload::encode(federation, [&*heartbeat], Vec::new()),
                );
                for index in 0..decoy.count() {
                    send(0, &keys, SeatMessage::Shred { shred: decoy.shred(index), relay: true }.into());
                }
                let round = now.next();
                let mut seats = Vec::from_iter(pool.committee(round).seats_by_member());
                seats.retain(|(id, _)| *id != leader_of(round) && !is_own(&pool.key(*id)));
                for _ in 0..count {
                    sim.with(|world| seats.shuffle(&mut world.outside.rng));
                    let mut held = 0;
                    let shown = seats.iter().take_while(|(_, seats)| {
                        held += seats.count();
                        held - seats.count() < QUORUM
                    });
                    send(0, &Vec::from_iter(shown.map(|(id, _)| pool.key(*id))), witness(round));
                }
            }
        }
    }
}
