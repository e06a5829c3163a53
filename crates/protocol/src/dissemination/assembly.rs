//! One portion of a round's payload at one of its seats: collecting the shreds, relaying our own, and rebuilding it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proofs::committee::Committee;
use proofs::erasure::Code;
use proofs::pool::MemberId;
use proofs::seats::Seats;
use proofs::{Hash, Round};

use super::shred::{self, Routes, ShreddedPayload, WAVES};
use super::{Host, Made, Rebuilt, instalment};
use crate::consensus::Pacemaker;
use crate::ledger::Payload;
use crate::runtime::{Context, Tick, Urgency};
use crate::wire::{Forecast, PayloadId, Portion, Shred};

/// How far a seat has got with a payload.
#[derive(Clone, Debug)]
pub enum Supply {
    /// It has too few shreds.
    Short,
    Checking,
    /// Checked as far as our seats must check it, unless the round was over by then and so gets no vote.
    Ready(Arc<Payload>),
    /// The leader coded badly, or put in what no seat may accept.
    Invalid,
}

pub struct Assembly {
    pub seats: Seats,
    pub supply: Supply,
    pub committee: Committee,
    portion: Portion,
    pub me: MemberId,
    pub leader: MemberId,
    /// The payload that the proposal names or, until then, the first that the leader was shown to have sealed.
    payload: Option<(PayloadId, Code)>,
    pub forecast: Option<Forecast>,
    shreds: BTreeMap<usize, Bytes>,
    /// See [`shred::upload_bytes`].
    pub upload_bytes: usize,
    pub first_shred_at: Option<Tick>,
    last_shred_at: Tick,
    pub complete_at: Option<Tick>,
    /// The shreds that we have passed on to every member, and those that we have passed on to our groups.
    relayed: Seats,
    relayed_to_groups: Seats,
    /// Members that have sent a false shred. Each can cost us one check a round.
    forgers: BTreeSet<MemberId>,
    pub proposed_at: Option<Tick>,
    asked_at: Option<Tick>,
}

impl Assembly {
    pub fn new(committee: Committee, portion: Portion, me: MemberId, leader: MemberId) -> Self {
        Self {
            seats: committee.seats_of(me),
            supply: Supply::Short,
            committee,
            portion,
            me,
            leader,
            payload: None,
            forecast: None,
            shreds: BTreeMap::new(),
            upload_bytes: 0,
            first_shred_at: None,
            last_shred_at: Tick::default(),
            complete_at: None,
            relayed: Seats::default(),
            relayed_to_groups: Seats::default(),
            forgers: BTreeSet::new(),
            proposed_at: None,
            asked_at: None,
        }
    }

    pub fn has_nothing(&self) -> bool {
        matches!(self.supply, Supply::Short) && self.shreds.is_empty()
    }

    pub fn id(&self) -> Option<PayloadId> {
        self.payload.map(|(id, _)| id)
    }

    fn start_on(&mut self, id: PayloadId) {
        let len = id.len as usize;
        (self.payload, self.shreds) =
            (Some((id, shred::code(&self.committee, self.portion, len))), BTreeMap::new());
        self.upload_bytes = shred::upload_bytes(&self.committee, self.portion, len);
        self.supply = match len {
            0 => Supply::Ready(Arc::default()),
            _ if len <= instalment::bytes_max(self.portion) => Supply::Short,
            _ => Supply::Invalid,
        };
    }

    /// The leader has named this portion, and has proposed it if there is such a time. Any other is dropped.
    pub fn expect(&mut self, proposed_at: Option<Tick>, id: PayloadId) {
        self.proposed_at = proposed_at;
        if self.id() != Some(id) {
            self.start_on(id);
        }
    }

    /// Takes the payload that we sealed ourselves, whose signatures we checked before it was sealed.
    pub fn take_own(&mut self, cx: &mut Context<impl Host>, sealed: &ShreddedPayload) {
        let (id, bytes) = (sealed.id(), sealed.bytes());
        self.start_on(id);
        self.forecast = sealed.forecast();
        if id.len > 0 {
            self.check(cx, id, Seats::default(), move || Some(bytes));
        }
    }

