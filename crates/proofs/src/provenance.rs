//! Proofs that are kept in files, and that take nothing but the genesis file to check.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::body::Body;
use crate::checkpoint::Route;
use crate::codec::{self, List};
use crate::log::ConsistencyProof;
use crate::pool::{Pool, Roster};
use crate::read::{HistoryProof, ProvenRow, ReadProof};
use crate::row::Row;
use crate::transaction::TransactionId;
use crate::version::Outdated;
use crate::{BadProof, CertifiedHeader, ClaimedHeader, Epoch, Genesis, Height, Key, Leaf};

/// A claim that a block is saved: each epoch from genesis or from a checkpoint, and the block's place under the last of
/// them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Provenance {
    pub checkpoint: Option<Box<(Route, Leaf)>>,
    /// Each roster is the one that the header before names. A header of a later epoch than its roster's is a
    /// [leap](Pool::leap_to), and the entry after it serves only to show that roster's votes for its child.
    pub epochs: List<(Roster, ClaimedHeader), 4096>,
    pub leaf: Leaf,
    pub tie: ConsistencyProof,
}

/// What a verifier makes of a checkpoint. A few machines can sign one, and a file cannot show that it was seconded.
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
    /// The height of the checkpoint that most of the stake signed.
    pub checkpoint: Option<Height>,
    /// The first and last epochs whose seats' votes it takes as well. Their keys may have been retired since.
    pub epochs: Option<(Epoch, Epoch)>,
}

/// A claim that a saved block committed a transaction. It has all of the block, since only that names the broker.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReceiptFile {
    /// Of the transaction's block, or of the later one that the `premise` was read at.
    pub provenance: Provenance,
    pub body: Body,
    pub index: u32,
    pub premise: Option<Box<Premise>>,
}

/// A claim about what one key held when the transaction committed. Keepers can prove only recent heights, so it goes
/// back from a later block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Premise {
    /// The transaction's block.
    pub block: Earlier,
    pub key: Key,
    pub read: ReadProof,
    /// If the key has been written in that block or since.
    pub history: Option<HistoryProof>,
    /// The last block before it that the history names.
    pub written: Option<(Earlier, Body)>,
}

/// A claim that a block is in the log which ends with another.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Earlier {
    pub leaf: Leaf,
    pub tie: ConsistencyProof,
}

/// What a premise proves of its key.
#[derive(Clone, Debug)]
pub enum Held {
    /// Its newest write, if it had one.
    Row(Option<Row>),
    /// That write has been written over, and no block need have it: protocol version 1 imported it, it came before a
    /// recovery, or it is older than the key's history.
    Unknown,
}

/// What a receipt proves. It does not prove that the keys still hold these values.
#[derive(Clone, Debug)]
pub struct Committed {
    pub block: CertifiedHeader,
    /// That block or a later one. All else rests on it.
    pub under: Vouched,
    pub id: TransactionId,
    /// Never empty.
    pub writes: Vec<Row>,
    pub premise: Option<(Key, Held)>,
}

impl Earlier {
    pub(crate) fn verify(self, last: &CertifiedHeader) -> Result<CertifiedHeader, BadProof> {
        let id = self.leaf.id();
        self.tie.check(id.log(), last.id().log())?;
        CertifiedHeader::vouched(self.leaf, id)
    }
}

fn check_body(body: &Body, header: &CertifiedHeader) -> Result<(), BadProof> {
    BadProof::unless(body.code().coding() == header.body, "those are not that block's transactions")
}

impl Premise {
    /// Whether a receipt may do without the block at `written`.
    pub fn may_lack(genesis: &Genesis, written: Height) -> bool {
        written <= genesis.federation().settings.origin
    }

