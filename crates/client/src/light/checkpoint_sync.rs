//! Getting past headers that the block stores have dropped, for a client that is new or has slept.
//!
//! A checkpoint is checked against the brokers that the client's own header names, and must be
//! [seconded](protocol::seconding). The log beyond it must still be proved to extend that header. A peer that joined
//! since cannot do that, so the client then makes the proof itself, from a few headers in the archive. Where there is
//! no such checkpoint, the client [walks](crate::light::walk).

use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use proofs::bundle::Catalog;
use proofs::log::ConsistencyProof;
use proofs::pool::Pool;
use proofs::{BadProof, CertifiedHeader, Contact, Epoch, Height, Leaf};
use protocol::seconding::{self, Seconding};
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::{Instant, timeout};

use crate::Trouble;
use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::state::trust::joins;
use crate::wait::next_by;

/// How long members that a peer has named get, to show a checkpoint.
const REFERRAL_TIME_MAX: Duration = Duration::from_secs(1);
pub const NOT_HELD: Trouble = Trouble::Cannot(Cannot::NotHeld);

impl Core {
    /// Whether there may be a checkpoint between the tip and `epoch`.
    pub fn may_sync_to(&self, epoch: Epoch) -> bool {
        self.settings().checkpoint_by(self.settings().closing(epoch.previous())) > self.height()
    }

    /// Moves the tip past the newest checkpoint that `from`, or a member that it names, can show, if that is seconded.
    #[boxed]
    pub async fn checkpoint_sync(&self, from: &Remote) -> Result<(), Trouble> {
        let tip = self.tip();
        let (mut found, members) = self.checkpoint_of(from, &tip).await?;
        let mut referred = None;
        if found.is_none() {
            let ask = async |member: Contact| {
                let member = self.meet_stranger(member);
                Some((
                    timeout(REFERRAL_TIME_MAX, self.checkpoint_of(&member, &tip)).await.ok()?.ok()?.0?,
                    member,
                ))
            };
            let all = join_all(members.into_iter().map(ask)).await.into_iter().flatten();
            (found, referred) = all.max_by_key(|(each, _)| each.height).unzip();
        }
        let Some(checkpoint) = found.filter(|checkpoint| checkpoint.height > self.height()) else {
            return Ok(());
        };
        if !Box::pin(self.is_seconded(referred.as_deref().unwrap_or(from), &checkpoint, &tip)).await {
            return Ok(());
        }

        let epoch = checkpoint.epoch.next();
        let Answer::Roster(roster) = self.step(from, Query::Roster(epoch)).await?.answer else {
            return Err(Trouble::OFF_THE_POINT);
        };
        let pool = Pool::verify(self.config.genesis.federation(), *roster, &checkpoint)?;
        self.halt_unless_known(&pool)?;
        let advance = match self.fetch_header(from, self.settings().closing(epoch)).await {
            Err(Trouble::Cannot(Cannot::Behind(last))) if last > checkpoint.height => {
                self.fetch_header(from, last).await
            }
            closing => closing,
        }?;
        let header = advance.header.verify(&pool)?;
        let mut is_tied = self.trust.write().begin_at(&header) || self.keep(&header, advance.consistency)?;
        while !is_tied {
            let proof = match self.fetch_tie(from, header.id()).await {
                Err(NOT_HELD) => Box::pin(self.make_tie(referred.as_deref().unwrap_or(from), &header)).await,
                fetched => fetched,
            };
            match proof? {
                Some(proof) => is_tied = self.keep(&header, Some(proof))?,
                None => return Err(self.probe_fork(from).await),
            }
        }
        self.trust.write().keep_pool(pool);
        self.tip_moved.notify_waiters();
        Ok(())
    }

    /// `member` says who has the checkpoint's epoch, if its votes are needed.
    async fn is_seconded(
        &self,
        member: &Remote,
        checkpoint: &CertifiedHeader,
        tip: &CertifiedHeader,
    ) -> bool {
        let by_own = Seconding::by_own_peer(checkpoint.id(), self.config.own_peer.as_ref());
        let by_pool =
            Seconding::by_pool(checkpoint.id(), tip, |epoch| self.trust.read().pool(epoch).cloned());
        self.carries(by_own, checkpoint.height).await
            || self.carries(by_pool, checkpoint.height).await
            || self
                .leap_into(member, checkpoint.epoch)
                .await
                .is_ok_and(|it| it.closing.id() == checkpoint.id())
    }

    async fn carries(&self, mut seconding: Seconding, checkpoint: Height) -> bool {
        let ask = |peer: &Contact| {
            let peer = self.meet_stranger(peer.clone());
            async move { (peer.key, self.ask_as_of(checkpoint, &peer, Query::Tip).await) }
        };
        let mut asked: FuturesUnordered<_> = seconding.awaited().map(ask).collect();
        let deadline = Instant::now() + seconding::PATIENCE;
        while !seconding.is_settled()
            && let Some((peer, reply)) = next_by(&mut asked, deadline).await
        {
            seconding.receive(peer, reply.ok().and_then(|reply| reply.advance).as_deref());
        }
        seconding.is_carried()
    }

    /// Like [`Self::fetch_tie`], but from the headers that end the subtrees which the proof names. Nothing that
    /// `member` says need be believed, since the proof is checked.
    async fn make_tie(
        &self,
        member: &Remote,
        header: &CertifiedHeader,
    ) -> Result<Option<(Height, ConsistencyProof)>, Trouble> {
        let tip = self.tip();
        let (mut leaves, mut epoch) = (vec![tip.leaf().clone(), header.leaf().clone()], Vec::<Leaf>::new());
        loop {
            let height = match ConsistencyProof::from_leaves(tip.height, header.height, &leaves) {
                Ok(proof) => return Ok(joins(&proof, tip.id(), header.id()).then_some((tip.height, proof))),
                Err(lacking) => lacking,
            };
            let is_it = |leaf: &&Leaf| leaf.before.size() == height.0;
            if !epoch.iter().any(|leaf| is_it(&leaf)) {
                let leaves = |catalog: Catalog| Ok(catalog.headers().map(|sealed| sealed.leaf).collect());
                epoch = match self.fetch_header(member, height).await {
                    Err(NOT_HELD) => {
                        let epoch = self.settings().epoch_of(height);
                        self.archived(&self.vault_by(member, epoch).await?, epoch, leaves).await?
                    }
                    fetched => vec![fetched?.header.leaf],
                };
            }
            leaves.push(epoch.iter().find(is_it).ok_or(NOT_HELD)?.clone());
        }
    }

    #[boxed]
    pub async fn checkpoint_of(
        &self,
        from: &Remote,
        tip: &CertifiedHeader,
    ) -> Result<(Option<CertifiedHeader>, Vec<Contact>), Trouble> {
        let Answer::Checkpoint { route, members } =
            self.step(from, Query::Checkpoint { from: tip.height }).await?.answer
        else {
            return Err(Trouble::OFF_THE_POINT);
        };
        let checkpoint: Result<_, BadProof> =
            route.map(|found| found.0.verify(&self.config.genesis, tip, found.1)).transpose();
        Ok((checkpoint?, members.into_vec()))
    }
}
