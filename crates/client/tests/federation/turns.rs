//! A request asks for a turn only once it starves, and others are not refused for it.

use std::cell::Cell;
use std::time::Duration;

use harborline_client::{Broker, Choice, Error, Evidence, Outcome, Tx};
use proofs::Height;
use proofs::transaction::Read;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{Federation, key, put, value};

const STOCK: &str = "dock/d/stock";

/// Writes the stock, and says whether that had to wait for a turn to end.
async fn is_held_up(broker: &Broker) -> bool {
    let mut attempts = Vec::new();
    broker.request().record(&mut attempts).put(&[(key(STOCK), Some(value("0")))]).await.unwrap();
    attempts.iter().any(|attempt| attempt.outcome() == Outcome::Refused)
}

/// Returns the write's height, unless it is held up. A rival that waited would hold up the body that calls it.
async fn try_write(rival: &Broker, name: &str, text: Option<&str>) -> Option<Height> {
    let writes = [(key(name), text.map(value))];
    let done = timeout(Duration::from_secs(1), rival.request().put(&writes)).await.ok()?;
    Some(done.unwrap().position.unwrap().height)
}

#[tokio::test(start_paused = true)]
async fn a_transaction_with_its_callers_reads_waits_for_anothers_turn_to_end() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let (reads, writes) = ([STOCK, Read::TURN].map(key).map(Read::Key), [(key(STOCK), Some(value("9")))]);
    let (old, new) = (put(&broker, STOCK, "1").await, put(&broker, STOCK, "2").await);
    assert!(matches!(rival.request().submit(old, &reads, &writes).await, Err(Error::Conflict { .. })));
    let mut attempts = Vec::new();
    broker.request().record(&mut attempts).submit(new, &reads[..1], &writes).await.unwrap();
    assert_eq!(attempts[0].outcome(), Outcome::Refused);
}

#[tokio::test(start_paused = true)]
async fn a_turn_is_asked_for_only_after_seconds_and_given_back_if_there_is_nothing_to_write() {
    let federation = Federation::start().await;
    let ((broker, wire), (rival, _)) = (federation.broker(0), federation.broker(1));
    let (tell, has_asked) = tokio::sync::watch::channel(false);
    wire.tamper(move |_, message| {
        if let protocol::Message::Submit { transactions, .. } = &message
            && transactions.iter().any(|each| each.transaction.offer().names().any(|name| name == Read::TURN))
        {
            tell.send_replace(true);
        }
        vec![message]
    });
    let (began, last_loss) = (Instant::now(), Cell::new(Duration::ZERO));
    let lose_until_it_asks = async |tx: Tx| {
        tx.get_all(&[key(STOCK)]).await?;
        if !*has_asked.borrow() {
            assert!(!is_held_up(&rival).await);
            tx.put(key(STOCK), value("1"));
            last_loss.set(began.elapsed());
        }
        Ok(())
    };
    broker.transact(lose_until_it_asks).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(!is_held_up(&rival).await);
    assert!(last_loss.get() >= Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn a_keyed_transaction_that_gets_a_turn_stores_its_conflict_without_waiting_for_that_turn() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _), mut attempts) = (federation.broker(0), federation.broker(1), Vec::new());
    let (reads, writes) = ([STOCK, Read::TURN].map(key).map(Read::Key), [(key(STOCK), Some(value("9")))]);
    let (old, new) = (put(&rival, STOCK, "1").await, put(&rival, STOCK, "2").await);
    let lost = broker.request().key("first").record(&mut attempts).submit(old, &reads, &writes).await;
    assert!(matches!(lost, Err(Error::Conflict { .. })), "{lost:?}");
    broker.request().key("second").record(&mut attempts).submit(new, &reads, &writes).await.unwrap();
    let outcomes = Vec::from_iter(attempts.iter().map(|attempt| attempt.outcome()));
    assert_eq!(outcomes, [Outcome::Conflict, Outcome::Committed, Outcome::Committed]);
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_keeps_leaving_and_retaking_better_choices_starves_no_booking() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let (slots, tries) = (["dock/d/a", "dock/d/b", "dock/d/c"], Cell::new(0));
    put(&rival, slots[1], "L2").await;
    let offer = async |tx: Tx| {
        let nth = tries.replace(tries.get() + 1);
        if let Some(height) = try_write(&rival, slots[nth % 2], Some("L2")).await {
            broker.client().header(height).await?;
        }
        let mut free = Vec::new();
        for slot in slots {
            let choice = Choice { takes: vec![key(slot)], value: value("L1"), also: Vec::new() };
            free.extend(tx.choose(choice, &[]).await?.is_none().then_some(()));
        }
        try_write(&rival, slots[(nth + 1) % 2], None).await;
        Ok(free)
    };
    let evidence = Evidence { places: &|()| Vec::new(), is_borne_out: &|(), _| None };
    let mut attempts = Vec::new();
    let booked = broker.request().record(&mut attempts).offer(&(), &[], &evidence, offer).await;
    let losses = attempts.iter().filter(|attempt| attempt.outcome() == Outcome::Conflict).count();
    assert!(booked.is_ok() || losses < 10, "it was starved");
    booked.unwrap();
}

/// One broker keeps writing `busy`. Another reads that key or lists its folder, works for half a second, and saves a total.
async fn add_up_beside_a_writer_of(busy: &'static str, lists: bool) {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    tokio::spawn(async move {
        for count in 0.. {
            put(&rival, busy, &format!("{count}")).await;
        }
    });
    let add_up = async |tx: Tx| {
        match lists {
            true => _ = tx.list(&key(busy).folder()).await?,
            false => _ = tx.get(&key(busy)).await?,
        }
        sleep(Duration::from_millis(500)).await;
        tx.put(key("@b0/totals/day"), value("1"));
        Ok(())
    };
    let saved = broker.transact(add_up).await;
    assert!(!matches!(saved, Err(Error::Conflict { .. })), "it was starved");
    saved.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_of_a_busy_key_is_saved() {
    add_up_beside_a_writer_of(STOCK, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_of_a_busy_folder_is_saved() {
    add_up_beside_a_writer_of(STOCK, true).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was starved")]
async fn a_slow_reader_of_a_busy_key_that_only_a_rival_may_write_is_saved() {
    add_up_beside_a_writer_of("@b1/d/stock", false).await;
}
