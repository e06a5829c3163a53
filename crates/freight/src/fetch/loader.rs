//! Runs a rule within a transaction: fetches what the rule needs, and gives the transaction what the rule has drafted.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::Tx;
use futures::future::{try_join, try_join_all};
use proofs::claims::{Claims, Kind, Page, Take};

use crate::fetch::ahead::Suspects;
use crate::fetch::survey::header_of;
use crate::model::ask::Ask;
use crate::model::booked::Booked;
use crate::model::keys;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::time::Minute;
use crate::model::title::Title;
use crate::replay::run::Which;
use crate::rules::attempt::{self, Asker, Decide, Facts, Intent, Need, Stop};
use crate::rules::order::Order;
use crate::rules::room::list;
use crate::state::known::Upcoming;
use crate::{Error, Freight};

/// One transaction's facts. Several rules can be decided on them in turn.
pub struct Loader<'a> {
    pub freight: &'a Freight,
    pub tx: &'a Tx,
    pub facts: Facts,
    /// For an edit of a plan.
    pub suspects: Option<&'a Suspects>,
    search: Option<Arc<Upcoming>>,
}

impl Freight {
    pub(crate) fn loader<'a>(&'a self, tx: &'a Tx) -> Loader<'a> {
        Loader { freight: self, tx, facts: Facts::default(), suspects: None, search: self.search_of_call() }
    }
}

