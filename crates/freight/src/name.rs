//! Names of facilities, doors and trailers, and the ids of bookings. Each has one spelling in a key.

use std::fmt;

use proofs::Value;

use crate::Error;
use crate::error::{quoted, require};

/// Two names that differ only in case or in spacing are equal.
///
/// Only ASCII is allowed, so that no letter can pass for another, and every release folds case alike.
#[derive(Clone, Debug)]
pub struct Name {
    spelling: String,
    folded: String,
}

impl Name {
    const BYTES_MAX: usize = 48;

    /// `kind` says what is being named, for the error.
    pub fn new(kind: &str, text: &str) -> Result<Self, Error> {
        let spelling = text.split_whitespace().collect::<Vec<_>>().join(" ");
        require!(
            spelling.len() <= Self::BYTES_MAX
                && spelling.bytes().any(|byte| byte.is_ascii_alphanumeric())
                && spelling.bytes().all(|byte| matches!(byte, b' '..=b'~') && byte != b'/'),
            "{} cannot name a {kind}: use up to {} ASCII characters, with a letter or a digit and no slash",
            quoted(text),
            Self::BYTES_MAX
        );
        Ok(Self { folded: spelling.to_ascii_lowercase(), spelling })
    }

    /// The spelling that keys use.
    pub fn folded(&self) -> &str {
        &self.folded
    }
}

impl PartialEq for Name {
    fn eq(&self, other: &Self) -> bool {
        self.folded == other.folded
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.spelling)
    }
}

/// Names one of a broker's appointments or bookings of trailer space. It is random, so it says nothing of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id(u128);

impl Id {
    const DIGITS: usize = 20;

    pub fn random() -> Self {
        Self(u128::from_le_bytes(client::entropy()) >> (128 - 4 * Self::DIGITS))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let is_id = text.len() == Self::DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        u128::from_str_radix(text, 16).ok().filter(|_| is_id).map(Self)
    }

    /// The id that a door's cell or a pallet position holds, unless a modified client wrote something else there.
    pub fn held_in(value: &Value) -> Option<Self> {
        Self::parse(str::from_utf8(value.as_bytes()).ok()?)
    }

    pub fn to_value(self) -> Value {
        Value::new(self.to_string()).expect("an id is short")
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:01$x}", self.0, Self::DIGITS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_and_spacing_make_no_new_name_and_lookalikes_are_refused() {
        let name = |text| Name::new("door", text);
        assert_eq!(name(" Door\u{a0} 3\t").unwrap(), name("dOOR 3").unwrap());
        assert_ne!(name("door 3").unwrap(), name("door3").unwrap());
        for bad in ["", "  ", "..", "a/b", "\u{41e}RD-9", "a\u{200b}", "a\x1b", &"x".repeat(49)] {
            assert!(name(bad).is_err(), "{bad:?}");
        }
    }
}
