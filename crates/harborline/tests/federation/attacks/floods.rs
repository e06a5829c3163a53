//! Floods and slow callers. Each goes on until honest brokers have been through a whole workload, and until one that
//! calls for the first time has had a write saved by each peer without once being rejected.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use links::Channel;
use proofs::certificate::{Statement, VoteKind};
use proofs::codec::{self, List};
use proofs::outcome::Verdict;
use proofs::transaction::{Offer, Transaction, WINDOW_BLOCKS};
use proofs::{Epoch, Height, Time};
use protocol::wire::keeper::At;
use protocol::wire::{AskId, Message, Query, SeatMessage, keeper};

use super::forgeries::parts;
use super::{Caller, Finish, HONEST, ROGUE, Siege, allow_many_files, anyone, false_child, feed, submit};
use crate::harness::eventually;

const STRANGERS: usize = 64;
/// Each caller sends each peer its next messages this often, whether or not the last were answered.
const BEAT: Duration = Duration::from_millis(200);

impl Siege {
    fn strangers(&self) -> Vec<Caller> {
        (0..STRANGERS).map(|_| self.stranger()).collect()
    }

    fn flood(&self, callers: &[Caller], next: impl FnMut() -> Vec<Message> + Send) {
        self.flood_and(callers, next, |_| {});
    }

    /// `also` is done at a peer after each newcomer's write there.
    fn flood_and(
        &self,
        callers: &[Caller],
        mut next: impl FnMut() -> Vec<Message> + Send,
        also: impl Fn(usize),
    ) {
        let (is_over, (began, has_begun)) = (AtomicBool::new(false), mpsc::channel());
        let flood = || {
            while !is_over.load(Ordering::Relaxed) {
                let messages = Vec::from_iter(next().iter().map(|each| Bytes::from(codec::encode(each))));
                for Caller { links, peers, .. } in callers {
                    for peer in peers {
                        messages.iter().for_each(|bytes| links.send(peer, Channel::Urgent, bytes.clone()));
                    }
                }
                thread::sleep(BEAT);
                _ = began.send(());
            }
        };
        thread::scope(|scope| {
            let _finish = Finish(&is_over);
            scope.spawn(flood);
            (0..5).for_each(|_| has_begun.recv().unwrap());
            self.endure(|has_booked| self.serve_newcomers(has_booked, also));
        });
        for name in ["node_seconds_total", "node_job_seconds_total", "keeper_seconds_total"] {
            println!("{name}: {}", self.federation.peers[0].metric(name));
        }
    }

    fn serve_newcomers(&self, has_booked: &AtomicBool, also: impl Fn(usize)) {
        for turn in (0..).take_while(|turn| *turn < HONEST || !has_booked.load(Ordering::Relaxed)) {
            let write = self.write(&self.writer(0), "@b0/new/comer", Some(&"x".repeat(2000)));
            assert_eq!(self.verdict(turn % HONEST, &write), Ok(Verdict::Committed { choice: 0 }));
            also(turn % HONEST);
        }
    }

    /// They name an honest broker as their signer.
    fn forgeries(&self, count: usize) -> Vec<Transaction> {
        let (model, named) = (self.write(&anyone(), "@b0/a/b", None), self.writer(0));
        (0..count)
            .map(|_| self.forge(&named, &Offer { nonce: rand::random(), ..model.offer() }, &model))
            .collect()
    }
}

#[test]
fn strangers_with_forged_transactions_crowd_out_no_broker() {
    let siege = Siege::start("");
    siege.flood(&siege.strangers(), || vec![submit(siege.forgeries(1024))]);
}

#[test]
fn a_broker_that_has_been_believed_crowds_out_no_other_with_forgeries() {
    let siege = Siege::start("");
    let (callers, rogue) = (siege.strangers(), siege.writer(ROGUE));
    for (caller, peer) in callers.iter().flat_map(|caller| (0..HONEST).map(move |peer| (caller, peer))) {
        caller.send(peer, &submit([siege.write(&rogue, "@b4/a/b", None)]));
    }
    callers.iter().for_each(|caller| {
        caller.receive(|message| matches!(message, Message::Receipts { .. }).then_some(()))
    });
    siege.flood(&callers, || vec![submit(siege.forgeries(1024))]);
}

