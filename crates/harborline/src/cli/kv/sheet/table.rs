//! From a CSV file, as a spreadsheet or a person saves it, to keys and values. Every row under the header that is not
//! blank becomes a [`SheetRow`], or else the whole file is refused.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use encoding_rs::Encoding;
use proofs::{Key, Value};
use unicode_normalization::UnicodeNormalization;

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

pub struct SheetRow {
    /// As a spreadsheet counts them.
    pub number: usize,
    pub key: String,
    /// What to book, or why the row is invalid.
    pub booking: Result<(Key, Value)>,
}

/// The row that names the columns. Whatever is above it is a title.
struct Header {
    /// From 1.
    line: usize,
    /// Where its line starts in the text.
    offset: usize,
    separator: char,
}

struct Columns {
    count: usize,
    key: usize,
    value: usize,
    separator: char,
}

/// A byte order mark, which Excel writes for UTF-8 and UTF-16, overrules `encoding`.
pub fn read(bytes: &[u8], encoding: &'static Encoding) -> Result<Vec<SheetRow>> {
    let (text, encoding, is_malformed) = encoding.decode(bytes);
    if let Some(at) = text.find(|each| each == '\0' || is_malformed && each == char::REPLACEMENT_CHARACTER) {
        bail!(
            "line {} is not {} text. Save the sheet as \"CSV UTF-8\", or name its encoding, as in --encoding windows-1252",
            lines(&text[..at]).count(),
            encoding.name()
        );
    }
    let header = Header::find(&text)?;
    let (title, table) = (&text[..header.offset], tidy_quotes(&text, &header)?);
    let mut records = records(&table, header.separator);
    let columns = Columns::of(&records.next().context("the header cannot be read")??, header.separator)?;
    if let Some(above) = lines(title).position(|(_, line)| columns.key_in(line).is_some()) {
        bail!(
            "row {} looks like a booking, but is above the row that names the columns. Move it down",
            above + 1
        );
    }

    // Excel takes a first line of `sep=;` as an instruction, and shows no row for it.
    let first = header.line + usize::from(!title.starts_with("sep="));
    let (mut rows, mut first_with_key) = (Vec::new(), HashMap::new());
    for (number, record) in (first..).zip(records) {
        let mut record = record?;
        ensure!(
            columns.is_one_row(&record),
            "a quoted field in row {number} goes on into what may be another row. Remove the stray quote or, if it is \
             one field, its line break"
        );
        // Spaces around a cell cannot be seen in a spreadsheet, so they do not count.
        record.trim();
        if record.iter().all(str::is_empty) {
            continue;
        }
        let key = String::from_iter(record.get(columns.key).unwrap_or_default().nfc());
        let twin =
            Some(*first_with_key.entry(key.clone()).or_insert(number)).filter(|first| *first != number);
        rows.push(SheetRow { number, booking: columns.booking(&record, &key, twin), key });
    }
    Ok(rows)
}

/// Each line and its offset, whether lines end in LF, CRLF or CR.
fn lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let ends = text.match_indices(['\r', '\n']).filter(|(at, _)| !text[*at..].starts_with("\r\n"));
    let starts = [0].into_iter().chain(ends.map(|(at, _)| at + 1));
    starts.map(|start| (start, text[start..].split(['\r', '\n']).next().unwrap_or_default()))
}

fn records(text: &str, separator: char) -> impl Iterator<Item = csv::Result<StringRecord>> {
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(separator as u8).has_headers(false).flexible(true);
    reader.from_reader(text.as_bytes()).into_records()
}

/// The cells of one line, as they would be if its quotes meant nothing.
fn bare_cells(line: &str, separator: char) -> impl Iterator<Item = &str> {
    line.split(separator).map(|cell| cell.trim_matches(|each: char| each == '"' || each.is_whitespace()))
}

impl Header {
    fn find(text: &str) -> Result<Self> {
        for (line, (offset, cells)) in (1..).zip(lines(text)) {
            let has =
                |separator, name| bare_cells(cells, separator).any(|cell| cell.eq_ignore_ascii_case(name));
            if let Some(separator) =
                SEPARATORS.into_iter().find(|each| has(*each, "key") && has(*each, "value"))
            {
                return Ok(Self { line, offset, separator });
            }
        }
        bail!(
            "a row must name the columns `key` and `value`, with a comma, a semicolon or a tab between them"
        )
    }
}

