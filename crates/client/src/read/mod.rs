//! Reads and listings. Each is of one certified height, no lower than the client was when it began. One that
//! names no height, or a `min_height` of 0, is also proved fresh.

pub mod admit;
pub mod census;
pub mod filter;
pub mod gather;
pub mod history;
pub mod keepers;
pub mod range;
pub mod rebuild;
pub mod registry;
pub mod rewind;
pub mod scan;
pub mod shard;
pub mod signers;
pub mod watch;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::FutureExt;
use futures::future::try_join_all;
use proofs::codec::List;
use proofs::read::{KnownRuns, ListProof, ProvenPage, ProvenRow, ReadProof};
use proofs::row::Row;
use proofs::{BadProof, CertifiedHeader, Folder, Hash, Height, Key, Shard};
use protocol::wire;
use protocol::wire::Cannot;
use protocol::wire::forward::{ANSWER_BYTES_MAX, Forward, is_forwardable};
pub use protocol::wire::keeper::At;
use protocol::wire::keeper::{Answer, Query};
use tokio::time::Instant;

use crate::ask::{EXCUSES_MAX, GRACE, Pace};
use crate::client::Core;
use crate::rpc::allowances::ReadKind;
use crate::rpc::remote::Remote;
use crate::rpc::score::Blame;
use crate::state::bulk;
use crate::wait::persist;
use crate::{Client, Error, Trouble};

#[derive(Clone, Debug)]
pub struct Rows {
    pub header: CertifiedHeader,
    /// One for each key, in the order asked.
    pub rows: Vec<ProvenRow>,
}

#[derive(Clone, Debug)]
pub struct Listing {
    pub header: CertifiedHeader,
    /// The keys that hold a value, in order, with none left out.
    pub rows: Vec<Row>,
    /// The key that the next page comes after, unless the folder ends here.
    pub next: Option<Key>,
}

/// What one keeper proved about some keys of its shard.
pub struct ShardRead {
    pub header: CertifiedHeader,
    pub proof: Box<ReadProof>,
    pub rows: Vec<ProvenRow>,
}

impl Client {
    /// What `keys` hold at `min_height` or later. With 0, that is after every write that has been confirmed to anyone.
    #[boxed]
    pub async fn get(&self, keys: &[Key], min_height: Height) -> Result<Rows, Error> {
        let folder = keys.first().map_or(Hash::ZERO, Key::folder_hash);
        let rows = self.admit(folder, min_height, |at, deadline| self.core.read(keys, at, deadline)).await?;
        Ok(Rows { header: self.core.report(rows.header).await?, ..rows })
    }

    /// What `keys` held at exactly `height`, which keepers can answer for during 64 blocks.
    #[boxed]
    pub async fn get_at(&self, keys: &[Key], height: Height) -> Result<Rows, Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        let read = core.read(keys, At::Exactly(height), deadline);
        let rows = core.or_rewound(read, || core.rewind_rows(keys, height, deadline)).await?;
        Ok(Rows { header: self.core.report(rows.header).await?, ..rows })
    }

    /// Every key directly in `folder`.
    #[boxed]
    pub async fn list(&self, folder: &Folder, min_height: Height) -> Result<Listing, Error> {
        self.list_in(&folder.clone().into(), min_height).await
    }

    /// Up to `limit` keys that follow `after`. Ask for later pages at exactly the first one's height. After
    /// 64 blocks, each key that has changed since costs a history and a block.
    #[boxed]
    pub async fn page(
        &self,
        folder: &Folder,
        after: Option<&Key>,
        at: At,
        limit: usize,
    ) -> Result<Listing, Error> {
        let page = match at {
            At::AtLeast(height) => {
                self.admit(folder.hash(), height, |at, deadline| {
                    self.core.page(folder, after, at, limit, deadline)
                })
                .await?
            }
            At::Exactly(height) | At::Preferably(height) => {
                let (core, deadline) = (&self.core, self.core.deadline());
                let page = core.page(folder, after, at, limit, deadline);
                core.or_rewound(page, || core.rewind_page(folder, after, height, limit, deadline)).await?
            }
        };
        Ok(Listing { header: self.core.report(page.header).await?, ..page })
    }

    /// Runs `reads`, which may be of hundreds of shards, at a pace that leaves room for bookings. In an overload it is refused
    /// with [`Error::Overloaded`] before anything has been read, and never later. Prove freshness first, and do not nest calls.
    pub async fn bulk_read<T, E: From<Error>>(
        &self,
        reads: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.core.bulk_reads.admit(reads).await?
    }

    pub(crate) async fn admit<T, F>(
        &self,
        folder: Hash,
        min_height: Height,
        read: impl Fn(At, Instant) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let at = At::AtLeast(self.core.floor(min_height, self.core.deadline()).await?);
        let _permit = match bulk::note_query_of_admitted() {
            true => None,
            false => Some(self.core.admit_read(&folder, ReadKind::Plain, Default::default()).await?),
        };
        let deadline = self.core.deadline();
        Box::pin(persist(deadline, || read(at, deadline))).await
    }
}

