//! All that a verifier of Harborline needs, and no I/O.
//!
//! What arrives from the network is a claim. Checking a claim yields a different type, whose fields are
//! private, so that code which forgets to verify does not compile.

pub mod bls;
pub mod body;
pub mod bundle;
pub mod caller;
pub mod certificate;
mod certified;
pub mod checkpoint;
pub mod chunk;
pub mod claims;
pub mod codec;
pub mod committee;
mod compact;
pub mod compressed_fold;
mod consent;
pub mod cores;
pub mod erasure;
mod filter;
pub mod fold;
pub mod fresh;
pub mod generations;
pub mod genesis;
mod hash;
mod header;
pub mod identity;
mod key;
mod leap;
pub mod legacy;
pub mod log;
#[cfg_attr(not(feature = "memo"), path = "no_memo.rs")]
pub mod memo;
pub mod mend;
pub mod multihash;
pub mod naming;
#[cfg_attr(not(all(feature = "next-release", debug_assertions)), path = "no_next_release.rs")]
pub mod next_release;
mod numbers;
pub mod outcome;
pub mod pass;
pub mod pieces;
pub mod pool;
pub mod provenance;
pub mod read;
pub mod read_index;
pub mod registry;
pub mod row;
mod rules;
pub mod run;
pub mod seats;
pub mod settings;
pub mod sort;
pub mod succession;
pub mod table;
pub mod terms;
pub mod transaction;
pub mod tree;
pub mod trie;
mod twig;
mod verified;
pub mod version;

pub use certified::{BareHeader, CertifiedHeader, ClaimedHeader, Descendant};
pub use genesis::Genesis;
pub use hash::{FederationId, Hash};
pub use header::{BlockId, Header, Leaf, Nonces};
pub use identity::{Address, Contact, PeerKey, SecretKey};
pub use key::{BadKey, Folder, Key, Shards, Value};
pub use numbers::{BrokerId, Epoch, Generation, Height, PeerId, Position, Round, Shard, Time, Writer};
pub use rules::Rule;
pub use settings::Federation;
pub use version::Protocol;

/// Why a proof was rejected. Whoever sent it is lying, or belongs to another federation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the proof is wrong: {0}")]
pub struct BadProof(pub &'static str);

impl BadProof {
    /// Rejects with `otherwise` unless `holds`.
    pub fn unless(holds: bool, otherwise: &'static str) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self(otherwise)) }
    }
}
