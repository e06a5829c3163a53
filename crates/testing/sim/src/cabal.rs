//! What the liars' peers overhear for each other, and what they keep from everyone else.

use std::collections::BTreeSet;

use proofs::transaction::Transaction;
use proofs::{Folder, PeerKey};
use protocol::wire::{Message, Query, SeatMessage, keeper};

use crate::Plan;
use crate::kinds::Scheme;

/// How much of each kind is kept until a scheme uses it.
const LEAKS_MAX: usize = 16;

pub struct Cabal {
    keys: BTreeSet<PeerKey>,
    /// What honest clients have lately submitted, and which open folders they have read.
    pub transactions: Vec<Transaction>,
    pub folders: Vec<Folder>,
}

impl Cabal {
    pub fn new(plan: &Plan) -> Self {
        let liars = (0..plan.peers.len()).filter(|peer| plan.peers[*peer].is_faulty);
        let keys = liars.map(|peer| plan.secrets(peer).0.peer_key()).collect();
        Self { keys, transactions: Vec::new(), folders: Vec::new() }
    }

    /// Overhears a message to a liar with these `schemes`. Returns the scheme that keeps it from that liar's node.
    pub fn receive(&mut self, schemes: &[Scheme], from: PeerKey, message: &Message) -> Option<Scheme> {
        let mut censors = |scheme: &Scheme| match (scheme, message) {
            (Scheme::CensorHeartbeats, Message::Relay(_)) => true,
            (Scheme::CensorHeartbeats, Message::Submit { transactions, .. }) => {
                transactions.iter().any(|each| each.transaction.action().is_some())
            }
            (Scheme::StarveKeepers, Message::Ask { query, .. }) => matches!(
                query,
                Query::Feed { .. }
                    | Query::Segments { .. }
                    | Query::Keeper(
                        keeper::Query::Runs { .. }
                            | keeper::Query::Chunk { .. }
                            | keeper::Query::ChunkSince { .. }
                    )
            ),
            (Scheme::StarveKeepers, Message::Seat(SeatMessage::Fold(_))) => true,
            (Scheme::Frame, Message::Submit { transactions, .. }) => {
                self.transactions.extend(transactions.iter().map(|each| each.transaction.clone()));
                self.transactions.truncate(LEAKS_MAX);
                false
            }
            (Scheme::Shadow, Message::Ask { query: Query::Keeper(keeper::Query::Read { keys, .. }), .. }) => {
                self.folders
                    .extend(keys.iter().filter(|key| key.namespace() == "dock").map(|key| key.folder()));
                self.folders.truncate(LEAKS_MAX);
                false
            }
            _ => false,
        };
        schemes.iter().copied().filter(|_| !self.keys.contains(&from)).find(|scheme| censors(scheme))
    }

    /// Whether a liar with these `schemes` keeps back what its node would send.
    pub fn withholds(&self, schemes: &[Scheme], to: &[PeerKey], message: &Message) -> bool {
        schemes.contains(&Scheme::StarveKeepers)
            && matches!(message, Message::Feed { .. } | Message::Backlog { .. })
            && !to.iter().any(|key| self.keys.contains(key))
    }
}