impl Core {
    pub fn shard(&self, folder: &Hash) -> Shard {
        self.settings().shards.of(folder)
    }

    /// The places in `keys` that each proof would cover.
    pub fn by_shard(&self, keys: &[Key]) -> Vec<(Shard, Vec<usize>)> {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (place, key) in keys.iter().enumerate() {
            places.entry(self.shard(&key.folder_hash())).or_default().push(place);
        }
        let chunks = places.iter().flat_map(|(shard, places)| {
            places.chunks(ReadProof::KEYS_MAX).map(|places| (*shard, places.to_vec()))
        });
        chunks.collect()
    }

    #[boxed]
    pub async fn read(&self, keys: &[Key], at: At, deadline: Instant) -> Result<Rows, Error> {
        self.read_showing(keys, at, deadline, |_, _| {}).await
    }

    /// Also gives `show` each shard's proof, with the rows that it proves. The proof may leave out known runs.
    pub async fn read_showing(
        &self,
        keys: &[Key],
        at: At,
        deadline: Instant,
        mut show: impl FnMut(&[ProvenRow], Box<ReadProof>),
    ) -> Result<Rows, Error> {
        let groups = self.by_shard(keys);
        if let [(shard, _)] = groups[..] {
            let ShardRead { header, rows, proof } =
                self.read_knowing(shard, keys, at, deadline, self.keepers.runs(shard)).await?;
            show(&rows, proof);
            return Ok(Rows { header, rows });
        }
        let read = async |(shard, places): &(Shard, Vec<usize>), at| {
            let keys: Vec<_> = places.iter().map(|place| keys[*place].clone()).collect();
            self.read_knowing(*shard, &keys, at, deadline, self.keepers.runs(*shard)).await
        };
        let mut reads = try_join_all(groups.iter().map(|group| read(group, at))).await?;
        let newest = reads.iter().map(|read| &read.header).max_by_key(|header| header.height);
        let header = newest.ok_or(Error::BadRequest("no key was named: name at least one"))?.clone();
        // Keepers are nearly always at one height, so to ask them all at once usually saves a round trip.
        let lagging = reads.iter_mut().zip(&groups).filter(|(old, _)| old.header.height != header.height);
        let again = At::Exactly(header.height);
        try_join_all(lagging.map(async |(old, group)| read(group, again).await.map(|new| *old = new)))
            .await?;
        let placed = groups.iter().zip(reads).flat_map(|((_, places), read)| {
            show(&read.rows, read.proof);
            places.iter().zip(read.rows)
        });
        let mut rows: Vec<_> = placed.collect();
        rows.sort_unstable_by_key(|(place, _)| **place);
        Ok(Rows { header, rows: rows.into_iter().map(|(_, row)| row).collect() })
    }

    /// The proof stands alone, so it can be shown to others.
    #[boxed]
    pub async fn read_shard(
        &self,
        shard: Shard,
        keys: &[Key],
        at: At,
        deadline: Instant,
    ) -> Result<ShardRead, Error> {
        self.read_knowing(shard, keys, at, deadline, KnownRuns::default()).await
    }

    async fn read_knowing(
        &self,
        shard: Shard,
        keys: &[Key],
        at: At,
        deadline: Instant,
        runs: KnownRuns,
    ) -> Result<ShardRead, Error> {
        let query =
            |at| Query::Read { keys: List::first_of(keys.iter().cloned()), at, known: runs.stretch() };
        let check = |answer, table| match answer {
            Answer::Read(proof) => {
                let mut runs = runs.clone();
                let rows = proof.check_knowing(table, keys, &mut runs)?;
                self.keepers.keep_runs(shard, runs);
                self.key_material.note(&rows);
                Ok((rows, proof))
            }
            _ => Err(Trouble::OFF_THE_POINT),
        };
        // Erasing the type keeps callers' futures shallow enough for the compiler to prove them `Send`.
        let (header, (rows, proof)) =
            self.ask_keepers(shard, at, Pace::Prompt, deadline, query, check).boxed().await?;
        Ok(ShardRead { header, proof, rows })
    }

    #[boxed]
    pub async fn page(
        &self,
        folder: &Folder,
        after: Option<&Key>,
        at: At,
        limit: usize,
        deadline: Instant,
    ) -> Result<Listing, Error> {
        let (header, page) = self.proven_page(folder, after, at, limit, deadline).await?;
        Ok(Listing { header, rows: page.rows().to_vec(), next: page.next().cloned() })
    }

