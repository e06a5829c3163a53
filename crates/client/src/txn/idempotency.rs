//! Request keys. A named request reads a marker row in its broker's namespace, and writes its ending there in
//! the same transaction. Of all the calls under one name, only the first to commit finds that row empty.
//!
//! Other calls under the name may have been saved, or may be on their way. So what became of one call says nothing
//! of the request, and the only definite ending is the one that the marker holds, be it a result or a refusal.
//! Every other is [`Error::Unsettled`].
//!
//! Whoever steals a key can write markers until it is revoked. So a request's ending is the *first* value that its
//! marker held, and a result that was stored by a key that is no longer enrolled counts only if its transaction wrote
//! what the result says. An export tells of no keys and no transactions, so an imported result is held to imported rows.

use std::pin::pin;

use async_recursion::async_recursion as boxed;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{Either, maybe_done, pending, select, try_join};
use parking_lot::Mutex;
use proofs::body::Body;
use proofs::read::{ProvenHistory, ProvenRow};
use proofs::registry::{Handed, Topic};
use proofs::row::Row;
use proofs::transaction::BadTransaction::{TooLarge, TooManyKeys};
use proofs::{Hash, Height, Key, PeerKey, Position, Rule, Value, codec};

use crate::txn::keyless::{Due, Side};
use crate::txn::marker::{MarkerPlace, Refusal, are_unused, marker_row};
use crate::txn::marker_index::marker_key;
use crate::txn::move_note::is_move_note;
use crate::txn::plain_markers::{is_reservation, is_reserved_ahead, reserve};
use crate::txn::tx::CHECK_MARK;
use crate::{At, Broker, Client, Done, Error, FirstUse, MarkerIndex, Request, RequestKey, Tx};

/// How much of a digest a marker keeps. Only its own broker could aim for a collision.
const DIGEST_BYTES: usize = 16;
/// How many blocks are searched for a marker's first value. Only a thief's deletions can come before it.
const BLOCKS_SEARCHED_MAX: usize = 8;

/// The value of a marker whose first value was lost in a restore. Every other is longer.
const LOST: &[u8] = b"lost";
const WRITTEN_OVER: &str = "the first record of this request key has been written over";
const UNPROVED: &str = "the record of this request key rests on the word of a key that may be stolen";

/// How to tell whether a stored result is true.
pub struct Evidence<'a, T> {
    /// The keys whose rows may show it. There are none if other requests could have left those rows just so.
    pub places: &'a (dyn Fn(&T) -> Vec<Key> + Sync),
    /// Whether a transaction's writes bear it out, if they can tell.
    pub is_borne_out: &'a (dyn Fn(&T, &[Row]) -> Option<bool> + Sync),
}

/// Its value begins with one of two digests of the request, which says whether a result or a refusal follows.
struct Marker {
    key: Key,
    /// For each form of the request. There is at least one.
    digests: Vec<Digests>,
}

struct Digests {
    done: [u8; DIGEST_BYTES],
    refused: [u8; DIGEST_BYTES],
}

/// How a request ends, if the attempt that says so commits or needs no transaction.
enum Ended<T> {
    /// A result for each choice.
    New(Vec<T>),
    Earlier(T, Position),
    Refused(Error),
    /// The key was used there for a different request.
    Another(Position),
}

/// A transaction that must commit before a request can store its ending.
enum First {
    /// The request's own transaction cannot also fill the hiding layer's place.
    Reserve,
    /// The request is its broker's first of that side, and cannot also write that side's row.
    Begin(Side),
}

