//! Barring a broker from all of this broker's facilities and trailers.
//!
//! A bar is an action on the registry, and a transaction with an action can write no marker. So a request first saves its intent,
//! with a marker, and then acts. A repeat finishes a request that was cut short, unless a later one has replaced that intent.

use client::Tx;
use proofs::registry::{Action, Registry, Topic};
use proofs::{BrokerId, Height};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{quoted, require};
use crate::freight::to_value;
use crate::json::from_row;
use crate::model::keys;
use crate::ops::write::{Ask, BY_CLAIMS, Decision, Written, key_of_part};
use crate::{Error, Freight, Saved};

/// The brokers that this one has barred.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Barred {
    /// In order of name.
    pub barred: Vec<String>,
}

impl Freight {
    /// Bars `broker`, or lifts the bar. While it is barred, the seats deny all that it asks at this broker's facilities and
    /// trailers, even a cancellation. Its bookings stand until they are evicted.
    pub async fn set_barred(
        &self,
        broker: &str,
        is_barred: bool,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        let request = ("bar", broker.trim().to_lowercase(), is_barred);
        let ask = &Ask::of(request_key, &request)?;
        let intend = |tx: Tx| async move {
            let other = Box::pin(self.broker_named(broker)).await?;
            require!(other != self.broker_id(), "a broker cannot bar itself");
            tx.put(keys::bar(self.broker_name(), other), to_value(&is_barred)?);
            Ok(Decision::storing((), &()))
        };
        let is_repeat = matches!(self.write(ask, &BY_CLAIMS, intend).await?, Written::Earlier(..));
        let act = async {
            let broker = self.broker_named(broker).await?;
            if is_repeat && !self.is_bar_due(broker, is_barred).await? {
                return Ok(None);
            }
            Ok(Some(self.broker().act(Action::Bar { broker, is_barred }).await?))
        };
        let receipt = Box::pin(act).await.map_err(|trouble: Error| trouble.under_key(ask.key()))?;
        // A second marker gives every answer one height, at which the registry has the change.
        let Some(key) = key_of_part(request_key, 1)? else { return Ok(Saved::now((), receipt.as_ref())) };
        let (ask, store) =
            (&Ask::of(Some(&key), &request)?, |_: Tx| async { Ok(Decision::storing((), &())) });
        let written = self.write(ask, &BY_CLAIMS, store).await;
        Ok(written.map_err(|_| Error::unfinished("its answer has not been stored"))?.stored(ask)?.0)
    }

    /// Whether the last request about `broker` was for `is_barred`, and the registry lacks that change.
    async fn is_bar_due(&self, broker: BrokerId, is_barred: bool) -> Result<bool, Error> {
        // The registry is read first, since a later request saves its intent before it acts.
        if self.barred().await?.barred.contains(&self.name_of(broker).await?) == is_barred {
            return Ok(false);
        }
        let intent = self.snapshot().await?.rows(&[keys::bar(self.broker_name(), broker)]).await?.remove(0);
        Ok(intent.and_then(|row| from_row(&row)) == Some(is_barred))
    }

    /// The brokers that this one has barred.
    pub async fn barred(&self) -> Result<Barred, Error> {
        let (client, topic) = (self.client(), Topic::Account(self.broker_id()));
        client.reach(self.floor()).await?;
        let registry = if self.floor() == Height(0) {
            client.registry(topic).await?
        } else {
            client.known_registry(topic).await?
        };
        let mut barred = Vec::new();
        for broker in registry.account(self.broker_id()).map(|own| own.barred.to_vec()).unwrap_or_default() {
            barred.push(self.name_of(broker).await?);
        }
        barred.sort();
        Ok(Barred { barred })
    }

    pub(crate) async fn broker_named(&self, name: &str) -> Result<BrokerId, Error> {
        let find = |registry: &Registry| {
            registry
                .brokers()
                .find(|(_, broker)| broker.name.eq_ignore_ascii_case(name.trim()))
                .map(|(id, _)| id)
        };
        let registry =
            self.client().registry_showing(Topic::Brokers, |registry| find(registry).is_some()).await?;
        find(&registry).ok_or_else(|| Error::NotFound(format!("there is no broker {}", quoted(name))))
    }
}
