//! A client that is new, or has slept, and peers that lie to it about checkpoints.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use harborline_client::Config;
use proofs::codec::List;
use proofs::log::ConsistencyProof;
use proofs::provenance::Witnesses;
use proofs::{ClaimedHeader, Contact, Epoch, Header, Height, Leaf, PeerKey, codec};
use protocol::Message;
use protocol::wire::{Advance, Answer, Cannot, Query};

use crate::harness::{Federation, PEERS, Wire, get, peer_key, put};

/// Counts the rosters that arrive, while peers 0 and 1 point their checkpoints at another header. No block store has
/// a header below `kept_from`.
fn watch_rosters(wire: &Wire, kept_from: Height) -> Arc<AtomicU32> {
    let rosters = Arc::new(AtomicU32::new(0));
    let counted = rosters.clone();
    wire.tamper(move |peer, mut message| {
        match &mut message {
            Message::Ask { id, query: Query::Header(old), .. } if *old < kept_from => {
                message = Message::Answer { id: *id, advance: None, answer: Answer::Cannot(Cannot::NotHeld) }
            }
            Message::Answer { answer: Answer::Roster(_), .. } => _ = counted.fetch_add(1, Relaxed),
            Message::Answer { answer: Answer::Checkpoint { route: Some(found), .. }, .. } if peer < 2 => {
                found.1.header.next_pool = Some(proofs::Hash::of("forged", &codec::encode(&found.1)));
            }
            _ => {}
        }
        vec![message]
    });
    rosters
}

