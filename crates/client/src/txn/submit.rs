//! Submissions and receipts as messages, each of which carries many transactions.

use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::codec::List;
use proofs::outcome::OutcomeProof;
use proofs::transaction::SignedTransaction;
use protocol::wire::{Advance, AskId, MESSAGE_TRANSACTIONS_MAX, Message, Query, Service, Submission};
use tokio::time::{Instant, sleep_until};

use crate::ask::stall::{RESEND_MAX, RESEND_MIN};
use crate::client::Core;
use crate::flow::budget::Retry;
use crate::rpc::remote::{Remote, Word};
use crate::rpc::score::Blame;
use crate::state::outbox::Parcel;
use crate::state::proxies::Tasks;

/// A busy client waits this long between messages, so that each carries many transactions.
const SEND_GAP: Duration = Duration::from_millis(4);
const MESSAGE_BYTES_MAX: usize = links::STRANGER_MESSAGE_BYTES_MAX - (4 << 10);

impl Core {
    /// In a stall or an overload every transaction is late, and to resend them all would only add to it. So a resend is paid
    /// for from the retry budget, unless the last copy, which went `to` that proxy, has been overtaken or seems swallowed.
    pub fn may_resend(&self, to: &Remote, sent: Instant) -> bool {
        self.is_overtaken(sent)
            || self.seems_swallowed(to, sent)
            || self.retries.lock().spend(Instant::now(), Retry::Transaction)
    }

    /// Whether a later copy of anything has got through, while `proxy` has neither sent a receipt nor told of an overload.
    fn seems_swallowed(&self, proxy: &Remote, sent: Instant) -> bool {
        let confirmed_until = *self.outbox.confirmed_until.lock();
        Some(sent) < confirmed_until
            && !self.proxies.has_answered_since(&proxy.key, sent)
            && proxy.grant(Service::Writes).window(Instant::now()).is_none()
    }

    pub fn is_overtaken(&self, sent: Instant) -> bool {
        Some(sent) < *self.outbox.overtaken_until.lock()
    }

    pub fn note_receipt(&self, from: &Remote, sent: Instant, is_only_copy: bool) {
        let now = Instant::now();
        self.receipt_time.lock().note(now, now - sent);
        self.retries.lock().note_success();
        from.grant(Service::Writes).note_success(now);
        self.widen_start();
        let mut confirmed_until = self.outbox.confirmed_until.lock();
        *confirmed_until = Some(sent).max(*confirmed_until);
        drop(confirmed_until);
        // A further copy may be answered at once, for what an earlier one got into the log.
        let trip = if is_only_copy { now - sent } else { self.receipt_time.lock().timeout() };
        let until = &mut *self.outbox.overtaken_until.lock();
        *until = sent.checked_sub(2 * trip.clamp(RESEND_MIN, RESEND_MAX)).max(*until);
    }

    pub fn tend_proxies(&self) {
        let pool = self.newest_pool();
        let next = self.trust.read().pool(pool.epoch().next()).cloned();
        // A booking reads first, so a proxy that is silent or slow is found out before a transaction depends on it.
        self.forwarding.take_winner().inspect(|quicker| self.proxies.prefer(quicker));
        let Tasks { greet, close } = self.proxies.tend(&self.remotes, &pool, next.as_deref());
        close.iter().for_each(|key| self.transport.forget(key));
        if let Some(member) = greet {
            // Any message opens a link. No caller waits for an answer with this id.
            let ask = Message::Ask { id: AskId(u64::MAX), known: self.height(), query: Query::Tip };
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
        self.report_load(&to);
        self.transport.send(&to.contact(), message);
    }

    #[boxed]
    pub async fn keep_sending(self: Arc<Self>) {
        let mut due = Instant::now();
        loop {
            self.outbox.filled.notified().await;
            if Instant::now() < due {
                sleep_until(due).await;
            }
            let parcels = std::mem::take(&mut *self.outbox.parcels.lock());
            parcels.into_values().for_each(|parcel| self.send_parcel(parcel));
            due = Instant::now() + SEND_GAP;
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
        // The header may need queries answered on the very link that is waiting for this call to return.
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
            self.review_writes();
            drop(permit);
        });
    }
}
