//! Deciding a block: the order of its transactions, and each one's verdict.
//!
//! A transaction commits only if its signer may write every key that it names, and nothing that it read has been
//! written since its read height, earlier in this block included. That is what makes the log serializable.
//!
//! Each transaction is first judged as if it were alone in its block. That is done in the payload's order, in which
//! transactions lie in memory. Only those that [contend](super::contention) are judged again, in the block's order.
//! So are all that have [claims](super::claims).

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashSet, HashSetExt};
use proofs::bls::BlsSignature;
use proofs::body::{Body, Decided, Runs};
use proofs::claims::{Commit, Limits, Stamp};
use proofs::codec::List;
use proofs::outcome::{Denial, Outcome, Outcomes, Verdict};
use proofs::pieces::Coded;
use proofs::pool::Pool;
use proofs::registry::{Action, CommittedAction, Refusal, Right, Sharing};
use proofs::run::Run;
use proofs::table::Table;
use proofs::transaction::{Admissible, Basis, BorrowedPart, BorrowedWrite, Transaction};
use proofs::{BrokerId, Federation, Hash, Height, Key, Position, Protocol, Round, Time, Writer, sort};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;

use super::billing::{self, Bill, Billed, Item};
use super::budgets::Charges;
use super::contention::{Contention, Reserved};
use super::fingerprints::{Fingerprint, Fingerprints, Marker};
use super::room::{Cost, Room};
use super::state::{Block, Changes, Contents, State};
use super::{Payload, claims, weight};

/// So many transactions stay in a core's cache from one step of judging them alone to the next.
const JUDGED_TOGETHER: usize = 128;

/// What the leader adds to a block, besides its payload.
#[derive(Clone, Copy, Debug)]
pub struct Opening {
    pub round: Round,
    pub time: Time,
    pub lot: BlsSignature,
    pub nonces: Option<proofs::Nonces>,
}

/// A block that was decided here, with its pieces.
pub struct Ran {
    pub block: Block,
    pub coded: Coded,
}

/// What the contended transactions of the block being decided have done so far.
struct Draft<'a> {
    /// The keys that it has written, and their folders.
    written: HashSet<&'a [u8]>,
    /// Those of the keys that it last deleted.
    deleted: HashSet<&'a [u8]>,
    /// The keys that a write in it has asked to overwrite.
    overwritten: HashSet<&'a [u8]>,
    /// Without it, every write fits.
    room: Option<Room>,
}

/// What is known of a block before its transactions are judged in order.
struct Docket<'a> {
    /// In the block's order.
    transactions: Vec<&'a Candidate<'a>>,
    /// The window's answers.
    answers: Vec<Option<Height>>,
    /// The verdicts of the actions.
    enacted: Vec<Verdict>,
    reserved: Reserved<'a>,
    stamp: Stamp,
    /// Claims that read before this height are too old, since the window has no footprints of version 1's bookings.
    floor: Height,
}

/// Judges transactions as the block after `parent` would.
struct Judge<'a> {
    parent: &'a State,
    draft: Option<&'a Draft<'a>>,
    transaction: &'a Transaction,
    broker: BrokerId,
    /// The window's answers for the transaction's first names, if they were looked up ahead.
    looked_up: &'a [Option<Height>],
}

/// A write by another that stops one part of a transaction from committing.
struct Obstacle<'a> {
    /// The key or folder, and its place among the offer's names.
    name: &'a [u8],
    place: u16,
    changed_at: Height,
}

/// A transaction that gets an outcome, with what can be found out before its turn is known.
struct Candidate<'a> {
    transaction: &'a Admissible,
    /// Its place in the payload.
    place: u16,
    writer: Option<Writer>,
    /// Where the window's answers for its [`likely_parts`] are, among those of all the candidates.
    answers: Range<usize>,
    /// Its verdict if no other transaction in the block bears on it.
    alone: Verdict,
    is_contended: bool,
}

impl State {
    /// Decides the block after this one. `pool` is that block's.
    pub fn decide(&self, pool: &Arc<Pool>, opening: &Opening, payload: &Payload) -> Ran {
        self.decide_within(Limits::PROTOCOL, pool, opening, payload)
    }

