//! How late answers have been. While most are late the peers have a queue, and whatever a client repeats only lengthens it.
//! Thousands of clients that each repeat a little would keep that queue long for good, however light their load.

use std::time::Duration;

use tokio::time::Instant;

/// An answer takes one round trip and no agreement, so one that takes this long has been in a queue.
pub const ANSWER_LATE: Duration = Duration::from_millis(500);
/// An answer tells of the queue as it was, and a queue that is growing is by then several times as long.
const ANSWERS_A_GAP: u32 = 4;
const GAP_MAX: Duration = Duration::from_secs(10);
/// A client that has had no prompt answer for this long may only be far away.
const NEAR_SPELL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Lag {
    /// How long the last few answers took.
    answers: [Duration; 3],
    answered_at: Option<Instant>,
    prompt_at: Option<Instant>,
    repeated_at: Option<Instant>,
}

impl Lag {
    pub fn note_answer(&mut self, took: Duration) {
        self.answers = [self.answers[1], self.answers[2], took];
        self.answered_at = Some(Instant::now());
        if took <= ANSWER_LATE {
            self.prompt_at = self.answered_at;
        }
    }

    /// How long to leave between repeats. That is no time at all, unless most answers are late.
    pub fn gap(&self) -> Duration {
        let mut answers = self.answers;
        answers.sort_unstable();
        let gap = (ANSWERS_A_GAP * answers[1]).min(GAP_MAX);
        let is_late = answers[1] > ANSWER_LATE && self.answered_at.is_some_and(|at| at.elapsed() < gap);
        if is_late { gap } else { Duration::ZERO }
    }

    /// Whether most answers are late, and not for the distance.
    pub fn is_of_a_queue(&self) -> bool {
        !self.gap().is_zero() && self.prompt_at.is_some_and(|at| at.elapsed() < NEAR_SPELL)
    }

    /// Whether a question may go to one more peer. One in each gap may do so early, which is enough to find out a peer
    /// that is slow on purpose.
    pub fn allow_repeat(&mut self, asked: Instant) -> bool {
        let gap = self.gap();
        if asked.elapsed() >= gap {
            return true;
        }
        let is_due = self.repeated_at.is_none_or(|at| at.elapsed() >= gap);
        if is_due {
            self.repeated_at = Some(Instant::now());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const LATE: Duration = Duration::from_secs(1);

    fn after(answers: &[Duration]) -> Lag {
        let mut lag = Lag::default();
        answers.iter().for_each(|took| lag.note_answer(*took));
        lag
    }

    fn repeats(lag: &mut Lag, asked: Instant) -> usize {
        (0..100).filter(|_| lag.allow_repeat(asked)).count()
    }

    #[tokio::test(start_paused = true)]
    async fn while_most_answers_are_late_one_question_in_each_gap_is_repeated_early() {
        let (mut lag, asked) = (after(&[LATE, LATE]), Instant::now());
        assert_eq!(repeats(&mut lag, asked), 1);
        advance(ANSWERS_A_GAP * LATE).await;
        lag.note_answer(LATE);
        assert_eq!([repeats(&mut lag, Instant::now()), repeats(&mut lag, asked)], [1, 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_few_late_answers_nor_old_ones_hold_a_repeat_back() {
        assert_eq!(repeats(&mut after(&[Duration::ZERO, Duration::ZERO, 60 * LATE]), Instant::now()), 100);
        let mut lag = after(&[60 * LATE; 3]);
        advance(GAP_MAX).await;
        assert_eq!(repeats(&mut lag, Instant::now()), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn distance_is_not_taken_for_a_queue() {
        assert!(after(&[Duration::ZERO, LATE, LATE]).is_of_a_queue() && !after(&[LATE; 3]).is_of_a_queue());
    }
}
