//! Generated histories of a facility or two, with real seats and no processes. The requests of one block all read the same state, and race.

mod stops;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use fixtures::Log;
use fixtures::claims::dock;
use proofs::claims::{Entry, Kind, Page, Resource};
use proofs::codec::List;
use proofs::outcome::Verdict;
use proofs::row::Row;
use proofs::transaction::{Basis, Part, Read, SignedTransaction, Write};
use proofs::{BrokerId, Height, Key, Value};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::attempt::{self, Asker, Decide, Facts, Intent, Need, OtherDoors, Stop};
use super::booking::Booking;
use super::doors::{Placing, Wanted};
use super::order::Order;
use super::plan::Edit;
use super::visit::Destination;

use crate::model::ask::{Ask, Parsing};
use crate::model::booked::{Booked, MovedTo};
use crate::model::keys;
use crate::model::lineage::Lineage;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::pair::PairKeys;
use crate::model::site::Site;
use crate::model::time::{Minute, Span};
use crate::model::title::Title;
use crate::replay::filing::{self, Filed, Whose};
use crate::replay::generation::Generation;
use crate::replay::judge::{Judged, Scope};
use crate::replay::story::{Opened, Story};
use crate::replay::survey::Survey;
use crate::{
    Appointment, AppointmentRequest, Error, Keyring, LoadChanges, MoveRequest, Plan, SealingKey, State,
    Stranding,
};

const OWNER: u32 = 0;
const LIMIT: usize = 6;
const FACILITIES: [&str; 2] = ["ord", "dtw"];
/// Only forms and first stops book these, and they are two loads.
const FORMS_LOADS: [&str; 4] = ["48213-01", "48213-1", "7.000", "7"];

/// The state at one height. Every load is sealed under one key, and a request's record is always a row of its own.
struct Proved {
    surveys: Vec<Arc<Survey>>,
    stories: BTreeMap<Whose, Story>,
}

#[derive(Default)]
struct World {
    log: Log,
    booked: BTreeSet<Whose>,
    facilities: usize,
    /// How often every broker has replaced its sealing key.
    rekeyings: u32,
}

/// A transaction, and the bookings or the move that it makes, in the order of its takes.
type Sent = (SignedTransaction, Vec<(u32, Placing)>);

static SEALING: LazyLock<(Key, PairKeys, [SealingKey; 1])> =
    LazyLock::new(|| (Key::new("a/b").unwrap(), PairKeys::default(), [secret(99)]));

fn facility(nth: usize) -> Name {
    Name::new("facility", FACILITIES[nth]).unwrap()
}

fn resource(id: &Name) -> Resource {
    Resource { name: id.of_kind(Kind::Facility), owner: BrokerId(OWNER) }
}

fn secret(seed: u32) -> SealingKey {
    SealingKey::from_seed([seed as u8; 32])
}

fn sealed(load: &Load) -> Value {
    let (place, pairs, [key]) = &*SEALING;
    load.seal(place, pairs, key, key.public())
}

fn opened(story: &Story, index: usize) -> Opened {
    let (placed, (place, pairs, keys)) = (story.revision(index), &*SEALING);
    let text =
        placed.remarks.load.as_ref().or(placed.sealed.as_ref()).and_then(|it| pairs.open(place, it, keys));
    (placed, text.and_then(|text| Load::open(&text, place, pairs, keys)))
}

/// The row that leads to the appointment of `placing`, which is new.
fn record(broker: u32, placing: &Placing, load: &Load) -> (Key, Value) {
    let wishes = placing.claims.takes[0].wishes.iter();
    let pages = BTreeSet::from_iter(wishes.flat_map(|it| it.span().pages()).map(|(page, _)| page));
    let (tag, name) = (placing.id.tag(), placing.site().resource().name.clone());
    let booked = Booked { tag, name, pages: List::first_of(pages), sealed: sealed(load) };
    (keys::record(&format!("b{broker}"), placing.id), client::unnamed_result(&booked.to_result()).unwrap())
}

/// Evenings and nights, so that many appointments cross midnight.
pub fn start(random: &mut StdRng) -> Minute {
    Minute::parse("2027-02-01T21:00:00Z").unwrap().plus(30 * random.random_range(0..10))
}

fn utc(minute: Minute) -> String {
    minute.in_zone(&jiff::tz::TimeZone::UTC)
}

