//! What a peer does to accept a genesis file, whether that founds its federation or recovers it.

use anyhow::Result;
use home::{Home, Secrets};
use proofs::Genesis;

/// Whether the peer surely has not voted in the federation that it is accepting. If that is unsure, and the first block
/// may need the peer's seats, this says so.
pub fn has_never_voted(home: &Home, genesis: &Genesis) -> Result<bool> {
    let secrets = home.secrets()?;
    let is_sure = home.is_marked_never_voted(&secrets);
    if !is_sure && genesis.pool().find(&secrets.key()).is_some() {
        say!(
            "{} was copied or restored, or has lost its journal, so this peer may have voted in federation {} \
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
