//! Evicting all that one broker has to come at a facility.
//!
//! One row sweeps a whole page. A page that also has the broker's record, such as a visit that is over, gets a release for
//! each other claim. The first attempts conflict with a mark or a move that races them. Later ones conflict with nothing, so a
//! hoarder cannot hold the eviction up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use client::{Snapshot, Tx};
use parking_lot::Mutex;
use proofs::BrokerId;
use proofs::claims::{
    Against, Amendment, Change, Claim, Claims, Edit, Guard, Page, Party, Resource, Tag, Target,
};
use proofs::codec::List;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::visits::Dock;
use crate::model::remark::Remark;
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::ops::holding::mark_of;
use crate::ops::load::Load;
use crate::ops::survey::{Doors, Survey};
use crate::ops::taking::list;
use crate::ops::write::{Ask, BY_CLAIMS, Decision, Written, key_of_part};
use crate::{Error, Saved, State};

/// A transaction takes no further page that would give it more amendments than this.
const AT_ONCE: usize = 512;
/// A page with more claims to evict is swept, so that it fits in one transaction.
const RELEASES_MAX: usize = 1000;
const GUARDED_ATTEMPTS: usize = 5;
/// A transaction has no time to read pages that have more rows than this.
const ROWS_REREAD_MAX: usize = 20_000;

/// Whose appointments are to go.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EvictionRequest {
    #[schema(example = "bolt")]
    pub broker: String,
    /// Up to 200 bytes, which are sealed to the owner and that broker.
    pub reason: Option<String>,
}

/// What an eviction came to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Evicted {
    /// How many appointments it found, and evicted.
    pub evicted: usize,
}

/// What is to be evicted.
struct Hoard {
    resource: Resource,
    holder: BrokerId,
    pages: BTreeMap<Page, Doomed>,
    /// How many rows were read to find it.
    rows: usize,
}

/// What is to be evicted in one page.
struct Doomed {
    claims: Vec<(Target, Tag)>,
    is_swept: bool,
}

/// What a marker keeps of one transaction: how many appointments it evicted, and the day of the next page, if any is left.
type Progress = (usize, Option<u32>);

impl Hoard {
    fn new(survey: &Survey, holder: BrokerId, now: Minute) -> Self {
        let (resource, mut appointments) = (survey.site.resource().clone(), BTreeMap::<_, Vec<Claim>>::new());
        for claim in survey.views.iter().flat_map(|view| view.live()).filter(|claim| claim.holder == holder) {
            appointments.entry(claim.tag).or_default().push(claim.clone());
        }
        let is_to_come = |claim: &Claim| claim.live.iter().any(|area| Span::of_claim(area.span).end > now);
        appointments.retain(|_, claims| claims.iter().any(is_to_come));
        let marks = BTreeMap::from_iter(
            appointments.iter().map(|(tag, claims)| (tag, mark_of(claims, resource.owner))),
        );
        // A modified client can add claims to an appointment that is marked, so a mark spares only the earlier ones.
        let is_doomed = |claim: &&Claim| {
            marks
                .get(&claim.tag)
                .is_some_and(|mark| mark.is_none_or(|(_, at)| Target::Claim(at) < claim.target))
        };
        let mut pages = BTreeMap::new();
        for (sheet, view) in survey.sheets.iter().zip(&survey.views) {
            let own = view.live().filter(|claim| claim.holder == holder);
            let claims = Vec::from_iter(own.clone().filter(is_doomed).map(|claim| (claim.target, claim.tag)));
            let has_record = claims.len() < own.count() || view.page() <= now.page();
            let is_flooded = claims.len() > RELEASES_MAX || !sheet.has_room(holder, Party::Owner);
            if !claims.is_empty() {
                pages.insert(view.page(), Doomed { claims, is_swept: is_flooded || !has_record });
            }
        }
        Self { resource, holder, pages, rows: survey.sheets.iter().map(|sheet| sheet.counted().len()).sum() }
    }

    /// What makes `amendments` conflict with any new row about the holder in their pages, nearest first.
    fn guards(&self, amendments: &[Amendment]) -> Vec<Guard> {
        let guard =
            |page| Guard { resource: self.resource.clone(), page, against: Against::RowsOf(self.holder) };
        BTreeSet::from_iter(amendments.iter().map(|it| it.page)).into_iter().map(guard).collect()
    }

