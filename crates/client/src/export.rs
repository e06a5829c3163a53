//! A file of every row as of one block, with the proof that nothing is wrong or left out.
//! A row has only its broker's number, which means nothing elsewhere, so the file also proves who the brokers are,
//! which of them are expelled or barred, and whether the log is closed.
//!
//! Keepers hold a tree for only 64 blocks, so each shard is copied while it changes, and the blocks that were made
//! meanwhile bring them all to one height. Only those blocks' writes are held in memory.

use std::collections::BTreeMap;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use proofs::codec::List;
use proofs::generations::DatesClaim;
use proofs::provenance::{Provenance, Vouched, Witnesses};
use proofs::registry::{Registry, RegistryProof, Topic};
use proofs::row::{Kept, Past, Row, Start};
use proofs::run::Run;
use proofs::table::EntryProof;
use proofs::tree::{self, Planter};
use proofs::{BadProof, CertifiedHeader, Generation, Genesis, Height, Rule, Shard};

use crate::{Client, Error};

/// The last byte is the format's version.
pub const MAGIC: &[u8; 21] = proofs::version::EXPORT;

/// A shard's rows follow each other in order, and end with a `None`.
type Line = Option<(Row, Past)>;

fn written(old: Option<&Kept>, writes: &[tree::Write]) -> Kept {
    tree::written(old.map(Kept::lend), writes, |lent| lent.to_kept()).expect("it is made of rows")
}

fn write_row(out: &mut impl Write, kept: &Kept) -> io::Result<()> {
    Some((&kept.row, kept.past())).serialize(out)
}

fn read_row(input: &mut impl Read) -> io::Result<Option<Kept>> {
    let line = Line::deserialize_reader(input)?;
    unless(line.iter().all(|(row, past)| past.is_well_formed(&row.key)), "a row's past is cut short")?;
    Ok(line.map(|(row, past)| Kept::new(row, past)))
}

impl Client {
    /// Writes the file to `out`. The shards are first copied to `scratch`, which must be empty.
    ///
    /// Its block is at `min_height` or later. With none, it is proved to reflect every write that has been confirmed
    /// to anyone, which fails in a stall.
    pub async fn export<E: From<Error> + From<io::Error>>(
        &self,
        min_height: Option<Height>,
        scratch: impl Read + Write + Seek,
        mut out: impl Write,
    ) -> Result<(), E> {
        match min_height {
            None => _ = self.fresh_height().await?,
            Some(named) => self.reach(named).await?,
        }
        let shards = self.genesis().federation().settings.shards;
        let mut copies = BufWriter::new(scratch);
        let (began, mut runs) = (self.latest().await?.height, BTreeMap::<(Shard, Height), Run>::new());
        for shard in shards.all() {
            runs.extend(self.unfolded(shard).await?.1.into_iter().map(|run| ((shard, run.height()), run)));
            let mut chunk = self.chunk(shard, None).await?;
            loop {
                chunk.rows.iter().try_for_each(|kept| write_row(&mut copies, kept))?;
                let Some(after) = chunk.next else { break };
                chunk = self.chunk(shard, Some(&after)).await?;
            }
            Line::None.serialize(&mut copies)?;
        }
        let (header, brokers, entries) = self.entries().await?;
        let provenance = self.provenance(&header).await?;
        let mut blocks =
            stream::iter(began.next().through(header.height)).map(|height| self.block(height)).buffered(8);
        while let Some((block, body)) = blocks.try_next().await? {
            runs.extend(
                body.runs(block.height, shards).into_iter().map(|(shard, run)| ((shard, block.height), run)),
            );
        }

        copies.rewind()?;
        let mut copies = BufReader::new(copies.into_inner().map_err(io::Error::from)?);
        let generation = self.genesis().federation().generation;
        (MAGIC, provenance, brokers.registry_proof(Topic::Accounts), generation).serialize(&mut out)?;
        if header.protocol.has(Rule::DatedGenerations) {
            Box::pin(self.generation_dates(&header)).await?.serialize(&mut out)?;
        }
        for proof in entries {
            let own = runs
                .range((proof.shard, Height(0))..=(proof.shard, header.height))
                .map(|(_, run)| run.clone());
            let (folded, unfolded): (Vec<_>, Vec<_>) =
                own.partition(|run| run.height() <= proof.entry.folded.height);
            (proof, unfolded).serialize(&mut out)?;
            merge(&mut copies, &folded, &mut out)?;
        }
        Ok(out.flush()?)
    }

