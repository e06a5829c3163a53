//! A bulk eviction, a bar, a change to a hold or a batch, while other transactions or the clock overtake it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freight::{
    AppointmentRequest, BatchRequest, Error, EvictionRequest, Freight, LoadChanges, RowResult, Ruling, State,
};
use parking_lot::Mutex;
use proofs::claims::{Area, Change, Edit, Note, Tag, Take, Wish};
use proofs::codec::{List, encode};
use protocol::wire::Message;
use tokio::sync::mpsc::unbounded_channel;

use crate::doors::{Dock, area, desk_of, place, resource, time};
use crate::harness::put;

impl Dock {
    /// Has the owner do `work`. Each transaction of claims or of an action is held up until `meanwhile` has run with its number.
    async fn overtaking<T>(&self, work: impl AsyncFnOnce(Freight) -> T, meanwhile: impl AsyncFn(usize)) -> T {
        self.overtaking_broker(0, work, meanwhile).await
    }

    pub async fn overtaking_broker<T>(
        &self,
        broker: u32,
        work: impl AsyncFnOnce(Freight) -> T,
        meanwhile: impl AsyncFn(usize),
    ) -> T {
        let (client, wire) = self.federation.client();
        let (passed, (hold, mut held)) = (Arc::new(Mutex::new(BTreeSet::new())), unbounded_channel());
        let let_through = passed.clone();
        wire.tamper(move |_, message| {
            let Message::Submit { transactions, .. } = &message else { return vec![message] };
            let offers = transactions.iter().map(|it| it.transaction.offer());
            let mut offers =
                offers.filter(|it| it.claims.is_some() || it.action.is_some()).map(|it| encode(&it));
            let Some(offer) = offers.find(|it| !let_through.lock().contains(it)) else {
                return vec![message];
            };
            _ = hold.send(offer);
            Vec::new()
        });
        let overtake = async {
            while let Some(offer) = held.recv().await {
                let (nth, is_new) = {
                    let passed = passed.lock();
                    (passed.len(), !passed.contains(&offer))
                };
                if is_new {
                    meanwhile(nth).await;
                    passed.lock().insert(offer);
                }
            }
        };
        let desk = desk_of(&client, broker).await;
        tokio::select! {
            done = Box::pin(work(desk)) => done,
            () = Box::pin(overtake) => unreachable!("the wire keeps its sender"),
        }
    }

    pub async fn mark(&self, id: &str, state: State) {
        let ruling = Ruling { state, ..Ruling::default() };
        self.desks[0].dock("F").unwrap().rule(id, &ruling, None).await.unwrap();
    }

    /// Broker 1 holds a door for a minute.
    pub async fn hold(&self) -> String {
        let hold = AppointmentRequest {
            hold_seconds: Some(60),
            ..AppointmentRequest::new("F", &time(720), 60, "L")
        };
        self.desks[1].book(&hold, None).await.unwrap().value.id
    }

    pub async fn lapse(&self, held: &str) {
        *self.federation.skipped.lock() += Duration::from_secs(60);
        while self.state(held).await != State::Lapsed {}
    }

    /// Broker 1 takes each of `areas` as an appointment of its own, as a modified client would.
    pub async fn flood(&self, areas: impl IntoIterator<Item = Area>) {
        let take = |(area, nth): (Area, u16)| {
            let [low, high] = nth.to_le_bytes();
            let (tag, wish) = (Tag([1, low, high, 0, 0, 0, 0, 0, 0, 0]), Wish::new(area.span, area.lanes, 1));
            Take { resource: resource(), tag, hold: None, wishes: List::first_of(wish) }
        };
        let sign = |ten: &[Take]| self.sign(1, fixtures::claims::taking(ten.to_vec()));
        for some in Vec::from_iter(areas.into_iter().zip(0..).map(take)).chunks(50) {
            futures::future::try_join_all(some.chunks(10).map(sign)).await.unwrap();
        }
    }

    pub async fn pass_the_window(&self) {
        for _ in 0..=proofs::transaction::WINDOW_BLOCKS {
            put(&self.brokers[0], "dock/tick", "tock").await;
        }
    }

    pub async fn state(&self, id: &str) -> State {
        self.desks[1].appointment(id).await.unwrap().state
    }
}

/// Returns how many of broker 1's appointments were evicted, and how many remain.
pub async fn evict_all(desk: Freight) -> (usize, usize) {
    let request = EvictionRequest { broker: "b1".into(), reason: None };
    let counts = Box::pin(desk.dock("F").unwrap().evict_all(&request, Some("all"))).await.unwrap().value;
    (counts.evicted, counts.remaining)
}

