//! Cuts links from outside the peers, with no privileges.
//!
//! Each peer is moved to a loopback address of its own, which it also calls from, and a forwarder takes its place
//! at the address in the registry. So a forwarder knows both ends of each connection, and can hold what either
//! sends. Once the cut heals, half of those connections deliver it late, and the rest break and lose it.
//!
//! The forwarders run in child processes, since a large pool has more links than one process may have files.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::process::Stdio;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::process::{Child, Command};
use tokio::sync::watch;

const PEERS_A_PROCESS: usize = 12;

/// Whoever is not a peer calls from here.
pub const CLIENTS: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

pub fn address_of(peer: usize) -> IpAddr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + peer as u32).into()
}

/// Nothing passes from the first to the second.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cut(pub BTreeSet<IpAddr>, pub BTreeSet<IpAddr>);

#[derive(Serialize, Deserialize)]
enum Order {
    /// From each address in the registry to where its peer now listens.
    Forward(Vec<(SocketAddr, SocketAddr)>),
    Cuts(Vec<Cut>),
}

pub struct Wires(Vec<Child>);

impl Wires {
    /// Not every system answers on all of 127.0.0.0/8.
    pub fn are_possible() -> bool {
        std::net::TcpListener::bind((address_of(0), 0)).is_ok()
    }

    pub async fn start(routes: &[(SocketAddr, SocketAddr)]) -> Result<Self> {
        let mut children = Vec::new();
        for routes in routes.chunks(PEERS_A_PROCESS) {
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("wires").stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = command.kill_on_drop(true).spawn()?;
            tell(&mut child, &Order::Forward(routes.to_vec())).await?;
            children.push(child);
        }
        Ok(Self(children))
    }

    /// One more route to the address of `peer`.
    pub async fn add(&mut self, peer: usize, known: SocketAddr, hidden: SocketAddr) -> Result<()> {
        let process = (peer / PEERS_A_PROCESS).min(self.0.len() - 1);
        tell(&mut self.0[process], &Order::Forward(vec![(known, hidden)])).await
    }

    /// Returns once these cuts, and no others, are in force.
    pub async fn set(&mut self, cuts: Vec<Cut>) -> Result<()> {
        let order = Order::Cuts(cuts);
        futures::future::try_join_all(self.0.iter_mut().map(|child| tell(child, &order))).await.map(drop)
    }
}

async fn tell(child: &mut Child, order: &Order) -> Result<()> {
    let (input, output) = child.stdin.as_mut().zip(child.stdout.as_mut()).expect("both are piped");
    input.write_all((serde_json::to_string(order)? + "\n").as_bytes()).await?;
    output.read_u8().await.map(drop).context("a forwarder has stopped")
}

/// The child's side. It ends when its parent does.
#[tokio::main(flavor = "multi_thread", worker_threads = 4)]
pub async fn serve() -> Result<()> {
    let (cuts, mut orders) = (watch::Sender::new(Vec::new()), BufReader::new(tokio::io::stdin()).lines());
    while let Some(line) = orders.next_line().await? {
        match serde_json::from_str(&line)? {
            Order::Cuts(new) => drop(cuts.send_replace(new)),
            Order::Forward(routes) => {
                for (from, to) in routes {
                    let socket = TcpSocket::new_v4()?;
                    socket.set_reuseaddr(true)?;
                    socket.bind(from).with_context(|| format!("cannot listen on {from}"))?;
                    tokio::spawn(forward(socket.listen(4096)?, to, cuts.subscribe()));
                }
            }
        }
        say!("");
    }
    Ok(())
}

async fn forward(listener: TcpListener, to: SocketAddr, cuts: watch::Receiver<Vec<Cut>>) {
    loop {
        match listener.accept().await {
            Ok((near, from)) => drop(tokio::spawn(join(near, from, to, cuts.clone()))),
            Err(error) => {
                warn!("the forwarder to {to} has stopped: {error}");
                std::process::exit(1);
            }
        }
    }
}

async fn join(
    mut near: TcpStream,
    from: SocketAddr,
    to: SocketAddr,
    cuts: watch::Receiver<Vec<Cut>>,
) -> io::Result<()> {
    let mut far = TcpStream::connect(to).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
    let survives = rand::random();
    tokio::select! {
        ended = carry(near_in, far_out, [from.ip(), to.ip()], cuts.clone(), survives) => ended,
        ended = carry(far_in, near_out, [to.ip(), from.ip()], cuts, survives) => ended,
    }
}

/// The end of a stream is held like its bytes, so a peer does not learn of a death across a cut.
async fn carry(
    input: ReadHalf<'_>,
    mut output: WriteHalf<'_>,
    [from, to]: [IpAddr; 2],
    mut cuts: watch::Receiver<Vec<Cut>>,
    survives: bool,
) -> io::Result<()> {
    let is_whole = |cuts: &Vec<Cut>| !cuts.iter().any(|cut| cut.0.contains(&from) && cut.1.contains(&to));
    loop {
        input.readable().await?;
        let mut bytes = Vec::with_capacity(64 << 10);
        let read = match input.try_read_buf(&mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
            read => read,
        };
        let is_held = !is_whole(&cuts.borrow());
        if is_held {
            cuts.wait_for(is_whole).await.map_err(io::Error::other)?;
        }
        if read? == 0 || (is_held && !survives) {
            return Ok(());
        }
        output.write_all(&bytes).await?;
    }
}
