//! A broker's request, from admission to its answer. It makes one attempt at a time, and begins another only
//! once the last is proved not to have committed. So it takes effect at most once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::codec::List;
use proofs::outcome::{Denial, Receipt, Verdict};
use proofs::transaction::{Offer, Part, Read, SignedTransaction};
use proofs::{Height, Key, PeerKey, Position, Rule, SecretKey};
use tokio::time::{Instant, sleep};

use crate::flow::admission::OVERLOADED;
use crate::rpc::meter::{note_refusal, uncounted};
use crate::state::adds::AddQueues;
use crate::state::stages::{Stage, Stopwatch};
use crate::ticket::PendingTransaction;
use crate::txn::listings::Listings;
use crate::txn::marker::{Namer, Refusal};
use crate::txn::marker_index::{KeylessMarkers, OldMarkers};
use crate::txn::signer::Pen;
use crate::wait::RESPITE;
use crate::{Attempt, Client, Ending, Error, Fate, HiddenMarkers, Ticket, Tx};

const BACKOFF_MIN: Duration = Duration::from_millis(25);
/// After this many lost races a request no longer backs off, which puts it ahead of those that have lost fewer.
/// It also stops depending on the values of occupied choices that keep being rewritten.
const BACKOFFS_MAX: u32 = 4;
/// A turn holds up other brokers, so a request asks for one only once it has lost the same key this often.
const LOSSES_BEFORE_A_TURN: u32 = 3;
/// It must also have tried for this long, or for a quarter of its patience. Among equals the lottery is quicker than turns.
const WAIT_BEFORE_A_TURN: Duration = Duration::from_secs(4);
/// A request with a key goes back to store the refusal of its transaction this often. Once is enough, unless a held key
/// keeps changing hands.
const REFUSALS_MAX: usize = 3;
/// A body is run again after so many missed deadlines. One that heeds the time of its read misses each only once.
const DEADLINES_MAX: usize = 3;

/// A client, and a key that writes for one broker. Cheap to clone, and a busy one's clones share signatures.
#[derive(Clone)]
pub struct Broker {
    pub(crate) client: Client,
    pub(crate) pen: Arc<Pen>,
    pub(crate) key: PeerKey,
    pub(crate) adds: Arc<AddQueues>,
    pub(crate) hidden_markers: Option<Arc<dyn HiddenMarkers>>,
    pub(crate) keyless_markers: Arc<KeylessMarkers>,
    /// Where protocol version 1's markers may lie.
    pub(crate) old_markers: Arc<Mutex<Option<Arc<OldMarkers>>>>,
}

/// Set any options, and then say what is to be done.
#[must_use]
pub struct Request<'a> {
    pub(crate) broker: &'a Broker,
    pub(crate) key: Option<&'a str>,
    pub(crate) namer: Option<Namer<'a>>,
    pub(crate) makes_offers: bool,
    pub(crate) retries: bool,
    pub(crate) is_literal: bool,
    min_height: Height,
    /// Whether the client has had a receipt of a transaction that was made since this request began.
    pub(crate) is_fresh: bool,
    /// Whether it must be so before anything is sent, even a refusal that is stored without running the body again.
    pub(crate) must_be_fresh: bool,
    needs_lease: bool,
    /// Which of its body's choices has committed.
    pub(crate) chosen: usize,
    pub(crate) attempts: Option<&'a mut Vec<Attempt>>,
    think: Duration,
}

#[derive(Clone, Debug)]
pub struct Done<T> {
    pub value: T,
    /// There is none if this call sent no transaction.
    pub receipt: Option<Receipt>,
    /// Where the request was saved, by this call or by the earlier one that it repeats.
    pub position: Option<Position>,
    /// Whether this is the result of an earlier call: one with the same request key, or one that made the same booking.
    pub is_repeat: bool,
}

/// What a body returned, and what there is to send.
type Ready<T> = (T, Option<(Offer, SignedTransaction)>);

