//! How a request key's digest names another broker.
//!
//! A broker's name may be typed in any case, so a digest has the name in lower case. The log also allows *namesakes*, such as
//! `Bolt` and `bolt`. A request about one of those is digested with the name as it was typed, so that it is never taken for a
//! request about the other. Release 0.2.0 digested namesakes in lower case too, so the block of such a marker says who was meant.

use proofs::claims::Entry;
use proofs::registry::Topic;
use proofs::row::Row;
use proofs::{BrokerId, Height, Position};

use crate::model::ask::Ask;
use crate::model::keys;
use crate::{Error, Freight};

const EITHER: &str = "release 0.2.0 used this request key for this broker, or for one whose name differs only in case, and the log \
    does not show which. Look at what the request would have changed, and then use a new key";

impl Freight {
    /// What stands for the broker `typed` in a request's digest, unless that is the name in lower case, as in `lowered`.
    pub(crate) async fn exact_name(&self, typed: &str, lowered: &Ask<'_>) -> Result<Option<String>, Error> {
        if lowered.key.is_none() {
            return Ok(None);
        }
        let is_exact = Box::pin(self.needs_exact_name(typed, lowered)).await;
        // No name in lower case has a capital.
        Ok(is_exact.map_err(|it| it.under_key(lowered.key()))?.then(|| format!("Exactly {}", typed.trim())))
    }

    async fn needs_exact_name(&self, typed: &str, lowered: &Ask<'_>) -> Result<bool, Error> {
        let is_typed = |name: &str| name == typed.trim();
        let has_typed = |all: &proofs::registry::Registry| all.brokers().any(|(_, it)| is_typed(&it.name));
        let registry = self.client().registry_showing(Topic::Brokers, has_typed).await?;
        let namesakes = Vec::from_iter(registry.brokers().filter(|(_, it)| it.answers_to(typed)));
        if namesakes.len() < 2 {
            return Ok(false);
        }
        let position = match self.recall(lowered).await {
            Ok(Some((_, position))) => position,
            Ok(None) | Err(Error::Client(client::Error::KeyReused { .. })) => return Ok(true),
            Err(trouble) if trouble.kind() == client::Kind::Unknown => return Err(trouble),
            // A stored refusal is final, and has changed nothing for either broker.
            Err(_) => return Ok(false),
        };
        let rows = self.rows_written_at(position).await?;
        let meant = namesakes.iter().find(|(id, _)| rows.iter().any(|row| self.is_about(row, *id)));
        let (_, meant) = meant.ok_or_else(|| client::Error::unsettled(EITHER))?;
        Ok(!is_typed(&meant.name))
    }

    /// An imported row has no transaction.
    async fn rows_written_at(&self, position: Position) -> Result<Vec<Row>, Error> {
        if position.height == Height(0) {
            return Ok(Vec::new());
        }
        let body = self.client().any_body(position.height).await?;
        Ok(body.rows(position.height).filter(|row| row.position == position).collect())
    }

    /// Whether `row` is this broker's bar of `other`, or an amendment of one of `other`'s claims.
    fn is_about(&self, row: &Row, other: BrokerId) -> bool {
        row.key == keys::bar(self.broker_name(), other)
            || Entry::parse(row).is_some_and(|(_, entry)| entry.holder == other)
    }
}
