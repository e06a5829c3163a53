//! Instalments: what a leader sends of a large payload while that is still filling, so that seats check it meanwhile.
//!
//! Each is a payload of its own, with no folds. The last portion begins with a list of the instalments' ids, so the proposal,
//! which names the last portion, commits to them all. An instalment that is not on that list counts for nothing.

use borsh::BorshDeserialize;
use bytes::Bytes;
use proofs::Rule;
use proofs::codec::{List, encode};
use proofs::committee::Committee;
use proofs::seats::Seats;

use crate::ledger::{BLOCK_WEIGHT_MAX, PAYLOAD_BYTES_MAX, Payload};
use crate::wire::{INSTALMENTS_MAX, PayloadId, Portion};

/// A leader cuts an instalment off once it has this much: about 700 appointments, which a seat checks in 10 ms.
pub const INSTALMENT_WEIGHT: usize = BLOCK_WEIGHT_MAX / 2 / INSTALMENTS_MAX;
/// Seats allow twice that, in weight and in bytes. So a leader's instalments hold no more at a seat than one payload may.
const SIZE_MAX: usize = 2 * INSTALMENT_WEIGHT;
/// A last portion begins with this if it has a list.
const MARK: &[u8; 32] = b"harborline: after instalments.\r\n";

pub fn bytes_max(portion: Portion) -> usize {
    if portion == Portion::Last { PAYLOAD_BYTES_MAX } else { SIZE_MAX }
}

/// The last portion of a payload, of which `rest` is what the `earlier` instalments lack.
pub fn last_portion(earlier: Vec<PayloadId>, rest: Vec<u8>) -> Vec<u8> {
    let earlier = List::<_, INSTALMENTS_MAX>::new(earlier).expect("a leader cuts only so many");
    if earlier.is_empty() { rest } else { [encode(&(MARK, earlier)), rest].concat() }
}

/// Checks one portion as [`Payload::check`] does. Also returns the instalments that it names.
pub fn check(
    bytes: Bytes,
    (committee, portion): (&Committee, Portion),
    seats: Seats,
) -> Option<(Payload, Vec<PayloadId>)> {
    if portion != Portion::Last {
        // A payload begins with its count of fold certificates, which every seat would have to check.
        bytes.first().is_none_or(|folds| *folds == 0).then_some(())?;
        return Some((Payload::check_within(SIZE_MAX, bytes, committee, seats)?, Vec::new()));
    }
    let listed = bytes.strip_prefix(MARK).filter(|_| committee.pool().protocol().has(Rule::Instalments));
    let Some(mut rest) = listed else {
        return Some((Payload::check(bytes, committee, seats)?.completed(), Vec::new()));
    };
    let earlier = List::<PayloadId, INSTALMENTS_MAX>::deserialize(&mut rest).ok()?;
    Some((Payload::check(bytes.slice_ref(rest), committee, seats)?, earlier.into_vec()))
}

#[cfg(test)]
mod tests {
    use proofs::{Hash, Protocol, Round};

    use super::*;

    #[test]
    fn only_the_last_portion_may_have_folds() {
        let log = fixtures::Log::busy(7);
        let (pool, opening) = log.opening();
        let bytes = Bytes::from(log.payload(&[log.folding(log.fold("dock/1", 7))]));
        let is_taken =
            |portion| check(bytes.clone(), (&pool.committee(opening.round), portion), Seats::from_iter([0]));
        assert_eq!(
            [Portion::Instalment(0), Portion::Last].map(|portion| is_taken(portion).is_some()),
            [false, true]
        );
    }

    #[test]
    fn a_log_of_version_3_takes_no_payload_that_names_instalments() {
        let bytes = last_portion(vec![PayloadId { hash: Hash::ZERO, root: Hash::ZERO, len: 0 }], Vec::new());
        let is_taken = [Protocol::V3, Protocol::NEWEST].map(|protocol| {
            let genesis = fixtures::found_on(protocol, &[(1, 1); 4], fixtures::settings());
            check(
                bytes.clone().into(),
                (&genesis.pool().committee(Round(1)), Portion::Last),
                Seats::default(),
            )
            .is_some()
        });
        assert_eq!(is_taken, [false, true]);
    }
}
