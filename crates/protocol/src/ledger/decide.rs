//! Deciding a block: the order of its transactions, and each one's verdict.
//!
//! A transaction commits only if its signer may write every key that it names, and nothing that it read has been
//! written since its read height, earlier in this block included. That is what makes the log serializable.
//!
//! Each transaction is first judged as if it were alone in its block. That is done in the payload's order, in which
//! transactions lie in memory. Only those that [contend](super::contention) are judged again, in the block's order.
//! [Claims](super::claims) are granted in that order too, but those of pages that nothing links are granted [apart](Apart).
//! That and every other step of a large block is split among cores.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashSet, HashSetExt};
use proofs::bls::BlsSignature;
use proofs::body::{Body, Decided, Runs};
use proofs::claims::{Commit, Limits, Stamp, Take, Wish, is_entry};
use proofs::codec::List;
use proofs::outcome::{Denial, Outcome, Outcomes, Verdict};
use proofs::pieces::Coded;
use proofs::pool::Pool;
use proofs::registry::{Action, CommittedAction, Refusal, Right, Sharing};
use proofs::run::Run;
use proofs::seats::{SEATS, Seats};
use proofs::table::Table;
use proofs::transaction::{
    Admissible, Basis, BorrowedPart, BorrowedWrite, CORE_TRANSACTIONS_MIN, Transaction,
};
use proofs::{BrokerId, Federation, Hash, Height, Key, Position, Rule, Time, Writer, cores, sort};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;

use super::billing::{self, Bill, Billed, Item};
use super::budgets::Charges;
use super::claims::{FirstPage, Reach};
use super::contention::{Reserved, publishes, reserved_names};
use super::fingerprints::{Fingerprint, Fingerprinter, Fingerprints, Footprint, marked_name};
use super::room::{Cost, Room};
use super::state::{Block, Changes, Contents, Opening, State};
use super::turns::Turns;
use super::{Payload, claims, weight};

/// So many transactions stay in a core's cache from one step of judging them alone to the next.
const JUDGED_TOGETHER: usize = 128;
/// So many are fetched from memory at once, as their turns in the block's order come.
const PREFETCHED: usize = 32;

/// Cores share the pages that are granted apart by so many ranges of their marks.
const PAGE_RANGES: usize = 64;

/// A block that was decided here, with its pieces.
pub struct Ran {
    pub block: Block,
    pub coded: Coded,
}

/// What the contended transactions of the block being decided have done so far.
struct Contended<'a> {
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
    /// The verdicts of the actions.
    enacted: Vec<Verdict>,
    reserved: Reserved<'a>,
    stamp: Stamp,
}

/// What came of the pages in which every transaction only takes, keeps to that page and contends for no key. Nothing else in
/// the block bears on such a page, so it gets the same verdicts and footprints alone as in the whole block's order.
#[derive(Default)]
struct Apart {
    /// Each with its transaction's index, in order.
    verdicts: Vec<(u32, Verdict)>,
    /// In order.
    footprints: Vec<Footprint>,
}

/// Judges transactions as the block after `parent` would.
struct Judge<'a> {
    parent: &'a State,
    draft: Option<&'a Contended<'a>>,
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
    /// The window's answers for its first names. Only a contended transaction is likely to need them again.
    answers: Box<[Option<Height>]>,
    /// Its verdict if no other transaction in the block bears on it, before its claims are looked at.
    alone: Verdict,
    /// The verdict on its claims, if they cannot commit whatever else is in the block.
    refusal: Option<Verdict>,
    first_page: Option<FirstPage<'a>>,
    reach: Reach,
    is_contended: bool,
}

impl State {
    /// Decides the block after this one. `pool` is that block's.
    pub fn decide(&self, pool: &Arc<Pool>, opening: &Opening, payload: &Payload) -> Ran {
        self.decide_within(Limits::PROTOCOL, pool, opening, payload)
    }

