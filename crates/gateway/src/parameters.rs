//! Refuses a query parameter that the OpenAPI document does not give its request. To ignore one would be to
//! answer another question than was asked.

use std::sync::LazyLock;

use axum::extract::{MatchedPath, Query, Request};
use axum::middleware::Next;
use axum::response::Response;

use super::refusal::Refusal;

static DOCUMENT: LazyLock<serde_json::Value> = LazyLock::new(super::outline);

pub async fn check(
    route: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    for (name, _) in &given {
        let method = request.method().as_str().to_lowercase().replace("head", "get");
        let described = &DOCUMENT["paths"][route.as_str().replace("{*", "{")][method];
        // The router refuses a method that the path does not have.
        if described.is_null() {
            break;
        }
        let in_query =
            described["parameters"].as_array().into_iter().flatten().filter(|each| each["in"] == "query");
        let known: Vec<_> = in_query.filter_map(|each| each["name"].as_str()).collect();
        if !known.contains(&name.as_str()) {
            let advice = if known.is_empty() { "none".into() } else { format!("only {}", known.join(", ")) };
            return Err(Refusal::bad(format!(
                "there is no parameter {name:.60}: this request takes {advice}"
            )));
        }
    }
    Ok(next.run(request).await)
}
