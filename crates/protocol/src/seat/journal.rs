//! What a seat must not forget: its votes, and the certificates that they rely on.
//!
//! A vote leaves here only after the disk has confirmed it, since a forgotten vote could be cast twice.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use proofs::certificate::{Aggregate, Certificate, Evidence, Statement};
use proofs::{Epoch, Header, Round};

use crate::effect::{Disk, Effects, SyncId};
use crate::record::Record;

const EVIDENCE_MAX: usize = 256;

#[derive(Default)]
pub struct Journal {
    /// Whether no vote that could still matter is missing from `votes`.
    pub is_complete: bool,
    votes: BTreeSet<Statement>,
    certificates: BTreeMap<Statement, Certificate>,
    /// Certificates read back at start, which wait for their epoch's pool.
    pub recovered: Vec<Aggregate>,
    pub evidence: Vec<Evidence>,
    unsynced: VecDeque<(SyncId, Statement)>,
    last_sync: SyncId,
}

impl Journal {
    /// Takes in a record read back at start.
    pub fn recover(&mut self, record: Record) {
        match record {
            Record::Complete => self.is_complete = true,
            Record::Vote(statement) => _ = self.votes.insert(statement),
            Record::Certificate(aggregate) => self.recovered.push(aggregate),
            Record::Evidence(evidence) => self.evidence.push(*evidence),
            Record::Snapshot(_) | Record::Step(_) => {}
        }
    }

    pub fn complete(&mut self, out: &mut Effects) {
        if !std::mem::replace(&mut self.is_complete, true) {
            out.disk(Disk::Append(Record::Complete));
        }
    }

    pub fn votes(&self, epoch: Epoch) -> impl Iterator<Item = Statement> {
        self.votes.iter().copied().filter(move |vote| vote.epoch == epoch)
    }

    pub fn vote(&mut self, statement: Statement, out: &mut Effects) {
        self.votes.insert(statement);
        self.last_sync.0 += 1;
        self.unsynced.push_back((self.last_sync, statement));
        out.disk(Disk::Append(Record::Vote(statement)));
        out.disk(Disk::Sync(self.last_sync));
    }

    /// The votes that may now be sent.
    pub fn synced(&mut self, id: SyncId) -> Vec<Statement> {
        let count = self.unsynced.partition_point(|(waiting, _)| *waiting <= id);
        self.unsynced.drain(..count).map(|(_, statement)| statement).collect()
    }

    pub fn keep(&mut self, certificate: Certificate, out: &mut Effects) {
        if self.certificates.insert(certificate.statement, certificate).is_none() {
            out.disk(Disk::Append(Record::Certificate(*certificate)));
        }
    }

    pub fn holds(&self, certified: &Statement) -> bool {
        self.certificates.contains_key(certified)
    }

    pub fn certificates(&self, epoch: Epoch, from: Round) -> impl DoubleEndedIterator<Item = &Certificate> {
        self.certificates
            .values()
            .filter(move |each| each.statement.epoch == epoch && each.statement.round >= from)
    }

    pub fn accuse(&mut self, evidence: Evidence, out: &mut Effects) {
        if self.evidence.len() < EVIDENCE_MAX
            && self.evidence.iter().all(|known| known.voter != evidence.voter)
        {
            tracing::warn!(voter = %evidence.voter, "a peer voted twice; the evidence is kept");
            out.disk(Disk::Append(Record::Evidence(Box::new(evidence))));
            self.evidence.push(evidence);
        }
    }

    /// Forgets the rounds before `tip`'s. Its own certificate shows that they are over.
    pub fn prune(&mut self, tip: &Header) {
        let matters = |statement: &Statement| (statement.epoch, statement.round) >= (tip.epoch, tip.round);
        self.votes.retain(matters);
        self.certificates.retain(|statement, _| matters(statement));
        self.recovered.retain(|aggregate| matters(&aggregate.statement));
        self.unsynced.retain(|(_, statement)| matters(statement));
    }

    /// Swaps the journal for a short one: what still matters here, and `state`.
    pub fn replace(&self, state: Vec<Record>, out: &mut Effects) {
        let certificates =
            self.certificates.values().map(|each| **each).chain(self.recovered.iter().copied());
        let records = (self.is_complete.then_some(Record::Complete).into_iter())
            .chain(self.votes.iter().copied().map(Record::Vote))
            .chain(certificates.map(Record::Certificate))
            .chain(self.evidence.iter().map(|evidence| Record::Evidence(Box::new(*evidence))))
            .chain(state);
        out.disk(Disk::Replace(records.collect()));
    }
}