impl Request<'_> {
    /// Runs `body`, which gives a result for each choice that it makes, unless the request has ended already.
    /// A marker is known in any of the request's `forms`, and is stored in the first.
    /// `keys` are those that it will read, so that they and the marker take one round trip.
    pub(crate) async fn once<T, F>(
        mut self,
        forms: &[impl BorshSerialize + Sync],
        keys: &[Key],
        evidence: &Evidence<'_, T>,
        mut body: impl FnMut(Tx) -> F,
    ) -> Result<Done<T>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        let unnamed = |tx: Tx, _| {
            let body = body(tx.clone());
            async move {
                tx.fetch(keys.iter()).await?;
                one_for_each_choice(&tx, body.await?).map(Ended::New)
            }
        };
        let Done { value, receipt, position, .. } = match self.key {
            Some(name) => Box::pin(self.settle(&RequestKey::parse(name)?, forms, keys, evidence, body))
                .await
                .map_err(|error| error.under_key(Some(name)))?,
            None => self.run(unnamed).await?,
        };
        match value {
            Ended::Refused(error) => Err(error),
            Ended::Another(at) => {
                Err(Error::key_reused(self.key, Box::pin(self.broker.client.first_use(at)).await))
            }
            Ended::Earlier(value, at) => Ok(Done { value, receipt, position: Some(at), is_repeat: true }),
            Ended::New(mut results) => {
                Ok(Done { value: results.swap_remove(self.chosen), receipt, position, is_repeat: false })
            }
        }
    }

    /// Finds the ending that the marker holds, or puts one there. An error is why this call could do neither.
    async fn settle<T, F>(
        &mut self,
        name: &RequestKey<'_>,
        forms: &[impl BorshSerialize + Sync],
        keys: &[Key],
        evidence: &Evidence<'_, T>,
        body: impl FnMut(Tx) -> F,
    ) -> Result<Done<Ended<T>>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        let (broker, is_abort_final, body) = (self.broker, !self.retries, &Mutex::new(body));
        let (broker_name, namer) = (&broker.client.broker_name(broker.id().await?).await?, self.namer);
        let attempt = |tx: Tx, last: Option<Refusal>| async move {
            let earlier = async {
                let keys = if last.is_none() { keys } else { &[] };
                let mut has_begun = true;
                let (markers, mut hidden): (Vec<_>, _) = match namer {
                    Some(namer) => {
                        let places;
                        (places, has_begun) =
                            try_join(namer(tx.clone()), broker.has_begun_hidden(&tx, broker_name)).await?;
                        (places.iter().map(MarkerPlace::marker).collect(), Vec::new())
                    }
                    None => {
                        let places = marker_keys(&broker.client, broker_name, name)?;
                        let markers = places.into_iter().map(|place| Marker::new(place, forms)).collect();
                        (markers, broker.hidden_places(&tx, name).await?)
                    }
                };
                let is_keyless = namer.is_none() && hidden.is_empty();
                let side =
                    if is_keyless { Some(Side::Keyless) } else { (!has_begun).then_some(Side::Hidden) };
                let places = Vec::from_iter(markers.iter().map(|marker| marker.key.clone()));
                tx.prefetch(&hidden).await?;
                let rows = hidden.iter().enumerate().filter_map(|(nth, key)| marker_row(&tx, nth, key));
                let (ahead, used): (Vec<_>, Vec<_>) = rows.partition(is_reserved_ahead);
                if !ahead.is_empty() {
                    hidden.clear();
                }
                // With no place to fill, it does not matter which secret would name that.
                if namer.is_none() && hidden.is_empty() {
                    tx.forget_reads();
                }
                // No keeper may learn the plain name of a hidden key. Yet a program that lacks the secret may have used both.
                if let Some(row) = used.iter().find(|row| !is_reservation(row)) {
                    let all = MarkerIndex::default();
                    all.fill(&broker.client, broker_name, tx.height().unwrap_or_default()).await?;
                    if !places.iter().any(|place| all.contains(place)) {
                        return Ok((markers, hidden, side, Some(Ended::Another(row.position))));
                    }
                }
                let sides = is_keyless.then(|| Side::rows(broker_name)).transpose()?;
                tx.fetch(keys.iter().chain(&places).chain(sides.iter().flatten())).await?;
                let ending = match Marker::ending_among(&markers, &tx, broker, evidence).await? {
                    None if namer.is_some() => {
                        broker.keyless_use(&tx, broker_name, name).await?.map(Ended::Another)
                    }
                    ending => ending.or(used.first().map(|row| Ended::Another(row.position))),
                };
                Ok::<_, Error>((markers, hidden, side, ending))
            };
            // A body may write before it first awaits, so it is not even called until it is wanted.
            let mut results = pin!(maybe_done(async {
                tx.fetch(keys.iter()).await?;
                let results = body.lock()(tx.clone());
                one_for_each_choice(&tx, results.await?)
            }));
            let ahead = async {
                if namer.is_some() && last.is_none() {
                    results.as_mut().await;
                }
                pending::<std::convert::Infallible>().await
            };
            let (markers, hidden, side, earlier) = match select(pin!(earlier), pin!(ahead)).await {
                Either::Left((earlier, _)) => earlier?,
            };
            let marker = &markers[0];
            crate::rpc::meter::note_replay(matches!(earlier, Some(Ended::Earlier(..) | Ended::Refused(_))));
            if let Some(ended) = earlier {
                tx.withdraw_writes();
                return Ok(Ok(ended));
            }
            let decided = match &last {
                Some(refusal) if is_abort_final || refusal.stands(&tx, broker).await? => Err(refusal.clone()),
                _ => {
                    results.as_mut().await;
                    match results.take_output().expect("the body has ended") {
                        Ok(results) => Ok(results),
                        Err(error) => Err(Refusal::of(error, false)?),
                    }
                }
            };
            if namer.is_none()
                && broker.client.may_have_old_rows()
                && let Some(old) = Box::pin(broker.old_markers(&[keys, &tx.written_keys()].concat())).await?
                && let Some(padded) = name.find_padded(|padded| old.has_name(padded))
            {
                let padded = [Marker::new(marker_key(broker_name, &padded)?, forms)];
                tx.prefetch(std::slice::from_ref(&padded[0].key)).await?;
                // To version 1 that was another key, so another request under it is no reuse of this one.
                let ending = Marker::ending_among(&padded, &tx, broker, evidence).await?;
                if let Some(ended @ Ended::Earlier(..)) = ending {
                    tx.withdraw_offer();
                    return Ok(Ok(ended));
                }
            }
            let lacks_room = matches!(last, Some(Refusal::BadTransaction(TooManyKeys | TooLarge)));
            let due = match side {
                Some(side) => Box::pin(side.due(&tx, broker, broker_name)).await?,
                None => Due::Nothing,
            };
            let first = match due {
                Due::Ahead => side.map(First::Begin),
                Due::Beside => side.filter(|_| lacks_room).map(First::Begin),
                Due::Nothing => (!hidden.is_empty() && (lacks_room || tx.has_read_newer_key_material()))
                    .then_some(First::Reserve),
            };
            if let Some(first) = first {
                tx.withdraw_offer();
                return Ok(Err(first));
            }
            let ended = match decided {
                Ok(results) => marker.store(&tx, results),
                Err(refusal) => marker.refuse(&tx, refusal),
            };
            reserve(&tx, &hidden);
            if let (Some(side), Due::Beside) = (side, due) {
                side.write(&tx, broker_name)?;
            }
            ended.map(Ok)
        };
        // A request needs at most one transaction ahead of its own, unless the sealing key changes meanwhile.
        for may_go_first in [true, false] {
            let Done { value, receipt, position, is_repeat } = self.run(attempt).await?;
            let first = match value {
                Ok(value) => return Ok(Done { value, receipt, position, is_repeat }),
                Err(first) => first,
            };
            self.attempts.iter_mut().for_each(|attempts| _ = attempts.pop());
            match first {
                _ if !may_go_first => break,
                First::Reserve => Box::pin(broker.reserve_ahead(name)).await?,
                First::Begin(side) => Box::pin(broker.begin_side(side, broker_name)).await?,
            }
            self.retries = !is_abort_final;
        }
        Err(Error::unsettled("the sealing key changed while this request key was being reserved"))
    }

    /// Like [`crate::Broker::transact`], with this request's options. Under a request key the result is stored,
    /// as is an [`Error::Declined`], and the caller must use that key for no other `body`. Nothing shows whether such a
    /// result is true, so it is [`Error::Unsettled`] once the key that stored it is revoked or replaced, or after a restore.
    pub async fn transact<T, F>(self, mut body: impl FnMut(Tx) -> F) -> Result<Done<T>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<T, Error>>,
    {
        let single = |tx| futures::TryFutureExt::map_ok(body(tx), |result| vec![result]);
        self.once(
            &["transact"],
            &[],
            &Evidence { places: &|_| Vec::new(), is_borne_out: &|_, _| None },
            single,
        )
        .await
    }
}

