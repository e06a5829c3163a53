//! The state at one height, as it is stored and as it travels.
//!
//! However large the state is, it travels in messages of a few megabytes. The first has the hash of all that it
//! leaves out, so it can be checked against a header at once, and each later part can come from any member.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::List;
use proofs::pool::{Pool, Roster};
use proofs::registry::{self, RegistryProof};
use proofs::table::Table;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{BadProof, CertifiedHeader, Federation, Hash, Header, Height};

use super::State;
use super::budgets::{Budgets, Debts, digest_with};
use super::draw::Draw;
use super::fingerprints::Fingerprints;
use super::window::Summary;

/// A part holds whole blocks of the window, until it has this many bytes of them.
const FINGERPRINTS_BYTES: usize = 2 << 20;
/// Versions of the registry share nearly all their rows, so one that is being sent can be kept for a minute.
const REGISTRIES_KEPT: usize = 256;
/// The window is sent first, from its oldest block on. Each block's marks are kept this long after they have left it.
const FINGERPRINTS_SPARE_BLOCKS: u64 = 32;

type ForWindow<T> = List<T, { WINDOW_BLOCKS as usize }>;

/// A claim about the whole state at one height, of which some may be left out.
#[derive(Clone, Debug)]
pub struct StateTransfer {
    table: Table,
    window: ForWindow<(Summary, Option<Fingerprints>)>,
    registry: RegistryProof,
    next_pool: Option<Roster>,
    draw: Draw,
    /// The registry that the next pool will be drawn from. It hides the rows that have not changed since.
    frozen: Option<RegistryProof>,
    debts: Debts,
}

proofs::extended!(StateTransfer { table, window, registry, next_pool, draw, frozen } + { debts }, marked EXTENDED_OUTER);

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
    Fingerprints(ForWindow<Fingerprints>),
    Rows(Box<RegistryProof>),
}

/// What a member keeps of its recent states, to serve the rest of snapshots that it or another member has begun.
#[derive(Default)]
pub struct Sources {
    /// Each height's registry, and its frozen one.
    registries: BTreeMap<Height, (RegistryProof, Option<RegistryProof>)>,
    fingerprints: BTreeMap<Height, Fingerprints>,
}

/// Whether marks still fit in a part that has `taken` bytes already.
fn fits(taken: &mut usize, fingerprints: &Fingerprints) -> bool {
    std::mem::replace(taken, *taken + fingerprints.bytes()) < FINGERPRINTS_BYTES
}

impl State {
    /// With nothing left out, and so of any size.
    pub fn snapshot(&self) -> StateTransfer {
        let (registry, fingerprints) =
            (self.registry.all_rows(), self.window.iter().map(|it| Some(it.fingerprints.clone())));
        StateTransfer {
            table: self.table.clone(),
            window: List::first_of(self.window.summaries().into_iter().zip(fingerprints)),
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
        self.fingerprints.extend(state.window.iter().map(|block| (block.height, block.fingerprints.clone())));
        self.fingerprints.retain(|at, _| height.since(*at) < WINDOW_BLOCKS + FINGERPRINTS_SPARE_BLOCKS);
    }

    /// The first message of `state`, for a member whose own state is at height `known`. One that fell behind while
    /// it fetched a large state is so sent only what has changed since.
    pub fn first_part(&self, state: &State, known: Height) -> StateTransfer {
        let (mut snapshot, mut taken) = (state.snapshot(), 0);
        let shown = |(summary, fingerprints): (Summary, Option<Fingerprints>)| {
            (
                summary,
                fingerprints.filter(|fingerprints| summary.height > known && fits(&mut taken, fingerprints)),
            )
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
                let wanted = self.fingerprints.range(first..).take_while(|(at, _)| **at <= height);
                let (wanted, mut taken) = (wanted.map(|(_, fingerprints)| fingerprints.clone()), 0);
                let fingerprints =
                    List::first_of(wanted.take_while(|fingerprints| fits(&mut taken, fingerprints)));
                self.fingerprints
                    .contains_key(&first)
                    .then(|| Box::new(|| Patch::Fingerprints(fingerprints)) as _)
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

impl StateTransfer {
    pub fn height(&self) -> Height {
        self.table.height()
    }

    /// Whether `header` commits to all that is shown, and to the hashes of all that is left out.
    pub fn is_of(&self, header: &Header) -> bool {
        let Self { table, window, registry, next_pool, draw, frozen, debts } = self;
        let summaries = Vec::from_iter(window.iter().map(|(summary, _)| *summary));
        window.iter().all(|(summary, fingerprints)| {
            fingerprints.as_ref().is_none_or(|fingerprints| fingerprints.digest() == summary.fingerprints)
        }) && digest_with(Summary::digest_all(&summaries), debts) == header.window
            && table.root() == header.table
            && next_pool.as_ref().map(Roster::digest) == header.next_pool
            && registry.root() == header.registry
            && draw.digest(frozen.as_ref().map(RegistryProof::root)) == header.draw
    }

    /// Takes whatever it lacks and `state` has.
    pub fn fill_from(&mut self, state: &State) {
        self.fill_fingerprints(state.window.iter().map(|block| &block.fingerprints));
        for registry in state.frozen.iter().chain([&state.registry]) {
            self.fill_rows(&registry.all_rows());
        }
    }

    /// Takes whatever it lacks and has come of an `earlier` snapshot.
    pub fn carry_over(&mut self, earlier: &Self) {
        self.fill_fingerprints(earlier.window.iter().filter_map(|(_, fingerprints)| fingerprints.as_ref()));
        for rows in earlier.frozen.iter().chain([&earlier.registry]) {
            self.fill_rows(rows);
        }
    }

    /// Takes whatever it lacks and `part` has.
    pub fn fill(&mut self, part: &Patch) {
        match part {
            Patch::Fingerprints(fingerprints) => self.fill_fingerprints(fingerprints.iter()),
            Patch::Rows(rows) => self.fill_rows(rows),
        }
    }

    fn fill_fingerprints<'a>(&mut self, offered: impl Iterator<Item = &'a Fingerprints>) {
        let offered: BTreeMap<Hash, _> =
            offered.map(|fingerprints| (fingerprints.digest(), fingerprints)).collect();
        let filled = |(summary, fingerprints): (Summary, Option<Fingerprints>)| {
            (summary, fingerprints.or_else(|| offered.get(&summary.fingerprints).copied().cloned()))
        };
        self.window = List::first_of(std::mem::take(&mut self.window).into_iter().map(filled));
    }

    fn fill_rows(&mut self, rows: &RegistryProof) {
        self.registry.fill(rows);
        if let Some(frozen) = &mut self.frozen {
            frozen.fill(rows);
        }
    }

    fn frozen_rows(&self) -> Option<RegistryProof> {
        let mut frozen = self.frozen.clone()?;
        frozen.fill(&self.registry);
        Some(frozen)
    }

    /// What to ask for next, unless nothing is left out.
    pub fn gap(&self) -> Option<Gap> {
        let block = self.window.iter().find(|(_, fingerprints)| fingerprints.is_none());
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
        let window =
            window.into_iter().filter_map(|(summary, fingerprints)| summary.with(fingerprints?)).collect();
        let (leaf, registry) = (header.leaf().clone(), Arc::new(registry.into_registry()));
        let budgets = Budgets::new(&registry, debts);
        Ok(State { leaf, id: header.id(), table, window, budgets, registry, next_pool, draw, frozen })
    }
}
