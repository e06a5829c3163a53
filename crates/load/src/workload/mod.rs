//! Makes traces. The same arguments give the same trace on any machine, and two seeds never share a key,
//! so that one federation can take trace after trace.

mod bookings;
mod contests;
mod freight;
mod hot_key;
mod mixed;
mod read_back;

use std::io::{self, BufWriter, Write};
use std::iter;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::read_back::read_back;
use crate::trace::{Ask, Book, Op};
use crate::{Part, lines};

/// Print a trace for `bench` to run
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    pub name: Name,
    /// Writing operations a second, with reads on top [default: 100]. For the races and `counter`, the rate
    /// of the bookings in the background [default: none]
    #[arg(long)]
    pub rate: Option<f64>,
    #[arg(long, default_value_t = 10.0)]
    pub seconds: f64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    pub brokers: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Book in the `held` namespace instead of `dock`
    #[arg(long)]
    pub held: bool,
    /// Print only the operations of the brokers whose number is I modulo N
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub part: Part,
    /// What the brokers of a `race` ask for
    #[arg(long, default_value = "ranked")]
    pub shape: Shape,
    /// The time from one race, or one rush on the counters, to the next
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    pub period_ms: u64,
    /// How many of the brokers take part in each race or rush [default: all]. For `door-race` and `pallet-race`,
    /// how many requests do [default: 500]
    #[arg(long)]
    pub rivals: Option<u32>,
    /// How many counters `counter` adds to
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub counters: u32,
    /// The histories whose keys `read-back` reads
    #[arg(long, num_args = 1.., required_if_eq("name", "read-back"))]
    pub history: Vec<PathBuf>,
    /// Have `read-back` read each shard's keys together, which asks far fewer keepers
    #[arg(long)]
    pub by_shard: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Name {
    /// A day's trade: bookings, moves, cancellations and reads, with a few very busy docks and brokers
    Bookings,
    /// Brokers race for a fresh set of slots, all at the same instant
    Race,
    /// Brokers add to the same counters, all at the same instant
    Counter,
    /// Every kind of operation on a handful of keys, for fault tests
    Mixed,
    /// Reads every key that some histories wrote or might have written
    ReadBack,
    /// Every broker puts to the same key, and some read it
    HotKey,
    /// New appointments over HTTP, at facilities of 4 to 60 doors, of which a few are very busy
    Appointments,
    /// Those appointments with moves, cancellations, searches and trailer space
    Freight,
    /// Requests for 240 appointments at one facility's 60 doors, all at the same instant
    DoorRace,
    /// Requests for 4 pallets each of one run's 960, all at the same instant
    PalletRace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Shape {
    /// The same 32 slots in the same order
    Ranked,
    /// 8 of the 32 slots each, in an order of its own
    Overlapping,
    /// One slot
    Single,
}

impl Args {
    /// What the command line gives with these flags and no others.
    pub fn new(name: Name, rate: f64, seconds: f64, brokers: u32, seed: u64) -> Self {
        Self {
            name,
            rate: Some(rate),
            seconds,
            brokers,
            seed,
            held: false,
            part: Part::WHOLE,
            shape: Shape::Ranked,
            period_ms: 1000,
            rivals: None,
            counters: 1,
            history: Vec::new(),
            by_shard: false,
        }
    }

    fn checked_rate(&self) -> Result<f64> {
        let is_contest = matches!(self.name, Name::Race | Name::Counter | Name::DoorRace | Name::PalletRace);
        let rate = self.rate.unwrap_or(if is_contest { 0.0 } else { 100.0 });
        ensure!((0.0..1e9).contains(&rate), "--rate must be a number of operations a second, from 0 up");
        ensure!((0.0..1e9).contains(&self.seconds), "--seconds must be a length of time, from 0 up");
        Ok(rate)
    }

    fn namespace(&self) -> &'static str {
        if self.held { "held" } else { "dock" }
    }
}

/// Prints the trace.
pub fn run(args: &Args) -> Result<()> {
    match write(args, io::stdout().lock()) {
        // Whoever reads it has seen enough.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => Ok(()),
        result => result,
    }
}

