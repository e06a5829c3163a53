//! A batcher: it keeps each transaction from a client's submission until a certified block gives it an outcome.
//!
//! It sends one copy, to the leader whose payload is open. That leader says what it took, and the rest goes to the next
//! leader. Whatever a leader said, what a notarized block lacks or a skipped round held is sent again. Everything here
//! follows from those events, and there is no timer.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use proofs::codec::List;
use proofs::committee::TERM_SPAN;
use proofs::pool::MemberId;
use proofs::transaction::{BadTransaction, SignedTransaction, Transaction, TransactionId};
use proofs::{BrokerId, CertifiedHeader, PeerKey, Round};

use super::cap::Cap;
use super::fair_queue::FairQueue;
use super::hogs::Hogs;
use super::ingress::{Arrival, Client, Ingress, Way};
use super::sponsors::{Errand, Sponsors, author};
use super::{Host, LIGHT_WEIGHT_MAX, PART_WEIGHT, RecentOutcomes};
use crate::consensus::{BLOCK_GAP, Schedule};
use crate::ledger::{BLOCK_WEIGHT_MAX, Block, State, weight};
use crate::runtime::{Context, Effect};
use crate::wire::{Message, PARTS_MAX, Part, SeatMessage, Submission, Taken, TurnedBack};

/// How many links are sent one transaction's receipt.
const CLIENTS_MAX: usize = 4;
/// A broker is refused while its oldest queued transaction has missed this many payloads.
const MISSES_MAX: u64 = 3;
/// Once the queue is more than the next three leaders will take, or weighs this much, it takes more only from brokers that
/// have less than an equal share of that, or nothing.
const QUEUE_WEIGHT: usize = 2 << 20;
/// Once the queue weighs this much, a broker's many keys win it no more room than one would.
const CROWDED_WEIGHT: usize = 8 * QUEUE_WEIGHT;
/// Keys that are not enrolled share this much of each payload, so that they can still get a certified denial.
const STRANGERS_WEIGHT: usize = 128 << 10;
/// Enough for a few bookings.
const SHARE_MIN: usize = 4 << 10;
/// A leader that is too busy to check its parts has room to spare, and takes none. So a batcher that has a queue,
/// or whose rounds are long, sends half as much again as was taken, or this much, and not its whole queue to one
/// such leader after another.
const RESTART_WEIGHT: usize = 32 << 10;
/// A client that has read this far past our tip is better served by a batcher that is not behind.
const BEHIND_BLOCKS_MAX: u64 = 8;
/// How many rounds ahead a part is sent at most.
const ROUNDS_OPEN: u32 = 3;

struct Pending {
    transaction: SignedTransaction,
    weight: usize,
    /// Whose share it takes. Strangers have one between them.
    broker: Option<BrokerId>,
    /// How many payloads had been sealed when it came, or when those came that it has gone ahead of.
    since: u64,
}

/// What was sent for one round's payload.
struct Sent {
    leader: MemberId,
    /// Once the leader has answered, only what it says that it took.
    parts: Vec<Vec<Pending>>,
    /// Of light transactions, and of heavy ones.
    weights: [usize; 2],
    is_sealed: bool,
    /// Whether the round is over, and what is left in `parts` is in a notarized block.
    is_notarized: bool,
}

/// A part for our own builder: its round and number, and its transactions.
type OwnPart = ((Round, u8), Vec<SignedTransaction>);

pub struct Batcher {
    ingress: Ingress,
    queue: FairQueue<Option<BrokerId>, Pending>,
    /// Who is waiting for each transaction that is queued or sent.
    clients: HashMap<TransactionId, Vec<Client>>,
    sponsors: Sponsors,
    hogs: Hogs,
    /// Those that have taken their key's room for an errand, for as long as a client waits for them.
    errands: HashMap<(PeerKey, Errand), TransactionId>,
    /// By the rounds of the present epoch.
    sent: BTreeMap<Round, Sent>,
    /// Leaders whose blocks lacked what they were sent, each with the round by which its term is surely over, and
    /// whether it is passed over until then.
    suspects: BTreeMap<MemberId, (Round, bool)>,
    /// The room that the last three leaders had for us. Some of them may have lied.
    shares: [usize; 3],
    /// How many payloads have been sealed.
    payloads: u64,
    /// How much of their share strangers had used when the last of them was let in, and how long ago that was.
    strangers: usize,
    payloads_since_stranger: usize,
    /// The weight that each link has had turned back unchecked since the last payload.
    unwanted: BTreeMap<PeerKey, usize>,
}

