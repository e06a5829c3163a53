//! One broker's handle on the freight layer, and the way that all of its reads and writes are made.

use std::collections::HashMap;
use std::sync::Arc;

use client::{Broker, Client, Evidence, Tx};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use proofs::read::ProvenRow;
use proofs::registry::{Namespace, Registry, Sharing, Topic};
use proofs::row::Row;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{BrokerId, Height, Key, Value};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::facility::Published;
use crate::name::Id;
use crate::time::Minute;
use crate::{Error, Keyring, NAMESPACES, SealingKey, Secret, Taken, keys};

/// An owner, and the height of the only row that it is known to own, if it may not own later ones.
type KnownOwner = (BrokerId, Option<Height>);

const LACKS_KEY: &str = "this peer has not been granted its broker's present sealing key";

const REFUSED: client::Error = client::Error::BadRequest("the freight layer refused it");

/// Books for one broker. Cheap to clone.
#[derive(Clone)]
pub struct Freight {
    shared: Arc<Shared>,
    floor: Height,
}

struct Shared {
    broker: Broker,
    id: BrokerId,
    name: String,
    secret: Secret,
    keyring: Mutex<Arc<Keyring>>,
    /// Each facility's plan as last read. It only says which keys to prefetch, so a stale one costs a round trip.
    plans: Mutex<HashMap<Key, Published>>,
    /// The plans' and runs' keys whose owners have been found.
    owners: Mutex<HashMap<Key, KnownOwner>>,
}

/// What a write came to.
#[derive(Clone, Debug)]
pub struct Saved<T> {
    pub value: T,
    /// The certified block that holds the write. There is none if nothing needed writing.
    pub height: Option<Height>,
    /// Whether an earlier call with the same request key had made the write.
    pub is_repeat: bool,
}

/// What a key held at the height that was asked for.
pub(crate) struct AsOf {
    /// Its row, if that has a value.
    pub row: Option<Row>,
    /// Whether `row` is of a later height, since the key has been written and keepers no longer hold that one.
    pub is_later: bool,
}

impl<T> Saved<T> {
    pub(crate) fn with<U>(self, value: U) -> Saved<U> {
        Saved { value, height: self.height, is_repeat: self.is_repeat }
    }
}

impl Freight {
    const PLANS_MAX: usize = 1024;
    const OWNERS_MAX: usize = 32_768;
    pub(crate) const PART_KEYS_MAX: usize = 256;

    /// Checks that the federation has declared [`NAMESPACES`] as held, and finds the broker's keyring.
    pub async fn open(broker: Broker, secret: Secret) -> Result<Self, Error> {
        Self::open_at_least(broker, secret, Height(0)).await
    }

    /// The same for a caller that names a height. Only that they have not been declared is then as of that height, and
    /// is not proved fresh. The handle itself names none.
    pub async fn open_at_least(broker: Broker, secret: Secret, min_height: Height) -> Result<Self, Error> {
        let (client, id) = (broker.client(), broker.id().await?);
        let are_held = |registry: &Registry| {
            let declared = registry.namespaces();
            let is_held = |each: &&Namespace| matches!(each.sharing, Sharing::Held { .. });
            NAMESPACES.iter().all(|name| declared.iter().filter(is_held).any(|each| *each.name == **name))
        };
        let registry = async || {
            client.reach(min_height).await?;
            let will_do = |registry: &Registry| min_height > Height(0) || are_held(registry);
            client.registry_showing(Topic::Writer(Default::default()), will_do).await
        };
        if !are_held(client.genesis().registry()) && !are_held(&registry().await?) {
            let names = NAMESPACES.join("/ and ");
            return Err(Error::Conflict(format!(
                "freight needs {names}/ to be held namespaces. Declare them with a resolution"
            )));
        }
        let name = client.broker_name(id).await?.to_string();
        let keyring = Mutex::new(Arc::new(secret.keyring(client, &name).await?));
        let (plans, owners) = Default::default();
        let shared = Arc::new(Shared { broker, id, name, secret, keyring, plans, owners });
        Ok(Self { shared, floor: Height(0) })
    }

    /// The same handle, whose reads are no lower than `height`. They then need no proof of freshness, and go on in a stall.
    pub fn at_least(&self, height: Height) -> Self {
        Self { shared: self.shared.clone(), floor: self.floor.max(height) }
    }

