//! A store that runs one transaction at a time and forgets nothing. Every verdict and every read must match it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::body::{Body, Decided};
use proofs::claims::Stamp;
use proofs::codec::decode;
use proofs::outcome::{Denial, Verdict};
use proofs::read::Watched;
use proofs::row::Row;
use proofs::transaction::{Basis, Offer, Part, Path, Read, TransactionId, Write};
use proofs::{BrokerId, Folder, Genesis, Hash, Header, Height, Key, Position, Value, Writer};

use super::claims::{Pages, justifies};
use super::roll::Roll;

/// The design's number, written out so that a change to the code's own does not go unseen.
const WINDOW: u64 = 64;

pub struct Model {
    genesis: Arc<Genesis>,
    pub roll: Roll,
    pages: Pages,
    /// Each key's writes, oldest first.
    writes: BTreeMap<Key, Vec<Row>>,
    folders: BTreeMap<Folder, Height>,
    /// Each key's last block with a write that asked to overwrite it.
    overwritten: BTreeMap<Key, Height>,
    /// Each id's first outcome.
    outcomes: BTreeMap<TransactionId, (Position, Verdict)>,
    /// What clients were told has not committed, and never will.
    ruled_out: BTreeSet<TransactionId>,
    /// Each request writes a value of its own. This is where it did, or nothing if it was said to have failed.
    requests: BTreeMap<Vec<u8>, Option<Position>>,
    pub counts: BTreeMap<&'static str, u64>,
}

#[derive(Debug, PartialEq)]
enum Expected {
    Committed(u8),
    Conflict,
    TooOld,
    Denied,
}

impl Model {
    pub fn new(genesis: Arc<Genesis>, imported: Vec<Row>) -> Self {
        let writes = imported.into_iter().map(|row| (row.key.clone(), vec![row])).collect();
        let (folders, overwritten, outcomes, ruled_out, requests, counts) = Default::default();
        Self {
            roll: Roll::new(&genesis),
            pages: Pages::default(),
            genesis,
            writes,
            folders,
            overwritten,
            outcomes,
            ruled_out,
            requests,
            counts,
        }
    }

