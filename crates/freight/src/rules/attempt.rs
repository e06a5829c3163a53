//! What a rule has to go on, and what it may ask for.
//!
//! A rule reads only [`Facts`]. If those lack something, the rule stops with a [`Need`], and is run again from the start once that has
//! been fetched. All that it would have its transaction do goes into an [`Intent`], so an attempt that stops has no effect.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use proofs::claims::{self, Claim, Claims, GUARDS_MAX, Guard, Label, PUBLICATIONS_MAX, Page, Resource, View};
use proofs::codec::List;
use proofs::row::Row;
use proofs::{BrokerId, Folder, Height, Key, Protocol, Rule, Time, Value};

use crate::model::ask::Ask;
use crate::model::keyring::Keyring;
use crate::model::lineage::{Dated, Lineage};
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::site::{Published, Site, SiteRules};
use crate::model::stop::StopName;
use crate::model::time::{Minute, Span};
use crate::model::title::Title;
use crate::replay::appointment::no_appointment;
use crate::replay::filing::Retold;
use crate::replay::frozen;
use crate::replay::run::{OwnPallets, RunSurvey, Which};
use crate::replay::story::{Opened, Story};
use crate::replay::survey::Survey;
use crate::{Error, SealingKey};

/// Who asks, and when.
#[derive(Clone)]
pub struct Asker<'a> {
    pub broker: BrokerId,
    pub name: &'a str,
    pub keyring: Arc<Keyring>,
    pub lineage: Lineage,
    /// The date and the version of the newest block that is known.
    pub now: Minute,
    pub protocol: Protocol,
    /// The latest time that a quorum is known to have signed.
    pub log_time: Time,
    /// Whether the facts reflect every write that was confirmed before the request began.
    pub is_fresh: bool,
    /// Whether the log is known to be closed.
    pub is_closed: bool,
}

/// What has been proved so far, as of the height at which one transaction reads. Each [`Need`] fills one field.
#[derive(Default)]
pub struct Facts {
    pub names: BTreeMap<BrokerId, String>,
    pub named: Option<BrokerId>,
    /// The broker's announced sealing key.
    pub secret: Option<SealingKey>,
    /// The newest write to each key, if there has been one.
    pub rows: BTreeMap<Key, Option<Row>>,
    pub site: Option<(Option<Arc<Site>>, Dated)>,
    /// Each of a facility, from one page to another.
    pub surveys: Vec<(Label, [Page; 2], Survey)>,
    /// With whether it has every page to come.
    pub ahead: Option<(Survey, bool)>,
    pub run: Option<RunSurvey>,
    pub pallets: Option<Vec<OwnPallets>>,
    pub stories: BTreeMap<Id, Option<Story>>,
    pub opened: BTreeMap<(Id, usize), Opened>,
    pub swept: BTreeMap<(Label, Page), Arc<Retold>>,
    pub carriers: BTreeMap<LoadAt, (Page, BTreeSet<Id>)>,
    pub other_doors: BTreeMap<LoadAt, Arc<OtherDoors>>,
    pub former_names: BTreeMap<StopName, Vec<Id>>,
    pub bars: BTreeMap<BrokerId, bool>,
    pub deeds: Option<List<claims::Name, PUBLICATIONS_MAX>>,
    pub sealed: Option<Value>,
    pub random_ids: Vec<Id>,
    pub has_no_other_maker: bool,
    pub is_no_old_request: bool,
}

/// A facility, and the fingerprints of a load.
pub type LoadAt = (Resource, BTreeSet<u64>);

