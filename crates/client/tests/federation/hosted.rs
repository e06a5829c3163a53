//! What a client asks about the log: when it shares a peer's process, after a long rest, and in a stall.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use harborline_client::{Broker, Config, Tx};
use parking_lot::Mutex;
use proofs::Height;
use protocol::Message;
use protocol::wire::keeper::At;
use protocol::wire::{Query, keeper};
use tokio::time::sleep;

use crate::harness::{Federation, Wire, broker_of, get, key, put, value};

const COUNT: &str = "dock/counts/a";

fn hosted(federation: &Federation) -> (Broker, Wire) {
    let config = Config { host: Some(federation.host.clone()), ..Config::new(federation.genesis.clone()) };
    let (client, wire) = federation.client_with(config);
    (broker_of(&client, 1), wire)
}

/// Adds 1 to `COUNT`, in a request that needs a lease as an appointment does, and reads a key of each shard on the way.
async fn count_up(broker: &Broker) -> usize {
    let (probes, mut attempts) =
        (&broker.client().genesis().federation().settings.shards.probes(), Vec::new());
    let body = async |tx: Tx| {
        tx.snapshot().get(probes).await?;
        let count = tx.get(&key(COUNT)).await?.map_or(0, |count| count.to_string().parse().unwrap());
        tx.put(key(COUNT), value(&(count + 1u32).to_string()));
        Ok(())
    };
    broker.request().leased().record(&mut attempts).transact(body).await.unwrap();
    attempts.len()
}

#[tokio::test(start_paused = true)]
async fn a_hosted_client_that_has_rested_for_many_epochs_asks_for_no_header_or_roster() {
    let federation = Federation::with_epochs_of(40).await;
    let (broker, wire) = hosted(&federation);
    let queries = wire.queries();
    for height in [90, 250] {
        federation.reach(Height(height)).await;
        queries.lock().clear();
        count_up(&broker).await;
        let mut asked = queries.lock().clone();
        asked.retain(|query| !matches!(query, Query::Keeper(_) | Query::Tip | Query::Fresh { .. }));
        assert!(asked.is_empty(), "{asked:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leased_request_reads_at_a_header_that_its_process_has_checked() {
    let federation = Federation::start().await;
    let (broker, wire) = hosted(&federation);
    count_up(&broker).await;
    federation.host.is_frozen.store(true, Relaxed);
    let later = put(&federation.broker(2).0, "dock/d/0800", "L1").await;
    sleep(Duration::from_millis(100)).await;
    assert!(broker.client().tip().height < later);
    let headers = Arc::new(Mutex::new(0));
    let count = headers.clone();
    wire.tamper(move |_, message| {
        *count.lock() += usize::from(matches!(message, Message::Answer { advance: Some(_), .. }));
        vec![message]
    });
    assert_eq!(count_up(&broker).await, 1);
    assert_eq!(*headers.lock(), 0);
}

#[tokio::test(start_paused = true)]
async fn no_update_is_lost_to_a_host_that_lags_or_to_keepers_that_lack_its_height() {
    for keepers_lack_it in [false, true] {
        let federation = Federation::start().await;
        let ((broker, wire), (rival, _)) = (hosted(&federation), federation.broker(2));
        federation.host.is_frozen.store(true, Relaxed);
        wire.tamper(move |_, mut message| {
            if let Message::Ask { query: Query::Keeper(keeper::Query::Read { at, .. }), .. } = &mut message
                && let (At::Preferably(height), true) = (*at, keepers_lack_it)
            {
                *at = At::AtLeast(height);
            }
            vec![message]
        });
        for _ in 0..5 {
            count_up(&rival).await;
            sleep(Duration::from_millis(100)).await;
            assert!(count_up(&broker).await <= 2);
        }
        assert_eq!(get(rival.client(), COUNT).await.unwrap(), "10");
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_that_has_stopped_holds_its_client_up_in_no_later_epoch() {
    let federation = Federation::with_epochs_of(20).await;
    let (broker, _) = hosted(&federation);
    count_up(&broker).await;
    federation.host.is_frozen.store(true, Relaxed);
    federation.reach(Height(70)).await;
    count_up(&broker).await;
    assert_eq!(get(broker.client(), COUNT).await.unwrap(), "2");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reads_through_a_stall_asks_few_members_and_seldom() {
    for is_hosted in [false, true] {
        let federation = Federation::with_ghosts(100).await;
        let (broker, wire) = if is_hosted { hosted(&federation) } else { federation.broker(1) };
        let height = put(&broker, COUNT, "1").await;
        let read_for = async |seconds: u32| {
            for _ in 0..seconds {
                broker.client().get(&[key(COUNT)], height).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
        };
        read_for(5).await;
        federation.stall();
        let queries = wire.queries();
        wire.strays.lock().clear();
        read_for(60).await;
        let is_tip = |message: &Message| matches!(message, Message::Ask { query: Query::Tip, .. });
        let strays = Vec::from_iter(wire.strays.lock().iter().filter(|it| is_tip(&it.1)).map(|it| it.0.key));
        let tips = strays.len() + queries.lock().iter().filter(|it| matches!(it, Query::Tip)).count();
        assert!((1..60).contains(&tips), "60 reads led to {tips} questions about the tip");
        assert!(!is_hosted || BTreeSet::from_iter(strays).len() <= 3);
    }
}
