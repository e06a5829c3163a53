//! No answer rests on a read that the log had already left behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freight::{
    AppointmentRequest, Error, LoadChanges, MoveRequest, PlanChanges, Search, State, Stranding, TripRequest,
};
use proofs::Height;
use protocol::wire::Message;
use tokio::time::sleep;

use crate::doors::{Dock, desk_of, hold_up_claims, time};

fn hold(start: u32, seconds: u32) -> AppointmentRequest {
    AppointmentRequest { hold_seconds: Some(seconds), ..AppointmentRequest::new("F", &time(start), 30, "L") }
}

impl Dock {
    /// Has another of broker 1's programs do `work`, whose transaction is held up until `meanwhile` is done.
    async fn delayed<T>(
        &self,
        work: impl AsyncFnOnce(freight::Freight) -> T,
        meanwhile: impl Future<Output = ()>,
    ) -> T {
        let ((client, wire), is_sent) = (self.federation.client(), Arc::new(AtomicBool::new(false)));
        let desk = desk_of(&client, 1).await;
        hold_up_claims(&wire, &is_sent);
        let overtake = async {
            while !is_sent.load(Relaxed) {
                sleep(Duration::from_millis(10)).await;
            }
            meanwhile.await;
            wire.tamper(|_, message| vec![message]);
        };
        tokio::join!(Box::pin(work(desk)), Box::pin(overtake)).0
    }

    async fn skip_seconds(&self, seconds: u64) {
        *self.federation.skipped.lock() += Duration::from_secs(seconds);
        let (client, now) = (self.brokers[0].client(), self.federation.time());
        while client.tip().time < now {
            client.fresh_height().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_that_read_a_hold_before_it_was_confirmed_is_not_told_that_it_has_lapsed() {
    let (dock, ..) = Dock::with_an_appointment().await;
    for nth in 0..6 {
        let (start, key) = (720 + 60 * nth, (nth >= 3).then(|| nth.to_string()));
        let id = &dock.desks[1].book(&hold(start, 20), None).await.unwrap().value.id;
        let edit = LoadChanges { load: Some("M".into()), ..LoadChanges::default() };
        let to = MoveRequest {
            start: time(start + 30),
            door: None,
            minutes: None,
            replaces: None,
            give_up_approval: false,
        };
        let change = async |desk: freight::Freight| match nth % 3 {
            0 => Box::pin(desk.confirm(id, key.as_deref())).await.map(drop),
            1 => Box::pin(desk.edit_load(id, &edit, key.as_deref())).await.map(drop),
            _ => Box::pin(desk.move_to(id, &to, key.as_deref())).await.map(drop),
        };
        let confirm = async {
            dock.desks[1].confirm(id, None).await.unwrap();
            dock.skip_seconds(21).await;
        };
        dock.delayed(change, confirm).await.unwrap_or_else(|why| panic!("{nth}: {why}"));
        assert_eq!(dock.desks[1].appointment(id).await.unwrap().state, State::Booked);
    }
}

#[tokio::test(start_paused = true)]
async fn a_booking_or_a_trip_that_is_held_up_until_its_start_is_refused() {
    for is_trip in [false, true] {
        let (mut dock, ..) = Dock::with_an_appointment().await;
        dock.wait_until(29).await;
        let stops = [90, 30].map(|start| AppointmentRequest::new("F", &time(start), 30, "L"));
        let book = async |desk: freight::Freight| match is_trip {
            true => {
                Box::pin(desk.book_trip(&TripRequest { appointments: stops.to_vec(), space: None }, None))
                    .await
                    .map(drop)
            }
            false => Box::pin(desk.book(&stops[1], Some("key"))).await.map(drop),
        };
        let late = dock.delayed(book, dock.skip_seconds(60)).await;
        assert!(matches!(&late, Err(Error::Invalid(why)) if why.contains("in the past")), "{late:?}");
        assert_eq!(dock.shown().await.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_conflicts_with_a_cancellation_on_a_full_day_that_it_passed_over() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let limit = PlanChanges { limit_per_day: Some(Some(1)), ..Default::default() };
    dock.desks[0].change_facility("F", &limit, Default::default(), Stranding::Refuse, None).await.unwrap();
    // The first day's page is guarded anyway if the next day begins at midnight UTC.
    let zone = PlanChanges { time_zone: Some("America/Chicago".into()), ..Default::default() };
    dock.desks[0].change_facility("F", &zone, Default::default(), Stranding::Allow, None).await.unwrap();
    let latest_start = Some("1970-01-06T08:00:00Z".into());
    let window = AppointmentRequest { latest_start, ..AppointmentRequest::new("F", &time(720), 30, "W") };
    let book = async |desk: freight::Freight| Box::pin(desk.book(&window, Some("key"))).await;
    let booked = dock.delayed(book, async { _ = dock.desks[1].cancel(&id, None, None).await.unwrap() }).await;
    assert_eq!(booked.unwrap().value.start, "1970-01-05T06:00:00-06:00");
}

#[tokio::test(start_paused = true)]
async fn a_search_is_true_of_the_height_that_it_names() {
    let ((dock, ..), mut ids) = (Dock::with_an_appointment().await, Vec::new());
    for start in (720..1320).step_by(30) {
        ids.push(
            dock.desks[1]
                .book(&AppointmentRequest::new("F", &time(start), 30, "S"), None)
                .await
                .unwrap()
                .value
                .id,
        );
    }
    let (mut cancelled, mut seen, is_over) = (Vec::new(), Vec::new(), &AtomicBool::new(false));
    let cancel = async {
        for id in &ids {
            cancelled.extend(dock.desks[1].cancel(id, None, None).await.unwrap().height);
        }
        is_over.store(true, Relaxed);
    };
    let search = async {
        while !is_over.load(Relaxed) {
            let wanted = Search { load: Some("S".into()), ..Search::default() };
            let found = dock.new_desk(1).await.search(&wanted).await.unwrap();
            seen.push((Height(found.height), found.appointments.len()));
        }
    };
    tokio::join!(Box::pin(cancel), Box::pin(search));
    assert!(seen.len() > 1);
    for (height, count) in seen {
        assert_eq!(count, cancelled.iter().filter(|at| height < **at).count());
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sealed_to_an_owner_that_has_left_and_no_hold_is_confirmed_there() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let held = dock.desks[1].book(&hold(720, 3600), None).await.unwrap().value.id;
    dock.expel(0, 0).await;
    let ((client, wire), edit) =
        (dock.federation.client(), LoadChanges { load: Some("M".into()), ..Default::default() });
    client.fresh_height().await.unwrap();
    let desk = desk_of(&client, 1).await;
    wire.tamper(|_, message| {
        if let Message::Submit { transactions, .. } = &message {
            assert!(transactions.iter().all(|it| it.transaction.claims().is_none()));
        }
        vec![message]
    });
    for answer in [desk.edit_load(&id, &edit, None).await, desk.confirm(&held, None).await] {
        assert!(matches!(answer, Err(Error::Client(harborline_client::Error::ClaimDenied(_)))), "{answer:?}");
    }
}
