//! The promise of progress: while at most a tenth of the stake misbehaves and no other fault is under way, each
//! booking of an honest broker is confirmed within [`BOOKING_MS_MAX`]. A log that moves and takes none fails this.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use client::{Booked, Booking};
use futures::future::join_all;
use tokio::time::sleep;

use crate::brokers::{Books, Office};
use crate::plan::text;
use crate::world::Sim;

/// From when a booking is asked for until its client has verified the receipt.
pub const BOOKING_MS_MAX: u64 = 10_000;

/// Holds the federation to that promise, if it applies. The faults must be over. The lies and schemes go on.
pub async fn demand(sim: &Sim, books: &[Rc<Books>]) {
    let misbehaving: BTreeSet<_> = sim.with(|world| {
        // A founder that was replaced has no stake. Any other peer that has gone still counts against its broker.
        let is_lost = |is_wanted: bool| !is_wanted && !sim.plan.has_churn();
        let hosts =
            world.hosts.iter().filter(|it| it.is_faulty || it.habits.is_some() || is_lost(it.is_wanted));
        hosts.map(|host| sim.plan.peers[host.peer].broker).collect()
    });
    let stake = |broker: &usize| u64::from(sim.plan.stakes[*broker]);
    let total: u64 = sim.plan.stakes.iter().copied().map(u64::from).sum();
    if 10 * misbehaving.iter().map(stake).sum::<u64>() > total {
        return;
    }
    // Schemes need time to tell.
    let count = if sim.plan.has_schemes() { 16 } else { 3 };
    let honest = (0..books.len()).filter(|number| !misbehaving.contains(number));
    join_all(honest.map(|number| book(sim, number, books[number].clone(), count))).await;
}

/// Starts `count` bookings of free slots, each whatever became of the last.
async fn book(sim: &Sim, number: usize, books: Rc<Books>, count: u64) {
    let office = Office::open(sim, number, books, Duration::from_secs(60));
    // A new client has first to follow the log from genesis, which is no part of a booking.
    office.get(&[text("dock/progress/0")]).await.expect("a read failed after the faults");
    let book = async |nth: u64| {
        sleep(Duration::from_millis(500 * nth + sim.within(0..500))).await;
        let (value, began) = (office.fresh_value(), sim.now_ms());
        let booking = Booking::new(vec![vec![text(format!("dock/progress/{value}"))]], value);
        let booked = office.request("steady booking", None, async |it| it.book(&booking).await).await;
        let (booked, took_ms) = (booked.map(|done| done.value), sim.now_ms() - began);
        assert!(
            booked == Ok(Booked::Choice(0)) && took_ms <= BOOKING_MS_MAX,
            "at {began} ms, with at most a tenth misbehaving, a booking took {took_ms} ms: {booked:?}"
        );
        sim.note_wait("a steady booking", began);
    };
    join_all((0..count).map(book)).await;
}
