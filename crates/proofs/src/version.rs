//! Every version that Harborline writes, in one place.
//!
//! A [`Protocol`] version names the rules by which blocks are decided, and the encodings that the log commits to. A
//! released version is frozen, and every later program still verifies it. The constants are the versions of files and
//! links.
//!
//! To change a frozen encoding, append a variant to an enum, or add fields to a struct with [`extended!`].

use std::fmt;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

/// A version of the log's rules. Any number decodes, since peers announce versions that this program does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Protocol(pub u8);

impl Protocol {
    /// The rules of release 882db9df.
    pub const V1: Self = Self(1);
    /// The rules of release 9647447a.
    pub const V2: Self = Self(2);
    /// The rules of release 0.2.0.
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    /// This release's version. New federations start on it.
    pub const NEWEST: Self = Self::V4;

    /// The newest that this process runs: [`Self::NEWEST`], unless a test has it play the next release.
    pub fn known() -> Self {
        Self(Self::NEWEST.0 + u8::from(crate::next_release::is_played()))
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// A certified roster names a protocol version that this program does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the log runs protocol version {protocol} from height {since}, and this program knows only versions up to {}. \
     Install a newer release",
    Protocol::known()
)]
pub struct Outdated {
    pub protocol: Protocol,
    pub since: crate::Height,
}

impl Outdated {
    pub fn refusal(self) -> crate::BadProof {
        crate::BadProof("it is of a protocol version that only a newer release can check")
    }

    /// Fails unless this program knows `protocol`, which a log runs from height `since`.
    pub(crate) fn unless_known(protocol: Protocol, since: crate::Height) -> Result<(), Self> {
        if protocol <= Protocol::known() { Ok(()) } else { Err(Self { protocol, since }) }
    }
}

