//! What the window's blocks did in each page of each resource.
//!
//! A block's footprints travel with its marks. The index follows from those of the window's blocks alone, so a member
//! that starts from a snapshot gives the same answers. It keeps each minute of a lane under the last block that took it,
//! so a look-up costs no more for a page that is taken again and again.
//!
//! Each bucket of pages has two tables. A block copies only the small one, of recent events. Every eighth block *settles*
//! the bucket: it merges the two, and drops what has left the window. A bucket with a page that could be crowded is settled
//! whenever it is touched, so no answer depends on that timing. A footprint is copied at most once in each of the window's
//! blocks, which its weight pays for.

use std::ops::Range;
use std::sync::Arc;

use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Height, cores, sort};
use smallvec::SmallVec;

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

/// Some of the footprints of the block at a height, in order.
type Stretch<'a> = (Height, &'a [Footprint]);

/// One page's events, in two ordered lists. A settled take may overlap a recent one.
#[derive(Clone, Copy, Default)]
pub struct Page<'a> {
    settled: &'a [Dated],
    recent: &'a [Dated],
    before_window: u32,
}

/// Buckets by the first bits of a page's mark. A state shares with its parent every table that its block left alone.
///
/// Sharing a bucket costs a cache miss for its reference count, so their number follows the load.
#[derive(Clone, Debug, Default)]
pub struct Pages {
    /// None, or a power of two.
    buckets: Arc<Vec<Arc<Bucket>>>,
    /// The low bits of the last height that has left the window.
    before_window: u32,
    footprints: usize,
    bytes: usize,
}

#[derive(Debug)]
struct Bucket {
    settled: Arc<Table>,
    recent: Table,
    /// Whether a settled page has over half of [`UNCROWDED_EVENTS_MAX`].
    has_large_page: bool,
}

/// Some pages, in order. They lie in two flat arrays, so a copy follows no pointer and counts no reference.
#[derive(Debug, Default)]
struct Table {
    /// Each page, and where its events end.
    ends: Vec<(Fingerprint, u32)>,
    events: Vec<Dated>,
}

/// A bucket has from a quarter of this many footprints to twice as many, on average. An appointment leaves two.
const BUCKET_FOOTPRINTS: usize = 384;
/// The reference counts, and the overhead of six allocations.
const BUCKET_OVERHEAD_BYTES: usize = 128;
const SETTLING_BLOCKS: u64 = 8;

/// How far a page usually lies from where its mark would put it in an even table.
const NEAR: usize = 12;
/// How many buckets are fetched from memory at once.
const PREFETCHED: usize = 32;
const CORE_FOOTPRINTS_MIN: usize = 4096;
const UNCROWDED_EVENTS_MAX: usize = 2048;
/// Each recent event can also cut a settled one in two, so this many cannot make a page crowded unless it was large.
const RECENT_EVENTS_MAX: usize = UNCROWDED_EVENTS_MAX / 4;

impl Dated {
    fn of(footprint: &Footprint, height: Height) -> Self {
        Self { event: footprint.event, height: height.0 as u32, later: 0 }
    }

    fn is_after(&self, height: u32) -> bool {
        self.height.wrapping_sub(height).cast_signed() > 0
    }
}

impl Page<'_> {
    /// Whether a look-up may miss the cache at each of its steps, and so take microseconds.
    pub fn is_crowded(self) -> bool {
        self.settled.len() > UNCROWDED_EVENTS_MAX
    }

    /// The events of blocks after `since`, from `first` on for as long as they are `within`, of one list and then of the
    /// other. Each step past older events reaches a later block, so there are at most 72 before each answer.
    pub fn events(
        self,
        since: Height,
        first: Event,
        within: impl Fn(&Event) -> bool,
    ) -> impl Iterator<Item = Event> {
        let since = self
            .before_window
            .wrapping_add_signed((since.0 as u32).wrapping_sub(self.before_window).cast_signed().max(0));
        let [mut list, mut other] =
            [self.recent, self.settled].map(|all| &all[all.partition_point(|each| each.event < first)..]);
        std::iter::from_fn(move || {
            loop {
                match list.first().filter(|next| within(&next.event)) {
                    Some(next) if next.is_after(since) => {
                        return list.split_off_first().map(|next| next.event);
                    }
                    Some(next) => list = &list[next.later as usize..],
                    None if other.is_empty() => return None,
                    None => list = std::mem::take(&mut other),
                }
            }
        })
    }
}

