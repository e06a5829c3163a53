//! Gathering: from a client's submission to a batch at the seats, and from the certified block back to a receipt.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use proofs::codec::{List, encoded_len};
use proofs::committee::{Committee, SEATS, Seats};
use proofs::fold::Fold;
use proofs::pool::MemberId;
use proofs::transaction::{SignedTransaction, TransactionId};
use proofs::{BrokerId, CertifiedHeader, Epoch, PeerKey, Round, Shard};

use super::batch::{BATCH_LIFE_BLOCKS, Batch, BatchId, CheckedBatch};
use super::duty::Duty;
use super::intake::{Arrival, Client, Door, Queues, sponsor};
use super::pace::BLOCK_GAP;
use super::trickle::{self, Trickle};
use super::{Done, Held};
use crate::effect::{Effect, Urgency};
use crate::ledger::{Block, State};
use crate::message::{Message, SeatMessage, Submission, TurnedBack};
use crate::node::Context;
use crate::time::{Tick, ms};

/// A batch of this weight goes at once, so that seats check it while the rest is still being gathered.
const BATCH_WEIGHT: usize = 192 << 10;
/// What may be at the seats and not yet in a block. More waits in the queues, and then is turned back.
const OUTGOING_WEIGHT_MAX: usize = 2 << 20;
const FOLD_BYTES_MAX: usize = 16 << 20;
const CLIENTS_MAX: usize = 4;
const RETRY_AFTER_MS: u32 = 250;
/// About how long a batch takes to reach the seats and be acknowledged.
const DELIVERY: Duration = ms(80);

/// A batch of ours that no certified block has taken yet.
struct Outgoing {
    batch: Arc<CheckedBatch>,
    transactions: Vec<SignedTransaction>,
    /// The round that it was last offered to.
    offered: (Epoch, Round),
    sent_to: BTreeMap<PeerKey, Sent>,
    trickle: Trickle,
}

struct Sent {
    has_witnesses: bool,
    /// The round for which that member was last sent it, or word of it.
    round: (Epoch, Round),
}

#[derive(Default)]
pub struct Gatherer {
    door: Door,
    queues: Queues,
    /// Who is waiting for each transaction that is queued or outgoing.
    waiting: HashMap<TransactionId, Vec<Client>>,
    outgoing: Vec<Outgoing>,
    /// The shards whose folds are being checked, with their bytes.
    folding: BTreeMap<(Shard, PeerKey), usize>,
    /// The last rounds whose leaders were told that batches will come, and that no more will.
    promised: (Epoch, Round),
    cut: (Epoch, Round),
    cut_at: Tick,
    /// Signature checks that must end before the cut that is under way.
    cutting: Option<u64>,
    /// The last rounds that were offered what earlier ones left, and whose own leavings went on to the next.
    topped_up: (Epoch, Round),
    passed_on: (Epoch, Round),
}

/// Sends each client the answers that are its own.
pub fn turn_back(cx: &mut Context, answers: impl IntoIterator<Item = (PeerKey, TransactionId, TurnedBack)>) {
    let mut by_client = BTreeMap::<PeerKey, Vec<_>>::new();
    answers.into_iter().for_each(|(client, id, why)| by_client.entry(client).or_default().push((id, why)));
    for (client, answers) in by_client {
        for some in answers.chunks(1024) {
            cx.out.send(client, Message::TurnedBack(List::first_of(some.iter().copied())));
        }
    }
}

impl Gatherer {
    pub fn hear_submit(&mut self, cx: &mut Context, client: Client, submissions: Vec<Submission>) {
        let (now, federation) = (cx.now.tick, cx.federation().id);
        let why = match self.door.is_vouched_for(&client.key) {
            true => TurnedBack::Busy { retry_after_ms: RETRY_AFTER_MS },
            false => TurnedBack::Crowded,
        };
        let refused = submissions.into_iter().filter_map(|each| self.door.admit(now, client, each).err());
        let refused: Vec<_> =
            refused.map(|each| (client.key, each.transaction.id(federation), why)).collect();
        if !refused.is_empty() {
            cx.out.push(Effect::HoldBack(client.key));
            turn_back(cx, refused);
        }
        self.door.sift_porch(cx);
    }

