//! Four peers in one process, on real sockets and real disks.

#![allow(clippy::disallowed_methods, reason = "a test's own files meet no passing error")]

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use harborline_peer::{CannotStart, Config, Peer, found};
use links::{Channel, Event, Links, Listener};
use proofs::bls::VotingSecret;
use proofs::codec::List;
use proofs::genesis::Founding;
use proofs::pass::Pass;
use proofs::registry::{self, Action, Broker, BrokerOp, Card, NewRoot, Registry, Voter};
use proofs::settings::Settings;
use proofs::transaction::Offer;
use proofs::{BrokerId, Contact, FederationId, Genesis, Height, PeerId, SecretKey, Shards, Time, codec};
use protocol::wire::{AskId, Message, Query, Submission};
use tempfile::TempDir;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);

struct Federation {
    genesis: Arc<Genesis>,
    addresses: Vec<String>,
    folder: TempDir,
}

fn secrets(number: usize) -> (SecretKey, VotingSecret) {
    (SecretKey::from_seed([number as u8; 32]), VotingSecret::from_seed([number as u8; 32]))
}

fn root(number: usize) -> SecretKey {
    SecretKey::from_seed(proofs::Hash::of("root", &(number as u64)).0)
}

impl Federation {
    fn found() -> Self {
        let ports = [(); 4].map(|()| Listener::bind("127.0.0.1:0").unwrap());
        let addresses = Vec::from_iter(ports.iter().map(|port| port.address().to_string()));
        let member = |(number, address): (usize, &String)| {
            let (secret, voting) = secrets(number);
            let peer = registry::Peer {
                name: format!("p{number}").parse().unwrap(),
                key: secret.peer_key(),
                broker: BrokerId(number as u32),
                address: Some(address.parse().unwrap()),
                may_write: true,
                voter: Some(Voter { key: voting.key(), possession: voting.prove_possession() }),
            };
            (
                Broker {
                    name: format!("b{number}").parse().unwrap(),
                    root: root(number).peer_key(),
                    sealing: peer.key,
                    stake: 1,
                    witness: None,
                },
                peer,
            )
        };
        let (brokers, peers) = addresses.iter().enumerate().map(member).unzip();
        let settings = Settings { shards: Shards::new(4).unwrap(), epoch_blocks: 4, ..Settings::default() };
        let founding = Founding {
            name: "test".parse().unwrap(),
            time: Time(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64),
            settings,
            registry: Arc::new(Registry::found(brokers, peers, Vec::new(), settings.shards, 4).unwrap()),
            imported: Default::default(),
            predecessor: None,
            v2: Default::default(),
            v4: Default::default(),
        };
        let genesis = Arc::new(Genesis::new(founding).unwrap());
        let federation = Self { genesis, addresses, folder: TempDir::new().unwrap() };
        (0..4).for_each(|number| {
            found(&federation.data(number), federation.genesis.id(), secrets(number).0.peer_key()).unwrap()
        });
        federation
    }

    fn data(&self, number: usize) -> PathBuf {
        self.folder.path().join(number.to_string())
    }

    fn config(&self, number: usize) -> Config {
        let (secret, voting) = secrets(number);
        Config {
            genesis: self.genesis.clone(),
            secret,
            voting: Some(voting),
            listen: self.addresses[number].clone(),
            relay: false,
            data: self.data(number),
            retired: Vec::new(),
            threads: 1 + number,
            upload: None,
            trust_disk: false,
            lies: None,
            answers_strangers: false,
            options: Default::default(),
        }
    }

    fn start(&self) -> [Peer; 4] {
        [0, 1, 2, 3].map(|number| Peer::start(self.config(number)).unwrap())
    }

