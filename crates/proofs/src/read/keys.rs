//! The newest write to each of some keys of one shard, or that there never was one.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::dense::Dense;
use super::known::KnownRun;
use super::{Chain, CheckedRun, KnownRuns, ProvenHistory, Stretch, View};
use crate::codec::List;
use crate::filter::{Filter, Probe};
use crate::row::{Leaf, Path, Row};
use crate::run::{Run, UNFOLDED_RUNS_MAX};
use crate::tree::BadRows;
use crate::trie::{Checked, PartialTree, Span};
use crate::{BadProof, CertifiedHeader, Folder, Genesis, Hash, Height, Key, Protocol, Rule, Value};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadProof {
    /// It may stop short of runs that the reader knows.
    pub(super) chain: Chain,
    /// The tries of those of them that admit a key which no newer run holds, newest first.
    opened: List<PartialTree, UNFOLDED_RUNS_MAX>,
    /// Left out when the runs hold every key.
    pub(super) tree: Option<PartialTree<Leaf>>,
    /// One for each key, in the order asked.
    pub(super) rows: List<Option<Row>, { ReadProof::KEYS_MAX }>,
    #[borsh(skip)]
    dense: Dense,
}

/// What a key held at a height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenRow {
    key: Key,
    row: Option<Row>,
    height: Height,
}

impl ProvenRow {
    pub fn key(&self) -> &Key {
        &self.key
    }

    /// `None` if the key was deleted, or never written.
    pub fn value(&self) -> Option<&Value> {
        self.row.as_ref()?.value.as_ref()
    }

    /// The newest write, which may be a delete, with its writer and position.
    pub fn row(&self) -> Option<&Row> {
        self.row.as_ref()
    }

    /// The height that was read.
    pub fn height(&self) -> Height {
        self.height
    }

    /// What the key held at an earlier `height`, if it has not been written since.
    pub fn unchanged_since(&self, height: Height) -> Option<Self> {
        let is_unchanged =
            height <= self.height && self.row.as_ref().is_none_or(|row| row.position.height <= height);
        is_unchanged.then(|| Self { height, ..self.clone() })
    }

    /// What the [key material](Key::is_key_material) `key` held at `header`, if that header shows it with no proof from a
    /// keeper. `known` is what was proved of the key at some other height of the same log.
    pub fn by_header(
        key: &Key,
        known: Option<&Self>,
        header: &CertifiedHeader,
        genesis: &Genesis,
    ) -> Option<Self> {
        Key::is_key_material(key.as_str().as_bytes()).then_some(())?;
        let (since, height) = (genesis.keys_unchanged_since(header), header.height);
        match known.filter(|known| known.key == *key) {
            Some(known) if known.height >= height => known.unchanged_since(height),
            Some(known) => (known.height >= since).then(|| Self { height, ..known.clone() }),
            None => (since == Height(0) && !genesis.imported_real_rows()).then(|| Self {
                key: key.clone(),
                row: None,
                height,
            }),
        }
    }

    /// What `key` held at `height`, by its `history`. `rows_at` is asked for the rows of the last block up to there
    /// that wrote it, if any did.
    pub fn by_history<R: Iterator<Item = Row>>(
        key: &Key,
        height: Height,
        history: &ProvenHistory,
        rows_at: impl FnOnce(Height) -> Option<R>,
    ) -> Option<Self> {
        let row = match history.last_up_to(height) {
            Some(Height(0)) => Some(history.imported().filter(|row| row.key == *key)?.clone()),
            Some(written) => Some(rows_at(written)?.filter(|row| row.key == *key).last()?),
            None => history.is_whole().then_some(None)?,
        };
        (height <= history.height()).then(|| Self { key: key.clone(), row, height })
    }
}

/// A keeper's way back through the runs.
struct Search<'a> {
    /// In order, and each only once.
    sought: Vec<(Span<'a>, Probe)>,
    found: Vec<Row>,
}

