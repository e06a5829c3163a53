//! CSV, as a spreadsheet or a person saves it. Every row under the header that is not blank becomes a record, or else the
//! whole text is refused.

use csv::StringRecord;

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

/// The rows of a sheet, with the spaces around each cell removed.
pub struct Table {
    pub header: StringRecord,
    /// Each with its number, as a spreadsheet counts them.
    pub rows: Vec<(usize, StringRecord)>,
}

/// Given the cells of one line under the required columns, says whether that line could be a row by itself.
pub type RowTest<'a> = &'a dyn Fn(&[&str]) -> bool;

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
    cell.trim().replace(' ', "_").eq_ignore_ascii_case(name)
}

fn column(header: &StringRecord, name: &str) -> Result<Option<usize>, String> {
    match Vec::from_iter((0..header.len()).filter(|at| is_named(&header[*at], name)))[..] {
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

impl Table {
    /// The header is the first line that names all of the `required` columns. Reading stops with a refusal past `rows_max`.
    pub fn read(text: &str, required: &[&str], is_row: RowTest, rows_max: usize) -> Result<Self, String> {
        let found @ Header { separator, .. } = Header::find(text, required)?;
        let (title, table) = (&text[..found.offset], tidy_quotes(text, &found)?);
        let mut records = records(&table, separator).map(|record| record.map_err(|why| why.to_string()));
        let mut header = records.next().ok_or("the header cannot be read")??;
        let joined = || {
            format!(
                "the names of the columns are quoted as one cell: give {} a column each",
                in_words(required)
            )
        };
        let columns = required
            .iter()
            .map(|name| column(&header, name)?.ok_or_else(joined))
            .collect::<Result<Vec<_>, _>>()?;
        let row_in = |line: &str| {
            let cells = Vec::from_iter(bare_cells(line, separator));
            let cells: Vec<_> = columns.iter().map(|at| cells.get(*at).copied()).collect::<Option<_>>()?;
            is_row(&cells).then(|| cells[0].to_owned())
        };
        // A stray quote that a later row happens to close, as `53"` does, makes sound CSV with one record for several rows.
        let is_one_row = |record: &StringRecord| {
            let text = Vec::from_iter(record).join(&separator.to_string());
            let rows = Vec::from_iter(lines(&text).filter_map(|(_, line)| row_in(line)));
            let is_own = |first: &String| record.get(columns[0]).map(str::trim) == Some(first);
            !text.contains(['\r', '\n']) || rows.len() <= 1 && rows.iter().all(is_own)
        };
        if !is_one_row(&header) {
            return Err("a quoted name of a column goes on into a row. Remove the stray quote".into());
        }
        if let Some(above) = lines(title).position(|(_, line)| row_in(line).is_some()) {
            let row = above + 1;
            return Err(format!(
                "row {row} looks like a booking, but is above the row that names the columns. Move it down"
            ));
        }

        // Excel takes a first line of `sep=;` as an instruction, and shows no row for it.
        let (first, mut rows) = (found.line + usize::from(!title.starts_with("sep=")), Vec::new());
        for (number, record) in (first..).zip(records) {
            let mut record = record?;
            if !is_one_row(&record) {
                return Err(format!(
                    "a quoted field in row {number} goes on into what may be another row. Remove the stray quote or, if it is \
                     one field, its line break"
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
        Ok(Self { header, rows })
    }

    /// The index of the column `name`, of which there may not be two.
    pub fn column(&self, name: &str) -> Result<Option<usize>, String> {
        column(&self.header, name)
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
    fn find(text: &str, required: &[&str]) -> Result<Self, String> {
        for (line, (offset, cells)) in (1..).zip(lines(text)) {
            let has = |separator, name| bare_cells(cells, separator).any(|cell| is_named(cell, name));
            if let Some(separator) =
                SEPARATORS.into_iter().find(|each| required.iter().all(|name| has(*each, name)))
            {
                return Ok(Self { line, offset, separator });
            }
        }
        Err(format!(
            "a row must name the columns {}, with a comma, a semicolon or a tab between them",
            in_words(required)
        ))
    }
}

/// The text from the header on, in a form that the CSV reader cannot misread. Left to itself, the reader takes a quote
/// after a space for text, takes all the rows after a stray quote for one field, and does not count empty lines.
fn tidy_quotes(text: &str, header: &Header) -> Result<String, String> {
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
            return Err(format!(
                "a quote opens a field on line {line}, and none closes it at that field's end"
            ));
        }
        let (edge, after) = after.split_at(if after.starts_with("\r\n") { 2 } else { after.len().min(1) });
        tidy.extend([if field.is_empty() { "\"\"" } else { field }, edge]);
        rest = after;
    }
    Ok(tidy)
}
