//! A proxy: a member that passes its clients' transactions to a batcher, and brings their receipts back.
//!
//! So clients spread over the whole pool, while only a few dozen members follow every round, get every block's outcomes
//! and talk to the leader. A proxy is an ordinary client of its batcher, and checks each receipt before passing it on.
//!
//! A proxy never sends anything twice by itself, so it multiplies no load. It leaves a batcher only for what no one broker can
//! make an honest batcher do. Otherwise a flood could steer every proxy to an accomplice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::caller::{Class, Payer};
use proofs::codec::{List, encoded_len};
use proofs::outcome::OutcomeProof;
use proofs::pool::Pool;
use proofs::transaction::{BadTransaction, SignedTransaction, Transaction, TransactionId};
use proofs::{BrokerId, ClaimedHeader, Epoch, Height, PeerKey};
use smallvec::SmallVec;

use super::backlog::MISSES_MAX;
use super::clients::{Client, Waiting};
use super::delays::Delays;
use super::ingress::carrying_weight;
use super::record::Record;
use super::{BEHIND_BLOCKS_MAX, Host, PART_WEIGHT, QUEUE_WEIGHT};
use crate::consensus::BLOCK_GAP;
use crate::runtime::{Chain, Context};
use crate::wire::{MESSAGE_TRANSACTIONS_MAX, Message, Rejection, Submission};

/// From its submission, a transaction is usually certified within this many blocks.
const PIPELINE_BLOCKS: u64 = 4;
/// By then an honest batcher has sent a receipt or a refusal.
const ANSWER_BLOCKS: u64 = MISSES_MAX + PIPELINE_BLOCKS;
/// Our own tip may lag, so only blocks beyond these count as a delay.
const PROMPT_BLOCKS: u64 = PIPELINE_BLOCKS + 1;
/// Receipts wait for our own chain to reach their block, since a client needs that block tied to its own.
const EARLY_RECEIPTS_MAX: usize = 16;
const RECEIPTS_BYTES_MAX: usize = MESSAGE_TRANSACTIONS_MAX << 10;

/// The pools whose batchers take transactions: the present one and, once a transaction may miss its last payload, the
/// next. The one who sends it may be a block or two ahead of us.
pub fn open_pools(chain: &Chain) -> impl Iterator<Item = &Arc<Pool>> {
    pools_within(chain, PIPELINE_BLOCKS + 2)
}

fn pools_within(chain: &Chain, blocks: u64) -> impl Iterator<Item = &Arc<Pool>> {
    let (epoch, settings) = (chain.epoch(), chain.stored.federation.settings);
    let next = (settings.closing(epoch).since(chain.tip().height) < blocks).then(|| epoch.next());
    let pools = [epoch].into_iter().chain(next).filter_map(|epoch| chain.pool(epoch));
    pools.filter(|pool| pool.check_known().is_ok())
}

/// Strangers count as one more broker.
type Sender = ((), (Class, Option<BrokerId>), PeerKey);

fn sender((class, broker, key): &Payer) -> Sender {
    ((), (*class, *broker), *key)
}

struct Forwarded {
    sender: Sender,
    /// Our tip when it was last sent, or its read height if that is later.
    since: Height,
    /// The batchers that owe an answer: one, or two at an epoch's edge.
    holders: SmallVec<[PeerKey; 2]>,
}

pub struct Proxy {
    /// A refused transaction keeps its room until its time is up, so a flood passes at a few megabytes in as many blocks.
    room: fair::Queue<(), (Class, Option<BrokerId>), PeerKey, TransactionId>,
    /// The same transactions as in `room`.
    forwarded: BTreeMap<TransactionId, Forwarded>,
    waiting: Waiting,
    batchers: BTreeMap<Epoch, (PeerKey, Record)>,
    /// The next message for each batcher, and its bytes.
    unsent: BTreeMap<PeerKey, (Vec<Submission>, usize)>,
    /// Receipts that await their block. They are unchecked, so no batcher's may displace those of one that has fewer.
    early: fair::Queue<(), (), PeerKey, (ClaimedHeader, OutcomeProof)>,
    swept: Height,
    delays: Delays<(Class, Option<BrokerId>), PeerKey>,
}

