//! Why a link is down, in words that can be shown after the peer's name.

use std::io;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// Closed in good order. Nothing was lost, and nothing is known to be wrong with the peer.
    #[error("the link was closed because nothing was using it")]
    Idle,
    #[error("that peer's address is not known")]
    NoAddress,
    #[error("that peer cannot be reached ({0}): check that it is running and that its port is open")]
    Unreachable(String),
    #[error("the name in {0} cannot be looked up: check its spelling, and this machine's name servers")]
    NoSuchName(String),
    #[error("that peer is behind NAT, and does not answer through {0}: check that both are running")]
    NotAtRelay(String),
    #[error(
        "that peer does not relay for this federation under that name: it needs `relay = true` in its \
         settings.toml, and must be named exactly as its `address` is there"
    )]
    NoRelay,
    #[error("the link broke ({0})")]
    Broken(String),
    #[error("another peer answers at that address: ask for the current one")]
    WrongKey,
    #[error(
        "that peer is of another federation: check the genesis file or the invitation, and whether it was recovered"
    )]
    OtherFederation,
    #[error("that peer speaks version {0} of the protocol, which is too new for this program: upgrade it")]
    TooNew(u16),
    #[error("that peer speaks version {0} of the protocol, which is too old: its operator must upgrade it")]
    TooOld(u16),
    #[error("that peer broke the rules of the link: {0}")]
    Misbehaved(&'static str),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Broken("the other end went away".into()),
            _ => Self::Broken(error.to_string()),
        }
    }
}