    /// The same, keeping only the pieces of `seats`.
    pub fn decide_for(&self, seats: Seats, pool: &Arc<Pool>, opening: &Opening, payload: &Payload) -> Ran {
        self.decide_or_trim((Limits::PROTOCOL, seats), pool, opening, payload)
    }

    /// The same under other limits on floods of claims, which a model can reach.
    pub fn decide_within(
        &self,
        limits: Limits,
        pool: &Arc<Pool>,
        opening: &Opening,
        payload: &Payload,
    ) -> Ran {
        self.decide_or_trim((limits, (0..SEATS).collect()), pool, opening, payload)
    }

    fn decide_or_trim(
        &self,
        terms: (Limits, Seats),
        pool: &Arc<Pool>,
        opening: &Opening,
        payload: &Payload,
    ) -> Ran {
        let (decide, federation) =
            (|it: &Payload| self.decide_whole(terms, pool, opening, it), pool.federation().id);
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
        let load = |some: &&[usize]| {
            let heights = some.iter().map(|nth| candidates[*nth].transaction.read_height().0);
            std::hint::black_box(heights.fold(0, |sum, height| sum ^ height));
        };
        let mut overdrawn = Vec::new();
        for nth in order.chunks(PREFETCHED).inspect(load).flatten() {
            let Candidate { transaction, place, writer, alone, .. } = candidates[*nth];
            if !self.is_in_window(transaction.read_height()) {
                continue;
            }
            let weight = &mut unpaid[usize::from(place)];
            match bill.add(&Item { transaction, weight: *weight, writer, alone }) {
                Billed::Paid => paid += std::mem::take(weight) as usize,
                Billed::Unpaid => {}
                Billed::Overdrawn { wait_seconds } => overdrawn.push((*nth, wait_seconds)),
            }
        }
        for (nth, wait_seconds) in overdrawn {
            candidates[nth].alone = Verdict::Overdrawn { wait_seconds };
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
        (limits, seats): (Limits, Seats),
        pool: &Arc<Pool>,
        opening: &Opening,
        payload: &Payload,
    ) -> Result<Ran, Vec<u16>> {
        let height = self.id.height.next();
        let stamp = Stamp {
            generation: pool.federation().generation.0,
            time: opening.time,
            protocol: pool.protocol(),
        };
        let floor = self.header().next_v2_since(pool.protocol());
        let (mut candidates, reserved) = self.candidates(payload, stamp, floor);
        let weights = &payload.prepared.weights;
        let order = lottery(&opening.lot, &candidates);
        let charges = if pool.protocol().has(Rule::Budgets) {
            self.bill(opening.time, (weights, payload.batch.len()), &mut candidates, &order)?
        } else {
            Charges::default()
        };
        let included = Vec::from_iter(order.into_iter().map(|nth| &candidates[nth]));
        let (enacted, removes_a_broker) = self.enact(pool.federation(), opening, &included);
        let docket = Docket { transactions: included, enacted, reserved, stamp };
        let included = &docket.transactions;
        let mut folds = Vec::from_iter(payload.folds.iter().filter(|fold| self.table.accepts(fold)));
        // Of a shard's folds, the one that reaches furthest is kept, wherever the leader has put it.
        folds.sort_by_key(|fold| fold.to.height);
        let folds: BTreeMap<_, _> = folds.into_iter().map(|fold| (fold.shard, *fold)).collect();
        let folds = List::first_of(folds.into_values());

        let is_large = included.len() >= 2 * CORE_TRANSACTIONS_MIN;
        let judge_all = |room: Option<Room>| {
            // Where room is short, all contend for that.
            let apart = if room.is_none() { self.grant_apart(&docket, limits) } else { Apart::default() };
            let (verdicts, claimed) = self.judge_all(&docket, limits, room, &apart.verdicts);
            let (amended, mut footprints) = claimed.finish();
            footprints.extend(apart.footprints);
            // This merges two runs.
            footprints.sort();
            debug_assert!(
                is_large || apart.verdicts.is_empty() || {
                    let (in_order, claimed) = self.judge_all(&docket, limits, None, &[]);
                    in_order == verdicts && claimed.finish().1 == footprints
                },
                "a page that was granted apart had met another transaction"
            );
            let transactions = cores::flatten(cores::split(included.len(), CORE_TRANSACTIONS_MIN, |some| {
                some.map(|index| included[index].decided(verdicts[index])).collect()
            }));
            let body = Body { batch: payload.batch.clone(), transactions, folds: folds.clone(), stamp };
            (body.runs(height, self.table.shards()), body, (amended, footprints))
        };
        // Nearly every block fits, and its runs' weights show that with no key's shard worked out twice.
        let (runs, body, (amended, footprints)) = Some(judge_all(None))
            .filter(|(runs, ..)| Room::is_ample(&self.table, runs))
            .unwrap_or_else(|| judge_all(Some(self.share_room(&docket))));

        let changes = || {
            let outcome = |((index, each), decided): ((u32, &&Candidate), &Decided)| Outcome {
                id: each.transaction.id(),
                index,
                verdict: decided.verdict,
            };
            let outcomes = Vec::from_iter((0..).zip(included).zip(&body.transactions).map(outcome));
            let actions = List::first_of(body.actions());
            let (mut marks, writes_key_material) = written_fingerprints(&runs, included.len());
            marks.extend(outcomes.iter().map(|outcome| Fingerprint::of_id(&outcome.id.0.0)));
            marks.extend(amended.chain(claims::expulsion(pool.protocol(), removes_a_broker)));
            let decided = body.transactions.iter().map(|each| (each.writer, &each.transaction, each.verdict));
            marks.extend(Turns::after(self).marks(decided, |broker, transaction| {
                Judge { parent: self, draft: None, transaction, broker, looked_up: &[] }.holders()
            }));
            let changes = Changes {
                fingerprints: Fingerprints::new(marks).with(footprints),
                outcomes: Outcomes::new(outcomes),
                runs: List::first_of(runs.values().map(|run| run.summary())),
                folds: body.folds.clone(),
                actions,
                charges,
            };
            (changes, writes_key_material)
        };
        let ((changes, writes_key_material), coded) = cores::join(is_large, changes, || body.code_for(seats));
        let contents = Contents {
            body: coded.coding(),
            weight: weights.iter().sum(),
            outcomes: None,
            writes_key_material,
        };
        let (block, ()) =
            cores::join(is_large, || self.then(pool, opening, contents, changes), || drop(body));
        Ok(Ran { block: Block { runs: Some(Arc::new(runs)), ..block }, coded })
    }

    fn grant_apart(&self, docket: &Docket, limits: Limits) -> Apart {
        let (mut linked, mut takers) = (HashSet::new(), Vec::with_capacity(docket.transactions.len()));
        // Such a reader would have to know of the rows that each take writes.
        for (index, each) in (0u32..).zip(&docket.transactions).filter(|_| !docket.reserved.has_pages()) {
            match (&each.reach, each.alone, each.refusal) {
                (Reach::FirstPage(page), ..) if each.is_contended => _ = linked.insert(*page),
                (Reach::FirstPage(page), Verdict::Committed { .. }, None) => takers.push((*page, index)),
                (Reach::Pages(pages), ..) => linked.extend(pages.iter().copied()),
                (Reach::FirstPage(_) | Reach::Nowhere, ..) => {}
            }
        }
        takers.retain(|(page, _)| !linked.contains(page));
        let grant = |ranges: Range<usize>| {
            let own = takers.iter().filter(|(page, _)| ranges.contains(&page.place_among(PAGE_RANGES)));
            let (indexes, own): (Vec<_>, Vec<_>) =
                own.map(|(_, index)| (*index, docket.transactions[*index as usize])).unzip();
            let (mut claimed, turns) =
                (claims::BlockClaims::new(&self.window, limits, own.len()), Turns::after(self));
            let mut verdicts = Vec::with_capacity(own.len());
            for (index, each) in indexes.into_iter().zip(prefetched(&own)) {
                let (Some(writer), Verdict::Committed { choice }, Some(asked)) =
                    (each.writer, each.alone, self.asked(docket.stamp, index, each))
                else {
                    unreachable!("only a writer's claims have a first page")
                };
                let verdict = match turns.hold_up(writer, each.transaction, choice) {
                    true => Verdict::Full,
                    false => {
                        claimed.decide((asked, each.first_page), each.transaction.read_height(), |_| true)
                    }
                };
                verdicts.push((index, verdict));
            }
            (verdicts, claimed.finish().1)
        };
        let least = 1 + PAGE_RANGES * CORE_TRANSACTIONS_MIN / takers.len().max(1);
        let (verdicts, footprints) = cores::split(PAGE_RANGES, least, grant).into_iter().unzip();
        let mut verdicts = cores::flatten(verdicts);
        verdicts.sort_by_key(|(index, _)| *index);
        Apart { verdicts, footprints: cores::flatten(footprints) }
    }

    /// Judges the transactions in order, but for those whose verdicts are `known`.
    fn judge_all<'a>(
        &'a self,
        docket: &Docket<'a>,
        limits: Limits,
        room: Option<Room>,
        known: &[(u32, Verdict)],
    ) -> (Vec<Verdict>, claims::BlockClaims<'a>) {
        let mut verdicts = vec![None; docket.transactions.len()];
        known.iter().for_each(|(index, verdict)| verdicts[*index as usize] = Some(*verdict));
        let (indexes, rest): (Vec<u32>, Vec<&Candidate>) = (0..)
            .zip(&docket.transactions)
            .filter(|(index, _)| verdicts[*index as usize].is_none())
            .map(|(index, each)| (index, *each))
            .unzip();
        let pages = rest.iter().filter(|each| each.first_page.is_some()).count();
        let mut claimed = claims::BlockClaims::new(&self.window, limits, pages);
        let (mut enacted, turns) = (docket.enacted.iter(), Turns::after(self));
        let mut draft =
            Contended { written: HashSet::new(), deleted: HashSet::new(), overwritten: HashSet::new(), room };
        let mut judge = |index: u32, each: &Candidate<'a>| match (each.alone, each.writer, each.refusal) {
            (Verdict::Overdrawn { .. }, ..) => each.alone,
            _ if each.transaction.action().is_some() => *enacted.next().expect("one for each action"),
            (.., Some(refusal)) => refusal,
            (
                Verdict::Committed { .. } | Verdict::Conflict { .. },
                Some(writer @ Writer { broker, .. }),
                _,
            ) => {
                // Where room is short, all contend for that.
                let (transaction, contends) = (each.transaction, each.is_contended || draft.room.is_some());
                let judge = Judge {
                    parent: self,
                    draft: Some(&draft),
                    transaction,
                    broker,
                    looked_up: &each.answers,
                };
                match (
                    if contends { judge.choose() } else { each.alone },
                    self.asked(docket.stamp, index, each),
                ) {
                    (Verdict::Committed { choice }, _) if turns.hold_up(writer, transaction, choice) => {
                        Verdict::Full
                    }
                    (Verdict::Committed { choice }, Some(asked)) => {
                        claimed.decide((asked, each.first_page), transaction.read_height(), |commit| {
                            let fits = !contends
                                || draft.write_with(&self.table, transaction.writes(choice), commit);
                            // Of the claims' rows, the draft remembers only what others have read.
                            if fits {
                                draft.written.extend(docket.reserved.written_by(commit));
                            }
                            fits
                        })
                    }
                    (Verdict::Committed { choice }, None)
                        if contends && !draft.write(&self.table, broker, transaction.writes(choice), &[]) =>
                    {
                        Verdict::Full
                    }
                    (verdict, _) => verdict,
                }
            }
            (verdict, ..) => verdict,
        };
        for (index, each) in indexes.into_iter().zip(prefetched(&rest)) {
            verdicts[index as usize] = Some(judge(index, each));
        }
        (verdicts.into_iter().flatten().collect(), claimed)
    }

    /// The claims of the transaction at `index`, with the grants that would write the most.
    fn asked<'a>(&self, stamp: Stamp, index: u32, each: &Candidate<'a>) -> Option<Commit<'a>> {
        let position = Position { height: self.id.height.next(), index };
        Some(claims::largest(each.transaction.claims()?, each.writer?.broker, position, stamp))
    }

    /// Which choices will commit depends on who gets room, so each broker is taken to ask for all of its choices.
    fn share_room(&self, docket: &Docket) -> Room {
        let mut asked = Vec::new();
        for (index, each) in (0..).zip(&docket.transactions) {
            let Some(Writer { broker, .. }) = each.writer else { continue };
            for write in each.transaction.parts().flat_map(BorrowedPart::writes) {
                asked.push((broker, Cost::under(self.header().protocol, &self.table, write.key)));
            }
            if let Some(claims) = self.asked(docket.stamp, index, each) {
                claims.rows(|key, _| asked.push((broker, Cost::of(&self.table, key))));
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
        let actions: Vec<_> = solvent.filter_map(|each| each.transaction.committed_action()).collect();
        if actions.is_empty() {
            return (Vec::new(), false);
        }
        let is_in_time = |committed: &CommittedAction| self.is_in_window(committed.read_height);
        let timely: Vec<_> = actions.iter().filter(|committed| is_in_time(committed)).cloned().collect();
        let mut draft = self.registry.draft(federation.settings, &self.leaf, opening.time);
        let forged = draft.forged_cosignatures(federation.id, &timely);
        let mut verdicts = timely.iter().enumerate().map(|(place, committed)| {
            let done =
                if forged.contains(&place) { Err(Refusal::BadCosignature) } else { draft.enact(committed) };
            done.map_or_else(
                |why| Verdict::Denied(Denial::Action(why)),
                |()| Verdict::Committed { choice: 0 },
            )
        });
        let verdicts = actions
            .iter()
            .map(|committed| {
                is_in_time(committed).then(|| verdicts.next()).flatten().unwrap_or(Verdict::TooOld)
            })
            .collect();
        (verdicts, draft.has_removed_a_broker())
    }

    /// The window is short just after a recovery, and knows nothing of what was written before that.
    fn is_in_window(&self, read_height: Height) -> bool {
        self.id.height.since(read_height) <= self.window.blocks()
    }

    /// Judges each transaction alone. Also returns the reserved names that the block may write.
    ///
    /// Claims that read before `floor` are too old, since the window has no footprints of version 1's bookings.
    fn candidates<'a>(
        &'a self,
        payload: &'a Payload,
        stamp: Stamp,
        floor: Height,
    ) -> (Vec<Candidate<'a>>, Reserved<'a>) {
        let judged = cores::split(payload.transactions.len(), CORE_TRANSACTIONS_MIN, |places| {
            let (mut candidates, mut published) = (Vec::with_capacity(places.len()), Vec::new());
            for first in places.clone().step_by(JUDGED_TOGETHER) {
                let some = first..places.end.min(first + JUDGED_TOGETHER);
                for each in self.judge_some(payload, some, stamp, floor) {
                    if let Some(asked) = self.asked(stamp, 0, &each).filter(publishes) {
                        asked.rows(|key, _| published.push(key.to_vec()));
                    }
                    candidates.push(each);
                }
            }
            (candidates, published)
        });
        let (candidates, published): (_, Vec<_>) = judged.into_iter().unzip();
        let (mut candidates, published) =
            (cores::flatten(candidates), HashSet::from_iter(cores::flatten(published)));
        // Whoever names a key that depends on the block's order is contended already.
        for each in candidates.iter_mut().filter(|_| !published.is_empty()) {
            each.is_contended |= reserved_names(each.transaction).any(|name| published.contains(name));
        }
        let contended = candidates.iter().filter(|each| each.is_contended);
        let reserved = Reserved::named_by(contended.map(|each| each.transaction.transaction()));
        (candidates, reserved)
    }

    /// One that read at a height not yet reached gets no outcome, and nor does one that has had its outcome.
    fn judge_some<'a>(
        &'a self,
        Payload { transactions, prepared, .. }: &'a Payload,
        places: Range<usize>,
        stamp: Stamp,
        floor: Height,
    ) -> impl Iterator<Item = Candidate<'a>> {
        let ids = transactions[places.clone()]
            .iter()
            .map(|each| (Fingerprint::of_id(&each.id().0.0), each.read_height()));
        let new = places.zip(self.window.touched_all(ids)).filter_map(|(place, repeat)| {
            let each = &transactions[place];
            (repeat.is_none() && each.read_height() <= self.id.height)
                .then(|| (place, each, prepared.marks(place, each)))
        });
        let (new, mut names) = (Vec::from_iter(new), Vec::new());
        for (_, each, marks) in &new {
            names.extend(marks.names.iter().map(|mark| (*mark, each.read_height())));
        }
        self.window.prefetch_pages(new.iter().filter_map(|(.., marks)| marks.page));
        let (answers, mut answered) = (self.window.touched_all(names.into_iter()), 0);
        let signers = Vec::from_iter(new.iter().map(|(_, each, _)| each.signer()));
        let writers = Vec::from_iter(signers.iter().map(|signer| self.registry.writer(signer)));
        let takes = new.iter().filter_map(|(_, each, _)| each.claims()?.takes.first());
        self.registry
            .prefetch(writers.iter().flatten().map(|it| it.broker), takes.map(|it| it.resource.owner));
        new.into_iter().zip(writers).map(move |((place, transaction, marks), writer)| {
            let looked_up = &answers[answered..][..marks.names.len()];
            answered += looked_up.len();
            let is_contended = prepared.contention(transactions).has(place);
            let mut candidate = Candidate {
                transaction,
                place: place as u16,
                writer,
                answers: if is_contended { looked_up.into() } else { Box::default() },
                alone: self.judge_alone(transaction, writer, looked_up),
                refusal: None,
                first_page: None,
                reach: Reach::Nowhere,
                is_contended,
            };
            if let Verdict::Committed { .. } | Verdict::Conflict { .. } = candidate.alone
                && let Some(asked) = self.asked(stamp, 0, &candidate)
            {
                let judge = Judge { parent: self, draft: None, transaction, broker: asked.signer, looked_up };
                candidate.refusal = judge.refuse(asked, floor);
                candidate.first_page = marks.page.and_then(|mark| FirstPage::of(&self.window, asked, mark));
                candidate.reach = Reach::of(asked.claims, candidate.first_page);
            }
            candidate
        })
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