    /// The same under other limits on floods of claims, which a model can reach.
    pub fn decide_within(
        &self,
        limits: Limits,
        pool: &Arc<Pool>,
        opening: &Opening,
        payload: &Payload,
    ) -> Ran {
        let (decide, federation) =
            (|it: &Payload| self.decide_whole(limits, pool, opening, it), pool.federation().id);
        // A block is always decided from the very batch that it stores, so an auditor's replay gives the same block.
        decide(payload)
            .or_else(|kept| decide(&payload.trimmed(federation, &kept)))
            .or_else(|_| decide(&payload.trimmed(federation, &[])))
            .expect("an empty payload has no unpaid weight")
    }

    /// How long `transaction` must wait for its broker's or its key's budget, if it would be overdrawn now.
    pub fn overdraws(&self, transaction: &Transaction) -> Option<Duration> {
        if self.budgets.debts.is_empty() {
            return None;
        }
        let (writer, alone) = (self.registry.writer(&transaction.signer()), Verdict::Committed { choice: 0 });
        let item = Item { transaction, weight: weight(transaction) as u32, writer, alone };
        let bill = Bill::new(&self.registry, &self.budgets, self.header().time, Duration::ZERO, 0);
        Some(Duration::from_secs(bill.wait_seconds(&item).into())).filter(|wait| !wait.is_zero())
    }

    /// Charges the candidates in the block's `order`, and gives their verdict to those that are overdrawn.
    /// `weights` are those of all the payload's transactions. Fails as [`Self::decide_whole`] does.
    fn bill(
        &self,
        time: Time,
        (weights, batch_bytes): (&[u32], usize),
        candidates: &mut [Candidate],
        order: &[usize],
    ) -> Result<Charges, Vec<u16>> {
        let mut bill = Bill::new(&self.registry, &self.budgets, time, self.elapsed_by(time), order.len());
        let (mut unpaid, mut paid) = (weights.to_vec(), 0);
        for nth in order {
            let Candidate { transaction, place, writer, alone, .. } = candidates[*nth];
            if !self.is_in_window(transaction.read_height()) {
                continue;
            }
            let weight = &mut unpaid[usize::from(place)];
            match bill.add(&Item { transaction, weight: *weight, writer, alone }) {
                Billed::Paid => paid += std::mem::take(weight) as usize,
                Billed::Unpaid => {}
                Billed::Overdrawn { wait_seconds } => {
                    candidates[*nth].alone = Verdict::Overdrawn { wait_seconds }
                }
            }
        }
        if billing::is_within_cap(paid, unpaid.iter().copied(), batch_bytes) {
            return Ok(bill.into_charges());
        }
        // All that is paid for stays, and then the lightest, so that as many as possible get a verdict.
        let unpaid = |place: &u16| unpaid[usize::from(*place)] as usize;
        let (mut kept, mut sum) = (Vec::from_iter(order.iter().map(|nth| candidates[*nth].place)), 0);
        kept.sort_by_key(unpaid);
        kept.retain(|place| {
            let fits = sum <= billing::unpaid_cap(paid);
            sum += unpaid(place);
            fits
        });
        kept.sort_unstable();
        Err(kept)
    }

