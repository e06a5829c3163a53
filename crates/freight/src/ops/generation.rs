//! Which generation of the log a revision was made in. A row says so itself, but a lapse has only a time.

use std::sync::Arc;

use proofs::Time;
use proofs::claims::Moment;

use crate::Freight;
use crate::state::plans::archive_deadline;

/// The log's present generation.
#[derive(Clone)]
pub struct Generation {
    pub number: u32,
    /// The date of its first header, and then those of the generations before it, as far as they are known.
    beginnings: Arc<[Time]>,
}

impl Generation {
    /// The generation that `moment` counts in. A lapse before all known beginnings counts in the last that it may be of.
    pub fn at(&self, moment: Moment) -> u32 {
        match moment.position {
            Some(position) => position.generation,
            None if moment == Moment::default() => 0,
            None => {
                let later = self.beginnings.iter().take_while(|began| moment.time <= **began);
                self.number.saturating_sub(later.count() as u32)
            }
        }
    }
}

impl Freight {
    /// The present generation, with the beginnings that place any lapse from the time `earliest` on.
    pub(crate) async fn generation(&self, earliest: Option<Time>) -> Generation {
        let (genesis, deadline) = (self.client().genesis(), archive_deadline());
        let mut beginnings = genesis.generation_dates().into_vec();
        for origin in genesis.undated_origins() {
            if earliest.is_none_or(|time| beginnings.last() < Some(&time)) {
                break;
            }
            let Some(began) = Box::pin(self.archived_date(origin, deadline)).await else { break };
            beginnings.push(began);
        }
        Generation { number: genesis.federation().generation.0, beginnings: beginnings.into() }
    }
}