/// What a rule lacks. To fetch it may itself end the request, as when there is no such facility.
pub enum Need {
    /// Reads that reflect every write which was confirmed before the request began.
    Fresh,
    Names(Vec<BrokerId>),
    /// The broker that a caller means by this name.
    Named(String),
    Secret,
    Rows(Vec<Key>),
    Site(Name),
    /// The pages of a facility that this span touches.
    Pages(Name, Span),
    /// The pages of a facility in which these terms may strand an appointment that has not ended by then, or allow one again.
    Ahead(Name, SiteRules, Minute),
    Run(Which),
    Pallets(Which),
    Stories(Vec<Id>),
    /// Some revisions of stories that have been fetched, with their loads.
    Opened(Vec<(Id, usize)>),
    /// The broker's claims in a page that has been fetched, with those that a bulk eviction has swept.
    Swept(Label, Page),
    /// The appointments that may have had the load, of those in the pages from some first one on.
    Carriers(LoadAt),
    OtherDoors(LoadAt, Taker),
    /// The names that a stop's row has under the broker's earlier sealing keys.
    FormerNames(StopName),
    /// Whether this owner has barred the broker.
    Bar(BrokerId),
    /// The deeds with which the facility is made, or else the trailer of this run.
    Deeds(Name, Option<Which>),
    /// A load that is sealed for this key, to the broker and to the owner of a facility.
    SealedLoad(Load, Key, Title),
    /// An owner's reason that is sealed to the holder of an appointment at this facility.
    SealedReason(Load, BrokerId, Name),
    RandomId,
    /// That no other broker made the facility or the run, which is described so, in an earlier protocol version.
    NoOtherMaker(Name, Option<Page>, String),
    /// That the request key did not make one of these bookings of the load, under another spelling in an earlier protocol version.
    NoOldRequest(Vec<Id>, Load),
}

/// Who has taken the lock of a load.
pub struct Taker {
    /// The search whose name is in each of the load's keys, if there is one.
    pub search: Option<Value>,
    /// No one has taken it after this height.
    pub last: Height,
}

/// The appointments with a door that may carry a load at a facility, but for any that the request has booked meanwhile.
pub struct OtherDoors {
    /// What the request writes to the locks that it takes.
    pub search: [u8; 8],
    /// Each at its first revision and at its newest.
    pub ends: Vec<[Opened; 2]>,
    /// Which of them is in the way. That is the same for all of a batch's rows for the load, so it is worked out once.
    pub in_the_way: OnceLock<Option<usize>>,
}

/// Why a rule has given no answer.
pub enum Stop {
    Need(Box<Need>),
    Failed(Error),
}

/// What a transaction is to do. Of a rule that has failed, only what that rests on counts.
#[derive(Default)]
pub struct Intent {
    /// Any write to one of these is a conflict.
    pub reads: Vec<Key>,
    pub folder_read: Option<Folder>,
    pub writes: Vec<(Key, Value)>,
    pub claims: Option<Arc<Claims>>,
    /// A refusal stays true unless one of these is tripped.
    pub refusal_guards: Option<List<Guard, GUARDS_MAX>>,
    pub needs_fresh_reads: bool,
}

/// One run of a rule.
pub struct Attempt<'a> {
    asker: Asker<'a>,
    pub ask: &'a Ask<'a>,
    pub facts: &'a Facts,
    pub draft: RefCell<Intent>,
}

/// One request's rule, with that request's fields.
pub type Decide<'a, T> = &'a (dyn Fn(&Attempt) -> Result<T, Stop> + Sync);

/// Decides the request `ask` by its `rule`. The same arguments always give the same result.
pub fn decide<T>(asker: Asker, ask: &Ask, facts: &Facts, rule: Decide<T>) -> (Result<T, Stop>, Intent) {
    let attempt = Attempt { asker, ask, facts, draft: RefCell::default() };
    (rule(&attempt), attempt.draft.into_inner())
}

/// What has been `found`, or else the `need` of it.
pub fn or_need<T>(found: Option<T>, need: impl FnOnce() -> Need) -> Result<T, Stop> {
    found.ok_or_else(|| Stop::Need(need().into()))
}

impl<E: Into<Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl Stop {
    /// Whether the facts rule the request out. Anything else must be passed on.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Failed(error) if !matches!(error, Error::Client(_)))
    }
}

