//! Which faults strike whom, and when. The same flags and seed give the same plan on any machine.
//!
//! A new kind of fault needs a variant here, and its two arms in [`super::faults`].

mod spares;

use std::time::Duration;

use clap::ValueEnum;
use rand::seq::{SliceRandom, index};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::Args;

const CALM_MS: u64 = 3000;
const USUAL_MS_MAX: u64 = 8000;
/// How long the load goes on for each blow. If a repair takes longer, the next blow waits.
const REPAIR_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// kill -9 of up to a third of the peers
    Kill,
    /// The same again and again, so that they also die while they start
    CrashLoop,
    /// kill -9 of half the peers
    KillHalf,
    /// kill -9 of every peer
    KillAll,
    Pause,
    /// A pause of --longest seconds
    LongPause,
    /// Up to a third of the peers neither hear the rest nor are heard
    CutOff,
    /// They hear the rest, and are not heard
    Mute,
    /// They are heard, and hear nothing
    Deafen,
    /// They are cut off, and every client with them
    Strand,
    /// Two halves, neither with two-thirds of the seats
    Split,
    /// Every write past some point in a file fails
    FullDisk,
    /// A restart with one bit changed in each file
    FlipBit,
    /// A restart from an older copy of the disk
    RollBack,
    /// A restart with an empty disk
    Wipe,
    /// Every keeper of every shard loses its rows at once, so they must come from the blocks and the archive
    LoseRows,
    /// An empty, newly invited peer takes another's place. It has no steps, since the log sets its pace
    #[value(skip)]
    Churn,
    /// Every keeper of one shard is gone for good, with its disk. The step does not know who they will be
    #[value(skip)]
    DestroyKeepers,
    /// So is a fifth of the peers
    #[value(skip)]
    Destroy,
}

#[derive(Clone, Debug)]
pub struct Step {
    pub fault: Fault,
    pub victims: Vec<usize>,
    /// From the start of the load.
    pub begins: Duration,
    pub ends: Duration,
    /// For the choices that depend on what a disk holds by then.
    pub seed: u64,
}

pub struct Plan {
    pub steps: Vec<Step>,
    pub length: Duration,
    /// The order in which peers are replaced, if they are.
    pub churn: Option<Vec<usize>>,
}

impl Plan {
    /// Each round has every fault once, in an order of its own. A third of them begin before the last has ended.
    pub fn new(args: &Args) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(args.seed);
        let (peers, longest_ms) = (args.peers as usize, args.longest * 1000);
        let mut faults = match &args.only[..] {
            [] if args.timings => vec![Fault::Kill, Fault::Pause, Fault::Split, Fault::KillAll],
            [] => Fault::value_variants().iter().copied().filter(|fault| *fault != Fault::LoseRows).collect(),
            only => only.to_vec(),
        };
        let (mut steps, mut at_ms, mut end_ms) = (Vec::new(), CALM_MS, 0);
        for _ in 0..args.rounds {
            faults.shuffle(&mut random);
            // There is room for few damaged disks, and one may not have caught up before the next is due.
            let unlucky = index::sample(&mut random, peers, (peers - 1) / 3).into_vec();
            for &fault in &faults {
                let count = match fault {
                    Fault::KillAll | Fault::LoseRows => peers,
                    Fault::KillHalf | Fault::Split => peers / 2,
                    _ if args.timings => 1,
                    _ => random.random_range(1..=(peers - 1) / 3),
                };
                let victims = match fault {
                    Fault::FlipBit | Fault::RollBack | Fault::Wipe => unlucky[..count].to_vec(),
                    _ => index::sample(&mut random, peers, count).into_vec(),
                };
                let mut lasts_ms = match fault {
                    Fault::LongPause => longest_ms,
                    _ => random.random_range(1000..=longest_ms.min(USUAL_MS_MAX)),
                };
                let mut add = |begins_ms, ends_ms, seed| {
                    let [begins, ends] = [begins_ms, ends_ms].map(Duration::from_millis);
                    steps.push(Step { fault, victims: victims.clone(), begins, ends, seed });
                };
                if fault == Fault::CrashLoop {
                    let mut offset_ms = 0;
                    while offset_ms < lasts_ms {
                        add(at_ms + offset_ms, at_ms + offset_ms, 0);
                        offset_ms += 10 << random.random_range(0..8);
                    }
                    lasts_ms = offset_ms;
                } else {
                    add(at_ms, at_ms + lasts_ms, random.random());
                }
                end_ms = end_ms.max(at_ms + lasts_ms);
                at_ms = match fault {
                    Fault::KillAll if args.timings => end_ms + 20_000,
                    _ if args.timings => end_ms + 8000,
                    _ if fault != Fault::LongPause && random.random_ratio(1, 3) => at_ms + lasts_ms / 2,
                    _ => end_ms + random.random_range(500..=longest_ms.min(5000)),
                };
            }
        }
        // These leave no room for another damaged disk, and so come after the rounds.
        if let Some(fifths) = args.destroy {
            let order = index::sample(&mut random, peers, peers).into_vec();
            let fifths =
                order.chunks_exact(peers / 5).cycle().take(fifths).map(|each| (Fault::Destroy, each));
            at_ms = at_ms.max(end_ms);
            for (fault, victims) in [(Fault::DestroyKeepers, &[][..])].into_iter().chain(fifths) {
                let mut add = |fault, victims, at_ms| {
                    let at = Duration::from_millis(at_ms);
                    steps.push(Step { fault, victims, begins: at, ends: at, seed: 0 });
                };
                add(fault, victims.to_vec(), at_ms);
                add(Fault::KillAll, (0..peers).collect(), at_ms + random.random_range(0..REPAIR_MS / 2));
                at_ms += REPAIR_MS;
            }
        }
        // It comes last, when there is the most to rebuild.
        if args.only.is_empty() && !args.timings {
            end_ms = at_ms.max(end_ms) + CALM_MS;
            let at = Duration::from_millis(end_ms);
            steps.push(Step {
                fault: Fault::LoseRows,
                victims: (0..peers).collect(),
                begins: at,
                ends: at,
                seed: 0,
            });
        }
        // These are drawn last, so that the other steps are the same with them and without.
        let churn = args.churn.then(|| index::sample(&mut random, peers, peers).into_vec());
        let last_ms = at_ms.max(end_ms);
        let spares = peers..peers + args.spares();
        for step in steps.iter_mut().filter(|step| matches!(step.fault, Fault::KillAll | Fault::LoseRows)) {
            step.victims.extend(spares.clone());
        }
        steps.extend(spares::steps(spares, CALM_MS..last_ms, &mut random));
        Self { steps, length: Duration::from_millis(last_ms + CALM_MS), churn }
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(serde_json::json!(self).as_str().unwrap_or_default())
    }
}
