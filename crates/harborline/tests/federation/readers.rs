//! Who may read: only enrolled keys, whether or not the peer that is asked holds the registry.

use std::fs;
use std::sync::mpsc;
use std::time::Duration;

use links::{Channel, Event, Links};
use proofs::codec::{self, List};
use proofs::pass::Pass;
use proofs::read::Watched;
use proofs::registry::{Bundle, Topic};
use proofs::{CertifiedHeader, Contact, Epoch, Genesis, Hash, Height, SecretKey, Shard};
use protocol::wire::forward::Forward;
use protocol::wire::keeper::At;
use protocol::wire::{Answer, AskId, Cannot, Message, Query, keeper};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::harness::{DAY, Federation, PATIENCE, Peer, SLOT, eventually};

const LOAD: &str = "26 pallets of saffron";

/// A client that has been changed to ask one peer whatever it likes.
pub struct Asker {
    links: Links,
    peer: Contact,
    heard: mpsc::Receiver<bytes::Bytes>,
}

impl Asker {
    pub fn new(genesis: &Genesis, peer: &Contact, own: SecretKey) -> Self {
        let (told, heard) = mpsc::channel();
        let links = Links::start(links::Config::new(own, genesis.id()), move |event| {
            if let Event::Received { messages, .. } = event {
                messages.into_iter().for_each(|message| _ = told.send(message));
            }
            async {}
        });
        links.learn(peer.clone());
        Self { links, peer: peer.clone(), heard }
    }

    fn send(&self, message: &Message) {
        self.links.send(&self.peer.key, Channel::Urgent, codec::encode(message).into());
    }

    /// Whether the answer holds the load's text, or why the peer cannot answer. A busy peer is asked again.
    fn ask(&self, query: &Query) -> Result<bool, Cannot> {
        self.answer(query).map(|bytes| bytes.windows(LOAD.len()).any(|part| part == LOAD.as_bytes()))
    }

    pub fn answer(&self, query: &Query) -> Result<bytes::Bytes, Cannot> {
        eventually("the peer is not busy", || {
            self.send(&Message::Ask { id: AskId(0), known: Height(0), query: query.clone() });
            let bytes = self.heard.recv_timeout(PATIENCE).unwrap();
            match codec::decode(&bytes).unwrap() {
                Message::Answer { answer: Answer::Cannot(why), .. } => {
                    (why != Cannot::Busy).then_some(Err(why))
                }
                _ => Some(Ok(bytes)),
            }
        })
    }
}

pub fn anyone() -> SecretKey {
    SecretKey::from_seed(rand::random())
}

/// A proof that `key` is enrolled, which a member gives to anyone.
pub fn enrolment(genesis: &Genesis, member: &Contact, key: &SecretKey) -> Message {
    let (asker, query) =
        (Asker::new(genesis, member, anyone()), Query::Registry(Topic::Peer(key.peer_key())));
    match codec::decode(&eventually("the member has a registry", || asker.answer(&query).ok())).unwrap() {
        Message::Answer { answer: Answer::Registry(height, registry_proof), .. } => {
            Message::Enrolment(registry_proof.into_enrolment_proof(height).into())
        }
        other => panic!("{other:?}"),
    }
}

fn identity(federation: &Federation, name: &str) -> SecretKey {
    let secrets = fs::read_to_string(federation.path(&format!("{name}/secrets.toml"))).unwrap();
    let seed = hex::FromHex::from_hex(secrets.parse::<toml::Table>().unwrap()["identity"].as_str().unwrap());
    SecretKey::from_seed(seed.unwrap())
}

pub fn contact(federation: &Federation, name: &str) -> Contact {
    let settings = fs::read_to_string(federation.path(&format!("{name}/settings.toml"))).unwrap();
    let address = settings.parse::<toml::Table>().unwrap()["address"].as_str().unwrap().parse().unwrap();
    Contact { key: identity(federation, name).peer_key(), address }
}

/// Each way to ask for rows. The first reads the booking.
fn queries(genesis: &Genesis, at: At) -> Vec<Query> {
    let (key, shard) = (|| SLOT.parse().unwrap(), Shard(0));
    let of_keepers = [
        keeper::Query::Read { keys: List::first_of([key()]), at, known: Default::default() },
        keeper::Query::List { folder: DAY.parse().unwrap(), after: None, limit: 10, at },
        keeper::Query::History { key: key(), at },
        keeper::Query::Changes { watched: Watched::Key(key()), from: Height(0) },
        keeper::Query::Chunk { shard, tree: Hash::ZERO, after: None },
        keeper::Query::Runs { shard, after: Height(0), last: Default::default() },
    ];
    let of_others = [
        Query::Forward(Forward { rank: 0, query: of_keepers[0].clone() }),
        Query::Share(CertifiedHeader::genesis(genesis).id()),
        Query::Archive(protocol::wire::archive::Query::PreRecovery {
            block: CertifiedHeader::genesis(genesis).id(),
            with_pieces: true,
        }),
        Query::Inherited(CertifiedHeader::genesis(genesis).id()),
        Query::Feed { height: Height(1), shards: List::first_of([shard]) },
        Query::Archive(protocol::wire::archive::Query::Manifest(Bundle::Snapshot(shard, Height(1)))),
        Query::Archive(protocol::wire::archive::Query::Pieces {
            bundle: Bundle::Epoch(Epoch(1)),
            first: 0,
            count: 1,
        }),
    ];
    of_keepers.map(Query::Keeper).into_iter().chain(of_others).collect()
}

