//! Passing many epochs without a checkpoint. Each is checked against the one before, but several are fetched at once:
//! where epochs are small and quick, a client that waited for each in turn would hardly gain on the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::{StreamExt, join, stream};
use parking_lot::Mutex;
use proofs::bundle::{Catalog, Walked};
use proofs::registry::Bundle;
use proofs::{BadProof, Epoch, Shard};
use protocol::archive::View;
use protocol::seconding;
use protocol::wire::{Answer, Query};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use crate::Trouble;
use crate::ask::Pace;
use crate::client::Core;
use crate::light::archive::sealed;
use crate::light::checkpoint_sync::NOT_HELD;
use crate::light::follow::check_height;
use crate::rpc::remote::Remote;
use crate::wait::STEP_TIME_MAX;

/// How long archivists that a member has named get, to send an epoch's headers.
const ARCHIVE_TIME_MAX: Duration = Duration::from_secs(10);
/// Each epoch takes two queries, and a peer works on only so many for strangers.
const PERSISTED_AHEAD_MAX: usize = 10;

impl Core {
    /// Moves the tip from a closing header towards the start of `until`, by the headers and rosters that `from` has.
    #[boxed]
    pub async fn walk_the_block_stores(&self, from: &Remote, until: Epoch) -> Result<(), Trouble> {
        let settings = self.settings();
        let fetch = |epoch: Epoch| async move {
            let (opening, closing) = (settings.closing(epoch.previous()), settings.closing(epoch));
            let known = self.height().clamp(opening, closing.previous());
            // These wait for every earlier epoch, so nothing is kept of them but what was asked for, which is small.
            let header = async {
                self.ask_as_of(known, from, Query::Header(closing))
                    .await?
                    .advance
                    .ok_or(Trouble::OFF_THE_POINT)
            };
            let roster = async {
                match self.ask(from, Query::Roster(epoch)).await?.answer {
                    roster @ Answer::Roster(_) => Ok(roster),
                    _ => Err(Trouble::OFF_THE_POINT),
                }
            };
            (epoch, join!(header, roster))
        };
        let ahead =
            (View::ROWS_AHEAD_MAX / self.newest_pool().members().len().max(1)).clamp(1, PERSISTED_AHEAD_MAX);
        let mut fetched = stream::iter(self.unpassed(until)).map(fetch).buffered(ahead);
        while let Some((epoch, (header, roster))) =
            timeout(STEP_TIME_MAX, fetched.next()).await.map_err(|_| Trouble::Silent)?
        {
            if epoch < self.open_epoch() {
                continue;
            }
            let (opening, closing) = (settings.closing(epoch.previous()), settings.closing(epoch));
            let Some(naming) = self.trust.read().header(opening).cloned() else { break };
            let pool = self.keep_roster(roster?, epoch, &naming)?;
            let header = check_height(header?, closing)?;
            self.adopt(from, *header, &pool).await?;
        }
        Ok(())
    }

    /// Moves the tip at least an epoch towards the start of `until`, by the archive's copies.
    #[boxed]
    pub async fn walk_the_archive(&self, from: &Remote, until: Epoch) -> Result<(), Trouble> {
        let (tip, open) = (self.tip(), self.open_epoch());
        let is_stuck = || self.open_epoch() == open && open < until;
        self.walk_or_leap(from, until).await;
        // Only members know who the archivists are.
        if is_stuck() {
            for member in self.checkpoint_of(from, &tip).await?.1 {
                if is_stuck() && member.key != from.key {
                    self.walk_or_leap(&self.meet_stranger(member), until).await;
                }
            }
        }
        if is_stuck() { Err(NOT_HELD) } else { Ok(()) }
    }

    /// Nothing is left to tie the two sides of a lost epoch, so only a client that has given no answer leaps over one.
    async fn walk_or_leap(&self, member: &Remote, until: Epoch) {
        let open = self.open_epoch();
        _ = self.walk_the_vaults(member, until).await;
        for epoch in seconding::GAPS.map(|gap| open.plus(gap)) {
            if self.open_epoch() > open || epoch >= until || !self.trust.read().is_new() {
                return;
            }
            match Box::pin(self.leap_into(member, epoch)).await {
                Ok(Walked { pool, closing, .. }) => {
                    if self.trust.write().begin_again_at(&closing) {
                        self.keep_pool(pool);
                        self.tip_moved.notify_waiters();
                    }
                }
                Err(NOT_HELD | Trouble::Lied(_)) => {}
                Err(_) => return,
            }
        }
    }

