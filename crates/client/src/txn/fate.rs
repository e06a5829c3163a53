//! What became of a transaction. Only a proof decides that, and one comes in three kinds: a receipt, absence
//! from every block of its window, or absence up to a height by which all of its choices were spoiled.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use parking_lot::Mutex;
use proofs::outcome::{Receipt, Searched};
use proofs::transaction::{Offer, Part, Read, TransactionId, WINDOW_BLOCKS};
use proofs::{FederationId, Genesis, Hash, Height, Key};
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::Instant;

use crate::client::Core;
use crate::rpc::ask::Pace;
use crate::rpc::remote::Remote;
use crate::rpc::score::Blame;
use crate::{At, Client, Error, Trouble};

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
        let mut federations = genesis.lineage().map(|(id, _)| id).chain([genesis.id()]);
        federations.any(|federation| Self::new(federation, self.id, self.read_height) == *self)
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

impl Client {
    /// Proves what became of a transaction, however long ago it was sent. One that is in no block yet, and whose
    /// window is still open, is undecided. So is one that was sent to another log.
    pub async fn look_up(&self, ticket: Ticket) -> Result<Fate, Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        if !ticket.is_of(self.genesis()) {
            return Err(Error::Undecided { ticket });
        }
        if ticket.read_height < core.settings().origin {
            return core.search_inherited(ticket, deadline).await.ok_or(Error::Undecided { ticket });
        }
        let doubt = PendingTransaction { ticket, absent_through: ticket.read_height };
        let fate = match core.latest(deadline).await {
            Ok(tip) => core.search_to(tip.height, doubt, deadline).await,
            Err(error) => Err(error),
        };
        match fate {
            Ok(Fate::Included(receipt)) => {
                core.report_receipt(&receipt).await;
                Ok(Fate::Included(receipt))
            }
            Err(fork @ Error::Fork { .. }) => Err(fork),
            // Every other error says that nothing was saved, which is just what is not known.
            fate => fate.map_err(|_| Error::Undecided { ticket }),
        }
    }
}

impl Core {
    /// To keep a certified outcome from the caller would do more harm than a height that may go back.
    pub async fn report_receipt(&self, receipt: &Receipt) {
        if let Err(error) = self.report(receipt.header().clone()).await {
            tracing::warn!(%error, "reporting a receipt all the same");
        }
    }

    /// Has `from` look through the blocks that are still in doubt, as far as it has them.
    async fn search(&self, from: &Remote, doubt: PendingTransaction) -> Result<Searched, Trouble> {
        let (id, after) = (doubt.ticket.id, doubt.absent_through);
        let reply = self.ask(from, Query::Outcome { id, after }).await?;
        let Answer::Outcome(search) = reply.answer else { return Err(Trouble::OFF_THE_POINT) };
        let height = search.last().ok_or(Trouble::OFF_THE_POINT)?;
        let (last, search) = self.certify_holding((search, reply.size), from, height, reply.advance).await?;
        Ok(search.check(&id, after, &last)?)
    }

    /// Searches up to `height`, rebuilding any blocks whose outcomes the pool has forgotten.
    pub async fn search_to(
        &self,
        height: Height,
        mut doubt: PendingTransaction,
        deadline: Instant,
    ) -> Result<Fate, Error> {
        let (last, forgetful) = (height.min(doubt.ticket.last_height()), &Mutex::new(BTreeSet::new()));
        while doubt.absent_through < last {
            let ask = |from: Arc<Remote>| async move {
                let (asked, searched) = (Instant::now(), self.search(&from, doubt).await);
                match searched {
                    // Someone else is asked for the rest, since a liar could give it a block at a time.
                    Ok(Searched::AbsentThrough(at)) if at < last => {
                        _ = from.standing.blame(Blame::SLIGHT, asked)
                    }
                    Err(Trouble::Cannot(Cannot::NotHeld)) => _ = forgetful.lock().insert(from.key),
                    _ => {}
                }
                searched
            };
            let members = self.batchers();
            let is_forgotten = members.are_most(forgetful.lock().iter().copied());
            let from_pool = if is_forgotten {
                Err(Error::NotHeld)
            } else {
                self.ask_any(&members, Pace::Slow, deadline, ask).await
            };
            let searched = match from_pool {
                Err(Error::NotHeld) => self.search_bodies(doubt, last, deadline).await,
                searched => searched,
            };
            match searched? {
                Searched::Found(receipt) => return Ok(Fate::Included(receipt)),
                Searched::AbsentThrough(height) => doubt.absent_through = height,
            }
        }
        Ok(if doubt.is_out() { Fate::NeverIncluded } else { Fate::Undecided })
    }

    /// Settles a ticket from before a recovery, if all of its window was handed on. Its id names the old federation,
    /// so it can be in no block of this one.
    async fn search_inherited(&self, ticket: Ticket, deadline: Instant) -> Option<Fate> {
        let old = self.config.genesis.predecessor()?;
        for height in ticket.read_height.next().through(ticket.last_height().min(old.last.header.height)) {
            let Some((header, federation, body)) = self.inherited(height, deadline).await.ok()? else {
                continue;
            };
            let outcomes = body.outcomes(federation);
            if outcomes.get(&ticket.id).is_some() {
                return outcomes.tree().prove(&[ticket.id]).receipts(&header).ok()?.pop().map(Fate::Included);
            }
        }
        Some(Fate::NeverIncluded)
    }

    /// Tests a batcher's word that `offer` was doomed by height `by`.
    pub async fn prove_doomed(
        &self,
        offer: &Offer,
        by: Height,
        doubt: PendingTransaction,
        deadline: Instant,
    ) -> Option<Fate> {
        let mut keys: Vec<_> = offer.parts().flat_map(|part| self.keys_read(part)).cloned().collect();
        keys.sort_unstable();
        keys.dedup();
        let rows = self.read(&keys, At::AtLeast(by), deadline).await.ok()?.rows;
        let change = |key: &Key| {
            let height = rows[keys.binary_search(key).ok()?].row()?.position.height;
            (height > offer.read_height).then(|| (height, key.clone()))
        };
        let spoiled = |part| self.keys_read(part).filter_map(change).min();
        let changes = match spoiled(&offer.common) {
            Some(change) => vec![change],
            None => offer.choices.iter().map(spoiled).collect::<Option<_>>()?,
        };
        // Those changes may be its own, or may have come after it committed.
        match self.search_to(changes.iter().max()?.0, doubt, deadline).await.ok()? {
            Fate::Undecided => {
                changes.into_iter().next().map(|(changed_at, key)| Fate::Doomed { key, changed_at })
            }
            fate => Some(fate),
        }
    }

    /// The keys that stop `part` from committing if they change.
    fn keys_read<'a>(&self, part: &'a Part) -> impl Iterator<Item = &'a Key> {
        let reads =
            part.reads.iter().filter_map(|read| if let Read::Key(key) = read { Some(key) } else { None });
        let writes = part.writes.iter().filter(|write| write.basis.counts_as_read(self.sharing(&write.key)));
        reads.chain(writes.map(|write| &write.key))
    }
}
