//! The 32-byte digest that every commitment is made of.

use std::cell::Cell;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Hash(pub [u8; 32]);

thread_local! {
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Lends `work` an empty buffer that this thread has used before. New memory is seldom in the cache.
#[inline(always)]
pub(crate) fn with_scratch<T>(work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    const KEPT_BYTES_MAX: usize = 4 << 10;
    let mut bytes = SCRATCH.try_with(Cell::take).unwrap_or_default();
    let done = work(&mut bytes);
    if bytes.capacity() <= KEPT_BYTES_MAX {
        bytes.clear();
        _ = SCRATCH.try_with(|scratch| scratch.set(bytes));
    }
    done
}

impl Hash {
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes the encoding of `value`. Each use has its own `purpose`, so no digest can stand in for another.
    pub fn of(purpose: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Self {
        // An encoding comes a few bytes at a time, and the hasher is several times quicker given them at once.
        with_scratch(|bytes| {
            bytes.push(purpose.len() as u8);
            bytes.extend_from_slice(purpose.as_bytes());
            value.serialize(bytes).expect("a vector takes any bytes");
            Self::of_bulk(bytes)
        })
    }

    /// The same for a value that is encoded already, in pieces.
    pub fn of_bytes(purpose: &'static str, pieces: &[&[u8]]) -> Self {
        let mut bytes = smallvec::SmallVec::<[u8; 1024]>::new();
        bytes.push(purpose.len() as u8);
        [purpose.as_bytes()].iter().chain(pieces).for_each(|piece| bytes.extend_from_slice(piece));
        Self(blake3::hash(&bytes).into())
    }

    /// Hashes many bytes where they lie. With no purpose in it, the digest must only be compared with one of its kind.
    pub fn of_bulk(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// The first eight bytes, for drawing lots.
    pub fn number(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|i| self.0[i]))
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

impl std::str::FromStr for Hash {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// The digest of a federation's genesis. Everything that is signed names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FederationId(pub Hash);

impl fmt::Display for FederationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, f)
    }
}
