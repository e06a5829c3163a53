//! Links over real sockets on loopback.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use harborline_links::*;
use iroh_relay::client::{Client, ClientBuilder};
use iroh_relay::protos::relay::{ClientToRelayMsg, RelayToClientMsg};
use proofs::caller::Class;
use proofs::{BrokerId, Contact, FederationId, Hash, PeerKey, SecretKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);

struct End {
    links: Links,
    key: PeerKey,
    address: Option<String>,
    events: mpsc::Receiver<Event>,
    unread: VecDeque<Bytes>,
    downs: usize,
}

fn config(seed: u8) -> Config {
    Config::new(SecretKey::from_seed([seed; 32]), FederationId(Hash::ZERO))
}

fn listening(seed: u8) -> Config {
    Config { listener: Some(Listener::bind("127.0.0.1:0").unwrap()), ..config(seed) }
}

async fn until(mut holds: impl FnMut() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

impl End {
    fn start(config: Config) -> Self {
        let listens = config.listener.as_ref().map(|listener| listener.address().to_string());
        let address = config.address.as_deref().map(str::to_owned).or(listens);
        let (heard, events) = mpsc::channel(8);
        let links = Links::start(config, move |event| {
            let heard = heard.clone();
            async move { drop(heard.send(event).await) }
        });
        Self { key: links.key(), links, address, events, unread: VecDeque::new(), downs: 0 }
    }

    fn contact(&self) -> Contact {
        Contact { key: self.key, address: self.address.as_ref().unwrap().parse().unwrap() }
    }

    fn knowing(self, other: &End) -> Self {
        self.links.learn(other.contact());
        self
    }

    fn send(&self, to: &End, message: impl Into<Bytes>) {
        self.links.send(&to.key, Channel::Urgent, message.into());
    }

    async fn event(&mut self) -> Event {
        timeout(PATIENCE, self.events.recv()).await.unwrap().unwrap()
    }

    async fn receive(&mut self, sender: PeerKey) -> Bytes {
        while self.unread.is_empty() {
            match self.event().await {
                Event::Received { from, messages, .. } => {
                    assert_eq!(from, sender);
                    self.unread.extend(messages);
                }
                Event::Down(..) => self.downs += 1,
                Event::Up(_) => {}
            }
        }
        self.unread.pop_front().unwrap()
    }

    /// The next fault, before which nothing may be heard.
    async fn down(&mut self) -> (PeerKey, Fault) {
        loop {
            match self.event().await {
                Event::Down(key, fault) => return (key, fault),
                Event::Up(_) => {}
                Event::Received { .. } => panic!("a message got through"),
            }
        }
    }
}

#[tokio::test]
async fn a_client_is_answered_over_its_own_connection_and_in_order() {
    let mut peer = End::start(listening(1));
    let mut client = End::start(config(2)).knowing(&peer);
    (0..30_000).for_each(|number| client.send(&peer, format!("{number}")));
    for number in 0..30_000 {
        assert_eq!(peer.receive(client.key).await, format!("{number}"));
    }
    peer.send(&client, "");
    assert_eq!(client.receive(peer.key).await, "");
    let (sent, received) = (client.links.counters(), peer.links.counters());
    assert_eq!((sent.sent_messages, sent.handshakes), (30_000, 1));
    assert_eq!(sent.sent_bytes, received.received_bytes);
}

#[tokio::test]
async fn a_peer_that_is_forgotten_is_hung_up_on_and_can_be_learned_again() {
    let mut peer = End::start(listening(1));
    let mut client = End::start(config(2));
    for _ in 0..3 {
        client = client.knowing(&peer);
        client.send(&peer, "hello");
        assert_eq!(peer.receive(client.key).await, "hello");
        // A liar can name the client's own key too.
        [peer.key, client.key].iter().for_each(|key| client.links.forget(key));
        assert_eq!(client.down().await.0, peer.key);
        until(|| client.links.counters().connections + peer.links.counters().connections == 0).await;
        client.send(&peer, "lost");
        assert_eq!(client.down().await, (peer.key, Fault::NoAddress));
    }
}

#[tokio::test]
async fn a_message_to_oneself_needs_no_socket() {
    let mut end = End::start(config(1));
    end.send(&end, "note");
    assert_eq!(end.receive(end.key).await, "note");
}

#[tokio::test]
async fn urgent_overtakes_the_largest_bulk() {
    let (a, b) = (End::start(listening(1)), End::start(listening(2)));
    let mut b = b.knowing(&a);
    let a = a.knowing(&b);
    let fold = Bytes::from_iter((0..MESSAGE_BYTES_MAX).map(|i| (i % 251) as u8));
    a.links.send(&b.key, Channel::Bulk, fold.clone());
    // One thread runs both ends, and they yield long before 64 MiB have passed.
    while b.links.counters().received_bytes == 0 {
        tokio::task::yield_now().await;
    }
    a.send(&b, "vote");
    assert!(b.receive(a.key).await == "vote");
    assert!(b.receive(a.key).await == fold);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn dialling_each_other_at_once_loses_nothing_and_leaves_one_connection() {
    let mut crossings = 0;
    for _ in 0..100 {
        let (a, b) = (End::start(listening(1)), End::start(listening(2)));
        let mut b = b.knowing(&a);
        let mut a = a.knowing(&b);
        for number in 0..50 {
            a.send(&b, vec![number; 20_000]);
            b.send(&a, vec![number; 20_000]);
        }
        let (a_key, b_key) = (a.key, b.key);
        for (end, other) in [(&mut a, b_key), (&mut b, a_key)] {
            let mut heard = Vec::new();
            for _ in 0..50 {
                heard.push(end.receive(other).await[0]);
            }
            heard.sort();
            assert_eq!(heard, Vec::from_iter(0..50));
        }
        until(|| [&a, &b].iter().all(|end| end.links.counters().connections == 1)).await;
        a.send(&b, "still");
        b.send(&a, "here");
        assert_eq!((b.receive(a_key).await, a.receive(b_key).await), ("still".into(), "here".into()));
        assert_eq!(a.downs + b.downs, 0);
        crossings += usize::from(a.links.counters().handshakes == 2);
    }
    assert!(crossings > 0);
}

#[tokio::test]
async fn a_dead_peer_is_reported_and_reached_again_when_it_is_back() {
    let mut peer = End::start(listening(1));
    let mut client = End::start(config(2)).knowing(&peer);
    client.send(&peer, "first");
    peer.receive(client.key).await;
    peer.links.close();
    assert!(matches!(client.down().await, (key, Fault::Broken(_)) if key == peer.key));
    client.send(&peer, "anyone?");
    assert!(matches!(client.down().await.1, Fault::Unreachable(_)));

    let mut peer = End::start(listening(1));
    client.links.learn(peer.contact());
    client.send(&peer, "second");
    while peer.receive(client.key).await != "second" {}
}

#[tokio::test]
async fn a_new_connection_replaces_one_that_seems_alive() {
    let mut peer = End::start(listening(1));
    let before = End::start(config(2)).knowing(&peer);
    before.send(&peer, "hello");
    peer.receive(before.key).await;
    let mut after = End::start(config(2)).knowing(&peer);
    after.send(&peer, "hello again");
    peer.receive(after.key).await;
    peer.send(&after, "welcome back");
    assert_eq!(after.receive(peer.key).await, "welcome back");
    until(|| peer.links.counters().connections == 1).await;
}

#[tokio::test]
async fn the_wrong_federation_or_key_is_named() {
    let peer = End::start(listening(1));
    let mut foreigner =
        End::start(Config { federation: FederationId(Hash([1; 32])), ..config(2) }).knowing(&peer);
    foreigner.send(&peer, "hello");
    assert_eq!(foreigner.down().await, (peer.key, Fault::OtherFederation));

    let mut misled = End::start(config(3));
    misled.links.dial(&foreigner.key);
    assert_eq!(misled.down().await, (foreigner.key, Fault::NoAddress));
    misled.links.learn(Contact { key: foreigner.key, ..peer.contact() });
    misled.send(&foreigner, "secret");
    assert_eq!(misled.down().await, (foreigner.key, Fault::WrongKey));
    assert_eq!(peer.links.counters().received_bytes, 0);
}

#[tokio::test]
async fn an_address_at_which_another_key_answers_is_called_ever_less_often_until_it_changes() {
    let (honest, mut named) = (End::start(listening(1)), End::start(listening(2)));
    let (front, calls) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicUsize::new(0)));
    let (mut caller, counted, behind) =
        (End::start(config(3)), calls.clone(), honest.address.clone().unwrap());
    let address = front.local_addr().unwrap().to_string().parse().unwrap();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = front.accept().await {
            counted.fetch_add(1, Ordering::Relaxed);
            _ = copy_bidirectional(&mut socket, &mut TcpStream::connect(&behind).await.unwrap()).await;
        }
    });
    caller.links.learn(Contact { key: named.key, address });
    for _ in 0..12 {
        caller.send(&named, "feed");
        assert_eq!(caller.down().await, (named.key, Fault::WrongKey));
    }
    // Nine calls take over a minute.
    assert!(calls.load(Ordering::Relaxed) <= 9);
    caller.links.learn(named.contact());
    caller.send(&named, "feed");
    assert_eq!(named.receive(caller.key).await, "feed");
}

