//! Any number of reads and scans, made at once or in turn, that are all of one certified height.
//!
//! The first answer fixes the height. A later answer of a greater height serves too, where it shows what the earlier height
//! held. That spares a round trip when keepers are a block apart, and lets a snapshot outlast the 64 blocks for which they
//! hold a height.

use std::sync::OnceLock;

use async_recursion::async_recursion as boxed;
use futures::{StreamExt, TryStreamExt, stream};
use proofs::claims::{Name, Resource};
use proofs::read::{KeyRange, ProvenRow, ReadProof, Scan, ScanProof, Sieve};
use proofs::row::Row;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{BrokerId, CertifiedHeader, Hash, Height, Key};
use tokio::time::Instant;

use crate::client::Core;
use crate::rpc::meter::note_held;
use crate::state::bulk::{QUERIES_AT_ONCE, is_bulk};
use crate::state::scans::Scanned;
use crate::{At, Client, Error, Tx};

const PROOFS_AT_ONCE: usize = 16;
const PARSED_ROW_BYTES: usize = 256;
/// Keepers are asked for an exact height only while it is this recent, so that they still hold it when they answer.
const EXACT_BLOCKS_MAX: u64 = WINDOW_BLOCKS * 3 / 4;

/// The store as of one height.
pub struct Snapshot(Reader);

enum Reader {
    Alone { client: Client, floor: Height, header: OnceLock<CertifiedHeader> },
    Within(Tx),
}

impl Client {
    /// The store at `min_height` or later. With 0, that is after every write that has been confirmed to anyone.
    #[boxed]
    pub async fn snapshot(&self, min_height: Height) -> Result<Snapshot, Error> {
        let floor = self.core.floor(min_height, self.core.deadline()).await?;
        Ok(Snapshot(Reader::Alone { client: self.clone(), floor, header: OnceLock::new() }))
    }
}

impl Tx {
    /// The store at this transaction's height. The transaction does not depend on what is read through it, so the caller
    /// must name whatever the seats are to check.
    pub fn snapshot(&self) -> Snapshot {
        self.note_unnamed_reads();
        Snapshot(Reader::Within(self.clone()))
    }
}

/// What `range` held at `height`, if its later `rows` show that.
fn as_of(range: &KeyRange, rows: &Scanned, height: Height) -> Option<Scanned> {
    let is_later = |row: &Row| row.position.height > height;
    let hides_nothing = |row: &Row| range.is_sieved() && !Sieve::may_hide_earlier_rows(&row.key);
    let is_shown = |row: &&Row| !is_later(row) && row.value.is_some();
    if rows.iter().all(|row| is_shown(&row)) {
        return Some(rows.clone());
    }
    let is_known = rows.iter().all(|row| !is_later(row) || hides_nothing(row));
    is_known.then(|| rows.iter().filter(is_shown).cloned().collect())
}

/// Puts each of `answers` back in its question's place.
fn unsort<T>(places: impl IntoIterator<Item = usize>, answers: Vec<T>) -> Vec<T> {
    let mut placed = Vec::from_iter(places.into_iter().zip(answers));
    placed.sort_unstable_by_key(|(place, _)| *place);
    placed.into_iter().map(|(_, answer)| answer).collect()
}

fn with_value(proven: &ProvenRow) -> Option<Row> {
    proven.value().and(proven.row().cloned())
}

impl Snapshot {
    /// The header that everything is proved against, once anything has been read.
    pub fn header(&self) -> Option<CertifiedHeader> {
        match &self.0 {
            Reader::Alone { header, .. } => header.get().cloned(),
            Reader::Within(tx) => tx.header(),
        }
    }

    /// The row of each of `keys` that holds a value.
    #[boxed]
    pub async fn rows(&self, keys: &[Key]) -> Result<Vec<Option<Row>>, Error> {
        if let Reader::Within(tx) = &self.0 {
            tx.fetch(keys.iter()).await?;
            return Ok(keys.iter().map(|key| with_value(&tx.peek(key))).collect());
        }
        Ok(self.get(keys).await?.iter().map(with_value).collect())
    }

