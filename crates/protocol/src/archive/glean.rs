//! Keeping what is left of a former epoch that cannot be had whole.
//!
//! Genesis proves each old block by itself. So an archivist fetches those that can still be had one by one, and keeps
//! the header and its own places' pieces of each. It tells the log nothing, since it does not hold the epoch.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use proofs::codec::encode;
use proofs::committee::Seats;
use proofs::pieces::{Coded, Gathered, Share};
use proofs::{CertifiedHeader, Height};

use super::Tools;
use super::disk::{Disk, Page, Volume, check_room, gleaned};
use super::fill::{Step, UNSYNCED_BYTES_MAX, Work};
use super::former::Part;
use crate::node::Context;
use crate::time::{Tick, ms};

const BLOCKS_AT_ONCE: usize = 8;
/// The longest that one block is sought, and the rest before those that were missed are sought again.
const TURN: Duration = ms(10_000);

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
}

#[derive(Clone, Copy)]
pub struct Lack {
    height: Height,
    has_header: bool,
    turn_ends: Option<Tick>,
}

impl Gleaning {
    pub fn new(own: Vec<(Volume, Seats)>, heights: RangeInclusive<Height>) -> Self {
        let (lacking, missed, dead_ends, rest_until) = Default::default();
        Self { own, heights, lacking, missed, dead_ends, rest_until }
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
                if let Some((header, pieces)) = tools.fetcher.former(cx, height, part) {
                    found.push((header, Some(pieces)));
                    lacking.remove(index);
                    continue;
                }
                let is_over = cx.is_time(*lack.turn_ends.get_or_insert(now + TURN));
                let Some(trail) = tools.fetcher.give_up_trail(height, part, is_over) else {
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
            }
            self.missed.extend(lacking.remove(index).map(|lack| Lack { turn_ends: None, ..lack }));
        }
        let is_ending = lacking.len() <= BLOCKS_AT_ONCE || !self.missed.is_empty();
        if lacking.is_empty() {
            lacking.extend(self.missed.drain(..));
            (self.dead_ends, self.rest_until) = (BTreeSet::new(), cx.wake_by(now + TURN));
        }
        found.first()?;
        let bytes = found.iter().map(|(header, _)| header.body.len as usize).sum();
        tools.take_turn(cx, true, bytes);
        let budget = cx.me.options.archive_bytes_max.unwrap_or(u64::MAX);
        Some(Box::new(move |disk| {
            check_room(disk, budget.saturating_sub(bytes as u64))?;
            found.into_iter().try_for_each(|(header, pieces)| keep(disk, &own, first, &header, pieces))?;
            if is_ending || bytes > UNSYNCED_BYTES_MAX {
                own.iter().try_for_each(|(volume, _)| disk.sync(*volume))?;
            }
            Ok(Step::Gleaned)
        }))
    }
}

fn survey(disk: &dyn Disk, own: &[(Volume, Seats)], first: Height, last: Height) -> VecDeque<Lack> {
    let lack = |height: Height| {
        let kept = own.iter().map(|(volume, _)| gleaned(disk, *volume, height.since(first) as u32));
        let kept: Option<Vec<_>> = kept.collect();
        let is_whole = kept.as_ref().is_some_and(|kept| {
            kept.iter().all(|(leaf, share)| leaf.header.transactions == 0 || share.seats().count() > 0)
        });
        (!is_whole).then_some(Lack { height, has_header: kept.is_some(), turn_ends: None })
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