#[tokio::test]
async fn a_stranger_may_send_only_small_messages() {
    let mut peer = End::start(listening(1));
    let stranger = End::start(config(2)).knowing(&peer);
    stranger.send(&peer, vec![0; STRANGER_MESSAGE_BYTES_MAX]);
    assert_eq!(peer.receive(stranger.key).await.len(), STRANGER_MESSAGE_BYTES_MAX);
    stranger.send(&peer, vec![0; STRANGER_MESSAGE_BYTES_MAX + 1]);
    assert!(matches!(peer.down().await.1, Fault::Misbehaved(_)));
}

#[tokio::test]
async fn a_peer_that_is_only_introduced_can_be_dialled_and_stays_a_stranger() {
    let (mut guide, mut peer) = (End::start(listening(1)), End::start(config(2)));
    peer.links.introduce(guide.contact());
    peer.send(&guide, "which way?");
    guide.receive(peer.key).await;
    guide.send(&peer, "this way");
    assert_eq!(peer.receive(guide.key).await, "this way");
    guide.send(&peer, vec![0; STRANGER_MESSAGE_BYTES_MAX + 1]);
    assert!(matches!(peer.down().await.1, Fault::Misbehaved(_)));
}

#[tokio::test]
async fn only_a_stranger_that_was_introduced_may_send_as_much_as_an_epochs_contents() {
    let introduced_bytes_max = 3 * STRANGER_MESSAGE_BYTES_MAX;
    let mut peer = End::start(Config { introduced_bytes_max, ..listening(1) });
    let [archivist, other] = [2, 3].map(|seed| End::start(listening(seed)).knowing(&peer));
    peer.links.introduce(archivist.contact());
    archivist.send(&peer, vec![0; introduced_bytes_max]);
    assert_eq!(peer.receive(archivist.key).await.len(), introduced_bytes_max);
    for (sender, bytes_max) in [(other, STRANGER_MESSAGE_BYTES_MAX), (archivist, introduced_bytes_max)] {
        sender.send(&peer, vec![0; bytes_max + 1]);
        assert!(matches!(peer.down().await, (key, Fault::Misbehaved(_)) if key == sender.key));
    }
}

