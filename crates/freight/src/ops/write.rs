//! How every freight write is made. The client owns each retry: a body reads, and gives its claims or a refusal.

use async_recursion::async_recursion as boxed;
use client::{Evidence, MarkerPlace, RequestKey, Tx};
use futures::future::{BoxFuture, try_join};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use proofs::claims::Refusal;
use proofs::outcome::Receipt;
use proofs::{Position, Protocol, Rule, Time};
use serde::de::DeserializeOwned;

use crate::json::json;
use crate::model::ask::{Ask, Decision};
use crate::rules::attempt::Decide;
use crate::{Error, Freight, Saved};

const NOT_UPGRADED: &str = "the federation still runs a protocol version below 3, under which this program only reads freight. \
    Finish the upgrade by running `harborline upgrade ready` for each peer, and then send the same request again";

/// For a result that the caller holds to the claims itself.
pub const BY_CLAIMS: Evidence<Vec<u8>> =
    Evidence { places: &|_| Vec::new(), is_borne_out: &|_, _| Some(true) };

pub enum Written<T> {
    /// There is no receipt if nothing needed writing.
    Now(T, Option<Box<Receipt>>),
    /// What an earlier call with the same request key stored, and where.
    Earlier(Vec<u8>, Position),
}

/// Whether this program writes freight to a log that runs `protocol`. It reads that of every version.
pub fn is_written_under(protocol: Protocol) -> bool {
    protocol.has(Rule::FreightWrites)
}

impl Error {
    /// Whether a request's key is unused, and the log's protocol version is too old for the request to be saved.
    pub(crate) fn awaits_upgrade(&self) -> bool {
        let refusal = client::Error::unsettled(Self::Conflict(NOT_UPGRADED.into()));
        matches!(self, Self::Client(trouble) if *trouble == refusal)
    }
}

impl<T: DeserializeOwned> Written<T> {
    /// The result and the position of a write that always sends a transaction, and stores its whole result.
    pub fn stored(self, ask: &Ask) -> Result<(Saved<T>, Position), Error> {
        match self {
            Self::Now(value, receipt) => {
                let receipt = receipt.expect("a transaction was sent");
                Ok((Saved::now(value, Some(&receipt)), receipt.position()))
            }
            Self::Earlier(stored, position) => {
                let value = serde_json::from_slice(&stored).map_err(|_| ask.planted())?;
                Ok((Saved::earlier(value, position.height), position))
            }
        }
    }
}

impl Freight {
    /// Runs `body` as one transaction, afresh after each conflict. If `body` fails, none of its writes is made. Under a
    /// request key its refusal is stored in the clear, so that must hold no load.
    pub(crate) async fn write<T, F>(
        &self,
        ask: &Ask<'_>,
        evidence: &Evidence<'_, Vec<u8>>,
        body: impl Fn(Tx) -> F + Sync,
    ) -> Result<Written<T>, Error>
    where
        T: Send,
        F: Future<Output = Result<Decision<T>, Error>> + Send,
    {
        let (body, decided) = (&body, &Mutex::new(None));
        let body = move |tx| {
            let keep = move |Decision { value, stored }| {
                *decided.lock() = Some(value);
                stored
            };
            body(tx).map_ok(keep).boxed()
        };
        Ok(match self.write_stored(ask, evidence, &body).await? {
            Written::Now((), receipt) => {
                Written::Now(decided.lock().take().expect("the last attempt decided"), receipt)
            }
            Written::Earlier(stored, position) => Written::Earlier(stored, position),
        })
    }

    /// The same for a request that one `rule` decides.
    pub(crate) async fn submit<T: Send>(
        &self,
        ask: &Ask<'_>,
        evidence: &Evidence<'_, Vec<u8>>,
        rule: Decide<'_, Decision<T>>,
    ) -> Result<Written<T>, Error> {
        self.write(ask, evidence, |tx| async move { self.loader(&tx).decide(ask, rule).await }).await
    }

