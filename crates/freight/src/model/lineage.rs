//! Where a log stands among recoveries and restores, which decides what heights and versions mean.

use proofs::claims::{self, Entry, Moment, PageRows};
use proofs::{Genesis, Header, Height, Position, Protocol, Rule};
use serde::{Deserialize, Serialize};

use crate::model::time::Minute;
use crate::model::version::digest;

/// When an edit was decided.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Dated {
    generation: u32,
    /// The height that it read, and that block's time in Unix milliseconds.
    read: u64,
    pub time: u64,
}

impl Dated {
    pub fn minute(self) -> Minute {
        Minute::of_block(proofs::Time(self.time))
    }

    /// The last change to `sheets` before the edit committed at `position`. A restore keeps no marker's position, and the
    /// height that the edit read then stands in for it.
    pub fn moment<'a>(self, position: Position, sheets: impl IntoIterator<Item = &'a PageRows>) -> Moment {
        let (height, index) = match position.height {
            Height(0) => (Height(self.read), u32::MAX),
            height => (height, position.index),
        };
        let edit = claims::Position { generation: self.generation, height, index, row: 0 };
        let earlier = sheets.into_iter().flat_map(PageRows::counted).filter(|entry| entry.position < edit);
        earlier.map(Entry::moment).max().unwrap_or_default()
    }
}

#[derive(Clone, Copy, Default)]
pub struct Lineage {
    pub generation: u32,
    /// The first generation whose blocks are in this log. Rows of earlier ones were imported.
    pub first_generation: u32,
    /// Whether this log may use another's heights again.
    pub follows_another: bool,
}

/// What goes into every version of an appointment that was booked in `generation`, by a block of `protocol`. A booking that a
/// recovery has lost gets the same id when it is sent again, and perhaps the same door, so only this tells the two apart.
pub fn generation_in_version(generation: u32, protocol: Protocol) -> Option<u32> {
    (generation > 0 && protocol.has(Rule::DatedGenerations)).then_some(generation)
}

impl Lineage {
    pub fn of(genesis: &Genesis) -> Self {
        Self {
            generation: genesis.federation().generation.0,
            first_generation: genesis.founding().v2.first_generation.0,
            follows_another: genesis.follows_another(),
        }
    }

    /// The block of this log that `moment` is in. There is none for a row that was imported from an earlier log.
    pub fn height_of(self, moment: Moment) -> Option<Height> {
        moment.position.filter(|it| it.generation >= self.first_generation).map(|it| it.height)
    }

    /// The version of a plan or a run that was `written` at that height. Its `content` is the plan, or the run's size.
    pub fn version_of(self, written: Height, content: &impl Serialize) -> u64 {
        if self.follows_another { digest(&(written.0, content)) } else { written.0 }
    }

    /// The date of an edit that has read at `header`.
    pub fn date(self, header: &Header) -> Dated {
        Dated { generation: self.generation, read: header.height.0, time: header.time.0 }
    }
}
