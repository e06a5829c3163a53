//! Seeded histories of a modified owner, and of a modified visitor. After each round, every view is held to the holder's look-up,
//! and what any view calls `booked` is held to what a rival is offered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freight::{Appointment, AppointmentRequest, Feed, Index, Receipt, State, Stranding};
use futures::future::join_all;
use proofs::claims::{Amendment, Area, Change, Claim, Edit, Span};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tokio::time::timeout;

use super::{Deed, HOLDER, note, on, page_of};
use crate::doors::{Dock, area, resource};
use crate::harness::key;
use crate::views::tag;
use crate::visits::parse;

/// Each appointment of an episode has two doors to itself, so that all can be changed in one block.
const APPOINTMENTS: u16 = 12;
const ROUNDS: usize = 4;
/// The worst that can be found.
const GIVEN_TWICE: &str = "a rival has booked time that its holder is told is booked, and not stranded";

/// An appointment's state, door, start and minutes.
type Brief = (State, String, String, u32);

fn brief(it: &Appointment) -> Brief {
    (it.state, it.door.clone(), it.start.clone(), it.minutes)
}

fn door(lane: u16) -> String {
    format!("D{lane}")
}

/// The minutes after the first day's start, as [`area`] and [`on`] count them.
fn minutes_of(start: &str, minutes: u32) -> std::ops::Range<u32> {
    let start = (start.parse::<jiff::Timestamp>().unwrap().as_second() / 60 - 4 * 1440) as u32;
    start..start + minutes
}

struct History {
    dock: Dock,
    random: ChaCha8Rng,
    /// A multiple of five.
    now: u32,
    index: Index,
    /// The holder's and the owner's, each with its last word on each appointment.
    feeds: Vec<(Feed, BTreeMap<String, Appointment>)>,
    revisions: BTreeMap<String, Vec<Appointment>>,
    /// What has been done to each appointment.
    deeds: BTreeMap<String, String>,
    /// The first case of each kind of fault.
    faults: BTreeMap<String, String>,
}

impl History {
    async fn new(seed: u64) -> Self {
        let (dock, doors) = (Dock::open().await, Vec::from_iter((0..2 * APPOINTMENTS).map(door)));
        dock.edit(&Vec::from_iter(doors.iter().map(String::as_str)), 5, Stranding::Refuse).await.unwrap();
        let (index, mut feeds) = (Index::in_memory(), Vec::new());
        crate::indexed::until_complete(&index, &dock.desks[1]).await;
        for (broker, at) in [(1, None), (0, Some("F"))] {
            let from = dock.brokers[broker].client().fresh_height().await.unwrap();
            feeds.push((dock.desks[broker].feed(at, from.into()).await.unwrap(), BTreeMap::new()));
        }
        let (random, (revisions, deeds, faults)) = (ChaCha8Rng::seed_from_u64(seed), Default::default());
        Self { dock, random, now: 0, index, feeds, revisions, deeds, faults }
    }

    /// Goes on to a later day, in the morning or shortly before midnight, and has broker 1 book there.
    async fn episode(&mut self) -> Vec<String> {
        self.now = (self.now / 1440 + 6) * 1440 + [300, 1380].choose(&mut self.random).unwrap();
        self.dock.wait_until(self.now + 1).await;
        let request = |nth| AppointmentRequest {
            door: Some(door(2 * nth)),
            ..AppointmentRequest::new("F", &on(0, self.now + 30), 60, &format!("L{}.{nth}", self.now))
        };
        let requests = Vec::from_iter((0..APPOINTMENTS).map(request));
        let booked = join_all(requests.iter().map(|it| self.dock.desks[1].book(it, None))).await;
        booked.into_iter().map(|it| it.unwrap().value.id).collect()
    }

    fn require(&mut self, holds: bool, kind: &str, id: &str, seen: &dyn std::fmt::Debug) {
        if !holds {
            let case = || format!("{seen:?}, after{}", self.deeds.get(id).map_or("", String::as_str));
            self.faults.entry(kind.into()).or_insert_with(case);
        }
    }

