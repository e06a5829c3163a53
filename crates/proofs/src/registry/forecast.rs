//! The line that seats would be drawn from after a change, worked out before anyone signs that change.
//!
//! No block depends on this. It edits proved rows, and lines them up by the draw's own functions.

use std::collections::BTreeMap;

use super::presence::line_up;
use super::{Account, Broker, Card, Entry, Peer, Presence, Registry, Stake};
use crate::codec::List;
use crate::{BrokerId, Height, PeerId};

/// What an order or a resolution does to one broker's part in the draw.
#[derive(Clone, Debug)]
pub enum SeatChange {
    /// The peer loses its vote.
    Unseat(PeerId),
    Standby(PeerId, bool),
    /// The card's keys take over the peer's seats.
    Replace(PeerId, Box<Card>),
    /// By a resolution. A broker that is removed has 0.
    Stake(u32),
    Resign,
}

#[derive(Clone, Debug)]
pub struct QuorumOutlook {
    /// For each broker, a registry that shows its account and all of its peers.
    brokers: BTreeMap<BrokerId, Registry>,
    resigned_stake: u64,
}

impl QuorumOutlook {
    pub fn new(brokers: BTreeMap<BrokerId, Registry>) -> Self {
        let resigned = brokers.values().map(|registry| registry.rows.head.v2.resigned_stake);
        Self { resigned_stake: resigned.max().unwrap_or(0), brokers }
    }

    pub fn line(&self) -> Vec<Stake<'_>> {
        line_up(self.brokers.iter().filter_map(|(id, own)| own.stake_of(*id)), self.resigned_stake).0
    }

    /// The forecast once the block at `height` has made these changes.
    pub fn after(&self, changes: &[(BrokerId, SeatChange)], height: Height) -> Self {
        let mut after = self.clone();
        changes.iter().for_each(|(broker, change)| _ = after.apply(*broker, change.clone(), height));
        after
    }

    fn apply(&mut self, id: BrokerId, change: SeatChange, height: Height) -> Option<()> {
        let own = self.brokers.get_mut(&id)?;
        let (broker, account) = (own.broker(id)?.clone(), own.account(id)?.clone());
        match change {
            SeatChange::Unseat(peer) => {
                let last = own.entry(peer).filter(|it| it.peer.voter.is_some())?.presence.last_by(height);
                own.rows.accounts.set(id.0, Some(Account { vacated: account.vacated.max(last), ..account }));
                own.put(peer, None);
            }
            SeatChange::Standby(peer, is_standby) => {
                let others = account.standby.iter().copied().filter(|other| *other != peer);
                let mut standby = Vec::from_iter(others.chain(is_standby.then_some(peer)));
                standby.sort_unstable();
                own.rows.accounts.set(id.0, Some(Account { standby: List::first_of(standby), ..account }));
            }
            SeatChange::Replace(peer, card) if card.voter.is_none() => {
                self.apply(id, SeatChange::Unseat(peer), height)?;
            }
            SeatChange::Replace(peer, card) => {
                let (old, Card { key, address, voter, .. }) = (own.entry(peer)?.clone(), *card);
                let new = Peer { key, voter, address: address.or(old.peer.address), ..old.peer };
                own.put(peer, Some(Entry { peer: new, ..old }));
            }
            SeatChange::Stake(stake) => {
                self.resigned_stake = 0;
                own.rows.brokers.set(id.0, Some(Broker { stake, ..broker }));
            }
            SeatChange::Resign => {
                self.resigned_stake += own.stake_of(id).map_or(0, |it| u64::from(it.stake));
                own.rows.brokers.set(id.0, Some(Broker { stake: 0, ..broker }));
            }
        }
        Some(())
    }
}

impl Presence {
    /// When the peer was last present, if it loses its vote at `height`.
    pub(super) fn last_by(self, height: Height) -> Option<Height> {
        match self {
            Self::Never => None,
            Self::Gone(since) => Some(since),
            Self::Leaving(_) | Self::Present(_) => Some(height),
        }
    }
}

impl Account {
    /// Whether the broker has given up a voter that was present after `height`.
    pub fn has_vacated_since(&self, height: Height) -> bool {
        self.vacated > Some(height)
    }

    /// Whether the broker's stake may have changed after `height`.
    pub fn is_amended_since(&self, height: Height) -> bool {
        self.amended > height
    }
}
