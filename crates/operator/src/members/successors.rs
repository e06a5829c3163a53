//! A root key signs one future for each past. Two logs that go on from one past would each confirm the same slots.
//!
//! A recovery and a restore both raise a log's generation by one, so two federations of one generation are rivals. A
//! close promises a restore, so it is the rival of a recovery that opens the log again. What a key has signed is noted
//! in a file beside the key, before the signature leaves.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use proofs::{FederationId, Genesis};
use serde::{Deserialize, Serialize};

use super::root::{Keys, Signer};

#[derive(Default, Serialize, Deserialize)]
struct Record {
    #[serde(default)]
    signed: Vec<Signed>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Signed {
    /// The public root key. A test federation's file has many, and a file's name may be used again.
    root: String,
    federation: String,
    act: Act,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Act {
    /// The federation's genesis, which recovers or restores a log.
    Succession {
        generation: u64,
    },
    Close,
}

impl Signed {
    fn is_rival_of(&self, genesis: &Genesis) -> bool {
        // Newest first, so that each is one generation before the last.
        let mut line = Vec::from_iter(
            genesis.lineage().map(|(id, _)| id).chain([genesis.id()]).map(|id| id.to_string()),
        );
        line.reverse();
        match self.act {
            Act::Succession { generation } => {
                let peer =
                    generation_of(genesis).checked_sub(generation).and_then(|back| line.get(back as usize));
                peer.is_some_and(|id| *id != self.federation)
            }
            Act::Close => line[1..].contains(&self.federation) && genesis.registry().closed_at().is_none(),
        }
    }

    fn in_words(&self) -> String {
        match self.act {
            Act::Succession { .. } => {
                format!("federation {}, which goes on from the same past", self.federation)
            }
            Act::Close => {
                format!("the closing of federation {}, which this genesis leaves open", self.federation)
            }
        }
    }
}

fn generation_of(genesis: &Genesis) -> u64 {
    u64::from(genesis.founding().v2.first_generation.0) + genesis.lineage().count() as u64
}

impl Signer {
    /// Notes that `keys` sign `genesis`. Refuses if they have signed a rival that is not `given_up`.
    pub fn note_genesis(&self, keys: Keys, genesis: &Genesis, given_up: &[String]) -> Result<()> {
        let generation = generation_of(genesis);
        if generation == 0 {
            return Ok(());
        }
        let (new, mut record) = (signed(keys, genesis.id(), Act::Succession { generation }), self.record()?);
        // A rival may itself have been succeeded, and the log that runs is the one to name.
        let is_new = !record.signed.contains(&new);
        let is_later =
            |old: &Signed| is_new && matches!(old.act, Act::Succession { generation: it } if it > generation);
        let rivals = record
            .signed
            .extract_if(.., |old| old.root == new.root && (old.is_rival_of(genesis) || is_later(old)));
        let standing = Vec::from_iter(
            rivals.filter(|old| !given_up.iter().any(|id| id.trim().eq_ignore_ascii_case(&old.federation))),
        );
        ensure!(
            standing.is_empty(),
            "nothing changed: this root key has signed {}. Two logs that go on from one past would each confirm the same \
             slots. Only if no other such log runs, or ever will, go ahead with `--give-up {}`",
            Vec::from_iter(standing.iter().map(Signed::in_words)).join(", and "),
            Vec::from_iter(standing.iter().map(|old| &*old.federation)).join(",")
        );
        self.add(record, new);
        Ok(())
    }

    /// Notes that `keys` approve the closing of `federation`.
    pub fn note_close(&self, keys: Keys, federation: FederationId) -> Result<()> {
        self.record().map(|record| self.add(record, signed(keys, federation, Act::Close)))
    }

    /// Gives the root key in `file`, which is about to replace `old`, all that is noted of that one. The notes go beside
    /// both files, since the new key may be moved to the old one's place.
    pub fn hand_on_notes(&self, old: Keys, file: &std::path::Path, new: Keys) -> Result<()> {
        let [old, new] = [old, new].map(|keys| keys.root().peer_key().to_string());
        let heir = self.with_root(file);
        for note in self.record()?.signed.into_iter().filter(|note| note.root == old) {
            for place in [self, &heir] {
                place.add(place.record()?, Signed { root: new.clone(), ..note.clone() });
            }
        }
        Ok(())
    }

    fn record_path(&self) -> PathBuf {
        let file = self.file();
        file.canonicalize().unwrap_or(file).with_added_extension("signed")
    }

    fn record(&self) -> Result<Record> {
        Ok(home::read_optional_toml(&self.record_path())?.unwrap_or_default())
    }

    /// A key on a read-only disk, or from a pipe, must still be able to recover its federation.
    fn add(&self, mut record: Record, new: Signed) {
        record.signed.retain(|old| *old != new);
        record.signed.push(new);
        if let Err(why) = home::write_toml(&self.record_path(), &record) {
            warn!(
                "Warning: {why:#}. So nothing will keep this key from signing a second successor of the same log"
            );
        }
    }
}

fn signed(keys: Keys, federation: FederationId, act: Act) -> Signed {
    Signed { root: keys.root().peer_key().to_string(), federation: federation.to_string(), act }
}
