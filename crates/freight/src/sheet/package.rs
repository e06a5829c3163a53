//! The parts of an .xlsx file: bounds on what reading them may take, and what a sheet says besides its cells' values.

use std::collections::BTreeSet;
use std::io::{self, BufReader, Cursor, Read};

use quick_xml::XmlVersion;
use quick_xml::events::{BytesStart, Event};
use zip::ZipArchive;

use crate::Error;
use crate::error::require;
use crate::sheet::grid::Place;

/// A small file can unpack to gigabytes.
const UNPACKED_BYTES_MAX: u64 = 128 << 20;
/// The reader of cells gives each style its own copy of a font's name and of a format, and each sheet one of its part's name.
const COPIED_BYTES_MAX: usize = 128 << 20;
const ENTRY_BYTES: usize = 1024;
const SMALL_ENTRY_BYTES: usize = 128;
/// What that reader keeps: styles, sheets, and small entries.
const COUNTED: [&[&str]; 3] =
    [&["xf"], &["sheet"], &["si", "font", "fill", "border", "numFmt", "definedName", "Relationship"]];

pub struct Package<'a>(ZipArchive<Cursor<&'a [u8]>>);

#[derive(Default)]
pub struct Layout {
    /// Whether each cell of the sheet's part, in order, has a formula.
    pub has_formula: Vec<bool>,
    /// Whether the file's writer asks that its formulas be calculated once it is opened.
    pub is_uncalculated: bool,
    /// The first and the last cell of each merged range.
    pub merged: Vec<[Place; 2]>,
    /// The same for each formula that fills several cells. Only the first has the formula.
    pub arrays: Vec<[Place; 2]>,
    pub hidden_rows: BTreeSet<u32>,
}

pub fn unreadable(why: impl std::fmt::Display) -> Error {
    let why = why.to_string();
    Error::Invalid(format!(
        "the workbook cannot be read ({why:.200}). Save it as .xlsx with no password, or as CSV"
    ))
}

fn attribute(element: &BytesStart, name: &str) -> Option<String> {
    let found =
        element.attributes().with_checks(false).flatten().find(|it| it.key.local_name().as_ref() == name)?;
    Some(found.normalized_value(XmlVersion::Implicit1_0).ok()?.into())
}

fn is_set(element: &BytesStart, name: &str) -> bool {
    attribute(element, name).is_some_and(|value| ["1", "true"].contains(&&*value))
}

/// From `G3`.
fn place(address: &str) -> Option<Place> {
    let (letters, row) = address.split_at(address.find(|each: char| !each.is_ascii_uppercase())?);
    let column = letters.bytes().take(4).fold(0, |sum, letter| sum * 26 + u32::from(letter - b'A') + 1);
    Some((row.parse::<u32>().ok()?.checked_sub(1)?, column.checked_sub(1)?))
}

fn range(element: &BytesStart) -> Option<[Place; 2]> {
    attribute(element, "ref")?.split_once(':').and_then(|(first, last)| Some([place(first)?, place(last)?]))
}

impl<'a> Package<'a> {
    /// Refuses a file that would take too much memory.
    pub fn open(file: &'a [u8]) -> Result<Self, Error> {
        let (mut package, mut left) =
            (Self(ZipArchive::new(Cursor::new(file)).map_err(unreadable)?), UNPACKED_BYTES_MAX);
        for nth in 0..package.0.len() {
            let mut part = package.0.by_index(nth).map_err(unreadable)?.take(left);
            left -= io::copy(&mut part, &mut io::sink()).map_err(unreadable)?;
            require!(left > 0, "the workbook unpacks to over {} MiB: split it", UNPACKED_BYTES_MAX >> 20);
        }
        // Which part has what is for the file to say, so all are counted. One that is no XML fails the reader of cells too, if that needs it.
        let (mut counts, mut longest) = ([0; COUNTED.len()], [0; 2]);
        for nth in 0..package.0.len() {
            _ = package.visit(nth, |name, element| {
                COUNTED.iter().position(|it| it.contains(&name)).into_iter().for_each(|at| counts[at] += 1);
                let copied =
                    [&["name", "numFmt"][..], &["Relationship"]].iter().position(|it| it.contains(&name));
                copied.into_iter().for_each(|at| longest[at] = element.len().max(longest[at]));
            });
        }
        let ([styles, sheets, small], [style, link]) = (counts, longest);
        let each =
            [(styles, ENTRY_BYTES + 2 * style), (sheets, ENTRY_BYTES + 2 * link), (small, SMALL_ENTRY_BYTES)];
        require!(
            each.iter().all(|(count, bytes)| bytes.saturating_mul(*count) <= COPIED_BYTES_MAX),
            "the workbook has too many cell styles, sheets or texts, or too long a name for one. Copy its cells to a new one, or \
             save it as CSV"
        );
        Ok(package)
    }

