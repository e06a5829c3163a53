//! The short form of a booking in a batch, from protocol version 4 on.
//!
//! A booking's offer names its facility four times and its id three times. The short form says each thing once, and [`lengthen`]
//! gives back the offer byte for byte. Only that function is a rule of the log: ids, weights and verdicts come from what it gives.
//! A leader tries [`shorten`] on each offer, and sends the long form unless the result is no longer, and expands to the very same bytes.
//!
//! The form fits an offer that reads some keys, writes one record, and makes one take with guards at the same resource.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Basis, Transaction};
use crate::claims::{Against, Hold, Kind, PAGE_MINUTES, Resource};
use crate::compact::{put, put_bytes, put_near, take, take_bytes, take_near};
use crate::{BrokerId, Key};

// An offer's first byte.
const LONG: u8 = 0;
const SHORT: u8 = 1;

// What a read is of. A name follows, but for the signer's own sealing key and the take's plan.
const OTHER_KEY: u8 = 0;
const OWN_SEALING_KEY: u8 = 1;
const SEALING_KEY: u8 = 2;
const PLAN: u8 = 3;

const SEAL_TO: &[u8] = b"/.keys/seal-to";
const NONCE_BYTES: usize = 16;
const TAG_BYTES: usize = 10;
/// A record has a digest of the request, a length, this byte, the tag, the name and the pages. The sealed load follows.
const RECORD_FORMAT: u8 = 2;
const DIGEST_BYTES: usize = 16;
/// A sealed load's length and envelope, which are the same for one pair of brokers.
const ENVELOPE_BYTES: usize = 2 + 34;
const MINUTE_MS: u64 = 60_000;

/// The offers of a batch. `T` is a vector while they are written, and a slice while they are read.
#[derive(Default)]
pub struct Streams<T> {
    /// What is worth compressing.
    pub text: T,
    /// Nonces, tags, digests and ciphertexts.
    pub random: T,
    /// Those of the last short offer, which the next's are near.
    pub read_height: u64,
    pub start: u64,
}

fn join(offer: &mut Vec<u8>, parts: &[&[u8]]) {
    parts.iter().for_each(|part| offer.extend_from_slice(part));
}

/// Adds what `write` does, after its length in `LEN` bytes.
fn sized<const LEN: usize>(
    offer: &mut Vec<u8>,
    write: impl FnOnce(&mut Vec<u8>) -> Option<()>,
) -> Option<()> {
    offer.extend_from_slice(&[0; LEN]);
    let start = offer.len();
    write(offer)?;
    let len = Some(offer.len() - start).filter(|len| (*len as u64) < 1 << (8 * LEN))?;
    offer[start - LEN..start].copy_from_slice(&len.to_le_bytes()[..LEN]);
    Some(())
}

/// Takes the encoding of a `T`.
fn encoded<'a, T: BorshDeserialize>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let start = *bytes;
    T::deserialize(bytes).ok().map(|_| &start[..start.len() - bytes.len()])
}

/// The broker whose sealing key lies at `key`.
fn sealing_broker(key: &[u8]) -> Option<&[u8]> {
    key.strip_prefix(b"@")?.strip_suffix(SEAL_TO)
}

