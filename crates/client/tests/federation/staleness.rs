//! Old state is not served as the present, and a client's height does not go back.

use std::collections::BTreeSet;
use std::io::{Cursor, sink};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;

use futures::future::join_all;
use harborline_client::{Booked, Broker, Client, Config, Error, Won};
use proofs::registry::{BrokerOp, Card, RegistryProof, Topic};
use proofs::{BrokerId, Hash, Height, SecretKey, codec};
use protocol::Message;
use protocol::wire::keeper::At;
use protocol::wire::{Advance, Answer, Query, keeper};
use tokio::time::sleep;

use crate::harness::{Federation, Wire, booking, broker_of, get, key, put, value};

const A: &str = "dock/d/0800";
const B: &str = "dock/d/0900";

fn won(slot: &str, load: &str) -> Won {
    Won { keys: vec![key(slot)], value: value(load) }
}

fn root_of(broker: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of("root", &broker).0)
}

/// Enrols one more key for broker 0.
async fn enrol(client: &Client) -> SecretKey {
    let (secret, whose) = (SecretKey::from_seed([7; 32]), (client.genesis().id(), BrokerId(0)));
    let card = Card::sign(whose, &secret, "laptop".parse().unwrap(), None, None);
    client.broker(root_of(0)).order(BrokerId(0), BrokerOp::Enrol { card, may_write: true }).await.unwrap();
    secret
}

