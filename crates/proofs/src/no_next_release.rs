//! Takes the place of the tests' `next_release.rs` in the program, which is only ever its own release.

use bytes::Bytes;

pub fn play_if(_is_set: impl FnOnce(&str) -> bool) {}

#[inline]
pub(crate) fn is_played() -> bool {
    false
}

#[inline]
pub(crate) fn freezes(_key: &[u8]) -> bool {
    false
}

pub fn encode(message: Bytes, _speaks_next_version: impl FnOnce() -> bool) -> Bytes {
    message
}

#[inline]
pub fn decode(message: &[u8]) -> &[u8] {
    message
}

pub fn metrics() -> Option<String> {
    None
}