fn before_window(newest: Height) -> u32 {
    (newest.0 as u32).wrapping_sub(WINDOW_BLOCKS as u32)
}

/// Adds to `kept` what `new`, which is in order, leaves of an older event. It moves `new` past what precedes that event.
fn keep(old: Dated, new: &mut &[Dated], kept: &mut Vec<Dated>) {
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

/// Adds to `kept`, in order, one page's `new` events and what they leave of its `old` ones.
fn overlay<'a>(old: impl Iterator<Item = &'a Dated>, new: &[Dated], kept: &mut Vec<Dated>) {
    let (start, mut ahead) = (kept.len(), new);
    old.for_each(|old| keep(*old, &mut ahead, kept));
    kept.extend_from_slice(new);
    // This merges two runs.
    kept[start..].sort_by_key(|each| each.event);
}

/// The same for one page's footprints in many blocks, oldest first. It goes by halves, so each is copied six times at most.
fn overlay_all(blocks: &[Stretch], kept: &mut Vec<Dated>, scratch: &mut Vec<Dated>) {
    if let [(height, footprints)] = blocks {
        return kept.extend(footprints.iter().map(|it| Dated::of(it, *height)));
    }
    let ((older, newer), start) = (blocks.split_at(blocks.len() / 2), kept.len());
    overlay_all(older, kept, scratch);
    let old = kept.len() - start;
    overlay_all(newer, kept, scratch);
    scratch.clear();
    scratch.extend(kept.drain(start..));
    overlay(scratch[..old].iter(), &scratch[old..], kept);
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

/// Takes the footprints of bucket `number`, among so many `buckets`, from the start of `list`.
fn take_bucket<'a>(list: &mut &'a [Footprint], number: usize, buckets: usize) -> &'a [Footprint] {
    let own;
    (own, *list) = list.split_at(list.iter().take_while(|it| it.page.place_among(buckets) == number).count());
    own
}

