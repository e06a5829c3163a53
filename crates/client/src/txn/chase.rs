//! Sees a signed transaction through to its fate. The same bytes go to one proxy after another, which is always safe.
//!
//! A [`Chase`] is in one [`Stage`] at a time, which says what will make it send the next copy. In every stage:
//!
//! 1. Only a proof ends it: a receipt, a search of its window, or rows that doom it. A member's word only moves it to
//!    another stage. At the deadline its fate is undecided.
//! 2. Every copy that has been sent stays awaited, and a receipt counts whichever copy it answers.
//! 3. Only the latest copy's answer or timer leads to another copy, so copies never multiply.
//! 4. While the log stands still, silence earns one hedge and no more. A stall so costs two copies and no new link.

use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use links::Fault;
use proofs::outcome::Receipt;
use proofs::registry::{Action, BrokerOp};
use proofs::transaction::SignedTransaction;
use proofs::{Height, PeerKey};
use protocol::wire::Rejection;
use tokio::time::Instant;

use crate::ask::stall::{RESEND_MAX, RESEND_MIN};
use crate::client::Core;
use crate::rpc::meter::begin_sending;
use crate::rpc::remote::{Remote, Word};
use crate::rpc::score::Blame;
use crate::state::proxies::Failure;
use crate::ticket::PendingTransaction;
use crate::wait::{RESPITE, next_by};
use crate::{Fate, Trouble};

const BUSY_PAUSE_MAX: Duration = Duration::from_millis(500);
/// Fewer proxies that say "busy" may all be lying.
const BUSY_REFUSALS: u32 = 3;
/// A batcher's claim gets this long to be proved.
const PROOF_TIME_MAX: Duration = Duration::from_secs(1);
/// Even an idle log has a newer block than this, unless it has stalled.
const STALLED: Duration = Duration::from_secs(2);
/// After about this many blocks, an honest batcher has either got a transaction into the log or rejected it.
const SWALLOWED_BLOCKS: u64 = 8;
/// A thief gains by every moment that its victim's proxies can delay a revocation, so that goes to this many members at once.
const REVOCATION_COPIES: usize = 12;
/// A client, its proxy and a batcher each upload a transaction before a leader has it.
const UPLOADS: usize = 3;

/// One sending of the transaction.
#[derive(Clone)]
struct Sent {
    to: Arc<Remote>,
    at: Instant,
    /// How far we knew the log to have got.
    height: Height,
}

enum Stage {
    /// The latest copy, if any, has been answered. The next goes when the timer fires.
    Due,
    /// The latest copy is unanswered, and will be overdue at this time, or once it is overtaken. The timer says when to look.
    Awaiting(Sent, Instant),
    /// The latest copy is overdue. The next needs a log that has moved since, unless it is the hedge, and room in the budget
    /// for resends. The timer says when to look again.
    Overdue(Sent),
    /// The latest copy met full queues when the log was at this height. The next needs a later block, and a proxy whose
    /// allowance has room. The timer says when to look again.
    Aside(Height),
    /// A batcher says that the transaction is doomed, and the next copy waits for [`News::Proved`].
    Proving,
}

enum News {
    Word(Sent, Result<Word, Trouble>),
    Searched(Option<Fate>),
    Proved(Option<Fate>),
}

/// One transaction on its way.
struct Chase<'a> {
    core: &'a Core,
    signed: &'a SignedTransaction,
    doubt: PendingTransaction,
    deadline: Instant,
    /// Whether batchers are to pass it on even if it looks doomed.
    insist: bool,
    stage: Stage,
    timer: Instant,
    news: FuturesUnordered<BoxFuture<'a, News>>,
    /// The proxies that have had it, since all last had.
    tried: Vec<PeerKey>,
    /// Those that have been taken off `tried` early, which each is only once.
    forgiven: Vec<PeerKey>,
    /// How many copies have become overdue, and how many have been refused.
    timeouts: i32,
    refusals: u32,
    is_searching: bool,
    /// One from after its window, which is its fate only once that window is shown to lack it.
    late_receipt: Option<Receipt>,
}

