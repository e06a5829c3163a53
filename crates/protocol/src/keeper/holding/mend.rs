//! Piecing a shard together when no keeper has a sound copy of it.
//!
//! Each keeper brings what is left of its copy to the certified tree's height, which makes its **draft**. It reads a few
//! fellows' drafts, notes where they differ, and looks among the differences for the certified root. Once it has that
//! tree it gives chunks of it, to itself as to the others, so only proved rows are ever written.

use std::time::Duration;

use proofs::mend::Differences;
use proofs::run::{Link, Run};
use proofs::table::EntryProof;
use proofs::{Contact, Hash, Height, Key, PeerKey};

use crate::keeper::chain::Chain;
use crate::keeper::disk::Remains;
use crate::keeper::guess::{Guess, Mended, bytes_of};
use crate::keeper::job::{Job, Spell};
use crate::keeper::{Context, Effect, aside};
use crate::runtime::{Tick, ms};
use crate::wire::AskId;
use crate::wire::keeper::{Answer, Query};

/// How many fellows are heard in one pass. Each pass draws them anew.
const FELLOWS_MAX: usize = 4;
/// The pause between passes, and the time that a page may take. Both double with each pass, for a while.
const PAUSE: Duration = ms(2000);
const PATIENCE: Duration = ms(8000);
/// A copy that gave no draft is read again after this.
const FAILED_PAUSE: Duration = ms(30_000);
/// A copy that is more runs behind than this is of no use.
const RUNS_MAX: usize = 4096;

pub struct Mending {
    /// Its own, since the shard is closed and opened meanwhile.
    pub spell: Spell,
    folded: Link,
    tree: Hash,
    stage: Stage,
}

enum Stage {
    /// The disk is to be read, no sooner than this.
    Unread(Tick),
    Working,
    /// The blocks are being rebuilt whose runs the disk lacks.
    Replaying(Box<(Remains, Chain)>),
    Comparing(Guess, Box<Pass>),
    Mended(Guess),
}

#[derive(Default)]
struct Pass {
    number: u32,
    starts_at: Tick,
    /// The fellows that are yet to be heard out, last first, once the pass has begun.
    fellows: Option<Vec<Contact>>,
    hearing: Hearing,
    heard: Vec<Differences>,
    is_working: bool,
}

/// How far one fellow's draft has been read.
#[derive(Default)]
struct Hearing {
    after: Option<Key>,
    asked: Option<(PeerKey, AskId, Tick)>,
    differences: Differences,
    bytes: usize,
}

fn work(spell: Spell, context: &mut Context, work: impl FnOnce() -> Option<Mended> + Send + 'static) {
    context.effects.push(Effect::Work(Job::mend(spell, work)));
}

impl Pass {
    /// Ends the hearing, and returns what it found.
    fn next_fellow(&mut self) -> Differences {
        self.fellows.as_mut().and_then(Vec::pop);
        std::mem::take(&mut self.hearing).differences
    }

    fn end(&mut self, now: Tick) {
        let starts_at = now + PAUSE * (1 << self.number.min(9));
        *self = Self { number: self.number.saturating_add(1), starts_at, ..Self::default() };
    }

    fn compared(&mut self, differences: Differences, next: Option<Key>, bytes_max: usize) {
        self.hearing.bytes += differences.values().map(|kept| bytes_of(kept.as_ref())).sum::<usize>();
        self.hearing.differences.extend(differences);
        self.hearing.after = next;
        if self.hearing.bytes > bytes_max {
            self.next_fellow();
        } else if self.hearing.after.is_none() {
            let differences = self.next_fellow();
            self.heard.push(differences);
        }
    }

    fn advance(
        &mut self,
        (spell, tree): (Spell, Hash),
        draft: &Guess,
        all: &[Contact],
        context: &mut Context,
    ) {
        if self.is_working {
            return;
        }
        let until = self.hearing.asked.map_or(self.starts_at, |(.., until)| until);
        if context.now < until {
            return context.wake_by(until);
        }
        if self.hearing.asked.is_some() {
            self.next_fellow();
        }
        let fellows = self.fellows.get_or_insert_with(|| {
            let mut drawn = all.to_vec();
            drawn.sort_by_cached_key(|fellow| Hash::of("menders", &(context.key, self.number, fellow.key)));
            drawn.truncate(FELLOWS_MAX);
            drawn
        });
        if let Some(fellow) = fellows.last() {
            let query = Query::Draft { shard: spell.shard, tree, after: self.hearing.after.clone() };
            let until = context.now + PATIENCE * (1 << self.number.min(5));
            self.hearing.asked = Some((fellow.key, context.ask(fellow, query), until));
            context.wake_by(until);
        } else if self.heard.is_empty() {
            self.end(context.now);
            context.wake_by(self.starts_at);
        } else {
            let (draft, heard) = (draft.clone(), std::mem::take(&mut self.heard));
            work(spell, context, move || draft.mend(&heard, tree).map(Mended::Drafted));
            self.is_working = true;
        }
    }
}

