//! Working out a shard's next trees, and taking turns to show the seats that they are right.
//!
//! A cut fixes the next tree, so every keeper makes it at once and has it ready when the table names it. One
//! keeper sends the fold. While the cut stays pending the others step in, twice as many each time.

use std::sync::Arc;

use proofs::Height;
use proofs::codec::encoded_len;
use proofs::compressed_fold::CompressedFold;
use proofs::run::Link;

use super::{Holding, Stage};
use crate::consensus::BLOCK_GAP;
use crate::dissemination::SLOW_BYTES_A_SECOND;
use crate::keeper::job::Job;
use crate::keeper::{CARRIER_CREWS, Context, Effect};
use crate::wire::SeatMessage;

/// Counted in blocks, so that no one steps in while the log stands still. A fold lands in about half of this. One
/// sent twice costs 70 seats its bytes twice, and the keeper whose turn it is may see the cut 16 blocks late, so
/// keepers wait a period if that is longer.
const STEP_IN_BLOCKS_MIN: u64 = 8;
const STEP_IN_BLOCKS_MAX: u64 = 24;
const RESEND_BLOCKS: u64 = 32;

/// When this keeper is to send a fold from the tree as of `from`.
pub struct FoldDue {
    from: Link,
    at: Height,
    sent: usize,
}

impl Holding {
    pub fn fold(&mut self, context: &mut Context) {
        let (Stage::Serving(versions), Some(newest)) = (&mut self.stage, self.entries.values().next_back())
        else {
            return;
        };
        let entry = &newest.entry;
        let cuts = entry.cuts.iter().map(|cut| cut.link).filter(|cut| self.chain.up_to(*cut).is_some());

        let last = versions.newest();
        let folded = self.chain.up_to(entry.folded).map(|_| entry.folded);
        if versions.folding.is_none()
            && let Some(to) =
                folded.into_iter().chain(cuts.clone()).find(|link| link.height > last.link.height)
        {
            let runs = self.chain.between(last.link.height, to.height);
            context.effects.push(Effect::Work(Job::fold(&context.disk, self.spell, last, runs, to)));
            versions.folding = Some(last.link.height);
        }

        self.turn.take_if(|turn| turn.from != entry.folded);
        let Some(last_cut) = cuts.clone().next_back() else { return };
        let turn = self.turn.get_or_insert_with(|| {
            let lot = (entry.folded.hash.number() >> 1) + u64::from(self.spell.shard.0) + self.place as u64;
            let rank = lot % (self.fellows.len() as u64 + 1);
            let step_in =
                context.pool.federation().settings.fold_period.clamp(STEP_IN_BLOCKS_MIN, STEP_IN_BLOCKS_MAX);
            FoldDue {
                from: entry.folded,
                at: newest.height.plus(step_in * u64::from((rank + 1).ilog2())),
                sent: 0,
            }
        });
        if newest.height >= turn.at
            && versions.proving.is_none()
            && let Some(version) = versions.of(entry)
        {
            let runs = self.chain.between(entry.folded.height, last_cut.height);
            let (cuts, protocol) = (cuts.map(|cut| cut.height).collect(), context.recent.tip().protocol);
            context.effects.push(Effect::Work(Job::prove(
                &context.disk,
                self.spell,
                version,
                (runs, cuts),
                protocol,
            )));
            versions.proving = Some(entry.folded.height);
            turn.at = newest.height.plus(RESEND_BLOCKS);
        }
    }

    pub fn send_fold(&mut self, fold: Arc<CompressedFold>, context: &mut Context) {
        if let Some(turn) = &mut self.turn {
            // A large one gets the time that a slow link needs, so that copies do not pile up.
            let slowly_ms = encoded_len(&fold) / (SLOW_BYTES_A_SECOND / 1000);
            turn.at = turn.at.plus(slowly_ms as u64 / BLOCK_GAP.as_millis() as u64);
            context.send_to_pool(turn.sent % CARRIER_CREWS, SeatMessage::Fold(fold).into());
            turn.sent += 1;
        }
    }
}
