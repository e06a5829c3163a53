//! Deciding a saved block again, from its body alone, as an auditor does.

use std::sync::Arc;

use proofs::body::Body;
use proofs::pool::Pool;
use proofs::transaction::SignedTransaction;
use proofs::{BadProof, CertifiedHeader, Header};

use super::{Opening, State};
use crate::seat::{BatchId, CheckedBatch};

impl State {
    /// The state after `header`, if that is what an honest seat would have voted for. `signed` are the body's
    /// transactions. Only a fold's result is in the body, so that is taken on the seats' word.
    pub fn replay(
        &self,
        pool: &Arc<Pool>,
        header: &CertifiedHeader,
        signed: &[SignedTransaction],
        body: &Body,
    ) -> Result<Arc<Self>, BadProof> {
        let is_drawn = self.header().epoch == pool.epoch() || self.header().next_pool == Some(pool.digest());
        BadProof::unless(is_drawn, "its pool is not the one that was drawn")?;
        // Which batch each came in has no bearing on the block.
        let mut all = (signed, &body.folds[..]);
        let batch = |id: &_| Arc::new(CheckedBatch::recalled(BatchId(*id), std::mem::take(&mut all)));
        let (batches, &Header { round, time, lot, .. }) =
            (Vec::from_iter(body.batches.iter().map(batch)), header.header());
        let state = self.decide(pool, &Opening { round, time, lot }, &batches).block.state;
        BadProof::unless(
            state.header().outcomes == header.outcomes,
            "its transactions should have had other outcomes",
        )?;
        BadProof::unless(state.leaf == *header.leaf(), "its transactions give other roots").map(|()| state)
    }
}