#[tokio::test(start_paused = true)]
async fn newcomers_and_sleepers_skip_the_epochs_before_a_landmark() {
    let federation = Federation::with_epochs_of(12).await;
    let ((sleeper, asleep), (napper, napping)) = (federation.broker(0), federation.broker(2));
    put(&sleeper, "dock/a/1", "early").await;
    put(&napper, "dock/a/2", "early").await;
    // The block stores keep over a thousand blocks, and a sleeper skips ahead only once they have dropped its next
    // header.
    federation.reach(Height(15 * 12)).await;
    put(&federation.broker(1).0, "dock/a/1", "late").await;

    let (newcomer, new) = federation.client();
    for (client, wire, kept_from) in
        [(sleeper.client(), &asleep, Height(10 * 12)), (&newcomer, &new, Height(0))]
    {
        let rosters = watch_rosters(wire, kept_from);
        assert_eq!(get(client, "dock/a/1").await.as_deref(), Some("late"));
        assert!(rosters.load(Relaxed) <= 3, "it fetched {rosters:?} rosters");
    }

    napping.tamper(|_, message| {
        let is_checkpoint_sync = matches!(message, Message::Ask { query: Query::Checkpoint { .. }, .. });
        assert!(!is_checkpoint_sync, "a client that can walk looked for a landmark");
        vec![message]
    });
    assert_eq!(get(napper.client(), "dock/a/1").await.as_deref(), Some("late"));
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_with_only_genesis_skips_epochs_though_half_of_the_first_pool_is_silent() {
    let federation = Federation::with_epochs_of(12).await;
    federation.reach(Height(8 * 12)).await;
    let (newcomer, wire) = federation.client();
    let rosters = Arc::new(AtomicU32::new(0));
    let counted = rosters.clone();
    wire.tamper(move |peer, message| {
        let is_heard = peer >= 2;
        let is_roster = matches!(message, Message::Answer { answer: Answer::Roster(_), .. });
        counted.fetch_add(u32::from(is_heard && is_roster), Relaxed);
        Vec::from_iter(is_heard.then_some(message))
    });
    newcomer.latest().await.unwrap();
    assert!(rosters.load(Relaxed) <= 3, "it fetched {rosters:?} rosters");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_may_not_leap_catches_up_though_the_walk_outlasts_its_patience() {
    let federation = Federation::with_epochs_of(2).await;
    federation.reach(Height(2 * 60)).await;
    let newcomer = || {
        let patience = Duration::from_millis(60);
        let (client, wire) =
            federation.client_with(Config { patience, ..Config::new(federation.genesis.clone()) });
        wire.tamper(|_, mut message| {
            if let Message::Answer { answer: Answer::Checkpoint { route, .. }, .. } = &mut message {
                *route = None;
            }
            vec![message]
        });
        client
    };
    assert!(newcomer().latest().await.is_err());
    assert!(newcomer().catch_up().await.unwrap().height >= Height(2 * 60));

    let (cut_off, wire) = federation.client();
    wire.tamper(|_, _| Vec::new());
    assert!(cut_off.catch_up().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn walks_that_overlap_stop_at_a_false_roster_or_header_and_go_on_once_peers_tell_the_truth() {
    let federation = Federation::with_epochs_of(2).await;
    federation.reach(Height(2 * 40)).await;
    let (spoilt, opening, closing) = (proofs::Epoch(17), Height(2 * 16), Height(2 * 17));
    let honest = federation.client().0;
    let header = honest.header(closing).await.unwrap();
    let pool = honest.committee(&header).await.unwrap().pool().digest();
    for is_of_rosters in [true, false] {
        let patience = Duration::from_secs(5);
        let (client, wire) =
            federation.client_with(Config { patience, ..Config::new(federation.genesis.clone()) });
        let lie = |is_lying: bool| {
            wire.tamper(move |_, mut message| {
                match &mut message {
                    Message::Answer { answer: Answer::Checkpoint { route, .. }, .. } => *route = None,
                    Message::Answer { answer: Answer::Roster(roster), .. } if roster.epoch == spoilt => {
                        roster.seed.0[0] ^= u8::from(is_lying && is_of_rosters)
                    }
                    Message::Answer { advance: Some(advance), .. } if is_lying && !is_of_rosters => {
                        let header = &mut advance.header.leaf.header;
                        header.load ^= if header.height == closing { 1 } else { 0 };
                    }
                    _ => {}
                }
                vec![message]
            })
        };
        lie(true);
        let (one, other) = tokio::join!(client.latest(), client.latest());
        assert!(one.is_err() && other.is_err());
        assert_eq!(client.tip().height, opening);
        lie(false);
        assert!(client.latest().await.unwrap().height >= Height(2 * 40));
        assert_eq!(client.header(closing).await.unwrap().id(), header.id());
        assert_eq!(client.committee(&header).await.unwrap().pool().digest(), pool);
    }
}

#[tokio::test(start_paused = true)]
async fn a_walk_ends_in_time_though_three_peers_of_four_spoil_what_is_asked_ahead() {
    let federation = Federation::with_epochs_of(2).await;
    federation.reach(Height(2 * 40)).await;
    let closing = federation.client().0.header(Height(2 * 30)).await.unwrap();
    for (honest, lie) in (0..4).flat_map(|honest| (0..4).map(move |lie| (honest, lie))) {
        let contacts =
            (0..4).map(|nth| Contact { key: peer_key(nth), address: Default::default() }).collect();
        let patience = Duration::from_secs(5);
        let (client, wire) =
            federation.client_with(Config { patience, contacts, ..Config::new(federation.genesis.clone()) });
        wire.tamper(move |peer, mut message| {
            match &mut message {
                Message::Answer { answer: Answer::Checkpoint { route, .. }, .. } => *route = None,
                _ if peer == honest => {}
                Message::Ask { id, query: Query::Roster(epoch), .. } if epoch.0 % 7 == 0 => match lie {
                    0 => return Vec::new(),
                    1 => *epoch = epoch.next(),
                    2 => {
                        let answer = Answer::Cannot(Cannot::NotHeld);
                        message = Message::Answer { id: *id, advance: None, answer }
                    }
                    _ => {}
                },
                Message::Answer { advance: Some(advance), .. } if lie == 3 => advance.consistency = None,
                Message::Ask { query: Query::Consistency { .. }, .. } => return Vec::new(),
                _ => {}
            }
            vec![message]
        });
        assert!(client.latest().await.unwrap().height >= Height(2 * 40), "lie {lie} beside {honest}");
        assert_eq!(client.header(closing.height).await.unwrap().id(), closing.id());
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_whose_only_contact_falls_silent_in_a_walk_turns_to_the_pool_that_it_has_reached() {
    let federation = Federation::with_epochs_of(4).await;
    federation.add_peer().await;
    federation.reach(Height(4 * 40)).await;
    // The first pool has gone, but for the contact. That begins to answer at once, or after the pool has been asked.
    for slow_for in [0, 4, 9].map(Duration::from_secs) {
        let contacts = vec![Contact { key: peer_key(0), address: Default::default() }];
        let patience = Duration::from_secs(30);
        let (client, wire) =
            federation.client_with(Config { patience, contacts, ..Config::new(federation.genesis.clone()) });
        let (wakes, mut has_gone) = (tokio::time::Instant::now() + slow_for, false);
        wire.tamper(move |peer, mut message| {
            match &mut message {
                Message::Answer { answer: Answer::Checkpoint { route, .. }, .. } => *route = None,
                Message::Ask { query: Query::Roster(epoch), .. } => has_gone |= epoch.0 >= 35,
                _ => {}
            }
            let is_there = peer == PEERS || peer == 0 && !has_gone && tokio::time::Instant::now() >= wakes;
            Vec::from_iter(is_there.then_some(message))
        });
        let latest = client.latest().await;
        let reached = client.tip().epoch;
        let latest = latest.unwrap_or_else(|error| panic!("after {slow_for:?}, at {reached:?}: {error}"));
        assert!(latest.height >= Height(4 * 40));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_began_at_a_pin_shows_that_blocks_votes_in_its_receipts_and_to_an_audit() {
    let federation = Federation::with_epochs_of(12).await;
    federation.reach(Height(40)).await;
    let pinned = federation.client().0.header(Height(24)).await.unwrap();
    let pin = Some(proofs::CertifiedHeader::vouched(pinned.leaf().clone(), pinned.id()).unwrap());
    let invited =
        || federation.client_with(Config { pin: pin.clone(), ..Config::new(federation.genesis.clone()) }).0;
    let client = invited();
    let provenance = client.provenance(&client.latest().await.unwrap()).await.unwrap();
    provenance.verify(&federation.genesis, Witnesses::Doubted).unwrap();
    assert!(invited().header(Height(24)).await.unwrap().is_sealed());
    assert!(invited().block(Height(24)).await.unwrap().0.is_sealed());
}

#[tokio::test(start_paused = true)]
async fn a_receipt_verifies_with_no_network_however_late_its_block() {
    let federation = Federation::with_epochs_of(2).await;
    federation.reach(Height(2 * 258)).await;
    let (client, _) = federation.client();
    let provenance = client.provenance(&client.latest().await.unwrap()).await.unwrap();
    provenance.verify(&federation.genesis, Witnesses::Doubted).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_late_receipt_shows_only_the_epochs_around_a_change_of_voters() {
    let federation = Federation::with_epochs_of(2).await;
    federation.reach(Height(2 * 40)).await;
    federation.add_peer().await;
    federation.reach(Height(2 * 258)).await;
    let (client, _) = federation.client();
    let latest = client.latest().await.unwrap();
    assert_eq!(client.pool(latest.epoch).await.unwrap().members().len(), 5);
    let provenance = client.provenance(&latest).await.unwrap();
    assert!(provenance.epochs.len() < 20, "it shows {} epochs", provenance.epochs.len());
    assert_eq!(provenance.verify(&federation.genesis, Witnesses::Doubted).unwrap().header.id(), latest.id());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it rests on a landmark")]
async fn a_late_receipt_of_an_earlier_protocol_version_verifies_with_no_network() {
    let federation = Federation::on_version_1_with_epochs_of(2).await;
    federation.reach(Height(2 * 258)).await;
    let (client, _) = federation.client();
    let provenance = client.provenance(&client.latest().await.unwrap()).await.unwrap();
    provenance.verify(&federation.genesis, Witnesses::Doubted).unwrap();
}

/// Otherwise a liar could silence those who would object to its checkpoint.
#[tokio::test(start_paused = true)]
async fn a_guide_cannot_change_the_address_at_which_a_landmark_is_to_be_seconded() {
    let federation = Federation::with_epochs_of(12).await;
    federation.reach(Height(6 * 12)).await;
    let at = |key, address: &str| Contact { key, address: address.parse().unwrap() };
    let own = at(PeerKey([7; 32]), "own:1");
    let config = Config { own_peer: Some(own.clone()), ..Config::new(federation.genesis.clone()) };
    let (newcomer, wire) = federation.client_with(config);
    let mut referral = Some(List::first_of([at(own.key, "nowhere:1"), at(peer_key(0), "host0:1")]));
    wire.tamper(move |_, mut message| {
        if let Message::Answer { answer: answer @ Answer::Checkpoint { .. }, .. } = &mut message
            && let Some(members) = referral.take()
        {
            *answer = Answer::Checkpoint { route: None, members };
        }
        vec![message]
    });
    newcomer.latest().await.unwrap();

    let mut asked = wire.strays.lock().clone();
    asked.retain(|(_, message)| matches!(message, Message::Ask { query: Query::Tip, .. }));
    assert!(!asked.is_empty() && asked.iter().all(|(to, _)| *to == own), "{asked:?}");
}

/// Found by `torture --churn`: once the founders had gone, a gateway's first request failed.
#[tokio::test(start_paused = true)]
async fn a_newcomer_gets_an_old_header_that_only_the_archive_has() {
    let federation = Federation::with_epochs_of(12).await;
    federation.reach(Height(6 * 12)).await;
    let (newcomer, wire) = federation.client();
    wire.tamper(|_, message| match message {
        Message::Ask { id, query: Query::Header(Height(2)), .. } => {
            vec![Message::Answer { id, advance: None, answer: Answer::Cannot(Cannot::NotHeld) }]
        }
        message => vec![message],
    });
    assert_eq!(newcomer.header(Height(2)).await.unwrap().height, Height(2));
}

/// Peers answer as if they had all joined at height `joined`, and so had older headers only in their vaults.
fn as_if_joined_at(wire: &Wire, joined: Height) {
    wire.tamper(move |_, mut message| {
        match &mut message {
            Message::Ask { id, query: Query::Header(old) | Query::Consistency { old, .. }, .. }
                if *old < joined =>
            {
                message = Message::Answer { id: *id, advance: None, answer: Answer::Cannot(Cannot::NotHeld) }
            }
            Message::Answer { advance: Some(advance), .. } => {
                _ = advance.consistency.take_if(|(old, _)| *old < joined)
            }
            _ => {}
        }
        vec![message]
    });
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_that_outlasts_every_peer_moves_only_to_a_log_that_extends_its_own() {
    // The same keys run twice, so both logs have checkpoints that every broker has signed.
    let (ours, theirs) = futures::join!(Federation::with_epochs_of(12), Federation::with_epochs_of(12));
    let (sleeper, wire) = ours.broker(0);
    put(&sleeper, "dock/a/1", "confirmed").await;
    let asleep_at = sleeper.client().tip().id();
    wire.tamper(|_, _| Vec::new());
    futures::join!(ours.reach(Height(15 * 12)), theirs.reach(Height(15 * 12)));

    as_if_joined_at(&wire, Height(10 * 12));
    wire.move_to(&theirs);
    assert!(sleeper.client().latest().await.is_err());
    assert_eq!(sleeper.client().tip().id(), asleep_at);

    wire.move_to(&ours);
    assert_eq!(get(sleeper.client(), "dock/a/1").await.as_deref(), Some("confirmed"));
}

#[tokio::test(start_paused = true)]
async fn no_peer_can_make_up_the_opening_of_an_epoch_that_the_client_has_not_reached() {
    let federation = Federation::with_epochs_of(12).await;
    let (client, wire) = federation.client();
    let tip = client.latest().await.unwrap();
    federation.reach(Height(14)).await;
    let child = |parent: &Leaf| {
        let header = Header { height: parent.header.height.next(), ..parent.header.clone() };
        (header.height <= Height(12)).then(|| Leaf { header, before: parent.after() })
    };
    let branch = Vec::from_iter(std::iter::successors(Some(tip.leaf().clone()), child));
    let forged = Box::new(Advance {
        header: ClaimedHeader { leaf: branch.last().unwrap().clone(), ..tip.sealed().clone() },
        consistency: Some((
            tip.height,
            ConsistencyProof::from_leaves(tip.height, Height(12), &branch).unwrap(),
        )),
    });
    let mut liar = None;
    wire.tamper(move |peer, message| match message {
        Message::Ask { id, query: Query::Header(Height(12)), .. } if *liar.get_or_insert(peer) == peer => {
            vec![Message::Answer { id, advance: Some(forged.clone()), answer: Answer::Header }]
        }
        message => vec![message],
    });
    let saved = federation.client().0.header(Height(12)).await.unwrap();
    assert_eq!(client.opening(Epoch(2)).await.unwrap(), saved.id());
}