    /// Makes a block of all of `payload`. If too much of its weight is unpaid, gives the places of the transactions to keep.
    fn decide_whole(
        &self,
        limits: Limits,
        pool: &Arc<Pool>,
        opening: &Opening,
        payload: &Payload,
    ) -> Result<Ran, Vec<u16>> {
        let height = self.id.height.next();
        let (mut candidates, answers, reserved) = self.candidates(payload);
        let weights = Vec::from_iter(payload.transactions.iter().map(|each| weight(each) as u32));
        let order = lottery(&opening.lot, &candidates);
        let charges = if pool.protocol() >= Protocol::V2 {
            self.bill(opening.time, (&weights, payload.batch.len()), &mut candidates, &order)?
        } else {
            Charges::default()
        };
        let included = Vec::from_iter(order.into_iter().map(|nth| &candidates[nth]));
        let (enacted, removes_a_broker) = self.enact(pool.federation(), opening, &included);
        let stamp = Stamp { generation: pool.federation().generation.0, time: opening.time };
        let docket = Docket {
            transactions: included,
            answers,
            enacted,
            reserved,
            stamp,
            floor: pool.protocol_since(),
        };
        let included = &docket.transactions;
        let mut folds = Vec::from_iter(payload.folds.iter().filter(|fold| self.table.accepts(fold)));
        // Of a shard's folds, the one that reaches furthest is kept, wherever the leader has put it.
        folds.sort_by_key(|fold| fold.to.height);
        let folds: BTreeMap<_, _> = folds.into_iter().map(|fold| (fold.shard, *fold)).collect();
        let folds = List::first_of(folds.into_values());

        let judge_all = |room| {
            let mut claimed = claims::Draft::new(&self.window, limits);
            let verdicts = self.judge_all(&docket, &mut claimed, room);
            let decided = included.iter().zip(verdicts).map(|(each, verdict)| Decided {
                transaction: each.transaction.transaction().clone(),
                writer: each.writer.unwrap_or_default(),
                verdict,
                place: each.place,
            });
            let body = Body {
                batch: payload.batch.clone(),
                transactions: decided.collect(),
                folds: folds.clone(),
                stamp,
            };
            (body.runs(height, self.table.shards()), body, claimed.finish())
        };
        // Nearly every block fits, and its runs' weights show that with no key's shard worked out twice.
        let (runs, body, (amended, footprints)) = Some(judge_all(None))
            .filter(|(runs, ..)| Room::is_ample(&self.table, runs))
            .unwrap_or_else(|| judge_all(Some(self.share_room(&docket))));

        let outcome = |((index, each), decided): ((u32, &&Candidate), &Decided)| Outcome {
            id: each.transaction.id(),
            index,
            verdict: decided.verdict,
        };
        let outcomes = Vec::from_iter((0..).zip(included).zip(&body.transactions).map(outcome));
        let ids = outcomes.iter().map(|outcome| &outcome.id.0);
        let deeds = List::first_of(body.deeds());
        let amended = amended.chain(claims::expulsion(pool.protocol(), removes_a_broker));
        let changes = Changes {
            fingerprints: Fingerprints::new(
                ids.map(|id| Fingerprint::of_id(&id.0))
                    .chain(written_fingerprints(&runs))
                    .chain(amended)
                    .collect(),
            )
            .with(footprints),
            outcomes: Outcomes::new(outcomes),
            runs: List::first_of(runs.values().map(|run| run.summary())),
            folds: body.folds.clone(),
            deeds,
            charges,
        };
        let coded = body.code();
        let weighed = weights.iter().sum();
        let block = Block {
            runs: Some(Arc::new(runs)),
            ..self.then(
                pool,
                opening,
                Contents { body: coded.coding(), weight: weighed, outcomes: None },
                changes,
            )
        };
        Ok(Ran { block, coded })
    }

