//! Keys, folders and values. Each can only be made within its limits.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::{fmt, str};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::invalid;
use crate::{Hash, Shard};
use crate::{Protocol, Rule};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadKey {
    #[error("a key or folder has at most {max} bytes, and this one has {0}: shorten it", max = Key::BYTES_MAX)]
    TooLong(usize),
    #[error("a key needs a folder and a name, as in dock/ORD-17/2027-01-04/0800")]
    NotAKey,
    #[error("a folder ends in a slash, as in dock/ORD-17/2027-01-04/")]
    NotAFolder,
    #[error("a key or folder cannot hold control characters: remove them")]
    ControlCharacter,
    #[error("a value has at most {max} bytes, and this one has {0}: split it", max = Value::BYTES_MAX)]
    ValueTooLong(usize),
}

/// A UTF-8 path. It holds no zero byte, which leaves that free to end a name in the trie.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(Arc<str>);

/// A key up to and including its last `/`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Folder(Arc<str>);

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Value(Bytes);

fn check_path(text: &str) -> Result<(), BadKey> {
    if text.len() > Key::BYTES_MAX {
        return Err(BadKey::TooLong(text.len()));
    }
    // Without an early exit, this looks at many bytes at once.
    let has_control = text.bytes().fold(false, |found, byte| found | byte.is_ascii_control());
    if has_control { Err(BadKey::ControlCharacter) } else { Ok(()) }
}

/// Whether `bytes` are text that passes [`check_path`]. Nearly all paths are ASCII, and those take one look.
#[inline]
fn is_path(bytes: &[u8]) -> bool {
    let is_plain = bytes.iter().fold(true, |all, byte| all & (b' '..=b'~').contains(byte));
    is_plain && bytes.len() <= Key::BYTES_MAX
        || str::from_utf8(bytes).is_ok_and(|text| check_path(text).is_ok())
}

impl Key {
    pub const BYTES_MAX: usize = 200;
    /// Where request keys leave their markers, in their broker's namespace.
    pub const MARKERS: &str = "/.requests/";

    pub fn new(text: &str) -> Result<Self, BadKey> {
        if Self::admits(text.as_bytes()) {
            Ok(Self(text.into()))
        } else {
            check_path(text).and(Err(BadKey::NotAKey))
        }
    }

    pub(crate) fn admits(bytes: &[u8]) -> bool {
        is_path(bytes) && bytes.contains(&b'/') && !bytes.ends_with(b"/")
    }

    /// [`Self::split`], for a key that lies in other bytes.
    #[inline]
    pub fn split_bytes(key: &[u8]) -> (&[u8], &[u8]) {
        key.split_at(key.iter().rposition(|byte| *byte == b'/').map_or(0, |slash| slash + 1))
    }

    /// Whether `key` lies among some broker's [markers](Self::MARKERS).
    pub fn is_marker(key: &[u8]) -> bool {
        Self::is_in_own_namespace(key, Self::MARKERS)
    }

    /// Whether `key` lies where some broker's root key announces and grants its sealing keys.
    pub fn is_key_material(key: &[u8]) -> bool {
        Self::is_in_own_namespace(key, "/.keys/")
    }

    /// Whether `key` starts with some broker's own namespace, and then with `folder`.
    fn is_in_own_namespace(key: &[u8], folder: &str) -> bool {
        let slash = || key.iter().position(|byte| *byte == b'/');
        key.starts_with(b"@") && slash().is_some_and(|slash| key[slash..].starts_with(folder.as_bytes()))
    }

    /// The folder, and the name within it.
    pub fn split(&self) -> (&str, &str) {
        self.0.split_at(Self::split_bytes(self.0.as_bytes()).0.len())
    }

    pub fn folder(&self) -> Folder {
        Folder(self.split().0.into())
    }

    pub fn folder_hash(&self) -> Hash {
        Folder::hash_of(self.split().0.as_bytes())
    }

    /// What follows the folder.
    pub fn name(&self) -> &str {
        self.split().1
    }

    /// What precedes the first `/`, which decides who may write the key.
    pub fn namespace(&self) -> &str {
        self.0.split('/').next().unwrap_or_default()
    }
}

impl Folder {
    pub fn new(text: &str) -> Result<Self, BadKey> {
        if Self::admits(text.as_bytes()) {
            Ok(Self(text.into()))
        } else {
            check_path(text).and(Err(BadKey::NotAFolder))
        }
    }

    pub(crate) fn admits(bytes: &[u8]) -> bool {
        is_path(bytes) && bytes.ends_with(b"/")
    }

    pub fn hash(&self) -> Hash {
        Self::hash_of(self.0.as_bytes())
    }

    pub fn hash_of(folder: &[u8]) -> Hash {
        Self::hash_under(Rule::Placements.since(), folder)
    }

    /// Version 1 gives no folder a placement by its name, and has no row in any that now has one. That matters only to its verdicts.
    pub fn hash_under(protocol: Protocol, folder: &[u8]) -> Hash {
        let mut hash = Hash(blake3::hash(folder).into());
        if let Some(placement) = Placement::of(folder).filter(|_| protocol.has(Rule::Placements)) {
            placement.apply(&mut hash);
        }
        hash
    }

    /// Whether `key` lies directly in this folder.
    pub fn holds(&self, key: &Key) -> bool {
        key.split().0 == &*self.0
    }
}

/// The first bits of the hash of a folder of [claims](crate::claims), which choose its shard and its place there.
///
/// All of a name's folders lie in one shard, and the deed's comes first. So one proof shows who owns a facility, and then
/// that owner's plan and pages.
#[derive(Clone, Copy)]
pub(crate) struct Placement(u16);