    /// Gives an order of broker 1's, until the first of `peers` has seen it obeyed.
    async fn order(&self, peers: &[Peer], sequence: u64, order: BrokerOp) {
        let (id, broker) = (self.genesis.id(), BrokerId(1));
        let contact = self.genesis.registry().peers().next().unwrap().1.contact().unwrap();
        let owner = Links::start(links::Config::new(secrets(9).0, id), |_| async {});
        owner.learn(contact.clone());
        let is_obeyed = |registry: Arc<Registry>| registry.account(broker).unwrap().sequence > sequence;
        let give = async {
            while !peers[0].status().node.registry.is_some_and(is_obeyed) {
                let known = peers[0].status().node.tip.height;
                let offer = Offer::to_act(
                    [0; 16],
                    known,
                    Action::BrokerOp { broker, sequence, order: order.clone() },
                );
                let transaction = offer.sign(id, &root(1)).unwrap().transaction().clone();
                let transactions = List::first_of([Submission { transaction, insist: true }]);
                owner.send(
                    &contact.key,
                    Channel::Urgent,
                    codec::encode(&Message::Submit { known, transactions }).into(),
                );
                advance(peers, 1).await;
            }
        };
        timeout(PATIENCE, give).await.unwrap();
    }
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

/// Waits until all of `peers` serve, `blocks` past the highest of them. Returns that height.
async fn advance(peers: &[Peer], blocks: u64) -> Height {
    let height = peers.iter().map(|peer| peer.status().node.tip.height).max().unwrap().plus(blocks);
    until(|| peers.iter().map(Peer::status).all(|status| status.serving && status.node.tip.height >= height))
        .await;
    height
}

async fn stop(peers: &[Peer]) {
    for peer in peers {
        peer.stop().await;
        assert_eq!(peer.stopped().await, "it was asked to stop");
    }
}

#[tokio::test]
async fn a_peer_cannot_be_told_to_lie_unless_the_federation_is_for_tests() {
    let federation = Federation::found();
    assert!(matches!(
        Peer::start(Config { lies: Some(Default::default()), ..federation.config(0) }),
        Err(CannotStart::Lies(_))
    ));
}

#[tokio::test]
async fn the_log_goes_on_after_every_peer_restarts() {
    let federation = Federation::found();
    let peers = federation.start();
    let height = advance(&peers, 6).await;
    let (saved, _) = peers[0].block(height).unwrap();
    stop(&peers).await;

    let peers = federation.start();
    advance(&peers, 3).await;
    assert!(peers.iter().all(|peer| peer.block(height).unwrap().0.id() == saved.id()));
    stop(&peers).await;
}

#[tokio::test]
async fn a_peer_whose_disk_fails_says_so_and_votes_again_once_it_is_mended() {
    let federation = Federation::found();
    let peers = federation.start();
    advance(&peers, 1).await;
    let elsewhere = federation.folder.path().join("unplugged");
    std::fs::rename(federation.data(1), &elsewhere).unwrap();
    until(|| peers[1].status().trouble.is_some()).await;
    assert!(!peers[1].status().serving);
    advance(&peers[2..], 2).await;

    std::fs::rename(&elsewhere, federation.data(1)).unwrap();
    advance(&peers, 1).await;
    // Now there is no quorum without it.
    stop(&peers[..1]).await;
    advance(&peers[1..], 3).await;
    stop(&peers).await;
}

/// The peer writes no more to this file, so only taking stock finds the loss.
#[tokio::test]
async fn a_running_peer_fetches_an_old_file_of_its_block_store_again() {
    let federation = Federation::found();
    let peers = federation.start();
    while advance(&peers, 1).await < Height(66) {}
    until(|| peers[1].status().node.mending.is_none()).await;
    std::fs::remove_file(federation.data(1).join("rosters-0")).unwrap();
    until(|| (1..66).all(|height| peers[1].block(Height(height)).is_some())).await;
    stop(&peers).await;
}

#[tokio::test]
async fn a_running_peer_puts_back_its_file_of_rows() {
    let federation = Federation::found();
    let (peers, file) = (federation.start(), harborline_peer::rows_file(&federation.data(1)));
    advance(&peers, 1).await;
    std::fs::remove_file(&file).unwrap();
    until(|| file.exists()).await;
    advance(&peers, 1).await;
    stop(&peers).await;
}

#[tokio::test]
async fn a_peer_stops_even_if_its_disk_is_mended_at_that_very_moment() {
    let federation = Federation::found();
    let (data, elsewhere) = (federation.data(1), federation.folder.path().join("unplugged"));
    let mut peers = federation.start();
    loop {
        let is_stopped = || peers[1].status().trouble.is_some();
        std::fs::rename(&data, &elsewhere).unwrap();
        until(is_stopped).await;
        std::fs::rename(&elsewhere, &data).unwrap();
        // It fills this file to see whether there is room, after it has last looked whether it should stop.
        let trying = async {
            while is_stopped() && !data.join("room").exists() {
                tokio::task::yield_now().await;
            }
        };
        timeout(PATIENCE, trying).await.unwrap();
        let told = async { tokio::join!(biased; peers[1].stop(), async { is_stopped() }).1 };
        let was_stopped = timeout(PATIENCE, told).await.expect("it never stopped");
        let was_in_time = was_stopped && !is_stopped();
        peers[1] = Peer::start(federation.config(1)).unwrap();
        if was_in_time {
            return stop(&peers).await;
        }
    }
}

#[tokio::test]
async fn a_folder_or_a_port_serves_one_peer_and_one_federation() {
    let (federation, other) = (Federation::found(), Federation::found());
    let running = Peer::start(federation.config(0)).unwrap();
    let error = |config| Peer::start(config).err().unwrap();
    assert!(matches!(
        error(Config { data: federation.data(0), ..federation.config(1) }),
        CannotStart::Locked(_)
    ));
    assert!(matches!(
        error(Config { data: federation.data(1), ..federation.config(0) }),
        CannotStart::Port(_)
    ));
    let foreign = error(Config { data: other.data(1), ..federation.config(1) });
    assert!(foreign.to_string().contains("another federation"));
    stop(&[running]).await;
}

#[tokio::test]
async fn a_malformed_message_is_counted_and_ignored() {
    let federation = Federation::found();
    let peers = federation.start();
    let stranger = Links::start(links::Config::new(secrets(9).0, federation.genesis.id()), |_| async {});
    let contact = federation.genesis.registry().peers().next().unwrap().1.contact().unwrap();
    stranger.learn(contact.clone());
    stranger.send(&contact.key, Channel::Urgent, vec![0xff; 100].into());
    until(|| peers[0].metrics().contains("\nharborline_malformed_messages_total 1\n")).await;
    advance(&peers, 1).await;
    stop(&peers).await;
}

/// The strangers have passes too, of a key that is not enrolled.
#[tokio::test]
async fn an_enrolled_clients_link_does_not_wait_for_every_stranger() {
    overtakes_a_crowd(&secrets(1).0, &secrets(9).0).await;
}

#[tokio::test]
async fn a_root_keys_link_does_not_wait_for_every_stranger() {
    overtakes_a_crowd(&root(1), &secrets(9).0).await;
}

#[tokio::test]
async fn a_root_keys_link_does_not_wait_for_every_link_of_a_key_that_it_is_to_revoke() {
    overtakes_a_crowd(&root(1), &secrets(1).0).await;
}

/// The thief's links bring no whole message meanwhile, as they need never do.
#[tokio::test]
async fn a_new_root_keys_link_does_not_wait_for_every_link_of_the_key_that_it_replaced() {
    let federation = Federation::found();
    let (peers, new) = (federation.start(), root(9));
    let mut crowd = Crowd::gather(&federation, &root(1)).await;
    let root = Some(NewRoot::sign((federation.genesis.id(), BrokerId(1)), &new));
    federation.order(&peers, 0, BrokerOp::Rekey { root, witness: None }).await;
    stop(&peers[1..]).await;
    crowd.is_overtaken_by(&new).await;
    stop(&peers[..1]).await;
}

/// Likewise.
#[tokio::test]
async fn an_enrolled_clients_link_does_not_wait_for_every_link_of_a_key_that_was_revoked_an_epoch_ago() {
    let federation = Federation::found();
    let (peers, stolen, honest) = (federation.start(), secrets(7).0, secrets(8).0);
    for (sequence, key) in [(0, &stolen), (1, &honest)] {
        let name = format!("clerk{sequence}").parse().unwrap();
        let card = Card::sign((federation.genesis.id(), BrokerId(1)), key, name, None, None);
        federation.order(&peers, sequence, BrokerOp::Enrol { card, may_write: true }).await;
    }
    let mut crowd = Crowd::gather(&federation, &stolen).await;
    federation.order(&peers, 2, BrokerOp::Revoke(PeerId(4))).await;
    advance(&peers, 5).await;
    stop(&peers[1..]).await;
    crowd.is_overtaken_by(&honest).await;
    stop(&peers[..1]).await;
}

/// These keys sign the client's pass, and those of all the other links.
async fn overtakes_a_crowd(clients_key: &SecretKey, crowds_key: &SecretKey) {
    let federation = Federation::found();
    let peer = Peer::start(federation.config(0)).unwrap();
    Crowd::gather(&federation, crowds_key).await.is_overtaken_by(clients_key).await;
    stop(&[peer]).await;
}

/// Links to the first peer. One thread runs them all.
struct Crowd {
    id: FederationId,
    peer: Contact,
    callers: Vec<Links>,
    tell: UnboundedSender<usize>,
    answered: UnboundedReceiver<usize>,
}

impl Crowd {
    async fn gather(federation: &Federation, key: &SecretKey) -> Self {
        let peer = federation.genesis.registry().peers().next().unwrap().1.contact().unwrap();
        let (tell, answered) = unbounded_channel();
        let mut crowd = Self { id: federation.genesis.id(), peer, callers: Vec::new(), tell, answered };
        for _ in 0..199 {
            crowd.call(key).await;
        }
        crowd
    }

