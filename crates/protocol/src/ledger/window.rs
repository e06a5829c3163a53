//! The window: a fingerprint of every key, folder and id that the last 64 blocks touched.
//!
//! Each block's marks are one sorted array, which the header commits to and which alone decides an answer. An index
//! says which array to look in, if any, so a read that is 64 blocks old costs no more to check than a fresh one.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Hash, Height, cores};

use super::fingerprints::{BLOCK_FINGERPRINTS_MAX, Fingerprint, Fingerprints};
use super::index::Index;
use super::pages::{Page, Pages};

/// The most that [`Window::bytes`] can be without claims. Their weight keeps it under 256 MB.
pub const WINDOW_BYTES_MAX: usize = {
    let blocks = WINDOW_BLOCKS as usize;
    blocks * (BLOCK_FINGERPRINTS_MAX * size_of::<Fingerprint>() + size_of::<Marked>())
        + Index::bytes_for(blocks * BLOCK_FINGERPRINTS_MAX)
};

/// One block of the window.
#[derive(Clone, Debug)]
pub struct Marked {
    pub height: Height,
    /// The root of the shard table before this block, which is what a read at the height before is proved by.
    pub table_before: Hash,
    pub fingerprints: Fingerprints,
}

/// What the header commits to of one block of the window.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub height: Height,
    pub(super) table_before: Hash,
    pub fingerprints: Hash,
}

impl Summary {
    pub fn digest_all(blocks: &[Self]) -> Hash {
        if blocks.is_empty() { Hash::ZERO } else { Hash::of("window", blocks) }
    }

    /// The block itself, if these are its marks.
    pub fn with(self, fingerprints: Fingerprints) -> Option<Marked> {
        let Self { height, table_before, .. } = self;
        (fingerprints.digest() == self.fingerprints).then_some(Marked { height, table_before, fingerprints })
    }
}

#[derive(Clone, Debug, Default)]
pub struct Window {
    /// Oldest first.
    blocks: VecDeque<Marked>,
    /// Has been told of every one of those blocks, and perhaps of their ancestors, descendants and rivals too.
    index: Option<Arc<Index>>,
    pages: Pages,
}

fn count_fingerprints(blocks: &VecDeque<Marked>) -> usize {
    blocks.iter().map(|block| block.fingerprints.all().len()).sum()
}

/// How many marks the window will have if the load of its last few blocks goes on.
///
/// A round waits while a new index is filled. So one is made for the whole of a rise in load as that begins, while there
/// is little to fill it with. The least of the blocks counts, so that one leader's padding sets no memory aside.
fn expected_fingerprints(blocks: &VecDeque<Marked>) -> usize {
    let lately = blocks.iter().rev().take(3).map(|block| block.fingerprints.all().len()).min().unwrap_or(0);
    count_fingerprints(blocks).max(WINDOW_BLOCKS as usize * lately)
}

impl Window {
    pub(super) fn with(&self, block: Marked) -> Self {
        let dropped = (self.blocks.len() + 1).saturating_sub(WINDOW_BLOCKS as usize);
        let blocks = VecDeque::from_iter(self.blocks.iter().skip(dropped).chain([&block]).cloned());
        let mut pages = self.pages.clone();
        let leaving = self.blocks.front().filter(|_| dropped > 0).map(|old| old.fingerprints.footprints());
        let advance =
            || pages.advance(block.height, leaving.unwrap_or_default(), block.fingerprints.footprints());
        let index = || match &self.index {
            Some(index)
                if index.suits(block.height, count_fingerprints(&blocks), expected_fingerprints(&blocks)) =>
            {
                index.insert(block.height, block.fingerprints.all());
                Some(index.clone())
            }
            _ => Self::new_index(&blocks),
        };
        let ((), index) = cores::join(block.fingerprints.is_large(), advance, index);
        Self { blocks, index, pages }
    }

    fn new_index(blocks: &VecDeque<Marked>) -> Option<Arc<Index>> {
        let index = Index::new(expected_fingerprints(blocks), blocks.front()?.height.previous());
        blocks.iter().for_each(|block| index.insert(block.height, block.fingerprints.all()));
        Some(Arc::new(index))
    }

