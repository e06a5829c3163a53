//! Fingerprints of the keys, folders and ids that a block touched.
//!
//! A name's mark is the same in every block, so anyone can search at leisure for a name of their own with another's
//! mark. With 95 bits, even one who would be content to hit any of a billion keys needs 2^65 tries. The 96th bit says
//! that the block's last write to a key deleted it.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::claims::{Name, PAGE_MINUTES, Page, Resource, RowName, Section, is_entry};
use proofs::codec::{List, invalid};
use proofs::multihash::Digests;
use proofs::{Hash, Height, Key, Time, sort};

pub const BLOCK_FINGERPRINTS_MAX: usize = 122_000;
const PURPOSE: &str = "mark";
const PAGE_PURPOSE: &str = "page";
/// How far a mark usually lies from the second guess at its place.
const NEAR: usize = 20;
/// The marks of about a thousand bookings.
const LARGE: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(C, packed(4))]
pub struct Fingerprint(u64, u32);

/// Something that a block did in a page, in eight bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// In minutes after the page's start.
    Taken {
        lane: u16,
        end: u16,
        start: u16,
    },
    Rows {
        holder: u16,
        section: Section,
        count: u16,
    },
    /// A release or a bulk eviction.
    Freed,
    /// A hold that lapses at this time, most significant byte first.
    Held([u8; 7]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Footprint {
    pub page: Fingerprint,
    pub event: Event,
}

/// The name whose mark shows whether `name` has been written since `read_height`.
///
/// The rows of claims mark only their folders. Each is written once, by the block that its key names, so a row of a block
/// up to the read height is unchanged. Whoever names a later block's row is taken to have read its folder.
pub fn marked_name(name: &[u8], read_height: Height) -> &[u8] {
    if !is_entry(name) {
        return name;
    }
    let (folder, row) = Key::split_bytes(name);
    let row = str::from_utf8(row).ok().and_then(RowName::parse);
    if row.is_some_and(|row| row.position.height <= read_height) { name } else { folder }
}

fn spell_page<T>(resource: &Resource, page: Page, hash: impl FnOnce(&[&[u8]]) -> T) -> T {
    let Resource { name: Name { kind, label }, owner } = resource;
    let numbers = [*kind as u32, owner.0, page.day()].map(u32::to_le_bytes);
    hash(&[numbers.as_flattened(), label.as_bytes()])
}

impl Fingerprint {
    /// Of a key or a folder.
    pub fn of(name: &[u8]) -> Self {
        Self::of_id(&Hash::of_bytes(PURPOSE, &[name]).0)
    }

    /// Of one page of a resource.
    pub fn of_page(resource: &Resource, page: Page) -> Self {
        spell_page(resource, page, |pieces| Self::of_id(&Hash::of_bytes(PAGE_PURPOSE, pieces).0))
    }

    /// An id is a hash already.
    pub fn of_id(id: &[u8; 32]) -> Self {
        Self::from_bytes(*id.first_chunk().expect("a hash is longer than a mark")).with_deletion(false)
    }

    /// The same name's mark in a block that has deleted it, or has not. Names are looked up by the second kind.
    pub fn with_deletion(self, is_deleted: bool) -> Self {
        Self(self.0, self.1 & !1 | u32::from(is_deleted))
    }

    /// Its first 64 bits.
    pub fn start(self) -> u64 {
        self.0
    }

    /// Which of `count` equal ranges of marks this one is in.
    pub fn place_among(self, count: usize) -> usize {
        ((u128::from(self.0) * count as u128) >> 64) as usize
    }

    fn from_bytes([high @ .., a, b, c, d]: [u8; 12]) -> Self {
        Self(u64::from_be_bytes(high), u32::from_be_bytes([a, b, c, d]))
    }

    fn to_bytes(self) -> [u8; 12] {
        let [bytes @ .., _, _, _, _] = (u128::from(self.0) << 64 | u128::from(self.1) << 32).to_be_bytes();
        bytes
    }
}

/// Works out [`Fingerprint::of`] for many names, twice as fast as one at a time.
#[derive(Default)]
pub struct Fingerprinter(Digests);

impl Fingerprinter {
    pub fn push(&mut self, name: &[u8]) {
        self.0.push(PURPOSE, &[name]);
    }

    /// Asks for [`Fingerprint::of_page`].
    pub fn push_page(&mut self, resource: &Resource, page: Page) {
        spell_page(resource, page, |pieces| self.0.push(PAGE_PURPOSE, pieces));
    }

    /// In the order of the names.
    pub fn finish(self) -> impl Iterator<Item = Fingerprint> {
        self.0.finish().into_iter().map(|hash| Fingerprint::of_id(&hash.0))
    }
}

/// One block's marks and its claims' footprints, in order. They never change, so every state that has the block shares them.
#[derive(Clone, Debug)]
pub struct Fingerprints {
    sorted: Arc<[Fingerprint]>,
    footprints: Arc<Footprints>,
    may_pause: bool,
    digest: Hash,
}

impl Fingerprints {
    pub fn new(mut fingerprints: Vec<Fingerprint>) -> Self {
        if !fingerprints.is_sorted() {
            fingerprints = sort::by_hash(&fingerprints, |mark| mark.0, Fingerprint::cmp);
        }
        fingerprints.dedup();
        let bytes = Vec::from_iter(fingerprints.iter().map(|mark| mark.to_bytes()));
        Self {
            digest: Hash::of_bytes("marks", &[bytes.as_flattened()]),
            sorted: fingerprints.into(),
            footprints: Arc::default(),
            may_pause: false,
        }
    }

    /// With no footprints, marks keep the encoding and the digest of protocol version 1.
    pub fn with(self, footprints: Vec<Footprint>) -> Self {
        if footprints.is_empty() {
            return self;
        }
        let footprints =
            Footprints::new(footprints.into_boxed_slice().into()).expect("a block's weight bounds these");
        let mut packed = Vec::with_capacity((1 + footprints.len()) * (1 + size_of::<Footprint>()));
        pack(&footprints, &mut packed).expect("a vector takes any bytes");
        let digest = Hash::of_bytes("footprints", &[&self.digest.0, &packed]);
        let may_pause =
            footprints.iter().any(|it| matches!(it.event, Event::Held(_)) && self.contains(it.page));
        Self { digest, footprints: Arc::new(footprints), may_pause, ..self }
    }

    /// Whether the block may have paused a resource. That leaves a mark, and a hold in the page of the same mark.
    pub fn may_pause(&self) -> bool {
        self.may_pause
    }

    pub fn footprints(&self) -> &[Footprint] {
        &self.footprints
    }

    pub fn all(&self) -> &[Fingerprint] {
        &self.sorted
    }

    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Whether adding the block to a state is worth several cores.
    pub fn is_large(&self) -> bool {
        self.sorted.len() >= LARGE
    }

    pub fn bytes(&self) -> usize {
        size_of_val(self.all()) + size_of_val(self.footprints())
    }

    /// Whether the block touched the name that has `mark`, in any way.
    pub fn contains(&self, mark: Fingerprint) -> bool {
        // Marks are spread evenly, so two guesses tell where one should be to within a few cache lines.
        let len = self.sorted.len();
        let place = |mark: Fingerprint| mark.place_among(len);
        let Some(found) = self.sorted.get(place(mark)) else { return false };
        let guess = (2 * place(mark)).saturating_sub(place(*found)).min(len);
        let near = &self.sorted[guess.saturating_sub(NEAR)..len.min(guess + NEAR)];
        let is_within = near.first().is_some_and(|first| *first <= mark) && near.last() >= Some(&mark);
        let searched = if is_within { near } else { &self.sorted[..] };
        searched.binary_search_by_key(&mark, |each| each.with_deletion(false)).is_ok()
    }

    pub fn has_deleted(&self, mark: Fingerprint) -> bool {
        self.sorted.binary_search(&mark.with_deletion(true)).is_ok()
    }
}

type Encoded = List<[u8; 12], BLOCK_FINGERPRINTS_MAX>;
type Footprints = List<Footprint, BLOCK_FINGERPRINTS_MAX>;

/// Footprints, of which only the first in each page names that page.
type Packed = List<(Option<Fingerprint>, Event), BLOCK_FINGERPRINTS_MAX>;

fn pack(footprints: &Footprints, writer: &mut impl Write) -> io::Result<()> {
    let mut last = None;
    Packed::serialize_items(
        footprints.iter().map(|it| ((last.replace(it.page) != Some(it.page)).then_some(it.page), it.event)),
        writer,
    )
}

fn unpack(packed: Packed) -> Option<Vec<Footprint>> {
    let (mut footprints, mut last) = (Vec::with_capacity(packed.len()), None);
    for (page, event) in packed {
        last = page.or(last).filter(|_| page != last);
        footprints.push(Footprint { page: last?, event });
    }
    Some(footprints)
}

/// Stands where the marks' count would, and says that footprints come before that.
const HAS_FOOTPRINTS: [u8; 3] = [u8::MAX; 3];

impl BorshSerialize for Fingerprint {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.to_bytes())
    }
}

