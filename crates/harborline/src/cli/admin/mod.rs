//! The commands that look after one peer.

pub mod backup;
mod doctor;
mod service;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use home::Home;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check a peer's folder, disk, port, federation and clock, and say how to mend what is wrong
    #[command(after_help = "Example:\n  harborline doctor --dir ~/peer")]
    Doctor {
        #[command(flatten)]
        peer: Which,
        /// Print JSON
        #[arg(long, env = "HARBORLINE_JSON", value_parser = clap::builder::FalseyValueParser::new())]
        json: bool,
    },
    /// Keep a peer's keys, settings, tokens and webhooks in a file that only its broker's root key opens
    #[command(
        subcommand,
        after_help = "Examples:\n  harborline backup save office.backup --dir ~/peer\n  \
        harborline backup restore office.backup --root acme.root --key \"$KEY\" --dir ~/peer"
    )]
    Backup(backup::Command),
    /// Stop a peer, and wait until it has gone
    #[command(after_help = "Example:\n  harborline stop --dir ~/peer")]
    Stop {
        #[command(flatten)]
        peer: Which,
        /// Stop a revoked peer even if the log still needs its votes, or the archive its pieces
        #[arg(long)]
        force: bool,
        /// Its folder is about to be copied to another machine. The one that is left behind then counts as a copy too, and
        /// cannot restart a stuck log from an old state
        #[arg(long)]
        moving: bool,
    },
    /// Print the file by which systemd, launchd or Windows's Task Scheduler keeps a peer running
    #[command(after_help = "Examples:\n  \
        harborline service --dir ~/peer > ~/.config/systemd/user/harborline.service\n  \
        harborline service --dir ~/peer > ~/Library/LaunchAgents/harborline.plist\n  \
        harborline service --dir peer > task.xml    # then: schtasks /create /tn Harborline /xml task.xml")]
    Service {
        #[command(flatten)]
        peer: Which,
        #[command(flatten)]
        args: service::Args,
    },
}

#[derive(Debug, clap::Args)]
pub struct Which {
    /// The peer's folder
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    dir: PathBuf,
}

impl Which {
    fn home(&self) -> Result<Home> {
        let home = Home::at(std::path::absolute(&self.dir)?);
        ensure!(home.exists(), "{} holds no peer: give --dir", self.dir.display());
        Ok(home)
    }
}

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Doctor { peer, json } => return Ok(doctor::run(&peer.home()?, json).await),
        Command::Backup(command) => backup::run(command).await?,
        Command::Stop { peer, force, moving } => {
            let home = peer.home()?;
            if !force {
                operator::members::retire::check_may_stop(&home).await?;
            }
            operator::stop::stop_peer(home.dir()).await?;
            if moving {
                home::lock(home.dir())?;
                home.doubt_disk()?;
            }
        }
        Command::Service { peer, args } => service::run(&peer.home()?, &args)?,
    }
    Ok(ExitCode::SUCCESS)
}
