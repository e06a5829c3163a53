//! The holder's side of handing over what is left of pre-recovery epochs. `protocol::wire::archive::Handover` is the archivists'
//! side.
//!
//! One block is in memory at a time, and a block is read only if no quorum has rebuilt it, so liars alone cause no work.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::future::join_all;
use futures::{StreamExt, stream};
use proofs::pieces::Share;
use proofs::registry::Bundle;
use proofs::seats::Seats;
use proofs::{BlockId, Height, Leaf, PeerKey, Shard};
use protocol::Stored;
use protocol::archive::{self, ASKED_AT_ONCE, Leaves, Part, Trail, View};
use protocol::storage::archive::Volume;
use protocol::wire;
use protocol::wire::archive::{Handover, Remnant};
use protocol::wire::{Answer, Cannot, Query};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::{Client, Trouble};

/// How long an archivist gets to answer, and to take in half a megabyte and sync it.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
const KEEP_TIME_MAX: Duration = Duration::from_secs(60);

/// An assignment that serves, with the places for which its word counts.
#[derive(Clone)]
struct Successor {
    remote: Arc<Remote>,
    assignment: Height,
    places: Seats,
    /// Its [`archive::Wants`] in the epoch that is being handed over.
    wants: BTreeMap<Height, Option<Seats>>,
    /// How long it has been waited for in that epoch, and since when if it is now.
    waited: Duration,
    asked_at: Option<Instant>,
}

/// One try at one vault. A method that returns nothing could not find out, and the next try asks again.
struct Holder<'a> {
    core: &'a Core,
    stored: &'a Stored,
    key: PeerKey,
    view: View,
    /// The headers on the way to the blocks of the present epoch, with none for one that is lost.
    headers: BTreeMap<Height, Option<Leaf>>,
}

impl Successor {
    fn new(remote: Arc<Remote>, assignment: Height, places: Seats) -> Self {
        Self { remote, assignment, places, wants: BTreeMap::new(), waited: Duration::ZERO, asked_at: None }
    }

    fn end_wait(&mut self) {
        self.waited += self.asked_at.take().map_or(Duration::ZERO, |at| at.elapsed());
    }
}

fn is_quorum<'a>(successors: impl IntoIterator<Item = &'a Successor>) -> bool {
    Seats::from_iter(successors.into_iter().flat_map(|successor| successor.places.iter())).is_quorum()
}

impl Client {
    /// Gives the archivists of `vault` what they lack of its scarce pre-recovery epochs, from the disks of the peer that
    /// has or had `key`. Returns whether a quorum of places now has all of that, so that nothing would be lost with those
    /// disks.
    #[boxed]
    pub async fn hand_over(&self, stored: &Stored, key: PeerKey, vault: Shard) -> bool {
        let Ok(view) = self.core.vault(vault, self.core.deadline()).await else { return false };
        let mut holder = Holder { core: &self.core, stored, key, view, headers: BTreeMap::new() };
        let (mut successors, mut is_complete) = (holder.successors_in(&holder.view), true);
        for (bundle, heights) in holder.view.to_hand_over(stored, key) {
            is_complete &= holder.hand_over_epoch(&mut successors, bundle, heights).await;
        }
        is_complete
    }
}