/// Sends each client the answers that are its own.
pub fn turn_back(
    cx: &mut Context<impl Host>,
    answers: impl IntoIterator<Item = (PeerKey, TransactionId, TurnedBack)>,
) {
    let mut by_client = BTreeMap::<PeerKey, Vec<_>>::new();
    answers.into_iter().for_each(|(client, id, why)| by_client.entry(client).or_default().push((id, why)));
    for (client, answers) in by_client {
        for some in answers.chunks(1024) {
            cx.out.send(client, Message::TurnedBack(List::first_of(some.iter().copied())));
        }
    }
}

/// Tells a client to come back once a queue that has missed so many payloads may have drained.
fn busy(misses: u64) -> TurnedBack {
    TurnedBack::Busy { retry_after_ms: (BLOCK_GAP.as_millis() as u64 * misses.clamp(1, 10)) as u32 }
}

impl Default for Batcher {
    fn default() -> Self {
        let (ingress, queue, clients, sponsors, hogs, errands, sent, suspects) = Default::default();
        Self {
            ingress,
            queue,
            clients,
            sponsors,
            hogs,
            errands,
            sent,
            suspects,
            shares: [BLOCK_WEIGHT_MAX; 3],
            payloads: 0,
            strangers: 0,
            payloads_since_stranger: 0,
            unwanted: BTreeMap::new(),
        }
    }
}

impl Sent {
    fn new(leader: MemberId) -> Self {
        Self { leader, parts: Vec::new(), weights: [0; 2], is_sealed: false, is_notarized: false }
    }
}

impl Batcher {
    pub fn hear_submit(
        &mut self,
        cx: &mut Context<impl Host>,
        tip: &State,
        outcomes: &RecentOutcomes,
        client: Client,
        mut submissions: Vec<Submission>,
    ) {
        let federation = cx.federation().id;
        let is_vouched_for = self.ingress.is_vouched_for(&client.key);
        // What its broker's queue has no room for is not worth a signature check. A forger only gets its own turned back.
        if is_vouched_for && self.queue.weight() > 0 {
            let mut refused = Vec::new();
            submissions.retain(|Submission { transaction, .. }| {
                let broker = self.sponsors.of(tip, transaction);
                let Err(why) = self.check_room(transaction, broker, 0) else { return true };
                let id = transaction.id(federation);
                let is_known =
                    self.clients.contains_key(&id) || outcomes.find(&id, transaction.read_height()).is_some();
                if !is_known {
                    *self.unwanted.entry(client.key).or_default() += weight(transaction);
                    refused.push((client.key, id, why));
                }
                is_known
            });
            if self.unwanted.get(&client.key).is_some_and(|weight| *weight > QUEUE_WEIGHT) {
                cx.out.push(Effect::HoldBack(client.key));
            }
            turn_back(cx, refused);
        }
        let why = if is_vouched_for { busy(1) } else { TurnedBack::Crowded };
        let refused = submissions.into_iter().filter_map(|each| self.ingress.admit(client, each).err());
        let refused: Vec<_> =
            refused.map(|each| (client.key, each.transaction.id(federation), why)).collect();
        if !refused.is_empty() {
            cx.out.push(Effect::HoldBack(client.key));
            turn_back(cx, refused);
        }
    }

    /// Queues the transactions whose signatures were good.
    pub fn verified(
        &mut self,
        cx: &mut Context<impl Host>,
        tip: &State,
        outcomes: &RecentOutcomes,
        arrivals: Vec<Arrival>,
    ) {
        self.ingress.verified(cx.now.tick, &arrivals);
        let (mut refused, mut decided) = (Vec::new(), Vec::new());
        for Arrival { client, insist, transaction, way, .. } in arrivals {
            let transaction = match transaction {
                Ok(transaction) => transaction,
                Err((id, why)) => {
                    refused.push((client.key, id, TurnedBack::Invalid(why)));
                    continue;
                }
            };
            let id = transaction.id();
            if let Some(height) = outcomes.find(&id, transaction.read_height()) {
                decided.push((height, client, id));
                continue;
            }
            let broker = self.sponsors.of(tip, transaction.transaction());
            if let Some(broker) = broker.filter(|_| matches!(way, Way::Unauthenticated)) {
                self.ingress.vouch(client.key, broker);
            }
            let pending = Pending { weight: weight(&transaction), transaction, broker, since: self.payloads };
            if let Err(why) =
                self.take(tip, client, pending, (insist, cx.chain.latest_pool().batchers().len()))
            {
                refused.push((client.key, id, why));
            }
        }
        turn_back(cx, refused);
        outcomes.send_receipts_again(cx, decided);
    }

