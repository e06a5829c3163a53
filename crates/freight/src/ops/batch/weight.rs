//! What a batch will take of memory, as far as its request shows before anything is unpacked or expanded.

use super::BatchRequest;
use crate::json::json;
use crate::sheet::row::BOOKINGS_MAX;

/// One booking's order, forecast and result, beside its text.
const BOOKING_BYTES: usize = 3 << 10;
/// So many copies of a booking's text are held at once.
const TEXT_COPIES: usize = 4;
/// A small workbook may unpack to the most that is allowed.
const WORKBOOK_BYTES: usize = 64 << 20;

impl BatchRequest {
    pub(super) fn expanded_bytes(&self) -> usize {
        let (rows, text) = match (&self.xlsx, &self.csv) {
            (Some(_), _) => return BOOKINGS_MAX * BOOKING_BYTES + WORKBOOK_BYTES,
            (_, Some(csv)) => (csv.split(['\r', '\n']).filter(|line| !line.is_empty()).count(), csv.len()),
            _ => (self.appointments.len(), json(&self.appointments).len()),
        };
        let weeks = self.weeks.unwrap_or(1).clamp(1, super::WEEKS_MAX) as usize;
        (rows * weeks).min(BOOKINGS_MAX) * BOOKING_BYTES + weeks * text * TEXT_COPIES
    }
}
