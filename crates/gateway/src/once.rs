//! Request keys over HTTP. The client library decides how a request that has one ends.

use axum::http::HeaderMap;
use utoipa::IntoParams;

use super::refusal::Refusal;

pub const HEADER: &str = "idempotency-key";

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Once {
    /// Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
    /// nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
    /// revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
    /// how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
    /// repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
    /// double quotes, and cannot be empty.
    #[param(rename = "Idempotency-Key", pattern = r#"[^\s"\x85]|^\s*"\s*$|"\s*"\s*""#)]
    pub key: Option<String>,
}

impl Once {
    pub fn of(headers: &HeaderMap) -> Result<Self, Refusal> {
        let mut keys = headers.get_all(HEADER).into_iter().map(|key| str::from_utf8(key.as_bytes()));
        let key = keys
            .next()
            .transpose()
            .map_err(|_| Refusal::bad("an Idempotency-Key is UTF-8 text: choose another"))?;
        if keys.any(|other| other.ok() != key) {
            return Err(Refusal::bad("the request has two Idempotency-Key headers that differ: send one"));
        }
        // The client library is given the key as it was typed, which is how the first release stored it.
        key.map(client::RequestKey::parse).transpose()?;
        let key = key.map(str::to_owned);
        Ok(Self { key })
    }

    pub fn name<'a>(&'a self, request: client::Request<'a>) -> client::Request<'a> {
        self.key.iter().fold(request, |request, key| request.key(key))
    }
}
