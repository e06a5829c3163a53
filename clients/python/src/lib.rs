//! The Rust client, as Python calls it. It passes plain tuples, which the package's Python half gives names to.
//!
//! Every proof is checked in this process. A call lets go of the interpreter while it waits, and Ctrl-C ends it.

mod errors;
mod freight;
mod transaction;
mod waiter;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use client::{
    Booked, Booking, Broker, Client, Condition, Conditional, Config, Done, Error, Fate, NameRange, Place,
    Request, Ticket, Won,
};
use proofs::read::Watched;
use proofs::{CertifiedHeader, Folder, Genesis, Height, Key, Position, SecretKey, Value, codec};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::errors::{Changed, NotFound, NotSaved, Refused, invalid, noting_replay};
use crate::waiter::Waiter;

/// A key, its value, the broker that wrote it, the height at which it did, and its version.
type Row = (String, Option<Vec<u8>>, String, u64, String);
/// A prefix, a start and an end.
type Bounds = (String, String, Option<String>);
/// A height, its place, rows that were proved there, and that block's date in Unix milliseconds.
type Rows = (u64, String, Vec<Row>, u64);
/// A height, the place in that block, and whether an earlier call had saved it.
type Saved = (u64, u32, bool);

#[pymodule]
mod _core {
    #[pymodule_export]
    use crate::freight::{ChangeFeed, Freight};
    #[pymodule_export]
    use crate::{Connection, Watch, transaction::Transaction};
}

#[pyclass(frozen)]
struct Connection {
    waiter: Waiter,
    broker: Broker,
    secret: ::freight::Secret,
}

#[pyclass]
struct Watch {
    waiter: Waiter,
    client: Client,
    watch: client::Watch,
    /// Changes that the watch has passed, and whose writers are not named yet.
    pending: Option<client::Changes>,
    naming: client::Errand<Result<Rows, Error>>,
    /// What the last call returned. A signal's handler may have raised before its caller got that.
    given: Option<Rows>,
}

#[pymethods]
impl Connection {
    #[new]
    fn new(
        py: Python,
        genesis: &[u8],
        secrets: ([u8; 32], Option<[u8; 32]>),
        contacts: Vec<String>,
        pin: Option<&[u8]>,
        header_file: Option<PathBuf>,
        patience: Duration,
    ) -> PyResult<Self> {
        let vouched = |bytes| {
            let (leaf, block) = codec::decode(bytes).map_err(invalid)?;
            CertifiedHeader::vouched(leaf, block).map_err(invalid)
        };
        let (identity, sealing) = secrets;
        let key = SecretKey::from_seed(identity);
        let secret = ::freight::Secret::new(&key, sealing.map(::freight::SealingKey::from_seed));
        let config = Config {
            contacts: contacts.iter().map(|text| text.parse().map_err(invalid)).collect::<PyResult<_>>()?,
            pin: pin.map(vouched).transpose()?,
            header_file,
            patience,
            reader: Some(key.clone()),
            ..Config::new(Genesis::from_front(&mut { genesis }).map_err(invalid)?.into())
        };
        let waiter = Waiter::for_this_process()?;
        let client = waiter.call(py, Client::connect_mending(config))?;
        Ok(Self { waiter, broker: secret.guard_request_keys(client.broker(key)), secret })
    }

    fn freight(&self) -> freight::Freight {
        freight::Freight::new(self.waiter, self.broker.clone(), self.secret.clone())
    }

    fn height(&self, py: Python) -> PyResult<u64> {
        Ok(self.waiter.call(py, self.broker.client().latest())?.height.0)
    }

    fn fresh_from(&self, py: Python, min_height: u64) -> PyResult<u64> {
        Ok(self.waiter.call(py, self.broker.client().fresh_from(Height(min_height)))?.0)
    }

    fn place(&self, py: Python) -> PyResult<String> {
        let client = self.broker.client();
        Ok(client.place(&self.waiter.call(py, client.latest())?).to_string())
    }

    fn name(&self, py: Python) -> PyResult<String> {
        let name = async { self.broker.client().broker_name(self.broker.id().await?).await };
        Ok(self.waiter.call(py, name)?.to_string())
    }

    /// The rows of those of `keys` that hold a value.
    fn get(&self, py: Python, keys: Vec<String>, height: u64, exactly: bool) -> PyResult<Rows> {
        let (client, keys, height) = (self.broker.client(), parse_keys(&keys)?, Height(height));
        self.waiter.call(py, async {
            let read =
                if exactly { client.get_at(&keys, height).await? } else { client.get(&keys, height).await? };
            let held =
                read.rows.iter().filter(|row| row.value().is_some()).filter_map(|row| row.row().cloned());
            name_writers(client, client.place(&read.header), held.collect()).await
        })
    }

