//! Answering queries about a shard, at once or after a short wait, but always with a proof or a refusal.

use std::time::Duration;

use proofs::chunk::{Chunk, ProvenChunk};
use proofs::codec::List;
use proofs::read::{ChangesProof, HistoryProof, ListProof, ReadProof, ScanProof, View, Watched};
use proofs::row::Kept;
use proofs::run::{Link, Run};
use proofs::table::EntryProof;
use proofs::tree::BadRows;
use proofs::{Height, Rule};

use super::{Holding, Stage};
use crate::keeper::context::Request;
use crate::keeper::versions::{Layered, Version};
use crate::keeper::{Context, HEIGHTS_SERVED};
use crate::runtime::{Tick, ms};
use crate::wire::Cannot;
use crate::wire::keeper::{Answer, At, Query, WATCH_PATIENCE};

/// A shard that is further than this behind the tip has not caught up.
const LAG_MAX: u64 = 8;
/// A receipt can reach a client before its block reaches the keeper, but not by more than this.
const READ_PATIENCE: Duration = ms(1000);
/// How many keys the queries that wait on one shard may name.
const WAITING_KEYS_MAX: usize = 8192;
/// About how large an answer to another keeper grows.
pub const BULK_BYTES: usize = 2 << 20;

/// Whether `chunk` is as large as an honest keeper makes one. Small ones could draw a copy out without end.
pub fn is_ample(chunk: &ProvenChunk) -> bool {
    chunk.next.is_none() || chunk.rows.iter().map(Kept::bytes).sum::<usize>() >= BULK_BYTES
}

#[derive(Default)]
pub struct Waiting {
    requests: Vec<(Tick, Request)>,
    keys: usize,
    /// They need another look when the height served moves from this, or at `until`.
    served: Option<Height>,
    until: Option<Tick>,
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// An entry has come for a height below the one served, which a query may be waiting for.
    pub fn look_again(&mut self) {
        self.served = None;
    }
}

enum Unanswered {
    /// It might be answered at a later height.
    NotYet,
    NotHeld,
    Failed(BadRows),
}

impl From<BadRows> for Unanswered {
    fn from(fault: BadRows) -> Self {
        Self::Failed(fault)
    }
}

/// All that it takes to prove something at one height, but the disk.
struct ProofBasis<'a> {
    entry: &'a EntryProof,
    runs: &'a [(Link, Run)],
    version: Version<'a>,
}

impl Holding {
    fn snapshot<'a>(&'a self, entry: &'a EntryProof) -> Option<ProofBasis<'a>> {
        let Stage::Serving(versions) = &self.stage else { return None };
        Some(ProofBasis {
            entry,
            runs: self.chain.up_to(entry.entry.head)?,
            version: versions.of(&entry.entry)?,
        })
    }

    pub fn holds(&self, height: Height) -> bool {
        self.entries.get(&height).and_then(|entry| self.snapshot(entry)).is_some()
    }

    /// The newest height that the shard can be read at, unless it has not caught up.
    pub fn served(&self, tip: Height) -> Option<Height> {
        let mut recent = self.entries.iter().rev().take_while(|(height, _)| **height >= tip.minus(LAG_MAX));
        recent.find(|(_, entry)| self.snapshot(entry).is_some()).map(|(height, _)| *height)
    }

    /// Whether it is taking in many blocks at once, and lacks only the tree of a fold among them, or runs that a large
    /// pool's seats are about to send.
    pub fn is_about_to_serve(&self, context: &Context) -> bool {
        let Stage::Serving(versions) = &self.stage else { return false };
        let (tip, may_have_rested) = (context.tip(), context.pool.is_large() && self.has_served);
        if self.chain.through() < tip {
            return may_have_rested;
        }
        let has_leapt = context.recent.get(tip.previous()).is_some_and(|header| header.unchecked().is_some());
        (has_leapt || may_have_rested) && versions.folding.is_some()
    }

    /// The read that wakes a resting keeper may move its tip past the blocks that seats keep. One answer from a fellow
    /// then brings the runs, so that read waits.
    fn lacks_only_recent_runs(&self, context: &Context) -> bool {
        context.pool.is_large()
            && matches!(self.stage, Stage::Serving(_))
            && context.tip().since(self.chain.through()) <= HEIGHTS_SERVED
    }

