//! What the window's blocks did in each page of each resource.
//!
//! A block's footprints travel with its marks. The index follows from those of the window's blocks alone, so a member
//! that starts from a snapshot gives the same answers. It keeps each minute of a lane under the last block that took it,
//! so a look-up costs no more for a page that is taken again and again.
//!
//! A block copies the events of each page that it touches. A footprint is so copied at most twice in each of the
//! window's blocks, which its weight pays for.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use proofs::claims::{PAGE_MINUTES, Section};
use proofs::{Height, Time};

use super::marks::Mark;

/// Something that a block did in a page, in eight bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// In minutes after the page's start.
    Taken {
        lane: u16,
        end: u16,
        start: u16,
    },
    Rows {
        holder: u16,
        section: Section,
        count: u16,
    },
    /// A release or a bulk eviction.
    Freed,
    /// A hold that lapses at this time, most significant byte first.
    Held([u8; 7]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Footprint {
    pub page: Mark,
    pub event: Event,
}

/// An event of one of the window's blocks.
#[derive(Clone, Copy, Debug)]
struct Dated {
    event: Event,
    /// The low bits of the block's height. All that are compared lie within one window.
    height: u32,
    /// How far on in the page the next event of a later block is, or else the page's end.
    later: u32,
}

/// One page's events, in order.
#[derive(Clone, Copy, Default)]
pub struct Page<'a>(&'a [Dated]);

/// Cheap to clone. A state shares with its parent every page that its block left alone.
#[derive(Clone, Debug, Default)]
pub struct Pages {
    pages: OrdMap<Mark, Arc<[Dated]>>,
    events: usize,
}

/// A page's place in a node that is half full, and its allocation's overhead.
const PAGE_BYTES: usize = 2 * size_of::<(Mark, Arc<[Dated]>)>() + 40;

const UNCROWDED_EVENTS_MAX: usize = 2048;

impl Event {
    pub fn held_until(lapse: Time) -> Self {
        let [_, bytes @ ..] = lapse.0.min(u64::MAX >> 8).to_be_bytes();
        Self::Held(bytes)
    }
}

impl Footprint {
    /// Whether these could be one block's: in order, and with no two takes overlapping.
    pub fn are_well_formed(all: &[Self]) -> bool {
        let is_sound = |each: &Self| match each.event {
            Event::Taken { start, end, .. } => start < end && u32::from(end) <= PAGE_MINUTES,
            _ => true,
        };
        let precedes = |one: &Self, next: &Self| match next.event {
            Event::Taken { lane, start, .. } => {
                *one <= Self { event: Event::Taken { lane, end: start, start }, ..*next }
            }
            _ => one < next,
        };
        all.iter().all(is_sound) && all.is_sorted_by(precedes)
    }
}

impl Dated {
    fn is_after(&self, height: u32) -> bool {
        self.height.wrapping_sub(height).cast_signed() > 0
    }
}

impl Page<'_> {
    /// Whether a look-up may miss the cache at each of its steps, and so take microseconds.
    pub fn is_crowded(self) -> bool {
        self.0.len() > UNCROWDED_EVENTS_MAX
    }

    /// The events of blocks after `since`, from `first` on for as long as they are `within`. Each step past older events
    /// reaches a later block, so there are at most 64 before each answer.
    pub fn events(
        self,
        since: Height,
        first: Event,
        within: impl Fn(&Event) -> bool,
    ) -> impl Iterator<Item = Event> {
        let mut at = self.0.partition_point(|each| each.event < first);
        std::iter::from_fn(move || {
            loop {
                let next = self.0.get(at).filter(|next| within(&next.event))?;
                if next.is_after(since.0 as u32) {
                    at += 1;
                    return Some(next.event);
                }
                at += next.later as usize;
            }
        })
    }
}

/// Adds to `kept` what `new`, which is in order, leaves of an older event. It moves `new` past what precedes that event.
fn keep(old: Dated, new: &mut &[Footprint], kept: &mut Vec<Dated>) {
    let Event::Taken { lane, end, mut start } = old.event else {
        let is_replaced = old.event == Event::Freed && new.iter().any(|each| each.event == Event::Freed);
        return kept.extend((!is_replaced).then_some(old));
    };
    while new.first().is_some_and(|next| next.event <= Event::Taken { lane, end: start, start }) {
        *new = &new[1..];
    }
    let piece =
        |start, end| (start < end).then_some(Dated { event: Event::Taken { lane, end, start }, ..old });
    for next in *new {
        match next.event {
            Event::Taken { lane: same, end: to, start: from } if same == lane && from < end => {
                kept.extend(piece(std::mem::replace(&mut start, to), from));
            }
            _ => break,
        }
    }
    kept.extend(piece(start, end));
}