/// The text from the header on, in a form that the CSV reader cannot misread. Left to itself, the reader takes a quote
/// after a space for text, takes all the rows after a stray quote for one field, and does not count empty lines.
fn tidy_quotes(text: &str, header: &Header) -> Result<String> {
    let edges = [header.separator, '\r', '\n'];
    let is_space = |each: char| each.is_whitespace() && !edges.contains(&each);
    let (mut rest, mut tidy) = (&text[header.offset..], String::new());
    while !rest.is_empty() {
        rest = rest.trim_start_matches(is_space);
        let (opens, mut is_quoted) = (rest.starts_with('"'), false);
        let length = rest.find(|each| {
            is_quoted ^= opens && each == '"';
            if opens { !is_quoted && each != '"' } else { edges.contains(&each) }
        });
        let (field, after) = rest.split_at(length.unwrap_or(rest.len()));
        let after = after.trim_start_matches(is_space);
        if is_quoted || !(after.is_empty() || after.starts_with(edges)) {
            let line = lines(&text[..text.len() - rest.len()]).count();
            bail!("a quote opens a field on line {line}, and none closes it at that field's end");
        }
        let (edge, after) = after.split_at(if after.starts_with("\r\n") { 2 } else { after.len().min(1) });
        tidy.extend([if field.is_empty() { "\"\"" } else { field }, edge]);
        rest = after;
    }
    Ok(tidy)
}

impl Columns {
    fn of(header: &StringRecord, separator: char) -> Result<Self> {
        let place = |name: &str| match Vec::from_iter(
            (0..header.len()).filter(|at| header[*at].trim().eq_ignore_ascii_case(name)),
        )[..]
        {
            [only] => Ok(only),
            [one, other, ..] => {
                bail!("columns {} and {} are both named `{name}`: rename one", one + 1, other + 1)
            }
            [] => {
                bail!("the names of the columns are quoted as one cell: give `key` and `value` a column each")
            }
        };
        let columns = Self { count: header.len(), key: place("key")?, value: place("value")?, separator };
        ensure!(
            columns.is_one_row(header),
            "a quoted name of a column goes on into a row. Remove the stray quote"
        );
        Ok(columns)
    }

    /// The key that `line` would book, if it could be a row by itself. Dates and `c/o Acme` are not taken for keys.
    fn key_in<'a>(&self, line: &'a str) -> Option<&'a str> {
        bare_cells(line, self.separator).nth(self.value).filter(|value| !value.is_empty())?;
        let key = bare_cells(line, self.separator).nth(self.key)?;
        let (namespace, _) = key.split_once('/')?;
        let is_prose = namespace.contains(' ') || namespace.len() == 1 && key.contains(' ');
        (!is_prose && namespace.contains(char::is_alphabetic)).then_some(key)
    }

    /// A stray quote that a later row happens to close, as `53"` does, makes sound CSV with one record for several rows.
    fn is_one_row(&self, record: &StringRecord) -> bool {
        let text = Vec::from_iter(record).join(&self.separator.to_string());
        let mut keys = lines(&text).filter_map(|(_, line)| self.key_in(line));
        !text.contains(['\r', '\n']) || keys.all(|key| record.get(self.key).map(str::trim) == Some(key))
    }

    /// `twin` is an earlier row with the same key.
    fn booking(&self, record: &StringRecord, key: &str, twin: Option<usize>) -> Result<(Key, Value)> {
        ensure!(
            record.len() == self.count,
            "it has {} fields, and the header has {}",
            record.len(),
            self.count
        );
        if let Some(twin) = twin.filter(|_| !key.is_empty()) {
            bail!("row {twin} has the same key");
        }
        let key = Key::new(key)?;
        client::check_bookable(&key)?;
        ensure!(!record[self.value].is_empty(), "its value is empty: name the load");
        Ok((key, record[self.value].parse()?))
    }
}

#[cfg(test)]
mod tests {
    use encoding_rs::{UTF_8, WINDOWS_1252};

    use super::*;

    /// Each row's number and its booking or its fault, or else why the file is refused.
    fn shown(bytes: impl AsRef<[u8]>) -> String {
        let show = |row: SheetRow| match row.booking {
            Ok((key, value)) => format!("{} {key}={value}", row.number),
            Err(why) => format!("{} invalid: {why}", row.number),
        };
        match read(bytes.as_ref(), UTF_8) {
            Ok(rows) => Vec::from_iter(rows.into_iter().map(show)).join("; "),
            Err(why) => format!("refused: {why}"),
        }
    }

