//! The WAL and the block store together, doing what the protocol asks in the order that it asks.
//!
//! A vote waits for two syncs. The first is of the WAL, which takes a copy of whatever was persisted since the last.
//! The block store is synced itself only when that is too much to be worth writing twice, or after a checkpoint sync.
//! The second is of the [`crate::note`].
//!
//! After any error, what the files hold is unknown. The store then refuses all work, so that no vote can follow,
//! and must be opened again as after a crash.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use proofs::{Epoch, FederationId, Genesis, Height, PeerKey, Protocol, Rule, codec, version};
use protocol::Stored;
use protocol::ledger::StateTransfer;
use protocol::runtime::{Disk, SyncId};
use protocol::storage::{AbstainReason, BlockStore, BlockStoreItem, Record};

use crate::block_store::{self, Title};
use crate::entry::{Entry, protocol_of};
use crate::note::{Found, Stamp, VoteNote};
use crate::spares::{self, Spares};
use crate::wal::Wal;
use crate::{CannotOpen, Files};

const COPIES_BYTES_MAX: usize = 256 << 10;

pub struct Store {
    wal: Wal,
    note: VoteNote,
    /// What the note will say after the next sync.
    stamp: Stamp,
    generation: u64,
    owner: Option<PeerKey>,
    block_store: block_store::Writer,
    /// What was persisted and is neither synced nor in the WAL, with its size.
    copies: Vec<BlockStoreItem>,
    copies_bytes: usize,
    spares: Spares,
    asked: Option<SyncId>,
    has_failed: bool,
}

impl Store {
    /// Writes a founder's first WAL, which says that it has never voted, unless its note says otherwise.
    pub fn found(files: Arc<dyn Files>, federation: FederationId) -> Result<(), CannotOpen> {
        Self::found_with(files, federation, [])
    }

    /// The same, once `inherited` is in the block store.
    pub fn found_with(
        files: Arc<dyn Files>,
        federation: FederationId,
        inherited: impl IntoIterator<Item = BlockStoreItem>,
    ) -> Result<(), CannotOpen> {
        if Wal::exists(&*files)? {
            return Err(CannotOpen::NotEmpty);
        }
        let found = Found::read(files.beside()?, federation)?;
        let is_new = !found.is_used()?;
        if is_new {
            found.renew(|_| Ok(Stamp::FIRST))?;
        }
        let (mut store, _) = Self::open(files, federation)?;
        let first = Disk::Replace(Vec::from_iter(is_new.then_some(Record::Complete)));
        let mut writes = inherited.into_iter().map(Disk::Persist).chain([first]);
        Ok(writes.try_for_each(|write| store.apply(write))?)
    }

    /// The federation that its WAL names, if that can be read. This writes nothing.
    pub fn federation_of(files: &dyn Files) -> io::Result<Option<FederationId>> {
        Wal::federation_of(files)
    }

    /// Fails if the disk gives an error under the WAL. This writes nothing.
    pub fn check_wal_reads(files: &dyn Files) -> io::Result<()> {
        Wal::check_reads(files)
    }

    /// Has a WAL that cannot be read count as damaged, so that it speaks for no vote.
    pub fn set_wal_aside(files: &dyn Files) -> io::Result<()> {
        Wal::set_aside(files)
    }

    /// Whether there is a note, and it is not the file that was written. [`Self::open`] writes a new one then.
    pub fn has_copied_note(files: &dyn Files, federation: FederationId) -> io::Result<bool> {
        let found = Found::read(files.beside()?, federation)?;
        Ok(!found.stamps.is_empty() && found.original()?.is_none())
    }

    /// Returns the WAL's records too: none if it was missing or damaged. If the note gives reason to doubt them,
    /// the last one says so. Fails if any read does.
    pub fn open(files: Arc<dyn Files>, federation: FederationId) -> Result<(Self, Vec<Record>), CannotOpen> {
        let (store, records) = Self::open_to_salvage(files, federation)?;
        store.block_store().check_reads()?;
        Ok((store, records))
    }

