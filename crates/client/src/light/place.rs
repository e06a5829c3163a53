//! Where a program has got to in the log. A height alone cannot say: a recovery uses the heights of lost blocks again,
//! and a restore starts again from 0. No call goes on from a place unless this log is the same up to there.

use std::fmt;
use std::str::FromStr;

use async_recursion::async_recursion as boxed;
use proofs::{BlockId, CertifiedHeader, FederationId, Height};

use crate::client::Core;
use crate::wait::persist;
use crate::{Client, Error};

/// A height, and which log it is of. Store its text to go on from there, in another process or after a recovery.
///
/// A bare [`Height`] converts to a place, which is taken only by a federation that began with no recovery or import.
/// Height 0 is taken after a recovery too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    height: Height,
    /// The start of the id of the federation that gave it out.
    federation: Option<u64>,
    /// A certified block of that log. The federation's id is not enough after a recovery, which may keep a notarized
    /// block at a height where another was certified.
    seen: Option<BlockId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a place in the log: copy all of one that a read or a watch gave")]
pub struct BadPlace;

impl Place {
    /// A height that `federation` gave out. No other takes it, even one that was recovered from it.
    pub fn in_federation(federation: FederationId, height: Height) -> Self {
        Self { height, federation: Some(start_of(federation)), seen: None }
    }

    pub fn height(&self) -> Height {
        self.height
    }
}

impl From<Height> for Place {
    fn from(height: Height) -> Self {
        Self { height, federation: None, seen: None }
    }
}

/// Without its block, this is an event's id over HTTP.
impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.height)?;
        self.federation.iter().try_for_each(|federation| write!(f, "@{federation:016x}"))?;
        self.seen.iter().try_for_each(|seen| write!(f, "@{}@{}", seen.height, seen.root))
    }
}

impl FromStr for Place {
    type Err = BadPlace;

    fn from_str(text: &str) -> Result<Self, BadPlace> {
        let mut parts = text.split('@');
        let height = |digits: &str| digits.parse().map(Height).map_err(|_| BadPlace);
        let federation = |digits| u64::from_str_radix(digits, 16).map_err(|_| BadPlace);
        let place = Self {
            height: height(parts.next().ok_or(BadPlace)?)?,
            federation: parts.next().map(federation).transpose()?,
            seen: match parts.next().zip(parts.next()) {
                Some((at, root)) => {
                    Some(BlockId { height: height(at)?, root: root.parse().map_err(|_| BadPlace)? })
                }
                None => None,
            },
        };
        if place.to_string() == text { Ok(place) } else { Err(BadPlace) }
    }
}

fn start_of(federation: FederationId) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = federation.0.0;
    u64::from_be_bytes([a, b, c, d, e, f, g, h])
}

impl Client {
    /// The place of a read or a listing that this client gave with `header`.
    pub fn place(&self, header: &CertifiedHeader) -> Place {
        self.core.place(header.height, header)
    }

    /// The height of `place`. Unless this log is surely the same up to there, this fails with [`Error::LostPlace`].
    #[boxed]
    pub async fn height_of(&self, place: Place) -> Result<Height, Error> {
        self.core.height_of(place).await
    }

    /// Takes the caller's word that `height` is of this log, as one is that this client has just given out.
    /// Never pass a stored height, which may be of a block that has been lost since: store the place.
    pub fn vouched_place(&self, height: Height) -> Place {
        self.core.place(height, &self.tip())
    }
}

impl Core {
    pub fn place(&self, height: Height, seen: &CertifiedHeader) -> Place {
        Place { height, federation: Some(start_of(self.config.genesis.id())), seen: Some(seen.id()) }
    }

    /// The height of `place`, if this log is the same up to there. Only a place from before a recovery takes a question.
    #[boxed]
    pub async fn height_of(&self, place: Place) -> Result<Height, Error> {
        let (genesis, Place { height, federation, seen }) = (&self.config.genesis, place);
        let is_of_this_log = match (federation, seen) {
            // Imported rows are in no block, so not even a watch from the start would tell of them.
            (None, _) if height == Height(0) => genesis.began_empty(),
            (None, _) => genesis.is_first(genesis.id()),
            (Some(federation), _) if federation == start_of(genesis.id()) => true,
            (Some(_), None) => false,
            (Some(federation), Some(seen)) => {
                let deadline = self.deadline();
                let header = || Box::pin(self.header(seen.height, deadline));
                height <= seen.height
                    && genesis.lineage().any(|(old, last)| start_of(old) == federation && seen.height <= last)
                    && persist(deadline, header).await?.id() == seen
            }
        };
        if is_of_this_log { Ok(height) } else { Err(Error::LostPlace { height }) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_read_back_from_its_text_and_neither_its_federation_nor_its_block_may_be_cut_short() {
        let seen = Some(BlockId { height: Height(70), root: proofs::Hash([7; 32]) });
        let place = Place { height: Height(68), federation: Some(0xabc), seen };
        let text = place.to_string();
        assert_eq!(text.parse(), Ok(place));
        let taken = (0..text.len()).map(|end| &text[..end]).filter(|cut| cut.parse::<Place>().is_ok());
        assert_eq!(Vec::from_iter(taken), ["6", "68", "68@0000000000000abc"]);
        assert_eq!(format!("{text}@1").parse::<Place>(), Err(BadPlace));
    }
}
