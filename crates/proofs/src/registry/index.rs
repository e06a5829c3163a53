//! Ways to find peers without looking at them all. They follow from the rows, and are changed only with them.

use std::sync::Arc;

use imbl::{HashMap, OrdSet};

use super::stake_line::Lines;
use super::{Entry, Presence, Registry, Rows};
use crate::seats::SEATS;
use crate::{BrokerId, Height, PeerId, PeerKey, Protocol, Writer};

pub const ANYONE: [PeerId; 2] = [PeerId(0), PeerId(u32::MAX)];
/// A peer that has been absent for this many blocks is called, in case all the peers that it knows have gone.
const CALL_AFTER_BLOCKS: u64 = 256;
/// No peer is called more often than this.
const CALL_GAP_BLOCKS: u32 = 64;

#[derive(Clone, Debug, Default)]
pub struct Index {
    /// With whether each may write, so that a booking needs one look.
    pub keys: HashMap<PeerKey, (Writer, bool)>,
    by_broker: OrdSet<(BrokerId, PeerId)>,
    /// These four hold only the peers that are present.
    pub by_presence: OrdSet<(Presence, PeerId)>,
    pub by_load: OrdSet<(BrokerId, u32, PeerId)>,
    by_seat: OrdSet<(u8, PeerId)>,
    pub by_readiness: OrdSet<(Protocol, PeerId)>,
    pub(super) lines: Arc<Lines>,
}

fn seat(id: PeerId) -> u8 {
    (id.0 as usize % SEATS) as u8
}

/// Moves one item, if it has changed.
fn refile<T: Ord + Clone>(set: &mut OrdSet<T>, [old, new]: [Option<T>; 2]) {
    if old != new {
        old.and_then(|old| set.remove(&old));
        new.and_then(|new| set.insert(new));
    }
}

impl Index {
    fn change(&mut self, id: PeerId, entries: [Option<&Entry>; 2]) {
        let keys = entries.map(|entry| {
            entry.map(|Entry { peer, .. }| {
                (peer.key, (Writer { broker: peer.broker, peer: id }, peer.may_write))
            })
        });
        if let [old, new] = keys
            && old != new
        {
            old.and_then(|(key, _)| self.keys.remove(&key));
            self.keys.extend(new);
        }
        refile(&mut self.by_broker, entries.map(|entry| Some((entry?.peer.broker, id))));
        let present = entries.map(|entry| entry.filter(|entry| entry.presence.is_present()));
        if present[0].is_some() != present[1].is_some() {
            self.lines = Arc::default();
        }
        refile(&mut self.by_presence, present.map(|entry| Some((entry?.presence, id))));
        refile(&mut self.by_load, present.map(|entry| Some((entry?.peer.broker, entry?.load(), id))));
        refile(&mut self.by_readiness, present.map(|entry| Some((entry?.readiness(), id))));
        refile(&mut self.by_seat, present.map(|entry| entry.map(|_| (seat(id), id))));
    }
}

impl Registry {
    pub(super) fn of(rows: Rows) -> Self {
        let mut index = Index::default();
        rows.peers.iter().for_each(|(id, entry)| index.change(PeerId(id), [None, Some(entry)]));
        Self { rows, index }
    }

    pub(super) fn add(&mut self, entry: Entry) {
        self.index.change(PeerId(self.rows.peers.len()), [None, Some(&entry)]);
        let broker = entry.peer.broker;
        self.rows.peers.push(entry);
        self.count_peers(broker, 1);
    }

    pub(super) fn put(&mut self, id: PeerId, entry: Option<Entry>) {
        self.index.change(id, [self.rows.peers.get(id.0), entry.as_ref()]);
        let left = self.peer(id).filter(|_| entry.is_none()).map(|peer| peer.broker);
        self.rows.peers.set(id.0, entry);
        left.into_iter().for_each(|broker| self.count_peers(broker, -1));
    }

    fn count_peers(&mut self, broker: BrokerId, change: i32) {
        if let Some(mut account) = self.account(broker).cloned() {
            account.peers = account.peers.saturating_add_signed(change);
            self.rows.accounts.set(broker.0, Some(account));
        }
    }

    pub fn peers_of(&self, broker: BrokerId) -> impl Iterator<Item = (PeerId, &Entry)> {
        let ids = self.index.by_broker.range((broker, ANYONE[0])..=(broker, ANYONE[1]));
        ids.filter_map(|(_, id)| Some((*id, self.entry(*id)?)))
    }

    pub(super) fn present_of(&self, broker: BrokerId) -> impl Iterator<Item = PeerId> {
        self.index.by_load.range((broker, 0, ANYONE[0])..=(broker, u32::MAX, ANYONE[1])).map(|(.., id)| *id)
    }

    /// The present peers that `seat` passes each block to.
    pub fn fed_by(&self, seat: usize) -> impl Iterator<Item = (PeerId, &Entry)> {
        let ids = self.index.by_seat.range((seat as u8, ANYONE[0])..=(seat as u8, ANYONE[1]));
        ids.filter_map(|(_, id)| Some((*id, self.entry(*id)?)))
    }

    /// The peer whose turn it is to be shown the header at `height`, if it has long been absent, and the seat that does so.
    pub fn called_at(&self, height: Height) -> Option<(usize, &Entry)> {
        let id = PeerId((height.0 % u64::from(self.rows.peers.len().max(CALL_GAP_BLOCKS))) as u32);
        let entry = self.entry(id)?;
        let since = match entry.presence {
            Presence::Gone(since) | Presence::Leaving(since) => since,
            Presence::Never => entry.changed,
            Presence::Present(_) => return None,
        };
        (height.since(since) >= CALL_AFTER_BLOCKS).then_some((seat(id).into(), entry))
    }
}
