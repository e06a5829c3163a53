//! A block's batch, if its payload came in instalments: a mark, and then each instalment's [`DecodedBatch`] as it was sent.

use bytes::Bytes;

use super::{BLOCK_TRANSACTIONS_MAX, DecodedBatch};
use crate::Rule;
use crate::codec::{List, decode, encode};

/// How many batches one may be joined from.
pub const JOINED_BATCHES_MAX: usize = 9;
/// No single batch that a seat accepts begins with this.
const MARK: &[u8; 32] = b"harborline: a batch of batches.\n";

impl DecodedBatch {
    pub fn is_joined(bytes: &[u8]) -> bool {
        bytes.starts_with(MARK)
    }

    /// The bytes of the batch that has all of these batches' transactions, in order. None of them may be joined.
    pub fn join(batches: impl IntoIterator<Item = Bytes>) -> Option<Bytes> {
        let batches = Vec::from_iter(batches.into_iter().filter(|batch| !batch.is_empty()));
        match &batches[..] {
            [] => Some(Bytes::new()),
            [only] => Some(only.clone()),
            _ => Some(encode(&(MARK, List::<_, JOINED_BATCHES_MAX>::new(batches).ok()?)).into()),
        }
    }

    /// Like [`Self::decode`], for a block's batch, which may be joined.
    pub fn decode_of_block(bytes: Bytes) -> Option<Self> {
        let Some(rest) = bytes.strip_prefix(MARK) else { return Self::decode(bytes) };
        let mut whole = Self { form: Rule::Instalments.since(), ..Self::default() };
        for part in decode::<List<Bytes, JOINED_BATCHES_MAX>>(rest).ok()? {
            let part = Self::decode(part)?;
            let is_alike = *whole.federation.get_or_insert(part.federation?) == part.federation?;
            whole.form = whole.form.max(part.form);
            whole.transactions.extend(part.transactions);
            whole.signatures.extend(part.signatures);
            (is_alike && whole.transactions.len() <= BLOCK_TRANSACTIONS_MAX).then_some(())?;
        }
        Some(Self { bytes, ..whole })
    }
}
