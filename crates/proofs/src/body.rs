//! A block's body: what is cut into pieces, and all that it takes to replay the block.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{self, List};
use crate::fold::FoldResult;
use crate::lent::LentRow;
use crate::outcome::{BLOCK_TRANSACTIONS_MAX, Outcome, Outcomes, Verdict};
use crate::pieces::Coded;
use crate::registry::Deed;
use crate::row::Row;
use crate::run::Run;
use crate::transaction::{LentWrite, Transaction};
use crate::{FederationId, Hash, Height, Position, Shard, Shards, Writer};

pub const BLOCK_BATCHES_MAX: usize = 2048;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Decided {
    pub transaction: Transaction,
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
        let mut bytes = Vec::with_capacity(Coded::padded_len(codec::encoded_len(self)));
        self.serialize(&mut bytes).expect("a vector takes any bytes");
        Coded::new(bytes)
    }

    fn lent_rows(&self, height: Height) -> impl Iterator<Item = LentRow<'_>> {
        let committed = (0..).zip(&self.transactions).filter_map(|(index, decided)| match decided.verdict {
            Verdict::Committed { choice } => Some((index, decided, choice)),
            _ => None,
        });
        committed.flat_map(move |(index, Decided { transaction, writer, .. }, choice)| {
            let (writer, position) = (*writer, Position { height, index });
            let row = move |LentWrite { key, value, .. }| LentRow { key, value, writer, position };
            transaction.writes(choice).map(row)
        })
    }

    /// Every write that committed, in order.
    pub fn rows(&self, height: Height) -> impl Iterator<Item = Row> {
        self.lent_rows(height).filter_map(LentRow::to_row)
    }

    /// Every action that committed, in order. [`crate::registry::Registry::next`] replays them.
    pub fn deeds(&self) -> impl Iterator<Item = Deed> {
        let committed =
            self.transactions.iter().filter(|each| matches!(each.verdict, Verdict::Committed { .. }));
        committed.filter_map(|each| each.transaction.deed())
    }

    pub fn runs(&self, height: Height, shards: Shards) -> Runs {
        Run::all(shards, height, self.lent_rows(height)).into_iter().map(|run| (run.shard(), run)).collect()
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
