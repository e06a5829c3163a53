//! The holder's side of handing over what is left of former epochs. `protocol::wire::archive::Handover` is the archivists' side.
//!
//! One block is in memory at a time, and a block is read only if no quorum has rebuilt it, so liars alone cause no work.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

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
use protocol::wire::{Answer, Cannot, Question};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::{Client, Trouble};

/// How long an archivist gets to answer, and to take in half a megabyte and sync it.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
const KEEP_TIME_MAX: Duration = Duration::from_secs(60);

/// A post that serves, with the places for which its word counts.
#[derive(Clone)]
struct Heir {
    remote: Arc<Remote>,
    post: Height,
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

impl Heir {
    fn new(remote: Arc<Remote>, post: Height, places: Seats) -> Self {
        Self { remote, post, places, wants: BTreeMap::new(), waited: Duration::ZERO, asked_at: None }
    }

    fn end_wait(&mut self) {
        self.waited += self.asked_at.take().map_or(Duration::ZERO, |at| at.elapsed());
    }
}

fn is_quorum<'a>(heirs: impl IntoIterator<Item = &'a Heir>) -> bool {
    Seats::from_iter(heirs.into_iter().flat_map(|heir| heir.places.iter())).is_quorum()
}

impl Client {
    /// Gives the archivists of `vault` what they lack of its scarce former epochs, from the disks of the peer that has or
    /// had `key`. Returns whether a quorum of places now has all of that, so that nothing would be lost with those disks.
    pub async fn hand_over(&self, stored: &Stored, key: PeerKey, vault: Shard) -> bool {
        let Ok(view) = self.core.vault(vault, self.core.deadline()).await else { return false };
        let mut holder = Holder { core: &self.core, stored, key, view, headers: BTreeMap::new() };
        let (mut heirs, mut is_complete) = (holder.heirs_in(&holder.view), true);
        for (bundle, heights) in holder.view.to_hand_over(stored, key) {
            is_complete &= holder.hand_over_epoch(&mut heirs, bundle, heights).await;
        }
        is_complete
    }
}

impl Holder<'_> {
    fn heirs_in(&self, view: &View) -> Vec<Heir> {
        let heirs = view.serving().map(|(contact, post)| {
            Heir::new(self.core.meet_stranger(contact.clone()), post.since, post.counted)
        });
        heirs.collect()
    }

    fn volume(&self, heir: &Heir, bundle: Bundle) -> Volume {
        Volume { vault: bundle.vault(self.core.settings().shards), bundle, post: heir.post }
    }

    async fn ask(&self, heir: &Heir, question: Question, patience: Duration) -> Result<Answer, Trouble> {
        let reply = timeout(patience, self.core.ask(&heir.remote, question)).await;
        Ok(reply.map_err(|_| Trouble::Silent)??.answer)
    }

    /// Those of `all` that are silent are dropped, so that each is waited for only once.
    async fn hand_over_epoch(
        &mut self,
        all: &mut Vec<Heir>,
        bundle: Bundle,
        heights: RangeInclusive<Height>,
    ) -> bool {
        let question = |heir| Question::Handover(Handover::Wants(self.volume(heir, bundle)));
        let answers = join_all(all.iter().map(|heir| self.ask(heir, question(heir), ANSWER_TIME_MAX))).await;
        let mut heirs = Vec::new();
        for (heir, answer) in std::mem::take(all).into_iter().zip(answers) {
            if let Ok(Answer::Wants(wants)) = &answer {
                let wants = wants.iter().copied().filter(|(height, _)| heights.contains(height)).collect();
                heirs.push(Heir { wants, ..heir.clone() });
            }
            all.extend((!matches!(answer, Err(Trouble::Silent))).then_some(heir));
        }
        if !is_quorum(&heirs) {
            return false;
        }
        self.headers.clear();
        let mut is_complete = true;
        for height in heights.start().through(*heights.end()).rev() {
            if !is_quorum(heirs.iter().filter(|heir| !heir.wants.contains_key(&height))) {
                is_complete &= match self.remnants(height).await {
                    Some(remnants) => self.give(&mut heirs, (bundle, height), &remnants).await,
                    None => false,
                };
            }
        }
        is_complete
    }

    /// Gives one block's `remnants` to `heirs` until a quorum has them, and returns whether one does. Those that have been
    /// waited for least come first, so a slow liar is asked again only when honest heirs have taken as long in all.
    async fn give(&self, heirs: &mut [Heir], block: (Bundle, Height), remnants: &[Remnant]) -> bool {
        heirs.sort_by_key(|heir| heir.waited);
        let gifts = Vec::from_iter(heirs.iter_mut().map(|heir| self.give_to(heir, block, remnants)));
        let (mut answers, mut places) =
            (stream::iter(gifts).buffer_unordered(ASKED_AT_ONCE), Seats::default());
        while !places.is_quorum()
            && let Some(more) = answers.next().await
        {
            places |= more;
        }
        drop(answers);
        heirs.iter_mut().for_each(Heir::end_wait);
        places.is_quorum()
    }

    /// Returns `heir`'s places if it says that it has kept all of `remnants` that it wanted.
    async fn give_to(
        &self,
        heir: &mut Heir,
        (bundle, height): (Bundle, Height),
        remnants: &[Remnant],
    ) -> Seats {
        let wanted = heir.wants.get(&height).copied();
        for remnant in remnants.iter().filter(|it| wanted.is_some_and(|has| it.adds_to(has))) {
            let keep = Handover::Keep(self.volume(heir, bundle), remnant.clone().into());
            heir.asked_at = Some(Instant::now());
            let answer = self.ask(heir, Question::Handover(keep), KEEP_TIME_MAX).await;
            heir.end_wait();
            if !matches!(answer, Ok(Answer::Kept)) {
                return Seats::default();
            }
        }
        heir.places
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
        let bundle = Bundle::Former(self.core.config.genesis.former_epochs().with(block.height)?);
        let view =
            self.core.vault(bundle.vault(self.core.settings().shards), self.core.deadline()).await.ok()?;
        let (heirs, question) =
            (self.heirs_in(&view), wire::archive::Question::Former { block, with_pieces: false });
        let answers =
            join_all(heirs.iter().map(|it| self.ask(it, Question::Archive(question), ANSWER_TIME_MAX)));
        let answers = heirs.iter().zip(answers.await);
        let lacking = answers.filter(|(_, answer)| matches!(answer, Err(Trouble::Cannot(Cannot::NotHeld))));
        Some(is_quorum(lacking.map(|(heir, _)| heir)))
    }
}

#[cfg(test)]
mod tests;
