//! What the window's blocks did in each page of each resource.
//!
//! A block's footprints travel with its marks. The index follows from those of the window's blocks alone, so a member
//! that starts from a snapshot gives the same answers. It keeps each minute of a lane under the last block that took it,
//! so a look-up costs no more for a page that is taken again and again.
//!
//! A block copies each bucket of pages that it touches. A footprint is so copied at most once in each of the window's
//! blocks, which its weight pays for.

use std::ops::Range;
use std::sync::Arc;

use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Height, cores};

use super::fingerprints::{Event, Fingerprint, Footprint};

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

/// Buckets by the first bits of a page's mark. A state shares with its parent every bucket that its block left alone.
///
/// Sharing a bucket costs a cache miss for its reference count, so their number follows the load.
#[derive(Clone, Debug, Default)]
pub struct Pages {
    /// None, or a power of two.
    buckets: Arc<Vec<Arc<Bucket>>>,
    events: usize,
    bytes: usize,
}

/// Some pages, in order. They lie in two flat arrays, so a copy follows no pointer and counts no reference.
#[derive(Debug, Default)]
struct Bucket {
    /// Each page, and where its events end.
    ends: Vec<(Fingerprint, u32)>,
    events: Vec<Dated>,
}

/// A bucket has from a quarter of this many events to twice as many, on average. An appointment leaves two.
const BUCKET_EVENTS: usize = 48;
/// The reference counts, and the overhead of three allocations.
const BUCKET_OVERHEAD_BYTES: usize = 64;

/// How many buckets are fetched from memory at once.
const PREFETCHED: usize = 32;
const CORE_FOOTPRINTS_MIN: usize = 2048;
const UNCROWDED_EVENTS_MAX: usize = 2048;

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

fn link_to_later(events: &mut [Dated]) {
    for at in (0..events.len()).rev() {
        let mut next = at + 1;
        while let Some(older) = events.get(next).filter(|it| !it.is_after(events[at].height)) {
            next += older.later as usize;
        }
        events[at].later = (next - at) as u32;
    }
}

/// Touches the first few cache lines of `items`. Nothing waits for the result, so the misses overlap.
fn load<T: Copy>(items: &[T]) {
    items.iter().step_by(64 / size_of::<T>()).take(16).for_each(|item| _ = std::hint::black_box(*item));
}

/// The footprints of the block that leaves the window, and of the block that enters it.
type Turnover<'a> = [&'a [Footprint]; 2];

/// Splits both lists by `key`, which must keep the pages' order.
fn group_by<K: Copy + Ord>(
    mut lists: Turnover<'_>,
    key: impl Fn(Fingerprint) -> K,
) -> impl Iterator<Item = (K, Turnover<'_>)> {
    std::iter::from_fn(move || {
        let least = lists.iter().filter_map(|list| Some(key(list.first()?.page))).min()?;
        let fronts = lists.each_mut().map(|list| {
            let front;
            (front, *list) = list.split_at(list.iter().take_while(|each| key(each.page) == least).count());
            front
        });
        Some((least, fronts))
    })
}

impl Bucket {
    fn start(&self, nth: usize) -> usize {
        nth.checked_sub(1).map_or(0, |before| self.ends[before].1 as usize)
    }

    /// The page's place in `ends`, which is empty if the page has no events.
    fn find(&self, page: Fingerprint) -> Range<usize> {
        self.ends.binary_search_by_key(&page, |each| each.0).map_or_else(|nth| nth..nth, |nth| nth..nth + 1)
    }

    fn events_of(&self, pages: Range<usize>) -> &[Dated] {
        &self.events[self.start(pages.start)..self.start(pages.end)]
    }

    fn copy_from(&mut self, old: &Self, pages: Range<usize>) {
        let (from, to) = (old.start(pages.start) as u32, self.events.len() as u32);
        self.ends.extend(old.ends[pages.clone()].iter().map(|(page, end)| (*page, end - from + to)));
        self.events.extend_from_slice(old.events_of(pages));
    }

