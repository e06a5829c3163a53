//! Looks up every transaction that was left undecided, and writes the answer into its history. There the checker
//! holds it against all that was read: one that is in must be wholly there, and one that is out must leave no trace.

use std::fs;
use std::time::Duration;

use anyhow::{Result, bail};
use client::{Client, Fate, Outcome, Ticket};
use futures::{StreamExt, TryStreamExt, stream};
use load::history::{LookedUp, Record};
use tokio::time::{Instant, sleep};

use super::PATIENCE;
use super::traffic::Traffic;

const AT_ONCE: usize = 16;

/// Returns how many it looked up.
pub async fn settle(client: &Client, traffic: &Traffic) -> Result<usize> {
    const TICKET: &str = "\"ticket\":";
    let text = fs::read_to_string(traffic.history())?;
    let (undecided, decided): (Vec<_>, Vec<_>) = text.lines().partition(|line| line.contains(TICKET));
    let settle = async |line: &&str| {
        let mut record: Record = serde_json::from_str(line)?;
        for attempt in &mut record.attempts {
            let Some(ticket) = &attempt.ticket else { continue };
            attempt.looked_up = Some(look_up(client, ticket.parse()?).await?);
        }
        anyhow::Ok(serde_json::to_string(&record)?)
    };
    let settled: Vec<_> =
        stream::iter(&undecided).map(settle).buffer_unordered(AT_ONCE).try_collect().await?;
    let lines = decided.into_iter().chain(settled.iter().map(String::as_str));
    fs::write(traffic.history(), lines.flat_map(|line| [line, "\n"]).collect::<String>())?;
    Ok(settled.len())
}

/// The log must be moving, so that the transaction's window closes.
pub async fn look_up(client: &Client, ticket: Ticket) -> Result<LookedUp> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match client.look_up(ticket).await {
            Ok(ref fate @ Fate::Included(ref receipt)) if fate.outcome() == Outcome::Committed => {
                return Ok(LookedUp::In(receipt.position().height.0.try_into()?));
            }
            Ok(Fate::Undecided) | Err(_) if Instant::now() < deadline => sleep(Duration::from_secs(1)).await,
            last @ (Ok(Fate::Undecided) | Err(_)) => bail!("transaction {ticket} stays undecided: {last:?}"),
            Ok(_) => return Ok(LookedUp::Out),
        }
    }
}
