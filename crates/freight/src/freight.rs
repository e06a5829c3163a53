//! One broker's handle on the freight layer.

use std::sync::Arc;

use client::{Broker, Client};
use parking_lot::Mutex;
use proofs::claims::{Kind, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Hash, Height, Value};
use serde::Serialize;

use crate::cache::Cache;
use crate::json::json;
use crate::model::name::Name;
use crate::model::time::Minute;
use crate::state::known::Known;
use crate::state::markers::EarlierMarkers;
use crate::state::plans::FormerPlans;
use crate::{Error, Keyring, Secret};

/// Books for one broker. Cheap to clone.
#[derive(Clone)]
pub struct Freight {
    shared: Arc<Shared>,
    floor: Height,
}

/// The records of what each broker cancelled under protocol version 1, once those are frozen.
type OldCancellations = Cache<BrokerId, Arc<[Row]>, 4096>;
/// Whether an owner has barred this broker, by the registry with that digest.
type Bars = Cache<(BrokerId, Hash), bool, 1024>;

struct Shared {
    broker: Broker,
    id: BrokerId,
    name: String,
    secret: Secret,
    keyring: Mutex<Arc<Keyring>>,
    known: Known,
    plans: FormerPlans,
    cancellations: OldCancellations,
    bars: Bars,
    markers: Mutex<Option<Arc<EarlierMarkers>>>,
}

impl Freight {
    /// Finds the broker's keyring.
    pub async fn open(broker: Broker, secret: Secret) -> Result<Self, Error> {
        let (client, id) = (broker.client(), broker.id().await?);
        let name = client.broker_name(id).await?.to_string();
        let keyring = Mutex::new(Arc::new(secret.keyring(client, &name).await?));
        let (known, plans, cancellations, bars, markers) = Default::default();
        let shared = Arc::new(Shared {
            broker,
            id,
            name,
            secret,
            keyring,
            known,
            plans,
            cancellations,
            bars,
            markers,
        });
        Ok(Self { shared, floor: Height(0) })
    }

    /// The same handle, whose reads are no lower than `height`. They then need no proof of freshness, and go on in a stall.
    pub fn at_least(&self, height: Height) -> Self {
        Self { shared: self.shared.clone(), floor: self.floor.max(height) }
    }

    /// The same handle, for reads that need only be as new as all that the client has seen.
    pub(crate) fn at_tip(&self) -> Self {
        self.at_least(self.client().tip().height)
    }

    /// The name of the broker that this handle books for.
    pub fn broker_name(&self) -> &str {
        &self.shared.name
    }

    pub(crate) fn broker_id(&self) -> BrokerId {
        self.shared.id
    }

    pub(crate) fn broker(&self) -> &Broker {
        &self.shared.broker
    }

    pub(crate) fn own_resource(&self, name: &Name, kind: Kind) -> Resource {
        Resource { name: name.of_kind(kind), owner: self.shared.id }
    }

    pub(crate) fn kept_markers(&self) -> &Mutex<Option<Arc<EarlierMarkers>>> {
        &self.shared.markers
    }

    pub(crate) fn client(&self) -> &Client {
        self.shared.broker.client()
    }

    pub(crate) fn keyring(&self) -> Arc<Keyring> {
        self.shared.keyring.lock().clone()
    }

    /// Looks for keys that the broker has added since the keyring was last read.
    pub(crate) async fn refresh_keyring(&self) -> Result<Arc<Keyring>, Error> {
        let keyring =
            Arc::new(Box::pin(self.shared.secret.keyring(self.client(), self.broker_name())).await?);
        // A slow read must not put back a keyring from before a change of key, or a request would miss its earlier marker.
        let kept = &mut *self.shared.keyring.lock();
        if keyring.height >= kept.height {
            *kept = keyring;
        }
        Ok(kept.clone())
    }

    pub(crate) fn secret(&self) -> &Secret {
        &self.shared.secret
    }

    pub(crate) fn known(&self) -> &crate::state::known::Known {
        &self.shared.known
    }

    pub(crate) fn kept_plans(&self) -> &FormerPlans {
        &self.shared.plans
    }

    pub(crate) fn kept_cancellations(&self) -> &OldCancellations {
        &self.shared.cancellations
    }

    pub(crate) fn kept_bars(&self) -> &Bars {
        &self.shared.bars
    }

    pub(crate) fn floor(&self) -> Height {
        self.floor
    }

    /// The log's time, which no one laptop's clock can move.
    pub(crate) fn now(&self) -> Minute {
        Minute::of_block(self.client().tip().time)
    }
}

/// Rows that rivals may read are JSON, so that `harborline get` and receipts show them as they are.
pub(crate) fn to_value(value: &impl Serialize) -> Result<Value, Error> {
    Ok(Value::new(json(value)).map_err(client::Error::from)?)
}
