//! What the gateway itself decodes of an HTTP head, as the fuzzer calls it.

use axum::extract::Query;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, HeaderValue, Uri};
use jiff::Timestamp;

/// A request's URL, or the value of a header from a caller or a webhook's receiver. Says whether it was accepted.
pub fn head(bytes: &[u8]) -> bool {
    let is_query = |uri: Uri| {
        _ = Query::<crate::calendar::Subscriber>::try_from_uri(&uri);
        _ = Query::<crate::reads::Since>::try_from_uri(&uri);
        if let (Ok(bounds), Ok(folder)) = (Query::<crate::range::Bounds>::try_from_uri(&uri), "a/".parse()) {
            _ = bounds.within(folder);
        }
        Query::<::freight::Search>::try_from_uri(&uri).is_ok()
    };
    let is_token =
        |value| crate::credential::bearer(&HeaderMap::from_iter([(AUTHORIZATION, value)])).is_some();
    Uri::try_from(bytes).is_ok_and(is_query)
        | HeaderValue::from_bytes(bytes).is_ok_and(is_token)
        | crate::delivery::wait_in(&String::from_utf8_lossy(bytes), Timestamp::UNIX_EPOCH).is_some()
}