    /// Judges the transactions in order.
    fn judge_all<'a>(
        &self,
        docket: &Docket<'a>,
        claimed: &mut claims::Draft,
        room: Option<Room>,
    ) -> Vec<Verdict> {
        let mut enacted = docket.enacted.iter();
        let mut draft =
            Draft { written: HashSet::new(), deleted: HashSet::new(), overwritten: HashSet::new(), room };
        let judge = |(index, each): (u32, &&Candidate<'a>)| match (each.alone, each.writer) {
            (Verdict::Overdrawn { .. }, _) => each.alone,
            _ if each.transaction.action().is_some() => *enacted.next().expect("one for each action"),
            // Where room is short, all contend for that.
            (Verdict::Committed { .. } | Verdict::Conflict { .. }, Some(Writer { broker, .. }))
                if each.is_contended || draft.room.is_some() =>
            {
                let (transaction, looked_up) = (each.transaction, &docket.answers[each.answers.clone()]);
                let judge = Judge { parent: self, draft: Some(&draft), transaction, broker, looked_up };
                let asked = self.asked(docket, index, each);
                match (
                    asked
                        .and_then(|asked| judge.refuse(asked, docket.floor))
                        .unwrap_or_else(|| judge.choose()),
                    asked,
                ) {
                    (Verdict::Committed { choice }, Some(asked)) => {
                        claimed.decide(asked, transaction.read_height(), |commit| {
                            draft.write_with(
                                &self.table,
                                transaction.writes(choice),
                                commit,
                                &docket.reserved,
                            )
                        })
                    }
                    (Verdict::Committed { choice }, None)
                        if !draft.write(&self.table, broker, transaction.writes(choice), &[]) =>
                    {
                        Verdict::Full
                    }
                    (verdict, _) => verdict,
                }
            }
            (verdict, _) => verdict,
        };
        (0..).zip(&docket.transactions).map(judge).collect()
    }

    /// The claims of the transaction at `index`, with the grants that would write the most.
    fn asked<'a>(&self, docket: &Docket, index: u32, each: &Candidate<'a>) -> Option<Commit<'a>> {
        let position = Position { height: self.id.height.next(), index };
        Some(claims::largest(each.transaction.claims()?, each.writer?.broker, position, docket.stamp))
    }

    /// Which choices will commit depends on who gets room, so each broker is taken to ask for all of its choices.
    fn share_room(&self, docket: &Docket) -> Room {
        let mut asked = Vec::new();
        for (index, each) in (0..).zip(&docket.transactions) {
            let Some(Writer { broker, .. }) = each.writer else { continue };
            let mut ask = |key: &[u8]| asked.push((broker, Cost::of(&self.table, key)));
            each.transaction.parts().flat_map(BorrowedPart::writes).for_each(|write| ask(write.key));
            if let Some(claims) = self.asked(docket, index, each) {
                claims.rows(|key, _| ask(key));
            }
        }
        Room::shared(&self.table, asked.into_iter())
    }

    /// The verdict of each action among `transactions`, and whether one removes a broker.
    /// No action bears on any other kind of transaction in its block.
    fn enact(
        &self,
        federation: Federation,
        opening: &Opening,
        transactions: &[&Candidate],
    ) -> (Vec<Verdict>, bool) {
        let solvent = transactions.iter().filter(|each| !matches!(each.alone, Verdict::Overdrawn { .. }));
        let deeds: Vec<_> = solvent.filter_map(|each| each.transaction.deed()).collect();
        if deeds.is_empty() {
            return (Vec::new(), false);
        }
        let is_in_time = |deed: &CommittedAction| self.is_in_window(deed.read_height);
        let timely: Vec<_> = deeds.iter().filter(|deed| is_in_time(deed)).cloned().collect();
        let mut draft = self.registry.draft(federation.settings, &self.leaf, opening.time);
        let forged = draft.forged_cosignatures(federation.id, &timely);
        let mut verdicts = timely.iter().enumerate().map(|(place, deed)| {
            let done = if forged.contains(&place) { Err(Refusal::BadCosignature) } else { draft.enact(deed) };
            done.map_or_else(
                |why| Verdict::Denied(Denial::Action(why)),
                |()| Verdict::Committed { choice: 0 },
            )
        });
        let verdicts = deeds
            .iter()
            .map(|deed| is_in_time(deed).then(|| verdicts.next()).flatten().unwrap_or(Verdict::TooOld))
            .collect();
        (verdicts, draft.has_removed_a_broker())
    }

    /// The window is short just after a recovery, and knows nothing of what was written before that.
    fn is_in_window(&self, read_height: Height) -> bool {
        self.id.height.since(read_height) <= self.window.blocks()
    }

    /// One that read at a height not yet reached gets no outcome, and nor does one that has had its outcome.
    ///
    /// Also returns the window's answers, and the reserved names.
    fn candidates<'a>(
        &self,
        payload: &'a Payload,
    ) -> (Vec<Candidate<'a>>, Vec<Option<Height>>, Reserved<'a>) {
        let count = payload.transactions.len();
        let (mut candidates, mut answers) = (Vec::with_capacity(count), Vec::with_capacity(3 * count));
        let (mut places, mut contention) = (0.., Contention::new(count));
        for some in payload.transactions.chunks(JUDGED_TOGETHER) {
            let ids = some.iter().map(|each| (Fingerprint::of_id(&each.id().0.0), each.read_height()));
            let placed = some.iter().zip(self.window.touched_all(ids)).zip(places.by_ref());
            let new =
                placed.filter(|((each, repeat), _)| repeat.is_none() && each.read_height() <= self.id.height);
            let (mut marker, mut read_heights) = (Marker::default(), Vec::with_capacity(4 * some.len()));
            let ask = |((transaction, _), place): ((&'a Admissible, _), u16)| {
                let first = answers.len() + read_heights.len();
                if self.window.has_blocks_after(transaction.read_height()) {
                    likely_parts(transaction).flat_map(BorrowedPart::names).for_each(|name| {
                        marker.push(name);
                        read_heights.push(transaction.read_height());
                    });
                }
                (transaction, place, first..answers.len() + read_heights.len())
            };
            let asked = Vec::from_iter(new.map(ask));
            answers.extend(self.window.touched_all(marker.finish().zip(read_heights)));
            for (transaction, place, own) in asked {
                contention.add(place, transaction);
                let writer = self.registry.writer(&transaction.signer());
                let alone = self.judge_alone(transaction, writer, &answers[own.clone()]);
                candidates.push(Candidate {
                    transaction,
                    place,
                    writer,
                    answers: own,
                    alone,
                    is_contended: false,
                });
            }
        }
        for each in &mut candidates {
            each.is_contended =
                each.transaction.claims().is_some() || contention.has(each.place, each.transaction);
        }
        (candidates, answers, contention.reserved)
    }

    /// Whether a block in the window gave `transaction` an outcome.
    pub fn has_decided(&self, transaction: &Admissible) -> bool {
        self.window.marked(&transaction.id().0.0, transaction.read_height()).is_some()
    }

    /// Whether each of the transaction's choices has read something that has changed already, or it is a spare
    /// cosignature. A contested claim is not doomed: no key proves that, and its signer needs the receipt to read afresh.
    pub fn dooms(&self, transaction: &Admissible) -> bool {
        let writer = self.registry.writer(&transaction.signer());
        let is_lasting = |Writer { broker, .. }| {
            Judge { parent: self, draft: None, transaction, broker, looked_up: &[] }.conflicts_for_good()
        };
        let is_spare = |action: &Arc<Action>| self.registry.has_heard(&transaction.signer(), action);
        matches!(self.judge_alone(transaction, writer, &[]), Verdict::Conflict { .. })
            && writer.is_some_and(is_lasting)
            || transaction.action().is_some_and(is_spare)
    }

    fn judge_alone(
        &self,
        transaction: &Transaction,
        writer: Option<Writer>,
        looked_up: &[Option<Height>],
    ) -> Verdict {
        let Some(Writer { broker, .. }) = writer else { return Verdict::Denied(Denial::Signer) };
        let proved_at = transaction.holders().map(|each| each.as_of);
        if !self.is_in_window(proved_at.fold(transaction.read_height(), Height::min)) {
            return Verdict::TooOld;
        }
        let judge = Judge { parent: self, draft: None, transaction, broker, looked_up };
        self.registry.unless_closed(judge.denial().map_or_else(|| judge.choose(), Verdict::Denied))
    }
}

