//! Whoever applies a feed from any cursor ends with what the lists show, however often the feed is begun anew.

use std::collections::BTreeMap;
use std::time::Duration;

use freight::{
    Appointment, AppointmentChange, AppointmentRequest, ChangeKind, ClaimReceipt, Feed, Freight, MoveRequest,
    PlanChanges, Ruling, Search, State, Stranding,
};
use harborline_client::Place;
use proofs::claims::{Change, Edit, Note, Party};
use proofs::provenance::Witnesses;
use proofs::registry::Action;
use proofs::{BrokerId, Height};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, timeout, timeout_at};

use crate::doors::{DAY, Dock, desk_of, time};

/// The last word on each appointment.
type Book = BTreeMap<String, (u32, State, String, String, bool)>;

fn enter(book: &mut Book, it: Appointment) {
    book.insert(it.id, (it.sequence, it.state, it.door.to_uppercase(), it.start, it.stranded.is_some()));
}

/// All that `feed` tells within so many milliseconds.
pub async fn told(feed: &mut Feed, ms: u64) -> Vec<AppointmentChange> {
    let (deadline, mut told) = (Instant::now() + Duration::from_millis(ms), Vec::new());
    while let Ok(batch) = timeout_at(deadline, feed.next()).await {
        told.extend(batch.unwrap().changes);
    }
    told
}

impl Dock {
    async fn ask(&self, start: u32, hold_seconds: Option<u32>) -> Result<String, freight::Error> {
        let request =
            AppointmentRequest { hold_seconds, ..AppointmentRequest::new("F", &time(start), 30, "L") };
        Ok(self.desks[1].book(&request, None).await?.value.id)
    }

    async fn require_approval(&self, is_required: bool) {
        let changes = PlanChanges { requires_approval: Some(is_required), ..Default::default() };
        self.desks[0]
            .change_facility("F", &changes, Default::default(), Stranding::Allow, None)
            .await
            .unwrap();
    }

    /// Broker 1's list, and its place.
    async fn book_now(&self) -> (Book, Place) {
        let search = Search { day: Some(DAY.into()), cancelled: true, ..Search::default() };
        let (listed, mut book) = (self.desks[1].search(&search).await.unwrap(), Book::new());
        listed.appointments.into_iter().for_each(|it| enter(&mut book, it));
        (book, Height(listed.height).into())
    }

