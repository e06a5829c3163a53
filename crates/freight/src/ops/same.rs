//! When two spellings mean one thing. Every comparison of loads and of requests goes by these functions.
//!
//! | two loads are | if | which makes |
//! | --- | --- | --- |
//! | [alike](Load::likeness) | their names differ at most in case, and their details only in spelling | a request a repeat |
//! | [the same](Load::identity) | their names have the same letters and numbers | another door a second one |

use std::collections::BTreeSet;

use proofs::Hash;
use serde_json::Value;
use unicode_normalization::UnicodeNormalization;

use crate::ops::load::Load;

/// Case does not count in the name of a column, and a space may stand for `_`.
pub fn folded_column(name: &str) -> String {
    name.trim().replace(' ', "_").to_lowercase()
}

/// Spells each whole number in `value` with no fraction, as JavaScript does. Says whether any had one.
pub fn respell_numbers(value: &mut Value) -> bool {
    match value {
        Value::Array(items) => items.iter_mut().fold(false, |any, item| respell_numbers(item) | any),
        Value::Object(fields) => fields.values_mut().fold(false, |any, field| respell_numbers(field) | any),
        _ => {
            let is_whole = |number: &f64| number.fract() == 0.0 && number.abs() < 2f64.powi(63);
            let whole = value.as_f64().filter(|number| value.is_f64() && is_whole(number));
            whole.map(|number| *value = (number as i64).into()).is_some()
        }
    }
}

impl Load {
    /// What a search compares of a load's `name`. Case, the spaces around it and how an accent is encoded do not count.
    pub fn folded(name: &str) -> String {
        name.trim().to_lowercase().nfc().collect()
    }

    /// What is left of the load's name however a dispatcher has typed it or a spreadsheet has saved it: its letters, and its
    /// numbers without their leading zeros. `L-0048` and `l 48` are the same, and so are `48213.0` and `48,213`.
    pub fn identity(&self) -> String {
        let name = String::from_iter(self.load.trim().to_lowercase().nfkd());
        let is_number = |text: &str| text.chars().all(|each| each.is_ascii_digit() || ",. '".contains(each));
        // Three zeros may be thousands.
        let name = match name.rsplit_once(['.', ',']) {
            Some((whole, "0" | "00")) if is_number(whole) => whole,
            _ => &name,
        };
        let kept = Vec::from_iter(name.chars().filter(|each| each.is_alphanumeric()));
        let runs = kept.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit());
        runs.flat_map(|run| &run[run.iter().position(|each| *each != '0').unwrap_or(run.len() - 1)..])
            .collect()
    }

    /// What release 0.2.0 has for an identity.
    pub fn letters_and_digits(&self) -> String {
        self.load.to_lowercase().nfd().filter(|each| each.is_alphanumeric()).collect()
    }

    pub fn is_same(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }

    /// The same for loads that differ only in the spelling of their names, of the names of their details, or of numbers.
    pub fn likeness(&self) -> Hash {
        self.likeness_without(&BTreeSet::new())
    }

    /// The same, if the details that have these [folded](folded_column) `names` are left out.
    pub fn likeness_without(&self, names: &BTreeSet<String>) -> Hash {
        let mut details = serde_json::json!(self.details);
        details.sort_all_objects();
        respell_numbers(&mut details);
        let details = details.as_object().into_iter().flatten();
        let details = details.map(|(name, value)| (folded_column(name), value.to_string()));
        let details = BTreeSet::from_iter(details.filter(|(name, _)| !names.contains(name)));
        Hash::of("likeness", &(Self::folded(&self.load), Vec::from_iter(details), &self.load_type))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(name: &str, details: &str) -> Load {
        Load::new(name, Some(&serde_json::from_str(details).unwrap())).unwrap()
    }

    #[test]
    fn a_load_is_the_same_however_it_is_typed_or_saved() {
        let are_same = |one, other| load(one, "{}").is_same(&load(other, "{}"));
        for other in
            ["48213", " 48,213 ", "48213.0", "48,213.00", "48213,00", "４８２１３", "#0048213", "004-8213"]
        {
            assert!(are_same("0048213", other), "{other}");
        }
        assert!(are_same("L-0048/Ä", "l 48 a") && are_same("L000", "L0"));
        for (one, other) in [("48213", "482130"), ("L100", "L10"), ("L0", "L"), ("L1.0", "L1"), ("A1", "B1")]
        {
            assert!(!are_same(one, other), "{one} and {other}");
        }
    }

    #[test]
    fn numbers_are_alike_if_they_are_equal() {
        let likeness = |number: &str| load("L", &format!(r#"{{"a": [{{"lbs": {number}}}]}}"#)).likeness();
        for (one, other) in [("1200", "1200.0"), ("1200", "1.2e3"), ("0", "-0.0"), ("0.5", "0.50")] {
            assert_eq!(likeness(one), likeness(other), "{one} and {other}");
        }
        for other in ["1200.5", "-1200", "\"1200\""] {
            assert_ne!(likeness("1200"), likeness(other), "{other}");
        }
    }
}