impl Client {
    /// Whether the store may have rows that protocol version 1 wrote.
    pub fn may_have_old_rows(&self) -> bool {
        self.genesis().may_have_old_rows(&self.tip())
    }

    /// The row that first gave a value to the key whose row is now `newest`. Unless that is `newest` itself, it takes a block.
    #[boxed]
    pub async fn first_row(&self, newest: &Row) -> Result<Option<Row>, Error> {
        let history = self.history(&newest.key, newest.position.height).await?;
        if newest.value.is_some()
            && history.is_whole()
            && history.heights().first() == Some(&newest.position.height)
        {
            return Ok(Some(newest.clone()));
        }
        Ok(self.first_value(&newest.key, &history).await?.map(|(row, _)| row))
    }

    /// The row that first gave `marker` a value, and its block.
    async fn first_value(&self, marker: &Key, history: &ProvenHistory) -> Result<Option<(Row, Body)>, Error> {
        let heights = history.heights();
        if !history.is_whole() || heights.contains(&Height(0)) {
            return Err(unknown(WRITTEN_OVER));
        }
        for height in heights.iter().take(BLOCKS_SEARCHED_MAX) {
            let body = self.any_body(*height).await?;
            let first = body.rows(*height).find(|row| row.key == *marker && row.value.is_some());
            if let Some(row) = first {
                return Ok(Some((row, body)));
            }
        }
        match heights.len() {
            ..=BLOCKS_SEARCHED_MAX => Ok(None),
            _ => Err(unknown("the record of this request key has been deleted again and again")),
        }
    }
}