#[tokio::test]
async fn one_stranger_too_many_displaces_the_quietest() {
    let mut peer = End::start(Config { strangers_max: 2, ..listening(1) });
    let strangers = [2, 3, 4].map(|seed| End::start(config(seed)).knowing(&peer));
    for stranger in [0, 1, 0, 2].map(|number| &strangers[number]) {
        stranger.send(&peer, "hello");
        peer.receive(stranger.key).await;
    }
    assert_eq!(strangers.each_ref().map(|stranger| peer.links.is_up(&stranger.key)), [true, false, true]);
    until(|| peer.links.counters().connections == 2).await;
}

#[tokio::test]
async fn a_peer_that_does_not_listen_fills_a_queue_and_no_more() {
    let deaf = End::start(listening(1));
    let sender = End::start(config(2)).knowing(&deaf);
    let batch = Bytes::from(vec![0; 1 << 19]);
    for _ in 0..400 {
        sender.links.send(&deaf.key, Channel::Bulk, batch.clone());
        sleep(Duration::from_millis(1)).await;
    }
    assert!(sender.links.counters().dropped_messages > 200);
}

#[tokio::test]
async fn peers_whose_messages_wait_to_be_handled_share_a_budget() {
    let config = listening(1);
    let address = config.listener.as_ref().unwrap().address().to_string().parse().unwrap();
    let deaf = Links::start(config, async |event| {
        if matches!(event, Event::Received { .. }) {
            std::future::pending().await
        }
    });
    let (contact, longest) = (Contact { key: deaf.key(), address }, Bytes::from(vec![0; MESSAGE_BYTES_MAX]));
    let mut senders = Vec::new();
    for seed in 2..12 {
        let (sender, before) = (End::start(listening(seed)), deaf.counters().received_messages);
        deaf.learn(sender.contact());
        sender.links.learn(contact.clone());
        sender.links.send(&deaf.key(), Channel::Bulk, longest.clone());
        until(|| deaf.counters().received_messages > before).await;
        senders.push(sender);
    }
    until(|| deaf.counters().connections <= 8).await;
    assert!(!deaf.is_up(&senders[0].key) && deaf.is_up(&senders[9].key));
}

#[tokio::test]
async fn replies_that_wait_for_one_brokers_keys_share_a_budget() {
    let (silent, member) = (Listener::bind("127.0.0.1:0").unwrap(), End::start(config(0)));
    let reply = |seed: u8, broker| {
        let key = SecretKey::from_seed([seed; 32]).peer_key();
        member.links.learn(Contact { key, address: silent.address().to_string().parse().unwrap() });
        member.links.attribute(key, BrokerId(broker));
        let before = member.links.counters().dropped_messages;
        member.links.reply(&key, Channel::Bulk, vec![0; 1 << 20].into());
        member.links.counters().dropped_messages == before
    };
    assert!((64..=80).contains(&(1..200).filter(|seed| reply(*seed, 0)).count()));
    assert!(reply(200, 1));
}

