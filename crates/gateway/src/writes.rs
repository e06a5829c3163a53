//! Requests that write. Once a transaction may have been sent, the answer is never an error: it says what is proved.

use axum::Json;
use axum::extract::{Extension, Path, State};
use axum::http::HeaderMap;
use client::{
    Attempt, BadTicket, Booked, Broker, Conditional, Done, Error, Fate, Kind, Place, Request, Ticket, Won,
};
use proofs::outcome::{Denial, Receipt, Searched, Verdict};
use proofs::transaction::Read;
use proofs::{FederationId, Folder, Genesis, Hash, Height, Key, Position};
use protocol::recovery::{inherited, search_inherited};

use super::body::Body;
use super::credential::{Credential, Scope};
use super::once::Once;
use super::refusal::{Refusal, mark_replay};
use super::shapes::{self, Addition, Answer, Booking, Ending, Held, Move, Outcome, Transaction};
use super::standing::Standing;
use super::{Gateway, Reply, Shared};

/// One write, with the record of its attempts.
struct Call {
    once: Once,
    broker: Broker,
    attempts: Vec<Attempt>,
}

/// Write keys, all or none, if nothing that was read has changed or if keys are at given versions.
#[utoipa::path(post, path = "/v1/transactions", params(Once), request_body = Transaction, responses((status = 200, description = "What became of it", body = Answer)))]
pub async fn transact(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    headers: HeaderMap,
    Body(body): Body<Transaction>,
) -> Reply<Answer> {
    let read = |name: &String| {
        Ok(if name.ends_with('/') { Read::Folder(Folder::new(name)?) } else { Read::Key(shapes::key(name)?) })
    };
    let reads = body.reads.iter().map(read).collect::<Result<Vec<_>, Refusal>>()?;
    let writes = shapes::writes(body.writes)?;
    check_writable(&by, writes.iter().map(|(key, _)| key))?;
    let conditions = shapes::conditions(body.conditions)?;
    if !conditions.is_empty() && (body.read_height.is_some() || !reads.is_empty()) {
        return Err(Refusal::bad("`if` takes the place of `reads` and `read_height`: give only one kind"));
    }
    let mut call = Call::new(&gateway, &headers).await?;
    if !conditions.is_empty() {
        let done = Box::pin(call.request().put_if(&conditions, &writes)).await;
        let tell = |ending, answer: Answer| match ending {
            Conditional::Saved => answer.says(Ending::Done, "Saved".into()),
            // What committed under a request key only stored this answer, and a caller may go by `outcome` alone.
            Conditional::Unmet(key) => Answer {
                unmet: Some(key.to_string()),
                repeat: answer.repeat,
                ..Answer::new(Ending::Skipped, Outcome::Conflict, Conditional::unmet_words(&key, &conditions))
            },
        };
        return call.answer(done, tell).await;
    }
    let done = match body.read_height {
        Some(height) => {
            let read_at = read_place(&gateway.config.genesis, Height(height), body.federation.as_deref());
            call.request().submit(read_at, &reads, &writes).await
        }
        None if reads.is_empty() => call.request().put(&writes).await,
        None => return Err(Refusal::bad("say at what height the reads were made, in read_height")),
    };
    call.answer(done, |(), answer| answer.says(Ending::Done, "Saved".into())).await
}

/// Add to counters, all or none. Concurrent additions through one gateway share a transaction.
#[utoipa::path(post, path = "/v1/additions", params(Once), request_body = Addition, responses((status = 200, description = "What became of it", body = Answer)))]
pub async fn add(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    headers: HeaderMap,
    Body(body): Body<Addition>,
) -> Reply<Answer> {
    let deltas = shapes::deltas(&body)?;
    check_writable(&by, deltas.iter().map(|(key, _)| key))?;
    let call = Call::new(&gateway, &headers).await?;
    // A request that records its attempts shares no transaction.
    let done = call.once.name(call.broker.request()).add(&deltas).await;
    let tell = |counts: Option<Vec<i64>>, answer: Answer| match counts {
        Some(counts) => {
            let answer = Answer { counts: body.add.into_keys().zip(counts).collect(), ..answer };
            let each = Vec::from_iter(answer.counts.iter().map(|(key, count)| format!("{key} to {count}")));
            answer.says(Ending::Done, format!("Brought {}", each.join(" and ")))
        }
        None => {
            let message = "Not added: a counter would have gone below 0. Nothing changed.".into();
            Answer { repeat: answer.repeat, ..Answer::new(Ending::Skipped, Outcome::Refused, message) }
        }
    };
    call.answer(done, tell).await
}

