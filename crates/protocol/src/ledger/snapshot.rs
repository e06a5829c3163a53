//! The state at one height, as it is stored and as it travels.
//!
//! However large the state is, it travels in messages of a few megabytes. The first has the hash of all that it
//! leaves out, so it can be checked against a header at once, and each later part can come from any member.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::List;
use proofs::pool::{Pool, Roster};
use proofs::registry::{self, Excerpt};
use proofs::table::Table;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{BadProof, CertifiedHeader, Federation, Hash, Header, Height};

use super::State;
use super::budgets::{Budgets, Debts, digest_with};
use super::draw::Draw;
use super::marks::Marks;
use super::window::Summary;

/// A part holds whole blocks of the window, until it has this many bytes of them.
const MARKS_BYTES: usize = 2 << 20;
/// Versions of the registry share nearly all their rows, so one that is being sent can be kept for a minute.
const REGISTRIES_KEPT: usize = 256;
/// The window is sent first, from its oldest block on. Each block's marks are kept this long after they have left it.
const MARKS_SPARE_BLOCKS: u64 = 32;

type ForWindow<T> = List<T, { WINDOW_BLOCKS as usize }>;

/// A claim about the whole state at one height, of which some may be left out.
#[derive(Clone, Debug)]
pub struct Snapshot {
    table: Table,
    window: ForWindow<(Summary, Option<Marks>)>,
    registry: Excerpt,
    next_pool: Option<Roster>,
    draw: Draw,
    /// The registry that the next pool will be drawn from. It hides the rows that have not changed since.
    frozen: Option<Excerpt>,
    debts: Debts,
}

proofs::extended!(Snapshot { table, window, registry, next_pool, draw, frozen } + { debts }, marked EXTENDED_OUTER);

/// What a snapshot lacks next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Gap {
    /// The marks of this block and those after it.
    Window(Height),
    Registry(registry::Gap),
    Frozen(registry::Gap),
}

/// A claim to fill a [`Gap`]. Only what has the right hash is taken from it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Patch {
    Marks(ForWindow<Marks>),
    Rows(Box<Excerpt>),
}

/// What a member keeps of its recent states, to serve the rest of snapshots that it or another member has begun.
#[derive(Default)]
pub struct Sources {
    /// Each height's registry, and its frozen one.
    registries: BTreeMap<Height, (Excerpt, Option<Excerpt>)>,
    marks: BTreeMap<Height, Marks>,
}

/// Whether marks still fit in a part that has `taken` bytes already.
fn fits(taken: &mut usize, marks: &Marks) -> bool {
    std::mem::replace(taken, *taken + marks.bytes()) < MARKS_BYTES
}

impl State {
    /// With nothing left out, and so of any size.
    pub fn snapshot(&self) -> Snapshot {
        let (registry, marks) =
            (self.registry.all_rows(), self.window.iter().map(|it| Some(it.marks.clone())));
        Snapshot {
            table: self.table.clone(),
            window: List::first_of(self.window.summaries().into_iter().zip(marks)),
            next_pool: self.next_pool.as_ref().map(|pool| pool.roster().clone()),
            draw: self.draw.clone(),
            frozen: self.frozen.as_ref().map(|frozen| frozen.all_rows().without(&registry)),
            registry,
            debts: self.budgets.debts.clone(),
        }
    }
}

impl Sources {
    /// Takes in the newest certified state.
    pub fn push(&mut self, state: &State) {
        let (height, frozen) = (state.id.height, state.frozen.as_ref().map(|frozen| frozen.all_rows()));
        self.registries.insert(height, (state.registry.all_rows(), frozen));
        if self.registries.len() > REGISTRIES_KEPT {
            self.registries.pop_first();
        }
        self.marks.extend(state.window.iter().map(|block| (block.height, block.marks.clone())));
        self.marks.retain(|at, _| height.since(*at) < WINDOW_BLOCKS + MARKS_SPARE_BLOCKS);
    }

    /// The first message of `state`, for a member whose own state is at height `known`. One that fell behind while
    /// it fetched a large state is so sent only what has changed since.
    pub fn first_part(&self, state: &State, known: Height) -> Snapshot {
        let (mut snapshot, mut taken) = (state.snapshot(), 0);
        let shown = |(summary, marks): (Summary, Option<Marks>)| {
            (summary, marks.filter(|marks| summary.height > known && fits(&mut taken, marks)))
        };
        snapshot.window = List::first_of(snapshot.window.into_iter().map(shown));
        if let Some((known, _)) = self.registries.get(&known) {
            snapshot.registry = snapshot.registry.without(known);
        }
        snapshot.registry = snapshot.registry.first_part();
        snapshot.frozen = snapshot.frozen.map(|frozen| frozen.first_part());
        snapshot
    }

