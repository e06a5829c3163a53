//! Whatever a modified owner or visitor signs, every view has the same appointment, and none calls `booked` what another firm can take.

mod generated;

use freight::{Appointment, AppointmentRequest, ChangeKind, Index, State};
use proofs::BrokerId;
use proofs::claims::{
    Amendment, Area, Change, Claim, Claims, Edit, Entry, Note, Page, PageRows, Tag, Take, Target, Wish,
};
use proofs::codec::{List, encode};
use serde_json::json;

use crate::doors::{DAY, Dock, area, resource, time};
use crate::harness::key;
use crate::views::tag;
use crate::visits::parse;

const HOLDER: BrokerId = BrokerId(1);
const RULED: [State; 5] = [State::Booked, State::Arrived, State::Completed, State::NoShow, State::Evicted];

/// One transaction of a modified owner's, about broker 1.
#[derive(Clone, Debug, Default)]
struct Deed {
    gifts: Vec<(Tag, Area)>,
    /// The mark beside each gift.
    mark: Option<State>,
    changes: Vec<(Page, Change)>,
}

fn ruling(state: State) -> [u8; 2] {
    [3, RULED.iter().position(|it| *it == state).unwrap() as u8]
}

fn note(bytes: &[u8]) -> Edit {
    Edit::Note(Note::first_of(bytes.iter().copied()))
}

fn page_of(claim: &Claim) -> Page {
    Page::of(claim.area.span.start())
}

impl Deed {
    fn give(mut self, id: &str, area: Area) -> Self {
        self.gifts.push((tag(id), area));
        self
    }

    fn edit(mut self, claim: &Claim, edit: Edit) -> Self {
        self.changes.push((page_of(claim), Change::Of(claim.target, edit)));
        self
    }

    fn rule(self, claim: &Claim, state: State) -> Self {
        self.edit(claim, note(&ruling(state)))
    }

    /// Names the pages of its gifts, or else that of `claim`.
    fn link(self, claim: &Claim) -> Self {
        let pages = self.gifts.iter().flat_map(|(_, area)| area.span.pages()).map(|(page, _)| page);
        let pages = [pages.clone().min(), pages.max()].map(|page| page.unwrap_or(page_of(claim)));
        self.edit(claim, note(&[&[6], &encode(&pages)[..]].concat()))
    }

    /// Links its gifts to `claim`, and releases that.
    fn replace(self, claim: &Claim) -> Self {
        self.link(claim).edit(claim, Edit::Release(None))
    }

    fn sweep(mut self, page: Page) -> Self {
        self.changes.push((page, Change::Evict));
        self
    }

    /// `origin` is a claim that broker 1 has signed.
    fn claims(self, origin: &Claim) -> Claims {
        let Target::Claim(position) = origin.target else { panic!("{origin:?}") };
        let note = List::first_of(self.mark.into_iter().flat_map(ruling));
        let gift =
            (!self.gifts.is_empty()).then(|| (page_of(origin), Change::Give { origin: position, note }));
        let amend = |(page, change)| Amendment {
            resource: resource(),
            page,
            holder: HOLDER,
            change,
            is_guarded: false,
        };
        let take = |(tag, Area { span, lanes })| Take {
            resource: resource(),
            tag,
            hold: None,
            wishes: List::first_of(Wish::new(span, lanes, 1)),
        };
        let amendments = List::first_of(self.changes.into_iter().chain(gift).map(amend));
        Claims { amendments, ..fixtures::claims::taking(self.gifts.into_iter().map(take)) }
    }
}

impl Dock {
    /// Every claim that broker 1 has had at F, by page and then oldest first.
    async fn all_claims(&self) -> Vec<Claim> {
        let client = self.brokers[0].client();
        let listing = client.list(&resource().folder(), client.fresh_height().await.unwrap()).await.unwrap();
        let entries = Vec::from_iter(listing.rows.iter().filter_map(Entry::parse).map(|(_, entry)| entry));
        let pages = std::collections::BTreeSet::from_iter(entries.iter().map(|it| it.page));
        let view = |page| PageRows::new(BrokerId(0), page, entries.clone(), []).at(client.tip().time);
        let claims = pages.into_iter().flat_map(|page| view(page).claims().to_vec());
        claims.filter(|it| it.holder == HOLDER).collect()
    }

    async fn live(&self, id: &str) -> Vec<Claim> {
        self.all_claims().await.into_iter().filter(|it| it.tag == tag(id) && it.is_live()).collect()
    }

