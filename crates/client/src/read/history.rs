//! The past: old blocks, all that was ever written to a key, and proofs that can be kept.

use async_recursion::async_recursion as boxed;
use futures::{StreamExt, TryStreamExt, stream};
use proofs::body::Body;
use proofs::log::{ConsistencyProof, InclusionProof, Subtree};
use proofs::provenance::{Earlier, Premise, ReceiptFile};
use proofs::read::{HistoryProof, ProvenHistory};
use proofs::row::Row;
use proofs::transaction::TransactionId;
use proofs::{CertifiedHeader, Hash, Height, Key, Time};
use protocol::wire::keeper;
use protocol::wire::keeper::At;
use tokio::time::Instant;

use crate::ask::Pace;
use crate::read::ShardRead;
use crate::wait::persist;
use crate::{Client, Error, Trouble};

const BLOCKS_AT_ONCE: usize = 4;

#[derive(Clone, Debug)]
pub struct Written {
    pub row: Row,
    pub time: Time,
    pub id: TransactionId,
}

impl Client {
    /// A block with all that it holds, from its seats or from the archive. A genesis holds nothing: imported rows are
    /// in no block.
    #[boxed]
    pub async fn block(&self, height: Height) -> Result<(CertifiedHeader, Body), Error> {
        let (header, body) = self.unreported_block(height).await?;
        Ok((self.core.report(header).await?, body))
    }

    /// The same, though the header file may lack its height. An outcome is told even while that cannot be written.
    pub(crate) async fn unreported_block(&self, height: Height) -> Result<(CertifiedHeader, Body), Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        let header = persist(deadline, || core.header(height, deadline)).await?;
        let header = persist(deadline, || core.with_votes(header.clone(), deadline)).await?;
        persist(deadline, || core.body_of(&header, deadline)).await.map(|body| (header.clone(), body))
    }

    /// The heights at which `key` was written, as of `min_height` or later, with none left out.
    #[boxed]
    pub async fn history(&self, key: &Key, min_height: Height) -> Result<ProvenHistory, Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        let at = At::AtLeast(core.floor(min_height, deadline).await?);
        let (header, (history, _)) = persist(deadline, || core.history_proof(key, at, deadline)).await?;
        core.report(header).await.map(|_| history)
    }

    /// What the blocks at `heights` wrote to `key`, in order.
    #[boxed]
    pub async fn writes(&self, key: &Key, heights: Vec<Height>) -> Result<Vec<Written>, Error> {
        self.first_writes(key, heights, usize::MAX).await
    }

    /// The same, but it ends with the block that takes the rows past `bytes_max`. One block can have megabytes of them.
    #[boxed]
    pub async fn first_writes(
        &self,
        key: &Key,
        heights: Vec<Height>,
        bytes_max: usize,
    ) -> Result<Vec<Written>, Error> {
        let mut blocks = stream::iter(heights).map(|height| self.block(height)).buffered(BLOCKS_AT_ONCE);
        let (mut writes, mut bytes) = (Vec::<Written>::new(), 0);
        while bytes <= bytes_max
            && let Some((header, body)) = blocks.try_next().await?
        {
            let id_of =
                |index: usize| body.transactions[index].transaction.id(self.genesis().id_at(header.height));
            for (row, id) in with_ids(body.rows(header.height).filter(|row| row.key == *key), id_of) {
                bytes += row.bytes();
                writes.push(Written { row, time: header.time, id });
            }
        }
        Ok(writes)
    }

    /// A receipt for the last write to `key` in the block at `height`, if there is one. For a key of freight's, use
    /// `freight::receipt`.
    #[boxed]
    pub async fn receipt(&self, key: &Key, height: Height) -> Result<Option<ReceiptFile>, Error> {
        self.receipt_with(key, height, |_| None).await
    }

    /// The same. If `premise` names a key for the transaction's writes, it also proves what that key held then.
    pub async fn receipt_with(
        &self,
        key: &Key,
        height: Height,
        premise: fn(&[Row]) -> Option<Key>,
    ) -> Result<Option<ReceiptFile>, Error> {
        let (header, body) = self.block(height).await?;
        let Some(row) = body.rows(height).filter(|row| row.key == *key).last() else { return Ok(None) };
        let writes = Vec::from_iter(body.rows(height).filter(|each| each.position == row.position));
        let (last, premise) = match premise(&writes) {
            Some(key) => Box::pin(self.premise(key, &header)).await.map(|(last, its)| (last, Some(its)))?,
            None => (header, None),
        };
        let provenance = self.provenance(&self.core.report(last).await?).await?;
        Ok(Some(ReceiptFile { provenance, body, index: row.position.index, premise }))
    }

    /// What shows what `key` held before `block`, to one who believes the header that is returned.
    async fn premise(
        &self,
        key: Key,
        block: &CertifiedHeader,
    ) -> Result<(CertifiedHeader, Box<Premise>), Error> {
        let (core, deadline, before) = (&self.core, self.core.deadline(), block.height.previous());
        let (shard, keys) = (core.shard(&key.folder_hash()), std::slice::from_ref(&key));
        let read = || async {
            let read = core.read_shard(shard, keys, At::AtLeast(block.height), deadline).await?;
            let history = match read.rows[0].unchanged_since(before) {
                Some(_) => None,
                None => Some(core.history_proof(&key, At::Exactly(read.header.height), deadline).await?.1),
            };
            Ok((read, history))
        };
        let (ShardRead { header: last, proof, .. }, history) = persist(deadline, read).await?;
        let (proven, history) = history.unzip();
        let mut written = None;
        if let Some(height) = proven.and_then(|it| it.last_up_to(before)).filter(|it| *it > Height(0)) {
            match self.block(height).await {
                Ok((header, body)) => written = Some((self.earlier(&header, &last).await?, body)),
                // The receipt then says that what the key held is unknown.
                Err(Error::NotHeld | Error::Unfetched { .. })
                    if Premise::may_lack(self.genesis(), height) => {}
                Err(trouble) => return Err(trouble),
            }
        }
        let block = self.earlier(block, &last).await?;
        Ok((last, Box::new(Premise { block, key, read: *proof, history, written })))
    }

    pub(crate) async fn earlier(
        &self,
        block: &CertifiedHeader,
        last: &CertifiedHeader,
    ) -> Result<Earlier, Error> {
        Ok(Earlier { leaf: block.leaf().clone(), tie: self.prove(block, last).await?.1 })
    }

    /// Proves that the log which ends with `last` has `block` in it, and extends the log which ends with `block`.
    #[boxed]
    pub async fn prove(
        &self,
        block: &CertifiedHeader,
        last: &CertifiedHeader,
    ) -> Result<(InclusionProof, ConsistencyProof), Error> {
        let (old, new, mut wanted) = (block.id().log().0, last.id().log().0, Vec::new());
        let prove = |find: &mut dyn FnMut(Subtree) -> Option<Hash>| {
            InclusionProof::prove(old - 1, new, &mut *find).zip(ConsistencyProof::prove(old, new, find))
        };
        prove(&mut |subtree| {
            wanted.push(subtree);
            Some(Hash::ZERO)
        });
        // Each header has the subtrees that end with it, and no one peer need have all of those headers.
        let mut headers = vec![block.clone(), last.clone()];
        let find = |headers: &[CertifiedHeader], subtree: Subtree| {
            headers.iter().find_map(|header| header.leaf().subtree(subtree))
        };
        for subtree in wanted {
            if find(&headers, subtree).is_none() {
                headers.push(self.core.header(Height(subtree.end).previous(), self.core.deadline()).await?);
            }
        }
        prove(&mut |subtree| find(&headers, subtree)).ok_or(Error::NotHeld)
    }
}