impl Taker {
    pub fn is(&self, search: &[u8]) -> bool {
        self.search.as_ref().is_some_and(|it| it.as_bytes() == search)
    }
}

impl<'a> Deref for Attempt<'a> {
    type Target = Asker<'a>;

    fn deref(&self) -> &Asker<'a> {
        &self.asker
    }
}

impl Attempt<'_> {
    pub fn claim(&self, claims: impl Into<Arc<Claims>>) {
        self.draft.borrow_mut().claims = Some(claims.into());
    }

    pub fn put(&self, key: Key, value: Value) {
        self.draft.borrow_mut().writes.push((key, value));
    }

    pub fn depend_on_key(&self, key: Key) {
        self.draft.borrow_mut().reads.push(key);
    }

    pub fn require_fresh(&self) -> Result<(), Stop> {
        self.draft.borrow_mut().needs_fresh_reads = true;
        or_need(self.is_fresh.then_some(()), || Need::Fresh)
    }

    /// Refuses `what` unless the log has that `rule` of protocol version 4.
    pub fn require_rule(&self, rule: Rule, what: &str) -> Result<(), Stop> {
        if self.protocol.has(rule) {
            return Ok(());
        }
        self.require_fresh()?;
        Err(Error::Conflict(format!(
            "{what} cannot be saved until the federation runs protocol version 4, since gateways of release 0.2.0 would lose or \
             misread that. Finish the upgrade by running `harborline upgrade ready` for each peer"
        ))
        .into())
    }

    /// Refuses a `load` of which release 0.2.0 would drop a part if it edited that.
    pub fn check_storable(&self, load: &Load) -> Result<(), Stop> {
        match load.private.is_some() || load.stop.is_some() {
            true => self.require_rule(Rule::PrivateFields, "a stop or a private field"),
            false => Ok(()),
        }
    }

    pub fn secret(&self) -> Result<&SealingKey, Stop> {
        or_need(self.facts.secret.as_ref(), || Need::Secret)
    }

    /// Has the names of all of `brokers` fetched together, so that [`Self::name_of`] stops for none.
    pub fn meet(&self, brokers: impl IntoIterator<Item = BrokerId>) -> Result<(), Stop> {
        let unknown =
            BTreeSet::from_iter(brokers.into_iter().filter(|it| !self.facts.names.contains_key(it)));
        or_need(unknown.is_empty().then_some(()), || Need::Names(Vec::from_iter(unknown)))
    }

    pub fn name_of(&self, broker: BrokerId) -> Result<String, Stop> {
        or_need(self.facts.names.get(&broker).cloned(), || Need::Names(vec![broker]))
    }

    pub fn is_barred_by(&self, owner: BrokerId) -> Result<bool, Stop> {
        or_need(self.facts.bars.get(&owner).copied(), || Need::Bar(owner))
    }

    pub fn parties(&self, title: &Title) -> Result<[String; 2], Stop> {
        Ok([self.name_of(title.parties()[0])?, self.name_of(title.parties()[1])?])
    }

    /// The newest write to each of `keys`, which may be a deletion. The transaction does not depend on them.
    pub fn rows(&self, keys: &[Key]) -> Result<Vec<Option<&Row>>, Stop> {
        let rows = keys.iter().map(|key| self.facts.rows.get(key).map(Option::as_ref)).collect();
        or_need(rows, || Need::Rows(keys.into()))
    }

    /// The same for one key, on which the transaction depends.
    pub fn row(&self, key: Key) -> Result<Option<&Row>, Stop> {
        let row = self.rows(std::slice::from_ref(&key))?[0];
        self.depend_on_key(key);
        Ok(row)
    }

    /// The pages of the facility `id` that `span` touches.
    pub fn survey(&self, id: &Name, span: Span) -> Result<&Survey, Stop> {
        let is_it =
            |(label, pages, _): &&(Label, _, _)| *pages == span.pages() && label.as_str() == id.folded();
        or_need(self.facts.surveys.iter().find(is_it).map(|(.., survey)| survey), || {
            Need::Pages(id.clone(), span)
        })
    }

    /// `survey`, unless that lacks a page of `span`, and else a survey of that span.
    pub fn widened<'s>(&'s self, survey: &'s Survey, span: Span) -> Result<&'s Survey, Stop> {
        if survey.covers(span) { Ok(survey) } else { self.survey(&survey.site.title.id, span) }
    }

    /// The plan of `site`, or why it has none that can be booked.
    pub fn published<'s>(&self, site: &'s Site) -> Result<&'s Published, Stop> {
        match site.usable() {
            Some(published) => Ok(published),
            None => Err(site.why_unusable(self.parties(&site.title)?).into()),
        }
    }

    /// Those of `ids` that are this broker's appointments, in order of id.
    pub fn stories(&self, ids: &BTreeSet<Id>) -> Result<Vec<&Story>, Stop> {
        let unread = Vec::from_iter(ids.iter().copied().filter(|id| !self.facts.stories.contains_key(id)));
        or_need(unread.is_empty().then_some(()), || Need::Stories(unread))?;
        Ok(ids.iter().flat_map(|id| &self.facts.stories[id]).collect())
    }

    /// Those of them that are at the facility of `survey`. An owner can give a claim that has the id of an appointment elsewhere.
    pub fn stories_at(&self, survey: &Survey, ids: &BTreeSet<Id>) -> Result<Vec<&Story>, Stop> {
        let mut stories = self.stories(ids)?;
        stories.retain(|story| story.is_at(survey.site.resource()));
        Ok(stories)
    }

    pub fn story(&self, id: Id) -> Result<&Story, Stop> {
        self.stories(&[id].into())?.pop().ok_or_else(|| no_appointment(self.name, &id.to_string()).into())
    }

    /// Each of these revisions, which are a story and an index, with its load.
    pub fn opened(&self, revisions: &[(&Story, usize)]) -> Result<Vec<&Opened>, Stop> {
        let wanted = Vec::from_iter(revisions.iter().map(|(story, index)| (story.whose().1, *index)));
        let sealed =
            BTreeSet::from_iter(wanted.iter().copied().filter(|it| !self.facts.opened.contains_key(it)));
        or_need(sealed.is_empty().then_some(()), || Need::Opened(Vec::from_iter(sealed)))?;
        Ok(wanted.iter().map(|it| &self.facts.opened[it]).collect())
    }

    pub fn deeds(
        &self,
        id: &Name,
        run: Option<&Which>,
    ) -> Result<List<claims::Name, PUBLICATIONS_MAX>, Stop> {
        or_need(self.facts.deeds.clone(), || Need::Deeds(id.clone(), run.cloned()))
    }

    pub fn check_owner(&self, what: String, owner: BrokerId) -> Result<(), Stop> {
        if owner == self.broker {
            Ok(())
        } else {
            Err(Error::NotOwner { what, owner: self.name_of(owner)? }.into())
        }
    }

    /// Refuses to act as the owner of `what`, which is the facility `id` or the trailer's `run`, if another broker made it.
    pub fn check_no_other_maker(&self, id: &Name, run: Option<Page>, what: String) -> Result<(), Stop> {
        or_need(self.facts.has_no_other_maker.then_some(()), || Need::NoOtherMaker(id.clone(), run, what))
    }

    /// Fails if a request whose key has no marker may yet repeat a booking of `load` in `views`. Only one that `is_alike` can be that.
    pub fn check_is_new(
        &self,
        views: &[View],
        span: Span,
        load: &Load,
        is_alike: impl Fn(&Claim) -> bool,
    ) -> Result<(), Stop> {
        match frozen::booked_within(views, self.broker, span, is_alike)
            .filter(|_| !self.facts.is_no_old_request)
        {
            Some(ids) => or_need(None, || Need::NoOldRequest(ids, load.clone())),
            None => Ok(()),
        }
    }
}
