//! A block's body: what is cut into pieces, and all that it takes to replay the block.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::claims::{Commit, Stamp};
use crate::codec::{self, List, invalid};
use crate::fold::FoldResult;
use crate::outcome::{Outcome, Outcomes, Verdict};
use crate::pieces::Coded;
use crate::registry::CommittedAction;
use crate::row::{BorrowedRow, Row};
use crate::run::Run;
use crate::seats::{SEATS, Seats};
use crate::transaction::{
    BLOCK_TRANSACTIONS_MAX, BorrowedWrite, CORE_TRANSACTIONS_MIN, DecodedBatch, Transaction,
};
use crate::{FederationId, Height, Position, Shard, Shards, Writer, cores};

/// Room for an appointment's rows, and for its claim and that claim's copy, so that no buffer is moved as it fills.
const USUAL_ROWS: usize = 4;
const USUAL_CLAIM_BYTES: usize = 288;

/// A transaction in a block, with what the seats made of it.
#[derive(Clone, Debug)]
pub struct Decided {
    pub transaction: Transaction,
    /// Who the registry said that the signer was. It means nothing if the signer was denied.
    pub writer: Writer,
    pub verdict: Verdict,
    /// The transaction's place in the batch.
    pub place: u16,
}

/// The encoding is the batch as the seats received it, and then each transaction's place and verdict. The stamp
/// follows only if claims committed, so a body of protocol version 1 has none.
#[derive(Clone, Debug, Default)]
pub struct Body {
    /// The payload's [`DecodedBatch`]. It may hold transactions that the block left out.
    pub batch: Bytes,
    /// In the block's order.
    pub transactions: Vec<Decided>,
    pub folds: List<FoldResult, { Shards::COUNT_MAX }>,
    pub stamp: Stamp,
}

fn has_claims(transactions: &[Decided]) -> bool {
    transactions.iter().any(|each| matches!(each.verdict, Verdict::Claimed(_)))
}

impl Decided {
    /// Its claims, if they committed at `position` in a block with `stamp`.
    pub fn commit(&self, position: Position, stamp: Stamp) -> Option<Commit<'_>> {
        let Verdict::Claimed(grants) = self.verdict else { return None };
        Some(Commit {
            claims: self.transaction.claims()?,
            grants,
            signer: self.writer.broker,
            position,
            stamp,
        })
    }

    /// Packs the rows that seats write for its claims.
    fn pack_claims(&self, position: Position, stamp: Stamp, packed: &mut Vec<u8>) {
        if let Some(commit) = self.commit(position, stamp) {
            commit.rows(|key, value| {
                BorrowedRow { key, value: Some(value), writer: self.writer, position }.pack(packed)
            });
        }
    }
}

fn unpacked(mut packed: &[u8]) -> impl Iterator<Item = BorrowedRow<'_>> {
    std::iter::from_fn(move || (!packed.is_empty()).then(|| BorrowedRow::unpack(&mut packed)))
}

type Verdicts = List<(u16, Writer, Verdict), BLOCK_TRANSACTIONS_MAX>;

impl BorshSerialize for Body {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let verdicts = self.transactions.iter().map(|each| (each.place, each.writer, each.verdict));
        (&self.batch, Verdicts::new(verdicts.collect()).map_err(invalid)?, &self.folds).serialize(writer)?;
        if has_claims(&self.transactions) { self.stamp.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (bytes, verdicts, folds) = <(Vec<u8>, Verdicts, _)>::deserialize_reader(reader)?;
        let batch = DecodedBatch::decode_of_block(bytes.into()).ok_or_else(|| invalid("not a batch"))?;
        let mut unplaced = Vec::from_iter(batch.transactions().map(Some));
        let decided = |(place, writer, verdict)| {
            let transaction = unplaced.get_mut(usize::from(place))?.take()?.clone();
            Some(Decided { transaction, writer, verdict, place })
        };
        let transactions = verdicts.into_iter().map(decided).collect::<Option<Vec<_>>>();
        let transactions = transactions.ok_or_else(|| invalid("a verdict has no transaction of its own"))?;
        let stamp = has_claims(&transactions).then(|| Stamp::deserialize_reader(reader)).transpose()?;
        Ok(Self { batch: batch.bytes().clone(), transactions, folds, stamp: stamp.unwrap_or_default() })
    }
}

