//! What an owner, a restart or an unreadable facility could keep from a holder.

use std::time::Duration;

use freight::{
    AppointmentRequest, ChangeKind, Hours, LoadChanges, MoveRequest, Plan, Replaces, SpaceRequest, Stranding,
};
use proofs::claims::{Amendment, Change, Kind, Name, Page, Resource};
use proofs::registry::Action;
use proofs::{BrokerId, Height};
use protocol::wire::Message;
use serde_json::json;
use tokio::time::timeout;

use super::heard;
use crate::doors::{DAY, Dock, area, desk_of, time};
use crate::harness::Wire;

#[tokio::test(start_paused = true)]
async fn a_new_feed_tells_of_the_end_of_an_unsaved_stranding_whether_or_not_its_cursor_is_past_that() {
    let (dock, _, from) = Dock::with_an_appointment().await;
    dock.book(1, ("A".into(), 690, 30)).await.unwrap();
    dock.brokers[0].act(Action::Bar { broker: BrokerId(1), is_barred: true }).await.unwrap();
    let mut feed = dock.desks[1].changes(from);
    dock.publish_doors(&["A"]).await;
    assert_eq!(heard(&mut feed).await, ["booked 0", "stranded 0 unsaved"]);
    let before = feed.place();
    drop(feed);
    dock.publish_doors(&["A", "B"]).await;
    for place in [before, dock.brokers[0].client().tip().height.into()] {
        assert_eq!(heard(&mut dock.new_desk(1).await.changes(place)).await, ["restored 0 unsaved"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_time_zone_that_the_plan_does_not_admit_strands_until_the_holder_accepts_it() {
    let (dock, id, from) = Dock::with_an_appointment().await;
    let plan = r#"{"name": "F", "time_zone": "Asia/Tokyo", "slot_minutes": 30, "doors": ["A", "B"], "hours": {"mon": ["00:00", "24:00"]}}"#;
    dock.publish(&format!(r#"{{"id": "F", "plan": {plan}}}"#)).await;
    let desk = dock.new_desk(1).await;
    let listed = desk.stranded_appointments().await.unwrap().appointments;
    assert!(listed[0].stranded.as_ref().unwrap().contains("540 minutes later"), "{listed:?}");
    let mut feed = desk.changes(from);
    assert_eq!(heard(&mut feed).await, ["stranded 1"]);
    let to =
        MoveRequest { start: time(600), door: None, minutes: None, replaces: None, give_up_approval: false };
    desk.move_to(&id, &to, None).await.unwrap();
    assert_eq!(heard(&mut feed).await, ["moved 2"]);
    assert_eq!(desk.appointment(&id).await.unwrap().stranded, None);
}

#[tokio::test(start_paused = true)]
async fn a_feed_tells_of_evicted_pallets_and_not_of_those_that_were_given_back() {
    let (dock, _, from) = Dock::with_an_appointment().await;
    dock.desks[2].put_trailer("T", DAY, 4, Replaces::Any, None).await.unwrap();
    let mut ids = Vec::new();
    for load in ["L", "M"] {
        let pallets = SpaceRequest { pallets: 2, load: load.into(), details: None };
        ids.extend(dock.desks[1].book_space("T", DAY, &pallets, None).await.unwrap().value.id);
    }
    dock.desks[1].release_space("T", DAY, &ids[0], None).await.unwrap();
    let resource = Resource { name: Name::new(Kind::Trailer, "t").unwrap(), owner: BrokerId(2) };
    let (page, holder) = (Page::of(area(0, 0, 30).span.start()), BrokerId(1));
    let eviction = Amendment { resource, page, holder, change: Change::Evict, is_guarded: false };
    dock.sign(2, fixtures::claims::amending([eviction])).await.unwrap();
    let told = timeout(Duration::from_secs(15), dock.desks[1].changes(from).next()).await.unwrap().unwrap();
    let told = Vec::from_iter(
        told.stranded_spaces.into_iter().map(|it| (it.space.id, it.space.pallets, it.evicted)),
    );
    assert_eq!(told, [(ids.pop(), 0, true)]);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_tells_evicted_pallets_from_those_that_were_given_back() {
    let dock = Dock::open().await;
    dock.desks[2].put_trailer("T", DAY, 4, Replaces::Any, None).await.unwrap();
    let book = async |load: &str| {
        let pallets = SpaceRequest { pallets: 2, load: load.into(), details: None };
        dock.desks[1].book_space("T", DAY, &pallets, Some(load)).await.unwrap()
    };
    let given_back = book("L").await.value.id.unwrap();
    book("M").await;
    dock.desks[1].release_space("T", DAY, &given_back, None).await.unwrap();
    dock.desks[2].evict_space("T", DAY, dock.desks[1].broker_name(), None).await.unwrap();
    for (load, why) in [("L", None), ("M", Some("the owner of trailer T has taken pallets back"))] {
        let now = book(load).await.current.unwrap();
        assert_eq!((now.pallets, now.stranded.as_deref()), (0, why), "{load}");
    }
}

/// Books for broker 1 at a second facility, and returns the height of that.
async fn book_at_ghostly(dock: &Dock) -> Height {
    let hours = Hours { mon: vec!["00:00".into(), "24:00".into()], ..Hours::default() };
    let (name, time_zone, doors) = ("G".into(), "UTC".into(), vec!["A".into()]);
    let plan = Plan { name, time_zone, slot_minutes: 30, doors, hours, ..Plan::default() };
    dock.desks[2].put_facility("Ghostly", &plan, Replaces::Any, Stranding::Refuse, None).await.unwrap();
    let request = AppointmentRequest::new("Ghostly", &time(60), 30, "G");
    dock.desks[1].book(&request, None).await.unwrap().height.unwrap()
}

fn hide_ghostly(wire: &Wire) {
    wire.tamper(|_, message| {
        let is_of_it = proofs::codec::encode(&message).windows(8).any(|bytes| bytes == b"ghostly/");
        if is_of_it && matches!(message, Message::Ask { .. }) { Vec::new() } else { vec![message] }
    });
}

#[tokio::test(start_paused = true)]
async fn a_list_names_a_facility_that_cannot_be_read_and_a_partial_one_has_all_the_others() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    book_at_ghostly(&dock).await;
    let (client, wire) = dock.federation.client();
    let desk = desk_of(&client, 1).await;
    hide_ghostly(&wire);
    for mut search in [json!({"day": DAY}), json!({"state": "booked"})] {
        let refusal = desk.search(&serde_json::from_value(search.clone()).unwrap()).await.unwrap_err();
        assert!(refusal.to_string().contains("ghostly cannot be read"), "{refusal}");
        search["partial"] = true.into();
        let listed = desk.search(&serde_json::from_value(search).unwrap()).await.unwrap();
        assert_eq!(json!(listed)["unread"], json!(["facility ghostly"]));
        assert_eq!(Vec::from_iter(listed.appointments.iter().map(|it| &it.id)), [&id]);
    }
    wire.tamper(|_, message| vec![message]);
    assert_eq!(desk.appointments(DAY).await.unwrap().appointments.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_facility_that_cannot_be_read_is_named_holds_back_the_cursor_and_delays_no_other_for_long() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let Height(booked) = book_at_ghostly(&dock).await;
    dock.desks[1].cancel(&id, None, None).await.unwrap();
    let (client, wire) = dock.federation.client();
    hide_ghostly(&wire);
    let mut feed = desk_of(&client, 1).await.changes(Height(booked - 1));
    let mut next = async |seconds| {
        let told = timeout(Duration::from_secs(seconds), feed.next()).await.unwrap().unwrap();
        (Vec::from_iter(told.changes.iter().map(|it| it.kind)), told.unread.len(), told.height < booked)
    };
    assert_eq!(next(120).await, (vec![ChangeKind::Cancelled], 1, true));
    dock.book(1, ("A".into(), 120, 30)).await.unwrap();
    assert_eq!(next(15).await, (vec![ChangeKind::Booked], 1, true));
    wire.tamper(|_, message| vec![message]);
    assert_eq!(next(60).await, (vec![ChangeKind::Booked], 0, false));
}

#[tokio::test(start_paused = true)]
async fn revisions_share_one_text_of_their_details() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let details = Some(freight::Details::from_iter([("driver".into(), "Ann".into())]));
    dock.desks[1].edit_load(&id, &LoadChanges { details, ..Default::default() }, None).await.unwrap();
    dock.desks[1].cancel(&id, None, None).await.unwrap();
    let revisions = dock.desks[1].history(&id).await.unwrap().revisions;
    let [edited, cancelled] = [1, 2].map(|nth| revisions[nth].appointment.details.as_ref().unwrap().as_str());
    assert!(edited == r#"{"driver":"Ann"}"# && std::ptr::eq(edited, cancelled));
}
