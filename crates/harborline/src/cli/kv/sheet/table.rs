//! From a CSV file, as a spreadsheet or a person saves it, to keys and values. Every row under the header that is not
//! blank becomes a [`SheetRow`], or else the whole file is refused.

use std::collections::HashMap;

use anyhow::{Error, Result, bail, ensure};
use encoding_rs::Encoding;
use freight::typed::{Reading, Table};
use proofs::{Key, Value};
use unicode_normalization::UnicodeNormalization;

pub struct SheetRow {
    /// As a spreadsheet counts them.
    pub number: usize,
    pub key: String,
    /// What to book, or why the row is invalid.
    pub booking: Result<(Key, Value)>,
}

/// Whether a file starts as .xlsx or as .xls does. Its name does not tell, since programs export text as .xls too.
pub fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0")
}

/// A byte order mark, which Excel writes for UTF-8 and UTF-16, overrules `encoding`.
pub fn decode(bytes: &[u8], encoding: &'static Encoding) -> Result<String> {
    ensure!(!is_workbook(bytes), "it is a workbook. Save its sheet as \"CSV UTF-8\"");
    let (text, encoding, is_malformed) = encoding.decode(bytes);
    if let Some(at) = text.find(|each| each == '\0' || is_malformed && each == char::REPLACEMENT_CHARACTER) {
        bail!(
            "line {} is not {} text. Save the sheet as \"CSV UTF-8\", or name its encoding, as in --encoding windows-1252",
            text[..at].replace("\r\n", "\n").split(['\r', '\n']).count(),
            encoding.name()
        );
    }
    Ok(text.into())
}

pub fn read(bytes: &[u8], encoding: &'static Encoding) -> Result<Vec<SheetRow>> {
    let table = Table::read(
        &decode(bytes, encoding)?,
        &["key", "value"],
        &|cells, _| is_booking(cells),
        usize::MAX,
        Reading::Present,
    )
    .map_err(Error::msg)?;
    let [keys, values] =
        ["key", "value"].map(|name| table.column(name).ok().flatten().expect("it is required"));
    let (mut rows, mut first_with_key) = (Vec::new(), HashMap::new());
    for (number, record) in &table.rows {
        let key = String::from_iter(record.get(keys).unwrap_or_default().nfc());
        let first = *first_with_key.entry(key.clone()).or_insert(number);
        let booking = || {
            table.check_width(record).map_err(Error::msg)?;
            ensure!(first == number || key.is_empty(), "row {first} has the same key");
            let key = Key::new(&key)?;
            client::check_bookable(&key)?;
            ensure!(!record[values].is_empty(), "its value is empty: name the load");
            Ok((key, record[values].parse()?))
        };
        rows.push(SheetRow { number: *number, booking: booking(), key });
    }
    Ok(rows)
}

/// Whether `cells` could be a key and a value. Dates and `c/o Acme` are not taken for keys.
fn is_booking(cells: &[&str]) -> bool {
    let is_namespace = |(namespace, _): (&str, _)| {
        let is_prose = namespace.contains(' ') || namespace.len() == 1 && cells[0].contains(' ');
        !is_prose && namespace.contains(char::is_alphabetic)
    };
    !cells[1].is_empty() && cells[0].split_once('/').is_some_and(is_namespace)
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
