//! Keeps one request key from serving both a hidden request and a plain request by a *keyless* program.
//!
//! Freight hides its markers by naming them under the broker's sealing key. A program that has that key
//! [fills freight's place](crate::txn::plain_markers) with each plain request. A keyless program cannot find that place, and
//! freight cannot ask for a plain marker by name, since a keeper could then test guesses at the request key.
//!
//! So the two take turns, and each side writes one row, once for the whole broker, with its first marker:
//!
//! - A keyless request commits only while the hidden side's row is absent, and is refused from then on.
//! - If there are keyless markers, the hidden side's row goes ahead alone, which makes them a closed set. A hiding program then lists
//!   the broker's markers once, and looks for each request key in that list.
//!
//! A row counts once it has been written, whatever it holds, so a thief gains nothing by deleting one.

use proofs::{Key, Position, Value};

use crate::{Broker, Error, MarkerIndex, RequestKey, Tx, marker_key};

const LACKS_KEY: &str = "this program lacks its broker's present sealing key, so it cannot tell whether freight has used this \
    request key, and has sent nothing. Run `harborline grant` with the root key. A Rust program must also pass its `Broker` through \
    `Secret::guard_request_keys`";

/// Who stores a marker that the other side cannot ask for by name.
#[derive(Clone, Copy)]
pub(crate) enum Side {
    Hidden,
    Keyless,
}

/// What must be done about a side's row before a transaction stores a marker.
pub(crate) enum Due {
    Nothing,
    /// The transaction [writes it too](Side::write).
    Beside,
    /// [Another transaction](Broker::begin_side) writes it first.
    Ahead,
}

impl Side {
    /// Both rows lie in one folder, so one proof shows them.
    pub fn rows(broker: &str) -> Result<[Key; 2], Error> {
        let row = |name| Key::new(&format!("@{broker}{}sides/{name}", Key::MARKERS));
        Ok([row("hidden")?, row("keyless")?])
    }

    /// The row is not read, so requests that write it together do not conflict.
    pub fn write(self, tx: &Tx, broker: &str) -> Result<(), Error> {
        tx.put(Self::rows(broker)?[self as usize].clone(), Value::new("in use")?);
        Ok(())
    }

    /// What is due in `tx`, which then conflicts with the other side's beginning. Fails for a keyless request once the hidden side
    /// has begun.
    pub async fn due(self, tx: &Tx, broker: &Broker, name: &str) -> Result<Due, Error> {
        let [hidden, keyless] = &Self::rows(name)?;
        tx.fetch([hidden, keyless].into_iter()).await?;
        Ok(match self {
            Self::Hidden if tx.row(keyless).is_some() => Due::Ahead,
            Self::Hidden => Due::Beside,
            Self::Keyless if tx.row(hidden).is_some() => {
                let may_write = broker.may_write().await?;
                return Err(if may_write { Error::unsettled(LACKS_KEY) } else { Error::SignerDenied });
            }
            Self::Keyless if tx.peek(keyless).row().is_some() => Due::Nothing,
            Self::Keyless => Due::Beside,
        })
    }
}

impl Broker {
    /// Writes the row of `side`, by a transaction that does nothing else.
    pub(crate) async fn begin_side(&self, side: Side, name: &str) -> Result<(), Error> {
        self.transact(|tx: Tx| std::future::ready(side.write(&tx, name))).await.map(drop)
    }

    /// Whether the hidden side has its row. Once that is so, this reads nothing.
    pub(crate) async fn has_begun_hidden(&self, tx: &Tx, name: &str) -> Result<bool, Error> {
        if self.keyless_markers.get().is_none() {
            let rows = Side::rows(name)?;
            tx.fetch(rows.iter()).await?;
            let [hidden, keyless] = rows.map(|key| tx.peek(&key).row().map(|row| row.position.height));
            let Some(closed_at) = hidden else { return Ok(false) };
            self.keyless_markers.get_or_init(|| keyless.map(|_| (closed_at, MarkerIndex::default())));
        }
        Ok(true)
    }

    /// Where a keyless program has used `key`, if the hidden side [has begun](Self::has_begun_hidden). No keeper is asked for a
    /// plain marker unless it exists.
    pub(crate) async fn keyless_use(
        &self,
        tx: &Tx,
        name: &str,
        key: &RequestKey<'_>,
    ) -> Result<Option<Position>, Error> {
        let Some(Some((closed_at, index))) = self.keyless_markers.get() else { return Ok(None) };
        Box::pin(index.fill(&self.client, name, *closed_at)).await?;
        if !index.has_name(key.as_str()) {
            return Ok(None);
        }
        let marker = marker_key(name, key.as_str())?;
        tx.fetch([&marker].into_iter()).await?;
        Ok(tx.closed_marker(&marker).map(|row| row.position))
    }
}