    /// The same, but a header that cannot be read counts as damaged, so the tip may be too low.
    pub fn open_to_salvage(
        files: Arc<dyn Files>,
        federation: FederationId,
    ) -> Result<(Self, Vec<Record>), CannotOpen> {
        let (mut wal, entries) = Wal::open(files.clone(), federation, |entry| codec::decode(entry).ok())?;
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
        let note = compare(found, &stamps, &mut generation, &mut wal, &mut records)?;
        note.follow(generation)?;
        let block_store = block_store::Writer::open(files, federation, &copies, Record::floor_of(&records))?;
        let mut store = Self {
            wal,
            stamp: note.stamp(),
            generation,
            owner,
            note,
            block_store,
            copies: Vec::new(),
            copies_bytes: 0,
            spares: Spares::default(),
            asked: None,
            has_failed: false,
        };
        // The last vote may be sent again, and the peer may have died before it did this for that vote.
        store.outdate_backups()?;
        Ok((store, records))
    }

    /// Makes the WAL that of `key`. If it was another's, it lacks this key's votes, and the record that says so is
    /// returned.
    pub fn claim(&mut self, key: PeerKey) -> io::Result<Option<Record>> {
        let owner = self.owner.replace(key);
        if owner == Some(key) {
            return Ok(None);
        }
        let doubted = owner.map(|_| Record::Doubted(AbstainReason::Lost));
        if doubted.is_some() {
            tracing::warn!("this peer's data was made for other keys, so it may have forgotten a vote");
        }
        self.unless_failed(|store| {
            let entries = doubted.clone().map(Entry::Record).into_iter().chain([Entry::Owner(key)]);
            entries.for_each(|entry| store.wal.append(codec::encode(&entry)));
            store.wal.sync().map(|()| doubted)
        })
    }

    /// A backup that links to the note keeps the note's old name, and may have a mere copy of the WAL.
    fn outdate_backups(&mut self) -> io::Result<()> {
        if self.note.is_linked()? {
            self.generation += 1;
            self.wal.append(codec::encode(&Entry::Generation(self.generation)));
            self.wal.sync()?;
            self.note.follow(self.generation)?;
        }
        Ok(())
    }

    /// Has the block store show what this peer had in earlier federations, where each could be opened. Only the first call
    /// counts.
    pub fn set_retired(&self, retired: Vec<Option<Stored>>) {
        let has_unopened = retired.iter().any(Option::is_none);
        _ = self.block_store.reader.retired.set((retired.into_iter().flatten().collect(), has_unopened));
    }

    /// Opens the block store of a store that has given its salvage, and so has all that its WAL had copies of.
    pub fn open_retired(files: Arc<dyn Files>, genesis: &Genesis) -> io::Result<Stored> {
        let reader = block_store::Writer::open(files, genesis.id(), &[], Height(0))?.reader;
        reader.check_reads()?;
        Ok(Stored::new(genesis, reader))
    }

    /// Whether the folder may have the format that `rule` brings, since every release that lacks the rule refuses the WAL.
    pub fn has(&self, rule: Rule) -> bool {
        self.wal.version() >= version::wal(rule.since())
    }

    pub fn block_store(&self) -> Arc<dyn BlockStore> {
        self.block_store.reader.clone()
    }