impl Search<'_> {
    /// Looks in `run`, and returns its trie's proof unless its filter admits nothing that is sought.
    #[inline]
    fn open(&mut self, run: &Run) -> Option<PartialTree> {
        self.sought.iter().any(|(_, probe)| run.may_hold(*probe)).then(|| self.look_in(run))
    }

    fn look_in(&mut self, run: &Run) -> PartialTree {
        let admitted = self.sought.iter().filter(|(_, probe)| run.may_hold(*probe));
        let (admitted, mut written) = (Vec::from_iter(admitted.map(|(span, _)| *span)), Vec::new());
        let shown = run.trie().prove_with(&admitted, |index| {
            let path = run.trie().leaf(index).0;
            if admitted.binary_search_by_key(&path, |span| span.first).is_ok() {
                written.push(path);
                self.found.push(run.row(index));
            }
        });
        self.sought.retain(|(span, _)| written.binary_search(&span.first).is_err());
        shown
    }
}

/// The keys that no run has been shown to hold yet, each with the digest of the row that is claimed for it.
struct Claims(Vec<(Path, Probe, Option<Hash>)>);

const NOT_NEWEST: &str = "a row is not the key's newest";

impl Claims {
    fn may_be_in(&self, filter: &Filter) -> bool {
        self.0.iter().any(|(_, probe, _)| filter.admits(*probe))
    }

    /// Settles those that the next older run holds.
    fn pass(&mut self, filter: &Filter, trie: &Checked) -> Result<(), BadProof> {
        for index in (0..self.0.len()).rev() {
            let (path, probe, claimed) = &self.0[index];
            if filter.admits(*probe)
                && let Some(newest) = trie.get(path)?
            {
                BadProof::unless(*claimed == Some(newest), NOT_NEWEST)?;
                self.0.swap_remove(index);
            }
        }
        Ok(())
    }
}

impl ReadProof {
    pub const KEYS_MAX: usize = 1024;

    /// Anyone can check it.
    pub fn prove(view: View, keys: &[Key]) -> Result<Self, BadRows> {
        Self::prove_knowing(view, keys, Stretch::default())
    }

    /// Only a reader that has the runs in `known` can check it.
    pub fn prove_knowing(view: View, keys: &[Key], known: Stretch) -> Result<Self, BadRows> {
        let paths: Vec<_> = keys.iter().map(Path::of).collect();
        let probes = keys.iter().zip(&paths).map(|(key, path)| Probe::of_key(key.as_str().as_bytes(), path));
        let mut sought: Vec<_> = paths.iter().map(Path::span).zip(probes).collect();
        sought.sort_unstable_by_key(|(span, _)| span.first);
        sought.dedup_by_key(|(span, _)| span.first);
        let (mut search, unfolded) = (Search { sought, found: Vec::new() }, view.unfolded());

        let reaches_the_tree = known.after <= view.entry.entry.folded.height;
        let is_known = |(_, run): &(_, Run)| reaches_the_tree && run.height() <= known.through;
        let (older, newer) = unfolded.split_at(unfolded.partition_point(is_known));
        let chain = Chain::prove(view.entry, newer, |run| {
            let hidden = || run.trie().prove_spans(&[]);
            (!search.sought.is_empty()).then(|| run.proof_with(search.open(run).unwrap_or_else(hidden)))
        });
        let opened = List::first_of(older.iter().rev().filter_map(|(_, run)| search.open(run)));

        let Search { sought, mut found } = search;
        let sought: Vec<_> = sought.into_iter().map(|(span, _)| span).collect();
        let in_tree = || view.tree.prove(&sought, view.rows, |kept| found.push(kept.row));
        let tree = (!sought.is_empty()).then(in_tree).transpose()?;
        found.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        let row = |key| found.binary_search_by(|row| row.key.cmp(key)).ok().map(|index| found[index].clone());
        Ok(Self { chain, opened, tree, rows: List::first_of(keys.iter().map(row)), dense: Dense::default() })
    }

    /// The same proof, which [`Self::send`] gives in the dense form.
    pub fn densely(self) -> Self {
        let dense = Dense::new(&self.chain, |bytes| (&self.opened, &self.tree, &self.rows).serialize(bytes));
        Self { dense, ..self }
    }

    /// Encodes it as a keeper's answer.
    pub fn send(&self, writer: &mut impl io::Write) -> io::Result<()> {
        self.dense.send(self, writer)
    }

    pub fn receive(reader: &mut impl io::Read) -> io::Result<Box<Self>> {
        let rest = |chain, bytes: &mut &[u8]| {
            let (opened, tree, rows) = BorshDeserialize::deserialize(bytes).ok()?;
            Some(Self { chain, opened, tree, rows, dense: Dense::default() })
        };
        Dense::receive(reader, rest, |proof| &mut proof.dense)
    }

