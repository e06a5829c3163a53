//! The journal and the shelf together, doing what the protocol asks in the order that it asks.
//!
//! A vote waits for two syncs. The first is of the journal, which takes a copy of whatever was shelved since the last.
//! The shelf is synced itself only when that is too much to be worth writing twice, or after a leap. The second is of
//! the [`crate::note`].
//!
//! After any error, what the files hold is unknown. The store then refuses all work, so that no vote can follow,
//! and must be opened again as after a crash.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::{Epoch, FederationId, Genesis, Height, PeerKey, codec};
use protocol::Stored;
use protocol::runtime::{Disk, SyncId};
use protocol::storage::{Doubt, Record, Shelf, Shelved};

use crate::journal::Journal;
use crate::note::{Found, Note, Stamp};
use crate::shelf::{self, Title};
use crate::{CannotOpen, Files};

const COPIES_BYTES_MAX: usize = 256 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
enum Entry {
    Record(Record),
    Copy(Shelved),
    Stamp(Stamp),
    Generation(u64),
    /// Whose votes the journal has, from here on.
    Owner(PeerKey),
}

pub struct Store {
    journal: Journal,
    note: Note,
    /// What the note will say after the next sync.
    stamp: Stamp,
    generation: u64,
    owner: Option<PeerKey>,
    shelf: shelf::Writer,
    /// What was shelved and is neither synced nor in the journal, with its size.
    copies: Vec<Shelved>,
    copies_bytes: usize,
    asked: Option<SyncId>,
    has_failed: bool,
}

impl Store {
    /// Writes a founder's first journal, which says that it has never voted, unless its note says otherwise.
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
        let found = Found::read(files.beside()?, federation)?;
        let is_new = !found.is_used()?;
        if is_new {
            found.renew(|_| Ok(Stamp::FIRST))?;
        }
        let (mut store, _) = Self::open(files, federation)?;
        let first = Disk::Replace(Vec::from_iter(is_new.then_some(Record::Complete)));
        let mut writes = inherited.into_iter().map(Disk::Shelve).chain([first]);
        Ok(writes.try_for_each(|write| store.apply(write))?)
    }

    /// The federation that its journal names, if that can be read. This writes nothing.
    pub fn federation_of(files: &dyn Files) -> io::Result<Option<FederationId>> {
        Journal::federation_of(files)
    }

    /// Whether there is a note, and it is not the file that was written. [`Self::open`] writes a new one then.
    pub fn has_copied_note(files: &dyn Files, federation: FederationId) -> io::Result<bool> {
        let found = Found::read(files.beside()?, federation)?;
        Ok(!found.stamps.is_empty() && found.original()?.is_none())
    }

    /// Returns the journal's records too: none if it was missing or damaged. If the note gives reason to doubt them,
    /// the last one says so.
    pub fn open(files: Arc<dyn Files>, federation: FederationId) -> Result<(Self, Vec<Record>), CannotOpen> {
        let (mut journal, entries) =
            Journal::open(files.clone(), federation, |entry| codec::decode(entry).ok())?;
        let (mut records, mut copies, mut stamps) = (Vec::new(), Vec::new(), Vec::new());
        let (mut generation, mut owner) = (0, None);
        for entry in entries {
            match entry {
                Entry::Record(record) => records.push(record),
                Entry::Copy(item) => copies.push(item),
                Entry::Stamp(stamp) => stamps.push(stamp),
                Entry::Generation(number) => generation = number,
                Entry::Owner(key) => owner = Some(key),
            }
        }
        let found = Found::read(files.beside()?, federation)?;
        let note = compare(found, &stamps, &mut generation, &mut journal, &mut records)?;
        note.follow(generation)?;
        let shelf = shelf::Writer::open(files, federation, &copies)?;
        let mut store = Self {
            journal,
            stamp: note.stamp(),
            generation,
            owner,
            note,
            shelf,
            copies: Vec::new(),
            copies_bytes: 0,
            asked: None,
            has_failed: false,
        };
        // The last vote may be sent again, and the peer may have died before it did this for that vote.
        store.outdate_backups()?;
        Ok((store, records))
    }

    /// Makes the journal that of `key`. If it was another's, it lacks this key's votes, and the record that says so is
    /// returned.
    pub fn claim(&mut self, key: PeerKey) -> io::Result<Option<Record>> {
        let owner = self.owner.replace(key);
        if owner == Some(key) {
            return Ok(None);
        }
        let doubted = owner.map(|_| Record::Doubted(Doubt::Lost));
        if doubted.is_some() {
            tracing::warn!("this peer's data was made for other keys, so it may have forgotten a vote");
        }
        self.unless_failed(|store| {
            let entries = doubted.clone().map(Entry::Record).into_iter().chain([Entry::Owner(key)]);
            entries.for_each(|entry| store.journal.append(codec::encode(&entry)));
            store.journal.sync().map(|()| doubted)
        })
    }

    /// A backup that links to the note keeps the note's old name, and may have a mere copy of the journal.
    fn outdate_backups(&mut self) -> io::Result<()> {
        if self.note.is_linked()? {
            self.generation += 1;
            self.journal.append(codec::encode(&Entry::Generation(self.generation)));
            self.journal.sync()?;
            self.note.follow(self.generation)?;
        }
        Ok(())
    }

    /// Has the shelf show what this peer had in earlier federations, where each could be opened. Only the first call counts.
    pub fn set_retired(&self, retired: Vec<Option<Stored>>) {
        let has_unopened = retired.iter().any(Option::is_none);
        _ = self.shelf.reader.retired.set((retired.into_iter().flatten().collect(), has_unopened));
    }

    /// Opens the shelf of a store that has given its salvage, and so has all that its journal had copies of.
    pub fn open_retired(files: Arc<dyn Files>, genesis: &Genesis) -> io::Result<Stored> {
        Ok(Stored::new(genesis, shelf::Writer::open(files, genesis.id(), &[])?.reader))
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
                    if matches!(record, Record::Vote(_) | Record::Doubted(_)) {
                        store.stamp = store.stamp.after(&record);
                    }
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
                    store.generation += 1;
                    let noted = [Entry::Generation(store.generation), Entry::Stamp(store.note.stamp())];
                    let noted = noted.into_iter().chain(store.owner.map(Entry::Owner));
                    let noted = noted.map(|entry| codec::encode(&entry));
                    store.journal.replace(records.into_iter().map(encode).chain(noted))?;
                    store.note.follow(store.generation)?;
                }
                Disk::Prune(height, epoch) => store.prune(Height(0)..height, Epoch(0)..epoch)?,
                Disk::PruneAmong(heights, epochs) => store.prune(heights, epochs)?,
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
            store.sync_landing()?;
            if store.asked.is_none() {
                return store.journal.write().map(|()| None);
            }
            if store.stamp == store.note.stamp() {
                store.journal.sync()?;
            } else {
                sync_with(&mut store.journal, store.stamp)?;
                store.note.advance(store.stamp)?;
                store.outdate_backups()?;
            }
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

    /// A peer that is catching up casts no vote, so no other sync would keep the epochs that it has passed.
    fn sync_landing(&mut self) -> io::Result<()> {
        if self.shelf.has_landed { self.sync_shelf() } else { Ok(()) }
    }

    /// What goes may be all that the peer could start from, until its last leap is durable.
    fn prune(&mut self, heights: Range<Height>, epochs: Range<Epoch>) -> io::Result<()> {
        self.sync_landing()?;
        self.shelf.prune(heights, epochs)
    }

    fn unless_failed<T>(&mut self, work: impl FnOnce(&mut Self) -> io::Result<T>) -> io::Result<T> {
        if self.has_failed {
            return Err(io::Error::other("an earlier write failed"));
        }
        work(self).inspect_err(|_| self.has_failed = true)
    }
}

