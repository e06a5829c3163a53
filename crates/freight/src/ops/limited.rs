//! The rows of a batch that conflict with each other: at a facility that has a daily limit, or for one load.
//!
//! Such a booking conflicts with any other of its broker's, or of its load's, in the same pages, so only one commits in each
//! block. Rows for neighbouring days therefore share transactions, and those go in turn. Each row still has its own id,
//! record and marker, exactly as if it had been booked by itself.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use client::Error::{Overloaded, Unsettled};
use client::{Ending, MarkerPlace, Tx};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use proofs::claims::TAKES_MAX;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::fetch::loader::Loader;
use crate::model::ask::Decision;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::rules::booking::Booking;
use crate::rules::doors::{Placing, Spot};
use crate::rules::order::{Order, ask_of_row};
use crate::rules::taking::joined;
use crate::sheet::row::key_of_row;
use crate::{Appointment, Error, Freight, Saved};

/// An order, after the number by which the caller knows it.
type Row<'a> = (usize, &'a Order);

/// What the rows of one batch have in common.
#[derive(Clone, Copy)]
pub struct Limited<'a> {
    pub freight: &'a Freight,
    pub request_key: Option<&'a str>,
    pub gives_up_at: &'a OnceLock<Instant>,
}

impl<'a> Limited<'a> {
    /// Books those rows of `groups` that are new, that fit, and that would conflict with each other. The rest get no outcome, and
    /// must be sent by themselves, which finds an earlier result or stores a refusal.
    pub async fn book(self, groups: Vec<Vec<Row<'a>>>) -> BTreeMap<usize, Outcome> {
        let groups = groups.into_iter().filter(|group| group.len() > 1);
        // Groups differ in size, so they share one bound on their reads.
        let readers = &Semaphore::new(AT_ONCE);
        let turns = Vec::from_iter(groups.map(|group| self.book_in_turn(group, readers).boxed()));
        stream::iter(turns).buffer_unordered(AT_ONCE).concat().await.into_iter().collect()
    }

    async fn book_in_turn(self, rows: Vec<Row<'a>>, readers: &Semaphore) -> Vec<(usize, Outcome)> {
        let (mut left, mut outcomes) = (self.bookable(rows, readers).await, Vec::new());
        while !left.is_empty() {
            let turn = &Vec::from_iter(left.drain(..left.len().min(TAKES_MAX)));
            match outwait_overload(self.gives_up_at, || self.book_together(turn).boxed()).await {
                Ok(booked) => outcomes.extend(booked),
                Err(Error::Client(trouble)) => match trouble.ending() {
                    Ending::Failed => break,
                    // It may yet commit, so no later try could give these rows a definite failure.
                    Ending::Unknown => {
                        let doubt = Error::from(trouble).of_one_part();
                        outcomes.extend(turn.iter().map(|(number, _)| (*number, Err(doubt.clone()))));
                        break;
                    }
                    _ => {}
                },
                // A day has filled up, or another run is ahead, so many more rows may need no turn.
                Err(_) => left = self.bookable(left, readers).await,
            }
        }
        outcomes
    }

    /// Those of `rows` that would each be booked now, if no other were.
    async fn bookable(self, rows: Vec<Row<'a>>, readers: &Semaphore) -> Vec<Row<'a>> {
        let mut looks = Vec::new();
        for &(_, order) in &rows {
            let look = async move {
                let _turn = readers.acquire().await;
                outwait_overload(self.gives_up_at, move || self.is_bookable(order).boxed()).await
            };
            looks.push(look.boxed());
        }
        let answers: Vec<_> = stream::iter(looks).buffered(AT_ONCE).collect().await;
        rows.into_iter()
            .zip(answers)
            .filter(|(_, answer)| matches!(answer, Ok(true)))
            .map(|(row, _)| row)
            .collect()
    }

    async fn is_bookable(self, order: &Order) -> Result<bool, Error> {
        let body = |tx: Tx| async move {
            Ok(Decision::of(self.decide(&mut self.freight.loader(&tx), order, &[]).await?.is_some()))
        };
        Ok(matches!(self.freight.rehearse(&ask_of_row(order, None)?, body).await?, Written::Now(true, _)))
    }

    /// One transaction, with those of `rows` that can be booked. It is refused if none can.
    async fn book_together(self, rows: &[Row<'a>]) -> Result<Vec<(usize, Outcome)>, Error> {
        let body = |tx: Tx| {
            async move {
                let (mut loader, mut placed, mut planned) =
                    (self.freight.loader(&tx), Vec::new(), Vec::new());
                for (index, (_, order)) in rows.iter().enumerate() {
                    let spots = &Vec::from_iter(planned.iter().map(Placing::spot));
                    if let Some(placing) = self.decide(&mut loader, order, spots).await? {
                        placed.push(index);
                        planned.push(placing);
                    }
                }
                if planned.is_empty() {
                    return Err(Error::Conflict("none of these rows can be booked".into()));
                }
                tx.claim(joined(&Vec::from_iter(planned.iter().map(|it| it.claims.clone())))?);
                Ok(Decision::storing((placed, planned), &()))
            }
            .boxed()
        };
        let Written::Now((placed, planned), receipt) =
            self.freight.write(&ask_of_row(rows[0].1, None)?, &BY_CLAIMS, body).await?
        else {
            unreachable!("a request with no key has no marker")
        };
        let outcome = |(nth, index): (usize, usize)| {
            let (number, order) = rows[index];
            (number, planned[nth].saved(receipt.as_deref(), nth, Some(order.load.clone())))
        };
        Ok(placed.into_iter().enumerate().map(outcome).collect())
    }

    /// Writes the record and any marker of `order`, if that is new and fits after those that are `planned`.
    async fn decide(
        self,
        loader: &mut Loader<'_>,
        order: &Order,
        planned: &[Spot],
    ) -> Result<Option<Placing>, Error> {
        let tx = loader.tx;
        tx.require_fresh()?;
        let key = key_of_row(order, self.request_key)?;
        let (ask, mut marker) = (&ask_of_row(order, key.as_deref())?, None);
        if let Some(key) = &ask.key {
            marker = MarkerPlace::unused(tx, self.freight.marker_places(tx, key, ask).boxed().await?).await?;
            if marker.is_none() {
                return Ok(None);
            }
        }
        match loader.book(ask, order, planned).boxed().await {
            Ok(Decision { value: (Booking::New(placing), _), stored }) => {
                marker.map(|marker| marker.store(tx, &stored)).transpose()?;
                Ok(Some(*placing))
            }
            Err(trouble @ Error::Client(_)) => Err(trouble),
            Ok(_) | Err(_) => Ok(None),
        }
    }
}

pub const AT_ONCE: usize = 256;

/// How long after a batch's first refusal for overload its rows are still tried again. A burst's limit is lifted well within this.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(15);

/// What booking an order came to. In a dry run, one that is free has no height.
pub type Outcome = Result<Saved<Appointment>, Error>;

/// Runs `row` again whenever it is refused for overload, until `gives_up_at`, which the batch's first refusal sets. Refusals come
/// at once, so a moment's overload would otherwise fail all the rows that are left.
pub async fn outwait_overload<'a, T>(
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
