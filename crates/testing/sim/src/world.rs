//! The machines and all that surrounds them on one clock, and the handle through which a run changes them.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, HashMap};
use std::hash::DefaultHasher;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::{Inbox, Transport};
use proofs::{Contact, PeerKey, Time};
use protocol::wire::Message;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::cabal::Cabal;
use crate::event::{Event, Sender};
use crate::host::Host;
use crate::limits::Machines;
use crate::network::{MachineId, Network, Weather};
use crate::oracle::Oracle;
use crate::outside::Outside;
use crate::plan::{FOUNDED, WRITERS};
use crate::{Plan, Report};

/// The brokers' machines: one for each writer, and one for the checks at the end.
pub const OFFICES: usize = WRITERS + 1;

pub struct World {
    pub outside: Outside,
    pub hosts: Vec<Host>,
    pub clients: BTreeMap<MachineId, (PeerKey, Inbox)>,
}

/// What clients have sent. A transport must be able to cross threads, though here it never does.
#[derive(Default)]
struct Outbox {
    sent: Mutex<Vec<(Sender, PeerKey, Message)>>,
    stirred: Notify,
}

struct Line {
    from: Sender,
    outbox: Arc<Outbox>,
    began: Instant,
}

impl Transport for Line {
    fn send(&self, to: &Contact, message: Message) {
        self.outbox.sent.lock().expect("one thread").push((self.from, to.key, message));
        self.outbox.stirred.notify_one();
    }

    fn time(&self) -> Time {
        FOUNDED + self.began.elapsed()
    }
}

/// The handle that faults and brokers share.
#[derive(Clone)]
pub struct Sim {
    pub plan: Rc<Plan>,
    world: Rc<RefCell<World>>,
    outbox: Arc<Outbox>,
}

/// Whether it is down, or in touch with under half of the machines.
fn is_away(host: &Host, hosts: &[Host], network: &Network) -> bool {
    let hears =
        |other: &&Host| network.reaches(host.place, other.place) && network.reaches(other.place, host.place);
    !host.is_up() || 2 * hosts.iter().filter(hears).count() < hosts.len()
}

impl World {
    fn happen(&mut self, place: MachineId, event: Event) {
        let outside = &mut self.outside;
        if let Event::Arrives { from, key, message, .. } = &event {
            if !outside.network.reaches(from.0, place) {
                return;
            }
            tracing::trace!("{} ms, {} to {place}: {:.400}", outside.now, from.0, format!("{message:?}"));
            let client = self.clients.get(&place).map(|(key, _)| key);
            if client != Some(key) && self.hosts.get(place).is_none_or(|host| !host.is_up()) {
                return outside.after(1 + outside.network.weather.delay_ms, from.0, Event::LinkDown(*key));
            }
        }
        match (self.hosts.get_mut(place), self.clients.get(&place), event) {
            (Some(host), _, event) => {
                let saved = outside.oracle.saved;
                host.happen(outside, event);
                let (hosts, federation) = (&self.hosts, outside.genesis.id());
                for height in saved.next().through(outside.oracle.saved) {
                    for host in hosts.iter().filter(|host| is_away(host, hosts, &outside.network)) {
                        outside.oracle.model.roll.note_missed(host.key, height);
                    }
                }
                outside.oracle.check_newly_safe(&|place| Some(hosts[place].disks.archive(federation)));
            }
            (_, Some((_, inbox)), Event::Arrives { from, message, .. }) => {
                inbox.heard(from.1, Rc::unwrap_or_clone(message));
            }
            (_, Some((_, inbox)), Event::LinkDown(peer)) => {
                inbox.link_down(peer, links::Fault::Unreachable("it is down".into()));
            }
            _ => {}
        }
    }

    /// Does all that is due, and returns when more will be.
    fn catch_up(&mut self) -> u64 {
        let Outside { machines, now, network, rng, events, .. } = &mut self.outside;
        if let Some(machines) = machines {
            events.entry(*now).or_default().extend(machines.advance(*now, network, rng));
            // Machines move every millisecond.
            events.entry(*now + 1).or_default();
        }
        while let Some(due) = self.outside.events.first_entry().filter(|due| *due.key() <= self.outside.now) {
            due.remove().into_iter().for_each(|(place, event)| self.happen(place, event));
        }
        self.outside.events.keys().next().copied().unwrap_or(self.outside.now + 1000)
    }
}