    /// What the key held before the block at `height`.
    fn held_before(
        self,
        height: Height,
        last: &CertifiedHeader,
        genesis: &Genesis,
    ) -> Result<Held, BadProof> {
        const UNSHOWN: BadProof = BadProof("it does not show what its premise held");
        let (key, before) = (&self.key, height.previous());
        let read = self.read.check(last.table, std::slice::from_ref(key))?;
        if let Some(unchanged) = read.first().and_then(|row| row.unchanged_since(before)) {
            return Ok(Held::Row(unchanged.row().cloned()));
        }
        let history = self.history.ok_or(UNSHOWN)?.check(last.table, key)?;
        let body = match (history.last_up_to(before), self.written) {
            (Some(written), Some((block, body))) => {
                let block = block.verify(last)?;
                BadProof::unless(block.height == written, "another block wrote its premise")?;
                check_body(&body, &block)?;
                Some(body)
            }
            (Some(Height(0)), None) if history.imported().is_some() => None,
            (Some(written), None) if Self::may_lack(genesis, written) => return Ok(Held::Unknown),
            (None, _) if !history.is_whole() => return Ok(Held::Unknown),
            _ => None,
        };
        let proven = ProvenRow::by_history(key, before, &history, |at| Some(body.as_ref()?.rows(at)))
            .ok_or(UNSHOWN)?;
        Ok(Held::Row(proven.row().cloned()))
    }
}

impl Provenance {
    pub fn verify(self, genesis: &Genesis, witnesses: Witnesses) -> Result<Vouched, BadProof> {
        BadProof::unless(
            self.checkpoint.is_none() || witnesses == Witnesses::Believed,
            "it rests on a landmark, which a few machines can sign",
        )?;
        let (federation, mut trusted) = (genesis.federation(), CertifiedHeader::genesis(genesis));
        let checkpoint =
            self.checkpoint.map(|found| found.0.verify(genesis, &trusted, found.1)).transpose()?;
        trusted = checkpoint.clone().unwrap_or(trusted);
        Outdated::unless_known(trusted.protocol, trusted.height).map_err(Outdated::refusal)?;
        let (first, mut epochs) = (trusted.epoch.next(), self.epochs.into_iter());
        while let Some((roster, sealed)) = epochs.next() {
            let is_closing = trusted.height == federation.settings.closing(trusted.epoch);
            BadProof::unless(is_closing, "an epoch does not start where the last one closed")?;
            let pool = Pool::verify(federation, roster, &trusted)?;
            trusted = if sealed.leaf.header.epoch > pool.epoch()
                && let Some((later, child)) = epochs.next()
            {
                let later = Pool::named_by(federation, later, &sealed.leaf.header)?;
                pool.leap_to(sealed.leaf, &later, [child])?
            } else {
                sealed.verify(&pool)?
            };
        }
        Ok(Vouched {
            header: Earlier { leaf: self.leaf, tie: self.tie }.verify(&trusted)?,
            checkpoint: checkpoint.map(|checkpoint| checkpoint.height),
            epochs: (first <= trusted.epoch).then_some((first, trusted.epoch)),
        })
    }
}

impl ReceiptFile {
    /// The last byte is the format's version.
    pub const MAGIC: &[u8; 20] = crate::version::RECEIPT;

    pub fn to_file(&self) -> Vec<u8> {
        codec::encode(&(Self::MAGIC, self))
    }

    pub fn verify(file: &[u8], genesis: &Genesis, witnesses: Witnesses) -> Result<Committed, BadProof> {
        let is_older = file.strip_prefix(&Self::MAGIC[..19]).is_some_and(|rest| rest.first() == Some(&1));
        BadProof::unless(!is_older, "it is a receipt of an earlier version: ask for it again")?;
        let claim = file.strip_prefix(Self::MAGIC).and_then(|rest| codec::decode::<Self>(rest).ok());
        let Self { provenance, body, index, premise } =
            claim.ok_or(BadProof("it is damaged, or is not a receipt"))?;
        let under = provenance.verify(genesis, witnesses)?;
        let block = match &premise {
            Some(premise) => premise.block.clone().verify(&under.header)?,
            None => under.header.clone(),
        };
        check_body(&body, &block)?;
        let rows = || body.rows(block.height).filter(|row| row.position.index <= index);
        let writes: Vec<_> = rows().filter(|row| row.position.index == index).collect();
        BadProof::unless(!writes.is_empty(), "that transaction wrote nothing")?;
        let id = body.transactions[index as usize].transaction.id(genesis.id_at(block.height));
        let held = |premise: Box<Premise>| {
            let (key, in_its_block) =
                (premise.key.clone(), rows().filter(|row| row.key == premise.key).last());
            let before = premise.held_before(block.height, &under.header, genesis)?;
            Ok((key, in_its_block.map_or(before, |row| Held::Row(Some(row)))))
        };
        let premise = premise.map(held).transpose()?;
        Ok(Committed { block, under, id, writes, premise })
    }
}
