//! Each shard's list of keepers, and which lists are in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use proofs::read::KnownRuns;
use proofs::{Shard, Shards};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::rpc::ranking::PeerRanking;

/// A list is fetched at most this often. The gap doubles each time that the list turns out the same: so many times when no
/// keeper answers, and more when only some fail, which one liar can bring about.
pub const REFRESH_GAP: Duration = Duration::from_millis(500);

pub struct Keepers {
    shards: Vec<Listed>,
    pub doubted: Mutex<BTreeSet<Shard>>,
    pub has_doubts: Notify,
    /// The shards that have left a query unanswered, each with whether a probe has gone unanswered since.
    pub suspects: Mutex<BTreeMap<Shard, bool>>,
    pub has_suspects: Notify,
}

#[derive(Default)]
pub struct Listed {
    pub order: RwLock<Option<Arc<PeerRanking>>>,
    pub replaced: Notify,
    /// Held while the first list is fetched, so that those who wait for it do not each ask.
    pub fetching: tokio::sync::Mutex<()>,
    runs: Mutex<KnownRuns>,
    /// When it was last fetched, and how many fetches running have changed nothing.
    pub rest: Mutex<(Option<Instant>, u32)>,
}

impl Keepers {
    pub fn new(shards: Shards) -> Self {
        Self {
            shards: shards.all().map(|_| Listed::default()).collect(),
            doubted: Mutex::default(),
            has_doubts: Notify::new(),
            suspects: Mutex::default(),
            has_suspects: Notify::new(),
        }
    }

    pub fn listed(&self, shard: Shard) -> &Listed {
        &self.shards[usize::from(shard.0)]
    }

    /// The shard's unfolded runs, as of the highest read that showed them all.
    pub fn runs(&self, shard: Shard) -> KnownRuns {
        self.listed(shard).runs.lock().clone()
    }

    pub fn keep_runs(&self, shard: Shard, runs: KnownRuns) {
        let kept = &mut *self.listed(shard).runs.lock();
        if runs.stretch().through > kept.stretch().through {
            *kept = runs;
        }
    }

    pub fn suspect(&self, shard: Shard) {
        self.suspects.lock().entry(shard).or_default();
        self.has_suspects.notify_one();
    }

    pub fn doubt(&self, shard: Shard, doublings_max: u32) {
        let (fetched, sames) = *self.listed(shard).rest.lock();
        if fetched.is_none_or(|at| at.elapsed() >= REFRESH_GAP * (1 << sames.min(doublings_max))) {
            self.doubted.lock().insert(shard);
            self.has_doubts.notify_one();
        }
    }
}
