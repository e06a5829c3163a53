//! Adds to counters. Only one transaction in a block can change a counter, so the adds that one [`Broker`] and its clones make
//! at about the same time share a transaction, which also writes the marker of each that has a request key.
//!
//! An add is in one batch at a time, and moves to another only once no transaction that has it can commit. A batch either
//! makes all of the adds that it ends or refuses them all, so its ticket and its position are true of each.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use proofs::row::Row;
use proofs::transaction::WRITES_MAX;
use proofs::{Key, Value};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::flow::admission::OVERLOADED;
use crate::rpc::meter::{note_commit, note_refusal, note_sending};
use crate::state::adds::{Counts, Reply, WaitingAdd};
use crate::txn::booking::need;
use crate::txn::idempotency::{marker_keys, store_result};
use crate::txn::keyless::{Due, Side};
use crate::txn::marker::are_unused;
use crate::txn::plain_markers::reserve;
use crate::{Broker, Done, Ending, Error, Evidence, Request, RequestKey, Tx, leaves, with_has_sent};

/// An add to more counters than this goes alone.
const SHARED_COUNTERS_MAX: usize = 16;
/// How many markers may follow those of a batch's first add.
const MARKERS_MAX: usize = WRITES_MAX - SHARED_COUNTERS_MAX - 2;

#[derive(Default)]
struct Additions {
    adds: BTreeMap<u64, WaitingAdd>,
    /// The adds that the latest attempt ends, with their results.
    results: BTreeMap<u64, Counts>,
}

impl Request<'_> {
    /// Adds to decimal counters, where an absent one is 0. The result is their new values, or nothing if one
    /// would have gone below 0, in which case none has changed.
    ///
    /// Concurrent adds to the same counters share a transaction, unless they have an option other than a request key. Each
    /// gets the values that it would have got alone, in order of arrival, and the log holds only the last of those.
    pub async fn add(self, deltas: &[(Key, i64)]) -> Result<Done<Option<Vec<i64>>>, Error> {
        let keys: &Vec<_> = &deltas.iter().map(|(key, _)| key.clone()).collect();
        let distinct = keys.iter().collect::<BTreeSet<_>>().len();
        need(distinct == keys.len().max(1), "name at least one counter, and each only once")?;
        if self.has_default_options() && keys.len() <= SHARED_COUNTERS_MAX {
            let name = self.key.map(RequestKey::parse).transpose()?;
            let shared = Box::pin(self.broker.add_in_batch(keys, deltas, name)).await;
            if let Some(done) = shared.map_err(|error| error.under_key(self.key))? {
                return Ok(done);
            }
        }
        let add = |tx: Tx| async move {
            let sums = sums(&read_counts(&tx, keys).await?, deltas)?;
            sums.iter().try_for_each(|sums| write_counts(&tx, keys, sums))?;
            Ok(vec![sums])
        };
        let evidence =
            Evidence { places: &|_| Vec::new(), is_borne_out: &|sums, rows| is_borne_out(keys, sums, rows) };
        self.once(&[form(deltas)], keys, &evidence, add).await
    }
}

impl Broker {
    /// There is no result if the add is in no batch that can commit, and must go alone: to find what its request key has
    /// stored, or to store an error there.
    async fn add_in_batch(
        &self,
        keys: &[Key],
        deltas: &[(Key, i64)],
        name: Option<RequestKey<'_>>,
    ) -> Result<Option<Done<Counts>>, Error> {
        let markers = match &name {
            Some(name) => {
                let broker = self.client.broker_name(self.id().await?).await?;
                marker_keys(&self.client, &broker, name)?
            }
            None => Vec::new(),
        };
        let (reply, mut replied) = oneshot::channel();
        let request_key = name.map(|name| name.as_typed().to_owned());
        let add = WaitingAdd { deltas: deltas.to_vec(), markers, request_key, hidden: Vec::new(), reply };
        let (number, is_first) = self.adds.join(keys, add).ok_or(OVERLOADED).inspect_err(note_refusal)?;
        if is_first {
            tokio::spawn(self.clone().serve_adds(keys.to_vec()));
        }
        let reply = loop {
            match timeout(self.client.core.config.patience / 4, &mut replied).await {
                Ok(reply) => break reply.map_err(|_| Error::unsettled("this program is stopping"))?,
                Err(_) if self.adds.withdraw(keys, number) => {
                    return Err(OVERLOADED).inspect_err(note_refusal);
                }
                Err(_) => {}
            }
        };
        match reply {
            Reply::Ended(value, receipt) => {
                let position = receipt.as_ref().map(|receipt| receipt.position());
                // The batch ran in a task of its own, which is no caller's.
                position.into_iter().for_each(note_commit);
                Ok(Some(Done { value, receipt, position, is_repeat: false }))
            }
            Reply::Failed { error, has_sent } => {
                has_sent.then(note_sending);
                Err(error).inspect_err(note_refusal)
            }
            Reply::GoAlone => Ok(None),
        }
    }

