//! Roll calls: a shard whose keepers have all died gets others long before their heartbeats lapse.
//!
//! Any enrolled key may call a shard's roll, and each keeper answers with a heartbeat. If none that has the shard answers,
//! those that did not are **silent**: they take up no place, so the usual rule appoints others, which are **stand-ins**.
//!
//! No one's word against a keeper is believed, and no one loses anything by silence. A silent keeper stays listed and
//! present, and has its place back with its next heartbeat. Stand-ins are then the first to go, so a call wins no one a place.

use super::enact::unless;
use super::rows::RollCall;
use super::{Account, Keepers, NextRegistry, Refusal, Registry};
use crate::codec::List;
use crate::{Height, PeerId, PeerKey, Shard};

/// Keepers have at least this many blocks to answer, and the calls that are over are looked for this seldom.
const ANSWER_BLOCKS: u64 = 48;
const LOOK_BLOCKS: u64 = 8;
/// A call costs a heartbeat or two, and each keeper a new proof of its place. So a broker may make this many running, and earns one back in this many blocks.
const CALLS_MAX: u64 = 32;
const BLOCKS_A_CALL: u64 = 256;

impl RollCall {
    /// The same, for a shard that now has these keepers.
    pub fn among(&self, keepers: &[PeerId]) -> Self {
        let listed = |all: &[PeerId]| List::first_of(all.iter().copied().filter(|id| keepers.contains(id)));
        Self { since: self.since, silent: listed(&self.silent), stand_ins: listed(&self.stand_ins) }
    }
}

impl Registry {
    fn roll_call(&self, shard: Shard) -> Option<&RollCall> {
        self.rows.keepers.get(shard.0.into()).map(|row| &row.roll_call)
    }

    /// Whether `shard`'s keepers are being waited for, so that another call would be refused.
    pub fn has_open_call(&self, shard: Shard) -> bool {
        self.roll_call(shard).is_some_and(|call| call.since.is_some())
    }

    pub(super) fn is_silent(&self, id: PeerId, shard: Shard) -> bool {
        self.roll_call(shard).is_some_and(|call| call.silent.contains(&id))
    }

    pub(super) fn has_silent_keepers(&self, shard: Shard) -> bool {
        self.roll_call(shard).is_some_and(|call| !call.silent.is_empty())
    }

    pub(super) fn is_stand_in(&self, id: PeerId, shard: Shard) -> bool {
        self.roll_call(shard).is_some_and(|call| call.stand_ins.contains(&id))
    }

    /// Whether `id` owes one of its shards a heartbeat. A proof of its place is enough for this.
    pub fn is_called(&self, id: PeerId) -> bool {
        self.entry(id).is_some_and(|entry| {
            let mut calls = entry.shards.iter().filter_map(|shard| self.roll_call(*shard));
            calls.any(|call| call.since > Some(entry.spoke_at) || call.silent.contains(&id))
        })
    }
}

impl NextRegistry<'_> {
    pub(super) fn call_roll(&mut self, signer: &PeerKey, shard: Shard) -> Result<(), Refusal> {
        let broker = self.parent.find(signer).ok_or(Refusal::NotEnrolled)?.1.broker;
        let call = self.registry.roll_call(shard).ok_or(Refusal::NoSuch)?;
        unless(call.since.is_none(), Refusal::Needless)?;
        let (account, height) = (self.account(broker)?, self.height);
        let calls_earned = account.calls_earned.max(height).plus(BLOCKS_A_CALL);
        unless(calls_earned.since(height) <= CALLS_MAX * BLOCKS_A_CALL, Refusal::NoRoom)?;
        self.put_account(broker, Account { calls_earned, ..account });
        self.edit_roll_call(shard, |call| call.since = Some(height));
        Ok(())
    }

    /// Ends the calls whose time is up. One answer from a keeper that has the shard excuses all the others.
    pub(super) fn end_roll_calls(&mut self) {
        if !self.height.0.is_multiple_of(LOOK_BLOCKS) {
            return;
        }
        let rows = self.registry.rows.keepers.iter();
        let open = rows.filter_map(|(shard, row)| Some((Shard(shard as u16), row.roll_call.since?)));
        for (shard, since) in
            Vec::from_iter(open.filter(|(_, since)| self.height.since(*since) >= ANSWER_BLOCKS))
        {
            let has_answered = |id: &PeerId| self.registry.entry(*id).is_some_and(|it| it.spoke_at >= since);
            let is_deserted = !self.registry.serving_keepers(shard).any(|id| has_answered(&id));
            let listed = self.registry.keeper_ids(shard).iter().copied();
            let silent =
                listed.filter(|id| self.registry.is_silent(*id, shard) || is_deserted && !has_answered(id));
            let silent = List::first_of(silent);
            self.edit_roll_call(shard, |call| (call.since, call.silent) = (None, silent));
        }
    }

    /// `id` has sent a heartbeat that read `read_height`. It has its places back, and ends the calls of the shards that it has.
    pub(super) fn answer_roll_calls(&mut self, id: PeerId, read_height: Height) {
        for shard in self.registry.shards_kept_by(id).to_vec() {
            let is_answered = self
                .registry
                .roll_call(shard)
                .and_then(|call| call.since)
                .is_some_and(|since| since <= read_height)
                && self.registry.full_keepers(shard).any(|(full, _)| full == id);
            if is_answered || self.registry.is_silent(id, shard) {
                self.edit_roll_call(shard, |call| {
                    call.since.take_if(|_| is_answered);
                    call.silent = List::first_of(call.silent.iter().copied().filter(|other| *other != id));
                });
            }
        }
    }

    /// `id` has just been appointed to a place in `shard` that was empty.
    pub(super) fn note_stand_in(&mut self, id: PeerId, shard: Shard) {
        if self.registry.has_silent_keepers(shard) {
            self.edit_roll_call(shard, |call| {
                call.stand_ins = List::first_of(call.stand_ins.iter().copied().chain([id]))
            });
        }
    }

    /// Once no one is left to make way for, stand-ins are keepers like any others.
    pub(super) fn confirm_stand_ins(&mut self, shard: Shard) {
        let is_settled = |call: &RollCall| !call.stand_ins.is_empty() && call.silent.is_empty();
        if self.registry.roll_call(shard).is_some_and(is_settled)
            && self.registry.keeper_ids(shard).len() <= self.settings.keepers_per_shard.into()
        {
            self.edit_roll_call(shard, |call| call.stand_ins = List::default());
        }
    }

    fn edit_roll_call(&mut self, shard: Shard, edit: impl FnOnce(&mut RollCall)) {
        let Some(mut row) = self.registry.rows.keepers.get(shard.0.into()).cloned() else { return };
        edit(&mut row.roll_call);
        self.registry.rows.keepers.set(shard.0.into(), Some(Keepers { changed: self.height, ..row }));
        self.touched.push(shard);
    }
}
