//! `token`: each subcommand is one request to the peer's gateway, which alone writes the file of tokens.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use gateway::calendar;
use gateway::https::Https;
use gateway::tokens::{Issued, NewToken, Revoked, Scope, Token, TokenList};
use gateway::webhooks::WebhookList;
use operator::Unfinished;
use operator::remote::{Remote, Whose};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Print a new token, which is never shown again
    Create {
        /// Whom or what it is for
        name: String,
        /// What it may do. From `read` on, each scope includes those before it, but only `gate`, `book` and `admin` may mark
        #[arg(long)]
        scope: Scope,
        /// Have it stop working after this long, such as 12h or 90days
        #[arg(long, value_name = "TIME")]
        expires_in: Option<humantime::Duration>,
        /// Print the gateway's address with it: a calendar's URL, or a link that signs a browser in over TLS
        #[arg(long)]
        link: bool,
        #[command(flatten)]
        whose: Whose,
    },
    /// List the tokens' names and scopes
    List(Whose),
    /// Refuse a token from now on, and remove the tokens and webhooks that were made with it
    Revoke {
        name: String,
        #[command(flatten)]
        whose: Whose,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { name, scope, expires_in, link, whose } => {
            let home = whose.home()?;
            let https = Https::read(&home)?;
            let url = https.as_ref().map_or(home.settings()?.gateway_url(), Https::url);
            let Issued { token, name, .. } = Remote::to(&home)?.manage(
                "POST",
                "/v1/tokens",
                &NewToken { name, scope, expires_in_seconds: expires_in.map(|time| time.as_secs()) },
            )?;
            match scope {
                _ if !link => say!("{token}"),
                Scope::Calendar => say!("{url}{}?token={token}", calendar::PATH),
                _ => {
                    say!("{url}/#token={token}");
                    if https.is_none() {
                        warn!(
                            "Give this only to a program. For a browser on loopback, run `harborline console --as {name}`"
                        );
                    }
                }
            }
        }
        Command::List(whose) => {
            let TokenList { tokens } = whose.gateway()?.get("/v1/tokens", &[])?;
            for token @ Token { name, scope, created, expires_at } in &tokens {
                let end = match token.has_lost_date() {
                    true => {
                        "\tis refused, since release 0.2.0 has dropped the date on which it expires".into()
                    }
                    false => expires_at.map(|date| format!("\texpires {date:.0}")).unwrap_or_default(),
                };
                say!("{name}\t{scope}\t{created}{end}");
            }
        }
        Command::Revoke { name, whose } => {
            let gateway = whose.gateway()?;
            let before = others(&gateway, &name)?;
            let Revoked { what: Token { name, .. }, logged } =
                gateway.manage("DELETE", &format!("/v1/tokens/{name}"), &())?;
            say!("{name} is revoked");
            super::warn_unless_logged(logged);
            let after = others(&gateway, &name).context(Unfinished("cannot list what has gone with it"))?;
            for made in before.difference(&after) {
                say!("{made} was made with it, and has gone too");
            }
        }
    }
    Ok(())
}

/// Names each webhook, and each token but one.
fn others(gateway: &Remote, but: &str) -> Result<BTreeSet<String>> {
    let TokenList { tokens } = gateway.get("/v1/tokens", &[])?;
    let WebhookList { webhooks } = gateway.get("/v1/webhooks", &[])?;
    let tokens = tokens.iter().filter(|token| token.name != but).map(|token| format!("token {}", token.name));
    Ok(tokens.chain(webhooks.iter().map(|webhook| format!("webhook {}", webhook.name))).collect())
}
