//! The peer processes under test, run as any script would run them: from the lines of `peers.json`.

use std::fs::{self, OpenOptions};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use gateway::shapes::Status;
use home::{Home, write_private};
use operator::import::Source;
use operator::remote::Remote;
use proofs::settings::Settings;
use system::process::{self, Signal};

use super::Args;
use super::wires::{self, Wires};
use crate::dev::{self, Federation, Listed};

/// A file in the folder of a peer that churn has begun to revoke.
pub const REVOKING: &str = "revoking";

/// It is killed when this is dropped.
pub struct Peer {
    pub listed: Listed,
    child: Option<Child>,
    /// The one that had this place before, and has yet to go. It is killed, paused and started with this one.
    leaver: Option<Box<Peer>>,
}

/// Founds a federation and leaves it stopped, with each peer behind a forwarder if this system allows that.
pub async fn found(args: &Args, dir: PathBuf) -> Result<(Vec<Peer>, Option<Wires>)> {
    let (peers, brokers) = (Some(args.peers), Some(args.brokers()));
    let rows = Source { keys: args.keys, ..Source::default() };
    // Liars can be relays only if payloads are coded, which at torture's rates few would be.
    let (liars, whole_payloads_kib) = (args.liars, (args.liars > 0.0).then_some(8));
    let flags = dev::Args { dir, peers, brokers, rows, liars, whole_payloads_kib, ..Default::default() };
    // The log must outlive all the keepers of a shard.
    let keepers =
        args.destroy.map(|_| (args.peers / 5).min(Settings::default().keepers_per_shard.into()) as u8);
    let federation =
        Federation::start(&dev::Args { epoch_blocks: args.epoch_blocks, keepers, ..flags }).await?;
    let peers: Vec<_> = federation.peers.iter().cloned().map(Peer::of).collect();
    federation.stop().await;
    if !Wires::are_possible() {
        return Ok((peers, None));
    }
    let routes: Vec<_> =
        peers.iter().enumerate().map(|(place, peer)| peer.hide(place)).collect::<Result<_>>()?;
    Ok((peers, Some(Wires::start(&routes).await?)))
}

impl Peer {
    /// Has it listen at the address of `place`. Returns the address that others know it by, and the new one.
    pub fn hide(&self, place: usize) -> Result<(SocketAddr, SocketAddr)> {
        let mut settings = self.home().settings()?;
        let known: SocketAddr = settings.address.as_ref().unwrap_or(&settings.listen).parse()?;
        let hidden = SocketAddr::new(wires::address_of(place), known.port());
        settings.listen = hidden.to_string();
        write_private(&self.home().dir().join("settings.toml"), toml::to_string(&settings)?.as_bytes())?;
        Ok((known, hidden))
    }

    pub fn of(listed: Listed) -> Self {
        Self { listed, child: None, leaver: None }
    }

    pub fn home(&self) -> Home {
        Home::at(self.listed.data.with_file_name(""))
    }

    /// Does nothing if it is running.
    pub fn start(&mut self) -> Result<()> {
        if self.child.is_none() {
            let errors = OpenOptions::new().create(true).append(true).open(self.home().log())?;
            // Otherwise a write past the limit on a file's size would end the process, instead of failing.
            let mut command = Command::new("sh");
            command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh"]).args(&self.listed.command);
            self.child = Some(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(errors).spawn()?);
        }
        self.leaver.iter_mut().try_for_each(|leaver| leaver.start())
    }

    /// No fault may make a peer end by itself. A retired one does, once it has erased its keys.
    pub fn check_alive(&mut self) -> Result<()> {
        if let Some(how) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            self.child = None;
            let log = fs::read(self.home().log()).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            let has_retired = how.success() && log.contains("retired, and erased its keys");
            ensure!(
                has_retired && self.home().dir().join(REVOKING).try_exists().unwrap_or(false),
                "{} ended by itself ({how}): {}",
                self.listed.name,
                log.lines().last().unwrap_or_default()
            );
        }
        self.leaver.iter_mut().try_for_each(|leaver| leaver.check_alive())
    }

    pub fn signal(&self, signal: Signal) {
        self.child.iter().for_each(|child| _ = process::signal(child.id(), signal));
        self.leaver.iter().for_each(|leaver| leaver.signal(signal));
    }

    /// Returns once it is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::Kill);
        _ = self.child.take().map(|mut child| child.wait());
        self.leaver.iter_mut().for_each(|leaver| leaver.kill());
    }

    /// Makes every write past this offset in any file fail, until the next restart. That needs no privileges.
    pub fn limit_files(&self, bytes: Option<u64>) -> Result<()> {
        let set = |child: &Child| process::limit_file_size(child.id(), bytes);
        self.child.iter().try_for_each(set).context("cannot limit a peer's files")?;
        self.leaver.iter().try_for_each(|leaver| leaver.limit_files(bytes))
    }

    /// Starts `new` in this place.
    pub fn succeed(&mut self, new: Listed) -> Result<()> {
        let is_up = self.child.is_some();
        self.leaver = Some(std::mem::replace(self, Self::of(new)).into());
        if is_up { self.start() } else { Ok(()) }
    }

    pub fn destroy_leaver(&mut self) -> Result<()> {
        let data = self.leaver.take().map(|leaver| leaver.listed.data.clone());
        Ok(data.map(fs::remove_dir_all).transpose().map(drop)?)
    }

    /// Its own data, and its leaver's.
    pub fn disks(&self) -> impl Iterator<Item = &Path> {
        std::iter::once(self).chain(self.leaver.as_deref()).map(|peer| peer.listed.data.as_path())
    }
}

/// Whether it says that it holds all that it should. One that is slow to say so does not.
pub async fn has_caught_up(peer: &Listed) -> bool {
    let gateway = Remote::to(&peer.home()).map(|gateway| gateway.impatient());
    let ask = move || gateway?.get::<Status>("/v1/status", &[]);
    let status = tokio::task::spawn_blocking(ask).await;
    matches!(status, Ok(Ok(Status { serving: true, mending: false, stuck: None, .. })))
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.kill();
    }
}
