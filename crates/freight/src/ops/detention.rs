//! A line for each visit, with its lateness and its detention. Both firms work those out from the same marks.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::replay::appointment::DECLINED;
use crate::{Appointment, Piece, Search, text_cell};

/// Two hours is the custom.
const FREE_MINUTES_DEFAULT: u32 = 120;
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
    /// The search that finds its visits: the holder's own, or those of a facility's owner.
    pub fn search(&self) -> Search {
        let (from, to) = (Some(self.from.clone()), self.to.clone().or(Some(self.from.clone())));
        Search { from, to, all: true, ..Search::default() }
    }

    /// The lines of a `piece` of that search. One that names no holder is that of the `broker` that asks.
    pub fn csv(&self, broker: &str, piece: &Piece) -> String {
        let (mut csv, headings) = (csv::Writer::from_writer(Vec::new()), COLUMNS.map(String::from));
        let lines = piece.listed.appointments.iter().map(|visit| self.line(visit, broker));
        for line in piece.is_first.then_some(headings).into_iter().chain(lines) {
            csv.write_record(line).expect("a vector takes any bytes");
        }
        String::from_utf8(csv.into_inner().expect("a vector takes any bytes")).expect("it is text")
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
            if visit.stranded.as_deref() == Some(DECLINED) {
                "declined".into()
            } else {
                visit.state.to_string()
            },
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
