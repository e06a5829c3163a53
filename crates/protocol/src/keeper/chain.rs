//! A shard's runs, in order and with none missing, pieced together from whatever arrives.
//!
//! A run is taken only if it hashes to a link that a certified entry leads back to, or if this peer worked it out
//! from the block itself. So gaps are filled from the newer end by anyone, and from the older end by rebuilding.

use std::collections::BTreeMap;

use proofs::Height;
use proofs::run::{Link, Run};
use proofs::table::EntryProof;
use proofs::tree::BadRows;

/// How many runs may wait beyond a gap. Past that, the oldest are fetched again later.
pub const AHEAD_MAX: usize = 1024;
/// How far past the chain's end a rebuilt block is kept.
const REBUILT_MAX: u64 = 64;

#[derive(Default)]
pub struct Chain {
    /// Oldest first, each after the link before it.
    runs: Vec<(Link, Run)>,
    head: Link,
    /// The runs up to this height have been shrunk.
    shrunk: Height,
    /// There is no run after the head up to this height.
    through: Height,
    ahead: BTreeMap<Height, (Link, Run)>,
    rebuilt: BTreeMap<Height, Option<Run>>,
}

impl Chain {
    pub fn head(&self) -> Link {
        self.head
    }

    pub fn through(&self) -> Height {
        self.through
    }

    pub fn len(&self) -> usize {
        self.runs.len()
    }

    /// Begins again at `start`, keeping the runs for when it reaches them.
    pub fn restart(&mut self, start: Link) {
        self.ahead.extend(self.runs.drain(..).map(|(before, run)| (run.height(), (before, run))));
        (self.head, self.through) = (start, start.height);
    }

    /// Takes a certified entry's word that there is no run after the head up to `height`.
    pub fn pass(&mut self, height: Height) {
        self.through = self.through.max(height);
    }

    /// Takes back stored runs, if they lead from `start` to `head`.
    pub fn resume(&mut self, start: Link, runs: &[Run], head: Link, through: Height) {
        self.restart(start);
        let runs = runs.iter().filter(|run| start.height < run.height() && run.height() <= head.height);
        if runs.clone().fold(start, |link, run| run.link(link)) == head {
            runs.for_each(|run| self.push(run.clone()));
            self.through = self.through.max(through);
        }
    }

    /// The link before the oldest run that it still has.
    pub fn base(&self) -> Link {
        self.runs.first().map_or(self.head, |(before, _)| *before)
    }

    /// Takes back the runs after `start` that it had forgotten. Fails unless `stored` has them all.
    pub fn recall(&mut self, start: Link, stored: &[Run]) -> Result<(), BadRows> {
        let (base, mut link) = (self.base(), start);
        let lacking = stored.iter().filter(|run| start.height < run.height() && run.height() <= base.height);
        let chained = |run: &Run| {
            let before = link;
            link = run.link(before);
            (before, run.shrunk())
        };
        let older: Vec<_> = lacking.map(chained).collect();
        (link == base).then(|| _ = self.runs.splice(..0, older)).ok_or(BadRows::Damaged)
    }

    fn push(&mut self, run: Run) {
        let before = self.head;
        (self.head, self.through) = (run.link(before), run.height());
        self.runs.push((before, run));
    }

    /// Takes `runs` if they lead from `before` to `last`, which must be certified. Says whether they did.
    pub fn offer(&mut self, mut before: Link, runs: &[Run], last: Link) -> bool {
        if runs.is_empty() || runs.iter().fold(before, |link, run| run.link(link)) != last {
            return false;
        }
        for run in runs {
            self.ahead.insert(run.height(), (before, run.clone()));
            before = run.link(before);
        }
        while self.ahead.len() > AHEAD_MAX {
            self.ahead.pop_first();
        }
        true
    }

    /// Takes this peer's own word for what the block at `height` wrote.
    pub fn rebuilt(&mut self, height: Height, run: Option<Run>) {
        if (1..=REBUILT_MAX).contains(&height.since(self.through)) {
            self.rebuilt.insert(height, run);
        }
    }

    /// Goes as far as it can. Fails if the chain is not the certified one, which only the disk could cause.
    pub fn extend(&mut self, newest: &EntryProof) -> Result<(), BadRows> {
        loop {
            let next = self.through.next();
            if let Some(run) = self.rebuilt.remove(&next) {
                run.into_iter().for_each(|run| self.push(run));
                self.through = next;
            } else if let Some((_, (before, run))) = self.ahead.range(next..).next()
                && before.height < next
            {
                if *before != self.head {
                    return Err(BadRows::Damaged);
                }
                self.push(run.clone());
            } else {
                break;
            }
        }
        if (newest.entry.head.height..=newest.height).contains(&self.through) {
            if newest.entry.head != self.head {
                return Err(BadRows::Damaged);
            }
            self.through = newest.height;
        }
        self.ahead = self.ahead.split_off(&self.through.next());
        self.rebuilt = self.rebuilt.split_off(&self.through.next());
        Ok(())
    }

    /// Whether the run of that height is waiting beyond a gap.
    pub fn is_ahead(&self, height: Height) -> bool {
        self.ahead.contains_key(&height)
    }

    /// The newest run that is missing on the way back from `link`.
    pub fn missing(&self, mut link: Link) -> Option<Link> {
        while link.height > self.through {
            let Some((before, _)) = self.ahead.get(&link.height) else { return Some(link) };
            link = *before;
        }
        None
    }

    /// The next blocks to rebuild, on the way to `last`.
    pub fn to_rebuild(&self, last: Height) -> impl Iterator<Item = Height> {
        let heights = self.through.next().through(last.min(self.through.plus(REBUILT_MAX)));
        heights.filter(|height| !self.rebuilt.contains_key(height))
    }

    fn count_to(&self, height: Height) -> usize {
        self.runs.partition_point(|(_, run)| run.height() <= height)
    }

    /// All the runs that it still has up to `last`, if that is one of its links.
    pub fn up_to(&self, last: Link) -> Option<&[(Link, Run)]> {
        let (runs, later) = self.runs.split_at(self.count_to(last.height));
        (later.first().map_or(self.head, |(before, _)| *before) == last).then_some(runs)
    }

    /// The runs after height `after`, up to height `last`.
    pub fn between(&self, after: Height, last: Height) -> Vec<Run> {
        let runs = self.runs.get(self.count_to(after)..self.count_to(last)).unwrap_or_default();
        runs.iter().map(|(_, run)| run.clone()).collect()
    }

    /// Makes the runs up to `height` smaller, and slower to open.
    pub fn shrink(&mut self, height: Height) {
        if height > self.shrunk {
            let due = self.count_to(self.shrunk)..self.count_to(height);
            self.runs[due].iter_mut().for_each(|(_, run)| *run = run.shrunk());
            self.shrunk = height;
        }
    }

    /// Drops the runs up to `height`, but for the newest that hold `spare_rows` between them.
    pub fn forget(&mut self, height: Height, mut spare_rows: usize) {
        let old = &self.runs[..self.count_to(height)];
        let too_many = |(_, run): &(Link, Run)| {
            spare_rows.checked_sub(run.count()).map(|left| spare_rows = left).is_none()
        };
        if let Some(last) = old.iter().rposition(too_many) {
            self.runs.drain(..=last);
        }
    }
}
