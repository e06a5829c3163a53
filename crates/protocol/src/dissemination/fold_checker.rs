//! Checking folds' witnesses for others, at a cost that no sender can drive up.
//!
//! A witness is checked only if the certified table has that very cut pending. The result is then remembered, so each
//! cut costs one true check however often it is sent. A sender whose witness fails is ignored for the rest of the
//! epoch. One witness is checked at a time, after all that a round is waiting for, and senders take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use proofs::compressed_fold::CompressedFold;
use proofs::fold::FoldResult;
use proofs::{Height, PeerKey, Round, Shard};

use super::Host;
use crate::ledger::State;
use crate::runtime::{Context, Urgency};

/// A sender may add a witness while it has less than this waiting.
const SENDER_BYTES_MAX: usize = 16 << 20;
/// Once this much is waiting in all, a sender is held to [`SENDER_BYTES_ASSURED`].
const BYTES_MAX: usize = 128 << 20;
/// Room for a witness of 256 KB and its compressed copy.
const SENDER_BYTES_ASSURED: usize = 512 << 10;
/// How long a witness waits for our tip to catch up with its sender's.
const WAITING_BLOCKS: u64 = 8;

/// Why a witness is checked.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// A keeper wants us to get a certificate for it.
    Carry,
    /// A carrier wants our signature, as a seat of this round.
    Attest(Round),
    /// Likewise, and the witness was so slow to come that we pass it on too.
    Relay(Round),
}

/// A fold that has been checked. It is good if it has a result.
pub struct CheckedFold {
    pub from: PeerKey,
    pub purpose: Purpose,
    pub fold: Arc<CompressedFold>,
    pub result: Option<FoldResult>,
}

struct Waiting {
    purpose: Purpose,
    fold: Arc<CompressedFold>,
    bytes: usize,
    heard_at: Height,
}

#[derive(Default)]
pub struct FoldChecker {
    waiting: BTreeMap<(PeerKey, Shard), Waiting>,
    /// The sender whose witness was checked last.
    turn: Option<PeerKey>,
    is_checking: bool,
    /// The results that the table would still accept, by shard and by the height of the cut.
    results: BTreeMap<(Shard, Height), FoldResult>,
    shunned: BTreeSet<PeerKey>,
    /// The tip at which `waiting` was last looked through, unless something has happened since.
    looked_at: Option<Height>,
}

/// A carrier passes a fold on as it came, so the fold must have a form that every seat can decode.
fn is_pending(tip: &State, fold: &CompressedFold) -> bool {
    let (from, last) = fold.span();
    let entry = tip.table.entry(fold.shard).filter(|_| fold.protocol() <= tip.header().protocol);
    entry.is_some_and(|entry| entry.folded == from && entry.cuts.iter().any(|cut| cut.link.height == last))
}

impl FoldChecker {
    pub fn receive(&mut self, tip: &State, from: PeerKey, purpose: Purpose, fold: Arc<CompressedFold>) {
        let bytes_of = |own: bool| {
            self.waiting
                .iter()
                .filter(|((sender, _), _)| !own || *sender == from)
                .map(|(_, each)| each.bytes)
                .sum()
        };
        let (own, all, bytes): (usize, usize, _) = (bytes_of(true), bytes_of(false), fold.memory_bytes());
        let has_room = own < SENDER_BYTES_MAX && (all < BYTES_MAX || own + bytes <= SENDER_BYTES_ASSURED);
        if has_room && !self.shunned.contains(&from) && tip.table.entry(fold.shard).is_some() {
            self.waiting
                .insert((from, fold.shard), Waiting { purpose, fold, bytes, heard_at: tip.id.height });
            self.looked_at = None;
        }
    }

    /// Whether a fold waits for a cut that our tip does not have.
    pub fn awaits_cut(&self, tip: &State) -> bool {
        self.waiting.values().any(|each| !is_pending(tip, &each.fold))
    }

    /// Starts the next check, and returns the folds that need none because their result is known.
    ///
    /// The witness of such a fold may be false all the same, so it must not be sent on. A carrier's is always checked.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, tip: &Arc<State>) -> Vec<CheckedFold> {
        if self.looked_at.replace(tip.id.height) == Some(tip.id.height) {
            return Vec::new();
        }
        let mut known = Vec::new();
        self.results.retain(|_, result| tip.table.accepts(result));
        self.waiting.retain(|(from, shard), Waiting { purpose, fold, heard_at, .. }| {
            let result = self.results.get(&(*shard, fold.span().1)).copied();
            if result.is_some() && matches!(purpose, Purpose::Attest(_)) {
                known.push(CheckedFold { from: *from, purpose: *purpose, fold: fold.clone(), result });
                return false;
            }
            is_pending(tip, fold) || tip.id.height.since(*heard_at) < WAITING_BLOCKS
        });

