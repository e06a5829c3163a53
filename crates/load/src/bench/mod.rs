//! Runs a trace against a federation, through the client library, and records what happened.
//!
//! Load is open-loop: an operation starts when it is due, whatever became of earlier ones, and its wait
//! counts from then. So a slow federation, or a slow `bench`, shows as latency and never as less load.

mod drive;
mod plan;
mod record;
mod report;
mod tally;
mod waits;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use client::{Client, Config};
use proofs::{Genesis, SecretKey};
use tokio::sync::{Semaphore, watch};
use tokio::task::{self, JoinSet};

use self::drive::{Desk, Earlier, Finished};
use self::plan::Plan;
use self::record::Clock;
pub use self::report::{Group, Report, Stage};
use self::tally::Tally;
pub use self::waits::FOREVER_MS;
use crate::trace::Ask;
use crate::{Part, lines};

/// An operation that finds this many others begun and not yet recorded fails at once.
const UNDER_WAY_MAX: usize = 500_000;
const PATIENCE_SECONDS: u64 = 60;

/// Run a trace against a local federation, and write down its history
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The folder that `dev` made
    #[arg(long)]
    pub dir: PathBuf,
    #[arg(long)]
    pub trace: PathBuf,
    /// The file to write the history to
    #[arg(long)]
    pub history: PathBuf,
    /// Run only the brokers whose number is I modulo N
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub part: Part,
    /// When the trace starts, so that all parts start together [default: once connected]
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_at: Option<f64>,
    /// How many clients the brokers share. Each has its own links and its own certified height
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: u32,
    /// Try one choice in each transaction, instead of offering all that are free
    #[arg(long)]
    pub plain_retries: bool,
    /// How long an operation goes on trying
    #[arg(long, default_value_t = PATIENCE_SECONDS)]
    pub patience_seconds: u64,
    /// A file for each second's figures, as JSON Lines
    #[arg(long)]
    pub timeline: Option<PathBuf>,
}

impl Args {
    /// What the command line gives with these flags and no others.
    pub fn new(dir: PathBuf, trace: PathBuf, history: PathBuf) -> Self {
        Self {
            dir,
            trace,
            history,
            part: Part::WHOLE,
            start_at: None,
            clients: 2,
            plain_retries: false,
            patience_seconds: PATIENCE_SECONDS,
            timeline: None,
        }
    }
}

/// Returns once every operation has ended and is in the history. The report prints itself.
pub async fn run(args: &Args) -> Result<Report> {
    let (trace, part) = (args.trace.clone(), args.part);
    let plan = task::spawn_blocking(move || Plan::new(&trace, part)).await??;
    let history = create(&args.history)?;
    let timeline = args.timeline.as_deref().map(create).transpose()?;
    let desks = connect(args, &plan).await?;

    let clock = Clock::starting_at(args.start_at)?;
    let tally = Tally::new(clock.us(clock.start), clock.us(clock.start) + plan.survey.last_ms * 1000);
    let (finished, to_record) = mpsc::channel();
    let offering = task::spawn_blocking(move || offer(&plan, &desks, clock, &finished));
    let recording = task::spawn_blocking(move || record_all(&to_record, clock, history, tally));
    let tally = recording.await?.with_context(|| format!("cannot write {}", args.history.display()))?;
    offering.await??;
    timeline.map(|file| tally.write_timeline(file)).transpose().context("cannot write the timeline")?;
    Ok(tally.report())
}

fn create(path: &Path) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(BufWriter::with_capacity(1 << 20, file))
}

/// In a test federation's folder: some peers that are running, one to a line, since the founders may have gone.
pub const CONTACTS: &str = "contacts";

pub fn contacts(dir: &std::path::Path) -> Result<Vec<proofs::Contact>> {
    let text = fs::read_to_string(dir.join(CONTACTS)).unwrap_or_default();
    text.lines().map(str::parse).collect::<Result<_, _>>().context("the file of contacts is damaged")
}

