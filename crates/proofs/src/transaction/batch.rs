//! Many transactions in one encoding that says each thing once. A payload carries a batch, and a block's body keeps it.
//!
//! Each signer's key is listed once. Each signature is listed once, with the tree of ids that it signs, in which a leaf
//! is either an offer or the hash of something that is not in this batch. The offers themselves are compressed with
//! LZ4, which removes the prefixes that keys share. From protocol version 4 on, bookings first take
//! [their short form](super::short). Decoding gives back every transaction exactly as it was signed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use smallvec::SmallVec;

use super::encoded::{push_id, tag};
use super::path::{LEVELS_MAX, join};
use super::short::Streams;
use super::signed::climb;
use super::{Admissible, BLOCK_TRANSACTIONS_MAX, CORE_TRANSACTIONS_MIN, Transaction, TransactionId};
use crate::codec::{List, encode};
use crate::identity::Signature;
use crate::multihash::Digests;
use crate::{FederationId, Hash, PeerKey, Protocol, Rule, cores};

/// A bound on a batch's offers once they are decompressed.
pub const BATCH_OFFER_BYTES_MAX: usize = 8 << 20;

/// Decoded transactions share buffers of about this size, each of which is filled and checked within a core's cache.
const BUFFER_BYTES: usize = 16 << 10;

/// How many offers before its own a core tries, to find the last that has the short form.
const LOOKED_BACK: usize = 32;

const OFFER: u8 = 0;
const ABSENT: u8 = 1;
const PAIR: u8 = 2;
const OFFER_LEN_BYTES: usize = 3;
/// Set in the offers' length if any has the short form. The lengths of their two streams then follow the front.
const SHORTENED: u32 = 1 << 31;

/// A claim that a key signed a digest.
pub type Signed = (PeerKey, Hash, Signature);

type Identified = (TransactionId, Transaction);

/// A batch whose bytes have been decoded. Its signatures may be forged.
#[derive(Clone, Debug, Default)]
pub struct DecodedBatch {
    pub(super) bytes: Bytes,
    /// An empty batch has no bytes, and so names no federation.
    pub(super) federation: Option<FederationId>,
    /// The oldest protocol version that has its encoding.
    pub(super) form: Protocol,
    pub(super) transactions: Vec<Identified>,
    pub(super) signatures: Vec<Signed>,
}

/// What precedes the compressed offers and the signatures.
#[derive(BorshSerialize, BorshDeserialize)]
struct Front {
    federation: FederationId,
    signers: List<PeerKey, BLOCK_TRANSACTIONS_MAX>,
    offers_len: u32,
    compressed_len: u32,
}

/// A node of the tree that one signature signs, as far as the batch's transactions show that tree.
enum Node<'a> {
    Offer(Hash, &'a Transaction),
    Absent(Hash),
    Pair(Hash, Box<[Node<'a>; 2]>),
}

impl<'a> Node<'a> {
    fn hash(&self) -> Hash {
        let (Self::Offer(hash, _) | Self::Absent(hash) | Self::Pair(hash, _)) = self;
        *hash
    }

    /// Opens the tree down to `transaction`. Each of `steps` is a node on the way and its sibling, the lowest first.
    fn insert(&mut self, steps: &[(Hash, Hash)], transaction: &'a Transaction) {
        let Some(((own, sibling), lower)) = steps.split_last() else {
            return *self = Self::Offer(self.hash(), transaction);
        };
        if let Self::Absent(hash) = *self {
            *self = Self::Pair(hash, Box::new([Self::Absent(*own), Self::Absent(*sibling)]));
        }
        let Self::Pair(_, children) = self else { unreachable!("an id is not the hash of a pair") };
        children[usize::from(children[0].hash() != *own)].insert(lower, transaction);
    }

    fn write(&self, shape: &mut Vec<u8>, offers: &mut Vec<&'a Transaction>) {
        match self {
            Self::Offer(_, transaction) => {
                shape.push(OFFER);
                offers.push(transaction);
            }
            Self::Absent(hash) => {
                shape.push(ABSENT);
                shape.extend_from_slice(&hash.0);
            }
            Self::Pair(_, children) => {
                shape.push(PAIR);
                for child in children.iter() {
                    child.write(shape, offers);
                }
            }
        }
    }
}

/// An offer under the signature that is being read, with as much of its path as has been read.
struct Found<'a> {
    id: TransactionId,
    offer: &'a [u8],
    path: SmallVec<[Hash; LEVELS_MAX]>,
}

/// One signature, and where its tree lies. The tree has at least one offer.
struct Tree<'a> {
    signer: &'a PeerKey,
    signature: Signature,
    shape: &'a [u8],
    /// Its places among the batch's offers.
    offers: Range<usize>,
}

