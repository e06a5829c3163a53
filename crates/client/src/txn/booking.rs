//! What brokers ask for: to book, move and release slots, and to write rows.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{OptionFuture, try_join};
use proofs::read::{ProvenRow, Watched};
use proofs::row::Row;
use proofs::transaction::{CHOICES_MAX, Read};
use proofs::{Height, Key, Position, Value};
use tokio::time::timeout;

use crate::read::watch::Displaced;
use crate::txn::move_note::{MAY_BE_IMPORTED, Replaced};
use crate::{Broker, Done, Error, Evidence, FirstUse, Place, Request, Tx, leaves};

#[derive(Clone, Debug, BorshSerialize)]
pub struct Booking {
    /// 1 to 32 choices, best first. A choice is free if all of its keys are absent, or are being moved from.
    pub any_of: Vec<Vec<Key>>,
    /// What each key of the choice that is booked will hold.
    pub value: Value,
    /// Written with the booking, or not at all. `None` deletes. A choice is never booked if this would leave one of its
    /// keys with another value.
    pub also: Vec<(Key, Option<Value>)>,
    /// Released with the booking, or not at all. Unless the broker still has all of it, nothing is booked.
    pub replaces: Option<Won>,
}

/// The keys that an earlier booking took, and the value that it gave them.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Won {
    pub keys: Vec<Key>,
    pub value: Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Booked {
    /// A place in [`Booking::any_of`].
    Choice(usize),
    /// No choice was free, and nothing has changed.
    Taken,
    /// The broker no longer has all of [`Booking::replaces`], or a move has lengthened that, and nothing has changed.
    Gone,
}

/// What a booking came to. A request key's row stores this, so the order is fixed.
#[derive(BorshSerialize, BorshDeserialize)]
enum Found {
    Free(usize),
    Taken,
    /// The broker had this very booking already.
    Own(usize, Position),
    Gone,
}

impl Booking {
    pub fn new(any_of: Vec<Vec<Key>>, value: Value) -> Self {
        Self { any_of, value, also: Vec::new(), replaces: None }
    }

    /// Offers the best `most` of the choices that are free, and says what each would mean. Given a `holder`, it
    /// takes account of what that broker has already. One that `is_unproved` looks at as many, and offers only the best.
    async fn offer(
        &self,
        tx: &Tx,
        (most, is_unproved): (usize, bool),
        holder: Option<&Broker>,
        replaced: Option<&Replaced<'_>>,
    ) -> Result<Vec<Found>, Error> {
        let held = match &self.replaces {
            Some(won) => held(tx, &won.keys, &won.value, holder).await?,
            None => Vec::new(),
        };
        // A part is not enough, since that is what an earlier move onto an overlapping slot leaves.
        let is_gone = match self.replaces.as_ref().zip(replaced) {
            Some((won, _)) if won.keys.len() > held.len() => Ok(true),
            Some((_, replaced)) => Box::pin(replaced.is_outgrown(tx)).await,
            None => Ok(false),
        };
        let is_move = holder.is_some() && self.replaces.as_ref().is_some_and(|won| won.value == self.value);
        const CLASH: &str =
            "`also` writes a key of the choice that would be booked: leave that key out of one of them";
        need(!self.clashes_with_also(&self.any_of[0]), CLASH)?;
        let mut offered = Vec::new();
        tx.may_drop_fallbacks();
        for (choice, keys) in self.any_of.iter().enumerate().filter(|(_, keys)| !self.clashes_with_also(keys))
        {
            match (tx.choice(keys, &self.value, if is_move { &held } else { &[] }), holder) {
                (Ok(()), _) => offered.push(choice),
                (Err(row), Some(holder)) if row.value.as_ref() == Some(&self.value) => {
                    if held.iter().all(|key| keys.contains(key))
                        && self.is_own(tx, keys, holder).await?
                        && !OptionFuture::from(
                            replaced.map(|it| Box::pin(it.has_gone_beyond(tx, keys, &row))),
                        )
                        .await
                        .unwrap_or(Ok(false))?
                        && let Some(is_made) = Box::pin(self.has_also(tx, holder, row.position)).await?
                    {
                        // A fallback would be a second slot, and "booked" would say that `also` is written.
                        // It may have been released since the read.
                        tx.withdraw_choices();
                        tx.certify();
                        return Ok(vec![if is_made {
                            Found::Own(choice, row.position)
                        } else {
                            Found::Taken
                        }]);
                    }
                }
                (Err(_), _) => {}
            }
            if offered.len() == most && is_gone == Ok(false) {
                break;
            }
        }
        // A repeat has had its answer by now, even if this is not known.
        if is_gone? {
            // It may have been booked since the read.
            tx.withdraw_choices();
            tx.certify();
            return Ok(vec![Found::Gone]);
        }
        if offered.is_empty() {
            need(!self.any_of.iter().any(|keys| self.clashes_with_also(keys)), CLASH)?;
            return Ok(vec![Found::Taken]);
        }
        if is_unproved {
            tx.withdraw_fallbacks();
            offered.truncate(1);
        }
        // A choice's own writes override the common ones, so a release must not be among them if `also` has that key.
        for key in held.into_iter().filter(|key| self.also.iter().all(|(other, _)| other != key)) {
            let leaves = |choice: &usize| !self.any_of[*choice].contains(&key);
            if offered.iter().all(leaves) {
                tx.delete(key);
            } else {
                let places = offered.iter().enumerate().filter(|(_, choice)| leaves(choice));
                places.for_each(|(place, _)| tx.write_with(place, key.clone(), None));
            }
        }
        if let Some(replaced) = replaced.filter(|_| is_move) {
            replaced.note(tx, &self.also)?;
        }
        write_all(tx, &self.also);
        Ok(offered.into_iter().map(Found::Free).collect())
    }