    fn advanced(&self, height: u32, turnover: Turnover) -> Self {
        let mut next = Self {
            ends: Vec::with_capacity(self.ends.len() + turnover[1].chunk_by(|a, b| a.page == b.page).count()),
            events: Vec::with_capacity(self.events.len() + 2 * turnover[1].len()),
        };
        let (before_window, mut copied) = (height.wrapping_sub(WINDOW_BLOCKS as u32), 0);
        for (page, [_, new]) in group_by(turnover, |page| page) {
            let old = self.find(page);
            next.copy_from(self, std::mem::replace(&mut copied, old.end)..old.start);
            let (start, mut ahead) = (next.events.len(), new);
            let staying = self.events_of(old).iter().filter(|each| each.is_after(before_window));
            staying.for_each(|old| keep(*old, &mut ahead, &mut next.events));
            next.events.extend(new.iter().map(|each| Dated { event: each.event, height, later: 0 }));
            // This merges two runs.
            next.events[start..].sort_by_key(|each| each.event);
            link_to_later(&mut next.events[start..]);
            next.ends.extend((next.events.len() > start).then_some((page, next.events.len() as u32)));
        }
        next.copy_from(self, copied..self.ends.len());
        next
    }

    fn bytes(&self) -> usize {
        let arrays = self.ends.capacity() * size_of::<(Fingerprint, u32)>()
            + self.events.capacity() * size_of::<Dated>();
        size_of::<(Arc<Self>, Self)>() + BUCKET_OVERHEAD_BYTES + arrays
    }
}