    pub fn sifted(&mut self, cx: &mut Context, held: &mut Held, arrivals: Vec<Arrival>) {
        self.door.sifted(cx.now.tick, &arrivals);
        let (mut refused, mut decided) = (Vec::new(), Vec::new());
        for Arrival { client, insist, transaction, host, .. } in arrivals {
            match transaction {
                Err((id, why)) => refused.push((client.key, id, TurnedBack::Invalid(why))),
                Ok(transaction) => {
                    let id = transaction.id();
                    if let Some(height) = held.outcomes.find(&id, transaction.read_height()) {
                        decided.push((height, client, id));
                        continue;
                    }
                    let broker = sponsor(&held.blocks.tip, &transaction);
                    if let Some(broker) = broker.filter(|_| host.is_none()) {
                        self.door.vouch(cx.now.tick, client.key, broker);
                    }
                    if let Err(why) = self.queue(&held.blocks.tip, client, broker, transaction, insist) {
                        refused.push((client.key, id, why));
                    }
                }
            }
        }
        turn_back(cx, refused);
        held.outcomes.send_receipts_again(cx, decided);
        self.door.sift_porch(cx);
    }

    fn queue(
        &mut self,
        tip: &State,
        client: Client,
        broker: Option<BrokerId>,
        transaction: SignedTransaction,
        insist: bool,
    ) -> Result<(), TurnedBack> {
        if let Some(clients) = self.waiting.get_mut(&transaction.id()) {
            clients.retain(|other| other.key != client.key);
            clients.truncate(CLIENTS_MAX - 1);
            clients.push(client);
            return Ok(());
        }
        if !insist && tip.dooms(&transaction) {
            return Err(TurnedBack::Doomed { by: tip.id.height });
        }
        if !self.queues.has_room(broker, &transaction) {
            return Err(TurnedBack::Busy { retry_after_ms: RETRY_AFTER_MS });
        }
        self.waiting.insert(transaction.id(), vec![client]);
        self.queues.push(broker, transaction);
        Ok(())
    }

    /// Checks a fold from one of its shard's keepers, unless one is on its way already.
    pub fn hear_fold(&mut self, cx: &mut Context, tip: &State, from: PeerKey, fold: Arc<Fold>) {
        let is_keeper = tip
            .registry
            .find(&from)
            .is_some_and(|(id, _)| tip.registry.shards_kept_by(id).contains(&fold.shard));
        let outgoing = self.outgoing.iter().flat_map(|each| each.batch.folds());
        let is_outgoing =
            outgoing.into_iter().any(|other| other.shard == fold.shard && tip.table.accepts(other));
        let key = (fold.shard, from);
        if is_keeper
            && !is_outgoing
            && !self.folding.contains_key(&key)
            && self.folding.values().sum::<usize>() < FOLD_BYTES_MAX
        {
            self.folding.insert(key, encoded_len(&fold));
            let (expires, federation) = (cx.chain.tip().height.plus(BATCH_LIFE_BLOCKS), cx.federation().id);
            let batch = Arc::new(Batch {
                expires,
                transactions: List::default(),
                folds: List::first_of([fold]),
                hearsay: List::default(),
            });
            cx.out.work(Urgency::Soon, move || Done::Fold {
                shard: key.0,
                from,
                batch: batch.check(federation),
            });
        }
    }

    /// A fold is sent to a later round's seats, so that they can check it at leisure and no booking waits.
    pub fn fold_checked(
        &mut self,
        cx: &mut Context,
        held: &mut Held,
        duty: Option<&Duty>,
        key: (Shard, PeerKey),
        batch: Option<CheckedBatch>,
    ) {
        let bytes = self.folding.remove(&key).unwrap_or(0);
        let latest =
            duty.and_then(|duty| duty.turn.parent.as_ref()).map_or(&held.blocks.tip, |parent| &parent.state);
        let is_useful = |batch: &CheckedBatch| batch.folds().iter().all(|fold| latest.table.accepts(fold));
        if let Some((duty, batch)) = duty.zip(batch.filter(is_useful)) {
            let sending = trickle::time_for(bytes * duty.pool.members().len().min(SEATS) * 2 / 3);
            let round = duty.turn.round().plus(2 + sending.div_duration_f32(held.pace.round) as u32);
            self.offer(cx, held, &duty.pool.committee(round), (batch, Vec::new()), bytes);
        }
    }

    fn offer(
        &mut self,
        cx: &mut Context,
        held: &mut Held,
        committee: &Committee,
        (batch, transactions): (CheckedBatch, Vec<SignedTransaction>),
        bytes: usize,
    ) {
        let round = (committee.pool().epoch(), committee.round());
        let batch = Arc::new(batch);
        held.stock.add(cx.me.key, bytes, batch.clone());
        let mut outgoing = Outgoing {
            batch,
            transactions,
            offered: round,
            sent_to: [(cx.me.key, Sent { has_witnesses: true, round })].into(),
            trickle: Trickle::default(),
        };
        outgoing.send(cx, committee, &held.blocks.tip);
        self.outgoing.push(outgoing);
    }

