//! The one program: a peer with its HTTP gateway, the commands that people use, and the tools that test it all.
//!
//! It is a library only so that the fuzzer can reach its [`decoders`].

#[macro_use(say, warn)]
extern crate operator;

mod cli;
pub mod decoders;
mod serve;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser};
use client::Ending;
use testbed::{demo, dev, torture};
use tokio::runtime::Runtime;

use self::cli::{admin, audit, console, found, import, kv, members, office, recover, upgrade};

/// What `--version` and `doctor` print.
static VERSION: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
    format!("{} (time zone rules {})", env!("CARGO_PKG_VERSION"), freight::zone_rules_release())
});

/// A transactional key-value store that its users' peers run together, though some of them may lie
#[derive(Debug, Parser)]
#[command(name = "harborline", version = VERSION.as_str(), after_help = [FIRST_STEPS, kv::EXIT_CODES].join("\n\n"))]
enum Command {
    Demo(demo::Args),
    Dev(dev::Args),
    Peer(serve::Args),
    Console(console::Args),
    Roots(import::Args),
    #[command(flatten)]
    Freight(kv::freight::Command),
    #[command(flatten)]
    Desk(kv::Command),
    #[command(flatten)]
    Care(admin::Command),
    #[command(flatten)]
    Office(office::Command),
    #[command(flatten)]
    Roll(members::Command),
    #[command(flatten)]
    Found(found::Command),
    /// Start again under a new identity, when a third of the seats are gone for good
    #[command(
        subcommand,
        after_help = "Example, which docs/guide/recovery.md goes on with:\n  harborline recover salvage --dir ~/peer"
    )]
    Recover(recover::Command),
    /// Move the log to this program's protocol version
    #[command(subcommand, after_help = "Example:\n  harborline upgrade ready --dir ~/peer")]
    Upgrade(upgrade::Command),
    #[command(flatten)]
    Past(audit::Command),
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
    proofs::next_release::play_if(|name| std::env::var_os(name).is_some());
    system::process::run_main(|| run(Command::parse()).unwrap_or_else(|error| fail(&error)))
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo(args) => Runtime::new()?.block_on(demo::run(&args))?,
        Command::Console(args) => console::run(&args)?,
        Command::Dev(args) => Runtime::new()?.block_on(dev::run(&args))?,
        Command::Peer(args) if args.joined => {
            serve::run(&args).context(operator::members::join::NOT_RUNNING)?
        }
        Command::Peer(args) => serve::run(&args)?,
        Command::Roots(args) => import::run(&args)?,
        Command::Freight(command) => return Ok(kv::freight::run(command)),
        Command::Desk(command) => return Ok(kv::run(command)),
        // `join` goes on to be the peer, which has threads of its own.
        Command::Roll(command) => tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?
            .block_on(members::run(command))?,
        Command::Care(command) => return Runtime::new()?.block_on(admin::run(command)),
        Command::Office(command) => office::run(command)?,
        Command::Found(command) => found::run(command)?,
        Command::Recover(command) => recover::run(command)?,
        Command::Upgrade(command) => upgrade::run(command)?,
        Command::Past(command) => return Runtime::new()?.block_on(audit::run(command)),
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

fn fail(error: &anyhow::Error) -> ExitCode {
    warn!("error: {error:#}");
    ExitCode::from(match operator::remote::kind_of(error).map(client::Kind::ending) {
        Some(Ending::Unknown) => 4,
        _ if error.is::<operator::Unfinished>() => 6,
        // The registry also denies a change for a name that is taken and the like, so commands that ask it directly exit with 1.
        Some(Ending::Denied) if error.is::<operator::remote::Refused>() => 5,
        Some(Ending::Denied | Ending::Invalid | Ending::Failed) | None => 1,
    })
}
