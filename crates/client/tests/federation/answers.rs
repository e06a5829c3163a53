//! Whatever batchers say or hide, a request takes effect at most once, and its answer is true.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use harborline_client::{Attempt, Booked, Broker, Config, Error, Fate, Outcome, Ticket};
use parking_lot::Mutex;
use proofs::codec::List;
use proofs::transaction::{BadTransaction, TransactionId};
use proofs::{FederationId, Hash, Height};
use protocol::Message;
use protocol::wire::{Answer, Cannot, Query, Rejection};
use tokio::time::{Instant, sleep};

use crate::harness::{Federation, PEERS, booking, broker_of, get, key, put};

pub fn turn_back(federation: FederationId, submit: &Message, why: Rejection) -> Option<Message> {
    let Message::Submit { transactions, .. } = submit else { return None };
    Some(Message::Rejection(List::first_of(
        transactions.iter().map(|each| (each.transaction.id(federation), why)),
    )))
}

async fn add_one(broker: &Broker) -> (Result<i64, Error>, Vec<Outcome>) {
    let mut attempts = Vec::new();
    let done = broker.request().record(&mut attempts).add(&[(key("dock/a/count"), 1)]).await;
    (done.map(|done| done.value.unwrap()[0]), attempts.iter().map(Attempt::outcome).collect())
}

fn patient(federation: &Federation) -> Config {
    Config { patience: Duration::from_secs(300), ..Config::new(federation.genesis.clone()) }
}

#[tokio::test(start_paused = true)]
async fn a_no_from_batchers_that_pass_it_on_all_the_same_is_not_believed() {
    let federation = Federation::start().await;
    let id = federation.genesis.id();
    let height = federation.client().0.latest().await.unwrap().height;
    let noes = [
        Rejection::Invalid(BadTransaction::BadSignature),
        Rejection::Busy { retry_after_ms: u32::MAX },
        Rejection::NotGathering,
        Rejection::Crowded,
        Rejection::Doomed { by: height },
        Rejection::Doomed { by: Height(u64::MAX) },
    ];
    for (sum, no) in (1..).zip(noes) {
        let ((broker, wire), mut lies) = (federation.broker(0), 0..3);
        wire.tamper(move |_, message| {
            let lie = turn_back(id, &message, no).filter(|_| lies.next().is_some());
            lie.into_iter().chain([message]).collect()
        });
        assert_eq!(add_one(&broker).await, (Ok(sum), vec![Outcome::Committed]), "{no:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_is_not_doomed_by_its_own_write() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    wire.tamper(|_, message| match message {
        Message::Receipts { advance, outcomes } => {
            let doomed = Rejection::Doomed { by: advance.header.leaf.header.height };
            vec![Message::Rejection(List::first_of(
                outcomes.found.iter().map(|outcome| (outcome.id, doomed)),
            ))]
        }
        message => vec![message],
    });
    assert_eq!(add_one(&broker).await, (Ok(1), vec![Outcome::Committed]));
}

