//! Ranges of doors, such as `1-40` and `D01-D12`.

use super::Reading;
use crate::Error;
use crate::model::name::Name;
use crate::model::plan::DOORS_MAX;
use crate::model::words::{DASHES, number, plain, refusal};

/// Two names in their longest spellings, and what joins them. Each dash of an entry is tried as the middle of a range.
const ENTRY_BYTES_MAX: usize = 16 * Name::BYTES_MAX;

/// The names in a list such as `1-4,"Bay 1, North"`, each with its quotes. A quote opens only where a name begins, and closes
/// only where one ends. Any other is an inch mark, or quotes a word, as in `"A" side`. A name with a comma doubles its own quotes.
pub fn split_names(list: &str) -> Vec<String> {
    let (mut names, mut opened) = (Vec::<String>::new(), None);
    for part in list.split(',') {
        let is_unpaired = part.matches('"').count() % 2 == 1;
        let after_quote =
            part.trim().strip_prefix('"').inspect(|_| opened = is_unpaired.then_some(names.len()));
        names.push(part.into());
        let last_quotes =
            after_quote.unwrap_or(part.trim()).chars().rev().take_while(|each| *each == '"').count();
        if let Some(first) = opened.take_if(|_| last_quotes % 2 == 1) {
            let whole = names.split_off(first).join(",");
            let name = unquoted(&whole).filter(|name| name.contains(','));
            names.push(name.map(|name| format!("\"{}\"", name.replace("\"\"", "\""))).unwrap_or(whole));
        }
    }
    names
}

/// A list of `names` in which no one name passes for two.
pub fn join_names<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    let shown = |name: &String| {
        let name = if name.contains(',') { name.replace('"', "\"\"") } else { name.clone() };
        if name.contains(',') || name.starts_with('"') { format!("\"{name}\"") } else { name }
    };
    Vec::from_iter(names.into_iter().map(shown)).join(", ")
}

fn unquoted(text: &str) -> Option<&str> {
    text.trim().strip_prefix('"')?.strip_suffix('"')
}

fn has_open_quote(name: &str) -> bool {
    name.trim().strip_prefix('"').is_some_and(|rest| !rest.contains('"'))
}

/// A name, split around its last number.
#[derive(Clone, Copy)]
struct Numbered<'a> {
    prefix: &'a str,
    digits: &'a str,
    number: u32,
    suffix: &'a str,
}

impl<'a> Numbered<'a> {
    fn parse(text: &'a str) -> Option<Self> {
        let (head, suffix) = text.split_at(text.rfind(|each: char| each.is_ascii_digit())? + 1);
        let (prefix, digits) = head.split_at(head.trim_end_matches(|each: char| each.is_ascii_digit()).len());
        Some(Self { prefix, digits, number: number(digits, 1..=9)?, suffix })
    }
}

/// The doors that one entry of a plan's list stands for. In double quotes, any name is one door.
pub fn expand(text: &str, reading: Reading) -> Result<Vec<String>, Error> {
    if let Some(name) = unquoted(text) {
        return Ok(vec![name.to_owned()]);
    }
    if text.trim().len() > ENTRY_BYTES_MAX {
        return Err(refusal(
            text,
            format_args!("is too long: a door's name has up to {} characters", Name::BYTES_MAX),
        ));
    }
    let doors = match reading {
        Reading::Former => expand_range(text)?,
        Reading::Present if has_open_quote(text) => {
            return Err(refusal(text, "opens a quote and does not close it"));
        }
        Reading::Present => Some(expand_range(&with_plain_to(text))?)
            .filter(|doors| doors.len() > 1)
            .unwrap_or_else(|| vec![text.to_owned()]),
    };
    if doors
        .iter()
        .any(|door| looks_like_a_list(door) || reading == Reading::Present && joins_two_doors(door))
    {
        let advice =
            "Give each door separately, as in --doors 1,2,3, or put one door's name in double quotes";
        return Err(refusal(text, format_args!("may be one door or a list of doors. {advice}")));
    }
    Ok(doors)
}

