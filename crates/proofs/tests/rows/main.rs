//! Proofs about rows, against a plain map of every write.

mod deeds;
mod dense;
mod honest;
mod imports;
mod lies;
mod limits;
mod pages;
mod scans;

use std::collections::BTreeMap;

use harborline_proofs::codec::{decode, encode};
use harborline_proofs::compressed_fold::CompressedFold;
use harborline_proofs::fold::Fold;
use harborline_proofs::read::View;
use harborline_proofs::row::{Borrowed, Kept, Path, Row};
use harborline_proofs::run::{Link, Run};
use harborline_proofs::table::{Cadence, EntryProof, Table};
use harborline_proofs::tree::Tree;
use harborline_proofs::{Hash, Height, Key, Position, Protocol, Shard, Shards, Writer};

const SHARD: Shard = Shard(0);
const FOLD_PERIOD: u64 = 3;

fn key(text: &str) -> Key {
    text.parse().unwrap()
}

/// A federation of one shard: its table, an honest keeper, and the model.
#[derive(Clone)]
struct World {
    /// That of the next block.
    protocol: Protocol,
    table: Table,
    entry: EntryProof,
    runs: Vec<(Link, Run)>,
    tree: Tree,
    rows: BTreeMap<Path, Kept>,
    /// Each key's last write in every block that wrote it.
    model: BTreeMap<Key, Vec<Row>>,
}

impl World {
    fn new() -> Self {
        let table = Table::empty(Shards::new(1).unwrap());
        let entry = table.prove(SHARD).unwrap();
        Self {
            protocol: Protocol::NEWEST,
            table,
            entry,
            runs: Vec::new(),
            tree: Tree::default(),
            rows: BTreeMap::new(),
            model: BTreeMap::new(),
        }
    }

    fn root(&self) -> Hash {
        self.table.root()
    }

    fn view(&self) -> View<'_> {
        View { entry: &self.entry, runs: &self.runs, tree: &self.tree, rows: &self.rows }
    }

    fn newest(&self, key: &Key) -> Option<&Row> {
        self.model.get(key)?.last()
    }

    /// The runs up to the newest cut.
    fn cut_runs(&self) -> Vec<Run> {
        let entry = &self.entry.entry;
        let heights = entry.folded.height.next()..=entry.cuts.last().map_or(Height(0), |cut| cut.link.height);
        self.runs.iter().map(|(_, run)| run.clone()).filter(|run| heights.contains(&run.height())).collect()
    }

    fn fold(&self) -> Fold {
        Fold::prove(SHARD, self.entry.entry.folded, &self.cut_runs(), &self.tree, &self.rows).unwrap()
    }

    /// Adds a block with these writes and, if asked and anything is cut, a fold.
    fn block(&mut self, writes: impl IntoIterator<Item = (Key, Option<String>)>, fold: bool) {
        let height = self.table.height().next();
        let row = |((key, value), index): ((Key, Option<String>), u32)| {
            let value = value.map(|value| value.parse().unwrap());
            Row { key, value, writer: Writer::default(), position: Position { height, index } }
        };
        let rows: Vec<_> = writes.into_iter().zip(0..).map(row).collect();
        let last_writes: BTreeMap<_, _> = rows.iter().map(|row| (row.key.clone(), row.clone())).collect();
        last_writes.into_iter().for_each(|(key, row)| self.model.entry(key).or_default().push(row));

        let mut folds = Vec::new();
        if fold && !self.entry.entry.cuts.is_empty() {
            folds.push(self.fold().check().unwrap());
            let sent = encode(&CompressedFold::under(Protocol::NEWEST, self.fold()));
            assert_eq!(decode::<CompressedFold>(&sent).unwrap().check(), Ok(folds[0]));
            assert!(self.table.accepts(&folds[0]));
            let (tree, changed) = self.tree.fold(&self.cut_runs(), &self.rows).unwrap();
            self.tree = tree;
            self.rows.extend(
                changed.rows.iter().filter_map(Borrowed::to_kept).map(|kept| (kept.path.clone(), kept)),
            );
        }
        let run = (!rows.is_empty())
            .then(|| Run::under(self.protocol, SHARD, height, rows.into_iter().rev().collect()));
        self.table = self.table.advance(
            height,
            Cadence::every(FOLD_PERIOD),
            run.as_ref().map(Run::summary).as_slice(),
            &folds,
        );
        self.runs.extend(run.map(|run| (self.entry.entry.head, run)));
        self.entry = self.table.prove(SHARD).unwrap();
        assert_eq!(self.tree.root(), self.entry.entry.tree);
    }
}
