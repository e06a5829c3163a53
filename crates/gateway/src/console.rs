//! The console's pages, which are built into the program and served as they are.
//!
//! They hold no secret, so they need no token. A browser may run only these files, and lets them reach only this peer.

use std::sync::LazyLock;

use axum::Router;
use axum::body::Bytes;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

use crate::credential::digest;

/// Rivals write what the pages show. With trusted types on and none defined, no text can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; \
    trusted-types 'none'";

/// Each file's path, type and text.
macro_rules! files {
    ($($kind:literal: $($name:literal)+;)+) => {
        &[
            ("/", "text/html; charset=utf-8", include_str!("../console/index.html")),
            $($((concat!("/console/", $name), $kind, include_str!(concat!("../console/", $name))),)+)+
        ]
    };
}

const FILES: &[(&str, &str, &str)] = files! {
    "image/svg+xml": "icon.svg";
    "text/css; charset=utf-8": "page.css" "work.css" "operator.css";
    "text/javascript; charset=utf-8":
        "edit.js" "trip.js" "batch.js" "rules.js" "owner.js" "dock.js" "visit.js" "brokers.js"
        "main.js" "dom.js" "gateway.js" "session.js" "live.js" "place.js" "time.js" "panel.js" "request.js" "news.js"
        "day.js" "doors.js" "booking.js" "appointment.js" "story.js" "facilities.js" "trailers.js" "seats.js"
        "operator.js" "chart.js" "health.js" "governance.js" "finder.js" "notices.js" "states.js" "stranded.js"
        "question.js" "words.js" "pallets.js" "rebooking.js" "columns.js" "mapping.js";
};

/// Names this program's pages. A page stays open through an upgrade, and must not go on with the old release's mistakes.
pub static EDITION: LazyLock<String> =
    LazyLock::new(|| digest(&String::from_iter(FILES.iter().map(|file| file.2))));
/// Where a file has this, it is served with [`EDITION`].
const EDITION_MARK: &str = "{{edition}}";

pub fn has(path: &str) -> bool {
    FILES.iter().any(|(file, ..)| *file == path)
}

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(path, kind, text)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            // After an upgrade, old files must not mix with new.
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, Bytes::from(text.replace(EDITION_MARK, &EDITION)))))
    })
}
