//! Lies of keepers. Some are true answers to a query that was not asked. The rest are true proofs with one
//! part changed, taken apart through their encoding as any outsider could.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::{List, decode, encode};
use proofs::read::{ListProof, RUNS_MAX, ReadProof, Scan, ScanProof};
use proofs::row::{Leaf, Row};
use proofs::run::{Link, RunProof, UNFOLDED_RUNS_MAX};
use proofs::table::EntryProof;
use proofs::trie::PartialTree;
use proofs::{Height, Key, PeerKey};

use super::{Delayed, Liar, Lie, remember};
use crate::keeper::Input;
use crate::runtime::{Tick, ms};
use crate::wire;
use crate::wire::keeper::{Answer, At, Query};
use crate::wire::{Advance, Message, SeatMessage};

const DRIP_MS_MAX: usize = 5000;

type Chain = (EntryProof, Link, List<RunProof, RUNS_MAX>);
type Opened = List<PartialTree, UNFOLDED_RUNS_MAX>;
type Read = (Chain, Opened, Option<PartialTree<Leaf>>, List<Option<Row>, { ReadProof::KEYS_MAX }>);
type Listing = (Chain, PartialTree<Leaf>, List<Row, { ListProof::ROWS_MAX }>, bool);
type Scanned = (Chain, Option<PartialTree<Leaf>>, List<Row, { ScanProof::ROWS_MAX }>);
type Changes = (Chain, Height, Vec<Row>);

/// Returns nothing unless `edit` changed something.
fn forge<T, Parts>(proof: &T, edit: impl FnOnce(&mut Parts) -> Option<()>) -> Option<T>
where
    T: BorshSerialize + BorshDeserialize,
    Parts: BorshSerialize + BorshDeserialize,
{
    let honest = encode(proof);
    let mut parts = decode(&honest).ok()?;
    edit(&mut parts)?;
    decode(&Some(encode(&parts)).filter(|forged| *forged != honest)?).ok()
}

impl Liar {
    /// Now and then has the honest keeper answer another query.
    pub(super) fn mishear(&mut self, mut input: Input) -> Input {
        let Input::Received(_, Message::Ask { query: wire::Query::Keeper(query), .. }) = &mut input else {
            return input;
        };
        if matches!(query, Query::Chunk { after: Some(_), .. } | Query::ChunkSince { after: Some(_), .. })
            && self.choose(&[Lie::FirstChunkOnly]).is_some()
        {
            self.tally(Lie::FirstChunkOnly);
            return Input::Woke;
        }
        let among: &[Lie] = match query {
            Query::Read { .. } => &[Lie::OldValue, Lie::FalseAbsence],
            Query::List { .. } | Query::Scan { .. } => &[Lie::OldValue, Lie::MissingRows],
            Query::Changes { .. } => &[Lie::OmittedChanges],
            _ => &[],
        };
        let Some(lie) = self.choose(among).filter(|_| self.below(2) == 0) else { return input };
        let beside = |folder: &str| Key::new(&format!("{folder}2z")).ok();
        match (lie, query) {
            (Lie::OldValue, Query::Read { at, .. } | Query::List { at, .. } | Query::Scan { at, .. }) => {
                *at = At::Exactly(self.height().minus(1 + self.below(16) as u64));
            }
            (_, Query::Read { keys, .. }) => {
                *keys = List::first_of(keys.iter().filter_map(|key| beside(key.split().0)));
            }
            (_, Query::List { folder, after, .. }) => *after = beside(folder.as_str()),
            // It pretends that the reader has all of the rows already.
            (_, Query::Scan { scan, .. }) => {
                let known =
                    scan.ranges().iter().map(|(range, _)| (range.clone(), Some(self.height().minus(1))));
                *scan = Scan::new(known.collect()).expect("the ranges are the same");
            }
            (_, Query::Changes { from, .. }) => *from = self.height().max(from.next()),
            _ => {}
        }
        self.tally(lie);
        input
    }

