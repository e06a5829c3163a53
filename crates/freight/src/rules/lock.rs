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

use proofs::claims::{Page, Resource};
use proofs::{Key, Rule, Value};
use serde::Serialize;

use crate::json::json;
use crate::model::keys;
use crate::model::load::Load;
use crate::model::time::{Minute, Span};
use crate::rules::attempt::{Attempt, Stop, Taker};

/// The keys of one load at one facility or trailer. A new sealing key renames them, and conflicts with the transaction.
pub struct Lock<'a> {
    pub attempt: &'a Attempt<'a>,
    pub resource: &'a Resource,
    pub load: &'a Load,
}

impl Lock<'_> {
    fn key(&self, name: &impl Serialize) -> Result<Key, Stop> {
        Ok(keys::lock(self.attempt.name, self.attempt.secret()?.digest(&json(name))))
    }

    /// A key for each reading of the load.
    fn keys_of(&self, part: impl Serialize) -> Result<Vec<Key>, Stop> {
        let deed = self.resource.name.deed_key();
        self.load
            .readings()
            .iter()
            .map(|reading| self.key(&("lock", deed.as_str(), &part, reading)))
            .collect()
    }

    fn read(&self, keys: &[Key]) {
        keys.iter().for_each(|key| self.attempt.depend_on_key(key.clone()));
    }

    fn put(&self, keys: &[Key], writer: &[u8]) {
        keys.iter()
            .for_each(|key| self.attempt.put(key.clone(), Value::new(writer.to_vec()).expect("it is short")));
    }

    fn take_keys(&self, keys: &[Key]) {
        self.read(keys);
        self.put(keys, &[]);
    }

    pub fn taker(&self) -> Result<Taker, Stop> {
        let rows = self.attempt.rows(&[self.keys_of("load")?, self.keys_of("wide")?].concat())?;
        let writers = Vec::from_iter(rows[..rows.len() / 2].iter().map(|row| (*row)?.value.as_ref()));
        Ok(Taker {
            search: writers[0].filter(|_| writers.iter().all(|it| *it == writers[0])).cloned(),
            last: rows.iter().flatten().map(|row| row.position.height).max().unwrap_or_default(),
        })
    }

    /// For a request that may get any start in `window` up to `last`, and has looked for its twin there. One that has also looked at
    /// all of the load's appointments names its `search`.
    pub fn take(&self, (window, last): (Span, Minute), search: Option<&[u8]>) -> Result<(), Stop> {
        let ([first_page, last_page], first) = (window.pages(), window.start);
        first_page
            .through(last_page)
            .filter(|_| search.is_some())
            .try_for_each(|page| self.take_as_0_2_0(page))?;
        // Twins may differ in whether they name their door or their length. Release 0.2.0 takes this key too.
        let (facility, likeness) = (self.resource.name.label.as_str(), self.load.likeness().to_string());
        self.take_keys(&[self.key(&("twins", facility, first.since_epoch(), likeness))?]);
        let (of_load, wide) = (&self.keys_of("load")?, &self.keys_of("wide")?);
        if first < last || search.is_some() {
            self.read(of_load);
        }
        if let Some(search) = search
            && self.taker()?.is(search)
        {
            self.put(wide, &[]);
            return Ok(());
        }
        self.read(wide);
        self.put(of_load, search.unwrap_or_default());
        if first < last {
            self.put(wide, &[]);
        }
        Ok(())
    }

    /// For a request that has looked at all of the load's pallets on the run of `page`.
    pub fn take_on_run(&self, page: Page) -> Result<(), Stop> {
        self.take_keys(&self.keys_of(page.day())?);
        self.take_as_0_2_0(page)
    }

    /// A gateway of release 0.2.0 may serve until protocol version 4. Its rows and forms know only a key for each page.
    fn take_as_0_2_0(&self, page: Page) -> Result<(), Stop> {
        if !self.attempt.protocol.has(Rule::RespelledNumbers) {
            let deed = self.resource.name.deed_key();
            self.take_keys(&[self.key(&(
                "lock",
                deed.as_str(),
                page.day(),
                self.load.letters_and_digits(),
            ))?]);
        }
        Ok(())
    }
}
