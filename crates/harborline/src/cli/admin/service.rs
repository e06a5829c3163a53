//! `service`: has the system keep a peer running.

use std::fs::File;
use std::path::PathBuf;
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

/// This program's path with no link followed, so that an upgrade which moves a link changes what is started.
fn program_as_called() -> Result<PathBuf> {
    let (real, called) =
        (std::env::current_exe()?, PathBuf::from(std::env::args_os().next().unwrap_or_default()));
    let folders = std::env::var_os("PATH").unwrap_or_default();
    let places = match called.components().count() {
        1 => Vec::from_iter(std::env::split_paths(&folders).map(|folder| folder.join(&called))),
        _ => vec![called],
    };
    let is_this = |place: &PathBuf| {
        place.canonicalize().is_ok_and(|found| real.canonicalize().is_ok_and(|it| it == found))
    };
    Ok(places.into_iter().find(is_this).map_or(Ok(real.clone()), std::path::absolute)?)
}

pub fn run(home: &Home, args: &Args) -> Result<()> {
    let program = program_as_called()?;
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
