//! When the log switches to the next protocol version.
//!
//! Each peer says in the log which version it is ready for. An epoch's closing block fixes the switch if every present
//! peer is ready, or if nine-tenths of the present stake has been for [`Settings::upgrade_delay_blocks`]. Either way,
//! the ready must have two-thirds of the stake in the draw. A resolution may force the switch, or postpone it.
//!
//! The pool that is drawn from that block's registry is the first to run the new version. From that draw on, a voter that is
//! not ready counts as absent.

use borsh::{BorshDeserialize, BorshSerialize};

use super::presence::has_quorum;
use super::readiness::{Readiness, ReadyVoters, fractions};
use super::{Column, Entry, NextRegistry, Presence, Refusal, Registry, has_ready_mark};
#[cfg(doc)]
use crate::settings::Settings;
use crate::{BrokerId, Height, PeerId, Protocol, Rule, Time};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Upgrade {
    protocol: Protocol,
    since: Height,
    next: Switch,
}

/// How near the log is to the next protocol version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Switch {
    #[default]
    TooFewReady,
    /// Enough stake has been ready at every closing block from this height on.
    Delayed(Height),
    /// Block `at` fixed that the next version begins with block `first`.
    Fixed { at: Height, first: Height },
    /// A resolution has waived the nine-tenths and the delay, or the switch was fixed before a recovery.
    Forced,
    /// A resolution lets no block before this time fix the switch.
    Postponed(Time),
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
        match self.switch() {
            Switch::Fixed { .. } => true,
            Switch::Postponed(_) => false,
            _ => self.are_all_ready() && self.is_enough_ready(&self.readiness()),
        }
    }

    pub fn switch(&self) -> Switch {
        self.rows.head.v2.upgrade.next
    }

    /// Whether a peer has been ready for the next version, or a resolution has named that version.
    pub fn is_upgrading(&self) -> bool {
        self.is_anyone_ready() || self.recorded_readiness().is_some() || self.switch() != Switch::TooFewReady
    }

    /// Counts every present voter, so the registry must be whole.
    pub fn readiness(&self) -> Readiness {
        self.brokers().filter_map(|(id, _)| self.ready_voters(id)).collect()
    }

    /// The last closing block's height and its count, if a peer was ready then. Protocol version 1 records none.
    pub fn recorded_readiness(&self) -> Option<&(Height, Readiness)> {
        self.rows.governance.readiness.get(0)
    }

    /// `broker`'s part of the count, unless it has no stake or no voter present. A registry proof on that broker is enough.
    pub fn ready_voters(&self, broker: BrokerId) -> Option<ReadyVoters> {
        let stake = self.broker(broker)?.stake;
        let entries = self.present_of(broker).filter_map(|peer| Some((peer, self.entry(peer)?)));
        let mut voters = Vec::from_iter(entries.filter(|(_, entry)| entry.peer.voter.is_some()));
        self.account(broker)?.relieve_standby(&mut voters, |_| true);
        let ready = voters.iter().filter(|(_, entry)| entry.readiness() > self.protocol()).count();
        (stake > 0 && !voters.is_empty()).then_some(ReadyVoters {
            broker,
            stake,
            ready,
            present: voters.len(),
        })
    }

    /// A first registry, for a log that starts on `protocol`.
    pub fn starting_on(mut self, protocol: Protocol) -> Self {
        self.rows.head.v2.upgrade.protocol = protocol;
        self.forget_readiness();
        self
    }

    /// A genesis numbers its epochs afresh, so it cannot keep a switch's height. Peers say again that they are ready.
    /// What a resolution has said of the switch still holds, and so does the decision behind a switch that was fixed.
    pub(super) fn forget_readiness(&mut self) {
        self.rows.head.v2.upgrade.next = match self.switch() {
            Switch::Fixed { .. } if self.protocol().has(Rule::SteeredSwitches) => Switch::Forced,
            Switch::Delayed(_) | Switch::Fixed { .. } => Switch::TooFewReady,
            same => same,
        };
        self.rows.governance.readiness = Column::default();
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

    fn is_anyone_ready(&self) -> bool {
        self.index.by_readiness.get_max().is_some_and(|(ready, _)| *ready > self.protocol())
    }

    /// Whether nine-tenths of the present stake is ready. A broker's present voters have equal shares of its stake.
    ///
    /// Peers that have said that they are leaving, or whose heartbeats liars keep out, may still hold most of the seats.
    /// So the ready must also have two-thirds of the stake in the draw, as the present have in any log that can do without the absent.
    fn is_enough_ready(&self, count: &Readiness) -> bool {
        10 * count.ready >= 9 * count.present && self.spans_the_draw(count)
    }

    fn spans_the_draw(&self, count: &Readiness) -> bool {
        let drawn = || self.line().iter().map(|each| fractions(each.stake)).sum::<u128>();
        count.present > 0 && 3 * count.ready >= 2 * drawn()
    }

    /// Whether the log would go on after `fixed`, though the floor may keep voters in their seats that cannot run the new version.
    fn outlives(&self, fixed: Switch, count: &Readiness) -> bool {
        let mut after = self.clone();
        after.rows.head.v2.upgrade.next = fixed;
        self.spans_the_draw(count) && has_quorum(&after.line())
    }

    /// Switches if block `height` is the first under the next version.
    pub(super) fn switch_at(&mut self, height: Height) {
        let upgrade = &mut self.rows.head.v2.upgrade;
        if matches!(upgrade.next, Switch::Fixed { first, .. } if first == height) {
            *upgrade =
                Upgrade { protocol: upgrade.protocol.next(), since: height, next: Switch::TooFewReady };
            self.rows.governance.readiness = Column::default();
        }
    }
}

