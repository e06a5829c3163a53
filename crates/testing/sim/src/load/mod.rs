//! Open-loop bookings on limited machines, so that a collapse under load shows on one machine, and replays from a seed.
//!
//! The oracle checks every promise meanwhile. Rates and counts are of real bookings: `scale` for each simulated one.

mod measurement;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use clap::builder::TypedValueParser;
use client::{Booked, Booking, Error, Request};
use futures::FutureExt;
use proofs::pool::Roster;
use proofs::seats::SEATS;
use proofs::settings::Settings;
use proofs::{Protocol, Shards};
use protocol::liar::{Habits, Lie};
use tokio::task::JoinSet;
use tokio::time::sleep;

pub use self::measurement::Measurement;
use crate::brokers::Office;
use crate::host::Host;
use crate::limits::{Limits, Usage};
use crate::network::Partition;
use crate::plan::text;
use crate::world::Sim;
use crate::{Character, Plan, Scheme, story};

/// Peers start, and clients find them.
const START: Duration = Duration::from_secs(5);
/// How long a client goes on trying, besides any stall.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a refused caller goes on coming back, as in `bench`.
const CALLERS_PATIENCE_MS: u64 = 60_000;
const DOORS: u32 = 3000;

/// A federation in which each peer has a broker of its own, and the load that the honest ones offer.
#[derive(Clone, Debug, clap::Parser)]
pub struct Load {
    /// Bookings a second. One rate follows another with no pause, on the same federation.
    #[arg(long, value_delimiter = ',', default_value = "3000")]
    pub rates: Vec<u64>,
    /// How long each rate is offered.
    #[arg(long, default_value_t = 8)]
    pub seconds: u64,
    /// How many peers have stake, of which each has the same.
    #[arg(long, default_value_t = 64)]
    pub pool: usize,
    /// How many members share each seat. By default the pool has a place for every peer with stake. With fewer places,
    /// more of each epoch's members are new.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=Roster::CREW_MAX as i64))]
    pub crew: Option<u8>,
    /// How many more peers have none. They keep rows, and their brokers book.
    #[arg(long, default_value_t = 0)]
    pub outsiders: usize,
    /// How many clients the brokers share. Each stands for --scale real ones, as each booking does.
    #[arg(long, default_value_t = 8)]
    pub clients: usize,
    #[arg(long, default_value_t = 1000)]
    pub epoch_blocks: u64,
    /// The percentage of the pool that tells every lie.
    #[arg(long, default_value_t = 0)]
    pub liars: usize,
    /// The liars tell only these lies, such as NoVote, and at every chance.
    #[arg(long, value_delimiter = ',', num_args = 0.., value_parser = parse_lie)]
    pub lies: Option<Vec<Lie>>,
    /// What the liars also do.
    #[arg(long, value_delimiter = ',')]
    pub schemes: Vec<Scheme>,
    /// Transactions a second in the liars' floods.
    #[arg(long, default_value_t = 1000)]
    pub flood: u64,
    /// As the rate at this place in --rates begins, counting from 0, a leader is cut off until its round is skipped.
    #[arg(long)]
    pub skip_at: Option<usize>,
    /// For the rates at these places in --rates, half of the members are paused, and so the log stalls.
    #[arg(long, value_delimiter = ',')]
    pub stall_at: Vec<usize>,
    /// For the rates at these places in --rates, --down members have lost power. They then start again.
    #[arg(long, value_delimiter = ',')]
    pub down_at: Vec<usize>,
    /// How many members --down-at takes down.
    #[arg(long, default_value_t = 1)]
    pub down: usize,
    /// How many of the --outsiders it takes down with them.
    #[arg(long, default_value_t = 0)]
    pub down_outsiders: usize,
    /// For the rates at these places in --rates, each sync of a member's disk takes up to --slow-ms.
    #[arg(long, value_delimiter = ',')]
    pub slow_at: Vec<usize>,
    #[arg(long, default_value_t = 500)]
    pub slow_ms: u64,
    /// A refused caller comes back when it is asked to, unless that is over a minute after its first call.
    #[arg(long)]
    pub come_back: bool,
    /// The last broker takes no part in --rates, and books this many a second instead.
    #[arg(long)]
    pub quiet: Option<u64>,
    /// Book as `bench` does, with no proof of freshness, so that each booking is one read and one offer.
    #[arg(long)]
    pub literal: bool,
    /// The protocol version that the federation is founded on.
    #[arg(long, default_value_t = Protocol::NEWEST)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(Protocol::NEWEST.0)).map(Protocol))]
    pub protocol: Protocol,
    #[command(flatten)]
    pub limits: Limits,
}

fn parse_lie(name: &str) -> Result<Lie, String> {
    let all = Habits::default().lies;
    all.iter().copied().find(|lie| format!("{lie:?}") == name).ok_or(format!("the lies are {all:?}"))
}