    async fn does(&self, deed: Deed) {
        let all = self.all_claims().await;
        self.sign(0, deed.claims(all.iter().find(|it| it.origin.is_none()).unwrap())).await.unwrap();
    }

    async fn history(&self, id: &str) -> Vec<Appointment> {
        self.desks[1].history(id).await.unwrap().revisions.into_iter().map(|it| it.appointment).collect()
    }
}

fn on(day: u32, minute: u32) -> String {
    let instant = jiff::Timestamp::from_second(60 * i64::from((4 + day) * 1440 + minute)).unwrap();
    instant.display_with_offset(jiff::tz::Offset::UTC).to_string()
}

#[tokio::test(start_paused = true)]
async fn a_mark_that_the_holder_is_not_shown_spares_no_visit_from_a_sweep() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(305).await;
    let both = Deed::default().give(&id, area(0, 300, 240)).give(&id, area(0, 540, 30));
    dock.does(both.replace(&dock.live(&id).await[0])).await;
    let [kept, extra] = &dock.live(&id).await[..] else { panic!("the move has two claims") };
    let marks = Deed::default().rule(kept, State::Completed).rule(extra, State::Booked);
    dock.does(marks.link(kept).edit(extra, Edit::Release(None))).await;
    assert_eq!(dock.holders(&id).await.state, State::Booked);
    assert_eq!(dock.desks[1].day("F", DAY).await.unwrap().holdings[0].state, State::Booked);
    dock.does(Deed::default().sweep(page_of(kept))).await;
    dock.book(2, ("A".into(), 360, 60)).await.unwrap();
    assert_eq!(dock.holders(&id).await.state, State::Evicted);
}

#[tokio::test(start_paused = true)]
async fn time_that_is_vacated_with_no_mark_is_no_part_of_a_booking() {
    for (is_marked_first, minutes, left) in
        [(false, 30, (State::Booked, 30)), (true, 30, (State::Booked, 30)), (true, 60, (State::Evicted, 60))]
    {
        let (mut dock, id, _) = Dock::with_an_appointment().await;
        dock.wait_until(590).await;
        let claim = &dock.live(&id).await[0];
        let vacating = Deed::default().edit(claim, Edit::Vacate(area(1, 660 - minutes, minutes)));
        if is_marked_first {
            dock.does(vacating.rule(claim, State::Completed)).await;
            dock.does(Deed::default().rule(claim, State::Booked)).await;
        } else {
            dock.does(vacating).await;
        }
        dock.book(2, ("B".into(), 630, 30)).await.unwrap();
        let now = dock.holders(&id).await;
        assert_eq!(((now.state, now.minutes), now.stranded.is_some()), (left, true));
        assert!(dock.verify(&dock.receipt(1, &id, None).await).is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_onto_a_taken_door_is_an_eviction_whatever_becomes_of_the_rival() {
    for is_swept in [false, true] {
        let (dock, id, _) = Dock::with_an_appointment().await;
        let rival = dock.book(2, ("A".into(), 720, 60)).await.unwrap().id;
        dock.does(Deed::default().give(&id, area(0, 720, 60)).replace(&dock.live(&id).await[0])).await;
        let told = dock.history(&id).await;
        assert_eq!(
            Vec::from_iter(told.iter().map(|it| it.change)),
            [ChangeKind::Booked, ChangeKind::Evicted]
        );
        // Release 0.3.0 counted that gift, and every later change to it.
        assert!(told[1].sequence >= 100_000);
        if is_swept {
            dock.amend(0, 2, vec![Change::Evict]).await.unwrap();
        } else {
            dock.desks[2].cancel(&rival, None, None).await.unwrap();
        }
        assert_eq!(dock.history(&id).await, told);
    }
}

#[tokio::test(start_paused = true)]
async fn a_visit_is_over_when_what_is_left_of_it_is() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(13 * 60).await;
    dock.does(Deed::default().give(&id, area(0, 0, 960)).replace(&dock.live(&id).await[0])).await;
    let long = &dock.live(&id).await[0];
    dock.does(Deed::default().edit(long, Edit::Release(Some(area(0, 5, 955))))).await;
    dock.does(Deed::default().give(&id, area(0, 1200, 60)).replace(long)).await;
    assert_eq!(dock.holders(&id).await.state, State::Evicted);
}

#[tokio::test(start_paused = true)]
async fn no_owner_stretches_a_visit_beyond_a_day() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let days = Deed::default().give(&id, area(0, 1440, 1440)).give(&id, area(0, 2880, 1440));
    dock.does(days.replace(&dock.live(&id).await[0])).await;
    assert_eq!(dock.holders(&id).await.state, State::Evicted);
}

#[tokio::test(start_paused = true)]
async fn a_stray_gift_with_a_note_or_a_mark_changes_neither_the_day_nor_a_receipt() {
    for (stray, is_evicted) in [
        (area(0, 180, 5), false),
        (area(1, 660, 1), false),
        (area(1, 600, 5), false),
        (area(1, 600, 5), true),
    ] {
        let (dock, id, _) = Dock::with_an_appointment().await;
        let deed = Deed { mark: Some(State::NoShow), ..Deed::default() };
        dock.does(deed.give(&id, stray).edit(&dock.live(&id).await[0], note(&[]))).await;
        for desk in &dock.desks {
            let mut holdings = desk.day("F", DAY).await.unwrap().holdings;
            holdings.retain(|it| it.holder == "b1");
            let shown =
                Vec::from_iter(holdings.into_iter().map(|it| (it.id, it.start, it.minutes, it.state)));
            assert_eq!(shown, [(Some(id.clone()), time(600), 60, State::Booked)]);
        }
        if is_evicted {
            dock.mark(&id, State::Evicted).await;
        }
        let held = dock.verify(&dock.receipt(1, &id, None).await).unwrap();
        assert_eq!((&*held.door, held.start, held.minutes), ("B", time(600), 60));
        assert_eq!((held.is_given, held.marks, held.until.is_some()), (false, Vec::new(), is_evicted));
    }
}

#[tokio::test(start_paused = true)]
async fn no_edited_receipt_says_that_the_release_of_a_stray_gift_ended_an_appointment() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    dock.does(Deed::default().give(&id, area(0, 180, 30))).await;
    dock.does(Deed::default().edit(&dock.live(&id).await[1], Edit::Release(None))).await;
    let mut forged = dock.receipt(1, &id, None).await;
    forged.subject.before = dock.all_claims().await[1].ending().unwrap().moment().position;
    assert!(dock.verify(&forged).is_err());
}

