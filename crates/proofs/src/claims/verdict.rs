//! What seats answer to a transaction's claims.

use std::fmt;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Area, Claims, Lanes, TAKES_MAX, Take, WISHES_MAX};
use crate::codec::List;

/// What one take won: its wish, and where its lanes start in that wish's list. They follow each other there.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Award(u16);

/// One grant for each of a transaction's takes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Awards {
    grants: [Award; TAKES_MAX],
    count: u8,
}

/// A grant, spelled out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Granted<'a> {
    pub take: &'a Take,
    /// A place among the take's wishes.
    pub wish: usize,
    pub area: Area,
}

/// What has happened since the read height. Each number is a place in the list of [`Claims`] that it is named for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    /// Other takes have left no wish enough lanes, or have left its best wish none that follow each other. Or the owner has
    /// paused the resource.
    Take(u8),
    /// The target was amended, its holder evicted, or its resource paused.
    Amendment(u16),
    Guard(u8),
    Plan(u8),
    Deed(u8),
}

/// Why claims were denied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the owner has barred your broker")]
    Barred,
    #[error("the owner has been expelled from the federation")]
    OwnerExpelled,
    #[error("only a claim's holder or the owner may change it, and only the owner may evict")]
    NotParty,
    #[error("the hold has lapsed")]
    Lapsed,
    #[error("the name has an owner, or was not proved to have none")]
    NameTaken,
}

const _: () = assert!(WISHES_MAX * Lanes::COUNT_MAX <= 1 << u16::BITS);

impl Award {
    pub fn new(wish: usize, first: usize) -> Self {
        assert!(wish < WISHES_MAX && first < Lanes::COUNT_MAX, "a grant lies within its take");
        Self((wish * Lanes::COUNT_MAX + first) as u16)
    }

    pub fn wish(self) -> usize {
        usize::from(self.0) / Lanes::COUNT_MAX
    }

    fn first(self) -> usize {
        usize::from(self.0) % Lanes::COUNT_MAX
    }

    /// There is nothing if the grant is another take's.
    pub fn of(self, take: &Take) -> Option<Granted<'_>> {
        let wish = take.wishes.get(self.wish())?;
        let lanes = Lanes::from_iter(wish.lanes().iter().skip(self.first()).take(wish.count()));
        let area = (lanes.len() == wish.count()).then_some(Area { span: wish.span(), lanes })?;
        Some(Granted { take, wish: self.wish(), area })
    }
}

impl Awards {
    pub fn iter(self) -> impl Iterator<Item = Award> + Clone {
        self.grants.into_iter().take(self.count.into())
    }
}

impl FromIterator<Award> for Awards {
    fn from_iter<I: IntoIterator<Item = Award>>(all: I) -> Self {
        let mut grants = [Award::default(); TAKES_MAX];
        let count = grants.iter_mut().zip(all).fold(0, |count, (place, grant)| {
            *place = grant;
            count + 1
        });
        Self { grants, count }
    }
}

impl Claims {
    /// What each take won, in order.
    pub fn granted(&self, grants: Awards) -> impl Iterator<Item = Granted<'_>> {
        self.takes.iter().zip(grants.iter()).filter_map(|(take, grant)| grant.of(take))
    }

    /// What a conflict of this `cause` was about, for a message.
    pub fn subject(&self, cause: Cause) -> Option<&super::Name> {
        match cause {
            Cause::Take(nth) => Some(&self.takes.get(usize::from(nth))?.resource.name),
            Cause::Amendment(nth) => Some(&self.amendments.get(usize::from(nth))?.resource.name),
            Cause::Guard(nth) => Some(&self.guards.get(usize::from(nth))?.resource.name),
            Cause::Plan(nth) => Some(&self.plans.get(usize::from(nth))?.name),
            Cause::Deed(nth) => self.deeds.get(usize::from(nth)),
        }
    }
}

impl fmt::Debug for Awards {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter().map(|grant| (grant.wish(), grant.first()))).finish()
    }
}

impl BorshSerialize for Awards {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        self.iter().try_for_each(|grant| grant.serialize(writer))
    }
}

impl BorshDeserialize for Awards {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        List::<Award, TAKES_MAX>::deserialize_reader(reader).map(Self::from_iter)
    }
}
