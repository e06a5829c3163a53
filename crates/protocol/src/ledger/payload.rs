//! A payload: all that a leader puts into one round's block. It is a batch of transactions, and some fold certificates.
//!
//! Whether a payload is valid depends on nothing but its bytes, its pool and its round. A revoked signer, a repeat or a
//! stale fold is dealt with when the block is decided, so no one but the leader can spoil a payload.
//!
//! Signatures are most of a seat's work. The batch's fall into three slices, and a member leaves one slice to the
//! others. The members that leave any one slice hold at most 67 seats, so a quorum has 67 seats that checked it, and one
//! of those is honest.
//!
//! That holds only of bytes that the block's identity commits to, since votes name a block and not a payload. A block
//! has its batch byte for byte, unless seats trimmed that and so checked all of it. It has no fold certificate, so payloads that differ in those can make one block, and
//! every seat checks them all.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use proofs::codec::{List, encode};
use proofs::committee::Committee;
use proofs::fold::FoldResult;
use proofs::identity::all_signed;
use proofs::seats::{ONE_HONEST, QUORUM, Seats};
use proofs::transaction::{Admissible, DecodedBatch, TransactionId};
use proofs::{FederationId, Protocol};

use super::prepared::Prepared;
use super::{BLOCK_WEIGHT_MAX, FoldCertificate, weight};

/// Room for a block's weight of transactions and for [`PAYLOAD_FOLDS_MAX`] certificates.
pub const PAYLOAD_BYTES_MAX: usize = BLOCK_WEIGHT_MAX + (2 << 20);
/// How many fold certificates a payload may carry.
pub const PAYLOAD_FOLDS_MAX: usize = 255;

const SLICES: usize = 3;

type Certificates = List<FoldCertificate, PAYLOAD_FOLDS_MAX>;

/// A payload that is within the limits, and whose signatures are good as far as some seats must check them.
#[derive(Debug, Default)]
pub struct Payload {
    pub(super) batch: Bytes,
    pub(super) transactions: Vec<Admissible>,
    pub(super) folds: Vec<FoldResult>,
    pub(super) prepared: Prepared,
}

/// Whether the holder of `seats` must check the batch's `nth` signature.
///
/// Each member in turn leaves the first slice that can still spare all of its seats. If none can, it checks them all.
fn checks(committee: &Committee, seats: Seats) -> impl Fn(usize) -> bool + use<> {
    let (mut spare, mut slices) = ([QUORUM - ONE_HONEST; SLICES], [false; SLICES]);
    for held in committee.seats_by_member().into_values() {
        let left = spare.iter().position(|spare| *spare >= held.count());
        if let Some(slice) = left {
            spare[slice] -= held.count();
        }
        if (held & seats).count() > 0 {
            slices = std::array::from_fn(|slice| slices[slice] || left != Some(slice));
        }
    }
    move |nth| slices[nth % SLICES]
}

fn weigh(batch: &DecodedBatch) -> Vec<u32> {
    batch.transactions().map(|each| weight(each).try_into().unwrap_or(u32::MAX)).collect()
}

impl Payload {
    pub fn has_transactions(&self) -> bool {
        !self.transactions.is_empty()
    }

    pub fn transaction_count(&self) -> usize {
        self.transactions.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = TransactionId> {
        self.transactions.iter().map(Admissible::id)
    }

    /// The bytes of a payload in the form that every protocol version has.
    pub fn encode<'a>(
        federation: FederationId,
        transactions: impl IntoIterator<Item = &'a Admissible>,
        folds: Vec<FoldCertificate>,
    ) -> Vec<u8> {
        Self::encode_under(Protocol::default(), federation, transactions, folds)
    }

