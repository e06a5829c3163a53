//! Finding the appointments at a facility, whoever holds them. Its pages name each one, whatever its holder has filed.

use std::collections::BTreeSet;

use async_recursion::async_recursion as boxed;
use client::Snapshot;
use futures::future::BoxFuture;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::BrokerId;
use proofs::claims::{Page, PageRows, Target, View};
use proofs::read::Sieve;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::quoted;
use crate::fetch::copies::unswept;
use crate::fetch::stories::Sighted;
use crate::fetch::stride::Stride;
use crate::fetch::survey::Doors;
use crate::model::ask::Ask;
use crate::model::day::parse_day;
use crate::model::name::{Id, Name};
use crate::model::site::no_facility;
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::model::title::Title;
use crate::ops::listing::{Listing, Part, Query, Source};
use crate::replay::parts;
use crate::replay::story::Story;
use crate::replay::stretch::page_of;
use crate::replay::survey::{Survey, counted};
use crate::{Appointment, Appointments, Error, Freight, Search, State};

/// One facility, as its owner works with it. Every method fails with [`Error::NotOwner`] for any other broker.
#[derive(Clone)]
pub struct Dock {
    pub(super) freight: Freight,
    pub(super) id: Name,
}

/// Where to look for a visitor's appointment. Its id alone will do, unless a modified client has copied that.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Whereabouts {
    /// The broker that booked it.
    pub holder: Option<String>,
    /// The day on which it starts. Only that day is then read.
    pub day: Option<String>,
}

/// The requests that wait for a facility's owner.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Waiting {
    /// The certified height at which the count is proved.
    pub height: u64,
    /// How many there are, on any day.
    pub waiting: usize,
}

/// A claim that has ever been made, and the appointment that it was for.
pub(super) struct Sighting {
    pub holder: BrokerId,
    pub id: Id,
    pub page: Page,
    pub target: Target,
}

pub fn by_appointment(sightings: impl IntoIterator<Item = Sighting>) -> Sighted {
    let mut sighted = Sighted::new();
    for Sighting { holder, id, page, .. } in sightings {
        sighted.entry((holder, id)).or_default().insert(page);
    }
    sighted
}

/// The first and the last page that those days touch, by any clocks.
pub fn pages_of(days: [Date; 2]) -> [Page; 2] {
    let [first, last] = days.map(|day| Span::of_day(day, &TimeZone::UTC));
    Span { start: first.start.minus(14 * 60), end: last.end.plus(12 * 60) }.pages()
}

/// Finds the visits that have had a claim in some pages.
struct Visitors {
    dock: Dock,
    rest: [Page; 2],
    is_first: bool,
    /// Leaves out those that had ended by then.
    since: Option<Minute>,
}

impl Source for Visitors {
    fn read<'a>(&'a mut self, query: &'a Query) -> BoxFuture<'a, Result<Part, Error>> {
        Box::pin(async move {
            let (Query { snapshot, wanted, .. }, dock) = (query, &self.dock);
            let Stride { pages, rest, .. } = dock.stride(snapshot, self.rest).await?;
            let mut sighted = by_appointment(dock.sightings(snapshot, vec![pages]).await?.1);
            if wanted.has_cancelled() {
                dock.add_old_cancellations(snapshot, pages, &mut sighted).await?;
            }
            let found = parts::visits(&dock.stories(snapshot, sighted).await?);
            let mut part = Part { found, is_last: rest.is_none(), ..Part::default() };
            part.keep_starts(pages, self.is_first);
            part.found.retain(|it| self.since.is_none_or(|since| it.span.end > since));
            part.found = query.admitted(part.found).await?;
            (self.rest, self.is_first) = (rest.unwrap_or(self.rest), false);
            Ok(part)
        })
    }
}

impl Freight {
    /// This broker's facility `id`.
    pub fn dock(&self, id: &str) -> Result<Dock, Error> {
        Ok(Dock { freight: self.clone(), id: Name::new("facility", id)? })
    }
}

impl Dock {
    /// Every broker's appointments here that `search` asks for. Without a day, it looks from 24 hours ago on.
    #[boxed]
    pub async fn visits(&self, search: &Search) -> Result<Appointments, Error> {
        self.listing(search).await?.whole().await
    }

