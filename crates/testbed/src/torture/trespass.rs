//! One broker books a slot in an open namespace and one in a held, and another writes over both.
//!
//! The holder must hear who took the open one, and where in the log. It must keep the held one.

use std::time::Duration;

use anyhow::{Context, Result};
use client::Broker;
use proofs::{Height, Key, Position, Value};
use tokio::time::{sleep, timeout};

use super::PATIENCE;

const REST: Duration = Duration::from_millis(500);

pub struct Neighbours {
    holder: Broker,
    rival: Broker,
    seed: u64,
    /// The held slots that were booked.
    held: Vec<Key>,
    /// The open slot that the holder is yet to hear of: when it was booked, and where it was taken.
    unheard: Option<(Key, Height, Position)>,
    pub heard: u64,
    violations: Vec<String>,
}

impl Neighbours {
    pub fn new(holder: Broker, rival: Broker, seed: u64) -> Self {
        Self { holder, rival, seed, held: Vec::new(), unheard: None, heard: 0, violations: Vec::new() }
    }

    /// Goes on for ever, and may be cancelled at any point.
    pub async fn quarrel(&mut self) -> Result<()> {
        for number in 0u64.. {
            sleep(REST).await;
            let key = |space| format!("{space}/trespass/s{}-{number}", self.seed).parse::<Key>();
            let (open, held) = (key("dock")?, key("held")?);
            let booking = self.holder.request().put(&[row(&open, "holder")?, row(&held, "holder")?]).await;
            let Some(booked) = booking.ok().and_then(|done| done.position) else { continue };
            self.held.push(held.clone());

            // The second carries a true proof that the slot was free, from just before it was booked.
            let theft = [row(&held, "rival")?];
            _ = self.rival.request().put(&theft).await;
            let before = self.rival.client().vouched_place(booked.height.previous());
            _ = self.rival.request().submit(before, &[], &theft).await;
            let taking = self.rival.request().put(&[row(&open, "rival")?]).await;
            self.unheard = taking.ok().and_then(|done| Some((open, booked.height, done.position?)));
            self.receive().await;
        }
        Ok(())
    }

    /// An error is no answer.
    async fn receive(&mut self) {
        while let Some((key, booked_at, taken)) = &self.unheard {
            let booked_at = self.holder.client().vouched_place(*booked_at);
            let (news, rival) = (self.holder.displaced(key.clone(), booked_at).await, self.rival.id().await);
            let (Ok(news), Ok(rival)) = (news, rival) else {
                sleep(REST).await;
                continue;
            };
            let told = news.map(|news| (news.row.writer.broker, news.row.position));
            if told != Some((rival, *taken)) {
                self.violations
                    .push(format!("{key} was taken at {taken:?}, and its holder was told {told:?}"));
            }
            (self.unheard, self.heard) = (None, self.heard + 1);
        }
    }

    pub async fn violations(&mut self) -> Result<Vec<String>> {
        timeout(PATIENCE, self.receive()).await.context("a broker is not told who took its slot")?;
        let own: Value = "holder".parse()?;
        for keys in self.held.chunks(64) {
            let rows = self.holder.client().get(keys, Height(0)).await?.rows;
            let lost = keys.iter().zip(rows).filter(|(_, row)| row.value() != Some(&own));
            self.violations.extend(lost.map(|(key, _)| format!("{key} is no longer its holder's")));
        }
        Ok(std::mem::take(&mut self.violations))
    }
}

fn row(key: &Key, value: &str) -> Result<(Key, Option<Value>)> {
    Ok((key.clone(), Some(value.parse()?)))
}
