//! The first bytes that each end sends: the version that it speaks and the federation that it belongs to.
//!
//! Their layout never changes, so any two versions can tell their users why they will not talk.

use std::cmp::Ordering;

use proofs::{FederationId, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Fault;

/// Covers the fragments and the messages inside them.
const VERSION: u16 = 8;

pub struct Greeting {
    version: u16,
    federation: Vec<u8>,
}

impl Greeting {
    pub fn new(federation: &FederationId) -> Self {
        Self { version: VERSION, federation: codec::encode(federation) }
    }

    pub async fn say(&self, stream: &mut (impl AsyncWrite + Unpin)) -> Result<(), Fault> {
        stream.write_all(&[&self.version.to_le_bytes()[..], &self.federation].concat()).await?;
        Ok(stream.flush().await?)
    }

    async fn hear(&self, stream: &mut (impl AsyncRead + Unpin)) -> Result<Self, Fault> {
        let version = stream.read_u16_le().await?;
        let mut federation = vec![0; self.federation.len()];
        stream.read_exact(&mut federation).await?;
        Ok(Self { version, federation })
    }

    /// Greets as no federation, which the other end answers by naming its own.
    pub async fn ask_federation(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> Option<FederationId> {
        let nameless = Self::new(&FederationId(proofs::Hash::ZERO));
        nameless.say(stream).await.ok()?;
        codec::decode(&nameless.hear(stream).await.ok()?.federation).ok()
    }

    /// Reads the other end's greeting, which must be the same as this one.
    pub async fn expect(&self, stream: &mut (impl AsyncRead + Unpin)) -> Result<(), Fault> {
        let Self { version, federation } = self.hear(stream).await?;
        match version.cmp(&self.version) {
            Ordering::Greater => Err(Fault::TooNew(version)),
            Ordering::Less => Err(Fault::TooOld(version)),
            Ordering::Equal if federation != self.federation => Err(Fault::OtherFederation),
            Ordering::Equal => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn another_version_is_named_as_newer_or_older() {
        let ours = Greeting { version: 2, federation: vec![7] };
        let mut said = Vec::new();
        ours.say(&mut said).await.unwrap();
        assert_eq!(said, [2, 0, 7]);
        assert_eq!(ours.expect(&mut &said[..]).await, Ok(()));
        assert_eq!(ours.expect(&mut &[3, 0, 7][..]).await, Err(Fault::TooNew(3)));
        assert_eq!(ours.expect(&mut &[1, 0, 7][..]).await, Err(Fault::TooOld(1)));
    }
}