#[test]
fn a_broker_with_many_links_and_sound_transactions_takes_only_its_share() {
    let siege = Siege::start("");
    let (rogue, value) = (siege.writer(ROGUE), "x".repeat(4000));
    siege.flood(&Vec::from_iter((0..4).map(|_| siege.stranger())), || {
        let height = siege.height();
        let write = |_| siege.sign(&rogue, Siege::offer(height, "@b4/a/b", Some(&value)));
        (0..4).map(|_| submit((0..128).map(write))).collect()
    });
}

/// The log is public, and holds any number of a broker's old transactions. Here they are signed as they are needed.
#[test]
fn a_brokers_old_transactions_do_not_use_up_its_share() {
    let siege = Siege::start("");
    let (victim, value) = (siege.writer(0), "x".repeat(16_000));
    eventually("the first block is out of the window", || {
        siege.federation.peers[0].put(serde_json::json!({"@b0/clock/tick": "tock"}));
        (siege.height().0 > WINDOW_BLOCKS + 2).then_some(())
    });
    let old = |_| siege.sign(&victim, Siege::offer(Height(0), "@b0/a/b", Some(&value)));
    siege.flood(&[siege.stranger()], || (0..8).map(|_| submit((0..32).map(old))).collect());
}

#[test]
fn a_spent_invitation_does_not_use_up_its_brokers_share() {
    let siege = Siege::start("");
    let (spent, expired) = (anyone(), anyone());
    let terms = (
        siege.terms(0, &spent),
        proofs::registry::InvitationRights { expires: Time(1), ..siege.terms(0, &expired) },
    );
    let joins =
        [(&spent, siege.join(&spent, terms.0, None)), (&expired, siege.join(&expired, terms.1, None))];
    assert_eq!(
        siege.verdict(0, &siege.act(&spent, joins[0].1.clone())),
        Ok(Verdict::Committed { choice: 0 })
    );
    siege.flood(&[siege.stranger()], || {
        let height = siege.height();
        let again = |(code, join): &(&_, proofs::registry::Action)| {
            siege.sign(code, Offer::to_act(rand::random(), height, join.clone()))
        };
        vec![submit(joins.iter().cycle().take(400).map(again))]
    });
}

/// Each of these is a few bytes to ask, and as dear to answer as anything is.
fn dear_queries(siege: &Siege) -> Vec<Message> {
    let folder = "dock/past/000000000/".parse::<proofs::Folder>().unwrap();
    let list = keeper::Query::List { folder, after: None, limit: u16::MAX, at: At::AtLeast(Height(0)) };
    let chunk = keeper::Query::Chunk {
        shard: proofs::Shard(0),
        tree: siege.genesis.founding().imported[0],
        after: None,
    };
    let sought = siege.write(&anyone(), "dock/a", None).id(siege.genesis.id());
    let queries = [
        Query::Keeper(list),
        Query::Keeper(chunk),
        Query::Headers { from: Height(1) },
        Query::Roster(Epoch(1)),
        Query::Genesis,
        Query::Outcome { id: sought, after: Height(1) },
    ];
    queries.map(|query| Message::Ask { id: AskId(0), known: Height(0), query }).into()
}

