//! One client and its brokers, on one thread that takes each operation from its line of the trace to its line
//! of the history. A booking that passes between cores costs half as much again, in cache misses and wake-ups.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{mpsc, watch};

use super::drive::{Desk, Earlier, Finished};
use super::record::{self, Clock};
use super::tally::{Tally, Timed};
use crate::lines;
use crate::trace::{Ask, Follows, Op};

pub struct Office {
    pub desks: HashMap<u32, Arc<Desk>>,
    /// The bookings that are later released or replaced, and how often.
    pub wanted: Arc<HashMap<u64, u32>>,
    /// An operation that finds this many others begun and not yet in the history fails at once.
    pub under_way_max: usize,
    pub clock: Clock,
    pub books: Arc<Books>,
}

/// What an office has to show so far. No operation waits for the disk.
pub struct Books(Mutex<Entries>);

struct Entries {
    tally: Tally,
    /// Lines for the history, and how many.
    unwritten: (Vec<u8>, usize),
    under_way: usize,
}

impl Books {
    pub fn new(tally: Tally) -> Self {
        Self(Mutex::new(Entries { tally, unwritten: Default::default(), under_way: 0 }))
    }

    /// Returns how many others are under way.
    pub fn begin(&self) -> usize {
        let under_way = &mut self.0.lock().under_way;
        std::mem::replace(under_way, *under_way + 1)
    }

    fn end(&self, finished: Finished, clock: Clock) {
        let timed = record::of(finished, clock);
        self.write_down(&timed.record);
        self.count(timed);
    }

    /// Takes the history's line for an operation that has begun.
    pub fn write_down(&self, record: &impl Serialize) {
        let (bytes, count) = &mut self.0.lock().unwritten;
        lines::write(bytes, record).expect("a vector takes any bytes");
        *count += 1;
    }

    pub fn count(&self, timed: Timed) {
        self.0.lock().tally.add(timed);
    }

    pub fn write(&self, history: &mut impl Write) -> io::Result<()> {
        let (bytes, count) = std::mem::take(&mut self.0.lock().unwritten);
        history.write_all(&bytes).map(|()| self.0.lock().under_way -= count)
    }

    pub fn add_to(&self, sum: &mut Tally) {
        sum.absorb(std::mem::take(&mut self.0.lock().tally));
    }
}

impl Office {
    /// Starts each operation as a task of its own, when it is due. Each task holds the books until it has ended.
    pub async fn run(self, mut pages: mpsc::Receiver<Vec<u8>>) -> Result<()> {
        let Self { desks, wanted, under_way_max, clock, books } = self;
        // What each broker's wanted bookings won, and how many operations have yet to ask.
        let mut bookings: HashMap<(u32, u64), (Earlier, u32)> = HashMap::new();
        while let Some(page) = pages.recv().await {
            for line in page.split_inclusive(|byte| *byte == b'\n') {
                let op: Op = lines::parse(line)?;
                let due = clock.reach(op.at_ms).await;
                let earlier = op.ask.follows().and_then(|id| {
                    let (earlier, times) = bookings.remove(&(op.broker, id))?;
                    bookings.extend((times > 1).then(|| ((op.broker, id), (earlier.clone(), times - 1))));
                    Some(earlier)
                });
                let wanted = wanted.get(&op.id).filter(|_| matches!(op.ask, Ask::Book(_)));
                let won = wanted.map(|&times| {
                    let (won, earlier) = watch::channel(None);
                    bookings.insert((op.broker, op.id), (earlier, times));
                    won
                });
                let desk = desks.get(&op.broker).context("the trace changed while it was being run")?.clone();
                let (books, has_room) = (books.clone(), books.begin() < under_way_max);
                tokio::spawn(
                    async move { books.end(desk.run(op, due, earlier, won, has_room).await, clock) },
                );
            }
        }
        Ok(())
    }
}
