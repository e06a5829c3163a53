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

/// If `changes` take away any peer's last relay, all peers that then have none. A relay that was retired earlier may still be
/// running, so its peers answer a call.
pub fn cut_off(brokers: &Brokers, changes: &Changes) -> BTreeSet<PeerKey> {
    let [gone, left] = [true, false].map(|wanted| {
        let found = peers(brokers, changes).filter(|(_, goes)| *goes == wanted);
        BTreeSet::from_iter(found.filter_map(|(peer, _)| dialled_at(peer)))
    });
    let names_any = |peer: &Peer, of: &BTreeSet<String>| relays_of(peer).iter().any(|it| of.contains(*it));
    let behind_nat = peers(brokers, changes).map(|(peer, _)| peer).filter(|peer| !relays_of(peer).is_empty());
    let cut_off = Vec::from_iter(behind_nat.filter(|peer| !names_any(peer, &left)));
    let adds_any = cut_off.iter().any(|peer| names_any(peer, &gone));
    cut_off.iter().filter(|_| adds_any).map(|peer| peer.key).collect()
}

fn relays_of(peer: &Peer) -> Vec<&str> {
    links::relays_of(peer.address.as_deref().unwrap_or_default())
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
            let new = card.address.as_ref().map(|address| with_ready_mark(address, false).to_string());
            *named == id && new.is_some() && new != dialled_at(peer)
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
