//! `webhook`: each subcommand is one request to the peer's gateway.

use anyhow::{Context, Result};

use crate::desk::Whose;
use crate::gateway::tokens::Revoked;
use crate::gateway::webhooks::{NewWebhook, Webhook, WebhookList};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Post every later change to this URL, and print the secret that its signatures are checked with
    Add {
        name: String,
        url: String,
        #[command(flatten)]
        whose: Whose,
    },
    /// List the webhooks, with the height that each has delivered through and why it is held up
    List(Whose),
    /// Stop a webhook
    Remove {
        name: String,
        #[command(flatten)]
        whose: Whose,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { name, url, whose } => {
            let made: Webhook = whose.gateway()?.manage("POST", "/v1/webhooks", &NewWebhook { name, url })?;
            say!("{}", made.secret.context("the gateway gave no secret")?);
        }
        Command::List(whose) => {
            let WebhookList { webhooks } = whose.gateway()?.get("/v1/webhooks", &[])?;
            for Webhook { name, url, delivered_through, error, .. } in webhooks {
                say!("{name}\t{url}\t{delivered_through}\t{}", error.as_deref().unwrap_or("ok"));
            }
        }
        Command::Remove { name, whose } => {
            let Revoked { what: Webhook { name, .. }, logged } =
                whose.gateway()?.manage("DELETE", &format!("/v1/webhooks/{name}"), &())?;
            say!("{name} is removed");
            super::warn_unless_logged(logged);
        }
    }
    Ok(())
}