impl Broker {
    /// The key that has the number of `row`'s writer now, and whether that key is sure to have had it when `row` was written.
    /// A key that is replaced leaves its number to the new one.
    async fn enrolled(&self, Row { writer, position, .. }: &Row) -> Result<Option<(PeerKey, bool)>, Error> {
        let registry = self.client.known_registry(Topic::Writer(*writer)).await?;
        let Some(entry) = registry.entry(writer.peer) else { return Ok(None) };
        // Every heartbeat changes a peer's entry. The account is read second, and so is no older than that entry. A recovery
        // carries its dates over.
        let is_same = entry.changed < position.height
            || registry.protocol().has(Rule::DatedRotations) && {
                let accounts = self.client.known_registry(Topic::Account(writer.broker)).await?;
                accounts.keys_unchanged_since(writer.broker).is_some_and(|since| since < position.height)
            };
        Ok(Some((entry.peer.key, is_same)))
    }

    /// What the transaction of `marker` wrote to `places`, where that still stands. An import counts as one transaction
    /// of each broker's, which deleted all that it left out.
    async fn standing(&self, marker: &Row, places: &[Key]) -> Result<Vec<Row>, Error> {
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let (core, is_imported) = (&self.client.core, marker.position.height == Height(0));
        let read = core.read(places, At::AtLeast(core.height()), core.deadline()).await?;
        let is_beside = |row: &Row| match is_imported {
            true => row.position.height == Height(0) && row.writer.broker == marker.writer.broker,
            false => row.position == marker.position,
        };
        let beside = |proven: &ProvenRow| match proven.row() {
            Some(row) => is_beside(row).then(|| row.clone()),
            None => is_imported.then(|| Row { key: proven.key().clone(), value: None, ..marker.clone() }),
        };
        Ok(read.rows.iter().filter_map(beside).collect())
    }
}

/// A choice with no result could commit with no marker, and with nothing to tell its caller.
fn one_for_each_choice<T>(tx: &Tx, results: Vec<T>) -> Result<Vec<T>, Error> {
    if results.len() != tx.choice_count().max(1) {
        return Err(Error::BadRequest("a body that makes choices needs `offer`, and a result for each"));
    }
    Ok(results)
}

fn unknown(why: &str) -> Error {
    Error::unsettled(format!("{why}, so look at what the request would have written"))
}

/// What a federation that is restored from an export holds under the key of `row`, which is that key's newest.
/// An export lacks the first value of a marker that `was_rewritten`, or deleted, so its request is unknown from then on.
pub(crate) fn restored(row: Row, was_rewritten: bool) -> Row {
    let is_lost = is_marker(&row.key) && !is_move_note(&row.key) && (was_rewritten || row.value.is_none());
    if is_lost { Row { value: Value::new(LOST).ok(), ..row } } else { row }
}

