//! Lets the tests' build of the program play the release after this one, so that a test can upgrade real peers in turn.
//!
//! That release changes one rule and one family of messages, as a real release would: the rule holds from the log's switch to
//! the next protocol version, and the new encoding goes only over links that have agreed on the next link version.
//!
//! Only the test fixtures turn on the `next-release` feature. Without it, and in every release build, `no_next_release.rs`
//! takes this file's place.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;

/// The environment variable that makes a process play the next release.
const VARIABLE: &str = "HARBORLINE_TEST_NEXT_RELEASE";
/// The tag of the next release's encoding of messages among seats. This release cannot decode it.
const SEAT_TAG: u8 = u8::MAX;

static IS_PLAYED: AtomicBool = AtomicBool::new(false);
static RECEIVED: AtomicU64 = AtomicU64::new(0);

pub fn play_if(is_set: impl FnOnce(&str) -> bool) {
    IS_PLAYED.store(is_set(VARIABLE), Ordering::Relaxed);
}

pub(crate) fn is_played() -> bool {
    IS_PLAYED.load(Ordering::Relaxed)
}

/// The next protocol version's rule: no one may write these keys.
pub(crate) fn freezes(key: &[u8]) -> bool {
    key.starts_with(b"dock/retired/")
}

/// A message among seats, as a link carries it.
pub fn encode(message: Bytes, speaks_next_version: impl FnOnce() -> bool) -> Bytes {
    if is_played() && speaks_next_version() { [&[SEAT_TAG], &*message].concat().into() } else { message }
}

/// Undoes [`encode`].
pub fn decode(message: &[u8]) -> &[u8] {
    match message {
        [SEAT_TAG, rest @ ..] if is_played() => {
            RECEIVED.fetch_add(1, Ordering::Relaxed);
            rest
        }
        _ => message,
    }
}

pub fn metrics() -> Option<String> {
    is_played().then(|| format!("harborline_next_release_messages {}\n", RECEIVED.load(Ordering::Relaxed)))
}
