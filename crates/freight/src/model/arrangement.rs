//! Whether a few stops fit at some doors, in any arrangement.
//!
//! The search is exact. It goes through the subsets of the stops once for each door, so ten stops take 3^10 steps a door,
//! however long their windows are. Under a daily limit it does so for each day. A stop that runs past midnight may then overlap one
//! of the next day, and the search is made again, both with that stop there and without.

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

/// For each door and each stop, the times that would do. One stop's are in order, and of one length.
type Doors<D> = BTreeMap<D, Vec<Vec<Span>>>;

/// How many stops may start on a day, and the times that start on it.
pub type Day<D> = (usize, Doors<D>);

/// The door and the time of each of some stops.
type Placed<D> = BTreeMap<usize, (D, Span)>;

/// The search has been given up, so the stops may or may not fit.
#[derive(Debug)]
pub struct TooManyWays;

/// No further search is begun after so many steps, which take about a second.
const STEPS_MAX: usize = 1 << 28;

/// A door and a time for each of so many `stops`, with no overlap, and with no more on any of `days` than it has room for.
pub fn arrange_by_days<D: Copy + Ord>(
    stops: usize,
    days: Vec<Day<D>>,
) -> Result<Option<Placed<D>>, TooManyWays> {
    let (mut untried, mut steps) = (vec![days], 0);
    while let Some(mut days) = untried.pop() {
        if steps > STEPS_MAX {
            return Err(TooManyWays);
        }
        steps +=
            days.iter().map(|(_, doors)| (doors.len() + 1) * 3usize.pow(stops.max(8) as u32)).sum::<usize>();
        let Some(placed) = each_day_apart(stops, &days) else { continue };
        let runs_into_another = |(_, (door, span)): &(_, &(D, Span))| {
            placed
                .values()
                .any(|it| it.0 == *door && span.start() < it.1.start() && it.1.start() < span.end())
        };
        let Some((&stop, &(door, span))) = placed.iter().find(runs_into_another) else {
            return Ok(Some(placed));
        };

        // Either that stop has the door until then or later, and no other has it before, or it does not.
        let has_it = |(_, doors): &Day<D>| doors.get(&door).is_some_and(|free| free[stop].contains(&span));
        let (today, mut without) =
            (days.iter().position(has_it).expect("a time is of some day"), days.clone());
        without[today].1.entry(door).and_modify(|free| free[stop].retain(|it| it.end() < span.end()));
        for (day, (_, doors)) in days.iter_mut().enumerate() {
            for (each, free) in doors {
                free[stop].retain(|it| (day, *each) == (today, door) && it.end() >= span.end());
                if day > today && *each == door {
                    free.iter_mut().for_each(|spans| spans.retain(|it| it.start() >= span.end()));
                }
            }
        }
        untried.extend([without, days]);
    }
    Ok(None)
}

/// The same, but for overlaps between stops that start on different days.
fn each_day_apart<D: Copy>(stops: usize, days: &[Day<D>]) -> Option<Placed<D>> {
    let mut found = vec![None; 1 << stops];
    found[0] = Some(Placed::new());
    for (room, doors) in days {
        let today = subsets_that_fit(stops, doors);
        for subset in (1..found.len()).rev() {
            if found[subset].is_none() {
                found[subset] =
                    parts(subset).filter(|here| here.count_ones() as usize <= *room).find_map(|here| {
                        let (added, mut placed) = (today[here].as_ref()?, found[subset ^ here].clone()?);
                        placed.extend(added);
                        Some(placed)
                    });
            }
        }
    }
    found.pop().flatten()
}

/// For each subset that fits at `doors`, a door and a time for each of its stops, with no overlap.
fn subsets_that_fit<D: Copy>(stops: usize, doors: &Doors<D>) -> Vec<Option<Placed<D>>> {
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
    found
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
            let (found, mut placed) =
                (arrange_by_days(lengths.len(), vec![(lengths.len(), doors.clone())]).unwrap(), Vec::new());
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

    /// Whether `next`, which is one of its stop's times, may join those `placed`. A day has four minutes here.
    fn may_join(days: &[Day<u8>], placed: &[(u8, Span)], next: (u8, Span)) -> bool {
        let day = |it: &(u8, Span)| it.1.start().0 as usize / 4;
        is_clear(placed, next)
            && placed.iter().filter(|it| day(it) == day(&next)).count() < days[day(&next)].0
    }

    fn times(days: &[Day<u8>], stop: usize) -> Vec<(u8, Span)> {
        let doors = days.iter().flat_map(|(_, doors)| doors);
        doors.flat_map(|(door, free)| free[stop].iter().map(|span| (*door, *span))).collect()
    }

    fn fits_by_days(stops: usize, days: &[Day<u8>], placed: &[(u8, Span)]) -> bool {
        let leads_on =
            |next| may_join(days, placed, next) && fits_by_days(stops, days, &[placed, &[next]].concat());
        placed.len() == stops || times(days, placed.len()).into_iter().any(leads_on)
    }

    #[test]
    fn stops_are_arranged_under_daily_limits_just_if_trying_everything_finds_a_way() {
        let (random, mut endings) = (&mut rand::rngs::StdRng::seed_from_u64(0), [0; 2]);
        for _ in 0..4000 {
            let lengths = Vec::from_iter((0..random.random_range(2..7)).map(|_| random.random_range(1..6)));
            let day = |day: u32| {
                let room = random.random_range(1..4);
                let mut free = |minutes: &u32| {
                    let starts = (4 * day..4 * day + 4).filter(|_| random.random_bool(0.25));
                    Vec::from_iter(starts.flat_map(|at| Span::new(Minute(at), *minutes)))
                };
                (room, BTreeMap::from([0, 1].map(|door| (door, lengths.iter().map(&mut free).collect()))))
            };
            let (days, mut placed) = (Vec::from_iter((0..3).map(day)), Vec::new());
            let found = arrange_by_days(lengths.len(), days.clone()).unwrap();
            assert_eq!(found.is_some(), fits_by_days(lengths.len(), &days, &[]), "{days:?}");
            endings[usize::from(found.is_some())] += 1;
            for (stop, next) in found.iter().flatten() {
                assert!(times(&days, *stop).contains(next) && may_join(&days, &placed, *next), "{days:?}");
                placed.push(*next);
            }
            assert!(found.is_none() || placed.len() == lengths.len());
        }
        assert!(endings.iter().all(|count| *count > 200), "{endings:?}");
    }
}