    /// One transaction's amendments, from the page of day `from` on.
    fn amendments(&self, from: u32, ruling: &Edit) -> (Vec<Amendment>, Progress) {
        let (mut amendments, mut tags) = (Vec::new(), BTreeSet::new());
        for (page, Doomed { claims, is_swept }) in self.pages.iter().filter(|(page, _)| page.day() >= from) {
            let releases = claims.iter().map(|(target, _)| Change::Of(*target, Edit::Release(None)));
            let mut changes = if *is_swept { vec![Change::Evict] } else { releases.collect() };
            changes.push(Change::Of(claims[0].0, ruling.clone()));
            if !amendments.is_empty() && amendments.len() + changes.len() > AT_ONCE {
                claims.iter().for_each(|(_, tag)| _ = tags.remove(tag));
                return (amendments, (tags.len(), Some(page.day())));
            }
            let (resource, page, holder) = (&self.resource, *page, self.holder);
            let amend =
                |change| Amendment { resource: resource.clone(), page, holder, change, is_guarded: false };
            amendments.extend(changes.into_iter().map(amend));
            tags.extend(claims.iter().map(|(_, tag)| *tag));
        }
        (amendments, (tags.len(), None))
    }
}

impl Dock {
    /// Evicts each appointment that a broker has here which has not ended or been marked. Bar the broker first, or it can book
    /// and move meanwhile. Each 256 days take one transaction.
    pub async fn evict_all(
        &self,
        EvictionRequest { broker, reason }: &EvictionRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Evicted>, Error> {
        let reason = &Load::of_reason(reason.as_deref())?;
        let request = ("evict all", self.id.folded(), Load::folded(broker), reason);
        key_of_part(request_key, 0)?;
        let hoard = &match Box::pin(self.hoard(broker)).await {
            Err(trouble @ Error::Client(_)) => return Err(trouble.under_key(request_key)),
            found => found.map(Mutex::new),
        };
        let (mut all, mut next, mut nth) = (Saved::now(Evicted { evicted: 0 }, None), Some(0), 0);
        while let Some(from) = next {
            let key = key_of_part(request_key, nth)?;
            let ask = &Ask::of(key.as_deref(), &request)?.sealing();
            let attempts = &AtomicUsize::new(0);
            let body = |tx: Tx| {
                Box::pin(async move {
                    let hoard = hoard.as_ref().map_err(Error::clone)?;
                    let holder = hoard.lock().holder;
                    let reason = self.seal_reason(&tx, ask, holder, reason.as_ref()).await?;
                    let is_guarded = attempts.fetch_add(1, Relaxed) < GUARDED_ATTEMPTS
                        && hoard.lock().rows <= ROWS_REREAD_MAX;
                    if is_guarded {
                        let present = Box::pin(self.hoard_at(&tx.snapshot(), holder)).await?;
                        *hoard.lock() = present;
                    }
                    let hoard = hoard.lock();
                    let (amendments, progress) =
                        hoard.amendments(from, &Remark::ruling(State::Evicted, reason.as_ref()));
                    if !amendments.is_empty() {
                        let guards =
                            List::first_of(hoard.guards(&amendments).into_iter().filter(|_| is_guarded));
                        tx.claim(Claims { amendments: list(amendments)?, guards, ..Claims::default() });
                    }
                    Ok(Decision::storing(progress, &progress))
                })
            };
            let part: Saved<Progress> = match self.freight.write(ask, &BY_CLAIMS, body).await {
                Err(trouble) if nth > 0 => {
                    return Err(Error::unfinished(&format!("some days are left: {trouble}")));
                }
                Ok(Written::Now(progress, receipt)) => Saved::now(progress, receipt.as_deref()),
                written => written?.stored(ask)?.0,
            };
            let (evicted, later) = part.value;
            if later.is_some_and(|later| later <= from) {
                return Err(ask.planted());
            }
            (next, nth) = (later, nth + 1);
            all = part.with(Evicted { evicted: all.value.evicted.saturating_add(evicted) });
        }
        Ok(all)
    }

    /// A hoarder can fill more pages than a transaction has time to read, so they are read before it.
    async fn hoard(&self, broker: &str) -> Result<Hoard, Error> {
        let (freight, snapshot) = (&self.freight, &self.freight.snapshot().await?);
        self.owned(snapshot).await?;
        let holder = freight.broker_named(broker).await?;
        self.check_may_evict(snapshot).await?;
        self.hoard_at(snapshot, holder).await
    }

    async fn hoard_at(&self, snapshot: &Snapshot, holder: BrokerId) -> Result<Hoard, Error> {
        let (freight, title) = (&self.freight, self.owned(snapshot).await?);
        let wanted = [(title, vec![[freight.now().minus(DAY_MINUTES).page(), Page::LAST]])];
        Ok(Hoard::new(&freight.surveys(snapshot, &wanted, Doors::All).await?[0], holder, freight.now()))
    }
}
