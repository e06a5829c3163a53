//! Reads the block store round and round, a little at a time, so that damage is mended before anyone needs the item.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use proofs::codec;

use super::{ITEM_BYTES_MAX, IndexLine, PLACE_BYTES, Reader, Title, index_of};
use crate::checksum::{CHECKSUM_BYTES, unseal};

/// A step ends with its file, or once it has read this much.
const STEP_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Scrub {
    file: String,
    /// How many lines of that file's index have been checked, and how many of those were bad.
    checked: usize,
    bad: usize,
    /// How many bad lines each file had last time. An item that is fetched again gets a new line, and the bad one stays.
    reported: BTreeMap<String, usize>,
}

impl Scrub {
    pub fn step(&mut self, reader: &Reader) -> io::Result<()> {
        let lens = reader.lens.lock().clone();
        self.reported.retain(|file, _| lens.contains_key(file));
        // A line past that length may be half written.
        let checked = lens.get(&self.file).map_or(Ok(true), |[_, index_len]| self.check(reader, *index_len));
        // An error shows no damage, and must not keep the other files from their turns.
        if !matches!(checked, Ok(false)) {
            let later = lens.range::<String, _>((Bound::Excluded(&self.file), Bound::Unbounded));
            self.file = later.chain(&lens).next().map(|(file, _)| file.clone()).unwrap_or_default();
            (self.checked, self.bad) = (0, 0);
        }
        checked.map(drop)
    }

    /// Returns whether it has reached the file's end.
    fn check(&mut self, reader: &Reader, index_len: u64) -> io::Result<bool> {
        let (index, mut read) = (reader.files.read(&index_of(&self.file), 0, index_len)?, 0);
        let [cut_file, cut_index] = reader.cuts.lock().get(&self.file).copied().unwrap_or_default();
        for line in index.chunks_exact(PLACE_BYTES).skip(self.checked) {
            if read >= STEP_BYTES {
                return Ok(false);
            }
            let is_older_than_cut = ((self.checked * PLACE_BYTES) as u64) < cut_index;
            let is_sound = match codec::decode::<IndexLine>(line) {
                // That loss was reported when the file was measured.
                Ok(place)
                    if is_older_than_cut && place.offset.saturating_add(place.len.into()) > cut_file =>
                {
                    true
                }
                Ok(place)
                    if place.len <= ITEM_BYTES_MAX && place.offset < reader.files.len(&self.file)? =>
                {
                    let sealed = reader.files.read(&self.file, place.offset, place.len.into())?;
                    read += sealed.len() as u64;
                    sealed.len() == place.len as usize && is_sound(reader, &self.file, &place, &sealed)
                }
                _ => false,
            };
            self.checked += 1;
            self.bad += usize::from(!is_sound);
        }
        if self.bad > self.reported.insert(self.file.clone(), self.bad).unwrap_or(0) {
            tracing::warn!("{} has {} damaged items, so this peer fetches them again", self.file, self.bad);
            reader.note_loss();
        }
        Ok(true)
    }
}

fn is_sound(reader: &Reader, file: &str, place: &IndexLine, sealed: &[u8]) -> bool {
    let is_sealed_as = |title| {
        let digest = reader.digest(title);
        digest.starts_with(&place.title) && unseal(&digest, sealed).is_some()
    };
    // A state is known by its file, since it would take much time and memory to decode.
    let range = file.strip_prefix("blocks-").and_then(|range| range.parse().ok());
    range.map(Title::State).is_some_and(is_sealed_as)
        || codec::decode(&sealed[..sealed.len().saturating_sub(CHECKSUM_BYTES)])
            .is_ok_and(|item| is_sealed_as(Title::of(&item)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proofs::{Height, codec};
    use protocol::storage::{BlockStore, BlockStoreItem};

    use super::super::{Title, Writer};
    use crate::{Files, Simulated};

    #[test]
    fn a_flipped_bit_in_an_item_or_its_line_is_reported_once() {
        let log = fixtures::Log::busy(2);
        let lines = [0, 4, 8, 15].map(|at| ("blocks-0.index", at));
        for (name, at) in [("blocks-0", 0), ("blocks-0", 100)].into_iter().chain(lines) {
            let disk = Simulated::default();
            let mut writer = Writer::open(Arc::new(disk.clone()), log.genesis.id(), &[], Height(0)).unwrap();
            for height in 1..=2 {
                let header = BlockStoreItem::Header(Box::new(log.sealed(height)));
                writer.put(Title::of(&header), codec::encode(&header)).unwrap();
            }
            let reader = &writer.reader;
            let losses =
                || (0..5).inspect(|_| reader.take_stock()).filter_map(|_| reader.take_loss()).count();
            assert_eq!(losses(), 0);
            disk.write(name, at, &[disk.read(name, at, 1).unwrap()[0] ^ 0x80]).unwrap();
            assert_eq!(losses(), 1, "{name} at {at}");
        }
    }
}
