//! Sees a signed transaction through to its fate. The same bytes go to one batcher after another, which is
//! always safe, and nothing that a batcher says without proof ends the wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use proofs::codec::List;
use proofs::outcome::{OutcomeProof, Receipt};
use proofs::transaction::SignedTransaction;
use proofs::{Height, PeerKey};
use protocol::wire::{Advance, Message, Submission, TurnedBack};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::client::{Core, RESPITE};
use crate::rpc::ask::next_by;
use crate::rpc::remote::{Remote, Word};
use crate::rpc::score::{Blame, Load};
use crate::txn::fate::Doubt;
use crate::{Fate, Trouble};

/// A busy client waits this long between messages, so that each carries many transactions.
const SEND_GAP: Duration = Duration::from_millis(4);
const MESSAGE_BYTES_MAX: usize = links::STRANGER_MESSAGE_BYTES_MAX - (4 << 10);
const MESSAGE_TRANSACTIONS_MAX: usize = 1024;
/// A block's gap and a quick round.
const RESEND_MIN: Duration = Duration::from_millis(350);
const RESEND_MAX: Duration = Duration::from_secs(3);
/// How often a client resends a late transaction with nothing to show that it was lost.
const PROBE_GAP: Duration = RESEND_MIN;
/// So many receipts pay for one more such resend. What can be saved up is, for most clients, all that a dead
/// batcher had.
const RECEIPTS_A_RESEND: u32 = 8;
const SAVED_RESENDS_MAX: u32 = 128;
const BUSY_PAUSE_MAX: Duration = Duration::from_millis(500);
/// A batcher's claim gets this long to be proved.
const PROOF_TIME_MAX: Duration = Duration::from_secs(1);

/// Transactions that wait to share a message. Each has a caller that was admitted, which bounds them.
#[derive(Default)]
pub struct Outbox {
    parcels: Mutex<BTreeMap<PeerKey, Parcel>>,
    filled: Notify,
    resends: Mutex<Resends>,
}

#[derive(Default)]
struct Resends {
    /// When the newest transaction to have got a receipt was sent.
    overtaker: Option<Instant>,
    probed: Option<Instant>,
    /// Whether a receipt has come since then. The log is then moving, however late answers have been.
    has_moved: bool,
    /// Those that have not paid for a resend yet.
    receipts: u32,
}

impl Resends {
    fn note_receipt(&mut self, sent: Instant) {
        self.overtaker = self.overtaker.max(Some(sent));
        self.has_moved = true;
        self.receipts = (self.receipts + 1).min(SAVED_RESENDS_MAX * RECEIPTS_A_RESEND);
    }

    /// In a stall or an overload every transaction is late, and to resend them all would only add to it. So only
    /// a few are, fewer still if the batchers are busy or late answers ask for a `gap`, and the rest once something sent
    /// well after them has got through.
    fn allow(&mut self, sent: Instant, patience: Duration, is_busy: bool, gap: Duration) -> bool {
        let gap = if self.has_moved { PROBE_GAP } else { gap.clamp(PROBE_GAP, RESEND_MAX) };
        if self.overtaker > Some(sent + 2 * patience) {
            true
        } else if self.probed.is_none_or(|last| last.elapsed() >= gap) {
            (self.probed, self.has_moved) = (Some(Instant::now()), false);
            true
        } else if is_busy {
            false
        } else {
            self.receipts.checked_sub(RECEIPTS_A_RESEND).map(|left| self.receipts = left).is_some()
        }
    }
}

struct Parcel {
    to: Arc<Remote>,
    submissions: Vec<Submission>,
    bytes: usize,
}

enum News {
    /// From the batcher that it was handed to at that time.
    Word(Arc<Remote>, Instant, Result<Word, Trouble>),
    Searched(Option<Fate>),
    Proved(Option<Fate>),
    /// It was turned back as one too many, and the limiter has room for it again.
    Room,
}