    /// The keys that show what this booking came to.
    fn places(&self, found: &Found) -> Vec<Key> {
        let Found::Free(choice) = found else { return Vec::new() };
        self.any_of.get(*choice).into_iter().flatten().cloned().chain(keys_of(&self.also)).collect()
    }

    fn is_borne_out(&self, found: &Found, rows: &[Row]) -> Option<bool> {
        let choice = match found {
            Found::Free(choice) => self.any_of.get(*choice),
            Found::Own(..) => return None,
            Found::Taken | Found::Gone => return Some(true),
        };
        let is_booked = |keys: &Vec<Key>| keys.iter().all(|key| leaves(rows, key, Some(&self.value)));
        let is_written = |(key, _): &(Key, _)| rows.iter().any(|row| row.key == *key);
        Some(choice.is_some_and(is_booked) && self.also.iter().all(is_written))
    }

    fn clashes_with_also(&self, keys: &[Key]) -> bool {
        self.also.iter().any(|(key, value)| keys.contains(key) && value.as_ref() != Some(&self.value))
    }

    /// Whether `holder` has all of `keys`, with this booking's value.
    async fn is_own(&self, tx: &Tx, keys: &[Key], holder: &Broker) -> Result<bool, Error> {
        Ok(held(tx, keys, &self.value, Some(holder)).await? == keys)
    }

    /// Whether the keys of `also` are as this booking would leave them. If not, there is an answer only if the transaction that
    /// `booked` the slot made those very writes. Otherwise that was another booking with the same value.
    async fn has_also(&self, tx: &Tx, holder: &Broker, booked: Position) -> Result<Option<bool>, Error> {
        let (others, values): (Vec<_>, Vec<_>) = self.also.iter().cloned().unzip();
        if tx.get_all(&others).await? == values {
            return Ok(Some(true));
        }
        // An import keeps no transactions.
        if booked.height == Height(0) {
            return Err(Error::Declined(MAY_BE_IMPORTED.into()));
        }
        let may_be_its = |key| tx.row(key).is_some_and(|row| row.position >= booked);
        if !others.iter().all(may_be_its) {
            return Ok(None);
        }
        let block = holder.client().any_body(booked.height).await?;
        let writes = Vec::from_iter(block.rows(booked.height).filter(|row| row.position == booked));
        Ok(has_all(&writes, &self.also).then_some(false))
    }
}

/// Those of `keys` that hold `value`, as written by `holder` if one is given. Rivals may book with the same words.
async fn held(tx: &Tx, keys: &[Key], value: &Value, holder: Option<&Broker>) -> Result<Vec<Key>, Error> {
    let broker = OptionFuture::from(holder.map(Broker::id)).await.transpose()?;
    let is_held = |row: &Row| {
        row.value.as_ref() == Some(value) && broker.is_none_or(|broker| broker == row.writer.broker)
    };
    Ok(keys.iter().filter_map(|key| tx.row(key)).filter(is_held).map(|row| row.key).collect())
}

pub(crate) fn write_all(tx: &Tx, writes: &[(Key, Option<Value>)]) {
    writes.iter().for_each(|(key, value)| tx.write(key.clone(), value.clone()));
}

