//! Writes on the condition that keys are still at the versions that were read, however long ago.
//!
//! Seats remember only 64 blocks. So the client reads each key again, compares its version, and names the key as read in the
//! transaction: the proof covers the time up to that read, and the seats cover the rest.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::row::Row;
use proofs::{Hash, Height, Key, Value};

use crate::txn::booking::{has_all, keys_of, need, write_all};
use crate::{Client, Done, Error, Evidence, Request, Tx};

/// Names a key's newest write, or that it has had none. Every write changes it, even a delete or one of the same value.
/// It is the same through every peer, and after a recovery that kept the write. A restore changes every key's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Version(u128);

/// What must be true of a key for a write to be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Condition {
    /// The key has not been written since it was read with this version.
    At(Version),
    /// The key holds no value, whatever it held before.
    Absent,
}

/// How a conditional write ended. A request key's row stores this, so the order is fixed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Conditional {
    Saved,
    /// This key did not meet its condition, and nothing has changed.
    Unmet(Key),
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for Version {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let version = u128::from_str_radix(text, 16).ok().map(Self).filter(|it| it.to_string() == text);
        version
            .ok_or(Error::BadRequest("a version has 32 hexadecimal digits: copy all of one that a read gave"))
    }
}

impl Condition {
    /// From a version's text. With none, the key must be absent.
    pub fn parse(version: Option<&str>) -> Result<Self, Error> {
        version.map_or(Ok(Self::Absent), |text| text.parse().map(Self::At))
    }
}

impl Conditional {
    /// What to tell a person whose write was not made because of `key`.
    pub fn unmet_words(key: &Key, conditions: &BTreeMap<Key, Condition>) -> String {
        let why = match conditions.get(key) {
            Some(Condition::Absent) => "held a value",
            _ => "was not at that version, as after any write to it or a restore",
        };
        format!(
            "Not saved: {key} {why}. Nothing changed. Read it again, and give a new try a new request key."
        )
    }
}

impl Client {
    /// The version of `key`, whose `newest` write this client has read. That may be a delete.
    pub fn version(&self, key: &Key, newest: Option<&Row>) -> Version {
        // A recovery or a restore uses positions again, so this names the federation that made the block. A recovery may also
        // keep a notarized block in place of a certified one, so it covers all of the row.
        let federation = self.genesis().id_at(newest.map_or(Height(0), |row| row.position.height));
        let write = newest.map(|row| (row.position, row.writer, &row.value));
        let digest = Hash::of("key version", &(federation, key, write));
        Version(u128::from_be_bytes(std::array::from_fn(|nth| digest.0[nth])))
    }
}

impl Request<'_> {
    /// Makes all of `writes` if every key meets its condition where they commit, and otherwise none. `None` deletes.
    ///
    /// Without a request key, a call that repeats one that was saved finds its own write, and is [`Conditional::Unmet`].
    pub async fn put_if(
        self,
        conditions: &BTreeMap<Key, Condition>,
        writes: &[(Key, Option<Value>)],
    ) -> Result<Done<Conditional>, Error> {
        need(!writes.is_empty(), "there is nothing to write: name at least one key")?;
        let (client, keys) = (self.broker.client(), &Vec::from_iter(conditions.keys().cloned()));
        // The order of the writes is no part of the request.
        let writes = &Vec::from_iter(BTreeMap::from_iter(writes.iter().cloned()));
        let put = |tx: Tx| async move {
            for (proven, (key, condition)) in tx.snapshot().get(keys).await?.iter().zip(conditions) {
                let is_met = match condition {
                    Condition::At(version) => client.version(key, proven.row()) == *version,
                    Condition::Absent => proven.value().is_none(),
                };
                if !is_met {
                    // A refusal that depended on a busy key might never be stored, so it rests on a fresh read instead.
                    tx.require_fresh()?;
                    return Ok(vec![Conditional::Unmet(key.clone())]);
                }
            }
            keys.iter().for_each(|key| tx.depend_on_key(key));
            write_all(&tx, writes);
            tx.overwrite();
            Ok(vec![Conditional::Saved])
        };
        let evidence = Evidence {
            places: &|_| keys_of(writes),
            is_borne_out: &|ending, rows| Some(*ending != Conditional::Saved || has_all(rows, writes)),
        };
        self.once(&[("put if", conditions, writes)], keys, &evidence, put).await
    }
}
