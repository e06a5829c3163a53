//! Barring a broker from all of this broker's facilities and trailers.
//!
//! A bar is an action on the registry, and a transaction with an action can write no marker. So a request first looks for its
//! marker, then acts, and then stores the marker. One that is cut short in between has had no answer, and acts again.

use client::Tx;
use proofs::registry::{Action, Registry, Topic};
use proofs::{BrokerId, Height};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{quoted, require};
use crate::ops::repeat::BY_CLAIMS;
use crate::ops::write::{Ask, Decision, Written};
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
        let ask = &Ask::of(request_key, &("bar", broker.trim().to_lowercase(), is_barred))?;
        let look = |_: Tx| async move {
            require!(
                Box::pin(self.broker_named(broker)).await? != self.broker_id(),
                "a broker cannot bar itself"
            );
            Ok(Decision::storing((), &()))
        };
        if let Written::Earlier(_, marker) = self.rehearse(ask, look).await? {
            return Ok(Saved::earlier((), marker.height));
        }
        let act = async {
            Ok(self.broker().act(Action::Bar { broker: self.broker_named(broker).await?, is_barred }).await?)
        };
        let receipt = Box::pin(act).await.map_err(|trouble: Error| trouble.under_key(ask.key()))?;
        let store = |_: Tx| async { Ok(Decision::storing((), &())) };
        if ask.key.is_some()
            && let Written::Earlier(_, marker) = self.write(ask, &BY_CLAIMS, store).await?
        {
            return Ok(Saved::earlier((), marker.height));
        }
        Ok(Saved::now((), Some(&receipt)))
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
