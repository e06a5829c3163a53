//! The one history that really happened: six busy blocks, with a skipped round and an epoch's end.

use std::sync::{Arc, LazyLock};

use fixtures::{Log, found, secret, settings, votes, voting};
use proofs::body::Body;
use proofs::certificate::{Statement, VoteKind};
use proofs::codec::{List, decode};
use proofs::pieces::{Coded, Gathered};
use proofs::settings::Settings;
use proofs::{CertifiedHeader, Key, PeerKey, Round, Shard};
use protocol::dissemination::ShreddedPayload;
use protocol::wire::keeper::ShardUpdate;
use protocol::wire::{Content, Message, Proposal, SeatMessage};

pub const TIP: u64 = 6;
/// A key that was written, folded and written again. Its folder holds two more.
pub const KEY: &str = "dock/0";
/// The peer under attack, the three that it works with, and one that is not enrolled.
const NAMES: [&str; 5] = ["b0.0", "b1.0", "b2.0", "b3.0", "stranger"];

pub static HISTORY: LazyLock<History> = LazyLock::new(History::new);

pub struct History {
    pub log: Log,
    /// From height 0.
    pub headers: Vec<CertifiedHeader>,
    /// The last block's pieces.
    pub coded: Coded,
    /// From height 1.
    pub bodies: Vec<Body>,
    /// What the others said to make each block, in order.
    pub said: Vec<(PeerKey, Message)>,
    pub peers: [PeerKey; 5],
}

pub fn key() -> Key {
    KEY.parse().unwrap()
}

impl History {
    fn new() -> Self {
        let mut log = Log::new(found(&[(1, 1); 4], Settings { epoch_blocks: 4, ..settings() }));
        let peers = NAMES.map(|name| secret(name).peer_key());
        let (mut headers, mut said, mut coded, mut bodies) =
            (vec![CertifiedHeader::genesis(&log.genesis)], Vec::new(), None, Vec::new());
        for height in 1..=TIP {
            log.skipped = u32::from(height == 3);
            let ((pool, opening), batches, parent) = (log.opening(), log.traffic(), log.tip.clone());
            let (epoch, round) = (pool.epoch(), opening.round);
            let mut say = |from, message: SeatMessage| said.push((from, message.into()));
            let certificate = |round, vote_kind| {
                SeatMessage::Certificates(List::first_of([votes(
                    &pool,
                    Statement { epoch, round, vote_kind },
                    0..200,
                )]))
            };
            if log.skipped > 0 {
                say(peers[2], certificate(round.previous(), VoteKind::Skip));
            }
            let committee = pool.committee(round);
            let leader = pool.member(parent.leader(&committee));
            let sealed = ShreddedPayload::new(&committee, &secret(&leader.name), log.payload(&batches));
            say(leader.contact.key, SeatMessage::Shred { shred: sealed.shred(0), relay: false });
            let proposal = Proposal {
                epoch,
                round,
                parent: (
                    if parent.header().epoch == epoch { parent.header().round } else { Round(0) },
                    parent.id,
                ),
                certificates: List::default(),
                content: Some(Content {
                    time: opening.time,
                    lot: opening.lot,
                    payload: sealed.id(),
                    nonces: opening.late.nonces,
                    delay_ms: opening.late.delay_ms,
                }),
            };
            say(leader.contact.key, SeatMessage::Proposal(Arc::new(proposal)));

            let ran = log.decide(&batches);
            let id = ran.block.state.id;
            say(peers[3], SeatMessage::StateDelta(ran.block.step.clone()));
            for voter in 2..4 {
                let statement = Statement { epoch, round, vote_kind: VoteKind::Notarize(id) };
                let vote = statement.sign(log.genesis.id(), &voting(NAMES[voter]));
                say(peers[voter], SeatMessage::Vote { vote, is_resent: false });
            }
            say(peers[3], certificate(round, VoteKind::Notarize(id)));
            // The second block is saved only by the third.
            if height != 2 {
                say(peers[3], certificate(round, VoteKind::Certify(id)));
            }
            let mut gathered = Gathered::new(ran.coded.coding());
            gathered.add(ran.coded.share((0..50).collect())).unwrap();
            bodies.push(decode(&gathered.rebuild().unwrap()).unwrap());
            coded = Some(ran.coded);
            log.push(ran.block);
            headers.push(log.certified(height));
        }
        Self { log, headers, coded: coded.unwrap(), bodies, said, peers }
    }

    pub fn tip(&self) -> &CertifiedHeader {
        &self.headers[TIP as usize]
    }

    /// Anyone but the peer under attack.
    pub fn other(&self, number: u8) -> PeerKey {
        self.peers[1 + usize::from(number % 4)]
    }

    pub fn feed(&self, height: u64) -> ShardUpdate {
        let block = self.log.block(height);
        ShardUpdate::new(&block.state.table, block.runs.as_ref().unwrap(), &[0, 1, 2, 3].map(Shard))
    }

    /// The last block's body.
    /// What a scan of `range` gave at `height`.
    pub fn rows_in(&self, range: &proofs::read::KeyRange, height: proofs::Height) -> Vec<proofs::row::Row> {
        let runs = (1..=height.0.min(TIP)).flat_map(|height| &self.log.block(height).runs);
        let rows = runs.flat_map(|runs| runs.values()).flat_map(proofs::run::Run::rows);
        let newest = std::collections::BTreeMap::from_iter(rows.map(|row| (row.key.clone(), row)));
        range.clone().select(newest.into_values()).collect()
    }

    pub fn body(&self) -> Body {
        self.bodies[TIP as usize - 1].clone()
    }
}