impl Default for Load {
    /// What the command line has.
    fn default() -> Self {
        clap::Parser::parse_from(["load"])
    }
}

impl Load {
    pub fn plan(&self, seed: u64) -> Plan {
        let character = |broker| {
            let is_faulty = broker < self.pool * self.liars / 100;
            let schemes = if is_faulty { self.schemes.clone() } else { Vec::new() };
            Character {
                broker,
                is_faulty,
                habits: is_faulty.then(|| {
                    self.lies.clone().map_or_else(Habits::default, |lies| Habits { lies, percent: 100 })
                }),
                schemes,
                ..Character::default()
            }
        };
        let settings = Settings {
            shards: Shards::new(16).expect("a power of two"),
            epoch_blocks: self.epoch_blocks,
            crew: self.crew.unwrap_or(self.pool.div_ceil(SEATS) as u8),
            keepers_per_shard: 6,
            for_tests: true,
            ..Settings::default()
        };
        Plan {
            settings,
            stakes: [vec![1000; self.pool], vec![0; self.outsiders]].concat(),
            peers: (0..self.pool + self.outsiders).map(character).collect(),
            latency_ms: 1,
            slowness_ms: 4,
            flood_per_s: self.flood / self.limits.scale,
            limits: Some(self.limits),
            protocol: self.protocol,
            ..Plan::timed(seed)
        }
    }

    /// Returns what was measured at each rate, or the promise that was broken.
    pub fn run(&self, seed: u64) -> Result<Vec<Measurement>, String> {
        crate::catch(|| story::stage(self.plan(seed), async |sim| self.offer(sim).await)).map(|(all, _)| all)
    }

    /// Cuts or restores the power of the last members and the first outsiders, as the `nth` rate begins.
    fn switch_power(&self, sim: &Sim, nth: usize) {
        let was_down = self.down_at.iter().any(|spell| spell + 1 == nth);
        sim.with(|world| {
            for host in world.hosts[self.pool - self.down..self.pool + self.down_outsiders].iter_mut().rev() {
                match (was_down, self.down_at.contains(&nth)) {
                    (false, true) => host.kill(&mut world.outside, true),
                    (true, false) => host.release(&mut world.outside, 0),
                    _ => {}
                }
            }
        });
    }

    fn manner(&self) -> Manner {
        Manner { limits: self.limits, literal: self.literal, come_back: self.come_back }
    }

    async fn offer(&self, sim: &Sim) -> Vec<Measurement> {
        let patience = PATIENCE + Duration::from_secs(self.seconds * self.stall_at.len() as u64);
        let clients =
            Vec::from_iter((0..self.clients).map(|nth| Office::open(sim, nth, Rc::default(), patience)));
        let honest = (0..sim.plan.peers.len()).filter(|peer| !sim.plan.peers[*peer].is_faulty);
        let mut offices = Vec::from_iter(honest.map(|peer| {
            let (client, key) = (peer % clients.len(), sim.plan.secrets(peer).0);
            sim.show_pass(client, &key);
            Rc::new(clients[client].share(key))
        }));
        let quiet = self.quiet.and_then(|rate| Some((rate, offices.pop()?)));
        sleep(START).await;
        let (all, mut bookings) = (Rc::new(RefCell::new(Vec::new())), JoinSet::new());
        for (nth, rate) in self.rates.iter().enumerate() {
            all.borrow_mut().push(Measurement {
                rate: *rate,
                seconds: self.seconds,
                ..Measurement::default()
            });
            let (began, count) = (sim.now_ms(), rate * self.seconds / self.limits.scale);
            let (height, skipped, _) = take_readings(sim);
            if self.skip_at == Some(nth) {
                bookings.spawn_local(skip_a_round(sim.clone()));
            }
            if self.stall_at.contains(&nth) {
                let spells = (nth..).take_while(|next| self.stall_at.contains(next)).count() as u64;
                let pause = |host: &mut Host| host.paused_until = began + 1000 * self.seconds * spells;
                sim.with(|world| world.hosts[..self.pool].iter_mut().step_by(2).for_each(pause));
            }
            self.switch_power(sim, nth);
            let sync_ms = if self.slow_at.contains(&nth) { self.slow_ms } else { sim.plan.slowness_ms };
            sim.with(|world| world.hosts[..self.pool].iter_mut().for_each(|host| host.slowness_ms = sync_ms));
            if let Some((rate, office)) = &quiet {
                let count = rate * self.seconds / self.limits.scale;
                for after in (0..count).map(|at| Duration::from_millis(at * 1000 * self.seconds / count)) {
                    let (booked, all) = (book(office.clone(), all.clone(), nth, self.manner()), all.clone());
                    bookings.spawn_local(async move {
                        sleep(after).await;
                        let wait_ms = booked.await;
                        all.borrow_mut()[nth].quiet_waits_ms.push(wait_ms);
                    });
                }
            }
            let mut due = Vec::from_iter((0..count).map(|_| began + sim.within(0..1000 * self.seconds)));
            due.sort_unstable();
            for at in due {
                sleep(Duration::from_millis(at.saturating_sub(sim.now_ms()))).await;
                bookings.spawn_local(book(sim.one_of(&offices), all.clone(), nth, self.manner()).map(drop));
            }
            sleep(Duration::from_millis((began + 1000 * self.seconds).saturating_sub(sim.now_ms()))).await;
            let (last_height, last_skipped, mut usage) = take_readings(sim);
            let measured = &mut all.borrow_mut()[nth];
            (measured.blocks, measured.skipped_rounds) = (last_height - height, last_skipped - skipped);
            while let Some(ended) = bookings.try_join_next() {
                ended.expect("no booking panics");
            }
            measured.under_way = bookings.len();
            let core_us = usage.iter().map(|peer| peer.core_us).sum::<u64>() as f64;
            let cores = self.limits.machines as u64 * self.limits.machine_cores;
            measured.busy = core_us / (cores * self.seconds * 1_000_000) as f64;
            measured.outsiders = usage.split_off(self.pool);
            measured.members = usage;
        }
        bookings.join_all().await;
        all.take()
    }
}

