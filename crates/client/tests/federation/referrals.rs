//! A peer that names other peers cannot fill a client's memory with them.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use harborline_client::{Client, Config, Inbox, Transport};
use parking_lot::Mutex;
use proofs::codec::List;
use proofs::outcome::Outcomes;
use proofs::{Contact, Hash, Height, PeerKey, Time, codec};
use protocol::Message;
use protocol::wire::{Advance, Answer, Cannot, Query};
use tokio::time::sleep;

use crate::harness::{Federation, peer_key};

/// Links on which peer 0 names three new members whenever it is asked for a checkpoint, and no one else can be reached.
#[derive(Clone, Default)]
struct Referrals {
    inbox: Arc<OnceLock<Inbox>>,
    dialled: Arc<Mutex<BTreeSet<PeerKey>>>,
    forgotten: Arc<Mutex<BTreeSet<PeerKey>>>,
    /// What peer 0 says that the newest header is.
    tip: Arc<OnceLock<Box<Advance>>>,
}

impl Transport for Referrals {
    fn send(&self, to: &Contact, message: Message) {
        let (inbox, to) = (self.inbox.get().unwrap().clone(), to.key);
        let Message::Ask { id, query, .. } = message else { return };
        self.dialled.lock().insert(to);
        let named = |nth: u8| Contact {
            key: PeerKey(Hash::of("named", &(id.0, nth)).0),
            address: "127.0.0.1:1".parse().unwrap(),
        };
        let advance = self.tip.get().filter(|_| matches!(query, Query::Tip)).cloned();
        let answer = match query {
            Query::Tip if advance.is_some() => Answer::Header,
            Query::Checkpoint { .. } => {
                Answer::Checkpoint { route: None, members: List::first_of((0..3).map(named)) }
            }
            _ => Answer::Cannot(Cannot::NotHeld),
        };
        tokio::spawn(async move {
            match to == peer_key(0) {
                true => inbox.heard(to, Message::Answer { id, advance, answer }),
                false => inbox.link_down(to, links::Fault::Idle),
            }
        });
    }

    fn forget(&self, peer: &PeerKey) {
        self.forgotten.lock().insert(*peer);
    }

    fn time(&self) -> Time {
        Time(0)
    }
}

/// A client that has met the liar, and the far header that the liar claims.
async fn meet_the_liar() -> (Client, Referrals, Box<Advance>) {
    let genesis = Federation::start().await.genesis;
    let links = Referrals::default();
    let config = Config { patience: Duration::from_secs(1), ..Config::new(genesis) };
    let (client, inbox) = Client::over(config, links.clone(), [1; 32]).unwrap();
    links.inbox.get_or_init(|| inbox.clone());
    client.latest().await.unwrap_err();

    let mut header = client.tip().sealed().clone();
    let before = (1u64 << 20, List::<Hash, 64>::first_of([Hash::ZERO]));
    (header.leaf.header.height, header.leaf.before) =
        (Height(before.0), codec::decode(&codec::encode(&before)).unwrap());
    (client, links, Box::new(Advance { header, consistency: None }))
}

#[tokio::test(start_paused = true)]
async fn a_liar_cannot_make_an_idle_client_learn_addresses_without_end() {
    let (_client, links, advance) = meet_the_liar().await;
    let outcomes = Outcomes::default().tree().prove(&[]);
    for _ in 0..5000 {
        let unasked = Message::Receipts { advance: advance.clone(), outcomes: outcomes.clone() };
        links.inbox.get().unwrap().heard(peer_key(0), unasked);
        sleep(Duration::from_millis(1)).await;
    }
    let dialled = links.dialled.lock().len();
    assert!(dialled < 1000, "in 5 s it dialled {dialled} keys");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_goes_on_asking_a_liar_forgets_the_addresses_that_it_is_given() {
    let (client, links, advance) = meet_the_liar().await;
    links.tip.get_or_init(|| advance);
    for _ in 0..500 {
        client.latest().await.unwrap_err();
    }
    let (dialled, forgotten) = (links.dialled.lock().len(), links.forgotten.lock().len());
    assert!(dialled > 1000 && dialled - forgotten < 300, "it dialled {dialled} keys, and forgot {forgotten}");
}
