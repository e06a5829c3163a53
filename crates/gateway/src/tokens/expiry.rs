//! A token that expires is revoked, with all that was made with it.

use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;

use super::drop_revoked;
use crate::Gateway;
use crate::credential::Credential;
use crate::refusal::Refusal;

/// A timer stands still while a laptop sleeps, so the clock is read this often.
const LOOK_PAUSE: Duration = Duration::from_secs(10);
const SECONDS_MAX: u64 = 10 * 366 * 24 * 3600;

/// When a token that `maker` makes now expires, if it is to last so many `seconds`. No token outlasts its maker.
pub fn date(seconds: Option<u64>, maker: &Credential) -> Result<Option<Timestamp>, Refusal> {
    if seconds.is_some_and(|seconds| !(1..=SECONDS_MAX).contains(&seconds)) {
        return Err(Refusal::bad("a token that expires lasts from a second to ten years"));
    }
    let asked = seconds.map(|seconds| Timestamp::now() + Duration::from_secs(seconds));
    Ok(asked.into_iter().chain(maker.token.expires_at).min())
}

/// Removes the token of `grant` once it has expired, which ends its streams.
pub fn arrange(gateway: &Arc<Gateway>, grant: &Credential) {
    let (gateway, grant) = (gateway.clone(), grant.clone());
    let Some(date) = grant.token.expires_at else { return };
    tokio::spawn(grant.revoked.clone().run_until_cancelled_owned(async move {
        while !grant.token.has_expired() {
            tokio::time::sleep(date.duration_since(Timestamp::now()).unsigned_abs().min(LOOK_PAUSE)).await;
        }
        drop_revoked(&gateway.tokens, &gateway.webhooks, &[]);
        tracing::info!(name = grant.token.name, "a token has expired");
        // The tokens are saved last, so that the next start does again whatever has not been saved.
        _ = gateway.webhooks.change(|_| Ok(())).and_then(|()| gateway.tokens.by_digest.change(|_| Ok(())));
    }));
}

/// For a gateway that is starting.
pub fn arrange_all(gateway: &Arc<Gateway>) {
    let grants = Vec::from_iter(gateway.tokens.by_digest.rows().values().cloned());
    grants.iter().for_each(|grant| arrange(gateway, grant));
}