/// The common part and the first choice. Only a transaction that loses a race needs its other choices looked at.
fn likely_parts(transaction: &Transaction) -> impl Iterator<Item = BorrowedPart<'_>> {
    transaction.parts().take(2)
}

/// The mark of each key that `runs` write, and of each such key's folder.
fn written_fingerprints(runs: &Runs) -> impl Iterator<Item = Fingerprint> {
    let (mut marker, mut deletions, mut last_folder) = (Marker::default(), Vec::new(), None);
    for (key, is_deleted) in runs.values().flat_map(Run::keys) {
        let folder = Key::split_bytes(key).0;
        marker.push(key);
        deletions.push(is_deleted);
        if last_folder.replace(folder) != Some(folder) {
            marker.push(folder);
            deletions.push(false);
        }
    }
    marker.finish().zip(deletions).map(|(mark, is_deleted)| mark.with_deletion(is_deleted))
}

/// Orders transactions by a lot that none of their signers could know, so that a faster link wins no race.
fn lottery(lot: &BlsSignature, candidates: &[Candidate]) -> Vec<usize> {
    let ticket = SipHasher13::new_with_key(Hash::of("order", lot).0.first_chunk().expect("a hash is longer"));
    let tickets =
        Vec::from_iter(candidates.iter().map(|each| ticket.hash(&each.transaction.id().0.0)).zip(0..));
    let tie_break = |nth: usize| (candidates[nth].transaction.id(), nth);
    let mut tickets = sort::by_hash(&tickets, |each| each.0, |a, b| tie_break(a.1).cmp(&tie_break(b.1)));
    tickets
        .dedup_by(|a, b| a.0 == b.0 && candidates[a.1].transaction.id() == candidates[b.1].transaction.id());
    tickets.into_iter().map(|(_, nth)| nth).collect()
}

