//! A file of every shard's first root, so that many machines agree on a genesis without each hashing every row.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use proofs::{Hash, Shards};
use serde::{Deserialize, Serialize};

use super::{LostRoots, Owners, Source};

/// Print the roots of a federation's first rows, for `dev --roots`
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  harborline roots --keys 500000000 --shards 1024 > roots")]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Shards, a power of two
    #[arg(long)]
    shards: usize,
}

#[derive(Serialize, Deserialize)]
struct Roots {
    keys: Option<u64>,
    roots: Vec<String>,
}

pub fn run(args: &Args) -> Result<()> {
    let shards = Shards::new(args.shards).context("--shards must be a power of two, up to 4096")?;
    let roots = args.source.preload(Owners::new(None, LostRoots::Any), shards, &[], None)?;
    ensure!(!roots.is_empty(), "there are no rows: give --keys or --import");
    let roots = Roots { keys: args.source.keys, roots: roots.iter().map(Hash::to_string).collect() };
    say!("{}", serde_json::to_string_pretty(&roots)?);
    Ok(())
}

pub fn read(path: &Path, keys: Option<u64>, shards: Shards) -> Result<Vec<Hash>> {
    let not_roots = || format!("{} did not come from `harborline roots`", path.display());
    let file: Roots = serde_json::from_slice(&crate::home::read(path)?).with_context(not_roots)?;
    ensure!(
        (file.keys, file.roots.len()) == (keys, shards.count()),
        "{} was made with {} and --shards {}: give the same here",
        path.display(),
        file.keys.map_or("--import".into(), |keys| format!("--keys {keys}")),
        file.roots.len()
    );
    file.roots.iter().map(|root| root.parse().with_context(not_roots)).collect()
}
