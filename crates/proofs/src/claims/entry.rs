//! The rows of a page, and their copies. All that a reader needs is in a row's key and value, which a restore keeps.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::keys::{COPIES, LABEL_END, Party, Position, Reading, Spelling};
use super::{Area, Copies, Edit, Hold, Kind, Name, Note, Page, Resource, RowName, Section, Tag, Target};
use crate::codec::{List, invalid};
use crate::row::Row;
use crate::version::extended;
use crate::{BrokerId, Key, Protocol, Rule, Time};

/// What a block adds to the rows of its claims, besides its height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    pub generation: u32,
    pub time: Time,
    pub protocol: Protocol,
}

/// Version 2 began claims, and its stamps and rows name no version.
fn named(protocol: Protocol) -> Option<Protocol> {
    protocol.has(Rule::VersionedStamps).then_some(protocol)
}

/// Undoes [`named`].
fn meant(name: Option<Protocol>) -> Option<Protocol> {
    name.map_or(Some(Protocol::V2), named)
}

struct EncodedStamp {
    generation: u32,
    time: Time,
    protocol: Option<Protocol>,
}

extended!(EncodedStamp { generation, time } + { protocol });

impl BorshSerialize for Stamp {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { generation, time, protocol } = *self;
        EncodedStamp { generation, time, protocol: named(protocol) }.serialize(writer)
    }
}

impl BorshDeserialize for Stamp {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let EncodedStamp { generation, time, protocol } = EncodedStamp::deserialize_reader(reader)?;
        let protocol = meant(protocol).ok_or_else(|| invalid("a stamp names too early a version"))?;
        Ok(Self { generation, time, protocol })
    }
}

/// One row of a page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub page: Page,
    pub holder: BrokerId,
    pub position: Position,
    /// The time of the row's block.
    pub time: Time,
    pub fact: Fact,
    /// The version that wrote the row, by whose rules it counts for good.
    pub protocol: Protocol,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// The area lies within the page. A take across midnight makes two claims.
    Claim {
        tag: Tag,
        hold: Option<Hold>,
        area: Area,
    },
    Amendment {
        by: Party,
        target: Target,
        edit: Edit,
    },
    Eviction,
    /// A claim that the owner has made for the holder, who has signed a row in the page `origin`.
    Given {
        tag: Tag,
        hold: Option<Hold>,
        area: Area,
        origin: Page,
        note: List<u8, 16>,
    },
}

impl Fact {
    /// The claim that it makes, whichever party has signed it.
    pub fn claim(&self) -> Option<(Tag, Option<Hold>, &Area)> {
        match self {
            Self::Claim { tag, hold, area } | Self::Given { tag, hold, area, .. } => {
                Some((*tag, *hold, area))
            }
            Self::Amendment { .. } | Self::Eviction => None,
        }
    }
}

impl Entry {
    /// From version 3 on, a page has only so much of a note, since every reader of the page must fetch that. The holder's copy
    /// has all of it.
    pub const NOTE_BYTES_IN_PAGE: usize = 64;

    /// Whether this row of a page may be only the start of a note.
    pub fn may_be_cut(&self) -> bool {
        self.protocol.has(Rule::CutNotes)
            && matches!(&self.fact, Fact::Amendment { edit: Edit::Note(note), .. } if note.len() == Self::NOTE_BYTES_IN_PAGE)
    }

    /// What its page has of this row, if that is not all.
    pub(super) fn cut(&self) -> Option<Self> {
        let Fact::Amendment { by, target, edit: Edit::Note(ref note) } = self.fact else { return None };
        (self.protocol.has(Rule::CutNotes) && note.len() > Self::NOTE_BYTES_IN_PAGE).then(|| {
            let edit = Edit::Note(Note::first_of(note[..Self::NOTE_BYTES_IN_PAGE].iter().copied()));
            Self { fact: Fact::Amendment { by, target, edit }, ..*self }
        })
    }

