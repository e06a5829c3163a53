//! Refuses a query parameter or a body that the OpenAPI document does not give its request. To ignore one would be to
//! answer another question than was asked.

use std::sync::LazyLock;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use freight::typed::json;
use serde_json::{Map, Value};

use super::once::Once;
use super::refusal::Refusal;
use super::{Shared, body};

static DOCUMENT: LazyLock<Value> = LazyLock::new(super::outline);

pub async fn check(
    State(gateway): Shared,
    route: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let has_body = !request.body().is_end_stream();
    if given.is_empty() && !has_body {
        return Ok(next.run(request).await);
    }
    let method = request.method().as_str().to_lowercase().replace("head", "get");
    let described = &DOCUMENT["paths"][route.as_str().replace("{*", "{")][method];
    // The router refuses a method that the path does not have.
    if described.is_null() {
        return Ok(next.run(request).await);
    }
    let in_query =
        described["parameters"].as_array().into_iter().flatten().filter(|each| each["in"] == "query");
    let known: Vec<_> = in_query.filter_map(|each| each["name"].as_str()).collect();
    for (name, _) in &given {
        if !known.contains(&name.as_str()) {
            let advice = if known.is_empty() { "none".into() } else { format!("only {}", known.join(", ")) };
            return Err(Refusal::bad(format!(
                "there is no parameter {name:.60}: this request takes {advice}"
            )));
        }
    }
    if !has_body || described["requestBody"].is_object() {
        return Ok(next.run(request).await);
    }
    let (head, unwanted) = request.into_parts();
    let bytes = body::read(Request::from_parts(head.clone(), unwanted)).await?;
    // Some libraries send `null` or `{}` for no body.
    let fields = json::parse::<Option<Map<String, Value>>>(&bytes).map(Option::unwrap_or_default);
    let says_something = if head.method.is_safe() {
        // HTTP gives a read's body no meaning, so only a misplaced parameter can have been meant.
        fields.is_ok_and(|fields| known.iter().any(|name| fields.contains_key(*name)))
    } else {
        !bytes.trim_ascii().is_empty() && !fields.is_ok_and(|fields| fields.is_empty())
    };
    if says_something {
        let refusal =
            Refusal::bad("this request takes no body: give its parameters, such as `replaces`, in the URL");
        let once = if head.method.is_safe() { Once { key: None } } else { Once::of(&head.headers)? };
        body::refuse_unless_repeat(&gateway, once, &[], refusal).await?;
    }
    Ok(next.run(Request::from_parts(head, Body::empty())).await)
}
