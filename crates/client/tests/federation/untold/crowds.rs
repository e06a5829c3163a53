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
