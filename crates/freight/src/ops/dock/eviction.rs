//! Evicting all that one broker has to come at a facility.
//!
//! Every transaction reads its pages again, and conflicts with any mark since. The first attempts also conflict with the
//! holder's own changes. Later ones do not, so a hoarder cannot hold the eviction up. The answer is counted afterwards, from
//! the rows that were committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use async_recursion::async_recursion as boxed;
use client::{Snapshot, Tx};
use proofs::claims::{Against, Claim, Entry, Page};
use proofs::{Height, Position};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::fetch::copies::unswept;
use crate::fetch::survey::Doors;
use crate::model::ask::{Ask, Decision, key_of_part};
use crate::model::load::Load;
use crate::model::remark::Remark;
use crate::model::time::DAY_MINUTES;
use crate::ops::dock::visits::Dock;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::replay::judge::Judged;
use crate::replay::survey::Survey;
use crate::rules::hoard::{Hoard, around};
use crate::{Error, Saved, State};

/// So many attempts at each transaction conflict with the holder's changes, and so follow an appointment that moves.
const FOLLOWING_ATTEMPTS: usize = 5;
/// Visits end only on whole minutes, so this many transactions of one request are late only on a log that keeps stalling.
const LATE_ATTEMPTS_MAX: usize = 8;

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
    /// How many appointments it ended.
    pub evicted: usize,
    /// How many the broker still had afterwards that were neither over nor marked. The broker booked or moved those meanwhile,
    /// or protocol version 1 booked them with an earlier owner.
    pub remaining: usize,
}

/// What a marker keeps of one transaction: the day at which it began, and the one at which the next begins.
type Progress = (u32, Option<u32>);

/// The transactions of one request so far.
struct Committed {
    first: Page,
    positions: BTreeSet<Position>,
}