/// Book the best of some slots that is free.
#[utoipa::path(post, path = "/v1/bookings", params(Once), request_body = Booking, responses((status = 200, description = "What became of it", body = Answer)))]
pub async fn book(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    headers: HeaderMap,
    Body(body): Body<Booking>,
) -> Reply<Answer> {
    let booking = client::Booking {
        any_of: body.any_of.iter().map(|keys| shapes::keys(keys)).collect::<Result<_, _>>()?,
        value: body.value.into_value()?,
        also: shapes::writes(body.also)?,
        replaces: body.replaces.map(|held| won(&by, held)).transpose()?,
    };
    check_writable(&by, booking.any_of.iter().flatten().chain(booking.also.iter().map(|(key, _)| key)))?;
    let mut call = Call::new(&gateway, &headers).await?;
    let done = call.request().book(&booking).await;
    let holders = match &done {
        Ok(Done { value: Booked::Taken, is_repeat: false, .. }) => {
            holders(&gateway, &call, &booking.any_of).await
        }
        _ => Vec::new(),
    };
    let tell = |booked, answer: Answer| match (
        booked,
        holders.iter().min_by_key(|row| row.writer != Some(gateway.broker_name(gateway.broker))),
    ) {
        (Booked::Choice(choice), _) => {
            let words = format!("Booked {}", body.any_of[choice].join(" and "));
            Answer { choice: Some(choice), ..answer.says(Ending::Booked, words) }
        }
        (Booked::Gone, _) => {
            let message = "Not booked: your broker no longer has the booking that this was to replace. Nothing \
                changed. See whether it has been moved before you book again.";
            Answer { result: Ending::Skipped, message: message.into(), ..answer }
        }
        (Booked::Taken, first) => {
            let own = gateway.broker_name(gateway.broker);
            let message = match first
                .and_then(|row| Some((row.writer.as_ref()?, &row.key, row.value.as_ref()?)))
            {
                Some((writer, key, value)) if *writer == own => format!(
                    "Not booked: your own broker has {key}, for {value}. Nothing changed. If that is this load, do \
                     not book it again."
                ),
                Some((writer, key, _)) => {
                    format!("Not booked: {writer} has {key}. Nothing changed. Choose another slot.")
                }
                None => "Not booked: every choice was taken. Nothing changed. Choose another slot.".into(),
            };
            Answer { result: Ending::Taken, message, holders: holders.clone(), ..answer }
        }
    };
    let standing = match &done {
        // With no request key, a repeat is a booking that was just found to stand.
        Ok(Done { value: Booked::Choice(choice), is_repeat: true, .. }) if call.once.key.is_some() => {
            Box::pin(Standing::read(&gateway, &call.broker, &booking.any_of[*choice], &booking.value)).await
        }
        _ => Standing::Whole,
    };
    call.answer(done, |booked, answer| standing.add_to(tell(booked, answer))).await
}

/// Move a booking to the best of some slots that is free.
#[utoipa::path(post, path = "/v1/moves", params(Once), request_body = Move, responses((status = 200, description = "What became of it", body = Answer)))]
pub async fn move_booking(
    gateway: Shared,
    by: Extension<Credential>,
    headers: HeaderMap,
    Body(body): Body<Move>,
) -> Reply<Answer> {
    let (value, also) = (body.from.value.clone(), Default::default());
    book(gateway, by, headers, Body(Booking { any_of: body.any_of, value, also, replaces: Some(body.from) }))
        .await
}

/// Delete those of a booking's keys that still hold its value, as this broker wrote it.
#[utoipa::path(post, path = "/v1/releases", params(Once), request_body = Held, responses((status = 200, description = "What became of it", body = Answer)))]
pub async fn release(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    headers: HeaderMap,
    Body(body): Body<Held>,
) -> Reply<Answer> {
    let (won, mut call) = (won(&by, body)?, Call::new(&gateway, &headers).await?);
    let done = call.request().release(&won).await;
    let tell = |was_held, answer: Answer| {
        let message = "Not released: the slot no longer holds that booking. Nothing changed.".into();
        if was_held {
            answer.says(Ending::Done, "Released".into())
        } else {
            Answer { result: Ending::Skipped, message, ..answer }
        }
    };
    call.answer(done, tell).await
}