    fn mark(&mut self) -> Option<State> {
        use State::*;
        let marks = [Booked, Booked, Booked, Completed, Completed, Completed, Arrived, NoShow, Evicted];
        marks.choose(&mut self.random).copied().filter(|_| self.random.random_bool(0.85))
    }

    /// Some time at one of the doors of appointment number `nth`. It has begun, or is near, or is on the next day.
    fn place(&mut self, nth: u16) -> (u16, u32) {
        let later = *[0, 0, 0, 0, 30, 90, 1440].choose(&mut self.random).unwrap();
        (2 * nth + u16::from(self.random.random_bool(0.5)), self.now + later)
    }

    /// Either half of `claim`.
    fn half(&mut self, Claim { area: Area { span, lanes }, .. }: &Claim) -> Area {
        let (start, minutes) = (span.start().0, (span.minutes() / 10 * 5).max(5));
        let start = if self.random.random_bool(0.3) { start } else { start + span.minutes() - minutes };
        Area { span: Span::new(proofs::claims::Minute(start), minutes).unwrap(), lanes: lanes.clone() }
    }

    /// What a modified owner does to appointment `id`, whose `live` claims may include strays.
    fn deed(&mut self, (nth, id): (u16, &str), live: &[&Claim], round: usize) -> Deed {
        let (mut deed, (lane, start)) = (Deed { mark: self.mark(), ..Deed::default() }, self.place(nth));
        let (some, last) = (*live.choose(&mut self.random).unwrap(), *live.last().unwrap());
        let kind =
            if round == 0 && self.random.random_bool(0.6) { 0 } else { self.random.random_range(0..12) };
        for claim in live {
            deed = self.mark().filter(|_| kind < 9).into_iter().fold(deed, |deed, it| deed.rule(claim, it));
        }
        let release = |deed: Deed, claim: &&Claim| deed.edit(claim, Edit::Release(None));
        match kind {
            0 => {
                let deed = deed.give(id, area(lane, start, 90)).give(id, area(lane, start + 90, 10));
                live.iter().fold(deed.link(some), release)
            }
            1 => live.iter().skip(1).fold(deed.give(id, area(lane, start, 60)).link(some), release),
            2..5 => release(deed.link(live[0]), &last),
            5 => {
                let next = Span::new(last.area.span.end(), 30).unwrap();
                deed.give(id, Area { span: next, lanes: last.area.lanes.clone() }).link(some)
            }
            6 => deed.edit(some, Edit::Vacate(self.half(some))),
            7 => deed.edit(some, Edit::Release(Some(self.half(some)))),
            8 => deed,
            9 => deed.give(id, area(lane, start, 30)).edit(some, note(&[])),
            10 => {
                deed.give(id, Area { span: Span::new(last.area.span.end(), 5).unwrap(), ..last.area.clone() })
            }
            _ => deed.edit(some, Edit::Vacate(some.area.clone())),
        }
    }

    async fn modified_owners_round(&mut self, ids: &[String], round: usize) {
        let (all, mut signed, mut honest) = (self.dock.all_claims().await, Vec::new(), Vec::new());
        for (nth, id) in (0..).zip(ids) {
            let live = Vec::from_iter(all.iter().filter(|it| it.tag == tag(id) && it.is_live()));
            let (kind, (lane, start)) = (self.random.random_range(0..16), self.place(nth));
            let done = if kind < 2 || live.is_empty() {
                honest.push((
                    kind,
                    id,
                    json!({"start": on(0, start + 5), "door": door(lane), "minutes": 60}),
                ));
                format!("{:?}", honest.last().unwrap())
            } else {
                let deed = self.deed((nth, id), &live, round);
                signed.push(deed.clone().claims(&all[0]));
                format!("{deed:?}")
            };
            *self.deeds.entry(id.clone()).or_default() += &format!("\n  {done}");
        }
        let (dock, desks) = (&self.dock, &self.dock.desks);
        let ask = async |(kind, id, mut place): (u32, &String, serde_json::Value)| match kind {
            0 => desks[1].move_to(id, &parse(place), None).await.ok().map(|it| it.value),
            _ => {
                (place["facility"], place["load"]) = ("F".into(), id.as_str().into());
                _ = desks[2].book(&parse(place), None).await;
                None
            }
        };
        join_all(signed.into_iter().map(|it| dock.sign(0, it))).await.into_iter().for_each(Result::unwrap);
        for answer in join_all(honest.into_iter().map(ask)).await.into_iter().flatten() {
            let own = self.dock.holders(&answer.id).await;
            self.require(
                own == answer,
                "a move's answer differs from the look-up",
                &own.id,
                &(&answer, &own),
            );
        }
    }