#[tokio::test]
async fn mail_for_an_unreachable_peer_is_given_up() {
    let gone = End::start(config(1));
    let sender = End::start(config(2));
    sender.links.learn(Contact { key: gone.key, address: "127.0.0.1:1".parse().unwrap() });
    sender.send(&gone, "vote");
    until(|| sender.links.counters().dropped_messages == 1).await;
}

#[tokio::test]
async fn junk_and_silence_on_the_port_change_nothing() {
    let mut peer = End::start(listening(1));
    let address = peer.address.clone().unwrap();
    let _silent = TcpStream::connect(&address).await.unwrap();
    for junk in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0x16, 3, 1, 0, 4, 1, 0, 0, 0], &[0xff; 999]] {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(junk).await.unwrap();
        let _closed = timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap();
    }
    assert_eq!(peer.links.counters(), Counters::default());
    let client = End::start(config(2)).knowing(&peer);
    client.send(&peer, "hello");
    assert_eq!(peer.receive(client.key).await, "hello");
}

#[tokio::test]
async fn an_idle_connection_is_closed_and_made_again_when_wanted() {
    let mut peer = End::start(listening(1));
    let mut client = End::start(config(2)).knowing(&peer);
    client.send(&peer, "morning");
    peer.receive(client.key).await;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(601)).await;
    tokio::time::resume();
    assert_eq!(client.down().await, (peer.key, Fault::Idle));
    until(|| client.links.counters().connections == 0).await;
    client.send(&peer, "evening");
    assert_eq!(peer.receive(client.key).await, "evening");
}

#[tokio::test]
async fn hanging_up_frees_a_connection_and_loses_no_message() {
    let mut peer = End::start(listening(1));
    let client = End::start(config(2)).knowing(&peer);
    for text in ["morning", "noon", "evening"] {
        client.send(&peer, text);
        client.links.hang_up(&peer.key);
        assert_eq!(peer.receive(client.key).await, text);
    }
    until(|| {
        client.links.hang_up(&peer.key);
        client.links.counters().connections + peer.links.counters().connections == 0
    })
    .await;
}

#[test]
fn a_port_in_use_is_a_clear_error() {
    let first = Listener::bind("127.0.0.1:0").unwrap();
    assert!(matches!(Listener::bind(&first.address().to_string()), Err(CannotListen::InUse(_))));
    assert!(matches!(Listener::bind("no port"), Err(CannotListen::Other(..))));
}

#[tokio::test]
async fn closed_links_say_when_their_port_is_free() {
    let config = listening(1);
    let address = config.listener.as_ref().unwrap().address().to_string();
    let links = Links::start(config, |_| async {});
    links.close();
    assert!(Listener::bind(&address).is_err(), "on one thread, the task that has the port has not run yet");
    links.port_free().await;
    Listener::bind(&address).unwrap();
}

#[tokio::test]
async fn the_spare_channel_waits_for_echoes_and_holds_up_no_other_channel() {
    let mut peer = End::start(listening(1));
    let sender = End::start(config(2)).knowing(&peer);
    sender.reach(&peer).await;
    // The handler then waits for room, so nothing more is read or echoed.
    let mut fillers = 0;
    while fillers <= peer.events.max_capacity() as u64 {
        let heard = peer.links.counters().received_messages;
        sender.send(&peer, "filler");
        until(|| peer.links.counters().received_messages > heard || peer.events.capacity() == 0).await;
        fillers += 1;
    }
    (0..1000).for_each(|_| sender.links.send(&peer.key, Channel::Spare, vec![7; 10_000].into()));
    until(|| sender.links.counters().sent_bytes > 10_000).await;
    sender.send(&peer, "vote");
    let mut lengths = Vec::new();
    for _ in 0..fillers + 1001 {
        lengths.push(peer.receive(sender.key).await.len());
    }
    let before =
        lengths.iter().take_while(|length| **length != "vote".len()).filter(|it| **it == 10_000).count();
    assert!(before < 10, "the vote came after {before} spare messages");
}

#[tokio::test]
async fn a_limit_is_shared_by_all_connections() {
    let mut peers = [1, 2].map(|seed| End::start(listening(seed)));
    let limited = Config { limit: 1_000_000.try_into().ok().map(Limit::new), ..config(3) };
    let (sender, began) =
        (End::start(limited).knowing(&peers[0]).knowing(&peers[1]), std::time::Instant::now());
    peers.iter().for_each(|peer| sender.send(peer, vec![7; 500_000]));
    for peer in &mut peers {
        assert_eq!(peer.receive(sender.key).await.len(), 500_000);
    }
    // A busy machine can only make this longer.
    assert!(began.elapsed() >= Duration::from_millis(750));
}

