//! What a peer does to accept a genesis file, whether that founds its federation or recovers it.

use std::time::Duration;

use anyhow::Result;
use home::{Home, Secrets};
use proofs::{Genesis, Time};

/// A folder that was left behind keeps its mark, though its copy may have voted since the genesis was signed. So the mark
/// counts only for this long after that. A founder that is later votes once the log moves, or on its operator's word.
const MARK_LASTS: Duration = Duration::from_secs(24 * 60 * 60);

/// Whether the peer surely has not voted in the federation that it is accepting. If that is unsure, and the first block
/// may need the peer's seats, this says so.
pub fn has_never_voted(home: &Home, genesis: &Genesis) -> Result<bool> {
    let secrets = home.secrets()?;
    let is_recent = |signed: Time| Duration::from_millis(home::now().0.abs_diff(signed.0)) <= MARK_LASTS;
    let is_marked = home.is_marked_never_voted(&secrets);
    let is_sure = is_marked && genesis.last_signed().is_none_or(is_recent);
    if !is_sure && genesis.pool().find(&secrets.key()).is_some() {
        let why = match is_marked {
            true => {
                "may be a folder that was left behind, since the genesis was not signed within a day of now"
            }
            false => "was copied or restored, or has lost its journal",
        };
        say!(
            "{} {why}, so this peer may have voted in federation {} \
             before. It votes once the log moves without it. Only if the log cannot, and the peer has never run in \
             that federation, start it once with `harborline peer --trust-disk`.",
            home.dir().display(),
            genesis.id()
        );
    }
    Ok(is_sure)
}

/// The last step of accepting any genesis.
pub fn enter(home: &Home, genesis: &Genesis) -> Result<()> {
    let (secrets, mut settings) = (home.secrets()?, home.settings()?);
    if let Some((_, peer)) = genesis.registry().find(&secrets.key()) {
        settings.broker = peer.broker.0;
    }
    home.unmark_never_voted()?;
    home.set_up(&settings, &Secrets { federation: genesis.id().0.0, ..secrets })?;
    home.set_genesis(&genesis.to_file())
}