    /// What its blocks did in one page of a resource.
    pub(super) fn page(&self, page: Fingerprint) -> Page<'_> {
        self.pages.get(page)
    }

    /// See [`Pages::prefetch`].
    pub(super) fn prefetch_pages(&self, pages: impl Iterator<Item = Fingerprint>) {
        self.pages.prefetch(pages);
    }

    /// If not, nothing that was read at `height` need be looked up. Where rounds are quick, that is most reads.
    pub(super) fn has_blocks_after(&self, height: Height) -> bool {
        self.blocks.back().is_some_and(|newest| newest.height > height)
    }

    /// The last block after `since` that had the transaction with this id.
    pub fn marked(&self, id: &[u8; 32], since: Height) -> Option<Height> {
        self.touched(Fingerprint::of_id(id), since)
    }

    /// The last block after `since` that has `mark`.
    pub(super) fn touched(&self, mark: Fingerprint, since: Height) -> Option<Height> {
        self.touched_by(mark, since, Height(u64::MAX))
    }

    /// The same, among the blocks up to `until`.
    pub(super) fn touched_by(&self, mark: Fingerprint, since: Height, until: Height) -> Option<Height> {
        let (mut last, index) = (None, self.index.as_ref().filter(|_| self.has_blocks_after(since))?);
        index.bounds(&[mark], |_, bound| last = self.search(mark, since, bound.min(until)));
        last
    }

    /// The same for many marks, each with its own height, and several times faster than one at a time.
    pub(super) fn touched_all(
        &self,
        asked: impl Iterator<Item = (Fingerprint, Height)>,
    ) -> Vec<Option<Height>> {
        let count = asked.size_hint().0;
        let (mut lasts, mut fingerprints, mut wanted) =
            (Vec::with_capacity(count), Vec::with_capacity(count), Vec::with_capacity(count));
        for (place, (mark, since)) in asked.enumerate() {
            lasts.push(None);
            if self.has_blocks_after(since) {
                fingerprints.push(mark);
                wanted.push((place, since));
            }
        }
        let (Some(index), mut wanted) = (&self.index, wanted.into_iter()) else { return lasts };
        index.bounds(&fingerprints, |mark, bound| {
            let (place, since) = wanted.next().expect("one for each mark");
            lasts[place] = self.search(mark, since, bound);
        });
        lasts
    }

    /// Whether the block at `height` ended by deleting the key that has `mark`.
    pub(super) fn was_deleted_at(&self, mark: Fingerprint, height: Height) -> bool {
        self.blocks
            .iter()
            .rfind(|block| block.height == height)
            .is_some_and(|it| it.fingerprints.has_deleted(mark))
    }

    /// Nearly always there is no block to look in, or the first has the mark.
    fn search(&self, mark: Fingerprint, since: Height, bound: Height) -> Option<Height> {
        if bound <= since {
            return None;
        }
        let candidates = self.blocks.range(..self.blocks.partition_point(|block| block.height <= bound));
        let mut later = candidates.rev().take_while(|block| block.height > since);
        later.find(|block| block.fingerprints.contains(mark)).map(|block| block.height)
    }

    /// The shard table's root at `height`, which must be before the newest block.
    pub fn table_at(&self, height: Height) -> Option<Hash> {
        self.blocks.iter().rev().find(|block| block.height == height.next()).map(|block| block.table_before)
    }

    /// Oldest first.
    pub(super) fn iter(&self) -> impl Iterator<Item = &Marked> {
        self.blocks.iter()
    }

    pub(super) fn summaries(&self) -> Vec<Summary> {
        let summary = |&Marked { height, table_before, ref fingerprints }| Summary {
            height,
            table_before,
            fingerprints: fingerprints.digest(),
        };
        self.iter().map(summary).collect()
    }

    pub fn digest(&self) -> Hash {
        Summary::digest_all(&self.summaries())
    }

    pub fn blocks(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// The memory that its marks and its indexes take.
    pub fn bytes(&self) -> usize {
        let fingerprints: usize =
            self.iter().map(|block| size_of::<Marked>() + block.fingerprints.bytes()).sum();
        fingerprints + self.pages.bytes() + self.index.as_ref().map_or(0, |index| index.bytes())
    }
}

