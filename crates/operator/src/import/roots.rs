//! A file of every shard's first root, so that many machines agree on a genesis without each hashing every row.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use proofs::{Hash, Shards};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Roots {
    pub keys: Option<u64>,
    pub roots: Vec<String>,
}

pub fn read(path: &Path, keys: Option<u64>, shards: Shards) -> Result<Vec<Hash>> {
    let not_roots = || format!("{} did not come from `harborline roots`", path.display());
    let file: Roots = serde_json::from_slice(&home::read(path)?).with_context(not_roots)?;
    ensure!(
        (file.keys, file.roots.len()) == (keys, shards.count()),
        "{} was made with {} and --shards {}: give the same here",
        path.display(),
        file.keys.map_or("--import".into(), |keys| format!("--keys {keys}")),
        file.roots.len()
    );
    file.roots.iter().map(|root| root.parse().with_context(not_roots)).collect()
}
