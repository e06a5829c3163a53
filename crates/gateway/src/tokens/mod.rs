//! Named tokens, each with a scope, that can be revoked one at a time.
//!
//! Only digests are stored, so the file gives no one a token. A token is on disk before it is shown, and a revocation
//! is on disk or in the log before it is confirmed. [`Revocations`] keeps an old copy of the file from undoing it.

pub(super) mod expiry;
mod first_digests;
pub(super) mod revocations;
pub mod sessions;

use std::collections::BTreeMap;
use std::path::PathBuf;

use axum::Json;
use axum::extract::{Extension, Path, State};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::first_digests::FirstDigests;
use self::revocations::Revocations;
use self::sessions::Sessions;
use crate::body::Body;
use crate::credential::{Credential, EXPIRES, check_name, digest, new_secret};
pub use crate::credential::{Revoked, Scope, Token};
use crate::refusal::Refusal;
use crate::stored::Stored;
use crate::{Reply, Shared, webhooks};

/// The name of the token in `secrets.toml`. No request can revoke that token, so it works only on loopback.
const OWNER: &str = "owner";
pub(super) const TOKENS_MAX: usize = 1024;
/// Lets a scanner of leaked secrets tell what it has found.
const PREFIX: &str = "hlt_";

/// What to make a token of.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Whom or what the token is for.
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$")]
    pub name: String,
    pub scope: Scope,
    /// How long it works. It then goes, with the tokens and webhooks that were made with it. It never outlasts its maker.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "freight::whole_or_none")]
    #[schema(minimum = 1, maximum = 316224000)]
    pub expires_in_seconds: Option<u64>,
}

/// A new token with its secret, which is never shown again.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Issued {
    pub name: String,
    pub scope: Scope,
    pub token: String,
    /// When it stops working, in RFC 3339.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub expires_at: Option<jiff::Timestamp>,
}

/// Every named token, in order of name.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<Token>,
}

/// Who is asking, and what they may do.
#[derive(Serialize, ToSchema)]
pub struct Me {
    /// The name of the token that was shown.
    name: String,
    scope: Scope,
    broker: String,
    /// Whether the token may write, and this peer too. A kiosk's peer may not.
    may_write: bool,
    /// Whether it may also edit facilities and trailers, and approve, evict and bar.
    may_manage: bool,
    /// Whether it may mark appointments at the broker's facilities.
    may_mark: bool,
}

/// The tokens that a gateway accepts.
pub struct Tokens {
    pub(super) owner: Credential,
    by_digest: Stored<Credential>,
    pub(super) revocations: Revocations,
    pub(super) sessions: Sessions,
    first_digests: FirstDigests,
    dates: expiry::Dates,
}

impl Tokens {
    /// Reads `file` if it exists. `owner` is the token in `secrets.toml`.
    pub fn open(file: PathBuf, owner: &str) -> anyhow::Result<Self> {
        let token =
            Token { name: OWNER.into(), scope: Scope::Admin, created: String::new(), expires_at: None };
        let revocations = Revocations::open(file.with_file_name("revoked.toml"))?;
        let sessions = Sessions::open(file.with_file_name(home::SESSIONS))?;
        let first_digests = FirstDigests::open(file.with_file_name("rotated.toml"))?;
        let by_digest = Stored::<Credential>::open(file.clone())?;
        for (digest, grant) in by_digest.rows().iter_mut() {
            (grant.digest, grant.is_from_disk) = (digest.clone(), true);
            grant.token.scope = Scope::of_prefix(digest).unwrap_or(grant.token.scope);
        }
        let dates = expiry::Dates::open(file.with_file_name("expiries.toml"), &by_digest)?;
        Ok(Self {
            owner: Credential::new(token, owner, String::new()),
            by_digest,
            revocations,
            sessions,
            first_digests,
            dates,
        })
    }

    pub(super) fn digests(&self) -> Vec<String> {
        self.by_digest.rows().keys().cloned().collect()
    }

    pub(super) fn named(&self, name: &str) -> Result<Credential, Refusal> {
        let found = self.by_digest.rows().values().find(|grant| grant.token.name == name).cloned();
        let advice = format!("there is no token named {name}: list them to see their names");
        found.ok_or(Refusal(client::Kind::NotFound, advice))
    }

    pub(super) fn with_digest(&self, digest: &str, is_loopback: bool) -> Option<Credential> {
        if is_loopback && digest == self.owner.digest {
            return Some(self.owner.clone());
        }
        self.by_digest.rows().get(digest).cloned()
    }

    /// What `secret`, which is a token or a session, grants.
    pub fn find(&self, secret: &str, is_loopback: bool) -> Option<Credential> {
        let session = self.sessions.find(secret, is_loopback);
        self.with_digest(&session.map_or_else(|| digest(secret), |session| session.token), is_loopback)
    }
}

/// Takes the tokens that pass `is_revoked` out of `all`, with those made with them, in which a thief would outlast its
/// revocation.
fn take_with_successors(
    all: &mut BTreeMap<String, Credential>,
    is_revoked: impl Fn(&str) -> bool,
) -> Vec<Credential> {
    let (mut makers, mut taken) =
        (Vec::from_iter(all.extract_if(.., |digest, _| is_revoked(digest))), Vec::new());
    while let Some((_, maker)) = makers.pop() {
        maker.revoked.cancel();
        makers.extend(all.extract_if(.., |_, made| made.made_by == maker.token.name));
        taken.push(maker);
    }
    taken
}

