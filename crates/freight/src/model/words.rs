//! Words and numbers as people type them.

use crate::Error;
use crate::error::quoted;

/// What word processors and phones put in place of a hyphen.
pub(crate) const DASHES: [char; 6] = ['\u{2010}', '\u{2011}', '\u{2012}', '\u{2013}', '\u{2014}', '\u{2212}'];

/// `text` in lower case, with plain hyphens and single spaces.
pub fn plain(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ").replace(DASHES, "-").to_ascii_lowercase()
}

/// A number that is written with `digits` digits and nothing else.
pub fn number(text: &str, digits: std::ops::RangeInclusive<usize>) -> Option<u32> {
    let is_number = digits.contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit());
    text.parse().ok().filter(|_| is_number)
}

/// Which of `names` starts with `word`, if that has at least three letters.
pub fn abbreviated(word: &str, names: &[&str]) -> Option<usize> {
    names.iter().position(|name| word.len() >= 3 && name.starts_with(word))
}

/// From 0 for Monday.
pub fn weekday(word: &str) -> Option<usize> {
    abbreviated(word, &["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"])
}

pub fn refusal(text: &str, why: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("{} {why}", quoted(text)))
}
