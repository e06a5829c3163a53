//! A leader's part in dissemination: sending each shred to its relay, and repairing what the relays lost.
//!
//! A few seats that are short are answered directly. If many are, relays have failed and all lack much the same
//! shreds, so the leader sends those shreds through other relays, in a new *wave*. Liars alone hold too few seats to
//! call for a wave in a round that is on time, and can have the leader send only its budget.
//!
//! An instalment's wave comes sooner, since seats that were answered count towards it too. Each portion has its own budget,
//! which may go to other seats than the next one's does, and a seat that lacks any portion cannot vote.

use std::collections::{BTreeMap, BTreeSet};

use proofs::committee::Committee;
use proofs::erasure::Code;
use proofs::pool::MemberId;
use proofs::seats::{ONE_HONEST, Seats};

use super::Host;
use super::shred::{self, Routes, ShreddedPayload, WAVES};
use crate::runtime::Context;
use crate::wire::{PayloadId, Portion, Shred};

/// What a leader sends in direct answers between two resends of its proposal, in whole payloads.
const DIRECT_PAYLOADS: usize = 2;
/// A quorum can do without one of this many groups while that one is repaired, so the first wave leaves out a spare shred.
const GROUPS_TO_SPARE_ONE: usize = 4;
/// If so many members ask for shreds, which is half of the smallest group, relays have failed.
const FAILURE_ASKERS: usize = shred::GROUP_MEMBERS_MIN / 2;

pub struct Spread {
    committee: Committee,
    pub sealed: ShreddedPayload,
    routes: Routes,
    /// How many shreds rebuild the payload.
    needed: usize,
    /// How often the payload has been proposed, resends included.
    pub proposals: usize,
    waves: usize,
    /// How many shreds have been sent in direct answers since the last resend.
    direct: usize,
    direct_max: usize,
    /// The members that have asked since then, each with the shreds that it holds, unless it has been answered.
    askers: BTreeMap<MemberId, Option<Seats>>,
    /// The seats of all who have asked since the last wave, answered or not.
    asked: Seats,
}

impl Spread {
    pub fn start(
        cx: &mut Context<impl Host>,
        committee: Committee,
        sealed: ShreddedPayload,
        is_grouped: bool,
    ) -> Self {
        let Code { needed, count } = shred::code(&committee, sealed.portion(), sealed.id().len as usize);
        let routes = Routes::new(&committee, sealed.portion(), count, is_grouped);
        // Groups that are short may have too few seats to call for a wave, so there is a shred more for each member.
        let direct_max =
            DIRECT_PAYLOADS * needed + if routes.groups() > 1 { committee.members().len() } else { 0 };
        let mut spread = Self {
            committee,
            sealed,
            routes,
            needed,
            proposals: 0,
            waves: 0,
            direct: 0,
            direct_max,
            askers: BTreeMap::new(),
            asked: Seats::default(),
        };
        if spread.id().len > 0 {
            let all = spread.committee.members().into_iter().map(|member| (member, Seats::default()));
            spread.wave(cx, all.collect());
        }
        spread
    }

    pub fn id(&self) -> PayloadId {
        self.sealed.id()
    }

    pub fn have_relays_failed(&self) -> bool {
        self.askers.len() >= FAILURE_ASKERS
    }

    fn send(
        &self,
        cx: &mut Context<impl Host>,
        to: impl Iterator<Item = MemberId>,
        index: usize,
        relay: bool,
    ) {
        let others = to.map(|member| self.committee.pool().key(member)).filter(|key| *key != cx.me.key);
        let shred = Shred { is_grouped: self.routes.groups() > 1, ..self.sealed.shred(index) };
        cx.out.send_all(Vec::from_iter(others), self.sealed.portion().message(shred, relay));
    }

    /// Sends out every shred that one of `short` lacks. Each comes with the shreds that it holds.
    fn wave(&mut self, cx: &mut Context<impl Host>, short: Vec<(MemberId, Seats)>) {
        let count = self.sealed.count();
        if count == 1 {
            return self.send(cx, short.iter().map(|(member, _)| *member), 0, false);
        }
        let (routes, me) = (&self.routes, self.committee.pool().find(&cx.me.key));
        let wave = self.waves % WAVES;
        let sent = count - usize::from(self.waves == 0 && routes.groups() >= GROUPS_TO_SPARE_ONE);
        for index in (0..sent).filter(|index| short.iter().any(|(_, held)| !held.contains(*index))) {
            let relays = BTreeSet::from_iter(routes.relays(index, wave));
            self.send(cx, relays.iter().copied(), index, true);
            if let Some(me) = me.filter(|me| relays.contains(me)) {
                self.send(cx, routes.served_by(me, index, wave).into_iter(), index, false);
            }
        }
        self.waves += 1;
    }

    pub fn handle_want(&mut self, cx: &mut Context<impl Host>, from: MemberId, held: Seats) {
        if self.proposals == 0 || !self.committee.has(from) || self.askers.contains_key(&from) {
            return;
        }
        self.answer(cx, from, held);
        self.asked |= self.committee.seats_of(from);
        let seats = match self.sealed.portion() {
            Portion::Instalment(_) => self.asked.count(),
            Portion::Last => self.short().map(|(member, _)| self.committee.seats_of(member).count()).sum(),
        };
        if seats >= ONE_HONEST {
            self.answer_all(cx);
        }
    }

    /// Sends `asker` enough shreds directly, if the budget allows.
    fn answer(&mut self, cx: &mut Context<impl Host>, asker: MemberId, held: Seats) {
        let lacking = (0..self.sealed.count()).filter(|index| !held.contains(*index));
        let lacking = Vec::from_iter(lacking.take(self.needed.saturating_sub(held.count())));
        let is_affordable = self.direct + lacking.len() <= self.direct_max;
        self.askers.insert(asker, (!is_affordable).then_some(held));
        if is_affordable {
            self.direct += lacking.len();
            for index in lacking {
                self.send(cx, [asker].into_iter(), index, false);
            }
        }
    }

    fn short(&self) -> impl Iterator<Item = (MemberId, Seats)> {
        self.askers.iter().filter_map(|(member, held)| Some((*member, (*held)?)))
    }

    fn answer_all(&mut self, cx: &mut Context<impl Host>) {
        let short = Vec::from_iter(self.short());
        if !short.is_empty() {
            self.wave(cx, short);
            self.asked = Seats::default();
        }
        self.askers.values_mut().for_each(|held| *held = None);
    }

    /// The round is overdue, so even a few seats that are short may be what it lacks. Those that lack least are
    /// answered from a new budget. If the round is overdue again, the rest get a wave.
    pub fn repair(&mut self, cx: &mut Context<impl Host>) {
        if self.proposals == 0 {
            return;
        }
        let mut short = Vec::from_iter(self.short());
        short.sort_by_key(|(_, held)| std::cmp::Reverse(held.count()));
        (self.direct, self.askers) = Default::default();
        for (asker, held) in short {
            self.answer(cx, asker, held);
        }
        self.proposals += 1;
        if self.proposals > 2 {
            self.answer_all(cx);
        }
    }
}
