//! Which of this broker's appointments some of its copies are about. Feeds and the index both go by this.

use std::collections::{BTreeMap, BTreeSet};

use client::Snapshot;
use proofs::claims::{Copies, Entry, Fact, Kind, Label, Page, Position, Resource, Tag, Target};

use crate::fetch::copies::unsieved;
use crate::model::name::Id;
use crate::{Error, Freight};

/// Some claims of some pages, by position. `None` stands for all of the broker's claims in a page.
pub type Targets = BTreeMap<(Resource, Page), BTreeSet<Option<Position>>>;

/// Appointments, each under a page and a facility at which it has had a claim.
#[derive(Clone, Default)]
pub struct ByPage(pub BTreeMap<(Page, Label), BTreeSet<Id>>);

impl ByPage {
    pub fn add(&mut self, page: Page, facility: &Label, tag: Tag) {
        if let Some(id) = Id::in_tag(tag) {
            self.0.entry((page, facility.clone())).or_default().insert(id);
        }
    }

    pub fn merge(&mut self, more: Self) {
        more.0.into_iter().for_each(|(place, ids)| self.0.entry(place).or_default().extend(ids));
    }

    pub fn remove(&mut self, some: &[((Page, Label), Id)]) {
        for (place, id) in some {
            if self.0.get_mut(place).is_some_and(|ids| ids.remove(id) && ids.is_empty()) {
                self.0.remove(place);
            }
        }
    }

    pub fn count(&self) -> usize {
        self.0.values().map(BTreeSet::len).sum()
    }

    /// Each once.
    pub fn ids(&self) -> BTreeSet<Id> {
        self.iter().map(|(_, id)| id).collect()
    }

    /// Earliest page first.
    pub fn iter(&self) -> impl Iterator<Item = (&(Page, Label), Id)> {
        self.0.iter().flat_map(|(place, ids)| ids.iter().map(move |id| (place, *id)))
    }
}

#[derive(Default)]
pub struct Touched {
    pub named: ByPage,
    /// The claims that were amended. Only their own copies have their tags.
    amended: Targets,
}

impl Touched {
    pub fn add(&mut self, resource: Resource, entry: &Entry) {
        match entry.fact {
            _ if resource.name.kind != Kind::Facility => {}
            Fact::Claim { tag, .. } | Fact::Amendment { target: Target::Old(tag), .. } => {
                self.named.add(entry.page, &resource.name.label, tag);
            }
            Fact::Amendment { target: Target::Claim(position), .. } => {
                self.amended.entry((resource, entry.page)).or_default().insert(Some(position));
            }
            // A gift that counts has a link beside an earlier claim.
            Fact::Given { .. } => {}
            Fact::Eviction => _ = self.amended.entry((resource, entry.page)).or_default().insert(None),
        }
    }
}

impl Freight {
    /// `snapshot` must be no lower than any row that was added.
    pub(crate) async fn ids_touched(&self, snapshot: &Snapshot, touched: Touched) -> Result<ByPage, Error> {
        let mut all = self.ids_of(snapshot, &touched.amended).await?;
        all.merge(touched.named);
        Ok(all)
    }

    /// This broker's appointments that have a claim among `targets`.
    pub(crate) async fn ids_of(&self, snapshot: &Snapshot, targets: &Targets) -> Result<ByPage, Error> {
        let (own, mut ids) = (Copies(self.broker_id()), ByPage::default());
        let ranges = targets.keys().map(|(resource, page)| unsieved(own.at(resource, *page)[0].clone()));
        for (rows, ((resource, page), targets)) in
            snapshot.scan(&Vec::from_iter(ranges)).await?.iter().zip(targets)
        {
            let (wants_all, facility) = (targets.contains(&None), &resource.name.label);
            for (_, entry) in rows.iter().filter_map(Entry::parse_copy) {
                if let Some((tag, ..)) = entry.fact.claim()
                    && (wants_all || targets.contains(&Some(entry.position)))
                {
                    ids.add(*page, facility, tag);
                }
            }
            if wants_all {
                let old = Box::pin(self.old_tags(snapshot, resource, *page)).await?;
                old.into_iter().for_each(|tag| ids.add(*page, facility, tag));
            }
        }
        Ok(ids)
    }
}