impl World {
    fn row(&self, key: &Key) -> Option<Row> {
        self.log.list(&key.folder()).into_iter().find(|row| row.key == *key)
    }

    fn new(facilities: usize) -> Self {
        Self::on(Log::default(), facilities)
    }

    fn on(log: Log, facilities: usize) -> Self {
        let mut world = Self { log, facilities, ..Self::default() };
        for nth in 0..facilities {
            world.log.submit(world.log.deed(OWNER, &resource(&facility(nth)).name).sign());
        }
        for nth in 0..facilities {
            world
                .log
                .submit(world.save_plan(&world.proved(), &facility(nth), &["A", "B", "C"], false).unwrap().0);
        }
        world
    }

    fn survey(&self, id: &Name) -> Arc<Survey> {
        let dock = resource(id);
        let (rows, header) = (self.log.list(&dock.folder()), self.log.certified(self.log.tip.id.height.0));
        let title = Title::new(id, None, &[self.row(&dock.name.deed_key())]).unwrap();
        let namings = Vec::from_iter(rows.iter().filter(|it| dock.lane_names().contains(&it.key)).cloned());
        let site = Site::new(title, &namings, rows.iter().find(|it| it.key == dock.plan_key(None)));
        let first = Minute::parse("2027-01-31T00:00:00Z").unwrap().page();
        Arc::new(Survey::new(site.into(), header, first.through(Page::LAST).take(4), &[rows.into()], []))
    }

    fn proved(&self) -> Proved {
        let (surveys, mut stories) =
            (Vec::from_iter((0..self.facilities).map(|nth| self.survey(&facility(nth)))), BTreeMap::new());
        let file = |&whose @ (holder, id): &Whose| {
            let holder = format!("b{}", holder.0);
            let booked = Booked::parse(&self.row(&keys::record(&holder, id)).unwrap()).unwrap();
            let moved =
                self.row(&keys::pages(&holder, id)).and_then(|it| MovedTo::parse(&it)).unwrap_or_default();
            let pages = booked.pages.iter().chain(moved.0.iter()).copied().collect();
            let facility = Name::of_label(&booked.name.label).unwrap();
            (whose, Filed { facility, pages, booked: Some(booked), old: None })
        };
        let mut all = Vec::from_iter(self.booked.iter().map(file));
        for survey in &surveys {
            let mut filed =
                BTreeMap::from_iter(all.extract_if(.., |(_, it)| it.facility == *survey.site.id()));
            let (retold, pages) = (BTreeMap::new(), survey.views.iter().map(|it| (it.page(), it)).collect());
            // Each round of a reader's follows one more link.
            let mut has_more = true;
            while std::mem::take(&mut has_more) {
                for (whose, rows) in filing::rows_of(survey, &filed, &retold) {
                    let its = &mut filed.get_mut(&whose).unwrap().pages;
                    rows.leads(&pages, BrokerId(OWNER))
                        .pages
                        .into_iter()
                        .for_each(|it| has_more |= its.insert(it));
                }
            }
            let judge =
                |(whose, rows): (Whose, _)| (whose, survey.judge(whose.0, rows, Scope::Whole(&pages)));
            let mut claims =
                BTreeMap::from_iter(filing::rows_of(survey, &filed, &retold).into_iter().map(judge));
            // A page has only the start of a long note, and its holder's copy has all of it.
            for note in claims.values_mut().flat_map(Judged::notes_mut) {
                *note =
                    Entry::parse_copy(&self.row(&note.copy_key(survey.site.resource())).unwrap()).unwrap().1;
            }
            let generation = &Generation { number: 0, beginnings: Arc::default() };
            stories.extend(filing::stories(survey, filed, claims, generation).map(|it| (it.whose(), it)));
        }
        Proved { surveys, stories }
    }

