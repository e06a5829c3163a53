//! One row of a batch, whether it is booked alone or with others: its request key, and its patience in an overload.

use std::sync::OnceLock;
use std::time::Duration;

use client::Error::{Overloaded, Unsettled};
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep};

use crate::ops::booking::Order;
use crate::ops::write::Ask;
use crate::{Appointment, Error, Saved};

pub(super) const AT_ONCE: usize = 256;
/// How long after a batch's first refusal for overload its rows are still tried again. A burst's limit is lifted well within this.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(15);

/// What booking an order came to. In a dry run, one that is free has no height.
pub(super) type Outcome = Result<Saved<Appointment>, Error>;

/// Runs `row` again whenever it is refused for overload, until `gives_up_at`, which the batch's first refusal sets. Refusals come
/// at once, so a moment's overload would otherwise fail all the rows that are left.
pub(super) async fn outwait_overload<'a, T>(
    gives_up_at: &OnceLock<Instant>,
    row: impl Fn() -> BoxFuture<'a, Result<T, Error>>,
) -> Result<T, Error> {
    while gives_up_at.get().is_none_or(|at| Instant::now() < *at) {
        match client::with_retry_after(row()).await {
            (Err(Error::Client(Overloaded { .. } | Unsettled { .. })), Some(wait)) => {
                let now = Instant::now();
                sleep(wait.min(*gives_up_at.get_or_init(|| now + OVERLOAD_PATIENCE) - now)).await;
            }
            (outcome, _) => return outcome,
        }
    }
    // Only this last refusal tells the batch's caller when to come back.
    row().await
}

/// A row's key follows from what it asks for, so a sheet that is sorted or added to books nothing twice.
pub(super) fn key_of_row(order: &Order, batch_key: Option<&str>) -> Result<Option<String>, Error> {
    let (parsed, batch_key) =
        (ask_of_row(order, None)?.parsed, batch_key.map(client::RequestKey::parse).transpose()?);
    Ok(batch_key.map(|key| proofs::Hash::of("row of a batch", &(key.as_str(), parsed)).to_string()))
}

pub(super) fn ask_of_row<'a>(order: &Order, row_key: Option<&'a str>) -> Result<Ask<'a>, Error> {
    Ok(Ask::of(row_key, &order.canonical())?.booking_several())
}
