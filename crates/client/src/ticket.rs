//! A transaction's ticket, and what has been proved about its fate.

use std::fmt;
use std::str::FromStr;

use proofs::outcome::Receipt;
use proofs::transaction::{TransactionId, WINDOW_BLOCKS};
use proofs::{FederationId, Genesis, Hash, Height, Key, Rule};

/// All that it takes to look a transaction up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub id: TransactionId,
    pub read_height: Height,
    /// The start of the id of the federation that it was sent to.
    pub federation: u32,
}

#[derive(Clone, Debug)]
pub enum Fate {
    /// The receipt says whether it committed.
    Included(Receipt),
    /// It has not committed and never can, since each of its choices read something that has changed. This is
    /// what spoiled the first.
    Doomed { key: Key, changed_at: Height },
    /// Its window closed without it.
    NeverIncluded,
    /// It may have committed, or may yet.
    Undecided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTicket {
    #[error("a ticket is a transaction's id, a height and 16 digits, with '@' between them: copy all of it")]
    Malformed,
    #[error("that ticket is mistyped or cut short, since its last digits do not fit the rest: copy it again")]
    Mistyped,
}

impl Ticket {
    pub fn new(federation: FederationId, id: TransactionId, read_height: Height) -> Self {
        let [a, b, c, d, ..] = federation.0.0;
        Self { id, read_height, federation: u32::from_be_bytes([a, b, c, d]) }
    }

    /// Whether it was sent to this log. Another's transaction is in none of the blocks, though its rows may have been
    /// imported.
    pub fn is_of(&self, genesis: &Genesis) -> bool {
        self.was_sent_to(genesis.id()) || self.last_kept(genesis).is_some()
    }

    /// Whether it is from before a recovery, and so can be in none of the blocks since. Those may have the heights of
    /// blocks that were lost, so its read's height alone does not tell.
    pub fn is_inherited(&self, genesis: &Genesis) -> bool {
        self.last_kept(genesis).is_some() || self.read_height < genesis.federation().settings.origin
    }

    fn was_sent_to(&self, federation: FederationId) -> bool {
        Self::new(federation, self.id, self.read_height) == *self
    }

    /// If its federation has been recovered, the last of that federation's blocks that this log has.
    fn last_kept(&self, genesis: &Genesis) -> Option<Height> {
        genesis.lineage().find(|(federation, _)| self.was_sent_to(*federation)).map(|(_, last)| last)
    }

    /// Whether its window goes past the last block that a recovery kept, and a later block may have been confirmed and lost.
    pub fn may_be_in_a_lost_block(&self, genesis: &Genesis) -> bool {
        let is_whole = genesis.founding().v2.keeps_heights
            && genesis.registry().protocol().has(Rule::ProvedWholeRecoveries);
        self.last_kept(genesis)
            .is_some_and(|last| self.read_height > last || self.last_height() > last && !is_whole)
    }

    /// The last height at which it can commit.
    pub fn last_height(&self) -> Height {
        self.read_height.plus(WINDOW_BLOCKS + 1)
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // With one wrong digit it would name another transaction, which can be proved never to have been saved.
        let check = Hash::of("ticket", &(self.id, self.read_height, self.federation));
        write!(f, "{}@{}@{:08x}{}", self.id, self.read_height, self.federation, &check.to_string()[..8])
    }
}

impl FromStr for Ticket {
    type Err = BadTicket;

    fn from_str(text: &str) -> Result<Self, BadTicket> {
        let [id, height, digits] = Vec::from_iter(text.split('@'))[..] else {
            return Err(BadTicket::Malformed);
        };
        let (id, height) = id.parse().ok().zip(height.parse().ok()).ok_or(BadTicket::Malformed)?;
        let federation = digits.get(..8).and_then(|start| u32::from_str_radix(start, 16).ok());
        let federation = federation.ok_or(BadTicket::Mistyped)?;
        let ticket = Self { id: TransactionId(id), read_height: Height(height), federation };
        if ticket.to_string().eq_ignore_ascii_case(text) { Ok(ticket) } else { Err(BadTicket::Mistyped) }
    }
}

/// What has been proved about one transaction so far.
#[derive(Clone, Copy)]
pub struct PendingTransaction {
    pub ticket: Ticket,
    /// It is in no block up to this one.
    pub absent_through: Height,
}

impl PendingTransaction {
    /// For a transaction that writes nothing, so that any receipt will do and no block need be searched.
    pub fn none(ticket: Ticket) -> Self {
        Self { ticket, absent_through: ticket.last_height() }
    }

    /// Whether its window has closed without it.
    pub fn is_out(&self) -> bool {
        self.absent_through >= self.ticket.last_height()
    }

    /// Inside its window an id has at most one outcome. A later one is a replay's, and says nothing of the first.
    pub fn is_settled_by(&self, receipt: &Receipt) -> bool {
        receipt.position().height <= self.ticket.last_height() || self.is_out()
    }
}