impl Loader<'_> {
    pub async fn decide<T: Send>(&mut self, ask: &Ask<'_>, rule: Decide<'_, T>) -> Result<T, Error> {
        loop {
            let (decided, draft) = attempt::decide(self.asker(), ask, &self.facts, rule);
            let ended = match decided {
                Ok(answer) => Ok(answer),
                Err(Stop::Failed(error)) => Err(error),
                Err(Stop::Need(need)) => match self.fetch(ask, *need).await {
                    Ok(()) => continue,
                    Err(error) => Err(error),
                },
            };
            self.apply(draft, ended.is_ok());
            return ended;
        }
    }

    fn asker(&self) -> Asker<'_> {
        let (freight, tip) = (self.freight, self.freight.client().tip());
        Asker {
            broker: freight.broker_id(),
            name: freight.broker_name(),
            keyring: freight.keyring(),
            lineage: freight.lineage(),
            now: Minute::of_block(tip.time),
            protocol: tip.protocol,
            log_time: freight.client().log_time(),
            is_fresh: self.tx.is_fresh(),
            is_closed: freight.known().closed.get().is_some(),
        }
    }

    fn apply(&self, draft: Intent, has_answer: bool) {
        let tx = self.tx;
        draft.reads.iter().for_each(|key| tx.depend_on_key(key));
        draft.folder_read.iter().for_each(|folder| tx.depend_on(folder));
        draft.refusal_guards.into_iter().for_each(|guards| tx.guard_refusal(guards));
        if draft.needs_fresh_reads {
            tx.send_only_if_fresh();
        }
        if has_answer {
            draft.writes.into_iter().for_each(|(key, value)| tx.put(key, value));
            draft.claims.into_iter().for_each(|claims| tx.claim(claims));
        }
    }

    /// Fetches in one round all that an ordinary booking of each of `orders` needs, so that its rule runs once. A booking that no
    /// request key names comes with its likely id.
    pub async fn prefetch(&mut self, ask: &Ask<'_>, orders: &[(&Order, Option<Id>)]) -> Result<(), Error> {
        let Self { freight, tx, .. } = *self;
        let snapshot = &tx.snapshot();
        let mut reads = Vec::new();
        for &(order @ Order { facility, wanted, .. }, likely_id) in orders {
            reads.push(async move {
                let title = freight.title_to_survey(snapshot, facility, wanted.span()).await?;
                if order.needs_fresh_reads(freight.now()) {
                    tx.require_fresh()?;
                }
                let record = freight.prepare_record(tx, ask, title.resource.owner, likely_id);
                let (secret, survey) =
                    try_join(record, freight.pages(snapshot, title, wanted.span())).await?;
                Ok::<_, Error>((secret, (facility.label(), wanted.span().pages(), survey)))
            });
        }
        for (secret, survey) in try_join_all(reads).await? {
            self.facts.secret = Some(secret);
            self.facts.surveys.push(survey);
        }
        Ok(())
    }

    #[boxed]
    async fn fetch(&mut self, ask: &Ask<'_>, need: Need) -> Result<(), Error> {
        let (freight, tx, facts) = (self.freight, self.tx, &mut self.facts);
        let snapshot = &tx.snapshot();
        match need {
            Need::Fresh => tx.require_fresh()?,
            Need::Names(brokers) => {
                for broker in brokers {
                    facts.names.insert(broker, freight.name_of(broker).await?);
                }
            }
            Need::Named(name) => facts.named = Some(freight.broker_named(&name).await?),
            Need::Secret => facts.secret = Some(freight.present_key(tx, ask).await?.0),
            Need::Rows(keys) => {
                let rows = snapshot.get(&keys).await?;
                facts.rows.extend(keys.into_iter().zip(rows.iter().map(|it| it.row().cloned())));
            }
            Need::Site(id) => {
                facts.site =
                    Some((freight.site(snapshot, &id).await?, freight.lineage().date(&header_of(snapshot))));
            }
            Need::Pages(id, span) => {
                let title = freight.title_to_survey(snapshot, &id, span).await?;
                facts.surveys.push((id.label(), span.pages(), freight.pages(snapshot, title, span).await?));
            }
            Need::Ahead(id, terms, now) => {
                let suspects = self.suspects.expect("an edit has its suspects");
                facts.ahead = Some((
                    freight.survey_ahead(snapshot, &id, suspects, &terms, now).await?,
                    suspects.are_all(),
                ));
            }
            Need::Run(which) => {
                let title = freight.title(snapshot, &which.trailer, Some(which.page)).await?;
                let own = || {
                    Title::unrecorded(
                        which.trailer.clone(),
                        freight.own_resource(&which.trailer, Kind::Trailer),
                    )
                };
                facts.run =
                    Some(freight.run_survey_under(snapshot, &which, title.unwrap_or_else(own)).await?);
            }
            Need::Pallets(which) => facts.pallets = Some(freight.own_pallets(tx, &which).await?),
            Need::Stories(ids) => {
                let stories = freight.stories(snapshot, &ids).await?;
                facts.stories.extend(ids.into_iter().map(|id| (id, None)));
                facts.stories.extend(stories.into_iter().map(|story| (story.whose().1, Some(story))));
            }
            Need::Opened(wanted) => {
                let sealed =
                    wanted.iter().flat_map(|(id, index)| Some(facts.stories[id].as_ref()?.revision(*index)));
                let sealed = Vec::from_iter(sealed);
                facts.opened.extend(
                    wanted.into_iter().zip(freight.open_all(sealed, header_of(snapshot).height).await?),
                );
            }
            Need::Swept(label, page) => {
                let here = facts.surveys.iter().filter(|(at, ..)| *at == label).map(|(.., survey)| survey);
                let (survey, sheet) =
                    { here }.find_map(|it| Some((it, it.page(page)?.0))).expect("the page has been fetched");
                let swept = freight.retold(snapshot, (survey, sheet), freight.broker_id(), &[]).await?;
                facts.swept.insert((label, page), swept);
            }
            Need::Carriers(load) => {
                let carriers = freight.carriers(&load, header_of(snapshot).height).await?;
                facts.carriers.insert(load, carriers);
            }
            Need::OtherDoors(load, taker) => {
                let key = facts.secret.as_ref().expect("the lock has been read").public();
                let (search, read) = (self.search.get_or_insert_default(), (key, header_of(snapshot).height));
                let found = freight.other_doors(search, &load, &taker, read).await?;
                facts.other_doors.insert(load, found);
            }
            Need::FormerNames(stop) => {
                let names = freight.former_names(&stop, freight.present_key(tx, ask).await?).await?;
                facts.former_names.insert(stop, names);
            }
            Need::Bar(owner) => _ = facts.bars.insert(owner, freight.is_barred_by(owner).await?),
            Need::Deeds(id, run) => {
                if let Some(which) = &run {
                    freight.check_old_runs(tx, ask, which).await?;
                }
                facts.deeds = Some(freight.deeds_for(tx, &id, run.map(|which| which.page)).await?);
            }
            Need::SealedLoad(load, place, title) => {
                let (own, _) = freight.present_key(tx, ask).await?;
                facts.sealed = Some(freight.seal_to_owner(tx, &own, (&load, &place), (&title, None)).await?);
            }
            Need::SealedReason(reason, holder, facility) => {
                facts.sealed = Some(freight.seal_reason(tx, ask, (holder, &facility), &reason).await?);
            }
            Need::RandomId => facts.random_ids.push(Id::random()),
            Need::NoOtherMaker(id, run, what) => {
                freight.check_no_other_maker(snapshot, &id, run, what).await?;
                facts.has_no_other_maker = true;
            }
            Need::NoOldRequest(ids, load) => {
                freight.check_not_booked_by_version_1(ask, ids, &load).await?;
                facts.is_no_old_request = true;
            }
        }
        Ok(())
    }

    /// Seals the `load` of the new booking `id`, which makes one take at what `title` names. Returns its record, which the client stores
    /// as the marker of a request that has a key and makes one booking. Any other record is written here.
    pub async fn record(
        &self,
        ask: &Ask<'_>,
        id: Id,
        load: &Load,
        (title, claims): (&Title, &Claims),
    ) -> Result<Booked, Error> {
        let (Self { freight, tx, facts, .. }, Take { resource, wishes, .. }) = (self, &claims.takes[0]);
        let (own, place) = (
            facts.secret.as_ref().expect("a booking has read the key"),
            keys::record(freight.broker_name(), id),
        );
        let run = (resource.name.kind == Kind::Trailer).then(|| Page::of(wishes[0].span().start()));
        let sealed = freight.seal_to_owner(tx, own, (load, &place), (title, run)).await?;
        let pages = wishes.iter().flat_map(|wish| wish.span().pages()).map(|(page, _)| page);
        let record = Booked {
            tag: id.tag(),
            name: resource.name.clone(),
            pages: list(BTreeSet::from_iter(pages))?,
            sealed,
        };
        if ask.naming_key().is_none() {
            if tx.was_written(&place).await? {
                return Err(Error::Conflict(format!(
                    "the id {id}, which was drawn at random, is in use. Ask anew"
                )));
            }
            tx.put(place, client::unnamed_result(&record.to_result())?);
        }
        Ok(record)
    }

    /// The same for pallets on the run `which`.
    pub async fn record_space(
        &self,
        ask: &Ask<'_>,
        which: &Which,
        load: &Load,
        (id, claims): &(Id, Arc<Claims>),
    ) -> Result<Booked, Error> {
        let title = &self.facts.run.as_ref().expect("pallets have read their run").title;
        if !title.is_old {
            Box::pin(self.freight.check_deed_against_old_runs(self.tx, ask, which, title.resource.owner))
                .await?;
        }
        self.record(ask, *id, load, (title, claims)).await
    }
}
