//! A gateway that may book holds a lease from its start. One without a lease would lose a race by a trip through the log.

use std::sync::Arc;
use std::time::Duration;

use proofs::Rule;

use crate::Gateway;

const POLL: Duration = Duration::from_secs(2);

pub async fn hold(gateway: Arc<Gateway>) {
    let may_book = || {
        let node = gateway.peer.status().node;
        node.tip.protocol.has(Rule::Claims) && node.enrolled.is_some_and(|own| own.entry.peer.may_write)
    };
    loop {
        if may_book()
            && let Ok(writer) = gateway.writer().await
        {
            return writer.client().always_keep_lease();
        }
        tokio::time::sleep(POLL).await;
    }
}
