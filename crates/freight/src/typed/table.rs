//! CSV, as a spreadsheet or a person saves it. Every row under the header that is not blank becomes a record, or else the
//! whole text is refused.

use std::collections::HashSet;

use csv::StringRecord;

use super::Reading;

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

/// The rows of a sheet, with the spaces around each cell removed.
pub struct Table {
    pub header: StringRecord,
    /// Each with its number, as a spreadsheet counts them.
    pub rows: Vec<(usize, StringRecord)>,
    reading: Reading,
}

/// Given the cells of one line under the required columns, and all of its cells, says whether that line could be a row by itself.
pub type RowTest<'a> = &'a dyn Fn(&[&str], &[&str]) -> bool;

/// The row that names the columns. Whatever is above it is a title.
struct Header {
    /// From 1.
    line: usize,
    /// Where its line starts in the text.
    offset: usize,
    separator: char,
}

/// Case does not count in the name of a column, and a space may stand for `_`.
fn is_named(cell: &str, name: &str) -> bool {
    cell.trim().replace(' ', "_").eq_ignore_ascii_case(&name.replace(' ', "_"))
}

/// What is the same in `load_type`, `LoadType` and `Load-Type *`. A unit, as in `Load $`, makes another column.
fn letters(name: &str) -> impl Iterator<Item = char> {
    name.chars()
        .filter(|each| each.is_alphanumeric() || "$€£%,;|".contains(*each))
        .flat_map(char::to_lowercase)
}

fn is_named_loosely(cell: &str, name: &str) -> bool {
    letters(cell).eq(letters(name))
}

fn column(header: &StringRecord, name: &str, reading: Reading) -> Result<Option<usize>, String> {
    let find = |test: fn(&str, &str) -> bool| {
        Vec::from_iter((0..header.len()).filter(|at| test(&header[*at], name)))
    };
    let mut found = find(is_named);
    if found.is_empty() && reading == Reading::Present {
        found = find(is_named_loosely);
    }
    match found[..] {
        [one, other, ..] => {
            Err(format!("columns {} and {} are both named `{name}`: rename one", one + 1, other + 1))
        }
        ref found => Ok(found.first().copied()),
    }
}

fn in_words(names: &[&str]) -> String {
    let (last, others) = names.split_last().expect("some columns are required");
    format!("`{}` and `{last}`", others.join("`, `"))
}

/// How a row is told from a title or a header.
struct Shape<'a> {
    header: &'a StringRecord,
    required: &'a [&'a str],
    /// Where each of those is.
    columns: Vec<usize>,
    is_row: RowTest<'a>,
    reading: Reading,
}

impl<'a> Shape<'a> {
    fn new(
        header: &'a StringRecord,
        required: &'a [&str],
        is_row: RowTest<'a>,
        reading: Reading,
    ) -> Result<Self, String> {
        let joined = || {
            format!(
                "the names of the columns are quoted as one cell: give {} a column each",
                in_words(required)
            )
        };
        let columns = required.iter().map(|name| column(header, name, reading)?.ok_or_else(joined));
        Ok(Self { header, required, columns: columns.collect::<Result<_, _>>()?, is_row, reading })
    }

    /// The first required cell, if `all` could be a row by itself.
    fn row_of(&self, all: &[&str]) -> Option<String> {
        let cells: Vec<_> = self.columns.iter().map(|at| all.get(*at).copied()).collect::<Option<_>>()?;
        (self.is_row)(&cells, all).then(|| cells[0].to_owned())
    }

    /// Refuses a `record` that is above the header, and could be a row. A line such as `Printed`, a time and `Page 1` could not be,
    /// where rows give their minutes.
    fn check_title(&self, number: usize, record: &StringRecord) -> Result<(), String> {
        let all = Vec::from_iter(record.iter().map(str::trim));
        let is_bare = all.iter().filter(|cell| !cell.is_empty()).count() == self.required.len()
            && self.header.iter().any(|name| is_named(name, "minutes"));
        match self.row_of(&all) {
            Some(_) if !is_bare || self.reading == Reading::Former => Err(format!(
                "row {number} looks like a booking, but is above the row that names the columns. Move it down"
            )),
            _ => Ok(()),
        }
    }