    pub fn replay(&mut self, header: &Header, body: &Body) {
        body.folds.iter().for_each(|_| self.count("folds"));
        let stamp = Stamp {
            generation: self.genesis.federation().generation.0,
            time: header.time,
            protocol: header.protocol,
        };
        for (index, decided) in (0..).zip(&body.transactions) {
            self.run(Position { height: header.height, index }, stamp, header, decided);
        }
        body.actions().for_each(|deed| self.roll.check_signer(&deed));
        // Only now, since rights come from the block before.
        for deed in body.actions() {
            let what = self.roll.take(header.height, &deed);
            self.count(what);
        }
    }

    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn run(&mut self, position: Position, stamp: Stamp, header: &Header, decided: &Decided) {
        let Decided { transaction, verdict, .. } = decided;
        let (id, offer) = (transaction.id(self.genesis.id()), &transaction.offer());
        // The way to a signature batch's root is written out, so that one which leaves out the id does not go unseen.
        let (path, signature): (Path, _) = decode(transaction.seal()).expect("a seal decodes");
        let root =
            path.iter().fold(id.0, |one, other| Hash::of("sheaf", &[one.min(*other), one.max(*other)]));
        assert!(transaction.signer().signed(&root, &signature), "{id} is badly signed");
        if !path.is_empty() {
            self.count("signed in a sheaf");
        }
        assert!(offer.read_height < position.height, "{id} read at a height to come");
        let age = position.height.0 - 1 - offer.read_height.0;
        assert!(
            age > WINDOW || !self.outcomes.contains_key(&id),
            "{id} is in the log twice within its window"
        );
        self.outcomes.entry(id).or_insert((position, *verdict));

        if offer.action.is_some() {
            return;
        }
        let writer = self.roll.writer(&transaction.signer());
        let mut expected = self.judge(offer, writer, position.height, age, header.protocol);
        if let Some(claims) = &offer.claims {
            assert!(header.protocol >= proofs::Protocol::V2, "a block of version 1 has claims");
            if writer.is_some() && offer.read_height < header.v2_since {
                expected = Expected::TooOld;
            }
            self.pages.check(claims, decided.writer.broker, offer.read_height, header.protocol, *verdict);
        }
        let (found, name) = match *verdict {
            Verdict::Committed { choice } => (Expected::Committed(choice), "verdict: committed"),
            Verdict::Conflict { .. } => (Expected::Conflict, "verdict: conflict"),
            Verdict::Claimed(_) => (Expected::Committed(0), "verdict: claimed"),
            Verdict::Contested(_) if expected == Expected::Committed(0) => {
                return self.count("verdict: contested");
            }
            Verdict::Contested(_) => panic!("{id} is contested, and should be {expected:?}"),
            Verdict::Denied(Denial::Claim(why)) => {
                let is_justified = offer.claims.as_ref().zip(writer).is_some_and(|(claims, writer)| {
                    justifies(claims, why, writer.broker, header.time, &self.roll)
                });
                assert!(is_justified, "{id} is denied as {why:?} without cause, and should be {expected:?}");
                return self.count("verdict: claims denied");
            }
            Verdict::TooOld => (Expected::TooOld, "verdict: too old"),
            Verdict::Denied(_) => (Expected::Denied, "verdict: denied"),
            Verdict::Overdrawn { .. } => panic!("{id} is overdrawn, though no run spends a default budget"),
            Verdict::Full => {
                assert!(
                    matches!(expected, Expected::Committed(_)),
                    "{id} found no room, and should be {expected:?}"
                );
                return self.count("verdict: full");
            }
        };
        assert_eq!(found, expected, "the verdict at {position:?}, {age} blocks after its read, is wrong");
        self.count(name);
        match (age, &found) {
            (WINDOW, Expected::Conflict) => self.count("conflicts at the window's edge"),
            (WINDOW, Expected::Committed(_)) => self.count("commits at the window's edge"),
            _ => {}
        }

        let (Expected::Committed(choice), Some(writer)) = (found, writer) else { return };
        assert!(
            !self.ruled_out.contains(&id),
            "{id} committed after its client was told that it never would"
        );
        if offer.holders.iter().any(|(_, proof)| proof.as_of() < offer.read_height) {
            self.count("commits with a proof from before their read");
        }
        let parts = [Some(&offer.common), offer.choices.get(usize::from(choice))];
        for write in parts.into_iter().flatten().flat_map(|part| &part.writes) {
            if let Some(value) = write.value.as_ref().filter(|value| value.as_bytes().starts_with(b"request"))
            {
                let first = self.requests.entry(value.as_bytes().into()).or_insert(Some(position));
                assert_eq!(*first, Some(position), "{value} took effect twice, or after it had failed");
            }
            if write.basis == Basis::Overwrite
                && self.overwritten.insert(write.key.clone(), position.height) == Some(position.height)
            {
                self.count("overwrites of a key in one block");
            }
            let row = Row { key: write.key.clone(), value: write.value.clone(), writer, position };
            self.write(row);
        }
        if let Some(commit) = decided.commit(position, stamp) {
            self.pages.add(commit);
            commit.rows(|key, value| {
                let key = crate::plan::text(String::from_utf8_lossy(key));
                self.write(Row { key, value: Value::new(value.to_vec()).ok(), writer, position });
            });
        }
    }

    fn write(&mut self, row: Row) {
        self.folders.insert(row.key.folder(), row.position.height);
        self.writes.entry(row.key.clone()).or_default().push(row);
    }

    fn judge(
        &self,
        offer: &Offer,
        writer: Option<Writer>,
        height: Height,
        age: u64,
        protocol: proofs::Protocol,
    ) -> Expected {
        let Some(Writer { broker, .. }) = writer else { return Expected::Denied };
        if age > WINDOW || offer.holders.iter().any(|(_, proof)| height.0 - 1 > proof.as_of().0 + WINDOW) {
            return Expected::TooOld;
        }
        let own = format!("@b{broker}");
        let markers = format!("{own}/.requests/");
        let may_write = |key: &Key| match key.namespace() {
            "dock" => true,
            // A script declares `facility`, with no steward.
            namespace @ ("held" | "facility") => {
                let holder = self.row(key, offer.read_height).filter(|row| row.value.is_some());
                (namespace, broker) == ("held", BrokerId(0))
                    || holder.is_none_or(|row| row.writer.broker == broker)
            }
            namespace => namespace == own,
        };
        if !offer.parts().flat_map(|part| &part.writes).all(|write| may_write(&write.key)) {
            return Expected::Denied;
        }
        let is_unchanged =
            |key: &Key| self.newest(key).is_none_or(|row| row.position.height <= offer.read_height);
        let deletion = |key: &Key| self.newest(key).filter(|row| row.value.is_none());
        let may_stand = |Write { key, basis, .. }: &Write| match (key.namespace(), basis) {
            ("dock", Basis::Overwrite) => {
                self.newest(key).is_none_or(|row| row.position.height < height)
                    || self.overwritten.get(key) == Some(&height)
            }
            (namespace, Basis::Unread | Basis::Overwrite) if namespace == own => {
                !key.as_str().starts_with(&markers)
                    || self.newest(key).is_none_or(|row| row.position.height < height)
            }
            _ => is_unchanged(key),
        };
        let holds_but_for = |part: &Part, is_excused: &dyn Fn(&Key) -> bool| {
            let read = part.reads.iter().all(|read| match read {
                Read::Key(key) => is_unchanged(key) || is_excused(key),
                Read::Folder(folder) => {
                    self.folders.get(folder).is_none_or(|height| *height <= offer.read_height)
                }
            });
            read && part.writes.iter().all(|write| may_stand(write) || is_excused(&write.key))
        };
        let holds = |part: &Part| holds_but_for(part, &|_| false);
        let is_freed =
            |read: &Read| matches!(read, Read::Key(key) if !is_unchanged(key) && deletion(key).is_some());
        let may_be_free = |part: &Part| {
            holds_but_for(part, &|key| deletion(key).is_some())
                || protocol >= proofs::Protocol::V3
                    && part.writes.is_empty()
                    && part.reads.iter().any(is_freed)
        };
        let best =
            if offer.choices.is_empty() { Some(0) } else { offer.choices.iter().position(may_be_free) };
        best.filter(|choice| holds(&offer.common) && offer.choices.get(*choice).is_none_or(holds))
            .map_or(Expected::Conflict, |choice| Expected::Committed(choice as u8))
    }

