//! A request whose head cannot be read reaches no route. hyper refuses it with no body, and has no hook for that, so its
//! refusal is caught on the way out and replaced by one that says what to change. A head that takes too long is refused too.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::http::StatusCode;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Sleep, sleep};

/// To hang up on bytes that are unread resets the connection, which can lose the refusal. So some are read first.
const REST_BYTES_MAX: u64 = 8 << 20;
const REST_TIME_MAX: Duration = Duration::from_secs(2);

/// From the start of a connection, or from the first byte of a later request. hyper's own limit also counts the time
/// between requests, and so would close the connections that programs keep open.
pub const HEAD_TIME_MAX: Duration = Duration::from_secs(30);

/// How far a connection's present request has got.
pub enum Phase {
    /// Its head must be whole before this timer ends.
    Head(Pin<Box<Sleep>>),
    Handling,
    Answered,
}

impl Phase {
    pub fn head() -> Self {
        Self::Head(Box::pin(sleep(HEAD_TIME_MAX)))
    }
}

pub struct Explaining<S> {
    stream: S,
    phase: Arc<Mutex<Phase>>,
    refused: Option<StatusCode>,
}

/// The status of `bytes`, if they are all of a refusal that hyper made by itself. No route's refusal lacks a body.
fn bare_refusal(bytes: &[u8]) -> Option<StatusCode> {
    // After a request in HTTP/1.0, hyper answers in that, and does not say that it will close.
    let head = bytes.strip_prefix(b"HTTP/1.1 ").or_else(|| bytes.strip_prefix(b"HTTP/1.0 "))?;
    let head = head.strip_suffix(b"\r\n\r\n")?;
    let mut lines = str::from_utf8(head).ok()?.lines();
    let status = StatusCode::from_bytes(lines.next()?.get(..3)?.as_bytes()).ok()?;
    let fields = lines.filter(|line| !line.starts_with("date: ") && *line != "connection: close");
    let is_bare = fields.eq(["content-length: 0"]);
    (is_bare && [400, 414, 431].contains(&status.as_u16())).then_some(status)
}

impl<S: AsyncRead + AsyncWrite + Unpin> Explaining<S> {
    pub fn new(stream: S, phase: Arc<Mutex<Phase>>) -> Self {
        Self { stream, phase, refused: None }
    }

    /// Sends the refusal, if hyper has made one.
    pub async fn finish(mut self) -> Option<()> {
        let status = self.refused?;
        let advice = match status {
            StatusCode::BAD_REQUEST => {
                "that is not a request in HTTP/1.1. Percent-encode the path, and check the headers"
            }
            StatusCode::REQUEST_TIMEOUT => "send the path and all the headers within 30 s",
            _ => "the path and headers must be under 64 KiB in all, with at most 100 headers",
        };
        // The head may have held a request key, under which another call was saved.
        let error = format!("This call was not read: {advice}.");
        let body = serde_json::json!({ "error": error, "result": "unknown" }).to_string();
        let fields =
            format!("connection: close\r\ncontent-type: application/json\r\ncontent-length: {}", body.len());
        let refuse = async {
            self.stream.write_all(format!("HTTP/1.1 {status}\r\n{fields}\r\n\r\n{body}").as_bytes()).await?;
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream.take(REST_BYTES_MAX), &mut tokio::io::sink()).await
        };
        tokio::time::timeout(REST_TIME_MAX, refuse).await.ok()?.ok().map(drop)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Explaining<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, phase, refused } = &mut *self;
        let (read, phase) = (Pin::new(stream).poll_read(cx, buf), &mut *phase.lock());
        if read.is_ready() && matches!(phase, Phase::Answered) {
            *phase = Phase::head();
        }
        if read.is_pending()
            && let Phase::Head(timer) = phase
            && timer.as_mut().poll(cx).is_ready()
        {
            *refused = Some(StatusCode::REQUEST_TIMEOUT);
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Explaining<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if let [bytes] = parts
            && let Some(status) = bare_refusal(bytes)
        {
            self.refused = Some(status);
            return Poll::Ready(Ok(bytes.len()));
        }
        // Bytes that came while an answer was still being written were the rest of its request's body.
        if let phase @ Phase::Head(_) = &mut *self.phase.lock() {
            *phase = Phase::Answered;
        }
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        match self.refused {
            Some(_) => Poll::Ready(Ok(())),
            None => Pin::new(&mut self.stream).poll_shutdown(cx),
        }
    }
}
