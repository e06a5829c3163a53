//! Catching up when the founders have gone and no one has some epochs in the middle of the log.

use std::ops::RangeInclusive;

use proofs::bundle::Manifest;
use proofs::{Epoch, PeerKey};
use protocol::wire::{Answer, Cannot};

use super::*;
use crate::churn;
use crate::host::{Disks, Restore};

const FOUNDERS: usize = 4;
const LOST: RangeInclusive<Epoch> = Epoch(3)..=Epoch(5);

fn deny_the_lost(_: MachineId, to: &[PeerKey], message: &Message) -> Option<Vec<(Vec<PeerKey>, Message)>> {
    let Message::Answer { id, advance, answer } = message else { return None };
    let is_lost = match answer {
        Answer::Header => LOST.contains(&advance.as_ref()?.header.leaf.header.epoch),
        Answer::Headers(headers) => headers.iter().any(|it| LOST.contains(&it.leaf.header.epoch)),
        Answer::Roster(roster) => LOST.contains(&roster.epoch),
        Answer::Manifest(it) => {
            matches!(&**it, Manifest::Epoch { roster, .. } if LOST.contains(&roster.epoch))
        }
        _ => false,
    };
    let denial = Message::Answer { id: *id, advance: None, answer: Answer::Cannot(Cannot::NotHeld) };
    is_lost.then(|| vec![(to.to_vec(), denial)])
}

fn after_the_loss(script: impl AsyncFnOnce(&Sim)) {
    let mut plan = calm(FOUNDERS).with_churn();
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (10, 6);
    play(plan, async |sim| {
        reach(sim, 100).await;
        for founder in 0..FOUNDERS {
            churn::replace(sim, FOUNDERS + founder, founder).await;
        }
        let saved = sim.oracle().saved.0;
        reach(sim, saved + 100).await;
        sim.with(|world| world.outside.tap = Some(Box::new(deny_the_lost)));
        script(sim).await;
    });
}

#[test]
fn a_new_client_leaps_over_lost_epochs_after_the_founders_have_gone() {
    after_the_loss(async |sim| {
        let saved = sim.oracle().saved;
        let latest = sim.connect(0, PATIENCE).catch_up().await.expect("it never passes the lost epochs");
        assert!(latest.height >= saved);
    });
}

/// A peer starts with an empty disk, and with the block at `pinned` if that is given.
fn start_afresh(pinned: Option<Height>) {
    after_the_loss(async |sim| {
        let mut pin = None;
        if let Some(height) = pinned {
            let client = sim.connect(0, PATIENCE);
            client.catch_up().await.unwrap();
            pin = Some(client.header(height).await.unwrap());
        }
        kill(sim, FOUNDERS);
        sim.with(|world| {
            let contacts = world.contacts();
            let host = &mut world.hosts[FOUNDERS];
            host.disks.restore(Disks::default(), Restore::Data);
            (host.options.contacts, host.options.pin) = (contacts, pin);
            world.outside.oracle.damage(FOUNDERS, true);
        });
        start(sim, FOUNDERS);
        let saved = sim.oracle().saved;
        let serves = |world: &mut World| {
            world.hosts[FOUNDERS].status().is_some_and(|(it, is_serving)| is_serving && it.tip.height > saved)
        };
        assert!(within(sim, 120, serves).await, "it never passes the lost epochs");
    });
}

#[test]
fn an_empty_disk_leaps_over_lost_epochs_after_the_founders_have_gone() {
    start_afresh(None);
}

/// Nothing is left to show that the log extends its pin.
#[test]
#[should_panic(expected = "it never passes the lost epochs")]
fn a_peer_whose_last_header_is_before_some_lost_epochs_gets_past_them() {
    start_afresh(Some(Height(10)));
}
