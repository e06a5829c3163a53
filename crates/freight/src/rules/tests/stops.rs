//! The same histories at two facilities, with stops that are synced, trips, and new sealing keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fixtures::Log;
use proofs::BrokerId;
use proofs::registry::Action;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::{FACILITIES, FORMS_LOADS, OWNER, Proved, Sent, World, gist, opened, record, start, utc};
use crate::model::ask::{Ask, Parsing};
use crate::model::keys;
use crate::model::name::{Id, Name};
use crate::model::stop::StopName;
use crate::model::time::Minute;
use crate::replay::story::Placed;
use crate::rules::doors::Wanted;
use crate::rules::order::Order;
use crate::rules::stop::{Act, After, Intent};
use crate::rules::stop_order::StopOrder;
use crate::rules::trip::{Decided, Legs};
use crate::rules::visit::Destination;
use crate::{AppointmentRequest, ChangeKind, MoveRequest, StopChange, StopRequest};

/// Trips book these too, so that stops find appointments to adopt.
const LOADS: [&str; 3] = ["S1", "s-01", "S2"];

/// A request for a stop, and what it has decided.
struct Asked {
    broker: u32,
    stop: StopOrder,
    intent: Intent,
    /// The stop's appointment afterwards, and any revision that was foreseen for that.
    id: Option<Id>,
    revision: Option<Placed>,
}

fn any_stop(random: &mut StdRng) -> StopOrder {
    let name = match random.random_bool(0.3) {
        true => (*FORMS_LOADS.choose(random).unwrap(), "1"),
        false => (*LOADS.choose(random).unwrap(), *["1", "01", "2"].choose(random).unwrap()),
    };
    let (first, mut field) = (start(random), || json!({"n": random.random_range(0..2)}).as_object().cloned());
    let request = StopRequest {
        details: field(),
        private: field(),
        facility: FACILITIES[usize::from(random.random_bool(0.3))].into(),
        start: utc(first),
        minutes: 30 * random.random_range(1..3),
        door: random.random_bool(0.2).then(|| "B".into()),
        latest_start: random.random_bool(0.4).then(|| utc(first.plus(180))),
        hold_seconds: random.random_bool(0.2).then(|| random.random_range(1..4)),
        give_up_approval: random.random_bool(0.3),
        rebook: random.random_bool(0.1),
        ..StopRequest::default()
    };
    let stop = StopOrder::parse(name, &request).unwrap();
    match random.random_range(0..12) {
        0 => StopOrder::cancelling(name).unwrap(),
        1 => StopOrder { is_cancelled: true, ..stop },
        _ => stop,
    }
}

impl World {
    fn sync(&self, proved: &Proved, broker: u32, stop: StopOrder) -> Option<(Sent, Asked)> {
        let ask = &stop.ask(None).unwrap();
        let ((intent, after), mut draft) =
            self.decide(proved, (broker, ask), &|it| it.sync(&stop, &[])).ok()?;
        assert_eq!(
            intent.writes(),
            draft.claims.is_some() || !draft.writes.is_empty(),
            "a dry run would be wrong"
        );
        let (id, revision, placings) = match after {
            After::Placing(placing) => {
                if let Act::Book(load) = &intent.act {
                    draft.writes.push(record(broker, &placing, load));
                }
                (Some(placing.id), None, vec![(broker, *placing)])
            }
            After::Standing(placed) => (Some(placed.id), Some(*placed), Vec::new()),
            After::Gone => (None, None, Vec::new()),
        };
        Some(((self.sign(broker, draft)?, placings), Asked { broker, stop, intent, id, revision }))
    }

