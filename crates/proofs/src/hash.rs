//! The 32-byte digest that every commitment is made of.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes the encoding of `value`. Each use has its own `purpose`, so no digest can stand in for another.
    pub fn of(purpose: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Self {
        // An encoding comes a few bytes at a time, and the hasher is several times quicker given them at once.
        let mut bytes = Vec::with_capacity(512);
        bytes.push(purpose.len() as u8);
        bytes.extend_from_slice(purpose.as_bytes());
        value.serialize(&mut bytes).expect("a vector takes any bytes");
        Self(blake3::hash(&bytes).into())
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