    /// The bytes of a payload for a pool that runs `protocol`. An empty one has none.
    pub fn encode_under<'a>(
        protocol: Protocol,
        federation: FederationId,
        transactions: impl IntoIterator<Item = &'a Admissible>,
        folds: Vec<FoldCertificate>,
    ) -> Vec<u8> {
        let batch = DecodedBatch::encode_under(protocol, federation, transactions);
        if batch.is_empty() && folds.is_empty() {
            return Vec::new();
        }
        let folds = Certificates::new(folds).expect("a leader keeps within a payload's limits");
        [&encode(&folds)[..], &batch].concat()
    }

    /// Checks as much of the payload of `committee`'s round as the holder of `seats` must, before it votes.
    pub fn check(bytes: Bytes, committee: &Committee, seats: Seats) -> Option<Self> {
        Self::check_within(BLOCK_WEIGHT_MAX, bytes, committee, seats)
    }

    /// The same, with a lower limit.
    pub fn check_within(
        weight_max: usize,
        bytes: Bytes,
        committee: &Committee,
        seats: Seats,
    ) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::default());
        }
        let (pool, mut rest, is_ours) = (committee.pool(), &bytes[..], checks(committee, seats));
        let certificates = Certificates::deserialize(&mut rest).ok()?;
        // A transaction weighs no less than its bytes, or than its checks' share of a block.
        let batch = DecodedBatch::decode_within(weight_max, bytes.slice_ref(rest))?;
        // An action can be far dearer to check than to send, so the weight comes first.
        let weights = weigh(&batch);
        if weights.iter().copied().map(u64::from).sum::<u64>() > weight_max as u64
            || DecodedBatch::is_joined(rest)
        {
            return None;
        }
        if batch.protocol() > pool.protocol() {
            return None;
        }
        let ours = batch.signatures().iter().enumerate().filter(|(nth, _)| is_ours(*nth));
        let mut claims = Vec::from_iter(ours.map(|(_, claim)| *claim));
        // Only a member that will cast no vote on the strength of this check gives no seats.
        for certificate in certificates.iter().filter(|_| seats != Seats::default()) {
            claims.extend(certificate.claims(pool).filter(|_| certificate.is_current(committee.round()))?);
        }
        let folds = certificates.iter().map(|certificate| certificate.result).collect();
        all_signed(&claims).then(|| Self::weighed(pool.federation().id, batch, weights, folds))?
    }

    /// The payload that came in these `parts`, each of which was checked alone. Only the last may have folds.
    ///
    /// The block's batch has each part's byte for byte, and shows where each ends. So it fixes who checked each signature.
    pub fn join(parts: &[Arc<Self>]) -> Option<Self> {
        let (last, earlier) = parts.split_last()?;
        let weight: u64 = parts.iter().flat_map(|part| &part.prepared.weights).copied().map(u64::from).sum();
        (weight <= BLOCK_WEIGHT_MAX as u64 && earlier.iter().all(|part| part.folds.is_empty()))
            .then_some(())?;
        let batch = DecodedBatch::join(parts.iter().map(|part| part.batch.clone()))?;
        let transactions = Vec::from_iter(parts.iter().flat_map(|part| &part.transactions).cloned());
        let (prepared, folds) = (Prepared::join(parts.iter().map(|part| &part.prepared)), last.folds.clone());
        (batch.len() <= PAYLOAD_BYTES_MAX).then(|| Self { batch, transactions, folds, prepared }.completed())
    }

    /// Does the last of the work that needs no parent. That would be wasted on a portion that is yet to be joined.
    pub fn completed(self) -> Self {
        self.prepared.contention(&self.transactions);
        self
    }

    /// This payload with only the transactions at `places`, or with none if one of those is forged.
    ///
    /// Many payloads trim to one block, each with its signatures in other slices. So every seat checks all that are kept.
    pub(super) fn trimmed(&self, federation: FederationId, places: &[u16]) -> Self {
        let kept = places.iter().map(|place| &self.transactions[usize::from(*place)]);
        DecodedBatch::decode(DecodedBatch::encode_canonical(federation, kept))
            .filter(|batch| all_signed(batch.signatures()))
            .and_then(|batch| Self::unchecked(federation, batch, self.folds.clone()))
            .unwrap_or_else(|| Self { folds: self.folds.clone(), ..Self::default() })
    }

    /// Takes the signatures and the folds on trust, as for a block that is certified already.
    pub fn unchecked(federation: FederationId, batch: DecodedBatch, folds: Vec<FoldResult>) -> Option<Self> {
        let weights = weigh(&batch);
        Self::weighed(federation, batch, weights, folds)
    }

    fn weighed(
        federation: FederationId,
        batch: DecodedBatch,
        weights: Vec<u32>,
        folds: Vec<FoldResult>,
    ) -> Option<Self> {
        let (batch, transactions) = (batch.bytes().clone(), batch.admit(federation)?);
        Some(Self { batch, prepared: Prepared::of(&transactions, weights), transactions, folds })
    }
}

#[cfg(test)]
mod tests {
    use proofs::seats::SEATS;
    use proofs::transaction::Transaction;

    use super::*;

