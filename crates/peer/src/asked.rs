//! The questions that this peer has put to others, so that an answer to none of them need not be decoded.

use std::collections::HashMap;

use proofs::PeerKey;
use protocol::wire::AskId;

/// A question is forgotten only once this many later ones are unanswered too.
const QUERIES_KEPT: usize = 1 << 15;

/// How many answers each peer owes to each question, in two generations of which the first is the newer.
#[derive(Default)]
pub struct Asked([HashMap<(PeerKey, AskId), usize>; 2]);

impl Asked {
    pub fn note(&mut self, peer: PeerKey, id: AskId) {
        let [newer, older] = &mut self.0;
        if newer.len() >= QUERIES_KEPT {
            *older = std::mem::take(newer);
        }
        *newer.entry((peer, id)).or_default() += 1;
    }

    /// Whether `peer` owed this answer, which it then no longer does.
    pub fn settle(&mut self, peer: PeerKey, id: AskId) -> bool {
        self.0.iter_mut().any(|owed| {
            let Some(count) = owed.remove(&(peer, id)) else { return false };
            owed.extend((count > 1).then_some(((peer, id), count - 1)));
            true
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_question_gets_one_answer_from_the_peer_that_was_asked() {
        let (mut asked, [ann, bob]) = (Asked::default(), [1, 2].map(|seed| PeerKey([seed; 32])));
        (0..2).for_each(|_| asked.note(ann, AskId(0)));
        (1..=QUERIES_KEPT as u64).for_each(|id| asked.note(bob, AskId(id)));
        assert_eq!([bob, ann, ann, ann].map(|peer| asked.settle(peer, AskId(0))), [false, true, true, false]);
    }
}