    /// The ends of `epoch`, if a quorum of this client's own pool voted in it. They are not tied to the tip.
    #[boxed]
    pub async fn leap_into(&self, member: &Remote, epoch: Epoch) -> Result<Walked, Trouble> {
        let pool = seconding::own_pool(&self.tip(), |epoch| self.trust.read().pool(epoch).cloned());
        let (pool, view) = (pool.ok_or(NOT_HELD)?, self.vault_by(member, epoch).await?);
        let leap = |catalog: Catalog| {
            BadProof::unless(catalog.has_closing_votes(), "its votes are false")?;
            Ok(catalog.leap_from(&pool))
        };
        Ok(self.archived(&view, epoch, leap).await??)
    }

    /// The larger the epochs, the sooner this leaves off, for the caller to try a checkpoint or the block stores again.
    async fn walk_the_vaults(&self, member: &Remote, until: Epoch) -> Result<(), Trouble> {
        let (settings, vaults) =
            (self.settings(), &Mutex::new(BTreeMap::<Shard, Arc<OnceCell<View>>>::new()));
        let fetch = |epoch: Epoch| async move {
            let vault = vaults.lock().entry(Bundle::Epoch(epoch).vault(settings.shards)).or_default().clone();
            let view = vault.get_or_try_init(|| self.vault_by(member, epoch)).await?;
            // The digest does not cover votes, so an archivist that spoils them must be passed over here.
            let check = |catalog: Catalog| sealed(&catalog, settings.closing(epoch)).map(|_| catalog);
            Ok::<_, Trouble>((epoch, self.archived(view, epoch, check).await?))
        };
        let ahead = View::manifests_at_once(&self.newest_pool());
        let mut fetched = stream::iter(self.unpassed(until).take(ahead * ahead)).map(fetch).buffered(ahead);
        while let Some((epoch, catalog)) = fetched.next().await.transpose()? {
            let tip = self.tip();
            if tip.height < settings.closing(epoch) {
                let walked = catalog.walk_from(&tip)?;
                self.trust.write().keep_pool(walked.pool);
                self.keep(&walked.closing, Some((tip.height, walked.tie)))?;
            }
        }
        Ok(())
    }

    /// The epochs before `until`, in order, but for those that the tip has passed by the time that each is wanted.
    fn unpassed(&self, until: Epoch) -> impl Iterator<Item = Epoch> {
        let mut next = Epoch(0);
        std::iter::from_fn(move || {
            let epoch = next.max(self.open_epoch());
            next = epoch.next();
            (epoch < until).then_some(epoch)
        })
    }

    /// What `member` says of the vault that has `epoch`.
    #[boxed]
    pub async fn vault_by(&self, member: &Remote, epoch: Epoch) -> Result<View, Trouble> {
        let shards = self.settings().shards;
        let answer = self.step(member, Query::Registry(View::topic(epoch, shards))).await?.answer;
        View::unproved(epoch, shards, answer).ok_or(NOT_HELD)
    }

    /// What `read` makes of an epoch's manifest, as far as `view` can be trusted to name its root and its archivists.
    pub async fn archived<T>(
        &self,
        view: &View,
        epoch: Epoch,
        read: impl Fn(Catalog) -> Result<T, BadProof> + Copy,
    ) -> Result<T, Trouble> {
        let (digest, archivists) = view.whereabouts(epoch, self.nonce()[0].into()).ok_or(NOT_HELD)?;
        let ask = |from: Arc<Remote>| async move {
            Ok(read(self.catalog_of(&from, Bundle::Epoch(epoch), digest).await?)?)
        };
        let (archivists, deadline) = (self.strangers(&archivists), Instant::now() + ARCHIVE_TIME_MAX);
        self.ask_any(&archivists, Pace::Slow, deadline, ask).await.map_err(|_| NOT_HELD)
    }
}
