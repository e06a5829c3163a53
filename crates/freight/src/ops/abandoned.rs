//! Telling a feed of its broker's pallets that an owner has evicted, or whose owner has left the federation or been expelled.
//!
//! Pallets have no revisions, and an owner never comes back. So nothing is written, and each feed tells of each booking once.

use std::collections::{BTreeMap, BTreeSet};

use jiff::tz::TimeZone;
use parking_lot::Mutex;
use proofs::Height;
use proofs::claims::{Copies, Edit, Entry, Fact, Kind, Page, Party, Resource, Sheet};
use proofs::row::Row;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::model::name::{Id, Name};
use crate::model::time::Minute;
use crate::ops::load::Load;
use crate::ops::lookup::unsieved;
use crate::ops::run::{PALLETS_MAX, Run, Space, Which, end_of_run};
use crate::{Error, Freight};

/// Pallets that this broker has on a run whose owner is no longer in the federation, or has evicted them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StrandedSpace {
    /// The certified height that was read, or that of the eviction.
    pub height: u64,
    pub trailer: String,
    pub day: String,
    pub space: Space,
    /// Present, as true, if the owner took some or all of the pallets back. `space` has those that are left.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub evicted: bool,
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

fn day_of(page: Page) -> jiff::civil::Date {
    Minute::of_claim(page.span().start()).wall_clock(&TimeZone::UTC).date()
}

impl Freight {
    /// The bookings of pallets that owners' rows among `copies` have cut. Those were written up to height `to`.
    pub(crate) async fn evicted_spaces(
        &self,
        copies: &[Row],
        to: Height,
    ) -> Result<Vec<StrandedSpace>, Error> {
        let (mut cuts, mut found) = (BTreeMap::<_, Vec<Entry>>::new(), Vec::new());
        for (resource, entry) in copies.iter().filter_map(Entry::parse_copy) {
            let is_cut = matches!(
                entry.fact,
                Fact::Eviction | Fact::Amendment { by: Party::Owner, edit: Edit::Release(_), .. }
            );
            if is_cut && resource.name.kind == Kind::Trailer {
                cuts.entry((resource, entry.page)).or_default().push(entry);
            }
        }
        for ((resource, page), mut entries) in cuts {
            let Some(trailer) = Name::of_label(&resource.name.label) else { continue };
            let (which, snapshot) =
                (&Which { trailer, day: day_of(page), page }, &self.at_least(to).snapshot().await?);
            let survey = self.run_survey(snapshot, which).await?;
            let Some(survey) = survey.filter(|it| it.title.resource == resource) else { continue };
            let (cuts, last) = (
                BTreeSet::from_iter(entries.iter().map(|it| it.position)),
                entries[entries.len() - 1].moment(),
            );
            // A page is read without the claims that were evicted in bulk, but the holder's copies have them.
            let rows = snapshot.scan(&Copies(self.broker_id()).at(&resource, page).map(unsieved)).await?;
            entries.extend(rows.concat().iter().filter_map(Entry::parse_copy).map(|(_, entry)| entry));
            let old = self.pallets(snapshot, &survey.title, page).await?;
            let view = Sheet::new(resource.owner, page, entries, old).replay(last);
            for claim in view.claims() {
                let cut = claim.amendments.iter().rfind(|it| cuts.contains(&it.position));
                let Some((cut, id)) = cut.zip(Id::in_tag(claim.tag)) else { continue };
                let (load, details) =
                    Load::split(self.loads(&[Some((claim.holder, id))], to).await?.remove(0));
                let left = claim
                    .live
                    .iter()
                    .filter(|area| area.span == page.span())
                    .flat_map(|area| area.lanes.iter());
                let trailer = survey.run.as_ref().map_or(&which.trailer, |run| &run.trailer).to_string();
                let space = Space {
                    id: Some(id.to_string()),
                    holder: self.broker_name().into(),
                    pallets: left.count() as u16,
                    load,
                    details,
                    stranded: Some(format!("the owner of trailer {trailer} has taken pallets back")),
                };
                let (height, day) = (cut.position.height.0, which.day.to_string());
                found.push(StrandedSpace { height, trailer, day, space, evicted: true });
            }
        }
        Ok(found)
    }

    /// This broker's bookings on a run, unless its owner is still a member.
    async fn stranded_on(
        &self,
        (resource, page): &(Resource, Page),
    ) -> Result<Option<Vec<StrandedSpace>>, Error> {
        let is_gone = self.client().is_expelled(resource.owner, &self.client().tip()).await?;
        let Some(trailer) = Name::of_label(&resource.name.label).filter(|_| is_gone) else { return Ok(None) };
        let which = &Which { trailer: trailer.clone(), day: day_of(*page), page: *page };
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
            sold: None,
        });
        let run = self.show_run(which, resource.owner, &run, &survey.view, survey.header.height).await?;
        let own =
            run.bookings.into_iter().filter(|it| it.holder == self.broker_name() && it.stranded.is_some());
        let tell = |space| StrandedSpace {
            height: run.height,
            trailer: run.trailer.clone(),
            day: run.day.clone(),
            space,
            evicted: false,
        };
        Ok(Some(own.map(tell).collect()))
    }
}
