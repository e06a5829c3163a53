//! A fold certificate: 67 seats' word that a fold's witness is good, so that only its result need go in a payload.
//!
//! One of any 67 seats is honest. That holds of the committees that the log really uses, but liars could search all
//! future rounds for one in which they hold 67 seats. So a payload may carry only certificates of its own round or of
//! one shortly before.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::List;
use proofs::fold::FoldResult;
use proofs::identity::Signature;
use proofs::pool::{MemberId, Pool};
use proofs::seats::{ONE_HONEST, Seats};
use proofs::transaction::Signed;
use proofs::{Hash, Round};

/// For how many rounds after its own a certificate can be used.
pub const FOLD_CERTIFICATE_ROUNDS: u32 = 64;

/// A claim that the holders of 67 seats of `round` each checked a witness, and got `result`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FoldCertificate {
    pub round: Round,
    pub result: FoldResult,
    /// Ed25519 rather than BLS: 67 of these are checked in less time than one pairing takes.
    pub signatures: List<(MemberId, Signature), ONE_HONEST>,
}

impl FoldCertificate {
    /// What a member of `pool` signs, as a seat of `round`, once it has checked a witness.
    pub fn digest(pool: &Pool, round: Round, result: &FoldResult) -> Hash {
        Hash::of("fold certificate", &(pool.federation().id, pool.epoch(), round, result))
    }

    /// Whether the payload of `round` may carry it.
    pub fn is_current(&self, round: Round) -> bool {
        (Round(1).max(round.minus(FOLD_CERTIFICATE_ROUNDS))..=round).contains(&self.round)
    }

    /// The signatures that must be good, unless their signers hold too few seats anyway.
    pub fn claims(&self, pool: &Arc<Pool>) -> Option<Vec<Signed>> {
        let (holders, mut seats) = (pool.committee(self.round).seats_by_member(), Seats::default());
        let digest = Self::digest(pool, self.round, &self.result);
        let claim = |(member, signature): &(MemberId, Signature)| {
            seats |= *holders.get(member)?;
            Some((pool.key(*member), digest, *signature))
        };
        self.signatures.iter().map(claim).collect::<Option<_>>().filter(|_| seats.count() >= ONE_HONEST)
    }
}
