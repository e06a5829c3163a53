//! How a peer of a closed log gets its broker's sealing keys. That log takes no grant, so they go into the peer's folder.

use anyhow::{Result, ensure};
use home::Home;
use operator::members::root::{Root, Signer};
use proofs::PeerKey;

/// Gives the keys to the enrolled peer that has `key`, or else to each that may write, if `signer` has its folder.
pub async fn hand_over_keys(root: &Root, signer: &Signer, key: Option<PeerKey>) -> Result<()> {
    let mut homes = signer.siblings(root).await?;
    if let Some(key) = key {
        let has_the_key = |home: &Home| home.secrets().is_ok_and(|secrets| secrets.key() == key);
        homes = Vec::from_iter(homes.into_iter().chain([Home::at(&signer.dir)]).find(has_the_key));
    }
    ensure!(
        !homes.is_empty(),
        "the log is closed, and takes no grant. Run `harborline grant` with that peer's own folder as --dir"
    );
    let sealing = root.announced_key().await?;
    for home in homes {
        home.set_secrets(&home.secrets()?.with_sealing(Some(sealing.seed())))?;
        say!("{} has the sealing keys. If its peer is running, restart it", home.dir().display());
    }
    Ok(())
}
