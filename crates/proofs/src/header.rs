//! Block headers, which are the log's leaves.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::BlsSignature;
use crate::log::{ConsistencyProof, Frontier, Subtree, leaf_hash};
use crate::pieces::Coding;
use crate::version::extended;
use crate::{Epoch, Hash, Height, Protocol, Round, Rule, Time, codec};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub height: Height,
    pub epoch: Epoch,
    /// The round in which the block was first proposed, whose committee holds its pieces.
    pub round: Round,
    pub time: Time,
    /// The leader's verifiable random output.
    pub lot: BlsSignature,
    /// The root of the shard table, which every read is proved against.
    pub table: Hash,
    /// The root of this block's outcomes, by transaction id.
    pub outcomes: Hash,
    /// The digest of the window, and of what brokers have spent of their budgets.
    pub window: Hash,
    /// The digest of the block's delta, so that a peer can refuse a false one before applying any of it.
    pub delta: Hash,
    pub registry: Hash,
    /// The root of the registry's broker table, so that whoever has this header can check a later checkpoint.
    pub brokers: Hash,
    /// What has been gathered towards the next draw.
    pub draw: Hash,
    /// The next epoch's pool, once it is drawn. A closing header always has one.
    pub next_pool: Option<Hash>,
    pub body: Coding,
    pub transactions: u32,
    /// A moving average of the bytes in a block, which rises faster than it falls.
    pub load: u32,
    /// The weight of the payload's transactions, by which leaders judge how much a round can take.
    pub weight: u32,
    /// How many blocks in a row, up to this one, have had no urgent nonce and no transaction but the registry's
    /// actions. It stops at 255,
    /// or at 1 while the log is switching versions, which keeps blocks coming at full pace.
    pub quiet: u8,
    /// The version of the rules that decided this block.
    pub protocol: Protocol,
    /// The height of the first block after version 1, which no later switch moves. It is 0 while the log runs version 1,
    /// and in a log that never did.
    pub v2_since: Height,
    /// Version 1 has none.
    pub nonces: Option<Nonces>,
    /// The last block, up to this one, that wrote any broker's [key material](crate::Key::is_key_material). Version 1 does
    /// not count those, and a recovery counts afresh, so readers go by [`crate::Genesis::keys_unchanged_since`].
    pub keys_changed: Height,
    /// How many brokers have been expelled. An expulsion is for good, so a client that knows of that many knows of all.
    /// Version 1 and a genesis header do not say.
    pub expelled: Option<u32>,
    /// How much later the block would have been dated, had its leader not kept to the date that it forecast. Seats take it on
    /// the leader's word. It is 0 before version 4.
    pub delay_ms: u16,
}

/// The nonces that a block's leader had gathered for [proofs of freshness](crate::fresh). Seats take it on its word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Nonces {
    pub root: Hash,
    /// Whether a caller was waiting for any, which keeps the log at full pace as a transaction does.
    pub is_urgent: bool,
}

extended! {
    Header {
        height, epoch, round, time, lot, table, outcomes, window, delta, registry, brokers, draw, next_pool, body,
        transactions, load, weight, quiet,
    } + { protocol, v2_since, nonces, keys_changed, expelled } + { delay_ms }
}

/// A header with the log before it, which together give the log's root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaf {
    pub header: Header,
    pub before: Frontier,
}

impl Header {
    /// An honest leader gives up its forecast sooner than state a longer delay, and no longer one counts.
    pub const DELAY_MS_MAX: u16 = 800;

    /// The block's date, with its leader's delay. Its age is counted from then.
    pub fn proposed_at(&self) -> Time {
        Time(self.time.0.saturating_add(self.delay_ms.min(Self::DELAY_MS_MAX).into()))
    }

    /// Whether version 1 decided this block, or any before it.
    pub fn has_run_v1(&self) -> bool {
        !self.protocol.has(Rule::Claims) || self.v2_since > Height(0)
    }

    /// The [`Self::v2_since`] of the next header, which is of `protocol`.
    pub fn next_v2_since(&self, protocol: Protocol) -> Height {
        let ends_v1 = !self.protocol.has(Rule::Claims) && protocol.has(Rule::Claims);
        if ends_v1 { self.height.next() } else { self.v2_since }
    }

    pub fn has_nonces(&self, root: Hash) -> bool {
        self.nonces.is_some_and(|nonces| nonces.root == root)
    }

    pub fn leaf_hash(&self) -> Hash {
        leaf_hash(&codec::encode(self))
    }
}

impl Leaf {
    pub fn after(&self) -> Frontier {
        self.before.with(self.header.leaf_hash())
    }

    pub fn id(&self) -> BlockId {
        BlockId { height: self.header.height, root: self.after().root() }
    }

    pub fn parent(&self) -> BlockId {
        BlockId { height: self.header.height.previous(), root: self.before.root() }
    }

    pub fn is_well_formed(&self) -> bool {
        self.before.is_well_formed() && self.before.size() == self.header.height.0
    }

    /// Of the earlier blocks whose roots this leaf gives, the first that is at `height` or later.
    pub fn towards(&self, height: Height) -> Option<BlockId> {
        self.before.first_with(height.0).map(|(size, root)| BlockId { height: Height(size).previous(), root })
    }

    /// A subtree that ends with this leaf, or that lies on the edge of the log before it.
    pub fn subtree(&self, subtree: Subtree) -> Option<Hash> {
        self.before.subtree(self.header.leaf_hash(), subtree)
    }
}

impl ConsistencyProof {
    /// The proof between two blocks, from `leaves`, which include both. If they are too few, this gives the height of
    /// another to fetch: there is at most one for each doubling of the gap.
    pub fn from_leaves(a: Height, b: Height, leaves: &[Leaf]) -> Result<Self, Height> {
        let mut lacking = a;
        let made = Self::prove(a.min(b).next().0, a.max(b).next().0, |subtree| {
            lacking = Height(subtree.end).previous();
            leaves.iter().find_map(|leaf| leaf.subtree(subtree))
        });
        made.ok_or(lacking)
    }
}

/// A block, named by the root of the log that ends with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    pub height: Height,
    pub root: Hash,
}

impl BlockId {
    /// The log's size and root, as consistency proofs take them.
    pub fn log(&self) -> (u64, Hash) {
        (self.height.next().0, self.root)
    }
}
