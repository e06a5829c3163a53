//! A request's JSON, whether it is an HTTP body, a file, a flag or a call from Python.

use std::collections::BTreeSet;
use std::fmt;

use serde::de::{Deserialize, DeserializeOwned, Deserializer, Error, MapAccess, SeqAccess, Visitor};

/// serde_json takes an object that starts with such a name for an instruction.
pub const RESERVED: &str = "$serde_json::private::";

/// Refuses JSON of which any part would be lost. A byte order mark, which Windows tools write, is skipped.
pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<T> {
    let (value, loss) = parse_lossy(bytes)?;
    loss.map_or(Ok(value), Err)
}

/// The value, and why [`parse`] refuses it if that is for a number or a reserved name. Release 9647447a took those.
///
/// An object that has one name twice, at any depth, is refused, since serde's maps would silently keep only the last.
pub fn parse_lossy<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<(T, Option<serde_json::Error>)> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let UniqueNames { has_reserved } = serde_json::from_slice(bytes)?;
    let loss = match numbers(bytes).find(|number| is_rounded(number)) {
        Some(number) => {
            Some(format!("{number:.60} has too many digits to be kept exactly: put it in quotes"))
        }
        None => has_reserved.then(|| format!("no name may start with `{RESERVED}`: rename it")),
    };
    Ok((serde_json::from_slice(bytes)?, loss.map(serde_json::Error::custom)))
}

/// Each number in sound `json`, as it is spelled. serde_json tells only the nearest double.
fn numbers(json: &[u8]) -> impl Iterator<Item = &str> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let words = json.split(move |byte| {
        is_quoted ^= *byte == b'"' && !is_escaped;
        is_escaped = *byte == b'\\' && !is_escaped;
        is_quoted || !b"0123456789+-.eE".contains(byte)
    });
    words.filter(|word| word.iter().any(u8::is_ascii_digit)).flat_map(str::from_utf8)
}

/// Whether the nearest double has other digits than a `number` with a point or an exponent.
fn is_rounded(number: &str) -> bool {
    /// No double has more.
    const DIGITS_MAX: usize = 767;
    let digits = |text: &str| {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
    };
    number.contains(['.', 'e', 'E'])
        && number.parse().is_ok_and(|double: f64| {
            let typed = digits(number);
            let as_long = || format!("{double:.*e}", typed.len().clamp(1, DIGITS_MAX) - 1);
            typed != digits(&format!("{double:e}")) && typed != digits(&as_long())
        })
}

/// Any JSON value in which no object has a name twice.
#[derive(Default)]
struct UniqueNames {
    has_reserved: bool,
}

impl<'de> Deserialize<'de> for UniqueNames {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(Self::default())
    }
}

macro_rules! accept {
    ($($visit:ident($($scalar:ty)?)),*) => {
        $(fn $visit<E>(self $(, _: $scalar)?) -> Result<Self, E> {
            Ok(self)
        })*
    };
}

impl<'de> Visitor<'de> for UniqueNames {
    type Value = Self;

    accept!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str));

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(Self { has_reserved }) = items.next_element()? {
            self.has_reserved |= has_reserved;
        }
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        let mut names = BTreeSet::new();
        while let Some((name, Self { has_reserved })) = entries.next_entry::<String, Self>()? {
            self.has_reserved |= has_reserved || name.starts_with(RESERVED);
            if let Some(name) = names.replace(name) {
                return Err(A::Error::custom(format_args!("`{name:.200}` is given twice, so keep one")));
            }
        }
        Ok(self)
    }
}
