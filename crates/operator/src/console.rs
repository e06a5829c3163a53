//! The link to a peer's console. A sign-in code rides after its `#`, which a browser sends to no one.

use anyhow::{Result, anyhow};
use gateway::tokens::sessions::CODES_PATH;
use home::Home;
use percent_encoding::utf8_percent_encode;

use crate::remote::{IN_URL, Remote};

pub fn link(home: &Home, token: Option<&str>, facility: Option<&str>, day: Option<&str>) -> Result<String> {
    let code = Remote::to(home)?.send("POST", CODES_PATH, None, &token)?;
    let code: String = code.map_err(|why| anyhow!("{why}"))?;
    let fields = [("facility", facility), ("day", day), ("code", Some(&code))];
    let field =
        |(name, value): (&str, Option<&str>)| Some(format!("{name}={}", utf8_percent_encode(value?, IN_URL)));
    let fields: Vec<_> = fields.into_iter().filter_map(field).collect();
    Ok(format!("{}/#{}", home.settings()?.gateway_url(), fields.join("&")))
}
