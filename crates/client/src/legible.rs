//! Keys are compared byte by byte, so two that look alike would let two brokers each book "the same" slot.

use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use proofs::Key;

use crate::Error;

/// Refuses a key that differs from another only by what a reader cannot see. Only new bookings are held to this, so
/// any stored key can still be read, written, moved away from and released.
pub fn check_bookable(key: &Key) -> Result<(), Error> {
    let text = key.as_str();
    let why = if text.split('/').any(|part| part != part.trim()) {
        "a key to book has a space at its start, at its end or beside a slash, which would make it another slot. Remove the space"
    } else if text.chars().any(is_shapeless) {
        "a key to book has an invisible character, such as a no-break space, which would make it another slot. Type it again"
    } else if !text.is_ascii() && !unicode_normalization::is_nfc(text) {
        "a key to book has a letter and its accent as two characters, which would make it another slot. Normalize it to NFC"
    } else {
        return Ok(());
    };
    Err(Error::BadRequest(why))
}

/// Rust's `Debug` escapes spaces, controls and unassigned characters, but not variation selectors and fillers.
fn is_shapeless(each: char) -> bool {
    /// Unicode counts the empty Braille cell and the null notehead as symbols.
    const BLANKS: [char; 2] = ['\u{2800}', '\u{1d159}'];
    !each.is_ascii()
        && (format!("a{each}").escape_debug().count() > 2
            || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(each)
            || BLANKS.contains(&each))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_passes_for_another_cannot_be_booked() {
        let is_bookable = |text: &str| check_bookable(&Key::new(text).unwrap()).is_ok();
        for plain in ["held/A/0800", "held/Door 3/08:00", "held/Montréal/東京", "@b0/53\"/it's"] {
            assert!(is_bookable(plain), "{plain:?}");
        }
        for unseen in "\u{fe0f}\u{34f}\u{3164}\u{ffa0}\u{115f}\u{17b4}\u{180b}\u{e0100}\u{2800}".chars() {
            assert!(!is_bookable(format!("held/A{unseen}").as_str()), "{:x}", unseen as u32);
        }
        for twin in
            ["held/A ", " held/A", "held /A", "held/a\u{a0}b", "held/\u{200b}A", "\u{feff}d/A", "d/e\u{301}"]
        {
            assert!(!is_bookable(twin), "{twin:?}");
        }
    }
}
