//! Proofs that are kept in files, and that take nothing but the genesis file to check.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::body::Body;
use crate::codec::{self, List};
use crate::landmark::Route;
use crate::log::ConsistencyProof;
use crate::pool::{Pool, Roster};
use crate::row::Row;
use crate::transaction::TransactionId;
use crate::{BadProof, CertifiedHeader, Epoch, Genesis, Height, Leaf, SealedHeader};

/// A claim that a block is saved: each epoch from genesis or from a landmark, and the block's place under the last of them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Provenance {
    pub landmark: Option<Box<(Route, Leaf)>>,
    pub epochs: List<(Roster, SealedHeader), 4096>,
    pub leaf: Leaf,
    pub tie: ConsistencyProof,
}

/// What a verifier makes of a landmark. A few machines can sign one, and a file cannot show that it was seconded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witnesses {
    Doubted,
    /// For one who goes on to look for the block in the log, or who has chosen to rest on those machines.
    Believed,
}

/// A block, and whose word it is that it was saved.
#[derive(Clone, Debug)]
pub struct Vouched {
    pub header: CertifiedHeader,
    /// The height of the landmark that most of the stake signed.
    pub landmark: Option<Height>,
    /// The first and last epochs whose seats' votes it takes as well. Their keys may have been retired since.
    pub epochs: Option<(Epoch, Epoch)>,
}

/// A claim that a saved block committed a transaction. It has all of the block, since only that names the broker.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReceiptFile {
    pub provenance: Provenance,
    pub body: Body,
    pub index: u32,
}

/// What a receipt proves. It does not prove that the keys still hold these values.
#[derive(Clone, Debug)]
pub struct Committed {
    pub block: Vouched,
    pub id: TransactionId,
    /// Never empty.
    pub writes: Vec<Row>,
}

impl Provenance {
    pub fn verify(self, genesis: &Genesis, witnesses: Witnesses) -> Result<Vouched, BadProof> {
        BadProof::unless(
            self.landmark.is_none() || witnesses == Witnesses::Believed,
            "it rests on a landmark, which a few machines can sign",
        )?;
        let (federation, mut trusted) = (genesis.federation(), CertifiedHeader::genesis(genesis));
        let landmark = self.landmark.map(|found| found.0.verify(genesis, &trusted, found.1)).transpose()?;
        trusted = landmark.clone().unwrap_or(trusted);
        let first = trusted.epoch.next();
        for (roster, sealed) in self.epochs {
            let is_closing = trusted.height == federation.settings.closing(trusted.epoch);
            BadProof::unless(is_closing, "an epoch does not start where the last one closed")?;
            trusted = sealed.verify(&Pool::verify(federation, roster, &trusted)?)?;
        }
        let id = self.leaf.id();
        self.tie.check(id.log(), trusted.id().log())?;
        Ok(Vouched {
            header: CertifiedHeader::vouched(self.leaf, id)?,
            landmark: landmark.map(|landmark| landmark.height),
            epochs: (first <= trusted.epoch).then_some((first, trusted.epoch)),
        })
    }
}

impl ReceiptFile {
    /// The last byte is the format's version.
    pub const MAGIC: &[u8; 20] = b"harborline receipt\0\x01";

    pub fn to_file(&self) -> Vec<u8> {
        codec::encode(&(Self::MAGIC, self))
    }

    pub fn verify(file: &[u8], genesis: &Genesis, witnesses: Witnesses) -> Result<Committed, BadProof> {
        let claim = file.strip_prefix(Self::MAGIC).and_then(|rest| codec::decode::<Self>(rest).ok());
        let Self { provenance, body, index } = claim.ok_or(BadProof("it is damaged, or is not a receipt"))?;
        let block = provenance.verify(genesis, witnesses)?;
        BadProof::unless(
            body.code().coding() == block.header.body,
            "those are not that block's transactions",
        )?;
        let writes: Vec<_> =
            body.rows(block.header.height).filter(|row| row.position.index == index).collect();
        BadProof::unless(!writes.is_empty(), "that transaction wrote nothing")?;
        let id = body.transactions[index as usize].transaction.id(genesis.id_at(block.header.height));
        Ok(Committed { block, id, writes })
    }
}