impl BorshDeserialize for Fingerprint {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(Self::from_bytes)
    }
}

impl BorshSerialize for Fingerprints {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.footprints.is_empty() {
            HAS_FOOTPRINTS.serialize(writer)?;
            pack(&self.footprints, writer)?;
        }
        Encoded::serialize_items(self.sorted.iter().map(|mark| mark.to_bytes()), writer)
    }
}

impl BorshDeserialize for Fingerprints {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (footprints, fingerprints) = match <[u8; 3]>::deserialize_reader(reader)? {
            HAS_FOOTPRINTS => {
                let footprints = unpack(Packed::deserialize_reader(reader)?)
                    .filter(|footprints| !footprints.is_empty() && Footprint::are_well_formed(footprints));
                (
                    footprints.ok_or_else(|| invalid("not a block's footprints"))?,
                    Encoded::deserialize_reader(reader)?,
                )
            }
            count => (Vec::new(), Encoded::deserialize_reader(&mut count.chain(reader))?),
        };
        Ok(Self::new(fingerprints.into_iter().map(Fingerprint::from_bytes).collect()).with(footprints))
    }
}

impl Event {
    pub fn held_until(lapse: Time) -> Self {
        let [_, bytes @ ..] = lapse.0.min(u64::MAX >> 8).to_be_bytes();
        Self::Held(bytes)
    }
}

