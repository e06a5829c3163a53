//! When two spellings mean one thing. Every comparison of loads and of requests goes by these functions.
//!
//! | two loads are | if | which makes |
//! | --- | --- | --- |
//! | [alike](Load::likeness) | their names differ at most in case, and their details only in spelling | a request a repeat |
//! | [the same](Load::is_same) | their names share a [reading](Load::readings) | another door a second one |
//! | one | their names have the same [strictest reading](strictest_reading) | their stops of one name the same stop |

use std::collections::{BTreeMap, BTreeSet};

use proofs::Hash;
use serde_json::Value;
use unicode_normalization::UnicodeNormalization;

use crate::DetailsText;
use crate::model::load::Load;

/// Case does not count in the name of a column, and any white space may stand for `_`.
pub fn folded_column(name: &str) -> String {
    Vec::from_iter(name.split_whitespace()).join("_").to_lowercase()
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

/// `fields` in order of name, and with their numbers [respelled](respell_numbers).
pub fn in_one_spelling(fields: &DetailsText) -> Value {
    let mut fields = Value::Object(fields.parse());
    fields.sort_all_objects();
    respell_numbers(&mut fields);
    fields
}

/// The letters and digits of `name`, without the zeros that then lead a number.
fn joined(name: &str) -> String {
    let kept = Vec::from_iter(name.chars().filter(|each| each.is_alphanumeric()));
    let runs = kept.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit());
    runs.flat_map(|run| &run[run.iter().position(|each| *each != '0').unwrap_or(run.len() - 1)..]).collect()
}

/// The same, where a separator ends a number. One that stands between two numbers is kept, or `1-12` would be `11-2`.
fn apart(name: &str) -> String {
    let mut kept = String::new();
    for part in name.split(|each: char| !each.is_alphanumeric()) {
        if kept.ends_with(|each: char| each.is_ascii_digit())
            && part.starts_with(|each: char| each.is_ascii_digit())
        {
            kept.push('-');
        }
        kept.push_str(&joined(part));
    }
    kept
}

/// `name` without the zeros that end its fraction, if it has a fraction and no letter.
fn decimal(name: &str) -> Option<String> {
    let (whole, fraction) = name.rsplit_once(['.', ',']).filter(|_| !name.contains(char::is_alphabetic))?;
    let (whole, fraction) = (joined(whole), fraction.trim_end_matches(|each: char| !each.is_ascii_digit()));
    (!whole.is_empty()).then(|| match fraction.trim_end_matches('0') {
        "" => whole,
        fraction => format!("{whole}.{fraction}"),
    })
}

/// `name` in lower case, and the same without a fraction that a spreadsheet has given a whole number.
fn lowered(name: &str) -> (String, String) {
    let name = String::from_iter(name.trim().to_lowercase().nfkd());
    let is_number = |text: &str| text.chars().all(|each| each.is_ascii_digit() || ",. '".contains(each));
    // Three zeros may be thousands.
    let whole = match name.rsplit_once(['.', ',']) {
        Some((whole, "0" | "00")) if is_number(whole) => whole.to_owned(),
        _ => name.clone(),
    };
    (name, whole)
}

/// See [`Load::readings`].
pub fn readings_of(name: &str) -> BTreeSet<String> {
    let (name, whole) = lowered(name);
    BTreeSet::from_iter([joined(&whole), apart(&whole)].into_iter().chain(decimal(&name)))
}

/// The one form of a name by which a stop is known. It keeps apart what the [readings](Load::readings) only may join: `1-12` and
/// `11-2`, and `7001.1` and `7001.01`. Stored keys are made from it, so it must not change.
pub fn strictest_reading(name: &str) -> String {
    let (name, whole) = lowered(name);
    let is_digit = |each: char| each.is_ascii_digit();
    let is_group = |(nth, group): (usize, &str)| {
        group.chars().all(is_digit) && (group.len() == 3 || nth == 0 && group.len() < 3)
    };
    let whole = if whole.split(',').enumerate().all(is_group) { whole.replace(',', "") } else { whole };
    let mut reading = String::new();
    for part in whole.split(['.', ',']) {
        let follows_number = reading.ends_with(is_digit);
        let (fraction, rest) = part.split_at(if follows_number {
            part.len() - part.trim_start_matches(is_digit).len()
        } else {
            0
        });
        let rest = apart(rest);
        reading.extend((!fraction.is_empty()).then_some('.'));
        reading.push_str(fraction);
        reading.extend((follows_number && rest.starts_with(is_digit)).then_some('-'));
        reading.push_str(&rest);
    }
    if reading.is_empty() { name } else { reading }
}

