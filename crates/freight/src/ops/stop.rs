//! A load's stops, by its firm's own names for them.

use async_recursion::async_recursion as boxed;
use client::Tx;
use proofs::Height;
use proofs::claims::Awards;
use proofs::outcome::{Receipt, Verdict};

use crate::error::quoted;
use crate::fetch::loader::Loader;
use crate::model::ask::{Ask, Decision};
use crate::model::name::Id;
use crate::ops::synced::Synced;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::rules::attempt::Decide;
use crate::rules::order::unnamed_ids;
use crate::rules::stop::{Act, After, Intent, StopChange};
use crate::rules::stop_order::{StopOrder, StopRequest};
use crate::state::stop_turns::Arrival;
use crate::{Appointment, Error, Freight, Saved};

/// What a request key's marker keeps: the change, whether that adopted, and the appointment's id and the index of its revision.
type Stored = (StopChange, bool, Option<(String, usize)>);

impl Loader<'_> {
    /// Decides a `rule` about `stop`, after one round of the reads that it is likely to need. Only one that `may_book` reads an id's record.
    pub async fn decide_stop<T: Send>(
        &mut self,
        (ask, stop): (&Ask<'_>, &StopOrder),
        may_book: bool,
        rule: Decide<'_, T>,
    ) -> Result<T, Error> {
        // A keeper sees the stop's hidden name, so that must be hidden by the present key.
        self.tx.require_fresh()?;
        if let Some(order) = stop.order.as_ref().filter(|order| !stop.is_cancelled && !order.is_wrong()) {
            let likely_key = may_book.then(|| self.freight.likely_key(self.tx)).flatten();
            self.prefetch(ask, &[(order, likely_key.and_then(|key| unnamed_ids(ask, &key).next()))]).await?;
        }
        self.decide(ask, rule).await
    }

    /// Seals the load of a stop's appointment, if that is new.
    pub async fn record_stop(&self, ask: &Ask<'_>, (intent, after): &(Intent, After)) -> Result<(), Error> {
        if let (Act::Book(load), After::Placing(it)) = (&intent.act, after) {
            self.record(ask, it.id, load, (&it.site().title, &it.claims)).await?;
        }
        Ok(())
    }

    fn stored(&self, (intent, after): &(Intent, After)) -> Stored {
        let revisions =
            |id: Id| self.facts.stories.get(&id).into_iter().flatten().map(|it| it.last() + 1).sum::<usize>();
        let revision = match (&intent.act, after) {
            (Act::Keep(kept), After::Standing(it)) if it.sequence == kept.found.placed.sequence => {
                Some((it.id, revisions(it.id) - 1))
            }
            (Act::Book(_), After::Placing(it)) => Some((it.id, 0)),
            (Act::Keep(kept), _) => Some((kept.found.placed.id, revisions(kept.found.placed.id))),
            _ => intent.ending.as_ref().map(|it| (it.id, revisions(it.id))),
        };
        (intent.change(), intent.is_adopting, revision.map(|(id, nth)| (id.digits(), nth)))
    }
}

