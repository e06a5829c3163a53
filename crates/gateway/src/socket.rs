//! The gateway's Unix socket, for programs on its machine. Unlike a port on loopback, no other user can take it while
//! the peer is down.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use home::Home;
use serde::{Deserialize, Serialize};
use tokio::net::UnixListener;

/// What `socket.toml` holds. Without that file, the gateway has no socket.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Socket {
    pub path: PathBuf,
}

impl Socket {
    /// Where a peer's folder keeps this setting.
    pub fn file(home: &Home) -> PathBuf {
        home.dir().join("socket.toml")
    }

    /// Refuses a path at which another user could listen, or that is another file's.
    pub fn check(&self) -> Result<()> {
        let (path, own) = (self.path.display(), rustix::process::geteuid().as_raw());
        SocketAddr::from_pathname(&self.path).with_context(|| format!("{path} is too long for a socket"))?;
        for (depth, folder) in self.path.ancestors().enumerate().skip(1) {
            let found = folder.metadata().with_context(|| format!("cannot read {}", folder.display()))?;
            // In a sticky folder, such as /tmp, others can make new files and cannot replace a folder of ours.
            let is_shared = found.mode() & 0o022 != 0 && (depth == 1 || found.mode() & 0o1000 == 0);
            ensure!(
                !is_shared && [0, own].contains(&found.uid()),
                "another user can write in {}, and so could take the socket's place: choose another folder",
                folder.display()
            );
        }
        let is_free = self.path.symlink_metadata().ok().is_none_or(|found| found.file_type().is_socket());
        ensure!(is_free, "{path} exists, and is no socket: choose another path");
        Ok(())
    }

    /// Listens on the socket of the peer in `home`, if it has one.
    pub fn listen(home: &Home) -> Result<Option<UnixListener>> {
        let Some(socket) = home::read_optional_toml::<Self>(&Self::file(home))? else { return Ok(None) };
        let listener = socket.check().and_then(|()| bind(&socket.path));
        listener.map(Some).with_context(|| format!("cannot listen on {}", socket.path.display()))
    }
}

fn bind(path: &Path) -> Result<UnixListener> {
    ensure!(UnixStream::connect(path).is_err(), "another program listens there");
    // A peer leaves its socket's file behind.
    _ = fs::remove_file(path);
    let listener = UnixListener::bind(path)?;
    // The folder decides who may call, and every caller needs a token.
    fs::set_permissions(path, fs::Permissions::from_mode(0o666))?;
    Ok(listener)
}
