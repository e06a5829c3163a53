//! Which is true, of a cell of a quarter of an hour and a cell of five minutes that lies within it.
//!
//! A cell is *bookable* if the plan under which it was written had its door and cells of its length, and was saved before
//! the cell began. Every honest cell is. Until an appointment has ended, no plan gives its door cells of another length.
//! So the later of two cells that overlap is true if it is bookable, and is no honest client's if it is not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use client::Client;
use proofs::Height;
use proofs::read::ProvenHistory;
use tokio::time::{Instant, timeout_at};

use crate::facility::Published;
use crate::holding::Cell;
use crate::name::Name;
use crate::plan::Schedule;
use crate::time::Minute;
use crate::{Freight, keys};

/// How many blocks one listing fetches for their plans.
const BLOCKS_MAX: usize = 32;
/// How long one listing waits for them all. A rival can plant an overlap, and no one can prove that a block is gone.
const WAIT_MAX: Duration = Duration::from_secs(5);

/// What one block left under a plan's key.
enum Saved {
    Plan(Arc<Schedule>, Minute),
    NoPlan,
    Unknown,
}

/// A facility's earlier plans, each fetched once.
struct Plans<'a> {
    client: &'a Client,
    facility: &'a Name,
    history: Option<ProvenHistory>,
    fetched: BTreeMap<Height, Saved>,
    deadline: Instant,
}

impl Plans<'_> {
    /// There is no answer if the plan was imported, or if its block cannot be had.
    async fn is_bookable(&mut self, cell: &Cell) -> Option<bool> {
        let history = self.history.as_ref().filter(|_| cell.written > Height(0))?;
        let Some(planned) = history.last_up_to(cell.written.previous()) else {
            return history.is_whole().then_some(false);
        };
        let may_fetch = self.fetched.len() < BLOCKS_MAX && Instant::now() < self.deadline;
        if may_fetch && planned > Height(0) && !self.fetched.contains_key(&planned) {
            let saved = self.fetch(planned).await;
            self.fetched.insert(planned, saved);
        }
        match self.fetched.get(&planned)? {
            Saved::Plan(plan, at) => Some(
                plan.doors.contains(&cell.door) && plan.cell_minutes() == cell.minutes && *at < cell.start,
            ),
            Saved::NoPlan => Some(false),
            Saved::Unknown => None,
        }
    }

    async fn fetch(&self, planned: Height) -> Saved {
        let key = keys::plan(self.facility);
        let writes = timeout_at(self.deadline, self.client.writes(&key, vec![planned])).await;
        let Some(write) = writes.ok().and_then(|writes| writes.ok()?.pop()) else { return Saved::Unknown };
        Published::parse(self.facility, write.row)
            .map_or(Saved::NoPlan, |plan| Saved::Plan(plan.schedule, Minute::of_block(write.time)))
    }
}

/// The place of each long cell that has short ones within it, and theirs. `cells` are in order of start.
fn overlaps(cells: &[Cell]) -> BTreeMap<usize, Vec<usize>> {
    let (mut long, mut overlaps) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for (place, cell) in cells.iter().enumerate() {
        let quarter = (cell.door.folded(), cell.start.floor(15));
        if cell.minutes == 15 {
            long.insert(quarter, place);
        } else if let Some(long) = long.get(&quarter) {
            overlaps.entry(*long).or_default().push(place);
        }
    }
    overlaps
}

impl Freight {
    /// Cuts a false long cell to five minutes, and leaves out a false short one. Where it cannot be told which is false,
    /// both stay, as disputed. `cells` are of `height`, and each is on the grid of its length.
    pub(crate) async fn settle_overlaps(&self, facility: &Name, cells: &mut Vec<Cell>, height: Height) {
        let overlaps = overlaps(cells);
        if overlaps.is_empty() {
            return;
        }
        let (client, mut false_ones) = (self.client(), BTreeSet::new());
        let history = client.history(&keys::plan(facility), height).await.ok();
        let deadline = Instant::now() + WAIT_MAX;
        let mut plans = Plans { client, facility, history, fetched: BTreeMap::new(), deadline };
        for (long, shorts) in overlaps {
            let mut is_cut = Vec::new();
            for short in &shorts {
                is_cut.push(match cells[*short].written > cells[long].written {
                    true => plans.is_bookable(&cells[*short]).await,
                    false => plans.is_bookable(&cells[long]).await.map(|is_bookable| !is_bookable),
                });
            }
            if is_cut.contains(&Some(true)) {
                cells[long].minutes = 5;
            } else if is_cut.contains(&None) {
                shorts.into_iter().chain([long]).for_each(|place| cells[place].is_disputed = true);
            } else {
                false_ones.extend(shorts);
            }
        }
        let mut places = 0..;
        cells.retain(|_| places.next().is_some_and(|place| !false_ones.contains(&place)));
    }
}