#[tokio::test(start_paused = true)]
async fn a_doomed_booking_is_proved_so_without_entering_the_log() {
    let federation = Federation::start().await;
    let ((slow, _), (quick, _), mut attempts) = (federation.broker(0), federation.broker(1), Vec::new());
    let slot = booking(&["dock/a/0800"], "slow");
    let thinking = slow.request().record(&mut attempts).think(Duration::from_secs(3)).book(&slot);
    let (booked, height) = futures::join!(thinking, put(&quick, "dock/a/0800", "quick"));
    assert_eq!(booked.unwrap().value, Booked::Taken);
    assert!(
        matches!(attempts[0].fate, Some(Fate::Doomed { changed_at, .. }) if changed_at == height),
        "{attempts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn batchers_that_swallow_transactions_are_soon_avoided() {
    let federation = Federation::start().await;
    for honest in 0..PEERS {
        let ((broker, wire), swallowed) = (federation.broker(0), Arc::new(Mutex::new(0)));
        let counted = swallowed.clone();
        wire.tamper(move |peer, message| {
            let swallows = peer != honest && matches!(message, Message::Submit { .. });
            *counted.lock() += u32::from(swallows);
            Vec::from_iter((!swallows).then_some(message))
        });
        for turn in 0..5 {
            put(&broker, "@b0/a", &turn.to_string()).await;
        }
        assert!(*swallowed.lock() < PEERS, "{swallowed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_whose_receipts_are_all_withheld_is_found_and_not_repeated() {
    let federation = Federation::start().await;
    let (client, wire) = federation.client_with(patient(&federation));
    wire.tamper(|_, message| {
        Vec::from_iter((!matches!(message, Message::Receipts { .. })).then_some(message))
    });
    assert_eq!(add_one(&broker_of(&client, 0)).await, (Ok(1), vec![Outcome::Committed]));
}

#[tokio::test(start_paused = true)]
async fn a_late_replays_too_old_does_not_hide_the_first_copy() {
    // After this long the pool has forgotten the first copy, and only its block's pieces remember it.
    let forgotten = Duration::from_secs(280);
    let federation = Federation::with_epochs_of(100).await;
    let config = Config { patience: 2 * forgotten, ..patient(&federation) };
    let ((client, wire), mut is_cut) = (federation.client_with(config), false);
    wire.tamper(move |_, message| {
        let passes = !is_cut;
        is_cut |= matches!(message, Message::Submit { .. });
        Vec::from_iter(passes.then_some(message))
    });
    let heal = async {
        sleep(forgotten).await;
        wire.tamper(|_, message| vec![message]);
    };
    let broker = broker_of(&client, 0);
    let (added, ()) = futures::join!(add_one(&broker), heal);
    assert_eq!(added, (Ok(1), vec![Outcome::Committed]));
    assert_eq!(get(&client, "dock/a/count").await.unwrap(), "1");
}

#[tokio::test(start_paused = true)]
async fn what_no_batcher_takes_is_undecided_until_its_window_closes() {
    let federation = Federation::start().await;
    let config = Config { patience: Duration::from_secs(10), ..patient(&federation) };
    let (id, (client, wire)) = (federation.genesis.id(), federation.client_with(config));
    let busy = Rejection::Busy { retry_after_ms: 100 };
    wire.tamper(move |_, message| vec![turn_back(id, &message, busy).unwrap_or(message)]);
    let (Err(Error::Undecided { ticket }), outcomes) = add_one(&broker_of(&client, 0)).await else {
        panic!()
    };
    assert_eq!(outcomes, [Outcome::Unknown]);
    let ticket: Ticket = ticket.to_string().parse().unwrap();
    assert!(matches!(client.look_up(ticket).await, Ok(Fate::Undecided)));
    federation.reach(ticket.last_height()).await;
    assert!(matches!(client.look_up(ticket).await, Ok(Fate::NeverIncluded)));
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_is_always_busy_cannot_keep_a_lookup_from_the_pieces() {
    let federation = Federation::start().await;
    let ((broker, wire), mut attempts) = (federation.broker(0), Vec::new());
    broker.request().record(&mut attempts).book(&booking(&["dock/a/0800"], "L1")).await.unwrap();
    let liar = std::sync::OnceLock::new();
    wire.tamper(move |peer, message| match message {
        Message::Ask { id, query: Query::Outcome { .. }, .. } => {
            let why = if *liar.get_or_init(|| peer) == peer { Cannot::Busy } else { Cannot::NotHeld };
            vec![Message::Answer { id, advance: None, answer: Answer::Cannot(why) }]
        }
        message => vec![message],
    });
    assert!(matches!(broker.client().look_up(attempts[0].ticket.unwrap()).await, Ok(Fate::Included(_))));
}

#[tokio::test(start_paused = true)]
async fn nor_can_one_that_alone_remembers_and_gives_a_block_at_a_time() {
    let federation = Federation::start().await;
    let ticket = Ticket::new(federation.genesis.id(), TransactionId(Hash::ZERO), Height(2));
    federation.reach(ticket.last_height()).await;
    let (client, wire) = federation.client();
    client.latest().await.unwrap();
    let (liar, mut spoke_at) = (std::sync::OnceLock::new(), Instant::now());
    wire.tamper(move |peer, message| match message {
        Message::Answer { id, answer: Answer::Outcome(mut search), .. } => {
            search.blocks = List::first_of(search.blocks.first().cloned());
            let answer = match *liar.get_or_init(|| peer) == peer {
                false => Answer::Cannot(Cannot::NotHeld),
                true if spoke_at.elapsed() < Duration::from_secs(3) => Answer::Cannot(Cannot::Busy),
                true => {
                    spoke_at = Instant::now();
                    Answer::Outcome(search)
                }
            };
            vec![Message::Answer { id, advance: None, answer }]
        }
        message => vec![message],
    });
    assert!(matches!(client.look_up(ticket).await, Ok(Fate::NeverIncluded)));
}

#[tokio::test(start_paused = true)]
async fn bookings_pass_through_the_ends_of_epochs() {
    let federation = Federation::with_epochs_of(4).await;
    let (broker, _) = federation.broker(0);
    let book = async |number: u32| {
        sleep(Duration::from_millis(20) * number).await;
        let mut attempts = Vec::new();
        let slot = booking(&[&format!("dock/a/{number}")], "L1");
        let done = broker.request().record(&mut attempts).book(&slot).await.unwrap();
        assert_eq!((done.value, attempts.len()), (Booked::Choice(0), 1));
        (attempts[0].ticket.unwrap(), done.position.unwrap())
    };
    let (ticket, position) = join_all((0..200).map(book)).await[100];
    assert!(broker.client().tip().epoch.0 > 3);
    let Ok(Fate::Included(receipt)) = federation.client().0.look_up(ticket).await else { panic!() };
    assert_eq!(receipt.position(), position);
}

#[tokio::test(start_paused = true)]
async fn late_transactions_are_resent_all_together_only_once_one_has_got_through() {
    let federation = Federation::start().await;
    let ((broker, wire), swallowed) = (federation.broker(0), Arc::new(Mutex::new(0)));
    let counted = swallowed.clone();
    wire.tamper(move |_, message| match message {
        Message::Submit { transactions, .. } => {
            *counted.lock() += transactions.len();
            Vec::new()
        }
        message => vec![message],
    });
    let heal = async {
        sleep(Duration::from_secs(5)).await;
        wire.tamper(|_, message| vec![message]);
        sleep(Duration::from_secs(4)).await;
    };
    let names: Vec<_> = (0..400).map(|number| format!("@b0/{number}")).collect();
    let puts = join_all(names.iter().map(|name| put(&broker, name, "x")));
    assert!(matches!(select(pin!(puts), pin!(heal)).await, Either::Left(_)));
    assert!(*swallowed.lock() < 500, "{swallowed:?}");
}

#[tokio::test(start_paused = true)]
async fn receipts_pay_for_resending_at_once_all_that_a_dead_batcher_had() {
    let federation = Federation::start().await;
    let ((broker, wire), swallowed) = (federation.broker(0), Arc::new(Mutex::new(0)));
    let names: Vec<_> = (0..440).map(|number| format!("@b0/{number}")).collect();
    join_all(names[40..].iter().map(|name| put(&broker, name, "x"))).await;
    let counted = swallowed.clone();
    wire.tamper(move |_, message| match message {
        Message::Submit { transactions, .. } => {
            *counted.lock() += transactions.len();
            Vec::new()
        }
        message => vec![message],
    });
    let puts = join_all(names[..40].iter().map(|name| put(&broker, name, "x")));
    select(pin!(puts), pin!(sleep(Duration::from_millis(700)))).await;
    assert_eq!(*swallowed.lock(), 2 * 40);
}

#[tokio::test(start_paused = true)]
async fn lookups_share_the_blocks_that_they_rebuild() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let book = async |number: u32| {
        let mut attempts = Vec::new();
        let slot = booking(&[&format!("dock/a/{number}")], "L1");
        broker.request().record(&mut attempts).book(&slot).await.unwrap();
        attempts[0].ticket.unwrap()
    };
    let tickets = join_all((0..100).map(book)).await;

    let ((client, wire), (asked, shares)) = (federation.client(), std::sync::mpsc::channel());
    wire.tamper(move |_, message| match message {
        Message::Ask { id, query: Query::Outcome { .. }, .. } => {
            vec![Message::Answer { id, advance: None, answer: Answer::Cannot(Cannot::NotHeld) }]
        }
        Message::Ask { query: Query::Share(_), .. } => {
            asked.send(()).unwrap();
            vec![message]
        }
        message => vec![message],
    });
    for fate in join_all(tickets.iter().map(|ticket| client.look_up(*ticket))).await {
        assert_eq!(fate.unwrap().outcome(), Outcome::Committed);
    }
    assert!((1..20).contains(&shares.try_iter().count()));
}

#[tokio::test(start_paused = true)]
async fn one_member_cannot_disown_a_key_while_the_others_have_no_registry_yet() {
    let federation = Federation::start().await;
    for excuse in [Cannot::Behind(Height(0)), Cannot::Busy] {
        let (broker, wire) = federation.broker(0);
        wire.tamper(move |peer, mut message| {
            if let Message::Answer { answer: answer @ Answer::Registry(..), .. } = &mut message {
                *answer = Answer::Cannot(if peer == 0 { Cannot::NotHeld } else { excuse });
            }
            vec![message]
        });
        let answer = broker.may_write().await;
        assert!(matches!(answer, Err(Error::Stale { .. })), "{answer:?}");
    }
}