impl Client {
    /// Rebuilds the block for [`changed_anything`].
    #[boxed]
    pub async fn changed_anything(&self, position: Position) -> Result<bool, Error> {
        let body = self.any_body(position.height).await?;
        // An imported row's position is of no transaction, and what wrote that row is not known.
        body.transactions.get(position.index as usize).ok_or(Error::NotHeld)?;
        Ok(changed_anything(&body, position))
    }

    /// What became of the request whose marker was written at `position`.
    async fn first_use(&self, position: Position) -> FirstUse {
        if position.height == Height(0) {
            return FirstUse::Unknown;
        }
        let Ok(body) = self.any_body(position.height).await else { return FirstUse::Unknown };
        if changed_anything(&body, position) {
            return FirstUse::Saved(position.height);
        }
        // Only a layer knows what its result means. That of a batch stands for rows that other transactions save.
        let is_a_layers = |row: &Row| row.value.as_ref().and_then(stored_result::<Vec<u8>>).is_some();
        let may_be_followed = |row: &Row| is_a_layers(row) || is_reserved_ahead(row);
        let markers = Vec::from_iter(body.rows(position.height).filter(|row| row.position == position));
        if markers.is_empty() || markers.iter().any(may_be_followed) {
            FirstUse::Unknown
        } else {
            FirstUse::NotSaved
        }
    }

    /// The block at `height`, which may be from before a recovery.
    #[boxed]
    pub async fn any_body(&self, height: Height) -> Result<Body, Error> {
        Ok(match self.genesis().predecessor() {
            Some(old)
                if old
                    .last_blocks
                    .iter()
                    .any(|(block, it)| block.height == height && *it != Handed::Lost) =>
            {
                self.core.inherited(height, self.core.deadline()).await?.ok_or(Error::NotHeld)?.2
            }
            _ => self.unreported_block(height).await?.1,
        })
    }
}

/// Whether the transaction that committed at `position`, in `body`, changed the registry, wrote anything but a marker, or was
/// sent to check its reads. Any other has only certified that its request was refused, or had been done already.
pub fn changed_anything(body: &Body, position: Position) -> bool {
    let sent = body.transactions.get(position.index as usize).map(|each| &each.transaction);
    sent.is_some_and(|it| it.action().is_some() || it.offer().nonce.starts_with(CHECK_MARK))
        || body.rows(position.height).any(|row| row.position == position && !is_marker(&row.key))
}

/// Whether the last of `writes` to `key` left `value` there.
pub fn leaves(writes: &[Row], key: &Key, value: Option<&Value>) -> bool {
    writes.iter().rfind(|row| row.key == *key).is_some_and(|row| row.value.as_ref() == value)
}

/// Whether `key` lies where some broker's request keys leave their markers.
pub fn is_marker(key: &Key) -> bool {
    Key::is_marker(key.as_str().as_bytes())
}

/// Each place where the marker of `name` may lie, by its spellings. A new marker goes in the first.
pub(crate) fn marker_keys(client: &Client, broker: &str, name: &RequestKey) -> Result<Vec<Key>, Error> {
    name.spellings(client.may_have_old_rows())
        .iter()
        .rev()
        .map(|spelling| marker_key(broker, spelling))
        .collect()
}

/// The result in a marker's `value`, whichever request stored it.
pub fn stored_result<T: BorshDeserialize>(value: &Value) -> Option<T> {
    codec::decode(value.as_bytes().get(DIGEST_BYTES..)?).ok()
}

/// A value from which [`stored_result`] reads `result`, and which no request takes for its own.
pub fn unnamed_result(result: &impl BorshSerialize) -> Result<Value, Error> {
    Ok(Value::new(codec::encode(&([0u8; DIGEST_BYTES], result)))?)
}

/// Ends the request that has this `form` with `result`, if `tx` commits. The same `tx` must have found `marker` unused.
pub(crate) fn store_result(
    tx: &Tx,
    marker: &Key,
    form: &impl BorshSerialize,
    result: &impl BorshSerialize,
) -> Result<(), Error> {
    tx.put(marker.clone(), Marker::new(marker.clone(), &[form]).holding(result)?);
    Ok(())
}