/// At a byte a second, nothing that is limited arrives, however quick the machine is.
#[tokio::test]
async fn keys_that_share_a_limit_are_held_to_it_except_towards_each_other() {
    let limit = 1.try_into().ok().map(Limit::new);
    let (mut own, far) =
        (End::start(Config { limit: limit.clone(), ..listening(1) }), End::start(listening(2)));
    let gateway = End::start(Config { limit, ..config(3) }).knowing(&own).knowing(&far);
    gateway.reach(&far).await;
    gateway.send(&far, vec![7; 500_000]);
    gateway.send(&own, vec![7; 500_000]);
    assert_eq!(own.receive(gateway.key).await.len(), 500_000);
    assert!(far.links.counters().received_bytes < 2000);
}

fn relaying(seed: u8) -> Config {
    let config = listening(seed);
    let address = config.listener.as_ref().unwrap().address().to_string().parse().ok();
    Config { address, relay: true, ..config }
}

fn behind(relays: &[&End], seed: u8) -> Config {
    let relays: Vec<_> = relays.iter().map(|relay| relay.address.as_ref().unwrap()).collect();
    Config { address: via(&relays), ..config(seed) }
}

impl End {
    /// The other may not have got to its relay yet.
    async fn reach(&self, other: &End) {
        until(|| {
            self.links.dial(&other.key);
            self.links.is_up(&other.key)
        })
        .await;
    }
}

#[tokio::test]
async fn a_peer_with_no_port_is_called_through_its_relay_by_the_same_key() {
    let relay = End::start(relaying(1));
    let mut hidden = End::start(behind(&[&relay], 2));
    let mut client = End::start(config(3)).knowing(&hidden);
    client.reach(&hidden).await;
    (0..3_000).for_each(|number| client.send(&hidden, format!("{number}")));
    for number in 0..3_000 {
        assert_eq!(hidden.receive(client.key).await, format!("{number}"));
    }
    let bulk = Bytes::from_iter((0..3_000_000u32).map(|number| (number % 251) as u8));
    hidden.links.send(&client.key, Channel::Bulk, bulk.clone());
    assert!(client.receive(hidden.key).await == bulk);

    hidden.links.close();
    assert!(matches!(client.down().await, (_, Fault::Broken(_))));
    client.links.dial(&hidden.key);
    assert_eq!(client.down().await, (hidden.key, Fault::NotAtRelay(relay.address.unwrap())));
}

#[tokio::test]
async fn an_address_with_the_ready_mark_is_dialled_and_its_caller_stays_at_their_relay() {
    use proofs::registry::{has_ready_mark, with_ready_mark};
    let relay = End::start(relaying(1));
    let caller = End::start(behind(&[&relay], 2));
    for ready in [&relay, &End::start(behind(&[&relay], 3))] {
        let Contact { key, address: plain } = ready.contact();
        let address = with_ready_mark(&plain, true);
        assert!(
            has_ready_mark(&address) && !has_ready_mark(&plain) && with_ready_mark(&address, false) == plain
        );
        caller.links.learn(Contact { key, address });
        caller.reach(ready).await;
    }
    End::start(config(4)).knowing(&caller).reach(&caller).await;
}

#[tokio::test]
async fn a_caller_that_can_be_dialled_is_called_back_and_nothing_is_lost_in_the_change() {
    let relay = End::start(relaying(1));
    for (hidden, open) in [(2, 3), (3, 2)] {
        let open = End::start(listening(open));
        let mut hidden = End::start(behind(&[&relay], hidden)).knowing(&open);
        open.links.learn(hidden.contact());
        open.reach(&hidden).await;
        let mut unheard: Vec<_> = (0..1_000).map(|number| Bytes::from(format!("{number}"))).collect();
        unheard.iter().for_each(|message| open.send(&hidden, message.clone()));
        while !unheard.is_empty() {
            let heard = hidden.receive(open.key).await;
            unheard.remove(unheard.iter().position(|message| *message == heard).unwrap());
        }
        let is_changed =
            |end: &End| (end.links.counters().handshakes, end.links.counters().connections) == (2, 1);
        until(|| is_changed(&open) && is_changed(&hidden)).await;
    }
}

#[tokio::test]
async fn a_peer_goes_on_to_another_relay_when_its_own_is_down() {
    // A socket that is bound and does not listen refuses every caller, and keeps the port from other tests.
    let (first, reserved) = (End::start(relaying(1)), tokio::net::TcpSocket::new_v4().unwrap());
    reserved.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let second_address = reserved.local_addr().unwrap().to_string();
    let address = via(&[first.address.as_deref().unwrap(), &second_address]);
    let hidden = End::start(Config { address, ..config(3) });
    End::start(config(4)).knowing(&hidden).reach(&hidden).await;
    first.links.close();
    drop(reserved);
    let listener = Some(Listener::bind(&second_address).unwrap());
    let _second =
        End::start(Config { listener, address: second_address.parse().ok(), relay: true, ..config(2) });
    End::start(config(5)).knowing(&hidden).reach(&hidden).await;
}

