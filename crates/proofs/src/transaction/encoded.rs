//! A transaction as it travels, and as seats use it: one run of bytes that is read where it lies.
//!
//! Two hundred seats take in every transaction. To give each of its keys and values memory of its own, and then to
//! encode them again for the id and for the block, cost a seat more than judging it did.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::path::{LEVELS_MAX, Path};
use super::{
    Basis, CHOICES_MAX, Holders, NAMES_MAX, Offer, TRANSACTION_BYTES_MAX, TransactionId, WRITES_MAX,
};
use crate::claims::Claims;
use crate::codec::{decode, encode, invalid};
use crate::identity::Signature;
use crate::multihash::Digests;
use crate::read::HolderProof;
use crate::registry::{Action, CommittedAction};
use crate::{FederationId, Folder, Hash, Height, Key, PeerKey, Protocol, Value};

// Where the fields of fixed size lie: the federation's tag, the signer, and the offer's nonce and read height.
const SIGNER_AT: usize = 4;
pub(super) const OFFER_AT: usize = SIGNER_AT + 32;
const READ_HEIGHT_AT: usize = OFFER_AT + 16;
const PARTS_AT: usize = READ_HEIGHT_AT + 8;
const SIGNATURE_BYTES: usize = 64;
const ID_PURPOSE: &str = "transaction";

/// A claim that a signer signed an offer. Its bytes are known to decode as one. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// A batch's transactions share a few buffers, so that they lie in memory in the batch's order.
    buffer: Arc<[u8]>,
    range: Range<u32>,
    name_count: u32,
    writes_max: u32,
    /// Where the offer ends, and its path begins.
    path_at: u32,
    rare: Option<Arc<Rare>>,
}

/// The end of an offer, which plain offers do not use.
#[derive(Debug)]
struct Rare {
    holders: Vec<BorrowedHolders>,
    action: Option<Arc<Action>>,
    claims: Option<Claims>,
}

/// What is kept decoded of one of an offer's holder proofs. The proof can take 70 times its bytes, so it stays as those.
#[derive(Clone, Debug)]
pub struct BorrowedHolders {
    pub key_count: usize,
    pub is_whole: bool,
    pub as_of: Height,
    pub(super) protocol: Protocol,
    /// Where the keys and the proof lie in the transaction.
    range: Range<usize>,
}

impl Rare {
    /// `rest` must end at `end` in its transaction.
    fn take(rest: &mut &[u8], end: usize) -> Option<Self> {
        let count = *rest.split_off_first()?;
        let take = |_| {
            let start = end - rest.len();
            let (keys, proof) = Holders::deserialize(rest).ok()?;
            let (is_whole, range) = (matches!(proof, HolderProof::Whole(_)), start..end - rest.len());
            Some(BorrowedHolders {
                key_count: keys.len(),
                is_whole,
                as_of: proof.as_of(),
                protocol: proof.protocol(),
                range,
            })
        };
        let holders = (0..count).map(take).collect::<Option<_>>()?;
        let (action, claims) = super::take_ending(rest).ok()?;
        Some(Self { holders, action, claims })
    }
}

/// One of a transaction's parts.
#[derive(Clone, Copy)]
pub struct BorrowedPart<'a> {
    reads: (u16, &'a [u8]),
    writes: (u16, &'a [u8]),
}

#[derive(Clone, Copy)]
pub struct BorrowedWrite<'a> {
    pub key: &'a [u8],
    /// `None` deletes the key.
    pub value: Option<&'a [u8]>,
    pub basis: Basis,
}

#[inline(always)]
fn take_flag(bytes: &mut &[u8]) -> Option<bool> {
    bytes.split_off_first().filter(|flag| **flag <= 1).map(|flag| *flag == 1)
}

#[inline(always)]
fn take_count(bytes: &mut &[u8]) -> Option<u16> {
    bytes.split_off(..2)?.try_into().ok().map(u16::from_le_bytes)
}

#[inline(always)]
fn take_name<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = *bytes.split_off_first()?;
    bytes.split_off(..usize::from(len))
}

/// Whether it is a folder, and its name.
#[inline(always)]
fn take_read<'a>(bytes: &mut &'a [u8]) -> Option<(bool, &'a [u8])> {
    take_flag(bytes).zip(take_name(bytes))
}

#[inline(always)]
fn take_write<'a>(bytes: &mut &'a [u8]) -> Option<BorrowedWrite<'a>> {
    let key = take_name(bytes)?;
    let value = match take_flag(bytes)? {
        true => Some(take_count(bytes).and_then(|len| bytes.split_off(..usize::from(len)))?),
        false => None,
    };
    let basis =
        *[Basis::Unread, Basis::Read, Basis::Overwrite].get(usize::from(*bytes.split_off_first()?))?;
    Some(BorrowedWrite { key, value, basis })
}

