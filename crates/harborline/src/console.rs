//! Leads a browser to a peer's console. A sign-in code rides after the link's `#`, which a browser sends to no one.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use percent_encoding::utf8_percent_encode;

use crate::desk::{IN_URL, Remote, Whose};
use crate::gateway::sessions::CODES_PATH;
use crate::gateway::shapes::Status;
use crate::home::{self, Home};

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
    #[arg(long, value_parser = crate::desk::freight::day_here)]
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
    let opener = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };
    let advice = || format!("{opener} cannot start a browser: leave out --open, and follow the link");
    ensure!(
        Command::new(opener).arg(path).stdin(Stdio::null()).status().with_context(advice)?.success(),
        advice()
    );
    say!("Opened the console of {}, for broker {}.", status.name, status.broker);
    Ok(())
}

pub fn link(home: &Home, token: Option<&str>, facility: Option<&str>, day: Option<&str>) -> Result<String> {
    let code = Remote::to(home)?.send("POST", CODES_PATH, None, &token)?;
    let code: String = code.map_err(|why| anyhow!("{why}"))?;
    let fields = [("facility", facility), ("day", day), ("code", Some(&code))];
    let field =
        |(name, value): (&str, Option<&str>)| Some(format!("{name}={}", utf8_percent_encode(value?, IN_URL)));
    let fields: Vec<_> = fields.into_iter().filter_map(field).collect();
    Ok(format!("{}/#{}", home.settings()?.gateway_url(), fields.join("&")))
}
