//! A table of the gateway's own, such as its tokens, that is kept in one private file beside the peer's settings.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use client::Kind;
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::refusal::Refusal;

/// What is in memory is never ahead of what is on disk, except for fields that are not serialized, and for changes that
/// every start makes again.
pub struct Stored<T> {
    file: PathBuf,
    rows: Mutex<BTreeMap<String, T>>,
    /// Held while the file is written, so that readers do not wait for the disk.
    changing: Mutex<()>,
}

impl<T: Clone + Serialize + DeserializeOwned> Stored<T> {
    /// Reads `file` if it exists.
    pub fn open(file: PathBuf) -> anyhow::Result<Self> {
        // To take an error for absence would have the next change write over every row.
        let exists = file.try_exists().with_context(|| format!("cannot read {}", file.display()))?;
        // The parser's own words may quote a secret.
        let rows = exists.then(|| home::read_toml(&file, |_| "the gateway did not write that".into()));
        Ok(Self { rows: Mutex::new(rows.transpose()?.unwrap_or_default()), file, changing: Mutex::default() })
    }

    /// The rows as they are now.
    pub fn rows(&self) -> MutexGuard<'_, BTreeMap<String, T>> {
        self.rows.lock()
    }

    /// Makes a change that cannot fail, and that reaches the disk only with the next.
    pub fn change_in_memory<R>(&self, change: impl FnOnce(&mut BTreeMap<String, T>) -> R) -> R {
        let _turn = self.changing.lock();
        change(&mut self.rows())
    }

    /// Makes a change whole and syncs it, or changes nothing.
    pub fn change<R>(
        &self,
        change: impl FnOnce(&mut BTreeMap<String, T>) -> Result<R, Refusal>,
    ) -> Result<R, Refusal> {
        tokio::task::block_in_place(|| {
            let _turn = self.changing.lock();
            let mut changed = self.rows().clone();
            let result = change(&mut changed)?;
            let unsaved = |why| Refusal(Kind::Unavailable, format!("nothing changed: {why:#}"));
            home::write_toml(&self.file, &changed).map_err(unsaved)?;
            *self.rows() = changed;
            Ok(result)
        })
    }
}

#[cfg(target_os = "linux")]
#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_looked_at_is_not_taken_for_an_empty_table() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("tokens.toml");
        assert!(Stored::<u8>::open(file.clone()).is_ok());
        // A link to itself gives an error.
        std::os::unix::fs::symlink(&file, &file).unwrap();
        assert!(Stored::<u8>::open(file).is_err());
    }
}
