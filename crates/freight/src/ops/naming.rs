//! Where a request key's marker lies.
//!
//! Loads make natural request keys, so a marker's name and its digest of the request are keyed with the sealing key that
//! was announced when the marker was stored. The thief of an earlier key must learn nothing of later requests, even with
//! a keeper's help. So no keeper is asked for a name under an earlier key unless that marker is known to exist.

use std::sync::Arc;

use client::{MarkerPlace, RequestKey, Tx};
use futures::future::try_join;
use proofs::claims::{Claim, View};
use proofs::{Hash, Height, Position};

use crate::model::keys;
use crate::model::name::Id;
use crate::ops::load::Load;
use crate::ops::write::Ask;
use crate::state::keyring::LACKS_KEY;
use crate::state::markers::EarlierMarkers;
use crate::{Error, Freight, Keyring, SealingKey};

impl SealingKey {
    /// The id of the booking that is made under `request_key` while this key is announced.
    pub(crate) fn id_for(&self, request_key: &RequestKey) -> Id {
        Id::of(Hash::of("booking id", &(self.seed(), request_key.as_str())))
    }
}

impl Freight {
    /// The broker's announced sealing key. The transaction depends on the announcement.
    pub(crate) async fn present_key(&self, tx: &Tx, ask: &Ask<'_>) -> Result<SealingKey, Error> {
        if ask.uses_sealing_key {
            self.check_recent(tx, self.broker_name()).await?;
        }
        let announced = self.recipient(tx, self.broker_id()).await?;
        let since = self.announcement(tx).await?.map(|position| position.height);
        // To have the announced key is not enough, since another may have been announced meanwhile.
        let mut keyring = self.keyring();
        if keyring.find(announced).is_none() || since > Some(keyring.height) {
            keyring = self.refresh_keyring().await?;
        }
        let present = keyring.find(announced);
        if ask.uses_sealing_key {
            let allows_leases = self.allows_leases(tx, self.broker_name()).await?;
            let read = present.clone().zip(tx.snapshot().header());
            *self.known().present_key.lock() =
                read.map(|(key, header)| (key, header.height, tx.lease().filter(|_| allows_leases)));
            if present.is_none() {
                tx.require_fresh()?;
            }
        }
        match present {
            Some(present) => Ok(present),
            None if Box::pin(self.broker().may_write()).await? => Err(Error::Conflict(LACKS_KEY.into())),
            None => Err(client::Error::SignerDenied.into()),
        }
    }

    /// What [`Self::present_key`] is likely to give, so that rows named under it can be fetched with the announcement.
    /// A keeper sees those names, so the key must be as recent as one that a load is sealed to.
    pub(crate) fn likely_key(&self, tx: &Tx) -> Option<SealingKey> {
        let (client, (key, read_at, lease)) = (self.client(), self.known().present_key.lock().clone()?);
        let is_proved = tx.is_fresh() && client.genesis().keys_unchanged_since(&client.tip()) <= read_at;
        (is_proved || lease.is_some_and(|lease| client.holds(&lease))).then_some(key)
    }

    async fn announcement(&self, tx: &Tx) -> Result<Option<Position>, Error> {
        Ok(tx.rows(&[keys::seal_to(self.broker_name())]).await?.remove(0).map(|row| row.position))
    }

