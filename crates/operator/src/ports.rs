//! Ports that are free now, and that stay free while a peer is down.
//!
//! The system hands its ephemeral ports to any outgoing connection, so a peer that had one could lose it in a
//! restart. These lie outside that range. They come in blocks, and a federation claims a block by listening on
//! its first port, so two that start at the same moment never choose alike and a dead one leaves no claim behind.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::ops::{Range, RangeInclusive};

use anyhow::{Result, bail};
use tokio::net::TcpSocket;

const BLOCK: u16 = 32;
/// Well-known services mostly listen below this.
const PORT_MIN: u16 = 10_016;

/// The blocks that this process has claimed, for as long as it keeps this.
#[derive(Default)]
pub struct Claims(Vec<TcpListener>);

impl Claims {
    /// Claims `count` free ports, none of them in `avoid`.
    pub fn choose(&mut self, count: usize, avoid: Range<u16>) -> Result<Vec<u16>> {
        let ephemeral = ephemeral();
        let is_apart = |port: u16| !ephemeral.contains(&port) && !avoid.contains(&port);
        let mut blocks: Vec<u16> = (PORT_MIN..=u16::MAX).step_by(BLOCK.into()).collect();
        blocks.retain(|first| (*first..=first + (BLOCK - 1)).all(is_apart));
        // A stopped federation holds no claim, so starting at random keeps others off its ports, most likely.
        let start = rand::random_range(0..blocks.len().max(1));
        blocks.rotate_left(start);

        let mut ports = Vec::new();
        for first in blocks {
            let Ok(claim) = listen(first) else { continue };
            let rest = first + 1..=first + (BLOCK - 1);
            if rest.clone().all(is_unused) {
                self.0.push(claim);
                ports.extend(rest);
            }
            if ports.len() >= count {
                ports.truncate(count);
                return Ok(ports);
            }
        }
        bail!(
            "this machine has only {} free ports outside its ephemeral range: start fewer peers",
            ports.len()
        )
    }

    /// Chooses ports for a peer that another process will start. No claim outlasts this one, so it leaves a
    /// closed connection on the first port, which keeps others off its block for a minute.
    pub fn for_later(count: usize) -> Result<Vec<u16>> {
        let mut claims = Self::default();
        let ports = claims.choose(count, 0..0)?;
        let owner = listen(ports[0])?;
        let caller = TcpStream::connect(owner.local_addr()?)?;
        // The end that closes first is the one that lingers.
        drop((owner.accept()?, caller));
        Ok(ports)
    }

    /// Claims again the blocks of ports that were chosen before.
    pub fn renew(&mut self, ports: &BTreeSet<u16>) {
        let blocks: BTreeSet<_> = ports.iter().map(|port| port - port % BLOCK).collect();
        self.0.extend(blocks.difference(ports).filter_map(|first| listen(*first).ok()));
    }
}

fn listen(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

/// Stricter than listening, this also fails for a minute after a connection to the port has closed. So a
/// federation that is only restarting keeps its block, though it holds no claim meanwhile.
fn is_unused(port: u16) -> bool {
    TcpSocket::new_v4().and_then(|socket| socket.bind((Ipv4Addr::LOCALHOST, port).into())).is_ok()
}

fn ephemeral() -> RangeInclusive<u16> {
    let told = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    match told.split_whitespace().map(str::parse::<u16>).collect::<Result<Vec<_>, _>>().as_deref() {
        // Where the range takes in nearly every port, its low end is still the safest place.
        Ok(&[low, high]) => low.max(PORT_MIN + 4096)..=high,
        _ => 32_768..=u16::MAX,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn federations_that_choose_at_once_share_no_port() {
        let choose = || {
            let mut claims = Claims::default();
            (claims.choose(400, 0..0).unwrap(), claims)
        };
        let threads: Vec<_> = (0..8).map(|_| std::thread::spawn(choose)).collect();
        let chosen: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        let ports: BTreeSet<_> = chosen.iter().flat_map(|(ports, _)| ports).collect();
        assert_eq!(ports.len(), 8 * 400);
        assert!(!ports.iter().any(|port| ephemeral().contains(port)));
    }

    #[test]
    fn a_port_that_was_just_in_use_is_left_for_its_owner() {
        let port = Claims::for_later(1).unwrap()[0];
        assert!(!is_unused(port) && listen(port).is_ok());
    }
}
