//! Which log a transaction's `read_height` is of. A recovery uses the heights of lost blocks again, and a restore starts
//! again from 0, and the seats look only for changes after that height. So in a log that follows another, a height is
//! taken only if the request names this federation, or if this gateway gave out the reads that the request rests on.

use std::collections::{BTreeMap, HashSet};

use client::{Client, Place};
use proofs::transaction::{Read, WINDOW_BLOCKS};
use proofs::{FederationId, Hash, Height, Key, Value};

use super::Gateway;

/// Beyond this many reads, those of the lowest height are forgotten. They take about 20 MB.
const READS_MAX: usize = 1 << 18;

/// The digests of the keys and folders that have been read out at each recent height.
#[derive(Default)]
pub struct Served(BTreeMap<Height, HashSet<Hash>>);

fn digest(read: &Read) -> Hash {
    Hash::of("served", read)
}

/// A key is read by itself, or in its folder's listing.
fn digests(read: &Read) -> [Hash; 2] {
    match read {
        Read::Key(key) => [digest(read), digest(&Read::Folder(key.folder()))],
        Read::Folder(_) => [digest(read); 2],
    }
}

impl Served {
    fn note(&mut self, read: &Read, height: Height) {
        self.0.entry(height).or_default().insert(digest(read));
        while let Some(((lowest, _), (highest, _))) = self.0.first_key_value().zip(self.0.last_key_value())
            && (highest.since(*lowest) > WINDOW_BLOCKS
                || self.0.values().map(HashSet::len).sum::<usize>() > READS_MAX)
        {
            self.0.pop_first();
        }
    }

    /// Whether each of `reads` was read out at `height` or later, and one of them or of `written` at just that height.
    fn bears_out(&self, height: Height, reads: &[[Hash; 2]], written: &[[Hash; 2]]) -> bool {
        let has = |served: &HashSet<Hash>, read: &[Hash; 2]| read.iter().any(|each| served.contains(each));
        self.0.get(&height).is_some_and(|served| reads.iter().chain(written).any(|read| has(served, read)))
            && reads.iter().all(|read| self.0.range(height..).any(|(_, served)| has(served, read)))
    }
}

impl Gateway {
    pub fn note_served(&self, read: &Read, height: Height) {
        if self.config.genesis.follows_another() {
            self.served.lock().note(read, height);
        }
    }

    /// Where a transaction has read. If that may be in another log, it is a place that `client` refuses.
    pub fn read_place(
        &self,
        client: &Client,
        (height, federation): (Height, Option<&str>),
        reads: &[Read],
        writes: &[(Key, Option<Value>)],
    ) -> Place {
        if let Some(id) = federation {
            return Place::in_federation(FederationId(id.parse().unwrap_or(Hash::ZERO)), height);
        }
        let genesis = &self.config.genesis;
        let was_served = || {
            let reads = Vec::from_iter(reads.iter().map(digests));
            let written = Vec::from_iter(writes.iter().map(|(key, _)| digests(&Read::Key(key.clone()))));
            self.served.lock().bears_out(height, &reads, &written)
        };
        // The seats abort such a transaction, whichever log it read in.
        let is_too_old =
            || height < self.floor().minus(WINDOW_BLOCKS).max(genesis.federation().settings.origin);
        if !genesis.follows_another() || was_served() || is_too_old() {
            client.vouched_place(height)
        } else {
            height.into()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(name: &str) -> Read {
        name.parse().map_or_else(|_| Read::Folder(name.parse().unwrap()), Read::Key)
    }

    fn bears_out(served: &Served, height: u64, reads: &[&str], written: &[&str]) -> bool {
        let all = |names: &[&str]| Vec::from_iter(names.iter().map(|name| digests(&read(name))));
        served.bears_out(Height(height), &all(reads), &all(written))
    }

    #[test]
    fn a_height_is_taken_if_it_is_the_lowest_at_which_the_reads_were_served() {
        let mut served = Served::default();
        for (name, height) in [("dock/a", 5), ("dock/b", 7), ("dock/day/", 7)] {
            served.note(&read(name), Height(height));
        }
        assert!(bears_out(&served, 5, &["dock/a", "dock/b", "dock/day/"], &["dock/c"]));
        assert!(bears_out(&served, 7, &["dock/day/0800"], &[]));
        assert!(bears_out(&served, 5, &[], &["dock/a"]));
        assert!(!bears_out(&served, 5, &["dock/b"], &["dock/b"]), "it was read only later");
        assert!(!bears_out(&served, 7, &["dock/a", "dock/b"], &[]), "one was read only earlier");
        assert!(!bears_out(&served, 5, &["dock/a", "dock/c"], &[]), "one was never read");
        assert!(!bears_out(&served, 5, &["dock/"], &[]), "a key is not its folder");
        assert!(!bears_out(&served, 5, &[], &["dock/c"]));
    }

    #[test]
    fn a_read_is_remembered_while_the_window_covers_it_and_there_is_room() {
        let mut served = Served::default();
        served.note(&read("dock/a"), Height(1));
        served.note(&read("dock/b"), Height(1 + WINDOW_BLOCKS));
        assert!(bears_out(&served, 1, &["dock/a"], &[]));
        served.note(&read("dock/b"), Height(2 + WINDOW_BLOCKS));
        assert!(!bears_out(&served, 1, &["dock/a"], &[]));
        for nth in 0..=READS_MAX {
            served.note(&read(&format!("dock/{nth}")), Height(70));
        }
        assert!(served.0.values().map(HashSet::len).sum::<usize>() <= READS_MAX);
    }
}
