//! Seats accept rows that no honest client writes. Every view must still agree with the page's replay.

use std::collections::BTreeSet;

use freight::{Appointment, State};
use proofs::claims::{Area, Change, Edit, Hold, Kind, Lane, Name, Note, Party, Resource, Tag, Take, Wish};
use proofs::codec::List;
use rand::{Rng, SeedableRng};

use crate::doors::{DAY, Dock, area, resource};
use crate::evicting::evict_all;
use crate::full_pages::COUNTED;

fn wide(lanes: std::ops::Range<u16>, start: u32, minutes: u32) -> Area {
    Area { lanes: lanes.filter_map(Lane::new).collect(), ..area(0, start, minutes) }
}

fn take(tag: u8, Area { span, lanes }: Area, confirmer: Option<Party>) -> Take {
    let (count, hold) =
        (lanes.len(), confirmer.map(|confirmer| Hold { lapse: proofs::Time(1 << 40), confirmer }));
    Take {
        resource: resource(),
        tag: Tag([tag; 10]),
        hold,
        wishes: List::first_of(Wish::new(span, lanes, count)),
    }
}

fn id(tag: u8) -> String {
    format!("{tag:02x}").repeat(10)
}

impl Dock {
    async fn takes(&self, broker: usize, takes: impl IntoIterator<Item = Take>) {
        self.sign(broker, fixtures::claims::taking(takes)).await.unwrap();
    }

    async fn change_plan(&self, changes: freight::PlanChanges) {
        let (any, refuse) = (freight::Replaces::Any, freight::Stranding::Refuse);
        self.desks[0].change_facility("F", &changes, any, refuse, None).await.unwrap();
    }