/// A desk for each broker of this part, at a client that has caught up with the log.
async fn connect(args: &Args, plan: &Plan) -> Result<HashMap<u32, Arc<Desk>>> {
    let read = |name| {
        let path = args.dir.join::<&str>(name);
        fs::read(&path)
            .with_context(|| format!("cannot read {}: give --dir the folder that `dev` made", path.display()))
    };
    let genesis = Arc::new(Genesis::from_file(&read("genesis")?)?);
    let writers = String::from_utf8(read("writers")?).context("the file of writers' keys is damaged")?;
    let writers: Vec<_> = writers.lines().collect();

    let (mut connecting, patience) = (JoinSet::new(), Duration::from_secs(args.patience_seconds));
    for _ in 0..args.clients {
        let client = Client::connect(Config {
            patience,
            contacts: contacts(&args.dir)?,
            ..Config::new(genesis.clone())
        })?;
        connecting.spawn(async move { client.latest().await.map(|_| client) });
    }
    let clients: Result<Vec<_>, _> = connecting.join_all().await.into_iter().collect();
    let clients = clients.context("nothing was sent, since the federation did not answer")?;

    // No two clients may share a name, whichever runs and machines their histories come from.
    let run = rand::random::<u32>();
    let desk = |(&number, (place, client)): (&u32, (usize, &Client))| {
        let seed = writers.get(number as usize).with_context(|| {
            format!(
                "the trace names broker b{number}, and the federation has only {}: lower --brokers",
                writers.len()
            )
        })?;
        let seed = hex::FromHex::from_hex(seed).map_err(|_| anyhow!("broker b{number}'s key is damaged"))?;
        let desk = Desk {
            client_name: format!("{run:08x}/{}/{place}", args.part.index()),
            broker: client.broker(SecretKey::from_seed(seed)),
            plain_retries: args.plain_retries,
        };
        Ok((number, Arc::new(desk)))
    };
    plan.survey.brokers.iter().zip(clients.iter().enumerate().cycle()).map(desk).collect()
}

/// Starts each operation as a task of its own, when it is due.
fn offer(
    plan: &Plan,
    desks: &HashMap<u32, Arc<Desk>>,
    clock: Clock,
    finished: &mpsc::Sender<Finished>,
) -> Result<()> {
    let room = Arc::new(Semaphore::new(UNDER_WAY_MAX));
    // What each broker's wanted bookings won, and how many operations have yet to ask.
    let mut bookings: HashMap<(u32, u64), (Earlier, u32)> = HashMap::new();
    plan.follow(clock.start, |op, due| {
        let earlier = op.ask.earlier().and_then(|id| {
            let (earlier, times) = bookings.remove(&(op.broker, id))?;
            bookings.extend((times > 1).then(|| ((op.broker, id), (earlier.clone(), times - 1))));
            Some(earlier)
        });
        let wanted = plan.survey.wanted.get(&op.id).filter(|_| matches!(op.ask, Ask::Book(_)));
        let won = wanted.map(|&times| {
            let (won, earlier) = watch::channel(None);
            bookings.insert((op.broker, op.id), (earlier, times));
            won
        });
        let desk = desks.get(&op.broker).context("the trace changed while it was being run")?.clone();
        let (finished, place) = (finished.clone(), room.clone().try_acquire_owned().ok());
        // Nothing hears this only if the history cannot be written, which is reported there.
        tokio::spawn(async move { drop(finished.send(desk.run(op, due, earlier, won, place).await)) });
        Ok(())
    })
}

/// Writes the history and keeps the tally, on a thread that no operation waits for.
fn record_all(
    finished: &mpsc::Receiver<Finished>,
    clock: Clock,
    mut history: impl Write,
    mut tally: Tally,
) -> Result<Tally> {
    loop {
        match finished.try_recv() {
            Ok(finished) => {
                let timed = record::of(finished, clock);
                lines::write(&mut history, &timed.record)?;
                tally.add(timed);
            }
            // Waking for each record would cost more than writing it.
            Err(mpsc::TryRecvError::Empty) => {
                history.flush().map(|()| thread::sleep(Duration::from_millis(10)))?
            }
            Err(mpsc::TryRecvError::Disconnected) => return Ok(history.flush().map(|()| tally)?),
        }
    }
}
