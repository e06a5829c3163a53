//! Destroys peers that have seats, shards and a part of the archive, many at once and without a word to the log.
//!
//! They are never revoked, so the others must miss them by themselves. Each blow waits until the last is repaired.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use proofs::registry::Topic;
use proofs::{PeerKey, Shard};
use tokio::time::{sleep, timeout};

use super::churn::{enrol, install};
use super::peers::{Peer, has_caught_up};
use super::wires::Wires;
use super::{PATIENCE, archive};
use crate::dev::{Claims, Grower};

const PAUSE: Duration = Duration::from_millis(500);

pub struct Blows<'a> {
    dir: &'a Path,
    grower: Grower,
    destroyed: Vec<PeerKey>,
    claims: Vec<Claims>,
}

impl<'a> Blows<'a> {
    pub fn new(dir: &'a Path) -> Result<Self> {
        Ok(Self { dir, grower: Grower::new(dir)?, destroyed: Vec::new(), claims: Vec::new() })
    }

    /// Returns once the destroyed have been missed, every honest peer has caught up, no pool that was drawn before
    /// that is left, and no vault is due for repair.
    pub async fn await_repair(&self, peers: &[Peer]) -> Result<()> {
        let client = &self.grower.client;
        for key in &self.destroyed {
            let is_missed = async || {
                let registry = client.known_registry(Topic::Peer(*key)).await.ok()?;
                (!registry.entry(registry.find(key)?.0)?.presence.is_present()).then_some(())
            };
            until("a destroyed peer still counts as present", is_missed).await?;
        }
        let have_caught_up = async || {
            let honest = peers.iter().filter(|peer| !peer.listed.liar);
            let answers = join_all(honest.map(|peer| has_caught_up(&peer.listed))).await;
            client.latest().await.ok().filter(|_| !answers.contains(&false))
        };
        let last = until("not every honest peer has caught up", have_caught_up).await?.epoch.plus(2);
        let is_repaired = async || {
            archive(client).await.ok().filter(|health| health.archived >= last && health.repairing == 0)
        };
        until("the archive has not been repaired", is_repaired).await.map(drop)
    }

    /// The places of the first shard's keepers, once it has no more than it should.
    pub async fn keepers(&self, peers: &[Peer]) -> Result<Vec<usize>> {
        let client = &self.grower.client;
        let usual = usize::from(client.genesis().federation().settings.keepers_per_shard);
        let listed = async || {
            let registry = client.known_registry(Topic::Keepers(Shard(0))).await.ok()?;
            Some(Vec::from_iter(registry.keepers(Shard(0)).map(|each| each.key)))
                .filter(|all| all.len() <= usual)
        };
        let (keepers, keys) = (until("a shard has too many keepers", listed).await?, keys(peers.iter())?);
        Ok((0..peers.len()).filter(|place| keepers.contains(&keys[*place])).collect())
    }

    /// The `victims` have been killed. This removes their disks, and starts an empty peer in the place of each.
    pub async fn replace(
        &mut self,
        victims: &[usize],
        peers: &mut [Peer],
        mut wires: Option<&mut Wires>,
    ) -> Result<()> {
        self.destroyed = keys(victims.iter().map(|place| &peers[*place]))?;
        victims.iter().try_for_each(|place| std::fs::remove_dir_all(&peers[*place].listed.data))?;
        let enrolling = victims.iter().map(|place| enrol(self.grower.clone(), peers[*place].home(), *place));
        let enrolled =
            timeout(PATIENCE, try_join_all(enrolling)).await.context("no one can join after a blow")??;
        for (&place, (new, claims)) in victims.iter().zip(enrolled) {
            install(self.dir, &new, place, &peers[place], wires.as_deref_mut()).await?;
            peers[place] = Peer::of(new);
            peers[place].start()?;
            self.claims.push(claims);
        }
        Ok(())
    }
}

fn keys<'a>(peers: impl Iterator<Item = &'a Peer>) -> Result<Vec<PeerKey>> {
    peers.map(|peer| Ok(peer.home().secrets()?.key())).collect()
}

async fn until<T>(otherwise: &'static str, found: impl AsyncFn() -> Option<T>) -> Result<T> {
    let wait = async {
        loop {
            match found().await {
                Some(found) => return found,
                None => sleep(PAUSE).await,
            }
        }
    };
    timeout(PATIENCE, wait).await.context(otherwise)
}
