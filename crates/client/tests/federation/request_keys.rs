//! Under a request key, a request takes effect once, and an answer speaks of the request and not of one call.

use std::future::ready;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use harborline_client::{
    Booked, Booking, Broker, Choice, Client, Config, Done, Ending, Error, Evidence, FirstUse, HiddenMarkers,
    MarkerPlace, RequestKey, Tx,
};
use proofs::codec::List;
use proofs::registry::{BrokerOp, Card};
use proofs::transaction::Read;
use proofs::{BrokerId, Height, Key, SecretKey};
use protocol::Message;
use protocol::wire::keeper::At;
use protocol::wire::{Answer, AskId, Cannot, Query, Rejection, keeper};
use tokio::time::sleep;

use crate::harness::{Federation, Wire, booking, broker_of, get, key, put, root_of, spoil, value, won};

const A: &str = "dock/d/0800";
const B: &str = "dock/d/0900";
const HELD: &str = "held/d/0800";

/// Enrols one more key for broker 0.
async fn enrol(client: &Client) -> SecretKey {
    let (secret, whose) = (SecretKey::from_seed([7; 32]), (client.genesis().id(), BrokerId(0)));
    let card = Card::sign(whose, &secret, "laptop".parse().unwrap(), None, None);
    client.broker(root_of(0)).order(BrokerId(0), BrokerOp::Enrol { card, may_write: true }).await.unwrap();
    secret
}

fn refusal(id: AskId, why: Cannot) -> Vec<Message> {
    vec![Message::Answer { id, advance: None, answer: Answer::Cannot(why) }]
}

/// The client's keepers stay at `height` until it has sent a transaction.
pub fn lag(wire: &Wire, height: Height) {
    let mut stuck = Some(height);
    wire.tamper(move |_, mut message| {
        match &mut message {
            Message::Ask { query: Query::Keeper(keeper::Query::Read { at, .. }), .. } => {
                *at = stuck.map_or(*at, At::Exactly);
            }
            sent if fixtures::needs_block(sent) => stuck = None,
            _ => {}
        }
        vec![message]
    });
}

pub async fn delete(broker: &Broker, name: &str) -> Height {
    broker.request().put(&[(key(name), None)]).await.unwrap().position.unwrap().height
}