impl Table {
    fn of<'a>(blocks: impl Iterator<Item = Stretch<'a>>) -> Self {
        let (mut stretches, mut count) = (Vec::with_capacity(BUCKET_FOOTPRINTS), 0);
        for (height, footprints) in blocks {
            stretches.extend(footprints.chunk_by(|a, b| a.page == b.page).map(|own| (height, own)));
            count += footprints.len();
        }
        let page = |(_, own): &Stretch| own[0].page;
        let order = |a: &Stretch, b: &Stretch| (page(a), a.0).cmp(&(page(b), b.0));
        let stretches = sort::by_hash(&stretches, |it| page(it).start(), order);
        let pages = stretches.chunk_by(|a, b| page(a) == page(b));
        let mut table =
            Self { ends: Vec::with_capacity(pages.clone().count()), events: Vec::with_capacity(count) };
        let mut scratch = Vec::new();
        for blocks in pages {
            overlay_all(blocks, &mut table.events, &mut scratch);
            table.end_page(page(&blocks[0]));
        }
        table.events.shrink_to_fit();
        table
    }

    /// Gives `page` the events that follow the last page's, if there are any.
    fn end_page(&mut self, page: Fingerprint) {
        let start = self.start(self.ends.len());
        link_to_later(&mut self.events[start..]);
        self.ends.extend((self.events.len() > start).then_some((page, self.events.len() as u32)));
    }

    fn start(&self, nth: usize) -> usize {
        nth.checked_sub(1).map_or(0, |before| self.ends[before].1 as usize)
    }

    /// Where in `ends` the page most likely is, if the table is of one bucket among `buckets`.
    fn near(&self, page: Fingerprint, buckets: usize) -> Range<usize> {
        let guess = page.place_among(buckets * self.ends.len()) - page.place_among(buckets) * self.ends.len();
        guess.saturating_sub(NEAR)..self.ends.len().min(guess + NEAR)
    }

    fn get(&self, page: Fingerprint, buckets: usize) -> &[Dated] {
        let near = self.near(page, buckets);
        let found = match self.ends[near.clone()].binary_search_by_key(&page, |each| each.0) {
            Ok(nth) => Some(near.start + nth),
            Err(nth) if nth > 0 && nth < near.len() => None,
            Err(_) => self.ends.binary_search_by_key(&page, |each| each.0).ok(),
        };
        found.map_or(&[], |nth| self.events_of(nth..nth + 1))
    }

    fn events_of(&self, pages: Range<usize>) -> &[Dated] {
        &self.events[self.start(pages.start)..self.start(pages.end)]
    }

    fn pages(&self) -> impl Iterator<Item = (Fingerprint, &[Dated])> {
        self.ends.iter().enumerate().map(|(nth, (page, _))| (*page, self.events_of(nth..nth + 1)))
    }

    fn copy_from(&mut self, old: &Self, pages: Range<usize>) {
        let (from, to) = (old.start(pages.start) as u32, self.events.len() as u32);
        self.ends.extend(old.ends[pages.clone()].iter().map(|(page, end)| (*page, end - from + to)));
        self.events.extend_from_slice(old.events_of(pages));
    }

    /// This table with later events for some pages, which are in order. Those pages also lose what has left the window.
    fn with(&self, later: &[(Fingerprint, &[Dated])], before_window: u32) -> Self {
        let added: usize = later.iter().map(|(_, events)| events.len()).sum();
        let mut next = Self {
            ends: Vec::with_capacity(
                self.ends.len() + later.iter().filter(|(_, events)| !events.is_empty()).count(),
            ),
            events: Vec::with_capacity(self.events.len() + added),
        };
        let (mut copied, room) = (0, next.events.capacity());
        for &(page, new) in later {
            let at = copied + self.ends[copied..].iter().take_while(|each| each.0 < page).count();
            let old = at..at + usize::from(self.ends.get(at).is_some_and(|each| each.0 == page));
            next.copy_from(self, std::mem::replace(&mut copied, old.end)..at);
            let staying = self.events_of(old).iter().filter(|each| each.is_after(before_window));
            overlay(staying, new, &mut next.events);
            next.end_page(page);
        }
        next.copy_from(self, copied..self.ends.len());
        // Only takes that cut others in two can have made it grow.
        next.events.shrink_to(room);
        next
    }

    fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.ends.capacity() * size_of::<(Fingerprint, u32)>()
            + self.events.capacity() * size_of::<Dated>()
    }
}

impl Bucket {
    fn of(settled: Table) -> Self {
        let has_large_page = settled.pages().any(|(_, events)| events.len() > UNCROWDED_EVENTS_MAX / 2);
        Self { settled: Arc::new(settled), recent: Table::default(), has_large_page }
    }

    /// All of its events that are in the window, with no overlaps.
    fn merged(&self, before_window: u32) -> Table {
        let stale =
            self.settled.pages().filter(|(_, events)| !events.iter().all(|it| it.is_after(before_window)));
        let mut later = Vec::from_iter(self.recent.pages().chain(stale.map(|(page, _)| (page, &[][..]))));
        later.sort_by_key(|(page, _)| *page);
        later.dedup_by_key(|(page, _)| *page);
        self.settled.with(&later, before_window)
    }

    fn with(&self, entering: &[(Fingerprint, &[Dated])], before_window: u32, is_due: bool) -> Self {
        let next = Self {
            settled: self.settled.clone(),
            recent: self.recent.with(entering, before_window),
            ..*self
        };
        let must_settle = is_due || next.has_large_page || next.recent.events.len() > RECENT_EVENTS_MAX;
        if must_settle { Self::of(next.merged(before_window)) } else { next }
    }

