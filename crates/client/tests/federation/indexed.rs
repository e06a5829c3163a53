//! A search gives the same answer with the index as without it, and that answer is what the days' lists hold.

use std::time::Duration;

use freight::{
    Appointment, AppointmentRequest, Error, Freight, Index, LoadChanges, PlanChanges, Ruling, Search, State,
    Stranding,
};
use futures::future::try_join_all;
use proofs::Height;
use proofs::claims::{Change, Edit, Tag};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::doors::{DAY, Dock, area, desk_of, time};

const DAYS: [&str; 5] = ["1970-01-04", DAY, "1970-01-06", "1970-01-07", "1970-01-08"];

fn parse<T: serde::de::DeserializeOwned>(json: Value) -> T {
    serde_json::from_value(json).unwrap()
}

/// Every page of a search, and whether the index found them all.
async fn pages(index: Option<&Index>, desk: &Freight, search: &Value) -> (Vec<Appointment>, bool) {
    let (mut search, mut all, mut is_indexed): (Search, _, _) = (parse(search.clone()), Vec::new(), true);
    loop {
        let page = match index {
            Some(index) => index.search(desk, &search).await.unwrap(),
            None => desk.search(&search).await.unwrap(),
        };
        match (&page.next, search.limit) {
            (Some(_), Some(limit)) => assert_eq!(page.appointments.len(), limit as usize),
            (_, limit) => assert!(page.appointments.len() <= limit.unwrap_or(200) as usize),
        }
        all.extend(page.appointments);
        (search.after, is_indexed) = (page.next, is_indexed && page.indexed);
        if search.after.is_none() {
            return (all, is_indexed);
        }
    }
}

pub async fn until_complete(index: &Index, desk: &Freight) {
    for _ in 0..200 {
        if pages(Some(index), desk, &json!({"limit": 100})).await.1 {
            return;
        }
        sleep(Duration::from_secs(1)).await;
    }
    panic!("the index is never complete");
}

/// Works a search's answer out from the lists of the days, with none of the search's own code.
async fn expected(desk: &Freight, search: &Value) -> Vec<String> {
    let (mut all, text) = (Vec::new(), |name| search[name].as_str());
    for day in
        DAYS.into_iter().filter(|day| text("from") <= Some(day) && text("to").is_none_or(|to| *day <= to))
    {
        let list = json!({"day": day, "state": search["state"], "cancelled": search["cancelled"] == true});
        all.extend(desk.search(&parse(list)).await.unwrap().appointments);
    }
    let has = |it: &Appointment, q: &str| {
        let fields = [&it.details, &it.private].into_iter().flatten().flat_map(|it| it.parse().into_values());
        let mut words = fields.map(|it| it.to_string()).chain(it.load.clone());
        words.any(|it| it.to_uppercase().contains(&q.to_uppercase()))
    };
    all.retain(|it| {
        text("facility").is_none_or(|id| it.facility == id) && text("q").is_none_or(|q| has(it, q))
    });
    all.retain(|it| text("load").is_none_or(|load| it.load.as_deref() == Some(load)));
    sorted(&all)
}

fn sorted(appointments: &[Appointment]) -> Vec<String> {
    let mut all =
        Vec::from_iter(appointments.iter().map(|it| format!("{} {} {}", it.id, it.start, it.state)));
    all.sort();
    all
}

impl Dock {
    /// Broker 2 owns a second facility, G.
    pub async fn with_two_facilities() -> Self {
        let dock = Self::open().await;
        dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
        let week = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"].map(|day| (day, ["00:00", "24:00"]));
        let hours = std::collections::BTreeMap::from(week);
        dock.change_g(json!({"time_zone": "Etc/GMT-9", "doors": ["A", "B"], "hours": hours})).await;
        dock
    }