    fn get_versioned(&self, py: Python, key: &str) -> PyResult<(Option<Vec<u8>>, String)> {
        let (client, keys) = (self.broker.client(), [parse_key(key)?]);
        let proven = self.waiter.call(py, client.get(&keys, Height(0)))?.rows.remove(0);
        Ok((proven.value().map(bytes), client.version(proven.key(), proven.row()).to_string()))
    }

    fn list(&self, py: Python, folder: &str, bounds: Bounds, min_height: u64) -> PyResult<Rows> {
        let (client, range) = (self.broker.client(), parse_range(folder, &bounds)?);
        self.waiter.call(py, async {
            let listing = client.list_in(&range, Height(min_height)).await?;
            name_writers(client, client.place(&listing.header), listing.rows).await
        })
    }

    fn watch(&self, path: &str, bounds: Bounds, after: &str) -> PyResult<Watch> {
        let (client, after) = (self.broker.client().clone(), parse_place(after)?);
        let watch = match path.ends_with('/') || bounds != Bounds::default() {
            true => client.watch_in(&parse_range(path, &bounds)?, after),
            false => client.watch(Watched::Key(parse_key(path)?), after),
        };
        Ok(Watch {
            waiter: self.waiter,
            watch,
            client,
            pending: None,
            naming: Default::default(),
            given: None,
        })
    }

    fn write(
        &self,
        py: Python,
        writes: BTreeMap<String, Option<Vec<u8>>>,
        only_if: BTreeMap<String, Option<String>>,
        request_key: Option<&str>,
    ) -> PyResult<Option<Saved>> {
        let (request, writes) = (self.request(request_key), parse_writes(writes)?);
        if only_if.is_empty() {
            return Ok(saved(&self.waiter.call(py, request.put(&writes))?));
        }
        let condition = |(key, version): (&String, &Option<String>)| {
            Ok((parse_key(key)?, Condition::parse(version.as_deref()).map_err(errors::raise)?))
        };
        let conditions = only_if.iter().map(condition).collect::<PyResult<_>>()?;
        let done = self.waiter.call(py, request.put_if(&conditions, &writes))?;
        match &done.value {
            Conditional::Saved => Ok(saved(&done)),
            Conditional::Unmet(key) => Err(noting_replay(Changed::new_err((
                Conditional::unmet_words(key, &conditions),
                key.to_string(),
            )))),
        }
    }

    fn add(
        &self,
        py: Python,
        deltas: BTreeMap<String, i64>,
        request_key: Option<&str>,
    ) -> PyResult<(BTreeMap<String, i64>, Option<Saved>)> {
        let parsed: Vec<_> =
            deltas.iter().map(|(key, delta)| Ok((parse_key(key)?, *delta))).collect::<PyResult<_>>()?;
        let done = self.waiter.call(py, self.request(request_key).add(&parsed))?;
        let too_low = || {
            noting_replay(Refused::new_err("Not added: a counter would have gone below 0. Nothing changed."))
        };
        let (saved, counts) = (saved(&done), done.value.ok_or_else(too_low)?);
        Ok((deltas.into_keys().zip(counts).collect(), saved))
    }

    /// Which choice was booked, if any; where that was saved; and the height that the choices were last read at.
    fn book(
        &self,
        py: Python,
        any_of: Vec<Vec<String>>,
        value: &[u8],
        also: Vec<(String, Option<Vec<u8>>)>,
        replaces: Option<(Vec<String>, Vec<u8>)>,
        request_key: Option<&str>,
    ) -> PyResult<(Option<usize>, Option<Saved>, Option<u64>)> {
        let booking = Booking {
            any_of: any_of.iter().map(|keys| parse_keys(keys)).collect::<PyResult<_>>()?,
            value: parse_value(value)?,
            also: parse_writes(also)?,
            replaces: replaces.map(|(keys, value)| won(&keys, &value)).transpose()?,
        };
        let mut attempts = Vec::new();
        let done = self.waiter.call(py, self.request(request_key).record(&mut attempts).book(&booking))?;
        let choice = match done.value {
            Booked::Choice(choice) => Some(choice),
            Booked::Taken => None,
            Booked::Gone => {
                return Err(noting_replay(NotFound::new_err(
                    "Not booked: your broker no longer has the booking that this was to replace. Nothing changed.",
                )));
            }
        };
        let read_height = attempts.last().and_then(|attempt| attempt.read_height);
        Ok((choice, saved(&done), read_height.map(|height| height.0)))
    }

    fn still_holds(&self, py: Python, keys: Vec<String>, value: &[u8]) -> PyResult<Option<bool>> {
        let won = won(&keys, value)?;
        let read = async { Ok::<_, client::Error>(self.broker.still_holds(&won).await) };
        Ok(self.waiter.call(py, read)?.map(|(stands, _)| stands))
    }

    fn release(
        &self,
        py: Python,
        keys: Vec<String>,
        value: &[u8],
        request_key: Option<&str>,
    ) -> PyResult<bool> {
        Ok(self.waiter.call(py, self.request(request_key).release(&won(&keys, value)?))?.value)
    }

