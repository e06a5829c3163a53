//! Appointments at facilities of uneven size and traffic, and Monday's races for doors and pallets.

use std::collections::VecDeque;
use std::iter;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use serde_json::json;

use super::{Args, Dice, Name, contests, load_name, merge};
use crate::freight::{Ask, OPENS_MINUTE, Op, SLOT_MINUTES, SLOTS_A_DAY, What, Wish};

const ZIPF_EXPONENT: f64 = 0.8;
const DOORS_MIN: u32 = 4;
const DOORS_MAX: u32 = 60;
const SLOTS_MIN: u32 = 4;
const SLOTS_MAX: u32 = 8;
/// The longest appointment must end by closing time.
const STARTS_A_DAY: u32 = SLOTS_A_DAY - SLOTS_MAX + 1;
const NAMES_A_DOOR: f64 = 0.3;
const REQUESTS_A_FACILITY: f64 = 50.0;
/// Requests for each door and start. At this density a sixth of those that name a door find it taken: 5% of all.
const DENSITY: f64 = 0.036;
/// A facility that would be booked further ahead than this gets more doors, up to the most.
const DAYS_AHEAD: u32 = 30;
/// In the mix, as shares of the writes. Searches come on top.
const MOVES: f64 = 0.10;
const CANCELLATIONS: f64 = 0.05;
const SPACE: f64 = 0.10;
const SEARCHES: f64 = 0.10;
/// A run's 26 pallets get this many requests, of 2.5 pallets on average.
const REQUESTS_A_RUN: f64 = 8.0;
/// How many of the latest appointments may still be moved or cancelled.
const RECENT_MAX: usize = 100_000;
const RACERS: u32 = 500;
const RACE_HOURS: u32 = 4;
const RACE_PALLETS: u32 = 4;

pub fn ops(args: &Args, rate: f64) -> Box<dyn Iterator<Item = Op>> {
    match args.name {
        Name::DoorRace | Name::PalletRace => {
            Box::new(merge(races(args).into_iter(), trade(args, Name::Appointments, rate)))
        }
        name => Box::new(trade(args, name, rate)),
    }
}

struct Facility {
    name: String,
    doors: u32,
    /// Its requests are spread over this many starts, from this one.
    starts: u32,
    first_start: u32,
}

struct Maker {
    dice: Dice,
    seed: u64,
    brokers: u32,
}

impl Maker {
    fn new(args: &Args, name: Name) -> Self {
        Self { dice: Dice::new(name, args.seed), seed: args.seed, brokers: args.brokers }
    }

    fn broker(&mut self) -> u32 {
        self.dice.below(self.brokers)
    }

    /// `what` is given the name for a load of its own.
    fn op(&mut self, at_ms: u64, broker: u32, place: &str, what: impl FnOnce(String) -> What) -> Op {
        let id = self.dice.next_id();
        let what = what(load_name(self.seed, id));
        let has_key = !what.is_setup() && !matches!(what, What::Search { .. });
        let request_key = has_key.then(|| format!("{:032x}", self.dice.random.random::<u128>()));
        Op::new(id, at_ms, broker, Ask { place: place.to_owned(), what, request_key })
    }

    fn setup(&mut self, place: &str, what: What) -> Op {
        let owner = self.broker();
        self.op(0, owner, place, |_| what)
    }

    fn appoint(&mut self, at_ms: u64, broker: u32, place: &str, wish: Wish) -> Op {
        let details = json!({
            "carrier": format!("MC-{:06}", self.dice.below(1_000_000)),
            "purchase_order": format!("PO-{:08}", self.dice.below(100_000_000)),
            "pounds": 10_000 + self.dice.below(35_000),
        });
        self.op(at_ms, broker, place, |load| What::Appoint { wish, load, details })
    }

    fn facility(&mut self, name: String, requests: f64) -> Facility {
        let door_starts = requests / DENSITY;
        let doors_needed = (door_starts / f64::from(DAYS_AHEAD * STARTS_A_DAY)) as u32;
        let doors = (DOORS_MIN + self.dice.below(DOORS_MAX - DOORS_MIN + 1)).max(doors_needed.min(DOORS_MAX));
        let starts = (door_starts / f64::from(doors)) as u32 + 1;
        Facility { name, doors, starts, first_start: self.dice.below(5 * STARTS_A_DAY) }
    }

    fn wish(&mut self, facility: &Facility) -> Wish {
        let start = facility.first_start + self.dice.below(facility.starts);
        Wish {
            day: start / STARTS_A_DAY,
            minute: OPENS_MINUTE + start % STARTS_A_DAY * SLOT_MINUTES,
            minutes: (SLOTS_MIN + self.dice.below(SLOTS_MAX - SLOTS_MIN + 1)) * SLOT_MINUTES,
            door: self.dice.chance(NAMES_A_DOOR).then(|| self.dice.below(facility.doors)),
        }
    }
}

