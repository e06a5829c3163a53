//! A hold lapses with no transaction, so no row tells a watch of that. A hold lapses in the first certified block that is
//! dated at its time or later, which every reader finds alike.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::{Client, Place};
use parking_lot::Mutex;
use proofs::claims::{Entry, Moment, Page, Position, Resource, Tag};
use proofs::{BrokerId, Height, Time};
use tokio::time::{Instant, timeout_at};

use crate::{Error, Freight};

/// When a claim lapses, unless it is confirmed or ended before.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lapse {
    pub time: Time,
    pub claim: Position,
    pub resource: Resource,
    pub page: Page,
    pub holder: BrokerId,
    pub tag: Tag,
}

/// The lapses that a watch has yet to pass. Clones share them.
#[derive(Clone, Default)]
pub struct Lapses(Arc<Mutex<BTreeSet<Lapse>>>);

/// Finds the blocks in which holds lapsed, among those after one height and up to another.
pub struct LapseHeights<'a> {
    client: &'a Client,
    between: [Height; 2],
    dates: BTreeMap<Height, Time>,
}

impl Freight {
    /// The holds that had lapsed by this time lapsed no later than `place`.
    pub(crate) async fn date_of(&self, place: Place) -> Result<Time, Error> {
        match self.client().height_of(place).await? {
            Height(0) => Ok(Time(0)),
            height => Ok(self.client().block_time(height).await?),
        }
    }
}

impl Lapse {
    pub fn of(resource: &Resource, entry: &Entry) -> Option<Self> {
        let (tag, Some(hold), _) = entry.fact.claim()? else { return None };
        Some(Self {
            time: hold.lapse,
            claim: entry.position,
            resource: resource.clone(),
            page: entry.page,
            holder: entry.holder,
            tag,
        })
    }

    pub fn moment(&self) -> Moment {
        Moment { time: self.time, position: None }
    }
}

impl Lapses {
    pub fn extend(&self, lapses: impl IntoIterator<Item = Lapse>) {
        self.0.lock().extend(lapses);
    }

    pub fn is_any_due(&self, time: Time) -> bool {
        self.0.lock().first().is_some_and(|first| first.time <= time)
    }

    /// Those that the block at `height` has reached. They stay until they are [passed](Self::pass).
    #[boxed]
    pub async fn due_at(&self, client: &Client, height: Height) -> Result<Vec<Lapse>, client::Error> {
        if !self.is_any_due(client.tip().time) {
            return Ok(Vec::new());
        }
        let time = client.block_time(height).await?;
        Ok(self.0.lock().iter().take_while(|lapse| lapse.time <= time).cloned().collect())
    }

    /// Forgets those of `time` and earlier.
    pub fn pass(&self, time: Time) {
        let all = &mut *self.0.lock();
        while all.first().is_some_and(|first| first.time <= time) {
            all.pop_first();
        }
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        2 * size_of::<Lapse>() * self.0.lock().len()
    }
}

impl<'a> LapseHeights<'a> {
    pub fn new(client: &'a Client, between: [Height; 2]) -> Self {
        Self { client, between, dates: BTreeMap::new() }
    }

    /// The first block that is dated at `time` or later. There is none for a lapse in a log that this one imported.
    #[boxed]
    pub async fn of(&mut self, time: Time) -> Result<Option<Height>, client::Error> {
        let ([mut before, mut reached], genesis) = (self.between, self.client.genesis());
        // Blocks from before a recovery may be gone, so they are asked for only if the lapse is among them.
        if genesis.founding().time < time {
            before = before.max(genesis.federation().settings.origin);
        } else if before == Height(0) && time <= self.date(before).await? {
            return Ok(None);
        }
        while reached.since(before) > 1 {
            let middle = before.plus(reached.since(before) / 2);
            *if self.date(middle).await? < time { &mut before } else { &mut reached } = middle;
        }
        Ok(Some(reached))
    }

    /// The same, and true. If old headers cannot be read by `deadline`, it is the first block that is known to be so dated, and false.
    #[boxed]
    pub async fn at_latest(&mut self, time: Time, deadline: Instant) -> Option<(Height, bool)> {
        if let Ok(Ok(exact)) = timeout_at(deadline, self.of(time)).await {
            return exact.map(|height| (height, true));
        }
        let genesis = self.client.genesis();
        self.dates.insert(genesis.federation().settings.origin, genesis.founding().time);
        let reached = self.dates.iter().find(|(_, date)| time <= **date);
        Some((reached.map_or(self.between[1], |(height, _)| *height), false))
    }

    async fn date(&mut self, height: Height) -> Result<Time, client::Error> {
        if let Some(time) = self.dates.get(&height) {
            return Ok(*time);
        }
        let time = self.client.block_time(height).await?;
        self.dates.insert(height, time);
        Ok(time)
    }
}