    fn transact(&self, body: &Bound<PyAny>, request_key: Option<&str>) -> PyResult<(Vec<u8>, Option<Saved>)> {
        let done = transaction::run(self.waiter, self.request(request_key), request_key.is_some(), body)?;
        Ok((done.value.clone(), saved(&done)))
    }

    fn outcome(&self, py: Python, ticket: &str) -> PyResult<Saved> {
        // A mistyped ticket is no `NotSaved`, on which a caller would book again.
        let ticket: Ticket = ticket.parse().map_err(|why| PyValueError::new_err(format!("{why}")))?;
        match self.waiter.wait(py, self.broker.client().look_up(ticket))? {
            Ok(Fate::Included(receipt)) if receipt.verdict().choice().is_some() => {
                let position = receipt.position();
                match self.waiter.wait(py, self.broker.client().changed_anything(position))? {
                    Ok(true) => Ok((position.height.0, position.index, false)),
                    Ok(false) => Err(NotSaved::new_err(
                        "It changed nothing: the request was refused, or had been done already. Ask again to hear which.",
                    )),
                    Err(_) => Err(errors::raise(Error::Undecided { ticket })),
                }
            }
            // A search that failed proves nothing, whatever it failed with.
            Ok(Fate::Undecided) | Err(_) => Err(errors::raise(Error::Undecided { ticket })),
            Ok(_) => Err(NotSaved::new_err("Not saved, and it never will be. You may ask again.")),
        }
    }
}

impl Connection {
    fn request<'a>(&'a self, key: Option<&'a str>) -> Request<'a> {
        key.into_iter().fold(self.broker.request(), Request::key)
    }
}

#[pymethods]
impl Watch {
    /// Returns nothing if `timeout` passes first. Changes are given again until their place is the one `reached`.
    fn next(&mut self, py: Python, reached: &str, timeout: Option<Duration>) -> PyResult<Option<Rows>> {
        let Self { waiter, client, watch, pending, naming, given } = self;
        given.take_if(|(_, place, ..)| place == reached);
        if given.is_some() {
            return Ok(given.clone());
        }
        let next = async {
            let client::Changes { rows, to } = match pending {
                Some(changes) => changes.clone(),
                None => pending.insert(watch.next().await?).clone(),
            };
            let client = client.clone();
            let named = naming.finish(async move { name_writers(&client, to, rows).await }).await?;
            *pending = None;
            Ok(named)
        };
        let next =
            async { tokio::time::timeout(timeout.unwrap_or(Duration::MAX), next).await.ok().transpose() };
        *given = waiter.call(py, next)?;
        Ok(given.clone())
    }
}

async fn name_writers(client: &Client, place: Place, rows: Vec<proofs::row::Row>) -> Result<Rows, Error> {
    let mut named = Vec::new();
    for row in rows {
        let writer = client.broker_name(row.writer.broker).await?.to_string();
        let version = client.version(&row.key, Some(&row)).to_string();
        named.push((
            row.key.to_string(),
            row.value.as_ref().map(bytes),
            writer,
            row.position.height.0,
            version,
        ));
    }
    Ok((place.height().0, place.to_string(), named, client.block_time(place.height()).await?.0))
}

fn saved<T>(done: &Done<T>) -> Option<Saved> {
    done.position.map(|Position { height, index }| (height.0, index, done.is_repeat))
}

fn won(keys: &[String], value: &[u8]) -> PyResult<Won> {
    Ok(Won { keys: parse_keys(keys)?, value: parse_value(value)? })
}

fn parse_place(text: &str) -> PyResult<Place> {
    text.parse().map_err(invalid)
}

fn parse_key(text: &str) -> PyResult<Key> {
    Key::new(text).map_err(invalid)
}

fn parse_keys(texts: &[String]) -> PyResult<Vec<Key>> {
    texts.iter().map(|text| parse_key(text)).collect()
}

fn parse_range(folder: &str, (prefix, start, end): &Bounds) -> PyResult<NameRange> {
    NameRange::new(Folder::new(folder).map_err(invalid)?, prefix, start, end.as_deref())
        .map_err(errors::raise)
}

fn parse_writes(
    writes: impl IntoIterator<Item = (String, Option<Vec<u8>>)>,
) -> PyResult<Vec<(Key, Option<Value>)>> {
    let write = |(key, value): (String, Option<Vec<u8>>)| {
        Ok((parse_key(&key)?, value.as_deref().map(parse_value).transpose()?))
    };
    writes.into_iter().map(write).collect()
}

fn parse_value(bytes: &[u8]) -> PyResult<Value> {
    Value::new(bytes.to_vec()).map_err(invalid)
}

fn bytes(value: &Value) -> Vec<u8> {
    value.as_bytes().to_vec()
}
