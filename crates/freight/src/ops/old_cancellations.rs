//! The appointments that were cancelled under protocol version 1. A cancellation deleted the cells and the copy under its day, so
//! only the holder's record is left.

use std::sync::Arc;

use client::{At, Snapshot};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use proofs::BrokerId;
use proofs::claims::Page;
use proofs::registry::Topic;
use proofs::row::Row;

use crate::model::old_keys;
use crate::model::title::Title;
use crate::ops::frozen::{Era, Recorded};
use crate::ops::lookup::Sighted;
use crate::{Error, Freight, State};

const BROKERS_AT_ONCE: usize = 16;

impl Freight {
    /// The records of `holder`'s, at every facility.
    pub(crate) async fn old_cancellations(
        &self,
        snapshot: &Snapshot,
        holder: BrokerId,
    ) -> Result<Arc<[Row]>, Error> {
        let (era, kept, client) = (self.era(snapshot), self.kept_cancellations(), self.client());
        if era == Era::OnlyClaims {
            return Ok(Arc::default());
        }
        if let Some(known) = kept.get(&holder) {
            return Ok(known);
        }
        let folder = old_keys::records(&client.broker_name(holder).await?);
        let keep =
            |row| Recorded::parse(&row).filter(|old| old.record.state == State::Cancelled).map(|_| row);
        let found =
            Arc::<[_]>::from(client.sift(&folder, None, At::AtLeast(client.tip().height), keep).await?.0);
        if era == Era::Frozen {
            kept.put(holder, found.clone());
        }
        Ok(found)
    }

    /// Every broker's that were to start in the pages from one to another of a facility.
    pub(crate) async fn old_cancellations_at(
        &self,
        snapshot: &Snapshot,
        title: &Title,
        [first, last]: [Page; 2],
    ) -> Result<Sighted, Error> {
        let (mut reads, mut sighted) = (Vec::new(), Sighted::new());
        if !title.is_old {
            return Ok(sighted);
        }
        for (holder, _) in self.client().known_registry(Topic::Brokers).await?.brokers() {
            reads.push(
                async move { Ok::<_, Error>((holder, self.old_cancellations(snapshot, holder).await?)) }
                    .boxed(),
            );
        }
        let mut reads = stream::iter(reads).buffer_unordered(BROKERS_AT_ONCE);
        while let Some((holder, all)) = reads.try_next().await? {
            let here = all
                .iter()
                .filter_map(Recorded::parse)
                .filter(|it| it.facility == title.id && (first..=last).contains(&it.span.start.page()));
            sighted.extend(here.map(|it| ((holder, it.id), it.span.pages().into())));
        }
        Ok(sighted)
    }
}