/// The height, the rounds skipped so far, and what each peer has used since the last reading.
fn take_readings(sim: &Sim) -> (u64, u64, Vec<Usage>) {
    sim.with(|world| {
        let (oracle, machines) = (&world.outside.oracle, world.outside.machines.as_mut());
        let usage = machines.expect("a load has limits").usage.iter_mut().map(std::mem::take);
        (oracle.saved.0, oracle.skipped_rounds(), usage.collect())
    })
}

/// Cuts off the leader of the round after next, whose payload the batchers are about to fill, until a round is skipped.
async fn skip_a_round(sim: Sim) {
    let skipped = sim.oracle().skipped_rounds();
    sim.with(|world| {
        let (status, _) = world.hosts[0].status().expect("no peer is down");
        let (pool, round) = (status.pool, status.seat.round.expect("it is in the pool").plus(2));
        let leader = pool.key(world.outside.oracle.leaders.leader(&pool.committee(round)));
        let places = world.outside.places.values().flatten().max().map_or(0, |last| last + 1);
        let mut sides = vec![0; places];
        sides[world.outside.places[&leader][0]] = 1;
        world.outside.network.partitions.insert(0, Partition { sides, is_one_way: false });
    });
    while sim.oracle().skipped_rounds() == skipped {
        sleep(Duration::from_millis(10)).await;
    }
    sim.with(|world| world.outside.network.partitions.clear());
}

/// How each booking of a [`Load`] is made.
struct Manner {
    limits: Limits,
    literal: bool,
    come_back: bool,
}

/// Books one of three free slots at some door. Its wait counts for the `nth` rate, and its commit for the present one.
/// Returns that wait, if it succeeded.
async fn book(
    office: Rc<Office>,
    all: Rc<RefCell<Vec<Measurement>>>,
    nth: usize,
    Manner { limits, literal, come_back }: Manner,
) -> Option<u64> {
    let (sim, value) = (&office.sim, office.fresh_value());
    let (door, began) = (sim.within(0..DOORS), sim.now_ms());
    let choices = (0..3).map(|choice| vec![text(format!("dock/door-{door}/{value}-{choice}"))]).collect();
    let booking = Booking::new(choices, text(limits.pad(&value.to_string())));
    let book =
        async |request: Request| if literal { request.literal() } else { request }.book(&booking).await;
    let mut calls = 0;
    let booked = loop {
        calls += 1;
        match office.request("booking", None, &book).await {
            Err(Error::Overloaded { retry_after })
                if come_back
                    && sim.now_ms() - began + retry_after.as_millis() as u64 <= CALLERS_PATIENCE_MS =>
            {
                sleep(retry_after).await;
            }
            booked => break booked,
        }
    };
    all.borrow_mut()[nth].came_back += usize::from(calls > 1);
    let all = &mut *all.borrow_mut();
    match booked.map(|done| done.value) {
        Ok(Booked::Choice(_)) => {
            all[nth].waits_ms.push(sim.now_ms() - began);
            // A rate is over once its readings have been taken.
            if let Some(present) = all.last_mut().filter(|last| last.members.is_empty()) {
                present.confirmed += limits.scale;
            }
            return all[nth].waits_ms.last().copied();
        }
        Ok(Booked::Taken | Booked::Gone) => panic!("a booking was told that free slots are taken"),
        Err(Error::Overloaded { .. }) => {
            all[nth].refused += 1;
            all[nth].refused_late += usize::from(sim.now_ms() - began > 1000);
        }
        Err(_) => all[nth].failed += 1,
    }
    None
}