    fn trip(&self, proved: &Proved, broker: u32, random: &mut StdRng) -> Option<Sent> {
        let load = LOADS.choose(random).unwrap();
        let requests = FACILITIES.map(|at| AppointmentRequest::new(at, &utc(start(random)), 30, load));
        let orders = requests.iter().map(|it| Order::parse(it, &mut Parsing::under(None)).unwrap()).collect();
        let (legs, key) = (&Legs { orders, pallets: None }, random.random::<u64>().to_string());
        let drawn = &[0, 1, 2].map(|nth| Id::of(proofs::Hash::of("id", &(&key, nth as u8))));
        let ask = &Ask::of(Some(&key), &()).unwrap().booking_several();
        let (Decided::New(mut placings, _), mut draft) =
            self.decide(proved, (broker, ask), &|it| it.book_trip(legs, drawn)).ok()?
        else {
            return None;
        };
        draft.writes.extend(
            placings.iter().zip(&legs.orders).map(|((_, it), order)| record(broker, it, &order.load)),
        );
        placings.sort_by_key(|(take, _)| *take);
        Some((self.sign(broker, draft)?, placings.into_iter().map(|(_, it)| (broker, it)).collect()))
    }

    /// No stop has two doors, and its row leads to the one that it has.
    fn check_stops(&self, proved: &Proved, seed: u64) {
        let mut seen = BTreeSet::new();
        for (&(BrokerId(broker), id), story) in &proved.stories {
            let (placed, load) = opened(story, story.last());
            let load = load.unwrap();
            let Some(stop) = load.stop.filter(|_| placed.state.holds_door()) else { continue };
            let name = StopName::new(&load.load, &stop).unwrap();
            assert!(
                seen.insert((broker, name.clone())),
                "seed {seed}: stop {stop} of {} has two doors",
                load.load
            );
            let (row, _) = self
                .decide(proved, (broker, &Ask::of(None, &()).unwrap()), &|it| it.stop_row(&name))
                .unwrap();
            assert_eq!(row.and_then(|row| row.appointment), Some(id.tag()), "seed {seed}");
        }
    }
}

/// Whether `order` asks for what an owner has moved an appointment with these `revisions` from, and no one has given it since.
fn asks_to_undo(order: &Order, revisions: &[Placed]) -> bool {
    let (asked, latest) = (order.wanted.span(), order.wanted.latest);
    let only_door = ["A", "B", "C"].map(|it| Name::new("door", it).unwrap());
    let only_door = Vec::from_iter(only_door.into_iter().filter(|it| order.wanted.is_met_by(it, asked)));
    (1..revisions.len()).any(|nth| {
        let (from, to) = (&revisions[nth - 1], &revisions[nth]);
        let wants_back =
            |has_start: bool, has_door: bool, minutes: u32| match from.span.start == to.span.start {
                false => has_start,
                true => {
                    let has_length = minutes == from.span.minutes() && minutes != to.span.minutes();
                    has_start && (has_length || has_door && from.door != to.door)
                }
            };
        let is_back = |it: &Placed| {
            wants_back(it.span.start == from.span.start, it.door == from.door, it.span.minutes())
        };
        (to.change, to.remarks.is_moved_by_owner, to.site.id()) == (ChangeKind::Moved, true, &order.facility)
            && wants_back(
                (asked.start..=latest).contains(&from.span.start),
                only_door == [from.door.clone()],
                asked.minutes(),
            )
            && !revisions[nth + 1..].iter().any(is_back)
    })
}

