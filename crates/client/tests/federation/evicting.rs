//! An owner's bulk eviction, or its bar, while other transactions overtake it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freight::{AppointmentRequest, EvictionRequest, Freight, Ruling, State};
use parking_lot::Mutex;
use proofs::claims::{Change, Edit, Note, Tag, Take, Wish};
use proofs::codec::{List, encode};
use protocol::wire::Message;
use tokio::sync::mpsc::unbounded_channel;

use crate::doors::{Dock, area, desk_of, resource, time};

impl Dock {
    /// Has the owner do `work`. Each transaction of claims or of an action is held up until `meanwhile` has run with its number.
    async fn overtaking<T>(&self, work: impl AsyncFnOnce(Freight) -> T, meanwhile: impl AsyncFn(usize)) -> T {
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
        let desk = desk_of(&client, 0).await;
        tokio::select! {
            done = Box::pin(work(desk)) => done,
            () = Box::pin(overtake) => unreachable!("the wire keeps its sender"),
        }
    }

    async fn mark(&self, id: &str, state: State) {
        let ruling = Ruling { state, ..Ruling::default() };
        self.desks[0].dock("F").unwrap().rule(id, &ruling, None).await.unwrap();
    }

    async fn state(&self, id: &str) -> State {
        self.desks[1].appointment(id).await.unwrap().state
    }
}

/// Returns how many of broker 1's appointments were evicted, and how many remain.
async fn evict_all(desk: Freight) -> (usize, usize) {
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
    let hold =
        AppointmentRequest { hold_seconds: Some(60), ..AppointmentRequest::new("F", &time(720), 60, "L") };
    let held = dock.desks[1].book(&hold, None).await.unwrap().value.id;
    let lapse = async |_| {
        *dock.federation.skipped.lock() += Duration::from_secs(60);
        while dock.state(&held).await != State::Lapsed {}
    };
    assert_eq!(dock.overtaking(evict_all, lapse).await, (1, 0));
}

#[tokio::test(start_paused = true)]
async fn evicting_a_flooded_day_spares_its_completed_visit() {
    let (dock, visit, _) = Dock::with_an_appointment().await;
    dock.mark(&visit, State::Completed).await;
    let take = |nth: u32| {
        let (area, [low, high, ..]) = (area(0, 300 + nth, 1), nth.to_le_bytes());
        let (tag, wish) = (Tag([1, low, high, 0, 0, 0, 0, 0, 0, 0]), Wish::new(area.span, area.lanes, 1));
        Take { resource: resource(), tag, hold: None, wishes: List::first_of(wish) }
    };
    let ten = |nth: u32| dock.sign(1, fixtures::claims::taking((10 * nth..10 * nth + 10).map(take)));
    for some in Vec::from_iter(0..110).chunks(5) {
        futures::future::try_join_all(some.iter().copied().map(ten)).await.unwrap();
    }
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
