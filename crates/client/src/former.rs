//! Blocks from before a recovery, from what the survivors' old disks have. Genesis alone proves them.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use proofs::pieces::Gathered;
use proofs::{CertifiedHeader, Height};
use protocol::archive::{ASKED_AT_ONCE, Part, Trail, survivors};
use protocol::message::{Answer, Question};
use tokio::time::Instant;

use crate::Error;
use crate::ask::next_by;
use crate::client::Core;

/// How long those who are asked get, before others are asked as well.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long the last of them get.
const SILENCE: Duration = Duration::from_secs(5);

impl Core {
    pub async fn former(
        &self,
        height: Height,
        part: Part,
        deadline: Instant,
    ) -> Result<(CertifiedHeader, Gathered), Error> {
        let genesis = &self.config.genesis;
        let mut trail = Trail::new(genesis, &self.leaves.lock(), height, part).ok_or(Error::NotHeld)?;
        let pool = self.trust.read().pool_by(self.settings().epoch_of(Height(u64::MAX))).cloned();
        let mut peers = survivors(genesis, pool.as_ref().unwrap_or(genesis.pool()));
        let start = usize::from(self.nonce()[0]) * peers.len() / 256;
        peers.rotate_left(start);
        loop {
            let (sought, question) = (trail.sought(), trail.question());
            let (mut unasked, mut asked, mut room) = (peers.iter(), FuturesUnordered::new(), ASKED_AT_ONCE);
            while trail.sought() == sought {
                if let Some(end) = trail.end() {
                    return Ok(end.clone());
                }
                for peer in unasked.by_ref().take(room) {
                    let from = self.meet_stranger(peer.clone());
                    asked.push(async move { self.ask(&from, Question::Archive(question)).await });
                }
                if asked.is_empty() || Instant::now() >= deadline {
                    return Err(Error::NotHeld);
                }
                let is_last = unasked.len() == 0;
                let wake = deadline.min(Instant::now() + if is_last { SILENCE } else { PATIENCE });
                room = match next_by(&mut asked, wake).await {
                    Some(reply) => {
                        if let Ok(Answer::Former(block)) = reply.map(|reply| reply.answer) {
                            _ = trail.hear(&mut self.leaves.lock(), *block);
                        }
                        1
                    }
                    None if is_last => return Err(Error::NotHeld),
                    None => ASKED_AT_ONCE,
                };
            }
        }
    }
}