    fn take(
        &mut self,
        tip: &State,
        client: Client,
        pending: Pending,
        (insist, batchers): (bool, usize),
    ) -> Result<(), TurnedBack> {
        let Pending { transaction, broker, .. } = &pending;
        if let Some(clients) = self.clients.get_mut(&transaction.id()) {
            clients.retain(|other| other.key != client.key);
            clients.truncate(CLIENTS_MAX - 1);
            clients.push(client);
            return Ok(());
        }
        if transaction.read_height() > tip.id.height.plus(BEHIND_BLOCKS_MAX) {
            return Err(TurnedBack::NotGathering);
        }
        if transaction.protocol() > tip.header().protocol {
            // A client that is ahead of us may have seen the switch.
            return Err(match client.known.max(transaction.read_height()) > tip.id.height {
                true => TurnedBack::NotGathering,
                false => TurnedBack::Invalid(BadTransaction::NotUpgraded),
            });
        }
        if !insist && tip.dooms(transaction) {
            return Err(TurnedBack::Doomed { by: tip.id.height });
        }
        let (broker, weight) = (*broker, pending.weight);
        self.check_room(transaction.transaction(), broker, weight)?;
        if broker.is_none() {
            // One transaction may outweigh the share, as a spent invitation does. Later payloads then make up for it.
            let share = SHARE_MIN.max(STRANGERS_WEIGHT / batchers);
            let used = self.strangers.saturating_sub(share.saturating_mul(self.payloads_since_stranger));
            if used + weight > if used == 0 { STRANGERS_WEIGHT } else { share } {
                return Err(busy(1));
            }
            (self.strangers, self.payloads_since_stranger) = (used + weight, 0);
        }
        let errand = self.room_reserved_for(transaction.transaction(), broker);
        self.errands.extend(errand.map(|errand| (errand, transaction.id())));
        self.clients.insert(transaction.id(), vec![client]);
        self.enqueue(pending, errand.is_some());
        Ok(())
    }

    fn enqueue(&mut self, pending: Pending, goes_first: bool) {
        let (broker, weight) = (pending.broker, pending.weight);
        if let Some(broker) = broker {
            self.hogs.add(broker, author(pending.transaction.transaction()), weight);
        }
        match goes_first {
            true => {
                // The front of a queue stands for its age, which going ahead must not hide.
                let since =
                    self.queue.front(&broker).map_or(pending.since, |next| next.since.min(pending.since));
                self.queue.push_front(broker, Pending { since, ..pending }, weight)
            }
            false => self.queue.push(broker, pending, weight),
        }
    }

    fn dequeue(&mut self, wanted: usize) -> Vec<Pending> {
        let taken = self.queue.take(wanted);
        for (each, broker) in taken.iter().filter_map(|each| Some((each, each.broker?))) {
            self.hogs.remove(broker, author(each.transaction.transaction()), each.weight);
        }
        taken
    }

    /// The room that its key has for such an errand, if this is one and that is free.
    fn room_reserved_for(
        &self,
        transaction: &Transaction,
        broker: Option<BrokerId>,
    ) -> Option<(PeerKey, Errand)> {
        let room = (transaction.signer(), broker.and(Errand::of(transaction))?);
        self.errands.get(&room).is_none_or(|id| !self.clients.contains_key(id)).then_some(room)
    }

    fn check_room(
        &self,
        transaction: &Transaction,
        broker: Option<BrokerId>,
        weight: usize,
    ) -> Result<(), TurnedBack> {
        if self.room_reserved_for(transaction, broker).is_some() {
            return Ok(());
        }
        // A flood fills the queue and slows it, which is not held against a broker that has queued far less. So the
        // queue grows to twice the flood at most, and this lets in no more of the flood.
        let queued = self.queue.weight_of(&broker);
        if broker.is_some() && self.queue.flood().is_some_and(|flood| 2 * (queued + weight) < flood) {
            return Ok(());
        }
        // Nor is a key that has little queued refused for what several of its broker's others have heaped up.
        let by_key = broker.map(|broker| self.hogs.weight_of(broker, author(transaction)));
        if by_key.is_some_and(|by_key| by_key < SHARE_MIN && 4 * by_key < queued)
            && weight <= LIGHT_WEIGHT_MAX
            && queued < 2 * QUEUE_WEIGHT
            && self.queue.weight() < CROWDED_WEIGHT
        {
            return Ok(());
        }
        // What one key has heaped up, and how long that has waited, is not held against its broker's other keys.
        let hogged = broker.and_then(|broker| self.hogs.other_than(author(transaction), broker, queued));
        let oldest = self.queue.front(&broker).filter(|_| hogged.is_none());
        let misses = oldest.map_or(0, |oldest| self.payloads - oldest.since);
        if misses >= MISSES_MAX {
            return Err(busy(misses));
        }
        let limit = QUEUE_WEIGHT.min(MISSES_MAX as usize * self.room_a_payload());
        let own = queued - hogged.unwrap_or(0);
        let share = limit / (self.queue.senders() + usize::from(queued == 0));
        let has_room =
            self.queue.weight() < limit || own + weight.saturating_sub(LIGHT_WEIGHT_MAX) < share.max(1);
        has_room.then_some(()).ok_or(busy(misses))
    }