/// Prove what became of a transaction, however long ago it was sent.
///
/// After a recovery, only the old log's last 128 blocks are sure to be at hand.
#[utoipa::path(get, path = "/v1/outcomes/{ticket}", responses((status = 200, description = "What became of it", body = Answer)))]
pub async fn outcome(State(gateway): Shared, Path(ticket): Path<String>) -> Reply<Answer> {
    let ticket: Ticket = ticket.parse().map_err(|why| match why {
        BadTicket::Malformed => Refusal::bad(why),
        BadTicket::Mistyped => Refusal(Kind::Mismatch, why.to_string()),
    })?;
    if !ticket.is_of(&gateway.config.genesis) {
        let words = "Not known: that ticket is of another federation, such as one that this was restored from. \
            Read the key.";
        return Ok(Json(Answer::unknown(words.into())));
    }
    let is_inherited = ticket.is_inherited(&gateway.config.genesis);
    let persisted = if is_inherited { persisted_fate(&gateway, ticket).await } else { None };
    let fate = if let Some(fate) = persisted {
        fate
    } else {
        match gateway.writer().await {
            Ok(writer) => match writer.client().look_up(ticket).await {
                Err(Error::Undecided { .. }) => Fate::Undecided,
                fate => fate?,
            },
            Err(_) => Fate::Undecided,
        }
    };
    let answer = Answer::of(ticket, &fate);
    let not_saved = |result, why| (result, format!("Not saved, and it never will be: {why}."));
    let changed_nothing = match &fate {
        Fate::Included(receipt) if answer.outcome == Outcome::Committed => {
            match changed_anything(&gateway, receipt.position(), is_inherited).await {
                Some(has_changed) => !has_changed,
                None => return Ok(Json(Answer::unknown(Error::Undecided { ticket }.to_string()))),
            }
        }
        _ => false,
    };
    let (result, message) = match answer.outcome {
        Outcome::Committed if changed_nothing => {
            let words = "It changed nothing: the request was refused, or had been done already. Send the same \
                request again to hear which.";
            (Ending::Skipped, words.into())
        }
        Outcome::Committed => return Ok(Json(answer.says(Ending::Done, "Saved".into()))),
        Outcome::Unknown if is_inherited => {
            let words =
                "Not known: it is from before the recovery, and those blocks cannot be had. Read the key.";
            (Ending::Unknown, words.into())
        }
        Outcome::Unknown | Outcome::Read => (Ending::Unknown, Error::Undecided { ticket }.to_string()),
        Outcome::Denied if matches!(&fate, Fate::Included(it) if it.verdict() == Verdict::Denied(Denial::Closed)) => {
            not_saved(Ending::Denied, "the log is closed")
        }
        Outcome::Denied => not_saved(Ending::Denied, "it wrote a key that its broker may not write"),
        Outcome::Conflict => not_saved(Ending::Failed, "something that it read had changed"),
        Outcome::Refused if matches!(&fate, Fate::Included(it) if matches!(it.verdict(), Verdict::Overdrawn { .. })) => {
            not_saved(Ending::Failed, "its broker or its key had spent its budget of space")
        }
        Outcome::TooOld | Outcome::Refused => {
            not_saved(Ending::Failed, "it found no place in the log in time")
        }
    };
    Ok(Json(Answer { result, message, ..answer }))
}

/// There is no answer if the block cannot be had.
async fn changed_anything(gateway: &Gateway, position: Position, is_inherited: bool) -> Option<bool> {
    if is_inherited {
        let (genesis, block_store) = (gateway.config.genesis.clone(), gateway.peer.block_store());
        let read = move || inherited(&genesis, &*block_store, position.height);
        if let Ok(Some((_, body))) = tokio::task::spawn_blocking(read).await {
            return Some(client::changed_anything(&body, position));
        }
    }
    gateway.writer().await.ok()?.client().changed_anything(position).await.ok()
}

