//! Limited cores and links. Without them a message takes as long whatever its size, and no machine is ever busy.
//!
//! A message takes its sender's core, that machine's uplink, the distance between two sites, the receiver's downlink
//! and core, and then its turn in an inbox. Each step keeps the order of one sender's channel. A machine moves a
//! millisecond at a time, and shares its cores equally among the threads of its peers that have work.

mod costs;
mod interface;
mod threads;

use std::collections::{BTreeMap, HashMap};
use std::num::NonZero;
use std::rc::Rc;

use proofs::{Federation, Hash, PeerKey, Shards};
use protocol::Message;
use protocol::keeper::Worker;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand_chacha::ChaCha8Rng;

use self::costs::{Costs, KEEPER_JOB_US, Pace, Price};
use self::interface::{Line, Writes, channel_of};
use self::threads::{Queue, THREADS, Task, Threads, rank};
use crate::event::{Event, HostTask};
use crate::network::{MachineId, Network};

const TICK_US: u64 = 1000;
const STOLEN_MS_MAX: u64 = 150;
const SLICE_US: u64 = 250;
/// What a booking adds to a batcher's part.
const BOOKING_BYTES: usize = 340;
/// A link drops what is sent while a channel holds this much.
const CHANNEL_BYTES_MAX: u64 = 16 << 20;

/// Serves its senders in turn, and each sender's items in order.
type Senders<K, T> = fair::Queue<(), (), K, T>;

fn senders<K: Copy + Ord, T>() -> Senders<K, T> {
    fair::Queue::new(usize::MAX).by_item()
}

/// The machines that the peers run on. Clients' machines have a site, and no limits.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Limits {
    /// How many machines the peers are dealt to.
    #[arg(long, default_value_t = 32)]
    pub machines: usize,
    /// Each machine's cores.
    #[arg(long, default_value_t = 2)]
    pub machine_cores: u64,
    /// Each machine's uplink, and its downlink.
    #[arg(long, default_value_t = 1000)]
    pub mbit_s: u64,
    /// Whether each peer has `upload_kb_per_s` set to that. A real one has no such setting by default.
    #[arg(long)]
    pub limit_uploads: bool,
    /// How many sites the machines are dealt to. A round trip between two takes 20 to 70 ms.
    #[arg(long, default_value_t = 4)]
    pub sites: usize,
    /// How many real bookings each simulated one stands for, in bytes and in time. Any more, and a batcher would
    /// treat each as a heavy transaction.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..=90))]
    pub scale: u64,
    /// Price checking, deciding and applying as they were measured for appointments on small machines. Each machine's jobs
    /// then take from one to two times that, and each job up to 80% more.
    #[arg(long)]
    pub uneven: bool,
    /// So many of the first machines are starved by their hosts: three-fifths of the time, for up to 150 ms at once, none of
    /// their cores run.
    #[arg(long, default_value_t = 0)]
    pub starved: usize,
}

impl Limits {
    pub(crate) fn sent_bytes_per_s(self) -> Option<NonZero<u64>> {
        NonZero::new(self.mbit_s * 125_000).filter(|_| self.limit_uploads)
    }

    /// Pads one of a transaction's three values, so that the protocol's own limits see `scale` bookings' bytes.
    /// The padding does not compress, but a payload holds the three copies of it as one.
    pub(crate) fn pad(&self, value: &str) -> String {
        let mut rng = ChaCha8Rng::from_seed(Hash::of("padding", &value).0);
        let length = (self.scale as usize - 1) * BOOKING_BYTES / 3;
        value.to_owned() + &Alphanumeric.sample_string(&mut rng, length)
    }
}

/// What one peer has used.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Usage {
    /// Bytes, by purpose.
    pub sent: BTreeMap<&'static str, u64>,
    pub received: BTreeMap<&'static str, u64>,
    pub core_us: u64,
    /// What it has had from clients.
    pub client_messages: u64,
    pub client_bytes: u64,
}

/// One copy of a message.
pub struct Packet {
    from: (MachineId, PeerKey),
    to: (MachineId, PeerKey),
    message: Rc<Message>,
    price: Price,
    channel: links::Channel,
    /// The hash of a message whose repeats a link drops: a long one, from one peer to another.
    long: Option<Hash>,
    /// When the receiver's socket had all of it.
    since_ms: Option<u64>,
}

/// One channel of one connection.
#[derive(Default)]
struct Flow {
    /// What has been sent and not yet read.
    bytes: u64,
    last_arrival_ms: u64,
}

struct Machine {
    uplink: Line<(MachineId, MachineId), Packet>,
    downlink: Line<(MachineId, MachineId), Packet>,
    /// How many threads have been offered a core, which says whose turn is next.
    turns: usize,
    /// The speed of its links, if that is not the others'.
    mbit_s: Option<u64>,
    /// Whether what waits for its downlink counts as still in the senders' queues, where repeats are dropped.
    holds_senders_back: bool,
}

