//! One round's whole payload at one of its seats: an [`Assembly`] for each portion, and then the joining of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::committee::Committee;
use proofs::pool::MemberId;
use proofs::{Round, Rule};

use super::assembly::{Assembly, Supply};
use super::shred::ShreddedPayload;
use super::{Host, Made, Rebuilt};
use crate::consensus::Pacemaker;
use crate::ledger::Payload;
use crate::runtime::{Context, Tick};
use crate::wire::{Forecast, INSTALMENTS_MAX, PayloadId, Portion, Shred};

pub struct Unproposed<'a> {
    pub committee: &'a Committee,
    pub leader: MemberId,
    pub id: PayloadId,
    pub forecast: Forecast,
    pub payload: &'a Arc<Payload>,
}

pub struct Stream {
    pub last: Assembly,
    instalments: BTreeMap<u8, Assembly>,
    /// There is none unless the last portion has been checked, and names instalments.
    whole: Option<Whole>,
    pub checked_at: Option<Tick>,
}

struct Whole {
    /// The instalments are these, from number 0 on, and no others.
    earlier: Vec<PayloadId>,
    supply: Supply,
    is_joining: bool,
}

impl Stream {
    pub fn new(committee: Committee, me: MemberId, leader: MemberId) -> Self {
        let last = Assembly::new(committee, Portion::Last, me, leader);
        Self { last, instalments: BTreeMap::new(), whole: None, checked_at: None }
    }

    pub fn supply(&self) -> &Supply {
        self.whole.as_ref().map_or(&self.last.supply, |whole| &whole.supply)
    }

    pub fn upload_bytes(&self) -> usize {
        self.instalments.values().fold(self.last.upload_bytes, |most, each| most.max(each.upload_bytes))
    }

