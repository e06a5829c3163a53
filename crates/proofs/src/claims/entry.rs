//! The rows of a page, and their copies. All that a reader needs is in a row's key and value, which a restore keeps.

use borsh::{BorshDeserialize, BorshSerialize};

use super::keys::{COPIES, LABEL_END, Party, Position, Reading, Spelling};
use super::{Area, Copies, Edit, Hold, Kind, Name, Page, Resource, RowName, Section, Tag, Target};
use crate::codec::decode;
use crate::row::Row;
use crate::{BrokerId, Key, Time};

/// What a block adds to the rows of its claims, besides its height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub generation: u32,
    pub time: Time,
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
}

impl Entry {
    /// Whose row it is.
    pub fn party(&self) -> Party {
        match self.fact {
            Fact::Claim { .. } => Party::Holder,
            Fact::Amendment { by, .. } => by,
            Fact::Eviction => Party::Owner,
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
        Copies(self.holder).group(resource, self.page, self.party()).row(self.section(), self.position)
    }

    pub fn key(&self, resource: &Resource) -> Key {
        self.spelled(resource).key()
    }

    pub fn copy_key(&self, resource: &Resource) -> Key {
        self.copy_spelled(resource).key()
    }

    fn of(row: &Row, page: Page, holder: BrokerId) -> Option<Self> {
        let (time, fact) = decode(row.value.as_ref()?.as_bytes()).ok()?;
        Some(Self { page, holder, position: RowName::parse(row.key.name())?.position, time, fact })
    }

    /// Reads a row of a resource's page. There is nothing for any other row, such as a plan.
    pub fn parse(row: &Row) -> Option<(Resource, Self)> {
        let mut key = Reading(row.key.as_str());
        let (resource, entry) = (key.resource()?, Self::of(row, key.page()?, BrokerId(key.number()?))?);
        (entry.spelled(&resource).bytes() == row.key.as_str().as_bytes()).then_some((resource, entry))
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
        let (resource, entry) = (Resource { name, owner: BrokerId(owner) }, Self::of(row, page, holder)?);
        (entry.copy_spelled(&resource).bytes() == row.key.as_str().as_bytes()).then_some((resource, entry))
    }
}