/// A count, and the bytes of that many items.
#[inline(always)]
fn take_list<'a, T>(
    bytes: &mut &'a [u8],
    take: impl Fn(&mut &'a [u8]) -> Option<T>,
) -> Option<(u16, &'a [u8])> {
    let (count, start) = (take_count(bytes)?, *bytes);
    (0..count).try_for_each(|_| take(bytes).map(drop))?;
    Some((count, &start[..start.len() - bytes.len()]))
}

impl<'a> BorrowedPart<'a> {
    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        Some(Self { reads: take_list(bytes, take_read)?, writes: take_list(bytes, take_write)? })
    }

    fn is_within_limits(self) -> bool {
        let (mut reads, is_key) = (self.reads.1, Key::admits);
        let is_name = |(is_folder, name)| match is_folder {
            true => Folder::admits(name),
            false => is_key(name),
        };
        let fits = |write: BorrowedWrite| write.value.is_none_or(|value| value.len() <= Value::BYTES_MAX);
        usize::from(self.reads.0) <= NAMES_MAX
            && usize::from(self.writes.0) <= WRITES_MAX
            && std::iter::from_fn(|| take_read(&mut reads)).all(is_name)
            && self.writes().all(|write| is_key(write.key) && fits(write))
    }

    pub fn read_count(self) -> u16 {
        self.reads.0
    }

    pub fn name_count(self) -> u16 {
        self.reads.0 + self.writes.0
    }

    /// The keys and folders that it read.
    #[inline]
    pub fn reads(self) -> impl Iterator<Item = &'a [u8]> {
        let mut bytes = self.reads.1;
        std::iter::from_fn(move || take_read(&mut bytes).map(|(_, name)| name))
    }

    #[inline]
    pub fn writes(self) -> impl Iterator<Item = BorrowedWrite<'a>> + Clone {
        let mut bytes = self.writes.1;
        std::iter::from_fn(move || take_write(&mut bytes))
    }

    /// What it read, and then the keys that it writes.
    #[inline]
    pub fn names(self) -> impl Iterator<Item = &'a [u8]> {
        self.reads().chain(self.writes().map(|write| write.key))
    }
}

/// The parts of an offer that has been decoded.
#[derive(Clone)]
struct Parts<'a> {
    rest: &'a [u8],
    /// How many are left, once the common part has been taken.
    choices: Option<u8>,
}

impl<'a> Iterator for Parts<'a> {
    type Item = BorrowedPart<'a>;

    /// A part that came back through memory would stall the processor for longer than it takes to read one.
    #[inline(always)]
    fn next(&mut self) -> Option<BorrowedPart<'a>> {
        let left = match self.choices {
            Some(choices) => Some(choices.checked_sub(1)?),
            None => None,
        };
        let part = BorrowedPart::take(&mut self.rest)?;
        self.choices = left.or_else(|| self.rest.split_off_first().copied());
        Some(part)
    }
}

pub(super) fn tag(federation: FederationId) -> [u8; 4] {
    std::array::from_fn(|i| federation.0.0[i])
}

pub(super) fn id_of(federation: FederationId, signer: &PeerKey, offer: &[u8]) -> TransactionId {
    TransactionId(Hash::of_bytes(ID_PURPOSE, &[&federation.0.0, &signer.0, offer]))
}

/// Asks `ids` for what [`id_of`] would give.
pub(super) fn push_id(ids: &mut Digests, federation: FederationId, signer: &PeerKey, offer: &[u8]) {
    ids.push(ID_PURPOSE, &[&federation.0.0, &signer.0, offer]);
}

impl Transaction {
    /// Says that `signer` signed `offer` alone in `federation`, truly or not. There is none if that would be too large.
    pub fn new(
        federation: FederationId,
        signer: PeerKey,
        offer: &Offer,
        signature: Signature,
    ) -> Option<Self> {
        Self::of(encode(&(tag(federation), signer, offer, Path::default(), signature)).into())
    }

    pub(super) fn of(bytes: Arc<[u8]>) -> Option<Self> {
        let all = 0..bytes.len();
        Self::within(bytes, all)
    }

    /// The transaction that fills `range` of `buffer`.
    pub(super) fn within(buffer: Arc<[u8]>, range: Range<usize>) -> Option<Self> {
        let bytes = &buffer[range.clone()];
        let end =
            bytes.len().checked_sub(SIGNATURE_BYTES).filter(|_| bytes.len() <= TRANSACTION_BYTES_MAX)?;
        let rest = &mut bytes.get(PARTS_AT..end)?;
        let part = |rest: &mut _| BorrowedPart::take(rest).filter(|part| part.is_within_limits());
        let common = part(rest)?;
        let (mut name_count, mut chosen_max) = (u32::from(common.name_count()), 0);
        for _ in 0..*rest.split_off_first().filter(|count| usize::from(**count) <= CHOICES_MAX)? {
            let choice = part(rest)?;
            name_count += u32::from(choice.name_count());
            chosen_max = chosen_max.max(choice.writes.0);
        }
        let rare = match rest.strip_prefix(&[0, 0]) {
            Some(after) => {
                *rest = after;
                None
            }
            None => Some(Arc::new(Rare::take(rest, end)?)),
        };
        let path_at = (end - rest.len()) as u32;
        let (levels, path) = rest.split_first()?;
        if usize::from(*levels) > LEVELS_MAX || path.len() != usize::from(*levels) * size_of::<Hash>() {
            return None;
        }
        let writes_max = u32::from(common.writes.0 + chosen_max);
        let range = range.start as u32..range.end as u32;
        Some(Self { buffer, range, name_count, writes_max, path_at, rare })
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        &self.buffer[self.range.start as usize..self.range.end as usize]
    }

