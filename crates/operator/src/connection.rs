//! A client of the federation that a folder belongs to, for the work that does not go through a gateway.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use client::Client;
use home::Home;
use proofs::{BrokerId, Contact, Height, Protocol, SecretKey};
use tokio::time::timeout;

/// A client for the federation of the peer, or the test federation, in `dir`. Also returns whom it asks first.
pub fn connect(dir: &Path) -> Result<(Client, Vec<Contact>)> {
    let config = client_config(dir)?;
    let contacts = config.contacts.clone();
    Ok((Client::connect(config)?, contacts))
}

pub fn client_config(dir: &Path) -> Result<client::Config> {
    let (home, genesis) = (Home::at(dir), Arc::new(home::read_front(dir)?));
    let (contacts, pin) =
        if home.exists() { (home.contacts()?, home.pin()?) } else { (load::bench::contacts(dir)?, None) };
    let reader = if home.exists() {
        home.secrets().map(|own| SecretKey::from_seed(own.identity))
    } else {
        crate::list::writer(dir, 0)
    };
    // A folder that has only a genesis file is enough for all that the registry's commands ask.
    Ok(client::Config {
        contacts,
        own_peer: if home.exists() { home.contact()? } else { None },
        own_peer_listens: if home.exists() { home.settings()?.listen.parse().ok() } else { None },
        pin,
        reader: reader.ok(),
        ..client::Config::new(genesis)
    })
}

/// As [`connect`], once the client has caught up with the log. With no peer of its own to ask, that can take long.
pub async fn caught_up(dir: &Path) -> Result<(Client, Vec<Contact>)> {
    let (client, contacts) = connect(dir)?;
    client.catch_up().await?;
    Ok((client, contacts))
}

/// The newest block that a command could get.
pub struct Newest {
    pub height: Height,
    /// Whether it is proved to reflect every write that had been confirmed. If not, the command must say so.
    pub is_proved: bool,
}

/// For a command that must go on in a stall, which no client can tell from peers that withhold their newer blocks.
pub async fn newest(client: &Client, patience: Duration) -> Result<Newest> {
    Ok(match timeout(patience, client.fresh_height()).await {
        Ok(Ok(height)) => Newest { height, is_proved: true },
        _ => Newest { height: client.latest().await?.height, is_proved: false },
    })
}

/// Whether the log has reached `protocol`. Only a fresh header shows that it has not.
pub async fn runs(client: &Client, protocol: Protocol) -> Result<bool> {
    if client.tip().protocol < protocol {
        client.fresh_height().await?;
    }
    Ok(client.tip().protocol >= protocol)
}

pub async fn broker_named(client: &Client, name: &str) -> Result<BrokerId> {
    client.broker_named(name).await?.map_err(|why| anyhow!("{why} named {name}"))
}
