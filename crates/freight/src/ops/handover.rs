//! Handing one sealing key from a peer that has it to a peer that has just joined.

use async_recursion::async_recursion as boxed;
use client::Client;
use proofs::{BrokerId, Height, Key, PeerKey, Value};

use crate::error::require;
use crate::model::{keys, sealing};
use crate::{Error, SealingKey, parse_recipient};

impl SealingKey {
    /// The key that `broker`'s loads are sealed to, by a read that is proved fresh.
    #[boxed]
    pub async fn announced(client: &Client, broker: BrokerId) -> Result<PeerKey, client::Error> {
        let read = client.get(&[keys::seal_to(&client.broker_name(broker).await?)], Height(0)).await?;
        match read.rows[0].value().and_then(|value| parse_recipient(&value.to_string())) {
            Some(announced) => Ok(announced),
            None => client.first_sealing_key(broker).await,
        }
    }

    /// This key, sealed to `to`, for the row `place`.
    pub fn wrap(&self, place: &Key, to: PeerKey) -> Result<Value, Error> {
        require!(sealing::is_recipient(&to), "nothing can be sealed to the key {to}");
        Ok(sealing::seal(place, &self.seed(), &[to]))
    }

    /// The key that was wrapped for this one. Anyone can wrap a key, so compare it with the one that is announced.
    pub fn unwrap(&self, place: &Key, wrapped: &Value) -> Option<Self> {
        Some(Self::from_seed(self.open(place, wrapped)?.try_into().ok()?))
    }
}