#[tokio::test(start_paused = true)]
async fn a_hoarder_that_overtakes_every_attempt_neither_stops_an_eviction_nor_gets_a_marked_visit_evicted() {
    let (dock, marked, _) = Dock::with_an_appointment().await;
    let doomed = dock.book(1, ("A".into(), 600, 60)).await.unwrap().id;
    let cancelled = dock.book(1, ("A".into(), 720, 60)).await.unwrap().id;
    let noise = Change::Of(dock.targets(1).await[1], Edit::Note(Note::first_of([9])));
    let counts = dock.overtaking(evict_all, async |nth| {
        dock.amend(1, 1, vec![noise.clone()]).await.unwrap();
        if nth == 5 {
            dock.mark(&marked, State::Arrived).await;
        } else if nth == 6 {
            dock.amend(1, 1, vec![Change::Of(dock.targets(1).await[2], Edit::Release(None))]).await.unwrap();
            dock.book(1, ("A".into(), 840, 60)).await.unwrap();
        }
    });
    let counts = counts.await;
    assert_eq!(dock.state(&marked).await, State::Arrived);
    assert_eq!([dock.state(&doomed).await, dock.state(&cancelled).await], [State::Evicted, State::Cancelled]);
    assert_eq!(counts, (1, 1));
    dock.book(1, ("A".into(), 960, 60)).await.unwrap();
    assert_eq!(evict_all(dock.desks[0].clone()).await, counts);
}

#[tokio::test(start_paused = true)]
async fn an_eviction_does_not_count_a_hold_that_lapses_on_its_way() {
    let (dock, ..) = Dock::with_an_appointment().await;
    let held = dock.hold().await;
    let lapse = async |_| dock.lapse(&held).await;
    assert_eq!(dock.overtaking(evict_all, lapse).await, (1, 0));
}

