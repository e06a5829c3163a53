//! What a batch will take of memory, as far as its request shows before its rows are expanded.

use super::BatchRequest;
use crate::json::json;
use crate::sheet::reader::heading_bytes;
use crate::sheet::row::BOOKINGS_MAX;

/// One booking's order, forecast and result, beside its text.
const BOOKING_BYTES: usize = 3 << 10;
/// So many copies of a booking's text are held at once.
const TEXT_COPIES: usize = 5;
/// One cell of a workbook, in its grid and in its row's details, beside its text.
const CELL_BYTES: usize = 256;
/// A small workbook may unpack to the most that is allowed.
pub const UNPACKING_BYTES: usize = 64 << 20;

impl BatchRequest {
    /// That of a batch whose workbook, if any, has been unpacked.
    pub(super) fn expanded_bytes(&self) -> usize {
        let (rows, text) = match &self.csv {
            Some(csv) => {
                let rows = csv.split(['\r', '\n']).filter(|line| !line.is_empty()).count().min(BOOKINGS_MAX);
                // Every row's details repeat the names of its columns.
                let headings = heading_bytes(self.cells(csv), self.choices());
                (rows, csv.len() + rows * headings)
            }
            None => (self.appointments.len(), json(&self.appointments).len()),
        };
        let weeks = self.weeks.unwrap_or(1).clamp(1, super::WEEKS_MAX) as usize;
        let cells = self.grid.as_ref().map_or(0, |grid| grid.cell_count());
        (rows * weeks).min(BOOKINGS_MAX) * BOOKING_BYTES + weeks * text * TEXT_COPIES + cells * CELL_BYTES
    }
}
