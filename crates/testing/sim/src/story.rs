//! A run from start to end: faults while brokers work, and then proof that all is well again.
//!
//! The liars go on lying to the end, except that each shard is left one honest keeper.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::{Booked, Booking, Error, Fate, Ticket};
use futures::future::{Either, join, join_all, join3, select};
use proofs::read::Watched;
use proofs::registry::Health;
use proofs::{Contact, Height};
use rand::RngExt;
use tokio::task::{JoinSet, LocalSet, spawn_local};
use tokio::time::{Instant, sleep};

use crate::brokers::{self, Books, Office};
use crate::network::{MachineId, Weather};
use crate::plan::{FAULTY_SEATS_MAX, WRITERS, text};
use crate::world::{Sim, World};
use crate::{Ordeal, Plan, Report, churn, lifetime, outage, progress, schemes, timing};

/// Once the faults are over, the log must move within this, and each request must succeed within it.
const PATIENCE: Duration = Duration::from_secs(60);
const FAULTS_MIN: u64 = 4;
const FAULTS_AT_ONCE_MAX: usize = 3;

/// Starts the plan's peers and schemes, and follows `script`. Returns nothing if a task has panicked.
pub fn stage<T>(plan: Plan, script: impl AsyncFnOnce(&Sim) -> T) -> Option<(T, Report)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    LocalSet::new().block_on(&runtime.expect("it needs nothing of the system"), async {
        tracing::debug!("{plan:?}");
        let sim = Sim::new(plan);
        start(&sim);
        match select(Box::pin(script(&sim)), Box::pin(sim.turn())).await {
            Either::Left((result, _)) => Some((result, sim.with(World::report))),
            Either::Right(_) => None,
        }
    })
}

fn start(sim: &Sim) {
    // Honest clocks are within 8 s of each other, and so within the 10 s that a block's time may be out.
    let (skew_ms, trouble) = (sim.one_of(&[4, 200, 4000]), sim.one_of(&[0.0, 0.002, 0.02]));
    let trouble = if sim.plan.faults.is_empty() { 0.0 } else { trouble };
    // Skew delays rounds, which would be taken for the doing of a load.
    let skew_ms = if sim.plan.limits.is_some() { 4 } else { skew_ms };
    sim.with(|World { hosts, outside, .. }| {
        let weather = &mut outside.network.weather;
        *weather = Weather {
            loss: trouble + sim.plan.loss,
            duplicates: trouble,
            stragglers: trouble / 4.0,
            ..*weather
        };
        for host in hosts {
            host.skew_ms = outside.rng.random_range(-skew_ms..=skew_ms);
            if host.is_wanted {
                host.release(outside, 0);
            }
        }
    });
    if sim.plan.has_switch {
        spawn_local(crate::upgrade::consent(sim.clone()));
    }
    if sim.plan.has_schemes() {
        spawn_local(schemes::pursue(sim.clone()));
    }
    if sim.plan.life.as_ref().is_some_and(|life| life.liars_boast) {
        spawn_local(lifetime::boast(sim.clone()));
    }
}