/// One transaction on its way.
struct Chase<'a> {
    core: &'a Core,
    signed: &'a SignedTransaction,
    doubt: Doubt,
    news: FuturesUnordered<BoxFuture<'a, News>>,
    tried: Vec<PeerKey>,
    /// The batcher that had it last and when, until that says something.
    awaited: Option<(Arc<Remote>, Instant)>,
    /// One of the next pool's batchers that has a copy, and since when, until that says something.
    standby: Option<(Arc<Remote>, Instant)>,
    /// How far the log had got when it was last sent.
    sent_height: Height,
    send_at: Instant,
    patience: Duration,
    insist: bool,
    said_busy: Option<PeerKey>,
    /// Whether it is waiting for room in the limiter's window.
    is_aside: bool,
    is_proving: bool,
    is_searching: bool,
    /// One from after its window, which is its fate only once that window is shown to lack it.
    late_receipt: Option<Receipt>,
}

impl Core {
    /// Returns the fate, and when its proof arrived.
    pub async fn see_through(
        &self,
        signed: &SignedTransaction,
        doubt: Doubt,
        insist: bool,
        deadline: Instant,
    ) -> (Fate, Instant) {
        let mut chase = Chase {
            core: self,
            signed,
            doubt,
            news: FuturesUnordered::new(),
            tried: Vec::new(),
            awaited: None,
            standby: None,
            sent_height: self.height(),
            send_at: Instant::now(),
            patience: self.receipt_time.limit().clamp(RESEND_MIN, RESEND_MAX),
            insist,
            said_busy: None,
            is_aside: false,
            is_proving: false,
            is_searching: false,
            late_receipt: None,
        };
        while Instant::now() < deadline && self.unhalted().is_ok() {
            if Instant::now() >= chase.send_at {
                chase.send(deadline);
            }
            let news = next_by(&mut chase.news, chase.send_at.min(deadline)).await;
            if let Some(decided) = news.and_then(|news| chase.take(news, deadline)) {
                return decided;
            }
        }
        (Fate::Undecided, Instant::now())
    }

    fn post(&self, to: &Arc<Remote>, signed: &SignedTransaction, insist: bool) {
        let (submission, bytes) =
            (Submission { transaction: signed.transaction().clone(), insist }, signed.encoded_len() + 1);
        let empty = || Parcel { to: to.clone(), submissions: Vec::new(), bytes: 0 };
        let mut parcels = self.outbox.parcels.lock();
        let parcel = parcels.entry(to.key).or_insert_with(empty);
        let is_full =
            parcel.bytes + bytes > MESSAGE_BYTES_MAX || parcel.submissions.len() == MESSAGE_TRANSACTIONS_MAX;
        let full = is_full.then(|| std::mem::replace(parcel, empty()));
        parcel.submissions.push(submission);
        parcel.bytes += bytes;
        drop(parcels);
        full.into_iter().for_each(|parcel| self.send_parcel(parcel));
        self.outbox.filled.notify_one();
    }

    fn send_parcel(&self, Parcel { to, submissions, .. }: Parcel) {
        let message = Message::Submit { known: self.height(), transactions: List::first_of(submissions) };
        self.transport.send(&to.contact(), message);
    }

    pub async fn keep_sending(self: Arc<Self>) {
        loop {
            self.outbox.filled.notified().await;
            let parcels = std::mem::take(&mut *self.outbox.parcels.lock());
            parcels.into_values().for_each(|parcel| self.send_parcel(parcel));
            sleep(SEND_GAP).await;
        }
    }

    /// Checks one block's receipts from one batcher, once for all the callers that wait for them.
    pub fn take_receipts(
        self: Arc<Self>,
        from: Arc<Remote>,
        advance: Box<Advance>,
        outcomes: OutcomeProof,
        size: usize,
    ) {
        // To check a header of another epoch is to ask the way of whomever its sender names. Only a caller is worth that.
        let epoch = self.settings().epoch_of(advance.header.leaf.header.height);
        let is_awaited = outcomes.found.iter().any(|outcome| from.transactions.has(&outcome.id));
        if !is_awaited && self.trust.read().pool(epoch).is_none() {
            return;
        }
        let Some(permit) = from.room_for_receipts(size) else { return };
        let (arrived, outcomes) = (Instant::now(), self.rooms.receipts.keep(from.key, size, outcomes));
        // The header may need questions answered on the very link that is waiting for this call to return.
        tokio::spawn(async move {
            let header = self.certify(&from, advance.header.leaf.header.height, Some(advance)).await;
            // Receipts that have given way are as if lost, and their transactions are sought once they are overdue.
            let Some(outcomes) = outcomes.take() else { return };
            match header.and_then(|header| Ok(outcomes.receipts(&header)?)) {
                Ok(receipts) => {
                    let height = receipts.first().map(|receipt| receipt.header().height);
                    from.standing.delivered(|id| receipts.iter().any(|receipt| receipt.id() == *id), height);
                    for receipt in receipts {
                        from.transactions.settle(&receipt.id(), Ok(Word::Receipt(receipt, arrived)));
                    }
                }
                Err(trouble) => {
                    from.standing.blame(Blame::of(&trouble), arrived);
                    for outcome in &outcomes.found {
                        from.transactions.settle(&outcome.id, Err(trouble.clone()));
                    }
                }
            }
            drop(permit);
        });
    }
}

