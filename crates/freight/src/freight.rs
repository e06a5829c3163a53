//! One broker's handle on the freight layer.

use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::{Broker, Client};
use parking_lot::Mutex;
use proofs::claims::{Kind, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Hash, Height};

use crate::cache::Cache;
use crate::model::lineage::Lineage;
use crate::model::name::Name;
use crate::model::time::Minute;
use crate::state::known::{Known, Upcoming};
use crate::state::markers::EarlierMarkers;
use crate::state::plans::FormerPlans;
use crate::{Error, Keyring, Secret};

/// Books for one broker. Cheap to clone.
#[derive(Clone)]
pub struct Freight {
    shared: Arc<Shared>,
    floor: Height,
    /// Only in a handle that serves one call.
    proof: Option<client::Fresh>,
    /// Likewise, for the rows of a batch.
    search: Option<Arc<Upcoming>>,
}

/// The records of what each broker cancelled under protocol version 1, once those are frozen.
type OldCancellations = Cache<BrokerId, Arc<[Row]>, 4096>;
/// Whether an owner has barred this broker, by the registry with that digest.
type Bars = Cache<(BrokerId, Hash), bool, 1024>;

struct Shared {
    broker: Broker,
    id: BrokerId,
    name: String,
    lineage: Lineage,
    secret: Secret,
    keyring: Mutex<Arc<Keyring>>,
    known: Known,
    plans: FormerPlans,
    cancellations: OldCancellations,
    bars: Bars,
    markers: Mutex<Option<Arc<EarlierMarkers>>>,
}

impl Freight {
    /// Finds the broker's keyring, and whether it allows leases.
    #[boxed]
    pub async fn open(broker: Broker, secret: Secret) -> Result<Self, Error> {
        let (client, id) = (broker.client(), broker.id().await?);
        let name = client.broker_name(id).await?.to_string();
        let keyring = secret.keyring(client, &name).await?;
        let terms = client.get(&crate::model::keys::sealing_terms(&name), keyring.height).await?;
        let keyring = Mutex::new(Arc::new(keyring));
        let known = crate::state::known::Known::default();
        known.allows_leases.store(
            crate::model::keyring::allows_leases(terms.rows[1].value()),
            std::sync::atomic::Ordering::Relaxed,
        );
        let (plans, cancellations, bars, markers) = Default::default();
        let shared = Arc::new(Shared {
            lineage: Lineage::of(client.genesis()),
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
        Ok(Self { shared, floor: Height(0), proof: None, search: None })
    }

    /// The same handle, whose reads are no lower than `height`. They then need no proof of freshness, and go on in a stall.
    pub fn at_least(&self, height: Height) -> Self {
        Self { floor: self.floor.max(height), ..self.clone() }
    }

    /// The same handle, for reads that need only be as new as all that the client has seen.
    pub(crate) fn at_tip(&self) -> Self {
        self.at_least(self.client().tip().height)
    }

    /// A handle for the rest of the present call, whose transactions share one proof of freshness.
    pub(crate) async fn proved(&self) -> Result<Self, Error> {
        Ok(Self { proof: Some(self.client().fresh().await?), ..self.clone() })
    }

    /// A handle for the rest of the present call, whose transactions share one search for their loads' other doors.
    pub(crate) fn searching(&self) -> Self {
        Self { search: Some(Arc::default()), ..self.clone() }
    }

    pub(crate) fn search_of_call(&self) -> Option<Arc<Upcoming>> {
        self.search.clone()
    }

    pub(crate) fn lineage(&self) -> Lineage {
        self.shared.lineage
    }

    pub(crate) fn proof(&self) -> Option<client::Fresh> {
        self.proof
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