pub(crate) fn keys_of(writes: &[(Key, Option<Value>)]) -> Vec<Key> {
    writes.iter().map(|(key, _)| key.clone()).collect()
}

/// Whether `rows` are what [`write_all`] makes of `writes`.
pub(crate) fn has_all(rows: &[Row], writes: &[(Key, Option<Value>)]) -> bool {
    let last = BTreeMap::from_iter(writes.iter().map(|(key, value)| (key, value.as_ref())));
    last.into_iter().all(|(key, value)| leaves(rows, key, value))
}

pub(crate) fn need(holds: bool, otherwise: &'static str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::BadRequest(otherwise)) }
}

impl Broker {
    /// Whether this broker still has all of `won`, and its keys as they are, by a read that is proved fresh. A stalled log cannot
    /// prove that, and must not hold back a repeat's stored answer, so there is nothing after 5 s.
    #[boxed]
    pub async fn still_holds(&self, won: &Won) -> Option<(bool, Vec<ProvenRow>)> {
        let read = try_join(self.id(), self.client().get(&won.keys, Height(0)));
        let (own, read) = timeout(Duration::from_secs(5), Box::pin(read)).await.ok()?.ok()?;
        let is_held = |row: &Row| row.value.as_ref() == Some(&won.value) && row.writer.broker == own;
        Some((read.rows.iter().all(|proven| proven.row().is_some_and(is_held)), read.rows))
    }

    /// Waits for the end of the booking that this broker made at `key` at `booked_at`. Returns nothing
    /// if the broker released it itself.
    pub async fn displaced(&self, key: Key, booked_at: impl Into<Place>) -> Result<Option<Displaced>, Error> {
        let own = self.id().await?;
        let mut watch = self.client.watch(Watched::Key(key), booked_at);
        loop {
            let ends_it = |write: &Displaced| write.row.writer.broker != own || write.row.value.is_none();
            if let Some(write) = watch.next_writes(|_| false).await?.into_iter().find(ends_it) {
                return Ok((write.row.writer.broker != own).then_some(write));
            }
        }
    }
}