        let after = self.turn.map_or(Unbounded, |sender| Excluded((sender, Shard(u16::MAX))));
        let mut in_turn = self.waiting.range((after, Unbounded)).chain(&self.waiting);
        if !self.is_checking
            && let Some((&(from, shard), _)) = in_turn.find(|(_, each)| is_pending(tip, &each.fold))
            && let Some(Waiting { purpose, fold, .. }) = self.waiting.remove(&(from, shard))
        {
            (self.is_checking, self.turn) = (true, Some(from));
            let tip = tip.clone();
            cx.out.work(Urgency::Later, move || {
                let result = fold.check().ok().filter(|result| tip.table.accepts(result));
                CheckedFold { from, purpose, fold, result }
            });
        }
        known
    }

    /// The result of the fold up to a shard's cut at that height, if we have checked one.
    pub fn result(&self, cut: (Shard, Height)) -> Option<&FoldResult> {
        self.results.get(&cut)
    }

    /// Takes in the result of a job that [`Self::advance`] started.
    pub fn checked(&mut self, checked: &CheckedFold) {
        (self.is_checking, self.looked_at) = (false, None);
        if let Some(result) = checked.result {
            self.results.insert((result.shard, result.to.height), result);
        } else {
            self.shunned.insert(checked.from);
            self.waiting.retain(|(sender, _), _| *sender != checked.from);
        }
    }

    /// Forgets the old epoch's rounds, and its liars.
    pub fn enter_epoch(&mut self, is_member: bool) {
        self.waiting.retain(|_, each| is_member && matches!(each.purpose, Purpose::Carry));
        self.shunned.clear();
    }
}

#[cfg(test)]
mod tests {
    use fixtures::Log;
    use proofs::fold::Fold;

    use super::*;

    /// Offers a witness from `sender`, and says whether it was let in.
    fn is_heard(checker: &mut FoldChecker, log: &Log, sender: u8) -> bool {
        let (from, fold) = (PeerKey([sender; 32]), Arc::new(CompressedFold::from(log.fold("dock/1", 7))));
        checker.receive(&State::genesis(&log.genesis), from, Purpose::Carry, fold.clone());
        checker.waiting.contains_key(&(from, fold.shard))
    }

    #[test]
    fn senders_who_fill_the_queue_of_witnesses_keep_out_only_themselves() {
        let (log, mut checker) = (Log::busy(7), FoldChecker::default());
        for (sender, bytes) in [(1, SENDER_BYTES_MAX), (2, SENDER_BYTES_ASSURED), (3, BYTES_MAX)] {
            let (fold, heard_at) = (Arc::new(CompressedFold::from(log.fold("dock/1", 7))), Height(0));
            let waiting = Waiting { purpose: Purpose::Carry, fold, bytes, heard_at };
            checker.waiting.insert((PeerKey([sender; 32]), Shard(u16::MAX)), waiting);
            assert!(!is_heard(&mut checker, &log, 1));
        }
        assert_eq!([2, 3, 4].map(|sender| is_heard(&mut checker, &log, sender)), [false, false, true]);
    }

    #[test]
    fn a_full_queue_still_takes_a_witness_of_nearly_256_kb_with_its_compressed_copy() {
        let row = |nth: u32| proofs::row::Row {
            key: format!("dock/{nth:05}-{}", proofs::Hash::of("name", &nth).number()).parse().unwrap(),
            value: None,
            writer: Default::default(),
            position: proofs::Position { height: Height(1), index: nth },
        };
        let fold = |rows| {
            let runs = [proofs::run::Run::new(Shard(0), Height(1), Vec::from_iter((0..rows).map(row)))];
            let fold =
                Fold::prove(Shard(0), Default::default(), &runs, &Default::default(), &BTreeMap::new());
            Arc::new(CompressedFold::from(fold.unwrap()))
        };
        let fold = fold(100 * (240 << 10) / fold(100).plain_len() as u32);
        assert!((220 << 10..256 << 10).contains(&fold.plain_len()));
        let (mut checker, purpose) = (FoldChecker::default(), Purpose::Carry);
        let flood = Waiting { purpose, fold: fold.clone(), bytes: BYTES_MAX, heard_at: Height(0) };
        checker.waiting.insert((PeerKey([1; 32]), Shard(0)), flood);
        checker.receive(&State::genesis(&Log::default().genesis), PeerKey([2; 32]), purpose, fold);
        assert_eq!(checker.waiting.len(), 2);
    }

    #[test]
    fn a_dense_fold_is_not_carried_while_release_0_2_0_may_hold_seats() {
        for protocol in [proofs::Protocol::V3, proofs::Protocol::V4] {
            let mut log = Log::new(fixtures::found_on(protocol, &[(1, 1); 4], fixtures::settings()));
            (0..7).for_each(|_| {
                _ = log.add(&Vec::from_iter((0..9).map(|nth| log.sign(0, &format!("dock/{nth}=1")))))
            });
            let tip = proofs::codec::decode::<crate::ledger::StateTransfer>(&proofs::codec::encode(
                &log.tip.snapshot(),
            ));
            let tip = tip.unwrap().verify(log.genesis.pool().federation(), &log.certified(7)).unwrap();
            let [old, dense] = [proofs::Protocol::V3, proofs::Protocol::V4]
                .map(|form| is_pending(&tip, &CompressedFold::under(form, log.fold("dock/1", 7))));
            assert_eq!((old, dense), (true, protocol.has(proofs::Rule::DenseFolds)));
        }
    }

    #[test]
    fn a_false_witness_is_the_last_that_its_sender_has_checked_in_that_epoch() {
        let (log, mut checker, from) = (Log::busy(7), FoldChecker::default(), PeerKey([1; 32]));
        assert!(is_heard(&mut checker, &log, 1));
        let fold = Arc::new(CompressedFold::from(log.fold("dock/1", 7)));
        checker.checked(&CheckedFold { from, purpose: Purpose::Carry, fold, result: None });
        assert_eq!([1, 2].map(|sender| is_heard(&mut checker, &log, sender)), [false, true]);
        checker.enter_epoch(true);
        assert!(is_heard(&mut checker, &log, 1));
    }
}