    /// What to send in place of `message`, if anything.
    pub(super) fn misanswer(&mut self, now: Tick, to: PeerKey, mut message: Message) -> Option<Message> {
        if matches!(message, Message::Answer { .. } | Message::Seat(_))
            && self.choose(&[Lie::Silence]).is_some()
        {
            self.tally(Lie::Silence);
            return None;
        }
        let lie = match &mut message {
            Message::Seat(SeatMessage::Fold(fold)) => self
                .choose(&[Lie::WrongFold])
                .filter(|_| self.garble(fold).map(|wrong| *fold = wrong).is_some()),
            Message::Answer { answer: answer @ wire::Answer::Cannot(_), .. } => {
                self.choose(&[Lie::NoRefusal]).inspect(|_| *answer = wire::Answer::Header)
            }
            Message::Answer { advance, answer: wire::Answer::Keeper(answer), .. } => {
                let mut lies = match answer {
                    Answer::Read(_) => vec![Lie::OldValue, Lie::FalseAbsence, Lie::StaleFork, Lie::Drip],
                    Answer::List(_) | Answer::Scan(_) => vec![Lie::MissingRows, Lie::Drip],
                    Answer::Changes(_) => vec![Lie::OmittedChanges, Lie::Drip],
                    _ => vec![Lie::WrongCopy, Lie::Drip],
                };
                // Not every answer has the makings of every lie.
                lies.retain(|lie| {
                    *lie != Lie::StaleFork || self.forks.iter().any(|fork| fork.notarized.is_some())
                });
                self.choose(&lies).filter(|lie| self.falsify(*lie, answer, advance).is_some())
            }
            _ => None,
        };
        lie.into_iter().for_each(|lie| self.tally(lie));
        if lie == Some(Lie::Drip) {
            let at = now + ms(self.below(DRIP_MS_MAX) as u64);
            remember(&mut self.delayed, (at, Delayed::Send(vec![to], message)));
            return None;
        }
        Some(message)
    }

    fn falsify(&mut self, lie: Lie, answer: &mut Answer, advance: &mut Option<Box<Advance>>) -> Option<()> {
        match (lie, answer) {
            (Lie::Drip, _) => {}
            // Without its newest run, the proof shows what the keys held before that.
            (Lie::OldValue, Answer::Read(proof)) => {
                *proof = forge(proof, |((_, _, runs), _, _, rows): &mut Read| {
                    let newest = runs.first()?.height;
                    let older = |row: &Option<Row>| row.clone().filter(|row| row.position.height < newest);
                    *rows = List::first_of(rows.iter().map(older));
                    *runs = List::first_of(runs[1..].to_vec());
                    Some(())
                })?;
            }
            (Lie::FalseAbsence, Answer::Read(proof)) => {
                *proof = forge(proof, |(.., rows): &mut Read| {
                    *rows = List::first_of(rows.iter().map(|_| None));
                    Some(())
                })?;
            }
            (Lie::StaleFork, Answer::Read(proof)) => {
                let fork = self.forks.iter().rposition(|fork| fork.notarized.is_some())?;
                let table = &self.forks[fork].table;
                *proof = forge(proof, |((entry, ..), ..): &mut Read| {
                    table.prove(entry.shard).map(|new| *entry = new)
                })?;
                *advance = self.seal(fork);
            }
            (Lie::MissingRows, Answer::List(proof)) => {
                *proof = forge(proof, |(_, _, rows, _): &mut Listing| {
                    self.without_one(rows).map(|rest| *rows = List::first_of(rest))
                })?;
            }
            (Lie::MissingRows, Answer::Scan(proof)) => {
                *proof = forge(proof, |(.., rows): &mut Scanned| {
                    self.without_one(rows).map(|rest| *rows = List::first_of(rest))
                })?;
            }
            (Lie::OmittedChanges, Answer::Changes(proof)) => {
                *proof =
                    forge(proof, |(.., rows): &mut Changes| self.without_one(rows).map(|rest| *rows = rest))?;
            }
            (_, answer) => *answer = self.garble(answer)?,
        }
        Some(())
    }

    fn without_one(&mut self, rows: &[Row]) -> Option<Vec<Row>> {
        let (before, rest) = rows.split_at(self.below(rows.len()));
        Some([before, rest.get(1..)?].concat())
    }
}