    /// Runs one batch after another until no add waits. It is a task, since any caller may stop waiting.
    async fn serve_adds(self, keys: Vec<Key>) {
        let mut left = BTreeMap::new();
        loop {
            let mut markers = 0;
            let fits = |add: &WaitingAdd| {
                markers +=
                    usize::from(add.request_key.is_some()) * (1 + usize::from(self.hidden_markers.is_some()));
                markers <= MARKERS_MAX
            };
            let Some(adds) = self.adds.next_batch(&keys, left, fits) else { return };
            let batch = Mutex::new(Additions { adds, ..Additions::default() });
            let (ran, has_sent) = with_has_sent(self.transact(|tx| attempt(&self, tx, &keys, &batch))).await;
            left = batch.into_inner().answer(ran, has_sent);
        }
    }
}

async fn attempt(broker: &Broker, tx: Tx, keys: &[Key], batch: &Mutex<Additions>) -> Result<(), Error> {
    Box::pin(drop_used_elsewhere(broker, &tx, keys, batch)).await?;
    let mut wanted = keys.to_vec();
    wanted.extend(batch.lock().adds.values().flat_map(|add| add.markers.clone()));
    tx.prefetch(&wanted).await?;
    let counts = read_counts(&tx, keys).await?;
    batch.lock().write(&tx, keys, counts)
}

/// Has each add go alone whose request key has a marker in some other place than its own, or may have one.
async fn drop_used_elsewhere(
    broker: &Broker,
    tx: &Tx,
    keys: &[Key],
    batch: &Mutex<Additions>,
) -> Result<(), Error> {
    let named = Vec::from_iter(
        batch.lock().adds.iter().filter_map(|(number, add)| Some((*number, add.request_key.clone()?))),
    );
    if named.is_empty() {
        return Ok(());
    }
    let (old, mut found) = (broker.old_markers(keys).await?, Vec::new());
    // To find that the secret is lacking takes round trips, so that is done only for the first add.
    let mut has_secret = true;
    for (number, name) in &named {
        let name = RequestKey::parse(name)?;
        let is_padded =
            old.as_ref().is_some_and(|old| name.find_padded(|padded| old.has_name(padded)).is_some());
        let hidden = if has_secret { broker.hidden_places(tx, &name).await? } else { Vec::new() };
        has_secret = !hidden.is_empty();
        found.push((number, is_padded, hidden));
    }
    let places = Vec::from_iter(found.iter().flat_map(|(.., hidden)| hidden.clone()));
    tx.prefetch(&places).await?;
    let mut is_refused = false;
    if !has_secret {
        let name = &broker.client.broker_name(broker.id().await?).await?;
        match Side::Keyless.due(tx, broker, name).await {
            Ok(Due::Nothing) => {}
            Ok(Due::Beside | Due::Ahead) => Side::Keyless.write(tx, name)?,
            Err(Error::Unsettled { .. } | Error::SignerDenied) => is_refused = true,
            Err(trouble) => return Err(trouble),
        }
    }
    let adds = &mut batch.lock().adds;
    for (number, is_padded, hidden) in found {
        let add = adds.remove(number).expect("only its attempt changes a batch");
        if is_refused || is_padded || !are_unused(tx, &hidden) {
            _ = add.reply.send(Reply::GoAlone);
        } else {
            adds.insert(*number, WaitingAdd { hidden, ..add });
        }
    }
    Ok(())
}

