//! Every list of appointments is read here: at one height, a part at a time, and no further than its answer needs.
//!
//! So a list holds one part and what it is about to return, however many appointments its broker has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use client::Snapshot;
use futures::future::BoxFuture;
use proofs::claims::{Moment, Page};
use tokio::time::{Instant, sleep};

use crate::fetch::survey::header_of;
use crate::model::load::Load;
use crate::model::site::no_facility;
use crate::ops::wanted::{OPENED_AT_ONCE, Rank, Wanted};
use crate::replay::story::Placed;
use crate::{Appointment, Appointments, Error, Freight};

/// About what an appointment takes, beside its load, until it has been answered.
const FOUND_BYTES: usize = 2048;
/// Once some of a list has been given, each later piece waits this long for an overload to pass.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(60);

/// What a list asks, and the height at which it is answered.
pub struct Query {
    pub freight: Freight,
    pub snapshot: Snapshot,
    pub wanted: Wanted,
    /// Whether it is an owner's list of its visitors.
    pub names_holders: bool,
}

/// Some newest revisions that a query has [admitted](Query::admitted).
#[derive(Default)]
pub struct Part {
    pub found: Vec<Placed>,
    pub unread: Vec<String>,
    pub is_last: bool,
    pub is_indexed: bool,
}

/// Finds each of a query's appointments once. For a query that has pages, each part ranks wholly after the one before.
pub trait Source: Send {
    /// A call that fails may be made again.
    fn read<'a>(&'a mut self, query: &'a Query) -> BoxFuture<'a, Result<Part, Error>>;
}

/// A list that is yet to be read. All of it is of one height.
pub struct Listing {
    query: Query,
    source: Box<dyn Source>,
    /// What has been read, and not given yet.
    read: Part,
    is_first: bool,
}

/// Some of a list. Only the last piece says what is `unread`, and has a `next`.
pub struct Piece {
    pub listed: Appointments,
    pub is_first: bool,
    pub is_last: bool,
}

impl Part {
    /// Leaves those that start in `pages`. An appointment has a claim in each page that it has touched, and so is met again and
    /// again. The first stride also keeps those that began before it.
    pub fn keep_starts(&mut self, [first, last]: [Page; 2], is_first: bool) {
        self.found.retain(|it| (is_first || first <= it.span.start.page()) && it.span.start.page() <= last);
    }
}

impl Query {
    /// Those among the newest revisions `found` that are wanted.
    pub async fn admitted(&self, mut found: Vec<Placed>) -> Result<Vec<Placed>, Error> {
        let Self { freight, snapshot, wanted, names_holders } = self;
        found.retain(|it| wanted.admits(it));
        if wanted.needs_loads() {
            let (mut rest, mut has_unopened) = (std::mem::take(&mut found).into_iter(), false);
            while rest.len() > 0 {
                let some = rest.by_ref().take(OPENED_AT_ONCE).collect();
                for (placed, load) in freight.open_all(some, header_of(snapshot).height).await? {
                    has_unopened |= load.is_none();
                    // Whoever works an owner's gate must not spell out that firm's private fields.
                    let load = load.map(|it| Load { private: it.private.filter(|_| !names_holders), ..it });
                    found.extend(load.is_some_and(|load| wanted.admits_load(&load)).then_some(placed));
                }
            }
            if has_unopened {
                Box::pin(freight.check_opens_loads()).await?;
            }
        }
        Ok(found)
    }

    pub fn listing(self, source: impl Source + 'static) -> Listing {
        let read = Part { is_indexed: true, ..Part::default() };
        Listing { query: self, source: Box::new(source), read, is_first: true }
    }
}

impl Listing {
    /// The next few thousand appointments, or all of a page. Call it until a piece is the last.
    #[boxed]
    pub async fn next(&mut self) -> Result<Piece, Error> {
        let (client, deadline) = (self.query.freight.client().clone(), Instant::now() + OVERLOAD_PATIENCE);
        loop {
            match client.bulk_read(self.piece(OPENED_AT_ONCE)).await {
                Err(Error::Client(client::Error::Overloaded { retry_after }))
                    if !self.is_first && Instant::now() + retry_after < deadline =>
                {
                    sleep(retry_after).await
                }
                piece => return piece,
            }
        }
    }