impl Chase<'_> {
    fn send(&mut self, deadline: Instant) {
        let Self { core, signed, .. } = *self;
        let (now, batchers) = (Instant::now(), core.batchers());
        if let Some((_, sent)) = &self.awaited
            && let gap = core.writes.repeat_gap()
            && !core.outbox.resends.lock().allow(*sent, self.patience, batchers.is_busy(), gap)
        {
            self.send_at = now + ((now - *sent) / 4).min(RESEND_MAX / 2);
            return;
        }
        if let Some((silent, sent)) = self.awaited.take() {
            silent.standing.suspect(signed.id(), sent, self.sent_height);
            self.patience = (self.patience * 3 / 2).min(RESEND_MAX);
            core.tip_doubted.notify_one();
            if core.height() >= self.doubt.ticket.last_height() {
                self.search(deadline);
            }
        }
        let load = Load::Transaction(signed.encoded_len());
        let Some(to) = batchers.pick(load, &self.tried) else {
            self.tried.clear();
            self.send_at = now + RESPITE;
            return;
        };
        self.tried.push(to.key);
        self.sent_height = core.height();
        (self.awaited, self.send_at) = (Some((to.clone(), now)), now + self.patience);
        // A batcher that stays on keeps what it has.
        if let Some(next) = core.next_batchers().filter(|_| self.standby.is_none())
            && next.all().iter().all(|batcher| batcher.key != to.key)
            && let Some(standby) = next.pick(load, &self.tried)
        {
            self.standby = Some((standby.clone(), now));
            self.hand(standby, now);
        }
        self.hand(to, now);
    }

    fn hand(&mut self, to: Arc<Remote>, now: Instant) {
        let Self { core, signed, insist, .. } = *self;
        let handed = async move {
            let word = to.transactions.wait(signed.id(), || core.post(&to, signed, insist)).await;
            News::Word(to, now, word)
        };
        self.news.push(handed.boxed());
    }

    /// Its window has closed, so it is either in one of those blocks or never will be.
    fn search(&mut self, deadline: Instant) {
        let Self { core, doubt, .. } = *self;
        if !std::mem::replace(&mut self.is_searching, true) {
            let search = async move {
                let _turn = core.searches.acquire().await;
                News::Searched(core.search_to(doubt.ticket.last_height(), doubt, deadline).await.ok())
            };
            self.news.push(search.boxed());
        }
    }

    fn take(&mut self, news: News, deadline: Instant) -> Option<(Fate, Instant)> {
        let now = Instant::now();
        let (from, sent, word) = match news {
            News::Word(from, sent, word) => (from, sent, word),
            News::Searched(Some(Fate::NeverIncluded)) => {
                return Some((self.late_receipt.take().map_or(Fate::NeverIncluded, Fate::Included), now));
            }
            News::Searched(Some(fate)) | News::Proved(Some(fate)) => return Some((fate, now)),
            News::Searched(None) => {
                self.is_searching = false;
                return None;
            }
            News::Room => {
                self.is_aside = false;
                self.send_at = if self.awaited.is_none() { now } else { self.send_at };
                return None;
            }
            News::Proved(None) => {
                (self.insist, self.send_at) = (true, now);
                return None;
            }
        };
        let is_this = |(to, at): &mut (Arc<Remote>, Instant)| Arc::ptr_eq(to, &from) && *at == sent;
        // A standby has no leader to send to yet, so its refusal says nothing of the load.
        let has_no_room = matches!(
            word,
            Ok(Word::TurnedBack(TurnedBack::Busy { .. } | TurnedBack::Crowded | TurnedBack::NotGathering))
        );
        if self.standby.take_if(is_this).is_some() && has_no_room {
            return None;
        }
        let has_closed = matches!(word, Ok(Word::TurnedBack(TurnedBack::NotGathering)));
        let (blame, pause) = match word {
            Ok(Word::Receipt(receipt, arrived)) if self.doubt.is_settled_by(&receipt) => {
                self.core.receipt_time.note(now - sent);
                self.core.outbox.resends.lock().note_receipt(sent);
                return Some((Fate::Included(receipt), arrived));
            }
            Ok(Word::Receipt(late, _)) => {
                self.late_receipt = Some(late);
                self.search(deadline);
                (None, RESEND_MAX)
            }
            Ok(Word::TurnedBack(why)) => {
                from.standing.delivered(|id| *id == self.signed.id(), None);
                self.turned_back(&from, why)
            }
            // It was handed to the same batcher again.
            Err(Trouble::Silent) => (None, Duration::ZERO),
            Err(trouble) => (Some(Blame::of(&trouble)), Duration::ZERO),
        };
        blame.map(|blame| from.standing.blame(blame, sent));
        if self.awaited.take_if(is_this).is_some() {
            self.awaited = self.standby.take_if(|_| has_closed);
            self.tried.extend(self.awaited.iter().map(|(standby, _)| standby.key));
            self.send_at = now + if self.awaited.is_some() { self.patience } else { pause };
        }
        None
    }

    /// Returns what the batcher is to be blamed for, and how long to wait before trying the next.
    fn turned_back(&mut self, from: &Remote, why: TurnedBack) -> (Option<Blame>, Duration) {
        match why {
            // It was checked when it was signed.
            TurnedBack::Invalid(_) => (Some(Blame::LIED), Duration::ZERO),
            // Honest batchers say this of all that they hold when an epoch closes.
            TurnedBack::NotGathering => {
                self.core.tip_doubted.notify_one();
                (Some(Blame::SLIGHT), Duration::ZERO)
            }
            TurnedBack::Doomed { .. } if self.insist => (Some(Blame::STALE), Duration::ZERO),
            TurnedBack::Doomed { by } => {
                self.prove_doomed(by);
                (None, PROOF_TIME_MAX)
            }
            TurnedBack::Busy { retry_after_ms } => {
                from.standing.note_busy();
                let pause = self.pause(from, Duration::from_millis(retry_after_ms.into()));
                // A proof of freshness has no doubt to settle. It is the only one, so the limiter has no say in it.
                if !self.core.batchers().is_busy() || self.doubt.is_out() {
                    return (None, pause);
                }
                if !std::mem::replace(&mut self.is_aside, true) {
                    self.news.push(self.core.writes.step_back(pause).map(|()| News::Room).boxed());
                }
                (None, self.core.config.patience)
            }
            // Were the window cut for this, strangers could make a client refuse its own broker's bookings.
            TurnedBack::Crowded => (Some(Blame::SLIGHT), self.pause(from, BUSY_PAUSE_MAX / 2)),
        }
    }

    /// How long to wait now that `from` has no room. One batcher's word must not be enough to slow a client down.
    fn pause(&mut self, from: &Remote, asked: Duration) -> Duration {
        match self.said_busy.replace(from.key) {
            Some(first) if first != from.key || self.core.batchers().all().len() == 1 => {
                let pause = asked.clamp(RESPITE / 2, BUSY_PAUSE_MAX);
                pause + self.core.up_to(pause / 2)
            }
            _ => Duration::ZERO,
        }
    }

    fn prove_doomed(&mut self, by: Height) {
        let Self { core, signed, doubt, .. } = *self;
        if !std::mem::replace(&mut self.is_proving, true) {
            let deadline = Instant::now() + PROOF_TIME_MAX;
            let proof = async move { core.prove_doomed(&signed.offer(), by, doubt, deadline).await };
            self.news.push(proof.map(News::Proved).boxed());
        }
    }
}
