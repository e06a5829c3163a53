//! The Merkle path from a transaction's id to the root that its signer signed.

use crate::Hash;
use crate::codec::List;

/// One more level would cost the seats as much in bytes as it saved them.
pub(super) const LEVELS_MAX: usize = 3;
pub(super) const PURPOSE: &str = "sheaf";

/// The hashes beside a transaction's id, from the bottom up. One that was signed alone has none.
pub type Path = List<Hash, LEVELS_MAX>;

/// Order says nothing here, so a path need not tell left from right.
pub(super) fn join(one: Hash, other: Hash) -> Hash {
    Hash::of_bytes(PURPOSE, &[&one.min(other).0, &one.max(other).0])
}
