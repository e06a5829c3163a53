//! Blocks from before a recovery, from the pools' members or else from the vault that has each. Genesis alone proves them.

use std::collections::BTreeSet;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::stream::FuturesUnordered;
use proofs::pieces::Gathered;
use proofs::registry::{Bundle, Topic};
use proofs::{CertifiedHeader, Contact, Height, PeerKey, Shard};
use protocol::archive::{ASKED_AT_ONCE, Part, Trail, View, survivors};
use protocol::wire::{Answer, Query};
use tokio::time::Instant;

use crate::Error;
use crate::client::Core;
use crate::light::unheard::Unheard;
use crate::wait::next_by;

/// How long those who are asked get, before others are asked as well.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long the last of them get.
const SILENCE: Duration = Duration::from_secs(5);

impl Core {
    #[boxed]
    pub async fn former(
        &self,
        height: Height,
        part: Part,
        deadline: Instant,
    ) -> Result<(CertifiedHeader, Gathered), Error> {
        let genesis = &self.config.genesis;
        let mut trail = Trail::new(genesis, &self.leaves.lock(), height, part).ok_or(Error::NotHeld)?;
        let pool = self.trust.read().pool_by(self.settings().epoch_of(Height(u64::MAX))).cloned();
        let mut peers = survivors(genesis, pool.as_ref().unwrap_or(genesis.pool()));
        let start = usize::from(self.nonce()[0]) * peers.len() / 256;
        peers.rotate_left(start);
        loop {
            if let Some(end) = trail.end() {
                return Ok(end.clone());
            }
            if let Err(members) = self.follow_trail(&mut trail, &peers, deadline).await {
                let number =
                    genesis.pre_recovery_epochs().with(trail.sought().height).ok_or(Error::NotHeld)?;
                let bundle = Bundle::PreRecovery(number);
                let view = match self.vault(bundle.vault(self.settings().shards), deadline).await {
                    Ok(view) => view,
                    Err(Error::NotHeld) => return Err(members.failure(height)),
                    Err(_) => return Err(Error::Unfetched { height }),
                };
                let archivists = view.archivists(bundle, start).into_iter();
                let mut met = BTreeSet::from_iter(peers.iter().map(|peer| peer.key));
                let others = archivists.map(|(peer, _)| peer).filter(|peer| met.insert(peer.key));
                if let Err(others) = self.follow_trail(&mut trail, &Vec::from_iter(others), deadline).await {
                    // Many who were asked have left the federation, and will never answer.
                    let is_peer = |key: &PeerKey| view.is_enrolled(*key);
                    return Err(
                        Unheard::of(members.keys().chain(others.keys()).filter(is_peer)).failure(height)
                    );
                }
            }
        }
    }

    /// A vault and its archivists.
    #[boxed]
    pub async fn vault(&self, number: Shard, deadline: Instant) -> Result<View, Error> {
        let registry = self.registry(Topic::Archivists(number), deadline).await?;
        View::of(&registry, self.height(), number, self.settings().shards).ok_or(Error::NotHeld)
    }

    /// Asks `peers` until the trail has gone one step further, or has ended. If it has not, says who was not heard.
    async fn follow_trail(
        &self,
        trail: &mut Trail,
        peers: &[Contact],
        deadline: Instant,
    ) -> Result<(), Unheard> {
        let mut unheard = Unheard::of(peers.iter().map(|peer| peer.key));
        let (sought, query) = (trail.sought(), trail.query());
        let (mut unasked, mut asked, mut room) = (peers.iter(), FuturesUnordered::new(), ASKED_AT_ONCE);
        while trail.sought() == sought && trail.end().is_none() {
            for peer in unasked.by_ref().take(room) {
                let from = self.meet_stranger(peer.clone());
                asked.push(async move { (from.key, self.ask(&from, Query::Archive(query)).await) });
            }
            if asked.is_empty() || Instant::now() >= deadline {
                return Err(unheard);
            }
            let is_last = unasked.len() == 0;
            let wake = deadline.min(Instant::now() + if is_last { SILENCE } else { PATIENCE });
            room = match next_by(&mut asked, wake).await {
                Some((from, reply)) => {
                    unheard.note(from, &reply);
                    if let Ok(Answer::PreRecovery(block)) = reply.map(|reply| reply.answer) {
                        _ = trail.receive(&mut self.leaves.lock(), *block);
                    }
                    1
                }
                None if is_last => return Err(unheard),
                None => ASKED_AT_ONCE,
            };
        }
        Ok(())
    }
}
