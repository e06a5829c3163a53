//! The pages in which each id has had a claim at one facility. A holder's own record says that too, but a modified client's
//! need not.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use proofs::BrokerId;
use proofs::claims::{Entry, Fact, Page, Tag};

type Claimed = (BrokerId, Tag, Page);

/// Clones share them.
#[derive(Clone, Default)]
pub struct Tags(Arc<Mutex<Index>>);

#[derive(Default)]
struct Index {
    claimed: BTreeSet<Claimed>,
    pruned_to: Option<Page>,
}

impl Tags {
    pub fn add(&self, entry: &Entry) {
        if let Fact::Claim { tag, .. } = entry.fact {
            self.0.lock().claimed.insert((entry.holder, tag, entry.page));
        }
    }

    pub fn pages(&self, holder: BrokerId, tag: Tag) -> BTreeSet<Page> {
        let all = (holder, tag, Page::FIRST)..=(holder, tag, Page::LAST);
        self.0.lock().claimed.range(all).map(|(.., page)| *page).collect()
    }

    /// Forgets the pages before `first`, unless that has been done before.
    pub fn prune(&self, first: Page) {
        let index = &mut *self.0.lock();
        if index.pruned_to.replace(first) != Some(first) {
            index.claimed.retain(|(.., page)| first <= *page);
        }
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        2 * size_of::<Claimed>() * self.0.lock().claimed.len()
    }
}
