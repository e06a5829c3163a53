//! Which key a load is sealed to, and whether that key was read recently enough.

use std::sync::atomic::Ordering;

use client::{Request, Tx};
use proofs::{BrokerId, PeerKey};

use crate::model::{keys, sealing};
use crate::state::keyring::{allows_leases, parse_key};
use crate::{Error, Freight};

impl Freight {
    /// Has `request` begin with the proof that [`Self::check_recent`] is likely to want, so that it reads only once.
    pub(crate) fn to_seal<'a>(&self, request: Request<'a>) -> Request<'a> {
        if self.known().allows_leases.load(Ordering::Relaxed) {
            request.leased()
        } else {
            request.leased().fresh()
        }
    }

    /// Has the attempt made again after a proof of freshness, unless its reads are recent enough to seal to `broker`.
    pub(crate) async fn check_recent(&self, tx: &Tx, broker: &str) -> Result<(), Error> {
        if !self.allows_leases(tx, broker).await? {
            tx.require_fresh()?;
        }
        Ok(tx.require_recent()?)
    }

    /// The transaction need not depend on this, since whoever changes it waits for all leases to end.
    pub(crate) async fn allows_leases(&self, tx: &Tx, broker: &str) -> Result<bool, Error> {
        let rows = tx.snapshot().rows(&keys::sealing_terms(broker)).await?;
        let is_allowed = allows_leases(rows[1].as_ref().and_then(|row| row.value.as_ref()));
        if broker == self.broker_name() {
            self.known().allows_leases.store(is_allowed, Ordering::Relaxed);
        }
        Ok(is_allowed)
    }

    /// The present key of `broker`. The transaction depends on it, so nothing that commits after an announcement is
    /// sealed to an earlier key.
    pub(crate) async fn recipient(&self, tx: &Tx, broker: BrokerId) -> Result<PeerKey, Error> {
        let name = self.client().broker_name(broker).await?;
        let key = match tx.get(&keys::seal_to(&name)).await? {
            Some(announced) => parse_key(&announced.to_string()),
            None => Some(self.client().first_sealing_key(broker).await?),
        };
        let is_recipient = |key: &PeerKey| self.known().recipients.get_or(key, || sealing::is_recipient(key));
        key.filter(is_recipient).ok_or_else(|| {
            Error::Conflict(format!("nothing can be sealed to {name}'s key. Ask it to run `rekey`"))
        })
    }
}
