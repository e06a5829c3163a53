//! Sorting by a hash. Hashes are spread evenly, so their first bits put each item near its place with no comparison.

use std::cmp::Ordering;

/// Sorts `items` by `start`, which should be spread evenly, and equal starts by `tie_break`. The sort is not stable.
///
/// Anyone can choose hashes that start alike. That only brings back the cost of an ordinary sort.
pub fn by_hash<T: Copy>(
    items: &[T],
    start: impl Fn(&T) -> u64,
    tie_break: impl Fn(&T, &T) -> Ordering,
) -> Vec<T> {
    // The hashes of one shard's folders all begin with the shard's number.
    let differing = items.iter().fold(0, |differing, item| differing | start(item) ^ start(&items[0]));
    let (shared, bits) = ((differing | 1).leading_zeros(), items.len().max(2).ilog2().min(16));
    let bucket = |item: &T| (start(item) << shared >> (u64::BITS - bits)) as usize;
    let (mut sorted, mut places, mut sum) = (items.to_vec(), vec![0u32; 1 << bits], 0);
    items.iter().for_each(|item| places[bucket(item)] += 1);
    for place in &mut places {
        sum += std::mem::replace(place, sum);
    }
    for item in items {
        let place = &mut places[bucket(item)];
        sorted[*place as usize] = *item;
        *place += 1;
    }
    let mut first = 0;
    for end in places {
        let bucket = &mut sorted[std::mem::replace(&mut first, end as usize)..end as usize];
        bucket.sort_unstable_by(|a, b| start(a).cmp(&start(b)).then_with(|| tie_break(a, b)));
    }
    sorted
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hash;

    #[test]
    fn it_agrees_with_an_ordinary_sort_however_the_hashes_are_spread() {
        for (count, mask) in [(0, !0), (1, !0), (3, !0), (5000, !0), (5000, 0xff), (5000, 7 << 61)] {
            let item = |number: u32| (Hash::of("item", &number).number() & mask, !number);
            let mut items = Vec::from_iter((0..count).map(item));
            let sorted = by_hash(&items, |item| item.0, |a, b| a.1.cmp(&b.1));
            items.sort();
            assert_eq!(sorted, items);
        }
    }
}