    /// The name of the broker that this handle books for.
    pub fn broker_name(&self) -> &str {
        &self.shared.name
    }

    pub(crate) fn broker_id(&self) -> BrokerId {
        self.shared.id
    }

    pub(crate) fn client(&self) -> &Client {
        self.shared.broker.client()
    }

    pub(crate) fn keyring(&self) -> Arc<Keyring> {
        self.shared.keyring.lock().clone()
    }

    /// Looks for keys that the broker has added since the keyring was last read.
    pub(crate) async fn refresh_keyring(&self) -> Result<Arc<Keyring>, Error> {
        let keyring = Arc::new(self.shared.secret.keyring(self.client(), self.broker_name()).await?);
        *self.shared.keyring.lock() = keyring.clone();
        Ok(keyring)
    }

    /// Which sealing key names the marker of the request key that has these `spellings`.
    ///
    /// A new marker is named by the key that is announced, which the thief of an earlier one lacks. No other is begun
    /// while that is so. The transaction need not name the others, and its block would show them.
    async fn naming_key(&self, tx: &Tx, spellings: &[&str]) -> Result<SealingKey, Error> {
        let announced = self.recipient(tx, self.broker_id()).await?;
        let since =
            tx.rows(&[keys::seal_to(self.broker_name())]).await?.remove(0).map(|row| row.position.height);
        // To have the announced key is not enough, since another may have been announced meanwhile.
        let mut keyring = self.keyring();
        if keyring.find(announced).is_none() || since > Some(keyring.height) {
            keyring = self.refresh_keyring().await.map_err(client::Error::unsettled)?;
        }
        let present = keyring.find(announced).ok_or_else(|| client::Error::unsettled(LACKS_KEY))?;
        if keyring.keys().len() == 1 {
            return Ok(present);
        }
        let mut places = Vec::new();
        for key in keyring.keys() {
            for text in spellings {
                places.push(client::marker_key(self.broker_name(), &key.marker_name(text))?);
            }
        }
        let read =
            self.client().get_at(&places, tx.height().expect("the announcement has been read")).await?;
        let mut used = Vec::new();
        for (nth, marker) in read.rows.iter().enumerate() {
            if let Some(row) = marker.row()
                && Box::pin(self.shared.broker.is_used(row.clone())).await?
            {
                used.push(nth / spellings.len());
            }
        }
        used.dedup();
        match used[..] {
            [] => Ok(present),
            [nth] => Ok(keyring.keys()[nth].clone()),
            _ => {
                Err(client::Error::unsettled("a stolen key has left a second record of this request key")
                    .into())
            }
        }
    }

    pub(crate) fn floor(&self) -> Height {
        self.floor
    }

    pub(crate) fn wrote(&self, row: &Row) -> bool {
        row.writer.broker == self.shared.id
    }

    /// Whether `row` is a cell or a pallet position of this broker's booking `id`.
    pub(crate) fn holds(&self, row: &Row, id: Id) -> bool {
        self.wrote(row) && row.value.as_ref().and_then(Id::held_in) == Some(id)
    }

    pub(crate) async fn writer_of(&self, row: &Row) -> Result<String, Error> {
        Ok(self.client().broker_name(row.writer.broker).await?.to_string())
    }

    /// The log's time, which no one laptop's clock can move.
    pub(crate) fn now(&self) -> Minute {
        Minute::of_block(self.client().tip().time)
    }

    pub(crate) fn remember(&self, published: &Published) {
        let mut plans = self.shared.plans.lock();
        if plans.len() >= Self::PLANS_MAX {
            plans.clear();
        }
        plans.insert(published.row.key.clone(), published.clone());
    }

    pub(crate) fn recall(&self, plan: &Key) -> Option<Published> {
        self.shared.plans.lock().get(plan).cloned()
    }

    pub(crate) fn remember_owner(&self, key: &Key, owner: KnownOwner) {
        let mut owners = self.shared.owners.lock();
        if owners.len() >= Self::OWNERS_MAX {
            owners.clear();
        }
        owners.insert(key.clone(), owner);
    }

    pub(crate) fn is_known_owner(&self, key: &Key, owner: KnownOwner) -> bool {
        self.shared.owners.lock().get(key) == Some(&owner)
    }