/// One block's writes, by shard.
pub type Runs = BTreeMap<Shard, Run>;

impl Body {
    pub fn code(&self) -> Coded {
        self.code_for((0..SEATS).collect())
    }

    /// The same, keeping only the pieces of `seats`.
    pub fn code_for(&self, seats: Seats) -> Coded {
        let mut bytes = Vec::with_capacity(Coded::padded_len(codec::encoded_len(self)));
        self.serialize(&mut bytes).expect("a body is within a block's limits");
        Coded::for_seats(bytes, seats)
    }

    fn borrowed_rows<'a>(
        indexed: impl Iterator<Item = (u32, &'a Decided)>,
        height: Height,
    ) -> impl Iterator<Item = BorrowedRow<'a>> {
        let committed =
            indexed.filter_map(|(index, decided)| Some((index, decided, decided.verdict.choice()?)));
        committed.flat_map(move |(index, Decided { transaction, writer, .. }, choice)| {
            let (writer, position) = (*writer, Position { height, index });
            let row = move |BorrowedWrite { key, value, .. }| BorrowedRow { key, value, writer, position };
            transaction.writes(choice).map(row)
        })
    }

    /// Every write that committed, in order.
    pub fn rows(&self, height: Height) -> impl Iterator<Item = Row> {
        (0..).zip(&self.transactions).flat_map(move |(index, decided)| {
            let mut claimed = Vec::new();
            decided.pack_claims(Position { height, index }, self.stamp, &mut claimed);
            let claimed = Vec::from_iter(unpacked(&claimed).filter_map(BorrowedRow::to_row));
            Self::borrowed_rows([(index, decided)].into_iter(), height)
                .filter_map(BorrowedRow::to_row)
                .chain(claimed)
        })
    }

    /// Every action that committed, in order. [`crate::registry::Registry::next`] replays them.
    pub fn actions(&self) -> impl Iterator<Item = CommittedAction> {
        let committed =
            self.transactions.iter().filter(|each| matches!(each.verdict, Verdict::Committed { .. }));
        committed.filter_map(|each| each.transaction.committed_action())
    }

    pub fn runs(&self, height: Height, shards: Shards) -> Runs {
        // Transactions lie in memory in the batch's order, so that order has the fewest cache misses.
        let mut indexed = Vec::from_iter((0..).zip(&self.transactions));
        indexed.sort_by_cached_key(|(_, decided)| decided.place);
        let parts = cores::split(indexed.len(), CORE_TRANSACTIONS_MIN, |some| {
            let (own, mut rows) = (&indexed[some.clone()], Vec::with_capacity(some.len()));
            let claiming = own.iter().filter(|(_, each)| matches!(each.verdict, Verdict::Claimed(_)));
            let mut packed = Vec::with_capacity(claiming.count() * USUAL_CLAIM_BYTES);
            for &(index, decided) in own {
                decided.pack_claims(Position { height, index }, self.stamp, &mut packed);
                Self::borrowed_rows([(index, decided)].into_iter(), height).for_each(|row| rows.push(row));
            }
            (rows, packed)
        });
        let mut rows = Vec::with_capacity(USUAL_ROWS * indexed.len());
        parts.iter().for_each(|(written, _)| rows.extend_from_slice(written));
        parts.iter().flat_map(|(_, packed)| unpacked(packed)).for_each(|row| rows.push(row));
        Run::all(self.stamp.protocol, shards, height, &rows)
            .into_iter()
            .map(|run| (run.shard(), run))
            .collect()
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