impl Asked {
    /// Holds what it has saved to what it has said, and gives the index of the revision that it has left its stop with.
    fn check(
        &self,
        (before, proved): (&BTreeMap<(BrokerId, Id), usize>, &Proved),
        seed: u64,
    ) -> Option<usize> {
        let Self { broker, stop, intent, id, revision } = self;
        let story = |id: Id| &proved.stories[&(BrokerId(*broker), id)];
        let cancelled = intent.cancelled(proved.surveys[0].header.time);
        for foreseen in revision.iter().map(|it| it.show(None)).chain(cancelled) {
            let saved = story(Id::parse(&foreseen.id).unwrap()).revision(foreseen.sequence as usize);
            assert_eq!(gist(foreseen), gist(saved.show(None)), "seed {seed}");
        }
        if let Some(old) = &intent.ending {
            assert!(!story(old.id).newest().state.holds_door(), "seed {seed}: the old door stands");
        }
        if let Some(old) = intent.before.as_ref().filter(|it| it.placed.change == ChangeKind::Approved) {
            let is_kept = !intent.takes_time() || stop.consent.give_up_approval;
            let needs_approval = old.placed.site.published.as_ref().unwrap().schedule.plan.requires_approval;
            assert!(is_kept || !needs_approval, "seed {seed}: an approval was given up unasked");
        }
        let (id, order) = ((*id)?, stop.order.as_ref()?);
        let index = before.get(&(BrokerId(*broker), id)).map_or(0, |last| last + 1).min(story(id).last());
        let (placed, load) = opened(story(id), index);
        if placed.state.holds_door() {
            let load = load.unwrap();
            assert!(
                load.has_fields_of(&order.load) && load.stop.is_some(),
                "seed {seed}: the load does not match"
            );
            // A request that takes no time answers for any place since the holder's last. One that would undo a move of the
            // owner's must take none.
            let is_left = !intent.takes_time() && placed.remarks.is_moved_by_owner;
            let earlier = Vec::from_iter((0..=index).map(|index| story(id).revision(index)));
            let last_own = earlier.iter().rposition(|it| !it.remarks.is_moved_by_owner).unwrap_or(0);
            let known = before.get(&(BrokerId(*broker), id)).map_or(0, |last| last + 1);
            let is_overruled = !stop.consent.rebook && asks_to_undo(order, &earlier[..known.min(index + 1)]);
            assert!(!is_overruled || !intent.takes_time(), "seed {seed}: an owner's move was undone");
            assert!(
                order.describes(&placed, &load)
                    || is_overruled
                    || is_left && earlier[last_own..].iter().any(|it| order.describes(it, &load)),
                "seed {seed}: the place does not match: {:?}",
                Vec::from_iter(story(id).revisions().iter().map(|it| {
                    (
                        it.change,
                        it.state,
                        it.door.to_string(),
                        it.span.start.since_epoch(),
                        it.span.minutes(),
                        it.remarks.is_moved_by_owner,
                    )
                }))
            );
        }
        Some(index)
    }
}

#[test]
fn stops_that_race_have_one_door_each_and_undo_nothing_that_an_owner_has_done() {
    let (mut met, mut conflicts) = (BTreeMap::<_, usize>::new(), 0);
    for seed in 0..24 {
        let (mut world, random) = (World::new(2), &mut StdRng::seed_from_u64(seed));
        let (mut proved, mut newest) = (world.proved(), BTreeMap::new());
        for _ in 0..24 {
            world.rekeyings += u32::from(random.random_bool(0.1));
            let (mut sent, mut asked) = (Vec::new(), Vec::new());
            for _ in 0..5 {
                let (broker, stop) = (random.random_range(1..3), any_stop(random));
                // Half of the requests race another for the same stop.
                let rival = random
                    .random_bool(0.5)
                    .then(|| (0..50).map(|_| any_stop(random)).find(|it| it.name == stop.name));
                for (one, about) in
                    [stop].into_iter().chain(rival.flatten()).filter_map(|it| world.sync(&proved, broker, it))
                {
                    sent.push(one);
                    asked.push(about);
                }
            }
            sent.extend((0..4).filter_map(|_| world.request(&proved, random)));
            sent.extend(
                random
                    .random_bool(0.2)
                    .then(|| world.trip(&proved, random.random_range(1..3), random))
                    .flatten(),
            );
            let before =
                BTreeMap::from_iter(proved.stories.iter().map(|(whose, story)| (*whose, story.last())));
            let committed = world.run(&mut proved, sent, seed);
            world.check_stops(&proved, seed);
            for (one, has_committed) in asked.into_iter().zip(committed) {
                conflicts += usize::from(!has_committed);
                if has_committed {
                    let Intent { is_adopting, ending, .. } = &one.intent;
                    let is_leaving = ending.is_some() && one.intent.change() != StopChange::Cancelled;
                    *met.entry(format!("{} {is_adopting} {is_leaving}", one.intent.change())).or_default() +=
                        1;
                    newest.insert(
                        (one.broker, one.stop.name.clone()),
                        (one.check((&before, &proved), seed), one),
                    );
                }
            }
            // Sent again, a request changes nothing, whatever the facility's owner has done since.
            for (index, Asked { broker, stop, id, .. }) in newest.values() {
                let Some((index, id)) = index.zip(*id) else { continue };
                let since = proved.stories[&(BrokerId(*broker), id)].revisions().split_off(index + 1);
                let by_holder =
                    [ChangeKind::Moved, ChangeKind::Cancelled, ChangeKind::Edited, ChangeKind::Lapsed];
                let is_owners = |it: &crate::replay::story::Placed| {
                    it.change == ChangeKind::Moved && it.remarks.is_moved_by_owner
                };
                if !since.iter().any(|it| by_holder.contains(&it.change) && !is_owners(it))
                    && !stop.consent.rebook
                {
                    let (again, _) = world
                        .decide(&proved, (*broker, &stop.ask(None).unwrap()), &|it| it.intend(stop))
                        .unwrap();
                    assert!(
                        !again.writes() || again.is_adopting && !again.takes_time(),
                        "seed {seed}: a repeat would have {} a stop",
                        again.change()
                    );
                    *met.entry(
                        since.last().map_or("repeat".into(), |it| format!("repeat once {}", it.change)),
                    )
                    .or_default() += 1;
                }
            }
        }
    }
    let changes = [
        "booked false false",
        "booked false true",
        "moved false false",
        "moved true false",
        "edited false false",
        "cancelled false false",
    ];
    for case in
        changes.into_iter().chain(["repeat once evicted", "repeat once arrived", "repeat once stranded"])
    {
        assert!(
            met.get(case) >= Some(&3) && conflicts > 100,
            "few of {case}: {met:?}, and {conflicts} conflicts"
        );
    }
}

