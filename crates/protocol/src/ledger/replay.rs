//! Deciding a saved block again, from its body alone, as an auditor does.

use std::sync::Arc;

use proofs::body::Body;
use proofs::pool::Pool;
use proofs::transaction::DecodedBatch;
use proofs::{BadProof, CertifiedHeader};

use super::{Opening, Payload, State};

impl State {
    /// The state after `header`, if that is what an honest seat would have voted for. The caller checks the
    /// transactions' signatures. Only a fold's result is in the body, so that is taken on the seats' word.
    pub fn replay(
        &self,
        pool: &Arc<Pool>,
        header: &CertifiedHeader,
        body: &Body,
    ) -> Result<Arc<Self>, BadProof> {
        let is_drawn = self.header().epoch == pool.epoch() || self.header().next_pool == Some(pool.digest());
        BadProof::unless(is_drawn, "its pool is not the one that was drawn")?;
        let payload = DecodedBatch::decode_of_block(body.batch.clone())
            .filter(|batch| batch.protocol() <= pool.protocol())
            .and_then(|batch| Payload::unchecked(pool.federation().id, batch, body.folds.to_vec()))
            .ok_or(BadProof("it has a transaction that no seat may accept"))?;
        let state = self.decide(pool, &Opening::from(header.header()), &payload).block.state;
        BadProof::unless(
            state.header().outcomes == header.outcomes,
            "its transactions should have had other outcomes",
        )?;
        BadProof::unless(state.leaf == *header.leaf(), "its transactions give other roots").map(|()| state)
    }
}
