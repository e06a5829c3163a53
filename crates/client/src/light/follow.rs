//! Turns a peer's claim about the log into a certified header, walking epochs as far as that takes.
//!
//! Whatever a claim needs is asked of the peer that made it. So a liar can hold up only its own answers.

use std::cmp::Ordering;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::FutureExt;
use futures::future::FusedFuture;
use proofs::committee::Committee;
use proofs::log::ConsistencyProof;
use proofs::pool::Pool;
use proofs::{BadProof, BlockId, CertifiedHeader, Epoch, Height};
use protocol::archive::Part;
use protocol::wire::{Advance, Answer, Cannot, Query};
use tokio::time::{Instant, sleep, timeout};

use crate::ask::Pace;
use crate::client::Core;
use crate::light::checkpoint_sync::NOT_HELD;
use crate::rpc::remote::{Remote, Reply};
use crate::state::trust::{Tie, joins};
use crate::wait::STEP_TIME_MAX;
use crate::{Client, Error, Trouble};

/// A transaction that reads nothing may name a tip this old without asking for a newer one.
const RECENT: Duration = Duration::from_millis(500);
/// The pool may have changed beyond recognition since a header this old.
pub const AWAY: Duration = Duration::from_secs(20);
/// The pause before the next contact is asked the way.
const CONTACT_GAP: Duration = Duration::from_secs(1);

impl Client {
    /// The newest header that peers can show, however old it is.
    #[boxed]
    pub async fn latest(&self) -> Result<CertifiedHeader, Error> {
        self.core.report(self.core.latest(self.core.deadline()).await?).await
    }

    /// Like [`Self::latest`], but each epoch that it passes renews its patience. A client that may not skip ahead can
    /// have more epochs to walk than fit in one call, and a program that gave up would begin again from the first.
    #[boxed]
    pub async fn catch_up(&self) -> Result<CertifiedHeader, Error> {
        loop {
            let began = self.core.tip().epoch;
            let latest = self.latest().await;
            if latest.is_ok() || self.core.tip().epoch == began {
                return latest;
            }
        }
    }

    #[boxed]
    pub async fn header(&self, height: Height) -> Result<CertifiedHeader, Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        core.report(core.with_votes(core.header(height, deadline).await?, deadline).await?).await
    }

    /// The block that `epoch` starts from.
    #[boxed]
    pub async fn opening(&self, epoch: Epoch) -> Result<BlockId, Error> {
        let (core, height) = (&self.core, self.core.settings().closing(epoch.previous()));
        // Anyone can make up blocks that extend the tip, so one of those needs its votes.
        if height > core.height() {
            return Ok(core.header(height, core.deadline()).await?.id());
        }
        let ask = |from: Arc<Remote>| async move { core.ancestor(&from, height).await };
        Ok(core.ask_members(Pace::Prompt, core.deadline(), ask).await?.id())
    }

    /// The pool of an epoch that has been drawn.
    #[boxed]
    pub async fn pool(&self, epoch: Epoch) -> Result<Arc<Pool>, Error> {
        self.core.pool(epoch, self.core.deadline()).await
    }

    /// The seats whose votes `header` carries. Genesis has none.
    #[boxed]
    pub async fn committee(&self, header: &CertifiedHeader) -> Result<Committee, Error> {
        if header.epoch == Epoch(0) {
            return Err(Error::BadRequest("genesis has no committee: ask for a later block"));
        }
        if header.height < self.core.settings().origin {
            return Err(Error::BadRequest(
                "a committee from before a recovery is gone: ask for a later block",
            ));
        }
        let pool = self.core.pool(header.epoch, self.core.deadline()).await?;
        Ok(pool.committee(header.sealed().votes.statement.round))
    }
}