    /// The newest write to each of `keys`.
    #[boxed]
    pub async fn get(&self, keys: &[Key]) -> Result<Vec<ProvenRow>, Error> {
        if let Reader::Within(tx) = &self.0 {
            tx.fetch(keys.iter()).await?;
            return Ok(keys.iter().map(|key| tx.peek(key)).collect());
        }
        // A read of several shards needs them all at one height, which keepers may drop while its queries wait for turns.
        if is_bulk() {
            let groups = Vec::from_iter(self.core().by_shard(keys).into_iter().map(|(_, places)| places));
            let parts = Vec::from_iter(groups.iter().map(|places| {
                let keys = Vec::from_iter(places.iter().map(|place| keys[*place].clone()));
                Box::pin(async move { Box::pin(self.read(&keys)).await })
            }));
            let rows = stream::iter(parts).buffered(QUERIES_AT_ONCE).try_concat().await?;
            return Ok(unsort(groups.concat(), rows));
        }
        // A rival may decide how many keys there are and how large their values, so no one deadline covers them all. In order
        // of shard, few shards are asked by more than one part.
        let mut places = Vec::from_iter(0..keys.len());
        places.sort_by_cached_key(|place| self.core().shard(&keys[*place].folder_hash()));
        let keys = Vec::from_iter(places.iter().map(|place| keys[*place].clone()));
        let parts =
            Vec::from_iter(keys.chunks(ReadProof::KEYS_MAX / 2).map(|keys| Box::pin(self.read(keys))));
        Ok(unsort(places, stream::iter(parts).buffered(PROOFS_AT_ONCE / 4).try_concat().await?))
    }

    /// The rows of each of `ranges` that hold a value, in order of key.
    #[boxed]
    pub async fn scan(&self, ranges: &[KeyRange]) -> Result<Vec<Scanned>, Error> {
        let folders = ranges.chunk_by(|a, b| a.folder() == b.folder());
        let hashes = folders.flat_map(|same| std::iter::repeat_n(same[0].folder().hash(), same.len()));
        let mut sorted = Vec::from_iter(hashes.zip(ranges).zip(0..));
        sorted.sort_unstable();
        let (core, mut scans) = (self.core(), Vec::new());
        let fit = |((a, first), _): &((Hash, &KeyRange), usize),
                   ((b, second), _): &((Hash, &KeyRange), usize)| {
            core.shard(a) == core.shard(b) && first.ends_before(second)
        };
        for some in sorted.chunk_by(fit).flat_map(|some| some.chunks(Scan::RANGES_MAX)) {
            scans.push(Box::pin(
                self.scan_shard(some.iter().map(|((_, range), _)| (*range).clone()).collect()),
            ));
        }
        // Rows that were cached or shared came in no answer, and the caller is about to parse them.
        let note = |all: &Vec<Scanned>| note_held(all.iter().map(|rows| rows.len() * PARSED_ROW_BYTES).sum());
        let scanned = match &mut scans[..] {
            [only] => only.await,
            _ => Box::pin(stream::iter(scans).buffered(PROOFS_AT_ONCE).try_concat()).await,
        };
        let scanned = scanned.inspect(note)?;
        Ok(unsort(sorted.iter().map(|(_, place)| *place), scanned))
    }

    /// As many of the first rows of `ranges` as one proof holds, and whether those are all. Some may be later than the snapshot. If they
    /// are all, a scan of `ranges` that follows at once asks no keeper.
    #[boxed]
    pub async fn scan_start(&self, ranges: &[KeyRange]) -> Result<(Vec<Row>, bool), Error> {
        let scan = Scan::new(ranges.iter().map(|range| (range.clone(), None)).collect());
        let is_of_one_folder = ranges.iter().all(|range| range.folder() == ranges[0].folder());
        let scan = &scan
            .filter(|_| is_of_one_folder)
            .ok_or(Error::BadRequest("name 1 to 256 ranges of one folder, in order and apart"))?;
        let fetch = |at, deadline| async move {
            let ((header, (proven, _)), mut found) =
                (self.core().scan_once((scan, &[]), at, deadline).await?, Vec::new());
            let is_whole = proven.add_to(&mut found).is_none();
            for (range, its) in ranges.iter().zip(&found).filter(|_| is_whole) {
                self.core().scans.put(range, header.height, &its.rows[..].into());
            }
            Ok((header, (found.into_iter().flat_map(|it| it.rows).collect(), is_whole)))
        };
        Ok(self.ask(ranges[0].folder().hash(), fetch).await?.0)
    }

