//! A member's part: it keeps each nonce until a read index or a certified block commits to it.
//!
//! Nonces wait in a [`fair::Queue`], so a flood displaces only itself. Trees are small and are sealed a gap apart, which
//! bounds the work that any flood can cause: about 5,000 answers a second, and 80 messages to leaders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::caller::{Class, Payer};
use proofs::codec::List;
use proofs::fresh::{NoncePath, NonceTree};
use proofs::pool::MemberId;
use proofs::read_index::ReadIndex;
use proofs::{BrokerId, Epoch, Height, PeerKey, Round, Rule};

use super::audition::is_candidate;
use super::batch::{Forwarded, GatheredNonces, Request};
use super::route::Route;
use crate::consensus::{BLOCK_GAP, Schedule};
use crate::mempool::{BEHIND_BLOCKS_MAX, Host, Mempool};
use crate::runtime::{Context, Tick, ms};
use crate::wire::{
    Advance, Answer, AskId, Cannot, Message, NONCE_ROOTS_MAX, NonceRoots, Query, RootsTaken, SeatMessage,
};

/// One for each link that a peer takes. So many are sealed in under a second.
const QUEUED_MAX: usize = 4096;
const BATCH_NONCES_MAX: usize = 128;
/// The time from one tree to the next, if a caller is waiting or the tree is full. Otherwise it is a block's.
const BATCH_GAP: Duration = ms(25);
/// An honest batcher has nearly always answered within this many blocks.
const ANSWER_BLOCKS: u64 = 8;
/// How many rounds' leaders may still say what they took.
const LEADERS_MAX: usize = 4;

const _: () = assert!(BATCH_NONCES_MAX <= NonceTree::LEAVES_MAX && NONCE_ROOTS_MAX <= NonceTree::LEAVES_MAX);

pub struct Prover {
    queue: fair::Queue<Class, Option<BrokerId>, PeerKey, Request>,
    /// Whether an urgent nonce has come since the queue was last empty.
    is_urgent: bool,
    sealed_at: Tick,
    batches: Vec<GatheredNonces>,
    /// Whom we have lately sent roots to, as a batcher.
    leaders: BTreeMap<(Epoch, Round), MemberId>,
    /// Whom we hand roots to otherwise.
    pub route: Route,
    queries: u32,
    /// The batches have been compared with the headers up to this height.
    settled: Height,
}

impl Default for Prover {
    fn default() -> Self {
        let (is_urgent, sealed_at, batches, leaders, route, queries, settled) = Default::default();
        let queue = fair::Queue::new(QUEUED_MAX);
        Self { queue, is_urgent, sealed_at, batches, leaders, route, queries, settled }
    }
}

