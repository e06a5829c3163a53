//! An outage that lasts far longer than any fault, and so outlasts the bounds on what peers hold and send.

use std::time::Duration;

use proofs::PeerKey;
use proofs::certificate::VoteKind;
use protocol::wire::{Message, SeatMessage};
use tokio::time::sleep;

use crate::network::MachineId;
use crate::world::Sim;

/// More than one answer has certificates for.
const SKIPPED_ROUNDS: u64 = 270;

/// Machines are slow for minutes. Then no round is notarized for an hour or so, at the end of which each peer in turn
/// misses a few. The log must resume, and go on until the seats' timeouts are short again.
pub async fn undergo(sim: &Sim) {
    let slowness_ms = sim.within(500..=4000);
    sim.with(|world| world.hosts.iter_mut().for_each(|host| host.slowness_ms += slowness_ms));
    sleep(Duration::from_secs(180)).await;
    sim.with(|world| world.hosts.iter_mut().for_each(|host| host.slowness_ms -= slowness_ms));

    let skipped = || sim.with(|world| world.outside.oracle.skipped_rounds());
    let (enough, deadline) = (skipped() + SKIPPED_ROUNDS, sim.now_ms() + 7_200_000);
    lose_notarize_votes(sim, None, None);
    while skipped() < enough && sim.now_ms() < deadline {
        sleep(Duration::from_secs(10)).await;
    }
    for (place, key) in
        sim.with(|world| Vec::from_iter(world.hosts.iter().map(|host| (host.place, host.key))))
    {
        // It hears of a later round before it can ask about the one that it is in, and so is left with a gap.
        for deaf in [Some(key), None] {
            lose_notarize_votes(sim, Some(place), deaf);
            sleep(Duration::from_secs(40)).await;
        }
    }
    sim.with(|world| world.outside.tap = None);
    let height = sim.oracle().saved.plus(60);
    sim.wait_until("the log to resume after a long outage", |world| world.outside.oracle.saved > height)
        .await;
    sim.count("long outages");
}

/// Loses every vote to notarize, all that `mute` sends, and all that is sent to `deaf`.
fn lose_notarize_votes(sim: &Sim, mute: Option<MachineId>, deaf: Option<PeerKey>) {
    let tap = move |from, to: &[PeerKey], message: &Message| match message {
        _ if mute == Some(from) => Some(Vec::new()),
        Message::Seat(SeatMessage::Vote { vote, .. })
            if matches!(vote.statement.vote_kind, VoteKind::Notarize(_)) =>
        {
            Some(Vec::new())
        }
        _ => {
            let deaf = deaf.filter(|deaf| to.contains(deaf))?;
            Some(vec![(Vec::from_iter(to.iter().copied().filter(|key| *key != deaf)), message.clone())])
        }
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
}