impl Pages {
    pub fn get(&self, page: Fingerprint) -> Page<'_> {
        let bucket = self.buckets.get(page.place_among(self.buckets.len()));
        Page(bucket.map_or(&[], |bucket| bucket.events_of(bucket.find(page))))
    }

    /// Brings `pages` into the cache, several times faster than looking them up one by one would.
    pub fn prefetch(&self, pages: impl Iterator<Item = Fingerprint>) {
        let count = self.buckets.len();
        let placed = Vec::from_iter(
            pages.filter_map(|page| Some((page, &**self.buckets.get(page.place_among(count))?))),
        );
        let ends = Vec::from_iter(placed.iter().map(|(_, bucket)| &bucket.ends[..]));
        ends.into_iter().for_each(load);
        let events = Vec::from_iter(placed.iter().map(|(page, bucket)| bucket.events_of(bucket.find(*page))));
        events.into_iter().for_each(load);
    }

    /// Takes in the block at `height`, and lets go of the one that it pushes out of a full window.
    pub fn advance(&mut self, height: Height, leaving: &[Footprint], entering: &[Footprint]) {
        if leaving.is_empty() && entering.is_empty() {
            return;
        }
        let fitting = (self.events + entering.len()).div_ceil(BUCKET_EVENTS);
        if !(fitting.div_ceil(2)..=4 * fitting).contains(&self.buckets.len()) || self.buckets.is_empty() {
            self.resize(fitting.next_power_of_two());
        }
        let (old, count) = (&self.buckets[..], self.buckets.len());
        let least = 1 + count * CORE_FOOTPRINTS_MIN / (leaving.len() + entering.len());
        let parts = cores::split(count, least, |numbers| {
            let before =
                |list: &[Footprint], end| list.partition_point(|it| it.page.place_among(count) < end);
            let own =
                [leaving, entering].map(|list| &list[before(list, numbers.start)..before(list, numbers.end)]);
            let (mut buckets, mut events, mut bytes) = (Vec::with_capacity(numbers.len()), 0, 0);
            let touched = Vec::from_iter(group_by(own, |page| page.place_among(count)));
            for (nth, &(number, turnover)) in touched.iter().enumerate() {
                if nth.is_multiple_of(PREFETCHED) {
                    let next = touched[nth..].iter().take(PREFETCHED).map(|(number, _)| &old[*number]);
                    for (ends, events) in
                        Vec::from_iter(next.map(|bucket| (&bucket.ends[..], &bucket.events[..])))
                    {
                        load(ends);
                        load(events);
                    }
                }
                buckets.extend_from_slice(&old[numbers.start + buckets.len()..number]);
                let next = old[number].advanced(height.0 as u32, turnover);
                events += next.events.len() as isize - old[number].events.len() as isize;
                bytes += next.bytes() as isize - old[number].bytes() as isize;
                buckets.push(Arc::new(next));
            }
            buckets.extend_from_slice(&old[numbers.start + buckets.len()..numbers.end]);
            (buckets, (events, bytes))
        });
        let (buckets, gains): (_, Vec<_>) = parts.into_iter().unzip();
        self.buckets = Arc::new(cores::flatten(buckets));
        for (events, bytes) in gains {
            (self.events, self.bytes) =
                (self.events.strict_add_signed(events), self.bytes.strict_add_signed(bytes));
        }
        if self.events == 0 {
            *self = Self::default();
        }
    }

    /// Deals the pages into `count` buckets.
    fn resize(&mut self, count: usize) {
        let mut buckets = Vec::from_iter((0..count).map(|_| Bucket::default()));
        for old in self.buckets.iter() {
            let mut first = 0;
            for pages in old.ends.chunk_by(|a, b| a.0.place_among(count) == b.0.place_among(count)) {
                buckets[pages[0].0.place_among(count)].copy_from(old, first..first + pages.len());
                first += pages.len();
            }
        }
        self.bytes = buckets.iter().map(Bucket::bytes).sum();
        self.buckets = Arc::new(buckets.into_iter().map(Arc::new).collect());
    }

    /// The most memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proofs::Hash;

    use super::*;

    fn advance(
        pages: &mut Pages,
        blocks: &mut VecDeque<(Height, Vec<Footprint>)>,
        height: Height,
        taken: Vec<Footprint>,
    ) {
        let leaving = (blocks.len() == 64).then(|| blocks.pop_front().unwrap().1);
        pages.advance(height, &leaving.unwrap_or_default(), &taken);
        blocks.push_back((height, taken));
    }

    #[test]
    fn the_index_answers_as_a_scan_of_the_window_does_and_grows_no_larger_than_its_page() {
        let (page, mut pages, mut blocks) = (Fingerprint::of(b"page"), Pages::default(), VecDeque::new());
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
            advance(&mut pages, &mut blocks, height, taken);
            assert!(pages.get(page).0.len() <= 3 * 60);
            // A page's size can decide a verdict, so a member that starts from a snapshot must have the same events.
            let mut restarted = Pages::default();
            blocks.iter().for_each(|(height, taken)| restarted.advance(*height, &[], taken));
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
        blocks.iter().for_each(|(height, taken)| pages.advance(height.plus(64), taken, &[]));
        assert_eq!(pages.bytes(), 0);
    }

    #[test]
    fn pages_that_share_a_bucket_keep_their_own_events_and_a_parent_keeps_all_of_its_own() {
        let fingerprints = (0u32..).map(|nth| Fingerprint::of(&nth.to_le_bytes()));
        let mut all = Vec::from_iter(fingerprints.take(240));
        all.sort();
        let (mut pages, mut blocks) = (Pages::default(), VecDeque::new());
        for height in (1..400).map(Height) {
            let event = Event::Taken { lane: height.0 as u16, end: 1, start: 0 };
            // The load comes and goes, so that buckets are split and joined.
            let odds = [50, 4, 500, 50][height.0 as usize / 100];
            let touched =
                all.iter().filter(|page| Hash::of("draw", &(page, height)).number().is_multiple_of(odds));
            let parent = (pages.clone(), blocks.clone());
            advance(
                &mut pages,
                &mut blocks,
                height,
                touched.map(|&page| Footprint { page, event }).collect(),
            );
            for (pages, blocks) in [(&parent.0, &parent.1), (&pages, &blocks)] {
                for page in &all {
                    let own = blocks.iter().flat_map(|(_, taken)| taken).filter(|each| each.page == *page);
                    assert!(own.map(|each| each.event).eq(pages.get(*page).0.iter().map(|each| each.event)));
                }
            }
        }
    }
}
