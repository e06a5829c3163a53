//! A file of every row as of one block, with the proof that nothing is wrong or left out.
//! A row has only its broker's number, which means nothing elsewhere, so the file also proves who the brokers are.
//!
//! Keepers hold a tree for only 64 blocks, so each shard is copied while it changes, and the blocks that were made
//! meanwhile bring them all to one height. Only those blocks' writes are held in memory.

use std::collections::BTreeMap;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use proofs::provenance::Provenance;
use proofs::registry::{Excerpt, Registry, Topic};
use proofs::row::{Kept, Past, Row};
use proofs::run::Run;
use proofs::table::EntryProof;
use proofs::tree::{self, Planter};
use proofs::{BadProof, Height, Shard};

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
    /// Its block is at `min_height` or later. With none, it is proved to come after every write that has been confirmed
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
        (MAGIC, provenance, brokers.excerpt(Topic::Brokers)).serialize(&mut out)?;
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

/// The start of a file: the claim about its block, and the brokers that the rows' numbers stand for in that block.
pub fn read_front<E: From<BadProof> + From<io::Error>>(
    input: &mut impl Read,
) -> Result<(Provenance, Registry), E> {
    let magic = <[u8; MAGIC.len()]>::deserialize_reader(input)?;
    unless(magic == *MAGIC, "it is not a snapshot of this version: export it again")?;
    let (provenance, brokers) = <(Provenance, Excerpt)>::deserialize_reader(input)?;
    let brokers = brokers.check(&provenance.leaf.header, Topic::Brokers)?;
    Ok((provenance, brokers))
}

/// Gives `found` each key that has a value. If that ends well, they were exactly the rows of the block that the
/// returned claim is about, which is yet to be checked against a genesis file.
pub fn read<E: From<BadProof> + From<io::Error>>(
    input: impl Read,
    found: impl FnMut(Row) -> Result<(), E>,
) -> Result<Provenance, E> {
    read_as(input, |row, _| row, found)
}

/// The same, with the rows as a new federation is to have them. Only markers that were tampered with differ.
pub fn read_to_restore<E: From<BadProof> + From<io::Error>>(
    input: impl Read,
    found: impl FnMut(Row) -> Result<(), E>,
) -> Result<Provenance, E> {
    read_as(input, crate::once::restored, found)
}

/// `take` is given each key's newest row, and whether the key had been written before.
fn read_as<E: From<BadProof> + From<io::Error>>(
    mut input: impl Read,
    take: impl Fn(Row, bool) -> Row,
    mut found: impl FnMut(Row) -> Result<(), E>,
) -> Result<Provenance, E> {
    let mut give = |(row, was_rewritten)| {
        Some(take(row, was_rewritten)).filter(|row| row.value.is_some()).map_or(Ok(()), &mut found)
    };
    let (provenance, _) = read_front::<E>(&mut input)?;
    for number in 0.. {
        let (proof, runs) = <(EntryProof, Vec<Run>)>::deserialize_reader(&mut input)?;
        let entry = proof.check(provenance.leaf.header.table)?;
        unless(proof.shard == Shard(number), &format!("shard {number} is missing"))?;
        let is_chain = runs.iter().fold(entry.folded, |link, run| run.link(link)) == entry.head;
        unless(is_chain, &format!("the newest writes to shard {number} are wrong"))?;
        let mut newest = BTreeMap::new();
        for row in runs.iter().flat_map(Run::rows) {
            let was_rewritten = newest.contains_key(&row.key);
            newest.insert(row.key.clone(), (row, was_rewritten));
        }
        let (mut planter, mut last) = (Planter::default(), None);
        while let Some(kept) = read_row(&mut input)? {
            unless(
                last.replace(kept.path.clone()).is_none_or(|last| last < kept.path),
                "the rows are out of order",
            )?;
            planter.push(kept.lend());
            let has_past = !kept.past().heights.is_empty();
            match newest.get_mut(&kept.row.key) {
                Some((_, was_rewritten)) => *was_rewritten = true,
                None => give((kept.row, has_past))?,
            }
        }
        unless(planter.finish().root() == entry.tree, &format!("the rows of shard {number} are wrong"))?;
        newest.into_values().try_for_each(&mut give)?;
        if usize::from(number) + 1 == proof.shards.count() {
            break;
        }
    }
    unless(input.read(&mut [0])? == 0, "something follows its last shard")?;
    Ok(provenance)
}
