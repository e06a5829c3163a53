//! The notes beside a claim that say what its owner has ruled, or what its holder has made of its load.

use proofs::claims::{Edit, Entry, Fact, Note, Party};
use proofs::{BrokerId, Value};

use crate::State;

/// A note's first byte. A [notice](super::notice) has the lower ones.
const RULING: u8 = 3;
const LOAD: u8 = 4;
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
}

impl<'a> Remark<'a> {
    /// An empty piece, which earlier releases read as nothing, makes the load part of the appointment's version. The versions of
    /// the edits that they saved stay as they were.
    pub const IN_VERSION: Self = Self::Load(&[]);

    pub fn in_version() -> Edit {
        note(&[LOAD], &[])
    }

    pub fn ruling(state: State, reason: Option<&Value>) -> Edit {
        let index = RULED.iter().position(|ruled| *ruled == state).expect("an owner can give that state");
        note(&[RULING, index as u8], reason.map_or(&[], Value::as_bytes))
    }

    pub fn load(sealed: &Value) -> impl Iterator<Item = Edit> {
        sealed.as_bytes().chunks(PIECE_BYTES).map(|piece| note(&[LOAD], piece))
    }

    pub fn parse(note: &'a [u8]) -> Option<Self> {
        match note {
            [RULING, index, reason @ ..] => Some(Self::Ruling(*RULED.get(usize::from(*index))?, reason)),
            [LOAD, piece @ ..] => Some(Self::Load(piece)),
            _ => None,
        }
    }

    /// The remark in `entry`, whoever signed it.
    pub fn in_entry(entry: &'a Entry) -> Option<Self> {
        let Fact::Amendment { edit: Edit::Note(note), .. } = &entry.fact else { return None };
        Self::parse(note)
    }

    /// The same, if the right party signed it. An `owner` that books at its own facility signs as the holder.
    pub fn valid_in(entry: &'a Entry, owner: BrokerId) -> Option<Self> {
        Self::in_entry(entry).filter(|remark| match remark {
            Self::Ruling(..) => entry.party() == Party::Owner || entry.holder == owner,
            Self::Load(_) => entry.party() == Party::Holder,
        })
    }
}

fn note(head: &[u8], rest: &[u8]) -> Edit {
    Edit::Note(Note::new([head, rest].concat()).expect("a reason or a piece fits in a note"))
}
