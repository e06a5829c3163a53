//! The journal and the shelf together, doing what the protocol asks in the order that it asks.
//!
//! A vote waits for one sync: of the journal, which takes a copy of whatever was shelved since the last. Only
//! when that is too much to be worth writing twice is the shelf synced itself.
//!
//! After any error, what the files hold is unknown. The store then refuses all work, so that no vote can follow,
//! and must be opened again as after a crash.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::{FederationId, codec};
use protocol::effect::{Disk, SyncId};
use protocol::record::{Record, Shelf, Shelved};

use crate::journal::Journal;
use crate::shelf::{self, Title};
use crate::{CannotOpen, Files};

const COPIES_BYTES_MAX: usize = 256 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
enum Entry {
    Record(Record),
    Copy(Shelved),
}

pub struct Store {
    journal: Journal,
    shelf: shelf::Writer,
    /// What was shelved and is neither synced nor in the journal, with its size.
    copies: Vec<Shelved>,
    copies_bytes: usize,
    asked: Option<SyncId>,
    has_failed: bool,
}

impl Store {
    /// Writes a founder's first journal, which says that it has never voted.
    pub fn found(files: Arc<dyn Files>, federation: FederationId) -> Result<(), CannotOpen> {
        Self::found_with(files, federation, [])
    }

    /// The same, once `inherited` is on the shelf.
    pub fn found_with(
        files: Arc<dyn Files>,
        federation: FederationId,
        inherited: impl IntoIterator<Item = Shelved>,
    ) -> Result<(), CannotOpen> {
        if Journal::exists(&*files)? {
            return Err(CannotOpen::NotEmpty);
        }
        let (mut store, _) = Self::open(files, federation)?;
        let mut writes =
            inherited.into_iter().map(Disk::Shelve).chain([Disk::Replace(vec![Record::Complete])]);
        Ok(writes.try_for_each(|write| store.apply(write))?)
    }

    /// Returns the journal's records too: none if it was missing or damaged.
    pub fn open(files: Arc<dyn Files>, federation: FederationId) -> Result<(Self, Vec<Record>), CannotOpen> {
        let (journal, entries) = Journal::open(files.clone(), federation, |entry| codec::decode(entry).ok())?;
        let (mut records, mut copies) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Record(record) => records.push(record),
                Entry::Copy(item) => copies.push(item),
            }
        }
        let shelf = shelf::Writer::open(files, federation, &copies)?;
        Ok((
            Self { journal, shelf, copies: Vec::new(), copies_bytes: 0, asked: None, has_failed: false },
            records,
        ))
    }

    pub fn shelf(&self) -> Arc<dyn Shelf> {
        self.shelf.reader.clone()
    }

    /// Takes one more write into the group that the next [`Self::commit`] ends.
    pub fn apply(&mut self, write: Disk) -> io::Result<()> {
        let encode = |record| codec::encode(&Entry::Record(record));
        self.unless_failed(|store| {
            match write {
                Disk::Append(record) => {
                    // A vote that outlives a crash may be sent again, so its pieces must go before it.
                    store.copy_to_journal();
                    store.journal.append(encode(record));
                }
                Disk::Shelve(item) => {
                    let encoded = codec::encode(&item);
                    store.copies_bytes += encoded.len();
                    store.shelf.put(Title::of(&item), encoded)?;
                    store.copies.push(item);
                    if store.copies_bytes > COPIES_BYTES_MAX {
                        store.sync_shelf()?;
                    }
                }
                Disk::Replace(records) => {
                    store.sync_shelf()?;
                    store.journal.replace(records.into_iter().map(encode))?;
                }
                Disk::Prune(height, epoch) => store.shelf.prune(height, epoch)?,
                Disk::Sync(id) => {
                    store.copy_to_journal();
                    store.asked = Some(id);
                }
            }
            Ok(())
        })
    }

    /// Writes the group. If it asked for syncs, does one for them all, and returns the last one's id.
    pub fn commit(&mut self) -> io::Result<Option<SyncId>> {
        self.unless_failed(|store| {
            if store.asked.is_none() {
                return store.journal.write().map(|()| None);
            }
            store.journal.sync()?;
            Ok(store.asked.take())
        })
    }

    fn copy_to_journal(&mut self) {
        self.copies_bytes = 0;
        self.copies.drain(..).for_each(|item| self.journal.append(codec::encode(&Entry::Copy(item))));
    }

    fn sync_shelf(&mut self) -> io::Result<()> {
        (self.copies, self.copies_bytes) = (Vec::new(), 0);
        self.shelf.sync()
    }

    fn unless_failed<T>(&mut self, work: impl FnOnce(&mut Self) -> io::Result<T>) -> io::Result<T> {
        if self.has_failed {
            return Err(io::Error::other("an earlier write failed"));
        }
        work(self).inspect_err(|_| self.has_failed = true)
    }
}
