//! A broker's own keys, which all come from the one secret in its root file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use client::Client;
use home::Home;
use proofs::registry::{Action, Broker, BrokerOp, Name, Refusal, Registry, Topic};
use proofs::{BrokerId, Contact, Hash, Height, SecretKey};

use super::passphrase;

/// In a test federation's folder: a line for each broker, like a root file's one.
pub const ROOTS: &str = "roots";

pub const NO_ROOT: &str = "that is no broker's root key here: it may have been replaced, or not yet admitted";

/// Which federation, and as which broker.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Who signs")]
pub struct Signer {
    /// A peer's folder, or a test federation's
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    pub dir: PathBuf,
    /// The file with the broker's root key
    #[arg(long, env = "HARBORLINE_ROOT")]
    root: Option<PathBuf>,
    /// The broker's name [default: that of the root key or of the peer, or a test federation's first]
    #[arg(long, env = "HARBORLINE_BROKER")]
    broker: Option<String>,
}

#[derive(Clone, Copy)]
pub struct Keys(pub [u8; 32]);

/// A broker's keys, and a way to the federation.
#[derive(Clone)]
pub struct Root {
    pub client: Client,
    pub contacts: Vec<Contact>,
    pub broker: BrokerId,
    pub keys: Keys,
}

impl Keys {
    pub fn create(file: &Path) -> Result<Self> {
        ensure!(
            !file.try_exists()?,
            "{} exists, and may be a key that is in use: name another file",
            file.display()
        );
        let keys = Self(rand::random());
        home::write_new(file, &passphrase::lock(file, keys.line().into())?)?;
        warn!("The new root key is in {}. Keep a copy offline: no one can make it again.", file.display());
        Ok(keys)
    }

    pub fn read(file: &Path) -> Result<Self> {
        Self::read_line(file, 0)
    }

    pub fn read_line(file: &Path, number: usize) -> Result<Self> {
        let keys = Self::read_lines(file)?.get(number).copied();
        keys.ok_or_else(|| anyhow!("{} does not hold that root key: give --root", file.display()))
    }

    pub fn read_lines(file: &Path) -> Result<Vec<Self>> {
        let text = passphrase::unlock(file, home::read_private(file)?)?;
        Ok(String::from_utf8_lossy(&text)
            .lines()
            .map_while(|line| hex::FromHex::from_hex(line).ok())
            .map(Self)
            .collect())
    }

    pub fn line(self) -> String {
        hex::encode(self.0) + "\n"
    }

    pub fn root(self) -> SecretKey {
        SecretKey::from_seed(Hash::of("root", &self.0).0)
    }

    /// What the broker's loads are sealed to while this is its root key.
    pub fn sealing(self) -> freight::SealingKey {
        freight::SealingKey::of_root(&self.0)
    }

    /// Its stake is for the other brokers to say, and its first voter will be its witness.
    pub fn card(self, name: Name) -> Broker {
        Broker {
            name,
            root: self.root().peer_key(),
            sealing: self.sealing().public(),
            stake: 0,
            witness: None,
        }
    }
}

impl Signer {
    pub fn keys(&self, registry: &Registry) -> Result<Keys> {
        if let Some(file) = &self.root {
            return Keys::read(file);
        }
        ensure!(
            self.dir.join(ROOTS).try_exists()?,
            "only a test federation keeps its root keys: give --root"
        );
        let named = |broker: &Broker| self.broker.as_ref().is_none_or(|name| **name == *broker.name);
        let (id, _) = registry
            .brokers()
            .find(|(_, broker)| named(broker))
            .context("there is no broker of that name")?;
        Keys::read_line(&self.dir.join(ROOTS), id.0 as usize)
    }

    pub(super) fn with_root(&self, file: &Path) -> Self {
        Self { dir: self.dir.clone(), root: Some(file.into()), broker: self.broker.clone() }
    }

    /// The file that has the root key.
    pub(super) fn file(&self) -> PathBuf {
        self.root.clone().unwrap_or_else(|| self.dir.join(ROOTS))
    }

