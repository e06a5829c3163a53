//! Choosing a batcher in the next pool before its epoch begins.
//!
//! Within an epoch, a member soon leaves a batcher that is dead or swallows what it is sent. A new pool would undo all of that at
//! once, and callers would pay for the lesson again. So shortly before the edge, a member draws a few of the next batchers by
//! stake, and has each prove a nonce that no caller waits for. It begins the epoch with the nearest one that did.
//! A liar that passes, and swallows only afterwards, is left as it would be at any other time.
//! See journal/decisions/the-worst-seconds.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofs::pool::Pool;
use proofs::{ClaimedHeader, Epoch, Hash, PeerKey, Rule};

use super::batch::{Proof, proves};
use super::route::draw_racers;
use crate::mempool::{BEHIND_BLOCKS_MAX, Host};
use crate::runtime::{Chain, Context};
use crate::wire::{Advance, Answer, AskId, Message, Query};

/// By this many blocks before its epoch, every member of the next pool follows each block.
const BLOCKS_AHEAD: u64 = 12;

#[derive(Default)]
pub struct Audition {
    /// The epoch whose batchers were asked.
    epoch: Epoch,
    nonce: Hash,
    /// The ids of the questions for the time and for the proof. No one can answer either early.
    ids: Option<[AskId; 2]>,
    candidates: BTreeMap<PeerKey, Trial>,
    /// Those that have told the time, nearest first.
    by_nearness: Vec<PeerKey>,
    chosen: Option<PeerKey>,
}

enum Trial {
    Asked,
    /// The answer waits for our own chain to reach its block.
    Answered(Box<(ClaimedHeader, Proof)>),
    Passed,
}

/// The next pool, if it has auditions and begins within so many `blocks`. A batcher of release 0.2.0 would fail its audition.
fn next_pool_within(chain: &Chain, blocks: u64) -> Option<&Arc<Pool>> {
    let left = chain.stored.federation.settings.closing(chain.epoch()).since(chain.tip().height);
    let next = chain.pool(chain.epoch().next()).filter(|_| left <= blocks);
    next.filter(|pool| pool.is_large() && chain.tip().protocol.has(Rule::Auditions))
}

/// Whether other members may be trying us out. They may be a few blocks ahead of us.
pub fn is_candidate(cx: &Context<impl Host>) -> bool {
    let next = next_pool_within(cx.chain, BLOCKS_AHEAD + BEHIND_BLOCKS_MAX);
    next.is_some_and(|pool| pool.find(&cx.me.key).is_some_and(|me| pool.is_batcher(me)))
}

impl Audition {
    pub fn has_asked(&self, id: AskId) -> bool {
        self.ids.is_some_and(|ids| ids.contains(&id))
    }

    pub fn handle_answer(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        advance: Option<Box<Advance>>,
        answer: Answer,
    ) -> Option<()> {
        let trial = self.candidates.get_mut(&from)?;
        let proof = match answer {
            Answer::Fitness { may_vote: true, .. } if !self.by_nearness.contains(&from) => {
                self.by_nearness.push(from);
                return Some(());
            }
            Answer::Fresh(path) => (path, None),
            Answer::Indexed(path, index) => (path, Some(index)),
            _ => return None,
        };
        let header = advance.filter(|_| matches!(trial, Trial::Asked))?.header;
        cx.chain.handle_header(cx.now.tick, from, header.clone(), cx.out);
        *trial = Trial::Answered(Box::new((header, proof)));
        Some(())
    }

    /// Returns the best batcher for the next epoch, whenever that changes.
    pub fn advance(&mut self, cx: &mut Context<impl Host>) -> Option<(Epoch, PeerKey)> {
        if self.epoch <= cx.chain.epoch() {
            self.begin(cx);
            return None;
        }
        let (nonce, chain) = (self.nonce, &*cx.chain);
        self.candidates.retain(|_, trial| {
            let Trial::Answered(answer) = trial else { return true };
            let (sealed, proof) = &**answer;
            if sealed.leaf.header.height > chain.tip().height {
                return true;
            }
            let is_true = chain.check(sealed).is_some_and(|header| proves(chain, nonce, &header, proof));
            *trial = Trial::Passed;
            is_true
        });
        let has_passed = |key: &&PeerKey| matches!(self.candidates.get(key), Some(Trial::Passed));
        let best = *self.by_nearness.iter().find(has_passed)?;
        (self.chosen.replace(best) != Some(best)).then_some((self.epoch, best))
    }

    /// Members of the present pool take part too, since their clients are slow to see the epoch end.
    fn begin(&mut self, cx: &mut Context<impl Host>) -> Option<()> {
        let me = cx.me.key;
        let next = next_pool_within(cx.chain, BLOCKS_AHEAD).filter(|_| cx.chain.tip().quiet == 0)?.clone();
        *self = Self { epoch: next.epoch(), ..Self::default() };
        match next.find(&me) {
            Some(member) => (!next.is_batcher(member)).then_some(())?,
            None => cx.chain.latest_pool().find(&me).map(drop)?,
        }
        let (racers, known) = (draw_racers(cx, &next, None), cx.chain.tip().height);
        let ids = [(); 2].map(|()| AskId::of_race(cx.random() as u32));
        (self.ids, self.nonce) = (Some(ids), Hash::of("audition", &cx.random()));
        let queries = [Query::Fitness, Query::Fresh { nonce: self.nonce, is_urgent: false }];
        for (id, query) in ids.into_iter().zip(queries) {
            cx.out.send_all(racers.iter().copied(), Message::Ask { id, known, query });
        }
        self.candidates = racers.into_iter().map(|racer| (racer, Trial::Asked)).collect();
        Some(())
    }
}
