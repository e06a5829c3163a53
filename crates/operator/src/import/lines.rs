//! Rows as JSON Lines, from another system. Nothing vouches for them, so they can write no resource.
//!
//! A file may begin with `{"rows": N}`, or end with it. Then a copy that lacks a line is refused.

use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use proofs::row::Row;
use proofs::{Key, Value};
use serde::Deserialize;

use super::first_row;
use super::owners::Owners;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    key: String,
    value: String,
    broker: Option<serde_json::Value>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Count {
    rows: u64,
}

pub enum Parsed {
    /// There is none if it is to be left out.
    Row(Option<Row>),
    Count(u64),
}

pub fn parse(line: &str, owners: &Owners) -> Result<Parsed> {
    if let Ok(Count { rows }) = serde_json::from_str(line) {
        return Ok(Parsed::Count(rows));
    }
    let line: Line = serde_json::from_str(line)?;
    let name = line.broker.as_ref().map(|name| name.as_str().context("give the broker by its name"));
    let key = Key::new(&line.key)?;
    ensure!(
        !super::is_resource(&key),
        "{key} is a row of a facility or a trailer, which only the log writes. Import an export, or book it anew"
    );
    let broker = owners.place(&key, name.transpose()?)?;
    let value = Value::new(line.value)?;
    Ok(Parsed::Row(owners.keeps(&key, broker)?.then(|| first_row(key, Some(value), broker))))
}

pub fn read(path: &Path, owners: &Owners, mut found: impl FnMut(Row) -> Result<()>) -> Result<()> {
    let (shown, mut count, mut stated) = (path.display(), 0, None);
    for (number, line) in (1u64..).zip(BufReader::new(home::open_text(path)?).lines()) {
        if line.as_ref().is_ok_and(|line| line.trim().is_empty()) {
            continue;
        }
        let parsed = line.map_err(Into::into).and_then(|line| parse(&line, owners));
        match parsed.with_context(|| format!("cannot import line {number} of {shown}"))? {
            Parsed::Row(row) => {
                count += 1;
                row.map_or(Ok(()), &mut found)?;
            }
            Parsed::Count(rows) => ensure!(
                *stated.get_or_insert(rows) == rows,
                "line {number} of {shown} gives another number of rows than an earlier line: give one for the whole file"
            ),
        }
    }
    ensure!(
        count > 0,
        "{shown} is empty, as a copy that failed would be: get it again, or leave out --import to start with no rows"
    );
    let stated = stated.unwrap_or(count);
    ensure!(stated == count, "{shown} says that it has {stated} rows, and has {count}: get it again");
    Ok(())
}
