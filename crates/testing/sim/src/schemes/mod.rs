//! Liars that plan. A [`Lie`](protocol::liar::Lie) spoils or withholds an honest message. A scheme starts things of
//! its own, keeps at them for the whole run, and uses what the liars have learnt in their other roles.
//!
//! A scheme has only the liars' keys, their nodes' status and what their peers are sent. To add one, give it an arm in
//! [`Scheme::act`] if it sends anything, and in [`Cabal`] if it listens or withholds.

mod rogue;

use std::collections::BTreeSet;

use futures::future::join_all;
use proofs::codec::List;
use proofs::read::Watched;
use proofs::registry::{Action, Topic};
use proofs::transaction::{NAMES_MAX, Offer, Read, Transaction};
use proofs::{Hash, Key, Shard};
use protocol::wire::keeper::At;
use protocol::wire::{Message, Query, keeper};

pub(crate) use self::rogue::Rogue;
use crate::kinds::Scheme;
use crate::plan::text;
use crate::world::Sim;

impl Scheme {
    /// Makes one move. A flood's move is `burst` messages. Returns nothing if there was no move to make.
    async fn act(self, rogue: &Rogue<'_>, burst: u64) -> Option<()> {
        let (sim, tip) = (rogue.sim, rogue.tip.height);
        let own_key = || text::<Key>(format!("@b{}/flood/{:x}", rogue.broker, sim.within(0..u64::MAX)));
        let honest_key = || text::<Key>(format!("dock/{}/{}", sim.within(0..4), sim.within(0..6)));
        match self {
            Self::FloodTransactions => {
                let (heavy, mut offers) = (if sim.chance(0.01) { 4 } else { 0 }, Vec::new());
                let value = sim.plan.limits.map_or("flood".into(), |limits| limits.pad("flood"));
                offers.extend((0..burst).map(|_| rogue.write(own_key(), Some(&value))));
                for offer in offers.iter_mut().take(heavy) {
                    let reads = (1..NAMES_MAX).map(|key| Read::Key(text(format!("dock/{key:x}"))));
                    offer.common.reads = List::first_of(reads);
                }
                rogue.submit(3, offers.iter().map(|offer| rogue.sign(offer)));
            }
            Self::FloodActions => {
                let heartbeat =
                    || rogue.sign(&Offer::to_act(rogue.nonce(), tip, Action::Present(rogue.tip.epoch)));
                rogue.submit(1, (0..burst).map(|_| heartbeat()));
                (0..burst).for_each(|_| rogue.send(rogue.any_peer(), Message::Relay(heartbeat())));
            }
            Self::FloodRequests => (0..5 * burst).for_each(|_| rogue.ask(dear_query(rogue, honest_key()))),
            Self::GrindIds => {
                let key = text::<Key>(format!("dock/ground/{:x}", sim.within(0..u64::MAX)));
                let plain = rogue.sign(&rogue.write(key.clone(), Some("plain")));
                let ground = rogue.grind(rogue.write(key.clone(), Some("ground")));
                rogue.submit(1, [ground, plain]);
                sim.rest_ms(1000..=1000).await;
                let winner = sim.oracle().model.newest(&key)?.value.clone()?;
                sim.count(format!("races won by the {winner} id"));
            }
            Self::Park => {
                for _ in 0..burst {
                    let (watched, ahead) = (Watched::Key(own_key()), tip.plus(sim.within(1..=64)));
                    rogue.ask(Query::Keeper(keeper::Query::Changes { watched, from: tip }));
                    rogue.ask(Query::Keeper(keeper::Query::History {
                        key: own_key(),
                        at: At::AtLeast(ahead),
                    }));
                    let early = Offer { read_height: ahead, ..rogue.write(own_key(), Some("parked")) };
                    rogue.submit(3, [rogue.sign(&early)]);
                }
            }
            Self::Frame => {
                let leaked = sim.with(|world| std::mem::take(&mut world.outside.cabal.transactions));
                let copied = leaked.first()?;
                let offer = Offer { nonce: rogue.nonce(), ..copied.offer() };
                let forged =
                    Transaction::new(rogue.federation(), copied.signer(), &offer, copied.signature());
                rogue.submit(usize::MAX, leaked);
                sim.rest_ms(100..=100).await;
                rogue.submit(usize::MAX, forged);
            }
            Self::Shadow => {
                let folders = sim.with(|world| std::mem::take(&mut world.outside.cabal.folders));
                folders.first()?;
                let beside =
                    BTreeSet::from_iter(folders).into_iter().map(|folder| text(format!("{folder}shadow")));
                rogue.submit(1, beside.map(|key| rogue.sign(&rogue.write(key, None))));
            }
            Self::CensorHeartbeats | Self::StarveKeepers => return None,
        }
        Some(())
    }
}

fn dear_query(rogue: &Rogue, key: Key) -> Query {
    let (sim, tip, shards) = (rogue.sim, &rogue.tip, rogue.sim.plan.settings.shards);
    let (old, at) = (tip.height.minus(sim.within(0..=64)), At::AtLeast(tip.height));
    match sim.within(0..10) {
        0 => Query::Headers { from: old },
        1 => Query::Roster(tip.epoch),
        2 => Query::Registry(sim.one_of(&[Topic::Brokers, Topic::Archivists(Shard(0))])),
        3 => Query::Share(tip.id()),
        4 => Query::Outcome { id: proofs::transaction::TransactionId(Hash::ZERO), after: old },
        5 => Query::Feed { height: tip.height, shards: List::first_of(shards.all()) },
        6 => Query::Checkpoint { from: old },
        7 => Query::Genesis,
        8 => Query::Keeper(keeper::Query::History { key, at }),
        _ => Query::Keeper(keeper::Query::List { folder: key.folder(), after: None, limit: u16::MAX, at }),
    }
}

/// Keeps at each of the plan's schemes for ever. Each move is made by one of its liars that is up.
pub async fn pursue(sim: Sim) {
    let (sim, peers) = (&sim, &sim.plan.peers);
    let keep_at = async |scheme: Scheme| {
        let liars = Vec::from_iter((0..peers.len()).filter(|peer| peers[*peer].schemes.contains(&scheme)));
        while !liars.is_empty() {
            sim.rest_ms(0..=400).await;
            if let Some(rogue) = Rogue::at(sim, sim.one_of(&liars))
                && scheme.act(&rogue, sim.plan.flood_per_s.div_ceil(5)).await.is_some()
            {
                sim.count(format!("scheme: {scheme:?}"));
            }
        }
    };
    join_all(Scheme::ALL.iter().copied().map(keep_at)).await;
}