    pub fn newest(&self, key: &Key) -> Option<&Row> {
        self.writes.get(key)?.last()
    }

    /// The newest write to `key` up to `height`.
    pub fn row(&self, key: &Key, height: Height) -> Option<&Row> {
        self.writes.get(key)?.iter().rfind(|row| row.position.height <= height)
    }

    /// Every key's newest write up to `height`, in order.
    pub fn rows(&self, height: Height) -> impl Iterator<Item = &Row> {
        self.writes.keys().filter_map(move |key| self.row(key, height))
    }

    pub fn value(&self, key: &Key, height: Height) -> Option<&Value> {
        self.row(key, height)?.value.as_ref()
    }

    /// What `key` held just before the transaction at `position`, and just after it.
    pub fn around(&self, key: &Key, position: Position) -> [Option<&Value>; 2] {
        let writes = || self.writes.get(key).into_iter().flatten();
        let newest =
            [writes().rfind(|row| row.position < position), writes().rfind(|row| row.position <= position)];
        newest.map(|row| row?.value.as_ref())
    }

    pub fn listing(&self, folder: &Folder, height: Height) -> Vec<Row> {
        let keys = self.writes.keys().filter(|key| key.split().0 == folder.as_str());
        keys.filter_map(|key| self.row(key, height)).filter(|row| row.value.is_some()).cloned().collect()
    }

    /// Each key's last write in each block after `from`, up to `to`.
    pub fn changes(&self, watched: &Watched, from: Height, to: Height) -> Vec<Row> {
        let keys = self.writes.iter().filter(|(key, _)| match watched {
            Watched::Key(watched) => *key == watched,
            Watched::Folder(folder) => key.split().0 == folder.as_str(),
            Watched::Copies { .. } => watched.holds(key),
        });
        let blocks = keys.flat_map(|(_, rows)| rows.chunk_by(|a, b| a.position.height == b.position.height));
        let rows =
            blocks.filter_map(<[_]>::last).filter(|row| (from.next()..=to).contains(&row.position.height));
        let mut rows: Vec<_> = rows.cloned().collect();
        rows.sort_by_key(|row| (row.position, row.key.clone()));
        rows
    }

    pub fn keys(&self) -> Vec<Key> {
        self.writes.keys().cloned().collect()
    }

    /// A key whose newest write was at `height`.
    pub fn last_written_at(&self, height: Height) -> Option<Key> {
        let mut newest = self.writes.values().filter_map(|rows| rows.last());
        newest.find(|row| row.position.height == height).map(|row| row.key.clone())
    }

    pub fn outcome(&self, id: TransactionId) -> Option<(Position, Verdict)> {
        self.outcomes.get(&id).copied()
    }

    pub fn rule_out(&mut self, id: TransactionId) {
        let has_committed = self.outcome(id).is_some_and(|(_, verdict)| verdict.choice().is_some());
        assert!(!has_committed, "{id} has committed, and its client was told that it had not");
        self.ruled_out.insert(id);
    }

    pub fn rule_out_request(&mut self, value: &Value) {
        let position = self.requests.entry(value.as_bytes().into()).or_insert(None);
        assert_eq!(*position, None, "{value} took effect, and its client was told that it had not");
    }
}
