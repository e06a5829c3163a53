//! Where a stream resumes. A height alone cannot say: a recovery uses the heights of lost blocks again, and a restore
//! starts again from 0. So in a log that follows another, an event's id also names the federation.

use axum::http::HeaderMap;
use axum::response::sse::Event;
use client::Kind;
use proofs::{FederationId, Genesis, Height};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::Gateway;
use super::refusal::Refusal;
use super::shapes::Problem;

const HEIGHT_DIGITS_MAX: usize = 18;
const TAG_DIGITS: usize = 16;

#[derive(Deserialize, IntoParams)]
pub struct Start {
    /// Start with the changes after this event's id, or after this height. Without it, start now.
    #[param(pattern = "^[0-9]{1,18}(@[0-9a-f]{16})?$")]
    from: Option<String>,
}

/// What is added to an id that `federation` gives. That is nothing, if no log can have come before its own.
pub fn tag(genesis: &Genesis, federation: FederationId) -> String {
    if genesis.is_first(federation) {
        return String::new();
    }
    format!("@{}", &federation.to_string()[..TAG_DIGITS])
}

/// Names the place of each event of a stream.
#[derive(Clone)]
pub struct Ids(String);

impl Ids {
    pub fn of(gateway: &Gateway) -> Self {
        Self(tag(&gateway.config.genesis, gateway.config.genesis.id()))
    }

    pub fn at(&self, height: Height) -> String {
        format!("{height}{}", self.0)
    }
}

/// The height of an id, and its tag.
pub fn parse<'a>(name: &str, id: &'a str) -> Result<(Height, &'a str), Refusal> {
    let (digits, tag) = id.split_at(id.find('@').unwrap_or(id.len()));
    let is_height = digits.len() <= HEIGHT_DIGITS_MAX && digits.bytes().all(|digit| digit.is_ascii_digit());
    let is_hex = |digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f');
    let is_tag = tag.is_empty() || tag.len() == 1 + TAG_DIGITS && tag.bytes().skip(1).all(is_hex);
    let place = digits.parse().ok().filter(|_| is_height && is_tag).map(|height| (Height(height), tag));
    place.ok_or_else(|| Refusal::bad(format!("{name} is a height, or an id: copy it from an event")))
}

impl Start {
    /// The height that a stream goes on from, which the log has reached, and a notice if it may be of another log.
    pub async fn height(
        &self,
        gateway: &Gateway,
        headers: &HeaderMap,
    ) -> Result<(Height, Option<Event>), Refusal> {
        let last =
            headers.get("last-event-id").map(|id| parse("Last-Event-ID", id.to_str().unwrap_or_default()));
        let (last, from) =
            (last.transpose()?, self.from.as_deref().map(|id| parse("`from`", id)).transpose()?);
        let Some((height, named)) = last.or(from) else {
            return Ok((gateway.client().await?.fresh_height().await?, None));
        };
        let genesis = &gateway.config.genesis;
        let is_plain_height = last.is_none() && named.is_empty();
        // Imported rows are in no block, so not even a stream from the start tells of them.
        let is_sure = named == tag(genesis, genesis.id())
            || is_plain_height && height == Height(0) && genesis.began_empty();
        let is_kept = genesis.lineage().any(|(old, last)| named == tag(genesis, old) && height <= last);
        if !(is_sure || is_kept || is_plain_height) {
            let why = format!(
                "event {height}{named} is not in this federation's log, since a recovery or a restore has left it out: read \
                 afresh what you follow, and go on from the height of that read"
            );
            return Err(Refusal(Kind::Mismatch, why));
        }
        gateway.reached(height).await?;
        // Even a height that was kept may have another block, if that was only notarized.
        let doubt = || {
            let error = format!(
                "this federation began with a recovery or an import. If height {height} is from before that and any \
                 block was lost, changes may be missed: read afresh what you follow"
            );
            event("notice", Problem::new(None, error))
        };
        Ok((height, (!is_sure).then(doubt)))
    }
}

pub fn event(name: &str, data: impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("these shapes are JSON")
}
