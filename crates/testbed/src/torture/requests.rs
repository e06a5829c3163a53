//! Callers that crash in the middle of a booking, and ask again under the same request key.
//!
//! Each request offers several free choices, so doing it twice would book a second one. It must book exactly one,
//! whole, and every answer that it ever gets must name that one.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use client::{Booked, Booking, Broker, Client, Config};
use freight::{SealingKey, Secret};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use proofs::{Genesis, Height, SecretKey};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use super::PATIENCE;

const CHOICES: usize = 4;
/// How many requests a caller has under way when it crashes.
const AT_ONCE: usize = 4;

pub struct Caller {
    genesis: Arc<Genesis>,
    /// The folder that lists the newest peers, if the founders may go.
    contacts: Option<PathBuf>,
    secret: SecretKey,
    /// Its broker's sealing key, if that broker also books freight.
    sealing: Option<SealingKey>,
    seed: u64,
    pub requests: Vec<Request>,
    pub crashes: u64,
}

#[derive(Debug, Serialize)]
pub struct Request {
    name: String,
    answers: Vec<Answer>,
}

#[derive(Debug, Serialize)]
struct Answer {
    /// The choice, and the height and index at which it was booked.
    booked: Option<(usize, u64, u32)>,
    is_repeat: bool,
}

impl Caller {
    pub fn new(
        genesis: Arc<Genesis>,
        contacts: Option<PathBuf>,
        (secret, sealing): (SecretKey, Option<SealingKey>),
        seed: u64,
    ) -> Self {
        Self { genesis, contacts, secret, sealing, seed, requests: Vec::new(), crashes: 0 }
    }

    /// A client that remembers nothing.
    fn restart(&self) -> Result<Broker> {
        let contacts = self.contacts.as_deref().map(load::bench::contacts).transpose()?.unwrap_or_default();
        let broker = Client::connect(Config { contacts, ..Config::new(self.genesis.clone()) })?
            .broker(self.secret.clone());
        Ok(match &self.sealing {
            Some(sealing) => Secret::new(&self.secret, Some(sealing.clone())).guard_request_keys(broker),
            None => broker,
        })
    }

    /// Goes on for ever, and may be cancelled at any point.
    pub async fn call(&mut self) -> Result<()> {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        loop {
            let open = self.requests.iter().filter(|request| request.answers.is_empty()).count();
            for _ in open..AT_ONCE {
                let name = format!("s{}-{}", self.seed, self.requests.len());
                self.requests.push(Request { name, answers: Vec::new() });
            }
            // A life is counted from when it has found the log, which in a large federation takes a while.
            let broker = self.restart()?;
            _ = broker.client().latest().await;
            let life = Duration::from_millis(random.random_range(10..100) << random.random_range(0..6));
            let open = self.requests.iter_mut().filter(|request| request.answers.is_empty());
            match timeout(life, try_join_all(open.map(|request| request.ask(&broker)))).await {
                Ok(asked) => asked.map(drop)?,
                Err(_) => self.crashes += 1,
            }
            drop(broker);
            sleep(Duration::from_millis(random.random_range(0..300))).await;
        }
    }

    /// Asks every request once more, and reads all that any of them could have booked.
    pub async fn violations(&mut self) -> Result<Vec<String>> {
        let broker = self.restart()?;
        let checks = stream::iter(&mut self.requests).map(|request| request.violation(&broker));
        let found: Vec<_> = checks.buffered(64).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }
}

impl Request {
    /// Each choice has a key in each of two folders.
    fn booking(&self) -> Result<Booking> {
        let key = |space, choice| format!("{space}/requests/{}/{choice}", self.name).parse();
        let choice = |choice| Ok(vec![key("dock", choice)?, key("trailer", choice)?]);
        Ok(Booking::new((0..CHOICES).map(choice).collect::<Result<_>>()?, self.name.parse()?))
    }

    /// An error is no answer.
    async fn ask(&mut self, broker: &Broker) -> Result<()> {
        if let Ok(done) = broker.request().key(&self.name).book(&self.booking()?).await {
            let booked = match (done.value, done.position) {
                (Booked::Choice(choice), Some(at)) => Some((choice, at.height.0, at.index)),
                _ => None,
            };
            self.answers.push(Answer { booked, is_repeat: done.is_repeat });
        }
        Ok(())
    }

    async fn violation(&mut self, broker: &Broker) -> Result<Option<String>> {
        let (answers, deadline) = (self.answers.len(), Instant::now() + PATIENCE);
        while self.answers.len() == answers {
            ensure!(Instant::now() < deadline, "request {} gets no answer", self.name);
            self.ask(broker).await?;
        }
        let rows = broker.client().get(&self.booking()?.any_of.concat(), Height(0)).await?.rows;
        let held = rows.iter().enumerate().filter_map(|(place, row)| {
            row.row().map(|row| Some((place / 2, row.position.height.0, row.position.index)))
        });
        let (held, first): (Vec<_>, _) = (held.collect(), self.answers[0].booked);
        let is_same = |later: &Answer| later.is_repeat && later.booked == first;
        let is_right = held == [first, first] && self.answers[1..].iter().all(is_same);
        Ok((!is_right).then(|| format!("{self:?} holds {held:?}")))
    }
}
