//! Old blocks, from the archive. The registry at this client's own tip names each closed epoch's root, so
//! nothing that was signed back then need be believed.

use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::FutureExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use proofs::bundle::Catalog;
use proofs::pieces::Gathered;
use proofs::registry::{Bundle, Topic};
use proofs::{BadProof, CertifiedHeader, Epoch, Hash, Height};
use protocol::archive::{Gathering, View};
use protocol::wire::{Answer, Query, archive};
use tokio::time::Instant;

use crate::ask::Pace;
use crate::client::Core;
use crate::light::unheard::Unheard;
use crate::rpc::remote::Remote;
use crate::state::archive::Opened;
use crate::wait::next_by;
use crate::{Error, Trouble};

/// A block this far behind the tip, or two epochs, is looked for in the archive first. That takes fewer steps.
const OLD_BLOCKS: u64 = 320;
/// How long the likelier of the two places gets.
const FIRST_TRY: Duration = Duration::from_secs(5);

impl Core {
    /// Gets something about block `height` from the pool or from the archive, whichever has it.
    pub async fn pool_or_archive<T, P, A>(
        &self,
        height: Height,
        deadline: Instant,
        from_pool: impl FnOnce(Instant) -> P,
        from_archive: impl FnOnce(Instant) -> A,
    ) -> Result<T, Error>
    where
        P: Future<Output = Result<T, Error>>,
        A: Future<Output = Result<T, Error>>,
    {
        let (tip, soon) = (self.tip(), deadline.min(Instant::now() + FIRST_TRY));
        if self.settings().epoch_of(height) >= tip.epoch {
            return from_pool(deadline).await;
        }
        let (first, second): (Result<T, Error>, _);
        if tip.height.since(height) > OLD_BLOCKS || self.settings().epoch_of(height).next() < tip.epoch {
            first = Box::pin(from_archive(deadline.min(soon + 3 * FIRST_TRY))).await;
            second = if first.is_err() { Some(from_pool(deadline).await) } else { None };
        } else {
            first = from_pool(soon).await;
            second = if first.is_err() { Some(Box::pin(from_archive(deadline)).await) } else { None };
        }
        match (first, second) {
            (_, Some(Ok(found))) => Ok(found),
            (Err(Error::NotHeld), Some(Err(Error::Unanswered { .. })))
            | (Err(Error::NotHeld | Error::Unfetched { .. }), Some(Err(Error::Unfetched { .. }))) => {
                Err(Error::Unfetched { height })
            }
            (first, _) => first,
        }
    }

    /// `wanted` is a block whose votes must be good, since the log does not commit to those.
    #[boxed]
    pub async fn open(
        &self,
        epoch: Epoch,
        wanted: Option<Height>,
        deadline: Instant,
    ) -> Result<Opened, Error> {
        let (federation, bundle) = (self.config.genesis.federation(), Bundle::Epoch(epoch));
        let fetch = async {
            let (shards, least) = (federation.settings.shards, self.height());
            let registry = self.registry(Topic::Archivists(bundle.vault(shards)), deadline).await?;
            let view = View::of(&registry, least, bundle.vault(shards), shards).ok_or(Error::NotHeld)?;
            let digest = view.digest(bundle).ok_or(Error::NotHeld)?;
            let ask = |from: Arc<Remote>| async move {
                let catalog = self.catalog_of(&from, bundle, digest).await?;
                wanted.map(|height| sealed(&catalog, height)).transpose()?;
                Ok(catalog)
            };
            let mut catalog = Err(Error::NotHeld);
            if !view.is_safe(bundle) {
                catalog = self.ask_members(Pace::Slow, deadline, ask).await;
            }
            // Members that were not in that epoch's pool have not checked all of its votes.
            if matches!(catalog, Err(Error::NotHeld)) {
                let archivists = view.archivists(bundle, 0).into_iter().map(|(peer, _)| peer);
                let archivists = self.remotes.order(archivists, usize::MAX);
                let unheard = &Mutex::new(Unheard::of(archivists.all().iter().map(|peer| peer.key)));
                let ask = |from: Arc<Remote>| {
                    let key = from.key;
                    ask(from).inspect(move |reply| unheard.lock().note(key, reply))
                };
                let height = wanted.unwrap_or(federation.settings.closing(epoch));
                catalog = match self.ask_any(&archivists, Pace::Slow, deadline, ask).await {
                    Err(Error::NotHeld) => Err(unheard.lock().failure(height)),
                    found => found,
                };
            }
            Ok(Arc::new((view, catalog?)))
        };
        self.archive.epochs.get(epoch, fetch).await
    }

