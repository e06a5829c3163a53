//! What one seat spends on one booking, from a payload's bytes to its piece of the block. Folds are not counted.
//!
//!     cargo run --release -p harborline-protocol --example seat -- [BOOKINGS_A_BLOCK [SHARDS [AGE]]]
//!
//! AGE is how many blocks before the tip each booking read.

use std::time::{Duration, Instant};

use fixtures::{Log, found, secret};
use harborline_protocol::ledger::{Block, Payload};
use proofs::committee::Seats;
use proofs::genesis::Settings;
use proofs::{Hash, Shards};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BROKERS: u32 = 1000;
/// The first 64 only fill the window.
const BLOCKS: usize = 64 + 24;

fn main() {
    let argument = |place, usual| std::env::args().nth(place).map_or(usual, |text| text.parse().unwrap());
    let (bookings, shards, age): (usize, _, _) =
        (argument(1, 8000), argument(2, 1024), argument(3, 3) as u64);
    let settings = Settings { shards: Shards::new(shards).unwrap(), ..Settings::default() };
    let mut log = Log::new(found(&[(1, 1); BROKERS as usize], settings));
    let signers: Vec<_> = (0..BROKERS).map(|broker| secret(&format!("b{broker}.0"))).collect();

    let (mut stages, mut payload_bytes) = ([const { Vec::new() }; 4], 0);
    for block in 0..BLOCKS {
        let booking = |number: usize| {
            let lot = Hash::of("booking", &(block as u64, number as u64)).number();
            // Broker n books about 1/n as often as the busiest.
            let broker = f64::from(BROKERS).powf((lot % 1000) as f64 / 1000.0) as usize - 1;
            let mut draft = log.draft(0, &format!("@b{broker}/loads/L{block}-{number}/booking=yes"));
            draft.signer = signers[broker].clone();
            let door = format!("dock/ORD-{}-door3/2027-01-{block:02}", lot % 1_000_000);
            let slots = (0..=lot >> 62).map(|slot| format!("{door}/{slot}800:=load-L{block}-{number}"));
            draft.read_at(log.tip.id.height.0.saturating_sub(age)).choosing(slots).sign()
        };
        let signed: Vec<_> = (0..bookings).map(booking).collect();
        let (bytes, (pool, opening)) = (log.payload(&[log.batch(&signed)]), log.opening());
        let committee = pool.committee(opening.round);
        payload_bytes = bytes.len();

        let mut last = Instant::now();
        let mut lap =
            |stage: usize| stages[stage].push(std::mem::replace(&mut last, Instant::now()).elapsed());
        Payload::check(bytes.clone().into(), &committee, Seats::default()).unwrap();
        lap(0);
        let payload = Payload::check(bytes.into(), &committee, Seats::from_iter([block])).unwrap();
        lap(1);
        let ran = log.tip.decide(&pool, &opening, &payload);
        lap(2);
        drop((payload, ran.coded));
        lap(3);
        assert_eq!(ran.block.state.header().transactions as usize, bookings);
        log.push(Block { runs: None, ..ran.block });
    }

    let each = |times: &mut Vec<Duration>| {
        let times = &mut times[64..];
        times.sort();
        times[times.len() / 2].as_secs_f64() * 1e6 / bookings as f64
    };
    let [decoding, checking, deciding, freeing] = stages.each_mut().map(each);
    let checking = checking - decoding;
    println!("{} bytes a booking", payload_bytes / bookings);
    println!(
        "{:.1} µs a booking: decoding {decoding:.1}, checking {checking:.1}, deciding {deciding:.1}, freeing {freeing:.1}",
        decoding + checking + deciding + freeing
    );
}
