//! Which peers behind NAT a change of members would leave with no relay.
//!
//! Their links outlive the relay, so the harm shows only at their next start.

use std::collections::{BTreeMap, BTreeSet};

use proofs::registry::{Peer, Registry, SeatChange, with_ready_mark};
use proofs::{BrokerId, PeerId, PeerKey};

type Brokers = BTreeMap<BrokerId, Registry>;
type Changes = [(BrokerId, SeatChange)];

/// Whether `changes` take away a peer of `brokers` that can be dialled. The registry does not say whether it relays.
pub fn may_lose_any(brokers: &Brokers, changes: &Changes) -> bool {
    peers(brokers, changes).any(|(peer, goes)| goes && dialled_at(peer).is_some())
}

/// The peers that name a relay which `changes` take away, and none that stays.
pub fn cut_off(brokers: &Brokers, changes: &Changes) -> BTreeSet<PeerKey> {
    let [gone, left] = [true, false].map(|wanted| {
        let found = peers(brokers, changes).filter(|(_, goes)| *goes == wanted);
        BTreeSet::from_iter(found.filter_map(|(peer, _)| dialled_at(peer)))
    });
    let is_cut_off = |peer: &&Peer| {
        let relays = links::relays_of(peer.address.as_deref().unwrap_or_default());
        relays.iter().any(|it| gone.contains(*it)) && !relays.iter().any(|it| left.contains(*it))
    };
    peers(brokers, changes).map(|(peer, _)| peer).filter(is_cut_off).map(|peer| peer.key).collect()
}

/// Each peer, and whether `changes` take it away.
fn peers<'a>(brokers: &'a Brokers, changes: &'a Changes) -> impl Iterator<Item = (&'a Peer, bool)> {
    brokers.iter().flat_map(move |(broker, own)| {
        let goes =
            move |id, peer| changes.iter().any(|(of, change)| of == broker && takes_away(change, id, peer));
        own.peers_of(*broker).map(move |(id, entry)| (&entry.peer, goes(id, &entry.peer)))
    })
}

fn takes_away(change: &SeatChange, id: PeerId, peer: &Peer) -> bool {
    match change {
        SeatChange::Unseat(named) => *named == id,
        SeatChange::Replace(named, card) => {
            *named == id && card.address.is_some() && card.address != peer.address
        }
        SeatChange::Resign | SeatChange::Stake(0) => true,
        SeatChange::Standby(..) | SeatChange::Stake(_) => false,
    }
}

/// The peer's address as others name it for a relay, unless the peer is itself behind NAT.
fn dialled_at(peer: &Peer) -> Option<String> {
    let address = peer.address.as_ref().filter(|address| links::relays_of(address).is_empty())?;
    Some(with_ready_mark(address, false).to_string())
}
