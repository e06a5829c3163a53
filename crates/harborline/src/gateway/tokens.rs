//! Named tokens, each with a scope, that can be revoked one at a time.
//!
//! Only digests are stored, so the file gives no one a token. A token is on disk before it is shown, and a revocation
//! is on disk before it is confirmed. It is noted in a second file too, so that an old copy of the first does not undo it.

use std::path::PathBuf;

use axum::Json;
use axum::extract::{Extension, Path, State};
use axum::http::{HeaderMap, Method, StatusCode};
use proofs::Hash;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

use super::door::Caller;
use super::guard::{self, Body, Refusal};
use super::shares::Total;
use super::stored::Stored;
use super::{Reply, Shared, webhooks};

/// The name of the token in `secrets.toml`. No request can revoke that token, so it works only on loopback.
const OWNER: &str = "owner";
const TOKENS_MAX: usize = 1024;
/// How many of the latest revocations are remembered.
const REVOKED_MAX: usize = 8 * TOKENS_MAX;
/// Lets a scanner of leaked secrets tell what it has found.
const PREFIX: &str = "hlt_";
/// Where the console trades a token for what it keeps.
pub const SESSION_PATH: &str = "/console/session";

/// What a token may do. Each scope includes those before it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// See the peer's metrics, health and status
    Metrics,
    /// Read all that the broker can
    Read,
    /// Write as the broker
    Book,
    /// Manage tokens and webhooks
    Admin,
}

/// A token without its secret.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub name: String,
    pub scope: Scope,
    /// In RFC 3339.
    pub created: String,
}

/// What to make a token of.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// Whom or what the token is for.
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$")]
    pub name: String,
    pub scope: Scope,
}

/// A new token with its secret, which is never shown again.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Issued {
    pub name: String,
    pub scope: Scope,
    pub token: String,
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
}

/// The token that came with a request.
#[derive(Clone, Serialize, Deserialize)]
pub struct Grant {
    #[serde(flatten)]
    pub token: Token,
    /// The name of the token that made this one, and whose revocation takes this one with it.
    #[serde(default)]
    made_by: String,
    /// Ends the answers that are still being streamed under this token.
    #[serde(skip)]
    pub revoked: CancellationToken,
    #[serde(skip)]
    pub connections: Total,
    /// Of the requests that are being read or answered.
    #[serde(skip)]
    pub body_bytes: Total,
}

impl Grant {
    fn new(token: Token, made_by: String) -> Self {
        let (revoked, connections, body_bytes) = Default::default();
        Self { token, made_by, revoked, connections, body_bytes }
    }
}

/// The tokens that a gateway accepts.
pub struct Tokens {
    owner_digest: String,
    owner: Grant,
    /// Sessions are made with it. It is never stored, so they end when the peer does.
    session_secret: [u8; 32],
    by_digest: Stored<Grant>,
    /// The digests of the tokens and webhooks that are gone, each with its place in the order in which they went.
    revoked: Stored<u64>,
}

impl Scope {
    /// The least scope that may make this request. A route that is not named here needs `Read` or `Book`.
    pub fn needed_for(method: &Method, path: &str) -> Self {
        match path {
            "/metrics" | "/v1/health" | "/v1/status" | "/v1/me" | SESSION_PATH => Self::Metrics,
            _ if path.starts_with("/v1/tokens") || path.starts_with("/v1/webhooks") => Self::Admin,
            _ if method.is_safe() => Self::Read,
            _ => Self::Book,
        }
    }
}

impl std::fmt::Display for Scope {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// Digests are compared, so that the time a look-up takes says nothing about a token.
pub(super) fn digest(secret: &str) -> String {
    Hash::of("token", secret).to_string()
}

/// Refuses a name that would not do in a path, a log or a file.
pub fn check_name(name: &str) -> Result<(), Refusal> {
    let is_plain = name.len() <= 64
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    let advice = "a name has up to 64 letters, digits, '.', '_' and '-', and starts with a letter or a digit";
    is_plain.then_some(()).ok_or_else(|| Refusal::bad(advice))
}

impl Tokens {
    /// Reads `file` if it exists. `owner` is the token in `secrets.toml`.
    pub fn open(file: PathBuf, owner: &str) -> anyhow::Result<Self> {
        let token = Token { name: OWNER.into(), scope: Scope::Admin, created: String::new() };
        let (owner_digest, owner) = (digest(owner), Grant::new(token, String::new()));
        let revoked = Stored::open(file.with_file_name("revoked.toml"))?;
        let by_digest = Stored::open(file)?;
        by_digest.rows().retain(|digest, _| !revoked.rows().contains_key(digest));
        Ok(Self { by_digest, revoked, owner_digest, owner, session_secret: links::entropy() })
    }

    /// Whether the token or the webhook whose secret has this digest was revoked or removed.
    pub(super) fn was_revoked(&self, digest: &str) -> bool {
        self.revoked.rows().contains_key(digest)
    }

    /// Notes those that have just been. They are gone from their own file by now, so a failure does not undo that.
    pub(super) fn note_revoked(&self, digests: Vec<String>) {
        if digests.is_empty() {
            return;
        }
        let noted = self.revoked.change(|all| {
            let next = all.values().max().map_or(0, |last| last + 1);
            let oldest = (next + digests.len() as u64).saturating_sub(REVOKED_MAX as u64);
            all.extend(digests.into_iter().zip(next..));
            all.retain(|_, place| *place >= oldest);
            Ok(())
        });
        if let Err(Refusal(_, why)) = noted {
            tracing::warn!("an old copy of the tokens or the webhooks could undo this revocation ({why})");
        }
    }

