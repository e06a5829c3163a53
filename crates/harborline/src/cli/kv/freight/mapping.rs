//! How one firm's export is laid out: by flags, or by a file that saves them.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use freight::{BatchRequest, DateOrder};
use serde::{Deserialize, Serialize};

#[derive(Debug, clap::Args)]
pub struct Flags {
    /// A file that --save-mapping has made. Any of the next six flags takes the place of what it says
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// Take a field from a column that has another heading, as in --column 'load=Order #'
    #[arg(long, value_name = "FIELD=HEADING")]
    #[arg(value_parser = |text: &str| text.split_once('=').map(|(field, heading)| (field.trim().to_lowercase(), heading.to_owned())).ok_or("write it as in load=Order"))]
    column: Vec<(String, String)>,
    /// How to read a date such as 01/12/27: mdy, dmy or ymd [default: refuse any that has two meanings]
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
    /// Put these columns in the details, which the facility's owner can read [default: none]
    #[arg(long, value_name = "COLUMNS")]
    share: Vec<String>,
    /// Keep these columns with the appointment, for your own firm alone [default: none]
    #[arg(long, value_name = "COLUMNS")]
    private: Vec<String>,
    /// These columns do not bear on a booking, though their names suggest a time zone, a door, an end or a status
    #[arg(long, value_name = "COLUMNS")]
    ignore: Vec<String>,
    /// Which sheet of a workbook [default: its only one]
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// Save all of that in a new file, once the spreadsheet has been read by it
    #[arg(long, value_name = "FILE")]
    save_mapping: Option<PathBuf>,
}

/// These are fields of a [`BatchRequest`], so a program can send the same file.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Mapping {
    columns: BTreeMap<String, String>,
    date_order: Option<DateOrder>,
    share: Vec<String>,
    private: Vec<String>,
    ignore: Vec<String>,
    sheet: Option<String>,
}

/// Each of `lists` is a line of CSV, so a name that has a comma goes in double quotes. With no list, the names are those `saved`.
fn names(lists: &[String], saved: Vec<String>) -> Result<Vec<String>> {
    let mut names = if lists.is_empty() { saved } else { Vec::new() };
    for list in lists {
        for line in csv::ReaderBuilder::new().has_headers(false).from_reader(list.as_bytes()).records() {
            names.extend(line?.iter().map(str::to_owned));
        }
    }
    Ok(names)
}

impl Flags {
    /// A request that has only the mapping.
    pub fn request(&self) -> Result<BatchRequest> {
        let read = |file: &PathBuf| {
            let parse = || {
                freight::typed::json::parse(home::read_text(file)?.as_bytes()).map_err(|why| anyhow!("{why}"))
            };
            parse().with_context(|| format!("nothing changed: cannot read {}", file.display()))
        };
        let saved: Mapping = self.mapping.as_ref().map(read).transpose()?.unwrap_or_default();
        Ok(BatchRequest {
            columns: saved.columns.into_iter().chain(self.column.iter().cloned()).collect(),
            date_order: self.date_order.or(saved.date_order),
            share: names(&self.share, saved.share)?,
            private: names(&self.private, saved.private)?,
            ignore: names(&self.ignore, saved.ignore)?,
            sheet: self.sheet.clone().or(saved.sheet),
            ..BatchRequest::default()
        })
    }

    /// A file that cannot be saved does not change what has become of the rows, so it is only warned of.
    pub fn save(&self, request: &BatchRequest) {
        let Some(file) = &self.save_mapping else { return };
        let BatchRequest { columns, date_order, share, private, ignore, sheet, .. } = request.clone();
        let text =
            serde_json::to_string_pretty(&Mapping { columns, date_order, share, private, ignore, sheet });
        match home::write_new(file, (text.expect("it is JSON") + "\n").as_bytes()) {
            Ok(()) => warn!("Saved the mapping. Next time, give just --mapping {}.", file.display()),
            Err(why) => warn!("The mapping is not saved: {why:#}"),
        }
    }
}