/// These let one transaction carry out several requests that have keys.
impl MarkerPlace {
    /// Where a new marker goes, of the `places` that a [`Namer`] gave, unless any of them has ever been written. The
    /// transaction then conflicts with any other call under that request key.
    #[boxed]
    pub async fn unused(tx: &Tx, places: Vec<Self>) -> Result<Option<Self>, Error> {
        let keys = Vec::from_iter(places.iter().map(|place| place.key.clone()));
        tx.fetch(keys.iter()).await?;
        let is_unused = are_unused(tx, &keys);
        Ok(places.into_iter().next().filter(|_| is_unused))
    }

    /// A request's `own` places, and any of an `alias` where the same request has ended. The transaction conflicts with a call
    /// under that alias, and learns nothing of another request that has used it.
    #[boxed]
    pub async fn with_alias(tx: &Tx, mut own: Vec<Self>, alias: Vec<Self>) -> Result<Vec<Self>, Error> {
        let keys = Vec::from_iter(own.iter().chain(&alias).map(|place| place.key.clone()));
        tx.fetch(keys.iter()).await?;
        if are_unused(tx, &keys[..own.len()]) {
            let has_ended = |(nth, place): &(usize, Self)| {
                let ending =
                    marker_row(tx, *nth, &place.key).map(|row| place.marker().stored_in::<Vec<u8>>(&row));
                matches!(ending, Some(Ended::Earlier(..) | Ended::Refused(_)))
            };
            own.extend(alias.into_iter().enumerate().find(has_ended).map(|(_, place)| place));
        }
        Ok(own)
    }

    /// Ends the request with `result`, if `tx` commits. The same `tx` must have found this place [unused](Self::unused).
    pub fn store(self, tx: &Tx, result: &impl BorshSerialize) -> Result<(), Error> {
        store_result(tx, &self.key, &("offer", &self.forms[0]), result)
    }

    fn marker(&self) -> Marker {
        Marker::new(self.key.clone(), &Vec::from_iter(self.forms.iter().map(|form| ("offer", form))))
    }
}

impl Marker {
    fn new(key: Key, forms: &[impl BorshSerialize]) -> Self {
        let digests = |form| {
            let done = Hash::of("request", form);
            let [done, refused] =
                [done, Hash::of("refused request", &done)].map(|digest| std::array::from_fn(|i| digest.0[i]));
            Digests { done, refused }
        };
        Self { key, digests: forms.iter().map(digests).collect() }
    }

    /// The ending that one of a request's `markers` holds. They have been fetched.
    async fn ending_among<T: BorshDeserialize>(
        markers: &[Self],
        tx: &Tx,
        broker: &Broker,
        evidence: &Evidence<'_, T>,
    ) -> Result<Option<Ended<T>>, Error> {
        let (mut endings, mut seen) = (Vec::new(), Vec::new());
        for (place, marker) in markers.iter().enumerate() {
            if let Some(row) = marker_row(tx, place, &marker.key) {
                let ending = Box::pin(marker.ending(broker, row.clone(), evidence)).await?;
                // Under protocol version 1, release 0.2.0 also stored a copy under the key as it was typed. The two are one record.
                let record = (ending.as_ref().map(std::mem::discriminant), row.position.height, row.value);
                endings.extend(ending.filter(|_| !seen.contains(&record)));
                seen.push(record);
            }
        }
        // Rubbish that a stolen key has left in another place does not disown a result.
        let is_result = |ended: &Ended<T>| matches!(ended, Ended::Earlier(..));
        if endings.iter().any(is_result) {
            endings.retain(is_result);
        }
        if endings.len() > 1 {
            return Err(unknown(
                "this request key has two records, as a stolen key or two spellings can have left",
            ));
        }
        Ok(endings.pop())
    }