    pub fn asked(&mut self, request: Request, context: &mut Context) {
        let is_watch = matches!(request.query, Query::Changes { .. });
        self.consider(context.now + if is_watch { WATCH_PATIENCE } else { READ_PATIENCE }, request, context);
    }

    pub fn answer_waiting(&mut self, context: &mut Context) {
        let served = self.served(context.tip());
        if served != self.waiting.served || self.waiting.until.is_some_and(|until| until <= context.now) {
            let waiting = std::mem::replace(&mut self.waiting, Waiting { served, ..Waiting::default() });
            waiting.requests.into_iter().for_each(|(until, request)| self.consider(until, request, context));
        }
        self.waiting.until.into_iter().for_each(|until| context.wake_by(until));
    }

    pub fn refuse_waiting(self, context: &mut Context) {
        self.waiting.requests.iter().for_each(|(_, request)| context.refuse(request, Cannot::NotHeld));
    }

    fn consider(&mut self, until: Tick, request: Request, context: &mut Context) {
        let keys = match &request.query {
            Query::Read { keys, .. } => keys.len(),
            Query::Scan { scan, .. } => scan.ranges().len(),
            _ => 1,
        };
        let may_wait = context.now < until && self.waiting.keys + keys <= WAITING_KEYS_MAX;
        let recalled = self.reach(&request.query).map_or(Ok(()), |after| self.recall(after, context));
        match recalled.map_err(Unanswered::from).and_then(|()| self.answer(&request, may_wait, context)) {
            Ok((answer, height)) => context.answer(&request, answer, height),
            Err(Unanswered::NotYet) if may_wait => {
                if let Query::Read { at, .. } | Query::List { at, .. } | Query::Scan { at, .. } =
                    request.query
                    && let At::AtLeast(height) | At::Exactly(height) | At::Preferably(height) = at
                    && !self.entries.contains_key(&height)
                {
                    context.is_awaited(height);
                }
                self.waiting.keys += keys;
                self.waiting.until = Some(self.waiting.until.map_or(until, |first| first.min(until)));
                self.waiting.requests.push((until, request));
                context.wake_by(until);
            }
            Err(Unanswered::NotYet) => {
                context.refuse(&request, Cannot::Behind(self.served(context.tip()).unwrap_or_default()));
            }
            Err(Unanswered::NotHeld) => context.refuse(&request, Cannot::NotHeld),
            Err(Unanswered::Failed(fault)) => {
                context.refuse(&request, Cannot::NotHeld);
                self.failed(fault, context);
                context.wake_by(context.now);
            }
        }
    }

    /// The height after which `query` needs every run, if it can be an old one.
    fn reach(&self, query: &Query) -> Option<Height> {
        match query {
            Query::Changes { from: after, .. } | Query::Runs { after, .. } => Some(*after),
            _ => match query.at()? {
                At::Exactly(height) | At::Preferably(height) => {
                    Some(self.entries.get(&height)?.entry.folded.height)
                }
                At::AtLeast(_) => None,
            },
        }
    }

