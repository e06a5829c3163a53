//! What a modified client's rubbish costs other readers, who fetch a megabyte with each query.

use freight::{EvictionRequest, Freight, Ruling, State};
use proofs::claims::{
    Amendment, Area, Change, Claims, Commit, Edit, Kind, Label, Lane, Name, Note, Page, Position,
    Publication, Stamp, Target,
};
use proofs::codec::List;
use proofs::{BrokerId, Protocol};

use crate::doors::{DAY, Dock, area, desk_of, resource};
use crate::harness::value;

/// How many queries a new client makes to `read`.
pub async fn queries(dock: &Dock, read: &impl AsyncFn(Freight)) -> usize {
    let (client, wire) = dock.federation.client();
    let desk = desk_of(&client, 1).await;
    let asked = wire.queries();
    read(desk).await;
    asked.lock().iter().filter(|query| matches!(query, protocol::wire::Query::Keeper(_))).count()
}

async fn assert_unread(litter: impl AsyncFn(&Dock), read: impl AsyncFn(Freight)) {
    let (dock, ..) = Dock::with_an_appointment().await;
    let before = queries(&dock, &read).await;
    litter(&dock).await;
    assert!(queries(&dock, &read).await <= before + 1, "the rubbish is fetched");
}

async fn publish(dock: &Dock, broker: usize, plan: impl Fn(u32) -> Publication) {
    for nth in 0..80 {
        let plans = List::first_of((4 * nth..4 * nth + 4).map(&plan));
        dock.sign(broker, Claims { plans, ..Claims::default() }).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn notes_about_no_claim_are_not_fetched() {
    let note = Change::Of(Target::Claim(Position::default()), Edit::Note(Note::first_of([9; 2048])));
    let litter = async |dock: &Dock| {
        for _ in 0..20 {
            dock.amend(2, 2, vec![note.clone(); 100]).await.unwrap();
        }
    };
    assert_unread(litter, async |desk| _ = desk.day("F", DAY).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn namings_that_name_no_lane_are_not_fetched() {
    let lanes =
        Lane::all().take(256).map(|lane| (lane, Label::new(&format!("{:048}", lane.number())).unwrap()));
    let plan = |day| Publication {
        name: resource().name,
        page: Page::new(day),
        plan: value("0"),
        listing: None,
        lanes: List::first_of(lanes.clone()),
    };
    assert_unread(
        async |dock| publish(dock, 0, plan).await,
        async |desk| _ = desk.day("F", DAY).await.unwrap(),
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn listings_of_names_that_no_one_owns_are_not_fetched() {
    let plan = |nth| Publication {
        name: Name::new(Kind::Facility, &format!("x{nth}")).unwrap(),
        page: None,
        plan: value("0"),
        listing: Some(value(&"x".repeat(16_000))),
        lanes: List::default(),
    };
    assert_unread(
        async |dock| publish(dock, 2, plan).await,
        async |desk| _ = desk.facilities().await.unwrap(),
    )
    .await;
}

/// Broker 2 releases a long list of lanes of no claim, again and again, on the day after [`DAY`].
async fn release_nothing(dock: &Dock) {
    let area = Area { lanes: Lane::all().rev().collect(), ..area(0, 1440, 30) };
    let release = Amendment {
        resource: resource(),
        page: Page::of(area.span.start()),
        holder: BrokerId(2),
        change: Change::Of(Target::Claim(Position::default()), Edit::Release(Some(area))),
        is_guarded: false,
    };
    for _ in 0..30 {
        dock.sign(2, fixtures::claims::amending(vec![release.clone(); 50])).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the rubbish is fetched")]
async fn releases_of_no_claim_are_not_fetched() {
    assert_unread(release_nothing, async |desk| _ = desk.day("F", DAY).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_owner_sweeps_away_the_rubbish_of_a_broker_that_holds_nothing() {
    let litter = async |dock: &Dock| {
        release_nothing(dock).await;
        let broker = dock.brokers[0].client().broker_name(BrokerId(2)).await.unwrap().to_string();
        let (owner, request) = (dock.desks[0].dock("F").unwrap(), EvictionRequest { broker, reason: None });
        let swept = Box::pin(owner.evict_all(&request, None)).await.unwrap().value;
        assert_eq!((swept.evicted, swept.remaining), (0, 0));
    };
    assert_unread(litter, async |desk| _ = desk.day("F", DAY).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn both_parties_read_all_of_a_long_note() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let (owner, reason) = (dock.desks[0].dock("F").unwrap(), Some("why ".repeat(49) + "not"));
    let ruling = Ruling { state: State::Evicted, reason: reason.clone(), ..Ruling::default() };
    Box::pin(owner.rule(&id, &ruling, None)).await.unwrap();
    assert_eq!(Box::pin(owner.visit(&id, &Default::default())).await.unwrap().reason, reason);
    assert_eq!(dock.desks[1].appointment(&id).await.unwrap().reason, reason);
}

#[tokio::test(start_paused = true)]
async fn the_longest_honest_listing_is_written() {
    let (dock, ..) = Dock::with_an_appointment().await;
    let (id, owner) = ("ệ".repeat(48), &dock.desks[0]);
    let changes = freight::PlanChanges {
        name: Some("\"".repeat(200)),
        time_zone: Some("America/Argentina/ComodRivadavia".into()),
        doors: Some(vec!["A".into()]),
        hours: Some(owner.facility("F").await.unwrap().hours),
        ..Default::default()
    };
    owner.change_facility(&id, &changes, Default::default(), freight::Stranding::Refuse, None).await.unwrap();
    assert!(owner.facilities().await.unwrap().facilities.iter().any(|it| it.id == id));
}

#[test]
fn version_2_writes_long_notes_and_listings_whole() {
    let note = Edit::Note(Note::first_of([9; 2048]));
    let amendment = fixtures::claims::amendment(1, Target::Claim(Position::default()), note);
    let (name, listing) = (resource().name, Some(value(&"x".repeat(3000))));
    let plan = Publication { name, page: None, plan: value("0"), listing, lanes: List::default() };
    let claims = &Claims { plans: List::first_of([plan]), ..fixtures::claims::amending([amendment]) };
    let long_rows = [Protocol::V2, Protocol::V3].map(|protocol| {
        let (stamp, position, mut count) = (Stamp { protocol, ..Stamp::default() }, Default::default(), 0);
        Commit { claims, grants: [].into_iter().collect(), signer: BrokerId(1), position, stamp }
            .rows(|_, value| count += usize::from(value.len() > 2048));
        count
    });
    assert_eq!(long_rows, [3, 1]);
}