/// Steady load: new appointments alone, or the whole mix.
fn trade(args: &Args, name: Name, rate: f64) -> impl Iterator<Item = Op> + use<> {
    let (mut maker, is_mix, seconds) = (Maker::new(args, name), name == Name::Freight, args.seconds);
    let (requests, prefix) = (rate * seconds, format!("s{}-{}", args.seed, name as u8));
    let count = (requests / REQUESTS_A_FACILITY).ceil().min(100_000.0) as u32;
    let weights = Vec::from_iter((1..=count).map(|rank| f64::from(rank).powf(-ZIPF_EXPONENT)));
    let requests_a_weight = requests / weights.iter().sum::<f64>();
    let facility = |(rank, weight)| maker.facility(format!("{prefix}-f{rank}"), weight * requests_a_weight);
    let facilities = Vec::from_iter(weights.iter().copied().enumerate().map(facility));
    let popularity = WeightedIndex::new(weights).ok();

    let runs = if is_mix { (requests * SPACE / REQUESTS_A_RUN).ceil() as u32 } else { 0 };
    let run = move |number: u32| (format!("{prefix}-t{number}"), number % DAYS_AHEAD);
    let mut setup = Vec::new();
    for Facility { name, doors, .. } in &facilities {
        setup.push(maker.setup(name, What::Facility { doors: *doors }));
    }
    setup.extend((0..runs).map(&run).map(|(name, day)| maker.setup(&name, What::Run { day, pallets: 26 })));

    let searches = if is_mix { SEARCHES } else { 0.0 };
    // Each appointment's id, broker and facility.
    let mut recent = VecDeque::<(u64, u32, usize)>::new();
    setup.into_iter().chain(iter::from_fn(move || {
        let at_ms = maker.dice.next_arrival_ms(rate * (1.0 + searches), seconds)?;
        let (broker, rank) = (maker.broker(), maker.dice.random.sample(popularity.as_ref()?));
        let (place, wish) = (&facilities[rank].name, maker.wish(&facilities[rank]));
        if maker.dice.chance(searches / (1.0 + searches)) {
            return Some(
                maker.op(at_ms, broker, place, |_| What::Search { day: wish.day, minutes: wish.minutes }),
            );
        }
        let draw = if is_mix { maker.dice.random.random() } else { 1.0 };
        if draw < SPACE {
            let ((trailer, day), pallets) = (run(maker.dice.below(runs)), 1 + maker.dice.below(4));
            return Some(maker.op(at_ms, broker, &trailer, |load| What::Space { day, pallets, load }));
        }
        if draw < SPACE + MOVES + CANCELLATIONS && !recent.is_empty() {
            let chosen = maker.dice.below(recent.len() as u32) as usize;
            let (of, broker, rank) = recent[chosen];
            let what = if draw < SPACE + MOVES {
                What::Move { of, wish: maker.wish(&facilities[rank]) }
            } else {
                recent.swap_remove_front(chosen);
                What::Cancel { of }
            };
            return Some(maker.op(at_ms, broker, &facilities[rank].name, |_| what));
        }
        let op = maker.appoint(at_ms, broker, place, wish);
        if recent.len() == RECENT_MAX {
            recent.pop_front();
        }
        recent.push_back((op.id, broker, rank));
        Some(op)
    }))
}

/// Each race is for 240 places, at a facility or on a run of its own. The brokers have equal numbers of entries.
fn races(args: &Args) -> Vec<Op> {
    let (mut maker, mut ops) = (Maker::new(args, args.name), Vec::new());
    let is_for_doors = args.name == Name::DoorRace;
    for (race, at_ms) in contests::times_ms(args).enumerate() {
        let place = format!("s{}-{}-race{race}", args.seed, args.name as u8);
        let run = What::Run { day: 0, pallets: DOORS_MAX * RACE_HOURS * RACE_PALLETS };
        ops.push(maker.setup(&place, if is_for_doors { What::Facility { doors: DOORS_MAX } } else { run }));
        let mut brokers =
            Vec::from_iter((0..args.rivals.unwrap_or(RACERS)).map(|racer| racer % args.brokers));
        brokers.shuffle(&mut maker.dice.random);
        for (broker, racer) in brokers.into_iter().zip(0..) {
            let op = if is_for_doors {
                let wish = Wish { day: 0, minute: (8 + racer % RACE_HOURS) * 60, minutes: 60, door: None };
                maker.appoint(at_ms, broker, &place, wish)
            } else {
                maker.op(at_ms, broker, &place, |load| What::Space { day: 0, pallets: RACE_PALLETS, load })
            };
            ops.push(Op { tag: Some("race".to_owned()), ..op });
        }
    }
    ops.sort_by_key(|op| op.at_ms);
    ops
}
