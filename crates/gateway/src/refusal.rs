//! How a refusal reads. Every refusal is JSON that says what to change, whichever layer made it.

use axum::extract::Extension;
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::response::{IntoResponse, Response};
use client::Kind;
use proofs::BadKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const NEEDS_ADMIN: &str = "says who owns a facility or a run. Edit that, or use a token of scope admin";

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What is wrong, and what to change.
    pub error: String,
}

#[derive(Clone, Debug)]
pub struct Refusal(pub StatusCode, pub String);

impl Refusal {
    /// An error of the client's or of freight's.
    pub fn of(kind: Kind, why: impl ToString) -> Self {
        let status = match kind {
            Kind::Unknown => StatusCode::GATEWAY_TIMEOUT,
            Kind::Denied | Kind::Forbidden => StatusCode::FORBIDDEN,
            Kind::Malformed | Kind::Declined => StatusCode::BAD_REQUEST,
            Kind::Invalid => StatusCode::UNPROCESSABLE_ENTITY,
            Kind::NotFound => StatusCode::NOT_FOUND,
            Kind::Taken | Kind::KeyReused | Kind::Mismatch | Kind::Refused | Kind::WouldStrand => {
                StatusCode::CONFLICT
            }
            Kind::Contended | Kind::Unavailable | Kind::Lied | Kind::Diverged | Kind::Outdated => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        };
        Self(status, why.to_string())
    }

    pub fn revoked() -> Self {
        Self(StatusCode::UNAUTHORIZED, "this token has been revoked: ask for a new one".into())
    }

    /// For a plain write to `key`, which says who owns a facility or a run.
    pub fn needs_admin(key: &proofs::Key) -> Self {
        Self(StatusCode::FORBIDDEN, format!("{key} {NEEDS_ADMIN}"))
    }

    /// Whether a handler has refused the token, and so might have taken the same request under another.
    pub fn is_of_token(&self) -> bool {
        self.0 == StatusCode::UNAUTHORIZED || self.0 == StatusCode::FORBIDDEN && self.1.ends_with(NEEDS_ADMIN)
    }

    pub fn too_many(what: &str) -> Self {
        let why = format!("this token has too many {what} at the gateway: try again with fewer");
        Self(StatusCode::SERVICE_UNAVAILABLE, why)
    }

    pub fn bad(why: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, why.to_string())
    }
}

impl From<BadKey> for Refusal {
    fn from(why: BadKey) -> Self {
        Self::bad(why)
    }
}

impl From<client::Error> for Refusal {
    fn from(error: client::Error) -> Self {
        Self::of(error.kind(), error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let challenge = (self.0 == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (self.0, challenge, Extension(self.clone()), axum::Json(Problem { error: self.1 })).into_response()
    }
}
