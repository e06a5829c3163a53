//! A leader's part in the [read index](proofs::read_index): while it waits to propose, it has its seats sign the roots that
//! have come, and sends each batcher the result. Its proposal has the same roots, so an index that fails costs no time.
//!
//! An index is of no use until the block before is certified, which takes a round trip from when its round ends. So a leader
//! first asks as its own round begins, and however long a round is, one that follows it at once costs only one index.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofs::bls::BlsSignature;
use proofs::committee::Committee;
use proofs::pool::MemberId;
use proofs::read_index::{ReadIndex, Unvoted};
use proofs::{Epoch, Round};

use super::leader::{Gathered, Joined};
use crate::consensus::{Schedule, Sifted, Tally};
use crate::runtime::{Context, RoleHost, Tick, Urgency, ms};
use crate::wire::SeatMessage;

/// A leader asks for an index at most this often, since each costs every seat a signature.
pub const INDEX_GAP: Duration = ms(50);
/// It waits this long for each member that it asks, if that is longer. A signature and its two messages take about so long,
/// so all of a federation's indexes never cost more than one core.
const GAP_A_MEMBER: Duration = Duration::from_micros(400);
/// So many requests may be unanswered. A leader whose seats are slower than that asks for no more in that round.
const ASKED_MAX: usize = 4;

#[derive(Default)]
pub struct Indexer {
    /// The last round that we asked about, and when we may ask about it again.
    last: (Round, Tick),
    asked: VecDeque<Asked>,
}

struct Asked {
    statement: Unvoted,
    committee: Committee,
    joined: Joined,
    tally: Tally,
}

pub struct CountedIndex {
    statement: Unvoted,
    result: Result<ReadIndex, Sifted>,
}

impl CountedIndex {
    pub fn epoch(&self) -> Epoch {
        self.statement.epoch
    }
}

/// Whether an index of the present round could prove anything.
fn follows_a_block(schedule: &Schedule) -> bool {
    let round = schedule.round();
    round > Round(1)
        && !schedule.is_past_closing(round)
        && schedule.parent.as_ref().is_none_or(|parent| parent.header().round.next() == round)
}

impl Indexer {
    /// Asks the seats to sign the roots that callers wait for. We lead the present round, and have not proposed.
    ///
    /// Once the proposal is due, only the round's first index is asked for, and in an idle log none: the block is as quick.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl RoleHost>,
        schedule: &Schedule,
        gathered: &mut Gathered,
        shunned: &BTreeSet<MemberId>,
    ) -> Option<()> {
        let (pool, round, timing) = (schedule.pool(), schedule.round(), schedule.timing);
        self.asked.retain(|each| each.statement.round >= round);
        let is_first = self.last.0 < round;
        let is_useful = follows_a_block(schedule) && (cx.now.tick < timing.due || is_first && timing.is_busy);
        let is_wanted = is_useful && gathered.wants_index(round) && self.asked.len() < ASKED_MAX;
        (is_wanted && (is_first || cx.is_time(self.last.1))).then_some(())?;

        let (committee, joined) = (schedule.committee.clone(), gathered.take_for_index(pool.epoch(), round));
        let statement = Unvoted { epoch: pool.epoch(), round, date: cx.now.wall, root: joined.root };
        let members = committee.members();
        self.last = (round, cx.now.tick + INDEX_GAP.max(GAP_A_MEMBER * members.len() as u32));
        let heeded = members.into_iter().filter(|member| !shunned.contains(member));
        cx.out.send_all(heeded.map(|member| pool.key(member)), SeatMessage::WantIndex(statement));
        self.asked.push_back(Asked { statement, committee, joined, tally: Tally::default() });
        Some(())
    }

    pub fn handle_signature(
        &mut self,
        cx: &mut Context<impl RoleHost<Done: From<CountedIndex>>>,
        from: MemberId,
        (statement, signature): (Unvoted, BlsSignature),
        shunned: &BTreeSet<MemberId>,
    ) {
        if let Some(asked) = self.asked.iter_mut().find(|each| each.statement == statement)
            && asked.committee.has(from)
            && !shunned.contains(&from)
        {
            asked.tally.add(&asked.committee, from, signature);
            asked.count(cx);
        }
    }

    pub fn counted(
        &mut self,
        cx: &mut Context<impl RoleHost<Done: From<CountedIndex>>>,
        CountedIndex { statement, result }: CountedIndex,
        shunned: &mut BTreeSet<MemberId>,
    ) -> Option<()> {
        shunned.extend(result.as_ref().err().iter().flat_map(|sifted| &sifted.spoilers));
        let place = self.asked.iter().position(|each| each.statement == statement)?;
        match result.map(Arc::new) {
            Ok(index) => {
                let Asked { committee, joined, .. } = self.asked.remove(place)?;
                for (batcher, taken) in joined.parts {
                    cx.out
                        .send(committee.pool().key(batcher), SeatMessage::RootsIndexed(taken, index.clone()));
                }
            }
            Err(sifted) => {
                let asked = &mut self.asked[place];
                asked.tally.note(&sifted);
                asked.tally.remove(&asked.committee, shunned);
                asked.count(cx);
            }
        }
        Some(())
    }
}

impl Asked {
    fn count(&mut self, cx: &mut Context<impl RoleHost<Done: From<CountedIndex>>>) {
        let Some(count) = self.tally.next_count() else { return };
        let (statement, pool) = (self.statement, self.committee.pool().clone());
        cx.out.work(Urgency::Now, move || {
            let verify = |seats, signature| {
                Some(ReadIndex { statement, seats, signature }).filter(|index| index.is_signed(&pool))
            };
            let result = count.run((&pool, statement.digest(pool.federation().id)), verify);
            CountedIndex { statement, result }
        });
    }
}