/// A holder is let go on its word that it lacks a block.
#[test]
fn a_peer_whose_retired_folder_cannot_be_opened_does_not_say_that_it_lacks_a_block() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    federation.stop(rustix::process::Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let retired = format!("p1/retired-{}/genesis", hex::encode(&genesis.predecessor().unwrap().id.0.0[..4]));
    fs::write(federation.path(&retired), "damaged").unwrap();
    federation.resume();
    let mut block = genesis.predecessor().unwrap().last.id();
    block.root = Hash::ZERO;
    let query = Query::Archive(protocol::wire::archive::Query::PreRecovery { block, with_pieces: true });
    let runtime = Runtime::new().unwrap();
    let _inside = runtime.enter();
    let [sound, unsure] = ["p0", "p1"].map(|name| {
        let asker = Asker::new(&genesis, &contact(&federation, name), anyone());
        asker.send(&Message::Pass(Pass::sign(genesis.id(), &identity(&federation, name), asker.links.key())));
        let read = &queries(&genesis, At::AtLeast(Height(0)))[0];
        eventually("it answers", || asker.ask(read).ok());
        asker
    });
    assert_eq!(sound.ask(&query), Err(Cannot::NotHeld));
    unsure.send(&Message::Ask { id: AskId(0), known: Height(0), query });
    let answer = codec::decode(&unsure.heard.recv_timeout(PATIENCE).unwrap()).unwrap();
    assert!(matches!(answer, Message::Answer { answer: Answer::Cannot(Cannot::Busy), .. }), "{answer:?}");
}

#[test]
fn only_enrolled_keys_read_and_a_revoked_key_stops_in_the_pool_and_outside_it() {
    let federation = Federation::start("--epoch-blocks 20 --shards 2");
    // A kiosk has no vote, so it is never in the pool and never holds the registry.
    let (_kiosk, _ann) = (federation.join("kiosk", "--kiosk"), federation.join("ann", "--kiosk"));
    let booked = Height(federation.peers[0].book(SLOT, LOAD)["height"].as_u64().unwrap());
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let (runtime, queries) = (Runtime::new().unwrap(), queries(&genesis, At::AtLeast(booked)));
    let (_inside, read, ann) = (runtime.enter(), &queries[0], identity(&federation, "ann"));

    let anns_links = ["p0", "kiosk"].map(|name| {
        let link = || Asker::new(&genesis, &contact(&federation, name), anyone());
        let (own, stranger, self_made, thief) = (link(), link(), link(), link());
        let pass = Pass::sign(genesis.id(), &ann, own.links.key());
        let proof = enrolment(&genesis, &contact(&federation, "p0"), &ann);
        own.send(&Message::Pass(pass));
        own.send(&proof);
        eventually("an enrolled key reads the load", || (own.ask(read) == Ok(true)).then_some(()));
        self_made.send(&Message::Pass(Pass::sign(genesis.id(), &anyone(), self_made.links.key())));
        thief.send(&Message::Pass(pass));
        [&stranger, &self_made, &thief].iter().for_each(|asker| asker.send(&proof));
        for (asker, query) in [&stranger, &self_made, &thief]
            .iter()
            .flat_map(|asker| queries.iter().map(move |each| (asker, each)))
        {
            assert_eq!(asker.ask(query), Err(Cannot::NotEnrolled), "{name}: {query:?}");
        }
        assert_eq!(stranger.ask(&Query::Tip), Ok(false));
        own
    });

    let config = client::Config { patience: PATIENCE, ..client::Config::new(genesis.clone().into()) };
    let stranger = client::Client::connect(config).unwrap();
    let refused = runtime.block_on(stranger.get(&[SLOT.parse().unwrap()], booked)).err();
    assert_eq!(refused, Some(client::Error::NotEnrolled));

    federation.run(&format!("get {SLOT} --dir ann")).says(0, LOAD);
    federation.until_it_waits("revoke ann");
    let revoked = federation.peers[0].height();
    let gateway = Asker::new(&genesis, &contact(&federation, "ann"), anyone());
    gateway.send(&Message::Pass(Pass::sign(genesis.id(), &ann, gateway.links.key())));
    // The links that were let in before are still open, and show every proof that the stolen peer can get.
    for link in &anns_links {
        gateway.send(&Message::FollowEnrolment);
        eventually("the revoked key is refused", || {
            gateway.heard.try_iter().for_each(|proof| link.send(&codec::decode(&proof).unwrap()));
            let height = federation.peers[0].put(json!({"dock/busy": "yes"}))["height"].as_u64().unwrap();
            let answer = link.ask(&self::queries(&genesis, At::AtLeast(Height(height)))[0]);
            assert!(answer.is_err() || height <= revoked + 128 + 8, "it still reads at {height}");
            (answer == Err(Cannot::NotEnrolled)).then_some(())
        });
    }
    federation.run(&format!("get {SLOT} --dir ann")).says(5, "revoked");
    federation.run(&format!("get {SLOT} --dir kiosk")).says(0, LOAD);
}

