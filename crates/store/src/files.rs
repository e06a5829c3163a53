//! The little that the journal and the shelf need of a file system, so that a simulated one can stand in.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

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
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        or_empty(fs::remove_file(self.0.join(name)))
    }

    fn sync_names(&self) -> io::Result<()> {
        // Windows cannot open a directory as a file.
        if cfg!(unix) { File::open(&self.0)?.sync_all() } else { Ok(()) }
    }
}