/// Finds every signature's tree and every offer, in the order of the encoding.
fn outline<'a>(
    front: &'a Front,
    mut shape: &'a [u8],
    mut offers: &'a [u8],
    count_max: usize,
) -> Option<(Vec<Tree<'a>>, Vec<&'a [u8]>)> {
    let (mut trees, mut found) = (Vec::with_capacity(front.signers.len()), Vec::new());
    while !shape.is_empty() {
        let (number, signature) = <(u16, Signature)>::deserialize(&mut shape).ok()?;
        let (signer, mut unread) = (front.signers.get(usize::from(number))?, 1usize);
        let (start, first) = (shape, found.len());
        while unread > 0 {
            unread -= 1;
            match *shape.split_off_first()? {
                OFFER if found.len() < count_max => {
                    let mut len = [0; 4];
                    len[..OFFER_LEN_BYTES].copy_from_slice(offers.split_off(..OFFER_LEN_BYTES)?);
                    found.push(offers.split_off(..u32::from_le_bytes(len) as usize)?);
                }
                ABSENT => _ = shape.split_off(..size_of::<Hash>())?,
                PAIR => unread += 2,
                _ => return None,
            }
        }
        // A signature with no transaction would have to be checked, and would weigh nothing.
        let offers = Some(first..found.len()).filter(|own| !own.is_empty())?;
        trees.push(Tree { signer, signature, shape: &start[..start.len() - shape.len()], offers });
    }
    (offers.is_empty() && front.signers.len() <= trees.len()).then_some((trees, found))
}

/// Decodes the transactions under some `trees`, and works out what each tree's signature must be of.
///
/// An action can take 40 times its bytes once it is decoded, so `checks` stops that at what the batch's weight allows.
fn expand(
    federation: FederationId,
    trees: &[Tree],
    offers: &[&[u8]],
    (checks, checks_max): (&AtomicUsize, usize),
) -> Option<(Vec<Identified>, Vec<Signed>)> {
    let own =
        trees.iter().flat_map(|tree| offers[tree.offers.clone()].iter().map(|offer| (tree.signer, *offer)));
    // Ids cost a third as much when hashed together.
    let mut ids = Digests::default();
    own.clone().for_each(|(signer, offer)| push_id(&mut ids, federation, signer, offer));
    let ids = ids.finish();
    let (mut transactions, mut signatures) = (Vec::with_capacity(ids.len()), Vec::with_capacity(trees.len()));
    let mut reader = Reader { shape: &[], offers: own.map(|(_, offer)| offer).zip(ids), found: Vec::new() };
    let (mut buffer, mut buffered) = (Vec::new(), Vec::new());
    for &Tree { signer, signature, shape, .. } in trees {
        reader.shape = shape;
        signatures.push((*signer, reader.node(LEVELS_MAX)?, signature));
        for Found { id, offer, path } in reader.found.drain(..) {
            let start = buffer.len();
            buffer.extend_from_slice(&tag(federation));
            buffer.extend_from_slice(&signer.0);
            buffer.extend_from_slice(offer);
            buffer.push(path.len() as u8);
            path.iter().for_each(|hash| buffer.extend_from_slice(&hash.0));
            buffer.extend_from_slice(&signature.0);
            buffered.push((id, offer.len(), start..buffer.len()));
        }
        if buffer.len() >= BUFFER_BYTES || signatures.len() == trees.len() {
            let shared = Arc::<[u8]>::from(&buffer[..]);
            buffer.clear();
            for (id, offer_len, range) in buffered.drain(..) {
                // The id was taken of the offer, so the transaction's own offer must end just there.
                let transaction = Transaction::within(shared.clone(), range)
                    .filter(|each| each.offer_bytes().len() == offer_len)?;
                if let Some(own) = transaction.action().map(|action| action.checks())
                    && checks.fetch_add(own, Ordering::Relaxed) + own > checks_max
                {
                    return None;
                }
                transactions.push((id, transaction));
            }
        }
    }
    Some((transactions, signatures))
}