    /// Cuts batches when they are due, and keeps the leader and the seats supplied.
    pub fn advance(&mut self, cx: &mut Context, held: &mut Held, duty: &Duty) {
        self.door.sift(cx, false);
        self.outgoing.iter_mut().for_each(|each| each.trickle.advance(cx, each.batch.batch()));
        let Some(parent) =
            duty.turn.parent.as_ref().filter(|parent| !duty.agreement.is_closing(parent.state.id))
        else {
            return;
        };
        let now = (duty.pool.epoch(), duty.turn.round());
        if self.topped_up < now {
            self.topped_up = now;
            let has_offered = self.top_up(cx, duty.turn.committee(), &parent.state, &[]);
            // Those who have waited longest must not wait for another round, so the leader is promised them too.
            if parent.notarized.0.next() < now.1 {
                self.cut = self.cut.min((now.0, now.1.previous()));
                self.promised = if has_offered { now } else { self.promised };
            }
        }

        // What has missed this block must reach the next seats before their round begins, or it may miss that too.
        let has_sequel = parent.state.id.height.next() < cx.federation().settings.closing(now.0);
        if let Some(named) = duty.named().filter(|_| has_sequel && self.passed_on < now) {
            self.passed_on = now;
            self.top_up(cx, &duty.pool.committee(now.1.next()), &parent.state, named);
        }

        // Once this round's batches are cut, the next round's go out while this one is still voting.
        let (round, cut_at) = if self.cut < now {
            (now.1, parent.due)
        } else if self.cut == now && has_sequel {
            let expected = duty.turn.entered_at + held.pace.round.saturating_sub(DELIVERY);
            (
                now.1.next(),
                expected.max(parent.due.max(Tick(self.cut_at.0.saturating_sub(DELIVERY))) + BLOCK_GAP),
            )
        } else {
            return;
        };
        let has_work = !self.door.is_empty() || self.queues.weight() > 0;
        if !has_work && self.promised < (now.0, round) {
            return;
        }
        let is_due = cx.is_time(cut_at);
        if is_due && self.cutting.is_none() {
            self.door.sift(cx, true);
            self.cutting = Some(self.door.started);
        }
        let is_last = is_due && self.cutting.is_some_and(|awaited| self.door.ended >= awaited);
        let is_first = self.promised < (now.0, round) && (round == now.1 || is_due);
        if is_last || is_first || self.queues.weight() >= BATCH_WEIGHT && self.has_room(&parent.state) {
            self.cut_batches(cx, held, &duty.pool.committee(round), &parent.state, is_last, is_first);
        }
    }

    fn has_room(&self, parent: &State) -> bool {
        let untaken =
            self.outgoing.iter().filter(|each| each.batch.weight() > 0 && !each.batch.is_in(parent));
        untaken.map(|each| each.batch.weight()).sum::<usize>() < OUTGOING_WEIGHT_MAX
    }

    fn cut_batches(
        &mut self,
        cx: &mut Context,
        held: &mut Held,
        committee: &Committee,
        parent: &State,
        is_last: bool,
        is_first: bool,
    ) {
        while self.queues.weight() >= if is_last { 1 } else { BATCH_WEIGHT } && self.has_room(parent) {
            let transactions = self.queues.take(BATCH_WEIGHT, |id| self.waiting.contains_key(&id));
            if !transactions.is_empty() {
                let batch = CheckedBatch::of(cx.chain.tip().height.plus(BATCH_LIFE_BLOCKS), &transactions);
                let bytes = batch.weight();
                self.offer(cx, held, committee, (batch, transactions), bytes);
            }
        }
        let (epoch, round) = (committee.pool().epoch(), committee.round());
        if is_last || is_first {
            let ours =
                self.outgoing.iter().filter(|each| each.offered == (epoch, round) && each.batch.weight() > 0);
            let batches = List::first_of(ours.map(|each| each.batch.id()));
            cx.out.send(
                committee.pool().key(held.blocks.tip.leader(committee)),
                SeatMessage::Promise { epoch, round, batches, is_last },
            );
            self.promised = (epoch, round);
        }
        if is_last {
            (self.cut, self.cut_at, self.cutting) = ((epoch, round), cx.now.tick, None);
        }
    }