    /// Whose row it is.
    pub fn party(&self) -> Party {
        match self.fact {
            Fact::Claim { .. } => Party::Holder,
            Fact::Amendment { by, .. } => by,
            Fact::Eviction | Fact::Given { .. } => Party::Owner,
        }
    }

    pub(super) fn is_note(&self) -> bool {
        matches!(self.fact, Fact::Amendment { edit: Edit::Note(_), .. })
    }

    pub fn section(&self) -> Section {
        if self.fact == Fact::Eviction { Section::Evictions } else { Section::Signed(self.party()) }
    }

    pub(super) fn spelled(&self, resource: &Resource) -> Spelling {
        resource.group(self.page, self.holder).row(self.section(), self.position)
    }

    pub(super) fn copy_spelled(&self, resource: &Resource) -> Spelling {
        // A holder finds all of its claims by their day, whoever has made them.
        let under = if self.fact.claim().is_some() { Party::Holder } else { self.party() };
        Copies(self.holder).group(resource, self.page, under).row(self.section(), self.position)
    }

    pub fn key(&self, resource: &Resource) -> Key {
        self.spelled(resource).key()
    }

    pub fn copy_key(&self, resource: &Resource) -> Key {
        self.copy_spelled(resource).key()
    }

    /// Replaces `value` with that of the row, or of its copy.
    pub(super) fn write_value(&self, value: &mut Vec<u8>) {
        value.clear();
        (self.time, &self.fact).serialize(value).expect("a vector takes any bytes");
        value.extend(named(self.protocol).map(|protocol| protocol.0));
    }

    fn of(row: &Row, page: Page, holder: BrokerId, position: Position) -> Option<Self> {
        let mut value = row.value.as_ref()?.as_bytes();
        let (time, fact) = BorshDeserialize::deserialize(&mut value).ok()?;
        let protocol = meant(value.first().copied().map(Protocol)).filter(|_| value.len() <= 1)?;
        Some(Self { page, holder, position, time, fact, protocol })
    }

    /// Reads a row of a resource's page. There is nothing for any other row, such as a plan.
    pub fn parse(row: &Row) -> Option<(Resource, Self)> {
        let (folder, name) = row.key.split();
        Some((Resource::of_folder(folder)?, Self::named(row, name)?))
    }

    /// The entries that [`Self::parse`] finds among `rows`. It reads a folder once for all of its rows that come together.
    pub fn parse_all<'a>(rows: impl IntoIterator<Item = &'a Row>) -> impl Iterator<Item = Self> {
        let mut known = None;
        rows.into_iter().filter_map(move |row| {
            let (folder, name) = row.key.split();
            if known != Some(folder) {
                Resource::of_folder(folder)?;
                known = Some(folder);
            }
            Self::named(row, name)
        })
    }

    /// Reads a row that has this `name` in a resource's folder.
    fn named(row: &Row, name: &str) -> Option<Self> {
        let name = RowName::parse(name)?;
        let (page, holder) = name.page_and_holder()?;
        Self::of(row, page, holder, name.position).filter(|entry| entry.section() == name.section)
    }

    /// Reads a row of a holder's [`Copies`].
    pub fn parse_copy(row: &Row) -> Option<(Resource, Self)> {
        let mut key = Reading(row.key.as_str());
        let holder = BrokerId(key.text(COPIES)?.number()?);
        let owner = key.text("/o").map(Reading::number);
        let (page, owner) = match owner {
            Some(owner) => (key.page()?, owner?),
            None => (key.text("/h")?.page()?, key.number()?),
        };
        let kind = Kind::ALL.into_iter().find(|kind| key.text(kind.initial()).is_some())?;
        let name = Name::new(kind, key.0.split_once(LABEL_END)?.0)?;
        let entry = Self::of(row, page, holder, RowName::parse(row.key.name())?.position)?;
        let resource = Resource { name, owner: BrokerId(owner) };
        (entry.copy_spelled(&resource).bytes() == row.key.as_str().as_bytes()).then_some((resource, entry))
    }
}