    /// Takes one more write into the group that the next [`Self::commit`] ends.
    pub fn apply(&mut self, write: Disk) -> io::Result<()> {
        let encode = |record| Wal::encode(&Entry::Record(record));
        self.unless_failed(|store| {
            match write {
                Disk::Append(record) => {
                    // A vote that outlives a crash may be sent again, so its pieces must go before it.
                    store.copy_to_wal();
                    if matches!(record, Record::Vote(_) | Record::Doubted(_)) {
                        store.stamp = store.stamp.after(&record);
                    }
                    store.wal.append(encode(record));
                }
                Disk::Persist(item) => {
                    store.label_for(protocol_of(&item))?;
                    let encoded = codec::encode(&item);
                    store.copies_bytes += encoded.len();
                    store.block_store.put(Title::of(&item), encoded)?;
                    store.copies.push(item);
                    if store.copies_bytes > COPIES_BYTES_MAX {
                        store.sync_block_store()?;
                    }
                }
                Disk::Replace(records) => {
                    let snapshot = records.iter().find_map(|record| match record {
                        Record::Snapshot(snapshot) => Some(snapshot),
                        _ => None,
                    });
                    store.sync_block_store_with(snapshot.map(|snapshot| &**snapshot))?;
                    store.generation += 1;
                    let noted = [Entry::Generation(store.generation), Entry::Stamp(store.note.stamp())];
                    let noted = noted.into_iter().chain(store.owner.map(Entry::Owner));
                    let noted = noted.map(|entry| codec::encode(&entry));
                    store.wal.replace(records.into_iter().map(encode).chain(noted))?;
                    store.note.follow(store.generation)?;
                }
                Disk::Prune(height, epoch) => store.prune(Height(0)..height, Epoch(0)..epoch)?,
                Disk::PruneAmong(heights, epochs) => store.prune(heights, epochs)?,
                Disk::Ready(protocol) if protocol.has(Rule::RowChecksums) => {
                    store.wal.raise_version(version::wal(Rule::RowChecksums.since()))?
                }
                Disk::Ready(_) => {}
                Disk::Sync(id) => {
                    store.copy_to_wal();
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
                return store.wal.write().map(|()| None);
            }
            if store.stamp == store.note.stamp() {
                store.wal.sync()?;
            } else {
                sync_with(&mut store.wal, store.stamp)?;
                store.note.advance(store.stamp)?;
                store.outdate_backups()?;
            }
            Ok(store.asked.take())
        })
    }

    /// Makes a release that does not know `protocol` refuse the folder. A version's first roster is persisted before any
    /// record of that version is written.
    fn label_for(&mut self, protocol: Protocol) -> io::Result<()> {
        self.wal.raise_version(version::wal(protocol.min(Protocol::known())))
    }

    fn copy_to_wal(&mut self) {
        self.copies_bytes = 0;
        self.copies.drain(..).for_each(|item| self.wal.append(codec::encode(&Entry::Copy(item))));
    }

    fn sync_block_store(&mut self) -> io::Result<()> {
        (self.copies, self.copies_bytes) = (Vec::new(), 0);
        self.block_store.sync()
    }

    /// The same, with a copy of the `snapshot` that the WAL is about to take, if one is due.
    fn sync_block_store_with(&mut self, snapshot: Option<&StateTransfer>) -> io::Result<()> {
        let (files, federation) = (self.block_store.reader.files.clone(), self.block_store.reader.federation);
        match snapshot.filter(|snapshot| snapshot.height() > Height(0)) {
            None => self.sync_block_store(),
            Some(snapshot) if self.has(Rule::StatesWithBlocks) => {
                self.block_store.offer_state(snapshot)?;
                self.sync_block_store()?;
                spares::remove(&*files)
            }
            Some(snapshot) => {
                self.sync_block_store()?;
                self.spares.offer(&*files, federation, snapshot)
            }
        }
    }

    /// A peer that is catching up casts no vote, so no other sync would keep the epochs that it has passed.
    fn sync_landing(&mut self) -> io::Result<()> {
        if self.block_store.has_landed { self.sync_block_store() } else { Ok(()) }
    }

    /// What goes may be all that the peer could start from, until its last checkpoint sync is durable.
    fn prune(&mut self, heights: Range<Height>, epochs: Range<Epoch>) -> io::Result<()> {
        self.sync_landing()?;
        self.block_store.prune(heights, epochs)
    }

    fn unless_failed<T>(&mut self, work: impl FnOnce(&mut Self) -> io::Result<T>) -> io::Result<T> {
        if self.has_failed {
            return Err(io::Error::other("an earlier write failed"));
        }
        work(self).inspect_err(|_| self.has_failed = true)
    }
}

fn sync_with(wal: &mut Wal, stamp: Stamp) -> io::Result<()> {
    wal.append(codec::encode(&Entry::Stamp(stamp)));
    wal.sync()
}

/// Holds the WAL, which has `stamps` and is of `generation`, against the note. Any doubt is written down before the
/// two are made to agree.
fn compare(
    found: Found,
    stamps: &[Stamp],
    generation: &mut u64,
    wal: &mut Wal,
    records: &mut Vec<Record>,
) -> io::Result<VoteNote> {
    let original = found.original()?;
    let noted = original.as_ref().map_or(Ok(0), VoteNote::generation)?;
    let is_old = *generation < noted || found.stamps.iter().any(|stamp| !stamps.contains(stamp));
    let mut write_down = |stamp| {
        if !records.is_empty() {
            let doubted = Record::Doubted(if is_old { AbstainReason::Lost } else { AbstainReason::Copied });
            tracing::warn!(
                is_old,
                "this peer's data is old, or its folder is a copy, so it may have forgotten a vote"
            );
            wal.append(codec::encode(&Entry::Record(doubted.clone())));
            records.push(doubted);
        }
        // The note never goes back, so every other backup stays old.
        *generation = noted.max(*generation) + 1;
        wal.append(codec::encode(&Entry::Generation(*generation)));
        sync_with(wal, stamp).map(|()| stamp)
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
