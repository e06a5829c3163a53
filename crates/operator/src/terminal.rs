//! Rivals choose keys, values and names, so nothing is printed that could command a terminal or hide from a reader.

use std::fmt::Write;

/// Prints a line. If no one is reading any more, that is no reason to stop.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => {
        _ = std::io::Write::write_all(&mut std::io::stdout(), $crate::terminal::printable(&(format!($($words)*) + "\n")).as_bytes())
    };
}

#[macro_export]
macro_rules! warn {
    ($($words:tt)*) => {
        _ = std::io::Write::write_all(&mut std::io::stderr(), $crate::terminal::printable(&(format!($($words)*) + "\n")).as_bytes())
    };
}

/// `text` with what has no shape of its own escaped, but for tabs and line feeds. JSON keeps its meaning.
pub fn printable(text: &str) -> String {
    escaped(text, |each| match each {
        '\t' | '\n' | ' '..='~' => false,
        // After a letter, a mark that combines with one is not escaped.
        _ => String::from_iter(['a', each]).escape_debug().count() > 2,
    })
}

/// `text` with each character that `is_unfit` spelled as JSON would.
pub fn escaped(text: &str, is_unfit: impl Fn(char) -> bool) -> String {
    let mut shown = String::with_capacity(text.len());
    for each in text.chars() {
        if is_unfit(each) {
            each.encode_utf16(&mut [0; 2]).iter().for_each(|unit| _ = write!(shown, "\\u{unit:04x}"));
        } else {
            shown.push(each);
        }
    }
    shown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_has_no_shape_is_escaped_and_json_keeps_its_meaning() {
        let (plain, hidden) =
            ("M\u{e1}laga\t\"e\u{301}\" \u{6771}\n", "\x1b\r\x7f\u{9b}\u{200b}\u{202e}\u{e0001}");
        assert_eq!(printable(plain), plain);
        assert!(printable(hidden).bytes().all(|byte| byte.is_ascii_graphic()));
        let json = printable(&serde_json::json!(hidden).to_string());
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), hidden);
    }
}
