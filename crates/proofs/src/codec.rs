//! One canonical encoding (Borsh) for wires, disks and hashes.
//!
//! A value has exactly one encoding, and a decoder allocates only in proportion to the bytes that it was given.

use std::borrow::Borrow;
use std::cell::Cell;
use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Malformed(pub String);

pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector takes any bytes")
}

/// Decodes all of `bytes`; anything left over is an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Malformed> {
    borsh::from_slice(bytes).map_err(|error| Malformed(error.to_string()))
}

thread_local! {
    /// What is left of the room of [`decode_in`], while that runs. Borsh hands its decoders nothing but a reader.
    static ROOM: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Like [`decode`], but fails once the value's lists and trees would take over `room` bytes of memory. Says how many
/// they do take.
pub fn decode_in<T: BorshDeserialize>(room: usize, bytes: &[u8]) -> Result<(T, usize), Malformed> {
    ROOM.set(Some(room));
    let (decoded, left) = (decode(bytes), ROOM.take());
    Ok((decoded?, room - left.unwrap_or_default()))
}

/// Whether this thread is inside [`decode_in`].
pub(crate) fn is_counting_room() -> bool {
    ROOM.get().is_some()
}

/// A decoder calls this before it allocates for anything that may be much larger than its encoding.
pub fn take_room(bytes: usize) -> io::Result<()> {
    let Some(room) = ROOM.get() else { return Ok(()) };
    ROOM.set(Some(room.checked_sub(bytes).ok_or_else(|| invalid("it takes too much memory"))?));
    Ok(())
}

pub fn encoded_len(value: &(impl BorshSerialize + ?Sized)) -> usize {
    borsh::object_length(value).expect("lengths fit in memory")
}

/// Decodes a field from at most `MAX` bytes, for one that takes many times more room once decoded.
pub fn within<T: BorshDeserialize, R: Read, const MAX: usize>(reader: &mut R) -> io::Result<T> {
    T::deserialize_reader(&mut reader.take(MAX as u64))
}

/// The error that a hand-written decoder returns.
pub fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

/// A vector of at most `MAX` items. Its length is encoded in as few bytes as `MAX` needs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct List<T, const MAX: usize>(Vec<T>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{len} items, where at most {max} are allowed")]
pub struct TooMany {
    pub len: usize,
    pub max: usize,
}

impl<T, const MAX: usize> List<T, MAX> {
    const LEN_BYTES: usize = MAX.ilog2() as usize / 8 + 1;

    pub fn new(items: Vec<T>) -> Result<Self, TooMany> {
        if items.len() <= MAX { Ok(Self(items)) } else { Err(TooMany { len: items.len(), max: MAX }) }
    }

    /// The first `MAX` of `items`.
    pub fn first_of(items: impl IntoIterator<Item = T>) -> Self {
        Self(items.into_iter().take(MAX).collect())
    }

    pub fn into_vec(self) -> Vec<T> {
        self.0
    }
}

impl<T: BorshSerialize, const MAX: usize> List<T, MAX> {
    /// Encodes the list of `items` without collecting them.
    pub fn serialize_items(
        mut items: impl ExactSizeIterator<Item: Borrow<T>>,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        assert!(items.len() <= MAX, "a list is within its bound");
        writer.write_all(&(items.len() as u64).to_le_bytes()[..Self::LEN_BYTES])?;
        items.try_for_each(|item| item.borrow().serialize(writer))
    }
}

impl<T, const MAX: usize> Default for List<T, MAX> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T, const MAX: usize> Deref for List<T, MAX> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T, const MAX: usize> IntoIterator for List<T, MAX> {
    type Item = T;
    type IntoIter = std::vec::IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'a, T, const MAX: usize> IntoIterator for &'a List<T, MAX> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl<T: BorshSerialize, const MAX: usize> BorshSerialize for List<T, MAX> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Self::serialize_items(self.0.iter(), writer)
    }
}

impl<T: BorshDeserialize, const MAX: usize> BorshDeserialize for List<T, MAX> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut len = [0; 8];
        reader.read_exact(&mut len[..Self::LEN_BYTES])?;
        let len = u64::from_le_bytes(len) as usize;
        if len > MAX {
            return Err(invalid(TooMany { len, max: MAX }));
        }
        take_room(len.saturating_mul(size_of::<T>()))?;
        // The length is only a claim until that many items have been read.
        let mut items = Vec::with_capacity(len.min(64));
        for _ in 0..len {
            items.push(T::deserialize_reader(reader)?);
        }
        Ok(Self(items))
    }
}

/// A string of at most `MAX` bytes, with no control characters, so that it is safe to show.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Text<const MAX: usize>(Arc<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this text may have at most {0} bytes, and no control characters")]
pub struct BadText(usize);

impl<const MAX: usize> std::str::FromStr for Text<MAX> {
    type Err = BadText;

    fn from_str(text: &str) -> Result<Self, BadText> {
        if text.len() > MAX || text.contains(char::is_control) {
            Err(BadText(MAX))
        } else {
            Ok(Self(text.into()))
        }
    }
}

impl<const MAX: usize> Deref for Text<MAX> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl<const MAX: usize> std::fmt::Display for Text<MAX> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl<const MAX: usize> BorshSerialize for Text<MAX> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        List::<u8, MAX>::first_of(self.0.bytes()).serialize(writer)
    }
}

impl<const MAX: usize> BorshDeserialize for Text<MAX> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = List::<u8, MAX>::deserialize_reader(reader)?;
        std::str::from_utf8(&bytes).map_err(invalid)?.parse().map_err(invalid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_longer_than_its_bound_is_not_decoded() {
        assert_eq!(*decode::<List<u8, 2>>(&[2, 7, 8]).unwrap(), [7, 8]);
        assert!(decode::<List<u8, 2>>(&[3, 7, 8, 9]).is_err());
    }

    #[test]
    fn a_list_is_charged_for_its_items_as_they_are_in_memory() {
        type Sparse = List<Option<[u8; 99]>, 9>;
        assert_eq!(decode_in::<Sparse>(200, &[2, 0, 0]).unwrap().1, 200);
        assert!(decode_in::<Sparse>(200, &[3, 0, 0, 0]).is_err());
        assert!(decode::<Sparse>(&[3, 0, 0, 0]).is_ok());
    }

    #[test]
    fn a_length_takes_the_bytes_that_its_bound_needs() {
        assert_eq!(encode(&List::<u8, 255>::default()).len(), 1);
        assert_eq!(encode(&List::<u8, 256>::default()).len(), 2);
        assert_eq!(encode(&List::<u8, 65536>::default()).len(), 3);
    }
}