    /// A job that makes the next part of the snapshot at `height`, if that is still held.
    pub fn part(&self, height: Height, gap: Gap) -> Option<Box<dyn FnOnce() -> Patch + Send>> {
        match gap {
            Gap::Window(first) => {
                let wanted = self.marks.range(first..).take_while(|(at, _)| **at <= height);
                let (wanted, mut taken) = (wanted.map(|(_, marks)| marks.clone()), 0);
                let marks = List::first_of(wanted.take_while(|marks| fits(&mut taken, marks)));
                self.marks.contains_key(&first).then(|| Box::new(|| Patch::Marks(marks)) as _)
            }
            Gap::Registry(gap) => {
                let (registry, _) = self.registries.get(&height)?.clone();
                Some(Box::new(move || Patch::Rows(Box::new(registry.part(gap)))))
            }
            Gap::Frozen(gap) => {
                // Rows that the newer registry has too are sent as well. Hidden beside a place that it has since filled,
                // they would be under a hash that it does not have.
                let frozen = self.registries.get(&height)?.1.clone()?;
                Some(Box::new(move || Patch::Rows(Box::new(frozen.part(gap)))))
            }
        }
    }
}

impl Snapshot {
    pub fn height(&self) -> Height {
        self.table.height()
    }

    /// Whether `header` commits to all that is shown, and to the hashes of all that is left out.
    pub fn is_of(&self, header: &Header) -> bool {
        let Self { table, window, registry, next_pool, draw, frozen, debts } = self;
        let summaries = Vec::from_iter(window.iter().map(|(summary, _)| *summary));
        window
            .iter()
            .all(|(summary, marks)| marks.as_ref().is_none_or(|marks| marks.digest() == summary.marks))
            && digest_with(Summary::digest_all(&summaries), debts) == header.window
            && table.root() == header.table
            && next_pool.as_ref().map(Roster::digest) == header.next_pool
            && registry.root() == header.registry
            && draw.digest(frozen.as_ref().map(Excerpt::root)) == header.draw
    }

    /// Takes whatever it lacks and `state` has.
    pub fn fill_from(&mut self, state: &State) {
        self.fill_marks(state.window.iter().map(|block| &block.marks));
        for registry in state.frozen.iter().chain([&state.registry]) {
            self.fill_rows(&registry.all_rows());
        }
    }

    /// Takes whatever it lacks and has come of an `earlier` snapshot.
    pub fn carry_over(&mut self, earlier: &Self) {
        self.fill_marks(earlier.window.iter().filter_map(|(_, marks)| marks.as_ref()));
        for rows in earlier.frozen.iter().chain([&earlier.registry]) {
            self.fill_rows(rows);
        }
    }

    /// Takes whatever it lacks and `part` has.
    pub fn fill(&mut self, part: &Patch) {
        match part {
            Patch::Marks(marks) => self.fill_marks(marks.iter()),
            Patch::Rows(rows) => self.fill_rows(rows),
        }
    }

    fn fill_marks<'a>(&mut self, offered: impl Iterator<Item = &'a Marks>) {
        let offered: BTreeMap<Hash, _> = offered.map(|marks| (marks.digest(), marks)).collect();
        let filled = |(summary, marks): (Summary, Option<Marks>)| {
            (summary, marks.or_else(|| offered.get(&summary.marks).copied().cloned()))
        };
        self.window = List::first_of(std::mem::take(&mut self.window).into_iter().map(filled));
    }

    fn fill_rows(&mut self, rows: &Excerpt) {
        self.registry.fill(rows);
        if let Some(frozen) = &mut self.frozen {
            frozen.fill(rows);
        }
    }

    fn frozen_rows(&self) -> Option<Excerpt> {
        let mut frozen = self.frozen.clone()?;
        frozen.fill(&self.registry);
        Some(frozen)
    }

    /// What to ask for next, unless nothing is left out.
    pub fn gap(&self) -> Option<Gap> {
        let block = self.window.iter().find(|(_, marks)| marks.is_none());
        (block.map(|(summary, _)| Gap::Window(summary.height)))
            .or_else(|| self.registry.gap().map(Gap::Registry))
            .or_else(|| self.frozen_rows()?.gap().map(Gap::Frozen))
    }

    pub fn verify(self, federation: Federation, header: &CertifiedHeader) -> Result<State, BadProof> {
        BadProof::unless(self.is_of(header), "the header names another state")?;
        BadProof::unless(self.gap().is_none(), "some of the state is left out")?;
        let frozen = self.frozen_rows().map(|frozen| Arc::new(frozen.into_registry()));
        let Self { table, window, registry, next_pool, draw, debts, .. } = self;
        let next_pool = next_pool.map(|roster| Pool::verify(federation, roster, header)).transpose()?;
        let window = window.into_iter().filter_map(|(summary, marks)| summary.with(marks?)).collect();
        let (leaf, registry) = (header.leaf().clone(), Arc::new(registry.into_registry()));
        let budgets = Budgets::new(&registry, debts);
        Ok(State { leaf, id: header.id(), table, window, budgets, registry, next_pool, draw, frozen })
    }
}
