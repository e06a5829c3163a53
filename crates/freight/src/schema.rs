//! Names, days and times in JSON Schema. Text that fits one of these is accepted, if it is within its limit in bytes.
//! Days and times have [other spellings](crate::typed) too, which no pattern could tell from those that are refused.

use serde_json::{Value, json};

use crate::model::name::Name;

/// No later character is in a name.
const LAST_NAMING: char = '\u{ffff}';
/// 1970 to 8999.
const YEAR: &str = "(19[7-9][0-9]|[2-8][0-9]{3})";
const LEAP_YEAR: &str =
    "(19([79][26]|8[048])|[2-8][0-9](0[48]|[2468][048]|[13579][26])|([2468][048]|[357][26])00)";
const IN_ANY_YEAR: &str =
    "((0[1-9]|1[0-2])-(0[1-9]|1[0-9]|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)";

fn day_pattern() -> String {
    format!("({YEAR}-{IN_ANY_YEAR}|{LEAP_YEAR}-02-29)")
}

/// A day of the calendar.
pub fn day() -> Value {
    json!({"pattern": format!("^{}$", day_pattern())})
}

/// A whole minute, as RFC 3339 writes it.
pub fn time() -> Value {
    let clock = "([01][0-9]|2[0-3]):[0-5][0-9]";
    json!({"pattern": format!(r"^{}T{clock}:00(\.0{{1,9}})?(Z|[+-]{clock})$", day_pattern())})
}

/// The name of a facility, a door or a trailer. The parser itself is asked which characters a name may have.
pub fn name() -> Value {
    let class = |before: &str| {
        let fit = Vec::from_iter(
            (' '..=LAST_NAMING)
                .filter(|each| Name::new("name", &format!("{before}{each}")).is_ok())
                .map(u32::from),
        );
        let runs = fit.chunk_by(|one, next| one + 1 == *next);
        String::from_iter(runs.map(|run| format!(r"\u{:04x}-\u{:04x}", run[0], run[run.len() - 1])))
    };
    // No accent combines with a digit, so only whole letters are found.
    let (any, letter) = (class("0"), class(""));
    json!({"pattern": format!("^[{any}]*[{letter}][{any}]*$"), "maxLength": Name::BYTES_MAX})
}
