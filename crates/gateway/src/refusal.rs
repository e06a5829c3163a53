//! How a refusal reads. Every refusal is JSON that says what to change, whichever layer made it.

use axum::extract::Extension;
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::response::{IntoResponse, Response};
use client::Kind;
use proofs::BadKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What is wrong, and what to change.
    pub error: String,
    /// What a program should go by, since the words may change. A stream's `notice` has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub kind: Option<Kind>,
    /// In a stream's `error` event, the status that goes with its `kind`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub status: Option<u16>,
    /// Whether this is the first answer to the request's `Idempotency-Key`, given again. It may no longer be true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
    /// The id of another appointment of the same load, if the request is refused because of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub other: Option<String>,
}

/// Adds to the `words` of a refusal of that `kind` if its request key has replayed it, and says whether it has.
pub fn mark_replay(kind: Kind, words: &mut String) -> bool {
    let is_replay = client::is_replay() && kind.may_be_stored();
    if is_replay {
        *words = format!("{words} {}", client::REPLAY_WORDS);
    }
    is_replay
}

impl Problem {
    pub fn new(kind: Option<Kind>, error: String) -> Self {
        let other = freight::other_appointment(&error).filter(|_| kind == Some(Kind::Refused));
        Self { error, kind, status: None, repeat: false, other }
    }
}

#[derive(Clone, Debug)]
pub struct Refusal(pub Kind, pub String);

impl Refusal {
    pub fn status(&self) -> StatusCode {
        match self.0 {
            Kind::Unauthenticated => StatusCode::UNAUTHORIZED,
            Kind::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Kind::Unknown => StatusCode::GATEWAY_TIMEOUT,
            Kind::Denied | Kind::Forbidden | Kind::OutOfScope => StatusCode::FORBIDDEN,
            Kind::Malformed | Kind::Declined => StatusCode::BAD_REQUEST,
            Kind::Invalid => StatusCode::UNPROCESSABLE_ENTITY,
            Kind::NotFound => StatusCode::NOT_FOUND,
            Kind::Taken | Kind::KeyReused | Kind::Mismatch | Kind::Refused | Kind::WouldStrand => {
                StatusCode::CONFLICT
            }
            Kind::Contended | Kind::Unavailable | Kind::Lied | Kind::Diverged | Kind::Outdated => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        }
    }

    /// The data of the `error` event that ends a stream.
    pub fn in_stream(self) -> Problem {
        Problem { status: Some(self.status().as_u16()), ..Problem::new(Some(self.0), self.1) }
    }

    pub fn revoked() -> Self {
        Self(Kind::Unauthenticated, "this token has been revoked, or has expired: ask for a new one".into())
    }

    /// For a plain write to `key`, which says who owns a facility or a run.
    pub fn needs_admin(key: &proofs::Key) -> Self {
        let why =
            format!("{key} says who owns a facility or a run. Edit that, or use a token of scope admin");
        Self(Kind::OutOfScope, why)
    }

    /// Whether a handler has refused the token, and so might have taken the same request under another.
    pub fn is_of_token(&self) -> bool {
        matches!(self.0, Kind::Unauthenticated | Kind::OutOfScope)
    }

    /// Its answer has a `Retry-After`, as that of any overload does.
    pub fn too_many(what: &str) -> Self {
        client::note_retry_after(std::time::Duration::from_secs(1));
        let why = format!("this token has too many {what} at the gateway: try again with fewer");
        Self(Kind::Unavailable, why)
    }

    pub fn bad(why: impl ToString) -> Self {
        Self(Kind::Malformed, why.to_string())
    }
}

impl From<BadKey> for Refusal {
    fn from(why: BadKey) -> Self {
        Self::bad(why)
    }
}

impl From<client::Error> for Refusal {
    fn from(error: client::Error) -> Self {
        Self(error.kind(), error.to_string())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let challenge = (self.0 == Kind::Unauthenticated).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        let mut problem = Problem::new(Some(self.0), self.1.clone());
        problem.repeat = mark_replay(self.0, &mut problem.error);
        (self.status(), challenge, Extension(self), axum::Json(problem)).into_response()
    }
}
