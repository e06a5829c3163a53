//! What every way of reaching a peer ends in, and how long it may take.

use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};

use crate::Fault;

pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);

/// Whatever has proved who is at its other end. Closing it must read there as an end, and losing it as an error.
pub type Stream = Box<dyn Duplex>;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub async fn in_time<T>(handshake: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
    let ended = tokio::time::timeout(HANDSHAKE_TIME_MAX, handshake).await;
    ended.unwrap_or_else(|_| Err(Fault::Unreachable("it did not finish its handshake".into())))
}