pub async fn tell(sim: &Sim) {
    if sim.plan.is_timed() {
        return timing::book_steadily(sim).await;
    }
    if sim.plan.awaits_first_block {
        expect_block(sim).await;
    }
    let (books, mut offices): ([Rc<Books>; WRITERS], JoinSet<()>) = Default::default();
    for (office, books) in books.iter().enumerate() {
        offices.spawn_local(brokers::work(sim.clone(), office, books.clone()));
    }
    if sim.plan.has_claims {
        offices.spawn_local(crate::dock::work(sim.clone()));
    }
    let is_under_way = Cell::new(true);
    let steps = async {
        join(churn::replace_founders(sim), lifetime::live(sim)).await;
        if let Some(ordeal) = sim.plan.ordeal {
            ordeal.undergo(sim).await;
        }
        is_under_way.set(false);
    };
    let ((), (), dormant) = join3(suffer(sim, &is_under_way), steps, lifetime::dormant(sim)).await;
    sim.with(|world| world.heal(&sim.plan));
    let healed = sim.oracle().saved;
    offices.shutdown().await;
    tracing::debug!("{} ms: the faults are over", sim.now_ms());

    expect_block(sim).await;
    if sim.plan.has_long_outage {
        outage::undergo(sim).await;
    }
    if sim.plan.has_churn() && sim.plan.life.is_none() {
        churn::reform_keepers(sim).await;
    }
    let caught_up = RefCell::default();
    expect(sim, "every honest peer to catch up", |world| world.lagging(&mut caught_up.borrow_mut())).await;
    if sim.plan.life.is_some() {
        expect(sim, "the registry to settle", |world| world.unsettled(&sim.plan, healed)).await;
    }
    churn::spend_codes_again(sim).await;
    join_all((0..WRITERS).map(|office| recover(sim, office, books[office].clone()))).await;
    read_back(sim).await;
    lifetime::look_back(sim, dormant, &books).await;
    let closed = sim.plan.settings.epoch_of(sim.oracle().saved).previous();
    let unarchived = |world: &mut World| Some(world.archive().archived).filter(|epoch| *epoch < closed);
    expect(sim, "the archive", |world| {
        unarchived(world).map(|epoch| format!("it has {epoch} epochs of {closed}"))
    })
    .await;
    progress::demand(sim, &books).await;
}

/// Strikes until the log has passed the plan's height. If it stalls, the faults are let end, and it must move.
async fn suffer(sim: &Sim, is_under_way: &Cell<bool>) {
    let (mut faults, mut number, mut moved) = (JoinSet::new(), 0, (Height(0), Instant::now()));
    while moved.0 < Height(sim.plan.blocks) || number < FAULTS_MIN || is_under_way.get() {
        sim.rest_ms(200..=5000).await;
        while faults.try_join_next().is_some() {}
        sim.with(World::pardon_the_mended);
        let height = sim.oracle().saved;
        if height > moved.0 {
            moved = (height, Instant::now());
        }
        if moved.1.elapsed() > PATIENCE / 4 {
            while faults.join_next().await.is_some() {}
            expect_block(sim).await;
        } else if faults.len() < FAULTS_AT_ONCE_MAX {
            number += 1;
            if !sim.plan.faults.is_empty() {
                faults.spawn_local(sim.one_of(&sim.plan.faults).strike(sim.clone(), number));
            }
        }
    }
    faults.join_all().await;
}

/// Waits until `lacking` names nothing.
async fn expect(sim: &Sim, what: &'static str, lacking: impl Fn(&mut World) -> Option<String>) {
    // A long life leaves far more to mend and to hand on.
    let deadline = Instant::now() + if sim.plan.life.is_some() { 10 * PATIENCE } else { PATIENCE };
    let wait = async {
        while let Some(lack) = sim.with(&lacking) {
            assert!(Instant::now() < deadline, "at {} ms, waited in vain for {what}: {lack}", sim.now_ms());
            tracing::debug!("{} ms: waiting for {what}: {lack}", sim.now_ms());
            sleep(Duration::from_millis(500)).await;
        }
    };
    timed(sim, what, wait).await;
}

async fn timed<T>(sim: &Sim, what: &'static str, wait: impl Future<Output = T>) -> T {
    let (began, result) = (sim.now_ms(), wait.await);
    sim.note_wait(what, began);
    result
}

async fn expect_block(sim: &Sim) {
    let height = sim.oracle().saved;
    let is_stuck =
        |world: &mut World| (world.outside.oracle.saved == height).then(|| format!("it is at {height}"));
    expect(sim, "the log to move", is_stuck).await;
}

/// The archive keeps every block through churn, unless the plan destroys some on purpose.
fn has_whole_past(sim: &Sim) -> bool {
    sim.plan.ordeal != Some(Ordeal::LostEpochs)
}