/// Whatever names no version is of version 1.
impl Default for Protocol {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The version of the genesis file of a federation that starts on each protocol version, oldest first.
pub const GENESIS: [(Protocol, u8); 4] =
    [(Protocol::V1, 9), (Protocol::V2, 10), (Protocol::V3, 11), (Protocol::V4, 12)];
/// That of release 7089d78. [`crate::legacy`] reads it, only to check an export.
pub const LEGACY_GENESIS: &[u8; 12] = b"harborline\0\x05";
/// The versions of fragments and messages that this program speaks. A link uses the highest that both ends speak.
pub const LINKS: RangeInclusive<u16> = 10..=11;
/// The first of those with a fifth channel, and with marks and echoes.
pub const LINKS_WITH_SPARE_CHANNEL: u16 = 11;
/// A keeper's stored rows.
pub const ROWS: &[u8] = b"harborline rows 2";
/// A sealed load.
pub const SEALING: u8 = 1;

// Files that users keep or pass on start with these. The last byte is the version.
pub const RECEIPT: &[u8; 20] = b"harborline receipt\0\x02";
pub const APPOINTMENT_RECEIPT: &[u8; 24] = b"harborline appointment\0\x01";
pub const EXPORT: &[u8; 21] = b"harborline snapshot\0\x03";
/// What release 882db9df wrote. It lacks the brokers' accounts and the log's generation.
pub const EXPORT_V1: &[u8; 21] = b"harborline snapshot\0\x02";
pub const NAMING: &[u8; 22] = b"harborline successor\0\x01";
pub const RECOVERY: &[u8] = b"harborline recovery\0\x04";

/// The version of a peer's write-ahead log that holds encodings of `protocol`. A release that does not know the version
/// refuses the file, where it would take those encodings for damage.
pub fn wal(protocol: Protocol) -> u16 {
    2 + u16::from(protocol.0)
}

/// The link versions that this process speaks: [`LINKS`], unless a test has it play the next release.
pub fn links() -> RangeInclusive<u16> {
    *LINKS.start()..=LINKS.end() + u16::from(crate::next_release::is_played())
}

/// Starts a struct that has fields which version 1 lacks. It is no reachable height, epoch or count, and no name's length.
pub const EXTENDED: [u8; 8] = [0xa5, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xa5];
/// The same, for a struct whose first old field may itself start with [`EXTENDED`].
pub const EXTENDED_OUTER: [u8; 8] = [0xa6, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xa6];
/// Starts a struct that has fields which version 2 lacks, though that version had extended it already.
pub const EXTENDED_AGAIN: [u8; 8] = [0xa7, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xa7];

/// Implements Borsh for a struct that has gained fields since version 1: `extended!(Row { old, fields } + { new })`.
///
/// While every new field has its default value, the encoding is version 1's, and so is every hash of it. Otherwise
/// [`EXTENDED`] and the new fields come first. Each value still has exactly one encoding.
///
/// Version 1's encoding must have at least eight bytes, and never start with [`EXTENDED`]. So the first old field
/// must not be an extended struct itself, unless `, marked EXTENDED_OUTER` follows the new fields.
///
/// A released list of new fields is frozen too. Later ones go in a second list, `+ { new } + { newer }`, and come before all
/// the rest, after [`EXTENDED_AGAIN`], unless they have their default values.
#[macro_export]
macro_rules! extended {
    (@any $field:ident) => { _ };
    ($name:ident { $($old:ident),+ $(,)? } + { $($new:ident),+ $(,)? } $(+ { $($newer:ident),+ })?) => {
        $crate::extended!($name { $($old),+ } + { $($new),+ } $(+ { $($newer),+ })?, marked EXTENDED);
    };
    ($name:ident { $($old:ident),+ $(,)? } + { $($new:ident),+ $(,)? } $(+ { $($newer:ident),+ })?, marked $marker:ident) => {
        impl $name {
            fn is_extended(&self) -> bool {
                $(!$crate::version::is_default(&self.$new))||+
            }
        }

        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                $(if $(!$crate::version::is_default(&self.$newer))||+ {
                    writer.write_all(&$crate::version::EXTENDED_AGAIN)?;
                    $(borsh::BorshSerialize::serialize(&self.$newer, writer)?;)+
                })?
                if self.is_extended() {
                    writer.write_all(&$crate::version::$marker)?;
                    $(borsh::BorshSerialize::serialize(&self.$new, writer)?;)+
                }
                $(borsh::BorshSerialize::serialize(&self.$old, writer)?;)+
                Ok(())
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                use borsh::BorshDeserialize as Decode;
                let first: [u8; 8] = Decode::deserialize_reader(reader)?;
                $(let ($($newer,)+ first): ($($crate::extended!(@any $newer),)+ [u8; 8]) =
                    if first == $crate::version::EXTENDED_AGAIN {
                        $(let $newer = Decode::deserialize_reader(reader)?;)+
                        if $($crate::version::is_default(&$newer))&&+ {
                            return Err($crate::codec::invalid("a value of version 2 has a later version's encoding"));
                        }
                        ($($newer,)+ Decode::deserialize_reader(reader)?)
                    } else {
                        $(let $newer = Default::default();)+
                        ($($newer,)+ first)
                    };)?
                let is_extended = first == $crate::version::$marker;
                let reader = &mut std::io::Read::chain(if is_extended { &[][..] } else { &first[..] }, reader);
                let value = Self {
                    $($($newer,)+)?
                    $($new: if is_extended { Decode::deserialize_reader(reader)? } else { Default::default() },)+
                    $($old: Decode::deserialize_reader(reader)?,)+
                };
                if value.is_extended() != is_extended {
                    return Err($crate::codec::invalid("a value of version 1 has a later version's encoding"));
                }
                Ok(value)
            }
        }
    };
}
pub(crate) use extended;

pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[derive(Debug, PartialEq)]
    struct Row {
        height: u64,
        count: u8,
        added: u16,
    }
    extended!(Row { height, count } + { added });

    #[test]
    fn an_extended_struct_has_one_encoding_which_is_the_old_one_until_a_new_field_is_set() {
        let [old, new] = [0, 5].map(|added| Row { height: 7, count: 1, added });
        assert_eq!(encode(&old), encode(&(7_u64, 1_u8)));
        assert_eq!(encode(&new), encode(&(EXTENDED, 5_u16, 7_u64, 1_u8)));
        assert_eq!(decode(&encode(&old)), Ok(old));
        assert_eq!(decode(&encode(&new)), Ok(new));
        assert!(decode::<Row>(&encode(&(EXTENDED, 0_u16, 7_u64, 1_u8))).is_err());
    }

    #[derive(Debug, PartialEq)]
    struct Twice {
        height: u64,
        added: u16,
        newer: u32,
    }
    extended!(Twice { height } + { added } + { newer });

    #[test]
    fn a_second_extension_keeps_both_earlier_encodings() {
        for (added, earlier) in [(0, encode(&7_u64)), (5, encode(&(EXTENDED, 5_u16, 7_u64)))] {
            let with = |newer: u32| [encode(&(EXTENDED_AGAIN, newer)), earlier.clone()].concat();
            for (newer, bytes) in [(0, earlier.clone()), (9, with(9))] {
                let value = Twice { height: 7, added, newer };
                assert_eq!((encode(&value), decode(&bytes)), (bytes.clone(), Ok(value)));
            }
            assert!(decode::<Twice>(&with(0)).is_err());
        }
    }
}