impl FromIterator<Marked> for Window {
    fn from_iter<I: IntoIterator<Item = Marked>>(blocks: I) -> Self {
        let blocks = VecDeque::from_iter(blocks);
        let pages = Pages::of(blocks.iter().map(|block| (block.height, block.fingerprints.footprints())));
        Self { index: Self::new_index(&blocks), blocks, pages }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last 64 blocks, as plain arrays.
    type Plain = Vec<(Height, Vec<Fingerprint>)>;

    fn random(purpose: &'static str, turn: u64, below: u64) -> u64 {
        Hash::of(purpose, &turn).number() % below
    }

    fn name(number: u64) -> Fingerprint {
        Fingerprint::of(&number.to_le_bytes())
    }

    fn extend((window, plain): &(Window, Plain), fingerprints: Vec<Fingerprint>) -> (Window, Plain) {
        let height = plain.last().map_or(Height(1), |(height, _)| height.next());
        let block = Marked {
            height,
            table_before: Hash::ZERO,
            fingerprints: Fingerprints::new(fingerprints.clone()),
        };
        let kept = plain.iter().skip(plain.len().saturating_sub(63)).cloned();
        (window.with(block), kept.chain([(height, fingerprints)]).collect())
    }

    /// Returns how many of the names had been touched.
    fn compare((window, plain): &(Window, Plain), asked: &[(Fingerprint, Height)]) -> usize {
        let last = |(mark, since): &(Fingerprint, Height)| {
            plain
                .iter()
                .rfind(|(height, fingerprints)| height > since && fingerprints.contains(mark))
                .map(|block| block.0)
        };
        let expected = Vec::from_iter(asked.iter().map(last));
        assert_eq!(window.touched_all(asked.iter().copied()), expected);
        assert!(asked.iter().map(|(mark, since)| window.touched(*mark, *since)).eq(expected.iter().copied()));
        expected.iter().flatten().count()
    }

    #[test]
    fn every_fork_gets_the_answers_of_its_own_last_64_blocks() {
        const NAMES: u64 = 6000;
        let (mut states, mut touched) = (vec![(Window::default(), Plain::new())], 0);
        for turn in 0..3000 {
            // Mostly the log grows, but a rival may branch off anywhere, even more than a window behind.
            let back = if random("forks", turn, 4) == 0 { random("depth", turn, 3).pow(7) } else { 0 };
            let parent = states.len().saturating_sub(1 + back as usize);
            // The load comes and goes, so that indexes grow, shrink and overflow.
            let count = random("count", turn, [3, 120, 20][turn as usize / 250 % 3]);
            let fingerprints = (0..count).map(|nth| name(random("name", turn << 16 | nth, NAMES))).collect();
            let child = extend(&states[parent], fingerprints);
            // Most of the deep forks are abandoned at once.
            states.insert(if back > 1 && turn % 8 != 0 { parent } else { states.len() }, child);

            for state in
                [&states[states.len() - 1], &states[random("old", turn, states.len() as u64) as usize]]
            {
                let tip = state.1.last().map_or(Height(0), |(height, _)| *height);
                let ask = |nth: u64| (name(random("ask", turn << 16 | nth, NAMES)), tip.minus(nth * 2));
                touched += compare(state, &Vec::from_iter((0..40).map(ask)));
            }
        }
        assert!(touched > 10_000, "{touched}");
    }

    #[test]
    fn answers_stay_right_when_heights_outgrow_an_index() {
        let mut state = (Window::default(), Plain::new());
        for height in 1..66_000 {
            state = extend(&state, vec![name(height % 100)]);
            if height > 65_400 {
                let asked = Vec::from_iter((0..100).map(|number| (name(number), Height(height - 64))));
                assert_eq!(compare(&state, &asked), 64);
            }
        }
    }

    #[test]
    fn a_rise_in_load_makes_one_index_as_it_begins_and_one_heavy_block_no_large_one() {
        let grow = |state, height: u64, count| {
            extend(&state, (0..count).map(|nth| name(height << 16 | nth)).collect())
        };
        let index = |state: &(Window, Plain)| state.0.index.clone().unwrap();
        let quiet = (1..=64).fold(Default::default(), |state, height| grow(state, height, 0));
        let padded = grow(quiet, 65, 1000);
        assert_eq!(index(&padded).bytes(), Index::bytes_for(1000));
        let begun = (66..=68).fold(padded, |state, height| grow(state, height, 1000));
        let full = (69..=140).fold(begun.clone(), |state, height| grow(state, height, 1000));
        assert!(Arc::ptr_eq(&index(&begun), &index(&full)));
    }

    #[test]
    fn the_index_leaves_few_blocks_to_search_however_old_the_read() {
        let names = |height: u64| (0..1000).map(move |nth| name(height << 16 | nth));
        let grow = |state, height| extend(&state, names(height).collect());
        let (window, _) = (1..=200).fold((Window::default(), Plain::new()), grow);
        let (fresh, mut searched) = (Vec::from_iter((201..=210).flat_map(names)), 0);
        window.index.unwrap().bounds(&fresh, |_, bound| searched += bound.since(Height(200 - 64)));
        // With no index it would be 64 for each.
        assert!(searched < fresh.len() as u64 / 4, "{searched}");
    }
}
