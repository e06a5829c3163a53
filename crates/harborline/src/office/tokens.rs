//! `token`: each subcommand is one request to the peer's gateway, which alone writes the file of tokens.

use anyhow::Result;

use crate::desk::{Remote, Whose};
use crate::gateway::https::Https;
use crate::gateway::tokens::{Issued, NewToken, Scope, Token, TokenList};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Print a new token, which is never shown again
    Create {
        /// Whom or what it is for
        name: String,
        /// What it may do. Each scope includes those before it
        #[arg(long)]
        scope: Scope,
        /// Print a link that signs a browser in to the console with it
        #[arg(long)]
        link: bool,
        #[command(flatten)]
        whose: Whose,
    },
    /// List the tokens' names and scopes
    List(Whose),
    /// Refuse a token from now on
    Revoke {
        name: String,
        #[command(flatten)]
        whose: Whose,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { name, scope, link, whose } => {
            let home = whose.home()?;
            let url = Https::read(&home)?.map_or(home.settings()?.gateway_url(), |https| https.url());
            let Issued { token, .. } =
                Remote::to(&home)?.manage("POST", "/v1/tokens", &NewToken { name, scope })?;
            say!("{}", if link { format!("{url}/#token={token}") } else { token });
        }
        Command::List(whose) => {
            let TokenList { tokens } = whose.gateway()?.get("/v1/tokens", &[])?;
            for Token { name, scope, created } in tokens {
                say!("{name}\t{scope}\t{created}");
            }
        }
        Command::Revoke { name, whose } => {
            let Token { name, .. } = whose.gateway()?.manage("DELETE", &format!("/v1/tokens/{name}"), &())?;
            say!("{name} is revoked");
        }
    }
    Ok(())
}