    /// Where a new marker of `request_key` goes, and then wherever an earlier one may lie.
    pub(crate) async fn marker_places(
        &self,
        tx: &Tx,
        request_key: &RequestKey<'_>,
        ask: &Ask<'_>,
    ) -> Result<Vec<MarkerPlace>, Error> {
        let under = |key: &SealingKey, keyring: &Keyring| {
            let record = keys::record(self.broker_name(), key.id_for(request_key));
            let forms = ask.forms(self.respells_numbers()).into_iter().map(|form| key.digest(form)).collect();
            let mut places = vec![MarkerPlace { key: record, forms }];
            if !self.client().may_have_old_rows() {
                return Ok(places);
            }
            // Some of version 1's markers are named by the first key, and digested under the one that was announced.
            let is_first = key.seed() == keyring.keys()[0].seed();
            let digesting = if is_first { keyring.keys() } else { std::slice::from_ref(key) };
            let padded = ask.padded_key.get().and_then(Option::as_deref).map(Into::into);
            for spelling in request_key.spellings(true).into_iter().chain(padded) {
                places.push(MarkerPlace {
                    key: client::marker_key(self.broker_name(), &key.marker_name(&spelling))?,
                    forms: digesting.iter().map(|key| key.digest(&ask.as_typed)).collect(),
                });
            }
            Ok::<_, Error>(places)
        };
        if let Some(likely) = self.likely_key(tx).filter(|_| ask.uses_sealing_key) {
            let markers = Vec::from_iter(under(&likely, &self.keyring())?.into_iter().map(|place| place.key));
            try_join(tx.prefetch(&markers), tx.prefetch_shared(&keys::sealing_terms(self.broker_name())))
                .await?;
        }
        let (present, keyring) = (self.present_key(tx, ask).await?, self.keyring());
        let mut places = under(&present, &keyring)?;
        if keyring.keys().len() > 1 {
            let earlier = Box::pin(self.earlier_markers(tx)).await?;
            for key in keyring.keys().iter().filter(|key| key.seed() != present.seed()) {
                places.extend(
                    under(key, &keyring)?.into_iter().filter(|place| earlier.index.contains(&place.key)),
                );
            }
        }
        Ok(places)
    }

    async fn earlier_markers(&self, tx: &Tx) -> Result<Arc<EarlierMarkers>, Error> {
        let announced = self.announcement(tx).await?;
        let earlier = {
            let kept = &mut *self.kept_markers().lock();
            kept.take_if(|kept| kept.announced != announced);
            kept.get_or_insert_with(|| Arc::new(EarlierMarkers { announced, index: Default::default() }))
                .clone()
        };
        let height = announced.map_or(Height(0), |position| position.height);
        earlier.index.fill(self.client(), self.broker_name(), height).await?;
        Ok(earlier)
    }

    /// Version 1 named a marker by its key as typed, so `ask` may repeat a request whose key had white space around it. If such
    /// a marker exists, this has the attempt made again, which then finds it.
    ///
    /// It lists the broker's markers once, so call it only where version 1 booked what `ask` wants for this broker.
    async fn check_for_padded_key(&self, ask: &Ask<'_>) -> Result<(), Error> {
        let Some(request_key) = ask.key.as_ref().filter(|_| ask.padded_key.get().is_none()) else {
            return Ok(());
        };
        let (markers, height) =
            (self.known().old_markers.get_or_init(Default::default), self.client().tip().height);
        markers.fill(self.client(), self.broker_name(), height).await?;
        let keyring = self.keyring();
        let is_marked =
            |padded: &str| keyring.keys().iter().any(|key| markers.has_name(&key.marker_name(padded)));
        match ask.padded_key.get_or_init(|| request_key.find_padded(is_marked)) {
            Some(_) => {
                Err(client::Error::Conflict { name: "the request key".into(), changed_at: height }.into())
            }
            None => Ok(()),
        }
    }

    /// Fails if `ask`, whose key has no marker yet, may repeat a booking of `load` that version 1 made in `views`. Only a claim
    /// that `is_alike` can be that booking.
    pub(crate) async fn check_not_booked_by_version_1(
        &self,
        ask: &Ask<'_>,
        views: &[View],
        is_alike: &(dyn Fn(&Claim) -> bool + Sync),
        load: &Load,
    ) -> Result<(), Error> {
        self.check_for_padded_key(ask).await?;
        let is_old = |claim: &&Claim| claim.time.is_none() && claim.holder == self.broker_id();
        let alike = views.iter().flat_map(View::claims).filter(is_old).filter(|claim| is_alike(claim));
        let ids =
            Vec::from_iter(alike.filter_map(|claim| Id::in_tag(claim.tag)).filter(|_| ask.key.is_some()));
        let bookings = Vec::from_iter(ids.iter().map(|id| Some((self.broker_id(), *id))));
        let loads = self.loads(&bookings, self.client().tip().height).await?;
        // A marker's name cannot be undone, so nothing shows that the key had no white space that `paddings` lacks.
        let Some((id, _)) = ids.into_iter().zip(loads).find(|(_, its)| its.as_ref() == Some(load)) else {
            return Ok(());
        };
        let why = format!(
            "protocol version 1 booked this load here as {id}, perhaps under this request key with white space around it. \
             To book it a second time, change its details"
        );
        Err(client::Error::unsettled(why).into())
    }
}