#[tokio::test]
async fn what_waits_for_a_dead_relay_holds_up_no_link_through_another() {
    let (doomed, sound) = (End::start(relaying(1)), End::start(relaying(2)));
    let (lost, mut kept) = (End::start(behind(&[&doomed], 3)), End::start(behind(&[&sound], 4)));
    let mut caller = End::start(config(5)).knowing(&lost).knowing(&kept);
    caller.reach(&lost).await;
    doomed.links.close();
    lost.links.close();
    // Each call sends a few packets, and on one machine an open link would soon have no need of its relay.
    for seed in 10..110 {
        let key = SecretKey::from_seed([seed; 32]).peer_key();
        caller.links.learn(Contact { key, ..lost.contact() });
        caller.links.dial(&key);
    }
    while caller.down().await.0 == lost.key {}
    caller.reach(&kept).await;
    caller.send(&kept, "through");
    assert_eq!(kept.receive(caller.key).await, "through");
}

#[tokio::test]
async fn a_relay_serves_only_its_own_federation_under_its_own_name() {
    let (relay, plain) = (End::start(relaying(1)), End::start(listening(2)));
    let (address, own) = (relay.address.as_ref().unwrap(), FederationId(Hash::ZERO));
    assert_eq!(check_relay(address, &own).await, Ok(()));
    assert_eq!(check_relay(address, &FederationId(Hash([1; 32]))).await, Err(Fault::NoRelay));
    assert_eq!(check_relay(&address.replace("127.0.0.1", "localhost"), &own).await, Err(Fault::NoRelay));
    assert_eq!(check_relay(plain.address.as_ref().unwrap(), &own).await, Err(Fault::NoRelay));
    End::start(config(3)).knowing(&relay).reach(&relay).await;
}

#[tokio::test]
async fn a_relays_port_is_free_only_once_it_is_so_for_udp_too() {
    let relay = End::start(relaying(1));
    // Whoever waits at a relay asks it over UDP how the world sees it.
    let (hidden, port) = (End::start(behind(&[&relay], 2)), relay.address.unwrap());
    End::start(config(3)).knowing(&hidden).reach(&hidden).await;
    assert!(std::net::UdpSocket::bind(&port).is_err());
    relay.links.close();
    relay.links.port_free().await;
    std::net::UdpSocket::bind(port).unwrap();
}

/// Answers the relay's challenge as `seed`'s key, and makes no claim.
async fn call_at(relay: &End, seed: u8) -> Option<Client> {
    let url = format!("http://{}/?federation={}", relay.address.as_ref().unwrap(), Hash::ZERO);
    let (url, secret) = (url.parse::<iroh::RelayUrl>().unwrap(), iroh::SecretKey::from_bytes(&[seed; 32]));
    let tls = iroh::tls::CaTlsConfig::default().client_config(iroh_relay::tls::default_provider()).unwrap();
    ClientBuilder::new(url, secret, Default::default()).tls_client_config(tls).connect().await.ok()
}