    async fn revisions(&self, holder: usize, id: &str) -> Vec<Appointment> {
        self.desks[holder].history(id).await.unwrap().revisions.into_iter().map(|it| it.appointment).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn amid_arbitrary_rows_an_owner_lists_every_standing_claim_and_no_revision_changes() {
    for seed in 0..4 {
        let (dock, honest, _) = Dock::with_an_appointment().await;
        let (mut random, mut told) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let mut below = |end: u32| random.next_u32() % end;
        for step in 0..60 {
            let (holder, lane) = (1 + below(2), below(2) as u16);
            let some = wide(lane..lane + 1 + below(4) as u16 / 3, 540 + 15 * below(12), 15 + 15 * below(3));
            let (targets, signer) = (dock.targets(holder).await, [0, holder as usize][below(2) as usize]);
            let edit = match below(12) {
                0..3 => Some(Edit::Release(Some(some.clone()))),
                3 => Some(Edit::Release(None)),
                4 => Some(Edit::Confirm),
                5..7 => Some(Edit::Note(Note::first_of([below(5) as u8, below(5) as u8]))),
                _ => None,
            };
            if below(30) == 0 {
                dock.amend(0, holder, vec![Change::Evict]).await.unwrap();
            } else if let Some(edit) = edit.filter(|_| !targets.is_empty()) {
                let target = targets[below(targets.len() as u32) as usize];
                dock.amend(signer, holder, vec![Change::Of(target, edit)]).await.unwrap();
            } else {
                let confirmer = [None, Some(Party::Holder), Some(Party::Owner)][below(3) as usize];
                dock.takes(holder as usize, [take(1 + below(3) as u8, some, confirmer)]).await;
            }

            let day = dock.desks[0].day("F", DAY).await.unwrap().holdings.into_iter();
            let day =
                BTreeSet::from_iter(day.map(|it| (it.holder, it.id.unwrap(), it.door, it.start, it.minutes)));
            let listed =
                dock.visits(DAY).await.into_iter().filter(|it| it.state.holds_door() && it.door != "unnamed");
            // A completed visit keeps its record through a sweep.
            let is_record = |it: &Appointment, holder: &str| {
                it.state == State::Completed
                    && !day.iter().any(|held| (held.0.as_str(), &held.1) == (holder, &it.id))
            };
            let listed = listed.filter(|it| !is_record(it, it.holder.as_ref().unwrap()));
            let listed = BTreeSet::from_iter(
                listed.map(|it| (it.holder.unwrap(), it.id, it.door, it.start, it.minutes)),
            );
            assert_eq!(listed, day, "seed {seed}, step {step}");
            let revisions = dock.revisions(1, &honest).await;
            assert!(revisions.starts_with(&told), "seed {seed}, step {step}: {told:?} became {revisions:?}");
            let last = revisions.last().unwrap();
            assert_eq!(
                last.state.holds_door() && !is_record(last, "b1"),
                day.iter().any(|it| it.1 == honest)
            );
            told = revisions;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_eviction_behind_a_flood_of_the_owners_notes_is_a_revision_of_its_own() {
    let (dock, ..) = Dock::with_an_appointment().await;
    dock.change_plan(freight::PlanChanges { requires_approval: Some(true), ..Default::default() }).await;
    dock.pad(0, 1, COUNTED).await;
    dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
    let id = dock.book(1, ("A".into(), 600, 60)).await.unwrap().id;
    dock.mark(&id, State::Booked).await;
    for _ in 0..2 {
        dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
        let told = Vec::from_iter(dock.revisions(1, &id).await.iter().map(|it| (it.sequence, it.state)));
        assert_eq!(told, [(0, State::Requested), (1, State::Booked), (2, State::Evicted)]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_approves_and_spares_only_the_visit_that_it_is_shown() {
    let (dock, ..) = Dock::with_an_appointment().await;
    dock.takes(1, [area(0, 60, 30), wide(0..2, 700, 600)].map(|it| take(1, it, Some(Party::Owner)))).await;
    dock.mark(&id(1), State::Booked).await;
    let listed = Vec::from_iter(dock.visits(DAY).await.iter().map(|it| (it.minutes, it.state)));
    assert_eq!(
        listed,
        [(30, State::Booked), (60, State::Booked), (600, State::Requested), (600, State::Requested)]
    );
    dock.mark(&id(1), State::Completed).await;
    evict_all(dock.desks[0].clone()).await;
    assert_eq!(dock.shown().await, [(id(1), ("A".into(), 60, 30))]);
}

#[tokio::test(start_paused = true)]
async fn a_breach_of_a_rule_outlasts_edits_that_keep_the_rule() {
    let (dock, ..) = Dock::with_an_appointment().await;
    dock.change_plan(freight::PlanChanges { requires_approval: Some(true), ..Default::default() }).await;
    dock.takes(2, [take(1, area(0, 700, 60), None)]).await;
    for limit in [5, 6] {
        dock.change_plan(freight::PlanChanges { limit_per_day: Some(Some(limit)), ..Default::default() })
            .await;
        let day = dock.desks[0].day("F", DAY).await.unwrap();
        let breaks = Vec::from_iter(day.holdings.iter().map(|it| it.breaks.as_deref()));
        assert_eq!(breaks, [None, Some("it was booked without approval")]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_day_grows_neither_with_releases_that_free_nothing_nor_with_pieces_times_doors() {
    let (mut dock, ..) = Dock::with_an_appointment().await;
    dock.edit(&["A", "B", "1-200"], 30, freight::Stranding::Refuse).await.unwrap();
    dock.takes(2, [take(1, wide(2..202, 0, 1440), None)]).await;
    dock.wait_until(1).await;
    let claim = dock.targets(2).await[0];
    let cut = |minute| Change::Of(claim, Edit::Release(Some(wide(2..202, minute, 1))));
    dock.amend(2, 2, [0; 100].into_iter().chain((2..400).step_by(2)).map(cut).collect()).await.unwrap();
    let day = dock.desks[0].day("F", DAY).await.unwrap();
    assert_eq!((day.late_cancellations.len(), day.flooders), (1, vec!["b2".to_owned()]));
    assert!(day.holdings.len() < 2500, "{}", day.holdings.len());
}

/// With a replay of the page for each hold and revision, this takes many minutes.
#[tokio::test(start_paused = true)]
async fn an_owners_feed_tells_each_revision_of_hundreds_of_holds_under_one_id() {
    let (dock, _, from) = Dock::with_an_appointment().await;
    for ten in 0..50 {
        dock.takes(2, (0..10).map(|nth| take(1, area(0, 10 * ten + nth, 1), Some(Party::Holder)))).await;
    }
    dock.takes(2, [take(0, wide(10..1010, 0, 1440), None)]).await;
    let targets = dock.targets(2).await;
    let cut = |nth: u32| Change::Of(targets[500], Edit::Release(Some(area(10, 2 * nth, 1))));
    dock.amend(2, 2, (0..700).map(cut).collect()).await.unwrap();
    for _ in 0..100 {
        dock.amend(2, 2, vec![Change::Of(targets[0], Edit::Note(Note::default()))]).await.unwrap();
    }
    let from = dock.brokers[0].client().vouched_place(from);
    let (mut feed, mut told) = (dock.desks[0].feed(Some("F"), from).await.unwrap(), Vec::new());
    while told.len() < 152 {
        let changes = feed.next().await.unwrap().changes.into_iter().map(|it| it.appointment);
        told.extend(changes.map(|it| (it.sequence, it.state, it.minutes)));
    }
    let mut made = Vec::from_iter((0..150).map(|nth| (nth, State::Held, 500.min(10 * nth + 10))));
    // The claim under the id of all zeros, and its cut.
    made.splice(50..50, [0, 1].map(|nth| (nth, State::Booked, 1440)));
    assert_eq!(told, made);
}

fn trailer() -> Resource {
    Resource { name: Name::new(Kind::Trailer, "t").unwrap(), ..resource() }
}

fn pallets(pallets: u16) -> freight::SpaceRequest {
    freight::SpaceRequest { pallets, load: "L".into(), details: None }
}

#[tokio::test(start_paused = true)]
async fn pallets_that_an_owner_takes_back_for_part_of_a_day_are_lost_and_not_sold_twice() {
    let dock = Dock::open().await;
    dock.desks[0].put_trailer("T", DAY, 4, freight::Replaces::Any, None).await.unwrap();
    dock.desks[1].book_space("T", DAY, &pallets(4), None).await.unwrap();
    let rows = dock.brokers[0].client().list(&trailer().folder(), proofs::Height(0)).await.unwrap().rows;
    let (resource, claim) = rows.iter().find_map(proofs::claims::Entry::parse).unwrap();
    let change =
        Change::Of(proofs::claims::Target::Claim(claim.position), Edit::Release(Some(wide(0..4, 0, 1439))));
    let cut = proofs::claims::Amendment {
        resource,
        page: claim.page,
        holder: claim.holder,
        change,
        is_guarded: false,
    };
    dock.sign(0, fixtures::claims::amending([cut])).await.unwrap();
    dock.takes(0, [Take { resource: trailer(), ..take(1, wide(0..4, 0, 1439), None) }]).await;
    let run = dock.desks[1].trailer("T", DAY).await.unwrap();
    assert_eq!(
        Vec::from_iter(run.bookings.iter().map(|it| (it.pallets, it.stranded.is_some()))),
        [(0, true); 2]
    );
}

#[tokio::test(start_paused = true)]
async fn a_claim_beyond_a_runs_size_is_no_booking_after_the_run_is_saved_again() {
    let dock = Dock::open().await;
    let offer = async |size| dock.desks[0].put_trailer("T", DAY, size, freight::Replaces::Any, None).await;
    offer(10).await.unwrap();
    let first = dock.desks[1].book_space("T", DAY, &pallets(6), None).await.unwrap().value.id.unwrap();
    dock.desks[1].book_space("T", DAY, &pallets(4), None).await.unwrap();
    dock.desks[1].release_space("T", DAY, &first, None).await.unwrap();
    dock.takes(2, [Take { resource: trailer(), ..take(1, wide(100..103, 0, 1440), None) }]).await;
    for size in [10, 4, 6] {
        for run in [offer(size).await.unwrap().value, dock.desks[1].trailer("T", DAY).await.unwrap()] {
            assert_eq!(
                (Vec::from_iter(run.bookings.iter().map(|it| it.pallets)), run.free),
                (vec![4], size - 4)
            );
        }
    }
    assert!(offer(3).await.is_err());
    dock.desks[1].book_space("T", DAY, &pallets(2), None).await.unwrap();
    assert_eq!(dock.desks[0].trailer("T", DAY).await.unwrap().bookings.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_rival_cannot_close_a_trailer() {
    let dock = Dock::open().await;
    let offer = async || dock.desks[0].put_trailer("T", DAY, 26, freight::Replaces::Any, None).await;
    dock.takes(2, [Take { resource: trailer(), ..take(1, wide(1024..2048, 0, 1), None) }]).await;
    assert_eq!(offer().await.unwrap().value.free, 26);
    dock.desks[1].book_space("T", DAY, &pallets(4), None).await.unwrap();
    dock.takes(2, [Take { resource: trailer(), ..take(2, wide(4..1000, 0, 1440), None) }]).await;
    assert_eq!(dock.desks[1].trailer("T", DAY).await.unwrap().free, 0);
    assert!(matches!(
        dock.desks[1].evict_space("T", DAY, "b2", None).await,
        Err(freight::Error::NotOwner { .. })
    ));
    dock.desks[0].evict_space("T", DAY, "b2", Some("out")).await.unwrap();
    dock.desks[2].book_space("T", DAY, &pallets(2), None).await.unwrap();
    assert!(dock.desks[0].evict_space("T", DAY, "b2", Some("out")).await.unwrap().is_repeat);
    assert_eq!(offer().await.unwrap().value.free, 20);
}
