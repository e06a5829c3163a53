//! Seats cap neither the bytes of a page, nor a resource's namings, nor a broker's listings. A reader fetches all that
//! count, at a megabyte for each query.

use freight::Freight;
use proofs::claims::{
    Change, Claims, Edit, Kind, Label, Lane, Name, Note, Page, Position, Publication, Target,
};
use proofs::codec::List;

use crate::doors::{DAY, Dock, desk_of, resource};
use crate::harness::value;

/// How many queries a new client makes to `read`.
async fn queries(dock: &Dock, read: &impl AsyncFn(Freight)) -> usize {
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
#[should_panic(expected = "the rubbish is fetched")]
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
#[should_panic(expected = "the rubbish is fetched")]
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
