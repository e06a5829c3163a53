//! The one conflict by which two requests for a load at a facility cannot miss each other.
//!
//! Seats abort a transaction if a key that it read has been written since. So a request writes keys that say what it books, and
//! reads those that cover what it has looked for. Of two that race, the later then conflicts if the earlier could have changed its
//! answer, and it looks again. The keys are rows in the broker's namespace, named by a keyed hash:
//!
//! | request | reads | writes |
//! | --- | --- | --- |
//! | one start, with no search of its load's other doors | wide | load |
//! | a window, a form, or a batch's first row for the load | load, wide | load, and wide if it has a window |
//! | a batch's further rows, while the load's key still has that batch's name | load | wide |
//!
//! A load has those two keys for each of its [readings](Load::readings), so two requests share some just if their loads are the same.
//! Each also reads and writes a key for its start and details. The load's key alone would be as safe, but a weekly series, or a
//! program that books many times under one load's name, would then get one booking in each block.
//!
//! A booking under its caller's own request key looks for nothing. It can always count as the later, so it takes no lock.

use client::Tx;
use proofs::claims::{Page, Resource};
use proofs::{Height, Key, Rule, Value};
use serde::Serialize;

use crate::json::json;
use crate::model::keys;
use crate::model::time::{Minute, Span};
use crate::ops::load::Load;
use crate::{Error, Freight, SealingKey};

/// The keys of one load at one facility or trailer. A new sealing key renames them, and conflicts with the transaction.
pub struct Lock<'a> {
    pub freight: &'a Freight,
    pub secret: &'a SealingKey,
    pub resource: &'a Resource,
    pub load: &'a Load,
}

#[derive(PartialEq)]
pub enum Taker {
    /// The request itself, whose search was then up to date. No other has taken it since.
    Own,
    /// No other request has taken it after this height.
    Other(Height),
}

fn read(tx: &Tx, keys: &[Key]) {
    keys.iter().for_each(|key| tx.depend_on_key(key));
}

fn put(tx: &Tx, keys: &[Key], writer: &[u8]) {
    keys.iter().for_each(|key| tx.put(key.clone(), Value::new(writer.to_vec()).expect("it is short")));
}

impl Lock<'_> {
    fn key(&self, name: &impl Serialize) -> Key {
        keys::lock(self.freight.broker_name(), self.secret.digest(&json(name)))
    }

    /// A key for each reading of the load.
    fn keys_of(&self, part: impl Serialize) -> Vec<Key> {
        let deed = self.resource.name.deed_key();
        self.load
            .readings()
            .iter()
            .map(|reading| self.key(&("lock", deed.as_str(), &part, reading)))
            .collect()
    }

    /// Who has taken it, as far as that bears on the request that names its `search` so.
    pub async fn taker(&self, tx: &Tx, search: &[u8]) -> Result<Taker, Error> {
        let rows = tx.snapshot().rows(&["load", "wide"].map(|part| self.keys_of(part)).concat()).await?;
        let mut writers = rows[..rows.len() / 2].iter().map(|row| row.as_ref()?.value.as_ref());
        let is_own = writers.all(|writer| writer.is_some_and(|it| it.as_bytes() == search));
        let last = rows.iter().flatten().map(|row| row.position.height).max();
        Ok(if is_own { Taker::Own } else { Taker::Other(last.unwrap_or_default()) })
    }

    /// For a request that may get any start in `window` up to `last`, and has looked for its twin there. One that has also looked at
    /// all of the load's appointments names its `search`.
    pub async fn take(
        &self,
        tx: &Tx,
        (window, last): (Span, Minute),
        search: Option<&[u8]>,
    ) -> Result<(), Error> {
        let ([first_page, last_page], first) = (window.pages(), window.start);
        first_page
            .through(last_page)
            .filter(|_| search.is_some())
            .for_each(|page| self.take_as_0_2_0(tx, page));
        // Twins may differ in whether they name their door or their length. Release 0.2.0 takes this key too.
        let (facility, likeness) = (self.resource.name.label.as_str(), self.load.likeness().to_string());
        let of_start = &[self.key(&("twins", facility, first.since_epoch(), likeness))];
        let [of_load, wide] = &["load", "wide"].map(|part| self.keys_of(part));
        read(tx, of_start);
        put(tx, of_start, &[]);
        if first < last || search.is_some() {
            read(tx, of_load);
        }
        if let Some(search) = search
            && self.taker(tx, search).await? == Taker::Own
        {
            put(tx, wide, &[]);
            return Ok(());
        }
        read(tx, wide);
        put(tx, of_load, search.unwrap_or_default());
        if first < last {
            put(tx, wide, &[]);
        }
        Ok(())
    }

    /// For a request that has looked at all of the load's pallets on the run of `page`.
    pub fn take_on_run(&self, tx: &Tx, page: Page) {
        let keys = &self.keys_of(page.day());
        read(tx, keys);
        put(tx, keys, &[]);
        self.take_as_0_2_0(tx, page);
    }

    /// A gateway of release 0.2.0 may serve until protocol version 4. Its rows and forms know only a key for each page.
    fn take_as_0_2_0(&self, tx: &Tx, page: Page) {
        if !self.freight.client().tip().protocol.has(Rule::RespelledNumbers) {
            let deed = self.resource.name.deed_key();
            let key = &[self.key(&("lock", deed.as_str(), page.day(), self.load.letters_and_digits()))];
            read(tx, key);
            put(tx, key, &[]);
        }
    }
}
