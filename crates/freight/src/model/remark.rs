//! The notes beside a claim that say what its owner has ruled or done, or what its holder has made of it.

use proofs::claims::{Edit, Entry, Fact, Note, Page, Party};
use proofs::codec::{List, decode, encode};
use proofs::{BrokerId, Rule, Time, Value};

use crate::State;

/// A note's first byte. A [notice](super::notice) has the lower ones.
const RULING: u8 = 3;
const LOAD: u8 = 4;
const STATED: u8 = 5;
const LINK: u8 = 6;
const REPLACED: u8 = 7;
const ARRIVAL: u8 = 8;
/// A gate's clock may be this far ahead of the log's.
pub const STATED_AHEAD_MS_MAX: u64 = 5 * 60_000;
const PIECE_BYTES: usize = 2000;
/// The states that an owner can give. A ruling stores an index into this.
pub const RULED: [State; 5] =
    [State::Booked, State::Arrived, State::Completed, State::NoShow, State::Evicted];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remark<'a> {
    /// The owner gave the appointment this state. The bytes are its sealed reason, if it gave one.
    Ruling(State, &'a [u8]),
    /// A piece of a new sealed load. One transaction has all the pieces, in order.
    Load(&'a [u8]),
    /// When the truck arrived or was completed, by the word of the mark in the same transaction.
    Stated(Time),
    /// When the truck arrived, by a correction that comes with a `completed` mark.
    Arrival(Time),
    /// The owner has [moved](crate::replay::judge) the appointment to the pages from one to the other.
    Link([Page; 2]),
    /// The holder has given this appointment's stop another, so no one may move it any more.
    Replaced,
}

impl<'a> Remark<'a> {
    /// An empty piece, which earlier releases read as nothing, makes the load part of the appointment's version. The versions of
    /// the edits that they saved stay as they were.
    pub const IN_VERSION: Self = Self::Load(&[]);

    pub fn in_version() -> Edit {
        note(&[LOAD], &[])
    }

    pub fn ruling(state: State, reason: Option<&Value>) -> Edit {
        note(&Self::bare_ruling(state), reason.map_or(&[], Value::as_bytes))
    }

    /// One with no reason, which fits beside a claim that the owner gives.
    pub fn bare_ruling(state: State) -> List<u8, 16> {
        let index = RULED.iter().position(|ruled| *ruled == state).expect("an owner can give that state");
        List::first_of([RULING, index as u8])
    }

    pub fn stated(time: Time) -> Edit {
        note(&[STATED], &encode(&time))
    }

    pub fn arrival(time: Time) -> Edit {
        note(&[ARRIVAL], &encode(&time))
    }

    pub fn link(pages: [Page; 2]) -> Edit {
        note(&[LINK], &encode(&pages))
    }

    pub fn replaced() -> Edit {
        note(&[REPLACED], &[])
    }

    pub fn load(sealed: &Value) -> impl Iterator<Item = Edit> {
        sealed.as_bytes().chunks(PIECE_BYTES).map(|piece| note(&[LOAD], piece))
    }

    pub fn parse(note: &'a [u8]) -> Option<Self> {
        match note {
            [RULING, index, reason @ ..] => Some(Self::Ruling(*RULED.get(usize::from(*index))?, reason)),
            [LOAD, piece @ ..] => Some(Self::Load(piece)),
            [STATED, time @ ..] => decode(time).ok().map(Self::Stated),
            [ARRIVAL, time @ ..] => decode(time).ok().map(Self::Arrival),
            [LINK, pages @ ..] => decode(pages).ok().map(Self::Link),
            [REPLACED] => Some(Self::Replaced),
            _ => None,
        }
    }

    /// The remark in `entry`, whoever signed it.
    pub fn in_entry(entry: &'a Entry) -> Option<Self> {
        let Fact::Amendment { edit: Edit::Note(note), .. } = &entry.fact else { return None };
        Self::parse(note).filter(|it| {
            matches!(it, Self::Ruling(..) | Self::Load(_)) || entry.protocol.has(Rule::VisitsInMotion)
        })
    }

    /// The same, if the right party signed it. An `owner` that books at its own facility signs as the holder.
    pub fn valid_in(entry: &'a Entry, owner: BrokerId) -> Option<Self> {
        let is_owners = entry.party() == Party::Owner || entry.holder == owner;
        Self::in_entry(entry).filter(|remark| match remark {
            Self::Ruling(..) | Self::Link(_) => is_owners,
            Self::Stated(time) | Self::Arrival(time) => {
                is_owners && time.0 <= entry.time.0.saturating_add(STATED_AHEAD_MS_MAX)
            }
            Self::Load(_) | Self::Replaced => entry.party() == Party::Holder,
        })
    }
}

fn note(head: &[u8], rest: &[u8]) -> Edit {
    Edit::Note(Note::new([head, rest].concat()).expect("a reason or a piece fits in a note"))
}