    fn room_a_payload(&self) -> usize {
        self.shares.into_iter().fold(SHARE_MIN, usize::max).min(BLOCK_WEIGHT_MAX)
    }

    /// Another payload has been sealed, or has been given up, and had room for `share` of ours.
    fn count_payload(&mut self, share: usize) {
        self.shares = [self.shares[1], self.shares[2], share];
        (self.payloads, self.payloads_since_stranger) = (self.payloads + 1, self.payloads_since_stranger + 1);
        self.unwanted.clear();
        self.errands.retain(|_, id| self.clients.contains_key(id));
    }

    /// Lets go of transactions, and tells their clients why.
    fn give_back(
        &mut self,
        cx: &mut Context<impl Host>,
        ids: impl IntoIterator<Item = TransactionId>,
        why: TurnedBack,
    ) {
        let clients =
            |id| self.clients.remove(&id).into_iter().flatten().map(move |client| (client.key, id, why));
        turn_back(cx, ids.into_iter().flat_map(clients));
    }

    /// Puts transactions back at the front of their brokers' queues, in the order given.
    fn requeue(&mut self, all: impl DoubleEndedIterator<Item = Pending>) {
        for pending in all.rev() {
            if self.clients.contains_key(&pending.transaction.id()) {
                self.enqueue(pending, true);
            }
        }
    }

    pub fn hear_taken(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        cap: &Cap,
        from: MemberId,
        taken: &Taken,
    ) {
        if schedule.leader_of(taken.round) != Some(from) {
            return;
        }
        let sent = self.sent.entry(taken.round).or_insert(Sent::new(from));
        if std::mem::replace(&mut sent.is_sealed, true) {
            return;
        }
        let counts = taken.counts.iter().map(|count| usize::from(*count)).chain(std::iter::repeat(0));
        let left =
            sent.parts.iter_mut().zip(counts).flat_map(|(part, count)| part.split_off(count.min(part.len())));
        // To offer a heavy transaction to one leader after another would cost them far more than it cost its client.
        // But it takes longer to check, and so misses a payload or two whenever leaders are busy.
        let has_had_its_tries =
            |each: &Pending| each.weight > LIGHT_WEIGHT_MAX && self.payloads - each.since >= MISSES_MAX;
        let (refused, left): (Vec<_>, Vec<_>) = left.partition(has_had_its_tries);
        let mut weights = BTreeMap::<_, usize>::new();
        sent.parts.iter().flatten().for_each(|each| *weights.entry(each.broker).or_default() += each.weight);
        // Every broker waits for long rounds, so they are not kept long for any one broker's sake.
        let heaviest = weights.values().max().filter(|_| cap.is_strained()).unwrap_or(&0);
        let earning = weights.values().sum::<usize>() - heaviest;
        self.give_back(cx, refused.iter().map(|each| each.transaction.id()), busy(MISSES_MAX));
        self.requeue(left.into_iter());
        let is_held_back = cap.is_strained() || self.queue.weight() > 0;
        let share = if is_held_back { self.room_earned(earning) } else { usize::MAX };
        self.count_payload(share.min(taken.share as usize));
    }

    /// How much to send next, now that a leader has `taken` so much. What waits beside a flood is not held back with it.
    fn room_earned(&self, taken: usize) -> usize {
        let beside_flood = self.queue.flood().map_or(0, |flood| self.queue.weight() - flood);
        RESTART_WEIGHT.max(taken * 3 / 2).max(beside_flood)
    }

