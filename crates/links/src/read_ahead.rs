//! Reads a socket in large pieces for TLS, which would make a system call for every 4 KB.
//!
//! Unlike a `BufReader` it holds no memory while the link is at rest, as most of a peer's thousands of links are.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Room for a shred.
const READ_BYTES: usize = 28 << 10;

pub struct ReadAhead<S> {
    socket: S,
    unread: Bytes,
}

impl<S> ReadAhead<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, unread: Bytes::new() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, wanted: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            let mut space = [const { MaybeUninit::uninit() }; READ_BYTES];
            let mut read = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut read))?;
            let (now, later) = read.filled().split_at(read.filled().len().min(wanted.remaining()));
            wanted.put_slice(now);
            self.unread = Bytes::copy_from_slice(later);
        } else {
            let len = self.unread.len().min(wanted.remaining());
            wanted.put_slice(&self.unread.split_to(len));
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAhead<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn one_read_of_the_socket_serves_many_small_ones_and_no_byte_is_lost() {
        let sent = Vec::from_iter((0..3 * READ_BYTES + 5).map(|nth| (nth % 251) as u8));
        for size in [1, 4096, READ_BYTES, 2 * READ_BYTES] {
            let (mut reader, mut space, mut heard) = (ReadAhead::new(&sent[..]), vec![0; size], Vec::new());
            while let len @ 1.. = reader.read(&mut space).await.unwrap() {
                heard.extend_from_slice(&space[..len]);
                assert_eq!(
                    reader.socket.len(),
                    sent.len().saturating_sub(heard.len().next_multiple_of(READ_BYTES))
                );
            }
            assert_eq!(heard, sent);
        }
    }
}
