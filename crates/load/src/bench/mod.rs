//! Runs a trace against a federation, and records what happened. Plain keys go through the client library, and
//! freight through the gateways.
//!
//! Load is open-loop: an operation starts when it is due, whatever became of earlier ones, and its wait
//! counts from then. So a slow federation, or a slow `bench`, shows as latency and never as less load.

mod drive;
mod freight;
mod office;
mod plan;
mod record;
mod report;
mod tally;
mod waits;

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use client::{Client, Config};
use proofs::{Genesis, SecretKey};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

use self::drive::Desk;
use self::office::{Books, Office};
use self::plan::Plan;
use self::record::Clock;
pub use self::report::{Group, Report, Stage};
use self::tally::Tally;
pub use self::waits::FOREVER_MS;
use crate::Part;
use crate::lines::Lines;

/// An operation that finds its client's share of this many begun and not yet recorded fails at once.
const UNDER_WAY_MAX: usize = 500_000;
/// About a third of a core, which is all that one thread may get on a machine that it shares with busy peers. More
/// clients would each wake as often, with less to do.
const OPS_A_SECOND_A_CLIENT: u64 = 3000;
/// How many pages of the trace a client may have in hand.
const PAGES_AHEAD: usize = 64;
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
    /// How many clients the brokers share. Each has its own links and certified height [default: one
    /// for every 3,000 operations a second, and at least 2]. For freight, how many threads call the gateways
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: Option<u32>,
    /// The most threads that the clients of plain keys share [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub threads: Option<u32>,
    /// Try one choice in each transaction, instead of offering all that are free
    #[arg(long)]
    pub plain_retries: bool,
    /// How long an operation goes on trying
    #[arg(long, default_value_t = PATIENCE_SECONDS)]
    pub patience_seconds: u64,
    /// For freight, put off reading the bookings back until standard input ends, so that a script can restart peers first
    #[arg(long)]
    pub read_back_on_eof: bool,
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
            clients: None,
            threads: None,
            plain_retries: false,
            patience_seconds: PATIENCE_SECONDS,
            read_back_on_eof: false,
            timeline: None,
        }
    }
}

/// Returns once every operation has ended and is in the history. The report prints itself.
pub fn run(args: &Args) -> Result<Report> {
    let trace = Lines::open(&args.trace)?;
    let is_freight = crate::freight::is_trace(&trace)?;
    let survey = if is_freight { Plan::new::<crate::freight::Ask> } else { Plan::new::<crate::trace::Ask> };
    let plan = survey(trace, args.part)?;
    let history = create(&args.history)?;
    let timeline = args.timeline.as_deref().map(create).transpose()?;
    let run = if is_freight { freight::run } else { run_keys };
    Ok(run(args, plan, history, timeline)?.report())
}

fn write_timeline(tally: &Tally, file: Option<File>) -> Result<()> {
    file.map_or(Ok(()), |file| tally.write_timeline(BufWriter::new(file)))
        .context("cannot write the timeline")
}

fn run_keys(args: &Args, mut plan: Plan, mut history: File, timeline: Option<File>) -> Result<Tally> {
    let needed = plan.survey.ops_a_second().div_ceil(OPS_A_SECOND_A_CLIENT) as usize;
    let cores = thread::available_parallelism()?.get().max(2);
    let count = args.clients.map_or(needed.clamp(2, cores), |clients| clients as usize);
    let runtime = |_| Builder::new_multi_thread().worker_threads(1).enable_all().build();
    // Busy cores are shared by thread. Among many more threads than cores, the busiest client would fall behind the trace.
    let threads_max = args.threads.map_or(cores, |threads| threads as usize);
    let runtimes = (0..count.min(threads_max)).map(runtime).collect::<Result<Vec<_>, _>>()?;
    let places = plan.survey.share_out(count);
    let threads = plan.survey.assign_threads(&places, count, runtimes.len());
    let runtimes = Vec::from_iter(threads.into_iter().map(|thread| &runtimes[thread]));
    let desks = connect(args, &places, &runtimes)?;

    let clock = Clock::starting_at(args.start_at)?;
    let (start_us, wanted) = (clock.us(clock.start), Arc::new(std::mem::take(&mut plan.survey.wanted)));
    let tally = || Tally::new(start_us, start_us + plan.survey.last_ms * 1000);
    let (mut all_books, mut trays, mut offices) = (Vec::new(), Vec::new(), Vec::new());
    for (runtime, desks) in runtimes.iter().zip(desks) {
        let (books, (tray, pages)) = (Arc::new(Books::new(tally())), mpsc::channel(PAGES_AHEAD));
        all_books.push(books.clone());
        trays.push(tray);
        let office =
            Office { desks, wanted: wanted.clone(), under_way_max: UNDER_WAY_MAX / count, clock, books };
        offices.push(runtime.spawn(office.run(pages)));
    }
    let mut tally = tally();
    let dealer = thread::spawn(move || plan.deal(&places, &trays));
    record_all(&all_books, &mut history)
        .with_context(|| format!("cannot write {}", args.history.display()))?;
    offices.into_iter().try_for_each(|office| runtimes[0].block_on(office)?)?;
    dealer.join().map_err(|_| anyhow!("the trace could not be read"))??;
    all_books.iter().for_each(|books| books.add_to(&mut tally));
    write_timeline(&tally, timeline)?;
    Ok(tally)
}