impl Candidate<'_> {
    fn decided(&self, verdict: Verdict) -> Decided {
        let (transaction, writer) = (self.transaction.transaction().clone(), self.writer.unwrap_or_default());
        Decided { transaction, writer, verdict, place: self.place }
    }
}

/// Goes through `all`, and fetches a few from memory at a time.
fn prefetched<'a, 'b>(all: &[&'b Candidate<'a>]) -> impl Iterator<Item = &'b Candidate<'a>> {
    all.chunks(PREFETCHED).inspect(|some| prefetch(some)).flatten().copied()
}

/// Loads what judging `some` will need. Each loop is short, so that its cache misses overlap.
fn prefetch(some: &[&Candidate]) {
    let takes = || some.iter().filter_map(|each| each.transaction.claims()?.takes.first());
    let heights = some.iter().fold(0, |sum, each| sum ^ each.transaction.read_height().0);
    let counts = takes().map(|take| take.wishes.len()).sum::<usize>();
    let wish = |take: &Take| {
        take.wishes.first().map_or(0, Wish::count)
            + usize::from(take.resource.name.label.as_bytes().starts_with(b"a"))
    };
    std::hint::black_box((heights, counts, takes().map(wish).sum::<usize>()));
}

/// The mark of each key that a block of so many `transactions` writes in `runs`, and of each such key's folder.
/// The rows of claims mark [only their folders](marked_name). Also says whether any of those keys is key material.
fn written_fingerprints(runs: &Runs, transactions: usize) -> (Vec<Fingerprint>, bool) {
    let runs = Vec::from_iter(runs.values());
    let least = 1 + runs.len() * CORE_TRANSACTIONS_MIN / transactions.max(1);
    let parts = cores::split(runs.len(), least, |some| {
        let mut has_key_material = false;
        let (mut marker, mut deletions, mut last_folder) = (Fingerprinter::default(), Vec::new(), None);
        for (key, is_deleted) in runs[some].iter().copied().flat_map(Run::keys) {
            has_key_material |= Key::is_key_material(key);
            let folder = Key::split_bytes(key).0;
            if !is_entry(key) {
                marker.push(key);
                deletions.push(is_deleted);
            }
            if last_folder.replace(folder) != Some(folder) {
                marker.push(folder);
                deletions.push(false);
            }
        }
        let marks = marker.finish().zip(deletions).map(|(mark, is_deleted)| mark.with_deletion(is_deleted));
        (Vec::from_iter(marks), has_key_material)
    });
    let (marks, found): (_, Vec<bool>) = parts.into_iter().unzip();
    (cores::flatten(marks), found.contains(&true))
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

impl<'a> Contended<'a> {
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

    /// The same, with room for the rows of a transaction's claims.
    fn write_with(
        &mut self,
        table: &Table,
        writes: impl Iterator<Item = BorrowedWrite<'a>> + Clone,
        commit: Commit,
    ) -> bool {
        let mut costs = Vec::new();
        if self.room.is_some() {
            commit.rows(|key, _| costs.push(Cost::of(table, key)));
        }
        self.write(table, commit.signer, writes, &costs)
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
        let (mut holders, protocol) = (HashMap::new(), self.parent.header().protocol);
        for (keys, proof) in self.transaction.holder_proofs() {
            let shown =
                table.and_then(|table| proof.check_under(protocol, table, &keys).ok()).unwrap_or_default();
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
        let mut parts = self.parts().map(|(first, part)| (part, self.obstacles(first, part).peekable()));
        if let Some(obstacle) = parts.next().and_then(|(_, mut common)| common.next()) {
            return conflict(&obstacle);
        }
        let mut lost = None;
        for (choice, (part, mut obstacles)) in (0..).zip(parts) {
            let Some(obstacle) = obstacles.peek() else { return Verdict::Committed { choice } };
            lost.get_or_insert(conflict(obstacle));
            // The choice may be free again, so its signer must look before it settles for a worse one.
            // One that only reads stands for many, each of which one of its keys rules out.
            let is_freed = |each: Obstacle| self.was_deleted_at(each.name, each.changed_at);
            let is_many =
                self.parent.header().protocol.has(Rule::Turns) && part.name_count() == part.read_count();
            if if is_many { obstacles.any(is_freed) } else { obstacles.all(is_freed) } {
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
        let look_up = || {
            window
                .has_blocks_after(since)
                .then(|| window.touched(Fingerprint::of(marked_name(name, since)), since))?
        };
        self.looked_up.get(usize::from(place)).copied().unwrap_or_else(look_up)
    }
}
