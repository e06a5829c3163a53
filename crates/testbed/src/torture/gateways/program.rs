//! A broker's program, which sends each request to any of the broker's gateways as soon as the last is answered.
//!
//! It books a slot, moves it a few times and releases it, among rivals who want the same few slots. So nearly every
//! request rests on a write that was confirmed a moment ago, by another gateway.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Shared;
use super::record::{Ask, Ending, Held, Reply, Request};

/// A program gives up on a call after this long, so every stall leaves some answers lost.
const WAIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// How many slots are on offer at any time.
const SLOTS: u64 = 32;
/// One slot is replaced by a new one this often, or those that were abandoned would fill the door.
const SLOT_LASTS_MS: u64 = 1000;

pub struct Program {
    shared: Arc<Shared>,
    broker: usize,
    name: String,
    random: ChaCha8Rng,
    /// The highest height that any gateway has shown it.
    height: u64,
    /// The gateway that the next request must go to first.
    first: Option<usize>,
    requests: Vec<Request>,
}

impl Program {
    pub fn new(shared: Arc<Shared>, broker: usize, seed: u64) -> Self {
        let (name, random) = (format!("program {seed}"), ChaCha8Rng::seed_from_u64(seed));
        Self { shared, broker, name, random, height: 0, first: None, requests: Vec::new() }
    }

    /// Books and adds until the run ends.
    pub fn trade(mut self) -> Vec<Request> {
        let (mut held, mut freed) = (None::<Held>, None);
        while !self.shared.has_ended() {
            match self.random.random_range(0..10) {
                0 => self.add(),
                1 => self.look(held.as_ref().or(freed.as_ref())),
                _ => {
                    let before = held.clone();
                    held = self.change(held, freed.take());
                    freed = before.filter(|before| held.as_ref().is_none_or(|now| now.keys != before.keys));
                }
            }
        }
        self.requests
    }

    /// Changes its booking through any gateway and, a moment later, through this one, until the run ends. So when
    /// this one restarts, it is likely to be asked about a booking that it has not heard of.
    pub fn follow_up(mut self, gateway: usize) -> Vec<Request> {
        let mut held = None;
        while !self.shared.has_ended() {
            held = self.change(held, None);
            if held.is_some() {
                sleep(Duration::from_millis(self.random.random_range(0..1000)));
                self.first = Some(gateway);
                held = self.change(held, None);
            }
        }
        self.requests
    }

    /// Reads at one gateway until the run ends: now and then, but at once when that gateway comes back.
    pub fn poll(mut self, gateway: usize) -> Vec<Request> {
        while !self.shared.has_ended() {
            let ask = Ask::Get { key: self.slot(), min_height: 0 };
            let mut request = self.request(ask, false);
            match self.shared.gateways[self.broker][gateway].call(&mut request, WAIT) {
                Reply::Read { .. } => sleep(Duration::from_millis(self.random.random_range(0..500))),
                _ => sleep(RETRY_PAUSE),
            }
            if !matches!(request.calls[0].reply, Reply::Unreachable) {
                self.requests.push(request);
            }
        }
        self.requests
    }

    /// Books, moves or releases, and returns what it then holds. A booking that is in doubt is abandoned, so that
    /// each write in the log can be only one request's.
    fn change(&mut self, held: Option<Held>, freed: Option<Held>) -> Option<Held> {
        let value = self.next_name();
        let mut any_of: Vec<_> = (0..self.random.random_range(1..=3)).map(|_| self.choice()).collect();
        if let Some(freed) = freed.filter(|_| self.random.random_bool(0.5)) {
            any_of[0] = freed.keys;
        }
        any_of.retain(|keys| held.iter().all(|held| keys.iter().all(|key| !held.keys.contains(key))));
        let ask = match (held.clone(), self.random.random_range(0..3)) {
            (Some(from), kind) if kind == 0 || any_of.is_empty() => Ask::Release(from),
            (Some(from), 1) => Ask::Move { from, any_of },
            (replaces, _) => Ask::Book { any_of, value, replaces },
        };
        let request = self.write(ask);
        match request.result() {
            Some(answer) if answer.result == Ending::Booked => {
                let (any_of, value) = request.ask.takes()?;
                Some(Held { keys: any_of.get(answer.choice?)?.clone(), value: value.into() })
            }
            Some(answer) if answer.result != Ending::Taken => None,
            None if request.calls.iter().any(|call| call.reply.is_in_doubt()) => None,
            _ => held,
        }
    }

    /// Reads the counter at one gateway, and writes the sum through any.
    fn add(&mut self) {
        let [counter, signature] = ["pallets", "added-by"].map(|name| self.shared.folder.clone() + name);
        let Some(Reply::Read { height, rows }) = self.read(Ask::Get { key: counter.clone(), min_height: 0 })
        else {
            return;
        };
        let count = rows.first().and_then(|row| row.value.as_ref()?.parse().ok()).unwrap_or(0);
        let (sum, name) = (count + self.random.random_range(1..10), self.next_name());
        self.write(Ask::Add { read_height: height, counter, sum, signature, name });
    }

    /// Lists the door, or reads back what it has just written.
    fn look(&mut self, written: Option<&Held>) {
        let min_height = if self.random.random_bool(0.5) { self.height } else { 0 };
        let ask = match written.filter(|_| self.random.random_bool(0.7)) {
            Some(held) => Ask::Get { key: held.keys[0].clone(), min_height },
            None => Ask::List { folder: self.shared.folder.clone() },
        };
        self.read(ask);
    }

    fn read(&mut self, ask: Ask) -> Option<Reply> {
        let request = self.request(ask, false);
        self.send(request).calls.last().map(|call| call.reply.clone())
    }

    /// Half of the writes have a request key.
    fn write(&mut self, ask: Ask) -> &Request {
        let has_key = self.random.random_bool(0.5);
        let request = self.request(ask, has_key);
        self.send(request)
    }

    /// A request with a key is sent until it has a result, and now and then once more. Any other is sent again only
    /// if it did not arrive.
    fn send(&mut self, mut request: Request) -> &Request {
        while !self.shared.has_ended() {
            let (gateways, first) = (&self.shared.gateways[self.broker], self.first.take());
            let gateway = &gateways[first.unwrap_or_else(|| self.random.random_range(0..gateways.len()))];
            let has_key = request.key.is_some();
            let reply = gateway.call(&mut request, WAIT);
            self.height = self.height.max(reply.height().unwrap_or(0));
            match reply {
                Reply::Unreachable => (self.first, _) = (first, request.calls.pop()),
                _ if !has_key || reply.is_abort() => break,
                _ if reply.result().is_some() && self.random.random_bool(0.7) => break,
                _ if reply.result().is_some() => continue,
                _ => {}
            }
            sleep(RETRY_PAUSE);
        }
        self.requests.push(request);
        &self.requests[self.requests.len() - 1]
    }

    fn request(&self, ask: Ask, has_key: bool) -> Request {
        Request { broker: self.broker, ask, key: has_key.then(|| self.next_name()), calls: Vec::new() }
    }

    /// Names the next request, and what it writes.
    fn next_name(&self) -> String {
        format!("{} request {}", self.name, self.requests.len())
    }

    fn choice(&mut self) -> Vec<String> {
        let mut keys: Vec<_> = (0..self.random.random_range(1..=2)).map(|_| self.slot()).collect();
        keys.dedup();
        keys
    }

    fn slot(&mut self) -> String {
        let first = self.shared.origin.elapsed().as_millis() as u64 / SLOT_LASTS_MS;
        format!("{}{:05}", self.shared.folder, first + self.random.random_range(0..SLOTS))
    }
}