    pub fn unproposed(&self) -> Option<Unproposed<'_>> {
        let Assembly { committee, leader, proposed_at, forecast, .. } = &self.last;
        let (Supply::Ready(payload), None) = (self.supply(), proposed_at) else { return None };
        Some(Unproposed { committee, leader: *leader, id: self.last.id()?, forecast: (*forecast)?, payload })
    }

    /// Who leads a far round may change as more is certified. What another sent for that round is then dropped.
    pub fn follow(&mut self, leader: MemberId) {
        if self.last.proposed_at.is_none() && self.last.leader != leader {
            *self = Self::new(self.last.committee.clone(), self.last.me, leader);
        }
    }

    /// The proposal has come, and names `id` as the last portion.
    pub fn expect(&mut self, now: Tick, leader: MemberId, id: PayloadId) {
        self.follow(leader);
        self.whole.take_if(|_| self.last.id() != Some(id));
        self.last.expect(Some(now), id);
        self.expect_instalments();
    }

    fn expect_instalments(&mut self) {
        let Some(Whole { earlier, .. }) = &self.whole else { return };
        self.instalments.retain(|number, _| usize::from(*number) < earlier.len());
        for (number, id) in (0..).zip(earlier) {
            instalment(&mut self.instalments, &self.last, number).expect(self.last.proposed_at, *id);
        }
    }

    /// The assembly of `portion`, if there may be one. A leader that has sent a false instalment costs no more work for others
    /// until it names them.
    fn assembly(&mut self, portion: Portion) -> Option<&mut Assembly> {
        let Portion::Instalment(number) = portion else { return Some(&mut self.last) };
        let is_false = |each: &Assembly| matches!(each.supply, Supply::Invalid);
        let count = match &self.whole {
            _ if !self.last.committee.pool().protocol().has(Rule::Instalments) => 0,
            Some(whole) => whole.earlier.len(),
            None if self.instalments.values().any(is_false) => 0,
            None => INSTALMENTS_MAX,
        };
        (usize::from(number) < count).then(|| instalment(&mut self.instalments, &self.last, number))
    }

    pub fn take_own(&mut self, cx: &mut Context<impl Host>, sealed: &ShreddedPayload) {
        self.whole = None;
        self.assembly(sealed.portion()).into_iter().for_each(|assembly| assembly.take_own(cx, sealed));
    }

    pub fn receive(
        &mut self,
        cx: &mut Context<impl Host>,
        present: Round,
        from: MemberId,
        (portion, shred): (Portion, Shred),
        relay: bool,
    ) {
        if let Some(assembly) = self.assembly(portion) {
            assembly.receive(cx, present, from, shred, relay);
            self.join(cx);
        }
    }

    pub fn rebuilt(&mut self, cx: &mut Context<impl Host>, pacemaker: &mut Pacemaker, rebuilt: Rebuilt) {
        let Rebuilt { id, payload, made, .. } = rebuilt;
        let is_news = match made {
            Made::Portion(Portion::Instalment(number), _) => {
                self.instalments.get_mut(&number).map(|assembly| assembly.rebuilt(id, payload));
                self.whole.as_ref().is_some_and(|whole| !whole.is_joining)
            }
            Made::Portion(Portion::Last, earlier) => {
                let is_ours = self.last.rebuilt(id, payload);
                if is_ours && !earlier.is_empty() {
                    self.whole = Some(Whole { earlier, supply: Supply::Short, is_joining: false });
                    self.expect_instalments();
                }
                is_ours
            }
            Made::Whole => {
                let whole = self.whole.as_mut().filter(|_| self.last.id() == Some(id));
                whole.map(|whole| whole.supply = payload.map_or(Supply::Invalid, Supply::Ready)).is_some()
            }
        };
        self.join(cx);
        // A round gives one sample, or its leader could set the time by which all others seal.
        if is_news
            && matches!(self.supply(), Supply::Ready(_) | Supply::Invalid)
            && self.checked_at.replace(cx.now.tick).is_none()
        {
            // What came before the last portion's first shred was no part of the time from a seal.
            self.last.first_shred_at.inspect(|first| pacemaker.spreading.note(cx.now.tick.since(*first)));
        }
    }

    /// Says how far the whole has got, and starts joining the portions once all are checked.
    fn join(&mut self, cx: &mut Context<impl Host>) -> Option<()> {
        let (whole, id) = (self.whole.as_mut().filter(|whole| !whole.is_joining)?, self.last.id()?);
        let supplies = || self.instalments.values().chain([&self.last]).map(|each| &each.supply);
        whole.supply = match () {
            _ if supplies().any(|each| matches!(each, Supply::Invalid)) => Supply::Invalid,
            _ if supplies().any(|each| matches!(each, Supply::Short)) => Supply::Short,
            _ => Supply::Checking,
        };
        let ready =
            |each: &Supply| if let Supply::Ready(payload) = each { Some(payload.clone()) } else { None };
        let parts = supplies().map(ready).collect::<Option<Vec<_>>>()?;
        whole.is_joining = true;
        let (epoch, round) = (self.last.committee.pool().epoch(), self.last.committee.round());
        cx.out.work(self.last.urgency(), move || Rebuilt {
            epoch,
            round,
            id,
            payload: Payload::join(&parts).map(Arc::new),
            made: Made::Whole,
        });
        Some(())
    }

    /// Asks the leader for the shreds that the proposed payload lacks, once they are overdue. While the last portion is short,
    /// so are asked for any instalments that have begun to come, since a round allows time for only one fetch.
    pub fn fetch(&mut self, cx: &mut Context<impl Host>, pacemaker: &Pacemaker, upload_time: Duration) {
        if matches!(self.supply(), Supply::Short) {
            self.last.fetch(cx, pacemaker, upload_time);
            for assembly in self.instalments.values_mut().filter(|each| each.id().is_some()) {
                assembly.proposed_at = self.last.proposed_at;
                assembly.fetch(cx, pacemaker, upload_time);
            }
        }
    }
}

fn instalment<'a>(all: &'a mut BTreeMap<u8, Assembly>, last: &Assembly, number: u8) -> &'a mut Assembly {
    let new = || Assembly::new(last.committee.clone(), Portion::Instalment(number), last.me, last.leader);
    all.entry(number).or_insert_with(new)
}
