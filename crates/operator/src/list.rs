//! `peers.json`, and the contacts that go with it. Several processes may change them, one at a time.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use home::Home;
use links::Sites;
use proofs::SecretKey;
use serde::{Deserialize, Serialize};

/// How many of the newest peers are named to those who need a way in.
const CONTACTS_MAX: usize = 8;
const SITES_FLAG: &str = "--site-delays=";

/// A line of `peers.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listed {
    pub name: String,
    pub broker: String,
    pub pid: u32,
    pub liar: bool,
    pub http: String,
    pub token: String,
    pub data: PathBuf,
    pub command: Vec<PathBuf>,
}

impl Listed {
    /// As it is before it starts.
    pub fn of(home: &Home, liar: bool, sites: Option<&Sites>) -> Result<Self> {
        let settings = home.settings()?;
        let mut command = vec![std::env::current_exe()?, "peer".into(), "--dir".into(), home.dir().into()];
        command.extend(liar.then(|| "--lie".into()));
        command.extend(sites.map(|sites| format!("{SITES_FLAG}{sites}").into()));
        Ok(Self {
            broker: format!("b{}", settings.broker),
            pid: 0,
            liar,
            http: settings.gateway_url(),
            token: home.secrets()?.token,
            data: home.data(),
            command,
            name: settings.name,
        })
    }

    /// A file that is there once the peer is to be revoked. It then stays up for its seats, and cannot read or write.
    pub fn retiring(&self) -> PathBuf {
        self.data.with_file_name("retiring")
    }

    pub fn sites(&self) -> Option<Sites> {
        self.command.iter().find_map(|word| word.to_str()?.strip_prefix(SITES_FLAG)?.parse().ok())
    }

    pub fn home(&self) -> Home {
        Home::at(self.data.with_file_name(""))
    }
}

/// The numbers of the peers' folders in `dir`, in order, half-made ones included.
pub fn numbers(dir: &Path) -> Result<Vec<u32>> {
    let names = fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))?.flatten();
    let mut numbers: Vec<_> =
        names.filter_map(|entry| entry.file_name().to_str()?.strip_prefix('p')?.parse().ok()).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

pub fn read(dir: &Path) -> Result<Vec<Listed>> {
    let list = dir.join("peers.json");
    serde_json::from_slice(&home::read(&list)?)
        .with_context(|| format!("{} is damaged: run `harborline dev` to write it again", list.display()))
}

pub fn write(dir: &Path, peers: &[Listed]) -> Result<()> {
    let newest = peers.iter().rev().filter_map(|peer| peer.home().contact().ok()?).take(CONTACTS_MAX);
    let contacts: String = newest.map(|contact| format!("{contact}\n")).collect();
    home::write_private(&dir.join(load::bench::CONTACTS), contacts.as_bytes())?;
    home::write_private(&dir.join("peers.json"), &serde_json::to_vec_pretty(peers)?)
}

pub fn change(dir: &Path, change: impl FnOnce(&mut Vec<Listed>)) -> Result<()> {
    let lock = File::create(dir.join("peers.lock"))?;
    lock.lock()?;
    let mut peers = read(dir)?;
    change(&mut peers);
    write(dir, &peers)
}

/// The key that a test federation has enrolled for a broker's programs.
pub fn writer(federation: &Path, broker: usize) -> Result<SecretKey> {
    let writers = home::read(&federation.join("writers"))?;
    let seed = hex::FromHex::from_hex(writers.split(u8::is_ascii_whitespace).nth(broker).unwrap_or_default());
    Ok(SecretKey::from_seed(seed.context("the file of writers' keys is damaged")?))
}

pub fn homes(dir: &Path) -> Result<Vec<(u32, Home)>> {
    Ok(numbers(dir)?.into_iter().map(|number| (number, peer_home(dir, number))).collect())
}

pub fn peer_home(dir: &Path, number: u32) -> Home {
    Home::at(dir.join(format!("p{number}")))
}