impl Request<'_> {
    /// Takes the best choice that is free. All the free ones go in one offer, so a race ends in one block.
    ///
    /// If the broker has one of the choices already, with this value, the result is that booking, as a repeat.
    /// Only a request key also covers an earlier call that is still on its way.
    pub async fn book(mut self, booking: &Booking) -> Result<Done<Booked>, Error> {
        let Booking { any_of, replaces, .. } = booking;
        need((1..=CHOICES_MAX).contains(&any_of.len()), "a booking has 1 to 32 choices: add or drop some")?;
        need(any_of.iter().all(|keys| !keys.is_empty()), "a choice names no key: name at least one")?;
        need(
            replaces.iter().all(|won| !won.keys.is_empty()),
            "the booking to be replaced names no key: name all of its keys",
        )?;
        // Fallbacks need a fresh read. While proofs are late, the best choice goes first alone, and its receipt is the proof.
        let needs_proof = any_of.len() > 1 && self.may_miss_writes() && !self.must_be_fresh;
        if needs_proof {
            self.is_fresh = self.broker.client.core.prove_promptly().await;
        }
        let is_unproved = &AtomicBool::new(needs_proof && !self.is_fresh);
        let mut keys: Vec<_> =
            any_of.iter().chain(replaces.iter().map(|won| &won.keys)).flatten().cloned().collect();
        let most = if self.makes_offers { CHOICES_MAX } else { 1 };
        let holder = (!self.is_literal).then_some(self.broker);
        let mut replaced = None;
        if let Some((holder, won)) = holder.zip(replaces.as_ref()) {
            let found = Box::pin(Replaced::of(holder, &won.keys, &won.value))
                .await
                .map_err(|error| error.under_key(self.key))?;
            keys.push(replaced.insert(found).place.clone());
        }
        let replaced = replaced.as_ref();
        let offer = |tx| async move {
            any_of.iter().flatten().try_for_each(crate::check_bookable)?;
            booking.offer(&tx, (most, is_unproved.swap(false, Relaxed)), holder, replaced).await
        };
        let evidence = Evidence {
            places: &|found| booking.places(found),
            is_borne_out: &|found, rows| booking.is_borne_out(found, rows),
        };
        // The order of `also` is no part of the request, but an earlier version digested its caller's.
        let (request_key, mut sorted) = (self.key, booking.clone());
        sorted.also.sort_by(|(one, _), (other, _)| one.cmp(other));
        let Done { value, receipt, position, is_repeat } =
            self.once(&[("book", &sorted), ("book", booking)], &keys, &evidence, offer).await?;
        let (value, position, is_repeat) = match value {
            // Only a marker that was planted can say so.
            Found::Free(choice) | Found::Own(choice, _) if choice >= any_of.len() => {
                return Err(Error::key_reused(request_key, FirstUse::NotSaved));
            }
            Found::Free(choice) => (Booked::Choice(choice), position, is_repeat),
            Found::Taken => (Booked::Taken, position, is_repeat),
            Found::Gone => (Booked::Gone, position, is_repeat),
            Found::Own(choice, earlier) => (Booked::Choice(choice), Some(earlier), true),
        };
        Ok(Done { value, receipt, position, is_repeat })
    }

    /// Moves a booking to the best of `any_of` that is free. If none is, it stays where it was. One that is gone
    /// books nothing.
    pub async fn move_to(self, from: Won, any_of: Vec<Vec<Key>>) -> Result<Done<Booked>, Error> {
        let booking = Booking::new(any_of, from.value.clone());
        self.book(&Booking { replaces: Some(from), ..booking }).await
    }

    /// Deletes those of a booking's keys that still hold its value, as this broker wrote it. The result is whether
    /// any did.
    pub async fn release(self, won: &Won) -> Result<Done<bool>, Error> {
        let holder = (!self.is_literal).then_some(self.broker);
        let release = |tx: Tx| async move {
            let held = held(&tx, &won.keys, &won.value, holder).await?;
            held.iter().for_each(|key| tx.delete(key.clone()));
            // The booking may be newer than the read, and its broker would then hold it without knowing.
            if holder.is_some() {
                tx.certify();
            }
            Ok(vec![!held.is_empty()])
        };
        let is_borne_out = |was_held: &bool, rows: &[Row]| {
            let is_left = |value| won.keys.iter().any(|key| leaves(rows, key, value));
            Some(!was_held || is_left(None) && !is_left(Some(&won.value)))
        };
        let evidence = Evidence { places: &|_| won.keys.clone(), is_borne_out: &is_borne_out };
        self.once(&[("release", won)], &won.keys, &evidence, release).await
    }

    /// Writes without reading. `None` deletes. Any number of brokers can put to one open key in the same block.
    pub async fn put(self, writes: &[(Key, Option<Value>)]) -> Result<Done<()>, Error> {
        need(!writes.is_empty(), "there is nothing to write: name at least one key")?;
        let put = |tx: Tx| async move {
            write_all(&tx, writes);
            tx.overwrite();
            Ok(vec![()])
        };
        let evidence =
            Evidence { places: &|()| keys_of(writes), is_borne_out: &|(), rows| Some(has_all(rows, writes)) };
        self.once(&[("put", writes)], &[], &evidence, put).await
    }

    /// Sends a transaction whose reads the caller has made, at `read_at`. It is not tried again if it aborts.
    /// Under a request key that abort is stored, so a try at a newer height needs a new key.
    pub async fn submit(
        mut self,
        read_at: impl Into<Place>,
        reads: &[Read],
        writes: &[(Key, Option<Value>)],
    ) -> Result<Done<()>, Error> {
        let read_at = read_at.into();
        let reached = &match self.reach(read_at).await {
            // That is a refusal, which only the log can give to a request that has a key.
            refusal @ Err(Error::TooNew { .. } | Error::LostPlace { .. }) if self.key.is_some() => refusal,
            reached => Ok(reached.map_err(|trouble| trouble.under_key(self.key))?),
        };
        self.retries = false;
        let submit = |tx: Tx| async move {
            reached.clone()?;
            tx.name_height(read_at.height());
            tx.certify();
            reads.iter().for_each(|read| tx.check(read.clone()));
            write_all(&tx, writes);
            if writes.is_empty() {
                tx.mark_as_check();
            }
            Ok(vec![()])
        };
        let evidence =
            Evidence { places: &|()| keys_of(writes), is_borne_out: &|(), rows| Some(has_all(rows, writes)) };
        self.once(&[("submit", reads, writes)], &[], &evidence, submit).await
    }

    /// Brings the client up to the place that the caller has read at.
    async fn reach(&self, read_at: Place) -> Result<(), Error> {
        let client = &self.broker.client;
        let read_height = client.core.height_of(read_at).await?;
        // The tip tells whether the window has closed already, which saves searching it.
        client.core.recent(client.core.deadline()).await?;
        // One that names a height to come would get no outcome until the log reached it.
        client.reach(read_height).await
    }
}
