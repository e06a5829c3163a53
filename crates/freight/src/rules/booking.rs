//! Deciding a booking, which is one take.

use proofs::Time;
use proofs::claims::{Against, Claim, Guard, Hold, Page, Party};

use crate::error::require;
use crate::model::ask::Ask;
use crate::model::keys;
use crate::model::name::Id;
use crate::replay::survey::Survey;
use crate::rules::attempt::{Attempt, Need, Stop, or_need};
use crate::rules::doors::{Placing, Spot, Wanted};
use crate::rules::lock::Lock;
use crate::rules::order::{Doubt, DryRunSays, Order, Source, unnamed_ids};
use crate::rules::room::list;
use crate::rules::twin::Wish;
use crate::{Appointment, Error, Saved};

/// How many of a request's ids are looked up before it takes a random one.
const IDS_TRIED_MAX: usize = 8;

pub enum Booking {
    New(Box<Placing>),
    /// The request has found its twin.
    Found(Box<Saved<Appointment>>),
}

impl Attempt<'_> {
    /// The bookings that are `planned` count as made. The caller must store the record of a new one.
    pub fn book(
        &self,
        order @ Order { facility, wanted, load, .. }: &Order,
        planned: &[Spot],
    ) -> Result<Booking, Stop> {
        if let Some(Doubt::Wrong(why)) = &order.doubt {
            return Err(Error::Invalid(why.clone()).into());
        }
        let (mut survey, is_real) = (self.survey(facility, wanted.span())?, !order.source.is_dry_run());
        if order.needs_fresh_reads(self.now) {
            self.require_fresh()?;
        }
        let looks_for_twin = self.ask.looks_for_twins() || !order.source.is_alone();
        if looks_for_twin {
            survey = self.widened(survey, wanted.window())?;
            if let Some(found) = self.twin(survey, order, None)? {
                if is_real {
                    self.require_fresh()?;
                }
                return Ok(Booking::Found(found.into()));
            }
        }
        if let Some(Doubt::Unsure(why)) = &order.doubt {
            return Err(Error::Invalid(why.clone()).into());
        }
        let (resource, mut search) = (survey.site.resource(), None);
        let lock = &Lock { attempt: self, resource, load };
        if order.must_be_first || self.ask.must_be_first() {
            if is_real {
                self.require_fresh()?;
            }
            let wish = if order.source.is_alone() { Wish::Door } else { Wish::Row(order) };
            search = Some(self.check_no_second_door(lock, wish)?);
        }
        if !is_real {
            return Ok(Booking::New(self.foresee(survey, order, planned)?.into()));
        }
        let id = match self.ask.naming_key() {
            Some(request_key) => {
                let claimed = || wanted.span().in_claim().into_iter().flat_map(|span| span.pages());
                let is_alike = |claim: &Claim| claimed().any(|(_, part)| part == claim.area.span);
                self.check_is_new(&survey.views, wanted.span(), load, is_alike)?;
                self.secret()?.id_for(request_key)
            }
            None => self.unused_id(survey, self.ask, &Vec::from_iter(planned.iter().map(|it| it.id)))?,
        };
        let placing = if order.source == Source::Batch {
            self.place_as_forecast(survey, (id, order), planned)?
        } else {
            // A read under a lease may lack a twin that was confirmed before this request began, and that took no lock.
            let ([first, last], against) = (wanted.window().pages(), Against::RowsOf(self.broker));
            let pages = first.through(last).filter(|_| looks_for_twin && !self.is_fresh);
            let guards = pages.map(|page| Guard { resource: resource.clone(), page, against }).collect();
            self.place(survey, (id, order), planned, guards)?
        };
        if looks_for_twin || search.is_some() {
            lock.take(order.reach(&survey.site), search)?;
        }
        self.claim(placing.claims.clone());
        Ok(Booking::New(placing.into()))
    }

    /// Where `order`, which has no twin, would go after those that are `planned`.
    pub fn foresee(&self, survey: &Survey, order: &Order, planned: &[Spot]) -> Result<Placing, Stop> {
        self.place(survey, (Id::stand_in(planned.len()), order), planned, Vec::new())
    }

    pub fn place_as_forecast(
        &self,
        survey: &Survey,
        (id, order): (Id, &Order),
        planned: &[Spot],
    ) -> Result<Placing, Stop> {
        let mut planned = planned.to_vec();
        match &order.forecast {
            Some(DryRunSays::Gets(place)) => {
                let aimed = &order.wanting(Wanted::clone(place));
                let placed = self.place(survey, (id, aimed), &planned, Vec::new());
                if !placed.as_ref().is_err_and(Stop::is_refusal) {
                    return placed;
                }
            }
            Some(DryRunSays::Yields(reserved)) => planned.extend_from_slice(reserved),
            None => {}
        }
        self.place(survey, (id, order), &planned, Vec::new())
    }

    /// Decides the take of the new appointment `id`, which has `guards` besides its own.
    pub fn place(
        &self,
        survey: &Survey,
        (id, order): (Id, &Order),
        planned: &[Spot],
        guards: Vec<Guard>,
    ) -> Result<Placing, Stop> {
        self.check_storable(&order.load)?;
        let (survey, candidates) = self.candidates_for(survey, (id, &order.wanted), planned)?;
        require!(
            order.hold_seconds.is_none() || !candidates.needs_approval(),
            "{} approves each booking, and a request keeps its door meanwhile. Leave out hold_seconds",
            survey.site.id()
        );
        let space = self.free_space(survey.pages_read(), candidates.reach(), &[])?;
        let mut claims = self.take_door(survey, space, &candidates, id)?;
        claims.guards = list(claims.guards.into_iter().chain(guards))?;
        let lapse = |seconds| Time((self.log_time.0.div_ceil(1000) + u64::from(seconds)) * 1000);
        let hold = order.hold_seconds.map(|seconds| Hold { lapse: lapse(seconds), confirmer: Party::Holder });
        let mut placing = Placing::new(id, candidates, claims, hold, 0)?;
        placing.generation = self.lineage.generation;
        Ok(placing)
    }

    /// An id for the booking `ask` that is none of the `planned`. The transaction depends on the id's record, so no id is used twice.
    pub fn unused_id(&self, survey: &Survey, ask: &Ask, planned: &[Id]) -> Result<Id, Stop> {
        let mut tries = 0..IDS_TRIED_MAX;
        for id in unnamed_ids(ask, self.secret()?).filter(|id| !planned.contains(id)) {
            if !self.own_claims(survey, Some((Page::FIRST, &[id.tag()].into())))?.is_empty() {
                continue;
            }
            if tries.next().is_none() {
                break;
            }
            if self.row(keys::record(self.name, id))?.is_none() {
                return Ok(id);
            }
        }
        or_need(self.facts.random_ids.get(planned.len()).copied(), || Need::RandomId)
    }
}