    /// The dates of the log's generations, proved under `last`.
    async fn generation_dates(&self, last: &CertifiedHeader) -> Result<DatesClaim, Error> {
        let mut origins = Vec::new();
        for height in self.genesis().undated_origins() {
            match async { self.earlier(&self.header(height).await?, last).await }.await {
                Ok(origin) => origins.push(origin),
                // The loss of old blocks must not keep the rows from being saved.
                Err(Error::NotHeld | Error::Unfetched { .. }) => break,
                Err(trouble) => return Err(trouble),
            }
        }
        Ok(DatesClaim { of_genesis: self.genesis().generation_dates(), origins: List::first_of(origins) })
    }
}

/// Copies one shard's rows, with `runs` applied. A row that has a write already is not changed by it.
fn merge(copy: &mut impl Read, runs: &[Run], out: &mut impl Write) -> io::Result<()> {
    let writes = tree::writes(runs);
    let mut keys = writes.chunk_by(|a, b| a.0 == b.0).peekable();
    while let Some(kept) = read_row(copy)? {
        while let Some(key) = keys.next_if(|key| key[0].0 < &kept.path[..]) {
            write_row(out, &written(None, key))?;
        }
        match keys.next_if(|key| key[0].0 == &kept.path[..]) {
            Some(key) => write_row(out, &written(Some(&kept), key))?,
            None => write_row(out, &kept)?,
        }
    }
    keys.try_for_each(|key| write_row(out, &written(None, key)))?;
    Line::None.serialize(out)
}

fn unless(holds: bool, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::other(otherwise)) }
}

/// The writes to one key, the newest included.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Writes {
    /// It is 0 if the first have been forgotten.
    pub first: Height,
    /// It leaves out those that have been forgotten.
    pub count: usize,
}

/// The start of a file: the claim about its block, and that block's registry, with its brokers in sight.
pub struct Front {
    pub provenance: Provenance,
    pub registry: Registry,
    /// A file of release 882db9df does not say.
    pub generation: Option<Generation>,
    /// Only the export of a log that runs protocol version 4 or later has these.
    pub dates: Option<DatesClaim>,
}

impl Front {
    pub fn read<E: From<BadProof> + From<io::Error>>(input: &mut impl Read) -> Result<Self, E> {
        let is_old = match &<[u8; MAGIC.len()]>::deserialize_reader(input)? {
            MAGIC => false,
            proofs::version::EXPORT_V1 => true,
            _ => {
                return Err(
                    io::Error::other("it is not a snapshot of a version that this program reads").into()
                );
            }
        };
        let (provenance, registry_proof) = <(Provenance, RegistryProof)>::deserialize_reader(input)?;
        let header = &provenance.leaf.header;
        unless(
            !is_old || !header.protocol.has(Rule::ExportedAccounts),
            "it leaves out the brokers' accounts",
        )?;
        let registry = registry_proof.check(header, if is_old { Topic::Brokers } else { Topic::Accounts })?;
        let generation = (!is_old).then(|| Generation::deserialize_reader(input)).transpose()?;
        let is_dated = header.protocol.has(Rule::DatedGenerations);
        let dates = is_dated.then(|| DatesClaim::deserialize_reader(input)).transpose()?;
        Ok(Self { provenance, registry, generation, dates })
    }

