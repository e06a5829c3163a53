//! Turns an operation of a trace into one call of the client library, which does all the rest.

use std::sync::Arc;
use std::time::Duration;

use client::{Attempt, Booked, Booking, Broker, Won};
use proofs::{BadKey, Folder, Header, Height, Key, Value};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::history::Ending;
use crate::trace::{Ask, Follows, Op, Rows};

/// Where one broker's operations are run.
pub struct Desk {
    pub client_name: String,
    pub broker: Broker,
    pub plain_retries: bool,
}

/// What an earlier booking won. It has ended once the sender is gone.
pub type Earlier = watch::Receiver<Option<Won>>;

pub struct Finished {
    pub op: Op,
    pub desk: Arc<Desk>,
    pub due: Instant,
    pub ended: Instant,
    pub result: Result<Ending, Trouble>,
    pub notes: Notes,
}

/// What an operation leaves behind, however it ends.
#[derive(Default)]
pub struct Notes {
    pub attempts: Vec<Attempt>,
    pub choice: Option<usize>,
}

pub struct Trouble {
    pub ending: Ending,
    pub why: String,
}

impl From<client::Error> for Trouble {
    fn from(error: client::Error) -> Self {
        let ending = match error.ending() {
            client::Ending::Denied => Ending::Denied,
            client::Ending::Invalid => Ending::Invalid,
            client::Ending::Failed => Ending::Failed,
            client::Ending::Unknown => Ending::Unknown,
        };
        Self { ending, why: error.to_string() }
    }
}

impl From<BadKey> for Trouble {
    fn from(bad: BadKey) -> Self {
        client::Error::from(bad).into()
    }
}

fn keys(keys: &[String]) -> Result<Vec<Key>, BadKey> {
    keys.iter().map(|key| key.parse()).collect()
}

fn rows(rows: &Rows) -> Result<Vec<(Key, Option<Value>)>, BadKey> {
    rows.iter()
        .map(|(key, value)| Ok((key.parse()?, value.as_deref().map(str::parse).transpose()?)))
        .collect()
}

impl Desk {
    pub async fn run(
        self: Arc<Self>,
        op: Op,
        due: Instant,
        earlier: Option<Earlier>,
        won: Option<watch::Sender<Option<Won>>>,
        has_room: bool,
    ) -> Finished {
        let mut notes = Notes::default();
        let trouble = |ending, why: &str| Err(Trouble { ending, why: why.to_owned() });
        let result = match earlier {
            _ if !has_room => trouble(Ending::Failed, "bench has too many operations under way"),
            None if op.ask.follows().is_some() => {
                trouble(Ending::Invalid, "it names no earlier book of its broker")
            }
            earlier => self.call(&op, earlier, won.as_ref(), &mut notes).await,
        };
        Finished { op, desk: self, due, ended: Instant::now(), result, notes }
    }

    async fn call(
        &self,
        op: &Op,
        mut earlier: Option<Earlier>,
        won: Option<&watch::Sender<Option<Won>>>,
        notes: &mut Notes,
    ) -> Result<Ending, Trouble> {
        let earlier = match &mut earlier {
            Some(earlier) => earlier.wait_for(Option::is_some).await.ok().and_then(|won| won.clone()),
            None => None,
        };
        let mut request = self
            .broker
            .request()
            .literal()
            .record(&mut notes.attempts)
            .think(Duration::from_millis(op.think_ms));
        if self.plain_retries {
            request = request.plain_retries();
        }
        let started = Instant::now();
        match &op.ask {
            Ask::Book(book) => {
                let any_of = book.any_of.iter().map(|choice| keys(choice)).collect::<Result<_, _>>()?;
                let mut booking = Booking {
                    any_of,
                    value: book.value.parse()?,
                    also: rows(&book.also)?,
                    replaces: earlier,
                };
                let Booked::Choice(choice) = request.book(&booking).await?.value else {
                    return Ok(Ending::Taken);
                };
                notes.choice = Some(choice);
                if let Some(won) = won {
                    won.send_replace(Some(Won {
                        keys: booking.any_of.swap_remove(choice),
                        value: booking.value,
                    }));
                }
                Ok(Ending::Booked)
            }
            Ask::Release { .. } => match earlier {
                Some(won) if request.release(&won).await?.value => Ok(Ending::Done),
                _ => Ok(Ending::Skipped),
            },
            Ask::Add { deltas } => {
                let deltas: Result<Vec<_>, BadKey> =
                    deltas.iter().map(|(key, &delta)| Ok((key.parse()?, delta))).collect();
                Ok(request.add(&deltas?).await?.value.map_or(Ending::Refused, |_| Ending::Done))
            }
            Ask::Put { writes } => Ok(request.put(&rows(writes)?).await.map(|_| Ending::Done)?),
            Ask::Get { keys: names, min_height } => {
                let keys = keys(names)?;
                let found = self.broker.client().get(&keys, Height(min_height.unwrap_or(0))).await?;
                let values = found.rows.iter().map(|row| row.value().cloned());
                notes.attempts.push(Attempt {
                    reads: keys.into_iter().zip(values).collect(),
                    ..read(started, &found.header)
                });
                Ok(Ending::Done)
            }
            Ask::List { folder } => {
                let folder = Folder::new(folder)?;
                let found = self.broker.client().list(&folder, Height(0)).await?;
                notes
                    .attempts
                    .push(Attempt { lists: vec![(folder, found.rows)], ..read(started, &found.header) });
                Ok(Ending::Done)
            }
        }
    }
}

/// The attempt of a read that has just been verified, less what it found.
fn read(started: Instant, header: &Header) -> Attempt {
    let ended = Instant::now();
    Attempt {
        started,
        read: Some(ended),
        sent: None,
        answered: None,
        ended,
        read_height: Some(header.height),
        read_time: Some(header.time),
        reads: Vec::new(),
        lists: Vec::new(),
        checked: Vec::new(),
        writes: Vec::new(),
        ticket: None,
        fate: None,
    }
}
