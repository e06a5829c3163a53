//! `service`: has the system keep a peer running.

use std::fs::File;
use std::process::Command;

use anyhow::{Context, Result};
use home::Home;
use system::service::{MANAGERS, NATIVE, supervise};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The service manager that is to read the file
    #[arg(long = "for", default_value = NATIVE, value_parser = MANAGERS.map(|(name, _)| name))]
    manager: String,
    /// Print no file, but run the peer without a window, and start it again whenever it fails. The Windows task does this
    #[arg(long, conflicts_with = "manager")]
    run: bool,
}

pub fn run(home: &Home, args: &Args) -> Result<()> {
    let program = std::env::current_exe()?;
    if args.run {
        let log = File::options().create(true).append(true).open(home.log());
        let log = log.with_context(|| format!("cannot write {}", home.log().display()))?;
        return supervise(Command::new(program).args(["peer", "--dir"]).arg(home.dir()).stderr(log))
            .context("cannot start the peer");
    }
    let (_, write) = MANAGERS.iter().find(|(name, _)| *name == args.manager).expect("clap checked the name");
    say!("{}", write(&program, home.dir())?);
    Ok(())
}
