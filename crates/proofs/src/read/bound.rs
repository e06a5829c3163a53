//! Where a range of keys begins or ends.

use std::io::{self, Read, Write};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::Key;
use crate::codec::invalid;

/// A place among a folder's names. It may end in a byte that no name has.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Bound(SmallVec<[u8; 32]>);

impl Bound {
    /// A name is shorter than its key, so bytes past these cannot change which names come before a bound.
    const BYTES_MAX: usize = Key::BYTES_MAX;

    pub fn join(parts: &[&[u8]]) -> Self {
        let mut bytes = SmallVec::new();
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.truncate(Self::BYTES_MAX);
        Self(bytes)
    }

    /// Sorts after `name`, and before every later name.
    pub fn after(name: &str) -> Self {
        Self::join(&[name.as_bytes(), &[1]])
    }
}

impl Deref for Bound {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl BorshSerialize for Bound {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u8).serialize(writer).and_then(|()| writer.write_all(&self.0))
    }
}

impl BorshDeserialize for Bound {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (len, mut room) = (u8::deserialize_reader(reader)?, [0; Self::BYTES_MAX]);
        let bytes = room.get_mut(..len.into()).ok_or_else(|| invalid("a long bound"))?;
        reader.read_exact(bytes).map(|()| Self(SmallVec::from_slice(bytes)))
    }
}