    /// Offers `committee` what earlier rounds have neither taken nor `named`.
    fn top_up(&mut self, cx: &mut Context, committee: &Committee, parent: &State, named: &[BatchId]) -> bool {
        let now = (committee.pool().epoch(), committee.round());
        let (mut reminders, mut has_offered) = (BTreeMap::<PeerKey, Vec<BatchId>>::new(), false);
        let is_left = |batch: &CheckedBatch| !named.contains(&batch.id()) && !batch.is_in(parent);
        for outgoing in self.outgoing.iter_mut().filter(|each| each.offered < now && is_left(&each.batch)) {
            outgoing.offered = now;
            has_offered |= outgoing.batch.weight() > 0;
            for member in outgoing.send(cx, committee, parent) {
                reminders.entry(member).or_default().push(outgoing.batch.id());
            }
        }
        for (member, ids) in reminders {
            cx.out.send(member, SeatMessage::Reminder(List::first_of(ids)));
        }
        has_offered
    }

    /// Sends the receipts that a certified block holds.
    pub fn certified(&mut self, cx: &mut Context, header: &CertifiedHeader, block: &Block) {
        let mut receipts = BTreeMap::<PeerKey, (Client, Vec<TransactionId>)>::new();
        for outcome in block.step.changes.outcomes.all().iter().take(if self.waiting.is_empty() {
            0
        } else {
            usize::MAX
        }) {
            for client in self.waiting.remove(&outcome.id).unwrap_or_default() {
                let (latest, ids) = receipts.entry(client.key).or_insert((client, Vec::new()));
                latest.known = latest.known.max(client.known);
                ids.push(outcome.id);
            }
        }
        for (client, ids) in receipts.into_values() {
            let advance = cx.chain.recent.advance(client.known, header);
            for some in ids.chunks(1024) {
                cx.out.send(
                    client.key,
                    Message::Receipts { advance: advance.clone(), outcomes: block.outcomes.prove(some) },
                );
            }
        }
    }

    /// Lets go of the batches that `tip` has taken, and starts over with those that it never will.
    pub fn settle(&mut self, tip: &State) {
        let is_over =
            |each: &mut Outgoing| each.batch.is_in(tip) || each.batch.batch().expires < tip.id.height;
        for Outgoing { batch, transactions, .. } in self.outgoing.extract_if(.., is_over) {
            let is_taken = batch.is_in(tip);
            for transaction in transactions {
                if is_taken {
                    // If it got no outcome, its id was in the window already, and its client must look there.
                    self.waiting.remove(&transaction.id());
                } else if self.waiting.contains_key(&transaction.id()) {
                    self.queues.push(sponsor(tip, &transaction), transaction);
                }
            }
        }
    }

    /// Sends every waiting client on to the new pool.
    pub fn close(&mut self, cx: &mut Context) {
        self.door.sift(cx, true);
        if !self.waiting.is_empty() || !self.outgoing.is_empty() {
            let waiting: BTreeMap<_, _> = self.waiting.drain().collect();
            (self.queues, self.outgoing) = Default::default();
            let clients =
                waiting.iter().flat_map(|(id, clients)| clients.iter().map(|client| (client.key, *id)));
            turn_back(cx, clients.map(|(client, id)| (client, id, TurnedBack::NotGathering)));
        }
    }
}

/// Who must hold a round's batches: its seats, and its leader, who needs the witnesses of every seat.
fn holders(committee: &Committee, state: &State) -> BTreeMap<MemberId, Seats> {
    let mut holders = committee.seats_by_member();
    holders.insert(state.leader(committee), (0..SEATS).collect());
    holders
}

impl Outgoing {
    /// Sends it to the round's holders that have not been sent it, and returns those that may have lost it. A reminder
    /// passes a batch on the link, so one that was sent with it would only have it sent twice.
    fn send(&mut self, cx: &mut Context, committee: &Committee, state: &State) -> Vec<PeerKey> {
        let (mut whole, mut hearsay, mut forgetful) = (Vec::new(), Vec::new(), Vec::new());
        let round = (committee.pool().epoch(), committee.round());
        for (member, seats) in holders(committee, state) {
            let needs_whole = self.batch.folds().is_empty() || self.batch.id().is_checked_by(seats);
            let key = committee.pool().key(member);
            match self.sent_to.get_mut(&key).filter(|sent| sent.has_witnesses || !needs_whole) {
                Some(sent) if sent.round < (round.0, round.1.previous()) => {
                    sent.round = round;
                    forgetful.push(key);
                }
                Some(_) => {}
                None => {
                    self.sent_to.insert(key, Sent { has_witnesses: needs_whole, round });
                    if needs_whole { &mut whole } else { &mut hearsay }.push(key);
                }
            }
        }
        if !hearsay.is_empty() {
            cx.out.send_all(hearsay, SeatMessage::Batch(self.batch.as_hearsay()));
        }
        if self.batch.folds().is_empty() {
            cx.out.send_all(whole, SeatMessage::Batch(self.batch.batch().clone()));
        } else {
            self.trickle.add(cx, whole, self.batch.batch());
        }
        forgetful
    }
}
