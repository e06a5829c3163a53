//! Keeping what is left of a former epoch that cannot be had whole.
//!
//! Genesis proves each old block by itself. So an archivist fetches those that can still be had one by one, and keeps
//! the header and its own places' pieces of each. It does not hold the epoch, so it tells the log only how much it lacks.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use proofs::codec::encode;
use proofs::committee::Seats;
use proofs::pieces::{Coded, Gathered, Share};
use proofs::{CertifiedHeader, Height};

use super::Tools;
use super::canvass::PACE;
use super::disk::{Disk, Page, Volume, check_room, gleaned};
use super::fill::{Step, UNSYNCED_BYTES_MAX, Work};
use super::former::Part;
use crate::node::Context;
use crate::time::{Tick, ms};

const BLOCKS_AT_ONCE: usize = 8;
/// Before those that were missed are sought again.
const REST: Duration = ms(10_000);
/// Links may be slow, so each pass waits twice as long as the last for those who are silent, up to this.
const PATIENCE_MAX: Duration = ms(64_000);

pub struct Gleaning {
    /// This peer's posts' volumes, with their places.
    pub own: Vec<(Volume, Seats)>,
    heights: RangeInclusive<Height>,
    /// What is left of this pass, newest first, once the disk has been looked at.
    lacking: Option<VecDeque<Lack>>,
    missed: Vec<Lack>,
    /// The headers that no one gave in this pass. The blocks that only they lead to are not asked for.
    dead_ends: BTreeSet<Height>,
    rest_until: Tick,
    patience: Duration,
    /// How much was lacking when a pass last ended.
    lacked: Option<u32>,
}

#[derive(Clone, Copy)]
pub struct Lack {
    height: Height,
    has_header: bool,
}

impl Gleaning {
    pub fn new(own: Vec<(Volume, Seats)>, heights: RangeInclusive<Height>) -> Self {
        let (lacking, missed, dead_ends, rest_until) = Default::default();
        Self { own, heights, lacking, missed, dead_ends, rest_until, patience: PACE, lacked: None }
    }

    pub fn surveyed(&mut self, lacking: VecDeque<Lack>) {
        self.lacking = Some(lacking);
    }

    /// The next job, if one can be started. If that fails, this must be begun anew.
    pub fn advance(&mut self, cx: &mut Context, tools: &mut Tools) -> Option<Work> {
        (cx.is_time(self.rest_until) && tools.may_go(cx, true)).then_some(())?;
        let (now, first, own) = (cx.now.tick, *self.heights.start(), self.own.clone());
        let Some(lacking) = &mut self.lacking else {
            let last = *self.heights.end();
            return Some(Box::new(move |disk| Ok(Step::Ungleaned(survey(disk, &own, first, last)))));
        };
        let (mut found, mut index) = (Vec::new(), 0);
        while index + found.len() < BLOCKS_AT_ONCE
            && let Some(lack) = lacking.get_mut(index)
        {
            let (height, part) = (lack.height, Part::Transactions);
            let sought = tools.fetcher.trail(cx, height, part).map(|trail| trail.sought().height);
            if sought.is_some_and(|sought| !self.dead_ends.contains(&sought)) {
                if let Some((header, pieces)) = tools.fetcher.former_within(cx, height, part, self.patience) {
                    found.push((header, Some(pieces)));
                    lacking.remove(index);
                    continue;
                }
                let Some(trail) = tools.fetcher.give_up_trail(height, part, false) else {
                    index += 1;
                    continue;
                };
                match trail.header() {
                    // It leads to the blocks before it.
                    Some(header) if !std::mem::replace(&mut lack.has_header, true) => {
                        found.push((header.clone(), None))
                    }
                    Some(_) => {}
                    None => _ = self.dead_ends.insert(trail.sought().height),
                }
            } else {
                tools.fetcher.give_up_trail(height, part, true);
            }
            self.missed.extend(lacking.remove(index));
        }
        let is_ending = lacking.len() <= BLOCKS_AT_ONCE || !self.missed.is_empty();
        if lacking.is_empty() && found.is_empty() {
            let count = self.missed.iter().map(|lack| 2 - u32::from(lack.has_header)).sum();
            lacking.extend(self.missed.drain(..));
            (self.dead_ends, self.rest_until) = (BTreeSet::new(), cx.wake_by(now + REST));
            self.patience = PATIENCE_MAX.min(2 * self.patience);
            (self.lacked.replace(count) != Some(count)).then_some(())?;
            return Some(Box::new(move |disk| sync(disk, &own).map(|()| Step::Passed(count))));
        }
        found.first()?;
        let bytes = found.iter().map(|(header, _)| header.body.len as usize).sum();
        tools.take_turn(cx, true, bytes);
        let budget = cx.me.options.archive_bytes_max.unwrap_or(u64::MAX);
        Some(Box::new(move |disk| {
            check_room(disk, budget.saturating_sub(bytes as u64))?;
            found.into_iter().try_for_each(|(header, pieces)| keep(disk, &own, first, &header, pieces))?;
            if is_ending || bytes > UNSYNCED_BYTES_MAX {
                sync(disk, &own)?;
            }
            Ok(Step::Gleaned)
        }))
    }
}

fn sync(disk: &dyn Disk, own: &[(Volume, Seats)]) -> io::Result<()> {
    let is_begun = |volume: &Volume| disk.volumes(volume.vault, Some(volume.bundle)).contains(volume);
    own.iter().map(|(volume, _)| *volume).filter(is_begun).try_for_each(|volume| disk.sync(volume))
}

fn survey(disk: &dyn Disk, own: &[(Volume, Seats)], first: Height, last: Height) -> VecDeque<Lack> {
    let lack = |height: Height| {
        let kept = own.iter().map(|(volume, _)| gleaned(disk, *volume, height.since(first) as u32));
        let kept: Option<Vec<_>> = kept.collect();
        let is_whole = kept.as_ref().is_some_and(|kept| {
            kept.iter().all(|(leaf, share)| leaf.header.transactions == 0 || share.seats().count() > 0)
        });
        (!is_whole).then_some(Lack { height, has_header: kept.is_some() })
    };
    (first.0..=last.0).rev().map(Height).filter_map(lack).collect()
}

fn keep(
    disk: &dyn Disk,
    own: &[(Volume, Seats)],
    first: Height,
    header: &CertifiedHeader,
    pieces: Option<Gathered>,
) -> io::Result<()> {
    let body = pieces.filter(|_| header.transactions > 0).and_then(|pieces| pieces.rebuild());
    let coded = body.map(Coded::new).filter(|coded| coded.coding() == header.body);
    let item = header.height.since(first) as u32;
    // A header alone must not take the place of pieces that one of the posts has.
    let mut lacking =
        own.iter().filter(|(volume, _)| coded.is_some() || gleaned(disk, *volume, item).is_none());
    lacking.try_for_each(|(volume, places)| {
        let share = coded.as_ref().map_or_else(Share::default, |coded| coded.share(*places));
        disk.write(*volume, Page::Block(item), encode(&(header.leaf(), share)))
    })
}