struct Reader<'a, Offers> {
    shape: &'a [u8],
    offers: Offers,
    found: Vec<Found<'a>>,
}

impl<'a, Offers: Iterator<Item = (&'a [u8], Hash)>> Reader<'a, Offers> {
    /// Reads a subtree of at most `levels`, and returns its hash.
    fn node(&mut self, levels: usize) -> Option<Hash> {
        match *self.shape.split_off_first()? {
            OFFER => {
                let (offer, id) = self.offers.next()?;
                self.found.push(Found { id: TransactionId(id), offer, path: SmallVec::new() });
                Some(id)
            }
            ABSENT => Hash::deserialize(&mut self.shape).ok(),
            PAIR => {
                let (levels, first) = (levels.checked_sub(1)?, self.found.len());
                let (left, middle) = (self.node(levels)?, self.found.len());
                let right = self.node(levels)?;
                for (place, found) in self.found.iter_mut().enumerate().skip(first) {
                    found.path.push(if place < middle { right } else { left });
                }
                Some(join(left, right))
            }
            _ => None,
        }
    }
}

/// An LZ4 block that is one run of literals: a token, the rest of the run's length, and `bytes`.
fn lz4_literals(bytes: &[u8]) -> Vec<u8> {
    let mut block = vec![(bytes.len().min(15) as u8) << 4];
    if let Some(rest) = bytes.len().checked_sub(15) {
        block.resize(1 + rest / 255, 255);
        block.push((rest % 255) as u8);
    }
    block.extend_from_slice(bytes);
    block
}

/// The most that so many bytes of a batch may expand to. LZ4 shrinks nothing more than 255 times, so a short claim cannot have much
/// memory set aside.
fn expansion_max(bytes: usize) -> usize {
    BATCH_OFFER_BYTES_MAX.min(255 * bytes)
}

/// The offers of `transactions`, if any of them has the short form.
fn shortened(transactions: &[&Transaction]) -> Option<Streams<Vec<u8>>> {
    transactions.iter().find(|each| each.claims().is_some())?;
    let push_all = |streams: &mut Streams<Vec<u8>>, some: Range<usize>| {
        let room = &mut Vec::new();
        transactions[some].iter().filter(|each| streams.push(each, room)).count()
    };
    // An offer is written against the last short one. Each core looks a little way back for that, and its part is written again
    // if it has guessed wrong. So the bytes are the same on any number of cores.
    let parts = cores::split(transactions.len(), CORE_TRANSACTIONS_MIN, |some| {
        let (mut before, room) = (Streams::<Vec<u8>>::default(), &mut Vec::new());
        _ = transactions[..some.start].iter().rev().take(LOOKED_BACK).any(|each| before.push(each, room));
        let mut own = Streams { text: Vec::new(), random: Vec::new(), ..before };
        ((before.read_height, before.start), push_all(&mut own, some.clone()), own, some)
    });
    let mut parts = parts.into_iter();
    let (_, mut short, mut streams, _) = parts.next()?;
    for (guess, count, own, some) in parts {
        if guess == (streams.read_height, streams.start) {
            streams.text.extend_from_slice(&own.text);
            streams.random.extend_from_slice(&own.random);
            (streams.read_height, streams.start, short) = (own.read_height, own.start, short + count);
        } else {
            short += push_all(&mut streams, some);
        }
    }
    (short > 0).then_some(streams)
}