impl Additions {
    /// Has `tx` end the oldest add, and every other that ends the same way: made, or refused.
    fn write(&mut self, tx: &Tx, keys: &[Key], mut counts: Vec<Option<i64>>) -> Result<(), Error> {
        self.results.clear();
        let mut stored = BTreeSet::new();
        for (number, add) in std::mem::take(&mut self.adds) {
            let sums = sums(&counts, &add.deltas).ok().filter(|_| are_unused(tx, &add.markers));
            let Some(sums) = sums.filter(|_| !add.reply.is_closed()) else {
                _ = add.reply.send(Reply::GoAlone);
                continue;
            };
            let is_like_oldest = self.results.values().next().is_none_or(|it| it.is_some() == sums.is_some());
            // A second call under one request key waits for the next batch, which finds the marker.
            if is_like_oldest && add.markers.first().is_none_or(|marker| stored.insert(marker.clone())) {
                if let Some(sums) = &sums {
                    counts = sums.iter().copied().map(Some).collect();
                }
                self.results.insert(number, sums);
            }
            self.adds.insert(number, add);
        }
        for (number, sums) in &self.results {
            let WaitingAdd { deltas, markers, hidden, .. } = &self.adds[number];
            reserve(tx, hidden);
            markers.iter().take(1).try_for_each(|marker| store_result(tx, marker, &form(deltas), sums))?;
        }
        match self.results.values().next_back() {
            Some(last) => last.iter().try_for_each(|sums| write_counts(tx, keys, sums)),
            // This ends the request at once. To write nothing would have it wait for a proof of freshness.
            None => Err(Error::unsettled("no add is left in the batch")),
        }
    }

    /// Tells its callers how the batch `ran`, and returns the adds that are left for the next.
    fn answer(mut self, ran: Result<Done<()>, Error>, has_sent: bool) -> BTreeMap<u64, WaitingAdd> {
        let mut left = BTreeMap::new();
        for (number, add) in self.adds {
            let reply = match (&ran, self.results.remove(&number)) {
                (Ok(done), Some(sums)) => Reply::Ended(sums, done.receipt.clone()),
                (Ok(_), None) => {
                    left.insert(number, add);
                    continue;
                }
                // The transaction that may yet commit does not have this add.
                (Err(Error::Undecided { ticket }), None) => {
                    Reply::Failed { error: Error::Stale { height: ticket.read_height }, has_sent }
                }
                (Err(error), _) => match error.ending() {
                    Ending::Denied | Ending::Invalid if !add.markers.is_empty() => Reply::GoAlone,
                    _ => Reply::Failed { error: error.clone(), has_sent },
                },
            };
            _ = add.reply.send(reply);
        }
        left
    }
}

/// How a marker knows an add.
fn form(deltas: &[(Key, i64)]) -> (&str, &[(Key, i64)]) {
    ("add", deltas)
}

/// There is no count for a key that holds anything but digits.
async fn read_counts(tx: &Tx, keys: &[Key]) -> Result<Vec<Option<i64>>, Error> {
    let parse = |text: String| text.parse().ok().filter(|_| !text.starts_with(['+', '-']));
    let count = |value: Option<Value>| value.map_or(Some(0), |value| parse(value.to_string()));
    Ok(tx.get_all(keys).await?.into_iter().map(count).collect())
}

fn sums(counts: &[Option<i64>], deltas: &[(Key, i64)]) -> Result<Counts, Error> {
    let sum = |((key, delta), count): (&(Key, i64), &Option<i64>)| {
        count
            .and_then(|count| count.checked_add(*delta))
            .ok_or_else(|| Error::NotACounter { key: key.clone() })
    };
    let sums: Vec<_> = deltas.iter().zip(counts).map(sum).collect::<Result<_, _>>()?;
    Ok(sums.iter().all(|sum| *sum >= 0).then_some(sums))
}

fn write_counts(tx: &Tx, keys: &[Key], counts: &[i64]) -> Result<(), Error> {
    for (key, count) in keys.iter().zip(counts) {
        tx.put(key.clone(), Value::new(count.to_string())?);
    }
    Ok(())
}

/// A batch writes only its last add's sums, so other values in the counters neither prove nor disprove `sums`.
fn is_borne_out(keys: &[Key], sums: &Counts, rows: &[Row]) -> Option<bool> {
    let Some(sums) = sums else { return Some(true) };
    if sums.len() != keys.len() || !keys.iter().all(|key| rows.iter().any(|row| row.key == *key)) {
        return Some(false);
    }
    let is_left = |(key, sum): (_, &i64)| leaves(rows, key, Value::new(sum.to_string()).ok().as_ref());
    keys.iter().zip(sums).all(is_left).then_some(true)
}
