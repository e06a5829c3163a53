//! Carries out a plan. Liars and damaged disks that have not caught up never hold over 66 seats together, so
//! every promise must hold throughout.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use operator::members::code::Rights;
use proofs::seats::{QUORUM, SEATS};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use system::process::Signal;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::blows::Blows;
use super::churn::Churn;
use super::gateways::CALLING_BROKERS;
use super::peers::{Peer, has_caught_up};
use super::plan::{Fault, Plan, Step};
use super::wires::{CLIENTS, Cut, Wires, address_of};
use super::{Args, PATIENCE, disk, now_us, stakes};
use crate::dev::{Claims, Grower, Listed};

pub struct Faults {
    /// The first `voters` may hold seats. The rest are spares, which are there for their gateways.
    peers: Vec<Peer>,
    voters: usize,
    wires: Option<Wires>,
    /// By the step that made them.
    cuts: BTreeMap<usize, Vec<Cut>>,
    /// The honest peers whose disks were damaged, and that have not caught up since.
    damaged: BTreeSet<usize>,
    /// How many of those there may be.
    damaged_max: usize,
    /// The peers that ended by themselves.
    pub deaths: Vec<String>,
}

/// What became of a step. It was in force from `began_us` until `ended_us`, at least.
#[derive(Clone, Serialize)]
pub struct Struck {
    pub fault: Fault,
    pub victims: Vec<usize>,
    pub began_us: u64,
    pub ended_us: u64,
    pub skipped: Option<String>,
}

impl Struck {
    /// Whether it was aimed at the peers past the first `voters`, which then lead its victims.
    pub fn is_of_spares(&self, voters: usize) -> bool {
        self.victims.first().is_some_and(|first| *first >= voters)
    }
}

/// The most seats that one of `line` brokers can be drawn for: the parts of the line that its stake touches.
fn seats_max(line: usize, stakes_change: bool) -> usize {
    if stakes_change {
        let [least, most] = stakes::SHARES.map(|share| share as usize);
        return (most * SEATS).div_ceil(most + least * (line - 1)) + 1;
    }
    (0..line).map(|nth| ((nth + 1) * SEATS).div_ceil(line) - nth * SEATS / line).max().unwrap_or(SEATS)
}

impl Faults {
    pub fn new(args: &Args, peers: Vec<Peer>, wires: Option<Wires>) -> Result<Self> {
        let (count, liars) = (peers.len(), peers.iter().filter(|peer| peer.listed.liar).count());
        let room = |line| (SEATS - QUORUM) / seats_max(line, args.stakes);
        // A long pause can take a third of the others off the line, though it never leaves fewer than four.
        let faulty_max = ((count - (count - 1) / 3).max(4)..=count).map(room).min().unwrap_or(0);
        let Some(damaged_max) = faulty_max.checked_sub(liars) else {
            bail!("more than {faulty_max} liars could hold a third of the seats: lower --liars");
        };
        ensure!(
            args.destroy.is_none() || count / 5 + liars <= room(count),
            "the destroyed and the liars could hold a third of the seats: raise --peers or lower --liars"
        );
        let (cuts, damaged, deaths) = Default::default();
        Ok(Self { peers, voters: count, wires, cuts, damaged, damaged_max, deaths })
    }

    /// Enrols and starts `count` peers that write and keep rows but never vote, for the calling brokers in turn.
    /// Returns them, and those brokers' founders.
    pub async fn add_spares(&mut self, dir: &Path, count: usize, claims: &mut Claims) -> Result<Vec<Listed>> {
        let (grower, mut gateways) = (Grower::new(dir)?, Vec::from_iter(0..CALLING_BROKERS));
        for broker in (0..CALLING_BROKERS).cycle().take(count) {
            let (like, place) = (self.peers[broker].home(), self.peers.len());
            let mut spare = Peer::of(grower.enrol(&like, Some(broker as u32), Rights::Writer, claims).await?);
            if let Some(wires) = &mut self.wires {
                let (known, hidden) = spare.hide(place)?;
                wires.add(place, known, hidden).await?;
            }
            spare.start()?;
            self.peers.push(spare);
            gateways.push(place);
        }
        Ok(gateways.into_iter().map(|place| self.peers[place].listed.clone()).collect())
    }

