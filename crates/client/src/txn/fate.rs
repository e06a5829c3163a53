//! What became of a transaction. Only a proof decides that, and one comes in three kinds: a receipt, absence
//! from every block of its window, or absence up to a height by which all of its choices were spoiled.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use parking_lot::Mutex;
use proofs::outcome::{Receipt, Searched};
use proofs::transaction::{Offer, Part, Read};
use proofs::{Height, Key};
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::Instant;

use crate::ask::Pace;
use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::rpc::score::Blame;
use crate::ticket::{Fate, PendingTransaction, Ticket};
use crate::{At, Client, Error, Trouble};

impl Client {
    /// Proves what became of a transaction, however long ago it was sent. One that is in no block yet, and whose
    /// window is still open, is undecided. So is one that was sent to another log.
    #[boxed]
    pub async fn look_up(&self, ticket: Ticket) -> Result<Fate, Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        if !ticket.is_of(self.genesis()) {
            return Err(Error::Undecided { ticket });
        }
        if ticket.is_inherited(self.genesis()) {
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
    #[boxed]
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
    #[boxed]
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
        (!ticket.may_be_in_a_lost_block(&self.config.genesis)).then_some(Fate::NeverIncluded)
    }

    /// Tests a batcher's word that `offer` was doomed by height `by`.
    #[boxed]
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