#[test]
fn a_revoked_key_stops_reading_outside_the_pool_within_128_blocks_however_long_an_epoch_is() {
    let federation = Federation::start("--epoch-blocks 1000 --shards 2");
    let (_kiosk, _ann) = (federation.join("kiosk", "--kiosk"), federation.join("ann", "--kiosk"));
    let booked = Height(federation.peers[0].book(SLOT, LOAD)["height"].as_u64().unwrap());
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let (runtime, read) = (Runtime::new().unwrap(), queries(&genesis, At::AtLeast(booked)).remove(0));
    let _inside = runtime.enter();
    let link = Asker::new(&genesis, &contact(&federation, "kiosk"), anyone());
    link.send(&Message::Pass(Pass::sign(genesis.id(), &identity(&federation, "ann"), link.links.key())));
    let proof = enrolment(&genesis, &contact(&federation, "p0"), &identity(&federation, "ann"));
    link.send(&proof);
    eventually("an enrolled key reads the load", || (link.ask(&read) == Ok(true)).then_some(()));

    federation.until_it_waits("revoke ann");
    let last = federation.peers[0].height() + 128 + 8;
    while federation.peers[0].put(json!({"dock/busy": "yes"}))["height"].as_u64().unwrap() <= last {}
    assert_ne!(link.ask(&read), Ok(true), "it still reads");

    let new = Asker::new(&genesis, &contact(&federation, "kiosk"), anyone());
    new.send(&Message::Pass(Pass::sign(genesis.id(), &identity(&federation, "ann"), new.links.key())));
    for link in [link, new] {
        link.send(&proof);
        assert_eq!(link.ask(&read), Err(Cannot::NotEnrolled));
    }
}

/// The proof that is read with is the second that the peer sends, and no member is left to ask about it.
#[test]
fn a_peer_sends_its_gateway_each_new_proof_and_a_keeper_asks_no_one_about_it() {
    let federation = Federation::start("--epoch-blocks 1000 --shards 2");
    let (_kiosk, _ann) = (federation.join("kiosk", "--kiosk"), federation.join("ann", "--kiosk"));
    let booked = Height(federation.peers[0].book(SLOT, LOAD)["height"].as_u64().unwrap());
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let (runtime, read) = (Runtime::new().unwrap(), queries(&genesis, At::AtLeast(booked)).remove(0));
    let _inside = runtime.enter();
    let as_ann = |name| {
        let link = Asker::new(&genesis, &contact(&federation, name), anyone());
        link.send(&Message::Pass(Pass::sign(genesis.id(), &identity(&federation, "ann"), link.links.key())));
        link
    };
    let gateway = as_ann("ann");
    gateway.send(&Message::FollowEnrolment);
    let [first, second] = [(); 2].map(|()| {
        let sent = eventually("a proof comes", || {
            federation.peers[0].put(json!({"dock/busy": "yes"}));
            gateway.heard.try_recv().ok()
        });
        let Message::Enrolment(proof) = codec::decode(&sent).unwrap() else { panic!("that is no proof") };
        proof
    });
    assert!(first.height < second.height && federation.peers[0].height() < first.height.0 + 96);
    let stranger = Asker::new(&genesis, &contact(&federation, "kiosk"), anyone());
    eventually("the keeper has that header", || stranger.answer(&Query::Header(second.height)).ok());
    federation.peers.iter().for_each(|peer| peer.kill());

    let link = as_ann("kiosk");
    link.send(&Message::Enrolment(second));
    assert_eq!(link.ask(&read), Ok(true));
}

