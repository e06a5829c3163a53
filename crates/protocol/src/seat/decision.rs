//! The job that decides one block, whether it has been proposed or only forecast.

use proofs::bls::BlsSignature;
use proofs::committee::Committee;
use proofs::pieces::Share;
use proofs::pool::{MemberId, Pool};
use proofs::{BlockId, Epoch, Round, Time};

use crate::consensus::BLOCK_GAP;
use crate::ledger::{Block, Late, Opening, Payload, State};
use crate::wire::PayloadId;

/// All that a round's block depends on, but for what is given [`Late`], which only its header shows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Inputs {
    pub parent: BlockId,
    pub payload: PayloadId,
    pub leader: MemberId,
    pub time: Time,
    pub lot: BlsSignature,
}

pub struct Decided {
    pub epoch: Epoch,
    pub round: Round,
    /// The block and our pieces of it, unless the proposal was invalid.
    pub block: Option<(Block, Share)>,
}

/// Whether `pool` may make a child of `parent` in that round and with that date.
pub fn may_follow(parent: &State, pool: &Pool, round: Round, time: Time) -> bool {
    let header = parent.header();
    time >= header.time + BLOCK_GAP
        && (header.epoch, header.round) < (pool.epoch(), round)
        && pool.federation().settings.epoch_of(header.height.next()) == pool.epoch()
}

impl Inputs {
    /// Decides the block of `committee`'s round, with nothing late. `parent` and `payload` are those that are named here.
    pub fn decide(&self, parent: &State, payload: &Payload, committee: &Committee, me: MemberId) -> Decided {
        let (pool, round, seats) = (committee.pool(), committee.round(), committee.seats_of(me));
        let opening = Opening { round, time: self.time, lot: self.lot, late: Late::default() };
        let is_leaders_vrf_output =
            self.lot.is_by([&pool.member(self.leader).voting], &committee.vrf_digest());
        let ran = is_leaders_vrf_output.then(|| parent.decide_for(seats, pool, &opening, payload));
        Decided { epoch: pool.epoch(), round, block: ran.map(|ran| (ran.block, ran.coded.share(seats))) }
    }
}

impl Decided {
    pub fn with_late(self, late: Late) -> Self {
        Self { block: self.block.map(|(block, share)| (block.with_late(late), share)), ..self }
    }
}