    /// The same, to be read in pieces.
    #[boxed]
    pub async fn listing(&self, search: &Search) -> Result<Listing, Error> {
        let (wanted, since) = (search.parse()?, self.freight.now().minus(DAY_MINUTES));
        if !wanted.admits_facility(&self.id.label()) {
            return Err(Error::Conflict(format!("this list is of {}: leave `facility` out", self.id)));
        }
        let ([first, last], since) = (wanted.pages(), (wanted.days == [None; 2]).then_some(since));
        let rest = [since.map_or(first, |since| first.max(since.page()).min(last)), last];
        let query = Query { names_holders: true, ..self.freight.query(wanted).await? };
        Ok(query.listing(Visitors { dock: self.clone(), rest, is_first: true, since }))
    }

    /// The first stride of this facility's `pages`.
    pub(super) async fn stride(&self, snapshot: &Snapshot, pages: [Page; 2]) -> Result<Stride, Error> {
        let range = counted(&self.owned(snapshot).await?.resource, pages, 0, Sieve::counted);
        Box::pin(Stride::first_of(snapshot, pages, &[range])).await
    }

    /// Counts the requests that wait for approval. That opens no load.
    #[boxed]
    pub async fn waiting(&self) -> Result<Waiting, Error> {
        let snapshot = &self.freight.snapshot().await?;
        let wanted = [(self.owned(snapshot).await?, vec![[self.freight.now().page(), Page::LAST]])];
        let survey = Box::pin(self.freight.surveys(snapshot, &wanted, Doors::Named)).await?.remove(0);
        let requests = survey.members_stretches().into_iter().filter(|it| it.state == State::Requested);
        Ok(Waiting { height: survey.header.height.0, waiting: requests.count() })
    }

    /// One appointment here, in any state.
    #[boxed]
    pub async fn visit(&self, id: &str, whereabouts: &Whereabouts) -> Result<Appointment, Error> {
        let (id, day) = (self.parse_id(id)?, whereabouts.day.as_deref().map(parse_day).transpose()?);
        let snapshot = &self.freight.snapshot().await?;
        let sighted = self.locate(snapshot, id, whereabouts.holder.as_deref(), day).await?;
        let found = vec![parts::visit(&self.story(snapshot, id, &sighted).await?, None, day)];
        Ok(self.freight.opened(snapshot, found, true).await?.appointments.remove(0))
    }

    pub(super) fn no_visit(&self, id: &str) -> Error {
        Error::NotFound(format!("{} has no appointment {}", self.id, quoted(id)))
    }

    pub(super) fn parse_id(&self, id: &str) -> Result<Id, Error> {
        Id::parse(id).ok_or_else(|| self.no_visit(id))
    }

    pub(super) async fn owned(&self, snapshot: &Snapshot) -> Result<Title, Error> {
        let title =
            self.freight.title(snapshot, &self.id, None).await?.ok_or_else(|| no_facility(&self.id))?;
        self.freight.check_owner(format!("facility {}", self.id), title.resource.owner).await.map(|()| title)
    }

    /// A survey of some `ranges` of pages, and every claim there that has an id.
    pub(super) async fn sightings(
        &self,
        snapshot: &Snapshot,
        ranges: Vec<[Page; 2]>,
    ) -> Result<(Survey, Vec<Sighting>), Error> {
        let wanted = [(self.owned(snapshot).await?, ranges)];
        let survey = Box::pin(self.freight.surveys(snapshot, &wanted, Doors::All)).await?.remove(0);
        let claims = survey.views.iter().flat_map(View::claims);
        let mut all =
            BTreeSet::from_iter(claims.map(|claim| (claim.holder, claim.tag, page_of(claim), claim.target)));
        // A survey lacks the claims that were evicted in bulk.
        for entry in Box::pin(unswept(snapshot, &survey, |_| true)).await?.iter().flat_map(PageRows::counted)
        {
            if let Some((tag, ..)) = entry.fact.claim() {
                all.insert((entry.holder, tag, entry.page, Target::Claim(entry.position)));
            }
        }
        let sighting = |(holder, tag, page, target)| {
            Some(Sighting { holder, id: Id::of_claim(tag, target)?, page, target })
        };
        Ok((survey, all.into_iter().filter_map(sighting).collect()))
    }