    /// The deed of `name`, if it has one. The same proof brings the `ranges` of the owner's resource, so a scan of those that
    /// follows at once asks no keeper. They must be apart, and no more than fit in one proof beside the deed.
    pub async fn deed(
        &self,
        name: &Name,
        ranges: impl FnOnce(&Resource) -> Vec<KeyRange>,
    ) -> Result<Option<Row>, Error> {
        let anyones = Resource { name: name.clone(), owner: BrokerId(0) };
        let mut ranges = Vec::from_iter(ranges(&anyones).into_iter().map(|range| (range, None)));
        ranges.sort_unstable();
        let (folder, is_short) = (anyones.folder(), ranges.len() < Scan::RANGES_MAX);
        let is_sound = is_short && ranges.iter().all(|(range, _)| *range.folder() == folder);
        let scan = Scan::new(ranges).filter(|_| is_sound);
        let scan =
            &scan.ok_or(Error::BadRequest("name 1 to 255 ranges of the resource that do not overlap"))?;
        let fetch =
            |at, deadline| async move { Ok((self.core().scan_by_deed(scan, at, deadline).await?, ())) };
        self.ask(folder.hash(), fetch).await?;
        Ok(self.scan(&[KeyRange::only(&name.deed_key())]).await?[0].first().cloned())
    }

    /// Proofs of all of `scan` that stand alone, so that they can be shown to others.
    #[boxed]
    pub async fn prove(&self, scan: &Scan) -> Result<Vec<ScanProof>, Error> {
        let prove = |at, deadline| async move {
            let mut proofs = Vec::new();
            let (header, _) = self
                .core()
                .scan_showing((scan.clone(), &[]), at, deadline, |proof| proofs.push(*proof))
                .await?;
            Ok((header, proofs))
        };
        self.insist_on_height();
        for _ in 0..2 {
            if let (proofs, None) = self.ask(scan.ranges()[0].0.folder().hash(), prove).await? {
                return Ok(proofs);
            }
        }
        Err(Error::NotHeld)
    }

    async fn read(&self, keys: &[Key]) -> Result<Vec<ProvenRow>, Error> {
        let read = |at, deadline| async move {
            self.core().read(keys, at, deadline).await.map(|read| (read.header, read.rows))
        };
        let ask = || self.ask(keys[0].folder_hash(), read);
        let (mut read, mut earlier) = ask().await?;
        if earlier.is_some_and(|height| read.iter().any(|row| row.unchanged_since(height).is_none())) {
            (read, earlier) = ask().await?;
        }
        let mut rows = Vec::with_capacity(keys.len());
        for later in read {
            rows.push(match earlier.filter(|height| later.unchanged_since(*height).is_none()) {
                Some(height) => self.rewind(later.key().clone(), height).await?,
                None => later,
            });
        }
        Ok(rows)
    }

    /// Once the height is fixed, no keeper is asked for what another caller has had proved, or is having proved.
    async fn scan_shard(&self, ranges: Vec<KeyRange>) -> Result<Vec<Scanned>, Error> {
        let Some(height) = self.header().map(|header| header.height) else {
            return Box::pin(self.scan_from_keeper(&ranges)).await;
        };
        self.core().unhalted()?;
        let scans = &self.core().scans;
        let recall = |range| {
            let (_, rows) = scans.get(range).filter(|(proved, _)| *proved >= height)?;
            as_of(range, &rows, height)
        };
        if let Some(all) = ranges.iter().map(recall).collect() {
            return Ok(all);
        }
        if let Some(all) = self.gathered(&ranges).await? {
            return Ok(all);
        }
        Box::pin(scans.under_way.get((height, ranges.clone()), || self.scan_from_keeper(&ranges), |_| false))
            .await
    }