    /// What the loader does, with no waiting.
    fn decide<T>(
        &self,
        proved: &Proved,
        (broker, ask): (u32, &Ask),
        rule: Decide<T>,
    ) -> Result<(T, Intent), Error> {
        let (header, name, mut facts) = (&proved.surveys[0].header, &format!("b{broker}"), Facts::default());
        let keys = Vec::from_iter((0..=self.rekeyings).map(|nth| secret(broker + 10 * nth)));
        let survey = |id: &Name| proved.surveys.iter().find(|it| it.site.id() == id).unwrap();
        let asker = Asker {
            broker: BrokerId(broker),
            name,
            keyring: Keyring { keys: keys.clone(), height: Height(0) }.into(),
            lineage: Lineage::default(),
            now: Minute::of_block(header.time),
            protocol: header.protocol,
            log_time: header.time,
            is_fresh: true,
            is_closed: false,
        };
        let own = |id: &Id| proved.stories.get(&(BrokerId(broker), *id));
        for _ in 0..40 {
            let need = match attempt::decide(asker.clone(), ask, &facts, rule) {
                (Ok(answer), draft) => return Ok((answer, draft)),
                (Err(Stop::Failed(error)), _) => return Err(error),
                (Err(Stop::Need(need)), _) => *need,
            };
            match need {
                Need::Names(all) => facts.names.extend(all.iter().map(|it| (*it, format!("b{}", it.0)))),
                Need::Secret => facts.secret = keys.last().cloned(),
                Need::Rows(keys) => facts.rows.extend(keys.iter().map(|key| (key.clone(), self.row(key)))),
                Need::Site(id) => {
                    facts.site = Some((Some(survey(&id).site.clone()), asker.lineage.date(header)))
                }
                Need::Pages(id, span) => {
                    facts.surveys.push((id.label(), span.pages(), Survey::clone(survey(&id))))
                }
                Need::Ahead(id, ..) => facts.ahead = Some((Survey::clone(survey(&id)), true)),
                Need::Stories(ids) => facts.stories.extend(ids.iter().map(|id| (*id, own(id).cloned()))),
                Need::Opened(all) => {
                    facts.opened.extend(all.iter().map(|it| (*it, opened(own(&it.0).unwrap(), it.1))))
                }
                Need::OtherDoors(load, _) => {
                    let live = proved
                        .stories
                        .values()
                        .filter(|it| it.whose().0.0 == broker && *it.survey.site.resource() == load.0)
                        .filter(|it| it.newest().state.holds_door());
                    let ends = live.map(|it| [opened(it, 0), opened(it, it.last())]).collect();
                    let others =
                        OtherDoors { search: client::entropy(), ends, in_the_way: Default::default() };
                    facts.other_doors.insert(load, others.into());
                }
                Need::SealedLoad(load, ..) => facts.sealed = Some(sealed(&load)),
                Need::FormerNames(stop) => {
                    let names = keys.iter().rev().skip(1).map(|key| stop.hidden_by(key)).collect();
                    facts.former_names.insert(stop, names);
                }
                Need::Bar(owner) => {
                    let account = self.log.tip.registry.account(owner).unwrap();
                    facts.bars.insert(owner, account.bars(BrokerId(broker)));
                }
                Need::RandomId => facts.random_ids.push(Id::random()),
                Need::NoOtherMaker(..) => facts.has_no_other_maker = true,
                _ => panic!("no request here needs that"),
            }
        }
        panic!("a rule keeps asking for what it has been given")
    }

    fn sign(&self, broker: u32, draft: Intent) -> Option<SignedTransaction> {
        let origin = draft.claims.as_ref().and_then(|claims| claims.origin_key());
        let mut signing = match draft.claims {
            Some(claims) => self.log.claim(broker, Arc::unwrap_or_clone(claims)),
            None if draft.writes.is_empty() => return None,
            None => self.log.draft(broker, ""),
        };
        if let Some(key) = origin {
            signing = signing.showing(key.as_str(), self.log.prove(key.as_str()));
        }
        let write = |(key, value)| Write { key, value: Some(value), basis: Basis::Unread };
        let reads = BTreeSet::from_iter(draft.reads)
            .into_iter()
            .map(Read::Key)
            .chain(draft.folder_read.map(Read::Folder));
        signing.offer.common = Part {
            reads: List::first_of(reads),
            writes: List::first_of(draft.writes.into_iter().map(write)),
        };
        Some(signing.sign())
    }

    fn submit<T>(&self, proved: &Proved, broker: u32, rule: Decide<T>) -> Option<Sent> {
        let (_, draft) = self.decide(proved, (broker, &Ask::of(None, &()).unwrap()), rule).ok()?;
        Some((self.sign(broker, draft)?, Vec::new()))
    }

