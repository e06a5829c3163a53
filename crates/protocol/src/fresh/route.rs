//! Which batcher a member hands its roots to, if it is no batcher itself.
//!
//! A booking crosses that link four times. So once in an epoch, a member asks a few batchers that it has drawn by stake for
//! the time, and turns to the first that answers. After any failure it draws by stake alone. So a liar that is near can have up
//! to four times its share of the members, until it fails them. The first batcher to prove a nonce after that race gets the member's transactions too.

use proofs::pool::Pool;
use proofs::{Epoch, PeerKey};

use crate::mempool::{Host, draw_batcher};
use crate::runtime::Context;
use crate::wire::{AskId, Message, Query};

/// Among four sites, one of so many is in the member's own two times in three.
const RACERS: usize = 4;

/// A few of `pool`'s batchers, drawn by stake. The `present` one counts as one draw.
pub fn draw_racers(cx: &mut Context<impl Host>, pool: &Pool, present: Option<PeerKey>) -> Vec<PeerKey> {
    let draws = (usize::from(present.is_some())..RACERS).map(|_| draw_batcher(cx, pool));
    let mut racers = Vec::from_iter(draws.chain(present));
    racers.sort_unstable();
    racers.dedup();
    racers
}

#[derive(Default)]
pub struct Route {
    epoch: Epoch,
    batcher: Option<PeerKey>,
    race: Race,
    /// The winner of an [audition](super::audition), whose epoch needs no race.
    pub auditioned: Option<(Epoch, PeerKey)>,
}

#[derive(Default, PartialEq)]
enum Race {
    #[default]
    NotRun,
    Among(Vec<PeerKey>, AskId),
    Won,
    /// A batcher has since proved a nonce, and our proxy has yet to be told.
    Vetted(PeerKey),
    Over,
}

impl Route {
    /// Our batcher in `pool`, which is the latest.
    pub fn batcher(&mut self, cx: &mut Context<impl Host>, pool: &Pool) -> PeerKey {
        if self.epoch != pool.epoch() {
            let batcher = self.auditioned.take_if(|(epoch, _)| *epoch == pool.epoch()).map(|(_, key)| key);
            let race = if batcher.is_some() { Race::Over } else { Race::NotRun };
            *self = Self { epoch: pool.epoch(), batcher, race, ..*self };
        }
        let batcher = *self.batcher.get_or_insert_with(|| draw_batcher(cx, pool));
        if self.race == Race::NotRun && batcher != cx.me.key {
            let racers = draw_racers(cx, pool, Some(batcher));
            let id = AskId::of_race(cx.random() as u32);
            let ask = Message::Ask { id, known: cx.chain.tip().height, query: Query::Fitness };
            cx.out.send_all(racers.iter().copied(), ask);
            self.race = Race::Among(racers, id);
        }
        batcher
    }

    pub fn handle_racer(&mut self, from: PeerKey, id: AskId) {
        if matches!(&self.race, Race::Among(racers, asked) if racers.contains(&from) && *asked == id) {
            (self.batcher, self.race) = (Some(from), Race::Won);
        }
    }

    pub fn note_proof(&mut self, from: PeerKey) {
        if self.race == Race::Won && self.batcher == Some(from) {
            self.race = Race::Vetted(from);
        }
    }

    /// If `batcher` has won an audition, its epoch will have a race after all.
    pub fn disqualify(&mut self, batcher: PeerKey) {
        self.auditioned.take_if(|(_, winner)| *winner == batcher);
    }

    pub fn leave(&mut self, batcher: PeerKey) {
        self.disqualify(batcher);
        self.batcher.take_if(|ours| *ours == batcher);
        if let Race::Among(racers, _) = &mut self.race {
            racers.retain(|racer| *racer != batcher);
        }
    }

    /// The batcher that our proxy should turn to. There is one in an epoch at most, so no flood of nonces steers a proxy far.
    pub fn take_vetted(&mut self) -> Option<(Epoch, PeerKey)> {
        let Race::Vetted(batcher) = self.race else { return None };
        self.race = Race::Over;
        Some((self.epoch, batcher))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_race_is_won_once_and_only_by_a_racer_that_has_heard_the_question() {
        let ([near, far, other], id) = ([1, 2, 3].map(|byte| PeerKey([byte; 32])), AskId::of_race(7));
        let mut route = Route { race: Race::Among(vec![near, far], id), ..Route::default() };
        for (from, id) in [(far, AskId::of_race(8)), (other, id), (near, id), (far, id)] {
            route.handle_racer(from, id);
        }
        assert_eq!((route.batcher, route.take_vetted()), (Some(near), None));
        let vetted = [far, near, near].map(|from| {
            route.note_proof(from);
            route.take_vetted().map(|(_, batcher)| batcher)
        });
        assert_eq!(vetted, [None, Some(near), None]);
    }

    #[test]
    fn an_auditions_winner_that_fails_before_its_epoch_is_not_begun_with() {
        let [winner, other] = [1, 2].map(|byte| PeerKey([byte; 32]));
        let mut route = Route { auditioned: Some((Epoch(2), winner)), ..Route::default() };
        let is_kept = [other, winner].map(|failed| {
            route.leave(failed);
            route.auditioned.is_some()
        });
        assert_eq!(is_kept, [true, false]);
    }
}