impl<'a> Draft<'a> {
    /// Makes all of `writes`, or none if some shard has no room for its part. A run keeps only a key's last write,
    /// so a key that this block has written already takes no more room.
    fn write(
        &mut self,
        table: &Table,
        broker: BrokerId,
        writes: impl Iterator<Item = BorrowedWrite<'a>> + Clone,
        besides: &[Cost],
    ) -> bool {
        let new: SmallVec<[_; 4]> =
            writes.clone().map(|write| write.key).filter(|key| self.written.insert(key)).collect();
        let costs = || {
            SmallVec::<[_; 4]>::from_iter(
                new.iter().map(|key| Cost::of(table, key)).chain(besides.iter().copied()),
            )
        };
        let fits = self.room.as_mut().is_none_or(|room| room.take(broker, &costs()));
        for key in new {
            if fits {
                self.written.insert(Key::split_bytes(key).0);
            } else {
                self.written.remove(key);
            }
        }
        for BorrowedWrite { key, value, basis } in writes.filter(|_| fits) {
            self.overwritten.extend((basis == Basis::Overwrite).then_some(key));
            _ = if value.is_none() { self.deleted.insert(key) } else { self.deleted.remove(key) };
        }
        fits
    }

    /// The same, with the rows of a transaction's claims. Of those it remembers only what others have read.
    fn write_with(
        &mut self,
        table: &Table,
        writes: impl Iterator<Item = BorrowedWrite<'a>> + Clone,
        commit: Commit,
        read: &Reserved<'a>,
    ) -> bool {
        let mut costs = Vec::new();
        if self.room.is_some() {
            commit.rows(|key, _| costs.push(Cost::of(table, key)));
        }
        let fits = self.write(table, commit.signer, writes, &costs);
        if fits {
            self.written.extend(read.written_by(commit));
        }
        fits
    }

    /// Whether it has written `key` by a write that did not ask to overwrite, such as a booking.
    fn has_guarded(&self, key: &[u8]) -> bool {
        self.written.contains(key) && !self.overwritten.contains(key)
    }
}

