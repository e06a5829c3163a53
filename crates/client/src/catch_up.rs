//! Getting past every height that was reported before a restart, without relying on the disk to remember them.

use protocol::consensus::CLOCK_SKEW_MAX;
use tokio::time::Instant;

use crate::{Broker, Error, Tx};

impl Broker {
    /// Brings the client's height up to every block that was certified before `since`. It fails if the log has not
    /// been seen to move since then.
    ///
    /// A header file that was lost or rolled back looks like any other, and an old header is as well signed as a
    /// new one. So this finds a block that must be newer: one whose date shows that, however far ahead its leader
    /// dated it, or else the one that holds a new, empty transaction.
    pub async fn catch_up(&self, since: Instant) -> Result<(), Error> {
        if self.client.age(&*self.client.latest().await?) + CLOCK_SKEW_MAX <= since.elapsed() {
            return Ok(());
        }
        let mut attempts = Vec::new();
        let empty = |tx: Tx| async move {
            tx.certify();
            Ok(())
        };
        let done = self.request().record(&mut attempts).run(empty).await;
        // Any verdict will do, so a key that may not write can catch up too.
        if attempts.iter().any(|attempt| attempt.receipt().is_some()) {
            return Ok(());
        }
        done.map(drop).map_err(|error| match error {
            Error::Undecided { .. } | Error::TooOld { .. } => {
                Error::Stale { height: self.client.tip().height }
            }
            error => error,
        })
    }
}