    pub async fn follow(&mut self, plan: &Plan, dir: &Path, start: Instant) -> Result<Vec<Struck>> {
        let both = |(number, step): (usize, &Step)| [(step.begins, number, false), (step.ends, number, true)];
        let mut events: Vec<_> = plan.steps.iter().enumerate().flat_map(both).collect();
        events.sort();
        let mut churn = plan.churn.as_ref().map(|order| Churn::start(dir, order, &self.peers)).transpose()?;
        let (mut struck, mut replaced, mut blows) = (BTreeMap::new(), Vec::new(), None);
        for (at, number, is_end) in events {
            while let Some(churn) = &mut churn
                && let Ok(progress) = timeout_at(start + at, churn.next()).await
            {
                if let Some((place, began_us)) =
                    churn.advance(progress?, &mut self.peers, self.wires.as_mut()).await?
                {
                    let (fault, victims) = (Fault::Churn, vec![place]);
                    say!(
                        "{:>6.1} s  {fault:<10} {} is in place {place}",
                        start.elapsed().as_secs_f32(),
                        self.peers[place].listed.name
                    );
                    replaced.push(Struck { fault, victims, began_us, ended_us: now_us(), skipped: None });
                }
            }
            sleep_until(start + at).await;
            self.note_deaths();
            let step = &plan.steps[number];
            if !is_end {
                let (fault, mut victims) = (step.fault, step.victims.clone());
                if let Fault::DestroyKeepers | Fault::Destroy = fault {
                    let blows =
                        if let Some(blows) = &mut blows { blows } else { blows.insert(Blows::new(dir)?) };
                    blows.await_repair(&self.peers).await?;
                    if fault == Fault::DestroyKeepers {
                        victims = blows.keepers(&self.peers).await?;
                    }
                    self.kill(&victims);
                    blows.replace(&victims, &mut self.peers, self.wires.as_mut()).await?;
                }
                let skipped = self.begin(number, step).await?;
                struck.insert(number, Struck { fault, victims, began_us: now_us(), ended_us: 0, skipped });
            } else if let Some(struck) = struck.get_mut(&number).filter(|struck| struck.skipped.is_none()) {
                struck.ended_us = now_us();
                self.end(number, step, struck).await?;
                let (seconds, count) = (step.begins.as_secs_f32(), struck.victims.len());
                let lasted = (step.ends - step.begins).as_secs_f32();
                if !struck.is_of_spares(self.voters) {
                    say!("{seconds:>6.1} s  {:<10} {count} peers for {lasted:.1} s", step.fault);
                }
            }
        }
        Ok(struck.into_values().chain(replaced).collect())
    }

    /// Says why, if this fault cannot be had here.
    async fn begin(&mut self, number: usize, step: &Step) -> Result<Option<String>> {
        let mut random = ChaCha8Rng::seed_from_u64(step.seed);
        match step.fault {
            Fault::Kill | Fault::CrashLoop | Fault::KillHalf | Fault::KillAll => self.kill(&step.victims),
            Fault::Pause | Fault::LongPause => self.signal(&step.victims, Signal::Pause),
            Fault::CutOff | Fault::Mute | Fault::Deafen | Fault::Strand | Fault::Split => {
                self.cuts.insert(number, cuts(step, self.peers.len()));
                if !self.rewire().await? {
                    return Ok(Some("this system has only one loopback address".into()));
                }
            }
            Fault::FullDisk => {
                for peer in step.victims.iter().map(|victim| &self.peers[*victim]) {
                    // Just past the end of a file, so that a write is cut short.
                    let end = disk::files(&peer.listed.data)?.choose(&mut random).map_or(0, |file| file.1);
                    if let Err(why) = peer.limit_files(Some(end + random.random_range(0..100))) {
                        return Ok(Some(why.to_string()));
                    }
                }
            }
            Fault::RollBack => {
                for &victim in &step.victims {
                    let (data, older) = self.folders(victim);
                    self.peers[victim].kill();
                    disk::copy(&data, &older)?;
                    self.peers[victim].start()?;
                }
            }
            Fault::LoseRows => {
                self.kill(&step.victims);
                let disks = step.victims.iter().flat_map(|victim| self.peers[*victim].disks());
                disks.for_each(|data| _ = std::fs::remove_file(peer::rows_file(data)));
            }
            Fault::FlipBit | Fault::Wipe | Fault::Churn | Fault::DestroyKeepers | Fault::Destroy => {}
        }
        Ok(None)
    }

