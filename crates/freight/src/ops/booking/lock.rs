//! The one conflict by which two requests for a load at a facility cannot miss each other.
//!
//! Seats abort a transaction if a key that it read has been written since. So a request writes keys that say what it books, and
//! reads those that cover what it has looked for. Of two that race, the later then conflicts if the earlier could have changed its
//! answer, and it looks again. The keys are rows in the broker's namespace, named by a keyed hash:
//!
//! | key | written by | read by |
//! | --- | --- | --- |
//! | the load's | every request | one that has looked at more than one start |
//! | its windows' | one that has a window | one that has looked at a single start |
//! | that of its start and details | every request | every request |
//!
//! The load's key alone would be as safe, but a program that books many times under one load's name would get one booking in each
//! block. A booking under its caller's own request key looks for nothing. It can always count as the later, so it takes no lock.

use client::Tx;
use proofs::claims::{Page, Resource};
use proofs::{Key, Value};
use serde::Serialize;

use crate::json::json;
use crate::model::keys;
use crate::model::time::Minute;
use crate::ops::load::Load;
use crate::{Freight, SealingKey};

/// The keys of one load at one facility or trailer. A new sealing key renames them, and conflicts with the transaction.
pub struct Lock<'a> {
    pub freight: &'a Freight,
    pub secret: &'a SealingKey,
    pub resource: &'a Resource,
    pub load: &'a Load,
}

fn put(tx: &Tx, key: Key, writer: &[u8]) {
    tx.put(key, Value::new(writer.to_vec()).expect("it is short"));
}

impl Lock<'_> {
    fn key(&self, name: &impl Serialize) -> Key {
        keys::lock(self.freight.broker_name(), self.secret.digest(&json(name)))
    }

    fn key_of(&self, part: impl Serialize) -> Key {
        self.key(&("lock", self.resource.name.deed_key().as_str(), part, self.load.identity()))
    }

    pub fn key_of_load(&self) -> Key {
        self.key_of("load")
    }

    /// For a request that may get any start from `first` to `last`, and has looked for its twin there. One that has also looked at
    /// all of the load's appointments names its `search`, by which it will know its own write.
    pub fn take(&self, tx: &Tx, [first, last]: [Minute; 2], search: Option<&[u8]>) {
        // Twins may differ in whether they name their door or their length. Release 0.2.0 takes this key too.
        let (facility, likeness) = (self.resource.name.label.as_str(), self.load.likeness().to_string());
        let of_start = self.key(&("twins", facility, first.since_epoch(), likeness));
        let (of_load, of_windows) = (self.key_of_load(), self.key_of("windows"));
        tx.depend_on_key(&of_start);
        tx.depend_on_key(if first < last || search.is_some() { &of_load } else { &of_windows });
        put(tx, of_start, &[]);
        put(tx, of_load, search.unwrap_or_default());
        if first < last {
            put(tx, of_windows, &[]);
        }
    }

    /// For a request that has looked at all of the load's pallets on the run of `page`.
    pub fn take_on_run(&self, tx: &Tx, page: Page) {
        let key = self.key_of(page.day());
        tx.depend_on_key(&key);
        put(tx, key, &[]);
    }
}
