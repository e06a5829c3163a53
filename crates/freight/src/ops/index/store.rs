//! The index's entries, in order of rank, in encrypted blocks of an embedded database.
//!
//! Only starts and ids are in the clear, and the log shows those to every member. Each block names the next, so damage that
//! hides a block is noticed. Every call here blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use memchr::memmem::Finder;
use proofs::Hash;
use proofs::claims::{Label, Tag};
use redb::backends::InMemoryBackend;
use redb::{Database, Durability, ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::State;
use crate::ops::wanted::Rank;

/// A block that outgrows this is split.
const BLOCK_BYTES_MAX: usize = 30 << 10;
const CACHE_BYTES: usize = 16 << 20;

type BlockKey = (u64, [u8; 10]);
/// Each block, under the least rank that it may hold.
const BLOCKS: TableDefinition<BlockKey, &[u8]> = TableDefinition::new("blocks");
/// The start of each id's entry.
const STARTS: TableDefinition<[u8; 10], u64> = TableDefinition::new("starts");
const NOTE: TableDefinition<(), &[u8]> = TableDefinition::new("note");

/// The index cannot be read or written, and must be made anew.
#[derive(Debug)]
pub struct Damaged(pub String);

impl<E: std::error::Error> From<E> for Damaged {
    fn from(why: E) -> Self {
        Self(why.to_string())
    }
}

/// An appointment as it last was read.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub rank: Rank,
    pub facility: Label,
    pub state: State,
    pub is_listed: bool,
    /// There are none if its load could not be opened.
    pub words: Option<String>,
}

/// What a block begins with. A search that needs none of its entries parses only this.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Summary {
    next: Option<Rank>,
    /// Each [`Entry::state`], with its [`Entry::is_listed`].
    pub states: BTreeSet<(State, bool)>,
    pub lacks_words: bool,
}

/// A block's entries, as bytes in which their words and facilities are spelled out.
pub struct Unparsed<'a>(&'a [u8]);

impl Unparsed<'_> {
    pub fn contains(&self, text: &Finder) -> bool {
        text.find(self.0).is_some()
    }

    pub fn parse(&self) -> Result<Vec<Entry>, Damaged> {
        Ok(borsh::from_slice(self.0)?)
    }
}

pub struct Store {
    database: Database,
    key: LessSafeKey,
}

/// The entries as they were at one moment.
pub struct Reading(ReadTransaction);

fn key_of(Rank(start, tag): Rank) -> BlockKey {
    (start, tag.0)
}

fn rank_of((start, tag): BlockKey) -> Rank {
    Rank(start, Tag(tag))
}

fn lost_block() -> Damaged {
    Damaged("a block is missing".into())
}

