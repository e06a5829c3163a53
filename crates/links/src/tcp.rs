//! Sockets that keep no long queue of their own, and that fail soon when their packets go unanswered.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use socket2::{Domain, Type};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};

use crate::Fault;

/// TCP doubles its pauses between tries, so after a long partition a new connection is far quicker than the old.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const READ_BYTES_MAX: usize = 128 << 10;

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
            socket.set_reuse_address(cfg!(unix))?;
            socket.set_nonblocking(true)?;
            socket.bind(&address.into())?;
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

/// TLS asks for 4 KiB at a time. This reads all that has arrived in one system call, and holds no buffer once
/// that is used up.
pub struct Socket {
    stream: TcpStream,
    unread: Bytes,
}

impl Socket {
    pub async fn connect(address: &str) -> Result<Self, Fault> {
        let connected = tokio::time::timeout(SILENCE_MAX, TcpStream::connect(address)).await;
        let stream = connected.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
        stream.and_then(Self::new).map_err(|error| Fault::Unreachable(format!("{address}: {}", error.kind())))
    }

    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        {
            let socket = socket2::SockRef::from(&stream);
            socket.set_tcp_user_timeout(Some(SILENCE_MAX))?;
            // Bulk that the kernel has taken can no longer be overtaken.
            socket.set_tcp_notsent_lowat(crate::frame::TURN_BYTES as u32)?;
        }
        Ok(Self { stream, unread: Bytes::new() })
    }

    fn stream(self: Pin<&mut Self>) -> Pin<&mut TcpStream> {
        Pin::new(&mut self.get_mut().stream)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            let mut space = [const { MaybeUninit::uninit() }; READ_BYTES_MAX];
            let mut read = ReadBuf::uninit(&mut space);
            ready!(self.as_mut().stream().poll_read(cx, &mut read))?;
            let (now, later) = read.filled().split_at(read.filled().len().min(into.remaining()));
            into.put_slice(now);
            self.unread = Bytes::copy_from_slice(later);
        } else {
            let len = self.unread.len().min(into.remaining());
            into.put_slice(&self.unread[..len]);
            self.unread = self.unread.slice(len..);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_shutdown(cx)
    }
}