    fn bytes(&self) -> usize {
        BUCKET_OVERHEAD_BYTES + self.settled.bytes() + self.recent.bytes()
    }
}

impl Pages {
    /// The index of a whole window's `blocks`, oldest first. Each bucket is written once, and is settled.
    pub fn of<'a>(blocks: impl Iterator<Item = Stretch<'a>>) -> Self {
        let mut blocks = Vec::from_iter(blocks);
        let footprints: usize = blocks.iter().map(|(_, all)| all.len()).sum();
        let Some(&(newest, _)) = blocks.last().filter(|_| footprints > 0) else { return Self::default() };
        let count = footprints.div_ceil(BUCKET_FOOTPRINTS).next_power_of_two();
        let buckets = Vec::from_iter((0..count).map(|number| {
            let own = blocks.iter_mut().map(|(height, rest)| (*height, take_bucket(rest, number, count)));
            Arc::new(Bucket::of(Table::of(own)))
        }));
        let bytes = buckets.iter().map(|bucket| bucket.bytes()).sum();
        Self { buckets: Arc::new(buckets), before_window: before_window(newest), footprints, bytes }
    }

    fn bucket(&self, page: Fingerprint) -> Option<&Bucket> {
        self.buckets.get(page.place_among(self.buckets.len())).map(|bucket| &**bucket)
    }

    pub fn get(&self, page: Fingerprint) -> Page<'_> {
        let Some(Bucket { settled, recent, .. }) = self.bucket(page) else { return Page::default() };
        let [settled, recent] = [&**settled, recent].map(|table| table.get(page, self.buckets.len()));
        Page { settled, recent, before_window: self.before_window }
    }

    /// Brings `pages` into the cache, several times faster than looking them up one by one would.
    pub fn prefetch(&self, pages: impl Iterator<Item = Fingerprint>) {
        let (count, buckets) =
            (self.buckets.len(), pages.filter_map(|page| Some((page, self.bucket(page)?))));
        let placed =
            Vec::from_iter(buckets.flat_map(|(page, it)| [(page, &*it.settled), (page, &it.recent)]));
        let ends = Vec::from_iter(placed.iter().map(|(page, table)| &table.ends[table.near(*page, count)]));
        ends.into_iter().for_each(load);
        let events = Vec::from_iter(placed.iter().map(|(page, table)| table.get(*page, count)));
        events.into_iter().for_each(load);
    }

    /// Takes in the block at `height`, and lets go of the one that it pushes out of a full window. Call it for every block.
    pub fn advance(&mut self, height: Height, leaving: &[Footprint], entering: &[Footprint]) {
        self.footprints = self.footprints + entering.len() - leaving.len();
        if self.footprints == 0 {
            return *self = Self::default();
        }
        let fitting = self.footprints.div_ceil(BUCKET_FOOTPRINTS);
        if !(fitting.div_ceil(2)..=4 * fitting).contains(&self.buckets.len()) {
            self.resize(fitting.next_power_of_two());
        }
        self.before_window = before_window(height);
        let count = self.buckets.len();
        let least = 1 + count * CORE_FOOTPRINTS_MIN / (1 + leaving.len() + entering.len());
        let parts = cores::split(count, least, |numbers| self.advanced(numbers, height, [leaving, entering]));
        let (buckets, gains): (_, Vec<_>) = parts.into_iter().unzip();
        self.buckets = Arc::new(cores::flatten(buckets));
        self.bytes = self.bytes.strict_add_signed(gains.into_iter().sum());
    }

    /// What becomes of the buckets with these `numbers`, and how many bytes they gain.
    fn advanced(
        &self,
        numbers: Range<usize>,
        height: Height,
        turnover: [&[Footprint]; 2],
    ) -> (Vec<Arc<Bucket>>, isize) {
        let place = |each: &Footprint| each.page.place_among(self.buckets.len());
        let mut lists = turnover.map(|list| &list[list.partition_point(|it| place(it) < numbers.start)..]);
        let (mut buckets, mut dated, mut gain) = (Vec::with_capacity(numbers.len()), Vec::new(), 0);
        for number in numbers {
            if buckets.len().is_multiple_of(PREFETCHED) {
                let next = self.buckets[number..].iter().take(PREFETCHED).map(|bucket| &bucket.recent);
                for (ends, events) in Vec::from_iter(next.map(|table| (&table.ends[..], &table.events[..]))) {
                    load(ends);
                    load(events);
                }
            }
            let [leaving, entering] =
                lists.each_mut().map(|list| take_bucket(list, number, self.buckets.len()));
            let (old, is_due) =
                (&self.buckets[number], (height.0 + number as u64).is_multiple_of(SETTLING_BLOCKS));
            if !is_due && entering.is_empty() && (leaving.is_empty() || !old.has_large_page) {
                buckets.push(old.clone());
                continue;
            }
            dated.clear();
            dated.extend(entering.iter().map(|it| Dated::of(it, height)));
            let mut rest = &dated[..];
            let pages = entering.chunk_by(|a, b| a.page == b.page);
            let pages = pages.filter_map(|own| Some((own[0].page, rest.split_off(..own.len())?)));
            let next = old.with(&SmallVec::<[_; 16]>::from_iter(pages), self.before_window, is_due);
            gain += next.bytes() as isize - old.bytes() as isize;
            buckets.push(Arc::new(next));
        }
        (buckets, gain)
    }

    /// Deals the pages into `count` buckets.
    fn resize(&mut self, count: usize) {
        let mut tables = Vec::from_iter((0..count).map(|_| Table::default()));
        for old in self.buckets.iter().map(|bucket| bucket.merged(self.before_window)) {
            let mut first = 0;
            for pages in old.ends.chunk_by(|a, b| a.0.place_among(count) == b.0.place_among(count)) {
                tables[pages[0].0.place_among(count)].copy_from(&old, first..first + pages.len());
                first += pages.len();
            }
        }
        self.buckets = Arc::new(tables.into_iter().map(|table| Arc::new(Bucket::of(table))).collect());
        self.bytes = self.buckets.iter().map(|bucket| bucket.bytes()).sum();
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
    use proofs::claims::Section;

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

    fn restarted(blocks: &VecDeque<(Height, Vec<Footprint>)>) -> Pages {
        Pages::of(blocks.iter().map(|(height, taken)| (*height, &taken[..])))
    }

    /// A page's events, as settling its bucket would leave them.
    fn exact(pages: &Pages, page: Fingerprint) -> Vec<(Event, u32, u32)> {
        let table = pages.bucket(page).map(|bucket| bucket.merged(pages.before_window)).unwrap_or_default();
        table.get(page, pages.buckets.len()).iter().map(|it| (it.event, it.height, it.later)).collect()
    }

    #[test]
    fn a_page_is_crowded_exactly_while_the_window_has_too_many_events_for_it() {
        let (page, mut pages, mut blocks) = (Fingerprint::of(b"page"), Pages::default(), VecDeque::new());
        let (mut was_crowded, mut changes) = (false, 0);
        for height in 1..900 {
            // Each take is in a lane of its own, or else in the middle of one of the last block's.
            let (start, end) = if height % 2 == 0 { (0, 3) } else { (1, 2) };
            let most = [44, 10, 200, 1, 900, 0, 44, 44, 44][height as usize / 100];
            let lanes = (0..Hash::of("draw", &(height / 2)).number() % (most + 1))
                .map(|nth| height / 2 % 40 * 1000 + nth);
            let taken =
                lanes.map(|lane| Footprint { page, event: Event::Taken { lane: lane as u16, end, start } });
            advance(&mut pages, &mut blocks, Height(height), taken.collect());
            let is_crowded = exact(&pages, page).len() > UNCROWDED_EVENTS_MAX;
            assert_eq!(pages.get(page).is_crowded(), is_crowded, "at {height}");
            changes += usize::from(std::mem::replace(&mut was_crowded, is_crowded) != is_crowded);
        }
        assert!(changes > 6, "{changes}");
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
            assert!(pages.get(page).settled.len() + pages.get(page).recent.len() <= 3 * 60);
            // A page's size can decide a verdict, so a member that starts from a snapshot must have the same events.
            assert_eq!(exact(&restarted(&blocks), page), exact(&pages, page));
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
            for (pages, blocks) in [(&parent.0, &parent.1), (&pages, &blocks), (&restarted(&blocks), &blocks)]
            {
                for page in &all {
                    let own = blocks.iter().flat_map(|(_, taken)| taken).filter(|each| each.page == *page);
                    let mut found = Vec::from_iter(pages.get(*page).events(
                        Height(0),
                        Event::Taken { lane: 0, end: 0, start: 0 },
                        |_| true,
                    ));
                    found.sort();
                    assert!(own.map(|each| each.event).eq(found));
                }
            }
        }
    }

    #[test]
    fn a_member_that_starts_from_a_snapshot_counts_rows_and_finds_crowds_as_all_others_do() {
        let mut all = Vec::from_iter((0u32..24).map(|nth| Fingerprint::of(&nth.to_le_bytes())));
        all.sort();
        let rows = |count| Event::Rows { holder: 1, section: Section::Evictions, count };
        let is_rows = |event: &Event| matches!(event, Event::Rows { .. });
        let mut draws = (0u64..).map(|turn| Hash::of("draw", &turn).number());
        let mut below = |bound: u16| (draws.next().unwrap() % u64::from(bound)) as u16;
        let (mut crowded, mut unlike) = (0, 0);
        for origin in [Height(1), Height((1 << 32) - 150)] {
            let (mut members, mut blocks) = (vec![Pages::default()], VecDeque::<(_, Vec<_>)>::new());
            for (nth, height) in (0..400).map(|nth| (nth, origin.plus(nth))) {
                let mut entering = Vec::new();
                for (place, &page) in all.iter().enumerate() {
                    let most = if place % 8 == 0 { [2, 64, 1, 700, 1][nth as usize / 80] } else { 2 };
                    let (first, start, len) = (below(300), below(100), 1 + below(20));
                    let takes = (first..first + below(most)).map(|lane| Event::Taken {
                        lane,
                        end: start + len,
                        start,
                    });
                    let events = takes.chain((below(3) == 0).then(|| rows(1 + below(2))));
                    entering.extend(events.map(|event| Footprint { page, event }));
                }
                let leaving = if blocks.len() == 64 { blocks.pop_front().unwrap().1 } else { Vec::new() };
                members.iter_mut().for_each(|pages| pages.advance(height, &leaving, &entering));
                blocks.push_back((height, entering));
                if nth % 45 == 44 {
                    members.splice(1.., [restarted(&blocks)]);
                }
                unlike += members.iter().filter(|it| it.buckets.len() != members[0].buckets.len()).count();
                for &page in all.iter().step_by(4) {
                    let since = height.minus(below(66).into());
                    let later = blocks.iter().filter(|(at, _)| *at > since).flat_map(|(_, taken)| taken);
                    let count = later.filter(|each| each.page == page && is_rows(&each.event)).count();
                    let events = exact(&members[0], page);
                    for pages in &members {
                        assert_eq!(pages.get(page).events(since, rows(0), is_rows).count(), count);
                        assert_eq!(pages.get(page).is_crowded(), events.len() > UNCROWDED_EVENTS_MAX);
                        assert_eq!(exact(pages, page), events);
                    }
                    crowded += usize::from(events.len() > UNCROWDED_EVENTS_MAX);
                }
            }
        }
        assert!(crowded > 100 && unlike > 10, "{crowded}, {unlike}");
    }
}
