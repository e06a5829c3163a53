//! Made-up rows, each a function of its number alone. A shard's come out in order, and only its folders are sorted.

use anyhow::Result;
use proofs::row::{Kept, Past, Row};
use proofs::{Folder, Hash, Key, Shard, Shards, Value};
use rayon::prelude::*;

use super::{ByShard, InOrder};

/// Fuller folders would be quicker to sort out, but would make every other key's proof shorter than it should be.
const FOLDER_KEYS: u64 = 16;
const ROW_BYTES: usize = 100;
pub const KEYS_MAX: u64 = FOLDER_KEYS * u32::MAX as u64;

pub struct Made {
    keys: u64,
    /// The numbers of each wanted shard's folders.
    folders: Vec<Vec<u32>>,
}

fn folder(number: u32) -> Folder {
    Folder::new(&format!("dock/past/{number:09}/")).expect("it is short")
}

impl Made {
    pub fn new(keys: u64, shards: Shards, wanted: &[bool]) -> Self {
        const STEP: usize = 1 << 20;
        let (count, mut folders) = (keys.div_ceil(FOLDER_KEYS) as u32, vec![Vec::new(); shards.count()]);
        for first in (0..count).step_by(STEP) {
            let numbers = first..count.min(first.saturating_add(STEP as u32));
            let shard_of = |number| usize::from(shards.of(&folder(number).hash()).0);
            let found: Vec<_> = numbers.clone().into_par_iter().map(shard_of).collect();
            let placed = found.into_iter().zip(numbers).filter(|(shard, _)| wanted[*shard]);
            placed.for_each(|(shard, number)| folders[shard].push(number));
        }
        Self { keys, folders }
    }

    fn folder_rows(&self, number: u32) -> impl Iterator<Item = Kept> + use<> {
        let (folder, count) = (folder(number), FOLDER_KEYS.min(self.keys - u64::from(number) * FOLDER_KEYS));
        (0..count).map(move |slot| {
            let key = Key::new(&format!("{folder}{:02}00", slot + 6)).expect("it is short");
            let mut text = [b'.'; ROW_BYTES];
            hex::encode_to_slice(Hash::of("made up", &(number, slot)).0, &mut text[..64]).expect("it fits");
            let value = Value::new(text[..ROW_BYTES - key.as_str().len()].to_vec()).ok();
            let row = Row { key, value, writer: Default::default(), position: Default::default() };
            Kept::new(row, Past::of_import())
        })
    }
}

impl ByShard for Made {
    fn rows(&self, shard: Shard) -> Result<InOrder<'_>> {
        let mut numbers = self.folders[usize::from(shard.0)].clone();
        numbers.sort_by_cached_key(|number| folder(*number).hash());
        Ok(Box::new(numbers.into_iter().flat_map(|number| self.folder_rows(number))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_are_exactly_as_many_rows_as_were_asked_for_each_in_its_place() {
        let shards = Shards::new(4).unwrap();
        let (made, mut count) = (Made::new(1001, shards, &[true; 4]), 0);
        for shard in shards.all() {
            let rows: Vec<_> = made.rows(shard).unwrap().collect();
            assert!(rows.is_sorted_by(|a, b| a.path < b.path));
            for Kept { row, .. } in &rows {
                assert_eq!(shards.of(&row.key.folder_hash()), shard);
                assert_eq!(row.key.as_str().len() + row.value.as_ref().unwrap().as_bytes().len(), ROW_BYTES);
            }
            count += rows.len();
        }
        assert_eq!(count, 1001);
    }
}
