//! A workbook's number formats, such as `000000` and `m/d/yy h:mm`, as far as they decide what a cell shows.

/// One character of a format.
#[derive(Clone, Copy, PartialEq)]
enum Mark {
    /// It is shown as it is.
    Literal(char),
    /// In lower case. `[` stands for a count of hours that does not stop at 24, and `<` for a condition.
    Code(char),
}

use Mark::{Code, Literal};

/// The sections for positive numbers, negative numbers and zero. There is always a first.
pub struct Format(Vec<Vec<Mark>>);

fn is_digit(mark: &Mark) -> bool {
    matches!(mark, Code('0' | '#' | '?'))
}

/// Writes `digits` in the places that `marks` have for them. The last place takes all that are left.
fn fill<'a>(marks: impl Iterator<Item = &'a Mark> + Clone, mut digits: impl Iterator<Item = char>) -> String {
    let (mut places, mut text) = (marks.clone().filter(|mark| is_digit(mark)).count(), String::new());
    for mark in marks {
        match mark {
            Literal(letter) | Code(letter @ '%') => text.push(*letter),
            Code(',') => {}
            Code(place) => {
                places -= 1;
                text.extend(digits.next().or((*place == '0').then_some('0')));
                text.extend(digits.by_ref().take(if places == 0 { usize::MAX } else { 0 }));
            }
        }
    }
    text
}

/// `text` among the words of `marks`. A spreadsheet would repeat the text for each `@`.
fn around(marks: &[Mark], text: &str) -> String {
    let (mut text, mut shown) = (Some(text), String::new());
    for mark in marks {
        match mark {
            Literal(letter) => shown.push(*letter),
            Code(_) => shown.extend(text.take()),
        }
    }
    shown
}

impl Format {
    pub fn parse(code: &str) -> Self {
        let (mut sections, mut marks, mut rest) = (Vec::new(), Vec::new(), code.chars());
        while let Some(each) = rest.next() {
            match each {
                ';' => sections.push(std::mem::take(&mut marks)),
                '"' => marks.extend(rest.by_ref().take_while(|it| *it != '"').map(Literal)),
                '\\' => marks.extend(rest.next().map(Literal)),
                // These only pad.
                '_' | '*' => _ = rest.next(),
                '[' => {
                    let inner = String::from_iter(rest.by_ref().take_while(|it| *it != ']'));
                    match inner.to_lowercase().trim_matches(['h', 'm', 's']) {
                        "" => marks.push(Code('[')),
                        other if other.starts_with(['<', '=', '>']) => marks.push(Code('<')),
                        _ => {
                            let currency = inner.strip_prefix('$').and_then(|it| it.split('-').next());
                            marks.extend(currency.unwrap_or_default().chars().map(Literal));
                        }
                    }
                }
                _ if each.is_ascii_alphabetic() || "0#?.,%/@".contains(each) => {
                    marks.push(Code(each.to_ascii_lowercase()))
                }
                _ => marks.push(Literal(each)),
            }
        }
        sections.push(marks);
        Self(sections)
    }

    fn has(&self, codes: &str) -> bool {
        codes.chars().any(|code| self.0[0].contains(&Code(code)))
    }

    pub fn shows_time(&self) -> bool {
        self.has("hs[")
    }

    pub fn shows_day(&self) -> bool {
        self.has("dy")
    }

    /// Whether it shows a day and a quarter as `30:00`.
    pub fn is_elapsed(&self) -> bool {
        self.has("[")
    }

