//! Whatever an owner saves as its run, the holder of pallets that it leaves off is told.

use std::time::Duration;

use freight::{ChangeFeed, Replaces, Saved, Space, SpaceRequest};
use proofs::claims::{Claims, Kind, Name, Page, Publication};
use proofs::codec::List;
use tokio::time::{Instant, timeout_at};

use crate::doors::{DAY, Dock, area};
use crate::harness::value;

impl Dock {
    async fn offer_run(&self, pallets: u16) {
        self.desks[0].put_trailer("T", DAY, pallets, Replaces::Any, None).await.unwrap();
    }

    async fn book_pallets(&self, broker: usize, pallets: u16, key: &str) -> Saved<Space> {
        let request = SpaceRequest { pallets, load: key.into(), details: None };
        self.desks[broker].book_space("T", DAY, &request, Some(key)).await.unwrap()
    }

    /// The owner saves `run` whatever is sold, as a modified client would.
    async fn publish_run(&self, run: &str) {
        let (name, page) = (Name::new(Kind::Trailer, "t").unwrap(), Page::of(area(0, 0, 30).span.start()));
        let run =
            Publication { name, page: Some(page), plan: value(run), listing: None, lanes: List::default() };
        self.sign(0, Claims { plans: List::first_of([run]), ..Claims::default() }).await.unwrap();
    }

    /// Broker 1 has the first 2 and the last 4 pallets of a full run. Returns its feed.
    async fn with_a_full_run() -> (Self, ChangeFeed) {
        let dock = Self::open().await;
        dock.offer_run(26).await;
        for (broker, pallets, key) in [(1, 2, "first"), (2, 20, "rival"), (1, 4, "last")] {
            dock.book_pallets(broker, pallets, key).await;
        }
        let feed = dock.desks[1].changes(dock.brokers[1].client().tip().height);
        (dock, feed)
    }
}

/// The load of each booking that `feed` calls stranded within 15 s.
async fn heard(feed: &mut ChangeFeed) -> Vec<String> {
    let (deadline, mut loads) = (Instant::now() + Duration::from_secs(15), Vec::new());
    while let Ok(batch) = timeout_at(deadline, feed.next()).await {
        let spaces = batch.unwrap().stranded_spaces.into_iter().map(|it| it.space);
        loads.extend(spaces.filter(|it| it.stranded.is_some()).filter_map(|it| it.load));
    }
    loads.sort();
    loads
}

#[tokio::test(start_paused = true)]
async fn pallets_that_a_run_leaves_off_are_stranded_in_the_run_a_repeat_and_the_feed() {
    for run in [
        r#"{"trailer": "T", "pallets": 25, "sold": []}"#,
        r#"{"trailer": "T", "pallets": 22, "sold": [0, 1]}"#,
        r#"{"trailer": "T", "pallets": 25}"#,
        r#"{"trailer": "T", "positions": [7, 8]}"#,
    ] {
        let (dock, mut feed) = Dock::with_a_full_run().await;
        assert_eq!(heard(&mut feed).await, [""; 0]);
        dock.publish_run(run).await;
        let shown = dock.desks[1].trailer("T", DAY).await.unwrap().bookings.into_iter();
        let mut own = Vec::from_iter(shown.filter_map(|it| Some((it.load?, it.pallets, it.stranded))));
        own.sort();
        let stranded = Vec::from_iter(own.iter().map(|(_, pallets, why)| (*pallets, why.is_some())));
        assert_eq!(stranded, [(2, false), (4, true)], "{run}");
        let current = dock.book_pallets(1, 4, "last").await.current;
        assert_eq!(current.map(|it| (it.pallets, it.stranded)), Some((4, own[1].2.clone())), "{run}");
        assert!(dock.book_pallets(1, 2, "first").await.current.is_none());
        assert_eq!(heard(&mut feed).await, ["last"], "{run}");
        assert_eq!(heard(&mut feed).await, [""; 0]);
        assert_eq!(heard(&mut dock.new_desk(1).await.changes(feed.place())).await, ["last"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_that_is_spoiled_strands_all_of_its_pallets_until_it_is_mended() {
    for run in ["{", r#"{"trailer": "Another", "pallets": 26}"#, r#"{"trailer": "T", "pallets": 1001}"#] {
        let (dock, mut feed) = Dock::with_a_full_run().await;
        for _ in 0..2 {
            dock.publish_run(run).await;
            assert_eq!(heard(&mut feed).await, ["first", "last"], "{run}");
            assert!(dock.book_pallets(1, 2, "first").await.current.unwrap().stranded.is_some());
            dock.offer_run(26).await;
            assert_eq!(heard(&mut feed).await, [""; 0]);
            assert!(dock.book_pallets(1, 2, "first").await.current.is_none());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_honest_change_of_a_runs_size_strands_nothing() {
    let (dock, mut feed) = Dock::with_a_full_run().await;
    let rival = dock.book_pallets(2, 20, "rival").await.value.id.unwrap();
    dock.desks[2].release_space("T", DAY, &rival, None).await.unwrap();
    for pallets in [6, 30] {
        dock.offer_run(pallets).await;
        assert_eq!(heard(&mut feed).await, [""; 0]);
        assert!(dock.book_pallets(1, 4, "last").await.current.is_none());
    }
}
