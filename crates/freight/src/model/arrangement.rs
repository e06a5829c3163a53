//! Whether a few stops fit at some doors, in any arrangement.
//!
//! The search is exact. It goes through the subsets of the stops once for each door, so ten stops take 3^10 steps a door,
//! however long their windows are.

use std::collections::BTreeMap;

use proofs::claims::Span;

/// Some stops, as one bit for each.
type Subset = usize;

/// For each subset that fits at one door, the last stop of the sequence that ends soonest, and its time.
fn sequences(free: &[Vec<Span>]) -> Vec<Option<(usize, Span)>> {
    let mut last: Vec<Option<(usize, Span)>> = vec![None; 1 << free.len()];
    for subset in 1..last.len() {
        let ending_with = |stop: usize| {
            let (others, spans) = (subset ^ 1 << stop, &free[stop]);
            let opens = if others == 0 { None } else { Some(last[others]?.1.end()) };
            Some((stop, *spans.get(spans.partition_point(|span| Some(span.start()) < opens))?))
        };
        let stops = (0..free.len()).filter(|stop| subset >> stop & 1 == 1);
        last[subset] = stops.filter_map(ending_with).min_by_key(|(_, span)| span.end());
    }
    last
}

/// Every subset of `whole` but the empty one.
fn parts(whole: Subset) -> impl Iterator<Item = Subset> {
    std::iter::successors(Some(whole), move |part| Some(part.checked_sub(1)? & whole))
        .take_while(|part| *part > 0)
}

/// A door and a time for each of so many `stops`, with no overlap. `doors` has, for each stop, the times that would do at that
/// door. One stop's are in order, and of one length.
pub fn arrange<D: Copy>(
    stops: usize,
    doors: &BTreeMap<D, Vec<Vec<Span>>>,
) -> Option<BTreeMap<usize, (D, Span)>> {
    let mut found = vec![None; 1 << stops];
    found[0] = Some(BTreeMap::new());
    for (door, free) in doors {
        let last = sequences(free);
        // Larger subsets go first, so each builds only on what fits at earlier doors.
        for subset in (1..found.len()).rev() {
            if found[subset].is_none() {
                found[subset] = parts(subset).filter(|here| last[*here].is_some()).find_map(|mut here| {
                    let mut placed = found[subset ^ here].clone()?;
                    while let Some((stop, span)) = last[here] {
                        placed.insert(stop, (*door, span));
                        here ^= 1 << stop;
                    }
                    Some(placed)
                });
            }
        }
    }
    found.pop().flatten()
}

#[cfg(test)]
mod tests {
    use proofs::claims::Minute;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn is_clear(placed: &[(u8, Span)], (door, span): (u8, Span)) -> bool {
        placed.iter().all(|other| other.0 != door || other.1.intersection(span).is_none())
    }

    fn fits(stops: usize, doors: &BTreeMap<u8, Vec<Vec<Span>>>, placed: &[(u8, Span)]) -> bool {
        placed.len() == stops
            || doors.iter().any(|(door, free)| {
                let mut all = free[placed.len()].iter().map(|span| (*door, *span));
                all.any(|next| is_clear(placed, next) && fits(stops, doors, &[placed, &[next]].concat()))
            })
    }

    #[test]
    fn stops_are_arranged_just_if_trying_everything_finds_a_way() {
        let (random, mut endings) = (&mut rand::rngs::StdRng::seed_from_u64(0), [0; 2]);
        for _ in 0..4000 {
            let lengths = Vec::from_iter((0..random.random_range(2..7)).map(|_| random.random_range(1..5)));
            let mut free = |minutes: &u32| {
                Vec::from_iter(
                    (0..8)
                        .filter(|_| random.random_bool(0.25))
                        .flat_map(|at| Span::new(Minute(at), *minutes)),
                )
            };
            let doors =
                BTreeMap::from([0, 1].map(|door| (door, Vec::from_iter(lengths.iter().map(&mut free)))));
            let (found, mut placed) = (arrange(lengths.len(), &doors), Vec::new());
            assert_eq!(found.is_some(), fits(lengths.len(), &doors, &[]), "{doors:?}");
            endings[usize::from(found.is_some())] += 1;
            for (stop, (door, span)) in found.iter().flatten() {
                assert!(doors[door][*stop].contains(span) && is_clear(&placed, (*door, *span)), "{doors:?}");
                placed.push((*door, *span));
            }
            assert!(found.is_none() || placed.len() == lengths.len());
        }
        assert!(endings.iter().all(|count| *count > 200), "{endings:?}");
    }
}
