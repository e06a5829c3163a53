//! A leader's part in the [read index](proofs::read_index): while it waits to propose, it has its seats sign the roots that
//! have come, and sends each batcher the result. Its proposal has the same roots, so an index that fails costs no time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofs::Round;
use proofs::bls::BlsSignature;
use proofs::committee::Committee;
use proofs::pool::MemberId;
use proofs::read_index::{ReadIndex, Unvoted};
use proofs::seats::Seats;

use super::leader::{Gathered, Joined};
use crate::consensus::{Schedule, Signed, spoilers};
use crate::runtime::{Context, RoleHost, Tick, Urgency, ms};
use crate::wire::SeatMessage;

/// A leader asks for an index at most this often, since each costs every seat a signature.
pub const INDEX_GAP: Duration = ms(50);
/// So many requests may be unanswered. A leader whose seats are slower than that asks for no more in that round.
const ASKED_MAX: usize = 4;

#[derive(Default)]
pub struct Indexer {
    ask_at: Tick,
    asked: VecDeque<Asked>,
    /// Members that have sent a false signature in this epoch.
    shunned: BTreeSet<MemberId>,
}

struct Asked {
    statement: Unvoted,
    committee: Committee,
    joined: Joined,
    signatures: BTreeMap<MemberId, BlsSignature>,
    seats: Seats,
    is_counting: bool,
}

/// The index, or else the members whose signatures spoiled it.
pub struct CountedIndex {
    pub statement: Unvoted,
    result: Result<ReadIndex, Vec<MemberId>>,
}

/// The round that we may ask about now, if we lead it. That is so from when the round before is due, whose proposal has the
/// earlier roots, until our own is due. So an idle leader, or one that is behind, proposes and does not ask.
fn round_to_index(now: Tick, schedule: &Schedule) -> Option<Round> {
    let (present, timing) = (schedule.round(), schedule.timing);
    let round = if now < timing.due { present } else { timing.is_busy.then(|| present.next())? };
    let lacks_parent = round == present
        && schedule.parent.as_ref().is_some_and(|parent| parent.header().round.next() != round);
    let is_ours = schedule.leader_of(round) == Some(schedule.me);
    (is_ours && !lacks_parent && round > Round(1) && !schedule.is_past_closing(round)).then_some(round)
}

impl Indexer {
    /// Asks the seats to sign the roots that callers wait for. A root that came over a `hop` before the last round's proposal
    /// was due is most likely in that proposal, and otherwise its batcher sends it again.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl RoleHost>,
        schedule: &Schedule,
        gathered: &mut Gathered,
        hop: Duration,
    ) -> Option<()> {
        self.asked.retain(|each| each.statement.round >= schedule.round());
        if gathered.wants_index(schedule.round().next()) {
            cx.is_time(schedule.timing.due);
        }
        let round = round_to_index(cx.now.tick, schedule)?;
        if round > schedule.round() {
            gathered.forgo_index(round, schedule.timing.due.minus(hop));
        }
        // A count that false signatures spoil is slow, and the next count gains from what it finds.
        let has_room = self.asked.len() < ASKED_MAX && !self.asked.iter().any(|each| each.is_counting);
        (gathered.wants_index(round) && has_room && cx.is_time(self.ask_at)).then_some(())?;
        self.ask_at = cx.now.tick + INDEX_GAP;
        let (pool, joined) = (schedule.pool(), gathered.take_for_index(schedule.pool().epoch(), round));
        let statement = Unvoted { epoch: pool.epoch(), round, date: cx.now.wall, root: joined.root };
        let committee = pool.committee(round);
        cx.out.send_all(
            committee.members().into_iter().map(|id| pool.key(id)),
            SeatMessage::WantIndex(statement),
        );
        let (signatures, seats) = Default::default();
        self.asked.push_back(Asked { statement, committee, joined, signatures, seats, is_counting: false });
        Some(())
    }

    pub fn handle_signature(
        &mut self,
        cx: &mut Context<impl RoleHost<Done: From<CountedIndex>>>,
        from: MemberId,
        statement: Unvoted,
        signature: BlsSignature,
    ) {
        if let Some(asked) = self.asked.iter_mut().find(|each| each.statement == statement)
            && asked.committee.has(from)
            && !self.shunned.contains(&from)
        {
            asked.signatures.entry(from).or_insert(signature);
            asked.seats |= asked.committee.seats_of(from);
            asked.count(cx);
        }
    }

    pub fn counted(
        &mut self,
        cx: &mut Context<impl RoleHost<Done: From<CountedIndex>>>,
        CountedIndex { statement, result }: CountedIndex,
    ) -> Option<()> {
        self.shunned.extend(result.as_ref().err().into_iter().flatten());
        let place = self.asked.iter().position(|each| each.statement == statement)?;
        let Ok(index) = result.map(Arc::new) else {
            let asked = &mut self.asked[place];
            asked.signatures.retain(|member, _| !self.shunned.contains(member));
            (asked.seats, asked.is_counting) = (seats_of(&asked.committee, asked.signatures.keys()), false);
            asked.count(cx);
            return None;
        };
        let Asked { committee, joined, .. } = self.asked.remove(place)?;
        for (batcher, taken) in joined.parts {
            cx.out.send(committee.pool().key(batcher), SeatMessage::RootsIndexed(taken, index.clone()));
        }
        Some(())
    }
}

fn seats_of<'a>(committee: &Committee, members: impl Iterator<Item = &'a MemberId>) -> Seats {
    let mut seats = Seats::default();
    members.for_each(|member| seats |= committee.seats_of(*member));
    seats
}

impl Asked {
    fn count(&mut self, cx: &mut Context<impl RoleHost<Done: From<CountedIndex>>>) {
        if self.is_counting || !self.seats.is_quorum() {
            return;
        }
        self.is_counting = true;
        let (statement, seats, pool) = (self.statement, self.seats, self.committee.pool().clone());
        let signatures = self.signatures.clone();
        cx.out.work(Urgency::Now, move || {
            let signed: Vec<Signed> =
                signatures.into_iter().map(|(member, each)| (member, each.into())).collect();
            let digest = statement.digest(pool.federation().id);
            let sum = BlsSignature::aggregate(signed.iter().map(|(_, each)| *each));
            let index = sum.map(|signature| ReadIndex { statement, seats, signature });
            let result =
                index.filter(|index| index.is_signed(&pool)).ok_or_else(|| spoilers(&pool, digest, &signed));
            CountedIndex { statement, result }
        });
    }
}
