//! When the log switches to the next protocol version.
//!
//! Each peer says in the log which version it is ready for. An epoch's closing block fixes the switch if every present
//! peer is ready, or if nine-tenths of the present stake has been for [`Settings::upgrade_delay_blocks`]. Either way,
//! the ready must have two-thirds of the stake in the draw.
//!
//! The pool that is drawn from that block's registry is the first to run the new version. From that draw on, a voter that is
//! not ready counts as absent.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Draft, Entry, Presence, Refusal, Registry, has_ready_mark};
#[cfg(doc)]
use crate::settings::Settings;
use crate::{Height, PeerId, Protocol};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Upgrade {
    protocol: Protocol,
    since: Height,
    next: Switch,
}

/// How near the log is to the next protocol version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Switch {
    #[default]
    TooFewReady,
    /// Enough stake has been ready at every closing block from this height on.
    Delayed(Height),
    /// Block `at` fixed that the next version begins with block `first`.
    Fixed { at: Height, first: Height },
}

impl Entry {
    /// The newest protocol version that the peer is ready for.
    pub fn readiness(&self) -> Protocol {
        let is_marked = self.peer.address.as_deref().is_some_and(has_ready_mark);
        self.ready.max(if is_marked { Protocol::V2 } else { Protocol::V1 })
    }
}

impl Registry {
    /// The version of the block that left this registry.
    pub fn protocol(&self) -> Protocol {
        self.rows.head.v2.upgrade.protocol
    }

    /// The height of the first block under that version, or 0 if the log was founded on it.
    pub fn protocol_since(&self) -> Height {
        self.rows.head.v2.upgrade.since
    }

    /// The same two, for a pool that is drawn from this registry.
    pub fn protocol_drawn(&self) -> (Protocol, Height) {
        match self.rows.head.v2.upgrade {
            Upgrade { protocol, next: Switch::Fixed { first, .. }, .. } => (protocol.next(), first),
            Upgrade { protocol, since, .. } => (protocol, since),
        }
    }

    /// Whether nothing but a number of blocks stands between the log and its next version.
    pub fn is_switching(&self) -> bool {
        self.protocol_drawn().0 > self.protocol() || self.are_all_ready() && self.is_enough_ready()
    }

    /// A first registry, for a log that starts on `protocol`.
    pub fn starting_on(mut self, protocol: Protocol) -> Self {
        self.rows.head.v2.upgrade.protocol = protocol;
        self.forget_readiness();
        self
    }

    /// A genesis numbers its epochs afresh, so it cannot keep a switch that was to come. Peers say again that they are ready.
    pub(super) fn forget_readiness(&mut self) {
        self.rows.head.v2.upgrade.next = Switch::TooFewReady;
        let ready = self.protocol();
        for (id, entry) in self.rows.peers.clone().iter().filter(|(_, entry)| entry.ready != ready) {
            self.put(PeerId(id), Some(Entry { ready, ..entry.clone() }));
        }
    }

    /// A voter's presence as the draw counts it.
    pub(super) fn presence_in_draw(&self, entry: &Entry) -> Presence {
        let (needed, from) = match self.rows.head.v2.upgrade {
            Upgrade { protocol, next: Switch::Fixed { at, .. }, .. } => (protocol.next(), at),
            Upgrade { protocol, since, .. } => (protocol, since),
        };
        if entry.readiness() < needed { entry.presence.min(Presence::Gone(from)) } else { entry.presence }
    }

    fn are_all_ready(&self) -> bool {
        self.index.by_readiness.get_min().is_some_and(|(ready, _)| *ready > self.protocol())
    }

    /// Whether nine-tenths of the present stake is ready. A broker's present voters have equal shares of its stake.
    ///
    /// Peers that have said that they are leaving, or whose heartbeats liars keep out, may still hold most of the seats.
    /// So the ready must also have two-thirds of the stake in the draw, as the present have in any log that can do without the absent.
    fn is_enough_ready(&self) -> bool {
        if self.index.by_readiness.get_max().is_none_or(|(ready, _)| *ready <= self.protocol()) {
            return false;
        }
        let (mut ready, mut present) = (0, 0);
        for (id, broker) in self.brokers() {
            let entries = self.present_of(id).filter_map(|peer| self.entry(peer));
            let voters = Vec::from_iter(entries.filter(|entry| entry.peer.voter.is_some()));
            if !voters.is_empty() {
                let stake = u128::from(broker.stake) << 32;
                let count = voters.iter().filter(|entry| entry.readiness() > self.protocol()).count();
                ready += (stake * count as u128).div_ceil(voters.len() as u128);
                present += stake;
            }
        }
        let drawn = || self.line().iter().map(|each| u128::from(each.stake) << 32).sum::<u128>();
        present > 0 && 10 * ready >= 9 * present && 3 * ready >= 2 * drawn()
    }

    /// Switches if block `height` is the first under the next version.
    pub(super) fn switch_at(&mut self, height: Height) {
        let upgrade = &mut self.rows.head.v2.upgrade;
        if matches!(upgrade.next, Switch::Fixed { first, .. } if first == height) {
            *upgrade =
                Upgrade { protocol: upgrade.protocol.next(), since: height, next: Switch::TooFewReady };
        }
    }
}

impl Draft<'_> {
    /// The version of the block that is being decided.
    pub fn protocol(&self) -> Protocol {
        self.registry.protocol()
    }

    pub(super) fn handle_ready(&mut self, id: PeerId, ready: Protocol) -> Result<(), Refusal> {
        if ready > self.protocol().next() {
            return Err(Refusal::NotUpgraded);
        }
        if ready <= self.registry.entry(id).ok_or(Refusal::NotEnrolled)?.ready {
            return Err(Refusal::Needless);
        }
        self.edit(id, |entry| entry.ready = ready)
    }

    pub(super) fn plan_switch(&mut self) {
        let (height, epoch) = (self.height, self.settings.epoch_of(self.height));
        if height != self.settings.closing(epoch) {
            return;
        }
        let ready_since = match self.registry.rows.head.v2.upgrade.next {
            Switch::Fixed { .. } => return,
            Switch::Delayed(since) => since,
            Switch::TooFewReady => height,
        };
        let has_waited = height.since(ready_since) >= self.settings.upgrade_delay_blocks();
        self.registry.rows.head.v2.upgrade.next = if !self.registry.is_enough_ready() {
            Switch::TooFewReady
        } else if has_waited || self.registry.are_all_ready() {
            // The next epoch's pool is drawn already.
            Switch::Fixed { at: height, first: self.settings.closing(epoch.next()).next() }
        } else {
            Switch::Delayed(ready_since)
        };
    }
}