/// Why an attempt's reads must be made again after a proof of freshness.
#[derive(Clone, Copy)]
struct Staleness {
    /// The caller accepts no answer that rests on reads which are old and which the seats have not checked.
    spoils_answers: bool,
    /// The reads may lack a booking that was confirmed before the request began, under any request key or none.
    spoils_fallbacks: bool,
    /// No proof has been had, so a body that asks for one can send nothing.
    is_unproved: bool,
}

/// A turn that the block at `height` may have given. It is given back at the names that are left when this is dropped.
struct Turn {
    broker: Broker,
    names: BTreeSet<Read>,
    height: Height,
}

impl Turn {
    /// What a turn for `offer` may cover, and where `offer` ends a turn: all that its common part and its best choice name.
    fn names_of(offer: &Offer) -> impl Iterator<Item = Read> {
        let names = offer.parts().take(2).flat_map(|part| {
            part.reads.iter().cloned().chain(part.writes.iter().map(|write| Read::Key(write.key.clone())))
        });
        names.filter(|name| name.as_str() != Read::TURN)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(runtime) = tokio::runtime::Handle::try_current().ok().filter(|_| !self.names.is_empty())
        else {
            return;
        };
        let Broker { client, pen, .. } = self.broker.clone();
        let reads = Key::new(Read::TURN).map(Read::Key).into_iter().chain(std::mem::take(&mut self.names));
        let common = Part { reads: List::first_of(reads), ..Part::default() };
        let (nonce, read_height, (choices, holders)) = (client.core.nonce(), self.height, Default::default());
        let offer = Offer { nonce, read_height, common, choices, holders, action: None, claims: None };
        // No answer waits for this. If it fails, the turn runs out.
        runtime.spawn(async move {
            let (core, federation) = (&client.core, client.genesis().id());
            if let Ok(signed) = pen.sign(federation, &offer).await {
                let ticket = Ticket::new(federation, signed.id(), read_height);
                let doubt = PendingTransaction { ticket, absent_through: core.height() };
                core.see_through(&signed, doubt, true, core.deadline()).await;
            }
        });
    }
}

impl Client {
    pub fn broker(&self, secret: SecretKey) -> Broker {
        self.core.reader.read_as(&secret);
        Broker {
            client: self.clone(),
            key: secret.peer_key(),
            pen: Arc::new(Pen::new(secret)),
            adds: Arc::default(),
            hidden_markers: None,
            keyless_markers: Arc::default(),
            old_markers: Arc::default(),
        }
    }
}

impl Broker {
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn request(&self) -> Request<'_> {
        Request {
            broker: self,
            key: None,
            namer: None,
            makes_offers: true,
            retries: true,
            is_literal: false,
            min_height: Height(0),
            is_fresh: false,
            must_be_fresh: false,
            needs_lease: false,
            chosen: 0,
            attempts: None,
            think: Duration::ZERO,
        }
    }

    /// Runs `body` and commits what it wrote, running it afresh after each conflict. If it reads and then writes
    /// nothing, or refuses, it is run again on a state that is proved fresh, and that is the answer.
    pub async fn transact<T, F>(&self, mut body: impl FnMut(Tx) -> F) -> Result<Done<T>, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        self.request().run(|tx, _| body(tx)).await
    }
}

impl<'a> Request<'a> {
    /// Names the request. Asking again under this name, from anywhere and at any time, returns the first result
    /// or refusal, and does nothing more. A call that can learn neither ends as [`Error::Unsettled`]. It costs a row
    /// in the broker's own namespace, under `.requests/`. Once the firm has booked freight under a request key, the broker must
    /// be one that `freight::Secret::guard_request_keys` gave.
    pub fn key(self, key: &'a str) -> Self {
        Self { key: Some(key), ..self }
    }

    /// Has `namer` say, in each attempt, where the request key's marker lies and which digests stand for this request.
    /// The body then starts while the marker is being read, so it must do nothing but read and write its transaction.
    pub fn named_by(self, namer: Namer<'a>) -> Self {
        Self { namer: Some(namer), ..self }
    }

