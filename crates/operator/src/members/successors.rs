//! A root key signs one future for each past. Two logs that go on from one past would each confirm the same slots.
//!
//! A recovery and a restore both raise a log's generation by one, so two federations of one generation are rivals. A
//! close promises a restore, so it is the rival of a recovery that opens the log again. What a key has signed is noted
//! in a file beside the key, before the signature leaves.

use anyhow::{Result, ensure};
use proofs::{FederationId, Genesis};

use super::notes::{Act, Signed, add, owner};
use super::root::{Keys, Signer};

const RISK: &str = "signing a second successor of the same log";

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
        let new = signed(keys, genesis.id(), Act::Succession { generation });
        self.change_notes(RISK, |record| {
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
        add(&mut record.signed, new);
        Ok(())
        })
    }

    /// Notes that `keys` approve the closing of `federation`.
    pub fn note_close(&self, keys: Keys, federation: FederationId) -> Result<()> {
        self.change_notes(RISK, |notes| {
            add(&mut notes.signed, signed(keys, federation, Act::Close));
            Ok(())
        })
    }
}

fn signed(keys: Keys, federation: FederationId, act: Act) -> Signed {
    Signed { root: owner(keys), federation: federation.to_string(), act }
}