    /// Checks what has been submitted, and sends what is queued. Returns the parts that are for our own payloads.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, schedule: Option<&Schedule>) -> Vec<OwnPart> {
        self.ingress.advance(cx);
        let mut own = Vec::new();
        if let Some(schedule) = schedule {
            self.follow(schedule);
            while self.queue.weight() > 0 && self.send(cx, schedule, &mut own).is_some() {}
        }
        own
    }

    /// Takes back what the rounds that are over did not notarize.
    fn follow(&mut self, schedule: &Schedule) {
        let Some(parent) = &schedule.parent else { return };
        let block = (parent.header().epoch, parent.header().round);
        let (mut lacking, mut unanswered) = (Vec::new(), 0);
        for (round, sent) in self.sent.range_mut(..schedule.round()).filter(|(_, sent)| !sent.is_notarized) {
            sent.is_notarized = true;
            unanswered += usize::from(!sent.is_sealed);
            let before = lacking.len();
            for part in &mut sent.parts {
                lacking.extend(part.extract_if(.., |each| !parent.has_decided(&each.transaction)));
            }
            // A leader that was skipped has lost its term anyway. No block takes what read at a later height.
            let was_due = |each: &Pending| each.transaction.read_height() < parent.id.height;
            if block == (schedule.pool().epoch(), *round) && lacking[before..].iter().any(was_due) {
                // An answer that never came may have been lost, so that is forgiven once.
                let is_proved = sent.is_sealed || self.suspects.contains_key(&sent.leader);
                self.suspects.insert(sent.leader, (round.plus(TERM_SPAN as u32), is_proved));
            }
        }
        (0..unanswered).for_each(|_| self.count_payload(RESTART_WEIGHT));
        self.requeue(lacking.into_iter());
    }

    /// The first round whose payload is open. A leader that lied is passed over if the next leader has not, and if
    /// the log is busy, since an idle round would wait for the work.
    fn open_round(&self, schedule: &Schedule) -> Option<(Round, MemberId)> {
        let rounds = schedule.round().through(schedule.round().plus(ROUNDS_OPEN));
        let rounds = rounds.filter(|round| !schedule.is_past_closing(*round));
        let mut open = rounds
            .filter(|round| self.sent.get(round).is_none_or(|sent| !sent.is_sealed))
            .filter_map(|round| Some((round, schedule.leader_of(round)?)));
        let has_lied = |(_, leader): &(Round, MemberId)| {
            self.suspects.get(leader).is_some_and(|(_, is_proved)| *is_proved)
        };
        let first = open.next()?;
        let next = open.next().filter(|next| schedule.timing.is_busy && has_lied(&first) && !has_lied(next));
        Some(next.unwrap_or(first))
    }

    /// Sends a part's worth of the queue, unless no leader would have room for it.
    fn send(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        own: &mut Vec<OwnPart>,
    ) -> Option<()> {
        let (round, leader) = self.open_round(schedule)?;
        // A little more than the last shares, so that they can grow. Much more would only be sent back.
        let allowed = self.room_a_payload() * 9 / 8;
        let sent = self.sent.entry(round).or_insert(Sent::new(leader));
        let room =
            allowed.checked_sub(sent.weights[0]).filter(|room| *room > 0 && sent.parts.len() < PARTS_MAX)?;
        let taken = self.dequeue(room.min(PART_WEIGHT)).into_iter();
        let sent = self.sent.get_mut(&round)?;
        let taken = taken.filter(|each| self.clients.contains_key(&each.transaction.id()));
        let (heavy, light): (Vec<_>, Vec<_>) = taken.partition(|each| each.weight > LIGHT_WEIGHT_MAX);
        let mut refused = Vec::new();
        for part in [light].into_iter().chain(heavy.into_iter().map(|each| vec![each])) {
            let Some(is_heavy) = part.first().map(|first| first.weight > LIGHT_WEIGHT_MAX) else { continue };
            let used = &mut sent.weights[usize::from(is_heavy)];
            if *used >= allowed || sent.parts.len() == PARTS_MAX {
                refused.extend(part.iter().map(|each| each.transaction.id()));
                continue;
            }
            *used += part.iter().map(|each| each.weight).sum::<usize>();
            let (number, signed) = (sent.parts.len() as u8, part.iter().map(|each| &each.transaction));
            if leader == schedule.me {
                own.push(((round, number), signed.cloned().collect()));
            } else {
                let transactions = List::new(signed.map(|each| each.transaction().clone()).collect());
                let transactions = transactions.expect("a part weighs less than a block");
                let part = Part { epoch: schedule.pool().epoch(), round, number, transactions };
                cx.out.send(schedule.pool().key(leader), SeatMessage::Part(part));
            }
            sent.parts.push(part);
        }
        self.give_back(cx, refused, busy(1));
        Some(())
    }

    /// Sends the receipts that a certified block holds.
    pub fn certified(&mut self, cx: &mut Context<impl Host>, header: &CertifiedHeader, block: &Block) {
        if self.clients.is_empty() {
            return;
        }
        let mut receipts = BTreeMap::<PeerKey, (Client, Vec<TransactionId>)>::new();
        for outcome in block.step.changes.outcomes.all() {
            for client in self.clients.remove(&outcome.id).unwrap_or_default() {
                let (latest, ids) = receipts.entry(client.key).or_insert((client, Vec::new()));
                latest.known = latest.known.max(client.known);
                ids.push(outcome.id);
            }
        }
        for (client, ids) in receipts.into_values() {
            let advance = cx.chain.recent.advance(client.known, header);
            for some in ids.chunks(1024) {
                let outcomes = block.outcomes.prove(some);
                cx.out.send(client.key, Message::Receipts { advance: advance.clone(), outcomes });
            }
        }
    }

    /// Lets go of what was sent for the rounds up to `last`, now that `tip` is certified and they are settled.
    pub fn settle(&mut self, cx: &mut Context<impl Host>, tip: &State, last: Round) {
        let later = self.sent.split_off(&last.next());
        let settled =
            std::mem::replace(&mut self.sent, later).into_values().flat_map(|sent| sent.parts).flatten();
        let waiting = settled.filter(|each| self.clients.contains_key(&each.transaction.id()));
        let (decided, lacking): (Vec<_>, Vec<_>) =
            waiting.partition(|each| tip.has_decided(&each.transaction));
        // Such a one is in a block whose outcomes we lack, so its client must ask another batcher.
        self.give_back(cx, decided.iter().map(|each| each.transaction.id()), TurnedBack::NotGathering);
        self.requeue(lacking.into_iter());
        self.suspects.retain(|_, (until, _)| last < *until);
    }

    /// No payload crosses an epoch's edge, so all that is undecided is for the new pool's leaders.
    pub fn enter_epoch(&mut self, cx: &mut Context<impl Host>, tip: &State) {
        self.settle(cx, tip, Round(u32::MAX - 1));
        self.suspects.clear();
        self.count_payload(self.shares[2]);
    }

    /// Sends every waiting client on to the new batchers.
    pub fn close(&mut self, cx: &mut Context<impl Host>) {
        if !self.clients.is_empty() || !self.sent.is_empty() {
            let ids = BTreeSet::from_iter(self.clients.keys().copied());
            self.give_back(cx, ids, TurnedBack::NotGathering);
            (self.queue, self.hogs, self.sent) = Default::default();
            self.shares = Self::default().shares;
        }
    }
}