impl Core {
    /// Returns the fate, and when its proof arrived.
    #[boxed]
    pub async fn see_through(
        &self,
        signed: &SignedTransaction,
        doubt: PendingTransaction,
        insist: bool,
        deadline: Instant,
    ) -> (Fate, Instant) {
        begin_sending().await;
        let mut chase = Chase {
            core: self,
            signed,
            doubt,
            deadline,
            insist,
            stage: Stage::Due,
            timer: Instant::now(),
            news: FuturesUnordered::new(),
            tried: Vec::new(),
            forgiven: Vec::new(),
            timeouts: 0,
            refusals: 0,
            is_searching: false,
            late_receipt: None,
        };
        while Instant::now() < deadline && self.unhalted().is_ok() {
            if Instant::now() >= chase.timer {
                chase.handle_timer();
            }
            let news = next_by(&mut chase.news, chase.timer.min(deadline)).await;
            if let Some(decided) = news.and_then(|news| chase.handle(news)) {
                return decided;
            }
        }
        (Fate::Undecided, Instant::now())
    }
}

fn shuts_out_a_key(signed: &SignedTransaction) -> bool {
    let Some(Action::BrokerOp { order, .. }) = signed.action().map(AsRef::as_ref) else { return false };
    matches!(
        order,
        BrokerOp::Revoke(_) | BrokerOp::RevokeStolen { .. } | BrokerOp::Rotate(..) | BrokerOp::Rekey { .. }
    )
}