#[tokio::test(start_paused = true)]
async fn evicting_a_flooded_day_spares_its_completed_visit() {
    let (dock, visit, _) = Dock::with_an_appointment().await;
    dock.mark(&visit, State::Completed).await;
    dock.flood((0..1100).map(|nth| area(0, 300 + nth, 1))).await;
    let counts = evict_all(dock.desks[0].clone()).await;
    assert_eq!((dock.state(&visit).await, counts), (State::Completed, (1100, 0)));
    assert_eq!(dock.shown().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_bar_that_is_held_up_does_not_land_after_its_lifting() {
    let dock = Dock::open().await;
    let bar = async |desk: Freight| desk.set_barred("b1", true, Some("bar")).await.unwrap();
    dock.overtaking(bar, async |_| _ = dock.desks[0].set_barred("b1", false, None).await.unwrap()).await;
    assert!(dock.desks[0].barred().await.unwrap().barred.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_eviction_of_several_transactions_never_leaves_half_of_an_appointment_across_midnight() {
    let (dock, visit, _) = Dock::with_an_appointment().await;
    dock.mark(&visit, State::Completed).await;
    let night = dock.book(1, ("B".into(), 23 * 60, 120)).await.unwrap().id;
    dock.flood((0..600).map(|nth| area(0, 300 + nth, 1))).await;
    let is_whole = async |_| assert_eq!(dock.desks[1].appointment(&night).await.unwrap().minutes, 120);
    assert_eq!(dock.overtaking(evict_all, is_whole).await, (601, 0));
    assert_eq!(dock.state(&night).await, State::Evicted);
}

#[tokio::test(start_paused = true)]
async fn a_hoard_that_one_transaction_cannot_read_or_guard_is_evicted_and_counted_whole() {
    // 400 nights need over 255 guards, and the last 210 days have over 20,000 rows.
    let (dock, visit, _) = Dock::with_an_appointment().await;
    dock.mark(&visit, State::Arrived).await;
    let night =
        |day: u32| (0..if day > 190 { 50 } else { 1 }).map(move |lane| area(lane, day * 1440 - 30, 60));
    dock.flood((1..=400).flat_map(night)).await;
    for _ in 0..2 {
        assert_eq!(evict_all(dock.desks[0].clone()).await, (190 + 210 * 50, 0));
    }
    assert_eq!(dock.state(&visit).await, State::Arrived);
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_an_edit_or_a_ruling_that_arrives_after_its_hold_has_lapsed_is_a_conflict() {
    let (dock, ..) = Dock::with_an_appointment().await;
    for (nth, broker) in [1, 1, 0, 1, 1, 0].into_iter().enumerate() {
        let (held, key) = (&dock.hold().await, (nth >= 3).then(|| nth.to_string()));
        let change = async |desk: Freight| {
            let (edit, key) =
                (LoadChanges { load: Some("M".into()), ..LoadChanges::default() }, key.as_deref());
            let ruling = Ruling { state: State::Evicted, ..Ruling::default() };
            match nth % 3 {
                0 => Box::pin(desk.confirm(held, key)).await,
                1 => Box::pin(desk.edit_load(held, &edit, key)).await,
                _ => Box::pin(desk.dock("F").unwrap().rule(held, &ruling, key)).await,
            }
        };
        let late = dock.overtaking_broker(broker, change, async |_| dock.lapse(held).await).await;
        assert!(matches!(&late, Err(Error::Conflict(why)) if why.contains("lapsed")), "{nth}: {late:?}");
        let after = dock.desks[1].appointment(held).await.unwrap();
        assert_eq!((after.state, after.sequence, after.load.as_deref()), (State::Lapsed, 1, Some("L")));
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_share_a_transaction_keep_to_a_daily_limit_and_name_their_doors_though_they_are_overtaken()
{
    for key in [None, Some("sheet")] {
        let dock = Dock::open().await;
        dock.edit(&["1-9"], 30, freight::Stranding::Refuse).await.unwrap();
        let limit = freight::PlanChanges { limit_per_day: Some(Some(14)), ..Default::default() };
        dock.desks[0]
            .change_facility("F", &limit, freight::Replaces::Any, freight::Stranding::Refuse, None)
            .await
            .unwrap();
        // Ten rows want the nine doors at each time.
        let row = |nth: u32| AppointmentRequest::new("F", &time(600 + nth % 2 * 60), 60, &format!("R{nth}"));
        let batch = &BatchRequest { appointments: (0..20).map(row).collect(), ..BatchRequest::default() };
        let send = async |desk: Freight| Box::pin(desk.book_batch(batch, key)).await.unwrap().rows;
        let rows = dock.overtaking_broker(1, send, async |nth| match nth {
            0 => _ = dock.book(1, ("1".into(), 900, 60)).await.unwrap(),
            1 => _ = dock.book(2, ("2".into(), 630, 60)).await.unwrap(),
            _ => {}
        });
        let (rows, shown) = (rows.await, dock.shown().await);
        let (booked, others): (Vec<_>, Vec<_>) = rows.iter().partition(|row| row.result == RowResult::Booked);
        assert_eq!((booked.len(), shown.len()), (13, 15), "{rows:?}");
        assert!(others.iter().all(|row| row.message.contains("reached the limit")), "{others:?}");
        for row in booked {
            let told = row.appointment.as_ref().unwrap();
            assert!(
                shown.contains(&(told.id.clone(), place(&told.door, &told.start, told.minutes))),
                "{told:?}"
            );
            assert_eq!(
                dock.desks[1].appointment(&told.id).await.unwrap().load,
                Some(format!("R{}", row.row - 1))
            );
        }
        let again = send(dock.desks[1].clone()).await;
        assert_eq!(again.iter().filter(|row| row.result == RowResult::Already).count(), 13);
        assert_eq!(dock.shown().await, shown);
    }
}

#[tokio::test(start_paused = true)]
async fn an_eviction_on_a_day_with_no_room_for_the_owners_rows_sweeps_the_day() {
    let (mut dock, visit, _) = Dock::with_an_appointment().await;
    dock.wait_until(600).await;
    dock.mark(&visit, State::Completed).await;
    dock.flood((0..5).map(|nth| area(0, 900 + nth, 1))).await;
    let noise = Change::Of(dock.targets(1).await[0], Edit::Note(Note::first_of([9])));
    // With the mark's two rows, that leaves room for four releases.
    for some in vec![noise; proofs::claims::Limits::PROTOCOL.counted_rows - 6].chunks(1000) {
        dock.amend(0, 1, some.to_vec()).await.unwrap();
        dock.pass_the_window().await;
    }
    assert_eq!(evict_all(dock.desks[0].clone()).await, (5, 0));
    assert_eq!((dock.state(&visit).await, dock.shown().await.len()), (State::Completed, 0));
    crate::full_pages::assert_refused(dock.rule(&visit, State::Booked).await, "only a record");
}

#[tokio::test(start_paused = true)]
async fn an_eviction_of_more_than_the_seats_let_through_at_once_outwaits_them() {
    let (dock, visit, _) = Dock::with_an_appointment().await;
    dock.mark(&visit, State::Completed).await;
    dock.flood((0..1100).map(|nth| area(0, 300 + nth, 1))).await;
    dock.pass_the_window().await;
    // These have the same ids, at a lane that has no door.
    dock.flood((0..1100).map(|nth| area(2, 300 + nth, 1))).await;
    assert_eq!(evict_all(dock.desks[0].clone()).await, (1100, 0));
}

/// Its intent is saved, so an opposite request that it has overtaken is answered "done" and does not act.
#[tokio::test(start_paused = true)]
async fn a_lifting_whose_action_fails_does_not_say_that_nothing_changed() {
    let dock = Dock::open().await;
    let lift = async |desk: Freight| desk.set_barred("b1", false, None).await;
    let answer = dock.overtaking(lift, async |_| dock.pass_the_window().await).await;
    assert!(
        matches!(&answer, Err(Error::Client(why)) if why.ending() == harborline_client::Ending::Unknown),
        "{answer:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn no_ruling_hides_a_sweep_from_the_holder() {
    let (completed, evicted) = ([3, 2], [3, 4]);
    for (has_begun, rulings) in
        [(false, &[completed][..]), (false, &[completed, evicted]), (true, &[completed, evicted])]
    {
        let (mut dock, visit, _) = Dock::with_an_appointment().await;
        if has_begun {
            dock.wait_until(600).await;
        }
        let target = dock.targets(1).await[0];
        let notes = rulings.iter().map(|ruling| Change::Of(target, Edit::Note(Note::first_of(*ruling))));
        dock.amend(0, 1, notes.chain([Change::Evict]).collect()).await.unwrap();
        assert_eq!(dock.state(&visit).await, State::Evicted, "{has_begun}, {rulings:?}");
    }
}
