//! Deciding a block before it is proposed, while the round before is still being voted on.
//!
//! A payload's seal has its leader's [`Forecast`] of the proposal. A seat guesses that the parent will be the last round's
//! block, and decides on that. The result is used only if a valid proposal names the very same inputs, so a wrong guess or
//! a false forecast costs one decision's work and nothing else. An honest leader keeps to its forecast however uneven rounds
//! are, so a guess is seldom wrong unless a round is skipped.

use std::collections::BTreeMap;

use proofs::Round;

use super::blocks::Blocks;
use super::decision::{Decided, Inputs, may_follow};
use super::{Done, Host};
use crate::consensus::{CLOCK_SKEW_MAX, Pacemaker, Schedule};
use crate::dissemination::{Payloads, Unproposed};
use crate::ledger::Late;
use crate::runtime::{Context, Urgency};
use crate::wire::Forecast;

/// While more of the last eight guesses were wrong, guesses are only scored, since each miss doubles a seat's work. A third of
/// the leaders cannot bring that about.
const MISSES_MAX: u32 = 4;

enum Work {
    NotStarted,
    Running,
    Finished(Decided),
}

struct Guess {
    inputs: Inputs,
    work: Work,
    /// What the proposal added, once it has confirmed the inputs.
    confirmed: Option<Late>,
}

/// One epoch's guesses, one for each round at most.
#[derive(Default)]
pub struct Speculation {
    guesses: BTreeMap<Round, Guess>,
    /// A bit for each of the last guesses, set if it was wrong.
    misses: u8,
}

impl Speculation {
    pub fn enter_round(&mut self, round: Round) {
        self.guesses.retain(|own, guess| *own >= round.previous() || guess.confirmed.is_some());
    }

    /// Guesses at each round whose payload is checked and not yet proposed.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        blocks: &Blocks,
        payloads: &Payloads,
    ) {
        let pool = schedule.pool();
        for Unproposed { committee, leader, id, forecast, payload } in payloads.unproposed(schedule.round()) {
            let (round, Forecast { lot, earliest }) = (committee.round(), forecast);
            let parent = blocks.likely_state(pool.epoch(), round.previous());
            let Some(parent) = parent.filter(|_| !self.guesses.contains_key(&round)) else { continue };
            let time = Pacemaker::date_from(earliest, parent.header().time);
            let inputs = Inputs { parent: parent.id, payload: id, leader, time, lot };
            let mut work = Work::NotStarted;
            if self.misses.count_ones() <= MISSES_MAX
                && time.since(cx.now.wall) <= CLOCK_SKEW_MAX
                && may_follow(parent, pool, round, time)
            {
                let (parent, payload, committee, me) =
                    (parent.clone(), payload.clone(), committee.clone(), schedule.me);
                let decide = move || inputs.decide(&parent, &payload, &committee, me);
                cx.out.work(Urgency::Soon, move || Done::DecidedEarly(Box::new(decide())));
                work = Work::Running;
            }
            self.guesses.insert(round, Guess { inputs, work, confirmed: None });
        }
    }

    /// A valid proposal has named `inputs`. Returns whether its block is being decided already.
    pub fn confirm(&mut self, round: Round, inputs: Inputs, late: Late) -> bool {
        let Some(guess) = self.guesses.remove(&round) else { return false };
        let is_right = guess.inputs == inputs;
        let is_useful = is_right && !matches!(guess.work, Work::NotStarted);
        tracing::debug!(round = round.0, is_right, is_useful, "a proposal was compared with its forecast");
        self.misses = self.misses << 1 | u8::from(!is_right);
        if is_useful {
            self.guesses.insert(round, Guess { confirmed: Some(late), ..guess });
        }
        is_useful
    }

    pub fn decided(&mut self, decided: Decided) {
        if let Some(guess) = self.guesses.get_mut(&decided.round) {
            guess.work = Work::Finished(decided);
        }
    }

    /// A block that has been both decided and proposed.
    pub fn poll_decided(&mut self) -> Option<Decided> {
        let is_ready = |guess: &Guess| guess.confirmed.is_some() && matches!(guess.work, Work::Finished(_));
        match self.guesses.extract_if(.., |_, guess| is_ready(guess)).next()? {
            (_, Guess { work: Work::Finished(decided), confirmed, .. }) => {
                Some(decided.with_late(confirmed?))
            }
            _ => None,
        }
    }
}