    #[boxed]
    pub async fn catalog_of(&self, from: &Remote, bundle: Bundle, digest: Hash) -> Result<Catalog, Trouble> {
        match self.ask(from, Query::Archive(archive::Query::Manifest(bundle))).await?.answer {
            Answer::Manifest(contents) => {
                Ok(contents.check(self.config.genesis.federation(), bundle, digest)?)
            }
            _ => Err(Trouble::OFF_THE_POINT),
        }
    }

    #[boxed]
    pub async fn archived_header(&self, height: Height, deadline: Instant) -> Result<CertifiedHeader, Error> {
        let epoch = self.settings().epoch_of(height);
        loop {
            match sealed(&self.open(epoch, Some(height), deadline).await?.1, height) {
                Ok(header) => return Ok(header),
                Err(_) => self.archive.epochs.forget(&epoch),
            }
        }
    }

    #[boxed]
    pub async fn archived_pieces(&self, height: Height, deadline: Instant) -> Result<Gathered, Error> {
        let (settings, epoch) = (self.settings(), self.settings().epoch_of(height));
        let (opened, item) = (
            self.open(epoch, None, deadline).await?,
            height.since(settings.closing(epoch.previous()).next()),
        );
        let (view, catalog) = &*opened;
        let items = catalog.stripe_of(item as u32).ok_or(Error::NotHeld)?;
        let gather = async {
            let start = usize::from(self.nonce()[0]);
            let sources = view.sources(catalog, &items, view.is_safe(catalog.bundle()), start);
            let mut unheard = Unheard::of(sources.iter().map(|(peer, _)| peer.key));
            let (mut gathering, mut asked) =
                (Gathering::new(catalog, &items, sources), FuturesUnordered::new());
            let mut wake = Instant::now() + gathering.patience(1);
            while gathering.missing() > 0 {
                for peer in gathering.to_ask() {
                    let (from, query) = (self.meet_stranger(peer), Query::Archive(gathering.query));
                    asked.push(async move { (from.key, self.ask(&from, query).await) });
                }
                let next = next_by(&mut asked, wake.min(deadline)).await;
                match next.inspect(|(from, reply)| unheard.note(*from, reply)) {
                    Some((from, Ok(crate::rpc::remote::Reply { answer: Answer::Pieces(pieces), .. }))) => {
                        gathering.receive(from, Some(pieces))
                    }
                    Some((from, _)) => gathering.receive(from, None),
                    None if Instant::now() >= deadline => {
                        // Its archivists may have changed since.
                        self.archive.epochs.forget(&epoch);
                        return Err(unheard.failure(height));
                    }
                    None => {
                        wake = Instant::now() + gathering.patience(1);
                        gathering.lose_patience();
                    }
                }
            }
            Ok(Arc::new(gathering.items))
        };
        let nth = item - u64::from(items.start);
        Ok(self.archive.stripes.get(height.minus(nth), gather).await?[nth as usize].clone())
    }
}

pub fn sealed(catalog: &Catalog, height: Height) -> Result<CertifiedHeader, BadProof> {
    let found = catalog.headers().find(|sealed| sealed.leaf.header.height == height).zip(catalog.pool());
    found.ok_or(BadProof("the block is not in that epoch")).and_then(|(sealed, pool)| sealed.verify(pool))
}
