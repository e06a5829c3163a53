//! Tells the file that the gateway last wrote from a copy that has been put in its place, which may be an old one.
//!
//! A stamp lies beside the file. It is a hash of the file's contents, and of the inodes and birth times of the file and
//! its folder, which no copy keeps. An image of a whole disk does keep them.

use std::path::{Path, PathBuf};

use proofs::Hash;

pub struct Stamp {
    file: PathBuf,
}

impl Stamp {
    /// `file` need not exist, and its absence is stamped too.
    pub fn of(file: &Path) -> Self {
        Self { file: file.into() }
    }

    /// Whether the file is the one that was stamped, if one was.
    pub fn matches(&self) -> Option<bool> {
        std::fs::read(self.path()).ok().map(|stamp| stamp == self.expected().0)
    }

    /// Vouches for the file as it is now.
    pub fn renew(&self) {
        if self.matches() != Some(true)
            && let Err(why) = home::write_private(&self.path(), &self.expected().0)
        {
            tracing::warn!("cannot stamp {}: {why:#}", self.file.display());
        }
    }

    /// Lets `write` change the file, which is as trusted afterwards as it was before, even if the peer dies meanwhile.
    pub fn carry_over<R>(&self, write: impl FnOnce() -> R) -> R {
        let was_sound = self.matches() == Some(true) && std::fs::remove_file(self.path()).is_ok();
        let written = write();
        if was_sound {
            self.renew();
        }
        written
    }

    fn path(&self) -> PathBuf {
        self.file.with_extension("stamp")
    }

    fn expected(&self) -> Hash {
        let birth =
            |path: &Path| system::fs::identity(path).ok().map(|found| (found.inode, found.generation));
        let births = [birth(&self.file), birth(&self.file.with_file_name("."))];
        Hash::of("stamp", &(births, std::fs::read(&self.file).ok()))
    }
}
