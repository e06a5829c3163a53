//! `roots`, which hashes the rows of an import once for all the machines that found a federation with them.

use anyhow::{Context, Result, ensure};
use operator::import::{LostRoots, Owners, Roots, Source};
use proofs::{Hash, Shards};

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

pub fn run(args: &Args) -> Result<()> {
    let shards = Shards::new(args.shards).context("--shards must be a power of two, up to 4096")?;
    let roots = args.source.preload(Owners::new(None, LostRoots::Any), shards, &[], None)?;
    ensure!(!roots.is_empty(), "there are no rows: give --keys or --import");
    let roots = Roots { keys: args.source.keys, roots: roots.iter().map(Hash::to_string).collect() };
    say!("{}", serde_json::to_string_pretty(&roots)?);
    Ok(())
}
