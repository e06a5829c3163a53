//! What became of each transaction in a block, and proofs of that.
//!
//! A header commits to outcomes by id, so both "this is its outcome" and "it is not in this block" are provable.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::claims::{self, Awards, Cause};
use crate::codec::List;
use crate::log::Frontier;
use crate::multihash::Digests;
use crate::registry::{Refusal, Registry};
use crate::transaction::{BLOCK_TRANSACTIONS_MAX, TransactionId, WINDOW_BLOCKS};
use crate::trie::{Opened, PartialTree, Sorted};
use crate::{BadProof, CertifiedHeader, Hash, Header, Height, Position, sort};

/// Each `name` is a place in [`crate::transaction::Offer::names`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    Committed {
        choice: u8,
    },
    /// Every choice had read something that has changed, up to one that may be free again. This is what spoiled the first.
    Conflict {
        name: u16,
        changed_at: Height,
    },
    TooOld,
    Denied(Denial),
    /// The block, or a shard that it writes, could take no more, or its signer has added too many rows to a page within
    /// the window. It may be tried again at once.
    Full,
    /// An offer with claims has committed, and its takes won these lanes.
    Claimed(Awards),
    /// An offer's claims conflict with something since its read height.
    Contested(Cause),
    /// Its broker or its key has spent its budget of weight, and will have earned enough back after this long.
    Overdrawn {
        wait_seconds: u32,
    },
}

impl Verdict {
    /// The choice whose writes were made, if the transaction committed. An offer with no choices has the first.
    pub fn choice(self) -> Option<u8> {
        match self {
            Self::Committed { choice } => Some(choice),
            Self::Claimed(_) => Some(0),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Denial {
    /// The signer is not enrolled, or may not write.
    Signer,
    /// The key is another broker's, or in no namespace.
    Key {
        name: u16,
    },
    /// The key is in a held namespace, and was not shown to be free or the signer's own.
    Held {
        name: u16,
    },
    Action(Refusal),
    Claim(claims::Refusal),
    /// A resolution has closed the log.
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub id: TransactionId,
    /// The transaction's place in its block's order.
    pub index: u32,
    pub verdict: Verdict,
}

/// One block's outcomes, in order of id.
#[derive(Clone, Debug, Default, BorshSerialize)]
pub struct Outcomes(Arc<List<Outcome, BLOCK_TRANSACTIONS_MAX>>);

/// Outcomes with their trie, ready to be proved.
pub struct OutcomeTree {
    outcomes: Outcomes,
    trie: Sorted,
}

/// The outcomes of some ids in one block. An id that it covers but does not list is not in the block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OutcomeProof {
    pub found: List<Outcome, BLOCK_TRANSACTIONS_MAX>,
    pub tree: PartialTree,
}

/// A checked [`OutcomeProof`], from which a proof for any of its outcomes can be cut.
pub struct OpenedOutcomes {
    outcomes: BTreeMap<TransactionId, Outcome>,
    trie: Opened,
}

/// Proof that a saved block gave a transaction this outcome.
#[derive(Clone, Debug)]
pub struct Receipt {
    outcome: Outcome,
    header: CertifiedHeader,
}

/// A search for one id through consecutive blocks, which ends at the first that has it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Search {
    pub before: Frontier,
    pub blocks: List<(Header, OutcomeProof), { WINDOW_BLOCKS as usize + 1 }>,
}

/// What a search proved about the blocks after the height that it was asked to start from.
#[derive(Clone, Debug)]
pub enum Searched {
    Found(Receipt),
    AbsentThrough(Height),
}

impl Outcome {
    const PURPOSE: &str = "outcome";

    fn digest(&self) -> Hash {
        Hash::of(Self::PURPOSE, &(self.index, self.verdict))
    }
}

impl Outcomes {
    /// No id may be there twice.
    pub fn new(outcomes: Vec<Outcome>) -> Self {
        let outcomes = sort::by_hash(&outcomes, |outcome| outcome.id.0.number(), |a, b| a.id.cmp(&b.id));
        Self(Arc::new(List::first_of(outcomes)))
    }

    pub fn all(&self) -> &[Outcome] {
        &self.0
    }

    pub fn get(&self, id: &TransactionId) -> Option<&Outcome> {
        self.0.binary_search_by_key(id, |outcome| outcome.id).ok().map(|found| &self.0[found])
    }

    pub fn tree(&self) -> OutcomeTree {
        let (mut digests, mut bytes) = (Digests::default(), Vec::new());
        for Outcome { index, verdict, .. } in self.all() {
            bytes.clear();
            (index, verdict).serialize(&mut bytes).expect("a vector takes any bytes");
            digests.push(Outcome::PURPOSE, &[&bytes]);
        }
        let trie = Sorted::new(self.0.iter().map(|outcome| outcome.id.0.0).zip(digests.finish()));
        OutcomeTree { outcomes: self.clone(), trie }
    }
}

impl BorshDeserialize for Outcomes {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let outcomes = List::<Outcome, BLOCK_TRANSACTIONS_MAX>::deserialize_reader(reader)?;
        let in_order = outcomes.is_sorted_by(|a, b| a.id < b.id);
        if in_order {
            Ok(Self(Arc::new(outcomes)))
        } else {
            Err(crate::codec::invalid("outcomes out of order"))
        }
    }
}

