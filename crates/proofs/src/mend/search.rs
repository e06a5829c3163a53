//! Mending from copies whose rows have no checksums, as in the files of release 0.2.0, and so may be garbled.
//!
//! The copies vote on each key on which they differ, and outcomes are tried, likeliest first, until one has the certified
//! root. Two copies cannot outvote each other, so about a dozen garbled rows in them exhaust the search.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::Differences;
use crate::Hash;
use crate::row::{Kept, Path};
use crate::tree::{BadRows, Rows, Tree};
use crate::trie::{Builder, Hasher, Prefix};

/// About how many hashes one search may take.
const WORK_MAX: usize = 1 << 21;
/// How unlikely a vote is to be wrong, on a scale on which either side of an even tie is 1.
const WRONG_VOTE: usize = 4;
const UNLIKELINESS_MAX: usize = 64;

/// The patch that gives `rows`, whose tree is `tree`, the certified `root`, if one can be found in how the `others` differ.
///
/// Any of those may be lies, so every subset of them is tried, and they must be few.
pub fn find_patch(
    tree: &Tree,
    rows: &dyn Rows,
    others: &[Differences],
    root: Hash,
) -> Result<Option<Differences>, BadRows> {
    for subset in (1..1_usize << others.len()).rev() {
        let voters =
            Vec::from_iter((0..others.len()).filter(|nth| subset >> nth & 1 == 1).map(|nth| &others[nth]));
        let paths = Vec::from_iter(BTreeSet::from_iter(voters.iter().flat_map(|voter| voter.keys())));
        let (parts, own) = parts_around(&paths, tree, rows)?;
        // A damaged key is a row that no other copy has, but so is the last copy of a row.
        for does_absence_vote in [true, false] {
            let ballot = |path: &&Path| {
                let own = own.get(*path);
                let theirs = voters.iter().map(|voter| voter.get(*path).map_or(own, Option::as_ref));
                candidates(&Vec::from_iter(theirs.chain([own])), does_absence_vote)
            };
            let ballots = Vec::from_iter(paths.iter().map(ballot));
            if let Some(chosen) = Search::new(&parts, &ballots, root).run() {
                let rows = ballots.iter().zip(chosen).map(|(ballot, nth)| ballot[nth].kept.cloned());
                return Ok(Some(paths.into_iter().cloned().zip(rows).collect()));
            }
        }
    }
    Ok(None)
}

enum Part {
    /// A subtree on which the copies agree, with its prefix.
    Agreed { prefix: Vec<u8>, bits: usize, hash: Hash },
    /// The key with this number among the disputed.
    Disputed(usize),
}

/// All that it takes to hash `tree` with other rows at `paths`, in order, and the rows that it has there.
fn parts_around(
    paths: &[&Path],
    tree: &Tree,
    rows: &dyn Rows,
) -> Result<(Vec<Part>, BTreeMap<Path, Kept>), BadRows> {
    let (spans, mut own) = (Vec::from_iter(paths.iter().map(|path| path.span())), BTreeMap::new());
    let witness = tree.prove(&spans, rows, |kept| _ = own.insert(kept.path.clone(), kept))?;
    let (mut parts, mut disputed) = (Vec::new(), (0..paths.len()).peekable());
    let walked = witness.walk(&mut Hasher::default(), |hasher, prefix, hash, _| {
        while let Some(nth) = disputed.next_if(|nth| prefix.compare(paths[*nth]).is_gt()) {
            parts.push(Part::Disputed(nth));
        }
        parts.push(match disputed.next_if(|nth| prefix.compare(paths[*nth]).is_eq()) {
            Some(nth) => Part::Disputed(nth),
            None => Part::Agreed {
                prefix: prefix.used_bytes().to_vec(),
                bits: prefix.bits,
                hash: hasher.get(hash),
            },
        });
        Ok(())
    });
    parts.extend(disputed.map(Part::Disputed));
    walked.map(|_| (parts, own)).map_err(|_| BadRows::Damaged)
}

/// What some copy has at a disputed key.
struct Candidate<'a> {
    kept: Option<&'a Kept>,
    leaf: Option<Hash>,
    /// That it is right, and the likeliest is not.
    unlikeliness: usize,
}

/// Each of `votes` once, likeliest first. Damage loses rows and writes far more often than it makes them up.
fn candidates<'a>(votes: &[Option<&'a Kept>], does_absence_vote: bool) -> Vec<Candidate<'a>> {
    let rank = |kept: Option<&Kept>| {
        let count =
            votes.iter().filter(|vote| **vote == kept && (does_absence_vote || kept.is_some())).count();
        (count, kept.map(|kept| (kept.row.position.height, kept.past.len())))
    };
    let distinct = votes.iter().enumerate().filter(|(nth, vote)| !votes[..*nth].contains(vote));
    let mut ranked = Vec::from_iter(distinct.map(|(_, vote)| (rank(*vote), *vote)));
    ranked.sort_by_key(|(rank, _)| Reverse(*rank));
    let (((most, newest), _), hasher) = (ranked[0], &mut Hasher::default());
    let candidate = |((count, age), kept): (_, Option<&'a Kept>)| Candidate {
        kept,
        leaf: kept.map(|kept| kept.lend().leaf_hash(hasher)).map(|leaf| hasher.get(leaf)),
        unlikeliness: WRONG_VOTE * (most - count) + if age == newest { 1 } else { WRONG_VOTE },
    };
    ranked.into_iter().map(candidate).collect()
}

