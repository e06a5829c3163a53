//! A range of a folder has exactly the rows whose names are in it, in a listing and in a watch.

use std::collections::BTreeSet;

use harborline_client::{At, Client, Error, NameRange};
use proofs::Height;
use protocol::Message;
use protocol::wire::{Answer, Cannot, Query, keeper};

use crate::harness::{Federation, Wire, key, put, value};

fn range(prefix: &str, start: &str, end: Option<&str>) -> Result<NameRange, Error> {
    NameRange::new("dock/d/".parse().unwrap(), prefix, start, end)
}

async fn paged(client: &Client, range: &NameRange, height: Height, limit: usize) -> Vec<String> {
    let (mut names, mut after) = (Vec::new(), None);
    loop {
        let page = client.page_in(range, after.as_ref(), At::Exactly(height), limit).await.unwrap();
        assert!(page.rows.len() <= limit);
        names.extend(page.rows.iter().map(|row| row.key.name().to_owned()));
        assert!(page.next.is_none() || page.next > after, "the listing is stuck at {after:?}");
        after = page.next;
        if after.is_none() {
            return names;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_mix_of_bounds_gives_the_names_that_lie_within_them() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let longest = "a".repeat(193);
    let names = BTreeSet::from([" ", "a", "a ", &longest, "ab", "abc", "a~", "aé", "a\u{10ffff}", "b", "é"]);
    let writes = Vec::from_iter(names.iter().map(|name| (key(&format!("dock/d/{name}")), Some(value("x")))));
    put(&broker, "dock/d/a/beneath", "x").await;
    broker.request().put(&[(key("dock/d/abb"), None)]).await.unwrap();
    broker.request().put(&writes).await.unwrap();
    let bounds = ["", "a", &longest, "ab", "a\u{10ffff}", "b"];
    for (prefix, start) in bounds.iter().flat_map(|prefix| bounds.map(|start| (*prefix, start))) {
        for end in bounds.map(|end| Some(end).filter(|end| !end.is_empty())) {
            let is_in =
                |name: &&str| name.starts_with(prefix) && *name >= start && end.is_none_or(|end| *name < end);
            let (range, height) =
                (range(prefix, start, end).unwrap(), broker.client().latest().await.unwrap().height);
            let wanted = Vec::from_iter(names.iter().copied().filter(is_in));
            assert_eq!(paged(broker.client(), &range, height, 2).await, wanted, "{range}");
        }
    }
    for bad in [range("dock/d/a", "", None), range("", "\n", None), range("", "", Some(""))] {
        assert!(matches!(bad, Err(Error::BadRequest(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_goes_on_past_a_whole_proof_of_tombstones_and_is_rewound_if_no_keeper_has_its_height() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    let row = |n: u32| (key(&format!("dock/d/{n:04}")), (!(100..4400).contains(&n)).then(|| value("x")));
    for writes in Vec::from_iter((0..5000).map(row)).chunks(1000) {
        broker.request().put(writes).await.unwrap();
    }
    let (range, wanted) =
        (range("", "0100", Some("4500")).unwrap(), Vec::from_iter((4400..4500).map(|n| n.to_string())));
    let listing = broker.client().list_in(&range, Height(0)).await.unwrap();
    assert_eq!(Vec::from_iter(listing.rows.iter().map(|row| row.key.name())), wanted);

    let later = [(key("dock/d/4450"), None), (key("dock/d/0200"), Some(value("x")))];
    broker.request().put(&later).await.unwrap();
    refuse_scans(&wire);
    assert_eq!(paged(broker.client(), &range, listing.header.height, 60).await, wanted);
}

#[tokio::test(start_paused = true)]
async fn a_listings_pages_are_of_its_height_though_that_is_over_64_blocks_old() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let row = |name: &str, text: Option<&str>| (key(&format!("dock/d/{name}")), text.map(value));
    broker.request().put(&[row("a", Some("x")), row("b", Some("x")), row("c", None)]).await.unwrap();
    let height = put(&broker, "dock/d/d", "x").await;
    broker
        .request()
        .put(&[row("b", None), row("c", Some("y")), row("d", Some("y")), row("e", Some("y"))])
        .await
        .unwrap();
    while put(&broker, "dock/tick", "x").await.since(height) < 150 {}
    for start in ["", "a"] {
        assert_eq!(
            paged(broker.client(), &range("", start, None).unwrap(), height, 2).await,
            ["a", "b", "d"]
        );
    }
}

fn refuse_scans(wire: &Wire) {
    wire.tamper(|_, mut message| {
        if let Message::Answer { answer: answer @ Answer::Keeper(keeper::Answer::Scan(_)), .. } = &mut message
        {
            *answer = Answer::Cannot(Cannot::NotHeld);
        }
        vec![message]
    });
}

#[tokio::test(start_paused = true)]
async fn a_rewound_range_is_reached_though_over_a_page_of_names_come_just_before_it() {
    let federation = Federation::start().await;
    let ((broker, wire), row) = (federation.broker(0), |n| (key(&format!("dock/d/a{n}")), Some(value("x"))));
    for writes in Vec::from_iter((0..1100).map(row)).chunks(1000) {
        broker.request().put(writes).await.unwrap();
    }
    let height = put(&broker, "dock/d/b1", "x").await;
    refuse_scans(&wire);
    assert_eq!(paged(broker.client(), &range("b", "", None).unwrap(), height, 60).await, ["b1"]);
}

#[tokio::test(start_paused = true)]
async fn keepers_that_prove_a_narrower_range_are_not_believed() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    put(&broker, "dock/d/a1", "x").await;
    let height = put(&broker, "dock/d/a2", "x").await;
    wire.tamper(|_, mut message| {
        if let Message::Ask { query: Query::Keeper(keeper::Query::Scan { scan, .. }), .. } = &mut message {
            let narrower = harborline_client::KeyRange::only(&key("dock/d/a2"));
            *scan = proofs::read::Scan::new(vec![(narrower, None)]).unwrap();
        }
        vec![message]
    });
    let listed = broker.client().list_in(&range("a", "", None).unwrap(), height).await;
    assert!(matches!(listed, Err(Error::Lied { .. })), "{listed:?}");
}

#[tokio::test(start_paused = true)]
async fn a_watch_of_a_range_gives_all_of_its_changes_and_no_others() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let mut watch = broker.client().watch_in(&range("a", "a2", Some("a4")).unwrap(), Height(0));
    for name in ["a1", "a2", "a4", "b", "a3"] {
        put(&broker, &format!("dock/d/{name}"), "x").await;
    }
    broker.request().put(&[(key("dock/d/a2"), None), (key("dock/d/b"), None)]).await.unwrap();
    let mut seen = Vec::new();
    while seen.len() < 3 {
        let rows = watch.next().await.unwrap().rows;
        assert!(!rows.is_empty());
        seen.extend(rows.iter().map(|row| format!("{} {}", row.key.name(), row.value.is_some())));
    }
    assert_eq!(seen, ["a2 true", "a3 true", "a2 false"]);
}