impl Footprint {
    /// Whether these could be one block's: in order, with no two takes overlapping, and with no rows counted twice.
    /// That bounds the cost of each look-up, even in a state that a false delta has made.
    pub fn are_well_formed(all: &[Self]) -> bool {
        let is_sound = |each: &Self| match each.event {
            Event::Taken { start, end, .. } => start < end && u32::from(end) <= PAGE_MINUTES,
            _ => true,
        };
        let precedes = |one: &Self, next: &Self| match next.event {
            Event::Taken { lane, start, .. } => {
                *one <= Self { event: Event::Taken { lane, end: start, start }, ..*next }
            }
            Event::Rows { holder, section, .. } => {
                *one < Self { event: Event::Rows { holder, section, count: 0 }, ..*next }
            }
            _ => one < next,
        };
        all.iter().all(is_sound) && all.is_sorted_by(precedes)
    }
}

#[cfg(test)]
mod tests {
    use proofs::claims::Party;
    use proofs::codec::{decode, encode};

    use super::*;

    #[test]
    fn a_delta_that_counts_the_same_rows_twice_does_not_decode() {
        let decodes = |counts: [(u16, Party, u16); 2]| {
            let footprints = counts.map(|(holder, party, count)| Footprint {
                page: Fingerprint::of(b"page"),
                event: Event::Rows { holder, section: Section::Signed(party), count },
            });
            decode::<Fingerprints>(&encode(&Fingerprints::new(Vec::new()).with(footprints.into()))).is_ok()
        };
        assert!(decodes([(1, Party::Holder, u16::MAX), (2, Party::Holder, 1)]));
        assert!(decodes([(1, Party::Holder, u16::MAX), (1, Party::Owner, 1)]));
        assert!(!decodes([(1, Party::Holder, 1), (1, Party::Holder, 2)]));
        assert!(!decodes([(1, Party::Holder, 0), (1, Party::Holder, 1)]));
    }
}
