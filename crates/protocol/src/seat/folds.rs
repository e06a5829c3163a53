//! A member's two parts in folding: it carries keepers' folds, and it signs for those that other carriers show it.

use std::sync::Arc;

use proofs::compressed_fold::CompressedFold;
use proofs::fold::FoldResult;
use proofs::{Height, PeerKey, Round, Shard};

use super::Host;
use crate::consensus::{Pacemaker, ROUNDS_AHEAD, Schedule};
use crate::dissemination::{Carrier, CheckedFold, FoldChecker, Purpose};
use crate::keeper::{CARRIER_CREWS, crew_of};
use crate::ledger::{FOLD_CERTIFICATE_ROUNDS, FoldCertificate, State};
use crate::runtime::Context;
use crate::wire::SeatMessage;

#[derive(Default)]
pub struct Folds {
    checker: FoldChecker,
    pub carrier: Carrier,
}

/// Whether we hold a seat in `round`, which must not be far ahead.
fn has_seat(schedule: &Schedule, round: Round) -> bool {
    round <= schedule.round().plus(ROUNDS_AHEAD) && schedule.pool().committee(round).has(schedule.me)
}

fn attest(
    cx: &mut Context<impl Host>,
    schedule: &Schedule,
    carrier: PeerKey,
    round: Round,
    result: &FoldResult,
) {
    if schedule.round().since(round) <= FOLD_CERTIFICATE_ROUNDS {
        let (pool, shard) = (schedule.pool(), result.shard);
        let signature = cx.me.secret.sign(&FoldCertificate::digest(pool, round, result));
        cx.out.send(carrier, SeatMessage::Attestation { epoch: pool.epoch(), round, shard, signature });
    }
}

impl Folds {
    /// Takes a fold from one of its shard's keepers, unless we carry one for that shard already. A keeper has only a
    /// few carriers, since each sends its witness on many times.
    pub fn handle_keeper(
        &mut self,
        schedule: &Schedule,
        tip: &State,
        from: PeerKey,
        fold: Arc<CompressedFold>,
    ) {
        let (pool, me) = (schedule.pool(), schedule.me);
        let is_ours = |id| {
            pool.key(me) == from
                || (0..CARRIER_CREWS).any(|nth| crew_of(pool, id, nth).any(|each| each == me))
        };
        let keeps =
            |(id, _)| is_ours(id) && tip.registry.entry(id).is_some_and(|it| it.held().contains(&fold.shard));
        if tip.registry.find(&from).is_some_and(keeps) && !self.carrier.has(fold.shard) {
            self.checker.receive(tip, from, Purpose::Carry, fold);
        }
    }

    pub fn handle_witness(
        &mut self,
        schedule: &Schedule,
        tip: &State,
        from: PeerKey,
        round: Round,
        fold: Arc<CompressedFold>,
    ) {
        // One that has taken too long for its round is checked all the same, since its carrier will ask again.
        if has_seat(schedule, round) {
            let is_relayed = self.carrier.would_relay(schedule, round, &fold);
            self.checker.receive(
                tip,
                from,
                if is_relayed { Purpose::Relay(round) } else { Purpose::Attest(round) },
                fold,
            );
        }
    }

    pub fn handle_want(
        &self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        from: PeerKey,
        round: Round,
        cut: (Shard, Height),
    ) {
        if let Some(result) = self.checker.result(cut).filter(|_| has_seat(schedule, round)) {
            attest(cx, schedule, from, round, result);
        }
    }

    pub fn checked(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: Option<&Schedule>,
        checked: CheckedFold,
    ) {
        self.checker.checked(&checked);
        if let Some(schedule) = schedule {
            self.act_on(cx, schedule, checked);
        }
    }

    fn act_on(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule, checked: CheckedFold) {
        let CheckedFold { from, purpose, fold, result: Some(result) } = checked else { return };
        match purpose {
            Purpose::Carry => self.carrier.carry(schedule, fold, result),
            Purpose::Relay(round) => {
                attest(cx, schedule, from, round, &result);
                self.carrier.relay(schedule, round, fold, result);
            }
            Purpose::Attest(round) => attest(cx, schedule, from, round, &result),
        }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        pacemaker: &Pacemaker,
        tip: &Arc<State>,
    ) {
        for known in self.checker.advance(cx, tip) {
            self.act_on(cx, schedule, known);
        }
        self.carrier.advance(cx, schedule, pacemaker, tip);
    }

    /// Whether a fold is waiting for the next certified block.
    pub fn need_tip(&self, tip: &State) -> bool {
        !self.carrier.is_idle() || self.checker.awaits_cut(tip)
    }

    /// A carrier that is in the new pool too goes on with its folds.
    pub fn enter_epoch(&mut self, is_member: bool) {
        self.checker.enter_epoch(is_member);
        if !is_member {
            self.carrier = Carrier::default();
        }
    }
}