/// A broker books again, and learns what became of all that it was unsure of.
async fn recover(sim: &Sim, number: usize, books: Rc<Books>) {
    let office = Office::open(sim, number, books.clone(), PATIENCE);
    let booking = Booking::new(vec![vec![text(format!("dock/after/{number}"))]], office.fresh_value());
    assert_eq!(
        timed(sim, "a booking", office.book(&booking, false)).await,
        Ok(Booked::Choice(0)),
        "a booking failed after the faults"
    );
    assert_eq!(
        office.finish_bookings().await,
        Ok::<_, Error>(()),
        "a named booking is stuck after the faults"
    );
    let is_open = |ticket: Ticket| {
        let oracle = sim.oracle();
        oracle.model.outcome(ticket.id).is_none() && oracle.saved < ticket.last_height()
    };
    let settle = async |ticket| {
        while is_open(ticket) {
            expect_block(sim).await;
        }
        let deadline = Instant::now() + PATIENCE;
        while matches!(
            timed(sim, "a lookup", office.look_up(ticket)).await.expect("a lookup failed after the faults"),
            Fate::Undecided
        ) {
            assert!(Instant::now() < deadline, "{ticket} stays undecided");
            sleep(Duration::from_secs(1)).await;
        }
        sim.count("undecided transactions settled");
    };
    join_all(books.undecided.take().into_iter().filter(|_| has_whole_past(sim)).map(settle)).await;
}

/// A newcomer reads every key that was ever written, and follows one from genesis.
async fn read_back(sim: &Sim) {
    let office = Office::open(sim, WRITERS, Rc::default(), PATIENCE);
    let keys = sim.oracle().model.keys();
    timed(sim, "a read", office.get(&keys)).await.expect("a read failed after the faults");
    office.list(&office.folder()).await.expect("a listing failed after the faults");
    if sim.plan.imported > 0 {
        timed(sim, "an export", office.export()).await.expect("an export failed after the faults");
    }
    if !has_whole_past(sim) {
        return;
    }
    let key = sim.one_of(&keys);
    let last = sim.oracle().model.newest(&key).map_or(Height(0), |row| row.position.height);
    let reached =
        timed(sim, "a watch", office.watch(&Watched::Key(key), Height(0), last, 2 * PATIENCE)).await;
    assert!(
        reached.as_ref().is_ok_and(|height| *height >= last),
        "a watch failed after the faults: {reached:?}"
    );
}

impl World {
    fn heal(&mut self, plan: &Plan) {
        let weather = &mut self.outside.network.weather;
        *weather = Weather { delay_ms: weather.delay_ms, ..Weather::default() };
        if plan.life.is_some() {
            return self.reform_drawn_keepers(plan);
        }
        let genesis = self.outside.genesis.clone();
        for shard in genesis.federation().settings.shards.all() {
            self.reform_one(genesis.registry().keepers(shard));
        }
    }

    /// Makes one of `keepers` honest, unless one is.
    pub fn reform_one(&mut self, keepers: impl IntoIterator<Item = Contact>) {
        let Self { hosts, outside, .. } = self;
        let keeper = keepers.into_iter().map(|contact| contact.key).min_by_key(|key| {
            hosts.iter().find(|host| host.key == *key).map(|host| (host.habits.is_some(), host.is_faulty))
        });
        let machines = hosts.iter_mut().filter(|host| Some(host.key) == keeper && host.habits.is_some());
        machines.for_each(|host| host.reform(outside));
    }