    fn save_plan(&self, proved: &Proved, id: &Name, doors: &[&str], requires_approval: bool) -> Option<Sent> {
        let hours = BTreeMap::from(
            ["mon", "tue", "wed", "thu", "fri", "sat", "sun"].map(|it| (it, ["00:00", "24:00"])),
        );
        let plan =
            json!({"name": "ord", "time_zone": "UTC", "slot_minutes": 30, "doors": doors, "hours": hours});
        let plan = Plan {
            limit_per_day: Some(LIMIT as u32),
            requires_approval,
            ..serde_json::from_value(plan).unwrap()
        };
        let (plan, replaces) = (&|_: Option<&Plan>| Ok(plan.clone()), Default::default());
        let edit =
            &Edit { id, plan, replaces, stranding: Stranding::Allow, is_blind: false, retried_since: None };
        self.submit(proved, OWNER, &|it| it.save_plan(edit))
    }

    fn book(&self, proved: &Proved, broker: u32, random: &mut StdRng) -> Option<Sent> {
        let (nonce, first) = (random.random::<u64>(), start(random));
        let (key, load) = match random.random_range(0..3) {
            0 => (None, "L"),
            1 => (Some(nonce.to_string()), "L"),
            _ => (Some(format!("harborline-first:{nonce}")), *FORMS_LOADS.choose(random).unwrap()),
        };
        let request = AppointmentRequest {
            door: [None, None, Some("A".into())].choose(random).unwrap().clone(),
            latest_start: random.random_bool(0.3).then(|| utc(first.plus(120))),
            hold_seconds: random.random_bool(0.3).then(|| random.random_range(1..3)),
            ..AppointmentRequest::new("ord", &utc(first), 30 * random.random_range(1..4), load)
        };
        let order = &Order::parse(&request, &mut Parsing::under(None)).unwrap();
        let decided =
            self.decide(proved, (broker, &order.ask(key.as_deref()).unwrap()), &|it| it.book(order, &[]));
        let (Booking::New(placing), mut draft) = decided.ok()? else { return None };
        draft.writes.push(record(broker, &placing, &order.load));
        Some((self.sign(broker, draft)?, vec![(broker, *placing)]))
    }

    /// Adds a block of all that has been `sent`, and checks it. Says of each transaction whether it has committed.
    fn run(&mut self, proved: &mut Proved, sent: Vec<Sent>, seed: u64) -> Vec<bool> {
        let ((sent, placed), mut answers): ((Vec<_>, Vec<_>), _) = (sent.into_iter().unzip(), Vec::new());
        let verdicts = self.log.add(&sent);
        for (verdict, placed) in verdicts.iter().zip(placed) {
            let Some(Verdict::Claimed(grants)) = verdict else { continue };
            for (nth, (broker, placing)) in placed.into_iter().enumerate() {
                let whose = (BrokerId(broker), placing.id);
                self.booked.insert(whose);
                answers.push((whose, placing.granted(*grants, proved.surveys[0].header.protocol, nth, None)));
            }
        }
        let before = std::mem::replace(proved, self.proved());
        proved.check(&before, seed);
        for (whose, answer) in answers {
            let revision = proved.stories[&whose].revision(answer.sequence as usize);
            assert_eq!(gist(answer), gist(revision.show(None)), "seed {seed}");
        }
        verdicts
            .into_iter()
            .map(|it| matches!(it, Some(Verdict::Claimed(_) | Verdict::Committed { .. })))
            .collect()
    }

