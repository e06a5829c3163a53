//! What the writes of a transaction of protocol version 1 prove about doors. A broker could write any record in its own namespace, so only cells
//! count, and only cells of the length that the facility's plan then had keep others from a door.

use async_recursion::async_recursion as boxed;
use client::Client;
use proofs::provenance::{Held, ReceiptFile};
use proofs::row::Row;
use proofs::{BadProof, Height, Key, Time};

use crate::model::old_keys;
use crate::model::site::Published;
use crate::model::time::Minute;
use crate::replay::frozen::Recorded;
use crate::{Appointment, State};

/// A receipt for the last write to `key` in the block at `height`, if there is one. If that transaction booked or moved an
/// appointment, the receipt also proves its facility's plan.
#[boxed]
pub async fn receipt(
    client: &Client,
    key: &Key,
    height: Height,
) -> Result<Option<ReceiptFile>, client::Error> {
    let plan = |writes: &[Row]| Some(old_keys::plan_key(&booked_in(writes).ok()?.first()?.facility));
    client.receipt_with(key, height, plan).await
}

fn booked_in(writes: &[Row]) -> Result<Vec<Recorded>, BadProof> {
    let records = writes.iter().filter(|row| row.value.is_some() && old_keys::is_record(&row.key));
    let is_sound =
        |recorded: &Recorded| recorded.record.state == State::Cancelled || recorded.is_held_by(writes);
    let recorded: Option<Vec<_>> = records.map(|row| Recorded::parse(row).filter(is_sound)).collect();
    let recorded =
        recorded.ok_or(BadProof("it tells of an appointment whose door its transaction did not take"))?;
    Ok(recorded.into_iter().filter(|recorded| recorded.record.state == State::Booked).collect())
}

/// Whether `plan` has the appointment's door, and cells like its own. Those that were past by `now` kept the length
/// that they had then.
fn is_cut_by(recorded: &Recorded, plan: Row, now: Minute) -> bool {
    let length = recorded.record.cell_minutes;
    Published::parse(&recorded.facility, plan).is_some_and(|Published { schedule, .. }| {
        let is_cut_so = |cell: Minute| cell > now || schedule.cell_minutes_at(cell) == length;
        schedule.doors.contains(&recorded.door)
            && schedule.cell_minutes() == length
            && recorded.span.cells(length).all(is_cut_so)
    })
}

/// The appointments that one transaction booked or moved, in a block of that `time`. It is an error if `writes` have a
/// record that is unsound, that lacks any of its cells, or that the plan in the `premise` does not bear out.
pub fn appointments_in(
    writes: &[Row],
    time: Time,
    premise: Option<&(Key, Held)>,
) -> Result<Vec<Appointment>, BadProof> {
    let mut proved = Vec::new();
    for recorded in booked_in(writes)? {
        let plan = premise.filter(|(key, _)| *key == old_keys::plan_key(&recorded.facility));
        let (_, plan) = plan.ok_or(BadProof("it tells of an appointment, and lacks its facility's plan"))?;
        match plan {
            Held::Row(Some(plan)) if is_cut_by(&recorded, plan.clone(), Minute::of_block(time)) => {}
            Held::Row(_) => {
                return Err(BadProof("it tells of an appointment in cells that its facility did not use"));
            }
            Held::Unknown => {
                return Err(BadProof(
                    "it lacks the plan that would prove its door: ask for the appointment's receipt again",
                ));
            }
        }
        let shown = recorded.record.show(None);
        if !proved.contains(&shown) {
            proved.push(shown);
        }
    }
    Ok(proved)
}
