//! What a transaction's writes prove about doors. A broker can write any record in its own namespace, so only cells
//! count, and only cells of the length that the facility's plan then had keep others from a door.

use client::Client;
use proofs::provenance::{Held, ReceiptFile};
use proofs::row::Row;
use proofs::{BadProof, Height, Key, Time};

use crate::appointment::Placed;
use crate::facility::Published;
use crate::time::Minute;
use crate::{Appointment, State, keys};

/// What a receipt shows of an appointment that its transaction booked or moved.
#[derive(Clone, Debug, PartialEq)]
pub enum Shown {
    /// It had its door.
    Held(Appointment),
    /// It had its cells, and the plan that would show them to be the facility's cannot be had.
    Unknown(Appointment),
}

/// A receipt for the last write to `key` in the block at `height`, if there is one. If that transaction booked or moved an
/// appointment, the receipt also proves its facility's plan.
pub async fn receipt(
    client: &Client,
    key: &Key,
    height: Height,
) -> Result<Option<ReceiptFile>, client::Error> {
    let plan = |writes: &[Row]| Some(keys::plan(&booked_in(writes).ok()?.first()?.facility));
    client.receipt_with(key, height, plan).await
}

fn booked_in(writes: &[Row]) -> Result<Vec<Placed>, BadProof> {
    let records = writes.iter().filter(|row| row.value.is_some() && keys::is_record(&row.key));
    let is_sound = |placed: &Placed| placed.record.state == State::Cancelled || placed.is_held_by(writes);
    let placed: Option<Vec<_>> = records.map(|row| Placed::parse(row).filter(is_sound)).collect();
    let placed =
        placed.ok_or(BadProof("it tells of an appointment whose door its transaction did not take"))?;
    Ok(placed.into_iter().filter(|placed| placed.record.state == State::Booked).collect())
}

/// Whether `plan` has the appointment's door, and cells like its own. Those that were past by `now` kept the length
/// that they had then.
fn is_cut_by(placed: &Placed, plan: Row, now: Minute) -> bool {
    let length = placed.record.cell_minutes;
    Published::parse(&placed.facility, plan).is_some_and(|Published { schedule, .. }| {
        let is_cut_so = |cell: Minute| cell > now || schedule.cell_minutes_at(cell) == length;
        schedule.doors.contains(&placed.door)
            && schedule.cell_minutes() == length
            && placed.span.cells(length).all(is_cut_so)
    })
}

/// The appointments that one transaction booked or moved, in a block of that `time`. It is an error if `writes` have a
/// record that is unsound, that lacks any of its cells, or that the plan in the `premise` does not bear out.
pub fn appointments_in(
    writes: &[Row],
    time: Time,
    premise: Option<&(Key, Held)>,
) -> Result<Vec<Shown>, BadProof> {
    let mut proved = Vec::new();
    for placed in booked_in(writes)? {
        let plan = premise.filter(|(key, _)| *key == keys::plan(&placed.facility));
        let (_, plan) = plan.ok_or(BadProof("it tells of an appointment, and lacks its facility's plan"))?;
        let appointment = placed.record.clone().show(None);
        let shown = match plan {
            Held::Row(Some(plan)) if is_cut_by(&placed, plan.clone(), Minute::of_block(time)) => {
                Shown::Held(appointment)
            }
            Held::Row(_) => {
                return Err(BadProof("it tells of an appointment in cells that its facility did not use"));
            }
            Held::Unknown => Shown::Unknown(appointment),
        };
        if !proved.contains(&shown) {
            proved.push(shown);
        }
    }
    Ok(proved)
}