    /// The request's ending, if it has had one. `newest` is the marker's row.
    async fn ending<T: BorshDeserialize>(
        &self,
        broker: &Broker,
        newest: Row,
        evidence: &Evidence<'_, T>,
    ) -> Result<Option<Ended<T>>, Error> {
        let written = newest.position.height;
        let places = match self.stored_in(&newest) {
            Ended::Earlier(result, _) => (evidence.places)(&result),
            _ => Vec::new(),
        };
        // A refusal needs no evidence, since nothing can be saved after it.
        let is_borne_out = |marker: &Row, writes: &[Row]| match self.stored_in(marker) {
            Ended::Earlier(result, _) => (evidence.is_borne_out)(&result, writes),
            _ => Some(true),
        };
        if written == Height(0) {
            if newest.value.as_ref().is_some_and(|value| value.as_bytes() == LOST) {
                return Err(unknown(WRITTEN_OVER));
            }
            return match is_borne_out(&newest, &broker.standing(&newest, &places).await?) {
                Some(true) => Ok(Some(self.stored_in(&newest))),
                _ => Err(unknown(
                    "the record of this request key was imported, and no imported row bears it out",
                )),
            };
        }

        // Only the marker's block says for sure who signed it. That may be in the archive, so it is fetched last.
        let (history, enrolled) =
            try_join(broker.client.history(&self.key, written), broker.enrolled(&newest)).await?;
        if let Some((_, is_same_key)) = enrolled
            && newest.value.is_some()
            && history.heights().first() == Some(&written)
        {
            let standing = broker.standing(&newest, if is_same_key { &[] } else { &places }).await?;
            if is_same_key || !standing.is_empty() && is_borne_out(&newest, &standing) == Some(true) {
                return Ok(Some(self.stored_in(&newest)));
            }
        }
        let Some((row, body)) = broker.client.first_value(&self.key, &history).await? else {
            return Ok(None);
        };
        let signer = body.transactions[row.position.index as usize].transaction.signer();
        let enrolled = if row.writer == newest.writer { enrolled } else { broker.enrolled(&row).await? };
        if signer == broker.key || enrolled.is_some_and(|(key, _)| key == signer) {
            return Ok(Some(self.stored_in(&row)));
        }
        let writes =
            Vec::from_iter(body.rows(row.position.height).filter(|each| each.position == row.position));
        match is_borne_out(&row, &writes) {
            Some(true) => Ok(Some(self.stored_in(&row))),
            Some(false) => Ok(Some(Ended::Another(row.position))),
            None => Err(unknown(UNPROVED)),
        }
    }

    fn stored_in<T: BorshDeserialize>(&self, row: &Row) -> Ended<T> {
        let after = |digest: &[u8]| row.value.as_ref()?.as_bytes().strip_prefix(digest);
        let done = self.digests.iter().find_map(|digests| after(&digests.done));
        let refused = self.digests.iter().find_map(|digests| after(&digests.refused));
        match (done.map(codec::decode), refused.map(codec::decode::<Refusal>)) {
            (Some(Ok(result)), _) => Ended::Earlier(result, row.position),
            (_, Some(Ok(refusal))) => Ended::Refused(refusal.into()),
            _ => Ended::Another(row.position),
        }
    }

    fn holding(&self, result: &impl BorshSerialize) -> Result<Value, Error> {
        Ok(Value::new(codec::encode(&(self.digests[0].done, result)))?)
    }

    fn store<T: BorshSerialize>(&self, tx: &Tx, results: Vec<T>) -> Result<Ended<T>, Error> {
        for (choice, result) in results.iter().enumerate() {
            tx.write_with(choice, self.key.clone(), Some(self.holding(result)?));
        }
        Ok(Ended::New(results))
    }

    /// The transaction still depends on all that it has read, so the refusal is true where it commits.
    fn refuse<T>(&self, tx: &Tx, refusal: Refusal) -> Result<Ended<T>, Error> {
        tx.withdraw_for_refusal();
        let value = Value::new(codec::encode(&(self.digests[0].refused, &refusal)))?;
        tx.put(self.key.clone(), value);
        Ok(Ended::Refused(refusal.into()))
    }
}

impl Refusal {
    /// Whether it is still true. The seats judge who holds a key as of the height that was read.
    async fn stands(&self, tx: &Tx, broker: &Broker) -> Result<bool, Error> {
        let Self::Held(key) = self else { return Ok(true) };
        let (id, rows) = (broker.id().await?, tx.rows(&[Key::new(key)?]).await?);
        Ok(rows.iter().flatten().any(|row| row.writer.broker != id))
    }
}