    /// What `ranges` held at the snapshot's height, if the client is busy and has had them proved with other callers'.
    async fn gathered(&self, ranges: &[KeyRange]) -> Result<Option<Vec<Scanned>>, Error> {
        let Reader::Within(tx) = &self.0 else { return Ok(None) };
        let (core, deadline) = tx.reader();
        let Some(height) = core.gathers_at(tx.at_or_later(), ranges.len()) else { return Ok(None) };
        let folder = ranges[0].folder().hash();
        let _permit = tx.admit_read(&folder).await?;
        let Ok((header, later)) = core.gather_ranges((&folder, ranges), height, deadline).await else {
            return Ok(None);
        };
        tx.fix(header);
        Ok(ranges.iter().zip(&later).map(|(range, rows)| as_of(range, rows, height)).collect())
    }

    async fn scan_from_keeper(&self, ranges: &[KeyRange]) -> Result<Vec<Scanned>, Error> {
        let scan = |at, deadline| self.core().scan(ranges, at, deadline);
        let (later, _) = self.ask(ranges[0].folder().hash(), scan).await?;
        let height = self.header().expect("an answer has come").height;
        if let Some(all) = ranges.iter().zip(&later).map(|(range, rows)| as_of(range, rows, height)).collect()
        {
            return Ok(all);
        }
        self.insist_on_height();
        let ((later, _), mut all) = (self.ask(ranges[0].folder().hash(), scan).await?, Vec::new());
        for (range, rows) in ranges.iter().zip(&later) {
            all.push(match as_of(range, rows, height) {
                Some(rows) => rows,
                None => with_value(&self.rewind(range.only_key().ok_or(Error::NotHeld)?, height).await?)
                    .into_iter()
                    .collect(),
            });
        }
        Ok(all)
    }

    async fn rewind(&self, key: Key, height: Height) -> Result<ProvenRow, Error> {
        Box::pin(self.core().rewind(key, height, self.core().deadline())).await
    }

    /// What `ask` gives. If that is of a greater height than the snapshot's, the snapshot's is returned with it.
    async fn ask<T, F>(
        &self,
        folder: Hash,
        ask: impl Fn(At, Instant) -> F,
    ) -> Result<(T, Option<Height>), Error>
    where
        F: Future<Output = Result<(CertifiedHeader, T), Error>>,
    {
        loop {
            let (answered, answer) = match &self.0 {
                Reader::Within(tx) => {
                    let _permit = tx.admit_read(&folder).await?;
                    let (header, answer) = ask(tx.at_or_later(), tx.reader().1).await?;
                    tx.fix(header.clone());
                    (header.height, answer)
                }
                Reader::Alone { client, floor, header: fixed } => {
                    let ask = &ask;
                    let exactly_or_later = |later, deadline| async move {
                        // Reads at one height never move the client's tip.
                        client.core.follow_host();
                        let is_recent =
                            |height: &Height| client.core.height().since(*height) < EXACT_BLOCKS_MAX;
                        match fixed.get().map(|header| header.height).filter(is_recent) {
                            Some(height) => {
                                let exactly = ask(At::Exactly(height), deadline);
                                client.core.or_rewound(exactly, || ask(later, deadline)).await
                            }
                            None => ask(later, deadline).await,
                        }
                    };
                    let (header, answer) = client.admit(folder, *floor, exactly_or_later).await?;
                    let header = client.core.report(header).await?;
                    fixed.get_or_init(|| header.clone());
                    (header.height, answer)
                }
            };
            let height = self.header().expect("the first answer fixes it").height;
            if answered >= height {
                return Ok((answer, (answered > height).then_some(height)));
            }
        }
    }

    fn insist_on_height(&self) {
        if let Reader::Within(tx) = &self.0 {
            tx.insist_on_height();
        }
    }

    fn core(&self) -> &Core {
        match &self.0 {
            Reader::Alone { client, .. } => &client.core,
            Reader::Within(tx) => tx.reader().0,
        }
    }
}
