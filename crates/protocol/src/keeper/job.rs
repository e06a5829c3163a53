//! Work that is too slow to keep reads waiting for. A job owns all that it reads but the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::codec::encoded_len;
use proofs::compressed_fold::CompressedFold;
use proofs::fold::Fold;
use proofs::row::{Kept, Packed, Path};
use proofs::run::{Link, Run};
use proofs::table::EntryProof;
use proofs::tree::{self, BadRows, Changed, Tree};
use proofs::trie::Span;
use proofs::{Hash, Height, Protocol, Shard};

use super::disk::{Change, Disk, RowsLabel, Save};
use super::guess::Mended;
use super::import::{Imported, import_again};
use super::snapshot::Commission;
use super::versions::{Layer, Layered, Version};
use super::{aside, forgery};

/// A fold takes in more than one cut only while it stays this small, since its carrier sends it 70 times.
const LONG_FOLD_BYTES_MAX: usize = 2 << 20;

/// Jobs may run on any threads, in any order, and at the same time.
pub struct Job(Box<dyn FnOnce() -> Outcome + Send>);

/// What a job found, for [`Input::Done`](super::Input::Done).
#[derive(Clone)]
pub struct Done(pub(super) Outcome);

/// One spell of keeping a shard. A job's result is ignored once its spell is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spell {
    pub shard: Shard,
    pub number: u64,
}

#[derive(Clone)]
pub enum Outcome {
    Stored(Vec<(Spell, Result<Finding, BadRows>)>),
    NotStored(String),
    Nothing,
    Found(Spell, Result<Finding, BadRows>),
    Mended(Spell, Option<Mended>),
}

#[derive(Clone)]
pub enum Finding {
    Opened {
        marked: Option<(RowsLabel, Vec<Run>)>,
        has_aside: bool,
        is_in_place: bool,
        is_from_import: bool,
    },
    /// The disk now starts at this height.
    Saved(Height),
    Loaded(Link, Tree),
    Folded(Link, Tree, Layer),
    Proved(Arc<CompressedFold>),
    /// The certified fold of the runs up to this height does not follow from the tree before.
    Forged(Height),
}

/// Which copy of a shard to open.
#[derive(Clone, Copy)]
pub enum Opening {
    AsStored,
    /// An empty one. What is stored is set [`aside`], unless it is only a failed refill of what is there already.
    Afresh,
    /// The one that was set aside.
    Aside,
}

/// One shard's part in a write.
pub enum Errand {
    Open {
        opening: Opening,
        may_import: bool,
    },
    /// Deletes the copy that was set aside.
    Discard,
    NoteForgery(Height),
    /// `replay` is applied to the stored rows as part of `save`. With `load`, they are then hashed.
    Save {
        save: Box<Save>,
        replay: Vec<Run>,
        load: bool,
        /// Whether what is stored must first be moved [`aside`].
        moves_aside: bool,
    },
}

/// The rows that differ once `runs` are applied to the stored ones. Those that a copy has yet to reach are left
/// alone: they may lack earlier writes, and will arrive with these.
fn replayed(disk: &dyn Disk, number: Shard, save: &Save, runs: &[Run]) -> Result<Packed, BadRows> {
    let (rows, mut writes) = (disk.rows(number)?, tree::writes(runs));
    if let Some(copied) = save.mark.copied.as_ref().map(|(_, key)| Path::of(key)) {
        writes.retain(|(path, _)| *path <= &copied[..]);
    }
    let mut replayed = Packed::default();
    for key in writes.chunk_by(|a, b| a.0 == b.0) {
        let mut old = None;
        rows.scan(Span::only(key[0].0), &mut |kept| old.replace(kept).is_some())?;
        tree::written(old.as_ref().map(Kept::lend), key, |lent| replayed.push(lent));
    }
    Ok(replayed)
}

/// What is left of an errand once the write is done.
enum After {
    Nothing,
    /// With `is_in_place`, what is stored under the shard's own number is a copy that is set aside.
    Open {
        is_in_place: bool,
        may_import: bool,
    },
    Load(Link),
    Report(Result<Finding, BadRows>),
}

