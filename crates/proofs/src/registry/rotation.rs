//! Rotation: once a term, each shard draws a keeper by stake, so no set of keepers can hold a shard for good.
//!
//! The log cannot see whether a keeper answers its readers, and a keeper can tell an auditor from a reader. So no
//! one is accused. A drawn keeper has a tenure in which no other broker's peer can displace it, and once it has
//! filled, a keeper without tenure makes way.

use std::collections::BTreeSet;

use super::stake_line::owner_of;
use super::{NextRegistry, Registry};
use crate::codec::List;
use crate::{BrokerId, Hash, Header, Height, PeerId, Rule, Shard};

/// If this many brokers running have no peer present, the shard waits for its next term.
const TRIES_MAX: u8 = 16;
/// A drawn keeper has this many terms to fill. If the others all refuse it, the archive can take hours.
const FILLING_TERMS: u64 = 32;
/// A shard that no one can fold draws only this many keepers out of turn, so that its list has room for successors.
const RESCUERS_MAX: usize = 32;

impl Registry {
    /// The height until which `id` has tenure in `shard`, or zero if it has none at `height`.
    pub fn tenure(&self, id: PeerId, shard: Shard, height: Height) -> Height {
        let mut tenures = self.rows.keepers.get(shard.0.into()).into_iter().flat_map(|row| &row.tenures);
        tenures.find(|(other, until)| *other == id && height < *until).map_or(Height(0), |(_, until)| *until)
    }
}

impl NextRegistry<'_> {
    /// Makes the draws of the shard whose turn it is, if any, and of the `stalled`, which cannot wait for theirs.
    pub(super) fn rotate(&mut self, last: &Header, stalled: &[Shard]) {
        let (gap, age) = (self.settings.keeper_draw_blocks(), self.height.since(self.settings.origin));
        let in_turn =
            age.is_multiple_of(gap).then(|| Shard((age / gap % self.settings.shards.count() as u64) as u16));
        let listed_max = usize::from(self.settings.keepers_per_shard) + RESCUERS_MAX;
        let has_room = |shard: &Shard| self.registry.keeper_ids(*shard).len() < listed_max;
        let stalled = BTreeSet::from_iter(stalled.iter().copied().filter(has_room));
        for shard in &stalled | &BTreeSet::from_iter(in_turn) {
            // Version 1 could spend a stalled shard's draw on one of the keepers that had failed it.
            self.draw_keeper(
                shard,
                last,
                stalled.contains(&shard) && self.protocol().has(Rule::NewKeepersForStalls),
            );
        }
    }

    fn draw_keeper(&mut self, shard: Shard, last: &Header, must_be_new: bool) -> Option<()> {
        // No keeper could make way yet, and a drawn one could not fill from the archive.
        if self.registry.archive().began_with_rows && self.registry.vault(shard)?.snapshot.is_none() {
            return None;
        }
        let listed = self.registry.keeper_ids(shard);
        let broker = self.draw_broker(shard, last, |id| !must_be_new || !listed.contains(&id))?;
        // A tenure guards a broker's last place, which is an anchor's. A stalled shard takes whoever is new.
        let anchors = if must_be_new { Vec::new() } else { self.shard_anchors(broker) };
        let fit = || self.registry.present_of(broker).filter(|id| anchors.is_empty() || anchors.contains(id));
        let idlest = fit().find(|id| !listed.contains(id));
        match idlest.filter(|_| listed.len() < u8::MAX.into()) {
            Some(successor) => {
                self.appoint(successor, shard);
                self.set_tenure(successor, shard, self.after_terms(FILLING_TERMS))
            }
            // Every such peer of the broker keeps the shard already, so nothing is copied.
            None => {
                let keeper = fit().find(|id| listed.contains(id))?;
                let until = self.registry.tenure(keeper, shard, self.height).max(self.end_of_tenure());
                self.set_tenure(keeper, shard, until)
            }
        }
    }

    /// The line has every broker, present or not, or liars could shift it under a lot that they know.
    fn draw_broker(&self, shard: Shard, last: &Header, is_fit: impl Fn(PeerId) -> bool) -> Option<BrokerId> {
        let line = self.stakes(false);
        let total = line.last()?.0;
        let draw =
            |turn: u8| owner_of(line, Hash::of("keeper's stake", &(last.lot, shard, turn)).number() % total);
        (0..TRIES_MAX).map(draw).find(|broker| self.registry.present_of(*broker).any(&is_fit))
    }

    /// `id` has filled `shard`. If it was drawn, its tenure counts from now.
    pub(super) fn begin_tenure(&mut self, id: PeerId, shard: Shard) {
        if self.registry.tenure(id, shard, self.height) > Height(0) {
            self.set_tenure(id, shard, self.end_of_tenure());
        }
    }

    /// A tenure has as many terms as a shard has places, so that the draws can fill them all.
    fn end_of_tenure(&self) -> Height {
        self.after_terms(self.settings.keepers_per_shard.into())
    }

    fn after_terms(&self, terms: u64) -> Height {
        self.height.plus(terms * self.settings.keeper_draw_blocks() * self.settings.shards.count() as u64)
    }

    /// The shard's keepers need not hear of this, so the row does not count as changed.
    fn set_tenure(&mut self, id: PeerId, shard: Shard, until: Height) -> Option<()> {
        let mut row = self.registry.rows.keepers.get(shard.0.into())?.clone();
        let others =
            row.tenures.iter().copied().filter(|(other, until)| *other != id && self.height < *until);
        row.tenures = List::first_of(others.chain([(id, until)]));
        self.registry.rows.keepers.set(shard.0.into(), Some(row));
        Some(())
    }
}
