//! The commands that open a peer's gateway to an office: TLS, a socket, tokens and webhooks.

mod certify;
mod https;
mod socket;
mod tokens;
mod webhooks;

use anyhow::Result;

/// The commands for whoever runs an office's gateway.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    Https(https::Args),
    Socket(socket::Args),
    /// Make, list and revoke the tokens that people and programs show to a peer's gateway
    #[command(
        subcommand,
        after_help = "Examples:\n  harborline token create ann --scope book\n  harborline token revoke ann"
    )]
    Token(tokens::Command),
    /// Have your own systems told of every change to your appointments
    #[command(
        subcommand,
        after_help = "Examples:\n  harborline webhook add tms https://tms.acme.example/harborline\n  harborline webhook list"
    )]
    Webhook(webhooks::Command),
}

/// Runs one command.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Https(args) => https::run(args),
        Command::Socket(args) => socket::run(args),
        Command::Token(command) => tokens::run(command),
        Command::Webhook(command) => webhooks::run(command),
    }
}

fn warn_unless_logged(is_logged: bool) {
    if !is_logged {
        warn!(
            "Warning: this holds at once, but the log does not have it yet. The peer writes it there when the log \
             moves, unless it is a kiosk. Until then, restoring an older backup of this folder would undo it"
        );
    }
}