impl Holder<'_> {
    fn successors_in(&self, view: &View) -> Vec<Successor> {
        let successors = view.serving().map(|(contact, assignment)| {
            Successor::new(self.core.meet_stranger(contact.clone()), assignment.since, assignment.counted)
        });
        successors.collect()
    }

    fn volume(&self, successor: &Successor, bundle: Bundle) -> Volume {
        Volume { vault: bundle.vault(self.core.settings().shards), bundle, assignment: successor.assignment }
    }

    async fn ask(&self, successor: &Successor, query: Query, patience: Duration) -> Result<Answer, Trouble> {
        let reply = timeout(patience, self.core.ask(&successor.remote, query)).await;
        Ok(reply.map_err(|_| Trouble::Silent)??.answer)
    }

    /// Those of `all` that are silent are dropped, so that each is waited for only once.
    async fn hand_over_epoch(
        &mut self,
        all: &mut Vec<Successor>,
        bundle: Bundle,
        heights: RangeInclusive<Height>,
    ) -> bool {
        let query = |successor| Query::Handover(Handover::Wants(self.volume(successor, bundle)));
        let answers =
            join_all(all.iter().map(|successor| self.ask(successor, query(successor), ANSWER_TIME_MAX)))
                .await;
        let mut successors = Vec::new();
        for (successor, answer) in std::mem::take(all).into_iter().zip(answers) {
            if let Ok(Answer::Wants(wants)) = &answer {
                let wants = wants.iter().copied().filter(|(height, _)| heights.contains(height)).collect();
                successors.push(Successor { wants, ..successor.clone() });
            }
            all.extend((!matches!(answer, Err(Trouble::Silent))).then_some(successor));
        }
        if !is_quorum(&successors) {
            return false;
        }
        self.headers.clear();
        let mut is_complete = true;
        for height in heights.start().through(*heights.end()).rev() {
            if !is_quorum(successors.iter().filter(|successor| !successor.wants.contains_key(&height))) {
                is_complete &= match self.remnants(height).await {
                    Some(remnants) => self.give(&mut successors, (bundle, height), &remnants).await,
                    None => false,
                };
            }
        }
        is_complete
    }

    /// Gives one block's `remnants` to `successors` until a quorum has them, and returns whether one does. Those that have
    /// been waited for least come first, so a slow liar is asked again only when honest successors have taken as long in
    /// all.
    async fn give(
        &self,
        successors: &mut [Successor],
        block: (Bundle, Height),
        remnants: &[Remnant],
    ) -> bool {
        successors.sort_by_key(|successor| successor.waited);
        let gifts =
            Vec::from_iter(successors.iter_mut().map(|successor| self.give_to(successor, block, remnants)));
        let (mut answers, mut places) =
            (stream::iter(gifts).buffer_unordered(ASKED_AT_ONCE), Seats::default());
        while !places.is_quorum()
            && let Some(more) = answers.next().await
        {
            places |= more;
        }
        drop(answers);
        successors.iter_mut().for_each(Successor::end_wait);
        places.is_quorum()
    }

    /// Returns `successor`'s places if it says that it has kept all of `remnants` that it wanted.
    async fn give_to(
        &self,
        successor: &mut Successor,
        (bundle, height): (Bundle, Height),
        remnants: &[Remnant],
    ) -> Seats {
        let wanted = successor.wants.get(&height).copied();
        for remnant in remnants.iter().filter(|it| wanted.is_some_and(|has| it.adds_to(has))) {
            let keep = Handover::Keep(self.volume(successor, bundle), remnant.clone().into());
            successor.asked_at = Some(Instant::now());
            let answer = self.ask(successor, Query::Handover(keep), KEEP_TIME_MAX).await;
            successor.end_wait();
            if !matches!(answer, Ok(Answer::Kept)) {
                return Seats::default();
            }
        }
        successor.places
    }

    async fn read(&self, height: Height) -> Option<Option<(Leaf, Vec<Share>)>> {
        let stored = self.stored.clone();
        spawn_blocking(move || archive::all_pieces_at(&stored, height)).await.ok()?.ok()
    }

    /// What there is to give of the block at `height`. That is nothing if a lost header cuts the block off from genesis,
    /// since no one could check its pieces or ask for them.
    async fn remnants(&mut self, height: Height) -> Option<Vec<Remnant>> {
        let own = self.read(height).await?;
        let has_pieces =
            own.as_ref().is_some_and(|(it, shares)| it.header.transactions == 0 || !shares.is_empty());
        // Its files may be missing only for a while.
        if !has_pieces && self.view.has_reported(self.stored, self.key, height) {
            return None;
        }
        let Some((leaf, shares)) = own else { return Some(Vec::new()) };
        let (known, mut path) = (&mut Leaves::default(), Vec::new());
        let mut trail = Trail::new(&self.core.config.genesis, known, height, Part::Header)?;
        while trail.sought().height > height {
            let Some(later) = self.header(trail.sought()).await? else { return Some(Vec::new()) };
            trail.step(known, later.clone()).ok()?;
            path.push(later);
        }
        // An old disk may have a block that the recovery did not take up.
        if trail.sought() != leaf.id() {
            return Some(Vec::new());
        }
        path.push(leaf);
        spawn_blocking(move || Remnant::cut(path, &shares)).await.ok()
    }

    /// The header of `block`, or none if it is lost.
    async fn header(&mut self, block: BlockId) -> Option<Option<Leaf>> {
        if let Some(known) = self.headers.get(&block.height) {
            return Some(known.clone());
        }
        let mut found = self.read(block.height).await?.map(|(leaf, _)| leaf).filter(|it| it.id() == block);
        if found.is_none() {
            let search = self.core.former(block.height, Part::Header, self.core.deadline()).await;
            found = search.ok().map(|(header, _)| header.leaf().clone());
        }
        (found.is_some() || self.is_lost(block).await?).then_some(())?;
        Some(self.headers.entry(block.height).or_insert(found).clone())
    }

    /// A search also fails if this peer is cut off, so a header is lost only if a quorum of its vault says that it lacks it.
    async fn is_lost(&self, block: BlockId) -> Option<bool> {
        let bundle = Bundle::PreRecovery(self.core.config.genesis.pre_recovery_epochs().with(block.height)?);
        let view =
            self.core.vault(bundle.vault(self.core.settings().shards), self.core.deadline()).await.ok()?;
        let (successors, query) =
            (self.successors_in(&view), wire::archive::Query::PreRecovery { block, with_pieces: false });
        let answers =
            join_all(successors.iter().map(|it| self.ask(it, Query::Archive(query), ANSWER_TIME_MAX)));
        let answers = successors.iter().zip(answers.await);
        let lacking = answers.filter(|(_, answer)| matches!(answer, Err(Trouble::Cannot(Cannot::NotHeld))));
        Some(is_quorum(lacking.map(|(successor, _)| successor)))
    }
}

#[cfg(test)]
mod tests;
