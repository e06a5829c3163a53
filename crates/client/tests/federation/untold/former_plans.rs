//! A facility's former plans may be many, and their blocks may be lost.

use std::time::Duration;

use freight::{AppointmentRequest, PlanChanges, Stranding};
use proofs::claims::{Amendment, Change, Claims, Edit, Page, Take, Wish};
use proofs::codec::List;
use proofs::registry::Action;
use proofs::{BrokerId, Height};
use protocol::wire::{Message, Query};
use tokio::time::{Instant, sleep};

use super::cursors::told;
use super::heard;
use crate::doors::{DAY, Dock, area, desk_of, resource, time};
use crate::harness::Wire;

pub fn lose_blocks(wire: &Wire) {
    wire.tamper(|_, message| match message {
        Message::Ask { query: Query::Share(_) | Query::Archive(_), .. } => Vec::new(),
        message => vec![message],
    });
}

impl Dock {
    async fn bar_holder(&self) {
        self.brokers[0].act(Action::Bar { broker: BrokerId(1), is_barred: true }).await.unwrap();
    }

    async fn publish_zone(&self, zone: &str) {
        let plan = format!(
            r#"{{"name": "F", "time_zone": {zone:?}, "slot_minutes": 30, "doors": ["A", "B"], "hours": {{"mon": ["00:00", "24:00"]}}}}"#
        );
        self.publish(&format!(r#"{{"id": "F", "plan": {plan}}}"#)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn after_hundreds_of_edits_a_new_feed_calls_restored_only_what_was_stranded() {
    let (dock, stranded, _) = Dock::with_an_appointment().await;
    dock.book(1, ("A".into(), 690, 30)).await.unwrap();
    dock.bar_holder().await;
    dock.publish_doors(&["A"]).await;
    for _ in 0..260 {
        dock.publish_doors(&["A", "B"]).await;
    }
    let from = dock.brokers[0].client().tip().height.into();
    let mut feed = dock.new_desk(1).await.feed(None, from).await.unwrap();
    let told = told(&mut feed, 120_000).await.into_iter().map(|it| (it.kind.to_string(), it.appointment.id));
    assert_eq!(Vec::from_iter(told), [("restored".into(), stranded)]);
}

#[tokio::test(start_paused = true)]
async fn only_one_view_waits_for_the_lost_block_of_a_former_plan_which_counts_once_it_is_back() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    dock.publish_zone("Asia/Tokyo").await;
    let (client, wire) = dock.federation.client();
    let desk = desk_of(&client, 1).await.at_least(dock.brokers[0].client().tip().height);
    lose_blocks(&wire);
    assert!(desk.appointment(&id).await.unwrap().doubt.is_some(), "it looks sound");
    assert!(desk.appointments(DAY).await.unwrap().appointments[0].doubt.is_some(), "it looks sound");
    for _ in 0..4 {
        let began = Instant::now();
        desk.appointment(&id).await.unwrap();
        desk.appointments(DAY).await.unwrap();
        desk.day("F", DAY).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
        sleep(Duration::from_secs(20)).await;
    }
    wire.tamper(|_, message| vec![message]);
    for _ in 0..3 {
        desk.appointment(&id).await.unwrap();
        sleep(Duration::from_secs(20)).await;
    }
    let shown = desk.appointment(&id).await.unwrap();
    assert!(shown.stranded.unwrap().contains("540 minutes later") && shown.doubt.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_feed_tells_nothing_of_a_former_plan_until_it_can_read_that() {
    let (dock, ..) = Dock::with_an_appointment().await;
    dock.book(1, ("A".into(), 690, 30)).await.unwrap();
    dock.bar_holder().await;
    for doors in [&["A"][..], &["B"]] {
        dock.publish_doors(doors).await;
    }
    let (client, wire) = dock.federation.client();
    let mut feed = desk_of(&client, 1).await.changes(dock.brokers[0].client().tip().height);
    lose_blocks(&wire);
    assert_eq!(heard(&mut feed).await, ["stranded 0 unsaved"]);
    wire.tamper(|_, message| vec![message]);
    let mut later = Vec::new();
    for _ in 0..8 {
        later.extend(heard(&mut feed).await);
    }
    assert_eq!(later, ["restored 0 unsaved"]);
}

#[tokio::test(start_paused = true)]
async fn a_new_feed_tells_that_a_time_zone_which_was_changed_in_silence_is_back() {
    let (dock, _, from) = Dock::with_an_appointment().await;
    dock.bar_holder().await;
    dock.publish_zone("Asia/Tokyo").await;
    assert_eq!(heard(&mut dock.desks[1].changes(from)).await, ["stranded 0 unsaved"]);
    dock.publish_zone("UTC").await;
    assert_eq!(heard(&mut dock.new_desk(1).await.changes(from)).await, ["restored 0 unsaved"]);
}

#[tokio::test(start_paused = true)]
async fn more_changes_of_time_zone_than_a_plan_keeps_hide_none_from_a_holder() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    for zone in ["Asia/Tokyo", "Asia/Dubai"].into_iter().cycle().take(9) {
        let changes = PlanChanges { time_zone: Some(zone.into()), ..Default::default() };
        let edit = dock.desks[0].change_facility("F", &changes, Default::default(), Stranding::Allow, None);
        edit.await.unwrap();
    }
    let shown = dock.new_desk(1).await.appointment(&id).await.unwrap();
    assert!(shown.stranded.unwrap().contains("540 minutes later"));
    assert_eq!(shown.sequence, 1, "it was called restored");
    assert!(dock.desks[0].day("F", DAY).await.unwrap().holdings[0].stranded.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_feed_finds_a_silent_change_of_time_zone_once_the_archive_is_back() {
    let (dock, _, from) = Dock::with_an_appointment().await;
    dock.publish_zone("Asia/Tokyo").await;
    let (client, wire) = dock.federation.client();
    let mut feed = desk_of(&client, 1).await.changes(from);
    lose_blocks(&wire);
    let mut batches = Vec::new();
    for seconds in [60, 180] {
        assert!(batches.iter().all(|it: &freight::AppointmentChanges| it.changes.is_empty()), "{batches:?}");
        let deadline = Instant::now() + Duration::from_secs(seconds);
        while let Ok(batch) = tokio::time::timeout_at(deadline, feed.next()).await {
            batches.push(batch.unwrap());
        }
        wire.tamper(|_, message| vec![message]);
    }
    let (last, notices) = batches.split_last().expect("the feed is silent");
    assert!(last.changes.iter().map(|it| it.kind).eq([freight::ChangeKind::Stranded]), "{batches:?}");
    // Before that it may say that the plans cannot be read, and then that they can, and nothing else.
    let notices = Vec::from_iter(notices.iter().map(|it| (it.changes.len(), it.unread.len())));
    assert!([(0, 1), (0, 0)].starts_with(&notices) && last.unread.is_empty(), "{batches:?}");
}

#[tokio::test(start_paused = true)]
async fn once_the_first_of_many_time_zones_is_back_only_another_strands_an_appointment() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let edit = async |changes: PlanChanges, stranding| {
        dock.desks[0].change_facility("F", &changes, Default::default(), stranding, None).await.map(drop)
    };
    let zone = |zone: &str| PlanChanges { time_zone: Some(zone.into()), ..Default::default() };
    for name in ["Asia/Tokyo", "UTC"].repeat(5) {
        edit(zone(name), Stranding::Allow).await.unwrap();
    }
    let before = dock.new_desk(1).await.appointment(&id).await.unwrap();
    edit(PlanChanges { name: Some("Dock".into()), ..Default::default() }, Stranding::Refuse).await.unwrap();
    let after = dock.new_desk(1).await.appointment(&id).await.unwrap();
    assert_eq!((after.sequence, after.stranded), (before.sequence, None));
    assert_eq!(dock.desks[0].day("F", DAY).await.unwrap().holdings[0].stranded, None);
    let refused = edit(zone("Asia/Tokyo"), Stranding::Refuse).await;
    assert!(matches!(refused, Err(freight::Error::Strands(_))), "{refused:?}");
}

#[tokio::test(start_paused = true)]
async fn an_appointment_is_not_judged_by_the_oldest_clocks_that_a_plan_still_lists() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    for zone in ["Asia/Tokyo", "Europe/Berlin"].repeat(4).into_iter().chain(["UTC"]) {
        let changes = PlanChanges { time_zone: Some(zone.into()), ..Default::default() };
        dock.desks[0]
            .change_facility("F", &changes, Default::default(), Stranding::Allow, None)
            .await
            .unwrap();
    }
    assert_eq!(dock.new_desk(1).await.appointment(&id).await.unwrap().stranded, None);
}

#[tokio::test(start_paused = true)]
async fn a_feed_says_so_while_it_cannot_read_a_former_plan() {
    let (dock, ..) = Dock::with_an_appointment().await;
    dock.bar_holder().await;
    for doors in [&["A"][..], &["B"]] {
        dock.publish_doors(doors).await;
    }
    let (client, wire) = dock.federation.client();
    let mut feed = desk_of(&client, 1).await.changes(dock.brokers[0].client().tip().height);
    let mut next = async || {
        let batch = tokio::time::timeout(Duration::from_secs(300), feed.next()).await;
        batch.ok().map(Result::unwrap)
    };
    lose_blocks(&wire);
    let notice = next().await.expect("the feed is silent");
    assert_eq!((notice.changes.len(), notice.unread), (0, vec!["the former plans of facility f".into()]));
    assert!(next().await.is_none());
    wire.tamper(|_, message| vec![message]);
    let (mut kinds, mut unread) = (Vec::new(), None);
    while let Some(batch) = next().await {
        kinds.extend(batch.changes.iter().map(|change| change.kind));
        unread = Some(batch.unread);
    }
    assert_eq!((kinds, unread), (vec![freight::ChangeKind::Restored], Some(Vec::new())));
}

#[tokio::test(start_paused = true)]
async fn a_silent_change_of_time_zone_strands_the_bookings_of_its_own_block() {
    let (dock, key, mut in_its_block) = (Dock::open().await, resource().plan_key(None), 0);
    dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
    for nth in 0..24 {
        dock.publish_zone("UTC").await;
        let request = AppointmentRequest::new("F", &time(30 * (nth + 2)), 30, &format!("L{nth}"));
        let change = async {
            sleep(Duration::from_millis(25) * nth).await;
            dock.publish_zone("Asia/Tokyo").await;
        };
        let booked = tokio::join!(dock.desks[1].book(&request, None), change).0.unwrap();
        let saves = dock.brokers[0].client().history(&key, Height(0)).await.unwrap();
        in_its_block += usize::from(booked.height.as_ref() == saves.heights().last());
        let shown = dock.desks[1].appointment(&booked.value.id).await.unwrap();
        assert_eq!(shown.stranded.is_some(), shown.start != booked.value.start, "{shown:?}");
    }
    assert!(in_its_block > 0, "no booking shared the plan's block");
}

#[tokio::test(start_paused = true)]
async fn a_feed_tells_of_a_plan_whose_record_of_its_zones_rules_is_false() {
    // The first keeps the rules of UTC. The second's are false only from the middle of the appointment, which is at 10:00.
    for (zone, offsets) in [("Asia/Tokyo", "[[0, 0]]"), ("UTC", "[[0, 0], [6390, 60]]")] {
        let (dock, id, from) = Dock::with_an_appointment().await;
        let mut feed = dock.desks[1].changes(from);
        let plan = format!(
            r#"{{"name": "F", "time_zone": {zone:?}, "slot_minutes": 30, "doors": ["A", "B"], "hours": {{"mon": ["00:00", "24:00"]}}}}"#
        );
        let rules = format!(r#"{{"release": "2026f", "offsets": {offsets}, "until": 3000000}}"#);
        dock.publish(&format!(r#"{{"id": "F", "plan": {plan}, "zone_rules": {rules}}}"#)).await;
        assert!(dock.desks[1].appointment(&id).await.unwrap().stranded.is_some());
        assert_eq!(heard(&mut feed).await, ["stranded 1"], "{zone}");
        dock.publish_zone("UTC").await;
        assert_eq!(heard(&mut feed).await, ["restored 2"], "{zone}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_tells_of_a_conflict_of_zone_rules_that_the_holders_own_upgrade_brings() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let plan = r#"{"name": "F", "time_zone": "UTC", "slot_minutes": 30, "doors": ["A", "B"], "hours": {"mon": ["00:00", "24:00"]}}"#;
    let rules = r#"{"release": "2026f", "offsets": [[0, 0], [6390, 60]], "until": 3000000}"#;
    dock.publish(&format!(r#"{{"id": "F", "plan": {plan}, "zone_rules": {rules}}}"#)).await;
    // This move stands for one by an earlier program, whose rules agreed with the plan's.
    let (holder, page) = (BrokerId(1), Page::of(area(0, 600, 60).span.start()));
    let change = Change::Of(dock.targets(1).await[0], Edit::Release(None));
    let release = Amendment { resource: resource(), page, holder, change, is_guarded: false };
    let wishes = List::first_of(Wish::new(area(0, 600, 60).span, area(0, 600, 60).lanes, 1));
    let take = Take { resource: resource(), tag: crate::views::tag(&id), hold: None, wishes };
    let moving = Claims { takes: List::first_of([take]), ..fixtures::claims::amending([release]) };
    dock.sign(1, moving).await.unwrap();

    let (from, upgraded) = (dock.brokers[1].client().tip().height, dock.new_desk(1).await);
    assert!(upgraded.appointment(&id).await.unwrap().stranded.unwrap().contains("time zone rules"));
    assert_eq!(heard(&mut upgraded.changes(from)).await, ["stranded 1 unsaved"]);
    // The owner upgrades too, and saves its plan again.
    dock.publish_doors(&["A", "B"]).await;
    let from = dock.brokers[0].client().tip().height;
    assert_eq!(heard(&mut dock.new_desk(1).await.changes(from)).await, ["restored 1 unsaved"]);
}

#[tokio::test(start_paused = true)]
async fn a_feed_names_former_plans_as_unread_once_a_bookings_plan_has_left_the_history() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let plan = r#"{"id": "F", "plan": {"name": "F", "time_zone": "Asia/Tokyo", "slot_minutes": 30, "doors": ["A", "B"], "hours": {"mon": ["00:00", "24:00"]}}}"#;
    let (client, key) = (dock.brokers[0].client(), resource().plan_key(None));
    let save = async |lane: u64| {
        sleep(Duration::from_millis(lane * 20)).await;
        for _ in 0..100 {
            dock.publish(plan).await;
        }
    };
    while client.history(&key, Height(0)).await.unwrap().is_whole() {
        futures::future::join_all((0..6).map(save)).await;
    }
    let mut feed = dock.new_desk(1).await.changes(client.tip().height);
    let told = tokio::time::timeout(Duration::from_secs(60), feed.next()).await;
    assert_eq!(told.expect("the feed is silent").unwrap().unread, ["the former plans of facility f"]);
    assert!(dock.new_desk(1).await.appointment(&id).await.unwrap().doubt.is_some(), "it looks sound");
}

async fn change_zones(dock: &Dock, zones: &[&str]) {
    for zone in zones {
        let changes = PlanChanges { time_zone: Some((*zone).into()), ..Default::default() };
        let edit = dock.desks[0].change_facility("F", &changes, Default::default(), Stranding::Allow, None);
        edit.await.unwrap();
    }
}

/// New York and Panama have one clock in January.
#[tokio::test(start_paused = true)]
async fn an_owner_agrees_with_the_holder_after_many_time_zones_that_moved_nothing() {
    let dock = Dock::open().await;
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    change_zones(&dock, &["America/New_York"]).await;
    let request = AppointmentRequest::new("F", &time(600), 30, "L");
    let id = dock.desks[1].book(&request, None).await.unwrap().value.id;
    change_zones(&dock, &["America/Panama", "America/New_York"].repeat(5)).await;
    assert_eq!(dock.new_desk(1).await.appointment(&id).await.unwrap().stranded, None);
    let visit = dock.desks[0].dock("F").unwrap().visit(&id, &Default::default()).await.unwrap();
    assert_eq!(visit.stranded, None, "the owner and the holder disagree");
}

/// What the owner's look-up and the holder's say: whether `id` is stranded.
async fn verdicts(dock: &Dock, id: &str) -> [bool; 2] {
    let visit = dock.desks[0].dock("F").unwrap().visit(id, &Default::default()).await.unwrap();
    [visit, dock.new_desk(1).await.appointment(id).await.unwrap()].map(|it| it.stranded.is_some())
}

#[tokio::test(start_paused = true)]
async fn a_plan_keeps_old_clocks_only_while_a_visit_rests_on_them_and_refuses_a_change_that_does_not_fit() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let change = async |zone: &str| {
        let changes = PlanChanges { time_zone: Some(zone.into()), ..Default::default() };
        dock.desks[0].change_facility("F", &changes, Default::default(), Stranding::Allow, None).await
    };
    let mut zones = ["America/New_York", "Europe/Berlin", "UTC"].into_iter().cycle().take(300);
    let (zone, refusal) = loop {
        let zone = zones.next().expect("the plan grows without a bound");
        match change(zone).await {
            Ok(_) => assert_eq!(verdicts(&dock, &id).await, [zone != "UTC"; 2], "in {zone}"),
            Err(refusal) => break (zone, refusal),
        }
    };
    assert!(refusal.to_string().contains("Have the oldest visits moved"), "{refusal}");
    dock.desks[1].cancel(&id, None, None).await.unwrap();
    assert_eq!(change(zone).await.unwrap().value.earlier_time_zones.len(), 8);
}

/// Release 0.2.0 kept only eight, whatever rested on the others.
#[tokio::test(start_paused = true)]
async fn a_note_that_restored_a_visit_stands_in_for_clocks_that_its_plan_has_dropped() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let booked = dock.brokers[1].client().latest().await.unwrap().time.0;
    change_zones(&dock, &["Asia/Tokyo", "UTC"]).await;
    let plan = r#"{"name": "F", "time_zone": "UTC", "slot_minutes": 30, "doors": ["A", "B"], "hours": {"mon": ["00:00", "24:00"]}}"#;
    let clocks = format!(
        r#"[{{"after": {booked}, "until": {}, "time_zone": "Asia/Tokyo", "rules": null}}]"#,
        booked + 1
    );
    dock.publish(&format!(r#"{{"id": "F", "plan": {plan}, "earlier_clocks": {clocks}}}"#)).await;
    assert_eq!(verdicts(&dock, &id).await, [false; 2]);
    change_zones(&dock, &["Asia/Tokyo"]).await;
    assert_eq!(verdicts(&dock, &id).await, [true; 2]);
}
