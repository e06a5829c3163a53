//! A peer's threads, and the queues that they take from, as the peer crate has them.

use protocol::node::Job;
use protocol::runtime::Urgency;
use protocol::wire::Message;

use super::costs::{Costs, Pace};
use super::{Packet, Senders, senders};
use crate::event::{Event, HostTask};
use crate::network::MachineId;

/// A rank that has been passed over this often is served next.
const PASSES_MAX: usize = 64;
const RANKS: usize = 4;
/// A job's result goes before any message.
const OWN: usize = 0;
/// A client's link is read and written only in its turn, with both channels together. A peer's link needs no turn.
const CLIENTS_LINKS: usize = 2;
/// Turns that take this long together are given out at once, and a peer's link then waits for them all.
const TURNS_US: u64 = 1000;
/// Each thread's queue, and how many of its ranks it takes. One worker is kept for what this round is waiting for.
pub const THREADS: [(Queue, usize); 8] = [
    (Queue::Receive, RANKS),
    (Queue::Node, RANKS),
    (Queue::Keeper, RANKS),
    (Queue::Jobs, 1),
    (Queue::Jobs, RANKS),
    (Queue::Jobs, RANKS),
    (Queue::Background, RANKS),
    (Queue::Send, RANKS),
];

#[derive(Clone, Copy)]
pub enum Queue {
    Receive,
    Node,
    Keeper,
    Jobs,
    /// The jobs of the keeper and of the archive.
    Background,
    Send,
}

/// Something that takes a thread's time, and has its effect once that is spent.
pub enum Task {
    Send(Packet),
    Receive(Packet),
    /// For the process with this number. It runs when a worker takes it, and its result is held back for its cost.
    Job(u64, Job),
    /// A job's result, on its way to the node's inbox.
    Report(Event),
    Deliver(Event),
}

/// One rank of a queue: tasks with their microseconds, by sender, and how often the rank has been passed over.
type Rank = (Senders<MachineId, (u64, Task)>, usize);

pub struct Threads {
    queues: [[Rank; RANKS]; 6],
    /// What each thread is doing, and the microseconds that are left of it.
    running: [Option<(u64, Task)>; THREADS.len()],
    /// The tasks that are queued or running.
    tasks: usize,
    /// For each queue of links, what is left of the turns that are out.
    turns_us: [u64; 6],
    pace: Option<Pace>,
}

/// Votes go before bulk, and bulk before clients.
pub fn rank(message: &Message) -> usize {
    match message {
        Message::Ask { .. }
        | Message::Submit { .. }
        | Message::Relay(_)
        | Message::WantAllowance(_)
        | Message::LoadReport(_) => 3,
        Message::Seat(_) if !message.is_bulk() => 1,
        _ => 2,
    }
}

impl Threads {
    pub fn new(pace: Option<Pace>) -> Self {
        let queues = std::array::from_fn(|_| std::array::from_fn(|_| (senders(), 0)));
        Self { queues, running: Default::default(), tasks: 0, turns_us: [0; 6], pace }
    }

    pub fn is_idle(&self) -> bool {
        self.tasks == 0
    }

    pub fn push(&mut self, (queue, rank): (Queue, usize), sender: MachineId, us: u64, task: Task) {
        self.tasks += 1;
        _ = self.queues[queue as usize][rank].0.push(((), (), sender), (us, task), 1);
    }

    /// Queues the sending or the receiving of a packet. Places from `peers` up are clients'.
    pub fn push_packet(&mut self, queue: Queue, packet: Packet, peers: usize) {
        let (channel, price) = (usize::from(packet.message.is_bulk()), packet.price);
        let (other, us, task) = match queue {
            Queue::Send => (packet.to.0, price.send_us, Task::Send(packet)),
            _ => (packet.from.0, price.receive_us, Task::Receive(packet)),
        };
        let channel = if other < peers { channel } else { CLIENTS_LINKS };
        let call_us = if self.queues[queue as usize][channel].0.weight_of(&((), (), other)) > 0 {
            0
        } else {
            price.call_us
        };
        self.push((queue, channel), other, call_us + us, task);
    }

    pub fn push_job(&mut self, life: u64, job: Job) {
        let to = match job.urgency() {
            Urgency::Now => (Queue::Jobs, 0),
            Urgency::Soon => (Queue::Jobs, 1),
            Urgency::Later => (Queue::Jobs, 2),
            Urgency::Archive => (Queue::Background, 1),
        };
        self.push(to, 0, 0, Task::Job(life, job));
    }

    /// The process has died, and its jobs must not touch its disk.
    pub fn drop_jobs(&mut self) {
        for queue in [Queue::Jobs, Queue::Background] {
            while self.take(queue, RANKS).is_some() {
                self.tasks -= 1;
            }
        }
    }

    fn take(&mut self, queue: Queue, ranks: usize) -> Option<(u64, Task)> {
        let (ranks, turns_us) =
            (&mut self.queues[queue as usize][..ranks], &mut self.turns_us[queue as usize]);
        if *turns_us > 0
            && let Some(fair::Entry { item: (us, task), .. }) = ranks[CLIENTS_LINKS].0.pop()
        {
            *turns_us = turns_us.saturating_sub(us);
            return Some((us, task));
        }
        *turns_us = 0;
        for (tasks, passes) in ranks.iter_mut() {
            *passes += usize::from(!tasks.is_empty());
        }
        let waiting = ranks.iter_mut().enumerate().filter(|(_, (tasks, _))| !tasks.is_empty());
        let (rank, (tasks, passes)) = waiting.min_by_key(|(_, (_, passes))| *passes <= PASSES_MAX)?;
        *passes = 0;
        let (us, task) = tasks.pop()?.item;
        if matches!((queue, rank), (Queue::Receive | Queue::Send, CLIENTS_LINKS)) {
            *turns_us = TURNS_US.saturating_sub(us);
        }
        Some((us, task))
    }

    /// Runs one thread for up to `slice_us`, and returns how long it had work for.
    pub fn run(&mut self, thread: usize, slice_us: u64, costs: &Costs, finished: &mut Vec<Task>) -> u64 {
        let ((queue, ranks), mut left_us) = (THREADS[thread], slice_us);
        while left_us > 0
            && let Some((us, task)) = self.running[thread].take().or_else(|| self.take(queue, ranks))
        {
            let (us, task) = match task {
                Task::Job(life, job) => {
                    let (urgency, done) = (job.urgency(), job.run());
                    let us = costs.of_job_us(urgency, &done);
                    (
                        self.pace.as_mut().map_or(us, |pace| pace.stretch(us)),
                        Task::Report(Event::HostTask(life, HostTask::Done(done))),
                    )
                }
                task => (us, task),
            };
            if us > left_us {
                self.running[thread] = Some((us - left_us, task));
                return slice_us;
            }
            (left_us, self.tasks) = (left_us - us, self.tasks - 1);
            match task {
                Task::Report(event) => self.push((Queue::Node, OWN), 0, 0, Task::Deliver(event)),
                task => finished.push(task),
            }
        }
        slice_us - left_us
    }
}