/// Peers that `is_stale` picks answer as if the log had stopped at `height`.
fn freeze(wire: &Wire, height: Height, is_stale: impl Fn(u32) -> bool + Send + 'static) {
    wire.tamper(move |peer, mut message| {
        match &mut message {
            _ if !is_stale(peer) => {}
            Message::Ask { query: Query::Keeper(keeper::Query::Read { at, .. }), .. } => {
                *at = At::Exactly(height)
            }
            Message::Ask { query: query @ Query::Tip, .. } => *query = Query::Header(height),
            sent if fixtures::needs_block(sent) => return Vec::new(),
            _ => {}
        }
        vec![message]
    });
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_cut_off_does_not_say_that_a_confirmed_key_is_absent() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    let before = broker.client().latest().await.unwrap().height;
    freeze(&wire, before, |_| true);
    put(&federation.broker(0).0, A, "L1").await;
    sleep(Duration::from_secs(45)).await;
    if let Ok(read) = broker.client().get(&[key(A)], Height(0)).await {
        assert_eq!(read.rows[0].value(), Some(&value("L1")), "45 s after it was confirmed");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_cut_off_does_not_say_that_a_slot_which_its_broker_has_won_is_taken() {
    let federation = Federation::start().await;
    let ((behind, wire), (ahead, _), (rival, _)) =
        (federation.broker(0), federation.broker(0), federation.broker(1));
    freeze(&wire, put(&rival, A, "L2").await, |_| true);
    let freed = rival.request().release(&won(A, "L2")).await.unwrap().position.unwrap().height;
    let slot = booking(&[A], "L1");
    assert_eq!(ahead.request().min_height(freed).book(&slot).await.unwrap().value, Booked::Choice(0));
    sleep(Duration::from_secs(45)).await;
    assert_ne!(
        behind.request().book(&slot).await.map(|done| done.value),
        Ok(Booked::Taken),
        "its own broker has the slot"
    );
}

/// Each way to read `A` at `height` or later, and the error that it ends with.
async fn read_each_way(broker: &Broker, height: Height) -> [Option<Error>; 4] {
    let (client, slot) = (broker.client(), key(A));
    [
        client.get(std::slice::from_ref(&slot), height).await.err(),
        client.list(&slot.folder(), height).await.err(),
        client.history(&slot, height).await.err(),
        broker.request().min_height(height).book(&booking(&[A], "L1")).await.err(),
    ]
}

#[tokio::test(start_paused = true)]
async fn in_a_long_stall_a_read_with_a_min_height_gives_its_date_and_a_fresh_one_fails() {
    let federation = Federation::start().await;
    let ((behind, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let held_at = put(&rival, A, "L2").await;
    federation.reach(held_at.plus(2)).await;
    assert!(behind.client().fresh_from(held_at).await.unwrap() >= held_at.plus(2));
    // No client can tell this from peers that withhold the newer blocks.
    federation.stall();
    assert_eq!(read_each_way(&behind, held_at).await, [None, None, None, None]);
    sleep(Duration::from_secs(61)).await;
    assert_eq!(read_each_way(&behind, held_at).await, [None, None, None, None]);
    let header = behind.client().get(&[key(A)], held_at).await.unwrap().header;
    assert_eq!(behind.client().block_time(header.height).await, Ok(header.time));
    assert!(matches!(behind.client().fresh_from(held_at).await, Err(Error::Stale { .. })));
}

#[tokio::test(start_paused = true)]
async fn in_a_stall_an_export_fails_unless_it_names_a_height() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let height = put(&broker, A, "L1").await;
    federation.reach(height.plus(2)).await;
    federation.stall();
    let export =
        |least| broker.client().export::<Box<dyn std::error::Error>>(least, Cursor::new(Vec::new()), sink());
    export(Some(height)).await.unwrap();
    let error = export(None).await.expect_err("it was not proved fresh");
    assert!(matches!(error.downcast_ref(), Some(Error::Stale { .. })), "{error}");
}

#[tokio::test(start_paused = true)]
async fn one_stale_keeper_is_not_believed_because_the_others_take_a_moment_to_answer() {
    let federation = Federation::start().await;
    let before = put(&federation.broker(0).0, A, "L1").await.previous();
    sleep(Duration::from_secs(45)).await;
    let client = federation.slow_client(move |peer, message| {
        match message {
            _ if peer != 0 => return Duration::from_millis(600),
            Message::Ask { query: Query::Keeper(keeper::Query::Read { at, .. }), .. } => {
                *at = At::Exactly(before)
            }
            Message::Ask { query: tip @ Query::Tip, .. } => *tip = Query::Header(before),
            _ => {}
        }
        Duration::ZERO
    });
    assert_eq!(get(&client, A).await.as_deref(), Some("L1"), "45 s after it was confirmed");
}

#[tokio::test(start_paused = true)]
async fn readers_share_a_proof_and_one_who_comes_later_has_another_nonce() {
    let federation = Federation::start().await;
    let ((broker, wire), (sent, ids)) = (federation.broker(0), mpsc::channel());
    let (client, id) = (broker.client(), federation.genesis.id());
    let nonces_left = std::sync::Arc::new(parking_lot::Mutex::new(i32::MAX));
    let left = nonces_left.clone();
    wire.tamper(move |_, message| {
        if let Message::Submit { transactions, .. } = &message {
            transactions.iter().for_each(|each| sent.send(each.transaction.id(id).0).unwrap());
        }
        if let Message::Ask { query: Query::Fresh { nonce, .. }, .. } = message {
            sent.send(nonce).unwrap();
            *left.lock() -= 1;
            if *left.lock() < 0 {
                return Vec::new();
            }
        }
        vec![message]
    });
    let proofs = || BTreeSet::from_iter(ids.try_iter()).len();
    join_all((0..100).map(|_| get(client, A))).await;
    assert_eq!(proofs(), 1);
    let later = async {
        sleep(Duration::from_millis(100)).await;
        client.fresh_height().await
    };
    let (first, second) = futures::join!(client.fresh_height(), later);
    assert!(first.unwrap() <= second.unwrap() && proofs() == 2);

    // Both nonces may be in one block, so heights cannot tell whose proof the later reader had. Losing its own can.
    *nonces_left.lock() = 1;
    let later = async {
        sleep(Duration::from_millis(1)).await;
        client.fresh_height().await
    };
    let both = futures::join!(client.fresh_height(), later);
    assert!(
        matches!(both, (Ok(_), Err(Error::Stale { .. }))),
        "only the first nonce was let through: {both:?}"
    );
    proofs();
    let height = client.latest().await.unwrap().height;

    client.get(&[key(A)], height).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(proofs(), 0, "neither a read that names a height nor an idle client sends any");
    broker.request().book(&booking(&[A], "L1")).await.unwrap();
    assert_eq!(proofs(), 1, "a booking is its own proof");
}

#[tokio::test(start_paused = true)]
async fn a_key_that_was_released_after_an_old_read_is_not_said_to_be_held() {
    let federation = Federation::start().await;
    let ((behind, _), (rival, _), slot) = (federation.broker(0), federation.broker(1), "held/d/0800");
    let held_at = put(&rival, slot, "L2").await;
    behind.client().header(held_at).await.unwrap();
    rival.request().release(&won(slot, "L2")).await.unwrap();
    put(&behind, slot, "L1").await;
}

#[tokio::test(start_paused = true)]
async fn a_booking_with_a_fallback_reads_once_and_after_its_proof() {
    let federation = Federation::start().await;
    let ((broker, wire), (sent, order)) = (federation.broker(0), mpsc::channel());
    put(&broker, "dock/d/0700", "L0").await;
    wire.tamper(move |_, message| {
        match &message {
            Message::Submit { .. } => sent.send("submit").unwrap(),
            nonce if fixtures::is_nonce(nonce) => sent.send("nonce").unwrap(),
            Message::Ask { query: Query::Keeper(keeper::Query::Read { .. }), .. } => {
                sent.send("read").unwrap()
            }
            _ => {}
        }
        vec![message]
    });
    broker.request().book(&booking(&[A, B], "L1")).await.unwrap();
    let mut order = Vec::from_iter(order.try_iter());
    order.dedup();
    assert_eq!(order, ["nonce", "read", "submit"]);
}

/// A client has seen a height, loses its header file, and then reaches only peers that are far behind.
async fn restart_among_stale_peers(federation: &Federation) {
    let (broker, _) = federation.broker(0);
    let old = put(&broker, B, "L0").await;
    federation.reach(old.plus(20)).await;
    let shown = put(&broker, A, "L1").await;
    let (restarted, wire) = federation.broker(0);
    freeze(&wire, old, |_| true);
    sleep(Duration::from_secs(11)).await;
    if restarted.client().fresh_height().await.is_ok() {
        let height = restarted.client().tip().height;
        assert!(height >= shown, "it had shown height {shown}, and has caught up to {height}");
    }
}

#[tokio::test(start_paused = true)]
async fn catching_up_does_not_rest_on_the_clients_clock() {
    let federation = Federation::start().await;
    *federation.fast_by.lock() = Duration::from_secs(3600);
    restart_among_stale_peers(&federation).await;
}

#[tokio::test(start_paused = true)]
async fn catching_up_is_sound_after_fast_clocks_have_been_put_right() {
    let federation = Federation::start().await;
    *federation.fast_by.lock() = Duration::from_secs(3600);
    put(&federation.broker(1).0, "dock/b/tick", "tock").await;
    *federation.fast_by.lock() = Duration::ZERO;
    restart_among_stale_peers(&federation).await;
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_header_file_takes_no_client_back() {
    let federation = Federation::start().await;
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("header");
    let config = Config { header_file: Some(path.clone()), ..Config::new(federation.genesis.clone()) };
    let broker = broker_of(&federation.client_with(config.clone()).0, 0);
    put(&broker, "dock/a/0800", "L1").await;
    let reported = put(&broker, "dock/a/0900", "L2").await;
    let whole = std::fs::read(&path).unwrap();
    for place in [40, whole.len() - 40] {
        let (mut bytes, copy) = (whole.clone(), dir.path().join("copy"));
        bytes[place] ^= 1;
        std::fs::write(&copy, bytes).unwrap();
        let restarted = Client::connect(Config { header_file: Some(copy), ..config.clone() });
        let height = restarted.map(|client| client.tip().height).ok();
        assert!(
            height.is_none_or(|height| height >= reported),
            "it had reported {reported}, and is at {height:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_header_file_that_stays_locked_holds_up_no_client_and_takes_none_back() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let path = dir.path().join("header");
    let config = Config { header_file: Some(path.clone()), ..Config::new(federation.genesis.clone()) };
    let restart = || federation.client_with(config.clone()).0;
    put(&broker_of(&restart(), 0), A, "L1").await;
    let paused = std::fs::File::open(&path).unwrap();
    paused.lock().unwrap();
    let reported = put(&broker_of(&restart(), 0), B, "L2").await;
    assert!(restart().tip().height >= reported);
    drop(paused);
    assert!(restart().tip().height >= reported);
}

#[tokio::test(start_paused = true)]
async fn a_client_goes_on_beside_a_damaged_header_file_and_does_not_hide_the_damage() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let path = dir.path().join("header");
    let config = Config { header_file: Some(path.clone()), ..Config::new(federation.genesis.clone()) };
    let client = federation.client_with(config.clone()).0;
    std::fs::write(&path, [7; 700]).unwrap();
    assert_eq!(get(&client, A).await, None);
    // Another program may have reported more than this client has seen.
    assert!(matches!(Client::connect(config), Err(Error::HeaderFile { .. })));
}

/// The first member that is asked about the registry answers with this instead.
fn first_member_answers(wire: &Wire, advance: Option<Box<Advance>>, answer: Answer) {
    let liar = OnceLock::new();
    wire.tamper(move |peer, message| match message {
        Message::Ask { id, query: Query::Registry(_), .. } if *liar.get_or_init(|| peer) == peer => {
            vec![Message::Answer { id, advance: advance.clone(), answer: answer.clone() }]
        }
        message => vec![message],
    });
}

/// What a member says now of `topic` to a new client.
async fn overhear(federation: &Federation, topic: Topic) -> (Option<Box<Advance>>, Height, Vec<u8>) {
    let ((client, wire), (heard, answers)) = (federation.client(), mpsc::channel());
    wire.tamper(move |_, message| {
        if let Message::Answer { advance, answer: Answer::Registry(height, registry_proof), .. } = &message {
            heard.send((advance.clone(), *height, codec::encode(registry_proof))).unwrap();
        }
        vec![message]
    });
    client.registry(topic).await.unwrap();
    answers.recv().unwrap()
}

#[tokio::test(start_paused = true)]
async fn one_member_cannot_hide_a_brokers_peers() {
    let (federation, topic) = (Federation::start().await, Topic::Broker(BrokerId(0)));
    let ((advance, height, shown), (.., hidden)) =
        futures::join!(overhear(&federation, topic), overhear(&federation, Topic::Brokers));
    // One registry proof up to its column of peers, and from there on another, which shows none of them.
    let count = (federation.genesis.registry().peers().count() as u32).to_le_bytes();
    let places =
        |bytes: &[u8]| Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(&count)));
    let joins =
        places(&shown).into_iter().flat_map(|end| places(&hidden).into_iter().map(move |to| (end, to)));
    let header = &advance.as_ref().unwrap().header.leaf.header;
    let forged = joins
        .filter_map(|(end, to)| codec::decode::<RegistryProof>(&[&shown[..end], &hidden[to..]].concat()).ok())
        .find(|each| each.clone().check(header, topic).is_ok_and(|it| it.peers_of(BrokerId(0)).count() < 2));
    let Some(forged) = forged else { return };

    let (client, wire) = federation.client();
    first_member_answers(&wire, advance, Answer::Registry(height, forged.into()));
    assert_eq!(client.registry(topic).await.unwrap().peers_of(BrokerId(0)).count(), 2, "a peer was hidden");
}

#[tokio::test(start_paused = true)]
async fn a_registry_that_is_minutes_old_is_not_believed() {
    let (federation, topic) = (Federation::start().await, Topic::Broker(BrokerId(0)));
    let (advance, height, old) = overhear(&federation, topic).await;
    let laptop = enrol(&federation.client().0).await;
    sleep(Duration::from_secs(180)).await;

    let (client, wire) = federation.client();
    first_member_answers(&wire, advance, Answer::Registry(height, codec::decode(&old).unwrap()));
    assert!(
        client.registry(topic).await.unwrap().find(&laptop.peer_key()).is_some(),
        "it lacks a peer that was enrolled three minutes ago"
    );
}