impl Prover {
    /// Whether no client waits for a proof.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.batches.is_empty()
    }

    pub fn handle_request(&mut self, cx: &mut Context<impl Host>, payer: Payer, request: Request) {
        let (chain, client) = (&*cx.chain, request.client);
        // Only a batcher takes another member's root, so roots do not go round in circles. One of the next pool is being tried out.
        let is_ours = match chain.is_member(&client.key) {
            true => Mempool::is_batching(cx) || is_candidate(cx),
            false => chain.is_member(&cx.me.key),
        };
        if client.known > chain.tip().height.plus(BEHIND_BLOCKS_MAX) {
            request.refuse(cx, Cannot::Behind(chain.tip().height));
        } else if !is_ours || !chain.latest_pool().protocol().has(Rule::SharedFreshness) {
            request.refuse(cx, Cannot::NotHeld);
        } else {
            self.is_urgent |= request.is_urgent;
            self.queue.push(payer, request, 1).iter().for_each(|each| each.item.refuse(cx, Cannot::Busy));
        }
    }

    /// A leader has put roots of ours in its proposal, or in an `index`.
    pub fn handle_taken(
        &mut self,
        from: MemberId,
        taken: RootsTaken,
        index: Option<Arc<ReadIndex>>,
    ) -> Option<()> {
        let round = (taken.epoch, taken.round);
        self.leaders.get(&round).filter(|leader| **leader == from)?;
        let (tree, above) = (NonceTree::new(taken.roots.to_vec()), NoncePath::default().above(taken.branch)?);
        let block_root = above.root(tree.root()).ok()?;
        for (root, branch) in taken.roots.into_iter().zip(tree.branches()) {
            let path = above.above(branch)?;
            for batch in self.batches.iter_mut().filter(|batch| batch.root == root) {
                match &index {
                    // Only the first is tried, since each costs a pairing.
                    Some(_) => _ = batch.indexed.entry(round).or_insert(Some((path.clone(), index.clone()))),
                    None => _ = batch.taken.insert(round, (block_root, path.clone())),
                }
            }
        }
        // The block's certificate may have overtaken this message.
        self.settled = self.settled.minus(LEADERS_MAX as u64);
        Some(())
    }

    /// A batcher's answer to a root of ours.
    pub fn handle_answer(
        &mut self,
        cx: &mut Context<impl Host>,
        (from, id): (PeerKey, AskId),
        advance: Option<Box<Advance>>,
        answer: Answer,
    ) {
        let is_asked = |each: &Forwarded| (each.to, each.id) == (from, id) && each.answer.is_none();
        let (advance, proof) = match (advance, answer) {
            (Some(advance), Answer::Fresh(path)) => (advance, (path, None)),
            (Some(advance), Answer::Indexed(path, index)) => (advance, (path, Some(index))),
            _ => return self.give_up(cx, is_asked),
        };
        let mut forwarded = self.batches.iter_mut().flat_map(|batch| &mut batch.forwarded);
        if let Some(forwarded) = forwarded.find(|each| is_asked(each)) {
            cx.chain.handle_header(cx.now.tick, from, advance.header.clone(), cx.out);
            forwarded.answer = Some((advance.header, proof));
        }
    }

    pub fn link_down(&mut self, cx: &mut Context<impl Host>, peer: PeerKey) {
        self.route.disqualify(peer);
        self.give_up(cx, |each| each.to == peer && each.answer.is_none());
    }

    /// Refuses the batches whose batcher `has_failed`, and leaves that batcher.
    fn give_up(&mut self, cx: &mut Context<impl Host>, has_failed: impl Fn(&Forwarded) -> bool) {
        for batch in self.batches.extract_if(.., |batch| batch.forwarded.as_ref().is_some_and(&has_failed)) {
            batch.refuse(cx);
            batch.forwarded.into_iter().for_each(|each| self.route.leave(each.to));
        }
    }

    /// Does whatever has become possible. `schedule` is a batcher's.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, schedule: Option<&Schedule>) {
        self.settle(cx);
        let gap = if self.is_urgent || self.queue.len() >= BATCH_NONCES_MAX { BATCH_GAP } else { BLOCK_GAP };
        if !self.queue.is_empty() && self.batches.len() < NONCE_ROOTS_MAX && cx.is_time(self.sealed_at + gap)
        {
            self.batches.push(GatheredNonces::new(self.queue.take(BATCH_NONCES_MAX)));
            self.sealed_at = cx.now.tick;
            match self.queue.is_empty() {
                true => self.is_urgent = false,
                false => _ = cx.wake_by(cx.now.tick + BATCH_GAP),
            }
        }
        match schedule {
            Some(schedule) => self.send_to_leaders(cx, schedule),
            None => self.forward(cx),
        }
    }

    /// Answers for the batches that certified blocks commit to. Time is counted in blocks, so a stall changes nothing.
    fn settle(&mut self, cx: &mut Context<impl Host>) {
        let tip = cx.chain.tip().height;
        let unseen = std::mem::replace(&mut self.settled, tip).max(tip.minus(ANSWER_BLOCKS)).next();
        for height in unseen.through(tip) {
            if let Some(header) = cx.chain.recent.get(height).cloned() {
                self.batches.retain_mut(|batch| !batch.settle(cx, &header));
            }
        }
        let mut refuted = Vec::new();
        self.batches.retain(|batch| {
            let Some(Forwarded { to, id, answer: Some((sealed, proof)), .. }) = &batch.forwarded else {
                return true;
            };
            if sealed.leaf.header.height > tip {
                return true;
            }
            let answered = cx.chain.check(sealed).and_then(|header| batch.answer(cx, &header, proof));
            match answered {
                Some(()) => self.route.note_proof(*to),
                None => refuted.push(*id),
            }
            answered.is_none()
        });
        self.give_up(cx, |each| refuted.contains(&each.id) || tip.since(each.since) >= ANSWER_BLOCKS);
    }

    /// Once in each round, sends the roots that no block is thought to have. The next round's leader gets them too, since
    /// the present one may have proposed already, or may be dead or lying. That spare copy wakes no one.
    fn send_to_leaders(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule) {
        let (epoch, present) = (schedule.pool().epoch(), schedule.round());
        let (mut roots, mut is_urgent) = (Vec::new(), false);
        for batch in self.batches.iter_mut().filter(|batch| batch.sent_in != Some((epoch, present))) {
            schedule.parent.iter().for_each(|parent| batch.follow(parent.header(), (epoch, present)));
            if batch.taken.is_empty() {
                (batch.sent_in, batch.forwarded) = (Some((epoch, present)), None);
                roots.push(batch.root);
                is_urgent |= batch.is_urgent;
            }
        }
        if roots.is_empty() {
            return;
        }
        let roots = List::new(roots).expect("there are no more batches");
        let has_index = schedule.pool().protocol().has(Rule::ReadIndex);
        for round in [present, present.next()] {
            let leader = schedule.leader_of(round).expect("the next leader is known");
            self.leaders.insert((epoch, round), leader);
            let sent = NonceRoots { epoch, round, roots: roots.clone(), is_urgent };
            let message = match round == present {
                true => SeatMessage::NonceRoots(sent),
                false if has_index => SeatMessage::SpareRoots(sent),
                false => SeatMessage::NonceRoots(NonceRoots { is_urgent: false, ..sent }),
            };
            cx.out.send(schedule.pool().key(leader), message);
        }
        while self.leaders.len() > LEADERS_MAX {
            self.leaders.pop_first();
        }
    }

    /// Hands each new root to a batcher, once. If that fails, the clients ask again.
    fn forward(&mut self, cx: &mut Context<impl Host>) {
        for batch in self.batches.iter_mut().filter(|batch| batch.forwarded.is_none()) {
            let (pool, since) = (cx.chain.latest_pool().clone(), cx.chain.tip().height);
            let to = self.route.batcher(cx, &pool);
            // A batcher that takes no part in the rounds has no one to turn to, and its clients will ask others.
            if to == cx.me.key {
                return;
            }
            self.queries = self.queries.wrapping_add(1);
            let id = AskId::of_root(self.queries);
            let query = Query::Fresh { nonce: batch.root, is_urgent: batch.is_urgent };
            cx.out.send(to, Message::Ask { id, known: since, query });
            batch.forwarded = Some(Forwarded { to, id, since, answer: None });
        }
    }
}