pub fn write(args: &Args, out: impl Write) -> Result<()> {
    let mut out = BufWriter::with_capacity(1 << 20, out);
    if matches!(args.name, Name::Appointments | Name::Freight | Name::DoorRace | Name::PalletRace) {
        let mut ops = freight::ops(args, args.checked_rate()?).filter(|op| args.part.holds(op.broker));
        ops.try_for_each(|op| lines::write(&mut out, &op))?;
    } else {
        ops(args)?.try_for_each(|op| lines::write(&mut out, &op))?;
    }
    Ok(out.flush()?)
}

/// The operations of a trace of plain keys in order, made as they are asked for.
pub fn ops(args: &Args) -> Result<impl Iterator<Item = Op>> {
    let rate = args.checked_rate()?;
    let ops: Box<dyn Iterator<Item = Op>> = match args.name {
        Name::Bookings => Box::new(bookings::ops(args, rate)),
        Name::Race | Name::Counter => Box::new(merge(bookings::ops(args, rate), contests::ops(args))),
        Name::Mixed => Box::new(mixed::ops(args, rate)),
        Name::HotKey => Box::new(hot_key::ops(args, rate)),
        Name::ReadBack => Box::new(read_back(&args.history, rate, args.by_shard)?.into_iter()),
        name => bail!("{name:?} is no workload of plain keys"),
    };
    Ok(ops.filter(|op| args.part.holds(op.broker)))
}

fn merge<A>(
    left: impl Iterator<Item = Op<A>>,
    right: impl Iterator<Item = Op<A>>,
) -> impl Iterator<Item = Op<A>> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    iter::from_fn(move || {
        let limit_ms = right.peek().map_or(u64::MAX, |op| op.at_ms);
        left.next_if(|op| op.at_ms <= limit_ms).or_else(|| right.next())
    })
}

/// One workload's randomness, ids and clock.
struct Dice {
    random: ChaCha8Rng,
    id: u64,
    now_ms: f64,
}

impl Dice {
    /// Each workload and seed has its own billion ids, so that several traces can be checked as one.
    /// All stay under 2^53, which is as far as some JSON readers count.
    fn new(name: Name, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(name as u64);
        Self { random, id: (seed % 100_000 * 10 + name as u64) * 1_000_000_000, now_ms: 0.0 }
    }

    fn next_id(&mut self) -> u64 {
        self.id += 1;
        self.id
    }

    /// The time of the next Poisson arrival, if it comes before the end.
    fn next_arrival_ms(&mut self, rate: f64, seconds: f64) -> Option<u64> {
        self.now_ms -= (1.0 - self.random.random::<f64>()).ln() * 1000.0 / rate;
        (self.now_ms < seconds * 1000.0).then_some(self.now_ms as u64)
    }

    fn chance(&mut self, odds: f64) -> bool {
        self.random.random_bool(odds)
    }

    fn below(&mut self, count: u32) -> u32 {
        self.random.random_range(0..count)
    }

    /// Zipf's law: the nth is chosen about 1/n as often as the first.
    fn skewed_below(&mut self, count: u32) -> u32 {
        ((f64::from(count) + 1.0).powf(self.random.random()) as u32).clamp(1, count) - 1
    }
}

fn load_name(seed: u64, id: u64) -> String {
    format!("L{seed}-{}", id % 10_000_000_000)
}

/// A booking with a value of its own, and a record in its broker's namespace.
fn booking(seed: u64, id: u64, broker: u32, any_of: Vec<Vec<String>>, replaces: Option<u64>) -> Ask {
    let load = load_name(seed, id);
    let also = [(format!("@b{broker}/loads/{load}/booking"), Some("yes".to_owned()))].into();
    Ask::Book(Book { any_of, value: format!("load {load}"), also, replaces })
}

/// The `day`th day from 2027-01-01, in a calendar whose months all have 28.
fn date(day: u64) -> String {
    format!("{}-{:02}-{:02}", 2027 + day / 336, day / 28 % 12 + 1, day % 28 + 1)
}

fn half_hour(slot: u64) -> String {
    format!("{:02}{:02}", slot / 2, slot % 2 * 30)
}