    fn send(&self, links: &Links, message: Message) {
        links.send(&self.peer.key, Channel::Urgent, codec::encode(&message).into());
    }

    fn ask(&self, links: &Links) {
        self.send(links, Message::Ask { id: AskId(0), known: Height(0), query: Query::Tip });
    }

    /// Adds a link that has shown the pass of `key`, and returns its number.
    async fn call(&mut self, key: &SecretKey) -> usize {
        let (number, tell) = (10 + self.callers.len(), self.tell.clone());
        let links = Links::start(links::Config::new(secrets(number).0, self.id), move |event| {
            if let Event::Received { .. } = event {
                _ = tell.send(number);
            }
            async {}
        });
        links.learn(self.peer.clone());
        self.send(&links, Message::Pass(Pass::sign(self.id, key, links.key())));
        self.ask(&links);
        assert_eq!(timeout(PATIENCE, self.answered.recv()).await.unwrap(), Some(number));
        self.callers.push(links);
        number
    }

    /// A client with the pass of `key` asks last.
    async fn is_overtaken_by(&mut self, key: &SecretKey) {
        let client = self.call(key).await;
        self.callers.iter().for_each(|links| self.ask(links));
        let mut ahead = 0;
        while timeout(PATIENCE, self.answered.recv()).await.unwrap() != Some(client) {
            ahead += 1;
        }
        assert!(ahead < self.callers.len() * 3 / 4, "{ahead} links went before the client");
    }
}
