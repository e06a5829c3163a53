//! The slow path to anything that peers have forgotten: a block's body, rebuilt from 50 of its pieces.

use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt, TryStreamExt};
use proofs::body::Body;
use proofs::outcome::Searched;
use proofs::pieces::Gathered;
use proofs::pool::{MemberId, Pool};
use proofs::registry::Handed;
use proofs::{BadProof, CertifiedHeader, Epoch, FederationId, Height, codec};
use protocol::archive::Part;
use protocol::recovery::open_inherited;
use protocol::wire::{Answer, Query};
use tokio::time::Instant;

use crate::ask::Pace;
use crate::client::Core;
use crate::light::unheard::Unheard;
use crate::rpc::remote::Remote;
use crate::ticket::PendingTransaction;
use crate::wait::{next_by, persist};
use crate::{Error, Trouble};

const BLOCKS_AT_ONCE: usize = 8;
/// How long holders get to send their pieces before others are asked as well.
const PIECES_TIME: Duration = Duration::from_millis(500);

fn body_from(pieces: &Gathered) -> Option<Body> {
    codec::decode(&pieces.rebuild()?).ok()
}

impl Core {
    /// The blocks after `after` and up to `last`, in order.
    pub fn bodies(
        &self,
        after: Height,
        last: Height,
        deadline: Instant,
    ) -> impl Stream<Item = Result<(CertifiedHeader, Body), Error>> {
        stream::iter(after.next().through(last))
            .map(move |height| self.body(height, deadline))
            .buffered(BLOCKS_AT_ONCE)
    }

    #[boxed]
    pub async fn body(&self, height: Height, deadline: Instant) -> Result<(CertifiedHeader, Body), Error> {
        let header = self.header(height, deadline).await?;
        if header.transactions == 0 {
            return Ok((header, Body::default()));
        }
        self.body_of(&header, deadline).await.map(|body| (header, body))
    }

    #[boxed]
    pub async fn body_of(&self, header: &CertifiedHeader, deadline: Instant) -> Result<Body, Error> {
        // A genesis has no body, so no one has pieces of one.
        if header.epoch == Epoch(0) {
            return Ok(Body::default());
        }
        let from_seats = |deadline| async move {
            self.gather(header, &self.pool(header.epoch, deadline).await?, deadline).await
        };
        let from_archive = |deadline| self.archived_pieces(header.height, deadline);
        let pieces = match header.height < self.settings().origin {
            true => Box::pin(self.former(header.height, Part::Body, deadline)).await?.1,
            false => self.pool_or_archive(header.height, deadline, from_seats, from_archive).await?,
        };
        body_from(&pieces).ok_or(Error::NotHeld)
    }

    /// The block at `height`, with the federation that made it, if a recovery handed it on and it has any transaction.
    #[boxed]
    pub async fn inherited(
        &self,
        height: Height,
        deadline: Instant,
    ) -> Result<Option<(CertifiedHeader, FederationId, Body)>, Error> {
        let handed_on = self.config.genesis.predecessor().into_iter().flat_map(|old| old.last_blocks.iter());
        let &(block, handed) =
            { handed_on }.find(|(block, _)| block.height == height).ok_or(Error::NotHeld)?;
        let federation = match handed {
            Handed::Whole(federation) => federation,
            Handed::Empty => return Ok(None),
            Handed::Lost => return Err(Error::NotHeld),
        };
        let ask = |from: Arc<Remote>| async move {
            let Answer::Inherited(leaf, share) = self.ask(&from, Query::Inherited(block)).await?.answer
            else {
                return Err(Trouble::OFF_THE_POINT);
            };
            Ok(open_inherited(block, (*leaf, share))
                .ok_or(BadProof("that is not the block that was handed on"))?)
        };
        // Only a peer that accepted the recovery was given the whole block, and it may have lost its disk since.
        let from_anyone = || async {
            let pieces = Box::pin(self.former(height, Part::Body, deadline)).await.ok();
            match pieces.and_then(|(header, pieces)| Some((header, body_from(&pieces)?))) {
                Some(block) => Ok(block),
                None => self.ask_members(Pace::Slow, deadline, ask).await,
            }
        };
        let (header, body) = persist(deadline, from_anyone).await?;
        Ok(Some((header, federation, body)))
    }

    /// Asks just enough of the block's committee, and more of it whenever some let us down.
    async fn gather(
        &self,
        header: &CertifiedHeader,
        pool: &Arc<Pool>,
        deadline: Instant,
    ) -> Result<Gathered, Error> {
        let committee = pool.committee(header.round);
        let seats = |member: MemberId| committee.seats_of(member).count();
        let mut holders = committee.members();
        holders.sort_by_key(|member| seats(*member));
        let key_of = |member| pool.member(member).contact.key;
        let mut unheard = Unheard::of(holders.iter().copied().map(key_of));
        let mut holders = holders.into_iter().rev().cycle();
        let (mut gathered, mut asked, mut expected) =
            (Gathered::new(header.body), FuturesUnordered::new(), 0);
        let (mut wake, mut asks_left) = (Instant::now(), 0);
        while gathered.missing() > 0 {
            if Instant::now() >= wake {
                (wake, asks_left, expected) = (Instant::now() + PIECES_TIME, committee.members().len(), 0);
            }
            while expected < gathered.missing() && asks_left > 0 {
                let member = holders.next().ok_or(Error::NotHeld)?;
                (expected, asks_left) = (expected + seats(member), asks_left - 1);
                let from = self.remotes.meet(pool.member(member).contact.clone());
                asked.push(async move { (member, self.ask(&from, Query::Share(header.id())).await) });
            }
            if let Some((member, reply)) = next_by(&mut asked, wake.min(deadline)).await {
                unheard.note(key_of(member), &reply);
                expected = expected.saturating_sub(seats(member));
                if let Ok(Answer::Share(share)) = reply.map(|reply| reply.answer) {
                    _ = gathered.add(share);
                }
            }
            if gathered.missing() > 0 && Instant::now() >= deadline {
                return Err(unheard.failure(header.height));
            }
        }
        Ok(gathered)
    }

    /// Looks for a transaction in the bodies of the blocks up to `last`.
    #[boxed]
    pub async fn search_bodies(
        &self,
        doubt: PendingTransaction,
        last: Height,
        deadline: Instant,
    ) -> Result<Searched, Error> {
        let rebuild = |height| async move {
            let (header, body) = self.body(height, deadline).await?;
            Ok::<_, Error>((header, body.outcomes(self.config.genesis.id_at(height))))
        };
        let outcomes = |height| async move {
            self.rebuilt.at(height).get_or_try_init(|| rebuild(height)).await.cloned()
        };
        let heights = stream::iter(doubt.absent_through.next().through(last));
        let mut blocks = Box::pin(heights.map(outcomes).buffered(BLOCKS_AT_ONCE));
        while let Some((header, outcomes)) = blocks.try_next().await? {
            if outcomes.get(&doubt.ticket.id).is_some() {
                let receipts = outcomes.tree().prove(&[doubt.ticket.id]).receipts(&header);
                return receipts
                    .ok()
                    .and_then(|mut all| all.pop())
                    .map(Searched::Found)
                    .ok_or(Error::NotHeld);
            }
        }
        Ok(Searched::AbsentThrough(last))
    }
}