    /// What stands for the token with this digest until the peer stops.
    fn session(&self, digest: &str) -> String {
        format!("{digest}.{}", Hash::of("session", &(self.session_secret, digest)))
    }

    /// The digest of the token that `secret` is, or is a session of.
    fn digest_behind(&self, secret: &str) -> String {
        match (secret.split_once('.'), digest(secret)) {
            (Some((named, _)), shown) if digest(&self.session(named)) == shown => named.into(),
            (_, shown) => shown,
        }
    }

    /// What `secret` grants, if anything.
    pub fn find(&self, secret: &str, is_loopback: bool) -> Option<Grant> {
        let digest = self.digest_behind(secret);
        if is_loopback && digest == self.owner_digest {
            return Some(self.owner.clone());
        }
        self.by_digest.rows().get(&digest).cloned()
    }
}

/// Who is asking, and what they may do.
#[utoipa::path(get, path = "/v1/me", responses((status = 200, description = "The caller", body = Me)))]
pub async fn me(State(gateway): Shared, Extension(grant): Extension<Grant>) -> Json<Me> {
    let (Token { name, scope, .. }, node) = (grant.token, gateway.peer.status().node);
    let peer_may_write = !node.seems_revoked && node.enrolled.is_some_and(|own| own.entry.peer.may_write);
    let may_write = peer_may_write && scope >= Scope::Book;
    Json(Me { name, scope, broker: gateway.broker_name(gateway.broker), may_write })
}

/// What a browser is to keep in place of the token that it shows. On loopback it cannot tell the gateway from another
/// user's program that has taken the port, so it must hold nothing that outlasts the peer. Over TLS it can.
pub async fn session(
    State(gateway): Shared,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
) -> Json<Option<String>> {
    let secret = guard::bearer(&headers).filter(|_| caller.is_loopback);
    Json(secret.map(|secret| gateway.tokens.session(&gateway.tokens.digest_behind(secret))))
}

/// List the named tokens.
#[utoipa::path(get, path = "/v1/tokens", responses((status = 200, description = "The tokens", body = TokenList)))]
pub async fn list_tokens(State(gateway): Shared) -> Json<TokenList> {
    let mut tokens =
        Vec::from_iter(gateway.tokens.by_digest.rows().values().map(|grant| grant.token.clone()));
    tokens.sort_by(|one, other| one.name.cmp(&other.name));
    Json(TokenList { tokens })
}

/// Make a token.
#[utoipa::path(post, path = "/v1/tokens", request_body = NewToken, responses((status = 200, description = "The token", body = Issued)))]
pub async fn create_token(
    State(gateway): Shared,
    Extension(by): Extension<Grant>,
    Body(NewToken { name, scope }): Body<NewToken>,
) -> Reply<Issued> {
    check_name(&name)?;
    let secret = PREFIX.to_owned() + &hex::encode(rand::random::<[u8; 24]>());
    gateway.tokens.by_digest.change(|all| {
        let refuse = |why| Err(Refusal(StatusCode::CONFLICT, why));
        if by.revoked.is_cancelled() {
            return Err(Refusal::revoked());
        }
        if name == OWNER || all.values().any(|grant| grant.token.name == name) {
            return refuse(format!("there is a token named {name} already: choose another name"));
        }
        if all.len() >= TOKENS_MAX {
            return refuse(format!("a gateway has at most {TOKENS_MAX} tokens: revoke one first"));
        }
        let token = Token { name: name.clone(), scope, created: crate::past::date(crate::now()) };
        all.insert(digest(&secret), Grant::new(token, by.token.name.clone()));
        Ok(())
    })?;
    tracing::info!(name, %scope, by = by.token.name, "made a token");
    Ok(Json(Issued { name, scope, token: secret }))
}

/// Revoke a token. Its open watches end too, and the tokens and webhooks that were made with it are removed.
#[utoipa::path(delete, path = "/v1/tokens/{name}", responses((status = 200, description = "The token that was revoked", body = Token)))]
pub async fn revoke_token(
    State(gateway): Shared,
    Extension(by): Extension<Grant>,
    Path(name): Path<String>,
) -> Reply<Token> {
    let (grant, digests) = gateway.tokens.by_digest.change(|all| {
        let found = all.extract_if(.., |_, grant| grant.token.name == name).next();
        let advice = format!("there is no token named {name}: list them to see their names");
        let (digest, grant) = found.ok_or(Refusal(StatusCode::NOT_FOUND, advice))?;
        // A thief would outlast its revocation in whatever it had made. The tokens are saved last, so that a
        // revocation that is cut short can be repeated.
        let (mut makers, mut digests) = (vec![(digest, grant.clone())], Vec::new());
        while let Some((digest, Grant { token, revoked, .. })) = makers.pop() {
            digests.push(digest);
            revoked.cancel();
            webhooks::remove_made_by(&gateway, &token.name)?;
            makers.extend(all.extract_if(.., |_, made| made.made_by == token.name));
        }
        Ok((grant, digests))
    })?;
    gateway.tokens.note_revoked(digests);
    tracing::info!(name, by = by.token.name, "revoked a token");
    Ok(Json(grant.token))
}