    /// The row of each of `keys` that holds a value.
    pub(crate) async fn rows(&self, keys: &[Key], since: Height) -> Result<Vec<Option<Row>>, Error> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let read = self.client().get(keys, self.floor.max(since)).await?;
        Ok(read.rows.iter().map(|proven| proven.value().and(proven.row().cloned())).collect())
    }

    /// The same at exactly `height`. Only the keys that have been written since need keepers to hold that height still.
    /// If they do not, all of the rows are of one later height.
    pub(crate) async fn rows_at(&self, keys: &[Key], height: Height) -> Result<Vec<AsOf>, Error> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let as_of = |proven: &ProvenRow| AsOf {
            row: proven.value().and(proven.row().cloned()),
            is_later: proven.row().is_some_and(|row| row.position.height > height),
        };
        let mut rows =
            Vec::from_iter(self.client().get(keys, self.floor.max(height)).await?.rows.iter().map(as_of));
        let later = Vec::from_iter((0..keys.len()).filter(|place| rows[*place].is_later));
        if !later.is_empty() {
            let keys = Vec::from_iter(later.iter().map(|place| keys[*place].clone()));
            match Box::pin(self.client().get_at(&keys, height)).await {
                Err(_) if self.client().tip().height.since(height) > WINDOW_BLOCKS => {}
                read => {
                    later.into_iter().zip(read?.rows).for_each(|(place, then)| rows[place] = as_of(&then))
                }
            }
        }
        Ok(rows)
    }

    /// The row that held a value for `key` at `height`, however long ago that is. It takes the block that wrote the row.
    pub(crate) async fn row_by_history(&self, key: &Key, height: Height) -> Result<Option<Row>, Error> {
        let history = self.client().history(key, height).await?;
        let body = match history.last_up_to(height).filter(|written| *written > Height(0)) {
            Some(written) => Some(self.client().any_body(written).await?),
            None => None,
        };
        let then =
            ProvenRow::by_history(key, height, &history, body.as_ref()).ok_or(client::Error::NotHeld)?;
        Ok(then.value().and(then.row().cloned()))
    }

    /// As [`Self::rows`], where a rival decides how many `keys` there are and how large their values. They are read a few
    /// at a time, so that no one deadline covers them all. So they may be of several heights.
    pub(crate) async fn rows_in_parts(&self, keys: &[Key], since: Height) -> Result<Vec<Option<Row>>, Error> {
        let mut rows = Vec::new();
        for part in keys.chunks(Self::PART_KEYS_MAX) {
            rows.extend(self.rows(part, since).await?);
        }
        Ok(rows)
    }

    /// One key's row, and the height read.
    pub(crate) async fn row(&self, key: &Key) -> Result<(Option<Row>, Height), Error> {
        let read = self.client().get(std::slice::from_ref(key), self.floor).await?;
        Ok((read.rows[0].value().and(read.rows[0].row().cloned()), read.header.height))
    }

    /// The results of a booking's `body`. Under a request key "taken" is a result too.
    pub(crate) fn settle<T>(
        offered: Result<Vec<T>, Error>,
        request_key: Option<&str>,
    ) -> Result<Vec<Result<T, Taken>>, Error> {
        match offered {
            Err(Error::Taken(taken)) if request_key.is_some() => Ok(vec![Err(taken)]),
            offered => Ok(offered?.into_iter().map(Ok).collect()),
        }
    }

    /// Runs `body` as one transaction, afresh after each conflict. `body` returns one result for each choice that it
    /// offers. If `body` fails, nothing is written.
    ///
    /// Under a request key the result or the refusal is stored in the clear, so it must hold no load. `request` and the request key
    /// may: rivals see only digests of them that are keyed with this broker's secret. `places` and `is_borne_out` are the
    /// [`Evidence`] for a stored result.
    pub(crate) async fn write<T, F>(
        &self,
        request: &impl Serialize,
        request_key: Option<&str>,
        prefetch: &[Key],
        places: impl Fn(&T) -> Vec<Key> + Sync,
        is_borne_out: impl Fn(&T, &[Row]) -> bool + Sync,
        body: impl Fn(Tx) -> F,
    ) -> Result<Saved<T>, Error>
    where
        T: Serialize + DeserializeOwned,
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        let parsed = request_key.map(client::RequestKey::parse).transpose()?;
        let spellings = &Vec::from_iter(parsed.iter().flat_map(client::RequestKey::spellings));
        let (request, announcement) = (json(request), request_key.map(|_| keys::seal_to(self.broker_name())));
        let prefetch = &Vec::from_iter(prefetch.iter().cloned().chain(announcement));
        let (body, refused, renamed) = (&body, &Mutex::new(None), &Mutex::new(None));
        let attempt = |tx: Tx| async move {
            match body(tx).await {
                Ok(results) => Ok(results.iter().map(json).collect()),
                Err(Error::Client(error)) => Err(error),
                Err(refusal) if request_key.is_some() => Err(client::Error::Declined(refusal.into_stored())),
                Err(refusal) => {
                    *refused.lock() = Some(refusal);
                    Err(REFUSED)
                }
            }
        };
        let parse = |result: &String| serde_json::from_str(result).ok();
        let evidence = Evidence {
            places: &|result| parse(result).map_or(Vec::new(), |result| places(&result)),
            is_borne_out: &|result, rows| {
                Some(parse(result).is_some_and(|result| is_borne_out(&result, rows)))
            },
        };
        let mut key = self.keyring().keys().last().expect("a keyring is never empty").clone();
        // An earlier version named every marker by the first key, and digested its request under the announced one.
        let mut later_keys_tried = 0;
        loop {
            let digest = match later_keys_tried {
                0 => key.digest(&request),
                nth => self.keyring().keys().get(nth).unwrap_or(&key).digest(&request),
            };
            let mut names = Vec::from_iter(spellings.iter().map(|text| key.marker_name(text)));
            let (name, named_by) = (names.pop(), key.public());
            let guard = |tx: Tx| -> BoxFuture<Result<(), client::Error>> {
                Box::pin(async move {
                    match self.naming_key(&tx, spellings).await {
                        Ok(naming) if naming.public() == named_by => Ok(()),
                        Ok(other) => {
                            *renamed.lock() = Some(other);
                            Err(client::Error::unsettled("its marker has another name"))
                        }
                        Err(Error::Client(trouble)) => Err(trouble),
                        Err(trouble) => Err(client::Error::unsettled(trouble)),
                    }
                })
            };
            let request = name.iter().fold(self.shared.broker.request(), |request, name| request.key(name));
            let request = names.iter().fold(request, |request, name| request.formerly(name));
            let request = request.guard(&guard).min_height(self.floor);
            let done = request.offer::<String, _>(&digest, prefetch, &evidence, attempt).await;
            if let Some(other) = renamed.lock().take() {
                (key, later_keys_tried) = (other, 0);
                continue;
            }
            let refusal = refused.lock().take();
            let reused = || client::Error::KeyReused { key: request_key.unwrap_or_default().to_owned() };
            match (done, refusal) {
                // An earlier attempt's refusal is no answer, since it may rest on an old read.
                (Err(error), Some(refusal)) if error == REFUSED => return Err(refusal),
                (Err(client::Error::KeyReused { .. }), _) => {
                    let keyring = self.keyring();
                    later_keys_tried += 1;
                    if keyring.keys()[0].public() != named_by || later_keys_tried >= keyring.keys().len() {
                        return Err(reused().into());
                    }
                }
                (Err(client::Error::Declined(stored)), _) => {
                    return Err(
                        serde_json::from_str(&stored).unwrap_or(client::Error::Declined(stored).into())
                    );
                }
                (done, _) => {
                    let done = done?;
                    let value = serde_json::from_str(&done.value).map_err(|_| reused())?;
                    let height = done.position.map(|position| position.height);
                    return Ok(Saved { value, height, is_repeat: done.is_repeat });
                }
            }
        }
    }
}

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("these shapes are JSON")
}

/// Rows that rivals may read are JSON, so that `harborline get` and receipts show them as they are.
pub(crate) fn to_value(value: &impl Serialize) -> Result<Value, Error> {
    Ok(Value::new(json(value)).map_err(client::Error::from)?)
}

pub(crate) fn from_row<T: DeserializeOwned>(row: &Row) -> Option<T> {
    serde_json::from_slice(row.value.as_ref()?.as_bytes()).ok()
}