/// Adds the short form of `transaction`, if it seems to have one. The bytes that bookings share come first, to be compressed as one.
fn shorten(transaction: &Transaction, to: &mut Streams<Vec<u8>>) -> Option<()> {
    let (claims, common) = (transaction.claims()?, transaction.parts().next()?);
    let ([take], write) = (&claims.takes[..], common.writes().next()?) else { return None };
    let (label, start) = (take.resource.name.label.as_bytes(), take.wishes.first()?.span().start().0);
    let own = write.key.strip_prefix(b"@")?.split(|byte| *byte == b'/').next()?;
    let (digest, mut record) = write.value?.split_at_checked(DIGEST_BYTES)?;
    record.split_off(..size_of::<u32>() + 1 + TAG_BYTES + 2 + label.len())?;
    let pages = record.split_off_first().and_then(|count| record.split_off(..4 * usize::from(*count)))?;
    let pages = pages.as_chunks().0.iter().map(|page| u32::from_le_bytes(*page));
    let (envelope, sealed) = record.split_at(ENVELOPE_BYTES.min(record.len()));

    let (text, mut plan) = (&mut to.text, Vec::with_capacity(96));
    Resource::spell_plan_key(&mut plan, take.resource.name.kind, label, take.resource.owner);
    let read = |key| match sealing_broker(key) {
        Some(broker) if broker == own => (OWN_SEALING_KEY, None),
        Some(broker) => (SEALING_KEY, Some(broker)),
        None if key == plan => (PLAN, None),
        None => (OTHER_KEY, Some(key)),
    };
    text.extend([SHORT, common.read_count().try_into().ok()?]);
    text.extend(common.reads().map(|key| read(key).0));
    (take.resource.name.kind, take.hold).serialize(text).ok()?;
    text.extend([take.wishes.len(), pages.len(), claims.guards.len()].map(|count| count as u8));
    let first_page = u64::from(start / PAGE_MINUTES);
    pages.for_each(|page| put_near(text, first_page, page.into()));
    for guard in &claims.guards {
        put_near(text, first_page, guard.page.day().into());
        guard.against.serialize(text).ok()?;
    }
    text.push(claims.deadline.is_some().into());
    claims.deadline.into_iter().for_each(|deadline| put_near(text, u64::from(start) * MINUTE_MS, deadline.0));
    put_near(
        text,
        std::mem::replace(&mut to.read_height, transaction.read_height().0),
        transaction.read_height().0,
    );
    put_near(text, std::mem::replace(&mut to.start, start.into()), start.into());
    put_bytes(text, own);
    put_bytes(text, label);
    put(text, take.resource.owner.0.into());
    common.reads().filter_map(|key| read(key).1).for_each(|name| put_bytes(text, name));
    for wish in &take.wishes {
        put(text, wish.span().minutes().into());
        put_near(text, start.into(), wish.span().start().0.into());
        put(text, wish.count() as u64);
        put_bytes(text, wish.lanes().chunks());
    }
    put(text, sealed.len() as u64);
    put_bytes(text, envelope);
    join(&mut to.random, &[&transaction.offer_bytes()[..NONCE_BYTES], &take.tag.0, digest, sealed]);
    Some(())
}