    /// The owner sweeps broker 1 from today's page, or the rival.
    async fn sweep(&mut self, ids: &[String], holder: u32) {
        let page = proofs::claims::Page::of(area(0, self.now, 5).span.start());
        let (holder, change) = (proofs::BrokerId(holder), Change::Evict);
        let sweep = Amendment { resource: resource(), page, holder, change, is_guarded: false };
        self.dock.sign(0, fixtures::claims::amending([sweep])).await.unwrap();
        ids.iter()
            .for_each(|id| *self.deeds.entry(id.clone()).or_default() += &format!("\n  sweep of {holder:?}"));
    }

    /// Each feed's last word on `id`, once that has this `sequence` or has long been awaited.
    async fn last_words(&mut self, id: &str, sequence: u32) -> Vec<Option<Appointment>> {
        let mut words = Vec::new();
        for (feed, last) in &mut self.feeds {
            while last.get(id).is_none_or(|it| it.sequence < sequence) {
                let Ok(told) = timeout(Duration::from_secs(5), feed.next()).await else { break };
                last.extend(
                    told.unwrap().changes.into_iter().map(|it| (it.appointment.id.clone(), it.appointment)),
                );
            }
            words.push(last.get(id).cloned());
        }
        words
    }

    async fn compare(&mut self, ids: &[String]) {
        let (desks, days) =
            (self.dock.desks.clone(), [0, 1, 2].map(|day| on(day, self.now)[..10].to_owned()));
        let (search, gate) = (parse(json!({"from": days[0], "to": days[2]})), desks[0].dock("F").unwrap());
        let (mut listed, mut offered, mut boards) = (Vec::new(), BTreeSet::new(), [const { Vec::new() }; 3]);
        for day in &days {
            listed.extend(desks[1].appointments(day).await.unwrap().appointments);
            let free = desks[2].free("F", day, Some(5)).await.unwrap().free;
            offered.extend(free.into_iter().map(|it| (it.door, minutes_of(&it.start, 5).start)));
            for (desk, board) in desks.iter().zip(&mut boards) {
                board.extend(desk.day("F", day).await.unwrap().holdings);
            }
        }
        let lists = [
            ("the holder's list", listed),
            ("a search", desks[1].search(&search).await.unwrap().appointments),
            ("a search by the index", self.index.search(&desks[1], &search).await.unwrap().appointments),
            ("the owner's list", gate.visits(&search).await.unwrap().appointments),
        ];
        let read = async |id: &String| {
            let history = self.dock.history(id).await;
            (desks[1].appointment(id).await.unwrap(), history, desks[1].receipt(id, None).await)
        };
        for (id, (own, history, receipt)) in ids.iter().zip(join_all(ids.iter().map(read)).await) {
            let told = self.revisions.insert(id.clone(), history.clone()).unwrap_or_default();
            let rises = history.is_sorted_by(|one, next| one.sequence < next.sequence);
            self.require(
                history.starts_with(&told) && rises,
                "a history is rewritten",
                id,
                &(&told, &history),
            );
            let words = self.last_words(id, own.sequence).await;
            let named = ["the holder's feed", "the owner's feed"].into_iter().zip(words);
            let named = named.chain([("the history", history.last().cloned())]);
            let first = |list: &[Appointment]| list.iter().find(|it| it.id == *id).cloned();
            for (view, its) in named.chain(lists.iter().map(|(view, list)| (*view, first(list)))) {
                let agrees =
                    its.as_ref().is_some_and(|it| (brief(it), it.sequence) == (brief(&own), own.sequence));
                self.require(agrees, &format!("{view} differs from the look-up"), id, &(its, &own));
            }

            // An owner may be shown a visit that it has cut into pieces as several.
            let mut shown = Vec::from_iter(lists[3].1.iter().filter(|it| it.id == *id).map(brief));
            let is_kept = matches!(own.state, State::Booked | State::Arrived);
            for (board, broker) in boards.iter().zip(0..) {
                let its = board.iter().filter(|it| it.id.as_ref() == Some(id));
                let its =
                    Vec::from_iter(its.map(|it| (it.state, it.door.clone(), it.start.clone(), it.minutes)));
                // Only the two firms are shown marks.
                let state = if broker == 2 { State::Booked } else { own.state };
                let expected = (state, own.door.clone(), own.start.clone(), own.minutes);
                let agrees =
                    if is_kept { its.contains(&expected) } else { its.iter().all(|it| it.0 == state) };
                self.require(agrees, "the day differs from the look-up", id, &(broker, &its, &own));
                shown.extend(its);
            }
            let held = match receipt {
                Ok(Receipt::Claims(receipt)) => self.dock.verify(&receipt).ok(),
                _ => None,
            };
            let agrees = held.as_ref().is_some_and(|it| {
                let is_marked = it.marks.last().is_none_or(|mark| mark.state == own.state);
                let is_there = (&it.door, &it.start, it.minutes) == (&own.door, &own.start, own.minutes);
                !is_kept || is_there && is_marked && it.until.is_none()
            });
            self.require(agrees, "the receipt differs from the look-up", id, &(held, &own));

            for (state, door, start, minutes) in shown.into_iter().chain([brief(&own)]) {
                let mut free =
                    minutes_of(&start, minutes).filter(|at| offered.contains(&(door.clone(), *at)));
                let Some(at) = free.next().filter(|_| matches!(state, State::Booked | State::Arrived)) else {
                    continue;
                };
                let taking =
                    json!({"facility": "F", "start": on(0, at), "door": door, "minutes": 5, "load": id});
                let is_taken = desks[2].book(&parse(taking), None).await.is_ok();
                let is_unwarned = is_taken && own.state == State::Booked && own.stranded.is_none();
                let kind =
                    if is_unwarned { GIVEN_TWICE } else { "a rival is offered time that a view calls kept" };
                self.require(false, kind, id, &own);
                break;
            }
        }
    }