/// Whether `name` is as `1 2 3`, `A B` or `North;South`, and not as `Door 1` or `Hall 2 Door 14`.
fn looks_like_a_list(name: &str) -> bool {
    let words = name.split(|each: char| each.is_whitespace() || each == ',');
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let is_letter = |word: &&str| matches!(word.as_bytes(), [only] if only.is_ascii_alphabetic());
    name.contains(';')
        || words.windows(2).any(|pair| pair.iter().all(|word| Numbered::parse(word).is_some()))
        || words.len() > 1 && words.iter().all(is_letter)
}

/// Whether `name` is as `7 and 8`, `Door 7 & Door 8`, `A or C` or `A&B`, and not as `Shipping and Receiving`, `R&D` or `S&R 1`.
fn joins_two_doors(name: &str) -> bool {
    let name = plain(name);
    let mut joints = [" and ", " or ", "&", "+"].into_iter().flat_map(|joint| name.match_indices(joint));
    joints.any(|(at, joint)| {
        let halves = [&name[..at], &name[at + joint.len()..]];
        let [one, other] = halves.map(|half| half.split_whitespace().last().unwrap_or_default());
        let is_spaced = joint.len() > 1 || halves[0].ends_with(' ');
        match (one.as_bytes(), other.as_bytes()) {
            ([from @ b'a'..=b'z'], [to @ b'a'..=b'z']) => from + 1 == *to || is_spaced && from < to,
            _ => Numbered::parse(one).is_some() && (other.len() == 1 || Numbered::parse(other).is_some()),
        }
    })
}

/// `text` with `to` for each other way to say so.
fn with_plain_to(text: &str) -> String {
    let is_to = |word: &str| ["to", "through", "thru"].iter().any(|to| word.eq_ignore_ascii_case(to));
    let words = text.split_whitespace().map(|word| if is_to(word) { "to" } else { word });
    Vec::from_iter(words).join(" ").replace("...", "..").replace(['…', '~'], "..")
}

fn expand_range(text: &str) -> Result<Vec<String>, Error> {
    let unclear = || {
        let advice =
            "Write a range from low to high as in 1-12 or D1-D12, or put one door's name in double quotes";
        Err(refusal(text, format_args!("may be one door or a range of doors. {advice}")))
    };
    let plain = text.trim().replace(DASHES, "-");
    for (at, separator) in
        ["-", "..", " to "].into_iter().flat_map(|separator| plain.match_indices(separator))
    {
        let (first, last) = (plain[..at].trim(), plain[at + separator.len()..].trim());
        if differ_by_a_later_letter(first, last) {
            return unclear();
        }
        let Some((first, last)) = Numbered::parse(first).zip(Numbered::parse(last)) else { continue };
        let is_alike = first.prefix.eq_ignore_ascii_case(last.prefix);
        let (rises, is_short) = (first.number < last.number, last.prefix.is_empty());
        if !first.suffix.eq_ignore_ascii_case(last.suffix) || !(is_alike || is_short && rises) {
            continue;
        }
        // `Door 1-12` is a range, but `B2-14` may be door 14 of building 2.
        if !rises || !(is_alike || first.prefix.ends_with(' ')) {
            return unclear();
        }
        if (last.number - first.number) as usize >= DOORS_MAX {
            return Err(refusal(
                text,
                format_args!("is too many, since a facility has 1 to {DOORS_MAX} doors"),
            ));
        }
        let Numbered { prefix, digits, suffix, .. } = first;
        let name = |number| format!("{prefix}{number:0width$}{suffix}", width = digits.len());
        return Ok((first.number..=last.number).map(name).collect());
    }
    Ok(vec![text.to_owned()])
}

/// Whether the two are as `A` and `F`, or `1A` and `1D`.
fn differ_by_a_later_letter(first: &str, last: &str) -> bool {
    match (first.as_bytes(), last.as_bytes()) {
        ([stem @ .., from], [same @ .., to]) => {
            stem == same && from.is_ascii_alphabetic() && to.is_ascii_alphabetic() && from < to
        }
        _ => false,
    }
}