    /// A program of `broker`'s that has just started.
    pub async fn new_desk(&self, broker: u32) -> Freight {
        desk_of(&self.federation.client().0, broker).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_lapse_is_one_revision_in_the_history_and_in_each_feed_from_any_earlier_cursor() {
    let (mut dock, _, from) = Dock::with_an_appointment().await;
    let (held, confirmed) = (dock.ask(60, Some(90)).await.unwrap(), dock.ask(90, Some(90)).await.unwrap());
    dock.desks[1].confirm(&confirmed, None).await.unwrap();
    dock.require_approval(true).await;
    let requested = dock.ask(30, None).await.unwrap();
    let (_, booked) = dock.book_now().await;
    let mut live = dock.desks[1].feed(None, from.into()).await.unwrap();
    let mut doors = dock.desks[2].watch_facility("F", booked).unwrap();
    assert_eq!(told(&mut live, 10_000).await.len(), 4);

    let mut lapses = Vec::new();
    for (minute, id) in [(2, held), (30, requested)] {
        dock.wait_until(minute).await;
        let last = dock.desks[1].history(&id).await.unwrap().revisions.pop().unwrap();
        let Appointment { state, sequence, change, .. } = last.appointment;
        assert_eq!((state, sequence, change.to_string()), (State::Lapsed, 1, "lapsed".into()));
        for (height, is_reached) in [(last.height - 1, false), (last.height, true)] {
            let date = dock.brokers[1].client().block_time(Height(height)).await.unwrap();
            assert_eq!(date.0 >= last.time, is_reached);
        }
        timeout(Duration::from_secs(10), doors.next()).await.expect("a rival hears of no free door").unwrap();
        lapses.push((last.height, last.appointment));
    }
    // A note that comes too late changes nothing.
    let late = Change::Of(dock.targets(1).await[1], Edit::Note(Note::first_of([1])));
    dock.amend(0, 1, vec![late]).await.unwrap();

    let heard = async |mut feed| {
        Vec::from_iter(told(&mut feed, 10_000).await.into_iter().map(|it| (it.height, it.appointment)))
    };
    assert_eq!(heard(live).await, lapses);
    let first = Height(lapses[0].0);
    for (from, skipped) in [(booked, 0), (first.previous().into(), 0), (first.into(), 1)] {
        assert_eq!(heard(dock.new_desk(1).await.feed(None, from).await.unwrap()).await, lapses[skipped..]);
        let mut visits = heard(dock.new_desk(0).await.feed(Some("F"), from).await.unwrap()).await;
        visits.iter_mut().for_each(|(_, it)| it.holder = None);
        assert_eq!(visits, lapses[skipped..]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_receipt_tells_a_hold_or_a_request_from_a_firm_booking_and_ends_at_its_lapse() {
    let (mut dock, firm, _) = Dock::with_an_appointment().await;
    let held = dock.ask(60, Some(90)).await.unwrap();
    dock.require_approval(true).await;
    let requested = dock.ask(90, None).await.unwrap();
    let (desk, genesis) = (dock.desks[1].clone(), dock.federation.genesis.clone());
    let proved = async |id: &str, height| {
        let file = desk.receipt(id, height).await.unwrap().to_file();
        let (_, held) = ClaimReceipt::verify(&file, &genesis, Witnesses::Believed).unwrap();
        (held.hold.map(|hold| hold.confirmer), held.until.map(|until| until.time.0))
    };
    assert_eq!(proved(&firm, None).await, (None, None));
    assert_eq!(proved(&held, None).await, (Some(Party::Holder), None));
    assert_eq!(proved(&requested, None).await, (Some(Party::Owner), None));
    dock.desks[0].dock("F").unwrap().rule(&requested, &Ruling::default(), None).await.unwrap();
    assert_eq!(proved(&requested, None).await, (None, None));

    dock.wait_until(2).await;
    dock.book(2, ("A".into(), 60, 30)).await.unwrap();
    let revisions = desk.history(&held).await.unwrap().revisions;
    for height in revisions.iter().map(|it| Some(Height(it.height))).chain([None]) {
        assert_eq!(proved(&held, height).await, (Some(Party::Holder), Some(revisions[1].time)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_and_the_feed_from_its_height_add_up_to_the_present_list() {
    let mut kinds = Vec::new();
    for seed in 0..4 {
        let ((mut dock, id, _), mut random) =
            (Dock::with_an_appointment().await, ChaCha8Rng::seed_from_u64(seed));
        let (mut ids, mut followers, gate) = (vec![id], Vec::new(), dock.desks[0].dock("F").unwrap());
        for step in 0..36 {
            if step % 9 == 0 {
                followers.push(dock.book_now().await);
            }
            // A barred holder can note no stranding.
            if step == 20 {
                dock.brokers[0].act(Action::Bar { broker: BrokerId(1), is_barred: true }).await.unwrap();
            }
            let (id, start) = (&ids[random.random_range(0..ids.len())].clone(), 300 + 30 * step);
            let doors = [&["A"][..], &["B"], &["A", "B"]][random.random_range(0..3)];
            let to = MoveRequest {
                start: time(start),
                door: None,
                minutes: None,
                replaces: None,
                give_up_approval: false,
            };
            let state = [State::Booked, State::Evicted][random.random_range(0..2)];
            match random.random_range(if step < 20 { 0..12 } else { 8..12 }) {
                0 | 1 => ids.extend(dock.ask(start, None).await),
                2 | 3 => ids.extend(dock.ask(start, Some(random.random_range(5..1800))).await),
                4 => _ = dock.desks[1].move_to(id, &to, None).await,
                5 => _ = dock.desks[1].confirm(id, None).await,
                6 => _ = dock.desks[1].cancel(id, None, None).await,
                7 => dock.require_approval(random.random()).await,
                8 => _ = gate.rule(id, &Ruling { state, ..Ruling::default() }, None).await,
                9 => _ = dock.edit(doors, 30, Stranding::Allow).await.unwrap(),
                _ => dock.publish_doors(doors).await,
            }
            let nth = random.random_range(0..followers.len());
            let (book, place) = &mut followers[nth];
            let mut feed = dock.new_desk(1).await.feed(None, *place).await.unwrap();
            for change in told(&mut feed, 1 << random.random_range(7..13)).await {
                kinds.push((change.kind, change.unsaved));
                enter(book, change.appointment);
            }
            *place = feed.place();
            dock.wait_until(2 * step + 2).await;
        }
        dock.publish_doors(&["A", "B"]).await;
        for (mut book, place) in followers {
            let mut feed = dock.new_desk(1).await.feed(None, place).await.unwrap();
            told(&mut feed, 15_000).await.into_iter().for_each(|change| enter(&mut book, change.appointment));
            assert_eq!(book, dock.book_now().await.0, "seed {seed}");
        }
    }
    assert!(kinds.contains(&(ChangeKind::Lapsed, false)) && kinds.contains(&(ChangeKind::Stranded, true)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "two bookings have one id and sequence")]
async fn an_id_that_is_used_again_ten_days_after_its_visit_has_a_higher_sequence() {
    let (mut dock, ..) = Dock::with_an_appointment().await;
    let mut names = Vec::new();
    for day in [0, 10] {
        dock.wait_until(day * 1440 + 60).await;
        let from = dock.brokers[0].client().fresh_height().await.unwrap();
        let mut feed = dock.desks[0].feed(Some("F"), from.into()).await.unwrap();
        dock.take(2, proofs::claims::Tag([7; 10]), crate::doors::area(0, day * 1440 + 600, 30)).await;
        let [change] = &told(&mut feed, 5000).await[..] else {
            panic!("the feed did not tell of one booking")
        };
        names.push((change.appointment.id.clone(), change.appointment.sequence));
    }
    assert_ne!(names[0], names[1], "two bookings have one id and sequence");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the feed lacks a stretch")]
async fn an_owners_feed_tells_of_every_stretch_under_one_id() {
    let (dock, id, from) = Dock::with_an_appointment().await;
    let mut feed = dock.desks[0].feed(Some("F"), from.into()).await.unwrap();
    dock.take(1, crate::views::tag(&id), crate::doors::area(0, 900, 30)).await;
    assert_eq!(dock.visits(DAY).await.len(), 2);
    let told = told(&mut feed, 5000).await;
    assert!(told.iter().any(|it| it.appointment.start == time(900)), "the feed lacks a stretch");
}

/// A webhook posts `made` as the height.
#[tokio::test(start_paused = true)]
async fn feeds_that_find_at_different_times_that_an_owner_has_left_give_that_one_height() {
    let (dock, ..) = Dock::with_an_appointment().await;
    let kiosk = super::kiosk_of(&dock, 1).await;
    dock.expel(0, 0).await;
    let mut heights = Vec::new();
    for _ in 0..2 {
        let from = dock.brokers[1].client().fresh_height().await.unwrap();
        let told = told(&mut kiosk.feed(None, from.into()).await.unwrap(), 15_000).await;
        assert!(told.len() == 1 && told[0].unsaved && told[0].kind == ChangeKind::Stranded, "{told:?}");
        heights.push(told[0].made);
    }
    assert_eq!(heights[0], heights[1], "one stranding has two heights");
}

#[tokio::test(start_paused = true)]
async fn claims_of_one_id_on_several_days_have_rising_sequences_from_any_cursor() {
    let (dock, ..) = Dock::with_an_appointment().await;
    let follow = async || {
        let from = dock.brokers[0].client().fresh_height().await.unwrap();
        dock.desks[0].feed(Some("F"), from.into()).await.unwrap()
    };
    let mut old = follow().await;
    for (sequence, days_later) in (0..).zip([9, 0, 20, 5]) {
        let (mut new, area) = (follow().await, crate::doors::area(0, days_later * 1440 + 600, 30));
        dock.take(2, proofs::claims::Tag([7; 10]), area).await;
        for feed in [&mut old, &mut new] {
            let told = told(feed, 5000).await.into_iter().map(|it| it.appointment);
            let start = format!("1970-01-{:02}T10:00:00+00:00", 5 + days_later);
            assert_eq!(Vec::from_iter(told.map(|it| (it.sequence, it.start))), [(sequence, start)]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_has_not_caught_up_until_it_has_told_that_an_owner_has_left() {
    for may_write in [false, true] {
        let (dock, _, from) = Dock::with_an_appointment().await;
        let desk = if may_write { dock.new_desk(1).await } else { super::kiosk_of(&dock, 1).await };
        dock.expel(0, 0).await;
        let (mut progress, mut kinds) = (desk.progress().await.unwrap(), Vec::new());
        let mut feed = desk.feed(None, from.into()).await.unwrap();
        while let told = feed.next_or_progress(Some(&mut progress)).await.unwrap()
            && !told.caught_up
        {
            kinds.extend(told.changes.iter().map(|it| it.kind));
        }
        assert_eq!(kinds, [ChangeKind::Stranded]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_facilitys_watch_wakes_once_when_a_holder_leaves() {
    let (dock, ..) = Dock::with_an_appointment().await;
    dock.book(2, ("A".into(), 600, 60)).await.unwrap();
    let from = dock.brokers[0].client().fresh_height().await.unwrap();
    let mut watch = dock.desks[0].watch_facility("F", from).unwrap();
    dock.expel(0, 2).await;
    for wakes in [true, false] {
        assert_eq!(timeout(Duration::from_secs(15), watch.next()).await.is_ok(), wakes);
    }
}