    /// The parts whose names, in lower case, pass the `test`.
    fn find(&mut self, test: impl Fn(&str) -> bool) -> Vec<usize> {
        let mut name = |nth| {
            self.0.by_index_raw(nth).ok().map(|it| String::from_utf8_lossy(it.name_raw()).to_lowercase())
        };
        let names = Vec::from_iter((0..).map_while(&mut name));
        Vec::from_iter((0..names.len()).filter(|nth| test(&names[*nth].replace('\\', "/"))))
    }

    /// Shows `each` every element of a part, with its name.
    fn visit(&mut self, part: usize, mut each: impl FnMut(&str, &BytesStart)) -> Result<(), Error> {
        let mut xml =
            quick_xml::Reader::from_reader(BufReader::new(self.0.by_index(part).map_err(unreadable)?));
        xml.config_mut().check_end_names = false;
        let mut buffer = Vec::new();
        loop {
            match xml.read_event_into(&mut buffer).map_err(unreadable)? {
                Event::Start(element) | Event::Empty(element) => {
                    each(element.local_name().as_ref(), &element)
                }
                Event::Eof => return Ok(()),
                _ => {}
            }
            buffer.clear();
        }
    }

    fn visit_named(&mut self, path: &str, each: impl FnMut(&str, &BytesStart)) -> Result<(), Error> {
        let part = self.find(|name| name == path.to_lowercase()).pop();
        self.visit(part.ok_or_else(|| unreadable("a part is missing"))?, each)
    }

    /// The part to which the part at `path` has a link that is `wanted`.
    fn linked(&mut self, path: &str, wanted: impl Fn(&BytesStart) -> bool) -> Result<String, Error> {
        let ((folder, name), mut target) =
            (path.split_at(path.rfind('/').map_or(0, |slash| slash + 1)), None);
        self.visit_named(&format!("{folder}_rels/{name}.rels"), |_, link| {
            target = wanted(link).then(|| attribute(link, "Target")).flatten().or(target.take());
        })?;
        let target = target.ok_or_else(|| unreadable("a link is missing"))?;
        Ok(target.strip_prefix('/').map_or_else(|| format!("{folder}{target}"), Into::into))
    }

    pub fn layout(&mut self, sheet: &str) -> Result<Layout, Error> {
        let is_book =
            |link: &BytesStart| attribute(link, "Type").is_some_and(|it| it.ends_with("/officeDocument"));
        let (book, mut layout, mut id) = (self.linked("", is_book)?, Layout::default(), None);
        self.visit_named(&book, |name, element| match name {
            "sheet" if id.is_none() && attribute(element, "name").as_deref() == Some(sheet) => {
                id = attribute(element, "id")
            }
            "calcPr" => layout.is_uncalculated = is_set(element, "fullCalcOnLoad"),
            _ => {}
        })?;
        let (path, mut row) = (self.linked(&book, |link| id.is_some() && attribute(link, "Id") == id)?, 0u32);
        let mut last = String::new();
        self.visit_named(&path, |name, element| {
            match name {
                "row" => {
                    row = attribute(element, "r")
                        .and_then(|it| it.parse().ok())
                        .unwrap_or(row.saturating_add(1));
                    layout.hidden_rows.extend(row.checked_sub(1).filter(|_| is_set(element, "hidden")));
                }
                "c" => layout.has_formula.push(false),
                // Rules for formats and for input have formulas too.
                "f" if last == "c" => {
                    layout.has_formula.last_mut().into_iter().for_each(|it| *it = true);
                    layout.arrays.extend(
                        range(element).filter(|_| attribute(element, "t").as_deref() != Some("shared")),
                    );
                }
                "mergeCell" => layout.merged.extend(range(element)),
                _ => {}
            }
            name.clone_into(&mut last);
        })?;
        Ok(layout)
    }
}