impl Dock {
    /// Evicts each appointment that a broker has here which has not ended or been marked. Bar the broker first, or it can book
    /// and move meanwhile. A large hoard takes several transactions.
    #[boxed]
    pub async fn evict_all(
        &self,
        EvictionRequest { broker, reason }: &EvictionRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Evicted>, Error> {
        let reason = &Load::of_reason(reason.as_deref())?;
        let mut request = ("evict all", self.id.folded(), Load::folded(broker), reason);
        let lowered = &Ask::of(request_key, &request)?;
        request.2 = self.freight.exact_name(broker, lowered).await?.unwrap_or(request.2);
        let hoard = &match Box::pin(self.hoard(broker)).await {
            Err(trouble @ Error::Client(_)) => return Err(trouble.under_key(request_key)),
            found => found,
        };
        let mut committed = Committed { first: self.yesterday(), positions: BTreeSet::new() };
        let (mut last, mut next, mut nth, mut lates) = (Saved::now((), None), Some(Page::FIRST), 0, 0);
        while let Some(from) = next {
            let key = key_of_part(request_key, nth)?;
            let ask = &Ask::of(key.as_deref(), &request)?.sealing();
            let part: Saved<Progress> = match Box::pin(self.evict_some(ask, hoard, from, reason.as_ref()))
                .await
            {
                // A visit has ended while the transaction was on its way, and is now spared.
                Err(trouble) if trouble.is_past_deadline() && lates < LATE_ATTEMPTS_MAX => {
                    lates += 1;
                    continue;
                }
                Err(trouble) if nth > 0 => {
                    let left = match Box::pin(self.count(hoard, &committed)).await {
                        Ok(it) => {
                            format!("{} appointments remain, after {} were evicted", it.remaining, it.evicted)
                        }
                        Err(_) => "some appointments may remain".into(),
                    };
                    return Err(Error::unfinished(&format!("{left}: {trouble}")));
                }
                Ok(Written::Now(progress, None)) => last.clone().with(progress),
                written => {
                    let (part, position) = written.map_err(Error::of_one_part)?.stored(ask)?;
                    committed.positions.insert(position);
                    part
                }
            };
            let page = |day| Page::new(day).filter(|page| *page >= from).ok_or_else(|| ask.planted());
            committed.first = committed.first.min(page(part.value.0)?);
            (next, nth) = (part.value.1.map(page).transpose()?, nth + 1);
            last = part.with(());
        }

        let counted = &Box::pin(self.count(hoard, &committed)).await;
        let unfinished =
            |trouble| Error::unfinished(&format!("what it evicted has not been counted: {trouble}"));
        let Some(key) = key_of_part(request_key, nth)? else {
            return counted.clone().map(|count| last.with(count)).map_err(unfinished);
        };
        // A last marker gives every repeat the same counts.
        let ask = &Ask::of(Some(&key), &request)?;
        let store =
            |_: Tx| async { counted.clone().map(|it| Decision::storing(it, &it)).map_err(unfinished) };
        let written = self.freight.write(ask, &BY_CLAIMS, store).await.map_err(unfinished)?;
        Ok(last.with(written.stored(ask)?.0.value))
    }

    /// One transaction, which begins at the page `from`.
    async fn evict_some(
        &self,
        ask: &Ask<'_>,
        hoard: &Result<Hoard, Error>,
        from: Page,
        reason: Option<&Load>,
    ) -> Result<Written<Progress>, Error> {
        let (attempts, from) = (&AtomicUsize::new(0), from.max(self.yesterday()));
        let body = |tx: Tx| {
            Box::pin(async move {
                let hoard = hoard.as_ref().map_err(Error::clone)?;
                let (holder, horizon) = (hoard.holder, hoard.horizon(from));
                let reason = match reason {
                    Some(reason) => {
                        Some(self.freight.seal_reason(&tx, ask, (holder, &self.id), reason).await?)
                    }
                    None => None,
                };
                // An owner marks its own appointments by rows that it signs as their holder.
                let follows =
                    attempts.fetch_add(1, Relaxed) < FOLLOWING_ATTEMPTS || holder == hoard.resource.owner;
                let against = if follows { Against::RowsOf(holder) } else { Against::OwnersRowsOn(holder) };
                let pages = [around(from).next().unwrap_or(from), horizon.unwrap_or(Page::LAST)];
                let survey = Box::pin(self.pages(&tx.snapshot(), pages)).await?;
                let hoard = Hoard::new(&survey, holder, self.freight.now());
                let (batch, ruling) =
                    (hoard.batch(from, horizon), Remark::ruling(State::Evicted, reason.as_ref()));
                let progress = (from.day(), batch.next.map(Page::day));
                if let Some(claims) = hoard.claims(batch, &ruling, against)? {
                    tx.claim(survey.admit(self.freight.broker_id(), claims)?);
                }
                Ok(Decision::storing(progress, &progress))
            })
        };
        match hoard {
            Ok(Hoard { resource, holder, .. }) if *holder == resource.owner => {
                Box::pin(self.freight.write_as_owner(resource, ask, &BY_CLAIMS, body)).await
            }
            _ => self.freight.write(ask, &BY_CLAIMS, body).await,
        }
    }

    /// How many appointments the `committed` transactions ended, and how many are left. A release ends nothing if its claim had
    /// just lapsed or been given up.
    async fn count(&self, hoard: &Result<Hoard, Error>, committed: &Committed) -> Result<Evicted, Error> {
        let &Hoard { holder, .. } = hoard.as_ref().map_err(Error::clone)?;
        if committed.positions.first().is_some_and(|position| position.height == Height(0)) {
            return Err(Error::Conflict(
                "the request began before a restore. Send it under a new key".into(),
            ));
        }
        let snapshot = &self.freight.at_tip().snapshot().await?;
        let survey = self.pages(snapshot, [committed.first, Page::LAST]).await?;
        let is_swept = |page| survey.page(page).is_some_and(|(sheet, _)| sheet.evicted(holder).is_some());
        let whole = Box::pin(unswept(snapshot, &survey, is_swept)).await?;
        let whole = Vec::from_iter(whole.iter().map(|sheet| sheet.at(survey.time)));
        let views = BTreeMap::from_iter(survey.views.iter().chain(&whole).map(|view| (view.page(), view)));
        let is_ours = |entry @ Entry { position: at, .. }: &Entry| {
            // An imported row has a height of an earlier log.
            self.freight.lineage().height_of(entry.moment()).is_some()
                && committed.positions.contains(&Position { height: at.height, index: at.index })
        };
        let judged =
            survey.judge_each(views.values().flat_map(|it| it.claims()).filter(|it| it.holder == holder));
        let is_evicted = |claims: &&[Claim]| {
            !claims.iter().any(Claim::is_live) && claims.iter().filter_map(Claim::ending).any(is_ours)
        };
        let evicted = judged.values().map(Judged::claims).filter(is_evicted).count();
        let remaining = Hoard::new(&survey, holder, self.freight.now()).appointments;
        Ok(Evicted { evicted, remaining })
    }

    /// A hoarder can fill more pages than a transaction has time to read, so they are all read once beforehand.
    async fn hoard(&self, broker: &str) -> Result<Hoard, Error> {
        let (freight, snapshot) = (&self.freight, &self.freight.snapshot().await?);
        self.owned(snapshot).await?;
        let holder = freight.broker_named(broker).await?;
        Box::pin(freight.check_no_other_maker(snapshot, &self.id, None, format!("facility {}", self.id)))
            .await?;
        Ok(Hoard::new(&self.pages(snapshot, [self.yesterday(), Page::LAST]).await?, holder, freight.now()))
    }

    /// The first page that an appointment which has not ended can be in.
    fn yesterday(&self) -> Page {
        self.freight.now().minus(DAY_MINUTES).page()
    }

    async fn pages(&self, snapshot: &Snapshot, pages: [Page; 2]) -> Result<Survey, Error> {
        let wanted = [(self.owned(snapshot).await?, vec![pages])];
        Ok(self.freight.surveys(snapshot, &wanted, Doors::All).await?.remove(0))
    }
}
