//! Peer processes: started, watched and stopped. A signal goes only to a process that is known to be a peer.

use std::collections::BTreeSet;
use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result};
use operator::stop::stop;
pub use operator::stop::stop_strays;
use parking_lot::Mutex;
use tokio::process::Command;
use tokio::task::JoinSet;

/// The ids of the processes that have not ended.
pub type Live = Arc<Mutex<BTreeSet<u32>>>;

#[derive(Default)]
pub struct Processes {
    deaths: JoinSet<(u32, String)>,
    live: Live,
}

pub fn command(words: &[PathBuf], log: &Path) -> std::io::Result<Command> {
    let errors = OpenOptions::new().create(true).append(true).open(log)?;
    let mut peer = Command::new(&words[0]);
    peer.env("HARBORLINE_OF_TESTBED", "true");
    peer.args(&words[1..]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(errors);
    Ok(peer)
}

impl Processes {
    pub fn start(&mut self, name: &str, command: &[PathBuf], log: PathBuf) -> Result<u32> {
        let spawn = || self::command(command, &log)?.kill_on_drop(true).spawn();
        let mut child = spawn().with_context(|| format!("cannot start {name}"))?;
        let pid = child.id().expect("it has not been waited for");
        self.live.lock().insert(pid);
        let (name, live) = (name.to_owned(), self.live());
        self.deaths.spawn(async move {
            let how = child.wait().await.map_or_else(|error| error.to_string(), |status| status.to_string());
            live.lock().remove(&pid);
            (pid, format!("{name} has stopped ({how}), and is left so. Its log is {}", log.display()))
        });
        Ok(pid)
    }

    pub fn live(&self) -> Live {
        self.live.clone()
    }

    /// Says which peer died next, after its id. With none left, it waits for ever: a script may be about to restart them.
    pub async fn next_death(&mut self) -> (u32, String) {
        match self.deaths.join_next().await {
            Some(Ok(death)) => death,
            _ => std::future::pending().await,
        }
    }

    pub async fn stop(self) {
        stop(|| self.live.lock().iter().copied().collect()).await;
    }
}