/// Drops the tokens and webhooks that old files have brought back: those noted as revoked, those among `logged`, those
/// that have expired, and all that was made with them. A disk that cannot be written does not keep any of them.
pub(super) fn drop_revoked(tokens: &Tokens, webhooks: &webhooks::Webhooks, logged: &[String]) {
    let revocations = &tokens.revocations;
    let has_expired = |it: &&Credential| it.token.has_expired() && !it.token.has_lost_date();
    let expired =
        Vec::from_iter(tokens.by_digest.rows().values().filter(has_expired).map(|it| it.digest.clone()));
    let is_revoked =
        |digest: &str| revocations.has(digest) || logged.iter().chain(&expired).any(|it| it == digest);
    let gone = tokens.by_digest.change_in_memory(|all| take_with_successors(all, is_revoked));
    let mut digests = webhooks.change_in_memory(|all| webhooks::take_revoked(all, &gone, is_revoked));
    digests.extend(gone.into_iter().map(|grant| grant.digest));
    digests.retain(|digest| !revocations.has(digest));
    revocations.note(&digests);
}

/// Who is asking, and what they may do.
#[utoipa::path(get, path = "/v1/me", responses((status = 200, description = "The caller", body = Me)))]
pub async fn me(State(gateway): Shared, Extension(grant): Extension<Credential>) -> Json<Me> {
    let (Token { name, scope, .. }, node) = (grant.token, gateway.peer.status().node);
    let peer_may_write = !node.seems_revoked && node.enrolled.is_some_and(|own| own.entry.peer.may_write);
    let may_write = peer_may_write && scope >= Scope::Dispatch;
    let may_manage = peer_may_write && scope >= Scope::Book;
    let may_mark = may_manage || peer_may_write && scope == Scope::Gate;
    Json(Me { name, scope, broker: gateway.broker_name(gateway.broker), may_write, may_manage, may_mark })
}

/// List the named tokens.
#[utoipa::path(get, path = "/v1/tokens", responses((status = 200, description = "The tokens", body = TokenList)))]
pub async fn list_tokens(State(gateway): Shared) -> Json<TokenList> {
    gateway.tokens.revocations.settle().await;
    let mut tokens =
        Vec::from_iter(gateway.tokens.by_digest.rows().values().map(|grant| grant.token.clone()));
    tokens.sort_by(|one, other| one.name.cmp(&other.name));
    Json(TokenList { tokens })
}

/// Make a token.
#[utoipa::path(post, path = "/v1/tokens", request_body = NewToken, responses((status = 200, description = "The token", body = Issued)))]
pub async fn create_token(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    Body(NewToken { name, scope, expires_in_seconds }): Body<NewToken>,
) -> Reply<Issued> {
    check_name(&name)?;
    let expires_at = expiry::date(expires_in_seconds, &by)?;
    gateway.tokens.revocations.check_room()?;
    let secret = new_secret(scope.prefix().unwrap_or(PREFIX)) + expires_at.map_or("", |_| EXPIRES);
    let grant = gateway.tokens.by_digest.change(|all| {
        let refuse = |why| Err(Refusal(client::Kind::Refused, why));
        if by.revoked.is_cancelled() {
            return Err(Refusal::revoked());
        }
        if name == OWNER || all.values().any(|grant| grant.token.name == name) {
            return refuse(format!("there is a token named {name} already: choose another name"));
        }
        if all.len() >= TOKENS_MAX {
            return refuse(format!("a gateway has at most {TOKENS_MAX} tokens: revoke one first"));
        }
        let token = Token { name: name.clone(), scope, created: home::date(home::now()), expires_at };
        let grant = Credential::new(token, &secret, by.token.name.clone());
        all.insert(digest(&secret), grant.clone());
        gateway.tokens.dates.copy_from(all).map(|()| grant)
    })?;
    expiry::arrange(&gateway, &grant);
    tracing::info!(name, %scope, by = by.token.name, "made a token");
    Ok(Json(Issued { name, scope, token: secret, expires_at }))
}

/// Revoke a token. Its open watches end too, and the tokens and webhooks that were made with it are removed.
#[utoipa::path(delete, path = "/v1/tokens/{name}", responses((status = 200, description = "The token that was revoked", body = Revoked<Token>)))]
pub async fn revoke_token(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    Path(name): Path<String>,
) -> Reply<Revoked<Token>> {
    let Credential { token, digest, .. } = gateway.tokens.named(&name)?;
    let revocations = &gateway.tokens.revocations;
    let is_noted = revocations.note(std::slice::from_ref(&digest));
    drop_revoked(&gateway.tokens, &gateway.webhooks, &[]);
    // The tokens are saved last, so that a revocation that is cut short can be repeated.
    let saved =
        gateway.webhooks.change(|_| Ok(())).and_then(|()| gateway.tokens.by_digest.change(|_| Ok(())));
    tracing::info!(name, by = by.token.name, "revoked a token");
    let logged = revocations.is_soon_logged(&digest).await;
    // Any one of the three outlasts a restart.
    if !(is_noted || saved.is_ok() || logged) {
        let why = format!(
            "{name} is refused for now, but a restart may bring it back, since neither this peer's disk nor the log has \
             taken the revocation. Mend the disk, restart the peer, and revoke {name} again"
        );
        return Err(Refusal(client::Kind::Unavailable, why));
    }
    Ok(Json(Revoked { what: token, logged }))
}

/// Reads `file` if it exists, but for the webhooks that have been removed since it was written.
pub fn open_webhooks(file: PathBuf, tokens: &Tokens) -> anyhow::Result<webhooks::Webhooks> {
    let webhooks = webhooks::Webhooks::open(file)?;
    tokens.first_digests.restore(&webhooks, &tokens.revocations);
    drop_revoked(tokens, &webhooks, &[]);
    Ok(webhooks)
}
