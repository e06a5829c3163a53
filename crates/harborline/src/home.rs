//! A peer's own folder: its genesis file, settings and secrets, beside the `data` that it stores.
//!
//! Secrets are readable only by their owner, and no error repeats one. One folder runs one process at a time.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use proofs::Genesis;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Where commands look when they are not told.
pub const DIR_DEFAULT: &str = ".harborline";

#[derive(Clone, Debug)]
pub struct Home(PathBuf);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Where other peers and clients reach this one, as `host:port`.
    pub listen: String,
    /// The gateway's port on loopback.
    pub http_port: u16,
    /// The most cores that the peer keeps busy.
    pub threads: std::num::NonZero<usize>,
    /// How long the gateway tries before it gives up on a read, or calls a write undecided.
    pub patience_seconds: u16,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    #[serde(with = "hex")]
    pub identity: [u8; 32],
    #[serde(with = "hex")]
    pub voting: [u8; 32],
    /// What programs must show to the gateway.
    pub token: String,
}

/// Held by the one process that runs from a folder. The system lets go of it when that process ends.
pub struct Lock(#[expect(dead_code, reason = "it is held, not read")] File);

impl Home {
    pub fn at(dir: impl Into<PathBuf>) -> Self {
        Self(dir.into())
    }

    pub fn create(&self, genesis: &[u8], settings: &Settings, secrets: &Secrets) -> Result<()> {
        fs::create_dir_all(self.data()).with_context(|| format!("cannot make {}", self.0.display()))?;
        write_private(&self.0.join("genesis"), genesis)?;
        write_private(&self.0.join("secrets.toml"), toml::to_string(secrets)?.as_bytes())?;
        write_private(&self.0.join("settings.toml"), toml::to_string(settings)?.as_bytes())
    }

    pub fn exists(&self) -> bool {
        self.0.join("settings.toml").exists()
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("peer.log")
    }

    pub fn genesis(&self) -> Result<Genesis> {
        read_genesis(&self.0)
    }

    pub fn settings(&self) -> Result<Settings> {
        read_toml(&self.0.join("settings.toml"), |error| error.message().trim_end().to_owned())
    }

    pub fn secrets(&self) -> Result<Secrets> {
        // The parser's own words may quote the line.
        read_toml(&self.0.join("secrets.toml"), |_| "it should hold identity, voting and token".into())
    }
}

impl Settings {
    pub fn http_address(&self) -> String {
        format!("127.0.0.1:{}", self.http_port)
    }

    pub fn gateway_url(&self) -> String {
        format!("http://{}", self.http_address())
    }

    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.patience_seconds.into())
    }
}

impl Lock {
    /// Takes `dir` for this process. One that was just killed takes a moment to let go, so this waits a little.
    pub fn take(dir: &Path) -> Result<Self> {
        let path = dir.join("lock");
        let opened = OpenOptions::new().create(true).truncate(false).write(true).open(&path);
        let mut file = opened.with_context(|| format!("cannot open {}", path.display()))?;
        let deadline = Instant::now() + Duration::from_secs(2);
        while let Err(error) = file.try_lock() {
            match error {
                TryLockError::Error(error) => bail!("cannot lock {}: {error}", path.display()),
                TryLockError::WouldBlock if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(20));
                }
                TryLockError::WouldBlock => {
                    let pid = Self::holder(dir).map_or("unknown".into(), |pid| pid.to_string());
                    bail!("{} is in use by process {pid}: stop it first", dir.display())
                }
            }
        }
        // The id is padded and written in place, so that a peer on a full disk can still start.
        _ = write!(file, "{:<10}", std::process::id());
        Ok(Self(file))
    }

    /// The id of the process that runs from `dir` now.
    pub fn holder(dir: &Path) -> Option<u32> {
        let file = File::open(dir.join("lock")).ok()?;
        file.try_lock_shared().err()?;
        std::io::read_to_string(file).ok()?.trim().parse().ok()
    }
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_genesis(dir: &Path) -> Result<Genesis> {
    let path = dir.join("genesis");
    Genesis::from_file(&read(&path)?).with_context(|| format!("cannot use {}", path.display()))
}

fn read_toml<T: DeserializeOwned>(path: &Path, explain: fn(&toml::de::Error) -> String) -> Result<T> {
    let text = String::from_utf8_lossy(&read(path)?).into_owned();
    toml::from_str(&text).map_err(|error| {
        let line = error.span().and_then(|span| text.get(..span.start)).unwrap_or("").split('\n').count();
        let (path, why) = (path.display(), explain(&error));
        anyhow!("{path} is damaged at line {line} ({why}): mend it, or restore a copy")
    })
}

/// Replaces the file whole, so that neither a reader nor a crash finds half of it.
pub fn write_private(path: &Path, bytes: &[u8]) -> Result<()> {
    let draft = path.with_extension("draft");
    let write = || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.parent().unwrap_or(Path::new(".")))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
