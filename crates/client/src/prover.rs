//! The task that makes proofs of freshness: by nonces or, under protocol version 1, by an empty transaction.

use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use proofs::transaction::Offer;
use proofs::{Hash, Height, Rule, SecretKey};
use tokio::time::sleep;

use crate::client::Core;
use crate::fresh::nonces::Sender;
use crate::light::follow::AWAY;
use crate::ticket::PendingTransaction;
use crate::wait::RESPITE;
use crate::{Error, Fate, Ticket};

impl Core {
    /// The proofs are made here and not by those who wait, so that a caller who gives up strands no other.
    #[boxed]
    pub async fn keep_proving(self: Arc<Self>) {
        loop {
            self.freshness.change_from(None).await;
            if let Err(error) = self.meet_demand().await {
                self.freshness.publish(self.freshness.number_next(), Err(error));
                sleep(RESPITE).await;
            }
        }
    }

    async fn meet_demand(&self) -> Result<(), Error> {
        let is_shared = || self.tip().protocol.has(Rule::SharedFreshness);
        // A question about the tip finds a live member much sooner than a nonce would.
        if !is_shared() || self.freshness.member.lock().is_none() || self.age(&self.tip()) > AWAY {
            self.recent(self.deadline()).await?;
        }
        if is_shared() {
            return Sender::run(self).await;
        }
        let number = self.freshness.number_next();
        self.freshness.publish(number, Ok(self.prove_by_transaction().await?));
        Ok(())
    }

    /// Version 1's headers have no nonces, so its proof is a receipt, with any verdict, of an empty transaction.
    async fn prove_by_transaction(&self) -> Result<Height, Error> {
        let (deadline, read_height) = (self.deadline(), self.height());
        let drawn = self.clocks();
        let (nonce, (common, choices, holders)) = (self.nonce(), Default::default());
        let stranger = || SecretKey::from_seed(Hash::of("stranger", &nonce).0);
        let secret = self.reader.secret().cloned().unwrap_or_else(stranger);
        let offer = Offer { nonce, read_height, common, choices, holders, action: None, claims: None };
        let signed = offer.sign(self.config.genesis.id(), &secret)?;
        let doubt = PendingTransaction::none(Ticket::new(self.config.genesis.id(), signed.id(), read_height));
        let (fate, _) = self.see_through(&signed, doubt, true, deadline).await;
        self.renew_lease(drawn, &fate);
        match fate {
            Fate::Included(receipt) => Ok(receipt.header().height),
            _ => self.unhalted().and(Err(Error::Stale { height: self.height() })),
        }
    }
}