fn by_page(all: &[Footprint]) -> impl Iterator<Item = (Mark, &[Footprint])> {
    all.chunk_by(|a, b| a.page == b.page).map(|some| (some[0].page, some))
}

impl Pages {
    pub fn get(&self, page: Mark) -> Page<'_> {
        Page(self.pages.get(&page).map_or(&[], |events| events))
    }

    /// Takes in the newest block.
    pub fn add(&mut self, height: Height, footprints: &[Footprint]) {
        let mut events = Vec::new();
        for (page, new) in by_page(footprints) {
            let mut ahead = new;
            self.get(page).0.iter().for_each(|old| keep(*old, &mut ahead, &mut events));
            events.extend(new.iter().map(|each| Dated {
                event: each.event,
                height: height.0 as u32,
                later: 0,
            }));
            // This merges two runs.
            events.sort_by_key(|each| each.event);
            self.replace(page, &mut events);
        }
    }

    /// Lets go of the oldest block.
    pub fn forget(&mut self, height: Height, footprints: &[Footprint]) {
        let mut events = Vec::new();
        for (page, _) in by_page(footprints) {
            events.extend(self.get(page).0.iter().filter(|each| each.is_after(height.0 as u32)));
            self.replace(page, &mut events);
        }
    }

    /// Leaves `events` empty.
    fn replace(&mut self, page: Mark, events: &mut Vec<Dated>) {
        for at in (0..events.len()).rev() {
            let mut next = at + 1;
            while let Some(older) = events.get(next).filter(|it| !it.is_after(events[at].height)) {
                next += older.later as usize;
            }
            events[at].later = (next - at) as u32;
        }
        let old = if events.is_empty() {
            self.pages.remove(&page)
        } else {
            self.pages.insert(page, events[..].into())
        };
        self.events = self.events + events.len() - old.map_or(0, |old| old.len());
        events.clear();
    }

    /// The most memory that it takes.
    pub fn bytes(&self) -> usize {
        self.pages.len() * PAGE_BYTES + self.events * size_of::<Dated>()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proofs::Hash;

    use super::*;

    #[test]
    fn the_index_answers_as_a_scan_of_the_window_does_and_grows_no_larger_than_its_page() {
        let (page, mut pages, mut blocks) = (Mark::of(b"page"), Pages::default(), VecDeque::new());
        let mut draws = (0u64..).map(|turn| Hash::of("draw", &turn).number());
        let mut below = |bound: u16| (draws.next().unwrap() % u64::from(bound)) as u16;
        // The heights' low bits wrap on the way.
        for height in (0..600).map(|nth| Height((1 << 32) - 300 + nth)) {
            let mut taken = Vec::new();
            for lane in 0..3 {
                let mut start = below(150);
                while start < 50 {
                    let end = start + 1 + below(10);
                    taken.push(Footprint { page, event: Event::Taken { lane, end, start } });
                    start = end + below(30);
                }
            }
            taken.extend((below(40) == 0).then_some(Footprint { page, event: Event::Freed }));
            assert!(Footprint::are_well_formed(&taken));
            pages.add(height, &taken);
            blocks.push_back((height, taken));
            if blocks.len() > 64 {
                let (height, taken) = blocks.pop_front().unwrap();
                pages.forget(height, &taken);
            }
            assert!(pages.events <= 3 * 60);
            // A page's size can decide a verdict, so a member that starts from a snapshot must have the same events.
            let mut restarted = Pages::default();
            blocks.iter().for_each(|(height, taken)| restarted.add(*height, taken));
            let dated =
                |pages: &Pages| Vec::from_iter(pages.get(page).0.iter().map(|it| (it.event, it.height)));
            assert_eq!(dated(&restarted), dated(&pages));
            for _ in 0..50 {
                let (since, asked, from) = (height.minus(below(66).into()), below(3), below(60));
                let to = from + 1 + below(8);
                let overlaps = |event: &Event| matches!(*event, Event::Taken { lane, end, start } if lane == asked && start < to && from < end);
                let mut scanned = blocks.iter().filter(|(at, _)| *at > since).flat_map(|(_, taken)| taken);
                let first = Event::Taken { lane: asked, end: from + 1, start: 0 };
                let found = pages.get(page).events(since, first, overlaps).next();
                assert_eq!(found.is_some(), scanned.any(|each| overlaps(&each.event)));
            }
        }
        blocks.iter().for_each(|(height, taken)| pages.forget(*height, taken));
        assert_eq!(pages.bytes(), 0);
    }
}
