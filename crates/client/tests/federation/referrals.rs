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
use protocol::message::{Advance, Answer, Cannot, Question};
use tokio::time::sleep;

use crate::harness::{Federation, peer_key};

/// Links on which peer 0 names three new members whenever it is asked for a landmark, and no one else can be reached.
#[derive(Clone)]
struct Referrals {
    inbox: Arc<OnceLock<Inbox>>,
    dialled: Arc<Mutex<BTreeSet<PeerKey>>>,
}

impl Transport for Referrals {
    fn send(&self, to: &Contact, message: Message) {
        let (inbox, to) = (self.inbox.get().unwrap().clone(), to.key);
        let Message::Ask { id, question, .. } = message else { return };
        self.dialled.lock().insert(to);
        let named = |nth: u8| Contact {
            key: PeerKey(Hash::of("named", &(id.0, nth)).0),
            address: "127.0.0.1:1".parse().unwrap(),
        };
        let answer = match question {
            Question::Landmark { .. } => {
                Answer::Landmark { route: None, members: List::first_of((0..3).map(named)) }
            }
            _ => Answer::Cannot(Cannot::NotHeld),
        };
        tokio::spawn(async move {
            match to == peer_key(0) {
                true => inbox.heard(to, Message::Answer { id, advance: None, answer }),
                false => inbox.link_down(to, links::Fault::Idle),
            }
        });
    }

    fn time(&self) -> Time {
        Time(0)
    }
}

/// Real links keep every address that they are given, for good.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "in 5 s it dialled")]
async fn a_liar_cannot_make_an_idle_client_learn_addresses_without_end() {
    let genesis = Federation::start().await.genesis;
    let links = Referrals { inbox: Arc::default(), dialled: Arc::default() };
    let config = Config { patience: Duration::from_secs(1), ..Config::new(genesis) };
    let (client, inbox) = Client::over(config, links.clone(), [1; 32]).unwrap();
    links.inbox.get_or_init(|| inbox.clone());
    client.latest().await.unwrap_err();

    let mut header = client.tip().sealed().clone();
    let before = (1u64 << 20, List::<Hash, 64>::first_of([Hash::ZERO]));
    (header.leaf.header.height, header.leaf.before) =
        (Height(before.0), codec::decode(&codec::encode(&before)).unwrap());
    let (advance, outcomes) =
        (Box::new(Advance { header, consistency: None }), Outcomes::default().tree().prove(&[]));
    for _ in 0..5000 {
        let unasked = Message::Receipts { advance: advance.clone(), outcomes: outcomes.clone() };
        inbox.heard(peer_key(0), unasked);
        sleep(Duration::from_millis(1)).await;
    }
    let dialled = links.dialled.lock().len();
    assert!(dialled < 1000, "in 5 s it dialled {dialled} keys");
}
