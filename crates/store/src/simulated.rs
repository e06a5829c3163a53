//! A disk in memory that does the worst that a real one may, as a seed decides.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, RngExt};

use crate::{Birth, Files};

/// Clones are the same disk. It has a folder of data, and the note's beside that.
#[derive(Clone, Default)]
pub struct Simulated(Arc<Mutex<State>>, usize);

const DATA: usize = 0;
const NOTE: usize = 1;

#[derive(Clone, Default)]
struct State {
    folders: [Folder; 2],
    room: Option<usize>,
    changes_left: Option<usize>,
    syncs: usize,
}

#[derive(Clone, Default)]
struct Folder {
    files: Vec<File>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// The names that have changed since then, each with the file that it lost.
    unsynced_names: Vec<(String, Option<usize>)>,
    /// How many copies it is from the original.
    copies: u128,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<Change>,
}

#[derive(Clone)]
enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => {
                file.resize(file.len().max(offset + bytes.len()), 0);
                file[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::Truncate(len) => file.resize(*len, 0),
        }
    }
}

impl Folder {
    fn bytes(&self, name: &str) -> &[u8] {
        self.names.get(name).map_or(&[], |file| &self.files[*file].bytes)
    }

    fn file(&mut self, name: &str) -> &mut File {
        let file = *self.names.entry(name.into()).or_insert_with(|| {
            self.unsynced_names.push((name.into(), None));
            self.files.push(File::default());
            self.files.len() - 1
        });
        &mut self.files[file]
    }

    fn change(&mut self, name: &str, change: Change) {
        let file = self.file(name);
        change.apply(&mut file.bytes);
        file.unsynced.push(change);
    }

    fn lose_power(&mut self, rng: &mut impl Rng) {
        if rng.random() {
            self.names = self.synced_names.clone();
        }
        self.synced_names = self.names.clone();
        self.unsynced_names.clear();
        for file in &mut self.files {
            for mut change in file.unsynced.drain(..) {
                match (&mut change, rng.random_range(0..6)) {
                    (_, 0 | 1) => continue,
                    (Change::Write(_, bytes), 2) => bytes.truncate(rng.random_range(0..=bytes.len())),
                    (Change::Write(_, bytes), 3) => {
                        let from = rng.random_range(0..=bytes.len());
                        bytes[from..].iter_mut().take(512).for_each(|byte| *byte = rng.random());
                    }
                    _ => {}
                }
                change.apply(&mut file.synced);
            }
            file.bytes = file.synced.clone();
        }
    }
}

impl Simulated {
    /// Each unsynced write is kept, lost, cut short or garbled, whatever became of the others.
    pub fn lose_power(&self, rng: &mut impl Rng) {
        let mut state = self.0.lock();
        state.changes_left = None;
        state.folders.iter_mut().for_each(|folder| folder.lose_power(rng));
    }

    /// Flips one bit of one file of the data, if any has one.
    pub fn flip_bit(&self, rng: &mut impl Rng) {
        let folder = &mut self.0.lock().folders[DATA];
        let files = Vec::from_iter(
            folder.names.values().copied().filter(|file| !folder.files[*file].bytes.is_empty()),
        );
        if !files.is_empty() {
            let file = &mut folder.files[files[rng.random_range(0..files.len())]];
            let (offset, bit) = (rng.random_range(0..file.bytes.len()), 1 << rng.random_range(0..8));
            file.bytes[offset] ^= bit;
            file.synced.get_mut(offset).into_iter().for_each(|byte| *byte ^= bit);
        }
    }

    /// How many more bytes files may grow by, or `None` for no limit.
    pub fn set_room(&self, bytes: Option<usize>) {
        self.0.lock().room = bytes;
    }

    /// Lets this many more changes and syncs through, and then fails all of them, as if the peer had died.
    /// `None`, or losing power, ends that.
    pub fn fail_after(&self, changes: Option<usize>) {
        self.0.lock().changes_left = changes;
    }

    /// Another disk, which is an image of this one as it is now. Nothing tells the two apart.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())), self.1)
    }

    /// Makes it look as if its folders had been copied here, file by file.
    pub fn renumber(&self) {
        self.0.lock().folders.iter_mut().for_each(|folder| folder.copies += 1);
    }

    /// Takes the note of `other`, as if its own data had been put in place of that disk's.
    pub fn take_note_of(&self, other: &Self) {
        let note = other.0.lock().folders[NOTE].clone();
        self.0.lock().folders[NOTE] = note;
    }

    /// How many syncs there have been.
    pub fn syncs(&self) -> usize {
        self.0.lock().syncs
    }

    fn alive(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has stopped"))?;
        }
        Ok(state)
    }
}

impl Files for Simulated {
    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().folders[self.1].names.keys().cloned().collect())
    }

    fn len(&self, name: &str) -> io::Result<u64> {
        Ok(self.0.lock().folders[self.1].bytes(name).len() as u64)
    }

    fn read(&self, name: &str, offset: u64, len: u64) -> io::Result<Vec<u8>> {
        let state = self.0.lock();
        let rest = state.folders[self.1].bytes(name).get(offset as usize..).unwrap_or_default();
        Ok(rest[..rest.len().min(len as usize)].to_vec())
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.alive()?;
        let growth = (offset as usize + bytes.len()).saturating_sub(state.folders[self.1].bytes(name).len());
        let excess = state.room.map_or(0, |room| growth.saturating_sub(room));
        state.room = state.room.map(|room| room.saturating_sub(growth));
        state.folders[self.1].change(
            name,
            Change::Write(offset as usize, bytes[..bytes.len().saturating_sub(excess)].to_vec()),
        );
        if excess == 0 { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn truncate(&self, name: &str, len: u64) -> io::Result<()> {
        self.alive()?.folders[self.1].change(name, Change::Truncate(len as usize));
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let mut state = self.alive()?;
        state.syncs += 1;
        let file = state.folders[self.1].file(name);
        file.unsynced.drain(..).for_each(|change| change.apply(&mut file.synced));
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let folder = &mut self.alive()?.folders[self.1];
        let file = folder.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        let replaced = folder.names.insert(to.into(), file);
        folder.unsynced_names.extend([(from.into(), None), (to.into(), replaced)]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let folder = &mut self.alive()?.folders[self.1];
        folder.unsynced_names.push((name.into(), folder.names.remove(name)));
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let state = &mut *self.alive()?;
        state.syncs += 1;
        let folder = &mut state.folders[self.1];
        for (name, lost) in folder.unsynced_names.drain(..) {
            lost.into_iter().for_each(|file| folder.files[file] = File::default());
            match folder.names.get(&name) {
                Some(file) => folder.synced_names.insert(name, *file),
                None => folder.synced_names.remove(&name),
            };
        }
        Ok(())
    }

    fn birth(&self, name: &str) -> io::Result<Birth> {
        let folder = &self.0.lock().folders[self.1];
        let inode = *folder.names.get(name).ok_or(io::ErrorKind::NotFound)? as u64;
        Ok(Birth { inode, time: folder.copies, directory_time: folder.copies })
    }

    fn beside(&self) -> io::Result<Arc<dyn Files>> {
        Ok(Arc::new(Self(self.0.clone(), NOTE)))
    }
}
