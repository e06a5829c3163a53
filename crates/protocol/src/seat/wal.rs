//! What a seat must not forget: its votes, and the certificates that they rely on.
//!
//! A vote leaves here only after the disk has confirmed it, since a forgotten vote could be cast twice.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use proofs::certificate::{Aggregate, Certificate, Evidence, Statement};
use proofs::pool::{MemberId, Pool};
use proofs::{CertifiedHeader, Epoch, Header, Round};

use super::Host;
use crate::runtime::{Disk, Effects, SyncId};
use crate::storage::{AbstainReason, Record, Remembered};

const EVIDENCE_MAX: usize = 256;

#[derive(Default)]
pub struct Wal {
    /// Why a vote that could still matter may be missing from `votes`.
    doubt: Option<AbstainReason>,
    /// What the disk held at the start, for as long as the peer may come to vote on its word.
    remembered: Option<Remembered>,
    votes: BTreeSet<Statement>,
    certificates: BTreeMap<Statement, Certificate>,
    /// Certificates read back at start, which wait for their epoch's pool.
    pub recovered: Vec<Aggregate>,
    pub evidence: Vec<Evidence>,
    unsynced: VecDeque<(SyncId, Statement)>,
    last_sync: SyncId,
}

impl Wal {
    /// Takes in what was read back at start, with the block store's `tip`.
    pub fn recover(records: Vec<Record>, tip: &CertifiedHeader) -> Self {
        let mut wal = Self { doubt: AbstainReason::of(&records), ..Self::default() };
        for record in records {
            match record {
                Record::Vote(statement) => _ = wal.votes.insert(statement),
                Record::Certificate(aggregate) => wal.recovered.push(aggregate),
                Record::Evidence(evidence) => wal.evidence.push(*evidence),
                Record::Complete
                | Record::Doubted(_)
                | Record::Floor(_)
                | Record::Snapshot(_)
                | Record::StateDelta(_) => {}
            }
        }
        let Statement { epoch, round, .. } = tip.certified_by().statement;
        let remembered = Remembered { certified: (epoch, round), votes: wal.votes.clone() };
        Self { remembered: (wal.doubt != Some(AbstainReason::Lost)).then_some(remembered), ..wal }
    }

    pub fn doubt(&self) -> Option<AbstainReason> {
        self.doubt
    }

    /// The peer has its standing, so any vote of its own that it sees from now on may be a new one.
    pub fn stop_comparing(&mut self) {
        self.remembered = None;
    }

    /// Takes in a vote that this peer is proved to have cast.
    pub fn compare(&mut self, vote: Statement, out: &mut Effects<impl Host>) {
        if self.remembered.take_if(|remembered| remembered.lacks(&vote)).is_some() {
            tracing::warn!(
                ?vote,
                "this peer's disk is old: others hold a vote of its own that the disk lacks"
            );
            self.doubt = Some(AbstainReason::Lost);
            self.append_and_sync(Record::Doubted(AbstainReason::Lost), out);
        }
    }

    /// Likewise, if `me` is among the seats of `votes`, which have been verified.
    pub fn compare_seats(
        &mut self,
        votes: &Aggregate,
        pool: &Arc<Pool>,
        me: MemberId,
        out: &mut Effects<impl Host>,
    ) {
        if self.remembered.is_some()
            && (pool.committee(votes.statement.round).seats_of(me) & votes.seats).count() > 0
        {
            self.compare(votes.statement, out);
        }
    }

    pub fn complete(&mut self, tip: &CertifiedHeader, out: &mut Effects<impl Host>) {
        if self.doubt.take().is_some() {
            out.disk(Disk::Append(Record::Floor(tip.height)));
            out.disk(Disk::Append(Record::Complete));
        }
    }

    pub fn votes(&self, epoch: Epoch) -> impl Iterator<Item = Statement> {
        self.votes.iter().copied().filter(move |vote| vote.epoch == epoch)
    }

    pub fn vote(&mut self, statement: Statement, out: &mut Effects<impl Host>) {
        self.votes.insert(statement);
        self.append_and_sync(Record::Vote(statement), out);
        self.unsynced.push_back((self.last_sync, statement));
    }

    fn append_and_sync(&mut self, record: Record, out: &mut Effects<impl Host>) {
        self.last_sync.0 += 1;
        out.disk(Disk::Append(record));
        out.disk(Disk::Sync(self.last_sync));
    }

    /// The votes that may now be sent.
    pub fn synced(&mut self, id: SyncId) -> Vec<Statement> {
        let count = self.unsynced.partition_point(|(waiting, _)| *waiting <= id);
        self.unsynced.drain(..count).map(|(_, statement)| statement).collect()
    }

    pub fn keep(&mut self, certificate: Certificate, out: &mut Effects<impl Host>) {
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

    pub fn accuse(&mut self, evidence: Evidence, out: &mut Effects<impl Host>) {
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

    /// Swaps the WAL for a short one: what still matters here as of `tip`, and `state`.
    pub fn replace(&self, tip: &CertifiedHeader, state: Vec<Record>, out: &mut Effects<impl Host>) {
        let certificates =
            self.certificates.values().map(|each| **each).chain(self.recovered.iter().copied());
        let records = ((self.doubt != Some(AbstainReason::Lost)).then_some(Record::Complete).into_iter())
            .chain(self.doubt.map(Record::Doubted))
            .chain(self.votes.iter().copied().map(Record::Vote))
            .chain(certificates.map(Record::Certificate))
            .chain(self.evidence.iter().map(|evidence| Record::Evidence(Box::new(*evidence))))
            .chain([Record::Floor(tip.height)])
            .chain(state);
        out.disk(Disk::Replace(records.collect()));
    }
}