impl Judge<'_> {
    /// Each part, with the place of its first name among all of the offer's.
    fn parts(&self) -> impl Iterator<Item = (u16, BorrowedPart<'_>)> {
        self.transaction.parts().scan(0, |next, part| {
            let first = std::mem::replace(next, *next + part.name_count());
            Some((first, part))
        })
    }

    /// One forbidden key, in any choice, denies the whole offer.
    fn denial(&self) -> Option<Denial> {
        let mut holders = None;
        let mut writes =
            self.parts().flat_map(|(first, part)| (first + part.read_count()..).zip(part.writes()));
        writes.find_map(|(name, write)| match self.parent.registry.right(self.broker, write.key) {
            _ if self.parent.registry.has_frozen(write.key) => Some(Denial::Key { name }),
            Right::None => Some(Denial::Key { name }),
            Right::Root if !self.parent.registry.is_root(self.broker, &self.transaction.signer()) => {
                Some(Denial::Key { name })
            }
            Right::Shared(Sharing::Held { steward }) if steward != Some(self.broker) => {
                let key = str::from_utf8(write.key).ok().and_then(|key| Key::new(key).ok());
                let holder =
                    key.and_then(|key| holders.get_or_insert_with(|| self.holders()).get(&key).copied());
                let may_write =
                    holder.is_some_and(|holder| holder.is_none_or(|holder| holder == self.broker));
                (!may_write).then_some(Denial::Held { name })
            }
            _ => None,
        })
    }

    /// The verdict on claims that cannot commit, whatever else is in the block.
    fn refuse(&self, asked: Commit, floor: Height) -> Option<Verdict> {
        if self.transaction.read_height() < floor {
            return Some(Verdict::TooOld);
        }
        let mut holders = None;
        let holder = |key: &Key| holders.get_or_insert_with(|| self.holders()).get(key).copied();
        claims::refusal(asked, &self.parent.registry, holder).map(|why| Verdict::Denied(Denial::Claim(why)))
    }

    /// Who held each key that the offer proves, at its read height. If one has changed hands since, the
    /// offer conflicts anyway, because a held key that is written counts as read.
    fn holders(&self) -> HashMap<Key, Option<BrokerId>> {
        let table = match self.transaction.read_height() {
            height if height == self.parent.id.height => Some(self.parent.header().table),
            height => self.parent.window.table_at(height),
        };
        let mut holders = HashMap::new();
        for (keys, proof) in self.transaction.holder_proofs() {
            let shown = table.and_then(|table| proof.check(table, &keys).ok()).unwrap_or_default();
            // A proof from before the read height says nothing of a key that was written between the two.
            let still_holds = |(key, _): &(Key, _)| {
                self.parent
                    .window
                    .touched_by(
                        Fingerprint::of(key.as_str().as_bytes()),
                        proof.as_of(),
                        self.transaction.read_height(),
                    )
                    .is_none()
            };
            holders.extend(keys.into_iter().zip(shown).filter(still_holds));
        }
        holders
    }

    fn choose(&self) -> Verdict {
        let conflict = |it: &Obstacle| Verdict::Conflict { name: it.place, changed_at: it.changed_at };
        let mut parts = self.parts().map(|(first, part)| self.obstacles(first, part).peekable());
        if let Some(obstacle) = parts.next().into_iter().flatten().next() {
            return conflict(&obstacle);
        }
        let mut lost = None;
        for (choice, mut obstacles) in (0..).zip(parts) {
            let Some(obstacle) = obstacles.peek() else { return Verdict::Committed { choice } };
            lost.get_or_insert(conflict(obstacle));
            // The choice may be free again, so its signer must look before it settles for a worse one.
            if obstacles.all(|each| self.was_deleted_at(each.name, each.changed_at)) {
                break;
            }
        }
        lost.unwrap_or(Verdict::Committed { choice: 0 })
    }

    /// Whether a transaction that conflicts now will do so in every later block. It need not if it has stopped at a choice
    /// that may be free, since that may be booked again.
    fn conflicts_for_good(&self) -> bool {
        let mut parts = self.parts().map(|(first, part)| self.obstacles(first, part).next().is_some());
        parts.next() == Some(true) || parts.reduce(|all, each| all && each) == Some(true)
    }

    fn obstacles<'a>(&'a self, first: u16, part: BorrowedPart<'a>) -> impl Iterator<Item = Obstacle<'a>> {
        let reads = (first..).zip(part.reads()).filter_map(|(place, name)| {
            Some(Obstacle { name, place, changed_at: self.changed_at(place, name)? })
        });
        let writes = (first + part.read_count()..).zip(part.writes()).filter_map(|(place, write)| {
            Some(Obstacle { name: write.key, place, changed_at: self.spoiled_at(place, write)? })
        });
        reads.chain(writes)
    }

    /// Whether the last write to `name` at `height`, which may be this block's, deleted it.
    fn was_deleted_at(&self, name: &[u8], height: Height) -> bool {
        match self.draft.filter(|_| height > self.parent.id.height) {
            Some(draft) => draft.deleted.contains(name),
            None => self.parent.window.was_deleted_at(Fingerprint::of(name), height),
        }
    }

    /// The height of another write to the key that stops `write` from committing.
    fn spoiled_at(&self, place: u16, write: BorrowedWrite) -> Option<Height> {
        let sharing = self.parent.registry.sharing(write.key);
        if write.basis.counts_as_read(sharing) {
            return self.changed_at(place, write.key);
        }
        // A run keeps only a key's last write. A booking that was overwritten in its own block would be in no run,
        // so no watch would tell its broker that it had been displaced. Nor would an export show that a marker had
        // held another ending first.
        let would_hide = self.draft.is_some_and(|draft| match sharing {
            Some(_) => draft.has_guarded(write.key),
            None => Key::is_marker(write.key) && draft.written.contains(write.key),
        });
        would_hide.then(|| self.parent.id.height.next())
    }

    fn changed_at(&self, place: u16, name: &[u8]) -> Option<Height> {
        let in_this_block = self.draft.is_some_and(|draft| draft.written.contains(name));
        if in_this_block {
            return Some(self.parent.id.height.next());
        }
        let (window, since) = (&self.parent.window, self.transaction.read_height());
        let look_up =
            || window.has_blocks_after(since).then(|| window.touched(Fingerprint::of(name), since))?;
        self.looked_up.get(usize::from(place)).copied().unwrap_or_else(look_up)
    }
}