#[tokio::test(start_paused = true)]
async fn a_stray_gift_makes_no_appointment_elsewhere_a_loads_door_at_its_facility() {
    let dock = Dock::with_two_facilities().await;
    dock.book(1, ("B".into(), 60, 30)).await.unwrap();
    for (load, there, here, key) in [("L1", 600, 600, None), ("L2", 900, 1200, Some("harborline-first:L2"))] {
        let book = async |facility, start, key| {
            let request = AppointmentRequest::new(facility, &time(start), 60, load);
            dock.desks[1].book(&request, key).await.unwrap().value
        };
        dock.does(Deed::default().give(&book("G", there, None).await.id, area(1, there, 5))).await;
        assert_eq!(book("F", here, key).await.facility, "F");
    }
}

#[tokio::test(start_paused = true)]
async fn a_note_at_one_facility_hides_no_move_at_another_from_the_index() {
    let (dock, index) = (Dock::with_two_facilities().await, Index::in_memory());
    dock.book(1, ("B".into(), 60, 30)).await.unwrap();
    let request = AppointmentRequest::new("G", &on(1, 600), 60, "L");
    let (desk, id) = (&dock.desks[1], dock.desks[1].book(&request, None).await.unwrap().value.id);
    crate::indexed::until_complete(&index, desk).await;
    let far = Page::of(area(0, 300 * 1440, 5).span.start());
    let noting =
        Deed { changes: vec![(far, Change::Of(Target::Old(tag(&id)), note(&[])))], ..Deed::default() };
    let noting = noting.claims(&dock.all_claims().await[0]);
    for day in [5, 10, 15, 20] {
        let to = parse(json!({"start": on(day, 600)}));
        let (moved, noted) = tokio::join!(desk.move_to(&id, &to, None), dock.sign(0, noting.clone()));
        assert!(moved.is_ok() && noted.is_ok());
        let search = parse(json!({"facility": "G", "from": on(day, 0)[..10], "to": on(day + 1, 0)[..10]}));
        let found = index.search(desk, &search).await.unwrap();
        assert_eq!((found.indexed, found.appointments.len()), (true, 1), "on day {day}");
    }
}