    fn request(&self, proved: &Proved, random: &mut StdRng) -> Option<Sent> {
        let story = Vec::from_iter(proved.stories.values()).choose(random).copied();
        let Some(story) = story.filter(|_| random.random_bool(0.6)) else {
            return self.book(proved, random.random_range(0..3), random);
        };
        let (BrokerId(broker), id) = story.whose();
        match random.random_range(0..14) {
            0..4 => {
                let (start, minutes) =
                    (utc(start(random)), [None, Some(60)].choose(random).copied().unwrap());
                let wanted = &Wanted::parse(&mut Parsing::under(None), &start, minutes, None).unwrap();
                let to = &MoveRequest { start, door: None, minutes, replaces: None, give_up_approval: true };
                let ask = &Ask::of(None, &()).unwrap();
                let (decision, draft) =
                    self.decide(proved, (broker, ask), &|it| it.move_to(id, wanted, to)).ok()?;
                Some((self.sign(broker, draft)?, vec![(broker, decision.value.0)]))
            }
            4 => self.submit(proved, broker, &|it| it.cancel(id, None)),
            5 | 6 => self.submit(proved, broker, &|it| it.confirm(id)),
            7 => {
                let details = json!({"n": random.random::<u8>()}).as_object().cloned();
                let changes = &LoadChanges { details, ..Default::default() };
                self.submit(proved, broker, &|it| it.edit_load(id, changes))
            }
            8..11 => {
                let state = *[State::Booked, State::Arrived, State::Completed, State::NoShow, State::Evicted]
                    .choose(random)
                    .unwrap();
                self.submit(proved, OWNER, &|it| {
                    it.rule((story.survey.site.id(), story), (state, None, None), (None, None))
                })
            }
            11 | 12 => {
                let to = &Destination {
                    start: random.random_bool(0.7).then(|| start(random)),
                    minutes: *[None, Some(30), Some(120)].choose(random).unwrap(),
                    door: random.random_bool(0.3).then(|| Name::new("door", "B").unwrap()),
                };
                let ask = &Ask::of(None, &()).unwrap();
                let (decision, draft) =
                    self.decide(proved, (OWNER, ask), &|it| it.move_visit(story, to, (None, None))).ok()?;
                Some((self.sign(OWNER, draft)?, vec![(broker, decision.value)]))
            }
            _ => self.save_plan(
                proved,
                story.survey.site.id(),
                &["A", "B", "C"][random.random_range(0..2)..],
                random.random_bool(0.3),
            ),
        }
    }
}

/// All that a caller is shown of a revision, but for its load and whether it is stranded.
fn gist(it: Appointment) -> impl PartialEq + std::fmt::Debug {
    (it.id, it.door, it.start, it.minutes, it.state, it.sequence, it.version, it.lapses_at)
}

impl Proved {
    fn check(&self, before: &Self, seed: u64) {
        let stretches = Vec::from_iter(self.surveys.iter().flat_map(|it| it.stretches()));
        assert!(
            stretches.iter().all(|it| it.state != State::Queued),
            "seed {seed}: an honest claim is queued"
        );
        let (mut days, mut forms) = (BTreeMap::<_, usize>::new(), Vec::<(_, Load)>::new());
        for (whose, story) in &self.stories {
            let all = story.revisions();
            assert!(all.iter().zip(0..).all(|(it, nth)| it.sequence == nth), "seed {seed}");
            for (earlier, now) in before.stories.get(whose).into_iter().flat_map(Story::revisions).zip(&all) {
                assert_eq!(
                    gist(earlier.show(None)),
                    gist(now.show(None)),
                    "seed {seed}: history has changed"
                );
            }
            let (newest, load) = opened(story, story.last());
            let its = stretches.iter().filter(|it| (it.holder, it.id) == (whose.0, Some(whose.1)));
            let kept = Span { end: newest.freed.unwrap_or(newest.span.end), ..newest.span };
            assert_eq!(
                Vec::from_iter(its.map(|it| (&it.door, it.span))),
                Vec::from_iter(
                    (newest.state.holds_door() && kept.start < kept.end).then_some((&newest.door, kept))
                ),
                "seed {seed}: the facility's day disagrees with an appointment"
            );
            if newest.state.holds_door() {
                let place = (whose.0, newest.site.id().label());
                // The limit does not bind an owner, and counts no time that has been freed.
                let is_owners = all.iter().any(|it| it.remarks.is_moved_by_owner || it.freed.is_some());
                *days.entry((place.clone(), newest.day())).or_default() += usize::from(!is_owners);
                let load = load.unwrap();
                let is_second = forms.iter().any(|(its, other)| *its == place && other.is_same(&load));
                assert!(!is_second, "seed {seed}: load {} has a second door", load.load);
                forms.extend(FORMS_LOADS.contains(&&*load.load).then_some((place, load)));
            }
        }
        assert!(days.values().all(|count| *count <= LIMIT), "seed {seed}: {days:?}");
    }
}

#[test]
fn requests_that_race_keep_every_rule_and_each_answer_is_a_revision() {
    let (mut changes, mut conflicts, mut owners_moves) = (BTreeSet::new(), 0, 0);
    for seed in 0..24 {
        let (mut world, random) = (World::new(1), &mut StdRng::seed_from_u64(seed));
        let mut proved = world.proved();
        for _ in 0..20 {
            let sent = (0..8).filter_map(|_| world.request(&proved, random)).collect();
            conflicts +=
                world.run(&mut proved, sent, seed).iter().filter(|has_committed| !**has_committed).count();
        }
        let rows = world.log.list(&dock().folder());
        assert!(rows.iter().filter_map(Entry::parse).count() > 20, "seed {seed} has saved little");
        for revision in proved.stories.values().flat_map(Story::revisions) {
            owners_moves += usize::from(revision.remarks.is_moved_by_owner);
            changes.insert(revision.change.to_string());
        }
    }
    assert!(owners_moves > 50, "only {owners_moves} revisions follow an owner's move");
    assert!(changes.len() >= 12 && conflicts > 100, "only {changes:?}, and {conflicts} conflicts");
}

