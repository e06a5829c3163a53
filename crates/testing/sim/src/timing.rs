//! How long bookings wait when nothing is wrong but distance, busy cores, and a tenth of the stake lying.
//!
//! Messages take the same time whatever their size, so this shows what the protocol costs, and not what a load does.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use client::{Booked, Booking};
use proofs::Shards;
use protocol::liar::Habits;
use tokio::task::JoinSet;

use crate::brokers::Office;
use crate::plan::{WRITERS, text};
use crate::world::Sim;
use crate::{Character, Plan};

const PEERS: usize = 300;
const BLOCKS: u64 = 300;
const WARM_UP_MS: u64 = 10_000;

impl Plan {
    /// It has one epoch. Among thousands of brokers, a liar seldom leads twice, and so is seldom benched.
    pub fn timed(seed: u64) -> Self {
        let usual = Self::new(seed);
        let character = |broker| {
            let is_faulty = broker >= PEERS - PEERS / 10;
            Character { broker, is_faulty, habits: is_faulty.then(Habits::default), ..Character::default() }
        };
        let settings = proofs::settings::Settings {
            shards: Shards::new(8).expect("a power of two"),
            epoch_blocks: 2 * BLOCKS,
            crew: 2,
            fold_period: 32,
            keepers_per_shard: 20,
            ..usual.settings
        };
        Self {
            settings,
            stakes: vec![1; PEERS],
            peers: (0..PEERS).map(character).collect(),
            imported: 0,
            faults: Vec::new(),
            work: Vec::new(),
            blocks: BLOCKS,
            latency_ms: 70,
            slowness_ms: 50,
            ..usual
        }
    }

    pub fn is_timed(&self) -> bool {
        self.work.is_empty()
    }
}

/// Starts a booking every 100 ms or so, whatever became of the last.
pub async fn book_steadily(sim: &Sim) {
    let open = |number| Rc::new(Office::open(sim, number, Rc::default(), Duration::from_secs(60)));
    let (offices, waits) = (Vec::from_iter((0..WRITERS).map(open)), Rc::new(RefCell::new(Vec::new())));
    let mut bookings = JoinSet::new();
    while sim.oracle().saved.0 < sim.plan.blocks {
        sim.rest_ms(0..=200).await;
        let (office, waits, began) = (sim.one_of(&offices), waits.clone(), sim.now_ms());
        bookings.spawn_local(async move {
            let value = office.fresh_value();
            let booking = Booking::new(vec![vec![text(format!("dock/{value}/0800"))]], value);
            let booked = office.request("booking", None, async |request| request.book(&booking).await).await;
            assert_eq!(booked.map(|done| done.value), Ok(Booked::Choice(0)));
            waits.borrow_mut().extend((began > WARM_UP_MS).then(|| office.sim.now_ms() - began));
        });
    }
    bookings.join_all().await;
    sim.with(|world| world.outside.report.bookings_ms = waits.take());
}
