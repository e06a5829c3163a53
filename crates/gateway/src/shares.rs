//! What all tokens draw on, shared so that none can keep another out.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// How much of one thing is held: by one token, or by all.
#[derive(Clone, Default)]
pub struct Total(Arc<AtomicUsize>);

/// A part of it, which is given back when this is dropped.
pub struct Share {
    totals: [Total; 2],
    amount: usize,
}

impl Total {
    /// An empty share of this total, for the token whose total is `own`.
    pub fn share(&self, own: &Total) -> Share {
        Share { totals: [self.clone(), own.clone()], amount: 0 }
    }
}

impl Share {
    /// A token may hold as much as is still free of `max`, and one that holds nothing is never refused.
    pub fn grow(&mut self, amount: usize, max: usize) -> bool {
        let [all, held] = self.totals.each_ref().map(|total| total.0.load(Relaxed));
        let has_room = held == 0 || held + all < max;
        if has_room {
            self.take(amount);
        }
        has_room
    }

    /// For what cannot be refused. The token is then refused more all the sooner.
    pub fn take(&mut self, amount: usize) {
        self.amount += amount;
        self.totals.iter().for_each(|total| _ = total.0.fetch_add(amount, Relaxed));
    }

    /// Empties the share, and returns what it held.
    pub fn give_back(&mut self) -> usize {
        self.totals.iter().for_each(|total| _ = total.0.fetch_sub(self.amount, Relaxed));
        std::mem::take(&mut self.amount)
    }

    /// Whether its token alone holds all of `max`, as only [`Self::take`] can bring about.
    pub fn is_overdrawn(&self, max: usize) -> bool {
        self.totals[1].0.load(Relaxed) >= max
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.give_back();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_token_takes_half_of_what_is_left_and_keeps_no_other_out() {
        let all = Total::default();
        let grab = |own: Total| {
            let mut share = all.share(&own);
            while share.grow(1, 8) {}
            share
        };
        let shares = [(); 5].map(|()| grab(Total::default()));
        assert_eq!(shares.each_ref().map(|share| share.amount), [4, 2, 1, 1, 1]);
        drop(shares);
        assert_eq!(grab(Total::default()).amount, 4);
    }
}
