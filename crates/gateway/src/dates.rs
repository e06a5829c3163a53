//! What all reads that take `min_height` have in common: each also takes `fresh`, and its answer gives its block's date.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Query, Request};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use client::Kind;
use futures::TryStreamExt;
use proofs::Height;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Gateway;
use super::guard::POSTED_READ;
use super::long::Streamed;
use super::refusal::Refusal;

/// Every answer has this. Only one with a `height` has the date in its body too, since programs compare the others, such
/// as one appointment, with what a write answered.
pub const HEADER: &str = "harborline-block-time";
const MEANING: &str = "The date of the block that was read, in Unix milliseconds by the log's clock.";

static READS: LazyLock<BTreeSet<String>> =
    LazyLock::new(|| reads(&mut super::outline()).map(|(path, _)| path.clone()).collect());

#[derive(Deserialize)]
struct Wanted {
    #[serde(default)]
    fresh: bool,
    min_height: Option<u64>,
    height: Option<u64>,
}

#[derive(Deserialize)]
struct Answer {
    height: u64,
}

/// By which the read at `path` is asked.
fn method_of(path: &str) -> Method {
    if path == POSTED_READ { Method::POST } else { Method::GET }
}

fn reads(document: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    let paths = document["paths"].as_object_mut().into_iter().flatten();
    paths
        .filter_map(|(path, item)| Some((path, item.get_mut(method_of(path).as_str().to_lowercase())?)))
        .filter(|(_, read)| {
            read["parameters"]
                .as_array()
                .is_some_and(|all| all.iter().any(|each| each["name"] == "min_height"))
        })
}

pub fn add_to(document: &mut Value) {
    let time = json!({"type": "integer", "format": "int64", "minimum": 0, "description": MEANING});
    let fresh = json!({
        "name": "fresh", "in": "query", "required": false, "schema": {"type": "boolean"},
        "description": "Prove the read fresh, or refuse it, even though it names a `min_height`.",
    });
    let mut shapes = Vec::new();
    for (_, read) in reads(document) {
        read["parameters"].as_array_mut().expect("it takes min_height").push(fresh.clone());
        let answer = &mut read["responses"]["200"];
        answer["headers"][HEADER] = json!({"description": MEANING, "schema": time});
        shapes.extend(answer.pointer("/content/application~1json/schema/$ref").cloned());
    }
    for shape in shapes.iter().filter_map(|shape| shape.as_str()?.strip_prefix('#')) {
        let shape = document.pointer_mut(shape).expect("the document has its shapes");
        let parts = shape["allOf"].as_array().into_iter().flatten();
        if parts.chain([&*shape]).any(|part| part["properties"]["height"].is_object()) {
            shape["properties"]["block_time"] = time.clone();
        }
    }
}

fn height_of(json: &str) -> Option<Height> {
    serde_json::from_str(json).ok().map(|Answer { height }| Height(height))
}

/// `json` with the field `block_time`, if it has a `height`. Its numbers and their order stay as they are.
pub fn with_block_time(json: &str, time: u64) -> Option<String> {
    height_of(json).and_then(|_| append_block_time(json, time))
}

fn append_block_time(json: &str, time: u64) -> Option<String> {
    Some(format!("{},\"block_time\":{time}}}", json.strip_suffix('}')?))
}

pub async fn prove_and_date(
    gateway: &Gateway,
    route: &str,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
    if method != method_of(route) || !READS.contains(&route.replace("{*", "{")) {
        return Ok(next.run(request).await);
    }
    Box::pin(read(gateway, request, next)).await
}

async fn read(gateway: &Gateway, request: Request, next: Next) -> Result<Response, Refusal> {
    let Query(wanted) = Query::<Wanted>::try_from_uri(request.uri())
        .map_err(|why| Refusal::bad(format!("{}: see {}", why.body_text(), super::DOCUMENT)))?;
    if wanted.fresh && wanted.height.is_some() {
        return Err(Refusal(Kind::Refused, "a read at one `height` cannot be `fresh`: give only one".into()));
    }
    // A read that names no height proves itself fresh. Any other is no lower than the floor, which this raises.
    let names_height = wanted.min_height.max(wanted.height) > Some(0);
    if wanted.fresh && names_height {
        gateway.client().await?.fresh_height().await?;
    }
    let floor = gateway.floor();
    let (mut parts, body) = next.run(request).await.into_parts();
    let is_read = parts.status.is_success() || parts.status == StatusCode::NOT_FOUND;
    let Some(client) = gateway.client.get().filter(|_| is_read) else {
        return Ok(Response::from_parts(parts, body));
    };
    let unread = |why: axum::Error| Refusal(Kind::Unavailable, why.to_string());
    let is_json = parts.headers.get(CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    if let Some(&Streamed(height)) = parts.extensions.get() {
        let time = client.block_time(height).await?.0;
        parts.headers.insert(HEADER, time.into());
        let mut field = is_json.then(|| format!("{{\"block_time\":{time},"));
        let date = move |text: Bytes| match field.take() {
            Some(field) => [field.as_bytes(), &text[1..]].concat().into(),
            None => text,
        };
        return Ok(Response::from_parts(parts, Body::from_stream(body.into_data_stream().map_ok(date))));
    }
    let bytes = to_bytes(body, usize::MAX).await.map_err(unread)?;
    let json = str::from_utf8(&bytes).ok().filter(|_| is_json);
    let named = json.and_then(height_of);
    let height = match named {
        Some(height) => height,
        // An answer that names no block may be stale, so it gets the earliest date that it can be of.
        _ if names_height => floor.max(Height(wanted.min_height.unwrap_or(0)).min(client.tip().height)),
        _ => client.tip().height,
    };
    let time = client.block_time(height).await?.0;
    parts.headers.insert(HEADER, time.into());
    let Some(dated) = named.and(json).and_then(|json| append_block_time(json, time)) else {
        return Ok(Response::from_parts(parts, bytes.into()));
    };
    parts.headers.remove(CONTENT_LENGTH);
    Ok(Response::from_parts(parts, Body::from(dated)))
}
