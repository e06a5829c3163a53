//! What a transaction's writes prove about doors. A broker can write any record in its own namespace, so only cells count.

use proofs::BadProof;
use proofs::row::Row;

use crate::appointment::Placed;
use crate::{Appointment, State, keys};

/// The appointments that one transaction booked or moved, each with the length of its cells in minutes. It is an error
/// if `writes` have a record that is unsound, or that lacks any of its cells.
pub fn appointments_in(writes: &[Row]) -> Result<Vec<(Appointment, u32)>, BadProof> {
    let mut proved = Vec::new();
    for row in writes.iter().filter(|row| row.value.is_some() && keys::is_record(&row.key)) {
        let is_sound = |placed: &Placed| placed.record.state == State::Cancelled || placed.is_held_by(writes);
        let Some(Placed { record, .. }) = Placed::parse(row).filter(is_sound) else {
            return Err(BadProof("it tells of an appointment whose door its transaction did not take"));
        };
        let each = (record.clone().show(None), record.cell_minutes);
        if record.state == State::Booked && !proved.contains(&each) {
            proved.push(each);
        }
    }
    Ok(proved)
}
