//! Skipping to a landmark, for a client that is new or has slept.
//!
//! The landmark is checked against the brokers that the client's own header names. The log beyond it must still
//! be proved to extend that header. A peer that joined since cannot do that, so the client then makes the proof
//! itself, from a few headers in the archive.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use proofs::bundle::Bundle;
use proofs::log::ConsistencyProof;
use proofs::pool::Pool;
use proofs::registry::Topic;
use proofs::{BadProof, CertifiedHeader, Contact, Epoch, Height, Leaf};
use protocol::archive::View;
use protocol::message::{Answer, Cannot, Question};
use tokio::time::{Instant, timeout};

use crate::Trouble;
use crate::ask::Pace;
use crate::client::Core;
use crate::remote::Remote;
use crate::trust::joins;

/// How long members that a peer has named get, to show a landmark.
const REFERRAL_TIME_MAX: Duration = Duration::from_secs(1);
/// How long archivists that a member has named get, to send an epoch's headers.
const ARCHIVE_TIME_MAX: Duration = Duration::from_secs(10);
const NOT_HELD: Trouble = Trouble::Cannot(Cannot::NotHeld);

impl Core {
    /// Whether there may be a landmark between the tip and `epoch`.
    pub fn may_leap_to(&self, epoch: Epoch) -> bool {
        self.settings().landmark_by(self.settings().closing(epoch.previous())) > self.height()
    }

    /// Moves the tip past the newest landmark that `from`, or a member that it names, can show.
    pub async fn leap(&self, from: &Remote) -> Result<(), Trouble> {
        let tip = self.tip();
        let (mut found, members) = self.landmark_of(from, &tip).await?;
        let mut referred = None;
        if found.is_none() {
            let ask = async |member: Contact| {
                let member = self.remotes.meet_stranger(member);
                Some((
                    timeout(REFERRAL_TIME_MAX, self.landmark_of(&member, &tip)).await.ok()?.ok()?.0?,
                    member,
                ))
            };
            let all = join_all(members.into_iter().map(ask)).await.into_iter().flatten();
            (found, referred) = all.max_by_key(|(each, _)| each.height).unzip();
        }
        let Some(landmark) = found.filter(|landmark| landmark.height > self.height()) else { return Ok(()) };

        let epoch = landmark.epoch.next();
        let Answer::Roster(roster) = self.step(from, Question::Roster(epoch)).await?.answer else {
            return Err(Trouble::OFF_THE_POINT);
        };
        let pool = Pool::verify(self.config.genesis.federation(), *roster, &landmark)?;
        let advance = match self.fetch_header(from, self.settings().closing(epoch)).await {
            Err(Trouble::Cannot(Cannot::Behind(last))) if last > landmark.height => {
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

    /// Like [`Self::fetch_tie`], but from the headers that end the subtrees which the proof names: at most one for
    /// each doubling of the gap. Nothing that `member` says need be believed, since the proof is checked.
    async fn make_tie(
        &self,
        member: &Remote,
        header: &CertifiedHeader,
    ) -> Result<Option<(Height, ConsistencyProof)>, Trouble> {
        let tip = self.tip();
        let (old, new) = (tip.height.min(header.height).next().0, tip.height.max(header.height).next().0);
        let (mut leaves, mut epoch) = (vec![tip.leaf().clone(), header.leaf().clone()], Vec::<Leaf>::new());
        loop {
            let mut lacking = None;
            let made = ConsistencyProof::prove(old, new, |subtree| {
                lacking = Some(Height(subtree.end).previous());
                leaves.iter().find_map(|leaf| leaf.subtree(subtree))
            });
            if let Some(proof) = made {
                return Ok(joins(&proof, tip.id(), header.id()).then_some((tip.height, proof)));
            }
            let height = lacking.ok_or(NOT_HELD)?;
            let is_it = |leaf: &&Leaf| leaf.before.size() == height.0;
            if !epoch.iter().any(|leaf| is_it(&leaf)) {
                epoch = match self.fetch_header(member, height).await {
                    Err(NOT_HELD) => self.archived_leaves(member, self.settings().epoch_of(height)).await?,
                    fetched => vec![fetched?.header.leaf],
                };
            }
            leaves.push(epoch.iter().find(is_it).ok_or(NOT_HELD)?.clone());
        }
    }

    /// An epoch's headers, as far as `member` can be trusted to name its root and its archivists.
    async fn archived_leaves(&self, member: &Remote, epoch: Epoch) -> Result<Vec<Leaf>, Trouble> {
        let (bundle, shards) = (Bundle::Epoch(epoch), self.settings().shards);
        let topic = Topic::Archivists(bundle.vault(shards));
        let reply = self.step(member, Question::Registry(topic)).await?;
        let (Some(claim), Answer::Registry(height, excerpt)) = (reply.advance, reply.answer) else {
            return Err(Trouble::OFF_THE_POINT);
        };
        let registry = excerpt.check(&claim.header.leaf.header, topic)?;
        let view = View::of(&registry, height, bundle.vault(shards), shards).ok_or(NOT_HELD)?;
        let digest = view.digest(bundle).ok_or(NOT_HELD)?;
        let archivists = view.archivists(bundle, self.nonce()[0].into()).into_iter().map(|(peer, _)| peer);
        let archivists = self.remotes.strangers(&Vec::from_iter(archivists));
        let ask = |from: Arc<Remote>| async move { self.catalog_of(&from, bundle, digest).await };
        let catalog = self.ask_any(&archivists, Pace::Slow, Instant::now() + ARCHIVE_TIME_MAX, ask).await;
        Ok(catalog.map_err(|_| NOT_HELD)?.headers().map(|sealed| sealed.leaf).collect())
    }

    async fn landmark_of(
        &self,
        from: &Remote,
        tip: &CertifiedHeader,
    ) -> Result<(Option<CertifiedHeader>, Vec<Contact>), Trouble> {
        let Answer::Landmark { route, members } =
            self.step(from, Question::Landmark { from: tip.height }).await?.answer
        else {
            return Err(Trouble::OFF_THE_POINT);
        };
        let landmark: Result<_, BadProof> =
            route.map(|found| found.0.verify(&self.config.genesis, tip, found.1)).transpose();
        Ok((landmark?, members.into_vec()))
    }
}