    async fn end(&mut self, number: usize, step: &Step, struck: &mut Struck) -> Result<()> {
        let mut random = ChaCha8Rng::seed_from_u64(step.seed);
        match step.fault {
            Fault::Kill | Fault::CrashLoop | Fault::KillHalf | Fault::KillAll | Fault::LoseRows => {
                self.start(&step.victims)?
            }
            Fault::Pause | Fault::LongPause => self.signal(&step.victims, Signal::Resume),
            Fault::CutOff | Fault::Mute | Fault::Deafen | Fault::Strand | Fault::Split => {
                self.cuts.remove(&number);
                self.rewire().await?;
            }
            Fault::FullDisk => {
                step.victims.iter().try_for_each(|each| self.peers[*each].limit_files(None))?
            }
            Fault::FlipBit | Fault::RollBack | Fault::Wipe => {
                if !struck.is_of_spares(self.voters) {
                    struck.victims = self.may_damage(&step.victims).await;
                }
                if struck.victims.is_empty() {
                    struck.skipped = Some("liars and damaged disks already held their 66 seats".into());
                }
                self.kill(&struck.victims);
                for (data, older) in struck.victims.iter().map(|victim| self.folders(*victim)) {
                    match step.fault {
                        Fault::FlipBit => disk::flip_bits(&data, &mut random)?,
                        // One that has joined since had an empty disk then.
                        Fault::RollBack if older.try_exists()? => disk::copy(&older, &data)?,
                        _ => disk::wipe(&data)?,
                    }
                }
                self.start(&struck.victims)?;
            }
            Fault::Churn | Fault::DestroyKeepers | Fault::Destroy => {}
        }
        Ok(())
    }

    /// As many of `victims` as there is room for, which then count as faulty.
    async fn may_damage(&mut self, victims: &[usize]) -> Vec<usize> {
        let behind = self.behind(self.damaged.iter().copied()).await;
        // It may have been the leaver's disk.
        self.damaged.retain(|place| behind.contains(place) || self.peers[*place].disks().count() > 1);
        let mut fits = |victim: &usize| {
            let is_faulty = self.peers[*victim].listed.liar || self.damaged.contains(victim);
            is_faulty || (self.damaged.len() < self.damaged_max && self.damaged.insert(*victim))
        };
        victims.iter().copied().filter(|victim| fits(victim)).collect()
    }

    async fn behind(&self, peers: impl Iterator<Item = usize>) -> BTreeSet<usize> {
        let ask = async |number: usize| (!has_caught_up(&self.peers[number].listed).await).then_some(number);
        join_all(peers.map(ask)).await.into_iter().flatten().collect()
    }

    /// Kills every peer at once, starts them all, and waits until the honest ones have caught up.
    pub async fn restart_all(&mut self) -> Result<()> {
        let all: Vec<_> = (0..self.peers.len()).collect();
        self.note_deaths();
        self.kill(&all);
        self.start(&all)?;
        let mut behind: BTreeSet<_> = all.into_iter().filter(|each| !self.peers[*each].listed.liar).collect();
        let deadline = Instant::now() + PATIENCE;
        while !behind.is_empty() {
            sleep(Duration::from_millis(500)).await;
            self.peers.iter_mut().try_for_each(Peer::check_alive)?;
            if Instant::now() > deadline {
                bail!("peers {behind:?} have not caught up {PATIENCE:?} after a restart");
            }
            behind = self.behind(behind.into_iter()).await;
        }
        Ok(())
    }

    pub fn note_deaths(&mut self) {
        let deaths = self.peers.iter_mut().filter_map(|peer| peer.check_alive().err());
        self.deaths.extend(deaths.map(|death| death.to_string()));
    }

    async fn rewire(&mut self) -> Result<bool> {
        let Some(wires) = &mut self.wires else { return Ok(false) };
        wires.set(self.cuts.values().flatten().cloned().collect()).await.map(|()| true)
    }

    /// A peer's data, and where an older copy of it is kept.
    fn folders(&self, peer: usize) -> (PathBuf, PathBuf) {
        let data = &self.peers[peer].listed.data;
        (data.clone(), data.with_extension("older"))
    }

    fn signal(&self, victims: &[usize], signal: Signal) {
        victims.iter().for_each(|victim| self.peers[*victim].signal(signal));
    }

    fn kill(&mut self, victims: &[usize]) {
        self.signal(victims, Signal::Kill);
        victims.iter().for_each(|victim| self.peers[*victim].kill());
    }

    fn start(&mut self, victims: &[usize]) -> Result<()> {
        victims.iter().try_for_each(|victim| self.peers[*victim].start())
    }
}

/// Unless they are stranded, clients reach both sides.
fn cuts(step: &Step, peers: usize) -> Vec<Cut> {
    let mut inside: BTreeSet<IpAddr> = step.victims.iter().copied().map(address_of).collect();
    let outside: BTreeSet<_> = (0..peers).map(address_of).filter(|each| !inside.contains(each)).collect();
    inside.extend((step.fault == Fault::Strand).then_some(CLIENTS));
    let (out, into) = (Cut(inside.clone(), outside.clone()), Cut(outside, inside));
    match step.fault {
        Fault::Mute => vec![out],
        Fault::Deafen => vec![into],
        _ => vec![out, into],
    }
}
