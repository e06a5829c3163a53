//! What a peer is started with.

use std::path::PathBuf;
use std::sync::Arc;

use proofs::bls::VotingSecret;
use proofs::{Genesis, SecretKey};
use protocol::runtime;

use crate::data::Retired;

pub struct Config {
    pub genesis: Arc<Genesis>,
    pub secret: SecretKey,
    /// A peer without one never votes.
    pub voting: Option<VotingSecret>,
    /// As `host:port`.
    pub listen: String,
    /// Whether that port also relays for peers behind NAT.
    pub relay: bool,
    /// The folder for all that the peer stores. It is made if it is missing, and so is one beside it, whose name ends in
    /// `.note`, by which the peer can tell that this one is old.
    pub data: PathBuf,
    /// It goes on serving the blocks and snapshots that it had before each recovery.
    pub retired: Vec<Retired>,
    /// About how many cores the peer may keep busy.
    pub threads: usize,
    /// The most that it sends to others.
    pub upload: Option<links::Limit>,
    /// The operator's word that a peer whose WAL is in doubt may vote again while the log is stuck.
    pub trust_disk: bool,
    /// Whether to misbehave in every role. It refuses to start so unless the federation is for tests.
    pub lies: Option<protocol::liar::Habits>,
    /// Whether keys that are not enrolled may read from it too.
    pub answers_strangers: bool,
    pub options: runtime::Options,
}