impl NextRegistry<'_> {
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

    /// Carries out a resolution that postpones the switch to `protocol` until some time, or else forces it.
    pub(super) fn steer_switch(&mut self, protocol: Protocol, until: Option<Time>) -> Result<(), Refusal> {
        if protocol <= self.registry.protocol_drawn().0 {
            return Err(Refusal::SwitchFixed);
        }
        if protocol > self.protocol().next() {
            return Err(Refusal::NotUpgraded);
        }
        self.registry.rows.head.v2.upgrade.next = until.map_or(Switch::Forced, Switch::Postponed);
        Ok(())
    }

    pub(super) fn plan_switch(&mut self) {
        let (height, epoch, registry) =
            (self.height, self.settings.epoch_of(self.height), &mut self.registry);
        if height != self.settings.closing(epoch) {
            return;
        }
        // The next epoch's pool is drawn already.
        let fixed = Switch::Fixed { at: height, first: self.settings.closing(epoch.next()).next() };
        let count = registry.is_anyone_ready().then(|| registry.readiness());
        // Two-thirds of the stake may fall one seat short of a quorum.
        let is_enough = |count| {
            registry.is_enough_ready(count)
                && (!registry.protocol().has(Rule::QuorumGuards) || registry.outlives(fixed, count))
        };
        registry.rows.head.v2.upgrade.next = match (registry.switch(), &count) {
            (Switch::Forced, Some(count)) if registry.outlives(fixed, count) || is_enough(count) => fixed,
            (same @ (Switch::Fixed { .. } | Switch::Forced), _) => same,
            (same @ Switch::Postponed(until), _) if self.time < until => same,
            (was, Some(count)) if is_enough(count) => {
                let since = if let Switch::Delayed(since) = was { since } else { height };
                let has_waited = height.since(since) >= self.settings.upgrade_delay_blocks();
                if has_waited || registry.are_all_ready() { fixed } else { Switch::Delayed(since) }
            }
            _ => Switch::TooFewReady,
        };
        if registry.protocol().has(Rule::SteeredSwitches) {
            registry.rows.governance.readiness = count.map(|count| (height, count)).into_iter().collect();
        }
    }
}