impl Chase<'_> {
    fn enter(&mut self, stage: Stage, wait: Duration) {
        (self.stage, self.timer) = (stage, Instant::now() + wait);
    }

    /// How long the next copy gets to bring a receipt.
    fn timeout(&self) -> Duration {
        let usual = self.core.receipt_time.lock().timeout().max(RESEND_MIN);
        usual.mul_f64(1.5f64.powi(self.timeouts.min(8))).min(RESEND_MAX)
    }

    /// An action on the registry may be what ends a flood, so no allowance holds one back.
    fn is_admitted(&self) -> bool {
        self.signed.action().is_some() || self.core.proxies.has_room()
    }

    /// A quiet client has too few samples to learn in time that an overload has made every receipt late, so it goes by its
    /// proxies' word.
    fn is_excused(&self, sent: &Sent) -> bool {
        sent.at.elapsed() < RESEND_MAX && self.signed.action().is_none() && self.core.proxies.are_overloaded()
    }

    fn handle_timer(&mut self) {
        // Batchers may refuse a late transaction for ever, and then no receipt comes.
        if self.refusals > 0 && self.core.height() >= self.doubt.ticket.last_height() {
            self.search();
        }
        match &self.stage {
            Stage::Due => self.send(),
            Stage::Awaiting(sent, due) if Instant::now() < *due && !self.core.is_overtaken(sent.at) => {
                self.timer = (Instant::now() + RESEND_MIN).min(*due);
            }
            Stage::Awaiting(sent, _) if self.is_excused(sent) && !self.core.is_overtaken(sent.at) => {
                self.timer = (Instant::now() + RESEND_MIN).min(sent.at + RESEND_MAX);
            }
            Stage::Awaiting(sent, _) => {
                self.core.proxies.note_failure(&sent.to.key, Failure::Silent);
                self.resend(sent.clone())
            }
            Stage::Overdue(sent) => self.resend(sent.clone()),
            Stage::Aside(height) if self.core.height() > *height && self.is_admitted() => {
                self.tried.clear();
                self.send()
            }
            Stage::Aside(height) => {
                if self.core.height() == *height {
                    self.core.doubt_tip();
                }
                self.timer = Instant::now() + self.pause(BUSY_PAUSE_MAX / 2);
            }
            Stage::Proving => self.timer = self.deadline,
        }
    }

    fn resend(&mut self, overdue: Sent) {
        let (core, tip) = (self.core, self.core.tip());
        core.doubt_tip();
        if tip.height >= self.doubt.ticket.last_height() {
            self.search();
        }
        let stands_still = tip.height == overdue.height && self.timeouts > 0;
        if stands_still && core.age(&tip) > STALLED {
            core.proxies.excuse_silence();
        }
        // This cannot wait for the budget, which a client whose proxies all swallow earns nothing for.
        if tip.height.since(overdue.height) >= SWALLOWED_BLOCKS {
            core.proxies.escape(&core.remotes);
        }
        if stands_still || !core.may_resend(&overdue.to, overdue.at) {
            let wait = (overdue.at.elapsed() / 4).min(BUSY_PAUSE_MAX);
            return self.enter(Stage::Overdue(overdue), wait);
        }
        self.timeouts += 1;
        if tip.height > overdue.height {
            // They may have been excused while we were behind.
            let silent = self.tried.iter().filter_map(|key| core.remotes.get(key));
            let silent = silent.filter(|proxy| proxy.transactions.has(&self.signed.id()));
            silent.for_each(|proxy| core.proxies.note_failure(&proxy.key, Failure::Silent));
        }
        self.forgive_a_proxy(&overdue);
        self.send();
    }

    /// An honest proxy whose batcher swallows gives the transaction back, and turns to another batcher. If it has brought
    /// receipts while the `overdue` copy was away, it is likelier to work than an untried one. A liar gains one more turn.
    fn forgive_a_proxy(&mut self, overdue: &Sent) {
        let (core, id) = (self.core, self.signed.id());
        let has_recovered = |key: &PeerKey| {
            *key != overdue.to.key
                && !self.forgiven.contains(key)
                && core.proxies.has_answered_since(key, overdue.at)
                && core.remotes.get(key).is_some_and(|proxy| !proxy.transactions.has(&id))
        };
        if let Some(place) = self.tried.iter().position(has_recovered) {
            self.forgiven.push(self.tried.remove(place));
        }
    }

    fn send(&mut self) {
        let (core, bytes) = (self.core, self.signed.encoded_len());
        core.tend_proxies();
        let newcomer = || {
            core.proxies.escape(&core.remotes);
            core.proxies.pick(bytes, &self.tried)
        };
        let Some(to) = core.proxies.pick(bytes, &self.tried).or_else(newcomer) else {
            self.tried.clear();
            return self.enter(Stage::Due, RESPITE);
        };
        if self.timeouts == 0 && self.refusals == 0 && shuts_out_a_key(self.signed) {
            let members = core.members();
            let others = members.all().iter().filter(|other| other.key != to.key);
            others.take(REVOCATION_COPIES - 1).for_each(|other| _ = self.hand(other.clone()));
        }
        self.tried.push(to.key);
        let (sent, timeout) = (self.hand(to), self.timeout());
        // Nothing is overtaken much sooner. Another copy of a long transaction would only slow the first on its way.
        let uploads = protocol::consensus::slow_upload_time(UPLOADS * bytes);
        self.enter(
            Stage::Awaiting(sent, Instant::now() + timeout + uploads),
            timeout.min(3 * RESEND_MIN) + uploads,
        );
    }

    fn hand(&mut self, to: Arc<Remote>) -> Sent {
        let Self { core, signed, insist, .. } = *self;
        let sent = Sent { to, at: Instant::now(), height: core.height() };
        let answered = |sent: Sent| async move {
            let word = sent.to.transactions.wait(signed.id(), || core.post(&sent.to, signed, insist)).await;
            News::Word(sent, word)
        };
        self.news.push(answered(sent.clone()).boxed());
        sent
    }

    /// Its window has closed, so it is either in one of those blocks or never will be.
    fn search(&mut self) {
        let Self { core, doubt, deadline, .. } = *self;
        if !std::mem::replace(&mut self.is_searching, true) {
            let search = async move {
                let _turn = core.searches.acquire().await;
                News::Searched(core.search_to(doubt.ticket.last_height(), doubt, deadline).await.ok())
            };
            self.news.push(search.boxed());
        }
    }

    fn handle(&mut self, news: News) -> Option<(Fate, Instant)> {
        match news {
            News::Word(sent, word) => return self.handle_word(sent, word),
            News::Searched(Some(Fate::NeverIncluded)) => {
                let fate = self.late_receipt.take().map_or(Fate::NeverIncluded, Fate::Included);
                return Some((fate, Instant::now()));
            }
            News::Searched(Some(fate)) | News::Proved(Some(fate)) => return Some((fate, Instant::now())),
            News::Searched(None) => self.is_searching = false,
            News::Proved(None) => self.enter(Stage::Due, Duration::ZERO),
        }
        None
    }

    fn handle_word(&mut self, sent: Sent, word: Result<Word, Trouble>) -> Option<(Fate, Instant)> {
        let (core, from) = (self.core, &sent.to);
        let is_latest = matches!(&self.stage, Stage::Awaiting(latest, _) | Stage::Overdue(latest)
            if (latest.to.key, latest.at) == (from.key, sent.at));
        let why = match word {
            Ok(Word::Receipt(receipt, arrived)) if self.doubt.is_settled_by(&receipt) => {
                let is_prompt = is_latest && matches!(self.stage, Stage::Awaiting(..));
                core.proxies.note_receipt(is_prompt.then_some(&from.key), self.signed.encoded_len());
                core.note_receipt(from, sent.at, self.timeouts == 0 && self.refusals == 0);
                return Some((Fate::Included(receipt), arrived));
            }
            Ok(Word::Receipt(late, _)) => {
                self.late_receipt = Some(late);
                self.search();
                is_latest.then(|| self.enter(Stage::Due, RESEND_MAX));
                return None;
            }
            // A later copy to the same proxy has taken this one's place.
            Err(Trouble::Silent) => return None,
            Ok(Word::Rejection(why)) => Ok(why),
            Err(trouble) => Err(trouble),
        };
        self.blame(&sent, &why);
        if is_latest {
            self.refusals += 1;
            self.follow_refusal(why.ok());
        }
        None
    }

    fn blame(&self, Sent { to, at, .. }: &Sent, why: &Result<Rejection, Trouble>) {
        let (failure, blame) = match why {
            Ok(Rejection::Doomed { .. }) if !self.insist => return,
            Err(Trouble::Link(Fault::Idle)) => return,
            // It was checked when it was signed.
            Ok(Rejection::Invalid(_)) => (Failure::Broken, Some(Blame::LIED)),
            Ok(Rejection::Doomed { .. }) => (Failure::Broken, Some(Blame::STALE)),
            Ok(Rejection::Busy { .. }) => (Failure::Busy, None),
            Ok(Rejection::Crowded | Rejection::NotGathering) => (Failure::Unhelpful, Some(Blame::SLIGHT)),
            Err(trouble) => (Failure::Broken, Some(Blame::of(trouble))),
        };
        self.core.proxies.note_failure(&to.key, failure);
        blame.map(|blame| to.standing.blame(blame, *at));
    }

    /// The latest copy was rejected or, with no reason, its link failed.
    fn follow_refusal(&mut self, why: Option<Rejection>) {
        let Self { core, signed, doubt, .. } = *self;
        match why {
            Some(Rejection::Doomed { by }) if !self.insist => {
                let deadline = Instant::now() + PROOF_TIME_MAX;
                let proof = async move { core.prove_doomed(&signed.offer(), by, doubt, deadline).await };
                self.news.push(proof.map(News::Proved).boxed());
                (self.stage, self.insist) = (Stage::Proving, true);
            }
            Some(Rejection::Busy { retry_after_ms }) => {
                let pause = self.pause(Duration::from_millis(retry_after_ms.into()));
                let is_aside = self.refusals >= BUSY_REFUSALS;
                self.enter(if is_aside { Stage::Aside(core.height()) } else { Stage::Due }, pause);
            }
            Some(Rejection::Crowded) => self.enter(Stage::Due, self.pause(BUSY_PAUSE_MAX / 2)),
            // The pool may have changed without us.
            Some(Rejection::NotGathering) | None => {
                core.doubt_tip();
                self.enter(Stage::Due, Duration::ZERO);
            }
            Some(Rejection::Invalid(_) | Rejection::Doomed { .. }) => self.enter(Stage::Due, Duration::ZERO),
        }
    }

    /// How long to wait after a refusal for want of room. One member's word must not be enough to slow a client down.
    fn pause(&self, asked: Duration) -> Duration {
        let pause = asked.clamp(RESPITE / 2, BUSY_PAUSE_MAX);
        if self.refusals > 1 { pause + self.core.up_to(pause / 2) } else { Duration::ZERO }
    }
}
