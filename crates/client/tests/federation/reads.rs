//! One honest keeper is enough for a read, and no number of liars is enough for a wrong one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use harborline_client::{At, Client, Config, Error};
use parking_lot::Mutex;
use proofs::{Height, Key, Position, codec};
use protocol::Message;
use protocol::wire::{Answer, Query, keeper};
use tokio::time::sleep;

use crate::harness::{Federation, PEERS, Wire, broker_of, get, key, put, spoil, value};

/// Has every peer but `honest` answer each read with the next that passes now.
async fn replay_a_read(client: &Client, wire: &Wire, name: &str) -> impl Fn(Option<u32>) + use<> {
    let saved = Arc::new(Mutex::new(None));
    let saving = saved.clone();
    wire.tamper(move |_, message| {
        if let Message::Answer { answer: answer @ Answer::Keeper(_), .. } = &message {
            *saving.lock() = Some(answer.clone());
        }
        vec![message]
    });
    get(client, name).await;
    let (old, wire) = (saved.lock().clone().unwrap(), wire.clone());
    move |honest| {
        let old = old.clone();
        wire.tamper(move |peer, message| match message {
            Message::Ask { id, query: Query::Keeper(_), .. } if Some(peer) != honest => {
                vec![Message::Answer { id, advance: None, answer: old.clone() }]
            }
            message => vec![message],
        });
    }
}

#[tokio::test(start_paused = true)]
async fn keys_across_shards_and_long_folders_are_read_at_one_height() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let slots = |day: u32| (0..600).map(move |n| (key(&format!("dock/a/{day}-{n:03}")), Some(value("x"))));
    for day in 0..2 {
        broker.request().put(&slots(day).collect::<Vec<_>>()).await.unwrap();
    }
    let keys: Vec<_> = (0..20).map(|n| key(&format!("dock/{n}/0800"))).collect();
    let rows: Vec<_> = keys.iter().map(|key| (key.clone(), Some(value(key.as_str())))).collect();
    let saved = broker.request().put(&rows).await.unwrap().position.unwrap();

    let client = federation.client().0;
    let read = client.get(&keys, saved.height).await.unwrap();
    let found = read.rows.iter().map(|row| (row.key().clone(), row.value().cloned()));
    assert_eq!(found.collect::<Vec<_>>(), rows);
    assert!(
        read.rows
            .iter()
            .all(|row| row.height() == read.header.height && row.row().unwrap().position == saved)
    );
    let writer = read.rows[0].row().unwrap().writer;
    assert_eq!(&*client.names(writer).await.unwrap().0, "b0");

    let folder = "dock/a/".parse().unwrap();
    let listed = client.list(&folder, Height(0)).await.unwrap().rows;
    assert!(listed.into_iter().map(|row| (row.key, row.value)).eq(slots(0).chain(slots(1))));
    let first = client.page(&folder, None, At::AtLeast(Height(0)), 1).await.unwrap();
    put(&broker, "dock/a/0-000b", "later").await;
    let second =
        client.page(&folder, first.next.as_ref(), At::Exactly(first.header.height), 1).await.unwrap();
    assert_eq!(second.rows[0].key, key("dock/a/0-001"));
}

