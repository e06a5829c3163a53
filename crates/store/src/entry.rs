//! What the WAL's entries are.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::{PeerKey, Protocol};
use protocol::storage::{BlockStoreItem, Record};

use crate::note::Stamp;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Record(Record),
    Copy(BlockStoreItem),
    Stamp(Stamp),
    Generation(u64),
    /// Whose votes the WAL has, from here on.
    Owner(PeerKey),
}

/// The protocol version whose encodings `item` may have.
pub fn protocol_of(item: &BlockStoreItem) -> Protocol {
    match item {
        BlockStoreItem::Header(sealed) | BlockStoreItem::UncheckedHeader(sealed) => {
            sealed.leaf.header.protocol
        }
        BlockStoreItem::Roster(roster) => roster.protocol,
        BlockStoreItem::Share(leaf, _) => leaf.header.protocol,
    }
}
