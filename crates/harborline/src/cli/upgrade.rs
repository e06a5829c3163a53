//! `upgrade ready`: an operator's consent to the newest protocol version, and how a running peer passes it to the log.
//!
//! The consent is a file in the peer's folder, so it can be given while the peer is down, and outlasts its `data`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use home::Home;
use peer::Peer;
use proofs::Protocol;

/// How soon a running peer notices the consent.
const LOOK_GAP: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Tell the log that a peer is ready for this program's protocol version. After this, do not start the last
    /// release on its folder
    #[command(after_help = "Example:\n  harborline upgrade ready --dir ~/peer")]
    Ready {
        /// A peer's folder, or a test federation's for all of its peers
        #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
        dir: PathBuf,
    },
}

pub fn run(Command::Ready { dir }: Command) -> Result<()> {
    let mut homes = vec![Home::at(&dir)];
    if dir.join("peers.json").try_exists()? {
        homes.extend(operator::list::homes(&dir)?.into_iter().map(|(_, home)| home));
    }
    homes.retain(Home::exists);
    ensure!(
        !homes.is_empty(),
        "nothing changed: {} holds no peer and no federation. Give --dir",
        dir.display()
    );
    homes.iter().try_for_each(|home| home::write_private(&consent(home, Protocol::known()), &[]))?;
    let peers = if homes.len() == 1 { "The peer is".into() } else { format!("{} peers are", homes.len()) };
    say!(
        "{peers} ready for protocol version {}. A peer that is down tells the log when it starts. A log that runs an \
         older version switches once nine-tenths of the present stake is ready, which `harborline status` shows.",
        Protocol::known()
    );
    Ok(())
}

/// The name has the version, so that consent to one upgrade is not taken for consent to the next.
fn consent_name(protocol: Protocol) -> String {
    format!("ready-for-protocol-{protocol}")
}

/// Whether a file of this name is the consent to some protocol version.
pub fn is_consent(name: &str) -> bool {
    let version = name.rsplit_once('-').and_then(|(_, version)| version.parse().ok());
    version.is_some_and(|version| consent_name(Protocol(version)) == name)
}

fn consent(home: &Home, protocol: Protocol) -> PathBuf {
    home.dir().join(consent_name(protocol))
}

/// Runs until the log has switched. It repeats itself, since a peer that stops for a full disk starts afresh.
pub async fn pass_on_consent(home: Home, peer: Peer) {
    while peer.status().node.tip.protocol < Protocol::known() {
        let is_given = |protocol: &Protocol| consent(&home, *protocol).try_exists().unwrap_or(false);
        if let Some(protocol) = (Protocol::V2.0..=Protocol::known().0).map(Protocol).rfind(is_given) {
            peer.say_ready(protocol);
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

/// What `status` says of a log that runs `protocol`, and that has this peer as `ready_for` some version.
pub fn in_words(protocol: Protocol, ready_for: Option<Protocol>) -> String {
    let newest = Protocol::known();
    let next_step = if protocol >= newest {
        String::new()
    } else if let Some(next) = ready_for.filter(|next| *next > protocol) {
        format!(" This peer is ready for version {next}.")
    } else {
        format!(" To move to version {newest}, run `harborline upgrade ready` for each peer.")
    };
    format!("The log runs protocol version {protocol}.{next_step}")
}

/// What an operator must know before this program serves a log that runs `protocol`.
pub fn warning(protocol: Protocol) -> Option<String> {
    (!freight::is_written_under(protocol)).then(|| {
        format!(
            "it runs protocol version {protocol}, under which this program reads freight and refuses to write it. Install this \
             program on all peers together, and then run `harborline upgrade ready` for each"
        )
    })
}
