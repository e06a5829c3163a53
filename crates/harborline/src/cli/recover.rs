//! The commands that start a federation again when a third of its seats are gone for good.

use std::path::PathBuf;

use anyhow::Result;
use home::Home;
use operator::recover::{Drops, Unreadable, draft, salvage_with};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Retire a stopped peer from the old federation, and write what it holds of the log's end to a public file
    #[command(after_help = "Example:\n  harborline recover salvage --dir ~/peer")]
    Salvage {
        /// The peer's folder
        #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
        dir: PathBuf,
        /// Leave out what the disk cannot read, which a salvage without this flag names
        #[arg(long)]
        skip_unreadable: bool,
    },
    /// Make the new genesis file. Each broker that will sign runs this with the same salvages and flags
    #[command(
        after_help = "Example:\n  harborline recover draft *.salvage --drop-peer bolt-office --dir ~/peer --out acme.genesis"
    )]
    Draft {
        /// As many peers' as can be had. Only those peers hold seats at first
        salvages: Vec<PathBuf>,
        #[command(flatten)]
        drops: Drops,
        /// The folder of your own peer, which the others' salvages are checked against
        #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
        dir: PathBuf,
        /// The old log's last blocks are written beside it, to a file that ends in .blocks
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Salvage { dir, skip_unreadable } => {
            let unreadable = if skip_unreadable { Unreadable::Skip } else { Unreadable::Refuse };
            let home = Home::at(dir);
            home::lock(home.dir())?;
            let (file, height) = (home.salvage()?, salvage_with(&home, unreadable)?.tip.header.height);
            say!("This peer has retired at height {height}. Send {} to the other brokers.", file.display());
        }
        Command::Draft { salvages, drops, dir, out } => {
            home::check_absent(&out)?;
            let home = Home::at(dir);
            home::lock(home.dir())?;
            say!("{}", crate::cli::found::describe(&draft(&home, &salvages, &[], None, &drops, &out)?));
        }
    }
    Ok(())
}
