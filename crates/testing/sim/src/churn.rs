//! Churn: each spare peer joins by invitation while the faults go on, and the founder before it is revoked.

use std::pin::pin;
use std::time::Duration;

use client::{Client, Error};
use futures::future::select;
use proofs::registry::{
    Action, BrokerOp, Card, Invitation, InvitationRights, Refusal, Registry, Topic, Voter,
};
use proofs::{BrokerId, Contact, Epoch, Hash, PeerId, PeerKey, SecretKey, Shards, Time};
use tokio::time::sleep;

use crate::ordeals::await_registry;
use crate::plan::{WRITERS, text};
use crate::world::{Sim, World};

/// Keepers may withhold a snapshot, and each that does gets four times as long as the last.
const SNAPSHOTS_BLOCKS: u64 = 6000;
/// Faults may keep a few new clients running from the log.
const LEFT_BEHIND_MAX: u32 = 40;

impl World {
    /// A few peers to ask the way. Some may be down, and some may lie.
    pub fn contacts(&self) -> Vec<Contact> {
        let running = self.hosts.iter().rev().filter(|host| host.is_wanted && host.place == host.peer);
        running
            .take(4)
            .map(|host| Contact { key: host.key, address: text(format!("p{}:1", host.peer)) })
            .collect()
    }
}

/// Returns once every spare peer has replaced a founder.
pub async fn replace_founders(sim: &Sim) {
    let spares = (0..sim.plan.peers.len()).filter_map(|peer| Some((peer, sim.plan.peers[peer].replaces?)));
    for (new, old) in spares {
        while !sim.has_archived_its_rows() || sim.oracle().saved.0 < sim.plan.churn_from {
            let height = sim.oracle().saved;
            assert!(
                height.0 < SNAPSHOTS_BLOCKS || sim.has_archived_its_rows(),
                "the first rows have not been archived"
            );
            sim.wait_until("the log to go on", |world| world.outside.oracle.saved > height).await;
        }
        select(pin!(replace(sim, new, old)), pin!(keep_one_keeper_honest(sim))).await;
    }
}

/// A newcomer can fill a shard only from an honest keeper. So when churn leaves a shard none, one of its keepers that
/// has honest seats stops lying.
async fn keep_one_keeper_honest(sim: &Sim) {
    loop {
        let registry = sim.oracle().registry().clone();
        for shard in sim.plan.settings.shards.all() {
            let entries = registry.keepers(shard).filter_map(|it| registry.entry(registry.find(&it.key)?.0));
            let filled = entries.filter(|entry| entry.filling.iter().all(|(other, _)| *other != shard));
            let mut keepers = Vec::from_iter(filled.filter_map(|entry| entry.peer.contact()));
            sim.with(|world| {
                keepers.retain(|it| {
                    world.hosts.iter().any(|host| host.key == it.key && host.is_wanted && !host.is_faulty)
                });
                world.reform_one(keepers);
            });
        }
        sleep(Duration::from_secs(5)).await;
    }
}

/// Whether `harborline stop` would let the revoked peer with `key` go. It had no seat after the epoch `last_seated`.
fn may_stop(registry: &Registry, shards: Shards, key: &PeerKey, last_seated: Epoch) -> bool {
    registry.archive().archived >= last_seated
        && shards.all().filter_map(|number| registry.vault(number)).all(|vault| !vault.needs(key))
}

/// Enrols the spare peer `new`, revokes `old`, and switches `old` off.
pub async fn replace(sim: &Sim, new: usize, old: usize) {
    let broker = sim.plan.peers[new].broker;
    with_new_clients(sim, async |client| {
        let tell =
            |error: &Error| tracing::debug!("{} ms: peer {new} is not enrolled yet: {error}", sim.now_ms());
        enrol(sim, client, new).await.inspect_err(tell).is_ok()
    })
    .await;
    let is_serving = |world: &mut World| world.hosts[new].status().is_some_and(|(_, is_serving)| is_serving);
    sim.wait_until("a newcomer to serve", is_serving).await;

    with_new_clients(sim, async |client| {
        let (root, revoke) = (client.broker(sim.plan.root(broker)), BrokerOp::Revoke(PeerId(old as u32)));
        // It is gone if an earlier try was saved.
        matches!(
            root.order(BrokerId(broker as u32), revoke).await,
            Ok(_) | Err(Error::Refused(Refusal::NoSuch))
        )
    })
    .await;
    // Its seats would add to the liars', so it stays until it has none, and until others hold its shards.
    let (settings, revoked) = (sim.plan.settings, sim.oracle().saved);
    let unseated = settings.closing(settings.epoch_of(revoked).plus(2)).plus(2);
    sim.wait_until("a revoked peer's seats to pass on", |world| world.outside.oracle.saved >= unseated).await;
    // It goes once the log says that it may, whatever the truth is. Liars can keep the log from saying so, and then its
    // operator forces it to stop at the first moment that leaves enough honest places for anything to be promised.
    let is_spare = |World { hosts, outside, .. }: &mut World| {
        may_stop(
            outside.oracle.registry(),
            settings.shards,
            &hosts[old].key,
            settings.epoch_of(revoked).next(),
        ) || outside.oracle.is_covered_by(|place| hosts[place].peer != old && hosts[place].is_wanted)
    };
    sim.wait_until("a revoked peer to hand on its pieces", is_spare).await;
    sim.with(|World { hosts, outside, .. }| {
        for host in hosts.iter_mut().filter(|host| host.peer == old) {
            host.is_wanted = false;
            host.kill(outside, true);
        }
    });
    sim.count("founders replaced");
}

