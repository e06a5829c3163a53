//! Readers count only so many of a broker's rows in a page. A write that is called done must be among them.

use freight::{Error, Freight, MoveRequest, Ruling, Search, State};
use proofs::claims::{Change, Edit, Limits, Note, Position, Target};

use crate::doors::{DAY, Dock, area, time};
use crate::evicting::evict_all;

pub const COUNTED: usize = Limits::PROTOCOL.counted_rows;

impl Dock {
    /// Has `signer` use up so many of its `rows` about `holder`.
    pub async fn pad(&self, signer: usize, holder: u32, rows: usize) {
        let note = Change::Of(Target::Claim(Position::default()), Edit::Note(Note::default()));
        for window in vec![note; rows].chunks(Limits::PROTOCOL.window_rows) {
            self.pass_the_window().await;
            for some in window.chunks(1024) {
                self.amend(signer, holder, some.to_vec()).await.unwrap();
            }
        }
        self.pass_the_window().await;
    }

    pub async fn rule(&self, id: &str, state: State) -> Result<(), Error> {
        let ruling = Ruling { state, ..Ruling::default() };
        Box::pin(self.desks[0].dock("F").unwrap().rule(id, &ruling, None)).await.map(drop)
    }

    pub async fn visits(&self, day: &str) -> Vec<freight::Appointment> {
        let search = Search { day: Some(day.into()), ..Search::default() };
        Box::pin(self.desks[0].dock("F").unwrap().visits(&search)).await.unwrap().appointments
    }
}

fn to(start: &str, minutes: u32) -> MoveRequest {
    MoveRequest {
        start: start.into(),
        door: None,
        minutes: Some(minutes),
        replaces: None,
        give_up_approval: false,
    }
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(answer: Result<T, Error>, words: &str) {
    assert!(matches!(&answer, Err(Error::Conflict(why)) if why.contains(words)), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_full_page_refuses_a_confirmation_a_cancellation_and_a_move_away() {
    let (dock, booked, _) = Dock::with_an_appointment().await;
    let request = freight::AppointmentRequest::new("F", &time(720), 60, "H");
    let hold = freight::AppointmentRequest { hold_seconds: Some(3600), ..request };
    let (desk, held) = (&dock.desks[1], dock.desks[1].book(&hold, None).await.unwrap().value.id);
    dock.pad(1, 1, COUNTED - 2).await;
    assert_refused(desk.confirm(&held, None).await, "so many bookings");
    assert_refused(desk.cancel(&booked, None, None).await, "no more of them count");
    assert_refused(desk.move_to(&booked, &to("1970-01-09T08:00:00Z", 60), None).await, "so many bookings");
    assert_eq!(evict_all(dock.desks[0].clone()).await, (2, 0));
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_is_refused_if_another_gateway_takes_the_last_row_while_it_is_on_its_way() {
    let (dock, booked, _) = Dock::with_an_appointment().await;
    let other = dock.book(1, ("A".into(), 600, 60)).await.unwrap().id;
    dock.pad(1, 1, COUNTED - 3).await;
    let cancel = async |desk: Freight| desk.cancel(&booked, None, None).await;
    let late = dock
        .overtaking_broker(1, cancel, async |_| _ = dock.desks[1].cancel(&other, None, None).await.unwrap());
    assert_refused(late.await, "no more of them count");
    assert_eq!([dock.state(&booked).await, dock.state(&other).await], [State::Booked, State::Cancelled]);
}

#[tokio::test(start_paused = true)]
async fn an_owners_marks_stop_in_time_and_its_evictions_go_on() {
    let (dock, visitors, _) = Dock::with_an_appointment().await;
    let own = dock.book(0, ("A".into(), 600, 60)).await.unwrap().id;
    for (holder, id) in [(0, &own), (1, &visitors)] {
        dock.pad(0, holder, 6200).await;
        assert_refused(dock.rule(id, State::Arrived).await, "many");
        dock.rule(id, State::Evicted).await.unwrap();
        assert_eq!(dock.desks[holder as usize].appointment(id).await.unwrap().state, State::Evicted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_day_leaves_the_next_open_under_a_daily_limit() {
    let (dock, ..) = Dock::with_an_appointment().await;
    let limit = freight::PlanChanges { limit_per_day: Some(Some(50)), ..Default::default() };
    let (any, refuse) = (freight::Replaces::Any, freight::Stranding::Refuse);
    dock.desks[0].change_facility("F", &limit, any, refuse, None).await.unwrap();
    dock.pad(1, 1, 6200).await;
    assert_refused(dock.book(1, ("A".into(), 600, 60)).await, "only cancel");
    let next = freight::AppointmentRequest::new("F", "1970-01-06T12:00:00Z", 60, "N");
    dock.desks[1].book(&next, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_booking_on_a_full_day_that_has_been_swept_is_in_both_parties_lists() {
    let (dock, ..) = Dock::with_an_appointment().await;
    dock.pad(1, 1, COUNTED).await;
    dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
    let id = dock.book(1, ("A".into(), 600, 60)).await.unwrap().id;
    for state in [State::Booked, State::Evicted] {
        for list in [dock.desks[1].appointments(DAY).await.unwrap().appointments, dock.visits(DAY).await] {
            assert!(list.iter().any(|it| (&it.id, it.state) == (&id, state)), "{state}: {list:?}");
        }
        dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_eviction_of_several_transactions_ends_an_extended_appointment_in_one() {
    let (dock, visit, _) = Dock::with_an_appointment().await;
    dock.mark(&visit, State::Arrived).await;
    let id = dock.book(1, ("B".into(), 720, 60)).await.unwrap().id;
    dock.flood((0..520).map(|nth| area(0, 300 + nth, 1))).await;
    dock.desks[1].move_to(&id, &to(&time(720), 90), None).await.unwrap();
    assert_eq!(evict_all(dock.desks[0].clone()).await, (521, 0));
    let evicted = dock.desks[1].appointment(&id).await.unwrap();
    assert_eq!((evicted.state, evicted.sequence, evicted.minutes), (State::Evicted, 2, 90));
}
