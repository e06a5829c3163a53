//! How an epoch rests on an archivist's disk. Most blocks of a small federation are empty, and plain pages would give each
//! 1,100 bytes.
//!
//! A packed manifest has what no one can foresee of each block: its time, its leader's lot and its votes' signature. The rest
//! is [guessed](Foresight), and corrected where the guess is wrong. A packed stripe leaves out the pieces of empty blocks.
//! Nothing is lost, and nothing that peers send changes. Pages that were written plain are read as they are.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bls::BlsSignature;
use proofs::body::Body;
use proofs::bundle::{Catalog, Manifest};
use proofs::certificate::{Aggregate, Statement, VoteKind};
use proofs::codec::{List, decode, encode};
use proofs::pieces::{Coded, Share};
use proofs::pool::{Pool, Roster};
use proofs::seats::Seats;
use proofs::{CertifiedHeader, Descendant, Federation, Header, Height, Leaf, Nonces, Rule, Time};

use crate::ledger::{Foresight, Preimage};
use crate::storage::archive::Pieces;

/// Starts a packed page. It is no kind of manifest and no number of shares, and its last byte is the format's version.
const PACKED: &[u8] = &[0xff, 0xff, 1];
const BLOCKS_MAX: usize = u16::MAX as usize;
/// A run of differing bytes goes on over this many equal ones, which cost less than another run.
const EQUAL_BYTES_MAX: usize = 3;

static EMPTY_BLOCK: LazyLock<Coded> = LazyLock::new(|| Body::default().code());

/// The places that hold the stripe, and each item's share unless its block is empty.
type PackedPieces = (Seats, List<(u8, Option<Share>), { 1 << 14 }>);

#[derive(BorshSerialize, BorshDeserialize)]
struct PackedEpoch {
    opening: Leaf,
    roster: Roster,
    /// Oldest first.
    preimages: Vec<(Height, Preimage)>,
    /// The first few sets of seats that have signed.
    signers: List<Seats, 255>,
    blocks: List<Unforeseen, BLOCKS_MAX>,
    /// Each with its block's place in the epoch, in that order.
    corrections: List<(u16, Correction), BLOCKS_MAX>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Unforeseen {
    after_ms: u16,
    lot: BlsSignature,
    /// A place in [`PackedEpoch::signers`].
    signers: u8,
    signature: BlsSignature,
}

#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Correction {
    nonces: Option<Nonces>,
    header: Patch,
    votes: Patch,
}

/// Bytes to write over a guess's encoding, each run with its offset.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Patch(List<(u16, List<u8, 255>), 255>);

type Votes = (Aggregate, Option<Box<Descendant>>);

impl Patch {
    fn between<T: BorshSerialize>(guess: &T, truth: &T) -> Self {
        let (guess, truth, mut runs) = (encode(guess), encode(truth), Vec::<(usize, usize)>::new());
        for at in (0..truth.len()).filter(|at| guess.get(*at) != truth.get(*at)) {
            match runs.last_mut().filter(|(start, end)| at - *end <= EQUAL_BYTES_MAX && at - *start < 255) {
                Some((_, end)) => *end = at + 1,
                None => runs.push((at, at + 1)),
            }
        }
        let run = |(start, end)| (start as u16, List::first_of(truth[start..end].iter().copied()));
        Self(List::first_of(runs.into_iter().map(run)))
    }

    fn apply<T: BorshSerialize + BorshDeserialize>(&self, guess: &T) -> Option<T> {
        let mut bytes = encode(guess);
        for (start, run) in &self.0 {
            let run_range = usize::from(*start)..usize::from(*start) + run.len();
            bytes.resize(bytes.len().max(run_range.end), 0);
            bytes[run_range].copy_from_slice(run);
        }
        // The guess may be the longer.
        T::deserialize(&mut &bytes[..]).ok()
    }
}

impl PackedEpoch {
    fn of(catalog: &Catalog, federation: Federation, preimages: Vec<(Height, Preimage)>) -> Option<Self> {
        let Manifest::Epoch { opening, roster, blocks } = catalog.contents() else { return None };
        let (mut signers, mut time) = (Vec::new(), opening.header.time);
        let unforeseen = List::first_of(blocks.iter().map(|(header, votes, _)| {
            signers.extend((signers.len() < 255 && !signers.contains(&votes.seats)).then_some(votes.seats));
            Unforeseen {
                after_ms: header.time.0.wrapping_sub(std::mem::replace(&mut time, header.time).0) as u16,
                lot: header.lot,
                signers: signers.iter().position(|seats| *seats == votes.seats).unwrap_or(0) as u8,
                signature: votes.signature,
            }
        }));
        let (opening, roster, signers) = ((**opening).clone(), roster.clone(), List::first_of(signers));
        let packed =
            Self { opening, roster, preimages, signers, blocks: unforeseen, corrections: List::default() };
        let (mut guesser, mut corrections) = (Guesser::new(&packed, federation)?, Vec::new());
        for ((nth, block), (header, votes, descendant)) in (0..).zip(&packed.blocks).zip(blocks) {
            let correction = Correction {
                nonces: header.nonces,
                header: Patch::between(&guesser.header(block, header.nonces), header),
                votes: Patch::between(&guesser.votes(block, header)?, &(*votes, descendant.clone())),
            };
            corrections.extend((correction != Correction::default()).then_some((nth, correction)));
        }
        Some(Self { corrections: List::first_of(corrections), ..packed })
    }