    #[boxed]
    pub async fn proven_page(
        &self,
        folder: &Folder,
        after: Option<&Key>,
        at: At,
        limit: usize,
        deadline: Instant,
    ) -> Result<(CertifiedHeader, ProvenPage), Error> {
        let limit = limit.min(ListProof::ROWS_MAX) as u16;
        let query = |at| Query::List { folder: folder.clone(), after: after.cloned(), limit, at };
        let check = |answer, table| match answer {
            Answer::List(proof) => match proof.check(table, folder, after)? {
                page if !page.is_within(limit.into()) => Err(BadProof("the page is too long").into()),
                page if page.is_ample(limit.into()) => Ok(page),
                _ => Err(BadProof("the page is cut short").into()),
            },
            _ => Err(Trouble::OFF_THE_POINT),
        };
        let shard = self.shard(&folder.hash());
        self.ask_keepers(shard, at, Pace::Prompt, deadline, query, check).await
    }

    /// Gets an answer that passes `check` against the shard table at a height that suits `at`. Unless that
    /// height is exact, the answer is also as fresh as these keepers can make it.
    pub async fn ask_keepers<T>(
        &self,
        shard: Shard,
        at: At,
        pace: Pace,
        deadline: Instant,
        query: impl Fn(At) -> Query,
        check: impl Fn(Answer, Hash) -> Result<T, Trouble>,
    ) -> Result<(CertifiedHeader, T), Error> {
        let ask = pin!(self.ask_keepers_now(shard, at, pace, deadline, &query, &check));
        if bulk::is_bulk() { self.bulk_reads.in_turn(ask).await } else { ask.await }
    }

    async fn ask_keepers_now<T>(
        &self,
        shard: Shard,
        at: At,
        pace: Pace,
        deadline: Instant,
        query: &impl Fn(At) -> Query,
        check: &impl Fn(Answer, Hash) -> Result<T, Trouble>,
    ) -> Result<(CertifiedHeader, T), Error> {
        let grace = match (pace, at) {
            // A watch has another way.
            (Pace::Parked(_), _) => GRACE,
            // Some keeper holds the present, however slow that one is.
            (_, At::AtLeast(_) | At::Preferably(_)) => self.config.patience,
            (_, At::Exactly(_)) => EXCUSES_MAX,
        };
        // A client that has been idle would otherwise go by a pool that is long gone.
        if matches!(at, At::AtLeast(_)) {
            self.follow_host();
        }
        let (mut at, mut is_second_try) = (at, false);
        loop {
            let began = Instant::now();
            let ask = |from: Arc<Remote>, rank: Option<u8>| async move {
                let (asked, query) = (Instant::now(), query(at));
                let query = match rank {
                    Some(rank) => wire::Query::Forward(Forward { rank, query }),
                    None => wire::Query::Keeper(query),
                };
                let reply = self.ask(&from, query).await?;
                // A long answer ages on its way, and so would a second copy.
                let transit = if reply.size > ANSWER_BYTES_MAX { asked.elapsed() } else { Duration::ZERO };
                let wire::Answer::Keeper(answer) = reply.answer else {
                    return Err(Trouble::OFF_THE_POINT);
                };
                let height = answer.height().ok_or(Trouble::OFF_THE_POINT)?;
                match at {
                    At::AtLeast(least) | At::Preferably(least) if height < least => {
                        return Err(Trouble::Cannot(Cannot::Behind(height)));
                    }
                    At::Exactly(wanted) if height != wanted => return Err(Trouble::OFF_THE_POINT),
                    _ => {}
                }
                let (header, answer) =
                    self.certify_holding((answer, reply.size), &from, height, reply.advance).await?;
                Ok((check(answer, header.table)?, header, transit, rank.is_none().then_some((from, asked))))
            };
            let directly = self.ask_any_keeper(shard, (pace, grace), deadline, |keeper| ask(keeper, None));
            let members = self.forwarders(shard);
            let (proven, header, transit, keeper) = if members.is_empty() || !is_forwardable(&query(at)) {
                directly.await?
            } else {
                let patience = deadline.saturating_duration_since(Instant::now()) / 2;
                let ask = |member, rank| ask(member, Some(rank));
                let pacing = (patience, &self.retries, bulk::is_bulk().then_some(&self.bulk_reads));
                let answer = Box::pin(self.forwarding.read(members, pacing, ask, directly)).await?;
                self.unhalted().map(|()| answer)?
            };
            if pace == Pace::Prompt && !bulk::is_bulk() {
                self.allowances.read_lag.lock().note(Instant::now(), began.elapsed());
            }
            if !matches!(at, At::AtLeast(_))
                || is_second_try
                || !Box::pin(self.is_outdated(&header, transit)).await
            {
                return Ok((header, proven));
            }
            keeper.map(|(keeper, asked)| keeper.standing.blame(Blame::STALE, asked));
            (at, is_second_try) = (At::AtLeast(self.height()), true);
        }
    }
}
