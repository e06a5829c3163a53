//! Keeping one request key from serving both a request of freight's and one of plain keys.

use client::{Broker, Fetched, HiddenMarkers, RequestKey, Tx};
use futures::FutureExt;
use futures::future::BoxFuture;
use proofs::Key;

use crate::model::ask::Ask;
use crate::model::keys;
use crate::{Error, Freight, Secret};

struct Markers {
    broker: Broker,
    secret: Secret,
    opened: Fetched<Freight, Error>,
}

impl Secret {
    /// `broker`, for a firm that also books freight. Its plain requests refuse a request key that freight has used, and freight
    /// refuses theirs.
    pub fn guard_request_keys(&self, broker: Broker) -> Broker {
        broker.clone().beside(Markers { broker, secret: self.clone(), opened: Fetched::default() })
    }
}

impl Markers {
    async fn find(&self, tx: &Tx, key: &RequestKey<'_>) -> Result<Vec<Key>, Error> {
        let open = || Freight::open(self.broker.clone(), self.secret.clone()).boxed();
        let freight = self.opened.get_or_fetch(open).await?;
        if let Some(newest) = freight.keyring().keys().last().filter(|_| tx.height().is_none()) {
            let broker = freight.broker_name();
            tx.prefetch(&[keys::record(broker, newest.id_for(key)), keys::seal_to(broker)]).await?;
        }
        // A plain request seals nothing, so it needs no lease.
        let places = freight.marker_places(tx, key, &Ask::of(None, &())?).await?;
        Ok(places.into_iter().map(|place| place.key).collect())
    }
}

impl HiddenMarkers for Markers {
    fn places<'a>(
        &'a self,
        tx: &'a Tx,
        key: &'a RequestKey<'a>,
    ) -> BoxFuture<'a, Result<Vec<Key>, client::Error>> {
        Box::pin(async move {
            match self.find(tx, key).await {
                // This peer has not been granted the sealing key.
                Err(Error::Conflict(_) | Error::Client(client::Error::SignerDenied)) => Ok(Vec::new()),
                Err(Error::Client(trouble)) => Err(trouble),
                found => found.map_err(client::Error::unsettled),
            }
        })
    }
}