    pub fn verify(self, genesis: &Genesis, witnesses: Witnesses) -> Result<Vouched, BadProof> {
        let block = self.provenance.verify(genesis, witnesses)?;
        self.dates.into_iter().try_for_each(|dates| dates.check(genesis, &block.header))?;
        let is_its_own = self.generation.is_none_or(|said| said == genesis.federation().generation);
        BadProof::unless(is_its_own, "it names another generation of the log").map(|()| block)
    }
}

/// Gives `found` each key that has a value. If that ends well, they were exactly the rows of the block that the
/// returned claim is about, which is yet to be checked against a genesis file.
pub fn read<E: From<BadProof> + From<io::Error>>(
    mut input: impl Read,
    mut found: impl FnMut(Row) -> Result<(), E>,
) -> Result<Front, E> {
    let front = Front::read::<E>(&mut input)?;
    let give = |row: Row, _| if row.value.is_some() { found(row) } else { Ok(()) };
    read_shards(input, front.provenance.leaf.header.table, give).map(|()| front)
}

/// Reads what follows the [`Front`], with the rows as a new federation is to have them: only markers that were tampered
/// with differ, and a deleted key is given with no value. Each comes with its key's writes.
/// `table` is the root in the front's header.
pub fn read_to_restore<E: From<BadProof> + From<io::Error>>(
    input: impl Read,
    table: proofs::Hash,
    mut found: impl FnMut(Row, Writes) -> Result<(), E>,
) -> Result<(), E> {
    read_shards(input, table, |row: Row, writes: Writes| {
        let was_rewritten = writes.first < row.position.height;
        found(crate::txn::idempotency::restored(row, was_rewritten), writes)
    })
}

/// `found` is given each key's newest row.
fn read_shards<E: From<BadProof> + From<io::Error>>(
    mut input: impl Read,
    table: proofs::Hash,
    mut found: impl FnMut(Row, Writes) -> Result<(), E>,
) -> Result<(), E> {
    for number in 0.. {
        let (proof, runs) = <(EntryProof, Vec<Run>)>::deserialize_reader(&mut input)?;
        let entry = proof.check(table)?;
        unless(proof.shard == Shard(number), &format!("shard {number} is missing"))?;
        // No hash covers the shard that a run names, so a sound export may have a lying keeper's. Nothing here uses that.
        let is_chain = runs.iter().fold(entry.folded, |link, run| run.link(link)) == entry.head;
        unless(is_chain, &format!("the newest writes to shard {number} are wrong"))?;
        let mut newest = BTreeMap::new();
        for row in runs.iter().flat_map(Run::rows) {
            let none = Writes { first: row.position.height, count: 0 };
            let Writes { first, count } = newest.get(&row.key).map_or(none, |(_, writes)| *writes);
            newest.insert(row.key.clone(), (row, Writes { first, count: count + 1 }));
        }
        let (mut planter, mut last) = (Planter::default(), None);
        while let Some(kept) = read_row(&mut input)? {
            unless(
                last.replace(kept.path.clone()).is_none_or(|last| last < kept.path),
                "the rows are out of order",
            )?;
            planter.push(kept.lend());
            let Past { start, heights } = kept.past();
            let first = match start {
                Start::Forgotten(_) => Height(0),
                _ => heights.first().copied().unwrap_or(kept.row.position.height),
            };
            let count = heights.len() + 1;
            match newest.get_mut(&kept.row.key) {
                Some((_, later)) => *later = Writes { first, count: count + later.count },
                None => found(kept.row, Writes { first, count })?,
            }
        }
        unless(planter.finish().root() == entry.tree, &format!("the rows of shard {number} are wrong"))?;
        newest.into_values().try_for_each(|(row, writes)| found(row, writes))?;
        if usize::from(number) + 1 == proof.shards.count() {
            break;
        }
    }
    Ok(unless(input.read(&mut [0])? == 0, "something follows its last shard")?)
}