    fn unpack(self, federation: Federation) -> Option<Manifest> {
        let (mut guesser, none) = (Guesser::new(&self, federation)?, Correction::default());
        let mut corrections = self.corrections.iter().peekable();
        let blocks = (0..).zip(&self.blocks).map(|(nth, block)| {
            let correction = corrections.next_if(|(at, _)| *at == nth).map_or(&none, |(_, it)| it);
            let header = correction.header.apply(&guesser.header(block, correction.nonces))?;
            let (votes, descendant) = correction.votes.apply(&guesser.votes(block, &header)?)?;
            Some((header, votes, descendant))
        });
        let blocks = List::first_of(blocks.collect::<Option<Vec<_>>>()?);
        Some(Manifest::Epoch { opening: self.opening.into(), roster: self.roster, blocks })
    }
}

/// Makes the same guesses for packing and for unpacking: for each block first of its header, and then of its votes.
struct Guesser<'a> {
    signers: &'a [Seats],
    /// Those of the blocks that are still to come.
    preimages: &'a [(Height, Preimage)],
    foresight: Foresight,
    last: Leaf,
}

impl<'a> Guesser<'a> {
    fn new(epoch: &'a PackedEpoch, federation: Federation) -> Option<Self> {
        let opening = CertifiedHeader::vouched(epoch.opening.clone(), epoch.opening.id()).ok()?;
        let foresight =
            Foresight::new(Pool::verify(federation, epoch.roster.clone(), &opening).ok()?, &opening);
        Some(Self {
            signers: &epoch.signers,
            preimages: &epoch.preimages,
            foresight,
            last: epoch.opening.clone(),
        })
    }

    fn header(&self, block: &Unforeseen, nonces: Option<Nonces>) -> Header {
        let time = Time(self.foresight.last().time.0.wrapping_add(block.after_ms.into()));
        self.foresight.guess(time, block.lot, nonces)
    }

    /// This moves on past the block, whose true header is `header`.
    fn votes(&mut self, block: &Unforeseen, header: &Header) -> Option<Votes> {
        self.foresight.follow(header);
        while let [(height, preimage), later @ ..] = self.preimages
            && *height <= header.height
        {
            self.foresight.learn(preimage);
            self.preimages = later;
        }
        self.last = Leaf { header: header.clone(), before: self.last.after() };
        let statement = Statement {
            epoch: header.epoch,
            round: header.round,
            vote_kind: VoteKind::Certify(self.last.id()),
        };
        let seats = *self.signers.get(usize::from(block.signers))?;
        Some((Aggregate { statement, seats, signature: block.signature }, None))
    }
}

/// The federation of `catalog`, if that is an epoch which no older release will read.
fn may_pack(catalog: &Catalog) -> Option<Federation> {
    catalog.pool().filter(|pool| pool.protocol().has(Rule::PackedEpochs)).map(|pool| pool.federation())
}

/// The page for `catalog`'s manifest. It is packed only if it has been seen to unpack.
pub fn manifest_page(catalog: &Catalog, preimages: &[(Height, Preimage)]) -> Vec<u8> {
    let plain = encode(catalog.contents());
    let packed = may_pack(catalog).and_then(|federation| {
        let page = [PACKED, &encode(&PackedEpoch::of(catalog, federation, preimages.to_vec())?)].concat();
        (page.len() < plain.len() && encode(&read_manifest(federation, &page)?) == plain).then_some(page)
    });
    packed.unwrap_or(plain)
}

pub fn read_manifest(federation: Federation, page: &[u8]) -> Option<Manifest> {
    match page.strip_prefix(PACKED) {
        Some(packed) => decode::<PackedEpoch>(packed).ok()?.unpack(federation),
        None => decode(page).ok(),
    }
}

/// The page for `pieces` of one of `catalog`'s stripes.
pub fn stripe_page(catalog: &Catalog, pieces: &Pieces) -> Vec<u8> {
    let places = pieces.first().map(|(_, share)| share.seats()).filter(|_| may_pack(catalog).is_some());
    let empty = places.map(|places| (places, EMPTY_BLOCK.share(places)));
    let Some((places, empty)) = empty.filter(|(_, empty)| pieces.iter().any(|(_, share)| share == empty))
    else {
        return encode(pieces);
    };
    let shares = pieces.iter().map(|(nth, share)| (*nth, (*share != empty).then(|| share.clone())));
    let packed: PackedPieces = (places, List::first_of(shares));
    [PACKED, &encode(&packed)].concat()
}

pub fn read_stripe(page: &[u8]) -> Option<Pieces> {
    let Some(packed) = page.strip_prefix(PACKED) else { return decode(page).ok() };
    let (places, shares): PackedPieces = decode(packed).ok()?;
    let empty = EMPTY_BLOCK.share(places);
    Some(List::first_of(shares.into_iter().map(|(nth, share)| (nth, share.unwrap_or_else(|| empty.clone())))))
}
