//! `socket`: says where a gateway listens for the programs on its own machine.

use std::path::PathBuf;

use anyhow::{Context, Result};
use gateway::socket::Socket;
use operator::remote::Whose;

/// Let programs on this machine reach a peer's gateway at a Unix socket, which no other user can take while the peer is
/// down. It takes effect when the peer next starts
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  harborline socket ~/harborline.sock --dir ~/peer")]
pub struct Args {
    /// In a folder that only the peer's user can write
    #[arg(required_unless_present = "off")]
    path: Option<PathBuf>,
    /// Have no socket again
    #[arg(long, conflicts_with = "path")]
    off: bool,
    #[command(flatten)]
    whose: Whose,
}

pub fn run(args: Args) -> Result<()> {
    let file = Socket::file(&args.whose.home()?);
    let Some(path) = args.path else {
        home::remove_if_present(&file)?;
        say!("From the peer's next start, its gateway has no socket.");
        return Ok(());
    };
    let socket = Socket { path: std::path::absolute(path)? };
    socket.check().context("nothing changed")?;
    home::write_toml(&file, &socket)?;
    say!("From the peer's next start, its gateway also answers at {}.", socket.path.display());
    Ok(())
}
