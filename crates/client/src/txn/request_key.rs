//! The one reading of a request key, whether it comes from an HTTP header, the command line, Python or Rust.

use std::borrow::Cow;

use crate::Error;

/// A request key that is not empty. Spaces around it do not count, and neither do the double quotes that the
/// `Idempotency-Key` header has in its standard form (an RFC 8941 string).
#[derive(Clone, Debug)]
pub struct RequestKey<'a> {
    typed: &'a str,
    canonical: Cow<'a, str>,
}

impl<'a> RequestKey<'a> {
    pub fn parse(typed: &'a str) -> Result<Self, Error> {
        let canonical = unquote(typed.trim()).map_or(Cow::Borrowed(typed.trim()), Cow::Owned);
        if canonical.is_empty() {
            return Err(Error::BadRequest(
                "the request key is empty, as an unset variable would leave it. Give a key that is unique to this request. \
                 If it was sent so before the upgrade it may have been saved, so look for it first",
            ));
        }
        Ok(Self { typed, canonical })
    }

    /// The spelling under which a new result is stored.
    pub fn as_str(&self) -> &str {
        &self.canonical
    }

    pub fn as_typed(&self) -> &'a str {
        self.typed
    }

    /// The spellings under which a result may be stored already. The last is [`Self::as_str`]. The first release stored
    /// each key as it was typed, so a log that `may_have_old_rows` may have the key in quotes.
    pub fn spellings(&self, may_have_old_rows: bool) -> Vec<Cow<'_, str>> {
        let quoted = || format!("\"{}\"", self.canonical.replace('\\', r"\\").replace('"', "\\\""));
        let quoted = may_have_old_rows.then(quoted).filter(|quoted| quoted != self.typed);
        let typed = (self.typed != self.canonical).then_some(self.typed.into());
        typed.into_iter().chain(quoted.map(Cow::Owned)).chain([self.as_str().into()]).collect()
    }

    /// Another spelling than those, with white space around the key, that `is_marked`.
    pub fn find_padded(&self, is_marked: impl Fn(&str) -> bool) -> Option<String> {
        let read = self.spellings(true);
        paddings(self.as_str()).find(|padded| !read.contains(&padded.into()) && is_marked(padded))
    }
}

/// `key` with the white space that a file's line or a field of fixed width leaves around it.
fn paddings(key: &str) -> impl Iterator<Item = String> {
    const BLANKS: [&str; 6] = ["", " ", "\t", "\r", "\n", "\u{a0}"];
    const SPACES_MAX: usize = 255;
    let short = || BLANKS.into_iter().flat_map(|first| BLANKS.map(|second| format!("{first}{second}")));
    let around = short().flat_map(move |before| short().map(move |after| format!("{before}{key}{after}")));
    let filled = (1..=SPACES_MAX)
        .flat_map(move |width| [format!("{key}{:width$}", ""), format!("{:width$}{key}", "")]);
    around.chain(filled.flat_map(|field| ["", "\n", "\r\n"].map(|end| format!("{field}{end}"))))
}

/// The trimmed contents of an RFC 8941 string, if `text` is exactly one.
fn unquote(text: &str) -> Option<String> {
    let (mut inside, mut contents) = (text.strip_prefix('"')?.strip_suffix('"')?.chars(), String::new());
    while let Some(next) = inside.next() {
        contents.push(match next {
            '"' => return None,
            '\\' => inside.next().filter(|escaped| ['"', '\\'].contains(escaped))?,
            _ => next,
        });
    }
    Some(contents.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_outer_spaces_make_no_new_request_key_and_an_empty_one_is_refused() {
        let spellings = |typed| {
            Vec::from_iter(RequestKey::parse(typed).unwrap().spellings(false).into_iter().map(String::from))
        };
        for typed in [r#"53" a\b"#, r#""53\" a\\b""#] {
            assert_eq!(RequestKey::parse(typed).unwrap().spellings(true), [r#""53\" a\\b""#, r#"53" a\b"#]);
        }
        assert_eq!(spellings("L1 in"), ["L1 in"]);
        assert_eq!(spellings(r#""L1 in""#), [r#""L1 in""#, "L1 in"]);
        assert_eq!(spellings(" L1 in\n"), [" L1 in\n", "L1 in"]);
        assert_eq!(spellings(r#""53\" a\\b""#)[1], r#"53" a\b"#);
        for not_one_string in [r#"""#, r#""a"#, r#""a" "b""#, r#""a\""#] {
            assert_eq!(spellings(not_one_string), [not_one_string]);
        }
        for empty in ["", " \t", r#""""#, r#"" ""#] {
            assert!(RequestKey::parse(empty).is_err(), "{empty:?}");
        }
    }
}
