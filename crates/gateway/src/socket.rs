//! The gateway's Unix socket, for programs on its machine. Unlike a port on loopback, no other user can take it while
//! the peer is down.

use std::path::PathBuf;

use anyhow::{Context, Result};
use home::Home;
use serde::{Deserialize, Serialize};
use system::net::LocalListener;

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
        system::net::check_local(&self.path)
    }

    /// Listens on the socket of the peer in `home`, if it has one.
    pub fn listen(home: &Home) -> Result<Option<LocalListener>> {
        let Some(socket) = home::read_optional_toml::<Self>(&Self::file(home))? else { return Ok(None) };
        // The folder may have gone with a disk or a restart. Who else could enter it is not known.
        if let Some(folder) = socket.path.parent()
            && !folder.try_exists()?
        {
            home::make_private(folder)?;
            tracing::warn!(
                "{} was missing. It is made again, and no other user may enter it",
                folder.display()
            );
        }
        let listener = system::net::bind_local(&socket.path);
        listener.map(Some).with_context(|| format!("cannot listen on {}", socket.path.display()))
    }
}