struct Search<'a> {
    parts: &'a [Part],
    ballots: &'a [Vec<Candidate<'a>>],
    root: Hash,
    /// Each candidate but the likeliest of its ballot, as its unlikeliness, its ballot and its place there. In order.
    upsets: Vec<(usize, usize, usize)>,
    /// The place in each ballot of the candidate that is being tried.
    chosen: Vec<usize>,
    work: usize,
    hasher: Hasher,
}

impl<'a> Search<'a> {
    fn new(parts: &'a [Part], ballots: &'a [Vec<Candidate<'a>>], root: Hash) -> Self {
        let mut upsets = Vec::new();
        for (ballot, candidates) in ballots.iter().enumerate() {
            upsets.extend((1..candidates.len()).map(|place| (candidates[place].unlikeliness, ballot, place)));
        }
        upsets.sort_unstable();
        Self {
            parts,
            ballots,
            root,
            upsets,
            chosen: vec![0; ballots.len()],
            work: 0,
            hasher: Hasher::default(),
        }
    }

    fn run(mut self) -> Option<Vec<usize>> {
        (0..=UNLIKELINESS_MAX).any(|unlikeliness| self.try_upsets(0, unlikeliness)).then_some(self.chosen)
    }

    /// Tries each set of the upsets from `first` on that has just this `unlikeliness`, until one gives the root.
    fn try_upsets(&mut self, first: usize, unlikeliness: usize) -> bool {
        if unlikeliness == 0 {
            return self.has_root();
        }
        for nth in first..self.upsets.len() {
            let (own, ballot, place) = self.upsets[nth];
            self.work += 1;
            if own > unlikeliness || self.work > WORK_MAX {
                break;
            }
            if self.chosen[ballot] == 0 {
                self.chosen[ballot] = place;
                if self.try_upsets(nth + 1, unlikeliness - own) {
                    return true;
                }
                self.chosen[ballot] = 0;
            }
        }
        false
    }

    fn has_root(&mut self) -> bool {
        let (mut whole, hasher) = (Builder::default(), &mut self.hasher);
        hasher.clear();
        self.work += self.parts.len();
        for part in self.parts {
            let node = match part {
                Part::Agreed { prefix, bits, hash } => Some((Prefix { bytes: prefix, bits: *bits }, *hash)),
                Part::Disputed(nth) => {
                    let Candidate { kept, leaf, .. } = self.ballots[*nth][self.chosen[*nth]];
                    kept.map(|kept| Prefix::whole(&kept.path)).zip(leaf)
                }
            };
            if let Some((prefix, hash)) = node {
                let hash = hasher.known(hash);
                whole.add(hasher, prefix, hash);
            }
        }
        whole.root(hasher) == self.root
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::mend::Patched;
    use crate::row::{Past, Row};

    type Copy = BTreeMap<Path, Kept>;

    fn rows(numbers: impl IntoIterator<Item = usize>, value: &str) -> Copy {
        let row = |nth| Row {
            key: format!("dock/{}/{nth}", nth % 7).parse().unwrap(),
            value: Some(value.parse().unwrap()),
            writer: Default::default(),
            position: Default::default(),
        };
        let kept = numbers.into_iter().map(|nth: usize| Kept::new(row(nth), Past::of_import()));
        kept.map(|kept| (kept.path.clone(), kept)).collect()
    }

    /// The true rows are 0 to 999, so a `garbled` one past those has a garbled key.
    fn damaged(is_lost: impl Fn(usize) -> bool, garbled: impl IntoIterator<Item = usize>) -> Copy {
        rows((0..1000).filter(|nth| !is_lost(*nth)), "true")
            .into_iter()
            .chain(rows(garbled, "trve"))
            .collect()
    }

    fn assert_mended(own: &Copy, others: &[Copy]) {
        let differences = |other: &Copy| {
            let paths = own.keys().chain(other.keys()).filter(|path| own.get(*path) != other.get(*path));
            paths.map(|path| (path.clone(), other.get(path).cloned())).collect()
        };
        let (others, root) = (
            Vec::from_iter(others.iter().map(differences)),
            Tree::over(&rows(0..1000, "true")).unwrap().root(),
        );
        let patch = find_patch(&Tree::over(own).unwrap(), own, &others, root).unwrap();
        let mended = Patched { rows: Arc::new(own.clone()), patch: patch.expect("the shard is not mended") };
        assert_eq!(Tree::over(&mended).unwrap().root(), root);
    }

    #[test]
    fn two_copies_mend_each_others_lost_rows_and_garbled_values_and_keys() {
        let own = damaged(|nth| (100..150).contains(&nth), [1, 2, 3, 1001]);
        assert_mended(&own, &[damaged(|nth| (500..550).contains(&nth), [4, 5])]);
    }

    #[test]
    fn three_copies_outvote_any_number_of_garbled_rows() {
        let [own, others @ ..] =
            [0, 1, 2].map(|copy| damaged(|_| false, (0..1200).filter(|nth| nth % 3 == copy)));
        assert_mended(&own, &others);
    }

    #[test]
    fn a_row_that_is_left_in_only_one_copy_is_kept() {
        let [own, others @ ..] = [9, 0, 1, 2].map(|copy| damaged(|nth| nth % 3 != copy, []));
        assert_mended(&own, &others);
    }

    #[test]
    fn liars_that_outnumber_the_honest_do_not_stop_the_mending() {
        let lie = damaged(|nth| nth < 9, 990..1010);
        assert_mended(
            &damaged(|nth| nth == 1, []),
            &[lie.clone(), damaged(|nth| nth == 2, []), lie.clone(), lie],
        );
    }
}
