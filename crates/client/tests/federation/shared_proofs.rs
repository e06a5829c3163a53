//! A client has no more proved than it lacks: a busy one shares proofs among its callers, and any keeps the rows that it has read.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use harborline_client::{At, Broker, Config, KeyRange, Tx};
use parking_lot::Mutex;
use proofs::codec::encoded_len;
use proofs::{Height, Key};
use protocol::Message;
use protocol::wire::{Answer, Query, keeper};

use crate::harness::{Federation, broker_of, key, put, value};

fn row(nth: usize) -> Key {
    key(&format!("dock/d/{nth:04}"))
}

/// Each row holds its number.
async fn write(broker: &Broker, numbers: std::ops::Range<usize>) {
    let rows = Vec::from_iter(numbers.map(|nth| (row(nth), Some(value(&nth.to_string())))));
    broker.request().put(&rows).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_busy_clients_callers_share_proofs_and_each_gets_its_own_rows() {
    const CALLERS: usize = 300;
    for keepers_lack_the_height in [false, true] {
        let federation = Federation::start().await;
        let config =
            Config { host: Some(federation.host.clone()), ..Config::new(federation.genesis.clone()) };
        let (client, wire) = federation.client_with(config);
        let (broker, asked) = (&broker_of(&client, 1), Arc::new(AtomicUsize::new(0)));
        write(broker, 0..CALLERS).await;
        let count = asked.clone();
        wire.tamper(move |_, mut message| {
            if let Message::Ask {
                query: Query::Keeper(keeper::Query::Read { at, .. } | keeper::Query::Scan { at, .. }),
                ..
            } = &mut message
            {
                count.fetch_add(1, Relaxed);
                if let (At::Preferably(height), true) = (*at, keepers_lack_the_height) {
                    *at = At::AtLeast(height.next());
                }
            }
            vec![message]
        });
        let read = |round: usize, nth: usize| async move {
            let found = &Mutex::new((Vec::new(), Vec::new()));
            let body = |tx: Tx| async move {
                // One range in ten overlaps its neighbours, and the others are new in each round.
                let last = row(nth + usize::from(nth.is_multiple_of(10)));
                let range =
                    KeyRange::between(last.folder(), row(nth).name(), &format!("{}-{round}", last.name()));
                let (keys, snapshot, ranges) = ([row(nth), row(CALLERS + nth)], tx.snapshot(), [range]);
                let (values, rows) = futures::try_join!(tx.get_all(&keys), snapshot.scan(&ranges))?;
                *found.lock() = (values, Vec::from_iter(rows[0].iter().map(|row| row.key.clone())));
                Ok(())
            };
            broker.request().leased().min_height(Height(1)).transact(body).await.unwrap();
            let keys = Vec::from_iter((nth..=nth + usize::from(nth.is_multiple_of(10))).map(row));
            assert_eq!(*found.lock(), (vec![Some(value(&nth.to_string())), None], keys));
        };
        let mut queries = Vec::new();
        for round in 0..5 {
            let all = join_all((0..CALLERS).map(|nth| read(round, nth)));
            tokio::join!(all, put(broker, "dock/tick", "x"));
            queries.push(asked.swap(0, Relaxed));
        }
        assert!(queries[0] >= 2 * CALLERS && queries.iter().any(|count| *count < CALLERS / 2), "{queries:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_that_has_been_folded_since_it_was_read_costs_only_its_new_rows() {
    let federation = Federation::start().await;
    let ((reader, wire), (writer, _)) = (federation.client(), federation.broker(0));
    let (answered, ranges) = (Arc::new(AtomicUsize::new(0)), [KeyRange::prefix(row(0).folder(), "")]);
    let (count, _enrolled) = (answered.clone(), broker_of(&reader, 1));
    wire.tamper(move |_, message| {
        if let Message::Answer { answer: answer @ Answer::Keeper(keeper::Answer::Scan(_)), .. } = &message {
            count.fetch_max(encoded_len(answer), Relaxed);
        }
        vec![message]
    });
    let (mut bytes, shard) =
        (Vec::new(), federation.genesis.federation().settings.shards.of(&row(0).folder_hash()));
    for numbers in [0..1000, 1000..1010] {
        write(&writer, numbers.clone()).await;
        while !writer.client().unfolded(shard).await.unwrap().1.is_empty() {
            federation.reach(writer.client().tip().height.plus(4)).await;
        }
        let rows = reader.snapshot(Height(0)).await.unwrap().scan(&ranges).await.unwrap().remove(0);
        assert!(rows.iter().map(|it| it.key.clone()).eq((0..numbers.end).map(row)));
        bytes.push(answered.swap(0, Relaxed));
    }
    assert!(bytes[0] > 8000 && bytes[1] < 1000, "{bytes:?}");
}
