//! Which key a load is sealed to, and whether that key was read recently enough.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use client::{Request, Tx};
use futures::future::try_join3;
use proofs::claims::Page;
use proofs::row::Row;
use proofs::{BrokerId, Key, PeerKey, Position, Value};

use crate::model::ask::Ask;
use crate::model::keyring::{allows_leases, parse_key};
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::title::Title;
use crate::model::{keys, sealing};
use crate::replay::frozen::Era;
use crate::state::keyring::LACKS_KEY;
use crate::{Error, Freight, SealingKey};

impl Freight {
    /// Has `request` begin with the proof that [`Self::recent_terms`] is likely to want, so that it reads only once.
    pub(crate) fn to_seal<'a>(&self, request: Request<'a>) -> Request<'a> {
        if self.known().allows_leases.load(Ordering::Relaxed) {
            request.leased()
        } else {
            request.leased().fresh()
        }
    }
}

impl Freight {
    /// What [`Self::present_key`] is likely to give, so that rows named under it can be fetched with the announcement.
    /// A keeper sees those names, so the key must be as recent as one that a load is sealed to.
    pub(crate) fn likely_key(&self, tx: &Tx) -> Option<SealingKey> {
        let (client, (key, read_at, lease)) = (self.client(), self.known().present_key.lock().clone()?);
        let is_proved = tx.is_fresh() && client.genesis().keys_unchanged_since(&client.tip()) <= read_at;
        (is_proved || lease.is_some_and(|lease| client.holds(&lease))).then_some(key)
    }
}

/// What a broker has published for those who seal to it.
struct SealingTerms {
    announcement: Option<Row>,
    allows_leases: bool,
}

impl Freight {
    /// The name of `broker`, and the keys of its sealing terms.
    pub(crate) async fn keys_of_terms(&self, broker: BrokerId) -> Result<Arc<(String, [Key; 2])>, Error> {
        if let Some(known) = self.known().brokers.get(&broker) {
            return Ok(known);
        }
        let name = self.name_of(broker).await?;
        let terms = keys::sealing_terms(&name);
        Ok(self.known().brokers.get_or(&broker, || Arc::new((name, terms))))
    }

    /// Has the attempt made again after a proof of freshness, unless its reads are recent enough to seal to `broker`. The transaction
    /// depends on the announcement, so nothing that commits after another is sealed to an earlier key. It need not depend on
    /// whether leases are allowed, since whoever changes that waits for all leases to end.
    async fn recent_terms(&self, tx: &Tx, broker: BrokerId) -> Result<SealingTerms, Error> {
        let keys = &self.keys_of_terms(broker).await?.1;
        let mut rows = tx.snapshot().rows(keys).await?;
        let allows_leases = allows_leases(rows[1].as_ref().and_then(|row| row.value.as_ref()));
        if broker == self.broker_id() {
            self.known().allows_leases.store(allows_leases, Ordering::Relaxed);
        }
        if !allows_leases {
            tx.require_fresh()?;
        }
        tx.require_recent()?;
        tx.depend_on_key(&keys[0]);
        Ok(SealingTerms { announcement: rows.swap_remove(0), allows_leases })
    }

    /// The present key of `broker`, whose `terms` these are.
    async fn recipient(&self, broker: BrokerId, terms: &SealingTerms) -> Result<PeerKey, Error> {
        let key = match terms.announcement.as_ref().and_then(|row| row.value.as_ref()) {
            Some(announced) => parse_key(&announced.to_string()),
            None => Some(self.client().first_sealing_key(broker).await?),
        };
        match key.filter(|key| self.known().recipients.get_or(key, || sealing::is_recipient(key))) {
            Some(key) => Ok(key),
            None => {
                let name = self.name_of(broker).await?;
                Err(Error::Conflict(format!("nothing can be sealed to {name}'s key. Ask it to run `rekey`")))
            }
        }
    }

    /// The broker's announced sealing key, and where that was announced. The transaction depends on the announcement.
    pub(crate) async fn present_key(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
    ) -> Result<(SealingKey, Option<Position>), Error> {
        let terms = match ask.uses_sealing_key {
            true => self.recent_terms(tx, self.broker_id()).await?,
            false => {
                let announcement = tx.rows(&[keys::seal_to(self.broker_name())]).await?.remove(0);
                SealingTerms { announcement, allows_leases: false }
            }
        };
        let (announced, since) =
            (self.recipient(self.broker_id(), &terms).await?, terms.announcement.map(|row| row.position));
        // To have the announced key is not enough, since another may have been announced meanwhile.
        let mut keyring = self.keyring();
        let mut present = keyring.find(announced);
        if present.is_none() || since.map(|it| it.height) > Some(keyring.height) {
            keyring = Box::pin(self.refresh_keyring()).await?;
            present = keyring.find(announced);
        }
        if ask.uses_sealing_key {
            let read = present.clone().zip(tx.height());
            *self.known().present_key.lock() =
                read.map(|(key, height)| (key, height, tx.lease().filter(|_| terms.allows_leases)));
            if present.is_none() {
                tx.require_fresh()?;
            }
        }
        match present {
            Some(present) => Ok((present, since)),
            None if Box::pin(self.broker().may_write()).await? => Err(Error::Conflict(LACKS_KEY.into())),
            None => Err(client::Error::SignerDenied.into()),
        }
    }

    /// Fetches all that a new booking's record needs, and gives the broker's sealing key. The client fetches the record of a request
    /// that has a key. Any other names its `likely_id`, if it can.
    pub(crate) async fn prepare_record(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        owner: BrokerId,
        likely_id: Option<Id>,
    ) -> Result<SealingKey, Error> {
        let (ours, theirs) = (self.keys_of_terms(self.broker_id()).await?, self.keys_of_terms(owner).await?);
        let record = likely_id.filter(|_| ask.naming_key().is_none()).map(|id| keys::record(&ours.0, id));
        try_join3(tx.prefetch_shared(&ours.1), tx.prefetch_shared(&theirs.1), tx.prefetch(record.as_slice()))
            .await?;
        Ok(self.present_key(tx, ask).await?.0)
    }

    /// Seals `load` to this broker, whose key is `own`, and to the owner of `title` or of its `run`, for `place`.
    pub(crate) async fn seal_to_owner(
        &self,
        tx: &Tx,
        own: &SealingKey,
        (load, place): (&Load, &Key),
        (title, run): (&Title, Option<Page>),
    ) -> Result<Value, Error> {
        let (owner, snapshot) = (title.resource.owner, &tx.snapshot());
        if self.era(snapshot) == Era::Frozen {
            Box::pin(self.check_made_by_owner(snapshot, title, run)).await?;
        }
        let theirs = self.recipient(owner, &self.recent_terms(tx, owner).await?).await?;
        Ok(load.seal(place, &self.known().pairs, own, theirs))
    }

    /// A `holder` that has announced an unusable key cannot read the `reason`, and is evicted all the same.
    pub(crate) async fn seal_reason(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        (holder, facility): (BrokerId, &Name),
        reason: &Load,
    ) -> Result<Value, Error> {
        let ((own, _), name) = (self.present_key(tx, ask).await?, self.name_of(holder).await?);
        let other = match self.recipient(holder, &self.recent_terms(tx, holder).await?).await {
            Err(Error::Conflict(_)) => own.public(),
            key => key?,
        };
        Ok(reason.seal(&keys::reasons(&name, facility), &self.known().pairs, &own, other))
    }
}