    /// Proves freshness before the first read, so that every read reflects every write that was confirmed before the
    /// request began. A body that is sure to call [`Tx::send_only_if_fresh`] then runs once, and not twice.
    pub fn fresh(self) -> Self {
        Self { must_be_fresh: true, ..self }
    }

    /// Takes `proof` for its own. Its caller had been asked for this request before that proof was begun.
    pub fn fresh_by(self, proof: crate::Fresh) -> Self {
        Self { is_fresh: true, min_height: self.min_height.max(proof.0), ..self }
    }

    /// Reads only once the client has a lease, and [keeps](Client::keep_lease) that. A body that is sure to call
    /// [`Tx::require_recent`] then runs once, and not twice.
    pub fn leased(self) -> Self {
        Self { needs_lease: true, ..self }
    }

    /// Adds each attempt to `attempts` as it ends, whatever the result. Under a request key, an attempt and its
    /// ticket say nothing of what other calls did.
    pub fn record(self, attempts: &'a mut Vec<Attempt>) -> Self {
        Self { attempts: Some(attempts), ..self }
    }

    /// Pauses between the first read and the first submission, as a person would.
    pub fn think(self, think: Duration) -> Self {
        Self { think, ..self }
    }

    /// Has a booking send only its best free choice at each attempt, where it would send them all as an offer.
    pub fn plain_retries(self) -> Self {
        Self { makes_offers: false, ..self }
    }

    /// Books and releases exactly as a trace says. A choice is then free only if all of its keys are absent, even
    /// if this very booking has them. A key is released if it holds the value, whoever wrote it. A booking is made
    /// though what it replaces is gone, and a release that finds nothing to delete sends nothing. No read is
    /// proved fresh.
    pub fn literal(self) -> Self {
        Self { is_literal: true, ..self }
    }

    /// Reads no lower than `min_height`, which the caller has seen elsewhere. An answer that sends nothing is then as
    /// of that height or a later one, and is not proved fresh. 0 names no height.
    pub fn min_height(self, min_height: Height) -> Self {
        Self { min_height, ..self }
    }

    /// Whether it asks for nothing that needs a transaction of its own. A request key does not.
    pub(crate) fn has_default_options(&self) -> bool {
        let reads_as_usual = !self.must_be_fresh && !self.needs_lease && self.min_height == Height(0);
        reads_as_usual
            && self.namer.is_none()
            && self.attempts.is_none()
            && !self.is_literal
            && self.think.is_zero()
    }

