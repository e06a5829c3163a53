//! Lets a load on one machine call the gateways on another, which listen only on loopback. A broker's callers can then
//! outlive the machine that their gateway is on. Every call still needs its gateway's token.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpStream};

use super::Listed;
use super::found::Share;

/// This machine's nth founder gets the nth port from `first_port`, on the interface that its links use.
pub async fn start(dir: &Path, peers: &[Listed], first_port: u16) -> Result<()> {
    let Share { founders, machines, .. } = Share::read(dir)?;
    for peer in peers {
        let number = peer.name.strip_prefix('p').and_then(|number| number.parse::<u32>().ok());
        let Some(number) = number.filter(|number| *number < founders) else { continue };
        let settings = peer.home().settings()?;
        let interface = settings.listen.rsplit_once(':').unwrap_or_default().0;
        let address = format!("{interface}:{}", u32::from(first_port) + number / machines);
        let listener =
            TcpListener::bind(&address).await.with_context(|| format!("cannot listen on {address}"))?;
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((caller, _)) => drop(tokio::spawn(pass_on(caller, settings.http_port))),
                    Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                }
            }
        });
    }
    Ok(())
}

async fn pass_on(mut caller: TcpStream, port: u16) -> std::io::Result<()> {
    let mut gateway = TcpStream::connect(("127.0.0.1", port)).await?;
    caller.set_nodelay(true).and(gateway.set_nodelay(true))?;
    tokio::io::copy_bidirectional(&mut caller, &mut gateway).await.map(drop)
}