    async fn change_g(&self, changes: Value) {
        let changes: PlanChanges = parse(changes);
        self.desks[2]
            .change_facility("G", &changes, Default::default(), Stranding::Allow, None)
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn generated_searches_agree_with_and_without_the_index_and_with_the_days_lists() {
    compare_generated_searches(0).await;
}

#[tokio::test(start_paused = true)]
async fn generated_searches_agree_in_another_history() {
    compare_generated_searches(1).await;
}

async fn compare_generated_searches(seed: u64) {
    let (mut states, mut indexed, mut found) = (std::collections::BTreeSet::new(), 0, 0);
    let (mut dock, mut random) = (Dock::with_two_facilities().await, ChaCha8Rng::seed_from_u64(seed));
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("index");
    let (mut index, desk, mut ids) = (Index::in_file(file.clone()), dock.desks[1].clone(), Vec::new());
    for step in 0..50 {
        let (facility, owner) = *[("F", 0), ("G", 2)].choose(&mut random).unwrap();
        let start = time(random.random_range(10..46) * 30).replace(DAY, DAYS[random.random_range(1..4)]);
        let fields = json!({"po": random.random_range(0..40), "who": [{"name": "Émile"}, null]});
        let booking = json!({
            "facility": facility, "start": start, "minutes": 30, "load": format!("L{step}"),
            "hold_seconds": random.random_bool(0.3).then(|| random.random_range(5..400)),
            if step % 2 == 0 { "details" } else { "private" }: fields,
        });
        let id: String = ids.choose(&mut random).cloned().unwrap_or_default();
        let state = *[State::Booked, State::Evicted].choose(&mut random).unwrap();
        let edit: LoadChanges = parse(json!({"load": format!("M{step}"), "details": {"po": step}}));
        let zone = *["Etc/GMT-14", "Etc/GMT+12", "UTC"].choose(&mut random).unwrap();
        match random.random_range(0..if step < 8 { 1 } else { 15 }) {
            0..4 => ids.extend(desk.book(&parse(booking), None).await.map(|it| it.value.id)),
            4 => _ = desk.move_to(&id, &parse(json!({"start": start})), None).await,
            5 => _ = desk.edit_load(&id, &edit, None).await,
            6 => _ = desk.confirm(&id, None).await,
            7 => _ = desk.cancel(&id, None, None).await,
            8 | 9 => {
                let ruling = Ruling { state, ..Ruling::default() };
                _ = dock.desks[owner].dock(facility).unwrap().rule(&id, &ruling, None).await;
            }
            13 | 14 => {
                let to = parse(json!({"start": start}));
                _ = dock.desks[owner].dock(facility).unwrap().move_visit(&id, &to, None).await;
            }
            10 => dock.change_g(json!({"requires_approval": random.random_bool(0.5)})).await,
            11 => dock.change_g(json!({"time_zone": zone})).await,
            _ => {
                // The gateway restarts, perhaps with no file or with a spoilt one.
                drop(index);
                sleep(Duration::from_secs(1)).await;
                match random.random_range(0..4) {
                    0 => _ = std::fs::remove_file(&file),
                    1 => std::fs::write(&file, [7; 5000]).unwrap(),
                    _ => {}
                }
                index = Index::in_file(file.clone());
            }
        }
        for _ in 0..2 {
            let mut search = json!({"limit": random.random_range(1..8)});
            let states = ["booked", "held", "requested", "lapsed", "evicted"];
            for (name, choices) in [
                ("from", &DAYS[..3]),
                ("to", &DAYS[2..]),
                ("facility", &["F", "G"]),
                ("q", &["1", "l1", "M2", "2", "ÉMI"]),
                ("load", &["L1", "L2", "L3"]),
                ("state", &states),
            ] {
                if random.random_bool(if name == "load" { 0.1 } else { 0.3 }) {
                    search[name] = json!(choices.choose(&mut random));
                }
            }
            search["cancelled"] = random.random_bool(0.3).into();
            // Each proof of freshness would cost the test a block.
            let desk = desk.at_least(dock.brokers[1].client().fresh_height().await.unwrap());
            let before = expected(&desk, &search).await;
            let (with, is_indexed) = pages(Some(&index), &desk, &search).await;
            let (without, _) = pages(None, &desk, &search).await;
            // A hold may have lapsed meanwhile.
            if before == expected(&desk, &search).await {
                assert_eq!(
                    (sorted(&with), sorted(&without)),
                    (before.clone(), before),
                    "seed {seed}, {search}"
                );
                (indexed, found) = (indexed + usize::from(is_indexed), found + with.len());
            }
        }
        states.extend(
            pages(None, &desk, &json!({"limit": 99, "cancelled": true})).await.0.iter().map(|it| it.state),
        );
        if step % 2 == 0 {
            dock.wait_until(2 * step + 3).await;
        }
    }
    assert!(indexed > 60 && found > 150 && states.len() >= 4, "{indexed} {found} {states:?}");
}

#[tokio::test(start_paused = true)]
async fn a_search_sees_what_was_saved_a_moment_ago_and_a_queued_claim_that_has_come_to_stand() {
    let (dock, index) = (Dock::with_two_facilities().await, Index::in_memory());
    let (desk, found) = (&dock.desks[1], async |search| {
        let (found, is_indexed) = pages(Some(&index), &dock.desks[1], &search).await;
        assert!(is_indexed);
        Vec::from_iter(found.into_iter().map(|it| it.state))
    });
    until_complete(&index, desk).await;
    // The index has never heard of this owner.
    let request = AppointmentRequest::new("G", &time(600), 30, "0098813");
    let id = desk.book(&request, None).await.unwrap().value.id;
    let ruling = Ruling { state: State::Evicted, ..Ruling::default() };
    dock.desks[2].dock("G").unwrap().rule(&id, &ruling, None).await.unwrap();
    assert_eq!(found(json!({"q": "98813"})).await, [State::Evicted]);

    // A modified client claims a rival's door for its own appointment, and the rival then leaves.
    let rivals = dock.book(2, ("A".into(), 120, 30)).await.unwrap().id;
    let own = dock.book(1, ("B".into(), 300, 30)).await.unwrap().id;
    let tag = Tag(hex::decode(own).unwrap().try_into().unwrap());
    dock.take(1, tag, area(0, 120, 30)).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(found(json!({"state": "queued"})).await, [State::Queued]);
    dock.desks[2].cancel(&rivals, None, None).await.unwrap();
    assert_eq!(found(json!({"state": "booked"})).await, [State::Booked]);
    let release = Change::Of(dock.targets(1).await[1], Edit::Release(None));
    dock.amend(0, 1, vec![release]).await.unwrap();
    assert_eq!(
        pages(Some(&index), desk, &json!({"limit": 9})).await.0,
        pages(None, desk, &json!({"limit": 9})).await.0
    );
}

#[tokio::test(start_paused = true)]
async fn an_index_that_was_closed_for_long_catches_up_with_both_parties_changes() {
    let (dock, folder) = (Dock::with_two_facilities().await, tempfile::tempdir().unwrap());
    let (desk, open) = (&dock.desks[1], || Index::in_file(folder.path().join("index")));
    let mut ids = Vec::new();
    for start in [600, 660, 720] {
        ids.push(dock.book(1, ("A".into(), start, 30)).await.unwrap().id);
    }
    let index = open();
    until_complete(&index, desk).await;
    sleep(Duration::from_secs(5)).await;
    drop(index);
    desk.edit_load(&ids[0], &parse(json!({"load": "EDITED"})), None).await.unwrap();
    let ruling = Ruling { state: State::Evicted, ..Ruling::default() };
    dock.desks[0].dock("F").unwrap().rule(&ids[1], &ruling, None).await.unwrap();
    dock.federation.reach(dock.brokers[1].client().tip().height.plus(300)).await;

    let index = open();
    until_complete(&index, desk).await;
    sleep(Duration::from_secs(5)).await;
    for (search, id) in [(json!({"q": "dit"}), &ids[0]), (json!({"state": "evicted"}), &ids[1])] {
        let (found, is_indexed) = pages(Some(&index), desk, &search).await;
        assert_eq!((Vec::from_iter(found.iter().map(|it| &it.id)), is_indexed), (vec![id], true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_does_not_wait_for_a_change_when_its_broker_is_quiet() {
    let (dock, index) = (Dock::with_two_facilities().await, Index::in_memory());
    dock.book(1, ("A".into(), 600, 30)).await.unwrap();
    until_complete(&index, &dock.desks[1]).await;
    for _ in 0..5 {
        let height = crate::harness::put(&dock.brokers[1], "dock/tick", "tock").await;
        let (began, desk) = (tokio::time::Instant::now(), dock.desks[1].at_least(height));
        let (found, is_indexed) = pages(Some(&index), &desk, &json!({"q": "L"})).await;
        assert!(
            found.len() == 1 && is_indexed && began.elapsed() < Duration::from_millis(500),
            "{:?}",
            began.elapsed()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_owners_list_of_visitors_does_not_search_its_own_private_fields_and_reaches_past_days() {
    let mut dock = Dock::with_two_facilities().await;
    let own =
        json!({"facility": "F", "start": time(600), "minutes": 30, "load": "L", "private": {"rate": 2345}});
    dock.desks[0].book(&parse(own), None).await.unwrap();
    dock.wait_until(3 * 24 * 60).await;
    let gate = dock.desks[0].dock("F").unwrap();
    for (q, count) in [("L", 1), ("234", 0)] {
        assert_eq!(gate.visits(&parse(json!({"to": DAY, "q": q}))).await.unwrap().appointments.len(), count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_that_makes_no_sense_names_the_cause() {
    let dock = Dock::with_two_facilities().await;
    for (search, cause) in [
        (json!({"day": DAY, "from": DAY}), "either"),
        (json!({"from": DAYS[2], "to": DAY}), "is after the last"),
        (json!({"q": " "}), "blank"),
        (json!({"limit": 0}), "1 to 5000"),
        (json!({"after": "12-zz"}), "not the `next`"),
        (json!({"facility": "H"}), "no facility"),
    ] {
        let refusal = dock.desks[1].search(&parse(search)).await.unwrap_err();
        assert!(
            matches!(refusal, Error::Invalid(_) | Error::NotFound(_)) && refusal.to_string().contains(cause),
            "{refusal}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_says_that_it_has_caught_up_only_after_its_last_change_and_then_keeps_its_place_recent() {
    let dock = Dock::with_two_facilities().await;
    for start in [600, 660, 720] {
        dock.book(1, ("A".into(), start, 30)).await.unwrap();
    }
    for (desk, at) in [(&dock.desks[1], None), (&dock.desks[0], Some("F"))] {
        let (mut feed, mut told, mut heights) =
            (desk.feed(at, Height(0).into()).await.unwrap(), 0, Vec::new());
        let mut progress = desk.progress().await.unwrap();
        while heights.len() < 2 {
            let batch = feed.next_or_progress(Some(&mut progress)).await.unwrap();
            told += batch.changes.len();
            heights.extend(batch.caught_up.then_some((told, batch.height)));
        }
        assert!(heights[0].0 == 3 && heights[0].1 < heights[1].1, "{heights:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_just_after_megabytes_of_changes_is_answered_by_the_index() {
    let (dock, index) = (Dock::with_two_facilities().await, Index::in_memory());
    let (desk, mut ids) = (&dock.desks[1], Vec::new());
    for nth in 1..48 {
        ids.push(dock.book(1, ("A".into(), 30 * nth, 30)).await.unwrap().id);
    }
    until_complete(&index, desk).await;
    for round in 0..8 {
        let edit: LoadChanges = parse(json!({"details": {"note": format!("round {round} ").repeat(900)}}));
        try_join_all(ids.iter().map(|id| desk.edit_load(id, &edit, None))).await.unwrap();
        let search = json!({"q": format!("round {round}")});
        let found = timeout(Duration::from_secs(9), pages(Some(&index), desk, &search)).await;
        let (found, is_indexed) = found.expect("the search hangs");
        assert_eq!((found.len(), is_indexed), (ids.len(), true));
    }
}

/// The most that `work` holds at once.
async fn peak_bytes(work: impl Future) -> isize {
    let (mut work, mut held, mut peak) = (std::pin::pin!(work), 0, 0);
    let poll = |context: &mut std::task::Context| {
        let (polled, bytes) = harborline_client::count_held(|| work.as_mut().poll(context));
        held += bytes;
        peak = peak.max(held);
        polled
    };
    std::future::poll_fn(poll).await;
    peak
}

#[tokio::test(start_paused = true)]
async fn a_list_that_finds_nothing_holds_no_more_among_three_times_as_many_appointments() {
    let (dock, mut peaks) = (Dock::with_two_facilities().await, Vec::new());
    for days in [0..1, 1..3] {
        for day in days.map(|nth| format!("{}-01-05", 1971 + 2 * nth)) {
            let row = |nth: u32| json!({"facility": "F", "start": time(30 * nth).replace(DAY, &day), "minutes": 30, "load": format!("{day} L{nth}")});
            let batch =
                json!({"appointments": Vec::from_iter((0..48).map(row)), "weeks": 90, "second_door": true});
            dock.desks[1].book_batch(&parse(batch), None).await.unwrap();
        }
        let (client, owners) = (dock.federation.client().0, dock.federation.client().0);
        let (desk, gate) = (desk_of(&client, 1).await, desk_of(&owners, 0).await.dock("F").unwrap());
        let search = &parse(json!({"state": "no_show"}));
        peaks.push([
            peak_bytes(async { assert_eq!(desk.search(search).await.unwrap().appointments, []) }).await,
            peak_bytes(async { assert_eq!(gate.visits(search).await.unwrap().appointments, []) }).await,
            peak_bytes(async { assert_eq!(desk.stranded_appointments().await.unwrap().appointments, []) })
                .await,
        ]);
    }
    assert!(peaks[0].iter().zip(&peaks[1]).all(|(few, many)| 2 * many < 3 * few), "{peaks:?}");
}
