//! Refuses a query parameter or a body that the OpenAPI document does not give its request. To ignore one would be to
//! answer another question than was asked.

use std::collections::HashSet;
use std::sync::LazyLock;

use axum::body::{Body, HttpBody};
use axum::extract::{Query, Request};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use freight::typed::json;
use serde_json::{Map, Value};

use super::once::Once;
use super::refusal::Refusal;
use super::{Gateway, body};

static DOCUMENT: LazyLock<Value> = LazyLock::new(super::outline);
/// The routes to which a body may be posted.
static POSTED: LazyLock<HashSet<&str>> = LazyLock::new(|| {
    let paths = DOCUMENT["paths"].as_object().into_iter().flatten();
    paths.filter(|(_, item)| item["post"]["requestBody"].is_object()).map(|(path, _)| path.as_str()).collect()
});

/// Works out now what the first request that is posted would otherwise wait for.
pub fn prepare() {
    LazyLock::force(&POSTED);
}

/// Gives back the request that is to be answered.
pub async fn check(gateway: &Gateway, route: &str, request: Request) -> Result<Request, Response> {
    let Query(given) =
        Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map_err(IntoResponse::into_response)?;
    let is_posted = request.method() == Method::POST && POSTED.contains(route);
    if given.is_empty() && (is_posted || request.body().is_end_stream()) {
        return Ok(request);
    }
    Box::pin(compare(gateway, route, &given, request)).await.map_err(IntoResponse::into_response)
}

async fn compare(
    gateway: &Gateway,
    route: &str,
    given: &[(String, String)],
    request: Request,
) -> Result<Request, Refusal> {
    let has_body = !request.body().is_end_stream();
    let method = request.method().as_str().to_lowercase().replace("head", "get");
    let described = &DOCUMENT["paths"][route.replace("{*", "{")][method];
    // The router refuses a method that the path does not have.
    if described.is_null() {
        return Ok(request);
    }
    let in_query =
        described["parameters"].as_array().into_iter().flatten().filter(|each| each["in"] == "query");
    let known: Vec<_> = in_query.filter_map(|each| each["name"].as_str()).collect();
    for (name, _) in given {
        if !known.contains(&name.as_str()) {
            let advice = if known.is_empty() { "none".into() } else { format!("only {}", known.join(", ")) };
            return Err(Refusal::bad(format!(
                "there is no parameter {name:.60}: this request takes {advice}"
            )));
        }
    }
    if !has_body || described["requestBody"].is_object() {
        return Ok(request);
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
        body::refuse_unless_repeat(gateway, once, &[], refusal).await?;
    }
    Ok(Request::from_parts(head, Body::empty()))
}