fn sync_with(journal: &mut Journal, stamp: Stamp) -> io::Result<()> {
    journal.append(codec::encode(&Entry::Stamp(stamp)));
    journal.sync()
}

/// Holds the journal, which has `stamps` and is of `generation`, against the note. Any doubt is written down before the
/// two are made to agree.
fn compare(
    found: Found,
    stamps: &[Stamp],
    generation: &mut u64,
    journal: &mut Journal,
    records: &mut Vec<Record>,
) -> io::Result<Note> {
    let original = found.original()?;
    let noted = original.as_ref().map_or(Ok(0), Note::generation)?;
    let is_old = *generation < noted || found.stamps.iter().any(|stamp| !stamps.contains(stamp));
    let mut write_down = |stamp| {
        if !records.is_empty() {
            let doubted = Record::Doubted(if is_old { Doubt::Lost } else { Doubt::Copied });
            tracing::warn!(
                is_old,
                "this peer's data is old, or its folder is a copy, so it may have forgotten a vote"
            );
            journal.append(codec::encode(&Entry::Record(doubted.clone())));
            records.push(doubted);
        }
        // The note never goes back, so every other backup stays old.
        *generation = noted.max(*generation) + 1;
        journal.append(codec::encode(&Entry::Generation(*generation)));
        sync_with(journal, stamp).map(|()| stamp)
    };
    match original {
        Some(note) if is_old => write_down(note.stamp()).map(|_| note),
        Some(note) => Ok(note),
        // The stamp is a new one, or restoring the data once more would undo what is written down.
        None => {
            let before = Stamp::FIRST.after(&found.stamps);
            found.renew(|birth| write_down(before.after(&birth)))
        }
    }
}
