//! What a transaction may ask of resources. It commits with the transaction's ordinary writes, all or nothing.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::keys::{Party, Position, Section};
use super::{Area, Label, Lane, Lanes, Name, Page, Resource, Span};
use crate::codec::{List, invalid};
use crate::{BrokerId, Key, Protocol, Rule, Time, Value};

pub const TAKES_MAX: usize = 10;
pub const WISHES_MAX: usize = 64;
pub const AMENDMENTS_MAX: usize = 1024;
pub const GUARDS_MAX: usize = 255;
pub const PUBLICATIONS_MAX: usize = 4;
pub const NAMINGS_MAX: usize = 256;

/// An offer that has these has no choices and no action.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claims {
    pub takes: List<Take, TAKES_MAX>,
    pub amendments: List<Amendment, AMENDMENTS_MAX>,
    pub guards: List<Guard, GUARDS_MAX>,
    pub plans: List<Publication, PUBLICATIONS_MAX>,
    /// Names that the signer's broker is to own for good. The offer's `holders` must prove each [`Name::deed_keys`].
    pub deeds: List<Name, PUBLICATIONS_MAX>,
    /// The transaction is denied in a block of this time or later. A change to a hold gives the hold's lapse.
    pub deadline: Option<Time>,
}

/// The holder's id for a booking. All of one appointment's claims have the same.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Tag(pub [u8; 10]);

/// Asks for the first of `wishes` that has enough lanes which no take since the read height overlaps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Take {
    pub resource: Resource,
    pub tag: Tag,
    pub hold: Option<Hold>,
    /// Best first.
    pub wishes: List<Wish, WISHES_MAX>,
}

/// So many of some lanes, the earliest listed first, for a span.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Wish {
    area: Area,
    count: u16,
}

/// The claim lapses at `lapse`, by the log's clock, unless `confirmer` has confirmed it before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    pub lapse: Time,
    pub confirmer: Party,
}

/// A further row about `holder`'s claims in one page. The holder or the owner signs it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    pub resource: Resource,
    pub page: Page,
    pub holder: BrokerId,
    pub change: Change,
    /// Whether the transaction conflicts with any amendment of the same target, and any bulk eviction of the holder
    /// from the page, since the read height. Moves, cancellations and confirmations need that.
    pub is_guarded: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Releases all of the holder's claims so far in the page. The owner may sign it, and anyone may if the holder has
    /// been expelled.
    Evict,
    Of(Target, Edit),
    /// Makes the transaction's takes at this facility the holder's, each with `note` beside it. Only the owner may sign it, and
    /// only a transaction's first counts. It has no row of its own.
    ///
    /// The offer's `holders` must prove that the holder has signed the row at `origin` in this page. So no stranger can add to the
    /// copies that a broker lists.
    Give {
        origin: Position,
        note: List<u8, 16>,
    },
}

/// Names a claim among one holder's in one page. Version 1's come before all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Target {
    /// The cells or pallets that version 1 booked under this id. Those with no id have the default tag.
    Old(Tag),
    Claim(Position),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Edit {
    /// Gives up this much of the claim, or else all of it.
    Release(Option<Area>),
    Confirm,
    Note(Note),
    /// Frees this much of the claim, which stays live even if it has no time left. Only a facility's owner may sign it.
    Vacate(Area),
}

/// Seats do not look into a note, so it can be sealed.
pub type Note = List<u8, 2048>;

/// Makes the transaction conflict with something that has happened in a page since the read height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Guard {
    pub resource: Resource,
    pub page: Page,
    pub against: Against,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Against {
    AnyRow,
    /// Any row about this holder's claims, as a limit for each broker needs.
    RowsOf(BrokerId),
    /// A release, an eviction or a lapse. `until` is the first lapse among the holds that were read in the page.
    Freeing {
        until: Option<Time>,
    },
    /// The same, but only if seats pass over the first wish of a take at this resource.
    FreeingIfPassedOver {
        until: Option<Time>,
    },
    /// Any amendment of this holder's claims that the owner has signed. Only the owner can cause that conflict.
    OwnersRowsOn(BrokerId),
    /// Nothing, but the owner pauses the whole resource: takes there, and amendments that others sign, conflict in later
    /// blocks whose time is before `until`. A later block's pause replaces it, and it ends once it leaves the window.
    LaterRows {
        until: Time,
    },
}

