//! Finding a stop's rows under the broker's earlier sealing keys.
//!
//! The thief of such a key must learn nothing of later loads, even with a keeper's help. So, as for a request key's marker, no keeper
//! is asked for a name under an earlier key unless that row is known to exist.

use std::collections::HashSet;
use std::sync::Arc;

use client::At;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use proofs::read::ListProof;
use proofs::{Height, Position};

use crate::model::keys;
use crate::model::name::Id;
use crate::model::stop::StopName;
use crate::state::stops::EarlierStops;
use crate::{Error, Freight, SealingKey};

const FOLDERS_AT_ONCE: usize = 16;

impl Freight {
    /// The names that `stop` has rows by under other keys than the `present` one, which was `announced` there.
    pub(crate) async fn former_names(
        &self,
        stop: &StopName,
        (present, announced): (SealingKey, Option<Position>),
    ) -> Result<Vec<Id>, Error> {
        let earlier = {
            let kept = &mut *self.known().earlier_stops.lock();
            kept.take_if(|kept| kept.announced != announced);
            kept.get_or_insert_with(|| Arc::new(EarlierStops::new(announced))).clone()
        };
        let (height, mut lists) = (announced.map_or(Height(0), |it| it.height), Vec::new());
        for (first, folder) in (0..=u8::MAX).zip(&earlier.folders).filter(|(_, it)| it.get().is_none()) {
            lists.push(
                folder.get_or_fetch(move || self.stops_in(first, height)).map(|it| it.map(drop)).boxed(),
            );
        }
        stream::iter(lists).buffer_unordered(FOLDERS_AT_ONCE).try_collect::<()>().await?;
        let keyring = self.keyring();
        let others = keyring.keys().iter().filter(|key| key.seed() != present.seed());
        Ok(others.map(|key| stop.hidden_by(key)).filter(|name| earlier.contains(*name)).collect())
    }

    async fn stops_in(&self, first: u8, height: Height) -> Result<HashSet<Id>, Error> {
        let (folder, mut names, mut after) = (keys::stops(self.broker_name(), first), HashSet::new(), None);
        loop {
            let page =
                self.client().page(&folder, after.as_ref(), At::AtLeast(height), ListProof::ROWS_MAX).await?;
            names.extend(
                page.rows.iter().filter_map(|row| Id::parse(&format!("{first:02x}{}", row.key.name()))),
            );
            after = page.next;
            if after.is_none() {
                return Ok(names);
            }
        }
    }
}
