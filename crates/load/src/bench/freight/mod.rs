//! Runs a trace of [freight](crate::freight) over HTTP, through each broker's own gateways, as a broker's programs
//! would. It needs only `peers.json` and the documented routes, so the peers may be of any release.

mod call;
mod footprint;
mod gateway;
mod reader;

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use self::call::Caller;
use self::footprint::Footprint;
use self::gateway::Brokers;
use super::office::Books;
use super::plan::Plan;
use super::record::Clock;
use super::tally::{Tally, Timed};
use super::{Args, PAGES_AHEAD, UNDER_WAY_MAX, record_all, write_timeline};
use crate::Part;
use crate::freight::{DAY_SECONDS, Op};
use crate::history::Ending;
use crate::lines;
use crate::trace::Follows;

/// The trace's day 0 is this long after the day on which the run starts, so nothing that it books is in the past.
const DAYS_AHEAD: u32 = 2;
const CALLS_A_SECOND_A_THREAD: u64 = 8000;

pub fn run(args: &Args, mut plan: Plan, history: File, timeline: Option<File>) -> Result<Tally> {
    let brokers = Arc::new(Brokers::of(&args.dir, args.part, &plan.survey.brokers)?);
    let footprint = Footprint::of(&plan.trace, args.part, &brokers)?;
    let threads = plan.survey.calls_a_second_max().div_ceil(CALLS_A_SECOND_A_THREAD).max(1) as usize;
    let threads = args.clients.map_or(threads, |clients| clients as usize);
    let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let mut history = BufWriter::new(history);

    let clock = Clock::starting_at(args.start_at)?;
    let mut caller = Caller {
        name: format!("{:08x}/{}", rand::random::<u32>(), args.part.index()),
        clock,
        first_day: (clock.us(clock.start) / 1_000_000 / DAY_SECONDS as u64) as u32 + DAYS_AHEAD,
        patience: Duration::from_secs(args.patience_seconds),
    };
    runtime.block_on(footprint.set_up(&caller, &brokers, &mut history))?;
    if args.start_at.is_some() {
        let late = clock.start.elapsed();
        ensure!(
            late.is_zero(),
            "no load was sent, since setting up ended {late:.1?} after --start-at: start later"
        );
    } else {
        if args.part != Part::WHOLE {
            runtime
                .block_on(footprint.await_others(&caller, &brokers))
                .context("another part has not set up")?;
        }
        caller.clock.start = Instant::now();
    }

    let (start_us, caller) = (caller.clock.us(caller.clock.start), Arc::new(caller));
    let new_tally = || Tally::new(start_us, start_us + plan.survey.last_ms * 1000);
    let (mut tally, books) = (new_tally(), [Arc::new(Books::new(new_tally()))]);
    let (wanted, (tray, pages)) = (std::mem::take(&mut plan.survey.wanted), mpsc::channel(PAGES_AHEAD));
    // Scripts read the peers' counters at these two lines, and the history and the timeline at the second.
    eprintln!("Set up. Offering the load.");
    let dispatcher =
        runtime.spawn(dispatch(pages, wanted, caller.clone(), brokers.clone(), books[0].clone()));
    let dealer = thread::spawn(move || plan.deal(&plan.survey.share_out(1), &[tray]));
    record_all(&books, &mut history).and_then(|()| history.flush()).context("cannot write the history")?;
    runtime.block_on(dispatcher)??;
    dealer.join().map_err(|_| anyhow!("the trace could not be read"))??;
    books[0].add_to(&mut tally);
    brokers.changes().into_iter().for_each(|(at, is_lost)| tally.note_gateway(caller.clock.us(at), is_lost));
    write_timeline(&tally, timeline)?;
    eprintln!("The load has ended. Reading it back.");
    if args.read_back_on_eof {
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    }

    // The figures are still worth having, and `check` fails a history that lacks any of its read-back.
    if let Err(why) = runtime.block_on(footprint.read_back(&caller, &brokers, &mut history)) {
        eprintln!("The read-back is incomplete, so this history will not pass `check`: {why:#}");
    }
    history.flush().context("cannot write the history")?;
    Ok(tally)
}

/// Starts each operation as a task of its own, when it is due. `wanted` says how often each appointment is changed.
async fn dispatch(
    mut pages: mpsc::Receiver<Vec<u8>>,
    mut wanted: HashMap<u64, u32>,
    caller: Arc<Caller>,
    brokers: Arc<Brokers>,
    books: Arc<Books>,
) -> Result<()> {
    // The operations on one appointment hand its id along, so that each waits for the one before.
    let mut batons = HashMap::<(u32, u64), oneshot::Receiver<String>>::new();
    while let Some(page) = pages.recv().await {
        for op in page.split_inclusive(|byte| *byte == b'\n').map(lines::parse::<Op>) {
            let op = op?;
            if op.ask.what.is_setup() {
                continue;
            }
            let due = caller.clock.reach(op.at_ms).await;
            let first = op.ask.follows().unwrap_or(op.id);
            let before = batons.remove(&(op.broker, first));
            let next = wanted.get_mut(&first).filter(|changes| **changes > 0).map(|changes| {
                *changes -= 1;
                let (next, baton) = oneshot::channel();
                batons.insert((op.broker, first), baton);
                next
            });
            let (caller, broker) = (caller.clone(), brokers.acting_for(op.broker).clone());
            let (books, has_room) = (books.clone(), books.begin() < UNDER_WAY_MAX);
            tokio::spawn(async move {
                let id = async { before?.await.ok() }.await;
                let record = if op.ask.follows().is_some() && id.is_none() {
                    caller.unsent(&op, &broker, due, Ending::Skipped)
                } else if has_room {
                    caller.run(&op, &broker, due, id.as_deref().unwrap_or_default()).await
                } else {
                    caller.unsent(&op, &broker, due, Ending::Failed)
                };
                if let Some(next) = next
                    && let Some(id) = id.or_else(|| Some(record.booked.as_ref()?.id.clone()))
                {
                    _ = next.send(id);
                }
                let wait = Duration::from_micros(record.call.end_us - record.call.due_us);
                books.write_down(&record);
                books.count(Timed { record: record.call, tag: op.tag, wait, stages: None, staleness: None });
            });
        }
    }
    Ok(())
}