impl Freight {
    /// Makes the `stop` of `load` match `request`: it books, moves, edits or leaves alone. If it is refused, what stood still stands.
    ///
    /// A stop that has no appointment adopts one that its load has at that facility. One that the facility's owner has evicted stays
    /// so until it asks for another time: see [`Synced::has_lost_door`].
    #[boxed]
    pub async fn put_stop(
        &self,
        (load, stop): (&str, &str),
        request: &StopRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Synced>, Error> {
        let arrival = self.known().stop_turns.arrive(false);
        self.sync_stop(&arrival, &StopOrder::parse((load, stop), request)?, request_key).await
    }

    /// Cancels the appointment of the `stop` of `load`, and forgets the stop. One that has no appointment needs no write.
    #[boxed]
    pub async fn cancel_stop(
        &self,
        (load, stop): (&str, &str),
        request_key: Option<&str>,
    ) -> Result<Saved<Synced>, Error> {
        let arrival = self.known().stop_turns.arrive(false);
        self.sync_stop(&arrival, &StopOrder::cancelling((load, stop))?, request_key).await
    }

    /// The appointment of the `stop` of `load`, even if it has been evicted. The read is always proved fresh.
    #[boxed]
    pub async fn stop(&self, (load, stop): (&str, &str)) -> Result<Appointment, Error> {
        let wanted = &StopOrder::cancelling((load, stop))?;
        let found = self.look_at(wanted, &|it| it.last_of(wanted, it.stop_row(&wanted.name)?)).await?;
        let found = found.filter(|it| it.placed.is_listed());
        let none =
            || Error::NotFound(format!("stop {} of load {} has no appointment", quoted(stop), quoted(load)));
        found.map(|it| it.placed.check(Some(it.load), self.now())).ok_or_else(none)
    }

    /// Decides a `rule` about `stop`, and sends nothing.
    pub(crate) async fn look_at<T: Send>(&self, stop: &StopOrder, rule: Decide<'_, T>) -> Result<T, Error> {
        let ask = &stop.ask(None)?;
        let body = |tx: Tx| async move {
            self.loader(&tx).decide_stop((ask, stop), false, rule).await.map(Decision::of)
        };
        match self.rehearse(ask, body).await? {
            Written::Now(decided, _) => Ok(decided),
            Written::Earlier(..) => unreachable!("a request with no key has no marker"),
        }
    }

    #[boxed]
    pub(crate) async fn sync_stop(
        &self,
        arrival: &Arrival,
        stop: &StopOrder,
        request_key: Option<&str>,
    ) -> Result<Saved<Synced>, Error> {
        let ask = &stop.ask(request_key)?;
        let turns = &self
            .turns_at(arrival, vec![&stop.name], Some(stop))
            .await
            .map_err(|it| it.under_key(request_key))?;
        if !turns.may_write(&stop.name) {
            return Err(Error::Overtaken);
        }
        let body = |tx: Tx| async move {
            let mut loader = self.loader(&tx);
            let decided = loader.decide_stop((ask, stop), true, &|it| it.sync(stop, &[])).await?;
            loader.record_stop(ask, &decided).await?;
            let stored = loader.stored(&decided);
            turns.undecided.set(decided.0.writes());
            Ok(Decision::storing(decided, &stored))
        };
        match turns.undecided.until(self.write(ask, &BY_CLAIMS, body).await)? {
            Written::Now(decided, receipt) => Ok(self.synced(stop, &decided, (receipt.as_deref(), 0))),
            Written::Earlier(stored, marker) => {
                let stored = serde_json::from_slice(&stored).map_err(|_| ask.planted())?;
                Box::pin(self.synced_earlier(ask, stored, marker.height))
                    .await
                    .map_err(|it| ask.unverified(it))
            }
        }
    }

    /// What the transaction of `receipt` has made of `stop`, whose first take was number `nth`.
    pub(crate) fn synced(
        &self,
        stop: &StopOrder,
        decided: &(Intent, After),
        (receipt, nth): (Option<&Receipt>, usize),
    ) -> Saved<Synced> {
        let grants = if let Some(Verdict::Claimed(grants)) = receipt.map(Receipt::verdict) {
            grants
        } else {
            Awards::default()
        };
        let header = receipt.map_or_else(|| self.client().tip(), |it| it.header().clone());
        Saved::now(Synced::new(stop, decided, (grants, nth), (header.time, header.protocol)), receipt)
    }

    /// The answer to a request that was saved at `height`, with what has become of its appointment since.
    async fn synced_earlier(
        &self,
        ask: &Ask<'_>,
        (change, adopted, revision): Stored,
        height: Height,
    ) -> Result<Saved<Synced>, Error> {
        let synced = |appointment| Synced::bare(change, appointment, adopted);
        let Some((id, nth)) = revision else { return Ok(Saved::earlier(synced(None), height)) };
        // The marker may have been read under a lease, and the answer says what has become of the appointment since.
        let snapshot = &self.snapshot().await?;
        let story = self.story(snapshot, Id::parse(&id).ok_or_else(|| ask.planted())?).await?;
        if nth > story.last() {
            return Err(ask.planted());
        }
        let (first, load) = self.open_one(story.revision(nth), snapshot).await?;
        let (newest, its_load) = self.open_one(story.newest(), snapshot).await?;
        let (first, now) = (first.show(load), newest.check(its_load, self.now()));
        let current =
            (now.version != first.version || now.stranded != first.stranded).then(|| synced(Some(now)));
        Ok(Saved { current, ..Saved::earlier(synced(Some(first)), height) })
    }
}