    fn field<const LEN: usize>(&self, at: usize) -> [u8; LEN] {
        *self.bytes()[at..].first_chunk().expect("it was decoded")
    }

    /// Whether it starts as `federation`'s id does, so that a stray one gets a clear error. Its id covers all of that.
    pub fn is_for(&self, federation: FederationId) -> bool {
        self.field(0) == tag(federation)
    }

    #[inline]
    pub fn signer(&self) -> PeerKey {
        PeerKey(self.field(SIGNER_AT))
    }

    #[inline]
    pub fn read_height(&self) -> Height {
        Height(u64::from_le_bytes(self.field(READ_HEIGHT_AT)))
    }

    pub fn signature(&self) -> Signature {
        Signature(self.field(self.bytes().len() - SIGNATURE_BYTES))
    }

    /// Its path and its signature, which are all that its id does not cover.
    pub fn seal(&self) -> &[u8] {
        &self.bytes()[self.path_at as usize..]
    }

    pub(super) fn path(&self) -> impl Iterator<Item = Hash> {
        let path = &self.bytes()[self.path_at as usize + 1..self.bytes().len() - SIGNATURE_BYTES];
        path.as_chunks().0.iter().copied().map(Hash)
    }

    pub(super) fn offer_bytes(&self) -> &[u8] {
        &self.bytes()[OFFER_AT..self.path_at as usize]
    }

    pub fn id(&self, federation: FederationId) -> TransactionId {
        id_of(federation, &self.signer(), self.offer_bytes())
    }

    /// A copy that can be changed.
    pub fn offer(&self) -> Offer {
        decode(self.offer_bytes()).expect("it was decoded")
    }

    /// The common part, and then each choice.
    #[inline]
    pub fn parts(&self) -> impl Iterator<Item = BorrowedPart<'_>> + Clone {
        Parts { rest: &self.bytes()[PARTS_AT..], choices: None }
    }

    /// What is written if `choice` commits.
    #[inline]
    pub fn writes(&self, choice: u8) -> impl Iterator<Item = BorrowedWrite<'_>> + Clone {
        let mut parts = self.parts();
        let (common, chosen) = (parts.next(), parts.nth(choice.into()));
        common.into_iter().chain(chosen).flat_map(BorrowedPart::writes)
    }

    pub fn name_count(&self) -> usize {
        self.name_count as usize
    }

    /// The most writes that any one choice makes.
    pub fn writes_max(&self) -> usize {
        self.writes_max as usize
    }

    pub fn holders(&self) -> impl Iterator<Item = &BorrowedHolders> {
        self.rare.iter().flat_map(|rare| &rare.holders)
    }

    /// Decodes each of [`Self::holders`] in turn.
    pub fn holder_proofs(&self) -> impl Iterator<Item = Holders> {
        self.holders().map(|each| decode(&self.bytes()[each.range.clone()]).expect("it was decoded"))
    }

    pub fn action(&self) -> Option<&Arc<Action>> {
        self.rare.as_ref()?.action.as_ref()
    }

    #[inline]
    pub fn claims(&self) -> Option<&Claims> {
        self.rare.as_ref()?.claims.as_ref()
    }

    pub fn committed_action(&self) -> Option<CommittedAction> {
        let action = self.action()?.clone();
        Some(CommittedAction { signer: self.signer(), read_height: self.read_height(), action })
    }

    pub fn encoded_len(&self) -> usize {
        LEN_BYTES + self.range.len()
    }
}

const LEN_BYTES: usize = 3;

impl BorshSerialize for Transaction {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&(self.bytes().len() as u32).to_le_bytes()[..LEN_BYTES])?;
        writer.write_all(self.bytes())
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut len, mut usual) = ([0; 4], [0; 1024]);
        reader.read_exact(&mut len[..LEN_BYTES])?;
        let len = u32::from_le_bytes(len) as usize;
        let bytes = match usual.get_mut(..len) {
            Some(room) => reader.read_exact(room).map(|()| Arc::from(&*room))?,
            // A long one's length is only a claim until that many bytes have been read.
            None => {
                let mut long = Vec::new();
                reader.take(len.min(TRANSACTION_BYTES_MAX) as u64).read_to_end(&mut long)?;
                Arc::from(long)
            }
        };
        let whole = Some(bytes).filter(|bytes: &Arc<[u8]>| bytes.len() == len);
        whole.and_then(Self::of).ok_or_else(|| invalid("not a transaction"))
    }
}
