//! The record of one attempt: what it read, what it sent, and what became of that.

use proofs::outcome::{Receipt, Verdict};
use proofs::row::Row;
use proofs::transaction::{Basis, Offer, Read};
use proofs::{Folder, Height, Key, Time, Value};
use tokio::time::Instant;

use crate::{Fate, Ticket};

#[derive(Clone, Debug)]
pub struct Attempt {
    pub started: Instant,
    /// When its reads were verified.
    pub read: Option<Instant>,
    /// When it was signed and handed on.
    pub sent: Option<Instant>,
    /// When the proof of its fate arrived.
    pub answered: Option<Instant>,
    pub ended: Instant,
    pub read_height: Option<Height>,
    /// The time of the block that it read.
    pub read_time: Option<Time>,
    pub reads: Vec<(Key, Option<Value>)>,
    pub lists: Vec<(Folder, Vec<Row>)>,
    /// What the choice that committed named as read.
    pub checked: Vec<Read>,
    /// What it wrote or, unless it committed, all that it might have written.
    pub writes: Vec<(Key, Option<Value>)>,
    pub ticket: Option<Ticket>,
    pub fate: Option<Fate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Nothing was submitted.
    Read,
    Committed,
    Conflict,
    TooOld,
    Denied,
    /// It found no room, and certainly wrote nothing.
    Refused,
    Unknown,
}

impl Attempt {
    pub fn outcome(&self) -> Outcome {
        self.fate.as_ref().map_or(Outcome::Read, Fate::outcome)
    }

    pub fn receipt(&self) -> Option<&Receipt> {
        if let Some(Fate::Included(receipt)) = &self.fate { Some(receipt) } else { None }
    }

    pub(crate) fn submitted(&mut self, offer: &Offer, ticket: Ticket, fate: Fate) {
        (self.ticket, self.fate) = (Some(ticket), Some(fate));
        let chosen = self.receipt().and_then(|it| it.verdict().choice()).map(|it| usize::from(it) + 1);
        for (place, part) in offer.parts().enumerate() {
            let counts = chosen.is_none_or(|chosen| place == 0 || place == chosen);
            let writes = part.writes.iter().filter(|_| counts);
            self.writes.extend(writes.clone().map(|write| (write.key.clone(), write.value.clone())));
            if counts && chosen.is_some() {
                let written = writes
                    .filter(|write| write.basis == Basis::Read)
                    .map(|write| Read::Key(write.key.clone()));
                self.checked.extend(
                    part.reads.iter().filter(|read| read.as_str() != Read::TURN).cloned().chain(written),
                );
            }
        }
    }
}

impl Fate {
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Included(receipt) => match receipt.verdict() {
                Verdict::Committed { .. } | Verdict::Claimed(_) => Outcome::Committed,
                Verdict::Conflict { .. } | Verdict::Contested(_) => Outcome::Conflict,
                Verdict::TooOld => Outcome::TooOld,
                Verdict::Denied(_) => Outcome::Denied,
                Verdict::Full | Verdict::Overdrawn { .. } => Outcome::Refused,
            },
            Self::Doomed { .. } => Outcome::Conflict,
            Self::NeverIncluded => Outcome::Refused,
            Self::Undecided => Outcome::Unknown,
        }
    }
}

impl Outcome {
    /// Its name in a history.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Committed => "committed",
            Self::Conflict => "conflict",
            Self::TooOld => "too_old",
            Self::Denied => "denied",
            Self::Refused => "refused",
            Self::Unknown => "unknown",
        }
    }
}