impl Store {
    /// Opens `file`, or makes it. With none, the store is in memory. Returns the last note, if there is one.
    pub fn open(file: Option<&Path>, key: Hash) -> Result<(Self, Option<Vec<u8>>), Damaged> {
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES);
        let database = match file {
            Some(file) => builder.create(file)?,
            None => builder.create_with_backend(InMemoryBackend::new())?,
        };
        let key =
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("a hash is as long as a key"));
        let (write, store) = (database.begin_write()?, Self { database, key });
        let note = {
            let (mut blocks, notes) = (write.open_table(BLOCKS)?, write.open_table(NOTE)?);
            if blocks.first()?.is_none() {
                store.put_block(&mut blocks, Rank::default(), &[], None)?;
            }
            let note = notes.get(())?.map(|sealed| sealed.value().to_vec());
            note.map(|mut sealed| store.unseal(None, &mut sealed).map(<[u8]>::to_vec)).transpose()?
        };
        write.commit()?;
        Ok((store, note))
    }

    fn seal(&self, place: Option<Rank>, mut plain: Vec<u8>) -> Result<Vec<u8>, Damaged> {
        let (nonce, place) = (client::entropy::<NONCE_LEN>(), Aad::from(borsh::to_vec(&place)?));
        let sealed =
            self.key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), place, &mut plain);
        sealed.map_err(|_| Damaged("a block is too long".into()))?;
        plain.extend(nonce);
        Ok(plain)
    }

    fn unseal<'a>(&self, place: Option<Rank>, sealed: &'a mut [u8]) -> Result<&'a [u8], Damaged> {
        let unreadable = || Damaged("it is damaged, or is of another peer, federation or release".into());
        let (sealed, nonce) = sealed.split_last_chunk_mut().ok_or_else(unreadable)?;
        let (nonce, place) = (Nonce::assume_unique_for_key(*nonce), Aad::from(borsh::to_vec(&place)?));
        Ok(self.key.open_in_place(nonce, place, sealed).map_err(|_| unreadable())?)
    }

    fn open_block<'a>(&self, first: Rank, sealed: &'a mut [u8]) -> Result<(Summary, Unparsed<'a>), Damaged> {
        let mut plain = self.unseal(Some(first), sealed)?;
        Ok((Summary::deserialize(&mut plain)?, Unparsed(plain)))
    }

    /// Saves `entries`, which are in order and lie from `first` to before `next`, in as many blocks as they need.
    fn put_block(
        &self,
        blocks: &mut redb::Table<BlockKey, &'static [u8]>,
        first: Rank,
        entries: &[Entry],
        next: Option<Rank>,
    ) -> Result<(), Damaged> {
        if entries.len() > 1 && borsh::object_length(entries)? > BLOCK_BYTES_MAX {
            let (low, high) = entries.split_at(entries.len() / 2);
            self.put_block(blocks, first, low, Some(high[0].rank))?;
            return self.put_block(blocks, high[0].rank, high, next);
        }
        let states = entries.iter().map(|it| (it.state, it.is_listed)).collect();
        let summary = Summary { next, states, lacks_words: entries.iter().any(|it| it.words.is_none()) };
        blocks.insert(key_of(first), &*self.seal(Some(first), borsh::to_vec(&(summary, entries))?)?)?;
        Ok(())
    }

    /// Replaces the entries that have the same ids as `entries`, and the note, all or nothing. Unless the change `is_synced`,
    /// a crash may undo it.
    pub fn put(&self, entries: Vec<Entry>, note: Vec<u8>, is_synced: bool) -> Result<(), Damaged> {
        let mut write = self.database.begin_write()?;
        write.set_durability(if is_synced { Durability::Immediate } else { Durability::None })?;
        {
            let (mut starts, mut changes) = (write.open_table(STARTS)?, BTreeMap::new());
            for entry in entries {
                let Rank(start, tag) = entry.rank;
                changes.extend(starts.insert(tag.0, start)?.map(|former| (Rank(former.value(), tag), None)));
                changes.insert(entry.rank, Some(entry));
            }
            let mut blocks = write.open_table(BLOCKS)?;
            while let Some((&least, _)) = changes.first_key_value() {
                let found = blocks.range(..=key_of(least))?.next_back().ok_or_else(lost_block)?;
                let (first, mut sealed) =
                    found.map(|(key, it)| (rank_of(key.value()), it.value().to_vec()))?;
                let (Summary { next, .. }, held) = self.open_block(first, &mut sealed)?;
                if next.is_some_and(|next| next <= least) {
                    return Err(lost_block());
                }
                let later = next.map(|next| changes.split_off(&next)).unwrap_or_default();
                let mut held = BTreeMap::from_iter(held.parse()?.into_iter().map(|it| (it.rank, Some(it))));
                held.extend(std::mem::replace(&mut changes, later));
                self.put_block(&mut blocks, first, &Vec::from_iter(held.into_values().flatten()), next)?;
            }
            write.open_table(NOTE)?.insert((), &*self.seal(None, note)?)?;
        }
        Ok(write.commit()?)
    }

    pub fn read(&self) -> Result<Reading, Damaged> {
        Ok(Reading(self.database.begin_read()?))
    }

    /// Shows `look` each block in order, from the one that may hold `from`, until it breaks. Returns the least rank of the blocks
    /// that it has not seen.
    pub fn scan(
        &self,
        Reading(read): &Reading,
        from: Rank,
        mut look: impl FnMut(&Summary, Unparsed) -> Result<ControlFlow<()>, Damaged>,
        end: Rank,
    ) -> Result<Option<Rank>, Damaged> {
        let (blocks, mut sealed) = (read.open_table(BLOCKS)?, Vec::new());
        let mut first =
            rank_of(blocks.range(..=key_of(from))?.next_back().ok_or_else(lost_block)??.0.value());
        for block in blocks.range(key_of(first)..)? {
            sealed.clear();
            sealed.extend_from_slice(block?.1.value());
            // A block is sealed for its own place, so any but the expected one fails to open.
            let (summary, entries) = self.open_block(first, &mut sealed)?;
            let is_enough = look(&summary, entries)?.is_break();
            match summary.next.filter(|next| *next < end) {
                Some(next) if !is_enough => first = next,
                next => return Ok(next),
            }
        }
        Err(lost_block())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    const END: Rank = Rank(u64::MAX, Tag([0; 10]));

    fn all(store: &Store) -> Result<Vec<Entry>, Damaged> {
        let mut all = Vec::new();
        let look = |_: &Summary, block: Unparsed| {
            all.extend(block.parse()?);
            Ok(ControlFlow::Continue(()))
        };
        store.scan(&store.read()?, Rank::default(), look, END).map(|_| all)
    }

    /// Books and moves 600 ids at random, and gives what should then be stored.
    fn fill(store: &Store) -> Vec<Entry> {
        let (mut random, mut newest) = (rand::rngs::StdRng::seed_from_u64(1), BTreeMap::new());
        for _ in 0..20 {
            let mut entry = |id: u16| {
                let (mut tag, words) = (Tag::default(), "secret load ".repeat(random.random_range(0..100)));
                tag.0[..2].copy_from_slice(&id.to_be_bytes());
                let (rank, facility) = (Rank(random.random_range(0..50), tag), Label::new("f").unwrap());
                let entry =
                    Entry { rank, facility, state: State::Booked, is_listed: true, words: Some(words) };
                random.random_bool(0.2).then_some((id, entry))
            };
            let some = BTreeMap::from_iter((0..600).filter_map(&mut entry));
            store.put(some.values().cloned().collect(), b"secret note".into(), true).unwrap();
            newest.extend(some);
        }
        BTreeMap::from_iter(newest.into_values().map(|it| (it.rank, it))).into_values().collect()
    }

    #[test]
    fn entries_come_back_in_order_from_a_file_that_shows_no_load_and_opens_under_no_other_key() {
        let (folder, key) = (tempfile::tempdir().unwrap(), Hash::of("key", &1));
        let file = folder.path().join("index");
        let expected = fill(&Store::open(Some(&file), key).unwrap().0);
        assert!(Finder::new("secret").find(&std::fs::read(&file).unwrap()).is_none());
        assert!(Store::open(Some(&file), Hash::of("key", &2)).is_err());
        let (store, note) = Store::open(Some(&file), key).unwrap();
        assert_eq!((all(&store).unwrap(), note.unwrap()), (expected, b"secret note".into()));
    }

    #[test]
    fn a_missing_block_is_noticed_wherever_it_was() {
        for nth in [0, 3, usize::MAX] {
            let (store, _) = Store::open(None, Hash::of("key", &1)).unwrap();
            fill(&store);
            let write = store.database.begin_write().unwrap();
            let mut blocks = write.open_table(BLOCKS).unwrap();
            let keys = Vec::from_iter(blocks.iter().unwrap().map(|it| it.unwrap().0.value()));
            assert!(keys.len() > 5);
            blocks.remove(keys[nth.min(keys.len() - 1)]).unwrap();
            drop(blocks);
            write.commit().unwrap();
            assert!(all(&store).is_err(), "{nth}");
        }
    }
}
