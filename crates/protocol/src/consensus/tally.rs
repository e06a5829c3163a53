//! Adding up seats' signatures of one digest, some of which may be false, until a quorum's sum verifies.
//!
//! Signatures are added up first and checked once. Only if that fails are the spoilers looked for. In a large committee there
//! are always some, so signatures are also checked a few dozen at a time while the rest are on their way.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use proofs::Hash;
use proofs::bls::{BlsSignature, DecodedSignature};
use proofs::committee::Committee;
use proofs::pool::{MemberId, Pool};
use proofs::seats::Seats;

/// So many signatures are checked together, ahead of the count.
pub const EARLY_SIGNATURES: usize = 24;

/// The first job that needs a signature's point decodes it for all.
type Shared = Arc<(BlsSignature, OnceLock<DecodedSignature>)>;
type Signed = (MemberId, DecodedSignature);

#[derive(Default)]
pub struct Tally {
    signatures: BTreeMap<MemberId, Shared>,
    seats: Seats,
    /// Whether the signatures are being added up, or have been.
    is_closed: bool,
    /// The signatures that no job has been given yet, and the members whose signatures a job has passed.
    unchecked: Vec<(MemberId, Shared)>,
    sound: BTreeSet<MemberId>,
}

/// The work of one job.
pub struct Count {
    /// A quorum and its signatures, unless this is only an early check.
    whole: Option<(Seats, Vec<(MemberId, Shared)>)>,
    unchecked: Vec<(MemberId, Shared)>,
}

/// What a job found, if it made no sum that verifies.
pub struct Sifted {
    was_whole: bool,
    checked: Vec<MemberId>,
    pub spoilers: Vec<MemberId>,
}

impl Tally {
    pub fn seats(&self) -> Seats {
        self.seats
    }

    /// Only a member's first signature counts.
    pub fn add(&mut self, committee: &Committee, member: MemberId, signature: BlsSignature) {
        if let Entry::Vacant(place) = self.signatures.entry(member) {
            self.unchecked.push((member, place.insert(Arc::new((signature, OnceLock::new()))).clone()));
            self.seats |= committee.seats_of(member);
        }
    }

    pub fn remove(&mut self, committee: &Committee, shunned: &BTreeSet<MemberId>) {
        self.signatures.retain(|member, _| !shunned.contains(member));
        self.unchecked.retain(|(member, _)| !shunned.contains(member));
        self.seats =
            self.seats.iter().filter(|seat| !shunned.contains(&committee.holders()[*seat])).collect();
    }

    /// The job that is due, if any.
    pub fn next_count(&mut self) -> Option<Count> {
        if self.is_closed {
            return None;
        }
        if !self.seats.is_quorum() {
            let is_due = self.unchecked.len() >= EARLY_SIGNATURES;
            return is_due.then(|| Count { whole: None, unchecked: std::mem::take(&mut self.unchecked) });
        }
        (self.is_closed, self.unchecked) = (true, Vec::new());
        let all = Vec::from_iter(self.signatures.clone());
        let unchecked = all.iter().filter(|(member, _)| !self.sound.contains(member)).cloned().collect();
        Some(Count { whole: Some((self.seats, all)), unchecked })
    }

    /// Takes in a job's result. Its spoilers must then be [removed](Self::remove).
    pub fn note(&mut self, sifted: &Sifted) {
        self.sound.extend(&sifted.checked);
        self.is_closed &= !sifted.was_whole;
    }
}

impl Count {
    /// Returns what `verify` makes of a quorum's sum, or else who spoiled it.
    pub fn run<T>(
        self,
        (pool, digest): (&Pool, Hash),
        verify: impl FnOnce(Seats, BlsSignature) -> Option<T>,
    ) -> Result<T, Sifted> {
        let unchecked = decode(&self.unchecked);
        let (was_whole, checked) = (self.whole.is_some(), unchecked.iter().map(|each| each.0).collect());
        let spoilers = match self.whole {
            None if adds_up(pool, digest, &unchecked) => Vec::new(),
            None => spoilers(pool, digest, &unchecked),
            Some((seats, all)) => {
                let all = decode(&all);
                if let Some(verified) = sum(&all).and_then(|sum| verify(seats, sum)) {
                    return Ok(verified);
                }
                // Two liars' errors can cancel out, so even signatures that passed together may be to blame.
                let are_all_suspect =
                    unchecked.len() == all.len() || unchecked.is_empty() || adds_up(pool, digest, &unchecked);
                spoilers(pool, digest, if are_all_suspect { &all } else { &unchecked })
            }
        };
        Err(Sifted { was_whole, checked, spoilers })
    }
}

fn decode(all: &[(MemberId, Shared)]) -> Vec<Signed> {
    all.iter().map(|(member, shared)| (*member, *shared.1.get_or_init(|| shared.0.into()))).collect()
}

fn sum(signed: &[Signed]) -> Option<BlsSignature> {
    BlsSignature::aggregate(signed.iter().map(|(_, signature)| *signature))
}

fn adds_up(pool: &Pool, digest: Hash, signed: &[Signed]) -> bool {
    let keys = signed.iter().map(|(member, _)| &pool.member(*member).voting);
    sum(signed).is_some_and(|sum| sum.is_by(keys, &digest))
}

/// Finds who spoiled `signed`, which is known not to add up, by halving it.
fn spoilers(pool: &Pool, digest: Hash, signed: &[Signed]) -> Vec<MemberId> {
    let adds_up = |part| adds_up(pool, digest, part);
    if signed.len() <= 1 {
        return signed.iter().map(|(member, _)| *member).collect();
    }
    let (left, right) = signed.split_at(signed.len() / 2);
    let bad = if adds_up(left) {
        [None, Some(right)]
    } else {
        [Some(left), Some(right).filter(|right| !adds_up(right))]
    };
    bad.into_iter().flatten().flat_map(|half| spoilers(pool, digest, half)).collect()
}