    /// The same for a `body` that gives only what a marker stores. The client's loop is then compiled once.
    #[boxed]
    async fn write_stored<'a>(
        &self,
        ask: &Ask<'_>,
        evidence: &Evidence<'_, Vec<u8>>,
        body: &(dyn Fn(Tx) -> BoxFuture<'a, Result<Vec<u8>, Error>> + Sync),
    ) -> Result<Written<()>, Error> {
        let is_upgraded = self.is_upgraded().await.map_err(|trouble| trouble.under_key(ask.key()))?;
        let refusal =
            &ask.refusal.clone().or_else(|| (!is_upgraded).then(|| Error::Conflict(NOT_UPGRADED.into())));
        let attempt = |tx: Tx| async move {
            // A request key that is stored already is still answered, and this refusal is never stored.
            if let Some(refusal) = refusal {
                return Err(client::Error::unsettled(refusal));
            }
            match body(tx.clone()).await {
                Ok(stored) => Ok(vec![stored]),
                Err(Error::Client(trouble)) => Err(trouble),
                Err(refusal) if ask.key.is_some() => Err(client::Error::Declined(refusal.into_stored())),
                Err(refusal) => {
                    if ask.uses_sealing_key {
                        tx.require_fresh()?;
                    }
                    Err(client::Error::Declined(json(&refusal)))
                }
            }
        };
        let namer = |tx: Tx| -> BoxFuture<Result<Vec<MarkerPlace>, client::Error>> {
            Box::pin(async move {
                let key = ask.key.as_ref().expect("only a request with a key is named");
                self.places_with_alias(&tx, key, ask).await.map_err(|trouble| match trouble {
                    Error::Client(trouble) => trouble,
                    trouble => client::Error::unsettled(trouble),
                })
            })
        };
        let request = self.broker().request().named_by(&namer).min_height(self.floor());
        let request = ask.key.iter().map(RequestKey::as_typed).fold(request, client::Request::key);
        let request = self.proof().into_iter().fold(request, client::Request::fresh_by);
        let request = if ask.uses_sealing_key && is_upgraded { self.to_seal(request) } else { request };
        match request.offer(&(), &[], evidence, attempt).await {
            Ok(client::Done { value, position: Some(position), is_repeat: true, .. }) => {
                Ok(Written::Earlier(value, position))
            }
            Ok(done) => Ok(Written::Now((), done.receipt.map(Box::new))),
            Err(client::Error::Declined(stored)) => {
                Err(serde_json::from_str(&stored).unwrap_or(client::Error::Declined(stored).into()))
            }
            Err(trouble @ client::Error::ClaimDenied(Refusal::Lapsed)) => {
                let closing = Box::pin(self.closing_before(Time(u64::MAX))).await;
                let closing = closing.map_err(|trouble| trouble.under_key(ask.key()))?;
                Err(closing.map_or(trouble, |_| client::Error::Closed).into())
            }
            Err(trouble) => {
                let refusal = refusal.clone().filter(|refusal| trouble == client::Error::unsettled(refusal));
                // Another call under this key may yet be saved, once the log has switched.
                let may_be_overtaken = ask.key.is_some() && !is_upgraded;
                Err(refusal.filter(|_| !may_be_overtaken).unwrap_or(trouble.into()))
            }
        }
    }

    async fn places_with_alias(
        &self,
        tx: &Tx,
        key: &RequestKey<'_>,
        ask: &Ask<'_>,
    ) -> Result<Vec<MarkerPlace>, Error> {
        let Some(alias) = &ask.alias else { return self.marker_places(tx, key, ask).await };
        let both = try_join(self.marker_places(tx, key, ask), self.marker_places(tx, alias, ask));
        let (own, others) = Box::pin(both).await?;
        Ok(Box::pin(MarkerPlace::with_alias(tx, own, others)).await?)
    }

    /// Runs `body` as [`Self::write`] does, and sends nothing that it decides. A refusal is still stored under a request key.
    pub(crate) async fn rehearse<T, F>(
        &self,
        ask: &Ask<'_>,
        body: impl Fn(Tx) -> F + Sync,
    ) -> Result<Written<T>, Error>
    where
        T: Send,
        F: Future<Output = Result<Decision<T>, Error>> + Send,
    {
        let (body, decided, unsent) =
            (&body, &Mutex::new(None), &client::Error::unsettled("nothing has been sent"));
        let stopping = |tx: Tx| async move {
            let Decision { value, .. } = body(tx).await?;
            *decided.lock() = Some(value);
            Err(unsent.clone().into())
        };
        match self.write(ask, &BY_CLAIMS, stopping).await {
            Err(Error::Client(trouble)) if trouble == *unsent => {
                Ok(Written::Now(decided.lock().take().expect("the last attempt decided"), None))
            }
            ended => ended,
        }
    }

    /// Whether a new marker knows `1200.0` as `1200`. Release 0.2.0 would take a repeat of that request for another request.
    pub(crate) fn respells_numbers(&self) -> bool {
        self.client().tip().protocol.has(Rule::RespelledNumbers)
    }

    /// The result that the marker of `ask` holds, and where it was stored. A stored refusal is the error. This sends nothing, so it
    /// answers on a log that takes no freight too.
    #[boxed]
    pub(crate) async fn recall(&self, ask: &Ask<'_>) -> Result<Option<(Vec<u8>, Position)>, Error> {
        let body = |_: Tx| std::future::ready(Ok(Decision::of(())));
        match Box::pin(self.rehearse(ask, body)).await {
            Ok(Written::Earlier(stored, position)) => Ok(Some((stored, position))),
            Ok(Written::Now(..)) => Ok(None),
            Err(trouble) if trouble.awaits_upgrade() => Ok(None),
            Err(trouble) => Err(trouble),
        }
    }

    async fn is_upgraded(&self) -> Result<bool, Error> {
        let is_upgraded = || is_written_under(self.client().tip().protocol);
        if !is_upgraded() {
            self.client().fresh_height().await?;
        }
        Ok(is_upgraded())
    }
}

impl Freight {
    /// Whether the log holds an ending for `request_key`. If so, a request under it can only be told that ending, or that
    /// the key was for another request.
    #[boxed]
    pub async fn has_used(&self, request_key: &str) -> Result<bool, Error> {
        match self.recall(&Ask::of(Some(request_key), &"no request")?).await {
            Ok(stored) => Ok(stored.is_some()),
            Err(Error::Client(client::Error::KeyReused { .. })) => Ok(true),
            Err(trouble) => Err(trouble.under_key(Some(request_key))),
        }
    }
}