/// Gives `succeeds` one new client after another until it does.
async fn with_new_clients(sim: &Sim, succeeds: impl AsyncFn(&Client) -> bool) {
    let mut left_behind = 0;
    loop {
        let (client, began) = (sim.connect(WRITERS, Duration::from_secs(10)), sim.oracle().saved);
        if succeeds(&client).await {
            return;
        }
        tracing::debug!("{} ms: a new client got to block {} of {began}", sim.now_ms(), client.tip().height);
        left_behind += u32::from(client.tip().height < began && began < sim.oracle().saved);
        assert!(left_behind < LEFT_BEHIND_MAX, "no new client catches up, though the log goes on");
    }
}

/// Newcomers have taken the shards at random, so each is left one honest keeper afresh.
pub async fn reform_keepers(sim: &Sim) {
    let client = sim.connect(WRITERS, Duration::from_secs(10));
    for shard in sim.plan.settings.shards.all() {
        let keepers = |registry: &Registry| Some(Vec::from_iter(registry.keepers(shard)));
        let keepers =
            await_registry((sim, &client), ("the keepers", 100), Topic::Keepers(shard), keepers).await;
        sim.with(|world| world.reform_one(keepers));
    }
}

/// A newcomer's code, its invitation and its card.
pub fn invite(sim: &Sim, client: &Client, peer: usize) -> (SecretKey, Invitation, Card) {
    let broker = sim.plan.peers[peer].broker;
    let (federation, (secret, voting)) = (client.genesis().federation(), sim.plan.secrets(peer));
    let (code, id) = (SecretKey::from_seed(Hash::of("code", &(peer as u64)).0), BrokerId(broker as u32));
    let terms = InvitationRights {
        broker: id,
        key: code.peer_key(),
        expires: Time(u64::MAX),
        may_write: true,
        may_vote: true,
    };
    let (name, address) = (text(format!("p{peer}")), text(format!("p{peer}:1")));
    let card = Card::sign((federation.id, id), &secret, name, Some(address), Some(Voter::of(&voting)));
    (code, terms.sign(federation.id, &sim.plan.root(broker)), card)
}

/// A spent code is a stranger's key, and a stranger too must get a certified refusal.
pub async fn spend_codes_again(sim: &Sim) {
    let client = sim.connect(WRITERS, Duration::from_secs(30));
    for peer in (0..sim.plan.peers.len()).filter(|peer| sim.plan.peers[*peer].replaces.is_some()) {
        let (code, invitation, card) = invite(sim, &client, peer);
        let told = client.broker(code).act(Action::Join(invitation, card)).await;
        assert!(matches!(told, Err(Error::Refused(Refusal::Spent))), "peer {peer}'s spent code got {told:?}");
    }
}

/// Half of the newcomers have an invitation's pin, and the rest have only genesis and their contacts.
async fn enrol(sim: &Sim, client: &Client, peer: usize) -> Result<(), Error> {
    let (federation, (code, invitation, card)) = (client.genesis().federation(), invite(sim, client, peer));
    client.broker(code).join(invitation, card).await?;
    let closing = federation.settings.closing(client.tip().epoch.previous());
    let pin = client.header(closing).await.ok().filter(|pin| pin.height.0 > 0 && sim.chance(0.5));
    sim.with(|world| {
        let contacts = world.contacts();
        for host in world.hosts.iter_mut().filter(|host| host.peer == peer) {
            (host.options.contacts, host.options.pin, host.is_wanted) = (contacts.clone(), pin.clone(), true);
            host.release(&mut world.outside, 0);
        }
    });
    Ok(())
}

impl Sim {
    /// Faults go on meanwhile, so this is far more patient than the checks at the end.
    pub async fn wait_until(&self, what: &str, holds: impl Fn(&mut World) -> bool) {
        let deadline = self.now_ms() + 900_000;
        while !self.with(&holds) {
            assert!(self.now_ms() < deadline, "at {} ms, waited in vain for {what}", self.now_ms());
            self.rest_ms(300..=300).await;
        }
    }
}