pub struct Machines {
    /// For each peer, since this was last cleared.
    pub usage: Vec<Usage>,
    limits: Limits,
    shards: Shards,
    costs: Costs,
    machines: Vec<Machine>,
    peers: Vec<Threads>,
    flows: HashMap<(MachineId, MachineId, usize), Flow>,
    /// What has left an uplink or a client, and has yet to be given its delay.
    leaving: Vec<Packet>,
    travelling: BTreeMap<u64, Vec<Packet>>,
    now_ms: u64,
}

impl Machines {
    pub fn new(limits: Limits, peers: usize, federation: Federation) -> Self {
        let writes = Writes::under(limits.sent_bytes_per_s().map(links::Limit::new).as_ref());
        let machine = |_| Machine {
            uplink: Line::new(writes),
            downlink: Line::new(writes),
            turns: 0,
            mbit_s: None,
            holds_senders_back: false,
        };
        Self {
            usage: vec![Usage::default(); peers],
            shards: federation.settings.shards,
            costs: Costs::new(limits.scale, limits.uneven),
            machines: (0..limits.machines).map(machine).collect(),
            peers: (0..peers)
                .map(|place| Threads::new(limits.uneven.then(|| Pace::of(place, limits.machines))))
                .collect(),
            flows: HashMap::new(),
            leaving: Vec::new(),
            travelling: BTreeMap::new(),
            now_ms: 0,
            limits,
        }
    }

    /// Sends `message`, whose encoding is `bytes`, to each of these places.
    pub fn send(
        &mut self,
        from: (MachineId, PeerKey),
        to: Vec<(MachineId, PeerKey)>,
        message: &Rc<Message>,
        bytes: &[u8],
    ) {
        let price = self.costs.of_message(message, bytes.len());
        let is_long = bytes.len() >= links::REPEAT_BYTES_MIN && from.0 < self.peers.len();
        let long = is_long.then(|| Hash::of_bulk(bytes));
        let channel = channel_of(message, price.bytes);
        for to in to {
            let long = long.filter(|_| to.0 < self.peers.len() && to.1 != from.1);
            let packet = Packet { from, to, message: message.clone(), price, channel, long, since_ms: None };
            let flow = self.flow(&packet);
            if flow.bytes >= CHANNEL_BYTES_MAX {
                continue;
            }
            flow.bytes += price.bytes;
            let Some(sender) = self.peers.get_mut(from.0) else {
                self.leaving.push(packet);
                continue;
            };
            *self.usage[from.0].sent.entry(price.purpose).or_default() += price.bytes;
            sender.push_packet(Queue::Send, packet, self.usage.len());
        }
    }

    /// Queues a job of the process that is in its `life` at `place`.
    pub fn work(&mut self, place: MachineId, life: u64, host_task: HostTask) {
        match host_task {
            HostTask::Job(job) => self.peers[place].push_job(life, job),
            host_task => {
                let task = Task::Deliver(Event::HostTask(life, host_task));
                self.peers[place].push((Queue::Background, 0), 0, KEEPER_JOB_US, task);
            }
        }
    }

    /// Gives the machine of the peer at `place` links of its own speed.
    #[cfg(test)]
    pub fn throttle(&mut self, place: MachineId, mbit_s: u64) {
        self.machines[place % self.limits.machines].mbit_s = Some(mbit_s);
    }

    /// Stands in for flow control at the machine of the peer at `place`, as if nothing were queued in the network.
    #[cfg(test)]
    pub fn hold_senders_back(&mut self, place: MachineId) {
        self.machines[place % self.limits.machines].holds_senders_back = true;
    }

    pub fn kill(&mut self, place: MachineId) {
        self.peers[place].drop_jobs();
    }

    /// Runs every machine until `now_ms`, and returns what the peers and clients are to be told.
    pub fn advance(
        &mut self,
        now_ms: u64,
        network: &Network,
        rng: &mut ChaCha8Rng,
    ) -> Vec<(MachineId, Event)> {
        let mut events = Vec::new();
        while self.now_ms < now_ms {
            self.now_ms += 1;
            for packet in self.travelling.remove(&self.now_ms).unwrap_or_default() {
                self.arrive(packet, &mut events);
            }
            for machine in 0..self.machines.len() {
                let bytes_a_tick = self.machines[machine].mbit_s.unwrap_or(self.limits.mbit_s) * TICK_US / 8;
                for packet in self.machines[machine].downlink.carry(bytes_a_tick) {
                    let packet = Packet { since_ms: Some(self.now_ms), ..packet };
                    self.peers[packet.to.0].push_packet(Queue::Receive, packet, self.usage.len());
                }
                if !self.is_stolen(machine) {
                    self.compute(machine, &mut events);
                }
                self.leaving.extend(self.machines[machine].uplink.carry(bytes_a_tick));
            }
            for packet in std::mem::take(&mut self.leaving) {
                self.travel(packet, network.delays_ms(rng)[0]);
            }
        }
        events
    }

    fn is_stolen(&self, machine: usize) -> bool {
        let (spell, at) = (self.now_ms / STOLEN_MS_MAX, self.now_ms % STOLEN_MS_MAX);
        let stolen_ms = || {
            STOLEN_MS_MAX / 5
                + Hash::of("stolen", &(machine as u64, spell)).number() % (STOLEN_MS_MAX * 4 / 5)
        };
        machine < self.limits.starved && at < stolen_ms()
    }

