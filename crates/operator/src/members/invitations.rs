//! Shutting out whoever holds a broker's invitations, as the thief of a laptop may.
//!
//! From protocol version 4 the registry cancels them. An earlier version goes on admitting them, so there the root key
//! writes a row that puts every later peer in [`Doubt`], and no such peer gets a sealing key until `grant` names it.

use anyhow::Result;
use client::Broker;
use proofs::registry::{BrokerOp, Topic};
use proofs::{PeerId, Rule};

use super::doubt::Doubt;
use super::grant::write;
use super::root::Root;

/// What [`Root::shut_out_invitations`] has achieved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ShutOut {
    Cancelled,
    /// The invitations still enrol peers, which are in doubt.
    Doubted,
}

impl Root {
    /// Whether the log, as last seen, lists invitations and so can cancel them.
    pub fn lists_invitations(&self) -> bool {
        self.client.tip().protocol.has(Rule::ListedInvitations)
    }

    /// Sees that no invitation that has been made so far gets anyone a sealing key that is announced later. If they cannot
    /// be cancelled, the peers from the number `first` on are put in doubt, or else those that are yet to join.
    pub async fn shut_out_invitations(&self, first: Option<PeerId>) -> Result<ShutOut> {
        let own = self.client.registry(Topic::Broker(self.broker)).await?;
        let (is_listed, first) = (self.lists_invitations(), first.unwrap_or(own.next_peer()));
        let account = own.account(self.broker);
        let listed_since = account.and_then(|account| account.invitations.listed_since);
        let has_open = account.is_some_and(|it| it.open_invitations(self.client.tip().time).next().is_some());
        if is_listed && (has_open || listed_since.is_none()) {
            self.order(BrokerOp::CancelInvitations(None)).await?;
        }
        // A revocation from before the switch of versions may have left time to join.
        if !is_listed || first < listed_since.unwrap_or(own.next_peer()) {
            self.change_doubt(|doubt, _| doubt.begin(first)).await?;
        }
        Ok(if is_listed { ShutOut::Cancelled } else { ShutOut::Doubted })
    }

    /// For a root key that has just replaced another, and so has voided every invitation.
    pub(super) async fn end_doubt(&self) -> Result<()> {
        if self.lists_invitations() { Ok(()) } else { self.change_doubt(Doubt::end).await }
    }

    /// `change` is also given the number that the next peer will get.
    async fn change_doubt(&self, change: impl Fn(&mut Doubt, PeerId)) -> Result<()> {
        let work = async |writer: &Broker| {
            let own = writer.client().registry(Topic::Account(self.broker)).await?;
            let before = Doubt::read(writer.client(), &own, self.broker).await?;
            let mut after = before.clone();
            change(&mut after, own.next_peer());
            if after == before { Ok(()) } else { write(writer, &[after.to_row()?]).await }
        };
        self.as_writer(work).await
    }

    /// Whether a peer that joins now is in doubt.
    pub async fn doubts_newcomers(&self) -> Result<bool> {
        if self.lists_invitations() {
            return Ok(false);
        }
        let own = self.client.known_registry(Topic::Broker(self.broker)).await?;
        Ok(Doubt::read(&self.client, &own, self.broker).await?.covers(own.next_peer()))
    }
}