impl Placement {
    /// The bit after those that choose a shard.
    const IS_RESOURCE: u16 = 1 << (u16::BITS - Shards::COUNT_MAX.ilog2() - 1);

    /// The label in `folder`, and what follows that.
    #[inline]
    fn label_in(folder: &[u8]) -> Option<(&[u8], &[u8])> {
        let named = folder.strip_prefix(b"~")?;
        let rest = named.strip_prefix(b"facility/").or_else(|| named.strip_prefix(b"trailer/"))?;
        Some(rest.split_at(rest.iter().position(|byte| *byte == b'/')?))
    }

    /// Whether `folder` has one.
    pub fn has(folder: &[u8]) -> bool {
        Self::label_in(folder).is_some()
    }

    #[inline]
    pub fn of(folder: &[u8]) -> Option<Self> {
        let (label, below) = Self::label_in(folder)?;
        let shard = (siphasher::sip::SipHasher13::new().hash(label) as u16) & !(2 * Self::IS_RESOURCE - 1);
        Some(Self(if below == b"/" { shard } else { shard | Self::IS_RESOURCE }))
    }

    pub fn apply(self, hash: &mut Hash) {
        let kept = u16::from_be_bytes([hash.0[0], hash.0[1]]) & (Self::IS_RESOURCE - 1);
        hash.0[..2].copy_from_slice(&(self.0 | kept).to_be_bytes());
    }
}

/// How many shards a federation has: a power of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Shards {
    bits: u8,
}

impl Shards {
    pub const COUNT_MAX: usize = 4096;

    pub fn new(count: usize) -> Option<Self> {
        (count.is_power_of_two() && count <= Self::COUNT_MAX).then(|| Self { bits: count.ilog2() as u8 })
    }

    pub fn count(self) -> usize {
        1 << self.bits
    }

    pub fn all(self) -> impl Iterator<Item = Shard> {
        (0..1 << self.bits).map(Shard)
    }

    /// A key in each shard, in order. No one may write them.
    pub fn probes(self) -> Vec<Key> {
        let mut found = std::collections::BTreeMap::new();
        let mut keys = (0u32..).filter_map(|number| Key::new(&format!("?/{number}/key")).ok());
        while found.len() < self.count() {
            found.extend(keys.next().map(|key| (self.of(&key.folder_hash()), key)));
        }
        found.into_values().collect()
    }

    pub fn of(self, folder_hash: &Hash) -> Shard {
        self.of_start(folder_hash.number())
    }

    /// The same, from the first eight bytes of the folder's hash.
    pub(crate) fn of_start(self, start: u64) -> Shard {
        Shard((start >> 48 >> (16 - self.bits)) as u16)
    }
}

impl BorshDeserialize for Shards {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = 1usize.checked_shl(u8::deserialize_reader(reader)?.into());
        count.and_then(Self::new).ok_or_else(|| invalid("too many shards"))
    }
}

macro_rules! path {
    ($name:ident) => {
        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl str::FromStr for $name {
            type Err = BadKey;

            fn from_str(text: &str) -> Result<Self, BadKey> {
                Self::new(text)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl BorshSerialize for $name {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                writer.write_all(&[self.0.len() as u8])?;
                writer.write_all(self.0.as_bytes())
            }
        }

        impl BorshDeserialize for $name {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                let mut buffer = [0; u8::MAX as usize];
                let text = &mut buffer[..u8::deserialize_reader(reader)?.into()];
                reader.read_exact(text)?;
                Self::new(str::from_utf8(text).map_err(invalid)?).map_err(invalid)
            }
        }
    };
}

path!(Key);
path!(Folder);

impl Value {
    pub const BYTES_MAX: usize = 16 << 10;

    pub fn new(bytes: impl Into<Bytes>) -> Result<Self, BadKey> {
        let bytes = bytes.into();
        if bytes.len() <= Self::BYTES_MAX { Ok(Self(bytes)) } else { Err(BadKey::ValueTooLong(bytes.len())) }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl str::FromStr for Value {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        Self::new(text.to_owned())
    }
}

/// Shows the value as text, replacing whatever is not UTF-8.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(&self.0).fmt(f)
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl BorshSerialize for Value {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u16).serialize(writer)?;
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Value {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![0; u16::deserialize_reader(reader)?.into()];
        reader.read_exact(&mut bytes)?;
        Self::new(bytes).map_err(invalid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_splits_at_its_last_slash() {
        let key = Key::new("dock/ORD-17/2027-01-04/0800").unwrap();
        assert_eq!((key.namespace(), key.name()), ("dock", "0800"));
        assert_eq!(key.folder(), Folder::new("dock/ORD-17/2027-01-04/").unwrap());
        assert_eq!(key.folder_hash(), key.folder().hash());
        assert!(!Folder::new("dock/").unwrap().holds(&key));
    }

    #[test]
    fn limits_are_exact() {
        assert!(Key::new(&format!("a/{}", "x".repeat(198))).is_ok());
        assert_eq!(Key::new(&format!("a/{}", "x".repeat(199))), Err(BadKey::TooLong(201)));
        assert_eq!(Key::new("dock/"), Err(BadKey::NotAKey));
        assert_eq!(Key::new("dock/a\0"), Err(BadKey::ControlCharacter));
        assert_eq!(Key::new("dock/a\x7f"), Err(BadKey::ControlCharacter));
        assert!(Key::admits("kai/Málaga".as_bytes()) && !Key::admits(b"kai/M\xe1laga"));
        assert!(Value::new(vec![0; 16384]).is_ok());
        assert_eq!(Value::new(vec![0; 16385]), Err(BadKey::ValueTooLong(16385)));
    }
}
