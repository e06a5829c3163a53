//! Names of facilities, doors and trailers, and the ids of bookings. Each has one spelling in a key.

use std::fmt;
use std::sync::Arc;

use proofs::Value;
use proofs::claims::{Label, Tag};
use unicode_normalization::UnicodeNormalization;

use crate::Error;
use crate::error::quoted;
use crate::model::words::DASHES;

/// Two names that differ only in case, accents or the width of their spaces are equal.
///
/// Names are compared by an ASCII form, so that no letter can pass for another, and every release folds a name alike.
#[derive(Clone, Debug)]
pub struct Name {
    spelling: Arc<str>,
    folded: Label,
}

impl Name {
    pub const BYTES_MAX: usize = 48;

    /// `kind` says what is being named, for the error.
    pub fn new(kind: &str, text: &str) -> Result<Self, Error> {
        let words = text.split_whitespace().collect::<Vec<_>>().join(" ");
        let spelling = if words.is_ascii() { words } else { words.nfc().collect() };
        let is_sound = |folded: &String| {
            folded.len() <= Self::BYTES_MAX && folded.bytes().any(|byte| byte.is_ascii_alphanumeric())
        };
        let folded = fold(&spelling).filter(is_sound).and_then(|folded| Label::new(&folded)).ok_or_else(|| {
            Error::Invalid(format!(
                "{} cannot name a {kind}: use up to {} ASCII characters or accented Latin letters, with a letter or a \
                 digit and no slash",
                quoted(text),
                Self::BYTES_MAX
            ))
        })?;
        Ok(Self { folded, spelling: spelling.into() })
    }

    /// The spelling that keys use.
    pub fn folded(&self) -> &str {
        self.folded.as_str()
    }

    /// Whether the two are as `DC4` and `DC 4`. Stored keys tell those apart, so the later is refused when it is made.
    pub fn differs_only_in_spaces(&self, other: &Self) -> bool {
        let [one, another] = [self, other].map(|name| name.folded().bytes().filter(|byte| *byte != b' '));
        self != other && one.eq(another)
    }

    pub fn label(&self) -> Label {
        self.folded.clone()
    }
}

/// The lower-case ASCII form of a name in NFC. Stored keys are made from it, so a mapping may be added but never changed.
fn fold(spelling: &str) -> Option<String> {
    let mut folded = String::with_capacity(spelling.len());
    for each in spelling.chars() {
        match each {
            '/' => return None,
            ' '..='~' => folded.push(each),
            'ß' | 'ẞ' => folded.push_str("ss"),
            'Æ' | 'æ' => folded.push_str("ae"),
            'Œ' | 'œ' => folded.push_str("oe"),
            'Þ' | 'þ' => folded.push_str("th"),
            'Ð' | 'ð' | 'Đ' | 'đ' => folded.push('d'),
            'Ø' | 'ø' => folded.push('o'),
            'Ł' | 'ł' => folded.push('l'),
            'ı' => folded.push('i'),
            '‘' | '’' => folded.push('\''),
            _ if DASHES.contains(&each) => folded.push('-'),
            // These blocks of Latin letters are full, and Unicode never changes how a character decomposes.
            '\u{c0}'..='\u{24f}' | '\u{1e00}'..='\u{1eff}' => {
                folded.push(each.nfd().next().filter(char::is_ascii_alphabetic)?)
            }
            _ => return None,
        }
    }
    folded.make_ascii_lowercase();
    Some(folded)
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

/// Names one of a broker's appointments or bookings of trailer space. It is random or a keyed hash, so it says nothing of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(u128);

impl Id {
    const DIGITS: usize = 20;

    pub fn random() -> Self {
        Self(u128::from_le_bytes(client::entropy()) >> (128 - 4 * Self::DIGITS))
    }

    /// Stands for booking number `nth` of those that are only foreseen. No claim has such an id.
    pub fn stand_in(nth: usize) -> Self {
        Self(u128::MAX - nth as u128)
    }

    /// The id that a keyed hash stands for.
    pub fn of(hash: proofs::Hash) -> Self {
        Self::of_tag(Tag(*hash.0.first_chunk().expect("a tag is shorter")))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let is_id = text.len() == Self::DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        u128::from_str_radix(text, 16).ok().filter(|_| is_id).map(Self)
    }

    /// The id that a door's cell or a pallet position holds, unless a modified client wrote something else there.
    pub fn held_in(value: &Value) -> Option<Self> {
        Self::parse(str::from_utf8(value.as_bytes()).ok()?)
    }

    /// What each of the booking's claims carries.
    pub fn tag(self) -> Tag {
        Tag(*self.0.to_be_bytes().last_chunk().expect("a tag is shorter"))
    }

    pub fn of_tag(tag: Tag) -> Self {
        Self(tag.0.iter().fold(0, |id, byte| id << 8 | u128::from(*byte)))
    }

    /// Its digits, in lower case.
    pub fn digits(self) -> String {
        let digit = |nth: usize| char::from(b"0123456789abcdef"[(self.0 >> (4 * nth)) as usize % 16]);
        (0..Self::DIGITS).rev().map(digit).collect()
    }

    pub fn to_value(self) -> Value {
        Value::new(self.to_string()).expect("an id is short")
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.digits())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_accented_name_keeps_its_spelling_and_folds_to_ascii() {
        for (typed, spelling, folded) in [
            ("Montréal-1", "Montréal-1", "montreal-1"),
            ("MONTRE\u{301}AL–1", "MONTRÉAL–1", "montreal-1"),
            ("Łódź Straße Đà Nẵng", "Łódź Straße Đà Nẵng", "lodz strasse da nang"),
            ("O’Hare", "O’Hare", "o'hare"),
        ] {
            let name = Name::new("facility", typed).unwrap();
            assert_eq!((&*name.to_string(), name.folded()), (spelling, folded));
        }
        assert!(Name::new("door", &"é".repeat(48)).is_ok() && Name::new("door", &"ß".repeat(25)).is_err());
    }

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
