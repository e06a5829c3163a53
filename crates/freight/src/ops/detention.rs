//! A line for each visit, with its lateness and its detention. Both firms work those out from the same marks.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::error::require;
use crate::{Appointment, Appointments, Error, Search};

/// Two hours is the custom.
const FREE_MINUTES_DEFAULT: u32 = 120;
const PAGE: u32 = 5000;
/// A file is made whole in memory.
const LINES_MAX: usize = 100_000;
const COLUMNS: [&str; 17] = [
    "id",
    "facility",
    "holder",
    "load",
    "door",
    "start",
    "minutes",
    "state",
    "moved_by_owner",
    "due_at",
    "arrived_at",
    "completed_at",
    "arrival_marked_at",
    "completion_marked_at",
    "late_minutes",
    "dwell_minutes",
    "detention_minutes",
];

/// Which visits to put in a file.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Detention {
    /// The first day, by each facility's own clocks.
    #[param(example = "2027-01-04")]
    pub from: String,
    /// The last day. Without it, the first.
    pub to: Option<String>,
    /// How long a visit may take before it is detained. Without it, 120.
    #[param(maximum = 4294967295u32)]
    pub free_minutes: Option<u32>,
}

/// `text` as a cell that no spreadsheet runs as a formula.
fn text_cell(text: &str) -> String {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@']);
    let printable = text.chars().map(|it| if it.is_control() { ' ' } else { it });
    is_formula.then_some('\'').into_iter().chain(printable).collect()
}

/// Whole minutes of lateness, dwell and detention. Free time runs from the start, or from the arrival of a truck that is late.
fn minutes_of(visit: &Appointment, free_minutes: u32) -> [Option<i64>; 3] {
    let [start, came, left] = [
        visit.due_at.as_ref().or(Some(&visit.start)),
        visit.arrived_at.as_ref(),
        visit.completed_at.as_ref(),
    ]
    .map(|time| Some(time?.parse::<Timestamp>().ok()?.as_second()));
    let between = |from: Option<i64>, to: Option<i64>| Some((to? - from?).max(0) / 60);
    let counted = between(came.and(start.max(came)), left);
    [between(start, came), between(came, left), counted.map(|it| (it - i64::from(free_minutes)).max(0))]
}

impl Detention {
    /// The file, by start. `list` gives each page of a search: the holder's own, or that of a facility's owner. A line that names no
    /// holder is that of the `broker` that asks.
    pub async fn csv<F>(&self, broker: &str, list: impl Fn(Search) -> F) -> Result<String, Error>
    where
        F: Future<Output = Result<Appointments, Error>>,
    {
        let (from, to) = (Some(self.from.clone()), self.to.clone().or(Some(self.from.clone())));
        let mut search = Search { from, to, limit: Some(PAGE), ..Search::default() };
        // Each page is of its own height, so a visit that is moved meanwhile may come again. Its later line then counts.
        let (mut lines, mut places) = (Vec::new(), BTreeMap::<_, usize>::new());
        loop {
            let page = list(search.clone()).await?;
            for visit in &page.appointments {
                if let Some(earlier) = places.insert((visit.holder.clone(), visit.id.clone()), lines.len()) {
                    lines[earlier] = None;
                }
                lines.push(Some(self.line(visit, broker)));
            }
            require!(lines.len() <= LINES_MAX, "those days have over {LINES_MAX} visits: ask for fewer days");
            search.after = page.next;
            if search.after.is_none() {
                break;
            }
        }
        let mut csv = csv::Writer::from_writer(Vec::new());
        for line in [COLUMNS.map(String::from)].into_iter().chain(lines.into_iter().flatten()) {
            csv.write_record(line).expect("a vector takes any bytes");
        }
        Ok(String::from_utf8(csv.into_inner().expect("a vector takes any bytes")).expect("it is text"))
    }

    fn line(&self, visit: &Appointment, broker: &str) -> [String; COLUMNS.len()] {
        let [late, dwell, detention] = minutes_of(visit, self.free_minutes.unwrap_or(FREE_MINUTES_DEFAULT))
            .map(|minutes| minutes.map(|it| it.to_string()).unwrap_or_default());
        let time = |time: &Option<String>| time.clone().unwrap_or_default();
        [
            visit.id.clone(),
            text_cell(&visit.facility),
            text_cell(visit.holder.as_deref().unwrap_or(broker)),
            text_cell(visit.load.as_deref().unwrap_or_default()),
            text_cell(&visit.door),
            visit.start.clone(),
            visit.minutes.to_string(),
            visit.state.to_string(),
            visit.moved_by_owner.to_string(),
            visit.due_at.as_ref().unwrap_or(&visit.start).clone(),
            time(&visit.arrived_at),
            time(&visit.completed_at),
            time(&visit.arrival_marked_at),
            time(&visit.completion_marked_at),
            late,
            dwell,
            detention,
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_time_runs_from_the_start_or_from_a_late_arrival() {
        let at = |clock: &str| (!clock.is_empty()).then(|| format!("2027-01-04T{clock}:00-06:00"));
        for (came, left, minutes) in [
            ("07:00", "10:30", [Some(0), Some(210), Some(30)]),
            ("08:45", "10:30", [Some(45), Some(105), Some(0)]),
            ("08:45", "", [Some(45), None, None]),
            ("", "11:00", [None; 3]),
        ] {
            let visit = Appointment {
                start: at("08:00").unwrap(),
                arrived_at: at(came),
                completed_at: at(left),
                ..Default::default()
            };
            assert_eq!(minutes_of(&visit, 120), minutes, "{came} to {left}");
        }
    }
}