#[cfg(test)]
mod tests {
    use fixtures::{Draft, Log, secret};
    use proofs::Height;
    use proofs::registry::{Action, Decree, Order};

    use super::*;

    fn heavy(log: &Log) -> SignedTransaction {
        log.sign(0, &format!("@b0/a={} ", "x".repeat(16_000)).repeat(12))
    }

    fn take(batcher: &mut Batcher, log: &Log, broker: Option<u32>, transaction: SignedTransaction) -> bool {
        let client = Client { key: PeerKey([1; 32]), known: Height(0) };
        let pending = Pending {
            weight: weight(&transaction),
            transaction,
            broker: broker.map(BrokerId),
            since: batcher.payloads,
        };
        batcher.take(&State::genesis(&log.genesis), client, pending, (true, 4)).is_ok()
    }

    #[test]
    fn heavy_transactions_win_a_broker_no_larger_share() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        assert!((0..3).all(|_| take(&mut batcher, &log, Some(0), heavy(&log))));
        assert!((0..500).all(|_| take(&mut batcher, &log, Some(1), log.sign(1, "dock/a=1"))));
        assert_eq!(batcher.queue.take(192 << 10).len(), 501);
    }

    #[test]
    fn a_stranger_cannot_fill_blocks_with_denials() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        assert!(take(&mut batcher, &log, None, log.sign(0, "dock/a=1")));
        assert!(!take(&mut batcher, &log, None, heavy(&log)));
        assert!(take(&mut batcher, &log, Some(0), heavy(&log)));
        // Room comes back with the next payload, and not as soon as the queue has been sent on.
        let mut flood = || {
            let is_taken = take(&mut batcher, &log, None, log.sign(0, "dock/a=1"));
            is_taken.then(|| batcher.queue.take(usize::MAX))
        };
        assert!((0..1000).map_while(|_| flood()).count() < 200);
    }

    #[test]
    fn a_queue_that_one_broker_has_filled_still_takes_anothers_booking() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        while take(&mut batcher, &log, Some(0), heavy(&log)) {}
        assert!(take(&mut batcher, &log, Some(1), log.sign(1, "dock/a=1")));
    }

    /// A batcher whose payloads have been cut short, and whose queue broker 0 has filled.
    fn flooded(log: &Log) -> Batcher {
        let mut batcher = Batcher::default();
        while take(&mut batcher, log, Some(0), heavy(log)) {}
        (0..3).for_each(|_| batcher.count_payload(RESTART_WEIGHT));
        batcher
    }

    #[test]
    fn a_queue_that_a_flood_has_slowed_neither_refuses_nor_holds_back_another_broker() {
        let log = Log::default();
        let mut batcher = flooded(&log);
        let flood = batcher.queue.weight();
        assert!(take(&mut batcher, &log, Some(1), log.sign(1, "dock/a=1")));
        batcher.payloads += MISSES_MAX;
        assert!((0..500).all(|_| take(&mut batcher, &log, Some(1), log.sign(1, "dock/a=1"))));
        assert!(!take(&mut batcher, &log, Some(0), log.sign(0, "dock/a=1")));
        assert_eq!(batcher.room_earned(0), batcher.queue.weight() - flood);
    }

    #[test]
    fn brokers_in_league_with_a_flood_at_most_double_the_queue() {
        let log = Log::default();
        let mut batcher = flooded(&log);
        let flood = batcher.queue.weight();
        for broker in (0..4).cycle().take(60) {
            take(&mut batcher, &log, Some(broker), heavy(&log));
        }
        assert!(batcher.queue.weight() <= 2 * flood + weight(&heavy(&log)));
    }

    #[test]
    fn many_small_brokers_cannot_queue_much_more_than_the_next_leaders_will_take() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        (0..3).for_each(|_| batcher.count_payload(16 << 10));
        let brokers = (0..100).cycle().take(3000);
        let taken = brokers.filter(|broker| take(&mut batcher, &log, Some(*broker), log.sign(0, "dock/a=1")));
        assert!((100..250).contains(&taken.count()));
    }

    /// Whether the batcher takes an empty transaction that `signer` has signed.
    fn prove(batcher: &mut Batcher, log: &Log, signer: &str) -> bool {
        let proof = Draft { signer: secret(signer), ..log.draft(0, "") }.sign();
        let broker = batcher.sponsors.of(&State::genesis(&log.genesis), proof.transaction());
        take(batcher, log, broker.map(|broker| broker.0), proof)
    }

    #[test]
    fn every_enrolled_key_and_root_key_has_room_for_one_proof_of_freshness_ahead_of_its_brokers_queue() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        for broker in [Some(0), None] {
            assert!(take(&mut batcher, &log, broker, log.sign(0, "dock/a=1")));
        }
        batcher.payloads += MISSES_MAX;
        let mut prove = |signer| prove(&mut batcher, &log, signer);
        assert_eq!(["b0.0", "b0", "b1", "anyone"].map(&mut prove), [true, true, true, false]);
        assert_eq!(batcher.queue.front(&Some(BrokerId(0))).unwrap().transaction.name_count(), 0);
    }

    #[test]
    fn a_keys_room_for_a_proof_of_freshness_holds_one_at_a_time() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        while take(&mut batcher, &log, Some(0), heavy(&log)) {}
        while take(&mut batcher, &log, Some(0), log.sign(0, "dock/a=1")) {}
        assert!(prove(&mut batcher, &log, "b0.0") && !prove(&mut batcher, &log, "b0.0"));
        batcher.clients.clear();
        assert!(prove(&mut batcher, &log, "b0.0"));
    }

    /// Whether the batcher takes it, in the share that it is due to take.
    fn offer(batcher: &mut Batcher, log: &Log, transaction: SignedTransaction) -> bool {
        let broker = batcher.sponsors.of(&State::genesis(&log.genesis), transaction.transaction());
        take(batcher, log, broker.map(|broker| broker.0), transaction)
    }

    #[test]
    fn a_key_that_floods_keeps_out_nothing_that_its_brokers_other_keys_sign() {
        let log = Log::new(fixtures::found(&[(1, 2); 4], fixtures::settings()));
        let cosign = Action::Cosign(Height(1), proofs::bls::BlsSignature::NONE);
        for flood in [cosign, Action::Present(proofs::Epoch(1))] {
            let mut batcher = Batcher::default();
            (0..3).for_each(|_| batcher.count_payload(64 << 10));
            while offer(&mut batcher, &log, log.act("b0.1", flood.clone())) {}
            batcher.payloads += MISSES_MAX;
            assert!((0..20).all(|_| offer(&mut batcher, &log, log.sign(0, "dock/a=1"))));
            // That room has its end too, and then the root key's is still there.
            assert!((0..1000).any(|_| !offer(&mut batcher, &log, log.sign(0, "dock/a=1"))));
            assert!(offer(&mut batcher, &log, log.order(0, Order::Revoke(proofs::PeerId(1)))));
            assert!(!offer(&mut batcher, &log, log.act("b0.1", flood)));
            assert_eq!(batcher.dequeue(1)[0].transaction.transaction().signer(), secret("b0").peer_key());
            assert!(prove(&mut batcher, &log, "b0.0") && prove(&mut batcher, &log, "b0.1"));
        }
    }

    #[test]
    fn two_keys_that_flood_keep_out_nothing_that_their_brokers_other_keys_sign() {
        let (log, mut batcher) =
            (Log::new(fixtures::found(&[(1, 3); 4], fixtures::settings())), Batcher::default());
        let cosign = Action::Cosign(Height(1), proofs::bls::BlsSignature::NONE);
        (0..3).for_each(|_| batcher.count_payload(64 << 10));
        while ["b0.1", "b0.2"].iter().all(|key| offer(&mut batcher, &log, log.act(key, cosign.clone()))) {}
        // No number of keys keeps out the order that ends this.
        assert!(offer(&mut batcher, &log, log.order(0, Order::Revoke(proofs::PeerId(1)))));
        assert!(offer(&mut batcher, &log, log.sign(0, "dock/a=1")), "the third key's booking is refused");
    }

    /// So many of a broker's keys, but not its first, queue all that they can of the heaviest that is light.
    fn flood_by(batcher: &mut Batcher, log: &Log, broker: u32, keys: usize) {
        let steps = format!("@b0/a={0} @b0/b={0}", "x".repeat(16_000));
        for key in 1..=keys {
            let signer = || secret(&format!("b{broker}.{key}"));
            let flood = || fixtures::Draft { signer: signer(), ..log.draft(0, &steps) }.sign();
            while take(batcher, log, Some(broker), flood()) {}
        }
    }

    #[test]
    fn many_brokers_with_many_keys_neither_fill_a_batchers_memory_nor_keep_out_another_broker() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        (1..=10).for_each(|broker| flood_by(&mut batcher, &log, broker, 130));
        let weight = batcher.queue.weight();
        // Each broker that comes later still has its equal share, and a third more beside its busiest key.
        let shares: usize = (5..=10).map(|senders| QUEUE_WEIGHT / senders + 2 * LIGHT_WEIGHT_MAX).sum();
        assert!(weight < CROWDED_WEIGHT + shares * 4 / 3, "{} MiB are queued", weight >> 20);
        assert!((0..100).all(|_| take(&mut batcher, &log, Some(0), log.sign(0, "dock/a=1"))));
    }

    /// Whether a broker's first key can book, once so many of its others have flooded, and that has grown old.
    fn books_beside_a_flood_by(keys: usize) -> bool {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        flood_by(&mut batcher, &log, 0, keys);
        assert!(batcher.queue.weight() < 2 * QUEUE_WEIGHT + LIGHT_WEIGHT_MAX, "the queue has no bound");
        batcher.payloads += MISSES_MAX;
        take(&mut batcher, &log, Some(0), log.sign(0, "dock/a=1"))
    }

    #[test]
    fn dozens_of_keys_that_flood_leave_room_for_their_brokers_other_keys() {
        assert!([2, 5, 36].into_iter().all(books_beside_a_flood_by));
    }

    #[test]
    #[should_panic(expected = "the last key's booking is refused")]
    fn hundreds_of_keys_that_flood_leave_room_for_their_brokers_other_keys() {
        assert!(books_beside_a_flood_by(200), "the last key's booking is refused");
    }

    #[test]
    fn a_resolution_that_is_sent_again_and_again_keeps_out_neither_its_brokers_nor_another_resolution() {
        let log = Log::default();
        let stake = |broker| [Decree::Stake(BrokerId(broker), 2)];
        // The second has enough approvals, and is refused since there is no such broker.
        for (signers, broker) in [(&[0][..], 3), (&[0, 1, 2], 9)] {
            let mut batcher = Batcher::default();
            (0..3).for_each(|_| batcher.count_payload(64 << 10));
            while offer(&mut batcher, &log, log.resolve(signers, &stake(broker))) {}
            batcher.payloads += MISSES_MAX;
            assert_eq!(batcher.queue.weight_of(&Some(BrokerId(0))), 0);
            assert!(offer(&mut batcher, &log, log.resolve(&[0, 1, 2], &stake(0))));
        }
    }

    #[test]
    fn an_old_queue_refuses_its_broker_though_a_proof_of_freshness_has_gone_ahead_of_it() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        assert!(take(&mut batcher, &log, Some(0), log.sign(0, "dock/a=1")));
        batcher.payloads += MISSES_MAX;
        assert!(prove(&mut batcher, &log, "b0.0"));
        assert!(!take(&mut batcher, &log, Some(0), log.sign(0, "dock/b=1")), "the proof hid the queue's age");
    }

    #[test]
    fn an_old_queue_refuses_only_its_own_broker_and_never_a_heartbeat() {
        let (log, mut batcher) = (Log::default(), Batcher::default());
        assert!(take(&mut batcher, &log, Some(0), log.sign(0, "dock/a=1")));
        batcher.payloads += MISSES_MAX;
        assert!(!take(&mut batcher, &log, Some(0), log.sign(0, "dock/b=1")));
        assert!(take(&mut batcher, &log, Some(1), log.sign(1, "dock/b=1")));
        assert!(take(&mut batcher, &log, Some(0), log.act("b0.0", Action::Present(proofs::Epoch(1)))));
        assert!(batcher.queue.front(&Some(BrokerId(0))).unwrap().transaction.action().is_some());
    }
}
