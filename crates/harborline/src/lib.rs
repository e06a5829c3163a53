//! The one program: a peer with its HTTP gateway, the commands that people use, and the tools that test it all.
//!
//! It is a library only so that the fuzzer can reach its [`decoders`].

/// Prints a line. If no one is reading any more, that is no reason to stop.
macro_rules! say {
    ($($words:tt)*) => {
        _ = std::io::Write::write_all(&mut std::io::stdout(), $crate::terminal::printable(&(format!($($words)*) + "\n")).as_bytes())
    };
}

macro_rules! warn {
    ($($words:tt)*) => {
        _ = std::io::Write::write_all(&mut std::io::stderr(), $crate::terminal::printable(&(format!($($words)*) + "\n")).as_bytes())
    };
}

mod bulk;
mod care;
mod console;
pub mod decoders;
mod demo;
mod desk;
mod dev;
mod found;
mod gateway;
mod home;
mod office;
mod past;
mod peer_rows;
mod recover;
mod roll;
mod serve;
mod signals;
mod terminal;
mod torture;
mod upgrade;

use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser};
use proofs::registry::Registry;
use proofs::{BrokerId, Time};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

/// What `--version` and `doctor` print.
static VERSION: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
    format!("{} (time zone rules {})", env!("CARGO_PKG_VERSION"), freight::zone_rules_release())
});

/// A transactional key-value store that its users' peers run together, though some of them may lie
#[derive(Debug, Parser)]
#[command(name = "harborline", version = VERSION.as_str(), after_help = [FIRST_STEPS, desk::EXIT_CODES].join("\n\n"))]
enum Command {
    Demo(demo::Args),
    Dev(dev::Args),
    Peer(serve::Args),
    Console(console::Args),
    Roots(bulk::RootsArgs),
    #[command(flatten)]
    Freight(desk::freight::Command),
    #[command(flatten)]
    Desk(desk::Command),
    #[command(flatten)]
    Care(care::Command),
    #[command(flatten)]
    Office(office::Command),
    #[command(flatten)]
    Roll(roll::Command),
    #[command(flatten)]
    Found(found::Command),
    /// Start again under a new identity, when a third of the seats are gone for good
    #[command(
        subcommand,
        after_help = "Example, which docs/guide/runbook.md goes on with:\n  harborline recover salvage --dir ~/peer"
    )]
    Recover(recover::Command),
    /// Move the log to this program's protocol version
    #[command(subcommand, after_help = "Example:\n  harborline upgrade ready --dir ~/peer")]
    Upgrade(upgrade::Command),
    #[command(flatten)]
    Past(past::Command),
    #[command(
        after_help = "Example:\n  harborline workload bookings --rate 200 --seconds 60 --brokers 4 --seed 1 > trace"
    )]
    Workload(load::workload::Args),
    #[command(after_help = "Example:\n  harborline bench --dir .harborline --trace trace --history history")]
    Bench(load::bench::Args),
    #[command(after_help = "Example:\n  harborline check trace history")]
    Check(load::check::Args),
    Torture(torture::Args),
    /// The forwarders that `torture` puts in front of its peers
    #[command(hide = true)]
    Wires,
    /// Print a script that lets a shell complete these commands
    #[command(after_help = "Example:\n  source <(harborline completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

const FIRST_STEPS: &str = "\
First steps:
  harborline demo
  harborline dev    # and then, in another terminal:
  harborline facility put ORD-17 --time-zone America/Chicago --doors 1,2 --hours mon-sun=06:00-18:00
  harborline appointment book ORD-17 'tomorrow 08:00' --minutes 90 --load L123
  harborline appointment book ORD-17 'tomorrow 08:30' --minutes 60 --load L999 --door 1 --broker b1
  harborline facility day ORD-17 tomorrow
  harborline console --open";

pub fn main() -> ExitCode {
    // A member of the pool has a link to every other, and most systems start a process with too few files for that.
    let files = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    run(Command::parse()).unwrap_or_else(|error| fail(&error))
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo(args) => Runtime::new()?.block_on(demo::run(&args))?,
        Command::Console(args) => console::run(&args)?,
        Command::Dev(args) => Runtime::new()?.block_on(dev::run(&args))?,
        Command::Peer(args) if args.joined => serve::run(&args).context(roll::join::NOT_RUNNING)?,
        Command::Peer(args) => serve::run(&args)?,
        Command::Roots(args) => bulk::print_roots(&args)?,
        Command::Freight(command) => return Ok(desk::freight::run(command)),
        Command::Desk(command) => return Ok(desk::run(command)),
        // `join` goes on to be the peer, which has threads of its own.
        Command::Roll(command) => tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?
            .block_on(roll::run(command))?,
        Command::Care(command) => return Runtime::new()?.block_on(care::run(command)),
        Command::Office(command) => office::run(command)?,
        Command::Found(command) => found::run(command)?,
        Command::Recover(command) => recover::run(command)?,
        Command::Upgrade(command) => upgrade::run(command)?,
        Command::Past(command) => Runtime::new()?.block_on(past::run(command))?,
        Command::Workload(args) => load::workload::run(&args)?,
        Command::Bench(args) => say!("{}", load::bench::run(&args)?),
        Command::Check(args) => {
            let verdict = load::check::run(&args)?;
            say!("{verdict}");
            return Ok(if verdict.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
        }
        Command::Torture(args) => Runtime::new()?.block_on(torture::run(&args))?,
        Command::Wires => torture::wires::serve()?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "harborline", &mut script);
            say!("{}", String::from_utf8(script)?);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The context of an error that came after its command had saved something. It says what, and what is left to do.
#[derive(Debug)]
struct Unfinished(&'static str);

impl std::fmt::Display for Unfinished {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.0)
    }
}

fn fail(error: &anyhow::Error) -> ExitCode {
    warn!("error: {error:#}");
    let is_undecided = |cause: &client::Error| cause.ending() == client::Ending::Unknown;
    ExitCode::from(match error {
        _ if error.chain().filter_map(|cause| cause.downcast_ref()).any(is_undecided) => 4,
        _ if error.is::<desk::Unsettled>() => 4,
        _ if error.is::<Unfinished>() => 6,
        _ => 1,
    })
}

fn broker_name(registry: &Registry, id: BrokerId) -> String {
    registry.broker(id).map_or_else(|| id.to_string(), |broker| broker.name.to_string())
}

fn now() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64))
}
