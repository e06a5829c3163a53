//! Holds what people are shown of the past against what clients saw as it happened: a key's history and its
//! receipts against the watches, and an export against the last reads.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use client::Client;
use load::history::Record;
use operator::import::snapshot;
use proofs::provenance::{ReceiptFile, Witnesses};
use proofs::row::{Past, Row};
use proofs::{Height, Key};

use super::watches::{Change, Followed};

/// Each takes a block from the archive, so a busy key's are only sampled.
const WRITES_FETCHED: usize = 4;

fn value(row: &Row) -> Option<String> {
    row.value.as_ref().map(ToString::to_string)
}

/// Checks the key that `watch` saw change most often after height `first`. Returns how many receipts that took.
pub async fn check_history(client: &Client, watch: &Followed, first: Height) -> Result<usize> {
    let mut by_key = BTreeMap::<_, Vec<&Change>>::new();
    watch.changes.iter().for_each(|change| by_key.entry(&change.key).or_default().push(change));
    let Some((key, changes)) = by_key.into_iter().max_by_key(|(_, changes)| changes.len()) else {
        return Ok(0);
    };
    let (key, through) = (Key::new(key)?, Height(watch.through));
    let history = client.history(&key, through).await?;
    let told = history.heights().iter().copied().filter(|height| (first.next()..=through).contains(height));
    let (told, seen): (Vec<_>, Vec<_>) =
        (told.collect(), changes.iter().map(|change| Height(change.height.into())).collect());
    let may_be_cut = !history.is_whole() && history.heights().len() >= Past::HEIGHTS_MAX;
    let agrees = if may_be_cut { seen.ends_with(&told) } else { told == seen };
    ensure!(agrees, "the history of {key} has heights {told:?}, where a watch gave {seen:?}");

    let sample: Vec<_> = changes.iter().zip(seen).step_by(changes.len().div_ceil(WRITES_FETCHED)).collect();
    for (change, height) in &sample {
        let wrong = || format!("the receipt for {change:?} does not show it");
        let receipt = client.receipt(&key, *height).await?.with_context(wrong)?;
        let shown = ReceiptFile::verify(&receipt.to_file(), client.genesis(), Witnesses::Believed)
            .with_context(wrong)?
            .writes;
        ensure!(shown.iter().any(|row| row.key == key && value(row) == change.value), wrong());
    }
    Ok(sample.len())
}

/// Nothing has been written since `read_back`. There must be `imported` rows that no block wrote.
pub async fn check_export(client: &Client, file: &Path, read_back: &[Record], imported: u64) -> Result<()> {
    snapshot::export(client, None, file).await?;
    let attempts = read_back.iter().flat_map(|record| &record.attempts);
    let mut expected: BTreeMap<_, _> = attempts.flat_map(|attempt| attempt.reads.clone()).collect();
    let mut unwritten = 0;
    let mut compare = |row: Row| {
        unwritten += u64::from(row.position.height == Height(0));
        let read = expected.remove(row.key.as_str()).filter(|read| *read != value(&row));
        ensure!(
            read.is_none(),
            "the export has {:?} at {}, where a read gave {read:?}",
            value(&row),
            row.key
        );
        Ok(())
    };
    snapshot::read(file, &mut compare)?.verify(client.genesis(), Witnesses::Believed)?;
    expected.retain(|_, read| read.is_some());
    ensure!(expected.is_empty(), "the export lacks {:?}", expected.keys().next());
    ensure!(unwritten == imported, "the export has {unwritten} of the first rows");
    Ok(())
}
