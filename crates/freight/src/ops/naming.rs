//! Where a request key's marker lies.
//!
//! Loads make natural request keys, so a marker's name and its digest of the request are keyed with the sealing key that
//! was announced when the marker was stored. The thief of an earlier key must learn nothing of later requests, even with
//! a keeper's help. So no keeper is asked for a name under an earlier key unless that marker is known to exist.

use std::sync::Arc;

use client::{MarkerPlace, RequestKey, Tx};
use futures::future::try_join;
use proofs::{Height, Position};

use crate::model::ask::Ask;
use crate::model::keys;
use crate::state::markers::EarlierMarkers;
use crate::{Error, Freight, Keyring, SealingKey};

impl Freight {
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
        let (mut foreseen, respells) = (None, self.respells_numbers());
        if let Some(likely) = self.likely_key(tx).filter(|_| ask.uses_sealing_key) {
            let places = under(&likely, &self.keyring())?;
            let markers = Vec::from_iter(places.iter().map(|place| place.key.clone()));
            foreseen = Some((likely, places)).filter(|_| !self.client().may_have_old_rows());
            let terms = self.keys_of_terms(self.broker_id()).await?;
            try_join(tx.prefetch(&markers), tx.prefetch_shared(&terms.1)).await?;
        }
        let ((present, announced), keyring) = (self.present_key(tx, ask).await?, self.keyring());
        let foreseen = foreseen
            .filter(|(likely, _)| likely.seed() == present.seed() && respells == self.respells_numbers());
        let mut places = foreseen.map_or_else(|| under(&present, &keyring), |(_, places)| Ok(places))?;
        if keyring.keys().len() > 1 {
            let earlier = Box::pin(self.earlier_markers(announced)).await?;
            for key in keyring.keys().iter().filter(|key| key.seed() != present.seed()) {
                places.extend(
                    under(key, &keyring)?.into_iter().filter(|place| earlier.index.contains(&place.key)),
                );
            }
        }
        Ok(places)
    }

    async fn earlier_markers(&self, announced: Option<Position>) -> Result<Arc<EarlierMarkers>, Error> {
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
}