#[test]
fn strangers_who_ask_for_much_and_read_nothing_keep_no_one_waiting() {
    let siege = Siege::start("--keys 40000 --shards 2");
    let deaf = |_| {
        let config = links::Config::new(anyone(), siege.genesis.id());
        // A mere stranger would be refused the dearest answers.
        siege
            .caller_with(config, mpsc::channel().1, |_| std::future::pending())
            .reading_as(&siege, &siege.writer(ROGUE))
    };
    // Small messages take none of the memory that strangers share.
    let write_and_read_much = |peer| {
        let mut offer = Siege::offer(siege.height(), "@b0/large/a", Some(&"x".repeat(16_000)));
        offer.common.writes = List::first_of(vec![offer.common.writes[0].clone(); 40]);
        assert_eq!(
            siege.verdict(peer, &siege.sign(&siege.writer(0), offer)),
            Ok(Verdict::Committed { choice: 0 })
        );
        let (reader, keys) =
            (siege.stranger().reading_as(&siege, &siege.writer(0)), ["@b0/large/a".parse().unwrap()]);
        let read = keeper::Query::Read {
            keys: List::first_of(keys),
            at: At::AtLeast(Height(0)),
            known: Default::default(),
        };
        let ask = Message::Ask { id: AskId(0), known: Height(0), query: Query::Keeper(read) };
        (0..40).for_each(|_| reader.send(peer, &ask));
        let mut answers = 0;
        reader.receive(|_| {
            answers += 1;
            (answers == 40).then_some(())
        });
    };
    siege.flood_and(&Vec::from_iter((0..STRANGERS).map(deaf)), || dear_queries(&siege), write_and_read_much);
}

#[test]
fn callers_who_never_finish_keep_no_one_from_the_port() {
    let siege = Siege::start("");
    allow_many_files();
    let slow = |_| {
        let config = links::Config::new(anyone(), siege.genesis.id());
        siege
            .caller(links::Config { limit: std::num::NonZero::new(200_000).map(links::Limit::new), ..config })
    };
    let (slow, mut sockets) = (Vec::from_iter((0..STRANGERS).map(slow)), std::collections::VecDeque::new());
    for Caller { links, peers, .. } in &slow {
        let long = Bytes::from(vec![0; links::STRANGER_MESSAGE_BYTES_MAX]);
        peers.iter().for_each(|peer| (0..8).for_each(|_| links.send(peer, Channel::Bulk, long.clone())));
    }
    // More than a peer lets shake hands at once, each stuck in the first record of its handshake.
    let port = siege.federation.peers[0].setting("listen");
    siege.flood(&[], || {
        for _ in 0..300 {
            let mut socket = TcpStream::connect(&port).unwrap();
            _ = socket.write_all(b"\x16\x03\x01\x20\x00\x01");
            sockets.push_back(socket);
        }
        sockets.drain(..sockets.len().saturating_sub(1500));
        Vec::new()
    });
}

/// Headers that need a pairing to be found false, and votes that spoil a sum.
fn false_claims(siege: &Siege, asker: &Caller) -> Vec<Message> {
    let mut child = false_child(&asker.tip(0));
    child.votes.statement.round = child.votes.statement.round.next();
    let grandchild = false_child(&child);
    let mut vote = Statement { vote_kind: VoteKind::Skip, ..child.votes.statement }
        .sign(siege.genesis.id(), &siege.voting(ROGUE));
    vote.statement.vote_kind = VoteKind::Notarize(child.leaf.id());
    let headers = protocol::wire::Answer::Headers(List::first_of([child.clone()]));
    vec![
        SeatMessage::Certificates(List::first_of([child.votes; 8])).into(),
        SeatMessage::Vote { vote, is_resent: true }.into(),
        Message::Answer { id: AskId(2), advance: None, answer: headers },
        feed(child),
        feed(grandchild),
    ]
}

#[test]
fn strangers_who_speak_as_seats_hold_up_no_round() {
    let siege = Siege::start("");
    let asker = siege.stranger();
    siege.flood(&siege.strangers(), || vec![false_claims(&siege, &asker); 4].concat());
}

#[test]
fn a_member_with_false_headers_and_votes_holds_up_no_round() {
    let siege = Siege::start("");
    let asker = siege.stranger();
    siege.flood(&[siege.rogue()], || vec![false_claims(&siege, &asker); 500].concat());
}

#[test]
fn a_member_that_sends_one_batch_again_and_again_holds_up_no_round() {
    let siege = Siege::start("");
    let rogue = siege.writer(ROGUE);
    let never =
        Vec::from_iter((0..4096).map(|_| siege.sign(&rogue, Siege::offer(Height(1 << 40), "@b4/a/b", None))));
    siege.flood(&[siege.rogue()], || {
        let last = siege.stranger().tip(0).leaf.header.round;
        (0..3).flat_map(|_| parts(last, never.clone())).collect()
    });
}
