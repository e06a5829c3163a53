//! Leads a browser to a peer's console.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use gateway::shapes::Status;
use operator::console::link;
use operator::remote::{Remote, Whose};

/// Print a link to a peer's console, or open it. The link signs one browser in, within 15 minutes
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  harborline console --open\n  \
    harborline console --broker b1 --facility ORD-17 --day 2027-01-04")]
pub struct Args {
    /// Open it in the default browser, and print no link
    #[arg(long)]
    open: bool,
    /// Sign in with the rights of the token of this name [default: with every right]
    #[arg(long = "as", value_name = "NAME")]
    token: Option<String>,
    /// The facility whose doors to show [default: none, but the firm's own day]
    #[arg(long)]
    facility: Option<String>,
    /// The day to show, as in 2027-01-04 or tomorrow [default: today]
    #[arg(long, value_parser = crate::cli::kv::freight::day_here)]
    day: Option<String>,
    #[command(flatten)]
    whose: Whose,
}

pub fn run(args: &Args) -> Result<()> {
    let home = args.whose.home()?;
    let status: Status = Remote::to(&home)?.get("/v1/status", &[])?;
    let link = link(&home, args.token.as_deref(), args.facility.as_deref(), args.day.as_deref())?;
    if !args.open {
        say!("{link}");
        return Ok(());
    }
    // Other users can see a command's arguments, so the browser is given a private file that leads on.
    let path = std::path::absolute(home.dir().join("console.html"))?;
    let page = format!(
        r#"<!doctype html><meta http-equiv="refresh" content="0;url={}">"#,
        link.replace('&', "&amp;")
    );
    home::write_private(&path, page.as_bytes())?;
    let mut open = system::process::opener(&path);
    let opener = open.get_program().display().to_string();
    let advice = || format!("{opener} cannot start a browser: leave out --open, and follow the link");
    ensure!(open.stdin(Stdio::null()).status().with_context(advice)?.success(), advice());
    say!("Opened the console of {}, for broker {}.", status.name, status.broker);
    Ok(())
}