/// Reads one of the files that `dev` leaves in its folder.
fn read_in(dir: &Path, name: &str) -> Result<Vec<u8>> {
    let path = dir.join(name);
    fs::read(&path)
        .with_context(|| format!("cannot read {}: give --dir the folder that `dev` made", path.display()))
}

fn create(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot write {}", path.display()))
}

/// In a test federation's folder: some peers that are running, one to a line, since the founders may have gone.
pub const CONTACTS: &str = "contacts";

pub fn contacts(dir: &std::path::Path) -> Result<Vec<proofs::Contact>> {
    let text = fs::read_to_string(dir.join(CONTACTS)).unwrap_or_default();
    text.lines().map(str::parse).collect::<Result<_, _>>().context("the file of contacts is damaged")
}

/// For each runtime, a client that has caught up with the log, and a desk for each broker whose place is there.
fn connect(
    args: &Args,
    places: &BTreeMap<u32, usize>,
    runtimes: &[&Runtime],
) -> Result<Vec<HashMap<u32, Arc<Desk>>>> {
    let read = |name| read_in(&args.dir, name);
    let genesis = Arc::new(Genesis::from_file(&read("genesis")?)?);
    let writers = String::from_utf8(read("writers")?).context("the file of writers' keys is damaged")?;
    let writers: Vec<_> = writers.lines().collect();

    let (patience, contacts) = (Duration::from_secs(args.patience_seconds), contacts(&args.dir)?);
    let connect = |runtime: &Runtime| {
        let config = Config { patience, contacts: contacts.clone(), ..Config::new(genesis.clone()) };
        runtime.spawn(async move {
            let client = Client::connect(config)?;
            client.latest().await.map(|_| client)
        })
    };
    let mut clients = Vec::new();
    for connecting in Vec::from_iter(runtimes.iter().copied().map(connect)) {
        let connected = runtimes[0].block_on(connecting)?;
        clients.push(connected.context("nothing was sent, since the federation did not answer")?);
    }

    // No two clients may share a name, whichever runs and machines their histories come from.
    let run = rand::random::<u32>();
    let mut desks = vec![HashMap::new(); clients.len()];
    for (&number, &place) in places {
        let seed = writers.get(number as usize).with_context(|| {
            format!(
                "the trace names broker b{number}, and the federation has only {}: lower --brokers",
                writers.len()
            )
        })?;
        let seed = hex::FromHex::from_hex(seed).map_err(|_| anyhow!("broker b{number}'s key is damaged"))?;
        let desk = Desk {
            client_name: format!("{run:08x}/{}/{place}", args.part.index()),
            broker: clients[place].broker(SecretKey::from_seed(seed)),
            plain_retries: args.plain_retries,
        };
        desks[place].insert(number, Arc::new(desk));
    }
    Ok(desks)
}

/// Writes the history, until no one else holds any of the books.
fn record_all(all_books: &[Arc<Books>], history: &mut impl Write) -> std::io::Result<()> {
    loop {
        let is_over = all_books.iter().all(|books| Arc::strong_count(books) == 1);
        all_books.iter().try_for_each(|books| books.write(history))?;
        if is_over {
            return Ok(());
        }
        // Waking for each record would cost more than writing it.
        thread::sleep(Duration::from_millis(10));
    }
}