/// Every read is diverted from the members, which need no proof.
#[test]
fn a_client_without_a_peer_of_its_own_renews_its_proof_whether_it_is_busy_or_was_idle() {
    struct OnlyFrom(proofs::PeerKey, std::sync::Arc<dyn client::Transport>);
    impl client::Transport for OnlyFrom {
        fn send(&self, to: &Contact, message: Message) {
            if to.key == self.0 || !matches!(message, Message::Ask { query: Query::Keeper(_), .. }) {
                self.1.send(to, message);
            }
        }

        fn time(&self) -> proofs::Time {
            self.1.time()
        }
    }
    let federation = Federation::start("--peers 1 --epoch-blocks 1000 --shards 2");
    let (_kiosk, keeper) = (federation.join("kiosk", "--kiosk"), contact(&federation, "kiosk").key);
    let booked = federation.peers[0].book(SLOT, LOAD)["height"].as_u64().unwrap();
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let runtime = Runtime::new().unwrap();
    let (_inside, reader) = (runtime.enter(), Some(identity(&federation, "p0")));
    let config = client::Config { reader, patience: PATIENCE, ..client::Config::new(genesis.into()) };
    let [busy, idle] = [(); 2]
        .map(|()| client::Client::connect_through(config.clone(), |real| OnlyFrom(keeper, real)).unwrap());
    let read = |client: &client::Client, height| {
        let read = runtime.block_on(client.get(&[SLOT.parse().unwrap()], Height(height))).unwrap();
        assert_eq!(read.rows[0].value(), LOAD.parse().ok().as_ref());
    };
    let mut height = booked;
    read(&idle, height);
    while height < booked + 128 {
        height = federation.peers[0].put(json!({"dock/busy": "yes"}))["height"].as_u64().unwrap();
        read(&busy, height);
    }
    read(&idle, booked);
}

#[test]
fn a_peer_answers_strangers_if_its_owner_says_so() {
    let mut federation = Federation::start("--peers 1");
    let booked = Height(federation.peers[0].book(SLOT, LOAD)["height"].as_u64().unwrap());
    // `dev` reads as this key to see that it is ready, and must then find another.
    federation.until_it_waits("revoke b0-writer");
    federation.stop(rustix::process::Signal::TERM);
    federation.resume();
    federation.stop(rustix::process::Signal::TERM);
    let settings = federation.path("p0/settings.toml");
    let text = fs::read_to_string(&settings).unwrap();
    fs::write(settings, text.replace("answers_strangers = false", "answers_strangers = true")).unwrap();
    federation.resume();
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    {
        let runtime = Runtime::new().unwrap();
        let _inside = runtime.enter();
        let stranger = Asker::new(&genesis, &contact(&federation, "p0"), anyone());
        let mut all = queries(&genesis, At::AtLeast(booked)).into_iter();
        let forward = all.find(|query| matches!(query, Query::Forward(_))).unwrap();
        assert_eq!(
            stranger.ask(&forward),
            Err(Cannot::NotEnrolled),
            "it would ask any keeper for a stranger"
        );
    }
    let config = client::Config { patience: Duration::from_secs(60), ..client::Config::new(genesis.into()) };
    let read = async { client::Client::connect(config)?.get(&[SLOT.parse().unwrap()], booked).await };
    assert_eq!(Runtime::new().unwrap().block_on(read).unwrap().rows[0].value(), LOAD.parse().ok().as_ref());
}

/// In a large federation nearly all of a shard's keepers are outside the pool, where a peer must show its proof.
#[test]
fn a_wiped_keeper_outside_the_pool_copies_its_shard_from_another_outside_it() {
    let federation = Federation::start("--peers 5 --voters 1 --keepers 2 --shards 8 --fold-period 4");
    let shards = |peer: &Peer| peer.get("/v1/status")["shards"].as_array().unwrap().clone();
    let (member, outsiders) = federation.peers.split_first().unwrap();
    let shard = (0..8).map(|shard| json!(shard)).find(|shard| !shards(member).contains(shard)).unwrap();
    let keepers = Vec::from_iter(outsiders.iter().filter(|peer| shards(peer).contains(&shard)));
    let [wiped, source] = keepers[..] else { panic!("a shard has two keepers") };
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let is_in_shard =
        |key: &proofs::Key| genesis.federation().settings.shards.of(&key.folder_hash()).0 == shard;
    let key = (0..).map(|day| format!("dock/{day}/0800").parse().unwrap()).find(is_in_shard).unwrap();
    let booked = member.book(key.as_str(), LOAD);
    let folded = booked["height"].as_u64().unwrap() + 80;
    while member.put(json!({"dock/busy": "yes"}))["height"].as_u64().unwrap() < folded {}

    wiped.kill();
    fs::remove_dir_all(&wiped.data).unwrap();
    let sent = || source.metric("offered_bytes_total{kind=\"rows\"}");
    let (before, _running) = (sent(), wiped.restart());
    wiped.wait_until_serving();
    assert!(sent() > before, "it was refused {} times", source.metric("refused_reads_total"));
    source.kill();
    assert_eq!(member.read(key.as_str(), &booked)["value"], LOAD);
}