fn decompressed(compressed: &[u8], len: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; len];
    (lz4_flex::block::decompress_into(compressed, &mut bytes).ok()? == len).then_some(bytes)
}

impl DecodedBatch {
    /// Encodes `transactions`, which must be within a block's limits. Those that share a signature come out together.
    pub fn encode_under<'a>(
        protocol: Protocol,
        federation: FederationId,
        transactions: impl IntoIterator<Item = &'a Admissible>,
    ) -> Bytes {
        Self::encode_with(protocol, federation, transactions, lz4_flex::block::compress)
    }

    /// The same in the form that every protocol version has.
    pub fn encode<'a>(
        federation: FederationId,
        transactions: impl IntoIterator<Item = &'a Admissible>,
    ) -> Bytes {
        Self::encode_under(Protocol::default(), federation, transactions)
    }

    /// The same with no compression, for a batch whose bytes every seat must derive alike. LZ4 fixes only how to
    /// decompress: a compressor's output varies with its release and with the machine's word size.
    pub fn encode_canonical<'a>(
        federation: FederationId,
        transactions: impl IntoIterator<Item = &'a Admissible>,
    ) -> Bytes {
        Self::encode_with(Protocol::default(), federation, transactions, lz4_literals)
    }

    fn encode_with<'a>(
        protocol: Protocol,
        federation: FederationId,
        transactions: impl IntoIterator<Item = &'a Admissible>,
        compress: fn(&[u8]) -> Vec<u8>,
    ) -> Bytes {
        let transactions = Vec::from_iter(transactions);
        let (mut trees, mut places) = (Vec::new(), HashMap::with_capacity(transactions.len()));
        for (transaction, nodes @ [.., root]) in transactions.iter().zip(climb(&transactions)) {
            let steps = SmallVec::<[_; LEVELS_MAX]>::from_iter(nodes.into_iter().zip(transaction.path()));
            let (signer, signature) = (transaction.signer(), transaction.signature());
            let place = *places.entry((signer, root, signature.0)).or_insert_with(|| {
                trees.push((signer, signature, Node::Absent(root)));
                trees.len() - 1
            });
            trees[place].2.insert(&steps, transaction);
        }
        if trees.is_empty() {
            return Bytes::new();
        }

        let (mut signers, mut numbers) = (Vec::new(), HashMap::new());
        let (mut shape, mut offers) = (Vec::new(), Vec::new());
        for (signer, signature, tree) in &trees {
            let number = *numbers.entry(signer).or_insert_with(|| {
                signers.push(*signer);
                signers.len() as u16 - 1
            });
            shape.extend_from_slice(&number.to_le_bytes());
            shape.extend_from_slice(&signature.0);
            tree.write(&mut shape, &mut offers);
        }
        let offers_len: usize = offers.iter().map(|each| OFFER_LEN_BYTES + each.offer_bytes().len()).sum();
        assert!(offers_len <= BATCH_OFFER_BYTES_MAX, "a batch is within a block's limits");
        let short =
            protocol.has(Rule::ShortOffers).then(|| shortened(&offers)).flatten().and_then(|streams| {
                let lens = encode(&[&streams.text, &streams.random].map(|stream| stream.len() as u32));
                let compressed = compress(&streams.text);
                // Offers can be made to shrink further than a decoder allows.
                (offers_len <= expansion_max(compressed.len() + streams.random.len())).then_some((
                    SHORTENED,
                    lens,
                    compressed,
                    streams.random,
                ))
            });
        let (flag, lens, compressed, random) = short.unwrap_or_else(|| {
            let mut long = Vec::with_capacity(offers_len);
            for offer in offers.iter().map(|each| each.offer_bytes()) {
                long.extend_from_slice(&(offer.len() as u32).to_le_bytes()[..OFFER_LEN_BYTES]);
                long.extend_from_slice(offer);
            }
            (0, Vec::new(), compress(&long), Vec::new())
        });
        let front = Front {
            federation,
            signers: List::new(signers).expect("a batch is within a block's limits"),
            offers_len: offers_len as u32 | flag,
            compressed_len: compressed.len() as u32,
        };
        [encode(&front), lens, compressed, random, shape].concat().into()
    }

    /// Returns nothing unless all of `bytes` are one batch.
    pub fn decode(bytes: Bytes) -> Option<Self> {
        Self::decode_within(BATCH_OFFER_BYTES_MAX, bytes)
    }

    /// The same for a batch that may be only part of a block. Its offers unpack to at most `offer_bytes_max`, and it has no
    /// greater share of a block's transactions or checks. Work stops at the first limit that is passed.
    pub fn decode_within(offer_bytes_max: usize, bytes: Bytes) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::default());
        }
        let mut shape = &bytes[..];
        let front = Front::deserialize(&mut shape).ok()?;
        let Front { federation, offers_len, compressed_len, .. } = front;
        let is_shortened = offers_len & SHORTENED != 0;
        let lens = is_shortened.then(|| <[u32; 2]>::deserialize(&mut shape)).transpose().ok()?;
        let compressed = shape.split_off(..compressed_len as usize)?;
        let random = shape.split_off(..lens.map_or(0, |[_, random]| random as usize))?;
        let most = expansion_max(compressed.len() + random.len()).min(offer_bytes_max);
        let offers_len = Some((offers_len & !SHORTENED) as usize).filter(|len| *len <= most)?;
        let offers = match lens {
            // An offer's length takes at most one byte more in the text than it does beside the expansion.
            Some([text_len, _]) if text_len as usize > 2 * offers_len => return None,
            Some([text_len, _]) => {
                let text = &decompressed(compressed, text_len as usize)?[..];
                Streams { text, random, ..Streams::default() }.expand::<OFFER_LEN_BYTES>(offers_len)?
            }
            None => decompressed(compressed, offers_len)?,
        };

        let count_max =
            BLOCK_TRANSACTIONS_MAX.min(offer_bytes_max / (BATCH_OFFER_BYTES_MAX / BLOCK_TRANSACTIONS_MAX));
        let ((trees, offers), checks) = (outline(&front, shape, &offers, count_max)?, AtomicUsize::new(0));
        let expanded = cores::split(trees.len(), CORE_TRANSACTIONS_MIN, |some| {
            expand(federation, &trees[some], &offers, (&checks, count_max))
        });
        let (transactions, signatures) = expanded.into_iter().collect::<Option<_>>()?;
        Some(Self {
            bytes: bytes.clone(),
            federation: Some(federation),
            form: if is_shortened { Rule::ShortOffers.since() } else { Protocol::default() },
            transactions: cores::flatten(transactions),
            signatures: cores::flatten(signatures),
        })
    }

    /// The oldest protocol version whose blocks may carry it.
    pub fn protocol(&self) -> Protocol {
        self.transactions().map(Transaction::protocol).fold(self.form, Protocol::max)
    }

    /// The encoding that this was decoded from.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// In the order of the encoding.
    pub fn transactions(&self) -> impl ExactSizeIterator<Item = &Transaction> {
        self.transactions.iter().map(|(_, transaction)| transaction)
    }

    /// Every transaction is well signed if all of these hold.
    pub fn signatures(&self) -> &[Signed] {
        &self.signatures
    }

    /// Checks everything of each transaction but its signature, as [`Admissible::check`] does.
    pub fn admit(self, federation: FederationId) -> Option<Vec<Admissible>> {
        if self.federation.is_some_and(|named| named != federation) {
            return None;
        }
        let admit = |(id, transaction)| Admissible::with_id(federation, id, transaction).ok();
        self.transactions.into_iter().map(admit).collect()
    }
}
