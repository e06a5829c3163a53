//! `harborline appointment import`, and `book` for several weeks.

use std::collections::{BTreeMap, BTreeSet};
use std::io::stdout;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use freight::typed::{is_relative, with_date};
use freight::{Appointment, AppointmentRequest, Batch, BatchRequest, BatchRow, RowResult, StopChange};
use operator::remote::Unsettled;

use super::{mapping, when};
use crate::cli::kv::sheet::{File, exit_code, table, text_cell};
use crate::cli::kv::{HowOnce, Remote};

/// Progress is told after so many bookings.
const STEP: usize = 500;
/// A sheet is synced in one request, since any row may wait for any other to move.
const SYNC_TIME_MAX: Duration = Duration::from_secs(900);

#[derive(Debug, clap::Args)]
pub struct Import {
    #[command(flatten)]
    file: File,
    /// Book each row in this many weeks running
    #[arg(long)]
    weeks: Option<u32>,
    /// Make each row's load and stop match: book, move, edit or leave alone, and cancel a row whose status is Cancelled
    #[arg(long, conflicts_with_all = ["weeks", "request_key"])]
    sync: bool,
    /// Move a stop even if that gives up an approval
    #[arg(long, requires = "sync")]
    give_up_approval: bool,
    /// Ask again for times that a facility's owner has evicted, moved or stranded
    #[arg(long, requires = "sync")]
    rebook: bool,
    #[command(flatten)]
    mapping: mapping::Flags,
    /// Book a row even if its load has an appointment at that facility that no row describes
    #[arg(long)]
    second_door: bool,
    #[command(flatten)]
    how: HowOnce,
}

impl Import {
    pub fn run(self) -> ExitCode {
        let Self { file, weeks, sync, give_up_approval, rebook, mapping, second_door, how } = self;
        how.run(|gateway| {
            let (csv, xlsx) = file.read(|bytes, encoding| match table::is_workbook(bytes) {
                true => Ok((None, Some(BASE64_STANDARD.encode(bytes)))),
                false => Ok((Some(table::decode(bytes, encoding)?), None)),
            })?;
            let (dry_run, layout) = (file.dry_run, mapping.request()?);
            let request = BatchRequest {
                csv,
                xlsx,
                weeks,
                dry_run,
                sync,
                give_up_approval,
                rebook,
                second_door,
                ..layout.clone()
            };
            let code = match sync {
                true => send(&how.how.whose.gateway()?.waiting(SYNC_TIME_MAX), request, &how),
                false => send(gateway, request, &how),
            };
            code.inspect(|_| mapping.save(&layout))
        })
    }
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
    request.limit = (!request.dry_run && !request.sync).then_some(STEP);
    let mut rows = Vec::new();
    let ended = loop {
        match gateway.send::<Batch>("POST", "/v1/appointment-batches", how.request_key.as_deref(), &request) {
            Ok(Ok(batch)) => {
                if rows.is_empty() && !batch.left_out.is_empty() {
                    let names =
                        Vec::from_iter(batch.left_out.iter().map(|name| format!("{name:?}"))).join(", ");
                    warn!(
                        "These columns are left out: {names}. To show one to the facility's owner, name it in --share. To keep one for your own firm, name it in --private."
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
    _ = print(&rows, &request, how);
    ended.map_err(|why| {
        Unsettled(format!("Not confirmed, but for {} bookings: {why}. Run this again.", rows.len()))
    })?;
    // A stop that is out of step has a door that is of no use, or not the one that it asks for.
    let result = |row: &BatchRow| if row.out_of_step { RowResult::Taken } else { row.result };
    let is_saved = |row: &BatchRow| row.result <= RowResult::Done || row.adopted && !request.dry_run;
    Ok(exit_code(rows.iter().map(result).max().unwrap_or(RowResult::Booked), rows.iter().any(is_saved)))
}

fn print(rows: &[BatchRow], request: &BatchRequest, how: &HowOnce) -> Result<()> {
    if how.how.json {
        rows.iter().for_each(|row| say!("{}", serde_json::json!(row)));
        return Ok(());
    }
    let mut out = csv::Writer::from_writer(stdout());
    let heads: &[_] = match request.sync {
        true => &[
            "row",
            "load",
            "stop",
            "result",
            "change",
            "id",
            "facility",
            "door",
            "start",
            "differences",
            "message",
        ],
        false => &["row", "week", "result", "id", "facility", "door", "start", "load", "message"],
    };
    out.write_record(heads)?;
    let mut counts = BTreeMap::<_, usize>::new();
    for BatchRow {
        row, week, load: named, stop, result, change, differences, message, appointment, ..
    } in rows.iter().cloned()
    {
        let standing = appointment.as_ref().filter(|it| it.state.holds_door());
        let provisos = [
            Some(message).filter(|words| !words.is_empty()),
            standing.and_then(|it| Some(format!("Not firm: {}.", it.condition()?))),
            standing
                .filter(|_| !request.sync)
                .and_then(|it| Some(format!("Stranded: {}.", it.stranded.as_ref()?))),
        ];
        let message = text_cell(&Vec::from_iter(provisos.into_iter().flatten()).join(" "));
        let Appointment { id, facility, door, start, load, .. } = appointment.unwrap_or_default();
        let place = [id, facility, door, start].map(|text| text_cell(&text));
        if let Some(stop) = stop {
            let differences =
                text_cell(&Vec::from_iter(differences.iter().map(ToString::to_string)).join("; "));
            out.serialize((
                row,
                text_cell(&named),
                text_cell(&stop),
                result,
                change,
                place,
                differences,
                message,
            ))?;
        } else {
            out.serialize((row, week, result, place, text_cell(&load.unwrap_or(named)), message))?;
        }
        *counts.entry((result, change.filter(|_| result != RowResult::Taken))).or_default() += 1;
    }
    out.flush()?;
    let counts = Vec::from_iter(counts.iter().map(|((result, change), count)| match change {
        Some(StopChange::None) => format!("{count} unchanged"),
        Some(change) if request.dry_run => format!("{count} to be {change}"),
        Some(change) => format!("{count} {change}"),
        None => format!("{count} {result}"),
    }));
    if rows.len() > 1 {
        warn!("In all: {}.", counts.join(", "));
    }
    Ok(())
}
