//! What a root key remembers in a file beside it, since a recovery or a restore may take that out of the log.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::root::{Keys, Signer};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Notes {
    #[serde(default)]
    pub signed: Vec<Signed>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stolen: Vec<Theft>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Signed {
    /// The public root key. A test federation's file has many, and a file's name may be used again.
    pub root: String,
    pub federation: String,
    pub act: Act,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Act {
    /// The federation's genesis, which recovers or restores a log.
    Succession {
        generation: u64,
    },
    Close,
}

/// A peer's key that a root key has revoked or replaced as stolen.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Theft {
    pub(super) root: String,
    #[serde(with = "hex")]
    pub(super) key: [u8; 32],
    /// The first federation of the log in which the peer had the number `peer`.
    pub(super) log: String,
    pub(super) peer: u32,
}

/// How notes name a root key.
pub(super) fn owner(keys: Keys) -> String {
    keys.root().peer_key().to_string()
}

pub(super) fn add<T: PartialEq>(all: &mut Vec<T>, new: T) {
    all.retain(|old| *old != new);
    all.push(new);
}

impl Signer {
    /// Gives the root key in `file`, which is about to replace `old`, all that is noted of that one. The notes go beside
    /// both files, since the new key may be moved to the old one's place.
    pub fn hand_on_notes(&self, old: Keys, file: &Path, new: Keys) -> Result<()> {
        let ([old, new], Notes { signed, stolen }) = ([old, new].map(owner), self.notes()?);
        for place in [self, &self.with_root(file)] {
            place.change_notes("signing a second successor of a log, or one with a stolen key", |notes| {
                for note in signed.iter().filter(|note| note.root == old) {
                    add(&mut notes.signed, Signed { root: new.clone(), ..note.clone() });
                }
                for note in stolen.iter().filter(|note| note.root == old) {
                    add(&mut notes.stolen, Theft { root: new.clone(), ..note.clone() });
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn notes_path(&self) -> PathBuf {
        let file = self.file();
        file.canonicalize().unwrap_or(file).with_added_extension("signed")
    }

    /// Where thefts are noted if nothing can be written beside the key.
    fn spare_path(&self) -> PathBuf {
        self.dir.join("stolen.toml")
    }

    pub(super) fn notes(&self) -> Result<Notes> {
        let mut notes: Notes = home::read_optional_toml(&self.notes_path())?.unwrap_or_default();
        let spare: Notes = home::read_optional_toml(&self.spare_path())?.unwrap_or_default();
        spare.stolen.into_iter().for_each(|theft| add(&mut notes.stolen, theft));
        Ok(notes)
    }

    /// A key on a read-only disk, or from a pipe, must still be able to act. It is then told of the `risk` that it runs.
    pub(super) fn change_notes(
        &self,
        risk: &str,
        change: impl FnOnce(&mut Notes) -> Result<()>,
    ) -> Result<()> {
        let path = self.notes_path();
        // Several peers may be revoked at once.
        let _turn = path.parent().map(system::fs::lock_folder);
        let before = self.notes()?;
        let mut after = before.clone();
        change(&mut after)?;
        if after == before {
            return Ok(());
        }
        let written = home::write_toml(&path, &after);
        if let Err(why) = &written {
            warn!("Warning: {why:#}. So nothing will keep this key from {risk}");
        }
        let spare = self.spare_path();
        if after.stolen != before.stolen
            && (written.is_err() || spare.try_exists().unwrap_or(true))
            && let Err(why) = home::write_toml(&spare, &Notes { signed: Vec::new(), ..after })
        {
            warn!(
                "Warning: {why:#}. So if this command is cut short, revoke every peer that you do not know"
            );
        }
        Ok(())
    }
}
