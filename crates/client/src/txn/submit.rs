//! Submissions and receipts as messages, each of which carries many transactions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::PeerKey;
use proofs::codec::List;
use proofs::outcome::OutcomeProof;
use proofs::transaction::SignedTransaction;
use protocol::wire::{Advance, AskId, MESSAGE_TRANSACTIONS_MAX, Message, Question, Submission};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::client::Core;
use crate::rpc::remote::{Remote, Word};
use crate::rpc::score::Blame;
use crate::txn::proxies::Chores;

/// A busy client waits this long between messages, so that each carries many transactions.
const SEND_GAP: Duration = Duration::from_millis(4);
const MESSAGE_BYTES_MAX: usize = links::STRANGER_MESSAGE_BYTES_MAX - (4 << 10);
/// A block's gap and a quick round.
pub const RESEND_MIN: Duration = Duration::from_millis(350);
pub const RESEND_MAX: Duration = Duration::from_secs(3);
/// How often a client resends a late transaction with nothing to show that it was lost.
const PROBE_GAP: Duration = RESEND_MIN;
/// So many receipts pay for one more such resend. What can be saved up is, for most clients, all that a dead
/// proxy had.
const RECEIPTS_A_RESEND: u32 = 8;
const SAVED_RESENDS_MAX: u32 = 128;

/// Transactions that wait to share a message. Each has a caller that was admitted, which bounds them.
#[derive(Default)]
pub struct Outbox {
    parcels: Mutex<BTreeMap<PeerKey, Parcel>>,
    filled: Notify,
    resends: Mutex<Resends>,
    tip_doubted_at: Mutex<Option<Instant>>,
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

impl Core {
    pub fn may_resend(&self, sent: Instant, timeout: Duration) -> bool {
        let (is_busy, gap) = (self.proxies.is_busy(), self.writes.repeat_gap());
        self.outbox.resends.lock().allow(sent, timeout, is_busy, gap)
    }

    pub fn note_receipt(&self, sent: Instant) {
        self.receipt_time.note(sent.elapsed());
        self.outbox.resends.lock().note_receipt(sent);
    }

    /// Asks whether the log has moved on. However many transactions wait, that is done less often as the tip ages.
    pub fn doubt_tip(&self) {
        let gap = (self.age(&self.tip()) / 2).clamp(RESEND_MIN, RESEND_MAX);
        let last = &mut *self.outbox.tip_doubted_at.lock();
        if last.is_none_or(|last| last.elapsed() >= gap) {
            *last = Some(Instant::now());
            self.tip_doubted.notify_one();
        }
    }

    pub fn tend_proxies(&self) {
        let pool = self.newest_pool();
        let next = self.trust.read().pool(pool.epoch().next()).cloned();
        let Chores { greet, close } = self.proxies.tend(&self.remotes, &pool, next.as_deref());
        close.iter().for_each(|key| self.transport.forget(key));
        if let Some(member) = greet {
            // Any message opens a link. No caller waits for an answer with this id.
            let ask = Message::Ask { id: AskId(u64::MAX), known: self.height(), question: Question::Tip };
            self.transport.send(&member.contact(), ask);
        }
    }

    pub fn post(&self, to: &Arc<Remote>, signed: &SignedTransaction, insist: bool) {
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

    /// Checks one block's receipts from one member, once for all the callers that wait for them.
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
                    self.proxies.note_answer(&from.key);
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