impl Mending {
    pub fn new(spell: Spell, newest: &EntryProof) -> Self {
        let (folded, tree) = (newest.entry.folded, newest.entry.tree);
        Self { spell, folded, tree, stage: Stage::Unread(Tick::default()) }
    }

    /// Only a keeper that has the whole tree can fold it, so after that there is a sound copy to fetch.
    pub fn is_outdated(&self, newest: &EntryProof) -> bool {
        self.folded != newest.entry.folded
    }

    /// This keeper's draft of the tree with this root, mended or not.
    pub fn draft(&self, tree: Hash) -> Option<&Guess> {
        match &self.stage {
            Stage::Comparing(draft, _) | Stage::Mended(draft) if self.tree == tree => Some(draft),
            _ => None,
        }
    }

    pub fn advance(&mut self, newest: &EntryProof, fellows: &[Contact], context: &mut Context) {
        match &mut self.stage {
            Stage::Unread(at) if context.now < *at => context.wake_by(*at),
            Stage::Unread(_) => {
                let (disk, [own, aside]) = (context.disk.clone(), aside::numbers_of(self.spell.shard));
                let read = move || disk.remains(aside).or_else(|| disk.remains(own));
                work(self.spell, context, move || Some(Mended::Read(read()?.into())));
                self.stage = Stage::Working;
            }
            Stage::Replaying(replaying) => {
                let (remains, chain) = &mut **replaying;
                if chain.extend(newest).is_err() {
                    self.found(None, context);
                } else if chain.up_to(self.folded).is_some() {
                    let (remains, runs) = (remains.clone(), chain.between(Height(0), self.folded.height));
                    let (disk, shard) = (context.disk.clone(), self.spell.shard);
                    let draft = move || Guess::of(remains, disk.imported(shard), &runs);
                    work(self.spell, context, move || draft().ok().map(Mended::Drafted));
                    self.stage = Stage::Working;
                } else if chain.len() < RUNS_MAX {
                    context.rebuild(chain.to_rebuild(self.folded.height));
                }
            }
            Stage::Comparing(draft, pass) => pass.advance((self.spell, self.tree), draft, fellows, context),
            Stage::Working | Stage::Mended(_) => {}
        }
    }

    pub fn rebuilt(&mut self, height: Height, run: Option<Run>) {
        if let Stage::Replaying(replaying) = &mut self.stage {
            replaying.1.rebuilt(height, run);
        }
    }

    /// Takes a job's result, or `None` if the job came to nothing.
    pub fn found(&mut self, found: Option<Mended>, context: &Context) {
        if let Stage::Comparing(_, pass) = &mut self.stage {
            pass.is_working = false;
        }
        match (found, &mut self.stage) {
            (Some(Mended::Read(remains)), stage) => {
                let (mut chain, mark) = (Chain::default(), &remains.mark);
                chain.resume(mark.start(), &remains.runs, mark.head, mark.through);
                *stage = Stage::Replaying((*remains, chain).into());
            }
            (Some(Mended::Drafted(draft)), stage) if draft.tree.root() == self.tree => {
                tracing::info!(shard = %self.spell.shard, "a shard has been pieced together from damaged copies");
                *stage = Stage::Mended(draft);
            }
            (Some(Mended::Drafted(draft)), stage) => *stage = Stage::Comparing(draft, Box::default()),
            (Some(Mended::Compared(differences, next)), Stage::Comparing(draft, pass)) => {
                pass.compared(differences, next, draft.differences_bytes_max)
            }
            (None, Stage::Comparing(_, pass)) => _ = pass.next_fellow(),
            (_, stage) => *stage = Stage::Unread(context.now + FAILED_PAUSE),
        }
    }

    pub fn awaits(&self, from: PeerKey, id: AskId) -> bool {
        matches!(&self.stage, Stage::Comparing(_, pass)
            if pass.hearing.asked.is_some_and(|(of, asked, _)| (of, asked) == (from, id)))
    }

    /// Takes the answer that it awaits, or `None` for a refusal.
    pub fn answered(&mut self, answer: Option<Answer>, context: &mut Context) {
        let Stage::Comparing(draft, pass) = &mut self.stage else { return };
        if let Some(Answer::Draft(page)) = answer {
            let (draft, after) = (draft.clone(), pass.hearing.after.take());
            work(self.spell, context, move || draft.compare(after.as_ref(), page));
            (pass.hearing.asked, pass.is_working) = (None, true);
        } else {
            pass.next_fellow();
        }
    }
}