    /// Adds what was cancelled in those `pages` under protocol version 1, which left nothing there.
    pub(super) async fn add_old_cancellations(
        &self,
        snapshot: &Snapshot,
        pages: [Page; 2],
        sighted: &mut Sighted,
    ) -> Result<(), Error> {
        let title = self.owned(snapshot).await?;
        for (whose, pages) in Box::pin(self.freight.old_cancellations_at(snapshot, &title, pages)).await? {
            sighted.entry(whose).or_default().extend(pages);
        }
        Ok(())
    }

    /// Each holder of an appointment `id`, with its pages. The past is left unread only if `holder` has one that is recent.
    pub(super) async fn locate(
        &self,
        snapshot: &Snapshot,
        id: Id,
        holder: Option<&str>,
        day: Option<Date>,
    ) -> Result<Sighted, Error> {
        let holder = match holder {
            Some(name) => Some(Box::pin(self.freight.broker_named(name)).await?),
            None => None,
        };
        let recent = self.freight.now().minus(2 * DAY_MINUTES).page();
        let ranges = match (day, holder) {
            (Some(day), _) => vec![pages_of([day; 2])],
            (None, Some(_)) => vec![[recent, Page::LAST], [Page::FIRST, recent]],
            (None, None) => vec![[Page::FIRST, Page::LAST]],
        };
        for pages in ranges {
            let (mut sightings, mut rest) = (Vec::new(), Some(pages));
            while let Some(pages) = rest {
                let step = async {
                    let stride = self.stride(snapshot, pages).await?;
                    let (_, all) = self.sightings(snapshot, vec![stride.pages]).await?;
                    sightings.extend(all.into_iter().filter(|it| it.id == id));
                    Ok::<_, Error>(stride.rest)
                };
                rest = client::in_passing(Box::pin(step)).await?;
            }
            let mut sighted = by_appointment(sightings);
            if sighted.is_empty() {
                self.add_old_cancellations(snapshot, pages, &mut sighted).await?;
            }
            sighted.retain(|whose, _| whose.1 == id && holder.is_none_or(|holder| holder == whose.0));
            if !sighted.is_empty() {
                return Ok(sighted);
            }
        }
        Err(self.no_visit(&id.to_string()))
    }

    /// The same before the write `ask`, since a rival can fill more pages than a transaction has time to search. A refusal is left
    /// for that write to give, and to store.
    pub(super) async fn locate_for(
        &self,
        ask: &Ask<'_>,
        id: Id,
        holder: Option<&str>,
        day: Option<Date>,
    ) -> Result<Result<Sighted, Error>, Error> {
        let snapshot = &self.freight.snapshot().await.map_err(|trouble| trouble.under_key(ask.key()))?;
        match self.locate(snapshot, id, holder, day).await {
            Err(trouble @ Error::Client(_)) => Err(trouble.under_key(ask.key())),
            located => Ok(located),
        }
    }

    pub(super) async fn stories(&self, snapshot: &Snapshot, sighted: Sighted) -> Result<Vec<Story>, Error> {
        Box::pin(self.freight.stories_at(snapshot, &self.id, sighted)).await
    }

    /// The story of the appointment `id` that has been [located](Self::locate). It is refused if several brokers have that id.
    pub(super) async fn story(&self, snapshot: &Snapshot, id: Id, sighted: &Sighted) -> Result<Story, Error> {
        if let [(one, _), (other, _), ..] = Vec::from_iter(sighted.keys().copied())[..] {
            let (one, other) = (self.freight.name_of(one).await?, self.freight.name_of(other).await?);
            return Err(Error::Conflict(format!(
                "{one} and {other} both have an appointment {id}: name its `holder`"
            )));
        }
        self.stories(snapshot, sighted.clone()).await?.pop().ok_or_else(|| self.no_visit(&id.to_string()))
    }
}