impl OutcomeTree {
    pub fn root(&self) -> Hash {
        self.trie.root()
    }

    pub fn prove(&self, ids: &[TransactionId]) -> OutcomeProof {
        OutcomeProof {
            found: List::first_of(ids.iter().filter_map(|id| self.outcomes.get(id).copied())),
            tree: self.trie.prove(&ids.iter().map(|id| id.0.0).collect::<Vec<_>>()),
        }
    }
}

impl OpenedOutcomes {
    pub fn prove(&self, ids: &[TransactionId]) -> OutcomeProof {
        let found = List::first_of(ids.iter().filter_map(|id| self.outcomes.get(id).copied()));
        OutcomeProof { found, tree: self.trie.prove(&Vec::from_iter(ids.iter().map(|id| id.0.0))) }
    }
}

impl OutcomeProof {
    pub fn open(&self, header: &CertifiedHeader) -> Result<OpenedOutcomes, BadProof> {
        let outcomes = self.receipts(header)?.into_iter().map(|receipt| (receipt.id(), receipt.outcome));
        Ok(OpenedOutcomes { outcomes: outcomes.collect(), trie: Opened::new(&self.tree)? })
    }

    /// A receipt for each outcome listed.
    pub fn receipts(&self, header: &CertifiedHeader) -> Result<Vec<Receipt>, BadProof> {
        let tree = self.tree.check()?;
        BadProof::unless(tree.root() == header.outcomes, "these are not that block's outcomes")?;
        let receipt = |outcome: &Outcome| {
            BadProof::unless(
                tree.get(&outcome.id.0.0)? == Some(outcome.digest()),
                "the outcome was another",
            )?;
            Ok(Receipt { outcome: *outcome, header: header.clone() })
        };
        self.found.iter().map(receipt).collect()
    }

    fn check_absent(&self, id: &TransactionId, header: &Header) -> Result<(), BadProof> {
        let tree = self.tree.check()?;
        BadProof::unless(tree.root() == header.outcomes, "these are not that block's outcomes")?;
        BadProof::unless(
            tree.get(&id.0.0)?.is_none(),
            "the transaction is in a block that is said to lack it",
        )
    }
}

impl Receipt {
    pub fn id(&self) -> TransactionId {
        self.outcome.id
    }

    pub fn verdict(&self) -> Verdict {
        self.outcome.verdict
    }

    pub fn position(&self) -> Position {
        Position { height: self.header.height, index: self.outcome.index }
    }

    pub fn header(&self) -> &CertifiedHeader {
        &self.header
    }
}

impl Search {
    /// The height of the header that this must be checked against.
    pub fn last(&self) -> Option<Height> {
        self.blocks.last().map(|(header, _)| header.height)
    }

    pub fn check(
        &self,
        id: &TransactionId,
        after: Height,
        last: &CertifiedHeader,
    ) -> Result<Searched, BadProof> {
        let starts_right = self.before.is_well_formed() && self.before.size() == after.next().0;
        BadProof::unless(starts_right, "the search starts at another height")?;
        let log =
            self.blocks.iter().fold(self.before.clone(), |log, (header, _)| log.with(header.leaf_hash()));
        BadProof::unless((log.size(), log.root()) == last.id().log(), "these are not the log's headers")?;
        let ((_, final_proof), earlier) = self.blocks.split_last().ok_or(BadProof("nothing was searched"))?;
        earlier.iter().try_for_each(|(header, proof)| proof.check_absent(id, header))?;
        match final_proof.receipts(last)?.into_iter().find(|receipt| receipt.id() == *id) {
            Some(receipt) => Ok(Searched::Found(receipt)),
            None => final_proof.check_absent(id, last).map(|()| Searched::AbsentThrough(last.height)),
        }
    }
}

impl Registry {
    /// The verdict, in the next block, of a transaction that would get `verdict` in an open log.
    ///
    /// Only a verdict that would commit is changed. So [`Denial::Closed`] also proves that what the transaction read, such
    /// as the absence of its request key's record, is final.
    pub fn unless_closed(&self, verdict: Verdict) -> Verdict {
        let commits = match verdict {
            Verdict::Committed { .. } | Verdict::Claimed { .. } => true,
            Verdict::Conflict { .. }
            | Verdict::Contested { .. }
            | Verdict::TooOld
            | Verdict::Denied(_)
            | Verdict::Overdrawn { .. }
            | Verdict::Full => false,
        };
        if commits && self.closed_at().is_some() { Verdict::Denied(Denial::Closed) } else { verdict }
    }
}