impl Default for Proxy {
    fn default() -> Self {
        let (forwarded, waiting, batchers, unsent) = Default::default();
        Self {
            room: fair::Queue::new(usize::MAX),
            forwarded,
            waiting,
            batchers,
            unsent,
            early: fair::Queue::new(EARLY_RECEIPTS_MAX),
            swept: Height(0),
            delays: Delays::default(),
        }
    }
}

pub fn draw_batcher(cx: &mut Context<impl Host>, pool: &Pool) -> PeerKey {
    if pool.find(&cx.me.key).is_some_and(|me| pool.is_batcher(me)) {
        return cx.me.key;
    }
    let all = pool.batchers_by_stake();
    let present = &all[..all.partition_point(|id| pool.member(*id).is_present)];
    pool.key(*cx.pick(if present.is_empty() { all } else { present }).expect("a pool has batchers"))
}

fn submit(cx: &mut Context<impl Host>, batcher: PeerKey, submissions: Vec<Submission>) {
    let transactions = List::new(submissions).expect("a full message is sent at once");
    cx.out.send(batcher, Message::Submit { known: cx.chain.tip().height, transactions });
}

impl Proxy {
    /// Whether no client waits for a receipt, for which our chain would have to be up to date.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has_room(&self, payer: &Payer, transaction: &Transaction) -> bool {
        self.room.has_room(&sender(payer), carrying_weight(transaction), QUEUE_WEIGHT)
    }

    /// How long a transaction of `payer`'s is likely to wait at the batcher.
    pub fn wait_of(&self, payer: &Payer) -> Duration {
        let sender @ ((), broker, key) = sender(payer);
        let has_room = self.room.has_room(&sender, 0, QUEUE_WEIGHT);
        BLOCK_GAP
            * if has_room { self.delays.expected(&(broker, key)).min(MISSES_MAX) } else { MISSES_MAX } as u32
    }

    /// Passes a transaction on, at the next [`Self::flush`].
    pub fn take(
        &mut self,
        cx: &mut Context<impl Host>,
        (payer, client): (Payer, Client),
        signed: &SignedTransaction,
        no_room_for: fn(Class) -> Rejection,
    ) -> Result<(), Rejection> {
        let (id, tip) = (signed.id(), cx.chain.tip().height);
        if signed.read_height() > tip.plus(BEHIND_BLOCKS_MAX) {
            return Err(Rejection::NotGathering);
        }
        let earlier = self.forwarded.get(&id);
        // One copy in each block is enough, however often a client repeats itself.
        if earlier.is_some_and(|earlier| earlier.since >= tip) {
            return self
                .waiting
                .has(&id)
                .then(|| self.waiting.add(cx, id, client))
                .ok_or(no_room_for(payer.0));
        }
        let (is_repeat, sender) = (earlier.is_some(), earlier.map_or(sender(&payer), |it| it.sender));
        if !is_repeat {
            let evicted = self.room.displace(sender, id, carrying_weight(signed), QUEUE_WEIGHT);
            let evicted = evicted.ok_or(no_room_for(payer.0))?;
            evicted.iter().for_each(|each| _ = self.forwarded.remove(&each.item));
            self.waiting.turn_back(cx, evicted.iter().map(|each| (each.item, no_room_for(each.sender.1.0))));
        }
        let mut holders = SmallVec::<[PeerKey; 2]>::new();
        for pool in SmallVec::<[_; 2]>::from_iter(pools_within(cx.chain, PIPELINE_BLOCKS).cloned()) {
            // A batcher that stays on keeps what it has.
            if !holders.iter().any(|key| pool.find(key).is_some_and(|id| pool.is_batcher(id))) {
                // A repeat goes to any batcher, since our own may be refusing this one client.
                holders.push(match is_repeat {
                    true => draw_batcher(cx, &pool),
                    false => {
                        let drawn = || (draw_batcher(cx, &pool), Record::default());
                        self.batchers.entry(pool.epoch()).or_insert_with(drawn).0
                    }
                });
            }
        }
        holders.iter().for_each(|batcher| self.post(cx, *batcher, signed));
        self.forwarded.insert(id, Forwarded { sender, since: tip.max(signed.read_height()), holders });
        self.waiting.add(cx, id, client);
        Ok(())
    }

    fn post(&mut self, cx: &mut Context<impl Host>, batcher: PeerKey, signed: &SignedTransaction) {
        let (submissions, bytes) = self.unsent.entry(batcher).or_default();
        // To prove that it was doomed, the client would need a link to a batcher. A certified conflict is cheaper.
        submissions.push(Submission { transaction: signed.transaction().clone(), insist: true });
        *bytes += signed.encoded_len();
        if (*bytes >= PART_WEIGHT || submissions.len() == MESSAGE_TRANSACTIONS_MAX)
            && let Some((submissions, _)) = self.unsent.remove(&batcher)
        {
            submit(cx, batcher, submissions);
        }
    }

    pub fn flush(&mut self, cx: &mut Context<impl Host>) {
        for (batcher, (submissions, _)) in std::mem::take(&mut self.unsent) {
            submit(cx, batcher, submissions);
        }
    }

    /// Gives that epoch's further transactions to this batcher, until it fails us.
    pub fn turn_to(&mut self, (epoch, batcher): (Epoch, PeerKey)) {
        self.batchers.insert(epoch, (batcher, Record::default()));
    }

    fn leave(&mut self, batcher: &PeerKey) {
        self.batchers.retain(|_, (each, _)| each != batcher);
    }

    /// Counts a transaction of `sender`'s for or against `batcher`, if that is ours in this `epoch`.
    fn judge(&mut self, epoch: Epoch, batcher: &PeerKey, ((), (class, broker), _): Sender, is_served: bool) {
        let Some((_, record)) = self.batchers.get_mut(&epoch).filter(|(ours, _)| ours == batcher) else {
            return;
        };
        record.note(broker.filter(|_| class <= Class::Enrolled), is_served);
        if record.fails_most() {
            self.leave(batcher);
        }
    }

    fn forget(&mut self, id: &TransactionId) -> Option<Forwarded> {
        let forwarded = self.forwarded.remove(id)?;
        self.room.remove_first(&forwarded.sender, |each| each == id).expect("it has room");
        Some(forwarded)
    }

    pub fn handle_receipts(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        sealed: &ClaimedHeader,
        proof: &OutcomeProof,
    ) {
        let is_owed = |id| self.forwarded.get(id).is_some_and(|each| each.holders.contains(&from));
        if proof.found.iter().any(|outcome| is_owed(&outcome.id)) && encoded_len(proof) <= RECEIPTS_BYTES_MAX
        {
            cx.chain.handle_header(cx.now.tick, from, sealed.clone(), cx.out);
            _ = self.early.push(((), (), from), (sealed.clone(), proof.clone()), 1);
        }
    }

    fn pass_on(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        sealed: ClaimedHeader,
        proof: &OutcomeProof,
    ) {
        let header = cx.chain.check(&sealed);
        let decided = proof.found.iter().map(|outcome| outcome.id);
        let Some((Ok(outcomes), header)) = header.map(|header| (proof.open(&header), header)) else {
            self.leave(&from);
            return self.handle_refusals(cx, from, decided.map(|id| (id, Rejection::NotGathering)));
        };
        for id in decided.clone() {
            if let Some(Forwarded { sender: sender @ ((), broker, key), since, .. }) = self.forget(&id) {
                self.judge(header.epoch, &from, sender, true);
                self.delays.note(
                    header.height,
                    (broker, key),
                    header.height.since(since.plus(PROMPT_BLOCKS)),
                );
            }
        }
        self.waiting.send_receipts(cx, &header, decided, |ids| outcomes.prove(ids));
    }

    pub fn handle_refusals(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        refusals: impl IntoIterator<Item = (TransactionId, Rejection)>,
    ) {
        use Rejection::{Busy, Crowded, Doomed, Invalid, NotGathering};
        let mut passed_on = Vec::new();
        for (id, why) in refusals {
            let Some(forwarded) = self.forwarded.get_mut(&id).filter(|each| each.holders.contains(&from))
            else {
                continue;
            };
            forwarded.holders.retain(|holder| *holder != from);
            if let (Busy { .. }, ((), broker, key)) = (why, forwarded.sender) {
                self.delays.note(cx.chain.tip().height, (broker, key), MISSES_MAX);
            }
            let (why, is_at_fault) = match why {
                Busy { .. } | Crowded | Invalid(BadTransaction::NotUpgraded) => (why, false),
                NotGathering => (why, forwarded.since <= cx.chain.tip().height),
                // We checked the transaction, and insisted on it. Our client would take us for the liar.
                Invalid(_) | Doomed { .. } => (NotGathering, true),
            };
            passed_on.extend(forwarded.holders.is_empty().then_some((id, why)));
            let sender = forwarded.sender;
            self.judge(cx.chain.epoch(), &from, sender, false);
            if is_at_fault {
                self.leave(&from);
            }
        }
        self.waiting.turn_back(cx, passed_on);
    }

    pub fn link_down(&mut self, cx: &mut Context<impl Host>, peer: PeerKey) {
        self.leave(&peer);
        if !self.is_idle() && cx.chain.is_batcher(&peer) {
            let all = Vec::from_iter(self.forwarded.keys().map(|id| (*id, Rejection::NotGathering)));
            self.handle_refusals(cx, peer, all);
        }
    }

    /// Passes receipts on. Gives up on what is overdue, and on the batchers that have said nothing of it. Time is counted
    /// in blocks, so a stall changes nothing.
    pub fn advance(&mut self, cx: &mut Context<impl Host>) {
        let (tip, quiet) = (cx.chain.tip().height, u64::from(cx.chain.tip().quiet));
        let early = Vec::from_iter(std::iter::from_fn(|| self.early.pop()));
        for fair::Entry { sender: sender @ (.., from), item: (sealed, proof), weight } in early {
            match sealed.leaf.header.height <= tip {
                true => self.pass_on(cx, from, sealed, &proof),
                false => _ = self.early.push(sender, (sealed, proof), weight),
            }
        }
        let swept = std::mem::replace(&mut self.swept, tip);
        if swept == tip {
            return;
        }
        let late =
            self.forwarded.values().filter(|each| (swept..tip).contains(&each.since.plus(PROMPT_BLOCKS)));
        for (holders, sender) in Vec::from_iter(late.map(|each| (each.holders.clone(), each.sender))) {
            holders.iter().for_each(|holder| self.judge(cx.chain.epoch(), holder, sender, false));
        }
        self.delays.advance(tip);
        self.batchers.retain(|epoch, _| *epoch >= cx.chain.epoch());
        // An idle log's blocks are slow, and its leaders are waiting for work.
        let blocks = if quiet >= PIPELINE_BLOCKS { PIPELINE_BLOCKS } else { ANSWER_BLOCKS };
        let overdue = self.forwarded.iter().filter(|(_, each)| tip.since(each.since) >= blocks);
        let overdue = Vec::from_iter(overdue.map(|(id, _)| (*id, Rejection::NotGathering)));
        for (id, _) in &overdue {
            self.forget(id).iter().flat_map(|each| &each.holders).for_each(|silent| self.leave(silent));
        }
        self.waiting.turn_back(cx, overdue);
    }
}
