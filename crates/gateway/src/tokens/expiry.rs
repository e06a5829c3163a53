//! A token that expires is revoked, with all that was made with it.
//!
//! Release 0.2.0 drops the dates when it saves `tokens.toml`, so a second file has them too. A token whose date is in neither
//! is refused, and its webhooks wait. It is not revoked, since it may not have expired.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;

use super::drop_revoked;
use crate::Gateway;
use crate::credential::{Credential, EXPIRES};
use crate::refusal::Refusal;
use crate::stored::Stored;

/// A timer stands still while a laptop sleeps, so the clock is read this often.
const LOOK_PAUSE: Duration = Duration::from_secs(10);
const SECONDS_MAX: u64 = 10 * 366 * 24 * 3600;

/// The date of each token that expires, by its digest.
pub struct Dates(Stored<Timestamp>);

impl Dates {
    /// Reads `file` if it exists, and has it and `tokens` each take the dates that only the other has.
    pub fn open(file: PathBuf, tokens: &Stored<Credential>) -> anyhow::Result<Self> {
        let (dates, mut has_mended) = (Self(Stored::open(file)?), false);
        for (digest, grant) in tokens.rows().iter_mut() {
            if digest.ends_with(EXPIRES) && grant.token.expires_at.is_none() {
                let date = dates.0.rows().get(digest).copied();
                has_mended |= date.is_some();
                grant.token.expires_at = Some(date.unwrap_or_default());
            }
        }
        // A backup has only the file of tokens. Whatever a failing disk refuses here is done at the next start.
        if has_mended {
            _ = tokens.change(|_| Ok(()));
        }
        let all = tokens.rows().clone();
        _ = dates.copy_from(&all);
        Ok(dates)
    }

    pub fn copy_from(&self, tokens: &BTreeMap<String, Credential>) -> Result<(), Refusal> {
        let dated = tokens.iter().filter_map(|(digest, it)| Some((digest.clone(), it.token.expires_at?)));
        let dated = BTreeMap::from_iter(dated);
        if *self.0.rows() == dated {
            return Ok(());
        }
        self.0.change(|all| {
            *all = dated;
            Ok(())
        })
    }
}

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
    let Some(date) = grant.token.expires_at.filter(|_| !grant.token.has_lost_date()) else { return };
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