async fn is_served(caller: &mut Client) -> bool {
    _ = caller.send(ClientToRelayMsg::Ping([0; 8])).await;
    while let Some(Ok(message)) = caller.next().await {
        if matches!(message, RelayToClientMsg::Pong(_)) {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn a_borrowed_answer_to_a_challenge_does_not_take_a_peers_place_at_its_relay() {
    let relay = End::start(relaying(1));
    let mut thief = call_at(&relay, 2).await.unwrap();
    assert!(is_served(&mut thief).await);
    let hidden = End::start(behind(&[&relay], 2));
    timeout(PATIENCE, async { while is_served(&mut thief).await {} }).await.unwrap();
    assert!(call_at(&relay, 2).await.is_none());
    End::start(config(3)).knowing(&hidden).reach(&hidden).await;
}

#[tokio::test]
async fn one_stranger_too_many_displaces_the_oldest_from_a_relay_but_never_a_peer() {
    let relay = End::start(Config { strangers_max: 2, ..relaying(1) });
    relay.links.learn(End::start(listening(2)).contact());
    let mut callers = Vec::new();
    for seed in 2..6 {
        let mut caller = call_at(&relay, seed).await.unwrap();
        assert!(is_served(&mut caller).await);
        callers.push(caller);
    }
    timeout(PATIENCE, async { while is_served(&mut callers[1]).await {} }).await.unwrap();
    for kept in [0, 2, 3] {
        assert!(is_served(&mut callers[kept]).await);
    }
}

/// One thread runs every end, and the member sends last.
#[tokio::test]
async fn a_peer_in_the_address_book_does_not_wait_for_every_stranger() {
    let config = listening(1);
    let address = config.listener.as_ref().unwrap().address().to_string().parse().unwrap();
    let (tell, mut heard) = mpsc::unbounded_channel();
    let peer = Links::start(config, move |event| {
        if let Event::Received { from, .. } = event {
            _ = tell.send(from);
        }
        async {}
    });
    let contact = Contact { key: peer.key(), address };
    let ends = Vec::from_iter((2..202).map(|seed| End::start(self::config(seed))));
    for end in &ends {
        end.links.learn(contact.clone());
        end.links.dial(&contact.key);
        until(|| end.links.is_up(&contact.key)).await;
    }
    // It was a stranger too when it called.
    let member = ends.last().unwrap();
    peer.learn(Contact { key: member.key, ..contact.clone() });

    ends.iter().for_each(|end| end.links.send(&contact.key, Channel::Urgent, "hello".into()));
    let mut order = Vec::new();
    while order.len() < ends.len() {
        order.push(timeout(PATIENCE, heard.recv()).await.unwrap().unwrap());
    }
    let ahead = order.iter().position(|from| *from == member.key).unwrap();
    assert!(ahead < ends.len() * 3 / 4, "{ahead} strangers went before the member");
}

/// One thread runs every end, and the client sends last. In the first rounds the others are still newcomers.
#[tokio::test]
async fn a_brokers_link_does_not_wait_for_every_stranger_nor_for_every_link_of_a_rivals() {
    let mut peer = End::start(listening(1));
    let ends = Vec::from_iter((2..202).map(|seed| End::start(config(seed)).knowing(&peer)));
    for end in &ends {
        end.reach(&peer).await;
        assert!(matches!(peer.event().await, Event::Up(_)));
    }
    let (client, others) = ends.split_last().unwrap();
    peer.links.vouch(&client.key, (Class::Enrolled, Some(BrokerId(0)), client.key));
    for (class, broker) in
        [(Class::Stranger, None); 12].into_iter().chain([(Class::Enrolled, Some(BrokerId(1)))])
    {
        others.iter().for_each(|other| peer.links.vouch(&other.key, (class, broker, other.key)));
        ends.iter().for_each(|end| end.send(&peer, "hello"));
        let mut order = Vec::new();
        while order.len() < ends.len() {
            let Event::Received { from, .. } = peer.event().await else { panic!("a link changed") };
            order.push(from);
        }
        let ahead = order.iter().position(|from| *from == client.key).unwrap();
        assert!(ahead < ends.len() * 3 / 4, "{ahead} links went before the broker's");
    }
}

#[tokio::test]
async fn callers_that_stall_hold_no_turn_from_a_newcomer() {
    let config = listening(1);
    let address = config.listener.as_ref().unwrap().address().to_string();
    let (tell, mut heard) = mpsc::unbounded_channel();
    let peer = Links::start(config, move |event| {
        let stalls = matches!(&event, Event::Received { messages, .. } if messages[0] == "stall");
        if let Event::Received { from, .. } = event {
            _ = tell.send(from);
        }
        async move {
            if stalls {
                std::future::pending().await
            }
        }
    });
    let (contact, mut stalled) = (Contact { key: peer.key(), address: address.parse().unwrap() }, Vec::new());
    for seed in 2..34 {
        let mut half_a_handshake = TcpStream::connect(&address).await.unwrap();
        half_a_handshake.write_all(&[0x16, 3, 1]).await.unwrap();
        let stranger = End::start(self::config(seed));
        stranger.links.learn(contact.clone());
        for message in ["hello"; 12].into_iter().chain(["stall"]) {
            stranger.links.send(&contact.key, Channel::Urgent, message.into());
            assert_eq!(timeout(PATIENCE, heard.recv()).await.unwrap(), Some(stranger.key));
        }
        stalled.push((half_a_handshake, stranger));
    }
}

#[tokio::test]
async fn credentials_go_first_on_each_connection_and_again_only_when_they_change() {
    let mut peer = End::start(listening(1));
    let mut client = End::start(config(2));
    for _ in 0..2 {
        client = client.knowing(&peer);
        for proof in ["old", "new"] {
            client.links.set_credentials(vec!["pass".into(), proof.into()]);
            for expected in [&["pass", proof, "ask"][..], &["ask"]] {
                client.links.send_with_credentials(&peer.key, Channel::Bulk, "ask".into());
                for message in expected {
                    assert_eq!(peer.receive(client.key).await, message);
                }
            }
        }
        client.links.forget(&peer.key);
        client.down().await;
    }
    client = client.knowing(&peer);
    client.links.send_with_credentials(&peer.key, Channel::Urgent, "ask".into());
    assert_eq!(peer.receive(client.key).await, "pass");
}

/// The proxy passes on the peer's half of the TLS handshake, which is one write, and nothing after that.
#[tokio::test]
async fn a_clients_first_message_waits_for_nothing_but_tcp_and_tls() {
    let (mut peer, client) = (End::start(listening(1)), End::start(config(2)));
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    client
        .links
        .learn(Contact { key: peer.key, address: proxy.local_addr().unwrap().to_string().parse().unwrap() });
    client.links.set_credentials(vec!["pass".into()]);
    client.links.send_with_credentials(&peer.key, Channel::Urgent, "ask".into());
    let (mut from_client, mut to_client) = proxy.accept().await.unwrap().0.into_split();
    let (mut from_peer, mut to_peer) =
        TcpStream::connect(peer.address.as_ref().unwrap()).await.unwrap().into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_peer).await });
    let mut flight = [0; 4096];
    let len = from_peer.read(&mut flight).await.unwrap();
    to_client.write_all(&flight[..len]).await.unwrap();
    assert_eq!([peer.receive(client.key).await, peer.receive(client.key).await], ["pass", "ask"]);
    assert!(!client.links.is_up(&peer.key), "the peer's greeting has not come");
}

