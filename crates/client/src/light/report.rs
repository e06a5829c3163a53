//! Keeps the header file up with the tip, and holds each answer back until its height is on disk.

use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use proofs::CertifiedHeader;
use tokio::time::timeout;

use crate::Error;
use crate::client::Core;
use crate::state::stored::{Stored, failed};
use crate::wait::until;

impl Core {
    /// Gives `header` back once a restart could no longer take this client below it.
    #[boxed]
    pub async fn report(&self, header: CertifiedHeader) -> Result<CertifiedHeader, Error> {
        self.trust.read().rely();
        if let Some(Stored { path, tried, changed, .. }) = &self.stored {
            let is_tried = || Some(tried.lock().clone()).filter(|(height, _)| *height >= header.height);
            let written = timeout(self.config.patience, until(changed, is_tried)).await;
            written.map_err(|_| failed(path, "the disk does not answer"))?.1?;
        }
        Ok(header)
    }

    #[boxed]
    pub async fn keep_storing(self: Arc<Self>) {
        let Some(stored) = &self.stored else { return };
        loop {
            let last = stored.tried.lock().0;
            let tip = until(&self.tip_moved, || Some(self.tip()).filter(|tip| tip.height > last)).await;
            let (core, height) = (self.clone(), tip.height);
            let write = move || core.stored.iter().try_for_each(|stored| stored.write(&tip));
            let written = tokio::task::spawn_blocking(write).await;
            *stored.tried.lock() = (height, written.unwrap_or_else(|error| Err(failed(&stored.path, error))));
            stored.changed.notify_waiters();
        }
    }
}
