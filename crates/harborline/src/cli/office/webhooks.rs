//! `webhook`: each subcommand is one request to the peer's gateway.

use anyhow::{Context, Result};
use gateway::tokens::Revoked;
use gateway::webhooks::{NewWebhook, Webhook, WebhookList};
use operator::remote::Whose;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Post every later change to this URL, and print the secret that its signatures are checked with
    Add {
        name: String,
        url: String,
        /// Post the changes to every broker's appointments at this facility of yours, in place of your own
        #[arg(long)]
        facility: Option<String>,
        #[command(flatten)]
        whose: Whose,
    },
    /// List the webhooks, with the height that each has delivered through and why it is held up
    List(Whose),
    /// Print a new secret for a webhook. For 24 hours each post is signed with the old one too
    Rotate(Named),
    /// Post again at once, after the receiver's 410 or Retry-After. No change is skipped
    Resume(Named),
    /// Stop a webhook
    Remove(Named),
}

#[derive(Debug, clap::Args)]
pub struct Named {
    name: String,
    #[command(flatten)]
    whose: Whose,
}

fn say_secret(webhook: Webhook) -> Result<()> {
    say!("{}", webhook.secret.context("the gateway gave no secret")?);
    Ok(())
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { name, url, facility, whose } => {
            say_secret(whose.gateway()?.manage(
                "POST",
                "/v1/webhooks",
                &NewWebhook { name, url, facility },
            )?)?;
        }
        Command::Rotate(Named { name, whose }) => {
            say_secret(whose.gateway()?.manage("POST", &format!("/v1/webhooks/{name}/rotate"), &())?)?;
        }
        Command::Resume(Named { name, whose }) => {
            let Webhook { name, .. } =
                whose.gateway()?.manage("POST", &format!("/v1/webhooks/{name}/resume"), &())?;
            say!("{name} is resumed");
        }
        Command::List(whose) => {
            let WebhookList { webhooks } = whose.gateway()?.get("/v1/webhooks", &[])?;
            for Webhook { name, url, delivered_through, error, .. } in webhooks {
                say!("{name}\t{url}\t{delivered_through}\t{}", error.as_deref().unwrap_or("ok"));
            }
        }
        Command::Remove(Named { name, whose }) => {
            let Revoked { what: Webhook { name, .. }, logged } =
                whose.gateway()?.manage("DELETE", &format!("/v1/webhooks/{name}"), &())?;
            say!("{name} is removed");
            super::warn_unless_logged(logged);
        }
    }
    Ok(())
}