    pub async fn open(&self) -> Result<Root> {
        Ok(self.open_or_as(None).await?.0)
    }

    /// Signs as `successor` if the signer's own keys, which it returns too, are no broker's.
    pub async fn open_or_as(&self, successor: Option<Keys>) -> Result<(Root, Keys)> {
        let (client, contacts) = crate::caught_up(&self.dir).await?;
        let keys = self.keys(&client.known_registry(Topic::Brokers).await?)?;
        let root = Root::find(client, contacts, [keys].into_iter().chain(successor)).await?;
        Ok((self.confirm(root).await?, keys))
    }

    /// Refuses a root key of another broker than the one that was named.
    async fn confirm(&self, root: Root) -> Result<Root> {
        let name = root.client.broker_name(root.broker).await?;
        match &self.broker {
            Some(named) if **named != *name => {
                bail!("nothing changed: that is {name}'s root key, and not {named}'s")
            }
            _ => Ok(root),
        }
    }

    /// The broker that is meant, for a command that signs nothing and so needs no root key.
    pub async fn look(&self) -> Result<(Client, BrokerId)> {
        let home = Home::at(&self.dir);
        if self.broker.is_none() && (self.root.is_some() || !home.exists()) {
            return self.open().await.map(|root| (root.client, root.broker));
        }
        let (client, _) = crate::caught_up(&self.dir).await?;
        let Some(name) = &self.broker else { return Ok((client, BrokerId(home.settings()?.broker))) };
        crate::broker_named(&client, name).await.map(|broker| (client, broker))
    }

    /// The folders here of those of `root`'s peers that may write, and so have its sealing key.
    pub async fn siblings(&self, root: &Root) -> Result<Vec<Home>> {
        let mut homes = vec![Home::at(&self.dir)];
        if self.dir.join("peers.json").try_exists()? {
            homes
                .extend(crate::list::read(&self.dir)?.iter().map(|peer| Home::at(self.dir.join(&peer.name))));
        }
        let own = root.client.known_registry(Topic::Broker(root.broker)).await?;
        let writer = |home: &Home| own.writer(&home.secrets().ok()?.key());
        homes.retain(|home| writer(home).is_some_and(|it| it.broker == root.broker));
        Ok(homes)
    }

    /// Its links show the root key's pass, so they wait neither among strangers nor among those of a stolen key, which
    /// may be this very folder's. It can read no rows.
    pub async fn open_in_the_roots_turns(&self) -> Result<Root> {
        let keys = match &self.root {
            Some(file) => Keys::read(file)?,
            None => self.open().await?.keys,
        };
        let config = client::Config { reader: Some(keys.root()), ..crate::client_config(&self.dir)? };
        let (contacts, client) = (config.contacts.clone(), Client::connect(config)?);
        client.catch_up().await?;
        self.confirm(Root::find(client, contacts, [keys]).await?).await
    }
}

impl Root {
    /// The first of `candidates` that is a broker's.
    async fn find(
        client: Client,
        contacts: Vec<Contact>,
        candidates: impl IntoIterator<Item = Keys>,
    ) -> Result<Self> {
        for keys in candidates {
            let root = keys.root().peer_key();
            let has_root = |registry: &Registry| registry.brokers().any(|(_, broker)| broker.root == root);
            let registry = client.registry_showing(Topic::Brokers, has_root).await?;
            if let Some((broker, _)) = registry.brokers().find(|(_, broker)| broker.root == root) {
                return Ok(Self { client, contacts, broker, keys });
            }
        }
        bail!(NO_ROOT)
    }

    /// Returns the height that saved it.
    pub async fn order(&self, order: BrokerOp) -> Result<Height> {
        let needs = Action::BrokerOp { broker: self.broker, sequence: 0, order: order.clone() }.protocol();
        ensure!(crate::runs(&self.client, needs).await?, client::Error::Refused(Refusal::NotUpgraded));
        Ok(self.client.broker(self.keys.root()).order(self.broker, order).await?.position().height)
    }
}