    fn finish(self) {
        let kinds = Vec::from_iter(self.faults.keys());
        self.faults.iter().for_each(|(kind, case)| println!("{kind}: {case}\n"));
        assert!(kinds.is_empty(), "{kinds:#?}");
    }
}

async fn follow_a_modified_owner(seed: u64) {
    let mut history = History::new(seed).await;
    for _ in 0..3 {
        let ids = &history.episode().await;
        for round in 0..history.random.random_range(2..=ROUNDS) {
            Box::pin(history.modified_owners_round(ids, round)).await;
            Box::pin(history.compare(ids)).await;
        }
        for holder in [2, 1] {
            history.sweep(ids, holder).await;
            Box::pin(history.compare(ids)).await;
        }
    }
    history.finish();
}

/// The visitor moves its appointments about, hides and shows the pages that it has moved to, and claims more under their ids.
/// Wherever the honest owner has then put a visit, the owner's views and a bystander's day must go on showing it.
async fn follow_a_modified_visitor(seed: u64) {
    let mut history = History::new(seed).await;
    let (ids, desks) = (history.episode().await, history.dock.desks.clone());
    let (gate, mut placed) = (desks[0].dock("F").unwrap(), BTreeMap::new());
    for round in 0..12 {
        let (all, dock) = (history.dock.all_claims().await, &history.dock);
        let mut draw = |end| history.random.random_range(0..end);
        let draws = Vec::from_iter((0..).zip(&ids).map(|(nth, id)| (nth, id, draw(9), draw(4))));
        let step = async |(nth, id, kind, far): (u16, &String, u32, u32)| {
            let (day, pages) = (5 * far + 5, key(&format!("@b1/.freight/pages/{id}")));
            let start = on(day, history.now / 1440 * 1440 + 100 * round);
            let to = json!({"start": start, "door": door(2 * nth)});
            let write =
                async |value| _ = dock.brokers[1].request().put(&[(pages.clone(), value)]).await.unwrap();
            let elsewhere = area(2 * nth + 1, (history.now / 1440 + day) * 1440 + 100 * round, 30);
            let mut outcome = None;
            match kind {
                0 | 1 => outcome = desks[1].move_to(id, &parse(to), None).await.ok().map(|_| None),
                2..5 => {
                    let mut to = to;
                    to["day"] = json!(placed.get(id).map(|it: &Appointment| &it.start[..10]));
                    outcome = gate.move_visit(id, &parse(to), None).await.ok().map(|it| Some(it.value));
                }
                5 => write(None).await,
                6 => {
                    let days =
                        Vec::from_iter((1..5).map(|far| elsewhere.span.start().0 / 1440 - day + 5 * far));
                    let listed = proofs::codec::List::<u32, 256>::first_of(days);
                    write(Some(proofs::Value::new(proofs::codec::encode(&listed)).unwrap())).await;
                }
                7 => dock.take(1, tag(id), elsewhere).await,
                _ => {
                    let claim = all.iter().rfind(|it| it.tag == tag(id) && it.origin.is_none()).unwrap();
                    let (page, change) = (page_of(claim), Change::Of(claim.target, note(&[7])));
                    let replaced =
                        Amendment { resource: resource(), page, holder: HOLDER, change, is_guarded: false };
                    dock.sign(1, fixtures::claims::amending([replaced])).await.unwrap();
                }
            }
            (id.clone(), format!("\n  step {kind} on day {day}: {outcome:?}"), outcome)
        };
        for (id, done, outcome) in join_all(draws.into_iter().map(step)).await {
            *history.deeds.entry(id.clone()).or_default() += &done;
            match outcome {
                Some(Some(visit)) => _ = placed.insert(id, visit),
                Some(None) => _ = placed.remove(&id),
                None => {}
            }
        }
        for day in BTreeSet::from_iter(placed.values().map(|it| &it.start[..10])) {
            let listed = history.dock.visits(day).await;
            let board = desks[2].day("F", day).await.unwrap().holdings;
            for (id, visit) in placed.iter().filter(|(_, it)| it.start.starts_with(day)) {
                let is_listed = listed.iter().any(|it| it.id == *id && brief(it) == brief(visit));
                history.require(is_listed, "the owner's list lacks a visit that it has moved", id, visit);
                let is_shown = board.iter().any(|it| it.id.as_ref() == Some(id) && it.start == visit.start);
                history.require(is_shown, "the day lacks a visit that its owner has moved", id, visit);
            }
        }
    }
    assert!(!placed.is_empty(), "the owner has moved nothing");
    history.finish();
}

/// `HARBORLINE_TEST_SEED=N` tries other histories.
macro_rules! seeded {
    ($follow:ident: $($name:ident $seed:literal),+) => {$(
        #[tokio::test(start_paused = true)]
        async fn $name() {
            let seed = std::env::var("HARBORLINE_TEST_SEED").map_or(0, |it| 1000 * it.parse::<u64>().unwrap());
            Box::pin($follow(seed + $seed)).await;
        }
    )+};
}

// With release 0.3.0's readers, about one seed in seven gives a door twice. Seeds 201 and 900 do.
seeded!(follow_a_modified_owner: views_agree_under_an_owner 0, views_agree_under_a_second_owner 201, views_agree_under_a_third_owner 900);
seeded!(follow_a_modified_visitor: moves_outlast_a_visitor 0, moves_outlast_a_second_visitor 1);
