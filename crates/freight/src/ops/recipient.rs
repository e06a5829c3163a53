//! Which key a load is sealed to, and whether that key was read recently enough.

use client::Tx;
use proofs::{BrokerId, PeerKey};

use crate::model::{keys, sealing};
use crate::state::keyring::parse_key;
use crate::{Error, Freight};

impl Freight {
    /// Has the attempt made again after a proof of freshness, unless its reads are recent enough to seal to `broker`.
    pub(crate) async fn check_recent(&self, tx: &Tx, broker: &str) -> Result<(), Error> {
        if !self.allows_leases(tx, broker).await? {
            tx.require_fresh()?;
        }
        Ok(tx.require_recent()?)
    }

    /// The transaction need not depend on this, since whoever changes it waits for all leases to end.
    pub(crate) async fn allows_leases(&self, tx: &Tx, broker: &str) -> Result<bool, Error> {
        Ok(tx.snapshot().rows(&keys::sealing_terms(broker)).await?[1].is_none())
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