    /// Shares a tick of the machine's cores among its threads, none of which can use more than one core.
    fn compute(&mut self, machine: usize, events: &mut Vec<(MachineId, Event)>) {
        let places = (machine..self.peers.len()).step_by(self.machines.len());
        let busy = places.filter(|place| !self.peers[*place].is_idle());
        let mut threads =
            Vec::from_iter(busy.flat_map(|place| (0..THREADS.len()).map(move |nth| (place, nth, TICK_US))));
        let (count, mut left_us, mut idle) = (threads.len(), self.limits.machine_cores * TICK_US, 0);
        let mut finished = Vec::new();
        while left_us > 0 && idle < count {
            self.machines[machine].turns += 1;
            let (place, thread, own_us) = &mut threads[self.machines[machine].turns % count];
            let slice_us = SLICE_US.min(left_us).min(*own_us);
            let used_us = self.peers[*place].run(*thread, slice_us, &self.costs, &mut finished);
            idle = if used_us == 0 { idle + 1 } else { 0 };
            (left_us, *own_us) = (left_us - used_us, *own_us - used_us);
            self.usage[*place].core_us += used_us;
            for task in finished.drain(..) {
                match task {
                    Task::Send(packet) => self.enqueue(packet, |machine| &mut machine.uplink, machine),
                    Task::Receive(packet) => self.put_in_inbox(packet),
                    Task::Deliver(event) => events.push((*place, event)),
                    Task::Job(..) | Task::Report(_) => unreachable!("a peer's threads see to these"),
                }
            }
        }
    }

    /// Between two peers of one machine, a message takes no bandwidth.
    fn enqueue(
        &mut self,
        packet: Packet,
        line: fn(&mut Machine) -> &mut Line<(MachineId, MachineId), Packet>,
        at: usize,
    ) {
        let (from, to) = (packet.from.0, packet.to.0);
        let bytes = if self.machine(from) == self.machine(to) { 0 } else { packet.price.bytes };
        let line = line(&mut self.machines[at]);
        if packet.long.is_some()
            && line.unwritten((from, to), packet.channel).any(|it| it.long == packet.long)
        {
            return self.flow(&packet).bytes -= packet.price.bytes;
        }
        line.push((from, to), packet.channel, bytes, packet);
    }

    /// The weather may delay a packet further, or lose it. It never passes the one before it.
    fn travel(&mut self, packet: Packet, weather_ms: Option<u64>) {
        let [from, to] =
            [packet.from.0, packet.to.0].map(|at| self.machine(at).unwrap_or(at) % self.limits.sites);
        let distance_ms = match from.abs_diff(to) {
            0 => 1,
            apart => 10 + 25 * (apart - 1) / self.limits.sites.saturating_sub(2).max(1),
        };
        let (due_ms, flow) = (self.now_ms + distance_ms as u64, self.flow(&packet));
        let Some(weather_ms) = weather_ms else { return flow.bytes -= packet.price.bytes };
        flow.last_arrival_ms = flow.last_arrival_ms.max(due_ms + weather_ms);
        let arrival_ms = flow.last_arrival_ms;
        self.travelling.entry(arrival_ms).or_default().push(packet);
    }

    fn arrive(&mut self, packet: Packet, events: &mut Vec<(MachineId, Event)>) {
        match self.machine(packet.to.0) {
            Some(machine) => {
                let long = packet.long.filter(|_| self.machines[machine].holds_senders_back);
                self.enqueue(Packet { long, ..packet }, |machine| &mut machine.downlink, machine)
            }
            None => events.push((packet.to.0, self.read(packet))),
        }
    }

    fn put_in_inbox(&mut self, packet: Packet) {
        let (from, to, price) = (packet.from.0, packet.to.0, packet.price);
        *self.usage[to].received.entry(price.purpose).or_default() += price.bytes;
        if self.machine(from).is_none() {
            self.usage[to].client_messages += 1;
            self.usage[to].client_bytes += price.bytes;
        }
        let queue =
            if Worker::of(&packet.message, self.shards, 1).is_some() { Queue::Keeper } else { Queue::Node };
        let (rank, event) = (rank(&packet.message), self.read(packet));
        self.peers[to].push((queue, rank), from, price.handle_us, Task::Deliver(event));
    }

    /// Takes a packet off its link.
    fn read(&mut self, packet: Packet) -> Event {
        self.flow(&packet).bytes -= packet.price.bytes;
        Event::Arrives {
            from: packet.from,
            key: packet.to.1,
            message: packet.message,
            since_ms: packet.since_ms,
        }
    }

    fn flow(&mut self, packet: &Packet) -> &mut Flow {
        self.flows.entry((packet.from.0, packet.to.0, packet.channel as usize)).or_default()
    }

    /// A client has none.
    fn machine(&self, place: MachineId) -> Option<usize> {
        (place < self.peers.len()).then(|| place % self.machines.len())
    }
}