/// Adds the offer whose short form comes next, after its first byte.
fn lengthen(from: &mut Streams<&[u8]>, offer: &mut Vec<u8>) -> Option<()> {
    let Streams { text, random, read_height, start } = from;
    let reads = text.split_off_first().and_then(|count| text.split_off(..usize::from(*count)))?;
    let (kind, hold) = (Kind::deserialize(text).ok()?, encoded::<Option<Hold>>(text)?);
    let [wishes, pages, guards] = <[u8; 3]>::deserialize(text).ok()?;
    // These are given by the first wish's start, which comes later.
    let mut by_start = *text;
    (0..pages).try_for_each(|_| take::<u64>(text).map(drop))?;
    (0..guards).try_for_each(|_| take::<u64>(text).and_then(|_| encoded::<Against>(text)).map(drop))?;
    if bool::deserialize(text).ok()? {
        take::<u64>(text)?;
    }
    *read_height = take_near(text, *read_height)?;
    *start = take_near::<u32>(text, *start)?.into();
    let short = |name: &&[u8]| name.len() <= Key::BYTES_MAX;
    let (own, label, owner) =
        (take_bytes(text).filter(short)?, take_bytes(text).filter(short)?, take::<u32>(text)?);
    let (nonce, tag) = (random.split_off(..NONCE_BYTES)?, random.split_off(..TAG_BYTES)?);
    let name = |offer: &mut Vec<u8>| join(offer, &[&[kind as u8, label.len() as u8], label]);
    let page = |bytes: &mut &[u8]| take_near(bytes, *start / u64::from(PAGE_MINUTES)).map(u32::to_le_bytes);

    join(offer, &[nonce, &read_height.to_le_bytes(), &[reads.len() as u8, 0]]);
    for read in reads {
        offer.push(0);
        sized::<1>(offer, |key| {
            match *read {
                OTHER_KEY => key.extend_from_slice(take_bytes(text)?),
                OWN_SEALING_KEY => join(key, &[b"@", own, SEAL_TO]),
                SEALING_KEY => join(key, &[b"@", take_bytes(text)?, SEAL_TO]),
                PLAN => Resource::spell_plan_key(key, kind, label, BrokerId(owner)),
                _ => return None,
            }
            Some(())
        })?;
    }
    let mut wished = *text;
    (0..wishes).try_for_each(|_| {
        (0..3).try_for_each(|_| take::<u64>(text).map(drop)).and_then(|()| take_bytes(text)).map(drop)
    })?;
    let (digest, sealed, envelope) =
        (random.split_off(..DIGEST_BYTES)?, random.split_off(..take::<usize>(text)?)?, take_bytes(text)?);

    offer.extend_from_slice(&1_u16.to_le_bytes());
    let mut id = [0; 2 * TAG_BYTES];
    hex::encode_to_slice(tag, &mut id).ok()?;
    sized::<1>(offer, |key| {
        join(key, &[b"@", own, Key::MARKERS.as_bytes(), &id[..2], b"/", &id[2..]]);
        Some(())
    })?;
    offer.push(true.into());
    sized::<2>(offer, |value| {
        value.extend_from_slice(digest);
        sized::<4>(value, |record| {
            join(record, &[&[RECORD_FORMAT], tag]);
            name(record);
            record.push(pages);
            (0..pages).try_for_each(|_| page(&mut by_start).map(|page| record.extend_from_slice(&page)))?;
            join(record, &[envelope, sealed]);
            Some(())
        })
    })?;
    // No choices and no holders, and then claims, with one take.
    offer.extend_from_slice(&[Basis::Read as u8, 0, 0, 2, 1]);
    name(offer);
    join(offer, &[&owner.to_le_bytes(), tag, hold, &[wishes]]);
    for _ in 0..wishes {
        let (minutes, from): (u16, u32) = (take(&mut wished)?, take_near(&mut wished, *start)?);
        let (count, lanes): (u16, _) = (take(&mut wished)?, take_bytes(&mut wished)?);
        let len = u16::try_from(lanes.len()).ok()?;
        join(
            offer,
            &[&from.to_le_bytes(), &minutes.to_le_bytes(), &len.to_le_bytes(), lanes, &count.to_le_bytes()],
        );
    }
    // No amendments.
    offer.extend_from_slice(&[0, 0, guards]);
    for _ in 0..guards {
        name(offer);
        join(offer, &[&owner.to_le_bytes(), &page(&mut by_start)?, encoded::<Against>(&mut by_start)?]);
    }
    // No plans and no deeds.
    let has_deadline = bool::deserialize(&mut by_start).ok()?;
    offer.extend_from_slice(&[0, 0, has_deadline.into()]);
    if has_deadline {
        offer.extend_from_slice(&take_near::<u64>(&mut by_start, *start * MINUTE_MS)?.to_le_bytes());
    }
    Some(())
}

impl Streams<Vec<u8>> {
    /// Adds the offer of `transaction`, and says whether that is in the short form. `room` is for checking the form.
    pub fn push(&mut self, transaction: &Transaction, room: &mut Vec<u8>) -> bool {
        let (text, random, read_height, start) =
            (self.text.len(), self.random.len(), self.read_height, self.start);
        room.clear();
        let is_short = shorten(transaction, self).is_some() && {
            let added = &mut Streams {
                text: &self.text[text + 1..],
                random: &self.random[random..],
                read_height,
                start,
            };
            lengthen(added, room).is_some()
                && *room == transaction.offer_bytes()
                && added.text.is_empty()
                && added.random.is_empty()
                && self.text.len() - text + self.random.len() - random <= room.len()
        };
        if !is_short {
            self.text.truncate(text);
            self.random.truncate(random);
            (self.read_height, self.start) = (read_height, start);
            self.text.push(LONG);
            put_bytes(&mut self.text, transaction.offer_bytes());
        }
        is_short
    }
}

impl Streams<&[u8]> {
    /// Every offer in its long form, each after its length in `LEN` bytes. There is nothing unless all that takes just `len` bytes.
    pub fn expand<const LEN: usize>(mut self, len: usize) -> Option<Vec<u8>> {
        let mut offers = Vec::with_capacity(len);
        while offers.len() < len {
            sized::<LEN>(&mut offers, |offer| match *self.text.split_off_first()? {
                LONG => take_bytes(&mut self.text).map(|long| offer.extend_from_slice(long)),
                SHORT => lengthen(&mut self, offer),
                _ => None,
            })?;
        }
        (offers.len() == len && self.text.is_empty() && self.random.is_empty()).then_some(offers)
    }
}
