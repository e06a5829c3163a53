//! The outcomes of the last few hundred blocks, which answer "did it book?".
//!
//! A delta may come without its outcomes, and the state must not wait for them. A batcher then asks for them afresh.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use proofs::codec::List;
use proofs::outcome::{Outcome, OutcomeTree, Outcomes, Search};
use proofs::transaction::{TransactionId, WINDOW_BLOCKS};
use proofs::{BlockId, Height, PeerKey};

use super::Host;
use super::clients::{Client, turn_back};
use crate::ledger::{Block, StateDelta};
use crate::runtime::{Context, Tick, ms};
use crate::wire::{Answer, AskId, Cannot, Message, Rejection, SeatMessage};

const BLOCKS_MAX: usize = 256;
/// A search stops once it has had to hash this many outcomes again. Its asker goes on from there.
const SEARCH_HASHED_MAX: usize = 16_384;
/// Under load, only this many blocks are sure to be kept: a window, and half as long again to ask about it.
const BLOCKS_ASSURED: usize = 3 * WINDOW_BLOCKS as usize / 2;
const OUTCOMES_SPARE: usize = (8 << 20) / size_of::<Outcome>();
/// At the heaviest loads this bound comes first, and still leaves a whole window.
const OUTCOMES_MAX: usize = (64 << 20) / size_of::<Outcome>();
/// A block's outcomes are asked for this often, while members are likely to hold its delta.
const ASK_GAP: Duration = ms(300);
const ASKS_MAX: u32 = 12;
const ASKED_BLOCKS: usize = 40;

#[derive(Clone)]
struct Kept {
    outcomes: Outcomes,
    /// A trie is four times the size of its outcomes, so it is kept only while the block itself is.
    tree: Weak<OutcomeTree>,
    /// While the outcomes are missing, how often they have been asked for.
    asks: Option<u32>,
}

impl Kept {
    fn tree(&self) -> Arc<OutcomeTree> {
        self.tree.upgrade().unwrap_or_else(|| Arc::new(self.outcomes.tree()))
    }
}

#[derive(Default)]
pub struct RecentOutcomes {
    /// Of consecutive heights.
    blocks: VecDeque<(Height, Kept)>,
    count: usize,
    /// Who may answer for which block's outcomes. Only one answer is hashed for each question.
    asked: Option<(PeerKey, BlockId)>,
    ask_at: Tick,
}

impl RecentOutcomes {
    pub fn push(&mut self, block: &Block) {
        let (height, outcomes) = (block.state.id.height, block.step.changes.outcomes.clone());
        if self.blocks.back().is_some_and(|(last, _)| last.next() != height) {
            *self = Self::default();
        }
        self.count += outcomes.all().len();
        let (tree, asks) = (Arc::downgrade(&block.outcomes), (!block.step.has_outcomes()).then_some(0));
        self.blocks.push_back((height, Kept { outcomes, tree, asks }));
        let blocks_max = |count| if count > OUTCOMES_SPARE { BLOCKS_ASSURED } else { BLOCKS_MAX };
        while self.blocks.len() > blocks_max(self.count) || self.count > OUTCOMES_MAX {
            self.count -= self.blocks.pop_front().map_or(0, |(_, kept)| kept.outcomes.all().len());
        }
    }

    /// Asks one of its voters for a recent block's outcomes, if any are missing.
    pub fn seek(&mut self, cx: &mut Context<impl Host>) -> Option<()> {
        let recent = self.blocks.iter_mut().rev().take(ASKED_BLOCKS);
        let lacking = recent.filter_map(|(height, kept)| Some((*height, kept.asks.as_mut()?)));
        let (height, asks) = lacking.filter(|(_, asks)| **asks < ASKS_MAX).min_by_key(|(_, asks)| **asks)?;
        cx.is_time(self.ask_at).then_some(())?;
        (*asks, self.ask_at) = (*asks + 1, cx.wake_by(cx.now.tick + ASK_GAP));
        let header = cx.chain.recent.get(height)?;
        let (to, votes) = (header.id(), header.claim().votes);
        let pool = cx.chain.pool(votes.statement.epoch)?;
        let voters = pool.committee(votes.statement.round).holders_of(votes.seats.iter());
        let voters =
            Vec::from_iter(voters.into_iter().map(|id| pool.key(id)).filter(|key| *key != cx.me.key));
        let voter = *cx.pick(&voters)?;
        self.asked = Some((voter, to));
        cx.out.send(voter, SeatMessage::WantDeltas { after: height.previous(), to });
        Some(())
    }