    /// All of the list, or all of its page, in order.
    #[boxed]
    pub async fn whole(mut self) -> Result<Appointments, Error> {
        let client = self.query.freight.client().clone();
        Ok(client.bulk_read(self.piece(usize::MAX)).await?.listed)
    }

    /// The rank at which the page ends, once an appointment beyond the page has been read.
    fn page_end(&self) -> Option<Rank> {
        let limit = self.query.wanted.limit.filter(|limit| self.read.found.len() > *limit)?;
        // Two visitors may share a rank, if one has copied the other's id. They then share a page.
        let mut ranks = Vec::from_iter(self.read.found.iter().map(Rank::of));
        let (_, last, later) = ranks.select_nth_unstable(limit - 1);
        later.iter().any(|rank| rank > last).then_some(*last)
    }

    /// A list that has no pages stops once it has `enough`.
    #[boxed]
    pub(crate) async fn piece(&mut self, enough: usize) -> Result<Piece, Error> {
        let enough = if self.query.wanted.limit.is_some() { usize::MAX } else { enough };
        while !self.read.is_last && self.read.found.len() < enough && self.page_end().is_none() {
            let Part { found, unread, is_last, is_indexed } =
                client::in_passing(self.source.read(&self.query)).await?;
            let sealed = found.iter().flat_map(|it| it.sealed.iter().chain(&it.remarks.load));
            let sealed: usize = sealed.map(|it| it.as_bytes().len()).sum();
            client::note_held(FOUND_BYTES * found.len() + 2 * sealed);
            self.read.found.extend(found);
            self.read.unread.extend(unread);
            (self.read.is_last, self.read.is_indexed) = (is_last, is_indexed && self.read.is_indexed);
        }
        let (Query { freight, snapshot, wanted, names_holders }, end) = (&self.query, self.page_end());
        let found = self.read.found.iter().filter(|it| end.is_none_or(|end| Rank::of(it) <= end));
        let mut listed = freight.opened(snapshot, found.cloned().collect(), *names_holders).await?;
        listed.day = wanted.days[0].map(|day| day.to_string()).unwrap_or_default();
        let (is_first, is_last) = (self.is_first, self.read.is_last || end.is_some());
        if is_last {
            listed.unread = BTreeSet::from_iter(self.read.unread.clone()).into_iter().collect();
            (listed.next, listed.indexed) = (end.map(|end| end.to_string()), self.read.is_indexed);
        }
        // A mistyped facility must not look like one with no appointments.
        let is_empty = is_first && listed.appointments.is_empty() && listed.unread.is_empty();
        if let Some(id) = wanted.facility.as_ref().filter(|_| is_empty) {
            freight.title(snapshot, id, None).await?.ok_or_else(|| no_facility(id))?;
        }
        (self.read.found, self.is_first) = (Vec::new(), false);
        Ok(Piece { listed, is_first, is_last })
    }
}

impl Freight {
    /// Proves freshness, which must come before a bulk read.
    pub(crate) async fn query(&self, wanted: Wanted) -> Result<Query, Error> {
        Ok(Query { freight: self.clone(), snapshot: self.snapshot().await?, wanted, names_holders: false })
    }

    /// The newest revisions `found`, opened and in order.
    pub(crate) async fn opened(
        &self,
        snapshot: &Snapshot,
        mut found: Vec<Placed>,
        names_holders: bool,
    ) -> Result<Appointments, Error> {
        found.sort_by_cached_key(|it| (it.span.start, it.site.id().label(), it.door.label()));
        let height = header_of(snapshot).height;
        let (now, mut appointments, mut changed) = (self.now(), Vec::new(), BTreeMap::new());
        for (placed, load) in self.open_all(found, height).await? {
            let holder = if names_holders { Some(self.name_of(placed.holder).await?) } else { None };
            if placed.moment != Moment::default() {
                changed.insert((holder.clone(), placed.id.to_string()), placed.moment.time);
            }
            appointments.push(holder.into_iter().fold(placed.check(load, now), Appointment::into_visit_of));
        }
        let (day, unread, next, indexed) = Default::default();
        Ok(Appointments { height: height.0, day, changed, appointments, unread, next, indexed })
    }
}