    fn at(&self, at: At, context: &Context) -> Result<ProofBasis<'_>, Unanswered> {
        let is_near = self.is_about_to_serve(context) || self.lacks_only_recent_runs(context);
        let unserved = if is_near { Unanswered::NotYet } else { Unanswered::NotHeld };
        let served = self.served(context.tip()).ok_or(unserved)?;
        let height = match at {
            At::Preferably(height) if self.holds(height) => height,
            At::AtLeast(least) | At::Preferably(least) => served.max(least),
            At::Exactly(height) => height,
        };
        let may_come =
            height > served || !self.entries.contains_key(&height) && context.may_fetch_entry(height);
        let lacking = if may_come { Unanswered::NotYet } else { Unanswered::NotHeld };
        self.entries.get(&height).and_then(|entry| self.snapshot(entry)).ok_or(lacking)
    }

    fn prove(
        &self,
        at: At,
        context: &Context,
        prove: impl FnOnce(View) -> Result<Answer, Unanswered>,
    ) -> Result<(Answer, Option<Height>), Unanswered> {
        let ProofBasis { entry, runs, version } = self.at(at, context)?;
        let rows = Layered::new(version.link.height, version.layers, &*context.disk, self.spell.shard)?;
        Ok((prove(View { entry, runs, tree: version.tree, rows: &rows })?, Some(entry.height)))
    }

    /// The answer, and the height of the header that it must be checked against.
    fn answer(
        &self,
        Request { id, query, .. }: &Request,
        may_wait: bool,
        context: &Context,
    ) -> Result<(Answer, Option<Height>), Unanswered> {
        // Whoever can accept that height's header knows its protocol version.
        let is_dense = |view: View| {
            context.recent.get(view.entry.height).is_some_and(|header| header.protocol.has(Rule::DenseProofs))
        };
        match query {
            Query::Read { keys, at, known } => self.prove(*at, context, |view| {
                let proof = ReadProof::prove_knowing(view, keys, *known)?;
                Ok(Answer::Read(Box::new(if is_dense(view) { proof.densely() } else { proof })))
            }),
            Query::List { folder, after, limit, at } => self.prove(*at, context, |view| {
                Ok(Answer::List(ListProof::prove(view, folder, after.as_ref(), (*limit).into())?.into()))
            }),
            Query::Scan { scan, at, follows_deed } => self.prove(*at, context, |view| {
                let owned = follows_deed.then(|| scan.following_deed_in(view)).transpose()?;
                let scan = owned.as_ref().map_or(Some(scan), Option::as_ref).ok_or(Unanswered::NotHeld)?;
                Ok(Answer::Scan(Box::new(match is_dense(view) {
                    // A member that forwards the answer checks it, and has none of its client's rows.
                    true => ScanProof::prove_densely(view, scan, !id.is_forwarded())?,
                    false => ScanProof::prove(view, scan)?,
                })))
            }),
            Query::History { key, at } => {
                self.prove(*at, context, |view| Ok(Answer::History(HistoryProof::prove(view, key)?.into())))
            }
            Query::Changes { watched, from } => {
                self.prove(At::AtLeast(*from), context, |view| changes(view, watched, *from, may_wait))
            }
            Query::Draft { tree, after, .. } => {
                let page = self.mending.as_ref().and_then(|it| it.draft(*tree)?.page(after.as_ref()).ok());
                Ok((Answer::Draft(page.ok_or(Unanswered::NotHeld)?), None))
            }
            Query::Chunk { tree, after, .. } | Query::ChunkSince { tree, after, .. } => {
                let answer = |chunk: Chunk| match query {
                    Query::ChunkSince { since, .. } => (Answer::Chunk(chunk.since(*since)), None),
                    _ => (Answer::Chunk(chunk), None),
                };
                if let Some(draft) = self.mended(*tree) {
                    let chunk = Chunk::prove(&draft.tree, &*draft.rows, after.as_ref(), BULK_BYTES);
                    return chunk.map(answer).map_err(|_| Unanswered::NotHeld);
                }
                let Stage::Serving(versions) = &self.stage else { return Err(Unanswered::NotHeld) };
                let version =
                    versions.find(|version| version.tree.root() == *tree).ok_or(Unanswered::NotHeld)?;
                let rows =
                    Layered::new(version.link.height, version.layers, &*context.disk, self.spell.shard)?;
                Ok(answer(Chunk::prove(version.tree, &rows, after.as_ref(), BULK_BYTES)?))
            }
            Query::Runs { after, last, .. } => {
                self.chain.up_to(*last).and_then(|runs| newest_runs(runs, *after)).ok_or(Unanswered::NotHeld)
            }
        }
    }
}

fn changes(view: View, watched: &Watched, from: Height, may_wait: bool) -> Result<Answer, Unanswered> {
    // A reader that is this far behind is catching up, and must know that nothing has changed before the window closes.
    let is_catching_up = view.entry.height.since(from) > proofs::transaction::WINDOW_BLOCKS / 4;
    if may_wait && !is_catching_up && watched.is_unchanged(view, from) {
        return Err(Unanswered::NotYet);
    }
    Ok(Answer::Changes(ChangesProof::prove(view, watched, from).ok_or(Unanswered::NotHeld)?.into()))
}

fn newest_runs(runs: &[(Link, Run)], after: Height) -> Option<(Answer, Option<Height>)> {
    let mut bytes = 0;
    let fits = |(_, run): &&(Link, Run)| {
        let before = bytes;
        bytes += run.bytes();
        before < BULK_BYTES && run.height() > after
    };
    let runs = &runs[runs.len() - runs.iter().rev().take(255).take_while(fits).count()..];
    let (before, runs) = (runs.first()?.0, List::first_of(runs.iter().map(|(_, run)| run.clone())));
    Some((Answer::Runs { before, runs }, None))
}