fn prepare(
    disk: &dyn Disk,
    stored: &BTreeSet<Shard>,
    shard: Shard,
    errand: Errand,
    changes: &mut Vec<Change>,
) -> After {
    let aside = aside::number_for(shard);
    match errand {
        Errand::Open { opening: Opening::Afresh, may_import } if !stored.contains(&aside) => {
            After::Open { is_in_place: stored.contains(&shard), may_import }
        }
        Errand::Open { opening, may_import } => {
            changes.extend(match opening {
                Opening::AsStored => None,
                Opening::Afresh => Some(Change::Clear(shard)),
                Opening::Aside => Some(Change::Move { from: aside, to: shard }),
            });
            After::Open { is_in_place: false, may_import }
        }
        Errand::Discard => {
            changes.push(Change::Clear(aside));
            After::Nothing
        }
        Errand::NoteForgery(fold) => {
            changes.push(forgery::note(shard, fold));
            After::Nothing
        }
        Errand::Save { mut save, replay, load, moves_aside } => {
            // Before the move, it is the other number that has no rows.
            match replayed(disk, if moves_aside { aside } else { shard }, &save, &replay) {
                Ok(replayed) => save.rows.push(Arc::new(replayed)),
                Err(fault) => return After::Report(Err(fault)),
            }
            let start = save.mark.start();
            changes.extend(moves_aside.then_some(Change::Move { from: shard, to: aside }));
            changes.push(Change::Save(save));
            if load { After::Load(start) } else { After::Report(Ok(Finding::Saved(start.height))) }
        }
    }
}

/// A shard that was `imported` begins from that import, unless all of its rows are stored.
fn open(
    disk: &dyn Disk,
    shard: Shard,
    imported: Option<Imported>,
    mut is_in_place: bool,
) -> Result<Finding, BadRows> {
    let mut marked = if is_in_place { None } else { disk.marked(shard)? };
    let imported = imported.filter(|_| marked.as_ref().is_none_or(|(mark, _)| mark.whole.is_none()));
    let is_from_import = imported.map_or(Ok(false), |it| import_again(disk, shard, it, is_in_place))?;
    if is_from_import {
        (marked, is_in_place) = (disk.marked(shard)?, false);
    }
    let has_aside = is_in_place || disk.shards()?.contains(&aside::number_for(shard));
    Ok(Finding::Opened { marked, has_aside, is_in_place, is_from_import })
}

impl Job {
    pub fn run(self) -> Done {
        Done((self.0)())
    }

    /// Runs all the errands with one write, which also clears each stored shard that `is_freed`.
    pub(super) fn store(
        disk: Arc<dyn Disk>,
        imported: Arc<BTreeMap<Shard, Imported>>,
        errands: Vec<(Spell, Errand)>,
        is_freed: Option<impl Fn(&Shard) -> bool + Send + 'static>,
    ) -> Self {
        Self(Box::new(move || {
            let stored = match disk.shards() {
                Ok(stored) => BTreeSet::from_iter(stored),
                Err(error) => return Outcome::NotStored(error.to_string()),
            };
            let is_freed = |number: &Shard| is_freed.as_ref().is_some_and(|it| it(&aside::shard_of(*number)));
            let mut changes: Vec<_> = stored.iter().copied().filter(is_freed).map(Change::Clear).collect();
            let prepare = |(spell, errand): (Spell, _)| {
                (spell, prepare(&*disk, &stored, spell.shard, errand, &mut changes))
            };
            let afterwards: Vec<_> = errands.into_iter().map(prepare).collect();
            if !changes.is_empty()
                && let Err(error) = disk.write(&changes)
            {
                return Outcome::NotStored(error.to_string());
            }
            drop(changes);
            let load = |shard, link| Ok(Finding::Loaded(link, Tree::over(&*disk.rows(shard)?)?));
            let finish = |(spell, after): (Spell, _)| match after {
                After::Nothing => None,
                After::Open { is_in_place, may_import } => {
                    let imported = imported.get(&spell.shard).copied().filter(|_| may_import);
                    Some((spell, open(&*disk, spell.shard, imported, is_in_place)))
                }
                After::Load(link) => Some((spell, load(spell.shard, link))),
                After::Report(finding) => Some((spell, finding)),
            };
            let findings = afterwards.into_iter().filter_map(finish);
            Outcome::Stored(findings.collect())
        }))
    }

