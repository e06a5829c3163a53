//! Which generation of the log a revision was made in. A row says so itself, but a lapse has only a time.

use std::sync::Arc;

use proofs::Time;
use proofs::claims::Moment;

/// The log's present generation.
#[derive(Clone)]
pub struct Generation {
    pub number: u32,
    /// The date of its first header, and then those of the generations before it, as far as they are known.
    pub beginnings: Arc<[Time]>,
}

impl Generation {
    /// The generation that `moment` counts in. A lapse before all known beginnings counts in the last that it may be of.
    pub fn at(&self, moment: Moment) -> u32 {
        match moment.position {
            Some(position) => position.generation,
            None if moment == Moment::default() => 0,
            None => {
                let later = self.beginnings.iter().take_while(|began| moment.time <= **began);
                self.number.saturating_sub(later.count() as u32)
            }
        }
    }
}
