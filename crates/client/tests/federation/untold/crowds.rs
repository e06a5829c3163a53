//! An owner's feed agrees with its list though an edit strands more appointments than it can note.

use std::collections::BTreeMap;

use freight::{AppointmentRequest, BatchRequest, Search, Stranding};
use harborline_client::Place;
use proofs::Height;

use super::cursors::told;
use super::former_plans::lose_blocks;
use crate::doors::{DAY, Dock, desk_of, time};

#[tokio::test(start_paused = true)]
async fn an_owners_feed_tells_of_strandings_that_are_too_many_to_note_and_of_their_end() {
    let (dock, names) = (Dock::open().await, Vec::from_iter((0..40).map(|door| door.to_string())));
    let doors = Vec::from_iter(names.iter().map(String::as_str));
    dock.edit(&doors, 30, Stranding::Refuse).await.unwrap();
    let row = |nth: u32| AppointmentRequest {
        door: Some((nth / 40).to_string()),
        ..AppointmentRequest::new("F", &time(120 + nth % 40 * 30), 30, &format!("L{nth}"))
    };
    let batch = BatchRequest { appointments: (0..1600).map(row).collect(), ..BatchRequest::default() };
    Box::pin(dock.desks[1].book_batch(&batch, None)).await.unwrap();
    let list = async || {
        let search = Search { day: Some(DAY.into()), ..Search::default() };
        let listed = Box::pin(dock.desks[0].dock("F").unwrap().visits(&search)).await.unwrap();
        let all = listed.appointments.into_iter().map(|it| (it.id, it.stranded.is_some()));
        (BTreeMap::from_iter(all), Place::from(Height(listed.height)))
    };
    let (mut book, mut place) = list().await;
    assert_eq!(book.len(), 1600);
    for (doors, stranded, is_news) in
        [(&["X"][..], 1600, true), (&doors[..], 0, true), (&doors[..], 0, false)]
    {
        Box::pin(dock.edit(doors, 30, Stranding::Allow)).await.unwrap();
        let mut feed = dock.desks[0].feed(Some("F"), place).await.unwrap();
        let changes = told(&mut feed, 15_000).await;
        let has_unsaved = changes.iter().any(|it| it.unsaved);
        book.extend(changes.into_iter().map(|it| (it.appointment.id, it.appointment.stranded.is_some())));
        assert_eq!(book.values().filter(|it| **it).count(), stranded);
        assert!(book == list().await.0);
        assert_eq!(has_unsaved, is_news);
        place = feed.place();
    }
}

#[tokio::test(start_paused = true)]
async fn an_owners_feed_that_lacks_a_former_plan_says_so_and_calls_restored_only_what_was_stranded() {
    let (dock, names) = (Dock::open().await, Vec::from_iter((0..30).map(|door| door.to_string())));
    let doors = Vec::from_iter(names.iter().map(String::as_str));
    dock.edit(&doors, 30, Stranding::Refuse).await.unwrap();
    let row = |nth: u32| AppointmentRequest {
        door: Some((nth / 40).to_string()),
        ..AppointmentRequest::new("F", &time(120 + nth % 40 * 30), 30, &format!("L{nth}"))
    };
    let batch = BatchRequest { appointments: (0..1200).map(row).collect(), ..BatchRequest::default() };
    Box::pin(dock.desks[1].book_batch(&batch, None)).await.unwrap();
    dock.publish_doors(&doors[1..]).await;
    let from = dock.brokers[0].client().tip().height;
    dock.publish_doors(&doors).await;

    let (client, wire) = dock.federation.client();
    let mut feed = desk_of(&client, 0).await.feed(Some("F"), from.into()).await.unwrap();
    lose_blocks(&wire);
    let notice = feed.next().await.unwrap();
    assert_eq!(notice.changes.len(), 0, "it tells what it cannot know");
    assert_eq!((notice.height, notice.unread), (from.0, vec!["the former plans of facility f".into()]));
    wire.tamper(|_, message| vec![message]);
    let later = feed.next().await.unwrap();
    let told = later.changes.iter().map(|it| (it.kind, it.appointment.door.as_str()));
    assert_eq!(Vec::from_iter(told), [(freight::ChangeKind::Restored, "0"); 40]);
    assert!(later.unread.is_empty() && later.height > from.0);
}

/// An edit whose holder overtakes it, or whose gateway stops halfway, leaves such a plan.
#[tokio::test(start_paused = true)]
async fn an_owners_feed_tells_of_a_stranding_that_has_no_note_until_that_ends() {
    let (dock, id, from) = Dock::with_an_appointment().await;
    let mut feed = dock.desks[0].feed(Some("F"), from.into()).await.unwrap();
    let mut heard = async || {
        let told = told(&mut feed, 15_000).await.into_iter();
        Vec::from_iter(told.map(|it| format!("{} {} {}", it.kind, it.appointment.sequence, it.unsaved)))
    };
    dock.publish_doors(&["A"]).await;
    assert_eq!(heard().await, ["stranded 0 true"]);
    let changes = freight::LoadChanges { load: Some("M".into()), ..Default::default() };
    dock.desks[1].edit_load(&id, &changes, None).await.unwrap();
    assert_eq!(heard().await, ["edited 1 false", "stranded 1 true"]);
    dock.publish_doors(&["A", "C"]).await;
    assert!(heard().await.is_empty());
    dock.publish_doors(&["A", "B"]).await;
    assert_eq!(heard().await, ["restored 1 true"]);
}

#[tokio::test(start_paused = true)]
async fn an_owners_feed_that_catches_up_restores_nothing_that_was_booked_between_two_edits() {
    let (dock, _, from) = Dock::with_an_appointment().await;
    dock.edit(&["A", "B", "C"], 30, Stranding::Refuse).await.unwrap();
    dock.book(1, ("C".into(), 600, 60)).await.unwrap();
    dock.edit(&["A", "B", "C", "D"], 30, Stranding::Refuse).await.unwrap();
    let told = told(&mut dock.desks[0].feed(Some("F"), from.into()).await.unwrap(), 15_000).await;
    assert_eq!(Vec::from_iter(told.iter().map(|it| it.kind)), [freight::ChangeKind::Booked]);
}