    /// The height that it claims to be of.
    pub fn height(&self) -> Height {
        self.chain.entry.height
    }

    /// The oldest protocol version whose programs can decode it.
    pub fn protocol(&self) -> Protocol {
        self.chain.protocol().max(self.dense.protocol())
    }

    /// What it claims of its shard, which is true if [`Self::check`] passes.
    pub fn entry(&self) -> &crate::table::EntryProof {
        &self.chain.entry
    }

    /// One row for each of `keys`, which must be in the order that they were asked.
    pub fn check(&self, table: Hash, keys: &[Key]) -> Result<Vec<ProvenRow>, BadProof> {
        self.check_knowing(table, keys, &mut KnownRuns::default())
    }

    /// The same, for a proof that leaves out runs in `known`. That then has any newer ones that it showed.
    pub fn check_knowing(
        &self,
        table: Hash,
        keys: &[Key],
        known: &mut KnownRuns,
    ) -> Result<Vec<ProvenRow>, BadProof> {
        self.check_under(Protocol::NEWEST, table, keys, known)
    }

    /// The versions differ only in where they look for reserved keys, of which version 1 has written none.
    pub(super) fn check_under(
        &self,
        protocol: Protocol,
        table: Hash,
        keys: &[Key],
        known: &mut KnownRuns,
    ) -> Result<Vec<ProvenRow>, BadProof> {
        // Each key is looked for in each run, so the runs must be real and unfolded before that work is done.
        let entry = &self.chain.entry;
        let folded = entry.check(table)?.folded;
        BadProof::unless(self.chain.base.height >= folded.height, "the runs reach back past the tree")?;
        BadProof::unless(keys.len() == self.rows.len(), "it answers for other keys")?;
        let (first, mut claims) = (keys.first().ok_or(BadProof("no key was asked for"))?, Claims(Vec::new()));
        let folder_of = |key: &Key| Folder::hash_under(protocol, key.split().0.as_bytes());
        let first_folder = folder_of(first);
        let newer = self.chain.runs(&first_folder)?;
        for (key, row) in keys.iter().zip(&self.rows) {
            let folder = if key.split().0 == first.split().0 { first_folder } else { folder_of(key) };
            BadProof::unless(entry.shards.of(&folder) == entry.shard, "it is about another shard")?;
            BadProof::unless(row.as_ref().is_none_or(|row| row.key == *key), "a row is another key's")?;
            let path = Path::in_folder(&folder, key.name());
            let probe = match protocol.has(Rule::Placements) {
                false => Probe::of(&path),
                true => Probe::of_key(key.as_str().as_bytes(), &path),
            };
            claims.0.push((path, probe, row.as_ref().map(Row::digest)));
        }
        newer.iter().try_for_each(|run| claims.pass(&run.proof.filter, &run.trie))?;

        let (older, mut opened) = (known.between(folded, self.chain.base), self.opened.iter());
        for run in older.unwrap_or_default().iter().rev() {
            if claims.may_be_in(&run.filter) {
                let trie =
                    opened.next().ok_or(BadProof("a run that may hold a key is not opened"))?.check()?;
                BadProof::unless(trie.root() == run.trie, "another run is opened")?;
                claims.pass(&run.filter, &trie)?;
            }
        }
        BadProof::unless(opened.next().is_none(), "too many runs are opened")?;
        BadProof::unless(self.tree.is_some() != claims.0.is_empty(), "the tree is left out, or not needed")?;
        if let Some(tree) = &self.tree {
            BadProof::unless(older.is_some(), "the runs do not reach back to the tree")?;
            let tree = self.chain.folded_tree(tree)?;
            for (path, _, claimed) in &claims.0 {
                BadProof::unless(*claimed == tree.get(path)?.map(|leaf| leaf.row), NOT_NEWEST)?;
            }
        }

        if let Some(older) = older.filter(|_| entry.entry.head.height > known.stretch().through) {
            let keep = |run: &CheckedRun| KnownRun {
                filter: run.proof.filter.clone(),
                trie: run.trie.root(),
                link: run.link,
            };
            *known = KnownRuns::new(folded, older.iter().cloned().chain(newer.iter().rev().map(keep)));
        }
        let proven = |(key, row): (&Key, &Option<Row>)| ProvenRow {
            key: key.clone(),
            row: row.clone(),
            height: entry.height,
        };
        Ok(keys.iter().zip(&self.rows).map(proven).collect())
    }
}