    /// Takes the outcomes from a delta, if they are the ones that [`Self::seek`] has asked for.
    pub fn handle_delta(&mut self, from: PeerKey, step: &StateDelta) -> Option<()> {
        let is_answer = |(asked, id): &mut (_, BlockId)| {
            *asked == from && step.leaf.is_well_formed() && step.leaf.id() == *id
        };
        let ((_, id), outcomes) = (self.asked.take_if(is_answer)?, &step.changes.outcomes);
        let (_, kept) = self.blocks.iter_mut().rfind(|(height, _)| *height == id.height)?;
        (outcomes.tree().root() == step.leaf.header.outcomes).then(|| {
            *kept = Kept { outcomes: outcomes.clone(), tree: Weak::new(), asks: None };
            self.count += outcomes.all().len();
        })
    }

    fn after(&self, height: Height) -> impl Iterator<Item = &(Height, Kept)> {
        self.blocks.range(self.blocks.partition_point(|(each, _)| *each <= height)..)
    }

    /// The first block after `read_height` that gave `id` an outcome.
    pub fn find(&self, id: &TransactionId, read_height: Height) -> Option<Height> {
        self.after(read_height).find(|(_, kept)| kept.outcomes.get(id).is_some()).map(|(height, _)| *height)
    }

    /// Answers transactions that were submitted after they had been decided.
    pub fn send_receipts_again(
        &self,
        cx: &mut Context<impl Host>,
        decided: Vec<(Height, Client, TransactionId)>,
    ) {
        let mut by_block = BTreeMap::<Height, BTreeMap<PeerKey, (Height, Vec<_>)>>::new();
        for (height, client, id) in decided {
            by_block
                .entry(height)
                .or_default()
                .entry(client.key)
                .or_insert((client.known, Vec::new()))
                .1
                .push(id);
        }
        for (height, clients) in by_block {
            // A proxy would hold silence against us.
            let refusals = Vec::from_iter(
                clients
                    .iter()
                    .flat_map(|(client, (_, ids))| ids.iter().map(|id| (*client, *id, Rejection::Crowded))),
            );
            let Some((header, (_, outcomes))) = cx
                .chain
                .recent
                .get(height)
                .filter(|header| header.is_sealed())
                .zip(self.after(height.previous()).next())
            else {
                turn_back(cx, refusals);
                continue;
            };
            let advance = |(client, (known, ids))| (client, cx.chain.recent.advance(known, header), ids);
            let (clients, outcomes): (Vec<(_, _, Vec<_>)>, _) =
                (clients.into_iter().map(advance).collect(), outcomes.clone());
            let Some(&(first, ..)) = clients.first() else { continue };
            let is_served = cx.serve(&first, move || {
                let tree = outcomes.tree();
                let receipts = |(client, advance, ids): (_, _, Vec<_>)| {
                    (client, Message::Receipts { advance, outcomes: tree.prove(&ids) })
                };
                clients.into_iter().map(receipts).collect()
            });
            if !is_served {
                turn_back(cx, refusals);
            }
        }
    }

    /// Answers [`crate::wire::Query::Outcome`].
    pub fn search(
        &self,
        cx: &mut Context<impl Host>,
        asker: Client,
        ask: AskId,
        id: TransactionId,
        after: Height,
    ) -> Result<(), Cannot> {
        let (mut blocks, mut hashed) = (Vec::new(), 0);
        for (height, kept) in self.after(after).take(WINDOW_BLOCKS as usize + 1) {
            match (kept.asks, blocks.is_empty()) {
                (Some(_), true) => return Err(Cannot::NotHeld),
                (Some(_), false) => break,
                (None, _) => {}
            }
            blocks.push((cx.chain.recent.get(*height).ok_or(Cannot::NotHeld)?.clone(), kept.clone()));
            hashed += if kept.tree.strong_count() == 0 { kept.outcomes.all().len() } else { 0 };
            if kept.outcomes.get(&id).is_some() || hashed >= SEARCH_HASHED_MAX {
                break;
            }
        }
        // The last header is shown with its votes, and one that was vouched for by a later block has none.
        while blocks.last().is_some_and(|(header, _)| !header.is_sealed()) {
            blocks.pop();
            if blocks.is_empty() {
                return Err(Cannot::NotHeld);
            }
        }
        let (Some((first, _)), Some((last, _))) = (blocks.first(), blocks.last()) else {
            return Err(self.blocks.back().map_or(Cannot::NotHeld, |(height, _)| Cannot::Behind(*height)));
        };
        if first.height != after.next() {
            return Err(Cannot::NotHeld);
        }
        let (before, advance) =
            (first.leaf().before.clone(), Some(cx.chain.recent.advance(asker.known, last)));
        let is_started = cx.serve(&asker.key, move || {
            let blocks = blocks
                .iter()
                .map(|(header, outcomes)| (header.header().clone(), outcomes.tree().prove(&[id])));
            let answer = Answer::Outcome(Search { before, blocks: List::first_of(blocks) });
            vec![(asker.key, Message::Answer { id: ask, advance, answer })]
        });
        if is_started { Ok(()) } else { Err(Cannot::Busy) }
    }
}
