//! One round's 200 seats, its leader and its collectors. Anyone who has the pool can draw them.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::pool::{MemberId, Pool};
use crate::seats::{SEATS, Seats, spread};
use crate::{Hash, Round};

/// Under protocol version 1, a leader whose blocks are saved leads this many rounds. [`crate::terms`] has the later rule.
const TERM: u32 = 100;
/// The rounds of a term are this far apart: enough for all to know how the last one ended, and for a leader that
/// leaves a booking out to delay it by only one block. It shares no factor with [`TERM`].
pub(crate) const TERM_GAP: u32 = 9;
/// Under version 1, from a term's first round to its last is fewer rounds than this.
pub const TERM_SPAN: usize = (TERM * TERM_GAP) as usize;

#[derive(Clone, Debug)]
pub struct Committee {
    pool: Arc<Pool>,
    round: Round,
    holders: [MemberId; SEATS],
}

impl Committee {
    pub(crate) fn draw(pool: Arc<Pool>, round: Round) -> Self {
        let mut lots = [0; 2 * SEATS];
        let seed = Hash::of("committee", &(pool.roster().seed, round));
        blake3::Hasher::new_keyed(&seed.0).finalize_xof().fill(&mut lots);
        let holders = std::array::from_fn(|seat| {
            let lot = usize::from(u16::from_le_bytes([lots[2 * seat], lots[2 * seat + 1]]));
            let mut crew = pool.crew(seat);
            crew.nth(lot % crew.len()).expect("a crew is not empty")
        });
        Self { pool, round, holders }
    }

    pub fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    pub fn round(&self) -> Round {
        self.round
    }

    /// Who holds each seat.
    pub fn holders(&self) -> &[MemberId; SEATS] {
        &self.holders
    }

    pub fn seats_of(&self, member: MemberId) -> Seats {
        (0..SEATS).filter(|seat| self.holders[*seat] == member).collect()
    }

    pub fn seats_by_member(&self) -> BTreeMap<MemberId, Seats> {
        let mut all = BTreeMap::<_, Seats>::new();
        (0..SEATS).for_each(|seat| *all.entry(self.holders[seat]).or_default() |= Seats::from_iter([seat]));
        all
    }

    pub fn has(&self, member: MemberId) -> bool {
        self.holders.contains(&member)
    }

    /// The members that hold `seats`, each once.
    pub fn holders_of(&self, seats: impl IntoIterator<Item = usize>) -> Vec<MemberId> {
        let mut members: Vec<_> = seats.into_iter().map(|seat| self.holders[seat]).collect();
        members.sort_unstable();
        members.dedup();
        members
    }

    pub fn members(&self) -> Vec<MemberId> {
        self.holders_of(0..SEATS)
    }

    /// The holders in order from the `turn`th, with those who may not lead left out.
    fn precedence(&self, turn: usize) -> impl Iterator<Item = MemberId> {
        let start = self.pool.roster().seed.0[0] as usize + turn;
        (start..start + SEATS)
            .map(|turn| self.holders[spread(turn)])
            .filter(|id| self.pool.member(*id).may_lead)
    }

    /// Who leads if no one has a term to finish. Each seat's turn comes once in 200 rounds, and one broker's rarely
    /// twice running, so that a dead peer does not cost several timeouts in a row.
    pub fn drawn_leader(&self) -> MemberId {
        let (term, place) = ((self.round.0 / TERM) as usize, (self.round.0 % TERM) as usize);
        self.precedence(term + place * SEATS / TERM as usize).next().unwrap_or(self.holders[0])
    }

    /// The earlier rounds of this one's term, latest first.
    fn term(&self) -> impl Iterator<Item = Round> {
        let before = |round: &Round| (!round.0.is_multiple_of(TERM)).then(|| round.minus(TERM_GAP));
        std::iter::successors(before(&self.round), before).take_while(|round| *round > Round(0))
    }

    /// Who leads under version 1, given which earlier rounds `have_blocks`. It need hold no seat in this one.
    pub fn leader_v1(&self, have_blocks: impl Fn(Round) -> bool) -> MemberId {
        let first = self.term().take_while(|round| have_blocks(*round)).last();
        first.map_or_else(|| self.drawn_leader(), |first| self.pool.committee(first).drawn_leader())
    }

    /// Up to `count` different members who turn this round's votes into certificates. Those not known to be present
    /// come after all others, so votes reach them only once every present seat has failed to collect.
    pub fn collectors(&self, count: usize) -> Vec<MemberId> {
        let mut collectors = Vec::with_capacity(count);
        let ranked = self.precedence(self.round.0 as usize + SEATS / 2).chain(self.holders);
        for member in ranked.filter(|id| self.pool.member(*id).is_present).chain(self.holders) {
            if collectors.len() == count {
                break;
            }
            if !collectors.contains(&member) {
                collectors.push(member);
            }
        }
        collectors
    }

    /// Who passes each shred of this round's payload on to the seats, in order and without end. A member comes up as
    /// often as it has seats, so faulty members relay no more than their share.
    pub fn relays(&self) -> impl Iterator<Item = MemberId> + use<> {
        // The collectors are half way along the same order, and have enough to do.
        let able = Vec::from_iter(self.precedence(self.round.0 as usize + SEATS * 5 / 8));
        if able.is_empty() { self.holders.to_vec() } else { able }.into_iter().cycle()
    }

    /// What the leader signs to make its VRF output. Only one signature is valid, so it cannot choose its luck.
    pub fn vrf_digest(&self) -> Hash {
        let roster = self.pool.roster();
        Hash::of("lot", &(self.pool.federation().id, roster.epoch, self.round, roster.seed))
    }
}

impl Pool {
    pub fn committee(self: &Arc<Self>, round: Round) -> Committee {
        Committee::draw(self.clone(), round)
    }
}