impl Core {
    /// Like [`Self::ask_any`], among the pool. A client that has been away first asks its contacts who that is.
    pub async fn ask_members<T, F>(
        &self,
        pace: Pace,
        deadline: Instant,
        ask: impl Fn(Arc<Remote>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Trouble>>,
    {
        let mut way = pin!(self.ask_the_way(0, deadline).fuse());
        _ = timeout(STEP_TIME_MAX, &mut way).await;
        loop {
            let members = self.members();
            // Every member that it knows of may have gone, and its contacts may only have been slow. They may also fall
            // silent once they have led it to another pool, so the way need not end for that pool to be asked.
            let replaced = async {
                let mut turn = 0;
                while Arc::ptr_eq(&members, &self.members()) {
                    if way.is_terminated() {
                        sleep(CONTACT_GAP).await;
                        turn += 1;
                        way.set(self.ask_the_way(turn, deadline).fuse());
                    }
                    _ = timeout(STEP_TIME_MAX, &mut way).await;
                }
            };
            tokio::select! {
                biased;
                answer = self.ask_any(&members, pace, deadline, &ask) => return answer,
                () = replaced => {}
            }
        }
    }

    /// An old header is a good answer, so each `turn` begins with another contact.
    async fn ask_the_way(&self, turn: usize, deadline: Instant) {
        // The host is the first of the contacts.
        let has_heard = self.follow_host() && turn == 0;
        if !has_heard && !self.config.contacts.is_empty() && self.age(&self.tip()) > AWAY {
            let (later, first) = self.config.contacts.split_at(turn % self.config.contacts.len());
            let contacts = self.strangers(&[first, later].concat());
            let ask = |from: Arc<Remote>| async move { self.tip_of(&from).await };
            _ = Box::pin(self.ask_any(&contacts, Pace::Slow, deadline, ask)).await;
        }
    }

    #[boxed]
    pub async fn recent(&self, deadline: Instant) -> Result<CertifiedHeader, Error> {
        self.follow_host();
        let tip = self.tip();
        if self.age(&tip) <= RECENT { Ok(tip) } else { Box::pin(self.latest(deadline)).await }
    }

    #[boxed]
    pub async fn header(&self, height: Height, deadline: Instant) -> Result<CertifiedHeader, Error> {
        if let Some(header) = self.trust.read().header(height) {
            return Ok(header.clone());
        }
        match height.cmp(&self.settings().origin) {
            Ordering::Less => return Ok(Box::pin(self.former(height, Part::Header, deadline)).await?.0),
            Ordering::Equal => return Ok(CertifiedHeader::genesis(&self.config.genesis)),
            Ordering::Greater => {}
        }
        let ask = |from: Arc<Remote>| async move { self.certify(&from, height, None).await };
        let from_pool = |deadline| self.ask_members(Pace::Prompt, deadline, ask);
        let from_archive = |deadline| self.archived_header(height, deadline);
        let is_old = |tip: CertifiedHeader| self.settings().epoch_of(height) < tip.epoch;
        let seemed_old = is_old(self.tip());
        match self.pool_or_archive(height, deadline, from_pool, from_archive).await {
            // A client that was behind could not know that the archive has it.
            Err(Error::NotHeld) if !seemed_old && Box::pin(self.latest(deadline)).await.is_ok_and(is_old) => {
                Box::pin(from_archive(deadline)).await
            }
            found => found,
        }
    }

    /// The same block, for showing to others. A client has its pin on an invitation's word, without votes.
    #[boxed]
    pub async fn with_votes(
        &self,
        header: CertifiedHeader,
        deadline: Instant,
    ) -> Result<CertifiedHeader, Error> {
        let (height, id) = (header.height, header.id());
        if header.is_sealed() || height <= self.settings().origin {
            return Ok(header);
        }
        let pool = &Box::pin(self.pool(header.epoch, deadline)).await?;
        let ask = |from: Arc<Remote>| async move {
            // A peer leaves out the header that it knows this client to have.
            let reply = self.ask_as_of(height.previous(), &from, Query::Header(height)).await?;
            let sealed = reply.advance.ok_or(Trouble::OFF_THE_POINT)?.header.verify(pool)?;
            BadProof::unless(sealed.id() == id, "that is another block's header")?;
            Ok(sealed)
        };
        let from_pool = |deadline| self.ask_members(Pace::Prompt, deadline, ask);
        let from_archive = |deadline| self.archived_header(height, deadline);
        Box::pin(self.pool_or_archive(height, deadline, from_pool, from_archive)).await
    }

    #[boxed]
    pub async fn pool(&self, epoch: Epoch, deadline: Instant) -> Result<Arc<Pool>, Error> {
        let ask = |from: Arc<Remote>| async move {
            let _turn = from.catching_up.lock().await;
            self.walk_to(&from, epoch).await
        };
        let from_pool =
            |deadline| async move { self.ask_any(&self.members(), Pace::Slow, deadline, ask).await };
        let from_archive = |deadline| async move {
            self.open(epoch, None, deadline).await?.1.pool().cloned().ok_or(Error::NotHeld)
        };
        self.pool_or_archive(self.settings().closing(epoch), deadline, from_pool, from_archive).await
    }

    #[boxed]
    pub async fn tip_of(&self, from: &Remote) -> Result<CertifiedHeader, Trouble> {
        let advance = self.ask(from, Query::Tip).await?.advance.ok_or(Trouble::OFF_THE_POINT)?;
        // Boxing erases the type of this deep future, which would take every caller to the compiler's recursion limit.
        let header = self.certify(from, advance.header.leaf.header.height, Some(advance)).boxed().await?;
        // A peer that stands still at an epoch's end may be too old for the next, which only that epoch's roster shows.
        if header.height == self.height() && header.epoch < self.open_epoch() && self.age(&header) > RECENT {
            _ = Box::pin(self.walk_to(from, header.epoch.next())).await;
        }
        Ok(header)
    }

    /// The header at `height`, which `from` has proved something against.
    #[boxed]
    pub async fn certify(
        &self,
        from: &Remote,
        height: Height,
        advance: Option<Box<Advance>>,
    ) -> Result<CertifiedHeader, Trouble> {
        if let Some(known) = self.relied_on(height, advance.as_deref()) {
            return Ok(known);
        }
        // This happens once a block, and boxing it keeps every other answer's future small.
        FutureExt::boxed(async {
            let _turn = from.catching_up.lock().await;
            if let Some(known) = self.relied_on(height, advance.as_deref()) {
                return Ok(known);
            }
            let advance = match advance {
                Some(advance) => check_height(advance, height)?,
                None => self.fetch_header(from, height).await?,
            };
            let pool = self.walk_to(from, self.settings().epoch_of(height)).await?;
            let header = self.adopt(from, *advance, &pool).await?;
            self.trust.read().rely();
            Ok(header)
        })
        .await
    }

    /// The same, for a caller whose `answer` of `size` bytes cannot be checked before that. If the answer has to give way
    /// meanwhile, the header is still fetched, so the next answer is less likely to wait.
    pub async fn certify_holding<T: Send + 'static>(
        &self,
        (answer, size): (T, usize),
        from: &Remote,
        height: Height,
        advance: Option<Box<Advance>>,
    ) -> Result<(CertifiedHeader, T), Trouble> {
        if let Some(known) = self.relied_on(height, advance.as_deref()) {
            return Ok((known, answer));
        }
        let answer = self.rooms.answers.keep(from.key, size, answer);
        let header = self.certify(from, height, advance).await?;
        Ok((header, answer.take().ok_or(Trouble::Cannot(Cannot::Busy))?))
    }

    fn relied_on(&self, height: Height, claim: Option<&Advance>) -> Option<CertifiedHeader> {
        self.known(height, claim).inspect(|_| self.trust.read().rely())
    }

    fn known(&self, height: Height, claim: Option<&Advance>) -> Option<CertifiedHeader> {
        let header = self.trust.read().header(height)?.clone();
        claim.is_none_or(|claim| claim.header.leaf == *header.leaf()).then_some(header)
    }

    #[boxed]
    pub async fn step(&self, from: &Remote, query: Query) -> Result<Reply, Trouble> {
        timeout(STEP_TIME_MAX, self.ask(from, query)).await.unwrap_or(Err(Trouble::Silent))
    }

    #[boxed]
    pub async fn fetch_header(&self, from: &Remote, height: Height) -> Result<Box<Advance>, Trouble> {
        let advance = self.step(from, Query::Header(height)).await?.advance;
        // A peer leaves out the header that it knows this client to have.
        let own = || {
            Some(Box::new(Advance { header: self.known(height, None)?.sealed().clone(), consistency: None }))
        };
        check_height(advance.or_else(own).ok_or(Trouble::OFF_THE_POINT)?, height)
    }

    /// A proof that joins `block` to the log as it is now, or nothing if `from` gives a wrong one.
    #[boxed]
    pub async fn fetch_tie(
        &self,
        from: &Remote,
        block: BlockId,
    ) -> Result<Option<(Height, ConsistencyProof)>, Trouble> {
        let tip = self.tip().id();
        let query = Query::Consistency { old: tip.min(block).height, new: tip.max(block).height };
        match self.step(from, query).await?.answer {
            Answer::Consistency(proof) => Ok(joins(&proof, tip, block).then_some((tip.height, proof))),
            _ => Err(Trouble::OFF_THE_POINT),
        }
    }

    #[boxed]
    pub async fn adopt(
        &self,
        from: &Remote,
        advance: Advance,
        pool: &Arc<Pool>,
    ) -> Result<CertifiedHeader, Trouble> {
        let turn = self.checking.lock().await;
        if let Some(known) = self.known(advance.header.leaf.header.height, Some(&advance)) {
            return Ok(known);
        }
        let header = advance.header.verify(pool)?;
        let mut is_tied = self.keep(&header, advance.consistency)?;
        drop(turn);
        // Other answers may move the tip while a proof is on its way, but only until it passes this header.
        while !is_tied {
            match self.fetch_tie(from, header.id()).await? {
                Some(proof) => is_tied = self.keep(&header, Some(proof))?,
                None => return Err(self.probe_fork(from).await),
            }
        }
        Ok(header)
    }

    pub fn keep(
        &self,
        header: &CertifiedHeader,
        proof: Option<(Height, ConsistencyProof)>,
    ) -> Result<bool, Trouble> {
        let is_newest = header.height > self.height();
        let tie = self.trust.write().adopt(header, proof.as_ref());
        if is_newest && tie == Tie::Holds {
            self.lead_ms.store(header.time.since(self.transport.time()).as_millis() as u64, Relaxed);
        }
        self.halt_if_outdated();
        match tie {
            Tie::Holds => self.tip_moved.notify_waiters(),
            Tie::Unproved => {}
            Tie::Contradicts(ours) => {
                let fork = self.halt.get_or_init(|| Error::Fork { ours, theirs: header.id() });
                tracing::error!("{fork}");
                return Err(BadProof("its log is another").into());
            }
        }
        Ok(tie == Tie::Holds)
    }

    /// A wrong proof is only a lie, unless its sender can also show a rival to the tip that is certified.
    #[boxed]
    pub async fn probe_fork(&self, from: &Remote) -> Trouble {
        let tip = self.tip();
        let pool = self.trust.read().pool(tip.epoch).cloned();
        if let (Some(pool), Ok(rival)) = (pool, self.fetch_header(from, tip.height).await)
            && let Ok(rival) = rival.header.verify(&pool)
        {
            _ = self.keep(&rival, None);
        }
        BadProof("its header is not shown to be on this log").into()
    }

    /// The pool of `epoch`, after every closing header between the tip and there.
    ///
    /// Only a client that has nothing but genesis, or whose next header the block stores have dropped, looks for a
    /// checkpoint. Where the brokers changed too fast for any to bridge, one is found again further on.
    pub(super) async fn walk_to(&self, from: &Remote, epoch: Epoch) -> Result<Arc<Pool>, Trouble> {
        let (settings, mut look_from, mut is_pruned) = (self.settings(), Height(0), false);
        if self.trust.read().pool(epoch).is_none() {
            self.follow_host();
        }
        loop {
            if let Some(pool) = self.trust.read().pool(epoch) {
                return Ok(pool.clone());
            }
            let tip = self.tip();
            if (is_pruned || tip.epoch == Epoch(0)) && tip.height >= look_from && self.may_sync_to(epoch) {
                self.checkpoint_sync(from).boxed().await?;
                look_from = self.height().plus(settings.checkpoint_blocks());
                is_pruned &= self.height() == tip.height;
            } else if std::mem::take(&mut is_pruned) {
                self.walk_the_archive(from, epoch).boxed().await?;
            } else {
                match self.walk_towards(from, epoch).await {
                    Err(NOT_HELD) if self.open_epoch() < epoch => is_pruned = true,
                    stepped => stepped?,
                }
            }
        }
    }

    /// Fetches the next roster or closing header on the way to `epoch`. A peer that has that header is asked for the rest.
    async fn walk_towards(&self, from: &Remote, epoch: Epoch) -> Result<(), Trouble> {
        let (settings, tip) = (self.settings(), self.tip());
        let open = settings.epoch_of(tip.height.next());
        let tip_names = |epoch| tip.epoch.next() == epoch && tip.next_pool.is_some();
        let held = self.trust.read().pool(open).cloned();
        let wanted = match held {
            _ if epoch <= open || tip_names(epoch) => epoch,
            None => open,
            Some(pool) => {
                let closing = self.fetch_header(from, settings.closing(open)).await?;
                self.adopt(from, *closing, &pool).await?;
                return Box::pin(self.walk_the_block_stores(from, epoch)).await;
            }
        };
        let naming = if tip_names(wanted) {
            tip
        } else {
            self.ancestor(from, settings.closing(wanted.previous())).await?
        };
        self.keep_roster(self.step(from, Query::Roster(wanted)).await?.answer, wanted, &naming).map(drop)
    }

    pub fn keep_roster(
        &self,
        answer: Answer,
        epoch: Epoch,
        naming: &CertifiedHeader,
    ) -> Result<Arc<Pool>, Trouble> {
        let Answer::Roster(roster) = answer else { return Err(Trouble::OFF_THE_POINT) };
        let pool = Pool::verify(self.config.genesis.federation(), *roster, naming)?;
        BadProof::unless(pool.epoch() == epoch, "the roster is of another epoch")?;
        self.keep_pool(pool.clone());
        Ok(pool)
    }

    /// `pool` must be one that this client's log names.
    pub fn keep_pool(&self, pool: Arc<Pool>) {
        self.trust.write().keep_pool(pool);
        self.halt_if_outdated();
    }

    /// Stops the client for good if the block after its tip is of a protocol version that it does not know.
    fn halt_if_outdated(&self) {
        let open = self.open_epoch();
        let pool = self.trust.read().pool(open).cloned();
        _ = pool.map(|pool| self.halt_unless_known(&pool));
    }

    /// `pool` must be one that a certified header names, and whose epoch has come.
    pub fn halt_unless_known(&self, pool: &Pool) -> Result<(), BadProof> {
        pool.check_known().map_err(|why| {
            _ = self.halt.set(Error::Outdated(why));
            why.refusal()
        })
    }

    /// A block below the tip. It is saved because the tip extends it, but its votes are unchecked: that would
    /// take the pool before, and so on back to genesis. So it must never be kept or shown.
    async fn ancestor(&self, from: &Remote, height: Height) -> Result<CertifiedHeader, Trouble> {
        if let Some(known) = self.known(height, None) {
            return Ok(known);
        }
        let Advance { header: sealed, consistency } = *self.fetch_header(from, height).await?;
        let tie = self.trust.read().tie(&sealed.leaf, consistency.as_ref());
        let is_tied = tie == Tie::Holds || self.fetch_tie(from, sealed.leaf.id()).await?.is_some();
        BadProof::unless(is_tied, "its header is not on this log")?;
        Ok(CertifiedHeader::trust(sealed))
    }
}

pub fn check_height(advance: Box<Advance>, height: Height) -> Result<Box<Advance>, Trouble> {
    let leaf = &advance.header.leaf;
    BadProof::unless(
        leaf.header.height == height && leaf.is_well_formed(),
        "the header is of another height",
    )?;
    Ok(advance)
}
