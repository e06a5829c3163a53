//! How late answers have been. While most are late the peers have a queue, and whatever a client repeats only lengthens it.
//! Thousands of clients that each repeat a little would keep that queue long for good, however light their load.
//!
//! A question is never held back from another peer for this, since liars can be as late as they like.

use std::time::Duration;

use tokio::time::Instant;

/// An answer takes one round trip and no agreement, so one that takes this long has been in a queue.
pub const ANSWER_LATE: Duration = Duration::from_millis(500);
/// A question that may go to every keeper has reached the fourth well before this, however liars time their answers.
const ANSWER_STALLED: Duration = Duration::from_secs(2);
/// For this long after such an answer, late ones are taken to be of the same queue.
const STALL_SPELL: Duration = Duration::from_secs(10);
/// An answer tells of the queue as it was, and a queue that is growing is by then several times as long.
const ANSWERS_A_GAP: u32 = 4;
const GAP_MAX: Duration = Duration::from_secs(10);
/// A client that has had no prompt answer for this long may only be far away.
const NEAR_SPELL: Duration = Duration::from_secs(60);
/// So many answers from one peer show how far away it is.
const ANSWERS_A_DISTANCE: u8 = 5;

#[derive(Default)]
pub struct Lag {
    /// How long the last few answers took, or no time where distance explains that.
    answers: [Duration; 3],
    answered_at: Option<Instant>,
    prompt_at: Option<Instant>,
    /// When an answer last took over [`ANSWER_STALLED`].
    stalled_at: Option<Instant>,
}

impl Lag {
    pub fn note_answer(&mut self, took: Duration, is_far: bool) {
        self.answers = [self.answers[1], self.answers[2], if is_far { Duration::ZERO } else { took }];
        self.answered_at = Some(Instant::now());
        if took <= ANSWER_LATE {
            self.prompt_at = self.answered_at;
        } else if took > ANSWER_STALLED && !is_far {
            self.stalled_at = self.answered_at;
        }
    }

    /// How long to leave between resends. That is no time at all, unless most answers are late.
    pub fn gap(&self) -> Duration {
        let mut answers = self.answers;
        answers.sort_unstable();
        let gap = (ANSWERS_A_GAP * answers[1]).min(GAP_MAX);
        let is_late = answers[1] > ANSWER_LATE && self.answered_at.is_some_and(|at| at.elapsed() < gap);
        if is_late { gap } else { Duration::ZERO }
    }

    /// Whether most answers are late, and one was lately far too late for distance or timing to explain.
    pub fn is_of_a_queue(&self) -> bool {
        let is_within = |at: Option<Instant>, spell| at.is_some_and(|at| at.elapsed() < spell);
        !self.gap().is_zero()
            && is_within(self.prompt_at, NEAR_SPELL)
            && is_within(self.stalled_at, STALL_SPELL)
    }
}

/// How quickly one peer has been known to answer.
#[derive(Default)]
pub struct Distance {
    answers: u8,
    /// Its quickest answer, and when one was last prompt or about as quick. A route can grow longer.
    quickest: Option<(Duration, Instant)>,
}

impl Distance {
    /// Notes an answer, and says whether that was late only as this peer's always are.
    pub fn explains(&mut self, took: Duration) -> bool {
        if self.quickest.is_some_and(|(_, at)| at.elapsed() >= NEAR_SPELL) {
            *self = Self::default();
        }
        self.answers = self.answers.saturating_add(1);
        let (quickest, at) = self.quickest.get_or_insert((took, Instant::now()));
        *quickest = took.min(*quickest);
        let (is_late, is_usual) = (took > ANSWER_LATE, took < 2 * *quickest);
        if is_usual || !is_late {
            *at = Instant::now();
        }
        is_late && is_usual && self.answers >= ANSWERS_A_DISTANCE
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const LATE: Duration = Duration::from_secs(1);

    fn after(answers: &[Duration]) -> Lag {
        let mut lag = Lag::default();
        answers.iter().for_each(|took| lag.note_answer(*took, false));
        lag
    }

    #[tokio::test(start_paused = true)]
    async fn there_is_a_gap_while_most_answers_are_late_and_none_for_a_few_or_old_ones() {
        assert_eq!(after(&[LATE, LATE]).gap(), ANSWERS_A_GAP * LATE);
        assert_eq!(after(&[Duration::ZERO, Duration::ZERO, 60 * LATE]).gap(), Duration::ZERO);
        let lag = after(&[60 * LATE; 3]);
        advance(GAP_MAX).await;
        assert_eq!(lag.gap(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_was_near_is_taken_to_be_far_only_after_a_minute_of_steady_answers() {
        let mut distance = Distance::default();
        distance.explains(Duration::ZERO);
        assert!((0..10).all(|_| !distance.explains(LATE)));
        advance(NEAR_SPELL).await;
        assert_eq!([LATE; 5].map(|took| distance.explains(took)), [false, false, false, false, true]);
        assert!(!distance.explains(2 * LATE));
    }

    #[tokio::test(start_paused = true)]
    async fn distance_is_not_taken_for_a_queue() {
        assert!(after(&[Duration::ZERO, 3 * LATE, LATE]).is_of_a_queue());
        assert!(!after(&[3 * LATE; 3]).is_of_a_queue());
        assert!(!after(&[Duration::ZERO, LATE, LATE]).is_of_a_queue());
    }
}