/// What was undecided when the old log stopped is settled by the blocks that the recovery kept. A peer has those in its
/// own block store only if it accepted the recovery, and has kept its disk since.
async fn persisted_fate(gateway: &Gateway, ticket: Ticket) -> Option<Fate> {
    let (genesis, block_store) = (gateway.config.genesis.clone(), gateway.peer.block_store());
    let search = move || {
        search_inherited(&genesis, &*block_store, ticket.id, ticket.read_height, ticket.last_height())
    };
    Some(match tokio::task::spawn_blocking(search).await.ok()?? {
        Searched::Found(receipt) => Fate::Included(receipt),
        Searched::AbsentThrough(_) if ticket.may_be_in_a_lost_block(&gateway.config.genesis) => return None,
        Searched::AbsentThrough(_) => Fate::NeverIncluded,
    })
}

/// Where a transaction has read. Seats look only for changes after that height, so if the height may be of another log,
/// this is a place that the client refuses.
fn read_place(genesis: &Genesis, height: Height, federation: Option<&str>) -> Place {
    match federation {
        Some(id) => Place::in_federation(FederationId(id.parse().unwrap_or(Hash::ZERO)), height),
        None if genesis.may_reuse_heights() => height.into(),
        None => Place::in_federation(genesis.id(), height),
    }
}

fn lost(height: Height, is_keyed: bool) -> Refusal {
    let advice = if is_keyed { ", under a new request key" } else { "" };
    let why = format!(
        "nothing changed: height {height} may be of another log, such as one that this was recovered or restored from. \
         Read afresh, and send that read's `federation` with its height{advice}"
    );
    Refusal(Kind::Mismatch, why)
}

fn won(by: &Credential, held: Held) -> Result<Won, Refusal> {
    let keys = shapes::keys(&held.keys)?;
    check_writable(by, &keys)?;
    Ok(Won { keys, value: held.value.into_value()? })
}

/// What a token did to a marker, or to a key that says who owns a facility or a run, would long outlast its revocation.
fn check_writable<'a>(by: &Credential, keys: impl IntoIterator<Item = &'a Key>) -> Result<(), Refusal> {
    for key in keys {
        if client::is_marker(key) {
            return Err(Refusal::bad(format!(
                "nothing changed: {key} is where request keys are kept. Choose another key"
            )));
        }
        if freight::is_stop(key) {
            return Err(Refusal::bad(format!(
                "nothing changed: {key} is where a load's stops are kept. Choose another key"
            )));
        }
        if freight::lists_pages(key) {
            return Err(Refusal::bad(format!(
                "nothing changed: {key} is where an appointment's moves are kept. Choose another key"
            )));
        }
        if key.namespace().starts_with('@')
            && key.as_str()[key.namespace().len()..].starts_with("/.freight/bars/")
        {
            return Err(Refusal::bad(format!(
                "nothing changed: {key} is where requests to bar a broker are kept. Use /v1/barred"
            )));
        }
        if home::peer_rows::has(key) {
            return Err(Refusal::bad(format!("nothing changed: only peers write {key}. Choose another key")));
        }
        if by.token.scope < Scope::Admin && freight::confers_ownership(key) {
            return Err(Refusal::needs_admin(key));
        }
    }
    Ok(())
}

/// Who had the keys that were asked for, at the height where the booking found them taken.
async fn holders(gateway: &Gateway, call: &Call, any_of: &[Vec<Key>]) -> Vec<shapes::Row> {
    let Some(height) = call.attempts.last().and_then(|attempt| attempt.read_height) else {
        return Vec::new();
    };
    let read = call.broker.client().get_at(&any_of.concat(), height).await;
    let rows = read.iter().flat_map(|read| &read.rows).filter(|row| row.value().is_some());
    let rows: Vec<_> = rows.filter_map(|row| row.row().cloned()).collect();
    _ = gateway.meet_writers(&rows).await;
    rows.iter().map(|row| gateway.row(&row.key, Some(row))).collect()
}

impl Call {
    async fn new(gateway: &Gateway, headers: &HeaderMap) -> Result<Self, Refusal> {
        let (once, broker) = (Once::of(headers)?, gateway.writer().await?.clone());
        Ok(Self { once, broker, attempts: Vec::new() })
    }