#[tokio::test(start_paused = true)]
async fn an_old_free_is_not_believed_by_a_client_that_has_seen_more() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    let lie_but_for = replay_a_read(broker.client(), &wire, "dock/a/0800").await;
    put(&broker, "dock/a/0800", "L1").await;
    for honest in 0..PEERS {
        lie_but_for(Some(honest));
        assert_eq!(get(broker.client(), "dock/a/0800").await.unwrap(), "L1");
    }
    lie_but_for(None);
    let read = broker.client().get(&[key("dock/a/0800")], Height(0)).await;
    assert!(matches!(read, Err(Error::Stale { .. })), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn an_old_free_is_not_believed_by_a_client_that_has_been_asleep() {
    let federation = Federation::start().await;
    let (writer, _) = federation.broker(0);
    for honest in 0..PEERS {
        let ((client, wire), slot) = (federation.client(), format!("dock/a/{honest}"));
        replay_a_read(&client, &wire, &slot).await(Some(honest));
        put(&writer, &slot, "L1").await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(get(&client, &slot).await.unwrap(), "L1");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_free_is_not_believed_for_being_dated_ahead() {
    let federation = Federation::start().await;
    *federation.fast_by.lock() = Duration::from_secs(9);
    let (writer, _) = federation.broker(0);
    for honest in 0..PEERS {
        let ((client, wire), slot) = (federation.client(), format!("dock/a/{honest}"));
        put(&writer, "dock/b/tick", "tock").await;
        replay_a_read(&client, &wire, &slot).await(Some(honest));
        put(&writer, &slot, "L1").await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(get(&client, &slot).await.unwrap(), "L1");
    }
}

#[tokio::test(start_paused = true)]
async fn the_log_goes_on_when_fast_clocks_are_put_right_and_they_gain_on_it_even_when_it_is_busy() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let lead = async || {
        futures::future::join_all((0..20).map(async |turn| {
            sleep(Duration::from_millis(100 * turn)).await;
            put(&broker, &format!("@b0/a/{turn}"), "L1").await
        }))
        .await;
        broker.client().tip().time.since(federation.time())
    };
    *federation.fast_by.lock() = Duration::from_secs(3600);
    assert!(lead().await > Duration::from_secs(3590));
    *federation.fast_by.lock() = Duration::ZERO;
    let (first, second) = (lead().await, lead().await);
    assert!(second < first, "{first:?}, {second:?}");
}

#[tokio::test(start_paused = true)]
async fn a_changed_value_is_a_lie_and_its_sender_is_not_asked_again() {
    let federation = Federation::start().await;
    let height = put(&federation.broker(0).0, "dock/a/0800", "load L1").await;
    for honest in 0..=PEERS {
        let ((client, wire), lies) = (federation.client(), Arc::new(Mutex::new(0)));
        let counted = lies.clone();
        wire.tamper(move |peer, message| {
            let mut bytes = codec::encode(&message);
            if let Some(at) = bytes.windows(7).position(|text| text == b"load L1").filter(|_| peer != honest)
            {
                bytes[at + 6] = b'2';
                *counted.lock() += 1;
            }
            vec![codec::decode(&bytes).unwrap()]
        });
        if honest == PEERS {
            assert!(matches!(client.get(&[key("dock/a/0800")], height).await, Err(Error::Lied { .. })));
            continue;
        }
        for _ in 0..10 {
            let read = client.get(&[key("dock/a/0800")], height).await.unwrap();
            assert_eq!(read.rows[0].value(), Some(&value("load L1")));
        }
        assert!(*lies.lock() < PEERS);
    }
}

#[tokio::test(start_paused = true)]
async fn silent_keepers_cost_one_read_and_not_the_next() {
    let federation = Federation::start().await;
    for honest in 0..PEERS {
        let ((client, wire), unheard) = (federation.client(), Arc::new(Mutex::new(0)));
        let counted = unheard.clone();
        wire.tamper(move |peer, message| {
            *counted.lock() += u32::from(peer != honest);
            Vec::from_iter((peer == honest).then_some(message))
        });
        for _ in 0..10 {
            assert_eq!(get(&client, "dock/a/0800").await, None);
        }
        assert!(*unheard.lock() < PEERS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_header_with_a_forged_certificate_moves_nothing() {
    let federation = Federation::start().await;
    let (client, wire) = federation.client();
    wire.tamper(|_, mut message| {
        if let Message::Answer { advance: Some(advance), .. } = &mut message {
            advance.header.votes.statement.round = advance.header.votes.statement.round.next();
        }
        vec![message]
    });
    assert!(matches!(client.latest().await, Err(Error::Lied { .. })));
    assert_eq!(client.tip().height, Height(0));
}

#[tokio::test(start_paused = true)]
async fn a_client_walks_epochs_and_keeps_its_place_across_a_restart() {
    let federation = Federation::with_epochs_of(6).await;
    let dir = tempfile::tempdir().unwrap();
    let config =
        Config { header_file: Some(dir.path().join("header")), ..Config::new(federation.genesis.clone()) };
    federation.reach(Height(20)).await;
    let mut reported = Height(0);
    for turn in 0..8 {
        let client = federation.client_with(config.clone()).0;
        assert!(client.tip().height >= reported);
        reported = put(&broker_of(&client, 0), "dock/a/0800", &turn.to_string()).await;
        let old = client.header(Height(3)).await.unwrap();
        assert_eq!(client.committee(&old).await.unwrap().pool().epoch(), old.epoch);
    }
    // A torn write spoils one slot, and the other still holds all that was reported.
    let whole = std::fs::read(dir.path().join("header")).unwrap();
    let restart_with_flips = |places: &[usize]| {
        let mut bytes = whole.clone();
        places.iter().for_each(|place| bytes[*place] ^= 1);
        std::fs::write(dir.path().join("copy"), bytes).unwrap();
        Client::connect(Config { header_file: Some(dir.path().join("copy")), ..config.clone() })
            .map(|client| client.tip().height)
    };
    let (first, second) = (40, whole.len() - 40);
    let heights = [first, second].map(|place| restart_with_flips(&[place]).unwrap());
    assert!(heights.iter().all(|height| *height >= reported));
    assert!(matches!(restart_with_flips(&[first, second]), Err(Error::HeaderFile { .. })));

    let other = Federation::with_epochs_of(7).await;
    let refused = Client::connect(Config { genesis: other.genesis, ..config }).err().unwrap();
    assert!(refused.to_string().contains("another federation"), "{refused}");
}

#[tokio::test(start_paused = true)]
async fn two_certified_logs_stop_the_client() {
    for lead in [0, 1, 5] {
        // The same keys run twice, which is every seat voting both ways.
        let (ours, theirs) = futures::join!(Federation::start(), Federation::start());
        put(&theirs.broker(1).0, "dock/a/0800", "theirs").await;
        let (broker, wire) = ours.broker(0);
        let height = put(&broker, "dock/a/0800", "ours").await;
        theirs.reach(height.plus(lead)).await;
        wire.move_to(&theirs);
        let read = broker.client().get(&[key("dock/a/0800")], height.plus(lead.max(1))).await;
        assert!(matches!(read, Err(Error::Fork { .. })), "{read:?}");
        wire.move_to(&ours);
        assert!(matches!(broker.client().latest().await, Err(Error::Fork { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn a_keeper_cannot_make_a_page_longer_than_was_asked_for() {
    let federation = Federation::start().await;
    let rows = Vec::from_iter((0..5).map(|nth| (key(&format!("dock/a/{nth}")), Some(value("x")))));
    let height = federation.broker(0).0.request().put(&rows).await.unwrap().position.unwrap().height;
    let ((client, wire), mut lies) = (federation.client(), 0..3);
    wire.tamper(move |_, mut message| {
        if let Message::Ask { query: Query::Keeper(keeper::Query::List { limit, .. }), .. } = &mut message
            && lies.next().is_some()
        {
            *limit = 5;
        }
        vec![message]
    });
    let page = client.page(&"dock/a/".parse().unwrap(), None, At::AtLeast(height), 2).await.unwrap();
    assert_eq!((page.rows.len(), page.next), (2, Some(key("dock/a/1"))));
}

#[tokio::test(start_paused = true)]
async fn a_history_is_of_no_height_that_a_restart_could_take_back() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let header_file = dir.path().join("header");
    let config = Config { header_file: Some(header_file.clone()), ..Config::new(federation.genesis.clone()) };
    let (client, _) = federation.client_with(config);
    spoil(&header_file);
    let height = put(&federation.broker(0).0, "dock/a/0800", "L1").await;
    let history = client.history(&key("dock/a/0800"), height).await;
    assert!(matches!(history, Err(Error::HeaderFile { .. })), "{history:?}");
    let changes = client.changes(&"dock/a/".parse().unwrap(), height.previous()).await;
    assert!(matches!(changes, Err(Error::HeaderFile { .. })), "{changes:?}");
}

#[tokio::test(start_paused = true)]
async fn genesis_is_a_block_that_holds_nothing() {
    let federation = Federation::start().await;
    let (client, _) = federation.client();
    let (header, body) = client.block(Height(0)).await.unwrap();
    assert_eq!((header.height, body.transactions.len()), (Height(0), 0));
    assert!(client.receipt(&key("dock/a/0800"), Height(0)).await.unwrap().is_none());
    let imported = Position { height: Height(0), index: 0 };
    assert_eq!(client.changed_anything(imported).await, Err(Error::NotHeld));
}

#[tokio::test(start_paused = true)]
async fn a_block_or_a_receipt_is_of_no_height_that_a_restart_could_take_back() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let header_file = dir.path().join("header");
    let config = Config { header_file: Some(header_file.clone()), ..Config::new(federation.genesis.clone()) };
    let (client, _) = federation.client_with(config);
    spoil(&header_file);
    let height = put(&federation.broker(0).0, "dock/a/0800", "L1").await;
    let block = client.block(height).await.map(drop);
    let receipt = client.receipt(&key("dock/a/0800"), height).await.map(drop);
    for given in [block, receipt] {
        assert!(matches!(given, Err(Error::HeaderFile { .. })), "{given:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_of_shards_or_of_many_folders_finds_every_key_deleted_or_not() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let folders = Vec::from_iter((0..3000).map(|nth| key(&format!("dock/{nth}/k")).folder()));
    let keys = BTreeSet::from_iter(folders.iter().step_by(97).map(|folder| key(&format!("{folder}k"))));
    let rows = keys.iter().cloned().zip([Some(value("x")), None].into_iter().cycle());
    let written = broker.request().put(&Vec::from_iter(rows)).await.unwrap().position.unwrap().height;
    // The rows are first in runs, and then folded.
    for height in [written, written.plus(80)] {
        federation.reach(height).await;
        let (client, mut copied, mut probed) = (broker.client(), BTreeSet::new(), BTreeSet::new());
        client.latest().await.unwrap();
        for shard in client.genesis().federation().settings.shards.all() {
            let mut add = |key: &Key| _ = copied.insert(key.clone());
            assert!(client.keys_of_shard(shard, usize::MAX, &mut add).await.unwrap());
        }
        client.keys_of_folders(folders.clone(), &mut |key| _ = probed.insert(key.clone())).await.unwrap();
        assert_eq!((&copied, &probed), (&keys, &keys));
    }
}