    /// The table whose header is the row `first`.
    fn table(
        &self,
        first: usize,
        records: impl Iterator<Item = Result<(usize, StringRecord), String>>,
        rows_max: usize,
    ) -> Result<Table, String> {
        // Two exports in one file need not have their columns in one order.
        let names_in = |record: &StringRecord| {
            Vec::from_iter(record.iter().map(|cell| String::from_iter(letters(cell))))
        };
        let names = names_in(self.header);
        let known = HashSet::<_>::from_iter(names.iter().filter(|name| !name.is_empty()));
        let is_other_header = |record: &StringRecord| {
            record.iter().any(|cell| self.required.iter().any(|name| is_named_loosely(cell, name))) && {
                let its = names_in(record);
                // A booking's details may be such words as Load and Day.
                let is_booking = || {
                    self.row_of(&Vec::from_iter(record.iter().map(str::trim))).is_some()
                        && !self.columns.iter().any(|at| known.contains(&its[*at]))
                };
                its != names
                    && HashSet::<_>::from_iter(&its).intersection(&known).count() > 1
                    && !is_booking()
            }
        };
        let (mut header, mut rows) = (self.header.clone(), Vec::new());
        for record in records {
            let (number, mut record) = record?;
            if self.reading == Reading::Present && is_other_header(&record) {
                return Err(format!(
                    "row {number} names the columns again, and not as row {first} does. Put the rows from there on in a sheet of their own"
                ));
            }
            // Spaces around a cell cannot be seen in a spreadsheet, so they do not count.
            record.trim();
            if !record.iter().all(str::is_empty) {
                rows.push((number, record));
            }
            if rows.len() > rows_max {
                return Err(format!("a batch has at most {rows_max} bookings: split it"));
            }
        }
        header.trim();
        Ok(Table { header, rows, reading: self.reading })
    }
}

impl Table {
    /// The header is the first line that names all of the `required` columns. Reading stops with a refusal past `rows_max`.
    pub fn read(
        text: &str,
        required: &[&str],
        is_row: RowTest,
        rows_max: usize,
        reading: Reading,
    ) -> Result<Self, String> {
        let found @ Header { separator, .. } = Header::find(text, required, reading)?;
        let (title, table) = (&text[..found.offset], tidy_quotes(text, &found)?);
        let mut records = records(&table, separator).map(|record| record.map_err(|why| why.to_string()));
        let header = records.next().ok_or("the header cannot be read")??;
        let shape = &Shape::new(&header, required, is_row, reading)?;
        let row_in = |line: &str| shape.row_of(&Vec::from_iter(bare_cells(line, separator)));
        // A stray quote that a later row happens to close, as `53"` does, makes sound CSV with one record for several rows.
        let is_one_row = |record: &StringRecord, width: Option<usize>| {
            let text = Vec::from_iter(record).join(&separator.to_string());
            // The lines of a row that has a line break in a cell are all short, whatever their cells look like.
            if reading == Reading::Present
                && width == Some(record.len())
                && lines(&text).all(|(_, line)| line.split(separator).count() < record.len())
            {
                return true;
            }
            let rows = Vec::from_iter(lines(&text).filter_map(|(_, line)| row_in(line)));
            let is_own = |first: &String| record.get(shape.columns[0]).map(str::trim) == Some(first);
            !text.contains(['\r', '\n']) || rows.len() <= 1 && rows.iter().all(is_own)
        };
        if !is_one_row(&header, None) {
            return Err("a quoted name of a column goes on into a row. Remove the stray quote".into());
        }
        for (number, (_, line)) in (1..).zip(lines(title)) {
            let quoted = self::records(line, separator).flatten().take(1);
            for record in [StringRecord::from_iter(bare_cells(line, separator))].into_iter().chain(quoted) {
                shape.check_title(number, &record)?;
            }
        }
        // Excel takes a first line of `sep=;` as an instruction, and shows no row for it.
        let number = found.line - usize::from(title.starts_with("sep="));
        let records = (number + 1..).zip(records).map(|(number, record)| match record? {
            record if is_one_row(&record, Some(header.len())) => Ok((number, record)),
            _ => Err(format!(
                "a quoted field in row {number} goes on into what may be another row. Remove the stray quote or, if it is one \
                 field, its line break"
            )),
        });
        shape.table(number, records, rows_max)
    }

    /// The same for numbered `rows` whose cells are certain, as a workbook's are.
    pub fn of_cells(
        mut rows: impl Iterator<Item = (usize, StringRecord)>,
        required: &[&str],
        is_row: RowTest,
        rows_max: usize,
    ) -> Result<Self, String> {
        let mut title = Vec::new();
        let (number, header) = loop {
            let (number, record) =
                rows.next().ok_or_else(|| format!("a row must name the columns {}", in_words(required)))?;
            if required.iter().all(|name| record.iter().any(|cell| is_named_loosely(cell, name))) {
                break (number, record);
            }
            title.push((number, record));
        };
        let shape = Shape::new(&header, required, is_row, Reading::Present)?;
        title.iter().try_for_each(|(number, record)| shape.check_title(*number, record))?;
        // Headings may be merged over several rows, beside others that have a unit below them.
        let is_header =
            |(_, record): &(_, StringRecord)| shape.columns.iter().all(|at| record[*at] == header[*at]);
        shape.table(number, rows.skip_while(is_header).map(Ok), rows_max)
    }