    fn request(&mut self) -> Request<'_> {
        self.once.name(self.broker.request().record(&mut self.attempts))
    }

    /// What is known of the last attempt, which `tell` completes if the request ran its course.
    async fn answer<T>(
        self,
        done: Result<Done<T>, Error>,
        tell: impl FnOnce(T, Answer) -> Answer,
    ) -> Reply<Answer> {
        let of = |attempt: &Attempt| Some(Answer::of(attempt.ticket?, attempt.fate.as_ref()?));
        let mut last = self.attempts.last().and_then(of);
        let error = match done {
            Ok(done) => {
                let unrecorded = || match &done.receipt {
                    Some(receipt) => {
                        Answer::new(Ending::Failed, Outcome::Committed, String::new()).with(receipt)
                    }
                    None => Answer::new(Ending::Failed, Outcome::Read, String::new()),
                };
                let mut answer = last.unwrap_or_else(unrecorded);
                if let Some(position) = done.position.filter(|_| done.is_repeat) {
                    let header = self.broker.client().header(position.height).await;
                    answer.root = header.ok().map(|header| header.id().root.to_string());
                    // What this call sent, if anything, is not the transaction that was saved there.
                    (answer.id, answer.ticket) = (None, None);
                    (answer.height, answer.index) = (Some(position.height.0), Some(position.index));
                    (answer.outcome, answer.repeat) = (Outcome::Committed, true);
                }
                let mut answer = tell(done.value, answer);
                if answer.repeat && matches!(answer.result, Ending::Taken | Ending::Skipped) {
                    mark_replay(client::Kind::Taken, &mut answer.message);
                }
                return Ok(Json(answer));
            }
            Err(error) => error,
        };
        if let Error::Undecided { ticket } = error {
            last = Some(Answer::of(ticket, &Fate::Undecided));
        }
        let (result, outcome) = match (error.ending(), &error) {
            (_, Error::Unsettled { .. }) => return Ok(Json(Answer::unknown(error.to_string()))),
            (_, Error::LostPlace { height }) => return Err(lost(*height, self.once.key.is_some())),
            (client::Ending::Invalid, _) => return Err(error.into()),
            (client::Ending::Unknown, _) => (Ending::Unknown, Outcome::Unknown),
            (client::Ending::Denied, _) => (Ending::Denied, Outcome::Denied),
            (client::Ending::Failed, Error::Conflict { .. }) => (Ending::Failed, Outcome::Conflict),
            (client::Ending::Failed, Error::TooOld { .. }) => (Ending::Failed, Outcome::TooOld),
            (client::Ending::Failed, _) => (Ending::Failed, Outcome::Refused),
        };
        let mut message = error.to_string();
        let repeat = mark_replay(error.kind(), &mut message);
        if self.once.key.is_some() && error != Error::Closed {
            // The last transaction only stored the refusal. The one that met it may have been another call's.
            last = self.attempts.iter().filter_map(of).rfind(|answer| answer.outcome == outcome);
            if !repeat {
                message += " This request key will always get this answer, so try again under a new one.";
            }
        }
        let answer = last.unwrap_or_else(|| Answer::new(result, outcome, String::new()));
        Ok(Json(Answer { result, message, repeat, ..answer }))
    }
}

impl Answer {
    fn of(ticket: Ticket, fate: &Fate) -> Self {
        let outcome = match fate.outcome() {
            client::Outcome::Read => Outcome::Read,
            client::Outcome::Committed => Outcome::Committed,
            client::Outcome::Conflict => Outcome::Conflict,
            client::Outcome::TooOld => Outcome::TooOld,
            client::Outcome::Denied => Outcome::Denied,
            client::Outcome::Refused => Outcome::Refused,
            client::Outcome::Unknown => Outcome::Unknown,
        };
        let (id, ticket) = (Some(ticket.id.to_string()), Some(ticket.to_string()));
        let answer = Self { id, ticket, ..Self::new(Ending::Unknown, outcome, String::new()) };
        if let Fate::Included(receipt) = fate { answer.with(receipt) } else { answer }
    }

    fn with(self, receipt: &Receipt) -> Self {
        Self {
            id: Some(receipt.id().to_string()),
            height: Some(receipt.position().height.0),
            index: Some(receipt.position().index),
            root: Some(receipt.header().id().root.to_string()),
            ..self
        }
    }

    /// Ends `what` with where it was certified.
    fn says(self, result: Ending, what: String) -> Self {
        let message = match self.height {
            Some(0) => format!("{what} by an earlier request, before this log began."),
            Some(height) if self.repeat => {
                format!("{what} by an earlier request, certified at height {height}.")
            }
            Some(height) => format!("{what}, certified at height {height}."),
            None => "There was nothing to write.".into(),
        };
        Self { result, message, ..self }
    }
}