/// Splits `items` into the smallest groups that keep every two of the same load at the same place together, each in order.
pub fn by_load<T, P: Ord + Clone>(items: Vec<T>, key: impl Fn(&T) -> (P, &Load)) -> Vec<Vec<T>> {
    fn root(parents: &[usize], nth: usize) -> usize {
        std::iter::successors(Some(nth), |at| Some(parents[*at]).filter(|up| up != at)).last().unwrap_or(nth)
    }
    let (mut parents, mut firsts) = (Vec::from_iter(0..items.len()), BTreeMap::new());
    for (nth, (place, load)) in items.iter().map(&key).enumerate() {
        for reading in load.readings() {
            let first = *firsts.entry((place.clone(), reading)).or_insert(nth);
            let [one, other] = [first, nth].map(|it| root(&parents, it));
            parents[one.max(other)] = one.min(other);
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items
        .into_iter()
        .enumerate()
        .for_each(|(nth, item)| groups.entry(root(&parents, nth)).or_default().push(item));
    groups.into_values().collect()
}

impl Load {
    /// One spelling of a load's `name`. Case, the spaces around it and how an accent is encoded do not count.
    pub fn folded(name: &str) -> String {
        name.trim().to_lowercase().nfc().collect()
    }

    /// What the load's name may stand for, however a dispatcher has typed it or a spreadsheet has saved it. Most names have one
    /// reading, and none has more than three.
    ///
    /// | reading | the same by that |
    /// | --- | --- |
    /// | its letters and numbers, where a separator joins two numbers | `L-0048` and `l 48`; `48,213` and `48213.0` |
    /// | the same, where a separator starts a new number | `48213-01` and `48213-1` |
    /// | its value, if it is a decimal number | `48213.000` and `48213`; `48213.10` and `48213.1` |
    ///
    /// No single form would do. One that joined all of these pairs could count no zero, and would take `L10` for `L100`.
    pub fn readings(&self) -> BTreeSet<String> {
        readings_of(&self.load)
    }

    /// A short hash of each reading.
    pub fn fingerprints(&self) -> BTreeSet<u64> {
        self.readings().iter().map(|reading| Hash::of("reading of a load", reading).number()).collect()
    }

    /// What release 0.2.0 has for a reading.
    pub fn letters_and_digits(&self) -> String {
        self.load.to_lowercase().nfd().filter(|each| each.is_alphanumeric()).collect()
    }

    pub fn is_same(&self, other: &Self) -> bool {
        !self.readings().is_disjoint(&other.readings())
    }

    /// The same for loads that differ only in the spelling of their names, of the names of their details, or of numbers.
    pub fn likeness(&self) -> Hash {
        self.likeness_without(&BTreeSet::new())
    }

    /// The same, if the details that have these [folded](folded_column) `names` are left out.
    pub fn likeness_without(&self, names: &BTreeSet<String>) -> Hash {
        let details = in_one_spelling(&self.details);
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
    fn zeros_that_a_spreadsheet_adds_or_drops_make_no_other_load() {
        let are_same = |one, other| load(one, "{}").is_same(&load(other, "{}"));
        for (one, other) in [
            ("48213-01", "48213-1"),
            ("48213-01", "4821301"),
            ("PO 7/001/02", "po7-1-2"),
            ("48213", "48213.000"),
            ("48213", "48,213.000000"),
            ("48213", "$48,213.00"),
            ("48213000", "48213.000"),
            ("48213.10", "48213,1"),
        ] {
            assert!(are_same(one, other), "{one} and {other}");
        }
        for (one, other) in [("48213-10", "48213-1"), ("48,021", "48,210"), ("48201", "48021"), ("1000", "1")]
        {
            assert!(!are_same(one, other), "{one} and {other}");
        }
    }

    #[test]
    fn names_with_other_numbers_are_other_loads() {
        for (one, other) in
            [("2027-01-11", "2027-11-01"), ("LD-001-12", "LD-011-02"), ("48,021", "4821"), ("7-01", "71")]
        {
            assert!(!load(one, "{}").is_same(&load(other, "{}")), "{one} and {other}");
        }
    }

    #[test]
    fn a_name_with_several_readings_joins_their_groups() {
        let loads = Vec::from(["4821301", "L1", "48213-1", "48213-01", "l-01"].map(|name| load(name, "{}")));
        let groups = by_load(loads, |load| ((), load));
        let names = groups.iter().map(|group| Vec::from_iter(group.iter().map(|it| &*it.load)));
        assert_eq!(Vec::from_iter(names), [vec!["4821301", "48213-1", "48213-01"], vec!["L1", "l-01"]]);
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