    /// If the disk has passed all the trees that there are now by the time that this starts, it does nothing, and
    /// another is asked for.
    pub(super) fn snapshot(
        disk: &Arc<dyn Disk>,
        spell: Spell,
        version: Version,
        entry: EntryProof,
        commission: Arc<Commission>,
    ) -> Self {
        let (disk, tree, layers) = (disk.clone(), version.tree.clone(), version.layers.to_vec());
        let height = version.link.height;
        Self(Box::new(move || {
            let rows = Layered::new(height, &layers, &*disk, entry.shard).map_err(std::io::Error::other);
            let newest = layers.last().map_or(height, |layer| layer.height.max(height));
            if disk.marked(entry.shard).ok().flatten().is_some_and(|(mark, _)| mark.newest > newest) {
                return Outcome::Nothing;
            }
            if let Err(error) = rows.and_then(|rows| commission.carry_out(entry, &tree, &rows)) {
                tracing::warn!(shard = %commission.shard, "a snapshot could not be made ({error})");
                if let Ok(fault) = error.downcast() {
                    return Outcome::Found(spell, Err(fault));
                }
            }
            Outcome::Nothing
        }))
    }

    pub(super) fn mend(spell: Spell, work: impl FnOnce() -> Option<Mended> + Send + 'static) -> Self {
        Self(Box::new(move || Outcome::Mended(spell, work())))
    }

    fn on(
        disk: &Arc<dyn Disk>,
        spell: Spell,
        version: Version,
        work: impl FnOnce(&Tree, &Layered) -> Result<Finding, BadRows> + Send + 'static,
    ) -> Self {
        let (disk, tree, layers) = (disk.clone(), version.tree.clone(), version.layers.to_vec());
        let height = version.link.height;
        Self(Box::new(move || {
            Outcome::Found(
                spell,
                Layered::new(height, &layers, &*disk, spell.shard).and_then(|rows| work(&tree, &rows)),
            )
        }))
    }

    /// Makes the tree that `runs` turn `version` into.
    pub(super) fn fold(
        disk: &Arc<dyn Disk>,
        spell: Spell,
        version: Version,
        runs: Vec<Run>,
        to: Link,
    ) -> Self {
        Self::on(disk, spell, version, move |tree, rows| {
            let (tree, Changed { rows, replaced }) = tree.fold(&runs, rows)?;
            Ok(Finding::Folded(
                to,
                tree,
                Layer { height: to.height, rows: rows.into(), replaced: replaced.into() },
            ))
        })
    }

    /// Tells whether the disk or the seats are at fault, when `runs` have turned the certified `version` into a tree with
    /// the root `own`, and another was certified.
    pub(super) fn check_fold(
        disk: &Arc<dyn Disk>,
        spell: Spell,
        version: Version,
        runs: Vec<Run>,
        (to, own): (Link, Hash),
    ) -> Self {
        Self::on(disk, spell, version, move |tree, rows| {
            let is_sound = Tree::over(rows)?.root() == tree.root() && tree.fold(&runs, rows)?.0.root() == own;
            is_sound.then_some(Finding::Forged(to.height)).ok_or(BadRows::Damaged)
        })
    }

    /// Makes a fold from `version` to as late a one of `cuts` as keeps it small. The first always fits.
    pub(super) fn prove(
        disk: &Arc<dyn Disk>,
        spell: Spell,
        version: Version,
        (runs, mut cuts): (Vec<Run>, Vec<Height>),
        protocol: Protocol,
    ) -> Self {
        let from = version.link;
        Self::on(disk, spell, version, move |tree, rows| {
            loop {
                let runs = &runs[..runs.partition_point(|run| Some(&run.height()) <= cuts.last())];
                let fold = Fold::prove(spell.shard, from, runs, tree, rows)?;
                if cuts.len() <= 1 || encoded_len(&fold) <= LONG_FOLD_BYTES_MAX {
                    return Ok(Finding::Proved(Arc::new(CompressedFold::under(protocol, fold))));
                }
                cuts.truncate(cuts.len() / 2);
            }
        })
    }
}