    /// The one loop that retries a request. Under a request key, a transaction that is refused leaves no marker, so
    /// `body` is run again with that refusal, to store it.
    pub(crate) async fn run<T, F>(
        &mut self,
        mut body: impl FnMut(Tx, Option<Refusal>) -> F,
    ) -> Result<Done<T>, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let core = &self.broker.client.core;
        let (arrived, mut watch) = (Instant::now(), Stopwatch::start(&core.stages));
        let permit = core.admit_write(self.broker.key).await?;
        let waited = arrived.elapsed();
        watch.enter(Stage::Freshness);
        // A request does not spend its own patience while it waits for this proof.
        if self.must_be_fresh && !self.is_fresh {
            self.prove_fresh(core.deadline()).await?;
        }
        if self.needs_lease && !self.broker.client.keep_lease() {
            self.is_fresh |= Box::pin(core.obtain_lease(core.deadline())).await?;
        }
        let (mut deadline, listings) = (core.deadline() + self.think, Arc::<Listings>::default());
        let (mut losses, mut was_late, mut occupied) = (0, false, BTreeMap::new());
        let (mut missed, mut lost, mut wants_turn) = (0, BTreeMap::<_, u32>::new(), false);
        let (mut refused, mut refusals, mut is_first) = (None, 0, true);
        let (starved_at, mut turn) =
            (Instant::now() + self.think + WAIT_BEFORE_A_TURN.min(core.config.patience / 4), None);
        loop {
            watch.enter(Stage::Reads);
            let (tx, listed) =
                (Tx::new(core.clone(), self.min_height, deadline, listings.clone()), listings.count());
            let needs_admission = std::mem::take(&mut is_first);
            if needs_admission {
                tx.require_admission(waited);
            }
            if self.needs_lease && losses == 0 {
                tx.read_at_checked_tip();
            }
            if wants_turn && self.broker.client.tip().protocol.has(Rule::Turns) {
                tx.depend_on_key(&Key::new(Read::TURN)?);
            }
            // A short proof may have only a few blocks left, which is no use without a retry or after a long think.
            if was_late || !self.retries || !self.think.is_zero() {
                tx.prove_whole();
            }
            if self.is_fresh {
                tx.note_fresh();
            } else if self.must_be_fresh {
                tx.send_only_if_fresh();
            }
            let (earlier, staleness) = ((losses >= BACKOFFS_MAX).then_some(&occupied), self.staleness());
            let body = |tx| body(tx, refused.clone());
            // Reading takes far more memory than the wait that follows, so that is given back at once.
            let prepared =
                uncounted(Box::pin(Self::prepare(self.broker, &tx, body, earlier, staleness))).await;
            if needs_admission && let Err(refusal @ Error::Overloaded { .. }) = prepared {
                permit.end_refused();
                return Err(refusal);
            }
            // A request does not spend its patience on the first reading of a long folder.
            if listings.count() > listed {
                deadline = core.deadline() + self.think;
            }
            self.must_be_fresh |= tx.needs_fresh_reads();
            let Some(prepared) = prepared.transpose() else {
                watch.enter(Stage::Freshness);
                self.prove_fresh(deadline).await?;
                continue;
            };
            watch.enter(Stage::Commit);
            let error = match self.attempt(&tx, prepared, deadline, &mut turn).await {
                Ok(done) => return Ok(done),
                Err(error) => error,
            };
            watch.enter(Stage::Retries);
            if matches!(error, Error::Overdrawn { .. }) {
                note_refusal(&error);
            }
            let pause = match error {
                // A marker has changed, or the sealing key that named it. That is no answer to the caller's own reads.
                Error::Conflict { ref name, changed_at }
                    if !self.retries
                        && (Key::is_key_material(name.as_bytes()) || Key::is_marker(name.as_bytes()))
                        && tx.height().is_some_and(|read_at| read_at < changed_at) =>
                {
                    self.min_height = changed_at;
                    continue;
                }
                Error::Conflict { .. } | Error::TooOld { .. } if losses >= BACKOFFS_MAX => {
                    Some(Duration::ZERO)
                }
                Error::Conflict { .. } | Error::TooOld { .. } => {
                    Some(core.up_to(BACKOFF_MIN * ((1 << losses) - 1)))
                }
                Error::Overloaded { .. } => Some(RESPITE + core.up_to(RESPITE)),
                // The seats judge who holds a key as of the read, and their denial has proved a fresh height.
                Error::Held { .. } if staleness.spoils_answers && self.retries => continue,
                // The seats check a deadline before they look for conflicts, so it may be that of a state which is gone.
                Error::ClaimDenied(proofs::claims::Refusal::Lapsed)
                    if self.retries && missed < DEADLINES_MAX =>
                {
                    (missed, losses) = (missed + 1, losses + 1);
                    continue;
                }
                _ => error.may_pass().then_some(RESPITE),
            };
            // One that found no room, or another's turn, has not aborted: its reads were good.
            let may_retry = self.retries || error.may_pass() || matches!(error, Error::Overloaded { .. });
            match pause.filter(|pause| may_retry && Instant::now() + *pause + RESPITE < deadline) {
                Some(Duration::ZERO) => {}
                Some(pause) => sleep(pause).await,
                None if self.key.is_some() && refusals < REFUSALS_MAX => {
                    refused = Some(Refusal::of(error, !self.retries)?);
                    (self.retries, refusals) = (true, refusals + 1);
                    continue;
                }
                None => return Err(error),
            }
            losses += 1;
            tx.occupied().into_iter().for_each(|(key, at)| _ = occupied.entry(key).or_insert(at));
            if let Error::Conflict { name, .. } = &error {
                let count = lost.entry(name.clone()).or_default();
                *count += 1;
                wants_turn |= *count >= LOSSES_BEFORE_A_TURN && Instant::now() >= starved_at;
            }
            was_late |= matches!(error, Error::TooOld { .. });
        }
    }

    async fn prove_fresh(&mut self, deadline: Instant) -> Result<(), Error> {
        self.broker.client.core.fresh_height(deadline).await?;
        self.is_fresh = true;
        Ok(())
    }

    /// Whether an attempt's reads may be older than its caller can accept. Under a request key every answer is one
    /// that the log holds, however old the read that led to it.
    pub(crate) fn may_be_stale(&self) -> bool {
        self.may_miss_writes() && self.key.is_none()
    }

    /// Whether an attempt's reads may lack a write that was confirmed before the request began.
    pub(crate) fn may_miss_writes(&self) -> bool {
        !self.is_fresh && !self.is_literal && self.min_height == Height(0)
    }

    fn staleness(&self) -> Staleness {
        Staleness {
            spoils_answers: self.may_be_stale(),
            spoils_fallbacks: self.may_miss_writes(),
            is_unproved: !self.is_fresh && !self.is_literal,
        }
    }

    async fn attempt<T>(
        &mut self,
        tx: &Tx,
        prepared: Result<Ready<T>, Error>,
        deadline: Instant,
        turn: &mut Option<Turn>,
    ) -> Result<Done<T>, Error> {
        let core = &self.broker.client.core;
        let (value, offer, signed) = match prepared {
            Ok((value, Some((offer, signed)))) => (value, offer, signed),
            unsent => {
                self.attempts.iter_mut().for_each(|attempts| attempts.push(tx.attempt()));
                let (value, _) = unsent?;
                if let Some(header) = tx.header() {
                    core.report(header).await?;
                }
                return Ok(Done { value, receipt: None, position: None, is_repeat: false });
            }
        };
        let think = std::mem::take(&mut self.think);
        if !think.is_zero() {
            // A request that pauses loads no server.
            core.widen_start();
            sleep(think).await;
        }
        let (sent, read_height) = (Instant::now(), offer.read_height);
        // Its nonce is new, so it cannot be in any block that is certified already.
        let ticket = Ticket::new(core.config.genesis.id(), signed.id(), read_height);
        let doubt = PendingTransaction { ticket, absent_through: core.height() };
        if let Some(mut turn) = turn.take() {
            Turn::names_of(&offer).for_each(|name| _ = turn.names.remove(&name));
        }
        let wants_turn = offer.common.reads.iter().any(|read| read.as_str() == Read::TURN);
        // A caller whose abort is final gets it certified, even if a batcher could see it coming. Only a block gives a turn.
        let insists = !self.retries || wants_turn;
        let (fate, answered) =
            core.see_through(&signed, doubt, insists, deadline.max(sent + core.config.patience / 4)).await;
        core.renew_lease(tx.began(), &fate);
        if let Fate::Included(receipt) = &fate {
            self.is_fresh = true;
            // A caller that makes its own retries keeps its turn for them.
            if wants_turn && self.retries && matches!(receipt.verdict(), Verdict::Conflict { .. }) {
                let names = Turn::names_of(&offer).collect();
                *turn = Some(Turn { broker: self.broker.clone(), names, height: receipt.position().height });
            }
            core.report_receipt(receipt).await;
        }
        if let Some(attempts) = &mut self.attempts {
            let mut attempt = Attempt { sent: Some(sent), answered: Some(answered), ..tx.attempt() };
            attempt.submitted(&offer, doubt.ticket, fate.clone());
            attempts.push(attempt);
        }
        let receipt = committed(fate, &offer, doubt.ticket)?;
        crate::rpc::meter::note_commit(receipt.position());
        if let Verdict::Committed { choice } = receipt.verdict() {
            self.chosen = tx.chosen(choice);
        }
        Ok(Done { value, position: Some(receipt.position()), receipt: Some(receipt), is_repeat: false })
    }

    /// Runs `body`, and signs what it wrote. There is no result if its reads must first be proved fresh, and nothing has
    /// then been signed.
    async fn prepare<T, F>(
        broker: &Broker,
        tx: &Tx,
        body: impl FnOnce(Tx) -> F,
        occupied: Option<&BTreeMap<Key, Position>>,
        staleness: Staleness,
    ) -> Result<Option<Ready<T>>, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let Broker { client, pen, .. } = broker;
        let has_read_too_soon = || staleness.spoils_answers && tx.header().is_some();
        let prepared = async {
            let value = body(tx.clone()).await?;
            if let Some(earlier) = occupied {
                tx.bear_with_rewrites(earlier);
            }
            // The seats check no read if nothing is sent. And they pass over a choice that has changed, though the
            // change may be this very booking, made through another client.
            let is_too_soon = match tx.has_offer() {
                true if staleness.is_unproved && tx.needs_fresh_reads() => true,
                true => staleness.spoils_fallbacks && tx.choice_count() > 1,
                false => has_read_too_soon(),
            };
            client.core.unhalted()?;
            if is_too_soon {
                return Ok(None);
            }
            let Some(offer) = tx.offer().await? else { return Ok(Some((value, None))) };
            client.core.unhalted()?;
            let signed = pen.sign(client.genesis().id(), &offer).await?;
            Ok::<_, Error>(Some((value, Some((offer, signed)))))
        };
        match prepared.await {
            Err(refusal)
                if matches!(refusal.ending(), Ending::Invalid | Ending::Denied) && has_read_too_soon() =>
            {
                Ok(None)
            }
            Err(Error::Stale { .. }) if !tx.is_fresh() && tx.needs_fresh_reads() => Ok(None),
            prepared => prepared,
        }
    }
}