    /// An `AM` or a `PM` that the format adds to every time, whatever its hour.
    pub fn half_of_day(&self) -> Option<&'static str> {
        let letters = around(&self.0[0], "").replace(|it: char| !it.is_alphabetic(), "");
        [" AM", " PM"].into_iter().find(|half| self.shows_time() && letters.eq_ignore_ascii_case(half.trim()))
    }

    /// What the `text` of a number looks like, if the format takes that as it is, and only adds words.
    pub fn show_general(&self, text: &str) -> Option<String> {
        self.has("g@").then(|| around(&self.0[0], text))
    }

    /// The same for a cell that has text.
    pub fn show_text(&self, text: &str) -> Option<String> {
        self.0.last().filter(|marks| marks.contains(&Code('@'))).map(|marks| around(marks, text))
    }

    /// What `value` looks like, unless the format has a power of ten, a fraction or a condition.
    pub fn show(&self, value: f64) -> Option<String> {
        let own = self.0.get(if value < 0.0 { 1 } else { 2 }).filter(|_| value <= 0.0);
        let marks = own.unwrap_or(&self.0[0]);
        let is_known = |mark: &Mark| matches!(mark, Literal(_) | Code('0' | '#' | '?' | ',' | '%'));
        let (whole, fraction) = match marks.iter().position(|mark| *mark == Code('.')) {
            Some(point) => (&marks[..point], Some(&marks[point + 1..])),
            None => (&marks[..], None),
        };
        let count = |marks: &[Mark], test: fn(&Mark) -> bool| marks.iter().filter(|it| test(it)).count();
        let decimals = count(fraction.unwrap_or_default(), is_digit);
        let powers = decimals + 2 * count(marks, |mark| *mark == Code('%'));
        // A spreadsheet rounds the 15 digits that it keeps, so 1.005 is shown as 1.01.
        let scaled = format!("{:.14e}", value.abs() * 10f64.powi(powers as i32)).parse::<f64>().ok()?.round();
        let divides = marks.rsplit(is_digit).next()?.contains(&Code(','));
        let are_known = whole.iter().chain(fraction.unwrap_or_default()).all(is_known);
        (are_known && !divides && !self.has("<") && scaled < 1e15).then_some(())?;

        let digits = format!("{scaled:0>decimals$}");
        let (before, after) = digits.split_at(digits.len() - decimals);
        let is_grouped = whole.contains(&Code(','));
        let before = before.trim_start_matches('0').chars().rev().enumerate().flat_map(|(nth, digit)| {
            (is_grouped && nth > 0 && nth % 3 == 0).then_some(',').into_iter().chain([digit])
        });
        let sign = if own.is_none() && value < 0.0 { "-" } else { "" };
        let before = String::from_iter(fill(whole.iter().rev(), before).chars().rev());
        let after = fraction.map(|it| format!(".{}", fill(it.iter(), after.trim_end_matches('0').chars())));
        let has_places = whole.iter().any(is_digit) || fraction.is_none();
        has_places.then(|| format!("{sign}{before}{}", after.unwrap_or_default()).trim().to_owned())
    }
}

#[cfg(test)]
mod tests {
    use super::Format;

    #[test]
    fn a_number_is_shown_by_its_format() {
        for (code, value, shown) in [
            ("000000", 48.0, "000048"),
            ("0.00", 2450.0, "2450.00"),
            ("0.00", 1.005, "1.01"),
            ("0.0#", 0.5, "0.5"),
            ("0", 0.0, "0"),
            ("#,##0", 1234567.0, "1,234,567"),
            ("\"$\"#,##0.00_);[Red]\\(\"$\"#,##0.00\\)", -2450.5, "($2,450.50)"),
            ("#,##0.00\\ [$€-407]", -7.0, "-7.00 €"),
            ("_(* #,##0_);_(* (#,##0);_(* \"-\"??_);_(@_)", 0.0, "-"),
            ("0.0%", 0.155, "15.5%"),
            ("00\\:00", 800.0, "08:00"),
            ("\"L-\"000-00", 4812.0, "L-048-12"),
        ] {
            assert_eq!(Format::parse(code).show(value).as_deref(), Some(shown), "{code}");
        }
        for code in ["0.00E+00", "# ?/?", "#,##0,", "[<=9999999]###-####;(###) ###-####", "0.0.0", ".00"] {
            assert_eq!(Format::parse(code).show(12000.0), None, "{code}");
        }
    }
}