#[tokio::test]
async fn strangers_and_a_key_with_many_links_displace_only_their_own() {
    let stolen = (Class::Enrolled, Some(BrokerId(0)), PeerKey([9; 32]));
    for flood in [None, Some(stolen)] {
        let mut peer = End::start(Config { strangers_max: 4, ..listening(1) });
        let ends = Vec::from_iter((2..20).map(|seed| End::start(config(seed)).knowing(&peer)));
        for (nth, end) in ends.iter().enumerate() {
            end.send(&peer, "hello");
            peer.receive(end.key).await;
            let payer = if nth == 0 { Some((Class::Enrolled, Some(BrokerId(0)), end.key)) } else { flood };
            payer.inspect(|payer| peer.links.vouch(&end.key, *payer));
        }
        assert!(peer.links.is_up(&ends[0].key), "the quiet link was displaced");
        until(|| peer.links.counters().connections == 4).await;
    }
}

#[tokio::test]
async fn a_client_with_too_many_links_closes_the_quietest_and_can_make_it_again() {
    let (mut client, mut peers) = (
        End::start(Config { strangers_max: 2, ..config(1) }),
        [2, 3, 4].map(|seed| End::start(listening(seed))),
    );
    for number in [0, 1, 0, 2, 0, 1] {
        let peer = &mut peers[number];
        client.links.learn(peer.contact());
        client.send(peer, "ask");
        peer.receive(client.key).await;
        peer.send(&client, "answer");
        client.receive(peer.key).await;
    }
    assert_eq!(peers.each_ref().map(|peer| client.links.is_up(&peer.key)), [true, true, false]);
    assert_eq!(client.links.counters().handshakes, 4);
}

/// One thread runs every end. Each call of the flood is a real ClientHello, from the member's own IP address.
#[tokio::test]
async fn a_members_call_overtakes_a_flood_of_calls() {
    use std::io::{Read, Write};
    let (tap, stranger) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), End::start(config(3)));
    let member = End::start(listening(2));
    let peer = End::start(listening(1)).knowing(&member);
    stranger
        .links
        .learn(Contact { key: peer.key, address: tap.local_addr().unwrap().to_string().parse().unwrap() });
    stranger.links.dial(&peer.key);
    let mut hello = [0; 1024];
    let len = tap.accept().await.unwrap().0.read(&mut hello).await.unwrap();

    let call = |_| {
        let mut socket = std::net::TcpStream::connect(peer.address.as_ref().unwrap()).unwrap();
        socket.write_all(&hello[..len]).and_then(|()| socket.set_nonblocking(true)).unwrap();
        socket
    };
    let (flood, mut member) = (Vec::from_iter((0..400).map(call)), member.knowing(&peer));
    member.links.dial(&peer.key);
    assert!(matches!(member.event().await, Event::Up(_)));
    let ahead = flood.iter().filter(|&(mut socket)| socket.read(&mut [0]).is_ok_and(|len| len > 0)).count();
    assert!(ahead < flood.len() / 2, "{ahead} calls were answered before the member's");
}

#[tokio::test]
async fn a_peer_on_this_machine_is_reached_though_its_address_leads_nowhere() {
    let (mut peer, other) = (End::start(listening(1)), End::start(listening(2)));
    let at = |end: &End| end.address.as_ref().unwrap().parse().unwrap();
    // The last is of a folder that was copied from another machine.
    let wrong = other.contact().address;
    let cases = [
        ("via/127.0.0.1:1".parse().unwrap(), at(&peer)),
        (wrong, at(&peer)),
        (peer.contact().address, at(&other)),
    ];
    for (seed, (address, local)) in (3..).zip(cases) {
        let contact = Contact { key: peer.key, address };
        let client =
            End::start(Config { neighbour: Some(Neighbour::new(contact.clone(), local)), ..config(seed) });
        client.links.learn(contact);
        client.send(&peer, "hello");
        assert_eq!(peer.receive(client.key).await, "hello");
    }
}