#[test]
fn a_barred_brokers_stop_can_leave_a_visit_that_has_ended_and_no_one_brings_that_back() {
    let at = |clock| format!("2027-02-01T{clock}:00Z");
    let time = Minute::parse(&at("21:29")).unwrap().time() + Duration::from_secs(55);
    let founding = proofs::genesis::Founding { time, ..Log::default().genesis.founding().clone() };
    let mut world = World::on(Log::new(proofs::Genesis::new(founding).unwrap().into()), 1);
    let proved = &mut world.proved();
    let sync = |world: &mut World, proved: &mut Proved, stop| {
        let (sent, asked) = world.sync(proved, 1, stop).unwrap();
        assert_eq!(world.run(proved, vec![sent], 0), [true]);
        asked.id
    };
    let request =
        StopRequest { facility: "ord".into(), start: at("22:00"), minutes: 30, ..StopRequest::default() };
    let id = sync(&mut world, proved, StopOrder::parse(("S1", "1"), &request).unwrap()).unwrap();
    let owners_move = |world: &World, proved: &Proved, clock| {
        let to = &Destination { start: Minute::parse(&at(clock)).ok(), minutes: None, door: None };
        world
            .submit(proved, OWNER, &|it| it.move_visit(&proved.stories[&(BrokerId(1), id)], to, (None, None)))
    };
    let sent = owners_move(&world, proved, "21:00").unwrap();
    world.run(proved, vec![sent], 0);
    world.log.idle(30);
    *proved = world.proved();
    let holders_move = |world: &World, proved: &Proved| {
        let to = &MoveRequest {
            start: at("23:00"),
            door: None,
            minutes: None,
            replaces: None,
            give_up_approval: true,
        };
        let wanted = &Wanted::parse(&mut Parsing::under(None), &to.start, None, None).unwrap();
        world.submit(proved, 1, &|it| it.move_to(id, wanted, to))
    };
    let can_come_back = |world: &World, proved: &Proved| {
        [owners_move(world, proved, "23:00"), holders_move(world, proved)].map(|it| it.is_some())
    };
    assert_eq!(can_come_back(&world, proved), [true; 2]);

    for is_barred in [true, false] {
        let noted = world.log.sign(OWNER, &format!("{}={is_barred}", keys::bar("b0", BrokerId(1))));
        world.log.add(&[noted, world.log.act("b0.0", Action::Bar { broker: BrokerId(1), is_barred })]);
        *proved = world.proved();
        if is_barred {
            sync(&mut world, proved, StopOrder::cancelling(("S1", "1")).unwrap());
        }
        assert_eq!(can_come_back(&world, proved), [false; 2], "barred: {is_barred}");
    }
}
