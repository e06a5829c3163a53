//! A modified owner can give a visitor any number of claims. Those must hide nothing, and stop none of the visitor's requests.

use freight::{AppointmentRequest, Freight, State};
use futures::future::try_join_all;
use proofs::BrokerId;
use proofs::claims::{Amendment, Area, Change, Claims, Edit, Note, Tag, Take, Target, Wish};
use proofs::codec::{List, encode};
use serde_json::json;

use crate::doors::{DAY, Dock, area, resource, time};
use crate::full_pages::COUNTED;
use crate::rubbish::queries;
use crate::visits::parse;

impl Dock {
    /// What has the owner give `areas` to broker 1, with some `changes` in the page of that broker's first claim.
    async fn giving(&self, changes: Vec<Change>) -> impl Fn(&[(Tag, Area)]) -> Claims {
        let (first, _) = self.first_claim(&resource()).await;
        let gift = Change::Give { origin: first.position, note: List::default() };
        let (page, holder) = (first.page, BrokerId(1));
        let amend = |change| Amendment { resource: resource(), page, holder, change, is_guarded: false };
        let amendments = Vec::from_iter(changes.into_iter().chain([gift]).map(amend));
        move |areas: &[(Tag, Area)]| {
            let take = |(tag, Area { span, lanes }): (Tag, Area)| Take {
                resource: resource(),
                tag,
                hold: None,
                wishes: List::first_of(Wish::new(span, lanes, 1)),
            };
            let amendments = List::first_of(amendments.iter().cloned());
            Claims { amendments, ..fixtures::claims::taking(areas.iter().cloned().map(take)) }
        }
    }

    /// The owner gives broker 1 so many minutes of [`DAY`], each under an id of its own, at lanes that are no doors.
    async fn shower(&self, count: usize) {
        let stray = |nth: u16| {
            let [low, high] = nth.to_le_bytes();
            (Tag([1, low, high, 0, 0, 0, 0, 0, 0, 0]), area(2 + nth / 1440, u32::from(nth % 1440), 1))
        };
        let giving = self.giving(Vec::new()).await;
        for window in Vec::from_iter((0..count as u16).map(stray)).chunks(8000) {
            for some in window.chunks(500) {
                try_join_all(some.chunks(10).map(|ten| self.sign(0, giving(ten)))).await.unwrap();
            }
            self.pass_the_window().await;
        }
    }