#[tokio::test(start_paused = true)]
async fn a_client_that_lags_finds_a_moves_slot_booked_as_a_current_one_does() {
    for name in [None, Some("k")] {
        let federation = Federation::start().await;
        let ((current, _), (lagging, wire)) = (federation.broker(0), federation.broker(0));
        lag(&wire, put(&lagging, "dock/tick", "1").await);
        current.request().book(&booking(&[B], "L1")).await.unwrap();
        let request = name.into_iter().fold(lagging.request(), |request, name| request.key(name));
        let moved = request.move_to(won(A, "L1"), vec![vec![key(B)]]).await.unwrap();
        assert_eq!((moved.value, moved.is_repeat), (Booked::Choice(0), true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_writes_nothing_though_its_body_writes_before_it_awaits() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let claim = |tx: Tx| {
        tx.put(key(A), value("L1"));
        ready(Ok(()))
    };
    let first = broker.request().key("order 7").transact(claim).await.unwrap();
    broker.request().release(&won(A, "L1")).await.unwrap();
    rival.client().header(broker.client().tip().height).await.unwrap();
    assert_eq!(rival.request().book(&booking(&[A], "L2")).await.unwrap().value, Booked::Choice(0));

    let again = broker.request().key("order 7").transact(claim).await.unwrap();
    assert_eq!((again.is_repeat, again.position), (true, first.position));
    assert_eq!(get(broker.client(), A).await.unwrap(), "L2", "a repeat wrote over a rival's booking");
}

async fn order_7(broker: &Broker) -> Result<Done<Booked>, Error> {
    broker.request().key("order 7").book(&booking(&[A, B], "L1")).await
}

#[track_caller]
fn is_not_disowned<T>(again: Result<Done<T>, Error>) {
    match again {
        Ok(done) => assert!(done.is_repeat),
        Err(error) => {
            assert_eq!(error.ending(), Ending::Unknown, "a saved request was told: {error}");
            assert!(
                !["Nothing changed", "Not saved"].iter().any(|claim| error.to_string().contains(claim)),
                "{error}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_saved_request_is_not_disowned_by_a_client_that_is_cut_off() {
    let federation = Federation::start().await;
    order_7(&federation.broker(0).0).await.unwrap();
    let (broker, wire) = federation.broker(0);
    wire.tamper(|_, _| Vec::new());
    is_not_disowned(order_7(&broker).await);
}

#[tokio::test(start_paused = true)]
async fn a_saved_request_is_not_disowned_in_an_overload() {
    let federation = Federation::start().await;
    let (id, (broker, wire)) = (federation.genesis.id(), federation.broker(0));
    order_7(&broker).await.unwrap();
    wire.tamper(move |_, message| match message {
        Message::Submit { transactions, .. } => {
            let busy = Rejection::Busy { retry_after_ms: 250 };
            let all = transactions.iter().map(|each| (each.transaction.id(id), busy));
            vec![
                crate::allowances::nothing_of(protocol::wire::Service::Writes),
                Message::Rejection(List::first_of(all)),
            ]
        }
        message => vec![message],
    });
    let book = async |number| broker.request().book(&booking(&[&format!("dock/a/{number}")], "L2")).await;
    let again = async {
        sleep(Duration::from_secs(2)).await;
        order_7(&broker).await
    };
    is_not_disowned(futures::join!(join_all((0..100).map(book)), again).1);
}

#[tokio::test(start_paused = true)]
async fn a_saved_request_is_not_disowned_on_the_word_of_lying_keepers() {
    let federation = Federation::start().await;
    order_7(&federation.broker(0).0).await.unwrap();
    let (broker, wire) = federation.broker(0);
    wire.tamper(|_, message| match message {
        Message::Ask { id, query: Query::Keeper(_), .. } => refusal(id, Cannot::NotEnrolled),
        message => vec![message],
    });
    is_not_disowned(order_7(&broker).await);
}

#[tokio::test(start_paused = true)]
async fn a_saved_request_is_not_disowned_because_one_member_says_that_it_lacks_the_signer() {
    let federation = Federation::start().await;
    let (client, _) = federation.client();
    let newcomer = enrol(&client).await;
    order_7(&client.broker(newcomer.clone())).await.unwrap();

    let (client, wire) = federation.client();
    wire.tamper(|peer, message| match message {
        _ if peer != 0 => Vec::new(),
        Message::Ask { id, query: Query::Registry(_), .. } => refusal(id, Cannot::NotHeld),
        message => vec![message],
    });
    is_not_disowned(order_7(&client.broker(newcomer)).await);
}

#[tokio::test(start_paused = true)]
async fn a_saved_request_is_not_disowned_because_the_header_file_cannot_be_written() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let header_file = dir.path().join("header");
    let config = Config { header_file: Some(header_file.clone()), ..Config::new(federation.genesis.clone()) };
    let broker = broker_of(&federation.client_with(config).0, 0);
    order_7(&broker).await.unwrap();
    spoil(&header_file);
    sleep(Duration::from_secs(3)).await;
    is_not_disowned(order_7(&broker).await);
}

#[tokio::test(start_paused = true)]
async fn a_saved_request_is_not_disowned_by_a_denial_that_rests_on_an_old_read() {
    let federation = Federation::start().await;
    let ((ahead, _), (rival, _), (behind, wire)) =
        (federation.broker(0), federation.broker(1), federation.broker(0));
    lag(&wire, put(&rival, HELD, "L2").await);
    let (freed, writes) = (delete(&rival, HELD).await, [(key(HELD), Some(value("L1")))]);
    ahead.request().min_height(freed).key("order 7").put(&writes).await.unwrap();
    assert!(behind.request().key("order 7").put(&writes).await.unwrap().is_repeat);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_that_rests_on_an_old_read_is_not_stored() {
    let federation = Federation::start().await;
    let ((rival, _), (putting, wire), (adding, other_wire)) =
        (federation.broker(1), federation.broker(0), federation.broker(0));
    put(&rival, A, "no number").await;
    let old = put(&rival, HELD, "L2").await;
    [wire, other_wire].iter().for_each(|wire| lag(wire, old));
    delete(&rival, HELD).await;
    delete(&rival, A).await;
    putting.request().key("put").put(&[(key(HELD), Some(value("L1")))]).await.unwrap();
    assert_eq!(adding.request().key("add").add(&[(key(A), 4)]).await.unwrap().value, Some(vec![4]));
}

#[tokio::test(start_paused = true)]
async fn a_booking_is_made_if_the_held_key_that_denied_it_has_been_freed_since() {
    let federation = Federation::start().await;
    let ((rival, _), (broker, wire)) = (federation.broker(1), federation.broker(0));
    lag(&wire, put(&rival, HELD, "L2").await);
    delete(&rival, HELD).await;
    let booking = Booking { also: vec![(key(HELD), Some(value("L1")))], ..booking(&[A], "L1") };
    assert_eq!(broker.request().key("order 7").book(&booking).await.unwrap().value, Booked::Choice(0));
}

#[tokio::test(start_paused = true)]
async fn a_refusal_under_a_key_stands_once_its_cause_has_gone() {
    let federation = Federation::start().await;
    let (rival, _) = federation.broker(1);
    put(&rival, HELD, "L2").await;
    let changed_at = put(&rival, A, "no number").await;
    let ask_all = async |read_height| {
        let (broker, _) = federation.broker(0);
        let request = |name| broker.request().min_height(rival.client().tip().height).key(name);
        let if_free = |tx: Tx| async move {
            tx.put(key(B), value("L1"));
            tx.get(&key(A)).await?.map_or(Ok(()), |_| Err(Error::Declined("it is in use".into())))
        };
        let write = |name| [(key(name), Some(value("L1")))];
        [
            request("held").put(&write(HELD)).await.err(),
            request("theirs").put(&write("@b1/a")).await.err(),
            request("add").add(&[(key(A), 1)]).await.err(),
            request("body").transact(if_free).await.err(),
            request("submit").submit(read_height, &[Read::Key(key(A))], &write(B)).await.err(),
        ]
    };
    let refusals = [
        Error::Held { key: HELD.into() },
        Error::KeyDenied { key: "@b1/a".into() },
        Error::NotACounter { key: key(A) },
        Error::Declined("it is in use".into()),
        Error::Conflict { name: A.into(), changed_at },
    ]
    .map(Some);
    assert_eq!(ask_all(changed_at.previous()).await, refusals);
    delete(&rival, HELD).await;
    assert_eq!(ask_all(delete(&rival, A).await).await, refusals);
    for slot in [A, B, HELD] {
        assert_eq!(get(rival.client(), slot).await, None);
    }
    let (broker, _) = federation.broker(0);
    for name in ["held", "theirs", "add", "body", "submit"] {
        let other = broker.request().key(name).book(&booking(&[B], "L1")).await;
        assert_eq!(other.err(), Some(Error::KeyReused { key: name.into(), first: FirstUse::NotSaved }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_height_that_is_far_ahead_is_refused_for_good_and_hides_no_result() {
    let federation = Federation::start().await;
    let ((broker, _), writes) = (federation.broker(0), [(key(A), Some(value("L1")))]);
    let submit = async |name, height| broker.request().key(name).submit(Height(height), &[], &writes).await;
    for height in [999, 2] {
        assert_eq!(submit("early", height).await.err(), Some(Error::TooNew { read_height: Height(999) }));
    }
    submit("saved", 2).await.unwrap();
    assert!(submit("saved", 999).await.unwrap().is_repeat);
}

#[tokio::test(start_paused = true)]
async fn a_call_under_a_key_that_is_left_undecided_gets_no_ticket() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    wire.tamper(|_, message| Vec::from_iter((!matches!(message, Message::Submit { .. })).then_some(message)));
    let error = order_7(&broker).await.unwrap_err();
    assert!(matches!(&error, Error::Unsettled { why } if !why.contains("ticket")), "{error}");
    assert!(!order_7(&federation.broker(0).0).await.unwrap().is_repeat);
}

/// The thief sees each booking on its way, and aims for the same block.
#[tokio::test(start_paused = true)]
async fn a_thief_that_races_a_booking_to_its_marker_cannot_have_the_booking_disowned() {
    let federation = Federation::start().await;
    let ((broker, wire), client) = (federation.broker(0), federation.client().0);
    let (thief, mut saved) = (client.broker(enrol(&client).await), 0);
    for slot in (0..12).map(|nth| format!("dock/d/{nth}")) {
        let (wish, (sent, seen)) = (booking(&[&slot], "L1"), tokio::sync::oneshot::channel());
        let taken = [&proofs::Hash::of("request", &("book", &wish)).0[..16], &[1]].concat();
        let theft = [(harborline_client::marker_key("b0", &slot).unwrap(), proofs::Value::new(taken).ok())];
        let mut sent = Some(sent);
        wire.tamper(move |_, message| {
            _ = sent.take_if(|_| matches!(message, Message::Submit { .. })).map(|sent| sent.send(()));
            vec![message]
        });
        let steal = async {
            seen.await.unwrap();
            thief.request().put(&theft).await.unwrap()
        };
        let first = tokio::join!(broker.request().key(&slot).book(&wish), steal).0.unwrap().value;
        let again = broker.request().key(&slot).book(&wish).await.unwrap().value;
        assert_eq!(again, first, "the repeat disowns its booking");
        saved += usize::from(first == Booked::Choice(0));
    }
    assert!((1..12).contains(&saved), "the two never met, since {saved} were saved");
}

#[tokio::test(start_paused = true)]
async fn a_body_that_makes_more_choices_than_it_has_results_is_refused_and_books_nothing() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let either = |tx: Tx| {
        let rival = &rival;
        async move {
            for slot in [A, B] {
                let choice = Choice { takes: vec![key(slot)], value: value("L1"), also: Vec::new() };
                tx.choose(choice, &[]).await?;
            }
            put(rival, A, "L2").await;
            Ok(())
        }
    };
    let done = broker.request().key("order 7").transact(either).await;
    assert_eq!(done.unwrap_err().ending(), Ending::Invalid);
    assert_eq!(get(broker.client(), B).await, None, "it is booked with no marker");
}

const SEAL_TO: &str = "@b0/.keys/seal-to";

/// Names its markers by the announced sealing key, as freight does.
struct Sealed;

impl HiddenMarkers for Sealed {
    fn places<'a>(&'a self, tx: &'a Tx, name: &'a RequestKey<'a>) -> BoxFuture<'a, Result<Vec<Key>, Error>> {
        Box::pin(async move {
            let announced = tx.get(&key(SEAL_TO)).await?.unwrap();
            Ok(vec![key(&format!("@b0/.requests/{announced}/{}", name.as_str()))])
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_sealing_key_is_a_conflict_only_for_a_transaction_whose_caller_has_read_it() {
    let federation = Federation::start().await;
    let (broker, root) = (federation.broker(0).0.beside(Sealed), federation.client().0.broker(root_of(0)));
    let whose = (root.client().genesis().id(), BrokerId(0));
    let card = Card::sign(whose, &root_of(0), "grant".parse().unwrap(), None, None);
    root.order(BrokerId(0), BrokerOp::Enrol { card, may_write: true }).await.unwrap();
    let submit = async |request: harborline_client::Request<'_>, height: Height, read: &str, slot: &str| {
        request.submit(height, &[Read::Key(key(read))], &[(key(slot), Some(value("L1")))]).await.err()
    };
    let (first, second) = (put(&root, SEAL_TO, "first").await, put(&root, SEAL_TO, "second").await);
    assert_eq!(submit(broker.request().key("after"), first, A, A).await, None);
    assert_eq!(
        submit(broker.request().key("read"), first, SEAL_TO, B).await,
        Some(Error::Conflict { name: SEAL_TO.into(), changed_at: second })
    );

    let (mut attempts, height) = (Vec::new(), broker.client().fresh_height().await.unwrap());
    let slow = broker.request().key("during").think(Duration::from_secs(2)).record(&mut attempts);
    let announce = async {
        sleep(Duration::from_millis(500)).await;
        put(&root, SEAL_TO, "third").await
    };
    assert_eq!(tokio::join!(submit(slow, height, B, B), announce).0, None);
    assert_eq!(attempts.len(), 2);
    assert!(get(broker.client(), "@b0/.requests/third/during").await.is_some());
}

/// Broker 0 beside [`Sealed`], and its root key, which may announce sealing keys.
async fn sealed_broker(federation: &Federation) -> (Broker, Broker) {
    let (broker, root) = (federation.broker(0).0.beside(Sealed), federation.client().0.broker(root_of(0)));
    let whose = (root.client().genesis().id(), BrokerId(0));
    let card = Card::sign(whose, &root_of(0), "grant".parse().unwrap(), None, None);
    root.order(BrokerId(0), BrokerOp::Enrol { card, may_write: true }).await.unwrap();
    (broker, root)
}

#[tokio::test(start_paused = true)]
async fn freights_place_is_never_filled_under_a_sealing_key_that_has_been_replaced() {
    let federation = Federation::start().await;
    let (broker, root) = sealed_broker(&federation).await;
    let read_at = put(&root, SEAL_TO, "first").await;
    broker.client().header(put(&root, SEAL_TO, "second").await).await.unwrap();
    let (reads, writes) = ([Read::Key(key(A))], [(key(A), Some(value("L1")))]);
    let slow = || broker.request().key("k").think(Duration::from_secs(4)).submit(read_at, &reads, &writes);
    let announce = async {
        sleep(Duration::from_secs(2)).await;
        put(&root, SEAL_TO, "third").await;
        // Freight lists the markers of earlier keys once, now.
        get(root.client(), "@b0/.requests/second/k").await
    };
    let (one, twin, listed) = tokio::join!(slow(), slow(), announce);
    assert_ne!(one.unwrap().is_repeat, twin.unwrap().is_repeat);
    let found = listed.or(get(root.client(), "@b0/.requests/third/k").await);
    assert!(found.is_some(), "an appointment could take the request key");
}

#[tokio::test(start_paused = true)]
async fn a_keyed_transaction_with_1023_writes_is_saved_or_aborted_once_and_fills_freights_place() {
    let federation = Federation::start().await;
    let (broker, root) = sealed_broker(&federation).await;
    let read_at = put(&root, SEAL_TO, "first").await;
    broker.client().header(read_at).await.unwrap();
    let writes = Vec::from_iter((0..1024).map(|nth| (key(&format!("dock/d/{nth}")), Some(value("L1")))));
    for is_repeat in [false, true] {
        let done = broker.request().key("put").put(&writes[1..]).await;
        assert_eq!(done.map(|done| done.is_repeat), Ok(is_repeat));
        let stale = broker.request().key("stale").submit(read_at, &[], &writes[1..]).await;
        assert!(
            matches!(&stale, Err(Error::Conflict { name, .. }) if name.starts_with("dock/")),
            "{stale:?}"
        );
        let too_many = broker.request().key("too many").put(&writes).await;
        assert!(matches!(too_many, Err(Error::BadTransaction(_))), "{too_many:?}");
    }
    for name in ["put", "stale", "too many"] {
        assert!(get(broker.client(), &format!("@b0/.requests/first/{name}")).await.is_some());
        let other = broker.request().key(name).put(&writes[..1]).await;
        assert_eq!(other.unwrap_err().kind(), harborline_client::Kind::KeyReused);
    }
}

/// Takes two round trips to find that it lacks the sealing key.
struct Ungranted;

impl HiddenMarkers for Ungranted {
    fn places<'a>(&'a self, _: &'a Tx, _: &'a RequestKey<'a>) -> BoxFuture<'a, Result<Vec<Key>, Error>> {
        Box::pin(async {
            sleep(Duration::from_millis(200)).await;
            Ok(Vec::new())
        })
    }
}

#[tokio::test(start_paused = true)]
async fn many_keyed_additions_are_all_made_by_a_program_that_lacks_the_sealing_key() {
    let federation = Federation::start().await;
    let (broker, one) = (federation.broker(0).0.beside(Ungranted), [(key(A), 1)]);
    let names = Vec::from_iter((0..500).map(|nth| format!("add {nth}")));
    let ends = join_all(names.iter().map(|name| broker.request().key(name).add(&one))).await;
    assert_eq!(ends.into_iter().find_map(Result::err), None);
    assert_eq!(get(broker.client(), A).await.as_deref(), Some("500"));
}

/// Each is its broker's first of that side, so the rows that keep the two apart are written in the race too.
#[tokio::test(start_paused = true)]
async fn of_a_keyless_request_and_a_hidden_one_that_race_under_one_key_one_is_saved() {
    let mut winners = std::collections::BTreeSet::new();
    for head_start_ms in (-1000_i64..=1000).step_by(50) {
        let federation = Federation::start().await;
        let ((keyless, _), (hiding, _)) = (federation.broker(0), federation.broker(0));
        let after = |ms: i64| sleep(Duration::from_millis(ms.max(0).unsigned_abs()));
        let plain = async {
            after(-head_start_ms).await;
            keyless.request().key("k").put(&[(key(A), Some(value("L1")))]).await.is_ok()
        };
        let namer = |_: Tx| -> BoxFuture<Result<Vec<MarkerPlace>, Error>> {
            let place = MarkerPlace { key: key("@b0/.requests/00/hidden"), forms: vec![proofs::Hash::ZERO] };
            Box::pin(async { Ok(vec![place]) })
        };
        let hidden = async {
            after(head_start_ms).await;
            let body = |tx: Tx| async move {
                tx.put(key(B), value("L1"));
                Ok(vec![()])
            };
            let evidence = Evidence { places: &|_| Vec::new(), is_borne_out: &|_, _| None };
            hiding.request().key("k").named_by(&namer).offer(&(), &[], &evidence, body).await.is_ok()
        };
        let told = <[bool; 2]>::from(tokio::join!(plain, hidden));
        let saved = [get(keyless.client(), A).await, get(keyless.client(), B).await].map(|it| it.is_some());
        assert!(
            told == saved && saved[0] != saved[1],
            "{head_start_ms} ms: told {told:?}, and saved {saved:?}"
        );
        winners.insert(saved);
    }
    assert_eq!(winners.len(), 2, "the two never met");
}

/// A change of name stands in for a heartbeat: each changes the entry of the marker's signer, and neither its key.
#[tokio::test(start_paused = true)]
async fn a_repeat_fetches_its_markers_block_only_if_a_key_has_been_replaced_since() {
    let federation = Federation::start().await;
    let (repeater, wire) = federation.broker(0);
    let (client, _) = federation.client();
    let (old, root) = (enrol(&client).await, client.broker(root_of(0)));
    let body = |tx: Tx| {
        tx.put(key(A), value("L1"));
        ready(Ok(7u8))
    };
    client.broker(old.clone()).request().key("k").transact(body).await.unwrap();
    let registry = client.registry(proofs::registry::Topic::Peer(old.peer_key())).await.unwrap();
    let (id, queries) = (registry.find(&old.peer_key()).unwrap().0, wire.queries());
    for (secret, is_replaced) in [(old, false), (SecretKey::from_seed([8; 32]), true)] {
        let card =
            Card::sign((client.genesis().id(), BrokerId(0)), &secret, "desk".parse().unwrap(), None, None);
        root.order(BrokerId(0), BrokerOp::Rotate(id, card)).await.unwrap();
        repeater.client().fresh_height().await.unwrap();
        let repeat = repeater.request().key("k").transact(body).await;
        assert_eq!(queries.lock().iter().any(|query| matches!(query, Query::Share(_))), is_replaced);
        match is_replaced {
            true => assert!(matches!(repeat, Err(Error::Unsettled { .. })), "{repeat:?}"),
            false => assert_eq!(repeat.map(|done| (done.value, done.is_repeat)), Ok((7, true))),
        }
    }
}