/// Release 0.3.0's gifts name the page of the holder's first claim.
#[tokio::test(start_paused = true)]
async fn a_visitor_hides_no_moved_visit_by_deleting_its_list_of_pages() {
    for is_as_released in [false, true] {
        let (dock, id, _) = Dock::with_an_appointment().await;
        dock.desks[1].move_to(&id, &parse(json!({"start": on(10, 600)})), None).await.unwrap();
        if is_as_released {
            dock.does(Deed::default().give(&id, area(0, 20 * 1440, 60)).replace(&dock.live(&id).await[0]))
                .await;
        } else {
            dock.owner_moves(&id, json!({"start": on(20, 0)})).await.unwrap();
        }
        let day = &on(20, 0)[..10];
        let before = dock.visits(day).await;
        dock.brokers[1].request().put(&[(key(&format!("@b1/.freight/pages/{id}")), None)]).await.unwrap();
        assert_eq!((before.len(), dock.visits(day).await), (1, before));
        let reader = &dock.desks[if is_as_released { 0 } else { 2 }];
        assert_eq!(reader.day("F", day).await.unwrap().holdings[0].id, Some(id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_does_not_count_hides_no_earlier_loss() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let claim = &dock.live(&id).await[0];
    dock.does(Deed::default().edit(claim, Edit::Release(Some(area(1, 620, 10))))).await;
    dock.does(Deed::default().give(&id, area(0, 60, 30)).link(claim)).await;
    assert!(dock.history(&id).await.pop().unwrap().stranded.is_some());
    let to = parse(json!({"start": time(600), "minutes": 120}));
    assert_eq!(dock.desks[1].move_to(&id, &to, None).await.unwrap().value, dock.holders(&id).await);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_extends_a_visit_of_many_claims_waives_no_rule() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    for minutes in Vec::from_iter(660..947).chunks(10) {
        let live = dock.live(&id).await;
        let deed = minutes.iter().fold(Deed::default(), |deed, minute| {
            deed.give(&id, area(1, *minute, if *minute == 946 { 14 } else { 1 }))
        });
        dock.does(live.iter().fold(deed.link(&live[0]), |deed, claim| deed.edit(claim, note(&[])))).await;
    }
    assert_eq!((dock.live(&id).await.len(), dock.holders(&id).await.minutes), (288, 360));
    dock.desks[1].move_to(&id, &parse(json!({"start": time(600), "minutes": 390})), None).await.unwrap();
    let (before, first) = (dock.live(&id).await, area(0, 60, 30));
    dock.does(
        before
            .iter()
            .fold(Deed::default().give(&id, first).link(&before[0]), |deed, it| deed.edit(it, note(&[]))),
    )
    .await;
    let now = dock.holders(&id).await;
    assert_eq!((&*now.door, now.minutes), ("B", 390));
}

#[tokio::test(start_paused = true)]
async fn a_visitor_voids_no_move_by_overtaking_it_with_an_adjoining_claim() {
    for start in [600, 1380] {
        let (dock, ..) = Dock::with_an_appointment().await;
        let id = &dock.book(1, ("A".into(), start, 60)).await.unwrap().id;
        let (to, day) = (parse(json!({"start": on(5, 600)})), &on(5, 0)[..10]);
        let moving = async |desk: freight::Freight| desk.dock("F").unwrap().move_visit(id, &to, None).await;
        let overtake = async |_| dock.take(1, tag(id), area(0, start + 60, 30)).await;
        dock.overtaking_broker(0, moving, overtake).await.unwrap();
        let whereabouts = parse(json!({"day": day}));
        let anywhere = dock.desks[0].dock("F").unwrap().visit(id, &Default::default()).await.unwrap();
        let there = dock.desks[0].dock("F").unwrap().visit(id, &whereabouts).await.unwrap();
        assert_eq!(
            (there.start, there.state, anywhere.change),
            (on(5, 600), State::Booked, ChangeKind::Moved)
        );
    }
}

/// Every reader's work grows with a claim's pieces.
#[tokio::test(start_paused = true)]
async fn releases_that_free_nothing_cut_no_claim_into_pieces() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let claim = &dock.live(&id).await[0];
    let release = |deed: Deed, nth: u32| deed.edit(claim, Edit::Release(Some(area(0, 600 + 2 * nth, 1))));
    dock.does((0..30).fold(Deed::default(), release)).await;
    assert_eq!(dock.live(&id).await[0].live, [area(1, 600, 60)]);
}