    #[test]
    fn however_seats_are_held_at_most_67_leave_a_slice_and_most_members_leave_one() {
        let uneven = Vec::from_iter((1..=16).map(|stake| (stake * stake, 2)));
        for brokers in [&[(1, 1)][..], &[(1, 1); 4], &[(1, 1); 16], &uneven, &[(1, 1); 100]] {
            let pool = fixtures::found(brokers, fixtures::settings()).pool().clone();
            for committee in (1..20).map(|round| pool.committee(proofs::Round(round))) {
                let members = committee.seats_by_member();
                let leaving = |slice| {
                    Vec::from_iter(members.values().filter(|seats| !checks(&committee, **seats)(slice)))
                };
                let leaving = [0, 1, 2].map(leaving);
                assert!(leaving.iter().all(|all| all.iter().map(|seats| seats.count()).sum::<usize>() <= 67));
                assert!(leaving.concat().len() >= members.len() * 3 / 4);
            }
        }
    }

    #[test]
    fn a_forged_transaction_gets_past_too_few_seats_wherever_it_is() {
        let log = fixtures::Log::default();
        let (federation, committee) = (log.genesis.id(), log.opening().0.committee(proofs::Round(1)));
        let good =
            Vec::from_iter((0..SLICES).map(|nth| Admissible::clone(&log.sign(0, &format!("dock/{nth}=1")))));
        let offer = log.draft(0, "dock/a=2").offer;
        let forged = Transaction::new(federation, good[0].signer(), &offer, good[0].signature()).unwrap();
        let forged = Admissible::check(federation, forged).unwrap();
        let willing = |transactions: &[Admissible]| {
            let bytes = Bytes::from(Payload::encode(federation, transactions, Vec::new()));
            let is_willing =
                |seat: &usize| Payload::check(bytes.clone(), &committee, Seats::from_iter([*seat]));
            (0..SEATS).filter(|seat| is_willing(seat).is_some()).count()
        };
        assert_eq!(willing(&good), SEATS);
        for place in 0..=SLICES {
            let mut all = good.clone();
            all.insert(place, forged.clone());
            assert!(
                (1..QUORUM - 66).contains(&willing(&all)),
                "with 66 liars, those seats would be a quorum"
            );
        }
    }

    #[test]
    fn a_payload_with_the_short_form_gets_past_no_seat_until_the_log_runs_version_4() {
        use fixtures::claims::{booking, take, wish};
        for protocol in [Protocol::V3, Protocol::V4] {
            let genesis = fixtures::found_on(protocol, &[(1, 1); 4], fixtures::settings());
            let offer = booking(["b0", "b1"], take([wish(0..60, [1], 1)]), 144, || 7);
            let signed = offer.sign(genesis.id(), &fixtures::secret("b0.0")).unwrap();
            let is_taken = |form| {
                let bytes = Payload::encode_under(form, genesis.id(), [&*signed], Vec::new());
                Payload::check(bytes.into(), &genesis.pool().committee(proofs::Round(1)), Seats::default())
                    .is_some()
            };
            assert_eq!(
                [Protocol::V3, Protocol::V4].map(is_taken),
                [true, protocol.has(proofs::Rule::ShortOffers)]
            );
        }
    }

    #[test]
    fn an_unsigned_fold_gets_past_no_seat_wherever_it_is() {
        let log = fixtures::Log::busy(7);
        let (pool, opening) = log.opening();
        let committee = pool.committee(opening.round);
        // The fixtures are built on this crate's library, whose types are not those of its tests.
        let signed = encode(&log.certify_fold(log.fold("dock/1", 7).check().unwrap()));
        let signed = vec![proofs::codec::decode::<FoldCertificate>(&signed).unwrap(); SLICES];
        let willing = |folds| {
            let bytes = Bytes::from(Payload::encode(log.genesis.id(), [], folds));
            let check = |seats| Payload::check(bytes.clone(), &committee, seats);
            committee.seats_by_member().into_values().filter_map(check).count()
        };
        assert_eq!(willing(signed.clone()), committee.members().len());
        for place in 0..SLICES {
            let mut folds = signed.clone();
            folds[place].signatures = List::default();
            assert_eq!(willing(folds), 0);
        }
    }

    #[test]
    fn a_holder_of_several_seats_checks_all_that_any_of_them_must() {
        let committee =
            fixtures::found(&[(1, 1); 16], fixtures::settings()).pool().committee(proofs::Round(1));
        let checks = |seats| checks(&committee, seats);
        for (one, other, nth) in
            (0..SEATS).flat_map(|one| (0..SEATS).map(move |other| (one, other, one + other)))
        {
            let [first, second] = [one, other].map(|seat| checks(Seats::from_iter([seat]))(nth));
            assert_eq!(checks(Seats::from_iter([one, other]))(nth), first || second);
        }
    }
}
