//! The first bytes that each end sends: its newest version, its federation, and its oldest version.
//!
//! A link speaks the newest version that both ends know. The layout never changes, so two programs that share no version
//! can tell their users why they will not talk. Version 8 and earlier sent only the first two fields.

use std::ops::RangeInclusive;

use proofs::{FederationId, codec, version};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Fault;

pub struct Greeting {
    versions: RangeInclusive<u16>,
    federation: Vec<u8>,
}

impl Greeting {
    pub fn new(federation: &FederationId) -> Self {
        Self { versions: version::links(), federation: codec::encode(federation) }
    }

    pub fn bytes(&self) -> Vec<u8> {
        let [oldest, newest] = [self.versions.start(), self.versions.end()].map(|each| each.to_le_bytes());
        [&newest[..], &self.federation, &oldest].concat()
    }

    pub async fn say(&self, stream: &mut (impl AsyncWrite + Unpin)) -> Result<(), Fault> {
        stream.write_all(&self.bytes()).await?;
        Ok(stream.flush().await?)
    }

    /// Greets as no federation, which the other end answers by naming its own.
    pub async fn ask_federation(
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<FederationId, Fault> {
        let mut federation = FederationId(proofs::Hash::ZERO);
        Self::new(&federation).say(stream).await?;
        let _newest = stream.read_u16_le().await?;
        stream.read_exact(&mut federation.0.0).await?;
        Ok(federation)
    }

    /// Reads the other end's greeting, and returns the version that the link speaks.
    pub async fn expect(&self, stream: &mut (impl AsyncRead + Unpin)) -> Result<u16, Fault> {
        let newest = stream.read_u16_le().await?;
        let mut federation = vec![0; self.federation.len()];
        stream.read_exact(&mut federation).await?;
        if newest < *self.versions.start() {
            return Err(Fault::TooOld(newest));
        }
        let (oldest, agreed) = (stream.read_u16_le().await?, newest.min(*self.versions.end()));
        if oldest > agreed {
            Err(Fault::TooNew(oldest))
        } else if federation != self.federation {
            Err(Fault::OtherFederation)
        } else {
            Ok(agreed)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_ends_agree_on_the_newest_version_that_they_share_or_name_the_other_as_newer_or_older() {
        let receive = async |ours, theirs| {
            let ([ours, theirs], mut said) =
                ([ours, theirs].map(|versions| Greeting { versions, federation: vec![7] }), Vec::new());
            theirs.say(&mut said).await.unwrap();
            ours.expect(&mut &said[..]).await
        };
        assert_eq!([receive(2..=3, 3..=4).await, receive(3..=4, 2..=3).await], [Ok(3), Ok(3)]);
        assert_eq!(receive(3..=4, 3..=4).await, Ok(4));
        assert_eq!(receive(2..=3, 4..=5).await, Err(Fault::TooNew(4)));
        assert_eq!(receive(4..=5, 2..=3).await, Err(Fault::TooOld(3)));
    }

    #[tokio::test]
    async fn the_last_release_reads_our_greeting_and_we_read_its_shorter_one() {
        let (ours, mut said) = (Greeting { versions: 9..=10, federation: vec![7] }, Vec::new());
        ours.say(&mut said).await.unwrap();
        assert_eq!(said, [10, 0, 7, 9, 0]);
        assert_eq!(ours.expect(&mut &[8, 0, 7][..]).await, Err(Fault::TooOld(8)));
    }
}
