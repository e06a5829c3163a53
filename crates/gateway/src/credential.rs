//! What a token is, and what it grants.

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use proofs::Hash;
use serde::{Deserialize, Serialize, Serializer};
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

use super::refusal::Refusal;
use super::shares::Total;

/// A token of one of these scopes has its prefix, and so has its digest. Releases of protocol version 1 must be able to read
/// the file, and lack those scopes. So each is stored as `metrics`, under a digest that they never compute.
const PREFIXED: [(Scope, &str); 3] =
    [(Scope::Calendar, "hlc_"), (Scope::Gate, "hlg_"), (Scope::Dispatch, "hld_")];

/// Ends a token that expires, and its digest. Release 0.2.0 would ignore the date, and so must not find that digest.
pub(super) const EXPIRES: &str = "_x";

/// What a token may do. From `read` on, each scope includes those before it, but only `gate`, `book` and `admin` may mark.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Get the calendar feed, and nothing else
    Calendar,
    /// See the peer's metrics, health and status
    Metrics,
    /// Find appointments at the broker's own facilities, and mark them arrived, completed or no-shows
    Gate,
    /// Read all that the broker can
    Read,
    /// Book, and write keys, but edit no facility or trailer, and approve, mark, evict or bar no one
    Dispatch,
    /// Write all that the broker can
    Book,
    /// Manage tokens and webhooks
    Admin,
}

impl Scope {
    pub fn includes(self, needed: Self) -> bool {
        self == needed || self >= needed.max(Self::Read) || (self, needed) == (Self::Gate, Self::Metrics)
    }

    pub(super) fn prefix(self) -> Option<&'static str> {
        PREFIXED.iter().find(|(scope, _)| *scope == self).map(|(_, prefix)| *prefix)
    }

    /// The scope that the prefix of a token or of its digest stands for.
    pub(super) fn of_prefix(text: &str) -> Option<Self> {
        PREFIXED.iter().find(|(_, prefix)| text.starts_with(prefix)).map(|(scope, _)| *scope)
    }
}

impl std::fmt::Display for Scope {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// A token without its secret.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub name: String,
    pub scope: Scope,
    /// In RFC 3339.
    pub created: String,
    /// When it stops working, in RFC 3339.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub expires_at: Option<jiff::Timestamp>,
}

impl Token {
    /// Whether it expires, and no file says when. Its date is then the start of 1970, so it is refused.
    pub fn has_lost_date(&self) -> bool {
        self.expires_at == Some(jiff::Timestamp::UNIX_EPOCH)
    }

    /// By this machine's clock.
    pub fn has_expired(&self) -> bool {
        self.expires_at.is_some_and(|date| date <= jiff::Timestamp::now())
    }
}

/// A token that has been revoked, or a webhook that has been removed.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Revoked<T> {
    #[serde(flatten)]
    pub what: T,
    /// Whether the log has the revocation, so that no restored backup can undo it. It holds here either way, and the
    /// peer goes on trying to log it. A kiosk cannot.
    #[serde(default)]
    pub logged: bool,
}

/// The token that came with a request.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credential {
    #[serde(flatten, serialize_with = "store")]
    pub token: Token,
    #[serde(skip)]
    pub digest: String,
    /// Whether it was read from the disk at the start, and so may have been revoked since that was written.
    #[serde(skip)]
    pub is_from_disk: bool,
    /// The name of the token that made this one, and whose revocation takes this one with it.
    #[serde(default)]
    pub(super) made_by: String,
    /// Ends the answers that are still being streamed under this token.
    #[serde(skip)]
    pub revoked: CancellationToken,
    #[serde(skip)]
    pub connections: Total,
    /// Of the requests that are being read or answered.
    #[serde(skip)]
    pub body_bytes: Total,
}

impl Credential {
    pub(super) fn new(token: Token, secret: &str, made_by: String) -> Self {
        let (revoked, connections, body_bytes) = Default::default();
        Self { token, digest: digest(secret), is_from_disk: false, made_by, revoked, connections, body_bytes }
    }
}

fn store<S: Serializer>(token: &Token, to: S) -> Result<S::Ok, S::Error> {
    Token { scope: token.scope.prefix().map_or(token.scope, |_| Scope::Metrics), ..token.clone() }
        .serialize(to)
}

/// Digests are compared, so that the time a look-up takes says nothing about a token.
pub(super) fn digest(secret: &str) -> String {
    let prefix = Scope::of_prefix(secret).and_then(Scope::prefix).unwrap_or_default();
    let suffix = if secret.ends_with(EXPIRES) { EXPIRES } else { "" };
    format!("{prefix}{}{suffix}", Hash::of("token", secret))
}

pub(super) fn new_secret(prefix: &str) -> String {
    prefix.to_owned() + &hex::encode(rand::random::<[u8; 24]>())
}

/// Refuses a name that would not do in a path, a log or a file.
pub fn check_name(name: &str) -> Result<(), Refusal> {
    let is_plain = name.len() <= 64
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    let advice = "a name has up to 64 letters, digits, '.', '_' and '-', and starts with a letter or a digit";
    is_plain.then_some(()).ok_or_else(|| Refusal::bad(advice))
}

pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, secret) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(secret)
}
