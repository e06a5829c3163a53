//! The last few certificates that were verified against a pool. A peer and its gateway share their pools, so whichever
//! hears a certificate second has no pairing to do.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::Hash;

/// An idle peer hears of a block up to 16 blocks after its gateway, and a member sees two certificates and up to four
/// read indexes for each.
const REMEMBERED: usize = 96;

/// Their digests, newest first.
#[derive(Debug, Default)]
pub(crate) struct Verified(Mutex<VecDeque<Hash>>);

impl Verified {
    pub fn has(&self, digest: &Hash) -> bool {
        self.lock().contains(digest)
    }

    pub fn add(&self, digest: Hash) {
        let mut digests = self.lock();
        digests.truncate(REMEMBERED - 1);
        digests.push_front(digest);
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Hash>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