pub type Namings = List<(Lane, Label), NAMINGS_MAX>;

/// Saves a plan in the signer's own resource of this name. The plan's key counts as read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Publication {
    pub name: Name,
    /// The one day that the plan is for, as with a trailer's run.
    pub page: Option<Page>,
    /// Stored as it is, under [`Resource::plan_key`].
    pub plan: Value,
    /// Stored as it is, under [`Resource::listing_key`], unless it is [too long](super::Listing::BYTES_MAX).
    pub listing: Option<Value>,
    /// Names for lanes that have none yet.
    pub lanes: Namings,
}

impl Claims {
    /// Pauses `resource`, or ends its pause if `until` has passed. See [`Against::LaterRows`].
    pub fn pausing(resource: Resource, until: Time) -> Self {
        let guard = Guard { resource, page: Page::FIRST, against: Against::LaterRows { until } };
        Self { guards: List::first_of([guard]), ..Self::default() }
    }

    /// The resources that it pauses, and until when.
    pub fn pauses(&self) -> impl Iterator<Item = (&Resource, Time)> {
        self.guards.iter().filter_map(|guard| match guard.against {
            Against::LaterRows { until } => Some((&guard.resource, until)),
            _ => None,
        })
    }

    /// The oldest protocol version whose blocks may carry it.
    pub fn protocol(&self) -> Protocol {
        if self.amendments.iter().any(|it| it.change.is_for_visits()) {
            return Rule::VisitsInMotion.since();
        }
        if self.pauses().next().is_some() { Rule::Pauses } else { Rule::Claims }.since()
    }

    /// Its first [`Change::Give`].
    pub fn gift(&self) -> Option<&Amendment> {
        self.amendments.iter().find(|it| matches!(it.change, Change::Give { .. }))
    }

    /// The key of the row that its [gift](Self::gift) must prove.
    pub fn origin_key(&self) -> Option<Key> {
        let Amendment { resource, page, holder, change: Change::Give { origin, .. }, .. } = self.gift()?
        else {
            return None;
        };
        Some(resource.group(*page, *holder).row(Section::Signed(Party::Holder), *origin).key())
    }
}

impl Change {
    /// Whether only a facility's owner may sign it, under [`Rule::VisitsInMotion`].
    pub fn is_for_visits(&self) -> bool {
        matches!(self, Self::Give { .. } | Self::Of(_, Edit::Vacate(_)))
    }
}

impl Wish {
    /// There is none unless `count` is from one to the number of `lanes`.
    pub fn new(span: Span, lanes: Lanes, count: usize) -> Option<Self> {
        (1..=lanes.len()).contains(&count).then_some(Self { area: Area { span, lanes }, count: count as u16 })
    }

    pub fn span(&self) -> Span {
        self.area.span
    }

    pub fn lanes(&self) -> &Lanes {
        &self.area.lanes
    }

    pub fn count(&self) -> usize {
        self.count.into()
    }
}

impl BorshDeserialize for Wish {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (Area { span, lanes }, count) = <(Area, u16)>::deserialize_reader(reader)?;
        Self::new(span, lanes, count.into()).ok_or_else(|| invalid("a wish that no lanes could meet"))
    }
}

impl Amendment {
    /// Whose row it is when `signer` signs it.
    pub fn party(&self, signer: BrokerId) -> Party {
        if signer == self.holder && self.change != Change::Evict { Party::Holder } else { Party::Owner }
    }
}
