//! What is wanted of a block that is rebuilt from pieces, whether its seats or the archive give them.

use std::sync::Arc;

use proofs::body::{Body, Runs};
use proofs::pieces::{Gathered, Share};
use proofs::seats::Seats;
use proofs::{Height, Leaf, Shards, codec};

/// Why a block is being rebuilt.
#[derive(Clone, Debug, Default)]
pub struct Wanted {
    pub by_keeper: bool,
    /// To decide it again, since no member has the ledger's state after it.
    pub to_replay: bool,
    /// To put back our own pieces of it, which are those of these seats.
    pub to_mend: Option<(Box<Leaf>, Seats)>,
}

pub struct Rebuilt {
    pub height: Height,
    pub runs: Option<Arc<Runs>>,
    pub body: Option<Body>,
    pub share: Option<(Box<Leaf>, Share)>,
}

impl Wanted {
    /// Makes what is wanted of a block, once enough of its pieces are here.
    pub fn rebuild(self, height: Height, pieces: &Gathered, shards: Shards) -> Rebuilt {
        let body = pieces.rebuild().and_then(|bytes| codec::decode::<Body>(&bytes).ok());
        let runs = body.as_ref().filter(|_| self.by_keeper).map(|body| Arc::new(body.runs(height, shards)));
        let share =
            body.as_ref().zip(self.to_mend).map(|(body, (leaf, seats))| (leaf, body.code().share(seats)));
        Rebuilt { height, runs, body: body.filter(|_| self.to_replay), share }
    }

    /// Nothing is owed of a block that the block store may drop. Returns whether the block is still wanted.
    pub fn outlasts(&mut self, height: Height, pruned: Height) -> bool {
        self.to_mend.take_if(|_| height <= pruned);
        self.by_keeper || self.to_mend.is_some() || self.to_replay
    }
}
