//! Scripted troubles that no seed draws. Each is within the promises.

mod audits;
mod claims;
mod deeds;
mod draining;
mod edges;
mod false_folds;
mod gaps;
mod hogs;
mod indexes;
mod instalments;
mod large_pools;
mod lost_epochs;
mod lost_journals;
mod lost_volumes;
mod markers;
mod nearness;
mod oddities;
mod outages;
mod pruning;
mod reads;
mod repairers;
mod restarts;
mod sleepers;
mod slow_links;
mod snapshots;
mod uncertified;

use std::sync::Arc;
use std::time::Duration;

use client::{Booked, Booking, Error};
use proofs::{Height, Key, Shards};
use protocol::dissemination::ShreddedPayload;
use protocol::wire::{Content, Message, Proposal, SeatMessage};
use tokio::time::sleep;

use crate::brokers::Office;
use crate::network::MachineId;
use crate::world::{Sim, World};
use crate::{Character, Plan, story};

const PATIENCE: Duration = Duration::from_secs(30);

async fn book(office: &Office, key: &Key) -> Result<Booked, Error> {
    let booking = Booking::new(vec![vec![key.clone()]], office.fresh_value());
    office.broker.request().book(&booking).await.map(|done| done.value)
}

/// Equal, honest peers with the usual length of epoch, and no faults.
fn calm(peers: usize) -> Plan {
    let mut plan = Plan::new(1);
    (plan.settings.epoch_blocks, plan.settings.keepers_per_shard, plan.settings.crew) = (1000, 20, 5);
    (plan.settings.shards, plan.settings.fold_period) = (Shards::new(1).unwrap(), 4);
    Plan {
        stakes: vec![1000; peers],
        peers: (0..peers).map(|broker| Character { broker, ..Character::default() }).collect(),
        faults: Vec::new(),
        latency_ms: 20,
        slowness_ms: 5,
        ..plan
    }
}

fn with_liar(peers: usize, liar: MachineId) -> Plan {
    let mut plan = calm(peers);
    plan.peers[liar].is_faulty = true;
    plan
}

fn play(plan: Plan, script: impl AsyncFnOnce(&Sim)) {
    let played = proofs::memo::during(|| crate::catch(|| story::stage(plan, script)));
    played.unwrap_or_else(|why| panic!("{why}"));
}

async fn seconds(count: u64) {
    sleep(Duration::from_secs(count)).await;
}

/// Waits for `is_done`, and says whether it came about within `limit` seconds.
async fn within(sim: &Sim, limit: u64, is_done: impl Fn(&mut World) -> bool) -> bool {
    let deadline = sim.now_ms() + 1000 * limit;
    while !sim.with(&is_done) && sim.now_ms() < deadline {
        sleep(Duration::from_millis(50)).await;
    }
    sim.with(&is_done)
}

async fn reach(sim: &Sim, height: u64) {
    assert!(within(sim, 600, |world| world.outside.oracle.saved >= Height(height)).await);
}

fn kill(sim: &Sim, place: MachineId) {
    sim.with(|World { hosts, outside, .. }| hosts[place].kill(outside, false));
}

fn start(sim: &Sim, place: MachineId) {
    sim.with(|World { hosts, outside, .. }| hosts[place].release(outside, 0));
}

/// The messages that put `sealed` in place of the payload of an honest proposal.
fn propose(proposal: &Proposal, sealed: &ShreddedPayload) -> Option<impl Iterator<Item = Message>> {
    let content = Some(Content { payload: sealed.id(), ..proposal.content.clone()? });
    let proposal = SeatMessage::Proposal(Arc::new(Proposal { content, ..proposal.clone() }));
    let shreds =
        (0..sealed.count()).map(|index| SeatMessage::Shred { shred: sealed.shred(index), relay: false });
    Some([proposal].into_iter().chain(shreds).map(Message::from))
}
