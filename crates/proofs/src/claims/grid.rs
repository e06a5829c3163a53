//! Which minutes of a page are taken, lane by lane.

use super::{Area, Lane, PAGE_MINUTES, Span};

/// For each lane, a bit for each minute of the page.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Grid(Vec<[u64; WORDS]>);

const WORDS: usize = (PAGE_MINUTES as usize).div_ceil(64);

/// The words of a lane that `span` touches, each with its bits. The span lies within one page.
fn words(span: Span) -> impl Iterator<Item = (usize, u64)> {
    let (first, last) = (usize::from(span.offsets().0), usize::from(span.offsets().1) - 1);
    (first / 64..=last / 64).map(move |word| {
        (
            word,
            u64::MAX << first.saturating_sub(64 * word) & u64::MAX >> (64 * word + 63).saturating_sub(last),
        )
    })
}

impl Grid {
    pub fn has(&self, span: Span, lane: Lane) -> bool {
        let minutes = self.0.get(usize::from(lane.number()));
        minutes.is_some_and(|minutes| words(span).any(|(word, bits)| minutes[word] & bits != 0))
    }

    pub fn has_all(&self, span: Span, lane: Lane) -> bool {
        let minutes = self.0.get(usize::from(lane.number()));
        minutes.is_some_and(|minutes| words(span).all(|(word, bits)| minutes[word] & bits == bits))
    }

    /// Returns whether any of `areas`, which do not overlap each other, was covered already.
    pub fn cover(&mut self, areas: &[Area]) -> bool {
        let mut overlap = 0;
        for (span, lane) in areas.iter().flat_map(|area| area.lanes.iter().map(|lane| (area.span, lane))) {
            let lane = usize::from(lane.number());
            if self.0.len() <= lane {
                self.0.resize(lane + 1, [0; WORDS]);
            }
            for (word, bits) in words(span) {
                overlap |= self.0[lane][word] & bits;
                self.0[lane][word] |= bits;
            }
        }
        overlap != 0
    }
}