    /// `relay` asks us to pass the shred on. `present` is the round that we are in.
    pub fn receive(
        &mut self,
        cx: &mut Context<impl Host>,
        present: Round,
        from: MemberId,
        shred: Shred,
        relay: bool,
    ) {
        let (index, round) = (usize::from(shred.index), self.committee.round());
        if self.forgers.contains(&from) {
            return;
        }
        if self.payload.is_none() {
            if !shred.is_sealed_by(self.committee.pool(), self.leader, self.portion) {
                self.forgers.insert(from);
                return;
            }
            self.start_on(shred.id());
            self.forecast = shred.seal.forecast;
        }
        let Some((id, code)) = self.payload.filter(|(id, code)| *id == shred.id() && index < code.count)
        else {
            return;
        };
        let is_needed = matches!(self.supply, Supply::Short) && !self.shreds.contains_key(&index);
        let is_asked = relay
            && round >= present
            && from == self.leader
            && id.len as usize <= instalment::bytes_max(self.portion)
            && code.count > 1;
        let duty = is_asked.then(|| self.duty(index, code.count, shred.is_grouped)).flatten();
        if !is_needed && duty.is_none() {
            return;
        }
        if !shred.is_proved(code) {
            self.forgers.insert(from);
            return;
        }
        if let Some((members, is_everyone)) = duty {
            if is_everyone { &mut self.relayed } else { &mut self.relayed_to_groups }.insert(index);
            self.relay(cx, members, shred.clone());
        }
        if is_needed {
            self.first_shred_at.get_or_insert(cx.now.tick);
            self.last_shred_at = cx.now.tick;
            self.shreds.insert(index, shred.bytes);
        }
        if is_needed && self.shreds.len() == code.needed {
            // Signatures are checked for the sake of a vote, and a round that is over gets none.
            let seats = if round < present { Seats::default() } else { self.seats };
            let shreds = std::mem::take(&mut self.shreds);
            let decode = move || code.decode(id.len as usize, &shreds).map(Bytes::from);
            self.check(cx, id, seats, move || decode().filter(|bytes| Hash::of_bulk(bytes) == id.hash));
        }
    }

    /// To whom we still owe shred `index`, and whether that is everyone. Our groups of the first wave come first.
    fn duty(&self, index: usize, count: usize, is_grouped: bool) -> Option<(Vec<MemberId>, bool)> {
        let routes = (!self.relayed.contains(index))
            .then(|| Routes::new(&self.committee, self.portion, count, is_grouped))?;
        let mut waves = usize::from(self.relayed_to_groups.contains(index))..WAVES;
        let wave = waves.find(|wave| routes.relays(index, *wave).contains(&self.me))?;
        let members = routes.served_by(self.me, index, wave);
        let is_everyone = routes.is_everyone(&members);
        Some((members, is_everyone))
    }

    fn relay(&self, cx: &mut Context<impl Host>, mut seats: Vec<MemberId>, shred: Shred) {
        // Each relay starts after itself, so that no seat is the last to hear from all of them.
        let own = seats.partition_point(|member| *member < self.me);
        seats.rotate_left(own);
        seats.retain(|member| ![self.me, self.leader].contains(member));
        let keys = seats.into_iter().map(|member| self.committee.pool().key(member));
        cx.out.send_all(keys, self.portion.message(shred, false));
    }

    fn check(
        &mut self,
        cx: &mut Context<impl Host>,
        id: PayloadId,
        seats: Seats,
        bytes: impl FnOnce() -> Option<Bytes> + Send + 'static,
    ) {
        let (committee, portion) = (self.committee.clone(), self.portion);
        (self.supply, self.complete_at) = (Supply::Checking, Some(cx.now.tick));
        cx.out.work(self.urgency(), move || {
            let checked = bytes().and_then(|bytes| instalment::check(bytes, (&committee, portion), seats));
            let (payload, earlier) = checked.map(|(payload, earlier)| (Arc::new(payload), earlier)).unzip();
            let made = Made::Portion(portion, earlier.unwrap_or_default());
            Rebuilt { epoch: committee.pool().epoch(), round: committee.round(), id, payload, made }
        });
    }

    /// Work on the present round comes before the next payload.
    pub fn urgency(&self) -> Urgency {
        if self.proposed_at.is_some() { Urgency::Now } else { Urgency::Soon }
    }

    /// Takes in the result of checking `id`. Returns whether that is still what we are assembling.
    pub fn rebuilt(&mut self, id: PayloadId, payload: Option<Arc<Payload>>) -> bool {
        let is_ours = self.id() == Some(id);
        if is_ours {
            self.supply = payload.map_or(Supply::Invalid, Supply::Ready);
        }
        is_ours
    }

    /// Asks the leader for the shreds that we lack, once they are overdue.
    pub fn fetch(&mut self, cx: &mut Context<impl Host>, pacemaker: &Pacemaker, upload_time: Duration) {
        let (Supply::Short, Some(proposed_at)) = (&self.supply, self.proposed_at) else { return };
        // While shreds trickle in over slow links, to ask for the rest would have them sent twice.
        let lull = upload_time / 4;
        if cx.is_time(proposed_at.max(self.last_shred_at) + lull)
            && cx.is_time(
                self.asked_at.map_or(pacemaker.fetch_at(proposed_at), |at| at + pacemaker.resend_gap(1)),
            )
        {
            self.asked_at = Some(cx.now.tick);
            cx.wake_by(cx.now.tick + pacemaker.resend_gap(1));
            let (pool, held) = (self.committee.pool(), self.shreds.keys().copied().collect());
            cx.out.send(pool.key(self.leader), self.portion.want(pool.epoch(), self.committee.round(), held));
        }
    }
}
