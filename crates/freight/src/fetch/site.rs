//! Finding a facility: its owner, its plan and the lanes of its doors. A deed names the owner for good.
//!
//! Version 1 kept a deed beside each plan and each run, and the owner wrote the earlier of the two. Those rows are frozen.
//! A facility that has them needs no new deed, and a run that has them keeps its owner whoever comes to own its trailer.

use std::collections::BTreeMap;
use std::sync::Arc;

use client::{KeyRange, NoOneBroker, Snapshot};
use proofs::BrokerId;
use proofs::claims::{Listing, Page};
use proofs::row::Row;

use crate::error::quoted;
use crate::model::name::Name;
use crate::model::site::{Published, Site};
use crate::model::title::{Title, name_of};
use crate::replay::frozen::Era;
use crate::replay::run::{CheckedTrailerRun, RunSurvey, Which};
use crate::{Error, Freight};

impl Freight {
    /// The owner of the facility `id`, or of the trailer `id`'s run on the page `run`.
    pub(crate) async fn title(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        run: Option<Page>,
    ) -> Result<Option<Title>, Error> {
        Ok(self.titles(snapshot, std::slice::from_ref(id), run).await?.remove(0))
    }

    /// The owners of many names, in one round of reads at most.
    pub(crate) async fn titles(
        &self,
        snapshot: &Snapshot,
        ids: &[Name],
        run: Option<Page>,
    ) -> Result<Vec<Option<Title>>, Error> {
        let mut titles = Vec::from_iter(ids.iter().map(|id| self.known_title(id, run)));
        let unknown = Vec::from_iter(ids.iter().zip(&mut titles).filter(|(_, title)| title.is_none()));
        let each = if self.era(snapshot) == Era::OnlyClaims { 1 } else { 3 };
        let keys =
            Vec::from_iter(unknown.iter().flat_map(|(id, _)| Title::keys(id, run).into_iter().take(each)));
        let rows = snapshot.rows(&keys).await?;
        for ((id, title), rows) in unknown.into_iter().zip(rows.chunks(each)) {
            *title = self.learn_title(snapshot, id, run, rows);
        }
        Ok(titles)
    }

    pub(crate) fn known_title(&self, id: &Name, run: Option<Page>) -> Option<Title> {
        Some(Title { id: id.clone(), ..self.known().titles.get(&(name_of(id, run), run))? })
    }

    /// [`Title::new`], for `rows` that `snapshot` has read. The title is kept if it can no longer change.
    pub(crate) fn learn_title(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        run: Option<Page>,
        rows: &[Option<Row>],
    ) -> Option<Title> {
        let title = Title::new(id, run, rows)?;
        if self.era(snapshot) != Era::Unfrozen {
            self.known().titles.put((name_of(id, run), run), title.clone());
        }
        Some(title)
    }
}

impl Freight {
    /// A snapshot that is fresh, unless this handle names a height.
    pub(crate) async fn snapshot(&self) -> Result<Snapshot, Error> {
        Ok(self.client().snapshot(self.floor()).await?)
    }

    pub(crate) async fn name_of(&self, broker: BrokerId) -> Result<String, Error> {
        Ok(self.client().broker_name(broker).await?.to_string())
    }

    /// There is none if no one owns the name.
    pub(crate) async fn site(&self, snapshot: &Snapshot, id: &Name) -> Result<Option<Arc<Site>>, Error> {
        let title = self.title(snapshot, id, None).await?;
        Ok(self.sites(snapshot, title.as_slice()).await?.pop())
    }

    /// One round of reads gives them all.
    pub(crate) async fn sites(&self, snapshot: &Snapshot, titles: &[Title]) -> Result<Vec<Arc<Site>>, Error> {
        Ok(self.sites_and(snapshot, titles, Vec::new()).await?.0)
    }

