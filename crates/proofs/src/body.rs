//! A block's body: what is cut into pieces, and all that it takes to replay the block.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{self, List};
use crate::fold::FoldResult;
use crate::outcome::{BLOCK_TRANSACTIONS_MAX, Outcome, Outcomes, Verdict};
use crate::pieces::Coded;
use crate::registry::Deed;
use crate::row::Row;
use crate::run::Run;
use crate::transaction::Transaction;
use crate::{FederationId, Hash, Height, Position, Shard, Shards, Writer};

pub const BLOCK_BATCHES_MAX: usize = 2048;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Decided {
    pub transaction: Arc<Transaction>,
    /// Who the registry said that the signer was. It means nothing if the signer was denied.
    pub writer: Writer,
    pub verdict: Verdict,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Body {
    /// In the block's order.
    pub transactions: List<Decided, BLOCK_TRANSACTIONS_MAX>,
    pub folds: List<FoldResult, { Shards::COUNT_MAX }>,
    /// The batches that it all came in.
    pub batches: List<Hash, BLOCK_BATCHES_MAX>,
}

/// One block's writes, by shard.
pub type Runs = BTreeMap<Shard, Run>;

impl Body {
    pub fn code(&self) -> Coded {
        Coded::new(codec::encode(self))
    }

    /// Every write that committed, in order.
    pub fn rows(&self, height: Height) -> impl Iterator<Item = Row> {
        (0..).zip(&self.transactions).flat_map(move |(index, decided)| {
            let writes = match decided.verdict {
                Verdict::Committed { choice } => Some(decided.transaction.offer.writes(choice)),
                _ => None,
            };
            writes.into_iter().flatten().map(move |write| Row {
                key: write.key.clone(),
                value: write.value.clone(),
                writer: decided.writer,
                position: Position { height, index },
            })
        })
    }

    /// Every action that committed, in order. [`crate::registry::Registry::next`] replays them.
    pub fn deeds(&self) -> impl Iterator<Item = Deed> {
        let committed =
            self.transactions.iter().filter(|each| matches!(each.verdict, Verdict::Committed { .. }));
        committed.filter_map(|each| each.transaction.deed())
    }

    pub fn runs(&self, height: Height, shards: Shards) -> Runs {
        let mut rows = BTreeMap::<Shard, Vec<Row>>::new();
        for row in self.rows(height) {
            rows.entry(shards.of(&row.key.folder_hash())).or_default().push(row);
        }
        rows.into_iter().map(|(shard, rows)| (shard, Run::new(shard, height, rows))).collect()
    }

    pub fn outcomes(&self, federation: FederationId) -> Outcomes {
        let outcome = |(index, decided): (u32, &Decided)| Outcome {
            id: decided.transaction.id(federation),
            index,
            verdict: decided.verdict,
        };
        Outcomes::new((0..).zip(&self.transactions).map(outcome).collect())
    }
}
