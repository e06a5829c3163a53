//! `harborline appointment import`, and `book` for several weeks.

use std::collections::{BTreeMap, BTreeSet};
use std::io::stdout;
use std::process::ExitCode;

use anyhow::Result;
use freight::typed::{is_relative, with_date};
use freight::{Appointment, AppointmentRequest, Batch, BatchRequest, BatchRow, RowResult};
use operator::remote::Unsettled;

use super::when;
use crate::cli::kv::sheet::{File, exit_code, table, text_cell};
use crate::cli::kv::{HowOnce, Remote};

/// Progress is told after so many bookings.
const STEP: usize = 500;

#[derive(Debug, clap::Args)]
pub struct Import {
    #[command(flatten)]
    file: File,
    /// Book each row in this many weeks running
    #[arg(long)]
    weeks: Option<u32>,
    /// Put these columns in the details, which the facility's owner can read [default: none]
    #[arg(long, value_name = "COLUMNS")]
    share: Vec<String>,
    /// These columns do not bear on a booking, though their names suggest a time zone, a door, an end or a status
    #[arg(long, value_name = "COLUMNS")]
    ignore: Vec<String>,
    /// Book a row even if its load has an appointment at that facility that no row describes
    #[arg(long)]
    second_door: bool,
    #[command(flatten)]
    how: HowOnce,
}

impl Import {
    pub fn run(self) -> ExitCode {
        let Self { file, weeks, share, ignore, second_door, how } = self;
        how.run(|gateway| {
            let (csv, dry_run) = (Some(file.read(table::decode)?), file.dry_run);
            let (share, ignore) = (names(&share)?, names(&ignore)?);
            send(
                gateway,
                BatchRequest { csv, weeks, dry_run, share, ignore, second_door, ..BatchRequest::default() },
                &how,
            )
        })
    }
}

/// Each of `lists` is a line of CSV, so a name that has a comma goes in double quotes.
fn names(lists: &[String]) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for list in lists {
        for line in csv::ReaderBuilder::new().has_headers(false).from_reader(list.as_bytes()).records() {
            names.extend(line?.iter().map(str::to_owned));
        }
    }
    Ok(names)
}

pub fn series(
    gateway: &Remote,
    mut request: AppointmentRequest,
    (weeks, second_door): (Option<u32>, bool),
    dry_run: bool,
    how: &HowOnce,
) -> Result<ExitCode> {
    let may_differ = [&request.start].into_iter().chain(&request.latest_start).any(|time| is_relative(time));
    // Each row says so if there is no such facility.
    let zone = may_differ.then(|| when::zone_of(gateway, &request.facility).ok()).flatten();
    for time in [&mut request.start].into_iter().chain(&mut request.latest_start) {
        zone.iter().for_each(|zone| when::warn_of_another_date(time, zone));
        *time = with_date(time, when::today());
    }
    let batch = BatchRequest {
        appointments: vec![request],
        weeks,
        second_door,
        dry_run,
        alone: weeks.is_none(),
        ..BatchRequest::default()
    };
    how.unless_reworded(may_differ, send(gateway, batch, how))
}

fn send(gateway: &Remote, mut request: BatchRequest, how: &HowOnce) -> Result<ExitCode> {
    // A dry run must see every row, to tell which want the same door.
    request.limit = (!request.dry_run).then_some(STEP);
    let mut rows = Vec::new();
    let ended = loop {
        match gateway.send::<Batch>("POST", "/v1/appointment-batches", how.request_key.as_deref(), &request) {
            Ok(Ok(batch)) => {
                if rows.is_empty() && !batch.left_out.is_empty() {
                    let names =
                        Vec::from_iter(batch.left_out.iter().map(|name| format!("{name:?}"))).join(", ");
                    warn!(
                        "These columns are left out: {names}. To show one to the facility's owner, name it in --share."
                    );
                }
                rows.extend(batch.rows);
                if rows.len() >= batch.total {
                    let answered =
                        BTreeSet::from_iter(rows.iter().map(|it: &BatchRow| (it.row, it.week))).len();
                    let why = "a facility was made between two steps, so some rows were left out";
                    break if answered < batch.total { Err(why.into()) } else { Ok(()) };
                }
                warn!("{} of {} done", rows.len(), batch.total);
                request.offset = rows.len();
            }
            Err(refusal) if rows.is_empty() => return Err(refusal),
            Err(why) => break Err(format!("{why:#}")),
            Ok(Err(why)) => break Err(why.to_string()),
        }
    };
    rows.sort_by_key(|it| (it.row, it.week));
    // The exit code must tell the truth even if no one reads the words.
    _ = print(&rows, how);
    ended.map_err(|why| {
        Unsettled(format!("Not confirmed, but for {} bookings: {why}. Run this again.", rows.len()))
    })?;
    let results = rows.iter().map(|row| row.result);
    Ok(exit_code(
        results.clone().max().unwrap_or(RowResult::Booked),
        results.min() == Some(RowResult::Booked),
    ))
}

fn print(rows: &[BatchRow], how: &HowOnce) -> Result<()> {
    if how.how.json {
        rows.iter().for_each(|row| say!("{}", serde_json::json!(row)));
        return Ok(());
    }
    let mut out = csv::Writer::from_writer(stdout());
    out.write_record(["row", "week", "result", "id", "facility", "door", "start", "load", "message"])?;
    for BatchRow { row, week, load: named, result, message, appointment, .. } in rows.iter().cloned() {
        let standing = appointment.as_ref().filter(|it| it.state.holds_door());
        let provisos = [
            Some(message).filter(|words| !words.is_empty()),
            standing.and_then(|it| Some(format!("Not firm: {}.", it.condition()?))),
            standing.and_then(|it| Some(format!("Stranded: {}.", it.stranded.as_ref()?))),
        ];
        let message = Vec::from_iter(provisos.into_iter().flatten()).join(" ");
        let Appointment { id, facility, door, start, load, .. } = appointment.unwrap_or_default();
        out.serialize((
            row,
            week,
            result,
            [id, facility, door, start, load.unwrap_or(named), message].map(|text| text_cell(&text)),
        ))?;
    }
    out.flush()?;
    let mut counts = BTreeMap::<_, usize>::new();
    rows.iter().for_each(|row| *counts.entry(row.result).or_default() += 1);
    let counts = Vec::from_iter(counts.iter().map(|(result, count)| format!("{count} {result}")));
    if rows.len() > 1 {
        warn!("In all: {}.", counts.join(", "));
    }
    Ok(())
}
