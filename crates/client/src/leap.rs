//! Skipping to a landmark, for a client that is new or has slept.
//!
//! The landmark is checked against the brokers that the client's own header names. The log beyond it must still
//! be proved to extend that header, unless the peer joined too lately to have what that takes.

use std::time::Duration;

use futures::future::join_all;
use proofs::pool::Pool;
use proofs::{BadProof, CertifiedHeader, Contact, Epoch};
use protocol::message::{Answer, Cannot, Question};
use tokio::time::timeout;

use crate::Trouble;
use crate::client::Core;
use crate::remote::Remote;

/// How long members that a peer has named get, to show a landmark.
const REFERRAL_TIME_MAX: Duration = Duration::from_secs(1);

impl Core {
    /// Whether there may be a landmark between the tip and `epoch`.
    pub fn may_leap_to(&self, epoch: Epoch) -> bool {
        self.settings().landmark_by(self.settings().closing(epoch.previous())) > self.height()
    }

    /// Moves the tip past the newest landmark that `from`, or a member that it names, can show.
    pub async fn leap(&self, from: &Remote) -> Result<(), Trouble> {
        let tip = self.tip();
        let (mut found, members) = self.landmark_of(from, &tip).await?;
        if found.is_none() {
            let ask = async |member: Contact| {
                let member = self.remotes.meet_stranger(member);
                timeout(REFERRAL_TIME_MAX, self.landmark_of(&member, &tip)).await.ok()?.ok()?.0
            };
            found = join_all(members.into_iter().map(ask))
                .await
                .into_iter()
                .flatten()
                .max_by_key(|each| each.height);
        }
        let Some(landmark) = found.filter(|landmark| landmark.height > self.height()) else { return Ok(()) };

        let epoch = landmark.epoch.next();
        let Answer::Roster(roster) = self.step(from, Question::Roster(epoch)).await?.answer else {
            return Err(Trouble::OFF_THE_POINT);
        };
        let pool = Pool::verify(self.config.genesis.federation(), *roster, &landmark)?;
        let advance = match self.fetch_header(from, self.settings().closing(epoch)).await {
            Err(Trouble::Cannot(Cannot::Behind(last))) if last > landmark.height => {
                self.fetch_header(from, last).await
            }
            closing => closing,
        }?;
        let header = advance.header.verify(&pool)?;
        // Everything that is signed names the federation, which is all that genesis could add.
        if tip.epoch > Epoch(0) {
            match self.fetch_tie(from, header.id()).await {
                Ok(Some(_)) | Err(Trouble::Cannot(Cannot::NotHeld)) => {}
                Ok(None) => return Err(self.probe_fork(from).await),
                Err(trouble) => return Err(trouble),
            }
        }
        self.trust.write().leap(header, pool);
        self.tip_moved.notify_waiters();
        Ok(())
    }

    async fn landmark_of(
        &self,
        from: &Remote,
        tip: &CertifiedHeader,
    ) -> Result<(Option<CertifiedHeader>, Vec<Contact>), Trouble> {
        let Answer::Landmark { route, members } =
            self.step(from, Question::Landmark { from: tip.height }).await?.answer
        else {
            return Err(Trouble::OFF_THE_POINT);
        };
        let landmark: Result<_, BadProof> =
            route.map(|found| found.0.verify(&self.config.genesis, tip, found.1)).transpose();
        Ok((landmark?, members.into_vec()))
    }
}