    #[track_caller]
    fn assert_starts(bytes: impl AsRef<[u8]>, start: &str) {
        assert!(shown(&bytes).starts_with(start), "{}", shown(&bytes));
    }

    #[test]
    fn spaces_around_a_field_or_its_quotes_do_not_count() {
        for sheet in ["key,value\nd/1 ,L4\n", "key, value\n d/1, \"L4\" \n", "KEY,Value\n\"d/1\u{a0}\",L4\t"]
        {
            assert_eq!(shown(sheet), "2 d/1=L4");
        }
    }

    #[test]
    fn an_accent_that_is_saved_apart_from_its_letter_makes_no_other_key() {
        assert_eq!(shown("key,value\nd/e\u{301},L1\nd/é,L2"), "2 d/é=L1; 3 invalid: row 2 has the same key");
    }

    #[test]
    fn a_row_or_a_header_with_no_one_meaning_books_nothing() {
        assert_starts("key,value\nd/1,\n", "2 invalid: its value is empty");
        assert_starts("key,value\nd/1,L1, two pallets\n", "2 invalid: it has 3 fields");
        assert!(shown("key,value\nd/1\u{200b},L1\n").contains("invisible character"));
        assert_starts("key,value,Value\nd/2,L3,1200\n", "refused: columns 2 and 3 are both named `value`");
        assert_starts("dock/0,L0\nkey,value\ndock/1,L1\n", "refused: row 1 looks like a booking");
        assert_starts("slot,load\nd/1,L1\n", "refused: a row must name the columns");
    }

    #[test]
    fn separators_titles_and_blank_rows_change_only_the_rows_numbers() {
        for (separator, end) in [(",", "\n"), (";", "\r\n"), ("\t", "\r")] {
            let sheet = |rows: &[&str]| shown(rows.join(end).replace(',', separator));
            assert_eq!(
                sheet(&["\"Week 3,", "1/20/2027,Acme", "", "key,value", ",", "", "d/1,L1", ",", " "]),
                "7 d/1=L1"
            );
            assert_eq!(sheet(&["sep=,", "key,value", "d/1,L1"]), "2 d/1=L1");
        }
        assert_eq!(shown("key;value\nd/1;1,5 t"), "2 d/1=1,5 t");
    }

    #[test]
    fn text_that_is_not_utf_8_is_decoded_as_marked_or_named_and_is_otherwise_refused_by_line() {
        let utf_16 = "\u{feff}key\tvalue\r\nd/5\tMüller\r\n".encode_utf16().flat_map(u16::to_le_bytes);
        assert_eq!(shown(Vec::from_iter(utf_16)), "2 d/5=Müller");
        let legacy = b"key,value\r\nd/5,M\xfcller\r\n";
        assert_starts(legacy, "refused: line 2 is not UTF-8 text. Save the sheet as \"CSV UTF-8\"");
        assert_eq!(read(legacy, WINDOWS_1252).unwrap().remove(0).booking.unwrap().1.to_string(), "Müller");
    }

    #[test]
    fn a_field_may_have_several_lines_unless_two_of_them_could_be_rows() {
        let address = "\"Gate 4\nc/o Acme, Inc.\nJoliet, IL\"";
        assert_eq!(shown(format!("key,value,to\r\nd/1,L1,{address}\r\nd/2,L2,\r\n")), "2 d/1=L1; 3 d/2=L2");
        assert_eq!(shown("key,value\nd/1,\"a, b\nc\""), "2 d/1=a, b\nc");
        assert_eq!(shown("value,key\n\"a\nb\",d/1"), "2 d/1=a\nb");
        for swallowing in [
            "key,value\r\nd/1,\"L1\rd/2,L2 53\"",
            "value,key\n\"L1,d/1\nL2 53\",d/2",
            "key,value\nd/1,\"\nd/2,53\"",
        ] {
            assert_starts(swallowing, "refused: a quoted field in row 2 goes on");
        }
    }

    #[test]
    fn a_quote_that_opens_a_field_must_close_it() {
        assert_eq!(shown("\u{feff}\"key\",value\n\"d/1\",\"b,\n\"\"c\"\"\"\r\n"), "2 d/1=b,\n\"c\"");
        assert_eq!(shown("key,value,note\nd/1,53\" trailer,\"\""), "2 d/1=53\" trailer");
        for broken in ["a,\"b\nc,d\n", "a,\"b\nc,\"d\"\n", "\"a\"b", "\"a\"\""] {
            assert_starts(format!("key,value\r\n{broken}"), "refused: a quote opens a field on line 2,");
        }
    }
}