pub(crate) fn committed(fate: Fate, offer: &Offer, ticket: Ticket) -> Result<Receipt, Error> {
    let name = |place: u16| offer.names().nth(place.into()).unwrap_or_default().to_owned();
    let too_old = Error::TooOld { read_height: offer.read_height };
    Err(match fate {
        Fate::Included(receipt) => match receipt.verdict() {
            Verdict::Committed { .. } | Verdict::Claimed(_) => return Ok(receipt),
            Verdict::Contested(cause) => {
                let name = offer.claims.as_ref().and_then(|claims| claims.subject(cause));
                let name = name.map(ToString::to_string).unwrap_or_default();
                Error::Conflict { name, changed_at: receipt.position().height }
            }
            Verdict::Denied(Denial::Claim(why)) => Error::ClaimDenied(why),
            Verdict::Conflict { name: place, changed_at } => {
                Error::Conflict { name: name(place), changed_at }
            }
            Verdict::TooOld => too_old,
            Verdict::Denied(Denial::Signer) => Error::SignerDenied,
            Verdict::Denied(Denial::Closed) => Error::Closed,
            Verdict::Denied(Denial::Key { name: place }) => Error::KeyDenied { key: name(place) },
            Verdict::Denied(Denial::Held { name: place }) => Error::Held { key: name(place) },
            Verdict::Denied(Denial::Action(why)) => Error::Refused(why),
            Verdict::Full => OVERLOADED,
            Verdict::Overdrawn { wait_seconds } => {
                Error::Overdrawn { retry_after: Duration::from_secs(wait_seconds.into()) }
            }
        },
        Fate::Doomed { key, changed_at } => Error::Conflict { name: key.to_string(), changed_at },
        Fate::NeverIncluded => too_old,
        Fate::Undecided => Error::Undecided { ticket },
    })
}
