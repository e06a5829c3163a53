//! Barring a broker from all of this broker's facilities and trailers.
//!
//! A bar is an action on the registry, and a transaction with an action can write no marker. So a request first saves its intent,
//! with a marker, and then acts. A repeat finishes a request that was cut short, unless a later one has replaced that intent.
//! The action names the height at which its intent was read, and seats refuse it if another has committed since.

use std::time::Duration;

use async_recursion::async_recursion as boxed;
use client::Tx;
use futures::TryFutureExt;
use proofs::outcome::Receipt;
use proofs::registry::{Action, Refusal, Topic};
use proofs::{BrokerId, Hash, Height};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::json::from_row;
use crate::model::ask::{Ask, Decision, key_of_part};
use crate::model::keys;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::rules::room::to_value;
use crate::{Error, Freight, Saved};

/// An attempt fails only when another request of the same owner's, about the same broker, succeeds.
const ATTEMPTS_MAX: usize = 16;
/// How long a request waits for an earlier one through the same handle.
const TURN_WAIT_MAX: Duration = Duration::from_secs(30);

/// The brokers that this one has barred.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Barred {
    /// In order of name.
    pub barred: Vec<String>,
}

impl Freight {
    /// Bars `broker`, or lifts the bar. While it is barred, the seats deny all that it asks at this broker's facilities and
    /// trailers, even a cancellation. Its bookings stand until they are evicted.
    #[boxed]
    pub async fn set_barred(
        &self,
        broker: &str,
        is_barred: bool,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        let mut request = ("bar", broker.trim().to_lowercase(), is_barred);
        request.1 = self.exact_name(broker, &Ask::of(request_key, &request)?).await?.unwrap_or(request.1);
        let ask = &Ask::of(request_key, &request)?;
        let intend = |tx: Tx| async move {
            let other = Box::pin(self.broker_named(broker)).await?;
            require!(other != self.broker_id(), "a broker cannot bar itself");
            tx.put(keys::bar(self.broker_name(), other), to_value(&is_barred)?);
            Ok(Decision::of(()))
        };
        // A block orders its transactions by lot, so a request that is held up could otherwise undo a later one.
        let turns = &self.known().bar_turns;
        let turn =
            turns[Hash::of("bar", &broker.trim().to_lowercase()).number() as usize % turns.len()].lock();
        let is_waiting = |_| {
            client::Error::unsettled("an earlier request to bar a broker, or to lift a bar, has not ended")
        };
        let _turn = tokio::time::timeout(TURN_WAIT_MAX, turn).await.map_err(is_waiting)?;
        let intended = self.write(ask, &BY_CLAIMS, intend).await.map_err(Error::of_one_part)?.stored(ask)?.0;
        let act = async { self.enact_bar(self.broker_named(broker).await?, is_barred).await };
        // An opposite request may have given way to the intent, so it is no longer true that nothing has changed.
        let act = Box::pin(act).map_err(|trouble| match trouble {
            Error::Client(trouble) if trouble != client::Error::Refused(Refusal::NoRoom) => {
                trouble.in_doubt().into()
            }
            trouble => trouble.under_key(ask.key()),
        });
        let Some(key) = key_of_part(request_key, 1)? else {
            return Ok(act.await?.map_or(intended, |receipt| Saved::now((), Some(&receipt))));
        };
        // A second marker gives every answer one height, at which the registry has the change.
        let (ask, store) = (&Ask::of(Some(&key), &request)?, |_: Tx| async { Ok(Decision::of(())) });
        let unfinished = |_| Error::unfinished("its answer has not been stored");
        if intended.is_repeat
            && let finished @ Written::Earlier(..) =
                Box::pin(self.rehearse(ask, store)).await.map_err(unfinished)?
        {
            return Ok(finished.stored(ask)?.0);
        }
        act.await?;
        Ok(self.write(ask, &BY_CLAIMS, store).await.map_err(unfinished)?.stored(ask)?.0)
    }

    /// Acts, unless the last request about `broker` was for the opposite. It acts even if the registry agrees already, so that
    /// the seats refuse any earlier action that is still on its way.
    async fn enact_bar(&self, broker: BrokerId, is_barred: bool) -> Result<Option<Receipt>, Error> {
        let overtaken = client::Error::Refused(Refusal::OutOfTurn);
        for _ in 0..ATTEMPTS_MAX {
            let snapshot = &self.at_tip().snapshot().await?;
            let intent = snapshot.rows(&[keys::bar(self.broker_name(), broker)]).await?.remove(0);
            if intent.and_then(|row| from_row(&row)) == Some(!is_barred) {
                return Ok(None);
            }
            let read_height = snapshot.header().map(|header| header.height);
            match self.broker().act_after(Action::Bar { broker, is_barred }, read_height).await {
                Err(trouble) if trouble == overtaken => {}
                acted => return Ok(Some(acted?)),
            }
        }
        Err(overtaken.into())
    }

    /// The brokers that this one has barred.
    #[boxed]
    pub async fn barred(&self) -> Result<Barred, Error> {
        let (client, topic) = (self.client(), Topic::Account(self.broker_id()));
        client.reach(self.floor()).await?;
        let registry = if self.floor() == Height(0) {
            client.registry(topic).await?
        } else {
            client.known_registry(topic).await?
        };
        let mut barred = Vec::new();
        for broker in registry.account(self.broker_id()).map(|own| own.barred.to_vec()).unwrap_or_default() {
            barred.push(self.name_of(broker).await?);
        }
        barred.sort();
        Ok(Barred { barred })
    }

    /// Whether `owner` has barred this broker, as of the client's height or later.
    pub(crate) async fn is_barred_by(&self, owner: BrokerId) -> Result<bool, Error> {
        let place = (owner, self.client().tip().registry);
        if let Some(is_barred) = self.kept_bars().get(&place) {
            return Ok(is_barred);
        }
        let registry = self.client().known_registry(Topic::Account(owner)).await?;
        let is_barred = registry.account(owner).is_some_and(|its| its.barred.contains(&self.broker_id()));
        self.kept_bars().put(place, is_barred);
        Ok(is_barred)
    }
}
