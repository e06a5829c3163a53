//! The little that the WAL and the block store need of a file system, so that a simulated one can stand in.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

/// What a file keeps when it is renamed, and no copy of it has. The device is left out, since its number can change
/// at any boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Birth {
    pub inode: u64,
    /// The inode's generation, which on Unix is its birth time. An inode's number is soon used again.
    pub time: u128,
    /// Its directory's, likewise. A backup that is made of hard links has the same file in another directory.
    pub directory_time: u128,
}

/// The files of one directory. A missing file reads as an empty one, and changing it creates it.
pub trait Files: Send + Sync {
    fn names(&self) -> io::Result<Vec<String>>;
    fn len(&self, name: &str) -> io::Result<u64>;
    /// Up to `len` bytes, and fewer only where the file ends.
    fn read(&self, name: &str, offset: u64, len: u64) -> io::Result<Vec<u8>>;
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, name: &str, len: u64) -> io::Result<()>;
    /// Makes a file's contents durable, but not its name.
    fn sync(&self, name: &str) -> io::Result<()>;
    /// After a crash, `to` is either the old file or the new.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_names(&self) -> io::Result<()>;
    /// The file must exist.
    fn birth(&self, name: &str) -> io::Result<Birth>;
    /// Whether the file, which must exist, has another name too.
    fn is_linked(&self, _name: &str) -> io::Result<bool> {
        Ok(false)
    }
    /// The directory for the note, which lies beside this one. It is made if it is missing.
    fn beside(&self) -> io::Result<Arc<dyn Files>>;
}

/// The names that damaged versions of the file `name` are given, in order.
pub fn damaged_names(name: &str) -> impl Iterator<Item = String> {
    std::iter::once(format!("{name}.damaged"))
        .chain((2..).map(move |nth: u64| format!("{name}.damaged-{nth}")))
}

/// Renames a damaged file, and returns its new name. Part of it may be the last copy, so it replaces no other.
pub fn set_aside(files: &dyn Files, name: &str) -> io::Result<String> {
    let taken = files.names()?;
    let free = damaged_names(name).find(|it| !taken.contains(it)).expect("there is no last name");
    files.rename(name, &free).map(|()| free)
}

/// A real directory, which must exist.
pub struct Directory(pub PathBuf);

impl Directory {
    fn open(&self, name: &str) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(self.0.join(name))
    }
}

fn or_empty<T: Default>(found: io::Result<T>) -> io::Result<T> {
    found.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

impl Files for Directory {
    fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn len(&self, name: &str) -> io::Result<u64> {
        or_empty(fs::metadata(self.0.join(name)).map(|metadata| metadata.len()))
    }

    fn read(&self, name: &str, offset: u64, len: u64) -> io::Result<Vec<u8>> {
        or_empty(File::open(self.0.join(name)).and_then(|mut file| {
            let size = file.metadata()?.len();
            let mut bytes = vec![0; len.min(size.saturating_sub(offset)) as usize];
            file.seek(SeekFrom::Start(offset.min(size)))?;
            file.read_exact(&mut bytes)?;
            Ok(bytes)
        }))
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.open(name)?;
        file.seek(SeekFrom::Start(offset))?;
        file.write_all(bytes)
    }

    fn truncate(&self, name: &str, len: u64) -> io::Result<()> {
        self.open(name)?.set_len(len)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.open(name)?.sync_data()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        system::fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        or_empty(fs::remove_file(self.0.join(name)))
    }

    fn sync_names(&self) -> io::Result<()> {
        system::fs::sync_folder(&self.0)
    }

    fn birth(&self, name: &str) -> io::Result<Birth> {
        let (file, directory) = (system::fs::identity(&self.0.join(name))?, system::fs::identity(&self.0)?);
        Ok(Birth { inode: file.inode, time: file.generation, directory_time: directory.generation })
    }

    fn is_linked(&self, name: &str) -> io::Result<bool> {
        Ok(system::fs::names_of(&self.0.join(name))? > 1)
    }

    /// It goes by this directory's name, and not by where a link leads, which may be a disk that is restored whole.
    fn beside(&self) -> io::Result<Arc<dyn Files>> {
        let path = std::path::absolute(&self.0)?.with_added_extension("note");
        fs::create_dir_all(&path)?;
        Self(path.join("..")).sync_names()?;
        Ok(Arc::new(Self(path)))
    }
}
