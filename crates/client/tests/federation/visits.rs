//! A visit in motion: the owner's move, extensions, late moves, and marks that state their time or free the door.

use std::time::Duration;

use freight::{Appointment, ChangeKind, Error, State};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::doors::{DAY, Dock, time};
use crate::full_pages::assert_refused;

fn parse<T: DeserializeOwned>(value: Value) -> T {
    serde_json::from_value(value).unwrap()
}

impl Dock {
    async fn owner_moves(&self, id: &str, to: Value) -> Result<Appointment, Error> {
        Ok(self.desks[0].dock("F")?.move_visit(id, &parse(to), None).await?.value)
    }

    async fn holder_moves(&self, id: &str, to: Value) -> Result<Appointment, Error> {
        Ok(self.desks[1].move_to(id, &parse(to), None).await?.value)
    }

    async fn marks(&self, id: &str, ruling: Value) -> Result<(), Error> {
        self.desks[0].dock("F")?.rule(id, &parse(ruling), None).await.map(drop)
    }

    async fn holders(&self, id: &str) -> Appointment {
        let fresh = self.brokers[1].client().fresh_height().await.unwrap();
        self.desks[1].at_least(fresh).appointment(id).await.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn an_owners_move_to_another_day_keeps_the_id_and_is_told_listed_and_retried() {
    let (dock, id, from) = Dock::with_an_appointment().await;
    let (mut feed, later) = (dock.desks[1].changes(from), "1970-01-25");
    let start = time(480).replace(DAY, later);
    let to = parse(json!({"start": start, "door": "A", "reason": "Snow"}));
    let owner = dock.desks[0].dock("F").unwrap();
    let saved = owner.move_visit(&id, &to, Some("k")).await.unwrap();
    assert_eq!(owner.move_visit(&id, &to, Some("k")).await.unwrap().value.version, saved.value.version);

    let now = dock.holders(&id).await;
    assert_eq!((&now.start, &*now.door, now.sequence, now.moved_by_owner), (&start, "A", 1, true));
    assert_eq!(
        (now.version, now.reason.as_deref(), &now.load),
        (saved.value.version, Some("Snow"), &saved.value.load)
    );
    let told = async {
        loop {
            if let Some(change) = feed.next().await.unwrap().changes.pop() {
                break (change.kind, change.appointment.start);
            }
        }
    };
    assert_eq!(timeout(Duration::from_secs(15), told).await.unwrap(), (ChangeKind::Moved, start));
    for (day, count) in [(DAY, 0), (later, 1)] {
        let found = dock.desks[1].search(&parse(json!({"from": day, "to": day}))).await.unwrap();
        assert_eq!(found.appointments.len(), count, "on {day}");
    }
    dock.book(2, ("B".into(), 600, 60)).await.unwrap();

    // It is still its holder's to move and to cancel.
    assert!(!dock.holder_moves(&id, json!({"start": time(720)})).await.unwrap().moved_by_owner);
    dock.owner_moves(&id, json!({"start": time(780)})).await.unwrap();
    dock.desks[1].cancel(&id, None, None).await.unwrap();
    assert_refused(dock.owner_moves(&id, json!({"start": time(840)})).await, "cancelled");
    assert_eq!(dock.shown().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn either_party_extends_a_running_visit_and_moves_a_late_one() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    let late = dock.book(1, ("A".into(), 480, 60)).await.unwrap().id;
    dock.book(2, ("B".into(), 720, 60)).await.unwrap();
    dock.wait_until(610).await;
    dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
    dock.holder_moves(&id, json!({"start": time(600), "minutes": 90})).await.unwrap();
    dock.owner_moves(&id, json!({"minutes": 120})).await.unwrap();
    assert!(dock.owner_moves(&id, json!({"minutes": 150})).await.is_err());
    let now = dock.holders(&id).await;
    assert_eq!(
        (now.state, &*now.door, now.minutes, now.arrived_at.is_some()),
        (State::Arrived, "B", 120, true)
    );

    dock.holder_moves(&late, json!({"start": time(630)})).await.unwrap();
    dock.wait_until(700).await;
    dock.marks(&late, json!({"state": "no_show"})).await.unwrap();
    assert_refused(dock.holder_moves(&late, json!({"start": time(900)})).await, "no_show");
    dock.owner_moves(&late, json!({"start": time(900)})).await.unwrap();
    let now = dock.holders(&late).await;
    assert_eq!((now.state, now.start), (State::Booked, time(900)));
}

#[tokio::test(start_paused = true)]
async fn a_no_show_frees_the_rest_and_is_taken_back_only_while_that_is_free() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    assert_refused(dock.marks(&id, json!({"state": "no_show"})).await, "start");
    // A slip of the guard's, ten hours early, gives the door to no one.
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    assert!(dock.book(2, ("B".into(), 630, 30)).await.is_err());
    dock.marks(&id, json!({"state": "booked"})).await.unwrap();
    dock.wait_until(615).await;
    dock.marks(&id, json!({"state": "no_show"})).await.unwrap();
    let now = dock.holders(&id).await;
    assert_eq!((now.minutes, now.freed_from), (60, Some(time(620))));
    let rival = dock.book(2, ("B".into(), 630, 30)).await.unwrap().id;
    assert_refused(dock.marks(&id, json!({"state": "arrived"})).await, "has been booked since");

    dock.desks[2].cancel(&rival, None, None).await.unwrap();
    dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
    let now = dock.holders(&id).await;
    assert_eq!(
        (now.state, now.minutes, now.freed_from, now.moved_by_owner, now.stranded),
        (State::Arrived, 60, None, false, None)
    );
    assert!(dock.book(2, ("B".into(), 630, 30)).await.is_err());
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    dock.book(2, ("B".into(), 630, 30)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_mark_states_when_the_truck_came_and_left() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(900).await;
    dock.marks(&id, json!({"state": "arrived", "at": time(620)})).await.unwrap();
    for (state, minute) in [("arrived", 960), ("completed", 610)] {
        assert!(dock.marks(&id, json!({"state": state, "at": time(minute)})).await.is_err());
    }
    dock.marks(&id, json!({"state": "completed", "at": time(800)})).await.unwrap();
    let now = dock.holders(&id).await;
    assert_eq!((now.arrived_at, now.completed_at), (Some(time(620)), Some(time(800))));
    assert!(now.arrival_marked_at.unwrap() >= time(900));
}

#[tokio::test(start_paused = true)]
async fn moving_a_truck_that_waits_erases_none_of_its_detention() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(595).await;
    dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
    dock.wait_until(610).await;
    assert_eq!(dock.owner_moves(&id, json!({"start": time(900)})).await.unwrap().due_at, Some(time(600)));
    dock.wait_until(990).await;
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    assert_eq!(dock.holders(&id).await.due_at, Some(time(600)));
    let (days, desk) = (parse::<freight::Detention>(json!({"from": DAY})), &dock.desks[1]);
    let csv = days.csv("b1", |search| async move { desk.search(&search).await }).await.unwrap();
    assert!(csv.ends_with(",270\n"), "{csv}");
}
