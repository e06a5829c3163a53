//! Leads a browser to a peer's console. The token rides after the link's `#`, which a browser sends to no one.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use percent_encoding::utf8_percent_encode;

use crate::desk::{IN_URL, Remote, Whose};
use crate::gateway::shapes::Status;
use crate::home::{self, Home};

/// Print the link to a peer's console, or open it. Whoever has the link can book as that peer's broker
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  harborline console --open\n  \
    harborline console --broker b1 --facility ORD-17 --day 2027-01-04")]
pub struct Args {
    /// Open it in the default browser, and print no token
    #[arg(long)]
    open: bool,
    /// The facility whose doors to show [default: none, but the firm's own day]
    #[arg(long)]
    facility: Option<String>,
    /// The day to show, as in 2027-01-04 or tomorrow [default: today]
    #[arg(long, value_parser = crate::desk::freight::day_here)]
    day: Option<String>,
    #[command(flatten)]
    whose: Whose,
}

pub fn run(args: &Args) -> Result<()> {
    let home = args.whose.home()?;
    let status: Status = Remote::to(&home)?.get("/v1/status", &[])?;
    let link = link(&home, args.facility.as_deref(), args.day.as_deref())?;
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
    let opener = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };
    let advice = || format!("{opener} cannot start a browser: leave out --open, and follow the link");
    ensure!(
        Command::new(opener).arg(path).stdin(Stdio::null()).status().with_context(advice)?.success(),
        advice()
    );
    say!("Opened the console of {}, for broker {}.", status.name, status.broker);
    Ok(())
}

pub fn link(home: &Home, facility: Option<&str>, day: Option<&str>) -> Result<String> {
    let token = home.secrets()?.token;
    let fields = [("facility", facility), ("day", day), ("token", Some(&token))];
    let field =
        |(name, value): (&str, Option<&str>)| Some(format!("{name}={}", utf8_percent_encode(value?, IN_URL)));
    let fields: Vec<_> = fields.into_iter().filter_map(field).collect();
    Ok(format!("{}/#{}", home.settings()?.gateway_url(), fields.join("&")))
}