    /// The same, and the rows of more `ranges`, which share a proof with the plan in their folder.
    pub(crate) async fn sites_and(
        &self,
        snapshot: &Snapshot,
        titles: &[Title],
        mut ranges: Vec<KeyRange>,
    ) -> Result<(Vec<Arc<Site>>, Vec<Arc<[Row]>>), Error> {
        let asked = ranges.len();
        ranges.extend(titles.iter().flat_map(|title| Site::ranges(&title.resource)));
        let mut more = snapshot.scan(&ranges).await?;
        let rows = more.split_off(asked);
        let site = |(title, [namings, plan]): (&Title, &[Arc<[Row]>; 2])| {
            let is_same = |site: &Arc<Site>| {
                (site.resource(), site.namings) == (&title.resource, namings.len())
                    && site.title.is_recorded == title.is_recorded
                    && site.plan.as_ref() == plan.first().or(title.old_plan.as_ref())
                    && site.published.is_some()
            };
            self.known().sites.get(&title.resource.name).filter(is_same).unwrap_or_else(|| {
                let site = Arc::new(Site::new(title.clone(), namings, plan.first()));
                self.known().sites.put(title.resource.name.clone(), site.clone());
                site
            })
        };
        Ok((titles.iter().zip(rows.as_chunks().0).map(site).collect(), more))
    }
}

impl Freight {
    pub(crate) async fn broker_named(&self, name: &str) -> Result<BrokerId, Error> {
        self.client().broker_named(name).await?.map_err(|why| {
            let words = format!("{why} {}", quoted(name));
            match why {
                NoOneBroker::Unknown => Error::NotFound(words),
                NoOneBroker::Either(..) => Error::Conflict(words),
            }
        })
    }
}

/// What `parse` makes of a row in a list of facilities or runs, and the broker that listed it.
pub fn line_of<T>(row: &Row, parse: impl Fn(&Row) -> Option<(Name, T)>) -> Option<(Name, BrokerId, T)> {
    let (label, broker) = match Listing::parse(row) {
        Some(Listing { resource, .. }) => (resource.name.label.as_str().to_owned(), resource.owner),
        None => (row.key.name().to_owned(), row.writer.broker),
    };
    parse(row).filter(|(id, _)| id.folded() == label).map(|(id, rest)| (id, broker, rest))
}

impl Freight {
    /// Those `lines` that their names' owners wrote, each with the owner's name.
    pub(crate) async fn owned<T>(
        &self,
        snapshot: &Snapshot,
        lines: Vec<(Name, BrokerId, T)>,
        run: Option<Page>,
    ) -> Result<Vec<(String, String, T)>, Error> {
        let ids = Vec::from_iter(lines.iter().map(|(id, ..)| id.clone()));
        let mut owned = BTreeMap::new();
        for (title, (id, broker, rest)) in self.titles(snapshot, &ids, run).await?.into_iter().zip(lines) {
            if title.is_some_and(|title| title.resource.owner == broker) {
                owned.insert(id.label(), (id.to_string(), self.name_of(broker).await?, rest));
            }
        }
        Ok(owned.into_values().collect())
    }
}

impl Freight {
    pub(crate) async fn parties(&self, title: &Title) -> Result<[String; 2], Error> {
        Ok([self.name_of(title.parties()[0]).await?, self.name_of(title.parties()[1]).await?])
    }

    /// The site's plan, or why it has none that can be booked.
    pub(crate) async fn published(&self, site: &Site) -> Result<Published, Error> {
        match site.usable() {
            Some(published) => Ok(published.clone()),
            None => Err(site.why_unusable(self.parties(&site.title).await?)),
        }
    }

    /// The surveyed run, or why it cannot be booked.
    pub(crate) async fn run(&self, which: &Which, survey: &RunSurvey) -> Result<CheckedTrailerRun, Error> {
        match survey.usable() {
            Some(run) => Ok(run.clone()),
            None => Err(survey.why_unusable(which, self.parties(&survey.title).await?)),
        }
    }

    pub(crate) async fn check_owner(&self, what: String, owner: BrokerId) -> Result<(), Error> {
        if owner == self.broker_id() {
            Ok(())
        } else {
            Err(Error::NotOwner { what, owner: self.name_of(owner).await? })
        }
    }
}
