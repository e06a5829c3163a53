//! A gateway that has an index keeps it up to date from its start, so that its first search is quick.

use std::sync::Arc;
use std::time::Duration;

use crate::Gateway;

const RETRY_PAUSE: Duration = Duration::from_secs(5);

pub async fn resume(gateway: Arc<Gateway>) {
    while gateway.home.index().try_exists().unwrap_or(false) {
        match gateway.known_freight().await {
            Ok(freight) => return gateway.freight.index.start(&freight),
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}
