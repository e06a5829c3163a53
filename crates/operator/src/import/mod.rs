//! Rows in bulk: those that a federation is founded with, and those that it exports.
//!
//! Genesis holds only each shard's root. A machine builds the shards that its own peers keep, each of them once.

pub mod lines;
mod listed;
mod made;
mod moves;
pub mod owners;
mod restore;
mod roots;
pub mod snapshot;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use proofs::row::{Kept, Row};
use proofs::{BrokerId, Hash, Key, Protocol, Rule, Shard, Shards, Value, Writer};
use protocol::keeper::{self, Disk};
use rayon::prelude::*;
use store::rows::{RowFile, import_beside};

use self::listed::Listed;
use self::made::Made;
pub use self::owners::{LostRoots, Owners};
pub use self::restore::{Inheritance, Loss};
pub use self::roots::Roots;

/// Where the first rows come from.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(multiple = false)]
pub struct Source {
    /// Start with this many made-up rows of 100 bytes, in the folders under dock/past/
    #[arg(long, value_parser = clap::value_parser!(u64).range(..=made::KEYS_MAX))]
    pub keys: Option<u64>,
    /// Start with the rows in this file. It is a snapshot from `export`, or has lines of {"key": ..., "value": ...},
    /// with "broker": NAME for each row in a held namespace
    #[arg(long, value_name = "FILE")]
    pub import: Option<PathBuf>,
    #[arg(skip)]
    pub verified: Option<Box<Verified>>,
}

/// What an export was shown to be of, by its log's genesis file. The file must still be of that log.
#[derive(Clone, Debug)]
pub struct Verified {
    /// The root of the log that ends with the export's block.
    pub root: Hash,
    pub federation: proofs::Federation,
    /// As that genesis file has them, which serves for an export that has none.
    pub dates: proofs::genesis::Dates,
}

type InOrder<'a> = Box<dyn Iterator<Item = Kept> + 'a>;

trait ByShard: Sync {
    fn rows(&self, shard: Shard) -> Result<InOrder<'_>>;
}

/// Whether `key` is in a resource, such as a facility, whose rows only seats write.
fn is_resource(key: &Key) -> bool {
    key.as_str().starts_with('~')
}

/// A founding peer on this machine.
pub struct Founder<'a> {
    pub data: PathBuf,
    pub shards: &'a [Shard],
    /// The version that its log starts on.
    pub protocol: Protocol,
}

impl Source {
    /// Stores each founder's shards, and returns the root of every shard, or none if there are no rows.
    ///
    /// The shards that no one here keeps are hashed too, unless `roots` names a file that has their roots.
    pub fn preload(
        &self,
        mut owners: Owners,
        shards: Shards,
        founders: &[Founder],
        roots: Option<&PathBuf>,
    ) -> Result<Vec<Hash>> {
        let known = roots.map(|path| roots::read(path, self.keys, shards)).transpose()?;
        // Peers that keep the same shards, as all do in a small federation, get copies of one file.
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        founders
            .iter()
            .for_each(|peer| alike.entry(peer.shards).or_default().push(peer::rows_file(&peer.data)));
        let mut wanted = vec![known.is_none(); shards.count()];
        alike.keys().copied().flatten().for_each(|shard| wanted[usize::from(shard.0)] = true);
        let source: Box<dyn ByShard> = match (self.keys, &self.import) {
            (Some(keys @ 1..), _) => Box::new(Made::new(keys, shards, &wanted)),
            (_, Some(path)) => Box::new(Listed::new(path, self.old_log()?, shards, &wanted, &mut owners)?),
            _ => return Ok(Vec::new()),
        };

        let open = |(kept, files): (_, &Vec<PathBuf>)| {
            let file =
                RowFile::open(&files[0]).with_context(|| format!("cannot make {}", files[0].display()));
            let file = file?;
            if founders.iter().all(|peer| peer.protocol.has(Rule::RowChecksums)) {
                file.begin_checksums();
            }
            Ok((kept, file))
        };
        let files: Vec<(&&[Shard], RowFile)> = alike.iter().map(open).collect::<Result<_>>()?;
        let build = |shard: Shard| {
            let known = known.as_ref().map(|roots| roots[usize::from(shard.0)]);
            if let Some(root) = known.filter(|_| !wanted[usize::from(shard.0)]) {
                return Ok(root);
            }
            let keepers = files.iter().filter(|(kept, _)| kept.contains(&shard));
            let disks: Vec<_> = keepers.map(|(_, file)| file as &dyn Disk).collect();
            let root = keeper::import(&disks, shard, source.rows(shard)?).context("cannot store the rows")?;
            ensure!(known.is_none_or(|known| known == root), "the roots file was made from other rows");
            Ok(root)
        };
        let roots = Vec::from_iter(shards.all()).into_par_iter().map(build).collect::<Result<_>>()?;
        drop(files);
        for files in alike.values() {
            let copy = |to: &PathBuf| {
                fs::copy(&files[0], to).and_then(|_| fs::File::options().write(true).open(to)?.sync_all())
            };
            // Made-up rows are not worth a second copy.
            let kept_apart = files.iter().filter(|_| self.import.is_some()).map(|file| import_beside(file));
            let copies = Vec::from_iter(files[1..].iter().cloned().chain(kept_apart));
            copies.par_iter().try_for_each(copy).context("cannot store the rows")?;
        }
        Ok(roots)
    }
}

/// Its broker matters in a held namespace, where no other may write over it.
fn first_row(key: Key, value: Option<Value>, broker: BrokerId) -> Row {
    Row { key, value, writer: Writer { broker, ..Writer::default() }, position: Default::default() }
}