    /// The index of the column `name`, of which there may not be two.
    pub fn column(&self, name: &str) -> Result<Option<usize>, String> {
        column(&self.header, name, self.reading)
    }

    /// Refuses a column whose name is one slip of the keyboard from `name`, which the sheet lacks. Shorter names than
    /// `minutes` are that near to other words.
    pub fn check_spelling(&self, name: &str) -> Result<(), String> {
        let wanted = String::from_iter(letters(name));
        let is_near = |cell: &&str| {
            let cell = String::from_iter(letters(cell).take(wanted.len() + 2));
            wanted.len() >= "minutes".len() && strsim::osa_distance(&cell, &wanted) == 1
        };
        match self.header.iter().find(is_near) {
            Some(cell) if self.reading == Reading::Present && self.column(name)?.is_none() => Err(format!(
                "the column `{cell:.60}` may mean `{name}` or a detail: give it that name, or one that is less like it"
            )),
            _ => Ok(()),
        }
    }

    /// Refuses a `record` that has not one cell for each column.
    pub fn check_width(&self, record: &StringRecord) -> Result<(), String> {
        let (has, needs) = (record.len(), self.header.len());
        if has == needs { Ok(()) } else { Err(format!("it has {has} fields, and the header has {needs}")) }
    }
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
    fn find(text: &str, required: &[&str], reading: Reading) -> Result<Self, String> {
        let is_named = if reading == Reading::Present { is_named_loosely } else { is_named };
        let mut found: Option<Self> = None;
        for separator in SEPARATORS {
            let (mut line, mut row_end) = (0, 0);
            for (offset, cells) in lines(text) {
                if found.as_ref().is_some_and(|found| found.offset <= offset) {
                    break;
                }
                if offset < row_end {
                    continue;
                }
                let cells =
                    if reading == Reading::Present { first_row(&text[offset..], separator) } else { cells };
                (line, row_end) = (line + 1, offset + cells.len());
                if required.iter().all(|name| bare_cells(cells, separator).any(|cell| is_named(cell, name))) {
                    found = Some(Self { line, offset, separator });
                }
            }
        }
        found.ok_or_else(|| {
            format!(
                "a row must name the columns {}, with a comma, a semicolon or a tab between them",
                in_words(required)
            )
        })
    }
}

/// The first field of `text`, and the text from the separator or the line break that ends it. There is none if a quote opens
/// the field, and none closes it at its end.
fn split_field(text: &str, separator: char) -> Option<(&str, &str)> {
    let edges = [separator, '\r', '\n'];
    let is_space = |each: char| each.is_whitespace() && !edges.contains(&each);
    let text = text.trim_start_matches(is_space);
    let (opens, mut is_quoted) = (text.starts_with('"'), false);
    let length = text.find(|each| {
        is_quoted ^= opens && each == '"';
        if opens { !is_quoted && each != '"' } else { edges.contains(&each) }
    });
    let (field, after) = text.split_at(length.unwrap_or(text.len()));
    let after = after.trim_start_matches(is_space);
    (!is_quoted && (after.is_empty() || after.starts_with(edges))).then_some((field, after))
}

/// `text` up to its first line break that is in no quoted field. A title's stray quote ends with its line.
fn first_row(text: &str, separator: char) -> &str {
    let mut rest = text;
    while let Some((_, after)) = split_field(rest, separator) {
        rest = after.strip_prefix(separator).unwrap_or(after);
        if rest.len() == after.len() {
            break;
        }
    }
    &text[..text.len() - rest.len() + rest.find(['\r', '\n']).unwrap_or(rest.len())]
}

/// The text from the header on, in a form that the CSV reader cannot misread. Left to itself, the reader takes a quote
/// after a space for text, takes all the rows after a stray quote for one field, and does not count empty lines.
fn tidy_quotes(text: &str, header: &Header) -> Result<String, String> {
    let (mut rest, mut tidy) = (&text[header.offset..], String::new());
    while !rest.is_empty() {
        let (field, after) = split_field(rest, header.separator).ok_or_else(|| {
            let line = lines(&text[..text.len() - rest.len()]).count();
            format!("a quote opens a field on line {line}, and none closes it at that field's end")
        })?;
        let (edge, after) = after.split_at(if after.starts_with("\r\n") { 2 } else { after.len().min(1) });
        tidy.extend([if field.is_empty() { "\"\"" } else { field }, edge]);
        rest = after;
    }
    Ok(tidy)
}