    /// An honest peer that is not back at work.
    ///
    /// Outside a large pool, a peer that no one reads from fetches its blocks only every 3 s. So each such peer must first
    /// come within 8 blocks unaided, and is then `caught_up`. Only once all are is any read from, and all must be that near at once.
    fn lagging(&mut self, caught_up: &mut BTreeSet<MachineId>) -> Option<String> {
        self.pardon_the_mended();
        let running = self.hosts.iter().filter_map(|host| Some((host, host.status()?.0)));
        let near = running.clone().filter(|(_, it)| it.tip.height >= self.outside.oracle.saved.minus(8));
        caught_up.extend(near.map(|(host, _)| host.place));
        let mut honest = self.hosts.iter().filter(|host| host.is_wanted && !host.is_faulty);
        if honest.clone().all(|host| caught_up.contains(&host.place)) {
            let resting = running.filter(|(_, it)| it.pool.is_large() && it.seat.round.is_none());
            resting.for_each(|(host, _)| host.rouse(&mut self.outside));
        }
        let oracle = &self.outside.oracle;
        honest.find_map(|host| {
            let lack = match host.status() {
                None => "is down".into(),
                Some((status, _)) if status.tip.height < oracle.saved.minus(8) => {
                    format!("is at height {}", status.tip.height)
                }
                // Outside the pool, a WAL is enough: its peer can vote by that even if the log is stuck.
                Some((protocol::node::Status { seat, .. }, _))
                    if !seat.may_vote && (seat.round.is_some() || seat.doubt.is_some()) =>
                {
                    "may not vote".into()
                }
                Some((_, false)) if host.habits.is_none() => "does not serve its shards".into(),
                Some((status, _)) if oracle.is_faulty(host.place) => {
                    format!("is mending height {}", status.mending?)
                }
                _ => return None,
            };
            Some(format!("peer {} {lack}", host.place))
        })
    }

    /// The most that any peer has read of it in the log.
    fn archive(&self) -> Health {
        let read = self.hosts.iter().filter_map(|host| Some(host.status()?.0.archive.health));
        read.max_by_key(|health| health.archived).unwrap_or_default()
    }

    /// Cuts the power to all, and checks what their disks then hold.
    fn report(&mut self) -> Report {
        let (archive, mut block_stores, mut living) = (self.archive(), Vec::new(), Vec::new());
        let Self { hosts, outside, .. } = self;
        if hosts.iter().filter_map(|host| host.status()).any(|(node, _)| node.tip.v2_since > Height(0)) {
            outside.report.add("switches of protocol version", 1);
        }
        let mut tips = hosts.iter().filter_map(|host| host.status()).map(|(node, _)| node.tip.protocol);
        if tips.any(|protocol| {
            protocol == proofs::Protocol::NEWEST && protocol != outside.genesis.registry().protocol()
        }) {
            outside.report.add("switches to the newest protocol version", 1);
        }
        for host in hosts.iter_mut() {
            host.kill(outside, true);
            let files = Arc::new(host.disks.files.clone());
            let (store, wal) = store::Store::open(files, outside.genesis.id()).expect("the disk works");
            outside.oracle.reopened(host.place, &wal, &*store.block_store());
            block_stores.extend((!outside.oracle.is_faulty(host.place)).then(|| store.block_store()));
            living.extend(
                (!outside.oracle.is_faulty(host.place) && host.is_wanted).then(|| store.block_store()),
            );
        }
        let federation = outside.genesis.id();
        outside
            .oracle
            .audit_vaults(&|place| hosts[place].is_wanted.then(|| hosts[place].disks.archive(federation)));
        let (oracle, mut report) = (&outside.oracle, std::mem::take(&mut outside.report));
        oracle.audit();
        oracle.audit_archive(
            archive.archived,
            &Vec::from_iter(living.iter().map(|block_store| block_store.archive())),
        );
        report.add("epochs archived", archive.archived.0.into());
        report.add(
            "shelves pruned",
            block_stores.iter().filter(|block_store| block_store.header(Height(1)).is_none()).count() as u64,
        );
        report.add("most epochs that were not safe", oracle.archive_lag_max().into());
        report.add("snapshots", archive.snapshots.into());
        oracle.model.counts.iter().for_each(|(what, count)| report.add(what, *count));
        report.add("blocks", oracle.saved.0);
        report.add("epochs", oracle.saved.0 / outside.genesis.federation().settings.epoch_blocks);
        report.add("seconds", outside.now / 1000);
        report.add("evidence kept", oracle.evidence);
        report.add("runs with 66 faulty seats", (oracle.faulty_seats == FAULTY_SEATS_MAX).into());
        Report { digest: outside.digest(), ..report }
    }
}