    /// Both parties find the appointment `id` booked for `start`, by its id and on its day, after so many `moves`.
    async fn assert_stands(&self, id: &str, start: &str, moves: u32) {
        let own = self.holders(id).await;
        assert_eq!((own.state, &*own.start, own.sequence), (State::Booked, start, moves), "it is hidden");
        let (day, owner) = (&start[..10], self.desks[0].dock("F").unwrap());
        let search = parse(json!({"from": day, "to": "1970-02-01"}));
        for list in [
            self.desks[1].appointments(day).await.unwrap().appointments,
            self.desks[1].search(&search).await.unwrap().appointments,
            self.visits(day).await,
            vec![Box::pin(owner.visit(id, &Default::default())).await.unwrap()],
        ] {
            assert_eq!(Vec::from_iter(list.iter().map(|it| (&*it.id, it.version))), [(id, own.version)]);
        }
        let holdings = self.desks[2].day("F", day).await.unwrap().holdings;
        assert_eq!(Vec::from_iter(holdings.iter().map(|it| it.id.as_deref())), [Some(id)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_through_a_day_of_gifts_is_followed_after_that_day_is_swept() {
    let dock = Dock::open().await;
    dock.edit(&["A", "B"], 30, freight::Stranding::Refuse).await.unwrap();
    let request = AppointmentRequest::new("F", &time(600).replace(DAY, "1970-01-12"), 60, "L");
    let id = dock.desks[1].book(&request, None).await.unwrap().value.id;
    dock.shower(COUNTED).await;
    dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
    let last = time(480).replace(DAY, "1970-01-25");
    for start in [&time(600), &last] {
        dock.owner_moves(&id, json!({"start": start})).await.unwrap();
    }
    dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
    dock.assert_stands(&id, &last, 2).await;
}

/// A sweep starts a new count, so the rest of its transaction counts on a day that was full.
#[tokio::test(start_paused = true)]
async fn a_link_behind_a_sweep_of_a_full_day_is_followed_after_the_next_sweep() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    dock.pad(0, 1, COUNTED).await;
    let ((first, tag), later) = (dock.first_claim(&resource()).await, area(0, 20 * 1440 + 480, 60));
    let page = later.span.pages().next().unwrap().0;
    let link = Edit::Note(Note::first_of([&[6], &encode(&[page, page])[..]].concat()));
    let giving = dock.giving(vec![Change::Evict, Change::Of(Target::Claim(first.position), link)]).await;
    dock.sign(0, giving(&[(tag, later)])).await.unwrap();
    for _ in 0..2 {
        dock.assert_stands(&id, &time(480).replace(DAY, "1970-01-25"), 1).await;
        dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn gifts_stop_no_confirmation_booking_or_cancellation() {
    let (dock, booked, _) = Dock::with_an_appointment().await;
    let hold =
        AppointmentRequest { hold_seconds: Some(3600), ..AppointmentRequest::new("F", &time(720), 60, "H") };
    dock.pad(1, 1, 4200).await;
    let held = dock.desks[1].book(&hold, None).await.unwrap().value.id;
    dock.shower(COUNTED / 2).await;
    dock.desks[1].confirm(&held, None).await.unwrap();
    dock.book(1, ("A".into(), 900, 60)).await.unwrap();
    dock.desks[1].cancel(&booked, None, None).await.unwrap();
    assert_eq!([dock.state(&held).await, dock.state(&booked).await], [State::Booked, State::Cancelled]);
}

/// How many more queries `search` takes once F's owner has given broker 1 so many `gifts`. It finds one appointment at G.
async fn queries_added(gifts: usize, search: serde_json::Value) -> usize {
    let dock = Dock::with_two_facilities().await;
    let book = async |facility, start: &str| {
        let request = AppointmentRequest::new(facility, start, 30, facility);
        dock.desks[1].book(&request, None).await.unwrap().value.id
    };
    book("F", "1970-01-12T10:00:00Z").await;
    let id = book("G", &time(600)).await;
    let read = async |desk: Freight| {
        let found = desk.search(&parse(search.clone())).await.unwrap().appointments;
        assert_eq!(Vec::from_iter(found.iter().map(|it| &it.id)), [&id]);
    };
    let before = queries(&dock, &read).await;
    dock.shower(gifts).await;
    queries(&dock, &read).await.saturating_sub(before)
}

#[tokio::test(start_paused = true)]
async fn a_days_list_at_another_facility_reads_no_flood_of_gifts() {
    assert!(queries_added(4000, json!({"day": DAY, "facility": "G"})).await <= 1, "the gifts are read");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the gifts are read")]
async fn a_search_across_facilities_reads_no_flood_of_gifts() {
    assert!(queries_added(4000, json!({"from": DAY, "to": "1970-01-07"})).await <= 1, "the gifts are read");
}

#[tokio::test(start_paused = true)]
async fn a_gift_brings_no_other_facilitys_appointment_into_a_facilitys_list() {
    let dock = Dock::with_two_facilities().await;
    let own = dock.book(1, ("B".into(), 600, 60)).await.unwrap().id;
    let request = AppointmentRequest::new("G", &time(600), 30, "G");
    let other = dock.desks[1].book(&request, None).await.unwrap().value.id;
    let giving = dock.giving(Vec::new()).await;
    dock.sign(0, giving(&[(crate::views::tag(&other), area(0, 300, 30))])).await.unwrap();
    let desk = dock.desks[1].at_least(dock.brokers[1].client().fresh_height().await.unwrap());
    let found = desk.appointments_at(Some("F"), &[DAY.parse().unwrap()]).await.unwrap().appointments;
    assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.id)), [own]);
}

/// A list reads only the first rows of each page with the rest, and must then go on.
#[tokio::test(start_paused = true)]
async fn a_days_list_has_what_lies_behind_many_gifts_and_many_of_the_holders_own_rows() {
    let dock = Dock::open().await;
    dock.edit(&["A", "B"], 30, freight::Stranding::Refuse).await.unwrap();
    let request = AppointmentRequest::new("F", "1970-01-12T10:00:00Z", 60, "L");
    let moved = dock.desks[1].book(&request, None).await.unwrap().value.id;
    dock.shower(1100).await;
    dock.pad(1, 1, 1100).await;
    dock.owner_moves(&moved, json!({"start": time(600)})).await.unwrap();
    let own = dock.book(1, ("B".into(), 720, 60)).await.unwrap().id;
    let found = dock.desks[1].appointments(DAY).await.unwrap().appointments;
    assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.id)), [moved, own]);
}