impl Sim {
    pub fn new(plan: Plan) -> Self {
        let genesis = plan.genesis();
        let twins = (0..plan.peers.len()).filter(|peer| plan.peers[*peer].has_twin);
        let peers = (0..plan.peers.len()).chain(twins).enumerate();
        let hosts: Vec<_> = peers.map(|(place, peer)| Host::found(&plan, &genesis, place, peer)).collect();
        let mut places = HashMap::<_, Vec<_>>::new();
        hosts.iter().for_each(|host| places.entry(host.key).or_default().push(host.place));
        let weather = Weather { delay_ms: plan.latency_ms, ..Weather::default() };
        let mut outside = Outside {
            oracle: Oracle::new(
                genesis.clone(),
                plan.rows(),
                hosts.iter().map(|host| (host.key, host.is_faulty)),
            ),
            rng: ChaCha8Rng::seed_from_u64(!plan.seed),
            network: Network { weather, ..Network::default() },
            machines: plan.limits.map(|limits| Machines::new(limits, hosts.len(), genesis.federation())),
            cabal: Cabal::new(&plan),
            report: Report::default(),
            began: Instant::now(),
            now: 0,
            events: BTreeMap::new(),
            callers: HashMap::new(),
            tap: None,
            links: None,
            digest: DefaultHasher::new(),
            genesis,
            places,
        };
        outside.oracle.trusts_the_archive = plan.life.is_some();
        let world = Rc::new(RefCell::new(World { outside, hosts, clients: BTreeMap::new() }));
        Self { plan: Rc::new(plan), world, outbox: Arc::default() }
    }

    /// Runs the hosts and the network, until something panics.
    pub async fn turn(&self) {
        while !crate::has_panicked() {
            let next = {
                let mut world = self.borrow();
                for (from, to, message) in self.outbox.sent.lock().expect("one thread").drain(..) {
                    world.outside.send(from, &[to], &message);
                }
                let next = world.catch_up();
                world.outside.began + Duration::from_millis(next)
            };
            let _ = timeout_at(next, self.outbox.stirred.notified()).await;
        }
    }

    fn borrow(&self) -> RefMut<'_, World> {
        let mut world = self.world.borrow_mut();
        world.outside.now = world.outside.began.elapsed().as_millis() as u64;
        world
    }

    /// Changes the world, which may give it more to do.
    pub fn with<T>(&self, change: impl FnOnce(&mut World) -> T) -> T {
        self.outbox.stirred.notify_one();
        change(&mut self.borrow())
    }

    pub fn oracle(&self) -> RefMut<'_, Oracle> {
        RefMut::map(self.borrow(), |world| &mut world.outside.oracle)
    }

    pub fn chance(&self, of: f64) -> bool {
        self.borrow().outside.rng.random_bool(of)
    }

    pub fn within<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.borrow().outside.rng.random_range(range)
    }

    pub fn one_of<T: Clone>(&self, all: &[T]) -> T {
        all[self.within(0..all.len())].clone()
    }

    pub fn count(&self, what: impl ToString) {
        self.borrow().outside.report.add(what, 1);
    }

    pub fn note_wait(&self, what: &'static str, since_ms: u64) {
        let Outside { report, now, .. } = &mut self.borrow().outside;
        let longest = report.waits.entry(what).or_default();
        *longest = (*longest).max(*now - since_ms);
    }

    pub fn now_ms(&self) -> u64 {
        self.borrow().outside.now
    }

    pub async fn rest_ms(&self, range: std::ops::RangeInclusive<u64>) {
        sleep(Duration::from_millis(self.within(range))).await;
    }

    /// From now on, the client in `office` speaks for `key`.
    pub fn show_pass(&self, office: usize, key: &proofs::SecretKey) {
        let world = &mut *self.borrow();
        world.outside.show_pass(world.clients[&(world.hosts.len() + office)].0, key);
    }

    /// Starts a client in `office`, in place of the one that was there.
    pub fn connect(&self, office: usize, patience: Duration) -> client::Client {
        let world = &mut *self.borrow();
        let contacts = if self.plan.has_churn() { world.contacts() } else { Vec::new() };
        let is_honest =
            |contact: &&Contact| world.hosts.iter().any(|it| it.key == contact.key && !it.is_faulty);
        let own_peer = contacts.iter().find(is_honest).filter(|_| self.plan.has_own_peers).cloned();
        let outside = &mut world.outside;
        let from = (world.hosts.len() + office, PeerKey(outside.rng.random()));
        let line = Line { from, outbox: self.outbox.clone(), began: outside.began };
        let config =
            client::Config { patience, contacts, own_peer, ..client::Config::new(outside.genesis.clone()) };
        let (client, inbox) =
            client::Client::over(config, line, outside.rng.random()).expect("it has no file");
        outside.show_pass(from.1, &self.plan.writer(office));
        outside.places.insert(from.1, vec![from.0]);
        world.clients.insert(from.0, (from.1, inbox));
        client
    }
}