impl crate::client::Core {
    #[boxed]
    pub async fn history(&self, key: &Key, at: At, deadline: Instant) -> Result<ProvenHistory, Error> {
        let (_, (history, _)) = self.history_proof(key, at, deadline).await?;
        Ok(history)
    }

    async fn history_proof(
        &self,
        key: &Key,
        at: At,
        deadline: Instant,
    ) -> Result<(CertifiedHeader, (ProvenHistory, HistoryProof)), Error> {
        let query = |at| keeper::Query::History { key: key.clone(), at };
        let check = |answer, table| match answer {
            keeper::Answer::History(proof) => Ok((proof.check(table, key)?, *proof)),
            _ => Err(Trouble::OFF_THE_POINT),
        };
        self.ask_keepers(self.shard(&key.folder_hash()), at, Pace::Slow, deadline, query, check).await
    }
}

/// Each of a block's `rows` with its transaction's id. That is a hash of all of the transaction, which may write one key
/// a thousand times, so `id_of` is asked once for each.
fn with_ids(
    rows: impl Iterator<Item = Row>,
    mut id_of: impl FnMut(usize) -> TransactionId,
) -> impl Iterator<Item = (Row, TransactionId)> {
    let mut last = None;
    rows.map(move |row| {
        let index = row.position.index as usize;
        last.take_if(|(of, _)| *of != index);
        (row, last.get_or_insert_with(|| (index, id_of(index))).1)
    })
}

#[cfg(test)]
mod tests {
    use proofs::{BrokerId, Hash, PeerId, Position, Writer};

    use super::*;

    #[test]
    fn a_transaction_is_hashed_once_however_often_it_writes_a_key() {
        let (indexes, mut hashed) = ([0, 0, 0, 2, 2, 5], Vec::new());
        let rows = indexes.map(|index| Row {
            key: "dock/a/0800".parse().unwrap(),
            value: None,
            writer: Writer { broker: BrokerId(0), peer: PeerId(0) },
            position: Position { height: Height(1), index },
        });
        let id = |index: usize| TransactionId(Hash([index as u8; 32]));
        let id_of = |index| {
            hashed.push(index);
            id(index)
        };
        let ids = Vec::from_iter(with_ids(rows.into_iter(), id_of).map(|(_, id)| id));
        assert_eq!((ids, hashed), (indexes.map(|index| id(index as usize)).into(), vec![0, 2, 5]));
    }
}
