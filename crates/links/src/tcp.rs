//! Sockets that keep no long queue of their own, and that fail soon when their packets go unanswered.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use socket2::{Domain, SockRef, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::owner::Owner;
use crate::{Fault, files, names};

/// TCP doubles its pauses between tries, so after a long partition a new connection is far quicker than the old.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// How long one of a name's addresses is called alone.
const HEAD_START: Duration = Duration::from_millis(250);
/// Each call takes a file, and a rival chooses how many addresses its name has.
const ADDRESSES_MAX: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum CannotListen {
    #[error("cannot listen on {0}: the port is in use. Stop the program that has it, or choose another port")]
    InUse(String),
    #[error("cannot listen on {0}: {1}. Give one of this machine's addresses and a port, as in 0.0.0.0:7400")]
    Other(String, io::Error),
}

/// An open port. Callers wait at it until links are started with it.
#[derive(Debug)]
pub struct Listener {
    socket: std::net::TcpListener,
    address: SocketAddr,
}

impl Listener {
    /// Listens on `host:port`. Port 0 takes any free one.
    pub fn bind(address: &str) -> Result<Self, CannotListen> {
        let bind = || {
            let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
            // A restarted peer must not wait for its old connections to expire.
            socket.set_reuse_address(system::net::REUSES_ADDRESS)?;
            socket.set_nonblocking(true)?;
            socket.bind(&address.into())?;
            tune(&socket)?;
            socket.listen(4096)?;
            let socket = std::net::TcpListener::from(socket);
            io::Result::Ok(Self { address: socket.local_addr()?, socket })
        };
        bind().map_err(|error| match error.kind() {
            io::ErrorKind::AddrInUse => CannotListen::InUse(address.into()),
            _ => CannotListen::Other(address.into(), error),
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn into_async(self) -> TcpListener {
        TcpListener::from_std(self.socket).expect("the runtime can watch a socket")
    }
}

/// Within one machine, a caller that listens on `own` calls from there too, as it would if it had a machine to
/// itself. That lets a firewall, or a fault test, tell callers apart.
pub async fn connect(address: &str, own: Option<IpAddr>, owner: &Owner) -> Result<TcpStream, Fault> {
    let found = names::resolve(address, owner).await?;
    let call = async {
        match (own, &found[..]) {
            (Some(IpAddr::V4(own)), &[SocketAddr::V4(far)]) if is_alias(own) && far.ip().is_loopback() => {
                let socket = TcpSocket::new_v4()?;
                socket.bind((own, 0).into())?;
                socket.connect(far.into()).await
            }
            (_, far) => race(far).await,
        }
    };
    let tuned = async {
        let socket = files::spare(call.await?)?;
        tune(&SockRef::from(&socket)).map(|()| socket)
    };
    reach(address, tuned).await
}

/// Calls each of a name's addresses in turn, but does not wait out one that is silent, as in RFC 8305. The families alternate,
/// since it is usually one of them that is broken.
pub async fn race(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut waiting, mut calls) = (alternating(addresses).into_iter(), FuturesUnordered::new());
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    loop {
        calls.extend(waiting.next().map(TcpStream::connect));
        tokio::select! {
            ended = calls.next() => match ended {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = tokio::time::sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}

fn alternating(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let (mut ordered, mut seen) = (Vec::from_iter(addresses.iter().map(|address| (0, *address))), [0; 2]);
    for (turn, address) in &mut ordered {
        seen[usize::from(address.is_ipv4())] += 1;
        *turn = seen[usize::from(address.is_ipv4())];
    }
    ordered.sort_by_key(|(turn, _)| *turn);
    ordered.into_iter().map(|(_, address)| address).take(ADDRESSES_MAX).collect()
}

/// Gives one step of a call to `address` its time, and puts its failure into words.
pub async fn reach<T>(address: &str, step: impl Future<Output = io::Result<T>>) -> Result<T, Fault> {
    let ended = tokio::time::timeout(SILENCE_MAX, step).await;
    ended.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())).map_err(|error| {
        match files::shortage(&error) {
            Some(why) => Fault::Broken(why.into()),
            None => Fault::Unreachable(format!("{address}: {}", error.kind())),
        }
    })
}

/// A loopback address that the system would not choose by itself.
fn is_alias(address: Ipv4Addr) -> bool {
    address.is_loopback() && address != Ipv4Addr::LOCALHOST
}

pub fn accepted(socket: TcpStream) -> io::Result<TcpStream> {
    if !system::net::INHERITS_OPTIONS {
        tune(&SockRef::from(&socket))?;
    }
    files::spare(socket)
}

fn tune(socket: &socket2::Socket) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    // Bulk that the kernel has taken can no longer be overtaken.
    system::net::bound_sending(socket, SILENCE_MAX, crate::frame::TURN_BYTES as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Linux drops the calls to a listener whose queue is full.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_names_second_address_is_called_while_its_first_is_silent() {
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (silent, working) = (silent.listen(0).unwrap(), Listener::bind("127.0.0.1:0").unwrap());
        let _fills_the_queue = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let addresses = [silent.local_addr().unwrap(), working.address()];
        let socket = reach("a name", race(&addresses)).await.unwrap();
        assert_eq!(socket.peer_addr().unwrap(), working.address());
    }

    #[test]
    fn a_working_family_is_reached_however_many_addresses_the_other_has() {
        let [six, four] = ["[::1]:1", "127.0.0.1:1"].map(|text| text.parse::<SocketAddr>().unwrap());
        assert_eq!(alternating(&[&[six; 20][..], &[four]].concat())[..3], [six, four, six]);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn an_accepted_socket_has_its_listeners_options() {
        let listener = Listener::bind("127.0.0.1:0").unwrap();
        let _caller = TcpStream::connect(listener.address()).await.unwrap();
        let socket = accepted(listener.into_async().accept().await.unwrap().0).unwrap();
        let options = SockRef::from(&socket);
        assert!(options.tcp_nodelay().unwrap());
        assert_eq!(options.tcp_user_timeout().unwrap(), Some(SILENCE_MAX));
        assert_eq!(options.tcp_notsent_lowat().unwrap() as usize, crate::frame::TURN_BYTES);
    }
}