#[test]
fn marks_and_moves_that_race_while_visits_run_keep_every_rule() {
    let (mut freed, mut retaken) = (0, 0);
    for seed in 0..24 {
        let time = Minute::parse("2027-02-01T22:10:00Z").unwrap().time();
        let founding = proofs::genesis::Founding { time, ..Log::default().genesis.founding().clone() };
        let mut world = World::on(Log::new(Arc::new(proofs::Genesis::new(founding).unwrap())), 1);
        let (mut proved, random) = (world.proved(), &mut StdRng::seed_from_u64(seed));
        for _ in 0..20 {
            let mut sent = Vec::from_iter((0..8).filter_map(|_| world.request(&proved, random)));
            for story in proved.stories.values().filter(|it| it.newest().freed.is_some()) {
                let rule: Decide<_> = &|it| {
                    it.rule((story.survey.site.id(), story), (State::Arrived, None, None), (None, None))
                };
                sent.extend(random.random_bool(0.4).then(|| world.submit(&proved, OWNER, rule)).flatten());
            }
            world.run(&mut proved, sent, seed);
        }
        for all in proved.stories.values().map(Story::revisions) {
            freed += all.iter().filter(|it| it.freed.is_some()).count();
            retaken += all.windows(2).filter(|it| it[0].freed.is_some() && it[1].freed.is_none()).count();
        }
    }
    assert!(freed > 20 && retaken > 5, "only {freed} freed, and {retaken} taken anew");
}

/// A gateway of 0.2.0 that edits a load would drop them.
#[test]
fn private_fields_are_refused_until_the_log_runs_version_4() {
    let log = Log::new(fixtures::found_on(proofs::Protocol::V3, &[(1, 1); 4], fixtures::settings()));
    let mut world = World { log, facilities: 1, ..World::default() };
    world.log.submit(world.log.deed(OWNER, &resource(&facility(0)).name).sign());
    world.log.submit(world.save_plan(&world.proved(), &facility(0), &["A"], false).unwrap().0);
    let book = |private: Option<serde_json::Value>| {
        let plain = AppointmentRequest::new("ord", "2027-02-01T21:00:00Z", 60, "L");
        let request = AppointmentRequest { private: private.and_then(|it| it.as_object().cloned()), ..plain };
        let order = &Order::parse(&request, &mut Parsing::under(None)).unwrap();
        world.decide(&world.proved(), (1, &order.ask(None).unwrap()), &|it| it.book(order, &[])).map(drop)
    };
    book(None).unwrap();
    let refusal = book(Some(json!({"rate": 900}))).unwrap_err().to_string();
    assert!(refusal.contains("version 4"), "{refusal}");
}

/// Markers keep a digest of this text.
#[test]
fn a_bookings_text_is_the_one_that_release_0_2_0_digests() {
    for details in [json!({}), json!({"z": [{"b": 1.0, "a": "\"é\n"}], "a": 2.5})] {
        for (load_type, hold_seconds) in [(None, None), (Some("Reefer".to_owned()), Some(60))] {
            let plain = AppointmentRequest::new("ORD", "2027-02-01T21:00:00Z", 60, "L");
            let request = AppointmentRequest {
                details: details.as_object().cloned(),
                load_type,
                hold_seconds,
                ..plain
            };
            let order = Order::parse(&request, &mut Parsing::under(None)).unwrap();
            let plain = json!(("book", "ord", order.wanted.canonical(), &order.load));
            let form = hold_seconds
                .map_or(plain.clone(), |it| json!((plain, order.wanted.latest.since_epoch(), it)));
            assert_eq!(order.ask(None).unwrap().forms(true), Ask::of(None, &form).unwrap().forms(true));
            assert_eq!(crate::json::json(&order.canonical()), Ask::of(None, &form).unwrap().parsed);
        }
    }
}
