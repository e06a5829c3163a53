//! Finding a few appointments' claims in a crowded page, at a cost that does not grow with the page.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use proofs::claims::{Claim, Tag, View};

/// A page with fewer claims is quicker to search than to index.
const CLAIMS_MIN: usize = 64;

type Index = HashMap<Tag, Vec<usize>>;

/// Where each tag's claims are in one view. It is made at its first use, and clones share it. The default is no index.
#[derive(Clone, Default)]
pub struct ByTag(Option<Arc<OnceLock<Index>>>);

impl ByTag {
    pub fn of(view: &View) -> Self {
        Self((view.claims().len() >= CLAIMS_MIN).then(Arc::default))
    }

    /// The claims that have any of `tags`, earliest first. `view` must have the same claims at every call.
    pub fn find<'a>(&self, view: &'a View, tags: &BTreeSet<Tag>) -> Vec<&'a Claim> {
        let claims = view.claims();
        let Some(index) = self.0.as_ref().filter(|_| tags.len() < claims.len()) else {
            return claims.iter().filter(|claim| tags.contains(&claim.tag)).collect();
        };
        let index = index.get_or_init(|| {
            let mut index = Index::new();
            claims.iter().enumerate().for_each(|(nth, claim)| index.entry(claim.tag).or_default().push(nth));
            index
        });
        let places = BTreeSet::from_iter(tags.iter().filter_map(|tag| index.get(tag)).flatten());
        places.into_iter().map(|nth| &claims[*nth]).collect()
    }
}
