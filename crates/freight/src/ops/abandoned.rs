//! Telling a feed of its broker's pallets on runs whose owners have left the federation, or been expelled.
//!
//! Pallets have no revisions, and an owner never comes back. So nothing is written, and each feed tells of each booking once.

use std::collections::BTreeMap;

use jiff::tz::TimeZone;
use parking_lot::Mutex;
use proofs::claims::{Page, Resource};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::model::name::Name;
use crate::model::time::Minute;
use crate::ops::run::{PALLETS_MAX, Run, Space, Which, end_of_run};
use crate::{Error, Freight};

/// Pallets that this broker has on a run whose owner is no longer in the federation.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StrandedSpace {
    /// The certified height that was read.
    pub height: u64,
    pub trailer: String,
    pub day: String,
    pub space: Space,
}

/// The runs on which a broker has booked pallets, each with whether its feed has been told that the owner is gone.
#[derive(Default)]
pub struct BookedRuns(Mutex<BTreeMap<(Resource, Page), bool>>);

impl BookedRuns {
    pub fn add(&self, resource: Resource, page: Page) {
        self.0.lock().entry((resource, page)).or_default();
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    /// The stranded bookings that no earlier poll gave. What cannot be read is left for the next poll.
    pub async fn poll(&self, freight: &Freight) -> Vec<StrandedSpace> {
        let (now, mut found) = (freight.now(), Vec::new());
        self.0.lock().retain(|(_, page), _| now < end_of_run(*page));
        let untold =
            Vec::from_iter(self.0.lock().iter().filter(|(_, is_told)| !**is_told).map(|it| it.0.clone()));
        for run in untold {
            if let Ok(Some(stranded)) = Box::pin(freight.stranded_on(&run)).await {
                found.extend(stranded);
                self.0.lock().insert(run, true);
            }
        }
        found
    }
}

impl Freight {
    /// This broker's bookings on a run, unless its owner is still a member.
    async fn stranded_on(
        &self,
        (resource, page): &(Resource, Page),
    ) -> Result<Option<Vec<StrandedSpace>>, Error> {
        let is_gone = self.client().is_expelled(resource.owner, &self.client().tip()).await?;
        let Some(trailer) = Name::of_label(&resource.name.label).filter(|_| is_gone) else { return Ok(None) };
        let day = Minute::of_claim(page.span().start()).wall_clock(&TimeZone::UTC).date();
        let which = &Which { trailer: trailer.clone(), day, page: *page };
        let survey = self.run_survey(&self.at_tip().snapshot().await?, which).await?;
        let Some(survey) = survey.filter(|it| it.title.resource == *resource) else {
            return Ok(Some(Vec::new()));
        };
        // The owner may have spoiled its run before it went.
        let run = survey.run.unwrap_or(Run {
            trailer,
            pallets: PALLETS_MAX,
            written: Default::default(),
            after: None,
        });
        let run = self.show_run(which, resource.owner, &run, &survey.view, survey.header.height).await?;
        let own =
            run.bookings.into_iter().filter(|it| it.holder == self.broker_name() && it.stranded.is_some());
        let tell = |space| StrandedSpace {
            height: run.height,
            trailer: run.trailer.clone(),
            day: run.day.clone(),
            space,
        };
        Ok(Some(own.map(tell).collect()))
    }
}
